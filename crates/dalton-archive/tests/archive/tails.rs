//! The blocks after the archive's end, and chains that continue differently after a recovery.

use std::sync::Arc;
use std::time::Duration;

use dalton_archive::testing::append_blocks;
use dalton_archive::*;
use dalton_types::*;
use object_store::path::Path;

use crate::support::*;

/// Has one block in a committed window, and six in the open one.
fn create_history() -> History {
    let mut history = History::new();
    history.add_transfers(1000, 1);
    (0..6).for_each(|index| history.add_transfers(2 * WINDOW_MS + 1000 * index, 2));
    history
}

/// Returns a history that shares the first `block_count` blocks of `history`.
fn fork_history(history: &History, block_count: usize) -> History {
    let mut fork = History::new();
    fork.blocks = history.blocks[..block_count].to_vec();
    for block in &fork.blocks {
        fork.builder.ledger.replay_block(block).unwrap();
        fork.builder.last_header = block.record.header.clone();
    }
    fork
}

/// Stores the open window in three parts of two blocks: two segments and a tail. Returns their paths.
async fn write_open_window(history: &History, store: &TestStore) -> [Path; 3] {
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    let (mut writer, mut paths) = (ArchiveWriter::new(archive.clone()), Vec::new());
    let mut stored_bytes = 0;
    for blocks in history.blocks[1..].chunks(2) {
        for block in blocks {
            writer.append_block(block.clone()).await.unwrap();
        }
        writer.store_tail().await.unwrap();
        let tail_path = store.list_paths("tails").await.remove(0);
        let bytes = store.read_object(&tail_path).await.slice(stored_bytes..);
        stored_bytes += bytes.len();
        let number = archive.get_window_number(blocks[0].record.header.time_ms);
        let digest = Digest::hash_bulk(&bytes);
        let segment_path = format!("segments/{:09}/{number:012}/{digest}", number / 1000).into();
        paths.push(if paths.len() < 2 { segment_path } else { tail_path });
        store.set_object(paths.last().unwrap(), Some(bytes)).await;
    }
    paths.try_into().unwrap()
}

/// Returns the last height that follows the archive's end, and the errors.
async fn read_tail(history: &History, store: &TestStore) -> (u64, Vec<String>) {
    let mut tail = history.open_archive(store).await.read_tail().await.unwrap();
    let last_height = tail.get_last_header().height.0;
    for expected in &history.blocks[..last_height as usize] {
        let block = tail.read_block(expected.record.header.height).await.unwrap();
        assert_eq!(block.record.header, expected.record.header);
    }
    (last_height, tail.take_errors().iter().map(ToString::to_string).collect())
}

#[tokio::test]
async fn the_segments_of_the_open_window_are_read_with_or_without_a_tail() {
    let (history, store) = (create_history(), TestStore::new());
    let [.., tail_path] = write_open_window(&history, &store).await;
    assert_eq!(read_tail(&history, &store).await, (7, Vec::new()));
    store.set_object(&tail_path, None).await;
    assert_eq!(read_tail(&history, &store).await, (5, Vec::new()));
}

#[tokio::test]
async fn damage_after_the_end_is_named_and_repaired_only_from_a_copy_with_its_blocks() {
    let (history, source) = (create_history(), TestStore::new());
    write_open_window(&history, &source).await;
    type Damage = fn(Vec<u8>) -> Option<Vec<u8>>;
    let damages: [Damage; 5] = [
        |_| None,
        |_| Some(Vec::new()),
        |bytes| Some(vec![0; bytes.len()]),
        |bytes| Some([&[0; 64], &bytes[64..]].concat()),
        |bytes| Some(bytes[..bytes.len() - 1].to_vec()),
    ];
    for (object_index, damage_index) in (0..3).flat_map(|it| (0..5).map(move |kind| (it, kind))) {
        // Without its tail, a store equals an earlier state of itself.
        if (object_index, damage_index) == (2, 0) {
            continue;
        }
        let (store, case) = (TestStore::new(), format!("{object_index}, {damage_index}"));
        let paths = write_open_window(&history, &store).await;
        let bytes = damages[damage_index](store.read_object(&paths[object_index]).await.to_vec());
        store.set_object(&paths[object_index], bytes.map(Into::into)).await;
        let named_path = paths[object_index + usize::from(damage_index == 0)].to_string();
        let (last_height, errors) = read_tail(&history, &store).await;
        assert!(last_height < 7 && errors[0].contains(&named_path), "{case}: {errors:?}");

        let archive = history.open_archive(&store).await;
        for sources in [Vec::new(), vec![archive.clone()]] {
            let (_, errors) = run_scrub(&archive, sources).await;
            assert!(errors.len() == 1 && errors[0].contains(&named_path), "{case}: {errors:?}");
        }
        let (summary, errors) =
            run_scrub(&archive, vec![history.open_archive(&source).await]).await;
        assert_eq!((summary.repaired_count, errors), (1, Vec::new()), "{case}");
        assert_eq!(read_tail(&history, &store).await, (7, Vec::new()), "{case}");
    }
}

