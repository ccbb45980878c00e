//! The thread that reads a mirror of the ledger for clients.
//!
//! The thread that commits blocks publishes their changes and the node's status here. So its work
//! does not depend on the number of readers, and it never waits for one.
//!
//! A read sees every block that was announced before the read was queued, and the status that was
//! published with the last of them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use dalton_ledger::{Ledger, LedgerMirror, MirrorUpdate};
use dalton_node_runtime::{Mailbox, NodeError, ThreadGroup, ThreadPriority};
use dalton_types::{ClockStatus, Height, ReplicationStatus, ValidatorStatus};

const MAX_QUEUED_READS: usize = 16_384;
/// Updates are applied between two rounds of reads.
const MAX_ROUND_READS: usize = 32;
/// With an older status, the publisher is stalled or the process was suspended, so reads wait.
const MAX_STATUS_AGE: Duration = Duration::from_millis(250);
/// Beyond about 100 MB of queued updates, a copy of the ledger replaces them.
const MAX_QUEUED_TRANSACTIONS: usize = 2 << 20;
/// What each block counts towards that limit, beside its transactions.
const TRANSACTIONS_PER_UPDATE: usize = 256;

/// The node's status at one instant.
pub struct NodeStatus {
    pub replication: ReplicationStatus,
    pub clock: Arc<ClockStatus>,
    /// When the cluster time was exactly `replication.status.cluster_time_ms`.
    pub read_at: Instant,
    /// The time after `read_at` at which the last block is too old for a current node.
    pub current_duration: Duration,
}

impl NodeStatus {
    /// Returns the status, with the fields that depend on the time advanced to the present.
    pub fn get_validator_status(&self) -> ValidatorStatus {
        let (status, elapsed) = (self.replication.status, self.read_at.elapsed());
        ValidatorStatus {
            cluster_time_ms: status.cluster_time_ms.add_ms(elapsed.as_millis() as u64),
            is_current: status.is_current && elapsed <= self.current_duration,
            ..status
        }
    }

    pub fn get_replication_status(&self) -> ReplicationStatus {
        ReplicationStatus { status: self.get_validator_status(), ..self.replication.clone() }
    }

    pub fn get_clock_status(&self) -> ClockStatus {
        let ValidatorStatus { cluster_time_ms, is_current, .. } = self.get_validator_status();
        ClockStatus { cluster_time_ms, is_current, ..ClockStatus::clone(&self.clock) }
    }
}

type Read = Box<dyn FnOnce(&Ledger, &NodeStatus) + Send>;

#[derive(Default)]
struct Queues {
    updates: Vec<MirrorUpdate>,
    /// With the system time of its publication, which also advances while the host is suspended.
    status: Option<(Arc<NodeStatus>, SystemTime)>,
    announced_height: Height,
    reads: VecDeque<Read>,
}

impl Queues {
    fn find_usable_status(&self) -> Option<Arc<NodeStatus>> {
        let (status, published_at) = self.status.as_ref()?;
        let age = status.read_at.elapsed().max(published_at.elapsed().unwrap_or_default());
        let is_complete = status.replication.status.committed_height >= self.announced_height;
        (is_complete && age <= MAX_STATUS_AGE).then(|| status.clone())
    }
}

#[derive(Clone)]
pub struct LedgerThread {
    mailbox: Arc<Mailbox<Queues>>,
    /// Of the updates that the thread has not taken.
    queued_transaction_count: Arc<AtomicUsize>,
}

impl LedgerThread {
    fn new(threads: &ThreadGroup) -> Self {
        Self { mailbox: threads.create_mailbox(), queued_transaction_count: Arc::default() }
    }

    pub fn start(threads: &mut ThreadGroup) -> Result<Self, NodeError> {
        let handle = Self::new(threads);
        let consumer = handle.clone();
        threads.spawn_thread("ledger-reads", ThreadPriority::Normal, move || {
            run_rounds(&consumer);
            Ok(())
        })?;
        Ok(handle)
    }

    /// Holds reads until the state at `height` is published. Call it before a client can learn of
    /// that block.
    pub fn announce_height(&self, height: Height) {
        self.mailbox.post_without_waking(move |queues| queues.announced_height = height);
    }

    /// `status` must be at the height of `ledger`, and all its blocks must be readable. Reads wait
    /// unless this is called several times per second.
    pub fn publish_state(&self, ledger: &Ledger, status: NodeStatus) {
        let mut updates = ledger.take_mirror_updates();
        let is_behind = !updates.is_empty()
            && self.queued_transaction_count.load(Relaxed) > MAX_QUEUED_TRANSACTIONS;
        if is_behind {
            updates = vec![ledger.create_mirror_copy()];
            self.queued_transaction_count.store(0, Relaxed);
        }
        let counts = updates.iter().map(|it| TRANSACTIONS_PER_UPDATE + it.count_transactions());
        self.queued_transaction_count.fetch_add(counts.sum(), Relaxed);
        let status = (Arc::new(status), SystemTime::now());
        self.mailbox.post_update(|queues| {
            queues.status = Some(status);
            for update in updates {
                if update.is_copy() {
                    queues.updates.clear();
                }
                queues.updates.push(update);
            }
        });
        if is_behind {
            self.mailbox.try_apply_posts();
        }
    }

    /// Queues `read` at once. The result is `None` if the queue is full or the node stops.
    pub fn read_ledger<T, F>(&self, read: F) -> impl Future<Output = Option<T>> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Ledger, &NodeStatus) -> T + Send + 'static,
    {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let read: Read = Box::new(move |ledger, status| {
            if !sender.is_closed() {
                let _ = sender.send(read(ledger, status));
            }
        });
        self.mailbox.update_state(|queues| {
            if queues.reads.len() < MAX_QUEUED_READS {
                queues.reads.push_back(read);
            }
        });
        async { receiver.await.ok() }
    }
}

fn run_rounds(LedgerThread { mailbox, queued_transaction_count }: &LedgerThread) {
    let take_round = |queues: &mut Queues| {
        let status = queues.find_usable_status();
        let read_count = status.as_ref().map_or(0, |_| queues.reads.len().min(MAX_ROUND_READS));
        let reads = Vec::from_iter(queues.reads.drain(..read_count));
        let updates = std::mem::take(&mut queues.updates);
        queued_transaction_count.store(0, Relaxed);
        (read_count > 0 || !updates.is_empty()).then_some((updates, status, reads)).into()
    };
    let mut mirror = LedgerMirror::default();
    while let Some((updates, status, reads)) = mailbox.wait_for_work(take_round) {
        updates.into_iter().for_each(|update| mirror.apply_update(update));
        if let Some((ledger, status)) = mirror.get_ledger().zip(status) {
            reads.into_iter().for_each(|read| read(ledger, &status));
        }
    }
}

#[cfg(test)]
mod tests;
