//! Creating a validator's data directory from an archive.

use dalton_archive::{Archive, ArchiveError, Store};
use dalton_client::files;
use dalton_storage::Storage;
use dalton_types::Height;
use futures_util::{StreamExt, TryStreamExt};

use crate::node::Credentials;
use crate::upgrade::check_data_directory_user;
use crate::{NodeConfig, NodeError};

#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct RestoredRange {
    pub snapshot_height: Height,
    pub last_height: Height,
}

/// Fills a missing or empty data directory with the newest intact snapshot in `store` and the
/// blocks after it, all verified. The validator then votes only after a rejoin. It blocks on disk
/// I/O. An interrupted call leaves a directory that a validator can start from, by state sync.
pub async fn restore_validator(
    config: &NodeConfig,
    store: Store,
) -> Result<RestoredRange, NodeError> {
    check_data_directory_user(&config.data_directory)?;
    let archive = Archive::open(store, files::load_genesis(&config.genesis_file)?.1.into()).await?;
    let credentials =
        Credentials::load_for_command(config, archive.get_configurations().get_proofs())?;
    let storage_config = credentials.create_storage_config(config);
    let mut max_height = archive.get_end().last_height;
    let (snapshot_height, snapshot) = loop {
        let height =
            archive.find_snapshot(max_height).await?.ok_or(NodeError::NoArchivedSnapshot)?;
        match archive.read_snapshot(height).await {
            Err(error @ (ArchiveError::Damaged { .. } | ArchiveError::Missing(_))) => {
                tracing::warn!(%height, %error, "skipping a snapshot");
                max_height = height.subtract_blocks(1);
            }
            result => break (height, result?),
        }
    };
    // Consensus needs the recent blocks at the snapshot, and the one before them.
    let snapshot_time_ms = archive.read_block(snapshot_height).await?.record.header.time_ms;
    let start_ms =
        snapshot_time_ms.subtract_ms(storage_config.context.parameters.get_recent_window_ms());
    let first_height =
        archive.find_height_at_time(start_ms).await?.subtract_blocks(1).max(Height(1));

    Storage::create_for_rejoin(&storage_config)?;
    // A failed write also fails the sync that precedes the snapshot.
    let (mut storage, _) = Storage::open(&storage_config, |event| tracing::error!(?event))?;
    for proof in archive.get_configurations().get_proofs().iter() {
        storage.store_configuration_proof(proof)?;
    }
    let mut blocks =
        archive.stream_blocks(first_height).await?.chain(archive.stream_tail_blocks().await?);
    while let Some(block) = blocks.try_next().await? {
        storage.store_block(block);
    }
    let snapshots = storage.get_snapshot_store();
    snapshots.write_snapshot(snapshot_height, |writer| writer.write_all(&snapshot.bytes))?;
    Ok(RestoredRange { snapshot_height, last_height: storage.get_reader().get_last_height() })
}
