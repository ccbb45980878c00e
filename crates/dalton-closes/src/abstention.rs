//! When a lagging validator casts no time vote.
//!
//! Its votes lack the batches that it has not received. With one of them and the `f` stake of the
//! Byzantine validators, a leader can leave those batches out of every block.
//!
//! Such blocks hold only what that validator has, so it never lags behind them. A validator whose streams
//! have stalled therefore also passes a few closes. Their blocks hold the batches that it lacks.

use dalton_replica::ChainView;
use dalton_types::{Height, MonotonicTime, Timestamp, ValidatorIndex};

use crate::Environment;
use crate::timing::{ABSTENTION_PERIOD, STARVED_ABSTENTION_PERIOD_MS};

/// A distant validator can learn of a commit before it has executed the block.
const MAX_UNEXECUTED_BLOCK_COUNT: u64 = 1;
/// If the streams stall everywhere, at most one of this many closes gets no block.
const MIN_PERIOD_CLOSE_COUNT: u64 = 4;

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

    /// Returns whether to pass `close_ms` because the streams of `stalled_owners` have lasting gaps.
    /// Byzantine owners alone cannot cause that, and all validators choose the same closes.
    pub fn is_close_passed(
        env: &Environment,
        close_ms: Timestamp,
        stalled_owners: impl Iterator<Item = ValidatorIndex>,
    ) -> bool {
        let interval_ms = env.identity.context.parameters.block_interval_ms;
        let close_count = MIN_PERIOD_CLOSE_COUNT.max(STARVED_ABSTENTION_PERIOD_MS / interval_ms);
        close_ms.0.is_multiple_of(close_count * interval_ms)
            && !env.recovery.are_commits_paused(env.now.monotonic)
            && env.peers.has_witness_stake(stalled_owners)
    }
}
