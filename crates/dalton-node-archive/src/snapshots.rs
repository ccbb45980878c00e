//! Copying snapshots into the store, scrubbing them and repairing them.
//!
//! Blocks suffice to recompute a snapshot, so a damaged one does not lower the confirmation.

use std::convert::Infallible;
use std::error::Error;
use std::time::Duration;

use dalton_archive::{ArchiveError, WindowNumber};
use dalton_client::Endpoint;
use dalton_client_protocol::DataSelection;
use dalton_types::{Height, SNAPSHOT_CHUNK_BYTES, SNAPSHOT_DISTANCE_BLOCKS, SnapshotId};
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use crate::Context;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const REPAIR_INTERVAL: Duration = Duration::from_secs(5);
/// They bound what a lying source costs. A million accounts take 71 MB.
const MAX_SNAPSHOT_BYTES: usize = 2 << 30;
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);
/// The scrub finds further ones again in its next pass.
const MAX_DAMAGED_COUNT: usize = 1024;

/// Stores the first snapshot after each multiple of the interval, so that archives hold the same
/// ones and can repair each other. Validators keep only their newest snapshots, so a node that is
/// catching up stores none.
pub async fn store_snapshots(context: &Context) -> Infallible {
    let interval_blocks = context.config.snapshot_interval_blocks.into();
    let find_next_height = |last: Height| Height((last.0 + 1).next_multiple_of(interval_blocks));
    loop {
        sleep(CHECK_INTERVAL).await;
        let id = context.state.lock().followed_header.snapshot;
        let store_if_due = async {
            // The store decides, because a deletion or a chain recovery can remove its snapshots.
            let last_height = context.archive.find_stored_snapshot(id.height).await?;
            if id.height >= last_height.map_or(Height(1), find_next_height) {
                let endpoints = context.client.list_validator_endpoints();
                let endpoint = endpoints.choose(&mut rand::rng()).cloned();
                copy_snapshot(context, endpoint.ok_or("no validator has an address")?, id).await?;
                tracing::info!(height = %id.height, "archived a snapshot");
            }
            Ok::<_, Box<dyn Error>>(())
        };
        context.record_result("archive a snapshot", store_if_due.await);
    }
}

/// Reads the snapshots whose first certifying header is in the window, and queues damaged ones.
pub async fn scrub_snapshots(context: &Context, number: WindowNumber) -> Result<(), ArchiveError> {
    match context.archive.list_damaged_snapshots(number).await {
        Ok(heights) => {
            let damaged_heights = &mut context.state.lock().damaged_snapshots;
            let capacity = MAX_DAMAGED_COUNT.saturating_sub(damaged_heights.len());
            damaged_heights.extend(heights.into_iter().take(capacity));
            Ok(())
        }
        // The window itself is being repaired.
        Err(error) if error.is_damage() => Ok(()),
        Err(error) => Err(error),
    }
}

pub async fn repair_snapshots(context: &Context) -> Infallible {
    loop {
        sleep(REPAIR_INTERVAL).await;
        let (heights, mut result) = (context.state.lock().damaged_snapshots.clone(), Ok(()));
        for height in heights {
            match repair_snapshot(context, height).await {
                Ok(()) => drop(context.state.lock().damaged_snapshots.remove(&height)),
                Err(error) => result = Err(format!("snapshot {height}: {error}")),
            }
        }
        context.record_result("repair a snapshot", result);
    }
}

async fn repair_snapshot(context: &Context, height: Height) -> Result<(), Box<dyn Error>> {
    // An operator accepts the loss by deleting the snapshot and its marker.
    if context.archive.list_snapshots(height..=height).await?.is_empty() {
        return Ok(());
    }
    let block = context.archive.read_block(height.add_blocks(SNAPSHOT_DISTANCE_BLOCKS)).await?;
    for endpoint in context.list_archives().await.unwrap_or_default() {
        match copy_snapshot(context, endpoint, block.record.header.snapshot).await {
            Ok(()) => {
                tracing::warn!(%height, "repaired a snapshot");
                return Ok(());
            }
            Err(error) => tracing::debug!(%height, %error, "cannot copy a snapshot"),
        }
    }
    Err("it is missing or damaged, and no archive has supplied it".into())
}

async fn copy_snapshot(
    context: &Context,
    endpoint: Endpoint,
    id: SnapshotId,
) -> Result<(), Box<dyn Error>> {
    let download = async {
        let selection = DataSelection::Snapshot { height: id.height };
        let mut stream = context.client.open_data_stream(endpoint, selection).await?;
        let mut bytes = Vec::new();
        while bytes.len() < MAX_SNAPSHOT_BYTES {
            let chunk = stream.read_chunk().await?;
            bytes.extend(&chunk);
            if chunk.len() < SNAPSHOT_CHUNK_BYTES {
                return Ok::<_, Box<dyn Error>>(bytes);
            }
        }
        Err(format!("snapshot {} has more than {MAX_SNAPSHOT_BYTES} bytes", id.height).into())
    };
    let bytes = timeout(DOWNLOAD_TIMEOUT, download).await??;
    Ok(context.archive.store_snapshot(id, bytes.into()).await?)
}
