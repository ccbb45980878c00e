//! Mock validators that share one chain. A fault rewrites or replaces the honest responses.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use dalton_client::protocol::*;
use dalton_client::{Client, ClientConfig, Endpoint};
use dalton_types::testing::{INITIAL_BALANCE_CENTS, TestChain};
use dalton_types::*;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// Far from the local clock, so that no test passes by using it.
pub const START_TIME_MS: Timestamp = Timestamp(6_000_000_000_000);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

type Rewrite = dyn Fn(&Mock, Response) -> Vec<u8> + Send + Sync;

#[derive(Clone, Default)]
pub enum Fault {
    #[default]
    None,
    /// Accepts submissions and drops them.
    Discard,
    Refuse(Refusal),
    /// Closes each connection at its first request.
    Disconnect,
    /// Completes the handshake and answers nothing.
    Silence,
    /// Sends each block's content at an even rate over this duration.
    Throttle(Duration),
    /// Sends these bytes in place of each honest response, and commits no submission.
    Rewrite(Arc<Rewrite>),
}

impl Fault {
    pub fn rewrite_responses(
        rewrite: impl Fn(&Mock, &mut Response) + Send + Sync + 'static,
    ) -> Self {
        Self::Rewrite(Arc::new(move |mock, mut response| {
            rewrite(mock, &mut response);
            encode_frame(&response)
        }))
    }

    pub fn rewrite_replies(rewrite: impl Fn(&Mock, &mut Reply) + Send + Sync + 'static) -> Self {
        Self::rewrite_responses(move |mock, response| {
            if let Response::Reply { reply, .. } = response {
                rewrite(mock, reply);
            }
        })
    }
}

pub struct Ledger {
    pub chain: TestChain,
    pub blocks: watch::Sender<Vec<Arc<CommittedBlock>>>,
    positions: Mutex<HashMap<TransactionId, (usize, u32)>>,
    proofs: Mutex<Vec<ConfigurationProof>>,
}

impl Ledger {
    pub fn get_tip(&self) -> BlockHeader {
        let tip = self.blocks.borrow().last().map(|block| block.record.header.clone());
        tip.unwrap_or_else(|| self.chain.context.genesis_header.clone())
    }

    fn build_block(&self, transactions: &[Transaction]) -> CommittedBlock {
        let tip = self.get_tip();
        self.chain.commit_block(&tip, vec![self.chain.create_batch(0, tip.time_ms, transactions)])
    }

    /// Commits a block with those of `transactions` that have no position.
    pub fn commit_block(&self, transactions: &[Transaction]) {
        let mut positions = self.positions.lock().unwrap();
        let mut seen = HashSet::new();
        let mut fresh = transactions.to_vec();
        fresh.retain(|fresh| {
            !positions.contains_key(&fresh.get_id()) && seen.insert(fresh.get_id())
        });
        let block = Arc::new(self.build_block(&fresh));
        let block_index = self.blocks.borrow().len();
        self.blocks.send_modify(|blocks| blocks.push(block.clone()));
        for (index, entry) in (0..).zip(&block.body.entries) {
            positions.insert(entry.id, (block_index, index));
        }
    }

    /// Publishes a proof that the genesis configuration ends with the next block. The mocks go on
    /// certifying blocks under it, as the holder of leaked keys would.
    pub fn retire_configuration(&self) {
        let configuration = Configuration { number: 1, ..self.chain.context.get_configuration() };
        self.publish_configuration(configuration);
    }

    /// As [`Self::retire_configuration`], with `configuration` as the successor.
    pub fn publish_configuration(&self, configuration: Configuration) {
        self.proofs.lock().unwrap().push(self.create_proof(configuration, View(1)));
    }

    /// Returns a proof that the next block, with the votes of `view`, starts `configuration`.
    pub fn create_proof(
        &self,
        configuration: Configuration,
        view: dalton_types::View,
    ) -> ConfigurationProof {
        let header = BlockHeader {
            next_configuration_hash: configuration.get_hash(),
            ends_epoch: true,
            ..self.build_block(&[]).record.header
        };
        let signers = self.chain.context.validators.iter_indexes();
        let votes = Arc::new(self.chain.sign_quorum(Phase::Commit, &header, view, signers));
        let block = CertifiedHeader { header, proof: CommitProof { descendants: vec![], votes } };
        ConfigurationProof { block, configuration }
    }

    pub fn commit_empty_blocks(&self, count: usize) {
        (0..count).for_each(|_| self.commit_block(&[]));
    }

