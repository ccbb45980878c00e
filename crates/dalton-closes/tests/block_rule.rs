//! The block rule against a leader and Byzantine validators who choose every field after seeing the
//! honest votes.

use dalton_closes::block_rule::{Derivation, are_votes_eligible, can_follow_parent};
use dalton_types::testing::TestChain;
use dalton_types::{
    BatchId, BlockVotes, ChainRecovery, Digest, Height, MAX_SKIPS_PER_CERTIFICATE, OwnerBudgets,
    RulesVersion, Signature, Skip, SkipCertificate, SkippedCloses, TimeReading, TimeVote,
    TimeVoteSet, Timestamp, ValidatorIndex, VotePin,
};
use proptest::prelude::*;

const PARENT_MS: u64 = 150_000;
const CLOSE_MS: u64 = PARENT_MS + 150;
const BATCH_COUNT: usize = 6;

fn create_batch_id(owner: u16, flush_ms: u64, size_bytes: u32) -> BatchId {
    BatchId {
        owner: ValidatorIndex(owner),
        flush_ms: Timestamp(flush_ms),
        size_bytes,
        digest: Digest::ZERO,
    }
}

fn create_vote(
    validator: usize,
    close_ms: u64,
    timestamp_ms: u64,
    batches: Vec<BatchId>,
) -> TimeVote {
    let reading = TimeReading {
        validator: ValidatorIndex(validator as u16),
        previous_close_ms: Timestamp(PARENT_MS),
        close_ms: Timestamp(close_ms),
        timestamp_ms: Timestamp(timestamp_ms),
    };
    TimeVote { reading, batches, signature: Signature::ZERO }
}

#[derive(Clone, Debug)]
struct Voter {
    stake: u64,
    /// An honest voter that missed closes votes for a later one.
    missed_close_count: u64,
    lateness_ms: u64,
    arrivals_ms: [u64; BATCH_COUNT],
}

