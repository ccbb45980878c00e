//! Submissions to an adapter whose host answers nothing.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_admission::{InputMonitor, Origins};
use dalton_client::SharedConfigurations;
use dalton_client_protocol::{HTTP_SUBMISSION_PATH, Hello, Request, encode_frame};
use dalton_http::{AdapterConfig, AdapterRequest, AdapterRequests, AdapterServer};
use dalton_types::testing::TestChain;
use dalton_types::{AuctionId, Operation, Timestamp, ValidatorIndex};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Handle;

fn start_adapter(chain: &TestChain, origins: &Origins) -> (SocketAddr, AdapterRequests) {
    let (adapter, requests) = AdapterServer::new(AdapterConfig {
        node_key: dalton_types::PublicKey::ZERO,
        genesis: chain.genesis.clone(),
        configurations: SharedConfigurations::new(chain.context.clone()),
        validator: ValidatorIndex(0),
        regions: Default::default(),
        max_connections: 1024,
        origins: origins.clone(),
        tls: None,
    });
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(adapter.serve_http(listener, Handle::current()));
    (address, requests)
}

async fn send_headers(address: SocketAddr, source_host: u8, body_bytes: usize) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, source_host], 0).into()).unwrap();
    let mut stream = socket.connect(address).await.unwrap();
    let headers = format!("Expect: 100-continue\r\nContent-Length: {body_bytes}");
    let head = format!("POST /v1/transactions HTTP/1.1\r\n{headers}\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
    stream
}

async fn post_submission(address: SocketAddr, source_host: u8, body: &[u8]) -> TcpStream {
    let mut stream = send_headers(address, source_host, body.len()).await;
    stream.write_all(body).await.unwrap();
    stream
}

/// The adapter sends `100 Continue` when it starts to read a body.
async fn wait_for_body_read(mut stream: TcpStream) -> TcpStream {
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 100");
    stream
}

#[tokio::test]
async fn a_body_beyond_the_limit_of_its_address_stays_unread_until_another_ends() {
    let (address, _requests) = start_adapter(&TestChain::new(&[1], 0), &Origins::default());
    let mut streams = Vec::new();
    for _ in 0..256 {
        streams.push(wait_for_body_read(send_headers(address, 1, 8 << 20).await).await);
    }
    let queued = send_headers(address, 1, 8 << 20).await;
    for _ in 0..3 {
        wait_for_body_read(send_headers(address, 2, 8 << 20).await).await;
    }
    assert!(queued.try_read(&mut [0]).is_err(), "the adapter reads 257 bodies of one address");
    streams.pop();
    wait_for_body_read(queued).await;
}

#[tokio::test]
async fn submissions_beyond_the_limit_of_their_address_wait_and_delay_no_others() {
    let chain = TestChain::new(&[1], 2);
    let transaction = hex::encode(dalton_types::encode(&chain.sign_transfer(1, Timestamp(1))));
    let json = serde_json::json!({ "transaction": transaction, "wait_ms": 60_000 }).to_string();
    for (body_bytes, max_count) in [(128 << 10, 64), (2 << 20, 8)] {
        let origins = Origins::default();
        let (address, mut requests) = start_adapter(&chain, &origins);
        let mut body = json.clone().into_bytes();
        body.resize(body_bytes, b' ');
        let (mut streams, mut sessions) = (Vec::new(), Vec::new());
        for _ in 0..max_count + 8 {
            streams.push(post_submission(address, 1, &body).await);
        }
        for _ in 0..max_count {
            sessions.push(requests.recv().await.unwrap());
        }

        // Connection ids increase, so this one separates the later connections from the earlier.
        let boundary = origins.create_origin(address.ip(), std::time::Instant::now());
        for (source_host, body) in [(2, &body[..]), (1, json.as_bytes())] {
            streams.push(post_submission(address, source_host, body).await);
            let (_, origin) = requests.recv().await.unwrap();
            assert!(
                origin.get_connection_id() > boundary.get_connection_id(),
                "one address has over {max_count} submissions of {body_bytes} bytes in progress"
            );
        }
        sessions.clear();
        for _ in 0..8 {
            let request = tokio::time::timeout(std::time::Duration::from_secs(60), requests.recv());
            request.await.unwrap().unwrap();
        }
    }
}