    pub fn find_transaction(&self, id: TransactionId) -> Option<CommittedTransaction> {
        let (block_index, index) = *self.positions.lock().unwrap().get(&id)?;
        let block = self.blocks.borrow()[block_index].clone();
        let transaction = block.body.batches[0].transactions.as_ref()?;
        let transaction = transaction[index as usize].clone();
        Some(CommittedTransaction { certificate: create_certificate(&block, index), transaction })
    }

    pub fn get_block(&self, height: Height, include_entries: bool) -> Option<Block> {
        let block = self.blocks.borrow().get(height.0.checked_sub(1)? as usize)?.clone();
        Some(Block::from_record(&block.record, include_entries.then(|| block.body.entries.clone())))
    }

    fn is_registered(&self, public_key: PublicKey) -> bool {
        self.chain.genesis.accounts.iter().any(|account| account.public_key == public_key)
    }

    fn admit_transaction(&self, transaction: &Transaction) -> Result<(), Refusal> {
        let (id, time_ms) = (transaction.get_id(), self.get_tip().time_ms);
        transaction.verify(&self.chain.context)?;
        if id.is_expired_at(time_ms) {
            Err(Refusal::Expired { time_ms })
        } else if id.expires_too_far_after(time_ms) {
            Err(Refusal::ExpiryTooFar { time_ms })
        } else if !self.is_registered(transaction.get_body().sender) {
            Err(Refusal::UnknownSender)
        } else {
            Ok(())
        }
    }
}

fn create_certificate(block: &CommittedBlock, index: u32) -> TransactionCertificate {
    let certified = Block::from_record(&block.record, None).certified;
    TransactionCertificate::new(certified, block.body.prove_entry(index).unwrap())
}

pub struct Mock {
    pub ledger: Arc<Ledger>,
    pub index: ValidatorIndex,
    fault: Mutex<Fault>,
    connection_count: AtomicUsize,
    /// Connections with a lower index discard every request.
    dropped_connection_count: AtomicUsize,
    throttled_reply_count: AtomicUsize,
    submissions: Mutex<Vec<Vec<u8>>>,
}

