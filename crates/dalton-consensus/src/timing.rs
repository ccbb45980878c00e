//! The timing of the replica.
//!
//! These values are local policy: no block's validity depends on one.

use std::time::Duration;

pub use dalton_replica::timing::*;

// Ticks, closes and votes

/// The corrected clock slews, so the monotonic time of a close moves a little. The deadline lies
/// this far after the close, and is replaced only when it would be early or twice as late.
pub const CLOSE_DEADLINE_SLACK: Duration = Duration::from_micros(100);
/// The same for a cutoff's close that is not the next one. Its deadline is set earlier.
pub const CUTOFF_DEADLINE_SLACK: Duration = Duration::from_millis(2);
/// A block is prepared only once the clock is within this of its time.
pub const FUTURE_BLOCK_TOLERANCE_MS: u64 = 50;
