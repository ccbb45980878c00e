//! Measures the client's CPU time per transaction, from `try_submit` to a verified certificate.
//!
//! A server on another thread answers each block's submissions with prepared frames.

use std::time::Duration;

use dalton_client::protocol::*;
use dalton_client::{Client, ClientConfig, Endpoint, Outcome, SubmitOptions};
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::{Transaction, ValidatorIndex};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::AsyncWriteExt;

const VALIDATOR_COUNT: u16 = 64;
const BLOCK_COUNT: usize = 20;
const TRANSACTIONS_PER_BLOCK: usize = 6000;

/// Returns each block's transactions, and the frames that prove every `stride`-th of them.
fn prepare_blocks(chain: &TestChain, stride: usize) -> (Vec<Vec<Transaction>>, Vec<Vec<u8>>) {
    let mut parent = chain.context.genesis_header.clone();
    let prepare_block = |_| {
        let sign_transfer = |_| chain.sign_transfer(0, GENESIS_TIME_MS.add_ms(30_000));
        let transactions: Vec<_> = (0..TRANSACTIONS_PER_BLOCK).map(sign_transfer).collect();
        let batch = chain.create_batch(0, parent.time_ms, &transactions);
        let block = chain.commit_block(&parent, vec![batch]);
        let certified = Block::from_record(&block.record, None).certified;
        let mut frames = encode_frame(&Response::Header(certified));
        for index in (0..TRANSACTIONS_PER_BLOCK as u32).step_by(stride) {
            append_frame(&mut frames, &Response::Included(block.body.prove_entry(index).unwrap()));
        }
        parent = block.record.header;
        (transactions.into_iter().step_by(stride).collect(), frames)
    };
    (0..BLOCK_COUNT).map(prepare_block).unzip()
}

#[tokio::main(flavor = "current_thread")]
async fn serve_blocks(
    listener: std::net::TcpListener,
    hello: Hello,
    submission_count: usize,
    blocks: Vec<Vec<u8>>,
) -> Result<(), ProtocolError> {
    let (socket, _) = listener.accept()?;
    socket.set_nonblocking(true)?;
    socket.set_nodelay(true)?;
    let (reader, mut writer) = tokio::net::TcpStream::from_std(socket)?.into_split();
    let mut reader = FrameReader::new(reader, MAX_REQUEST_BYTES);
    writer.write_all(&encode_frame(&hello)).await?;
    reader.read_hello(&hello).await?;
    for frames in blocks {
        for _ in 0..submission_count {
            reader.read_frame::<Request>().await?;
        }
        writer.write_all(&frames).await?;
    }
    Ok(())
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let chain = TestChain::new(&[1; VALIDATOR_COUNT as usize], 1);
    for stride in [1, 64] {
        let (blocks, frames) = prepare_blocks(&chain, stride);
        let submission_count = blocks[0].len();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let hello = Hello::new(chain.context.chain_id, ValidatorIndex(0));
        std::thread::spawn(move || serve_blocks(listener, hello, submission_count, frames));
        let create_endpoint =
            |index| Endpoint { validator: ValidatorIndex(index), address: address.clone() };
        let mut config = ClientConfig::new((0..VALIDATOR_COUNT).map(create_endpoint).collect());
        config.is_plaintext = true;
        // The server acknowledges nothing, which must not cause a resend.
        config.round_trips = (0..VALIDATOR_COUNT)
            .map(|index| (ValidatorIndex(index), Duration::from_secs(1)))
            .collect();
        let client = Client::new(chain.context.clone(), config).unwrap();
        let (sender, mut results) = tokio::sync::mpsc::unbounded_channel();
        let start_time = read_thread_cpu_time();
        for transactions in blocks {
            for transaction in transactions {
                let sender = sender.clone();
                let send_result = move |result| sender.send(result).unwrap();
                client.try_submit(transaction, SubmitOptions::default(), send_result).unwrap();
            }
            for _ in 0..submission_count {
                assert!(matches!(results.recv().await, Some(Ok(Outcome::Committed(_)))));
            }
        }
        let cost = (read_thread_cpu_time() - start_time) / (BLOCK_COUNT * submission_count) as u32;
        println!("{submission_count} transactions per block: {cost:.1?} per transaction");
    }
}
