//! An established QUIC connection: failure detection, and when packets are sent.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use dalton_types::{LinkStatus, Priority, ValidatorIndex};
use parking_lot::Mutex;
use quinn_proto::{Connection, ConnectionHandle, Event};

use crate::black_hole::SIZE_TEST_INTERVAL;
use crate::congestion::CongestionController;
use crate::connection_id::{ISSUED_ID_BYTES, get_destination_id, has_long_header};
use crate::rate_limiter::RateLimiter;
use crate::sender::{Sender, get_datagram_capacity, send_datagram};
use crate::session::{EndReason, SessionSequence};
use crate::wire::{Datagram, Generation, HEADER_BYTES};
use crate::{Transmit, TransportEvent};

/// Exceeds the interval of a validator's heartbeats, which make these pings unnecessary.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// A link without an acknowledgement for this long has an outage.
const OUTAGE_TIMEOUT: Duration = Duration::from_millis(400);
const OUTAGE_PING_INTERVAL: Duration = Duration::from_millis(50);
/// A link that receives nothing for this long, four such pings, may have lost its path, as when
/// a NAT changes an address.
const PATH_TIMEOUT: Duration = Duration::from_millis(600);
/// If no large packet is acknowledged for a round trip and this long, pings test the packet size.
const SIZE_TEST_DELAY: Duration = Duration::from_millis(100);
/// After this much longer, dials do too, because retransmissions may fill the empty pings.
const SIZE_DIAL_DELAY: Duration = Duration::from_millis(200);
/// How long an acknowledgement waits for a packet with data. It is below QUIC's limit of 25 ms.
pub(crate) const ACK_DELAY: Duration = Duration::from_millis(20);
pub(crate) const MAX_UNACKED_BYTES: usize = 32 << 10;
/// The space that a `Datagram` frame of the advertised size leaves for an acknowledgement.
pub(crate) const ACK_SPACE_BYTES: usize = 16;
/// Exceeds the usual size of the headers and the acknowledgement in one packet.
const PACKET_OVERHEAD_BYTES: usize = 64;
const MIN_PACING_PACKETS_PER_S: f64 = 6.0;
const FAST_LINK_BURST_BYTES: f64 = 32e3;
/// At a low pacing rate that burst would form a queue, which the windows would take for congestion.
const SLOW_LINK_BURST_DURATION: Duration = Duration::from_millis(5);
const MIN_BURST_BYTES: f64 = 2e3;
/// Paced data is sent in bursts at this interval.
const PACING_INTERVAL: Duration = Duration::from_millis(1);

/// What QUIC still has to send. It does not tell, so this is inferred from its packets.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Backlog {
    Empty,
    /// About this many bytes that the windows have admitted.
    Admitted(usize),
    /// Lost stream data, which has to wait for the `Bulk` window or for a packet with new data.
    Retransmissions,
}

pub(crate) struct Link {
    pub handle: ConnectionHandle,
    pub sessions: SessionSequence,
    controller: Arc<Mutex<CongestionController>>,
    pacer: RateLimiter,
    silence_timeout: Duration,
    /// The packet size of the handshake, below which QUIC never goes.
    verified_packet_bytes: u16,
    last_received_at: Instant,
    /// The latest evidence that the peer receives: an acknowledgement, or the end of an outage.
    last_confirmed_at: Instant,
    is_port_closed: bool,
    /// When the latest ping or frame was sent.
    last_sent_at: Instant,
    last_ping_at: Instant,
    is_last_ping_padded: bool,
    announced_generation: Generation,
    /// When QUIC must be polled for packets even without new frames.
    flush_at: Option<Instant>,
    unacked_bytes: usize,
    backlog: Backlog,
    /// The packet that completes the peer's handshake. It is repeated with every ping until an
    /// acknowledgement arrives, because QUIC would wait for three round trips.
    handshake_packet: Option<(Transmit, Vec<u8>)>,
    has_received_ack: bool,
    /// The destination id of the latest packet, which a genuine ICMP error quotes.
    remote_id: Option<[u8; ISSUED_ID_BYTES]>,
    max_datagram_bytes: usize,
}

