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
use dalton_types::{BatchId, CUTOFF_GUARD_MS, MonotonicTime, Timestamp, ValidatorIndex};

use crate::account_shares::Headroom;
use crate::environment::Environment;
use crate::timing::{
    CONGESTED_LINK_DELAY, CONGESTION_MEMORY, CUTOFF_LINK_DELAY_TARGET, CUTOFF_QUIET_PERIOD_MS,
    LINK_DELAY_TARGET,
};

/// More than an owner's slots in 3 s.
const MAX_SENT_BATCH_COUNT: usize = 512;
/// The lowest rate estimate. A light load is never limited, and a link that recovers is noticed.
const MIN_BYTES_PER_S: f64 = 32_000.0;

/// Names the last batch of the recipient that the sender has received.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchReceipt {
    /// Zero if there is none.
    pub slot_ms: Timestamp,
    /// How long before `sent_ms` the batch arrived.
    pub age_ms: u16,
    pub sent_ms: Timestamp,
}

#[derive(Clone, Copy, Debug)]
struct SentBatch {
    sequence: u64,
    slot_ms: Timestamp,
    size_bytes: f64,
    /// None of its bytes left before this.
    opened_at: MonotonicTime,
    flushed_at: MonotonicTime,
}

/// A departure is an arrival at the peer, less the propagation delay.
#[derive(Clone, Copy, Debug, Default)]
struct Link {
    /// The sequence number of the first batch without a receipt.
    next_sequence: u64,
    last_departure_at: MonotonicTime,
    bytes_per_s: f64,
    has_queue: bool,
    congested_until: MonotonicTime,
    /// Whether, in this period of congestion, `bytes_per_s` was measured on a link that never idled.
    is_capacity_known: bool,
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
    pub fn record_admission(&mut self, now: MonotonicTime, size_bytes: u64) {
        self.unflushed.get_or_insert((0, now)).0 += size_bytes;
        for queue in [&mut self.transfer_queue, &mut self.bid_queue].into_iter().flatten() {
            queue.add_bytes(now, size_bytes as f64);
        }
    }

    pub fn record_flush(&mut self, now: MonotonicTime, id: &BatchId) {
        let (unflushed_bytes, opened_at) = self.unflushed.take().unwrap_or((0, now));
        // A batch may leave transfers waiting, and may repeat bids that were flushed before.
        if unflushed_bytes > id.size_bytes.into() {
            self.unflushed = Some((
                unflushed_bytes - u64::from(id.size_bytes),
                if id.is_in_bid_slot() { opened_at } else { now },
            ));
        }
        self.sent.push_back(SentBatch {
            sequence: self.sent.back().map_or(0, |last| last.sequence + 1),
            slot_ms: id.flush_ms,
            size_bytes: id.size_bytes.into(),
            opened_at,
            flushed_at: now,
        });
        if self.sent.len() > MAX_SENT_BATCH_COUNT {
            self.sent.pop_front();
        }
    }

    /// Counts the repetitions of bids that now wait for a bid slot. None of those bytes has left.
    pub fn record_repetition(&mut self, now: MonotonicTime, unflushed_bytes: u64) {
        self.unflushed = Some((unflushed_bytes, now));
    }

    /// The batches of an earlier connection say nothing about the new one.
    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        let next_sequence = self.sent.back().map_or(0, |last| last.sequence + 1);
        self.links.insert(peer, Link { next_sequence, ..Link::default() });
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
        // The receipt covers the departures up to this. The first bound needs no synchronized clock,
        // and the second is not affected by a delay of the receipt itself.
        let round_trip = env.peers.get_round_trip(peer);
        let sent_at = env.now.get_monotonic_time_at(receipt.sent_ms.min(env.now.to_timestamp()));
        let horizon = subtract(received_at, round_trip).min(subtract(sent_at, round_trip / 2));

        let link = self.links.entry(peer).or_default();
        let start = self.sent.partition_point(|batch| batch.sequence < link.next_sequence);
        let pending = &self.sent.make_contiguous()[start..];
        let last_index = pending.iter().position(|batch| batch.slot_ms == receipt.slot_ms);
        let (received, pending) = pending.split_at(last_index.map_or(0, |index| index + 1));
        let get_rate = |link: &Link, size_bytes: f64, first: &SentBatch, end: MonotonicTime| {
            let busy_time = end.get_duration_since(link.last_departure_at.max(first.opened_at));
            size_bytes / busy_time.as_secs_f64().max(0.001)
        };

