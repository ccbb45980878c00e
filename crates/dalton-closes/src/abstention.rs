//! When a lagging validator casts no time vote.
//!
//! Its votes lack the batches that it has not received. With one of them and the `f` stake of the
//! Byzantine validators, a leader can leave those batches out of every block.

use dalton_types::replica::ChainView;
use dalton_types::{Height, MonotonicTime};

use crate::Environment;
use crate::timing::ABSTENTION_PERIOD;

/// A distant validator can learn of a commit before it has executed the block.
const MAX_UNEXECUTED_BLOCK_COUNT: u64 = 1;

#[derive(Debug, Default)]
pub struct Abstention {
    /// The highest height that was known to be committed at the last update.
    known_height: Height,
    end: MonotonicTime,
}

impl Abstention {
    /// Call this at each tick. Only a new commit extends the abstention, so it ends when the quorum
    /// needs this validator.
    pub fn update_lag(&mut self, env: &Environment, chain: &impl ChainView) {
        let committed_height = chain.get_committed_height();
        let known_height = committed_height.add_blocks(chain.get_lag_blocks());
        let executed_height = chain.get_executed_height();
        if std::mem::replace(&mut self.known_height, known_height) < known_height
            && known_height > executed_height.add_blocks(MAX_UNEXECUTED_BLOCK_COUNT)
            // The commits that a returning validator learns of may be old.
            && env.is_quorum_reachable
            && !env.recovery.are_statuses_outdated(env.now.monotonic)
        {
            self.end = env.now.monotonic + ABSTENTION_PERIOD;
        }
    }

    pub fn is_active(&self, now: MonotonicTime) -> bool {
        now < self.end
    }
}
