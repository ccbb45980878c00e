//! The token buckets that bound what one validator can make this one store, forward and serve.

use dalton_types::{Capacity, MonotonicTime, OwnerRate};

use super::StreamKind;
use crate::allowance::LocalBucket;

/// A smaller chunk, and a missing one, costs as much because of its signature and its bookkeeping.
pub const MIN_CHARGE_BYTES: usize = 1024;
/// Pays for a nearly empty last chunk in every regular slot and bid slot.
const BATCH_END_BYTES_PER_S: u64 = 128 * MIN_CHARGE_BYTES as u64;
/// As a multiple of the owner's committed bucket. Unverified chunks may use only the upper half.
const RECEIVE_BURST_FACTOR: u64 = 4;
const BID_OVERDRAFT_FACTOR: u64 = 2;
/// With rotation a relay sends each owner's stream about once. It sends this multiple if two thirds
/// of its region's relays are excluded.
const RELAY_RATE_FACTOR: u64 = 3;
/// Forwarding to fewer targets costs as much, because the relay verifies the signature.
const MIN_CHARGED_TARGET_COUNT: usize = 4;
/// The fractions of the sustained capacity that a near and a distant peer get as repairs.
const NEAR_REPAIR_DIVISOR: u64 = 16;
const DISTANT_REPAIR_DIVISOR: u64 = 64;
const MIN_REPAIR_BYTES_PER_S: u64 = 128 << 10;

#[derive(Clone, Debug, Default)]
pub struct PeerLimits {
    /// Pays for the validator's own chunks and gaps, whoever delivers them.
    receive_bucket: LocalBucket,
    bid_overdraft_bytes: u64,
    relay_bucket: LocalBucket,
    repair_bucket: LocalBucket,
}

impl PeerLimits {
    pub fn set_owner_rate(&mut self, now: MonotonicTime, rate: &OwnerRate) {
        // The committed rate that the owner uses can be a block newer than `rate`.
        let bytes_per_s = rate.bytes_per_s / 4 * 5 + BATCH_END_BYTES_PER_S;
        let size_bytes = RECEIVE_BURST_FACTOR * rate.bucket_bytes;
        let growth_bytes = size_bytes.saturating_sub(self.receive_bucket.get_size_bytes());
        self.receive_bucket.set_rate(now, bytes_per_s, size_bytes);
        // Otherwise an owner whose share grows would fall into the lower half, where all is verified.
        self.receive_bucket.refill(now).balance_bytes += growth_bytes as i64 / 2;
        self.bid_overdraft_bytes = BID_OVERDRAFT_FACTOR * rate.get_granted_overdraft_bytes();
        self.relay_bucket.set_rate(
            now,
            RELAY_RATE_FACTOR * rate.bytes_per_s,
            RELAY_RATE_FACTOR * rate.bucket_bytes,
        );
    }

    pub fn can_receive(&mut self, now: MonotonicTime, kind: StreamKind, size_bytes: usize) -> bool {
        self.get_credit_bytes(now, kind) >= size_bytes
    }

    /// A long gap leaves a quarter of the bucket for the chunks that follow it.
    pub fn count_affordable_gaps(&mut self, now: MonotonicTime, kind: StreamKind) -> usize {
        let reserve_bytes = self.receive_bucket.get_size_bytes() as usize / 4;
        self.get_credit_bytes(now, kind).saturating_sub(reserve_bytes) / MIN_CHARGE_BYTES
    }

    fn get_credit_bytes(&mut self, now: MonotonicTime, kind: StreamKind) -> usize {
        let overdraft_bytes = if kind == StreamKind::Bids { self.bid_overdraft_bytes } else { 0 };
        overdraft_bytes.saturating_add_signed(self.receive_bucket.refill(now).balance_bytes)
            as usize
    }

    /// Returns whether forged chunks of `size_bytes` would leave the owner all that it needs.
    pub fn can_receive_unverified(&mut self, now: MonotonicTime, size_bytes: usize) -> bool {
        let reserve_bytes = self.receive_bucket.get_size_bytes() as usize / 2;
        self.can_receive(now, StreamKind::Regular, size_bytes + reserve_bytes)
    }

    pub fn charge_received(&mut self, now: MonotonicTime, size_bytes: usize) {
        self.receive_bucket.refill(now).balance_bytes -= size_bytes as i64;
    }

    pub fn try_charge_relay(
        &mut self,
        now: MonotonicTime,
        size_bytes: usize,
        target_count: usize,
    ) -> bool {
        let copy_count = target_count.max(MIN_CHARGED_TARGET_COUNT);
        try_charge(&mut self.relay_bucket, now, size_bytes.max(MIN_CHARGE_BYTES) * copy_count)
    }

    pub fn try_charge_repair(
        &mut self,
        now: MonotonicTime,
        capacity: Capacity,
        is_near: bool,
        size_bytes: usize,
    ) -> bool {
        let divisor = if is_near { NEAR_REPAIR_DIVISOR } else { DISTANT_REPAIR_DIVISOR };
        let bytes_per_s = MIN_REPAIR_BYTES_PER_S.max(capacity.sustained_bytes_per_s / divisor);
        self.repair_bucket.set_rate(now, bytes_per_s, bytes_per_s / 2);
        try_charge(&mut self.repair_bucket, now, size_bytes.max(MIN_CHARGE_BYTES))
    }
}

/// Any positive balance pays, so that a chunk larger than the bucket is not refused forever.
fn try_charge(bucket: &mut LocalBucket, now: MonotonicTime, size_bytes: usize) -> bool {
    let balance_bytes = &mut bucket.refill(now).balance_bytes;
    let is_covered = *balance_bytes > 0;
    if is_covered {
        *balance_bytes -= size_bytes as i64;
    }
    is_covered
}
