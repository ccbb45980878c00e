//! Auctions without terms, whose bids stay opaque, and the cutoffs that they share with sealed ones.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionClosing, AuctionId, AuctionSummary, BlockEntry, BlockInput, CUTOFF_GUARD_MS,
    CloseStatus, MAX_CUTOFF_NOTICE_MS, MIN_CUTOFF_NOTICE_MS, MIN_CUTOFF_SPACING_MS, PublicKey,
    RulesVersion, Timestamp, TransactionId, TransactionResult, ValidatorMask, ValidatorSet,
};

use crate::bids::{BidBook, BidKey, Bids};
use crate::departure::Departure;
use crate::dropped_bids::add_unconfirmed_validators;
use crate::market::Market;
use crate::shared_limit::{HolderCounts, SharedLimit};

/// The shared limit on auctions that are announced and not closed.
pub const MAX_OPEN_AUCTIONS: usize = 1024;
pub const MAX_OPEN_AUCTIONS_PER_AUCTIONEER: usize = 256;
/// The number of closed auctions that the state keeps.
pub const RETAINED_CLOSED_AUCTIONS: usize = 1024;
/// The limit on one bidder's distinct `bid_id` values in one auction.
pub const MAX_BIDS_PER_BIDDER: u32 = 1024;
/// The shared limit on distinct bids in all open auctions together.
pub const MAX_OPEN_BIDS: u64 = 1 << 22;

/// All summaries after one block. Blocks share a map until one of them writes to it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Auctions {
    open: Arc<BTreeMap<AuctionId, AuctionSummary>>,
    closed: Arc<BTreeMap<AuctionId, AuctionSummary>>,
}

impl Auctions {
    pub fn get_summary(&self, id: &AuctionId) -> Option<&AuctionSummary> {
        self.open.get(id).or_else(|| self.closed.get(id))
    }

    pub fn iter_open_summaries(&self) -> impl Iterator<Item = &AuctionSummary> {
        self.open.values()
    }

    pub fn is_open(&self, id: &AuctionId) -> bool {
        self.open.contains_key(id)
    }

    pub fn find_next_cutoff(&self, after_ms: Timestamp) -> Option<Timestamp> {
        let cutoffs = self.open.values().map(|auction| auction.cutoff_ms);
        cutoffs.filter(|&cutoff_ms| cutoff_ms > after_ms).min()
    }

    fn get_summary_mut(&mut self, id: &AuctionId) -> Option<&mut AuctionSummary> {
        let map =
            [&mut self.open, &mut self.closed].into_iter().find(|map| map.contains_key(id))?;
        Arc::make_mut(map).get_mut(id)
    }
}

/// The auctions while one block executes.
pub(crate) struct AuctionExecution<'a> {
    rules_version: RulesVersion,
    time_ms: Timestamp,
    holders: HolderCounts,
    pub auctions: Auctions,
    changed_ids: BTreeSet<AuctionId>,
    open_bid_count: u64,
    /// Each auctioneer's part of `open_bid_count`.
    auctioneer_bid_counts: BTreeMap<PublicKey, u64>,
    written_bids: Bids,
    /// The ancestors' writes from newest to oldest, then the committed bids.
    earlier_bids: Vec<&'a Bids>,
}

impl<'a> AuctionExecution<'a> {
    /// Starts from the parent's `auctions`, and applies the block's time and time votes.
    pub fn begin_block(
        auctions: Auctions,
        earlier_bids: Vec<&'a Bids>,
        parent_time_ms: Timestamp,
        input: &BlockInput<'_>,
        validators: &ValidatorSet,
        holders: HolderCounts,
    ) -> Self {
        let open = Arc::clone(&auctions.open);
        let mut execution = Self {
            rules_version: input.rules_version,
            time_ms: input.time_ms,
            holders,
            auctions,
            changed_ids: BTreeSet::new(),
            open_bid_count: 0,
            auctioneer_bid_counts: BTreeMap::new(),
            written_bids: Bids::default(),
            earlier_bids,
        };
        for (&id, auction) in open.iter() {
            if auction.cutoff_ms <= input.time_ms {
                execution.close_auction(id, record_closing(auction, input, parent_time_ms));
                continue;
            }
            execution.add_open_bids(auction.auctioneer, auction.bid_count.into());
            if let Some(summary) = record_cutoff_close(auction, input, validators) {
                execution.change_summary(id, |auction| *auction = summary);
            }
        }
        execution
    }

