//! The bids that have reached the node, but that its validator may not have decoded yet.
//!
//! The validator reads them when it votes, because a busy client thread could not report them in time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;

/// Distinguishes the waits that start at the same instant.
static SEQUENCE: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Default)]
pub struct BidWaits(Arc<Mutex<BTreeSet<(Instant, u64)>>>);

impl BidWaits {
    pub fn start_wait(&self, started_at: Instant) -> BidWait {
        let key = (started_at, SEQUENCE.fetch_add(1, Relaxed));
        self.0.lock().insert(key);
        BidWait { waits: self.clone(), key }
    }

    pub fn find_first_start(&self) -> Option<Instant> {
        self.0.lock().first().map(|&(started_at, _)| started_at)
    }
}

/// The wait lasts until this is dropped, or until [`Self::end_wait`].
pub struct BidWait {
    waits: BidWaits,
    key: (Instant, u64),
}

impl BidWait {
    pub fn end_wait(&self) {
        self.waits.0.lock().remove(&self.key);
    }
}

impl Drop for BidWait {
    fn drop(&mut self) {
        self.end_wait();
    }
}
