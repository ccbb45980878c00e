//! State sync, the repair of damaged disks, and what a validator answers meanwhile.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use dalton_client::protocol::{Query, QueryError, Reply, Statement};
use dalton_consensus::Message;
use dalton_node::NodeError;
use dalton_storage::StorageError;
use dalton_types::{
    Height, Refusal, SNAPSHOT_DISTANCE_BLOCKS, Transaction, TransactionCertificate,
};
use dalton_validator::{Event, PeerMessage};

use crate::harness::{
    Cluster, Load, assert_same_position, await_with_timeout, commit_transaction, get_unix_time_ms,
    wait_until,
};
use crate::interception::drop_events;
use crate::membership::create_restake;
use crate::recovery::check_validator;

fn start_filtered(
    cluster: &mut Cluster,
    index: usize,
    mut is_dropped: impl FnMut(&Event) -> bool + Send + 'static,
) {
    cluster.start_node(index, Some(drop_events(move |_, event| is_dropped(event))));
}

fn is_consensus_message(event: &Event) -> bool {
    matches!(event, Event::Message { message: PeerMessage::Consensus(_), .. })
}

/// Starts a validator that cannot catch up block by block until it has restored a ledger.
fn start_with_state_sync(cluster: &mut Cluster, index: usize) {
    let mut is_restored = false;
    start_filtered(cluster, index, move |event| {
        is_restored |= matches!(event, Event::Restore(_));
        !is_restored && is_fetched_block(event)
    });
}

fn is_fetched_block(event: &Event) -> bool {
    matches!(event, Event::Message { message: PeerMessage::Consensus(Message::Block(_)), .. })
}

async fn start_cluster_with_snapshots() -> Cluster {
    let mut cluster = Cluster::create(4, |genesis| genesis.parameters.snapshot_interval_blocks = 8);
    cluster.start_nodes(0..4).await;
    cluster
}

/// Waits until the validator itself serves every block, with its entries.
async fn wait_for_history(cluster: &Cluster, index: usize) {
    let last_height =
        cluster.wait_for_status(index, |status| status.is_current).await.committed_height;
    let mut connection = cluster.open_connection(index).await;
    for height in (1..=last_height.0).map(Height) {
        let query = Query::Block { height: Some(height), include_entries: true };
        wait_until(async || match connection.send_query(query).await {
            Reply::Block(block) => block.certified.verify(&cluster.chain.context).is_ok(),
            reply => {
                assert_eq!(reply, Reply::Failed(QueryError::NotRetained));
                false
            }
        })
        .await;
    }
    cluster.wait_for_status(index, |status| status.history_start == Height(1)).await;
}

/// Overwrites the stored bytes of `transaction`.
pub fn damage_transaction(cluster: &Cluster, index: usize, transaction: &Transaction) {
    let path = cluster.configs[index].data_directory.join("data/000000000000");
    let (bytes, encoding) = (fs::read(&path).unwrap(), dalton_types::encode(transaction));
    let file = fs::File::options().write(true).open(path).unwrap();
    let matches =
        bytes.windows(encoding.len()).enumerate().filter(|(_, window)| *window == encoding);
    let damaged_count =
        matches.map(|(offset, _)| file.write_all_at(b"damage", offset as u64).unwrap()).count();
    assert!(damaged_count > 0);
}

pub async fn commit_in_separate_blocks(
    cluster: &Cluster,
    count: usize,
) -> Vec<(Transaction, TransactionCertificate)> {
    let mut committed = Vec::new();
    for _ in 0..count {
        committed.extend(cluster.commit_transfers(1).await);
        let height = committed.last().unwrap().1.block.header.height;
        for index in 0..cluster.nodes.len() {
            cluster.wait_for_height(index, height.add_blocks(10)).await;
        }
    }
    committed
}

#[tokio::test]
async fn replacing_every_disk_in_turn_loses_no_history() {
    let mut cluster = start_cluster_with_snapshots().await;
    let load = Load::start(&cluster);
    cluster.wait_for_height(0, Height(SNAPSHOT_DISTANCE_BLOCKS + 8)).await;
    for index in 0..4 {
        cluster.stop_node(index);
        fs::remove_dir_all(&cluster.configs[index].data_directory).unwrap();
        start_with_state_sync(&mut cluster, index);
        cluster
            .wait_for_status(index, |status| status.is_voting && status.history_start == Height(1))
            .await;
    }
    let committed = load.stop().await;
    for index in 0..4 {
        wait_for_history(&cluster, index).await;
    }
    cluster.stop_node(0);
    cluster.start_nodes(0..1).await;
    check_validator(&cluster, 0, &committed).await;
}

