use dalton_archive::testing::append_blocks;
use dalton_archive::*;
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::*;
use futures_util::TryStreamExt;

use crate::support::*;

async fn collect_heights(blocks: BlockStream) -> Vec<Height> {
    blocks.map_ok(|block| block.record.header.height).try_collect().await.unwrap()
}

#[tokio::test]
async fn blocks_are_found_by_id_height_and_time_across_an_outage() {
    let (history, store) = (History::with_outage(), TestStore::new());
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    history.assert_complete(&store).await;
    let mut parent_time_ms = Timestamp(0);
    for expected in history.get_archived_blocks() {
        let BlockHeader { height, time_ms, .. } = expected.record.header;
        assert_eq!(archive.read_block(height).await.unwrap().batches, expected.batches);
        let midpoint_ms = Timestamp(parent_time_ms.0.midpoint(time_ms.0));
        for query_ms in [parent_time_ms.add_ms(1), midpoint_ms, time_ms] {
            assert_eq!(archive.find_height_at_time(query_ms).await.unwrap(), height);
        }
        parent_time_ms = time_ms;
    }
    let heights = collect_heights(archive.stream_blocks(Height(5)).await.unwrap()).await;
    assert_eq!(heights, [5, 6, 7, 8].map(Height));
    let late_time = archive.find_height_at_time(parent_time_ms.add_ms(1)).await;
    assert!(matches!(late_time, Err(ArchiveError::NotArchived { .. })));
    assert!(matches!(archive.read_block(Height(9)).await, Err(ArchiveError::NotArchived { .. })));
}

#[tokio::test]
async fn absence_is_final_only_if_the_archive_reaches_the_expiry() {
    let (history, store) = (History::with_outage(), TestStore::new());
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    let end_ms = archive.get_end().end_ms;
    assert_eq!(end_ms, GENESIS_TIME_MS.add_ms(480_000));
    let find_id = |expiry_ms| archive.find_transaction(TransactionId::new(expiry_ms, Digest::ZERO));
    for expiry_ms in [Timestamp(0), GENESIS_TIME_MS.add_ms(170_000), end_ms] {
        assert!(matches!(find_id(expiry_ms).await, Ok(TransactionLookup::Absent)));
    }
    for expiry_ms in [end_ms.add_ms(1), Timestamp(u64::MAX)] {
        assert!(matches!(find_id(expiry_ms).await, Ok(TransactionLookup::NotArchived { .. })));
    }
    // An equal fingerprint is not an equal id.
    let mut id = history.blocks[0].body.entries[0].id;
    id.0[39] ^= 1;
    assert!(matches!(archive.find_transaction(id).await, Ok(TransactionLookup::Absent)));
}

#[tokio::test]
async fn a_lookup_in_large_windows_takes_at_most_five_reads() {
    let (mut history, store) = (History::new(), TestStore::new());
    for offset_ms in [100_000, 130_000] {
        history.add_transfers(offset_ms, 33_000);
    }
    history.add_transfers(400_000, 0);
    let archive = history.write_archive(&store.store, DEFAULT_WINDOW_MS).await.unwrap();
    let mut max_read_count = 0;
    for entry in history.blocks.iter().flat_map(|block| block.body.entries.iter().step_by(2000)) {
        let earlier_count = store.store.get_read_count();
        let lookup = archive.find_transaction(entry.id).await.unwrap();
        let TransactionLookup::Found { block, index } = lookup else { panic!("{lookup:?}") };
        assert_eq!(block.body.entries[index as usize], *entry);
        max_read_count = max_read_count.max(store.store.get_read_count() - earlier_count);
    }
    assert!((3..=5).contains(&max_read_count), "{max_read_count}");

    // The last bucket is outside of the first read of its index.
    let path = &store.list_paths("indexes").await[0];
    store.set_object(path, Some(store.read_object(path).await.slice(..100_000))).await;
    let id = TransactionId::new(GENESIS_TIME_MS.add_ms(110_000), Digest([0xff; 32]));
    assert!(archive.find_transaction(id).await.unwrap_err().is_damage());
}

