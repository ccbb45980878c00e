//! The state shared with the I/O thread: requests, queue sizes and inbound windows.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use dalton_transport::{FrameLimits, FrameTooLarge, check_frame_length, get_accounted_bytes};
use dalton_types::{MAX_VALIDATOR_COUNT, Priority, ValidatorIndex, ValidatorMask};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::InboundPermit;
use crate::routes::Routes;

/// What another thread asks of the I/O thread.
pub(crate) enum Request {
    Send(ValidatorMask, Priority, Bytes),
    Disconnect(ValidatorMask),
    PauseReads(ValidatorIndex, Priority, Instant),
    PaceDatagrams(Duration),
    CheckWindow(ValidatorIndex, Priority),
    SetRoutes(Routes),
    SetRetirementNotices(crate::RetirementNotices),
    SetProofs(Vec<Bytes>),
    Stop,
}

#[derive(Clone, Copy, Default)]
struct QueueSize {
    requested_bytes: usize,
    /// What the I/O thread has taken, and not yet reported as sent.
    taken_bytes: usize,
}

/// How the I/O thread waits.
#[derive(Clone, Copy)]
enum WaitMode {
    Condvar,
    Poll,
}

struct Outbox {
    connected_peers: ValidatorMask,
    /// The peers whose `queue_sizes` may not be zero.
    backlogged_peers: ValidatorMask,
    queue_sizes: Vec<[QueueSize; Priority::COUNT]>,
    requests: Vec<Request>,
    wait_mode: Option<WaitMode>,
}

struct Shared {
    outbox: Mutex<Outbox>,
    queue_shrunk: Condvar,
    request_added: Condvar,
    inbound_bytes: Vec<[AtomicUsize; Priority::COUNT]>,
    waker: mio::Waker,
}

/// Sends frames from any thread. Only [`Self::wait_for_queue_space`] blocks.
#[derive(Clone)]
pub struct NetworkSender(Arc<Shared>);

impl NetworkSender {
    /// Queues a frame. It is dropped if `peer` has no session. A reliable one ends the session if
    /// it does not fit in the send queue.
    pub fn send_frame(
        &self,
        peer: ValidatorIndex,
        priority: Priority,
        payload: Bytes,
    ) -> Result<(), FrameTooLarge> {
        self.multicast_frame(peer.into(), priority, payload)
    }

    /// Acts as [`Self::send_frame`] for every other validator.
    pub fn broadcast_frame(&self, priority: Priority, payload: Bytes) -> Result<(), FrameTooLarge> {
        self.multicast_frame(ValidatorMask::from_count(MAX_VALIDATOR_COUNT), priority, payload)
    }

    /// Acts as [`Self::send_frame`] for each of `peers`. The queues share `payload`.
    pub fn multicast_frame(
        &self,
        peers: ValidatorMask,
        priority: Priority,
        payload: Bytes,
    ) -> Result<(), FrameTooLarge> {
        self.multicast_frames([(peers, priority, payload)])
    }

    /// Acts as [`Self::multicast_frame`] for each of `frames`. The I/O thread gets them together, so
    /// those for one peer share packets and system calls. An oversized frame affects no other.
    pub fn multicast_frames(
        &self,
        frames: impl IntoIterator<Item = (ValidatorMask, Priority, Bytes)>,
    ) -> Result<(), FrameTooLarge> {
        let (mut outbox, mut result) = (self.0.outbox.lock(), Ok(()));
        for (peers, priority, payload) in frames {
            match check_frame_length(priority, payload.len()) {
                Ok(()) => outbox.queue_frame(peers, priority, payload),
                error => result = error,
            }
        }
        self.wake_io_thread(outbox);
        result
    }

    /// Ends the current session with `peer`, if any. A new one starts by itself.
    pub fn disconnect_peer(&self, peer: ValidatorIndex) {
        let mut outbox = self.0.outbox.lock();
        if outbox.connected_peers.contains(peer) {
            outbox.abort_sessions(peer.into());
        }
        self.wake_io_thread(outbox);
    }

