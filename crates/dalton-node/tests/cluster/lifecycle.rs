//! Configuration files, refusals to start, and failures that stop a node.

use std::fs;

use dalton_client::files;
use dalton_network::LinkConditions;
use dalton_node::{
    ClockStep, EmulationConfig, Node, NodeConfig, NodeError, NodeOptions, SourceClockEmulation,
    init_node,
};
use dalton_types::{Height, PrivateKey, Signer, ValidatorIndex};
use dalton_validator::{Action, StateMachine};

use crate::harness::{Cluster, get_unix_time_ms};
use crate::interception::replace_actions;

const MINIMAL_CONFIG: &str =
    "genesis_file = '/genesis.json'\nkey_file = 'key'\ndata_directory = 'data'\n";

#[track_caller]
fn assert_start_fails(config: &NodeConfig, expected: &str) {
    let error = Node::start(config, NodeOptions::default()).err().expect("the node started");
    assert!(error.to_string().contains(expected), "expected {expected:?}, found: {error}");
}

#[test]
fn a_config_has_loopback_defaults_resolves_paths_and_round_trips() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    fs::write(&path, format!("\u{feff}{}", MINIMAL_CONFIG.replace('\n', "\r\n"))).unwrap();
    let mut config = NodeConfig::load(&path).unwrap();
    let [key_file, data_directory] = ["key", "data"].map(|name| directory.path().join(name));
    assert_eq!(config, NodeConfig::new("/genesis.json", key_file, data_directory));
    assert!(config.peer_listen_address.ip().is_loopback());
    assert!(config.client_listen_address.ip().is_loopback());

    let steps = vec![ClockStep { at_ms: 5, offset_ms: -1.5 }];
    config.emulation = Some(EmulationConfig {
        extra_fsync_latency_ms: 2.0,
        source_clock: SourceClockEmulation { origin_unix_ms: 1 << 41, steps, ..Default::default() },
        network: Some(dalton_network::EmulationConfig { links: vec![LinkConditions::default()] }),
    });
    assert!(config.save(&path).is_err(), "an existing file was overwritten");
    config.save(&path.with_extension("copy")).unwrap();
    assert_eq!(NodeConfig::load(&path.with_extension("copy")).unwrap(), config);
}

#[test]
fn a_bad_config_file_is_rejected_with_the_key() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (text, expected) in [
        ("data_dir = 'x'", "unknown field `data_dir`"),
        ("[limits]\nmax_connections = 1", "unknown field `max_connections`"),
        ("client_listen_address = '7200'", "client_listen_address"),
        ("[limits]\nverification_thread_count = 0", "verification_thread_count is 0"),
        ("[emulation]\nextra_fsync_latency_ms = nan", "extra_fsync_latency_ms is NaN"),
        ("[emulation.source_clock]\ndrift_ppm = 50", "origin_unix_ms is 0"),
        ("[[peers]]\npublic_key = 'ab'\naddress = 'host:1'", "64 hexadecimal digits"),
    ] {
        fs::write(&file, format!("{MINIMAL_CONFIG}{text}")).unwrap();
        let message = NodeConfig::load(file.path()).unwrap_err().to_string();
        assert!(message.contains(expected), "expected {expected:?}, found: {message}");
    }
}

#[test]
fn the_error_for_an_unknown_key_counts_the_endpoints_that_answered() {
    let mut cluster = Cluster::create(2, |_| {});
    cluster.start_node(1, None);
    let mut config = cluster.configs[0].clone();
    config.key_file.set_file_name("unknown.key");
    files::save_private_key(&config.key_file, &PrivateKey::generate()).unwrap();
    config.endpoints = cluster.list_running_endpoints();
    assert_start_fails(&config, "(1 of 1 endpoints answered)");
    cluster.stop_node(1);
    let message = init_node(&config).unwrap_err().to_string();
    assert!(message.contains("(0 of 1 endpoints answered)"), "{message}");
}

