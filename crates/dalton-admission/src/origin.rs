//! The connection and source address that work is attributed to, and their penalties.
//!
//! Invalid input adds a penalty to its address's debt, which elapses in real time. Beyond a free
//! amount, the debt pauses each connection that adds to it. So a client cannot shed its debt by
//! reconnecting, and a correct connection from the same address is never paused.

use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::atomic_instant::AtomicInstant;
use crate::memory::MemoryBudget;
use crate::{BidWaits, InputMonitor, Thread};

const FREE_DEBT: Duration = Duration::from_secs(2);
const MAX_DEBT: Duration = Duration::from_secs(6);
/// The consecutive valid signatures after which a connection is trusted despite its address's debt.
const TRUSTED_SIGNATURE_COUNT: usize = 512;
/// Twice the interval of the heartbeats in a stream without data.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_SWEEP_ADDRESS_COUNT: usize = 1024;

/// Orders connections and their activity.
static SEQUENCE: AtomicU64 = AtomicU64::new(0);

/// Each is about 20 times the processor time that the input wastes.
#[derive(Clone, Copy, Debug)]
pub enum Penalty {
    MalformedRequest {
        size_bytes: usize,
    },
    /// An invalid signature, or a valid one from an unknown sender.
    WastedVerification,
    /// An invalid signature that failed a batch verification.
    FailedBatch,
}

impl Penalty {
    fn get_duration(self) -> Duration {
        match self {
            Self::MalformedRequest { size_bytes } => {
                Duration::from_micros(100 + size_bytes as u64 / 10)
            }
            Self::WastedVerification => Duration::from_millis(1),
            Self::FailedBatch => Duration::from_millis(500),
        }
    }
}

/// What the connections of one address queue for, so that addresses alternate.
#[derive(Clone, Copy, Debug)]
pub enum Resource {
    ClientThread,
    HttpThread,
    HttpWorker,
    SmallBodyParser,
    LargeBodyParser,
    SmallResponseEncoder,
    /// The announced bytes of HTTP bodies that are being read.
    AnnouncedBodyBytes,
    /// The body bytes of HTTP submissions that are read and wait to be parsed.
    QueuedSubmissionBytes,
    /// The body bytes of HTTP submissions that are parsed and not yet answered.
    SmallSubmissionBytes,
    LargeSubmissionBytes,
    /// Replaces the previous three for a body with a bid or withdrawal.
    BidSubmissionBytes,
    /// HTTP request and response bodies that are too large to be exempt.
    LargeBodyBytes,
    QueryRead,
    QueryStart,
    /// A read in the queue of the ledger's thread, or an archive's request to the validators.
    StateRead,
    BlockLoad,
    /// A block that the HTTP adapter has requested and not yet encoded.
    HttpBlock,
    /// An entry in the queue of one of a validator's disk threads.
    CertificateDisk,
    QueryDisk,
    SearchDisk,
    ArchiveDisk,
    AccountDisk,
    /// One of an archive's lookup slots, held or awaited.
    ArchiveLookup,
    /// An entry in the queue of an archive's statements.
    ArchiveReadAhead,
    ArchiveStore,
}

/// The concurrent turns of one address at [`Resource::HttpBlock`].
pub const HTTP_BLOCKS_PER_ADDRESS: usize = 8;
/// Those at [`Resource::LargeBodyBytes`].
pub const LARGE_BODY_BYTES_PER_ADDRESS: usize = 128 << 20;
/// The concurrent turns of one address. Every other resource has one.
const TURN_COUNTS: [(Resource, usize); 9] = [
    (Resource::LargeBodyBytes, LARGE_BODY_BYTES_PER_ADDRESS),
    (Resource::AnnouncedBodyBytes, 32 << 20),
    (Resource::QueuedSubmissionBytes, 64 << 20),
    (Resource::SmallSubmissionBytes, 8 << 20),
    (Resource::LargeSubmissionBytes, 16 << 20),
    (Resource::BidSubmissionBytes, 32 << 20),
    (Resource::StateRead, 16),
    (Resource::HttpBlock, HTTP_BLOCKS_PER_ADDRESS),
    // Three quarters of the slots.
    (Resource::ArchiveLookup, 12),
];

