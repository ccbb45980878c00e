//! The time votes that a leader has received, and its choice among them.
//!
//! A signature covers a vote's whole list, so junk can be left out only with the vote. The leader
//! leaves out votes that list many batches unknown to it, the worst first, as far as a quorum
//! remains. What is left is then no larger than the honest votes, which `get_listing_limit` bounds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use dalton_types::{
    BatchId, ChainContext, PackedTimeVote, TimeReading, TimeVoteSet, Timestamp, ValidatorIndex,
    get_encoded_size,
};

use crate::time_voter::MAX_REGULAR_VOTE_COUNT;

/// Per validator. Beyond either limit, the votes for the latest closes are dropped.
const MAX_VOTE_COUNT: usize = 3 * MAX_REGULAR_VOTE_COUNT;
const MAX_VOTE_BYTES: usize = 16 << 20;
/// Leaves room for the rest of a proposal in a control frame of 8 MiB.
const MAX_SELECTION_BYTES: usize = (8 << 20) - 1024;

/// A vote whose signature is checked only if it is selected.
#[derive(Debug)]
struct CollectedVote {
    set: Arc<TimeVoteSet>,
    index: usize,
    set_bytes: usize,
    /// The listed batches that were unknown on arrival, beyond one per validator.
    unknown_batch_count: usize,
}

impl CollectedVote {
    fn get_vote(&self) -> &PackedTimeVote {
        &self.set.votes[self.index]
    }

    fn lists_batch(&self, id: &BatchId) -> bool {
        self.set.dictionary.binary_search(id).is_ok_and(|index| self.get_vote().lists_index(index))
    }

    fn is_authentic(&self, context: &ChainContext) -> bool {
        let vote = self.get_vote();
        context.verify_message(vote.reading.validator, &self.set.get_content(vote), vote.signature)
    }
}

/// What a selection should leave out.
#[derive(Debug, Default)]
pub struct Preferences {
    /// No selected vote lists one of these.
    pub excluded_batches: Vec<BatchId>,
    /// A vote that lists one of these is selected only if the quorum needs it.
    pub avoided_batches: Vec<BatchId>,
    /// There is no selection if the quorum for a later close than this needs a vote with junk.
    pub max_unknown_batch_close_ms: Timestamp,
    /// Nor if it needs a vote with more junk than this.
    pub max_unknown_batch_count: Option<usize>,
}

#[derive(Debug)]
pub struct TimeVoteCollector {
    context: Arc<ChainContext>,
    /// By validator and close.
    votes: Vec<BTreeMap<Timestamp, CollectedVote>>,
}

impl TimeVoteCollector {
    pub fn new(context: Arc<ChainContext>) -> Self {
        Self {
            votes: context.validators.iter_indexes().map(|_| BTreeMap::new()).collect(),
            context,
        }
    }

    pub fn set_context(&mut self, context: Arc<ChainContext>) {
        self.votes.resize_with(context.validators.get_count(), BTreeMap::new);
        self.context = context;
    }

    /// Adds the votes of a set that has passed `check_structure` and holds only `sender`'s.
    pub fn insert_votes(
        &mut self,
        sender: ValidatorIndex,
        set: &Arc<TimeVoteSet>,
        is_known: impl Fn(&BatchId) -> bool,
    ) {
        let unknown: Vec<_> =
            (0..set.dictionary.len()).filter(|&index| !is_known(&set.dictionary[index])).collect();
        let votes = &mut self.votes[sender.to_usize()];
        let set_bytes = get_encoded_size(set);
        for (index, vote) in set.votes.iter().enumerate() {
            let unknown_count = unknown.iter().filter(|&&index| vote.lists_index(index)).count();
            let unknown_batch_count =
                unknown_count.saturating_sub(self.context.validators.get_count());
            votes.insert(
                vote.reading.close_ms,
                CollectedVote { set: Arc::clone(set), index, set_bytes, unknown_batch_count },
            );
        }
        // Any one vote keeps its whole set in memory.
        let (mut kept_sets, mut vote_count, mut total_bytes) = (BTreeSet::new(), 0, 0);
        votes.retain(|_, vote| {
            if kept_sets.insert(Arc::as_ptr(&vote.set)) {
                total_bytes += vote.set_bytes;
            }
            vote_count += 1;
            vote_count <= MAX_VOTE_COUNT && total_bytes <= MAX_VOTE_BYTES
        });
    }

    pub fn handle_commit(&mut self, time_ms: Timestamp) {
        for votes in &mut self.votes {
            votes.retain(|&close_ms, _| close_ms > time_ms);
        }
    }

    /// Returns the earliest close at which a quorum of eligible votes exists, if any does.
    pub fn find_quorum_close(
        &self,
        parent_time_ms: Timestamp,
        excluded_batches: &[BatchId],
        max_unknown_batch_count: usize,
    ) -> Option<Timestamp> {
        let eligible = self.iter_eligible(parent_time_ms, excluded_batches);
        let closes = eligible
            .filter(|collected| collected.unknown_batch_count <= max_unknown_batch_count)
            .map(|collected| {
                let reading = collected.get_vote().reading;
                (reading.validator, reading.close_ms)
            });
        let validators = &self.context.validators;
        validators.find_weighted_quantile(closes, validators.get_quorum_stake())
    }

