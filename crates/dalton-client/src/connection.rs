//! One TCP connection to a validator, after its handshake.

use std::time::Duration;

use dalton_types::ChainId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Endpoint;
use crate::protocol::{
    FrameReader, Hello, MAX_RESPONSE_BYTES, ProtocolError, Response, encode_frame,
};
use crate::tls::ClientTls;
use crate::verifier::VerifyError;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How often an incomplete frame is checked for growth.
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(200);
const DELAY_CHUNK_BYTES: usize = 64 << 10;
const MAX_DELAYED_CHUNKS: usize = 4096;

type Source = Box<dyn AsyncRead + Send + Unpin>;
pub(crate) type Reader = FrameReader<Source>;
pub(crate) type Writer = Box<dyn AsyncWrite + Send + Unpin>;

/// Why the client stops using a connection.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error(transparent)]
    Protocol(#[from] ProtocolError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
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
    pub fn from_closing(reason: &str) -> Self {
        Self::Closing(reason.chars().take(200).collect())
    }
}

/// What lies between the frames and the TCP socket.
#[derive(Default)]
pub(crate) struct Transport {
    pub tls: Option<ClientTls>,
    pub emulated_delay: Option<Duration>,
}

/// TLS holds back what the socket does not accept at once, until it is flushed.
pub(crate) async fn write_frames(
    writer: &mut (impl AsyncWrite + Unpin),
    frames: &[u8],
) -> std::io::Result<()> {
    writer.write_all(frames).await?;
    writer.flush().await
}

pub(crate) async fn read_hello(reader: &mut Reader, hello: &Hello) -> Result<(), ConnectionError> {
    let result = timeout(CONNECT_TIMEOUT, reader.read_hello(hello)).await;
    Ok(result.map_err(|_| ConnectionError::TimedOut(CONNECT_TIMEOUT))??)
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
        let mut connection = Self::send_hello(&hello, &endpoint.address, transport).await?;
        read_hello(&mut connection.reader, &hello).await?;
        Ok(connection)
    }

    /// Connects and sends `hello`. The caller may write at once, and must [`read_hello`] first.
    pub async fn send_hello(
        hello: &Hello,
        address: &str,
        transport: &Transport,
    ) -> Result<Self, ConnectionError> {
        let result = timeout(CONNECT_TIMEOUT, Self::connect_socket(address, transport)).await;
        let mut connection = result.map_err(|_| ConnectionError::TimedOut(CONNECT_TIMEOUT))??;
        write_frames(&mut connection.writer, &encode_frame(hello)).await?;
        Ok(connection)
    }

    async fn connect_socket(address: &str, transport: &Transport) -> std::io::Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let (socket_reader, socket_writer): (Source, Writer) = match &transport.tls {
            None => {
                let (reader, writer) = socket.into_split();
                (Box::new(reader), Box::new(writer))
            }
            Some(tls) => {
                let (reader, writer) = tokio::io::split(tls.start_session(address, socket).await?);
                (Box::new(reader), Box::new(writer))
            }
        };
        let mut relays = JoinSet::new();
        let (source, writer): (Source, Writer) = match transport.emulated_delay {
            None => (socket_reader, socket_writer),
            Some(delay) => {
                // The round trip of the TCP handshake.
                sleep(delay.saturating_mul(2)).await;
                let (source, inbound) = tokio::io::duplex(DELAY_CHUNK_BYTES);
                let (outbound, writer) = tokio::io::duplex(DELAY_CHUNK_BYTES);
                relays.spawn(relay_with_delay(socket_reader, inbound, delay));
                relays.spawn(relay_with_delay(outbound, socket_writer, delay));
                (Box::new(source), Box::new(writer))
            }
        };
        Ok(Self { reader: FrameReader::new(source, MAX_RESPONSE_BYTES), writer, _relays: relays })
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
            write_frames(&mut sink, &chunk).await?;
        }
        Ok(())
    };
    tokio::try_join!(read_chunks, write_chunks).map(|((), ())| ())
}
