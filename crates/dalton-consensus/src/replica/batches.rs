//! Admitting, flushing, receiving and fetching batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{
    Application, Batch, BatchId, CUTOFF_GUARD_MS, Height, MAX_FLUSH_LEAD_MS, MonotonicTime,
    Refusal, Stake, TimeVoteSet, Transaction, TransactionId, ValidatorIndex, ValidatorMask,
};

use super::{MAX_EXECUTION_DEPTH, Replica, log_invalid_message};
use crate::batch_fetcher::{MAX_IN_FLIGHT_BYTES, MAX_REQUESTED_BATCH_COUNT, MissingBatches};
use crate::batch_pool::{SignatureState, get_listing_limit};
use crate::timer::Timer;
use crate::{Action, AdmissionClass, Message};

/// A batch that misses its close waits a whole block interval, so most transactions are flushed
/// this long before the measured deadline, which covers clock error and a busy thread.
const SAFE_FLUSH_MARGIN: Duration = Duration::from_millis(15);
/// The rest are flushed just in time, while [`crate::late_flush`] allows it. They lose nothing by a
/// miss: they would have waited anyway.
const LAST_FLUSH_MARGIN: Duration = Duration::from_millis(3);
/// A bid must reach every honest validator by the cutoff's close, not only the usual voters. So
/// for up to this long before a cutoff, bids are flushed as often as a time vote has room for:
/// every
/// 10 ms with up to 64 validators.
const MAX_BID_WINDOW_MS: u64 = 600;
/// An honest validator whose clock is ahead closes earlier. Half of a short round trip does not cover that.
const CLOCK_SPREAD_MARGIN: Duration = Duration::from_millis(60);

impl<A: Application> Replica<A> {
    /// Queues a transaction whose format and signature are valid. It is flushed again as often as
    /// needed, until it is in a committed batch or has expired.
    pub fn submit_transaction(
        &mut self,
        transaction: Transaction,
        class: AdmissionClass,
    ) -> Result<(), Refusal> {
        if self.holds_transaction(&transaction.get_id()) {
            return Ok(());
        }
        // A standby flushes too, so that its `Rejoin` commits before a quorum depends on it.
        if !self.is_available() || !self.is_member {
            return Err(Refusal::Unavailable);
        }
        if self.time_voter.is_backlog_full() && class == AdmissionClass::Ordinary {
            return Err(Refusal::Overloaded);
        }
        let is_bid = transaction.get_body().operation.is_bid();
        let is_first = !self.batch_builder.has_unflushed();
        self.batch_builder.admit_transaction(self.now.monotonic, transaction, class)?;
        if is_first {
            self.schedule_flush();
        }
        let now_ms = self.now.to_timestamp();
        if self.batch_builder.is_batch_full() && self.batch_builder.can_flush_early(now_ms) {
            self.flush_batches();
        } else if is_bid && self.batch_builder.can_flush_early(now_ms) {
            self.schedule_bid_flush();
        }
        Ok(())
    }

    /// Flushes often while the delay to some validator decides whether a bid makes the cutoff's
    /// close. No one-way delay exceeds its round trip, and a Byzantine validator's round trip can
    /// only widen the window.
    fn schedule_bid_flush(&mut self) {
        let last_lead_ms = CUTOFF_GUARD_MS + self.flush_leads[1].as_millis() as u64 / 2;
        let next_cutoff =
            self.application.find_next_cutoff(self.now.to_timestamp().add_ms(last_lead_ms));
        let Some(cutoff_ms) = next_cutoff else { return };
        let round_trips = self.peers.iter_reachable().map(|index| self.peers.get_round_trip(index));
        let round_trip = round_trips.max().unwrap_or_default() + SAFE_FLUSH_MARGIN;
        let lead = round_trip.max(round_trip / 2 + CLOCK_SPREAD_MARGIN);
        let window_ms = (CUTOFF_GUARD_MS + lead.as_millis() as u64).min(MAX_BID_WINDOW_MS);
        let window_start = self.now.get_monotonic_time_at(cutoff_ms.subtract_ms(window_ms));
        let flush_count = get_listing_limit(&self.identity.context) as u64 / 2;
        let delay = Duration::from_millis(MAX_BID_WINDOW_MS.div_ceil(flush_count));
        self.timers.schedule(Timer::Flush, window_start.max(self.now.monotonic + delay));
    }

