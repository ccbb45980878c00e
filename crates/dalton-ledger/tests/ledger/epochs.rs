//! `Rejoin` and `UpdateConfiguration`.

use dalton_ledger::{Ledger, MAX_UPDATE_ATTEMPTS_PER_BLOCK};
use dalton_types::ConfigurationChange::*;
use dalton_types::TransactionResult::*;
use dalton_types::testing::{INITIAL_BALANCE_CENTS, derive_key};
use dalton_types::*;

use crate::fixture::{Fixture, GENESIS_ACCOUNT_COUNT, SNAPSHOT_INTERVAL_BLOCKS, get_key};

const REJOIN: Operation = Operation::Rejoin { incarnation: Nonce::ZERO };

pub fn create_addition(stake: u64, bond_cents: u64, address: &str) -> ConfigurationChange {
    let addresses = ValidatorAddresses { peer: address.to_owned(), client: "[::1]:2".to_owned() };
    let public_key = derive_key("added", 0).get_public_key();
    let validator = ValidatorEntry { public_key, stake: Stake(stake), addresses: Some(addresses) };
    AddValidator { validator, bond_cents }
}

pub fn create_removal(index: u16, bond_recipient: usize) -> ConfigurationChange {
    RemoveValidator { index: ValidatorIndex(index), bond_recipient: get_key(bond_recipient) }
}

pub fn create_restake(index: u16, stake: u64) -> ConfigurationChange {
    SetStake { index: ValidatorIndex(index), stake: Stake(stake) }
}

impl Fixture {
    pub fn create_update(&self, changes: &[ConfigurationChange], signers: &[u16]) -> Operation {
        let configuration_hash = self.ledger.get_context().configuration_hash;
        let update = ConfigurationUpdate { configuration_hash, changes: changes.to_vec() };
        let approvals = self.chain.approve_update(&update, signers.iter().copied());
        Operation::UpdateConfiguration { update, approvals }
    }

    /// Validators 1 to 5 approve. Also checks that the supply is unchanged.
    pub fn commit_update(&mut self, changes: &[ConfigurationChange]) -> TransactionResult {
        let result = self.commit_operation(0, self.create_update(changes, &[1, 2, 3, 4, 5])).result;
        let balances = (0..GENESIS_ACCOUNT_COUNT)
            .map(|account| self.get_account(account).unwrap().balance_cents);
        let bonds = self.ledger.list_standings().into_iter().map(|standing| standing.bond_cents);
        let supply_cents = balances.chain(bonds).sum::<u64>() + self.ledger.get_forfeited_cents();
        let holder_count = GENESIS_ACCOUNT_COUNT + self.chain.genesis.validators.len();
        assert_eq!(supply_cents, holder_count as u64 * INITIAL_BALANCE_CENTS);
        result
    }

    /// Returns whether the `Rejoin` was applied, which must be whether it ended the epoch.
    pub fn commit_rejoin(&mut self, elapsed_ms: u64, validator: usize) -> bool {
        let block = self.create_validator_block(elapsed_ms, [(validator, REJOIN)]);
        let output = block.commit_to(&mut self.ledger);
        let is_applied = output.next_context.is_some();
        assert_eq!(output.results, [Some(if is_applied { Applied } else { LimitExceeded })]);
        is_applied
    }
}

#[test]
fn rejoin_backoff_doubles_up_to_an_hour_and_resets_after_a_day() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.commit_operation(0, REJOIN).result, MissingRole);
    assert!(fixture.commit_rejoin(1, 0));
    for backoff_s in [10, 20, 40, 80, 160, 320, 640, 1280, 2560, 3600, 3600] {
        assert!(!fixture.commit_rejoin(backoff_s * 1000 - 1, 0));
        assert!(fixture.commit_rejoin(1, 0));
    }
    assert!(fixture.commit_rejoin(2000, 1), "each validator has its own backoff");
    assert!(fixture.commit_rejoin(86_400_000, 0));
    assert!(fixture.commit_rejoin(10_000, 0));
    let context = fixture.ledger.get_context();
    assert_eq!((context.epoch, context.configuration_number), (Epoch(15), 0));
}

