//! Copies of the write-ahead log's last two frames, each in a file of its own.
//!
//! After a power loss, an invalid last frame is either torn or was synced and damaged since, and
//! the log alone cannot tell which. If its copy is valid, the record is known. Each sector of a tail
//! file has its own checksum, so a copy whose write was interrupted differs from a damaged one.

use std::path::{Path, PathBuf};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{decode, encode};

use crate::directory::{read_file_size, sync_path, write_atomically};
use crate::error::{Result, StorageError};
use crate::frame::{
    CHECKSUM_BYTES, FrameBuffer, FrameReader, FrameWriter, PAGE_BYTES, Position, Salt,
};
use crate::sectors::read_file;

/// They are overwritten in turn, so a torn write leaves the copy of the last synced frame.
const COPY_FILES: [&str; 2] = ["tail-0", "tail-1"];
/// The initial size of a file, within which a sync changes no file system metadata.
const FILE_BYTES: usize = 512 << 10;
const SECTOR_BYTES: usize = 512;
const LABEL_BYTES: usize = size_of::<Position>() + CHECKSUM_BYTES;
const SECTOR_PAYLOAD_BYTES: usize = SECTOR_BYTES - CHECKSUM_BYTES;

pub struct TailCopy<T> {
    pub file_index: usize,
    /// Of the log's frame.
    pub position: Position,
    pub record: T,
}

pub struct TailCopies<T> {
    pub newest: Option<TailCopy<T>>,
    /// Whether a file has no valid copy, for another cause than a write that ended between sectors.
    pub has_damage: bool,
    /// The highest position that the label of such a file states.
    pub damaged_position: Option<Position>,
}

/// `root` is the log's directory.
pub fn read_copies<T: BorshDeserialize>(root: &Path, salt: Salt) -> Result<TailCopies<T>> {
    let (mut copies, mut has_damage, mut has_files) = (Vec::new(), false, false);
    let mut damaged_position = None;
    for (file_index, (path, salt)) in list_files(root, salt).into_iter().enumerate() {
        let TailFile { mut body, is_intact, labeled_position } = TailFile::read(&path, salt)?;
        let is_present = read_file_size(&path)?.is_some();
        if body.is_none() && is_present {
            // Release 0.4.0 wrote a frame.
            let frame = FrameReader::open(&path, salt)?.read_frame(Position::default())?;
            body = frame.map(|frame| frame.body);
        }
        has_files |= is_present;
        if body.is_none() && !is_intact {
            (has_damage, damaged_position) = (true, damaged_position.max(labeled_position));
        }
        if let Some(body) = body {
            let (position, record) = decode(&body)
                .map_err(|error| StorageError::from_unknown_format(&path, 0, error))?;
            copies.push(TailCopy { file_index, position, record });
        }
    }
    let newest = copies.into_iter().max_by_key(|copy| copy.position);
    // Releases through 0.3.0 wrote no tail files.
    Ok(TailCopies { newest, has_damage: has_damage && has_files, damaged_position })
}

#[derive(Default)]
struct TailFile {
    body: Option<Vec<u8>>,
    /// Whether no sector is missing or invalid.
    is_intact: bool,
    /// The highest position in a *label*: the page after a copy, which states its position.
    labeled_position: Option<Position>,
}

impl TailFile {
    fn read(path: &Path, salt: Salt) -> Result<Self> {
        let bytes = match read_file(path, u64::MAX) {
            Err(error) if error.is_damage() => return Ok(Self::default()),
            result => result?,
        };
        let payloads: Vec<_> =
            bytes.chunks(SECTOR_BYTES).map_while(|sector| salt.strip_checksum(sector)).collect();
        let content = payloads.concat();
        let checked_body = (content.split_first_chunk())
            .and_then(|(length, rest)| rest.get(..u32::from_le_bytes(*length) as usize));
        let labels = bytes.chunks(PAGE_BYTES).filter_map(|page| page.get(..LABEL_BYTES));
        Ok(Self {
            labeled_position: labels.filter_map(|label| salt.decode_checked(label)).max(),
            body: checked_body.and_then(|bytes| salt.strip_checksum(bytes)).map(<[u8]>::to_vec),
            is_intact: checked_body.is_some()
                && payloads.len() * SECTOR_BYTES == bytes.len().max(FILE_BYTES),
        })
    }
}

/// The sectors of one copy.
pub struct EncodedCopy(Vec<u8>);

impl EncodedCopy {
    /// If it does, an interrupted write can leave sectors that look damaged.
    pub fn may_extend_file(&self) -> bool {
        self.0.len() > FILE_BYTES
    }
}

pub struct TailCopyWriter {
    writers: [(FrameWriter, Salt); 2],
    next_file_index: usize,
}

impl TailCopyWriter {
    /// `last_file_index` is that of the newest valid copy. The log must hold that record durably,
    /// because a file with an invalid sector is emptied.
    pub fn open(root: &Path, salt: Salt, last_file_index: usize) -> Result<Self> {
        let [first, second] = list_files(root, salt).map(|(path, salt)| {
            if !TailFile::read(&path, salt)?.is_intact {
                write_atomically(&path, &encode_sectors(salt, Vec::new(), FILE_BYTES))?;
            }
            // After a process crash, a copy may be readable but not durable.
            sync_path(&path)?;
            FrameWriter::open(&path, salt, Position::default()).map(|writer| (writer, salt))
        });
        sync_path(root)?;
        Ok(Self { writers: [first?, second?], next_file_index: 1 - last_file_index })
    }

    /// Returns the input of the next [`Self::persist_copy`].
    pub fn encode_copy(&self, position: Position, record: &impl BorshSerialize) -> EncodedCopy {
        let (_, salt) = self.writers[self.next_file_index];
        let content = encode(&salt.encode_checked(&(position, record)));
        let size_bytes = content.len().div_ceil(SECTOR_PAYLOAD_BYTES) * SECTOR_BYTES;
        let mut bytes = encode_sectors(salt, content, size_bytes.next_multiple_of(PAGE_BYTES));
        bytes.extend(encode_sectors(salt, salt.encode_checked(&position), PAGE_BYTES));
        EncodedCopy(bytes)
    }

    /// `buffer` must be empty.
    pub fn persist_copy(
        &mut self,
        buffer: &mut FrameBuffer,
        copy: EncodedCopy,
        extra_sync_latency: Duration,
    ) -> Result<()> {
        let (writer, _) = &mut self.writers[self.next_file_index];
        self.next_file_index = 1 - self.next_file_index;
        writer.write_pages(buffer, 0, &copy.0)?;
        writer.sync_frames(extra_sync_latency)
    }
}

fn encode_sectors(salt: Salt, mut content: Vec<u8>, size_bytes: usize) -> Vec<u8> {
    content.resize(size_bytes / SECTOR_BYTES * SECTOR_PAYLOAD_BYTES, 0);
    let mut bytes = Vec::with_capacity(size_bytes);
    for payload in content.chunks(SECTOR_PAYLOAD_BYTES) {
        bytes.extend(payload);
        bytes.extend(salt.compute_checksum(payload).to_le_bytes());
    }
    bytes
}

fn list_files(root: &Path, salt: Salt) -> [(PathBuf, Salt); 2] {
    COPY_FILES.map(|name| (root.join(name), salt.derive_for_directory(name)))
}
