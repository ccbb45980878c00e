//! The timing of closes, time votes and cutoffs.
//!
//! These values are local policy: no block's validity depends on one.

use std::time::Duration;

pub use dalton_replica::timing::*;

// Ticks, closes and votes

/// A leader repeats at this interval which votes the next close lacks.
pub const INQUIRY_INTERVAL: Duration = Duration::from_millis(250);
/// A validator has at least this long, plus a round trip, to show its vote.
pub const INQUIRY_ALLOWANCE: Duration = Duration::from_millis(300);
/// A lagging validator casts no regular time vote for this long after the others have committed.
pub const ABSTENTION_PERIOD: Duration = Duration::from_millis(450);
/// A validator whose links do not carry the batches casts no vote at one close in this time.
pub const STARVED_ABSTENTION_PERIOD_MS: u64 = 300;

// Selecting time votes

/// A leader suspects an owner of withholding batches if a majority requests some within this time.
pub const WITHHOLDING_WINDOW: Duration = Duration::from_secs(3);
/// For this long it then prefers votes that leave out the owner's batches until a quorum lists them.
pub const WITHHOLDING_SUSPICION: Duration = Duration::from_secs(120);

// Cutoff reports

/// How long after a cutoff close the votes of reachable validators are awaited.
pub const CUTOFF_VOTE_WAIT_MS: u64 = VOTE_WAIT_MS;
/// A validator with answers from less than a quorum at the end of the wait has probably stalled
/// itself. It then first handles its queued messages, for at least this long.
pub const QUEUED_VOTE_WAIT: Duration = Duration::from_millis(50);
/// A voter has this long, plus a round trip, to supply the ids that its cutoff vote lists.
pub const ID_REQUEST_ALLOWANCE: Duration = Duration::from_millis(50);
/// A leader ignores a report until it has committed the auction, so reports are repeated.
pub const REPORT_RESEND_INTERVAL: Duration = Duration::from_millis(250);
/// The period over which a peer's messages about one close are counted.
pub const CUTOFF_MESSAGE_INTERVAL: Duration = Duration::from_millis(100);
/// Cutoff votes are accepted this long before their close, because the local clock may be behind.
pub const MAX_CUTOFF_VOTE_LEAD_MS: u64 = 1000;
