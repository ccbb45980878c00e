//! The thread that writes snapshots and the clock calibration.

use std::sync::Arc;
use std::time::Instant;

use dalton_clock::Calibration;
use dalton_ledger::Snapshot;
use dalton_storage::{SnapshotStore, Storage, StorageError};
use dalton_types::{Height, SNAPSHOT_DISTANCE_BLOCKS};

use crate::NodeError;
use crate::mailbox::Mailbox;
use crate::threads::{ThreadGroup, ThreadPriority};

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
        // Freeing a replaced snapshot is slow, so it happens outside the lock.
        drop(self.0.update_state(|pending| pending.snapshot.replace(snapshot)));
    }

    pub fn store_calibration(&self, calibration: Calibration) {
        self.0.update_state(|pending| pending.calibration = Some(calibration));
    }
}

fn write_snapshot(
    store: &SnapshotStore,
    snapshot: &Snapshot,
    interval_blocks: u64,
) -> Result<(), StorageError> {
    let (height, start) = (snapshot.get_height(), Instant::now());
    let get_base_height = |Height(height)| Height(height - height % interval_blocks);
    let base_height = get_base_height(height);
    if height == base_height {
        // The execution of a later block needs the id, and must not depend on the disk's speed.
        snapshot.get_id();
    }
    let has_base = height != base_height && store.list_heights()?.contains(&base_height);
    let result = store.write_snapshot(height, |writer| match has_base {
        true => snapshot.write_increment(writer),
        false => snapshot.write_unhashed(writer),
    });
    match result {
        Ok(()) => {
            tracing::info!(%height, duration = ?start.elapsed(), "wrote a snapshot");
            // The previous scheduled snapshot stays, in case the base of the local ones is damaged.
            let limit =
                get_base_height(height.subtract_blocks(RETAINED_SPAN_BLOCKS.max(interval_blocks)));
            store.prune_snapshots(|height| height >= limit && height == get_base_height(height))?;
        }
        // The node is stopping, or the storage reports its own failure.
        Err(StorageError::Closed) => {}
        Err(error) => return Err(error),
    }
    Ok(())
}
