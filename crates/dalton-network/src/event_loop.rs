//! The I/O thread, which moves packets between the sockets and the transport.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use dalton_transport::{
    ProofRelay, RelayOutput, Transmit, Transport, TransportConfig, TransportEvent,
};
use dalton_types::{LINK_STATUS_INTERVAL, MAX_VALIDATOR_COUNT, ValidatorIndex, ValidatorMask};
use mio::{Events, Poll, Token, Waker};

use crate::address::PeerAddress;
use crate::emulation::DelayQueues;
use crate::queues::Request;
use crate::retry_queue::RetryQueue;
use crate::routes::Routes;
use crate::socket::{MAX_SOCKET_COUNT, Packet, SocketGroup};
use crate::{
    Frame, NetworkConfig, NetworkEvent, NetworkSender, RawInstant, ReceivedNotices, TrafficCounters,
};

/// After packets have arrived, the sockets are not polled for this long. A wake-up costs more CPU
/// than a packet, so this lets several packets share one. Sending is not delayed.
const RECEIVE_INTERVAL: Duration = Duration::from_micros(750);
/// The most that a kernel timestamp moves `received_at` back. It covers [`RECEIVE_INTERVAL`], and
/// bounds the effect of a step of the system clock.
const MAX_PACKET_AGE: Duration = Duration::from_millis(1);
/// Receiving and sending take turns of about a millisecond, so that neither starves the other and
/// new `Control` frames overtake a backlog. Receiving gets more: only unsent frames have priorities.
const MAX_TURN_PACKET_COUNT: usize = 512;
const MAX_TURN_TRANSMIT_COUNT: usize = 64;
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct EventLoop {
    transport: Transport,
    proof_relay: ProofRelay,
    sockets: SocketGroup,
    retry_queue: RetryQueue,
    has_ipv6: bool,
    poll: Poll,
    sender: NetworkSender,
    handle_event: Box<dyn FnMut(NetworkEvent) + Send>,
    /// The events of one turn are delivered together, so that their consumer wakes once.
    events: Vec<NetworkEvent>,
    addresses: Vec<Vec<PeerAddress>>,
    /// For emulation, which has to know a packet's link before QUIC has authenticated it.
    peers_by_address: HashMap<SocketAddr, ValidatorIndex>,
    delay_queues: Option<DelayQueues>,
    traffic: TrafficCounters,
    next_status_at: Instant,
    next_warning_at: Instant,
    /// The peers without a session since the last warning was due.
    unreachable_peers: ValidatorMask,
    last_send_error: Option<(SocketAddr, io::Error)>,
    pub received_notices: ReceivedNotices,
}

impl EventLoop {
    pub fn new(
        config: NetworkConfig,
        transport_config: TransportConfig,
        socket: UdpSocket,
        handle_event: Box<dyn FnMut(NetworkEvent) + Send>,
    ) -> io::Result<Self> {
        let (poll, now) = (Poll::new()?, Instant::now());
        Ok(Self {
            transport: Transport::new(transport_config, now),
            proof_relay: ProofRelay::new(&rand::random()),
            has_ipv6: socket.local_addr()?.is_ipv6(),
            sockets: SocketGroup::new(socket, poll.registry())?,
            retry_queue: RetryQueue::default(),
            sender: NetworkSender::new(Waker::new(poll.registry(), Token(MAX_SOCKET_COUNT))?),
            poll,
            handle_event,
            events: Vec::new(),
            addresses: (0..MAX_VALIDATOR_COUNT).map(|_| Vec::new()).collect(),
            peers_by_address: HashMap::new(),
            delay_queues: config.emulator.map(DelayQueues::new),
            traffic: config.traffic,
            next_status_at: now,
            next_warning_at: now,
            unreachable_peers: ValidatorMask::EMPTY,
            last_send_error: None,
            received_notices: ReceivedNotices::default(),
        })
    }

    pub fn get_sender(&self) -> NetworkSender {
        self.sender.clone()
    }

