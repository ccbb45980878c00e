//! Fairness between the accounts that submit to this validator.
//!
//! Any account may use three quarters of an admission limit. Of the last quarter, an account must
//! leave free the fraction that it had of the recently admitted bytes. So one account alone gets the
//! whole refill rate, heavy accounts converge to equal rates, and a lighter one always finds room.

use std::collections::HashMap;
use std::time::Duration;

use dalton_types::{MAX_TRANSACTION_BYTES, MonotonicTime, PublicKey};

/// An admission is recent for one to two periods.
const PERIOD: Duration = Duration::from_millis(500);

/// The state of one admission limit.
#[derive(Clone, Copy, Debug)]
pub struct Headroom {
    pub free_bytes: u64,
    /// The value of `free_bytes` while nothing is submitted.
    pub capacity_bytes: u64,
}

impl Headroom {
    pub fn from_used_bytes(used_bytes: u64, capacity_bytes: u64) -> Self {
        Self { free_bytes: capacity_bytes.saturating_sub(used_bytes), capacity_bytes }
    }
}

#[derive(Debug, Default)]
struct Usage {
    /// Bounded by the admission limits, because only admitted transactions are recorded.
    bytes_by_account: HashMap<PublicKey, u64>,
    total_bytes: u64,
}

#[derive(Debug, Default)]
pub struct AccountShares {
    period_index: u64,
    /// The current period, then the previous one.
    periods: [Usage; 2],
}

impl AccountShares {
    /// Returns whether `size_bytes` fit in the part of each of `limits` that `account` may use.
    pub fn can_admit(
        &mut self,
        now: MonotonicTime,
        account: &PublicKey,
        size_bytes: u64,
        limits: impl IntoIterator<Item = Headroom>,
    ) -> bool {
        self.advance_period(now);
        limits.into_iter().all(|Headroom { free_bytes, capacity_bytes }| {
            let Some(remaining_bytes) = free_bytes.checked_sub(size_bytes) else { return false };
            let reserve_bytes = capacity_bytes / 4;
            if remaining_bytes >= reserve_bytes {
                return true;
            }
            // Only accounts without a recent admission may use this, however many others compete.
            let floor_bytes = (MAX_TRANSACTION_BYTES as u64).min(reserve_bytes / 2);
            let periods = self.periods.iter();
            let total_bytes: u64 = periods.clone().map(|usage| usage.total_bytes).sum();
            let own_bytes: u64 =
                periods.filter_map(|usage| usage.bytes_by_account.get(account)).sum();
            u128::from(own_bytes) * u128::from(reserve_bytes - floor_bytes)
                <= u128::from(total_bytes) * u128::from(remaining_bytes.saturating_sub(floor_bytes))
        })
    }

    pub fn record_admission(&mut self, account: PublicKey, size_bytes: u64) {
        *self.periods[0].bytes_by_account.entry(account).or_default() += size_bytes;
        self.periods[0].total_bytes += size_bytes;
    }

    fn advance_period(&mut self, now: MonotonicTime) {
        let period_index = now.0 / PERIOD.as_nanos() as u64;
        for _ in (self.period_index..period_index).take(self.periods.len()) {
            self.periods.swap(0, 1);
            self.periods[0].bytes_by_account.clear();
            self.periods[0].total_bytes = 0;
        }
        self.period_index = period_index;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY_BYTES: u64 = 400_000;
    const REFILL_BYTES_PER_MS: u64 = 1000;
    const MEASURED_MS: u64 = 10_000;
    /// The interval in milliseconds, the number of transactions each time, and their size.
    type Demand = (u64, usize, u64);
    const FLOOD: Demand = (1, 8, 250);

    /// Returns the bytes that a token bucket admits from each account, after 2 s of the same load.
    fn measure_admitted_bytes(demands: &[Demand]) -> Vec<u64> {
        let (mut shares, mut used_bytes) = (AccountShares::default(), 0u64);
        let mut admitted_bytes = vec![0; demands.len()];
        for now_ms in 0..2000 + MEASURED_MS {
            let now = MonotonicTime(now_ms * 1_000_000);
            used_bytes = used_bytes.saturating_sub(REFILL_BYTES_PER_MS);
            for (index, &(interval_ms, count, size_bytes)) in demands.iter().enumerate() {
                let account = PublicKey([index as u8; 32]);
                for _ in 0..count * usize::from(now_ms % interval_ms == 0) {
                    let headroom = Headroom::from_used_bytes(used_bytes, CAPACITY_BYTES);
                    if shares.can_admit(now, &account, size_bytes, [headroom]) {
                        shares.record_admission(account, size_bytes);
                        used_bytes += size_bytes;
                        admitted_bytes[index] += size_bytes * u64::from(now_ms >= 2000);
                    }
                }
            }
            assert!(used_bytes <= CAPACITY_BYTES);
        }
        admitted_bytes
    }

    #[test]
    fn one_account_alone_gets_the_whole_rate() {
        assert_eq!(measure_admitted_bytes(&[FLOOD]), [MEASURED_MS * REFILL_BYTES_PER_MS]);
    }

    #[test]
    fn light_accounts_are_never_refused_beside_any_number_of_heavy_ones() {
        let max_bytes = MAX_TRANSACTION_BYTES as u64;
        for heavy_count in [1, 2, 20] {
            let mut demands = vec![FLOOD; heavy_count];
            demands.extend([(100, 1, 250), (1001, 1, max_bytes)]);
            assert_eq!(
                measure_admitted_bytes(&demands)[heavy_count..],
                [100 * 250, 10 * max_bytes]
            );
        }
    }

    #[test]
    fn heavy_accounts_get_equal_rates_whatever_they_offer() {
        let expected_bytes = MEASURED_MS * REFILL_BYTES_PER_MS / 3;
        for admitted_bytes in measure_admitted_bytes(&[(1, 100, 250), (1, 2, 250), (1, 1, 4000)]) {
            assert!(
                admitted_bytes.abs_diff(expected_bytes) < expected_bytes / 8,
                "{admitted_bytes}"
            );
        }
    }
}
