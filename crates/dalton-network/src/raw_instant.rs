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
        Self(read_kernel_clock(ClockId::MonotonicRaw))
    }

    /// Returns the time since the machine's boot, without suspensions.
    pub fn get_uptime(self) -> Duration {
        self.0
    }

    /// Returns for how long the kernel has been suspended since its boot. A preemption during the
    /// call is added to the result.
    pub fn read_suspended_duration() -> Duration {
        let running = read_kernel_clock(ClockId::Monotonic);
        read_kernel_clock(ClockId::Boottime).saturating_sub(running)
    }
}

fn read_kernel_clock(id: ClockId) -> Duration {
    clock_gettime(id).try_into().expect("a clock that starts at boot is not negative")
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
