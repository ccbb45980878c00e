//! The leader's work: collecting time votes and proposing quorums of them.
//!
//! Proposals are neither signed nor synced before they are sent. A leader that restarts never
//! proposes again in the view in its log, so it cannot contradict itself.

use std::sync::Arc;
use std::time::Duration;

use dalton_types::{
    Application, BatchId, BlockHeader, Height, MonotonicTime, Proposal, Stake, TimeVoteSet,
    Timestamp, ValidatorIndex, ValidatorMask,
};

use super::{MAX_PIPELINE_BYTES, MAX_PIPELINE_DEPTH, Replica, log_invalid_message};
use crate::batch_fetcher::MissingBatches;
use crate::block_rule::Derivation;
use crate::time_vote_collector::Preferences;
use crate::time_voter::VOTES_PER_SET;
use crate::timer::Timer;
use crate::{Message, StartView};

/// If the median is further than this after the earliest close, the leader waits for more votes.
const MAX_MEDIAN_LATENESS_MS: u64 = 25;
const MIN_LATE_MEDIAN_WAIT: Duration = Duration::from_millis(100);
/// How long after a close the leader waits for a quorum without junk or a late median: a long
/// one-way delay.
const VOTE_WAIT_MS: u64 = 250;
/// A vote with this many unknown batches, 6 KB of ids, is not worth a wait for resent votes.
const MAX_HARMLESS_UNKNOWN_BATCH_COUNT: usize = 128;
const MAX_PREFETCH_BLOCK_COUNT: u64 = 16;

#[derive(Debug)]
pub(super) struct Leadership {
    pub start_view: Arc<StartView>,
    /// When the leader stops waiting for votes that could lower the next block's median.
    late_median_deadline: Option<MonotonicTime>,
    /// The batches that the next block needed and the leader lacked when it last tried.
    missing_batches: Vec<BatchId>,
    /// Whether the leader has requested the next block's batches while it waits for resent votes.
    has_prefetched: bool,
    /// The height and time of the last future block whose batches the leader has requested.
    prefetched_block: (Height, Timestamp),
}

impl Leadership {
    pub fn new(start_view: Arc<StartView>) -> Self {
        Self {
            start_view,
            late_median_deadline: None,
            missing_batches: Vec::new(),
            has_prefetched: false,
            prefetched_block: Default::default(),
        }
    }
}

impl<A: Application> Replica<A> {
    /// Keeps the votes even if this validator is not the leader yet: it may be about to be.
    pub(super) fn handle_time_votes(&mut self, sender: ValidatorIndex, votes: &Arc<TimeVoteSet>) {
        if votes.votes.len() > VOTES_PER_SET {
            return log_invalid_message(sender, "a set of too many time votes");
        }
        if votes.iter_readings().any(|reading| reading.validator != sender) {
            return log_invalid_message(sender, "a time vote of another validator");
        }
        if let Err(error) = votes.check_structure(&self.identity.context) {
            return log_invalid_message(sender, error);
        }
        self.collector.insert_votes(sender, votes, self.pool.create_known_filter());
        // An attempt costs milliseconds with long lists, so votes that are queued together share one.
        self.timers.schedule(Timer::Propose, self.now.monotonic);
    }

    pub(super) fn propose_if_batches_arrived(&mut self) {
        if let Some(leadership) = &self.leadership
            && !leadership.missing_batches.iter().any(|id| self.pool.is_missing(id))
        {
            self.propose_block();
        }
    }

    pub(super) fn propose_block(&mut self) {
        let Some(parent) = self.find_leader_tip().cloned() else { return };
        if !self.is_clock_synchronized {
            return self.prefetch_next_batches(&parent);
        }
        let is_pipeline_full = parent.height
            >= self.get_committed_height().add_blocks(MAX_PIPELINE_DEPTH)
            || self.sum_proposal_bytes() > MAX_PIPELINE_BYTES;
        if is_pipeline_full || self.ends_current_epoch(&parent) || !self.can_vote() {
            return;
        }
        let Some((time_votes, batch_ids)) = self.select_time_votes(&parent) else { return };
        let proposal = Proposal {
            height: parent.height.add_blocks(1),
            parent_hash: parent.get_hash(),
            time_votes: Arc::new(time_votes.into()),
        };
        self.leadership = self.leadership.take().map(|leadership| Leadership {
            prefetched_block: leadership.prefetched_block,
            ..Leadership::new(leadership.start_view)
        });
        let (epoch, view) = (self.identity.context.epoch, self.rules.get_view());
        tracing::debug!(%view, height = %proposal.height, "proposing a block");
        self.outbox.broadcast_message(Message::Proposal {
            epoch,
            view,
            proposal: proposal.clone(),
        });
        self.forward_batches(&proposal.time_votes.quorum, &batch_ids);
        self.accept_proposal(proposal);
        // The proposal leaves before the leader spends time on executing it.
        self.timers.schedule(Timer::Execute, self.now.monotonic);
    }