#[test]
fn rejoins_within_two_seconds_wait_and_then_share_one_epoch_end() {
    let mut fixture = Fixture::new();
    assert!(fixture.commit_rejoin(1, 0));
    assert!(!fixture.commit_rejoin(1, 1) && !fixture.commit_rejoin(1998, 2));
    let block = fixture.create_validator_block(1, [(1, REJOIN), (2, REJOIN)]);
    assert_eq!(block.commit_to(&mut fixture.ledger).results, [Some(Applied); 2]);
    assert_eq!(fixture.ledger.get_context().epoch, Epoch(2));
}

#[test]
fn update_needs_an_operator_and_fresh_approvals_from_a_quorum_of_stake() {
    let mut fixture = Fixture::with_stakes(&[1, 1, 1, 6]);
    let changes = [create_restake(0, 2)];
    for signers in [&[][..], &[3], &[0, 1, 2], &[3, 3], &[3, 0]] {
        let update = fixture.create_update(&changes, signers);
        assert_eq!(fixture.commit_operation(0, update).result, InvalidApprovals, "{signers:?}");
    }
    let approved = fixture.create_update(&changes, &[0, 3]);
    assert_eq!(fixture.commit_operation(1, approved.clone()).result, MissingRole);
    let replace_update = |fixture: &Fixture, changes: &[_]| {
        let mut operation = approved.clone();
        let Operation::UpdateConfiguration { update, .. } = &mut operation else { unreachable!() };
        let configuration_hash = fixture.ledger.get_context().configuration_hash;
        *update = ConfigurationUpdate { configuration_hash, changes: changes.to_vec() };
        operation
    };
    let altered = replace_update(&fixture, &[create_restake(0, 99)]);
    assert_eq!(fixture.commit_operation(0, altered).result, InvalidApprovals);
    assert_eq!(fixture.ledger.get_context().epoch, Epoch(0));

    assert_eq!(fixture.commit_operation(0, approved.clone()).result, Applied);
    let reverted = fixture.create_update(&[create_restake(0, 1)], &[0, 3]);
    assert_eq!(fixture.commit_operation(0, reverted).result, Applied);
    assert_eq!(fixture.commit_operation(0, approved.clone()).result, StaleConfiguration);
    let replayed = replace_update(&fixture, &changes);
    assert_eq!(fixture.commit_operation(0, replayed).result, InvalidApprovals);
}

#[test]
fn a_block_applies_one_update_and_verifies_a_bounded_number() {
    let mut fixture = Fixture::new();
    let [valid, invalid] = [&[0, 1, 2, 3, 4][..], &[0]]
        .map(|signers| fixture.create_update(&[create_restake(0, 2)], signers));
    let mut commit_operations = |operations: Vec<Operation>| {
        let entries = fixture.commit_operations(fixture.get_time_after(1), 0, operations);
        entries.last().unwrap().result
    };
    // One more attempt is reserved for the sender.
    let attempts = vec![invalid; MAX_UPDATE_ATTEMPTS_PER_BLOCK as usize + 1];
    assert_eq!(commit_operations([attempts, vec![valid.clone()]].concat()), LimitExceeded);
    assert_eq!(commit_operations(vec![valid; 2]), StaleConfiguration);
    assert_eq!(fixture.ledger.get_context().epoch, Epoch(1));
}

