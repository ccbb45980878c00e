//! Submissions and lookups in a healthy cluster.

use dalton_client::TransactionState;
use dalton_client::protocol::{Query, QueryError, Reply};
use dalton_types::testing::INITIAL_BALANCE_CENTS;
use dalton_types::{
    AuctionId, Digest, Height, Operation, Refusal, Signer, TransactionId, TransactionResult,
};

use crate::harness::{
    Cluster, assert_same_position, await_with_timeout, commit_transaction, encode_submission,
    get_unix_time_ms, wait_until,
};

async fn certify_transfers(validator_count: usize) {
    let cluster = Cluster::start(validator_count).await;
    let committed = cluster.commit_transfers(300).await;
    let client = cluster.create_client();
    for (transaction, certificate) in &committed {
        certificate.verify(&cluster.chain.context).unwrap();
        assert_eq!(certificate.inclusion.entry.id, transaction.get_id());
        assert_eq!(certificate.inclusion.entry.result, TransactionResult::Applied);
    }
    // The client answers at or above the height of its last certificate.
    commit_transaction(&client, cluster.sign_transfer(1)).await;
    let account = client.get_account(cluster.chain.account_keys[1].get_public_key()).await.unwrap();
    assert_eq!(account.value.unwrap().balance_cents, INITIAL_BALANCE_CENTS - 301);
}

#[tokio::test]
async fn one_validator_certifies_transfers() {
    certify_transfers(1).await;
}

#[tokio::test]
async fn four_validators_certify_transfers() {
    certify_transfers(4).await;
}

#[tokio::test]
async fn a_bid_after_the_cutoff_is_certified_as_late() {
    let cluster = Cluster::start(4).await;
    let (client, chain, now_ms) = (cluster.create_client(), &cluster.chain, get_unix_time_ms());
    let (cutoff_ms, expiry_ms) = (now_ms.add_ms(5000), now_ms.add_ms(60_000));
    let operation = Operation::AnnounceAuction { open_ms: now_ms, cutoff_ms };
    let announcement = chain.sign_operation(0, expiry_ms, operation);
    let auction_id = AuctionId::from(announcement.get_id());
    commit_transaction(&client, announcement).await;
    assert!(client.get_auction(auction_id).await.unwrap().value.is_some());

    for bid_id in 0.. {
        let operation = Operation::Bid { auction_id, bid_id, version: 1, payload: vec![7; 32] };
        let bid = commit_transaction(&client, chain.sign_operation(1, expiry_ms, operation)).await;
        if bid.block.header.time_ms >= cutoff_ms {
            assert_eq!(bid.inclusion.entry.result, TransactionResult::BidLate);
            break;
        }
        assert_eq!(bid.inclusion.entry.result, TransactionResult::BidInTime);
    }
}

#[tokio::test]
async fn every_validator_certifies_a_resubmission_at_the_same_position() {
    let cluster = Cluster::start(4).await;
    let (transaction, certificate) = cluster.commit_transfers(1).await.remove(0);
    let height = certificate.block.header.height;
    // First from memory or while the block commits, then from disk.
    for lookup_height in [Height(0), height.add_blocks(10)] {
        for index in 0..4 {
            cluster.wait_for_height(index, lookup_height).await;
            let mut connection = cluster.open_connection(index).await;
            let resubmitted = connection.submit_transaction(&transaction).await.unwrap();
            assert_same_position(&resubmitted, &certificate);
        }
    }
}

#[tokio::test]
async fn after_the_expiry_only_an_absent_transaction_is_reported_as_expired() {
    let cluster = Cluster::start(1).await;
    let (client, mut connection) = (cluster.create_client(), cluster.open_connection(0).await);
    let expiry_ms = get_unix_time_ms().add_ms(3000);
    let [committed, absent] = [1, 2].map(|sender| cluster.chain.sign_transfer(sender, expiry_ms));
    let certificate = connection.submit_transaction(&committed).await.unwrap();
    let far_id = cluster.sign_transfer(1).get_id();
    assert_eq!(client.get_transaction(far_id).await.unwrap(), TransactionState::Pending);

    // The ledger forgets an id within a second of its expiry.
    cluster.wait_for_status(0, |status| status.committed_time_ms > expiry_ms.add_ms(1000)).await;
    let TransactionState::Committed(found) =
        client.get_transaction(committed.get_id()).await.unwrap()
    else {
        panic!("the committed transaction was not found");
    };
    assert_eq!(found.transaction, committed);
    assert_same_position(&found.certificate, &certificate);
    let mut connection = cluster.open_connection(0).await;
    assert_same_position(&connection.submit_transaction(&committed).await.unwrap(), &certificate);
    assert_eq!(client.get_transaction(absent.get_id()).await.unwrap(), TransactionState::Expired);
    assert!(matches!(connection.submit_transaction(&absent).await, Err(Refusal::Expired { .. })));
}

