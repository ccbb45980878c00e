//! Flow control: how fast this validator sends its own batches, and so what it admits.
//!
//! Chunks leave through one paced window of unacknowledged bytes. Bids never wait for it, but count
//! against it, so transfers get what the bids leave. Peers acknowledge in [`Receipt`]s, which are
//! end-to-end: they show a queue in this process, on the path or at the receiver.
//!
//! Only the paths to a majority of the stake can saturate the window, so the Byzantine validators and
//! one slow honest one limit nothing. See `docs/capacity.md` and `journal/flow-control.md`.

mod admission;
mod processing;
mod receipt;
#[cfg(test)]
mod tests;
mod window;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use dalton_types::{
    LINK_STATUS_INTERVAL, LinkStatus, MonotonicTime, Stake, ValidatorIndex, ValidatorMask,
};

use self::processing::ProcessingRate;
pub use self::receipt::{ArrivalMeter, Receipt, ReceiptRequest};
use self::receipt::{BOTTLENECK_LIFETIME, Path};
use self::window::{MIN_QUEUE, Sample, TARGET_QUEUE, Window};
use crate::dissemination::StreamMessage;
use crate::timing::BACKLOGGED_LINK_DELAY;
use crate::{Environment, Message};

/// The requests per window, and the same on saturated links.
const REQUESTS_PER_WINDOW: [u64; 2] = [3, 8];
/// Requests and receipts cost about 5% of this.
const MIN_REQUEST_SPACING_BYTES: u64 = 6000;
/// A request is also sent at this interval while the window is full or the links are delayed.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PENDING_REQUEST_COUNT: usize = 64;
/// Two full chunks on the smallest path.
const MIN_BURST_BYTES: u64 = 2000;
/// The share of a bottleneck for own chunks. The rest is for votes, repairs and fetches.
const USABLE_FRACTION: f64 = 0.92;
/// Pacing at this rate still allows a burst, which corrects an estimate that is too low.
const MIN_BOTTLENECK_BYTES_PER_S: f64 = 64_000.0;
/// A higher rate may be that of the transport's own pacing, and counts as no bottleneck.
const MAX_BOTTLENECK_BYTES_PER_S: u32 = 10_000_000;
/// A bottleneck may be shared by all links of this many owners, as in a region's uplink.
const MAX_SHARING_OWNER_COUNT: f64 = 6.0;
/// A limited owner that delivers this share of its usable rate has saturated the links.
const SATURATED_FRACTION: f64 = 0.7;
/// A path overflows if its peer lacks this share of the bytes in flight, and more than one chunk.
const OVERFLOW_DIVISOR: u64 = 16;
const MIN_OVERFLOW_BYTES: u64 = 2048;
/// Bids delay later transfers by at most this.
const MAX_PACING_DEBT: Duration = Duration::from_millis(250);

/// On saturated links, transfers wait while the commit lag exceeds a block interval, this many round
/// trips and this allowance.
const BACKLOG_ROUND_TRIP_COUNT: u32 = 3;
const BACKLOG_ALLOWANCE: Duration = Duration::from_millis(400);
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(5);
/// The delay that a stall of the peers causes ends sooner than this.
const MIN_BLOCKING_DELAY_DURATION: Duration = Duration::from_millis(250);
/// A pair of rate probes can share a larger packet.
const MAX_PROBED_PACKET_BYTES: usize = 1500;
const LOW_RATE_MEMORY: Duration = Duration::from_secs(30);

/// A point in the sequence of all bytes that this process has sent.
#[derive(Clone, Copy, Debug, Default)]
struct Acknowledgement {
    offset_bytes: u64,
    sent_at: MonotonicTime,
    received_at: MonotonicTime,
}

#[derive(Clone, Copy, Debug, Default)]
struct PendingRequest {
    request: ReceiptRequest,
    offset_bytes: u64,
    /// The latest when the request was sent.
    previous: Acknowledgement,
}

