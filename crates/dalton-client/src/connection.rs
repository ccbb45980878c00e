//! One connection to a node, over TCP or HTTP.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dalton_types::{ChainId, PublicKey};
use hyper_util::client::legacy::connect::HttpConnector;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tower_service::Service;

use crate::authentication::Authenticator;
use crate::http::{self, HttpReader, HttpWriter, describe_error_chain};
use crate::protocol::{
    Audience, FrameReader, HandshakeError, Hello, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES,
    ProtocolError, ReadToken, Request, Response, append_frame, encode_frame,
};
use crate::resolver::Resolver;
use crate::tls::{ClientTls, export_session_id, start_node_key_session};
use crate::tls_verifier::find_certificate_error;
use crate::verifier::VerifyError;
use crate::{Endpoint, InvalidAddress};

/// For each of the TCP, TLS and protocol handshakes. A name lookup has the resolver's own timeout.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// How often an incomplete frame is checked for growth.
pub(crate) const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(200);
const DELAY_CHUNK_BYTES: usize = 64 << 10;
const MAX_DELAYED_CHUNKS: usize = 4096;

type Source = Box<dyn AsyncRead + Send + Unpin>;
type Sink = Box<dyn AsyncWrite + Send + Unpin>;

pub(crate) enum Reader {
    Tcp(FrameReader<Source>),
    Http(HttpReader),
}

pub(crate) enum Writer {
    Tcp {
        sink: Sink,
        /// The id of a TLS session on which no token has been sent yet.
        anonymous_session: Option<([u8; 32], Arc<Authenticator>)>,
    },
    Http(HttpWriter),
}

/// Why the client stops using a connection.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Address(#[from] InvalidAddress),
    #[error("HTTP status {0}")]
    HttpStatus(reqwest::StatusCode),
    #[error("it presents the key {0}, which is not its key in the ledger or in its address")]
    WrongKey(PublicKey),
    #[error("it has left the validator set")]
    Removed,
    #[error("its address on the ledger has changed")]
    Moved,
    #[error("the connection is idle")]
    Idle,
    #[error("the connection is silent, although a new one is answered")]
    Stale,
    #[error("no response within {0:.1?}")]
    TimedOut(Duration),
    /// The reason is untrusted text, so it is printed escaped.
    #[error("the validator closed the connection: {0:?}")]
    Closing(String),
    #[error(transparent)]
    Invalid(#[from] VerifyError),
}

impl ConnectionError {
    /// Returns whether only an operator's action can end it.
    pub fn is_permanent(&self) -> bool {
        match self {
            // A proxy's temporary error page is an unknown protocol.
            Self::Protocol(ProtocolError::Handshake(error)) => {
                *error != HandshakeError::UnknownProtocol
            }
            Self::Io(error) => find_certificate_error(error).is_some(),
            _ => false,
        }
    }

    pub fn from_closing(reason: &str) -> Self {
        Self::Closing(reason.chars().take(200).collect())
    }
}

/// What lies between the frames and the TCP socket.
#[derive(Clone, Default)]
pub(crate) struct Transport {
    pub tls: Option<ClientTls>,
    /// Unless `tls` is set, whether a `HOST:PORT` gets TLS with the node's key or none.
    pub uses_node_key: bool,
    /// Without one, any node key is accepted and no token is sent.
    pub authenticator: Option<Arc<Authenticator>>,
    pub emulated_delay: Option<Duration>,
    /// For URLs, unless `tls` is set.
    pub system_tls: Arc<OnceLock<ClientTls>>,
    pub resolver: Resolver,
    /// If present, HTTP connections share their sockets. Otherwise a new one has new sockets.
    pub shared_pool: Option<OnceLock<reqwest::Client>>,
}

impl Transport {
    pub fn uses_tls(&self, endpoint: &Endpoint) -> bool {
        match endpoint.is_url() {
            true => endpoint.address.starts_with("https:"),
            false => self.tls.is_some() || self.uses_node_key,
        }
    }

    async fn start_session(
        &self,
        endpoint: &Endpoint,
        socket: TcpStream,
    ) -> Result<tokio_rustls::client::TlsStream<TcpStream>, ConnectionError> {
        if let Some(tls) = &self.tls {
            let session = tls.start_session(&endpoint.address, socket);
            return limit_duration(HANDSHAKE_TIMEOUT, session).await;
        }
        let (stream, key) =
            limit_duration(HANDSHAKE_TIMEOUT, start_node_key_session(socket)).await?;
        if let Some(authenticator) = &self.authenticator {
            authenticator.check_node_key(endpoint, self, key).await?;
        }
        Ok(stream)
    }

