//! Rebuilding the ledger and the clock calibration from the data directory.

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Instant;
use std::{fs, thread};

use dalton_clock::Calibration;
use dalton_ledger::{Ledger, Snapshot};
use dalton_node_runtime::NodeError;
use dalton_storage::{BlockReader, SnapshotStore, Storage};
use dalton_types::{BlockRecord, ChainContext, Genesis, Height};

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
    /// Returns the ledger at the last block before the first gap above the newest usable snapshot,
    /// and the recent blocks that consensus needs there.
    pub fn recover_ledger(&self) -> Result<(Ledger, Vec<BlockRecord>), NodeError> {
        let start = Instant::now();
        let snapshot_heights = self.snapshots.list_heights()?.into_iter().rev();
        for snapshot_height in snapshot_heights.chain([Height(0)]) {
            let Some(mut ledger) = self.load_ledger(snapshot_height)? else { continue };
            self.replay_blocks(&mut ledger, self.reader.get_last_height())?;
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

    /// Returns the snapshot at `height`, from an earlier one and the stored blocks after that.
    pub fn rebuild_snapshot(&self, height: Height) -> Result<Option<Snapshot>, NodeError> {
        let min_height = Height(self.reader.list_gaps(height).last().map_or(0, |gap| gap.end - 1));
        let base_heights = self.snapshots.list_heights()?.into_iter().rev().chain([Height(0)]);
        for base_height in base_heights.filter(|it| (min_height..height).contains(it)) {
            let Some(mut ledger) = self.load_ledger(base_height)? else { continue };
            self.replay_blocks(&mut ledger, height)?;
            return Ok(ledger.take_pending_snapshot().filter(|it| it.get_height() == height));
        }
        Ok(None)
    }

    /// Deletes a damaged snapshot: replaying more blocks gives the same state.
    fn load_ledger(&self, height: Height) -> Result<Option<Ledger>, NodeError> {
        let context = self.genesis_context.clone();
        if height == Height(0) {
            let table_file = self.account_table_file.as_ref();
            return load_genesis_ledger(context, &self.genesis, table_file).map(Some);
        }
        match self.snapshots.open_snapshot(height) {
            Ok(reader) => Ok(Ledger::from_snapshot(context, reader)
                .inspect_err(|error| tracing::error!(%height, %error, "skipping a snapshot"))
                .ok()),
            Err(error) if error.is_damage() => {
                tracing::error!(%height, %error, "deleting a damaged snapshot");
                self.snapshots.delete_snapshot(height)?;
                Ok(None)
            }
            Err(error) => Err(error.into()),
        }
    }

    fn replay_blocks(&self, ledger: &mut Ledger, last_height: Height) -> Result<(), NodeError> {
        let heights = ledger.get_height().0 + 1..=last_height.0;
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
