//! The unexpired batches that the validator holds, and their bids.

use std::collections::BTreeMap;

use dalton_types::{
    Batch, BatchId, ChainContext, CommittedBlock, Timestamp, TransactionId, ValidatorIndex,
};

#[derive(Default)]
pub struct BatchIndex {
    /// By flush time and owner.
    ids: BTreeMap<(Timestamp, ValidatorIndex), BatchId>,
    /// Of the uncommitted batches that have any.
    bids: BTreeMap<BatchId, Vec<TransactionId>>,
}

impl BatchIndex {
    pub fn insert_id(&mut self, id: BatchId) {
        self.ids.insert((id.flush_ms, id.owner), id);
    }

    pub fn insert_bids(&mut self, chain: &ChainContext, batch: &Batch) {
        let transactions = batch.decode_transactions(chain.chain_id).unwrap_or_default();
        for bid in transactions.iter().filter(|it| it.get_body().operation.is_bid()) {
            self.bids.entry(batch.id).or_default().push(bid.get_id());
        }
    }

    pub fn find_id(&self, owner: ValidatorIndex, flush_ms: Timestamp) -> Option<BatchId> {
        self.ids.get(&(flush_ms, owner)).copied()
    }

    pub fn get_bids(&self, id: &BatchId) -> &[TransactionId] {
        self.bids.get(id).map_or(&[], Vec::as_slice)
    }

    /// In ascending order.
    pub fn list_bid_batches(&self) -> Vec<BatchId> {
        self.bids.keys().copied().collect()
    }

    pub fn handle_commit(&mut self, chain: &ChainContext, block: &CommittedBlock) {
        let time_ms = block.record.header.time_ms;
        self.ids.retain(|_, id| !id.is_expired_at(time_ms, &chain.parameters));
        self.bids.retain(|id, _| !id.is_expired_at(time_ms, &chain.parameters));
        for batch in &block.record.batches {
            self.bids.remove(&batch.id);
        }
    }
}
