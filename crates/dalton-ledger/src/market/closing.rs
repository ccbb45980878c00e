//! Applies the cutoff and the outage rule, and voids auctions that cannot be opened.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionId, AuctionPhase, AuctionTerms, BidContent, BlockInput, CUTOFF_GUARD_MS, Direction,
    LedgerEvent, MIN_CUTOFF_SPACING_MS, OutageRule, Timestamp, VoidReason, implement_borsh,
};

use super::book::{Bidder, OpenBook};
use super::credit::ListId;
use super::holds::FundsClaim;
use super::opening_job::OpeningCache;
use super::settlement::Settlement;
use super::{Market, MarketExecution, Party};
use crate::auctions::{Auctions, find_conflicting_cutoff, record_closing, record_cutoff_close};
use crate::balances::Balances;
use crate::collections::CowVec;
use crate::departure::Departure;

/// After this many extensions, another missed cutoff close voids the auction.
pub const MAX_EXTENSION_COUNT: u32 = 64;
/// The opening timeout also needs this many blocks after the closing one. Validators release their
/// shares only when that block commits. After a stall it is followed by the blocks of up to 256
/// retained time votes, which cannot hold the key, and then block time moves forward at once.
pub const MIN_OPENING_TIMEOUT_BLOCKS: u64 = 256 + 64;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct ClosedAuction {
    pub id: AuctionId,
    pub auctioneer: Party,
    pub escrow_cents: u64,
    pub closed_ms: Timestamp,
    pub book: ClosedBook,
    /// How many participants' bids are in `contents`.
    pub opened_count: u32,
    /// The opened bids, participant by participant.
    pub contents: CowVec<Option<BidContent>>,
    /// Set once the auction is cleared.
    pub settlement: Option<Settlement>,
}

/// What the cutoff has fixed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct ClosedBook {
    /// In order of account index.
    pub participants: Arc<[Participant]>,
    #[borsh(skip)]
    pub cache: Arc<OpeningCache>,
}

/// A bidder with a bid in force at the cutoff.
#[derive(Clone)]
pub(super) struct Participant {
    pub account_index: u32,
    pub bidder: Arc<Bidder>,
    /// Set if bidders lend.
    pub funds: Option<FundsClaim>,
    /// Set if there is a bidder list: see [`super::credit::CreditLine::get_ceiling_cents`].
    pub credit_ceiling_cents: Option<u128>,
    /// Whether its funds or credit at the cutoff were below one lot, under rules version 2. None
    /// of its bids can then be valid, so they are not opened and delay no other auction.
    pub is_unfunded: bool,
}

implement_borsh! {
    Participant { account_index, bidder, funds, credit_ceiling_cents | is_unfunded }
}

impl ClosedAuction {
    pub fn find_participant(&self, account: u32) -> Option<&Participant> {
        let participants = &self.book.participants;
        let index = participants.binary_search_by_key(&account, |own| own.account_index).ok()?;
        Some(&participants[index])
    }
}

impl Market {
    /// Returns whether arrears exclude `account`, which borrows if the auction has `direction`.
    fn is_ineligible_borrower(&self, id: AuctionId, account: u32, direction: Direction) -> bool {
        self.collection.debts.is_in_arrears(account)
            && self.get_auction(&id).is_some_and(|auction| {
                auction.has_rules_version_2 && auction.terms.clearing.direction == direction
            })
    }
}

