//! Frames: the page-aligned, checksummed unit in which logs and snapshots are written.
//!
//! A frame is a header, a body and zeros up to the next page boundary. No write touches a page of
//! an earlier frame, so a torn write cannot damage data that was synced before it.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{decode, encode};
use memmap2::{Advice, MmapMut};
use rustix::fs::OFlags;
use twox_hash::XxHash3_64;

use crate::error::{IoContext, Result, StorageError};
use crate::sectors::is_device_error;
use crate::sync_thread::SyncJob;

pub const PAGE_BYTES: usize = 4096;
const HUGE_PAGE_BYTES: usize = 2 << 20;
pub const CHECKSUM_BYTES: usize = 8;
const HEADER_BYTES: usize = 48 + CHECKSUM_BYTES;
/// The capacity that a [`FrameBuffer`] keeps between frames.
const RETAINED_BUFFER_BYTES: usize = 8 << 20;

/// The seed of all checksums. It is random and private to a data directory, so neither a client's
/// bytes nor a file of another directory can pass as a frame.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Salt(pub u64);

impl Salt {
    /// Returns a salt for the files in `subdirectory`. Positions repeat between the logs and the
    /// snapshots, so with one salt a misdirected write could pass as a frame of another file.
    pub fn derive_for_directory(self, subdirectory: &str) -> Self {
        Self(self.compute_checksum(subdirectory.as_bytes()))
    }

    pub fn compute_checksum(self, bytes: &[u8]) -> u64 {
        XxHash3_64::oneshot_with_seed(self.0, bytes)
    }

