//! A queue that is bounded in bytes, and that wakes its consumer only when there is enough to do.

use std::sync::{Condvar, Mutex, MutexGuard};

const POISON_MESSAGE: &str = "no thread panics while it holds a storage lock";

pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(POISON_MESSAGE)
}

pub struct Queue<T> {
    state: Mutex<State<T>>,
    ready: Condvar,
    drained: Condvar,
    capacity_bytes: usize,
    wake_bytes: usize,
}

struct State<T> {
    items: Vec<T>,
    size_bytes: usize,
    is_ready: bool,
    is_closed: bool,
}

impl<T> Queue<T> {
    /// The consumer wakes for an urgent item, or once `wake_bytes` are queued.
    pub fn new(capacity_bytes: usize, wake_bytes: usize) -> Self {
        let state = State { items: Vec::new(), size_bytes: 0, is_ready: false, is_closed: false };
        Self {
            state: Mutex::new(state),
            ready: Condvar::new(),
            drained: Condvar::new(),
            capacity_bytes,
            wake_bytes: wake_bytes.min(capacity_bytes),
        }
    }

    /// Blocks while the queue is full. Drops `item` and returns false if the queue is closed.
    pub fn push_item(&self, item: T, size_bytes: usize, is_urgent: bool) -> bool {
        let is_full = |state: &mut State<T>| {
            state.is_ready && state.size_bytes >= self.capacity_bytes && !state.is_closed
        };
        let mut state =
            self.drained.wait_while(lock_mutex(&self.state), is_full).expect(POISON_MESSAGE);
        if state.is_closed {
            return false;
        }
        state.items.push(item);
        state.size_bytes += size_bytes + size_of::<T>();
        if !state.is_ready && (is_urgent || state.size_bytes >= self.wake_bytes) {
            state.is_ready = true;
            drop(state);
            self.ready.notify_one();
        }
        true
    }

    /// Waits for items and returns all of them, or `None` once the queue is closed and empty.
    pub fn take_items(&self) -> Option<Vec<T>> {
        let is_idle = |state: &mut State<T>| !state.is_ready && !state.is_closed;
        drop(self.ready.wait_while(lock_mutex(&self.state), is_idle).expect(POISON_MESSAGE));
        Some(self.take_queued_items()).filter(|items| !items.is_empty())
    }

    /// Returns all items without waiting. A queue has one consumer.
    pub fn take_queued_items(&self) -> Vec<T> {
        let mut state = lock_mutex(&self.state);
        if state.size_bytes >= self.capacity_bytes {
            self.drained.notify_all();
        }
        (state.size_bytes, state.is_ready) = (0, false);
        std::mem::take(&mut state.items)
    }

    /// Refuses further items. The consumer still receives the queued ones.
    pub fn close_queue(&self) {
        lock_mutex(&self.state).is_closed = true;
        self.ready.notify_all();
        self.drained.notify_all();
    }
}
