//! Verification of client signatures, between the client server and the protocol thread.

mod queue;
mod verifier;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use dalton_admission::{AtomicInstant, Origin, QueueItem};
use dalton_client_protocol::RequestId;
use dalton_types::{Application, AuctionId, Transaction, TransactionId};
use dalton_validator::Validator;

pub use self::queue::{AdmissionQueue, VerifiedQueue, sum_submission_bytes};
pub use self::verifier::Verifier;

/// The bounds on the time between groups, unless one is full or holds a bid. Larger groups need
/// fewer wake-ups and less time per signature; see `journal/cpu-per-transaction.md`.
const MIN_GROUP_INTERVAL: Duration = Duration::from_millis(1);
const MAX_GROUP_INTERVAL: Duration = Duration::from_millis(16);
/// For this long before a cutoff, no other transaction is verified while a bid waits. A bid that is
/// refused earlier has time to be sent again.
const STRICT_BID_PRIORITY_MS: u64 = 2000;

/// Identifies a submission.
#[derive(Clone, Copy)]
pub struct SubmissionContext {
    pub connection_id: u64,
    pub request_id: RequestId,
    pub transaction_id: TransactionId,
    pub is_acknowledged: bool,
}

#[derive(Clone)]
pub struct Submission {
    pub submission_context: SubmissionContext,
    pub transaction: Transaction,
    pub origin: Origin,
    pub received_at: Instant,
}

/// The arrival time and the id of a bid.
pub type WaitingBid = (Instant, TransactionId);

impl Submission {
    pub fn iter_bid_auctions(&self) -> impl Iterator<Item = AuctionId> {
        self.transaction.get_body().operation.iter_bid_auctions()
    }

    pub fn find_waiting_bid(&self) -> Option<WaitingBid> {
        let is_bid = self.transaction.get_body().operation.is_bid();
        is_bid.then_some((self.received_at, self.submission_context.transaction_id))
    }
}

impl QueueItem for Submission {
    fn get_origin(&self) -> &Origin {
        &self.origin
    }

    fn get_size_bytes(&self) -> usize {
        self.transaction.get_size_bytes()
    }
}

/// What the validator would admit now. The protocol thread publishes it, so that the excess is
/// refused before its signatures are verified.
#[derive(Clone)]
pub struct Allowance {
    size_bytes: Arc<AtomicUsize>,
    is_cutoff_near: Arc<AtomicBool>,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { size_bytes: Arc::new(AtomicUsize::new(usize::MAX)), is_cutoff_near: Arc::default() }
    }
}

impl Allowance {
    pub fn is_limited(&self) -> bool {
        self.get_size_bytes() != usize::MAX
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes.load(Ordering::Relaxed)
    }

    pub fn is_cutoff_near(&self) -> bool {
        self.is_cutoff_near.load(Ordering::Relaxed)
    }

    pub fn publish_state(&self, validator: &Validator) {
        let size_bytes = validator.get_admission_allowance_bytes();
        self.size_bytes.store(size_bytes.map_or(usize::MAX, |it| it as usize), Ordering::Relaxed);
        let clock = validator.get_clock();
        let now_ms = clock.read(clock.get_last_reading()).to_timestamp();
        let cutoff_ms = validator.get_ledger().find_next_cutoff(now_ms);
        let is_near = cutoff_ms.is_some_and(|it| it <= now_ms.add_ms(STRICT_BID_PRIORITY_MS));
        self.is_cutoff_near.store(is_near, Ordering::Relaxed);
    }
}

/// When the validator next flushes a batch. The protocol thread publishes it.
#[derive(Clone, Default)]
pub struct FlushDeadline(Arc<AtomicInstant>);

impl FlushDeadline {
    pub fn publish_deadline(&self, deadline: Option<Instant>) {
        self.0.store_instant(deadline);
    }

    /// The last third of the remaining time is a margin for verifying the group.
    pub fn get_group_interval(&self, now: Instant) -> Duration {
        let remaining = self.0.load_instant().unwrap_or(now).saturating_duration_since(now);
        (remaining * 2 / 3).clamp(MIN_GROUP_INTERVAL, MAX_GROUP_INTERVAL)
    }
}

#[cfg(test)]
mod tests;
