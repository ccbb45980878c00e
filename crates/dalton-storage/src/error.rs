//! The errors of this crate.

use std::io;
use std::path::{Path, PathBuf};

use dalton_types::{ChainId, ValidatorIndex};

use crate::FORMAT_VERSION;

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("cannot create a data directory at {0}: the directory is not empty")]
    NotEmpty(PathBuf),
    #[error("{0} is not an initialized data directory: it has no manifest")]
    NotInitialized(PathBuf),
    #[error("the data directory {0} is locked by another process")]
    Locked(PathBuf),
    #[error(
        "{path} has format version {found}, but this release reads versions 1 to {FORMAT_VERSION}"
    )]
    UnsupportedVersion { path: PathBuf, found: u32 },
    #[error(
        "{path} has intact data of an unknown format at offset {offset}, probably from a newer release: {detail}"
    )]
    UnknownFormat { path: PathBuf, offset: u64, detail: String },
    #[error("the data directory {path} belongs to chain {found}, not to chain {expected}")]
    WrongChain { path: PathBuf, found: ChainId, expected: ChainId },
    #[error("the data directory {path} belongs to validator {found}, not to validator {expected}")]
    WrongValidator { path: PathBuf, found: ValidatorIndex, expected: ValidatorIndex },
    #[error("the data directory is incomplete: {0} is missing")]
    MissingFile(PathBuf),
    #[error("{path} is corrupt at offset {offset}: {detail}")]
    Corrupt { path: PathBuf, offset: u64, detail: String },

    #[error("the storage is closed or has failed")]
    Closed,
}

impl StorageError {
    /// Returns whether stored data is lost, as opposed to an operation having failed.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::MissingFile(_))
    }

    pub(crate) fn from_corruption(path: &Path, offset: u64, detail: impl ToString) -> Self {
        Self::Corrupt { path: path.to_owned(), offset, detail: detail.to_string() }
    }

    /// For bytes that pass their checksum and do not decode. They must not be repaired.
    pub(crate) fn from_unknown_format(path: &Path, offset: u64, detail: impl ToString) -> Self {
        Self::UnknownFormat { path: path.to_owned(), offset, detail: detail.to_string() }
    }
}

pub(crate) trait IoContext<T> {
    /// Names the failed `operation`, as a verb, and its `path`.
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> IoContext<T> for std::result::Result<T, E> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|error| match error.into() {
            cause if cause.kind() == io::ErrorKind::NotFound => {
                StorageError::MissingFile(path.to_owned())
            }
            cause => StorageError::Io { operation, path: path.to_owned(), cause },
        })
    }
}