    /// Tries each address of the host, and both address families concurrently.
    pub async fn connect_tcp(&self, endpoint: &Endpoint) -> Result<TcpStream, ConnectionError> {
        let (host, port) = endpoint.split_host_port()?;
        let uri = format!("http://{host}:{port}").parse().map_err(std::io::Error::other)?;
        let mut connector = HttpConnector::new_with_resolver(self.resolver.clone());
        connector.set_connect_timeout(Some(HANDSHAKE_TIMEOUT));
        connector.set_nodelay(true);
        let socket = connector.call(uri).await.map_err(|error| describe_error_chain(&error))?;
        self.resolver.record_connection(host, socket.inner().peer_addr()?.ip());
        Ok(socket.into_inner())
    }
}

/// TLS holds back what the socket does not accept at once, until it is flushed.
async fn write_and_flush(
    writer: &mut (impl AsyncWrite + Unpin),
    frames: &[u8],
) -> std::io::Result<()> {
    writer.write_all(frames).await?;
    writer.flush().await
}

/// Moves the requests that need a token from `frames` to the end of `private_frames`.
pub(crate) async fn move_private_frames(
    authenticator: &Authenticator,
    frames: &mut Vec<u8>,
    private_frames: &mut Vec<u8>,
) {
    let all_frames = std::mem::take(frames);
    let mut requests = FrameReader::new(&all_frames[..], MAX_REQUEST_BYTES);
    while let Ok(request) = requests.read_frame::<Request>().await {
        let is_public = !authenticator.needs_token(&request);
        append_frame(if is_public { frames } else { private_frames }, &request);
    }
}

async fn needs_token(authenticator: &Authenticator, frames: &[u8]) -> bool {
    let mut requests = FrameReader::new(frames, MAX_REQUEST_BYTES);
    while let Ok(request) = requests.read_frame::<Request>().await {
        if authenticator.needs_token(&request) {
            return true;
        }
    }
    false
}

impl Writer {
    pub async fn write_frames(&mut self, frames: &[u8]) -> std::io::Result<()> {
        let mut token = None;
        if let Some((audience, authenticator)) = self.find_anonymous_session()
            && (!authenticator.is_reader_blocking() || needs_token(&authenticator, frames).await)
        {
            token = authenticator.sign_token(audience).await?;
        }
        self.write_with_token(token, frames).await
    }

    /// Returns the audience of a TLS session on which no token has been sent yet.
    pub fn find_anonymous_session(&self) -> Option<(Audience, Arc<Authenticator>)> {
        let Self::Tcp { anonymous_session: Some((id, authenticator)), .. } = self else {
            return None;
        };
        Some((Audience::TlsSession(*id), authenticator.clone()))
    }

    /// `token` must be for [`Self::find_anonymous_session`].
    pub async fn write_with_token(
        &mut self,
        token: Option<ReadToken>,
        frames: &[u8],
    ) -> std::io::Result<()> {
        match self {
            Self::Tcp { sink, anonymous_session } => {
                if let Some(token) = token {
                    sink.write_all(&encode_frame(&Request::Authenticate(token.into()))).await?;
                    *anonymous_session = None;
                }
                write_and_flush(sink, frames).await?
            }
            Self::Http(writer) => writer.write_frames(frames).await,
        }
        Ok(())
    }
}

/// See [`FrameReader`] for each method.
impl Reader {
    pub async fn read_hello(&mut self, hello: &Hello) -> Result<(), ConnectionError> {
        match self {
            Self::Tcp(reader) => limit_duration(HANDSHAKE_TIMEOUT, reader.read_hello(hello)).await,
            Self::Http(reader) => {
                limit_duration(http::CONNECT_TIMEOUT + HANDSHAKE_TIMEOUT, reader.read_hello()).await
            }
        }
    }

    pub async fn read_frame(&mut self) -> Result<Response, ConnectionError> {
        match self {
            Self::Tcp(reader) => Ok(reader.read_frame().await?),
            Self::Http(reader) => reader.read_frame().await,
        }
    }

    pub fn take_buffered_frame(&mut self) -> Result<Option<Response>, ProtocolError> {
        match self {
            Self::Tcp(reader) => reader.take_buffered_frame(),
            Self::Http(reader) => Ok(reader.take_buffered_frame()),
        }
    }

    pub fn get_buffered_bytes(&self) -> usize {
        match self {
            Self::Tcp(reader) => reader.get_buffered_bytes(),
            Self::Http(reader) => reader.get_buffered_bytes(),
        }
    }
}

async fn limit_duration<T>(
    duration: Duration,
    step: impl Future<Output = Result<T, impl Into<ConnectionError>>>,
) -> Result<T, ConnectionError> {
    let result = timeout(duration, step).await.map_err(|_| ConnectionError::TimedOut(duration))?;
    result.map_err(Into::into)
}

