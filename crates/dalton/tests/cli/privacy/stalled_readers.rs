//! One address sends every request on many connections, with large replies, and reads nothing. The
//! requests are those of [`super::walk`], so a new one is sent or fails the test.

use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use dalton_client::protocol::{
    HTTP_SUBMISSION_PATH, Hello, MAX_PENDING_QUERIES, Request, TOKEN_HEADER, encode_frame,
};
use dalton_client::{Client, ClientConfig, NodeConnection, Outcome, read_system_time_ms};
use dalton_types::{AuctionId, Height, Operation, Transaction, ValidatorIndex, encode};
use futures_util::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use super::fixture::{Fixture, Node, send_http_request, wait_for_archive};
use super::walk::{list_paths, list_requests};
use crate::support::{TIMEOUT, wait_until};

/// For each port. It is the limit of an archive.
const CONNECTION_COUNT: usize = 2048;
/// The documented bound: the budget, the allocator's overhead, cached blocks and the connections.
const MAX_GROWTH_BYTES: usize = 768 << 20;
const OBSERVATION_DURATION: Duration = Duration::from_secs(5);

#[test]
fn stalled_readers_of_every_route_stay_within_the_memory_budget() {
    let limit = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
    let mut fixture = Fixture::start();
    let recipient = fixture.get_account("bob");
    let create_transfer = |_| Operation::Transfer { recipient, amount_cents: 1, memo: vec![0; 50] };
    let create_bid = |index: u32| {
        let mut auction_id = AuctionId::ZERO;
        auction_id.0[..4].copy_from_slice(&index.to_le_bytes());
        Operation::Bid { auction_id, bid_id: 1, version: 1, payload: vec![0; 2048] }
    };
    fixture.heights = vec![
        commit_operations(&fixture, (0..8000).map(create_transfer)),
        commit_operations(&fixture, (0..1000).map(create_bid)),
    ];
    wait_for_archive(&fixture.workspace, "stored_height", fixture.heights[1]);
    let layout = fixture.testnet.get_layout();
    let directories =
        [layout.get_validator_directory(ValidatorIndex(0)), layout.get_archive_directory(0)];
    for (node, pid) in fixture.nodes.iter().zip(directories.map(|it| find_node_pid(&it))) {
        let (initial_bytes, requests) =
            (read_memory_bytes(pid, "VmRSS"), list_http_requests(&fixture, node));
        let open_connections = async {
            tokio::join!(stall_http_readers(node, &requests), stall_binary_readers(&fixture, node))
        };
        let _connections = fixture.runtime.block_on(open_connections);
        let path = format!("/v1/transactions/{}", fixture.transactions[0].get_id());
        let request = format_request(&path, &fixture.sign_http_token("alice", node, None), None);
        wait_until("another address is served", || {
            let mut status_line = [0; 12];
            fixture.runtime.block_on(async {
                let mut socket = connect_from(2, node.http_address).await;
                socket.write_all(&request).await.unwrap();
                socket.read_exact(&mut status_line).await.unwrap();
            });
            &status_line == b"HTTP/1.1 200"
        });
        std::thread::sleep(OBSERVATION_DURATION);
        let growth_bytes = read_memory_bytes(pid, "VmHWM") - initial_bytes;
        println!("{} grew by {} MiB", node.endpoint, growth_bytes >> 20);
        assert!(growth_bytes <= MAX_GROWTH_BYTES, "the growth exceeds {MAX_GROWTH_BYTES} bytes");
    }
}

/// Returns the height of the block with the most of them.
fn commit_operations(fixture: &Fixture, operations: impl Iterator<Item = Operation>) -> Height {
    fixture.runtime.block_on(async {
        let config = ClientConfig::new(fixture.testnet.get_layout().get_endpoints());
        let client = Client::new(fixture.get_context(), config).unwrap();
        let (alice, chain_id) = (fixture.load_reader("alice"), fixture.get_context().chain_id);
        let expiry_ms = client.get_cluster_time().await.unwrap().add_ms(110_000);
        let transactions: Vec<_> =
            operations.map(|it| Transaction::create(&*alice, chain_id, expiry_ms, it)).collect();
        let outcomes = join_all(transactions.into_iter().map(|it| client.submit(it))).await;
        let headers = outcomes.iter().map(|outcome| match outcome {
            Ok(Outcome::Committed(certificate)) => &certificate.block.header,
            outcome => panic!("{outcome:?}"),
        });
        headers.max_by_key(|header| header.transaction_count).unwrap().height
    })
}

