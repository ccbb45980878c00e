//! Sessions: their start, frame transfer, liveness and end.

use dalton_types::ValidatorIndex;

use super::{EventLoop, Stage};
use crate::error::CloseReason;
use crate::{Frame, NetworkEvent, Priority, STALL_TIMEOUT_DIVISOR};

/// Sends a keepalive after 200 to 300 ms without data, so never beside a 200 ms heartbeat.
const KEEPALIVE_TICK_COUNT: u32 = 3;
/// After one connection ends, the other has 100 to 200 ms to deliver the frames in flight.
const DRAIN_TICK_COUNT: u32 = 2;

pub(super) struct Session {
    /// Indexed by priority.
    pub keys: [usize; 2],
    drain_tick_count: u32,
}

impl EventLoop {
    pub(super) fn start_session(&mut self, peer: ValidatorIndex, keys: [usize; 2]) {
        // Only the dialer starts sessions, so it has already given up any earlier one.
        self.end_session(peer, &CloseReason::Replaced);
        for (key, priority) in keys.into_iter().zip(Priority::ALL) {
            self.unlist_attempt(key);
            self.entries[key].stage = Stage::Active(peer, priority);
            self.schedule_connection(key);
        }
        let address = self.entries[keys[0]].connection.remote_address;
        let state = &mut self.peers[peer.to_usize()];
        state.session = Some(Session { keys, drain_tick_count: 0 });
        state.new_session_count += 1;
        state.last_session_ip = Some(address.ip().to_canonical());
        tracing::info!(%peer, %address, "peer connected");
        // The queues open first, so that frames sent in reaction to the event are not dropped.
        self.sender.open_queues(peer);
        (self.handle_event)(NetworkEvent::Connected(peer));
    }

    pub(super) fn end_session(&mut self, peer: ValidatorIndex, reason: &CloseReason) {
        let Some(session) = self.peers[peer.to_usize()].session.take() else { return };
        self.sender.close_queues(peer);
        for key in session.keys {
            let socket = self.entries.remove(key).connection.socket;
            // A reset discards unsent data. A FIN would wait behind it, and hold kernel memory.
            let linger = Some(std::time::Duration::ZERO);
            if let Err(error) = rustix::net::sockopt::set_socket_linger(&socket.stream, linger) {
                tracing::debug!(%peer, "cannot set SO_LINGER: {error}");
            }
        }
        tracing::warn!(%peer, "peer disconnected: {reason}");
        (self.handle_event)(NetworkEvent::Disconnected(peer));
    }

    pub(super) fn transfer_frames(
        &mut self,
        key: usize,
        peer: ValidatorIndex,
        priority: Priority,
    ) -> Result<(), CloseReason> {
        let connection = &mut self.entries[key].connection;
        let may_decode = self.sender.is_inbound_window_open(peer, priority);
        connection.receive_chunk(&mut self.read_buffer, may_decode)?;
        for (payload, received_at) in connection.decoder.frames.drain(..) {
            let permit = self.sender.create_permit(peer, priority, &payload);
            let frame = Frame { sender: peer, priority, payload, received_at, permit };
            (self.handle_event)(NetworkEvent::Frame(frame));
        }
        let pop_frame = || self.sender.pop_frame(peer, priority);
        if connection.send_chunk(&mut self.write_buffer, pop_frame)? {
            self.schedule_connection(key);
        }
        if self.entries[key].connection.has_ended && self.count_ended_connections(peer) == 2 {
            return Err(CloseReason::Closed);
        }
        // If the window is closed, the permit that reopens it schedules the connection.
        self.schedule_receive(key, self.sender.is_inbound_window_open(peer, priority));
        Ok(())
    }

    /// Advances the session's timeouts by one tick and queues the keepalives that are due.
    pub(super) fn check_session(&mut self, peer: ValidatorIndex) -> Result<(), CloseReason> {
        let is_draining = self.count_ended_connections(peer) > 0;
        let Some(session) = &mut self.peers[peer.to_usize()].session else { return Ok(()) };
        session.drain_tick_count += u32::from(is_draining);
        if session.drain_tick_count >= DRAIN_TICK_COUNT {
            return Err(CloseReason::Closed);
        }
        for (key, priority) in session.keys.into_iter().zip(Priority::ALL) {
            if self.sender.resume_reads_if_due(peer, priority) {
                self.schedule_connection(key);
            }
            let connection = &mut self.entries[key].connection;
            // Silence that local backpressure causes is not the peer's failure.
            if self.sender.is_inbound_window_open(peer, priority) {
                connection.silent_tick_count = connection.silent_tick_count.saturating_add(1);
            }
            if connection.silent_tick_count > self.silence_tick_limit {
                return Err(CloseReason::Silence(priority));
            }
            connection.idle_tick_count = connection.idle_tick_count.saturating_add(1);
            if connection.idle_tick_count >= KEEPALIVE_TICK_COUNT {
                connection.encoder.queue_keepalive();
                self.schedule_connection(key);
            }
        }
        Ok(())
    }

    /// Returns whether `peer` has no session, or a stalled one. After a partition, new connections
    /// can be up long before TCP's backoff lets the old ones retransmit.
    pub(super) fn needs_session(&self, peer: ValidatorIndex) -> bool {
        let tick_limit = self.silence_tick_limit / STALL_TIMEOUT_DIVISOR;
        let is_stalled =
            |key: &usize| self.entries[*key].connection.silent_tick_count >= tick_limit;
        let session = self.peers[peer.to_usize()].session.as_ref();
        session.is_none_or(|session| session.keys.iter().any(is_stalled))
    }

    /// Writes to both connections of the session before a replacement's handshake is answered, so
    /// that the dialer keeps a session that was silent only because this process was paused.
    pub(super) fn send_keepalives(&mut self, peer: ValidatorIndex) {
        let Some(session) = &self.peers[peer.to_usize()].session else { return };
        for (key, priority) in session.keys.into_iter().zip(Priority::ALL) {
            self.entries[key].connection.encoder.queue_keepalive();
            if let Err(reason) = self.transfer_frames(key, peer, priority) {
                return self.end_session(peer, &reason);
            }
        }
    }

    fn count_ended_connections(&self, peer: ValidatorIndex) -> usize {
        let keys = self.peers[peer.to_usize()].session.iter().flat_map(|session| session.keys);
        keys.filter(|key| self.entries[*key].connection.has_ended).count()
    }
}
