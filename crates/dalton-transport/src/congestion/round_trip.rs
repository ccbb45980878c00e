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
    /// A base above this may include a queue, so any shorter round lowers it.
    least_base: Duration,
    round: Minimum,
    /// The least base that the previous round supports.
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
            least_base: round_trip,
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
        // A suspended host stops its clock. That shortens the samples of up to two rounds, and `smoothed`
        // for longer. The last packets of successive rounds are never in flight together.
        let last_sample = self.samples.back().map_or(Duration::ZERO, |sample| sample.1);
        self.least_base = self.least_base.min(self.base);
        let is_refuted =
            self.round.round_trip + MIN_ROUTE_CHANGE < last_sample.min(self.least_base);
        let supported = if is_refuted { self.least_base } else { self.round.round_trip };
        let previous = std::mem::replace(&mut self.previous_round_trip, supported);
        let round_trip = supported.max(previous.min(self.base));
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the least base, if the packet that is acknowledged at each time took `get_sample_ms`.
    fn find_least_base_ms(get_sample_ms: impl Fn(u64) -> u64) -> u128 {
        let (start, mut estimate) = (Instant::now(), Duration::from_millis(300));
        let mut filter = RoundTripFilter::new(start, estimate);
        let bases_ms = (1000..8000).step_by(30).map(|time_ms| {
            let [age, sample] = [time_ms, get_sample_ms(time_ms)].map(Duration::from_millis);
            estimate = (7 * estimate + sample) / 8;
            filter.record_sample(start + age, sample, estimate, false);
            let path = PathSample {
                acked_at: start + age,
                elapsed: Duration::ZERO,
                sent_at: start + age - sample,
                round_trip: filter.base,
                queue_delay: filter.queue_delay,
                queue_duration: Duration::ZERO,
                bytes_per_s: 1e4,
                is_saturated: false,
            };
            filter.update_base(start + age, &path, None, false);
            filter.base.as_millis()
        });
        bases_ms.min().unwrap()
    }

    #[test]
    fn a_shorter_route_lowers_the_base_and_a_stopped_clock_does_not() {
        for start_ms in (2000..2300).step_by(30) {
            let find_base_ms = |duration_ms| {
                let period_ms = start_ms..start_ms + duration_ms;
                find_least_base_ms(|time_ms| if period_ms.contains(&time_ms) { 150 } else { 300 })
            };
            assert!(find_base_ms(150) >= 285, "{} ms from {start_ms} ms", find_base_ms(150));
            assert_eq!(find_base_ms(2000), 150);
        }
    }
}
