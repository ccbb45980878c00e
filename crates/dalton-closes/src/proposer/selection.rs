//! Which quorum of time votes the leader proposes, and when.
//!
//! The leader proposes only blocks that it holds in full. It keeps its first selection and fetches
//! that one's batches whatever votes arrive later, so a vote that is signed again cannot restart the
//! fetch. Later votes can only shorten the wait, by giving a selection that needs no fetch. A
//! validator that listed a batch may have lost it in a crash, so after each fetch timeout the leader
//! also keeps a selection without the votes that list the failed batches.

use std::time::Duration;

use dalton_replica::{
    BatchLookup, BatchSource, ChainView, MAX_PIPELINE_DEPTH, OwnedEnvironment, Timer,
};
use dalton_types::Derivation;
use dalton_types::{
    BatchId, BlockHeader, Height, MonotonicTime, Stake, TimeVoteSet, Timestamp, ValidatorMask,
};

use super::Proposer;
use super::collector::{Period, Preferences};
use crate::timing::VOTE_WAIT_MS;
use crate::{Environment, Message};

/// A prefetch covers a whole pipeline, unless selecting its votes would take over 100 ms.
const MAX_PREFETCH_LISTING_COUNT: u64 = 1_000_000;
const MIN_PREFETCH_BLOCK_COUNT: u64 = 16;
const PREFETCH_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub(super) struct Selection {
    time_votes: TimeVoteSet,
    time_ms: Timestamp,
    batch_ids: Vec<BatchId>,
}

impl Selection {
    fn list_missing_batches(&self, batches: &impl BatchLookup) -> Vec<BatchId> {
        self.batch_ids.iter().filter(|id| batches.is_batch_missing(id)).copied().collect()
    }

    fn is_complete(&self, batches: &impl BatchLookup) -> bool {
        !self.batch_ids.iter().any(|id| batches.is_batch_missing(id))
    }
}

impl Proposer {
    /// Returns whether this validator leads and holds the batches for which its proposal waited.
    pub fn has_awaited_batches(&self, batches: &impl BatchLookup) -> bool {
        self.find_complete_selection(batches).is_some()
    }

    fn find_complete_selection(&self, batches: &impl BatchLookup) -> Option<&Selection> {
        self.leadership.as_ref()?.selections.iter().find(|selection| selection.is_complete(batches))
    }