/// The own payload since the last [`FlowController::record_output`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ChunkOutput {
    /// Added to a batch. It may still wait for the rest of its chunk or burst.
    pub released_bytes: u64,
    pub sent_bytes: u64,
    /// The chunks that went to every peer without a relay.
    pub direct_chunk_count: usize,
}

#[derive(Debug, Default)]
pub struct FlowController {
    window: Window,
    pub processing: ProcessingRate,
    sent_bytes: u64,
    acknowledgement: Acknowledgement,
    /// When the released bytes are paid for at the pacing rate.
    paced_until: MonotonicTime,
    limited_at: Option<MonotonicTime>,
    pending_requests: VecDeque<PendingRequest>,
    last_request: PendingRequest,
    burst_count: u16,
    last_burst_at: MonotonicTime,
    paths: BTreeMap<ValidatorIndex, Path>,
    links: BTreeMap<ValidatorIndex, LinkStatus>,
    /// The peers for which chunks waited in the transport at the last link status, and at the last two.
    queued_peers: [ValidatorMask; 2],
    /// Whether the links to a majority were delayed at the last link status.
    was_delayed: bool,
    /// The last link status at which they were not.
    undelayed_at: MonotonicTime,
    base_round_trip: Duration,
    bottleneck_bytes_per_s: Option<u32>,
    /// Whether commits wait for a fetch, with which transfers would compete.
    is_fetch_awaited: bool,
    /// Whether that fetch is a catch-up behind a bottleneck. It stays set until commits resume,
    /// because the peer fetches its last blocks after it has stopped reporting the catch-up.
    is_catch_up_awaited: bool,
    /// Since when transfers have waited for a commit lag on saturated links, and that lag.
    backlog: Option<(MonotonicTime, Duration)>,
    /// The commit lag that remained although transfers had waited for [`MAX_BACKLOG_DURATION`].
    unrelated_lag: Duration,
    low_rate_until: MonotonicTime,
    /// The rate for bids in bytes per second, and their one-way delay.
    bid_path: Option<(f64, Duration)>,
    bids_drained_at: MonotonicTime,
    /// The inputs and the result of [`Self::update_shortage`].
    has_new_overflow: bool,
    work_delay: Duration,
    shortage_at: Option<MonotonicTime>,
}

impl FlowController {
    /// Returns whether the links have lately carried less than this validator had to send.
    pub fn is_saturated(&self) -> bool {
        self.window.is_saturated()
    }

    /// Returns whether the links or the machines limit this validator.
    pub fn is_limiting(&self) -> bool {
        self.is_saturated() || self.processing.get_limit_bytes_per_s().is_some()
    }

    /// Returns the commit lag, if transfers must wait for it to end.
    pub fn get_backlog(&self) -> Option<Duration> {
        self.backlog.map(|(_, commit_lag)| commit_lag)
    }

    /// Returns whether the links are slow: by probes, or because all together have lately been
    /// saturated at the rate of one bottleneck.
    pub fn update_slow_links(&mut self, now: MonotonicTime, has_slow_probes: bool) -> bool {
        self.window.has_slow_probes = has_slow_probes;
        has_slow_probes || now < self.low_rate_until
    }

    /// Saturates the window if the links to a majority overflow, and have packets too large for rate probes.
    /// With many validators that takes no chunk.
    pub fn detect_overflow(&mut self, env: &Environment) {
        let has_overflow = |peer| {
            (self.links.get(&peer)).is_some_and(|it| {
                it.has_overflow && it.max_datagram_bytes > MAX_PROBED_PACKET_BYTES
            })
        };
        if find_majority_value(env, has_overflow) == Some(true) {
            self.window.record_saturation(env.now.monotonic);
        }
    }

