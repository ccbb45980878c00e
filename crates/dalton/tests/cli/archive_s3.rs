//! Archive node processes that write to a real S3 server, under each fault of the store.

use std::io::Write;
use std::net::TcpStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use dalton_archive::StoreLocation;
use dalton_client::protocol::ArchiveStatus;
use dalton_client::{Client, ClientConfig, files};
use dalton_node_archive::ArchiveConfig;
use dalton_testnet::{Testnet, query_statuses};
use dalton_types::{Height, ValidatorStatus, find_archived_height};
use futures_util::TryStreamExt;
use object_store::ObjectStoreExt;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::store_proxy::{Fault, StoreProxy};
use crate::support::{
    PROGRAM, Process, Workspace, get_text, restart_with_clock_offset, wait_until,
};

/// Each archive node's prefix, which stands for a bucket. The first two write to the same one.
const BUCKETS: [&str; 3] = ["shared", "shared", "second"];
const WINDOW_MS: u64 = 2000;
const RETAINED_HISTORY_SECONDS: u32 = 150;
const HISTORY_AGE: Duration = Duration::from_secs(RETAINED_HISTORY_SECONDS as u64 + 10);
/// More than the interval at which a validator prunes.
const PRUNING_DELAY_MS: u64 = 6000;

struct Fixture {
    nodes: [Option<Process>; 3],
    proxies: Vec<Arc<StoreProxy>>,
    testnet: Testnet,
    client: Client,
    runtime: Runtime,
    /// The location of a store, with the placeholder `PREFIX`.
    location_template: String,
    /// Older than the retained history.
    transfer: Value,
    workspace: Workspace,
}

impl Fixture {
    /// Registers the archives, but starts none.
    fn start() -> Self {
        let template = std::env::var("DALTON_TEST_S3").expect(".ci/with-s3 sets it");
        let location_template =
            template.replace("PREFIX", &format!("{}/PREFIX", std::process::id()));
        let server = template.split_once("http://").unwrap().1.split_once('&').unwrap().0;
        let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
        let mut testnet = workspace.start_testnet_with(
            4,
            |spec| spec.parameters.snapshot_interval_blocks = 32,
            |config| config.pruning.retained_history_seconds = RETAINED_HISTORY_SECONDS,
        );
        let transfer =
            workspace.run_json(0, "transfer --key alice.key --to operator.key --amount 1");
        restart_with_clock_offset(&mut testnet, HISTORY_AGE);

        let layout = testnet.get_layout();
        let add_archive = |bucket| {
            let proxy = StoreProxy::start(server.parse().unwrap());
            let location = location_template.replace("PREFIX", bucket);
            let adjust_config = |config: &mut ArchiveConfig, _: &mut String| {
                config.store = location.replace(server, &proxy.address.to_string()).into();
                (config.window_ms, config.scrub_period_seconds) = (WINDOW_MS, 1);
                // The test ends without validators, which private reads need to check a key.
                config.read_access = Some(dalton_node::ReadAccess::Public);
            };
            layout.add_archive(adjust_config).unwrap();
            proxy
        };
        let proxies = BUCKETS.map(add_archive).into();
        let operator = files::load_private_key(&workspace.get_path("operator.key")).unwrap();
        let client = runtime.block_on(async {
            let config = ClientConfig::new(layout.get_endpoints());
            let client = Client::new(layout.get_context().clone(), config).unwrap();
            layout.register_archives(&client, &operator).await.unwrap();
            client
        });
        let nodes = Default::default();
        Self { nodes, proxies, testnet, client, runtime, location_template, transfer, workspace }
    }

    fn start_archive(&mut self, index: usize) {
        let mut command = self.workspace.create_command(PROGRAM);
        command.args(["archive", "start", "--config"]).arg(self.get_config_file(index));
        self.nodes[index] = Some(Process(command.stderr(std::io::stderr()).spawn().unwrap()));
    }

    fn get_config_file(&self, index: usize) -> std::path::PathBuf {
        self.testnet.get_layout().get_archive_directory(index).join("config.toml")
    }

    fn get_address(&self, index: usize) -> String {
        self.testnet.get_layout().read_archive_address(index).unwrap()
    }

    fn get_location(&self, bucket: &str) -> String {
        self.location_template.replace("PREFIX", bucket)
    }

    fn get_transfer_height(&self) -> Height {
        Height(self.transfer["height"].as_u64().unwrap())
    }

