//! Shows one validator that validator's own clocks, to hide from it that it has drifted.

use dalton_clock::Dispute;
use dalton_types::ValidatorIndex;
use dalton_validator::{Action, PeerMessage};
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MirroredProbes {
    target: ValidatorIndex,
}

impl BehaviourConfig for MirroredProbes {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for MirroredProbes {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Action::Send { recipient, message: PeerMessage::Heartbeat { probe, .. } } =
            &mut action
            && *recipient == self.target
            && let Some(clock) = context.validator.get_clock().get_peer_clock(self.target)
        {
            probe.source.0 += clock.source_offset_ns;
            probe.corrected.0 += clock.offset_ns;
            [probe.source_dispute, probe.fault_dispute] = [Dispute::None; 2];
        }
        context.emit_action(action);
    }
}
