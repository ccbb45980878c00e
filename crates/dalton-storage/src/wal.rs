//! The write-ahead log of voting state and proposals.
//!
//! Segment `n` overwrites file `n % 2`. Both files are written in full in advance, so a sync
//! changes no file system metadata. The first frame of a segment holds all live state, which makes
//! the previous segment obsolete as soon as that frame is synced. Each frame is synced before the
//! next is written, so a crash leaves at most one torn frame and no valid frame after it. A
//! [copy](crate::tail_copy) of each frame is synced after it.

use std::fs;
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{Height, LogEntry, Proposal, Timestamp, VotingState, decode};

use crate::data_log::SyncPoint;
use crate::directory::{
    Directory, WAL_DIRECTORY, read_file_size, recreate_directory, remove_directory, sync_path,
    write_atomically,
};
use crate::error::{IoContext, Result, StorageError};
use crate::frame::{Frame, FrameBuffer, FrameReader, FrameWriter, Position, Salt, get_frame_bytes};
use crate::sync_marker::SyncMarker;
use crate::sync_thread::SyncThread;
use crate::tail_copy::{TailCopyWriter, read_copies};

/// A segment ends when the frames after its first one have this size.
const SEGMENT_BYTES: u64 = 1 << 20;
/// The initial size of a file. It grows if the live proposals need more.
const FILE_BYTES: usize = 3 << 19;
/// Holds a log that was found damaged, until its replacement records a vote.
const DAMAGED_DIRECTORY: &str = "wal.damaged";
/// A copy is written after its frame's sync, so that a power loss that corrupts the sectors in flight
/// affects only one of the two. It waits at most this long, so that a slow disk's delay does not double.
const MAX_COPY_DELAY: Duration = Duration::from_millis(20);
/// Of a new log's frame. Release 0.4.0 left one tail file zeroed then. The next frame holds no vote.
const FIRST_POSITION: Position = Position::from_segment(1);

struct WalRecord {
    /// The data log was durable below this position, with all that the entry depends on.
    data_position: Position,
    entry: LogEntry,
}

/// Follows the entry and precedes the slot reservation. A record of version 1 ends with the entry.
const RECORD_VERSION: u8 = 2;

impl BorshSerialize for WalRecord {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let reserved_slot_ms = self.entry.voting_state.reserved_slot_ms;
        (self.data_position, &self.entry, RECORD_VERSION, reserved_slot_ms).serialize(writer)
    }
}

impl BorshDeserialize for WalRecord {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (data_position, mut entry) = <(Position, LogEntry)>::deserialize_reader(reader)?;
        let mut version = [0];
        if reader.read(&mut version)? > 0 {
            if version != [RECORD_VERSION] {
                return Err(io::Error::other(format!("unknown log record version {}", version[0])));
            }
            entry.voting_state.reserved_slot_ms = Timestamp::deserialize_reader(reader)?;
        }
        Ok(Self { data_position, entry })
    }
}

/// The result of applying all records.
#[derive(Default)]
pub struct WalState {
    pub data_position: Position,
    pub voting_state: VotingState,
    pub proposals: Vec<Proposal>,
    segment: u64,
    last_copy_index: usize,
}

impl WalState {
    fn apply_record(&mut self, record: WalRecord) {
        self.data_position = record.data_position;
        self.voting_state = record.entry.voting_state;
        for proposal in record.entry.proposals {
            // Each view change can log the same block again.
            if !self.proposals.contains(&proposal) {
                self.proposals.push(proposal);
            }
        }
    }

    fn drop_committed_proposals(&mut self, synced_height: Height) {
        self.proposals.retain(|proposal| proposal.height > synced_height);
    }

    /// Reads the log. A damaged one is replaced with one that requires a `Rejoin`; a crash meanwhile
    /// leaves the old log, the new one, or another damaged one.
    pub fn recover(directory: &Arc<Directory>) -> Result<Self> {
        let mut state = match Self::read(directory, WAL_DIRECTORY) {
            Err(error) if error.is_damage() => {
                tracing::error!(%error, "the write-ahead log is damaged, so voting needs a Rejoin");
                let [path, damaged_path] =
                    [WAL_DIRECTORY, DAMAGED_DIRECTORY].map(|name| directory.get_path(name));
                if read_file_size(&path)?.is_some() && read_file_size(&damaged_path)?.is_none() {
                    fs::rename(&path, &damaged_path).add_context("rename", &path)?;
                }
                recreate_directory(&path)?;
                Wal::create(directory, VotingState::create_for_rejoin())?;
                Self::read(directory, WAL_DIRECTORY)?
            }
            result => result?,
        };
        if state.voting_state.requires_rejoin {
            match Self::read(directory, DAMAGED_DIRECTORY) {
                Err(error) if error.is_damage() => {}
                result => state.restore_votes(result?),
            }
        }
        Ok(state)
    }