    /// `commit_lag` is the age of the last committed block, or of an older uncommitted own batch.
    ///
    /// Receipts miss much of what an overflow drops, and the votes and repairs that share the links.
    /// Commits miss nothing. But a leader controls them, so a backlog starts only with a sign of
    /// saturation, and a lag that outlasts it has another cause.
    pub fn update_backlog(&mut self, env: &Environment, commit_lag: Duration) {
        let now = env.now.monotonic;
        let interval = Duration::from_millis(env.identity.context.parameters.block_interval_ms);
        let max_lag =
            interval + BACKLOG_ROUND_TRIP_COUNT * self.base_round_trip + BACKLOG_ALLOWANCE;
        if commit_lag <= max_lag {
            self.unrelated_lag = Duration::ZERO;
        } else if self.backlog.is_some_and(|(since, _)| since + MAX_BACKLOG_DURATION <= now) {
            self.unrelated_lag = commit_lag;
        }
        // An overflow can drop the receipts that would show it.
        let is_blocked = self.undelayed_at + MIN_BLOCKING_DELAY_DURATION <= now
            && (self.is_saturated()
                || self.get_unacknowledged_bytes() >= self.window.get_size_bytes());
        let since = self.backlog.take().map(|(since, _)| since);
        if env.is_quorum_reachable
            && commit_lag > max_lag + self.unrelated_lag
            && (since.is_some() || is_blocked || self.window.has_saturation_sign())
        {
            self.backlog = Some((since.unwrap_or(now), commit_lag));
            self.window.record_backlog(now, since.is_none());
        }
    }

    pub fn has_standing_queue(&self) -> bool {
        self.window.has_standing_queue()
    }

    /// Returns what the window and its pacing allow now.
    pub fn get_free_bytes(&self, now: MonotonicTime) -> u64 {
        if self.is_fetch_awaited {
            return 0;
        }
        let credit = (now + LINK_STATUS_INTERVAL).get_duration_since(self.paced_until.max(now));
        let paced_bytes = credit.as_secs_f64() * self.get_pacing_rate();
        paced_bytes.min(self.window.get_size_bytes() - self.get_unacknowledged_bytes()) as u64
    }

    fn get_unacknowledged_bytes(&self) -> f64 {
        (self.sent_bytes - self.acknowledgement.offset_bytes) as f64
    }

    /// Returns the bytes per second that spread the window over most of its period.
    fn get_pacing_rate(&self) -> f64 {
        let gain = if self.is_saturated() { 1.1 } else { 1.25 };
        let period_s = self.window.get_period_s(self.base_round_trip);
        (gain * self.window.get_size_bytes() / period_s).min(self.get_max_bytes_per_s())
    }

    fn get_max_bytes_per_s(&self) -> f64 {
        let processing_limit = self.processing.get_limit_bytes_per_s();
        get_usable_rate(self.bottleneck_bytes_per_s).min(processing_limit.unwrap_or(f64::MAX))
    }

    pub fn get_request_spacing_bytes(&self) -> u64 {
        let size_bytes = self.window.get_size_bytes() as u64;
        let spacing_bytes = size_bytes / REQUESTS_PER_WINDOW[usize::from(self.is_saturated())];
        spacing_bytes.max(MIN_REQUEST_SPACING_BYTES).min(size_bytes / 2)
    }

    pub fn record_output(&mut self, env: &mut Environment, output: ChunkOutput) {
        let now = env.now.monotonic;
        let duration =
            Duration::from_secs_f64(output.released_bytes as f64 / self.get_pacing_rate());
        self.paced_until = (self.paced_until.max(now) + duration).min(now + MAX_PACING_DEBT);
        self.sent_bytes += output.sent_bytes;
        let is_burst = output.direct_chunk_count > 1 && output.sent_bytes >= MIN_BURST_BYTES;
        if is_burst {
            (self.burst_count, self.last_burst_at) = (self.burst_count.wrapping_add(1), now);
        }
        if self.get_free_bytes(now) == 0 && !self.is_fetch_awaited {
            self.limited_at = Some(now);
        }
        if self.sent_bytes - self.last_request.offset_bytes >= self.get_request_spacing_bytes() {
            self.request_receipts(env);
        }
    }

