//! The limit on batches that a peer sends in vain, which still cost bandwidth and decryption.
//!
//! The limit's rate is the peer's whole committed rate. So an honest owner is not slowed even if
//! each of its batches arrives after a fetched copy, and no peer is read at over twice that rate.

use std::time::Duration;

use dalton_types::MonotonicTime;

use crate::allowance::{Allowance, LocalBucket};
use crate::fetcher::MAX_IN_FLIGHT_BYTES;

/// A smaller batch costs as much, because of its signature.
const MIN_CHARGE_BYTES: usize = 1024;

#[derive(Debug, Default)]
pub struct DiscardLimit(LocalBucket);

impl DiscardLimit {
    /// Counts a discarded batch. Beyond the limit, returns how long its sender should not be read.
    pub fn charge_bytes(
        &mut self,
        now: MonotonicTime,
        allowance: &Allowance,
        size_bytes: usize,
    ) -> Option<Duration> {
        // An honest peer repeats its backlog in a new session, and may answer requests too late.
        let burst_bytes = allowance.get_max_backlog_bytes() + MAX_IN_FLIGHT_BYTES;
        self.0.set_rate(now, allowance.rate.bytes_per_s, burst_bytes);
        let bucket = self.0.refill(now);
        bucket.balance_bytes -= size_bytes.max(MIN_CHARGE_BYTES) as i64;
        let pause_ms = (1000 * bucket.get_debt_bytes()).checked_div(allowance.rate.bytes_per_s)?;
        (pause_ms > 0).then(|| Duration::from_millis(pause_ms))
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::OwnerRate;

    use super::*;

    /// Returns the bytes read in 100 s from an owner whose rate is 1 MB/s, if all are discarded.
    fn count_read_bytes(batch_bytes: usize, interval_ms: u64) -> usize {
        let rate = OwnerRate { bytes_per_s: 1_000_000, ..OwnerRate::default() };
        let allowance = Allowance { rate, ..Allowance::default() };
        let (mut limit, mut now, mut read_bytes) = (DiscardLimit::default(), MonotonicTime(0), 0);
        while now < MonotonicTime(0) + Duration::from_secs(100) {
            let pause = limit.charge_bytes(now, &allowance, batch_bytes).unwrap_or_default();
            now = now + pause.max(Duration::from_millis(interval_ms));
            read_bytes += batch_bytes;
        }
        read_bytes
    }

    #[test]
    fn an_owner_at_its_rate_is_not_slowed() {
        assert_eq!(count_read_bytes(500_000, 500), 100_000_000);
    }

    #[test]
    fn a_faster_owner_is_held_to_its_rate_after_one_burst() {
        assert!((110_000_000..115_000_000).contains(&count_read_bytes(500_000, 5)));
    }
}