        let (mut delay, mut rate) = (Duration::ZERO, None);
        if let Some(last) = received.last() {
            let departure_at = subtract(horizon, Duration::from_millis(receipt.age_ms.into()))
                .max(last.flushed_at);
            // The link may have idled before any of them.
            let mut size_bytes = 0.0;
            let rates = received.iter().rev().map(|first| {
                size_bytes += first.size_bytes;
                get_rate(link, size_bytes, first, departure_at)
            });
            rate = rates.reduce(f64::max);
            delay = departure_at.get_duration_since(last.flushed_at);
            (link.next_sequence, link.last_departure_at) = (last.sequence + 1, departure_at);
        }
        if let Some(next) =
            pending.first().filter(|next| next.flushed_at + CONGESTED_LINK_DELAY < horizon)
        {
            // Only the overdue batch has met a queue, and it gives an upper bound.
            if delay <= CONGESTED_LINK_DELAY {
                let max_rate = get_rate(link, next.size_bytes, next, horizon);
                rate = Some(if link.has_queue { link.bytes_per_s.min(max_rate) } else { max_rate });
            }
            delay = delay.max(horizon.get_duration_since(next.flushed_at));
        }
        let Some(rate) = rate else { return };
        let had_queue = std::mem::replace(&mut link.has_queue, delay > CONGESTED_LINK_DELAY);
        let was_congested = env.now.monotonic < link.congested_until;
        link.is_capacity_known &= was_congested;
        if link.has_queue {
            link.congested_until = env.now.monotonic + CONGESTION_MEMORY;
            link.is_capacity_known |= had_queue;
        }
        // A link that has idled can carry more than it did.
        let is_lower_bound = was_congested && !(had_queue && link.has_queue);
        link.bytes_per_s = if is_lower_bound { link.bytes_per_s.max(rate) } else { rate };
    }

    /// Call this at each tick. Bid slots may repeat `early_bid_bytes`, and bids overtake the
    /// `waiting_transfer_bytes` that have not been sent.
    pub fn update_limits(
        &mut self,
        env: &Environment,
        early_bid_bytes: u64,
        waiting_transfer_bytes: u64,
    ) {
        let (now, validators) = (env.now.monotonic, &env.identity.context.validators);
        let congested = self.links.iter().filter(|(_, link)| now < link.congested_until);
        let queues: BTreeMap<_, _> = congested
            .filter(|&(&peer, _)| env.peers.is_reachable(peer))
            .map(|(&peer, link)| {
                (
                    peer,
                    self.predict_queue(
                        link,
                        env.peers.get_round_trip(peer),
                        waiting_transfer_bytes,
                    ),
                )
            })
            .collect();
        let longest_first = queues.iter().map(|(&peer, &queue)| (peer, Reverse(queue)));
        self.transfer_queue = validators
            .find_weighted_quantile(longest_first, validators.get_majority_stake())
            .map(|Reverse(mut queue)| {
                queue.add_bytes(now, waiting_transfer_bytes as f64);
                queue
            });
        let get_arrival = |peer| {
            let queue = queues.get(&peer).filter(|_| self.links[&peer].is_capacity_known);
            (peer, queue.map(|&queue| (queue.drained_at + queue.one_way_delay, queue)))
        };
        let arrivals = env.peers.iter_reachable().map(get_arrival);
        let deciding = validators.find_weighted_quantile(arrivals, validators.get_witness_stake());
        self.bid_queue = deciding.flatten().map(|(_, mut queue)| {
            // A bid may use half of its lead, so this reserves the repetitions' whole time.
            queue.add_bytes(now, early_bid_bytes as f64 / 2.0);
            queue
        });
    }

    /// Returns whether own batches wait for longer than the limit on transfers would allow.
    pub fn has_backlog(&self, now: MonotonicTime) -> bool {
        self.transfer_queue.is_some_and(|queue| queue.drained_at > now + LINK_DELAY_TARGET)
    }

    fn predict_queue(&self, link: &Link, round_trip: Duration, unsent_bytes: u64) -> LinkQueue {
        let mut queue = LinkQueue {
            drained_at: link.last_departure_at,
            bytes_per_s: link.bytes_per_s.max(MIN_BYTES_PER_S) as u64,
            one_way_delay: round_trip / 2,
        };
        let start = self.sent.partition_point(|batch| batch.sequence < link.next_sequence);
        for batch in self.sent.range(start..) {
            queue.add_bytes(batch.opened_at, batch.size_bytes);
        }
        if let Some((size_bytes, opened_at)) = self.unflushed {
            queue.add_bytes(opened_at, size_bytes.saturating_sub(unsent_bytes) as f64);
        }
        queue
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
        let headroom = queue.get_headroom(env.now.monotonic, max_delay);
        let is_idle = queue.drained_at <= env.now.monotonic;
        (!is_idle || 2 * size_bytes <= headroom.capacity_bytes).then_some(headroom)
    }
}
