//! The limit on what an owner sends while it has far more load than the others.
//!
//! Its fair share would grow until its own uplink is full. Refusing transfers earlier makes clients
//! spread their load before a queue forms.

use dalton_types::MonotonicTime;

use crate::account_shares::Headroom;
use crate::allowance::LocalBucket;

/// A chunk's own overhead, and the QUIC, UDP and IP headers.
const PACKET_OVERHEAD_BYTES: usize = 170;
const BURST_MS: u64 = 250;

#[derive(Debug, Default)]
pub struct EgressLimit {
    bucket: LocalBucket,
    /// Of the last chunk that ended no batch.
    copy_count: usize,
}

impl EgressLimit {
    pub fn new(mbit_per_s: u32) -> Self {
        let (mut limit, bytes_per_s) = (Self::default(), u64::from(mbit_per_s) * 1_000_000 / 8);
        limit.bucket.set_rate(MonotonicTime::default(), bytes_per_s, bytes_per_s * BURST_MS / 1000);
        limit
    }

    pub fn charge_chunk(
        &mut self,
        now: MonotonicTime,
        size_bytes: usize,
        copy_count: usize,
        is_end: bool,
    ) {
        let bucket = self.bucket.refill(now);
        let sent_bytes = (size_bytes + PACKET_OVERHEAD_BYTES) * copy_count;
        bucket.balance_bytes = (bucket.balance_bytes - sent_bytes as i64).max(0);
        self.copy_count = if is_end { self.copy_count } else { copy_count };
    }

    /// Returns the limit on admitted bytes, once a quarter of the bucket is used. A rate of 0 has none.
    pub fn get_headroom(&mut self, now: MonotonicTime) -> Option<Headroom> {
        let (size_bytes, copy_count) =
            (self.bucket.get_size_bytes(), self.copy_count.max(1) as u64);
        let used_bytes = size_bytes - self.bucket.refill(now).get_credit_bytes();
        // The last quarter covers what is admitted and not sent yet.
        (used_bytes > size_bytes / 4).then(|| {
            Headroom::from_used_bytes(used_bytes / copy_count, size_bytes / 4 * 3 / copy_count)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owner_that_obeys_the_headroom_sends_at_the_limit() {
        // Each chunk takes 12 packets of 1,250 bytes, so 120 Mbit/s are 1,000 chunks per second.
        for (mbit_per_s, expected_counts) in
            [(120, 10_000..10_250), (600, 30_000..30_001), (0, 30_000..30_001)]
        {
            let mut limit = EgressLimit::new(mbit_per_s);
            let try_send = |index: &u64| {
                let now = MonotonicTime(index / 3 * 1_000_000);
                let is_admitted = limit.get_headroom(now).is_none_or(|it| it.free_bytes >= 1080);
                limit.charge_chunk(now, 1080, 12 * usize::from(is_admitted), !is_admitted);
                is_admitted
            };
            let sent_count = (0..30_000).filter(try_send).count();
            assert!(expected_counts.contains(&sent_count), "{sent_count} at {mbit_per_s} Mbit/s");
        }
    }
}
