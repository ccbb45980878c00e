//! The writing side of the data log, which holds batches and committed blocks.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_types::{Batch, BatchId, BlockRecord, CommittedBlock, Height, Parameters, Timestamp};

use crate::data_recovery::RecoveredData;
use crate::directory::{DATA_DIRECTORY, Directory, replace_file, write_atomically};
use crate::error::Result;
use crate::frame::{FrameBuffer, FrameWriter, Position};
use crate::index::{INDEX_FILE, IndexEntry};
use crate::item::{
    Checkpoint, Item, ItemReader, Location, StoredBlock, TransactionFilter, compute_fingerprint,
};
use crate::reader::BlockReader;
use crate::sync_marker::SyncMarker;

/// A frame is written once its body has this size.
pub const FRAME_TARGET_BYTES: usize = 256 << 10;
/// A sync of any file flushes the device's whole cache. So the data log and snapshots are synced
/// after this many bytes, and a vote never waits for much more. See `journal/vote-syncs.md`.
pub const MAX_UNSYNCED_BYTES: u64 = 2 << 20;

/// A durable prefix of the data log.
#[derive(Clone, Copy, Debug, Default)]
pub struct SyncPoint {
    pub position: Position,
    /// The highest block below `position`.
    pub height: Height,
}

pub struct LiveBatch {
    pub location: Location,
    pub frame_position: Position,
}

/// The stored batches that a later block can still hold.
#[derive(Default)]
pub struct LiveBatches(pub BTreeMap<BatchId, LiveBatch>);

impl LiveBatches {
    pub fn apply_block(&mut self, record: &BlockRecord, parameters: &Parameters) {
        for batch in &record.batches {
            self.0.remove(&batch.id);
        }
        self.drop_expired(record.header.time_ms, parameters);
    }

    pub fn drop_expired(&mut self, block_time_ms: Timestamp, parameters: &Parameters) {
        self.0.retain(|id, _| !id.is_expired_at(block_time_ms, parameters));
    }
}

pub struct DataLog {
    directory: Arc<Directory>,
    reader: BlockReader,
    writer: FrameWriter,
    buffer: FrameBuffer,
    marker: SyncMarker,
    live_batches: LiveBatches,
    last_height: Height,
    /// The entries of the blocks in `buffer`.
    unwritten_entries: Vec<IndexEntry>,
}

impl DataLog {
    pub fn create(directory: &Directory) -> Result<()> {
        write_atomically(&directory.get_path(INDEX_FILE), &[])?;
        create_segment(directory, 0, Checkpoint::default()).map(drop)
    }

    pub fn open(directory: Arc<Directory>, recovered: RecoveredData) -> Result<Self> {
        let RecoveredData { index, stored_heights, live_batches, mut end, .. } = recovered;
        let reader = BlockReader::new(directory.clone(), index, stored_heights, recovered.pruned);
        if recovered.is_damaged {
            end = create_next_segment(&directory, &reader, &live_batches, end)?;
        }
        // The checkpoint now omits their blocks. An empty file spares later starts the search.
        for segment in recovered.missing_segments.into_iter().flatten() {
            write_atomically(&directory.get_numbered_path(DATA_DIRECTORY, segment), &[])?;
        }
        let marker = SyncMarker::open(&directory, DATA_DIRECTORY)?;
        marker.write_position(end)?;
        Ok(Self {
            writer: open_segment(&directory, end)?,
            buffer: FrameBuffer::default(),
            last_height: reader.get_last_height(),
            unwritten_entries: Vec::new(),
            directory,
            reader,
            marker,
            live_batches,
        })
    }

    pub fn get_reader(&self) -> &BlockReader {
        &self.reader
    }

    /// Returns the batches that a block after the highest one can hold.
    pub fn read_live_batches(&mut self) -> Result<Vec<Arc<Batch>>> {
        if let Some(record) = self.reader.read_record(self.last_height)? {
            let parameters = &self.directory.config.context.parameters;
            self.live_batches.drop_expired(record.header.time_ms, parameters);
        }
        let mut items = ItemReader::new(&self.directory);
        self.live_batches.0.values().map(|batch| items.read_batch(batch.location)).collect()
    }

    /// Appends `batch` unless it is already live.
    pub fn append_batch(&mut self, batch: &Arc<Batch>) -> Result<Location> {
        if let Some(live_batch) = self.live_batches.0.get(&batch.id) {
            return Ok(live_batch.location);
        }
        let frame_position = self.writer.position;
        let location = self.buffer_item(&Item::Batch(batch.clone()));
        self.live_batches.0.insert(batch.id, LiveBatch { location, frame_position });
        self.write_full_frame()?;
        Ok(location)
    }

