//! The rounds that generate and reshare sealing keys.

use dalton_ledger::{MAX_SEALING_KEYS, ROUND_RESTART_AGE_MS};
use dalton_types::KeyGenerationStep::{Confirmation, DealerLog, Start};
use dalton_types::TransactionResult::*;
use dalton_types::testing::create_auction_terms;
use dalton_types::*;

use crate::epochs::{create_addition, create_removal, create_restake};
use crate::fixture::{Fixture, TestBlock};

fn create_confirmation(round: u64, key: u8) -> KeyGenerationStep {
    Confirmation { round: RoundNumber(round), key: SealingKey([key; 48]), sharing: Vec::new() }
}

impl Fixture {
    fn commit_step(&mut self, sender: usize, step: KeyGenerationStep) -> TransactionResult {
        let block = self.create_validator_block(1, [(sender, Operation::GenerateKey { step })]);
        block.commit_to(&mut self.ledger).results[0].unwrap()
    }

    fn list_pending_rounds(&self) -> Vec<u64> {
        self.ledger.get_sealing_state().iter_pending_rounds().map(|round| round.number.0).collect()
    }

    /// A new key is the number of its round.
    fn confirm_pending_rounds(&mut self) {
        for round in self.list_pending_rounds() {
            for sender in 1..=self.chain.genesis.validators.len() / 2 {
                self.commit_step(sender, create_confirmation(round, round as u8));
            }
        }
    }

    fn find_current_key(&self) -> Option<u8> {
        self.ledger
            .get_sealing_state()
            .get_current_key(self.ledger.get_context())
            .map(|key| key.0[0])
    }

    fn commit_day_long_auction(&mut self) -> TransactionResult {
        let cutoff_ms = Timestamp(self.get_time_after(86_400_000).0.next_multiple_of(1000));
        let terms = Box::new(create_auction_terms(cutoff_ms));
        self.commit_operation(0, Operation::CreateAuction { terms }).result
    }
}

#[test]
fn key_needs_matching_confirmations_from_more_than_f_stake() {
    let mut fixture = Fixture::with_stakes(&[2, 1, 1, 1, 1, 1]);
    assert_eq!(fixture.commit_step(0, create_confirmation(0, 9)), StaleKeyGenerationStep);
    assert_eq!(
        [0, 1].map(|sender| fixture.commit_step(sender, Start)),
        [Applied, StaleKeyGenerationStep]
    );
    let results = [(0, 9), (0, 9), (0, 7), (1, 7), (2, 7)]
        .map(|(sender, key)| fixture.commit_step(sender, create_confirmation(0, key)));
    assert_eq!(
        results,
        [Applied, StaleKeyGenerationStep, StaleKeyGenerationStep, Applied, Applied]
    );
    assert_eq!(fixture.find_current_key(), None);
    fixture.commit_step(3, create_confirmation(0, 7));
    assert_eq!(fixture.find_current_key(), Some(7));
}

#[test]
fn only_a_dealers_holder_publishes_its_log_and_only_once() {
    let mut fixture = Fixture::new();
    fixture.commit_step(0, Start);
    let create_log = |dealer| DealerLog { round: RoundNumber(0), dealer, log: vec![1] };
    let results = [(0, 1), (0, 200), (1, 1), (1, 1)]
        .map(|(sender, dealer)| fixture.commit_step(sender, create_log(dealer)) == Applied);
    assert_eq!(results, [false, false, true, false]);
    assert_eq!(
        fixture.commit_operation(0, Operation::GenerateKey { step: create_log(0) }).result,
        MissingRole
    );
}

#[test]
fn update_restarts_a_round_at_once_and_a_rejoin_only_after_a_minute() {
    let mut fixture = Fixture::new();
    fixture.commit_step(0, Start);
    assert!(fixture.commit_rejoin(1, 0));
    assert_eq!(fixture.list_pending_rounds(), [0]);
    assert!(fixture.commit_rejoin(ROUND_RESTART_AGE_MS, 1));
    assert_eq!(fixture.list_pending_rounds(), [1]);
    assert_eq!(fixture.commit_update(&[create_restake(0, 0)]), Applied);
    assert_eq!(fixture.list_pending_rounds(), [2]);
}

#[test]
fn new_auction_waits_for_a_new_key_after_an_update_but_not_after_a_rejoin() {
    let mut fixture = Fixture::new();
    fixture.commit_step(0, Start);
    fixture.confirm_pending_rounds();
    assert!(fixture.commit_rejoin(1, 0));
    assert_eq!(fixture.commit_day_long_auction(), Applied);
    assert_eq!(fixture.list_pending_rounds(), [2, 1]);
    assert_eq!(fixture.commit_update(&[create_restake(0, 0)]), Applied);
    assert_eq!(fixture.commit_day_long_auction(), SealingKeyUnavailable);
    fixture.confirm_pending_rounds();
    assert_eq!(fixture.find_current_key(), Some(4));
    let reshared = &fixture.ledger.get_sealing_state().keys[0];
    assert_eq!(
        (reshared.key.0[0], reshared.round.dealers.len(), reshared.round.players.len()),
        (0, 6, 5)
    );
}

