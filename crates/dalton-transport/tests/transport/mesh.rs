//! Transports in virtual time. Every event is checked against the crate's contract.

use std::collections::{BTreeMap, HashSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use dalton_emulation::{Bottleneck, LinkConditions, Links};
use dalton_transport::{
    DEFAULT_SILENCE_TIMEOUT, PeerConfig, Route, TlsIdentity, Transport, TransportConfig,
    TransportEvent,
};
use dalton_types::testing::derive_key;
use dalton_types::{ChainId, LinkStatus, Priority, PrivateKey, Signer, ValidatorIndex};

pub const CHAIN_ID: ChainId = ChainId([7; 32]);
const FIRST_PORT: u16 = 7000;

pub const fn from_ms(duration_ms: u64) -> Duration {
    Duration::from_millis(duration_ms)
}

pub fn get_address(node: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, FIRST_PORT + node as u16).into()
}

pub fn get_index(node: usize) -> ValidatorIndex {
    ValidatorIndex(node as u16)
}

pub fn get_key(node: usize) -> PrivateKey {
    derive_key("validator", node as _)
}

pub fn create_peer_config(key: &PrivateKey, chain_id: ChainId, peer: usize) -> PeerConfig {
    let (identity, public_key) = (TlsIdentity::new(key, chain_id), get_key(peer).get_public_key());
    PeerConfig { public_key, crypto: identity.unwrap().create_peer_crypto(&public_key).unwrap() }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delivery {
    pub sender: usize,
    pub recipient: usize,
    pub priority: Priority,
    pub sent_at: Duration,
    pub received_at: Duration,
    pub size_bytes: usize,
}

/// One end of a session.
#[derive(Default)]
pub struct Session {
    pub started_at: Duration,
    id: u32,
    remote_id: Option<u32>,
    sent_counts: [u32; Priority::COUNT],
    received: HashSet<(Priority, u32)>,
}

pub struct Node {
    pub transport: Option<Transport>,
    /// The outgoing directions.
    links: Links,
    pub uplink: Bottleneck,
    pub uplink_mbit_per_s: Option<f64>,
    pub sessions: BTreeMap<usize, Session>,
    pub session_count: u32,
    /// By peer: the remote end of the latest session that delivered a frame.
    last_remote_ids: BTreeMap<usize, u32>,
    pub sent_bytes: usize,
    pub sent_packet_count: usize,
    pub dropped_packet_count: usize,
    pub last_packet: Vec<u8>,
}

pub struct Mesh {
    origin: Instant,
    pub now: Duration,
    pub nodes: Vec<Node>,
    /// By arrival and sequence: the sender, the recipient and the packet.
    pub packets: BTreeMap<(Duration, usize), (usize, usize, Vec<u8>)>,
    packet_count: usize,
    start_count: u64,
    pub max_packet_bytes: u16,
    pub deliveries: Vec<Delivery>,
    /// From 1 on, a NAT translates the source address of each packet for a configured address to
    /// `10.0.0.x` with this `x`. It drops the answers to its earlier addresses.
    pub nat_generation: u8,
    /// By packet sequence.
    translated_sources: BTreeMap<usize, SocketAddr>,
}

impl Mesh {
    /// Returns stopped nodes, on links with a 1,500-byte MTU and a one-way delay of `delay_ms`.
    pub fn new(node_count: usize, delay_ms: u64, seed: u64) -> Self {
        let create_node = |node| Node {
            transport: None,
            links: Links::from_seed(seed << 8 | node as u64),
            uplink: Bottleneck::default(),
            uplink_mbit_per_s: None,
            sessions: BTreeMap::new(),
            session_count: 0,
            last_remote_ids: BTreeMap::new(),
            sent_bytes: 0,
            sent_packet_count: 0,
            dropped_packet_count: 0,
            last_packet: Vec::new(),
        };
        let mut mesh = Self {
            origin: Instant::now(),
            now: Duration::ZERO,
            nodes: (0..node_count).map(create_node).collect(),
            packets: BTreeMap::new(),
            packet_count: 0,
            start_count: seed << 32,
            max_packet_bytes: 1472,
            deliveries: Vec::new(),
            nat_generation: 0,
            translated_sources: BTreeMap::new(),
        };
        mesh.update_links(|link| (link.delay_ms, link.mtu_bytes) = (delay_ms as f64, Some(1500)));
        mesh
    }

    /// Returns nodes that have connected and found their MTU.
    pub fn connect(node_count: usize, delay_ms: u64) -> Self {
        let mut mesh = Self::new(node_count, delay_ms, 1);
        mesh.start_all();
        mesh
    }

    pub fn start_all(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.start_node(node));
        self.run_for(from_ms(4000));
        assert!(self.is_connected());
    }

    pub fn is_connected(&self) -> bool {
        self.nodes.iter().all(|node| node.sessions.len() == self.nodes.len() - 1)
    }

    pub fn start_node(&mut self, node: usize) {
        self.kill_node(node);
        self.start_count += 1;
        let config = TransportConfig {
            chain_id: CHAIN_ID,
            local_index: get_index(node),
            public_key: get_key(node).get_public_key(),
            silence_timeout: DEFAULT_SILENCE_TIMEOUT,
            seed: blake3::hash(&self.start_count.to_le_bytes()).into(),
        };
        let mut transport = Transport::new(config, self.origin + self.now);
        for peer in (0..self.nodes.len()).filter(|&peer| peer != node) {
            let config = create_peer_config(&get_key(node), CHAIN_ID, peer);
            transport.set_peer(self.origin + self.now, get_index(peer), Some(config));
            let route =
                Route { address: get_address(peer), max_packet_bytes: self.max_packet_bytes };
            transport.set_routes(get_index(peer), vec![route]);
        }
        self.nodes[node].transport = Some(transport);
        self.call_transport(node, |_, _| {});
    }

    pub fn kill_node(&mut self, node: usize) {
        self.nodes[node].transport = None;
        self.nodes[node].sessions.clear();
    }

    pub fn update_link(
        &mut self,
        sender: usize,
        recipient: usize,
        update: impl Fn(&mut LinkConditions),
    ) {
        let links = &mut self.nodes[sender].links;
        let mut conditions = links.get_conditions(get_index(recipient));
        update(&mut conditions);
        links.set_conditions(conditions).unwrap();
    }

    pub fn update_links(&mut self, update: impl Fn(&mut LinkConditions)) {
        for sender in 0..self.nodes.len() {
            (0..self.nodes.len()).for_each(|peer| self.update_link(sender, peer, &update));
        }
    }

    pub fn get_status(&self, node: usize, peer: usize) -> LinkStatus {
        let transport = self.nodes[node].transport.as_ref().unwrap();
        let statuses = transport.list_link_statuses(self.origin + self.now);
        statuses.into_iter().find(|status| status.peer == get_index(peer)).unwrap()
    }

    /// Sends a frame of at least 20 bytes, if there is a session.
    pub fn send_frame(&mut self, node: usize, peer: usize, priority: Priority, size_bytes: usize) {
        let Some(session) = self.nodes[node].sessions.get_mut(&peer) else { return };
        let (sequence, mut payload) = (&mut session.sent_counts[priority as usize], Vec::new());
        [session.id, *sequence, size_bytes as u32]
            .into_iter()
            .for_each(|field| payload.put_u32(field));
        payload.put_u64(self.now.as_nanos() as u64);
        payload.resize(size_bytes, *sequence as u8);
        *sequence += 1;
        self.call_transport(node, |transport, now| {
            transport.send_frame(now, get_index(peer), priority, payload.into()).unwrap();
        });
    }

    /// Calls `step` once per millisecond, with the milliseconds since the start of this call.
    pub fn run_steps(&mut self, duration_ms: u64, mut step: impl FnMut(&mut Self, u64)) {
        for time_ms in 0..duration_ms {
            step(self, time_ms);
            self.run_for(from_ms(1));
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        loop {
            let get_deadline = |node: usize| {
                Some((self.nodes[node].transport.as_ref()?.get_deadline()? - self.origin, node))
            };
            let timer = (0..self.nodes.len()).filter_map(get_deadline).min();
            let limit = timer.map_or(end, |(deadline, _)| deadline.min(end));
            if let Some(entry) = self.packets.first_entry().filter(|entry| entry.key().0 <= limit) {
                let ((arrival, sequence), (sender, recipient, packet)) = entry.remove_entry();
                self.now = arrival;
                let source = self.translated_sources.remove(&sequence);
                self.deliver_packet(source.unwrap_or(get_address(sender)), recipient, &packet);
            } else if let Some((deadline, node)) = timer.filter(|(deadline, _)| *deadline <= end) {
                self.now = self.now.max(deadline);
                self.call_transport(node, Transport::handle_timeout);
            } else {
                self.now = end;
                return;
            }
        }
    }

    pub fn inject_packet(&mut self, sender: usize, recipient: usize, packet: &[u8]) {
        self.deliver_packet(get_address(sender), recipient, packet);
    }

    fn deliver_packet(&mut self, source: SocketAddr, recipient: usize, packet: &[u8]) {
        self.call_transport(recipient, |transport, now| {
            transport.handle_packet(now, source, None, packet.into());
        });
    }

    /// Passes an input to a running node, and handles its outputs.
    pub fn call_transport(&mut self, node: usize, call: impl FnOnce(&mut Transport, Instant)) {
        let Some(mut transport) = self.nodes.get_mut(node).and_then(|node| node.transport.take())
        else {
            return;
        };
        let (now, mut buffer) = (self.origin + self.now, Vec::new());
        call(&mut transport, now);
        while let Some(event) = transport.poll_event(now) {
            self.check_event(node, event);
        }
        while let Some(transmit) = transport.poll_transmit(now, 16, &mut buffer) {
            let recipient = usize::from(transmit.destination.port() - FIRST_PORT);
            let (nat_ip, destination_ip) =
                (Ipv4Addr::new(10, 0, 0, self.nat_generation), transmit.destination.ip());
            if !destination_ip.is_loopback() && destination_ip != nat_ip {
                continue;
            }
            for packet in buffer.chunks(transmit.segment_bytes.unwrap_or(usize::MAX)) {
                self.send_packet(node, recipient, packet);
                if self.nat_generation > 0 && destination_ip.is_loopback() {
                    let source = (nat_ip, get_address(node).port()).into();
                    self.translated_sources.insert(self.packet_count, source);
                }
            }
        }
        self.nodes[node].transport = Some(transport);
    }

    /// Returns the sorted latencies, in milliseconds, of the frames that were sent from `start` on.
    pub fn list_latencies_ms(&self, priority: Priority, start: Duration) -> Vec<u64> {
        let deliveries = self.deliveries.iter().filter(|delivery| delivery.priority == priority);
        let mut latencies: Vec<_> = deliveries
            .filter(|delivery| delivery.sent_at >= start)
            .map(|delivery| (delivery.received_at - delivery.sent_at).as_millis() as u64)
            .collect();
        latencies.sort_unstable();
        latencies
    }

    /// Returns the bytes per second that were delivered since `start`.
    pub fn get_throughput(&self, priority: Priority, start: Duration) -> f64 {
        let deliveries = self.deliveries.iter().filter(|delivery| delivery.priority == priority);
        let recent = deliveries.filter(|delivery| delivery.received_at >= start);
        recent.map(|delivery| delivery.size_bytes as f64).sum::<f64>()
            / (self.now - start).as_secs_f64()
    }

    fn send_packet(&mut self, sender: usize, recipient: usize, packet: &[u8]) {
        let node = &mut self.nodes[sender];
        node.sent_bytes += packet.len();
        node.sent_packet_count += 1;
        packet.clone_into(&mut node.last_packet);
        self.packet_count += 1;
        let sent_at = node.uplink.enqueue_packet(self.now, packet.len(), node.uplink_mbit_per_s);
        match sent_at
            .and_then(|at| node.links.schedule_packet(get_index(recipient), at, packet.len()))
        {
            Some(arrival) => {
                self.packets
                    .insert((arrival, self.packet_count), (sender, recipient, packet.into()));
            }
            None => node.dropped_packet_count += 1,
        }
    }

    fn check_event(&mut self, index: usize, event: TransportEvent) {
        let node = &mut self.nodes[index];
        match event {
            TransportEvent::Connected(peer) => {
                node.session_count += 1;
                let session =
                    Session { started_at: self.now, id: node.session_count, ..Session::default() };
                assert!(node.sessions.insert(peer.to_usize(), session).is_none());
            }
            TransportEvent::Disconnected(peer) => {
                assert!(node.sessions.remove(&peer.to_usize()).is_some())
            }
            TransportEvent::Frame { sender, priority, payload } => {
                self.check_frame(sender.to_usize(), index, priority, payload);
            }
        }
    }

    fn check_frame(
        &mut self,
        sender: usize,
        recipient: usize,
        priority: Priority,
        mut payload: Bytes,
    ) {
        let (node, size_bytes) = (&mut self.nodes[recipient], payload.len());
        let session = node.sessions.get_mut(&sender).expect("a frame arrived outside a session");
        let (remote_id, sequence) = (payload.get_u32(), payload.get_u32());
        if session.remote_id.is_none() {
            let previous_id = node.last_remote_ids.insert(sender, remote_id);
            assert!(previous_id < Some(remote_id), "one remote session spans two local ones");
        }
        assert_eq!(*session.remote_id.get_or_insert(remote_id), remote_id);
        assert!(session.received.insert((priority, sequence)), "a frame arrived twice");
        if priority.is_reliable() && sequence > 0 {
            assert!(session.received.contains(&(priority, sequence - 1)), "a frame is missing");
        }
        assert_eq!(payload.get_u32() as usize, size_bytes);
        let (sent_at, received_at) = (Duration::from_nanos(payload.get_u64()), self.now);
        assert!(payload == vec![sequence as u8; payload.len()]);
        self.deliveries.push(Delivery {
            sender,
            recipient,
            priority,
            sent_at,
            received_at,
            size_bytes,
        });
    }
}

pub fn get_percentile(sorted: &[u64], percent: f64) -> u64 {
    sorted[((sorted.len() - 1) as f64 * percent / 100.0) as usize]
}
