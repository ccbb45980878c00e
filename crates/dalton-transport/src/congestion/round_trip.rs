//! Divides the round trip into the route's delay, its jitter and the time in queues.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::window::PathSample;
use super::{HALVING_INTERVAL, MAX_ACK_DELAY};

/// A queue is the least delay of this period, and of at least two samples.
const QUEUE_FILTER_PERIOD: Duration = Duration::from_millis(50);
const MAX_FILTER_SAMPLE_COUNT: usize = 64;
const MIN_ROUND_DURATION: Duration = Duration::from_millis(100);
/// A smaller change of the round trip is noise.
const DELAY_TOLERANCE: Duration = Duration::from_millis(2);
/// A smaller change counts only if it keeps a window from growing, and full packets do not explain it.
const MIN_ROUTE_CHANGE: Duration = Duration::from_millis(15);
/// A delay that stays constant for this long belongs to the route.
const CONSTANT_DURATION: Duration = Duration::from_millis(1500);
/// A full queue has a constant delay too, but drops packets. Its links drain it within this time.
const LOSSY_CONSTANT_DURATION: Duration = Duration::from_secs(4);
/// The base is the minimum of the current and the previous such interval.
const BASE_INTERVAL: Duration = Duration::from_secs(8);
const JITTER_SAMPLE_COUNT: u32 = 32;

/// The least smoothed round trip since a time.
#[derive(Clone, Copy)]
struct Minimum {
    since: Instant,
    round_trip: Duration,
}

pub(super) struct RoundTripFilter {
    /// Without queueing.
    pub base: Duration,
    /// QUIC's estimate, which excludes the time for which the peer delays acknowledgements.
    estimate: Duration,
    /// That estimate, or the latest sample if it is lower.
    pub smoothed: Duration,
    /// The mean difference of successive samples, while no window holds data back.
    pub jitter: Duration,
    pub queue_delay: Duration,
    samples: VecDeque<(Instant, Duration)>,
    round: Minimum,
    previous_round_trip: Duration,
    /// The first round of the latest run of equal ones.
    constant_run: Minimum,
    interval: Minimum,
}

impl RoundTripFilter {
    pub fn new(now: Instant, round_trip: Duration) -> Self {
        let start = Minimum { since: now, round_trip };
        Self {
            base: round_trip,
            estimate: round_trip,
            smoothed: round_trip,
            jitter: Duration::ZERO,
            queue_delay: Duration::ZERO,
            samples: VecDeque::new(),
            round: start,
            previous_round_trip: round_trip,
            constant_run: start,
            interval: start,
        }
    }

    /// `elapsed` is the time since the acknowledged packet was sent, and `estimate` is QUIC's.
    pub fn record_sample(
        &mut self,
        now: Instant,
        elapsed: Duration,
        estimate: Duration,
        is_limiting: bool,
    ) {
        // QUIC does not expose its sample without the peer's delay. It has a weight of 1/8 (RFC 9002).
        let previous_estimate = std::mem::replace(&mut self.estimate, estimate);
        let round_trip = (8 * estimate)
            .saturating_sub(7 * previous_estimate)
            .clamp(elapsed.saturating_sub(MAX_ACK_DELAY), elapsed);
        self.smoothed = estimate.min(elapsed);
        if let Some((_, previous)) = self.samples.back().filter(|_| !is_limiting) {
            // A stall is one large difference, and must not count as jitter.
            let difference = previous.abs_diff(round_trip).min(3 * self.jitter + DELAY_TOLERANCE);
            self.jitter =
                (self.jitter * (JITTER_SAMPLE_COUNT - 1) + difference) / JITTER_SAMPLE_COUNT;
        }
        while self.samples.len() >= MAX_FILTER_SAMPLE_COUNT
            || (self.samples.len() > 1 && self.samples[0].0 + QUEUE_FILTER_PERIOD < now)
        {
            self.samples.pop_front();
        }
        self.samples.push_back((now, round_trip));
        let least = self.samples.iter().map(|sample| sample.1).fold(round_trip, Duration::min);
        self.queue_delay = least.saturating_sub(self.base + self.jitter);
    }

    /// Call this when `smoothed` includes the sample `path`.
    pub fn update_base(
        &mut self,
        now: Instant,
        path: &PathSample,
        last_loss_at: Option<Instant>,
        has_own_queue: bool,
    ) {
        self.round.round_trip = self.round.round_trip.min(self.smoothed);
        if path.sent_at < self.round.since || now < self.round.since + MIN_ROUND_DURATION {
            return;
        }
        let previous = std::mem::replace(&mut self.previous_round_trip, self.round.round_trip);
        // A suspended host stops its clock, which makes the samples of one round too short.
        let round_trip = self.round.round_trip.max(previous.min(self.base));
        self.round = Minimum { since: now, round_trip: Duration::MAX };

        let latest = Minimum { since: now, round_trip };
        let tolerance = DELAY_TOLERANCE.max(round_trip.saturating_sub(self.base) / 5);
        if round_trip.abs_diff(self.constant_run.round_trip) > tolerance {
            self.constant_run = latest;
        }
        let has_loss = last_loss_at.is_some_and(|lost_at| now < lost_at + CONSTANT_DURATION);
        let min_duration = match has_loss {
            true => LOSSY_CONSTANT_DURATION,
            false => CONSTANT_DURATION + HALVING_INTERVAL * u32::from(has_own_queue),
        };
        let min_change =
            if has_own_queue { path.get_packet_duration() * 2 } else { MIN_ROUTE_CHANGE };
        let is_route_longer = now >= self.constant_run.since + min_duration.max(4 * round_trip)
            && round_trip > self.base + min_change;
        if round_trip < self.base || is_route_longer {
            (self.base, self.interval.round_trip) = (round_trip, round_trip);
        }
        let route_round_trip = if has_own_queue { self.base } else { round_trip };
        self.interval.round_trip = self.interval.round_trip.min(route_round_trip);
        if now >= self.interval.since + BASE_INTERVAL {
            self.base = std::mem::replace(&mut self.interval, latest).round_trip;
        }
    }
}
