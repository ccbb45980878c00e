use bytes::Bytes;
use dalton_archive::*;
use dalton_types::Height;

use crate::support::*;

fn flip_byte(bytes: &Bytes, offset: usize) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[offset] ^= 0x10;
    bytes.into()
}

/// Damages each object in turn. No lookup may be wrong, and verification must name the object.
async fn check_damage_of_each_object(damage: impl Fn(&Bytes, &Bytes) -> Option<Bytes>) {
    let (history, store, source_store) =
        (History::with_outage(), TestStore::new(), TestStore::new());
    history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    let source = history.write_archive(&source_store.store, 50_000).await.unwrap();
    let (paths, store_id) =
        (store.list_paths("").await, history.open_archive(&store).await.get_store_id());
    assert_eq!(paths.len(), 13, "{paths:?}");
    let mut originals = Vec::new();
    for path in &paths {
        originals.push(store.read_object(path).await);
    }
    let mut failure_count = 0;
    for (index, path) in paths.iter().enumerate() {
        let other_object = &originals[(index + 1) % paths.len()];
        store.set_object(path, damage(&originals[index], other_object)).await;
        let archive = history.open_archive(&store).await;
        assert_eq!((archive.get_end().last_height, archive.get_store_id()), (Height(8), store_id));
        failure_count += history.count_failed_lookups(&archive).await;
        let (summary, errors) = run_scrub(&archive, Vec::new()).await;
        assert!(!errors.is_empty() && summary.intact_height < Height(8), "{path}");
        assert!(errors.iter().all(|error| error.contains(path.as_ref())), "{path}: {errors:?}");

        let (summary, errors) = run_scrub(&archive, vec![source.clone()]).await;
        assert!(errors.is_empty() && summary.repaired_count > 0, "{path}: {errors:?}");
        history.assert_complete(&store).await;
        for (path, bytes) in paths.iter().zip(&originals) {
            store.set_object(path, Some(bytes.clone())).await;
        }
    }
    assert!(failure_count > 0);
}

#[tokio::test]
async fn a_missing_object_is_detected_and_repaired() {
    check_damage_of_each_object(|_, _| None).await;
}

#[tokio::test]
async fn an_empty_object_is_detected_and_repaired() {
    check_damage_of_each_object(|_, _| Some(Bytes::new())).await;
}

#[tokio::test]
async fn a_truncated_object_is_detected_and_repaired() {
    check_damage_of_each_object(|bytes, _| Some(bytes.slice(..bytes.len() / 3))).await;
}

#[tokio::test]
async fn a_changed_middle_byte_is_detected_and_repaired() {
    check_damage_of_each_object(|bytes, _| Some(flip_byte(bytes, bytes.len() / 2))).await;
}

#[tokio::test]
async fn a_changed_last_byte_is_detected_and_repaired() {
    check_damage_of_each_object(|bytes, _| Some(flip_byte(bytes, bytes.len() - 1))).await;
}

#[tokio::test]
async fn a_misplaced_object_is_detected_and_repaired() {
    check_damage_of_each_object(|_, other_object| Some(other_object.clone())).await;
}

#[tokio::test]
async fn two_copies_with_different_damaged_blocks_repair_each_other() {
    let (history, stores) = (History::with_outage(), [TestStore::new(), TestStore::new()]);
    let mut archives = Vec::new();
    for (store, is_first_block) in stores.iter().zip([true, false]) {
        archives.push(history.write_archive(&store.store, WINDOW_MS).await.unwrap());
        let path = &store.list_paths("segments").await[0];
        let bytes = store.read_object(path).await;
        let offset = if is_first_block { 100 } else { bytes.len() - 100 };
        store.set_object(path, Some(flip_byte(&bytes, offset))).await;
    }
    for index in [0, 1] {
        assert!(verify_first_window(&archives[index]).await.unwrap_err().is_damage());
        let (summary, errors) =
            run_scrub(&archives[index], vec![archives[1 - index].clone()]).await;
        assert_eq!((summary.repaired_count, errors), (1, Vec::new()));
        history.assert_complete(&stores[index]).await;
    }
}

#[tokio::test]
async fn a_block_that_no_copy_has_stays_damaged_and_the_others_stay_readable() {
    let (history, stores) = (History::with_outage(), [TestStore::new(), TestStore::new()]);
    let mut archives = Vec::new();
    for store in &stores {
        archives.push(history.write_archive(&store.store, WINDOW_MS).await.unwrap());
        store.set_object(&store.list_paths("indexes").await[1], None).await;
        store.set_object(&store.list_paths("segments").await[1], Some("damaged".into())).await;
    }
    let (summary, errors) = run_scrub(&archives[0], vec![archives[1].clone()]).await;
    assert_eq!((summary.intact_height, summary.reached_height), (Height(3), Height(8)));
    assert!(errors[0].contains("no copy can supply block 4"), "{errors:?}");
    assert!(matches!(archives[0].read_block(Height(5)).await, Err(ArchiveError::Missing(_))));
    assert!(archives[0].read_block(Height(6)).await.is_ok());
    assert_eq!(stores[0].list_paths("segments").await.len(), 4);
}

