//! The timing that several crates of the protocol depend on.
//!
//! These values are local policy: no block's validity depends on one.

use std::time::Duration;

// Ticks, closes and votes

pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A clock reading belongs to a close only if it is less than this after it.
pub const READING_WINDOW_MS: u64 = dalton_types::CUTOFF_GUARD_MS;

// Flushing batches

/// How far ahead of its clock an owner may take a slot, so that four flushes can be close together.
pub const MAX_SLOT_LEAD_MS: u64 = 150;
/// The same on another honest validator's clock, or on that of the owner's next process.
pub const MAX_OBSERVED_SLOT_LEAD_MS: u64 = MAX_SLOT_LEAD_MS + 100;
/// How far ahead a log entry reserves slots. A restarted owner flushes nothing until then.
pub const SLOT_RESERVATION_MS: u64 = 1000;
/// Bid slots are reserved this much further, so that a stalled disk delays no bid. A restarted owner
/// flushes its bids in regular slots for as long.
pub const BID_SLOT_RESERVATION_MS: u64 = 30_000;
/// If no vote has renewed the reservation for this long, a log entry is written only for it.
pub const RESERVATION_RENEWAL_MS: u64 = 350;
/// For this long before a cutoff, saturated links drain their queues and the leader is not moved.
pub const CUTOFF_QUIET_PERIOD_MS: u64 = 2000;

// Selecting time votes

/// How long after a close the leader waits for a quorum of punctual votes within the budget of
/// unknown ids: a long one-way delay.
pub const VOTE_WAIT_MS: u64 = 250;

// Cutoff reports

/// The latest that a punctual validator reports, counted from the close.
pub const MAX_REPORT_DELAY_MS: u64 = 600;

// View timeouts

/// Covers execution, two fsyncs and scheduling delays.
pub const PROCESSING_ALLOWANCE: Duration = Duration::from_millis(400);
/// Bounds the time that a faulty leader gains from a backlog.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// The duration of a finished log sync is reported for this long.
pub const SYNC_DELAY_MEMORY: Duration = Duration::from_millis(500);

// Overload

/// A lasting wait above this in the inbox, on most links or for a worker is an overload.
pub const OVERLOAD_DELAY: Duration = Duration::from_millis(75);
pub const MAX_OVERLOAD_MEMORY: Duration = Duration::from_secs(3);
/// A queue above this on most links limits what is served to peers that are catching up.
pub const UPLINK_QUEUE_DELAY: Duration = Duration::from_millis(5);
pub const UPLINK_QUEUE_MEMORY: Duration = Duration::from_secs(30);
/// In an overload, a fetch has this much longer, and a batch this young is left to its stream.
pub const OVERLOAD_FETCH_DELAY: Duration = Duration::from_millis(600);

// Suspicions of the leader

/// A suspicion expires unless the next heartbeat renews it.
pub const SUSPICION_LIFETIME: Duration = Duration::from_millis(300);

// Peers and fetches

/// A peer that sends nothing for this long, three heartbeats, is unreachable.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(650);
/// A commit vote needs messages from a quorum within this time: a heartbeat interval, with slack.
pub const MAX_CONTACT_AGE: Duration = Duration::from_millis(250);
/// A peer's first status arrives within this time of its connection: a long one-way delay.
pub const FIRST_STATUS_TIMEOUT: Duration = Duration::from_millis(200);
/// Stands in for an unmeasured round trip, and caps the one that a peer can claim.
pub const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);
/// Round trips within one such step count as equal, so that near peers share the verification.
pub const ROUND_TRIP_STEP_MS: u128 = 20;
/// How long a verifier that failed to attest is the last choice.
pub const DEMOTION_DURATION: Duration = Duration::from_secs(10);
/// A round trip may be unmeasured or false. An answer still counts after its request has timed out.
pub const MAX_AWAITED_ROUND_TRIP: Duration = Duration::from_millis(350);
/// A source has this long, plus two round trips, to answer a request.
pub const FETCH_ALLOWANCE: Duration = Duration::from_millis(150);

// Recovery

/// Peers commit at slightly different times. Only a longer pause suggests a lost message.
pub const NORMAL_COMMIT_PAUSE: Duration = Duration::from_millis(300);
/// For this long after a reconnection, validators fetch batches that honest owners did send.
pub const RECONNECTION_PERIOD: Duration = Duration::from_secs(1);
/// This long and one round trip after a reconnection, the peers' heartbeats have reported it.
pub const STATUS_RENEWAL_DELAY: Duration = Duration::from_millis(300);
/// The longest round trip that the recovery time assumes.
pub const LONG_ROUND_TRIP: Duration = Duration::from_millis(350);
