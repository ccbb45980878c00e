//! The budget for verifying opening keys under rules version 5.
//!
//! A key beyond the budget is *deferred*: it stays in the state, and later blocks verify it before
//! they open bids. A rejected key would be submitted again only after seconds.

use std::collections::BTreeMap;

use dalton_types::{AuctionId, OpeningKey, RulesVersion, TransactionResult, ValidatorIndex};

use super::MarketExecution;
use crate::collections::PersistentMap;

/// A verification takes about 1.2 ms, unless this validator's workers have recovered the key. A
/// wrong key does not count, or faulty validators could spend the whole budget.
pub const OPENING_KEYS_PER_BLOCK: usize = 64;

/// The unverified keys of closed auctions, in ledger order. A validator has one per auction.
pub(crate) type DeferredKeys = PersistentMap<AuctionId, Vec<(ValidatorIndex, OpeningKey)>>;

impl MarketExecution<'_> {
    pub(super) fn is_key_budget_spent(&self) -> bool {
        self.rules_version >= RulesVersion::V5
            && self.accepted_key_count >= self.work_limits.opening_key_count
    }

    pub(super) fn defer_opening_key(
        &mut self,
        sender: ValidatorIndex,
        id: AuctionId,
        key: OpeningKey,
    ) -> Result<(), TransactionResult> {
        let keys = self.market.deferred_keys.entry(id).or_default();
        match keys.iter().find(|(validator, _)| *validator == sender) {
            Some(&(_, first)) if first != key => return Err(TransactionResult::OpeningKeyRejected),
            Some(_) => {}
            None => keys.push((sender, key)),
        }
        Ok(())
    }

    /// Takes the first auction of each auctioneer, then the second and so on, each in queue order.
    pub(super) fn verify_deferred_keys(&mut self) {
        let (mut counts, mut ranked_ids) = (BTreeMap::<u32, usize>::new(), Vec::new());
        for closed in self.market.queue.iter() {
            if self.market.deferred_keys.contains_key(&closed.id) {
                let count = counts.entry(closed.auctioneer.index).or_default();
                *count += 1;
                ranked_ids.push((*count, closed.id));
            }
        }
        ranked_ids.sort_by_key(|&(rank, _)| rank);
        for (_, id) in ranked_ids {
            if self.is_key_budget_spent() {
                return;
            }
            for (sender, key) in self.market.deferred_keys.remove(&id).unwrap_or_default() {
                if self.accept_opening_key(sender, id, key).is_ok() {
                    break;
                }
            }
        }
    }
}
