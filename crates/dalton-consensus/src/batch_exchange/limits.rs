//! Applying the committed budgets to own batches, received ones and their verification.

use dalton_types::{Application, BatchId};

use super::BatchExchange;
use crate::allowance::Allowance;
use crate::chain_state::ChainState;
use crate::environment::Environment;
use crate::timing::CUTOFF_QUIET_PERIOD_MS;

impl BatchExchange {
    /// Call this after each commit and at each tick.
    pub fn update_allowances(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
    ) {
        let (now_ms, context) = (env.now.to_timestamp(), &env.identity.context);
        // A batch that is flushed now is for the next close.
        let elapsed_ms = now_ms.get_ms_since(chain.tree.committed_header.time_ms)
            + context.parameters.block_interval_ms;
        let allowances =
            Allowance::list_all(context, chain.application.get_owner_budgets(None), elapsed_ms);
        let is_cutoff_near = (chain.application.find_next_cutoff(now_ms))
            .is_some_and(|cutoff_ms| cutoff_ms <= now_ms.add_ms(CUTOFF_QUIET_PERIOD_MS));
        self.set_allowances(env, allowances, is_cutoff_near);
        self.builder.queue_due_bids(now_ms);
        self.schedule_bid_flush(env, chain);
        for id in std::mem::take(&mut self.deferred_batches) {
            self.queue_or_defer_verification(env, chain, id);
        }
    }

    pub(super) fn set_allowances(
        &mut self,
        env: &Environment,
        allowances: Vec<Allowance>,
        is_cutoff_near: bool,
    ) {
        if let Some(&own) = allowances.get(env.identity.index.to_usize()) {
            self.builder.set_allowance(env.now.monotonic, own, is_cutoff_near);
        }
        self.pool.set_allowances(env.now.monotonic, allowances);
    }

    /// A batch that its owner's budget keeps out of the next blocks must not delay those that they need.
    pub(super) fn queue_or_defer_verification(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
        id: BatchId,
    ) {
        if self.pool.is_committable(&id) {
            self.queue_verification(env, chain, id);
        } else if self.pool.get_batch(&id).is_some() {
            self.deferred_batches.push(id);
        }
    }
}
