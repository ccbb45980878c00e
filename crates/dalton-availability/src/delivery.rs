//! The measured delivery of this validator's batches, and the admission limits that follow from it.
//!
//! Each heartbeat carries a [`BatchReceipt`]. Receipts are end-to-end, so they show a queue whether
//! it is in this process, in the network or at the receiver. Once a link has one, its rate is
//! estimated from the receipts, and its queue is predicted from the bytes admitted since. So the
//! limit reacts to each admission at once, although a receipt takes a round trip.
//!
//! Transfers are limited by the links to a majority of the stake, so `f` Byzantine peers and a slow
//! honest one limit nothing. A bid is refused only if at most `f` stake would hold it at the close,
//! when it cannot count. See `journal/delivery-admission.md`.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    BatchId, CUTOFF_GUARD_MS, MonotonicTime, Timestamp, ValidatorIndex, ValidatorMask,
};

use crate::Environment;
use crate::account_shares::Headroom;
use crate::allowance::LocalBucket;
use crate::dissemination::{get_link_threshold, list_receivers};
use crate::timing::{
    CONGESTED_LINK_DELAY, CONGESTION_MEMORY, CUTOFF_LINK_DELAY_TARGET, CUTOFF_QUIET_PERIOD_MS,
    LINK_DELAY_TARGET, RECEIPT_TIMEOUT, SATURATED_LINK_DELAY,
};

/// The lowest rate estimate. A light load is never limited, and a link that recovers is noticed.
const MIN_BYTES_PER_S: f64 = 32_000.0;
/// A light load is not the cause of a delay, so fewer late bytes than this are no congestion.
const MIN_LATE_BYTES: f64 = 4096.0;
/// The rate is measured over at least this, and the highest of so many samples counts.
const MIN_SAMPLE_MS: u64 = 150;
const RATE_SAMPLE_COUNT: usize = 16;
/// The shares of a congested link's rate for all admitted bytes, and for bids. The rest is for
/// repairs, and for repeating the bids in bid slots.
const USABLE_FRACTION: f64 = 0.85;
const BID_FRACTION: f64 = 0.5;
/// The bids that keep their reliable copy on saturated links: half of the lowest rate estimate.
const COPIED_BID_BYTES_PER_S: u64 = 16_000;
const MAX_BID_BURST: Duration = Duration::from_millis(300);
/// More than an owner's slots between two heartbeats.
pub const MAX_ARRIVAL_COUNT: usize = 128;

/// What the sender has received of the recipient's batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchReceipt {
    /// The slot of each batch completed since the last receipt, and how many ms before `sent_ms`.
    pub arrivals: Vec<(Timestamp, u16)>,
    /// The payload of the new chunks since then, which counts even if no batch completes.
    pub chunk_bytes: u32,
    pub sent_ms: Timestamp,
}

#[derive(Clone, Copy, Debug)]
struct SentBatch {
    /// The peers that have acknowledged it, or have connected since.
    recipients: ValidatorMask,
    slot_ms: Timestamp,
    size_bytes: f64,
    bid_bytes: f64,
    /// None of its bytes left before this.
    opened_at: MonotonicTime,
    flushed_at: MonotonicTime,
}

/// A departure is an arrival at the peer, less the propagation delay.
#[derive(Clone, Debug, Default)]
struct Link {
    /// The receipts cover the departures up to this.
    horizon: MonotonicTime,
    /// The start of the current rate sample, and its bytes in chunks and in whole batches.
    sample: (Timestamp, f64, f64),
    /// In bytes per second, newest first.
    rates: VecDeque<f64>,
    has_long_queue: bool,
    congested_until: MonotonicTime,
    /// Whether two receipts in a row have shown a long queue in this period of congestion. Until then
    /// the rate may be that of the load, and limiting bids by it would refuse some that count.
    is_capacity_known: bool,
}

impl Link {
    fn get_usable_rate(&self) -> u64 {
        (USABLE_FRACTION * self.rates.iter().copied().fold(MIN_BYTES_PER_S, f64::max)) as u64
    }

    fn record_bytes(&mut self, time_ms: Timestamp, chunk_bytes: f64, batch_bytes: f64) {
        let (start_ms, earlier_chunk_bytes, earlier_batch_bytes) = self.sample;
        self.sample =
            (start_ms, earlier_chunk_bytes + chunk_bytes, earlier_batch_bytes + batch_bytes);
        let elapsed_ms = time_ms.0.abs_diff(start_ms.0);
        if elapsed_ms >= MIN_SAMPLE_MS {
            // Repairs complete many batches at once, so those count only if they came whole.
            let size_bytes = if self.sample.1 > 0.0 { self.sample.1 } else { self.sample.2 };
            self.rates.push_front(size_bytes * 1000.0 / elapsed_ms as f64);
            self.rates.truncate(RATE_SAMPLE_COUNT);
            self.sample = (time_ms, 0.0, 0.0);
        }
    }
}

