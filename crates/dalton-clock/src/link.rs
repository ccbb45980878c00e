//! The measurement of one peer's clocks.
//!
//! A probe cannot arrive before it is sent, so each direction of an exchange bounds the offset
//! between the two *monotonic* clocks on one side, under any delay or asymmetry. That offset never
//! steps, so the bounds of several seconds intersect, which takes the minimum delay in each
//! direction separately. The peer's source and corrected clocks come from its latest probe, as
//! distances from its monotonic clock, so filtering delays neither a step nor a slew.
//!
//! A Byzantine peer controls the measurement of itself and nothing else.

use dalton_types::MonotonicTime;

use crate::cap::{MAX_SOURCE_ERROR, proves_disagreement};
use crate::delay_shifts::DelayShifts;
use crate::gap_check::GapCheck;
use crate::interval::{Interval, MILLISECOND, Nanoseconds, SECOND, saturate_to_i64};
use crate::probe::{Dispute, Echo, Probe};

/// The filter keeps the bounds of this many one-second buckets.
const BUCKET_COUNT: usize = 4;
/// A link is fresh for this long after a valid exchange.
const FRESHNESS_NS: u64 = 1_000_000_000;
/// An echo of an older probe is ignored.
const MAX_ECHO_AGE_NS: u64 = 6_000_000_000;
/// Covers 200 ppm between the monotonic clocks, over the filter window and the oldest echo.
pub(crate) const DRIFT_MARGIN: Nanoseconds = 2 * MILLISECOND;

/// Two monotonic clocks diverge by at most the elapsed time divided by this: 200 ppm.
pub(crate) const MONOTONIC_DRIFT_DIVISOR: u64 = 5000;
/// An unreachable peer's source may have been repaired, so its last measurement expires. The slew
/// after a leap second takes 500 s.
const MAX_SOURCE_MEASUREMENT_AGE_NS: u64 = 3_600_000_000_000;
/// Evidence of a stop expires after this time, which covers a reconnection.
const MAX_COMPARISON_AGE_NS: u64 = 10_000_000_000;
/// A shorter stop of the monotonic clock would not justify a step.
const MIN_PROVEN_STOP: Nanoseconds = 25 * MILLISECOND;

/// Bounds on one of a peer's clocks minus one of this validator's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub bounds: Interval,
    /// On the monotonic clock. It is negative if an earlier process took the sample.
    pub taken_at: Nanoseconds,
}

impl Sample {
    pub fn shift_by(self, offset: Nanoseconds) -> Self {
        Self { bounds: self.bounds.shift_by(offset), ..self }
    }

    /// Widens the bounds by the drift until `now`. Returns `None` if they are over `max_age_ns` old.
    pub fn extrapolate_bounds(self, now: MonotonicTime, max_age_ns: u64) -> Option<Interval> {
        let age_ns = u64::try_from((Nanoseconds::from(now.0) - self.taken_at).max(0)).ok()?;
        let margin = DRIFT_MARGIN + Nanoseconds::from(age_ns / MONOTONIC_DRIFT_DIVISOR);
        (age_ns <= max_age_ns).then(|| self.bounds.widen_by(margin))
    }
}

/// The offsets of this validator's clocks from its monotonic clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClockOffsets {
    pub source: Nanoseconds,
    pub corrected: Nanoseconds,
    pub source_error_bound: Nanoseconds,
}

/// A peer's clocks minus this validator's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Measurement {
    pub corrected_estimate: Nanoseconds,
    pub corrected_bounds: Interval,
    pub source_estimate: Nanoseconds,
    pub source_bounds: Interval,
    /// The offset between the sources less that between the monotonic clocks. No delay changes it.
    pub source_shift: Nanoseconds,
    pub round_trip: Nanoseconds,
    pub round_trip_floor: Nanoseconds,
    pub is_synchronized: bool,
    pub dispute: Dispute,
    pub fault_dispute: Dispute,
    /// What this validator's source and the peer's state.
    pub error_bounds: [Nanoseconds; 2],
    /// How far the estimate has just moved because a one-way delay fell below its earlier minimum.
    pub estimate_jump: Nanoseconds,
}

impl Measurement {
    pub fn are_sources_disciplined(&self) -> bool {
        self.error_bounds.iter().all(|&bound| bound <= MAX_SOURCE_ERROR)
    }