#[tokio::test]
async fn heights_and_snapshots_are_found_in_a_long_chain() {
    let (mut history, store) = (History::new(), TestStore::new());
    (1..=1200).for_each(|height| history.add_transfers(height * 150, 0));
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    for height in [1, 199, 200, 512, 513, 1024, 1025, 1199].map(Height) {
        assert_eq!(archive.read_block(height).await.unwrap().record.header.height, height);
    }
    assert_eq!(archive.find_snapshot(Height(u64::MAX)).await.unwrap(), None);
    for index in [0, 10, 140] {
        let (id, bytes) = history.snapshots[index].clone();
        assert!(archive.store_snapshot(id, bytes.slice(1..)).await.is_err());
        archive.store_snapshot(id, bytes).await.unwrap();
    }
    // No archived header carries the id of the third snapshot.
    for (max_height, expected) in [(7, None), (87, Some(8)), (u64::MAX, Some(88))] {
        assert_eq!(archive.find_snapshot(Height(max_height)).await.unwrap(), expected.map(Height));
    }
    let snapshot = archive.read_snapshot(Height(88)).await.unwrap();
    assert_eq!((snapshot.certified_header.header.snapshot, snapshot.bytes), history.snapshots[10]);

    let (source_store, paths) = (TestStore::new(), store.list_paths("snapshots").await);
    let source = history.write_archive(&source_store.store, WINDOW_MS).await.unwrap();
    source.store_snapshot(history.snapshots[0].0, history.snapshots[0].1.clone()).await.unwrap();
    store.set_object(&paths[0], Some(store.read_object(&paths[1]).await)).await;
    for expected_error in ["certified digest", "is missing"] {
        assert!(run_scrub(&archive, Vec::new()).await.1[0].contains(expected_error));
        let (summary, errors) = run_scrub(&archive, vec![source.clone()]).await;
        assert_eq!((summary.repaired_count, summary.snapshot_count, errors.len()), (1, 2, 0));
        store.set_object(&paths[0], None).await;
    }
}

#[tokio::test]
async fn a_table_that_exceeds_the_first_read_is_read_whole() {
    let (mut history, store) = (History::new(), TestStore::new());
    (1..=8500).for_each(|height| history.add_transfers(height * 3, usize::from(height == 8500)));
    history.add_transfers(WINDOW_MS, 0);
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    let earlier_count = store.store.get_read_count();
    assert_eq!(history.count_failed_lookups(&archive).await, 0);
    assert_eq!(store.store.get_read_count() - earlier_count, 4);
}

#[tokio::test]
async fn a_large_snapshot_and_several_segments_are_stored_whole() {
    let (mut history, store) = (History::new(), TestStore::new());
    let create_bytes = |size_bytes| {
        let mut bytes = vec![0; size_bytes];
        rand::fill(&mut bytes[..]);
        bytes
    };
    for offset_ms in [1000, 2000, 3000] {
        let chain = &history.builder.chain;
        let sign_transfer = |_| {
            let (recipient, memo) = (PublicKey::ZERO, create_bytes(MAX_MEMO_BYTES));
            let operation = Operation::Transfer { recipient, amount_cents: 1, memo };
            chain.sign_operation(0, GENESIS_TIME_MS.add_ms(5000), operation)
        };
        history.add_block(offset_ms, &(0..4200).map(sign_transfer).collect::<Vec<_>>());
    }
    history.add_transfers(WINDOW_MS, 0);
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    assert_eq!(store.list_paths("segments").await.len(), 2);
    assert_eq!(verify_first_window(&archive).await.unwrap(), Height(3));
    assert!(archive.read_block(Height(3)).await.unwrap().batches == history.blocks[2].batches);

    let bytes = create_bytes(25 << 20);
    let digests: Vec<_> = bytes.chunks(SNAPSHOT_CHUNK_BYTES).map(Digest::hash_bulk).collect();
    let id = SnapshotId { height: Height(8), digest: SnapshotId::compute_digest(&digests) };
    archive.store_snapshot(id, bytes.clone().into()).await.unwrap();
    let frame = store.read_object(&store.list_paths("snapshots").await[0]).await;
    assert!(zstd::decode_all(&frame[..]).unwrap() == bytes);
}

