//! Accepts the validators' opening keys.
//!
//! From rules version 4 on, a block applies its opening keys and reports of bid keys before it opens
//! and settles, so a result can be in the block of its last input. It verifies a bounded number of
//! keys, and *defers* the others to later blocks.

use std::collections::BTreeMap;

use dalton_sealing::verify_opening_key;
use dalton_types::{
    AuctionId, AuctionPhase, OpeningKey, Operation, SealingKey, TransactionResult, ValidatorIndex,
};

use super::{Market, MarketExecution};
use crate::collections::PersistentMap;

/// A verification takes about 1.2 ms, unless this validator's workers have recovered the key.
pub const OPENING_KEYS_PER_BLOCK: usize = 64;

/// The unverified keys of closed auctions, in ledger order. A validator has one per auction.
pub(crate) type DeferredKeys = PersistentMap<AuctionId, Vec<(ValidatorIndex, OpeningKey)>>;

impl Market {
    pub fn has_queued_auctions(&self) -> bool {
        !self.queue.is_empty()
    }

    pub(super) fn is_awaiting_key(&self, id: AuctionId) -> bool {
        self.get_auction(&id).is_some_and(|auction| auction.phase == AuctionPhase::Closed)
            && !self.void_reasons.contains_key(&id)
    }

    /// Lists the first auction of each auctioneer, then the second and so on, each in queue order.
    /// Validators sign and blocks verify in this order, so no auctioneer can delay another's key.
    pub fn list_auctions_awaiting_key(&self) -> Vec<(AuctionId, SealingKey)> {
        let (mut counts, mut ranked_ids) = (BTreeMap::<u32, usize>::new(), Vec::new());
        for closed in self.queue.iter().filter(|closed| self.is_awaiting_key(closed.id)) {
            let count = counts.entry(closed.auctioneer.index).or_default();
            *count += 1;
            ranked_ids.push((*count, closed.id));
        }
        ranked_ids.sort_by_key(|&(rank, _)| rank);
        ranked_ids.into_iter().map(|(_, id)| (id, self.auctions[&id].sealing_key)).collect()
    }
}

impl MarketExecution<'_> {
    /// Returns the result of the block's next `SubmitOpeningKey` or `ReportBidKeys` with a position.
    pub fn take_key_result(
        &mut self,
        sender: ValidatorIndex,
        operation: &Operation,
    ) -> TransactionResult {
        self.key_results.pop_front().unwrap_or_else(|| self.apply_key_operation(sender, operation))
    }

    /// Applies the deferred keys and `operations`, and keeps the results of the latter.
    pub(super) fn apply_key_operations(&mut self, operations: &[(ValidatorIndex, &Operation)]) {
        if operations.is_empty() && self.market.deferred_keys.is_empty() {
            return;
        }
        let mut submissions = BTreeMap::<AuctionId, Vec<_>>::new();
        for (index, &(sender, operation)) in operations.iter().enumerate() {
            let result = match operation {
                Operation::SubmitOpeningKey { auction_id, opening_key }
                    if self.market.is_awaiting_key(*auction_id) =>
                {
                    submissions.entry(*auction_id).or_default().push((
                        index,
                        sender,
                        **opening_key,
                    ));
                    TransactionResult::OpeningKeyRejected
                }
                _ => self.apply_key_operation(sender, operation),
            };
            self.key_results.push_back(result);
        }
        // A wrong key does not use the budget, or faulty validators could spend all of it.
        let mut accepted_count = 0;
        for (id, _) in self.market.list_auctions_awaiting_key() {
            let has_budget = accepted_count < OPENING_KEYS_PER_BLOCK;
            if has_budget {
                for (sender, key) in self.market.deferred_keys.remove(&id).unwrap_or_default() {
                    self.accept_opening_key(sender, id, key);
                }
            }
            for (index, sender, key) in submissions.remove(&id).unwrap_or_default() {
                self.key_results[index] = match has_budget {
                    true => self.accept_opening_key(sender, id, key),
                    false => self.defer_opening_key(sender, id, key),
                };
            }
            accepted_count += usize::from(!self.market.is_awaiting_key(id));
        }
    }

    fn apply_key_operation(
        &mut self,
        sender: ValidatorIndex,
        operation: &Operation,
    ) -> TransactionResult {
        match operation {
            Operation::SubmitOpeningKey { auction_id, opening_key } => {
                self.accept_opening_key(sender, *auction_id, **opening_key)
            }
            Operation::ReportBidKeys { auction_id, segment_index, bid_keys } => {
                self.count_key_report(sender, *auction_id, *segment_index, bid_keys)
            }
            _ => TransactionResult::MissingRole,
        }
    }

    fn defer_opening_key(
        &mut self,
        sender: ValidatorIndex,
        id: AuctionId,
        key: OpeningKey,
    ) -> TransactionResult {
        let keys = self.market.deferred_keys.entry(id).or_default();
        match keys.iter().find(|(validator, _)| *validator == sender) {
            Some(&(_, first)) if first != key => return TransactionResult::OpeningKeyRejected,
            Some(_) => {}
            None => keys.push((sender, key)),
        }
        TransactionResult::Applied
    }

    /// Another copy of an accepted key is applied without effect.
    fn accept_opening_key(
        &mut self,
        sender: ValidatorIndex,
        id: AuctionId,
        key: OpeningKey,
    ) -> TransactionResult {
        let Some(auction) = self.market.get_auction(&id) else {
            return TransactionResult::UnknownAuction;
        };
        if auction.opening_key == Some(key) {
            return TransactionResult::Applied;
        }
        // A validator gets one failed verification per block.
        if !self.market.is_awaiting_key(id) || self.rejected_validators.contains(&sender) {
            return TransactionResult::OpeningKeyRejected;
        }
        let closed = self.market.queue.iter().find(|closed| closed.id == id);
        let cached_key = &closed.expect("a closed auction is queued").book.cache.opening_key;
        if cached_key.get() != Some(&key)
            && !verify_opening_key(&auction.sealing_key, self.context.chain_id, id, &key)
        {
            self.rejected_validators.insert(sender);
            return TransactionResult::OpeningKeyRejected;
        }
        cached_key.get_or_init(|| key);
        let auction = self.edit_auction(id);
        (auction.opening_key, auction.phase) = (Some(key), AuctionPhase::Opening);
        self.restart_opening_deadlines(id);
        TransactionResult::Applied
    }
}