impl MarketExecution<'_> {
    pub fn record_departure(&mut self, departure: Departure) {
        let keys =
            self.market.open_books.keys().take_while(|key| key.0 <= departure.last_cutoff_ms);
        for id in keys.map(|&(_, id)| id).collect::<Vec<_>>() {
            if let Some(summary) = departure.apply_to(&self.market.auctions[&id].summary) {
                Arc::make_mut(&mut self.market.auctions[&id]).summary = summary;
            }
        }
    }

    pub(super) fn apply_cutoffs(
        &mut self,
        announced: &Auctions,
        parent_time_ms: Timestamp,
        input: &BlockInput<'_>,
        balances: &mut Balances<'_>,
    ) {
        let last_cutoff_ms = self.time_ms.add_ms(CUTOFF_GUARD_MS);
        let keys = self.market.open_books.keys().copied();
        let near_keys: Vec<_> = keys.take_while(|key| key.0 <= last_cutoff_ms).collect();
        for (cutoff_ms, id) in near_keys {
            if cutoff_ms > self.time_ms {
                let summary = &self.market.auctions[&id].summary;
                if let Some(summary) = record_cutoff_close(summary, input, &self.context.validators)
                {
                    Arc::make_mut(&mut self.market.auctions[&id]).summary = summary;
                }
                continue;
            }
            let book = self.market.open_books.remove(&(cutoff_ms, id)).expect("the key was listed");
            let is_ineligible = self.market.is_ineligible_borrower(
                id,
                book.auctioneer.index,
                Direction::LowestRateFirst,
            );
            let auction = self.edit_auction(id);
            let closed_summary = record_closing(&auction.summary, input, parent_time_ms);
            let is_observed = auction.summary.is_cutoff_close_observed;
            match if is_observed { OutageRule::Close } else { auction.terms.outage_rule } {
                OutageRule::Close if is_ineligible => {
                    auction.summary = closed_summary;
                    self.market.usage.release_book(&book, false);
                    self.record_voiding(id, VoidReason::AuctioneerInArrears);
                }
                OutageRule::Close => {
                    (auction.summary, auction.phase) = (closed_summary, AuctionPhase::Closed);
                    let auction = Box::new(*auction);
                    self.queue_auction(id, &auction.terms, &book, balances);
                    self.market.usage.release_book(&book, true);
                    self.events.push(LedgerEvent::AuctionClosed { auction });
                }
                OutageRule::Extend { extension_ms }
                    if auction.extension_count < MAX_EXTENSION_COUNT =>
                {
                    self.extend_auction(id, book, extension_ms, announced);
                }
                OutageRule::Void | OutageRule::Extend { .. } => {
                    auction.summary = closed_summary;
                    *balances.get_balance_mut(book.auctioneer.index) += book.escrow_cents;
                    self.market.usage.release_book(&book, false);
                    self.record_voiding(id, VoidReason::MissedCutoffClose);
                }
            }
        }
    }

    pub(super) fn void_timed_out_auctions(&mut self, balances: &mut Balances<'_>) {
        let mut released_count = 0;
        while released_count < self.get_bidder_budget()
            && let Some(index) = self.market.queue.iter().position(|closed| self.is_overdue(closed))
            && let Some(closed) = Arc::make_mut(&mut self.market.queue).remove(index)
        {
            *balances.get_balance_mut(closed.auctioneer.index) += closed.escrow_cents;
            for participant in closed.book.participants.iter() {
                self.market.usage.release_bidder(participant.account_index, &participant.bidder);
                if let Some(claim) = participant.funds {
                    self.market.holds.release_claim(participant.account_index, claim, 0, balances);
                }
            }
            self.market.key_sources.remove(&closed.id);
            released_count += closed.book.participants.len();
            self.record_voiding(closed.id, VoidReason::OpeningTimeout);
        }
    }

    fn is_overdue(&self, closed: &ClosedAuction) -> bool {
        let auction = &self.market.auctions[&closed.id];
        auction.opening_key.is_none()
            && self.time_ms >= closed.closed_ms.add_ms(auction.terms.opening_timeout_ms)
            && auction.summary.closing.is_some_and(|closing| {
                self.height >= closing.height.add_blocks(MIN_OPENING_TIMEOUT_BLOCKS)
            })
    }

    fn record_voiding(&mut self, id: AuctionId, reason: VoidReason) {
        let (height, time_ms) = (self.height, self.time_ms);
        self.finish_auction(id, AuctionPhase::Voided { height, time_ms, reason });
    }

    fn extend_auction(
        &mut self,
        id: AuctionId,
        book: OpenBook,
        extension_ms: u64,
        announced: &Auctions,
    ) {
        let mut cutoff_ms = self.time_ms.add_ms(extension_ms);
        while let Some(other_ms) = find_conflicting_cutoff(announced, &self.market, cutoff_ms) {
            let is_later = other_ms > cutoff_ms;
            cutoff_ms = if is_later { other_ms } else { other_ms.add_ms(MIN_CUTOFF_SPACING_MS) };
        }
        self.market.open_books.insert((cutoff_ms, id), book);
        let auction = self.edit_auction(id);
        let delay_ms = cutoff_ms.get_ms_since(auction.summary.cutoff_ms);
        auction.terms.maturity_ms = auction.terms.maturity_ms.add_ms(delay_ms);
        (auction.summary.cutoff_ms, auction.terms.clearing.cutoff_ms) = (cutoff_ms, cutoff_ms);
        auction.extension_count += 1;
        let auction = Box::new(*auction);
        self.events.push(LedgerEvent::AuctionExtended { auction });
    }

    fn queue_auction(
        &mut self,
        id: AuctionId,
        terms: &AuctionTerms,
        book: &OpenBook,
        balances: &mut Balances<'_>,
    ) {
        let (market, list) = (&mut self.market, ListId::from_terms(book.auctioneer, terms));
        let has_rules_version_2 = market.auctions[&id].has_rules_version_2;
        let create_participant = |(&account_index, bidder): (&u32, &Arc<Bidder>)| {
            bidder.iter_bids().next()?;
            let line = list.map(|list| market.credit_lines.get_line(list, bidder.key));
            let unused_cents = line.map_or(u64::MAX, |line| line.get_unused_cents());
            // Only public values decide the hold, so it reveals nothing about the bids.
            let exposure_cents = terms.get_max_awarded_cents().min(unused_cents);
            let funds = (terms.clearing.direction == Direction::LowestRateFirst).then(|| {
                let reserved_cents = market
                    .get_reserved_cents(account_index, terms.clearing.cutoff_ms.subtract_ms(1));
                market.holds.add_claim(account_index, exposure_cents, reserved_cents, balances)
            });
            let is_ineligible =
                market.is_ineligible_borrower(id, account_index, Direction::HighestRateFirst);
            let credit_ceiling_cents =
                line.map(|line| if is_ineligible { 0 } else { line.get_ceiling_cents() });
            let bidder = Arc::clone(bidder);
            let participant = Participant {
                account_index,
                bidder,
                funds,
                credit_ceiling_cents,
                is_unfunded: false,
            };
            let shortfall =
                market.get_limits(&participant, list).find_shortfall(terms.clearing.lot_cents);
            Some(Participant {
                is_unfunded: has_rules_version_2 && shortfall.is_some(),
                ..participant
            })
        };
        let participants = book.bidders.iter().filter_map(create_participant).collect();
        Arc::make_mut(&mut market.queue).push_back(ClosedAuction {
            id,
            auctioneer: book.auctioneer,
            escrow_cents: book.escrow_cents,
            closed_ms: self.time_ms,
            book: ClosedBook { participants, cache: Arc::default() },
            opened_count: 0,
            contents: CowVec::default(),
            settlement: None,
        });
    }
}
