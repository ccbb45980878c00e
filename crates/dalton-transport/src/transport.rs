//! One validator's end of all its links: packet routing, and the scheduling of peers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use dalton_types::{LinkStatus, MAX_VALIDATOR_COUNT, Priority, ValidatorIndex, ValidatorMask};
use quinn_proto::DatagramEvent;

use crate::connection_id::{DialId, IdGenerator, get_destination_id, has_long_header};
use crate::interface_pacer::InterfacePacer;
use crate::link::Link;
use crate::peer::{Peer, SharedEndpoint};
use crate::rate_limiter::RateLimiter;
use crate::session::EndReason;
use crate::{
    FrameTooLarge, MAX_PACKET_BYTES, PeerConfig, Probe, RetirementNotice, RetirementNotices, Route,
    Transmit, TransportConfig, TransportEvent, check_frame_length,
};

/// Twice what the largest validator set sends.
const PROBES_PER_S: f64 = 2.0 * MAX_VALIDATOR_COUNT as f64;
const SORT_INTERVAL: Duration = Duration::from_secs(1);

pub struct Transport {
    shared: SharedEndpoint,
    id_generator: IdGenerator,
    peers: Vec<Option<Box<Peer>>>,
    /// The peers that may have an event.
    readable_peers: ValidatorMask,
    /// The peers that may have a packet to send, or a new deadline.
    changed_peers: ValidatorMask,
    /// The changed peers that have not had their turn in the current pass, if one has begun.
    pass_peers: Option<ValidatorMask>,
    /// The changed peers with new `Control` frames, which do not wait for their turn.
    urgent_peers: ValidatorMask,
    /// All indexes by falling round trip, and when to sort them again.
    farthest_first: (Vec<ValidatorIndex>, Instant),
    deadlines: Vec<Option<Instant>>,
    ordered_deadlines: BTreeSet<(Instant, ValidatorIndex)>,
    interface_pacer: InterfacePacer,
    probe_limiter: RateLimiter,
    own_notices: RetirementNotices,
    /// The latest from each peer's address.
    received_notices: BTreeMap<ValidatorIndex, RetirementNotice>,
}

impl Transport {
    pub fn new(config: TransportConfig, now: Instant) -> Self {
        let id_generator = IdGenerator::new(config.derive_key("connection ids"));
        Self {
            shared: SharedEndpoint {
                config,
                endpoint: config.create_endpoint(id_generator),
                process_id: config.derive_key("process id").as_slice().get_u32_le(),
                connection_peers: Vec::new(),
                packets: VecDeque::new(),
                events: VecDeque::new(),
            },
            id_generator,
            peers: (0..MAX_VALIDATOR_COUNT).map(|_| None).collect(),
            readable_peers: ValidatorMask::EMPTY,
            changed_peers: ValidatorMask::EMPTY,
            pass_peers: None,
            urgent_peers: ValidatorMask::EMPTY,
            farthest_first: ((0..MAX_VALIDATOR_COUNT as u16).map(ValidatorIndex).collect(), now),
            deadlines: vec![None; MAX_VALIDATOR_COUNT],
            ordered_deadlines: BTreeSet::new(),
            interface_pacer: InterfacePacer::new(now),
            probe_limiter: RateLimiter::new(now),
            own_notices: BTreeMap::new(),
            received_notices: BTreeMap::new(),
        }
    }

    /// Adds, replaces or removes a peer. It has no effect if the public key stays the same.
    /// `index` must be less than [`MAX_VALIDATOR_COUNT`].
    pub fn set_peer(&mut self, now: Instant, index: ValidatorIndex, config: Option<PeerConfig>) {
        let entry = &mut self.peers[index.to_usize()];
        let public_key = config.as_ref().map(|config| config.public_key);
        if entry.as_ref().map(|peer| peer.config.public_key) == public_key {
            return;
        }
        if let Some(mut peer) = entry.take() {
            peer.close_connections(now, &mut self.shared, EndReason::Removed);
        }
        if let Some(config) = config {
            // The endpoint needs a default to parse a first packet. No handshake uses it.
            let server_config =
                config.crypto.create_server_config(MAX_PACKET_BYTES..=MAX_PACKET_BYTES);
            self.shared.endpoint.set_server_config(Some(server_config));
            *entry = Some(Box::new(Peer::new(now, index, config)));
        }
        self.changed_peers |= index.into();
    }

