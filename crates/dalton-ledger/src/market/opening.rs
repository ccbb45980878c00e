//! Accepts opening keys, and moves opened bids into the state at a fixed rate.
//!
//! Workers decrypt ahead of execution into a cache that all overlays of an auction share. Execution
//! computes whatever is missing, so the cache changes how long a block takes and never its output.
//! A miss costs a block at most its budget.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use dalton_auction::open_contents;
use dalton_sealing::{SealedBid, count_pairings, verify_opening_key};
use dalton_types::{
    AuctionId, AuctionPhase, BidContent, ChainId, OpeningKey, RulesVersion, TransactionResult,
    ValidatorIndex,
};

use super::closing::{ClosedAuction, ClosedBook, Participant};
use super::{Market, MarketExecution};

/// How many pairings a run of consecutive blocks may use at the rate that gives a fast result.
const BURST_PAIRINGS: u64 = 1024;

type Contents = Box<[Option<BidContent>]>;

#[derive(Default)]
pub(super) struct OpeningCache {
    /// Only a verified key is stored.
    opening_key: OnceLock<OpeningKey>,
    /// One slot per participant.
    slots: OnceLock<Box<[OnceLock<Contents>]>>,
    /// The first participant that no thread has claimed.
    next_index: AtomicUsize,
    is_job_listed: AtomicBool,
}

/// The decryption of one auction's bids. Any number of threads can work on its clones.
#[derive(Clone)]
pub struct OpeningJob {
    chain_id: ChainId,
    auction_id: AuctionId,
    opening_key: OpeningKey,
    book: ClosedBook,
}

impl OpeningJob {
    fn new(chain_id: ChainId, closed: &ClosedAuction, opening_key: OpeningKey) -> Self {
        closed.book.cache.next_index.fetch_max(closed.opened_count as usize, Relaxed);
        Self { chain_id, auction_id: closed.id, opening_key, book: closed.book.clone() }
    }

    /// Returns whether a thread has claimed every bidder.
    pub fn is_exhausted(&self) -> bool {
        self.book.cache.next_index.load(Relaxed) >= self.book.participants.len()
    }

    /// Opens the bids of one bidder, usually with one pairing. Returns `false` if none was left.
    pub fn open_next_bidder(&self) -> bool {
        self.open_next_before(self.book.participants.len())
    }

    fn open_next_before(&self, end: usize) -> bool {
        let claim_index = |index| (index < end).then_some(index + 1);
        let claimed = self.book.cache.next_index.fetch_update(Relaxed, Relaxed, claim_index);
        claimed.map(|index| self.load_contents(index)).is_ok()
    }

    fn load_contents(&self, index: usize) -> &[Option<BidContent>] {
        let ClosedBook { participants, cache } = &self.book;
        let slots = cache.slots.get_or_init(|| vec![OnceLock::new(); participants.len()].into());
        slots[index].get().unwrap_or_else(|| {
            // Decrypting outside of the `OnceLock` keeps execution from waiting for a worker
            // that has lost its core.
            let (bidder, bids) = (&participants[index].bidder.key, participants[index].list_bids());
            if participants[index].is_unfunded {
                return slots[index].get_or_init(|| vec![None; bids.len()].into());
            }
            let contents =
                open_contents(&self.opening_key, self.chain_id, self.auction_id, bidder, &bids);
            slots[index].get_or_init(|| contents.into())
        })
    }
}

impl std::fmt::Debug for OpeningJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "OpeningJob({})", self.auction_id)
    }
}

impl Participant {
    fn list_bids(&self) -> Vec<SealedBid<'_>> {
        self.bidder.iter_bids().map(|(_, bid)| bid).collect()
    }

    fn count_pairings(&self) -> u64 {
        if self.is_unfunded { 0 } else { count_pairings(&self.list_bids()).max(1) as u64 }
    }
}

impl ClosedAuction {
    pub fn is_opened(&self) -> bool {
        self.opened_count as usize == self.book.participants.len()
    }
}

impl Market {
    /// `opening_key` must be verified.
    pub fn cache_opening_key(&self, id: AuctionId, opening_key: OpeningKey) {
        if let Some(closed) = self.queue.iter().find(|closed| closed.id == id) {
            closed.book.cache.opening_key.get_or_init(|| opening_key);
        }
    }