    #[cfg(test)]
    pub fn from_delays(
        offset_ms: i128,
        [outbound_ms, inbound_ms]: [i128; 2],
        error_bound_ms: i128,
    ) -> Self {
        let bounds = Interval {
            lower: (offset_ms - inbound_ms) * MILLISECOND,
            upper: (offset_ms + outbound_ms) * MILLISECOND,
        };
        Self {
            corrected_estimate: bounds.get_midpoint(),
            corrected_bounds: bounds,
            source_estimate: bounds.get_midpoint(),
            source_bounds: bounds,
            source_shift: 0,
            round_trip: bounds.get_width(),
            round_trip_floor: bounds.get_width(),
            is_synchronized: true,
            dispute: Dispute::None,
            fault_dispute: Dispute::None,
            error_bounds: [error_bound_ms * MILLISECOND; 2],
            estimate_jump: 0,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Link {
    /// What the next probe to the peer echoes.
    pub echo: Option<Echo>,
    pub delay_shifts: DelayShifts,
    pub gap_check: GapCheck,
    /// Set from a connection until its first valid exchange.
    pub connected_at: Option<MonotonicTime>,
    /// An upper bound on the end of the path's last outage.
    pub reachable_since: MonotonicTime,
    /// The arrival of the latest valid exchange of any session.
    exchanged_at: Option<MonotonicTime>,
    /// The arrival of the latest valid exchange between the current sessions.
    sampled_at: Option<MonotonicTime>,
    peer_session: u64,
    peer_offsets: ClockOffsets,
    is_peer_synchronized: bool,
    pub is_peer_undecided: bool,
    may_peer_be_attesting: bool,
    peer_dispute: Dispute,
    peer_fault_dispute: Dispute,
    /// Bounds on the monotonic offset, newest first.
    buckets: [Option<Interval>; BUCKET_COUNT],
    /// The shortest round trip that lasted a whole window. Unlike the minimum over all samples, it
    /// cannot be lowered for good by one exchange during which a monotonic clock stopped.
    round_trip_floor: Option<Nanoseconds>,
    /// The bounds at the previous measurement, if the filter has run since without a reset.
    previous_bounds: Option<Interval>,
    /// The estimate minus the midpoint of the bounds.
    asymmetry: Nanoseconds,
    /// The filter has run without a reset since the round trip was last at its floor.
    is_asymmetry_known: bool,
    estimate_jump: Nanoseconds,
    /// The proven offset of the peer's source from this validator's, as both were at the last exchange.
    pub exchanged_source_offset: Nanoseconds,
    /// This validator's source minus its monotonic clock when the peer's `SourceRecord` was last updated.
    pub recorded_own_source: Option<Sample>,
    /// The peer's source as an earlier process measured it. The first exchange replaces it.
    restored_source: Option<Sample>,
    /// The estimated length of a stop of this validator's monotonic clock, and when a probe showed it.
    own_stop: Option<(Nanoseconds, MonotonicTime)>,
}

fn is_within_freshness(time: Option<MonotonicTime>, now: MonotonicTime) -> bool {
    time.is_some_and(|time| now.0.saturating_sub(time.0) <= FRESHNESS_NS)
}

/// Returns whether the echo in `probe` has expired in transit, and not while the peer held it.
pub(crate) fn has_delayed_echo(probe: &Probe, session: u64, received_at: MonotonicTime) -> bool {
    probe.echo.is_some_and(|echo| {
        let age_ns = received_at.0.saturating_sub(echo.sent_at.0);
        let hold_ns = probe.sent_at.0.saturating_sub(echo.received_at.0);
        echo.session == session && age_ns > MAX_ECHO_AGE_NS && hold_ns < FRESHNESS_NS
    })
}

impl Link {
    pub fn is_fresh(&self, now: MonotonicTime) -> bool {
        is_within_freshness(self.sampled_at, now)
    }

    pub fn is_peer_not_attesting(&self, now: MonotonicTime) -> bool {
        self.is_fresh(now) && !self.may_peer_be_attesting
    }

    /// Returns whether this validator's source has since moved by more than its error and drift explain.
    pub fn is_record_outdated(&self, own: ClockOffsets, now: MonotonicTime) -> bool {
        let bounds = self.recorded_own_source.and_then(|it| it.extrapolate_bounds(now, u64::MAX));
        bounds.is_some_and(|bounds| proves_disagreement(bounds.shift_by(-own.source)))
    }

    /// Forgets everything that was measured against this validator's previous session.
    pub fn discard_samples(&mut self) {
        self.echo = None;
        self.sampled_at = None;
        self.own_stop = None;
    }

    /// Returns whether `probe` shows that this validator's monotonic clock has stopped: by the last
    /// bounds it arrived before it was sent. That needs no echo. Call this before `record_probe`.
    pub fn detect_own_stop(&mut self, probe: &Probe, received_at: MonotonicTime) -> bool {
        let sample = self.get_monotonic_sample().filter(|_| probe.session == self.peer_session);
        let Some(sample) = sample else { return false };
        let lower = Nanoseconds::from(probe.sent_at.0) - Nanoseconds::from(received_at.0);
        let has_stopped = (sample.extrapolate_bounds(received_at, u64::MAX))
            .is_some_and(|bounds| lower > bounds.upper + MIN_PROVEN_STOP);
        if has_stopped {
            self.own_stop = Some((lower - sample.bounds.lower, received_at));
        }
        has_stopped
    }

    pub fn get_own_stop(&self, now: MonotonicTime) -> Option<Nanoseconds> {
        let (stop, shown_at) = self.own_stop?;
        (now.0.saturating_sub(shown_at.0) <= MAX_COMPARISON_AGE_NS).then_some(stop)
    }

    /// Returns the bounds on the peer's monotonic clock, if they are from the current sessions.
    fn get_monotonic_sample(&self) -> Option<Sample> {
        Some(Sample { taken_at: self.sampled_at?.0.into(), bounds: self.get_bounds()? })
    }

    /// `bounds` is on the peer's source minus this validator's monotonic clock, `age_ns` before `now`.
    pub fn restore_source_sample(&mut self, bounds: Interval, age_ns: u64, now: MonotonicTime) {
        let taken_at = Nanoseconds::from(now.0) - Nanoseconds::from(age_ns);
        self.restored_source = Some(Sample { bounds, taken_at });
    }

    pub fn record_probe(&mut self, probe: &Probe, session: u64, received_at: MonotonicTime) {
        self.echo = Some(Echo { session: probe.session, sent_at: probe.sent_at, received_at });
        if probe.session != self.peer_session {
            self.peer_session = probe.session;
            self.sampled_at = None;
        }
        let is_recent = |echo: &Echo| {
            let age_ns = received_at.0.checked_sub(echo.sent_at.0);
            echo.session == session && age_ns.is_some_and(|age_ns| age_ns <= MAX_ECHO_AGE_NS)
        };
        let Some(echo) = probe.echo.filter(is_recent) else { return };
        let sent_at = Nanoseconds::from(probe.sent_at.0);
        let sample = Interval {
            lower: sent_at - Nanoseconds::from(received_at.0),
            upper: Nanoseconds::from(echo.received_at.0) - Nanoseconds::from(echo.sent_at.0),
        };
        if echo.received_at > probe.sent_at || sample.lower > sample.upper + DRIFT_MARGIN {
            return;
        }
        // TCP, TLS and the exchange take a round trip each. An old connection needs one arrival.
        let is_new_connection = self.connected_at.take().is_some();
        let previous_at = self.exchanged_at.replace(received_at);
        if is_new_connection || !is_within_freshness(previous_at, received_at) {
            let one_way_count = if is_new_connection { 6 } else { 1 };
            let duration = sample.get_width().max(0) * one_way_count / 2;
            self.reachable_since = received_at.add_ns(saturate_to_i64(-duration));
        }
        self.insert_sample(sample, received_at);
        self.is_peer_synchronized = probe.is_synchronized;
        self.is_peer_undecided = probe.is_undecided;
        self.may_peer_be_attesting = probe.may_be_attesting;
        self.peer_dispute = probe.source_dispute;
        self.peer_fault_dispute = probe.fault_dispute;
        self.peer_offsets = ClockOffsets {
            source: Nanoseconds::from(probe.source.0) - sent_at,
            corrected: Nanoseconds::from(probe.corrected.0) - sent_at,
            source_error_bound: probe.source_error_bound_ns.into(),
        };
    }

    fn insert_sample(&mut self, sample: Interval, now: MonotonicTime) {
        // A sample that contradicts the window shows that one of the monotonic clocks stopped.
        let is_consistent = self.get_bounds().is_some_and(|bounds| {
            let common = bounds.intersect_with(sample);
            common.lower <= common.upper + DRIFT_MARGIN
        });
        let get_second = |time: MonotonicTime| time.0 / SECOND as u64;
        if !is_consistent || !self.is_fresh(now) {
            self.buckets = Default::default();
            self.previous_bounds = None;
            self.is_asymmetry_known = false;
        } else if self.sampled_at.map(get_second) < Some(get_second(now)) {
            self.buckets.rotate_right(1);
            self.buckets[0] = None;
        }
        let newest = &mut self.buckets[0];
        *newest = Some(newest.map_or(sample, |bounds| bounds.intersect_with(sample)));
        self.sampled_at = self.sampled_at.max(Some(now));
    }

    fn get_bounds(&self) -> Option<Interval> {
        self.buckets.iter().flatten().copied().reduce(Interval::intersect_with)
    }

    pub fn get_round_trip(&self) -> Option<Nanoseconds> {
        self.get_bounds().map(Interval::get_width)
    }

    /// Keeps the estimate continuous across a change in the link's delay.
    ///
    /// Drift moves both bounds the same way, and a delay change moves one, so the estimate follows
    /// only their common movement. The asymmetry that this infers cannot exceed half the round
    /// trip's excess over its floor, so errors do not accumulate.
    pub fn track_asymmetry(&mut self) {
        let Some(bounds) = self.get_bounds() else { return };
        let widths = self.buckets.iter().flatten().map(|bucket| bucket.get_width());
        let floor = widths.max().into_iter().chain(self.round_trip_floor).min().unwrap_or(0);
        self.round_trip_floor = Some(floor);
        if let Some(previous) = self.previous_bounds.replace(bounds) {
            let changes = [bounds.lower - previous.lower, bounds.upper - previous.upper];
            let common_change = 0.clamp(changes[0].min(changes[1]), changes[0].max(changes[1]));
            self.asymmetry += common_change - (bounds.get_midpoint() - previous.get_midpoint());
        }
        let limit = (bounds.get_width() - floor).max(0) / 2;
        let jump = self.asymmetry.abs() - limit;
        self.estimate_jump = if self.is_asymmetry_known && jump > DRIFT_MARGIN { jump } else { 0 };
        self.is_asymmetry_known |= limit <= DRIFT_MARGIN;
        self.asymmetry = self.asymmetry.clamp(-limit, limit);
    }

    /// Bounds the peer's source minus this validator's, unless the former has stepped since the last
    /// exchange. The link need not be fresh.
    pub fn extrapolate_source_bounds(
        &self,
        own: ClockOffsets,
        now: MonotonicTime,
    ) -> Option<Interval> {
        let sample = match self.exchanged_at {
            Some(exchanged_at) => Sample {
                bounds: self.get_bounds()?.shift_by(self.peer_offsets.source),
                taken_at: exchanged_at.0.into(),
            },
            None => self.restored_source?,
        };
        Some(sample.extrapolate_bounds(now, MAX_SOURCE_MEASUREMENT_AGE_NS)?.shift_by(-own.source))
    }

    /// Returns `None` unless the link is fresh.
    pub fn measure_offsets(&self, own: ClockOffsets, now: MonotonicTime) -> Option<Measurement> {
        let bounds = self.get_bounds().filter(|_| self.is_fresh(now))?;
        let hard_bounds = bounds.widen_by(DRIFT_MARGIN);
        let corrected_shift = self.peer_offsets.corrected - own.corrected;
        let source_shift = self.peer_offsets.source - own.source;
        let estimate = hard_bounds.clamp_value(bounds.get_midpoint() + self.asymmetry);
        Some(Measurement {
            corrected_estimate: estimate + corrected_shift,
            corrected_bounds: hard_bounds.shift_by(corrected_shift),
            source_estimate: estimate + source_shift,
            source_bounds: hard_bounds.shift_by(source_shift),
            source_shift,
            round_trip: bounds.get_width(),
            round_trip_floor: self.round_trip_floor.unwrap_or(bounds.get_width()),
            is_synchronized: self.is_peer_synchronized,
            dispute: self.peer_dispute,
            fault_dispute: self.peer_fault_dispute,
            error_bounds: [own.source_error_bound, self.peer_offsets.source_error_bound],
            estimate_jump: self.estimate_jump,
        })
    }
}