#[test]
fn at_the_limit_of_keys_the_newest_is_reshared_and_stays_current() {
    let mut fixture = Fixture::new();
    fixture.commit_step(0, Start);
    for count in 1..MAX_SEALING_KEYS + 3 {
        fixture.confirm_pending_rounds();
        assert_eq!(fixture.commit_day_long_auction(), Applied);
        assert_eq!(fixture.ledger.get_sealing_state().keys.len(), count.min(MAX_SEALING_KEYS));
        assert_eq!(fixture.commit_update(&[create_restake(0, count as u64 % 2)]), Applied);
    }
}

/// Each validator holds one share of an open auction's key.
fn create_fixture_with_auction(rules_version: RulesVersion, validator_count: usize) -> Fixture {
    let mut fixture = Fixture::with_stakes(&vec![1; validator_count]);
    fixture.rules_version = rules_version;
    fixture.commit_step(0, Start);
    fixture.confirm_pending_rounds();
    assert_eq!(fixture.commit_day_long_auction(), Applied);
    fixture
}

#[test]
fn a_validator_at_a_reused_index_does_not_count_as_the_holder_of_its_shares() {
    for (rules_version, expected) in
        [(RulesVersion::V2, Applied), (RulesVersion::V3, SealingSharesInUse)]
    {
        let mut fixture = create_fixture_with_auction(rules_version, 7);
        assert_eq!(fixture.commit_update(&[create_removal(0, 1)]), Applied);
        assert_eq!(fixture.commit_update(&[create_addition(0, 1, "[::1]:1")]), Applied);
        assert_eq!(fixture.commit_update(&[create_removal(4, 1)]), expected);
    }
}

#[test]
fn the_shares_of_a_rejoined_validator_count_as_lost_until_the_reshare() {
    let mut fixture = create_fixture_with_auction(RulesVersion::CURRENT, 7);
    let rejoin = Operation::Rejoin { incarnation: Nonce::ZERO };
    let block = fixture.create_validator_block(1, [(5, rejoin)]);
    assert_eq!(block.commit_to(&mut fixture.ledger).results, [Some(Applied)]);
    assert_eq!(fixture.commit_update(&[create_removal(4, 1)]), SealingSharesInUse);
    fixture.confirm_pending_rounds();
    assert_eq!(fixture.commit_update(&[create_removal(4, 1)]), Applied);
}

#[test]
fn shares_that_a_recovery_reports_lost_count_as_lost_also_during_a_rejoin_backoff() {
    for (rules_version, expected) in
        [(RulesVersion::V4, Applied), (RulesVersion::V5, SealingSharesInUse)]
    {
        let mut fixture = create_fixture_with_auction(rules_version, 7);
        assert!(fixture.commit_rejoin(1, 5));
        fixture.confirm_pending_rounds();
        let time_ms = fixture.get_time_after(1);
        let reporter =
            RecoveryReporter { validator: ValidatorIndex(5), nonce: Nonce::ZERO, has_log: false };
        let recovery = Some(ChainRecovery {
            time_ms,
            reporters: vec![reporter],
            discarded_height: None,
            lost_sealing_keys: Vec::new(),
        });
        let block =
            TestBlock { recovery, batches: Vec::new(), ..fixture.create_child(time_ms, &[]) };
        block.commit_to(&mut fixture.ledger);
        assert_eq!(fixture.commit_update(&[create_removal(4, 1)]), expected);
    }
}

#[test]
fn a_direct_removal_keeps_the_tolerance_of_sealing() {
    let mut fixture = create_fixture_with_auction(RulesVersion::CURRENT, 6);
    if fixture.commit_update(&[create_removal(0, 1)]) == Applied {
        let (state, context) = (fixture.ledger.get_sealing_state(), fixture.ledger.get_context());
        let dealers = &state.keys[0].reshare.as_ref().unwrap().dealers;
        let removed =
            dealers.iter().filter(|&&index| context.validators.get_entry(index).is_none());
        assert!(
            3 * (removed.count() + 1) < dealers.len(),
            "one faulty validator can now prevent the reshare"
        );
    }
}

