//! The validators' operators, who start, stop and restart machines when the validator set changes.

use std::sync::Arc;

use dalton_types::{ValidatorMask, ValidatorSet};

use super::Simulation;
use super::signature::SimulatedKey;
use crate::faults::{FaultEvent, SimulatedFault};

/// How long the process of a removed validator keeps running.
const RETIREMENT_DELAY_S: f64 = 2.0;
/// The time from a rotation's commit to the start with the new key.
const RESTART_DELAY_S: f64 = 0.5;

impl Simulation<'_> {
    /// Must be called at the first commit of a block that replaces `previous` by `next`.
    pub(super) fn apply_membership(&mut self, previous: &ValidatorSet, next: &ValidatorSet) {
        for index in next.iter_indexes() {
            let (keys, validator) =
                ([previous, next].map(|set| set.get_public_key(index)), ValidatorMask::from(index));
            if let Some(key) = keys[1] {
                self.world.validator_keys[index.to_usize()] = Arc::new(SimulatedKey(key));
            }
            match keys {
                [None, Some(_)] => {
                    let wipe = FaultEvent::Simulated(SimulatedFault::WipeDisk(validator));
                    self.faults.set_vacancy(index, false);
                    self.faults.insert_event(self.now, wipe, None);
                    self.faults.insert_event(self.now, FaultEvent::Restart(validator), None);
                }
                [Some(_), None] => {
                    let exit_at = self.now.add_seconds(RETIREMENT_DELAY_S);
                    self.faults.set_vacancy(index, true);
                    self.faults.insert_event(exit_at, FaultEvent::Kill(validator), None);
                    self.world.retirement_end = exit_at;
                }
                [Some(old_key), Some(new_key)] if old_key != new_key => {
                    let kill = FaultEvent::Kill(validator);
                    self.faults.insert_event(self.now, kill, Some(RESTART_DELAY_S));
                }
                _ => {}
            }
        }
    }
}
