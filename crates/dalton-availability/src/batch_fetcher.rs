//! Requests for batches that a block needs and this validator lacks.

mod later_epochs;
mod outstanding;
mod source_window;
mod transfer_times;
mod work_stealing;

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_types::replica::Peers;
use dalton_types::{
    BatchId, Height, MAX_VALIDATOR_COUNT, MonotonicTime, TimeVoteSet, ValidatorIndex, ValidatorMask,
};

use self::later_epochs::LaterEpochBuffer;
use self::outstanding::OutstandingCopies;
use self::source_window::SourceWindow;
use self::transfer_times::TransferTimes;
pub use self::work_stealing::MIN_PROPOSAL_FETCH_BYTES;
use self::work_stealing::WorkStealingFetcher;
use crate::timing::{OVERLOAD_FETCH_DELAY, TICK_INTERVAL};
use crate::{Environment, Message, Outbox};

pub const MAX_REQUESTED_BATCH_COUNT: usize = 1024;
/// Catch-up must not fill a peer's send queue, where requests would time out and multiply.
pub const MAX_IN_FLIGHT_BYTES: u64 = 8 << 20;
/// Bounds the duplicate traffic of hedged requests.
const MAX_HEDGED_BYTES: u64 = 128 << 10;
/// A transfer may take this many times as long as the source's measured rate predicts.
const TRANSFER_TIME_FACTOR: u32 = 2;
/// The limit on that time for a batch's first two requests, because the measured rate may be outdated
/// or a Byzantine source's choice. It then doubles per timeout, so that a slow link gets few duplicates.
const MAX_TRANSFER_ALLOWANCE: Duration = Duration::from_millis(500);
const MAX_ALLOWANCE_DOUBLING_COUNT: u32 = 4;
/// The least count while the peers commit without this validator, whose catch-up duplicates would slow.
const BACKGROUND_DOUBLING_COUNT: u32 = 2;
/// A catch-up's first requests precede any measurement, and wait behind resent batches and blocks.
const MIN_BACKGROUND_ALLOWANCE: Duration = Duration::from_secs(1);
/// A source that is still delivering gets this many times as long for a request, up to a limit.
const EXTENSION_FACTOR: u32 = 4;
const MAX_EXTENSION: Duration = Duration::from_secs(1);
/// Each recent failure of a source counts as this delay in the choice among the sources.
const FAILURE_PENALTY: Duration = Duration::from_secs(1);
/// Later blocks can wait for a retry, so they also try the sources that have failed.
const URGENT_BLOCK_COUNT: usize = 8;
/// A block that lacks a batch asks for it at each tick.
const DEMAND_LIFETIME: Duration = TICK_INTERVAL.saturating_mul(2);
/// A catch-up keeps this many batches requested from each source. With fewer, the link idles between
/// answers, and neither its congestion window nor the window of the source grows.
const MIN_BACKGROUND_BATCH_COUNT: u64 = 3;
/// Finding the missing batches of a long backlog takes milliseconds, so answers share that work.
const MIN_REFILL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns what a request gets beyond [`Peers::get_fetch_timeout`] for an expected `transfer_time`.
fn get_transfer_allowance(
    transfer_time: Duration,
    failure_count: u32,
    is_background: bool,
) -> Duration {
    let min_count = if is_background { BACKGROUND_DOUBLING_COUNT } else { 0 };
    let doubling_count =
        failure_count.saturating_sub(1).clamp(min_count, MAX_ALLOWANCE_DOUBLING_COUNT);
    (TRANSFER_TIME_FACTOR * transfer_time).min(MAX_TRANSFER_ALLOWANCE * (1 << doubling_count))
}