#[derive(Debug, Default)]
pub struct DeliveryMonitor {
    sent: VecDeque<SentBatch>,
    links: BTreeMap<ValidatorIndex, Link>,
    /// The bytes admitted since the last flush, and when the first of them was.
    unflushed: Option<(u64, MonotonicTime)>,
    /// The links that decide about transfers and about bids, if they are congested.
    transfer_queue: Option<LinkQueue>,
    bid_queue: Option<LinkQueue>,
    /// When the admitted bids would have departed at [`BID_FRACTION`] of that link's rate.
    bids_paced_until: MonotonicTime,
    copy_bucket: LocalBucket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct LinkQueue {
    /// When all admitted bytes will have departed.
    drained_at: MonotonicTime,
    bytes_per_s: u64,
    one_way_delay: Duration,
}

impl LinkQueue {
    fn add_bytes(&mut self, ready_at: MonotonicTime, size_bytes: f64) {
        let duration = Duration::from_secs_f64(size_bytes / self.bytes_per_s as f64);
        self.drained_at = self.drained_at.max(ready_at) + duration;
    }

    fn get_headroom(&self, now: MonotonicTime, max_delay: Duration) -> Headroom {
        let convert = |delay: Duration| (delay.as_secs_f64() * self.bytes_per_s as f64) as u64;
        let delay = self.drained_at.get_duration_since(now);
        Headroom::from_used_bytes(convert(delay), convert(max_delay))
    }
}

impl DeliveryMonitor {
    pub fn record_admission(&mut self, now: MonotonicTime, size_bytes: u64, is_bid: bool) {
        self.unflushed.get_or_insert((0, now)).0 += size_bytes;
        let bid_queue = self.bid_queue.as_mut().filter(|_| is_bid);
        for queue in self.transfer_queue.iter_mut().chain(bid_queue) {
            queue.add_bytes(now, size_bytes as f64);
        }
        if let Some(mut pacer) = self.get_bid_pacer().filter(|_| is_bid) {
            pacer.add_bytes(now, size_bytes as f64);
            self.bids_paced_until = pacer.drained_at;
        }
    }

    fn get_bid_pacer(&self) -> Option<LinkQueue> {
        let queue = self.bid_queue?;
        let bytes_per_s = (queue.bytes_per_s as f64 / USABLE_FRACTION * BID_FRACTION) as u64;
        Some(LinkQueue { drained_at: self.bids_paced_until, bytes_per_s, ..queue })
    }

    pub fn record_flush(&mut self, now: MonotonicTime, id: &BatchId, bid_bytes: u64) {
        let (unflushed_bytes, opened_at) = self.unflushed.take().unwrap_or((0, now));
        // A batch may leave transfers waiting, and may repeat bids that were flushed before.
        if unflushed_bytes > id.size_bytes.into() {
            self.unflushed = Some((
                unflushed_bytes - u64::from(id.size_bytes),
                if id.is_in_bid_slot() { opened_at } else { now },
            ));
        }
        self.sent.push_back(SentBatch {
            recipients: ValidatorMask::EMPTY,
            slot_ms: id.flush_ms,
            size_bytes: id.size_bytes.into(),
            bid_bytes: bid_bytes as f64,
            opened_at,
            flushed_at: now,
        });
    }

    /// Counts the repetitions of bids that now wait for a bid slot. None of those bytes has left.
    pub fn record_repetition(&mut self, now: MonotonicTime, unflushed_bytes: u64) {
        self.unflushed = Some((unflushed_bytes, now));
    }

    /// The batches of an earlier connection say nothing about the new one.
    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        self.links.remove(&peer);
        self.sent.iter_mut().for_each(|batch| batch.recipients |= peer.into());
    }

