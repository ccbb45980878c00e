//! Load beyond each limit.

use std::collections::HashSet;

use dalton_client::protocol::{
    MAX_PENDING_QUERIES, Query, QueryError, Reply, Request, Response, encode_frame,
};
use dalton_types::{
    AuctionId, Capacity, CloseStatus, Height, Operation, Refusal, Transaction, ValidatorIndex,
    ValidatorMask,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{
    Cluster, commit_transaction, encode_submission, get_unix_time_ms, wait_until,
};
use crate::http_client::encode_hex;

/// Sends transfers, bids in an unknown auction and then a real bid in one write. Checks that each
/// gets exactly one outcome, that the real bid is certified, and that only some others are.
async fn check_burst(cluster: &Cluster, transfer_count: usize, junk_bid_count: usize) {
    let mut transactions: Vec<Transaction> =
        (0..transfer_count).map(|_| cluster.sign_transfer(1)).collect();
    let (now_ms, expiry_ms) = (get_unix_time_ms(), get_unix_time_ms().add_ms(60_000));
    let operation = Operation::AnnounceAuction { open_ms: now_ms, cutoff_ms: now_ms.add_ms(5000) };
    let announcement = cluster.chain.sign_operation(0, expiry_ms, operation);
    let auction_id = AuctionId::from(announcement.get_id());
    let sign_bid = |sender, auction_id| {
        let bid = Operation::Bid { auction_id, bid_id: 0, version: 1, payload: vec![] };
        cluster.chain.sign_operation(sender, expiry_ms, bid)
    };
    transactions.extend((0..junk_bid_count).map(|_| sign_bid(3, AuctionId::ZERO)));
    let ordinary_count = transactions.len();
    transactions.push(sign_bid(2, auction_id));
    commit_transaction(&cluster.create_client(), announcement).await;
    let frames = transactions
        .iter()
        .zip(0..)
        .flat_map(|(transaction, id)| encode_submission(id, transaction));
    let mut connection = cluster.open_connection(0).await;
    connection.send_bytes(&frames.collect::<Vec<_>>()).await;

    let mut unanswered: HashSet<_> = transactions.iter().map(Transaction::get_id).collect();
    let mut refused_count = 0;
    while !unanswered.is_empty() {
        let id = match connection.read_outcome().await {
            Ok(certificate) => certificate.inclusion.entry.id,
            Err((request_id, refusal)) => {
                assert_eq!(refusal, Refusal::Overloaded);
                assert!((request_id as usize) < ordinary_count, "the bid was refused");
                refused_count += 1;
                transactions[request_id as usize].get_id()
            }
        };
        assert!(unanswered.remove(&id));
    }
    assert!((1..ordinary_count).contains(&refused_count), "{refused_count} refusals");
    cluster.commit_transfers(1).await;
}

const MIN_CAPACITY: Capacity =
    Capacity { sustained_bytes_per_s: 100_000, burst_bytes_per_s: 100_000 };

#[tokio::test]
async fn submissions_beyond_the_capacity_are_refused() {
    let mut cluster = Cluster::create(1, |genesis| {
        genesis.parameters.block_interval_ms = 300;
        genesis.parameters.capacity = Some(MIN_CAPACITY);
    });
    cluster.start_nodes(0..1).await;
    check_burst(&cluster, 3000, 1000).await;
}

#[tokio::test]
async fn submissions_beyond_max_pending_submissions_are_refused() {
    let mut cluster = Cluster::create(1, |_| {});
    cluster.configs[0].limits.max_pending_submissions = 10;
    cluster.start_nodes(0..1).await;
    check_burst(&cluster, 500, 0).await;
}

/// Sends more transfers than `cluster` accepts and then controls, in one write.
async fn check_controls_after_burst(cluster: &Cluster) {
    let (open_ms, mut connection) = (get_unix_time_ms(), cluster.open_connection(0).await);
    let transfers: Vec<_> = (0..3000).map(|_| cluster.sign_transfer(0)).collect();
    let account = cluster.sign_transfer(2).get_body().sender;
    let controls = [
        Operation::AnnounceAuction { open_ms, cutoff_ms: open_ms.add_ms(60_000) },
        Operation::FreezeAccount { account },
        Operation::HaltMarket {},
    ]
    .map(|operation| cluster.chain.sign_operation(0, open_ms.add_ms(60_000), operation));
    let requests = transfers.iter().chain(&controls).zip(0..);
    let frames = requests.flat_map(|(transaction, id)| encode_submission(id, transaction));
    connection.send_bytes(&frames.collect::<Vec<_>>()).await;
    let mut refused_count = 0;
    for _ in 0..transfers.len() + controls.len() {
        if let Err((request_id, refusal)) = connection.read_outcome().await {
            assert!((request_id as usize) < transfers.len(), "a control was refused: {refusal}");
            refused_count += 1;
        }
    }
    assert!(refused_count > 0, "the validator was not overloaded");
}

#[tokio::test]
async fn controls_are_admitted_beyond_the_capacity() {
    let mut cluster =
        Cluster::create(1, |genesis| genesis.parameters.capacity = Some(MIN_CAPACITY));
    cluster.start_nodes(0..1).await;
    check_controls_after_burst(&cluster).await;
}

#[tokio::test]
async fn controls_are_admitted_beyond_max_pending_submissions() {
    let mut cluster = Cluster::create(1, |_| {});
    cluster.configs[0].limits.max_pending_submissions = 10;
    cluster.start_nodes(0..1).await;
    check_controls_after_burst(&cluster).await;
}

/// Sends 500 bids of 1 KB in the first of two auctions, and checks the summaries of both.
async fn check_overload_flag(cluster: &Cluster) {
    let (client, open_ms) = (cluster.create_client(), get_unix_time_ms());
    let sign_operation =
        |operation| cluster.chain.sign_operation(0, open_ms.add_ms(60_000), operation);
    let mut auction_ids = Vec::new();
    for cutoff_ms in [5000, 5500].map(|delay_ms| open_ms.add_ms(delay_ms)) {
        let announcement = sign_operation(Operation::AnnounceAuction { open_ms, cutoff_ms });
        auction_ids.push(AuctionId::from(announcement.get_id()));
        commit_transaction(&client, announcement).await;
    }
    let frames = (0..500).flat_map(|bid_id| {
        let bid = Operation::Bid {
            auction_id: auction_ids[0],
            bid_id,
            version: 1,
            payload: vec![7; 1000],
        };
        encode_submission(bid_id.into(), &sign_operation(bid))
    });
    let mut connection = cluster.open_connection(0).await;
    connection.send_bytes(&frames.collect::<Vec<_>>()).await;
    while !matches!(connection.read_outcome().await, Err((_, Refusal::Overloaded))) {}
    for (id, expected) in auction_ids.into_iter().zip([Some(ValidatorIndex(0).into()), None]) {
        let summary = loop {
            cluster.commit_transfers(1).await;
            let summary = client.get_auction(id).await.unwrap().value.unwrap();
            if summary.closing.is_some() {
                break summary;
            }
        };
        // A busy host can miss the close, and then no vote carries the flag.
        let expected = expected.filter(|_| summary.close_status != Some(CloseStatus::Missed));
        assert_eq!(summary.overloaded_validators, expected);
    }
}

#[tokio::test]
async fn a_bid_beyond_the_capacity_flags_only_its_own_cutoff() {
    let mut cluster =
        Cluster::create(1, |genesis| genesis.parameters.capacity = Some(MIN_CAPACITY));
    cluster.start_nodes(0..1).await;
    check_overload_flag(&cluster).await;
}

#[tokio::test]
async fn a_bid_beyond_max_pending_submissions_flags_only_its_own_cutoff() {
    let mut cluster = Cluster::create(1, |_| {});
    cluster.configs[0].limits.max_pending_submissions = 10;
    cluster.start_nodes(0..1).await;
    check_overload_flag(&cluster).await;
}

#[tokio::test]
async fn a_bid_beyond_the_rate_limit_of_its_account_flags_only_its_own_cutoff() {
    let mut cluster = Cluster::create(1, |_| {});
    cluster.configs[0].limits.max_account_transactions_per_second = 50;
    cluster.start_nodes(0..1).await;
    check_overload_flag(&cluster).await;
}

/// Calls `disturb` before each of a series of cutoffs, until one has a cutoff vote. Returns its flags.
async fn find_overloaded_validators<T>(
    cluster: &mut Cluster,
    mut disturb: impl AsyncFnMut(&mut Cluster, Transaction) -> T,
) -> Option<ValidatorMask> {
    loop {
        let open_ms = get_unix_time_ms();
        let (cutoff_ms, expiry_ms) = (open_ms.add_ms(5000), open_ms.add_ms(60_000));
        let operation = Operation::AnnounceAuction { open_ms, cutoff_ms };
        let announcement = cluster.chain.sign_operation(0, expiry_ms, operation);
        let auction_id = AuctionId::from(announcement.get_id());
        commit_transaction(&cluster.create_client(), announcement).await;
        let bid = Operation::Bid { auction_id, bid_id: 0, version: 1, payload: vec![7] };
        let bid = cluster.chain.sign_operation(1, expiry_ms, bid);
        let _disturbance = disturb(cluster, bid).await;
        let is_timely = get_unix_time_ms().add_ms(250) <= cutoff_ms;
        let (client, mut summary) = (cluster.create_client(), None);
        wait_until(async || {
            summary = client.get_auction(auction_id).await.unwrap().value;
            summary.is_none_or(|it| it.closing.is_some())
        })
        .await;
        // A busy host can miss the close, and then no vote carries the flag.
        if let Some(summary) =
            summary.filter(|it| is_timely && it.close_status != Some(CloseStatus::Missed))
        {
            return summary.overloaded_validators;
        }
    }
}

#[tokio::test]
async fn a_bid_that_is_unread_at_its_cutoff_flags_it() {
    let mut cluster = Cluster::start_with_http(1, |_| {}).await;
    let send_behind_uploads = async |cluster: &mut Cluster, bid| {
        let send_request = async |body_bytes: usize, body: &str| {
            let mut socket = TcpStream::connect(cluster.get_http_address(0)).await.unwrap();
            let headers = format!("Expect: 100-continue\r\nContent-Length: {body_bytes}");
            let request = format!("POST /v1/transactions HTTP/1.1\r\n{headers}\r\n\r\n{body}");
            socket.write_all(request.as_bytes()).await.unwrap();
            socket
        };
        // The adapter reads at most 256 large bodies of one address, and these never arrive.
        let mut sockets = Vec::new();
        for _ in 0..256 {
            let mut socket = send_request(1 << 20, "").await;
            socket.read_exact(&mut [0; 12]).await.unwrap();
            sockets.push(socket);
        }
        let body =
            format!("{:4096}", serde_json::json!({ "transaction": encode_hex(&bid) }).to_string());
        (send_request(body.len(), &body).await, sockets)
    };
    let flags = find_overloaded_validators(&mut cluster, send_behind_uploads).await;
    assert_eq!(flags, Some(ValidatorIndex(0).into()));
}

/// Sends one bid on each of 3,000 HTTP connections from 170 ms before a cutoff, until its safe lead.
/// Returns the number of late ones.
async fn count_late_http_bids(cluster: &Cluster) -> usize {
    let mut sockets = Vec::new();
    for _ in 0..3000 {
        sockets.push(TcpStream::connect(cluster.get_http_address(0)).await.unwrap());
    }
    let open_ms = get_unix_time_ms();
    let (cutoff_ms, expiry_ms) = (open_ms.add_ms(6000), open_ms.add_ms(100_000));
    let operation = Operation::AnnounceAuction { open_ms, cutoff_ms };
    let announcement = cluster.chain.sign_operation(0, expiry_ms, operation);
    let auction_id = AuctionId::from(announcement.get_id());
    commit_transaction(&cluster.create_client(), announcement).await;
    let create_request = |bid_id| {
        let bid = Operation::Bid { auction_id, bid_id, version: 1, payload: vec![] };
        let transaction = encode_hex(&cluster.chain.sign_operation(2, expiry_ms, bid));
        let body = serde_json::json!({ "transaction": transaction, "wait_ms": 60_000 }).to_string();
        let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
        format!("POST /v1/transactions HTTP/1.1\r\n{headers}\r\n\r\n{body}")
    };
    let requests: Vec<_> = (0..sockets.len() as u32).map(create_request).collect();
    let delay_ms = cutoff_ms.subtract_ms(170).get_ms_since(get_unix_time_ms());
    tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
    let mut timely_sockets = Vec::new();
    for (mut socket, request) in sockets.into_iter().zip(requests) {
        socket.write_all(request.as_bytes()).await.unwrap();
        if get_unix_time_ms().add_ms(90) > cutoff_ms {
            break;
        }
        timely_sockets.push(socket);
    }
    let mut late_count = 0;
    for mut socket in timely_sockets {
        let mut response = String::new();
        let is_read = socket.read_to_string(&mut response).await.is_ok();
        late_count += usize::from(is_read && response.contains("bid_late"));
    }
    late_count
}

/// On a busy machine the client can miss the period of an attempt.
#[tokio::test]
#[should_panic(expected = "timely bids are late")]
async fn known_issue_bids_on_thousands_of_http_connections_are_read_too_late() {
    let cluster = Cluster::start_with_http(1, |_| {}).await;
    for _ in 0..20 {
        let late_count = count_late_http_bids(&cluster).await;
        assert!(late_count == 0, "{late_count} timely bids are late");
    }
}

#[tokio::test]
async fn a_restart_flags_the_next_cutoffs() {
    let mut cluster = Cluster::start(1).await;
    let restart_node = async |cluster: &mut Cluster, _| {
        cluster.stop_node(0);
        cluster.start_nodes(0..1).await;
    };
    let flags = find_overloaded_validators(&mut cluster, restart_node).await;
    assert_eq!(flags, Some(ValidatorIndex(0).into()));
}

#[tokio::test]
async fn the_client_completes_a_burst_beyond_the_capacity() {
    let mut cluster = Cluster::create(4, |genesis| {
        genesis.parameters.capacity = Some(MIN_CAPACITY);
    });
    cluster.start_nodes(0..4).await;
    assert_eq!(cluster.commit_transfers(1500).await.len(), 1500);
}

#[tokio::test]
async fn a_connection_beyond_the_limit_is_told_so_until_another_closes() {
    let mut cluster = Cluster::create(1, |_| {});
    cluster.configs[0].limits.max_client_connections = 100;
    cluster.start_node(0, None);
    let mut connections = Vec::new();
    for _ in 0..100 {
        connections.push(cluster.open_idle_stream().await);
    }
    let response = cluster.open_connection(0).await.read_response().await;
    assert_eq!(
        response,
        Response::Closing { reason: "the limit of 100 connections is reached".into() }
    );
    connections.pop().unwrap().get_status().await;
    wait_until(async || {
        let mut connection = cluster.open_connection(0).await;
        connection
            .send_bytes(&encode_frame(&Request::Query { request_id: 0, query: Query::Status }))
            .await;
        matches!(connection.read_response().await, Response::Reply { .. })
    })
    .await;
}

#[tokio::test]
async fn queries_beyond_the_limit_fail_as_overloaded() {
    let cluster = Cluster::start(1).await;
    let query_count = 4 * MAX_PENDING_QUERIES;
    let frame = encode_frame(&Request::Query { request_id: 0, query: Query::Status });
    let mut connection = cluster.open_connection(0).await;
    connection.send_bytes(&frame.repeat(query_count)).await;
    let mut status_count = 0;
    for _ in 0..query_count {
        match connection.read_reply().await {
            Reply::Status(_) => status_count += 1,
            reply => assert_eq!(reply, Reply::Failed(QueryError::Overloaded)),
        }
    }
    assert!((MAX_PENDING_QUERIES..query_count).contains(&status_count), "{status_count} answers");
}

#[tokio::test]
async fn a_client_that_does_not_read_is_paused_and_others_are_served() {
    let cluster = Cluster::start(1).await;
    let mut stalled = cluster.open_connection(0).await;
    let stream =
        Request::StreamBlocks { request_id: 0, first_height: Height(1), include_entries: true };
    stalled.send_bytes(&encode_frame(&stream)).await;
    // Each of these requests causes a larger refusal.
    let requests =
        encode_frame(&Request::Submit { request_id: 1, transaction: Default::default() })
            .repeat(1 << 12);
    let send_requests = async {
        for _ in 0..(256 << 20) / requests.len() {
            stalled.writer.write_all(&requests).await.unwrap();
        }
    };
    let serve_others = async {
        for _ in 0..20 {
            cluster.commit_transfers(20).await;
        }
    };
    tokio::select! {
        () = send_requests => panic!("the server read 256 MiB from a client that reads nothing"),
        () = serve_others => {}
    }
    let mut next_height = Height(1);
    while next_height < Height(20) {
        match stalled.read_response().await {
            Response::Reply { reply: Reply::Block(block), .. } => {
                assert_eq!(block.certified.header.height, next_height);
                next_height = next_height.add_blocks(1);
            }
            response => assert!(matches!(response, Response::Refused { .. }), "{response:?}"),
        }
    }
}

#[tokio::test]
async fn a_nearly_full_disk_refuses_submissions_and_keeps_committing() {
    let mut cluster = Cluster::create(1, |_| {});
    cluster.configs[0].limits.min_free_disk_mib = u32::MAX;
    cluster.start_node(0, None);
    cluster.wait_for_height(0, Height(3)).await;
    let mut connection = cluster.open_connection(0).await;
    assert_eq!(
        connection.submit_transaction(&cluster.sign_transfer(1)).await,
        Err(Refusal::Unavailable)
    );
    assert!(!connection.get_status().await.is_available);
}
