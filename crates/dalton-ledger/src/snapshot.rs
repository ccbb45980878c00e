//! Copy-on-write snapshots, their encoding, and the snapshot id that each header carries.
//!
//! The encoding is [`MAGIC`], the version, the chain id, the ids of earlier snapshots and
//! the state. Its digest is the hash of its chunks' hashes, so that each chunk can be verified alone.
//! The earlier ids are those that headers above the snapshot still carry, which a restarted validator
//! could not compute.
//!
//! Version 2 appends the [`Sections`]. A state whose sections are all empty is written as version 1,
//! so that the blocks of a chain that began without them give the same digests. Version 3 is the
//! state after a block of rules version 2, and appends the [`Sections`] and the [`Version3Sections`].
//! Version 4 is the state after a block of rules version 3, and also appends the [`Version4Sections`].
//! It ends with [`OPTIONAL_SECTIONS_TAG`] and the [`OptionalSections`], unless those are empty.
//! Version 5 is the state after a block of rules version 4, with the [`Version5Sections`] before that tag.
//! Versions 6 and 7, of rules versions 5 and 6, likewise add the [`Version6Sections`] and the [`Version7Sections`].

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    ChainContext, ChainId, Digest, Height, RulesVersion, SNAPSHOT_CHUNK_BYTES,
    SNAPSHOT_DISTANCE_BLOCKS, SnapshotId, Timestamp,
};

use crate::sections::{
    OptionalSections, Sections, Version3Sections, Version4Sections, Version5Sections,
    Version6Sections, Version7Sections,
};
use crate::state::{State, StateImage};
use crate::work_limits::WorkLimits;

const MAGIC: [u8; 8] = *b"DALTSNAP";
const VERSION_WITHOUT_SECTIONS: u8 = 1;
const VERSION_WITH_SECTIONS: u8 = 2;
const VERSION_OF_RULES_2: u8 = 3;
const VERSION_OF_RULES_3: u8 = 4;
const VERSION_OF_RULES_4: u8 = 5;
const VERSION_OF_RULES_5: u8 = 6;
const VERSION_OF_RULES_6: u8 = 7;
const OPTIONAL_SECTIONS_TAG: u8 = 1;

#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error("the snapshot is unreadable, truncated or malformed: {0}")]
    Unreadable(#[from] io::Error),
    #[error("the input is not a ledger snapshot")]
    WrongMagic,
    #[error("snapshot version is {0}, but this release reads versions 1 to {VERSION_OF_RULES_6}")]
    UnsupportedVersion(u8),
    #[error("the snapshot is of chain {found}, but this chain's id is {expected}")]
    WrongChain { found: ChainId, expected: ChainId },
    #[error("the snapshot has bytes after its state")]
    TrailingBytes,
    #[error("the snapshot holds an invalid state: {0}")]
    InvalidState(String),
}

/// The state after one block. It shares memory with the ledger, and later blocks do not change it.
#[derive(Clone)]
pub struct Snapshot {
    id: Arc<LazyId>,
    content: Arc<Content>,
}

struct Content {
    chain_id: ChainId,
    earlier_ids: Vec<Arc<LazyId>>,
    state: StateImage,
}

/// A snapshot id whose digest is computed on first use.
pub(crate) struct LazyId {
    height: Height,
    digest: OnceLock<Digest>,
    /// Released once `digest` is set, so that an id does not keep an old state in memory.
    content: Mutex<Option<Arc<Content>>>,
}

impl Snapshot {
    pub fn get_height(&self) -> Height {
        self.id.height
    }

    /// Hashes the whole state, unless a clone was hashed or written before.
    pub fn get_id(&self) -> SnapshotId {
        self.id.resolve_id()
    }

    /// Streams the encoding to `writer`, which needs no buffer of its own, and returns the id.
    pub fn write_to(&self, writer: impl Write) -> io::Result<SnapshotId> {
        // Writing outside of the `OnceLock` keeps a stalled disk from blocking block execution.
        let digest = self.content.write_encoding(writer)?;
        Ok(self.id.initialize_digest(|| digest))
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Snapshot(height {})", self.get_height())
    }
}

