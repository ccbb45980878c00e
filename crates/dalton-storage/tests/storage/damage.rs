//! Damage to synced data leaves gaps or requires a `Rejoin`. It never gives other data, a log that
//! silently forgets a vote, or a directory that does not open.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use dalton_types::Height;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::support::*;

const BLOCK_COUNT: usize = 34;

/// Has committed blocks, and one that is only prepared.
static IMAGE: LazyLock<Image> = LazyLock::new(|| {
    let fixture = Fixture::new();
    let mut session = fixture.open_session();
    // A block that shared a frame with the next batch would make the layout depend on thread timing.
    let get_index_bytes = || fixture.get_path("index").metadata().unwrap().len();
    for block in BLOCKS[..BLOCK_COUNT].chunks(1) {
        let index_bytes = get_index_bytes();
        session.commit_blocks(block);
        wait_until(|| get_index_bytes() > index_bytes);
    }
    session.prepare_block(&BLOCKS[BLOCK_COUNT]);
    drop(session);
    fixture.capture_image()
});

#[derive(Debug, Default, PartialEq)]
struct Loss {
    requires_rejoin: bool,
    heights: Vec<u64>,
}

/// Checks all that is left, then stores the lost blocks again and checks the repaired directory.
fn check_and_repair(fixture: &Fixture) -> Loss {
    let mut session = fixture.open_session();
    let (recovered, prepared) = (&session.recovered, &BLOCKS[BLOCK_COUNT]);
    let requires_rejoin = recovered.voting_state.requires_rejoin;
    if !requires_rejoin {
        assert_eq!(recovered.voting_state.view.0, BLOCK_COUNT as u64 + 1);
        // The proposals of lost blocks can precede it.
        assert!(recovered.proposals.last() == Some(&create_proposal(prepared)));
    }
    let mut heights = Vec::new();
    for expected in &BLOCKS[..BLOCK_COUNT] {
        let height = expected.record.header.height;
        match session.reader.read_block(height).unwrap() {
            Some(block) => {
                assert_eq!((&block.record, &block.batches), (&expected.record, &expected.batches))
            }
            None => heights.push(height.0),
        }
    }
    let gaps = session.reader.list_gaps(Height(BLOCK_COUNT as u64));
    assert_eq!(gaps.into_iter().flatten().collect::<Vec<_>>(), heights);
    for &height in heights.iter().rev() {
        session.storage.store_block(BLOCKS[height as usize - 1].clone());
    }
    drop(session);
    let session = fixture.open_session();
    check_blocks(&session.reader, &BLOCKS[..BLOCK_COUNT]).unwrap();
    assert_eq!(session.recovered.voting_state.requires_rejoin, requires_rejoin);
    Loss { requires_rejoin, heights }
}

/// Asserts that `loss` is confined to what the file at `path` holds.
fn check_loss(path: &Path, loss: &Loss, max_block_count: usize) {
    let name = path.to_str().unwrap();
    assert!(name.starts_with("wal/0") || !loss.requires_rejoin, "{name}: {loss:?}");
    let max_block_count = if name.starts_with("data/0") { max_block_count } else { 0 };
    assert!(loss.heights.len() <= max_block_count, "{name}: {loss:?}");
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlipBit(u8),
    Truncate,
    TruncateAtPage,
    ZeroBytes(usize),
}

fn generate_damage() -> impl Strategy<Value = Damage> {
    prop_oneof![
        (0..8u8).prop_map(Damage::FlipBit),
        Just(Damage::Truncate),
        Just(Damage::TruncateAtPage),
        (1..100_000usize).prop_map(Damage::ZeroBytes),
    ]
}

proptest! {
    #[test]
    fn damage_at_any_offset_is_confined_and_repairable(
        file: Index,
        offset: Index,
        damage in generate_damage(),
    ) {
        let mut image = IMAGE.clone();
        let (path, bytes) = image.iter_mut().nth(file.index(IMAGE.len())).unwrap();
        // Most of a write-ahead log file is unused.
        let offset = offset.index(bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0) + 1);
        match damage {
            Damage::FlipBit(bit) => bytes[offset] ^= 1 << bit,
            Damage::Truncate => bytes.truncate(offset),
            Damage::TruncateAtPage => bytes.truncate(offset - offset % PAGE_BYTES),
            Damage::ZeroBytes(count) => bytes[offset..].iter_mut().take(count).for_each(|byte| *byte = 0),
        }
        let path = path.clone();
        let max_block_count = if matches!(damage, Damage::FlipBit(_)) { 2 } else { MAX_BLOCKS_PER_SEGMENT };
        check_loss(&path, &check_and_repair(&Fixture::from_image(&image)), max_block_count);
    }
}

/// Includes a block of the next segment whose batches are in this one.
const MAX_BLOCKS_PER_SEGMENT: usize = 13;

fn get_last_data_path() -> &'static str {
    IMAGE.keys().filter_map(|path| path.to_str()).rfind(|path| path.starts_with("data/0")).unwrap()
}

