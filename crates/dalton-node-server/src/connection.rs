//! One client connection: its output buffer and the tasks that work for it.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use dalton_admission::{
    DECODED_SIZE_FACTOR, MemoryReservation, Origin, Reservation, Resource, Slots, Thread,
};
use dalton_client_protocol::{
    Clearance, Login, MAX_PENDING_QUERIES, QueryError, Reply, RequestId, Response, append_frame,
    encode_frame,
};
use dalton_types::{
    CertifiedHeader, CommittedBlock, Height, Refusal, TransactionId, get_encoded_size,
};
use foldhash::HashMap;
use futures_util::FutureExt;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::{Mutex, MutexGuard, Notify, OwnedSemaphorePermit};
use tokio::task::JoinSet;
use tokio::time::Instant;

/// While a connection has more unsent bytes, its requests are not read and its blocks not loaded.
const PAUSE_OUTPUT_BYTES: usize = 1 << 20;
/// A block stream pauses earlier, so that a stalled reader costs the encoding of one block.
const PAUSE_STREAM_BYTES: usize = 16 << 10;
/// A connection closes when it accepts no byte for this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

pub type ConnectionId = u64;

pub struct Connection {
    pub id: ConnectionId,
    pub awaited_count: Cell<usize>,
    /// For a stream of the HTTP adapter, that of its HTTP connection.
    pub origin: Origin,
    pub has_stream: Cell<bool>,
    pub login: Cell<Option<Login>>,
    /// That of `login`, valid while the last committed height is this one.
    pub clearance: Cell<Option<(Height, Clearance)>>,
    /// Present while a query searches for them.
    pub expired_submissions: RefCell<Option<Vec<ExpiredSubmission>>>,
    queued_output: RefCell<Vec<u8>>,
    /// The queued bytes plus those of the write in progress.
    unsent_bytes: Cell<usize>,
    /// That of `queued_output`.
    output_memory: RefCell<MemoryReservation>,
    /// The height of the last [`Response::Header`].
    header_height: Cell<Height>,
    /// No further output is queued.
    is_closed: Cell<bool>,
    output_queued: Notify,
    output_sent: Notify,
    aborted: Notify,
    query_turn: Mutex<()>,
    state_turn: Mutex<()>,
    load_turn: Mutex<()>,
    queries: RefCell<JoinSet<()>>,
}

/// A submission past its expiry, for which a validator searches its stored blocks.
pub struct ExpiredSubmission {
    pub request_id: RequestId,
    pub transaction_id: TransactionId,
    /// Sent only if no block holds the transaction.
    pub refusal: Refusal,
    /// The end of the wait for a block that reaches the expiry. `None` if the ledger has reached it.
    pub block_deadline: Option<Instant>,
    pub _reservation: Reservation,
}

impl ExpiredSubmission {
    pub fn get_expiry_ms(&self) -> u64 {
        self.transaction_id.get_expiry_ms().0
    }
}

/// A block and its [`Response::Header`] frame, encoded once for all connections.
pub struct ProofSource<'a> {
    block: &'a CommittedBlock,
    header_frame: Vec<u8>,
}

impl<'a> ProofSource<'a> {
    pub fn new(block: &'a CommittedBlock) -> Self {
        let header = certify_header(block);
        Self { block, header_frame: encode_frame(&Response::Header(header.into())) }
    }
}

pub fn certify_header(block: &CommittedBlock) -> CertifiedHeader {
    CertifiedHeader { header: block.record.header.clone(), proof: block.record.proof.clone() }
}

impl Connection {
    fn new(id: ConnectionId, origin: Origin) -> Self {
        Self {
            id,
            output_memory: origin.reserve_memory(0).into(),
            origin,
            awaited_count: Default::default(),
            has_stream: Default::default(),
            login: Default::default(),
            clearance: Default::default(),
            expired_submissions: Default::default(),
            queued_output: Default::default(),
            unsent_bytes: Default::default(),
            header_height: Default::default(),
            is_closed: Default::default(),
            output_queued: Default::default(),
            output_sent: Default::default(),
            aborted: Default::default(),
            query_turn: Default::default(),
            state_turn: Default::default(),
            load_turn: Default::default(),
            queries: Default::default(),
        }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.get() || self.origin.is_evicted()
    }

    /// Counts a reply, or a part of one, that is held across an `await`.
    pub fn count_decoded_value(&self, value: &impl borsh::BorshSerialize) -> MemoryReservation {
        self.origin.reserve_memory(DECODED_SIZE_FACTOR * get_encoded_size(value))
    }

    pub fn send_response(&self, response: &Response) {
        self.append_output(|output| append_frame(output, response));
    }

    pub fn send_reply(&self, request_id: RequestId, reply: Reply) {
        self.origin.record_activity();
        self.send_response(&Response::Reply { request_id, reply });
    }

    pub fn send_refusal(&self, request_id: RequestId, refusal: Refusal) {
        self.send_response(&Response::Refused { request_id, refusal });
    }

    /// `index` must be a position in the block.
    pub fn send_proof(&self, source: &ProofSource, index: u32) {
        let proof = source.block.body.prove_entry(index).expect("the block has this index");
        let height = source.block.record.header.height;
        if self.header_height.replace(height) != height {
            self.append_output(|output| output.extend(&source.header_frame));
        }
        self.send_response(&Response::Included(proof));
    }

    pub fn append_output(&self, append: impl FnOnce(&mut Vec<u8>)) {
        if self.is_closed() {
            return;
        }
        let mut output = self.queued_output.borrow_mut();
        let old_length = output.len();
        append(&mut output);
        self.unsent_bytes.update(|unsent_bytes| unsent_bytes + output.len() - old_length);
        self.output_memory.borrow_mut().set_size(output.capacity());
        if old_length == 0 {
            self.output_queued.notify_one();
        }
    }