    pub fn handle_receipt(
        &mut self,
        env: &Environment,
        peer: ValidatorIndex,
        receipt: BatchReceipt,
        received_at: MonotonicTime,
    ) {
        let subtract = |time: MonotonicTime, duration: Duration| {
            MonotonicTime(time.0.saturating_sub(duration.as_nanos() as u64))
        };
        // The first bound needs no synchronized clock,
        // and the second is not affected by a delay of the receipt itself.
        let round_trip = env.peers.get_round_trip(peer);
        let sent_at = env.now.get_monotonic_time_at(receipt.sent_ms.min(env.now.to_timestamp()));
        let horizon = subtract(received_at, round_trip).min(subtract(sent_at, round_trip / 2));

        let (mut batch_bytes, mut late_bytes) = (0.0, [0.0; 2]);
        for batch in self.sent.iter_mut().filter(|batch| !batch.recipients.contains(peer)) {
            let mut arrivals = receipt.arrivals.iter().take(MAX_ARRIVAL_COUNT);
            let mut departure_at = horizon;
            if let Some(&(_, age_ms)) = arrivals.find(|(slot_ms, _)| *slot_ms == batch.slot_ms) {
                departure_at = subtract(horizon, Duration::from_millis(age_ms.into()));
                batch.recipients |= peer.into();
                batch_bytes += batch.size_bytes;
            }
            for (total_bytes, delay) in
                late_bytes.iter_mut().zip([CONGESTED_LINK_DELAY, SATURATED_LINK_DELAY])
            {
                if departure_at > batch.flushed_at + delay {
                    *total_bytes += batch.size_bytes;
                }
            }
        }
        let link = self.links.entry(peer).or_default();
        link.record_bytes(receipt.sent_ms, receipt.chunk_bytes.into(), batch_bytes);
        link.horizon = horizon;
        let [has_queue, has_long_queue] = late_bytes.map(|size_bytes| size_bytes >= MIN_LATE_BYTES);
        let had_long_queue = std::mem::replace(&mut link.has_long_queue, has_long_queue);
        link.is_capacity_known &= env.now.monotonic < link.congested_until;
        if has_queue {
            link.congested_until = env.now.monotonic + CONGESTION_MEMORY;
            link.is_capacity_known |= had_long_queue && has_long_queue;
        }
    }

    /// Call this at each tick. The `due_bid_bytes` wait for a bid slot, and bids overtake the
    /// `waiting_transfer_bytes` that have not been sent.
    pub fn update_limits(
        &mut self,
        env: &Environment,
        due_bid_bytes: u64,
        waiting_transfer_bytes: u64,
    ) {
        let (now, validators) = (env.now.monotonic, &env.identity.context.validators);
        let lifetime =
            Duration::from_millis(env.identity.context.parameters.get_batch_lifetime_ms());
        while self.sent.pop_front_if(|batch| batch.flushed_at + lifetime < now).is_some() {}
        self.record_overdue_receipts(env);
        let congested = self.links.iter().filter(|(_, link)| now < link.congested_until);
        let queues: BTreeMap<_, _> = congested
            .filter(|&(&peer, _)| env.peers.is_reachable(peer))
            .map(|(&peer, link)| {
                (peer, self.predict_queue(env, peer, link, waiting_transfer_bytes))
            })
            .collect();
        let receivers = list_receivers(env);
        let longest_first = queues.iter().map(|(&peer, &queue)| (peer, Reverse(queue)));
        let longest_first = longest_first.filter(|(peer, _)| receivers.contains(*peer));
        let threshold = get_link_threshold(env, receivers, validators.get_majority_stake());
        self.transfer_queue = validators.find_weighted_quantile(longest_first, threshold).map(
            |Reverse(mut queue)| {
                queue.add_bytes(now, waiting_transfer_bytes as f64);
                queue
            },
        );
        let get_arrival = |peer| {
            let queue = queues.get(&peer).filter(|_| self.links[&peer].is_capacity_known);
            let queue = queue.map(|&queue| self.predict_bid_queue(peer, queue));
            (peer, queue.map(|queue| (queue.drained_at + queue.one_way_delay, queue)))
        };
        let arrivals = env.peers.iter_reachable().map(get_arrival);
        let deciding = validators.find_weighted_quantile(arrivals, validators.get_witness_stake());
        self.bid_queue = deciding.flatten().map(|(_, mut queue)| {
            queue.add_bytes(now, due_bid_bytes as f64);
            queue
        });
    }

    /// Heavy loss holds up the heartbeats too.
    fn record_overdue_receipts(&mut self, env: &Environment) {
        let now = env.now.monotonic;
        for (&peer, link) in &mut self.links {
            let timeout = env.peers.get_round_trip(peer) + RECEIPT_TIMEOUT;
            if link.horizon + timeout > now {
                continue;
            }
            let overdue = self.sent.iter().take_while(|batch| batch.flushed_at + timeout < now);
            let overdue = overdue.filter(|batch| !batch.recipients.contains(peer));
            if overdue.map(|batch| batch.size_bytes).sum::<f64>() >= MIN_LATE_BYTES {
                (link.congested_until, link.is_capacity_known) = (now + CONGESTION_MEMORY, true);
            }
        }
    }

    pub fn is_limiting_bids(&self) -> bool {
        self.bid_queue.is_some()
    }