    /// The times must have passed [`check_auction_times`].
    pub fn announce_auction(
        &mut self,
        id: AuctionId,
        auctioneer: PublicKey,
        open_ms: Timestamp,
        cutoff_ms: Timestamp,
    ) -> TransactionResult {
        let open = &self.auctions.open;
        let own_count = open.values().filter(|other| other.auctioneer == auctioneer).count();
        if !has_room_for_auction(own_count, open.len(), self.rules_version, self.holders) {
            return TransactionResult::LimitExceeded;
        }
        let summary = AuctionSummary::new(id, auctioneer, open_ms, cutoff_ms);
        Arc::make_mut(&mut self.auctions.open).insert(id, summary);
        self.changed_ids.insert(id);
        TransactionResult::Applied
    }

    pub fn execute_bid(
        &mut self,
        transaction_id: TransactionId,
        auction_id: AuctionId,
        key: BidKey,
        version: u32,
    ) -> TransactionResult {
        let time_ms = self.time_ms;
        let result = match self.auctions.get_summary(&auction_id) {
            None => return TransactionResult::UnknownAuction,
            Some(auction) if time_ms >= auction.cutoff_ms => TransactionResult::BidLate,
            Some(auction) if time_ms < auction.open_ms => TransactionResult::BidBeforeOpen,
            Some(auction) => self.store_bid(auction_id, auction.auctioneer, key, version),
        };
        let entry = BlockEntry { id: transaction_id, result };
        self.change_summary(auction_id, |auction| auction.record_event(entry, time_ms));
        result
    }

    /// Returns each changed auction in id order, with `None` if it is no longer retained.
    pub fn list_changes(&self) -> Vec<(AuctionId, Option<&AuctionSummary>)> {
        self.changed_ids.iter().map(|id| (*id, self.auctions.get_summary(id))).collect()
    }

    pub fn into_parts(self) -> (Auctions, Bids) {
        (self.auctions, self.written_bids)
    }

    fn store_bid(
        &mut self,
        auction_id: AuctionId,
        auctioneer: PublicKey,
        key: BidKey,
        version: u32,
    ) -> TransactionResult {
        match self.find_latest(&auction_id, |book| book.versions.find_value(&key)) {
            Some(latest) if version <= latest => return TransactionResult::StaleBidVersion,
            Some(_) => {}
            None => {
                let (bidder, _) = key;
                let find_count = |book: &BidBook| book.bid_counts.find_value(&bidder);
                let bid_count = self.find_latest(&auction_id, find_count).unwrap_or(0);
                if bid_count >= MAX_BIDS_PER_BIDDER || !self.has_room_for_bid(auctioneer) {
                    return TransactionResult::LimitExceeded;
                }
                self.get_written_book(auction_id).bid_counts.set_value(bidder, bid_count + 1);
                self.change_summary(auction_id, |auction| auction.bid_count += 1);
                self.add_open_bids(auctioneer, 1);
            }
        }
        self.get_written_book(auction_id).versions.set_value(key, version);
        TransactionResult::BidInTime
    }

    fn has_room_for_bid(&self, auctioneer: PublicKey) -> bool {
        let own_count = self.auctioneer_bid_counts.get(&auctioneer).copied().unwrap_or(0);
        let limit = SharedLimit { total: MAX_OPEN_BIDS, per_holder: MAX_OPEN_BIDS };
        limit.has_room_for_auctioneer(
            own_count,
            self.open_bid_count,
            self.rules_version,
            self.holders,
        )
    }

