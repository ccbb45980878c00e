//! The network thread. As in `dalton-network`, it receives and sends in turns.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::BytesMut;
use dalton_types::{ClockReading, MonotonicTime, ValidatorIndex};
use dalton_validator::{Event, PeerMessage};

use super::costs::{
    NETWORK_BURST_NS, NETWORK_BYTE_NS, NETWORK_FRAME_NS, NETWORK_PACKET_NS, NETWORK_TRANSMIT_NS,
    WAKE_UP_NS, measure_cost,
};
use super::{Context, FrameSource, Output, Thread, Threads};
use crate::history::ReferenceTime;
use crate::simulator::machine::Input;
use crate::simulator::machine::process::decode_frame;
use crate::simulator::machine::socket::{BUFFER_OVERHEAD_BYTES, RECEIVE_BUFFER_BYTES};
use crate::simulator::network::{LinkEvent, Packet, PacketKind};

/// These five are those of `dalton-network`.
const RECEIVE_INTERVAL: Duration = Duration::from_micros(750);
const MAX_PACKET_AGE_MS: f64 = 1.0;
const MAX_TURN_PACKET_COUNT: usize = 512;
const MAX_TURN_TRANSMIT_COUNT: usize = 64;
const SOCKET_COUNT: usize = 20;
/// The resolution of a poll's timeout.
const POLL_RESOLUTION_NS: u64 = 1_000_000;

#[derive(Default)]
enum State {
    #[default]
    Receiving,
    Sending,
    /// A task is on the CPU.
    Running,
    /// Packets end the wait only from `receive_at` on.
    Waiting {
        receive_at: MonotonicTime,
        deadline: MonotonicTime,
    },
}

#[derive(Default)]
pub struct NetworkThread {
    state: State,
    /// The sockets' buffers, with the arrival times.
    packets: VecDeque<(ReferenceTime, Packet)>,
    buffered_bytes: usize,
    next_receive_at: MonotonicTime,
}

pub enum NetworkOutput {
    Received(Vec<Delivery>),
    Sent { packets: Vec<(ValidatorIndex, BytesMut)>, has_more: bool },
}

pub enum Delivery {
    Event(Event),
    Message(FrameSource, PeerMessage, ClockReading),
}

impl NetworkThread {
    /// Returns whether the packet can end a wait.
    pub fn queue_packet(&mut self, now: ReferenceTime, packet: Packet) -> bool {
        let size_bytes = packet.bytes.len() + BUFFER_OVERHEAD_BYTES;
        if self.buffered_bytes + size_bytes <= SOCKET_COUNT * RECEIVE_BUFFER_BYTES {
            self.buffered_bytes += size_bytes;
            self.packets.push_back((now, packet));
        }
        self.packets.len() == 1 && matches!(self.state, State::Waiting { .. })
    }
}

impl Threads {
    pub(super) fn start_network_task(&mut self, context: &mut Context) -> Option<MonotonicTime> {
        let (output, cost_ns) = match self.network.state {
            State::Running => return None,
            State::Sending => send_packets(context),
            State::Receiving => self.receive_packets(context),
            State::Waiting { receive_at, deadline } => {
                let wake_at = if self.network.packets.is_empty() { deadline } else { receive_at };
                if context.hardware.link_requests.is_empty()
                    && context.read_monotonic_clock() < wake_at
                {
                    return Some(wake_at);
                }
                let (output, cost_ns) = self.receive_packets(context);
                (output, WAKE_UP_NS + cost_ns)
            }
        };
        self.network.state = State::Running;
        self.cpu.start_task(Thread::Network, cost_ns, Output::Network(output));
        None
    }

    pub(super) fn finish_network_task(&mut self, output: NetworkOutput, context: &mut Context) {
        match output {
            NetworkOutput::Received(deliveries) => {
                deliveries.into_iter().for_each(|it| self.deliver_to_inbox(it, context));
                self.network.state = State::Sending;
            }
            NetworkOutput::Sent { packets, has_more } => {
                let Context { now, interface, hardware, world, scheduled, .. } = context;
                for (recipient, bytes) in packets {
                    let arrival = interface.schedule_outbound(*now, recipient, bytes.len(), world);
                    let packet = Packet { sender: hardware.index, kind: PacketKind::Udp, bytes };
                    scheduled.extend(arrival.map(|at| (at, recipient, Input::Packet(packet))));
                }
                let is_busy = has_more
                    || !hardware.link_requests.is_empty()
                    || self.network.packets.len() >= MAX_TURN_PACKET_COUNT;
                let receive_at = self.network.next_receive_at.max(context.read_monotonic_clock());
                let timeout_ns = context.endpoint.get_deadline().0.saturating_sub(receive_at.0);
                let deadline =
                    MonotonicTime(receive_at.0 + timeout_ns.next_multiple_of(POLL_RESOLUTION_NS));
                self.network.state = if is_busy {
                    State::Receiving
                } else {
                    State::Waiting { receive_at, deadline }
                };
            }
        }
    }

