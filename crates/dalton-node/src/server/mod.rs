//! The server of [`dalton_client_protocol`].
//!
//! All connections share one thread, so its state needs no locks. Signature verification, ledger
//! reads and disk reads happen on other threads, behind bounded queues.

mod account_index;
mod account_streams;
mod blocks;
mod data;
mod expired;
mod history;
mod queries;
mod service;
mod submissions;
mod subscriptions;

use std::net::TcpListener;
use std::rc::Rc;
use std::time::{Duration, Instant};

use dalton_admission::{Listener, Origins, Slots};
use dalton_client::SharedConfigurations;
use dalton_http::AdapterRequests;
use dalton_node_runtime::{
    NodeError, ThreadGroup, ThreadPriority, build_runtime, describe_system_error,
    lower_thread_priority,
};
use dalton_node_server::{
    AccessConfig, Connection, ConnectionId, Connections, OutcomeCache, Service, StateReads,
};
use dalton_node_setup::Limits;
use dalton_storage::BlockReader;
use dalton_validator::Identity;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{LocalSet, spawn_local};

use self::account_streams::AccountStreams;
use self::blocks::Blocks;
use self::submissions::Submissions;
use crate::admission::{Admission, AdmissionResult, Allowance, SubmissionContext};
use crate::inbox::Inbox;
use crate::recent_blocks::RecentBlocks;

/// The server's interfaces to the rest of the node.
pub struct Backend {
    pub identity: Identity,
    pub configurations: SharedConfigurations,
    pub limits: Limits,
    pub max_connections: usize,
    pub origins: Origins,
    pub prunable_ranges: crate::pruning::PrunableRanges,
    pub access: AccessConfig,
    pub admission: Admission,
    pub inbox: Inbox,
    pub state: StateReads,
    pub recent_blocks: RecentBlocks,
    pub reader: BlockReader,
    pub snapshots: dalton_storage::SnapshotStore,
}

struct Server {
    backend: Backend,
    blocks: Blocks,
    outcome_cache: OutcomeCache,
    account_streams: AccountStreams,
    submissions: Submissions,
    connections: Connections,
    stream_slots: Slots,
    data_slots: Semaphore,
}

pub fn start_server(
    threads: &mut ThreadGroup,
    listener: TcpListener,
    adapter_requests: AdapterRequests,
    backend: Backend,
    admission_results: mpsc::UnboundedReceiver<(SubmissionContext, AdmissionResult)>,
) -> Result<(), NodeError> {
    let stop_signal = threads.stop_signal.clone();
    backend.inbox.set_undecoded_bids(backend.origins.bid_waits.clone());
    threads.spawn_thread("clients", ThreadPriority::Normal, move || {
        let server = Rc::new(Server {
            blocks: Blocks::new(
                backend.recent_blocks.clone(),
                backend.reader.clone(),
                backend.admission.allowance.clone(),
            ),
            outcome_cache: OutcomeCache::default(),
            submissions: Submissions::default(),
            account_streams: AccountStreams::default(),
            connections: Connections::default(),
            data_slots: Semaphore::new(data::MAX_DATA_STREAMS),
            stream_slots: Slots::for_streams(queries::MAX_BLOCK_STREAMS),
            backend,
        });
        let serve_clients = async {
            let max_connections = server.backend.max_connections;
            let listener =
                Listener::new(listener, server.backend.origins.clone(), max_connections)?;
            spawn_local(server.clone().accept_connections(listener, max_connections));
            spawn_local(server.clone().serve_adapter(adapter_requests));
            spawn_local(server.clone().certify_new_blocks());
            spawn_local(server.clone().certify_resubmissions());
            spawn_local(server.clone().publish_account_entries());
            spawn_local(server.clone().handle_admission_results(admission_results));
            stop_signal.wait_for_stop().await;
            Ok(())
        };
        // The runtime's other threads are those that read the disk.
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder
            .max_blocking_threads(blocks::DISK_THREAD_COUNT)
            .thread_name("client-reads")
            .on_thread_park(limit_poll_rate(server.backend.admission.allowance.clone()))
            .on_thread_start(lower_thread_priority);
        let result = build_runtime(&mut builder)
            .and_then(|runtime| LocalSet::new().block_on(&runtime, serve_clients));
        result.map_err(describe_system_error("start the client server"))
    })
}

/// Returns what the thread calls before it waits for its sockets.
///
/// Most of a refusal's cost is the wake-up and the system calls. So while admission is limited,
/// requests accumulate between polls.
fn limit_poll_rate(allowance: Allowance) -> impl Fn() {
    const LIMITED_POLL_INTERVAL: Duration = Duration::from_millis(8);
    let polled_at = parking_lot::Mutex::new(Instant::now());
    move || {
        if allowance.is_limited() {
            let mut polled_at = polled_at.lock();
            std::thread::sleep(LIMITED_POLL_INTERVAL.saturating_sub(polled_at.elapsed()));
            *polled_at = Instant::now();
        }
    }
}

impl Server {
    fn find_connection(&self, id: ConnectionId) -> Option<Rc<Connection>> {
        self.connections.by_id.borrow().get(&id).cloned()
    }
}
