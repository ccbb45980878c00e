//! The conditions of emulated links.
//!
//! Emulation acts at the receiver, so each validator configures the links *from* its peers.

use std::sync::Arc;
use std::time::Instant;

use dalton_types::{MAX_VALIDATOR_COUNT, ValidatorIndex};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::EmulationError;

const MAX_DELAY_MS: f64 = 10_000.0;
pub const MAX_LOSS_PERCENT: f64 = 50.0;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmulationConfig {
    /// A peer that is not listed has no delay.
    #[serde(default)]
    pub links: Vec<LinkConditions>,
}

/// The direction from `peer` to the local validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkConditions {
    pub peer: ValidatorIndex,
    /// One-way delay.
    #[serde(default)]
    pub delay_ms: f64,
    /// The upper bound of a uniformly distributed extra delay. It never reorders a connection.
    #[serde(default)]
    pub jitter_ms: f64,
    /// Applies to each of the two connections. `None` is unlimited.
    #[serde(default)]
    pub bandwidth_mbit_per_s: Option<f64>,
    /// See [`crate::draw_retransmission_delay`].
    #[serde(default)]
    pub loss_percent: f64,
    /// Whether the link silently drops everything.
    #[serde(default)]
    pub is_cut: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LinkState {
    pub conditions: LinkConditions,
    /// The start and end of the latest cut.
    cut_at: Option<Instant>,
    healed_at: Option<Instant>,
}

impl LinkState {
    /// Returns whether the link was cut at any time from `sent_at` to `arrival`.
    pub fn was_cut_between(&self, sent_at: Instant, arrival: Instant) -> bool {
        self.cut_at.is_some_and(|cut_at| cut_at <= arrival)
            && self.healed_at.is_none_or(|healed_at| healed_at > sent_at)
    }
}

/// Changes one validator's inbound links at run time. Clones share their state.
#[derive(Clone, Debug)]
pub struct LinkEmulator(Arc<Mutex<Vec<LinkState>>>);

impl LinkEmulator {
    pub fn new(config: &EmulationConfig) -> Result<Self, EmulationError> {
        let emulator = Self(Arc::new(Mutex::new(vec![LinkState::default(); MAX_VALIDATOR_COUNT])));
        config.links.iter().try_for_each(|conditions| emulator.set_conditions(*conditions))?;
        Ok(emulator)
    }

    /// Replaces the conditions of one link. Data in flight keeps its delay.
    pub fn set_conditions(&self, conditions: LinkConditions) -> Result<(), EmulationError> {
        self.update_conditions(conditions.peer, |current| *current = conditions)
    }

    /// Cuts or heals the link from `peer`, and keeps its other conditions.
    pub fn set_cut(&self, peer: ValidatorIndex, is_cut: bool) -> Result<(), EmulationError> {
        self.update_conditions(peer, |conditions| conditions.is_cut = is_cut)
    }

    /// Applies `update` to the conditions of the link from `peer`, unless the result is invalid.
    pub fn update_conditions(
        &self,
        peer: ValidatorIndex,
        update: impl FnOnce(&mut LinkConditions),
    ) -> Result<(), EmulationError> {
        let mut links = self.0.lock();
        let link = links.get_mut(peer.to_usize()).ok_or(EmulationError::InvalidPeer(peer))?;
        let mut conditions = LinkConditions { peer, ..link.conditions };
        update(&mut conditions);
        for (name, value, min, max) in [
            ("delay_ms", Some(conditions.delay_ms), 0.0, MAX_DELAY_MS),
            ("jitter_ms", Some(conditions.jitter_ms), 0.0, MAX_DELAY_MS),
            ("loss_percent", Some(conditions.loss_percent), 0.0, MAX_LOSS_PERCENT),
            ("bandwidth_mbit_per_s", conditions.bandwidth_mbit_per_s, 1.0, 1e6),
        ] {
            if let Some(value) = value.filter(|value| !(min..=max).contains(value)) {
                return Err(EmulationError::OutOfRange { peer, name, value, min, max });
            }
        }
        match (link.conditions.is_cut, conditions.is_cut) {
            (false, true) => (link.cut_at, link.healed_at) = (Some(Instant::now()), None),
            (true, false) => link.healed_at = Some(Instant::now()),
            _ => {}
        }
        link.conditions = conditions;
        Ok(())
    }

    pub(crate) fn get_link_state(&self, peer: ValidatorIndex) -> LinkState {
        self.0.lock()[peer.to_usize()]
    }
}
