//! Initializing, starting and stopping a node.

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use dalton_network::{LinkEmulator, Network, NetworkConfig, TrafficCounters, bind_udp_socket};
use dalton_node_recovery::{RecoveryError, complete_recovery, restrict_voting};
use dalton_node_runtime::{
    NodeError, ReleaseStore, StopSignal, ThreadGroup, ThreadPriority,
    select_vote_thread_initializer, start_release_monitor, take_handover,
};
use dalton_node_server::{
    AccessConfig, ConnectionLimits, LedgerThread, StateReads, bind_listener, start_adapter,
    start_operator_port,
};
use dalton_node_setup::{Credentials, NodeConfig, load_calibration, load_secrets, open_storage};
use dalton_storage::{StorageConfig, StorageEvent};
use dalton_types::{Application, Signer};
use dalton_validator::{Event, HANDOVER_TIMEOUT, Identity, StateMachine, Validator};

use crate::account_limits::AccountLimits;
use crate::admission::{Admission, Allowance, FlushDeadline};
use crate::catch_up::CatchUpServer;
use crate::clock::CloseTimer;
use crate::driver::Driver;
use crate::execution::ExecutionWorker;
use crate::health::HealthMonitor;
use crate::inbox::Inbox;
use crate::metrics::CommitMetrics;
use crate::monitoring::MonitoredValidator;
use crate::opening::OpeningWorkers;
use crate::pruning::{PrunableRanges, Pruning};
use crate::recent_blocks::RecentBlocks;
use crate::sealing::SealingWorkers;
use crate::server::{Backend, start_server};
use crate::state_writer::StateWriter;
use crate::status_publisher::StatusPublisher;
use crate::sync::{NodeHost, SyncInbox};
use crate::verification::Verification;
use crate::{NodeClock, memory, peers};

const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What a test harness can use to observe or disturb a validator.
pub struct HookContext {
    pub identity: Identity,
    pub clock: NodeClock,
    /// Present if the configuration has an `emulation.network` section.
    pub link_emulator: Option<LinkEmulator>,
    pub traffic: TrafficCounters,
}

pub type WrapValidator = Box<dyn FnOnce(Validator, HookContext) -> Box<dyn StateMachine> + Send>;

/// For test harnesses. A production node uses the default.
#[derive(Default)]
pub struct NodeOptions {
    /// Returns the state machine that the node drives in place of the recovered validator.
    pub wrap_validator: Option<WrapValidator>,
    /// Replaces `peer_listen_address`, so that the operating system can choose the port.
    pub peer_socket: Option<UdpSocket>,
    /// Replaces `client_listen_address`.
    pub client_listener: Option<TcpListener>,
    /// Replaces `http_listen_address`, if that is set.
    pub http_listener: Option<TcpListener>,
}

/// A running validator. Dropping it stops it.
pub struct Node {
    threads: ThreadGroup,
    inbox: Inbox,
    operator_address: Option<SocketAddr>,
}

/// Runs a validator until SIGINT or SIGTERM, or until it fails. Call it outside an async runtime.
pub fn run_node(config: &NodeConfig) -> Result<(), NodeError> {
    Node::start(config, NodeOptions::default())?.run_until_signal()
}

