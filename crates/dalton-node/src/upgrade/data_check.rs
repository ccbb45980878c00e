//! Whether this binary can take over a node's files. It changes none, so the node may be running.

use std::sync::Arc;

use dalton_archive::Archive;
use dalton_client::files;
use dalton_ledger::Ledger;
use dalton_storage::{ReadOnlyStorage, StorageError};
use dalton_types::{Height, Release};
use serde::{Deserialize, Serialize};

use super::{find_required_release, get_running_release};
use crate::node::Credentials;
use crate::recovery::load_genesis_ledger;
use crate::sealing::load_secrets;
use crate::threads::lower_thread_priority;
use crate::{ArchiveConfig, NodeConfig, NodeError};

/// The output of the `check-data` commands. An earlier release reads it, so fields are only added.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DataCheck {
    pub release: Release,
    /// The last block that was read.
    pub height: Height,
    pub replayed_block_count: u64,
}

/// Reads the keys, the log and the sealing shares, loads a snapshot and replays the blocks after it.
pub fn check_validator_data(config: &NodeConfig) -> Result<DataCheck, NodeError> {
    lower_thread_priority();
    let (credentials, release) = (Credentials::load(config)?, get_running_release());
    let storage = match ReadOnlyStorage::open(&credentials.create_storage_config(config)) {
        Err(StorageError::NotInitialized(_)) => {
            return Ok(DataCheck { release, height: Height(0), replayed_block_count: 0 });
        }
        result => result?,
    };
    storage.check_write_ahead_log()?;
    load_secrets(&storage.get_secret_store())?;

    // The newest snapshot is the last choice, because few blocks may follow it.
    let mut heights = storage.list_snapshot_heights()?;
    let newest_height = heights.pop();
    let snapshot = (heights.into_iter().rev().chain(newest_height))
        .find_map(|height| storage.open_snapshot(height).transpose());
    let context = credentials.identity.context.clone();
    let mut ledger = match snapshot.transpose()? {
        Some(reader) => Ledger::from_snapshot(context, reader)?,
        None => {
            load_genesis_ledger(context, &credentials.genesis, config.account_table_file.as_ref())?
        }
    };
    let mut replayed_block_count = 0;
    while let Some(block) = storage.read_block(ledger.get_height().add_blocks(1))? {
        ledger.replay_block(&block)?;
        replayed_block_count += 1;
    }
    Ok(DataCheck { release, height: ledger.get_height(), replayed_block_count })
}

/// Reads the keys, and the configuration proofs and the last block of the store.
pub async fn check_archive_data(config: &ArchiveConfig) -> Result<DataCheck, NodeError> {
    let (_, context) = files::load_genesis(&config.resolve_path(&config.genesis_file))?;
    files::load_private_key(&config.resolve_path(&config.key_file))?;
    config.load_client_config()?;
    let store = config.store.open_store(&config.directory)?;
    let archive = Archive::open(store, Arc::new(context)).await?;
    if let Some(release) = find_required_release(archive.get_configurations().get_latest()) {
        return Err(NodeError::ReleaseRequired { release, handover: None });
    }
    let height = archive.get_last_header().height;
    Ok(DataCheck { release: get_running_release(), height, replayed_block_count: 0 })
}
