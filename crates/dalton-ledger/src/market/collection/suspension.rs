//! Rules version 5: rounds collect no principal that an extended or held auction can still replace.
//!
//! A payment of principal would reduce what the lender can roll over, and a lender with overdue debts would pass
//! the cash on. So until the new cutoff that principal is *suspended*: it stays reserved, and the borrower has a
//! grace period whatever its balance.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{LoanId, LoanStatus, RulesVersion, Timestamp};

use crate::collections::PersistentMap;
use crate::market::MarketExecution;
use crate::market::loans::AccruedLoan;

/// What the current round has suspended.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Suspensions {
    /// The loans that are loaded and not yet paid.
    pub(super) loan_ids: PersistentMap<LoanId, ()>,
    /// By borrower, until its release: the suspended principal that is in arrears.
    pub(super) arrears_cents: PersistentMap<u32, u128>,
}

impl MarketExecution<'_> {
    /// Returns the part of the loan that the round at `time_ms` does not collect, and the number of steps.
    pub(super) fn suspend_principal(
        &mut self,
        loan: &AccruedLoan,
        is_maturing: bool,
        time_ms: Timestamp,
    ) -> (u64, usize) {
        let (borrower, cents) = (loan.get_parties().1.index, loan.get_replaceable_cents());
        if self.rules_version < RulesVersion::V5
            || loan.record.status != LoanStatus::Active
            || cents == 0
            || self.market.has_default(borrower)
            || self.are_loans_locked(loan.id.auction_id, time_ms)
        {
            return (0, 0);
        }
        let market = &mut self.market;
        let step_count = market.grace.count_offer_steps();
        let Some(cutoff_ms) = market.find_extended_refinancing(loan.id.auction_id, time_ms) else {
            return (0, step_count);
        };
        // The period can end later, but what the auction does not replace is collected at its cutoff.
        market.timeline.receipts.add_receipt(borrower, 0, cutoff_ms);
        let suspensions = &mut market.collection.suspensions;
        suspensions.loan_ids.insert(loan.id, ());
        *suspensions.arrears_cents.entry(borrower).or_default() +=
            if is_maturing { 0 } else { cents.into() };
        (cents, step_count)
    }
}