#[tokio::test]
async fn the_loss_of_the_root_and_the_first_index_is_not_taken_for_a_later_start() {
    let (history, store, source_store) =
        (History::with_outage(), TestStore::new(), TestStore::new());
    history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    let source = history.write_archive(&source_store.store, WINDOW_MS).await.unwrap();
    store.set_object(&"root".into(), None).await;
    store.set_object(&store.list_paths("indexes").await[0], None).await;
    let archive = history.open_archive(&store).await;
    assert_eq!(history.count_failed_lookups(&archive).await, 3);
    assert_eq!(run_scrub(&archive, vec![source]).await.1, Vec::<String>::new());
    history.assert_complete(&store).await;
}

#[tokio::test]
async fn a_store_rebuilds_its_pointers_and_indexes_from_its_segments() {
    let (history, store) = (History::with_outage(), TestStore::new());
    history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    for prefix in ["heights", "indexes"] {
        for path in store.list_paths(prefix).await {
            store.set_object(&path, None).await;
        }
        let archive = history.open_archive(&store).await;
        assert_eq!(archive.read_block(Height(7)).await.is_ok(), prefix == "heights");
        assert_eq!(run_scrub(&archive, vec![archive.clone()]).await.1, Vec::<String>::new());
        history.assert_complete(&store).await;
    }
}

#[tokio::test]
async fn a_store_without_its_root_and_indexes_is_rebuilt_from_its_segments() {
    let (history, store) = (History::with_outage(), TestStore::new());
    history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    for path in store.list_paths("indexes").await.into_iter().chain(["root".into()]) {
        store.set_object(&path, None).await;
    }
    let archive = history.open_archive(&store).await;
    assert_eq!(run_scrub(&archive, vec![archive.clone()]).await.1, Vec::<String>::new());
    history.assert_complete(&store).await;
}

#[tokio::test]
async fn a_writer_continues_a_store_that_has_lost_its_root_and_indexes() {
    let history = History::with_outage();
    // With 6 blocks, the store ends before the outage, whose length its segments do not show.
    for (block_count, content) in [(4, None), (6, None), (6, Some(Bytes::from("damaged")))] {
        let store = TestStore::new();
        let open_store = async |window_ms| {
            Archive::open_or_create(store.store.clone(), history.get_context(), window_ms)
                .await
                .unwrap()
        };
        let original = open_store(WINDOW_MS).await;
        original.store_configurations(&history.builder.proofs).await.unwrap();
        testing::append_blocks(&original, &history.blocks[..block_count]).await.unwrap();
        for path in store.list_paths("indexes").await.into_iter().chain(["root".into()]) {
            store.set_object(&path, content.clone()).await;
        }
        let other_chain = dalton_types::testing::TestChain::new(&[1; 5], 1).context;
        assert!(Archive::open(store.store.clone(), other_chain).await.is_err());

        let archive = open_store(50_000).await;
        assert_eq!(archive.list_all_windows(), original.list_all_windows());
        assert_eq!(archive.get_store_id(), open_store(50_000).await.get_store_id());
        assert_eq!(run_scrub(&archive, vec![archive.clone()]).await.1, Vec::<String>::new());
        testing::append_blocks(&archive, &history.blocks).await.unwrap();
        history.assert_complete(&store).await;
    }
}

#[tokio::test]
async fn two_copies_repair_each_other_after_any_loss_that_leaves_each_segment_in_one() {
    use rand::{RngExt, SeedableRng};

    let history = History::with_outage();
    for seed in 0..40 {
        let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
        let (stores, mut archives) = ([TestStore::new(), TestStore::new()], Vec::new());
        let losing_stores: [usize; 4] = std::array::from_fn(|_| rng.random_range(0..3));
        for (index, store) in stores.iter().enumerate() {
            archives.push(history.write_archive(&store.store, WINDOW_MS).await.unwrap());
            let mut paths = store.list_paths("heights").await;
            paths.extend(store.list_paths("indexes").await);
            paths.retain(|_| rng.random());
            let segments = store.list_paths("segments").await.into_iter().zip(losing_stores);
            paths.extend(segments.filter_map(|(path, losing)| (losing == index).then_some(path)));
            for path in paths {
                store.set_object(&path, None).await;
            }
        }
        for index in [0, 1] {
            let errors = run_scrub(&archives[index], vec![archives[1 - index].clone()]).await.1;
            assert!(errors.is_empty(), "seed {seed}: {errors:?}");
            history.assert_complete(&stores[index]).await;
        }
    }
}

#[tokio::test]
async fn the_window_before_a_lost_one_is_repaired() {
    let (history, stores) = (History::with_outage(), [TestStore::new(), TestStore::new()]);
    let mut archives = Vec::new();
    for store in &stores {
        archives.push(history.write_archive(&store.store, WINDOW_MS).await.unwrap());
        store.set_object(&store.list_paths("segments").await[1], None).await;
    }
    stores[0].set_object(&stores[0].list_paths("segments").await[0], None).await;
    let (summary, errors) = run_scrub(&archives[0], vec![archives[1].clone()]).await;
    assert_eq!((summary.intact_height, errors.len()), (Height(3), 1), "{errors:?}");
}

