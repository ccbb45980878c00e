//! The archive node: it follows the chain into an object store, confirms on the ledger what it has
//! read back, repairs damage from other copies, and serves history. It never votes.
//!
//! `docs/archive-node.md` describes its configuration and behaviour.

mod auditor;
mod clearances;
mod config;
mod confirmation;
mod coverage;
mod doctor;
mod follower;
mod monitoring;
mod progress;
mod read_ahead;
mod repair;
mod salvage;
mod server;
mod snapshots;
mod source;
mod statements;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use dalton_archive::Archive;
use dalton_client::tls::load_acceptor;
use dalton_client::{Client, files};
use dalton_client_protocol::ArchiveStatus;
use dalton_node_runtime::{
    NodeError, ThreadGroup, ThreadPriority, build_runtime, describe_system_error,
    find_required_release,
};
use dalton_node_server::{bind_listener, start_operator_port};
use dalton_types::{BlockHeader, Height, PrivateKey, Signer, StoreId};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

pub use self::config::{ArchiveConfig, DEFAULT_ARCHIVE_PORT};
use self::confirmation::CONFIRMATION_LIFETIME;
pub use self::doctor::{check_archive_data, diagnose_archive};
use self::progress::ProgressFile;

/// They wait for sockets and the store. Hashing and compression run on other threads.
const RUNTIME_THREAD_COUNT: usize = 2;
/// How long a stop waits for the store to take the open window.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const CHECK_ACTIVITY: &str = "check the store";
const READ_ACTIVITY: &str = "read an object";

/// What the node's activities share.
struct Context {
    config: ArchiveConfig,
    key: PrivateKey,
    client: Client,
    archive: Archive,
    progress_file: Mutex<ProgressFile>,
    /// What the ledger should hold as confirmed. `None` until the first check of the store.
    checked_height: watch::Sender<Option<confirmation::CheckedHeight>>,
    /// Signals that the store can have new objects with discarded blocks.
    discard_notification: Notify,
    started_at: Instant,
    state: Mutex<State>,
}

struct State {
    received_blocks: clearances::ReceivedBlocks,
    followed_header: BlockHeader,
    confirmed_height: Height,
    followed_transaction_count: u64,
    repaired_window_count: u64,
    damaged_snapshots: BTreeSet<Height>,
    /// By address, whether each other archive was active when the validators last listed them.
    other_archives: Option<Vec<(String, bool)>>,
    failures: BTreeMap<&'static str, String>,
}

/// A running archive node. Dropping it stops it, after it has stored its open window.
pub struct ArchiveNode {
    threads: ThreadGroup,
}

impl ArchiveNode {
    /// Starts an archive node, and creates its store's archive if there is none. `client_listener`
    /// replaces `client_listen_address`.
    pub fn start(
        config: &ArchiveConfig,
        client_listener: Option<TcpListener>,
    ) -> Result<Self, NodeError> {
        let _span = tracing::info_span!("archive").entered();
        let (genesis, chain) = files::load_genesis(&config.resolve_path(&config.genesis_file))?;
        let key = files::load_private_key(&config.resolve_path(&config.key_file))?;
        let client_config = config.load_client_config()?;
        let tls = (config.resolve_tls_files())
            .map(|files| load_acceptor(&files.certificate_file, &files.private_key_file));
        let tls = tls.transpose()?;
        let open_context = async {
            let (chain, store) = (Arc::new(chain), config.store.create_store(&config.directory)?);
            let client = Client::new(chain.clone(), client_config)?;
            client.set_default_reader(Arc::new(key.clone()));
            let archive = Archive::open_or_create(store, chain, config.window_ms).await?;
            let archive = archive.require_index_proofs(key.get_public_key());
            // A proof that is invalid here fails the read-back too.
            let stored = archive.get_configurations();
            let _ = client.share_configurations().append_proofs(stored.get_proofs());
            Ok::<_, NodeError>(Arc::new(Context::new(config.clone(), key, client, archive)))
        };
        // On a thread of its own, because the caller may be inside another runtime.
        let create_runtime = || {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            let runtime = build_runtime(builder.worker_threads(RUNTIME_THREAD_COUNT))
                .map_err(describe_system_error("start the archive's runtime"))?;
            let context = runtime.block_on(open_context)?;
            let address = config.client_listen_address;
            let listener = bind_listener(client_listener, "client_listen_address", address)?;
            let auditor = auditor::Auditor::load(context.clone());
            Ok::<_, NodeError>((runtime, context, listener, auditor))
        };
        let created = std::thread::scope(|scope| scope.spawn(create_runtime).join());
        let (runtime, context, listener, auditor) =
            created.map_err(|_| NodeError::Panicked("archive"))??;
        tracing::info!(status = ?context.get_status(), "opened the archive");

        let mut threads = ThreadGroup::default();
        let stop_signal = threads.stop_signal.clone();
        let writer_context = context.clone();
        threads.spawn_thread("archive", ThreadPriority::Normal, move || {
            let context = &writer_context;
            runtime.block_on(async {
                let wait_for_stop_timeout = async {
                    stop_signal.wait_for_stop().await;
                    sleep(STOP_TIMEOUT).await;
                };
                tokio::select! {
                    () = wait_for_stop_timeout => tracing::warn!("cannot store the open window in time"),
                    result = follower::follow_chain(context, &stop_signal) => {
                        result.unwrap_or_else(|error| stop_signal.report_failure(error))
                    }
                    _ = follower::report_discarded_blocks(context) => {}
                    _ = snapshots::store_snapshots(context) => {}
                    _ = snapshots::repair_snapshots(context) => {}
                    _ = confirmation::confirm_heights(context) => {}
                    _ = auditor.audit_store() => {}
                    _ = auditor::report_read_errors(context) => {}
                    release = wait_for_required_release(context) => {
                        stop_signal.report_failure(NodeError::ReleaseRequired { release, handover: None })
                    }
                }
            });
            Ok(())
        })?;
        if let Some(address) = config.operator_listen_address {
            start_operator_port(&mut threads, address, context.clone())?;
        }
        server::start_server(&mut threads, context, genesis, listener, tls)?;
        Ok(Self { threads })
    }

