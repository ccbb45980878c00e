//! How the client measures and uses distance. The policy itself is tested in virtual time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use dalton_client::protocol::{Reply, encode_frame};
use dalton_client::{Client, Outcome};
use dalton_types::{AuctionId, ValidatorIndex};
use tokio::time::timeout;

use crate::mock::*;

#[tokio::test]
async fn client_measures_round_trips_and_avoids_a_distant_first_endpoint() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    cluster.config.round_trips.clear();
    cluster.config.emulated_delays.insert(ValidatorIndex(0), Duration::from_millis(400));
    let client = cluster.create_client();
    client.get_cluster_time().await.unwrap();
    wait_until(|| client.get_round_trips().len() == 4).await;
    assert!(client.get_round_trips()[&ValidatorIndex(0)] >= Duration::from_millis(400));
    let outcome = await_with_timeout(client.submit(cluster.sign_transfer(100_000))).await;
    assert!(matches!(outcome, Ok(Outcome::Committed(_))));
    assert_eq!(cluster.count_submissions()[0], 0);
}

#[tokio::test]
async fn warm_client_signs_without_a_lookup_and_leaves_frozen_validators_before_the_proof_timeout()
{
    let mut cluster = Cluster::start(&[1; 4]).await;
    cluster.config.initial_resend_timeout = Duration::MAX;
    let client = cluster.create_client();
    client.get_cluster_time().await.unwrap();
    // The remaining validator has too little stake for a lookup.
    cluster.mocks[..3].iter().for_each(|mock| mock.set_fault(Fault::Silence));
    let operation = cluster.sign_transfer(0).get_body().operation.clone();
    let key = &cluster.ledger.chain.account_keys[1];
    let transaction = client.create_transaction(key, operation).await.unwrap();
    let outcome = await_with_timeout(client.submit(transaction)).await;
    assert!(matches!(outcome, Ok(Outcome::Committed(_))));
}

#[tokio::test]
async fn stated_round_trips_choose_the_entry_and_replace_the_survey() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    cluster.disable_resend_timeout();
    *cluster.config.round_trips.get_mut(&ValidatorIndex(2)).unwrap() /= 2;
    let outcome =
        await_with_timeout(cluster.create_client().submit(cluster.sign_transfer(100_000))).await;
    assert!(matches!(outcome, Ok(Outcome::Committed(_))));
    let connection_counts: Vec<_> =
        cluster.mocks.iter().map(|mock| mock.get_connection_count()).collect();
    assert_eq!(connection_counts, [0, 0, 1, 0]);
}

#[tokio::test]
async fn slow_statuses_count_although_a_stale_validator_answers_at_once() {
    let mut cluster = Cluster::start_with_faulty_entry(Fault::rewrite_replies(|_, reply| {
        if let Reply::Status(status) = reply {
            status.is_current = false;
        }
    }))
    .await;
    cluster.config.emulated_delays =
        [2, 3].map(|index| (ValidatorIndex(index), Duration::from_millis(800))).into();
    cluster.create_client().get_auction(AuctionId::ZERO).await.unwrap();
}

/// Below the 10 s of silence after which the client redials in any case.
const DROPPED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(8);

async fn connect_and_drop_connections(cluster: &mut Cluster) -> Client {
    cluster.config.round_trips.clear();
    let client = cluster.create_client();
    client.get_cluster_time().await.unwrap();
    wait_until(|| client.get_round_trips().len() == cluster.mocks.len()).await;
    cluster.mocks.iter().for_each(|mock| mock.drop_connections());
    client
}

#[tokio::test]
async fn submission_replaces_dropped_connections_before_the_keepalive_timeout() {
    for validator_count in [1, 4, 64] {
        let mut cluster = Cluster::start(&vec![1; validator_count]).await;
        let client = connect_and_drop_connections(&mut cluster).await;
        let submission = client.submit(cluster.sign_transfer(100_000));
        let outcome = timeout(DROPPED_CONNECTION_TIMEOUT, submission).await;
        assert!(matches!(outcome, Ok(Ok(Outcome::Committed(_)))), "{outcome:?}");
    }
}

#[tokio::test]
async fn lookup_replaces_dropped_connections_before_the_keepalive_timeout() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    let client = connect_and_drop_connections(&mut cluster).await;
    let result = timeout(DROPPED_CONNECTION_TIMEOUT, client.get_auction(AuctionId::ZERO)).await;
    result.expect("the lookup waits on dropped connections").unwrap();
}

#[tokio::test]
async fn silent_validator_keeps_its_connection_and_gets_one_more() {
    let cluster = Cluster::start(&[1]).await;
    let client = cluster.create_client();
    client.get_cluster_time().await.unwrap();
    cluster.set_all_faults(Fault::Silence);
    let submission = client.submit(cluster.sign_transfer(100_000));
    assert!(timeout(Duration::from_secs(4), submission).await.is_err());
    assert!(cluster.mocks[0].get_connection_count() <= 2);
    assert_eq!(cluster.count_submissions(), [1]);
}

#[tokio::test]
async fn connection_dropped_within_a_frame_is_replaced_before_the_keepalive_timeout() {
    let cluster = Cluster::start(&[1]).await;
    let remaining_bytes = AtomicUsize::new(2);
    cluster.set_all_faults(Fault::Rewrite(Arc::new(move |mock, response| {
        mock.drop_connections();
        mock.set_fault(Fault::None);
        encode_frame(&response)[..remaining_bytes.swap(0, Ordering::Relaxed)].to_vec()
    })));
    let client = cluster.create_client();
    let submission = client.submit(cluster.sign_transfer(100_000));
    let result = timeout(DROPPED_CONNECTION_TIMEOUT, submission).await;
    result.expect("the submission waits on a connection with an incomplete frame").unwrap();
}