#[tokio::test]
async fn bids_do_not_wait_for_the_commit_of_transfers_from_their_address() {
    let chain = TestChain::new(&[1], 2);
    let encode_body = |transaction: &dalton_types::Transaction, body_bytes: usize| {
        let transaction = hex::encode(dalton_types::encode(transaction));
        let json = serde_json::json!({ "transaction": transaction, "wait_ms": 60_000 }).to_string();
        (" ".repeat(body_bytes - json.len()) + &json).into_bytes()
    };
    let bid =
        Operation::Bid { auction_id: AuctionId::ZERO, bid_id: 0, version: 0, payload: vec![0] };
    let bid = chain.sign_operation(0, Timestamp(1), bid);
    for (body_bytes, parsed_count, transfer_count) in [(128 << 10, 64, 300), (2 << 20, 8, 16)] {
        let origins = Origins::default();
        let (address, mut requests) = start_adapter(&chain, &origins);
        let transfer = encode_body(&chain.sign_transfer(1, Timestamp(1)), body_bytes);
        let (mut streams, mut sessions) = (Vec::new(), Vec::new());
        for _ in 0..transfer_count {
            streams.push(post_submission(address, 1, &transfer).await);
        }
        for _ in 0..parsed_count {
            sessions.push(requests.recv().await.unwrap());
        }
        // The adapter accepts connections in order, so every transfer has a lower connection id.
        streams.push(wait_for_body_read(send_headers(address, 2, 1).await).await);
        let boundary = origins.create_origin(address.ip(), std::time::Instant::now());
        streams.push(post_submission(address, 1, &encode_body(&bid, body_bytes)).await);
        let request = tokio::time::timeout(std::time::Duration::from_secs(50), requests.recv());
        let (_, origin) = request.await.expect("the bid waits for transfers").unwrap();
        assert!(origin.get_connection_id() > boundary.get_connection_id());
    }
}

#[tokio::test]
async fn a_submission_beyond_the_queue_of_its_address_is_refused() {
    let chain = TestChain::new(&[1], 2);
    let (address, _requests) = start_adapter(&chain, &Origins::default());
    let transaction = hex::encode(dalton_types::encode(&chain.sign_transfer(1, Timestamp(1))));
    let json = serde_json::json!({ "transaction": transaction, "wait_ms": 60_000 });
    let mut body = json.to_string().into_bytes();
    body.resize(8 << 20, b' ');
    let mut responses = tokio::task::JoinSet::new();
    // Two bodies are parsed, and eight are queued.
    for _ in 0..11 {
        let mut stream = tokio::io::BufReader::new(post_submission(address, 1, &body).await);
        responses.spawn(async move {
            let mut response = Vec::new();
            stream.read_until(b'}', &mut response).await.unwrap();
            String::from_utf8(response).unwrap()
        });
    }
    let response = responses.join_next().await.unwrap().unwrap();
    assert!(response.contains("overloaded") && response.contains("queue"), "{response}");
}

