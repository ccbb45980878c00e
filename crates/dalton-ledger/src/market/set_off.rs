//! Rules version 5: a refinancing whose cutoff has moved can count what rounds have collected from a
//! lender since the original cutoff.
//!
//! Those rounds pass a short borrower's cash on to its lender's own lenders, so the bid that renews the
//! principal lacks that amount. Keeping the cash back would take it from accounts that chose no roll-over.
//! Instead the part of the award that the lender cannot fund is *set off* against the auctioneer's debts to it.
//!
//! The auctioneer gets no cash for that part, so the auction uses it only to raise more than it otherwise would.

use std::sync::Arc;

use dalton_auction::{Clearing, FinalBid, clear_bids};
use dalton_types::{AuctionId, AuctionTerms, BidderLimits, LoanId, LoanStatus, Timestamp};

use super::closing::ClosedAuction;
use super::loans::AccruedLoan;
use super::{Market, MarketExecution};
use crate::collections::PersistentMap;

/// Scanning this many moved cutoffs costs one step of collection.
const CUTOFFS_PER_STEP: usize = 64;

/// By unfinished refinancing and lender, the cents that rounds have collected between the original and
/// the current cutoff. Once the auction is cleared, only the amounts that its limits include.
pub(crate) type SetOffLimits = PersistentMap<AuctionId, PersistentMap<u32, u64>>;

impl Market {
    /// Records that the round at `time_ms` collects `cents` from `account`. Returns the number of steps.
    pub(super) fn record_collection(
        &mut self,
        account: u32,
        cents: u128,
        time_ms: Timestamp,
    ) -> usize {
        if cents == 0 {
            return 0;
        }
        for (&id, &original_ms) in self.original_cutoffs.clone().iter() {
            let terms = &self.auctions[&id].terms;
            if (original_ms..terms.clearing.cutoff_ms).contains(&time_ms)
                && terms.refinances.is_some_and(|id| self.may_have_loan(id, account))
            {
                let limit_cents =
                    self.set_off_limits.entry(id).or_default().entry(account).or_default();
                *limit_cents = (u128::from(*limit_cents) + cents).try_into().unwrap_or(u64::MAX);
            }
        }
        self.original_cutoffs.len() / CUTOFFS_PER_STEP
    }

    /// Returns the lender's loans that an auction with `terms` refinances and that are in a grace period.
    fn iter_overdue_loans(
        &self,
        terms: &AuctionTerms,
        lender: u32,
    ) -> impl Iterator<Item = AccruedLoan> {
        self.iter_refinanced_loans(terms, lender).filter(|loan| {
            loan.record.status == LoanStatus::Active
                && !self.collection.debts.is_awaiting_maturity(loan)
                && loan.get_due_cents() > 0
        })
    }

    /// Clears `bids` with `limits`. If that leaves part of the offering unawarded, clears them again with
    /// the set-off limits added, and returns that result if its awards less their set-offs are greater.
    pub(super) fn clear_with_set_offs(
        &mut self,
        closed: &ClosedAuction,
        terms: &AuctionTerms,
        bids: &[FinalBid],
        limits: Arc<[BidderLimits]>,
    ) -> (Clearing, Arc<[BidderLimits]>) {
        let clearing = clear_bids(terms, bids, &limits);
        let awarded_cents = clearing.result.total_awarded_cents;
        let collected_cents = self.set_off_limits.remove(&closed.id);
        let Some(collected_cents) =
            collected_cents.filter(|_| awarded_cents < terms.clearing.offering_cents)
        else {
            return (clearing, limits);
        };
        let (mut raised_limits, mut added_cents) = (limits.to_vec(), PersistentMap::default());
        for (participant, own_limits) in closed.book.participants.iter().zip(&mut raised_limits) {
            let account = participant.account_index;
            if let (Some(&cents), Some(funds_cents)) =
                (collected_cents.get(&account), &mut own_limits.funds_cents)
                && self.can_replace_loans(closed.id, account)
                && self.iter_overdue_loans(terms, account).next().is_some()
            {
                let cents = cents.min(u64::MAX - *funds_cents);
                *funds_cents += cents;
                added_cents.insert(account, cents);
            }
        }
        let raised = clear_bids(terms, bids, &raised_limits);
        let mut awards_cents = vec![0; limits.len()];
        for (bid, award) in bids.iter().zip(&raised.awards) {
            awards_cents[bid.bidder_index as usize] += award.map_or(0, |award| award.amount_cents);
        }
        let funded_cents = (awards_cents.into_iter().zip(limits.iter()))
            .map(|(cents, limits)| cents.min(limits.funds_cents.unwrap_or(u64::MAX)));
        if funded_cents.sum::<u64>() <= awarded_cents {
            return (clearing, limits);
        }
        self.set_off_limits.insert(closed.id, added_cents);
        (raised, raised_limits.into())
    }

    /// Returns the part of `awarded_cents` that `lender` cannot fund in the cleared auction `id`.
    pub(super) fn get_set_off_cents(
        &self,
        id: AuctionId,
        lender: u32,
        limits: BidderLimits,
        awarded_cents: u64,
    ) -> u64 {
        let added_cents = self.set_off_limits.get(&id).and_then(|limits| limits.get(&lender));
        added_cents.zip(limits.funds_cents).map_or(0, |(&added_cents, funds_cents)| {
            awarded_cents.saturating_sub(funds_cents.saturating_sub(added_cents))
        })
    }
}

impl MarketExecution<'_> {
    /// Pays up to `cents` of the interest of the lender's overdue loans, whose principal is replaced.
    /// Returns the rest of `cents`, and the number of payments.
    pub(super) fn set_off_interest(
        &mut self,
        terms: &AuctionTerms,
        lender: u32,
        mut cents: u64,
    ) -> (u64, usize) {
        let mut payment_count = 0;
        let loans = self.market.iter_overdue_loans(terms, lender).take_while(|_| cents > 0);
        for loan in Vec::from_iter(loans) {
            let paid_cents @ 1.. = cents.min(loan.get_due_cents()) else { break };
            let payment = loan.split_payment(paid_cents);
            if !payment.is_final {
                let interest_cents = paid_cents - payment.principal_cents;
                self.market.collection.debts.record_arrears(&loan, interest_cents);
            }
            self.pay_from_award(loan, payment, terms.clearing.cutoff_ms);
            (cents, payment_count) = (cents - paid_cents, payment_count + 1);
        }
        (cents, payment_count)
    }

    /// Repays `cents` of the principal of the new loans from `first` on, which have at least that much.
    /// Returns the number of payments.
    pub(super) fn set_off_principal(
        &mut self,
        first: LoanId,
        mut cents: u64,
        cutoff_ms: Timestamp,
    ) -> usize {
        let mut id = first;
        while cents > 0 {
            let loan = self.market.loans.find_loan(id, Timestamp(0));
            let loan = loan.expect("a set-off is at most the award");
            let payment = loan.split_payment(cents.min(loan.get_due_cents()));
            self.pay_from_award(loan, payment, cutoff_ms);
            (cents, id.index) = (cents - payment.paid_cents, id.index + 1);
        }
        (id.index - first.index) as usize
    }
}
