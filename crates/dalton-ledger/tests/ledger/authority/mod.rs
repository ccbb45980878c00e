//! Key sets, proposals, operator controls and the money supply.

mod model;
mod random;

use dalton_ledger::MAX_KEY_ADDITIONS_PER_DAY;
use dalton_types::TransactionResult::*;
use dalton_types::*;

use crate::fixture::*;

pub fn add_key(key: usize, scopes: Option<Scopes>) -> Operation {
    Operation::AddKey { key: AccountKey { public_key: get_key(key), scopes } }
}

pub fn remove_key(key: usize) -> Operation {
    Operation::RemoveKey { public_key: get_key(key) }
}

pub fn freeze_account(account: usize) -> Operation {
    Operation::FreezeAccount { account: get_key(account) }
}

fn commit_update(fixture: &mut Fixture, change: ConfigurationChange) -> TransactionResult {
    let context = fixture.ledger.get_context().clone();
    let update = ConfigurationUpdate {
        configuration_hash: context.configuration_hash,
        changes: vec![change],
    };
    let create_approval = |(key, index): (&PrivateKey, u16)| Approval {
        validator: ValidatorIndex(index),
        signature: context.sign_message(key, &&update),
    };
    let approvals = fixture.chain.validator_keys.iter().zip(0..).map(create_approval).collect();
    fixture.commit_operation(0, Operation::UpdateConfiguration { update, approvals }).result
}

#[test]
fn operators_of_an_existing_chain_get_new_powers_only_from_the_validators() {
    let mut fixture = Fixture::new();
    let (issuer, auditor) =
        (Roles { issuer: true, ..Roles::NONE }, Roles { auditor: true, ..Roles::NONE });
    let operations = [
        freeze_account(1),
        Operation::SetRoles { account: get_key(2), roles: issuer },
        create_registration(4, issuer),
        create_registration(5, auditor),
    ];
    for operation in operations.clone() {
        assert_eq!(fixture.commit_operation(0, operation).result, ControlsNotEnabled);
    }
    let change = ConfigurationChange::SetOperatorControls { controls: OperatorControls::default() };
    assert_eq!(commit_update(&mut fixture, change), Applied);
    for operation in operations {
        assert_eq!(fixture.commit_operation(0, operation).result, Applied);
    }

    let roles = Roles { recovery: true, ..Roles::NONE };
    assert_eq!(fixture.commit_operation(0, create_registration(6, roles)).result, MissingRole);
    let create_change = |account, is_granted| ConfigurationChange::SetRecoveryRole {
        account: get_key(account),
        is_granted,
    };
    assert_eq!(commit_update(&mut fixture, create_change(9, true)), UnknownAccount);
    for (is_granted, expected) in [(true, Applied), (false, MissingRole)] {
        assert_eq!(commit_update(&mut fixture, create_change(3, is_granted)), Applied);
        let recovery = Operation::RecoverAccount { account: get_key(1), public_key: get_key(7) };
        assert_eq!(fixture.commit_operation(3, recovery).result, expected);
    }
}

#[test]
fn an_operator_without_a_usable_key_does_not_replace_the_last_one() {
    let mut keys = (0..=255).map(|byte| PublicKey([byte; 32]));
    let public_key =
        keys.find(|key| matches!(key.check_usable(), Err(UnusableKey::OffCurve(_)))).unwrap();
    let roles = Roles { operator: true, ..Roles::NONE };
    let mut fixture = Fixture::with_genesis_change(&[1], |genesis| {
        genesis.parameters.operator_controls = Some(OperatorControls::default());
        genesis.accounts.push(GenesisAccount { public_key, balance_cents: 0, roles });
    });
    let rotation = Operation::RotateKey { old_key: get_key(0), new_key: public_key };
    let operations =
        [rotation, freeze_account(0), create_registration(5, roles), freeze_account(0)];
    let entries = fixture.commit_operations(fixture.get_time_after(1), 0, operations);
    let results = Vec::from_iter(entries.iter().map(|entry| entry.result));
    assert_eq!(results, [InvalidPublicKey, LastOperator, Applied, Applied]);
}