struct Source {
    address: IpAddr,
    debt_ends_at: Mutex<Instant>,
    turns: [Arc<Semaphore>; Resource::ArchiveStore as usize + 1],
    /// Each guards the time that the address has used since it last skipped a round.
    thread_turns: [tokio::sync::Mutex<Duration>; Thread::HttpWorker as usize + 1],
    memory_budget: Arc<Mutex<MemoryBudget>>,
}

#[derive(Default)]
struct Sources {
    by_address: HashMap<IpAddr, Arc<Source>>,
    count_after_sweep: usize,
}

/// The addresses that have a connection or a debt, on any of a node's ports.
#[derive(Clone, Default)]
pub struct Origins {
    pub bid_waits: BidWaits,
    sources: Arc<Mutex<Sources>>,
    memory_budget: Arc<Mutex<MemoryBudget>>,
}

impl Origins {
    /// For a validator, whose `bid_waits` must cover the input in its sockets.
    pub fn with_monitor(monitor: Arc<InputMonitor>) -> Self {
        Self { bid_waits: BidWaits::with_monitor(monitor), ..Self::default() }
    }

    /// Returns the origin of a new connection. An IPv6 /64 prefix counts as one address.
    pub fn create_origin(&self, address: IpAddr, now: Instant) -> Origin {
        let address = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let mut sources = self.sources.lock();
        if sources.by_address.len() >= MIN_SWEEP_ADDRESS_COUNT + 2 * sources.count_after_sweep {
            sources.by_address.retain(|_, source| {
                Arc::strong_count(source) > 1 || *source.debt_ends_at.lock() > now
            });
            sources.count_after_sweep = sources.by_address.len();
        }
        let create_turns = |index| {
            let entry = TURN_COUNTS.iter().find(|&&(resource, _)| resource as usize == index);
            Arc::new(Semaphore::new(entry.map_or(1, |&(_, turn_count)| turn_count)))
        };
        let create_source = || {
            Arc::new(Source {
                address,
                debt_ends_at: now.into(),
                turns: std::array::from_fn(create_turns),
                thread_turns: Default::default(),
                memory_budget: self.memory_budget.clone(),
            })
        };
        let connection_id = SEQUENCE.fetch_add(1, Relaxed);
        Origin(Arc::new(Connection {
            source: sources.by_address.entry(address).or_insert_with(create_source).clone(),
            id: connection_id,
            paused_until: now.into(),
            valid_signature_count: 0.into(),
            request_count: 0.into(),
            last_activity: connection_id.into(),
            input_arrived_at: AtomicInstant::default(),
            stream_replied_at: AtomicInstant::default(),
            eviction: CancellationToken::new(),
        }))
    }
}

struct Connection {
    source: Arc<Source>,
    id: u64,
    paused_until: Mutex<Instant>,
    valid_signature_count: AtomicUsize,
    request_count: AtomicUsize,
    last_activity: AtomicU64,
    input_arrived_at: AtomicInstant,
    stream_replied_at: AtomicInstant,
    eviction: CancellationToken,
}

/// One TCP connection of a client. Clones share its state.
#[derive(Clone)]
pub struct Origin(Arc<Connection>);

/// While one exists, its connection is not idle.
pub struct RequestGuard(Origin);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.0.request_count.fetch_sub(1, Relaxed);
        self.0.record_activity();
    }
}

impl Origin {
    pub fn get_connection_id(&self) -> u64 {
        self.0.id
    }

    pub fn get_address(&self) -> IpAddr {
        self.0.source.address
    }

    /// Returns a lower bound of when the bytes of the connection's last read reached its socket, or
    /// the current time if no [`InputMonitor`] covers it.
    pub fn get_arrival_time(&self) -> Instant {
        self.0.input_arrived_at.load_instant().unwrap_or_else(Instant::now)
    }

    pub(crate) fn set_arrival_time(&self, arrived_at: Instant) {
        self.0.input_arrived_at.store_instant(Some(arrived_at));
    }

    /// Returns whether the memory budget has evicted the connection.
    pub fn is_evicted(&self) -> bool {
        self.0.eviction.is_cancelled()
    }

    pub(crate) fn get_eviction_token(&self) -> &CancellationToken {
        &self.0.eviction
    }

