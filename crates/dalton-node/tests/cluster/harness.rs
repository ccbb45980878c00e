//! An in-process cluster, and a connection that exposes the client protocol's frames.

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use dalton_client::protocol::{
    Audience, FrameReader, Hello, MAX_RESPONSE_BYTES, Query, ReadToken, Reply, Request, RequestId,
    Response, encode_frame,
};
use dalton_client::tls::{export_session_id, start_node_key_session};
use dalton_client::{Client, ClientConfig, Endpoint, Outcome, SharedConfigurations, files};
use dalton_node::{Node, NodeConfig, NodeError, NodeOptions, PeerConfig, WrapValidator, init_node};
use dalton_types::testing::TestChain;
use dalton_types::{
    CertifiedHeader, Genesis, Height, MAX_EXPIRY_MS, Refusal, Signer, Timestamp, Transaction,
    TransactionCertificate, ValidatorIndex, ValidatorStatus,
};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

pub const ACCOUNT_COUNT: usize = 8;
const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Cluster {
    pub chain: TestChain,
    /// A test that changes the configuration must extend this.
    pub configurations: SharedConfigurations,
    pub configs: Vec<NodeConfig>,
    pub nodes: Vec<Option<Node>>,
    /// Kept open, so that nothing else takes a stopped validator's ports.
    pub peer_sockets: Vec<UdpSocket>,
    pub client_listeners: Vec<TcpListener>,
    /// Empty unless the validators serve HTTP.
    pub http_listeners: Vec<TcpListener>,
    pub directory: TempDir,
}

pub fn get_unix_time_ms() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64)
}

#[track_caller]
pub fn await_with_timeout<T>(future: impl Future<Output = T>) -> impl Future<Output = T> {
    let caller = std::panic::Location::caller();
    async move {
        let output = tokio::time::timeout(TIMEOUT, future).await;
        output.unwrap_or_else(|_| panic!("timed out at {caller}"))
    }
}

#[track_caller]
pub fn wait_until(mut is_done: impl AsyncFnMut() -> bool) -> impl Future<Output = ()> {
    await_with_timeout(async move {
        while !is_done().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    })
}

impl Cluster {
    /// Writes the files and data directories, and starts no validator.
    pub fn create(validator_count: usize, change_genesis: impl FnOnce(&mut Genesis)) -> Self {
        let chain =
            TestChain::with_genesis_change(&vec![1; validator_count], ACCOUNT_COUNT, |genesis| {
                genesis.parameters.block_interval_ms = 50;
                change_genesis(genesis);
            });
        let directory = TempDir::new().unwrap();
        let genesis_file = directory.path().join("genesis.json");
        files::save_genesis(&genesis_file, &chain.genesis).unwrap();
        let create_config = |index: usize| {
            let key_file = directory.path().join(format!("key-{index}"));
            files::save_private_key(&key_file, &chain.validator_keys[index]).unwrap();
            NodeConfig::new(&genesis_file, key_file, directory.path().join(format!("data-{index}")))
        };
        let configs = (0..validator_count).map(create_config).collect();
        let cluster = Self::from_configs(chain, configs, directory);
        for config in &cluster.configs {
            init_node(config).unwrap();
        }
        cluster
    }

    /// Replaces the addresses in `configs` by free ports, and starts no validator.
    pub fn from_configs(
        chain: TestChain,
        mut configs: Vec<NodeConfig>,
        directory: TempDir,
    ) -> Self {
        let _ = tracing_subscriber::fmt().with_test_writer().try_init();
        let validator_count = configs.len();
        let bind_sockets = |_| {
            (UdpSocket::bind("127.0.0.1:0").unwrap(), TcpListener::bind("127.0.0.1:0").unwrap())
        };
        let (peer_sockets, client_listeners): (Vec<_>, Vec<_>) =
            (0..validator_count).map(bind_sockets).unzip();
        let peers = chain.validator_keys.iter().zip(&peer_sockets).map(|(key, listener)| {
            let address = listener.local_addr().unwrap().to_string();
            PeerConfig { public_key: key.get_public_key(), address }
        });
        for (index, config) in configs.iter_mut().enumerate() {
            config.peer_listen_address = peer_sockets[index].local_addr().unwrap();
            config.client_listen_address = client_listeners[index].local_addr().unwrap();
            config.peers = peers.clone().collect();
            config.limits.min_free_disk_mib = 0;
            // The validators of all concurrent tests share this process.
            config.limits.real_time_threads = false;
            config.limits.reserved_memory_mib = 0;
        }
        let nodes = (0..validator_count).map(|_| None).collect();
        let configurations = SharedConfigurations::new(chain.context.clone());
        Self {
            chain,
            configurations,
            configs,
            nodes,
            peer_sockets,
            client_listeners,
            http_listeners: Vec::new(),
            directory,
        }
    }

    pub async fn start(validator_count: usize) -> Self {
        let mut cluster = Self::create(validator_count, |_| {});
        cluster.start_nodes(0..validator_count).await;
        cluster
    }