#[test]
fn key_limits_refuse_additions_but_no_removal() {
    let mut fixture = Fixture::new();
    let mut commit_operation = |operation| fixture.commit_operation(1, operation).result;
    for key in 101..100 + MAX_KEYS_PER_ACCOUNT {
        assert_eq!(commit_operation(add_key(key, None)), Applied);
    }
    assert_eq!(commit_operation(add_key(100, None)), LimitExceeded);
    for addition_count in MAX_KEYS_PER_ACCOUNT as u64 - 1..=MAX_KEY_ADDITIONS_PER_DAY {
        assert_eq!(commit_operation(remove_key(101)), Applied);
        let expected =
            if addition_count < MAX_KEY_ADDITIONS_PER_DAY { Applied } else { LimitExceeded };
        assert_eq!(commit_operation(add_key(101, None)), expected);
    }
    assert_eq!(commit_operation(remove_key(102)), Applied);
}

#[test]
fn a_scoped_key_cannot_use_up_the_proposals_that_would_remove_it() {
    let mut fixture = Fixture::new();
    let scopes = Some(Scopes { bid: true, ..Scopes::default() });
    let setup = [add_key(11, None), add_key(21, scopes), Operation::SetThreshold { threshold: 2 }];
    fixture.commit_operations(fixture.get_time_after(1), 1, setup);
    let (chain_id, time_ms) = (fixture.chain.context.chain_id, fixture.get_time_after(1));
    let approve_operation = |signers: &[usize], operation| {
        OperationProposal::new(chain_id, get_key(1), time_ms.add_ms(model::DAY_MS), operation)
            .create_transaction(&create_signatures(signers.iter().copied().map(get_key)), time_ms)
    };
    let template = approve_operation(&[21], create_bid(AuctionId::ZERO, 0, 0));
    let create_copy = |index: u128| {
        let body =
            TransactionBody { nonce: Nonce(index.to_le_bytes()), ..template.get_body().clone() };
        let (proposal_expiry_ms, _) = template.find_proposal().unwrap();
        let signatures = template.iter_signatures().collect();
        Transaction::new(body, Authorization::Approvals { proposal_expiry_ms, signatures })
    };
    fixture.commit_transactions(time_ms, &Vec::from_iter((0..1 << 16).map(create_copy)));
    assert_eq!(fixture.ledger.check_sender(&approve_operation(&[1, 11], remove_key(21))), Ok(()));
}

#[test]
fn a_key_that_is_added_again_approves_only_proposals_from_after_its_removal() {
    for rules_version in [RulesVersion::V4, RulesVersion::CURRENT] {
        let mut fixture = Fixture::new();
        fixture.rules_version = rules_version;
        let chain_id = fixture.chain.context.chain_id;
        let create_proposal = |fixture: &Fixture| {
            let expiry_ms = fixture.get_time_after(model::DAY_MS);
            OperationProposal::new(chain_id, get_key(1), expiry_ms, create_transfer(2, 1))
        };
        fixture.commit_operation(1, add_key(11, None));
        let earlier = create_proposal(&fixture);
        let changes = [remove_key(11), add_key(11, None)];
        fixture.commit_operations(fixture.get_time_after(1), 1, changes);
        for _ in 0..SNAPSHOT_INTERVAL_BLOCKS {
            fixture.commit_transactions(fixture.get_time_after(MAX_EXPIRY_MS / 4), &[]);
            fixture.reload_from_snapshot();
        }
        let (later, time_ms) = (create_proposal(&fixture), fixture.get_time_after(1));
        let transactions = [earlier, later]
            .map(|it| it.create_transaction(&create_signatures([get_key(11)]), time_ms));
        let expected = [(rules_version == RulesVersion::V4).then_some(Applied), Some(Applied)];
        assert_eq!(fixture.commit_transactions(time_ms, &transactions), expected);
    }
}

