//! The intact blocks of windows that no copy can complete.

use dalton_archive::*;
use dalton_types::{Height, HeightRange, Operation, Signer};
use futures_util::{StreamExt, TryStreamExt};

use crate::support::*;

/// Returns three windows with the heights 1 to 5, 6 to 10 and 11 to 15.
fn create_history() -> History {
    let mut history = History::new();
    (0..16).for_each(|index| history.add_transfers(WINDOW_MS + 1000 + index * WINDOW_MS / 5, 1));
    history
}

async fn corrupt_block(store: &TestStore, height: usize) {
    let path = &store.list_paths("segments").await[(height - 1) / 5];
    let mut bytes = store.read_object(path).await.to_vec();
    let is_frame_start = |&offset: &usize| bytes[offset..].starts_with(b"\x28\xb5\x2f\xfd");
    let offset = (0..bytes.len()).filter(is_frame_start).nth((height - 1) % 5).unwrap();
    bytes[offset + 100] ^= 1;
    store.set_object(path, Some(bytes.into())).await;
}

/// Returns a store that has only the blocks of `source`, which must have lost one.
async fn refill_new_store(history: &History, source: Archive) -> (Archive, TestStore) {
    let store = TestStore::new();
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    for prefix in ["segments", "indexes", "heights"] {
        for path in store.list_paths(prefix).await {
            store.set_object(&path, None).await;
        }
    }
    assert!(run_scrub(&archive, vec![source]).await.0.damaged_count > 0);
    (archive, store)
}

/// Asserts that each kind of lookup serves all blocks except `lost_heights`.
async fn assert_only_lost(history: &History, store: &TestStore, lost_heights: &[u64]) {
    let archive = history.open_archive(store).await;
    assert_eq!(history.count_failed_lookups(&archive).await, lost_heights.len());
    for block in history.get_archived_blocks() {
        let (height, time_ms) = (block.record.header.height, block.record.header.time_ms);
        let is_intact = !lost_heights.contains(&height.0);
        assert_eq!(archive.read_block(height).await.is_ok(), is_intact, "{height}");
        let range = HeightRange { first_height: height, last_height: Height(15) };
        let last_height = RangeCheck::new(archive.clone()).verify_prefix(range).await.unwrap();
        assert_eq!(last_height.is_some(), is_intact, "{height}");
        let verified_heights = height.0..=last_height.unwrap_or_default().0;
        assert!(!lost_heights.iter().any(|lost| verified_heights.contains(lost)), "{height}");
        match archive.find_height_at_time(time_ms).await {
            Ok(found) => assert_eq!(found, height),
            Err(error) => assert!(error.is_damage() && !is_intact, "{height}: {error}"),
        }

        // A stream never skips a lost block.
        let mut next_height = height;
        if let Ok(mut blocks) = archive.stream_blocks(height).await {
            while let Some(Ok(block)) = blocks.next().await {
                assert_eq!(block.record.header.height, next_height);
                next_height = next_height.add_blocks(1);
            }
        }
        assert_eq!(next_height > height, is_intact, "{height}");

        let transaction = block.iter_positioned_transactions().next().unwrap();
        let account = transaction.list_accounts(block.body.entries[0].result)[0].unwrap();
        let count_blocks = async |end_ms| {
            let blocks = archive.stream_account_blocks(account, time_ms..end_ms).unwrap();
            blocks.try_collect::<Vec<_>>().await.ok().map(|blocks| blocks.len())
        };
        assert_eq!(count_blocks(time_ms.add_ms(1)).await, is_intact.then_some(1), "{height}");
        if lost_heights.iter().any(|&lost_height| lost_height >= height.0) {
            assert_eq!(count_blocks(archive.get_end().end_ms).await, None, "{height}");
        }
    }
}

#[tokio::test]
async fn a_range_check_reads_a_large_segment_in_growing_prefixes() {
    let (mut history, store) = (History::new(), TestStore::new());
    // Each block has 0.6 MB of incompressible memos.
    for offset_ms in (0..26).map(|index| WINDOW_MS + 1000 + 100 * index) {
        let chain = &history.builder.chain;
        let expiry_ms = dalton_types::testing::GENESIS_TIME_MS.add_ms(offset_ms + 1000);
        let sign_transfer = |_| {
            let (recipient, mut memo) = (chain.account_keys[0].get_public_key(), vec![0; 4000]);
            rand::fill(&mut memo[..]);
            chain.sign_operation(
                1,
                expiry_ms,
                Operation::Transfer { recipient, amount_cents: 1, memo },
            )
        };
        history.add_block(offset_ms, &(0..150).map(sign_transfer).collect::<Vec<_>>());
    }
    history.add_transfers(3 * WINDOW_MS, 1);
    let mut check = RangeCheck::new(history.write_archive(&store.store, WINDOW_MS).await.unwrap());
    assert_eq!(store.list_paths("segments").await.len(), 1);
    for (first, expected_last) in [(1, 2), (3, 6), (7, 14), (15, 26)] {
        let range = HeightRange { first_height: Height(first), last_height: Height(26) };
        assert_eq!(check.verify_prefix(range).await.unwrap(), Some(Height(expected_last)));
    }
}