    /// Yields the reading of each validator's eligible vote, which may be unverified.
    pub fn iter_readings(&self, parent_time_ms: Timestamp) -> impl Iterator<Item = TimeReading> {
        self.iter_eligible(parent_time_ms, &[]).map(|collected| collected.get_vote().reading)
    }

    /// Returns a verified quorum of eligible votes that meets `preferences`: by default all
    /// those up to the earliest close that has a quorum without junk, if that close is at or before `now_ms`.
    pub fn select_votes(
        &mut self,
        parent_time_ms: Timestamp,
        now_ms: Timestamp,
        preferences: &Preferences,
    ) -> Option<TimeVoteSet> {
        let Preferences {
            excluded_batches,
            avoided_batches,
            max_unknown_batch_close_ms,
            max_unknown_batch_count,
        } = preferences;
        loop {
            let find_close = |max_unknown_batch_count, max_close_ms| {
                self.find_quorum_close(parent_time_ms, excluded_batches, max_unknown_batch_count)
                    .filter(|&close_ms| close_ms <= max_close_ms)
            };
            let close_ms = find_close(0, now_ms).or_else(|| {
                find_close(
                    max_unknown_batch_count.unwrap_or(usize::MAX),
                    *max_unknown_batch_close_ms,
                )
            })?;
            let mut selected: Vec<_> = self
                .iter_eligible(parent_time_ms, excluded_batches)
                .filter(|collected| collected.get_vote().reading.close_ms <= close_ms)
                .collect();
            self.drop_costly_votes(&mut selected, avoided_batches);
            let unpacked: Vec<_> = selected
                .iter()
                .map(|collected| collected.set.unpack_vote(collected.get_vote()))
                .collect();
            let time_votes = TimeVoteSet::pack(&unpacked);
            if time_votes.verify_quorum(&self.context).is_ok() {
                let fits_frame = get_encoded_size(&time_votes) <= MAX_SELECTION_BYTES;
                return fits_frame.then_some(time_votes);
            }
            let forged = selected.iter().filter(|collected| !collected.is_authentic(&self.context));
            let forgers: Vec<_> =
                forged.map(|collected| collected.get_vote().reading.validator).collect();
            assert!(!forgers.is_empty(), "a quorum of authentic, well-formed votes verifies");
            for forger in forgers {
                tracing::warn!(%forger, "dropping the time votes of a validator with an invalid signature");
                self.votes[forger.to_usize()].clear();
            }
        }
    }

    /// Drops the votes with junk or `avoided_batches`, most per stake first, while a quorum remains.
    fn drop_costly_votes(&self, selected: &mut Vec<&CollectedVote>, avoided_batches: &[BatchId]) {
        let validators = &self.context.validators;
        let get_voter = |collected: &&CollectedVote| collected.get_vote().reading.validator;
        let mut costly = Vec::new();
        for collected in selected.iter() {
            let avoided_count =
                avoided_batches.iter().filter(|id| collected.lists_batch(id)).count();
            // Junk goes first, so that a quorum without junk stays intact.
            let cost = ((collected.unknown_batch_count as u128) << 32) + avoided_count as u128;
            let stake = validators.get_stake(get_voter(collected)).0;
            costly.extend(
                (cost > 0).then(|| ((cost << 64) / u128::from(stake.max(1)), get_voter(collected))),
            );
        }
        costly.sort_unstable();
        for (_, voter) in costly.into_iter().rev() {
            let others = selected.iter().map(get_voter).filter(|&other| other != voter);
            if validators.sum_stake(others) >= validators.get_quorum_stake() {
                selected.retain(|collected| get_voter(collected) != voter);
            }
        }
    }

