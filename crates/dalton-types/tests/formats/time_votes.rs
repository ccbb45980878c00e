//! Packing and verification of time votes.

use std::collections::BTreeSet;

use dalton_types::testing::TestChain;
use dalton_types::*;
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;

use crate::samples::{create_block, create_chain};

/// `lists` holds the owner and seal time of each batch, for validators from 0 on.
fn sign_votes(chain: &TestChain, lists: &[BTreeSet<(u16, u64)>]) -> Vec<TimeVote> {
    let create_id = |&(owner, flush_ms): &(u16, u64)| BatchId {
        owner: ValidatorIndex(owner),
        flush_ms: Timestamp(flush_ms),
        size_bytes: 1,
        digest: Digest::ZERO,
    };
    let sign_vote = |(validator, list): (ValidatorIndex, &BTreeSet<_>)| {
        let (previous_close_ms, close_ms) = (Timestamp(0), Timestamp(150));
        let reading =
            TimeReading { validator, previous_close_ms, close_ms, timestamp_ms: close_ms };
        let key = &chain.validator_keys[validator.to_usize()];
        TimeVote::sign(&chain.context, key, reading, list.iter().map(create_id).collect())
    };
    chain.context.validators.iter_indexes().zip(lists).map(sign_vote).collect()
}

proptest! {
    #[test]
    fn packed_votes_verify_and_unpack_to_the_originals(
        lists in vec(btree_set((0..4_u16, 0..6_u64), 0..20), 3..=4),
    ) {
        let chain = create_chain();
        let votes = sign_votes(&chain, &lists);
        let set = TimeVoteSet::pack(&votes);
        prop_assert_eq!(set.verify_quorum(&chain.context), Ok(()));
        let unpacked: Vec<_> = set.votes.iter().map(|vote| set.unpack_vote(vote)).collect();
        prop_assert_eq!(unpacked, votes);
    }
}

#[test]
fn changing_any_bit_of_a_set_is_rejected() {
    let chain = create_chain();
    let lists = [[(0, 1), (1, 1)].into(), [(1, 1), (2, 5)].into(), [(0, 1), (1, 1)].into()];
    let bytes = encode(&TimeVoteSet::pack(&sign_votes(&chain, &lists)));
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        let set = decode::<TimeVoteSet>(&changed);
        assert!(!set.is_ok_and(|set| set.verify_quorum(&chain.context).is_ok()), "bit {bit}");
    }
}

#[test]
fn only_the_canonical_packing_is_accepted() {
    let chain = create_chain();
    let changes: [fn(&mut TimeVoteSet); 4] = [
        |set| set.dictionary.push(BatchId { owner: ValidatorIndex(3), ..set.dictionary[0] }),
        |set| set.votes.iter_mut().for_each(|vote| vote.bitmap.push(0)),
        |set| set.votes[0].bitmap[0] |= 0x80,
        |set| {
            set.dictionary.push(set.dictionary[0]);
            set.votes[0].bitmap[0] = 0b10;
        },
    ];
    for change in changes {
        let mut set = TimeVoteSet::clone(&create_block(&chain).record.time_votes.quorum);
        change(&mut set);
        assert_eq!(set.verify_quorum(&chain.context), Err(TimeVoteError::MalformedDictionary));
    }
}

#[test]
fn list_limit_applies_per_vote_and_owner() {
    let chain = create_chain();
    let limit = MAX_LISTED_BATCHES_PER_OWNER as u64;
    let check_second_list = |owner: u16, count: u64| {
        let first = (0..limit).map(|flush_ms| (0, 1000 + flush_ms)).collect();
        let second = (0..count).map(|flush_ms| (owner, flush_ms)).collect();
        TimeVoteSet::pack(&sign_votes(&chain, &[first, second])).check_structure(&chain.context)
    };
    let expected = Err(TimeVoteError::InvalidBatchList(ValidatorIndex(1)));
    assert_eq!(check_second_list(0, limit), Ok(()));
    assert_eq!(check_second_list(0, limit + 1), expected);
    assert_eq!(check_second_list(4, 1), expected);
}

#[test]
fn vote_is_after_a_block_that_precedes_its_close() {
    let is_after_block = |parent_time_ms, timestamp_ms| {
        let (previous_close_ms, close_ms) = (Timestamp(100), Timestamp(200));
        let (validator, timestamp_ms) = (ValidatorIndex(0), Timestamp(timestamp_ms));
        TimeReading { validator, previous_close_ms, close_ms, timestamp_ms }
            .is_after_block(Timestamp(parent_time_ms))
    };
    assert_eq!([100, 199, 200].map(|ms| is_after_block(ms, 200)), [true, true, false]);
    assert!(!is_after_block(100, 199));
}
