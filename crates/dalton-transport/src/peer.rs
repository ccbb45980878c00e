//! One peer's handshakes, and the choice of its connection.
//!
//! Either end dials. A handshake is never retransmitted: the next dial replaces a lost packet, so
//! there is no backoff, and one received packet causes at most one packet of the same size.
//! When both ends dial, the one with the higher index gives up its own attempts.

use std::collections::{HashMap, VecDeque};
use std::mem::{Discriminant, discriminant};
use std::time::{Duration, Instant};

use bytes::Bytes;
use dalton_types::{ChainId, Priority, ValidatorIndex};
use quinn_proto::{
    Connection, ConnectionEvent, ConnectionHandle, Endpoint, EndpointEvent, Event, Incoming,
};

use crate::config::MIN_PACKET_BYTES;
use crate::connection_id::{DialId, ReplayFilter};
use crate::link::Link;
use crate::session::EndReason;
use crate::{
    IdentityMismatch, PeerConfig, Probe, Route, Transmit, TransportConfig, TransportEvent,
};

const DIAL_INTERVAL: Duration = Duration::from_millis(100);
/// A silent connection resumes by itself, and a restarted peer dials. These dials, each with a
/// probe, replace a connection whose addresses or packet size no longer work.
const SILENT_DIAL_INTERVAL: Duration = Duration::from_millis(250);
/// A dial from the lower index cancels that of a restarted peer. So without a session or an answered
/// probe, that end sends only the probe, except once in this many times. A prime reaches every route.
const PROBES_PER_DIAL: u32 = 13;
const MIN_ACCEPT_INTERVAL: Duration = Duration::from_millis(50);
/// With the intervals above, it bounds the handshakes with one peer to 60.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// When this many probes are answered and no dial is, dials use the smallest packet size.
const SMALL_DIAL_PROBE_COUNT: u8 = 2;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The state that all peers use.
pub(crate) struct SharedEndpoint {
    pub config: TransportConfig,
    pub endpoint: Endpoint,
    pub process_id: u32,
    /// By connection handle.
    pub connection_peers: Vec<ValidatorIndex>,
    /// Handshake, probe and closing packets.
    pub packets: VecDeque<(Transmit, Vec<u8>)>,
    /// The last events of discarded links.
    pub events: VecDeque<TransportEvent>,
}

impl SharedEndpoint {
    pub fn create_probe(&self) -> Probe {
        Probe::create_request(self.config.chain_id, self.config.local_index, self.config.public_key)
    }

    fn queue_packet(&mut self, now: Instant, peer: ValidatorIndex, connection: &mut Connection) {
        let mut packet = Vec::new();
        if let Some(transmit) = connection.poll_transmit(now, 1, &mut packet) {
            self.packets.push_back((Transmit::from_quic(peer, &transmit), packet));
        }
    }

    fn deliver_packet(
        &mut self,
        handle: ConnectionHandle,
        connection: &mut Connection,
        packet: ConnectionEvent,
    ) {
        connection.handle_event(packet);
        while let Some(event) = connection.poll_endpoint_events() {
            // Only `release_handle` frees a handle, so that none is freed twice.
            if !event.is_drained()
                && let Some(answer) = self.endpoint.handle_event(handle, event)
            {
                connection.handle_event(answer);
            }
        }
    }

    fn release_handle(&mut self, handle: ConnectionHandle) {
        self.endpoint.handle_event(handle, EndpointEvent::drained());
    }
}

struct Handshake {
    handle: ConnectionHandle,
    connection: Box<Connection>,
    packet_bytes: u16,
    expires_at: Instant,
}

/// Why the frames of one priority are not read. It outlives sessions and connections.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadLimit {
    pub paused_until: Option<Instant>,
    pub is_window_full: bool,
}

pub(crate) struct Peer {
    pub index: ValidatorIndex,
    pub config: PeerConfig,
    pub routes: Vec<Route>,
    pub link: Option<Link>,
    read_limits: [ReadLimit; Priority::COUNT],
    /// Oldest first.
    handshakes: Vec<Handshake>,
    replay_filter: ReplayFilter,
    dial_count: u32,
    /// Since the last session.
    answered_probe_count: u8,
    /// `None` until [`Self::update_deadline`] schedules it.
    next_dial_at: Option<Instant>,
    /// Applies during a session.
    earliest_dial_at: Instant,
    next_accept_at: Instant,
    next_probe_at: Instant,
    /// By cause, so that none hides another. `None` is a failed handshake.
    last_warnings: HashMap<Option<Discriminant<IdentityMismatch>>, Instant>,
}

