//! Receiving, fetching and serving batches.

use std::sync::Arc;

use dalton_replica::{ChainView, MAX_EXECUTION_DEPTH, log_invalid_message};
use dalton_types::{Batch, MonotonicTime, Signature, SignedBatchId, ValidatorIndex, ValidatorMask};

use super::BatchExchange;
use crate::fetcher::FetchItem;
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
        if !self.signatures.contains_id(&id) {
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
        self.is_fetching(&id) || (is_signed && self.pool.reserve_capacity(env.now.monotonic, &id))
    }

    pub fn handle_fetched_batch(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        batch: Arc<Batch>,
        received_at: MonotonicTime,
    ) -> BatchArrival {
        if !self.is_fetching(&batch.id) {
            self.fetcher.record_answer(env, sender, FetchItem::Batch(batch.id));
            if self.insert_later_epoch_batch(&batch) {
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
        match self.finish_fetch(env, chain, sender, id) {
            true => BatchArrival::Awaited,
            false => BatchArrival::NotAwaited,
        }
    }
}