/// Registers the operators 10 to 30. In one block, each of `other_senders` then submits an invalid
/// update, and `sender` a valid one, whose result is returned.
fn commit_update_after_attempts(
    rules_version: RulesVersion,
    other_senders: impl Iterator<Item = usize>,
    sender: usize,
) -> TransactionResult {
    let mut fixture = Fixture::new();
    fixture.rules_version = rules_version;
    let roles = Roles { operator: true, ..Roles::NONE };
    let registrations =
        (10..31).map(|key| Operation::RegisterAccount { public_key: get_key(key), roles });
    fixture.commit_operations(fixture.get_time_after(1), 0, registrations);
    let [valid, invalid] = [&[0, 1, 2, 3, 4][..], &[0]]
        .map(|signers| fixture.create_update(&[create_restake(0, 2)], signers));
    let time_ms = fixture.get_time_after(1);
    let attempts = other_senders.map(|key| (key, invalid.clone())).chain([(sender, valid)]);
    let transactions = Vec::from_iter(attempts.map(|(key, operation)| {
        fixture.create_transaction(get_key(key), time_ms.add_ms(1000), operation)
    }));
    let results = fixture.commit_transactions(time_ms, &transactions);
    let verified = results.iter().filter(|&&result| result != Some(LimitExceeded));
    assert!(verified.count() <= 2 * MAX_UPDATE_ATTEMPTS_PER_BLOCK as usize);
    results.last().unwrap().unwrap()
}

#[test]
fn an_operator_and_those_that_it_registers_do_not_use_up_the_attempt_of_an_older_one() {
    for (rules_version, expected) in
        [(RulesVersion::V4, LimitExceeded), (RulesVersion::V5, Applied)]
    {
        let other_senders = [0; 10].into_iter().chain(11..31);
        assert_eq!(commit_update_after_attempts(rules_version, other_senders, 10), expected);
    }
}

#[test]
#[should_panic(expected = "the valid update's result is LimitExceeded")]
fn known_issue_four_older_operators_use_up_the_attempt_of_a_newer_one() {
    let other_senders = (10..14).chain(10..14);
    let result = commit_update_after_attempts(RulesVersion::CURRENT, other_senders, 14);
    assert!(result == Applied, "the valid update's result is {result:?}");
}

#[test]
fn invalid_update_changes_nothing() {
    let mut fixture = Fixture::new();
    let public_key = fixture.chain.validator_keys[1].get_public_key();
    let long_address = format!("{}:1", "a".repeat(MAX_ADDRESS_BYTES));
    for (changes, expected) in [
        (vec![], InvalidConfiguration),
        (vec![create_restake(6, 1)], InvalidConfiguration),
        ((0..6).map(|index| create_restake(index, 0)).collect(), InvalidConfiguration),
        (vec![RotateKey { index: ValidatorIndex(0), public_key }], InvalidConfiguration),
        (vec![SetBlockInterval { block_interval_ms: 1 }], InvalidConfiguration),
        (vec![create_addition(0, 0, &long_address)], InvalidConfiguration),
        (vec![create_addition(0, 0, "a\n:1")], InvalidConfiguration),
        (vec![create_addition(3, 0, "a:1")], InvalidConfiguration),
        (vec![create_addition(0, 5, "a:1"), create_removal(6, 1)], InvalidConfiguration),
        (vec![create_removal(0, 1), create_removal(1, 1)], InvalidConfiguration),
        (vec![create_removal(0, 1), create_removal(0, 1)], InvalidConfiguration),
        (vec![create_addition(0, 5, "a:1"), create_removal(0, 99)], UnknownRecipient),
        (vec![create_removal(0, 0), create_addition(0, u64::MAX, "a:1")], InsufficientFunds),
    ] {
        assert_eq!(fixture.commit_update(&changes), expected, "{changes:?}");
    }
    assert_eq!(fixture.ledger.get_context(), &fixture.chain.context);
    assert_eq!(fixture.get_account(0).unwrap().balance_cents, INITIAL_BALANCE_CENTS);
}