impl Peer {
    pub fn new(now: Instant, index: ValidatorIndex, config: PeerConfig) -> Self {
        Self {
            index,
            config,
            routes: Vec::new(),
            link: None,
            read_limits: Default::default(),
            handshakes: Vec::new(),
            replay_filter: ReplayFilter::default(),
            dial_count: 0,
            answered_probe_count: 0,
            next_dial_at: Some(now),
            earliest_dial_at: now,
            next_accept_at: now,
            next_probe_at: now,
            last_warnings: HashMap::new(),
        }
    }

    pub fn update_read_limit(&mut self, priority: Priority, update: impl FnOnce(&mut ReadLimit)) {
        update(&mut self.read_limits[priority as usize]);
        if let Some(link) = &mut self.link {
            link.request_flush();
        }
    }

    pub fn poll_event(&mut self, now: Instant) -> Option<TransportEvent> {
        let is_reading = self.get_reading_states();
        self.link.as_mut()?.poll_event(now, is_reading)
    }

    pub fn accept_dial(
        &mut self,
        now: Instant,
        shared: &mut SharedEndpoint,
        id: DialId,
        incoming: Incoming,
        packet_bytes: usize,
    ) {
        if now < self.next_accept_at || !self.replay_filter.record_dial(id) {
            return shared.endpoint.ignore(incoming);
        }
        self.next_accept_at = now + MIN_ACCEPT_INTERVAL;
        let address = incoming.remote_address();
        let route =
            self.routes.iter().find(|route| route.address == address).or(self.routes.first());
        let route = Route {
            address,
            max_packet_bytes: route.map_or(u16::MAX, |route| route.max_packet_bytes),
        };
        let packet_bytes = packet_bytes.min(self.get_handshake_bytes(route).into()) as u16;
        let config = self.config.crypto.create_server_config(packet_bytes..=route.max_packet_bytes);
        match shared.endpoint.accept(incoming, now, &mut Vec::new(), Some(config)) {
            Ok((handle, connection)) => {
                self.add_handshake(now, shared, handle, connection, packet_bytes)
            }
            Err(error) => return self.log_failure(now, &error.cause),
        }
        if shared.config.local_index > self.index {
            self.drop_handshakes(shared, |handshake| handshake.connection.side().is_client());
            self.next_dial_at = self.next_dial_at.map(|time| time.max(now + 3 * DIAL_INTERVAL));
            self.earliest_dial_at = now + 3 * DIAL_INTERVAL;
        }
    }

    pub fn handle_packet(
        &mut self,
        now: Instant,
        shared: &mut SharedEndpoint,
        handle: ConnectionHandle,
        packet: ConnectionEvent,
        packet_bytes: usize,
    ) {
        match &mut self.link {
            Some(link) if link.handle == handle => {
                shared.deliver_packet(handle, &mut link.sessions.connection, packet);
            }
            _ => self.continue_handshake(now, shared, handle, packet),
        }
        let is_reading = self.get_reading_states();
        let Some(link) = self.link.as_mut().filter(|link| link.handle == handle) else { return };
        link.process_packet(now, packet_bytes, is_reading);
        if link.is_expired(now) {
            self.drop_link(shared, EndReason::EndedByPeer);
        } else if link.has_black_hole() {
            self.close_connections(now, shared, EndReason::BlackHole);
            (self.answered_probe_count, self.next_dial_at) = (SMALL_DIAL_PROBE_COUNT, Some(now));
        } else if link.sessions.current.is_some() && link.is_receiving(now) {
            // While large packets are unacknowledged, a small dial may still replace the connection.
            let is_size_verified = now < link.get_path_deadline();
            if is_size_verified {
                self.answered_probe_count = 0;
            }
            self.drop_handshakes(shared, |handshake| {
                handshake.connection.side().is_client()
                    && (is_size_verified || handshake.packet_bytes > MIN_PACKET_BYTES)
            });
        }
    }