    pub fn run_until_stopped(mut self) {
        let mut events = Events::with_capacity(MAX_SOCKET_COUNT + 1);
        let (mut packets, mut buffer) = (Vec::new(), Vec::new());
        let mut next_receive_at = None;
        while self.handle_requests() {
            let is_sending = self.send_packets(&mut buffer, MAX_TURN_TRANSMIT_COUNT);
            self.wait_for_input(&mut events, is_sending, next_receive_at);
            self.sockets.receive_packets(&mut packets, MAX_TURN_PACKET_COUNT);
            let (now, raw_now) = (Instant::now(), RawInstant::now());
            let packet_count = self.handle_packets(now, raw_now, &mut packets);
            next_receive_at = (packet_count > 0).then_some(now + RECEIVE_INTERVAL);
            // Packets come first, so that a pause of this process is not taken for silence.
            self.transport.handle_timeout(now);
            self.deliver_events(now, raw_now);
            if now >= self.next_status_at {
                self.report_statuses(now);
            }
        }
        self.send_packets(&mut buffer, usize::MAX);
        self.transport.close_connections(Instant::now());
        self.send_packets(&mut buffer, usize::MAX);
    }

    fn wait_for_input(
        &mut self,
        events: &mut Events,
        is_sending: bool,
        next_receive_at: Option<Instant>,
    ) {
        // The timeout of a poll is in whole milliseconds, which is too long for a retry.
        let retry_at = self.retry_queue.get_deadline();
        let is_busy = is_sending
            || self.sockets.has_unread_input()
            || self.sender.wait_for_request(retry_at.or(next_receive_at))
            || retry_at.is_some();
        let emulation_deadline = self.delay_queues.as_ref().and_then(DelayQueues::get_deadline);
        let deadlines = self.transport.get_deadline().into_iter().chain(emulation_deadline);
        let deadline = deadlines.fold(self.next_status_at, Instant::min);
        let timeout = if is_busy { Duration::ZERO } else { deadline - Instant::now() };
        let mut result = self.poll.poll(events, Some(timeout));
        // SIGCONT interrupts the poll, and the packets of the pause must be read before any timer.
        while result.as_ref().is_err_and(|error| error.kind() == ErrorKind::Interrupted) {
            result = self.poll.poll(events, Some(Duration::ZERO));
        }
        result.expect("polling an open epoll descriptor succeeds");
        events.iter().for_each(|event| self.sockets.record_event(event));
    }

    /// Returns `false` if the thread has to stop.
    fn handle_requests(&mut self) -> bool {
        let now = Instant::now();
        for request in self.sender.take_requests() {
            let transport = &mut self.transport;
            match request {
                Request::Send(peers, priority, payload) => peers
                    .iter_indexes()
                    .try_for_each(|peer| transport.send_frame(now, peer, priority, payload.clone()))
                    .expect("NetworkSender has checked the length"),
                Request::Disconnect(peers) => {
                    peers.iter_indexes().for_each(|peer| transport.disconnect_peer(now, peer));
                }
                Request::PauseReads(peer, priority, until) => {
                    transport.pause_reads(peer, priority, until)
                }
                Request::PaceDatagrams(duration) => transport.pace_datagrams(now + duration),
                Request::CheckWindow(peer, priority) => {
                    let is_full = self.sender.is_inbound_window_full(peer, priority);
                    transport.set_window_full(peer, priority, is_full);
                }
                Request::SetRoutes(routes) => self.set_routes(now, routes),
                Request::SetRetirementNotices(notices) => transport.set_retirement_notices(notices),
                Request::SetProofs(proofs) => self.proof_relay.set_proofs(proofs),
                Request::Stop => return false,
            }
        }
        self.deliver_events(now, RawInstant::now());
        true
    }

