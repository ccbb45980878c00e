//! The amount of a shared limit that each address holds.

use std::collections::BTreeSet;
use std::net::IpAddr;

use foldhash::HashMap;

/// Finds the largest user without a scan.
#[derive(Default)]
pub struct Usage {
    total_amount: usize,
    amounts: HashMap<IpAddr, usize>,
    by_amount: BTreeSet<(usize, IpAddr)>,
}

impl Usage {
    pub fn get_total_amount(&self) -> usize {
        self.total_amount
    }

    pub fn get_amount(&self, address: IpAddr) -> usize {
        self.amounts.get(&address).copied().unwrap_or(0)
    }

    pub fn find_largest_user(&self) -> Option<IpAddr> {
        self.by_amount.last().map(|&(_, address)| address)
    }

    /// Replaces `old_amount` of what `address` holds by `new_amount`.
    pub fn replace_amount(&mut self, address: IpAddr, old_amount: usize, new_amount: usize) {
        let held_amount = self.amounts.remove(&address).unwrap_or(0);
        self.by_amount.remove(&(held_amount, address));
        let held_amount = held_amount + new_amount - old_amount;
        if held_amount > 0 {
            self.amounts.insert(address, held_amount);
            self.by_amount.insert((held_amount, address));
        }
        self.total_amount = self.total_amount + new_amount - old_amount;
    }
}