    pub fn handle_probe(&mut self, now: Instant, chain_id: ChainId, probe: &Probe) {
        match probe.check_identity(chain_id, self.index, self.config.public_key) {
            Ok(()) if probe.is_answer && self.answered_probe_count < SMALL_DIAL_PROBE_COUNT => {
                self.answered_probe_count += 1;
                self.next_probe_at = now;
                self.earliest_dial_at = self.earliest_dial_at.min(now + MIN_ACCEPT_INTERVAL);
                self.next_dial_at =
                    self.next_dial_at.map(|time| time.min(now + MIN_ACCEPT_INTERVAL));
            }
            Ok(()) => {}
            Err(error) => self.log_failure(now, &error),
        }
    }

    pub fn handle_timeout(&mut self, now: Instant, shared: &mut SharedEndpoint) {
        for priority in Priority::ALL {
            if self.read_limits[priority as usize].paused_until.is_some_and(|end| end <= now) {
                self.update_read_limit(priority, |limit| limit.paused_until = None);
            }
        }
        self.drop_handshakes(shared, |handshake| handshake.expires_at <= now);
        if let Some(link) = &mut self.link {
            link.handle_timeout(now);
            if link.is_expired(now) {
                self.drop_link(shared, EndReason::Silence);
            }
        }
        if self.next_dial_at.take_if(|time| *time <= now).is_some() {
            self.earliest_dial_at = now + SILENT_DIAL_INTERVAL;
            self.start_dial(now, shared);
        }
    }

    /// Schedules the next dial, which each packet of a session postpones, and returns the earliest timer.
    pub fn update_deadline(&mut self, now: Instant) -> Option<Instant> {
        let scheduled_at = self.next_dial_at;
        self.next_dial_at = Some(match &self.link {
            Some(link) if link.sessions.current.is_some() => {
                link.get_path_deadline().max(self.earliest_dial_at)
            }
            Some(link) if link.has_received_ack() => {
                scheduled_at.unwrap_or(now + SILENT_DIAL_INTERVAL)
            }
            _ => scheduled_at.unwrap_or(now + DIAL_INTERVAL),
        });
        let expires_at = self.handshakes.first().map(|handshake| handshake.expires_at);
        [self.next_dial_at, expires_at, self.link.as_mut().map(Link::get_deadline)]
            .into_iter()
            .chain(self.read_limits.map(|limit| limit.paused_until))
            .flatten()
            .min()
    }

    /// Tells the peer that the connection is closed, and discards all connections.
    pub fn close_connections(
        &mut self,
        now: Instant,
        shared: &mut SharedEndpoint,
        reason: EndReason,
    ) {
        if let Some(link) = &mut self.link {
            link.sessions.connection.close(now, 0u32.into(), Bytes::new());
            shared.queue_packet(now, self.index, &mut link.sessions.connection);
        }
        self.drop_link(shared, reason);
        self.drop_handshakes(shared, |_| true);
    }

    /// Returns whether the log has lately said why this peer, which answers, does not connect.
    pub fn has_logged_mismatch(&self, now: Instant) -> bool {
        let mut warnings = self.last_warnings.iter();
        warnings
            .any(|(cause, &logged_at)| cause.is_some() && now < logged_at + 2 * WARNING_INTERVAL)
    }

