//! The honest votes that suit a Byzantine leader best.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use dalton_types::{BatchId, Stake, TimeVote, Timestamp, ValidatorMask, ValidatorSet};

use super::Tactic;

/// With at most this many candidates, every subset is tried. With more, the choice is greedy.
const MAX_EXHAUSTIVE_COUNT: usize = 8;

pub struct Selection<'a> {
    pub honest_votes: Vec<&'a TimeVote>,
    /// What the accomplices must sign.
    pub timestamp_ms: Timestamp,
}

/// Returns those of `candidates` that make a quorum with `byzantine`: first those that
/// move the median furthest, then those that deny support to the most bids, then batches.
pub fn select_votes<'a>(
    validators: &ValidatorSet,
    byzantine: ValidatorMask,
    tactic: Tactic,
    mut candidates: Vec<&'a TimeVote>,
    count_bids: impl Fn(&BatchId) -> usize,
) -> Option<Selection<'a>> {
    let get_stake = |vote: &TimeVote| validators.get_stake(vote.reading.validator);
    let byzantine_stake = validators.sum_stake(byzantine.iter_indexes());
    let quorum_stake = validators.get_quorum_stake();
    if byzantine_stake + candidates.iter().copied().map(get_stake).sum() < quorum_stake {
        return None;
    }
    match tactic {
        Tactic::Delay => candidates.sort_by_key(|vote| vote.reading.timestamp_ms),
        Tactic::Backdate => candidates.sort_by_key(|vote| Reverse(vote.reading.timestamp_ms)),
    }
    let timestamp_ms = candidates.last()?.reading.timestamp_ms;
    let supports = |vote: &TimeVote, id: &BatchId| {
        vote.reading.close_ms <= timestamp_ms && vote.batches.binary_search(id).is_ok()
    };
    let add_batch = |(bid_count, batch_count): (usize, usize), id: &BatchId| {
        (bid_count + count_bids(id), batch_count + 1)
    };
    if candidates.len() <= MAX_EXHAUSTIVE_COUNT {
        let ids: BTreeSet<_> = candidates.iter().flat_map(|vote| &vote.batches).collect();
        let sum_stake = |votes: &[&TimeVote]| votes.iter().copied().map(get_stake).sum::<Stake>();
        let rank_subset = |votes: &Vec<&TimeVote>| {
            let forged = byzantine.iter_indexes().map(|index| (index, timestamp_ms));
            let honest =
                votes.iter().map(|vote| (vote.reading.validator, vote.reading.timestamp_ms));
            let median_ms = validators.find_weighted_median(forged.chain(honest));
            let is_supported = |id: &&BatchId| {
                let listing = votes.iter().copied().filter(|vote| supports(vote, id));
                listing.map(get_stake).sum::<Stake>() >= validators.get_witness_stake()
            };
            let distance_ms = median_ms.map(|median_ms| median_ms.0.abs_diff(timestamp_ms.0));
            (distance_ms, ids.iter().copied().filter(is_supported).fold((0, 0), add_batch))
        };
        let list_subset = |mask: u32| {
            let indexed = candidates.iter().enumerate();
            indexed.filter_map(|(index, &vote)| (mask >> index & 1 == 1).then_some(vote)).collect()
        };
        let quorums = (0..1 << candidates.len())
            .map(list_subset)
            .filter(|votes: &Vec<_>| byzantine_stake + sum_stake(votes) >= quorum_stake);
        return Some(Selection { honest_votes: quorums.min_by_key(rank_subset)?, timestamp_ms });
    }

    let (mut honest_votes, mut stake) = (Vec::new(), byzantine_stake);
    while 2 * stake.0 <= quorum_stake.0 {
        let vote = candidates.pop()?;
        stake += get_stake(vote);
        honest_votes.push(vote);
    }

    // A batch loses its support once more than this much of the selection does not list it.
    let slack =
        (quorum_stake.0 - byzantine_stake.0).saturating_sub(validators.get_witness_stake().0);
    let mut listing_counts: foldhash::HashMap<BatchId, usize> = Default::default();
    for id in candidates.iter().flat_map(|vote| &vote.batches) {
        *listing_counts.entry(*id).or_default() += 1;
    }
    // Most batches are in every list. Searching those too would make the leader miss its deadline.
    let contested = listing_counts.into_iter().filter(|&(_, count)| count < candidates.len());
    let mut missing_stakes: BTreeMap<BatchId, u64> = contested.map(|(id, _)| (id, 0)).collect();
    let mut counted_count = 0;
    while stake < quorum_stake {
        for &vote in &honest_votes[std::mem::replace(&mut counted_count, honest_votes.len())..] {
            missing_stakes.retain(|id, missing| {
                *missing += if supports(vote, id) { 0 } else { get_stake(vote).0 };
                *missing <= slack
            });
        }
        let count_missing =
            |vote| missing_stakes.keys().filter(|id| !supports(vote, id)).fold((0, 0), add_batch);
        let index = (0..candidates.len()).max_by_key(|&index| count_missing(candidates[index]))?;
        stake += get_stake(candidates[index]);
        honest_votes.push(candidates.remove(index));
    }
    Some(Selection { honest_votes, timestamp_ms })
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;
    use dalton_types::{Batch, Signature, TimeReading, ValidatorIndex};

    use super::*;

    /// Validator 0 lies. Each other has a timestamp and the flush times of the batches that it
    /// lists. Only the batch that was flushed at 9 ms holds a bid.
    fn select_validators(stakes: &[u64], lists: &[(u64, &[u64])]) -> Vec<u16> {
        let create_id =
            |&flush_ms: &u64| Batch::new(ValidatorIndex(0), Timestamp(flush_ms), &[]).id;
        let create_vote = |(index, &(timestamp_ms, flushes_ms)): (u16, &(u64, &[u64]))| TimeVote {
            reading: TimeReading {
                validator: ValidatorIndex(index),
                previous_close_ms: Timestamp(0),
                close_ms: Timestamp(100),
                timestamp_ms: Timestamp(timestamp_ms),
            },
            batches: flushes_ms.iter().map(create_id).collect(),
            signature: Signature::ZERO,
        };
        let votes: Vec<_> = (1..).zip(lists).map(create_vote).collect();
        let (chain, byzantine_validator) = (TestChain::new(stakes, 0), ValidatorIndex(0).into());
        let count_bids = |id: &BatchId| usize::from(id.flush_ms == Timestamp(9));
        let selection = select_votes(
            &chain.context.validators,
            byzantine_validator,
            Tactic::Delay,
            votes.iter().collect(),
            count_bids,
        );
        selection.unwrap().honest_votes.iter().map(|vote| vote.reading.validator.0).collect()
    }

    #[test]
    fn equal_timestamps_leave_the_choice_to_the_omitted_batches() {
        assert_eq!(select_validators(&[1; 4], &[(100, &[1]), (100, &[2]), (100, &[1, 2])]), [1, 2]);
    }

    #[test]
    fn one_omitted_bid_outweighs_two_other_batches() {
        let lists: [(u64, &[u64]); 3] = [(100, &[9]), (100, &[1, 2]), (101, &[1, 2, 9])];
        assert_eq!(select_validators(&[1; 4], &lists), [2, 3]);
    }

    #[test]
    fn a_large_stake_that_would_pull_the_median_back_is_left_out() {
        let lists: [(u64, &[u64]); 4] =
            [(100, &[1, 2]), (101, &[1, 2, 3]), (101, &[3]), (102, &[1, 2, 3])];
        assert_eq!(select_validators(&[6, 6, 3, 3, 1], &lists), [2, 3, 4]);
    }
}
