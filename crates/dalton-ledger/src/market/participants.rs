//! Visits the bidders of a book that is no longer open, and fixes their funds and credit.

use std::sync::Arc;

use dalton_types::{Direction, SealedAuction};

use super::book::{Bidder, OpenBook};
use super::closing::Participant;
use super::credit::ListId;
use super::holds::ClaimRequest;
use super::timeline::{Correction, PendingAccounts};
use super::{AuctionKey, MarketExecution};
use crate::balances::Balances;

/// What the bidders of one book have in common.
struct BookVisit {
    key: AuctionKey,
    auction: SealedAuction,
    list: Option<ListId>,
    /// Whether the book of a later auction has been visited.
    is_out_of_order: bool,
}

impl MarketExecution<'_> {
    /// Returns whether earlier events can still change whether a borrower is in arrears at the cutoff,
    /// or its credit, which the loans that it has made also use.
    pub(super) fn is_pending_borrower(&self, account: u32, pending: &mut PendingAccounts) -> bool {
        let debts = &self.market.collection.debts;
        let may_have_due_loan = self.pending_index.last_maturity_ms.is_some()
            || self.may_owe_before(account, pending.time_ms)
            || debts.has_active_loan(account, pending.time_ms.subtract_ms(1))
            || self.market.version_1_loans.has_loan_until(account, pending.time_ms.subtract_ms(1))
            || debts.find_defaulter(account, 0).is_some();
        may_have_due_loan && pending.is_pending(self, account)
    }

    /// Appends the bidders of `book` to the participants. Only releases them if the auction is voided.
    pub(super) fn visit_book(
        &mut self,
        key: AuctionKey,
        book: &OpenBook,
        pending: &mut PendingAccounts,
        balances: &mut Balances<'_>,
    ) {
        self.closed_bidder_count += book.bidders.len();
        let queue_index = self.market.queue.iter().rposition(|closed| closed.id == key.1);
        self.market.usage.release_book(key.1, book, queue_index.is_some());
        let Some(queue_index) = queue_index else { return };
        let auction = *self.market.auctions[&key.1];
        let list = ListId::from_terms(book.auctioneer, &auction.terms);
        let mut later = self.market.queue.range(queue_index + 1..);
        let is_out_of_order = later.any(|closed| !closed.book.participants.is_empty());
        let visit = BookVisit { key, auction, list, is_out_of_order };
        let bidders = book.bidders.iter().filter(|(_, bidder)| bidder.iter_bids().next().is_some());
        let earlier = Arc::clone(&self.market.queue[queue_index].book.participants);
        let added = bidders.map(|(&account, bidder)| {
            self.create_participant(&visit, account, bidder, pending, balances)
        });
        let mut participants = Vec::with_capacity(earlier.len() + book.bidders.len());
        participants.extend(earlier.iter().cloned().chain(added));
        Arc::make_mut(&mut self.market.queue)[queue_index].book.participants = participants.into();
        self.pending_index.add_auction(&self.market, &self.market.queue[queue_index], self.time_ms);
    }

    fn create_participant(
        &mut self,
        visit: &BookVisit,
        account_index: u32,
        bidder: &Arc<Bidder>,
        pending: &mut PendingAccounts,
        balances: &mut Balances<'_>,
    ) -> Participant {
        let &BookVisit { key: key @ (cutoff_ms, _), ref auction, list, is_out_of_order } = visit;
        let is_lender = auction.terms.clearing.direction == Direction::LowestRateFirst;
        let is_pending = match is_lender {
            // Clearing adds what the auction can replace, so no limit is final.
            true if auction
                .terms
                .refinances
                .is_some_and(|id| self.market.may_have_loan(id, account_index)) =>
            {
                true
            }
            true => {
                pending.is_pending(self, account_index)
                    || self.pending_index.deferred.has_bid_before(&self.market, account_index, key)
            }
            false => self.is_pending_borrower(account_index, pending),
        };
        let market = &mut self.market;
        let line = list.map(|list| market.get_line_at_cutoff(list, bidder.key, cutoff_ms));
        let max_credit_cents = line.map_or(u64::MAX, |line| {
            if is_pending { line.limit_cents } else { line.get_unused_cents() }
        });
        let funds = is_lender.then(|| {
            let own_limit = market.member_limits.find_exposure_limit_cents(account_index, auction);
            let max_cents = max_credit_cents.min(own_limit.unwrap_or(u64::MAX));
            let request = ClaimRequest {
                // No sealed value decides the hold, so it reveals nothing about the bids.
                exposure_cents: auction.terms.get_max_awarded_cents().min(max_cents),
                reserved_cents: market.get_reserved_cents(account_index, cutoff_ms.subtract_ms(1)),
                later_cents: market.deferred.sum_later_funds(account_index, cutoff_ms),
                is_provisional: is_pending,
                may_precede_claims: is_out_of_order,
            };
            market.holds.add_claim(account_index, request, balances)
        });
        let is_in_arrears = self.has_arrears_at_cutoff(account_index, cutoff_ms)
            || (is_lender && self.market.has_postponed_default(account_index));
        let market = &mut self.market;
        if is_pending {
            // Repayments free credit only once the principal is within the limit.
            let excess_cents =
                line.map_or(0, |line| line.outstanding_cents.saturating_sub(line.limit_cents));
            let correction = Correction {
                funds_cents: 0,
                credit_cents: -i128::from(excess_cents),
                is_in_arrears,
            };
            market.timeline.limits.add_auction(key).insert(account_index, correction);
        }
        let is_final = auction.has_rules_version_2 && !is_pending;
        let is_ineligible = is_final && is_in_arrears && !is_lender;
        let participant = Participant {
            account_index,
            bidder: Arc::clone(bidder),
            funds,
            credit_ceiling_cents: line
                .map(|line| if is_ineligible { 0 } else { line.get_ceiling_cents() }),
            is_unfunded: false,
        };
        let shortfall =
            market.get_limits(&participant, list).find_shortfall(auction.terms.clearing.lot_cents);
        Participant { is_unfunded: is_final && shortfall.is_some(), ..participant }
    }
}
