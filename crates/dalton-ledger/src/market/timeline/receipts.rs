//! The effective times of money that accounts with overdue debts have received.
//!
//! The money is in the balance. An entry keeps it from earlier rounds, and schedules a round at its
//! own time, which removes the entry unless an earlier debt of the account is still undecided.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::Timestamp;

use crate::collections::PersistentMap;

/// By account and time.
pub(crate) type ReceiptAmounts = PersistentMap<(u32, Timestamp), u64>;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Receipts {
    /// A value of 0 only schedules the round. Only the end of a grace period is after the block's time.
    amounts_cents: ReceiptAmounts,
    /// The keys of `amounts_cents`, by time.
    accounts: PersistentMap<Timestamp, PersistentMap<u32, ()>>,
    /// The parts of `amounts_cents` that auctions and rounds have paid, if the account can owe a loan of
    /// rules version 1, which precedes them at the same time. In [`crate::sections::OptionalSections`].
    #[borsh(skip)]
    pub excluded_cents: ReceiptAmounts,
}

impl Receipts {
    /// Returns the times and amounts of the account's receipts from `first_ms` on.
    pub fn iter_receipts(
        &self,
        account: u32,
        first_ms: Timestamp,
    ) -> impl DoubleEndedIterator<Item = (Timestamp, u64)> {
        let entries =
            self.amounts_cents.range((account, first_ms)..=(account, Timestamp(u64::MAX)));
        entries.map(|(key, &cents)| (key.1, cents))
    }

    /// Returns what the account has received after its loans of rules version 1 at `maturity_ms`.
    pub fn sum_after_version_1(&self, account: u32, maturity_ms: Timestamp) -> u64 {
        let excluded_cents = self.excluded_cents.get(&(account, maturity_ms)).copied().unwrap_or(0);
        let later = self.iter_receipts(account, maturity_ms.add_ms(1));
        later.map(|(_, cents)| cents).fold(excluded_cents, u64::saturating_add)
    }

    pub fn exclude_from_version_1(&mut self, account: u32, cents: u64, time_ms: Timestamp) {
        if cents > 0 {
            let total_cents = self.excluded_cents.entry((account, time_ms)).or_default();
            *total_cents = total_cents.saturating_add(cents);
        }
    }

    pub fn has_receipt_before(&self, account: u32, time_ms: Timestamp) -> bool {
        self.iter_receipts(account, Timestamp(0)).next().is_some_and(|first| first.0 < time_ms)
    }

    pub fn find_last_time(&self, account: u32, last_ms: Timestamp) -> Option<Timestamp> {
        let mut entries = self.amounts_cents.range((account, Timestamp(0))..=(account, last_ms));
        entries.next_back().map(|(key, _)| key.1)
    }

    /// Returns the first time of any account's receipt, from `first_ms` on.
    pub fn find_time(&self, first_ms: Timestamp) -> Option<Timestamp> {
        self.accounts.find_first_key(first_ms..)
    }

    pub fn get_accounts(&self, time_ms: Timestamp) -> PersistentMap<u32, ()> {
        self.accounts.get(&time_ms).cloned().unwrap_or_default()
    }

    pub fn add_receipt(&mut self, account: u32, cents: u64, time_ms: Timestamp) {
        let total_cents = self.amounts_cents.entry((account, time_ms)).or_default();
        *total_cents = total_cents.saturating_add(cents);
        self.accounts.entry(time_ms).or_default().insert(account, ());
    }

    pub fn remove_receipt(&mut self, account: u32, time_ms: Timestamp) -> Option<u64> {
        let cents = self.amounts_cents.remove(&(account, time_ms))?;
        self.accounts[&time_ms].remove(&account);
        if self.accounts[&time_ms].is_empty() {
            self.accounts.remove(&time_ms);
        }
        Some(cents)
    }

    /// A transaction spends the latest receipts first, so it takes nothing from an earlier round
    /// that the remaining balance can give.
    pub fn spend_latest(&mut self, account: u32, mut spent_cents: u64) {
        for (time_ms, cents) in Vec::from_iter(self.iter_receipts(account, Timestamp(0)).rev()) {
            self.amounts_cents.insert((account, time_ms), cents.saturating_sub(spent_cents));
            if let Some(excluded_cents) = self.excluded_cents.get_mut(&(account, time_ms)) {
                *excluded_cents = excluded_cents.saturating_sub(spent_cents);
            }
            spent_cents = spent_cents.saturating_sub(cents);
        }
    }
}