    fn fetch_operator_path(&self, index: usize, path: &str) -> String {
        let config = ArchiveConfig::load(&self.get_config_file(index)).unwrap();
        let mut stream = TcpStream::connect(config.operator_listen_address.unwrap()).unwrap();
        write!(stream, "GET {path} HTTP/1.1\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    }

    #[track_caller]
    fn wait_for_archive(&self, index: usize, is_expected: impl Fn(&ArchiveStatus) -> bool) {
        let address = self.get_address(index);
        wait_until("the archive has the expected status", || {
            let status = self.runtime.block_on(self.client.get_archive_status(&address));
            status.is_ok_and(|status| is_expected(&status))
        });
    }

    #[track_caller]
    fn wait_for_validators(&self, is_expected: impl Fn(&ValidatorStatus) -> bool) {
        wait_until("all validators have the expected status", || {
            let statuses = self.runtime.block_on(query_statuses(self.testnet.get_layout()));
            statuses.iter().all(|status| status.as_ref().is_some_and(&is_expected))
        });
    }

    fn get_archived_height(&self, copy_count: usize) -> Height {
        let entries = self.runtime.block_on(self.client.list_archives()).unwrap();
        let now_ms = self.runtime.block_on(self.client.get_cluster_time()).unwrap();
        find_archived_height(&entries, copy_count, now_ms)
    }

    /// Waits until the archive has confirmed a block that is new now.
    #[track_caller]
    fn wait_for_confirmation(&self, index: usize) {
        let block = self.runtime.block_on(self.client.get_block(None, false)).unwrap();
        let height = block.certified.header.height;
        self.wait_for_archive(index, |status| status.confirmed_height >= height);
    }

    #[track_caller]
    fn assert_transfer_is_retained(&self) {
        let now_ms = self.runtime.block_on(self.client.get_cluster_time()).unwrap();
        self.wait_for_validators(|status| {
            assert!(status.history_start <= self.get_transfer_height(), "{status:?}");
            status.committed_time_ms > now_ms.add_ms(PRUNING_DELAY_MS)
        });
    }

    #[track_caller]
    fn assert_transfer_is_served(&self, index: usize) {
        let (id, address) = (get_text(&self.transfer["transaction_id"]), self.get_address(index));
        let command =
            format!("transaction get {id} --key alice.key --archive {address} --timeout 100s");
        assert_eq!(self.workspace.run_json(0, &command)["height"], self.transfer["height"]);
    }

    /// Replaces the objects under `prefix` that belong to the transfer's window. `None` deletes them.
    fn damage_objects(&self, bucket: &str, prefix: &str, content: Option<&'static str>) {
        let block = self.client.get_block(Some(self.get_transfer_height()), false);
        let window = self.runtime.block_on(block).unwrap().certified.header.time_ms.0 / WINDOW_MS;
        let store = StoreLocation::from(self.get_location(bucket)).open_store(Path::new(""));
        let objects = store.unwrap().get_objects().clone();
        self.runtime.block_on(async {
            let listing = objects.list(Some(&prefix.into())).map_ok(|object| object.location);
            let mut paths: Vec<_> = listing.try_collect().await.unwrap();
            paths.retain(|path| path.as_ref().contains(&format!("/{window:012}")));
            assert!(!paths.is_empty(), "{prefix} has no object of window {window}");
            for path in paths {
                match content {
                    Some(content) => drop(objects.put(&path, content.into()).await.unwrap()),
                    None => objects.delete(&path).await.unwrap(),
                }
            }
        });
    }
}

#[test]
#[ignore = "needs the S3 server of .ci/with-s3"]
fn faults_of_nodes_and_buckets_are_repaired_while_pruning_waits() {
    let mut fixture = Fixture::start();
    let height = fixture.get_transfer_height();

    // SIGKILL inside the upload of each kind of object. The first node writes alone, and the second
    // competes with it.
    for index in 0..2 {
        for path in ["/segments/", "/indexes/", "/root"] {
            fixture.start_archive(index);
            fixture.wait_for_archive(index, |_| true);
            fixture.proxies[index].set_fault(Some(Fault::StallUpload(path)));
            wait_until("an upload has stalled", || fixture.proxies[index].has_stalled());
            fixture.nodes[index] = None;
            fixture.proxies[index].set_fault(None);
        }
        fixture.start_archive(index);
    }
    (0..2).for_each(|index| fixture.wait_for_confirmation(index));

    // Two writers are one copy, and the other bucket becomes unreachable before it holds a block.
    fixture.proxies[2].set_fault(Some(Fault::RefuseUpload("/segments/")));
    fixture.start_archive(2);
    fixture.wait_for_archive(2, |_| true);
    fixture.proxies[2].set_fault(Some(Fault::Unreachable));
    fixture.wait_for_archive(2, |status| status.failures.concat().contains("write blocks"));
    assert!(fixture.fetch_operator_path(2, "/ready").starts_with("HTTP/1.1 503"));
    assert!(fixture.fetch_operator_path(2, "/live").starts_with("HTTP/1.1 200"));
    assert_eq!(fixture.get_archived_height(2), Height(0));
    fixture.assert_transfer_is_retained();

    // Damage that cannot be repaired yet holds pruning back, although two buckets have every index.
    let refusal = Some(Fault::RefuseUpload("/repaired-segments/"));
    fixture.proxies[..2].iter().for_each(|proxy| proxy.set_fault(refusal));
    fixture.damage_objects("shared", "segments", Some("damaged"));
    wait_until("the confirmation is lowered", || fixture.get_archived_height(1) < height);
    fixture.proxies[2].set_fault(None);
    fixture.wait_for_confirmation(2);
    fixture.assert_transfer_is_retained();
    fixture.proxies[..2].iter().for_each(|proxy| proxy.set_fault(None));
    fixture.wait_for_validators(|status| status.history_start > height);

    // The scrub found that damage, and a lookup meets this. Only the other bucket has the blocks now.
    for (repaired_count, prefix, content) in
        [(1, "segments", None), (2, "indexes", Some("damaged")), (3, "indexes", None)]
    {
        fixture.damage_objects("second", prefix, content);
        fixture.assert_transfer_is_served(2);
        fixture.wait_for_archive(2, |status| status.repaired_window_count == repaired_count);
    }
    fixture.wait_for_confirmation(2);
    assert!(fixture.fetch_operator_path(2, "/ready").starts_with("HTTP/1.1 200"));
    let metrics = fixture.fetch_operator_path(2, "/metrics");
    assert!(metrics.contains("\ndalton_archive_repaired_windows_total 3\n"), "{metrics}");

    // Each bucket alone proves the transfer, and executes from genesis.
    fixture.testnet.stop_all().unwrap();
    for (index, bucket) in BUCKETS.into_iter().enumerate().skip(1) {
        fixture.assert_transfer_is_served(index);
        let command = format!("archive verify '{}' --execute", fixture.get_location(bucket));
        assert_eq!(fixture.workspace.run_json(0, &command)["first_height"], 1);
    }
}
