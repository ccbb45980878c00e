//! Accepting connections and reading their requests.

use std::convert::Infallible;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::rc::Rc;
use std::time::{Duration, Instant};

use dalton_admission::{ClientSocket, Listener, Origin, Penalty, Resource, Thread, UnparsedInput};
use dalton_client_protocol::{
    Clearance, FrameReader, Hello, Login, MAX_REQUEST_BYTES, ProtocolError, Query, QueryError,
    Reader, Reply, Request, RequestId, Requirement, TokenError, append_frame,
};
use dalton_http::{AdapterRequest, AdapterRequests, CountedReply};
use dalton_network::bind_tcp_listener;
use dalton_node_runtime::{LogThrottle, NodeError};
use dalton_types::{AuctionId, Height, PublicKey, Roles};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::access::answer_permitted_query;
use crate::{AccessConfig, Connection, Connections, StreamSender};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The first byte of a TLS connection. That of a plaintext one is 44, the length of a `Hello`.
const TLS_HANDSHAKE_RECORD: u8 = 22;
/// How long a closing connection has to receive the reason.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// The requests that one connection has handled before others get a turn.
const MAX_REQUESTS_PER_TURN: usize = 256;
/// A read counts as at least this many, because few requests can be large.
const MIN_REQUESTS_PER_READ: usize = 64;

/// What carries a connection.
#[derive(Clone, Copy)]
pub enum Channel {
    /// Where TLS is required, it may still fetch configuration proofs, which name the node's key.
    Plaintext,
    Tls {
        session_id: [u8; 32],
    },
    /// The HTTP adapter has verified the token, if there is one.
    Http(Option<Login>),
}

