//! Dialing, accepting, authenticating and pairing connections.
//!
//! A dialer starts new attempts on every tick and never waits for a SYN retransmission. Attempts
//! are interchangeable: the first two that authenticate become the session. It also dials while a
//! session is stalled, and replaces that session only if it is still stalled by then.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use dalton_types::ValidatorIndex;
use mio::net::TcpStream;
use mio::{Interest, Token};

use super::{Entry, EventLoop, Stage};
use crate::Priority;
use crate::connection::Connection;
use crate::delay_line::DelayLine;
use crate::error::CloseReason;
use crate::framing::SessionHeader;
use crate::preamble::{decode_preamble, encode_preamble};

/// After this, a TCP handshake is abandoned and a TLS handshake no longer holds back new attempts.
const STALL_TICK_COUNT: u32 = 10;
const HANDSHAKE_TICK_LIMIT: u32 = 50;
const MAX_ACCEPTS_PER_POLL: usize = 16;
/// Each session makes the protocol resend its state. An honest dialer starts one per tick at most.
const MAX_SESSIONS_PER_TICK: u32 = 2;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

impl EventLoop {
    pub(super) fn dial_peer(&mut self, peer: ValidatorIndex) {
        let Some(route) = &mut self.peers[peer.to_usize()].route else { return };
        // Peers that dial in are resolved too, since their addresses are protected from eviction.
        let (resolution, address) =
            (route.address.refresh_resolution(), route.address.select_next_address());
        if let Err(error) = resolution {
            self.log_warning(Some(peer), format_args!("cannot resolve the peer address {error}"));
        }
        if !self.is_dialer_for(peer) || self.is_link_cut(peer) {
            return;
        }
        let Some(address) = address else {
            return;
        };
        for _ in self.count_progressing_attempts(peer)..Priority::ALL.len() {
            let result = TcpStream::connect(address)
                .and_then(|stream| self.add_connection(stream, address, Stage::Connecting(peer)));
            match result {
                Ok(key) => self.peers[peer.to_usize()].attempt_keys.push(key),
                Err(error) => {
                    self.log_warning(Some(peer), format_args!("cannot dial {address}: {error}"));
                }
            }
        }
    }

    /// Counts the attempts that are past the TCP handshake and have not stalled. A paused peer's
    /// kernel completes TCP handshakes, so such a peer gets only two attempts per second.
    fn count_progressing_attempts(&self, peer: ValidatorIndex) -> usize {
        let entries =
            self.peers[peer.to_usize()].attempt_keys.iter().map(|key| &self.entries[*key]);
        entries
            .filter(|entry| entry.stage != Stage::Connecting(peer))
            .filter(|entry| entry.age_tick_count < STALL_TICK_COUNT)
            .count()
    }

