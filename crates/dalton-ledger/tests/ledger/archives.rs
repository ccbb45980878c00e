//! Registering archives, and their confirmations.

use dalton_ledger::Ledger;
use dalton_types::ConfigurationChange::{RemoveArchive, SetArchive};
use dalton_types::TransactionResult::*;
use dalton_types::*;

use crate::fixture::{Fixture, SNAPSHOT_INTERVAL_BLOCKS, get_key};

/// Archives are numbered from here, so that none has an account.
const FIRST_KEY_INDEX: usize = 100;

fn create_registration(archive: usize, address: &str) -> ConfigurationChange {
    SetArchive { public_key: get_key(FIRST_KEY_INDEX + archive), address: address.to_owned() }
}

fn create_removal(archive: usize) -> ConfigurationChange {
    RemoveArchive { public_key: get_key(FIRST_KEY_INDEX + archive) }
}

impl Fixture {
    fn with_archives(archive_count: usize) -> Self {
        let mut fixture = Self::new();
        let changes: Vec<_> =
            (0..archive_count).map(|archive| create_registration(archive, "host:1")).collect();
        assert_eq!(fixture.commit_update(&changes), Applied);
        while !fixture.ledger.get_height().0.is_multiple_of(SNAPSHOT_INTERVAL_BLOCKS) {
            fixture.commit_transactions(fixture.get_time_after(1), &[]);
        }
        fixture
    }

    fn create_confirmation(&mut self, archive: usize, store: u8, height: u64) -> Transaction {
        let (store_id, height) = (StoreId([store; 16]), Height(height));
        let (sender, expiry_ms) = (get_key(FIRST_KEY_INDEX + archive), self.get_time_after(1000));
        self.create_transaction(sender, expiry_ms, Operation::ConfirmArchive { store_id, height })
    }

    fn commit_one(&mut self, transaction: Transaction) -> Option<TransactionResult> {
        self.commit_transactions(self.get_time_after(1), &[transaction])[0]
    }

    /// Returns the height that two stores have confirmed afterwards.
    fn commit_confirmation(&mut self, archive: usize, store: u8, height: u64) -> u64 {
        let transaction = self.create_confirmation(archive, store, height);
        assert_eq!(self.ledger.check_sender(&transaction), Ok(()));
        assert_eq!(self.commit_one(transaction), Some(Applied));
        find_archived_height(self.ledger.list_archives(), 2, self.get_time_after(0)).0
    }
}

#[test]
fn only_distinct_stores_count_and_each_with_its_lowest_confirmation() {
    let mut fixture = Fixture::with_archives(3);
    assert_eq!(fixture.commit_confirmation(0, 1, 7), 0);
    assert_eq!(fixture.commit_confirmation(1, 1, 5), 0);
    assert_eq!(fixture.commit_confirmation(2, 2, 6), 5);
    assert_eq!(fixture.commit_confirmation(1, 1, 8), 6);
    assert_eq!(fixture.commit_confirmation(0, 1, 2), 2);
    assert_eq!(fixture.commit_update(&[create_removal(0), create_registration(2, "b:2")]), Applied);
    assert_eq!(
        find_archived_height(fixture.ledger.list_archives(), 2, fixture.get_time_after(0)),
        Height(6)
    );
    assert_eq!(fixture.ledger.list_archives()[1].address, "b:2");
}

#[test]
fn a_store_counts_only_until_its_last_confirmation_expires() {
    let mut fixture = Fixture::with_archives(3);
    fixture.commit_confirmation(0, 1, 4);
    assert_eq!(fixture.commit_confirmation(2, 2, 6), 4);
    fixture.commit_transactions(fixture.get_time_after(1000), &[]);
    assert_eq!(fixture.commit_confirmation(2, 2, 7), 0);
    assert_eq!(fixture.commit_confirmation(1, 1, 8), 4);
    assert_eq!(fixture.commit_confirmation(0, 1, 8), 7);
}

#[test]
fn a_delayed_premature_or_unregistered_confirmation_has_no_effect() {
    let mut fixture = Fixture::with_archives(1);
    let delayed = fixture.create_confirmation(0, 1, 8);
    fixture.commit_transactions(fixture.get_time_after(1), &[]);
    fixture.commit_confirmation(0, 1, 3);
    assert_eq!(fixture.commit_one(delayed), Some(InvalidConfirmation));
    let premature = fixture.create_confirmation(0, 1, fixture.ledger.get_height().0 + 1);
    assert_eq!(fixture.commit_one(premature), Some(InvalidConfirmation));
    let unregistered = fixture.create_confirmation(1, 1, 5);
    assert_eq!(fixture.ledger.check_sender(&unregistered), Err(Refusal::UnknownSender));
    let operation = unregistered.get_body().operation.clone();
    assert_eq!(fixture.commit_one(unregistered), None);
    assert_eq!(fixture.commit_operation(0, operation).result, MissingRole);
    assert_eq!(
        find_archived_height(fixture.ledger.list_archives(), 1, fixture.get_time_after(0)),
        Height(3)
    );
}

#[test]
fn registration_needs_a_quorum_a_valid_entry_and_a_free_slot() {
    let mut fixture = Fixture::with_archives(MAX_ARCHIVE_COUNT);
    let update = fixture.create_update(&[create_removal(0)], &[0, 1, 2, 3]);
    assert_eq!(fixture.commit_operation(0, update).result, InvalidApprovals);
    let small_order = SetArchive { public_key: PublicKey::ZERO, address: "a:1".to_owned() };
    for changes in [
        vec![create_registration(MAX_ARCHIVE_COUNT, "a:1")],
        vec![create_registration(0, "no port")],
        vec![create_removal(0), small_order],
        vec![create_removal(0), create_removal(0)],
    ] {
        assert_eq!(fixture.commit_update(&changes), InvalidConfiguration, "{changes:?}");
    }
    assert_eq!(fixture.ledger.list_archives().len(), MAX_ARCHIVE_COUNT);
}

#[test]
fn headers_and_snapshots_cover_the_archives() {
    let mut fixture = Fixture::with_archives(2);
    let mut bytes = Vec::new();
    fixture.ledger.take_pending_snapshot().unwrap().write_to(&mut bytes).unwrap();
    let restored = Ledger::from_snapshot(fixture.chain.context.clone(), &bytes[..]).unwrap();
    assert_eq!(restored.list_archives(), fixture.ledger.list_archives());
    let [first_hash, second_hash] = [1, 2].map(|height| {
        let transactions = [fixture.create_confirmation(0, 1, height)];
        let block = fixture.create_child(fixture.get_time_after(1), &transactions);
        block.execute_on(&restored, &[]).0.state_changes_hash
    });
    assert_ne!(first_hash, second_hash);
}