#[tokio::test]
async fn a_finished_window_is_repaired_from_the_open_window_of_a_copy() {
    let (mut history, source, store) = (create_history(), TestStore::new(), TestStore::new());
    write_open_window(&history, &source).await;
    history.add_transfers(3 * WINDOW_MS, 1);
    history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    store.set_object(&store.list_paths("segments").await[1], None).await;
    let (archive, sources) =
        (history.open_archive(&store).await, vec![history.open_archive(&source).await]);
    let (summary, errors) = run_scrub(&archive, sources).await;
    assert_eq!((summary.repaired_count, errors), (1, Vec::new()));
    history.assert_complete(&store).await;
}

#[tokio::test]
async fn a_repair_takes_no_block_just_below_a_recovery_from_the_open_window_of_a_copy() {
    let (mut history, source) = (create_history(), TestStore::new());
    write_open_window(&history, &source).await;
    history.add_transfers(3 * WINDOW_MS, 1);
    let (chain, last_header) = (&history.builder.chain, &history.builder.last_header);
    // The lost segment holds heights 2 to 7.
    let max_distance = MAX_APPROVED_ANCESTOR_COUNT as u64;
    for (recovery_height, expected_count) in [(7 + max_distance, 0), (8 + max_distance, 1)] {
        let configuration = Configuration { number: 1, ..chain.context.get_configuration() };
        let header = BlockHeader {
            height: Height(recovery_height),
            next_configuration_hash: configuration.get_hash(),
            ends_epoch: true,
            ..last_header.clone()
        };
        let signers = chain.context.validators.iter_indexes();
        let votes = Arc::new(chain.sign_quorum(Phase::Commit, &header, View::RECOVERY, signers));
        let block = CertifiedHeader { header, proof: CommitProof { descendants: vec![], votes } };
        let store = TestStore::new();
        let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
        archive.store_configurations(&[ConfigurationProof { block, configuration }]).await.unwrap();
        store.set_object(&store.list_paths("segments").await[1], None).await;
        let (archive, sources) =
            (history.open_archive(&store).await, vec![history.open_archive(&source).await]);
        let (summary, errors) = run_scrub(&archive, sources).await;
        assert_eq!(summary.repaired_count, expected_count, "{recovery_height}: {errors:?}");
    }
}

/// Returns a history whose open window has an update at height 3, and two stores of it.
async fn write_open_update() -> (History, TestStore, TestStore) {
    let (mut history, stores) = (History::new(), [TestStore::new(), TestStore::new()]);
    history.add_transfers(1000, 1);
    history.add_transfers(2 * WINDOW_MS, 1);
    history.add_configuration_update(2 * WINDOW_MS + 1000);
    (2..6).for_each(|index| history.add_transfers(2 * WINDOW_MS + 1000 * index, 2));
    for store in &stores {
        write_open_window(&history, store).await;
    }
    let [store, source] = stores;
    (history, store, source)
}