    /// Returns whether this validator has admitted the transaction and awaits its commit.
    pub fn holds_transaction(&self, id: &TransactionId) -> bool {
        self.batch_builder.contains_transaction(id)
    }

    /// Returns the next deadline for flushing a batch that makes a close.
    pub fn find_flush_deadline(&self) -> Option<MonotonicTime> {
        let now_ms = self.now.to_timestamp();
        let can_flush_late = self.batch_builder.late_flush.is_enabled()
            && self.batch_builder.can_flush_early(now_ms);
        let lead_count = if can_flush_late { 2 } else { 1 };
        let deadlines = self.flush_leads[..lead_count].iter().map(|lead| {
            let lead_ms = lead.as_millis() as u64;
            let close_ms = self.get_schedule().find_next_close(now_ms.add_ms(lead_ms));
            self.now.get_monotonic_time_at(close_ms.subtract_ms(lead_ms))
        });
        deadlines.min().filter(|_| self.can_close())
    }

    pub(super) fn schedule_flush(&mut self) {
        if self.batch_builder.has_unflushed()
            && let Some(deadline) = self.find_flush_deadline()
        {
            self.timers.schedule(Timer::Flush, deadline);
        }
    }

    pub(super) fn flush_batches(&mut self) {
        while self.can_close()
            && let Some((batch, checked)) = self.batch_builder.flush_batch(self.now.to_timestamp())
        {
            self.record_late_flush(batch.id);
            let verifiers = self.select_verifiers();
            self.outbox.broadcast_message(Message::Batch { batch: Arc::clone(&batch), verifiers });
            self.outbox.push_action(Action::StoreBatch(Arc::clone(&batch)));
            let pooled = self.pool.insert_batch(batch, checked, verifiers, self.now.monotonic);
            pooled.state = SignatureState::Known;
        }
    }

    /// Reports a batch that was flushed well after the safe deadline of a close and by its last
    /// one.
    fn record_late_flush(&mut self, id: BatchId) {
        let [safe_lead_ms, last_lead_ms] = self.flush_leads.map(|lead| lead.as_millis() as u64);
        let delay_ms = last_lead_ms.saturating_sub(LAST_FLUSH_MARGIN.as_millis() as u64);
        let close_ms = self.get_schedule().find_next_close(id.flush_ms.add_ms(delay_ms));
        if close_ms.get_ms_since(id.flush_ms) < safe_lead_ms.midpoint(last_lead_ms) {
            self.batch_builder.late_flush.record_attempt(id, close_ms);
        }
    }

    /// Estimates the delay until more than `f` stake among the next block's voters holds a batch,
    /// from the voters of the last block. The safe lead has slack for a change among them.
    pub(super) fn update_flush_lead(&mut self, time_votes: &TimeVoteSet) {
        let validators = &self.identity.context.validators;
        let voters = time_votes.iter_readings().map(|reading| reading.validator);
        let slacks = [
            (Stake(validators.get_total_stake().0 / 32), SAFE_FLUSH_MARGIN),
            (Stake(0), LAST_FLUSH_MARGIN),
        ];
        for (lead, (slack, margin)) in self.flush_leads.iter_mut().zip(slacks) {
            if let Some(round_trip) =
                self.peers.find_round_trip(voters.clone(), validators.get_witness_stake() + slack)
            {
                *lead = round_trip / 2 + margin;
            }
        }
    }

