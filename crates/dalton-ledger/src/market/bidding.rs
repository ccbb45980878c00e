//! Creates auctions, and records bids and withdrawals.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_sealing::{SEALED_BID_BYTES, SealedBid};
use dalton_types::{
    AuctionId, AuctionPhase, AuctionSummary, AuctionTerms, BlockEntry, Direction, LedgerEvent,
    OpenBid, PublicKey, RulesVersion, SealedAuction, SealingState, TermsError, TransactionId,
    TransactionResult,
};

use super::credit::ListId;
use super::{MAX_LOANS, MAX_LOANS_PER_AUCTIONEER, Market, MarketExecution, Party};
use crate::auctions::{
    Auctions, MAX_OPEN_AUCTIONS, MAX_OPEN_AUCTIONS_PER_AUCTIONEER, check_auction_times,
};
use crate::collections::PersistentMap;

/// The limit on distinct bids in all unfinished sealed auctions together.
pub const MAX_SEALED_BIDS: u32 = 1 << 20;
pub const MAX_BIDDERS_PER_AUCTION: usize = 1 << 15;
/// How many `bid_id` values a bidder may use beyond `max_bids_per_bidder`.
pub const SPARE_BID_IDS: u32 = 16;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct OpenBook {
    pub auctioneer: Party,
    /// The most that the auction can award, if the auctioneer lends.
    pub escrow_cents: u64,
    /// By account index.
    pub bidders: PersistentMap<u32, Arc<Bidder>>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Bidder {
    pub key: PublicKey,
    /// The latest version of each bid, in ledger order.
    versions: Vec<BidVersion>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct BidVersion {
    bid_id: u32,
    version: u32,
    /// The index in the auction's event list.
    position: u64,
    /// `None` for a withdrawal. A payload of the wrong length cannot open, and is stored as empty.
    payload: Option<Arc<[u8]>>,
}

impl Bidder {
    /// Returns the position and content of each bid in force, in ledger order.
    pub fn iter_bids(&self) -> impl Iterator<Item = (u64, SealedBid<'_>)> {
        self.versions.iter().filter_map(|&BidVersion { bid_id, version, position, ref payload }| {
            Some((position, SealedBid { bid_id, version, payload: payload.as_deref()? }))
        })
    }
}

impl Market {
    /// Returns the bids of the account with `bidder_index`, in ledger order, if the auction is open.
    pub fn list_open_bids(&self, id: AuctionId, bidder_index: u32) -> Option<Vec<OpenBid>> {
        let book = self.open_books.get(&(self.get_auction(&id)?.summary.cutoff_ms, id))?;
        let create_bid = |&BidVersion { bid_id, version, ref payload, .. }: &BidVersion| OpenBid {
            bid_id,
            version,
            is_withdrawn: payload.is_none(),
        };
        Some(book.bidders.get(&bidder_index)?.versions.iter().map(create_bid).collect())
    }
}

/// A bid, or without a payload a withdrawal.
pub(crate) struct BidRequest<'a> {
    pub auction_id: AuctionId,
    pub bid_id: u32,
    pub version: u32,
    pub payload: Option<&'a [u8]>,
}

impl MarketExecution<'_> {
    /// `withdraw_funds` takes an amount from the auctioneer's balance, if the balance covers it.
    pub fn create_auction(
        &mut self,
        id: AuctionId,
        auctioneer: Party,
        terms: &AuctionTerms,
        sealing: &SealingState,
        announced: &Auctions,
        withdraw_funds: impl FnOnce(u64) -> bool,
    ) -> Result<(), TransactionResult> {
        let terms = &terms.resolve_defaults(self.rules_version).map_err(TermsError::to_result)?;
        let (open_ms, cutoff_ms) = (terms.clearing.open_ms, terms.clearing.cutoff_ms);
        let market = &self.market;
        check_auction_times(announced, market, self.time_ms, open_ms, cutoff_ms)?;
        if ListId::from_terms(auctioneer, terms).is_some_and(|id| !market.credit_lines.has_list(id))
        {
            return Err(TransactionResult::UnknownBidderList);
        }
        let open_auctioneers = market.open_books.values().map(|book| book.auctioneer);
        let auctioneers =
            open_auctioneers.chain(market.queue.iter().map(|closed| closed.auctioneer));
        if market.open_books.len() + market.queue.len() >= MAX_OPEN_AUCTIONS
            || auctioneers.filter(|other| other.index == auctioneer.index).count()
                >= MAX_OPEN_AUCTIONS_PER_AUCTIONEER
        {
            return Err(TransactionResult::LimitExceeded);
        }
        let sealing_key = sealing
            .get_current_key(self.context)
            .ok_or(TransactionResult::SealingKeyUnavailable)?;
        let escrow_cents = match terms.clearing.direction {
            Direction::LowestRateFirst => 0,
            Direction::HighestRateFirst => terms.get_max_awarded_cents(),
        };
        if !withdraw_funds(escrow_cents) {
            return Err(TransactionResult::InsufficientFunds);
        }
        let auction = SealedAuction {
            summary: AuctionSummary::new(id, auctioneer.key, open_ms, cutoff_ms),
            terms: *terms,
            sealing_key,
            opening_key: None,
            has_rules_version_2: self.rules_version >= RulesVersion::V2,
            phase: AuctionPhase::Open,
            extension_count: 0,
            last_activity_height: self.height,
        };
        let book = OpenBook { auctioneer, escrow_cents, bidders: PersistentMap::default() };
        self.market.auctions.insert(id, Arc::new(auction));
        self.market.open_books.insert((cutoff_ms, id), book);
        self.activities.insert(id, (None, 0));
        self.events.push(LedgerEvent::AuctionCreated { auction: Box::new(auction) });
        Ok(())
    }

    /// Returns `None` if the request names no sealed auction.
    pub fn execute_bid(
        &mut self,
        transaction_id: TransactionId,
        bidder: Party,
        request: &BidRequest<'_>,
    ) -> Option<TransactionResult> {
        let (id, time_ms) = (request.auction_id, self.time_ms);
        let auction = self.market.get_auction(&id)?;
        let (result, is_new) = match auction.phase {
            _ if auction.is_finished() => return Some(TransactionResult::BidLate),
            AuctionPhase::Open if time_ms < auction.summary.open_ms => {
                (TransactionResult::BidBeforeOpen, false)
            }
            AuctionPhase::Open => match (self.store_version(bidder, request), request.payload) {
                (Ok(is_new), Some(_)) => (TransactionResult::BidInTime, is_new),
                (Ok(is_new), None) => (TransactionResult::WithdrawalApplied, is_new),
                (Err(result), _) => (result, false),
            },
            _ => (TransactionResult::BidLate, false),
        };
        let summary = &mut self.edit_auction(id).summary;
        summary.record_event(BlockEntry { id: transaction_id, result }, time_ms);
        summary.bid_count += u32::from(is_new);
        self.market.bid_count += u32::from(is_new);
        self.activities.entry(id).and_modify(|(_, new_event_count)| *new_event_count += 1);
        Some(result)
    }

    /// Returns whether the bidder uses the `bid_id` for the first time.
    fn store_version(
        &mut self,
        bidder: Party,
        request: &BidRequest<'_>,
    ) -> Result<bool, TransactionResult> {
        let BidRequest { auction_id, bid_id, version, payload } = *request;
        let market = &mut self.market;
        let SealedAuction { summary, terms, .. } = &*market.auctions[&auction_id];
        let book = market.open_books.get_mut(&(summary.cutoff_ms, auction_id));
        let book = book.expect("an open auction has a book");
        let versions = book.bidders.get(&bidder.index).map_or(&[][..], |own| &own.versions);
        let latest = versions.iter().find(|latest| latest.bid_id == bid_id);
        let is_eligible = bidder.index != book.auctioneer.index
            && ListId::from_terms(book.auctioneer, terms)
                .is_none_or(|list| market.credit_lines.get_line(list, bidder.key).limit_cents > 0);
        // A bidder that has lost its eligibility may still withdraw.
        if !is_eligible && (payload.is_some() || latest.is_none()) {
            return Err(TransactionResult::BidderNotEligible);
        }
        if latest.is_some_and(|latest| version <= latest.version) {
            return Err(TransactionResult::StaleBidVersion);
        }
        // Each bid reserves room for a loan, so that settlement never meets that limit.
        let is_new = latest.is_none();
        if is_new
            && (versions.len() as u32 >= terms.clearing.max_bids_per_bidder + SPARE_BID_IDS
                || (versions.is_empty() && book.bidders.len() >= MAX_BIDDERS_PER_AUCTION)
                || market.bid_count >= MAX_SEALED_BIDS
                || market.bid_count + market.loans.get_count() >= MAX_LOANS
                || market.slot_counts.get(&summary.auctioneer) == Some(&MAX_LOANS_PER_AUCTIONEER))
        {
            return Err(TransactionResult::LimitExceeded);
        }
        if is_new {
            *market.slot_counts.entry(summary.auctioneer).or_default() += 1;
        }
        let create_bidder = || Arc::new(Bidder { key: bidder.key, versions: Vec::new() });
        let own = Arc::make_mut(book.bidders.entry(bidder.index).or_insert_with(create_bidder));
        let payload = payload.map(|bytes| {
            if bytes.len() == SEALED_BID_BYTES { bytes.into() } else { Arc::default() }
        });
        own.versions.retain(|replaced| replaced.bid_id != bid_id);
        own.versions.push(BidVersion { bid_id, version, position: summary.event_count, payload });
        Ok(is_new)
    }
}
