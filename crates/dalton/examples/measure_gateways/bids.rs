//! What forwarding adds to a bid. Bids alternate between the validators and the first gateway.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use dalton_client::{Client, Outcome, read_system_time_ms};
use dalton_types::{Operation, Timestamp, Transaction};
use tokio::sync::oneshot;

use crate::transfers::Load;
use crate::{Cluster, format_percentiles};

const BID_INTERVAL: Duration = Duration::from_millis(5);
const PAYLOAD_BYTES: usize = 200;

pub async fn measure_bids(cluster: &Arc<Cluster>, load: Load) -> Result<()> {
    let direct = cluster.create_client(&cluster.validators)?;
    let forwarded = cluster.create_client(std::slice::from_ref(&cluster.nodes[0].0))?;
    let announcement = Operation::AnnounceAuction {
        open_ms: Timestamp(0),
        cutoff_ms: read_system_time_ms().add_ms(3_600_000),
    };
    let announcement = forwarded.create_transaction(&*cluster.payer, announcement).await?;
    let auction_id = announcement.get_id().into();
    direct.submit(announcement).await?;
    let (load, deadline) = (load.start_sending(), Instant::now() + cluster.duration);
    let (mut acceptance_delays, mut certificates) = ([Vec::new(), Vec::new()], Vec::new());
    for (index, key) in cluster.readers.iter().enumerate().take_while(|_| Instant::now() < deadline)
    {
        let operation =
            Operation::Bid { auction_id, bid_id: 1, version: 1, payload: vec![7; PAYLOAD_BYTES] };
        let bid = forwarded.create_transaction(&**key, operation).await?;
        let sent_at = Instant::now();
        certificates.push(submit_until_accepted([&direct, &forwarded][index % 2], bid).await?);
        acceptance_delays[index % 2].push(sent_at.elapsed());
        tokio::time::sleep(BID_INTERVAL).await;
    }
    let certificates = futures_util::future::try_join_all(certificates).await?;
    let in_same_block =
        certificates.as_chunks().0.iter().filter(|[direct, forwarded]| direct.0 == forwarded.0);
    let certificate_delays =
        in_same_block.map(|[direct, forwarded]| forwarded.1 - direct.1).collect();
    let [direct, forwarded] = acceptance_delays.map(format_percentiles);
    println!(
        "a validator accepts a direct bid: {direct}\na validator accepts a forwarded bid: {forwarded}"
    );
    println!("the gateway's certificate is later by: {}", format_percentiles(certificate_delays));
    load.await?
}

/// Returns a future for the bid's height and the arrival of its certificate.
async fn submit_until_accepted(
    client: &Client,
    bid: Transaction,
) -> Result<impl Future<Output = Result<(dalton_types::Height, Instant)>> + use<>> {
    let ((acceptance_sender, acceptance), (result_sender, result)) =
        (oneshot::channel(), oneshot::channel());
    let on_acceptance = Box::new(|| acceptance_sender.send(()).unwrap_or_default());
    let on_result = |result| drop(result_sender.send((result, Instant::now())));
    client.try_submit_acknowledged(bid, Default::default(), Some(on_acceptance), on_result)?;
    acceptance.await?;
    Ok(async {
        match result.await? {
            (Ok(Outcome::Committed(it)), at) if it.inclusion.entry.result.is_success() => {
                Ok((it.block.header.height, at))
            }
            (result, _) => bail!("a bid has the result {result:?}"),
        }
    })
}
