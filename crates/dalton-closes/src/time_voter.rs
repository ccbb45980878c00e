//! This validator's own time votes, kept until a committed block passes them.
//!
//! A new leader builds blocks for the same closes from the retained votes, so a failed leader
//! delays certificates but changes no block's time.
//!
//! No later block can take a bid once its cutoff has passed. The votes before that cutoff are then
//! *pinned*: leaders get them even if their closes are skipped.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use dalton_replica::Identity;
use dalton_replica::schedule::Schedule;
use dalton_types::{BatchId, CUTOFF_GUARD_MS, TimeReading, TimeVote, TimeVoteSet, Timestamp};

use crate::block_rule::is_punctual;
use crate::window::WindowPolicy;

/// With this many retained votes a validator votes only at cutoff closes, up to twice as many.
pub const MAX_REGULAR_VOTE_COUNT: usize = 256;
const MAX_RETAINED_VOTE_COUNT: usize = 2 * MAX_REGULAR_VOTE_COUNT;
/// Votes are resent in sets of this size, which bounds each set's dictionary and bitmaps.
pub const VOTES_PER_SET: usize = 32;
/// Of the votes for skipped closes that are not pinned, only this many of the newest are kept.
const MAX_SKIPPED_VOTE_COUNT: usize = 2;

#[derive(Debug)]
pub struct TimeVoter {
    /// The punctual votes whose closes this validator has not skipped.
    retained: VecDeque<TimeVote>,
    /// By close, some of the others: they may still share a window with those of a quorum.
    skipped: BTreeMap<Timestamp, TimeVote>,
    pinned_until_ms: Timestamp,
    /// The cutoffs up to this time have been checked for uncommitted bids.
    reviewed_time_ms: Timestamp,
    window: WindowPolicy,
    committed_time_ms: Timestamp,
    /// The last close that was voted at or missed.
    handled_close_ms: Timestamp,
}

impl TimeVoter {
    pub fn new(committed_time_ms: Timestamp) -> Self {
        Self {
            retained: VecDeque::new(),
            skipped: BTreeMap::new(),
            pinned_until_ms: Timestamp(0),
            reviewed_time_ms: committed_time_ms,
            window: WindowPolicy::default(),
            committed_time_ms,
            handled_close_ms: committed_time_ms,
        }
    }

    pub fn get_handled_close(&self) -> Timestamp {
        self.handled_close_ms
    }

    pub fn get_pinned_until(&self) -> Timestamp {
        self.pinned_until_ms
    }

    /// Checks the cutoffs that have passed since the last call.
    /// `find_bid_cutoff` returns the last cutoff in a period for which one of some batches has a bid.
    pub fn pin_votes(
        &mut self,
        now_ms: Timestamp,
        find_bid_cutoff: impl FnOnce(
            RangeInclusive<Timestamp>,
            &mut dyn Iterator<Item = &BatchId>,
        ) -> Option<Timestamp>,
    ) {
        let reviewed_ms = std::mem::replace(&mut self.reviewed_time_ms, now_ms);
        let cutoff_ms = self.iter_closes().next().and_then(|first_close_ms| {
            let after_ms = reviewed_ms.max(first_close_ms.add_ms(CUTOFF_GUARD_MS));
            find_bid_cutoff(after_ms.add_ms(1)..=now_ms, &mut self.iter_listed_batches())
        });
        if let Some(cutoff_ms) = cutoff_ms {
            self.pinned_until_ms = cutoff_ms.subtract_ms(CUTOFF_GUARD_MS);
        }
    }

    /// Yields the closes of the retained votes, in ascending order.
    pub fn iter_closes(&self) -> impl Iterator<Item = Timestamp> {
        self.retained.iter().map(|vote| vote.reading.close_ms)
    }

    /// Yields the batches that the retained and the skipped votes list.
    pub fn iter_listed_batches(&self) -> impl Iterator<Item = &BatchId> {
        self.skipped.values().chain(&self.retained).flat_map(|vote| &vote.batches)
    }

    pub fn find_retained_vote(&self, close_ms: Timestamp) -> Option<&TimeVote> {
        self.retained.iter().find(|vote| vote.reading.close_ms == close_ms)
    }

    pub fn is_backlog_full(&self) -> bool {
        self.retained.len() >= MAX_REGULAR_VOTE_COUNT
    }

    /// Passes `close_ms` without a vote.
    pub fn pass_close(&mut self, close_ms: Timestamp) {
        self.handled_close_ms = close_ms;
    }

