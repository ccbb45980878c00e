//! Archive nodes, pruning, and clients that ask for pruned history.

mod account_streams;
mod auctions;
mod faults;
mod fragments;
pub mod history;
mod http;
mod lost_blocks;
mod lost_stores;
mod recovery;
mod samples;
mod statements;

use std::fs;
use std::net::TcpListener;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use dalton_client::protocol::{
    ArchiveStatus, DataSelection, Query, QueryError, Reply, StatementEntry,
};
use dalton_client::tls::ServerTls;
use dalton_client::{Client, ClientConfig, DataStreamError, LookupError, TransactionState, files};
use dalton_node_archive::{ArchiveConfig, ArchiveNode};
use dalton_node_recovery::restore_validator;
use dalton_types::testing::derive_key;
use dalton_types::{
    ConfigurationChange, ConfigurationUpdate, Height, Operation, PrivateKey, Signer, Timestamp,
    Transaction, TransactionCertificate, find_archived_height,
};
use tempfile::TempDir;

use crate::harness::{
    Cluster, Load, assert_same_position, await_with_timeout, commit_transaction, get_unix_time_ms,
    wait_until,
};

const VALIDATOR_COUNT: usize = 4;
const RETAINED_HISTORY_SECONDS: u32 = 150;
/// More than a page of a statement.
const OLD_TRANSFER_COUNT: usize = 300;
/// At 50 ms per block, more than the interval at which a validator prunes.
const PRUNING_INTERVAL_BLOCKS: u64 = 110;
/// The first header that certifies a snapshot.
const FIRST_PRUNING_HEIGHT: Height = Height(64 + dalton_types::SNAPSHOT_DISTANCE_BLOCKS);
/// Three times the period for which the denials of a lost block must last.
const LOSS_TIMEOUT: Duration = Duration::from_secs(30);

struct Archive {
    config: ArchiveConfig,
    key: PrivateKey,
    listener: TcpListener,
    node: Option<ArchiveNode>,
}

struct Fixture {
    archives: Vec<Archive>,
    cluster: Cluster,
    client: Client,
    /// Committed before the retained history starts.
    old_transfers: Vec<(Transaction, TransactionCertificate)>,
    directory: TempDir,
}

impl Fixture {
    /// Commits transfers, moves all clocks past the retained history, and registers one archive
    /// per element of `stores`. No archive is started.
    async fn start(stores: &[&str], window_ms: u64, is_history_old: bool) -> Self {
        let fixture = Self::create(stores, window_ms, is_history_old).await;
        fixture.register_archives().await;
        fixture
    }

