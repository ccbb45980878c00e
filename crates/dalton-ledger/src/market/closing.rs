//! Applies the cutoff and the outage rule, and voids auctions that cannot be opened.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionId, AuctionPhase, BidContent, BidderLimits, BlockInput, CUTOFF_GUARD_MS, Direction,
    LedgerEvent, OutageRule, RulesVersion, Timestamp, ValidatorMask, VoidReason, implement_borsh,
};

use super::book::{Bidder, OpenBook};
use super::holds::FundsClaim;
use super::opening_job::OpeningCache;
use super::settlement::Settlement;
use super::timeline::{Correction, PendingAccounts};
use super::{AuctionKey, MarketExecution, Party};
use crate::auctions::{Auctions, record_closing, record_cutoff_close};
use crate::balances::Balances;
use crate::collections::CowVec;
use crate::departure::Departure;
use crate::dropped_bids::add_unconfirmed_validators;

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
    /// The slots of [`dalton_auction::decrypt_contents`], participant by participant.
    pub contents: CowVec<Option<BidContent>>,
    pub resolution: Resolution,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Resolution {
    Pending,
    /// The auction is cleared.
    Settling(Settlement),
    /// Under rules version 5, while the bidders exceed a block's budget. The auction can neither
    /// get a key nor be opened or cleared, and its first `released_count` participants are released.
    Voiding {
        reason: VoidReason,
        released_count: u32,
    },
    /// Under rules version 5, while the bidders exceed a block's budget: the limits of the first participants.
    Clearing(CowVec<BidderLimits>),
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
    pub fn is_voiding(&self) -> bool {
        matches!(self.resolution, Resolution::Voiding { .. })
    }

    pub fn find_participant(&self, account: u32) -> Option<&Participant> {
        let participants = &self.book.participants;
        let index = participants.binary_search_by_key(&account, |own| own.account_index).ok()?;
        Some(&participants[index])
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

    pub fn record_dropped_bids(&mut self, id: AuctionId, owners: ValidatorMask) {
        if self.market.auctions.get(&id).is_some_and(|it| it.phase == AuctionPhase::Open) {
            let auction = Arc::make_mut(&mut self.market.auctions[&id]);
            add_unconfirmed_validators(&mut auction.summary, owners);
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
        for keys in near_keys.chunk_by(|first, second| first.0 == second.0) {
            self.apply_cutoff(keys, announced, parent_time_ms, input, balances);
        }
    }

    /// All `keys` have the same cutoff.
    fn apply_cutoff(
        &mut self,
        keys: &[AuctionKey],
        announced: &Auctions,
        parent_time_ms: Timestamp,
        input: &BlockInput<'_>,
        balances: &mut Balances<'_>,
    ) {
        let (mut cache, mut refunds) = (None::<PendingAccounts>, Vec::new());
        for &(cutoff_ms, id) in keys {
            if cutoff_ms > self.time_ms {
                let summary = &self.market.auctions[&id].summary;
                if let Some(summary) = record_cutoff_close(summary, input, &self.context.validators)
                {
                    Arc::make_mut(&mut self.market.auctions[&id]).summary = summary;
                }
                continue;
            }
            let book = self.market.open_books.remove(&(cutoff_ms, id)).expect("the key was listed");
            if let Some((delay_ms, term_ms)) = self.hold_cutoff((cutoff_ms, id)) {
                self.market.extensions.remove(&id);
                self.extend_cutoff(id, book, delay_ms, Some(term_ms), announced);
                continue;
            }
            if let Some(extension) = self.plan_extension(id, parent_time_ms, input) {
                self.extend_auction(id, book, extension, announced);
                continue;
            }
            let pending = cache.get_or_insert_with(|| PendingAccounts::new(self, cutoff_ms));
            let (auction, auctioneer) = (&self.market.auctions[&id], book.auctioneer.index);
            let is_excludable = auction.has_rules_version_2
                && auction.terms.clearing.direction == Direction::LowestRateFirst;
            let is_pending = is_excludable && self.is_pending_borrower(auctioneer, pending);
            let is_in_arrears = self.has_arrears_at_cutoff(auctioneer, cutoff_ms);
            let is_ineligible = is_excludable && is_in_arrears && !is_pending;
            let auction = self.edit_auction(id);
            let closed_summary = record_closing(&auction.summary, input, parent_time_ms);
            let is_observed = auction.summary.is_cutoff_close_observed;
            match if is_observed { OutageRule::Close } else { auction.terms.outage_rule } {
                OutageRule::Close | OutageRule::ExtendThenClose { .. } if is_ineligible => {
                    auction.summary = closed_summary;
                    self.record_voiding(id, VoidReason::AuctioneerInArrears);
                }
                OutageRule::Close | OutageRule::ExtendThenClose { .. } => {
                    (auction.summary, auction.phase) = (closed_summary, AuctionPhase::Closed);
                    let auction = Box::new(*auction);
                    if is_pending {
                        let correction = Correction { is_in_arrears, ..Correction::default() };
                        let corrections = self.market.timeline.limits.add_auction((cutoff_ms, id));
                        corrections.insert(auctioneer, correction);
                    }
                    self.queue_auction(id, &book);
                    self.events.push(LedgerEvent::AuctionClosed { auction });
                }
                OutageRule::Void | OutageRule::Extend { .. } => {
                    self.edit_auction(id).summary = closed_summary;
                    if self.has_timeline() {
                        refunds.push((auctioneer, book.escrow_cents, cutoff_ms));
                    } else {
                        self.credit_account(auctioneer, book.escrow_cents, cutoff_ms, balances);
                    }
                    self.record_voiding(id, VoidReason::MissedCutoffClose);
                }
            }
            self.market.extensions.remove(&id);
            self.visit_or_defer_book((cutoff_ms, id), book, pending, balances);
        }
        // An escrow returns at the cutoff, so it must not fund the bids of these books.
        for (auctioneer, escrow_cents, cutoff_ms) in refunds {
            self.credit_account(auctioneer, escrow_cents, cutoff_ms, balances);
        }
    }

    pub(super) fn void_timed_out_auctions(&mut self, balances: &mut Balances<'_>) {
        let mut released_count = 0;
        while released_count < self.get_bidder_budget()
            && let Some(index) = self.market.queue.iter().position(|closed| self.is_overdue(closed))
        {
            released_count += self.void_queued_auction(index, VoidReason::OpeningTimeout, balances);
        }
    }

    /// Returns the number of bidders that it releases. Under rules version 5 it leaves a book beyond
    /// the budget to [`Self::continue_voiding`], so that no small book waits for a large one.
    pub(super) fn void_queued_auction(
        &mut self,
        queue_index: usize,
        reason: VoidReason,
        balances: &mut Balances<'_>,
    ) -> usize {
        let closed = &mut Arc::make_mut(&mut self.market.queue)[queue_index];
        if closed.is_voiding() {
            return 0;
        }
        closed.resolution = Resolution::Voiding { reason, released_count: 0 };
        let bidder_count = closed.book.participants.len();
        self.market.key_sources.remove(&closed.id);
        self.market.deferred_keys.remove(&closed.id);
        if self.rules_version >= RulesVersion::V5 && bidder_count > self.get_voiding_budget() {
            return 0;
        }
        self.release_bidders(queue_index, bidder_count, balances);
        bidder_count
    }

    fn get_voiding_budget(&self) -> usize {
        self.get_bidder_budget().saturating_sub(self.voided_bidder_count)
    }

    /// Spends the rest of the budget in queue order. Returns whether any auction has finished.
    pub(super) fn continue_voiding(&mut self, balances: &mut Balances<'_>) -> bool {
        let queued_count = self.market.queue.len();
        while self.get_voiding_budget() > 0
            && let Some(index) = self.market.queue.iter().position(ClosedAuction::is_voiding)
        {
            self.release_bidders(index, self.get_voiding_budget(), balances);
        }
        self.market.queue.len() < queued_count
    }

    /// Releases up to `max_count` further bidders, and finishes the auction with the last one.
    fn release_bidders(
        &mut self,
        queue_index: usize,
        max_count: usize,
        balances: &mut Balances<'_>,
    ) {
        let closed = Arc::make_mut(&mut self.market.queue).remove(queue_index);
        let mut closed = closed.expect("the caller found the auction");
        let Resolution::Voiding { reason, released_count } = closed.resolution else {
            unreachable!("the caller found a voided auction")
        };
        let remaining = closed.get_unsettled_participants();
        let (released, remaining) = remaining.split_at(max_count.min(remaining.len()));
        if remaining.is_empty() {
            let cutoff_ms = self.market.auctions[&closed.id].summary.cutoff_ms;
            self.credit_account(closed.auctioneer.index, closed.escrow_cents, cutoff_ms, balances);
        }
        for participant in released {
            let account = participant.account_index;
            self.market.usage.release_bidder(closed.id, account, &participant.bidder);
            if let Some(claim) = participant.funds {
                self.market.holds.release_claim(account, claim, 0, balances);
            }
        }
        self.voided_bidder_count += released.len();
        if remaining.is_empty() {
            return self.record_voiding(closed.id, reason);
        }
        let released_count = released_count + released.len() as u32;
        closed.resolution = Resolution::Voiding { reason, released_count };
        Arc::make_mut(&mut self.market.queue).insert(queue_index, closed);
    }

    fn is_overdue(&self, closed: &ClosedAuction) -> bool {
        let auction = &self.market.auctions[&closed.id];
        auction.opening_key.is_none()
            && !closed.is_voiding()
            && !self.market.deferred_keys.contains_key(&closed.id)
            && self.time_ms >= closed.closed_ms.add_ms(auction.terms.opening_timeout_ms)
            && auction
                .summary
                .closing
                .is_some_and(|closing| self.height >= self.get_opening_deadline(closing.height))
    }

    pub(super) fn record_voiding(&mut self, id: AuctionId, reason: VoidReason) {
        let (height, time_ms) = (self.height, self.time_ms);
        self.finish_auction(id, AuctionPhase::Voided { height, time_ms, reason });
    }

    /// The auction has no participants until its book is visited.
    fn queue_auction(&mut self, id: AuctionId, book: &OpenBook) {
        let closed = ClosedAuction {
            id,
            auctioneer: book.auctioneer,
            escrow_cents: book.escrow_cents,
            closed_ms: self.time_ms,
            book: ClosedBook { participants: Arc::default(), cache: Arc::default() },
            opened_count: 0,
            contents: CowVec::default(),
            resolution: Resolution::Pending,
        };
        self.pending_index.add_auction(&self.market, &closed, self.time_ms);
        Arc::make_mut(&mut self.market.queue).push_back(closed);
    }
}
