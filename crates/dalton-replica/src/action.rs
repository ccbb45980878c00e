//! What a state machine asks its driver to do.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{Batch, BatchId, CommittedBlock, Height, LogEntry, ValidatorIndex};

use crate::ExecutionJob;

/// Each state machine supplies its own message type `M` and task type `T`.
#[derive(Clone, Debug)]
pub enum Action<M, T = Infallible> {
    Send {
        recipient: ValidatorIndex,
        message: M,
    },
    /// Send to every other validator.
    Broadcast(M),
    /// Run [`dalton_types::decode_and_check_batches`], then deliver its result.
    CheckBatches(Vec<Arc<Batch>>),
    /// Call [`ExecutionJob::run_job`], then report that. One job runs at a time.
    Execute(ExecutionJob),
    /// Append to storage; no sync is needed yet.
    StoreBatch(Arc<Batch>),
    /// Sync to the log, then acknowledge `sequence`. Votes are withheld until then.
    Persist {
        sequence: u64,
        entry: LogEntry,
        /// An entry with proposals must follow every stored block to the disk, and these batches.
        /// `None` is every stored batch.
        batch_ids: Option<Vec<BatchId>>,
    },
    /// Store the block and notify clients; no sync is needed. Blocks come in height order, and
    /// each of a block's batches was stored earlier.
    Commit(Arc<CommittedBlock>),
    /// Send each of these stored blocks as a `Message::Block`, in order.
    ServeBlocks {
        recipient: ValidatorIndex,
        first_height: Height,
        block_count: u32,
    },
    /// Send each of `ids` that the stored block at `height` lists as a `Message::FetchedBatch`.
    ServeBatches {
        recipient: ValidatorIndex,
        height: Height,
        ids: Vec<BatchId>,
    },
    /// Stop reading the connection that delivered the last message, for this long.
    PauseReads(Duration),
    /// Spread the datagrams for all peers over time, as for a short queue at the interface, for this long.
    PaceDatagrams(Duration),
    /// Work outside of consensus.
    RunTask(T),
    /// Continuing would be unsafe: exit with this error.
    Halt {
        reason: String,
    },
}

impl<Inner> Action<Inner> {
    /// Converts the action to the types of an enclosing state machine.
    pub fn convert_types<M: From<Inner>, T>(self) -> Action<M, T> {
        match self {
            Self::Send { recipient, message } => {
                Action::Send { recipient, message: message.into() }
            }
            Self::Broadcast(message) => Action::Broadcast(message.into()),
            Self::CheckBatches(batches) => Action::CheckBatches(batches),
            Self::Execute(job) => Action::Execute(job),
            Self::StoreBatch(batch) => Action::StoreBatch(batch),
            Self::Persist { sequence, entry, batch_ids } => {
                Action::Persist { sequence, entry, batch_ids }
            }
            Self::Commit(block) => Action::Commit(block),
            Self::ServeBlocks { recipient, first_height, block_count } => {
                Action::ServeBlocks { recipient, first_height, block_count }
            }
            Self::ServeBatches { recipient, height, ids } => {
                Action::ServeBatches { recipient, height, ids }
            }
            Self::PauseReads(duration) => Action::PauseReads(duration),
            Self::PaceDatagrams(duration) => Action::PaceDatagrams(duration),
            Self::Halt { reason } => Action::Halt { reason },
        }
    }
}