    fn receive_packets(&mut self, context: &mut Context) -> (NetworkOutput, f64) {
        let (time, network) = (context.read_monotonic_clock(), &mut self.network);
        let (mut deliveries, mut cost_ns, mut last_sender) = (Vec::new(), 0.0, None);
        let packet_count = network.packets.len().min(MAX_TURN_PACKET_COUNT);
        for (arrived_at, packet) in network.packets.drain(..packet_count) {
            network.buffered_bytes -= packet.bytes.len() + BUFFER_OVERHEAD_BYTES;
            if last_sender.replace(packet.sender) != Some(packet.sender) {
                cost_ns += NETWORK_BURST_NS;
            }
            cost_ns += NETWORK_PACKET_NS + NETWORK_BYTE_NS * packet.bytes.len() as f64;
            context.endpoint.handle_packet(time, packet);
            let stamped_at = arrived_at.max(context.now.add_ms(-MAX_PACKET_AGE_MS));
            cost_ns += collect_events(stamped_at, &mut deliveries, context);
        }
        if packet_count > 0 {
            network.next_receive_at = time + RECEIVE_INTERVAL;
        }
        context.endpoint.handle_timeout(time);
        cost_ns += collect_events(context.now, &mut deliveries, context);
        (NetworkOutput::Received(deliveries), cost_ns)
    }

    fn deliver_to_inbox(&mut self, delivery: Delivery, context: &mut Context) {
        match delivery {
            Delivery::Event(Event::LinkStatuses(statuses)) => {
                self.inbox.queues.link_statuses = Some(statuses);
                self.inbox.is_notified = true;
            }
            Delivery::Event(event) => self.inbox.push_event(event, None),
            Delivery::Message(source, PeerMessage::Sync(message), _) => {
                self.run_sync_task(Some((source.sender, message)), context)
            }
            Delivery::Message(source, message, received_at) => {
                let event = Event::Message { sender: source.sender, message, received_at };
                self.inbox.push_event(event, Some(source));
            }
        }
    }
}

/// Returns the cost.
fn collect_events(
    received_at: ReferenceTime,
    deliveries: &mut Vec<Delivery>,
    context: &mut Context,
) -> f64 {
    let (time, mut cost_ns) = (context.read_monotonic_clock(), 0.0);
    while let Some(event) = context.endpoint.poll_event(time) {
        deliveries.push(match event {
            LinkEvent::Connected(peer) => Delivery::Event(Event::PeerConnected(peer)),
            LinkEvent::Disconnected(peer) => Delivery::Event(Event::PeerDisconnected(peer)),
            LinkEvent::Statuses(statuses) => Delivery::Event(Event::LinkStatuses(statuses)),
            LinkEvent::Frame { sender, priority, payload } => {
                let (message, decoding_ns) = measure_cost(|| {
                    decode_frame(sender, &payload, context.hardware, context.world)
                });
                cost_ns += NETWORK_FRAME_NS + decoding_ns;
                let Some(message) = message else { continue };
                let source = FrameSource { sender, priority, size_bytes: payload.len() };
                Delivery::Message(source, message, context.hardware.clock.read(received_at))
            }
        });
    }
    cost_ns
}

fn send_packets(context: &mut Context) -> (NetworkOutput, f64) {
    let time = context.read_monotonic_clock();
    let Context { endpoint, hardware, .. } = context;
    let mut cost_ns = NETWORK_FRAME_NS * hardware.link_requests.len() as f64;
    for request in hardware.link_requests.drain(..) {
        if let Err(error) = endpoint.handle_request(time, request) {
            hardware.failure = Some(error.to_string());
        }
    }
    let mut packets = Vec::new();
    let transmit_count =
        endpoint.drain_packets(time, MAX_TURN_TRANSMIT_COUNT, |recipient, bytes| {
            cost_ns += NETWORK_PACKET_NS + NETWORK_BYTE_NS * bytes.len() as f64;
            packets.push((recipient, bytes));
        });
    let has_more = transmit_count == MAX_TURN_TRANSMIT_COUNT;
    (
        NetworkOutput::Sent { packets, has_more },
        cost_ns + NETWORK_TRANSMIT_NS * transmit_count as f64,
    )
}