#[tokio::test]
async fn a_statement_holds_exactly_the_transactions_of_its_account_and_period() {
    let (history, store) = (History::with_outage(), TestStore::new());
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    let [start_ms, end_ms] = [3, 7].map(|index| history.blocks[index].record.header.time_ms);
    for (index, key) in history.builder.chain.account_keys.iter().enumerate() {
        let account = key.get_public_key();
        // Account 0 receives every transfer.
        let expected: Vec<_> = (history.blocks[3..7].iter())
            .flat_map(|block| block.iter_positioned_transactions())
            .filter(|transaction| index == 0 || transaction.get_body().sender == account)
            .collect();
        let blocks = archive.stream_account_blocks(account, start_ms..end_ms).unwrap();
        let blocks: Vec<_> = blocks.try_collect().await.unwrap();
        let is_listed = |transaction: &&Transaction| {
            transaction.list_accounts(TransactionResult::Applied).contains(&Some(account))
        };
        let found = blocks.iter().flat_map(|block| block.iter_positioned_transactions());
        assert_eq!(found.filter(is_listed).collect::<Vec<_>>(), expected);
        assert!(!expected.is_empty());
    }
    let period = start_ms..archive.get_end().end_ms.add_ms(1);
    assert!(archive.stream_account_blocks(PublicKey::ZERO, period).is_err());
}

/// Also returns the events of block 2, which finishes an auction.
async fn write_auction_archive(store: &TestStore) -> (Archive, Vec<LedgerEvent>) {
    let chain = TestChain::new(&[1; 4], 1);
    let mut auction = create_auction();
    (auction.summary.id, auction.summary.auctioneer) = (AuctionId([7; 32]), PublicKey([9; 32]));
    let events = vec![LedgerEvent::AuctionFinished { auction: Box::new(auction) }];
    let mut blocks: Vec<std::sync::Arc<CommittedBlock>> = Vec::new();
    for events in [Vec::new(), events.clone(), Vec::new()] {
        let parent =
            blocks.last().map_or(&chain.context.genesis_header, |last| &last.record.header);
        blocks.push(chain.commit_block_with_events(parent, Vec::new(), events).into());
    }
    let archive = Archive::open_or_create(store.store.clone(), chain.context, 100).await.unwrap();
    append_blocks(&archive, &blocks).await.unwrap();
    (archive, events)
}

#[tokio::test]
async fn events_are_found_by_auction_and_by_account() {
    let store = TestStore::new();
    let (archive, events) = write_auction_archive(&store).await;
    let height = archive.find_auction_end(AuctionId([7; 32])).await.unwrap();
    assert_eq!(archive.read_block(height).await.unwrap().record.get_events(), events);
    let period = Timestamp(0)..archive.get_end().end_ms;
    let statement = archive.stream_account_blocks(PublicKey([9; 32]), period).unwrap();
    assert_eq!(collect_heights(statement).await, [Height(2)]);
    assert_eq!(events[0].list_accounts(), [Some(PublicKey([9; 32])), None]);

    let mut inventory = Inventory::new(archive.clone());
    assert!(!has_damage(&archive, &mut inventory).await);
    store.set_object(&store.list_paths("auctions").await[0], None).await;
    assert!(has_damage(&archive, &mut inventory).await);
    assert!(run_scrub(&archive, Vec::new()).await.1[0].contains("auctions/07"));
}

#[tokio::test]
async fn verification_names_the_auction_pointer_of_a_damaged_block() {
    let store = TestStore::new();
    let (archive, _) = write_auction_archive(&store).await;
    let pointer_path = &store.list_paths("auctions").await[0];
    for path in store.list_paths("segments").await.iter().chain([pointer_path]) {
        store.set_object(path, Some("damaged".into())).await;
    }
    let errors = run_scrub(&archive, Vec::new()).await.1;
    assert!(
        errors.concat().contains(pointer_path.as_ref()),
        "the scrub does not name the damaged pointer {pointer_path}: {errors:?}"
    );
}

/// Zero bytes decode as the first variant of each field.
fn create_auction() -> SealedAuction {
    borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap()
}
