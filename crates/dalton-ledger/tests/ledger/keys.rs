//! A public key that is not a curve point gets no account, role or money.

use std::sync::Arc;

use dalton_ledger::Ledger;
use dalton_types::ConfigurationChange::*;
use dalton_types::TransactionResult::*;
use dalton_types::testing::{OFF_CURVE_KEY, TestChain};
use dalton_types::*;

use crate::fixture::*;

const TRANSFER: Operation =
    Operation::Transfer { recipient: OFF_CURVE_KEY, amount_cents: 0, memo: Vec::new() };

fn create_off_curve_registration() -> Operation {
    Operation::RegisterAccount { public_key: OFF_CURVE_KEY, roles: Roles::default() }
}

#[test]
fn it_becomes_no_account_validator_or_archive() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.commit_operation(1, create_off_curve_registration()).result, MissingRole);
    assert_eq!(
        fixture.commit_operation(0, create_off_curve_registration()).result,
        InvalidPublicKey
    );
    assert_eq!(fixture.commit_operation(0, TRANSFER).result, UnknownRecipient);
    let (public_key, address) = (OFF_CURVE_KEY, "a:1".to_owned());
    let addresses = Some(ValidatorAddresses { peer: address.clone(), client: address.clone() });
    let validator = ValidatorEntry { public_key, stake: Stake(0), addresses };
    for change in [
        AddValidator { validator, bond_cents: 0 },
        RotateKey { index: ValidatorIndex(0), public_key },
        SetArchive { public_key, address },
    ] {
        assert_eq!(fixture.commit_update(&[change]), InvalidConfiguration);
    }
}

#[test]
fn its_account_from_rules_version_1_receives_no_more_money_also_after_a_restart() {
    let mut fixture = Fixture::new();
    fixture.rules_version = RulesVersion::V1;
    for operation in [create_transfer(1, 1), create_off_curve_registration(), TRANSFER] {
        assert_eq!(fixture.commit_operation(0, operation).result, Applied);
    }
    let transfer = fixture.create_transaction(get_key(0), fixture.get_time_after(1000), TRANSFER);
    let block = fixture.create_child(fixture.get_time_after(1), &[transfer]);
    let (output, _) =
        TestBlock { rules_version: RulesVersion::V2, ..block }.execute_on(&fixture.ledger, &[]);
    assert_eq!(output.results, [Some(InvalidPublicKey)]);

    // The first snapshot has rules version 1, and the second has version 2.
    for _ in 0..2 {
        let mut bytes = Vec::new();
        while bytes.is_empty() {
            fixture.commit_transactions(fixture.get_time_after(1), &[]);
            if let Some(snapshot) = fixture.ledger.take_pending_snapshot() {
                snapshot.write_to(&mut bytes).unwrap();
            }
        }
        fixture.ledger =
            Ledger::from_snapshot(Arc::clone(&fixture.chain.context), &bytes[..]).unwrap();
        fixture.rules_version = RulesVersion::V2;
        assert_eq!(fixture.commit_operation(0, TRANSFER).result, InvalidPublicKey);
    }
    let removal = RemoveValidator { index: ValidatorIndex(0), bond_recipient: OFF_CURVE_KEY };
    assert_eq!(fixture.commit_update(&[removal]), InvalidConfiguration);
}

#[test]
fn its_account_from_a_genesis_file_or_an_account_table_receives_no_money() {
    let accounts = vec![GenesisAccount {
        public_key: OFF_CURVE_KEY,
        balance_cents: 0,
        roles: Roles::default(),
    }];
    let table = Some(encode(&accounts));
    // Its keys are checked on several threads.
    let large_table = (0..20_000u32).map(|index| GenesisAccount {
        public_key: PublicKey(Digest::hash_value(&index).0),
        ..accounts[0]
    });
    let large_table = Some(encode(&Vec::from_iter(large_table.chain(accounts.clone()))));
    for (table, is_upgraded) in
        [(None, false), (table.clone(), false), (table, true), (large_table, false)]
    {
        let mut fixture = Fixture::new();
        fixture.chain = TestChain::with_genesis_change(&[1], 1, |genesis| match &table {
            None => genesis.accounts.extend(accounts.clone()),
            Some(table) => {
                genesis.account_table = Some(AccountTableId { digest: Digest::hash_bulk(table) })
            }
        });
        let TestChain { context, genesis, .. } = &fixture.chain;
        fixture.ledger =
            Ledger::from_genesis(Arc::clone(context), genesis, table.as_deref()).unwrap();
        if is_upgraded {
            fixture.rules_version = RulesVersion::V1;
            assert_eq!(fixture.commit_operation(0, TRANSFER).result, Applied);
            fixture.rules_version = RulesVersion::V2;
        }
        assert_eq!(fixture.commit_operation(0, TRANSFER).result, InvalidPublicKey);
    }
}