    pub(super) fn handle_batch(
        &mut self,
        sender: ValidatorIndex,
        batch: Arc<Batch>,
        verifiers: ValidatorMask,
        received_at: MonotonicTime,
    ) {
        let id = batch.id;
        if id.owner != sender {
            return log_invalid_message(sender, "a batch from another owner");
        }
        // Far behind the chain, new batches would only compete with catch-up for memory and CPU.
        let is_timely = id.flush_ms <= self.now.to_timestamp().add_ms(MAX_FLUSH_LEAD_MS)
            && self.get_lag_blocks() <= MAX_EXECUTION_DEPTH;
        if self.batch_fetcher.is_requested(&id)
            || (is_timely && self.pool.reserve_capacity(self.now.monotonic, &id))
        {
            self.accept_batch(sender, batch, verifiers, received_at);
        }
    }

    pub(super) fn handle_fetched_batch(
        &mut self,
        sender: ValidatorIndex,
        batch: Arc<Batch>,
        received_at: MonotonicTime,
    ) {
        if self.batch_fetcher.is_requested(&batch.id) {
            self.accept_batch(sender, batch, ValidatorMask::EMPTY, received_at);
        }
    }

    fn accept_batch(
        &mut self,
        sender: ValidatorIndex,
        batch: Arc<Batch>,
        verifiers: ValidatorMask,
        received_at: MonotonicTime,
    ) {
        let id = batch.id;
        if !self.pool.is_missing(&id) {
            return;
        }
        if !batch.matches_id() {
            return log_invalid_message(sender, "a batch that does not match its id");
        }

        self.outbox.push_action(Action::StoreBatch(Arc::clone(&batch)));
        self.insert_batch(batch, verifiers, received_at);
        if self.batch_fetcher.is_requested(&id) {
            let was_half_idle = self.batch_fetcher.is_half_idle(self.now.monotonic);
            self.batch_fetcher.handle_answer(self.now.monotonic, sender, &id, &mut self.peers);
            if !was_half_idle && self.batch_fetcher.is_half_idle(self.now.monotonic) {
                self.request_batches();
            }
            self.propose_if_batches_arrived();
            self.timers.schedule(Timer::Execute, self.now.monotonic);
        }
    }

    /// Requests what the pending blocks lack, lowest block first. A supported batch is known
    /// before the parent is executed, so a backlog's batches are fetched in parallel.
    pub(super) fn request_batches(&mut self) {
        let max_height = self.get_committed_height().add_blocks(MAX_EXECUTION_DEPTH);
        let blocks =
            self.tree.pending.values().take_while(|block| block.proposal.height <= max_height);
        let missing = blocks.map(|block| {
            let needed = block.batch_ids.as_ref().unwrap_or(&block.derivation.supported_batches);
            MissingBatches {
                height: block.proposal.height,
                time_votes: &block.proposal.time_votes.quorum,
                ids: needed.iter().filter(|id| self.pool.is_missing(id)).copied().collect(),
            }
        });
        self.batch_fetcher.request_batches(
            self.now.monotonic,
            missing,
            self.leader,
            self.is_recovering(),
            &mut self.peers,
            &mut self.outbox,
        );
    }

    pub(super) fn handle_batch_request(
        &mut self,
        sender: ValidatorIndex,
        height: Height,
        ids: &[BatchId],
    ) {
        if ids.len() > MAX_REQUESTED_BATCH_COUNT {
            return log_invalid_message(sender, "a request for too many batches");
        }
        let mut stored: BTreeMap<Height, Vec<BatchId>> = BTreeMap::new();
        let mut total_bytes = 0;
        for id in ids {
            // An honest peer stops requesting at this limit too.
            if total_bytes >= MAX_IN_FLIGHT_BYTES {
                break;
            }
            total_bytes += u64::from(id.size_bytes);
            if let Some(pooled) = self.pool.get_batch(id) {
                self.outbox.send_message(sender, Message::FetchedBatch(Arc::clone(&pooled.batch)));
            } else {
                stored
                    .entry(self.pool.get_committed_height(id).unwrap_or(height))
                    .or_default()
                    .push(*id);
            }
        }
        for (height, ids) in stored {
            if height <= self.get_committed_height() {
                self.outbox.push_action(Action::ServeBatches { recipient: sender, height, ids });
            }
        }
    }
}