    /// Sets the addresses through which the next dials rotate.
    pub fn set_routes(&mut self, index: ValidatorIndex, routes: Vec<Route>) {
        if let Some((peer, _)) = self.update_peer(index) {
            peer.routes = routes;
        }
    }

    /// Sets the answers to the probes of retired keys.
    pub fn set_retirement_notices(&mut self, notices: RetirementNotices) {
        self.own_notices = notices;
    }

    /// Returns at most one unverified notice per peer.
    pub fn take_retirement_notices(&mut self) -> BTreeMap<ValidatorIndex, RetirementNotice> {
        std::mem::take(&mut self.received_notices)
    }

    /// Queues a frame. It is dropped if `peer` has no session.
    pub fn send_frame(
        &mut self,
        now: Instant,
        peer: ValidatorIndex,
        priority: Priority,
        payload: Bytes,
    ) -> Result<(), FrameTooLarge> {
        check_frame_length(priority, payload.len())?;
        if self.interface_pacer.is_review_due(now) {
            let links = self.peers.iter().flatten().filter_map(|peer| peer.link.as_ref());
            self.interface_pacer.review_links(now, links.map(|link| link.is_lossy(now)));
        }
        if self.interface_pacer.is_paced(now, peer, priority, payload.len()) {
            if self.get_queued_bytes(peer, priority).is_some() {
                self.interface_pacer.queue_frame(now, peer, priority, payload);
            }
        } else if let Some(link) = self.update_link(peer) {
            link.queue_frame(now, priority, payload);
            if priority == Priority::Control {
                self.urgent_peers |= peer.into();
            }
        }
        Ok(())
    }

    /// Until `until`, `Datagram` frames are part of a peak, like urgent ones: they are paced over all links,
    /// and their backlog enlarges a link's window.
    pub fn pace_datagrams(&mut self, until: Instant) {
        self.interface_pacer.paced_until = until;
    }

    /// Ends the current session with `peer`, if any. A new one starts by itself.
    pub fn disconnect_peer(&mut self, now: Instant, peer: ValidatorIndex) {
        if let Some(link) = self.update_link(peer) {
            link.sessions.end_session(EndReason::Requested);
            link.handle_timeout(now);
        }
    }

    /// Tells every peer that this process stops. Unacknowledged frames are lost.
    pub fn close_connections(&mut self, now: Instant) {
        for peer in self.peers.iter_mut().flatten() {
            peer.close_connections(now, &mut self.shared, EndReason::Requested);
            self.changed_peers |= peer.index.into();
        }
    }

    /// Delivers no frame of `priority` from `peer` before `until`, even in a new session. Flow
    /// control stops a stream's sender, and datagrams are dropped.
    pub fn pause_reads(&mut self, peer: ValidatorIndex, priority: Priority, until: Instant) {
        if let Some((peer, _)) = self.update_peer(peer) {
            peer.update_read_limit(priority, |limit| {
                limit.paused_until = limit.paused_until.max(Some(until));
            });
        }
    }

    /// Acts as [`Self::pause_reads`] for as long as `is_full` is set.
    pub fn set_window_full(&mut self, peer: ValidatorIndex, priority: Priority, is_full: bool) {
        if let Some((peer, _)) = self.update_peer(peer) {
            peer.update_read_limit(priority, |limit| limit.is_window_full = is_full);
        }
    }

