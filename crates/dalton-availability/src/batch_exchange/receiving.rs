//! Receiving, fetching and serving batches.

use std::sync::Arc;

use dalton_types::replica::{ChainView, MAX_EXECUTION_DEPTH, MAX_LAG_BLOCKS, log_invalid_message};
use dalton_types::{
    Batch, BatchId, Height, MonotonicTime, Signature, SignedBatchId, TimeVoteSet, ValidatorIndex,
    ValidatorMask,
};

use super::BatchExchange;
use crate::batch_fetcher::{FetchMode, MIN_PROPOSAL_FETCH_BYTES, MissingBatches};
use crate::timing::OVERLOAD_FETCH_DELAY;
use crate::{Action, Environment};

/// Whether a message delivered a batch that a block or a proposal waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchArrival {
    Awaited,
    NotAwaited,
}

/// A batch as its owner sends it.
#[derive(Debug)]
pub struct ReceivedBatch {
    pub batch: Arc<Batch>,
    pub signature: Signature,
    pub verifiers: ValidatorMask,
    pub received_at: MonotonicTime,
}

impl BatchExchange {
    pub fn handle_batch(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        received: ReceivedBatch,
    ) -> BatchArrival {
        let ReceivedBatch { batch, signature, verifiers, received_at } = received;
        if batch.id.owner != sender {
            log_invalid_message(sender, "a batch from another owner");
        } else if self.admit_batch(env, chain, SignedBatchId { id: batch.id, signature }) {
            return self.accept_batch(env, chain, sender, batch, verifiers, received_at);
        }
        self.discard_batch(env, chain, sender, &batch)
    }

    /// Its chunks have been paid for and checked, so a discarded batch is charged to nobody.
    pub(super) fn handle_assembled_batch(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        received: ReceivedBatch,
    ) -> BatchArrival {
        let ReceivedBatch { batch, signature, mut verifiers, received_at } = received;
        let id = batch.id;
        if !self.admit_batch(env, chain, SignedBatchId { id, signature })
            || !self.pool.is_missing(&id)
        {
            return BatchArrival::NotAwaited;
        }
        // Only the signature shows that the current holder of the owner's index attests the batch.
        if self.signatures.get_signed_id(&id).is_none() {
            verifiers = ValidatorMask::EMPTY;
        }
        self.store_batch(env, chain, id.owner, batch, verifiers, received_at)
    }

    /// Records the signature of a batch that its owner pushed, and returns whether to keep the batch.
    fn admit_batch(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        signed: SignedBatchId,
    ) -> bool {
        let id = signed.id;
        // Far behind the chain, new batches would only compete with catch-up for memory and CPU.
        let is_timely = chain.is_slot_current(env.now.to_timestamp(), &id)
            && chain.get_lag_blocks() <= MAX_EXECUTION_DEPTH;
        // A batch that was fetched or loaded from the store can be listed once its signature arrives.
        let is_signed = is_timely && self.accept_signed_id(env, chain, id.owner, signed);
        self.fetcher.is_requested(&id)
            || (is_signed && self.pool.reserve_capacity(env.now.monotonic, &id))
    }

    pub fn handle_fetched_batch(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        batch: Arc<Batch>,
        received_at: MonotonicTime,
    ) -> BatchArrival {
        self.fetcher.record_arrival(env.now.monotonic, sender, batch.id, &env.peers);
        if !self.fetcher.is_requested(&batch.id) {
            if self.fetcher.later_epochs.insert_batch(&batch) {
                return BatchArrival::NotAwaited;
            }
            return self.discard_batch(env, chain, sender, &batch);
        }
        self.accept_batch(env, chain, sender, batch, ValidatorMask::EMPTY, received_at)
    }

    /// `batch` must match its id, and a verified block must support it.
    pub fn insert_prefetched_batch(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        batch: Arc<Batch>,
    ) {
        if self.pool.is_missing(&batch.id) {
            let now = env.now.monotonic;
            self.store_batch(env, chain, sender, batch, ValidatorMask::EMPTY, now);
        }
    }

    fn discard_batch(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        batch: &Batch,
    ) -> BatchArrival {
        self.charge_discarded_bytes(env, chain, sender, batch.payload.len());
        BatchArrival::NotAwaited
    }

    pub(super) fn charge_discarded_bytes(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        size_bytes: usize,
    ) {
        // Far behind the chain, every new batch is discarded and the allowances are outdated.
        if chain.get_lag_blocks() <= MAX_EXECUTION_DEPTH
            && let Some(allowance) = self.pool.get_allowance(sender)
            && let limit = self.discard_limits.entry(sender).or_default()
            && let Some(pause) = limit.charge_bytes(env.now.monotonic, allowance, size_bytes)
        {
            env.outbox.push_action(Action::PauseReads(pause));
        }
    }

