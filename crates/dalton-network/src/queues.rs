//! The state shared with the I/O thread: send queues and inbound windows.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use dalton_types::ValidatorIndex;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::error::CloseReason;
use crate::frame::get_accounted_bytes;
use crate::routes::Routes;
use crate::{FrameTooLarge, InboundPermit, Priority};

#[derive(Default)]
struct SendQueue {
    frames: VecDeque<Bytes>,
    byte_count: usize,
}

/// What other threads have asked of the I/O thread.
#[derive(Default)]
pub(crate) struct Requests {
    /// Per priority, one bit for each peer whose connection has new frames or window space.
    pub ready_masks: [u128; 2],
    pub disconnects: Vec<(ValidatorIndex, CloseReason)>,
    pub routes: Option<Routes>,
}

struct Outbox {
    /// `None` while the peer has no session.
    sessions: Vec<Option<[SendQueue; 2]>>,
    requests: Requests,
    is_wake_pending: bool,
}

struct Shared {
    outbox: Mutex<Outbox>,
    queue_shrunk: Condvar,
    request_added: Condvar,
    inbound_bytes: Vec<[AtomicUsize; 2]>,
    /// Per peer and priority, the end of the pause in reading.
    paused_until: Vec<[Mutex<Option<Instant>>; 2]>,
    is_stop_requested: AtomicBool,
    waker: mio::Waker,
}

/// Sends frames from any thread. Only [`Self::wait_for_queue_space`] blocks.
#[derive(Clone)]
pub struct NetworkSender(Arc<Shared>);

impl NetworkSender {
    /// Queues a frame. It is dropped if `peer` has no session, and ends the session if it does not
    /// fit in the send queue.
    pub fn send_frame(
        &self,
        peer: ValidatorIndex,
        priority: Priority,
        payload: Bytes,
    ) -> Result<(), FrameTooLarge> {
        self.queue_frame([peer], priority, &payload)
    }

    /// Acts as [`Self::send_frame`] for every other validator. The queues share `payload`.
    pub fn broadcast_frame(&self, priority: Priority, payload: Bytes) -> Result<(), FrameTooLarge> {
        let peers = (0..self.0.inbound_bytes.len() as u16).map(ValidatorIndex);
        self.queue_frame(peers, priority, &payload)
    }

    /// Ends the current session with `peer`, if any. A new one starts by itself.
    pub fn disconnect_peer(&self, peer: ValidatorIndex) {
        let mut outbox = self.0.outbox.lock();
        self.abort_session(&mut outbox, peer, CloseReason::Requested);
        self.wake_io_thread(outbox);
    }

    /// Returns the size of a send queue, or `None` if `peer` has no session.
    pub fn get_queued_bytes(&self, peer: ValidatorIndex, priority: Priority) -> Option<usize> {
        self.0.outbox.lock().get_queue(peer, priority).map(|queue| queue.byte_count)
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
        let has_space = |outbox: &mut Outbox| {
            outbox.get_queue(peer, priority).map(|queue| queue.byte_count <= max_queued_bytes)
        };
        let mut outbox = self.0.outbox.lock();
        let is_full = |outbox: &mut Outbox| has_space(outbox) == Some(false);
        self.0.queue_shrunk.wait_while_for(&mut outbox, is_full, timeout);
        has_space(&mut outbox) == Some(true)
    }

    fn queue_frame(
        &self,
        peers: impl IntoIterator<Item = ValidatorIndex>,
        priority: Priority,
        payload: &Bytes,
    ) -> Result<(), FrameTooLarge> {
        priority.check_frame_length(payload.len())?;
        let mut outbox = self.0.outbox.lock();
        for peer in peers {
            let Some(queue) = outbox.get_queue(peer, priority) else { continue };
            queue.byte_count += get_accounted_bytes(payload);
            if queue.byte_count > priority.get_send_queue_bytes() {
                self.abort_session(&mut outbox, peer, CloseReason::Overflow(priority));
            } else {
                queue.frames.push_back(payload.clone());
                outbox.requests.ready_masks[priority as usize] |= 1 << peer.0;
            }
        }
        self.wake_io_thread(outbox);
        Ok(())
    }

    /// Removes the queues at once, so that no frame can follow a dropped one in this session.
    fn abort_session(&self, outbox: &mut Outbox, peer: ValidatorIndex, reason: CloseReason) {
        if outbox.sessions.get_mut(peer.to_usize()).and_then(Option::take).is_some() {
            outbox.requests.disconnects.push((peer, reason));
            self.0.queue_shrunk.notify_all();
        }
    }

    /// Makes at most one system call per [`Self::take_requests`].
    fn wake_io_thread(&self, mut outbox: MutexGuard<Outbox>) {
        if !std::mem::replace(&mut outbox.is_wake_pending, true) {
            drop(outbox);
            self.0.waker.wake().expect("writing to an open eventfd succeeds");
            self.0.request_added.notify_one();
        }
    }

