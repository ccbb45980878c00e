//! Creating, locking and identifying a data directory.

use std::fs;

use dalton_storage::{ReadOnlyStorage, Storage, StorageError};
use dalton_types::ValidatorIndex;
use dalton_types::testing::TestChain;

use crate::support::*;

#[test]
fn open_refuses_a_missing_or_empty_directory() {
    let fixture = Fixture::without_directory(&CHAIN);
    assert!(matches!(fixture.get_open_error(), StorageError::NotInitialized(_)));
    fs::create_dir(&fixture.config.directory).unwrap();
    assert!(matches!(fixture.get_open_error(), StorageError::NotInitialized(_)));
    Storage::create(&fixture.config).unwrap();
    fixture.open_session();
}

#[test]
fn create_refuses_a_used_directory_and_changes_nothing() {
    let fixture = Fixture::new();
    let image = fixture.capture_image();
    assert!(matches!(Storage::create(&fixture.config), Err(StorageError::NotEmpty(_))));
    assert!(fixture.capture_image() == image);
}

#[test]
fn a_read_only_check_creates_no_sync_marker() {
    let fixture = Fixture::new();
    drop(fixture.open_session());
    let marker_path = fixture.config.directory.join("wal/synced");
    fs::remove_file(&marker_path).unwrap();
    ReadOnlyStorage::open(&fixture.config).unwrap().check_write_ahead_log().unwrap();
    assert!(!marker_path.exists());
}

#[test]
fn proofs_and_ancestries_are_written_concurrently() {
    let fixture = Fixture::new();
    let (root, record) = (
        &fixture.config.directory,
        CHAIN.commit_block(&CHAIN.context.genesis_header, Vec::new()).record,
    );
    let block = dalton_types::CertifiedHeader { header: record.header, proof: record.proof };
    let (ancestry, configuration) = ([block.clone()], CHAIN.context.get_configuration());
    let proof = dalton_types::ConfigurationProof { block, configuration };
    let (mut storage, _) = Storage::open(&fixture.config, |_| {}).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            (0..100).for_each(|_| dalton_storage::write_ancestry(root, 0, &ancestry).unwrap())
        });
        (0..100).for_each(|_| storage.store_configuration_proof(&proof).unwrap());
    });
    assert_eq!(dalton_storage::read_ancestry(root, 0).unwrap(), ancestry);
}

#[test]
fn an_interrupted_creation_is_repeated_and_then_requires_a_rejoin() {
    let fixture = Fixture::new();
    fs::rename(fixture.get_path("manifest"), fixture.get_path("creating")).unwrap();
    assert!(matches!(fixture.get_open_error(), StorageError::NotInitialized(_)));
    Storage::create_for_rejoin(&fixture.config).unwrap();
    assert!(Storage::open(&fixture.config, drop).unwrap().1.voting_state.requires_rejoin);
}

#[test]
fn a_damaged_log_keeps_the_blocks_and_requires_a_rejoin() {
    let fixture = Fixture::new();
    fixture.open_session().commit_blocks(&BLOCKS[..20]);
    fs::remove_file(fixture.get_path("wal/000000000001")).unwrap();

    let (storage, recovered) = Storage::open(&fixture.config, drop).unwrap();
    assert!(recovered.voting_state.requires_rejoin);
    assert_eq!(storage.get_reader().get_last_height().0, 20);
}

#[test]
fn open_refuses_another_validator_chain_or_version() {
    let mut fixture = Fixture::new();
    fixture.config.validator = ValidatorIndex(1);
    assert!(matches!(fixture.get_open_error(), StorageError::WrongValidator { .. }));
    fixture.config.context = TestChain::new(&[1], 1).context;
    assert!(matches!(fixture.get_open_error(), StorageError::WrongChain { .. }));
    fixture.flip_byte("manifest", 20);
    fixture.flip_byte("data/manifest", 20);
    assert!(matches!(fixture.get_open_error(), StorageError::Corrupt { .. }));
    fixture.flip_byte("manifest", 8);
    assert!(matches!(
        fixture.get_open_error(),
        StorageError::UnsupportedVersion { found: 250, .. }
    ));
}