    /// Returns the block to extend, if this validator leads and has executed that block.
    fn find_leader_tip(&self) -> Option<&BlockHeader> {
        self.leadership.as_ref()?;
        if let Some(id) = self.view_proposals.values().next_back() {
            return self.tree.executed.get(id).map(|block| &block.header);
        }
        let (height, hash) = self.rules.get_start_block()?;
        if height < self.get_committed_height() {
            return Some(&self.tree.committed_header);
        }
        self.tree.find_header(height, hash)
    }

    /// Returns votes whose block this validator holds in full, and its batches. Fetches what it lacks.
    fn select_time_votes(&mut self, parent: &BlockHeader) -> Option<(TimeVoteSet, Vec<BatchId>)> {
        let now_ms = self.now.to_timestamp();
        let quorum_close_ms = self.collector.find_quorum_close(parent.time_ms, &[], usize::MAX)?;
        if quorum_close_ms > now_ms {
            self.timers.schedule(Timer::Propose, self.now.get_monotonic_time_at(quorum_close_ms));
            return None;
        }
        let mut preferences = Preferences {
            max_unknown_batch_close_ms: now_ms.subtract_ms(VOTE_WAIT_MS),
            ..Preferences::default()
        };
        // The closes of a backlog are long past, but its resent votes may still be in flight.
        let resend_deadline = self.pacemaker.get_resend_deadline();
        let is_resend_pending = self.now.monotonic < resend_deadline;
        preferences.max_unknown_batch_count =
            is_resend_pending.then_some(MAX_HARMLESS_UNKNOWN_BATCH_COUNT);
        if is_resend_pending && self.collector.find_quorum_close(parent.time_ms, &[], 0).is_none() {
            self.timers.schedule(Timer::Propose, resend_deadline);
            // To a leader that has missed batches, honest votes look like junk. It fetches those
            // batches during the wait, not after it.
            if !std::mem::replace(&mut self.leadership.as_mut()?.has_prefetched, true) {
                self.prefetch_next_batches(parent);
            }
        }
        loop {
            let time_votes = self.collector.select_votes(parent.time_ms, now_ms, &preferences)?;
            let derivation = Derivation::new(&self.identity.context, &time_votes);
            let batch_ids = self.select_batches(&derivation, parent);
            let mut missing = batch_ids.clone();
            missing.retain(|id| self.pool.is_missing(id));
            if missing.is_empty() {
                let is_waiting = self.defer_late_median(&time_votes, derivation.time_ms, parent);
                return (!is_waiting).then_some((time_votes, batch_ids));
            }
            let previous =
                std::mem::replace(&mut self.leadership.as_mut()?.missing_batches, missing.clone());
            let height = parent.height.add_blocks(1);
            self.fetch_batches(height, &time_votes, missing.clone());
            if previous.is_empty() {
                self.fetch_backlog_batches(
                    height,
                    derivation.time_ms,
                    MAX_PREFETCH_BLOCK_COUNT,
                    &preferences,
                );
            }
            // A batch that was sent selectively may have no support in another quorum.
            if preferences.avoided_batches.is_empty() {
                preferences.avoided_batches = missing;
                continue;
            }
            // A validator that listed a batch may have lost it in a crash. Try without such votes.
            missing.retain(|id| self.batch_fetcher.has_failed(id));
            if missing.is_empty() {
                return None;
            }
            preferences.excluded_batches.append(&mut missing);
        }
    }

