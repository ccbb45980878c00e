//! Object names, and the envelope around metadata.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use dalton_types::{AuctionId, Digest, Height, PublicKey, decode, encode};
use object_store::path::Path;

use crate::{ArchiveError, Result, Store, WindowNumber};

const MAGIC: [u8; 8] = *b"DALTARCH";
const FORMAT_VERSION: u8 = 1;
/// The magic number, the version and the length of the value.
pub const ENVELOPE_HEADER_BYTES: usize = 13;
/// Heights 1, 513, 1025 and so on have a pointer to their window.
pub const POINTER_INTERVAL_BLOCKS: u64 = 512;
/// Snapshots are grouped by height, so that finding one lists a bounded number of them.
pub const SNAPSHOT_GROUP_BLOCKS: u64 = 1 << 20;
pub const SNAPSHOT_PREFIX: &str = "snapshots";
/// An empty object per snapshot, whose name reveals the loss of that snapshot.
pub const SNAPSHOT_MARKER_PREFIX: &str = "snapshot-markers";
pub const INDEX_PREFIX: &str = "indexes";
pub const INDEX_PROOF_PREFIX: &str = "index-proofs";
pub const FRAGMENT_PREFIX: &str = "fragments";
/// An empty object per fragment, whose name reveals the loss of that fragment.
pub const FRAGMENT_MARKER_PREFIX: &str = "fragment-markers";
pub const FRAGMENT_PREFIXES: [&str; 2] = [FRAGMENT_PREFIX, FRAGMENT_MARKER_PREFIX];
const SEGMENT_PREFIX: &str = "segments";
const REPAIRED_SEGMENT_PREFIX: &str = "repaired-segments";
pub const WINDOW_PREFIXES: [&str; 3] = [INDEX_PREFIX, SEGMENT_PREFIX, REPAIRED_SEGMENT_PREFIX];
pub const SEGMENT_PREFIXES: [&str; 2] = [SEGMENT_PREFIX, REPAIRED_SEGMENT_PREFIX];
const HEIGHT_PREFIX: &str = "heights";
pub const AUCTION_PREFIX: &str = "auctions";
pub const CONFIGURATION_PREFIX: &str = "configurations";
pub const TAIL_PREFIX: &str = "tails";
/// Segments and tails with certified blocks that a chain recovery has discarded.
pub const DISCARDED_PREFIX: &str = "discarded";
pub const DIRECTORY_PREFIXES: [&str; 13] = [
    AUCTION_PREFIX,
    CONFIGURATION_PREFIX,
    DISCARDED_PREFIX,
    FRAGMENT_MARKER_PREFIX,
    FRAGMENT_PREFIX,
    HEIGHT_PREFIX,
    INDEX_PREFIX,
    INDEX_PROOF_PREFIX,
    REPAIRED_SEGMENT_PREFIX,
    SEGMENT_PREFIX,
    SNAPSHOT_MARKER_PREFIX,
    SNAPSHOT_PREFIX,
    TAIL_PREFIX,
];
/// Numbered objects are grouped, which keeps the directories of a local store small.
pub const GROUP_SIZE: u64 = 1000;

pub fn get_root_path() -> Path {
    Path::from("root")
}

pub fn get_group_path(prefix: &str, group: u64) -> Path {
    Path::from(format!("{prefix}/{group:09}"))
}

pub fn get_numbered_path(prefix: &str, number: u64) -> Path {
    get_group_path(prefix, number / GROUP_SIZE).join(format!("{number:012}"))
}

pub fn parse_object_number(path: &Path) -> Option<u64> {
    path.filename()?.parse().ok()
}

/// Returns the window that `path` is the index or a segment of.
pub fn parse_window_number(path: &Path) -> Option<WindowNumber> {
    let number = path.parts().nth(2)?.as_ref().parse().ok()?;
    let prefixes = [
        get_index_path(number),
        get_segment_prefix(number, false),
        get_segment_prefix(number, true),
    ];
    prefixes.iter().any(|prefix| path.prefix_matches(prefix)).then_some(number)
}

pub fn get_index_path(window: WindowNumber) -> Path {
    get_numbered_path(INDEX_PREFIX, window)
}

pub fn get_index_proof_path(window: WindowNumber, signer: PublicKey) -> Path {
    format!("{}-{signer}", get_numbered_path(INDEX_PROOF_PREFIX, window)).into()
}

pub fn parse_index_proof_window(path: &Path) -> Option<WindowNumber> {
    path.filename()?.split_once('-')?.0.parse().ok()
}

/// `prefix` is one of [`FRAGMENT_PREFIXES`].
pub fn get_fragment_path(
    prefix: &str,
    window: WindowNumber,
    heights: &RangeInclusive<Height>,
) -> Path {
    get_numbered_path(prefix, window).join(format!("{}-{}", heights.start().0, heights.end().0))
}

pub fn parse_fragment_path(path: &Path) -> Option<(WindowNumber, RangeInclusive<Height>)> {
    let (first, last) = path.filename()?.split_once('-')?;
    let heights = Height(first.parse().ok()?)..=Height(last.parse().ok()?);
    Some((parse_object_number(&path.parent()?)?, heights))
}

