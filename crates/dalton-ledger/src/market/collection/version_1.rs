//! Collects the loans of rules version 1: one by one, and each in full or not at all.
//!
//! Under rules version 3 each such loan is an event of the [timeline](crate::market::timeline). At
//! its maturity it follows the fixing of that cutoff's limits and the loans with a lower id, and
//! precedes that cutoff's payments and the round. Its parties are pending until it is decided, and no
//! other account waits for it.

use dalton_types::{LoanId, LoanStatus, MAX_OPENING_TIMEOUT_MS, RulesVersion, Timestamp};

use super::MAX_SUMMED_DEBTS;
use super::debts::{Debts, FIRST_LOAN_ID};
use crate::balances::Balances;
use crate::collections::PersistentMap;
use crate::market::loans::AccruedLoan;
use crate::market::timeline::PendingAccounts;
use crate::market::{Market, MarketExecution};

/// How long after maturity a collection may wait for funds that auctions hold. Rules version 3 has no
/// such limit, because an outage can exceed it, and those auctions finish without the loan.
const MAX_HOLD_POSTPONEMENT_MS: u64 = MAX_OPENING_TIMEOUT_MS;

/// Indexes the active loans of rules version 1. A snapshot omits it, because the loans determine it.
#[derive(Clone, Default)]
pub(in crate::market) struct Version1Loans {
    /// Has no defaulted loans, because the ledger never collects those.
    pub debts: Debts,
    /// By lender and by borrower, in order of collection.
    party_keys: PersistentMap<(u32, Timestamp, LoanId), ()>,
}

fn list_party_keys(loan: &AccruedLoan) -> [(u32, Timestamp, LoanId); 2] {
    let (lender, borrower) = loan.get_parties();
    [lender, borrower].map(|party| (party.index, loan.terms.maturity_ms, loan.id))
}

impl Version1Loans {
    /// Ignores a loan that is not active.
    pub fn add_loan(&mut self, loan: &AccruedLoan) {
        if loan.record.status == LoanStatus::Active {
            self.debts.add_active_loan(loan);
            self.party_keys.extend(list_party_keys(loan).map(|key| (key, ())));
        }
    }

    /// Must be called before `loan` changes. Returns whether the index had it.
    pub fn remove_loan(&mut self, loan: &AccruedLoan) -> bool {
        let [lender_key, borrower_key @ (borrower, maturity_ms, _)] = list_party_keys(loan);
        let is_indexed = self.party_keys.remove(&lender_key).is_some();
        if is_indexed {
            self.party_keys.remove(&borrower_key);
            self.debts.remove_active_loan(loan);
            self.debts.add_payable(borrower, maturity_ms, -i128::from(loan.get_maturity_cents()));
        }
        is_indexed
    }

    /// Returns whether the account lends or owes in a loan with a maturity up to `last_ms`.
    pub fn has_loan_until(&self, account: u32, last_ms: Timestamp) -> bool {
        self.find_first_loan(account, Timestamp(0))
            .is_some_and(|(maturity_ms, _)| maturity_ms <= last_ms)
    }

    /// Returns what the account owes at the maturities up to `last_ms`: see [`MAX_SUMMED_DEBTS`].
    #[inline]
    pub fn sum_overdue_cents(&self, account: u32, last_ms: Timestamp) -> u64 {
        if !self.debts.may_be_overdue(account, last_ms) {
            return 0;
        }
        let mut amounts = self.debts.iter_payable_cents(account, last_ms);
        let total_cents: u128 = amounts.by_ref().take(MAX_SUMMED_DEBTS).sum();
        total_cents.try_into().ok().filter(|_| amounts.next().is_none()).unwrap_or(u64::MAX)
    }

    fn find_first_loan(&self, account: u32, first_ms: Timestamp) -> Option<(Timestamp, LoanId)> {
        let key = self.party_keys.find_first_key((account, first_ms, FIRST_LOAN_ID)..)?;
        (key.0 == account).then_some((key.1, key.2))
    }
}

impl Market {
    /// Must be called once all sections of a snapshot are read.
    pub fn restore_version_1_loans(&mut self) {
        let mut index = Version1Loans::default();
        let is_version_1 = |id| self.get_loan_rules(id) == RulesVersion::V1;
        self.loans.iter_loans(is_version_1).for_each(|loan| index.add_loan(&loan));
        self.version_1_loans = index;
    }
}

