//! The delay of account streams. It starts when the first validator reports the block.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail};
use dalton_client::protocol::{Reply, Request};
use dalton_types::{Height, Signer};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::transfers::Load;
use crate::{Cluster, format_percentiles};

const CONCURRENT_HANDSHAKE_COUNT: usize = 32;

pub async fn measure_streams(cluster: &Arc<Cluster>, load: Load) -> Result<()> {
    let block = cluster.create_client(&cluster.validators)?.get_block(None, false).await?;
    let (first_height, start) =
        (block.certified.header.height, block.certified.header.time_ms.into());
    let (sender, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
    let open_stream = async |reader: usize| {
        let (account, sender) = (cluster.readers[reader].get_public_key(), sender.clone());
        let mut connection =
            cluster.open_connection(&cluster.nodes[reader % cluster.nodes.len()].0, reader).await?;
        connection
            .send_request(&Request::StreamAccount { request_id: 0, account, start, end_ms: None })
            .await?;
        connection.read_reply().await?;
        tokio::spawn(async move {
            loop {
                let page = match connection.read_reply().await {
                    Ok(Reply::AccountStatement(page)) => page,
                    reply => {
                        return drop(
                            sender.send(Err(anyhow!("a stream has ended with {reply:?}"))),
                        );
                    }
                };
                for entry in page.entries.iter().filter(|it| it.get_item().has_account(account)) {
                    let _ = sender.send(Ok((entry.get_block().header.height, Instant::now())));
                }
            }
        });
        anyhow::Ok(())
    };
    let openings = stream::iter(0..cluster.readers.len()).map(open_stream);
    openings.buffer_unordered(CONCURRENT_HANDSHAKE_COUNT).try_collect::<()>().await?;

    let commit_times = record_commit_times(cluster.clone(), first_height);
    let (entry_count, load, mut entries) =
        (load.transactions.len(), load.start_sending(), Vec::new());
    load.await??;
    while entries.len() < entry_count {
        entries.push(arrivals.recv().await.context("no stream is open")??);
    }
    let commit_times = commit_times.lock().unwrap();
    let delays = entries.iter().map(|(height, arrived_at)| *arrived_at - commit_times[height]);
    println!(
        "entries on {} streams: {}",
        cluster.readers.len(),
        format_percentiles(delays.collect())
    );
    Ok(())
}

/// It has a thread of its own, so that the streams do not delay the readings.
fn record_commit_times(
    cluster: Arc<Cluster>,
    first_height: Height,
) -> Arc<Mutex<HashMap<Height, Instant>>> {
    let commit_times = Arc::<Mutex<HashMap<_, _>>>::default();
    let recorded_times = commit_times.clone();
    std::thread::spawn(move || {
        let follow_validator = async |endpoint| -> Result<()> {
            let mut connection = cluster.open_connection(endpoint, 0).await?;
            connection
                .send_request(&Request::StreamBlocks {
                    request_id: 0,
                    first_height,
                    include_entries: false,
                })
                .await?;
            while let Reply::Block(block) = connection.read_reply().await? {
                recorded_times
                    .lock()
                    .unwrap()
                    .entry(block.certified.header.height)
                    .or_insert_with(Instant::now);
            }
            bail!("a block stream has failed")
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(try_join_all(cluster.validators.iter().map(follow_validator)))
    });
    commit_times
}
