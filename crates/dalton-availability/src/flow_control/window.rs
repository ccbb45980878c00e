//! The size of the window, as a function of the acknowledgements.

use std::time::Duration;

use dalton_types::MonotonicTime;

/// The first window, and the least one unless the links are saturated.
const INITIAL_BYTES: f64 = 32_768.0;
/// The same on an uplink that is known to be slow, and is shared by many peers.
const SLOW_INITIAL_BYTES: f64 = 8192.0;
/// Added to every window, so that owners who share a bottleneck converge to equal rates.
const MIN_BYTES: f64 = 2048.0;
const MIN_BYTES_PER_S: f64 = 8000.0;
/// The same after a backlog, which even that rate can cause.
const MIN_BACKLOG_BYTES_PER_S: f64 = 1000.0;
/// The queue that keeps a saturated link busy. It is half of the safe lead's margin.
pub const TARGET_QUEUE: Duration = Duration::from_millis(40);
/// A shorter queue is that of one burst.
pub const MIN_QUEUE: Duration = Duration::from_millis(24);
/// A queue is standing once it has lasted this long.
const MIN_QUEUE_DURATION: Duration = Duration::from_millis(60);
/// A standing queue of this length saturates the links even if nothing waits for the window.
const LONG_QUEUE: Duration = Duration::from_millis(60);
/// The window covers at most this much delay that is not its own queue, and grows no further.
const MAX_OTHER_DELAY: Duration = Duration::from_millis(500);
const SATURATION_MEMORY: Duration = Duration::from_secs(2);
/// The time constant of the averages.
const AVERAGING_TIME: Duration = Duration::from_millis(100);
/// The time constant with which an unused window shrinks.
const DECAY_TIME: Duration = Duration::from_secs(15);
/// The window grows, per round trip, by the factor that would raise the forward delay to this.
const GROWTH_DELAY: Duration = Duration::from_millis(20);
/// The least such factor, and the same where the delay may be a queue.
const MIN_GAINS: [f64; 2] = [3.0, 1.5];
const MAX_GAIN: f64 = 4.0;

/// What the receipts for one request show.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub sent_at: MonotonicTime,
    pub acknowledged_bytes: u64,
    /// The delivered rate over the request's round trip.
    pub bytes_per_s: f64,
    pub base_round_trip: Duration,
    pub forward_delay: Duration,
    /// Whether the forward delay to a majority of the stake exceeds [`MIN_QUEUE`].
    pub is_majority_delayed: bool,
    /// Whether chunks arrive as far apart as behind a bottleneck that this load could fill.
    pub has_bottleneck: bool,
    /// Whether many chunks are lost, or wait in the transport.
    pub has_overflow: bool,
    /// Whether the window or the pacing was exhausted during the request's round trip.
    pub is_limited: bool,
}

#[derive(Debug, Default)]
pub struct Window {
    /// Whether probes have found the links to many peers slow.
    pub has_slow_probes: bool,
    size_bytes: f64,
    bytes_per_s: f64,
    /// The part of a round trip's delay that is not the queue: jitter, and the reverse path.
    other_delay_s: f64,
    /// Newest first.
    recent_delays: [Option<Duration>; 4],
    sampled_at: MonotonicTime,
    queued_since: Option<MonotonicTime>,
    /// When a standing queue was last seen, for [`SATURATION_MEMORY`].
    queued_at: Option<MonotonicTime>,
    /// The same for one that overflowed, and for any sign of saturation.
    overflowed_at: Option<MonotonicTime>,
    saturated_at: Option<MonotonicTime>,
    /// The same for a backlog, which prolongs a saturation but is no sign of one.
    backlog_at: Option<MonotonicTime>,
}

impl Window {
    pub fn get_size_bytes(&self) -> f64 {
        let initial_bytes = if self.has_slow_probes { SLOW_INITIAL_BYTES } else { INITIAL_BYTES };
        self.size_bytes.max(if self.is_saturated() { MIN_BYTES } else { initial_bytes })
    }

    /// Returns the delivered rate. On saturated links, a pause of the load does not lower it.
    pub fn get_bytes_per_s(&self) -> f64 {
        let has_backlog = self.backlog_at.is_some();
        self.bytes_per_s.max(if has_backlog { MIN_BACKLOG_BYTES_PER_S } else { MIN_BYTES_PER_S })
    }

    /// Returns the time, in seconds, for which a byte stays in the window at the target queue.
    pub fn get_period_s(&self, base_round_trip: Duration) -> f64 {
        (base_round_trip + TARGET_QUEUE).as_secs_f64() + self.other_delay_s
    }

    pub fn is_saturated(&self) -> bool {
        self.has_saturation_sign() || self.backlog_at.is_some()
    }

    pub fn has_saturation_sign(&self) -> bool {
        self.saturated_at.is_some()
    }

