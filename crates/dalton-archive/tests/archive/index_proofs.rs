//! A store's writer cannot hide a transaction from lookups that require index proofs.

use dalton_archive::testing::{
    append_blocks, forge_first_window, forge_index, remove_index_entries,
};
use dalton_archive::*;
use dalton_client::protocol::CommittedTransaction;
use dalton_types::testing::GENESIS_TIME_MS;
use dalton_types::*;
use futures_util::TryStreamExt;

use crate::support::*;

const SIGNER_INDEX: usize = 0;

/// Three windows of three blocks each.
struct Fixture {
    history: History,
    store: TestStore,
}

impl Fixture {
    /// The account with `confirmer_index` confirms the roots.
    async fn create(confirmer_index: Option<usize>) -> Self {
        let mut fixture = Self { history: History::new(), store: TestStore::new() };
        (0..10).for_each(|index| fixture.history.add_transfers(61_000 + index * 10_000, 2));
        let (store, context) = (fixture.store.store.clone(), fixture.history.get_context());
        Archive::open_or_create(store, context, WINDOW_MS).await.unwrap();
        let (archive, history) = (fixture.open_archive().await, &mut fixture.history);
        append_blocks(&archive, &history.blocks).await.unwrap();
        let Some(confirmer_index) = confirmer_index else { return fixture };

        let operation = Operation::ConfirmArchiveIndexes {
            store_id: StoreId::ZERO,
            height: Height(9),
            ranges: Vec::new(),
            index_roots: archive.list_unconfirmed_roots(),
        };
        let expiry_ms = GENESIS_TIME_MS.add_ms(170_000);
        let transaction =
            history.builder.chain.sign_operation(confirmer_index, expiry_ms, operation);
        history.add_block(160_000, std::slice::from_ref(&transaction));
        let certificate = archive.create_certificate(&history.blocks.pop().unwrap(), 0).unwrap();
        archive
            .store_index_proofs(CommittedTransaction { certificate, transaction })
            .await
            .unwrap();
        assert_eq!(archive.list_unconfirmed_roots(), []);
        fixture
    }

    async fn open_archive(&self) -> Archive {
        let signer = self.history.builder.chain.account_keys[SIGNER_INDEX].get_public_key();
        self.history.open_archive(&self.store).await.require_index_proofs(signer)
    }

    /// Returns the transaction of a block that expires at once, so that no later window is searched.
    fn get_transaction(&self, block_index: usize) -> &Transaction {
        let transactions = self.history.blocks[block_index].iter_positioned_transactions();
        transactions.min_by_key(|transaction| transaction.get_body().expiry_ms).unwrap()
    }

    /// Returns whether the lookup by id, and the one by account, each deny a block's transaction.
    async fn list_denials(&self, archive: &Archive, block_index: usize) -> [bool; 2] {
        let transaction = self.get_transaction(block_index);
        let lookup = ignore_damage(archive.find_transaction(transaction.get_id()).await).unwrap();
        let time_ms = self.history.blocks[block_index].record.header.time_ms;
        let period = time_ms..archive.limit_to_proven_end(time_ms.add_ms(1)).await.unwrap();
        let blocks = archive.stream_account_blocks(transaction.get_body().sender, period.clone());
        let first_block = ignore_damage(blocks.unwrap().try_next().await).unwrap();
        [
            matches!(lookup, Some(TransactionLookup::Absent)),
            !period.is_empty() && matches!(first_block, Some(None)),
        ]
    }