impl Node {
    /// Recovers the data directory, then starts the node's threads. After `chain recover install` it
    /// first blocks until a quorum has installed that recovery too.
    pub fn start(config: &NodeConfig, options: NodeOptions) -> Result<Self, NodeError> {
        memory::configure_allocator(config.limits.reserved_memory_mib);
        dalton_node_setup::check_early_start(config)?;
        complete_recovery(config, options.peer_socket.as_ref()).map_err(|error| match error {
            RecoveryError::Node(error) => *error,
            error => NodeError::Halted { reason: error.to_string() },
        })?;
        let credentials = Credentials::load_with_peers(config, options.peer_socket.as_ref())?;
        let Credentials { genesis, private_key, identity, membership, tls } = &credentials;
        let context = &identity.context;
        let _span = tracing::info_span!("validator", index = %identity.index).entered();

        let emulation = config.emulation.clone().unwrap_or_default();
        let traffic = TrafficCounters::default();
        let link_emulator = emulation.network.as_ref().map(LinkEmulator::new).transpose()?;
        let clock = NodeClock::new(emulation.source_clock);
        let mut threads = ThreadGroup::default();
        let inbox = Inbox::new(&threads);

        let initialize_thread = select_vote_thread_initializer(config.limits.real_time_threads);
        let storage_config = StorageConfig {
            initialize_thread,
            extra_sync_latency: Duration::from_secs_f64(emulation.extra_fsync_latency_ms / 1000.0),
            ..credentials.create_storage_config(config)
        };
        let releases = ReleaseStore::in_data_directory(&config.data_directory);
        releases.record_switch(&membership.linked_context);
        let handler = create_storage_handler(&threads.stop_signal, &inbox);
        let (storage, mut recovered) = open_storage(&storage_config, handler)?;
        restrict_voting(config, identity, &storage, &mut recovered.voting_state)?;
        let secrets = load_secrets(&storage.get_secret_store())?;
        if recovered.voting_state.requires_rejoin {
            tracing::warn!(
                "the data directory does not show this validator's earlier votes, so it follows \
                 the chain and votes only after a quorum of the others has committed its Rejoin"
            );
        }
        let source = credentials.create_ledger_source(config, &storage);
        let ledger;
        (ledger, recovered.recent_blocks) = source.recover_ledger()?;
        // Until the new configuration commits a block, no connected peer need hold its proof.
        if let Some(last_record) = recovered.recent_blocks.last() {
            membership.append_proof(last_record, ledger.get_context());
        }
        let (height, calibration) = (ledger.get_height(), load_calibration(&storage));
        let mut validator =
            Validator::new(identity.clone(), ledger, recovered, calibration, clock.read_clocks());
        validator.enable_sealing(secrets, &rand::random());
        validator.set_dissemination_config(config.dissemination);
        if config.verify_all_signatures {
            validator.enable_full_verification();
        }
        if let Some(handover) = take_handover() {
            validator.adopt_handover(handover);
        }
        let machine = match options.wrap_validator {
            Some(wrap_validator) => {
                let (clock, link_emulator) = (clock.clone(), link_emulator.clone());
                let (identity, traffic) = (identity.clone(), traffic.clone());
                wrap_validator(validator, HookContext { identity, clock, link_emulator, traffic })
            }
            None => Box::new(validator),
        };

        // Binding follows recovery, so that nobody waits on a socket that is not served yet.
        let peer_socket = bind_peer_socket(options.peer_socket, config.peer_listen_address)?;
        let client_listener = bind_listener(
            options.client_listener,
            "client_listen_address",
            config.client_listen_address,
        )?;
        let validator_count = membership.linked_context.validators.get_count();
        let has_http = config.http_listen_address.is_some();
        let connection_limits = ConnectionLimits::for_validator(
            config.limits.max_client_connections as usize,
            config.limits.max_http_connections as usize * usize::from(has_http),
            validator_count,
        )
        .fit_to_process()?;
        let network_config = NetworkConfig {
            traffic,
            emulator: link_emulator,
            initialize_thread,
            ..NetworkConfig::new(
                membership.linked_context.clone(),
                private_key.clone(),
                membership.peer_addresses.clone(),
            )
        };
        let sync_inbox = SyncInbox::new(&threads);
        let prunable_ranges = PrunableRanges::default();
        let prunable_block_count = Arc::default();
        let handler = peers::create_event_handler(
            clock.clone(),
            inbox.clone_for_vote_thread(),
            sync_inbox.clone(),
            prunable_ranges.clone(),
            membership.configurations.clone(),
        );
        let network = Network::start(network_config, peer_socket, handler)?;
        network.set_configuration_proofs(membership.configurations.get_chain().get_proofs());

        let fetcher_inbox = inbox.clone();
        membership.start_fetcher(&mut threads, move || {
            fetcher_inbox.push_inspection(Box::new(|_, _| {}));
        })?;
        let monitor_inbox = inbox.clone();
        start_release_monitor(&mut threads, releases, move |release| {
            monitor_inbox.push_event(Event::StagedRelease(release), None);
        })?;

        let host = NodeHost {
            source,
            data_directory: config.data_directory.clone(),
            writer: storage.get_writer(),
            configurations: membership.configurations.clone(),
            network: network.get_sender(),
            inbox: inbox.clone(),
            stop_signal: threads.stop_signal.clone(),
        };
        sync_inbox.start_thread(&mut threads, clock.clone(), height, host)?;

        if height.0 > 0 {
            // The stopped node refused connections, and the last process's refusals and delays are lost.
            inbox.push_refused_bid(None, std::time::Instant::now());
        }
        let recent_blocks = RecentBlocks::new(height);
        let (admission_results, admission_result_receiver) = tokio::sync::mpsc::unbounded_channel();
        let (allowance, flush_deadline) = (Allowance::default(), FlushDeadline::default());
        let publish_range = prunable_ranges.create_publisher(identity.index, network.get_sender());
        let ledger_thread = LedgerThread::start(&mut threads)?;
        let backend = Backend {
            state: StateReads::new(
                ledger_thread.clone(),
                identity.signer.clone(),
                membership.configurations.clone(),
            ),
            identity: identity.clone(),
            configurations: membership.configurations.clone(),
            limits: config.limits.clone(),
            max_connections: connection_limits.client_count,
            origins: crate::admission::start_input_monitor(&mut threads)?,
            prunable_ranges: prunable_ranges.clone(),
            access: AccessConfig::new(
                config.read_access,
                context.clone(),
                private_key,
                tls.clone(),
            )?,
            admission: Admission::start(
                &mut threads,
                context.clone(),
                inbox.clone(),
                admission_results.clone(),
                allowance.clone(),
                flush_deadline.clone(),
            )?,
            inbox: inbox.clone(),
            recent_blocks: recent_blocks.clone(),
            snapshots: storage.get_snapshot_store(),
            reader: storage.get_reader(),
        };
        let adapter_config = dalton_http::AdapterConfig {
            genesis: genesis.clone(),
            configurations: backend.configurations.clone(),
            validator: identity.index,
            node_key: private_key.get_public_key(),
            regions: config.regions.clone(),
            tls: tls.clone(),
            max_connections: connection_limits.http_count,
            origins: backend.origins.clone(),
        };
        let adapter_requests = start_adapter(
            &mut threads,
            options.http_listener,
            config.http_listen_address,
            adapter_config,
        )?;
        start_server(
            &mut threads,
            client_listener,
            adapter_requests,
            backend,
            admission_result_receiver,
        )?;

        let metrics = CommitMetrics::default();
        let monitored = MonitoredValidator {
            prunable_block_count: Arc::clone(&prunable_block_count),
            inbox: inbox.clone(),
            metrics: metrics.clone(),
            config: config.clone(),
            reader: storage.get_reader(),
        };
        let start_port = |address| start_operator_port(&mut threads, address, Arc::new(monitored));
        let operator_address = config.operator_listen_address.map(start_port).transpose()?;

        let thread_count = config.limits.verification_thread_count;
        let driver = Driver {
            account_limits: AccountLimits::new(config.limits.max_account_transactions_per_second),
            close_timer: CloseTimer::start(&mut threads, &clock, inbox.clone_for_vote_thread())?,
            verification: Verification::start(&mut threads, thread_count, context, &inbox)?,
            execution: ExecutionWorker::start(&mut threads, inbox.clone())?,
            catch_up: CatchUpServer::start(
                &mut threads,
                storage.get_reader(),
                network.get_sender(),
            )?,
            state_writer: StateWriter::start(
                &mut threads,
                &storage,
                context.parameters.snapshot_interval_blocks,
            )?,
            opening: OpeningWorkers::start(&mut threads, &inbox)?,
            sealing: SealingWorkers::start(&mut threads, &storage, &inbox)?,
            pruning: Pruning::start(
                &mut threads,
                config,
                identity,
                &storage,
                publish_range,
                Arc::clone(&prunable_block_count),
            )?,
            health: HealthMonitor::new(config.limits.min_free_disk_mib, height),
            membership: membership.clone(),
            sender: network.get_sender(),
            network,
            machine: dalton_validator::DictionaryCodec::new(machine),
            clock,
            inbox: inbox.clone_for_vote_thread(),
            metrics,
            recent_blocks,
            status_publisher: StatusPublisher::new(ledger_thread, storage.get_reader()),
            admission_results,
            allowance,
            flush_deadline,
            storage,
            sync_inbox,
            send_buffer: Default::default(),
            early_sync: Default::default(),
            pause_log: Default::default(),
        };
        threads.spawn_thread("protocol", ThreadPriority::Normal, move || {
            initialize_thread();
            driver.run_until_stopped()
        })?;
        memory::reserve_memory(&mut threads, config.limits.reserved_memory_mib)?;
        Ok(Self { threads, inbox, operator_address })
    }

