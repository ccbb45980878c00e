//! A small file that holds a log's last synced position.
//!
//! A frame header proves only that earlier frames were synced. The marker proves it for the last
//! frames too, and survives the loss of the log's tail. It is written after each sync and is not
//! synced itself, so it costs no I/O: it is exact after a process crash, and a lower bound after a
//! power loss.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::directory::Directory;
use crate::error::{IoContext, Result};
use crate::frame::{CHECKSUM_BYTES, Position, Salt, read_bytes_at};
use crate::sectors::overwrite_bytes_at;

const MARKER_FILE: &str = "synced";
const MARKER_BYTES: usize = 16 + CHECKSUM_BYTES;

pub struct SyncMarker {
    file: File,
    path: PathBuf,
    salt: Salt,
}

impl SyncMarker {
    pub fn open(directory: &Directory, subdirectory: &str) -> Result<Self> {
        let salt = directory.salt.derive_for_directory(subdirectory);
        let path = directory.get_path(subdirectory).join(MARKER_FILE);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = file.add_context("open", &path)?;
        Ok(Self { file, path, salt })
    }

    /// Acts as [`Self::read_position`], and creates no file.
    pub fn read_in(log_directory: &Path, salt: Salt) -> Result<Position> {
        let path = log_directory.join(MARKER_FILE);
        match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Position::default()),
            file => Self { file: file.add_context("open", &path)?, path, salt }.read_position(),
        }
    }

    /// Returns the start of the log if the marker is new or invalid, because its write can be torn.
    pub fn read_position(&self) -> Result<Position> {
        let mut bytes = [0; MARKER_BYTES];
        read_bytes_at(&self.file, &self.path, &mut bytes, 0)?;
        Ok(self.salt.decode_checked(&bytes).unwrap_or_default())
    }

    pub fn write_position(&self, synced_position: Position) -> Result<()> {
        let bytes = self.salt.encode_checked(&synced_position);
        overwrite_bytes_at(&self.file, &bytes, 0).add_context("write", &self.path)
    }
}
