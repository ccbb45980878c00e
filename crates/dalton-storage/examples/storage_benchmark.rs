//! Drives many stores on one disk with the writes of validators at 40,000 transactions per second.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use clap::Parser;
use dalton_storage::{Storage, StorageConfig, StorageEvent};
use dalton_types::testing::TestChain;
use dalton_types::{
    Batch, BatchId, BlockEntry, CommittedBlock, Digest, Height, LogEntry, Proposal, TransactionId,
    TransactionResult, ValidatorIndex, VotingState,
};
use rustix::time::{ClockId, clock_gettime};

const VALIDATOR_COUNT: u16 = 64;
const BATCH_BYTES: usize = 23_500;
const TRANSACTIONS_PER_BLOCK: u64 = 6000;
/// A block interval has this many steps, each with an equal share of the batches.
const STEP_COUNT: usize = 8;
const BLOCK_INTERVAL: Duration = Duration::from_millis(150);
/// Stores are in six regions, whose events are spread over this time.
const REGION_SPREAD: Duration = Duration::from_millis(90);
const SNAPSHOT_CHUNK_BYTES: usize = 1 << 20;

#[derive(Parser)]
struct Arguments {
    /// An existing directory on the disk to measure. The stores are deleted afterwards.
    directory: PathBuf,
    #[arg(long, default_value_t = 64)]
    store_count: u32,
    /// Each block takes 1.6 MB per store.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
    block_count: u64,
    /// Multiplies the size of each batch.
    #[arg(long, default_value_t = 1)]
    load_factor: usize,
    /// The size of a snapshot that every store writes at the start.
    #[arg(long, default_value_t = 0)]
    snapshot_mib: usize,
}

/// Returns blocks of realistic sizes, whose content is not valid.
fn create_blocks(
    chain: &TestChain,
    block_count: u64,
    batch_bytes: usize,
) -> Vec<Arc<CommittedBlock>> {
    let genesis = &chain.context.genesis_header;
    let batches = (0..VALIDATOR_COUNT).map(|owner| chain.create_batch(owner, genesis.time_ms, &[]));
    let mut template = chain.commit_block(genesis, batches.collect());
    for batch in &mut template.batches {
        Arc::make_mut(batch).payload = (0..batch_bytes).map(|_| rand::random::<u8>()).collect();
    }
    let create_block = |height| {
        let mut block = template.clone();
        let time_ms = genesis.time_ms.add_ms(height * BLOCK_INTERVAL.as_millis() as u64);
        (block.record.header.height, block.record.header.time_ms) = (Height(height), time_ms);
        for (batch, listed) in block.batches.iter_mut().zip(&mut block.record.batches) {
            listed.id = BatchId { flush_ms: time_ms, ..listed.id };
            *batch = Arc::new(Batch { id: listed.id, ..Batch::clone(batch) });
        }
        for index in 0..TRANSACTIONS_PER_BLOCK {
            // The expiries of a block span the whole range, which is the worst case for lookups.
            let expiry_ms = time_ms.add_ms(1 + index * 20);
            let id = TransactionId::new(expiry_ms, Digest(rand::random()));
            block.body.entries.push(BlockEntry { id, result: TransactionResult::Applied });
            block.record.results.push(Some(TransactionResult::Applied));
        }
        Arc::new(block)
    };
    (1..=block_count).map(create_block).collect()
}

