//! The limit on the wasted repairs of one stream.
//!
//! When machines are short of CPU time, chunks are late, not lost. Repairing them would add load and
//! make more of them late. So a request that yields the first copy of a chunk is free, and the others
//! are limited to a share of the stream.

/// A received chunk pays back one unit, so requests in vain are at most a tenth of the chunks.
const REQUEST_COST: u32 = 10;
const MAX_DEBT: u32 = 128 * REQUEST_COST;
/// Allows ten requests per second when nothing arrives.
const TICK_CREDIT: u32 = REQUEST_COST / 2;

#[derive(Debug, Default)]
pub struct RepairBudget {
    debt: u32,
}

impl RepairBudget {
    pub fn try_charge_request(&mut self) -> bool {
        let is_covered = self.debt + REQUEST_COST <= MAX_DEBT;
        self.debt += if is_covered { REQUEST_COST } else { 0 };
        is_covered
    }

    pub fn record_first_copy(&mut self, was_requested: bool) {
        self.debt = self.debt.saturating_sub(1 + REQUEST_COST * u32::from(was_requested));
    }

    /// Takes back the refund for a requested chunk that has arrived a second time.
    pub fn record_duplicate(&mut self) {
        self.debt = (self.debt + REQUEST_COST).min(2 * MAX_DEBT);
    }

    pub fn handle_tick(&mut self) {
        self.debt = self.debt.saturating_sub(TICK_CREDIT);
    }
}
