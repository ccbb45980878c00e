//! The queues before and after verification. Bids and other transactions have one each, so that
//! neither can displace the other. Controls share the bids' queues.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use dalton_admission::{FairQueue, QueueItem};

use super::{MIN_GROUP_INTERVAL, Submission};

const BIDS: usize = 0;
const ORDINARY: usize = 1;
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

/// Returns the size of `submissions` by queue, as [`VerifiedQueue::get_size_bytes`] does.
pub fn sum_submission_bytes<'a>(
    submissions: impl IntoIterator<Item = &'a Submission>,
) -> [usize; 2] {
    submissions.into_iter().fold([0; 2], |mut size_bytes, submission| {
        size_bytes[get_queue_index(submission)] += submission.get_size_bytes();
        size_bytes
    })
}

fn get_queue_index(submission: &Submission) -> usize {
    if submission.transaction.get_body().operation.has_priority() { BIDS } else { ORDINARY }
}

/// Returns each queue's index with the total up to which it is served. Bids come first. Unless a
/// cutoff is near, they leave a quarter to other transactions that wait.
fn list_service_steps(total: usize, is_cutoff_near: bool) -> [(usize, usize); 3] {
    [(BIDS, if is_cutoff_near { total } else { total / 4 * 3 }), (ORDINARY, total), (BIDS, total)]
}

#[derive(Default)]
pub struct AdmissionQueue {
    queues: [FairQueue<Submission>; 2],
    pub is_cutoff_near: bool,
    /// Of the ordinary submissions between this queue and the protocol thread, as of the last group.
    in_progress_bytes: usize,
    /// Of the ordinary submissions in the last group, or zero if that emptied their queue.
    longest_delay: Duration,
    /// While this is set, the thread sleeps until then, and a submission does not wake it.
    paused_until: Option<Instant>,
}

impl AdmissionQueue {
    pub fn is_paused(&self) -> bool {
        self.paused_until.is_some()
    }

    /// Returns the evicted submissions. `allowance_bytes` limits the ordinary ones, queued or in progress.
    pub fn add_submissions(
        &mut self,
        submissions: Vec<Submission>,
        allowance_bytes: usize,
    ) -> Vec<Submission> {
        let allowance_bytes = allowance_bytes.saturating_sub(self.in_progress_bytes);
        let (ordinary, mut limit_bytes) =
            (&self.queues[ORDINARY], MAX_QUEUE_BYTES.min(allowance_bytes));
        if self.longest_delay > MAX_QUEUE_DELAY && ordinary.get_item_count() > MAX_GROUP_COST {
            limit_bytes = limit_bytes.min(ordinary.get_size_bytes());
        }
        for submission in submissions {
            self.queues[get_queue_index(&submission)].push_item(submission);
        }
        let mut evicted = Vec::new();
        for (index, limit_bytes) in [(BIDS, MAX_QUEUE_BYTES), (ORDINARY, limit_bytes)] {
            while self.queues[index].get_size_bytes() > limit_bytes {
                evicted.extend(self.queues[index].evict_item());
            }
        }
        if self.queues[BIDS].get_item_count() > 0
            || self.queues[ORDINARY].get_item_count() >= MAX_GROUP_COST
        {
            self.paused_until = None;
        }
        evicted
    }

    /// `verified_bytes` is from [`VerifiedQueue::get_size_bytes`]. A group that empties the queues
    /// is followed by a pause of `group_interval`.
    pub fn take_group(
        &mut self,
        verified_bytes: [usize; 2],
        group_interval: Duration,
        now: Instant,
    ) -> Option<Vec<Submission>> {
        self.in_progress_bytes = verified_bytes[ORDINARY];
        self.paused_until.take_if(|paused_until| *paused_until <= now);
        if self.is_paused() || self.is_empty() {
            return None;
        }
        let (mut group, mut group_cost) = (Vec::new(), 0);
        for (index, max_cost) in list_service_steps(MAX_GROUP_COST, self.is_cutoff_near) {
            let queue = &mut self.queues[index];
            while group_cost < max_cost
                && queue.get_item_count() > 0
                && verified_bytes[index] < MAX_VERIFIED_BYTES
            {
                let mut item_cost = 1;
                let item_count = queue.take_turn(&mut group, |origin| {
                    // The submissions of a paused connection are refused without verification.
                    if !origin.is_trusted(now) && !origin.is_paused(now) {
                        item_cost = TURN_COST;
                    }
                    TURN_COST / item_cost
                });
                let taken = &group[group.len() - item_count..];
                let signature_count: usize =
                    taken.iter().map(|it| it.transaction.iter_signatures().len()).sum();
                group_cost += item_count * (item_cost - 1) + signature_count;
            }
        }
        let ordinary = group.iter().filter(|submission| get_queue_index(submission) == ORDINARY);
        self.in_progress_bytes += ordinary.clone().map(Submission::get_size_bytes).sum::<usize>();
        if self.queues[ORDINARY].get_item_count() == 0 {
            self.longest_delay = Duration::ZERO;
        } else if let Some(received_at) = ordinary.map(|submission| submission.received_at).min() {
            self.longest_delay = now.saturating_duration_since(received_at);
        }
        self.paused_until = self.is_empty().then(|| now + group_interval);
        (!group.is_empty()).then_some(group)
    }

    /// Returns when to call [`Self::take_group`] again, if it has returned `None` at `now`.
    pub fn find_retry_time(&self, now: Instant) -> Option<Instant> {
        self.paused_until.or((!self.is_empty()).then(|| now + MIN_GROUP_INTERVAL))
    }

    fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.get_item_count() == 0)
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
            let index = get_queue_index(&submission);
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
        // Before a cutoff, the ordinary queue here gets nothing while bids wait for verification.
        for (index, max_count) in list_service_steps(max_count, false) {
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
