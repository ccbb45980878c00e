//! State snapshots: opaque byte streams, stored as one frame per chunk and then an empty frame.

use std::io::{self, BufRead, Read, Write};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use dalton_types::{Height, SNAPSHOT_CHUNK_BYTES};

use crate::data_log::MAX_UNSYNCED_BYTES;
use crate::directory::{Directory, SNAPSHOT_DIRECTORY, replace_file};
use crate::error::{IoContext, Result};
use crate::frame::{FrameBuffer, FrameReader, FrameWriter, Position, Salt, get_frame_bytes};
use crate::queue::lock_mutex;
use crate::writer::Writers;

const RETAINED_SNAPSHOT_COUNT: usize = 3;
/// After each frame, the writer sleeps for this multiple of the time that the frame took, so that
/// a snapshot yields a busy disk to the logs.
const IDLE_FACTOR: u32 = 4;

/// Its methods block on disk I/O, so the protocol thread must not call them.
#[derive(Clone)]
pub struct SnapshotStore {
    directory: Arc<Directory>,
    writers: Arc<Writers>,
    write_lock: Arc<Mutex<()>>,
}

impl SnapshotStore {
    pub(crate) fn new(directory: Arc<Directory>, writers: Arc<Writers>) -> Self {
        Self { directory, writers, write_lock: Arc::default() }
    }

    /// Atomically stores what `write_content` writes. The stream is buffered. The blocks that have
    /// been stored are synced first, so that a crash does not leave a gap below the snapshot.
    pub fn write_snapshot<T>(
        &self,
        height: Height,
        write_content: impl FnOnce(&mut dyn Write) -> io::Result<T>,
    ) -> Result<T> {
        let _guard = lock_mutex(&self.write_lock);
        self.writers.request_data_sync().wait_for_completion()?;
        let path = self.directory.get_numbered_path(SNAPSHOT_DIRECTORY, height.0);
        replace_file(&path, |path| {
            let position = Position::from_segment(height.0);
            let writer = FrameWriter::open(path, get_salt(&self.directory), position)?;
            let mut stream = SnapshotWriter { writer, buffer: FrameBuffer::default() };
            let output = write_content(&mut stream).add_context("write", path)?;
            stream.write_chunk().add_context("write", path)?;
            stream.writer.write_frame(&mut stream.buffer)?;
            Ok(output)
        })
    }

    /// Deletes the snapshots below `height`, except the newest three.
    pub fn prune_snapshots(&self, height: Height) -> Result<()> {
        let older = self.list_heights()?.into_iter().rev().skip(RETAINED_SNAPSHOT_COUNT);
        older.filter(|&older| older < height).try_for_each(|older| self.delete_snapshot(older))
    }

    pub fn delete_snapshot(&self, height: Height) -> Result<()> {
        let path = self.directory.get_numbered_path(SNAPSHOT_DIRECTORY, height.0);
        match fs::remove_file(&path).add_context("delete", &path) {
            Err(error) if error.is_damage() => Ok(()),
            result => result,
        }
    }

    /// Returns [`SNAPSHOT_CHUNK_BYTES`] of the content, or fewer for the last chunk. An `index`
    /// after a chunk that is not full is an error.
    pub fn read_chunk(&self, height: Height, index: u32) -> Result<Vec<u8>> {
        let path = self.directory.get_numbered_path(SNAPSHOT_DIRECTORY, height.0);
        let file = FrameReader::open(&path, get_salt(&self.directory))?;
        let offset = u64::from(index) * get_frame_bytes(SNAPSHOT_CHUNK_BYTES) as u64;
        Ok(file.read_synced_frame(Position::from_segment(height.0).add_bytes(offset))?.body)
    }

    /// Returns the heights of the stored snapshots in ascending order, without checking them.
    pub fn list_heights(&self) -> Result<Vec<Height>> {
        list_snapshot_heights(&self.directory)
    }

    /// Checks the whole snapshot at `height`, then opens it.
    pub fn open_snapshot(&self, height: Height) -> Result<SnapshotReader> {
        open_snapshot(&self.directory, height)
    }
}

pub(crate) fn list_snapshot_heights(directory: &Directory) -> Result<Vec<Height>> {
    let mut heights = Vec::new();
    directory.visit_numbered_files(SNAPSHOT_DIRECTORY, |height| heights.push(Height(height)))?;
    heights.sort();
    Ok(heights)
}

pub(crate) fn open_snapshot(directory: &Directory, height: Height) -> Result<SnapshotReader> {
    let path = directory.get_numbered_path(SNAPSHOT_DIRECTORY, height.0);
    let file = FrameReader::open(&path, get_salt(directory))?;
    let next_position = Some(Position::from_segment(height.0));
    let mut reader = SnapshotReader { file, next_position, body: io::Cursor::default() };
    while reader.next_position.is_some() {
        reader.read_next_frame()?;
    }
    Ok(SnapshotReader { next_position, ..reader })
}

struct SnapshotWriter {
    writer: FrameWriter,
    buffer: FrameBuffer,
}

impl Write for SnapshotWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.get_body().len() == SNAPSHOT_CHUNK_BYTES {
            self.write_chunk()?;
        }
        let free_bytes = SNAPSHOT_CHUNK_BYTES - self.buffer.get_body().len();
        self.buffer.write(&bytes[..bytes.len().min(free_bytes)])
    }

    /// Only the last chunk may be short, and nothing is readable before the end anyway.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SnapshotWriter {
    fn write_chunk(&mut self) -> io::Result<()> {
        if !self.buffer.get_body().is_empty() {
            let start = Instant::now();
            self.writer.write_frame(&mut self.buffer).map_err(io::Error::other)?;
            if self.writer.get_unsynced_bytes() >= MAX_UNSYNCED_BYTES {
                self.writer.sync_frames(Duration::ZERO).map_err(io::Error::other)?;
            }
            thread::sleep(start.elapsed() * IDLE_FACTOR);
        }
        Ok(())
    }
}

/// The content of a snapshot, buffered.
pub struct SnapshotReader {
    file: FrameReader,
    /// `None` after the empty frame.
    next_position: Option<Position>,
    body: io::Cursor<Vec<u8>>,
}

impl SnapshotReader {
    fn read_next_frame(&mut self) -> Result<()> {
        if let Some(position) = self.next_position {
            let frame = self.file.read_synced_frame(position)?;
            self.next_position = (!frame.body.is_empty()).then(|| frame.get_end_position());
            self.body = io::Cursor::new(frame.body);
        }
        Ok(())
    }
}

impl Read for SnapshotReader {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        if self.body.fill_buf()?.is_empty() {
            self.read_next_frame().map_err(io::Error::other)?;
        }
        self.body.read(output)
    }
}

fn get_salt(directory: &Directory) -> Salt {
    directory.salt.derive_for_directory(SNAPSHOT_DIRECTORY)
}