/// Returns the next frame, or `None` after `silence_timeout` without a byte.
pub(crate) async fn read_until_silence(
    reader: &mut Reader,
    silence_timeout: Duration,
    handle_growth: impl Fn(),
) -> Result<Option<Response>, ConnectionError> {
    let mut silent_since = Instant::now();
    while silent_since.elapsed() < silence_timeout {
        let buffered_bytes = reader.get_buffered_bytes();
        if let Ok(response) = timeout(PROGRESS_POLL_INTERVAL, reader.read_frame()).await {
            return Ok(Some(response?));
        }
        if reader.get_buffered_bytes() > buffered_bytes {
            silent_since = Instant::now();
            handle_growth();
        }
    }
    Ok(None)
}

pub(crate) struct Connection {
    pub reader: Reader,
    pub writer: Writer,
    /// The tasks that emulate delay, which end with the connection.
    _relays: JoinSet<std::io::Result<()>>,
}

impl Connection {
    pub async fn open(
        chain_id: ChainId,
        endpoint: &Endpoint,
        transport: &Transport,
    ) -> Result<Self, ConnectionError> {
        let hello = Hello::new(chain_id, endpoint.validator);
        let mut connection = Self::send_hello(&hello, endpoint, transport).await?;
        connection.reader.read_hello(&hello).await?;
        Ok(connection)
    }

    /// As [`Self::open`], but sends `request` without waiting for the node's `Hello`.
    pub async fn open_with_request(
        chain_id: ChainId,
        endpoint: &Endpoint,
        transport: &Transport,
        request: &Request,
    ) -> Result<Self, ConnectionError> {
        let hello = Hello::new(chain_id, endpoint.validator);
        let mut connection = Self::send_hello(&hello, endpoint, transport).await?;
        connection.writer.write_frames(&encode_frame(request)).await?;
        connection.reader.read_hello(&hello).await?;
        Ok(connection)
    }

    /// Connects and sends `hello`. The caller may write at once, and must [`Reader::read_hello`] first.
    pub async fn send_hello(
        hello: &Hello,
        endpoint: &Endpoint,
        transport: &Transport,
    ) -> Result<Self, ConnectionError> {
        if endpoint.is_url() {
            let (reader, writer) = http::open_connection(*hello, endpoint, transport)?;
            let (reader, writer) = (Reader::Http(reader), Writer::Http(writer));
            return Ok(Self { reader, writer, _relays: JoinSet::new() });
        }
        let socket = transport.connect_tcp(endpoint).await?;
        let mut session_id = None;
        let (socket_reader, socket_writer): (Source, Sink) = if transport.uses_tls(endpoint) {
            let stream = Box::pin(transport.start_session(endpoint, socket)).await?;
            session_id = Some(export_session_id(stream.get_ref().1)?);
            let (reader, writer) = tokio::io::split(stream);
            (Box::new(reader), Box::new(writer))
        } else {
            let (reader, writer) = socket.into_split();
            (Box::new(reader), Box::new(writer))
        };
        let mut relays = JoinSet::new();
        let (source, mut sink): (Source, Sink) = match transport.emulated_delay {
            None => (socket_reader, socket_writer),
            Some(delay) => {
                // The round trips of the TCP and TLS handshakes.
                sleep(delay.saturating_mul(if session_id.is_some() { 4 } else { 2 })).await;
                let (source, inbound) = tokio::io::duplex(DELAY_CHUNK_BYTES);
                let (outbound, writer) = tokio::io::duplex(DELAY_CHUNK_BYTES);
                relays.spawn(relay_with_delay(socket_reader, inbound, delay));
                relays.spawn(relay_with_delay(outbound, socket_writer, delay));
                (Box::new(source), Box::new(writer))
            }
        };
        let reader = Reader::Tcp(FrameReader::new(source, MAX_RESPONSE_BYTES));
        write_and_flush(&mut sink, &encode_frame(hello)).await?;
        let anonymous_session = session_id.zip(transport.authenticator.clone());
        Ok(Self { reader, writer: Writer::Tcp { sink, anonymous_session }, _relays: relays })
    }
}

/// Copies each chunk `delay` after it was read. Reading continues meanwhile, as on a real link.
async fn relay_with_delay(
    mut source: impl AsyncRead + Unpin,
    mut sink: impl AsyncWrite + Unpin,
    delay: Duration,
) -> std::io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_DELAYED_CHUNKS);
    let read_chunks = async move {
        let mut buffer = vec![0; DELAY_CHUNK_BYTES];
        while let Ok(count @ 1..) = source.read(&mut buffer).await
            && sender.send((Instant::now() + delay, buffer[..count].to_vec())).await.is_ok()
        {
        }
        Ok(())
    };
    let write_chunks = async {
        while let Some((due_at, chunk)) = receiver.recv().await {
            sleep_until(due_at).await;
            write_and_flush(&mut sink, &chunk).await?;
        }
        Ok(())
    };
    tokio::try_join!(read_chunks, write_chunks).map(|((), ())| ())
}
