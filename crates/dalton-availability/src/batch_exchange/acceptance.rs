//! Accepting only what the links can deliver, and stating at a cutoff where the accepted bids are.

#[cfg(test)]
mod tests;

use dalton_types::replica::{ChainView, Timer};
use dalton_types::{
    Application, CUTOFF_GUARD_MS, MIN_CUTOFF_NOTICE_MS, Refusal, Stake, Timestamp, Transaction,
    ValidatorIndex,
};

use super::BatchExchange;
use crate::allowance::Allowance;
use crate::timing::{CUTOFF_QUIET_PERIOD_MS, TICK_INTERVAL};
use crate::{AdmissionClass, BatchReceipt, Environment};

/// More due bids than this are flushed at once, because a slow link needs the whole window for them.
const MAX_DEFERRED_BID_BYTES: u64 = 8 << 10;
/// The part of a saturated link up to which bids are repeated. Their small batches add much overhead.
const REPETITION_RATE_FRACTION: f64 = 0.7;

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
        let (id, size_bytes) = (transaction.get_id(), transaction.get_size_bytes() as u64);
        let now_ms = env.now.to_timestamp();
        let find_next_cutoff = || chain.get_application().find_next_cutoff(now_ms);
        // Paced transfers keep the links full, which leaves no room for repeating the bids.
        if cutoff_ms.is_none()
            && class == AdmissionClass::Ordinary
            && self.builder.send_window.is_limiting()
            && find_next_cutoff().is_some_and(|it| it <= now_ms.add_ms(CUTOFF_QUIET_PERIOD_MS))
        {
            return Err(Refusal::Overloaded);
        }
        let limit = self.delivery.find_limit(env, size_bytes, cutoff_ms, find_next_cutoff);
        let is_transfer = cutoff_ms.is_none() && class == AdmissionClass::Ordinary;
        let egress_limit =
            self.dissemination.get_egress_headroom(env.now.monotonic).filter(|_| is_transfer);
        let limit = limit.into_iter().chain(egress_limit).min_by_key(|limit| limit.free_bytes);
        self.builder.admit_transaction(env.now, transaction, class, cutoff_ms, limit)?;
        self.delivery.record_admission(env.now.monotonic, size_bytes, cutoff_ms.is_some());
        if cutoff_ms.is_some() {
            self.timely_bids.record_admission(now_ms, id);
        }
        Ok(())
    }

    /// Call this at each tick, after [`Self::update_allowances`].
    pub fn update_link_limits(&mut self, env: &mut Environment) {
        let is_saturated =
            self.delivery.is_limiting_bids() || self.builder.send_window.is_limiting();
        let budget_bytes = is_saturated.then(|| {
            let bytes_per_s =
                REPETITION_RATE_FRACTION * self.delivery.estimate_bytes_per_s(env) as f64;
            (bytes_per_s * TICK_INTERVAL.as_secs_f64()) as u64
        });
        self.builder.release_repetitions(budget_bytes);
        let unflushed_bytes = self.builder.sum_unflushed_bytes();
        let waiting_transfer_bytes = self.builder.get_waiting_transfer_bytes();
        if self.builder.has_due_bids()
            && (is_saturated || unflushed_bytes - waiting_transfer_bytes > MAX_DEFERRED_BID_BYTES)
        {
            self.delivery.record_repetition(env.now.monotonic, unflushed_bytes);
            env.timers.schedule(Timer::FlushBids, env.now.monotonic);
        }
        self.delivery.update_limits(env, self.builder.get_due_bid_bytes(), waiting_transfer_bytes);
    }

    /// Returns the last bid slot that may hold an unknown batch of an earlier process.
    pub fn get_inherited_bid_slot(&self) -> Timestamp {
        self.inherited_bid_slot_ms
    }

    pub fn set_inherited_bid_slot(&mut self, slot_ms: Timestamp) {
        self.inherited_bid_slot_ms = slot_ms;
    }

    /// Returns [`dalton_types::CutoffCertificate::last_bid_slots_ms`] for the own vote at `close_ms`.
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
            transaction.get_body().operation.get_bid_auction().is_some_and(has_cutoff)
                && self.builder.contains_transaction(&transaction.get_id())
        };
        if self.builder.lost_bids.may_affect_auction(has_cutoff) {
            return None;
        }
        let bids = self.builder.iter_uncommitted().filter(|(_, bid)| is_for_cutoff(bid));
        let bids = bids.map(|(slot_ms, bid)| (slot_ms, bid.get_id()));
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

    pub fn take_receipt(&mut self, env: &Environment, owner: ValidatorIndex) -> BatchReceipt {
        let get_age = |(slot_ms, arrived_at)| {
            let age_ms = env.now.monotonic.get_duration_since(arrived_at).as_millis();
            (slot_ms, age_ms.try_into().unwrap_or(u16::MAX))
        };
        BatchReceipt {
            arrivals: self.pool.take_arrivals(owner).into_iter().map(get_age).collect(),
            chunk_bytes: self.dissemination.take_received_bytes(owner),
            sent_ms: env.now.to_timestamp(),
        }
    }
}
