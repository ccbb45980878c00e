//! `CLOCK_MONOTONIC_RAW`, the clock of every reading that the corrected clock depends on.

use std::ops::{Add, Sub};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A reading of the hardware oscillator. Unlike [`std::time::Instant`], which a time daemon slews
/// by up to 10%, its rate is never adjusted. Subtraction saturates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RawInstant(Duration);

impl RawInstant {
    pub fn now() -> Self {
        let time = clock_gettime(ClockId::MonotonicRaw);
        Self(time.try_into().expect("CLOCK_MONOTONIC_RAW is not negative"))
    }

    /// Returns the time since the machine's boot, without suspensions.
    pub fn get_uptime(self) -> Duration {
        self.0
    }
}

impl Add<Duration> for RawInstant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

impl Sub<Duration> for RawInstant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration))
    }
}

impl Sub for RawInstant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