    async fn delete_objects(&self, prefix: &str, retained_count: usize) {
        for path in &self.store.list_paths(prefix).await[retained_count..] {
            self.store.set_object(path, None).await;
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Omission {
    Entries,
    FirstBlock,
    LastBlock,
    FirstWindow,
    LastBlockOfArchive,
}

#[tokio::test]
async fn a_forged_index_or_root_hides_no_transaction() {
    use Omission::*;
    for omission in [Entries, FirstBlock, LastBlock, FirstWindow, LastBlockOfArchive] {
        for confirmer_index in [None, Some(SIGNER_INDEX)] {
            let fixture = Fixture::create(confirmer_index).await;
            let (writer, blocks) = (fixture.open_archive().await, &fixture.history.blocks);
            let second_window = writer.list_all_windows().start + 1;
            let keep_blocks = |indexes: std::ops::Range<usize>| {
                forge_index(&writer, &blocks[indexes.start - 1].record.header, &blocks[indexes])
            };
            let (hidden_index, result) = match omission {
                Entries => (4, remove_index_entries(&writer, second_window).await),
                FirstBlock => (3, keep_blocks(4..6).await),
                LastBlock => (5, keep_blocks(3..5).await),
                FirstWindow => (1, forge_first_window(&writer, second_window).await),
                LastBlockOfArchive => {
                    fixture.store.set_object(&"root".into(), None).await;
                    (8, keep_blocks(6..8).await)
                }
            };
            result.unwrap();
            let unproven = fixture.history.open_archive(&fixture.store).await;
            let denials = fixture.list_denials(&unproven, hidden_index).await;
            assert_eq!(denials, [true; 2], "{omission:?} hides nothing even without proofs");
            let denials = fixture.list_denials(&fixture.open_archive().await, hidden_index).await;
            assert_eq!(denials, [false; 2], "{omission:?}, confirmer_index={confirmer_index:?}");

            let source_store = TestStore::new();
            let source = fixture.history.write_archive(&source_store.store, WINDOW_MS).await;
            let (summary, errors) = run_scrub(&unproven, vec![source.unwrap()]).await;
            assert_eq!(summary.damaged_count, 0, "{omission:?}: {errors:?}");
            // Only the ledger shows that a store is truncated.
            if !matches!(omission, LastBlockOfArchive) {
                fixture.history.assert_complete(&fixture.store).await;
            }
        }
    }
}

/// Without segments no index can be rebuilt, so only a proof permits an answer.
#[tokio::test]
async fn only_the_signers_confirmation_proves_an_index_and_a_repair_keeps_its_root() {
    for confirmer_index in [SIGNER_INDEX, SIGNER_INDEX + 1] {
        let fixture = Fixture::create(Some(confirmer_index)).await;
        fixture.delete_objects("indexes", 1).await;
        let archive = fixture.open_archive().await;
        assert_eq!(run_scrub(&archive, vec![archive.clone()]).await.0.repaired_count, 2);
        fixture.delete_objects("segments", 0).await;

        let archive = fixture.open_archive().await;
        let period = Timestamp(0)..archive.limit_to_proven_end(Timestamp(u64::MAX)).await.unwrap();
        assert_eq!(period.end == archive.get_end().end_ms, confirmer_index == SIGNER_INDEX);
        let mut blocks = archive.stream_account_blocks(PublicKey([7; 32]), period).unwrap();
        assert_eq!(blocks.try_next().await.is_ok(), confirmer_index == SIGNER_INDEX);
    }
}

#[tokio::test]
async fn windows_without_a_proof_are_rebuilt_for_the_next_confirmation() {
    for (confirmer_index, expected_count) in [(None, 2), (Some(SIGNER_INDEX), 0)] {
        let fixture = Fixture::create(confirmer_index).await;
        let (archive, mut number) = (fixture.open_archive().await, 0);
        while number + 1 < archive.list_all_windows().end {
            number = archive.prove_old_windows(number).await.unwrap();
        }
        assert_eq!(archive.list_unconfirmed_roots().len(), expected_count);
    }
}

#[tokio::test]
async fn a_proof_reveals_the_loss_of_the_last_windows_and_the_root() {
    let (fixture, source_store) = (Fixture::create(Some(SIGNER_INDEX)).await, TestStore::new());
    fixture.delete_objects("indexes", 1).await;
    fixture.delete_objects("segments", 1).await;
    fixture.store.set_object(&"root".into(), None).await;
    let archive = fixture.history.open_archive(&fixture.store).await;
    archive.repair_metadata().await.unwrap();
    let (_, errors) = run_scrub(&archive, Vec::new()).await;
    assert_eq!(errors.len(), 2, "{errors:?}");

    let source = fixture.history.write_archive(&source_store.store, WINDOW_MS).await.unwrap();
    run_scrub(&archive, vec![source]).await;
    fixture.history.assert_complete(&fixture.store).await;
}
