//! One validator's storage. A kill is a power loss: it keeps a random part of what was not synced.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use dalton_clock::Calibration;
use dalton_ledger::{Ledger, Snapshot};
use dalton_types::{
    Batch, CommittedBlock, ConfigurationChain, ConfigurationProof, Height, LogEntry, Proposal,
    RecoveredState, VotingState,
};
use rand::RngExt;
use rangemap::RangeSet;

use super::world::World;
use crate::plan::SeededRng;

/// More blocks than close within a batch's lifetime and seal lead.
const RECENT_BLOCK_COUNT: u64 = 256;

#[derive(Clone)]
pub enum StoredSnapshot {
    /// Encoded on first use, because most are never read.
    Taken(Snapshot, OnceLock<Bytes>),
    Downloaded(Bytes),
}

#[derive(Clone)]
enum DataRecord {
    Batch(Arc<Batch>),
    Block(Arc<CommittedBlock>),
}

#[derive(Clone)]
struct UnsyncedEntry {
    sequence: u64,
    entry: LogEntry,
    /// The count of data records that become durable with the entry.
    data_count: u64,
}

#[derive(Clone, Default)]
pub struct Disk {
    voting_state: VotingState,
    proposals: Vec<Proposal>,
    unsynced_entries: VecDeque<UnsyncedEntry>,
    synced_heights: RangeSet<u64>,
    stored_heights: RangeSet<u64>,
    synced_batches: Vec<Arc<Batch>>,
    synced_data_count: u64,
    unsynced_data: VecDeque<DataRecord>,
    /// The blocks of the current window, which the shared chain may not hold yet.
    pub new_blocks: Vec<Arc<CommittedBlock>>,
    snapshots: BTreeMap<Height, StoredSnapshot>,
    /// `None` until the first change.
    configurations: Option<ConfigurationChain>,
    pub calibration: Option<Calibration>,
    pub sealing_secrets: Option<Vec<u8>>,
}

impl Disk {
    pub fn create_for_rejoin() -> Self {
        Self { voting_state: VotingState::create_for_rejoin(), ..Self::default() }
    }

    pub fn store_batch(&mut self, batch: Arc<Batch>) {
        self.unsynced_data.push_back(DataRecord::Batch(batch));
    }

    pub fn store_block(&mut self, block: Arc<CommittedBlock>) {
        let Height(height) = block.record.header.height;
        self.stored_heights.insert(height..height + 1);
        self.new_blocks.push(Arc::clone(&block));
        self.unsynced_data.push_back(DataRecord::Block(block));
    }

    pub fn store_snapshot(&mut self, height: Height, snapshot: StoredSnapshot, world: &World) {
        self.sync_data(self.get_data_count(), world);
        if matches!(snapshot, StoredSnapshot::Taken(..)) {
            let previous_height = self.get_snapshot_height();
            let first_height = previous_height.min(height.subtract_blocks(RECENT_BLOCK_COUNT));
            self.snapshots.retain(|&stored_height, _| stored_height >= first_height);
        }
        self.snapshots.insert(height, snapshot);
    }

    pub fn read_snapshot(&self, height: Height) -> Option<&Bytes> {
        Some(match self.snapshots.get(&height)? {
            StoredSnapshot::Downloaded(bytes) => bytes,
            StoredSnapshot::Taken(snapshot, bytes) => bytes.get_or_init(|| {
                let mut bytes = Vec::new();
                snapshot.write_to(&mut bytes).expect("a Vec accepts all writes");
                bytes.into()
            }),
        })
    }

    pub fn get_configurations(&self, world: &World) -> ConfigurationChain {
        self.configurations
            .clone()
            .unwrap_or_else(|| ConfigurationChain::new(Arc::clone(&world.context)))
    }

    /// Ignores invalid proofs.
    pub fn append_configurations(&mut self, proofs: &[ConfigurationProof], world: &World) {
        let _ = self.configurations.insert(self.get_configurations(world)).append_proofs(proofs);
    }

    pub fn get_last_height(&self) -> Height {
        Height(self.stored_heights.last().map_or(0, |heights| heights.end - 1))
    }

    pub fn list_gaps(&self, last_height: Height) -> Vec<Range<u64>> {
        self.stored_heights.gaps(&(1..last_height.0 + 1)).collect()
    }

