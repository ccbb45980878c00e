//! The thread that writes snapshots and the clock calibration.

use std::sync::Arc;
use std::time::Instant;

use dalton_clock::Calibration;
use dalton_ledger::Snapshot;
use dalton_node_runtime::{Mailbox, NodeError, ThreadGroup, ThreadPriority};
use dalton_storage::{SnapshotStore, Storage, StorageError};
use dalton_types::{Height, SNAPSHOT_DISTANCE_BLOCKS};

/// Keeps the snapshot that the last header names, and gives a peer time to download it.
const RETAINED_SPAN_BLOCKS: u64 = 2 * SNAPSHOT_DISTANCE_BLOCKS;

/// A newer value replaces one that is still waiting.
#[derive(Default)]
struct PendingWrites {
    snapshot: Option<Snapshot>,
    calibration: Option<Calibration>,
}

pub struct StateWriter(Arc<Mailbox<PendingWrites>>);

impl StateWriter {
    pub fn start(
        threads: &mut ThreadGroup,
        storage: &Storage,
        interval_blocks: u64,
    ) -> Result<Self, NodeError> {
        let writer = Self(threads.create_mailbox());
        let mailbox = writer.0.clone();
        let (snapshots, calibrations) =
            (storage.get_snapshot_store(), storage.get_calibration_store());
        threads.spawn_thread("snapshot", ThreadPriority::Low, move || {
            let take_writes = |pending: &mut PendingWrites| {
                let has_write = pending.snapshot.is_some() || pending.calibration.is_some();
                has_write.then(|| std::mem::take(pending)).into()
            };
            while let Some(writes) = mailbox.wait_for_work(take_writes) {
                if let Some(calibration) = writes.calibration {
                    calibrations.write_calibration(&dalton_types::encode(&calibration))?;
                }
                if let Some(snapshot) = writes.snapshot {
                    write_snapshot(&snapshots, &snapshot, interval_blocks)?;
                }
            }
            Ok(())
        })?;
        Ok(writer)
    }

    pub fn store_snapshot(&self, snapshot: Snapshot) {
        self.0.post_update(|pending| pending.snapshot = Some(snapshot));
    }

    pub fn store_calibration(&self, calibration: Calibration) {
        self.0.post_update(|pending| pending.calibration = Some(calibration));
    }
}

fn write_snapshot(
    store: &SnapshotStore,
    snapshot: &Snapshot,
    interval_blocks: u64,
) -> Result<(), StorageError> {
    let (height, start) = (snapshot.get_height(), Instant::now());
    match store.write_snapshot(height, |writer| snapshot.write_to(writer)) {
        Ok(_) => {
            tracing::info!(%height, duration = ?start.elapsed(), "wrote a snapshot");
            // Local snapshots must not displace a scheduled one that a peer may be downloading.
            let Height(limit) =
                height.subtract_blocks(RETAINED_SPAN_BLOCKS.max(interval_blocks * 3 / 4));
            store.prune_snapshots(Height(limit - limit % interval_blocks))?;
        }
        // The node is stopping, or the storage reports its own failure.
        Err(StorageError::Closed) => {}
        Err(error) => return Err(error),
    }
    Ok(())
}
