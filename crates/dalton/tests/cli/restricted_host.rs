//! Nodes and commands on the host that `restricted_host.c` emulates.

use std::io::Write;
use std::net::{Ipv6Addr, SocketAddr, TcpStream};

use dalton_client::{Client, files};
use dalton_node::NodeConfig;
use dalton_node_archive::ArchiveConfig;
use dalton_testnet::{Launcher, Testnet, TestnetSpec};
use dalton_types::{Height, ValidatorIndex};
use rustix::process::{Signal, kill_process};
use tokio::runtime::Runtime;

use crate::support::{
    PROGRAM, Process, TIMEOUT, Workspace, convert_pid, create_client_config, wait_until,
};

const THREAD_LIMIT_FILE: &str = "thread-limit";
const PID_FILE: &str = "pids";
const SNAPSHOT_INTERVAL_BLOCKS: u64 = 32;

/// Returns the arguments of `env` that run the program on that host.
fn build_host(workspace: &Workspace) -> [String; 3] {
    if !workspace.get_path("host.so").exists() {
        workspace.write_file("host.c", include_str!("restricted_host.c"));
        let mut compiler = workspace.create_command("cc");
        compiler.args(["-shared", "-fPIC", "-o", "host.so", "host.c", "-ldl"]);
        Process(compiler.spawn().unwrap()).wait_for_exit(0);
    }
    [
        format!("LD_PRELOAD={}", workspace.get_path("host.so").display()),
        format!("THREAD_LIMIT_FILE={}", workspace.get_path(THREAD_LIMIT_FILE).display()),
        PROGRAM.to_owned(),
    ]
}

/// The process appends its id to [`PID_FILE`].
fn create_launcher(workspace: &Workspace, command: &str) -> Launcher {
    let pid_file = workspace.get_path(PID_FILE).display().to_string();
    let script = ["-c", r#"echo $$ >> "$0" && exec env "$@""#, &pid_file].map(String::from);
    let arguments = [command, "start", "--config"].map(String::from);
    Launcher::new("/bin/sh", [script, build_host(workspace), arguments].concat())
}

fn restart_validators(testnet: &mut Testnet, workspace: &Workspace, runtime: &Runtime) {
    testnet.stop_all().unwrap();
    testnet.start_all(&create_launcher(workspace, "node")).unwrap();
    runtime.block_on(testnet.wait_until_committing(TIMEOUT)).unwrap();
}

fn fetch_path(address: SocketAddr, path: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    std::io::read_to_string(stream).unwrap()
}

fn start_with_snapshots(workspace: &Workspace) -> (Testnet, Client) {
    let shorten_intervals = |spec: &mut TestnetSpec| {
        spec.parameters.snapshot_interval_blocks = SNAPSHOT_INTERVAL_BLOCKS;
        spec.parameters.block_interval_ms = 50;
    };
    let testnet = workspace.start_testnet_with(1, shorten_intervals, |_| {});
    let config = create_client_config(testnet.get_layout());
    let client = Client::new(testnet.get_layout().get_context().clone(), config).unwrap();
    (testnet, client)
}

/// Checks that a validator and an archive keep committing, storing and serving after `inject_fault`.
fn check_nodes_survive(inject_fault: impl FnOnce(&Workspace)) {
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let _context = runtime.enter();
    let (mut testnet, client) = start_with_snapshots(&workspace);
    let layout = testnet.get_layout();
    layout.add_archive(|config, _| config.window_ms = 500).unwrap();
    let archive_address = layout.read_archive_address(0).unwrap();
    restart_validators(&mut testnet, &workspace, &runtime);
    testnet.start_archives(&create_launcher(&workspace, "archive")).unwrap();
    let get_archive_status = || runtime.block_on(client.get_archive_status(&archive_address));
    wait_until("the archive answers", || get_archive_status().is_ok());
    let config_file = testnet.get_layout().get_archive_directory(0).join("config.toml");
    let http_address = ArchiveConfig::load(&config_file).unwrap().http_listen_address;
    fetch_path(http_address.unwrap(), "/v1/status");

    inject_fault(&workspace);
    // The archive gets its first block only now.
    let operator = files::load_private_key(&workspace.get_path("operator.key")).unwrap();
    let registration = testnet.get_layout().register_archives(&client, &operator);
    let result = runtime.block_on(tokio::time::timeout(TIMEOUT, registration));
    testnet.check_processes().unwrap();
    result.unwrap().unwrap();
    // After the restart, this block is on disk only.
    runtime.block_on(client.get_block(Some(Height(1)), true)).unwrap();
    let height = runtime.block_on(client.get_block(None, false)).unwrap().certified.header.height;
    wait_until("the archive confirms a snapshot interval", || {
        testnet.check_processes().unwrap();
        let expected_height = height.add_blocks(SNAPSHOT_INTERVAL_BLOCKS);
        get_archive_status().is_ok_and(|status| status.confirmed_height >= expected_height)
    });
}

#[test]
fn a_thread_limit_stops_neither_a_validator_nor_an_archive() {
    check_nodes_survive(|workspace| workspace.write_file(THREAD_LIMIT_FILE, ""));
}

#[test]
fn the_signals_of_a_log_rotation_stop_neither_a_validator_nor_an_archive() {
    check_nodes_survive(|workspace| {
        for pid in workspace.read_file(PID_FILE).lines() {
            let pid = convert_pid(pid.parse().unwrap());
            for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
                kill_process(pid, signal).unwrap();
            }
        }
    });
}

