//! A second machine with a Byzantine validator's key.
//!
//! It receives what the first receives, with a different delay per peer, so the two collect
//! different quorums. Each peer hears one of them, drawn anew at intervals.

use dalton_types::{Digest, ValidatorIndex};

use super::{Input, Machine, TimedInput};
use crate::history::ReferenceTime;
use crate::simulator::world::World;

const SPLIT_INTERVAL_NS: i64 = 2_000_000_000;
const DELAY_STEP_MS: f64 = 10.0;

impl Machine {
    pub(super) fn route_twin_input(
        &mut self,
        now: ReferenceTime,
        input: Input,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        let (index, mut outputs) = (self.index, Vec::new());
        let wrap_input = |input| Input::Twin(Box::new(input));
        match &input {
            Input::Twin(_) | Input::Local { .. } | Input::Submit { .. } => {}
            Input::Connect { peer, .. }
            | Input::Disconnect { peer, .. }
            | Input::Message { sender: peer, .. } => {
                let delay_ms = DELAY_STEP_MS * f64::from((peer.0 + index.0) % 4);
                scheduled.push((now.add_ms(delay_ms), index, wrap_input(input.clone())));
            }
            _ => scheduled.push((now, index, wrap_input(input.clone()))),
        }
        let is_twin = matches!(input, Input::Twin(_));
        match (input, &mut self.twin) {
            (Input::Twin(input), Some(twin)) => twin.handle_input(now, *input, world, &mut outputs),
            (input, _) => self.handle_own_input(now, input, world, &mut outputs),
        }
        let is_twin_reachable = |peer: ValidatorIndex| {
            let split = (world.plan.scenario.seed, peer, now.0 / SPLIT_INTERVAL_NS);
            Digest::hash_value(&split).0[0] & 1 == 1
        };
        for (at, recipient, output) in outputs {
            if recipient == index {
                scheduled.push((at, index, if is_twin { wrap_input(output) } else { output }));
            } else if is_twin_reachable(recipient) == is_twin {
                scheduled.push((at, recipient, output));
            }
        }
    }
}
