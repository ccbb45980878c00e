//! Measures gateways in front of four local validators, with private reads and TLS. It needs `taskset`.

mod bids;
mod reads;
mod streams;
mod transfers;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use dalton_client::{Client, ClientConfig, Endpoint, NodeConnection};
use dalton_testnet::{Launcher, Layout, Lifetime, Testnet, TestnetSpec, Topology};
use dalton_types::{ChainContext, GenesisAccount, PrivateKey, Roles, Signer};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Parser)]
struct Arguments {
    /// The `dalton` binary
    program: PathBuf,
    #[arg(value_enum)]
    measurements: Vec<Measurement>,
    /// A list for `taskset`
    #[arg(long)]
    validator_cores: String,
    /// Repeat it for each gateway. With none, the clients use validator 0
    #[arg(long)]
    gateway_cores: Vec<String>,
    #[arg(long)]
    server_thread_count: Option<u32>,
    /// Each account gets a stream
    #[arg(long, default_value_t = 25_000)]
    account_count: usize,
    /// The transfers that go directly to the validators during each measurement
    #[arg(long, default_value_t = 2000)]
    transfers_per_second: usize,
    #[arg(long, default_value_t = 5)]
    duration_s: u64,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Measurement {
    /// Only the transfers
    Idle,
    Reads,
    PipelinedReads,
    HttpReads,
    Bids,
    /// It changes the balances that reads expect, so list it last
    Streams,
}

struct Cluster {
    /// Its checkpoint has the gateways' keys.
    context: Arc<ChainContext>,
    validators: Vec<Endpoint>,
    /// The measured nodes, and the `HOST:PORT` of each one's HTTP API.
    nodes: Vec<(Endpoint, String)>,
    payer: Arc<PrivateKey>,
    /// The balance of each is its index.
    readers: Vec<Arc<PrivateKey>>,
    duration: Duration,
}

impl Cluster {
    fn create_client(&self, endpoints: &[Endpoint]) -> Result<Client> {
        Ok(Client::new(self.context.clone(), ClientConfig::new(endpoints.to_vec()))?)
    }

    fn find_node_key(&self, endpoint: &Endpoint) -> Result<dalton_types::PublicKey> {
        let latest = self.context.checkpoint.as_ref().map_or(&self.context, |it| it.get_latest());
        latest.find_node_key(endpoint.validator).context("the node has no key")
    }

    async fn open_connection(&self, endpoint: &Endpoint, reader: usize) -> Result<NodeConnection> {
        let key = self.readers[reader].clone();
        Ok(NodeConnection::open(self.context.clone(), endpoint, None, None, Some(key)).await?)
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let (arguments, directory) = (Arguments::parse(), tempfile::tempdir()?);
    let (_testnet, cluster) = start_cluster(&arguments, directory.path()).await?;
    for &measurement in &arguments.measurements {
        let pays_readers = measurement == Measurement::Streams;
        let load = transfers::Load::sign(&cluster, arguments.transfers_per_second, pays_readers);
        match measurement {
            Measurement::Idle => load.start_sending().await??,
            Measurement::Reads => reads::measure_reads(&cluster, load, Some(1)).await?,
            Measurement::PipelinedReads => reads::measure_reads(&cluster, load, Some(8)).await?,
            Measurement::HttpReads => reads::measure_reads(&cluster, load, None).await?,
            Measurement::Bids => bids::measure_bids(&cluster, load).await?,
            Measurement::Streams => streams::measure_streams(&cluster, load).await?,
        }
    }
    Ok(())
}

async fn start_cluster(
    arguments: &Arguments,
    directory: &std::path::Path,
) -> Result<(Testnet, Arc<Cluster>)> {
    let create_launcher = |cores: &str, command| {
        let program = arguments.program.to_string_lossy();
        Launcher::new("taskset", ["-c", cores, &program, command, "start", "--config"])
    };
    let (payer, mut spec) =
        (Arc::new(PrivateKey::generate()), TestnetSpec::new(4, Topology::create_local()));
    let readers =
        Vec::from_iter((0..arguments.account_count).map(|_| Arc::new(PrivateKey::generate())));
    let create_account = |key: &PrivateKey, balance_cents, roles| GenesisAccount {
        public_key: key.get_public_key(),
        balance_cents,
        roles,
    };
    spec.accounts.push(create_account(
        &payer,
        1 << 40,
        Roles { operator: true, auctioneer: true, ..Roles::NONE },
    ));
    spec.table_accounts.extend(
        readers.iter().zip(0..).map(|(key, index)| create_account(key, index, Roles::NONE)),
    );
    let layout = Layout::create(directory, &spec, |_, config| {
        (config.read_access, config.limits.max_client_connections) = (None, 65_536);
        config.limits.max_http_connections = reads::MAX_HTTP_CONNECTIONS;
    })?;
    let mut testnet = Testnet::new(layout, Lifetime::Attached)?;
    testnet.start_all(&create_launcher(&arguments.validator_cores, "node"))?;
    testnet.wait_until_committing(START_TIMEOUT).await?;
    let validators = testnet.get_layout().get_endpoints();
    let client = Client::new(
        testnet.get_layout().get_context().clone(),
        ClientConfig::new(validators.clone()),
    )?;
    let mut nodes = Vec::new();
    for cores in &arguments.gateway_cores {
        let layout = testnet.get_layout();
        let gateway = layout.add_gateway(|config| {
            (config.read_access, config.server_thread_count) =
                (None, arguments.server_thread_count);
            config.max_http_connections = reads::MAX_HTTP_CONNECTIONS;
        })?;
        layout.register_gateways(&client, &payer).await?;
        nodes.push((
            layout.get_gateway_endpoint(gateway),
            layout.get_gateway_http_endpoint(gateway).address,
        ));
        testnet.start_gateways(&create_launcher(cores, "gateway"))?;
    }
    testnet.wait_for_gateways(START_TIMEOUT).await?;
    if nodes.is_empty() {
        nodes.extend(
            Some(validators[0].clone())
                .zip(testnet.get_layout().find_http_url(validators[0].validator)),
        );
    }
    nodes.iter_mut().for_each(|(_, url)| *url = url.replace("http://", ""));
    let context = ChainContext::clone(client.get_context());
    let context =
        context.extend_checkpoint(client.get_current_configurations().await?.get_proofs())?.into();
    let duration = Duration::from_secs(arguments.duration_s);
    Ok((testnet, Arc::new(Cluster { context, validators, nodes, payer, readers, duration })))
}

fn format_percentiles(mut samples: Vec<Duration>) -> String {
    samples.sort_unstable();
    let [median, p99, max] =
        [50, 99, 100].map(|percent| samples[(samples.len() - 1) * percent / 100]);
    format!("median {median:.2?}, p99 {p99:.2?}, max {max:.2?} of {}", samples.len())
}