#[test]
fn a_validator_at_its_thread_limit_stops_cleanly() {
    let workspace = crate::node::init_validator();
    let mut command = workspace.create_command("env");
    command.args(build_host(&workspace)).args(crate::node::START.split(' '));
    let node = Process(command.spawn().unwrap());
    wait_until("the validator votes", || workspace.get_path("node/data/sealing/secrets").exists());
    workspace.write_file(THREAD_LIMIT_FILE, "");
    node.send_signal(Signal::TERM);
    node.wait_for_exit(0);
}

#[test]
fn submissions_need_neither_proc_nor_a_second_thread() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(1);
    workspace.write_file(THREAD_LIMIT_FILE, "");
    let run_command = |arguments: &str| -> serde_json::Value {
        let mut command = workspace.create_command("env");
        command.args(build_host(&workspace)).args(arguments.split(' ')).arg("--json");
        serde_json::from_str(&Process(command.spawn().unwrap()).wait_for_exit(0).0).unwrap()
    };
    let report = run_command(
        "auction create --key operator.key --offering 1000 --direction borrow --reserve-rate 5% \
         --cutoff +1h --maturity +30d",
    );
    let auction_id = report["auction_id"].as_str().unwrap();
    workspace.write_file("bids.csv", "amount,rate\n900,4%\n500,3%\n");
    run_command(&format!("auction bid --key alice.key --auction {auction_id} --sheet bids.csv"));
}

#[test]
fn every_port_on_the_ipv6_wildcard_serves_ipv4_despite_bindv6only() {
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let listen_on_wildcard = |config: &mut NodeConfig| {
        [&mut config.peer_listen_address, &mut config.client_listen_address]
            .into_iter()
            .chain(&mut config.http_listen_address)
            .chain(&mut config.operator_listen_address)
            .for_each(|address| address.set_ip(Ipv6Addr::UNSPECIFIED.into()));
    };
    let mut testnet = workspace.start_testnet_with(4, |_| {}, listen_on_wildcard);
    restart_validators(&mut testnet, &workspace, &runtime);
    let config =
        NodeConfig::load(&testnet.get_layout().get_config_file(ValidatorIndex(0))).unwrap();
    for (address, path) in
        [(config.http_listen_address, "/v1/status"), (config.operator_listen_address, "/live")]
    {
        let address = SocketAddr::from(([127, 0, 0, 1], address.unwrap().port()));
        assert!(fetch_path(address, path).starts_with("HTTP/1.0 200"));
    }
}
