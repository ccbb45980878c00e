//! The interface to the proposer.

use dalton_replica::{BatchLookup, BatchSource, ChainView, OwnedEnvironment};
use dalton_types::{
    BatchId, BlockHeader, ChainContext, Derivation, Height, TimeVoteSet, Transaction,
    ValidatorIndex,
};

use super::BatchExchange;
use crate::Message;
use crate::fetcher::FetchItem;

impl BatchLookup for BatchExchange {
    fn is_batch_missing(&self, id: &BatchId) -> bool {
        self.pool.is_missing(id)
    }

    fn is_batch_held(&self, id: &BatchId) -> bool {
        self.pool.get_batch(id).is_some()
    }

    fn list_transactions(&self, context: &ChainContext, id: &BatchId) -> &[Transaction] {
        let decoded = self.pool.get_batch(id).map(|pooled| pooled.load_decoded(context.chain_id));
        decoded.and_then(|batch| batch.transactions.as_deref()).unwrap_or_default()
    }

    fn is_known_batch(&self, id: &BatchId) -> bool {
        self.is_known_batch(id)
    }

    fn list_prefetchable(&self, supported: &[BatchId]) -> Vec<BatchId> {
        self.pool.list_prefetchable(supported)
    }

    fn has_fetch_failed(&self, id: &BatchId) -> bool {
        self.fetcher.has_failed(FetchItem::Batch(*id))
    }

    fn has_spare_fetch_capacity(&self) -> bool {
        !self.fetches.is_full
    }
}

impl<M: From<Message> + 'static> BatchSource<M> for BatchExchange {
    fn select_batches(
        &self,
        env: &OwnedEnvironment<M>,
        chain: &impl ChainView,
        derivation: &Derivation,
        parent: &BlockHeader,
    ) -> Vec<BatchId> {
        self.select_batches(env, chain, derivation, parent)
    }

    fn fetch_batches(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        height: Height,
        time_votes: &TimeVoteSet,
        ids: Vec<BatchId>,
    ) {
        self.fetch_batches(env, height, time_votes, ids);
    }

    fn share_fetch(&mut self, ids: &[BatchId], min_bytes: u64) -> bool {
        self.share_fetch(ids, min_bytes)
    }

    fn request_signatures(
        &self,
        env: &mut OwnedEnvironment<M>,
        chain: &impl ChainView,
        voter: ValidatorIndex,
        unknown_ids: &[BatchId],
    ) {
        self.request_signatures(env, chain, voter, unknown_ids);
    }
}
