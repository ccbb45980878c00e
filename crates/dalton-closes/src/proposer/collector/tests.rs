use dalton_types::replica::get_listing_limit;
use dalton_types::testing::{TestChain, derive_key};
use dalton_types::{Digest, MAX_LISTED_BATCHES_PER_OWNER, Signer, TimeVote};

use super::*;
use crate::block_rule::{has_common_close, has_common_close_before_cutoff};
use crate::timing::READING_WINDOW_MS;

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
        timestamp_ms: CLOSE_MS.add_ms(u64::from(voter) % READING_WINDOW_MS),
    };
    let key = &chain.validator_keys[usize::from(voter)];
    TimeVote::sign(&chain.context, key, reading, owners.flat_map(list_batches).collect())
}

/// No id is known.
fn select_votes(
    chain: &TestChain,
    votes: &[TimeVote],
    may_exceed_budget: bool,
) -> Option<TimeVoteSet> {
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    for vote in votes {
        collector.insert_votes(
            vote.reading.validator,
            &Arc::new(TimeVoteSet::pack([vote])),
            |_| false,
        );
    }
    let preferences = Preferences { may_exceed_budget, ..Preferences::default() };
    loop {
        let selection = collector.select_votes(Timestamp(0), CLOSE_MS, preferences, |_| false)?;
        if collector.verify_selection(&selection) {
            return Some(selection);
        }
    }
}

#[test]
fn vote_that_does_not_count_does_not_move_the_median() {
    let chain = TestChain::new(&[1; 4], 1);
    let mut votes: Vec<_> = (0..4).map(|voter| sign_vote(&chain, voter, 0..0, 0)).collect();
    let find_median =
        |votes: &[TimeVote]| select_votes(&chain, votes, true)?.find_median_ms(&chain.context);
    let expected = find_median(&votes[..3]);
    assert_ne!(find_median(&votes), expected);
    votes[3].reading.timestamp_ms = Timestamp(u64::MAX);
    assert_eq!(find_median(&votes), expected);
    assert!(TimeVoteSet::pack(&votes).verify_quorum(&chain.context).is_err());
}

#[test]
fn the_budget_is_exceeded_only_on_request_and_only_as_far_as_the_quorum_needs_it() {
    let chain = TestChain::new(&[1; 7], 1);
    let sign = |voter| sign_vote(&chain, voter, 0..7, if voter < 2 { 100 } else { 0 });
    let votes: Vec<_> = (0..7).map(sign).collect();
    assert_eq!(select_votes(&chain, &votes, false).unwrap().dictionary.len(), 0);
    assert!(select_votes(&chain, &votes[..6], false).is_none());
    assert_eq!(select_votes(&chain, &votes[..6], true).unwrap().dictionary.len(), 700);
}

#[test]
fn the_votes_of_a_selection_share_one_budget() {
    let chain = TestChain::new(&[1; 4], 1);
    let budget = get_unknown_id_budget(&chain.context);
    for (id_count, has_quorum) in [(budget, true), (budget + 1, false)] {
        let votes = [(0, 0), (1, 50), (2, id_count - 50)]
            .map(|(voter, batch_count)| sign_vote(&chain, voter, 0..1, batch_count));
        assert_eq!(select_votes(&chain, &votes, false).is_some(), has_quorum);
    }
}

#[test]
fn short_lists_of_false_ids_are_dropped_before_long_lists_of_shared_hidden_batches() {
    let chain = TestChain::new(&[1; 64], 1);
    // Every regular slot of 21 owners.
    let hidden = sign_vote(&chain, 0, 43..64, 60).batches;
    let sign = |voter: u16| {
        let vote = sign_vote(&chain, voter, 0..1, 100);
        let key = &chain.validator_keys[usize::from(voter)];
        if voter < 43 {
            TimeVote::sign(&chain.context, key, vote.reading, hidden.clone())
        } else {
            vote
        }
    };
    let votes: Vec<_> = (0..64).map(sign).collect();
    assert_eq!(select_votes(&chain, &votes, false), Some(TimeVoteSet::pack(&votes[..43])));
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
        let selected = select_votes(&chain, &votes, true).unwrap();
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
        for vote in &mut set.votes {
            vote.reading.previous_close_ms = close_ms.subtract_ms(1);
            vote.reading.close_ms = close_ms;
        }
        let sent = Arc::new(set.clone());
        collector.insert_votes(ValidatorIndex(3), &sent, |_| true);
        sets.push(Arc::downgrade(&sent));
    }
    let kept_count = sets.iter().filter(|set| set.strong_count() > 0).count();
    assert_eq!(kept_count, MAX_VOTE_BYTES / get_encoded_size(&set));
}

/// Inserts a vote that lists nothing and is eligible for a parent at time 0.
fn insert_reading(
    collector: &mut TimeVoteCollector,
    chain: &TestChain,
    voter: u16,
    close_ms: u64,
    timestamp_ms: u64,
) {
    let mut vote = sign_vote(chain, voter, 0..0, 0);
    (vote.reading.close_ms, vote.reading.timestamp_ms) =
        (Timestamp(close_ms), Timestamp(timestamp_ms));
    collector.insert_votes(ValidatorIndex(voter), &Arc::new(TimeVoteSet::pack([&vote])), |_| true);
}

fn select_median(
    collector: &TimeVoteCollector,
    confirmed_close: Option<QuorumClose>,
) -> Option<u64> {
    let preferences = Preferences { confirmed_close, ..Preferences::default() };
    let votes = collector.select_votes(Timestamp(0), Timestamp(u64::MAX), preferences, |_| true)?;
    Some(votes.find_median_ms(&collector.context)?.0)
}

