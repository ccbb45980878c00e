//! The pace at which peers' requests for batches are answered.
//!
//! A request is small and its answer large, so Byzantine peers could fill this validator's uplink and
//! make its bids late. An answer therefore waits until one of three budgets covers it:
//!
//! 1. The requester's own, which is its stake share of the serving capacity. That is 5/4 of the
//!    sustained capacity, and at most the burst capacity.
//! 2. As many bytes as a majority of the stake has each requested recently. Honest validators then
//!    need that much from this one, which may be the only holder.
//! 3. One serving capacity that all requesters share equally.
//!
//! A peer that is catching up gets only an equal part of one serving capacity from a validator whose
//! uplink has had a queue. Its fetch then spreads over all uplinks, instead of filling the nearest.
//!
//! Whatever the budgets, an answer also waits for space in the send queue to its requester.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dalton_types::{BatchId, Capacity, Height, MAX_BATCH_BYTES, MonotonicTime, ValidatorIndex};

use crate::Environment;
use crate::allowance::LocalBucket;
use crate::send_queues::SendQueues;

/// Answers pause at this size of the send queue, a quarter of its limit. The estimate of that size
/// can lack the answers of one link status interval.
const MAX_SEND_QUEUE_BYTES: u64 = 8 << 20;
/// Per peer. Further requests are dropped.
const MAX_QUEUED_COUNT: usize = 4096;
/// By then the requester has asked another peer.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(2);
/// A smaller batch costs as much, because it may need a disk read.
const MIN_CHARGE_BYTES: u64 = 1024;
const OWN_BURST_BYTES: u64 = 256 << 10;
/// The shared bucket holds the refill of two ticks.
const SHARED_BURST_MS: u64 = 100;
/// A slower answer would time out at the requester.
const MIN_SHARED_BYTES_PER_S: u64 = 10_000_000;
/// The recent byte counts halve at this interval.
const DECAY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct QueuedRequest {
    pub height: Height,
    pub id: BatchId,
    requested_at: MonotonicTime,
}

fn get_charge_bytes(id: &BatchId) -> u64 {
    u64::from(id.size_bytes).clamp(MIN_CHARGE_BYTES, MAX_BATCH_BYTES)
}

fn has_queue_space(send_queues: &SendQueues, peer: ValidatorIndex) -> bool {
    send_queues.get_queued_bytes(peer) < MAX_SEND_QUEUE_BYTES
}

#[derive(Debug, Default)]
struct Requester {
    queue: VecDeque<QueuedRequest>,
    bucket: LocalBucket,
    requested_bytes: u64,
    served_bytes: u64,
}

impl Requester {
    fn get_next_charge(&self) -> Option<u64> {
        self.queue.front().map(|request| get_charge_bytes(&request.id))
    }

    fn pop_request(
        &mut self,
        peer: ValidatorIndex,
        send_queues: &mut SendQueues,
    ) -> Option<(ValidatorIndex, QueuedRequest)> {
        let request = self.queue.pop_front()?;
        self.served_bytes += get_charge_bytes(&request.id);
        send_queues.record_batch(peer, &request.id);
        Some((peer, request))
    }
}

#[derive(Debug, Default)]
pub struct BatchServer {
    requesters: BTreeMap<ValidatorIndex, Requester>,
    shared_bucket: LocalBucket,
    decayed_at: MonotonicTime,
}

impl BatchServer {
    pub fn queue_requests(
        &mut self,
        now: MonotonicTime,
        peer: ValidatorIndex,
        height: Height,
        ids: &[BatchId],
    ) {
        self.decay_counts(now);
        let requester = self.requesters.entry(peer).or_default();
        for &id in ids.iter().take(MAX_QUEUED_COUNT - requester.queue.len()) {
            requester.requested_bytes += get_charge_bytes(&id);
            requester.queue.push_back(QueuedRequest { height, id, requested_at: now });
        }
    }

    pub fn has_requests(&self) -> bool {
        self.requesters.values().any(|requester| !requester.queue.is_empty())
    }