    /// A device can fail reads for a while, and a `Rejoin` may have no quorum.
    fn restore_votes(&mut self, replaced: Self) {
        tracing::warn!("the replaced write-ahead log is readable again, so its votes are restored");
        let (state, old_state) = (&mut self.voting_state, replaced.voting_state);
        state.requires_rejoin = old_state.requires_rejoin;
        (state.epoch, state.view) = (old_state.epoch, old_state.view);
        state.last_prepared = old_state.last_prepared;
        state.highest_certificate = old_state.highest_certificate;
        state.reserved_slot_ms = state.reserved_slot_ms.max(old_state.reserved_slot_ms);
        self.proposals = replaced.proposals;
    }

    pub fn read(directory: &Directory, subdirectory: &str) -> Result<Self> {
        let open_file = |segment| {
            let path = directory.get_numbered_path(subdirectory, segment);
            FrameReader::open(&path, get_salt(directory))
        };
        let files = [open_file(0)?, open_file(1)?];
        let get_file = |segment: u64| &files[(segment % 2) as usize];

        let (root, salt) = (directory.get_path(subdirectory), get_salt(directory));
        let mut synced_position = SyncMarker::read_in(&root, salt)?;
        let mut state = Self::default();
        for file in &files {
            synced_position = synced_position.max(file.find_synced_position(0)?);
            if let Some(header) = file.read_header(0)?
                && file.read_frame(header.position)?.is_some()
            {
                state.segment = state.segment.max(header.position.segment);
            }
        }

        let file = get_file(state.segment);
        let mut position = Position::from_segment(state.segment);
        let mut last_position = position;
        while let Some(frame) = file.read_frame(position)? {
            last_position = position;
            state.apply_record(decode_record(file, &frame)?);
            position = frame.get_end_position();
        }
        if position < synced_position || position.offset == 0 {
            let position = position.max(Position::from_segment(synced_position.segment));
            return Err(get_file(position.segment).create_lost_frame_error(position));
        }

        // Once the last valid frame has its copy, the other file holds the copy of a later frame, or
        // an obsolete one. An end marker shows that there is no later frame.
        let copies = read_copies(&root, salt)?;
        if copies.has_damage
            && last_position != FIRST_POSITION
            && copies.newest.as_ref().is_none_or(|copy| copy.position >= last_position)
            && !file.has_end_marker(position)?
        {
            return Err(file.create_lost_frame_error(position));
        }
        let is_copied = copies.newest.as_ref().is_some_and(|copy| copy.position >= position);
        // The disk may have discarded one of the last two writes, and damaged the other.
        if !is_copied {
            if let Some(position) = copies.damaged_position.filter(|&it| it >= position) {
                return Err(get_file(position.segment).create_lost_frame_error(position));
            }
            for position in [position, Position::from_segment(state.segment + 1)] {
                let file = get_file(position.segment);
                if let Some(frame) = file.find_duplicate(position)? {
                    state.apply_record(decode_record(file, &frame)?);
                }
            }
        }
        if let Some(copy) = copies.newest {
            state.last_copy_index = copy.file_index;
            // The first frame of a segment holds all live state, and any other needs those before it.
            if copy.position > position && copy.position.offset > 0 {
                return Err(get_file(copy.position.segment).create_lost_frame_error(copy.position));
            }
            if copy.position >= position {
                state.segment = state.segment.max(copy.position.segment.saturating_sub(1));
                state.apply_record(copy.record);
            }
        }
        Ok(state)
    }
}

pub struct Wal {
    directory: Arc<Directory>,
    state: WalState,
    writer: FrameWriter,
    buffer: FrameBuffer,
    marker: SyncMarker,
    sync_thread: SyncThread,
    /// Opened after the first frame, so that no tail file is created before an end marker exists.
    tail_copies: Option<TailCopyWriter>,
    /// Whether [`DAMAGED_DIRECTORY`] may exist.
    has_damaged_log: bool,
    /// The offset from which no frame of the current segment starts.
    segment_end_offset: u64,
}

impl Wal {
    /// The log is unreadable until its first frame, which holds `voting_state`, is written.
    pub fn create(directory: &Arc<Directory>, voting_state: VotingState) -> Result<()> {
        for segment in 0..2 {
            write_atomically(&get_path(directory, segment), &vec![0; FILE_BYTES])?;
        }

        let state = WalState { voting_state, ..WalState::default() };
        Self::open(directory.clone(), state, SyncPoint::default()).map(drop)
    }

