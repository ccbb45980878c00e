use dalton_replica::get_listing_limit;
use dalton_types::testing::{TestChain, derive_key};
use dalton_types::{Digest, MAX_LISTED_BATCHES_PER_OWNER, Signer, TimeVote};

use super::*;
use crate::block_rule::find_required_skip_ms;
use crate::timing::READING_WINDOW_MS;

const CLOSE_MS: Timestamp = Timestamp(150);
/// Every close has a skip certificate.
const PERIOD: Period = Period { parent_time_ms: Timestamp(0), open_close_ms: Timestamp(u64::MAX) };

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
        let selection = collector.select_votes(PERIOD, CLOSE_MS, preferences, |_| false)?;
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
fn the_limit_of_unknown_ids_admits_every_honest_vote_and_a_quorum_at_it_fits_a_proposal() {
    for count in [16, 64, 128] {
        let chain = TestChain::new(&vec![1; count.into()], 1);
        let (byzantine_count, limit) =
            ((count - 1) / 3, get_max_unknown_ids_per_vote(&chain.context));
        assert!(limit >= usize::from(byzantine_count) * get_listing_limit(&chain.context));
        let batch_count = (limit / usize::from(count / 2)).min(MAX_LISTED_BATCHES_PER_OWNER);
        let sign = |voter| sign_vote(&chain, voter, 0..count / 2, batch_count);
        let votes: Vec<_> = (byzantine_count..count).map(sign).collect();
        assert!(select_votes(&chain, &votes, true).is_some(), "{count} validators");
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

/// Inserts a vote that lists nothing and has the narrowest window.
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
    vote.reading.previous_close_ms = Timestamp(timestamp_ms).subtract_ms(READING_WINDOW_MS);
    collector.insert_votes(ValidatorIndex(voter), &Arc::new(TimeVoteSet::pack([&vote])), |_| true);
}

fn select_timestamps(collector: &TimeVoteCollector, open_close_ms: u64) -> Option<Vec<u64>> {
    let period = Period { open_close_ms: Timestamp(open_close_ms), ..PERIOD };
    let preferences = Preferences { may_use_wide_windows: true, ..Preferences::default() };
    let votes = collector.select_votes(period, Timestamp(u64::MAX), preferences, |_| true)?;
    Some(votes.iter_readings().map(|reading| reading.timestamp_ms.0).collect())
}

#[test]
fn a_later_close_needs_skips_and_an_earlier_quorum_precedes_it() {
    let chain = TestChain::new(&[1; 4], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    (0..3).for_each(|voter| insert_reading(&mut collector, &chain, voter, 300, 300));
    for (voter, timestamp_ms) in [(0, 180), (1, 190), (2, 205)] {
        insert_reading(&mut collector, &chain, voter, 150, timestamp_ms);
    }
    assert_eq!(select_timestamps(&collector, 150), None);
    assert_eq!(select_timestamps(&collector, 300), Some(vec![300; 3]));
    insert_reading(&mut collector, &chain, 3, 150, 214);
    assert_eq!(select_timestamps(&collector, 300), Some(vec![190, 205, 214]));
}

#[test]
fn early_timestamps_of_liars_displace_no_punctual_vote() {
    let chain = TestChain::new(&[1; 7], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    for (voter, timestamp_ms) in (0..).zip([150, 150, 150, 150, 160, 174, 126]) {
        insert_reading(&mut collector, &chain, voter, timestamp_ms.min(150), timestamp_ms);
    }
    assert_eq!(select_timestamps(&collector, 150), Some(vec![150, 150, 150, 150, 160, 174]));
}

#[test]
fn skipped_votes_of_a_long_stall_do_not_displace_the_newest() {
    let chain = TestChain::new(&[1; 4], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    let last_close_ms = 2 * MAX_VOTE_COUNT as u64;
    for close_ms in 1..=last_close_ms {
        insert_reading(&mut collector, &chain, 0, close_ms, close_ms);
        collector.limit_skipped_votes(|_, _| true);
    }
    for voter in [1, 2] {
        insert_reading(&mut collector, &chain, voter, last_close_ms, last_close_ms);
    }
    let timestamps_ms = select_timestamps(&collector, last_close_ms).unwrap();
    assert_eq!(timestamps_ms[1..], [last_close_ms; 2]);
}

#[test]
fn a_wide_window_is_used_only_without_a_quorum_of_near_readings() {
    let chain = TestChain::new(&[1; 4], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    (0..2).for_each(|voter| insert_reading(&mut collector, &chain, voter, 150, 150));
    let wide = &chain.sign_time_votes(Timestamp(125), Timestamp(300), &[])[2];
    collector.insert_votes(ValidatorIndex(2), &Arc::new(TimeVoteSet::pack([wide])), |_| true);
    assert_eq!(select_timestamps(&collector, 150), Some(vec![150, 150, 300]));
    insert_reading(&mut collector, &chain, 3, 150, 151);
    assert_eq!(select_timestamps(&collector, 150), Some(vec![150, 150, 151]));
}

#[test]
fn its_signer_cannot_replace_a_relayed_vote() {
    let chain = TestChain::new(&[1; 4], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    (0..2).for_each(|voter| insert_reading(&mut collector, &chain, voter, 150, 150));
    collector
        .insert_relayed_vote(&Arc::new(TimeVoteSet::pack([&sign_vote(&chain, 3, 0..0, 0)])), 0);
    insert_reading(&mut collector, &chain, 3, 150, 200);
    assert_eq!(select_timestamps(&collector, 150), Some(vec![150, 150, 153]));
}

const PINNED_CLOSES_MS: Range<Timestamp> = Timestamp(0)..Timestamp(500);

fn sign_pins(chain: &TestChain) -> Vec<dalton_types::VotePin> {
    let sign_pin = |(index, key)| {
        dalton_types::VotePin::sign(&chain.context, key, ValidatorIndex(index), Timestamp(1000))
    };
    (0..).zip(chain.validator_keys.iter().map(|key| key as _)).map(sign_pin).collect()
}

#[test]
fn a_pinned_close_precedes_a_later_quorum_only_if_it_has_the_median() {
    let chain = TestChain::new(&[1; 7], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    (0..7).for_each(|voter| insert_reading(&mut collector, &chain, voter, 900, 900));
    let preferences =
        Preferences { pinned_closes_ms: Some(&PINNED_CLOSES_MS), ..Preferences::default() };
    for (voter, expected_ms) in [(0, 900), (1, 900), (2, 150)] {
        insert_reading(&mut collector, &chain, voter, 150, 150);
        let votes = collector.select_votes(PERIOD, Timestamp(900), preferences, |_| true).unwrap();
        assert_eq!(votes.find_median_ms(&chain.context), Some(Timestamp(expected_ms)));
        let find_required_ms = |cutoff_ms| {
            let find_cutoff = |after_ms| Some(Timestamp(cutoff_ms)).filter(|&it| it > after_ms);
            find_required_skip_ms(
                &chain.context,
                (&votes, &sign_pins(&chain)),
                Timestamp(0),
                find_cutoff,
            )
            .map(|it| it.0)
        };
        let expected = if expected_ms == 150 { [Some(150), None] } else { [Some(875); 2] };
        assert_eq!([525, 1025].map(find_required_ms), expected);
    }
    assert_eq!(select_timestamps(&collector, 900), Some(vec![900; 7]));
}

#[test]
fn a_pinned_close_needs_votes_of_s_minus_2f_stake() {
    let chain = TestChain::new(&[1; 6], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    (0..6).for_each(|voter| insert_reading(&mut collector, &chain, voter, 900, 900));
    let preferences =
        Preferences { pinned_closes_ms: Some(&PINNED_CLOSES_MS), ..Preferences::default() };
    for (voter, expected_ms) in [(0, 900), (1, 900), (2, 900), (3, 150)] {
        insert_reading(&mut collector, &chain, voter, 150, 150);
        let votes = collector.select_votes(PERIOD, Timestamp(900), preferences, |_| true);
        assert_eq!(votes.unwrap().find_median_ms(&chain.context), Some(Timestamp(expected_ms)));
    }
}

#[test]
fn neither_a_narrow_window_nor_a_relayed_copy_invalidates_a_pinned_selection() {
    let chain = TestChain::new(&[1; 7], 1);
    let mut collector = TimeVoteCollector::new(Arc::clone(&chain.context));
    (0..6).for_each(|voter| insert_reading(&mut collector, &chain, voter, 900, 900));
    (0..3).for_each(|voter| insert_reading(&mut collector, &chain, voter, 150, 150));
    collector
        .insert_relayed_vote(&Arc::new(TimeVoteSet::pack([&sign_vote(&chain, 0, 0..0, 0)])), 0);
    let mut vote = sign_vote(&chain, 6, 0..0, 0);
    vote.reading.previous_close_ms = CLOSE_MS;
    collector.insert_votes(ValidatorIndex(6), &Arc::new(TimeVoteSet::pack([&vote])), |_| true);
    let preferences =
        Preferences { pinned_closes_ms: Some(&PINNED_CLOSES_MS), ..Preferences::default() };
    let votes = collector.select_votes(PERIOD, Timestamp(900), preferences, |_| true).unwrap();
    assert!(votes.iter_readings().is_sorted_by(|left, right| left.validator < right.validator));
    let find_cutoff = |after_ms| Some(Timestamp(525)).filter(|&it| it > after_ms);
    assert_eq!(
        find_required_skip_ms(
            &chain.context,
            (&votes, &sign_pins(&chain)),
            Timestamp(0),
            find_cutoff
        ),
        Some(CLOSE_MS)
    );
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
            collector.select_votes(PERIOD, next_close_ms, Preferences::default(), |_| true)?;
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

#[test]
fn a_second_list_for_the_same_reading_does_not_replace_the_first() {
    let chain = TestChain::new(&[1; 4], 1);
    let votes = [(0, 1), (1, 1), (2, 1), (2, 2)]
        .map(|(voter, batch_count)| sign_vote(&chain, voter, 0..1, batch_count));
    assert_eq!(select_votes(&chain, &votes, false), Some(TimeVoteSet::pack(&votes[..3])));
}

/// The leader has prefetched the batches of the first list, so each replacement costs it a fetch.
#[test]
#[should_panic(expected = "the second list has replaced the first")]
fn known_issue_a_second_list_with_another_reading_replaces_the_first() {
    let chain = TestChain::new(&[1; 4], 1);
    let mut votes = [(0, 1), (1, 1), (2, 1), (2, 2)]
        .map(|(voter, batch_count)| sign_vote(&chain, voter, 0..1, batch_count));
    let TimeVote { reading, batches, .. } = votes[3].clone();
    let reading = TimeReading { timestamp_ms: reading.timestamp_ms.add_ms(1), ..reading };
    votes[3] = TimeVote::sign(&chain.context, &chain.validator_keys[2], reading, batches);
    let selection = select_votes(&chain, &votes, false).unwrap();
    assert!(selection == TimeVoteSet::pack(&votes[..3]), "the second list has replaced the first");
}
