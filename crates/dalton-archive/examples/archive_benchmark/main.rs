//! Measures the archive's size, writing and lookups. See docs/archive.md.

mod workload;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use dalton_archive::testing::append_blocks;
use dalton_archive::{Archive, DEFAULT_WINDOW_MS, Store, StoreLocation, TransactionLookup};
use dalton_client::files::{load_genesis, save_genesis};
use dalton_types::*;
use futures_util::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use rand::seq::IndexedRandom;

use crate::workload::{Load, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LOOKUP_COUNT: usize = 1000;
const COPY_CONCURRENCY: usize = 32;
const DAY_MS: f64 = 86_400_000.0;

#[derive(Parser)]
struct Arguments {
    /// Holds the genesis file, the account table and sample transaction ids
    work_directory: PathBuf,
    /// The archive's directory or S3 URL
    store: String,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Generate a chain in memory, then archive it; the full load needs 4 GB per window
    Write { load: Load, window_count: u64 },
    /// Look up the sample ids, and ids that are absent
    Lookup,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { work_directory, store, command } = Arguments::parse();
    let store = StoreLocation::from(store).create_store(Path::new(""))?;
    match command {
        Command::Write { load, window_count } => {
            measure_writing(&work_directory, store, load, window_count).await
        }
        Command::Lookup => measure_lookups(&work_directory, store).await,
    }
}

async fn measure_writing(directory: &Path, store: Store, load: Load, count: u64) -> Result<()> {
    let mut workload = Workload::new(load);
    fs::create_dir_all(directory)?;
    save_genesis(&directory.join("genesis.json"), &workload.builder.chain.genesis)?;
    fs::write(directory.join("accounts.bin"), &workload.account_table)?;
    let block_count = count * DEFAULT_WINDOW_MS / workload.get_block_interval_ms();
    let blocks: Vec<_> = (0..=block_count).map(|_| workload.commit_next_block()).collect();
    let archived = &blocks[..block_count as usize];
    let rng = &mut rand::rng();
    let sample_id = |_| Some(archived.choose(rng)?.body.entries.choose(rng)?.id);
    fs::write(
        directory.join("ids"),
        encode(&(0..LOOKUP_COUNT).filter_map(sample_id).collect::<Vec<_>>()),
    )?;

    // A writer commits one window at a time, so a sparse year is written to memory and then copied.
    let target = match load {
        Load::Sparse => Store::new(Arc::new(InMemory::new()), "memory".into()),
        _ => store.clone(),
    };
    let genesis = workload.builder.chain.context.clone();
    let archive = Archive::open_or_create(target.clone(), genesis, DEFAULT_WINDOW_MS).await?;
    let started_at = Instant::now();
    append_blocks(&archive, &blocks).await?;
    let seconds = started_at.elapsed().as_secs_f64();
    ensure!(archive.get_end().last_height == Height(block_count), "the archive is incomplete");
    if load == Load::Sparse {
        let (source, store) = (target.get_objects(), store.get_objects());
        let copy_object = |metadata: object_store::ObjectMeta| async move {
            let bytes = source.get(&metadata.location).await?.bytes().await?;
            store.put(&metadata.location, bytes.into()).await.map(|_| ())
        };
        source.list(None).try_for_each_concurrent(COPY_CONCURRENCY, copy_object).await?;
    }

    let transactions = || archived.iter().flat_map(|block| block.iter_positioned_transactions());
    let transaction_count = transactions().count() as f64;
    let transaction_bytes = transactions().map(Transaction::get_size_bytes).sum::<usize>() as f64;
    println!(
        "{transaction_count} transactions of {transaction_bytes} bytes in {block_count} blocks"
    );
    println!("writing: {seconds:.1} s, {:.0} tx/s", transaction_count / seconds);
    let mut sizes = BTreeMap::<String, (u64, u64)>::new();
    for metadata in target.get_objects().list(None).try_collect::<Vec<_>>().await? {
        let kind = metadata.location.parts().next().context("an object has an empty name")?;
        let (object_count, size_bytes) = sizes.entry(kind.as_ref().to_owned()).or_default();
        (*object_count, *size_bytes) = (*object_count + 1, *size_bytes + metadata.size);
    }
    println!("objects and bytes: {sizes:?}");
    let stored_bytes = sizes.values().map(|(_, size_bytes)| size_bytes).sum::<u64>() as f64;
    let day_gb = stored_bytes / 1e9 * DAY_MS / (count * DEFAULT_WINDOW_MS) as f64;
    println!("stored: {:.3} of the transaction bytes", stored_bytes / transaction_bytes);
    println!("per day: {day_gb:.2} GB");
    let record_bytes: usize = archived.iter().map(|block| get_encoded_size(&block.record)).sum();
    let bound_bytes = stored_bytes - sizes["segments"].1 as f64 + record_bytes as f64;
    println!("without compression: {:.3}", 1.0 + bound_bytes / transaction_bytes);
    Ok(())
}

async fn measure_lookups(directory: &Path, store: Store) -> Result<()> {
    let genesis = Arc::new(load_genesis(&directory.join("genesis.json"))?.1);
    let ids: Vec<TransactionId> = decode(&fs::read(directory.join("ids"))?)?;
    let archive = Archive::open(store.clone(), genesis.clone()).await?;
    let window_count = archive.list_all_windows().count();
    println!("{window_count} windows; opening took {} reads", store.get_read_count());
    let create_absent_id =
        |id: &TransactionId| TransactionId::new(id.get_expiry_ms(), Digest(rand::random()));
    let absent_ids = ids.iter().map(create_absent_id).collect();
    for (kind, ids) in [("present", ids), ("absent", absent_ids)] {
        let (mut durations, mut read_counts) = (Vec::new(), BTreeMap::<u64, u64>::new());
        for id in ids {
            let (started_at, earlier_read_count) = (Instant::now(), store.get_read_count());
            match (kind, archive.find_transaction(id).await?) {
                ("present", TransactionLookup::Found { block, index }) => {
                    let certificate = archive.create_certificate(&block, index);
                    let certificate = certificate.context("the block has no such entry")?;
                    certificate.verify(&genesis)?;
                    ensure!(certificate.inclusion.entry.id == id, "the certificate is not of {id}");
                }
                ("absent", TransactionLookup::Absent | TransactionLookup::NotArchived { .. }) => {}
                _ => bail!("the answer for the {kind} id {id} is wrong"),
            }
            durations.push(started_at.elapsed());
            *read_counts.entry(store.get_read_count() - earlier_read_count).or_default() += 1;
        }
        durations.sort();
        let [p50, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
        println!("{kind}: p50 {p50:.1?}, p99 {p99:.1?}; lookups by read count: {read_counts:?}");
    }
    let status = fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    Ok(())
}
