//! The simulator's counterpart of the node's network thread: it drives one process's transport.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use dalton_emulation::PACKET_HEADER_BYTES;
use dalton_transport::{
    DEFAULT_SILENCE_TIMEOUT, FrameTooLarge, PeerConfig, PeerCrypto, Route, Transport,
    TransportConfig, TransportEvent,
};
use dalton_types::{Digest, LINK_STATUS_INTERVAL, MonotonicTime, ValidatorIndex};

use super::crypto::PlaintextConfig;
use super::{LinkEvent, LinkOperation, LinkRequest, Packet, PacketKind};
use crate::simulator::world::{World, derive_validator_key};

const FIRST_PORT: u16 = 7000;
const MAX_SEGMENT_COUNT: usize = 10;

/// Each validator has a host of its own. No packet leaves the process.
fn get_address(index: ValidatorIndex) -> SocketAddr {
    (Ipv4Addr::new(127, 1, index.0 as u8, 1), FIRST_PORT + index.0).into()
}

pub struct Endpoint {
    transport: Transport,
    /// Stands for the monotonic time zero. Only differences from it have any effect.
    origin: Instant,
    next_statuses_at: MonotonicTime,
    buffer: Vec<u8>,
}

impl Endpoint {
    pub fn new(index: ValidatorIndex, seed: [u8; 32], world: &World) -> Self {
        let get_key = |index| derive_validator_key(&world.plan, index);
        let config = TransportConfig {
            chain_id: world.context.chain_id,
            local_index: index,
            public_key: get_key(index),
            silence_timeout: DEFAULT_SILENCE_TIMEOUT,
            seed,
        };
        let origin = Instant::now();
        let mut transport = Transport::new(config, origin);
        let max_packet_bytes = world.get_mtu_bytes() - PACKET_HEADER_BYTES as u16;
        for peer in (world.plan.get_all() - index.into()).iter_indexes() {
            let crypto = PeerCrypto {
                client: Arc::new(PlaintextConfig),
                server: Arc::new(PlaintextConfig),
                dial_key: Digest::hash_value(&(index.min(peer), index.max(peer))).0,
            };
            transport.set_peer(
                origin,
                peer,
                Some(PeerConfig { public_key: get_key(peer), crypto }),
            );
            transport
                .set_routes(peer, vec![Route { address: get_address(peer), max_packet_bytes }]);
        }
        Self { transport, origin, next_statuses_at: MonotonicTime(0), buffer: Vec::new() }
    }

    pub fn handle_packet(&mut self, now: MonotonicTime, packet: Packet) {
        let (now, address) = (self.convert_to_instant(now), get_address(packet.sender));
        match packet.kind {
            PacketKind::Udp => self.transport.handle_packet(now, address, None, packet.bytes),
            PacketKind::PortUnreachable => {
                self.transport.handle_unreachable(address, &packet.bytes)
            }
        }
    }

    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        let now = self.convert_to_instant(now);
        if self.transport.get_deadline().is_some_and(|deadline| deadline <= now) {
            self.transport.handle_timeout(now);
        }
    }

    pub fn handle_request(
        &mut self,
        now: MonotonicTime,
        request: LinkRequest,
    ) -> Result<(), FrameTooLarge> {
        let (now, LinkRequest { peer, priority, operation }) =
            (self.convert_to_instant(now), request);
        match operation {
            LinkOperation::SendFrame(payload) => {
                self.transport.send_frame(now, peer, priority, payload)?
            }
            LinkOperation::PaceDatagrams(duration) => self.transport.pace_datagrams(now + duration),
            LinkOperation::PauseReads(duration) => {
                self.transport.pause_reads(peer, priority, now + duration)
            }
        }
        Ok(())
    }

    pub fn poll_event(&mut self, now: MonotonicTime) -> Option<LinkEvent> {
        let instant = self.convert_to_instant(now);
        Some(match self.transport.poll_event(instant) {
            Some(TransportEvent::Connected(peer)) => LinkEvent::Connected(peer),
            Some(TransportEvent::Disconnected(peer)) => LinkEvent::Disconnected(peer),
            Some(TransportEvent::Frame { sender, priority, payload }) => {
                LinkEvent::Frame { sender, priority, payload }
            }
            None if now < self.next_statuses_at => return None,
            None => {
                self.next_statuses_at = now + LINK_STATUS_INTERVAL;
                LinkEvent::Statuses(self.transport.list_link_statuses(instant))
            }
        })
    }

    /// Calls `send_packet` with the recipient and the bytes of each packet that is ready. Returns
    /// the number of transmits, each of which has the packets of one system call.
    pub fn drain_packets(
        &mut self,
        now: MonotonicTime,
        max_transmit_count: usize,
        mut send_packet: impl FnMut(ValidatorIndex, BytesMut),
    ) -> usize {
        let (now, mut transmit_count) = (self.convert_to_instant(now), 0);
        while transmit_count < max_transmit_count
            && let Some(transmit) =
                self.transport.poll_transmit(now, MAX_SEGMENT_COUNT, &mut self.buffer)
        {
            let recipient = ValidatorIndex(transmit.destination.port() - FIRST_PORT);
            let segments = self.buffer.chunks(transmit.segment_bytes.unwrap_or(usize::MAX));
            segments.for_each(|segment| send_packet(recipient, segment.into()));
            transmit_count += 1;
        }
        transmit_count
    }

    pub fn get_deadline(&self) -> MonotonicTime {
        let deadline =
            self.transport.get_deadline().map(|at| MonotonicTime(0) + (at - self.origin));
        deadline.map_or(self.next_statuses_at, |deadline| deadline.min(self.next_statuses_at))
    }

    fn convert_to_instant(&self, time: MonotonicTime) -> Instant {
        self.origin + Duration::from_nanos(time.0)
    }
}
