//! Balances by account index, for the money that a block moves before its transactions run.

use foldhash::HashMap;

use crate::accounts::{AccountChanges, Accounts};
use crate::shared_limit::HolderCounts;
use crate::state::Overlay;

pub(crate) struct Balances<'a> {
    committed: &'a Accounts,
    ancestors: &'a [&'a Overlay],
    /// The parent block's balance and the current one.
    loaded_cents: HashMap<u32, (u64, u64)>,
}

impl<'a> Balances<'a> {
    pub fn new(committed: &'a Accounts, ancestors: &'a [&'a Overlay]) -> Self {
        Self { committed, ancestors, loaded_cents: HashMap::default() }
    }

    /// The total supply fits in 64 bits, so adding funds from elsewhere cannot overflow.
    pub fn get_balance_mut(&mut self, index: u32) -> &mut u64 {
        let (_, balance_cents) = self.loaded_cents.entry(index).or_insert_with(|| {
            let written_cents = self.ancestors.iter().rev().find_map(|overlay| {
                let balances = &overlay.accounts.balances_cents;
                Some(balances[balances.binary_search_by_key(&index, |entry| entry.0).ok()?].1)
            });
            let is_committed = index < self.committed.get_count();
            let get_committed = || self.committed.get_account(index).balance_cents;
            let cents = written_cents.or_else(|| is_committed.then(get_committed)).unwrap_or(0);
            (cents, cents)
        });
        balance_cents
    }

    /// Returns the index and balance of every account whose balance has changed, in no fixed order.
    pub fn iter_changes(&self) -> impl Iterator<Item = (u32, u64)> {
        let changed = self.loaded_cents.iter().filter(|(_, cents)| cents.0 != cents.1);
        changed.map(|(&index, cents)| (index, cents.1))
    }

    /// Counts the accounts as of the parent block.
    pub fn count_holders(&self) -> HolderCounts {
        let committed = self.committed.count_holders();
        self.ancestors.last().map_or(committed, |parent| parent.holders)
    }

    /// Lists every balance that was loaded, whether or not it has changed.
    pub fn list_changes(&self) -> AccountChanges {
        let mut balances_cents: Vec<_> =
            self.loaded_cents.iter().map(|(&index, cents)| (index, cents.1)).collect();
        balances_cents.sort_unstable();
        AccountChanges { registrations: Vec::new(), balances_cents }
    }
}

impl AccountChanges {
    /// Adds the balances of `earlier` that `self` does not replace.
    pub fn merge_earlier(&mut self, earlier: Self) {
        if !earlier.balances_cents.is_empty() {
            self.balances_cents.extend(earlier.balances_cents);
            self.balances_cents.sort_by_key(|&(index, _)| index);
            self.balances_cents.dedup_by_key(|&mut (index, _)| index);
        }
    }
}
