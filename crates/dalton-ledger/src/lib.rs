//! The deterministic state machine of Dalton Ledger. It does no I/O and reads no clock.
//!
//! [`Ledger`] holds the committed state. Executing a block changes nothing: it yields an
//! [`Overlay`], on which descendants can execute and which a commit applies.

mod accounts;
mod archives;
mod auctions;
mod balances;
mod bids;
mod collections;
mod departure;
mod dropped_bids;
mod epochs;
mod execution;
mod history;
mod ledger;
mod market;
mod money;
mod penalties;
mod positions;
mod registry;
mod sealing;
mod sections;
mod shared_limit;
mod snapshot;
mod state;
mod unusable_keys;
mod upgrade;
mod work_limits;

pub use accounts::{AccountTableError, MAX_ACCOUNT_COUNT};
pub use auctions::{
    MAX_BIDS_PER_BIDDER, MAX_OPEN_AUCTIONS, MAX_OPEN_AUCTIONS_PER_AUCTIONEER, MAX_OPEN_BIDS,
    RETAINED_CLOSED_AUCTIONS,
};
pub use epochs::MAX_UPDATE_ATTEMPTS_PER_BLOCK;
pub use history::{HISTORY_BLOCKS, HeightUnavailable};
pub use ledger::{Ledger, LedgerMirror, MirrorUpdate, ReplayError};
pub use market::{
    CLOSED_BIDDERS_PER_BLOCK, COLLECTION_STEPS_PER_BLOCK, DEFAULTED_LOAN_RETENTION_MS,
    EVENTS_PER_BID_ID, LOANS_PER_BLOCK, MAX_BACKLOG_BLOCKS, MAX_BIDDER_PART, MAX_CREDIT_LINES,
    MAX_CREDIT_LINES_PER_AUCTIONEER, MAX_EXECUTED_PAIRINGS, MAX_GRACE_MS, MAX_LOANS,
    MAX_LOANS_PER_AUCTIONEER, MAX_SEALED_BIDS, MAX_SUMMED_DEBTS, MAX_UNBACKED_EVENTS,
    MIN_OPENING_TIMEOUT_BLOCKS, OPENING_KEYS_PER_BLOCK, OpeningJob, REPAID_LOAN_RETENTION_MS,
    RETAINED_FINISHED_AUCTIONS, SETTLED_BIDDERS_PER_BLOCK, SPARE_BID_IDS,
};
pub use penalties::{EVIDENCE_WINDOW_BLOCKS, PENALTY_DURATION_MS};
pub use registry::MAX_KEY_ADDITIONS_PER_DAY;
pub use sealing::{MAX_SEALING_KEYS, ROUND_RESTART_AGE_MS};
pub use snapshot::{Snapshot, SnapshotError};
pub use state::Overlay;
pub use upgrade::{STAGED_REPORT_LIFETIME_MS, SWITCH_CUTOFF_DISTANCE_MS, SWITCH_DELAY_MS};
#[cfg(feature = "testing")]
pub use work_limits::WorkLimits;