#[tokio::test]
async fn only_a_body_with_a_bid_counts_as_waiting_while_the_host_has_not_read_it() {
    let chain = TestChain::new(&[1], 2);
    let bid =
        Operation::Bid { auction_id: AuctionId::ZERO, bid_id: 0, version: 0, payload: vec![0] };
    let (transfer, bid) =
        (chain.sign_transfer(1, Timestamp(1)), chain.sign_operation(0, Timestamp(1), bid));
    for (transaction, body_bytes, expected) in
        [(&transfer, 1000, false), (&bid, 1000, true), (&bid, 2 << 20, true)]
    {
        let origins = Origins::default();
        let (address, mut requests) = start_adapter(&chain, &origins);
        let transaction = hex::encode(dalton_types::encode(transaction));
        let json = serde_json::json!({ "transaction": transaction, "wait_ms": 60_000 });
        let mut body = json.to_string().into_bytes();
        body.resize(body_bytes, b' ');
        let _stream = post_submission(address, 1, &body).await;
        let session = requests.recv().await.unwrap();
        assert_eq!(origins.bid_waits.find_first_start().is_some(), expected);
        drop(session);
        let wait_for_end = async {
            while origins.bid_waits.find_first_start().is_some() {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(60), wait_for_end).await.unwrap();
        assert_eq!(origins.bid_waits.take_first_refusal().is_some(), expected, "it has no answer");
    }
}

/// Returns whether input that arrived before `time` still counts as a waiting bid.
fn has_wait_since(monitor: &InputMonitor, origins: &Origins, time: Instant) -> bool {
    monitor.sample_sockets();
    origins.bid_waits.find_first_start().is_some_and(|started_at| started_at < time)
}

async fn wait_until_input_is_decoded(monitor: &InputMonitor, origins: &Origins) {
    let time = Instant::now();
    while has_wait_since(monitor, origins, time) {
        assert!(time.elapsed() < Duration::from_secs(8), "decoded input still counts as waiting");
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn a_bid_counts_as_waiting_at_every_step_from_the_accept_queue_to_the_host() {
    let chain = TestChain::new(&[1], 2);
    let bid =
        Operation::Bid { auction_id: AuctionId::ZERO, bid_id: 0, version: 0, payload: vec![0] };
    let transaction = dalton_types::encode(&chain.sign_operation(0, Timestamp(1), bid));
    let json = serde_json::json!({ "transaction": hex::encode(&transaction) }).to_string();
    let frames = [
        encode_frame(&Hello::new(chain.context.chain_id, ValidatorIndex(0))),
        encode_frame(&Request::Submit { request_id: 0, transaction: transaction.into() }),
    ];
    for (path, body) in
        [("/v1/transactions", json.into_bytes()), (HTTP_SUBMISSION_PATH, frames.concat())]
    {
        let monitor = Arc::new(InputMonitor::new().unwrap());
        let origins = Origins::with_monitor(monitor.clone());
        let (address, mut requests) = start_adapter(&chain, &origins);
        tokio::task::yield_now().await;
        let head = format!("POST {path} HTTP/1.1\r\nContent-Length: {}\r\n\r\n", body.len());
        // Blocking calls, so that the adapter cannot run meanwhile.
        let send_request = |_| {
            let mut stream = std::net::TcpStream::connect(address).unwrap();
            std::io::Write::write_all(&mut stream, &[head.as_bytes(), &body].concat()).unwrap();
            stream
        };
        let streams: Vec<_> = (0..100).map(send_request).collect();
        let (sent_at, mut pipes) = (Instant::now(), Vec::new());
        while pipes.len() < streams.len() {
            assert!(has_wait_since(&monitor, &origins, sent_at), "{path}: {}", pipes.len());
            tokio::task::yield_now().await;
            if let Ok((AdapterRequest::Connection { stream, .. }, origin)) = requests.try_recv() {
                assert!(origin.get_arrival_time() < sent_at);
                pipes.push(stream);
            }
        }
        assert!(has_wait_since(&monitor, &origins, sent_at), "{path}: the host has read nothing");
        if path == HTTP_SUBMISSION_PATH {
            for pipe in &mut pipes {
                pipe.read_exact(&mut vec![0; body.len()]).await.unwrap();
                assert!(futures_util::FutureExt::now_or_never(pipe.read_u8()).is_none());
            }
        } else {
            pipes.clear();
        }
        wait_until_input_is_decoded(&monitor, &origins).await;
    }
}

#[tokio::test]
async fn a_connection_that_waits_for_its_client_or_for_a_reply_is_no_waiting_bid() {
    let monitor = Arc::new(InputMonitor::new().unwrap());
    let origins = Origins::with_monitor(monitor.clone());
    let (address, _requests) = start_adapter(&TestChain::new(&[1], 0), &origins);
    let mut streams = Vec::new();
    for input in [
        "",
        "POST /v1/transactions HT",
        "POST /v1/transactions HTTP/1.1\r\nContent-Length: 100\r\n\r\n{",
        "GET /v1/status HTTP/1.1\r\n\r\n",
        "GET /v1/stream?first_height=1 HTTP/1.0\r\nConnection: close\r\n\r\n",
    ] {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(input.as_bytes()).await.unwrap();
        streams.push(stream);
        wait_until_input_is_decoded(&monitor, &origins).await;
    }
}