    pub fn start_node(&mut self, index: usize, wrap_validator: Option<WrapValidator>) {
        let options = NodeOptions {
            wrap_validator,
            peer_socket: Some(self.peer_sockets[index].try_clone().unwrap()),
            http_listener: self
                .http_listeners
                .get(index)
                .map(|listener| listener.try_clone().unwrap()),
            client_listener: Some(self.client_listeners[index].try_clone().unwrap()),
        };
        self.nodes[index] = Some(Node::start(&self.configs[index], options).unwrap());
    }

    /// Returns once they are available, so the running validators must form a quorum.
    pub async fn start_nodes(&mut self, indexes: std::ops::Range<usize>) {
        indexes.clone().for_each(|index| self.start_node(index, None));
        for index in indexes {
            self.wait_for_status(index, |status| status.is_available).await;
        }
    }

    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index].take().unwrap().stop_node().unwrap();
    }

    pub async fn wait_for_failure(&mut self, index: usize) -> NodeError {
        let node = self.nodes[index].take().unwrap();
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || sender.send(node.run_until_signal()));
        await_with_timeout(receiver).await.unwrap().unwrap_err()
    }

    pub fn list_running_endpoints(&self) -> Vec<Endpoint> {
        let running = (0..self.nodes.len()).filter(|&index| self.nodes[index].is_some());
        let endpoints = running.map(|index| Endpoint {
            validator: ValidatorIndex(index as u16),
            address: self.configs[index].client_listen_address.to_string(),
        });
        endpoints.collect()
    }

    /// Returns a key that reads everything: that of the first running validator.
    pub fn load_reader(&self) -> Arc<dyn Signer> {
        let index = self.nodes.iter().position(Option::is_some).unwrap_or(0);
        Arc::new(files::load_private_key(&self.configs[index].key_file).unwrap())
    }

    pub fn create_client_config(&self) -> ClientConfig {
        let reader = Some(self.load_reader());
        ClientConfig { reader, ..ClientConfig::new(self.list_running_endpoints()) }
    }

    /// Returns a client of the running validators.
    pub fn create_client(&self) -> Client {
        Client::new(self.chain.context.clone(), self.create_client_config()).unwrap()
    }

    pub fn sign_transfer(&self, sender: usize) -> Transaction {
        self.chain.sign_transfer(sender, get_unix_time_ms().add_ms(MAX_EXPIRY_MS / 2))
    }

    /// Commits `transfer_count` transfers from account 1 to account 0.
    pub async fn commit_transfers(
        &self,
        transfer_count: usize,
    ) -> Vec<(Transaction, TransactionCertificate)> {
        let client = self.create_client();
        let submissions: tokio::task::JoinSet<_> = (0..transfer_count)
            .map(|_| (client.clone(), self.sign_transfer(1)))
            .map(|(client, transaction)| async move {
                (transaction.clone(), commit_transaction(&client, transaction).await)
            })
            .collect();
        submissions.join_all().await
    }

    /// Opens a TLS session and sends nothing.
    pub async fn open_socket(&self, index: usize) -> RawConnection {
        let socket = TcpStream::connect(self.configs[index].client_listen_address).await.unwrap();
        self.create_connector().start_session(socket, ValidatorIndex(index as u16)).await
    }

    pub fn create_connector(&self) -> Connector {
        let (context, configurations) = (self.chain.context.clone(), self.configurations.clone());
        Connector { context, configurations, reader: self.load_reader() }
    }

    pub async fn open_connection(&self, index: usize) -> RawConnection {
        self.connect_to(self.configs[index].client_listen_address, ValidatorIndex(index as u16))
            .await
    }

    pub async fn connect_to(&self, address: SocketAddr, index: ValidatorIndex) -> RawConnection {
        self.create_connector().log_in(TcpStream::connect(address).await.unwrap(), index).await
    }

    pub async fn wait_for_status(
        &self,
        index: usize,
        is_expected: impl Fn(&ValidatorStatus) -> bool,
    ) -> ValidatorStatus {
        let mut connection = self.open_connection(index).await;
        let mut status = None;
        wait_until(async || is_expected(status.insert(connection.get_status().await))).await;
        status.unwrap()
    }

    pub async fn wait_for_height(&self, index: usize, height: Height) {
        self.wait_for_status(index, |status| status.committed_height >= height).await;
    }
}

/// A client that keeps transfers from account 1 in flight, each of which must get a certificate.
pub struct Load {
    is_stopped: Arc<AtomicBool>,
    tasks: tokio::task::JoinSet<Vec<(Transaction, TransactionCertificate)>>,
}

impl Load {
    pub fn start(cluster: &Cluster) -> Self {
        let (client, is_stopped) = (cluster.create_client(), Arc::new(AtomicBool::new(false)));
        let run_sender = |_| {
            let (client, chain, is_stopped) =
                (client.clone(), cluster.chain.clone(), is_stopped.clone());
            async move {
                let mut committed = Vec::new();
                while committed.is_empty() || !is_stopped.load(Ordering::Relaxed) {
                    let transaction =
                        chain.sign_transfer(1, get_unix_time_ms().add_ms(MAX_EXPIRY_MS / 2));
                    committed.push((
                        transaction.clone(),
                        commit_transaction(&client, transaction).await,
                    ));
                }
                committed
            }
        };
        Self { tasks: (0..8).map(run_sender).collect(), is_stopped }
    }

