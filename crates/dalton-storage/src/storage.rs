//! The handle through which the protocol thread writes.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use dalton_types::{
    Batch, CommittedBlock, ConfigurationProof, LogEntry, RecoveredState, VotingState,
    get_encoded_size,
};

use crate::data_log::DataLog;
use crate::data_recovery::recover_data_log;
use crate::directory::Directory;
use crate::error::{IoContext, Result, StorageError};
use crate::wal::{Wal, WalState};
use crate::writer::{DataRequest, PendingSync, WalRequest, Writers};
use crate::{
    BlockPruner, BlockReader, CalibrationStore, SecretStore, SnapshotStore, StorageConfig,
};

#[derive(Debug)]
pub enum StorageEvent {
    /// The entry with this sequence number and all earlier ones are durable.
    Persisted { sequence: u64 },
    /// A write or sync failed. It is not retried and no event follows: the process must exit.
    Failed(StorageError),
}

/// Queues writes for the storage threads. A call blocks only while its queue is full.
///
/// Dropping it writes and syncs what is queued. The directory stays locked until the readers and
/// stores obtained from it are dropped too.
pub struct Storage {
    pub(crate) directory: Arc<Directory>,
    writers: Arc<Writers>,
    threads: Vec<JoinHandle<()>>,
    reader: BlockReader,
    snapshots: SnapshotStore,
    calibration: CalibrationStore,
}

impl Storage {
    /// Initializes `config.directory`, which must be missing or empty, for a validator that has
    /// never voted. It votes at once.
    pub fn create(config: &StorageConfig) -> Result<()> {
        Self::create_with_state(config, VotingState::default())
    }

    /// Acts as [`Self::create`] for a validator that may have voted. It votes after a `Rejoin`.
    pub fn create_for_rejoin(config: &StorageConfig) -> Result<()> {
        Self::create_with_state(config, VotingState::create_for_rejoin())
    }

    fn create_with_state(config: &StorageConfig, voting_state: VotingState) -> Result<()> {
        let directory = Arc::new(Directory::create(config)?);
        DataLog::create(&directory)?;
        Wal::create(&directory, voting_state)?;
        directory.finish_creation()
    }

    /// Locks and recovers the directory. All recovered state is durable on return. Its
    /// `recent_blocks` are empty: they depend on the height that the ledger can be rebuilt to.
    ///
    /// `handle_event` runs on a storage thread. It must not wait for the thread that appends.
    pub fn open(
        config: &StorageConfig,
        handle_event: impl FnMut(StorageEvent) + Send + 'static,
    ) -> Result<(Self, RecoveredState)> {
        let directory = Arc::new(Directory::open(config)?);
        let wal_state = WalState::recover(&directory)?;
        let data = recover_data_log(&directory, wal_state.data_position)?;
        let mut log = DataLog::open(directory.clone(), data)?;
        let (batches, end) = (log.read_live_batches()?, log.sync_items()?);
        let reader = log.get_reader().clone();
        let wal = Wal::open(directory.clone(), wal_state, end)?;
        let recovered = RecoveredState {
            voting_state: wal.get_state().voting_state.clone(),
            proposals: wal.get_state().proposals.clone(),
            batches,
            recent_blocks: Vec::new(),
        };

        let writers = Arc::new(Writers::new(config.queue_bytes, end, Box::new(handle_event)));
        let mut storage = Self {
            snapshots: SnapshotStore::new(directory.clone(), writers.clone()),
            calibration: CalibrationStore::new(directory.clone()),
            threads: Vec::new(),
            directory,
            writers,
            reader,
        };
        storage.spawn_thread("storage-data", move |writers| writers.run_data_thread(log))?;
        storage.spawn_thread("storage-wal", move |writers| writers.run_wal_thread(wal))?;
        Ok((storage, recovered))
    }

    /// Appends `batch`, unless it is stored and uncommitted already. It is not synced yet.
    pub fn store_batch(&mut self, batch: Arc<Batch>) {
        let size_bytes = batch.payload.len() + size_of::<Batch>();
        self.writers.data_queue.push_item(DataRequest::Batch(batch), size_bytes, false);
    }

