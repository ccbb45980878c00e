//! Verification of client signatures, between the client server and the protocol thread.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use dalton_client::protocol::RequestId;
use dalton_types::{ChainContext, Height, Refusal, Transaction, TransactionId};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::NodeError;
use crate::inbox::{Inbox, move_items};
use crate::mailbox::{Mailbox, Poll};
use crate::threads::{ThreadGroup, ThreadPriority};

/// The transactions that may wait for verification or for the protocol thread. At 250 bytes each
/// they take about 150 ms to verify.
const QUEUE_BYTES: usize = 8 << 20;
/// The part of the queue that only bids can use.
const BID_RESERVE_BYTES: usize = QUEUE_BYTES / 4;
/// The bids of one connection that may be queued ahead of other transactions.
const MAX_PRIORITY_BYTES_PER_CONNECTION: usize = BID_RESERVE_BYTES / 2;
/// Ordinary submissions are refused while more than one group is queued for verification and the
/// oldest has waited longer than this.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Takes about 2 ms to verify.
const MAX_GROUP_SIZE: usize = 512;
/// The bounds on the time between groups, unless one is full or holds a bid. Larger groups need
/// fewer wake-ups and less time per signature; see `journal/cpu-per-transaction.md`.
const MIN_GROUP_INTERVAL: Duration = Duration::from_millis(1);
const MAX_GROUP_INTERVAL: Duration = Duration::from_millis(40);

pub type ConnectionId = u64;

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
    _queue_space: OwnedSemaphorePermit,
    /// Present if the submission is verified ahead of others.
    priority: Option<OwnedSemaphorePermit>,
}

/// One connection's share of the priority that bids get before their signatures are verified.
pub struct PriorityQuota(Arc<Semaphore>);

impl Default for PriorityQuota {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_PRIORITY_BYTES_PER_CONNECTION)))
    }
}

impl PriorityQuota {
    pub fn revoke_priority(&self) {
        self.0.close();
    }

    /// Returns `None` unless `transaction` is a bid within the quota.
    pub fn acquire_priority(&self, transaction: &Transaction) -> Option<OwnedSemaphorePermit> {
        let quota = transaction.get_body().operation.is_bid().then(|| self.0.clone())?;
        quota.try_acquire_many_owned(transaction.get_size_bytes() as u32).ok()
    }
}

/// The bytes that the validator's rate limit would admit now. The protocol thread publishes it, so
/// that the excess is refused before its signatures are verified.
#[derive(Clone)]
pub struct Allowance(Arc<AtomicUsize>);

impl Default for Allowance {
    fn default() -> Self {
        Self(Arc::new(AtomicUsize::new(usize::MAX)))
    }
}

impl Allowance {
    pub fn is_limited(&self) -> bool {
        self.0.load(Ordering::Relaxed) != usize::MAX
    }