    fn add_open_bids(&mut self, auctioneer: PublicKey, bid_count: u64) {
        self.open_bid_count += bid_count;
        *self.auctioneer_bid_counts.entry(auctioneer).or_default() += bid_count;
    }

    fn find_latest(&self, id: &AuctionId, find: impl Fn(&BidBook) -> Option<u32>) -> Option<u32> {
        let layers = std::iter::once(&self.written_bids).chain(self.earlier_bids.iter().copied());
        layers.filter_map(|bids| bids.books.get(id)).find_map(find)
    }

    fn get_written_book(&mut self, id: AuctionId) -> &mut BidBook {
        self.written_bids.books.entry(id).or_default()
    }

    pub fn record_departure(&mut self, departure: Departure) {
        for (&id, auction) in Arc::clone(&self.auctions.open).iter() {
            if let Some(summary) = departure.apply_to(auction) {
                self.change_summary(id, |auction| *auction = summary);
            }
        }
    }

    pub fn record_dropped_bids(&mut self, id: AuctionId, owners: ValidatorMask) {
        if self.auctions.is_open(&id) {
            self.change_summary(id, |summary| add_unconfirmed_validators(summary, owners));
        }
    }

    fn change_summary(&mut self, id: AuctionId, change: impl FnOnce(&mut AuctionSummary)) {
        change(self.auctions.get_summary_mut(&id).expect("the caller found the auction"));
        self.changed_ids.insert(id);
    }

    fn close_auction(&mut self, id: AuctionId, summary: AuctionSummary) {
        Arc::make_mut(&mut self.auctions.open).remove(&id);
        let closed = Arc::make_mut(&mut self.auctions.closed);
        closed.insert(id, summary);
        self.changed_ids.insert(id);
        if closed.len() > RETAINED_CLOSED_AUCTIONS
            && let Some(oldest) = select_evicted_id(closed, self.rules_version)
        {
            closed.remove(&oldest);
            self.changed_ids.insert(oldest);
        }
    }
}

/// Selects the oldest auction of the auctioneer that has the most. Rules version 1 selects the
/// oldest of all.
fn select_evicted_id(
    closed: &BTreeMap<AuctionId, AuctionSummary>,
    rules_version: RulesVersion,
) -> Option<AuctionId> {
    let mut counts = foldhash::HashMap::<PublicKey, usize>::default();
    if rules_version >= RulesVersion::V2 {
        closed.values().for_each(|auction| *counts.entry(auction.auctioneer).or_default() += 1);
    }
    let get_rank =
        |auction: &&AuctionSummary| (Reverse(counts.get(&auction.auctioneer)), auction.cutoff_ms);
    closed.values().min_by_key(get_rank).map(|auction| auction.id)
}

/// Sealed auctions and those without terms each have this limit.
pub(crate) fn has_room_for_auction(
    own_count: usize,
    total_count: usize,
    rules_version: RulesVersion,
    holders: HolderCounts,
) -> bool {
    let limit = SharedLimit {
        total: MAX_OPEN_AUCTIONS as u64,
        per_holder: MAX_OPEN_AUCTIONS_PER_AUCTIONEER as u64,
    };
    limit.has_room_for_auctioneer(own_count as u64, total_count as u64, rules_version, holders)
}

pub(crate) fn find_next_cutoff(
    announced: &Auctions,
    market: &Market,
    after_ms: Timestamp,
) -> Option<Timestamp> {
    announced.find_next_cutoff(after_ms).into_iter().chain(market.find_next_cutoff(after_ms)).min()
}

