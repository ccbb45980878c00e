//! The one primitive through which the node's threads hand work to each other.
//!
//! Unlike a channel, it lets the consumer choose among several queues and a deadline, and it never
//! spins: CPU time is scarcer than a few microseconds of latency.
//!
//! A thread that waits for a lock runs no sooner than the lock's holder. So only threads of the
//! consumers' priority may lock the state, and others post their updates. Posting and applying share
//! no lock, and neither waits for the other. The channels of `std` and `crossbeam` do: their receiver
//! spins until a preempted sender has finished.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, fence};
// The mutexes of `parking_lot` share one table of locks with those of every other thread.
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, Thread};
use std::time::Instant;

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

type Update<S> = Box<dyn FnOnce(&mut S) + Send>;

/// A node in the list of posted updates.
struct Post<S> {
    /// Only the holder of the state's lock takes this one.
    update: Mutex<Option<Update<S>>>,
    next: OnceLock<Arc<Post<S>>>,
}

struct Guarded<S> {
    state: S,
    last_applied: Arc<Post<S>>,
}

/// A node in the list of the threads that have called [`Mailbox::wait_for_work`].
struct Consumer {
    thread: Thread,
    /// Set from before a poll until a wake-up or work.
    is_idle: AtomicBool,
    next: OnceLock<Box<Consumer>>,
}

pub struct Mailbox<S> {
    guarded: Mutex<Guarded<S>>,
    /// Only posting threads take this lock.
    last_posted: Mutex<Arc<Post<S>>>,
    consumers: OnceLock<Box<Consumer>>,
    is_closed: AtomicBool,
}

impl<S: Default> Default for Mailbox<S> {
    fn default() -> Self {
        let post = Arc::new(Post { update: Mutex::new(None), next: OnceLock::new() });
        Self {
            guarded: Mutex::new(Guarded { state: S::default(), last_applied: post.clone() }),
            last_posted: Mutex::new(post),
            consumers: OnceLock::new(),
            is_closed: AtomicBool::new(false),
        }
    }
}

/// A panic stops the node, and its other threads must still be able to end.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<S> Guarded<S> {
    /// Every access starts with this, so that all updates keep their order.
    fn apply_posts(&mut self) -> &mut S {
        while let Some(update) = self.take_update() {
            update(&mut self.state);
        }
        &mut self.state
    }

    fn take_update(&mut self) -> Option<Update<S>> {
        self.last_applied = self.last_applied.next.get()?.clone();
        lock_mutex(&self.last_applied.update).take()
    }
}

impl<S> Drop for Guarded<S> {
    /// Dropping the list from its head would recurse.
    fn drop(&mut self) {
        while self.take_update().is_some() {}
    }
}

