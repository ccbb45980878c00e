//! Creates auctions, and records bids and withdrawals.

use std::sync::Arc;

use dalton_sealing::{SEALED_BID_BYTES, SealedBid, exceeds_key_limit};
use dalton_types::{
    AuctionId, AuctionPhase, AuctionSummary, AuctionTerms, BlockEntry, LedgerEvent, RulesVersion,
    SealedAuction, SealingKey, TermsError, TransactionId, TransactionResult,
};

use super::book::{BidHistory, BidVersion, Bidder, OpenBook};
use super::credit::ListId;
use super::{Market, MarketExecution, Party};
use crate::auctions::{Auctions, check_auction_times, has_room_for_auction};
use crate::collections::PersistentMap;
use crate::shared_limit::SharedLimit;

/// How many `bid_id` values a bidder may use beyond `max_bids_per_bidder`.
pub const SPARE_BID_IDS: u32 = 16;
/// A bidder's limit on accepted events in one auction, for each `bid_id` that it may use.
pub const EVENTS_PER_BID_ID: u32 = 64;
/// The shared limit on an auction's events, for bidders with neither a credit limit nor the funds
/// for one lot. It keeps the audit file within its limit even if each event has its own block.
pub const MAX_UNBACKED_EVENTS: u64 = 1 << 16;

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
        sealing_key: Option<SealingKey>,
        announced: &Auctions,
        withdraw_funds: impl FnOnce(u64) -> bool,
    ) -> Result<(), TransactionResult> {
        // This comes first, because the times of a repeated creation may have become invalid.
        if let Some(reference) = terms.reference {
            self.market.references.check_unused(auctioneer.index, reference)?;
        }
        let terms = &terms.resolve_defaults(self.rules_version).map_err(TermsError::to_result)?;
        let (open_ms, cutoff_ms) = (terms.clearing.open_ms, terms.clearing.cutoff_ms);
        let market = &self.market;
        check_auction_times(announced, market, self.time_ms, open_ms, cutoff_ms)?;
        if ListId::from_terms(auctioneer, terms).is_some_and(|id| !market.credit_lines.has_list(id))
        {
            return Err(TransactionResult::UnknownBidderList);
        }
        market.check_refinancing(auctioneer, terms)?;
        let open_auctioneers = market.open_books.values().map(|book| book.auctioneer);
        let auctioneers =
            open_auctioneers.chain(market.queue.iter().map(|closed| closed.auctioneer));
        let own_count = auctioneers.filter(|other| other.index == auctioneer.index).count();
        let total_count = market.open_books.len() + market.queue.len();
        if !has_room_for_auction(own_count, total_count, self.rules_version, self.holders) {
            return Err(TransactionResult::LimitExceeded);
        }
        let sealing_key = sealing_key.ok_or(TransactionResult::SealingKeyUnavailable)?;
        let escrow_cents = terms.get_escrow_cents();
        if !withdraw_funds(escrow_cents) {
            return Err(TransactionResult::InsufficientFunds);
        }
        if let Some(reference) = terms.reference {
            self.market.references.add_reference(auctioneer.index, reference);
        }
        let auction = SealedAuction {
            summary: AuctionSummary::new(id, auctioneer.key, open_ms, cutoff_ms),
            terms: *terms,
            sealing_key,
            opening_key: None,
            has_rules_version_2: self.rules_version >= RulesVersion::V2,
            has_rules_version_6: self.rules_version >= RulesVersion::V6,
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
        balance_cents: u64,
        request: &BidRequest<'_>,
    ) -> Option<TransactionResult> {
        let (id, time_ms) = (request.auction_id, self.time_ms);
        let auction = self.market.get_auction(&id)?;
        let checked = match auction.phase {
            _ if auction.is_finished() => return Some(TransactionResult::BidLate),
            AuctionPhase::Open if time_ms < auction.summary.open_ms => {
                Err(TransactionResult::BidBeforeOpen)
            }
            AuctionPhase::Open => self.check_request(auction, bidder, balance_cents, request),
            _ => Err(TransactionResult::BidLate),
        };
        let result = match checked {
            Ok(version) => self.store_version(id, bidder, version),
            Err(refusal) if auction.records_refusals() => refusal,
            Err(refusal) => return Some(refusal),
        };
        self.record_bid_event(id, BlockEntry { id: transaction_id, result });
        Some(result)
    }

    pub(super) fn record_bid_event(&mut self, id: AuctionId, entry: BlockEntry) {
        let time_ms = self.time_ms;
        self.edit_auction(id).summary.record_event(entry, time_ms);
        self.activities.entry(id).and_modify(|(_, new_event_count)| *new_event_count += 1);
    }

    /// Returns the version that an open auction would store for `request`.
    fn check_request(
        &self,
        auction: &SealedAuction,
        bidder: Party,
        balance_cents: u64,
        request: &BidRequest<'_>,
    ) -> Result<BidVersion, TransactionResult> {
        let BidRequest { auction_id, bid_id, version, payload } = *request;
        let (market, SealedAuction { summary, terms, .. }) = (&self.market, auction);
        let book = &market.open_books[&(summary.cutoff_ms, auction_id)];
        let own = book.bidders.get(&bidder.index);
        let versions = own.map_or(&[][..], |own| &own.versions);
        let latest = versions.iter().find(|latest| latest.get_bid_id() == Some(bid_id));
        let ladder_version = own.map(Arc::as_ref).and_then(Bidder::find_ladder_rank).map(|it| it.0);
        // A bidder that has lost its eligibility may still withdraw.
        if !market.is_eligible(book, terms, bidder) && (payload.is_some() || latest.is_none()) {
            return Err(TransactionResult::BidderNotEligible);
        }
        if Some(version) <= latest.map(|latest| latest.version).max(ladder_version) {
            return Err(TransactionResult::StaleBidVersion);
        }
        let has_room = match auction.has_rules_version_2 {
            true => self.is_within_limits(auction, bidder.index, balance_cents, versions, request),
            false => {
                latest.is_some() || market.has_room_for_version_1_bid(auction, book, bidder.index)
            }
        };
        let id_count = versions.len() - usize::from(ladder_version.is_some());
        if !has_room || (latest.is_none() && id_count as u32 >= get_max_bid_ids(terms)) {
            return Err(TransactionResult::LimitExceeded);
        }
        if let Some((payload, own)) = payload.zip(own)
            && self.rules_version >= RulesVersion::V4
        {
            let bid_id = Some(bid_id);
            let others = own.iter_bids().map(|(_, bid)| bid).filter(|bid| bid.bid_id != bid_id);
            if exceeds_key_limit(SealedBid { bid_id, version, payload }, others) {
                return Err(TransactionResult::LimitExceeded);
            }
        }
        let earlier = latest.and_then(|latest| latest.history).unwrap_or_default();
        let history = auction.has_rules_version_2.then_some(BidHistory {
            event_count: earlier.event_count + 1,
            has_bid: earlier.has_bid || payload.is_some(),
        });
        let payload = payload.map(|bytes| {
            if bytes.len() == SEALED_BID_BYTES { bytes.into() } else { Arc::default() }
        });
        let position = summary.event_count;
        Ok(BidVersion { bid_id, version, position, payload, history, ladder: None })
    }

    /// Applies the limits of rules version 2. `versions` are those of `account` in the auction.
    fn is_within_limits(
        &self,
        auction: &SealedAuction,
        account: u32,
        balance_cents: u64,
        versions: &[BidVersion],
        request: &BidRequest<'_>,
    ) -> bool {
        let market = &self.market;
        let latest = versions.iter().find(|latest| latest.get_bid_id() == Some(request.bid_id));
        // A bid in force can always be withdrawn.
        if request.payload.is_none() && latest.is_some_and(|latest| latest.payload.is_some()) {
            return true;
        }
        let is_backed = market.is_backed(&auction.terms, account, balance_cents);
        self.has_room_for_event(auction, is_backed, versions)
            && match request.payload {
                Some(payload) if payload.len() > SEALED_BID_BYTES => false,
                Some(_) if latest.is_none_or(BidVersion::is_early_withdrawal) => {
                    market.has_room_for_bids(auction, account, 1, is_backed, self.holders)
                }
                None if latest.is_none() => {
                    market.usage.has_room_for_early_withdrawal(account, self.holders)
                }
                _ => true,
            }
    }

    /// `versions` are those of the bidder in the auction.
    pub(super) fn has_room_for_event(
        &self,
        auction: &SealedAuction,
        is_backed: bool,
        versions: &[BidVersion],
    ) -> bool {
        let event_limit = SharedLimit {
            total: if is_backed { u64::MAX } else { MAX_UNBACKED_EVENTS },
            per_holder: (EVENTS_PER_BID_ID * get_max_bid_ids(&auction.terms)).into(),
        };
        let histories = versions.iter().filter_map(|version| version.history);
        let own_count = histories.map(|history| u64::from(history.event_count)).sum();
        event_limit.has_room(own_count, auction.summary.event_count, self.holders.account_count)
    }

    fn store_version(
        &mut self,
        id: AuctionId,
        bidder: Party,
        version: BidVersion,
    ) -> TransactionResult {
        let result = match version.payload {
            Some(_) => TransactionResult::BidInTime,
            None if version.is_early_withdrawal() => TransactionResult::WithdrawalBeforeBid,
            None => TransactionResult::WithdrawalApplied,
        };
        let bid_id = version.get_bid_id();
        self.market.replace_versions(id, bidder, |it| it.get_bid_id() == bid_id, |_, _| version);
        result
    }
}

impl Market {
    pub(super) fn is_eligible(&self, book: &OpenBook, terms: &AuctionTerms, bidder: Party) -> bool {
        bidder.index != book.auctioneer.index
            && ListId::from_terms(book.auctioneer, terms)
                .is_none_or(|list| self.credit_lines.get_line(list, bidder.key).limit_cents > 0)
    }

    /// Returns whether the account has a credit limit, or the funds for one lot.
    pub(super) fn is_backed(&self, terms: &AuctionTerms, account: u32, balance_cents: u64) -> bool {
        terms.bidder_list.is_some()
            || balance_cents + self.holds.get_held_cents(account) >= terms.clearing.lot_cents
            || self.sum_replaceable_cents(terms, account) >= terms.clearing.lot_cents
    }
}

fn get_max_bid_ids(terms: &AuctionTerms) -> u32 {
    terms.clearing.max_bids_per_bidder + SPARE_BID_IDS
}
