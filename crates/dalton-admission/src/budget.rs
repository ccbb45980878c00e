//! A limit of which no address can take all.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Origin;

struct State {
    free_amount: usize,
    amounts_by_address: BTreeMap<IpAddr, usize>,
}

/// An address may hold at most as much as it leaves free: half of the limit if it is alone.
#[derive(Clone)]
pub struct SharedBudget(Arc<Mutex<State>>);

/// Dropping it returns the amount.
pub struct Reservation {
    budget: SharedBudget,
    address: IpAddr,
    amount: usize,
}

impl SharedBudget {
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            free_amount: limit,
            amounts_by_address: BTreeMap::new(),
        })))
    }

    pub fn reserve_amount(&self, origin: &Origin, amount: usize) -> Option<Reservation> {
        let (mut state, address) = (self.0.lock(), origin.get_address());
        let held_amount = state.amounts_by_address.get(&address).unwrap_or(&0) + amount;
        state.free_amount = state
            .free_amount
            .checked_sub(amount)
            .filter(|&free_amount| free_amount >= held_amount)?;
        state.amounts_by_address.insert(address, held_amount);
        Some(Reservation { budget: self.clone(), address, amount })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.budget.0.lock();
        state.free_amount += self.amount;
        let held_amount = state.amounts_by_address.remove(&self.address).unwrap_or(0) - self.amount;
        if held_amount > 0 {
            state.amounts_by_address.insert(self.address, held_amount);
        }
    }
}