#[test]
fn lock_is_held_until_the_last_handle_is_dropped() {
    let fixture = Fixture::new();
    let session = fixture.open_session();
    let snapshots = session.storage.get_snapshot_store();
    assert!(matches!(fixture.get_open_error(), StorageError::Locked(_)));
    drop(session);
    assert!(matches!(fixture.get_open_error(), StorageError::Locked(_)));
    drop(snapshots);
    fixture.open_session();
}

#[test]
fn open_refuses_the_files_of_another_directory() {
    let (fixture, other) = (Fixture::new(), Fixture::new());
    fs::copy(other.get_path("manifest"), fixture.get_path("manifest")).unwrap();
    assert!(matches!(fixture.get_open_error(), StorageError::Corrupt { .. }));
}

#[test]
fn a_leftover_creation_marker_and_a_lost_manifest_erase_nothing() {
    // In the first case the marker predates a start, and the directory holds only a vote.
    for block_count in [0, 3] {
        let fixture = Fixture::new();
        fs::write(fixture.get_path("creating"), []).unwrap();
        let mut session = fixture.open_session();
        session.commit_blocks(&BLOCKS[..block_count]);
        session.persist_view(7, Vec::new());
        drop(session);
        if block_count > 0 {
            fs::write(fixture.get_path("creating"), []).unwrap();
        }
        fs::remove_file(fixture.get_path("manifest")).unwrap();
        let result = Storage::create_for_rejoin(&fixture.config);
        assert!(matches!(result, Err(StorageError::NotEmpty(_))));
        let session = fixture.open_session();
        assert_eq!(session.recovered.voting_state.view.0, 7);
        check_blocks(&session.reader, &BLOCKS[..block_count]).unwrap();
    }
}

#[test]
fn a_replaced_log_that_becomes_readable_is_used_unless_the_validator_has_voted_since() {
    for has_voted in [false, true] {
        let fixture = Fixture::new();
        fixture.open_session().prepare_block(&BLOCKS[0]);
        fixture.flip_byte("wal/000000000000", 0);
        let mut damaged_image = fixture.capture_image();
        let mut session = fixture.open_session();
        assert!(session.recovered.voting_state.requires_rejoin);
        if has_voted {
            session.persist_view(2, Vec::new());
        }
        let mut entry = create_entry(3, Vec::new());
        entry.voting_state.requires_rejoin = true;
        session.storage.persist_entry(3, entry);
        session.wait_until_persisted(3);
        drop(session);

        assert_eq!(fixture.get_path("wal.damaged").exists(), !has_voted);
        if !has_voted {
            let expected = damaged_image.remove(std::path::Path::new("wal/000000000000"));
            assert!(fs::read(fixture.get_path("wal.damaged/000000000000")).ok() == expected);
            fixture.flip_byte("wal.damaged/000000000000", 0);
        }
        for _ in 0..2 {
            let recovered = fixture.open_session().recovered;
            assert_eq!(recovered.voting_state.requires_rejoin, has_voted);
            assert_eq!(recovered.voting_state.reserved_slot_ms.0, 3);
            if !has_voted {
                assert_eq!(recovered.voting_state.view.0, 1);
                assert_eq!(recovered.proposals, [create_proposal(&BLOCKS[0])]);
            }
        }
    }
}

#[test]
fn a_failed_read_is_not_damage() {
    // A symbolic link to itself fails with ELOOP, also for root.
    for path in ["manifest", "data/manifest", "pruned/0"] {
        let fixture = Fixture::new();
        fs::create_dir(fixture.get_path("pruned")).unwrap();
        let _ = fs::remove_file(fixture.get_path(path));
        std::os::unix::fs::symlink(fixture.get_path(path), fixture.get_path(path)).unwrap();
        let image = fixture.capture_image();
        assert!(matches!(fixture.get_open_error(), StorageError::Io { .. }), "{path}");
        assert!(
            image.iter().all(|(path, bytes)| fs::read(fixture.get_path(path)).unwrap() == *bytes)
        );
    }
}