    pub fn publish_bytes(&self, allowance_bytes: Option<u64>) {
        self.0.store(allowance_bytes.map_or(usize::MAX, |bytes| bytes as usize), Ordering::Relaxed);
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

#[derive(Default)]
struct Queue {
    priority_submissions: VecDeque<Submission>,
    submissions: VecDeque<(Instant, Submission)>,
    /// While this is set, the thread sleeps until then, and a submission does not wake it.
    paused_until: Option<Instant>,
}

impl Queue {
    /// Returns whether the thread must be woken.
    fn add_submissions(&mut self, submissions: Vec<Submission>, now: Instant) -> bool {
        for submission in submissions {
            match submission.priority {
                Some(_) => self.priority_submissions.push_back(submission),
                None => self.submissions.push_back((now, submission)),
            }
        }
        if !self.priority_submissions.is_empty() || self.submissions.len() >= MAX_GROUP_SIZE {
            self.paused_until = None;
        }
        self.paused_until.is_none()
    }

    fn take_group(
        &mut self,
        group: &mut VecDeque<Submission>,
        flush_deadline: &FlushDeadline,
        now: Instant,
    ) -> Poll<()> {
        self.paused_until.take_if(|paused_until| *paused_until <= now);
        if self.paused_until.is_some() || self.is_empty() {
            return Poll::Pending(self.paused_until);
        }
        let free_count =
            MAX_GROUP_SIZE - move_items(&mut self.priority_submissions, group, MAX_GROUP_SIZE);
        let taken = self.submissions.drain(..free_count.min(self.submissions.len()));
        group.extend(taken.map(|(_, submission)| submission));
        self.paused_until = self.is_empty().then(|| now + flush_deadline.get_group_interval(now));
        Poll::Ready(())
    }

    fn is_empty(&self) -> bool {
        self.priority_submissions.is_empty() && self.submissions.is_empty()
    }

    fn is_backlogged(&self) -> bool {
        self.submissions.len() > MAX_GROUP_SIZE
            && self
                .submissions
                .front()
                .is_some_and(|(queued_at, _)| queued_at.elapsed() > MAX_QUEUE_DELAY)
    }
}

pub struct Admission {
    mailbox: Arc<Mailbox<Queue>>,
    free_bytes: Arc<Semaphore>,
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
        let admission = Self {
            mailbox: mailbox.clone(),
            free_bytes: Arc::new(Semaphore::new(QUEUE_BYTES)),
            allowance,
        };
        threads.spawn_thread("admission", ThreadPriority::Low, move || {
            let mut group = VecDeque::new();
            while mailbox
                .wait_for_work(|queue| {
                    queue.take_group(&mut group, &flush_deadline, Instant::now())
                })
                .is_some()
            {
                refuse_invalid_signatures(&context, &mut group, &admission_results);
                inbox.push_submissions(group.drain(..));
            }
            Ok(())
        })?;
        Ok(admission)
    }

    /// Reserves space in the queue.
    pub fn create_submission(
        &self,
        submission_context: SubmissionContext,
        transaction: Transaction,
        priority: Option<OwnedSemaphorePermit>,
    ) -> Result<Submission, Refusal> {
        let size_bytes = transaction.get_size_bytes();
        let queued_bytes = QUEUE_BYTES - self.free_bytes.available_permits() + size_bytes;
        let allowance_bytes = self.allowance.0.load(Ordering::Relaxed);
        if priority.is_none()
            && (queued_bytes > allowance_bytes.min(QUEUE_BYTES - BID_RESERVE_BYTES)
                || self.mailbox.read_state(Queue::is_backlogged))
        {
            return Err(Refusal::Overloaded);
        }
        let permit = self.free_bytes.clone().try_acquire_many_owned(size_bytes as u32);
        let permit = permit.map_err(|_| Refusal::Overloaded)?;
        Ok(Submission { submission_context, transaction, _queue_space: permit, priority })
    }

    /// The format of `submissions` must have been checked.
    pub fn queue_submissions(&self, submissions: Vec<Submission>) {
        if !submissions.is_empty() {
            self.mailbox
                .update_and_wake_if(|queue| queue.add_submissions(submissions, Instant::now()));
        }
    }
}

fn refuse_invalid_signatures(
    context: &ChainContext,
    group: &mut VecDeque<Submission>,
    admission_results: &AdmissionResultSender,
) {
    let checks = group.iter().map(|submission| submission.transaction.get_signature_check());
    if !context.scheme.verify_all(&checks.collect::<Vec<_>>()) {
        group.retain(|submission| {
            let refusal = submission.transaction.verify(context).err();
            refusal
                .map(|refusal| {
                    admission_results
                        .send((submission.submission_context, AdmissionResult::Refused(refusal)))
                })
                .is_none()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_are_few_and_the_last_starts_just_before_the_flush() {
        let (flush_deadline, start) = (FlushDeadline::default(), Instant::now());
        assert_eq!(flush_deadline.get_group_interval(start), MIN_GROUP_INTERVAL);
        let deadline = start + Duration::from_millis(150);
        flush_deadline.publish_deadline(Some(deadline));
        let group_times: Vec<_> = std::iter::successors(Some(start), |&at| {
            Some(at + flush_deadline.get_group_interval(at))
        })
        .take_while(|&at| at < deadline)
        .collect();
        assert!(group_times.len() <= 8, "{} groups", group_times.len());
        assert!(deadline - *group_times.last().unwrap() <= MIN_GROUP_INTERVAL);
    }
}
