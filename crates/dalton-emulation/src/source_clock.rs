//! Injected errors of the source clock, for test networks.

use dalton_types::NANOSECONDS_PER_MILLISECOND;
use serde::{Deserialize, Serialize};

/// The rate at which Linux raises its error bound between disciplines.
const ERROR_BOUND_GROWTH_PPM: f64 = 500.0;

/// The error of a source clock as a function of the system clock. The function has no state, so
/// the error is continuous across restarts, and another process can compute it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SourceClockEmulation {
    /// The system time from which drift accumulates, and to which `steps` are relative.
    pub origin_unix_ms: u64,
    pub offset_ms: f64,
    /// The oscillator's rate error, which affects the monotonic clock too.
    pub drift_ppm: f64,
    /// At each multiple of this interval after the origin, the source's accumulated drift returns
    /// to zero. Offset and steps remain.
    pub discipline_interval_ms: Option<u64>,
    pub steps: Vec<ClockStep>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClockStep {
    /// The time after the origin at which the clock steps.
    pub at_ms: u64,
    pub offset_ms: f64,
}

impl SourceClockEmulation {
    /// Returns the source clock minus the system clock, when the latter shows `unix_ns`.
    pub fn get_error_ns(&self, unix_ns: i64) -> i64 {
        let elapsed_ns = unix_ns.saturating_sub(convert_ms_to_ns(self.origin_unix_ms));
        let drift_duration_ns = self.get_undisciplined_duration_ns(unix_ns);
        let past_steps =
            self.steps.iter().filter(|step| convert_ms_to_ns(step.at_ms) <= elapsed_ns);
        let offset_ms = self.offset_ms + past_steps.map(|step| step.offset_ms).sum::<f64>();
        (offset_ms * 1e6 + drift_duration_ns as f64 * self.drift_ppm / 1e6).round() as i64
    }

    /// Returns the error bound that a kernel would state: the initial error, and 500 ppm since the
    /// last discipline. It reveals neither `drift_ppm` nor `steps`.
    pub fn get_error_bound_ns(&self, unix_ns: i64) -> u64 {
        let duration_ns = self.get_undisciplined_duration_ns(unix_ns).unsigned_abs();
        (self.offset_ms.abs() * 1e6 + duration_ns as f64 * ERROR_BOUND_GROWTH_PPM / 1e6) as u64
    }

    /// Returns `false` if the source is the unmodified system clock.
    pub fn is_active(&self) -> bool {
        *self != Self { origin_unix_ms: self.origin_unix_ms, ..Self::default() }
    }

    fn get_undisciplined_duration_ns(&self, unix_ns: i64) -> i64 {
        let elapsed_ns = unix_ns.saturating_sub(convert_ms_to_ns(self.origin_unix_ms));
        match self.discipline_interval_ms {
            Some(interval_ms) => elapsed_ns % convert_ms_to_ns(interval_ms).max(1),
            None => elapsed_ns,
        }
    }
}

fn convert_ms_to_ns(duration_ms: u64) -> i64 {
    i64::try_from(duration_ms).unwrap_or(i64::MAX).saturating_mul(NANOSECONDS_PER_MILLISECOND)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_sums_offset_past_steps_and_drift_since_the_last_discipline() {
        let mut emulation = SourceClockEmulation {
            origin_unix_ms: 1_500_000_000_000,
            offset_ms: 2.0,
            drift_ppm: -50.0,
            discipline_interval_ms: None,
            steps: vec![ClockStep { at_ms: 10_000, offset_ms: 1000.0 }],
        };
        let get_error_ns = |emulation: &SourceClockEmulation, elapsed_ms: u64| {
            emulation.get_error_ns(convert_ms_to_ns(emulation.origin_unix_ms + elapsed_ms))
        };
        assert_eq!(get_error_ns(&emulation, 0), 2_000_000);
        assert_eq!(get_error_ns(&emulation, 9000), 1_550_000);
        assert_eq!(get_error_ns(&emulation, 10_000), 1_001_500_000);
        emulation.discipline_interval_ms = Some(4000);
        assert_eq!(get_error_ns(&emulation, 9000), 1_950_000);
    }

    #[test]
    fn error_bound_grows_by_500_ppm_since_the_last_discipline_whatever_the_drift() {
        for (drift_ppm, discipline_interval_ms, expected_ns) in
            [(0.0, None, 6_500_000), (50.0, None, 6_500_000), (50.0, Some(4000), 2_500_000)]
        {
            let emulation = SourceClockEmulation {
                offset_ms: -2.0,
                drift_ppm,
                discipline_interval_ms,
                ..Default::default()
            };
            assert_eq!(emulation.get_error_bound_ns(convert_ms_to_ns(9000)), expected_ns);
        }
    }
}
