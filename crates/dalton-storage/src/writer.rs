//! The two writer threads, one per log, so that an entry without proposals waits for no batch.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};

use dalton_types::{Batch, CommittedBlock, LogEntry};

use crate::StorageEvent;
use crate::data_log::{DataLog, FRAME_TARGET_BYTES, SyncPoint};
use crate::error::{Result, StorageError};
use crate::queue::{Queue, lock_mutex};
use crate::wal::Wal;

pub enum DataRequest {
    Batch(Arc<Batch>),
    Block(Arc<CommittedBlock>),
    Sync(SyncSender<SyncPoint>),
}

pub struct WalRequest {
    pub sequence: u64,
    pub entry: LogEntry,
    /// The data log sync that must complete first.
    pub data_sync: Option<PendingSync>,
}

impl WalRequest {
    /// Returns whether the entry can be written without waiting for the data log.
    fn poll_data_sync(&mut self) -> bool {
        self.data_sync.take_if(|data_sync| data_sync.0.try_recv().is_ok());
        self.data_sync.is_none()
    }
}

/// A sync of the data log that has been requested.
pub struct PendingSync(Receiver<SyncPoint>);

impl PendingSync {
    /// Fails if the sync or an earlier write has failed.
    pub fn wait_until_durable(self) -> Result<()> {
        self.wait_for_completion().map(drop)
    }

    pub(crate) fn wait_for_completion(self) -> Result<SyncPoint> {
        self.0.recv().map_err(|_| StorageError::Closed)
    }
}

/// What the writer threads and their producers share.
pub struct Writers {
    pub data_queue: Queue<DataRequest>,
    pub wal_queue: Queue<WalRequest>,
    data_sync_point: Mutex<SyncPoint>,
    has_failed: AtomicBool,
    /// The lock keeps `Persisted` from following `Failed`.
    handle_event: Mutex<Box<dyn FnMut(StorageEvent) + Send>>,
}

impl Writers {
    pub fn new(
        queue_bytes: usize,
        data_sync_point: SyncPoint,
        handle_event: Box<dyn FnMut(StorageEvent) + Send>,
    ) -> Self {
        Self {
            data_queue: Queue::new(queue_bytes, FRAME_TARGET_BYTES),
            wal_queue: Queue::new(queue_bytes, 0),
            data_sync_point: Mutex::new(data_sync_point),
            has_failed: AtomicBool::new(false),
            handle_event: Mutex::new(handle_event),
        }
    }

    /// Starts to sync all that has been queued for the data log.
    pub fn request_data_sync(&self) -> PendingSync {
        let (sender, receiver) = sync_channel(1);
        self.data_queue.push_item(DataRequest::Sync(sender), 0, true);
        PendingSync(receiver)
    }

    pub fn run_data_thread(&self, log: DataLog) {
        if let Err(error) = self.write_data(log) {
            self.report_event(StorageEvent::Failed(error));
            // Dropping the requests releases the threads that wait for a sync.
            self.data_queue.take_items();
        }
    }

    pub fn run_wal_thread(&self, wal: Wal) {
        match self.write_wal(wal) {
            // The data thread has failed, and reports the cause itself.
            Ok(()) | Err(StorageError::Closed) => {}
            Err(error) => self.report_event(StorageEvent::Failed(error)),
        }
    }

    fn write_data(&self, mut log: DataLog) -> Result<()> {
        while let Some(requests) = self.data_queue.take_items() {
            let mut sync_senders = Vec::new();
            let is_sync = |request: &DataRequest| matches!(request, DataRequest::Sync(_));
            let last_sync_index = requests.iter().rposition(is_sync);
            for (index, request) in requests.into_iter().enumerate() {
                match request {
                    DataRequest::Batch(batch) => drop(log.append_batch(&batch)?),
                    DataRequest::Block(block) => log.append_block(&block)?,
                    DataRequest::Sync(sender) => sync_senders.push(sender),
                }
                // One sync serves all queued requests, and does not wait for later items.
                if Some(index) == last_sync_index {
                    let sync_point = log.sync_items()?;
                    *lock_mutex(&self.data_sync_point) = sync_point;
                    for sender in sync_senders.drain(..) {
                        let _ = sender.send(sync_point);
                    }
                }
                log.roll_full_segment()?;
            }
            log.write_blocks()?;
            if log.needs_sync() {
                *lock_mutex(&self.data_sync_point) = log.sync_items()?;
            }
        }
        log.sync_items().map(drop)
    }

    fn write_wal(&self, mut wal: Wal) -> Result<()> {
        while let Some(requests) = self.wal_queue.take_items() {
            let mut requests = VecDeque::from(requests);
            while let Some(WalRequest { mut sequence, mut entry, data_sync }) = requests.pop_front()
            {
                data_sync.map(PendingSync::wait_for_completion).transpose()?;
                requests.extend(self.wal_queue.take_queued_items());
                // Later entries share this sync, unless it would have to wait for their batches.
                while let Some(later) = requests.pop_front_if(WalRequest::poll_data_sync) {
                    (sequence, entry.voting_state) = (later.sequence, later.entry.voting_state);
                    entry.proposals.extend(later.entry.proposals);
                }
                let data_sync_point = *lock_mutex(&self.data_sync_point);
                wal.persist_entry(entry, data_sync_point)?;
                self.report_event(StorageEvent::Persisted { sequence });
            }
        }
        Ok(())
    }

    fn report_event(&self, event: StorageEvent) {
        let is_failure = matches!(event, StorageEvent::Failed(_));
        if is_failure {
            // First, because the callback may wait for a thread that is blocked on a full queue.
            self.data_queue.close_queue();
            self.wal_queue.close_queue();
        }
        let mut handle_event = lock_mutex(&self.handle_event);
        if !self.has_failed.fetch_or(is_failure, Ordering::Relaxed) {
            handle_event(event);
        }
    }
}