    /// Returns the number of packets that were received or left the emulation.
    fn handle_packets(
        &mut self,
        now: Instant,
        raw_now: RawInstant,
        packets: &mut Vec<Packet>,
    ) -> usize {
        let mut packet_count = packets.len();
        for packet in packets.drain(..) {
            if let Some(queues) = &mut self.delay_queues
                && let Some(&peer) = self.peers_by_address.get(&packet.remote)
            {
                queues.push_inbound(now, peer, packet);
            } else {
                self.handle_packet(now, raw_now - packet.age.min(MAX_PACKET_AGE), packet);
            }
        }
        while let Some(packet) =
            self.delay_queues.as_mut().and_then(|queues| queues.pop_inbound(now))
        {
            self.handle_packet(now, raw_now - packet.age, packet);
            packet_count += 1;
        }
        packet_count
    }

    fn handle_packet(&mut self, now: Instant, received_at: RawInstant, packet: Packet) {
        match packet.is_unreachable_error {
            true => self.transport.handle_unreachable(packet.remote, &packet.content),
            false if ProofRelay::is_relay_packet(&packet.content) => {
                self.handle_relay_packet(now, &packet)
            }
            false => {
                self.transport.handle_packet(now, packet.remote, packet.local_ip, packet.content)
            }
        }
        self.collect_events(now, received_at);
    }

    fn handle_relay_packet(&mut self, now: Instant, packet: &Packet) {
        let (destination, source_ip) = (packet.remote, packet.local_ip);
        let peer = self.peers_by_address.get(&destination).copied();
        match self.proof_relay.handle_packet(now, peer, &packet.content) {
            Some(RelayOutput::Answer(answer)) => {
                let transmit = Transmit { peer, destination, source_ip, segment_bytes: None };
                self.write_to_socket(&transmit, &answer);
            }
            Some(RelayOutput::Proof(encoding)) => {
                if let Ok(proof) = dalton_types::decode(&encoding) {
                    (self.handle_event)(NetworkEvent::ConfigurationProof(Box::new(proof)));
                }
            }
            None => self.send_relay_requests(),
        }
    }

    fn send_relay_requests(&mut self) {
        while let Some((peer, request)) = self.proof_relay.poll_request() {
            let routes = self.peers_by_address.iter().filter(|&(_, &index)| index == peer);
            for destination in routes.map(|(&address, _)| address).collect::<Vec<_>>() {
                let (peer, source_ip, segment_bytes) = (Some(peer), None, None);
                let transmit = Transmit { peer, destination, source_ip, segment_bytes };
                self.write_to_socket(&transmit, &request);
            }
        }
    }

    fn deliver_events(&mut self, now: Instant, received_at: RawInstant) {
        self.collect_events(now, received_at);
        self.events.drain(..).for_each(&mut self.handle_event);
    }

    fn collect_events(&mut self, now: Instant, received_at: RawInstant) {
        while let Some(event) = self.transport.poll_event(now) {
            let event = match event {
                TransportEvent::Connected(peer) => {
                    self.sender.open_queues(peer);
                    NetworkEvent::Connected(peer)
                }
                TransportEvent::Disconnected(peer) => {
                    self.sender.close_queues(peer);
                    NetworkEvent::Disconnected(peer)
                }
                TransportEvent::Frame { sender, priority, payload } => {
                    let permit = self.sender.create_permit(sender, priority, &payload);
                    if self.sender.is_inbound_window_full(sender, priority) {
                        self.transport.set_window_full(sender, priority, true);
                    }
                    NetworkEvent::Frame(Frame { sender, priority, payload, received_at, permit })
                }
            };
            self.events.push(event);
        }
    }

