//! Accepting only what the links can deliver, and stating at a cutoff where the accepted bids are.

#[cfg(test)]
mod tests;

use std::time::Duration;

use dalton_replica::{ChainView, Timer};
use dalton_types::{
    Application, BID_SLOT_WINDOW_MS, CUTOFF_GUARD_MS, MIN_CUTOFF_NOTICE_MS, Refusal, Stake,
    Timestamp, Transaction,
};

use super::BatchExchange;
use crate::account_shares::Headroom;
use crate::allowance::Allowance;
use crate::batch_builder::FlowLimits;
use crate::{Action, AdmissionClass, Environment};

/// More due bids than this are flushed at once, because a slow link needs the whole window for them.
const MAX_DEFERRED_BID_BYTES: u64 = 8 << 10;
/// With more uncommitted bids, the regular chunks are paced too. Their bursts would overflow a short queue
/// at the interface, and the transport would slow the links before the bid slots open.
const MAX_UNPACED_BID_BYTES: u64 = 32 << 10;
/// It lasts beyond the next tick.
const PEAK_PACING_DURATION: Duration = Duration::from_millis(200);
/// Saturated links can be reserved for bids this long before a cutoff. Transfers leave their queues in
/// the time until the bid slots open.
const LINK_RESERVATION_MS: u64 = BID_SLOT_WINDOW_MS + 300;

impl BatchExchange {
    pub(super) fn admit_within_link_limit(
        &mut self,
        env: &Environment,
        chain: &impl ChainView,
        transaction: Transaction,
        class: AdmissionClass,
        cutoff_ms: Option<Timestamp>,
    ) -> Result<(), Refusal> {
        // No cutoff certificate awaits the vote of a standby, so none could report its bids as late.
        // That includes a bid without `cutoff_ms`, because a missed cutoff may still be extended.
        let own_stake = env.identity.context.validators.get_stake(env.identity.index);
        if transaction.get_body().operation.is_bid() && own_stake == Stake(0) {
            return Err(Refusal::Unavailable);
        }
        let (id, size_bytes) = (transaction.get_copy_id(), transaction.get_size_bytes() as u64);
        let now_ms = env.now.to_timestamp();
        let link = match cutoff_ms {
            Some(cutoff_ms) => self.flow.find_bid_limit(env, cutoff_ms),
            None if self.flow.is_reserved_for_bids(self.builder.sum_uncommitted_bid_bytes())
                && (chain.get_application().find_next_cutoff(now_ms))
                    .is_some_and(|next_ms| next_ms <= now_ms.add_ms(LINK_RESERVATION_MS)) =>
            {
                Some(Headroom::from_used_bytes(0, 0))
            }
            None => self.dissemination.get_egress_headroom(env.now.monotonic),
        };
        let queue =
            Some(self.flow.get_queue_limit(self.builder.get_waiting_transfer_bytes(), size_bytes));
        let limits = FlowLimits { link, queue };
        if let Err(cause) =
            self.builder.admit_transaction(env.now, transaction, class, cutoff_ms, limits)
        {
            self.refusal_cause = cause;
            return Err(Refusal::Overloaded);
        }
        if cutoff_ms.is_some() {
            self.flow.record_bid(env, size_bytes);
            self.timely_bids.record_admission(now_ms, id);
        }
        Ok(())
    }

    /// Call this at each tick, after [`Self::update_allowances`]. `work_delay` is how long work waits
    /// for a thread or a disk, here or at a majority of the stake.
    pub fn update_flow_control(&mut self, env: &mut Environment, work_delay: Duration) {
        self.flow.processing.update_limit(&env.identity.context, env.now.monotonic, work_delay);
        self.flow.update_shortage(env.now.monotonic, work_delay);
        if self.builder.sum_uncommitted_bid_bytes() > MAX_UNPACED_BID_BYTES {
            env.outbox.push_action(Action::PaceDatagrams(PEAK_PACING_DURATION));
        }
        let max_deferred_bytes = if self.flow.is_saturated() { 0 } else { MAX_DEFERRED_BID_BYTES };
        if self.builder.get_due_bid_bytes() > max_deferred_bytes {
            env.timers.schedule(Timer::FlushBids, env.now.monotonic);
        }
    }

    /// Returns the last bid slot that may hold an unknown batch of an earlier process.
    pub fn get_inherited_bid_slot(&self) -> Timestamp {
        self.inherited_bid_slot_ms
    }

    pub fn set_inherited_bid_slot(&mut self, slot_ms: Timestamp) {
        self.inherited_bid_slot_ms = slot_ms;
    }

    /// Returns whether a backward step of the clock has left no slot for the timely bids before `close_ms`.
    pub fn has_premature_reservation(&self, env: &Environment, close_ms: Timestamp) -> bool {
        self.slots.has_premature_reservation(env, close_ms)
    }

    /// Returns [`dalton_types::BidStatement::last_slot_ms`] for the own vote at `close_ms`.
    pub fn find_last_bid_slot(
        &self,
        env: &Environment,
        chain: &impl ChainView,
        close_ms: Timestamp,
    ) -> Option<Timestamp> {
        // The slots of an earlier process may hold batches that this one does not know.
        if close_ms <= self.inherited_bid_slot_ms || !env.is_voter() {
            return None;
        }
        let (cutoff_ms, committed_ms) =
            (close_ms.add_ms(CUTOFF_GUARD_MS), chain.get_committed_header().time_ms);
        // Until then a block that has not committed here may give another auction this cutoff, by
        // creating or extending it.
        let are_all_known = committed_ms.add_ms(MIN_CUTOFF_NOTICE_MS) >= cutoff_ms;
        let has_cutoff = |id| match chain.get_application().find_auction_cutoff(&id) {
            Some(known_ms) if known_ms >= cutoff_ms => known_ms == cutoff_ms,
            Some(known_ms) if known_ms <= committed_ms => false,
            _ => !are_all_known,
        };
        let is_for_cutoff = |transaction: &Transaction| {
            transaction.get_body().operation.iter_bid_auctions().any(has_cutoff)
                && self.builder.contains_transaction(&transaction.get_copy_id())
        };
        if self.builder.lost_bids.may_affect_auction(has_cutoff) {
            return None;
        }
        let bids = self.builder.iter_uncommitted().filter(|(_, bid)| is_for_cutoff(bid));
        let bids = bids.map(|(slot_ms, bid)| (slot_ms, bid.get_copy_id()));
        let slot_ms = self.timely_bids.find_last_slot(env, cutoff_ms, bids)?;
        (slot_ms == Timestamp(0) || self.are_bids_within_overdraft(env, chain, cutoff_ms))
            .then_some(slot_ms)
    }

    /// Returns whether every block up to `cutoff_ms` takes each supported own batch in a bid slot.
    ///
    /// Only such batches add to the debt, and they have the first claim to a block. So this holds
    /// whichever blocks follow the committed one, and support in the certificate implies inclusion.
    fn are_bids_within_overdraft(
        &self,
        env: &Environment,
        chain: &impl ChainView,
        cutoff_ms: Timestamp,
    ) -> bool {
        let budgets = chain.get_application().get_owner_budgets(None);
        let allowance =
            Allowance::list_all(&env.identity.context, budgets, 0)[env.identity.index.to_usize()];
        let span_ms = cutoff_ms.get_ms_since(chain.get_committed_header().time_ms);
        allowance.committed_debt_bytes + self.builder.sum_uncommitted_bid_bytes()
            <= allowance.rate.get_guaranteed_overdraft_bytes(span_ms)
    }
}