    /// Returns votes whose block this validator holds in full. Fetches what it lacks.
    pub(super) fn select_time_votes<M: From<Message> + 'static>(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        chain: &impl ChainView,
        batches: &mut impl BatchSource<M>,
        parent: &BlockHeader,
        period: Period,
    ) -> Option<TimeVoteSet> {
        let height = parent.height.add_blocks(1);
        for selection in &self.leadership.as_ref()?.selections {
            batches.fetch_batches(
                env,
                height,
                &selection.time_votes,
                selection.list_missing_batches(batches),
            );
        }
        // Later votes change what the backlog needs, and only a repeated demand retries a request.
        let (now, leadership) = (env.now.monotonic, self.leadership.as_mut()?);
        if let Some(selection) = leadership.selections.first().filter(|it| !it.is_complete(batches))
            && now >= leadership.next_prefetch_at
        {
            let time_ms = selection.time_ms;
            leadership.prefetched_block = Default::default();
            leadership.next_prefetch_at = now + PREFETCH_INTERVAL;
            self.fetch_backlog_batches(env, batches, height, time_ms, MAX_PIPELINE_DEPTH);
        }
        while !self.has_awaited_batches(batches) {
            let selection = self.find_new_selection(env, chain, batches, parent, period)?;
            if !selection.is_complete(batches) {
                batches.fetch_batches(
                    env,
                    height,
                    &selection.time_votes,
                    selection.list_missing_batches(batches),
                );
            }
            // A complete selection can still wait for a cutoff certificate.
            if !selection.is_complete(batches) || env.recovery.are_commits_paused(env.now.monotonic)
            {
                self.fetch_backlog_batches(
                    env,
                    batches,
                    height,
                    selection.time_ms,
                    MAX_PIPELINE_DEPTH,
                );
            }
            if self.collector.verify_selection(&selection.time_votes) {
                let selections = &mut self.leadership.as_mut()?.selections;
                selections.truncate(1);
                selections.push(selection);
            }
        }
        Some(self.find_complete_selection(batches)?.time_votes.clone())
    }

    /// Returns a selection that is worth keeping: one that is complete, the first one, or a
    /// replacement after a fetch timeout.
    fn find_new_selection<M: From<Message> + 'static>(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        chain: &impl ChainView,
        batches: &mut impl BatchSource<M>,
        parent: &BlockHeader,
        period: Period,
    ) -> Option<Selection> {
        let now_ms = env.now.to_timestamp();
        let quorum_close_ms = self.collector.find_quorum_close(period)?;
        if quorum_close_ms > now_ms {
            env.timers.schedule(Timer::Propose, env.now.get_monotonic_time_at(quorum_close_ms));
            return None;
        }
        let vote_deadline = get_vote_deadline(env, quorum_close_ms);
        let may_exceed_budget =
            env.now.monotonic >= vote_deadline || !self.expects_more_votes(env, period);
        // After an outage, the votes of a punctual quorum may still be in flight.
        let resend_deadline = env.recovery.get_resend_deadline();
        if env.now.monotonic < resend_deadline {
            env.timers.schedule(Timer::Propose, resend_deadline);
        }
        let pinned_closes_ms = self.leadership.as_ref()?.pinned_closes.get_range();
        let preferences = Preferences {
            may_exceed_budget,
            may_use_wide_windows: may_exceed_budget && env.now.monotonic >= resend_deadline,
            pinned_closes_ms: pinned_closes_ms.as_ref(),
            ..Preferences::default()
        };
        let create_selection = |preferences: Preferences<'_>| {
            let time_votes = self
                .collector
                .select_votes(period, now_ms, preferences, |id| batches.is_known_batch(id))?;
            let derivation = Derivation::new(&env.identity.context, &time_votes);
            let batch_ids = batches.select_batches(env, chain, &derivation, parent);
            Some(Selection { time_votes, time_ms: derivation.time_ms, batch_ids })
        };
        let Some(mut selection) = create_selection(preferences) else {
            if !may_exceed_budget {
                env.timers.schedule(Timer::Propose, vote_deadline);
                // A leader that has missed batches fetches them during the wait, not after it.
                if env.recovery.are_commits_paused(env.now.monotonic) {
                    self.prefetch_next_batches(env, batches, parent);
                }
            }
            return None;
        };
        let list_withheld = |Selection { time_votes, batch_ids, .. }: &Selection| {
            let validators = &env.identity.context.validators;
            self.withholding.list_withheld_batches(
                env.now.monotonic,
                validators,
                time_votes,
                batch_ids,
            )
        };
        if !list_withheld(&selection).is_empty() {
            // Leaving out only the selected batches would make room for their owners' next ones.
            let Derivation { supported_batches: batch_ids, .. } =
                Derivation::new(&env.identity.context, &selection.time_votes);
            let avoided_batches = &list_withheld(&Selection { batch_ids, ..selection.clone() });
            let reduced = create_selection(Preferences { avoided_batches, ..preferences });
            selection = reduced.unwrap_or(selection);
            if !may_exceed_budget && !list_withheld(&selection).is_empty() {
                env.timers.schedule(Timer::Propose, vote_deadline);
                return None;
            }
        }
        let missing = selection.list_missing_batches(batches);
        if missing.is_empty() {
            return Some(selection);
        }
        // A batch that was sent selectively may have no support in a smaller quorum.
        let reduced = create_selection(Preferences { avoided_batches: &missing, ..preferences })
            .filter(|reduced| reduced.is_complete(batches));
        let leadership = self.leadership.as_mut()?;
        let Some(latest) = leadership.selections.last() else { return reduced.or(Some(selection)) };
        reduced.or_else(|| {
            let mut failed =
                latest.batch_ids.iter().filter(|id| batches.has_fetch_failed(id)).peekable();
            failed.peek()?;
            let excluded_batches = &mut leadership.failed_batches;
            excluded_batches.extend(failed);
            excluded_batches.sort_unstable();
            excluded_batches.dedup();
            create_selection(Preferences { excluded_batches, ..preferences })
        })
    }

    /// Returns whether a ready validator's vote is outstanding. One that is not ready will be late.
    fn expects_more_votes(&self, env: &Environment, period: Period) -> bool {
        let voters: ValidatorMask =
            self.collector.iter_readings(period).map(|vote| vote.validator).collect();
        let validators = &env.identity.context.validators;
        env.peers.iter_reachable().any(|index| {
            env.is_known_ready(index)
                && !voters.contains(index)
                && validators.get_stake(index) > Stake(0)
        })
    }

    /// Fetches what the child of `parent` will probably need, while its proposal waits.
    pub(super) fn prefetch_next_batches<M: From<Message> + 'static>(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        batches: &mut impl BatchSource<M>,
        parent: &BlockHeader,
    ) {
        self.fetch_backlog_batches(env, batches, parent.height, parent.time_ms, 1);
    }

    /// Fetches what the closes after `parent` will probably need, before they can be proposed.
    pub fn prefetch_after_block<M: From<Message> + 'static>(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        batches: &mut impl BatchSource<M>,
        parent: &BlockHeader,
    ) {
        let start = (parent.height, parent.time_ms);
        let last_height = parent.height.add_blocks(MAX_PIPELINE_DEPTH);
        if env.now.monotonic >= self.next_early_prefetch_at
            && !env.overload.is_overloaded()
            && self.fetch_predicted_batches(env, batches, start, last_height) > start
        {
            self.next_early_prefetch_at = env.now.monotonic + PREFETCH_INTERVAL;
        }
    }

    /// Fetches what the blocks after the one at `height` will probably need, so that a backlog does
    /// not cost one round trip per block. It continues after `prefetched_block`.
    fn fetch_backlog_batches<M: From<Message> + 'static>(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        batches: &mut impl BatchSource<M>,
        height: Height,
        time_ms: Timestamp,
        block_count: u64,
    ) -> Option<()> {
        let start = self.leadership.as_ref()?.prefetched_block.max((height, time_ms));
        let end = self.fetch_predicted_batches(env, batches, start, height.add_blocks(block_count));
        self.leadership.as_mut()?.prefetched_block = end;
        Some(())
    }

    /// Returns the height and time of the last block that it has predicted.
    fn fetch_predicted_batches<M: From<Message> + 'static>(
        &self,
        env: &mut OwnedEnvironment<M>,
        batches: &mut impl BatchSource<M>,
        (mut height, mut time_ms): (Height, Timestamp),
        last_height: Height,
    ) -> (Height, Timestamp) {
        let now_ms = env.now.to_timestamp();
        let listing_count = self
            .collector
            .count_listings(Period { parent_time_ms: time_ms, open_close_ms: now_ms });
        let max_count =
            (MAX_PREFETCH_LISTING_COUNT / listing_count.max(1)).max(MIN_PREFETCH_BLOCK_COUNT);
        let last_height = last_height.min(height.add_blocks(max_count));
        let pinned_range = self.leadership.as_ref().and_then(|it| it.pinned_closes.get_range());
        while height < last_height && batches.has_spare_fetch_capacity() {
            let pinned_closes_ms =
                pinned_range.as_ref().map(|range| range.start.max(time_ms.add_ms(1))..range.end);
            let preferences = Preferences {
                may_exceed_budget: true,
                may_use_wide_windows: true,
                pinned_closes_ms: pinned_closes_ms.as_ref(),
                ..Preferences::default()
            };
            let period = Period { parent_time_ms: time_ms, open_close_ms: now_ms };
            let Some(time_votes) = self
                .collector
                .select_votes(period, now_ms, preferences, |id| batches.is_known_batch(id))
            else {
                break;
            };
            let derivation = Derivation::new(&env.identity.context, &time_votes);
            let ids = batches.list_prefetchable(&derivation.supported_batches);
            (height, time_ms) = (height.add_blocks(1), derivation.time_ms);
            batches.fetch_batches(env, height, &time_votes, ids);
        }
        (height, time_ms)
    }
}

/// Returns when the votes for `close_ms` should all have arrived. The closes of a backlog are long
/// past, but its resent votes may still be in flight.
pub(super) fn get_vote_deadline(env: &Environment, close_ms: Timestamp) -> MonotonicTime {
    env.now
        .get_monotonic_time_at(close_ms.add_ms(VOTE_WAIT_MS))
        .max(env.recovery.get_resend_deadline())
}