    fn accept_batch(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        batch: Arc<Batch>,
        verifiers: ValidatorMask,
        received_at: MonotonicTime,
    ) -> BatchArrival {
        let id = batch.id;
        if !self.pool.is_missing(&id) {
            return self.discard_batch(env, chain, sender, &batch);
        }
        if !batch.matches_id() {
            log_invalid_message(sender, "a batch that does not match its id");
            return self.discard_batch(env, chain, sender, &batch);
        }
        self.store_batch(env, chain, sender, batch, verifiers, received_at)
    }

    fn store_batch(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        batch: Arc<Batch>,
        verifiers: ValidatorMask,
        received_at: MonotonicTime,
    ) -> BatchArrival {
        let id = batch.id;
        env.outbox.push_action(Action::StoreBatch(Arc::clone(&batch)));
        self.insert_batch(env, chain, batch, verifiers, received_at);
        if !self.fetcher.is_requested(&id) {
            return BatchArrival::NotAwaited;
        }
        self.fetcher.handle_answer(env.now.monotonic, sender, &id, &mut env.peers);
        if self.fetcher.begin_refill(env.now.monotonic) {
            self.request_batches(env, chain);
        }
        BatchArrival::Awaited
    }

    /// Requests what the pending blocks lack, lowest block first, for all of them in parallel.
    pub fn request_batches(&mut self, env: &mut Environment, chain: &impl ChainView) {
        let may_be_queued = |id: &BatchId| {
            !id.is_in_bid_slot()
                && env.now.monotonic
                    < env.now.get_monotonic_time_at(id.flush_ms) + OVERLOAD_FETCH_DELAY
        };
        self.fetcher.set_background(chain.are_peers_committing() && chain.get_lag_blocks() > 0);
        self.fetcher.first_live_height = (!chain.is_catching_up())
            .then(|| chain.get_committed_height().add_blocks(chain.get_lag_blocks() + 1));
        let is_prefetching =
            !chain.are_peers_committing() && self.fetcher.begin_prefetch(env.now.monotonic);
        let mut missing = self.predict_missing_batches(chain, is_prefetching);
        if chain.get_lag_blocks() > MAX_LAG_BLOCKS / 2 {
            // The batches of a block above a gap would delay those that are needed first.
            let mut last_height = chain.get_executed_height();
            missing.retain(|block| {
                let is_contiguous = block.height <= last_height.add_blocks(1);
                if is_contiguous {
                    last_height = last_height.max(block.height);
                }
                is_contiguous
            });
        }
        if env.overload.is_overloaded() && !chain.is_catching_up() {
            missing.iter_mut().for_each(|block| block.ids.retain(|id| !may_be_queued(id)));
        }
        self.fetcher.request_batches(
            env.now.monotonic,
            missing.into_iter(),
            chain.get_leader(),
            FetchMode::from_environment(env),
            &mut env.peers,
            &mut env.outbox,
        );
    }

    /// Call this when a proposal arrives. Unless this validator is recovering or behind, it lacks many
    /// bytes only if their owners have sent them to few, and then most listers may serve nothing.
    pub fn handle_supported_batches(
        &mut self,
        env: &Environment,
        chain: &impl ChainView,
        supported: &[BatchId],
    ) {
        if !env.recovery.are_commits_paused(env.now.monotonic) && chain.get_lag_blocks() == 0 {
            self.fetcher.enable_work_stealing(
                env.now.monotonic,
                &self.pool.list_prefetchable(supported),
                MIN_PROPOSAL_FETCH_BYTES,
            );
        }
    }

    pub fn fetch_batches(
        &mut self,
        env: &mut Environment,
        height: Height,
        time_votes: &TimeVoteSet,
        ids: Vec<BatchId>,
    ) {
        let blocks = [MissingBatches { height, time_votes, ids }].into_iter();
        self.fetcher.request_batches(
            env.now.monotonic,
            blocks,
            None,
            FetchMode::from_environment(env),
            &mut env.peers,
            &mut env.outbox,
        );
    }

    /// Returns whether a request for the batch has timed out.
    pub fn has_fetch_failed(&self, id: &BatchId) -> bool {
        self.fetcher.has_failed(id)
    }

    /// Forgets the requests for batches that have committed or expired.
    pub fn cancel_obsolete_requests(&mut self) {
        self.fetcher.retain_requests(|id| self.pool.is_missing(id));
    }
}
