//! Copies of the write-ahead log's last two frames, each in a file of its own.
//!
//! After a power loss, an invalid last frame is either torn or was synced and damaged since, and
//! the log alone cannot tell which. Its copy is written only after it is synced, so a power loss tears
//! at most one of the two. If one is valid the record is known, and if both are invalid that is damage.

use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::decode;

use crate::directory::{read_file_size, sync_path, write_atomically};
use crate::error::{Result, StorageError};
use crate::frame::{FrameBuffer, FrameReader, FrameWriter, Position, Salt};

/// They are overwritten in turn, so a torn write leaves the copy of the last synced frame.
pub const COPY_FILES: [&str; 2] = ["tail-0", "tail-1"];
/// The initial size of a file, within which a sync changes no file system metadata.
const FILE_BYTES: usize = 512 << 10;

pub struct TailCopy<T> {
    pub file_index: usize,
    /// Of the log's frame.
    pub position: Position,
    pub record: T,
}

/// Releases through 0.3.0 wrote none.
pub fn has_copy_files(root: &Path) -> Result<bool> {
    let [first, second] = COPY_FILES.map(|name| read_file_size(&root.join(name)));
    Ok(first?.or(second?).is_some())
}

/// Returns the valid copies in the log directory `root`, the newest last.
pub fn read_copies<T: BorshDeserialize>(root: &Path, salt: Salt) -> Result<Vec<TailCopy<T>>> {
    let mut copies = Vec::new();
    for (file_index, (path, salt)) in list_files(root, salt).into_iter().enumerate() {
        let file = match FrameReader::open(&path, salt) {
            Err(StorageError::MissingFile(_)) => continue,
            result => result?,
        };
        if let Some(frame) = file.read_frame(Position::default())? {
            let (position, record) = decode(&frame.body)
                .map_err(|error| StorageError::from_unknown_format(&path, 0, error))?;
            copies.push(TailCopy { file_index, position, record });
        }
    }
    copies.sort_by_key(|copy| copy.position);
    Ok(copies)
}

pub struct TailCopyWriter {
    writers: [FrameWriter; 2],
    last_file_index: usize,
}

impl TailCopyWriter {
    /// `last_file_index` is that of the newest valid copy.
    pub fn open(root: &Path, salt: Salt, last_file_index: usize) -> Result<Self> {
        let [first, second] = list_files(root, salt).map(|(path, salt)| {
            if read_file_size(&path)?.is_none() {
                write_atomically(&path, &vec![0; FILE_BYTES])?;
            }
            // After a process crash, a copy may be readable but not durable.
            sync_path(&path)?;
            FrameWriter::open(&path, salt, Position::default())
        });
        sync_path(root)?;
        Ok(Self { writers: [first?, second?], last_file_index })
    }

    /// The log's frame at `position` must be synced, and `buffer` must be empty.
    pub fn persist_copy(
        &mut self,
        buffer: &mut FrameBuffer,
        position: Position,
        record: &impl BorshSerialize,
        extra_sync_latency: Duration,
    ) -> Result<()> {
        self.last_file_index = 1 - self.last_file_index;
        let writer = &mut self.writers[self.last_file_index];
        (writer.position, writer.synced_position) = Default::default();
        buffer.append_value(&(position, record));
        writer.write_frame(buffer)?;
        writer.sync_frames(extra_sync_latency)
    }
}

fn list_files(root: &Path, salt: Salt) -> [(PathBuf, Salt); 2] {
    COPY_FILES.map(|name| (root.join(name), salt.derive_for_directory(name)))
}