#[test]
fn a_node_refuses_to_start_from_inconsistent_files() {
    let mut cluster = Cluster::create(2, |_| {});
    let config = cluster.configs[0].clone();
    let change_config = |change: &dyn Fn(&mut NodeConfig)| {
        let mut config = config.clone();
        change(&mut config);
        config
    };
    let (unknown_key, key_file) =
        (PrivateKey::generate(), config.key_file.with_file_name("unknown.key"));
    files::save_private_key(&key_file, &unknown_key).unwrap();
    let other_directory = cluster.configs[1].data_directory.clone();

    for (config, expected) in [
        (change_config(&|config| config.key_file = key_file.clone()), "not a validator in"),
        (change_config(&|config| config.peers.truncate(1)), "no entry for validator 1"),
        (change_config(&|config| config.peers.extend_from_within(1..)), "more than once"),
        (
            change_config(&|config| config.peers[0].public_key = unknown_key.get_public_key()),
            "not the public key of a genesis validator",
        ),
        (
            change_config(&|config| config.data_directory = other_directory.clone()),
            "belongs to validator",
        ),
        // The cluster holds the configured ports.
        (config.clone(), "cannot listen on peer_listen_address"),
    ] {
        assert_start_fails(&config, expected);
    }

    assert!(init_node(&config).unwrap_err().to_string().contains("not empty"));
    cluster.start_node(0, None);
    assert_start_fails(&config, "locked by another process");
    cluster.stop_node(0);
    fs::remove_file(config.data_directory.join("manifest")).unwrap();
    fs::remove_file(config.data_directory.join("data/manifest")).unwrap();
    assert_start_fails(&config, "not empty");
}

#[tokio::test]
async fn a_failed_write_stops_the_node_with_the_error() {
    let mut cluster = Cluster::create(1, |genesis| genesis.parameters.snapshot_interval_blocks = 8);
    cluster.start_node(0, None);
    let directory = &cluster.configs[0].data_directory;
    fs::rename(directory.join("snapshots"), directory.join("moved")).unwrap();
    let error = cluster.wait_for_failure(0).await;
    assert!(matches!(error, NodeError::Storage(_)), "{error}");
}

#[tokio::test]
async fn a_halt_from_a_wrapped_validator_stops_the_node_with_the_reason() {
    let mut cluster = Cluster::create(1, |_| {});
    let halt_at_first_commit = replace_actions(|validator| {
        validator.poll_action().map(|action| match action {
            Action::Commit(_) => Action::Halt { reason: "test".to_owned() },
            action => action,
        })
    });
    cluster.start_node(0, Some(halt_at_first_commit));
    assert_eq!(cluster.wait_for_failure(0).await.to_string(), "the validator halted: test");
}

#[tokio::test]
async fn block_time_follows_the_emulated_source_clocks() {
    const OFFSET_MS: u64 = 3_600_000;
    let mut cluster = Cluster::create(4, |_| {});
    for config in &mut cluster.configs {
        let create_link = |peer| LinkConditions {
            peer: ValidatorIndex(peer),
            delay_ms: 10.0,
            ..Default::default()
        };
        config.emulation = Some(EmulationConfig {
            extra_fsync_latency_ms: 2.0,
            source_clock: SourceClockEmulation {
                offset_ms: OFFSET_MS as f64,
                ..Default::default()
            },
            network: Some(dalton_network::EmulationConfig {
                links: (0..4).map(create_link).collect(),
            }),
        });
    }
    // Corrected clocks stay within 25 ms of their sources.
    let earliest_ms = get_unix_time_ms().add_ms(OFFSET_MS - 25);
    cluster.start_nodes(0..4).await;
    let status = cluster.wait_for_status(0, |status| status.committed_height >= Height(3)).await;
    assert!(
        (earliest_ms..get_unix_time_ms().add_ms(OFFSET_MS + 25))
            .contains(&status.committed_time_ms)
    );
}
