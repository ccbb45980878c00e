//! How many blocks are requested at once, and held ahead of their execution.
//!
//! The quorum may be waiting for this validator, so the limit is in bytes: small blocks all arrive
//! in one round trip.

use std::collections::VecDeque;

use dalton_types::Height;
use dalton_types::replica::MAX_EXECUTION_DEPTH;

use super::MAX_SERVED_BLOCK_COUNT;

/// Exceeds the 1,152 blocks that can follow the snapshot on offer at the default interval.
pub const MAX_WINDOW_BLOCK_COUNT: u64 = 2048;
/// The batches of the first blocks wait behind this much at the source.
const WINDOW_BYTES: u64 = 2 << 20;
/// Applies if the blocks are much larger than estimated.
const MAX_HELD_BYTES: u64 = 8 * WINDOW_BYTES;
/// The estimate of a block's size until one has arrived.
const BLOCK_BYTES_PER_VALIDATOR: u64 = 384;
/// The weight of the earlier blocks in the mean size.
const AVERAGING_BLOCK_COUNT: u64 = 32;
const REQUEST_LIMIT_GROWTH_FACTOR: u64 = 8;

#[derive(Debug, Default)]
pub struct BlockWindow {
    /// The heights and encoded sizes of the fetched blocks, until they commit.
    held_blocks: VecDeque<(Height, u64)>,
    held_bytes: u64,
    mean_block_bytes: Option<u64>,
    request_limit: Option<u64>,
}

impl BlockWindow {
    /// Returns how many requests to send for the blocks after `proven_height`.
    pub fn count_requests(
        &self,
        committed_height: Height,
        proven_height: Height,
        validator_count: usize,
    ) -> u64 {
        let block_bytes =
            self.mean_block_bytes.unwrap_or(BLOCK_BYTES_PER_VALIDATOR * validator_count as u64);
        let held_count = proven_height.0 - committed_height.0;
        let free_count =
            (WINDOW_BYTES / block_bytes).min(MAX_WINDOW_BLOCK_COUNT).saturating_sub(held_count);
        (free_count / MAX_SERVED_BLOCK_COUNT)
            .min(self.request_limit.unwrap_or(u64::MAX))
            .max((held_count <= MAX_EXECUTION_DEPTH).into())
    }

    pub fn record_requests(&mut self) {
        self.request_limit =
            self.request_limit.and_then(|limit| limit.checked_mul(REQUEST_LIMIT_GROWTH_FACTOR));
    }

    /// The blocks after an epoch's last one were discarded, and the next epoch may be short too.
    pub fn handle_fetched_epoch_end(&mut self) {
        self.request_limit = Some(1);
    }

    /// Call this when no block is missing. The next fetch is of other blocks.
    pub fn reset_estimates(&mut self) {
        (self.mean_block_bytes, self.request_limit) = (None, None);
    }

    /// Returns whether the block at `height` may be held.
    pub fn has_space(&mut self, committed_height: Height, height: Height) -> bool {
        while let Some((_, size_bytes)) =
            self.held_blocks.pop_front_if(|(held_height, _)| *held_height <= committed_height)
        {
            self.held_bytes -= size_bytes;
        }
        let max_count = match self.held_bytes < MAX_HELD_BYTES {
            true => MAX_WINDOW_BLOCK_COUNT,
            false => MAX_EXECUTION_DEPTH + MAX_SERVED_BLOCK_COUNT + 1,
        };
        height <= committed_height.add_blocks(max_count)
    }

    pub fn record_block(&mut self, height: Height, size_bytes: u64) {
        self.held_blocks.push_back((height, size_bytes));
        self.held_bytes += size_bytes;
        let earlier_bytes = AVERAGING_BLOCK_COUNT * self.mean_block_bytes.unwrap_or(size_bytes);
        self.mean_block_bytes = Some((earlier_bytes + size_bytes) / (AVERAGING_BLOCK_COUNT + 1));
    }
}
