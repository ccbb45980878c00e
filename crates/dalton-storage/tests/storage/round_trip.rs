//! What is stored is read back, before and after restarts.

use std::fs;
use std::sync::Arc;

use dalton_types::{DEFAULT_EXPIRY_MS, Height, VotingState};

use crate::support::*;

#[test]
fn blocks_survive_restart_cycles_and_segment_rollover() {
    let fixture = Fixture::new();
    for start in (0..BLOCKS.len()).step_by(6) {
        let mut session = fixture.open_session();
        assert_eq!(session.recovered.voting_state.view.0, start as u64);
        assert_eq!(session.recovered.proposals, []);
        check_blocks(&session.reader, &BLOCKS[..start]).unwrap();
        session.commit_blocks(&BLOCKS[start..start + 6]);
        check_blocks(&session.reader, &BLOCKS[..start + 6]).unwrap();
    }
    assert!(fixture.get_path("data/000000000005").exists());
}

#[test]
fn new_directory_recovers_the_default_state() {
    let fixture = Fixture::new();
    let Session { recovered, reader, storage, .. } = fixture.open_session();
    assert_eq!(recovered.voting_state, VotingState::default());
    assert!(recovered.proposals.is_empty() && recovered.batches.is_empty());
    assert!(recovered.recent_blocks.is_empty());
    for height in [0, 1, u64::MAX].map(Height) {
        assert!(reader.read_record(height).unwrap().is_none());
    }
    assert!(storage.get_free_bytes().unwrap() > 0);
}

#[test]
fn recovered_state_has_live_batches_open_proposals_and_recent_blocks() {
    let fixture = Fixture::new();
    let mut session = fixture.open_session();
    let last_time_ms = BLOCKS[39].record.header.time_ms;
    let lifetime_ms = CHAIN.context.parameters.get_batch_lifetime_ms();
    let expired = CHAIN.create_batch(3, last_time_ms.subtract_ms(lifetime_ms), &[]);
    let unexpired = CHAIN.create_batch(3, last_time_ms.subtract_ms(lifetime_ms - 1), &[]);
    // These are several segments before the last checkpoint.
    session.storage.store_batch(expired);
    session.storage.store_batch(unexpired.clone());
    session.commit_blocks(&BLOCKS[..40]);
    session.prepare_block(&BLOCKS[40]);
    session.prepare_block(&BLOCKS[41]);
    session.persist_view(50, vec![create_proposal(&BLOCKS[40])]);
    drop(session);

    let mut expected_batches =
        [&BLOCKS[40].batches[..], &BLOCKS[41].batches, &[unexpired]].concat();
    expected_batches.sort_by_key(|batch| batch.id);
    // 3,000 ms are 20 block intervals.
    let expected_blocks: Vec<_> = BLOCKS[19..40].iter().map(|block| block.record.clone()).collect();
    for _ in 0..3 {
        let recovered = fixture.open_session().recovered;
        assert_eq!(recovered.voting_state.view.0, 50);
        assert_eq!(recovered.proposals, [40, 41].map(|index| create_proposal(&BLOCKS[index])));
        assert_eq!(recovered.batches, expected_batches);
        assert_eq!(recovered.recent_blocks, expected_blocks);
    }
}

#[test]
fn payload_is_written_once_across_repeats_restarts_and_commit() {
    let fixture = Fixture::new();
    for _ in 0..2 {
        fixture.open_session().prepare_block(&BLOCKS[0]);
    }
    fixture.open_session().commit_blocks(&BLOCKS[..1]);
    let bytes = fixture.capture_image().into_values().collect::<Vec<_>>().concat();
    let payload = &BLOCKS[0].batches[0].payload;
    assert_eq!(bytes.windows(payload.len()).filter(|window| window == payload).count(), 1);
}

#[test]
fn blocks_without_stored_batches_or_syncs_roll_segments_and_are_readable_at_once() {
    let fixture = Fixture::new();
    let blocks = create_blocks(&CHAIN, 3, |_| 2, 1500, DEFAULT_EXPIRY_MS);
    let mut session = fixture.open_session();
    for (index, block) in blocks.iter().enumerate() {
        session.storage.store_block(block.clone());
        check_blocks(&session.reader, &blocks[..=index]).unwrap();
    }
    drop(session);
    assert!(fixture.get_path("data/000000000003").exists());
    check_blocks(&fixture.open_session().reader, &blocks).unwrap();
}

#[test]
fn read_batches_returns_only_the_selected_ones() {
    let fixture = Fixture::new();
    let expected = &BLOCKS[1].batches[1];
    let check_selection = |session: &Session| {
        let read_batches = |height| session.reader.read_batches(height, |id| *id == expected.id);
        assert_eq!(read_batches(Height(1)).unwrap(), Some(Vec::new()));
        assert_eq!(read_batches(Height(2)).unwrap(), Some(vec![Arc::clone(expected)]));
        assert_eq!(read_batches(Height(3)).unwrap(), None);
    };
    let mut session = fixture.open_session();
    session.commit_blocks(&BLOCKS[..2]);
    check_selection(&session);
    drop(session);
    check_selection(&fixture.open_session());
}

#[test]
fn wal_keeps_its_size_and_uncommitted_proposals_across_segments() {
    let fixture = Fixture::new();
    let get_wal_bytes = || {
        let entries = fs::read_dir(fixture.get_path("wal")).unwrap();
        entries.map(|entry| entry.unwrap().metadata().unwrap().len()).sum::<u64>()
    };
    let initial_bytes = get_wal_bytes();
    let mut session = fixture.open_session();
    session.commit_blocks(&BLOCKS[..2]);
    session.prepare_block(&BLOCKS[2]);
    // Each of these fills about a quarter of a segment.
    for view in 10..40 {
        session.persist_view(view, vec![create_proposal(&BLOCKS[3]); 500]);
    }
    drop(session);
    assert_eq!(get_wal_bytes(), initial_bytes);
    let recovered = fixture.open_session().recovered;
    assert_eq!(recovered.voting_state.view.0, 39);
    assert_eq!(recovered.proposals, [2, 3].map(|index| create_proposal(&BLOCKS[index])));
}

#[test]
fn opening_does_not_read_old_segments() {
    let fixture = Fixture::new();
    fixture.open_session().commit_blocks(&BLOCKS);
    fs::write(fixture.get_path("data/000000000000"), []).unwrap();
    let session = fixture.open_session();
    assert_eq!(session.reader.get_last_height(), Height(60));
    assert_eq!(session.reader.list_gaps(Height(60)), []);
    assert!(session.reader.read_block(Height(1)).unwrap().is_none());
}
