//! Restarts, catch-up and the loss of a quorum.

use std::fs;
use std::path::PathBuf;

use dalton_client::protocol::{Query, QueryError, Reply, Request, Statement, encode_frame};
use dalton_types::testing::INITIAL_BALANCE_CENTS;
use dalton_types::{Height, Refusal, Signer, Transaction, TransactionCertificate};

use crate::harness::{Cluster, assert_same_position, wait_until};

/// Checks one validator's positions and state, without the client's failover.
pub async fn check_validator(
    cluster: &Cluster,
    index: usize,
    committed: &[(Transaction, TransactionCertificate)],
) {
    let last_height = committed.iter().map(|entry| entry.1.block.header.height).max().unwrap();
    cluster.wait_for_height(index, last_height).await;
    let mut connection = cluster.open_connection(index).await;
    for (transaction, certificate) in committed {
        assert_same_position(
            &connection.submit_transaction(transaction).await.unwrap(),
            certificate,
        );
    }
    let public_key = cluster.chain.account_keys[1].get_public_key();
    let height = connection.get_status().await.committed_height;
    let reply = connection.send_query(Query::Account { public_key, height }).await;
    let Reply::Signed(signed) = reply else { panic!("expected a statement, found {reply:?}") };
    let Statement::Account { account: Some(account), .. } = signed.statement else {
        panic!("expected an account, found {signed:?}");
    };
    assert_eq!(account.balance_cents, INITIAL_BALANCE_CENTS - committed.len() as u64);
}

fn list_snapshot_files(cluster: &Cluster) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.configs[0].data_directory.join("snapshots")).unwrap();
    let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_none());
    paths.sort();
    paths
}

#[tokio::test]
async fn a_restart_recovers_from_the_newest_valid_snapshot_and_later_blocks() {
    let mut cluster = Cluster::create(1, |genesis| genesis.parameters.snapshot_interval_blocks = 8);
    cluster.start_nodes(0..1).await;
    let mut committed = cluster.commit_transfers(20).await;
    wait_until(async || list_snapshot_files(&cluster).len() >= 2).await;
    for damaged_count in [0, 1, usize::MAX] {
        committed.extend(cluster.commit_transfers(20).await);
        cluster.stop_node(0);
        for path in list_snapshot_files(&cluster).iter().rev().take(damaged_count) {
            let mut bytes = fs::read(path).unwrap();
            bytes[100] = bytes[100].wrapping_add(1);
            fs::write(path, bytes).unwrap();
        }
        cluster.start_nodes(0..1).await;
        check_validator(&cluster, 0, &committed).await;
    }
}

#[tokio::test]
async fn a_restart_with_a_snapshot_does_not_need_the_account_table() {
    let table = dalton_types::encode(&Vec::<dalton_types::GenesisAccount>::new());
    let mut cluster = Cluster::create(1, |genesis| {
        genesis.parameters.snapshot_interval_blocks = 8;
        let digest = dalton_types::Digest::hash_bulk(&table);
        genesis.account_table = Some(dalton_types::AccountTableId { digest });
    });
    let table_file = cluster.configs[0].genesis_file.with_file_name("accounts");
    fs::write(&table_file, &table).unwrap();
    cluster.configs[0].account_table_file = Some(table_file.clone());
    cluster.start_nodes(0..1).await;
    let committed = cluster.commit_transfers(5).await;
    wait_until(async || !list_snapshot_files(&cluster).is_empty()).await;
    cluster.stop_node(0);
    fs::remove_file(table_file).unwrap();
    cluster.start_nodes(0..1).await;
    check_validator(&cluster, 0, &committed).await;
}

#[tokio::test]
async fn restarting_all_validators_moves_no_transaction() {
    let mut cluster = Cluster::start(4).await;
    let mut committed = Vec::new();
    for _ in 0..3 {
        committed.extend(cluster.commit_transfers(20).await);
        (0..4).for_each(|index| cluster.stop_node(index));
        cluster.start_nodes(0..4).await;
    }
    committed.extend(cluster.commit_transfers(20).await);
    for index in 0..4 {
        check_validator(&cluster, index, &committed).await;
    }
}

#[tokio::test]
async fn a_stopped_leader_catches_up_and_then_completes_a_quorum() {
    let mut cluster = Cluster::start(4).await;
    let mut committed = cluster.commit_transfers(20).await;
    let status = cluster.wait_for_status(0, |status| status.leader.is_some()).await;
    let leader = status.leader.unwrap().to_usize();
    let other = (leader + 1) % 4;
    cluster.stop_node(leader);
    // Longer than the batch lifetime, so that the batches come from the peers' disks.
    while committed.last().unwrap().1.block.header.height < status.committed_height.add_blocks(80) {
        committed.extend(cluster.commit_transfers(3).await);
    }
    cluster.start_nodes(leader..leader + 1).await;
    check_validator(&cluster, leader, &committed).await;
    cluster.stop_node(other);
    committed.extend(cluster.commit_transfers(20).await);
    check_validator(&cluster, leader, &committed).await;
}

#[tokio::test]
async fn without_a_quorum_a_validator_gives_only_certified_answers() {
    let mut cluster = Cluster::start(4).await;
    let (transaction, certificate) = cluster.commit_transfers(1).await.remove(0);
    cluster.wait_for_height(0, certificate.block.header.height).await;
    (1..4).for_each(|index| cluster.stop_node(index));
    cluster.wait_for_status(0, |status| !status.is_available).await;

    let (mut connection, fresh) = (cluster.open_connection(0).await, cluster.sign_transfer(2));
    assert_same_position(&connection.submit_transaction(&transaction).await.unwrap(), &certificate);
    assert_eq!(connection.submit_transaction(&fresh).await, Err(Refusal::Unavailable));
    let (public_key, height) = (fresh.get_body().sender, Height(1 << 40));
    let unavailable = Reply::Failed(QueryError::Unavailable);
    for query in [
        Query::Transaction(fresh.get_id()),
        Query::Block { height: None, include_entries: false },
        Query::Block { height: Some(height), include_entries: false },
        Query::Account { public_key, height },
    ] {
        assert_eq!(connection.send_query(query).await, unavailable, "{query:?}");
    }
    let stream =
        Request::StreamBlocks { request_id: 0, first_height: height, include_entries: false };
    connection.send_bytes(&encode_frame(&stream)).await;
    assert_eq!(connection.read_reply().await, unavailable);

    cluster.start_nodes(1..3).await;
    cluster.commit_transfers(1).await;
}

#[tokio::test]
async fn unreadable_or_damaged_sealing_secrets_keep_the_voting_state() {
    // With three validators, nothing could commit a Rejoin.
    let mut cluster = Cluster::start(3).await;
    let path = cluster.configs[0].data_directory.join("sealing/secrets");
    wait_until(async || path.exists()).await;
    cluster.stop_node(0);
    fs::write(&path, b"damaged").unwrap();
    cluster.start_node(0, Some(crate::interception::assert_log_is_kept()));
    cluster.commit_transfers(1).await;

    // A symbolic link to itself fails with ELOOP, also for root.
    cluster.stop_node(0);
    let moved_path = path.with_extension("moved");
    fs::rename(&path, &moved_path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let error = dalton_node::Node::start(&cluster.configs[0], Default::default()).err().unwrap();
    assert!(error.to_string().contains("sealing/secrets"), "{error}");
    fs::rename(&moved_path, &path).unwrap();
    cluster.start_node(0, None);
    cluster.commit_transfers(1).await;
}
