//! What the protocol thread publishes for the reads of clients.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_node_server::{LedgerThread, NodeStatus};
use dalton_storage::BlockReader;
use dalton_types::{
    ClockReading, ClockStatus, Height, NANOSECONDS_PER_MILLISECOND, ValidatorStatus,
};
use dalton_validator::Validator;

use crate::health::get_replication_status;

/// Without a commit, a status is published in the first round after this time.
const STATUS_INTERVAL: Duration = Duration::from_millis(10);
/// The clock status has an entry per validator, so it is renewed less often.
const CLOCK_STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub struct StatusPublisher {
    pub ledger_thread: LedgerThread,
    reader: BlockReader,
    published_height: Option<Height>,
    next_status_at: Instant,
    /// With the time at which it expires.
    clock_status: Option<(Arc<ClockStatus>, Instant)>,
}

impl StatusPublisher {
    pub fn new(ledger_thread: LedgerThread, reader: BlockReader) -> Self {
        let next_status_at = Instant::now();
        Self { ledger_thread, reader, published_height: None, next_status_at, clock_status: None }
    }

    pub fn has_new_block(&self, validator: &Validator) -> bool {
        self.published_height != Some(validator.get_ledger().get_height())
    }

    pub fn is_status_due(&self) -> bool {
        Instant::now() >= self.next_status_at
    }

    /// `status` is that at `now`, which was read at `instant`.
    pub fn publish_state(
        &mut self,
        validator: &Validator,
        status: ValidatorStatus,
        (instant, now): (Instant, ClockReading),
    ) {
        let has_new_block = self.has_new_block(validator);
        self.clock_status.take_if(|(_, expires_at)| has_new_block || instant >= *expires_at);
        let (clock, _) = self.clock_status.get_or_insert_with(|| {
            (Arc::new(validator.get_clock_status()), instant + CLOCK_STATUS_INTERVAL)
        });
        let cluster_ns = validator.get_clock().read(now).corrected.0;
        let fraction_ns = cluster_ns.rem_euclid(NANOSECONDS_PER_MILLISECOND) as u64;
        let current_ms =
            validator.get_max_block_age_ms().saturating_sub(validator.get_block_age_ms(now));
        let node_status = NodeStatus {
            replication: get_replication_status(validator, status, &self.reader),
            clock: clock.clone(),
            read_at: instant - Duration::from_nanos(fraction_ns),
            current_duration: Duration::from_millis(current_ms),
        };
        self.ledger_thread.publish_state(validator.get_ledger(), node_status);
        self.published_height = Some(status.committed_height);
        self.next_status_at = instant + STATUS_INTERVAL;
    }
}
