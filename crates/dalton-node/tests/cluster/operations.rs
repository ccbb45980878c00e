//! The operator port, the doctor and the clean stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use dalton_client::protocol::{Query, Reply};
use dalton_node::{Finding, NodeConfig, NodeError, Severity, diagnose_node};
use dalton_types::{ConfigurationChange, Height, PrivateKey, Refusal, Signer, ValidatorIndex};
use dalton_validator::{Event, PeerMessage};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Cluster, Load, await_with_timeout, wait_until};
use crate::http_client::HttpClient;
use crate::interception::drop_events;
use crate::recovery::check_validator;
use crate::repair::{commit_in_separate_blocks, damage_transaction};

const ALERT_RULES: &str = include_str!("../../../../packaging/alerts.yml");

fn create_cluster() -> Cluster {
    let mut cluster = Cluster::create(4, |_| {});
    for config in &mut cluster.configs {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        config.http_listen_address = Some(listener.local_addr().unwrap());
        cluster.http_listeners.push(listener);
        config.operator_listen_address = Some("127.0.0.1:0".parse().unwrap());
    }
    cluster
}

/// Returns the status code and the body.
pub async fn fetch_path(cluster: &Cluster, index: usize, path: &str) -> (u16, String) {
    let address = cluster.nodes[index].as_ref().unwrap().get_operator_address().unwrap();
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(format!("GET {path} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
    let mut response = String::new();
    await_with_timeout(stream.read_to_string(&mut response)).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}

async fn find_metric(cluster: &Cluster, name: &str) -> Option<f64> {
    let (_, text) = fetch_path(cluster, 0, "/metrics").await;
    parse_metric(&text, name)
}

pub fn parse_metric(text: &str, name: &str) -> Option<f64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

#[tokio::test]
async fn readiness_names_the_cause_and_liveness_does_not_need_a_quorum() {
    let mut cluster = create_cluster();
    cluster.configs[2].limits.min_free_disk_mib = u32::MAX;
    (0..2).for_each(|index| cluster.start_node(index, None));
    let cause = "no_quorum: the connected validators hold stake 2; a quorum needs 3; \
                 unreachable: [2, 3]\n";
    wait_until(async || fetch_path(&cluster, 0, "/ready").await == (503, cause.to_owned())).await;
    assert_eq!(fetch_path(&cluster, 0, "/live").await.0, 200);
    assert_eq!(fetch_path(&cluster, 0, "/other").await.0, 404);
    assert_eq!(find_metric(&cluster, "dalton_ready").await, Some(0.0));

    cluster.start_node(2, None);
    wait_until(async || fetch_path(&cluster, 0, "/ready").await.0 == 200).await;
    wait_until(async || fetch_path(&cluster, 2, "/ready").await.1.starts_with("disk_full")).await;
}

#[tokio::test]
async fn metrics_follow_the_chain_and_include_all_that_alerts_use() {
    let mut cluster = create_cluster();
    cluster.start_nodes(0..3).await;
    cluster.commit_transfers(20).await;
    for (name, minimum) in [
        ("dalton_committed_transactions_total", 20.0),
        ("dalton_sealing_key_ready", 1.0),
        ("dalton_commit_lag_seconds_count", 1.0),
        ("dalton_peer_reachable{peer=\"1\"}", 1.0),
        ("dalton_peer_round_trip_seconds{peer=\"1\"}", f64::MIN_POSITIVE),
    ] {
        wait_until(async || find_metric(&cluster, name).await >= Some(minimum)).await;
    }
    assert_eq!(find_metric(&cluster, "dalton_peer_reachable{peer=\"3\"}").await, Some(0.0));
    let name = "dalton_sealing_keys_without_shares";
    wait_until(async || find_metric(&cluster, name).await == Some(0.0)).await;

    let (_, text) = fetch_path(&cluster, 0, "/metrics").await;
    let list_names = |text: &str| -> Vec<String> {
        let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
        words.filter(|word| word.starts_with("dalton_")).map(str::to_owned).collect()
    };
    let exported = list_names(&text);
    for name in list_names(ALERT_RULES) {
        assert!(exported.contains(&name), "an alert uses {name}, which is not in {text}");
    }
}

#[tokio::test]
async fn a_stall_shows_while_the_clock_is_behind_the_last_block() {
    let mut cluster = create_cluster();
    for config in &mut cluster.configs {
        config.emulation.get_or_insert_default().source_clock.offset_ms = 3.6e6;
    }
    cluster.start_nodes(0..4).await;
    for index in 0..4 {
        cluster.wait_for_height(index, Height(1)).await;
    }
    for index in 0..4 {
        cluster.stop_node(index);
        cluster.configs[index].emulation.get_or_insert_default().source_clock.offset_ms = 0.0;
    }
    (0..4).for_each(|index| cluster.start_node(index, None));
    wait_until(async || find_metric(&cluster, "dalton_last_block_age_seconds").await > Some(4.0))
        .await;
    wait_until(async || fetch_path(&cluster, 0, "/ready").await.1.starts_with("clock_behind"))
        .await;
}

#[tokio::test]
async fn a_validator_whose_log_does_not_sync_is_neither_ready_nor_voting() {
    let mut cluster = create_cluster();
    cluster.start_node(0, Some(drop_events(|_, event| matches!(event, Event::Persisted { .. }))));
    cluster.start_nodes(1..4).await;
    wait_until(async || fetch_path(&cluster, 0, "/ready").await.1.starts_with("disk_stalled"))
        .await;
    let replication = cluster.create_client().get_replication_status(ValidatorIndex(0)).await;
    assert!(replication.unwrap().is_unable_to_vote);
    assert_eq!(find_metric(&cluster, "dalton_voting").await, Some(0.0));
}

async fn wait_for_metric(cluster: &Cluster, name: &str, expected: f64) {
    wait_until(async || find_metric(cluster, name).await == Some(expected)).await;
}

/// Returns whether each interface of validator 0 lets the next validator go down.
async fn list_readiness_answers(cluster: &Cluster) -> [(&'static str, bool); 8] {
    let mut http = HttpClient::connect(cluster.get_http_address(0), None).await;
    let replication = cluster.create_client().get_replication_status(ValidatorIndex(0)).await;
    let findings = diagnose_node(&cluster.configs[0], None).await.unwrap();
    let is_ok = |finding: &Finding| finding.check == "state" && finding.severity == Severity::Ok;
    let status = http.get_answer("/v1/status").await;
    [
        ("/ready", fetch_path(cluster, 0, "/ready").await.0 == 200),
        ("dalton_ready", find_metric(cluster, "dalton_ready").await == Some(1.0)),
        ("status", cluster.wait_for_status(0, |_| true).await.is_ready()),
        ("replication status", replication.unwrap().is_complete()),
        ("is_rejoining", status["is_current"] == true && status["is_rejoining"] == false),
        ("/v1/status", status["is_ready"] == true),
        ("/v1/health", http.get_json("/v1/health").await.1["is_ready"] == true),
        ("doctor", findings.iter().any(is_ok)),
    ]
}

async fn assert_not_ready(cluster: &Cluster, expected_cause: &str) {
    let answers = list_readiness_answers(cluster).await;
    assert!(answers.iter().all(|(_, is_ready)| !is_ready), "{answers:?}");
    wait_until(async || fetch_path(cluster, 0, "/ready").await.1.starts_with(expected_cause)).await;
}

async fn wait_until_ready(cluster: &Cluster) {
    wait_until(async || list_readiness_answers(cluster).await.iter().all(|answer| answer.1)).await;
}

#[tokio::test]
async fn a_halt_names_the_peers_that_cannot_vote() {
    for has_lost_logs in [true, false] {
        let mut cluster = create_cluster();
        (0..2).for_each(|index| cluster.start_node(index, None));
        for index in 2..4 {
            if has_lost_logs {
                std::fs::remove_dir_all(&cluster.configs[index].data_directory).unwrap();
            }
            let stall_log = drop_events(|_, event| matches!(event, Event::Persisted { .. }));
            cluster.start_node(index, (!has_lost_logs).then_some(stall_log));
        }
        let cause = if has_lost_logs { "rejoining: [2, 3]" } else { "disk stalled: [2, 3]" };
        wait_until(async || {
            let (_, text) = fetch_path(&cluster, 0, "/ready").await;
            text.starts_with("no_voting_quorum") && text.contains(cause)
        })
        .await;
        assert_not_ready(&cluster, "no_voting_quorum").await;
    }
}

#[tokio::test]
async fn a_validator_on_a_new_disk_is_rejoining_until_it_has_new_shares() {
    let mut cluster = create_cluster();
    cluster.start_nodes(0..4).await;
    wait_for_metric(&cluster, "dalton_sealing_key_ready", 1.0).await;
    (0..4).for_each(|index| cluster.stop_node(index));
    std::fs::remove_dir_all(&cluster.configs[0].data_directory).unwrap();
    let is_blocked = Arc::new(AtomicBool::new(true));
    for index in 0..4 {
        let is_blocked = is_blocked.clone();
        let wrapper = drop_events(move |_, event| {
            is_blocked.load(Ordering::Relaxed)
                && matches!(event, Event::Message { message: PeerMessage::Sealing(_), .. })
        });
        cluster.start_node(index, Some(wrapper));
    }
    cluster.wait_for_status(0, |status| status.is_voting && status.is_current).await;
    assert_eq!(find_metric(&cluster, "dalton_rejoining").await, Some(1.0));
    let client = cluster.create_client();
    assert!(client.get_replication_status(ValidatorIndex(0)).await.unwrap().lacks_shares);
    assert_not_ready(&cluster, "missing_shares").await;
    // A reshare affects all validators at once, and a load balancer must keep them.
    wait_until(async || fetch_path(&cluster, 0, "/serving").await.0 == 200).await;
    cluster.connect_http(0, None).await;
    is_blocked.store(false, Ordering::Relaxed);
    wait_until_ready(&cluster).await;
    wait_for_metric(&cluster, "dalton_rejoining", 0.0).await;
}

#[tokio::test]
async fn a_validator_is_rejoining_until_its_history_is_complete() {
    let mut cluster = create_cluster();
    cluster.start_nodes(0..4).await;
    let (transaction, _) = commit_in_separate_blocks(&cluster, 1).await.remove(0);
    (0..4).for_each(|index| cluster.stop_node(index));
    cluster.start_node(0, None);
    damage_transaction(&cluster, 0, &transaction);
    cluster.open_connection(0).await.send_query(Query::Transaction(transaction.get_id())).await;
    cluster.wait_for_status(0, |status| status.history_start > Height(1)).await;
    let reply = cluster.open_connection(0).await.send_query(Query::ReplicationStatus).await;
    let Reply::ReplicationStatus(replication) = reply else { panic!("{reply:?}") };
    assert!(replication.lacks_history && replication.status.is_rejoining);
    assert!(replication.status.is_voting);
    assert_eq!(find_metric(&cluster, "dalton_rejoining").await, Some(1.0));
    cluster.start_nodes(1..4).await;
    wait_until_ready(&cluster).await;
    wait_for_metric(&cluster, "dalton_rejoining", 0.0).await;
}

#[tokio::test]
async fn a_stopping_leader_is_replaced_while_it_still_runs() {
    let mut cluster = create_cluster();
    cluster.start_nodes(0..4).await;
    let load = Load::start(&cluster);
    let mut committed = cluster.commit_transfers(5).await;
    let leader = cluster.wait_for_status(0, |status| status.leader.is_some()).await.leader.unwrap();
    let index = leader.to_usize();
    cluster.nodes[index].as_ref().unwrap().hand_over();

    for observer in 0..4 {
        cluster.wait_for_status(observer, |status| status.leader != Some(leader)).await;
    }
    assert!(fetch_path(&cluster, index, "/ready").await.1.starts_with("stopping"));
    let mut connection = cluster.open_connection(index).await;
    let refusal = connection.submit_transaction(&cluster.sign_transfer(2)).await.unwrap_err();
    assert_eq!(refusal, Refusal::Unavailable);
    // It still votes: without it and one other validator there would be no quorum.
    cluster.stop_node((index + 1) % 4);
    committed.extend(cluster.commit_transfers(5).await);
    committed.extend(load.stop().await);
    check_validator(&cluster, (index + 2) % 4, &committed).await;
}

async fn run_check(config: &NodeConfig, check: &str) -> Finding {
    let findings = diagnose_node(config, None).await.unwrap();
    findings.into_iter().find(|finding| finding.check == check).unwrap()
}

#[tokio::test]
async fn the_doctor_refuses_a_retired_key_on_an_empty_disk() {
    let cluster = Cluster::start(4).await;
    let public_key = PrivateKey::generate().get_public_key();
    let rotation = ConfigurationChange::RotateKey { index: ValidatorIndex(0), public_key };
    cluster.commit_update(&cluster.create_client(), vec![rotation]).await;
    cluster.wait_for_status(1, |status| status.configuration_number == 1).await;
    let mut config = cluster.configs[0].clone();
    config.endpoints = cluster.list_running_endpoints();
    config.data_directory.set_file_name("empty");
    let result = diagnose_node(&config, None).await;
    assert!(matches!(result, Err(NodeError::KeyReplaced { .. })));

    config = cluster.configs[1].clone();
    config.data_directory.clone_from(&cluster.configs[2].data_directory);
    assert_eq!(run_check(&config, "identity").await.severity, Severity::Error);
}

#[tokio::test]
async fn the_doctor_refuses_files_that_the_start_refuses() {
    let (mut cluster, other_chain) = (Cluster::start(1).await, Cluster::start(2).await);
    cluster.stop_node(0);
    let config = cluster.configs[0].clone();
    assert_eq!(run_check(&config, "identity").await.severity, Severity::Ok);
    let data_directory = other_chain.configs[0].data_directory.clone();
    let foreign = NodeConfig { data_directory, ..config.clone() };
    assert_eq!(run_check(&foreign, "identity").await.severity, Severity::Error);

    let tls = toml::from_str("certificate_file = 'absent'\nprivate_key_file = 'absent'").unwrap();
    assert!(diagnose_node(&NodeConfig { tls: Some(tls), ..config.clone() }, None).await.is_err());

    for name in ["manifest", "data/manifest"] {
        std::fs::remove_file(config.data_directory.join(name)).unwrap();
    }
    assert_eq!(run_check(&config, "identity").await.severity, Severity::Error);
    std::fs::remove_dir_all(&config.data_directory).unwrap();
    assert_eq!(run_check(&config, "identity").await.severity, Severity::Ok);
}

#[tokio::test]
async fn the_doctor_warns_of_a_capacity_that_one_verification_thread_does_not_carry() {
    let cluster = create_cluster();
    let mut config = cluster.configs[0].clone();
    let mut genesis = dalton_client::files::load_genesis(&config.genesis_file).unwrap().0;
    genesis.parameters.capacity.get_or_insert_default().burst_bytes_per_s = 500_000_000;
    std::fs::write(&config.genesis_file, serde_json::to_vec(&genesis).unwrap()).unwrap();
    config.data_directory.set_file_name("unused");
    config.limits.verification_thread_count = Some(1);
    assert_eq!(run_check(&config, "cpu_capacity").await.severity, Severity::Warning);
    assert!(run_check(&config, "disk_capacity").await.message.ends_with("MB/s needs 666.7"));
}

#[tokio::test]
async fn the_doctor_finds_wrong_addresses_a_skewed_clock_and_a_full_disk() {
    let mut cluster = create_cluster();
    // The system clock is an hour behind the cluster.
    for config in &mut cluster.configs {
        config.emulation.get_or_insert_default().source_clock.offset_ms = 3.6e6;
    }
    cluster.start_nodes(0..4).await;
    let mut config = cluster.configs[0].clone();
    config.endpoints = cluster.list_running_endpoints();
    for check in ["peer 1", "quorum", "disk_space"] {
        wait_until(async || run_check(&config, check).await.severity == Severity::Ok).await;
    }
    wait_until(async || run_check(&config, "clock_offset").await.severity == Severity::Error).await;

    config.peers[1].address = config.peers[3].address.clone();
    config.peers[2].address = config.client_listen_address.to_string();
    config.limits.min_free_disk_mib = u32::MAX;
    let expected_cause = "claims to be validator 3";
    wait_until(async || run_check(&config, "peer 1").await.message.contains(expected_cause)).await;
    for check in ["quorum", "disk_space"] {
        assert_eq!(run_check(&config, check).await.severity, Severity::Error);
    }
}
