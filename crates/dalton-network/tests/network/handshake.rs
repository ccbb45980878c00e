//! Authentication, mismatches and invalid input before a session.

use std::io::Write;
use std::net::UdpSocket;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use dalton_network::{Network, NetworkConfig, probe_peer};
use dalton_transport::Probe;
use dalton_types::testing::{TestChain, derive_key};
use dalton_types::{Signer, ValidatorIndex};

use crate::cluster::*;

/// The warnings of every test in this process.
static LOG: LazyLock<Mutex<Vec<u8>>> = LazyLock::new(|| {
    struct LogWriter;
    impl Write for LogWriter {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            LOG.lock().unwrap().write(bytes)
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }
    tracing_subscriber::fmt()
        .with_ansi(false)
        .with_max_level(tracing::Level::WARN)
        .with_writer(|| LogWriter)
        .init();
    Mutex::default()
});

fn create_logged_cluster() -> Cluster {
    LazyLock::force(&LOG);
    Cluster::new(2)
}

#[track_caller]
fn wait_for_log_line(fragments: &[&str]) {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let log = String::from_utf8(LOG.lock().unwrap().clone()).unwrap();
        if log.lines().any(|line| fragments.iter().all(|fragment| line.contains(fragment))) {
            return;
        }
        assert!(Instant::now() < deadline, "no line has {fragments:?} in:\n{log}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn wrong_key_is_refused_in_both_roles() {
    for (impostor_index, honest_index) in [(DIALER, ACCEPTOR), (ACCEPTOR, DIALER)] {
        let cluster = create_logged_cluster();
        let private_key = derive_key("impostor", 0);
        let other_chain = TestChain::with_genesis_change(&[1, 1], 1, |genesis| {
            genesis.validators[impostor_index.to_usize()].public_key = private_key.get_public_key();
        });
        let mut context = (*cluster.chain.context).clone();
        context.validators = other_chain.context.validators.clone();
        let config = cluster.create_config(impostor_index);
        let config = NetworkConfig { context: Arc::new(context), private_key, ..config };
        let impostor = cluster.start_with_config(impostor_index, config);
        let honest = cluster.start_endpoint(honest_index);
        wait_for_log_line(&[
            "key differs from the one in the validator set",
            &format!("peer={impostor_index}"),
        ]);
        assert!(honest.events.recv_timeout(Duration::from_millis(500)).is_err());

        drop(impostor);
        let _replacement = cluster.start_endpoint(impostor_index);
        assert_eq!(honest.expect_connected(), impostor_index);
    }
}

#[test]
fn wrong_chain_is_logged_at_both_ends() {
    let cluster = create_logged_cluster();
    let change_name = |genesis: &mut dalton_types::Genesis| genesis.chain_name = "other".to_owned();
    let context = TestChain::with_genesis_change(&[1, 1], 1, change_name).context;
    let (own_id, other_id) = (cluster.chain.context.chain_id, context.chain_id);
    let config = NetworkConfig { context, ..cluster.create_config(DIALER) };
    let (dialer, acceptor) =
        (cluster.start_with_config(DIALER, config), cluster.start_endpoint(ACCEPTOR));
    wait_for_log_line(&[&format!("is on chain {other_id}, expected {own_id}")]);
    wait_for_log_line(&[&format!("is on chain {own_id}, expected {other_id}")]);
    assert!(dialer.events.try_recv().is_err() && acceptor.events.try_recv().is_err());
}

#[test]
fn one_cause_does_not_suppress_the_warning_about_another() {
    let cluster = create_logged_cluster();
    let _acceptor = cluster.start_endpoint(ACCEPTOR);
    let key = cluster.chain.validator_keys[DIALER.to_usize()].get_public_key();
    let probe = Probe::create_request(cluster.chain.context.chain_id, ValidatorIndex(77), key);
    for probe in [probe.clone(), Probe { versions: 3..=3, ..probe }] {
        let socket = &cluster.sockets[DIALER.to_usize()];
        socket.send_to(&probe.encode(), cluster.get_address(ACCEPTOR)).unwrap();
    }
    wait_for_log_line(&["claims to be validator 77"]);
    wait_for_log_line(&["protocol version 3", "upgrade the remote validator"]);
}

#[test]
fn garbage_is_not_answered_and_leaves_the_session_intact() {
    let cluster = Cluster::new(2);
    let (dialer, acceptor) = cluster.start_pair();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for (flags, length) in (0..=u8::MAX).zip([0, 1, 6, 40, 1200, 1500, 9000].into_iter().cycle()) {
        socket.send_to(&vec![flags; length], cluster.get_address(ACCEPTOR)).unwrap();
        exchange_frames(&dialer, &acceptor);
    }
    socket.set_nonblocking(true).unwrap();
    assert_eq!(socket.recv(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[test]
fn a_probe_checks_the_identity_and_leaves_the_session_intact() {
    let cluster = Cluster::new(2);
    let (dialer, acceptor) = cluster.start_pair();
    let probe_as = |index: ValidatorIndex| {
        let key = cluster.chain.validator_keys[index.to_usize()].get_public_key();
        probe_peer(&cluster.get_address(ACCEPTOR), cluster.chain.context.chain_id, index, key)
    };
    probe_as(ACCEPTOR).unwrap();
    assert!(probe_as(DIALER).unwrap_err().to_string().contains("claims to be validator 1"));
    exchange_frames(&dialer, &acceptor);
}

#[test]
fn one_correct_address_is_enough() {
    for (index, peer) in [(DIALER, ACCEPTOR), (ACCEPTOR, DIALER)] {
        let (cluster, unused) = (Cluster::new(2), UdpSocket::bind("127.0.0.1:0").unwrap());
        let mut config = cluster.create_config(index);
        config.addresses[peer.to_usize()] = unused.local_addr().unwrap().to_string();
        let (endpoint, other) =
            (cluster.start_with_config(index, config), cluster.start_endpoint(peer));
        assert_eq!([endpoint.expect_connected(), other.expect_connected()], [peer, index]);
    }
}

#[test]
fn host_name_is_resolved() {
    let cluster = Cluster::new(2);
    let [dialer, acceptor] = [DIALER, ACCEPTOR].map(|index| {
        let mut config = cluster.create_config(index);
        config.addresses.iter_mut().for_each(|text| *text = text.replace("127.0.0.1", "localhost"));
        cluster.start_with_config(index, config)
    });
    expect_session(&dialer, &acceptor);
}

#[test]
fn invalid_configuration_is_refused() {
    let cluster = Cluster::new(2);
    let get_error = |change_config: fn(&mut NetworkConfig)| {
        let mut config = cluster.create_config(ValidatorIndex(0));
        change_config(&mut config);
        let socket = cluster.sockets[0].try_clone().unwrap();
        Network::start(config, socket, drop).err().unwrap().to_string()
    };
    assert_eq!(
        get_error(|config| config.addresses.truncate(1)),
        "1 peer addresses are configured for 2 validators"
    );
    assert_eq!(
        get_error(|config| config.addresses[1] = "localhost".to_owned()),
        "address \"localhost\" of validator 1 is not of the form host:port"
    );
    let error = get_error(|config| config.private_key = derive_key("unknown", 0));
    assert!(error.ends_with("is not in the validator set"), "{error}");
}