impl Content {
    fn write_encoding(&self, writer: impl Write) -> io::Result<Digest> {
        let earlier_ids: Vec<_> = self.earlier_ids.iter().map(|id| id.resolve_id()).collect();
        let hashing = HashingWriter { writer, hasher: ChunkHasher::default() };
        let mut buffered = BufWriter::with_capacity(SNAPSHOT_CHUNK_BYTES, hashing);
        let head = &self.state.head;
        let sections = Sections::from_head(head);
        let version = match head.rules_version {
            RulesVersion::V1 if sections.is_empty() => VERSION_WITHOUT_SECTIONS,
            RulesVersion::V1 => VERSION_WITH_SECTIONS,
            RulesVersion::V2 => VERSION_OF_RULES_2,
            RulesVersion::V3 => VERSION_OF_RULES_3,
            RulesVersion::V4 => VERSION_OF_RULES_4,
            RulesVersion::V5 => VERSION_OF_RULES_5,
            RulesVersion::V6 => VERSION_OF_RULES_6,
        };
        (MAGIC, version, self.chain_id, earlier_ids, &self.state).serialize(&mut buffered)?;
        if version >= VERSION_WITH_SECTIONS {
            sections.serialize(&mut buffered)?;
        }
        if version >= VERSION_OF_RULES_2 {
            Version3Sections::from_head(head).serialize(&mut buffered)?;
        }
        if version >= VERSION_OF_RULES_3 {
            Version4Sections::from_head(head).serialize(&mut buffered)?;
        }
        if version >= VERSION_OF_RULES_4 {
            Version5Sections::from_head(head).serialize(&mut buffered)?;
        }
        if version >= VERSION_OF_RULES_5 {
            Version6Sections::from_head(head).serialize(&mut buffered)?;
        }
        if version >= VERSION_OF_RULES_6 {
            Version7Sections::from_head(head).serialize(&mut buffered)?;
        }
        if let Some(sections) = OptionalSections::from_head(head) {
            (OPTIONAL_SECTIONS_TAG, sections).serialize(&mut buffered)?;
        }
        let HashingWriter { mut writer, hasher } = buffered.into_inner()?;
        writer.flush()?;
        Ok(hasher.finish_digest())
    }
}

impl LazyId {
    fn from_id(SnapshotId { height, digest }: SnapshotId) -> Arc<Self> {
        Arc::new(Self { height, digest: digest.into(), content: Mutex::new(None) })
    }

    /// Hashes the snapshot if nothing else has.
    pub fn resolve_id(&self) -> SnapshotId {
        self.initialize_digest(|| {
            let content = self.lock_content().clone().expect("an id without a digest has content");
            content.write_encoding(io::sink()).expect("a sink accepts all writes")
        })
    }

    fn initialize_digest(&self, compute_digest: impl FnOnce() -> Digest) -> SnapshotId {
        let digest = *self.digest.get_or_init(compute_digest);
        let released = self.lock_content().take();
        drop(released);
        SnapshotId { height: self.height, digest }
    }

    fn lock_content(&self) -> MutexGuard<'_, Option<Arc<Content>>> {
        self.content.lock().expect("no holder of the lock panics")
    }
}

/// Replaying this many transactions takes about half a second.
const MIN_REPLAY_TRANSACTION_COUNT: u64 = 1_000_000;
/// A local snapshot this long before a switch of release is on the disk in time, and leaves the next
/// process little to replay.
const SWITCH_SNAPSHOT_LEAD_MS: u64 = 3000;

/// Takes snapshots, and keeps the ids that the headers above the last committed block carry.
///
/// Under load it also takes local snapshots, which no header names, to bound the replay at a restart.
pub(crate) struct SnapshotSchedule {
    interval_blocks: u64,
    /// In height order, without gaps, from the id that the next header carries.
    ids: VecDeque<Arc<LazyId>>,
    pending: Option<Snapshot>,
    /// Since the last snapshot of either kind.
    transaction_count: u64,
    /// The `earliest_ms` of the last scheduled switch for which a snapshot was taken.
    prepared_switch_ms: Timestamp,
}

impl SnapshotSchedule {
    pub fn from_genesis(context: &ChainContext) -> Self {
        Self::from_ids(context, vec![SnapshotId::GENESIS])
    }

    fn from_ids(context: &ChainContext, ids: Vec<SnapshotId>) -> Self {
        let interval_blocks = context.parameters.snapshot_interval_blocks;
        Self {
            interval_blocks,
            ids: ids.into_iter().map(LazyId::from_id).collect(),
            pending: None,
            transaction_count: 0,
            prepared_switch_ms: Timestamp(0),
        }
    }

    /// Returns the id for the header at `height`.
    pub fn get_header_id(&self, height: Height) -> Arc<LazyId> {
        let carried_height = self.get_carried_height(height);
        let id = self.ids.iter().find(|id| id.height == carried_height);
        id.expect("a block has fewer than SNAPSHOT_DISTANCE_BLOCKS uncommitted ancestors").clone()
    }

