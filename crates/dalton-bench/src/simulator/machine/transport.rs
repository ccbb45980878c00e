//! One process's ends of its peer links.

use std::sync::Arc;
use std::time::Duration;

use dalton_network::draw_retransmission_delay;
use dalton_types::{ValidatorIndex, get_encoded_size};
use dalton_validator::{PeerMessage, Priority};
use rand::RngExt;

use super::{Input, TimedInput};
use crate::history::{ReferenceTime, convert_ms_to_ns};
use crate::plan::SeededRng;
use crate::simulator::world::World;

#[derive(Default)]
struct Connection {
    session: u32,
    /// By priority: when the last message has left, and when it arrives.
    sent_until: [ReferenceTime; 2],
    last_arrival: [ReferenceTime; 2],
    /// What a partition holds up. It is lost only if the session ends.
    blocked_messages: Vec<Arc<PeerMessage>>,
}

pub struct Transport {
    index: ValidatorIndex,
    connections: Vec<Option<Connection>>,
}

impl Transport {
    pub fn new(index: ValidatorIndex, world: &World) -> Self {
        Self { index, connections: world.plan.validators.iter().map(|_| None).collect() }
    }

    pub fn get_session(&self, peer: ValidatorIndex) -> Option<u32> {
        self.connections[peer.to_usize()].as_ref().map(|connection| connection.session)
    }

    pub fn set_session(&mut self, peer: ValidatorIndex, session: Option<u32>) {
        self.connections[peer.to_usize()] =
            session.map(|session| Connection { session, ..Connection::default() });
    }

    /// Returns the arrival of `message`, unless the link is down or blocked.
    pub fn send_message(
        &mut self,
        now: ReferenceTime,
        recipient: ValidatorIndex,
        message: Arc<PeerMessage>,
        world: &World,
        rng: &mut SeededRng,
    ) -> Option<TimedInput> {
        let connection = self.connections.get_mut(recipient.to_usize())?.as_mut()?;
        if world.faults.is_link_blocked(self.index, recipient)
            || !connection.blocked_messages.is_empty()
        {
            connection.blocked_messages.push(message);
            return None;
        }
        let network = &world.plan.scenario.network;
        let lane = usize::from(message.get_priority() != Priority::Control);
        let transfer_ms = network
            .bandwidth_mbit_per_s
            .map_or(0.0, |rate| get_encoded_size(&message) as f64 * 8e-3 / rate);
        connection.sent_until[lane] = connection.sent_until[lane].max(now).add_ms(transfer_ms);
        let jitter_ns = convert_ms_to_ns(network.jitter_ms * rng.random::<f64>());
        let mut delay_ns = world.get_delay_ns(self.index, recipient) + jitter_ns;
        let loss_percent =
            world.plan.describe_link(&world.faults, self.index, recipient).loss_percent;
        if loss_percent > 0.0 {
            let (size_bytes, delay) =
                (get_encoded_size(&message), Duration::from_nanos(delay_ns as u64));
            delay_ns +=
                draw_retransmission_delay(size_bytes, loss_percent, delay, rng).as_nanos() as i64;
        }
        let arrival = ReferenceTime(connection.sent_until[lane].0 + delay_ns);
        connection.last_arrival[lane] = connection.last_arrival[lane].max(arrival);
        let input = Input::Message { sender: self.index, session: connection.session, message };
        Some((connection.last_arrival[lane], recipient, input))
    }

    pub fn retransmit_messages(
        &mut self,
        now: ReferenceTime,
        recipient: ValidatorIndex,
        world: &World,
        rng: &mut SeededRng,
        scheduled: &mut Vec<TimedInput>,
    ) {
        let Some(connection) = &mut self.connections[recipient.to_usize()] else { return };
        for message in std::mem::take(&mut connection.blocked_messages) {
            scheduled.extend(self.send_message(now, recipient, message, world, rng));
        }
    }
}