/// Returns how many peers to ask. It doubles, so `f` silent peers cost a few timeouts, not `f`.
pub fn get_fan_out(failure_count: u32) -> usize {
    1 << failure_count.min(5)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchMode {
    Normal,
    /// The first `MAX_HEDGED_BYTES` go to as many sources as after one more failure, so that one
    /// source that lost or withholds a batch does not cost a timeout.
    Hedged,
    /// Requests time out later, and the first retry goes to one other source instead of several.
    Damped,
}

impl FetchMode {
    pub fn from_environment(env: &Environment) -> Self {
        if env.overload.is_overloaded() {
            Self::Damped
        } else if env.recovery.are_commits_paused(env.now.monotonic) {
            Self::Hedged
        } else {
            Self::Normal
        }
    }
}

#[derive(Debug)]
struct Request {
    sources: Vec<ValidatorIndex>,
    /// How many of the first sources have claimed to hold the batch, and so can fail.
    holder_count: usize,
    sent_at: MonotonicTime,
    /// What the first source then had to deliver, this batch included.
    queued_bytes: u64,
    /// From then on the request is repeated if the first source has stopped delivering.
    deadline: MonotonicTime,
    /// Replaces `deadline` while no commit waits for the batch.
    background_timeout: Duration,
    /// Whether the first request for the batch was at or above `first_live_height`.
    is_live: bool,
    failure_count: u32,
    /// The lowest height for which the batch is needed, and when it last was.
    demand: (Height, MonotonicTime),
}

impl Request {
    fn get_final_deadline(&self) -> MonotonicTime {
        let timeout = self.deadline.get_duration_since(self.sent_at);
        self.sent_at + (EXTENSION_FACTOR * timeout).min(timeout + MAX_EXTENSION)
    }
}

/// The missing batches of one block.
pub struct MissingBatches<'a> {
    pub height: Height,
    pub time_votes: &'a TimeVoteSet,
    pub ids: Vec<BatchId>,
}

impl MissingBatches<'_> {
    /// Returns whether `source` has listed the batch, or claims to have committed the block.
    fn is_holder(&self, peers: &Peers, source: ValidatorIndex, id: &BatchId) -> bool {
        self.time_votes.has_listing(source, id)
            || peers.get_status(source).committed_height >= self.height
    }
}

#[derive(Debug, Default)]
pub struct BatchFetcher {
    requests: BTreeMap<BatchId, Request>,
    pub work_stealing: WorkStealingFetcher,
    pub later_epochs: LaterEpochBuffer,
    outstanding: OutstandingCopies,
    windows: BTreeMap<ValidatorIndex, SourceWindow>,
    transfer_times: TransferTimes,
    /// When a batch last had to wait for room in a window.
    deferred_at: Option<MonotonicTime>,
    prefetched_at: MonotonicTime,
    /// Whether no commit waits for this fetch.
    is_background: bool,
    /// The lowest height that is not known to be committed anywhere, or `None` during a catch-up.
    /// Requests from this height on wait behind no backlog, and get no `MIN_BACKGROUND_ALLOWANCE`.
    pub first_live_height: Option<Height>,
}

impl BatchFetcher {
    /// If `ids` have `min_bytes`, they are requested from all holders at once. Returns whether they do.
    pub fn enable_work_stealing(
        &mut self,
        now: MonotonicTime,
        ids: &[BatchId],
        min_bytes: u64,
    ) -> bool {
        let is_enabled = self.work_stealing.add_batches(now, ids, min_bytes);
        self.requests.retain(|id, _| !self.work_stealing.contains_batch(id));
        is_enabled
    }

    /// Once commits wait for the fetch, the delays that shrank the windows may have ended.
    pub fn set_background(&mut self, is_background: bool) {
        if std::mem::replace(&mut self.is_background, is_background) && !is_background {
            self.windows.values_mut().for_each(SourceWindow::restore_initial_size);
        }
    }

    pub fn is_requested(&self, id: &BatchId) -> bool {
        self.requests.contains_key(id) || self.work_stealing.contains_batch(id)
    }

    pub fn has_failed(&self, id: &BatchId) -> bool {
        self.requests.get(id).is_some_and(|request| request.failure_count > 0)
    }

    /// Call this for every fetched copy, even if its request has timed out or been answered.
    pub fn record_arrival(
        &mut self,
        now: MonotonicTime,
        sender: ValidatorIndex,
        id: BatchId,
        peers: &Peers,
    ) {
        self.outstanding.record_arrival(id, sender);
        self.transfer_times.record_arrival(now, id, sender, peers.get_awaited_round_trip(sender));
    }

    /// A slow answer shrinks its source's window, so that a Byzantine validator gains little by
    /// answering just within the timeout.
    pub fn handle_answer(
        &mut self,
        now: MonotonicTime,
        sender: ValidatorIndex,
        id: &BatchId,
        peers: &mut Peers,
    ) {
        self.work_stealing.handle_answer(now, sender, id);
        let Some(request) = self.requests.remove(id) else { return };
        if request.sources.first() == Some(&sender) {
            if now <= request.deadline {
                peers.record_fetch_success(sender);
            }
            let window = self.windows.entry(sender).or_default();
            window.record_answer(
                now,
                peers.get_awaited_round_trip(sender),
                request.sent_at,
                request.queued_bytes,
            );
        }
    }

