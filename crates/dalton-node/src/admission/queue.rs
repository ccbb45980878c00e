//! The queues before and after verification. Bids and other transactions have one each, so that
//! neither can displace the other. Controls share the bids' queues.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use dalton_admission::{FairQueue, QueueItem};

use super::{MIN_GROUP_INTERVAL, Submission};
use crate::mailbox::Poll;

/// Of each queue before verification. At 250 bytes per transaction it takes about 150 ms to verify.
const MAX_QUEUE_BYTES: usize = 8 << 20;
/// Of each queue after verification, in which connections no longer take turns.
pub const MAX_VERIFIED_BYTES: usize = 1 << 20;
/// While ordinary submissions wait longer and exceed one group, their queue does not grow.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// In signatures of a batch. It takes about 2 ms to verify.
pub const MAX_GROUP_COST: usize = 512;
/// Of one connection's turn, and of one signature that is verified alone.
const TURN_COST: usize = 8;

/// Each has its own queues and its own thread.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum SubmissionClass {
    Bid,
    #[default]
    Ordinary,
}

impl SubmissionClass {
    pub fn from_submission(submission: &Submission) -> Self {
        let has_priority = submission.transaction.get_body().operation.has_priority();
        if has_priority { Self::Bid } else { Self::Ordinary }
    }
}

/// The submissions of one class that wait for verification.
#[derive(Default)]
pub struct Queue {
    class: SubmissionClass,
    submissions: FairQueue<Submission>,
    /// Of the submissions between this queue and the protocol thread, as of the last group.
    in_progress_bytes: usize,
    /// Of the submissions in the last group, or zero if that emptied the queue.
    longest_delay: Duration,
    /// While this is set, the thread sleeps until then, and a submission does not wake it.
    paused_until: Option<Instant>,
}

impl Queue {
    pub fn new(class: SubmissionClass) -> Self {
        Self { class, ..Self::default() }
    }

    pub fn is_paused(&self) -> bool {
        self.paused_until.is_some()
    }

    /// Returns the evicted submissions. `allowance_bytes` limits only ordinary ones, queued or in progress.
    pub fn add_submissions(
        &mut self,
        submissions: Vec<Submission>,
        allowance_bytes: usize,
    ) -> Vec<Submission> {
        let (queue, mut limit_bytes) = (&mut self.submissions, MAX_QUEUE_BYTES);
        if self.class == SubmissionClass::Ordinary {
            limit_bytes = limit_bytes.min(allowance_bytes.saturating_sub(self.in_progress_bytes));
            if self.longest_delay > MAX_QUEUE_DELAY && queue.get_item_count() > MAX_GROUP_COST {
                limit_bytes = limit_bytes.min(queue.get_size_bytes());
            }
        }
        submissions.into_iter().for_each(|submission| queue.push_item(submission));
        let mut evicted = Vec::new();
        while queue.get_size_bytes() > limit_bytes {
            evicted.extend(queue.evict_item());
        }
        if queue.get_item_count() >= MAX_GROUP_COST {
            self.paused_until = None;
        }
        evicted
    }

    /// `verified_bytes` is from [`VerifiedQueue::get_size_bytes`]. A group that empties the queue
    /// is followed by a pause of `group_interval`.
    pub fn take_group(
        &mut self,
        verified_bytes: [usize; 2],
        group_interval: Duration,
        now: Instant,
    ) -> Poll<Vec<Submission>> {
        let queue = &mut self.submissions;
        self.in_progress_bytes = verified_bytes[self.class as usize];
        self.paused_until.take_if(|paused_until| *paused_until <= now);
        if self.paused_until.is_some() || queue.get_item_count() == 0 {
            return Poll::Pending(self.paused_until);
        }
        if self.in_progress_bytes >= MAX_VERIFIED_BYTES {
            return Poll::Pending(Some(now + MIN_GROUP_INTERVAL));
        }
        let (mut group, mut group_cost) = (Vec::new(), 0);
        while group_cost < MAX_GROUP_COST && queue.get_item_count() > 0 {
            let mut item_cost = 1;
            let item_count = queue.take_turn(&mut group, |origin| {
                // The submissions of a paused connection are refused without verification.
                if !origin.is_trusted(now) && !origin.is_paused(now) {
                    item_cost = TURN_COST;
                }
                TURN_COST / item_cost
            });
            group_cost += item_count * item_cost;
        }
        self.in_progress_bytes += group.iter().map(Submission::get_size_bytes).sum::<usize>();
        let is_empty = queue.get_item_count() == 0;
        let received_at = group.iter().map(|it| it.received_at).min().filter(|_| !is_empty);
        self.longest_delay = now.saturating_duration_since(received_at.unwrap_or(now));
        self.paused_until = is_empty.then(|| now + group_interval);
        Poll::Ready(group)
    }
}

/// Verified submissions that wait for the protocol thread.
#[derive(Default)]
pub struct VerifiedQueue {
    queues: [VecDeque<Submission>; 2],
    size_bytes: [usize; 2],
}

impl VerifiedQueue {
    pub fn get_size_bytes(&self) -> [usize; 2] {
        self.size_bytes
    }

    pub fn add_submissions(&mut self, submissions: Vec<Submission>) {
        for submission in submissions {
            let index = SubmissionClass::from_submission(&submission) as usize;
            self.size_bytes[index] += submission.get_size_bytes();
            self.queues[index].push_back(submission);
        }
    }

    /// Returns the number of submissions moved to `round`, which must be empty.
    pub fn move_submissions(
        &mut self,
        round: &mut VecDeque<Submission>,
        max_count: usize,
    ) -> usize {
        use SubmissionClass::{Bid, Ordinary};

        // Bids come first, but leave a quarter to other transactions that wait.
        for (class, max_count) in
            [(Bid, max_count / 4 * 3), (Ordinary, max_count), (Bid, max_count)]
        {
            let index = class as usize;
            while round.len() < max_count
                && let Some(submission) = self.queues[index].pop_front()
            {
                self.size_bytes[index] -= submission.get_size_bytes();
                round.push_back(submission);
            }
        }
        round.len()
    }
}
