//! The I/O thread: polling, fair scheduling and timeouts.
//!
//! Timeouts count ticks, and a late tick counts once. A process that was paused or starved
//! therefore reads what arrived meanwhile before it considers any peer silent.

mod handshake;
mod scheduler;
mod session;

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use dalton_types::{ChainId, MAX_VALIDATOR_COUNT, ValidatorIndex};
use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token, Waker};
use slab::Slab;

use self::scheduler::{ArrivalTimer, ReadyQueue};
use self::session::Session;

use crate::connection::{CHUNK_BYTES, Connection};
use crate::error::CloseReason;
use crate::routes::{Route, Routes};
use crate::{LinkEmulator, NetworkConfig, NetworkEvent, NetworkSender, Priority, StartError};

/// The redial interval, and the unit of every timeout.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// How long each of control, bulk and handshake work may run between two polls.
const TIME_SLICES: [Duration; 3] =
    [Duration::from_millis(1), Duration::from_micros(200), Duration::from_micros(200)];
/// With emulation, a busy thread polls its sockets at this interval instead of waking twice per
/// frame. Arrival times stay exact, since they derive from kernel timestamps.
const EMULATION_POLL_INTERVAL: Duration = Duration::from_millis(1);
const HANDSHAKE_QUEUE: usize = 2;
const LISTEN_BACKLOG: i32 = 4096;

const LISTENER_TOKEN: Token = Token(usize::MAX);
const WAKER_TOKEN: Token = Token(usize::MAX - 1);
const TIMER_TOKEN: Token = Token(usize::MAX - 2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// Dialed, and waiting for the TCP handshake.
    Connecting(ValidatorIndex),
    /// Accepted, and waiting for the preamble.
    Accepted,
    /// In the TLS handshake or, if accepted, waiting for the session header.
    Handshaking(ValidatorIndex),
    /// Authenticated, and waiting for the session's other connection.
    Unpaired(ValidatorIndex),
    Active(ValidatorIndex, Priority),
}

impl Stage {
    fn get_peer(self) -> Option<ValidatorIndex> {
        match self {
            Self::Accepted => None,
            Self::Connecting(peer)
            | Self::Handshaking(peer)
            | Self::Unpaired(peer)
            | Self::Active(peer, _) => Some(peer),
        }
    }
}

struct Entry {
    connection: Connection,
    stage: Stage,
    age_tick_count: u32,
    /// The arrival for which the timer already holds this connection's key.
    timer_deadline: Option<Instant>,
}

#[derive(Default)]
struct Peer {
    /// `None` for a vacant index and for the local validator.
    route: Option<Route>,
    /// The keys of this peer's connections that are not in a session.
    attempt_keys: Vec<usize>,
    session: Option<Session>,
    /// Sessions started in this tick.
    new_session_count: u32,
    last_session_ip: Option<IpAddr>,
}

pub(crate) struct EventLoop {
    chain_id: ChainId,
    local_index: ValidatorIndex,
    silence_tick_limit: u32,
    max_handshake_count: usize,
    emulator: Option<LinkEmulator>,
    handle_event: Box<dyn FnMut(NetworkEvent) + Send>,
    sender: NetworkSender,
    poll: Poll,
    listener: TcpListener,
    is_listener_readable: bool,
    /// Whether a connection was served since the thread last slept.
    has_served: bool,
    /// One element per possible validator index.
    peers: Vec<Peer>,
    /// A key is also the poll token. Serving a key that was reused or removed is harmless.
    entries: Slab<Entry>,
    /// Accepted connections that are not in a session, oldest first.
    accepted_keys: VecDeque<usize>,
    /// One queue per priority, then [`HANDSHAKE_QUEUE`].
    ready_queues: [ReadyQueue; 3],
    arrival_timer: ArrivalTimer,
    /// Per peer, and last for unidentified remote ends: when the next warning may be logged.
    next_warning_at: Vec<Instant>,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
}

impl EventLoop {
    pub fn new(
        config: NetworkConfig,
        local_index: ValidatorIndex,
        listener: std::net::TcpListener,
        handle_event: Box<dyn FnMut(NetworkEvent) + Send>,
    ) -> Result<Self, StartError> {
        let poll = Poll::new()?;
        listener.set_nonblocking(true)?;
        // All peers dial at once after a restart. An overflow would cost a SYN retransmission.
        rustix::net::listen(&listener, LISTEN_BACKLOG).map_err(std::io::Error::from)?;
        let mut listener = TcpListener::from_std(listener);
        poll.registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        Ok(Self {
            chain_id: config.context.chain_id,
            local_index,
            max_handshake_count: config.max_handshake_count,
            silence_tick_limit: config.silence_timeout.div_duration_f64(TICK_INTERVAL).ceil()
                as u32,
            emulator: config.emulator,
            handle_event,
            sender: NetworkSender::new(
                MAX_VALIDATOR_COUNT,
                Waker::new(poll.registry(), WAKER_TOKEN)?,
            ),
            arrival_timer: ArrivalTimer::new(poll.registry(), TIMER_TOKEN)?,
            poll,
            listener,
            is_listener_readable: false,
            has_served: false,
            peers: (0..MAX_VALIDATOR_COUNT).map(|_| Peer::default()).collect(),
            entries: Slab::new(),
            accepted_keys: VecDeque::new(),
            ready_queues: Default::default(),
            next_warning_at: vec![Instant::now(); MAX_VALIDATOR_COUNT + 1],
            read_buffer: vec![0; CHUNK_BYTES],
            write_buffer: Vec::with_capacity(CHUNK_BYTES),
        })
    }

    pub fn get_sender(&self) -> NetworkSender {
        self.sender.clone()
    }

