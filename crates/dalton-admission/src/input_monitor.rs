//! The age of the input that waits in sockets and accept queues, any of which may be a bid.
//!
//! The threads that read the sockets cannot measure it, because it grows when they are busy or get
//! no CPU time. So another thread samples which sockets are readable. Input has arrived no earlier
//! than the last time at which a sample or a read found its socket empty.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};

use crate::atomic_instant::AtomicInstant;

pub const INPUT_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
/// A query that finds an older sample takes a new one, as after a pause of the process.
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(20);

/// The input of one socket.
pub(crate) struct InputTimes {
    empty_at: AtomicInstant,
    /// The arrival of the last read's bytes, until the next read shows that they are consumed.
    pub undecoded_since: AtomicInstant,
}

impl InputTimes {
    /// Returns a lower bound of the arrival of the unread input.
    pub fn get_arrival_time(&self) -> Instant {
        self.empty_at.load_instant().expect("`empty_at` is never cleared")
    }

    pub fn record_empty_socket(&self, empty_at: Instant) {
        self.empty_at.store_maximum(empty_at);
    }
}

struct Entry {
    times: Arc<InputTimes>,
    is_readable: bool,
}

#[derive(Default)]
struct Sockets {
    by_id: HashMap<u64, Entry>,
    next_id: u64,
}

pub struct InputMonitor {
    /// Level-triggered. No thread blocks on it, so it causes no wake-up.
    epoll: OwnedFd,
    sockets: Mutex<Sockets>,
    /// The last sample covers all input that arrived before this.
    sampled_at: AtomicInstant,
    first_arrived_at: AtomicInstant,
}

impl InputMonitor {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            sockets: Mutex::default(),
            sampled_at: Instant::now().into(),
            first_arrived_at: AtomicInstant::default(),
        })
    }

    /// Monitors `socket` until the result is dropped. None of its input arrived before `empty_at`.
    pub(crate) fn add_socket(
        &self,
        socket: impl AsFd,
        empty_at: Instant,
    ) -> io::Result<Arc<InputTimes>> {
        let times =
            Arc::new(InputTimes { empty_at: empty_at.into(), undecoded_since: Default::default() });
        let sockets = &mut *self.sockets.lock();
        sockets.next_id += 1;
        let data = epoll::EventData::new_u64(sockets.next_id);
        epoll::add(&self.epoll, socket, data, epoll::EventFlags::IN)?;
        sockets.by_id.insert(sockets.next_id, Entry { times: times.clone(), is_readable: false });
        Ok(times)
    }

    /// Call it every [`INPUT_SAMPLE_INTERVAL`].
    pub fn sample_sockets(&self) {
        self.sample_locked_sockets(&mut self.sockets.lock());
    }

    fn sample_locked_sockets(&self, Sockets { by_id, .. }: &mut Sockets) {
        let sampled_at = Instant::now();
        let mut events = Vec::with_capacity(by_id.len() + 1);
        // After an error the last sample ages, which counts as waiting input.
        if epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&Timespec::default()))
            .is_err()
        {
            return;
        }
        for event in events {
            by_id.entry(event.data.u64()).and_modify(|entry| entry.is_readable = true);
        }
        by_id.retain(|_, entry| Arc::strong_count(&entry.times) > 1);
        let arrivals = by_id.values_mut().flat_map(|Entry { times, is_readable }| {
            let unread_since = std::mem::take(is_readable).then(|| times.get_arrival_time());
            if unread_since.is_none() {
                times.record_empty_socket(sampled_at);
            }
            [unread_since, times.undecoded_since.load_instant()]
        });
        self.first_arrived_at.store_instant(arrivals.flatten().min());
        self.sampled_at.store_instant(Some(sampled_at));
    }

    /// Returns a lower bound of the arrival of all input that is not decoded. It never blocks.
    pub(crate) fn find_first_arrival(&self) -> Option<Instant> {
        if self.sampled_at.load_instant().is_none_or(|at| at.elapsed() > MAX_SAMPLE_AGE)
            && let Some(mut sockets) = self.sockets.try_lock()
        {
            self.sample_locked_sockets(&mut sockets);
        }
        [&self.sampled_at, &self.first_arrived_at].iter().filter_map(|it| it.load_instant()).min()
    }
}