    /// Runs `query` until it ends or the connection closes. Returns `false`, without running it, if
    /// [`MAX_PENDING_QUERIES`] are running.
    #[must_use]
    pub fn spawn_query(&self, query: impl Future<Output = ()> + 'static) -> bool {
        let mut queries = self.queries.borrow_mut();
        while queries.try_join_next().is_some() {}
        let has_capacity = queries.len() < MAX_PENDING_QUERIES + usize::from(self.has_stream.get());
        if has_capacity && !self.is_closed() {
            let request = self.origin.start_request();
            queries
                .spawn_local(self.origin.run_task(Thread::Clients, query).map(|_| drop(request)));
        }
        has_capacity
    }

    /// Runs `stream` in one of `slots`. It fails as overloaded if it gets none or loses it.
    pub async fn run_stream<T>(
        &self,
        slots: &Slots,
        stream: impl Future<Output = Result<T, QueryError>>,
    ) -> Result<T, QueryError> {
        let slot = slots.acquire_slot(&self.origin).ok_or(QueryError::Overloaded)?;
        slot.run_until_evicted(stream).await.ok_or(QueryError::Overloaded)?
    }

    pub async fn wait_for_output_space(&self) {
        self.wait_for_unsent_bytes(PAUSE_OUTPUT_BYTES).await;
    }

    pub async fn wait_for_stream_space(&self) {
        self.wait_for_unsent_bytes(PAUSE_STREAM_BYTES).await;
    }

    async fn wait_for_unsent_bytes(&self, max_bytes: usize) {
        while self.unsent_bytes.get() > max_bytes {
            self.output_sent.notified().await;
        }
    }

    /// Addresses start their queries in turn, and so do the connections of each address.
    pub async fn wait_for_query_turn(&self) {
        let _turn = self.query_turn.lock().await;
        self.origin.yield_thread(Resource::QueryStart).await;
    }

    /// Bounds the address's queries in the queue of the ledger's thread, which all clients share.
    /// The connections of an address alternate.
    pub async fn acquire_state_turn(&self) -> OwnedSemaphorePermit {
        let _turn = self.state_turn.lock().await;
        self.origin.acquire_turn(Resource::StateRead).await
    }

    /// Admits one loader of blocks at a time, once the output has space. So a connection has at
    /// most one disk read queued, and a stalled reader has none.
    pub async fn acquire_load_turn(&self) -> MutexGuard<'_, ()> {
        let turn = self.load_turn.lock().await;
        self.wait_for_output_space().await;
        self.origin.yield_thread(Resource::BlockLoad).await;
        turn
    }

    /// Sends output as it is queued, and ends the stream after [`Self::send_closing`].
    pub async fn write_output(&self, mut writer: impl AsyncWrite + Unpin) -> io::Result<()> {
        loop {
            let output = self.queued_output.take();
            if output.is_empty() {
                if self.is_closed() {
                    return writer.shutdown().await;
                }
                self.output_queued.notified().await;
                continue;
            }
            let _memory = self.output_memory.replace(self.origin.reserve_memory(0));
            let mut remaining = &output[..];
            while !remaining.is_empty() {
                tokio::time::timeout(WRITE_TIMEOUT, writer.write_buf(&mut remaining)).await??;
            }
            tokio::time::timeout(WRITE_TIMEOUT, writer.flush()).await??;
            self.unsent_bytes.update(|unsent_bytes| unsent_bytes.saturating_sub(output.len()));
            self.output_sent.notify_waiters();
        }
    }

    /// Queues the last frame.
    pub fn send_closing(&self, reason: String) {
        self.send_response(&Response::Closing { reason });
        self.is_closed.set(true);
    }

    /// Discards the output and cancels the queries.
    pub fn abort_connection(&self) {
        self.is_closed.set(true);
        self.queued_output.take();
        self.output_memory.borrow_mut().set_size(0);
        self.unsent_bytes.set(0);
        drop(self.queries.take());
        self.aborted.notify_one();
    }

    pub async fn wait_for_abort(&self) {
        self.aborted.notified().await;
    }
}

/// The open connections of a server.
#[derive(Default)]
pub struct Connections {
    pub by_id: RefCell<HashMap<ConnectionId, Rc<Connection>>>,
    next_id: Cell<ConnectionId>,
}

/// Dropping it closes the connection, also if its task is cancelled.
pub struct Registration<'a> {
    pub connection: Rc<Connection>,
    connections: &'a Connections,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.connection.abort_connection();
        self.connections.by_id.borrow_mut().remove(&self.connection.id);
    }
}

impl Connections {
    pub fn add_connection(&self, origin: Origin) -> Registration<'_> {
        let id = self.next_id.replace(self.next_id.get() + 1);
        let connection = Rc::new(Connection::new(id, origin));
        self.by_id.borrow_mut().insert(id, connection.clone());
        Registration { connection, connections: self }
    }
}

#[cfg(test)]
mod tests {
    use dalton_admission::{MEMORY_BUDGET_BYTES, Origins};

    use super::*;

    #[test]
    fn output_stays_within_its_limit_before_any_write_has_started() {
        let (connections, origins) = (Connections::default(), Origins::default());
        let queue_output = |_| {
            let origin = origins.create_origin([0; 4].into(), std::time::Instant::now());
            let registration = connections.add_connection(origin);
            registration.connection.append_output(|output| *output = vec![0; 1 << 20]);
            registration
        };
        let registrations: Vec<_> = (0..1000).map(queue_output).collect();
        let open_count = registrations.iter().filter(|it| !it.connection.is_closed()).count();
        assert!((1..=MEMORY_BUDGET_BYTES >> 20).contains(&open_count), "{open_count} are open");
    }
}
