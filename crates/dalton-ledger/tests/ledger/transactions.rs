//! Drop rules, transfers, registration and queries.

use dalton_ledger::{HISTORY_BLOCKS, HeightUnavailable};
use dalton_types::TransactionResult::*;
use dalton_types::testing::INITIAL_BALANCE_CENTS;
use dalton_types::*;

use crate::fixture::*;

#[test]
fn expiry_must_be_after_the_block_time_and_at_most_the_limit_after_it() {
    let mut fixture = Fixture::new();
    let time_ms = fixture.get_time_after(150);
    let transactions = [0, 1, MAX_EXPIRY_MS, MAX_EXPIRY_MS + 1, u64::MAX].map(|lifetime_ms| {
        fixture.create_transaction(get_key(1), time_ms.add_ms(lifetime_ms), create_transfer(2, 1))
    });
    let results = fixture.commit_transactions(time_ms, &transactions);
    assert_eq!(results, [None, Some(Applied), Some(Applied), None, None]);
    let position = fixture.ledger.find_position(&transactions[2].get_id());
    assert_eq!(position, Some((Height(1), 1)));
}

#[test]
fn dropped_copy_does_not_make_a_later_copy_a_duplicate() {
    let mut fixture = Fixture::new();
    let expiry_ms = fixture.get_time_after(1000);
    let transfer = fixture.create_transaction(get_key(9), expiry_ms, create_transfer(0, 0));
    let register = create_registration(9, Roles::default());
    let registration = fixture.create_transaction(get_key(0), expiry_ms, register);
    assert_eq!(fixture.ledger.check_sender(&transfer), Err(Refusal::UnknownSender));

    let block = [transfer.clone(), registration, transfer.clone(), transfer.clone()];
    let results = fixture.commit_transactions(fixture.get_time_after(1), &block);
    assert_eq!(results, [None, Some(Applied), Some(Applied), None]);
    assert_eq!(fixture.ledger.check_sender(&transfer), Ok(()));
}

#[test]
fn replay_is_dropped_in_every_millisecond_and_the_id_is_freed_after_its_expiry() {
    let mut fixture = Fixture::new();
    let expiry_ms = fixture.get_time_after(1100);
    let block = [fixture.create_transaction(get_key(1), expiry_ms, create_transfer(2, 1))];
    assert_eq!(fixture.commit_transactions(fixture.get_time_after(1), &block), [Some(Applied)]);
    while fixture.ledger.get_time_ms() < expiry_ms.add_ms(512) {
        assert_eq!(fixture.commit_transactions(fixture.get_time_after(1), &block), [None]);
    }
    assert_eq!(fixture.ledger.find_position(&block[0].get_id()), None);
}

#[test]
fn ids_with_one_expiry_keep_their_positions_while_their_table_grows() {
    let mut fixture = Fixture::new();
    let (sender, expiry_ms) = (get_key(1), fixture.get_time_after(MAX_EXPIRY_MS));
    let transfer = create_transfer(2, 1);
    let mut create = |_| fixture.create_transaction(sender, expiry_ms, transfer.clone());
    let transactions: Vec<_> = (0..30_000).map(&mut create).collect();
    for end in (1000..=transactions.len()).step_by(1000) {
        let results = fixture.commit_transactions(fixture.get_time_after(1), &transactions[..end]);
        assert_eq!(results.iter().flatten().count(), 1000);
    }
    for (transaction, rank) in transactions.iter().zip(0_u32..) {
        let expected = (Height(u64::from(rank) / 1000 + 1), rank % 1000);
        assert_eq!(fixture.ledger.find_position(&transaction.get_id()), Some(expected));
    }
}

#[test]
fn failed_transfer_has_a_position_and_no_effect() {
    let mut fixture = Fixture::new();
    for (recipient, amount_cents, expected) in [
        (9, 1, UnknownRecipient),
        (2, INITIAL_BALANCE_CENTS + 1, InsufficientFunds),
        (1, u64::MAX, InsufficientFunds),
        (1, INITIAL_BALANCE_CENTS, Applied),
    ] {
        let entry = fixture.commit_operation(1, create_transfer(recipient, amount_cents));
        assert_eq!(entry.result, expected);
        assert!(fixture.ledger.find_position(&entry.id).is_some());
        assert_eq!(fixture.get_account(1).unwrap().balance_cents, INITIAL_BALANCE_CENTS);
    }
}

#[test]
fn only_an_operator_registers_and_only_a_new_key_of_large_order() {
    let mut fixture = Fixture::new();
    let roles = Roles { auctioneer: true, ..Roles::NONE };
    let small_order = Operation::RegisterAccount { public_key: PublicKey::ZERO, roles };
    for (sender, operation, expected) in [
        (1, create_registration(9, roles), MissingRole),
        (0, small_order, InvalidPublicKey),
        (0, create_registration(9, roles), Applied),
        (0, create_registration(9, Roles::default()), AccountExists),
    ] {
        assert_eq!(fixture.commit_operation(sender, operation).result, expected);
    }
    assert_eq!(fixture.get_account(9), Some(Account { balance_cents: 0, roles }));
}

#[test]
fn query_outside_of_the_history_names_the_available_heights() {
    let mut fixture = Fixture::new();
    for _ in 0..HISTORY_BLOCKS + 5 {
        fixture.commit_operation(1, create_transfer(2, 1));
    }
    let (oldest, newest) = (Height(5), fixture.ledger.get_height());
    let account = fixture.ledger.get_account_at(&get_key(1), oldest).unwrap().unwrap();
    assert_eq!(account.balance_cents, INITIAL_BALANCE_CENTS - 5);
    for height in [Height(4), newest.add_blocks(1), Height(u64::MAX)] {
        let expected = HeightUnavailable { height, oldest, newest };
        assert_eq!(fixture.ledger.get_account_at(&get_key(1), height), Err(expected));
        assert_eq!(fixture.ledger.get_auction_at(&AuctionId::ZERO, height), Err(expected));
    }
}

#[test]
fn state_changes_hash_distinguishes_different_changes() {
    let mut fixture = Fixture::new();
    let (time_ms, later_ms) = (fixture.get_time_after(1), fixture.get_time_after(5000));
    let operations = [
        create_transfer(1, 0),
        create_transfer(1, 1),
        create_transfer(1, 2),
        create_transfer(2, 1),
        create_registration(8, Roles::default()),
        create_registration(9, Roles::default()),
        Operation::AnnounceAuction { open_ms: time_ms, cutoff_ms: later_ms },
    ];
    let hashes = operations.map(|operation| {
        let transaction = fixture.create_transaction(get_key(0), later_ms, operation);
        let block = fixture.create_child(time_ms, &[transaction]);
        block.execute_on(&fixture.ledger, &[]).0.state_changes_hash
    });
    assert_eq!(std::collections::HashSet::from(hashes).len(), hashes.len());
}
