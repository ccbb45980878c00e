//! A start on the data directory of the last release, while the other validators run.

use std::sync::Arc;

use dalton_client::Endpoint;
use dalton_client::protocol::{Block, Hello, Reply, Response, encode_frame};
use dalton_client::tls::ServerTls;
use dalton_node::{Node, NodeError, NodeOptions};
use dalton_node_recovery::{export_report, restore_validator};
use dalton_storage::has_earlier_format;
use dalton_types::testing::TestChain;
use dalton_types::{RulesVersion, ValidatorIndex, ValidatorStatus};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::{Fixture, RELEASE_0_5_0};
use crate::harness::Cluster;

/// Answers one connection with `status`, and then with a block of `rules_version`.
fn start_endpoint(
    chain: &TestChain,
    status: ValidatorStatus,
    rules_version: RulesVersion,
) -> Endpoint {
    let record = chain.commit_block(&chain.context.genesis_header, Vec::new()).record;
    let (mut block, validator) = (Block::from_record(&record, None), status.validator);
    Arc::make_mut(&mut block.time_votes).rules_version = rules_version;
    let mut frames = encode_frame(&Hello::new(chain.context.chain_id, validator));
    for reply in [Reply::Status(status), Reply::Block(block)] {
        frames.extend(encode_frame(&Response::Reply { request_id: 0, reply }));
    }
    let tls =
        ServerTls::new(&chain.validator_keys[validator.to_usize()], chain.context.chain_id, None);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (socket, _) = TcpListener::from_std(listener)?.accept().await?;
        let (mut session, _) = tls.accept_session(socket).await?;
        session.write_all(&frames).await?;
        session.flush().await?;
        session.read_to_end(&mut Vec::new()).await
    });
    Endpoint { validator, address }
}

fn start_validator(cluster: &Cluster, endpoints: Vec<Endpoint>) -> Result<Node, NodeError> {
    let mut config = cluster.configs[0].clone();
    config.endpoints = endpoints;
    (config.operator_listen_address, config.http_listen_address) = (None, None);
    let options = NodeOptions {
        peer_socket: cluster.peer_sockets[0].try_clone().ok(),
        client_listener: cluster.client_listeners[0].try_clone().ok(),
        ..NodeOptions::default()
    };
    Node::start(&config, options)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_before_the_switch_leaves_the_data_directory_to_the_earlier_release() {
    let status = Cluster::start(1).await.wait_for_status(0, |status| status.is_current).await;
    // The number of running peers, whether they are current, their rules, and whether it starts.
    for (peer_count, is_current, rules_version, is_started) in [
        (3, true, RulesVersion::V4, false),
        (3, false, RulesVersion::V4, true),
        (1, true, RulesVersion::V4, true),
        (3, true, RulesVersion::CURRENT, true),
    ] {
        let Fixture { cluster } = Fixture::unpack(RELEASE_0_5_0);
        let start_peer = |index| {
            let status = ValidatorStatus { validator: ValidatorIndex(index), is_current, ..status };
            start_endpoint(&cluster.chain, status, rules_version)
        };
        match start_validator(&cluster, (1..=peer_count).map(start_peer).collect()) {
            Ok(_) => assert!(is_started),
            Err(error) => {
                assert!(!is_started && error.to_string().contains("not switched"), "{error}")
            }
        }
        assert_eq!(has_earlier_format(&cluster.configs[0].data_directory), !is_started);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_or_a_restore_before_the_switch_changes_no_data_directory() {
    let status = Cluster::start(1).await.wait_for_status(0, |status| status.is_current).await;
    let fixture = Fixture::unpack(RELEASE_0_5_0);
    let start_peer = |index| {
        let status = ValidatorStatus { validator: ValidatorIndex(index), ..status };
        start_endpoint(&fixture.cluster.chain, status, RulesVersion::V4)
    };
    let mut config = fixture.cluster.configs[0].clone();
    config.endpoints = (1..=3).map(start_peer).collect();
    let error = export_report(&config).expect_err("the report was exported");
    assert!(error.to_string().contains("not switched"), "{error}");
    assert!(has_earlier_format(&config.data_directory));

    config.endpoints = (1..=3).map(start_peer).collect();
    std::fs::remove_dir_all(&config.data_directory).unwrap();
    let archive_config = fixture.load_archive_config();
    let store = archive_config.store.open_store(&archive_config.directory).unwrap();
    let error = restore_validator(&config, store, false).await.unwrap_err();
    assert!(error.to_string().contains("not switched"), "{error}");
    assert!(!config.data_directory.exists());
}

#[test]
#[should_panic(expected = "the earlier release cannot open the data directory")]
fn known_issue_a_start_that_reaches_no_validator_leaves_the_data_directory_to_the_earlier_release()
{
    let Fixture { cluster } = Fixture::unpack(RELEASE_0_5_0);
    drop(start_validator(&cluster, Vec::new()));
    assert!(
        has_earlier_format(&cluster.configs[0].data_directory),
        "the earlier release cannot open the data directory"
    );
}
