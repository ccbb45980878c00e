//! Data of other releases: older data is upgraded, and newer data is refused and left intact.

use std::fs;
use std::path::Path;

use dalton_storage::{FORMAT_VERSION, StorageError};
use twox_hash::XxHash3_64;

use crate::support::*;

const MANIFEST_PATHS: [&str; 2] = ["manifest", "data/manifest"];
const HEADER_BYTES: usize = 56;

fn read_integer(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(*bytes[offset..].first_chunk().unwrap())
}

fn update_checksum(salt: u64, bytes: &mut [u8]) {
    let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
    *checksum = XxHash3_64::oneshot_with_seed(salt, content).to_le_bytes();
}

fn set_format_version(fixture: &Fixture, path: &str, version: u32) {
    let mut bytes = fs::read(fixture.get_path(path)).unwrap();
    bytes[8..12].copy_from_slice(&version.to_le_bytes());
    update_checksum(0, &mut bytes);
    fs::write(fixture.get_path(path), bytes).unwrap();
}

/// Overwrites the body of the frame at the start of `bytes`, and gives it valid checksums.
fn write_unknown_body(salt: u64, bytes: &mut [u8]) {
    let (header, rest) = bytes.split_at_mut(HEADER_BYTES);
    let body = &mut rest[..read_integer(header, 32) as usize];
    body.fill(0xee);
    header[40..48].copy_from_slice(&XxHash3_64::oneshot_with_seed(salt, body).to_le_bytes());
    update_checksum(salt, header);
}

fn create_used_fixture() -> Fixture {
    let fixture = Fixture::new();
    fixture.open_session().commit_blocks(&BLOCKS[..3]);
    fixture
}

/// Releases through 0.3.0 open a directory if either manifest has version 1.
#[test]
fn opening_a_version_1_directory_leaves_no_manifest_that_an_older_release_accepts() {
    for old_paths in [&MANIFEST_PATHS[..], &MANIFEST_PATHS[..1], &MANIFEST_PATHS[1..]] {
        let fixture = create_used_fixture();
        old_paths.iter().for_each(|path| set_format_version(&fixture, path, 1));
        let session = fixture.open_session();
        check_blocks(&session.reader, &BLOCKS[..3]).unwrap();
        assert_eq!(session.recovered.voting_state.view.0, 3);
        for path in MANIFEST_PATHS {
            assert_ne!(fs::read(fixture.get_path(path)).unwrap()[8..12], 1u32.to_le_bytes());
        }
    }
}

#[test]
fn one_manifest_of_a_newer_release_is_not_overwritten() {
    for path in MANIFEST_PATHS {
        let fixture = create_used_fixture();
        set_format_version(&fixture, path, FORMAT_VERSION + 1);
        let image = fixture.capture_image();
        assert!(matches!(fixture.get_open_error(), StorageError::UnsupportedVersion { .. }));
        assert!(fixture.capture_image() == image);
    }
}

#[test]
fn an_unknown_record_with_a_valid_checksum_is_not_damage() {
    let original = create_used_fixture().capture_image();
    let salt = read_integer(&original[Path::new("manifest")], 46);
    for (path, salt) in [
        ("wal/000000000000", XxHash3_64::oneshot_with_seed(salt, b"wal")),
        ("data/000000000000", salt),
    ] {
        let mut image = original.clone();
        write_unknown_body(salt, image.get_mut(Path::new(path)).unwrap());
        let fixture = Fixture::from_image(&image);
        let error = fixture.get_open_error();
        assert!(!error.is_damage() && error.to_string().contains("newer release"), "{error}");
        assert!(fixture.capture_image() == image);
    }
}