impl Mock {
    /// Also returns its address.
    pub async fn start(ledger: Arc<Ledger>, index: ValidatorIndex) -> (Arc<Self>, String) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let mock = Arc::new(Self {
            ledger,
            index,
            fault: Mutex::default(),
            connection_count: AtomicUsize::new(0),
            dropped_connection_count: AtomicUsize::new(0),
            throttled_reply_count: AtomicUsize::new(0),
            submissions: Mutex::default(),
        });
        let server = mock.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let connection_index = server.connection_count.fetch_add(1, Ordering::Relaxed);
                tokio::spawn(server.clone().serve_connection(socket, connection_index));
            }
        });
        (mock, address)
    }

    pub fn set_fault(&self, fault: Fault) {
        *self.fault.lock().unwrap() = fault;
    }

    pub fn get_connection_count(&self) -> usize {
        self.connection_count.load(Ordering::Relaxed)
    }

    /// Makes the established connections lose every request, without a reset.
    pub fn drop_connections(&self) {
        self.dropped_connection_count.store(self.get_connection_count(), Ordering::Relaxed);
    }

    pub fn get_throttled_reply_count(&self) -> usize {
        self.throttled_reply_count.load(Ordering::Relaxed)
    }

    pub fn get_submissions(&self) -> Vec<Vec<u8>> {
        self.submissions.lock().unwrap().clone()
    }

    pub fn sign_statement(&self, statement: Statement) -> Reply {
        let TestChain { context, validator_keys, .. } = &self.ledger.chain;
        let key = &validator_keys[self.index.to_usize()];
        Reply::Signed(Box::new(SignedStatement::sign(context, key, statement)))
    }

    fn answer_query(&self, query: Query) -> Reply {
        let tip = self.ledger.get_tip();
        let not_reached =
            Reply::Failed(QueryError::HeightNotReached { committed_height: tip.height });
        match query {
            Query::Status => Reply::Status(ValidatorStatus {
                validator: self.index,
                epoch: tip.epoch,
                configuration_number: self.ledger.proofs.lock().unwrap().len() as u64,
                is_voting: true,
                is_rejoining: false,
                view: View(1),
                leader: Some(ValidatorIndex(0)),
                committed_height: tip.height,
                committed_time_ms: tip.time_ms,
                cluster_time_ms: tip.time_ms,
                connected_stake: self.ledger.chain.context.validators.get_total_stake(),
                is_available: true,
                is_current: true,
                history_start: Height(1),
            }),
            Query::Configurations { .. } => {
                Reply::Configurations(self.ledger.proofs.lock().unwrap().clone())
            }
            Query::Archives => Reply::Archives(Vec::new()),
            Query::BlockAt { .. }
            | Query::ArchiveStatus
            | Query::Clearance { .. }
            | Query::ReplicationStatus
            | Query::BookedBalance { .. }
            | Query::AccountStatement { .. } => Reply::Failed(QueryError::NotRetained),
            Query::ClockStatus => Reply::Failed(QueryError::Unavailable),
            Query::State { .. }
            | Query::BlockContent { .. }
            | Query::AuctionHistory { .. }
            | Query::AuctionOutcome { .. } => {
                crate::auctions::answer_query(self, query).unwrap_or(not_reached)
            }
            Query::Transaction(id) | Query::HeldTransaction { id, .. } => {
                match self.ledger.find_transaction(id) {
                    Some(committed) => Reply::Committed(Box::new(committed)),
                    None if id.is_expired_at(tip.time_ms) => {
                        self.sign_statement(Statement::Expired(id))
                    }
                    None => Reply::Pending,
                }
            }
            Query::Block { height, include_entries } => {
                let block = self.ledger.get_block(height.unwrap_or(tip.height), include_entries);
                block.map_or(not_reached, Reply::Block)
            }
            Query::Account { height, .. } | Query::Auction { height, .. }
                if height > tip.height =>
            {
                not_reached
            }
            // The balance depends on the height, so that replies for different heights differ.
            Query::Account { public_key, height } => {
                let balance_cents = INITIAL_BALANCE_CENTS + height.0;
                let account = Account { balance_cents, roles: Roles::default() };
                let account = self.ledger.is_registered(public_key).then_some(account);
                self.sign_statement(Statement::Account { public_key, height, account })
            }
            Query::Auction { auction_id, height } => {
                self.sign_statement(Statement::Auction { auction_id, height, auction: None })
            }
        }
    }

    /// Answers the submissions of one read with at most one new block.
    fn answer_submissions(
        &self,
        fault: &Fault,
        submissions: Vec<(RequestId, Transaction)>,
    ) -> Vec<Response> {
        let (mut responses, mut admitted) = (Vec::new(), Vec::new());
        for (request_id, transaction) in submissions {
            match (fault, self.ledger.admit_transaction(&transaction)) {
                (Fault::Discard, _) => {}
                (Fault::Refuse(refusal), _) => {
                    responses.push(Response::Refused { request_id, refusal: refusal.clone() });
                }
                (_, Err(refusal)) => responses.push(Response::Refused { request_id, refusal }),
                (_, Ok(())) => admitted.push(transaction),
            }
        }
        let certificates: Vec<_> = if admitted.is_empty() {
            Vec::new()
        } else if let Fault::Rewrite(_) = fault {
            let block = self.ledger.build_block(&admitted);
            (0..admitted.len() as u32).map(|index| create_certificate(&block, index)).collect()
        } else {
            self.ledger.commit_block(&admitted);
            let committed =
                admitted.iter().map(|admitted| self.ledger.find_transaction(admitted.get_id()));
            committed.map(|committed| committed.unwrap().certificate).collect()
        };
        for block in certificates.chunk_by(|left, right| left.block == right.block) {
            responses.push(Response::Header(block[0].block.clone()));
            responses
                .extend(block.iter().map(|proven| Response::Included(proven.inclusion.clone())));
        }
        responses
    }

    async fn serve_connection(
        self: Arc<Self>,
        socket: TcpStream,
        connection_index: usize,
    ) -> Result<(), ProtocolError> {
        socket.set_nodelay(true)?;
        let (reader, mut writer) = socket.into_split();
        let mut reader = FrameReader::new(reader, MAX_REQUEST_BYTES);
        let hello = Hello::new(self.ledger.chain.context.chain_id, self.index);
        writer.write_all(&encode_frame(&hello)).await?;
        reader.read_hello(&hello).await?;
        let mut new_blocks = self.ledger.blocks.subscribe();
        let mut stream = None;
        loop {
            let mut request = tokio::select! {
                request = reader.read_frame() => Some(request?),
                _ = new_blocks.changed(), if stream.is_some() => None,
            };
            if connection_index < self.dropped_connection_count.load(Ordering::Relaxed) {
                continue;
            }
            let fault = self.fault.lock().unwrap().clone();
            let (mut responses, mut submissions) = (Vec::new(), Vec::new());
            while let Some(current) = request {
                if let Request::SubmitAcknowledged { request_id, .. } = current
                    && !matches!(fault, Fault::Refuse(_))
                {
                    responses.push(Response::Accepted { request_id });
                }
                match current {
                    Request::Submit { request_id, transaction }
                    | Request::SubmitAcknowledged { request_id, transaction } => {
                        self.submissions.lock().unwrap().push(transaction.to_vec());
                        submissions.push((request_id, decode_submission(&transaction).unwrap()));
                    }
                    Request::Query { request_id, query } => {
                        responses
                            .push(Response::Reply { request_id, reply: self.answer_query(query) });
                    }
                    Request::StreamBlocks { request_id, first_height, include_entries } => {
                        stream = Some((request_id, first_height, include_entries));
                    }
                    Request::StreamData { .. }
                    | Request::StreamAccount { .. }
                    | Request::Authenticate(_) => {
                        unreachable!("the client has no credential")
                    }
                }
                request = reader.take_buffered_frame()?;
            }
            match fault {
                Fault::Disconnect => return Ok(()),
                Fault::Silence => continue,
                _ => responses.extend(self.answer_submissions(&fault, submissions)),
            }
            while let Some((request_id, height, include_entries)) = &mut stream
                && let Some(block) = self.ledger.get_block(*height, *include_entries)
            {
                responses
                    .push(Response::Reply { request_id: *request_id, reply: Reply::Block(block) });
                *height = height.add_blocks(1);
            }
            let encode_response = |response| match &fault {
                Fault::Rewrite(rewrite) => rewrite(&self, response),
                _ => encode_frame(&response),
            };
            let has_content = responses.iter().any(|response| {
                matches!(response, Response::Reply { reply: Reply::BlockContents(_), .. })
            });
            let bytes = responses.into_iter().map(encode_response).collect::<Vec<_>>().concat();
            if let (Fault::Throttle(duration), true) = (fault, has_content) {
                const CHUNK_COUNT: u32 = 50;
                self.throttled_reply_count.fetch_add(1, Ordering::Relaxed);
                let mut interval = tokio::time::interval(duration / CHUNK_COUNT);
                for chunk in bytes.chunks(bytes.len().div_ceil(CHUNK_COUNT as usize)) {
                    interval.tick().await;
                    writer.write_all(chunk).await?;
                }
            } else {
                writer.write_all(&bytes).await?;
            }
        }
    }
}

