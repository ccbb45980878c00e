//! The corrected clock that a validator signs, and the measurements of peers that steer it.
//!
//! The crate does no I/O and reads no clock: every call is given a reading. `docs/time.md`
//! describes the guarantees, and [`Clock`] the rules that provide them.

mod calibration;
mod cap;
mod clock;
mod correction;
mod delay_shifts;
mod gap_check;
mod interval;
mod link;
mod minimum_delays;
mod probe;
mod source_record;
mod source_slew;
mod survey;

pub use calibration::Calibration;
pub use clock::{Clock, ClockUpdate};
pub use probe::{Dispute, Echo, Probe};