impl Link {
    pub fn new(
        now: Instant,
        peer: ValidatorIndex,
        handle: ConnectionHandle,
        connection: Connection,
        silence_timeout: Duration,
        verified_packet_bytes: u16,
    ) -> Self {
        Self {
            handle,
            controller: CongestionController::attach_to(&connection, now),
            sessions: SessionSequence::new(now, peer, connection),
            pacer: RateLimiter::new(now),
            silence_timeout,
            verified_packet_bytes,
            last_received_at: now,
            last_confirmed_at: now,
            is_port_closed: false,
            last_sent_at: now,
            announced_generation: Generation::default(),
            flush_at: Some(now),
            unacked_bytes: 0,
            backlog: Backlog::Empty,
            last_ping_at: now,
            is_last_ping_padded: false,
            handshake_packet: None,
            has_received_ack: false,
            remote_id: None,
            max_datagram_bytes: LinkStatus::MIN_DATAGRAM_BYTES,
        }
    }

    /// Returns whether the peer is known to have completed the handshake.
    pub fn has_received_ack(&self) -> bool {
        self.has_received_ack
    }

    /// Returns from when the peer should be dialed, unless the path proves to work first.
    pub fn get_path_deadline(&self) -> Instant {
        let size_deadline = self.get_size_test_start().map(|start| start + SIZE_DIAL_DELAY);
        size_deadline.into_iter().fold(self.last_received_at + PATH_TIMEOUT, Instant::min)
    }

    pub fn is_receiving(&self, now: Instant) -> bool {
        now < self.last_received_at + PATH_TIMEOUT
    }

    /// Sends a packet ahead of a handshake packet, so that a working connection is not replaced.
    pub fn request_ping(&mut self) {
        let ping = Datagram::Ping { padding_bytes: 0 };
        send_datagram(&mut self.sessions.connection, &ping, self.sessions.generation);
        self.request_flush();
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        self.sessions.connection.is_closed()
            || self.controller.lock().has_too_many_unacked_packets(now)
    }

    pub fn is_lossy(&self, now: Instant) -> bool {
        self.controller.lock().is_lossy(now)
    }

    pub fn has_severe_loss(&self) -> bool {
        self.sessions.current.is_some() && self.controller.lock().has_severe_loss()
    }

    pub fn has_black_hole(&self) -> bool {
        self.controller.lock().black_hole.is_detected()
    }

    pub fn queue_frame(&mut self, now: Instant, priority: Priority, payload: Bytes) {
        if let Some(session) = &mut self.sessions.current
            && let Err(reason) = session.sender.queue_frame(now, priority, payload)
        {
            self.sessions.end_session(reason);
        }
    }

    /// Counts the queued `Datagram` frames as a backlog of urgent ones.
    pub fn record_peak_backlog(&mut self, now: Instant) {
        if let Some(session) = &self.sessions.current {
            let queued_bytes = session.sender.get_queued_bytes(Priority::Datagram);
            self.controller.lock().record_urgent_backlog(now, queued_bytes);
        }
    }

    /// Acts on what QUIC has taken from a packet of `packet_bytes`. A forged one has no effect.
    pub fn process_packet(
        &mut self,
        now: Instant,
        packet_bytes: usize,
        is_reading: [bool; Priority::COUNT],
    ) {
        let has_ack = self.controller.lock().process_acks(now, self.sessions.connection.rtt());
        let mut event = self.sessions.connection.poll();
        let mut datagram = self.sessions.connection.datagrams().recv();
        if has_ack {
            (self.has_received_ack, self.handshake_packet) = (true, None);
            self.detect_loss_burst(now);
        }
        if has_ack || event.is_some() || datagram.is_some() {
            // An outage usually ends in both directions, so waiting for an acknowledgement would
            // waste a round trip.
            let silence = now - std::mem::replace(&mut self.last_received_at, now);
            if has_ack || silence >= OUTAGE_TIMEOUT {
                self.confirm_reachability(now);
            }
        }
        while let Some(current) = event {
            match current {
                Event::Stream(event) => self.sessions.handle_stream_event(event),
                Event::ConnectionLost { reason } => self.sessions.end_session(reason.into()),
                _ => {}
            }
            event = self.sessions.connection.poll();
        }
        while let Some(bytes) = datagram {
            if let Some(decoded) = self.sessions.decode_datagram(bytes) {
                self.start_session_if_reachable(now);
                self.sessions.deliver_datagram(decoded, is_reading);
            }
            datagram = self.sessions.connection.datagrams().recv();
        }
        self.start_session_if_reachable(now);
        // A faulty peer can advertise any limit.
        self.max_datagram_bytes = get_datagram_capacity(&mut self.sessions.connection)
            .saturating_sub(HEADER_BYTES + ACK_SPACE_BYTES)
            .max(LinkStatus::MIN_DATAGRAM_BYTES);
        self.unacked_bytes += packet_bytes;
        let is_ack_due = self.unacked_bytes >= MAX_UNACKED_BYTES;
        self.schedule_flush(if is_ack_due { now } else { now + ACK_DELAY });
    }

