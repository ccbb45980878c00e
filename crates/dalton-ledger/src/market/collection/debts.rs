//! Indexes of the unpaid loans of rules version 2, by maturity and by account.

use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{AuctionId, LoanId, LoanStatus, Timestamp};

use crate::collections::{IndexSet, PersistentMap};
use crate::market::loans::AccruedLoan;

pub(in crate::market) const FIRST_LOAN_ID: LoanId =
    LoanId { auction_id: AuctionId::ZERO, index: 0 };

/// Sums by account and maturity. No value is 0.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Totals(PersistentMap<(u32, Timestamp), u128>);

impl Totals {
    fn add_amount(&mut self, account: u32, maturity_ms: Timestamp, amount: i128) {
        let total = self.0.entry((account, maturity_ms)).or_default();
        *total = total.strict_add_signed(amount);
        if *total == 0 {
            self.0.remove(&(account, maturity_ms));
        }
    }

    fn iter_totals(&self, account: u32, last_ms: Timestamp) -> impl Iterator<Item = u128> {
        self.0.range((account, Timestamp(0))..=(account, last_ms)).map(|(_, &total)| total)
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(in crate::market) struct Debts {
    /// By maturity.
    active_ids: PersistentMap<(Timestamp, LoanId), ()>,
    /// The first key of `active_ids`, for the transfer path.
    first_maturity_ms: Option<Timestamp>,
    /// What borrowers owe at maturity. A round reduces it only when it releases the account.
    payable_cents: Totals,
    /// The numbers of lenders' active loans.
    receivable_counts: Totals,
    /// By borrower, with the interest that has been paid. Includes the loans in a grace period.
    defaulted_ids: PersistentMap<(u32, LoanId), u128>,
    /// The numbers of defaulted loans, by lender and borrower. No value is 0.
    defaulted_counts: PersistentMap<(u32, u32), u32>,
    /// The accounts in `payable_cents`.
    borrowers: IndexSet,
    /// The accounts in `defaulted_ids`.
    defaulters: IndexSet,
}

fn iter_ids_after<K: Copy + Ord, V>(
    ids: &PersistentMap<(K, LoanId), V>,
    group: K,
    after: Option<LoanId>,
) -> impl Iterator<Item = LoanId> {
    let start =
        after.map_or(Bound::Included((group, FIRST_LOAN_ID)), |id| Bound::Excluded((group, id)));
    let entries = ids.range::<_, (K, LoanId)>((start, Bound::Unbounded));
    entries.take_while(move |(key, _)| key.0 == group).map(|(key, _)| key.1)
}

/// Returns the account indexes of the lender and the borrower.
fn get_party_indexes(loan: &AccruedLoan) -> (u32, u32) {
    let (lender, borrower) = loan.get_parties();
    (lender.index, borrower.index)
}

impl Debts {
    pub fn has_defaults(&self) -> bool {
        !self.defaulted_ids.is_empty()
    }

    #[inline]
    pub fn is_in_arrears(&self, account: u32) -> bool {
        self.has_defaults() && self.defaulters.contains(account)
    }

    /// `false` proves that nothing of the account is reserved at `time_ms`. It reads no map.
    #[inline]
    pub fn may_be_overdue(&self, account: u32, time_ms: Timestamp) -> bool {
        let is_any_due = self.first_maturity_ms.is_some_and(|first_ms| first_ms <= time_ms);
        self.is_in_arrears(account) || (is_any_due && self.borrowers.contains(account))
    }

    /// Returns the first maturity of an active loan, from `first_ms` on.
    pub fn find_maturity(&self, first_ms: Timestamp) -> Option<Timestamp> {
        self.active_ids.range((first_ms, FIRST_LOAN_ID)..).next().map(|(key, _)| key.0)
    }

    /// Returns the last maturity of an active loan, up to `last_ms`.
    pub fn find_last_maturity(&self, last_ms: Timestamp) -> Option<Timestamp> {
        self.active_ids
            .range(..(last_ms.add_ms(1), FIRST_LOAN_ID))
            .next_back()
            .map(|(key, _)| key.0)
    }

    /// Returns the maturity and id of the first active loan after `after`, if it is due by `last_ms`.
    pub fn find_due_key(
        &self,
        after: Option<(Timestamp, LoanId)>,
        last_ms: Timestamp,
    ) -> Option<(Timestamp, LoanId)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.active_ids.find_first_key((start, Bound::Unbounded)).filter(|key| key.0 <= last_ms)
    }

    pub fn find_active_id(&self, maturity_ms: Timestamp, after: Option<LoanId>) -> Option<LoanId> {
        iter_ids_after(&self.active_ids, maturity_ms, after).next()
    }

    pub fn iter_defaulted_ids(
        &self,
        borrower: u32,
        after: Option<LoanId>,
    ) -> impl Iterator<Item = LoanId> {
        iter_ids_after(&self.defaulted_ids, borrower, after)
    }

    /// Returns the first account, from `first_borrower` on, that is in arrears to `lender`.
    pub fn find_defaulter(&self, lender: u32, first_borrower: u32) -> Option<u32> {
        let keys = (lender, first_borrower)..=(lender, u32::MAX);
        self.defaulted_counts.find_first_key(keys).map(|(_, borrower)| borrower)
    }

    /// Returns what the account owes at each maturity up to `last_ms`.
    pub fn iter_payable_cents(
        &self,
        account: u32,
        last_ms: Timestamp,
    ) -> impl Iterator<Item = u128> {
        self.payable_cents.iter_totals(account, last_ms)
    }

    /// Returns the first maturity up to `last_ms` at which the account owes anything.
    pub fn find_first_payable(&self, account: u32, last_ms: Timestamp) -> Option<Timestamp> {
        let keys = (account, Timestamp(0))..=(account, last_ms);
        self.payable_cents.0.find_first_key(keys).map(|(_, maturity_ms)| maturity_ms)
    }

    pub fn list_defaulters(&self) -> Vec<u32> {
        let mut accounts = Vec::from_iter(self.defaulted_ids.keys().map(|key| key.0));
        accounts.dedup();
        accounts
    }

    /// Returns whether the account lends or owes in an active loan with a maturity up to `last_ms`.
    pub fn has_active_loan(&self, account: u32, last_ms: Timestamp) -> bool {
        let receivables = self.receivable_counts.iter_totals(account, last_ms);
        self.iter_payable_cents(account, last_ms).chain(receivables).next().is_some()
    }

    /// Returns whether the round of the loan's maturity has yet to decide it.
    pub fn is_awaiting_maturity(&self, loan: &AccruedLoan) -> bool {
        self.active_ids.contains_key(&(loan.terms.maturity_ms, loan.id))
    }

    pub fn add_active_loan(&mut self, loan: &AccruedLoan) {
        let ((lender, borrower), maturity_ms) = (loan.get_parties(), loan.terms.maturity_ms);
        self.active_ids.insert((maturity_ms, loan.id), ());
        self.first_maturity_ms = self.active_ids.get_min().map(|(key, _)| key.0);
        self.receivable_counts.add_amount(lender.index, maturity_ms, 1);
        self.add_payable(borrower.index, maturity_ms, loan.get_maturity_cents().into());
    }

    /// Records a repayment by transaction. It ignores a loan that is not in the index of active loans.
    pub fn update_active_loan(&mut self, previous: &AccruedLoan, loan: &AccruedLoan) {
        let (borrower, maturity_ms) = (loan.get_parties().1.index, loan.terms.maturity_ms);
        if self.is_awaiting_maturity(loan) {
            self.add_payable(borrower, maturity_ms, -i128::from(previous.get_maturity_cents()));
            match loan.record.status {
                LoanStatus::Repaid => self.remove_active_loan(loan),
                _ => self.add_payable(borrower, maturity_ms, loan.get_maturity_cents().into()),
            }
        }
    }

    /// The caller reduces the borrower's payable amount.
    pub fn remove_active_loan(&mut self, loan: &AccruedLoan) {
        let maturity_ms = loan.terms.maturity_ms;
        self.active_ids.remove(&(maturity_ms, loan.id));
        self.first_maturity_ms = self.active_ids.get_min().map(|(key, _)| key.0);
        self.receivable_counts.add_amount(loan.get_parties().0.index, maturity_ms, -1);
    }

    pub fn add_payable(&mut self, borrower: u32, maturity_ms: Timestamp, cents: i128) {
        self.payable_cents.add_amount(borrower, maturity_ms, cents);
        let is_borrower =
            cents > 0 || self.iter_payable_cents(borrower, Timestamp(u64::MAX)).next().is_some();
        self.borrowers.set_membership(borrower, is_borrower);
    }

    /// Adds the loan to its borrower's arrears, if it is not there, and records a payment of interest.
    pub fn record_arrears(&mut self, loan: &AccruedLoan, paid_interest_cents: u64) {
        let key @ (_, borrower) = get_party_indexes(loan);
        if !self.defaulted_ids.contains_key(&(borrower, loan.id)) {
            *self.defaulted_counts.entry(key).or_default() += 1;
        }
        *self.defaulted_ids.entry((borrower, loan.id)).or_default() +=
            u128::from(paid_interest_cents);
        self.defaulters.set_membership(borrower, true);
    }

    /// Returns the sum of the interest that [`Self::record_arrears`] was given.
    pub fn remove_defaulted_loan(&mut self, loan: &AccruedLoan) -> u128 {
        let key @ (_, borrower) = get_party_indexes(loan);
        let Some(paid_interest_cents) = self.defaulted_ids.remove(&(borrower, loan.id)) else {
            return 0;
        };
        self.defaulted_counts[&key] -= 1;
        if self.defaulted_counts[&key] == 0 {
            self.defaulted_counts.remove(&key);
        }
        let is_defaulter = self.iter_defaulted_ids(borrower, None).next().is_some();
        self.defaulters.set_membership(borrower, is_defaulter);
        paid_interest_cents
    }
}
