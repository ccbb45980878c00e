//! A second machine with a Byzantine validator's key.
//!
//! It receives what the first receives, with a different delay per peer, so the two collect
//! different quorums. Each peer hears one of them, drawn anew at intervals. They share one endpoint,
//! because a peer keeps only one session per validator.

use dalton_types::{Digest, ValidatorIndex};

use super::{Input, Machine, TimedInput};
use crate::history::ReferenceTime;
use crate::simulator::network::LinkEvent;
use crate::simulator::world::World;

const SPLIT_INTERVAL_NS: i64 = 2_000_000_000;
const DELAY_STEP_MS: f64 = 10.0;

impl Machine {
    pub(super) fn copy_event_to_twin(
        &self,
        now: ReferenceTime,
        event: &LinkEvent,
        scheduled: &mut Vec<TimedInput>,
    ) {
        if self.twin.is_none() {
            return;
        }
        let step_count = match event {
            LinkEvent::Connected(peer)
            | LinkEvent::Disconnected(peer)
            | LinkEvent::Frame { sender: peer, .. } => (peer.0 + self.index.0) % 4,
            LinkEvent::Statuses(_) => 0,
        };
        let input = Input::Twin(Box::new(Input::Link(event.clone())));
        scheduled.push((now.add_ms(DELAY_STEP_MS * f64::from(step_count)), self.index, input));
    }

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
            Input::Twin(_) | Input::Local { .. } | Input::Client { .. } => {}
            Input::Packet(_) | Input::ReceivedPacket(_) | Input::NetworkTimer => {}
            _ => scheduled.push((now, index, wrap_input(input.clone()))),
        }
        let (input, twin) = match (input, &mut self.twin) {
            (Input::Twin(input), Some(twin)) => (*input, twin),
            (input, _) => return self.handle_own_input(now, input, world, scheduled),
        };
        twin.handle_own_input(now, input, world, &mut outputs);
        scheduled
            .extend(outputs.into_iter().map(|(at, _, output)| (at, index, wrap_input(output))));
        let requests = twin.hardware.link_requests.drain(..);
        self.hardware
            .link_requests
            .extend(requests.filter(|it| is_twin_selected(now, it.peer, world)));
    }

    /// Drops the first machine's requests for the peers that hear the twin.
    pub(super) fn filter_own_requests(&mut self, now: ReferenceTime, world: &World) {
        if self.twin.is_some() {
            self.hardware.link_requests.retain(|it| !is_twin_selected(now, it.peer, world));
        }
    }
}

fn is_twin_selected(now: ReferenceTime, peer: ValidatorIndex, world: &World) -> bool {
    let split = (world.plan.scenario.seed, peer, now.0 / SPLIT_INTERVAL_NS);
    Digest::hash_value(&split).0[0] & 1 == 1
}
