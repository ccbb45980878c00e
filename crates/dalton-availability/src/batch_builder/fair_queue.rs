//! Self-clocked fair queueing: the accounts that have waiting transactions get equal byte rates, so
//! one account's burst does not delay the others. Each account's transactions keep their order.

use std::collections::{BTreeMap, HashMap};

use dalton_types::{CopyId, PublicKey, Transaction};

use super::get_size_bytes;

#[derive(Default)]
pub(super) struct FairQueue {
    /// By virtual finish time, and then in order of arrival.
    transactions: BTreeMap<(u64, u64), Transaction>,
    /// Of the last waiting transaction of each account that has one.
    finish_times: HashMap<PublicKey, u64>,
    /// The finish time of the last transaction that left, in bytes.
    virtual_time: u64,
    pushed_count: u64,
    size_bytes: u64,
}

impl FairQueue {
    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn iter_transactions(&self) -> impl Iterator<Item = &Transaction> {
        self.transactions.values()
    }

    /// With `is_last`, the transaction overtakes none that waits.
    pub fn push_transaction(&mut self, transaction: Transaction, is_last: bool) {
        let (sender, size_bytes) = (transaction.get_body().sender, get_size_bytes(&transaction));
        let finish_time = self.finish_times.entry(sender).or_insert(self.virtual_time);
        *finish_time += size_bytes;
        if is_last && let Some(&(last_time, _)) = self.transactions.keys().next_back() {
            *finish_time = last_time.max(*finish_time);
        }
        self.size_bytes += size_bytes;
        self.pushed_count += 1;
        self.transactions.insert((*finish_time, self.pushed_count), transaction);
    }

    /// Removes the next transaction if `try_take` accepts its size.
    pub fn pop_transaction(&mut self, try_take: impl FnOnce(u64) -> bool) -> Option<Transaction> {
        let next = self.transactions.first_entry();
        let ((finish_time, _), transaction) =
            next.filter(|entry| try_take(get_size_bytes(entry.get())))?.remove_entry();
        let sender = &transaction.get_body().sender;
        if self.finish_times[sender] == finish_time {
            self.finish_times.remove(sender);
        }
        self.virtual_time = finish_time;
        self.size_bytes -= get_size_bytes(&transaction);
        Some(transaction)
    }

    pub fn retain_transactions(&mut self, mut is_retained: impl FnMut(&CopyId) -> bool) {
        for transaction in std::mem::take(self).transactions.into_values() {
            if is_retained(&transaction.get_copy_id()) {
                self.push_transaction(transaction, false);
            }
        }
    }
}
