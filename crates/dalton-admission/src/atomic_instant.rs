//! An optional instant that threads share without a lock.

use std::sync::LazyLock;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
const NONE: i64 = i64::MAX;

/// Holds the nanoseconds from [`EPOCH`]. `None` is later than every instant.
pub struct AtomicInstant(AtomicI64);

impl Default for AtomicInstant {
    fn default() -> Self {
        Self(NONE.into())
    }
}

impl From<Instant> for AtomicInstant {
    fn from(instant: Instant) -> Self {
        Self(encode_instant(instant).into())
    }
}

impl AtomicInstant {
    pub fn load_instant(&self) -> Option<Instant> {
        decode_instant(self.0.load(SeqCst))
    }

    pub fn take_instant(&self) -> Option<Instant> {
        decode_instant(self.0.swap(NONE, SeqCst))
    }

    pub fn store_instant(&self, instant: Option<Instant>) {
        self.0.store(instant.map_or(NONE, encode_instant), SeqCst);
    }

    pub fn store_minimum(&self, instant: Instant) {
        self.0.fetch_min(encode_instant(instant), SeqCst);
    }

    pub fn store_maximum(&self, instant: Instant) {
        self.0.fetch_max(encode_instant(instant), SeqCst);
    }
}

fn encode_instant(instant: Instant) -> i64 {
    instant.saturating_duration_since(*EPOCH).as_nanos() as i64
        - EPOCH.saturating_duration_since(instant).as_nanos() as i64
}

fn decode_instant(offset_ns: i64) -> Option<Instant> {
    let distance = Duration::from_nanos(offset_ns.unsigned_abs());
    (offset_ns != NONE).then(|| if offset_ns < 0 { *EPOCH - distance } else { *EPOCH + distance })
}