    /// Returns every job that has a key, in the order in which execution needs them, or `None` if
    /// earlier calls have returned them all.
    pub fn take_opening_jobs(&self, chain_id: ChainId) -> Option<Vec<OpeningJob>> {
        let mut has_new_job = false;
        let mut backlogs = BTreeMap::<u32, usize>::new();
        let create_job = |closed: &ClosedAuction| {
            let cache = &closed.book.cache;
            let key = cache.opening_key.get().copied().or(self.auctions[&closed.id].opening_key)?;
            has_new_job |= !cache.is_job_listed.swap(true, Relaxed);
            // Auctioneers open at equal rates, so this orders the jobs by when they complete.
            let backlog = backlogs.entry(closed.auctioneer.index).or_default();
            *backlog += closed.book.participants.len() - closed.opened_count as usize;
            Some((*backlog, OpeningJob::new(chain_id, closed, key)))
        };
        let mut jobs: Vec<_> = self.queue.iter().filter_map(create_job).collect();
        jobs.sort_by_key(|&(backlog, _)| backlog);
        has_new_job.then(|| jobs.into_iter().map(|(_, job)| job).collect())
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
        let cached_key = &closed.expect("a closed auction is queued").book.cache.opening_key;
        if cached_key.get() != Some(&key)
            && !verify_opening_key(&auction.sealing_key, self.context.chain_id, id, &key)
        {
            self.rejected_validators.insert(sender);
            return Err(TransactionResult::OpeningKeyRejected);
        }
        cached_key.get_or_init(|| key);
        let auction = self.edit_auction(id);
        (auction.opening_key, auction.phase) = (Some(key), AuctionPhase::Opening);
        Ok(())
    }

    /// Each auctioneer with bids to open gets an equal part of the budget, and the rest goes to
    /// the auctions in queue order. Under rules version 1 all of it does.
    pub(super) fn open_queued_bids(&mut self) {
        let (run_count, queue) = (self.market.run_pairing_count, &self.market.queue);
        let budget = get_pairing_budget(run_count, self.context.parameters.block_interval_ms);
        let mut by_auctioneer = BTreeMap::<u32, Vec<usize>>::new();
        for (index, closed) in queue.iter().enumerate() {
            if self.rules_version >= RulesVersion::V2
                && !closed.is_opened()
                && self.market.auctions[&closed.id].opening_key.is_some()
            {
                by_auctioneer.entry(closed.auctioneer.index).or_default().push(index);
            }
        }
        let mut index_lists: Vec<_> = by_auctioneer.into_values().collect();
        let auctioneer_count = index_lists.len().max(1) as u64;
        // The budget may not reach every auctioneer, so they take turns at being first.
        index_lists.rotate_left((self.height.0 % auctioneer_count) as usize);
        let mut pairing_count = 0;
        for indexes in index_lists {
            let part = budget.div_ceil(auctioneer_count).min(budget.saturating_sub(pairing_count));
            pairing_count += self.open_auctions(indexes, part);
        }
        pairing_count +=
            self.open_auctions(0..self.market.queue.len(), budget.saturating_sub(pairing_count));
        self.market.run_pairing_count =
            if pairing_count > 0 { run_count + pairing_count } else { 0 };
    }

    /// Opens bidders of the auctions at `queue_indexes` until `budget` is spent, and returns the
    /// number of pairings.
    fn open_auctions(
        &mut self,
        queue_indexes: impl IntoIterator<Item = usize>,
        budget: u64,
    ) -> u64 {
        let (market, mut pairing_count) = (&mut self.market, 0);
        for index in queue_indexes {
            let closed = &market.queue[index];
            if pairing_count >= budget || closed.is_opened() {
                continue;
            }
            let Some(opening_key) = market.auctions[&closed.id].opening_key else { continue };
            let job = OpeningJob::new(self.context.chain_id, closed, opening_key);
            let start = closed.opened_count as usize;
            let mut end = start;
            while let Some(next) = job.book.participants.get(end).filter(|_| pairing_count < budget)
            {
                pairing_count += next.count_pairings();
                end += 1;
            }
            // Claiming like a worker avoids repeating the pairings that workers are computing.
            while job.open_next_before(end) {}
            let closed = &mut Arc::make_mut(&mut market.queue)[index];
            (start..end)
                .for_each(|index| closed.contents.extend_from_slice(job.load_contents(index)));
            closed.opened_count = end as u32;
        }
        pairing_count
    }
}

/// A pairing takes 0.7 to 1.1 ms of one core.
fn get_pairing_budget(run_pairing_count: u64, block_interval_ms: u64) -> u64 {
    match run_pairing_count {
        // Workers have had the key since before it was submitted.
        0 => 2 * block_interval_ms,
        1..BURST_PAIRINGS => block_interval_ms,
        // A long run must fit beside the validator's other work on two cores.
        _ => block_interval_ms / 2,
    }
}