    /// Blocks until SIGINT, SIGTERM or a failure, then stops. Call it outside an async runtime.
    pub fn run_until_signal(mut self) -> Result<(), NodeError> {
        self.threads.wait_for_signal()?;
        self.threads.stop_threads()
    }
}

/// The client fetches a configuration's proof before it accepts a block of that configuration.
async fn wait_for_required_release(context: &Context) -> dalton_types::Release {
    let mut configurations = context.client.subscribe_to_configurations();
    loop {
        if let Some(release) = find_required_release(configurations.borrow().get_latest()) {
            return release;
        }
        configurations.changed().await.expect("the client holds the sender");
    }
}

impl Context {
    fn new(config: ArchiveConfig, key: PrivateKey, client: Client, archive: Archive) -> Self {
        let state = Mutex::new(State {
            received_blocks: Default::default(),
            followed_header: archive.get_last_header(),
            confirmed_height: Height(0),
            followed_transaction_count: 0,
            repaired_window_count: 0,
            damaged_snapshots: BTreeSet::new(),
            other_archives: None,
            failures: BTreeMap::new(),
        });
        let (checked_height, started_at) = (watch::Sender::default(), Instant::now());
        let (path, store_id) = (config.resolve_path(&config.progress_file), archive.get_store_id());
        let progress_file = ProgressFile::load(path, StoreId(store_id.0), archive.clone()).into();
        Self {
            config,
            key,
            client,
            archive,
            progress_file,
            checked_height,
            discard_notification: Notify::new(),
            started_at,
            state,
        }
    }

    fn get_store_id(&self) -> StoreId {
        StoreId(self.archive.get_store_id().0)
    }

    fn get_status(&self) -> ArchiveStatus {
        let state = self.state.lock();
        let mut failures = state.failures.clone();
        if let Some(path) = self.archive.get_store().get_failed_reads().get_first_path() {
            let describe_read =
                || format!("a request for {path} has failed, and is being repeated");
            failures.entry(READ_ACTIVITY).or_insert_with(describe_read);
        }
        if let Some(number) = self.archive.list_suspect_windows().first() {
            let describe_window =
                || format!("window {number} may be damaged, and is being checked");
            failures.entry(READ_ACTIVITY).or_insert_with(describe_window);
        }
        // A request to a directory has no timeout, so a hung store fails no activity.
        let checked_at = self.checked_height.borrow().as_ref().map(|last| last.checked_at);
        let age = checked_at.unwrap_or(self.started_at).elapsed();
        if age > CONFIRMATION_LIFETIME {
            let describe_age = || format!("no check has finished for {} s", age.as_secs());
            failures.entry(CHECK_ACTIVITY).or_insert_with(describe_age);
        }
        let describe_failure = |(activity, cause)| format!("cannot {activity}: {cause}");
        ArchiveStatus {
            public_key: self.key.get_public_key(),
            store_id: self.get_store_id(),
            followed_height: state.followed_header.height,
            followed_time_ms: state.followed_header.time_ms,
            stored_height: self.archive.get_end().last_height,
            verified_height: self
                .checked_height
                .borrow()
                .as_ref()
                .map_or(Height(0), |last| last.height),
            confirmed_height: state.confirmed_height,
            followed_transaction_count: state.followed_transaction_count,
            repaired_window_count: state.repaired_window_count,
            failures: failures.iter().map(describe_failure).collect(),
        }
    }

    /// Keeps the failure of `activity`, a verb phrase, for the status. Logs only its start and end.
    fn record_result<T>(
        &self,
        activity: &'static str,
        result: Result<T, impl Display>,
    ) -> Option<T> {
        let failures = &mut self.state.lock().failures;
        match result {
            Ok(value) => {
                if failures.remove(activity).is_some() {
                    tracing::info!("can {activity} again");
                }
                Some(value)
            }
            Err(error) => {
                if failures.insert(activity, error.to_string()).is_none() {
                    tracing::error!(%error, "cannot {activity}");
                }
                None
            }
        }
    }
}
