//! Searching by time and by transaction id.

use dalton_storage::{BlockReader, TransactionLookup};
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::{Digest, Height, MAX_EXPIRY_MS, Timestamp, TransactionId};

use crate::support::*;

fn find_position(reader: &BlockReader, id: &TransactionId) -> Option<(Height, u32)> {
    match reader.find_transaction(id).unwrap() {
        TransactionLookup::Found { block, index } => Some((block.record.header.height, index)),
        TransactionLookup::Absent { .. } => None,
        TransactionLookup::Incomplete => panic!("a block that could hold {id} is missing"),
    }
}

#[test]
fn find_height_returns_the_first_block_at_or_after_a_time() {
    let fixture = Fixture::new();
    let mut session = fixture.open_session();
    assert_eq!(session.reader.find_height_at_or_after(Timestamp(0)).unwrap(), None);
    session.commit_blocks(&BLOCKS[..13]);
    for time_ms in (0..2100).map(|offset_ms| GENESIS_TIME_MS.add_ms(offset_ms)) {
        let mut headers = BLOCKS[..13].iter().map(|block| &block.record.header);
        let expected = headers.find(|header| header.time_ms >= time_ms).map(|header| header.height);
        assert_eq!(session.reader.find_height_at_or_after(time_ms).unwrap(), expected);
    }
}

#[test]
fn transactions_are_found_at_both_ends_of_the_expiry_range() {
    let chain = TestChain::with_genesis_change(&[1; 2], 2, |genesis| {
        genesis.parameters.block_interval_ms = 2000;
    });
    for expiry_lead_ms in [1, MAX_EXPIRY_MS] {
        let blocks = create_blocks(&chain, 70, |_| 2, 2, expiry_lead_ms);
        let fixture = Fixture::with_chain(&chain);
        let check_block = |reader: &BlockReader, block_index: usize| {
            for (index, entry) in blocks[block_index].body.entries.iter().enumerate() {
                let expected = (Height(block_index as u64 + 1), index as u32);
                assert_eq!(find_position(reader, &entry.id), Some(expected));
            }
        };
        let mut session = fixture.open_session();
        for (block_index, block) in blocks.iter().enumerate() {
            session.storage.store_block(block.clone());
            check_block(&session.reader, block_index);
        }
        drop(session);
        let session = fixture.open_session();
        (0..blocks.len()).for_each(|block_index| check_block(&session.reader, block_index));
    }
}

#[test]
fn absent_transaction_reports_the_searched_height_and_time() {
    let fixture = Fixture::new();
    let mut session = fixture.open_session();
    let check_absence = |reader: &BlockReader, id, expected| {
        let Ok(TransactionLookup::Absent { searched_height, searched_time_ms }) =
            reader.find_transaction(&id)
        else {
            panic!("{id} must be absent");
        };
        assert_eq!((searched_height, searched_time_ms), expected);
    };
    let stored_id = BLOCKS[2].body.entries[0].id;
    check_absence(&session.reader, stored_id, (Height(0), GENESIS_TIME_MS));

    session.commit_blocks(&BLOCKS[..5]);
    let expected = (Height(5), BLOCKS[4].record.header.time_ms);
    let mut same_fingerprint_id = stored_id;
    same_fingerprint_id.0[39] ^= 1;
    check_absence(&session.reader, same_fingerprint_id, expected);
    for expiry_ms in [Timestamp(0), stored_id.get_expiry_ms(), Timestamp(u64::MAX)] {
        check_absence(&session.reader, TransactionId::new(expiry_ms, Digest::ZERO), expected);
    }
}

#[test]
fn lookup_reads_no_block_that_the_filter_rules_out() {
    let fixture = Fixture::new();
    fixture.open_session().commit_blocks(&BLOCKS);
    std::fs::write(fixture.get_path("data/000000000000"), []).unwrap();
    let session = fixture.open_session();
    assert_eq!(
        find_position(&session.reader, &BLOCKS[50].body.entries[3].id),
        Some((Height(51), 3))
    );
    // Damage must not be reported as absence.
    let lookup = session.reader.find_transaction(&BLOCKS[0].body.entries[3].id);
    assert!(matches!(lookup, Ok(TransactionLookup::Incomplete)));
}

#[test]
fn absence_is_reported_only_if_no_missing_block_could_hold_the_transaction() {
    let chain = TestChain::with_genesis_change(&[1; 2], 2, |genesis| {
        genesis.parameters.block_interval_ms = 2000;
    });
    let blocks = create_blocks(&chain, 200, |_| 0, 0, 0);
    for gap in [1..2, 1..90, 70..71, 70..140, 195..200] {
        let fixture = Fixture::with_chain(&chain);
        let mut session = fixture.open_session();
        let (missing, stored): (Vec<_>, Vec<_>) =
            blocks.iter().partition(|block| gap.contains(&block.record.header.height.0));
        stored.into_iter().for_each(|block| session.storage.store_block(block.clone()));
        for expiry_ms in (0..410).map(|seconds| GENESIS_TIME_MS.add_ms(seconds * 1000)) {
            let id = TransactionId::new(expiry_ms, Digest::ZERO);
            // A missing block's time is known only to lie between those of its neighbours.
            let could_hold = |slack_ms| {
                let times =
                    expiry_ms.subtract_ms(MAX_EXPIRY_MS + slack_ms)..expiry_ms.add_ms(slack_ms);
                missing.iter().any(|block| times.contains(&block.record.header.time_ms))
            };
            match session.reader.find_transaction(&id).unwrap() {
                TransactionLookup::Incomplete => assert!(could_hold(2001), "{gap:?} {expiry_ms}"),
                _ => assert!(!could_hold(0), "{gap:?} {expiry_ms}"),
            }
        }
    }
}

#[test]
fn one_search_finds_each_block_once_and_reports_a_gap() {
    let fixture = Fixture::new();
    let mut session = fixture.open_session();
    let entries = [3, 17, 41].iter().flat_map(|height| &BLOCKS[height - 1].body.entries);
    let ids: std::collections::HashSet<_> = entries.map(|entry| entry.id).collect();
    for (missing_height, expected_heights) in [(17, &[3, 41][..]), (0, &[3, 17, 41])] {
        let blocks = BLOCKS.iter().filter(|block| block.record.header.height.0 != missing_height);
        blocks.for_each(|block| session.storage.store_block(block.clone()));
        // This waits until the blocks are read from the disk, through their fingerprints.
        session.storage.get_snapshot_store().write_snapshot(Height(0), |_| Ok(())).unwrap();
        let mut search = session.reader.start_search(ids.clone()).unwrap();
        let mut heights = Vec::new();
        let result = loop {
            match search.find_next_block().unwrap() {
                TransactionLookup::Found { block, .. } => {
                    heights.push(block.record.header.height.0)
                }
                result => break result,
            }
        };
        assert_eq!(heights, expected_heights);
        assert_eq!(matches!(result, TransactionLookup::Incomplete), missing_height > 0);
    }
}
