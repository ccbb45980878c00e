//! Every requested copy of a batch that has not arrived, and the limit on their total size.
//!
//! A request cannot be cancelled, so a copy still counts after its timeout and after another source
//! has delivered the batch. Otherwise retries would multiply the traffic that delays the answers.

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_types::{BatchId, MonotonicTime, ValidatorIndex};

use super::MAX_IN_FLIGHT_BYTES;

/// After this long a copy counts as lost.
const COPY_LIFETIME: Duration = Duration::from_secs(2);
/// All sources answer at once, so a fetch starts with a burst that a receive buffer can hold.
const MIN_LIMIT_BYTES: u64 = MAX_IN_FLIGHT_BYTES / 4;
/// The lowest block may exceed the limit by this, so that silent sources cannot hold up its retries.
const RESERVE_BYTES: u64 = MAX_IN_FLIGHT_BYTES / 4;

#[derive(Debug, Default)]
pub struct OutstandingCopies {
    expiry_times: BTreeMap<(BatchId, ValidatorIndex), MonotonicTime>,
    total_bytes: u64,
    /// The limit above its minimum. It grows by each answer, and halves with each timeout.
    growth_bytes: u64,
}

impl OutstandingCopies {
    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn is_full(&self) -> bool {
        self.total_bytes >= MIN_LIMIT_BYTES + self.growth_bytes
    }

    /// Returns whether even `id`, a batch of the lowest block, must wait. The reserve holds at least
    /// two copies of it.
    pub fn is_reserve_full(&self, id: &BatchId) -> bool {
        let reserve_bytes = RESERVE_BYTES.max(2 * u64::from(id.size_bytes));
        self.total_bytes >= MIN_LIMIT_BYTES + self.growth_bytes + reserve_bytes
    }

    /// Returns from how many sources a batch of `size_bytes` may be requested at once.
    pub fn get_max_copy_count(&self, size_bytes: u64) -> usize {
        (MIN_LIMIT_BYTES.saturating_sub(self.total_bytes) / size_bytes.max(1)).max(1) as usize
    }

    pub fn contains_copy(&self, id: BatchId, source: ValidatorIndex) -> bool {
        self.expiry_times.contains_key(&(id, source))
    }

    pub fn insert_copy(&mut self, now: MonotonicTime, id: BatchId, source: ValidatorIndex) {
        if self.expiry_times.insert((id, source), now + COPY_LIFETIME).is_none() {
            self.total_bytes += u64::from(id.size_bytes);
        }
    }

    pub fn record_arrival(&mut self, id: BatchId, source: ValidatorIndex) {
        if self.expiry_times.remove(&(id, source)).is_some() {
            self.total_bytes -= u64::from(id.size_bytes);
            self.growth_bytes = (self.growth_bytes + u64::from(id.size_bytes))
                .min(MAX_IN_FLIGHT_BYTES - MIN_LIMIT_BYTES - RESERVE_BYTES);
        }
    }

    pub fn record_timeout(&mut self) {
        self.growth_bytes /= 2;
    }

    pub fn remove_expired(&mut self, now: MonotonicTime) {
        self.remove_copies(|_, expires_at| expires_at <= now);
    }

    pub fn remove_source(&mut self, peer: ValidatorIndex) {
        self.remove_copies(|source, _| source == peer);
    }

    fn remove_copies(&mut self, is_lost: impl Fn(ValidatorIndex, MonotonicTime) -> bool) {
        let lost = self.expiry_times.extract_if(.., |(_, source), at| is_lost(*source, *at));
        for ((id, _), _) in lost {
            self.total_bytes -= u64::from(id.size_bytes);
        }
    }

    /// Call this when nothing is missing, so that the next fetch starts slowly again.
    pub fn reset_limit(&mut self) {
        self.growth_bytes = 0;
    }
}