#[tokio::test]
async fn a_failed_repair_hides_no_intact_block() {
    let (history, store) = (create_history(), TestStore::new());
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    corrupt_block(&store, 7).await;
    corrupt_block(&store, 9).await;
    assert!(run_scrub(&archive, vec![archive.clone()]).await.0.damaged_count > 0);
    assert_eq!(history.count_failed_lookups(&archive).await, 2);

    store.set_object(&store.list_paths("indexes").await[1], None).await;
    assert!(run_scrub(&archive, vec![archive.clone()]).await.0.damaged_count > 0);
    assert_only_lost(&history, &store, &[7, 9]).await;
}

#[tokio::test]
async fn a_loss_does_not_grow_when_each_store_is_refilled_from_the_previous_one() {
    let history = create_history();
    for lost_heights in [&[6, 7, 8, 9, 10][..], &[6], &[7, 9], &[10], &[1, 14]] {
        let mut source_store = TestStore::new();
        let mut source = history.write_archive(&source_store.store, WINDOW_MS).await.unwrap();
        for &height in lost_heights {
            corrupt_block(&source_store, height as usize).await;
        }
        for _ in 0..3 {
            let (archive, store) = refill_new_store(&history, source).await;
            assert_only_lost(&history, &store, lost_heights).await;
            (source, source_store) = (archive, store);
        }

        let backup_store = TestStore::new();
        let backup = history.write_archive(&backup_store.store, WINDOW_MS).await.unwrap();
        run_scrub(&source, vec![backup]).await;
        history.assert_complete(&source_store).await;
    }
}

#[tokio::test]
async fn a_refill_completes_the_window_before_a_lost_first_block() {
    let (history, source_store) = (create_history(), TestStore::new());
    let source = history.write_archive(&source_store.store, WINDOW_MS).await.unwrap();
    corrupt_block(&source_store, 6).await;
    let account = history.builder.chain.account_keys[1].get_public_key();
    let number = source.list_all_windows().start;
    let count_statement_blocks = async |archive: &Archive| -> Result<usize> {
        let period = archive.get_window_start(number)..archive.get_window_start(number + 1);
        Ok(archive.stream_account_blocks(account, period)?.try_collect::<Vec<_>>().await?.len())
    };
    assert_eq!(count_statement_blocks(&source).await.unwrap(), 2);

    let (archive, _store) = refill_new_store(&history, source).await;
    let block_count = count_statement_blocks(&archive).await;
    assert_eq!(block_count.expect("the refilled store has no statement for an intact window"), 2);
}

#[tokio::test]
async fn verification_names_a_damaged_or_deleted_fragment_and_its_segment() {
    let (history, source_store) = (create_history(), TestStore::new());
    let source = history.write_archive(&source_store.store, WINDOW_MS).await.unwrap();
    corrupt_block(&source_store, 10).await;
    let (archive, store) = refill_new_store(&history, source).await;
    archive.read_block(Height(6)).await.unwrap();
    let (mut inventory, number) =
        (Inventory::new(archive.clone()), archive.list_all_windows().start + 1);
    let is_in_window =
        |path: &object_store::path::Path| path.as_ref().contains(&format!("{number:012}"));
    for prefix in ["fragments", "repaired-segments"] {
        let path = &store.list_paths(prefix).await.into_iter().find(is_in_window).unwrap();
        let original = store.read_object(path).await;
        for content in [Some("damaged".into()), None] {
            inventory.verify_fragments(number).await.unwrap();
            assert!(
                inventory.list_unverified_fragment_windows(&[number]).await.unwrap().is_empty()
            );
            store.set_object(path, content).await;
            assert!(archive.read_block(Height(6)).await.unwrap_err().is_damage());
            assert_eq!(
                inventory.list_unverified_fragment_windows(&[number]).await.unwrap(),
                [number]
            );
            assert!(inventory.verify_fragments(number).await.unwrap_err().is_damage());

            let errors = run_scrub(&archive, Vec::new()).await.1;
            assert!(
                errors.concat().contains(path.as_ref()),
                "the scrub does not name the damaged object {path}: {errors:?}"
            );
            store.set_object(path, Some(original.clone())).await;
        }
    }
}

#[tokio::test]
async fn a_stream_continues_from_a_fragment_into_the_next_window() {
    let (history, source_store) = (create_history(), TestStore::new());
    let source = history.write_archive(&source_store.store, WINDOW_MS).await.unwrap();
    corrupt_block(&source_store, 7).await;
    let (archive, _store) = refill_new_store(&history, source).await;
    let blocks = archive.stream_blocks(Height(8)).await.unwrap();
    assert_eq!(blocks.try_collect::<Vec<_>>().await.unwrap().len(), 8);
    let time_ms = history.blocks[9].record.header.time_ms.add_ms(1);
    assert_eq!(archive.find_height_at_time(time_ms).await.unwrap(), Height(11));
}
