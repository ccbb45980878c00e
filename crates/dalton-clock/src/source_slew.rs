//! Separates a time daemon's slew of the source from a jump.

use dalton_types::ClockReading;

use crate::interval::{MILLISECOND, Nanoseconds};

/// Over a shorter time, the error of a reading dominates the rate.
const MIN_WINDOW: Nanoseconds = 100 * MILLISECOND;
/// The kernel's limit: a tick length 10% off, and a frequency 500 ppm off.
const MAX_SLEW_PPM: Nanoseconds = 100_500;
const MILLION: Nanoseconds = 1_000_000;

/// The rate at which the source has recently gained on the monotonic clock.
///
/// Without it, a fast slew would look like a series of stops of the monotonic clock, and the
/// validator would discard its probes until the slew ended.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SourceSlew {
    window_start: ClockReading,
    rate_ppm: Nanoseconds,
}

impl SourceSlew {
    pub fn new(now: ClockReading) -> Self {
        Self { window_start: now, rate_ppm: 0 }
    }

    /// Returns what the source gained since `previous`, less the part that the slew explains.
    pub fn measure_jump(&mut self, previous: ClockReading, now: ClockReading) -> Nanoseconds {
        let (elapsed, gain) = measure_gain(previous, now);
        let jump = gain - gain.clamp(0, elapsed * self.rate_ppm / MILLION);
        let (elapsed, gain) = measure_gain(self.window_start, now);
        if elapsed >= MIN_WINDOW {
            self.rate_ppm = (gain * MILLION / elapsed).clamp(0, MAX_SLEW_PPM);
            self.window_start = now;
        }
        jump
    }
}

/// Returns the elapsed monotonic time, and how much more the source advanced.
fn measure_gain(start: ClockReading, end: ClockReading) -> (Nanoseconds, Nanoseconds) {
    let elapsed = Nanoseconds::from(end.monotonic.0) - Nanoseconds::from(start.monotonic.0);
    (elapsed.max(0), Nanoseconds::from(end.source.0) - Nanoseconds::from(start.source.0) - elapsed)
}
