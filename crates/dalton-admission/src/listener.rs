//! Accepting connections within a fixed number of file descriptors.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use crate::accept_queues::{AcceptQueues, AcceptedStream, SEPARATE_QUEUE_COUNT};
use crate::{BidWaits, ClientSocket, Origin, Origins, Slot, Slots, Thread};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The connections beyond the limit that can be told so at one time.
const MAX_REFUSED_COUNT: usize = 32;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// What a listener uses beyond its limit: refused connections, a new one, and its own sockets.
pub const EXTRA_DESCRIPTOR_COUNT: usize = MAX_REFUSED_COUNT + 2 + SEPARATE_QUEUE_COUNT;

pub struct Listener {
    queues: AcceptQueues,
    bid_waits: BidWaits,
    slots: Slots,
    refusal_slots: Slots,
    /// An evicted connection has lost its slot, but keeps its descriptor until its task runs.
    descriptors: Arc<Semaphore>,
}

pub struct ConnectionPermit {
    pub origin: Origin,
    /// The limit is reached, so the connection must only be told that.
    pub is_refused: bool,
    bid_waits: BidWaits,
    slot: Slot,
    descriptor: OwnedSemaphorePermit,
}

impl Listener {
    /// Call it inside a Tokio runtime.
    pub fn new(
        socket: std::net::TcpListener,
        origins: Origins,
        max_connections: usize,
    ) -> io::Result<Self> {
        Ok(Self {
            bid_waits: origins.bid_waits.clone(),
            queues: AcceptQueues::new(socket, origins)?,
            slots: Slots::for_connections(max_connections),
            refusal_slots: Slots::for_connections(MAX_REFUSED_COUNT),
            descriptors: Arc::new(Semaphore::new(max_connections + MAX_REFUSED_COUNT + 1)),
        })
    }

    /// Records each refused connection in [`Origins::bid_waits`].
    pub async fn accept_connection(&mut self) -> (ClientSocket, ConnectionPermit) {
        loop {
            let descriptor = self
                .descriptors
                .clone()
                .acquire_owned()
                .await
                .expect("the semaphore is never closed");
            let Ok(AcceptedStream { stream, origin, arrived_at }) =
                self.queues.accept_stream().await
            else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let times = self.bid_waits.monitor_socket(&stream, arrived_at);
            let Ok(socket) = times.and_then(|times| ClientSocket::new(stream, &origin, times))
            else {
                self.bid_waits.record_refusal();
                continue;
            };
            let slot = self.slots.acquire_slot(&origin);
            let is_refused = slot.is_none();
            if is_refused {
                self.bid_waits.record_refusal();
            }
            if let Some(slot) = slot.or_else(|| self.refusal_slots.acquire_slot(&origin)) {
                let bid_waits = self.bid_waits.clone();
                return (
                    socket,
                    ConnectionPermit { origin, is_refused, bid_waits, slot, descriptor },
                );
            }
        }
    }
}

impl ConnectionPermit {
    /// Runs `connection`, which must own the socket, until it ends or is evicted. The result must
    /// be spawned on `thread`.
    pub fn run_connection(
        self,
        thread: Thread,
        connection: impl Future,
    ) -> impl Future<Output = ()> {
        let connection = self.origin.run_uncounted_task(thread, connection);
        let lifetime = if self.is_refused { REFUSAL_TIMEOUT } else { Duration::MAX };
        async move {
            let result = timeout(lifetime, self.slot.run_until_evicted(connection)).await;
            if matches!(result, Ok(None | Some(None))) {
                // An eviction discards the unread input.
                self.bid_waits.record_refusal();
            }
            drop(self.descriptor);
        }
    }
}
