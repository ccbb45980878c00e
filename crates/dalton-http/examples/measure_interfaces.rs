//! Times the same requests over the binary protocol and HTTP, alternately, from the first byte
//! sent to the last byte received. See `docs/http.md`.
//!
//! Arguments: the directory of a running testnet, and the HTTP address of its validator 0.

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use dalton_client::files;
use dalton_client::protocol::*;
use dalton_types::{Height, Operation, Signer, Timestamp, Transaction, ValidatorIndex, encode};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

const LARGE_COUNT: usize = 10_000;
/// Lets the validator commit one large submission before the next.
const LARGE_PAUSE: Duration = Duration::from_millis(700);

struct Connections {
    reader: FrameReader<OwnedReadHalf>,
    writer: OwnedWriteHalf,
    http: SendRequest<Full<Bytes>>,
    /// The transaction count and height of the largest block that the binary connection has seen.
    largest_block: (u32, Height),
    proof_count: usize,
}

impl Connections {
    /// Waits for `answer_count` of the responses that `is_answer` accepts.
    async fn time_binary(
        &mut self,
        frames: &[u8],
        answer_count: usize,
        is_answer: fn(&Response) -> bool,
    ) -> Result<Duration> {
        let started_at = Instant::now();
        let read_answers = async {
            let mut count = 0;
            while count < answer_count {
                match self.reader.read_frame().await? {
                    Response::Header(block) => {
                        let size = (block.header.transaction_count, block.header.height);
                        self.largest_block = self.largest_block.max(size);
                    }
                    failure @ (Response::Refused { .. }
                    | Response::Reply { reply: Reply::Failed(_), .. }) => bail!("{failure:?}"),
                    response => {
                        self.proof_count += usize::from(matches!(response, Response::Included(_)));
                        count += usize::from(is_answer(&response));
                    }
                }
            }
            Ok(())
        };
        tokio::try_join!(async { Ok(self.writer.write_all(frames).await?) }, read_answers)?;
        Ok(started_at.elapsed())
    }

    async fn time_http(&mut self, path: &str, body: String) -> Result<Duration> {
        let method = if body.is_empty() { "GET" } else { "POST" };
        let request = hyper::Request::builder().method(method).uri(path).body(body.into())?;
        self.http.ready().await?;
        let started_at = Instant::now();
        let body = self.http.send_request(request).await?.collect().await?;
        let (elapsed, bytes) = (started_at.elapsed(), body.to_bytes());
        ensure!(!str::from_utf8(&bytes)?.contains("\"error\""), "{path} failed");
        Ok(elapsed)
    }

    async fn compare_queries(
        &mut self,
        name: &str,
        run_count: usize,
        query: Query,
        path: &str,
    ) -> Result<()> {
        let (frame, mut samples) =
            (encode_frame(&Request::Query { request_id: 0, query }), Vec::new());
        for _ in 0..run_count {
            let binary = self
                .time_binary(&frame, 1, |response| matches!(response, Response::Reply { .. }))
                .await?;
            samples.push([binary, self.time_http(path, String::new()).await?]);
        }
        print_medians(name, samples);
        Ok(())
    }

    async fn compare_submissions(
        &mut self,
        sign_transfer: impl Fn() -> Vec<u8>,
        count: usize,
        wait_ms: u32,
    ) -> Result<()> {
        let is_answer: fn(&Response) -> bool = match wait_ms {
            0 => |response| matches!(response, Response::Accepted { .. }),
            _ => |response| matches!(response, Response::Included(_)),
        };
        let (mut samples, pause) = (Vec::new(), LARGE_PAUSE * u32::from(count > 1));
        // A random delay keeps either interface from locking onto the block interval.
        let wait_for_turn =
            || tokio::time::sleep(pause + Duration::from_millis(rand::random_range(0..150)));
        for _ in 0..21 {
            let create_frame = |request_id| {
                encode_frame(&Request::SubmitAcknowledged {
                    request_id,
                    transaction: sign_transfer().into(),
                })
            };
            let frames: Vec<_> = (0..count as u64).flat_map(create_frame).collect();
            let transactions: Vec<_> = (0..count).map(|_| hex::encode(sign_transfer())).collect();
            let body = json!({ "transactions": transactions, "wait_ms": wait_ms }).to_string();
            wait_for_turn().await;
            let binary = self.time_binary(&frames, count, is_answer).await?;
            let missing_count = count - self.proof_count;
            self.time_binary(&[], missing_count, |response| {
                matches!(response, Response::Included(_))
            })
            .await?;
            self.proof_count = 0;
            wait_for_turn().await;
            samples.push([binary, self.time_http("/v1/submissions", body).await?]);
        }
        let end = if wait_ms == 0 { "acceptance" } else { "commit" };
        print_medians(&format!("submit {count}, until {end}"), samples);
        Ok(())
    }
}

fn print_medians(name: &str, mut samples: Vec<[Duration; 2]>) {
    let [binary, http] = [0, 1].map(|index| {
        samples.sort_by_key(|sample| sample[index]);
        samples[samples.len() / 2][index]
    });
    println!("{name:<36} binary {binary:>9.2?}  HTTP {http:>9.2?}");
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let (directory, http_address) = arguments
        .next()
        .map(PathBuf::from)
        .zip(arguments.next())
        .context("usage: measure_interfaces TESTNET_DIRECTORY HOST:PORT")?;
    let (_, context) = files::load_genesis(&directory.join("genesis.json"))?;
    let key = files::load_private_key(&directory.join("alice.key"))?;
    let endpoints = files::load_endpoints(&directory.join("endpoints.json"))?;
    let sockets =
        [TcpStream::connect(&endpoints[0].address).await?, TcpStream::connect(http_address).await?];
    sockets.iter().try_for_each(|socket| socket.set_nodelay(true))?;
    let [binary_socket, http_socket] = sockets;
    let (http, connection) = handshake(TokioIo::new(http_socket)).await?;
    tokio::spawn(connection);
    let (reader, mut writer) = binary_socket.into_split();
    let (mut reader, hello) = (
        FrameReader::new(reader, MAX_RESPONSE_BYTES),
        Hello::new(context.chain_id, ValidatorIndex(0)),
    );
    writer.write_all(&encode_frame(&hello)).await?;
    reader.read_hello(&hello).await?;
    let mut connections =
        Connections { reader, writer, http, largest_block: (0, Height(0)), proof_count: 0 };

    let sign_transfer = || {
        let now_ms =
            Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let operation = Operation::Transfer {
            recipient: key.get_public_key(),
            amount_cents: 1,
            memo: vec![0; 52],
        };
        encode(&Transaction::create(&key, context.chain_id, now_ms.add_ms(60_000), operation))
    };
    connections.compare_queries("status", 2000, Query::Status, "/v1/status").await?;
    for (count, wait_ms) in [(1, 0), (1, 10_000), (LARGE_COUNT, 0), (LARGE_COUNT, 10_000)] {
        connections.compare_submissions(sign_transfer, count, wait_ms).await?;
    }
    let (count, height) = connections.largest_block;
    let query = Query::Block { height: Some(height), include_entries: true };
    let path = format!("/v1/blocks/{height}?include_entries=true");
    connections.compare_queries(&format!("block with {count} entries"), 50, query, &path).await?;
    let query = Query::BlockContent { height, first_index: Some(0) };
    connections
        .compare_queries(
            "1024 transactions with proofs",
            50,
            query,
            &format!("/v1/blocks/{height}/transactions"),
        )
        .await
}
