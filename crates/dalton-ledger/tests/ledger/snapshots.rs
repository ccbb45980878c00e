//! Snapshots, the ids that headers carry, and replay.

use std::io;
use std::sync::Arc;

use dalton_ledger::*;
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::*;

use crate::fixture::*;

/// Commits blocks up to the first snapshot, whose state has an entry of every kind.
fn create_snapshot(fixture: &mut Fixture) -> Snapshot {
    let (open_ms, cutoff_ms) = (Timestamp(0), fixture.get_time_after(5000));
    let entry = fixture.commit_operation(0, Operation::AnnounceAuction { open_ms, cutoff_ms });
    fixture.commit_operation(1, create_bid(entry.id.into(), 0, 0));
    fixture.commit_operation(0, create_registration(9, Roles::default()));
    loop {
        fixture.commit_operation(1, create_transfer(9, 1));
        if let Some(snapshot) = fixture.ledger.take_pending_snapshot() {
            return snapshot;
        }
    }
}

fn encode_snapshot(snapshot: &Snapshot) -> Vec<u8> {
    let mut bytes = Vec::new();
    snapshot.write_to(&mut bytes).unwrap();
    bytes
}

fn load_snapshot(fixture: &Fixture, bytes: &[u8]) -> Result<Ledger, SnapshotError> {
    Ledger::from_snapshot(Arc::clone(&fixture.chain.context), bytes)
}

#[test]
fn later_blocks_do_not_change_a_snapshot() {
    let expected = encode_snapshot(&create_snapshot(&mut Fixture::new()));
    let mut fixture = Fixture::new();
    let snapshot = create_snapshot(&mut fixture);
    create_snapshot(&mut fixture);
    fixture.commit_transactions(fixture.get_time_after(1_000_000), &[]);

    let bytes = std::thread::scope(|scope| scope.spawn(|| encode_snapshot(&snapshot)).join());
    assert_eq!(bytes.unwrap(), expected);
    let digest = SnapshotId::compute_digest(&[Digest::hash_bulk(&expected)]);
    let id = SnapshotId { height: Height(SNAPSHOT_INTERVAL_BLOCKS), digest };
    assert_eq!(snapshot.get_id(), id);
    assert_eq!(load_snapshot(&fixture, &expected).unwrap().get_height(), id.height);
}

#[test]
fn header_carries_the_newest_snapshot_at_the_fixed_distance() {
    let mut fixture = Fixture::new();
    let mut ids = vec![SnapshotId::GENESIS];
    for height in 1..=SNAPSHOT_DISTANCE_BLOCKS + 3 * SNAPSHOT_INTERVAL_BLOCKS {
        let block = fixture.create_child(fixture.get_time_after(150), &[]);
        let carried = block.commit_to(&mut fixture.ledger).snapshot;
        let rank = height.saturating_sub(SNAPSHOT_DISTANCE_BLOCKS) / SNAPSHOT_INTERVAL_BLOCKS;
        assert_eq!(carried, ids[rank as usize]);
        let snapshot = fixture.ledger.take_pending_snapshot();
        assert_eq!(snapshot.is_some(), height % SNAPSHOT_INTERVAL_BLOCKS == 0);
        ids.extend(snapshot.map(|snapshot| snapshot.write_to(io::sink()).unwrap()));
    }
}

#[test]
fn failed_write_is_reported_and_can_be_repeated() {
    let snapshot = create_snapshot(&mut Fixture::new());
    let error = snapshot.write_to(&mut [0; 100][..]).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::WriteZero);
    assert_eq!(snapshot.get_id(), create_snapshot(&mut Fixture::new()).get_id());
}

#[test]
fn truncated_extended_or_foreign_snapshot_is_rejected() {
    let mut fixture = Fixture::new();
    let bytes = encode_snapshot(&create_snapshot(&mut fixture));
    for index in 0..bytes.len() {
        assert!(load_snapshot(&fixture, &bytes[..index]).is_err(), "length {index}");
    }
    let extended = [&bytes[..], &[0]].concat();
    assert!(matches!(load_snapshot(&fixture, &extended), Err(SnapshotError::TrailingBytes)));
    let foreign = Ledger::from_snapshot(TestChain::new(&[1], 1).context, &bytes[..]);
    assert!(matches!(foreign, Err(SnapshotError::WrongChain { .. })));
}

#[test]
fn changed_snapshot_loads_without_a_panic() {
    let mut fixture = Fixture::new();
    let bytes = encode_snapshot(&create_snapshot(&mut fixture));
    let mut invalid_state_count = 0;
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 0xff;

        let result = load_snapshot(&fixture, &changed);
        invalid_state_count += usize::from(matches!(result, Err(SnapshotError::InvalidState(_))));
    }
    assert!(invalid_state_count > 0);
}

#[test]
fn replay_commits_a_matching_block_and_rejects_any_other() {
    let Fixture { chain, mut ledger, .. } = Fixture::new();
    let transfer = chain.sign_transfer(1, GENESIS_TIME_MS.add_ms(1000));
    let batch = chain.create_batch(0, GENESIS_TIME_MS, std::slice::from_ref(&transfer));
    let mut block = chain.commit_block(&chain.context.genesis_header, vec![batch]);
    let header = &mut block.record.header;
    let mut executed =
        TestBlock::new(header.height, header.time_ms, std::slice::from_ref(&transfer));
    executed.batches.retain(|batch| batch.transactions.is_some());
    header.state_changes_hash = executed.execute_on(&ledger, &[]).0.state_changes_hash;

    type Change = fn(&mut BlockRecord);
    let changes: [(_, Change); 3] = [
        ("results", |record| record.results[0] = None),
        ("state_changes_hash", |record| record.header.state_changes_hash = Digest::ZERO),
        ("snapshot", |record| record.header.snapshot.height = Height(8)),
    ];
    for (field, change) in changes {
        let mut changed = block.clone();
        change(&mut changed.record);
        let expected = ReplayError::Divergence { height: Height(1), field };
        assert_eq!(ledger.replay_block(&changed), Err(expected));
    }
    assert_eq!(ledger.replay_block(&block), Ok(()));
    assert_eq!(ledger.find_position(&transfer.get_id()), Some((Height(1), 0)));
    let expected = ReplayError::WrongHeight { found: Height(1), expected: Height(2) };
    assert_eq!(ledger.replay_block(&block), Err(expected));
}