#[test]
fn a_holder_is_removed_directly_only_if_the_remaining_shares_tolerate_f_of_the_next_set() {
    for (validator_count, expected) in [
        (4_u16, Applied),
        (5, SealingSharesInUse),
        (7, Applied),
        (63, SealingSharesInUse),
        (64, Applied),
    ] {
        let mut fixture =
            create_fixture_with_auction(RulesVersion::CURRENT, validator_count.into());
        let approvers = Vec::from_iter(0..validator_count);
        let update = fixture.create_update(&[create_removal(0, 1)], &approvers);
        assert_eq!(fixture.commit_operation(0, update).result, expected, "{validator_count}");
    }
}

#[test]
fn an_auction_after_an_update_in_the_same_block_does_not_get_the_old_key() {
    for (rules_version, expected) in
        [(RulesVersion::V2, Applied), (RulesVersion::V3, SealingKeyUnavailable)]
    {
        let mut fixture = Fixture::new();
        fixture.rules_version = rules_version;
        fixture.commit_step(0, Start);
        fixture.confirm_pending_rounds();
        let update = fixture.create_update(&[create_removal(0, 1)], &[1, 2, 3, 4, 5]);
        let terms = Box::new(create_auction_terms(fixture.get_time_after(86_400_000)));
        let operations = [update, Operation::CreateAuction { terms }];
        let entries = fixture.commit_operations(fixture.get_time_after(1), 0, operations);
        assert_eq!([entries[0].result, entries[1].result], [Applied, expected]);
    }
}

#[test]
fn holders_of_a_needed_key_are_removed_only_after_its_reshare() {
    let mut fixture = Fixture::new();
    fixture.commit_step(0, Start);
    fixture.confirm_pending_rounds();
    assert_eq!(fixture.commit_day_long_auction(), Applied);
    assert_eq!(fixture.commit_update(&[create_restake(0, 0), create_restake(5, 0)]), Applied);
    let removals = [create_removal(0, 1), create_removal(5, 1)];
    assert_eq!(fixture.commit_update(&removals), SealingSharesInUse);
    fixture.confirm_pending_rounds();
    assert_eq!(fixture.commit_update(&removals), Applied);
}

/// A round of this many shares takes about 20 s.
#[test]
#[should_panic(expected = "a new auction waits for a round")]
fn known_issue_an_auction_is_created_at_once_after_an_update_with_over_100_shares() {
    let mut fixture = Fixture::with_stakes(&[1; 103]);
    fixture.commit_step(0, Start);
    fixture.confirm_pending_rounds();
    let update = fixture.create_update(&[create_restake(0, 1)], &Vec::from_iter(0..103));
    assert_eq!(fixture.commit_operation(0, update).result, Applied);
    assert_eq!(fixture.commit_day_long_auction(), Applied, "a new auction waits for a round");
}

#[test]
fn upgrade_reallocates_shares_that_the_current_rules_allocate_differently() {
    let uneven_stakes = [251, 251, 151, 100, 1];
    for (stakes, is_confirmed, expected_rounds, share_count) in [
        (uneven_stakes, true, &[1, 2][..], 7),
        (uneven_stakes, false, &[1], 7),
        ([1; 5], true, &[], 5),
        ([1; 5], false, &[0], 5),
    ] {
        let mut fixture = Fixture::with_stakes(&stakes);
        fixture.rules_version = RulesVersion::V2;
        fixture.commit_step(0, Start);
        if is_confirmed {
            fixture.confirm_pending_rounds();
        }
        fixture.rules_version = RulesVersion::V3;
        assert_eq!(fixture.commit_step(0, Start), StaleKeyGenerationStep);
        assert_eq!(fixture.commit_day_long_auction() == Applied, is_confirmed);
        assert_eq!(fixture.list_pending_rounds(), expected_rounds);
        fixture.confirm_pending_rounds();
        assert_eq!(fixture.commit_day_long_auction(), Applied);
        assert!(fixture.list_pending_rounds().is_empty());
        let keys = &fixture.ledger.get_sealing_state().keys;
        assert!(keys.iter().all(|shared| shared.round.players.len() == share_count));
    }
}

#[test]
fn an_update_must_keep_a_sealing_tolerance_of_f_and_can_repair_a_smaller_one() {
    // The last stake of 190 gives a tolerance of 1,577 instead of 1,580.
    for (rules_version, last_stake, next_stake, expected) in [
        (RulesVersion::V4, 1, 190, InvalidConfiguration),
        (RulesVersion::V3, 1, 190, Applied),
        (RulesVersion::V4, 190, 190, Applied),
        (RulesVersion::V4, 190, 1, Applied),
    ] {
        let mut fixture =
            Fixture::with_stakes(&[693, 41, 241, 205, 643, 641, 721, 620, 747, last_stake]);
        fixture.rules_version = rules_version;
        let update =
            fixture.create_update(&[create_restake(9, next_stake)], &Vec::from_iter(0..10));
        assert_eq!(
            fixture.commit_operation(0, update).result,
            expected,
            "{last_stake} to {next_stake}"
        );
    }
}