    /// Returns whether to call [`Self::request_batches`] after an answer.
    pub fn begin_refill(&mut self, now: MonotonicTime) -> bool {
        self.deferred_at.take_if(|deferred_at| now >= *deferred_at + MIN_REFILL_INTERVAL).is_some()
    }

    /// Returns whether to search the blocks beyond the execution depth too. There can be thousands, so
    /// it does at most twice per tick.
    pub fn begin_prefetch(&mut self, now: MonotonicTime) -> bool {
        let is_due = now >= self.prefetched_at + TICK_INTERVAL / 2;
        if is_due {
            self.prefetched_at = now;
        }
        is_due
    }

    pub fn retain_requests(&mut self, is_missing: impl Fn(&BatchId) -> bool) {
        self.requests.retain(|id, _| is_missing(id));
        self.work_stealing.retain_batches(is_missing);
    }

    /// The previous session has lost its requests. They count as timeouts, so that a Byzantine source
    /// gains nothing by reconnecting.
    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        self.outstanding.remove_source(peer);
        self.transfer_times.remove_source(peer);
        for request in self.requests.values_mut() {
            if request.sources.first() == Some(&peer) {
                (request.deadline, request.background_timeout) = (request.sent_at, Duration::ZERO);
            }
        }
    }

    pub fn has_spare_capacity(&self) -> bool {
        !self.outstanding.is_full()
    }

    /// Requests each batch that is not in flight, in the order given, from the source that should
    /// deliver it first. After the first block, a batch waits while that source's window is full.
    pub fn request_batches<'a>(
        &mut self,
        now: MonotonicTime,
        blocks: impl Iterator<Item = MissingBatches<'a>>,
        leader: Option<ValidatorIndex>,
        mode: FetchMode,
        peers: &mut Peers,
        outbox: &mut Outbox,
    ) {
        let mut blocks = blocks.filter(|block| !block.ids.is_empty()).peekable();
        self.outstanding.remove_expired(now);
        self.transfer_times.remove_expired(now);
        if blocks.peek().is_none() {
            if self.requests.is_empty() {
                self.outstanding.reset_limit();
                self.transfer_times = TransferTimes::default();
                self.windows.values_mut().for_each(SourceWindow::restore_initial_size);
            }
            return;
        }
        self.record_timeouts(now, mode, peers);
        let ranked_sources = peers.rank_sources();
        let round_trips = ranked_sources.iter().map(|&source| peers.get_awaited_round_trip(source));
        self.work_stealing.remove_expired(now, round_trips.max().unwrap_or_default());
        // These two include the batches that wait for a window.
        let (mut planned_bytes, mut source_bytes) =
            (self.outstanding.get_total_bytes(), [0; MAX_VALIDATOR_COUNT]);
        for (id, request) in &self.requests {
            if let Some(source) = request.sources.first() {
                source_bytes[source.to_usize()] += u64::from(id.size_bytes);
            }
        }
        let mut windows = [SourceWindow::default(); MAX_VALIDATOR_COUNT];
        self.windows.iter().for_each(|(source, &window)| windows[source.to_usize()] = window);
        let get_transfer_time = |source: ValidatorIndex, size_bytes| {
            windows[source.to_usize()]
                .get_transfer_time(peers.get_awaited_round_trip(source), size_bytes)
        };
        // The window of a source that is delivering measures it better than its earlier failures.
        let count_failures = |source: ValidatorIndex| match windows[source.to_usize()].answered_at {
            Some(answered_at) if now <= answered_at + peers.get_fetch_timeout(source) => 0,
            _ => peers.get_fetch_failure_count(source),
        };
        let mut messages: BTreeMap<_, Vec<BatchId>> = BTreeMap::new();
        'blocks: for (block_index, block) in blocks.enumerate() {
            // An owner that did not send its batch may withhold others too, so it is asked last.
            let owners: ValidatorMask = block.ids.iter().map(|id| id.owner).collect();
            let is_withholding = |source| {
                owners.contains(source) && peers.get_status(source).committed_height < block.height
            };
            let mut ranked_sources = ranked_sources.clone();
            ranked_sources.sort_by_key(|&source| is_withholding(source));
            let is_source =
                |source, id: &_| Some(source) == leader || block.is_holder(peers, source, id);
            for (source, id) in self.work_stealing.assign_batches(
                now,
                peers.get_own_index(),
                &block.ids,
                &ranked_sources,
                is_source,
            ) {
                messages.entry((block.height, source)).or_default().push(id);
            }
            for id in block.ids.iter().filter(|id| !self.work_stealing.contains_batch(id)) {
                if let Some(Request { demand, .. }) = self.requests.get_mut(id)
                    && (block.height <= demand.0 || demand.1 + DEMAND_LIFETIME < now)
                {
                    *demand = (block.height, now);
                }
                let previous = self.requests.get(id);
                // A source finds a stored batch only by its block's height, which a prefetch guesses.
                if previous.is_some_and(|it| !it.sources.is_empty() || it.demand.0 < block.height) {
                    continue;
                }
                // Copies that silent sources owe must not keep a retry from the leader.
                let fallback = leader.filter(|&leader| {
                    block_index == 0
                        && previous.is_some()
                        && mode != FetchMode::Damped
                        && ranked_sources.contains(&leader)
                        && !self.outstanding.contains_copy(*id, leader)
                });
                let is_full = match block_index {
                    0 => self.outstanding.is_reserve_full(id),
                    _ => self.outstanding.is_full(),
                };
                if (is_full && fallback.is_none()) || planned_bytes >= 2 * MAX_IN_FLIGHT_BYTES {
                    self.deferred_at = Some(now);
                    break 'blocks;
                }
                let (size_bytes, failure_count) =
                    (u64::from(id.size_bytes), previous.map_or(0, |request| request.failure_count));
                let retry_level = match mode {
                    FetchMode::Hedged
                        if source_bytes.iter().sum::<u64>() + size_bytes <= MAX_HEDGED_BYTES =>
                    {
                        failure_count.saturating_add(1)
                    }
                    FetchMode::Damped => failure_count.saturating_sub(1),
                    _ => failure_count,
                };
                let is_urgent = block_index < URGENT_BLOCK_COUNT || failure_count > 0;
                let penalty = if is_urgent { FAILURE_PENALTY } else { Duration::ZERO };
                ranked_sources.sort_by_cached_key(|&source| {
                    let delay = peers.get_awaited_round_trip(source)
                        + get_transfer_time(source, source_bytes[source.to_usize()] + size_bytes)
                        + penalty * count_failures(source);
                    (is_withholding(source), delay)
                });
                let (mut sources, holder_count) =
                    select_sources(&ranked_sources, peers, &block, id, retry_level);
                let (mut queued_bytes, mut transfer_time) = (0, Duration::ZERO);
                planned_bytes += size_bytes;
                if let Some(&source) = sources.first() {
                    let min_bytes = if self.is_background {
                        MIN_BACKGROUND_BATCH_COUNT * size_bytes
                    } else {
                        0
                    };
                    let is_full = source_bytes[source.to_usize()]
                        >= windows[source.to_usize()].size_bytes.max(min_bytes);
                    source_bytes[source.to_usize()] += size_bytes;
                    if is_full && block_index > 0 {
                        self.deferred_at = Some(now);
                        continue;
                    }
                    queued_bytes = source_bytes[source.to_usize()];
                    transfer_time = get_transfer_time(source, queued_bytes);
                }
                // An honest leader holds every batch that it proposes.
                let is_further_source =
                    |leader: &_| ranked_sources.contains(leader) && !sources.contains(leader);
                sources
                    .extend(leader.filter(|leader| retry_level > 0 && is_further_source(leader)));
                sources.truncate(self.outstanding.get_max_copy_count(size_bytes));
                if let Some(leader) = fallback.filter(|leader| !sources.contains(leader)) {
                    sources.pop();
                    sources.push(leader);
                }
                let get_timeout = |&source: &_| peers.get_fetch_timeout(source);
                let timeout = sources.iter().map(get_timeout).max();
                // A distant source that has not claimed to hold the batch must not delay the retry.
                let holders = sources.iter().take(holder_count);
                let holder_timeout = holders
                    .chain(leader.iter().filter(|leader| sources.contains(leader)))
                    .map(get_timeout)
                    .max();
                let retry_timeout = holder_timeout.filter(|_| holder_count > 0).or(timeout);
                for &source in &sources {
                    self.outstanding.insert_copy(now, *id, source);
                    self.transfer_times.record_request(now, *id, source);
                    messages.entry((block.height, source)).or_default().push(*id);
                }
                let deadline = now
                    + retry_timeout.unwrap_or_default()
                    + get_transfer_allowance(transfer_time, failure_count, false);
                let is_live = match previous {
                    Some(request) => request.is_live,
                    None => self.first_live_height.is_some_and(|height| block.height >= height),
                };
                let min_allowance = if is_live { Duration::ZERO } else { MIN_BACKGROUND_ALLOWANCE };
                let background_timeout = retry_timeout.unwrap_or_default()
                    + get_transfer_allowance(transfer_time, failure_count, true).max(min_allowance);
                self.requests.insert(
                    *id,
                    Request {
                        sources,
                        holder_count,
                        sent_at: now,
                        queued_bytes,
                        deadline,
                        background_timeout,
                        is_live,
                        demand: (block.height, now),
                        failure_count,
                    },
                );
            }
        }
        for ((height, source), ids) in messages {
            tracing::debug!(%height, %source, batch_count = ids.len(), "requesting batches");
            for chunk in ids.chunks(MAX_REQUESTED_BATCH_COUNT) {
                outbox.send_message(source, Message::BatchRequest { height, ids: chunk.to_vec() });
            }
        }
    }

    fn record_timeouts(&mut self, now: MonotonicTime, mode: FetchMode, peers: &mut Peers) {
        let extension = OVERLOAD_FETCH_DELAY * (mode == FetchMode::Damped).into();
        let slow_link_allowance = self.transfer_times.find_slow_link_allowance(peers);
        let mut failed_sources = Vec::new();
        for (id, request) in &mut self.requests {
            let Some(&source) = request.sources.first() else { continue };
            let is_source_lost = !request.sources.iter().any(|&source| peers.is_reachable(source));
            let window = self.windows.entry(source).or_default();
            let transfer_time = window
                .get_transfer_time(peers.get_awaited_round_trip(source), id.size_bytes.into());
            let max_pause = peers.get_fetch_timeout(source)
                + get_transfer_allowance(transfer_time, request.failure_count, self.is_background);
            let is_delivering =
                window.answered_at.is_some_and(|answered_at| now < answered_at + max_pause);
            // A source answers in order, except that batches in memory overtake stored ones.
            let is_skipped = window.last_answered_request > (request.sent_at, request.queued_bytes);
            let deadline = if self.is_background {
                let factor = if is_delivering { EXTENSION_FACTOR } else { 1 };
                request.sent_at + factor * request.background_timeout
            } else if is_skipped && mode == FetchMode::Hedged && request.sources.len() == 1 {
                request.deadline.min(request.sent_at + peers.get_fetch_timeout(source))
            } else if is_delivering {
                request.get_final_deadline()
            } else {
                request.deadline
            };
            let has_session_ended = request.deadline == request.sent_at;
            let may_be_in_transit = slow_link_allowance.is_some_and(|allowance| {
                let timeout = peers.get_fetch_timeout(source) + allowance;
                let arrived_at = self.transfer_times.get_last_arrival_time(source);
                !has_session_ended
                    && now < request.sent_at.max(arrived_at.unwrap_or_default()) + timeout
                    && now < request.sent_at + EXTENSION_FACTOR * timeout
            });
            if (deadline + extension <= now && !may_be_in_transit) || is_source_lost {
                request.sources.iter().for_each(|&it| self.transfer_times.record_timeout(it));
                failed_sources.extend(request.sources.drain(..).take(request.holder_count));
                request.failure_count = request.failure_count.saturating_add(1);
            }
        }
        failed_sources.sort_unstable();
        failed_sources.dedup();
        if !failed_sources.is_empty() {
            self.outstanding.record_timeout();
        }
        for source in failed_sources {
            tracing::debug!(%source, "a request for batches has timed out");
            peers.record_fetch_failure(source);
            self.windows.entry(source).or_default().record_timeout();
        }
    }
}

/// Returns whom to ask, and how many of the first claim to hold the batch.
///
/// Prefers peers that listed the batch or committed the block. After a failure any peer will do:
/// those that listed it may have lost it in a crash, while those that prepared the block have not.
fn select_sources(
    ranked_sources: &[ValidatorIndex],
    peers: &Peers,
    block: &MissingBatches<'_>,
    id: &BatchId,
    failure_count: u32,
) -> (Vec<ValidatorIndex>, usize) {
    let has_batch = |source: &ValidatorIndex| block.is_holder(peers, *source, id);
    let fan_out = get_fan_out(failure_count);
    let mut sources: Vec<_> =
        ranked_sources.iter().copied().filter(has_batch).take(fan_out).collect();
    let holder_count = sources.len();
    if failure_count > 0 || sources.is_empty() {
        sources.extend(ranked_sources.iter().filter(|source| !has_batch(source)).take(fan_out));
    }
    (sources, holder_count)
}

#[cfg(test)]
mod tests;
