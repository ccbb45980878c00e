//! Accepts opening keys, and decrypts bids into the state within a budget per block.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use dalton_auction::decrypt_contents;
use dalton_sealing::{SealedBid, count_pairings, verify_opening_key};
use dalton_types::{
    AuctionId, AuctionPhase, BIDDERS_PER_SEGMENT, OpeningKey, RulesVersion, TransactionResult,
    ValidatorIndex,
};

use super::closing::{ClosedAuction, ClosedBook, Participant};
use super::key_reports::{KeySource, Segment};
use super::opening_job::SegmentKeys;
use super::{Market, MarketExecution};

/// The budget under rules version 2.
const OPENED_BIDS_PER_BLOCK: u64 = 8192;
/// This many padded steps of a ladder count as one bid in that budget: they share one decryption.
const STEPS_PER_OPENED_BID: usize = 16;
/// Under rules version 1, how many pairings a run of consecutive blocks may use at the higher rate.
const BURST_PAIRINGS: u64 = 1024;

impl Participant {
    /// Returns the bids to open, in ledger order.
    pub fn list_funded_bids(&self) -> Vec<SealedBid<'_>> {
        self.bidder.iter_bids().filter(|_| !self.is_unfunded).map(|(_, bid)| bid).collect()
    }

    pub fn count_pairings(&self) -> u64 {
        count_pairings(&self.list_funded_bids()) as u64
    }
}

impl ClosedBook {
    pub fn iter_segment_indexes(&self) -> Range<u32> {
        0..self.participants.len().div_ceil(BIDDERS_PER_SEGMENT) as u32
    }

    pub fn get_segment(&self, index: u32) -> &[Participant] {
        self.participants.chunks(BIDDERS_PER_SEGMENT).nth(index as usize).unwrap_or_default()
    }
}

impl ClosedAuction {
    pub fn is_opened(&self) -> bool {
        self.opened_count as usize >= self.book.participants.len()
    }

    /// Returns the segment of the first unopened bidder.
    pub fn get_next_segment_index(&self) -> u32 {
        self.opened_count / BIDDERS_PER_SEGMENT as u32
    }
}

impl Market {
    /// Returns `None` if the book is opened, or waits for its opening key or for reports.
    fn load_next_segment_keys(&self, closed: &ClosedAuction) -> Option<SegmentKeys> {
        let opening_key =
            self.auctions[&closed.id].opening_key.filter(|_| self.has_bids_to_open(closed))?;
        let index = closed.get_next_segment_index();
        let Some(KeySource::Reports(segments)) = self.key_sources.get(&closed.id) else {
            return Some(closed.book.unlock_segment(&opening_key, index));
        };
        let Segment::Confirmed(keys) = segments.get(&index)? else { return None };
        Some(Arc::clone(keys))
    }
}