    /// Returns the encoding of `value`, followed by its checksum.
    pub fn encode_checked(self, value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
        let mut bytes = encode(value);
        bytes.extend(self.compute_checksum(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode_checked<T: BorshDeserialize>(self, bytes: &[u8]) -> Option<T> {
        decode(self.strip_checksum(bytes)?).ok()
    }

    /// Returns the bytes before the checksum, if that is valid.
    pub fn strip_checksum(self, bytes: &[u8]) -> Option<&[u8]> {
        let (content, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
        (self.compute_checksum(content).to_le_bytes() == *checksum).then_some(content)
    }
}

/// A byte of a log. Positions sort in the order of writing.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Position {
    pub segment: u64,
    pub offset: u64,
}

impl Position {
    pub const fn from_segment(segment: u64) -> Self {
        Self { segment, offset: 0 }
    }

    pub const fn add_bytes(self, byte_count: u64) -> Self {
        Self { segment: self.segment, offset: self.offset + byte_count }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct FrameHeader {
    /// Tells a frame from a stale one in a recycled file.
    pub position: Position,
    /// The log was durable below this position before the frame was written.
    synced_position: Position,
    body_bytes: u64,
    body_checksum: u64,
}

pub struct Frame {
    pub position: Position,
    pub body: Vec<u8>,
}

impl Frame {
    pub fn get_body_position(&self) -> Position {
        self.position.add_bytes(HEADER_BYTES as u64)
    }

    pub fn get_end_position(&self) -> Position {
        self.position.add_bytes(get_frame_bytes(self.body.len()) as u64)
    }
}

pub fn get_frame_bytes(body_bytes: usize) -> usize {
    (HEADER_BYTES + body_bytes).next_multiple_of(PAGE_BYTES)
}

/// Builds a frame in page-aligned memory, which direct I/O requires.
pub struct FrameBuffer {
    memory: MmapMut,
    body_bytes: usize,
}

impl Default for FrameBuffer {
    fn default() -> Self {
        Self { memory: allocate_pages(HUGE_PAGE_BYTES), body_bytes: 0 }
    }
}

/// Asks for huge pages: the disk receives physically contiguous memory in far fewer requests.
fn allocate_pages(size_bytes: usize) -> MmapMut {
    let memory = MmapMut::map_anon(size_bytes).expect("the process is not out of memory");
    // Small pages are only slower.
    let _ = memory.advise(Advice::HugePage);
    memory
}

impl FrameBuffer {
    pub fn get_body(&self) -> &[u8] {
        &self.memory[HEADER_BYTES..][..self.body_bytes]
    }

    /// Returns the offset in the frame of the next appended byte.
    pub fn get_next_offset(&self) -> u64 {
        (HEADER_BYTES + self.body_bytes) as u64
    }

    /// Appends the encoding of `value` to the body, and returns that encoding.
    pub fn append_value(&mut self, value: &impl BorshSerialize) -> &[u8] {
        let value_start = self.body_bytes;
        value.serialize(self).expect("collections hold fewer than 2^32 elements");
        &self.get_body()[value_start..]
    }

    /// Completes the frame at the start of the memory, empties the body, and returns the frame's size.
    fn finish_frame(&mut self, salt: Salt, position: Position, synced_position: Position) -> usize {
        let body_checksum = salt.compute_checksum(self.get_body());
        let body_bytes = std::mem::take(&mut self.body_bytes);
        let header =
            FrameHeader { position, synced_position, body_bytes: body_bytes as u64, body_checksum };
        let frame = &mut self.memory[..get_frame_bytes(body_bytes)];
        frame[..HEADER_BYTES].copy_from_slice(&salt.encode_checked(&header));
        frame[HEADER_BYTES + body_bytes..].fill(0);
        frame.len()
    }

    /// Copies `bytes` to `start`, and keeps the memory before it.
    #[inline]
    fn copy_bytes(&mut self, start: usize, bytes: &[u8]) {
        let end = start + bytes.len();
        if end > self.memory.len() {
            let mut memory = allocate_pages(end.next_power_of_two());
            memory[..start].copy_from_slice(&self.memory[..start]);
            self.memory = memory;
        }
        self.memory[start..end].copy_from_slice(bytes);
    }
}

impl io::Write for FrameBuffer {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.copy_bytes(HEADER_BYTES + self.body_bytes, bytes);
        self.body_bytes += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Appends frames to one file, bypassing the page cache.
pub struct FrameWriter {
    file: Arc<File>,
    path: PathBuf,
    salt: Salt,
    /// Where the next frame starts.
    pub position: Position,
    pub synced_position: Position,
}

impl FrameWriter {
    /// Opens an existing file that is durable below `position`.
    pub fn open(path: &Path, salt: Salt, position: Position) -> Result<Self> {
        let flags = OFlags::DIRECT.bits() as i32;
        let file = File::options().write(true).custom_flags(flags).open(path);
        let file = Arc::new(file.add_context("open with O_DIRECT", path)?);
        Ok(Self { file, path: path.to_owned(), salt, position, synced_position: position })
    }

    /// Writes the content of `buffer` as one frame, and empties `buffer`.
    pub fn write_frame(&mut self, buffer: &mut FrameBuffer) -> Result<()> {
        self.write_frame_and_suffix(buffer, |_| Vec::new())
    }

    /// Like [`Self::write_frame`], followed by pages that later frames overwrite: an *end marker* if
    /// `has_end_marker`, and a *duplicate* of the frame.
    pub fn write_duplicated_frame(
        &mut self,
        buffer: &mut FrameBuffer,
        has_end_marker: bool,
    ) -> Result<()> {
        let end_position = self.position.add_bytes(get_frame_bytes(buffer.body_bytes) as u64);
        let mut marker = self.salt.encode_checked(&end_position);
        marker.resize(if has_end_marker { PAGE_BYTES } else { 0 }, 0);
        self.write_frame_and_suffix(buffer, |frame| [&marker, frame].concat())
    }

    fn write_frame_and_suffix(
        &mut self,
        buffer: &mut FrameBuffer,
        create_suffix: impl FnOnce(&[u8]) -> Vec<u8>,
    ) -> Result<()> {
        let frame_bytes = buffer.finish_frame(self.salt, self.position, self.synced_position);
        let suffix = create_suffix(&buffer.memory[..frame_bytes]);
        self.write_pages(buffer, frame_bytes, &suffix)?;
        self.position = self.position.add_bytes(frame_bytes as u64);
        Ok(())
    }

    /// Writes the first `buffered_bytes` of `buffer` and then `pages`, without advancing `position`.
    pub fn write_pages(
        &self,
        buffer: &mut FrameBuffer,
        buffered_bytes: usize,
        pages: &[u8],
    ) -> Result<()> {
        buffer.copy_bytes(buffered_bytes, pages);
        let bytes = &buffer.memory[..buffered_bytes + pages.len()];
        self.file.write_all_at(bytes, self.position.offset).add_context("write", &self.path)?;
        if bytes.len() > RETAINED_BUFFER_BYTES {
            *buffer = FrameBuffer::default();
        }
        Ok(())
    }

    pub fn get_unsynced_bytes(&self) -> u64 {
        self.position.offset.saturating_sub(self.synced_position.offset)
    }

    /// After its success, the caller must set `synced_position`.
    pub fn create_sync_job(&self, extra_latency: Duration) -> SyncJob {
        let (file, path) = (self.file.clone(), self.path.clone());
        Box::new(move || {
            thread::sleep(extra_latency);
            file.sync_data().add_context("sync", &path)
        })
    }

    pub fn sync_frames(&mut self, extra_latency: Duration) -> Result<()> {
        self.create_sync_job(extra_latency)()?;
        self.synced_position = self.position;
        Ok(())
    }
}

/// Returns `false` if the bytes are lost: the file ends before them, or the device cannot read them.
pub fn read_bytes_at(file: &File, path: &Path, bytes: &mut [u8], offset: u64) -> Result<bool> {
    match file.read_exact_at(bytes, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        Err(error) if is_device_error(&error) => Ok(false),
        result => result.map(|()| true).add_context("read", path),
    }
}

/// Reads the frames that a file held when it was opened.
pub struct FrameReader {
    file: File,
    salt: Salt,
    pub path: PathBuf,
    pub file_bytes: u64,
}

impl FrameReader {
    pub fn open(path: &Path, salt: Salt) -> Result<Self> {
        let file = File::open(path).add_context("open", path)?;
        let file_bytes = file.metadata().add_context("stat", path)?.len();
        Ok(Self { file, salt, path: path.to_owned(), file_bytes })
    }

    /// Returns `None` if no valid header is at `offset`.
    pub fn read_header(&self, offset: u64) -> Result<Option<FrameHeader>> {
        let mut bytes = [0; HEADER_BYTES];
        let is_read = read_bytes_at(&self.file, &self.path, &mut bytes, offset)?;
        Ok(self.salt.decode_checked(&bytes).filter(|_| is_read))
    }

    /// Returns `None` unless a complete and valid frame was written at `position`.
    pub fn read_frame(&self, position: Position) -> Result<Option<Frame>> {
        self.read_frame_at(position, position.offset)
    }

    /// Returns a valid duplicate of the frame at `position`.
    pub fn find_duplicate(&self, position: Position) -> Result<Option<Frame>> {
        let mut offsets = (position.offset..self.file_bytes).step_by(PAGE_BYTES).skip(1);
        offsets.find_map(|offset| self.read_frame_at(position, offset).transpose()).transpose()
    }

    fn read_frame_at(&self, position: Position, offset: u64) -> Result<Option<Frame>> {
        let header = self.read_header(offset)?.filter(|header| {
            header.position == position
                && header.body_bytes < self.file_bytes
                && offset + get_frame_bytes(header.body_bytes as usize) as u64 <= self.file_bytes
        });
        let Some(header) = header else { return Ok(None) };
        let mut frame = Frame { position, body: vec![0; header.body_bytes as usize] };
        let body_offset = offset + HEADER_BYTES as u64;
        let is_valid = read_bytes_at(&self.file, &self.path, &mut frame.body, body_offset)?
            && self.salt.compute_checksum(&frame.body) == header.body_checksum;
        Ok(is_valid.then_some(frame))
    }

    pub fn has_end_marker(&self, position: Position) -> Result<bool> {
        let mut page = [0; PAGE_BYTES];
        let is_read = read_bytes_at(&self.file, &self.path, &mut page, position.offset)?;
        Ok(is_read && page.starts_with(&self.salt.encode_checked(&position)))
    }

    /// Reads a frame that is known to have been synced.
    pub fn read_synced_frame(&self, position: Position) -> Result<Frame> {
        self.read_frame(position)?.ok_or_else(|| self.create_lost_frame_error(position))
    }

    /// Returns the highest position that a header at or after `first_offset` shows to be synced.
    pub fn find_synced_position(&self, first_offset: u64) -> Result<Position> {
        let mut synced_position = Position::default();
        for offset in (first_offset..self.file_bytes).step_by(PAGE_BYTES) {
            if let Some(header) = self.read_header(offset)? {
                synced_position = synced_position.max(header.synced_position);
            }
        }
        Ok(synced_position)
    }

    pub fn create_lost_frame_error(&self, position: Position) -> StorageError {
        let detail = "a frame that was synced is missing or fails its checksum";
        StorageError::from_corruption(&self.path, position.offset, detail)
    }
}
