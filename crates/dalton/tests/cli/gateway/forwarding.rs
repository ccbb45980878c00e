use std::sync::{Arc, Mutex};

use dalton_client::{Endpoint, Outcome, UndeterminedCause};
use dalton_types::{AuctionId, Operation, PrivateKey, Refusal, Transaction, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use super::{add_gateway, create_client, create_transfer, load_key};
use crate::support::{Workspace, wait_until};

type Recording = Arc<Mutex<Vec<u8>>>;

/// Returns the URL of a proxy for `url`, and all bytes that it has passed to the server.
async fn start_recording_proxy(url: String) -> (String, Recording) {
    let (listener, recording) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), Recording::default());
    let result = (format!("http://{}", listener.local_addr().unwrap()), recording.clone());
    let relay_connection = async move |mut client: TcpStream| {
        let mut server = TcpStream::connect(url.replace("http://", "")).await?;
        let ((mut requests, mut to_client), (mut responses, mut to_server)) =
            (client.split(), server.split());
        let relay_requests = async {
            let mut buffer = Vec::with_capacity(1 << 16);
            while requests.read_buf(&mut buffer).await? > 0 {
                to_server.write_all(&buffer).await?;
                recording.lock().unwrap().append(&mut buffer);
            }
            Ok(0)
        };
        tokio::select! {
            result = relay_requests => result,
            result = tokio::io::copy(&mut responses, &mut to_client) => result,
        }
    };
    tokio::spawn(async move {
        loop {
            let (relay_connection, (client, _)) =
                (relay_connection.clone(), listener.accept().await.unwrap());
            tokio::spawn(async move { relay_connection(client).await });
        }
    });
    result
}

async fn post_transaction(gateway: &Endpoint, transaction: &[u8], wait_ms: u64) -> String {
    let hexadecimal = String::from_iter(transaction.iter().map(|byte| format!("{byte:02x}")));
    let body = serde_json::json!({ "transactions": [hexadecimal], "wait_ms": wait_ms }).to_string();
    let headers = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
    let mut socket = TcpStream::connect(gateway.address.replace("http://", "")).await.unwrap();
    let request = format!("POST /v1/submissions HTTP/1.0\r\n{headers}\r\n\r\n{body}");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

#[test]
fn a_bid_reaches_three_validators_and_their_refusals_reach_the_client() {
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let mut testnet = workspace.start_testnet(4);
    let (endpoints, recordings): (Vec<_>, Vec<_>) = (testnet.get_layout().iter_validators())
        .map(|validator| {
            let url = testnet.get_layout().find_http_url(validator).unwrap();
            let (address, recording) = runtime.block_on(start_recording_proxy(url));
            (Endpoint { validator, address }, recording)
        })
        .unzip();
    let count_recipients = |bytes: &[u8]| {
        let has_bytes = |recording: &&Recording| {
            recording.lock().unwrap().windows(bytes.len()).any(|it| it == bytes)
        };
        recordings.iter().filter(has_bytes).count()
    };
    let gateway = add_gateway(&workspace, &mut testnet, |config| config.endpoints = endpoints);
    let (layout, key) = (testnet.get_layout(), load_key(&workspace, "alice.key"));
    runtime.block_on(async {
        let (client, url) = (
            create_client(layout, vec![layout.get_gateway_endpoint(gateway)]),
            layout.get_gateway_http_endpoint(gateway),
        );
        let operation = Operation::Bid {
            auction_id: AuctionId::ZERO,
            bid_id: 1,
            version: 1,
            payload: vec![7; 64],
        };
        let bid = client.create_transaction(&key, operation.clone()).await.unwrap();
        assert!(matches!(client.submit(bid.clone()).await, Ok(Outcome::Committed(_))));
        wait_until("three validators have the bid", || count_recipients(&encode(&bid)) >= 3);

        // Only validators check how far an expiry is ahead.
        let expiry_ms = client.get_cluster_time().await.unwrap().add_ms(3_600_000);
        let premature =
            Transaction::create(&key, client.get_context().chain_id, expiry_ms, operation);
        let response = post_transaction(&url, &encode(&premature), 0).await;
        assert!(response.contains("expiry_too_far"), "{response}");
        let cause = client.submit(premature).await.unwrap_err().cause;
        assert!(
            matches!(cause, UndeterminedCause::NotAccepted(Refusal::ExpiryTooFar { .. })),
            "{cause}"
        );

        let transfer = encode(&create_transfer(&client, &key).await);
        let mut unsigned = transfer.clone();
        *unsigned.last_mut().unwrap() ^= 1;
        let unregistered = encode(&create_transfer(&client, &PrivateKey::generate()).await);
        for (transaction, wait_ms, expected) in [
            (&unsigned, 0, "invalid_signature"),
            (&unregistered, 0, "unknown_sender"),
            (&transfer, 0, "pending"),
            (&transfer, 30_000, "committed"),
        ] {
            let response = post_transaction(&url, transaction, wait_ms).await;
            assert!(response.contains(expected), "{response}");
        }
        // Validators would penalize the gateway for these.
        assert_eq!([&unsigned, &unregistered].map(|it| count_recipients(it)), [0, 0]);
    });
}