#[tokio::test]
async fn a_validator_that_is_far_behind_skips_to_a_snapshot_and_votes_without_a_rejoin() {
    let mut cluster = start_cluster_with_snapshots().await;
    let mut committed = cluster.commit_transfers(5).await;
    let height = cluster.wait_for_status(0, |_| true).await.committed_height;
    cluster.stop_node(0);
    committed.extend(cluster.commit_transfers(5).await);
    cluster.wait_for_height(1, height.add_blocks(SNAPSHOT_DISTANCE_BLOCKS + 24)).await;
    start_with_state_sync(&mut cluster, 0);
    wait_for_history(&cluster, 0).await;
    cluster.stop_node(1);
    committed.extend(cluster.commit_transfers(5).await);
    check_validator(&cluster, 0, &committed).await;
    assert_eq!(cluster.wait_for_status(0, |status| status.is_voting).await.epoch.0, 0);
}

#[tokio::test]
async fn a_damaged_block_is_never_reported_absent_and_returns_from_a_peer() {
    let mut cluster = Cluster::start(4).await;
    let expiry_ms = get_unix_time_ms().add_ms(4000);
    let transaction = cluster.chain.sign_transfer(1, expiry_ms);
    let unsent = cluster.chain.sign_transfer(2, expiry_ms);
    let certificate = commit_transaction(&cluster.create_client(), transaction.clone()).await;
    cluster.wait_for_status(0, |status| status.committed_time_ms > expiry_ms.add_ms(500)).await;
    // The server answers from memory for the last 132 blocks.
    let height = certificate.block.header.height;
    cluster.wait_for_height(0, height.add_blocks(140)).await;
    (1..4).for_each(|index| cluster.stop_node(index));
    damage_transaction(&cluster, 0, &transaction);

    let mut connection = cluster.open_connection(0).await;
    for query in [
        Query::Transaction(transaction.get_id()),
        Query::Transaction(unsent.get_id()),
        Query::Block { height: Some(height), include_entries: false },
    ] {
        assert_eq!(connection.send_query(query).await, Reply::Failed(QueryError::NotRetained));
    }
    assert_eq!(connection.submit_transaction(&transaction).await, Err(Refusal::Unavailable));
    cluster.wait_for_status(0, |status| status.history_start == height.add_blocks(1)).await;
    let reply = connection.send_query(Query::ReplicationStatus).await;
    let Reply::ReplicationStatus(replication) = reply else { panic!("{reply:?}") };
    assert_eq!(replication.history_gaps, [std::ops::Range { start: height.0, end: height.0 + 1 }]);

    cluster.start_node(1, None);
    cluster.wait_for_status(0, |status| status.history_start == Height(1)).await;
    assert_same_position(&connection.submit_transaction(&transaction).await.unwrap(), &certificate);
    let reply = connection.send_query(Query::Transaction(unsent.get_id())).await;
    let expected = Statement::Expired(unsent.get_id());
    assert!(matches!(&reply, Reply::Signed(signed) if signed.statement == expected), "{reply:?}");
}

/// Without snapshots, no validator can replay past its own damaged block.
#[tokio::test]
async fn a_cluster_recovers_from_damage_to_a_different_block_on_every_disk() {
    let mut cluster = Cluster::start(4).await;
    let mut committed = commit_in_separate_blocks(&cluster, 4).await;
    (0..4).for_each(|index| cluster.stop_node(index));
    (0..4).for_each(|index| damage_transaction(&cluster, index, &committed[index].0));
    cluster.start_nodes(0..4).await;
    for index in 0..4 {
        wait_for_history(&cluster, index).await;
    }
    committed.extend(cluster.commit_transfers(5).await);
    for index in 0..4 {
        check_validator(&cluster, index, &committed).await;
    }
}