    fn request_receipts(&mut self, env: &mut Environment) {
        let request = ReceiptRequest {
            number: self.last_request.request.number + 1,
            sent_at: env.now.monotonic,
            burst_count: self.burst_count,
        };
        self.last_request = PendingRequest {
            request,
            offset_bytes: self.sent_bytes,
            previous: self.acknowledgement,
        };
        if self.pending_requests.len() == MAX_PENDING_REQUEST_COUNT {
            self.pending_requests.pop_front();
        }
        self.pending_requests.push_back(self.last_request);
        for peer in list_receivers(env).iter_indexes() {
            env.outbox.send_message(peer, Message::Stream(StreamMessage::ReceiptRequest(request)));
        }
    }

    pub fn handle_receipt(&mut self, env: &Environment, peer: ValidatorIndex, receipt: Receipt) {
        let (number, round_trip) = (receipt.request.number, self.get_round_trip(peer));
        let path = self.paths.entry(peer).or_default();
        if path.request_number < number && number <= self.last_request.request.number {
            path.record_receipt(env.now.monotonic, receipt, round_trip);
            if self.pending_requests.front().is_some_and(|it| it.request.number <= number) {
                self.acknowledge_requests(env);
            }
        }
    }

    /// The path of an earlier session says nothing about the new one.
    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        self.paths.remove(&peer);
    }

    pub fn handle_link_statuses(&mut self, env: &mut Environment, links: &[LinkStatus]) {
        let now = env.now.monotonic;
        self.window.handle_tick(now);
        self.expire_bottlenecks(env);
        self.links = links.iter().map(|link| (link.peer, *link)).collect();
        let has_unsent_chunks = |link: &&LinkStatus| {
            link.queue_delay > BACKLOGGED_LINK_DELAY
                && link.bulk_queue_delay.is_zero()
                && link.queued_bytes as f64 > self.window.get_size_bytes() / 8.0
        };
        let queued: ValidatorMask =
            links.iter().filter(has_unsent_chunks).map(|link| link.peer).collect();
        self.queued_peers = [queued, queued - (queued - self.queued_peers[0])];
        self.update_awaited_fetch(env);
        self.base_round_trip =
            self.find_deciding_value(env, |peer| self.get_round_trip(peer)).unwrap_or_default();
        self.bid_path = self.find_bid_path(env);

        let delay =
            find_majority_value(env, |peer| self.links.get(&peer).map(|link| link.queue_delay));
        let is_delayed = delay.flatten() > Some(TARGET_QUEUE);
        if !is_delayed {
            self.undelayed_at = now;
        }
        if std::mem::replace(&mut self.was_delayed, is_delayed)
            && is_delayed
            && (self.window.has_slow_probes || self.has_bottleneck(env))
        {
            self.window.record_saturation(now);
        }
        let egress_bytes_per_s = self.window.get_bytes_per_s() * links.len() as f64;
        if self.is_saturated() && egress_bytes_per_s < MAX_BOTTLENECK_BYTES_PER_S.into() {
            self.low_rate_until = now + LOW_RATE_MEMORY;
        }
        let (new_bytes, size_bytes) =
            (self.sent_bytes - self.last_request.offset_bytes, self.window.get_size_bytes());
        if ((is_delayed && new_bytes >= 2 * MIN_REQUEST_SPACING_BYTES)
            || self.get_unacknowledged_bytes() >= size_bytes)
            && self.last_request.request.sent_at + REQUEST_INTERVAL <= now
        {
            self.request_receipts(env);
        }
        // The receivers may have changed.
        self.acknowledge_requests(env);
    }

    /// Light traffic has no bursts, so nothing else would show that a bottleneck has ended. Saturated
    /// links confirm theirs without any.
    fn expire_bottlenecks(&mut self, env: &Environment) {
        if self.is_saturated() {
            return;
        }
        let (now, mut has_expired) = (env.now.monotonic, false);
        for path in self.paths.values_mut() {
            has_expired |= path.expire_measurement(now);
            if self.last_burst_at + BOTTLENECK_LIFETIME < now {
                path.burst_count = self.burst_count;
            }
        }
        if has_expired {
            self.update_bottleneck(env);
        }
    }

    fn update_bottleneck(&mut self, env: &Environment) {
        let get_bottleneck =
            |peer| Reverse(self.get_path(peer).get_bottleneck_bytes_per_s().unwrap_or(u32::MAX));
        self.bottleneck_bytes_per_s = find_majority_value(env, get_bottleneck).map(|rate| rate.0);
    }

    fn update_awaited_fetch(&mut self, env: &Environment) {
        let are_commits_paused = env.recovery.are_commits_paused(env.now.monotonic);
        // A lagging peer gets no new batches, so each one would add to what it must fetch.
        let is_lagging = |peer| env.peers.get_status(peer).is_catching_up;
        self.is_catch_up_awaited = match does_quorum_need_any(env, is_lagging) {
            true => self.is_catch_up_awaited || self.has_bottleneck(env),
            false => self.is_catch_up_awaited && are_commits_paused && env.is_quorum_reachable,
        };
        let is_fetching = |peer| {
            self.links.get(&peer).is_some_and(|link| link.bulk_queue_delay > BACKLOGGED_LINK_DELAY)
        };
        self.is_fetch_awaited = self.is_catch_up_awaited
            || (are_commits_paused && does_quorum_need_any(env, is_fetching));
    }

    /// Advances the window to the newest request that enough stake has answered.
    fn acknowledge_requests(&mut self, env: &Environment) {
        let number = match self
            .find_deciding_value(env, |peer| Reverse(self.get_path(peer).request_number))
        {
            Some(Reverse(number)) => number,
            None if env.is_quorum_reachable => u64::MAX,
            None => return,
        };
        let pop_request = || self.pending_requests.pop_front_if(|it| it.request.number <= number);
        let Some(pending) = std::iter::from_fn(pop_request).last() else { return };
        let (now, sent_at, previous) =
            (env.now.monotonic, pending.request.sent_at, pending.previous);

        self.update_bottleneck(env);
        let usable_bytes_per_s = get_usable_rate(self.bottleneck_bytes_per_s);
        let max_missing_bytes = MIN_OVERFLOW_BYTES
            .max((pending.offset_bytes - previous.offset_bytes) / OVERFLOW_DIVISOR);
        let has_overflow = |peer| {
            self.get_path(peer).missing_bytes > max_missing_bytes
                || self.queued_peers[1].contains(peer)
        };
        // Lost chunks stay in the window until they are repaired.
        let missing_bytes = self.find_deciding_value(env, |peer| self.get_path(peer).missing_bytes);
        let offset_bytes = pending
            .offset_bytes
            .saturating_sub(missing_bytes.unwrap_or(0))
            .max(self.acknowledgement.offset_bytes);
        // Neither a burst of requests nor one of receipts may raise the rate.
        let period = now
            .get_duration_since(previous.received_at)
            .max(sent_at.get_duration_since(previous.sent_at))
            .max(Duration::from_millis(1));
        let get_delay = |peer| self.get_path(peer).forward_delay;
        let sample = Sample {
            sent_at,
            acknowledged_bytes: offset_bytes - self.acknowledgement.offset_bytes,
            bytes_per_s: (offset_bytes - previous.offset_bytes) as f64 / period.as_secs_f64(),
            base_round_trip: self
                .find_deciding_value(env, |peer| self.get_round_trip(peer))
                .unwrap_or_default(),
            forward_delay: self.find_deciding_value(env, get_delay).unwrap_or_default(),
            is_majority_delayed: find_majority_value(env, get_delay) > Some(MIN_QUEUE),
            has_bottleneck: self.has_bottleneck(env),
            has_overflow: self.find_deciding_value(env, has_overflow) == Some(true),
            is_limited: self.limited_at >= Some(sent_at),
        };
        self.acknowledgement = Acknowledgement { offset_bytes, sent_at, received_at: now };
        self.has_new_overflow |= sample.has_overflow;
        self.window.record_sample(now, sample, usable_bytes_per_s / USABLE_FRACTION);
        if sample.is_limited
            && self.window.get_bytes_per_s() > SATURATED_FRACTION * usable_bytes_per_s
        {
            self.window.record_saturation(now);
        }
    }

    /// Returns whether the links to a majority have a bottleneck that the current load could fill.
    pub fn has_bottleneck(&self, env: &Environment) -> bool {
        let egress_bytes_per_s =
            self.window.get_bytes_per_s() * list_receivers(env).get_count() as f64;
        get_usable_rate(self.bottleneck_bytes_per_s)
            < (MAX_SHARING_OWNER_COUNT * egress_bytes_per_s).min(MAX_BOTTLENECK_BYTES_PER_S.into())
    }

    /// Returns the value by which the window moves. On saturated links it is the worst within the
    /// best quorum, because commits wait for what that quorum loses.
    fn find_deciding_value<T: Ord>(
        &self,
        env: &Environment,
        get_value: impl Fn(ValidatorIndex) -> T,
    ) -> Option<T> {
        match self.is_saturated() {
            true => find_value_reached_by(
                env,
                env.identity.context.validators.get_witness_stake(),
                get_value,
            ),
            false => find_majority_value(env, get_value),
        }
    }

    fn get_path(&self, peer: ValidatorIndex) -> Path {
        self.paths.get(&peer).copied().unwrap_or_default()
    }

    fn get_round_trip(&self, peer: ValidatorIndex) -> Duration {
        self.links.get(&peer).map_or(Duration::ZERO, |link| link.round_trip)
    }
}

