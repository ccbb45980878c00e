//! Verification of client signatures, between the client server and the protocol thread.

mod queue;
mod verifier;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use dalton_admission::{INPUT_SAMPLE_INTERVAL, InputMonitor, Origin, Origins, QueueItem};
use dalton_client_protocol::RequestId;
use dalton_node_runtime::{
    Mailbox, NodeError, Poll, ThreadGroup, ThreadPriority, describe_system_error,
};
use dalton_node_server::ConnectionId;
use dalton_types::{Application, ChainContext, Height, Refusal, Transaction, TransactionId};
use dalton_validator::Validator;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use self::queue::Queue;
pub use self::queue::VerifiedQueue;
use self::verifier::Verifier;
use crate::inbox::Inbox;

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
    pub connection_id: ConnectionId,
    pub request_id: RequestId,
    pub transaction_id: TransactionId,
    pub is_acknowledged: bool,
}

pub struct Submission {
    pub submission_context: SubmissionContext,
    pub transaction: Transaction,
    pub origin: Origin,
    pub received_at: Instant,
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
pub struct FlushDeadline(Arc<Mutex<Option<Instant>>>);

impl FlushDeadline {
    pub fn publish_deadline(&self, deadline: Option<Instant>) {
        *self.0.lock() = deadline;
    }

    /// The last third of the remaining time is a margin for verifying the group.
    fn get_group_interval(&self, now: Instant) -> Duration {
        let remaining = self.0.lock().unwrap_or(now).saturating_duration_since(now);
        (remaining * 2 / 3).clamp(MIN_GROUP_INTERVAL, MAX_GROUP_INTERVAL)
    }
}

/// Whether the validator adds a submission to a batch, or why not.
pub enum AdmissionResult {
    /// Reported only for a submission context with `is_acknowledged`.
    Accepted,
    Refused(Refusal),
    AlreadyCommitted {
        height: Height,
        index: u32,
    },
    /// The ledger has passed the expiry, so only the stored blocks show whether it was committed.
    PastExpiry(Refusal),
}

/// Carries at most one item per queued submission.
pub type AdmissionResultSender = mpsc::UnboundedSender<(SubmissionContext, AdmissionResult)>;

/// Returns the origins of a validator's client ports, whose sockets the new thread samples.
pub fn start_input_monitor(threads: &mut ThreadGroup) -> Result<Origins, NodeError> {
    let monitor =
        InputMonitor::new().map_err(describe_system_error("monitor the client sockets"))?;
    let (monitor, stop_mailbox) = (Arc::new(monitor), threads.create_mailbox::<()>());
    let origins = Origins::with_monitor(monitor.clone());
    threads.spawn_thread("input-monitor", ThreadPriority::Normal, move || {
        let wait_until = |deadline| {
            stop_mailbox.wait_for_work(|()| {
                if Instant::now() < deadline {
                    Poll::Pending(Some(deadline))
                } else {
                    Poll::Ready(())
                }
            })
        };
        while wait_until(Instant::now() + INPUT_SAMPLE_INTERVAL).is_some() {
            monitor.sample_sockets();
        }
        Ok(())
    })?;
    Ok(origins)
}

pub struct Admission {
    mailbox: Arc<Mailbox<Queue>>,
    pub allowance: Allowance,
}

impl Admission {
    pub fn start(
        threads: &mut ThreadGroup,
        context: Arc<ChainContext>,
        inbox: Inbox,
        admission_results: AdmissionResultSender,
        allowance: Allowance,
        flush_deadline: FlushDeadline,
    ) -> Result<Self, NodeError> {
        let mailbox = threads.create_mailbox::<Queue>();
        let admission = Self { mailbox: mailbox.clone(), allowance };
        threads.spawn_thread("admission", ThreadPriority::Low, move || {
            let mut verifier = Verifier::new(context.scheme.clone());
            while let Some(group) = mailbox.wait_for_work(|queue| {
                let now = Instant::now();
                queue.take_group(
                    inbox.get_submission_bytes(),
                    flush_deadline.get_group_interval(now),
                    now,
                )
            }) {
                inbox.push_submissions(verifier.verify_group(
                    group,
                    Instant::now(),
                    |refused, refusal| {
                        let auction_ids =
                            refused.transaction.get_body().operation.iter_bid_auctions();
                        inbox.report_refusal(auction_ids, refused.received_at, &refusal);
                        inbox.remove_waiting_bid(refused);
                        // The receiver is gone only while the node stops.
                        let _ = admission_results
                            .send((refused.submission_context, AdmissionResult::Refused(refusal)));
                    },
                ));
            }
            Ok(())
        })?;
        Ok(admission)
    }

    /// The format of `submissions` must have been checked. Returns those that do not fit, which can
    /// be earlier ones of any connection.
    #[must_use]
    pub fn queue_submissions(&self, submissions: Vec<Submission>) -> Vec<Submission> {
        let (mut evicted, allowance_bytes) = (Vec::new(), self.allowance.get_size_bytes());
        if !submissions.is_empty() {
            self.mailbox.update_and_wake_if(|queue| {
                queue.is_cutoff_near = self.allowance.is_cutoff_near.load(Ordering::Relaxed);
                evicted = queue.add_submissions(submissions, allowance_bytes);
                !queue.is_paused()
            });
        }
        evicted
    }
}

#[cfg(test)]
mod tests;
