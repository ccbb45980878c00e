//! A limit of which no address can take all, and of which every address gets a part.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{MemoryReservation, Origin};

/// About the memory of what one unit of a budget stands for.
const UNIT_BYTES: usize = 192;

struct State {
    limit: usize,
    total_amount: usize,
    amounts_by_address: BTreeMap<IpAddr, usize>,
}

/// An address may hold as much as it leaves free: half of the limit if it is alone. It may always hold
/// its equal part of that half, so the total can exceed the limit. The memory budget bounds it.
#[derive(Clone)]
pub struct SharedBudget(Arc<Mutex<State>>);

/// Dropping it returns the amount.
pub struct Reservation {
    budget: SharedBudget,
    address: IpAddr,
    amount: usize,
    _memory: MemoryReservation,
}

impl SharedBudget {
    pub fn new(limit: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            limit,
            total_amount: 0,
            amounts_by_address: BTreeMap::new(),
        })))
    }

    pub fn reserve_amount(&self, origin: &Origin, amount: usize) -> Option<Reservation> {
        let (mut state, address) = (self.0.lock(), origin.get_address());
        let old_amount = state.amounts_by_address.get(&address).copied();
        let address_count = state.amounts_by_address.len() + usize::from(old_amount.is_none());
        let (held_amount, total_amount) =
            (old_amount.unwrap_or(0) + amount, state.total_amount + amount);
        if held_amount
            > state.limit.saturating_sub(total_amount).max(state.limit / 2 / address_count)
        {
            return None;
        }
        state.total_amount = total_amount;
        state.amounts_by_address.insert(address, held_amount);
        let _memory = origin.reserve_memory(amount * UNIT_BYTES);
        Some(Reservation { budget: self.clone(), address, amount, _memory })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.budget.0.lock();
        state.total_amount -= self.amount;
        let held_amount = state.amounts_by_address.remove(&self.address).unwrap_or(0) - self.amount;
        if held_amount > 0 {
            state.amounts_by_address.insert(self.address, held_amount);
        }
    }
}