    /// Continues the log in a new segment, which leaves any torn tail behind.
    pub fn open(directory: Arc<Directory>, mut state: WalState, data: SyncPoint) -> Result<Self> {
        // After a process crash, the current segment may be readable but not durable.
        let path = get_path(&directory, state.segment);
        sync_path(&path)?;

        state.data_position = data.position;
        state.drop_committed_proposals(data.height);
        let mut wal = Self {
            writer: FrameWriter::open(&path, get_salt(&directory), Position::default())?,
            marker: SyncMarker::open(&directory, WAL_DIRECTORY)?,
            sync_thread: SyncThread::start(&directory.config)?,
            tail_copies: None,
            has_damaged_log: true,
            buffer: FrameBuffer::default(),
            segment_end_offset: 0,
            directory,
            state,
        };
        wal.start_segment()?;
        Ok(wal)
    }

    pub fn get_state(&self) -> &WalState {
        &self.state
    }

    /// Makes `entry` durable. `data` must cover the batches that it depends on.
    pub fn persist_entry(&mut self, entry: LogEntry, data: SyncPoint) -> Result<()> {
        let record = WalRecord { data_position: data.position, entry };
        let is_segment_full = self.writer.position.offset >= self.segment_end_offset;
        if !is_segment_full {
            self.persist_record(&record)?;
        }
        self.state.apply_record(record);
        self.state.drop_committed_proposals(data.height);
        if is_segment_full {
            self.start_segment()?;
        }
        Ok(())
    }

    fn start_segment(&mut self) -> Result<()> {
        self.state.segment += 1;
        let WalState { data_position, ref voting_state, ref proposals, segment, .. } = self.state;
        let entry = LogEntry { voting_state: voting_state.clone(), proposals: proposals.clone() };

        let path = get_path(&self.directory, segment);
        let synced_position = self.writer.synced_position;
        self.writer =
            FrameWriter::open(&path, get_salt(&self.directory), Position::from_segment(segment))?;
        // If this frame is torn, recovery must find nothing that claims the new segment.
        self.writer.synced_position = synced_position;
        self.persist_record(&WalRecord { data_position, entry })
    }

    fn persist_record(&mut self, record: &WalRecord) -> Result<()> {
        let (position, latency) = (self.writer.position, self.directory.config.extra_sync_latency);
        let frame_bytes = get_frame_bytes(self.buffer.append_value(record).len());
        let end_offset = position.offset + frame_bytes as u64;
        if position.offset == 0 {
            self.segment_end_offset = end_offset + SEGMENT_BYTES;
        }
        // The frame after a full segment is in the other file, and would leave an end marker intact.
        let has_end_marker = end_offset < self.segment_end_offset;
        self.writer.write_duplicated_frame(&mut self.buffer, has_end_marker)?;
        let tail_copies = match &mut self.tail_copies {
            Some(tail_copies) => tail_copies,
            unopened => {
                self.writer.sync_frames(Duration::ZERO)?;
                unopened.insert(TailCopyWriter::open(
                    &self.directory.get_path(WAL_DIRECTORY),
                    get_salt(&self.directory),
                    self.state.last_copy_index,
                )?)
            }
        };
        let copy = tail_copies.encode_copy(position, record);
        let max_delay = if copy.may_extend_file() { Duration::MAX } else { MAX_COPY_DELAY };
        let persist_copy = || tail_copies.persist_copy(&mut self.buffer, copy, latency);
        self.sync_thread.run_staggered(
            self.writer.create_sync_job(latency),
            max_delay,
            persist_copy,
        )?;
        self.writer.synced_position = self.writer.position;
        if !record.entry.voting_state.requires_rejoin && std::mem::take(&mut self.has_damaged_log) {
            remove_directory(&self.directory.get_path(DAMAGED_DIRECTORY))?;
        }
        self.marker.write_position(self.writer.synced_position)
    }
}

fn decode_record(file: &FrameReader, frame: &Frame) -> Result<WalRecord> {
    decode(&frame.body).map_err(|error| {
        StorageError::from_unknown_format(&file.path, frame.position.offset, error)
    })
}

fn get_path(directory: &Directory, segment: u64) -> PathBuf {
    directory.get_numbered_path(WAL_DIRECTORY, segment % 2)
}

fn get_salt(directory: &Directory) -> Salt {
    directory.salt.derive_for_directory(WAL_DIRECTORY)
}
