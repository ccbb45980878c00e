use std::io::Write;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use rustix::process::Signal;

use crate::support::{PROGRAM, Process, Workspace, read_lines_until, wait_until};

pub const START: &str = "node start --config node/config.toml";

/// Sets up a chain with one validator on ports that the operating system chooses.
pub fn init_validator() -> Workspace {
    let workspace = Workspace::new();
    let validator = workspace.generate_address("validator.key");
    let [alice, bob] = ["alice.key", "bob.key"].map(|name| workspace.generate_address(name));
    let accounts = format!("--account {alice}:1,000.00:operator --account {bob}:0");
    workspace.run_json(0, &format!("genesis create --validator {validator}:10 {accounts}"));
    let addresses = "--peer-listen 127.0.0.1:0 --client-listen 127.0.0.1:0";
    let inputs = "--genesis genesis.json --key validator.key";
    workspace.run_json(
        0,
        &format!("node init --new-chain --config node/config.toml {inputs} {addresses}"),
    );
    workspace
}

#[test]
fn manually_configured_validator_commits_and_stops_on_sigterm() {
    let workspace = init_validator();
    let mut node = workspace.spawn_command(START);
    let lines = read_lines_until(node.0.stderr.as_mut().unwrap(), "client_listen_address is ");
    let address = lines.last().unwrap().split_once("client_listen_address is ").unwrap().1;
    let address = address.split(' ').next().unwrap();
    let cluster = format!("--genesis genesis.json --endpoint 0={address}");
    workspace
        .run_json(0, &format!("transfer --key alice.key --to bob.key --amount 0.01 {cluster}"));
    assert_eq!(
        workspace.run_json(0, &format!("account get bob.key {cluster}"))["balance_cents"],
        1
    );
    workspace.assert_error(1, START, "another process");
    node.send_signal(Signal::TERM);
    node.wait_for_exit(0);
}

#[test]
fn a_validator_commits_although_its_log_is_closed_or_blocked() {
    for is_closed in [true, false] {
        let workspace = init_validator();
        let (reader, mut writer) = UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        while writer.write(&[0; 64]).is_ok() {}
        writer.set_nonblocking(false).unwrap();
        let _reader = (!is_closed).then_some(reader);
        let mut command = workspace.create_command(PROGRAM);
        command
            .args(START.split(' '))
            .stdout(OwnedFd::from(writer.try_clone().unwrap()))
            .stderr(OwnedFd::from(writer));
        let mut node = Process(command.spawn().unwrap());
        wait_until("the validator takes part in a key generation", || {
            assert_eq!(node.0.try_wait().unwrap(), None);
            workspace.get_path("node/data/sealing/secrets").exists()
        });
        node.send_signal(Signal::TERM);
        wait_until("the validator exits", || node.0.try_wait().unwrap().is_some());
        assert!(node.0.wait().unwrap().success());
    }
}

#[test]
fn new_chain_is_refused_while_an_endpoint_runs_and_gives_no_status() {
    let workspace = init_validator();
    // As a port that requires TLS does, it closes the connection.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || listener.accept().map(drop));
    let init = "node init --new-chain --config b.toml --genesis genesis.json --key validator.key";
    let endpoints = format!("--endpoint 0=127.0.0.1:1 --endpoint 0={address}");
    workspace.assert_error(1, &format!("{init} {endpoints}"), "the chain may have started");
}

#[test]
fn missing_data_directory_is_created_without_the_right_to_vote() {
    let workspace = init_validator();
    workspace.assert_error(1, "node init --new-chain --config node/config.toml", "node/data");
    workspace.assert_error(1, "node init --config node/config.toml", "After a disk loss");
    std::fs::remove_dir_all(workspace.get_path("node/data")).unwrap();
    let mut node = workspace.spawn_command(START);
    read_lines_until(node.0.stderr.as_mut().unwrap(), "has committed its Rejoin");
}

#[test]
fn bad_config_and_genesis_files_are_named_with_the_cause() {
    let workspace = init_validator();
    for (name, original, replacement, expected_cause) in [
        ("node/config.toml", "key_file", "keyfile", "keyfile"),
        ("node/config.toml", "127.0.0.1:0", "127.0.0.1", "invalid socket address"),
        ("node/config.toml", "validator.key", "alice.key", "not a validator in"),
        ("node/config.toml", "genesis.json", "absent.json", "absent.json"),
        ("genesis.json", "\"stake\": 10", "\"stake\": 0", "no stake at all"),
        ("genesis.json", "\"version\": 1", "\"version\": 9", "version is 9"),
        ("genesis.json", "\"validators\"", "validators", "line"),
        ("genesis.json", "\"dalton\"", "\"other\"", "chain"),
    ] {
        let content = workspace.read_file(name);
        assert!(content.contains(original), "{content}");
        workspace.write_file(name, content.replace(original, replacement));
        workspace.assert_error(1, START, expected_cause);
        workspace.write_file(name, content);
    }
}

#[test]
fn init_needs_every_peer_and_defaults_to_loopback() {
    let workspace = Workspace::new();
    let peer = ["a.key", "b.key"].map(|name| workspace.generate_key(name))[1].clone();
    workspace.run_json(0, "genesis create --validator a.key --validator b.key");
    let init = "node init --new-chain --config a.toml --genesis genesis.json --key a.key";
    workspace.assert_error(1, init, "--peer 1=HOST:PORT");
    let report = workspace.run_json(0, &format!("{init} --peer 1=127.0.0.1:7101"));
    assert_eq!(report["peer_listen_address"], "127.0.0.1:7100");
    assert_eq!(report["client_listen_address"], "127.0.0.1:7200");
    assert!(workspace.read_file("a.toml").contains(&peer));
}

/// Without a handler, the first process of a container would not receive the signal at all.
#[test]
fn sigterm_stops_a_validator_that_is_still_starting() {
    let workspace = init_validator();
    std::fs::remove_file(workspace.get_path("genesis.json")).unwrap();
    assert!(workspace.create_command("mkfifo").arg("genesis.json").status().unwrap().success());
    let node = workspace.spawn_command(START);
    // This returns once the validator reads the genesis file, which then blocks.
    let _writer = std::fs::File::create(workspace.get_path("genesis.json")).unwrap();
    node.send_signal(Signal::TERM);
    node.wait_for_exit(0);
}
