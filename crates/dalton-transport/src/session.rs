//! The sequence of sessions on one QUIC connection.
//!
//! Each session has a generation, which every stream and datagram names. An end that ends a session
//! moves to the next generation, and an end that sees a later generation ends its session and
//! adopts that one. Each end starts at most one session per generation and discards the data of
//! earlier ones. A new session therefore needs no agreement, and can carry frames at once.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use dalton_types::{Priority, ValidatorIndex};
use quinn_proto::{Connection, ConnectionError, Dir, StreamEvent, StreamId};

use crate::TransportEvent;
use crate::receiver::{ReadResult, Receiver, read_chunk, stop_stream};
use crate::sender::Sender;
use crate::wire::{Datagram, FrameTooLarge, Generation, HEADER_BYTES, decode_stream_header};

/// Bounds the rate of events, and of the resending that they cause, whatever a peer announces.
const MIN_SESSION_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
pub(crate) enum EndReason {
    #[error("the peer acknowledged nothing within the silence timeout")]
    Silence,
    #[error("the peer's host reports that its port is closed")]
    Unreachable,
    #[error("the peer ended the session")]
    EndedByPeer,
    #[error("the local validator dropped the session")]
    Requested,
    #[error("its key is no longer in the validator set")]
    Removed,
    #[error("the path no longer carries packets of the verified size")]
    BlackHole,
    #[error("another connection replaced it")]
    Replaced,
    #[error("the {0:?} send queue is full")]
    SendQueueOverflow(Priority),
    #[error("too much of the Control stream arrived after a gap")]
    ReassemblyOverflow,
    #[error("the peer sent an invalid stream header or datagram")]
    InvalidHeader,
    #[error(transparent)]
    FrameTooLarge(#[from] FrameTooLarge),
    #[error(transparent)]
    ConnectionLost(#[from] ConnectionError),
}

pub(crate) struct Session {
    pub sender: Sender,
    receiver: Receiver,
}

/// A QUIC connection, and its current session if it has one.
pub(crate) struct SessionSequence {
    pub peer: ValidatorIndex,
    pub connection: Connection,
    pub current: Option<Session>,
    /// Of the current session, or else of the next one.
    pub generation: Generation,
    pub events: VecDeque<TransportEvent>,
    next_start_at: Instant,
    /// The incoming streams whose headers are incomplete. QUIC's stream limit bounds them.
    new_streams: Vec<(StreamId, Vec<u8>)>,
}

impl SessionSequence {
    pub fn new(now: Instant, peer: ValidatorIndex, connection: Connection) -> Self {
        let (current, generation, events, new_streams) = Default::default();
        Self { peer, connection, current, generation, events, next_start_at: now, new_streams }
    }

    /// Starts a session, unless there is one or the last one started too recently.
    pub fn start_session(&mut self, now: Instant) {
        if self.current.is_some() || now < self.next_start_at || self.connection.is_closed() {
            return;
        }
        tracing::debug!(peer = %self.peer, "peer connected");
        self.next_start_at = now + MIN_SESSION_INTERVAL;
        let sender = Sender::new(now, self.generation);
        self.current = Some(Session { sender, receiver: Receiver::new() });
        self.events.push_back(TransportEvent::Connected(self.peer));
        self.assign_new_streams();
    }

    pub fn end_session(&mut self, reason: EndReason) {
        let Some(Session { sender, receiver }) = self.current.take() else { return };
        match reason {
            EndReason::InvalidHeader | EndReason::FrameTooLarge(_) => {
                tracing::warn!(peer = %self.peer, %reason, "peer disconnected");
            }
            _ => tracing::info!(peer = %self.peer, %reason, "peer disconnected"),
        }
        sender.reset_streams(&mut self.connection);
        receiver.stop_streams(&mut self.connection);
        self.generation = self.generation.get_next();
        self.events.push_back(TransportEvent::Disconnected(self.peer));
    }

    pub fn handle_stream_event(&mut self, event: StreamEvent) {
        match (event, &mut self.current) {
            (StreamEvent::Opened { .. }, _) => {
                while let Some(id) = self.connection.streams().accept(Dir::Uni) {
                    self.new_streams.push((id, Vec::new()));
                }
            }
            (StreamEvent::Readable { id }, Some(session)) => session.receiver.mark_readable(id),
            (StreamEvent::Writable { .. } | StreamEvent::Available { .. }, Some(session)) => {
                session.sender.unblock_streams();
            }
            _ => {}
        }
        self.assign_new_streams();
    }

    /// Returns the datagram in `bytes`, unless it is invalid or belongs to an ended session.
    pub fn decode_datagram(&mut self, bytes: Bytes) -> Option<Datagram> {
        let Some((datagram, generation)) = Datagram::decode(bytes) else {
            self.end_session(EndReason::InvalidHeader);
            return None;
        };
        self.adopt_generation(generation).then_some(datagram)
    }

    /// `is_reading` says for each priority whether the driver accepts its frames.
    pub fn deliver_datagram(&mut self, datagram: Datagram, is_reading: [bool; Priority::COUNT]) {
        let Some(session) = &mut self.current else { return };
        match datagram {
            Datagram::Frame(priority, payload) if is_reading[priority as usize] => {
                let sender = self.peer;
                self.events.push_back(TransportEvent::Frame { sender, priority, payload });
            }
            Datagram::Mirror { priority, offset, content } if is_reading[priority as usize] => {
                if let Err(reason) = session.receiver.insert_copy(priority, offset, &content) {
                    self.end_session(reason);
                }
            }
            _ => {}
        }
    }

    pub fn poll_event(&mut self, is_reading: [bool; Priority::COUNT]) -> Option<TransportEvent> {
        for priority in Priority::ALL.into_iter().filter(|&priority| is_reading[priority as usize])
        {
            let Some(session) = self.current.as_mut().filter(|_| self.events.is_empty()) else {
                break;
            };
            match session.receiver.read_frame(&mut self.connection, priority) {
                Ok(Some(payload)) => {
                    return Some(TransportEvent::Frame { sender: self.peer, priority, payload });
                }
                Ok(None) => {}
                Err(reason) => self.end_session(reason),
            }
        }
        self.events.pop_front()
    }

    /// Returns whether `generation` is the current one afterwards.
    fn adopt_generation(&mut self, generation: Generation) -> bool {
        if generation.is_after(self.generation) {
            self.end_session(EndReason::EndedByPeer);
            self.generation = generation;
        }
        generation == self.generation
    }

    fn assign_new_streams(&mut self) {
        let mut new_streams = std::mem::take(&mut self.new_streams);
        new_streams.retain_mut(|(id, header)| !self.assign_stream(*id, header));
        self.new_streams = new_streams;
    }

    /// Returns `false` if the stream has to wait for the rest of `header`, or for its session.
    fn assign_stream(&mut self, id: StreamId, header: &mut Vec<u8>) -> bool {
        while header.len() < HEADER_BYTES {
            match read_chunk(&mut self.connection, id, true, HEADER_BYTES - header.len()) {
                ReadResult::Chunk(chunk) => header.extend(chunk.bytes),
                ReadResult::Blocked => return false,
                ReadResult::Closed => return true,
            }
        }
        match decode_stream_header(header) {
            Some((_, generation)) if !self.adopt_generation(generation) => {}
            Some((priority, _)) => {
                let Some(session) = &mut self.current else { return false };
                if session.receiver.add_stream(priority, id) {
                    return true;
                }
                self.end_session(EndReason::InvalidHeader);
            }
            None => self.end_session(EndReason::InvalidHeader),
        }
        stop_stream(&mut self.connection, id);
        true
    }
}
