//! The gateway: it follows and executes the chain without stake, serves reads and streams, and
//! forwards submissions. `docs/gateway.md` describes its configuration and behaviour.

mod config;
mod follower;
mod forwarder;
mod monitoring;
mod servers;
mod source;
mod state;

use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_client::tls::ClientTls;
use dalton_client::{Client, ClientConfig, Endpoint, files};
use dalton_storage::{Storage, StorageEvent};
use dalton_types::{ChainContext, GatewayEntry, Signer, find_archived_height};

pub use self::config::{DEFAULT_GATEWAY_PORT, GatewayConfig};
use self::follower::{Follower, recover_replica};
use self::source::HedgedSource;
pub use self::state::GatewayState;
use crate::error::describe_system_error;
use crate::mailbox::Poll;
use crate::node::open_storage;
use crate::operator_port::start_operator_port;
use crate::pruning::find_unneeded_height;
use crate::recent_blocks::RecentBlocks;
use crate::recovery::LedgerSource;
use crate::state_writer::StateWriter;
use crate::threads::{ThreadGroup, ThreadPriority, build_runtime};
use crate::upgrade::wait_for_required_release;
use crate::{NodeError, PruningConfig};

/// They run the connections to other nodes.
const RUNTIME_THREAD_COUNT: usize = 2;
/// The time after which the validators' refusals for overload reach the gateway's client.
const OVERLOAD_TIMEOUT: Duration = Duration::from_millis(300);
const PRUNING_INTERVAL: Duration = Duration::from_secs(2);

/// A running gateway. Dropping it stops it.
pub struct GatewayNode {
    threads: ThreadGroup,
}

impl GatewayNode {
    /// Recovers or creates the data directory, then starts the threads. Call it outside an async runtime.
    pub fn start(config: &GatewayConfig) -> Result<Self, NodeError> {
        let _span = tracing::info_span!("gateway", index = %config.index).entered();
        let ((genesis, context), key) =
            (config.load_chain()?, files::load_private_key(&config.key_file)?);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            build_runtime(builder.worker_threads(RUNTIME_THREAD_COUNT).thread_name("upstream"))
                .map_err(describe_system_error("start the gateway's runtime"))?;
        let [client, priority_client, ordinary_client] = {
            let _guard = runtime.enter();
            create_clients(config, &context)?
        };
        client.set_default_reader(Arc::new(key.clone()));

        let mut threads = ThreadGroup::default();
        let stop_signal = threads.stop_signal.clone();
        let (storage, _) =
            open_storage(&config.create_storage_config(context.clone()), move |event| {
                if let StorageEvent::Failed(error) = event {
                    stop_signal.report_failure(error.into());
                }
            })?;
        let ledger_source = LedgerSource {
            genesis,
            genesis_context: context.clone(),
            account_table_file: config.account_table_file.clone(),
            reader: storage.get_reader(),
            snapshots: storage.get_snapshot_store(),
        };
        let (replica, header) = recover_replica(&ledger_source)?;
        let state = Arc::new(GatewayState {
            entry: GatewayEntry { index: config.index, public_key: key.get_public_key() },
            client: client.clone(),
            replica: replica.into(),
            recent_blocks: RecentBlocks::new(header.height),
            reader: storage.get_reader(),
            clock_status: Default::default(),
            auction_lookups: std::array::from_fn(|_| Default::default()),
        });
        runtime.spawn(state.clone().refresh_cluster_time());
        let forwarding_clients = [priority_client, ordinary_client];
        // A lookup opens the connections, so that the first bid does not wait for them.
        for client in forwarding_clients.clone() {
            runtime.spawn(async move { client.get_current_configurations().await });
        }
        servers::start_servers(
            &mut threads,
            config,
            &key,
            &state,
            &ledger_source,
            forwarding_clients,
        )?;
        if let Some(address) = config.operator_listen_address {
            start_operator_port(&mut threads, address, state.clone())?;
        }
        start_pruning(&mut threads, config.pruning, state.clone(), &storage)?;

        let interval_blocks = context.parameters.snapshot_interval_blocks;
        let state_writer = StateWriter::start(&mut threads, &storage, interval_blocks)?;
        let (source, stop_signal) =
            (HedgedSource::new(client.clone()), threads.stop_signal.clone());
        let mut follower = Follower {
            state,
            source,
            ledger_source,
            state_writer,
            storage,
            header,
            stored_proof_count: 0,
        };
        threads.spawn_thread("follower", ThreadPriority::Normal, move || {
            runtime.block_on(async {
                tokio::select! {
                    () = stop_signal.wait_for_stop() => Ok(()),
                    Err(error) = follower.follow_chain() => Err(error),
                    release = wait_for_required_release(&client) => {
                        Err(NodeError::ReleaseRequired { release, handover: None })
                    }
                }
            })
        })?;
        Ok(Self { threads })
    }

