//! An auction whose awards replace the loans of an earlier one without cash.
//!
//! From the cutoff until the auction finishes, those loans are *locked*: no transaction repays them, and the
//! rounds from the cutoff on postpone their borrower. One auctioneer's auctions settle in order, and wait for
//! its earlier rounds. So clearing reads the principal of the cutoff, less what earlier auctions have replaced.

use dalton_types::{
    AuctionId, AuctionTerms, Direction, LoanStatus, RulesVersion, Timestamp, TransactionResult,
};

use super::closing::ClosedAuction;
use super::credit::ListId;
use super::loans::{AccruedLoan, Payment};
use super::{Market, MarketExecution, Party};

/// A negative rate can leave less owed than the principal.
fn get_replaceable_cents(loan: &AccruedLoan) -> u64 {
    loan.record.principal_cents.min(loan.get_due_cents())
}

impl Market {
    /// With one bidder list, a replacement changes nobody's credit in other auctions.
    pub(super) fn check_refinancing(
        &self,
        auctioneer: Party,
        terms: &AuctionTerms,
    ) -> Result<(), TransactionResult> {
        let Some(id) = terms.refinances else { return Ok(()) };
        let earlier = match (self.get_auction(&id), self.loans.get_terms(id)) {
            (Some(auction), _) => (
                auction.summary.auctioneer,
                auction.terms.clearing.direction,
                ListId::from_terms(auctioneer, &auction.terms),
                auction.has_rules_version_2,
            ),
            (_, Some(loans)) => (
                loans.auctioneer.key,
                loans.direction,
                loans.list,
                self.get_loan_rules(id) >= RulesVersion::V2,
            ),
            (None, None) => return Err(TransactionResult::UnknownAuction),
        };
        let direction = Direction::LowestRateFirst;
        let expected = (auctioneer.key, direction, ListId::from_terms(auctioneer, terms), true);
        (earlier == expected && terms.clearing.direction == direction)
            .then_some(())
            .ok_or(TransactionResult::InvalidRefinancing)
    }

    /// Returns the lender's loans that an auction with `terms` can replace, as of its cutoff.
    fn iter_replaceable_loans(
        &self,
        terms: &AuctionTerms,
        lender: u32,
    ) -> impl Iterator<Item = AccruedLoan> {
        let list_loans =
            move |id| self.loans.iter_bidder_loans(id, lender, terms.clearing.cutoff_ms);
        (terms.refinances.into_iter().flat_map(list_loans)).filter(|loan| {
            loan.record.status == LoanStatus::Active && get_replaceable_cents(loan) > 0
        })
    }

    pub(super) fn sum_replaceable_cents(&self, terms: &AuctionTerms, lender: u32) -> u64 {
        self.iter_replaceable_loans(terms, lender).map(|loan| get_replaceable_cents(&loan)).sum()
    }

    /// Returns whether `lender` is in arrears during a grace period that it can have caused.
    pub(super) fn has_postponed_default(&self, lender: u32) -> bool {
        self.collection.debts.is_in_arrears(lender) && self.grace.has_postponement_period(lender)
    }

    /// Returns whether the auction `id` has given `lender` a loan, or still can.
    pub(super) fn may_have_loan(&self, id: AuctionId, lender: u32) -> bool {
        self.get_auction(&id).is_some_and(|auction| !auction.is_finished())
            || self.loans.iter_bidder_loans(id, lender, Timestamp(0)).next().is_some()
    }

    /// Returns whether a round that the lock does not cover may have loaded the loans to replace, or
    /// a deferred book has yet to record the grace period that replacing them can end.
    pub(super) fn is_refinancing_blocked(&self, closed: &ClosedAuction) -> bool {
        let terms = &self.auctions[&closed.id].terms;
        let (auctioneer, cutoff_ms) = (closed.auctioneer.index, terms.clearing.cutoff_ms);
        let has_deferred_book =
            || self.deferred.books.get_min().is_some_and(|(key, _)| key.0 <= cutoff_ms);
        terms.refinances.is_some()
            && (self.collection.is_in_round_before(auctioneer, cutoff_ms)
                || (self.grace.has_period(auctioneer) && has_deferred_book()))
    }
}

impl MarketExecution<'_> {
    /// Returns whether the loans of the auction `id` are locked at the effective time `time_ms`.
    pub(super) fn are_loans_locked(&self, id: AuctionId, time_ms: Timestamp) -> bool {
        self.pending_index.lock_times_ms.get(&id).is_some_and(|&cutoff_ms| cutoff_ms <= time_ms)
    }

    /// Repays the lender's loans, in order, from `awarded_cents`. Returns the part of the award that is
    /// left to pay in cash, and the number of payments.
    pub(super) fn replace_loans(
        &mut self,
        terms: &AuctionTerms,
        lender: u32,
        awarded_cents: u64,
    ) -> (u64, usize) {
        let (mut cash_cents, mut payment_count) = (awarded_cents, 0);
        for previous in Vec::from_iter(self.market.iter_replaceable_loans(terms, lender)) {
            let cents @ 1.. = cash_cents.min(get_replaceable_cents(&previous)) else { break };
            let mut loan = previous;
            let had_period = self.market.grace.has_period(loan.terms.auctioneer.index);
            // The new loan takes over the credit that this one uses.
            loan.terms.list = None;
            // Principal that negative interest cancels stays until a collection, which frees its credit.
            let is_final = cents == previous.record.principal_cents.max(previous.get_due_cents());
            let payment = Payment { principal_cents: cents, paid_cents: cents, is_final };
            self.apply_payment(&mut loan, payment, terms.clearing.cutoff_ms);
            self.market.collection.debts.update_active_loan(&previous, &loan);
            self.market.end_paid_period(loan.terms.auctioneer.index);
            if had_period
                && !self.market.collection.debts.is_in_arrears(loan.terms.auctioneer.index)
            {
                self.market.correct_credit(&loan, 0, terms.clearing.cutoff_ms);
            }
            (cash_cents, payment_count) = (cash_cents - cents, payment_count + 1);
        }
        (cash_cents, payment_count)
    }
}