    /// Returns the address that `operator_listen_address` was bound to.
    pub fn get_operator_address(&self) -> Option<SocketAddr> {
        self.operator_address
    }

    /// Blocks until SIGINT, SIGTERM or a failure, then stops. Call it outside an async runtime.
    pub fn run_until_signal(self) -> Result<(), NodeError> {
        if self.threads.wait_for_signal()? {
            self.hand_over();
        }
        self.stop_node()
    }

    /// Refuses submissions from now on. Blocks until another validator leads and the accepted
    /// transactions have committed, or for at most 3 s.
    pub fn hand_over(&self) {
        self.inbox.push_event(Event::Stopping, None);
        let deadline = Instant::now() + HANDOVER_TIMEOUT;
        while let Some(remaining) = deadline.checked_duration_since(Instant::now()) {
            let (sender, receiver) = mpsc::channel();
            self.inbox.push_inspection(Box::new(move |validator, _| {
                let _ = sender.send(validator.is_ready_to_stop());
            }));
            if receiver.recv_timeout(remaining) == Ok(true) {
                return tracing::info!("the handover is complete");
            }
            std::thread::sleep(HANDOVER_POLL_INTERVAL);
        }
        tracing::warn!("stopping without a complete handover after {HANDOVER_TIMEOUT:?}");
    }

    /// Closes all sockets, syncs the storage and unlocks the data directory. Returns the failure
    /// that stopped the node earlier, if any.
    pub fn stop_node(mut self) -> Result<(), NodeError> {
        self.threads.stop_threads()
    }
}

fn create_storage_handler(
    stop_signal: &Arc<StopSignal>,
    inbox: &Inbox,
) -> impl FnMut(StorageEvent) + Clone + Send + use<> {
    let (stop_signal, inbox) = (stop_signal.clone(), inbox.clone_for_vote_thread());
    move |event| match event {
        StorageEvent::Persisted { sequence } => {
            inbox.push_event(Event::Persisted { sequence }, None);
        }
        StorageEvent::Failed(error) => stop_signal.report_failure(error.into()),
    }
}

fn bind_peer_socket(bound: Option<UdpSocket>, address: SocketAddr) -> Result<UdpSocket, NodeError> {
    let name = "peer_listen_address";
    let describe_error = |cause| NodeError::Listen { name, address, cause };
    let socket = bound.map_or_else(|| bind_udp_socket(address), Ok).map_err(describe_error)?;
    tracing::info!("{name} is {}", socket.local_addr().map_err(describe_error)?);
    Ok(socket)
}
