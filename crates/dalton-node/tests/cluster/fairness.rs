//! One client cannot take what another needs, even from the same address.

use std::sync::Arc;

use dalton_client::protocol::{Query, QueryError, Reply, Request, Response, encode_frame};
use dalton_types::{AuctionId, Height, Operation, Refusal, Signature, Transaction};
use serde_json::json;
use tokio::net::{TcpSocket, TcpStream};

use crate::harness::{Cluster, RawConnection, encode_submission, get_unix_time_ms, wait_until};
use crate::http_client::{HttpClient, encode_hex};
use crate::interception::drop_events;

fn encode_stream_request(first_height: Height) -> Vec<u8> {
    encode_frame(&Request::StreamBlocks { request_id: 1, first_height, include_entries: false })
}

impl Cluster {
    /// Returns a connection to validator 0 whose stream waits for a distant height.
    pub async fn open_idle_stream(&self) -> RawConnection {
        let mut connection = self.open_connection(0).await;
        wait_until(async || connection.get_status().await.is_current).await;
        connection.send_bytes(&encode_stream_request(Height(u64::MAX))).await;
        connection.get_status().await;
        connection
    }

    /// Commits each through validator 0. Only a stall of the host may make it refuse one.
    async fn assert_admitted(&self, transactions: &[Transaction]) {
        let mut connection = self.open_connection(0).await;
        for transaction in transactions {
            wait_until(async || {
                let result = connection.submit_transaction(transaction).await;
                assert!(matches!(result, Ok(_) | Err(Refusal::Unavailable)), "{result:?}");
                result.is_ok()
            })
            .await;
        }
    }
}

#[tokio::test]
async fn a_resent_bid_and_invalid_signatures_displace_no_other_submission() {
    let cluster = Cluster::start(1).await;
    let sign_bid = |sender| {
        let bid = Operation::Bid {
            auction_id: AuctionId::ZERO,
            bid_id: 0,
            version: 1,
            payload: vec![0; 200],
        };
        cluster.chain.sign_operation(sender, get_unix_time_ms().add_ms(100_000), bid)
    };
    let encode_forgery = |_| {
        encode_submission(
            0,
            &Transaction::from_parts(sign_bid(2).get_body().clone(), Signature([1; 64])),
        )
    };
    let resends = encode_submission(0, &sign_bid(2)).repeat(10_000);
    let forgeries: Vec<_> = (0..2000).flat_map(encode_forgery).collect();
    for _ in 0..3 {
        let send_frames = async |frames| {
            let mut connection = cluster.open_connection(0).await;
            connection.send_bytes(frames).await;
            connection
        };
        let transactions = [sign_bid(1), cluster.sign_transfer(1)];
        let floods = [&resends, &resends, &resends, &forgeries].map(|frames| send_frames(frames));
        tokio::join!(
            futures_util::future::join_all(floods),
            cluster.assert_admitted(&transactions)
        );
    }
}

#[tokio::test]
async fn a_new_stream_displaces_the_one_that_has_been_idle_longest() {
    let cluster = Cluster::start(1).await;
    let mut idle_streams = Vec::new();
    for _ in 0..256 {
        idle_streams.push(cluster.open_idle_stream().await);
    }
    let mut connection = cluster.open_connection(0).await;
    connection.send_bytes(&encode_stream_request(Height(1))).await;
    assert!(matches!(connection.read_reply().await, Reply::Block(_)));
    assert_eq!(idle_streams[0].read_reply().await, Reply::Failed(QueryError::Overloaded));
}

#[tokio::test]
async fn idle_connections_keep_no_client_out_of_either_port() {
    let cluster = Cluster::start_with_http(1, |config| {
        (config.limits.max_client_connections, config.limits.max_http_connections) = (8, 8);
    })
    .await;
    let mut idle_sockets = Vec::new();
    for address in
        [cluster.configs[0].client_listen_address, cluster.get_http_address(0)].repeat(100)
    {
        idle_sockets.push(TcpStream::connect(address).await.unwrap());
    }
    HttpClient::connect(cluster.get_http_address(0), None).await.get_answer("/v1/status").await;
    cluster.assert_admitted(&[cluster.sign_transfer(1)]).await;
}

