use std::cell::{Cell, RefCell};
use std::io::{Read, Write};

use dalton_admission::Origins;
use dalton_client_protocol::encode_frame;
use dalton_types::{ChainId, ValidatorIndex};
use tokio::io::AsyncWriteExt;

use super::*;

struct QueryRecorder {
    access: AccessConfig,
    connections: Connections,
    queries: RefCell<Vec<Query>>,
    submission_count: Cell<usize>,
}

impl QueryRecorder {
    fn new() -> Rc<Self> {
        let chain = dalton_types::testing::TestChain::new(&[1], 0);
        let access =
            AccessConfig::new(None, chain.context, &chain.validator_keys[0], None).unwrap();
        let (connections, queries, submission_count) = Default::default();
        Rc::new(Self { access, connections, queries, submission_count })
    }
}

impl Service for QueryRecorder {
    fn get_connections(&self) -> &Connections {
        &self.connections
    }

    fn get_hello(&self) -> Hello {
        Hello::new(ChainId::ZERO, ValidatorIndex(0))
    }

    fn get_access_config(&self) -> &AccessConfig {
        &self.access
    }

    async fn find_clearance(&self, _: &Connection, _: Reader) -> Result<Clearance, QueryError> {
        Err(QueryError::Unavailable)
    }

    async fn find_auctioneer(&self, _: &Connection, _: AuctionId) -> Result<PublicKey, QueryError> {
        Err(QueryError::Unavailable)
    }

    async fn find_roles(&self, _: &Connection, _: PublicKey) -> Result<Roles, QueryError> {
        Err(QueryError::Unavailable)
    }

    async fn wait_for_new_block(&self, _: &Connection, _: Height) -> Result<(), QueryError> {
        Err(QueryError::Unavailable)
    }

    async fn answer_query(&self, _: &Connection, query: Query) -> Result<Reply, QueryError> {
        self.queries.borrow_mut().push(query);
        Ok(Reply::Pending)
    }

    fn handle_requests(
        self: &Rc<Self>,
        connection: &Rc<Connection>,
        requests: impl Iterator<Item = Result<Request, ProtocolError>>,
    ) -> Result<usize, ProtocolError> {
        let start_query = |request| {
            match request {
                Ok(Request::Query { request_id, query }) => {
                    self.start_query(connection, request_id, query)
                }
                _ => {
                    // A validator takes about as long to register a submission.
                    let end = Instant::now() + Duration::from_micros(2);
                    while Instant::now() < end {}
                    self.submission_count.update(|count| count + 1);
                }
            }
        };
        Ok(requests.map(start_query).count())
    }
}

#[tokio::test]
async fn a_query_overtakes_the_backlog_of_another_address() {
    let (server, origins) = (QueryRecorder::new(), Origins::default());
    let (tasks, mut clients) = (tokio::task::LocalSet::new(), Vec::new());
    for (host, query) in [(1, Query::Status); 200].into_iter().chain([(2, Query::Archives)]) {
        let (mut client, stream) = tokio::io::duplex(1 << 16);
        let queries = encode_frame(&Request::Query { request_id: 0, query }).repeat(64);
        client.write_all(&[encode_frame(&server.get_hello()), queries].concat()).await.unwrap();
        clients.push(client);
        let origin = origins.create_origin([127, 0, 0, host].into(), Instant::now());
        tasks.spawn_local(server.clone().serve_connection(
            stream,
            None,
            origin,
            None,
            Channel::Http(None),
        ));
    }
    let wait_for_answers = async {
        while server.queries.borrow().len() < 64 * clients.len() {
            tokio::task::yield_now().await;
        }
    };
    tasks.run_until(wait_for_answers).await;
    let index = server.queries.borrow().iter().position(|&query| query == Query::Archives);
    assert!(index < Some(64), "{index:?}");
}

const SOCKET_COUNT: usize = 400;

/// A server on the test's own thread, with sockets from one address.
struct Fixture {
    server: Rc<QueryRecorder>,
    address: std::net::SocketAddr,
    sockets: Vec<std::net::TcpStream>,
}

impl Fixture {
    /// Returns once the server has seen `first_bytes` on each socket.
    async fn start(server: Rc<QueryRecorder>, first_bytes: &[u8]) -> Self {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        let listener = Listener::new(socket, Origins::default(), 1024).unwrap();
        spawn_local(server.clone().accept_connections(listener, 1024));
        let connect = |_| std::net::TcpStream::connect(address).unwrap();
        let fixture = Self { server, address, sockets: (0..SOCKET_COUNT).map(connect).collect() };
        fixture.send_on_all_sockets(first_bytes);
        for _ in 0..4 * SOCKET_COUNT {
            tokio::task::yield_now().await;
        }
        fixture
    }

    fn send_on_all_sockets(&self, bytes: &[u8]) {
        for mut socket in &self.sockets {
            socket.write_all(bytes).unwrap();
        }
    }

    async fn wait_for_hello_at_other_address(&self) {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        let (mut socket, hello) =
            (socket.connect(self.address).await.unwrap(), self.server.get_hello());
        socket.write_all(&encode_frame(&hello)).await.unwrap();
        FrameReader::new(socket, MAX_REQUEST_BYTES).read_hello(&hello).await.unwrap();
    }
}

#[tokio::test]
async fn a_connection_overtakes_the_split_handshakes_of_another_address() {
    let config = dalton_transport::create_stream_client_config().unwrap();
    let session = rustls::ClientConnection::new(config.into(), "localhost".try_into().unwrap());
    let mut client_hello = Vec::new();
    session.unwrap().write_tls(&mut client_hello).unwrap();
    let count_earlier_handshakes = async {
        let fixture = Fixture::start(QueryRecorder::new(), &client_hello[..1]).await;
        fixture.send_on_all_sockets(&client_hello[1..]);
        fixture.wait_for_hello_at_other_address().await;
        let read_byte = |mut socket: &std::net::TcpStream| {
            socket.set_nonblocking(true).unwrap();
            socket.read(&mut [0]).ok()
        };
        fixture.sockets.iter().filter_map(read_byte).count()
    };
    let count = tokio::task::LocalSet::new().run_until(count_earlier_handshakes).await;
    assert!(count < SOCKET_COUNT * 3 / 4, "{count} handshakes came first");
}

#[tokio::test]
async fn a_connection_overtakes_the_first_submissions_of_another_address() {
    let mut server = QueryRecorder::new();
    let chain = dalton_types::testing::TestChain::new(&[1], 0);
    let read_access = Some(dalton_node_runtime::ReadAccess::Public);
    // Without TLS, one write sends the submissions of a socket.
    Rc::get_mut(&mut server).unwrap().access =
        AccessConfig::new(read_access, chain.context, &chain.validator_keys[0], None).unwrap();
    let submission = Request::Submit { request_id: 0, transaction: Default::default() };
    let count_earlier_sockets = async {
        let fixture = Fixture::start(server.clone(), &encode_frame(&server.get_hello())).await;
        fixture.send_on_all_sockets(&encode_frame(&submission).repeat(200));
        fixture.wait_for_hello_at_other_address().await;
        server.submission_count.get() / 200
    };
    let count = tokio::task::LocalSet::new().run_until(count_earlier_sockets).await;
    assert!(count < SOCKET_COUNT * 3 / 4, "the submissions of {count} sockets came first");
}