/// A repair has its own prefix, so that no writer deletes its segments as unreferenced.
pub fn get_segment_prefix(window: WindowNumber, is_repaired: bool) -> Path {
    get_numbered_path(if is_repaired { REPAIRED_SEGMENT_PREFIX } else { SEGMENT_PREFIX }, window)
}

pub fn get_segment_path(window: WindowNumber, is_repaired: bool, digest: Digest) -> Path {
    get_segment_prefix(window, is_repaired).join(digest.to_string())
}

pub fn get_tail_path(window: WindowNumber, last_height: Height) -> Path {
    Path::from(format!("{TAIL_PREFIX}/{window}-{}", last_height.0))
}

pub fn parse_tail_path(path: &Path) -> Option<(WindowNumber, Height)> {
    let (window, last_height) = path.filename()?.split_once('-')?;
    Some((window.parse().ok()?, Height(last_height.parse().ok()?)))
}

pub fn get_discarded_path(first_height: Height, digest: Digest) -> Path {
    Path::from(format!("{DISCARDED_PREFIX}/{}-{digest}", first_height.0))
}

pub fn has_segment_digest(path: &Path, bytes: &[u8]) -> bool {
    path.filename() == Some(&Digest::hash_bulk(bytes).to_string())
}

/// Returns the name of the nearest pointer at or below `height`.
pub fn get_height_pointer_path(height: Height) -> Path {
    get_numbered_path(HEIGHT_PREFIX, height.subtract_blocks(1).0 / POINTER_INTERVAL_BLOCKS)
}

/// Returns the pointers of the blocks after `parent_height` through `last_height`.
pub fn list_height_pointers(
    parent_height: Height,
    last_height: Height,
) -> impl Iterator<Item = Path> {
    let [start, end] =
        [parent_height, last_height].map(|height| height.0.div_ceil(POINTER_INTERVAL_BLOCKS));
    (start..end).map(|number| get_numbered_path(HEIGHT_PREFIX, number))
}

pub fn get_auction_pointer_path(id: AuctionId) -> Path {
    Path::from(format!("{AUCTION_PREFIX}/{:02x}/{id}", id.0[0]))
}

pub fn get_configuration_path(number: u64) -> Path {
    get_numbered_path(CONFIGURATION_PREFIX, number)
}

/// `prefix` is one of [`SNAPSHOT_PREFIX`] and [`SNAPSHOT_MARKER_PREFIX`].
pub fn get_snapshot_path(prefix: &str, height: Height) -> Path {
    get_group_path(prefix, height.0 / SNAPSHOT_GROUP_BLOCKS).join(format!("{:012}", height.0))
}

/// The checksum covers `path`, so that an object under another name is detected.
fn compute_checksum(path: &Path, content: &[u8]) -> blake3::Hash {
    blake3::Hasher::new().update(&encode(path.as_ref())).update(content).finalize()
}

pub fn encode_envelope(path: &Path, value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(&(MAGIC, FORMAT_VERSION, encode(value)));
    bytes.extend(compute_checksum(path, &bytes).as_bytes());
    bytes
}

/// Returns the size that the envelope at the start of `bytes` declares.
pub fn get_envelope_size(path: &Path, bytes: &[u8]) -> Result<usize> {
    let header = bytes.get(..ENVELOPE_HEADER_BYTES).map(decode::<([u8; 8], u8, u32)>);
    match header {
        Some(Ok((MAGIC, _, length))) => {
            Ok(ENVELOPE_HEADER_BYTES + length as usize + blake3::OUT_LEN)
        }
        _ => Err(ArchiveError::from_damage(path, "it does not start with the magic number")),
    }
}

/// Decodes the envelope at the start of `bytes`.
pub fn decode_envelope<T: BorshDeserialize>(path: &Path, bytes: &[u8]) -> Result<T> {
    let (content, _) = (bytes.get(..get_envelope_size(path, bytes)?))
        .and_then(<[u8]>::split_last_chunk::<{ blake3::OUT_LEN }>)
        .filter(|(content, checksum)| compute_checksum(path, content) == **checksum)
        .ok_or_else(|| ArchiveError::from_damage(path, "it is truncated or fails its checksum"))?;
    match content[MAGIC.len()] {
        FORMAT_VERSION => decode(&content[ENVELOPE_HEADER_BYTES..])
            .map_err(|error| ArchiveError::from_damage(path, error)),
        version => Err(ArchiveError::UnsupportedVersion { path: path.clone(), version }),
    }
}

impl Store {
    pub(crate) async fn read_value<T: BorshDeserialize>(&self, path: &Path) -> Result<T> {
        decode_envelope(path, &self.read_object(path).await?)
    }

    pub(crate) async fn write_value(&self, path: &Path, value: &impl BorshSerialize) -> Result<()> {
        self.write_object(path, Bytes::from(encode_envelope(path, value))).await
    }
}
