//! One type per timescale, so that readings of different clocks cannot be mixed.

use std::ops::Add;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::macros::define_integer;

pub const NANOSECONDS_PER_MILLISECOND: i64 = 1_000_000;
/// `time_accuracy` assumes honest source clocks within this of the reference.
pub const MAX_SOURCE_ERROR: Duration = Duration::from_millis(20);

define_integer! {
    /// Unix milliseconds on the cluster's timescale: a signed timestamp, a close or a block time.
    ///
    /// Peers and clients choose these values, so all arithmetic on them saturates.
    Timestamp(u64)
}

impl Timestamp {
    pub const fn add_ms(self, duration_ms: u64) -> Self {
        Self(self.0.saturating_add(duration_ms))
    }

    pub const fn subtract_ms(self, duration_ms: u64) -> Self {
        Self(self.0.saturating_sub(duration_ms))
    }

    /// Returns the milliseconds from `earlier` to `self`, or 0 if `earlier` is later.
    pub const fn get_ms_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

define_integer! {
    /// Nanoseconds on a clock that never steps, from an origin that is private to one process.
    MonotonicTime(u64)
}

impl MonotonicTime {
    /// Returns the time from `earlier` to `self`, or zero if `earlier` is later.
    pub const fn get_duration_since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }

    /// Returns the time `offset_ns` later, or earlier if `offset_ns` is negative.
    pub const fn add_ns(self, offset_ns: i64) -> Self {
        Self(self.0.saturating_add_signed(offset_ns))
    }
}

impl Add<Duration> for MonotonicTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

define_integer! {
    /// Unix nanoseconds on a validator's source clock, which can step.
    SourceTime(i64)
}

define_integer! {
    /// Unix nanoseconds on a validator's corrected clock, the one that it signs.
    CorrectedTime(i64)
}

impl CorrectedTime {
    pub fn from_timestamp(timestamp: Timestamp) -> Self {
        let milliseconds = i64::try_from(timestamp.0).unwrap_or(i64::MAX);
        Self(milliseconds.saturating_mul(NANOSECONDS_PER_MILLISECOND))
    }

    /// Rounds down to milliseconds.
    pub fn to_timestamp(self) -> Timestamp {
        Timestamp(u64::try_from(self.0 / NANOSECONDS_PER_MILLISECOND).unwrap_or(0))
    }
}

/// Both of a machine's clocks, read at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockReading {
    pub monotonic: MonotonicTime,
    pub source: SourceTime,
    /// The largest error against the reference that the source states for itself. It grows by
    /// 500 ppm since the last discipline, and is `u64::MAX` if unknown.
    pub source_error_bound_ns: u64,
    /// The monotonic clock, counted from the machine's boot. It continues across a process restart.
    pub uptime_ns: u64,
}

impl ClockReading {
    pub const fn without_error_bound(monotonic: MonotonicTime, source: SourceTime) -> Self {
        let uptime_ns = monotonic.0;
        Self { monotonic, source, source_error_bound_ns: u64::MAX, uptime_ns }
    }
}

/// The monotonic and corrected clocks at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CorrectedReading {
    pub monotonic: MonotonicTime,
    pub corrected: CorrectedTime,
}

impl CorrectedReading {
    pub fn to_timestamp(self) -> Timestamp {
        self.corrected.to_timestamp()
    }

    /// Returns when the corrected clock shows `timestamp`, if it runs at the monotonic rate.
    pub fn get_monotonic_time_at(self, timestamp: Timestamp) -> MonotonicTime {
        let target = CorrectedTime::from_timestamp(timestamp);
        self.monotonic.add_ns(target.0.saturating_sub(self.corrected.0))
    }
}