    pub fn set_routes(&mut self, routes: Routes) {
        for (index, route) in (0..).map(ValidatorIndex).zip(routes) {
            let current = self.peers[index.to_usize()].route.as_ref();
            let [current_key, key] =
                [current, route.as_ref()].map(|route| route.map(|route| route.public_key));
            if current_key != key {
                self.end_session(index, &CloseReason::Removed);
                self.close_attempts(index, &CloseReason::Removed);
                self.peers[index.to_usize()] = Peer { route, ..Peer::default() };
            } else if current.map(|route| &route.address_text)
                != route.as_ref().map(|route| &route.address_text)
            {
                self.peers[index.to_usize()].route = route;
            }
        }
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(1024);
        let mut next_tick_at = Instant::now();
        while !self.sender.is_stop_requested() {
            self.poll_events(&mut events, next_tick_at);
            for queue_index in 0..self.ready_queues.len() {
                self.serve_queue(queue_index);
            }
            self.accept_connections();
            if Instant::now() >= next_tick_at {
                next_tick_at = Instant::now() + TICK_INTERVAL;
                self.handle_tick();
            }
        }
        self.iter_peer_indexes().for_each(|peer| self.sender.close_queues(peer));
    }

    fn poll_events(&mut self, events: &mut Events, next_tick_at: Instant) {
        let mut timeout = Duration::ZERO;
        if !self.is_listener_readable && self.ready_queues.iter().all(ReadyQueue::is_empty) {
            if self.emulator.is_some() && std::mem::take(&mut self.has_served) {
                self.sender.wait_for_request(Instant::now() + EMULATION_POLL_INTERVAL);
            } else {
                self.arrival_timer.arm_timer();
                timeout = next_tick_at.saturating_duration_since(Instant::now());
            }
        }
        if let Err(error) = self.poll.poll(events, Some(timeout)) {
            assert_eq!(error.kind(), ErrorKind::Interrupted, "epoll_wait failed: {error}");
        }
        for event in events.iter() {
            match event.token() {
                LISTENER_TOKEN => self.is_listener_readable = true,
                WAKER_TOKEN => self.handle_requests(),
                TIMER_TOKEN => {}
                Token(key) => {
                    if let Some(entry) = self.entries.get_mut(key) {
                        entry.connection.socket.record_event(event);
                        self.schedule_connection(key);
                    }
                }
            }
        }
        let now = Instant::now();
        while let Some(key) = self.arrival_timer.pop_due_key(now) {
            self.schedule_connection(key);
        }
    }

    fn handle_requests(&mut self) {
        let requests = self.sender.take_requests();
        for (peer, reason) in requests.disconnects {
            self.end_session(peer, &reason);
        }
        if let Some(routes) = requests.routes {
            self.set_routes(routes);
        }
        for (priority_index, mut mask) in requests.ready_masks.into_iter().enumerate() {
            while mask != 0 {
                if let Some(session) = &self.peers[mask.trailing_zeros() as usize].session {
                    self.ready_queues[priority_index].push_key(session.keys[priority_index]);
                }
                mask &= mask - 1;
            }
        }
    }

    fn schedule_connection(&mut self, key: usize) {
        let queue_index = match self.entries.get(key).map(|entry| entry.stage) {
            Some(Stage::Active(_, priority)) => priority as usize,
            Some(_) => HANDSHAKE_QUEUE,
            None => return,
        };
        self.ready_queues[queue_index].push_key(key);
    }

    /// Schedules the next read of a connection that has just been served.
    fn schedule_receive(&mut self, key: usize, may_decode: bool) {
        let entry = &mut self.entries[key];
        let arrival = entry.connection.get_next_arrival().filter(|_| may_decode);
        if entry.connection.can_read(may_decode) || arrival.is_some_and(|at| at <= Instant::now()) {
            self.schedule_connection(key);
        } else if let Some(arrival) = arrival
            && entry.timer_deadline.replace(arrival) != Some(arrival)
        {
            self.arrival_timer.add_deadline(arrival, key);
        }
    }

    fn serve_queue(&mut self, queue_index: usize) {
        let deadline = Instant::now() + TIME_SLICES[queue_index];
        while let Some(key) = self.ready_queues[queue_index].pop_key() {
            self.has_served = true;
            let result = match self.entries.get(key).map(|entry| entry.stage) {
                Some(Stage::Active(peer, priority)) => self.transfer_frames(key, peer, priority),
                Some(_) => self.advance_handshake(key),
                None => Ok(()),
            };
            if let Err(reason) = result {
                self.close_connection(key, &reason);
            }
            if Instant::now() >= deadline {
                break;
            }
        }
    }

    fn handle_tick(&mut self) {
        // Retries an accept that failed, for example for lack of file descriptors.
        self.is_listener_readable = true;
        self.expire_handshakes();
        for peer in self.iter_peer_indexes() {
            self.peers[peer.to_usize()].new_session_count = 0;
            if let Err(reason) = self.check_session(peer) {
                self.end_session(peer, &reason);
            }
            if self.needs_session(peer) {
                self.dial_peer(peer);
            } else if self.is_dialer_for(peer) {
                self.close_attempts(peer, &CloseReason::Replaced);
            }
        }
    }

    fn close_connection(&mut self, key: usize, reason: &CloseReason) {
        match self.entries[key].stage {
            Stage::Active(peer, _) => self.end_session(peer, reason),
            _ => self.close_attempt(key, reason),
        }
    }

    fn iter_peer_indexes(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        let local_index = self.local_index;
        (0..self.peers.len() as u16).map(ValidatorIndex).filter(move |peer| *peer != local_index)
    }

    /// Of each pair of validators, the one with the lower index dials.
    fn is_dialer_for(&self, peer: ValidatorIndex) -> bool {
        self.local_index < peer
    }
}