    /// Must be called after each commit.
    pub fn handle_commit(&mut self, state: &State, transaction_count: usize) {
        let (chain_id, height) = (state.context.chain_id, state.head.height);
        let carried_height = self.get_carried_height(height.add_blocks(1));
        self.ids.retain(|id| id.height >= carried_height);
        self.transaction_count += transaction_count as u64;
        let is_scheduled = height.0.is_multiple_of(self.interval_blocks);
        let switch_ms = find_imminent_switch(state).filter(|&it| it != self.prepared_switch_ms);
        if is_scheduled || switch_ms.is_some() || self.is_local_snapshot_due(state) {
            self.prepared_switch_ms = switch_ms.unwrap_or(self.prepared_switch_ms);
            self.transaction_count = 0;
            let earlier_ids = self.ids.iter().cloned().collect();
            let content = Arc::new(Content { chain_id, earlier_ids, state: state.create_image() });
            let unhashed = Mutex::new(Some(Arc::clone(&content)));
            let id = Arc::new(LazyId { height, digest: OnceLock::new(), content: unhashed });
            self.ids.extend(is_scheduled.then(|| Arc::clone(&id)));
            self.pending = Some(Snapshot { id, content });
        }
    }

    /// A snapshot costs about as much per account as the replay does per transaction. It keeps its
    /// distance from the scheduled ones, so that it never delays or replaces their writes.
    fn is_local_snapshot_due(&self, state: &State) -> bool {
        let offset_blocks = state.head.height.0 % self.interval_blocks;
        if WorkLimits::for_height(state.head.height).always_takes_snapshot {
            return true;
        }
        offset_blocks.is_multiple_of(SNAPSHOT_DISTANCE_BLOCKS)
            && offset_blocks + SNAPSHOT_DISTANCE_BLOCKS <= self.interval_blocks
            && self.transaction_count
                >= MIN_REPLAY_TRANSACTION_COUNT.max(state.accounts.get_count().into())
    }

    pub fn take_pending(&mut self) -> Option<Snapshot> {
        self.pending.take()
    }

    fn get_carried_height(&self, header_height: Height) -> Height {
        let Height(limit) = header_height.subtract_blocks(SNAPSHOT_DISTANCE_BLOCKS);
        Height(limit - limit % self.interval_blocks)
    }

    /// Returns whether `ids` is what [`Self::handle_commit`] leaves at the snapshot at `height`.
    fn is_complete_at(&self, height: Height) -> bool {
        let first = self.get_carried_height(height.add_blocks(1));
        let expected = (first.0..=height.0).step_by(self.interval_blocks as usize);
        self.ids.iter().map(|id| id.height.0).eq(expected)
    }
}

fn find_imminent_switch(state: &State) -> Option<Timestamp> {
    let switch_ms = state.head.upgrade.scheduled?.earliest_ms;
    (switch_ms.get_ms_since(state.head.time_ms) <= SWITCH_SNAPSHOT_LEAD_MS).then_some(switch_ms)
}