    /// Signs a vote for `close_ms`, the last close up to `timestamp_ms`, unless the backlog is too long.
    pub fn cast_vote(
        &mut self,
        identity: &Identity,
        schedule: &Schedule<impl Fn(Timestamp) -> Option<Timestamp>>,
        close_ms: Timestamp,
        timestamp_ms: Timestamp,
        batches: Vec<BatchId>,
    ) -> Option<&TimeVote> {
        let due_close_ms = schedule.find_next_close(self.handled_close_ms);
        self.handled_close_ms = close_ms;
        let limit = match schedule.is_cutoff_close(close_ms) {
            true => MAX_RETAINED_VOTE_COUNT,
            false => MAX_REGULAR_VOTE_COUNT,
        };
        if self.retained.len() >= limit {
            return None;
        }
        let previous_close_ms = self.window.record_reading(due_close_ms, close_ms, timestamp_ms);
        let reading =
            TimeReading { validator: identity.index, previous_close_ms, close_ms, timestamp_ms };
        let vote = TimeVote::sign(&identity.context, identity.signer.as_ref(), reading, batches);
        if is_punctual(&reading) {
            self.retained.push_back(vote);
            return self.retained.back();
        }
        self.skipped.insert(close_ms, vote);
        self.limit_skipped_votes();
        self.skipped.get(&close_ms)
    }

    /// `closes_ms` must ascend.
    pub fn skip_closes(&mut self, closes_ms: &[Timestamp]) {
        let skipped: VecDeque<_>;
        (skipped, self.retained) = (self.retained.drain(..))
            .partition(|vote| closes_ms.binary_search(&vote.reading.close_ms).is_ok());
        self.skipped.extend(skipped.into_iter().map(|vote| (vote.reading.close_ms, vote)));
        self.limit_skipped_votes();
    }

    fn limit_skipped_votes(&mut self) {
        while let Some((&close_ms, _)) =
            (self.skipped.range(..self.pinned_until_ms).nth_back(VOTES_PER_SET)).or_else(|| {
                self.skipped.range(self.pinned_until_ms..).nth_back(MAX_SKIPPED_VOTE_COUNT)
            })
        {
            self.skipped.remove(&close_ms);
        }
    }

    /// Returns what a new leader needs, in ascending order of close.
    pub fn pack_retained_votes(&self) -> Vec<TimeVoteSet> {
        let mut votes: Vec<_> = self.skipped.values().chain(&self.retained).collect();
        votes.sort_by_key(|vote| vote.reading.close_ms);
        votes.chunks(VOTES_PER_SET).map(|votes| TimeVoteSet::pack(votes.iter().copied())).collect()
    }

    pub fn handle_commit(&mut self, time_ms: Timestamp) {
        self.committed_time_ms = time_ms;
        self.handled_close_ms = self.handled_close_ms.max(time_ms);
        self.skipped.retain(|&close_ms, _| close_ms > time_ms);
        while let Some(vote) = self.retained.pop_front_if(|vote| vote.reading.close_ms <= time_ms) {
            self.window.record_commit(vote.reading.close_ms);
        }
    }

    /// Discards the votes that a backward step of the clock has left in the future.
    pub fn discard_votes_after(&mut self, now_ms: Timestamp) {
        self.retained.retain(|vote| vote.reading.timestamp_ms <= now_ms);
        self.skipped.retain(|_, vote| vote.reading.timestamp_ms <= now_ms);
        self.pinned_until_ms = self.pinned_until_ms.min(now_ms);
        self.window = WindowPolicy::default();
        let voted_ms = self.iter_closes().last().unwrap_or(self.committed_time_ms);
        self.handled_close_ms = self.handled_close_ms.min(now_ms).max(voted_ms);
    }
}

#[cfg(test)]
mod tests {
    use dalton_bft::testing::get_time;

    use super::*;
    use crate::testing::{Harness, create_voter};

    #[test]
    fn skipped_votes_before_a_cutoff_with_bids_are_resent_until_a_commit_passes_them() {
        let closes_ms = [150, 300, 450, 600, 750];
        let mut voter = create_voter(&Harness::new(4), &closes_ms);
        for (now_ms, expected) in [(399, Timestamp(0)), (500, get_time(375)), (550, get_time(375))]
        {
            voter.pin_votes(get_time(now_ms), |period_ms, _| {
                Some(get_time(400)).filter(|it| period_ms.contains(it))
            });
            assert_eq!(voter.get_pinned_until(), expected);
        }
        voter.skip_closes(&closes_ms.map(get_time));
        let sets = voter.pack_retained_votes();
        let resent_ms = sets.iter().flat_map(TimeVoteSet::iter_readings).map(|it| it.close_ms);
        assert_eq!(Vec::from_iter(resent_ms), [150, 300, 600, 750].map(get_time));
        voter.handle_commit(get_time(750));
        assert_eq!(voter.pack_retained_votes(), []);
    }
}