#[tokio::test]
async fn a_validator_recovers_from_the_loss_of_any_part_of_its_directory() {
    let mut cluster = start_cluster_with_snapshots().await;
    let mut committed = commit_in_separate_blocks(&cluster, 1).await;
    let directory = cluster.configs[0].data_directory.clone();
    for (name, epoch) in
        [("index", 0), ("manifest", 0), ("data/000000000000", 0), ("wal/000000000000", 1)]
    {
        cluster.stop_node(0);
        fs::remove_file(directory.join(name)).unwrap();
        fs::write(directory.join("calibration"), "damage").unwrap();
        cluster.start_node(0, None);
        wait_for_history(&cluster, 0).await;
        assert_eq!(
            cluster.wait_for_status(0, |status| status.is_voting).await.epoch.0,
            epoch,
            "{name}"
        );
        committed.extend(cluster.commit_transfers(3).await);
        check_validator(&cluster, 0, &committed).await;
    }
}

#[tokio::test]
async fn a_failed_sync_stops_the_node() {
    let mut cluster = Cluster::create(4, |_| {});
    // This device accepts every write, and the kernel fails every sync of it.
    let path = cluster.configs[0].data_directory.join("incomplete.tmp");
    std::os::unix::fs::symlink("/dev/null", path).unwrap();
    (0..4).for_each(|index| cluster.start_node(index, None));
    let node = cluster.nodes[0].take().unwrap();
    let result = tokio::task::spawn_blocking(|| node.run_until_signal());
    let error = await_with_timeout(result).await.unwrap().unwrap_err();
    assert!(
        matches!(error, NodeError::Storage(StorageError::Io { operation: "sync", .. })),
        "{error}"
    );
}

#[tokio::test]
async fn a_validator_that_hears_a_quorum_but_no_commits_does_not_answer_about_the_tip() {
    let mut cluster = Cluster::create(4, |_| {});
    let is_stalled = Arc::new(AtomicBool::new(false));
    for index in 0..4 {
        let is_stalled = is_stalled.clone();
        start_filtered(&mut cluster, index, move |event| {
            is_stalled.load(Ordering::Relaxed) && is_consensus_message(event)
        });
    }
    let (transaction, certificate) = cluster.commit_transfers(1).await.remove(0);
    cluster.wait_for_height(0, certificate.block.header.height).await;
    is_stalled.store(true, Ordering::Relaxed);
    cluster.wait_for_status(0, |status| status.is_available && !status.is_current).await;

    let (mut connection, fresh) = (cluster.open_connection(0).await, cluster.sign_transfer(2));
    let (public_key, height) = (fresh.get_body().sender, Height(1 << 40));
    for query in [
        Query::Transaction(fresh.get_id()),
        Query::Block { height: None, include_entries: false },
        Query::Block { height: Some(height), include_entries: false },
        Query::Account { public_key, height },
        Query::Auction { auction_id: fresh.get_id().into(), height },
    ] {
        assert_eq!(
            connection.send_query(query).await,
            Reply::Failed(QueryError::Unavailable),
            "{query:?}"
        );
    }
    let body = fresh.get_body();
    let key = dalton_types::testing::derive_key("unregistered", 0);
    let unknown = Transaction::create(&key, body.chain_id, body.expiry_ms, body.operation.clone());
    assert_eq!(connection.submit_transaction(&unknown).await, Err(Refusal::Unavailable));
    assert_same_position(&connection.submit_transaction(&transaction).await.unwrap(), &certificate);
}

#[tokio::test]
async fn state_sync_follows_configuration_changes_from_the_genesis_file() {
    let mut cluster = start_cluster_with_snapshots().await;
    let client = cluster.create_client();
    let mut committed = cluster.commit_transfers(5).await;
    cluster.stop_node(0);
    fs::remove_dir_all(&cluster.configs[0].data_directory).unwrap();
    cluster.commit_update(&client, (1..4).map(|index| create_restake(index, 3)).collect()).await;
    cluster.commit_update(&client, vec![create_restake(0, 2)]).await;
    let height = cluster
        .wait_for_status(1, |status| status.configuration_number == 2)
        .await
        .committed_height;
    cluster.wait_for_height(1, height.add_blocks(SNAPSHOT_DISTANCE_BLOCKS + 8)).await;

    start_with_state_sync(&mut cluster, 0);
    cluster
        .wait_for_status(0, |status| status.is_voting && status.history_start == Height(1))
        .await;
    cluster.stop_node(1);
    committed.extend(cluster.commit_transfers(5).await);
    check_validator(&cluster, 0, &committed).await;
}