/// Returns an open auction's cutoff that differs from `cutoff_ms` by too little. Open cutoffs keep
/// their distance, so an equal one rules out any other.
pub(crate) fn find_conflicting_cutoff(
    announced: &Auctions,
    market: &Market,
    cutoff_ms: Timestamp,
) -> Option<Timestamp> {
    find_next_cutoff(announced, market, cutoff_ms.subtract_ms(MIN_CUTOFF_SPACING_MS))
        .filter(|other_ms| (1..MIN_CUTOFF_SPACING_MS).contains(&other_ms.0.abs_diff(cutoff_ms.0)))
}

/// Checks the times of an auction that a block at `time_ms` creates.
pub(crate) fn check_auction_times(
    announced: &Auctions,
    market: &Market,
    time_ms: Timestamp,
    open_ms: Timestamp,
    cutoff_ms: Timestamp,
) -> Result<(), TransactionResult> {
    let notice_ms = cutoff_ms.get_ms_since(time_ms);
    if open_ms >= cutoff_ms || !(MIN_CUTOFF_NOTICE_MS..=MAX_CUTOFF_NOTICE_MS).contains(&notice_ms) {
        return Err(TransactionResult::InvalidAuctionTimes);
    }
    let conflict = find_conflicting_cutoff(announced, market, cutoff_ms);
    conflict.map_or(Ok(()), |_| Err(TransactionResult::CutoffConflict))
}

/// Returns `summary` with its cutoff close recorded, if this block is that of the close.
pub(crate) fn record_cutoff_close(
    summary: &AuctionSummary,
    input: &BlockInput<'_>,
    validators: &ValidatorSet,
) -> Option<AuctionSummary> {
    let close_ms = summary.cutoff_ms.subtract_ms(CUTOFF_GUARD_MS);
    let close = match input.rules_version {
        RulesVersion::V1 if has_cutoff_votes(input, summary.cutoff_ms, validators) => None,
        RulesVersion::V1 => return None,
        _ => Some(input.cutoff_close.filter(|close| close.close_ms == close_ms)?),
    };
    let unconfirmed = close.map(|close| close.unconfirmed_validators).unwrap_or_default()
        | summary.unconfirmed_validators.unwrap_or_default();
    let close_status = close.map(|close| match close.status {
        CloseStatus::Complete if !unconfirmed.is_empty() => CloseStatus::Partial,
        status => status,
    });
    let unconfirmed_validators = Some(unconfirmed).filter(|mask| !mask.is_empty());
    Some(AuctionSummary {
        is_cutoff_close_observed: true,
        close_status,
        unconfirmed_validators,
        overloaded_validators: close
            .map(|close| close.overloaded_validators)
            .filter(|mask| !mask.is_empty()),
        ..*summary
    })
}

/// Returns `summary` as this block closes it.
pub(crate) fn record_closing(
    summary: &AuctionSummary,
    input: &BlockInput<'_>,
    parent_time_ms: Timestamp,
) -> AuctionSummary {
    let is_missed = !summary.is_cutoff_close_observed && input.rules_version >= RulesVersion::V2;
    AuctionSummary {
        closing: Some(AuctionClosing { height: input.height, last_close_ms: parent_time_ms }),
        close_status: if is_missed { Some(CloseStatus::Missed) } else { summary.close_status },
        ..*summary
    }
}

/// Returns whether more than a third of the stake votes, in this block, for the close before
/// `cutoff_ms`. A vote with a close after the block's time contributes no batch, so it is ignored.
fn has_cutoff_votes(
    input: &BlockInput<'_>,
    cutoff_ms: Timestamp,
    validators: &ValidatorSet,
) -> bool {
    let closes = cutoff_ms.subtract_ms(CUTOFF_GUARD_MS)..=input.time_ms;
    if closes.is_empty() {
        return false;
    }
    let votes = input.time_votes.iter_readings().filter(|vote| closes.contains(&vote.close_ms));
    3 * validators.sum_stake(votes.map(|vote| vote.validator)).0 > validators.get_total_stake().0
}