    /// Returns the requests to answer now. With `has_backlog`, own batches are waiting for the
    /// uplink, and the shared budget is not used.
    pub fn take_due_requests(
        &mut self,
        env: &Environment,
        send_queues: &mut SendQueues,
        has_backlog: bool,
    ) -> Vec<(ValidatorIndex, QueuedRequest)> {
        let (now, context) = (env.now.monotonic, &env.identity.context);
        let validators = &context.validators;
        let Capacity { sustained_bytes_per_s, burst_bytes_per_s } =
            context.parameters.get_capacity();
        // An uplink that carries the burst capacity has none of it to spare at a peak.
        let capacity = burst_bytes_per_s.min(sustained_bytes_per_s / 4 * 5);
        self.decay_counts(now);
        let demands = self.requesters.iter().map(|(&peer, it)| (peer, Reverse(it.requested_bytes)));
        let demands = demands.chain([(env.identity.index, Reverse(u64::MAX))]);
        let majority_bytes = validators
            .find_weighted_quantile(demands, validators.get_majority_stake())
            .map_or(0, |Reverse(size_bytes)| if size_bytes == u64::MAX { 0 } else { size_bytes });

        let is_capped =
            |peer| env.peers.get_status(peer).is_catching_up && env.overload.is_uplink_limited(now);
        let mut due = Vec::new();
        for (&peer, requester) in self.requesters.iter_mut().filter(|(_, it)| !it.queue.is_empty())
        {
            while requester
                .queue
                .pop_front_if(|it| it.requested_at + MAX_QUEUE_TIME < now)
                .is_some()
            {}
            let share = u128::from(capacity) * u128::from(validators.get_stake(peer).0)
                / u128::from(validators.get_total_stake().0);

            let bytes_per_s = match is_capped(peer) {
                true => capacity.max(MIN_SHARED_BYTES_PER_S) / validators.get_count() as u64,
                false => share as u64,
            };
            let burst_bytes =
                if is_capped(peer) { bytes_per_s * SHARED_BURST_MS / 1000 } else { 0 };
            requester.bucket.set_rate(now, bytes_per_s, burst_bytes.max(OWN_BURST_BYTES));
            while has_queue_space(send_queues, peer)
                && let Some(charge_bytes) = requester.get_next_charge()
            {
                let bucket = requester.bucket.refill(now);
                if requester.served_bytes + charge_bytes > majority_bytes {
                    if charge_bytes.min(OWN_BURST_BYTES) > bucket.get_credit_bytes() {
                        break;
                    }
                    bucket.balance_bytes -= charge_bytes as i64;
                }
                due.extend(requester.pop_request(peer, send_queues));
            }
        }

        let bytes_per_s = capacity.max(MIN_SHARED_BYTES_PER_S);
        self.shared_bucket.set_rate(now, bytes_per_s, bytes_per_s * SHARED_BURST_MS / 1000);
        let bucket = self.shared_bucket.refill(now);
        while !has_backlog && bucket.balance_bytes > 0 {
            let waiting = (self.requesters.iter_mut())
                .filter(|(peer, _)| !is_capped(**peer) && has_queue_space(send_queues, **peer))
                .filter_map(|(&peer, it)| Some((it.get_next_charge()?, peer, it)));
            let Some((charge_bytes, peer, requester)) =
                waiting.min_by_key(|(charge_bytes, _, it)| it.served_bytes + charge_bytes)
            else {
                break;
            };
            bucket.balance_bytes -= charge_bytes as i64;
            due.extend(requester.pop_request(peer, send_queues));
        }
        due
    }

    fn decay_counts(&mut self, now: MonotonicTime) {
        let elapsed = now.get_duration_since(self.decayed_at);
        let shift = (elapsed.as_millis() / DECAY_INTERVAL.as_millis()).min(63);
        if shift > 0 {
            self.decayed_at = now;
            for requester in self.requesters.values_mut() {
                requester.requested_bytes >>= shift;
                requester.served_bytes >>= shift;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Harness;

    /// Every 10 ms for 10 s, peer `i` of 63 requests `get_count(i)` batches of 10 KB. Returns the
    /// KB/s that each validator is served.
    fn measure_rates(has_backlog: bool, get_count: impl Fn(u16) -> usize) -> Vec<u64> {
        let (mut harness, mut server) = (Harness::new(64), BatchServer::default());
        let id = BatchId { size_bytes: 10_000, ..harness.create_batch(0, 1).id };
        let mut served_counts = vec![0; 64];
        for now_ms in (0..10_000).step_by(10) {
            harness.set_time(now_ms);
            for peer in 1..64 {
                let (now, ids) = (harness.env.now.monotonic, vec![id; get_count(peer)]);
                server.queue_requests(now, ValidatorIndex(peer), Height(1), &ids);
            }
            for (peer, _) in
                server.take_due_requests(&harness.env, &mut SendQueues::default(), has_backlog)
            {
                served_counts[peer.to_usize()] += 1;
            }
        }
        served_counts
    }

    #[test]
    fn f_peers_and_one_more_share_one_capacity_beyond_their_stake() {
        for (has_backlog, expected) in [(false, 1500..1600), (true, 390..420)] {
            let rates = measure_rates(has_backlog, |peer| if peer <= 22 { 50 } else { 0 });
            assert!(rates[1..=22].iter().all(|rate| expected.contains(rate)), "{rates:?}");
        }
    }

    #[test]
    fn answers_wait_for_space_in_the_send_queue() {
        let (harness, mut server) = (Harness::new(4), BatchServer::default());
        let id = BatchId { size_bytes: 1 << 20, ..harness.create_batch(0, 1).id };
        for peer in (1..4).map(ValidatorIndex) {
            server.queue_requests(harness.env.now.monotonic, peer, Height(1), &[id; 40]);
        }
        let mut send_queues = SendQueues::default();
        for (is_drained, expected_count) in [(true, 3 * 8), (false, 0), (true, 3 * 8)] {
            if is_drained {
                send_queues.handle_link_statuses(&[]);
            }
            let due = server.take_due_requests(&harness.env, &mut send_queues, false);
            assert_eq!(due.len(), expected_count);
        }
    }

    #[test]
    fn a_lone_requester_gets_the_whole_capacity() {
        let rate = measure_rates(false, |peer| if peer == 1 { 50 } else { 0 })[1];
        assert!((25_000..26_000).contains(&rate), "{rate}");
    }

    #[test]
    fn a_majority_gets_what_it_requests_and_flooders_little_more() {
        let rates = measure_rates(false, |peer| if peer <= 21 { 100 } else { 10 });
        assert!(rates[1..].iter().all(|rate| (9900..12_000).contains(rate)), "{rates:?}");
    }
}
