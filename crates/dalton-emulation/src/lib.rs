//! Models of network links, regions and clock errors, for the simulator and for test networks.
//!
//! The link model holds no packet and reads no clock: it only computes when a packet arrives, or
//! that it is dropped. Times are durations since any origin of the caller's choice, and sizes are
//! those of UDP payloads.

mod bottleneck;
mod conditions;
mod links;
mod policer;
mod source_clock;
#[cfg(test)]
mod tests;
mod topology;

pub use bottleneck::{Bottleneck, MAX_QUEUE_DELAY};
pub use conditions::{
    EmulationConfig, EmulationError, LinkConditions, MAX_DELAY_MS, MAX_LOSS_PERCENT,
    MTU_RANGE_BYTES,
};
pub use links::{Links, REORDER_DELAY};
pub use policer::Policer;
pub use source_clock::{ClockStep, SourceClockEmulation};
pub use topology::{MAX_ROUND_TRIP_MS, Topology, TopologyError};

/// The IPv4 and UDP headers, which count toward the MTU and the bandwidth.
pub const PACKET_HEADER_BYTES: usize = 28;
