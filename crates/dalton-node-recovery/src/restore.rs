//! Creating a validator's data directory from an archive.

use std::sync::mpsc;

use dalton_archive::{Archive, ArchiveError, ArchivedSnapshot, Store, Tail, ignore_damage};
use dalton_client::files;
use dalton_node_runtime::{NodeError, check_data_directory_user};
use dalton_node_setup::{Credentials, NodeConfig, check_chain_rules};
use dalton_storage::{Storage, StorageEvent, write_ancestry};
use dalton_sync::ends_ancestry;
use dalton_types::{CertifiedHeader, ConfigurationChain, Height, SNAPSHOT_DISTANCE_BLOCKS};
use futures_util::TryStreamExt;

#[derive(Debug)]
pub struct RestoredRange {
    /// 0 if the store has no intact snapshot, so that the validator executes every block.
    pub snapshot_height: Height,
    pub last_height: Height,
    /// The heights above `last_height` of which the store has only the configuration proof.
    pub unstored_update_heights: Vec<Height>,
    /// The damaged or unreadable objects after the store's last window. They can hold later blocks.
    pub errors: Vec<ArchiveError>,
}

/// Fills a missing or empty data directory with the newest intact snapshot in `store` and the
/// blocks after it, all verified. The validator then votes only after a rejoin. It blocks on disk
/// I/O. An interrupted call leaves a directory that a validator can start from, by state sync.
///
/// `discards_unstored_updates` omits the configuration proofs above the last stored block, so that a
/// chain recovery can discard their blocks.
pub async fn restore_validator(
    config: &NodeConfig,
    store: Store,
    discards_unstored_updates: bool,
) -> Result<RestoredRange, NodeError> {
    check_data_directory_user(&config.data_directory)?;
    let archive = Archive::open(store, files::load_genesis(&config.genesis_file)?.1.into()).await?;
    let configurations = archive.get_configurations();
    check_chain_rules(config, configurations.get_latest())?;
    let all_proofs = configurations.get_proofs();
    let load_credentials = |proofs| Credentials::load_for_command(config, proofs);
    // The proofs can require a later release, whose tail this one cannot read.
    let credentials = (!discards_unstored_updates).then(|| load_credentials(&all_proofs[..]));
    let credentials = credentials.transpose()?;
    let mut tail = archive.read_tail().await?;
    // Reading from `tail` can advance the archive's end.
    let (end_height, mut errors) = (archive.get_end().last_height, tail.take_errors());
    // A chain recovery approves the later blocks again, because it must discard what their votes certify.
    let (last_height, _) = tail.find_certified_heights().await?;
    let end_height = end_height.min(last_height);
    let (stored, unstored) =
        all_proofs.split_at(all_proofs.partition_point(|it| it.block.header.height <= last_height));
    let unstored_update_heights = unstored.iter().map(|it| it.block.header.height).collect();
    let proofs = if discards_unstored_updates { stored } else { &all_proofs[..] };
    let credentials = credentials.map_or_else(|| load_credentials(proofs), Ok)?;
    let storage_config = credentials.create_storage_config(config);
    if last_height == Height(0) {
        return Err(errors.pop().map_or(NodeError::EmptyArchive, NodeError::from));
    }
    let snapshot = find_intact_snapshot(&archive, &tail).await?;
    let snapshot_height = snapshot.as_ref().map_or(Height(0), |(height, _)| *height);
    // Consensus needs the recent blocks at the snapshot, and the one before them. Archive nodes need
    // the blocks after their last window from the validators.
    let first_height = match snapshot_height.min(end_height) {
        Height(0) => Height(1),
        height => {
            let time_ms = archive.read_block(height).await?.record.header.time_ms;
            let start_ms =
                time_ms.subtract_ms(storage_config.context.parameters.get_recent_window_ms());
            archive.find_height_at_time(start_ms).await?.subtract_blocks(1).max(Height(1))
        }
    };

    Storage::create_for_rejoin(&storage_config)?;
    dalton_node_runtime::ReleaseStore::in_data_directory(&config.data_directory)
        .record_switch(&credentials.membership.linked_context);
    let (sender, events) = mpsc::channel();
    let (mut storage, _) = Storage::open(&storage_config, move |event| drop(sender.send(event)))?;
    for proof in proofs {
        storage.store_configuration_proof(proof)?;
    }
    // Validators fetch no block that they would prune, so they could not derive an older ancestry.
    for (number, _) in (0..).zip(stored).filter(|(_, proof)| proof.is_recovery()) {
        if let Some(ancestry) = ignore_damage(read_ancestry(&configurations, number, &tail).await)?
        {
            write_ancestry(&config.data_directory, number, &ancestry)?;
        }
    }
    if first_height <= end_height {
        let mut blocks = archive.stream_blocks(first_height).await?;
        while let Some(block) = blocks.try_next().await?
            && block.record.header.height <= end_height
        {
            storage.store_block(block);
        }
    }
    for height in end_height.0 + 1..=last_height.0 {
        storage.store_block(tail.read_block(Height(height)).await?);
    }
    // A failed write also fails the sync, but only its event has the cause.
    if let Err(error) = storage.start_data_sync().wait_until_durable() {
        drop(storage);
        let cause = events.try_iter().find_map(|event| match event {
            StorageEvent::Failed(cause) => Some(cause),
            StorageEvent::Persisted { .. } => None,
        });
        return Err(cause.unwrap_or(error).into());
    }
    if let Some((height, snapshot)) = snapshot {
        let snapshots = storage.get_snapshot_store();
        snapshots.write_snapshot(height, |writer| writer.write_all(&snapshot.bytes))?;
    }
    Ok(RestoredRange { snapshot_height, last_height, unstored_update_heights, errors })
}

/// Returns the ancestry of the recovery that ends configuration `number`.
async fn read_ancestry(
    configurations: &ConfigurationChain,
    number: u64,
    tail: &Tail,
) -> Result<Vec<CertifiedHeader>, ArchiveError> {
    let (mut child, mut ancestry) =
        (configurations.get_proofs()[number as usize].block.clone(), Vec::new());
    while !ends_ancestry(configurations, number, &child) {
        let block = tail.read_block(child.header.height.subtract_blocks(1)).await?;
        child = CertifiedHeader {
            header: block.record.header.clone(),
            proof: block.record.proof.clone(),
        };
        ancestry.push(child.clone());
    }
    Ok(ancestry)
}

/// Returns the newest snapshot that matches its certifying header, which can be in `tail`.
async fn find_intact_snapshot(
    archive: &Archive,
    tail: &Tail,
) -> Result<Option<(Height, ArchivedSnapshot)>, ArchiveError> {
    let mut max_height = tail.get_last_header().height.subtract_blocks(SNAPSHOT_DISTANCE_BLOCKS);
    while let Some(height) = archive.find_stored_snapshot(max_height).await?
        && height > Height(0)
    {
        let read_snapshot = async {
            let block = tail.read_block(height.add_blocks(SNAPSHOT_DISTANCE_BLOCKS)).await?;
            archive.read_certified_snapshot(height, &block.record).await
        };
        match read_snapshot.await {
            Err(error) if error.is_damage() => {
                tracing::warn!(%height, %error, "skipping a snapshot")
            }
            result => return Ok(Some((height, result?))),
        }
        max_height = height.subtract_blocks(1);
    }
    Ok(None)
}