    /// Returns whether the links can afford a reliable copy of the batch. Random loss delays batches
    /// as a queue does, and is when a light load of bids needs the copy most.
    pub fn try_charge_copy(&mut self, now: MonotonicTime, id: &BatchId) -> bool {
        self.copy_bucket.set_rate(now, COPIED_BID_BYTES_PER_S, COPIED_BID_BYTES_PER_S / 2);
        !self.is_limiting_bids() || self.copy_bucket.refill(now).try_charge_batch(id, 0)
    }

    /// Returns whether own batches wait for longer than the limit on transfers would allow.
    pub fn has_backlog(&self, now: MonotonicTime) -> bool {
        self.transfer_queue.is_some_and(|queue| queue.drained_at > now + LINK_DELAY_TARGET)
    }

    fn predict_queue(
        &self,
        env: &Environment,
        peer: ValidatorIndex,
        link: &Link,
        unsent_bytes: u64,
    ) -> LinkQueue {
        let mut queue = LinkQueue {
            drained_at: MonotonicTime::default(),
            bytes_per_s: link.get_usable_rate(),
            one_way_delay: env.peers.get_round_trip(peer) / 2,
        };
        self.add_pending_batches(&mut queue, peer, |batch| batch.size_bytes);
        if let Some((size_bytes, opened_at)) = self.unflushed {
            queue.add_bytes(opened_at, size_bytes.saturating_sub(unsent_bytes) as f64);
        }
        queue
    }

    /// Returns the queue that the bids would form alone, because due bids overtake the transfers.
    fn predict_bid_queue(&self, peer: ValidatorIndex, queue: LinkQueue) -> LinkQueue {
        let mut queue = LinkQueue { drained_at: MonotonicTime::default(), ..queue };
        self.add_pending_batches(&mut queue, peer, |batch| batch.bid_bytes);
        queue
    }

    fn add_pending_batches(
        &self,
        queue: &mut LinkQueue,
        peer: ValidatorIndex,
        get_bytes: fn(&SentBatch) -> f64,
    ) {
        let horizon = self.links[&peer].horizon;
        for batch in self.sent.iter().filter(|batch| !batch.recipients.contains(peer)) {
            let is_overdue = batch.flushed_at < horizon;
            queue.add_bytes(if is_overdue { horizon } else { batch.opened_at }, get_bytes(batch));
        }
    }

    /// Returns the rate that the links to more than `f` stake have lately carried.
    pub fn estimate_bytes_per_s(&self, env: &Environment) -> u64 {
        let validators = &env.identity.context.validators;
        let rates = self.links.iter().map(|(&peer, link)| (peer, Reverse(link.get_usable_rate())));
        let rate = validators.find_weighted_quantile(rates, validators.get_witness_stake());
        rate.map_or(MIN_BYTES_PER_S as u64, |Reverse(bytes_per_s)| bytes_per_s)
    }

    /// Returns the limit on a transaction of `size_bytes`, if there is one. `cutoff_ms` is given for
    /// a bid. A link without a queue takes a transaction of any size.
    pub fn find_limit(
        &self,
        env: &Environment,
        size_bytes: u64,
        cutoff_ms: Option<Timestamp>,
        next_cutoff_ms: impl FnOnce() -> Option<Timestamp>,
    ) -> Option<Headroom> {
        let get_lead_ms = |cutoff_ms: Timestamp| cutoff_ms.get_ms_since(env.now.to_timestamp());
        let (queue, max_delay) = match cutoff_ms {
            Some(cutoff_ms) => {
                let queue = self.bid_queue?;
                let lead_ms = get_lead_ms(cutoff_ms).min(CUTOFF_QUIET_PERIOD_MS);
                let lead = Duration::from_millis(lead_ms.saturating_sub(CUTOFF_GUARD_MS));
                // The other half covers the error of the rate.
                (queue, lead.saturating_sub(queue.one_way_delay) / 2)
            }
            None => {
                let queue = self.transfer_queue?;
                let is_near = next_cutoff_ms()
                    .is_some_and(|cutoff_ms| get_lead_ms(cutoff_ms) <= CUTOFF_QUIET_PERIOD_MS);
                (queue, if is_near { CUTOFF_LINK_DELAY_TARGET } else { LINK_DELAY_TARGET })
            }
        };
        let find_headroom = |(queue, max_delay): (LinkQueue, Duration)| {
            let headroom = queue.get_headroom(env.now.monotonic, max_delay);
            let is_idle = queue.drained_at <= env.now.monotonic;
            (!is_idle || 2 * size_bytes <= headroom.capacity_bytes).then_some(headroom)
        };
        let pacer = cutoff_ms.and(self.get_bid_pacer()).map(|pacer| (pacer, MAX_BID_BURST));
        let limits = pacer.into_iter().chain([(queue, max_delay)]).filter_map(find_headroom);
        limits.min_by_key(|headroom| headroom.free_bytes)
    }
}