    /// Fetches what the child of `parent` will probably need, while its proposal waits.
    fn prefetch_next_batches(&mut self, parent: &BlockHeader) {
        let max_unknown_batch_close_ms = self.now.to_timestamp();
        let any_votes = Preferences { max_unknown_batch_close_ms, ..Preferences::default() };
        self.fetch_backlog_batches(parent.height, parent.time_ms, 1, &any_votes);
    }

    /// Fetches what the blocks after the one at `height` will probably need, so that a backlog does
    /// not cost one round trip per block. Each of those blocks is derived for this only once.
    fn fetch_backlog_batches(
        &mut self,
        height: Height,
        time_ms: Timestamp,
        block_count: u64,
        preferences: &Preferences,
    ) -> Option<()> {
        let (now_ms, last_height) = (self.now.to_timestamp(), height.add_blocks(block_count));
        let (mut height, mut time_ms) =
            self.leadership.as_ref()?.prefetched_block.max((height, time_ms));
        while height < last_height && self.batch_fetcher.is_half_idle(self.now.monotonic) {
            let time_votes = self.collector.select_votes(time_ms, now_ms, preferences)?;
            let mut derivation = Derivation::new(&self.identity.context, &time_votes);
            derivation.supported_batches.retain(|id| self.pool.is_missing(id));
            (height, time_ms) = (height.add_blocks(1), derivation.time_ms);
            self.fetch_batches(height, &time_votes, derivation.supported_batches);
            self.leadership.as_mut()?.prefetched_block = (height, time_ms);
        }
        Some(())
    }

    fn fetch_batches(&mut self, height: Height, time_votes: &TimeVoteSet, ids: Vec<BatchId>) {
        let blocks = [MissingBatches { height, time_votes, ids }].into_iter();
        self.batch_fetcher.request_batches(
            self.now.monotonic,
            blocks,
            None,
            self.is_recovering(),
            &mut self.peers,
            &mut self.outbox,
        );
    }

    /// Returns whether to wait for votes that could lower `median_ms`, and sets the timer if so.
    ///
    /// The Byzantine validators and one late honest validator are a majority of a bare quorum.
    /// Lateness counts from the earliest close, because the first vote after a restart or a pause
    /// is punctual for its own close but also eligible for every close that its signer missed.
    fn defer_late_median(
        &mut self,
        time_votes: &TimeVoteSet,
        median_ms: Timestamp,
        parent: &BlockHeader,
    ) -> bool {
        let validators = &self.identity.context.validators;
        // A vote that has arrived and was not selected is not worth waiting for, nor is that of a
        // validator that is not ready, which will be late.
        let readings: Vec<_> = self.collector.iter_readings(parent.time_ms).collect();
        let voters: ValidatorMask = readings.iter().map(|vote| vote.validator).collect();
        let lacks_votes = self
            .peers
            .iter_reachable()
            .filter(|&index| self.get_known_status(index).is_ready)
            .any(|index| !voters.contains(index) && validators.get_stake(index) > Stake(0));
        // A Byzantine validator can name a close that precedes the schedule's.
        let scheduled_ms = self.get_schedule().find_next_close(parent.time_ms);
        let earliest_ms = time_votes.iter_readings().map(|vote| vote.close_ms).min();
        let close_ms = earliest_ms.unwrap_or(scheduled_ms).max(scheduled_ms);
        let limit_ms = close_ms.add_ms(MAX_MEDIAN_LATENESS_MS);
        // After an outage most of the stake is late, and no further vote can lower the median.
        let late_votes = readings.iter().filter(|vote| vote.timestamp_ms > limit_ms);
        let late_stake = validators.sum_stake(late_votes.map(|vote| vote.validator));
        if !lacks_votes || median_ms <= limit_ms || late_stake >= validators.get_majority_stake() {
            return false;
        }
        let arrival_deadline = self
            .now
            .get_monotonic_time_at(close_ms.add_ms(VOTE_WAIT_MS))
            .max(self.pacemaker.get_resend_deadline())
            .max(self.now.monotonic + MIN_LATE_MEDIAN_WAIT);
        let Some(leadership) = &mut self.leadership else { return true };
        let deadline = *leadership.late_median_deadline.get_or_insert(arrival_deadline);
        if deadline > self.now.monotonic {
            self.timers.schedule(Timer::Propose, deadline);
        }
        deadline > self.now.monotonic
    }
}
