//! Whether this binary can take over a node's files. It changes none, so the node may be running.

use dalton_ledger::Ledger;
use dalton_node_runtime::{DataCheck, NodeError, get_running_release, lower_thread_priority};
use dalton_storage::{ReadOnlyStorage, StorageError};
use dalton_types::Height;

use crate::{Credentials, NodeConfig, load_genesis_ledger, load_secrets};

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