    pub fn handle_unreachable(&mut self, destination: SocketAddr, quoted_packet: &[u8]) -> bool {
        let is_genuine = destination == self.sessions.connection.remote_address()
            && self.remote_id.is_some_and(|id| get_destination_id(quoted_packet) == Some(&id));
        if is_genuine {
            self.is_port_closed = true;
            self.sessions.end_session(EndReason::Unreachable);
        }
        is_genuine
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        let connection = &mut self.sessions.connection;
        if connection.poll_timeout().is_some_and(|deadline| deadline <= now) {
            connection.handle_timeout(now);
            self.schedule_flush(now);
        }
        if now >= self.last_confirmed_at + self.silence_timeout {
            self.sessions.end_session(EndReason::Silence);
        }
        self.start_session_if_reachable(now);
    }

    pub fn poll_event(
        &mut self,
        now: Instant,
        is_reading: [bool; Priority::COUNT],
    ) -> Option<TransportEvent> {
        // Reading can release flow control credit.
        self.sessions.poll_event(is_reading).inspect(|_| self.schedule_flush(now + ACK_DELAY))
    }

    /// Makes the next [`Self::poll_transmit`] poll QUIC.
    pub fn request_flush(&mut self) {
        self.schedule_flush(self.last_sent_at);
    }