    pub async fn stop(self) -> Vec<(Transaction, TransactionCertificate)> {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.tasks.join_all().await.concat()
    }
}

pub async fn commit_transaction(
    client: &Client,
    transaction: Transaction,
) -> TransactionCertificate {
    match await_with_timeout(client.submit(transaction)).await.unwrap() {
        Outcome::Committed(certificate) => certificate,
        outcome => panic!("expected a certificate, found {outcome:?}"),
    }
}

pub fn encode_submission(request_id: RequestId, transaction: &Transaction) -> Vec<u8> {
    let transaction = dalton_types::encode(transaction).into();
    encode_frame(&Request::Submit { request_id, transaction })
}

/// Opens raw connections with TLS and the key of the cluster's reader.
pub struct Connector {
    context: Arc<dalton_types::ChainContext>,
    configurations: SharedConfigurations,
    reader: Arc<dyn Signer>,
}

impl Connector {
    async fn start_session(&self, socket: TcpStream, index: ValidatorIndex) -> RawConnection {
        socket.set_nodelay(true).unwrap();
        let (stream, _) = await_with_timeout(start_node_key_session(socket)).await.unwrap();
        let session_id = export_session_id(stream.get_ref().1).unwrap();
        let (reader, writer) = tokio::io::split(stream);
        RawConnection {
            hello: Hello::new(self.context.chain_id, index),
            session_id,
            frames: FrameReader::new(Box::new(reader), MAX_RESPONSE_BYTES),
            writer: Box::new(writer),
            configurations: self.configurations.clone(),
            header: None,
        }
    }

    pub async fn log_in(&self, socket: TcpStream, index: ValidatorIndex) -> RawConnection {
        let mut connection = self.start_session(socket, index).await;
        connection.send_bytes(&encode_frame(&connection.hello)).await;
        await_with_timeout(connection.frames.read_hello(&connection.hello)).await.unwrap();
        let audience = Audience::TlsSession(connection.session_id);
        let token = ReadToken::sign(&self.context, &*self.reader, audience);
        connection.send_bytes(&encode_frame(&Request::Authenticate(token.into()))).await;
        connection
    }
}

pub struct RawConnection {
    pub hello: Hello,
    session_id: [u8; 32],
    pub frames: FrameReader<Box<dyn AsyncRead + Send + Sync + Unpin>>,
    pub writer: Box<dyn AsyncWrite + Send + Sync + Unpin>,
    configurations: SharedConfigurations,
    header: Option<Arc<CertifiedHeader>>,
}

impl RawConnection {
    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        await_with_timeout(self.writer.write_all(bytes)).await.unwrap();
        await_with_timeout(self.writer.flush()).await.unwrap();
    }

    pub async fn read_response(&mut self) -> Response {
        await_with_timeout(self.frames.read_frame()).await.unwrap()
    }

    pub async fn read_reply(&mut self) -> Reply {
        match self.read_response().await {
            Response::Reply { reply, .. } => reply,
            response => panic!("expected a reply, found {response:?}"),
        }
    }

    /// Returns the next verified certificate or refusal.
    pub async fn read_outcome(&mut self) -> Result<TransactionCertificate, (RequestId, Refusal)> {
        loop {
            match self.read_response().await {
                Response::Header(header) => {
                    let chain = self.configurations.get_chain();
                    header
                        .verify(chain.find_context(header.get_configuration_hash()).unwrap())
                        .unwrap();
                    assert_ne!(
                        self.header.replace(header.clone()),
                        Some(header),
                        "repeated header"
                    );
                }
                Response::Included(inclusion) => {
                    let header = self.header.clone().unwrap();
                    inclusion.verify(&header.header).unwrap();
                    return Ok(TransactionCertificate::new(header, inclusion));
                }
                Response::Refused { request_id, refusal } => return Err((request_id, refusal)),
                response => panic!("expected an outcome, found {response:?}"),
            }
        }
    }

    pub async fn submit_transaction(
        &mut self,
        transaction: &Transaction,
    ) -> Result<TransactionCertificate, Refusal> {
        self.send_bytes(&encode_submission(0, transaction)).await;
        self.read_outcome().await.map_err(|(_, refusal)| refusal)
    }

    pub async fn send_query(&mut self, query: Query) -> Reply {
        self.send_bytes(&encode_frame(&Request::Query { request_id: 0, query })).await;
        self.read_reply().await
    }

    pub async fn get_status(&mut self) -> ValidatorStatus {
        match self.send_query(Query::Status).await {
            Reply::Status(status) => status,
            reply => panic!("expected a status, found {reply:?}"),
        }
    }
}

/// Compares position, block and result. Validators can hold different commit votes for a block.
#[track_caller]
pub fn assert_same_position(left: &TransactionCertificate, right: &TransactionCertificate) {
    assert_eq!((&left.block.header, &left.inclusion), (&right.block.header, &right.inclusion));
}