fn encode_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn find_node_pid(directory: &Path) -> u32 {
    let config_file = directory.join("config.toml");
    let pids = std::fs::read_dir("/proc")
        .unwrap()
        .filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
    let mut pids = pids.filter(|pid| {
        let command = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        command.split('\0').any(|argument| Path::new(argument) == config_file)
    });
    pids.next().unwrap()
}

fn read_memory_bytes(pid: u32, field: &str) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() << 10
}

fn format_request(path: &str, token: &str, body: Option<&[u8]>) -> Vec<u8> {
    let (method, body) = body.map_or(("GET", &[][..]), |body| ("POST", body));
    let headers = format!("{TOKEN_HEADER}: {token}\r\nContent-Length: {}", body.len());
    [format!("{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes(), body].concat()
}

/// Returns the requests of each route.
fn list_http_requests(fixture: &Fixture, node: &Node) -> Vec<Vec<Vec<u8>>> {
    let (_, response) = send_http_request(node.http_address, "/v1/openapi.json", None);
    let description: Value =
        serde_json::from_str(&response[response.find('{').unwrap()..]).unwrap();
    let (token, chain_id) =
        (fixture.sign_http_token("auditor", node, None), fixture.get_context().chain_id);
    let (stranger, operation) = (fixture.load_reader("unregistered"), Operation::HaltMarket {});
    let transaction =
        encode(&Transaction::create(&*stranger, chain_id, read_system_time_ms(), operation));
    let text = encode_hex(&transaction);
    let create_post = |path, body: &[u8]| vec![format_request(path, &token, Some(body))];
    let paths = description["paths"].as_object().unwrap().iter();
    let routes = paths.map(|(route, methods)| match &**route {
        "/v1/transactions" => {
            create_post(route, json!({ "transaction": text }).to_string().as_bytes())
        }
        "/v1/submissions" => {
            create_post(route, json!({ "transactions": vec![&text; 350] }).to_string().as_bytes())
        }
        _ => {
            let parameters = methods["get"]["parameters"].as_array().expect("the route is a GET");
            let paths = list_paths(fixture, route, parameters);
            paths.iter().map(|path| format_request(path, &token, None)).collect()
        }
    });
    let hello = encode_frame(&Hello::new(chain_id, node.endpoint.validator));
    let submission =
        encode_frame(&Request::Submit { request_id: 0, transaction: transaction.into() });
    let relayed_queries = list_requests(fixture, fixture.heights[1]).into_iter().map(|request| {
        let text = encode_hex(&[hello.clone(), encode_frame(&request).repeat(16)].concat());
        format_request(&format!("/v1/frames?requests={text}"), &token, None)
    });
    let frames = [hello.clone(), submission.repeat(600)].concat();
    routes.chain([create_post(HTTP_SUBMISSION_PATH, &frames), relayed_queries.collect()]).collect()
}

async fn connect_from(source_host: u8, address: SocketAddr) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    socket.bind(([127, 0, 0, source_host], 0).into()).unwrap();
    socket.connect(address).await.unwrap()
}

async fn stall_http_readers(node: &Node, routes: &[Vec<Vec<u8>>]) -> Vec<TcpStream> {
    let mut sockets = Vec::new();
    for (index, requests) in routes.iter().cycle().take(CONNECTION_COUNT).enumerate() {
        let mut socket = connect_from(1, node.http_address).await;
        // The node may have displaced the connection.
        let _ = socket.write_all(&requests[index / routes.len() % requests.len()]).await;
        sockets.push(socket);
    }
    sockets
}

async fn stall_binary_readers(fixture: &Fixture, node: &Node) -> Vec<NodeConnection> {
    let (requests, mut connections) = (list_requests(fixture, fixture.heights[1]), Vec::new());
    let mut last_success = Instant::now();
    while connections.len() < CONNECTION_COUNT {
        let reader = Some(fixture.load_reader("alice"));
        match NodeConnection::open(fixture.get_context(), &node.endpoint, None, None, reader).await
        {
            Ok(connection) => {
                connections.push(connection);
                last_success = Instant::now();
            }
            // The handshake shares its address's turns and memory with the stalled HTTP requests.
            Err(error) => assert!(last_success.elapsed() < TIMEOUT, "{error}"),
        }
    }
    for (connection, request) in connections.iter_mut().zip(requests.iter().cycle()) {
        for _ in 0..MAX_PENDING_QUERIES {
            let _ = connection.send_request(request).await;
        }
    }
    connections
}