impl MarketExecution<'_> {
    /// Continues the pass over the due loans, or begins one. A loan waits only for earlier events, so a
    /// pass in order of collection decides a whole chain of them.
    pub(in crate::market) fn collect_version_1_loans(&mut self, balances: &mut Balances<'_>) {
        let mut visit_count = 0;
        while let Some(key @ (_, id)) = (self.market.version_1_loans.debts)
            .find_due_key(self.market.version_1_cursor, self.time_ms)
        {
            if visit_count >= self.work_limits.loan_count {
                return;
            }
            visit_count += 1 + self.market.count_queue_scan_steps();
            let loan = self.market.loans.find_loan(id, self.time_ms);
            self.collect_version_1_loan(&mut loan.expect("an active loan is retained"), balances);
            self.market.version_1_cursor = Some(key);
        }
        self.market.version_1_cursor = None;
    }

    /// Leaves the loan active if an earlier event can change its outcome, or if the borrower could pay
    /// but for a hold. Under rules version 3 the auctions with later cutoffs wait for the loan, so it
    /// takes from their holds.
    pub(in crate::market) fn collect_version_1_loan(
        &mut self,
        loan: &mut AccruedLoan,
        balances: &mut Balances<'_>,
    ) {
        let ((lender, borrower), maturity_ms) = (loan.get_parties(), loan.terms.maturity_ms);
        let held_cents = self.market.holds.get_held_cents(borrower.index);
        let later_cents =
            self.market.timeline.receipts.sum_after_version_1(borrower.index, maturity_ms);
        let funds_cents =
            (*balances.get_balance_mut(borrower.index) + held_cents).saturating_sub(later_cents);
        let fixed_cents = match self.has_timeline() && held_cents > 0 {
            true => self.market.compute_fixed_hold_cents(borrower.index, maturity_ms),
            false => held_cents,
        };
        let cash_cents = funds_cents.saturating_sub(fixed_cents);
        if self.has_timeline()
            && (self.must_wait_for_borrower(loan, cash_cents) || self.must_wait_for_lender(loan))
        {
            return;
        }
        let can_wait =
            self.has_timeline() || self.time_ms < maturity_ms.add_ms(MAX_HOLD_POSTPONEMENT_MS);
        match loan.compute_payment(None) {
            Ok(payment) if payment.paid_cents <= cash_cents => {
                if fixed_cents < held_cents {
                    self.market.holds.set_held_cents(borrower.index, fixed_cents, balances);
                }
                self.debit_account(borrower.index, payment.paid_cents, maturity_ms, balances);
                self.deposit_receipt(lender.index, payment.paid_cents, maturity_ms, balances);
                self.record_payment(loan, payment, maturity_ms);
                self.market.correct_credit(loan, payment.principal_cents, maturity_ms);
            }
            Ok(payment) if payment.paid_cents <= funds_cents && can_wait => return,
            _ => self.record_default(loan),
        }
        if self.has_timeline() {
            self.market.collection.schedule_round(maturity_ms);
        }
    }

    /// Returns whether an unfinished event before `loan` can pay its borrower what it lacks, or can
    /// need the `cash_cents` that it has at the maturity. No such event waits for `loan`.
    fn must_wait_for_borrower(&self, loan: &AccruedLoan, cash_cents: u64) -> bool {
        let (borrower, maturity_ms) = (loan.get_parties().1.index, loan.terms.maturity_ms);
        let loans = &self.market.version_1_loans;
        let is_first =
            loans.find_first_loan(borrower, Timestamp(0)) == Some((maturity_ms, loan.id));
        (!is_first && cash_cents < loans.sum_overdue_cents(borrower, maturity_ms))
            || loans.debts.find_first_payable(borrower, maturity_ms.subtract_ms(1)).is_some()
            || self.pending_index.deferred.has_bid_until(&self.market, borrower, maturity_ms)
            || ((cash_cents < loan.get_due_cents()
                || self.may_owe_to_rounds_or_auctions(borrower, maturity_ms))
                && PendingAccounts::new(self, maturity_ms).is_pending(self, borrower))
    }

    /// Returns whether the lender may owe a loan with the same maturity and a lower id. Receipts record
    /// no id, so that loan would use the payment.
    fn must_wait_for_lender(&self, loan: &AccruedLoan) -> bool {
        let (lender, maturity_ms) = (loan.get_parties().0.index, loan.terms.maturity_ms);
        let loans = &self.market.version_1_loans;
        (loans.find_first_loan(lender, maturity_ms) != Some((maturity_ms, loan.id))
            && loans.sum_overdue_cents(lender, maturity_ms) > 0)
            || self.may_borrow_until(lender, maturity_ms)
    }
}
