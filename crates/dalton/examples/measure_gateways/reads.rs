//! Balance reads. Each connection proves another key, and checks every balance.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use dalton_client::protocol::{Audience, Query, ReadToken, Reply, Request, Statement};
use dalton_client::read_system_time_ms;
use dalton_types::{Account, Roles, Signer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;

use crate::transfers::Load;
use crate::{Cluster, format_percentiles};

const CONNECTIONS_PER_NODE: usize = 256;
pub const MAX_HTTP_CONNECTIONS: u32 = 2 * CONNECTIONS_PER_NODE as u32;
/// After this many reads, a connection verifies a signature and asks for the new height.
const READS_PER_STATUS: usize = 128;

/// `pipeline_depth` is `None` for HTTP.
pub async fn measure_reads(
    cluster: &Arc<Cluster>,
    load: Load,
    pipeline_depth: Option<usize>,
) -> Result<()> {
    let (load, started_at, mut tasks) = (load.start_sending(), Instant::now(), JoinSet::new());
    let deadline = started_at + cluster.duration;
    for reader in 0..CONNECTIONS_PER_NODE * cluster.nodes.len() {
        match pipeline_depth {
            Some(depth) => tasks.spawn(read_binary(cluster.clone(), reader, depth, deadline)),
            None => tasks.spawn(read_http(cluster.clone(), reader, deadline)),
        };
    }
    let latencies = tasks.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let rate = latencies.len() as f64 / started_at.elapsed().as_secs_f64();
    let interface =
        pipeline_depth.map_or("HTTP".to_owned(), |depth| format!("pipeline depth {depth}"));
    println!("{rate:.0} reads/s with {interface}: {}", format_percentiles(latencies));
    load.await?
}

async fn read_binary(
    cluster: Arc<Cluster>,
    reader: usize,
    depth: usize,
    deadline: Instant,
) -> Result<Vec<Duration>> {
    let ((endpoint, _), context) = (&cluster.nodes[reader % cluster.nodes.len()], &cluster.context);
    let node_key = cluster.find_node_key(endpoint)?;
    let (mut connection, mut latencies) =
        (cluster.open_connection(endpoint, reader).await?, Vec::new());
    let public_key = cluster.readers[reader].get_public_key();
    let account = Some(Account { balance_cents: reader as u64, roles: Roles::NONE });
    while Instant::now() < deadline {
        let Reply::Status(status) = connection.send_query(Query::Status).await? else {
            bail!("the reply is no status")
        };
        let height = status.committed_height;
        let request =
            Request::Query { request_id: 0, query: Query::Account { public_key, height } };
        for round in (0..READS_PER_STATUS / depth).take_while(|_| Instant::now() < deadline) {
            let sent_at = Instant::now();
            for _ in 0..depth {
                connection.send_request(&request).await?;
            }
            for index in 0..depth {
                let reply = connection.read_reply().await?;
                latencies.push(sent_at.elapsed());
                let Reply::Signed(signed) = reply else { bail!("the reply is {reply:?}") };
                ensure!(signed.statement == Statement::Account { public_key, height, account });
                let create_check =
                    || context.create_key_check(node_key, &signed.statement, signed.signature);
                ensure!(round + index > 0 || context.scheme.verify_all(&[create_check()]));
            }
        }
    }
    Ok(latencies)
}

async fn read_http(
    cluster: Arc<Cluster>,
    reader: usize,
    deadline: Instant,
) -> Result<Vec<Duration>> {
    let ((endpoint, address), key) =
        (&cluster.nodes[reader % cluster.nodes.len()], &cluster.readers[reader]);
    let (index, expiry_ms) = (endpoint.validator, read_system_time_ms().add_ms(3_600_000));
    let node_key = cluster.find_node_key(endpoint)?;
    let token = ReadToken::sign(
        &cluster.context,
        &**key,
        Audience::HttpPort { index, node_key, expiry_ms },
    );
    let request = format!(
        "GET /v1/accounts/{} HTTP/1.1\r\nHost: {address}\r\nDalton-Token: {token}\r\n\r\n",
        key.get_public_key()
    );
    let (mut socket, mut latencies) = (tokio::net::TcpStream::connect(address).await?, Vec::new());
    let expected = format!("\"balance_cents\":\"{reader}\"");
    while Instant::now() < deadline {
        let (sent_at, mut response) = (Instant::now(), Vec::with_capacity(4096));
        socket.write_all(request.as_bytes()).await?;
        while !response.ends_with(b"}") {
            ensure!(socket.read_buf(&mut response).await? > 0, "the connection has closed");
        }
        latencies.push(sent_at.elapsed());
        let response = String::from_utf8(response)?;
        ensure!(response.contains(&expected), "the response is {response}");
    }
    Ok(latencies)
}