    /// Handles one UDP payload. `local_ip` is its destination, if the socket has several.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        source: SocketAddr,
        local_ip: Option<IpAddr>,
        packet: BytesMut,
    ) {
        if let Some(probe) = Probe::decode(&packet) {
            return self.handle_probe(now, source, local_ip, &probe);
        }
        if let Some(notice) = RetirementNotice::decode(&packet) {
            let peer = self.get_peer(notice.signer);
            if peer.is_some_and(|peer| peer.routes.iter().any(|route| route.address == source)) {
                self.received_notices.insert(notice.signer, notice);
            }
            return;
        }
        let Some(id) = get_destination_id(&packet) else { return };
        let dial_id = DialId::decode(id, |peer| Some(&self.get_peer(peer)?.config.crypto.dial_key));
        if has_long_header(&packet) && dial_id.is_none() && !self.id_generator.has_issued(id) {
            return;
        }
        let packet_bytes = packet.len();
        match self.shared.endpoint.handle(now, source, local_ip, None, packet, &mut Vec::new()) {
            Some(DatagramEvent::ConnectionEvent(handle, packet)) => {
                let index = self.shared.connection_peers[handle.0];
                if let Some((peer, shared)) = self.update_peer(index) {
                    peer.handle_packet(now, shared, handle, packet, packet_bytes);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                match dial_id.and_then(|id| Some((id, self.update_peer(id.dialer)?))) {
                    Some((id, (peer, shared))) => {
                        peer.accept_dial(now, shared, id, incoming, packet_bytes)
                    }
                    None => self.shared.endpoint.ignore(incoming),
                }
            }
            // Stateless resets and version negotiation would answer unauthenticated packets.
            Some(DatagramEvent::Response(_)) | None => {}
        }
    }

    /// Handles an ICMP "port unreachable" error. It counts only if `quoted_packet` has the
    /// connection's id, which a forger off the path does not know.
    pub fn handle_unreachable(&mut self, destination: SocketAddr, quoted_packet: &[u8]) {
        for link in self.peers.iter_mut().flatten().filter_map(|peer| peer.link.as_mut()) {
            if link.handle_unreachable(destination, quoted_packet) {
                self.readable_peers |= link.sessions.peer.into();
                self.changed_peers |= link.sessions.peer.into();
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(&(deadline, index)) = self.ordered_deadlines.first()
            && deadline <= now
        {
            self.set_deadline(index, None);
            if let Some((peer, shared)) = self.update_peer(index) {
                peer.handle_timeout(now, shared);
            }
        }
    }

    pub fn poll_event(&mut self, now: Instant) -> Option<TransportEvent> {
        let event = self.poll_peers(now)?;
        if let TransportEvent::Disconnected(peer) = event {
            self.interface_pacer.remove_peer(peer);
        }
        Some(event)
    }

    fn poll_peers(&mut self, now: Instant) -> Option<TransportEvent> {
        if let Some(event) = self.shared.events.pop_front() {
            return Some(event);
        }
        for index in self.readable_peers.iter_indexes() {
            let peer = self.peers[index.to_usize()].as_mut();
            if let Some(event) = peer.and_then(|peer| peer.poll_event(now)) {
                return Some(event);
            }
            self.readable_peers = self.readable_peers - index.into();
        }
        None
    }

    /// Replaces the contents of `buffer` with up to `max_segment_count` packets for one address.
    /// A driver that has more to send than it can may pass new inputs between two calls.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        max_segment_count: usize,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        buffer.clear();
        let is_peak = now < self.interface_pacer.paced_until;
        while let Some((peer, frames)) = self.interface_pacer.poll_turn(now, &self.farthest_first.0)
        {
            if let Some(link) = self.update_link(peer) {
                frames.into_iter().for_each(|(priority, it)| link.queue_frame(now, priority, it));
                if is_peak {
                    link.record_peak_backlog(now);
                }
            }
        }
        loop {
            let pass_peers =
                *self.pass_peers.get_or_insert(self.changed_peers) & self.changed_peers;
            if let Some(index) = self.find_urgent_peer(now).or(pass_peers.iter_indexes().next()) {
                let mut deadline = None;
                if let Some(peer) = &mut self.peers[index.to_usize()] {
                    if let Some(link) = &mut peer.link
                        && let Some(transmit) = link.poll_transmit(now, max_segment_count, buffer)
                    {
                        return Some(transmit);
                    }
                    deadline = peer.update_deadline(now);
                }
                self.set_deadline(index, deadline);
                self.changed_peers = self.changed_peers - index.into();
                self.urgent_peers = self.urgent_peers - index.into();
                self.pass_peers = Some(pass_peers - index.into());
            } else if let Some((transmit, packet)) = self.shared.packets.pop_front() {
                // Handshakes end a pass, so that a connection resumes before a dial replaces it.
                buffer.extend_from_slice(&packet);
                return Some(transmit);
            } else {
                self.pass_peers = None;
                if self.changed_peers.is_empty() {
                    return None;
                }
            }
        }
    }

    /// Returns when to call [`Self::handle_timeout`], and then [`Self::poll_transmit`].
    pub fn get_deadline(&self) -> Option<Instant> {
        let peer_deadline = self.ordered_deadlines.first().map(|(deadline, _)| *deadline);
        peer_deadline.into_iter().chain(self.interface_pacer.get_deadline()).min()
    }

    /// Returns the status of each peer that has a session.
    pub fn list_link_statuses(&self, now: Instant) -> Vec<LinkStatus> {
        let links = self.peers.iter().flatten().filter_map(|peer| peer.link.as_ref());
        let mut statuses: Vec<_> = links.clone().filter_map(|link| link.get_status(now)).collect();
        // Any large frame then waits for a retransmission, as it would in a queue. A few such links
        // delay no quorum.
        if 2 * links.filter(|link| link.has_severe_loss()).count() > statuses.len() {
            statuses.iter_mut().for_each(|status| status.queue_delay += status.round_trip);
        }
        statuses
    }

    /// Returns the peers whose probes lately showed another release, chain, index or key.
    pub fn list_mismatched_peers(&self, now: Instant) -> ValidatorMask {
        let peers = self.peers.iter().flatten();
        peers.filter(|peer| peer.has_logged_mismatch(now)).map(|peer| peer.index).collect()
    }

    /// Returns the size of a send queue, or `None` if `peer` has no session.
    pub fn get_queued_bytes(&self, peer: ValidatorIndex, priority: Priority) -> Option<usize> {
        let session = self.get_peer(peer)?.link.as_ref()?.sessions.current.as_ref()?;
        Some(session.sender.get_queued_bytes(priority))
    }

    /// A broadcast takes milliseconds to leave the host, and near peers can afford to be last.
    fn find_urgent_peer(&mut self, now: Instant) -> Option<ValidatorIndex> {
        if self.urgent_peers.get_count() <= 1 {
            return self.urgent_peers.iter_indexes().next();
        }
        let (indexes, next_sort_at) = &mut self.farthest_first;
        if now >= *next_sort_at {
            *next_sort_at = now + SORT_INTERVAL;
            let get_round_trip = |index: &ValidatorIndex| {
                Some(
                    self.peers[index.to_usize()]
                        .as_ref()?
                        .link
                        .as_ref()?
                        .get_status(now)?
                        .round_trip,
                )
            };
            indexes.sort_by_cached_key(|index| Reverse(get_round_trip(index)));
        }
        indexes.iter().copied().find(|&index| self.urgent_peers.contains(index))
    }

    fn get_peer(&self, index: ValidatorIndex) -> Option<&Peer> {
        self.peers.get(index.to_usize())?.as_deref()
    }

    /// Returns a peer, and schedules it to be polled.
    fn update_peer(&mut self, index: ValidatorIndex) -> Option<(&mut Peer, &mut SharedEndpoint)> {
        let peer = self.peers.get_mut(index.to_usize())?.as_mut()?;
        self.readable_peers |= index.into();
        self.changed_peers |= index.into();
        Some((peer, &mut self.shared))
    }

    fn update_link(&mut self, index: ValidatorIndex) -> Option<&mut Link> {
        self.update_peer(index)?.0.link.as_mut()
    }

    fn set_deadline(&mut self, index: ValidatorIndex, deadline: Option<Instant>) {
        let previous = std::mem::replace(&mut self.deadlines[index.to_usize()], deadline);
        if previous != deadline {
            if let Some(previous) = previous {
                self.ordered_deadlines.remove(&(previous, index));
            }
            self.ordered_deadlines.extend(deadline.map(|deadline| (deadline, index)));
        }
    }

    fn handle_probe(
        &mut self,
        now: Instant,
        source: SocketAddr,
        source_ip: Option<IpAddr>,
        probe: &Probe,
    ) {
        if self.probe_limiter.refill_balance(now, PROBES_PER_S, PROBES_PER_S) == 0 {
            return;
        }
        self.probe_limiter.spend_tokens(1);
        let mut peers = self.peers.iter_mut().flatten();
        let peer = peers.find(|peer| peer.routes.iter().any(|route| route.address == source));
        if !probe.is_answer {
            let peer = peer.as_ref().map(|peer| peer.index);
            let transmit = Transmit { peer, destination: source, source_ip, segment_bytes: None };
            let answer = match self.own_notices.get(&(probe.index, probe.public_key)) {
                Some(notice) => notice.encode(),
                None => Probe { is_answer: true, ..self.shared.create_probe() }.encode(),
            };
            self.shared.packets.push_back((transmit, answer));
        }
        if let Some(peer) = peer {
            peer.handle_probe(now, self.shared.config.chain_id, probe);
        }
    }
}