#[test]
fn any_file_can_be_missing() {
    for path in IMAGE.keys() {
        let fixture = Fixture::from_image(&IMAGE);
        fs::remove_file(fixture.get_path(path)).unwrap();
        let gaps = fixture.open_session().reader.list_gaps(Height(BLOCK_COUNT as u64));
        assert!(path != Path::new("data/000000000001") || !gaps.is_empty(), "it is found at start");
        let loss = check_and_repair(&fixture);
        assert_eq!(loss.requires_rejoin, path.to_str().unwrap().starts_with("wal/0"));
        check_loss(path, &loss, MAX_BLOCKS_PER_SEGMENT);
    }
}

#[test]
fn any_subdirectory_can_be_missing() {
    for (name, requires_rejoin, block_count) in
        [("wal", true, 0), ("data", false, BLOCK_COUNT), ("snapshots", false, 0)]
    {
        let fixture = Fixture::from_image(&IMAGE);
        fs::remove_dir_all(fixture.get_path(name)).unwrap();
        let loss = check_and_repair(&fixture);
        assert_eq!((loss.requires_rejoin, loss.heights.len()), (requires_rejoin, block_count));
    }
}

#[test]
fn damage_to_synced_votes_requires_a_rejoin() {
    let path = "wal/000000000000";
    let find_last_byte = |bytes: &[u8]| bytes.iter().rposition(|&byte| byte != 0).unwrap();
    let bytes = &IMAGE[Path::new(path)];
    let find_previous_byte = |offset| find_last_byte(&bytes[..offset / PAGE_BYTES * PAGE_BYTES]);
    // The last frame has one page, and precedes the end marker and its duplicate.
    let last_offset = find_previous_byte(find_previous_byte(find_last_byte(bytes)));
    // Without the marker, later frame headers show that a frame was synced.
    for (offset, has_marker) in [(last_offset, true), (0, false), (20 * PAGE_BYTES, false)] {
        let fixture = Fixture::from_image(&IMAGE);
        if !has_marker {
            fixture.flip_byte("wal/synced", 0);
        }
        fixture.flip_byte(path, offset as u64);
        assert_eq!(check_and_repair(&fixture), Loss { requires_rejoin: true, heights: Vec::new() });
    }
}

#[test]
fn a_damaged_segment_is_not_truncated() {
    let path = get_last_data_path();
    for offset in (0..IMAGE[Path::new(path)].len()).step_by(PAGE_BYTES) {
        let fixture = Fixture::from_image(&IMAGE);
        fixture.flip_byte("data/synced", 0);
        fixture.flip_byte(path, offset as u64);
        let expected = fs::read(fixture.get_path(path)).unwrap();
        check_loss(Path::new(path), &check_and_repair(&fixture), 2);
        assert!(fs::read(fixture.get_path(path)).unwrap().starts_with(&expected));
    }
}

#[test]
fn a_damaged_index_is_rebuilt_without_peers() {
    let expected = &IMAGE[Path::new("index")];
    for damaged in [10..11, 500..2000, 0..expected.len()] {
        let mut image = IMAGE.clone();
        image.get_mut(Path::new("index")).unwrap()[damaged].fill(0xff);
        let fixture = Fixture::from_image(&image);
        assert_eq!(check_and_repair(&fixture), Loss::default());
        assert_eq!(&fs::read(fixture.get_path("index")).unwrap(), expected);
    }
}

#[test]
fn later_data_frame_shows_that_a_damaged_one_was_synced() {
    let fixture = Fixture::new();
    let mut session = fixture.open_session();
    session.storage.store_block(BLOCKS[0].clone());
    // This syncs the data log without a write-ahead log entry.
    session.storage.get_snapshot_store().write_snapshot(Height(0), |_| Ok(())).unwrap();
    session.storage.store_block(BLOCKS[1].clone());
    drop(session);
    fixture.flip_byte("data/synced", 0);
    fixture.flip_byte("data/000000000000", PAGE_BYTES as u64);
    let reader = fixture.open_session().reader;
    assert_eq!(reader.list_gaps(Height(3)), [1..2, 3..4]);
}

/// A peer supplies the batch, or `dalton chain recover` discards the block. Both need the log's votes.
#[test]
fn a_damaged_batch_of_a_prepared_block_is_dropped_and_the_votes_are_kept() {
    let prepared = &BLOCKS[BLOCK_COUNT];
    let batch = &prepared.batches[0];
    assert!(Fixture::from_image(&IMAGE).open_session().recovered.batches.contains(batch));

    let mut image = IMAGE.clone();
    let signature = batch.payload.last_chunk::<64>().unwrap();
    let stored_byte = image.values_mut().find_map(|bytes| {
        let offset = bytes.windows(signature.len()).position(|window| window == signature)?;
        Some(&mut bytes[offset])
    });
    *stored_byte.expect("the data log holds the batch") ^= 1;
    let recovered = Fixture::from_image(&image).open_session().recovered;
    assert!(!recovered.voting_state.requires_rejoin);
    assert!(recovered.proposals.last() == Some(&create_proposal(prepared)));
    assert!(recovered.batches.iter().all(|other| other.id != batch.id));
}