    /// Yields each validator's eligible vote with the earliest close. It can have several after a
    /// restart or a clock step.
    fn iter_eligible(
        &self,
        parent_time_ms: Timestamp,
        excluded_batches: &[BatchId],
    ) -> impl Iterator<Item = &CollectedVote> {
        self.votes.iter().filter_map(move |votes| {
            let later_votes = votes.range((Bound::Excluded(parent_time_ms), Bound::Unbounded));
            later_votes.map(|(_, collected)| collected).find(|collected| {
                collected.get_vote().reading.is_eligible(parent_time_ms)
                    && !excluded_batches.iter().any(|id| collected.lists_batch(id))
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;
    use dalton_types::{Digest, MAX_LISTED_BATCHES_PER_OWNER, TimeVote};

    use super::*;
    use crate::batch_pool::get_listing_limit;

    const CLOSE_MS: Timestamp = Timestamp(150);

    /// The vote lists `batch_count` batches of each of `owners` that no other vote lists.
    fn sign_vote(
        chain: &TestChain,
        voter: u16,
        owners: std::ops::Range<u16>,
        batch_count: usize,
    ) -> TimeVote {
        let list_batches = |owner| {
            (0..batch_count as u32).map(move |size_bytes| BatchId {
                owner: ValidatorIndex(owner),
                flush_ms: Timestamp(voter.into()),
                size_bytes,
                digest: Digest::ZERO,
            })
        };
        let reading = TimeReading {
            validator: ValidatorIndex(voter),
            previous_close_ms: Timestamp(0),
            close_ms: CLOSE_MS,
            timestamp_ms: CLOSE_MS.add_ms(voter.into()),
        };
        let key = &chain.validator_keys[usize::from(voter)];
        TimeVote::sign(&chain.context, key, reading, owners.flat_map(list_batches).collect())
    }

    fn select_votes(
        chain: &TestChain,
        votes: &[TimeVote],
        max_unknown_batch_close_ms: Timestamp,
    ) -> Option<TimeVoteSet> {
        let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
        for vote in votes {
            collector.insert_votes(
                vote.reading.validator,
                &Arc::new(TimeVoteSet::pack([vote])),
                |_| false,
            );
        }
        let preferences = Preferences { max_unknown_batch_close_ms, ..Preferences::default() };
        collector.select_votes(Timestamp(0), CLOSE_MS, &preferences)
    }

    #[test]
    fn vote_that_does_not_count_does_not_move_the_median() {
        let chain = TestChain::new(&[1; 4], 1);
        let mut votes: Vec<_> = (0..4).map(|voter| sign_vote(&chain, voter, 0..0, 0)).collect();
        let find_median = |votes: &[TimeVote]| {
            select_votes(&chain, votes, CLOSE_MS)?.find_median_ms(&chain.context)
        };
        let expected = find_median(&votes[..3]);
        assert_ne!(find_median(&votes), expected);
        votes[3].reading.timestamp_ms = Timestamp(u64::MAX);
        assert_eq!(find_median(&votes), expected);
        assert!(TimeVoteSet::pack(&votes).verify_quorum(&chain.context).is_err());
    }

    #[test]
    fn junk_is_used_only_after_the_wait_and_only_as_far_as_the_quorum_needs_it() {
        let chain = TestChain::new(&[1; 7], 1);
        let sign = |voter| sign_vote(&chain, voter, 0..7, if voter < 2 { 100 } else { 0 });
        let votes: Vec<_> = (0..7).map(sign).collect();
        assert_eq!(select_votes(&chain, &votes, Timestamp(0)).unwrap().dictionary.len(), 0);
        assert!(select_votes(&chain, &votes[..6], Timestamp(0)).is_none());
        assert_eq!(select_votes(&chain, &votes[..6], CLOSE_MS).unwrap().dictionary.len(), 700);
    }

    #[test]
    fn a_junk_limit_admits_only_a_quorum_within_it() {
        let chain = TestChain::new(&[1; 4], 1);
        let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
        for (voter, batch_count) in [(0, 0), (1, 14), (2, 15)] {
            let set = Arc::new(TimeVoteSet::pack([&sign_vote(&chain, voter, 0..1, batch_count)]));
            collector.insert_votes(ValidatorIndex(voter), &set, |_| false);
        }
        for (max_unknown_batch_count, has_quorum) in [(Some(10), false), (Some(11), true)] {
            let preferences = Preferences {
                max_unknown_batch_close_ms: CLOSE_MS,
                max_unknown_batch_count,
                ..Default::default()
            };
            let selected = collector.select_votes(Timestamp(0), CLOSE_MS, &preferences);
            assert_eq!(selected.is_some(), has_quorum);
        }
    }

    #[test]
    fn proposal_fits_a_frame_when_byzantine_validators_fill_their_own_and_the_honest_votes() {
        for count in [64, 128] {
            let chain = TestChain::new(&vec![1; count.into()], 1);
            let (byzantine_count, limit) = ((count - 1) / 3, get_listing_limit(&chain.context));
            let sign = |voter| match voter < byzantine_count {
                true => sign_vote(&chain, voter, 0..count, MAX_LISTED_BATCHES_PER_OWNER),
                false => sign_vote(&chain, voter, 0..byzantine_count, limit),
            };
            let votes: Vec<_> = (0..count).map(sign).collect();
            let selected = select_votes(&chain, &votes, CLOSE_MS).unwrap();
            assert!(get_encoded_size(&selected) < 7 << 20);
        }
    }

    #[test]
    fn a_set_counts_in_full_while_any_of_its_votes_is_kept() {
        let chain = TestChain::new(&[1; 4], 1);
        let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
        let mut set = TimeVoteSet::pack([&sign_vote(&chain, 3, 0..4, 128)]);
        // The votes have one close, so only the last is kept.
        set.votes = vec![set.votes[0].clone(); 32];
        let mut sets = Vec::new();
        for close_ms in (1..=MAX_VOTE_COUNT as u64).map(Timestamp) {
            set.votes.iter_mut().for_each(|vote| vote.reading.close_ms = close_ms);
            let sent = Arc::new(set.clone());
            collector.insert_votes(ValidatorIndex(3), &sent, |_| true);
            sets.push(Arc::downgrade(&sent));
        }
        let kept_count = sets.iter().filter(|set| set.strong_count() > 0).count();
        assert_eq!(kept_count, MAX_VOTE_BYTES / get_encoded_size(&set));
    }
}
