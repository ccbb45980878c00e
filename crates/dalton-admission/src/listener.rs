//! Accepting connections within a fixed number of file descriptors.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use socket2::SockRef;
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use crate::{ClientSocket, Origin, Origins, Slot, Slots, Thread};

const LISTEN_BACKLOG: i32 = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The connections beyond the limit that can be told so at one time.
const MAX_REFUSED_COUNT: usize = 32;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
/// What a listener uses beyond its limit: refused connections, a new one, and its own socket.
pub const EXTRA_DESCRIPTOR_COUNT: usize = MAX_REFUSED_COUNT + 2;

pub struct Listener {
    socket: TcpListener,
    origins: Origins,
    slots: Slots,
    refusal_slots: Slots,
    /// An evicted connection has lost its slot, but keeps its descriptor until its task runs.
    descriptors: Arc<Semaphore>,
}

pub struct ConnectionPermit {
    pub origin: Origin,
    /// The limit is reached, so the connection must only be told that.
    pub is_refused: bool,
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
        SockRef::from(&socket).listen(LISTEN_BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            socket: TcpListener::from_std(socket)?,
            origins,
            slots: Slots::for_connections(max_connections),
            refusal_slots: Slots::for_connections(MAX_REFUSED_COUNT),
            descriptors: Arc::new(Semaphore::new(max_connections + MAX_REFUSED_COUNT + 1)),
        })
    }

    pub async fn accept_connection(&self) -> (ClientSocket, ConnectionPermit) {
        loop {
            let descriptor = self
                .descriptors
                .clone()
                .acquire_owned()
                .await
                .expect("the semaphore is never closed");
            let Ok((stream, address)) = self.socket.accept().await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let origin = self.origins.create_origin(address.ip(), Instant::now());
            let Ok(socket) = ClientSocket::new(stream, &origin) else { continue };
            let slot = self.slots.acquire_slot(&origin);
            let is_refused = slot.is_none();
            if let Some(slot) = slot.or_else(|| self.refusal_slots.acquire_slot(&origin)) {
                return (socket, ConnectionPermit { origin, is_refused, slot, descriptor });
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
            let _ = timeout(lifetime, self.slot.run_until_evicted(connection)).await;
            drop(self.descriptor);
        }
    }
}
