//! The configuration of emulated links.

use std::ops::RangeInclusive;

use dalton_types::{MAX_VALIDATOR_COUNT, ValidatorIndex};
use serde::{Deserialize, Serialize};

pub const MAX_DELAY_MS: f64 = 10_000.0;
pub const MAX_LOSS_PERCENT: f64 = 50.0;
/// QUIC needs about the least MTU of IPv6.
pub const MTU_RANGE_BYTES: RangeInclusive<u16> = 1280..=u16::MAX;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum EmulationError {
    #[error("emulated link names peer {0}; it must be less than {MAX_VALIDATOR_COUNT}")]
    InvalidPeer(ValidatorIndex),
    #[error("{name} of the emulated link from peer {peer} is {value}; it must be {min} to {max}")]
    OutOfRange { peer: ValidatorIndex, name: &'static str, value: f64, min: f64, max: f64 },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmulationConfig {
    /// A peer that is not listed has no delay.
    #[serde(default)]
    pub links: Vec<LinkConditions>,
}

/// One direction of the link with `peer`. In a node's configuration, that is the inbound one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkConditions {
    pub peer: ValidatorIndex,
    /// One-way delay.
    #[serde(default)]
    pub delay_ms: f64,
    /// The upper bound of a uniformly distributed extra delay. It never reorders packets.
    #[serde(default)]
    pub jitter_ms: f64,
    /// `None` is unlimited.
    #[serde(default)]
    pub bandwidth_mbit_per_s: Option<f64>,
    /// The share of packets that are dropped at random.
    #[serde(default)]
    pub loss_percent: f64,
    /// If positive, the loss comes in outages of this mean duration, instead of independently.
    #[serde(default)]
    pub loss_burst_ms: f64,
    /// The share of packets that take [`crate::REORDER_DELAY`] longer, so that others pass them.
    #[serde(default)]
    pub reorder_percent: f64,
    /// A larger packet is dropped. `None` is unlimited.
    #[serde(default)]
    pub mtu_bytes: Option<u16>,
    /// Whether the link silently drops everything.
    #[serde(default)]
    pub is_cut: bool,
}

impl LinkConditions {
    pub fn validate(&self) -> Result<(), EmulationError> {
        let peer = self.peer;
        if peer.to_usize() >= MAX_VALIDATOR_COUNT {
            return Err(EmulationError::InvalidPeer(peer));
        }
        let (min_mtu_bytes, max_mtu_bytes) = MTU_RANGE_BYTES.into_inner();
        for (name, value, min, max) in [
            ("delay_ms", Some(self.delay_ms), 0.0, MAX_DELAY_MS),
            ("jitter_ms", Some(self.jitter_ms), 0.0, MAX_DELAY_MS),
            ("bandwidth_mbit_per_s", self.bandwidth_mbit_per_s, 1.0, 1e6),
            ("loss_percent", Some(self.loss_percent), 0.0, MAX_LOSS_PERCENT),
            ("loss_burst_ms", Some(self.loss_burst_ms), 0.0, MAX_DELAY_MS),
            ("reorder_percent", Some(self.reorder_percent), 0.0, MAX_LOSS_PERCENT),
            (
                "mtu_bytes",
                self.mtu_bytes.map(f64::from),
                min_mtu_bytes.into(),
                max_mtu_bytes.into(),
            ),
        ] {
            if let Some(value) = value.filter(|value| !(min..=max).contains(value)) {
                return Err(EmulationError::OutOfRange { peer, name, value, min, max });
            }
        }
        Ok(())
    }
}
