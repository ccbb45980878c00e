//! Recovery of the data log and its index.
//!
//! An invalid frame is a torn tail, and is truncated with all that follows, only if nothing shows
//! it to have been synced: not a later segment, a later frame header, the sync marker or the
//! write-ahead log. Otherwise it is damage: it stays in place, and the frames after it are read.

use std::fs::File;
use std::ops::Range;

use borsh::BorshDeserialize;
use dalton_types::{Height, decode};
use rangemap::RangeSet;

use crate::data_log::{LiveBatch, LiveBatches};
use crate::directory::{DATA_DIRECTORY, Directory, replace_file, sync_path};
use crate::error::{IoContext, Result, StorageError};
use crate::frame::{FrameReader, PAGE_BYTES, Position};
use crate::index::{INDEX_FILE, Index, IndexEntry};
use crate::item::{Checkpoint, Item, Location};
use crate::pruning::PrunedPrefix;
use crate::sync_marker::SyncMarker;

pub struct RecoveredData {
    pub index: Index,
    pub stored_heights: RangeSet<u64>,
    pub live_batches: LiveBatches,
    pub end: Position,
    /// The log must continue in a new segment, whose checkpoint records what is left.
    pub is_damaged: bool,
    pub missing_segments: RangeSet<u64>,
    pub pruned: PrunedPrefix,
}

/// Returns the log's state, made durable. Other files show it to be synced below `synced_position`.
pub fn recover_data_log(directory: &Directory, synced_position: Position) -> Result<RecoveredData> {
    let marker_position = SyncMarker::open(directory, DATA_DIRECTORY)?.read_position()?;
    let mut synced_position = synced_position.max(marker_position);
    let mut segments = RangeSet::new();
    directory.visit_numbered_files(DATA_DIRECTORY, |segment| {
        segments.insert(segment..segment.saturating_add(1));
    })?;
    let last_segment = segments.last().map_or(0, |range| range.end - 1);
    let last_segment = last_segment.max(synced_position.segment);
    if let Some(file) = open_segment(directory, last_segment)? {
        // A segment appears with its checkpoint already synced.
        synced_position = synced_position.max(Position::from_segment(last_segment).add_bytes(1));
        let is_marked = marker_position.segment == last_segment;
        let first_offset = if is_marked { marker_position.offset } else { 0 };
        synced_position = synced_position.max(file.find_synced_position(first_offset)?);
    }

    let pruned = PrunedPrefix::read(directory)?;
    let retained_segments = pruned.first_segment..last_segment + 1;
    let (segment, checkpoint) = find_checkpoint(directory, retained_segments.clone())?;
    let replay = |index: &Index, first_segment, checkpoint| {
        replay_log(directory, index, first_segment, checkpoint, last_segment, synced_position)
    };
    let path = directory.get_path(INDEX_FILE);
    let last_height = checkpoint.stored_heights.last().map(|range| Height(range.end - 1));
    let log = match Index::open(&path, directory.salt) {
        Ok(index) if index.has_slot(last_height.unwrap_or_default())? => {
            replay(&index, segment, checkpoint)?
        }
        Ok(_) | Err(StorageError::MissingFile(_)) => {
            tracing::warn!(path = %path.display(), "rebuilding the missing or truncated index");
            replace_file(&path, |path| {
                let first = pruned.first_segment;
                replay(&Index::open(path, directory.salt)?, first, Checkpoint::from_segment(first))
            })?
        }
        Err(error) => return Err(error),
    };
    let Replay { mut stored_heights, live_batches, end, has_skipped_frames } = log;
    let index = Index::open(&path, directory.salt)?;

    stored_heights.remove(0..pruned.last_height.0 + 1);
    let missing_segments: RangeSet<_> = segments.gaps(&retained_segments).collect();
    if !missing_segments.is_empty() {
        tracing::error!(?missing_segments, "segments of the data log are missing");
        remove_blocks_in_segments(&index, &missing_segments, &mut stored_heights)?;
    }
    let is_damaged = has_skipped_frames || end < synced_position || !missing_segments.is_empty();
    if let Some(file) = open_segment(directory, last_segment)? {
        if is_damaged {
            tracing::error!(path = %file.path.display(), "the data log has lost synced frames");
        }
        truncate_torn_tail(&file, end.offset)?;
    }
    // After a process crash, the segment's name may be readable but not durable.
    sync_path(&directory.get_path(DATA_DIRECTORY))?;
    Ok(RecoveredData {
        index,
        stored_heights,
        live_batches,
        end,
        is_damaged,
        missing_segments,
        pruned,
    })
}

fn truncate_torn_tail(reader: &FrameReader, end_offset: u64) -> Result<()> {
    let (path, torn_bytes) = (&reader.path, reader.file_bytes.saturating_sub(end_offset));
    if torn_bytes > 0 {
        tracing::warn!(path = %path.display(), torn_bytes, "truncating a torn tail");
        let file = File::options().write(true).open(path).add_context("open", path)?;
        file.set_len(end_offset).add_context("truncate", path)?;
    }
    sync_path(path)
}

