//! Reading a data directory that another process may be writing.

use std::sync::Arc;

use dalton_types::{CommittedBlock, Height};

use crate::directory::{Directory, WAL_DIRECTORY};
use crate::error::Result;
use crate::index::{INDEX_FILE, Index};
use crate::reader::load_stored_block;
use crate::snapshot::{list_snapshot_heights, open_snapshot};
use crate::wal::WalState;
use crate::{SecretStore, SnapshotReader, StorageConfig};

/// It takes no lock, and repairs nothing. A concurrent write or deletion looks like damage, so
/// damaged data counts as absent. Intact data of an unknown format is an error.
pub struct ReadOnlyStorage(Arc<Directory>);

fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => Ok(None),
        result => result.map(Some),
    }
}

impl ReadOnlyStorage {
    pub fn open(config: &StorageConfig) -> Result<Self> {
        Ok(Self(Arc::new(Directory::open_unlocked(config)?)))
    }

    pub fn check_write_ahead_log(&self) -> Result<()> {
        ignore_damage(WalState::read(&self.0, WAL_DIRECTORY)).map(drop)
    }

    pub fn get_secret_store(&self) -> SecretStore {
        SecretStore { directory: self.0.clone() }
    }

    /// Returns the heights in ascending order.
    pub fn list_snapshot_heights(&self) -> Result<Vec<Height>> {
        Ok(ignore_damage(list_snapshot_heights(&self.0))?.unwrap_or_default())
    }

    pub fn open_snapshot(&self, height: Height) -> Result<Option<SnapshotReader>> {
        ignore_damage(open_snapshot(&self.0, height))
    }

    pub fn read_block(&self, height: Height) -> Result<Option<Arc<CommittedBlock>>> {
        let read_block = || {
            let entry =
                Index::open(&self.0.get_path(INDEX_FILE), self.0.salt)?.read_entry(height)?;
            entry.map(|entry| load_stored_block(&self.0, entry.location)).transpose()
        };
        Ok(ignore_damage(read_block())?.flatten())
    }
}
