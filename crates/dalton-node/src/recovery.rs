//! Rebuilding the ledger and the clock calibration from the data directory.

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Instant;
use std::{fs, io, thread};

use dalton_clock::Calibration;
use dalton_ledger::{Ledger, SnapshotError};
use dalton_storage::{BlockReader, SnapshotStore, Storage};
use dalton_types::{BlockRecord, ChainContext, Genesis, Height};

use crate::NodeError;
use crate::upgrade::take_inherited_snapshot;

/// Reading and decoding a block takes several times as long as executing it.
const REPLAY_READER_COUNT: usize = 4;

pub struct LedgerSource {
    pub genesis: Genesis,
    pub genesis_context: Arc<ChainContext>,
    pub account_table_file: Option<PathBuf>,
    pub reader: BlockReader,
    pub snapshots: SnapshotStore,
}

impl LedgerSource {
    /// Acts as [`Self::recover_ledger`], but prefers the ledger of the previous release.
    pub fn inherit_or_recover_ledger(&self) -> Result<(Ledger, Vec<BlockRecord>), NodeError> {
        let (start, height) = (Instant::now(), self.reader.get_last_height());
        let interval_blocks = self.genesis_context.parameters.snapshot_interval_blocks;
        // Only a replay can take a scheduled snapshot again whose write the switch interrupted.
        let snapshot_height = self.snapshots.list_heights()?.pop().unwrap_or_default();
        if let Some(file) = take_inherited_snapshot()
            && snapshot_height.0 >= height.0 - height.0 % interval_blocks
            && let Some(ledger) = self.load_inherited_ledger(file)
            && ledger.get_height() == height
            && let Some(recent_blocks) = self.reader.read_recent_blocks(height)?
        {
            tracing::info!(%height, duration = ?start.elapsed(), "inherited the ledger");
            return Ok((ledger, recent_blocks));
        }
        self.recover_ledger()
    }

    /// Returns the ledger at the last block before the first gap above the newest usable snapshot,
    /// and the recent blocks that consensus needs there.
    pub fn recover_ledger(&self) -> Result<(Ledger, Vec<BlockRecord>), NodeError> {
        let start = Instant::now();
        let snapshot_heights = self.snapshots.list_heights()?.into_iter().rev();
        for snapshot_height in snapshot_heights.chain([Height(0)]) {
            let Some(mut ledger) = self.load_ledger(snapshot_height)? else { continue };
            self.replay_blocks(&mut ledger)?;
            let (height, duration) = (ledger.get_height(), start.elapsed());
            if let Some(recent_blocks) = self.reader.read_recent_blocks(height)? {
                tracing::info!(%snapshot_height, %height, ?duration, "recovered the ledger");
                return Ok((ledger, recent_blocks));
            }
            tracing::warn!(%snapshot_height, "skipping a snapshot whose recent blocks are missing");
        }
        // A block was damaged between two reads. It is a gap now, at which the next replay ends.
        self.recover_ledger()
    }

    fn load_inherited_ledger(&self, file: fs::File) -> Option<Ledger> {
        Ledger::from_snapshot(self.genesis_context.clone(), file)
            .inspect_err(|error| tracing::error!(%error, "ignoring the inherited ledger"))
            .ok()
    }

    /// Deletes a damaged snapshot: replaying more blocks gives the same state, and writes it again.
    fn load_ledger(&self, height: Height) -> Result<Option<Ledger>, NodeError> {
        let context = self.genesis_context.clone();
        if height == Height(0) {
            let table_file = self.account_table_file.as_ref();
            return load_genesis_ledger(context, &self.genesis, table_file).map(Some);
        }
        let stream_snapshot =
            |height| self.snapshots.stream_snapshot(height).map_err(io::Error::other);
        let load_snapshot =
            || Ledger::from_increment(context, stream_snapshot(height)?, stream_snapshot);
        let error = match load_snapshot() {
            Ok(ledger) => return Ok(Some(ledger)),
            Err(error) => error,
        };
        let failed_height = match error {
            SnapshotError::UnusableBase { height, .. } => height,
            _ => height,
        };
        match self.snapshots.open_snapshot(failed_height) {
            Ok(_) => tracing::error!(%height, %error, "skipping a snapshot"),
            Err(error) if error.is_damage() => {
                tracing::error!(%height, %error, "deleting a damaged snapshot");
                self.snapshots.delete_snapshot(height)?;
                self.snapshots.delete_snapshot(failed_height)?;
            }
            Err(error) => return Err(error.into()),
        }
        Ok(None)
    }

    fn replay_blocks(&self, ledger: &mut Ledger) -> Result<(), NodeError> {
        let heights = ledger.get_height().0 + 1..=self.reader.get_last_height().0;
        thread::scope(|scope| {
            let start_reader = |reader_index| {
                let (sender, receiver) = mpsc::sync_channel(1);
                let heights = heights.clone().skip(reader_index).step_by(REPLAY_READER_COUNT);
                let mut blocks = heights.map(|height| self.reader.read_block(Height(height)));
                let read_blocks = move || blocks.try_for_each(|block| sender.send(block)).is_ok();
                // At a thread limit the sender is dropped, and this thread reads those blocks.
                drop(thread::Builder::new().spawn_scoped(scope, read_blocks));
                receiver
            };
            let receivers: Vec<_> = (0..REPLAY_READER_COUNT).map(start_reader).collect();
            for (height, receiver) in heights.clone().zip(receivers.iter().cycle()) {
                let block =
                    receiver.recv().unwrap_or_else(|_| self.reader.read_block(Height(height)))?;
                let Some(block) = block else { break };
                ledger.replay_block(&block)?;
            }
            Ok(())
        })
    }
}

pub fn load_genesis_ledger(
    context: Arc<ChainContext>,
    genesis: &Genesis,
    account_table_file: Option<&PathBuf>,
) -> Result<Ledger, NodeError> {
    let read_table = |path: &PathBuf| {
        fs::read(path).map_err(|cause| NodeError::ReadAccountTable { path: path.clone(), cause })
    };
    let table = account_table_file.map(read_table).transpose()?;
    Ok(Ledger::from_genesis(context, genesis, table.as_deref())?)
}

/// A lost calibration costs accuracy only until it is measured again.
pub fn load_calibration(storage: &Storage) -> Option<Calibration> {
    let read_calibration = || -> Result<_, Box<dyn std::error::Error>> {
        let bytes = storage.get_calibration_store().read_calibration()?;
        Ok(bytes.as_deref().map(dalton_types::decode).transpose()?)
    };
    read_calibration()
        .inspect_err(|error| tracing::warn!(%error, "ignoring the stored clock calibration"))
        .unwrap_or(None)
}
