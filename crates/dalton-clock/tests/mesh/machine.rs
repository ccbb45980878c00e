//! A validator's hardware clocks, and the lies that it tells.

use dalton_clock::{Calibration, Clock, Dispute, Probe};
use dalton_types::testing::GENESIS_TIME_MS;
use dalton_types::{ClockReading, ClockReport, CorrectedTime, MonotonicTime, Skew, SourceTime};

pub const MILLISECOND: i64 = 1_000_000;
pub const SECOND: i64 = 1000 * MILLISECOND;
pub const HOUR: i64 = 3600 * SECOND;
/// The reference clock when the simulation starts.
pub const START_NS: i64 = GENESIS_TIME_MS.0 as i64 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Shifts both clocks in its probes, and its reported source offset, by nanoseconds.
    Shifted(i64),
    /// Pulls the fast half of the honest clocks forward and the slow half back, and shows each
    /// validator that validator's own source, so that it never lifts a cap.
    Equivocating,
    /// Like `Equivocating`, but shows a wrong source to validators from this index on.
    SelectivelyEquivocating(usize),
    /// Like `Shifted`, but shows each validator a drifted source, to lift its cap.
    ShiftedAndDrifting(i64),
    /// Sends honest probes, and signs timestamps that are ahead by nanoseconds.
    ByzantineVotes(i64),
    /// Shows each validator below `victim_count` its own clocks, and is 2 s behind for the others.
    /// It also claims a disputed source to validator 1, to lift its cap.
    Mirroring {
        victim_count: usize,
    },
    /// Sends the largest and smallest integers.
    Extreme,
}

pub struct Machine {
    /// `None` while the process is down.
    pub clock: Option<Clock>,
    pub calibration: Option<Calibration>,
    pub behavior: Behavior,
    pub source_error_ns: i64,
    /// Replaces the magnitude of `source_error_ns` in the error bound that the source states.
    pub stated_error_ns: Option<i64>,
    /// At each multiple, the source's accumulated drift and the growth of its bound return to zero.
    pub discipline_interval_ns: i64,
    /// Affects the source and the monotonic clock.
    pub drift_ppm: i64,
    pub monotonic_origin_ns: i64,
    /// The machine's uptime at the origin of the process's monotonic clock.
    pub origin_uptime_ns: i64,
    /// A paused process handles no event.
    pub is_paused: bool,
    pub receives_blocks: bool,
    pub step_count: usize,
    /// The last reading since a step, to check that the clock never goes back.
    pub last_corrected: CorrectedTime,
}

impl Machine {
    pub fn read_clocks(&self, now_ns: i64) -> ClockReading {
        let local_ns = now_ns + now_ns / 1000 * self.drift_ppm / 1000;
        let undisciplined_ns = now_ns % self.discipline_interval_ns;
        let drift_ns = undisciplined_ns / 1000 * self.drift_ppm / 1000;
        let stated_error_ns = self.stated_error_ns.unwrap_or(self.source_error_ns.abs());
        ClockReading {
            monotonic: MonotonicTime((self.monotonic_origin_ns + local_ns) as u64),
            source: SourceTime(START_NS + now_ns + drift_ns + self.source_error_ns),
            source_error_bound_ns: (stated_error_ns + undisciplined_ns / 2000) as u64,
            uptime_ns: (self.origin_uptime_ns + self.monotonic_origin_ns + local_ns) as u64,
        }
    }

    pub fn reset_uptime(&mut self, now_ns: i64) {
        self.origin_uptime_ns -= self.read_clocks(now_ns).uptime_ns as i64 - SECOND;
    }

    pub fn step_source(&mut self, step_ns: i64, stated_error_ns: Option<i64>) {
        self.source_error_ns += step_ns;
        self.stated_error_ns = stated_error_ns;
    }

    pub fn get_running_clock(&mut self) -> Option<&mut Clock> {
        self.clock.as_mut().filter(|_| !self.is_paused)
    }

    /// Returns corrected minus reference time, if the validator is honest and may sign.
    pub fn get_error_ns(&self, now_ns: i64) -> Option<i64> {
        let may_sign = self.clock.as_ref().is_some_and(Clock::is_synchronized) && !self.is_paused;
        (self.behavior == Behavior::Honest && may_sign).then(|| self.read_error_ns(now_ns))
    }

    /// Returns corrected minus reference time, also of a clock that is not synchronized.
    pub fn read_error_ns(&self, now_ns: i64) -> i64 {
        let clock = self.clock.as_ref().expect("the process is up");
        clock.read(self.read_clocks(now_ns)).corrected.0 - START_NS - now_ns
    }
}

impl Behavior {
    pub fn forge_probe(
        self,
        probe: &mut Probe,
        recipient: usize,
        (recipient_source, recipient_corrected): (SourceTime, Option<CorrectedTime>),
        is_recipient_fast: bool,
    ) {
        let sign = if is_recipient_fast { 1 } else { -1 };
        match self {
            Self::Honest | Self::ByzantineVotes(_) => {}
            Self::Shifted(shift_ns) => {
                probe.corrected.0 += shift_ns;
                probe.source.0 += shift_ns;
            }
            Self::ShiftedAndDrifting(shift_ns) => {
                probe.corrected.0 += shift_ns;
                probe.source.0 += (probe.source.0 - START_NS) / 100;
                [probe.source_dispute, probe.fault_dispute] = [Dispute::ByHardIntervals; 2];
            }
            Self::SelectivelyEquivocating(first_index) if recipient >= first_index => {
                probe.corrected.0 += sign * 2 * SECOND;
                probe.source.0 += 2 * SECOND;
            }
            Self::Equivocating | Self::SelectivelyEquivocating(_) => {
                probe.corrected.0 += sign * 2 * SECOND;
                probe.source = recipient_source;
                [probe.source_dispute, probe.fault_dispute] = [Dispute::None; 2];
            }
            Self::Mirroring { victim_count } if recipient < victim_count => {
                probe.corrected = recipient_corrected.unwrap_or(probe.corrected);
                probe.source = recipient_source;
                probe.source_dispute =
                    if recipient == 1 { Dispute::ByHardIntervals } else { Dispute::None };
                probe.fault_dispute = probe.source_dispute;
                probe.may_be_attesting = false;
            }
            Self::Mirroring { .. } => probe.corrected.0 -= 2 * SECOND,
            Self::Extreme => {
                probe.corrected.0 = if is_recipient_fast { i64::MAX } else { i64::MIN };
                probe.source.0 = !probe.corrected.0;
            }
        }
    }

    /// Every Byzantine validator also accuses every other validator, and pulls the anchor.
    pub fn forge_report(self, reporter: usize, report: &mut ClockReport) {
        report.source_offset_ns = match self {
            Self::Honest => return,
            Self::Shifted(shift_ns)
            | Self::ShiftedAndDrifting(shift_ns)
            | Self::ByzantineVotes(shift_ns) => shift_ns,
            Self::Equivocating | Self::SelectivelyEquivocating(_) | Self::Mirroring { .. } => {
                2 * SECOND
            }
            Self::Extreme => i64::MIN,
        };
        report.is_source_disputed = false;
        let own_entry = report.skews[reporter];
        // `i16::MIN` supports no accusation.
        let skew_ms = if matches!(self, Self::Mirroring { .. }) { i16::MAX } else { i16::MIN };
        report.skews.fill(Skew { estimate_ms: skew_ms, proven_ms: skew_ms });
        report.skews[reporter] = own_entry;
    }
}