#[test]
fn a_used_reference_reports_an_applied_payment_only_for_the_same_account_and_amount() {
    let mut fixture = Fixture::with_controls();
    let create_issue = |reference: &str, recipient, amount_cents| Operation::IssueMoney {
        recipient: get_key(recipient),
        amount_cents,
        reference: reference.into(),
    };
    let redemption = Operation::RedeemMoney { amount_cents: 5, reference: "own".into() };
    let (earlier_rules, current_rules) = (RulesVersion::V4, RulesVersion::CURRENT);
    for (rules_version, operation, expected) in [
        (earlier_rules, create_issue("017", 1, 5), Applied),
        (earlier_rules, create_issue("17", 1, 5), Applied),
        (earlier_rules, create_issue("017", 2, 6), PaymentAlreadyApplied),
        (earlier_rules, create_issue("00004711", 1, 5), Applied),
        (current_rules, create_issue("4711", 1, 5), ReferenceInUse),
        (current_rules, create_issue("017", 1, 5), ReferenceInUse),
        (current_rules, create_issue("0017", 1, 5), ReferenceInUse),
        (current_rules, create_issue("0018", 1, 5), Applied),
        (current_rules, create_issue("18", 1, 5), PaymentAlreadyApplied),
        (current_rules, create_issue("0018", 2, 5), ReferenceInUse),
        (current_rules, create_issue("0018", 1, 6), ReferenceInUse),
        (current_rules, create_issue("own", 0, 5), Applied),
        (current_rules, create_issue("OWN", 0, 5), PaymentAlreadyApplied),
        (current_rules, redemption, ReferenceInUse),
    ] {
        fixture.rules_version = rules_version;
        assert_eq!(
            fixture.commit_operation(0, operation.clone()).result,
            expected,
            "{operation:?}"
        );
        fixture.reload_from_snapshot();
    }
}

#[test]
fn an_auditor_reads_other_accounts_only_with_an_owner_key_or_the_scope_read() {
    let mut fixture = Fixture::with_controls();
    fixture.commit_operation(0, create_registration(4, Roles { auditor: true, ..Roles::NONE }));
    fixture.commit_operation(4, add_key(14, Some(Scopes { read: true, ..Scopes::default() })));
    fixture.commit_operation(4, add_key(24, Some(Scopes { bid: true, ..Scopes::default() })));
    let get_roles = |key| fixture.ledger.get_read_access(&get_key(4), &get_key(key)).unwrap();
    assert_eq!([4, 14, 24].map(|key| get_roles(key).auditor), [true, true, false]);
}

#[test]
fn copy_beyond_a_daily_limit_does_not_fail_the_transfer_of_an_owner() {
    for (rules_version, expected) in [
        (RulesVersion::V4, [Some(TransferLimitExceeded), None]),
        (RulesVersion::V5, [None, Some(Applied)]),
    ] {
        let mut fixture = Fixture::with_controls();
        fixture.rules_version = rules_version;
        let scopes = Scopes { daily_transfer_limit_cents: Some(1), ..Scopes::default() };
        for operation in [add_key(10, Some(scopes)), add_key(11, None)] {
            assert_eq!(fixture.commit_operation(1, operation).result, Applied);
        }
        let time_ms = fixture.get_time_after(1);
        let unsigned =
            fixture.create_transaction(get_key(1), time_ms.add_ms(1000), create_transfer(2, 2));
        let copies = [10, 11].map(|key| name_signers(unsigned.get_body(), &[key]));
        let refusal = Refusal::Unauthorized { cause: AuthorityError::TransferLimitExceeded };
        assert_eq!(fixture.ledger.check_sender(&copies[0]), Err(refusal));
        let block = fixture.create_child(time_ms, &copies);
        assert_eq!(block.commit_to(&mut fixture.ledger).results, expected);
    }
}
