//! Client connections that add no load: idle ones, and ones that never read their responses.

use anyhow::{Context, Result, ensure};
use dalton_client::Endpoint;
use dalton_client::protocol::{
    FrameReader, Hello, MAX_RESPONSE_BYTES, Query, Request, Response, append_frame, encode_frame,
};
use dalton_simulator::scenario::LoadConfig;
use dalton_types::{ChainId, Height};
use futures_util::{StreamExt, TryStreamExt, stream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream, lookup_host};

/// So small that a stalled reader's responses soon accumulate in the validator.
const RECEIVE_BUFFER_BYTES: u32 = 4096;
const MAX_CONCURRENT_HANDSHAKES: usize = 64;

/// Opens the connections of `load` to `endpoint`. They stay open until the result is dropped.
pub(super) async fn open_passive_connections(
    load: &LoadConfig,
    chain_id: ChainId,
    endpoint: &Endpoint,
) -> Result<Vec<TcpStream>> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this fails, an excess of connections is reported below.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let stream_request =
        Request::StreamBlocks { request_id: 1, first_height: Height(1), include_entries: true };
    let request_frame = &encode_frame(&stream_request);
    let open_stream = async |index| {
        let mut stream = open_connection(chain_id, endpoint).await.with_context(|| {
            format!("cannot open idle or stalled connection {index} to {}", endpoint.address)
        })?;
        if index >= load.idle_connection_count {
            stream.write_all(request_frame).await?;
        }
        Ok(stream)
    };
    let indexes = stream::iter(0..load.idle_connection_count + load.stalled_connection_count);
    indexes.map(open_stream).buffered(MAX_CONCURRENT_HANDSHAKES).try_collect().await
}

/// Returns once the validator has answered a query, and so has accepted the connection.
async fn open_connection(chain_id: ChainId, endpoint: &Endpoint) -> Result<TcpStream> {
    let address = lookup_host(&endpoint.address).await?.next().context("no IP address")?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    let mut stream = socket.connect(address).await?;
    let hello = Hello::new(chain_id, endpoint.validator);
    let mut output = encode_frame(&hello);
    append_frame(&mut output, &Request::Query { request_id: 0, query: Query::Status });
    stream.write_all(&output).await?;
    let mut frames = FrameReader::new(&mut stream, MAX_RESPONSE_BYTES);
    frames.read_hello(&hello).await?;
    let response = frames.read_frame().await?;
    ensure!(matches!(response, Response::Reply { .. }), "the validator answered {response:?}");
    Ok(stream)
}