    /// Blocks until SIGINT, SIGTERM or a failure, then stops. Call it outside an async runtime.
    pub fn run_until_signal(mut self) -> Result<(), NodeError> {
        self.threads.wait_for_signal()?;
        self.threads.stop_threads()
    }
}

/// Returns the client for blocks, and two for submissions.
fn create_clients(
    config: &GatewayConfig,
    context: &Arc<ChainContext>,
) -> Result<[Client; 3], NodeError> {
    let tls = config.tls_ca_file.as_deref().map(ClientTls::load_roots).transpose()?;
    let is_source =
        |it: &&Endpoint| !it.is_archive() && it.validator != config.index.to_node_index();
    let (gateways, validators): (Vec<_>, Vec<_>) =
        config.endpoints.iter().filter(is_source).cloned().partition(Endpoint::is_gateway);
    let create_client = |preferred: &Vec<Endpoint>, others: &Vec<Endpoint>| {
        let endpoints = if preferred.is_empty() { others } else { preferred }.clone();
        let (tls, overload_timeout) = (tls.clone(), Some(OVERLOAD_TIMEOUT));
        Client::new(
            context.clone(),
            ClientConfig { tls, overload_timeout, ..ClientConfig::new(endpoints) },
        )
    };
    let create_forwarding_client = || create_client(&validators, &gateways);
    Ok([
        create_client(&gateways, &validators)?,
        create_forwarding_client()?,
        create_forwarding_client()?,
    ])
}

/// Deletes the old blocks that archives have confirmed. No other node relies on a gateway's copy, so
/// it does not sample them as a validator does.
fn start_pruning(
    threads: &mut ThreadGroup,
    config: PruningConfig,
    state: Arc<GatewayState>,
    storage: &Storage,
) -> Result<(), NodeError> {
    let (mut pruner, snapshots) = (storage.create_pruner(), storage.get_snapshot_store());
    let (timer, window_ms) = (
        threads.create_mailbox::<()>(),
        state.client.get_context().parameters.get_recent_window_ms(),
    );
    let wait_until = move |deadline| {
        timer.wait_for_work(|()| match Instant::now() < deadline {
            true => Poll::Pending(Some(deadline)),
            false => Poll::Ready(()),
        })
    };
    threads.spawn_thread("pruning", ThreadPriority::Low, move || {
        while wait_until(Instant::now() + PRUNING_INTERVAL).is_some() {
            let archived_height = state.inspect_ledger(|ledger, status| {
                let copy_count = config.required_archive_count as usize;
                find_archived_height(ledger.list_archives(), copy_count, status.cluster_time_ms)
            });
            let result = find_unneeded_height(&state.reader, &snapshots, config, window_ms)
                .and_then(|height| pruner.prune_blocks(height.min(archived_height)));
            if let Err(error) = result {
                tracing::error!(%error, "cannot prune");
            }
        }
        Ok(())
    })
}