#[test]
fn a_quorum_cannot_depend_on_a_standby_before_its_first_rejoin() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.commit_update(&[create_addition(0, 0, "a:1")]), Applied);
    assert_eq!(fixture.commit_update(&[create_restake(6, 3)]), InvalidConfiguration);
    fixture.chain.validator_keys.push(derive_key("added", 0));
    assert!(fixture.commit_rejoin(1, 6));
    assert_eq!(fixture.commit_update(&[create_restake(6, 3)]), Applied);
}

#[test]
fn a_reused_index_inherits_no_bond_penalty_or_accusation() {
    let mut fixture = Fixture::new();
    fixture.commit_invalid_batch();
    fixture.commit_reports(1..6, |_, report| report.skews[0].estimate_ms = 500);
    assert_eq!(fixture.commit_update(&[create_removal(0, 2)]), Applied);
    let refund_cents = INITIAL_BALANCE_CENTS / 10 * 9;
    assert_eq!(fixture.get_account(2).unwrap().balance_cents, INITIAL_BALANCE_CENTS + refund_cents);

    assert_eq!(fixture.commit_update(&[create_addition(2, 700, "a:1")]), Applied);
    assert_eq!(fixture.get_account(0).unwrap().balance_cents, INITIAL_BALANCE_CENTS - 700);
    // The previous holder of the index may have sealed this one.
    fixture.commit_invalid_batch();
    let expected = Standing {
        state: StandingState::Normal,
        bond_cents: 700,
        penalty_count: 0,
        last_penalty: None,
    };
    assert_eq!(fixture.ledger.list_standings()[0], expected);
    fixture.commit_transactions(fixture.get_time_after(MAX_FLUSH_LEAD_MS), &[]);
    assert_eq!(fixture.ledger.list_standings()[0].bond_cents, 630);
}

#[test]
fn the_context_changes_only_on_commit_and_survives_a_snapshot() {
    let mut fixture = Fixture::new();
    let update = fixture.create_update(&[create_addition(1, 5, "a:1")], &[0, 1, 2, 3, 4]);
    let transaction = fixture.create_transaction(get_key(0), fixture.get_time_after(99), update);
    let block = fixture.create_child(fixture.get_time_after(1), &[transaction]);
    let (output, overlay) = block.execute_on(&fixture.ledger, &[]);
    assert_eq!(fixture.ledger.get_context().epoch, Epoch(0));
    fixture.ledger.commit_block(overlay);
    assert_eq!(Some(fixture.ledger.get_context()), output.next_context.as_ref());
    assert!(fixture.commit_rejoin(1, 0));
    (2..SNAPSHOT_INTERVAL_BLOCKS).for_each(|_| assert!(!fixture.commit_rejoin(1, 0)));

    let mut bytes = Vec::new();
    fixture.ledger.take_pending_snapshot().unwrap().write_to(&mut bytes).unwrap();
    let restored = Ledger::from_snapshot(fixture.chain.context.clone(), &bytes[..]).unwrap();
    assert_eq!(restored.get_context(), fixture.ledger.get_context());
    assert_eq!(restored.list_standings()[6].bond_cents, 5);
    fixture.ledger = restored;
    assert!(!fixture.commit_rejoin(1, 0));
}

#[test]
fn removal_has_a_refund_event_only_if_the_bond_is_positive() {
    for bond_cents in [0, 1] {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.commit_update(&[create_addition(0, bond_cents, "[::1]:1")]), Applied);
        let removal = fixture.create_update(&[create_removal(6, 1)], &[1, 2, 3, 4, 5]);
        let time_ms = fixture.get_time_after(1);
        let transaction = fixture.create_transaction(get_key(0), time_ms.add_ms(1), removal);
        let output = fixture.create_child(time_ms, &[transaction]).commit_to(&mut fixture.ledger);
        assert_eq!(output.results, [Some(Applied)]);
        let mut events = output.events.iter().flat_map(|events| events.get_events());
        let has_refund = events.any(|event| matches!(event, LedgerEvent::BondRefunded { .. }));
        assert_eq!(has_refund, bond_cents > 0);
    }
}
