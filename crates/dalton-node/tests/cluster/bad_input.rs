//! Invalid input from clients and peers.

use std::collections::HashMap;

use dalton_client::protocol::{
    Hello, MAX_REQUEST_BYTES, ProtocolError, Query, QueryError, Reply, Request, Response,
    encode_frame,
};
use dalton_network::{Network, NetworkConfig, NetworkEvent, Priority};
use dalton_types::testing::derive_key;
use dalton_types::{
    ChainId, Digest, Height, MAX_EXPIRY_MS, MAX_TRANSACTION_BYTES, Refusal, Signature, Timestamp,
    Transaction, TransactionId, ValidatorIndex, encode,
};
use tokio::sync::mpsc;

use crate::harness::{
    Cluster, await_with_timeout, encode_submission, get_unix_time_ms, wait_until,
};

fn forge_signature(transaction: &Transaction) -> Transaction {
    Transaction::from_parts(transaction.get_body().clone(), Signature([1; 64]))
}

#[tokio::test]
async fn each_bad_submission_gets_its_own_refusal_and_harms_no_other() {
    let cluster = Cluster::start(4).await;
    // Only a validator with a recent block refuses a sender as unknown.
    cluster.wait_for_status(0, |status| status.is_current).await;
    let (chain, valid) = (&cluster.chain, cluster.sign_transfer(1));
    let (chain_id, body) = (chain.context.chain_id, valid.get_body());
    let sign_operation = |key, chain_id| {
        encode(&Transaction::create(key, chain_id, body.expiry_ms, body.operation.clone()))
    };
    let (unknown_key, now_ms) = (derive_key("unknown", 0), get_unix_time_ms());
    let forged = forge_signature(&cluster.sign_transfer(2));
    let cases = [
        (Vec::new(), "malformed"),
        (encode(&valid)[..100].to_vec(), "malformed"),
        ([encode(&valid), vec![0]].concat(), "malformed"),
        (vec![1; MAX_TRANSACTION_BYTES + 1], "the limit is"),
        (vec![9; 200], "version 9"),
        (sign_operation(&chain.account_keys[1], ChainId::ZERO), "another chain"),
        (sign_operation(&unknown_key, chain_id), "not a registered account"),
        (encode(&forged), "signature is invalid"),
        // Has the valid transaction's id, so its refusal must not cancel that one's certificate.
        (encode(&forge_signature(&valid)), "signature is invalid"),
        (encode(&chain.sign_transfer(1, Timestamp(0))), "not after the cluster time"),
        (encode(&chain.sign_transfer(1, now_ms.add_ms(2 * MAX_EXPIRY_MS))), "more than 120000 ms"),
        (encode(&chain.sign_transfer(1, Timestamp(u64::MAX))), "more than 120000 ms"),
    ];
    let mut frames = encode_submission(u64::MAX, &valid);
    for ((bytes, _), request_id) in cases.iter().zip(0..) {
        frames.extend(encode_frame(&Request::Submit {
            request_id,
            transaction: bytes.clone().into(),
        }));
    }
    let mut connection = cluster.open_connection(0).await;
    connection.send_bytes(&frames).await;

    let (mut certificates, mut refusals) = (Vec::new(), HashMap::<u64, Refusal>::new());
    for _ in 0..=cases.len() {
        match connection.read_outcome().await {
            Ok(certificate) => certificates.push(certificate),
            Err((request_id, refusal)) => assert_eq!(refusals.insert(request_id, refusal), None),
        }
    }
    for ((_, expected), request_id) in cases.iter().zip(0..) {
        let message = refusals[&request_id].to_string();
        assert!(message.contains(expected), "case {request_id}: {message}");
    }
    assert_eq!(certificates[0].inclusion.entry.id, valid.get_id());
    cluster.commit_transfers(1).await;
    // After a stall of the host, the validator is unavailable until it has committed a new block.
    wait_until(async || match connection.send_query(Query::Transaction(forged.get_id())).await {
        Reply::Failed(QueryError::Unavailable) => false,
        reply => {
            assert_eq!(reply, Reply::Pending);
            true
        }
    })
    .await;
}

