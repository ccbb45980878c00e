//! Applying the committed budgets to own batches, received ones and their verification.

use dalton_replica::ChainView;
use dalton_types::{Application, BID_SLOT_WINDOW_MS, BatchId, SlotKind, Timestamp};

use super::BatchExchange;
use super::slots::SlotAllocator;
use crate::Environment;
use crate::allowance::Allowance;
use crate::batch_builder::NextCutoff;
use crate::batch_pool::SignatureState;
use crate::timing::{CUTOFF_QUIET_PERIOD_MS, MAX_BID_SLOT_LEAD_MS};

impl BatchExchange {
    /// Call this after each commit and at each tick.
    pub fn update_allowances(&mut self, env: &mut Environment, chain: &impl ChainView) {
        let (now_ms, context) = (env.now.to_timestamp(), &env.identity.context);
        // A batch that is flushed now is for the next close.
        let elapsed_ms = now_ms.get_ms_since(chain.get_committed_header().time_ms)
            + context.parameters.block_interval_ms;
        let allowances = Allowance::list_all(
            context,
            chain.get_application().get_owner_budgets(None),
            elapsed_ms,
        );
        let describe_cutoff = |cutoff_ms: Timestamp| {
            let lead_ms = cutoff_ms.get_ms_since(now_ms);
            let window_lead_ms =
                lead_ms.saturating_sub(BID_SLOT_WINDOW_MS).max(MAX_BID_SLOT_LEAD_MS);
            let has_reserved_slots = SlotAllocator::is_reservation_current(env)
                || self.slots.has_extended_slots_at(now_ms.add_ms(window_lead_ms));
            NextCutoff {
                is_near: lead_ms <= CUTOFF_QUIET_PERIOD_MS,
                are_bid_slots_used: !has_reserved_slots
                    || self.slots.get_used_lead_ms(env, SlotKind::Bid) > window_lead_ms,
            }
        };
        let cutoff_ms = chain.get_application().find_next_cutoff(now_ms);
        self.set_allowances(env, allowances, cutoff_ms.map(describe_cutoff).unwrap_or_default());
        let start_ms = env.is_clock_synchronized.then(|| self.slots.get_start_ms(env));
        self.builder.lost_bids.update_auctions(chain, start_ms);
        let find_cutoff = |id: &_| chain.get_application().find_auction_cutoff(id);
        let committed_ms = chain.get_committed_header().time_ms;
        self.builder.resolve_cutoffs(now_ms, find_cutoff);
        self.builder.reschedule_extended_bids(now_ms, committed_ms, find_cutoff);
        self.builder.queue_due_bids(now_ms);
        self.schedule_bid_flush(env, chain);
        self.queue_deferred_verifications(env, chain);
    }

    pub(super) fn queue_deferred_verifications(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
    ) {
        for id in std::mem::take(&mut self.deferred_batches) {
            self.queue_or_defer_verification(env, chain, id);
        }
    }

    pub(super) fn set_allowances(
        &mut self,
        env: &Environment,
        allowances: Vec<Allowance>,
        next_cutoff: NextCutoff,
    ) {
        if let Some(&own) = allowances.get(env.identity.index.to_usize()) {
            self.builder.set_allowance(env.now.monotonic, own, next_cutoff);
        }
        self.dissemination.set_allowances(env.now.monotonic, &allowances);
        self.pool.set_allowances(env.now.monotonic, allowances);
    }

    /// A batch that its owner's budget keeps out of the next blocks must not delay those that they need.
    pub(super) fn queue_or_defer_verification(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        id: BatchId,
    ) {
        let state = self.pool.get_batch(&id).map(|pooled| pooled.state);
        if state != Some(SignatureState::Unverified) {
            return;
        }
        if self.pool.is_committable(&id)
            && (self.is_fetching(&id) || self.pool.reserve_verification(env.now.monotonic, &id))
        {
            self.queue_verification(env, chain, id);
        } else {
            self.deferred_batches.push(id);
        }
    }
}