#[tokio::test]
async fn a_range_that_starts_in_a_window_without_an_index_is_repaired() {
    let (history, store, source_store) =
        (History::with_outage(), TestStore::new(), TestStore::new());
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    let source = history.write_archive(&source_store.store, WINDOW_MS).await.unwrap();
    store.set_object(&store.list_paths("indexes").await[1], None).await;
    let (heights, repair_sources) = (Height(5)..=Height(8), vec![source]);
    let scrub = Scrub { heights, repair_sources, ..create_scrub(&archive) };
    assert_eq!(archive.run_scrub(scrub, drop).await.unwrap().repaired_count, 1);
    history.assert_complete(&store).await;
}

#[tokio::test]
async fn a_damaged_index_after_the_extent_of_an_old_root_is_not_taken_for_the_end() {
    let (history, source_store) = (History::with_outage(), TestStore::new());
    let source = history.write_archive(&source_store.store, WINDOW_MS).await.unwrap();
    // The loss of the last index together with the root leaves a valid shorter archive.
    let cases = (0..6).map(|index| (index, true)).chain((0..5).map(|index| (index, false)));
    for (index, is_truncated) in cases {
        for block_count in [0, 4] {
            let (store, context) = (TestStore::new(), history.get_context());
            let archive = Archive::open_or_create(store.store.clone(), context, WINDOW_MS);
            let archive = archive.await.unwrap();
            archive.store_configurations(&history.builder.proofs).await.unwrap();
            testing::append_blocks(&archive, &history.blocks[..block_count]).await.unwrap();
            let old_root = store.read_object(&"root".into()).await;
            testing::append_blocks(&archive, &history.blocks).await.unwrap();
            store.set_object(&"root".into(), Some(old_root)).await;
            let path = &store.list_paths("indexes").await[index];
            let bytes = store.read_object(path).await;
            store.set_object(path, is_truncated.then(|| bytes.slice(..100))).await;

            let archive = history.open_archive(&store).await;
            let errors = run_scrub(&archive, Vec::new()).await.1;
            assert!(errors.concat().contains(path.as_ref()), "{path}, {block_count}: {errors:?}");
            let errors = run_scrub(&archive, vec![source.clone()]).await.1;
            assert!(errors.is_empty(), "{path}, {block_count}: {errors:?}");
            history.assert_complete(&store).await;
        }
    }
}

#[tokio::test]
async fn each_damaged_object_is_named_with_and_without_execution() {
    for prefixes in
        [&["heights", "segments"][..], &["heights", "indexes"], &["indexes", "segments"]]
    {
        let (history, store) = (History::with_outage(), TestStore::new());
        let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
        let mut paths = store.list_paths("configurations").await;
        paths.push("root".into());
        for prefix in prefixes {
            paths.extend(store.list_paths(prefix).await);
        }
        for path in &paths {
            store.set_object(path, Some("damaged".into())).await;
        }
        let genesis = &history.builder.chain.genesis;
        let ledger = dalton_ledger::Ledger::from_genesis(history.get_context(), genesis, None);
        for ledger in [None, Some(ledger.unwrap())] {
            let mut text = String::new();
            let record_damage = |event| {
                if let ScrubEvent::Damaged { damage, .. } = event {
                    text += &format!("{damage}\n");
                }
            };
            let scrub = Scrub { ledger, ..create_scrub(&archive) };
            let summary = archive.run_scrub(scrub, record_damage).await.unwrap();
            assert!(paths.iter().all(|path| text.contains(path.as_ref())), "{text}");
            assert_eq!(summary.damaged_count, paths.len() as u64, "{text}");
        }
    }
}

#[tokio::test]
async fn consecutive_ranges_omit_no_snapshot() {
    let (mut history, store) = (History::new(), TestStore::new());
    (1..=400).for_each(|height| history.add_transfers(height * 150, 0));
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    // The first window ends at height 199. The header for snapshot 104 is in the second.
    for (id, bytes) in [2, 12].map(|index| history.snapshots[index].clone()) {
        archive.store_snapshot(id, bytes.clone()).await.unwrap();
        let path = store.list_paths("snapshots").await.pop().unwrap();
        store.set_object(&path, Some("damaged".into())).await;
        let scrub = Scrub { heights: Height(1)..=Height(10), ..create_scrub(&archive) };
        let summary = archive.run_scrub(scrub, drop).await.unwrap();
        assert_eq!((summary.reached_height, summary.damaged_count), (Height(199), 1));
        let heights = summary.intact_height.add_blocks(1)..=archive.get_end().last_height;
        let summary = archive.run_scrub(Scrub { heights, ..create_scrub(&archive) }, drop).await;
        assert_eq!(summary.unwrap().damaged_count, 1);
        archive.store_snapshot(id, bytes).await.unwrap();
    }
}
