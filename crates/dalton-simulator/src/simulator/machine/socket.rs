//! Passes packets between a machine's network interface and its endpoint, and frames between the
//! endpoint and the process.

use super::{Input, Machine, TimedInput};
use crate::history::ReferenceTime;
use crate::simulator::network::{Endpoint, Packet, PacketKind};
use crate::simulator::world::World;

/// What Linux grants without a host setting. Only a paused process lets it fill.
pub const RECEIVE_BUFFER_BYTES: usize = 425_984;
/// About the kernel's own size of a buffered packet.
pub const BUFFER_OVERHEAD_BYTES: usize = 768;
const QUOTED_BYTES: usize = 520;

pub struct Socket {
    pub endpoint: Endpoint,
    /// The earliest queued wake-up.
    timer_at: Option<ReferenceTime>,
    buffered_bytes: usize,
}

impl Socket {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, timer_at: None, buffered_bytes: 0 }
    }
}

impl Machine {
    pub(super) fn receive_packet(
        &mut self,
        now: ReferenceTime,
        mut packet: Packet,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        match (&mut self.socket, &mut self.deferred_inputs) {
            (Some(socket), None) => {
                socket.buffered_bytes = 0;
                if self.threads.is_some() {
                    return self.run_process(now, Input::ReceivedPacket(packet), world, scheduled);
                }
                socket.endpoint.handle_packet(self.hardware.clock.monotonic.read(now), packet);
                self.run_endpoint(now, world, scheduled);
            }
            (Some(socket), Some(deferred_inputs)) => {
                socket.buffered_bytes += packet.bytes.len() + BUFFER_OVERHEAD_BYTES;
                if socket.buffered_bytes <= RECEIVE_BUFFER_BYTES {
                    deferred_inputs.push(Input::ReceivedPacket(packet));
                }
            }
            (None, _) if packet.kind == PacketKind::Udp => {
                packet.bytes.truncate(QUOTED_BYTES);
                let (recipient, size_bytes) = (packet.sender, packet.bytes.len());
                let arrival = self.interface.schedule_outbound(now, recipient, size_bytes, world);
                let answer =
                    Packet { sender: self.index, kind: PacketKind::PortUnreachable, ..packet };
                scheduled.extend(arrival.map(|at| (at, recipient, Input::Packet(answer))));
            }
            (None, _) => {}
        }
    }

    pub(super) fn handle_network_timer(
        &mut self,
        now: ReferenceTime,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        if let Some(socket) = &mut self.socket
            && socket.timer_at.take_if(|at| *at <= now).is_some()
        {
            socket.endpoint.handle_timeout(self.hardware.clock.monotonic.read(now));
            self.run_endpoint(now, world, scheduled);
        }
    }

    pub(super) fn run_endpoint(
        &mut self,
        now: ReferenceTime,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        let (sender, clock) = (self.index, self.hardware.clock.monotonic);
        let time = clock.read(now);
        // The process can end at any event, and then still sends what it has requested.
        let socket = loop {
            let Some(socket) = &mut self.socket else { return self.hardware.link_requests.clear() };
            for request in self.hardware.link_requests.drain(..) {
                if let Err(error) = socket.endpoint.handle_request(time, request)
                    && !world.plan.byzantine.contains(sender)
                {
                    self.hardware.failure = Some(error.to_string());
                }
            }
            match self.process.as_ref().and_then(|_| socket.endpoint.poll_event(time)) {
                Some(event) => {
                    self.copy_event_to_twin(now, &event, scheduled);
                    self.run_process(now, Input::Link(event), world, scheduled);
                }
                None => break socket,
            }
        };
        socket.endpoint.drain_packets(time, usize::MAX, |recipient, bytes| {
            let arrival = self.interface.schedule_outbound(now, recipient, bytes.len(), world);
            let packet = Packet { sender, kind: PacketKind::Udp, bytes };
            scheduled.extend(arrival.map(|at| (at, recipient, Input::Packet(packet))));
        });
        let timer_at = clock.convert_to_reference(socket.endpoint.get_deadline()).max(now);
        if socket.timer_at.is_none_or(|queued_at| timer_at < queued_at) {
            socket.timer_at = Some(timer_at);
            scheduled.push((timer_at, sender, Input::NetworkTimer));
        }
    }
}