/// Its tasks end with the test's runtime.
pub struct Cluster {
    pub ledger: Arc<Ledger>,
    pub mocks: Vec<Arc<Mock>>,
    pub config: ClientConfig,
}

impl Cluster {
    pub async fn start(stakes: &[u64]) -> Self {
        let chain =
            TestChain::with_genesis_change(stakes, 2, |genesis| genesis.time_ms = START_TIME_MS);
        let blocks = watch::Sender::new(Vec::new());
        let ledger = Arc::new(Ledger {
            chain,
            blocks,
            positions: Mutex::default(),
            proofs: Mutex::default(),
        });
        let (mut mocks, mut endpoints) = (Vec::new(), Vec::new());
        for index in ledger.chain.context.validators.iter_indexes() {
            let (mock, address) = Mock::start(ledger.clone(), index).await;
            endpoints.push(Endpoint { validator: index, address });
            mocks.push(mock);
        }
        // Equal round trips keep the order of the endpoints.
        let round_trips = mocks.iter().map(|mock| (mock.index, Duration::ZERO)).collect();
        Self {
            ledger,
            mocks,
            config: ClientConfig {
                round_trips,
                is_plaintext: true,
                ..ClientConfig::new(endpoints)
            },
        }
    }

    /// Starts four validators, of which the client's entry validator has `fault`.
    pub async fn start_with_faulty_entry(fault: Fault) -> Self {
        let mut cluster = Self::start(&[1; 4]).await;
        cluster.mocks[0].set_fault(fault);
        cluster.config.initial_resend_timeout = Duration::from_millis(300);
        cluster
    }

    /// Leaves refusals and disconnections as the only causes of a resend.
    pub fn disable_resend_timeout(&mut self) {
        self.config.initial_resend_timeout = TEST_TIMEOUT;
        self.config.round_trips.values_mut().for_each(|round_trip| *round_trip = TEST_TIMEOUT);
    }

    pub fn set_all_faults(&self, fault: Fault) {
        self.mocks.iter().for_each(|mock| mock.set_fault(fault.clone()));
    }

    pub fn create_client(&self) -> Client {
        Client::new(self.ledger.chain.context.clone(), self.config.clone()).unwrap()
    }

    pub fn sign_transfer(&self, lifetime_ms: u64) -> Transaction {
        self.ledger.chain.sign_transfer(1, START_TIME_MS.add_ms(lifetime_ms))
    }

    pub fn count_submissions(&self) -> Vec<usize> {
        self.mocks.iter().map(|mock| mock.submissions.lock().unwrap().len()).collect()
    }
}

pub async fn await_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test timed out")
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    await_with_timeout(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}