    fn schedule_flush(&mut self, deadline: Instant) {
        self.flush_at = Some(self.flush_at.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    /// QUIC is polled only when there is data or a flush is due, so that most acknowledgements
    /// share a packet with data.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        max_segment_count: usize,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let balance_bytes = self.refill_pacer(now);
        let SessionSequence { current, connection, .. } = &mut self.sessions;
        let has_immediate_frames = current
            .as_mut()
            .is_some_and(|session| session.sender.write_immediate_frames(connection));
        if balance_bytes == 0 {
            return has_immediate_frames.then(|| self.poll_connection(now, 1, buffer)).flatten();
        }
        if has_immediate_frames {
            self.schedule_flush(now);
        }
        let packet_bytes = usize::from(self.sessions.connection.current_mtu());
        // One system call takes less than 64 KiB.
        let segment_count =
            balance_bytes.div_ceil(packet_bytes).min(max_segment_count).min(65_000 / packet_bytes);
        if matches!(self.backlog, Backlog::Admitted(_))
            && let Some(transmit) = self.poll_connection(now, segment_count, buffer)
        {
            return Some(transmit);
        }
        let generation = self.sessions.generation;
        if now >= self.get_ping_deadline() || self.announced_generation != generation {
            let ping = self.create_ping(now);
            send_datagram(&mut self.sessions.connection, &ping, generation);
            (self.last_sent_at, self.last_ping_at) = (now, now);
            self.announced_generation = generation;
            self.schedule_flush(now);
            if let Some((transmit, packet)) = &self.handshake_packet {
                buffer.extend_from_slice(packet);
                return Some(*transmit);
            }
        }
        if let SessionSequence { current: Some(session), connection, .. } = &mut self.sessions {
            let budget_bytes = segment_count * self.max_datagram_bytes;
            let controller = &mut self.controller.lock();
            let is_retransmitting = self.backlog == Backlog::Retransmissions;
            let byte_count = session.sender.write_frames(
                now,
                connection,
                controller,
                budget_bytes,
                is_retransmitting,
            );
            if byte_count > 0 {
                (self.last_sent_at, self.backlog) = (now, Backlog::Admitted(byte_count));
            }
        }
        let is_due = self.is_backlog_sendable() || self.flush_at.is_some_and(|time| time <= now);
        is_due.then(|| self.poll_connection(now, segment_count, buffer)).flatten()
    }

    /// Valid after [`Self::poll_transmit`] has returned `None`.
    pub fn get_deadline(&mut self) -> Instant {
        let sender = self.sessions.current.as_ref().map(|session| &session.sender);
        let silence_deadline = sender.map(|_| self.last_confirmed_at + self.silence_timeout);
        let paced_at = self.pacer.get_available_time() + PACING_INTERVAL;
        let is_paced = self.is_backlog_sendable()
            || self.announced_generation != self.sessions.generation
            || self.find_sendable_priority().is_some();
        let send_deadline = [self.flush_at, sender.and_then(Sender::get_copy_deadline)]
            .into_iter()
            .flatten()
            .fold(self.get_ping_deadline(), Instant::min);
        [silence_deadline, self.sessions.connection.poll_timeout()]
            .into_iter()
            .flatten()
            .fold(if is_paced { paced_at } else { send_deadline.max(paced_at) }, Instant::min)
    }

    pub fn get_status(&self, now: Instant) -> Option<LinkStatus> {
        let (sender, controller) =
            (&self.sessions.current.as_ref()?.sender, self.controller.lock());
        let [control_delay, bulk_queue_delay, datagram_delay, urgent_delay] =
            Priority::ALL.map(|priority| sender.get_queue_delay(now, priority));
        let queue_sizes = Priority::ALL.map(|priority| sender.get_queued_bytes(priority));
        Some(LinkStatus {
            peer: self.sessions.peer,
            max_datagram_bytes: self.max_datagram_bytes,
            round_trip: controller.get_base_round_trip(),
            queue_delay: control_delay.max(datagram_delay).max(urgent_delay)
                + controller.get_queue_delay(),
            bulk_queue_delay,
            queued_bytes: queue_sizes.iter().sum(),
            has_overflow: controller.is_saturated(now),
        })
    }

    fn detect_loss_burst(&mut self, now: Instant) {
        let mut controller = self.controller.lock();
        if let Some(gap) = controller.ack_gap.take()
            && gap.end - gap.start < OUTAGE_TIMEOUT
            && self.sessions.current.as_ref().is_some_and(|it| it.sender.has_lost_write(gap))
        {
            controller.record_loss_burst(now);
        }
    }

    fn confirm_reachability(&mut self, now: Instant) {
        self.is_port_closed = false;
        let previous = std::mem::replace(&mut self.last_confirmed_at, now);
        if now - previous < OUTAGE_TIMEOUT {
            return;
        }
        self.schedule_flush(now);
        self.sessions.connection.ping();
        let mut controller = self.controller.lock();
        controller.abandon_packets_in_flight(now);
        if let Some(session) = &mut self.sessions.current {
            let unacked_duration = controller.get_base_round_trip() + 2 * ACK_DELAY;
            let outage_start = previous.checked_sub(unacked_duration).unwrap_or(previous);
            session.sender.repeat_writes(outage_start);
        }
    }

    fn start_session_if_reachable(&mut self, now: Instant) {
        if self.sessions.current.is_none()
            && !self.is_port_closed
            && now - self.last_confirmed_at < OUTAGE_TIMEOUT.min(self.silence_timeout)
        {
            self.sessions.start_session(now);
        }
    }

    fn get_ping_deadline(&self) -> Instant {
        // The first acknowledgement after an outage can inflate QUIC's round-trip estimate, and so
        // its retransmission timeout. Only new samples correct that.
        let max_round_trip = 2 * self.controller.lock().get_base_round_trip() + 5 * ACK_DELAY;
        let is_urgent = self.sessions.current.is_none()
            || self.handshake_packet.is_some()
            || self.sessions.connection.rtt() > max_round_trip;
        let idle_interval = if is_urgent { OUTAGE_PING_INTERVAL } else { KEEPALIVE_INTERVAL };
        let test_deadline = (self.get_size_test_start())
            .map(|start| start.max(self.last_ping_at + SIZE_TEST_INTERVAL))
            .filter(|&deadline| self.is_testing_packet_size(deadline));
        let deadline = (self.last_confirmed_at + OUTAGE_TIMEOUT)
            .max(self.last_ping_at + OUTAGE_PING_INTERVAL)
            .min(self.last_sent_at + idle_interval);
        test_deadline.into_iter().fold(deadline, Instant::min)
    }

    fn is_testing_packet_size(&self, now: Instant) -> bool {
        now < self.last_confirmed_at + OUTAGE_TIMEOUT
            && self.get_size_test_start().is_some_and(|start| start <= now)
    }

    fn get_size_test_start(&self) -> Option<Instant> {
        let controller = self.controller.lock();
        let sent_at = controller.black_hole.get_unverified_since()?;
        // Padded pings would lengthen a queue that only delays the acknowledgement.
        let queue_delay = controller.get_queue_delay().min(SIZE_TEST_DELAY);
        Some(sent_at + controller.get_base_round_trip() + queue_delay + SIZE_TEST_DELAY)
    }

    fn create_ping(&mut self, now: Instant) -> Datagram {
        self.is_last_ping_padded = !self.is_last_ping_padded && self.is_testing_packet_size(now);
        let connection = &mut self.sessions.connection;
        let unverified_bytes = connection.current_mtu().saturating_sub(self.verified_packet_bytes);
        let padding_bytes = get_datagram_capacity(connection)
            .saturating_sub(HEADER_BYTES + usize::from(unverified_bytes));
        Datagram::Ping { padding_bytes: if self.is_last_ping_padded { padding_bytes } else { 0 } }
    }

    fn is_backlog_sendable(&self) -> bool {
        match self.backlog {
            Backlog::Empty => false,
            Backlog::Admitted(_) => true,
            Backlog::Retransmissions => self.controller.lock().get_window_space(Priority::Bulk) > 0,
        }
    }

    fn find_sendable_priority(&self) -> Option<Priority> {
        let session = self.sessions.current.as_ref().filter(|it| it.sender.has_ready_queue())?;
        session.sender.find_sendable_priority(&self.controller.lock())
    }

    fn refill_pacer(&mut self, now: Instant) -> usize {
        if let Some(session) = &self.sessions.current {
            let queued_bytes = session.sender.get_queued_bytes(Priority::UrgentDatagram);
            self.controller.lock().record_urgent_backlog(now, queued_bytes);
        }
        let priority = self.find_sendable_priority().unwrap_or(match self.backlog {
            Backlog::Retransmissions => Priority::Bulk,
            _ => Priority::Datagram,
        });
        let min_rate = MIN_PACING_PACKETS_PER_S * f64::from(self.sessions.connection.current_mtu());
        let rate = self.controller.lock().get_pacing_rate(priority).max(min_rate);
        let burst_bytes = (rate * SLOW_LINK_BURST_DURATION.as_secs_f64())
            .clamp(MIN_BURST_BYTES, FAST_LINK_BURST_BYTES)
            .max(3.0 * rate * PACING_INTERVAL.as_secs_f64());
        self.pacer.refill_balance(now, rate, burst_bytes)
    }

    fn poll_connection(
        &mut self,
        now: Instant,
        segment_count: usize,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let (admitted_bytes, segment_count) = match self.backlog {
            Backlog::Admitted(byte_count) => {
                (byte_count, segment_count.min(1 + byte_count / self.max_datagram_bytes))
            }
            _ => (0, 1),
        };
        let transmit = self.sessions.connection.poll_transmit(now, segment_count, buffer);
        (self.flush_at, self.unacked_bytes, self.backlog) = (None, 0, Backlog::Empty);
        let transmit = Transmit::from_quic(self.sessions.peer, &transmit?);
        self.pacer.spend_tokens(buffer.len());
        let packet_bytes = transmit.segment_bytes.unwrap_or(buffer.len());
        self.backlog = match admitted_bytes == 0 && packet_bytes > self.max_datagram_bytes {
            true => Backlog::Retransmissions,
            false => {
                let overhead_bytes = buffer.len().div_ceil(packet_bytes) * PACKET_OVERHEAD_BYTES;
                let content_bytes = buffer.len().saturating_sub(overhead_bytes);
                Backlog::Admitted(admitted_bytes.saturating_sub(content_bytes))
            }
        };
        if !has_long_header(buffer) {
            let verified_bytes = self.verified_packet_bytes.into();
            self.controller.lock().black_hole.record_sent_packet(now, packet_bytes, verified_bytes);
            self.remote_id = get_destination_id(buffer).and_then(|id| id.try_into().ok());
        } else if !self.has_received_ack && self.handshake_packet.is_none() {
            let packet = buffer[..packet_bytes].to_vec();
            self.handshake_packet = Some((Transmit { segment_bytes: None, ..transmit }, packet));
        }
        Some(transmit)
    }
}