    pub(crate) fn lock_memory_budget(&self) -> MutexGuard<'_, MemoryBudget> {
        self.0.source.memory_budget.lock()
    }

    pub(crate) fn get_thread_turn(&self, thread: Thread) -> &tokio::sync::Mutex<Duration> {
        &self.0.source.thread_turns[thread as usize]
    }

    pub fn add_penalty(&self, penalty: Penalty, now: Instant) {
        let mut debt_ends_at = self.0.source.debt_ends_at.lock();
        let debt =
            MAX_DEBT.min(debt_ends_at.saturating_duration_since(now) + penalty.get_duration());
        *debt_ends_at = now + debt;
        *self.0.paused_until.lock() = (now + debt).checked_sub(FREE_DEBT).unwrap_or(now);
        self.0.valid_signature_count.store(0, Relaxed);
    }

    fn get_debt(&self, now: Instant) -> Duration {
        self.0.source.debt_ends_at.lock().saturating_duration_since(now)
    }

    pub fn is_paused(&self, now: Instant) -> bool {
        *self.0.paused_until.lock() > now
    }

    pub async fn wait_until_resumed(&self) {
        let pause = self.0.paused_until.lock().saturating_duration_since(Instant::now());
        sleep_unless_zero(pause).await;
    }

    /// Waits until the address's debt would pause no connection. It precedes work that is too
    /// expensive to grant once to every new connection.
    pub async fn wait_for_address_debt(&self) {
        sleep_unless_zero(self.get_debt(Instant::now()).saturating_sub(FREE_DEBT)).await;
    }

    pub fn record_valid_signature(&self) {
        self.0.valid_signature_count.fetch_add(1, Relaxed);
    }

    /// Returns whether its signatures may be verified in one batch with those of other connections.
    pub fn is_trusted(&self, now: Instant) -> bool {
        self.0.valid_signature_count.load(Relaxed) >= TRUSTED_SIGNATURE_COUNT
            || self.get_debt(now).is_zero()
    }

    /// Waits for the address's other connections, in order of arrival.
    pub async fn acquire_turn(&self, resource: Resource) -> OwnedSemaphorePermit {
        self.acquire_turns(resource, 1).await
    }

    /// `turn_count` must not exceed the address's concurrent turns at `resource`.
    pub async fn acquire_turns(&self, resource: Resource, turn_count: u32) -> OwnedSemaphorePermit {
        let turns = self.0.source.turns[resource as usize].clone();
        turns.acquire_many_owned(turn_count).await.expect("the semaphore is never closed")
    }

    /// Returns `None` if fewer than `turn_count` turns are free.
    pub fn try_acquire_turns(
        &self,
        resource: Resource,
        turn_count: u32,
    ) -> Option<OwnedSemaphorePermit> {
        self.0.source.turns[resource as usize].clone().try_acquire_many_owned(turn_count).ok()
    }

    /// Lets the current thread's other tasks run. Of those that yield in this way, one per address
    /// continues in each round of the scheduler.
    pub async fn yield_thread(&self, thread: Resource) {
        let _turn = self.acquire_turn(thread).await;
        tokio::task::yield_now().await;
    }

    pub fn start_request(&self) -> RequestGuard {
        self.0.request_count.fetch_add(1, Relaxed);
        RequestGuard(self.clone())
    }

    pub fn record_activity(&self) {
        self.0.last_activity.store(SEQUENCE.fetch_add(1, Relaxed), Relaxed);
    }

    /// Protects the connection's stream from the new streams of its own address, for a while.
    pub fn record_stream_reply(&self, now: Instant) {
        self.0.stream_replied_at.store_instant(Some(now));
    }

    pub(crate) fn is_stream_active(&self) -> bool {
        self.0.stream_replied_at.load_instant().is_some_and(|at| at.elapsed() < STREAM_IDLE_TIMEOUT)
    }

    pub(crate) fn has_request(&self) -> bool {
        self.0.request_count.load(Relaxed) > 0
    }

    pub(crate) fn get_last_activity(&self) -> u64 {
        self.0.last_activity.load(Relaxed)
    }
}

/// Even a sleep of zero waits for the timer's next millisecond.
async fn sleep_unless_zero(duration: Duration) {
    if !duration.is_zero() {
        sleep(duration).await;
    }
}