/// A server of the client protocol: a validator's or an archive node's.
#[allow(async_fn_in_trait, reason = "a server runs on one thread")]
pub trait Service: Sized + 'static {
    fn get_connections(&self) -> &Connections;

    fn get_hello(&self) -> Hello;

    fn get_access_config(&self) -> &AccessConfig;

    /// Returns [`Clearance::Anonymous`] for a key that may not read.
    async fn find_clearance(
        &self,
        connection: &Connection,
        reader: Reader,
    ) -> Result<Clearance, QueryError>;

    async fn find_auctioneer(
        &self,
        connection: &Connection,
        auction_id: AuctionId,
    ) -> Result<PublicKey, QueryError>;

    async fn find_roles(
        &self,
        connection: &Connection,
        account: PublicKey,
    ) -> Result<Roles, QueryError>;

    /// Waits until [`Self::find_clearance`] reflects `min_height` and every block that was certified
    /// before this call.
    async fn wait_for_new_block(
        &self,
        connection: &Connection,
        min_height: Height,
    ) -> Result<(), QueryError>;

    /// Returns the whole answer, whoever asks. Only [`answer_permitted_query`] may pass it on.
    async fn answer_query(
        &self,
        connection: &Connection,
        query: Query,
    ) -> Result<Reply, QueryError>;

    /// Returns the number of requests.
    fn handle_requests(
        self: &Rc<Self>,
        connection: &Rc<Connection>,
        requests: impl Iterator<Item = Result<Request, ProtocolError>>,
    ) -> Result<usize, ProtocolError>;

    fn start_query(
        self: &Rc<Self>,
        connection: &Rc<Connection>,
        request_id: RequestId,
        query: Query,
    ) {
        let (server, client) = (self.clone(), connection.clone());
        let is_started = connection.spawn_query(async move {
            client.wait_for_query_turn().await;
            // Boxed, so that a query that waits for its turn is small.
            let reply =
                client.origin.box_future(answer_permitted_query(&*server, &client, query)).await;
            client.send_reply(request_id, reply.map_or_else(Reply::Failed, |(reply, _)| reply));
        });
        if !is_started {
            connection.send_reply(request_id, Reply::Failed(QueryError::Overloaded));
        }
    }

    fn start_stream(
        self: &Rc<Self>,
        connection: &Rc<Connection>,
        request_id: RequestId,
        requirement: Requirement,
        send_replies: impl AsyncFnOnce(&Self, &StreamSender<Self>) -> Result<Infallible, QueryError>
        + 'static,
    ) {
        let (server, client) = (self.clone(), connection.clone());
        let run_stream = async move {
            let sender =
                StreamSender { service: &*server, connection: &client, request_id, requirement };
            let Err(error) = match sender.check_access().await {
                Ok(()) => send_replies(&server, &sender).await,
                Err(error) => Err(error),
            };
            client.has_stream.set(false);
            client.send_reply(request_id, Reply::Failed(error));
        };
        if !connection.has_stream.get() && connection.spawn_query(run_stream) {
            connection.has_stream.set(true);
        } else {
            connection.send_reply(request_id, Reply::Failed(QueryError::Overloaded));
        }
    }

    async fn accept_connections(self: Rc<Self>, mut listener: Listener, max_connections: usize) {
        let mut throttle = LogThrottle::default();
        loop {
            let (stream, permit) = listener.accept_connection().await;
            let refusal = permit
                .is_refused
                .then(|| format!("the limit of {max_connections} connections is reached"));
            if let Some(reason) = &refusal
                && let Some(connection_count) = throttle.record_occurrence()
            {
                tracing::warn!(connection_count, "refused client connections: {reason}");
            }
            let connection = self.clone().serve_socket(stream, permit.origin.clone(), refusal);
            spawn_local(permit.run_connection(Thread::Clients, connection));
        }
    }

    /// The HTTP adapter limits its requests by limiting its own connections.
    async fn serve_adapter(self: Rc<Self>, mut requests: AdapterRequests) {
        while let Some((request, origin)) = requests.recv().await {
            match request {
                AdapterRequest::Connection { stream, login } => {
                    let channel = Channel::Http(login);
                    let task =
                        self.clone().serve_connection(stream, None, origin.clone(), None, channel);
                    spawn_local(origin.run_task(Thread::Clients, task))
                }
                AdapterRequest::Query { query, login, reply_sender } => {
                    let task = self.clone().serve_adapter_query(
                        query,
                        login,
                        origin.clone(),
                        reply_sender,
                    );
                    spawn_local(origin.run_task(Thread::Clients, task))
                }
            };
        }
    }

    async fn serve_adapter_query(
        self: Rc<Self>,
        query: Query,
        login: Option<Login>,
        origin: Origin,
        mut reply_sender: oneshot::Sender<Result<CountedReply, QueryError>>,
    ) {
        let registration = self.get_connections().add_connection(origin);
        let connection = &registration.connection;
        connection.login.set(login);
        let answer_query = async {
            connection.origin.wait_until_resumed().await;
            let _request = connection.origin.start_request();
            connection.wait_for_query_turn().await;
            answer_permitted_query(&*self, connection, query).await
        };
        let reply = tokio::select! {
            reply = answer_query => reply,
            () = reply_sender.closed() => return,
        };
        connection.origin.record_activity();
        // The HTTP client may have disconnected since.
        let _ = reply_sender.send(reply);
    }

    async fn serve_socket(
        self: Rc<Self>,
        socket: ClientSocket,
        origin: Origin,
        refusal: Option<String>,
    ) -> io::Result<()> {
        let input = Some(socket.get_unparsed_input());
        let (tls, mut first_byte) = (&self.get_access_config().tls, [0]);
        timeout(HANDSHAKE_TIMEOUT, socket.get_stream().peek(&mut first_byte)).await??;
        if first_byte == [TLS_HANDSHAKE_RECORD] {
            let (stream, session_id) =
                timeout(HANDSHAKE_TIMEOUT, tls.accept_session(socket)).await??;
            self.serve_connection(stream, input, origin, refusal, Channel::Tls { session_id })
                .await;
        } else {
            self.serve_connection(socket, input, origin, refusal, Channel::Plaintext).await;
        }
        Ok(())
    }

    async fn serve_connection(
        self: Rc<Self>,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        socket_input: Option<UnparsedInput>,
        origin: Origin,
        refusal: Option<String>,
        channel: Channel,
    ) {
        let registration = self.get_connections().add_connection(origin);
        let (connection, hello) = (registration.connection.clone(), self.get_hello());
        if let Channel::Http(login) = channel {
            connection.login.set(login);
        }
        connection.append_output(|output| append_frame(output, &hello));

        let (mut reader, writer) = tokio::io::split(&mut stream);
        let read_input = async {
            let reason = match refusal {
                Some(reason) => reason,
                None => match self
                    .read_requests(&connection, &mut reader, socket_input, &hello, channel)
                    .await
                {
                    Err(ProtocolError::Closed | ProtocolError::Io(_)) => return,
                    Err(error) => {
                        connection.origin.add_penalty(
                            Penalty::MalformedRequest { size_bytes: 0 },
                            Instant::now(),
                        );
                        error.to_string()
                    }
                    Ok(()) => format!("no handshake arrived within {HANDSHAKE_TIMEOUT:?}"),
                },
            };
            tracing::debug!(reason, "closing a client connection");
            connection.send_closing(reason);
            sleep(LINGER_TIMEOUT).await;
        };
        let is_flushed = tokio::select! {
            biased;
            () = connection.wait_for_abort() => false,
            result = connection.write_output(writer) => result.is_ok(),
            () = read_input => false,
        };
        drop(registration);
        if is_flushed {
            // Closing a socket with unread input resets it, which could discard the last frame.
            let _ =
                timeout(LINGER_TIMEOUT, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
        }
    }

    fn admit_request(
        &self,
        connection: &Connection,
        channel: Channel,
        request: Request,
    ) -> Result<Request, ProtocolError> {
        let config = self.get_access_config();
        match (&request, channel) {
            (Request::Query { query: Query::Configurations { .. }, .. }, _) => {}
            (_, Channel::Plaintext) if config.requires_tls() => Err(ProtocolError::TlsRequired)?,
            (Request::Authenticate(token), Channel::Tls { session_id })
                if connection.login.get().is_none() =>
            {
                let login = token.verify_for_session(&config.genesis_context, session_id)?;
                connection.login.set(Some(login));
            }
            (Request::Authenticate(_), _) => Err(TokenError::WrongAudience)?,
            _ => {}
        }
        Ok(request)
    }

    /// Returns `Ok` only if the handshake times out.
    async fn read_requests(
        self: &Rc<Self>,
        connection: &Rc<Connection>,
        reader: impl AsyncRead + Unpin,
        socket_input: Option<UnparsedInput>,
        hello: &Hello,
        channel: Channel,
    ) -> Result<(), ProtocolError> {
        let mut frames = FrameReader::new(reader, MAX_REQUEST_BYTES);
        let Ok(handshake) = timeout(HANDSHAKE_TIMEOUT, frames.read_hello(hello)).await else {
            return Ok(());
        };
        handshake?;
        let (mut turn_request_count, mut buffer_memory) = (0, connection.origin.reserve_memory(0));
        loop {
            let first_request =
                frames.read_counted_frame(|size_bytes| buffer_memory.set_size(size_bytes)).await?;
            // After the read, which shows that the earlier input is decoded.
            connection.wait_for_output_space().await;
            socket_input.iter().for_each(UnparsedInput::release_memory);
            connection.origin.wait_until_resumed().await;
            if !matches!(first_request, Request::Submit { .. } | Request::SubmitAcknowledged { .. })
            {
                connection.origin.yield_thread(Resource::QueryRead).await;
            }
            let buffered = std::iter::from_fn(|| frames.take_buffered_frame().transpose());
            let requests = std::iter::once(Ok(first_request)).chain(buffered);
            let requests =
                requests.map(|request| self.admit_request(connection, channel, request?));
            let result = self.handle_requests(connection, requests.take(MAX_REQUESTS_PER_TURN));
            turn_request_count += result?.max(MIN_REQUESTS_PER_READ);
            if turn_request_count >= MAX_REQUESTS_PER_TURN {
                turn_request_count = 0;
                connection.origin.yield_thread(Resource::ClientThread).await;
            }
        }
    }
}

/// Returns `bound`, or else a new listener at `address`. `name` is its config key.
pub fn bind_listener(
    bound: Option<TcpListener>,
    name: &'static str,
    address: SocketAddr,
) -> Result<TcpListener, NodeError> {
    let describe_error = |cause| NodeError::Listen { name, address, cause };
    let listener = bound.map_or_else(|| bind_tcp_listener(address), Ok).map_err(describe_error)?;
    tracing::info!("{name} is {}", listener.local_addr().map_err(describe_error)?);
    Ok(listener)
}

#[cfg(test)]
mod tests;
