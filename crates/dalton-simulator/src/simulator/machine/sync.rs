//! The simulator's counterpart of the node's state sync thread.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dalton_sync::{Host, SyncMessage, Synchronizer};
use dalton_types::{
    Batch, BlockRecord, CommittedBlock, ConfigurationChain, ConfigurationProof, Height,
    MonotonicTime, SNAPSHOT_CHUNK_BYTES, ValidatorIndex,
};
use dalton_validator::{Action, Event, PeerMessage, RestoredState, Validator};

use super::Hardware;
use crate::simulator::disk::StoredSnapshot;
use crate::simulator::world::World;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

pub struct SyncTask {
    synchronizer: Synchronizer,
    next_progress_at: MonotonicTime,
    deadline: Option<MonotonicTime>,
}

pub struct SimulatedHost<'a> {
    hardware: &'a mut Hardware,
    world: &'a World,
    pub events: Vec<Event>,
    pub actions: Vec<Action>,
}

impl SyncTask {
    pub fn new(committed_height: Height, now: MonotonicTime, host: &SimulatedHost) -> Self {
        let synchronizer = Synchronizer::new(committed_height, host);
        Self { synchronizer, next_progress_at: now, deadline: None }
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        self.next_progress_at.min(self.deadline.unwrap_or(self.next_progress_at))
    }

    pub fn handle_input(
        &mut self,
        now: MonotonicTime,
        message: Option<(ValidatorIndex, SyncMessage)>,
        validator: &Validator,
        host: &mut SimulatedHost,
    ) {
        if now >= self.next_progress_at {
            self.next_progress_at = now + PROGRESS_INTERVAL;
            let progress = validator.get_progress(false);
            let last_gap = host.list_gaps(progress.committed_height).pop();
            host.events.push(Event::HistoryStart(Height(last_gap.map_or(1, |gap| gap.end))));
            self.synchronizer.set_progress(progress);
        }
        if let Some((sender, message)) = message {
            self.synchronizer.handle_message(now, sender, message, host);
        }
        self.deadline = self.synchronizer.make_progress(now, host);
    }
}

impl<'a> SimulatedHost<'a> {
    pub fn new(hardware: &'a mut Hardware, world: &'a World) -> Self {
        Self { hardware, world, events: Vec::new(), actions: Vec::new() }
    }
}

impl Host for SimulatedHost<'_> {
    fn send_message(&mut self, recipient: ValidatorIndex, message: SyncMessage) {
        self.actions.push(Action::Send { recipient, message: PeerMessage::Sync(message) });
    }

    fn get_configurations(&self) -> Arc<ConfigurationChain> {
        Arc::new(self.hardware.disk.get_configurations(self.world))
    }

    fn append_configurations(&mut self, proofs: &[ConfigurationProof]) {
        self.hardware.disk.append_configurations(proofs, self.world);
    }

    fn get_last_height(&self) -> Height {
        self.hardware.disk.get_last_height()
    }

    fn list_gaps(&self, last_height: Height) -> Vec<Range<u64>> {
        self.hardware.disk.list_gaps(last_height)
    }

    fn read_record(&self, height: Height) -> Option<BlockRecord> {
        Some(self.hardware.disk.get_block(height, self.world)?.record.clone())
    }

    fn read_batches(&self, height: Height) -> Option<Vec<Arc<Batch>>> {
        Some(self.hardware.disk.get_block(height, self.world)?.batches.clone())
    }

    fn store_block(&mut self, block: Arc<CommittedBlock>) {
        let header = &block.record.header;
        if self
            .world
            .chain
            .get_block(header.height)
            .is_some_and(|known| known.record.header != *header)
        {
            self.hardware.failure = Some(format!("it fetched a false block {}", header.height));
        }
        self.hardware.disk.store_block(block);
    }

    fn get_snapshot_height(&self) -> Height {
        self.hardware.disk.get_snapshot_height()
    }

    fn read_chunk(&self, height: Height, index: u32) -> Option<Bytes> {
        let bytes = self.hardware.disk.read_snapshot(height)?;
        let chunk = bytes.chunks(SNAPSHOT_CHUNK_BYTES).nth(index as usize);
        Some(bytes.slice_ref(chunk.unwrap_or_default()))
    }

    fn store_snapshot(&mut self, height: Height, chunks: Vec<Bytes>) {
        let snapshot = StoredSnapshot::Downloaded(chunks.concat().into());
        self.hardware.disk.store_snapshot(height, snapshot, self.world);
    }

    fn restore_ledger(&mut self) {
        match self.hardware.disk.recover_state(self.world) {
            Ok((ledger, recovered)) => {
                self.events
                    .push(Event::Restore(RestoredState::new(ledger, recovered.recent_blocks)));
            }
            Err(error) => self.hardware.failure = Some(error.to_string()),
        }
    }
}