    pub fn append_block(&mut self, block: &CommittedBlock) -> Result<()> {
        let batch_locations =
            block.batches.iter().map(|batch| self.append_batch(batch)).collect::<Result<_>>()?;
        let filter = self.buffer_filter(block);
        let stored = StoredBlock { record: Cow::Borrowed(&block.record), batch_locations, filter };
        let location = self.buffer_item(&Item::Block(Box::new(stored)));
        self.unwritten_entries.push(IndexEntry::new(&block.record.header, location, filter));
        self.live_batches.apply_block(&block.record, &self.directory.config.context.parameters);
        self.last_height = self.last_height.max(block.record.header.height);
        self.write_full_frame()
    }

    /// Writes the appended blocks, so that they survive a process crash.
    pub fn write_blocks(&mut self) -> Result<()> {
        if self.unwritten_entries.is_empty() { Ok(()) } else { self.write_frame() }
    }

    pub fn needs_sync(&self) -> bool {
        self.writer.get_unsynced_bytes() >= MAX_UNSYNCED_BYTES
    }

    /// Makes all appended items durable.
    pub fn sync_items(&mut self) -> Result<SyncPoint> {
        if !self.buffer.get_body().is_empty() {
            self.write_frame()?;
        }
        if !self.is_synced() {
            self.writer.sync_frames(self.directory.config.extra_sync_latency)?;
            self.marker.write_position(self.writer.synced_position)?;
        }
        Ok(SyncPoint { position: self.writer.synced_position, height: self.last_height })
    }

    /// Starts a new segment if the current one is full.
    ///
    /// That takes several syncs, so it is deferred to just after a requested sync, when the next
    /// request is furthest away, unless the segment has reached twice its size.
    pub fn roll_full_segment(&mut self) -> Result<()> {
        let size_factor = if self.is_synced() { 1 } else { 2 };
        if self.writer.position.offset / size_factor < self.directory.config.segment_bytes {
            return Ok(());
        }
        let end = self.sync_items()?.position;
        let position = create_next_segment(&self.directory, &self.reader, &self.live_batches, end)?;
        self.writer = open_segment(&self.directory, position)?;
        self.marker.write_position(position)
    }

    fn is_synced(&self) -> bool {
        self.writer.synced_position == self.writer.position
    }

    fn buffer_filter(&mut self, block: &CommittedBlock) -> TransactionFilter {
        let (mut min_expiry_ms, mut max_expiry_ms) = (Timestamp(u64::MAX), Timestamp(0));
        let mut fingerprints = Vec::with_capacity(block.body.entries.len());
        for entry in &block.body.entries {
            min_expiry_ms = min_expiry_ms.min(entry.id.get_expiry_ms());
            max_expiry_ms = max_expiry_ms.max(entry.id.get_expiry_ms());
            fingerprints.push(compute_fingerprint(self.directory.salt, &entry.id));
        }
        let fingerprints = self.buffer_item(&Item::Fingerprints(fingerprints.into_flattened()));
        TransactionFilter { min_expiry_ms, max_expiry_ms, fingerprints }
    }

    fn buffer_item(&mut self, item: &Item) -> Location {
        let position = self.writer.position.add_bytes(self.buffer.get_next_offset());
        Location::new(self.directory.salt, position, self.buffer.append_value(item))
    }

    fn write_full_frame(&mut self) -> Result<()> {
        if self.buffer.get_body().len() < FRAME_TARGET_BYTES { Ok(()) } else { self.write_frame() }
    }

    fn write_frame(&mut self) -> Result<()> {
        self.writer.write_frame(&mut self.buffer)?;
        self.unwritten_entries.drain(..).try_for_each(|entry| self.reader.index_block(&entry))
    }
}

/// Starts the segment after a log that is durable through `end`.
fn create_next_segment(
    directory: &Directory,
    reader: &BlockReader,
    live_batches: &LiveBatches,
    end: Position,
) -> Result<Position> {
    reader.get_index().sync_entries()?;
    let segment = end.segment + 1;
    let frame_positions = live_batches.0.values().map(|batch| batch.frame_position);
    let replay_position = frame_positions.min().unwrap_or(Position::from_segment(segment));
    let checkpoint = Checkpoint { stored_heights: reader.list_indexed_heights(), replay_position };
    create_segment(directory, segment, checkpoint)
}

/// Returns the position after the checkpoint. The file appears complete or not at all.
fn create_segment(directory: &Directory, segment: u64, checkpoint: Checkpoint) -> Result<Position> {
    replace_file(&directory.get_numbered_path(DATA_DIRECTORY, segment), |path| {
        let mut buffer = FrameBuffer::default();
        buffer.append_value(&Item::Checkpoint(checkpoint));
        let mut writer = FrameWriter::open(path, directory.salt, Position::from_segment(segment))?;
        writer.write_frame(&mut buffer)?;
        Ok(writer.position)
    })
}

fn open_segment(directory: &Directory, position: Position) -> Result<FrameWriter> {
    let path = directory.get_numbered_path(DATA_DIRECTORY, position.segment);
    FrameWriter::open(&path, directory.salt, position)
}