#[test]
fn late_votes_complete_only_a_confirmed_close_and_never_give_the_median() {
    let chain = TestChain::new(&[1; 7], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    let confirmed = Some(QuorumClose { close_ms: CLOSE_MS, voters: ValidatorMask::from_count(5) });
    for (voter, close_ms, timestamp_ms) in
        [(0, 150, 150), (1, 150, 150), (3, 150, 175), (4, 150, 900), (5, 900, 900), (6, 900, 900)]
    {
        insert_reading(&mut collector, &chain, voter, close_ms, timestamp_ms);
    }
    assert_eq!(select_median(&collector, confirmed), None);
    insert_reading(&mut collector, &chain, 2, 150, 174);
    assert_eq!(select_median(&collector, None), None);
    assert_eq!(select_median(&collector, confirmed), Some(174));
}

#[test]
fn abandoned_votes_of_a_long_stall_do_not_displace_the_newest() {
    let chain = TestChain::new(&[1; 4], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    let last_close_ms = 2 * MAX_VOTE_COUNT as u64;
    for close_ms in 1..=last_close_ms {
        insert_reading(&mut collector, &chain, 0, close_ms, close_ms);
    }
    for voter in [1, 2] {
        insert_reading(&mut collector, &chain, voter, last_close_ms, last_close_ms);
    }
    assert_eq!(select_median(&collector, None), Some(last_close_ms));
}

#[test]
fn late_votes_complete_any_close_but_punctual_votes_for_another_do_not() {
    let chain = TestChain::new(&[1; 7], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    let select_votes = |collector: &TimeVoteCollector| {
        let preferences = Preferences { may_exceed_budget: true, ..Preferences::default() };
        collector.select_votes(Timestamp(0), Timestamp(u64::MAX), preferences, |_| true)
    };
    for (voter, close_ms, timestamp_ms) in
        [(0, 450, 450), (1, 450, 451), (2, 450, 452), (3, 150, 200), (3, 300, 440), (4, 600, 600)]
    {
        insert_reading(&mut collector, &chain, voter, close_ms, timestamp_ms);
    }
    assert_eq!(select_votes(&collector), None);
    insert_reading(&mut collector, &chain, 5, 600, 625);
    let mut votes = select_votes(&collector).unwrap();
    let timestamps_ms: Vec<_> = votes.iter_readings().map(|vote| vote.timestamp_ms.0).collect();
    assert_eq!(timestamps_ms, [450, 451, 452, 440, 625]);
    assert!(has_common_close(&chain.context.validators, &votes));
    votes.votes[4].reading.timestamp_ms = Timestamp(624);
    assert!(!has_common_close(&chain.context.validators, &votes));
}

#[test]
fn a_pinned_close_precedes_a_later_quorum_only_if_it_has_the_median() {
    let chain = TestChain::new(&[1; 7], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    (0..7).for_each(|voter| insert_reading(&mut collector, &chain, voter, 900, 900));
    let cutoff_close_ms = Timestamp(500);
    let preferences =
        Preferences { pinned_until_ms: Some(cutoff_close_ms), ..Preferences::default() };
    for (voter, expected_ms) in [(0, 900), (1, 900), (2, 150)] {
        insert_reading(&mut collector, &chain, voter, 150, 150);
        let votes =
            collector.select_votes(Timestamp(0), Timestamp(900), preferences, |_| true).unwrap();
        assert_eq!(votes.find_median_ms(&chain.context), Some(Timestamp(expected_ms)));
        let is_accepted =
            |close_ms| has_common_close_before_cutoff(&chain.context, &votes, close_ms);
        assert_eq!(is_accepted(cutoff_close_ms), expected_ms == 150);
        assert_eq!(is_accepted(Timestamp(1000)), expected_ms == 900);
    }
    assert_eq!(select_median(&collector, None), Some(900));
    let preferences = Preferences { reachable_stake: Stake(6), ..preferences };
    let votes = collector.select_votes(Timestamp(0), Timestamp(900), preferences, |_| true);
    assert_eq!(votes.unwrap().find_median_ms(&chain.context), Some(Timestamp(900)));
}

#[test]
fn a_vote_of_a_retired_key_does_not_drop_the_votes_of_the_new_key() {
    let mut chain = TestChain::new(&[1; 4], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    // Validator 3 is down, so the quorum needs validator 0.
    let insert_votes = |collector: &mut TimeVoteCollector, votes: &[TimeVote]| {
        for vote in &votes[..3] {
            let set = Arc::new(TimeVoteSet::pack([vote]));
            collector.insert_votes(vote.reading.validator, &set, |_| true);
        }
    };
    let next_close_ms = CLOSE_MS.add_ms(900);
    let find_block_time = |collector: &mut TimeVoteCollector| loop {
        let selection =
            collector
                .select_votes(Timestamp(0), next_close_ms, Preferences::default(), |_| true)?;
        if collector.verify_selection(&selection) {
            return selection.find_median_ms(&collector.context);
        }
    };
    let earlier_votes = chain.sign_time_votes(Timestamp(0), CLOSE_MS, &[]);

    chain.validator_keys[0] = derive_key("rotated", 0);
    chain.genesis.validators[0].public_key = chain.validator_keys[0].get_public_key();
    let mut context = chain.genesis.create_context().unwrap();
    context.chain_id = chain.context.chain_id;
    collector.set_context(Arc::new(context));
    insert_votes(&mut collector, &earlier_votes);
    insert_votes(&mut collector, &chain.sign_time_votes(Timestamp(0), next_close_ms, &[]));
    assert_eq!(find_block_time(&mut collector), Some(next_close_ms));

    // A validator cannot make the leader verify all of its votes a second time.
    insert_votes(&mut collector, &earlier_votes);
    assert_eq!(find_block_time(&mut collector), None);
}