#[tokio::test]
async fn a_lost_proof_of_the_open_window_is_named_and_repaired() {
    let (history, store, source) = write_open_update().await;
    let path = store.list_paths("configurations").await.remove(0);
    store.set_object(&path, None).await;
    let archive = history.open_archive(&store).await;
    let (_, errors) = run_scrub(&archive, Vec::new()).await;
    assert!(errors.len() == 1 && errors[0].contains(path.as_ref()), "{errors:?}");
    let (summary, errors) = run_scrub(&archive, vec![history.open_archive(&source).await]).await;
    assert_eq!((summary.repaired_count, errors), (1, Vec::new()));
    assert_eq!(read_tail(&history, &store).await, (7, Vec::new()));
}

async fn delete_open_window(store: &TestStore) {
    let (segments, tails) = (store.list_paths("segments").await, store.list_paths("tails").await);
    for path in segments[1..].iter().chain(&tails) {
        store.set_object(path, None).await;
    }
}

#[tokio::test]
async fn a_lost_block_of_a_stored_proof_is_repaired() {
    let (history, store, source) = write_open_update().await;
    delete_open_window(&store).await;
    let archive = history.open_archive(&store).await;
    assert_eq!(run_scrub(&archive, vec![archive.clone()]).await.0.repaired_count, 0);
    let (summary, errors) = run_scrub(&archive, vec![history.open_archive(&source).await]).await;
    assert_eq!((summary.repaired_count, errors), (1, Vec::new()));
    assert_eq!(read_tail(&history, &store).await, (7, Vec::new()));
}

#[tokio::test]
#[should_panic(expected = "the scrub has reported no damage")]
async fn known_issue_a_lost_block_of_a_stored_proof_is_not_reported() {
    let (history, store, _) = write_open_update().await;
    delete_open_window(&store).await;
    let (_, errors) = run_scrub(&history.open_archive(&store).await, Vec::new()).await;
    assert!(!errors.is_empty(), "the scrub has reported no damage");
}

#[tokio::test]
async fn a_writer_replaces_its_damaged_tail() {
    let (history, store) = (create_history(), TestStore::new());
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    let mut writer = ArchiveWriter::new(archive);
    writer.append_block(history.blocks[1].clone()).await.unwrap();
    writer.store_tail().await.unwrap();
    store.set_object(&store.list_paths("tails").await[0], Some("damage".into())).await;
    writer.store_tail().await.unwrap();
    assert_eq!(read_tail(&history, &store).await, (2, Vec::new()));
}

#[tokio::test]
async fn the_objects_with_a_displaced_block_or_its_descendants_become_evidence() {
    let (history, store) = (create_history(), TestStore::new());
    let paths = write_open_window(&history, &store).await;
    let tail_bytes = store.read_object(&paths[2]).await;
    let archive = history.open_archive(&store).await;
    let mut tail = archive.read_tail().await.unwrap();
    tail.move_discarded_objects(&history.blocks[3].record).await.unwrap();
    assert_eq!(read_tail(&history, &store).await, (7, Vec::new()));

    let mut fork = fork_history(&history, 4);
    fork.add_transfers(2 * WINDOW_MS + 9000, 0);
    tail.move_discarded_objects(&fork.blocks[4].record).await.unwrap();
    assert_eq!(read_tail(&history, &store).await, (3, Vec::new()));
    let evidence = archive.list_discarded_objects().await.unwrap();
    assert_eq!(evidence.len(), 2);
    let path = format!("discarded/5-{}", Digest::hash_bulk(&tail_bytes));
    assert_eq!(store.read_object(&path.into()).await, tail_bytes);
}

#[tokio::test]
async fn the_chain_can_continue_before_the_block_that_committed_the_last_window() {
    let mut history = History::new();
    [1000, 2000, 9 * WINDOW_MS].into_iter().for_each(|it| history.add_transfers(it, 2));
    // The chain continues in the committed window, in the next one, or in both.
    let continuations: [&[u64]; 3] = [&[2010], &[WINDOW_MS + 2000], &[2010, 3 * WINDOW_MS]];
    for offsets_ms in continuations {
        let store = TestStore::new();
        let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
        let mut fork = fork_history(&history, 2);
        for &offset_ms in offsets_ms.iter().chain(&[5 * WINDOW_MS, 6 * WINDOW_MS]) {
            fork.add_transfers(offset_ms, 2);
        }
        let new_blocks: Vec<Arc<_>> = fork.blocks[2..].to_vec();
        append_blocks(&archive, &new_blocks).await.unwrap();
        assert_eq!(archive.get_end(), fork.open_archive(&store).await.get_end());
        fork.assert_complete(&store).await;
    }
}