    pub(crate) fn new(validator_count: usize, waker: mio::Waker) -> Self {
        let sessions = (0..validator_count).map(|_| None).collect();
        let outbox = Outbox { sessions, requests: Requests::default(), is_wake_pending: false };
        Self(Arc::new(Shared {
            outbox: Mutex::new(outbox),
            queue_shrunk: Condvar::new(),
            request_added: Condvar::new(),
            inbound_bytes: (0..validator_count).map(|_| Default::default()).collect(),
            paused_until: (0..validator_count).map(|_| Default::default()).collect(),
            is_stop_requested: AtomicBool::new(false),
            waker,
        }))
    }

    pub(crate) fn request_routes(&self, routes: Routes) {
        let mut outbox = self.0.outbox.lock();
        outbox.requests.routes = Some(routes);
        self.wake_io_thread(outbox);
    }

    pub(crate) fn request_stop(&self) {
        self.0.is_stop_requested.store(true, Ordering::Release);
        self.wake_io_thread(self.0.outbox.lock());
    }

    pub(crate) fn is_stop_requested(&self) -> bool {
        self.0.is_stop_requested.load(Ordering::Acquire)
    }

    /// Sleeps until `deadline` or the next request. Unlike a poll, no socket ends the sleep.
    pub(crate) fn wait_for_request(&self, deadline: Instant) {
        let is_idle = |outbox: &mut Outbox| !outbox.is_wake_pending;
        self.0.request_added.wait_while_until(&mut self.0.outbox.lock(), is_idle, deadline);
    }

    pub(crate) fn take_requests(&self) -> Requests {
        let mut outbox = self.0.outbox.lock();
        outbox.is_wake_pending = false;
        std::mem::take(&mut outbox.requests)
    }

    pub(crate) fn open_queues(&self, peer: ValidatorIndex) {
        self.0.outbox.lock().sessions[peer.to_usize()] = Some(Default::default());
    }

    pub(crate) fn close_queues(&self, peer: ValidatorIndex) {
        let mut outbox = self.0.outbox.lock();
        outbox.sessions[peer.to_usize()] = None;
        // A request against this session must not end the next one.
        outbox.requests.disconnects.retain(|(requested_peer, _)| *requested_peer != peer);
        self.0.queue_shrunk.notify_all();
    }

    pub(crate) fn pop_frame(&self, peer: ValidatorIndex, priority: Priority) -> Option<Bytes> {
        let mut outbox = self.0.outbox.lock();
        let queue = outbox.get_queue(peer, priority)?;
        let payload = queue.frames.pop_front()?;
        queue.byte_count -= get_accounted_bytes(&payload);
        self.0.queue_shrunk.notify_all();
        Some(payload)
    }

    /// The window outlives sessions, so that a peer cannot reset it by reconnecting.
    pub(crate) fn is_inbound_window_open(&self, peer: ValidatorIndex, priority: Priority) -> bool {
        let byte_count = self.get_inbound_bytes(peer, priority).load(Ordering::Relaxed);
        byte_count < priority.get_inbound_window_bytes()
            && self.lock_pause(peer, priority).is_none()
    }

    pub(crate) fn pause_reads(&self, peer: ValidatorIndex, priority: Priority, duration: Duration) {
        let mut paused_until = self.lock_pause(peer, priority);
        *paused_until = paused_until.max(Some(Instant::now() + duration));
    }

    /// Ends a pause that is over, and returns whether it did.
    pub(crate) fn resume_reads_if_due(&self, peer: ValidatorIndex, priority: Priority) -> bool {
        self.lock_pause(peer, priority).take_if(|until| *until <= Instant::now()).is_some()
    }

    fn lock_pause(
        &self,
        peer: ValidatorIndex,
        priority: Priority,
    ) -> MutexGuard<'_, Option<Instant>> {
        self.0.paused_until[peer.to_usize()][priority as usize].lock()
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
        let window_bytes = priority.get_inbound_window_bytes();
        if before >= window_bytes && before - byte_count < window_bytes {
            let mut outbox = self.0.outbox.lock();
            outbox.requests.ready_masks[priority as usize] |= 1 << peer.0;
            self.wake_io_thread(outbox);
        }
    }

    fn get_inbound_bytes(&self, peer: ValidatorIndex, priority: Priority) -> &AtomicUsize {
        &self.0.inbound_bytes[peer.to_usize()][priority as usize]
    }
}

impl Outbox {
    fn get_queue(&mut self, peer: ValidatorIndex, priority: Priority) -> Option<&mut SendQueue> {
        Some(&mut self.sessions.get_mut(peer.to_usize())?.as_mut()?[priority as usize])
    }
}
