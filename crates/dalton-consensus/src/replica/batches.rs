//! Admitting transactions, and the events that the batch exchange handles.

use std::sync::Arc;

use dalton_availability::dissemination::DisseminationConfig;
use dalton_availability::{AdmissionClass, BatchArrival, RefusalCause};
use dalton_replica::Timer;
use dalton_types::{
    Application, Batch, BatchId, CheckedBatch, CopyId, LinkStatus, MonotonicTime, Refusal,
    Timestamp, Transaction, ValidatorIndex,
};

use super::Replica;

impl<A: Application> Replica<A> {
    /// Queues a transaction whose format and signature are valid. It is flushed again as often as
    /// needed, until it is in a committed batch or has expired. `cutoff_ms` is given for a bid or
    /// withdrawal in an auction whose cutoff has not passed.
    pub fn submit_transaction(
        &mut self,
        transaction: Transaction,
        class: AdmissionClass,
        cutoff_ms: Option<Timestamp>,
    ) -> Result<(), Refusal> {
        if self.holds_transaction(&transaction.get_copy_id()) {
            return Ok(());
        }
        // A standby flushes too, so that its `Rejoin` commits before a quorum depends on it.
        let is_connected =
            self.is_available() && self.env.is_member && self.env.peers.reaches_witness_stake();
        if !is_connected && !self.can_admit_without_quorum(&transaction) {
            return Err(Refusal::Unavailable);
        }
        if transaction.get_body().operation.is_bid() && !self.processes.is_registered(&self.env) {
            return Err(Refusal::Unavailable);
        }
        if self.time_voter.is_backlog_full() && class == AdmissionClass::Ordinary {
            self.batches.refusal_cause = RefusalCause::Backlog;
            return Err(Refusal::Overloaded);
        }
        self.batches.admit_transaction(&mut self.env, &self.chain, transaction, class, cutoff_ms)
    }

    /// Returns the cause of the refusal since the last call.
    pub fn take_refusal_cause(&mut self) -> RefusalCause {
        std::mem::replace(&mut self.batches.refusal_cause, RefusalCause::Other)
    }

    /// Records for the cutoff vote that a bid, which arrived `age` ago, was refused.
    pub fn record_refused_bid(&mut self, cutoff_ms: Timestamp, age: std::time::Duration) {
        self.batches.timely_bids.record_refusal(&self.env, cutoff_ms, age);
    }

    /// Records for the cutoff vote that a bid is delayed ahead of its admission.
    pub fn record_delayed_bid(&mut self) {
        self.batches.timely_bids.record_delay(&self.env);
    }

    /// Returns whether this validator has admitted the transaction and awaits its commit.
    pub fn holds_transaction(&self, id: &CopyId) -> bool {
        self.batches.holds_transaction(id)
    }

    /// Returns the id that `owner` has sent for a slot. Its signature may be unverified.
    pub fn find_batch_id(&self, owner: ValidatorIndex, slot_ms: Timestamp) -> Option<BatchId> {
        self.batches.find_batch_id(owner, slot_ms)
    }

    /// Returns the next deadline for flushing a batch that makes a close.
    pub fn find_flush_deadline(&self) -> Option<MonotonicTime> {
        self.batches.find_flush_deadline(&self.env, &self.chain)
    }

    /// Sets whether no quorum's clocks are near this one, so that no block can take its time. Call
    /// this before [`Self::set_time`].
    pub fn set_clock_ahead_of_quorum(&mut self, is_ahead: bool) {
        self.env.outbox.slot_reservation.is_clock_ahead_of_quorum = is_ahead;
    }

    /// Keeps the slots of the next batches reserved in the log.
    pub(super) fn reserve_slots(&mut self) {
        let needs_bid_slot = self.env.can_use_bid_slots() && self.batches.has_due_bids();
        if !self.env.can_close() && !needs_bid_slot {
            return;
        }
        let reservation = &mut self.env.outbox.slot_reservation;
        let now_ms =
            reservation.limit_clock_step(self.env.now, self.chain.tree.committed_header.time_ms);
        if now_ms.is_some_and(|now_ms| reservation.update_target(now_ms)) {
            self.persist_voting_state();
        }
    }

    pub(super) fn handle_fetched_batch(
        &mut self,
        sender: ValidatorIndex,
        batch: Arc<Batch>,
        received_at: MonotonicTime,
    ) {
        let arrival = self.batches.handle_fetched_batch(
            &mut self.env,
            &self.chain,
            sender,
            batch,
            received_at,
        );
        self.handle_batch_arrival(arrival);
    }

    /// Makes this validator ignore attestations and request none. It still gives them.
    pub fn enable_full_verification(&mut self) {
        self.batches.enable_full_verification()
    }

    /// Call this before the first submission.
    pub fn set_dissemination_config(&mut self, config: DisseminationConfig) {
        self.batches.dissemination.set_config(config)
    }

    /// Call this every [`dalton_types::LINK_STATUS_INTERVAL`], with all connected peers.
    pub fn handle_link_statuses(&mut self, links: &[LinkStatus]) {
        self.env.record_link_delays(links);
        self.batches.handle_link_statuses(&mut self.env, links)
    }

    pub fn handle_checked_batches(&mut self, batches: Vec<CheckedBatch>) {
        self.batches.handle_checked_batches(&mut self.env, &self.chain, batches)
    }

    /// Must precede whatever depends on which batches have arrived.
    pub fn accept_arrivals(&mut self) {
        let arrival = self.batches.accept_arrivals(&mut self.env, &self.chain);
        self.handle_batch_arrival(arrival);
    }

    pub(super) fn handle_batch_arrival(&mut self, arrival: BatchArrival) {
        if arrival == BatchArrival::Awaited {
            self.views.handle_fetch_progress(&self.env);
            if self.proposer.has_awaited_batches(&self.batches) {
                self.propose_block();
            }
            self.env.timers.schedule(Timer::Execute, self.env.now.monotonic);
        }
    }
}
