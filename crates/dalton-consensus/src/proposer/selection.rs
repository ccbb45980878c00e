//! Which quorum of time votes the leader proposes, and when.

use dalton_types::{
    Application, BatchId, BlockHeader, Height, Stake, TimeVoteSet, Timestamp, ValidatorMask,
};

use super::Proposer;
use crate::batch_exchange::BatchExchange;
use crate::block_rule::Derivation;
use crate::chain_state::ChainState;
use crate::environment::Environment;
use crate::time_vote_collector::Preferences;
use crate::timer::Timer;
use crate::timing::{MAX_MEDIAN_LATENESS_MS, MIN_LATE_MEDIAN_WAIT, VOTE_WAIT_MS};

/// A vote with this many unknown batches, 6 KB of ids, is not worth a wait for resent votes.
const MAX_HARMLESS_UNKNOWN_BATCH_COUNT: usize = 128;
const MAX_PREFETCH_BLOCK_COUNT: u64 = 16;

impl Proposer {
    /// Returns whether this validator leads and holds the batches for which its proposal waited.
    pub fn has_awaited_batches(&self, batches: &BatchExchange) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| {
            !leadership.missing_batches.iter().any(|id| batches.pool.is_missing(id))
        })
    }

    /// Returns votes whose block this validator holds in full, and its batches. Fetches what it lacks.
    pub(super) fn select_time_votes(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
        batches: &mut BatchExchange,
        parent: &BlockHeader,
    ) -> Option<(TimeVoteSet, Vec<BatchId>)> {
        let now_ms = env.now.to_timestamp();
        let quorum_close_ms = self.collector.find_quorum_close(parent.time_ms, &[], usize::MAX)?;
        if quorum_close_ms > now_ms {
            env.timers.schedule(Timer::Propose, env.now.get_monotonic_time_at(quorum_close_ms));
            return None;
        }
        let mut preferences = Preferences {
            max_unknown_batch_close_ms: now_ms.subtract_ms(VOTE_WAIT_MS),
            ..Preferences::default()
        };
        // The closes of a backlog are long past, but its resent votes may still be in flight.
        let resend_deadline = env.recovery.get_resend_deadline();
        let is_resend_pending = env.now.monotonic < resend_deadline;
        preferences.max_unknown_batch_count =
            is_resend_pending.then_some(MAX_HARMLESS_UNKNOWN_BATCH_COUNT);
        if is_resend_pending && self.collector.find_quorum_close(parent.time_ms, &[], 0).is_none() {
            env.timers.schedule(Timer::Propose, resend_deadline);
            // To a leader that has missed batches, honest votes look like junk. It fetches those
            // batches during the wait, not after it.
            if !std::mem::replace(&mut self.leadership.as_mut()?.has_prefetched, true) {
                self.prefetch_next_batches(env, batches, parent);
            }
        }
        loop {
            let time_votes = self.collector.select_votes(parent.time_ms, now_ms, &preferences)?;
            let derivation = Derivation::new(&env.identity.context, &time_votes);
            let batch_ids = batches.select_batches(env, chain, &derivation, parent);
            let mut missing = batch_ids.clone();
            missing.retain(|id| batches.pool.is_missing(id));
            if missing.is_empty() {
                let is_waiting =
                    self.defer_late_median(env, chain, &time_votes, derivation.time_ms, parent);
                return (!is_waiting).then_some((time_votes, batch_ids));
            }
            let previous =
                std::mem::replace(&mut self.leadership.as_mut()?.missing_batches, missing.clone());
            let height = parent.height.add_blocks(1);
            batches.fetch_batches(env, height, &time_votes, missing.clone());
            if previous.is_empty() {
                self.fetch_backlog_batches(
                    env,
                    batches,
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
            missing.retain(|id| batches.has_fetch_failed(id));
            if missing.is_empty() {
                return None;
            }
            preferences.excluded_batches.append(&mut missing);
        }
    }

    /// Fetches what the child of `parent` will probably need, while its proposal waits.
    pub(super) fn prefetch_next_batches(
        &mut self,
        env: &mut Environment,
        batches: &mut BatchExchange,
        parent: &BlockHeader,
    ) {
        let max_unknown_batch_close_ms = env.now.to_timestamp();
        let any_votes = Preferences { max_unknown_batch_close_ms, ..Preferences::default() };
        self.fetch_backlog_batches(env, batches, parent.height, parent.time_ms, 1, &any_votes);
    }

    /// Fetches what the blocks after the one at `height` will probably need, so that a backlog does
    /// not cost one round trip per block. Each of those blocks is derived for this only once.
    fn fetch_backlog_batches(
        &mut self,
        env: &mut Environment,
        batches: &mut BatchExchange,
        height: Height,
        time_ms: Timestamp,
        block_count: u64,
        preferences: &Preferences,
    ) -> Option<()> {
        let (now_ms, last_height) = (env.now.to_timestamp(), height.add_blocks(block_count));
        let (mut height, mut time_ms) =
            self.leadership.as_ref()?.prefetched_block.max((height, time_ms));
        while height < last_height && batches.fetcher.is_half_idle(env.now.monotonic) {
            let time_votes = self.collector.select_votes(time_ms, now_ms, preferences)?;
            let mut derivation = Derivation::new(&env.identity.context, &time_votes);
            derivation.supported_batches.retain(|id| batches.pool.is_missing(id));
            (height, time_ms) = (height.add_blocks(1), derivation.time_ms);
            batches.fetch_batches(env, height, &time_votes, derivation.supported_batches);
            self.leadership.as_mut()?.prefetched_block = (height, time_ms);
        }
        Some(())
    }

    /// Returns whether to wait for votes that could lower `median_ms`, and sets the timer if so.
    ///
    /// The Byzantine validators and one late honest validator are a majority of a bare quorum.
    /// Lateness counts from the earliest close, because the first vote after a restart or a pause
    /// is punctual for its own close but also eligible for every close that its signer missed.
    fn defer_late_median(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
        time_votes: &TimeVoteSet,
        median_ms: Timestamp,
        parent: &BlockHeader,
    ) -> bool {
        let validators = &env.identity.context.validators;
        // A vote that has arrived and was not selected is not worth waiting for, nor is that of a
        // validator that is not ready, which will be late.
        let readings: Vec<_> = self.collector.iter_readings(parent.time_ms).collect();
        let voters: ValidatorMask = readings.iter().map(|vote| vote.validator).collect();
        let lacks_votes = env
            .peers
            .iter_reachable()
            .filter(|&index| env.is_known_ready(index))
            .any(|index| !voters.contains(index) && validators.get_stake(index) > Stake(0));
        // A Byzantine validator can name a close that precedes the schedule's.
        let scheduled_ms = chain.get_schedule().find_next_close(parent.time_ms);
        let earliest_ms = time_votes.iter_readings().map(|vote| vote.close_ms).min();
        let close_ms = earliest_ms.unwrap_or(scheduled_ms).max(scheduled_ms);
        let limit_ms = close_ms.add_ms(MAX_MEDIAN_LATENESS_MS);
        // After an outage most of the stake is late, and no further vote can lower the median.
        let late_votes = readings.iter().filter(|vote| vote.timestamp_ms > limit_ms);
        let late_stake = validators.sum_stake(late_votes.map(|vote| vote.validator));
        if !lacks_votes || median_ms <= limit_ms || late_stake >= validators.get_majority_stake() {
            return false;
        }
        let arrival_deadline = env
            .now
            .get_monotonic_time_at(close_ms.add_ms(VOTE_WAIT_MS))
            .max(env.recovery.get_resend_deadline())
            .max(env.now.monotonic + MIN_LATE_MEDIAN_WAIT);
        let Some(leadership) = &mut self.leadership else { return true };
        let deadline = *leadership.late_median_deadline.get_or_insert(arrival_deadline);
        if deadline > env.now.monotonic {
            env.timers.schedule(Timer::Propose, deadline);
        }
        deadline > env.now.monotonic
    }
}
