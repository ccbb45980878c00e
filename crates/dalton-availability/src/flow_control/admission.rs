//! What the queue in front of the window may accept.

use std::cmp::Reverse;
use std::time::Duration;

use dalton_types::{CUTOFF_GUARD_MS, MonotonicTime, Timestamp};

use super::window::MIN_QUEUE;
use super::{FlowController, get_usable_rate};
use crate::Environment;
use crate::account_shares::Headroom;

/// How long transfers may wait for saturated links or a backlog of work.
const MAX_SATURATED_WAIT: Duration = Duration::from_millis(100);
/// The same at a bottleneck, which a short burst may have reached.
const MAX_BURST_WAIT: Duration = Duration::from_millis(300);
/// Bids that take a saturated link this long to repeat need it for themselves before a cutoff.
const MIN_REPETITION_TIME: Duration = Duration::from_millis(30);
/// Fewer uncommitted bids than this need few repairs, and do not displace transfers in a shortage.
const MIN_BID_PEAK_BYTES: u64 = 32 << 10;
/// Work that waits this long shows a shortage of CPU time. It is half of what limits admission.
const MIN_SHORTAGE_DELAY: Duration = Duration::from_millis(100);
const SHORTAGE_MEMORY: Duration = Duration::from_secs(2);
/// The share of a link for new bids. The rest is for their repetition in bid slots.
const BID_FRACTION: f64 = 0.65;
/// The same on links with a queue, which must also drain that and repair what it has dropped.
const DELAYED_BID_FRACTION: f64 = 0.45;
const MAX_BID_QUEUE: Duration = Duration::from_millis(250);

fn convert_to_bytes(duration: Duration, bytes_per_s: f64) -> u64 {
    (bytes_per_s * duration.as_secs_f64()) as u64
}

impl FlowController {
    /// Returns the limit on the queue, which holds `waiting_bytes`. An empty one has room for a
    /// transaction of `size_bytes`.
    pub fn get_queue_limit(&self, waiting_bytes: u64, size_bytes: u64) -> Headroom {
        let max_wait = if self.is_limiting() { MAX_SATURATED_WAIT } else { MAX_BURST_WAIT };
        let mut limit_bytes = convert_to_bytes(max_wait, self.get_max_bytes_per_s());
        if self.is_saturated() {
            limit_bytes = limit_bytes
                .min(convert_to_bytes(MAX_SATURATED_WAIT, self.window.get_bytes_per_s()));
        }
        Headroom::from_used_bytes(waiting_bytes, limit_bytes + 2 * size_bytes)
    }

    /// Call this at each tick. A *shortage* is a sign that the machine is near its limit: work waits, or
    /// chunks to a majority are lost. An interface's short queue drops them without any delay.
    pub fn update_shortage(&mut self, now: MonotonicTime, work_delay: Duration) {
        // A single sample can result from a pause of the process.
        let lasting_delay = std::mem::replace(&mut self.work_delay, work_delay).min(work_delay);
        if std::mem::take(&mut self.has_new_overflow) || lasting_delay > MIN_SHORTAGE_DELAY {
            self.shortage_at = Some(now);
        }
        self.shortage_at.take_if(|time| *time + SHORTAGE_MEMORY < now);
    }

    /// Returns whether there is no room for transfers before a cutoff. Either the queue of saturated links
    /// would make a bid late, or they must repeat `uncommitted_bid_bytes`, or those meet a shortage.
    pub fn is_reserved_for_bids(&self, uncommitted_bid_bytes: u64) -> bool {
        let min_bytes = convert_to_bytes(MIN_REPETITION_TIME, self.window.get_bytes_per_s());
        (self.is_saturated() && (self.was_delayed || uncommitted_bid_bytes > min_bytes))
            || (self.shortage_at.is_some() && uncommitted_bid_bytes > MIN_BID_PEAK_BYTES)
    }

    /// Returns the limit within which a bid arrives by the close of `cutoff_ms`, if there is one.
    /// A link without a queue takes a bid of any size.
    pub fn find_bid_limit(&self, env: &Environment, cutoff_ms: Timestamp) -> Option<Headroom> {
        let (bytes_per_s, one_way_delay) = self.bid_path?;
        let queue = self.bids_drained_at.get_duration_since(env.now.monotonic);
        let lead_ms = cutoff_ms.get_ms_since(env.now.to_timestamp().add_ms(CUTOFF_GUARD_MS));
        let max_queue = Duration::from_millis(lead_ms).saturating_sub(one_way_delay);
        let [used_bytes, capacity_bytes] =
            [queue, max_queue.min(MAX_BID_QUEUE)].map(|it| convert_to_bytes(it, bytes_per_s));
        (queue > MIN_QUEUE).then(|| Headroom::from_used_bytes(used_bytes, capacity_bytes))
    }

    pub fn record_bid(&mut self, env: &Environment, size_bytes: u64) {
        if let Some((bytes_per_s, _)) = self.bid_path {
            let duration = Duration::from_secs_f64(size_bytes as f64 / bytes_per_s);
            self.bids_drained_at = self.bids_drained_at.max(env.now.monotonic) + duration;
        }
    }

    /// A bid counts if more than `f` stake holds it, so only the best paths to that stake limit bids.
    /// Their rate is known from a bottleneck, or while each has a standing queue.
    pub(super) fn find_bid_path(&self, env: &Environment) -> Option<(f64, Duration)> {
        let validators = &env.identity.context.validators;
        let describe_path = |peer| {
            let path = self.get_path(peer);
            let mut bytes_per_s = get_usable_rate(path.get_bottleneck_bytes_per_s());
            if self.window.has_standing_queue() && path.forward_delay > MIN_QUEUE {
                bytes_per_s = bytes_per_s.min(self.window.get_bytes_per_s());
            }
            (peer, Reverse(bytes_per_s as u64))
        };
        let (peers, stake) = (|| env.peers.iter_reachable(), validators.get_witness_stake());
        let Reverse(bytes_per_s) =
            validators.find_weighted_quantile(peers().map(describe_path), stake)?;
        let fraction = if self.was_delayed { DELAYED_BID_FRACTION } else { BID_FRACTION };
        Some((fraction * bytes_per_s as f64, env.peers.find_round_trip(peers(), stake)? / 2))
    }
}
