//! Whether a second batch per close, flushed just in time, is worth its messages.
//!
//! With steady delays it takes 12 to 23 ms off the median latency. With jitter it misses its close,
//! and its messages only delay votes. See `journal/batch-flushing.md`.

use std::collections::VecDeque;

use dalton_types::{BatchId, Timestamp};

/// The longest pause, in blocks, between two attempts.
const MAX_PAUSE_BLOCKS: u32 = 64;
/// A miss multiplies the pause by this, and a hit halves it: attempts continue without a pause
/// while over two thirds of them hit.
const MISS_FACTOR: u32 = 4;
const MAX_TRACKED_COUNT: usize = 16;

#[derive(Debug, Default)]
pub struct LateFlushPolicy {
    /// The uncommitted late batches, and the close that each was flushed for.
    attempts: VecDeque<(BatchId, Timestamp)>,
    /// The pause after the next miss.
    pause_blocks: u32,
    remaining_pause_blocks: u32,
}

impl LateFlushPolicy {
    pub fn is_enabled(&self) -> bool {
        self.remaining_pause_blocks == 0
    }

    pub fn record_attempt(&mut self, id: BatchId, close_ms: Timestamp) {
        if self.attempts.len() < MAX_TRACKED_COUNT {
            self.attempts.push_back((id, close_ms));
        }
    }

    pub fn handle_commit(&mut self, time_ms: Timestamp, is_listed: impl Fn(&BatchId) -> bool) {
        self.remaining_pause_blocks = self.remaining_pause_blocks.saturating_sub(1);
        while let Some((id, _)) = self.attempts.pop_front_if(|(_, close_ms)| *close_ms <= time_ms) {
            if is_listed(&id) {
                self.pause_blocks /= 2;
            } else {
                self.remaining_pause_blocks = self.pause_blocks;
                self.pause_blocks = (self.pause_blocks * MISS_FACTOR).clamp(1, MAX_PAUSE_BLOCKS);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::{Batch, ValidatorIndex};

    use super::*;

    /// Returns the number of attempts in 1,000 blocks.
    fn count_attempts(policy: &mut LateFlushPolicy, is_hit: impl Fn(u64) -> bool) -> usize {
        let run_block = |&index: &u64| {
            let (close_ms, is_enabled) = (Timestamp(index * 150), policy.is_enabled());
            if is_enabled {
                policy.record_attempt(Batch::new(ValidatorIndex(0), close_ms, &[]).id, close_ms);
            }
            policy.handle_commit(close_ms, |_| is_hit(index));
            is_enabled
        };
        (0..1000).filter(run_block).count()
    }

    #[test]
    fn attempts_pause_while_they_miss_and_resume_when_they_hit() {
        let mut policy = LateFlushPolicy::default();
        assert_eq!(count_attempts(&mut policy, |index| index % 10 != 0), 1000);
        assert!(count_attempts(&mut policy, |index| index % 7 == 0) < 30);
        assert!(count_attempts(&mut policy, |_| true) >= 1000 - MAX_PAUSE_BLOCKS as usize);
    }
}