    /// Returns whether it stopped at `max_transmit_count`.
    fn send_packets(&mut self, buffer: &mut Vec<u8>, max_transmit_count: usize) -> bool {
        let mut transmit_count = 0;
        let (now, max_segment_count) = (Instant::now(), self.sockets.get_max_segment_count());
        self.retry_queue
            .retry_packets(now, |transmit, contents| self.sockets.send_packets(transmit, contents));
        while transmit_count < max_transmit_count
            && let Some(transmit) = self.transport.poll_transmit(now, max_segment_count, buffer)
        {
            transmit_count += 1;
            self.traffic.record_transmit(&transmit, buffer.len());
            let queues = self.delay_queues.as_mut();
            if !queues.is_some_and(|queues| queues.push_outbound(now, transmit, buffer)) {
                self.write_to_socket(&transmit, buffer);
            }
        }
        while let Some((transmit, packet)) =
            self.delay_queues.as_mut().and_then(|queues| queues.pop_outbound(now))
        {
            self.write_to_socket(&transmit, &packet);
        }
        let get_bytes =
            |peer, priority| self.transport.get_queued_bytes(peer, priority).unwrap_or(0);
        self.sender.update_queue_sizes(get_bytes);
        transmit_count == max_transmit_count
    }

    fn write_to_socket(&mut self, transmit: &Transmit, contents: &[u8]) {
        let send = |transmit: &_, contents: &_| self.sockets.send_packets(transmit, contents);
        // MTU discovery sends oversized packets on purpose.
        if let Err(error) = self.retry_queue.send_packets(Instant::now(), transmit, contents, send)
            && !quinn_udp::is_msg_size_err(&error)
        {
            self.last_send_error = Some((transmit.destination, error));
        }
    }

    fn set_routes(&mut self, now: Instant, routes: Routes) {
        for (peer, route) in (0..).map(ValidatorIndex).zip(routes) {
            let (config, addresses) = route.unzip();
            self.transport.set_peer(now, peer, config);
            let current = &mut self.addresses[peer.to_usize()];
            let addresses = addresses.unwrap_or_default();
            if current
                .iter()
                .map(PeerAddress::get_text)
                .ne(addresses.iter().map(PeerAddress::get_text))
            {
                *current = addresses;
            }
            self.apply_address(peer);
        }
    }

    fn apply_address(&mut self, peer: ValidatorIndex) {
        self.peers_by_address.retain(|_, index| *index != peer);
        let addresses = self.addresses[peer.to_usize()].iter();
        let routes: Vec<_> =
            addresses.flat_map(|address| address.list_routes(self.has_ipv6)).collect();
        self.peers_by_address.extend(routes.iter().map(|route| (route.address, peer)));
        self.transport.set_routes(peer, routes);
    }

    /// Also refreshes the addresses of the peers that have no session.
    fn report_statuses(&mut self, now: Instant) {
        self.next_status_at = now + LINK_STATUS_INTERVAL;
        self.received_notices.lock().extend(self.transport.take_retirement_notices());
        let statuses = self.transport.list_link_statuses(now);
        let mut disconnected_peers = ValidatorMask::from_count(MAX_VALIDATOR_COUNT)
            - statuses.iter().map(|status| status.peer).collect();
        for peer in disconnected_peers.iter_indexes() {
            let addresses = self.addresses[peer.to_usize()].iter_mut();
            match addresses.map(PeerAddress::refresh_resolution).max() {
                Some(true) => self.apply_address(peer),
                Some(false) => {}
                None => disconnected_peers = disconnected_peers - peer.into(),
            }
        }
        self.proof_relay.handle_tick(now, disconnected_peers);
        self.send_relay_requests();
        self.unreachable_peers = self.unreachable_peers & disconnected_peers;
        if now >= self.next_warning_at {
            self.unreachable_peers =
                self.unreachable_peers - self.transport.list_mismatched_peers(now);
            self.log_warnings();
            (self.next_warning_at, self.unreachable_peers) =
                (now + WARNING_INTERVAL, disconnected_peers);
        }
        (self.handle_event)(NetworkEvent::LinkStatuses(statuses));
    }

    fn log_warnings(&mut self) {
        if !self.unreachable_peers.is_empty() {
            tracing::warn!(
                peers = ?self.unreachable_peers,
                "no session for {WARNING_INTERVAL:?}; check that these peers run, and that \
                 firewalls pass UDP between the peer ports"
            );
        }
        if let Some((destination, error)) = self.last_send_error.take() {
            tracing::warn!(%destination, %error, "the kernel refused packets to peers");
        }
    }
}