    /// Returns whether the last sample showed a standing queue.
    pub fn has_standing_queue(&self) -> bool {
        self.queued_at == Some(self.sampled_at)
    }

    pub fn record_saturation(&mut self, now: MonotonicTime) {
        self.saturated_at = Some(now);
    }

    /// The links stay saturated during a backlog, although nothing is sent. Each new one halves the rate.
    pub fn record_backlog(&mut self, now: MonotonicTime, is_new: bool) {
        (self.queued_at, self.backlog_at) = (Some(now), Some(now));
        if is_new {
            (self.size_bytes, self.bytes_per_s) = (self.size_bytes / 2.0, self.bytes_per_s / 2.0);
        }
    }

    pub fn handle_tick(&mut self, now: MonotonicTime) {
        for time in [
            &mut self.queued_at,
            &mut self.overflowed_at,
            &mut self.saturated_at,
            &mut self.backlog_at,
        ] {
            time.take_if(|time| *time + SATURATION_MEMORY < now);
        }
    }

    /// The window stays near what `max_bytes_per_s` can fill.
    pub fn record_sample(&mut self, now: MonotonicTime, sample: Sample, max_bytes_per_s: f64) {
        let size_bytes = self.get_size_bytes();
        let elapsed = now.get_duration_since(std::mem::replace(&mut self.sampled_at, now));
        let delay = now.get_duration_since(sample.sent_at).saturating_sub(sample.base_round_trip);
        let forward_delay = sample.forward_delay.min(delay);
        self.recent_delays.rotate_right(1);
        self.recent_delays[0] = Some(forward_delay);

        // Delay alone is no queue: it may be jitter, a stall or a longer route.
        let has_overflow = sample.has_overflow && forward_delay > TARGET_QUEUE;
        let is_rate_limited = sample.has_bottleneck || self.overflowed_at.is_some();
        let queue = forward_delay * u32::from(is_rate_limited || has_overflow);
        let has_queue = queue > MIN_QUEUE;
        self.queued_since = has_queue.then(|| self.queued_since.unwrap_or(now));
        // A stall overflows buffers too, but its delayed receipts all arrive within a round trip.
        let is_standing = self.queued_since.is_some_and(|since| {
            since + MIN_QUEUE_DURATION + sample.base_round_trip * u32::from(!is_rate_limited) <= now
        });
        if is_standing
            && sample.is_majority_delayed
            && (sample.is_limited || has_overflow || queue > LONG_QUEUE)
        {
            (self.queued_at, self.saturated_at) = (Some(now), Some(now));
            self.overflowed_at = has_overflow.then_some(now).or(self.overflowed_at);
        }

        let weight = elapsed.div_duration_f64(elapsed + AVERAGING_TIME);
        let other_delay = (delay - queue).min(MAX_OTHER_DELAY);
        self.other_delay_s += weight / 2.0 * (other_delay.as_secs_f64() - self.other_delay_s);
        if !self.is_saturated()
            || (has_queue && sample.is_limited)
            || sample.bytes_per_s > self.bytes_per_s
        {
            self.bytes_per_s += weight * (sample.bytes_per_s - self.bytes_per_s);
        }

        let period_s = self.get_period_s(sample.base_round_trip);
        let steady_bytes = self.get_bytes_per_s() * period_s + MIN_BYTES;
        let min_gain = MIN_GAINS[usize::from(is_rate_limited || sample.has_overflow)];
        let growth_bytes =
            (self.get_gain(now, forward_delay, min_gain) - 1.0) * sample.acknowledged_bytes as f64;
        let next_bytes = if is_standing && self.is_saturated() && queue > TARGET_QUEUE {
            steady_bytes
        } else if has_queue || forward_delay > MAX_OTHER_DELAY {
            size_bytes.max(steady_bytes)
        } else if sample.is_limited {
            (size_bytes + growth_bytes).max(steady_bytes)
        } else {
            // Room for a sudden rise of the load.
            let least_delay = self.recent_delays.into_iter().flatten().min().unwrap_or_default();
            (self.get_gain(now, least_delay, min_gain) * steady_bytes)
                .clamp(size_bytes, size_bytes + growth_bytes)
        };
        let max_bytes = max_bytes_per_s * (period_s + TARGET_QUEUE.as_secs_f64());
        let decay = if sample.is_limited { 0.0 } else { elapsed.div_duration_f64(DECAY_TIME) };
        self.size_bytes = next_bytes.min(max_bytes) / (1.0 + decay);
    }

    /// After a standing queue the gain starts at 1, and rises by 1 per second.
    fn get_gain(&self, now: MonotonicTime, forward_delay: Duration, min_gain: f64) -> f64 {
        let max_gain = self
            .queued_at
            .map_or(MAX_GAIN, |time| 1.0 + now.get_duration_since(time).as_secs_f64());
        GROWTH_DELAY.div_duration_f64(forward_delay).max(min_gain).min(max_gain)
    }
}
