//! The memory of the blocks that a client's read holds.
//!
//! It counts against the clients' memory budget, above which connections are closed. A statement's
//! page ends in seconds, however slow its reader is. So pages queue for a part of that budget, and
//! exceed it only when blocks are larger than those of the recent pages.

use std::cell::Cell;
use std::sync::Arc;

use dalton_admission::{MEMORY_BUDGET_BYTES, Origin, Resource};
use dalton_archive::{ArchiveError, BlockStream};
use dalton_types::CommittedBlock;
use futures_util::{Stream, StreamExt, TryStreamExt};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A stream holds the block that it sends, and those that it has read ahead.
const BLOCKS_PER_STREAM: usize = 5;
/// One stream of the largest blocks must fit the budget.
const MAX_STREAM_BYTES: usize = MEMORY_BUDGET_BYTES / 4;
/// The rest is for replies and for block streams.
const PAGE_BUDGET_BYTES: usize = MEMORY_BUDGET_BYTES / 4 * 3;
/// Each finished page lowers the estimate by this fraction, unless it has needed more.
const ESTIMATE_DECAY_DIVISOR: usize = 8;

pub struct ReadAheadBudget {
    bytes: Semaphore,
    /// What the next page is expected to hold.
    estimate_bytes: Cell<usize>,
}

impl Default for ReadAheadBudget {
    fn default() -> Self {
        Self { bytes: Semaphore::new(PAGE_BUDGET_BYTES), estimate_bytes: MAX_STREAM_BYTES.into() }
    }
}

impl ReadAheadBudget {
    /// Waits in order of arrival, with one entry in the queue per address.
    pub async fn acquire_memory(&self, origin: &Origin) -> ReadAhead<'_> {
        let _turn = origin.acquire_turn(Resource::ArchiveReadAhead).await;
        // The estimate can rise during the wait, so the page asks for the maximum and returns the rest.
        let permit = self.bytes.acquire_many(MAX_STREAM_BYTES as u32).await;
        let mut permit = permit.expect("the semaphore is never closed");
        permit.split(MAX_STREAM_BYTES - self.estimate_bytes.get());
        ReadAhead { budget: self, used_bytes: 0, _permit: permit }
    }
}

/// One page's part of a [`ReadAheadBudget`].
pub struct ReadAhead<'a> {
    budget: &'a ReadAheadBudget,
    used_bytes: usize,
    _permit: SemaphorePermit<'a>,
}

impl ReadAhead<'_> {
    pub fn count_blocks(
        &mut self,
        blocks: BlockStream,
    ) -> impl Stream<Item = Result<Arc<CommittedBlock>, ArchiveError>> + Unpin {
        let (used_bytes, estimate_bytes) = (&mut self.used_bytes, &self.budget.estimate_bytes);
        count_block_memory(blocks).inspect_ok(move |block| {
            *used_bytes = get_stream_bytes(block).max(*used_bytes);
            estimate_bytes.update(|bytes| bytes.max(*used_bytes));
        })
    }
}

impl Drop for ReadAhead<'_> {
    fn drop(&mut self) {
        // A page without blocks shows nothing about their size.
        if self.used_bytes > 0 {
            let decay = |bytes: usize| self.used_bytes.max(bytes - bytes / ESTIMATE_DECAY_DIVISOR);
            self.budget.estimate_bytes.update(decay);
        }
    }
}

fn get_stream_bytes(block: &CommittedBlock) -> usize {
    (BLOCKS_PER_STREAM * block.estimate_memory_bytes()).min(MAX_STREAM_BYTES)
}

/// Counts the blocks that the stream can hold against the memory budget of the current client.
pub fn count_block_memory(blocks: BlockStream) -> BlockStream {
    let Some(origin) = Origin::find_current() else { return blocks };
    let mut memory = origin.reserve_memory(0);
    blocks.inspect_ok(move |block| memory.grow_to(get_stream_bytes(block))).boxed()
}