fn generate_voter() -> impl Strategy<Value = Voter> {
    let missed_close_count = prop_oneof![9 => Just(0), 1 => 1_u64..3];
    let arrivals_ms = prop::array::uniform(CLOSE_MS - 100..CLOSE_MS + 30);
    (1_u64..6, missed_close_count, 0_u64..5, arrivals_ms).prop_map(
        |(stake, missed_close_count, lateness_ms, arrivals_ms)| Voter {
            stake,
            missed_close_count,
            lateness_ms,
            arrivals_ms,
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn byzantine_validators_cannot_leave_the_honest_range_backdate_or_omit(
        voters in prop::collection::vec(generate_voter(), 1..12),
        byzantine_close_ms in prop::sample::select(vec![PARENT_MS + 1, CLOSE_MS, CLOSE_MS + 2000]),
        byzantine_lead_ms in prop::sample::select(vec![0, 30, 2000, u64::MAX]),
        do_byzantine_validators_list: bool,
    ) {
        let chain = TestChain::new(&voters.iter().map(|voter| voter.stake).collect::<Vec<_>>(), 1);
        let validators = &chain.context.validators;
        let ids: Vec<_> = (0..=BATCH_COUNT as u64).map(|index| create_batch_id(0, PARENT_MS + index, 1)).collect();
        let (mut votes, mut honest, mut stake) = (Vec::new(), Vec::new(), 0);
        for (index, voter) in voters.iter().enumerate() {
            if stake >= validators.get_quorum_stake().0 {
                break;
            }
            stake += voter.stake;
            if stake <= validators.get_max_faulty_stake().0 {
                let listed = if do_byzantine_validators_list { ids.clone() } else { Vec::new() };
                votes.push(create_vote(index, byzantine_close_ms, byzantine_close_ms.saturating_add(byzantine_lead_ms), listed));
            } else {
                let close_ms = CLOSE_MS + 150 * voter.missed_close_count;
                let held = (0..BATCH_COUNT).filter(|&batch| voter.arrivals_ms[batch] < close_ms);
                votes.push(create_vote(index, close_ms, close_ms + voter.lateness_ms, held.map(|batch| ids[batch]).collect()));
                honest.push((voter, close_ms + voter.lateness_ms));
            }
        }
        let set = TimeVoteSet::pack(&votes);
        prop_assert!(are_votes_eligible(&chain.context, &set.clone().into(), Timestamp(PARENT_MS)));
        let Derivation { time_ms, supported_batches, .. } = Derivation::new(&chain.context, &set);

        prop_assert!(honest.iter().any(|(_, timestamp_ms)| *timestamp_ms <= time_ms.0));
        prop_assert!(honest.iter().any(|(_, timestamp_ms)| *timestamp_ms >= time_ms.0));
        prop_assert!(!supported_batches.contains(&ids[BATCH_COUNT]), "no honest validator held it");
        let is_timely = honest.iter().all(|(voter, _)| voter.missed_close_count == 0);
        for (batch, id) in ids[..BATCH_COUNT].iter().enumerate() {
            let mut arrivals_ms = honest.iter().map(|(voter, _)| voter.arrivals_ms[batch]);
            if supported_batches.contains(id) {
                prop_assert!(arrivals_ms.any(|arrival_ms| arrival_ms < time_ms.0), "backdated");
            } else if is_timely {
                prop_assert!(arrivals_ms.any(|arrival_ms| arrival_ms >= CLOSE_MS), "omitted");
            }
        }
    }
}

#[test]
fn up_to_version_3_votes_that_skip_a_close_or_predate_it_are_ineligible() {
    let context = TestChain::new(&[1], 1).context;
    let is_eligible = |close_ms, timestamp_ms, parent_ms| {
        let quorum = TimeVoteSet::pack(&[create_vote(0, close_ms, timestamp_ms, Vec::new())]);
        let votes = BlockVotes { rules_version: RulesVersion::V3, ..quorum.into() };
        can_follow_parent(&context, &votes, Timestamp(parent_ms), |_| None)
    };
    assert!(is_eligible(CLOSE_MS + 900, CLOSE_MS + 900, PARENT_MS));
    assert!(is_eligible(CLOSE_MS, CLOSE_MS, PARENT_MS));
    assert!(!is_eligible(CLOSE_MS, CLOSE_MS, PARENT_MS - 1));
    assert!(!is_eligible(CLOSE_MS, CLOSE_MS, CLOSE_MS));
    assert!(!is_eligible(CLOSE_MS, CLOSE_MS - 1, PARENT_MS));
}

#[test]
fn version_1_limits_each_owner_to_its_quota_and_owners_rotate() {
    let chain = TestChain::new(&[1; 3], 1);
    let quota_bytes = chain.context.parameters.batch_quota_bytes;
    let expired = create_batch_id(0, CLOSE_MS - 2000, 1);
    let in_ancestor = create_batch_id(0, PARENT_MS - 1, quota_bytes);
    let flood: Vec<_> =
        (0..8).map(|index| create_batch_id(0, PARENT_MS + index, quota_bytes)).collect();
    let (other, future) =
        (create_batch_id(2, PARENT_MS, 1), create_batch_id(2, CLOSE_MS + 1001, 1));
    let listed = [&[expired, in_ancestor], &flood[..], &[other, future]].concat();
    let votes: Vec<_> =
        (0..3).map(|index| create_vote(index, CLOSE_MS, CLOSE_MS, listed.clone())).collect();
    let votes = BlockVotes { rules_version: RulesVersion::V1, ..TimeVoteSet::pack(&votes).into() };
    let derivation = Derivation::from_block_votes(&chain.context, &votes);

    let select = |height| {
        derivation.select_batches(
            &chain.context,
            Height(height),
            Timestamp(PARENT_MS),
            &OwnerBudgets::IDLE,
            |id| *id == in_ancestor,
        )
    };
    assert_eq!(select(3), [&flood[..5], &[other]].concat());
    assert_eq!(select(4), [&[other], &flood[..5]].concat());
}

/// Each range is a signer, and its first and last close as counted from `CLOSE_MS`.
fn sign_skips(chain: &TestChain, ranges: &[(u16, u64, u64)]) -> SkipCertificate {
    let sign_skip = |&(signer, first, last): &(u16, u64, u64)| {
        let [first_ms, last_ms] = [first, last].map(|count| Timestamp(CLOSE_MS + 150 * count));
        let key = &chain.validator_keys[usize::from(signer)];
        Skip::sign(&chain.context, key, ValidatorIndex(signer), SkippedCloses { first_ms, last_ms })
    };
    SkipCertificate(ranges.iter().map(sign_skip).collect())
}

#[test]
fn each_close_of_an_outage_needs_skips_from_more_than_f_stake() {
    let (chain, close_ms) = (TestChain::new(&[1; 4], 1), Timestamp(CLOSE_MS + 150 * 24_000));
    let quorum = TimeVoteSet::pack(&chain.sign_time_votes(close_ms.subtract_ms(25), close_ms, &[]));
    for (ranges, expected) in [
        (&[(0, 0, 23_999), (1, 0, 23_999)][..], true),
        (&[(0, 0, 23_999), (1, 0, 7), (2, 8, 23_999)], true),
        (&[(0, 0, 23_999), (1, 0, 7), (2, 9, 23_999)], false),
        (&[(0, 0, 23_999), (1, 1, 23_999)], false),
        (&[(0, 0, 23_999), (1, 0, 23_998)], false),
        (&[(0, 0, 23_999), (0, 0, 24_000)], false),
        (&[], false),
    ] {
        let votes =
            BlockVotes { skip_certificate: sign_skips(&chain, ranges), ..quorum.clone().into() };
        assert_eq!(votes.verify(&chain.context), Ok(()));
        let is_valid = can_follow_parent(&chain.context, &votes, Timestamp(PARENT_MS), |_| None);
        assert_eq!(is_valid, expected, "{ranges:?}");
        let find_cutoff = |after_ms| Some(Timestamp(CLOSE_MS + 1000)).filter(|&it| it > after_ms);
        let is_valid = can_follow_parent(&chain.context, &votes, Timestamp(PARENT_MS), find_cutoff);
        assert!(!is_valid, "skips replace a cutoff certificate");
    }
}

#[test]
fn a_forged_or_oversized_skip_certificate_is_rejected() {
    let chain = TestChain::new(&[1; 4], 1);
    let quorum =
        TimeVoteSet::pack(&chain.sign_time_votes(Timestamp(PARENT_MS), Timestamp(CLOSE_MS), &[]));
    let mut forged = sign_skips(&chain, &[(0, 0, 1)]);
    forged.0[0].closes.last_ms.0 += 150;
    for skip_certificate in
        [forged, sign_skips(&chain, &[(0, 0, 1); MAX_SKIPS_PER_CERTIFICATE + 1])]
    {
        assert!(
            BlockVotes { skip_certificate, ..quorum.clone().into() }
                .verify(&chain.context)
                .is_err()
        );
    }
}

#[test]
fn later_votes_complete_a_skipped_close_only_with_pins_of_more_than_f_stake() {
    let (chain, cutoff_close_ms) = (TestChain::new(&[1; 4], 1), CLOSE_MS + 3000);
    let [early, late] = [CLOSE_MS, CLOSE_MS + 6000]
        .map(|close_ms| chain.sign_time_votes(Timestamp(close_ms - 25), Timestamp(close_ms), &[]));
    let quorum = TimeVoteSet::pack([&early[0], &early[1], &late[2]]);
    let find_cutoff = |after_ms| Some(Timestamp(cutoff_close_ms + 25)).filter(|&it| it > after_ms);
    // Each pin is its named signer, the index of its key, and how long before the cutoff close it ends.
    for (pins, expected) in [
        (&[(0, 0, 0), (1, 1, 0)][..], true),
        (&[], false),
        (&[(0, 0, 0)], false),
        (&[(0, 0, 0), (0, 0, 0)], false),
        (&[(0, 0, 0), (1, 0, 0)], false),
        (&[(0, 0, 0), (1, 1, 1)], false),
    ] {
        let sign_pin = |&(signer, key_index, lead_ms): &(u16, usize, u64)| {
            let (key, until_ms) = (&chain.validator_keys[key_index], cutoff_close_ms - lead_ms);
            VotePin::sign(&chain.context, key, ValidatorIndex(signer), Timestamp(until_ms))
        };
        let votes = BlockVotes {
            skip_certificate: sign_skips(&chain, &[(2, 0, 39), (3, 0, 39)]),
            pins: pins.iter().map(sign_pin).collect(),
            ..quorum.clone().into()
        };
        let is_valid = votes.verify(&chain.context).is_ok()
            && can_follow_parent(&chain.context, &votes, Timestamp(PARENT_MS), find_cutoff);
        assert_eq!(is_valid, expected, "{pins:?}");
    }
}

#[test]
#[should_panic(expected = "the close is skipped")]
fn known_issue_f_liars_and_one_late_validator_skip_a_close() {
    let (chain, close_ms) = (TestChain::new(&[1; 4], 1), Timestamp(CLOSE_MS + 150));
    let quorum = TimeVoteSet::pack(&chain.sign_time_votes(close_ms.subtract_ms(25), close_ms, &[]));
    let votes = BlockVotes {
        skip_certificate: sign_skips(&chain, &[(0, 0, 0), (3, 0, 0)]),
        ..quorum.into()
    };
    assert!(
        !can_follow_parent(&chain.context, &votes, Timestamp(PARENT_MS), |_| None),
        "the close is skipped"
    );
}

#[test]
#[should_panic(expected = "a recovery block cannot have the current time")]
fn known_issue_recovery_block_is_dated_at_its_parent_after_any_halt() {
    let context = TestChain::new(&[1; 4], 1).context;
    let is_valid = |halt_ms| {
        let recovery = ChainRecovery {
            time_ms: Timestamp(PARENT_MS + halt_ms),
            reporters: Vec::new(),
            discarded_height: None,
            lost_sealing_keys: Vec::new(),
        };
        let votes =
            BlockVotes { recovery: Some(Box::new(recovery)), ..TimeVoteSet::default().into() };
        can_follow_parent(&context, &votes, Timestamp(PARENT_MS), |_| None)
    };
    assert!(is_valid(1));
    assert!(is_valid(3_600_000), "a recovery block cannot have the current time");
}