#[tokio::test]
async fn a_malformed_body_is_parsed_only_to_its_first_error_and_is_not_quoted_in_full() {
    let cluster = Cluster::start_with_http(1, |_| {}).await;
    let mut client = cluster.connect_http(0, None).await;
    for (body, cause) in [
        (format!(r#"{{"transactions": [{}"#, r#""","#.repeat(100_000)), "the limit is 10000"),
        (json!({ "a".repeat(1 << 20): 1 }).to_string(), "invalid JSON body"),
    ] {
        let (status, answer) = client.exchange_json("POST", "/v1/submissions", body).await;
        let message = answer["error"]["message"].as_str().unwrap();
        assert!(status == 400 && message.len() <= 1024 && message.contains(cause), "{message}");
    }
    let answer =
        client.submit_many(vec![encode_hex(&cluster.sign_transfer(1)); 1000], 50_000).await;
    assert_eq!(answer["outcomes"][999]["status"], "committed");
}

#[tokio::test]
async fn one_address_cannot_fill_the_query_queue_of_the_protocol_thread() {
    let (mut cluster, pause) = (Cluster::create(1, |_| {}), Arc::new(tokio::sync::Mutex::new(())));
    let pause_guard = pause.clone().lock_owned().await;
    let wait_for_resume = drop_events(move |_, _| {
        drop(pause.blocking_lock());
        false
    });
    cluster.start_node(0, Some(wait_for_resume));
    let encode_query = |query| encode_frame(&Request::Query { request_id: 0, query });
    // The last query starts last, and is answered without the protocol thread.
    let queries = [encode_query(Query::Status).repeat(63), encode_query(Query::ArchiveStatus)];
    let mut connections = Vec::new();
    for _ in 0..270 {
        let mut connection = cluster.open_connection(0).await;
        connection.send_bytes(&queries.concat()).await;
        let first_reply = connection.read_reply().await;
        assert_ne!(first_reply, Reply::Failed(QueryError::Overloaded));
        connections.push(connection);
    }
    drop(pause_guard);
    for mut connection in connections {
        for _ in 0..63 {
            assert_ne!(connection.read_reply().await, Reply::Failed(QueryError::Overloaded));
        }
    }
}

#[tokio::test]
async fn a_submission_displaces_the_pending_ones_of_the_largest_address_which_still_commit() {
    let mut cluster = Cluster::create(1, |_| {});
    cluster.configs[0].limits.max_pending_submissions = 10;
    let pause = Arc::new(tokio::sync::Mutex::new(()));
    let thread_pause = pause.clone();
    let wait_for_resume = drop_events(move |_, _| {
        drop(thread_pause.blocking_lock());
        false
    });
    cluster.start_node(0, Some(wait_for_resume));
    cluster.wait_for_status(0, |status| status.is_available).await;
    let pause_guard = pause.lock().await;
    // The protocol thread stops at its next event, so submissions accumulate.
    let (mut largest, mut transfers) = (cluster.open_connection(0).await, Vec::new());
    loop {
        transfers.push(cluster.sign_transfer(1));
        let barrier = Request::Query { request_id: 0, query: Query::ArchiveStatus };
        let submission = encode_submission(0, &transfers[transfers.len() - 1]);
        largest.send_bytes(&[submission, encode_frame(&barrier)].concat()).await;
        let mut is_refused = false;
        loop {
            match largest.read_response().await {
                Response::Reply { .. } => break,
                response => is_refused |= matches!(response, Response::Refused { .. }),
            }
        }
        if is_refused {
            transfers.pop();
            break;
        }
    }

    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
    let socket = socket.connect(cluster.configs[0].client_listen_address).await.unwrap();
    let mut other = cluster.create_connector().log_in(socket, largest.hello.validator).await;
    transfers.push(cluster.sign_transfer(2));
    let submission = encode_submission(0, &transfers[transfers.len() - 1]);
    other.send_bytes(&submission).await;
    let response = largest.read_response().await;
    assert!(matches!(response, Response::Closing { .. }), "{response:?}");
    drop(pause_guard);
    let mut connection = cluster.open_connection(0).await;
    for id in transfers.iter().map(Transaction::get_id) {
        let query = Query::Transaction(id);
        wait_until(async || matches!(connection.send_query(query).await, Reply::Committed(_)))
            .await;
    }
}
