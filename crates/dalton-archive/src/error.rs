//! The errors of the archive.

use dalton_ledger::ReplayError;
use dalton_types::{AuctionId, CertificateError, ChainId, Height, Nonce, Timestamp};
use object_store::path::Path;

use crate::{BlockError, WindowNumber};

pub type Result<T, E = ArchiveError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("invalid archive location: {0}")]
    InvalidLocation(String),
    #[error("a request to the store failed: {0}")]
    Store(#[from] object_store::Error),
    #[error("{0} holds no archive")]
    NoArchive(String),
    #[error("the archive is of chain {found}, but this chain's id is {expected}")]
    WrongChain { found: ChainId, expected: ChainId },
    #[error(
        "the store has the id {found}, but had {expected} when this process opened it; restart it"
    )]
    ReplacedStore { found: Nonce, expected: Nonce },
    #[error("window_ms is {0}; it must be from 100 to 600000")]
    InvalidWindowLength(u64),
    #[error("object {path} has format version {version}, which this release cannot read")]
    UnsupportedVersion { path: Path, version: u8 },
    #[error("object {0} is missing")]
    Missing(Path),
    #[error("object {path} is damaged: {detail}")]
    Damaged { path: Path, detail: String },
    #[error("the archive holds only heights 1 to {last_height}, the blocks before time {end_ms}")]
    NotArchived { last_height: Height, end_ms: Timestamp },
    #[error(
        "auction {0} does not exist, has no archived result yet, or has lost its pointer object"
    )]
    UnknownAuction(AuctionId),
    #[error("block {height} is refused: {source}")]
    InvalidBlock { height: Height, source: BlockError },
    #[error("a configuration proof is refused: {0}")]
    InvalidConfiguration(#[from] CertificateError),
    #[error("the snapshot at height {0} does not have the digest of its id")]
    InvalidSnapshot(Height),
    #[error("another writer stored different blocks in {0}")]
    Conflict(Path),
    #[error("the repair of window {0} does not have all its blocks")]
    IncompleteRepair(WindowNumber),
    #[error("no copy can supply {item}: {}", causes.join("; "))]
    NoIntactCopy { item: String, causes: Vec<String> },
    #[error(transparent)]
    Replay(#[from] ReplayError),
}

impl ArchiveError {
    /// Returns whether a repair from another copy can remove the cause.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged { .. })
    }

    /// Returns the window of a missing or damaged index or segment.
    pub fn find_damaged_window(&self) -> Option<crate::WindowNumber> {
        crate::layout::parse_window_number(self.get_damaged_path()?)
    }

    pub(crate) fn get_damaged_path(&self) -> Option<&Path> {
        let (Self::Missing(path) | Self::Damaged { path, .. }) = self else { return None };
        Some(path)
    }

    pub(crate) fn from_damage(path: &Path, detail: impl ToString) -> Self {
        Self::Damaged { path: path.clone(), detail: detail.to_string() }
    }
}