impl<S> Mailbox<S> {
    /// Applies `update` and wakes one waiting consumer.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut S) -> T) -> T {
        let output = update(lock_mutex(&self.guarded).apply_posts());
        self.wake_consumer();
        output
    }

    pub fn update_and_wake_all(&self, update: impl FnOnce(&mut S)) {
        update(lock_mutex(&self.guarded).apply_posts());
        self.wake_all_consumers();
    }

    /// Applies `update`, and wakes a consumer only if it returns `true`.
    pub fn update_and_wake_if(&self, update: impl FnOnce(&mut S) -> bool) {
        let should_wake = update(lock_mutex(&self.guarded).apply_posts());
        if should_wake {
            self.wake_consumer();
        }
    }

    /// Leaves `update` to the next thread that locks the state, and wakes one waiting consumer.
    pub fn post_update(&self, update: impl FnOnce(&mut S) + Send + 'static) {
        self.post_without_waking(update);
        self.wake_consumer();
    }

    pub fn post_without_waking(&self, update: impl FnOnce(&mut S) + Send + 'static) {
        let update: Update<S> = Box::new(update);
        let post = Arc::new(Post { update: Mutex::new(Some(update)), next: OnceLock::new() });
        let mut last_posted = lock_mutex(&self.last_posted);
        last_posted.next.get_or_init(|| post.clone());
        *last_posted = post;
    }

    /// Applies the posted updates unless the state is locked. A poster can thus free what its update
    /// replaces, while the consumer is busy.
    pub fn try_apply_posts(&self) {
        if let Ok(mut guarded) = self.guarded.try_lock() {
            guarded.apply_posts();
        }
    }

    /// Blocks until `poll` is ready. Returns `None` once the mailbox is closed.
    pub fn wait_for_work<T>(&self, mut poll: impl FnMut(&mut S) -> Poll<T>) -> Option<T> {
        self.wait_with_sample(|| (), |state, ()| poll(state))
    }

    /// Acts as [`Self::wait_for_work`]. `take_sample` runs under the lock, and `poll` sees every update
    /// that was posted before that.
    pub fn wait_with_sample<Sample, T>(
        &self,
        mut take_sample: impl FnMut() -> Sample,
        mut poll: impl FnMut(&mut S, Sample) -> Poll<T>,
    ) -> Option<T> {
        let consumer = self.register_consumer();
        loop {
            consumer.is_idle.store(true, SeqCst);
            // Either the poll sees an update, or the updating thread sees `is_idle`.
            fence(SeqCst);
            if self.is_closed.load(SeqCst) {
                return None;
            }
            let mut guarded = lock_mutex(&self.guarded);
            let sample = take_sample();
            let result = poll(guarded.apply_posts(), sample);
            drop(guarded);
            match result {
                Poll::Ready(work) => {
                    // A wake-up during the poll may have been for further work.
                    if !consumer.is_idle.swap(false, SeqCst) {
                        self.wake_consumer();
                    }
                    return Some(work);
                }
                Poll::Pending(Some(deadline)) => {
                    thread::park_timeout(deadline.saturating_duration_since(Instant::now()))
                }
                Poll::Pending(None) => thread::park(),
            }
        }
    }

    pub fn close_mailbox(&self) {
        self.is_closed.store(true, SeqCst);
        self.wake_all_consumers();
    }

    fn wake_all_consumers(&self) {
        fence(SeqCst);
        self.iter_consumers().for_each(|consumer| consumer.thread.unpark());
    }

    fn wake_consumer(&self) {
        fence(SeqCst);
        if let Some(consumer) = self.iter_consumers().find(|it| it.is_idle.swap(false, SeqCst)) {
            consumer.thread.unpark();
        }
    }

    fn iter_consumers(&self) -> impl Iterator<Item = &Consumer> {
        std::iter::successors(self.consumers.get(), |consumer| consumer.next.get()).map(Box::as_ref)
    }

    fn register_consumer(&self) -> &Consumer {
        let (thread, mut link) = (thread::current(), &self.consumers);
        loop {
            let consumer = link.get_or_init(|| {
                let (is_idle, next) = Default::default();
                Box::new(Consumer { thread: thread.clone(), is_idle, next })
            });
            if consumer.thread.id() == thread.id() {
                return consumer;
            }
            link = &consumer.next;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn a_post_does_not_wait_for_the_lock_and_keeps_its_order() {
        let mailbox = Mailbox::<Vec<u8>>::default();
        mailbox.update_state(|items| {
            items.push(1);
            thread::scope(|scope| drop(scope.spawn(|| mailbox.post_update(|items| items.push(2)))));
        });
        mailbox.update_state(|items| items.push(3));
        assert_eq!(mailbox.update_state(std::mem::take), [1, 2, 3]);
    }

    #[test]
    fn a_consumer_does_not_wait_for_a_preempted_poster() {
        let mailbox = Mailbox::<Option<u8>>::default();
        mailbox.post_update(|item| *item = Some(1));
        let _preempted = lock_mutex(&mailbox.last_posted);
        assert_eq!(mailbox.wait_for_work(|item| item.take().into()), Some(1));
    }

    #[test]
    fn a_poll_sees_what_was_posted_before_its_sample() {
        let mailbox = Mailbox::<u8>::default();
        let take_sample = || mailbox.post_update(|value| *value = 1);
        assert_eq!(mailbox.wait_with_sample(take_sample, |value, ()| Poll::Ready(*value)), Some(1));
    }

    /// A lost wake-up leaves an item in the queue, and every thread at the barrier.
    #[test]
    fn each_item_wakes_a_consumer_of_its_own() {
        const CONSUMER_COUNT: usize = 3;
        let (mailbox, barrier) =
            (Mailbox::<VecDeque<()>>::default(), Barrier::new(CONSUMER_COUNT + 1));
        thread::scope(|scope| {
            for _ in 0..CONSUMER_COUNT {
                scope.spawn(|| {
                    while mailbox.wait_for_work(|items| items.pop_front().into()).is_some() {
                        barrier.wait();
                    }
                });
            }
            for _ in 0..2000 {
                (0..CONSUMER_COUNT).for_each(|_| mailbox.post_update(|items| items.push_back(())));
                barrier.wait();
            }
            mailbox.close_mailbox();
        });
    }

    #[test]
    fn dropping_many_unapplied_posts_does_not_overflow_the_stack() {
        let (mailbox, captured) = (Mailbox::<()>::default(), Arc::new(()));
        for captured in std::iter::repeat_n(captured.clone(), 200_000) {
            mailbox.post_without_waking(move |()| drop(captured));
        }
        drop(mailbox);
        assert_eq!(Arc::strong_count(&captured), 1);
    }
}
