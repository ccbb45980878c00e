//! Times statements and account streams on a local testnet.
//!
//! `measure_accounts TESTNET_DIRECTORY pay COUNT` sends `COUNT` transfers from `alice` to `bob`.
//! `measure_accounts TESTNET_DIRECTORY read` times the statement and the stream of `bob`.
//! `measure_accounts TESTNET_DIRECTORY streams STREAM_COUNT PAYMENT_COUNT...` opens a stream per
//! account at validator 0, and times the entries of blocks that pay `PAYMENT_COUNT` of those accounts.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_client::protocol::{Reply, Request};
use dalton_client::{Client, ClientConfig, Endpoint, NodeConnection, Outcome, files};
use dalton_types::testing::derive_key;
use dalton_types::{Operation, PrivateKey, PublicKey, Roles, Signer, Timestamp, Transaction};
use tokio::sync::mpsc;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

const ROUND_COUNT: usize = 20;

#[tokio::main]
async fn main() -> Result {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [directory, command, counts @ ..] = &arguments[..] else {
        return Err("expected a testnet directory, and pay, read or streams".into());
    };
    let counts = counts.iter().map(|count| Ok(count.parse()?)).collect::<Result<Vec<usize>>>()?;
    let get_path = |name| Path::new(directory).join(name);
    let (_, context) = files::load_genesis(&get_path("genesis.json"))?;
    let endpoints = files::load_endpoints(&get_path("endpoints.json"))?;
    let client = Client::new(context.into(), ClientConfig::new(endpoints.clone()))?;
    let bob = Arc::new(files::load_private_key(&get_path("bob.key"))?);
    client.set_default_reader(bob.clone());
    match (command.as_str(), &counts[..]) {
        ("pay", &[count]) => {
            let alice = files::load_private_key(&get_path("alice.key"))?;
            commit_operations(&client, &alice, vec![create_payment(bob.get_account()); count]).await
        }
        ("read", []) => measure_reads(&client, bob.get_account()).await,
        ("streams", [stream_count, payment_counts @ ..]) => {
            let operator = files::load_private_key(&get_path("operator.key"))?;
            measure_streams(&client, &endpoints[0], &operator, *stream_count, payment_counts).await
        }
        _ => Err(format!("{command} with {} counts is not a command", counts.len()).into()),
    }
}

fn create_payment(recipient: PublicKey) -> Operation {
    Operation::Transfer { recipient, amount_cents: 1, memo: b"invoice 17".to_vec() }
}

async fn commit_operations(
    client: &Client,
    key: &PrivateKey,
    operations: Vec<Operation>,
) -> Result {
    for chunk in operations.chunks(6000) {
        let (chain_id, expiry_ms) =
            (client.get_context().chain_id, client.get_cluster_time().await?.add_ms(60_000));
        let sign_operation = |operation| Transaction::create(key, chain_id, expiry_ms, operation);
        let transactions = Vec::from_iter(chunk.iter().cloned().map(sign_operation));
        let results = client.submit_all(transactions, Default::default()).await;
        assert!(results.iter().all(|result| matches!(result, Ok(Outcome::Committed(_)))));
    }
    Ok(())
}

async fn measure_reads(client: &Client, account: PublicKey) -> Result {
    let (started_at, mut entry_count) = (Instant::now(), 0);
    let mut statement = client.open_statement(account, Timestamp(0), None).await?;
    while let Some(rows) = statement.read_rows().await? {
        entry_count += rows.len();
    }
    println!("statement of {entry_count} entries: {:.2?}", started_at.elapsed());
    let (started_at, mut stream) =
        (Instant::now(), client.stream_account(account, Timestamp(0).into()));
    while entry_count > 0 {
        entry_count -= stream.read_page().await?.entries.len();
    }
    println!("stream of the same entries: {:.2?}", started_at.elapsed());
    Ok(())
}

/// A delay starts when the first frame about the block arrives, usually that of a block stream.
async fn measure_streams(
    client: &Client,
    endpoint: &Endpoint,
    operator: &PrivateKey,
    stream_count: usize,
    payment_counts: &[usize],
) -> Result {
    let keys = Vec::from_iter((0..stream_count).map(|index| Arc::new(derive_key("reader", index))));
    let accounts = Vec::from_iter(keys.iter().map(|key| key.get_account()));
    let create_registration =
        |&public_key| Operation::RegisterAccount { public_key, roles: Roles::NONE };
    commit_operations(client, operator, accounts.iter().map(create_registration).collect()).await?;

    let header = client.get_block(None, false).await?.certified.header.clone();
    let (sender, mut arrivals) = mpsc::unbounded_channel();
    let open_stream = async |key: &Arc<PrivateKey>, request| -> Result {
        let (context, sender) = (client.get_context().clone(), sender.clone());
        let mut connection =
            NodeConnection::open(context, endpoint, None, None, Some(key.clone())).await?;
        connection.send_request(&request).await?;
        tokio::spawn(async move {
            while let Ok(reply) = connection.read_reply().await {
                let (block, entry_count) = match &reply {
                    Reply::Block(block) => (&block.certified, 0),
                    Reply::AccountStatement(page) if page.entries.is_empty() => continue,
                    Reply::AccountStatement(page) => {
                        (page.entries[0].get_block(), page.entries.len())
                    }
                    reply => panic!("a stream has ended with {reply:?}"),
                };
                let _ = sender.send((block.header.height, entry_count, Instant::now()));
            }
        });
        Ok(())
    };
    let (start, first_height) = (header.time_ms.add_ms(1).into(), header.height);
    open_stream(
        &keys[0],
        Request::StreamBlocks { request_id: 0, first_height, include_entries: false },
    )
    .await?;
    for (key, &account) in keys.iter().zip(&accounts) {
        open_stream(key, Request::StreamAccount { request_id: 0, account, start, end_ms: None })
            .await?;
    }

    let (mut recipients, mut first_arrivals) = (accounts.iter().copied().cycle(), HashMap::new());
    for &payment_count in payment_counts {
        let mut delays: Vec<Duration> = Vec::new();
        for round in 1..=ROUND_COUNT {
            let payments = recipients.by_ref().take(payment_count).map(create_payment).collect();
            commit_operations(client, operator, payments).await?;
            while delays.len() < round * payment_count {
                let (height, entry_count, arrived_at) =
                    arrivals.recv().await.ok_or("no stream is open")?;
                let delay = arrived_at - *first_arrivals.entry(height).or_insert(arrived_at);
                delays.extend(std::iter::repeat_n(delay, entry_count));
            }
        }
        delays.sort();
        let [median, p99, max] =
            [50, 99, 100].map(|percent| delays[(delays.len() - 1) * percent / 100]);
        println!(
            "{stream_count} streams, {payment_count} payments: median {median:.1?}, p99 {p99:.1?}, max {max:.1?}"
        );
    }
    Ok(())
}