    /// Like [`Self::start`], without the registration.
    async fn create(stores: &[&str], window_ms: u64, is_history_old: bool) -> Self {
        let mut cluster = Cluster::create(VALIDATOR_COUNT, |genesis| {
            genesis.parameters.snapshot_interval_blocks = 64
        });
        let set_offset = |cluster: &mut Cluster, offset_ms| {
            for config in &mut cluster.configs {
                config.pruning.retained_history_seconds = RETAINED_HISTORY_SECONDS;
                config.emulation.get_or_insert_default().source_clock.offset_ms = offset_ms;
            }
        };
        let age_ms =
            if is_history_old { 1000 * u64::from(RETAINED_HISTORY_SECONDS + 10) } else { 0 };
        set_offset(&mut cluster, -(age_ms as f64));
        cluster.start_nodes(0..VALIDATOR_COUNT).await;
        let client = cluster.create_client();
        let expiry_ms = client.get_cluster_time().await.unwrap().add_ms(30_000);
        let commit_transfer = |_| {
            let (client, transfer) = (&client, cluster.chain.sign_transfer(1, expiry_ms));
            async move { (transfer.clone(), commit_transaction(client, transfer).await) }
        };
        let mut old_transfers =
            futures_util::future::join_all((0..OLD_TRANSFER_COUNT).map(commit_transfer)).await;
        old_transfers.sort_by_key(|(_, proof)| (proof.block.header.height, proof.inclusion.index));
        if is_history_old {
            let last_height = old_transfers.last().unwrap().1.block.header.height;
            cluster.wait_for_height(0, last_height.add_blocks(3)).await;
            (0..VALIDATOR_COUNT).for_each(|index| cluster.stop_node(index));
            set_offset(&mut cluster, 0.0);
            cluster.start_nodes(0..VALIDATOR_COUNT).await;
        }

        let directory = TempDir::new().unwrap();
        let create_archive = |(index, store): (usize, &&str)| {
            let config = ArchiveConfig {
                genesis_file: cluster.configs[0].genesis_file.clone(),
                key_file: format!("key-{index}").into(),
                progress_file: format!("progress-{index}").into(),
                store: store.to_string().into(),
                endpoints: cluster.list_running_endpoints(),
                window_ms,
                read_access: cluster.configs[0].read_access,
                snapshot_interval_blocks: 1,
                directory: directory.path().to_owned(),
                ..ArchiveConfig::default()
            };
            let key = derive_key("archive", index);
            files::save_private_key(&config.resolve_path(&config.key_file), &key).unwrap();
            Archive { config, key, listener: TcpListener::bind("127.0.0.1:0").unwrap(), node: None }
        };
        let archives = stores.iter().enumerate().map(create_archive).collect();
        let client = cluster.create_client();
        Self { archives, cluster, client, old_transfers, directory }
    }

    async fn register_archives(&self) {
        let chain = &self.cluster.chain;
        let create_change = |(index, archive): (usize, &Archive)| ConfigurationChange::SetArchive {
            public_key: archive.key.get_public_key(),
            address: self.get_address(index),
        };
        let changes = self.archives.iter().enumerate().map(create_change).collect();
        let update =
            ConfigurationUpdate { configuration_hash: chain.context.configuration_hash, changes };
        let approvals = chain.approve_update(&update, 0..VALIDATOR_COUNT as u16);
        let operation = Operation::UpdateConfiguration { update, approvals };
        let transaction = chain.sign_operation(0, get_unix_time_ms().add_ms(60_000), operation);
        let certificate = commit_transaction(&self.client, transaction).await;
        assert!(certificate.inclusion.entry.result.is_success(), "{certificate:?}");
    }

    fn create_client(&self, lookup_timeout: Duration) -> Client {
        let config = ClientConfig { lookup_timeout, ..self.cluster.create_client_config() };
        Client::new(self.cluster.chain.context.clone(), config).unwrap()
    }

    fn create_server_tls(&self, index: usize) -> ServerTls {
        ServerTls::new(&self.archives[index].key, self.cluster.chain.context.chain_id, None)
    }

