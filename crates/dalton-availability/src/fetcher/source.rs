//! The requests that one source has not answered, its window, and their timeouts.
//!
//! A source answers in order, so a request times out when the source stops delivering, not when its
//! queue is long. A request cannot be cancelled, so it occupies the window after its timeout too.
//! A silent source is therefore asked for little, and a slow link gets few duplicates.
//!
//! The window follows the rule of FAST TCP: it settles where answers take [`TARGET_QUEUE_DELAY`]
//! longer than a round trip. So a fetch uses the bandwidth that live traffic leaves.

use std::collections::VecDeque;
use std::time::Duration;

use dalton_types::MonotonicTime;

use super::{FetchItem, MAX_IN_FLIGHT_BYTES};

/// The queue is at the source, behind its live traffic. A shorter one leaves the link idle at times.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(150);
const MIN_WINDOW_BYTES: u64 = 8 << 10;
const MAX_WINDOW_BYTES: u64 = MAX_IN_FLIGHT_BYTES / 4;
/// The delay of a smaller answer can be latency or a stall rather than a lack of bandwidth.
const MIN_MEASURED_BYTES: u64 = 128 << 10;
/// The limit on the transfer time of an item's first two requests, because a Byzantine source
/// chooses its own rate. It then doubles per timeout.
const MAX_TRANSFER_ALLOWANCE: Duration = Duration::from_millis(500);
const MAX_ALLOWANCE_DOUBLING_COUNT: u32 = 4;
/// What a source gains for a request by answering others.
const MAX_EXTENSION: Duration = Duration::from_secs(1);
/// A request frees its window this long after its timeout. By then its source has dropped it.
const LOSS_DELAY: Duration = Duration::from_secs(2);
/// A large answer measures its link even if it is this late.
const MAX_MEASURED_DELAY: Duration = Duration::from_secs(120);
/// The least time for which the measurements of an idle source last within one fetch.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestState {
    Awaited,
    TimedOut,
    Lost,
}

#[derive(Debug)]
pub struct Request {
    pub item: FetchItem,
    pub size_bytes: u64,
    /// What the source had to deliver at `sent_at`, this item included.
    pub queued_bytes: u64,
    pub sent_at: MonotonicTime,
    /// The item's earlier timeouts.
    pub failure_count: u32,
    /// Whether the source has claimed to hold the item, and so can fail.
    pub is_claimed: bool,
    /// See [`super::Demand::is_live`].
    pub is_live: bool,
    /// Whether the source has answered a later request.
    pub is_skipped: bool,
    pub state: RequestState,
}

/// The terms of a source's timeouts that do not depend on its requests.
pub struct Timeouts {
    pub base: Duration,
    /// Added unless the request is live.
    pub backlog_delay: Duration,
    /// Raises [`MAX_TRANSFER_ALLOWANCE`].
    pub min_allowance_limit: Duration,
    /// Whether a skipped request gets only `base`. Items in memory can overtake stored ones.
    pub is_skip_final: bool,
}

#[derive(Debug, Default)]
pub struct Source {
    requests: VecDeque<Request>,
    pub round_trip: Duration,
    pub window_bytes: u64,
    /// Of the requests that are not lost.
    pub queued_bytes: u64,
    pub timed_out_bytes: u64,
    /// `None` until the first answer after an idle period.
    pub answered_at: Option<MonotonicTime>,
    /// The longest time that one large answer has taken since then.
    pub max_transfer_time: Duration,
}

impl Source {
    /// Returns the expected time for `size_bytes`, without the round trip itself.
    pub fn get_transfer_time(&self, size_bytes: u64) -> Duration {
        let window_us = (self.round_trip + TARGET_QUEUE_DELAY).as_micros() as u64;
        Duration::from_micros(window_us * size_bytes / self.window_bytes)
    }

    pub fn has_request(&self, item: FetchItem) -> bool {
        self.requests.iter().any(|it| it.item == item && it.state != RequestState::Lost)
    }

    pub fn push_request(&mut self, request: Request) {
        self.queued_bytes += request.size_bytes;
        self.requests.push_back(request);
    }