#[tokio::test]
async fn only_the_snapshots_of_unarchived_blocks_are_deleted_after_a_recovery() {
    let (mut history, store) = (History::new(), TestStore::new());
    let offsets_ms = (1..=10).map(|it| 100 * it).chain((0..20).map(|it| 2 * WINDOW_MS + 100 * it));
    offsets_ms.for_each(|offset_ms| history.add_transfers(offset_ms, 0));
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    for (id, bytes) in &history.snapshots {
        archive.store_snapshot(*id, bytes.clone()).await.unwrap();
    }
    for (first_height, expected_height) in [(8, 24), (25, 24), (24, 16), (11, 8)] {
        archive.delete_discarded_snapshots(Height(first_height)).await.unwrap();
        let height = archive.find_stored_snapshot(Height(100)).await.unwrap();
        assert_eq!(height, Some(Height(expected_height)), "first_height={first_height}");
    }
}

/// Appends `blocks`, and waits until a further tail holds them.
async fn upload_tail(
    writer: &mut ArchiveWriter,
    store: &TestStore,
    blocks: &[Arc<CommittedBlock>],
) {
    for block in blocks {
        writer.append_block(block.clone()).await.unwrap();
    }
    let suffix = format!("-{}", writer.get_last_header().height);
    loop {
        writer.start_tail_upload(Duration::ZERO).await.unwrap();
        if store.list_paths("tails").await.iter().any(|path| path.as_ref().ends_with(&suffix)) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn incremental_tails_hold_each_block_once_until_their_window_commits() {
    let (mut history, store) = (create_history(), TestStore::new());
    let mut writer =
        ArchiveWriter::new(history.write_archive(&store.store, WINDOW_MS).await.unwrap());
    for blocks in history.blocks[1..].chunks(2) {
        upload_tail(&mut writer, &store, blocks).await;
        assert_eq!(
            read_tail(&history, &store).await,
            (writer.get_last_header().height.0, Vec::new())
        );
    }
    let mut tail_bytes = Vec::new();
    for path in store.list_paths("tails").await {
        tail_bytes.extend(store.read_object(&path).await);
    }
    let tail = history.open_archive(&store).await.read_tail().await.unwrap();
    history.add_transfers(2 * WINDOW_MS + 9000, 1);
    writer.append_block(history.blocks[7].clone()).await.unwrap();
    writer.store_tail().await.unwrap();
    assert_eq!(store.list_paths("tails").await.len(), 1);
    assert_eq!(tail.read_block(Height(2)).await.unwrap().record, history.blocks[1].record);

    history.add_transfers(3 * WINDOW_MS, 1);
    writer.append_block(history.blocks[8].clone()).await.unwrap();
    assert_eq!(store.list_paths("tails").await, []);
    assert!(
        store.read_object(&store.list_paths("segments").await[1]).await.starts_with(&tail_bytes)
    );
    // A restore reads its blocks long after its scan.
    for expected in &history.blocks[..7] {
        let header = &expected.record.header;
        assert_eq!(tail.read_block(header.height).await.unwrap().record.header, *header);
    }
}

#[tokio::test]
async fn an_incremental_tail_does_not_replace_the_complete_tail_of_another_writer() {
    let (history, store) = (create_history(), TestStore::new());
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    let [mut writer, mut other_writer] = [(); 2].map(|()| ArchiveWriter::new(archive.clone()));
    upload_tail(&mut writer, &store, &history.blocks[1..3]).await;
    for block in &history.blocks[1..5] {
        other_writer.append_block(block.clone()).await.unwrap();
    }
    other_writer.store_tail().await.unwrap();
    upload_tail(&mut writer, &store, &history.blocks[3..5]).await;
    upload_tail(&mut writer, &store, &history.blocks[5..]).await;
    assert_eq!(read_tail(&history, &store).await, (7, Vec::new()));
}