    /// `early_count` is the data count of a sync that suffices for `entry`.
    pub fn append_entry(&mut self, sequence: u64, entry: LogEntry, early_count: Option<u64>) {
        let data_count = if entry.proposals.is_empty() {
            0
        } else {
            early_count.unwrap_or(self.get_data_count())
        };
        self.unsynced_entries.push_back(UnsyncedEntry { sequence, entry, data_count });
    }

    pub fn sync_entries(&mut self, last_sequence: u64, world: &World) {
        while let Some(unsynced) =
            self.unsynced_entries.pop_front_if(|unsynced| unsynced.sequence <= last_sequence)
        {
            self.voting_state = unsynced.entry.voting_state;
            self.proposals.extend(unsynced.entry.proposals);
            self.sync_data(unsynced.data_count, world);
        }
    }

    pub fn lose_power(&mut self, rng: &mut SeededRng, world: &World) {
        let kept_count = rng.random_range(0..=self.unsynced_entries.len());
        self.unsynced_entries.truncate(kept_count);
        self.sync_entries(u64::MAX, world);
        self.sync_data(rng.random_range(self.synced_data_count..=self.get_data_count()), world);
        self.unsynced_data.clear();
        self.stored_heights = self.synced_heights.clone();
    }

    pub fn get_block<'a>(
        &'a self,
        height: Height,
        world: &'a World,
    ) -> Option<&'a Arc<CommittedBlock>> {
        self.stored_heights.get(&height.0)?;
        let mut new_blocks = self.new_blocks.iter();
        world
            .chain
            .get_block(height)
            .or_else(|| new_blocks.find(|block| block.record.header.height == height))
    }

    pub fn get_oldest_needed_height(&self) -> Height {
        let oldest_snapshot = self.snapshots.keys().next().copied().unwrap_or_default();
        let first_missing = self.list_gaps(oldest_snapshot).first().map(|gap| Height(gap.start));
        first_missing.unwrap_or(oldest_snapshot).subtract_blocks(RECENT_BLOCK_COUNT)
    }

    /// Loads the snapshot and replays the later blocks, as the node does.
    pub fn recover_state(
        &self,
        world: &World,
    ) -> Result<(Ledger, RecoveredState), Box<dyn std::error::Error>> {
        for snapshot_height in self.snapshots.keys().rev().copied().chain([Height(0)]) {
            let context = Arc::clone(&world.context);
            let mut ledger = match self.read_snapshot(snapshot_height) {
                Some(bytes) => Ledger::from_snapshot(context, &bytes[..])?,
                None => Ledger::from_genesis(context, &world.genesis, None)?,
            };
            while let Some(block) = self.get_block(ledger.get_height().add_blocks(1), world) {
                ledger.replay_block(block)?;
            }
            let window_ms = world.context.parameters.get_recent_window_ms();
            let is_recent = |block: &Arc<CommittedBlock>| {
                block.record.header.time_ms.add_ms(window_ms) >= ledger.get_time_ms()
            };
            let heights = (1..=ledger.get_height().0).rev().map(Height);
            let recent_blocks: Option<Vec<_>> = heights
                .map(|height| self.get_block(height, world))
                .take_while(|block| block.is_none_or(is_recent))
                .map(|block| Some(block?.record.clone()))
                .collect();
            if let Some(mut recent_blocks) = recent_blocks {
                recent_blocks.reverse();
                let recovered = RecoveredState {
                    voting_state: self.voting_state.clone(),
                    proposals: self.proposals.clone(),
                    batches: self.synced_batches.clone(),
                    recent_blocks,
                };
                return Ok((ledger, recovered));
            }
        }
        Err("the simulator has pruned a block that recovery needs".into())
    }

    pub fn get_snapshot_height(&self) -> Height {
        self.snapshots.keys().next_back().copied().unwrap_or_default()
    }

    pub fn get_data_count(&self) -> u64 {
        self.synced_data_count + self.unsynced_data.len() as u64
    }

    fn sync_data(&mut self, data_count: u64, world: &World) {
        while self.synced_data_count < data_count
            && let Some(record) = self.unsynced_data.pop_front()
        {
            self.synced_data_count += 1;
            match record {
                DataRecord::Batch(batch) => self.synced_batches.push(batch),
                DataRecord::Block(block) => {
                    let header = &block.record.header;
                    self.synced_heights.insert(header.height.0..header.height.0 + 1);
                    self.proposals.retain(|proposal| proposal.height > header.height);
                    self.synced_batches.retain(|batch| {
                        !batch.id.is_expired_at(header.time_ms, &world.context.parameters)
                    });
                }
            }
        }
    }
}