    fn log_failure(&mut self, now: Instant, reason: &(dyn std::error::Error + 'static)) {
        let cause = reason.downcast_ref().map(discriminant);
        if self
            .last_warnings
            .get(&cause)
            .is_none_or(|&logged_at| now >= logged_at + WARNING_INTERVAL)
        {
            self.last_warnings.insert(cause, now);
            tracing::warn!(peer = %self.index, %reason, "cannot connect to a peer");
        }
    }

    fn get_reading_states(&self) -> [bool; Priority::COUNT] {
        self.read_limits.map(|limit| limit.paused_until.is_none() && !limit.is_window_full)
    }

    fn get_handshake_bytes(&self, route: Route) -> u16 {
        let is_small = self.answered_probe_count >= SMALL_DIAL_PROBE_COUNT;
        if is_small { MIN_PACKET_BYTES } else { route.get_usual_packet_bytes() }
    }

    fn start_dial(&mut self, now: Instant, shared: &mut SharedEndpoint) {
        let Some(index) = (self.dial_count as usize).checked_rem(self.routes.len()) else { return };
        let route = self.routes[index];
        self.dial_count = self.dial_count.wrapping_add(1);
        let is_probe_only = shared.config.local_index < self.index
            && self
                .link
                .as_ref()
                .is_some_and(|link| link.sessions.current.is_none() && link.has_received_ack())
            && self.answered_probe_count == 0
            && !self.dial_count.is_multiple_of(PROBES_PER_DIAL);
        if !is_probe_only {
            self.start_handshake(now, shared, route);
        }
        if now >= self.next_probe_at || self.link.is_some() {
            self.next_probe_at = now + PROBE_INTERVAL;
            // Probes are rarer than dials, so those of one route could all go to an outdated address.
            for route in &self.routes {
                let (peer, destination) = (Some(self.index), route.address);
                let transmit = Transmit { peer, destination, source_ip: None, segment_bytes: None };
                shared.packets.push_back((transmit, shared.create_probe().encode()));
            }
        }
    }

    fn start_handshake(&mut self, now: Instant, shared: &mut SharedEndpoint, route: Route) {
        let (dialer, process_id) = (shared.config.local_index, shared.process_id);
        let crypto = &self.config.crypto;
        let id = DialId { dialer, process_id, sequence: self.dial_count }.encode(&crypto.dial_key);
        let packet_bytes = self.get_handshake_bytes(route);
        let config = crypto.create_client_config(packet_bytes..=route.max_packet_bytes, id);
        // The pinned key identifies the server. An IP address as its name suppresses SNI.
        match shared.endpoint.connect(now, config, route.address, "0.0.0.0") {
            Ok((handle, connection)) => {
                self.add_handshake(now, shared, handle, connection, packet_bytes)
            }
            Err(error) => self.log_failure(now, &error),
        }
    }

    fn add_handshake(
        &mut self,
        now: Instant,
        shared: &mut SharedEndpoint,
        handle: ConnectionHandle,
        connection: Connection,
        packet_bytes: u16,
    ) {
        if let Some(link) = &mut self.link {
            link.request_ping();
        }
        let peers = &mut shared.connection_peers;
        peers.resize(peers.len().max(handle.0 + 1), self.index);
        peers[handle.0] = self.index;
        let mut connection = Box::new(connection);
        shared.queue_packet(now, self.index, &mut connection);
        self.handshakes.push(Handshake {
            handle,
            connection,
            packet_bytes,
            expires_at: now + HANDSHAKE_TIMEOUT,
        });
    }

    fn continue_handshake(
        &mut self,
        now: Instant,
        shared: &mut SharedEndpoint,
        handle: ConnectionHandle,
        packet: ConnectionEvent,
    ) {
        let has_handle = |handshake: &Handshake| handshake.handle == handle;
        let Some(index) = self.handshakes.iter().position(has_handle) else { return };
        let connection = &mut self.handshakes[index].connection;
        shared.deliver_packet(handle, connection, packet);
        if connection.is_closed() {
            while let Some(event) = self.handshakes[index].connection.poll() {
                if let Event::ConnectionLost { reason } = event {
                    self.log_failure(now, &reason);
                }
            }
            self.drop_handshakes(shared, has_handle);
        } else if !connection.is_handshaking() {
            let Handshake { connection, packet_bytes, expires_at, .. } =
                self.handshakes.remove(index);
            // The peer may already have replaced this connection with a later dial of its own.
            self.drop_handshakes(shared, |other| {
                other.connection.side().is_client() || other.expires_at < expires_at
            });
            self.drop_link(shared, EndReason::Replaced);
            let silence_timeout = shared.config.silence_timeout;
            let link =
                Link::new(now, self.index, handle, *connection, silence_timeout, packet_bytes);
            self.link = Some(link);
        }
    }

    fn drop_handshakes(
        &mut self,
        shared: &mut SharedEndpoint,
        is_dropped: impl Fn(&Handshake) -> bool,
    ) {
        for handshake in self.handshakes.extract_if(.., |handshake| is_dropped(handshake)) {
            shared.release_handle(handshake.handle);
        }
    }

    fn drop_link(&mut self, shared: &mut SharedEndpoint, reason: EndReason) {
        let Some(mut link) = self.link.take() else { return };
        link.sessions.end_session(reason);
        shared.events.append(&mut link.sessions.events);
        shared.release_handle(link.handle);
        self.next_dial_at = None;
    }
}
