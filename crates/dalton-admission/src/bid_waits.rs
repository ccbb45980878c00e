//! The bids that have reached the node, but that its validator may not have decoded yet. Input counts
//! as a bid until it is known to be none.
//!
//! The validator reads them when it votes, because a busy client thread could not report them in time.
//! It takes no lock for that, which a thread of low priority might hold.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;

use crate::InputMonitor;
use crate::atomic_instant::AtomicInstant;
use crate::input_monitor::InputTimes;

/// Distinguishes the waits that start at the same instant.
static SEQUENCE: AtomicU64 = AtomicU64::new(0);

type WaitKey = (Instant, u64);

#[derive(Default)]
struct State {
    keys: Mutex<BTreeSet<WaitKey>>,
    first_started_at: AtomicInstant,
    first_refused_at: AtomicInstant,
    monitor: Option<Arc<InputMonitor>>,
}

/// The default ignores the input in sockets, as a node that casts no votes does.
#[derive(Clone, Default)]
pub struct BidWaits(Arc<State>);

impl BidWaits {
    pub(crate) fn with_monitor(monitor: Arc<InputMonitor>) -> Self {
        Self(Arc::new(State { monitor: Some(monitor), ..State::default() }))
    }

    /// Counts the input of `socket` until the result is dropped. None of it arrived before `empty_at`.
    pub(crate) fn monitor_socket(
        &self,
        socket: impl AsFd,
        empty_at: Instant,
    ) -> io::Result<Option<Arc<InputTimes>>> {
        self.0.monitor.as_ref().map(|monitor| monitor.add_socket(socket, empty_at)).transpose()
    }

    pub fn start_wait(&self, started_at: Instant) -> BidWait {
        let wait = BidWait { waits: self.clone(), key: Mutex::default() };
        wait.resume_wait(started_at);
        wait
    }

    pub fn find_first_start(&self) -> Option<Instant> {
        // In the order in which input passes from one to the other.
        let first_arrival = self.0.monitor.as_deref().and_then(InputMonitor::find_first_arrival);
        first_arrival.into_iter().chain(self.0.first_started_at.load_instant()).min()
    }

    /// Records the refusal of a connection or request that may have carried a bid.
    /// Until now it has counted as waiting.
    pub fn record_refusal(&self) {
        self.0.first_refused_at.store_minimum(Instant::now());
    }

    /// Returns the time of the first refusal since the last call.
    pub fn take_first_refusal(&self) -> Option<Instant> {
        self.0.first_refused_at.take_instant()
    }

    fn update_keys(&self, update: impl FnOnce(&mut BTreeSet<WaitKey>) -> bool) {
        let mut keys = self.0.keys.lock();
        update(&mut keys);
        self.0.first_started_at.store_instant(keys.first().map(|&(started_at, _)| started_at));
    }
}

/// The wait lasts until this is dropped, or until [`Self::end_wait`].
pub struct BidWait {
    waits: BidWaits,
    key: Mutex<Option<WaitKey>>,
}

impl BidWait {
    pub fn end_wait(&self) {
        if let Some(key) = self.key.lock().take() {
            self.waits.update_keys(|keys| keys.remove(&key));
        }
    }

    /// Starts the wait again if it has ended.
    pub fn resume_wait(&self, started_at: Instant) {
        self.key.lock().get_or_insert_with(|| {
            let key = (started_at, SEQUENCE.fetch_add(1, Relaxed));
            self.waits.update_keys(|keys| keys.insert(key));
            key
        });
    }
}

impl Drop for BidWait {
    fn drop(&mut self) {
        self.end_wait();
    }
}
