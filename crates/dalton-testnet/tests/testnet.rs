//! Layout and process control, with shell scripts in place of validators.

use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use dalton_client::files;
use dalton_node::NodeConfig;
use dalton_testnet::{Launcher, Layout, Lifetime, Testnet, TestnetError, TestnetSpec, Topology};
use dalton_types::{GenesisAccount, PrivateKey, Roles, Signer, ValidatorIndex};

const FIRST: ValidatorIndex = ValidatorIndex(0);

fn create_testnet(directory: &Path, validator_count: usize, lifetime: Lifetime) -> Testnet {
    let spec = TestnetSpec::new(validator_count, Topology::create_local());
    Testnet::new(Layout::create(directory, &spec, |_, _| {}).unwrap(), lifetime).unwrap()
}

fn reopen_testnet(directory: &Path) -> Result<Testnet, TestnetError> {
    Testnet::new(Layout::open(directory)?, Lifetime::Detached)
}

fn create_launcher(script: &str) -> Launcher {
    Launcher::new("sh", ["-c", script])
}

#[test]
fn layout_has_an_account_table_and_directed_link_delays() {
    let directory = tempfile::tempdir().unwrap();
    let matrix = vec![vec![2.0, 100.0], vec![60.0, 4.0]];
    let mut spec =
        TestnetSpec::new(3, Topology::new(vec!["a".into(), "b".into()], matrix).unwrap());
    let public_key = PrivateKey::generate().get_public_key();
    spec.table_accounts.push(GenesisAccount {
        public_key,
        balance_cents: 1,
        roles: Roles::default(),
    });
    let layout = Layout::create(directory.path(), &spec, |_, _| {}).unwrap();
    let config = NodeConfig::load(&layout.get_config_file(FIRST)).unwrap();
    let table = std::fs::read(config.account_table_file.unwrap()).unwrap();
    assert_eq!(dalton_types::decode(&table), Ok(spec.table_accounts));
    let links = config.emulation.unwrap().network.unwrap().links;
    let delays: Vec<_> = links.iter().map(|link| (link.peer.0, link.delay_ms)).collect();
    assert_eq!(delays, [(1, 30.0), (2, 1.0)]);
}

#[test]
fn stopped_testnet_moves_when_its_port_is_taken() {
    let directory = tempfile::tempdir().unwrap();
    let testnet = create_testnet(directory.path(), 2, Lifetime::Detached);
    let taken_address = testnet.get_layout().get_endpoints()[1].address.clone();
    let _listener = TcpListener::bind(&taken_address).unwrap();
    drop(testnet);

    let testnet = reopen_testnet(directory.path()).unwrap();
    let layout = testnet.get_layout();
    let endpoints = files::load_endpoints(&layout.get_endpoints_file()).unwrap();
    assert_ne!(endpoints[1].address, taken_address);
    assert_eq!(Layout::open(directory.path()).unwrap().get_endpoints(), endpoints);
    let [first, second] = [0, 1]
        .map(|index| NodeConfig::load(&layout.get_config_file(ValidatorIndex(index))).unwrap());
    assert_eq!(second.client_listen_address.to_string(), endpoints[1].address);
    assert_eq!(first.peers[1].address, second.peer_listen_address.to_string());
}

#[test]
fn reopened_testnet_keeps_its_ports_after_its_detached_validators_stop() {
    let directory = tempfile::tempdir().unwrap();
    let mut testnet = create_testnet(directory.path(), 1, Lifetime::Detached);
    testnet.start_validator(FIRST, &create_launcher("exec sleep 300")).unwrap();
    let (mut lock_address, client_address) = testnet.get_layout().get_reserved_addresses(FIRST);
    lock_address.set_port(lock_address.port() - 1);
    let listener = TcpListener::bind(client_address).unwrap();
    testnet.detach();

    let mut testnet = reopen_testnet(directory.path()).unwrap();
    assert_eq!(testnet.stop_all().unwrap(), 1);
    drop(listener);
    assert!(TcpListener::bind(lock_address).is_err(), "another testnet can reserve the ports");
}

#[test]
fn killed_validator_restarts_and_a_paused_one_stops() {
    let directory = tempfile::tempdir().unwrap();
    let mut testnet = create_testnet(directory.path(), 2, Lifetime::Attached);
    let launcher = create_launcher("exec cat");
    testnet.start_all(&launcher).unwrap();
    let result = testnet.start_validator(FIRST, &launcher);
    assert!(matches!(result, Err(TestnetError::AlreadyRunning(FIRST))));
    assert!(matches!(reopen_testnet(directory.path()), Err(TestnetError::DirectoryLocked(_))));
    testnet.kill_validators(&[FIRST]).unwrap();
    assert!(matches!(testnet.resume_validator(FIRST), Err(TestnetError::NotRunning(FIRST))));
    testnet.check_processes().unwrap();
    testnet.start_validator(FIRST, &launcher).unwrap();
    testnet.pause_validator(FIRST).unwrap();
    assert_eq!(testnet.stop_all().unwrap(), 2);
    assert_eq!(testnet.find_pid(FIRST).unwrap(), None);
}

#[test]
fn stop_signals_a_detached_validator_but_not_a_reused_pid() {
    let directory = tempfile::tempdir().unwrap();
    let mut testnet = create_testnet(directory.path(), 2, Lifetime::Detached);
    testnet.start_validator(FIRST, &create_launcher("exec sleep 300")).unwrap();
    let pid = testnet.find_pid(FIRST).unwrap();
    testnet.detach();
    let mut unrelated = Command::new("sleep").arg("300").spawn().unwrap();
    std::fs::write(directory.path().join("validator-1/node.pid"), unrelated.id().to_string())
        .unwrap();

    let mut testnet = reopen_testnet(directory.path()).unwrap();
    assert_eq!(testnet.find_pid(FIRST).unwrap(), pid);
    assert_eq!(testnet.stop_all().unwrap(), 1);
    assert_eq!(testnet.find_pid(FIRST).unwrap(), None);
    assert_eq!(unrelated.try_wait().unwrap(), None);
    unrelated.kill().and_then(|()| unrelated.wait()).unwrap();
}

#[tokio::test]
async fn wait_reports_a_timeout_or_the_log_of_an_exited_validator() {
    let directory = tempfile::tempdir().unwrap();
    let mut testnet = create_testnet(directory.path(), 2, Lifetime::Attached);
    testnet.start_validator(FIRST, &create_launcher("exec cat")).unwrap();
    let result = testnet.wait_until_committing(Duration::ZERO).await;
    assert!(matches!(result, Err(TestnetError::CommitTimeout { validator: FIRST, .. })));

    testnet.start_all(&create_launcher("echo disk is full >&2; exit 3")).unwrap();
    let error = testnet.wait_until_committing(Duration::from_secs(120)).await.unwrap_err();
    let message = error.to_string();
    assert!(message.starts_with("validator 1 exited (exit status: 3)"), "{message}");
    assert!(message.ends_with("\ndisk is full"), "{message}");
}