/// Returns whether a quorum is reachable, but not without the peers for which `is_selected` holds.
fn does_quorum_need_any(env: &Environment, is_selected: impl Fn(ValidatorIndex) -> bool) -> bool {
    let validators = &env.identity.context.validators;
    let others = env.peers.iter_reachable().filter(|&peer| !is_selected(peer));
    env.is_quorum_reachable && validators.sum_stake(others) < validators.get_quorum_stake()
}

fn get_usable_rate(bottleneck_bytes_per_s: Option<u32>) -> f64 {
    let bytes_per_s = bottleneck_bytes_per_s.filter(|&rate| rate <= MAX_BOTTLENECK_BYTES_PER_S);
    MIN_BOTTLENECK_BYTES_PER_S.max(USABLE_FRACTION * f64::from(bytes_per_s.unwrap_or(u32::MAX)))
}

fn find_majority_value<T: Ord>(
    env: &Environment,
    get_value: impl Fn(ValidatorIndex) -> T,
) -> Option<T> {
    find_value_reached_by(env, env.identity.context.validators.get_majority_stake(), get_value)
}

/// Returns the greatest value that peers with `stake` reach, or `None` if the peers have too little.
fn find_value_reached_by<T: Ord>(
    env: &Environment,
    stake: Stake,
    get_value: impl Fn(ValidatorIndex) -> T,
) -> Option<T> {
    let (validators, receivers) = (&env.identity.context.validators, list_receivers(env));
    let values = receivers.iter_indexes().map(|peer| (peer, Reverse(get_value(peer))));
    Some(validators.find_weighted_quantile(values, get_link_threshold(env, receivers, stake))?.0)
}

/// Returns the peers that get this validator's new batches.
fn list_receivers(env: &Environment) -> ValidatorMask {
    let is_receiver =
        |&peer: &_| peer != env.identity.index && !env.peers.get_status(peer).is_catching_up;
    env.peers.iter_reachable().filter(is_receiver).collect()
}

/// Returns the stake of `receivers` whose slow links reach `threshold`. The other peers count as slow,
/// because no batch reaches them either. Otherwise one stopped validator could disable backpressure.
fn get_link_threshold(env: &Environment, receivers: ValidatorMask, threshold: Stake) -> Stake {
    let validators = &env.identity.context.validators;
    let receiving_stake = validators.sum_stake(receivers.iter_indexes()).0;
    let peer_stake = validators.get_total_stake().0 - validators.get_stake(env.identity.index).0;
    let threshold = threshold.0.min(peer_stake.max(validators.get_witness_stake().0));
    Stake(threshold.saturating_sub(peer_stake - receiving_stake).max(1))
}
