//! A load that never resends, so that a transaction commits only if its validator keeps it.

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use dalton_client::protocol::{Request, Response};
use dalton_client::{Endpoint, NodeConnection, files};
use dalton_testnet::read_system_time_ms;
use dalton_types::*;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::fixture::Fixture;
use crate::support::TIMEOUT;

const SUBMISSION_INTERVAL: Duration = Duration::from_millis(10);
const LIFETIME_MS: u64 = 100_000;

#[derive(Clone)]
struct Sender {
    context: Arc<ChainContext>,
    key: PrivateKey,
    auction_id: AuctionId,
    accepted_ids: Arc<Mutex<HashSet<TransactionId>>>,
}

pub struct Load {
    sender: Sender,
    tasks: JoinSet<()>,
}

impl Load {
    /// Sends the operator's transfers and bids to each validator.
    pub fn start(fixture: &Fixture, auction_id: AuctionId) -> Self {
        let key = files::load_private_key(&fixture.workspace.get_path("operator.key")).unwrap();
        let context = fixture.testnet.get_layout().get_context().clone();
        let sender = Sender { context, key, auction_id, accepted_ids: Arc::default() };
        let mut tasks = JoinSet::new();
        for endpoint in fixture.testnet.get_layout().get_endpoints() {
            let sender = sender.clone();
            let reconnect_forever = async move {
                loop {
                    let _ = sender.send_transactions(&endpoint).await;
                    sleep(SUBMISSION_INTERVAL).await;
                }
            };
            tasks.spawn_on(reconnect_forever, fixture.runtime.handle());
        }
        Self { sender, tasks }
    }

    /// Stops the load, and returns the number of accepted transactions once all have committed.
    pub fn wait_for_commits(mut self, fixture: &Fixture) -> usize {
        fixture.runtime.block_on(self.tasks.shutdown());
        let mut missing_ids = self.sender.accepted_ids.lock().unwrap().clone();
        let accepted_count = missing_ids.len();
        let read_chain = async {
            let mut blocks = fixture.client.stream_blocks(Height(1), true);
            while !missing_ids.is_empty() {
                for entry in blocks.read_block().await.unwrap().entries.unwrap() {
                    missing_ids.remove(&entry.id);
                }
            }
        };
        let result = fixture.runtime.block_on(async { timeout(TIMEOUT, read_chain).await });
        assert!(result.is_ok(), "{} of {accepted_count} are lost", missing_ids.len());
        accepted_count
    }
}

impl Sender {
    async fn send_transactions(&self, endpoint: &Endpoint) -> anyhow::Result<Infallible> {
        let mut connection =
            NodeConnection::open(self.context.clone(), endpoint, None, None, None).await?;
        let mut request_id = 0;
        loop {
            request_id += 1;
            let signed = self.create_transaction(endpoint.validator, request_id % 2 == 0);
            let transaction = encode(&signed).into();
            let request = Request::SubmitAcknowledged { request_id, transaction };
            connection.send_request(&request).await?;
            let is_accepted = loop {
                match connection.read_response().await? {
                    Response::Accepted { .. } => break true,
                    Response::Refused { .. } => break false,
                    _ => {}
                }
            };
            self.accepted_ids.lock().unwrap().extend(is_accepted.then(|| signed.get_id()));
            sleep(SUBMISSION_INTERVAL).await;
        }
    }

    fn create_transaction(&self, validator: ValidatorIndex, is_bid: bool) -> Transaction {
        let (chain_id, auction_id) = (self.context.chain_id, self.auction_id);
        let (sender, version) = (self.key.get_public_key(), TRANSACTION_VERSION);
        let operation = match is_bid {
            true => Operation::Bid { auction_id, bid_id: 1, version: 1, payload: Vec::new() },
            false => Operation::Transfer { recipient: sender, amount_cents: 1, memo: Vec::new() },
        };
        let nonce = Nonce(u128::from(validator.0).to_le_bytes());
        let expiry_ms = read_system_time_ms().add_ms(LIFETIME_MS);
        let body = TransactionBody { version, chain_id, sender, nonce, expiry_ms, operation };
        Transaction::sign(&self.key, body)
    }
}