    /// Returns whether the answer preceded its timeout.
    pub fn record_answer(&mut self, now: MonotonicTime, item: FetchItem) -> bool {
        let Some(index) = self.requests.iter().position(|it| it.item == item) else { return false };
        self.requests.range_mut(..index).for_each(|earlier| earlier.is_skipped = true);
        let request = self.requests.remove(index).expect("index is a position in requests");
        if request.state != RequestState::Lost {
            self.queued_bytes -= request.size_bytes;
        }
        let elapsed = now.get_duration_since(request.sent_at);
        let target = self.round_trip + TARGET_QUEUE_DELAY;
        let measured_bytes = match elapsed <= self.round_trip + TARGET_QUEUE_DELAY / 2 {
            true => 3 * request.queued_bytes,
            false => (request.queued_bytes as f64 * target.div_duration_f64(elapsed)) as u64,
        };
        // A timely answer shows no limit.
        let min_bytes = match request.size_bytes {
            _ if elapsed <= target => self.window_bytes,
            ..MIN_MEASURED_BYTES => self.window_bytes / 2,
            _ => 0,
        };
        self.window_bytes = measured_bytes.max(min_bytes).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        let previous_answer_at = self.answered_at.replace(now).unwrap_or_default();
        if request.size_bytes >= MIN_MEASURED_BYTES {
            let started_at = previous_answer_at.max(request.sent_at + self.round_trip);
            self.max_transfer_time = self.max_transfer_time.max(now.get_duration_since(started_at));
        }
        request.state == RequestState::Awaited
    }

    /// The delays that a source has shown may end before the next fetch.
    pub fn reset_if_idle(
        &mut self,
        now: MonotonicTime,
        is_fetch_over: bool,
        initial_window_bytes: u64,
    ) {
        let is_outdated =
            |answered_at| answered_at + IDLE_TIMEOUT + 2 * self.max_transfer_time <= now;
        if self.queued_bytes == 0 && (is_fetch_over || self.answered_at.is_none_or(is_outdated)) {
            self.window_bytes = self.window_bytes.max(initial_window_bytes);
            (self.answered_at, self.max_transfer_time) = (None, Duration::ZERO);
        }
    }

    /// Drops the requests of an ended session, and passes the awaited ones to `handle_timeout`.
    pub fn drop_requests(&mut self, handle_timeout: impl FnMut(&Request)) {
        self.requests
            .iter()
            .filter(|it| it.state == RequestState::Awaited)
            .for_each(handle_timeout);
        self.requests.clear();
        (self.queued_bytes, self.timed_out_bytes) = (0, 0);
    }

    /// Passes each request to `handle_timeout` once, when it times out.
    pub fn expire_requests(
        &mut self,
        now: MonotonicTime,
        timeouts: &Timeouts,
        mut handle_timeout: impl FnMut(&Request),
    ) {
        let (mut requests, mut max_size_bytes, mut has_failed) =
            (std::mem::take(&mut self.requests), 0, false);
        (self.queued_bytes, self.timed_out_bytes) = (0, 0);
        requests.retain_mut(|request| {
            let is_large = request.size_bytes >= MIN_MEASURED_BYTES;
            if request.state == RequestState::Lost {
                return is_large
                    && !request.is_skipped
                    && now < request.sent_at + MAX_MEASURED_DELAY;
            }
            max_size_bytes = max_size_bytes.max(request.size_bytes);
            let deadline = self.get_deadline(request, max_size_bytes, timeouts);
            if request.state == RequestState::Awaited && deadline <= now {
                handle_timeout(request);
                if !request.is_claimed {
                    return false;
                }
                (request.state, has_failed) = (RequestState::TimedOut, true);
            }
            if deadline + LOSS_DELAY <= now {
                request.state = RequestState::Lost;
                return is_large;
            }
            self.queued_bytes += request.size_bytes;
            if request.state == RequestState::TimedOut {
                self.timed_out_bytes += request.size_bytes;
            }
            true
        });
        self.requests = requests;
        if has_failed {
            self.window_bytes = (self.window_bytes / 2).max(MIN_WINDOW_BYTES);
        }
    }

    /// `max_size_bytes` bounds the answer that may be in transit.
    fn get_deadline(
        &self,
        request: &Request,
        max_size_bytes: u64,
        timeouts: &Timeouts,
    ) -> MonotonicTime {
        let timeout = timeouts.base + timeouts.backlog_delay * (!request.is_live).into();
        if !request.is_claimed || (request.is_skipped && timeouts.is_skip_final) {
            return request.sent_at + timeout;
        }
        let doubling_count =
            request.failure_count.saturating_sub(1).min(MAX_ALLOWANCE_DOUBLING_COUNT);
        let limit =
            (MAX_TRANSFER_ALLOWANCE * (1 << doubling_count)).max(timeouts.min_allowance_limit);
        let get_allowance = |size_bytes| 2 * self.get_transfer_time(size_bytes);
        let progressed_at = request.sent_at.max(self.answered_at.unwrap_or_default());
        let max_total = limit.max(4 * timeouts.min_allowance_limit);
        let final_deadline = request.sent_at
            + MAX_EXTENSION.min(3 * timeout)
            + get_allowance(request.queued_bytes).min(max_total);
        final_deadline.min(progressed_at + get_allowance(max_size_bytes).min(limit)) + timeout
    }
}