impl MarketExecution<'_> {
    /// Another copy of an accepted key is applied without effect.
    pub fn accept_opening_key(
        &mut self,
        sender: ValidatorIndex,
        id: AuctionId,
        key: OpeningKey,
    ) -> Result<(), TransactionResult> {
        let auction = self.market.get_auction(&id).ok_or(TransactionResult::UnknownAuction)?;
        if auction.opening_key == Some(key) {
            return Ok(());
        }
        // A validator gets one failed verification per block.
        if auction.phase != AuctionPhase::Closed || self.rejected_validators.contains(&sender) {
            return Err(TransactionResult::OpeningKeyRejected);
        }
        let closed = self.market.queue.iter().find(|closed| closed.id == id);
        let closed = closed.expect("a closed auction is queued");
        if closed.is_voiding() {
            return Err(TransactionResult::OpeningKeyRejected);
        } else if self.is_key_budget_spent() {
            return self.defer_opening_key(sender, id, key);
        }
        let cached_key = &closed.book.cache.opening_key;
        if cached_key.get() != Some(&key)
            && !verify_opening_key(&auction.sealing_key, self.context.chain_id, id, &key)
        {
            self.rejected_validators.insert(sender);
            return Err(TransactionResult::OpeningKeyRejected);
        }
        cached_key.get_or_init(|| key);
        self.accepted_key_count += 1;
        self.market.deferred_keys.remove(&id);
        let auction = self.edit_auction(id);
        (auction.opening_key, auction.phase) = (Some(key), AuctionPhase::Opening);
        self.restart_opening_deadlines(id);
        Ok(())
    }

    /// Each auctioneer with bids to open gets an equal part of the budget, and the rest goes to
    /// the auctions in queue order. Under rules version 1 all of it does.
    pub(super) fn open_queued_bids(&mut self) {
        let (run_count, interval_ms) =
            (self.market.run_pairing_count, self.context.parameters.block_interval_ms);
        let budget = match self.rules_version {
            RulesVersion::V1 => get_pairing_budget(run_count, interval_ms),
            _ => {
                self.market.assign_key_sources();
                OPENED_BIDS_PER_BLOCK
            }
        };
        let mut by_auctioneer = BTreeMap::<u32, Vec<usize>>::new();
        for (index, closed) in self.market.queue.iter().enumerate() {
            if self.rules_version >= RulesVersion::V2
                && self.market.has_bids_to_open(closed)
                && self.market.auctions[&closed.id].opening_key.is_some()
            {
                by_auctioneer.entry(closed.auctioneer.index).or_default().push(index);
            }
        }
        let mut index_lists: Vec<_> = by_auctioneer.into_values().collect();
        let auctioneer_count = index_lists.len().max(1) as u64;
        // The budget may not reach every auctioneer, so they take turns at being first.
        index_lists.rotate_left((self.height.0 % auctioneer_count) as usize);
        let mut cost = 0;
        for indexes in index_lists {
            let part = budget.div_ceil(auctioneer_count).min(budget.saturating_sub(cost));
            cost += self.open_auctions(indexes, part);
        }
        cost += self.open_auctions(0..self.market.queue.len(), budget.saturating_sub(cost));
        let continues_run = cost > 0 && self.rules_version == RulesVersion::V1;
        self.market.run_pairing_count = if continues_run { run_count + cost } else { 0 };
    }

    /// Opens bidders of the auctions at `queue_indexes` until `budget` is spent, and returns their
    /// cost.
    fn open_auctions(
        &mut self,
        queue_indexes: impl IntoIterator<Item = usize>,
        budget: u64,
    ) -> u64 {
        let mut cost = 0;
        for index in queue_indexes {
            while cost < budget
                && let Some(keys) = self.market.load_next_segment_keys(&self.market.queue[index])
            {
                cost += self.open_next_segment(index, &keys, budget - cost);
            }
        }
        cost
    }

    fn open_next_segment(&mut self, queue_index: usize, keys: &SegmentKeys, budget: u64) -> u64 {
        let closed = &mut Arc::make_mut(&mut self.market.queue)[queue_index];
        let segment = closed.book.get_segment(closed.get_next_segment_index());
        let opened_count = closed.opened_count as usize % BIDDERS_PER_SEGMENT;
        let (mut keys, mut cost) = (&keys[..], 0);
        for (index, participant) in segment.iter().enumerate() {
            let (bidder, bids) = (&participant.bidder, participant.list_funded_bids());
            let own_keys = keys.split_off(..count_pairings(&bids)).unwrap_or_default();
            if cost >= budget {
                break;
            } else if index < opened_count {
                continue;
            }
            let mut contents =
                decrypt_contents(own_keys, self.context.chain_id, closed.id, &bidder.key, &bids);
            contents.resize(bidder.count_slots(), None);
            closed.contents.extend_from_slice(&contents);
            closed.opened_count += 1;
            cost += match self.rules_version {
                RulesVersion::V1 => own_keys.len().max(1) as u64,
                _ => bids
                    .iter()
                    .map(|bid| bid.get_size().div_ceil(STEPS_PER_OPENED_BID) as u64)
                    .sum(),
            };
        }
        if closed.is_opened() {
            self.market.key_sources.remove(&closed.id);
        }
        cost
    }
}

/// Returns the budget under rules version 1, where every validator computes every pairing.
fn get_pairing_budget(run_pairing_count: u64, block_interval_ms: u64) -> u64 {
    match run_pairing_count {
        // Workers have had the key since before it was submitted.
        0 => 2 * block_interval_ms,
        1..BURST_PAIRINGS => block_interval_ms,
        // A long run must fit beside the validator's other work on two cores.
        _ => block_interval_ms / 2,
    }
}