#[tokio::test]
async fn a_bad_handshake_or_frame_closes_the_connection_with_the_reason() {
    let cluster = Cluster::start(1).await;
    let hello = Hello::new(cluster.chain.context.chain_id, ValidatorIndex(0));
    let append_to_hello = |bytes: &[u8]| [&encode_frame(&hello), bytes].concat();
    for (bytes, expected) in [
        (b"GET / HTTP/1.1\r\n\r\n".to_vec(), "does not use the Dalton client protocol"),
        (encode_frame(&Hello { version: 99, ..hello }), "version 99"),
        (encode_frame(&Hello { chain_id: ChainId::ZERO, ..hello }), "genesis files differ"),
        (encode_frame(&Hello { validator: ValidatorIndex(5), ..hello }), "names validator 5"),
        (append_to_hello(&encode_frame(&0xff_u8)), "malformed"),
        (append_to_hello(&encode_frame(&())), "malformed"),
        (append_to_hello(&encode_frame(&(0_u8, 0_u64, u32::MAX))), "malformed"),
        (append_to_hello(&encode_frame(&vec![0_u8; MAX_REQUEST_BYTES])), "the limit is 65536"),
    ] {
        let mut connection = cluster.open_socket(0).await;
        connection.send_bytes(&bytes).await;
        await_with_timeout(connection.frames.read_hello(&hello)).await.unwrap();
        let response = connection.read_response().await;
        let has_reason =
            matches!(&response, Response::Closing { reason } if reason.contains(expected));
        assert!(has_reason, "expected {expected:?}, found {response:?}");
        let end = await_with_timeout(connection.frames.read_frame::<Response>()).await;
        assert!(matches!(end, Err(ProtocolError::Closed)), "{end:?}");
    }
    cluster.commit_transfers(1).await;
}

#[tokio::test]
async fn queries_with_extreme_values_get_definite_answers() {
    let cluster = Cluster::start(1).await;
    cluster.wait_for_height(0, Height(1)).await;
    let mut connection = cluster.open_connection(0).await;
    let create_query =
        |expiry_ms| Query::Transaction(TransactionId::new(Timestamp(expiry_ms), Digest::ZERO));
    assert!(matches!(connection.send_query(create_query(0)).await, Reply::Signed(_)));
    assert_eq!(connection.send_query(create_query(u64::MAX)).await, Reply::Pending);
    let not_retained = Reply::Failed(QueryError::NotRetained);
    let query = Query::Block { height: Some(Height(0)), include_entries: true };
    assert_eq!(connection.send_query(query).await, not_retained);
    let stream =
        Request::StreamBlocks { request_id: 0, first_height: Height(0), include_entries: false };
    connection.send_bytes(&encode_frame(&stream)).await;
    assert_eq!(connection.read_reply().await, not_retained);
}

/// Validator 3's key is used by a peer that returns every frame with one byte changed, truncated,
/// and unchanged.
#[tokio::test]
async fn corrupted_peer_frames_stop_no_validator() {
    let mut cluster = Cluster::create(4, |_| {});
    let addresses = cluster.configs[3].peers.iter().map(|peer| peer.address.clone()).collect();
    let key = cluster.chain.validator_keys[3].clone();
    let config = NetworkConfig::new(cluster.chain.context.clone(), key, addresses);
    let (event_sender, mut events) = mpsc::unbounded_channel();
    let listener = cluster.peer_sockets[3].try_clone().unwrap();
    let network =
        Network::start(config, listener, move |event| drop(event_sender.send(event))).unwrap();
    cluster.start_nodes(0..3).await;
    let unauthenticated = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    unauthenticated.send_to(&[0xff; 1000], cluster.configs[0].peer_listen_address).unwrap();

    let sender = network.get_sender();
    let corruption = tokio::spawn(async move {
        let mut frame_count = 0;
        while frame_count < 300 {
            let Some(NetworkEvent::Frame(frame)) = events.recv().await else { continue };
            let payload = frame.payload;
            sender
                .broadcast_frame(Priority::Bulk, payload.slice(..frame_count % payload.len()))
                .unwrap();
            for index in (frame_count % 7..payload.len().min(128)).step_by(7) {
                let mut corrupted = payload.to_vec();
                corrupted[index] ^= [0x01, 0xff][frame_count % 2];
                sender.broadcast_frame(frame.priority, corrupted.into()).unwrap();
            }
            sender.broadcast_frame(frame.priority, payload).unwrap();
            frame_count += 1;
        }
    });
    while !corruption.is_finished() {
        cluster.commit_transfers(5).await;
    }
    corruption.await.unwrap();
    cluster.commit_transfers(5).await;
    (0..3).for_each(|index| cluster.stop_node(index));
}