pub(crate) fn read_snapshot(
    context: &ChainContext,
    reader: impl Read,
) -> Result<(State, SnapshotSchedule), SnapshotError> {
    let hashing = HashingReader { reader, hasher: ChunkHasher::default() };
    let mut hashing = BufReader::with_capacity(SNAPSHOT_CHUNK_BYTES, hashing);
    if <[u8; 8]>::deserialize_reader(&mut hashing)? != MAGIC {
        return Err(SnapshotError::WrongMagic);
    }
    let version = u8::deserialize_reader(&mut hashing)?;
    if !(VERSION_WITHOUT_SECTIONS..=VERSION_OF_RULES_6).contains(&version) {
        return Err(SnapshotError::UnsupportedVersion(version));
    }
    let found = ChainId::deserialize_reader(&mut hashing)?;
    if found != context.chain_id {
        return Err(SnapshotError::WrongChain { found, expected: context.chain_id });
    }
    let (mut ids, mut image) = <(Vec<SnapshotId>, StateImage)>::deserialize_reader(&mut hashing)?;
    if version >= VERSION_WITH_SECTIONS {
        let sections = Sections::deserialize_reader(&mut hashing)?;
        if sections.is_empty() && version == VERSION_WITH_SECTIONS {
            return Err(SnapshotError::InvalidState("its sections are all empty".to_owned()));
        }
        sections.move_into_head(&mut image.head);
    }
    image.head.rules_version = RulesVersion::V1;
    if version >= VERSION_OF_RULES_2 {
        Version3Sections::deserialize_reader(&mut hashing)?.move_into_head(&mut image.head);
    }
    if version >= VERSION_OF_RULES_3 {
        Version4Sections::deserialize_reader(&mut hashing)?.move_into_head(&mut image.head);
        if version >= VERSION_OF_RULES_4 {
            Version5Sections::deserialize_reader(&mut hashing)?.move_into_head(&mut image.head);
        }
        if version >= VERSION_OF_RULES_5 {
            Version6Sections::deserialize_reader(&mut hashing)?.move_into_head(&mut image.head);
        }
        if version >= VERSION_OF_RULES_6 {
            Version7Sections::deserialize_reader(&mut hashing)?.move_into_head(&mut image.head);
        }
        if hashing.fill_buf()?.first() == Some(&OPTIONAL_SECTIONS_TAG) {
            hashing.consume(1);
            OptionalSections::deserialize_reader(&mut hashing)?.move_into_head(&mut image.head);
            if OptionalSections::from_head(&image.head).is_none() {
                return Err(SnapshotError::InvalidState(
                    "its optional sections are empty".to_owned(),
                ));
            }
        }
    }
    if hashing.read(&mut [0])? > 0 {
        return Err(SnapshotError::TrailingBytes);
    }
    let digest = hashing.into_inner().hasher.finish_digest();

    let state = State::from_image(context, image)?;
    let height = state.head.height;
    if height.0.is_multiple_of(context.parameters.snapshot_interval_blocks) {
        ids.push(SnapshotId { height, digest });
    }
    let mut schedule = SnapshotSchedule::from_ids(context, ids);
    schedule.prepared_switch_ms = find_imminent_switch(&state).unwrap_or_default();
    if !schedule.is_complete_at(height) {
        let detail = format!("its earlier snapshot ids do not fit height {height}");
        return Err(SnapshotError::InvalidState(detail));
    }
    Ok((state, schedule))
}

#[derive(Default)]
struct ChunkHasher {
    chunk_digests: Vec<Digest>,
    chunk: blake3::Hasher,
}

impl ChunkHasher {
    fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.chunk.count() == SNAPSHOT_CHUNK_BYTES as u64 {
                self.finish_chunk();
            }
            let length = bytes.len().min(SNAPSHOT_CHUNK_BYTES - self.chunk.count() as usize);
            self.chunk.update(&bytes[..length]);
            bytes = &bytes[length..];
        }
    }

    fn finish_chunk(&mut self) {
        self.chunk_digests.push(Digest(std::mem::take(&mut self.chunk).finalize().into()));
    }

    fn finish_digest(mut self) -> Digest {
        self.finish_chunk();
        SnapshotId::compute_digest(&self.chunk_digests)
    }
}

struct HashingWriter<W> {
    writer: W,
    hasher: ChunkHasher,
}

impl<W: Write> Write for HashingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.writer.write(bytes)?;
        self.hasher.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

struct HashingReader<R> {
    reader: R,
    hasher: ChunkHasher,
}

impl<R: Read> Read for HashingReader<R> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let length = self.reader.read(bytes)?;
        self.hasher.update(&bytes[..length]);
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

    #[test]
    fn local_snapshots_follow_the_load_and_change_no_header() {
        let chain = TestChain::new(&[1; 4], 1);
        for (transaction_count, expected) in
            [(900, &[1024][..]), (6000, &[256, 512, 768, 1024, 1280])]
        {
            let mut state =
                State::from_genesis(Arc::clone(&chain.context), &chain.genesis, None).unwrap();
            let mut schedule = SnapshotSchedule::from_genesis(&chain.context);
            let mut heights = Vec::new();
            for height in 1..1300 {
                let carried_height =
                    if height < 1024 + SNAPSHOT_DISTANCE_BLOCKS { 0 } else { 1024 };
                assert_eq!(schedule.get_header_id(Height(height)).height, Height(carried_height));
                state.head.height = Height(height);
                schedule.handle_commit(&state, transaction_count);
                if let Some(snapshot) = schedule.take_pending() {
                    let mut bytes = Vec::new();
                    heights.push(snapshot.write_to(&mut bytes).unwrap().height.0);
                    (state, schedule) = read_snapshot(&chain.context, &bytes[..]).unwrap();
                }
            }
            assert_eq!(heights, expected);
        }
    }
}