    /// See [`dalton_transport::Transport::pace_datagrams`].
    pub fn pace_datagrams(&self, duration: Duration) {
        self.push_request(Request::PaceDatagrams(duration));
    }

    /// Returns the size of a send queue, or `None` if `peer` has no session.
    pub fn get_queued_bytes(&self, peer: ValidatorIndex, priority: Priority) -> Option<usize> {
        self.0.outbox.lock().get_queued_bytes(peer, priority)
    }

    /// Blocks until a send queue holds at most `max_queued_bytes`. Returns `false` if `timeout`
    /// passes first or `peer` has no session. The event handler must not call this.
    pub fn wait_for_queue_space(
        &self,
        peer: ValidatorIndex,
        priority: Priority,
        max_queued_bytes: usize,
        timeout: Duration,
    ) -> bool {
        let has_space = |outbox: &Outbox| {
            outbox.get_queued_bytes(peer, priority).map(|byte_count| byte_count <= max_queued_bytes)
        };
        let mut outbox = self.0.outbox.lock();
        let is_full = |outbox: &mut Outbox| has_space(outbox) == Some(false);
        self.0.queue_shrunk.wait_while_for(&mut outbox, is_full, timeout);
        has_space(&outbox) == Some(true)
    }

    pub(crate) fn new(waker: mio::Waker) -> Self {
        Self(Arc::new(Shared {
            outbox: Mutex::new(Outbox {
                connected_peers: ValidatorMask::EMPTY,
                backlogged_peers: ValidatorMask::EMPTY,
                queue_sizes: vec![Default::default(); MAX_VALIDATOR_COUNT],
                requests: Vec::new(),
                wait_mode: None,
            }),
            queue_shrunk: Condvar::new(),
            request_added: Condvar::new(),
            inbound_bytes: (0..MAX_VALIDATOR_COUNT).map(|_| Default::default()).collect(),
            waker,
        }))
    }

    pub(crate) fn push_request(&self, request: Request) {
        let mut outbox = self.0.outbox.lock();
        outbox.requests.push(request);
        self.wake_io_thread(outbox);
    }

    /// Makes at most one system call per wait.
    fn wake_io_thread(&self, mut outbox: MutexGuard<Outbox>) {
        let has_requests = !outbox.requests.is_empty();
        let wait_mode = outbox.wait_mode.take_if(|_| has_requests);
        drop(outbox);
        match wait_mode {
            Some(WaitMode::Condvar) => _ = self.0.request_added.notify_one(),
            Some(WaitMode::Poll) => self.0.waker.wake().expect("an open eventfd is writable"),
            None => {}
        }
    }

    /// Sleeps until `deadline` or the next request. Unlike a poll, no socket ends the sleep.
    /// Returns whether there is a request. If not, the next one triggers the waker.
    pub(crate) fn wait_for_request(&self, deadline: Option<Instant>) -> bool {
        let mut outbox = self.0.outbox.lock();
        if let Some(deadline) = deadline {
            outbox.wait_mode = Some(WaitMode::Condvar);
            let is_idle = |outbox: &mut Outbox| outbox.requests.is_empty();
            self.0.request_added.wait_while_until(&mut outbox, is_idle, deadline);
        }
        outbox.wait_mode = outbox.requests.is_empty().then_some(WaitMode::Poll);
        !outbox.requests.is_empty()
    }

    pub(crate) fn take_requests(&self) -> Vec<Request> {
        let mut outbox = self.0.outbox.lock();
        outbox.wait_mode = None;
        for peer in outbox.backlogged_peers.iter_indexes() {
            for size in &mut outbox.queue_sizes[peer.to_usize()] {
                size.taken_bytes += std::mem::take(&mut size.requested_bytes);
            }
        }
        std::mem::take(&mut outbox.requests)
    }

    pub(crate) fn update_queue_sizes(&self, get_bytes: impl Fn(ValidatorIndex, Priority) -> usize) {
        let outbox = &mut *self.0.outbox.lock();
        for peer in std::mem::take(&mut outbox.backlogged_peers).iter_indexes() {
            for priority in Priority::ALL {
                let size = &mut outbox.queue_sizes[peer.to_usize()][priority as usize];
                if size.taken_bytes > 0 {
                    size.taken_bytes = get_bytes(peer, priority);
                }
                if size.taken_bytes + size.requested_bytes > 0 {
                    outbox.backlogged_peers |= peer.into();
                }
            }
        }
        self.0.queue_shrunk.notify_all();
    }