/// Returns the latencies of the entries, which alternate between with and without a proposal.
fn run_store(
    config: &StorageConfig,
    blocks: &[Arc<CommittedBlock>],
    start: Instant,
    snapshot_mib: usize,
) -> anyhow::Result<Vec<Duration>> {
    let (sender, events) = channel();
    let (mut storage, _) =
        Storage::open(config, move |event| drop(sender.send((event, Instant::now()))))?;
    let snapshots = storage.get_snapshot_store();
    let snapshot_thread = thread::spawn(move || {
        let chunk: Vec<u8> = (0..SNAPSHOT_CHUNK_BYTES).map(|index| index as u8).collect();
        thread::sleep(start.saturating_duration_since(Instant::now()));
        snapshots.write_snapshot(Height(0), |writer| {
            (0..snapshot_mib).try_for_each(|_| writer.write_all(&chunk))
        })
    });

    let mut request_times = Vec::new();
    let mut deadline = start;
    for block in blocks {
        let record = &block.record;
        for (step, batches) in block.batches.chunks(block.batches.len() / STEP_COUNT).enumerate() {
            deadline += BLOCK_INTERVAL / STEP_COUNT as u32;
            thread::sleep(deadline.saturating_duration_since(Instant::now()));
            batches.iter().for_each(|batch| storage.store_batch(batch.clone()));
            let proposals = match step {
                2 => vec![Proposal {
                    height: record.header.height,
                    parent_hash: record.header.parent_hash,
                    time_votes: record.time_votes.clone(),
                }],
                6 => Vec::new(),
                _ => continue,
            };
            let highest_certificate = Some(record.proof.votes.clone());
            let voting_state = VotingState { highest_certificate, ..VotingState::default() };
            request_times.push(Instant::now());
            storage.persist_entry(request_times.len() as u64, LogEntry { voting_state, proposals });
        }
        storage.store_block(block.clone());
    }
    snapshot_thread.join().ok().context("the snapshot thread panicked")??;

    let mut latencies = Vec::new();
    while latencies.len() < request_times.len() {
        match events.recv()? {
            (StorageEvent::Persisted { sequence }, time) => {
                let completed = &request_times[latencies.len()..sequence as usize];
                latencies.extend(completed.iter().map(|&request_time| time - request_time));
            }
            (StorageEvent::Failed(error), _) => bail!(error),
        }
    }
    Ok(latencies)
}

fn format_percentiles<'a>(latencies: impl Iterator<Item = &'a Duration>) -> String {
    let mut values: Vec<_> = latencies.map(|latency| latency.as_secs_f64() * 1e3).collect();
    values.sort_by(f64::total_cmp);
    let [p50, p90, p99] = [50, 90, 99].map(|percent| values[values.len() * percent / 100]);
    format!("p50 {p50:.1} p90 {p90:.1} p99 {p99:.1} ms")
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() -> anyhow::Result<()> {
    let Arguments { directory, store_count, block_count, load_factor, snapshot_mib } =
        Arguments::parse();
    let directory = tempfile::tempdir_in(directory)?;
    let chain = TestChain::new(&[1; VALIDATOR_COUNT as usize], 1);
    let blocks = &create_blocks(&chain, block_count, load_factor * BATCH_BYTES);
    let mut configs = Vec::new();
    for index in 0..store_count.max(1) {
        let path = directory.path().join(index.to_string());
        configs.push(StorageConfig::new(path, chain.context.clone(), ValidatorIndex(0)));
        Storage::create(&configs[index as usize])?;
    }

    let start = Instant::now() + Duration::from_secs(1);
    let (latencies, cpu_seconds) = thread::scope(|scope| {
        let spawn_store = |(index, config)| {
            let start = start + REGION_SPREAD * (index as u32 % 6) / 5;
            scope.spawn(move || run_store(config, blocks, start, snapshot_mib))
        };
        let threads: Vec<_> = configs.iter().enumerate().map(spawn_store).collect();
        thread::sleep(start.saturating_duration_since(Instant::now()));
        let start_cpu_seconds = get_cpu_seconds();
        let results = threads.into_iter().map(|thread| thread.join().expect("a store panicked"));
        (results.collect::<Result<Vec<_>, _>>(), get_cpu_seconds() - start_cpu_seconds)
    });
    let cores = cpu_seconds / start.elapsed().as_secs_f64() / configs.len() as f64;
    let latencies = latencies?.concat();
    println!(
        "with proposal: {}; without: {}; {cores:.4} cores per store",
        format_percentiles(latencies.iter().step_by(2)),
        format_percentiles(latencies.iter().skip(1).step_by(2)),
    );

    let open_start = Instant::now();
    let (storage, _) = Storage::open(&configs[0], drop)?;
    print!("open: {:.0?}", open_start.elapsed());
    let expiry_ms = blocks[blocks.len() - 1].record.header.time_ms.add_ms(1);
    for cache_state in ["cold", "warm"] {
        let lookup_start = Instant::now();
        storage.get_reader().find_transaction(&TransactionId::new(expiry_ms, Digest::ZERO))?;
        print!("; {cache_state} lookup: {:.1?}", lookup_start.elapsed());
    }
    println!();
    Ok(())
}
