//! One machine's clocks, as functions of the reference clock.

use dalton_emulation::SourceClockEmulation;
use dalton_types::{ClockReading, MonotonicTime, SourceTime};

use crate::history::ReferenceTime;
use crate::plan::ClockPlan;

/// The monotonic clock of one process. It drifts like the source.
#[derive(Clone, Copy, Debug)]
pub struct MonotonicClock {
    origin: ReferenceTime,
    rate: f64,
}

impl MonotonicClock {
    pub fn read(&self, now: ReferenceTime) -> MonotonicTime {
        MonotonicTime(((now.0 - self.origin.0) as f64 * self.rate) as u64)
    }

    /// Returns a time at which the clock has just reached `time`.
    pub fn convert_to_reference(&self, time: MonotonicTime) -> ReferenceTime {
        ReferenceTime(
            self.origin.0.saturating_add((time.0 as f64 / self.rate) as i64).saturating_add(2),
        )
    }
}

#[derive(Debug)]
pub struct MachineClock {
    pub monotonic: MonotonicClock,
    /// The same clock with the origin of the first process.
    uptime: MonotonicClock,
    source: SourceClockEmulation,
    step_ns: i64,
    stopped_at: Option<ReferenceTime>,
}

impl MachineClock {
    pub fn new(plan: &ClockPlan, started_at: ReferenceTime) -> Self {
        let source = SourceClockEmulation {
            origin_unix_ms: started_at.to_timestamp().0,
            offset_ms: plan.offset_ms,
            drift_ppm: plan.drift_ppm,
            discipline_interval_ms: plan
                .discipline_interval_s
                .map(|interval_s| (interval_s * 1e3) as u64),
            steps: Vec::new(),
        };
        let monotonic = MonotonicClock { origin: started_at, rate: 1.0 + plan.drift_ppm / 1e6 };
        Self { monotonic, uptime: monotonic, source, step_ns: 0, stopped_at: None }
    }

    pub fn read(&self, now: ReferenceTime) -> ClockReading {
        let source = SourceTime(now.0 + self.source.get_error_ns(now.0) + self.step_ns);
        let source_error_bound_ns = self.source.get_error_bound_ns(now.0);
        ClockReading {
            monotonic: self.monotonic.read(now),
            source,
            source_error_bound_ns,
            uptime_ns: self.uptime.read(now).0,
        }
    }

    pub fn restart_monotonic_clock(&mut self, now: ReferenceTime) {
        (self.monotonic.origin, self.stopped_at) = (now, None);
    }

    /// The clock must not be read until it is resumed or restarted.
    pub fn stop_monotonic_clock(&mut self, now: ReferenceTime) {
        self.stopped_at = Some(now);
    }

    pub fn resume_monotonic_clock(&mut self, now: ReferenceTime) {
        let stopped_ns = self.stopped_at.take().map_or(0, |stopped_at| now.0 - stopped_at.0);
        self.monotonic.origin.0 += stopped_ns;
        self.uptime.origin.0 += stopped_ns;
    }

    pub fn step_source(&mut self, step_ns: i64) {
        self.step_ns += step_ns;
    }
}
