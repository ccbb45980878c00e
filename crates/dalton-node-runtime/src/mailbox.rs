//! The one primitive through which the node's threads hand work to each other.
//!
//! Unlike a channel, it lets the consumer choose among several queues and a deadline, and it never
//! spins: CPU time is scarcer than a few microseconds of latency.

use std::time::Instant;

use parking_lot::{Condvar, Mutex};

pub enum Poll<T> {
    Ready(T),
    /// Poll again after the next update, or at the deadline if there is one.
    Pending(Option<Instant>),
}

impl<T> From<Option<T>> for Poll<T> {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Pending(None), Self::Ready)
    }
}

#[derive(Default)]
pub struct Mailbox<S> {
    guarded: Mutex<Guarded<S>>,
    updated: Condvar,
}

#[derive(Default)]
struct Guarded<S> {
    state: S,
    is_closed: bool,
}

impl<S> Mailbox<S> {
    pub fn read_state<T>(&self, read: impl FnOnce(&S) -> T) -> T {
        read(&self.guarded.lock().state)
    }

    /// Applies `update` and wakes one waiting consumer.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut S) -> T) -> T {
        let output = update(&mut self.guarded.lock().state);
        self.updated.notify_one();
        output
    }

    pub fn update_and_wake_all(&self, update: impl FnOnce(&mut S)) {
        update(&mut self.guarded.lock().state);
        self.updated.notify_all();
    }

    /// Applies `update`, and wakes a consumer only if it returns `true`.
    pub fn update_and_wake_if(&self, update: impl FnOnce(&mut S) -> bool) {
        let should_wake = update(&mut self.guarded.lock().state);
        if should_wake {
            self.updated.notify_one();
        }
    }

    /// Blocks until `poll` is ready. Returns `None` once the mailbox is closed.
    pub fn wait_for_work<T>(&self, mut poll: impl FnMut(&mut S) -> Poll<T>) -> Option<T> {
        let mut guarded = self.guarded.lock();
        while !guarded.is_closed {
            match poll(&mut guarded.state) {
                Poll::Ready(work) => return Some(work),
                Poll::Pending(Some(deadline)) => {
                    _ = self.updated.wait_until(&mut guarded, deadline)
                }
                Poll::Pending(None) => self.updated.wait(&mut guarded),
            }
        }
        None
    }

    pub fn close_mailbox(&self) {
        self.guarded.lock().is_closed = true;
        self.updated.notify_all();
    }
}