    fn get_address(&self, index: usize) -> String {
        self.archives[index].listener.local_addr().unwrap().to_string()
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    async fn open_store(&self, index: usize) -> dalton_archive::Archive {
        let store = self.archives[index].config.store.open_store(self.directory.path()).unwrap();
        dalton_archive::Archive::open(store, self.cluster.chain.context.clone()).await.unwrap()
    }

    /// Returns the statement of the old transfers' sender.
    async fn list_statement_entries(&self, client: &Client) -> Vec<StatementEntry> {
        let account = self.cluster.chain.account_keys[1].get_public_key();
        let (mut cursor, mut entries) = (Timestamp(0).into(), Vec::new());
        loop {
            let page = client.get_statement_page(account, cursor, Timestamp(u64::MAX));
            let page = page.await.unwrap();
            entries.extend(page.entries);
            cursor = page.next;
            if page.is_last {
                return entries;
            }
        }
    }

    /// Asserts that the statement of the old transfers' sender lists exactly those.
    async fn assert_statement(&self, client: &Client) {
        let get_transaction = |entry| match entry {
            StatementEntry::Transaction(found) => found.transaction,
            entry => panic!("found {entry:?}"),
        };
        let listed: Vec<_> =
            self.list_statement_entries(client).await.into_iter().map(get_transaction).collect();
        assert_eq!(listed.len(), self.old_transfers.len());
        assert!(listed.iter().eq(self.old_transfers.iter().map(|(transfer, _)| transfer)));
    }

    fn get_old_height(&self) -> Height {
        self.old_transfers.last().unwrap().1.block.header.height
    }

    /// The archive's listener holds this port on 127.0.0.1, so no other test is given it. The host
    /// is not 127.0.0.2, from which other programs connect on any port.
    fn get_spare_address(&self, index: usize) -> std::net::SocketAddr {
        ([127, 77, 0, 1], self.archives[index].listener.local_addr().unwrap().port()).into()
    }

    fn start_archive(&mut self, index: usize) {
        let Archive { config, listener, node, .. } = &mut self.archives[index];
        *node = Some(ArchiveNode::start(config, Some(listener.try_clone().unwrap())).unwrap());
    }

    /// Drops whatever the node is doing, uploads included.
    fn stop_archive(&mut self, index: usize) {
        self.archives[index].node = None;
    }

    async fn wait_for_archive(&self, index: usize, is_expected: impl Fn(&ArchiveStatus) -> bool) {
        let address = self.get_address(index);
        let get_status = async || self.client.get_archive_status(&address).await;
        wait_until(async || get_status().await.is_ok_and(|status| is_expected(&status))).await;
    }

    async fn get_tip(&self) -> Height {
        self.cluster.wait_for_status(0, |_| true).await.committed_height
    }

    async fn get_archived_height(&self, copy_count: usize) -> Height {
        let now_ms = self.client.get_cluster_time().await.unwrap();
        find_archived_height(&self.client.list_archives().await.unwrap(), copy_count, now_ms)
    }

    async fn wait_for_copies(&self, copy_count: usize) {
        let tip = self.get_tip().await;
        wait_until(async || self.get_archived_height(copy_count).await >= tip).await;
    }

    async fn wait_for_pruning(&self) {
        self.wait_for_pruning_of(0..VALIDATOR_COUNT, self.get_old_height()).await;
    }

    async fn wait_for_pruning_of(&self, validator_indexes: Range<usize>, height: Height) {
        for index in validator_indexes {
            self.cluster.wait_for_status(index, |status| status.history_start > height).await;
        }
    }

    async fn assert_nothing_is_pruned(&self) {
        let height =
            self.get_tip().await.max(FIRST_PRUNING_HEIGHT).add_blocks(PRUNING_INTERVAL_BLOCKS);
        for index in 0..VALIDATOR_COUNT {
            let is_reached =
                |status: &dalton_types::ValidatorStatus| status.committed_height >= height;
            assert_eq!(
                self.cluster.wait_for_status(index, is_reached).await.history_start,
                Height(1)
            );
        }
    }

    async fn assert_found(&self, (transfer, certificate): &(Transaction, TransactionCertificate)) {
        let state = self.client.get_transaction(transfer.get_id()).await.unwrap();
        let TransactionState::Committed(found) = state else { panic!("found {state:?}") };
        found.certificate.verify(&self.cluster.chain.context).unwrap();
        assert_same_position(&found.certificate, certificate);
    }

    /// Returns the files under `prefix` that belong to the window of the first old transfer.
    fn list_old_objects(&self, prefix: &str) -> Vec<PathBuf> {
        let time_ms = self.old_transfers[0].1.block.header.time_ms;
        self.list_window_objects(prefix, time_ms.0 / self.archives[0].config.window_ms)
    }

    fn list_window_objects(&self, prefix: &str, number: u64) -> Vec<PathBuf> {
        let window = format!("{number:012}");
        let mut paths = list_files(&self.get_path(prefix));
        paths.retain(|path| path.iter().any(|name| *name == *window));
        assert!(!paths.is_empty(), "{prefix} has no object of window {window}");
        paths
    }
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}
