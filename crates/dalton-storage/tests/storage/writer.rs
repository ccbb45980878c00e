//! The queues and threads: ordering, backpressure and failure.

use std::fs;
use std::sync::mpsc::channel;
use std::thread;

use dalton_storage::{Storage, StorageError, StorageEvent};
use dalton_types::Height;

use crate::support::*;

#[test]
fn pipelined_entries_through_a_tiny_queue_lose_nothing_while_another_thread_reads() {
    let mut fixture = Fixture::new();
    fixture.config.queue_bytes = 1000;
    let mut session = fixture.open_session();
    let reader = session.reader.clone();
    let reader_thread = thread::spawn(move || {
        for expected in &BLOCKS[..50] {
            let height = expected.record.header.height;
            wait_until(|| reader.get_last_height() >= height);
            assert_eq!(reader.read_block(height).unwrap().unwrap().batches, expected.batches);
        }
    });
    for (index, block) in BLOCKS.iter().enumerate() {
        let sequence = 2 * index as u64;
        block.batches.iter().for_each(|batch| session.storage.store_batch(batch.clone()));
        session.storage.persist_entry(sequence, create_entry(0, vec![create_proposal(block)]));
        session.storage.persist_entry(sequence + 1, create_entry(sequence + 1, Vec::new()));
        if index < 50 {
            session.storage.store_block(block.clone());
        }
    }
    session.wait_until_persisted(119);
    reader_thread.join().unwrap();
    drop(session);

    let session = fixture.open_session();
    check_blocks(&session.reader, &BLOCKS[..50]).unwrap();
    let expected: Vec<_> = BLOCKS[50..].iter().map(|block| create_proposal(block)).collect();
    assert_eq!(session.recovered.proposals, expected);
    assert_eq!(session.recovered.voting_state.view.0, 119);
}

#[test]
fn only_an_entry_with_proposals_writes_the_batches() {
    let fixture = Fixture::new();
    let get_data_bytes = || fs::metadata(fixture.get_path("data/000000000000")).unwrap().len();
    let initial_bytes = get_data_bytes();
    let mut session = fixture.open_session();
    session.storage.store_batch(BLOCKS[0].batches[0].clone());
    session.persist_view(1, Vec::new());
    assert_eq!(get_data_bytes(), initial_bytes);
    session.persist_view(2, vec![create_proposal(&BLOCKS[0])]);
    assert!(get_data_bytes() > initial_bytes);
}

/// Returns the reported failure, and asserts that later calls neither block nor succeed.
fn drive_until_failure(mut session: Session) -> StorageError {
    for (sequence, block) in BLOCKS.iter().enumerate() {
        block.batches.iter().for_each(|batch| session.storage.store_batch(batch.clone()));
        let entry = create_entry(1, vec![create_proposal(block); 100]);
        session.storage.persist_entry(sequence as u64, entry);
    }
    let error = loop {
        if let StorageEvent::Failed(error) = session.events.recv_timeout(TIMEOUT).unwrap() {
            break error;
        }
    };
    session.storage.persist_entry(100, create_entry(100, Vec::new()));
    let result = session.storage.get_snapshot_store().write_snapshot(Height(0), |_| Ok(()));
    assert!(matches!(result, Err(StorageError::Closed)));
    drop(session.storage);
    assert!(session.events.try_recv().is_err());
    error
}

#[test]
fn io_failure_of_either_log_is_fatal() {
    // A directory at the path of the next segment makes opening it fail.
    for path in ["data/incomplete.tmp", "wal/000000000001"] {
        let mut fixture = Fixture::new();
        fixture.config.queue_bytes = 1000;
        let session = fixture.open_session();
        let _ = fs::remove_file(fixture.get_path(path));
        fs::create_dir(fixture.get_path(path)).unwrap();
        assert!(matches!(drive_until_failure(session), StorageError::Io { .. }));
    }
}

#[test]
fn failed_sync_is_fatal() {
    // This device accepts every write, and the kernel fails every sync of it.
    let fixture = Fixture::new();
    fs::remove_file(fixture.get_path("index")).unwrap();
    std::os::unix::fs::symlink("/dev/null", fixture.get_path("index")).unwrap();
    let error = drive_until_failure(fixture.open_session());
    assert!(matches!(error, StorageError::Io { operation: "sync", .. }), "{error}");
}

#[test]
fn blocks_are_stored_in_any_order_and_only_once() {
    let fixture = Fixture::new();
    let store_blocks = |indexes: &mut dyn Iterator<Item = usize>| {
        let mut session = fixture.open_session();
        indexes.for_each(|index| session.storage.store_block(BLOCKS[index].clone()));
    };
    let list_gaps = || fixture.open_session().reader.list_gaps(Height(60));
    store_blocks(&mut (0..3).chain(30..55));
    assert_eq!(list_gaps(), [4..31, 56..61]);
    assert!(fixture.open_session().reader.read_block(Height(4)).unwrap().is_none());
    store_blocks(&mut (10..30).rev().chain(57..58));
    assert_eq!(list_gaps(), [4..11, 56..58, 59..61]);
    store_blocks(&mut (0..60).rev());
    check_blocks(&fixture.open_session().reader, &BLOCKS).unwrap();

    let read_data_files =
        || fixture.capture_image().into_iter().filter(|file| file.0.starts_with("data"));
    let expected = read_data_files();
    store_blocks(&mut (0..60));
    assert!(read_data_files().eq(expected));
}

#[test]
fn queued_entries_whose_batches_are_durable_share_one_sync() {
    let fixture = Fixture::new();
    // The log's thread blocks in its first report, until `resume_sender` is dropped.
    let ((event_sender, events), (resume_sender, resume)) = (channel(), channel::<()>());
    let handle_event = move |event| {
        let _ = (event_sender.send(event), resume.recv());
    };
    let (mut storage, _) = Storage::open(&fixture.config, handle_event).unwrap();
    storage.persist_entry(0, create_entry(0, Vec::new()));
    events.recv_timeout(TIMEOUT).unwrap();
    let proposals: Vec<_> = BLOCKS[..32].iter().map(|block| create_proposal(block)).collect();
    for (proposal, sequence) in proposals.iter().zip(1..) {
        storage.persist_entry(sequence, create_entry(sequence, vec![proposal.clone()]));
    }
    // This waits for all earlier syncs of the data log.
    storage.get_snapshot_store().write_snapshot(Height(0), |_| Ok(())).unwrap();
    drop(resume_sender);
    let event = events.recv_timeout(TIMEOUT).unwrap();
    assert!(matches!(event, StorageEvent::Persisted { sequence: 32 }), "{event:?}");
    drop(storage);
    assert_eq!(fixture.open_session().recovered.proposals, proposals);
}