    /// Makes `entry` durable, then reports [`StorageEvent::Persisted`] with this or a later
    /// `sequence`. If it has proposals, all earlier batches and blocks become durable first.
    pub fn persist_entry(&mut self, sequence: u64, entry: LogEntry) {
        self.persist_entry_after(sequence, entry, None);
    }

    /// Acts as [`Self::persist_entry`], but given a `data_sync` it waits only for that one.
    pub fn persist_entry_after(
        &mut self,
        sequence: u64,
        entry: LogEntry,
        data_sync: Option<PendingSync>,
    ) {
        let data_sync =
            data_sync.or_else(|| (!entry.proposals.is_empty()).then(|| self.start_data_sync()));
        let size_bytes = get_encoded_size(&entry);
        let request = WalRequest { sequence, entry, data_sync };
        self.writers.wal_queue.push_item(request, size_bytes, true);
    }

    /// Acts as [`BlockWriter::store_block`].
    pub fn store_block(&mut self, block: Arc<CommittedBlock>) {
        self.get_writer().store_block(block);
    }

    /// Starts to sync the batches stored so far, so that an entry with proposals waits less.
    pub fn start_data_sync(&self) -> PendingSync {
        self.writers.request_data_sync()
    }

    pub fn get_writer(&self) -> BlockWriter {
        BlockWriter { reader: self.reader.clone(), writers: self.writers.clone() }
    }

    /// Unlike the other writes, this blocks until `proof` is durable.
    pub fn store_configuration_proof(&mut self, proof: &ConfigurationProof) -> Result<()> {
        crate::configurations::write_proof(&self.directory, proof)
    }

    pub fn get_reader(&self) -> BlockReader {
        self.reader.clone()
    }

    /// Call it once: two pruners would overwrite each other's record.
    pub fn create_pruner(&self) -> BlockPruner {
        BlockPruner::new(self.reader.clone())
    }

    pub fn get_snapshot_store(&self) -> SnapshotStore {
        self.snapshots.clone()
    }

    pub fn get_secret_store(&self) -> SecretStore {
        SecretStore { directory: self.directory.clone() }
    }

    pub fn get_calibration_store(&self) -> CalibrationStore {
        self.calibration.clone()
    }

    /// Returns the free space of the file system. It costs one system call and no disk I/O.
    pub fn get_free_bytes(&self) -> Result<u64> {
        self.directory.get_free_bytes()
    }

    fn spawn_thread(
        &mut self,
        name: &str,
        run: impl FnOnce(&Writers) + Send + 'static,
    ) -> Result<()> {
        let (writers, initialize_thread) =
            (self.writers.clone(), self.directory.config.initialize_thread);
        let thread = thread::Builder::new().name(name.to_owned()).spawn(move || {
            initialize_thread();
            run(&writers)
        });
        let path = &self.directory.config.directory;
        self.threads.push(thread.add_context("start a thread for", path)?);
        Ok(())
    }
}

/// Stores blocks from any thread.
pub struct BlockWriter {
    reader: BlockReader,
    writers: Arc<Writers>,
}

impl BlockWriter {
    /// Appends a block of any height, unless it is stored, and any of its batches that is not
    /// stored. Every [`BlockReader`] sees it when this call returns. It is not synced yet.
    pub fn store_block(&self, block: Arc<CommittedBlock>) {
        let payload_bytes: usize = block.batches.iter().map(|batch| batch.payload.len()).sum();
        let size_bytes = payload_bytes + get_encoded_size(&block.record);
        if self.reader.publish_block(&block) {
            self.writers.data_queue.push_item(DataRequest::Block(block), size_bytes, true);
        }
    }
}

impl Drop for Storage {
    fn drop(&mut self) {
        self.writers.data_queue.close_queue();
        self.writers.wal_queue.close_queue();
        for thread in self.threads.drain(..) {
            // A thread that panicked has printed its message.
            let _ = thread.join();
        }
    }
}
