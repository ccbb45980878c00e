//! The salt of a block's hashes must depend on data that no account can read.

use dalton_sealing::testing::TestSealingKey;
use dalton_types::RulesVersion;

use crate::fixture::*;

/// Two chains differ only in their key generation, and account 1 sends the first transaction.
#[test]
fn neither_an_upgrade_nor_the_first_transaction_of_each_block_determines_the_salt() {
    for first_rules in [RulesVersion::V3, RulesVersion::CURRENT] {
        let hashes = [1, 2].map(|seed| {
            let mut fixture = Fixture::new();
            fixture.rules_version = first_rules;
            let expiry_ms = fixture.get_time_after(2);
            let mut transactions =
                vec![fixture.create_transaction(get_key(1), expiry_ms, create_transfer(2, 1))];
            for (validator, operation) in TestSealingKey::new(seed).list_operations(6) {
                let sender = fixture.chain.genesis.validators[validator].public_key;
                transactions.push(fixture.create_transaction(sender, expiry_ms, operation));
            }
            fixture.commit_transactions(fixture.get_time_after(1), &transactions);
            fixture.rules_version = RulesVersion::CURRENT;
            let empty_block = fixture.create_child(fixture.get_time_after(1), &[]);
            empty_block.commit_to(&mut fixture.ledger).state_changes_hash
        });
        assert_ne!(hashes[0], hashes[1], "after rules {first_rules:?}");
    }
}