#[tokio::test]
async fn a_refusal_as_expired_follows_a_block_that_reaches_the_expiry() {
    let cluster = Cluster::start(1).await;
    let (mut connection, mut expired_count) = (cluster.open_connection(0).await, 0);
    wait_until(async || {
        let expiry_ms = connection.get_status().await.cluster_time_ms;
        match connection.submit_transaction(&cluster.chain.sign_transfer(1, expiry_ms)).await {
            Err(Refusal::Expired { .. }) => expired_count += 1,
            Err(Refusal::Unavailable) => return false,
            result => panic!("unexpected result: {result:?}"),
        }
        assert!(connection.get_status().await.committed_time_ms >= expiry_ms);
        expired_count == 10
    })
    .await;
}

#[tokio::test]
async fn many_transactions_that_are_resubmitted_after_their_expiry_all_get_their_outcome() {
    let cluster = Cluster::start(1).await;
    let mut connection = cluster.open_connection(0).await;
    let (mut transactions, mut expected, mut expiry_ms) =
        (Vec::new(), Vec::new(), get_unix_time_ms());
    // Each round has its own blocks, and one transaction that is not submitted.
    while expected.len() < 600 {
        expiry_ms = get_unix_time_ms().add_ms(3000);
        transactions.push(cluster.chain.sign_transfer(1, expiry_ms));
        for _ in 0..200 {
            let transaction = cluster.chain.sign_transfer(1, expiry_ms);
            connection.send_bytes(&encode_submission(0, &transaction)).await;
            transactions.push(transaction);
        }
        let status =
            cluster.wait_for_status(0, |status| status.committed_time_ms > expiry_ms).await;
        let mut stream = cluster.create_client().stream_blocks(Height(1), true);
        expected.clear();
        for _ in 0..status.committed_height.0 {
            let entries = await_with_timeout(stream.read_block()).await.unwrap().entries.unwrap();
            expected.extend(entries.iter().map(|entry| entry.id));
        }
        expected.retain(|&id| transactions.iter().any(|transaction| transaction.get_id() == id));
    }
    cluster.wait_for_status(0, |status| status.committed_time_ms > expiry_ms.add_ms(1000)).await;

    let mut connection = cluster.open_connection(0).await;
    let frames = transactions.iter().zip(0..).map(|(it, id)| encode_submission(id, it));
    connection.send_bytes(&frames.flatten().collect::<Vec<_>>()).await;
    for _ in &transactions {
        match connection.read_outcome().await {
            Ok(certificate) => expected.retain(|&id| id != certificate.inclusion.entry.id),
            Err((_, refusal)) => assert!(matches!(refusal, Refusal::Expired { .. }), "{refusal}"),
        }
    }
    assert_eq!(expected, []);
}

#[tokio::test]
async fn an_id_that_shares_only_a_prefix_with_a_committed_one_is_pending() {
    let cluster = Cluster::start(1).await;
    let id = cluster.commit_transfers(1).await[0].0.get_id();
    let mut body_hash = id.get_body_hash().0;
    body_hash[31] ^= 1;
    let query = Query::Transaction(TransactionId::new(id.get_expiry_ms(), Digest(body_hash)));
    assert_eq!(cluster.open_connection(0).await.send_query(query).await, Reply::Pending);
}

#[tokio::test]
async fn a_block_stream_resumes_from_any_height_and_follows_new_blocks() {
    let cluster = Cluster::start(1).await;
    let (client, (transaction, certificate)) =
        (cluster.create_client(), cluster.commit_transfers(1).await.remove(0));
    let first_height = certificate.block.header.height;
    cluster.wait_for_height(0, first_height.add_blocks(10)).await;
    let tip = client.get_block(None, false).await.unwrap().certified.header.height;
    let mut stream = client.stream_blocks(first_height, true);
    for height in first_height.0..tip.0 + 5 {
        let block = await_with_timeout(stream.read_block()).await.unwrap();
        assert_eq!(block.certified.header.height, Height(height));
        let ids: Vec<_> = block.entries.unwrap().iter().map(|entry| entry.id).collect();
        assert_eq!(ids.contains(&transaction.get_id()), height == first_height.0);
    }
    let query = Query::Block { height: Some(Height(u64::MAX)), include_entries: false };
    let reply = cluster.open_connection(0).await.send_query(query).await;
    assert!(matches!(reply, Reply::Failed(QueryError::HeightNotReached { .. })), "{reply:?}");
}