    pub(crate) fn open_queues(&self, peer: ValidatorIndex) {
        self.0.outbox.lock().connected_peers |= peer.into();
    }

    /// Also cancels the requests for this session, which must not act on the next one.
    pub(crate) fn close_queues(&self, peer: ValidatorIndex) {
        let mut outbox = self.0.outbox.lock();
        outbox.connected_peers = outbox.connected_peers - peer.into();
        outbox.queue_sizes[peer.to_usize()] = Default::default();
        for request in &mut outbox.requests {
            if let Request::Send(peers, ..) | Request::Disconnect(peers) = request {
                *peers = *peers - peer.into();
            }
        }
        self.0.queue_shrunk.notify_all();
    }

    /// The window outlives sessions, so that a peer cannot reset it by reconnecting.
    pub(crate) fn is_inbound_window_full(&self, peer: ValidatorIndex, priority: Priority) -> bool {
        let byte_count = self.get_inbound_bytes(peer, priority).load(Ordering::Relaxed);
        byte_count >= FrameLimits::from_priority(priority).inbound_window_bytes
    }

    pub(crate) fn create_permit(
        &self,
        peer: ValidatorIndex,
        priority: Priority,
        payload: &Bytes,
    ) -> InboundPermit {
        let byte_count = get_accounted_bytes(payload);
        self.get_inbound_bytes(peer, priority).fetch_add(byte_count, Ordering::Relaxed);
        InboundPermit { network: self.clone(), peer, priority, byte_count }
    }

    pub(crate) fn release_inbound_bytes(
        &self,
        peer: ValidatorIndex,
        priority: Priority,
        byte_count: usize,
    ) {
        let before =
            self.get_inbound_bytes(peer, priority).fetch_sub(byte_count, Ordering::Relaxed);
        let window_bytes = FrameLimits::from_priority(priority).inbound_window_bytes;
        if before >= window_bytes && before - byte_count < window_bytes {
            self.push_request(Request::CheckWindow(peer, priority));
        }
    }

    fn get_inbound_bytes(&self, peer: ValidatorIndex, priority: Priority) -> &AtomicUsize {
        &self.0.inbound_bytes[peer.to_usize()][priority as usize]
    }
}

impl Outbox {
    fn queue_frame(&mut self, peers: ValidatorMask, priority: Priority, payload: Bytes) {
        let frame_bytes = get_accounted_bytes(&payload);
        let max_bytes = FrameLimits::from_priority(priority).send_queue_bytes;
        let (peers, mut recipients) = (peers & self.connected_peers, ValidatorMask::EMPTY);
        for peer in peers.iter_indexes() {
            let size = &mut self.queue_sizes[peer.to_usize()][priority as usize];
            if size.requested_bytes + size.taken_bytes + frame_bytes <= max_bytes {
                size.requested_bytes += frame_bytes;
                recipients |= peer.into();
            }
        }
        if !recipients.is_empty() {
            self.backlogged_peers |= recipients;
            self.requests.push(Request::Send(recipients, priority, payload));
        }
        if priority.is_reliable() && recipients != peers {
            tracing::info!(peers = ?(peers - recipients), "the {priority:?} send queue is full");
            self.abort_sessions(peers - recipients);
        }
    }

    fn get_queued_bytes(&self, peer: ValidatorIndex, priority: Priority) -> Option<usize> {
        self.connected_peers.contains(peer).then(|| {
            let size = self.queue_sizes[peer.to_usize()][priority as usize];
            size.requested_bytes + size.taken_bytes
        })
    }

    /// Refuses further frames at once, so that none can follow a dropped one in these sessions.
    fn abort_sessions(&mut self, peers: ValidatorMask) {
        self.connected_peers = self.connected_peers - peers;
        self.requests.push(Request::Disconnect(peers));
    }
}
