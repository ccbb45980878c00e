//! Authentication, mismatches and invalid input before a session.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use dalton_network::{Network, NetworkConfig};
use dalton_types::testing::{TestChain, derive_key};
use dalton_types::{Signer, ValidatorIndex};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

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

fn connect_stream(cluster: &Cluster) -> TcpStream {
    let stream = TcpStream::connect(cluster.get_address(ACCEPTOR)).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

#[track_caller]
fn expect_closed(mut stream: TcpStream) {
    if let Err(error) = stream.read_to_end(&mut Vec::new()) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
}

#[test]
fn garbage_is_refused_with_its_cause_and_leaves_the_session_intact() {
    let chain_id = Cluster::new(2).chain.context.chain_id.0;
    let encode_preamble = |version: u16, index: u16| {
        [&b"DALTONPR"[..], &version.to_le_bytes(), &chain_id, &index.to_le_bytes()].concat()
    };
    for (bytes, cause) in [
        (b"GET / HTTP/1.1\r\n".repeat(4), "does not speak the Dalton peer protocol"),
        (encode_preamble(1, 0), "protocol version 1, and this release needs at least 3"),
        (encode_preamble(99, 0), "needs at least protocol version 99, and this release has 3"),
        (encode_preamble(3, 1), "claims to be validator 1"),
        (encode_preamble(3, u16::MAX), "claims to be validator 65535"),
        ([encode_preamble(3, 0), vec![0xab; 1000]].concat(), "TLS failed"),
    ] {
        let cluster = create_logged_cluster();
        let (dialer, acceptor) = cluster.start_pair();
        let mut stream = connect_stream(&cluster);
        stream.write_all(&bytes).unwrap();
        wait_for_log_line(&[&format!("{} failed", stream.local_addr().unwrap()), cause]);
        expect_closed(stream);
        exchange_frames(&dialer, &acceptor);
    }
}

#[test]
fn silent_connections_are_closed_and_do_not_exclude_a_peer() {
    let cluster = Cluster::new(2);
    let acceptor = cluster.start_endpoint(ACCEPTOR);
    // More than the acceptor keeps. Both ends are in this process, which needs the descriptors.
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let streams: Vec<_> = (0..600).map(|_| connect_stream(&cluster)).collect();
    let dialer = cluster.start_endpoint(DIALER);
    expect_session(&dialer, &acceptor);
    streams.into_iter().for_each(expect_closed);
    exchange_frames(&dialer, &acceptor);
}

#[test]
fn host_name_is_resolved() {
    let cluster = Cluster::new(2);
    let mut config = cluster.create_config(DIALER);
    config.addresses[1] = config.addresses[1].replace("127.0.0.1", "localhost");
    expect_session(&cluster.start_with_config(DIALER, config), &cluster.start_endpoint(ACCEPTOR));
}

#[test]
fn invalid_configuration_is_refused() {
    let cluster = Cluster::new(2);
    let get_error = |change_config: fn(&mut NetworkConfig)| {
        let mut config = cluster.create_config(ValidatorIndex(0));
        change_config(&mut config);
        let listener = cluster.listeners[0].try_clone().unwrap();
        Network::start(config, listener, drop).err().unwrap().to_string()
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