/// Returns `None` if the file is missing.
pub fn open_segment(directory: &Directory, segment: u64) -> Result<Option<FrameReader>> {
    match FrameReader::open(&directory.get_numbered_path(DATA_DIRECTORY, segment), directory.salt) {
        Err(StorageError::MissingFile(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the newest valid checkpoint and its segment.
fn find_checkpoint(directory: &Directory, segments: Range<u64>) -> Result<(u64, Checkpoint)> {
    for segment in segments.clone().rev() {
        if let Some(checkpoint) = read_checkpoint(directory, segment)? {
            return Ok((segment, checkpoint));
        }
    }
    Ok((segments.start, Checkpoint::from_segment(segments.start)))
}

/// Returns `None` if the segment is missing or its first frame is damaged.
pub fn read_checkpoint(directory: &Directory, segment: u64) -> Result<Option<Checkpoint>> {
    let Some(file) = open_segment(directory, segment)? else { return Ok(None) };
    Ok(match file.read_frame(Position::from_segment(segment))?.map(|frame| decode(&frame.body)) {
        Some(Ok(Item::Checkpoint(checkpoint))) => Some(checkpoint),
        _ => None,
    })
}

fn remove_blocks_in_segments(
    index: &Index,
    segments: &RangeSet<u64>,
    stored_heights: &mut RangeSet<u64>,
) -> Result<()> {
    for height in stored_heights.clone().into_iter().flatten() {
        let entry = index.read_entry(Height(height))?;
        if entry.is_some_and(|entry| segments.contains(&entry.location.position.segment)) {
            stored_heights.remove(height..height + 1);
        }
    }
    Ok(())
}

struct Replay {
    stored_heights: RangeSet<u64>,
    live_batches: LiveBatches,
    end: Position,
    /// Whether a frame after the checkpoint is damaged.
    has_skipped_frames: bool,
}

/// Indexes the blocks from `first_segment`, which `checkpoint` starts, through `last_segment`.
fn replay_log(
    directory: &Directory,
    index: &Index,
    first_segment: u64,
    checkpoint: Checkpoint,
    last_segment: u64,
    synced_position: Position,
) -> Result<Replay> {
    let mut stored_heights: RangeSet<_> = checkpoint.stored_heights.into_iter().collect();
    let (mut live_batches, mut has_skipped_frames) = (LiveBatches::default(), false);
    let mut end = checkpoint.replay_position;
    for segment in checkpoint.replay_position.segment..=last_segment {
        end = end.max(Position::from_segment(segment));
        let Some(file) = open_segment(directory, segment)? else { continue };
        let apply_item = |item, location, frame_position| {
            match item {
                Item::Batch(batch) => {
                    live_batches.0.insert(batch.id, LiveBatch { location, frame_position });
                }
                Item::Block(block) => {
                    live_batches.apply_block(&block.record, &directory.config.context.parameters);
                    let entry = IndexEntry::new(&block.record.header, location, block.filter);
                    if segment >= first_segment {
                        index.write_entry(&entry)?;
                        stored_heights.insert(entry.height.0..entry.height.0 + 1);
                    }
                }
                Item::Checkpoint(_) | Item::Fingerprints(_) => {}
            }
            Ok(())
        };
        let scan = scan_segment(directory, &file, end, synced_position, apply_item)?;
        has_skipped_frames |= scan.has_skipped_frames && segment >= first_segment;
        end = scan.end;
    }
    Ok(Replay { stored_heights, live_batches, end, has_skipped_frames })
}

pub struct SegmentScan {
    end: Position,
    has_skipped_frames: bool,
}

/// Calls `visit_item` with each item from `position` on, its location and its frame's position.
/// Skips invalid frames below `synced_position`, and ends at any other.
pub fn scan_segment(
    directory: &Directory,
    file: &FrameReader,
    mut position: Position,
    synced_position: Position,
    mut visit_item: impl FnMut(Item<'static>, Location, Position) -> Result<()>,
) -> Result<SegmentScan> {
    let mut has_skipped_frames = false;
    while position.offset < file.file_bytes {
        let Some(frame) = file.read_frame(position)? else {
            if position >= synced_position {
                break;
            }
            has_skipped_frames = true;
            position = position.add_bytes(PAGE_BYTES as u64);
            continue;
        };
        let mut remaining = &frame.body[..];
        while !remaining.is_empty() {
            let start = remaining;
            let item_position =
                frame.get_body_position().add_bytes((frame.body.len() - start.len()) as u64);
            let item = Item::deserialize(&mut remaining).map_err(|error| {
                StorageError::from_unknown_format(&file.path, item_position.offset, error)
            })?;
            let item_bytes = &start[..start.len() - remaining.len()];
            visit_item(item, Location::new(directory.salt, item_position, item_bytes), position)?;
        }
        position = frame.get_end_position();
    }
    Ok(SegmentScan { end: position, has_skipped_frames })
}
