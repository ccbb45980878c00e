//! Snapshots and the calibration.

use std::fs;
use std::io::{self, Read};

use dalton_storage::{SnapshotStore, StorageError};
use dalton_types::{Height, SNAPSHOT_CHUNK_BYTES};

use crate::support::*;

fn create_content(height: u64) -> Vec<u8> {
    (0..height * 150_001).map(|index| (index % 251 + height) as u8).collect()
}

fn write_content(store: &SnapshotStore, height: u64) -> Result<(), StorageError> {
    store.write_snapshot(Height(height), |writer| writer.write_all(&create_content(height)))
}

fn assert_newest_height(store: &SnapshotStore, expected_height: u64) {
    let mut heights = store.list_heights().unwrap().into_iter().rev();
    let (height, mut reader) =
        heights.find_map(|height| Some((height, store.open_snapshot(height).ok()?))).unwrap();
    let mut content = Vec::new();
    reader.read_to_end(&mut content).unwrap();
    assert_eq!(height, Height(expected_height));
    assert!(content == create_content(expected_height));
}

#[test]
fn newest_three_are_kept_and_corrupt_ones_do_not_open() {
    let fixture = Fixture::new();
    let mut session = fixture.open_session();
    let store = session.storage.get_snapshot_store();
    assert_eq!(store.list_heights().unwrap(), []);
    session.commit_blocks(&BLOCKS[..5]);
    for height in 0..=5 {
        write_content(&store, height).unwrap();
        assert_newest_height(&store, height);
    }
    store.prune_snapshots(Height(2)).unwrap();
    assert_eq!(store.list_heights().unwrap(), [2, 3, 4, 5].map(Height));
    store.prune_snapshots(Height(9)).unwrap();
    assert_eq!(store.list_heights().unwrap(), [3, 4, 5].map(Height));

    fixture.flip_byte("snapshots/000000000005", 600_000);
    assert_newest_height(&store, 4);
    // This cuts the file at a frame boundary.
    let path = fixture.get_path("snapshots/000000000004");
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - PAGE_BYTES]).unwrap();
    assert_newest_height(&store, 3);
    fs::copy(fixture.get_path("snapshots/000000000003"), &path).unwrap();
    assert!(matches!(store.open_snapshot(Height(4)), Err(StorageError::Corrupt { .. })));
}

#[test]
fn failed_write_leaves_the_previous_snapshots() {
    let fixture = Fixture::new();
    let mut session = fixture.open_session();
    session.commit_blocks(&BLOCKS[..2]);
    let store = session.storage.get_snapshot_store();
    write_content(&store, 1).unwrap();
    let result = store.write_snapshot(Height(2), |writer| {
        writer.write_all(&create_content(4))?;
        Err::<(), _>(io::Error::other("injected failure"))
    });
    assert!(matches!(result, Err(StorageError::Io { .. })));
    assert_newest_height(&store, 1);
    assert_eq!(fs::read_dir(fixture.get_path("snapshots")).unwrap().count(), 1);
}

#[test]
fn chunks_have_a_fixed_size_however_they_were_written() {
    let fixture = Fixture::new();
    let session = fixture.open_session();
    let store = session.storage.get_snapshot_store();
    for size_bytes in [1, 2 * SNAPSHOT_CHUNK_BYTES, 2 * SNAPSHOT_CHUNK_BYTES + 1] {
        let content = &create_content(5)[..size_bytes];
        let write_pieces = |writer: &mut dyn io::Write| {
            content.chunks(70_001).try_for_each(|piece| writer.write_all(piece).and(writer.flush()))
        };
        store.write_snapshot(Height(7), write_pieces).unwrap();
        for (index, expected) in (0..).zip(content.chunks(SNAPSHOT_CHUNK_BYTES)) {
            assert!(store.read_chunk(Height(7), index).unwrap() == expected);
        }
        assert!(store.read_chunk(Height(7), u32::MAX).is_err());
    }
    drop(session);
    assert!(matches!(write_content(&store, 1), Err(StorageError::Closed)));
}

#[test]
fn calibration_is_replaced_and_checked() {
    let fixture = Fixture::new();
    let open_store = || fixture.open_session().storage.get_calibration_store();
    assert_eq!(open_store().read_calibration().unwrap(), None);
    for calibration in [&b"first calibration"[..], b"second"] {
        open_store().write_calibration(calibration).unwrap();
        assert_eq!(open_store().read_calibration().unwrap().unwrap(), calibration);
    }
    fixture.flip_byte("calibration", 5);
    assert!(matches!(open_store().read_calibration(), Err(StorageError::Corrupt { .. })));
}

#[test]
fn a_frame_of_another_log_does_not_pass_as_a_snapshot() {
    let fixture = Fixture::new();
    let session = fixture.open_session();
    let store = session.storage.get_snapshot_store();
    store.write_snapshot(Height(0), |writer| writer.write_all(b"state")).unwrap();
    let path = fixture.get_path("snapshots/000000000000");
    let mut content = fs::read(&path).unwrap();
    // The first frame of data segment 0 has the same position as that of snapshot 0.
    let segment = fs::read(fixture.get_path("data/000000000000")).unwrap();
    content[..PAGE_BYTES].copy_from_slice(&segment[..PAGE_BYTES]);
    fs::write(&path, content).unwrap();
    assert!(matches!(store.open_snapshot(Height(0)), Err(StorageError::Corrupt { .. })));
}
