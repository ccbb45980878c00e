//! The local limits that follow from the committed [`OwnerBudgets`].
//!
//! An owner's own limits are stricter than the block rule, and its peers' are looser. So an honest
//! owner's batches pass both, although each validator sees commits and batches at other times.

use std::time::Duration;

use dalton_types::{
    ChainContext, MonotonicTime, OwnerBuckets, OwnerBudgets, OwnerRate, TokenBucket,
};

/// While nothing commits, an owner's allowance grows for this long.
const MAX_BACKLOG_MS: u64 = 5000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    pub rate: OwnerRate,
    /// What bid slots have overdrawn as of the last committed block.
    pub committed_debt_bytes: u64,
    /// What the blocks after that one can hold in regular slots, up to the present.
    pub committable_bytes: u64,
}

impl Allowance {
    /// Returns one element per validator index, `elapsed_ms` after the block of `budgets`.
    pub fn list_all(context: &ChainContext, budgets: &OwnerBudgets, elapsed_ms: u64) -> Vec<Self> {
        let create_allowance = |(owner, rate): (_, OwnerRate)| {
            let mut buckets = budgets.get_buckets(owner, &rate, 0);
            let committed_debt_bytes = buckets.get_bid_debt_bytes();
            buckets.refill(rate.bytes_per_s, elapsed_ms.min(MAX_BACKLOG_MS), i64::MAX as u64);
            Self {
                rate,
                committed_debt_bytes,
                committable_bytes: buckets.regular.get_credit_bytes(),
            }
        };
        let rates = context.validators.iter_indexes().zip(budgets.list_rates(context));
        rates.map(create_allowance).collect()
    }

    pub fn get_max_backlog_bytes(&self) -> u64 {
        self.rate.bucket_bytes + self.rate.bytes_per_s * MAX_BACKLOG_MS / 1000
    }
}

/// The balance of a [`LocalBucket`].
pub trait Balance {
    const FULL: Self;

    fn refill(&mut self, bytes_per_s: u64, elapsed_ms: u64, size_bytes: u64);
}

impl Balance for TokenBucket {
    const FULL: Self = Self::FULL;

    fn refill(&mut self, bytes_per_s: u64, elapsed_ms: u64, size_bytes: u64) {
        Self::refill(self, bytes_per_s, elapsed_ms, size_bytes);
    }
}

impl Balance for OwnerBuckets {
    const FULL: Self = Self::FULL;

    fn refill(&mut self, bytes_per_s: u64, elapsed_ms: u64, size_bytes: u64) {
        Self::refill(self, bytes_per_s, elapsed_ms, size_bytes);
    }
}

/// A token bucket that refills by the local clock. It starts full.
#[derive(Clone, Copy, Debug)]
pub struct LocalBucket<B = TokenBucket> {
    bytes_per_s: u64,
    size_bytes: u64,
    /// With the time of the last refill.
    state: Option<(B, MonotonicTime)>,
}

impl<B> Default for LocalBucket<B> {
    fn default() -> Self {
        Self { bytes_per_s: 0, size_bytes: 0, state: None }
    }
}

impl<B: Balance> LocalBucket<B> {
    pub fn set_rate(&mut self, now: MonotonicTime, bytes_per_s: u64, size_bytes: u64) {
        if self.state.is_some() {
            self.refill(now);
        }
        (self.bytes_per_s, self.size_bytes) = (bytes_per_s, size_bytes);
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn refill(&mut self, now: MonotonicTime) -> &mut B {
        let (bucket, refilled_at) = self.state.get_or_insert((B::FULL, now));
        let elapsed_ms = now.get_duration_since(*refilled_at).as_millis() as u64;
        *refilled_at = *refilled_at + Duration::from_millis(elapsed_ms);
        bucket.refill(self.bytes_per_s, elapsed_ms, self.size_bytes);
        bucket
    }
}