    pub(super) fn accept_connections(&mut self) {
        for _ in 0..MAX_ACCEPTS_PER_POLL {
            if !self.is_listener_readable {
                return;
            }
            match self.accept_connection() {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    self.is_listener_readable = false;
                    if error.kind() != ErrorKind::WouldBlock {
                        self.log_warning(None, format_args!("cannot accept a peer: {error}"));
                    }
                }
            }
        }
    }

    fn accept_connection(&mut self) -> io::Result<()> {
        let (stream, address) = self.listener.accept()?;
        let key = self.add_connection(stream, address, Stage::Accepted)?;
        self.accepted_keys.push_back(key);
        let preamble = encode_preamble(self.chain_id, self.local_index);
        if let Err(error) = self.entries[key].connection.write_preamble(&preamble) {
            self.close_attempt(key, &error.into());
        }
        if self.accepted_keys.len() > self.max_handshake_count {
            self.evict_accepted_connection();
        }
        Ok(())
    }

    fn evict_accepted_connection(&mut self) {
        let peer_ips = self.peers.iter().flat_map(|peer| {
            peer.route
                .iter()
                .flat_map(|route| route.address.iter_ip_addresses())
                .chain(peer.last_session_ip)
        });
        let describe_connection = |key: &usize| {
            let connection = &self.entries[*key].connection;
            (connection.remote_address.ip().to_canonical(), connection.has_preamble())
        };
        let candidates: Vec<_> = self.accepted_keys.iter().map(describe_connection).collect();
        if let Some(index) = select_eviction_index(&candidates, &peer_ips.collect()) {
            self.close_attempt(self.accepted_keys[index], &CloseReason::Replaced);
        }
    }

    fn add_connection(
        &mut self,
        mut stream: TcpStream,
        address: SocketAddr,
        stage: Stage,
    ) -> io::Result<usize> {
        let token = Token(self.entries.vacant_key());
        self.poll.registry().register(
            &mut stream,
            token,
            Interest::READABLE | Interest::WRITABLE,
        )?;
        let connection = Connection::new(stream, address, stage == Stage::Accepted);
        if self.emulator.is_some() {
            connection.socket.enable_kernel_timestamps()?;
        }
        Ok(self.entries.insert(Entry {
            connection,
            stage,
            age_tick_count: 0,
            timer_deadline: None,
        }))
    }

    pub(super) fn advance_handshake(&mut self, key: usize) -> Result<(), CloseReason> {
        if let Stage::Connecting(peer) = self.entries[key].stage {
            if !self.entries[key].connection.check_established()? {
                return Ok(());
            }
            if self.count_progressing_attempts(peer) >= Priority::ALL.len() {
                return Err(CloseReason::Replaced);
            }
            let preamble = encode_preamble(self.chain_id, self.local_index);
            self.entries[key].connection.write_preamble(&preamble)?;
            self.start_tls(key, peer)?;
        }
        if !self.entries[key].connection.has_preamble() {
            self.receive_preamble(key)?;
        }

        let Entry { connection, stage, .. } = &mut self.entries[key];
        // What follows a session header stays in the socket until the session starts.
        let may_decode = connection.decoder.session_header.is_none();
        if connection.has_preamble() {
            connection.receive_chunk(&mut self.read_buffer, may_decode)?;
        }
        connection.send_chunk(&mut self.write_buffer, || None)?;
        if connection.has_ended {
            return Err(CloseReason::Closed);
        }
        let (stage, is_authenticated) = (*stage, connection.is_authenticated());
        let has_session_header = connection.decoder.session_header.is_some();
        self.schedule_receive(key, !has_session_header);
        match stage {
            Stage::Handshaking(peer) if self.is_dialer_for(peer) && is_authenticated => {
                self.pair_dialed_connection(key, peer);
                Ok(())
            }
            Stage::Handshaking(peer) if has_session_header => {
                self.pair_accepted_connection(key, peer)
            }
            _ => Ok(()),
        }
    }

    fn receive_preamble(&mut self, key: usize) -> Result<(), CloseReason> {
        let Some(preamble) = self.entries[key].connection.read_preamble()? else { return Ok(()) };
        let claimed = decode_preamble(&preamble, self.chain_id)?;
        match self.entries[key].stage.get_peer() {
            Some(dialed_peer) if claimed == dialed_peer => Ok(()),
            None if claimed < self.local_index => {
                if self.is_link_cut(claimed) {
                    return Err(CloseReason::EmulatedCut);
                }
                self.start_tls(key, claimed)?;
                self.peers[claimed.to_usize()].attempt_keys.push(key);
                self.send_keepalives(claimed);
                Ok(())
            }
            _ => Err(CloseReason::WrongIndex(claimed)),
        }
    }

    fn start_tls(&mut self, key: usize, peer: ValidatorIndex) -> Result<(), CloseReason> {
        let route = self.peers[peer.to_usize()].route.as_ref();
        let tls = route.ok_or(CloseReason::WrongIndex(peer))?.tls_config.create_connection()?;
        let create_delay_line = |emulator| DelayLine::new(emulator, peer, Instant::now());
        self.entries[key].connection.start_tls(tls, self.emulator.clone().map(create_delay_line));
        self.entries[key].stage = Stage::Handshaking(peer);
        Ok(())
    }

    /// Marks `key` as unpaired and returns the peer's earlier unpaired connection, if any.
    fn mark_unpaired(&mut self, key: usize, peer: ValidatorIndex) -> Option<usize> {
        let mut attempt_keys = self.peers[peer.to_usize()].attempt_keys.iter().copied();
        let other_key = attempt_keys.find(|key| self.entries[*key].stage == Stage::Unpaired(peer));
        self.entries[key].stage = Stage::Unpaired(peer);
        other_key
    }

    fn pair_dialed_connection(&mut self, key: usize, peer: ValidatorIndex) {
        let Some(other_key) = self.mark_unpaired(key, peer) else { return };
        if !self.needs_session(peer) {
            return self.close_attempts(peer, &CloseReason::Replaced);
        }
        let (keys, session_id) = ([other_key, key], rand::random());
        for (key, priority) in keys.into_iter().zip(Priority::ALL) {
            let connection = &mut self.entries[key].connection;
            connection.encoder.queue_session_header(SessionHeader { session_id, priority });
            connection.decoder.set_session_header(SessionHeader { session_id, priority });
        }
        self.start_session(peer, keys);
        self.close_attempts(peer, &CloseReason::Replaced);
    }

    fn pair_accepted_connection(
        &mut self,
        key: usize,
        peer: ValidatorIndex,
    ) -> Result<(), CloseReason> {
        let Some(other_key) = self.mark_unpaired(key, peer) else { return Ok(()) };
        let mut keys = [key, other_key];
        let get_header = |key: usize| self.entries[key].connection.decoder.session_header;
        keys.sort_by_key(|key| get_header(*key).map(|header| header.priority as u8));
        let is_pair = matches!(keys.map(get_header), [Some(first), Some(second)]
            if first.session_id == second.session_id && first.priority != second.priority);
        if !is_pair {
            self.close_attempt(other_key, &CloseReason::Replaced);
        } else if self.peers[peer.to_usize()].new_session_count >= MAX_SESSIONS_PER_TICK {
            self.close_attempt(other_key, &CloseReason::Replaced);
            return Err(CloseReason::Replaced);
        } else {
            self.start_session(peer, keys);
        }
        Ok(())
    }

    pub(super) fn expire_handshakes(&mut self) {
        let mut expired_keys = Vec::new();
        for (key, entry) in &mut self.entries {
            let tick_limit = match entry.stage {
                Stage::Active(..) => continue,
                Stage::Connecting(_) => STALL_TICK_COUNT,
                _ => HANDSHAKE_TICK_LIMIT,
            };
            entry.age_tick_count += 1;
            if entry.age_tick_count >= tick_limit {
                expired_keys.push(key);
            }
        }
        for key in expired_keys {
            self.close_attempt(key, &CloseReason::HandshakeTimeout);
        }
    }

    pub(super) fn close_attempts(&mut self, peer: ValidatorIndex, reason: &CloseReason) {
        while let Some(&key) = self.peers[peer.to_usize()].attempt_keys.last() {
            self.close_attempt(key, reason);
        }
    }

    pub(super) fn close_attempt(&mut self, key: usize, reason: &CloseReason) {
        self.unlist_attempt(key);
        let entry = self.entries.remove(key);
        let (peer, address) = (entry.stage.get_peer(), entry.connection.remote_address);
        if reason.is_protocol_violation() {
            self.log_warning(peer, format_args!("handshake with {address} failed: {reason}"));
        } else {
            tracing::debug!(?peer, %address, "connection attempt ended: {reason}");
        }
    }

    pub(super) fn unlist_attempt(&mut self, key: usize) {
        self.accepted_keys.retain(|other_key| *other_key != key);
        if let Some(peer) = self.entries[key].stage.get_peer() {
            self.peers[peer.to_usize()].attempt_keys.retain(|other_key| *other_key != key);
        }
    }

    fn is_link_cut(&self, peer: ValidatorIndex) -> bool {
        self.emulator.as_ref().is_some_and(|links| links.get_link_state(peer).conditions.is_cut)
    }

    /// Logs at most one warning per peer and interval, since failures repeat on every redial.
    fn log_warning(&mut self, peer: Option<ValidatorIndex>, message: std::fmt::Arguments) {
        let index = peer.map_or(self.peers.len(), ValidatorIndex::to_usize);
        if Instant::now() >= self.next_warning_at[index] {
            self.next_warning_at[index] = Instant::now() + WARNING_INTERVAL;
            tracing::warn!(peer = peer.map(|peer| peer.0), "{message}");
        }
    }
}

/// Chooses among `(source, has_preamble)` pairs, given oldest first. Prefers, in this order: a
/// source that is not a peer's, the source with the most connections, no preamble, the oldest.
fn select_eviction_index(
    candidates: &[(IpAddr, bool)],
    peer_ips: &HashSet<IpAddr>,
) -> Option<usize> {
    let mut counts = HashMap::<IpAddr, usize>::new();
    for (ip, _) in candidates {
        *counts.entry(*ip).or_default() += 1;
    }
    (0..candidates.len()).min_by_key(|index| {
        let (ip, has_preamble) = candidates[*index];
        (peer_ips.contains(&ip), Reverse(counts[&ip]), has_preamble)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_spares_peers_and_progressing_connections() {
        let [peer, rare, frequent] = [1, 2, 3].map(|host| IpAddr::from([192, 0, 2, host]));
        let select_index =
            |candidates: &[_]| select_eviction_index(candidates, &HashSet::from([peer])).unwrap();
        assert_eq!(select_index(&[(peer, false), (peer, false), (rare, true)]), 2);
        assert_eq!(select_index(&[(rare, false), (frequent, true), (frequent, true)]), 1);
        assert_eq!(select_index(&[(peer, true), (peer, false), (peer, false)]), 1);
    }
}
