use std::fs::File;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf, absolute};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use dalton_client::tls::ClientTls;
use dalton_client::{files, probe_endpoint};
use dalton_node::{Finding, NodeConfig, NodeError, PeerConfig, Severity};
use dalton_node_runtime::{ReleaseStore, Successor};
use dalton_types::{Genesis, Height, Signer};
use serde_json::json;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use super::ceremony::{list_addresses, verify_genesis};
use super::stage::{StageArguments, report_data_check};
use crate::connection::{TlsArguments, parse_endpoint};
use crate::format::{format_path, quote_path};
use crate::input::time::parse_timeout;
use crate::output::{ExitStatus, Output, Report};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set up a validator of a new chain, or with --join one that joins a running chain
    ///
    /// Never use --new-chain after losing a disk: the validator could contradict its earlier votes.
    /// `node start` creates a missing data directory safely.
    Init(Box<InitArguments>),
    /// Run a validator until SIGINT or SIGTERM, with its log on standard error
    ///
    /// RUST_LOG sets the log level. With --json, each log line is a JSON object.
    Start {
        /// The validator's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Check a validator's files, listen addresses, peers, clock and disk; exit with 1 on an error
    ///
    /// Run it as the validator's user, before the first start or while the validator runs.
    Doctor {
        /// The validator's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[command(flatten)]
        tls: TlsArguments,
    },
    /// Check the binary of the next release against a validator's data, and keep it for the switch
    ///
    /// Run it as the node's user. The node may be running.
    Stage(StageArguments),
    /// Check that this binary can take over a validator's data, without changing it
    CheckData {
        /// The validator's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Wait until the kernel bounds the system clock's error by 20 ms; exit with 1 on a timeout
    WaitForClock {
        /// How long to wait
        #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_timeout)]
        timeout: Duration,
    },
}

#[derive(clap::Args)]
pub struct InitArguments {
    /// The config file: created if --genesis is given, and read otherwise
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Confirm that the chain has not started, so that this validator has never voted
    #[arg(long)]
    new_chain: bool,
    /// Create only the config file, for a validator that is added later or has lost its machine
    #[arg(long, conflicts_with = "new_chain", requires = "genesis")]
    join: bool,
    /// Another validator's client address, at which to learn of validator-set changes; repeatable
    #[arg(long, value_name = "INDEX=HOST:PORT", requires = "genesis")]
    #[arg(value_parser = parse_endpoint)]
    endpoint: Vec<files::Endpoint>,
    /// The chain's genesis file
    #[arg(long, value_name = "FILE", requires = "key")]
    genesis: Option<PathBuf>,
    /// The validator's key file
    #[arg(long, value_name = "FILE", requires = "genesis")]
    key: Option<PathBuf>,
    /// The data directory to create [default: data, beside the config file]
    #[arg(long, value_name = "DIRECTORY", requires = "genesis")]
    data_directory: Option<PathBuf>,
    /// The account table, if the genesis file names one
    #[arg(long, value_name = "FILE", requires = "genesis")]
    account_table: Option<PathBuf>,
    /// The address for other validators [default: 127.0.0.1:7100]
    #[arg(long, value_name = "IP:PORT", requires = "genesis")]
    peer_listen: Option<SocketAddr>,
    /// The address for clients [default: 127.0.0.1:7200]
    #[arg(long, value_name = "IP:PORT", requires = "genesis")]
    client_listen: Option<SocketAddr>,
    /// The peer address of the validator with this index in the genesis file; repeat for each
    #[arg(long, value_name = "INDEX=HOST:PORT", requires = "genesis")]
    #[arg(value_parser = parse_endpoint)]
    peer: Vec<files::Endpoint>,
    /// The ceremony's files, which give --peer and --endpoint and are checked against --genesis
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "genesis")]
    #[arg(conflicts_with_all = ["peer", "endpoint"], requires_all = ["peer_listen", "client_listen"])]
    contributions: Vec<PathBuf>,
    /// The address for metrics, liveness and readiness [default: none]
    #[arg(long, value_name = "IP:PORT", requires = "genesis")]
    operator_listen: Option<SocketAddr>,
    /// The address for the HTTP API and the web page [default: none]
    #[arg(long, value_name = "IP:PORT", requires = "genesis")]
    http_listen: Option<SocketAddr>,
    /// `public` lets anyone read every balance, bid and loan, also without TLS
    #[arg(long, value_name = "private|public", env = "DALTON_READ_ACCESS")]
    #[arg(value_parser = crate::input::parse_variant::<dalton_node::ReadAccess>)]
    read_access: Option<dalton_node::ReadAccess>,
    #[command(flatten)]
    tls: TlsArguments,
}

impl Command {
    pub fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::Init(arguments) => arguments.run(),
            Self::Start { config } => start_node(&config, output),
            Self::Doctor { config, tls } => diagnose_node(&config, tls.load_roots()?),
            Self::Stage(arguments) => {
                arguments.stage_release("node", &NodeConfig::locate_releases(&arguments.config)?)
            }
            Self::CheckData { config } => Ok(report_data_check(dalton_node::check_validator_data(
                &NodeConfig::load(&config)?,
            )?)),
            Self::WaitForClock { timeout } => Ok(wait_for_clock(timeout)),
        }
    }
}

impl InitArguments {
    fn run(mut self) -> Result<Report> {
        ensure!(
            self.new_chain || self.join,
            "`node init` creates a validator that votes at once, which is safe only if it has never \
             voted. For a chain that has not started, add --new-chain, and for a running one \
             --join. After a disk loss, run \
             `node start` instead: it creates the data directory and rejoins"
        );
        if let Some(genesis_file) = self.genesis.as_ref().filter(|_| !self.contributions.is_empty())
        {
            let (_, contributions) = verify_genesis(genesis_file, &self.contributions)?;
            self.peer = list_addresses(&contributions, |addresses| &addresses.peer);
            self.endpoint = list_addresses(&contributions, |addresses| &addresses.client);
        }
        let path = &self.config;
        let new_config = self.genesis.as_ref().zip(self.key.as_ref());
        if let Some((genesis_file, key_file)) = new_config {
            let config = self.create_config(genesis_file, key_file)?;
            let directory = path.with_file_name("");
            std::fs::create_dir_all(&directory)
                .with_context(|| format!("cannot create directory {}", directory.display()))?;
            config.save(path)?;
        }
        let config = NodeConfig::load(path)?;
        ensure!(
            self.read_access.is_none()
                || self.read_access
                    == Some(dalton_node::ReadAccess::resolve_setting(config.read_access)?),
            "--read-access differs from the existing config file; set read_access there"
        );
        let create_directory = || {
            if self.new_chain {
                crate::runtime::block_on(check_chain_is_new(&config, self.tls.load_roots()?))?;
                super::genesis::check_sealing_tolerance(
                    &files::load_genesis(&config.genesis_file)?.0,
                )?;
                dalton_node::init_node(&config)?;
            }
            anyhow::Ok(())
        };
        create_directory().inspect_err(|_| {
            if new_config.is_some() {
                let _ = std::fs::remove_file(path);
            }
        })?;
        let (config_file, data_directory) =
            (format_path(path), format_path(&config.data_directory));
        let mut report = Report::new("", json!({}));
        report.add_field("Config file", &config_file, "config_file", &config_file);
        report.add_field("Data", &data_directory, "data_directory", &data_directory);
        let (peer_address, client_address) =
            (config.peer_listen_address, config.client_listen_address);
        report.add_field("Peers at", peer_address, "peer_listen_address", peer_address);
        report.add_field("Clients at", client_address, "client_listen_address", client_address);
        report.text += &format!("\nNext: dalton node start --config {}", quote_path(path));
        Ok(report)
    }

    fn create_config(&self, genesis_file: &Path, key_file: &Path) -> Result<NodeConfig> {
        let (genesis, context) = files::load_genesis(genesis_file)?;
        let public_key = files::load_private_key(key_file)?.get_public_key();
        if self.new_chain {
            let own_index = context.validators.find_index(&public_key).with_context(|| {
                format!("public key {public_key} is not a validator in {}", genesis_file.display())
            })?;
            for index in context.validators.iter_indexes().filter(|&index| index != own_index) {
                let address_count = self.peer.iter().filter(|peer| peer.validator == index).count();
                ensure!(address_count == 1, "--peer {index}=HOST:PORT must be given exactly once");
            }
        }
        let data_directory = self.data_directory.as_ref().map_or(Ok("data".into()), absolute)?;
        let mut config =
            NodeConfig::new(absolute(genesis_file)?, absolute(key_file)?, data_directory);
        config.account_table_file = self.account_table.as_ref().map(absolute).transpose()?;
        config.peer_listen_address = self.peer_listen.unwrap_or(config.peer_listen_address);
        config.client_listen_address = self.client_listen.unwrap_or(config.client_listen_address);
        config.operator_listen_address = self.operator_listen;
        config.http_listen_address = self.http_listen;
        config.read_access = self.read_access;
        config.endpoints.clone_from(&self.endpoint);
        config.peers =
            self.peer.iter().map(|peer| create_peer(&genesis, peer)).collect::<Result<_>>()?;
        Ok(config)
    }
}

/// Fails unless each configured endpoint is unreachable or shows that it has no block of this chain.
async fn check_chain_is_new(config: &NodeConfig, tls: Option<ClientTls>) -> Result<()> {
    let (genesis, context) = files::load_genesis(&config.genesis_file)?;
    let remedy = "`node start` creates the data directory and rejoins; use --join to create only a config file";
    ensure!(
        genesis.checkpoint.is_empty(),
        "the chain has started: {} is a checkpoint of it. {remedy}",
        config.genesis_file.display()
    );
    for endpoint in &config.endpoints {
        let name = endpoint.to_string();
        let status = probe_endpoint(context.chain_id, endpoint, tls.clone()).await.with_context(|| {
            format!(
                "the chain may have started: {name} runs and gives no status. If it requires TLS, \
                 add --tls or --tls-ca. On a running chain, {remedy}"
            )
        })?;
        ensure!(
            status.is_none_or(|status| status.committed_height == Height(0)),
            "the chain has started: {name} has blocks. {remedy}"
        );
    }
    Ok(())
}

fn create_peer(genesis: &Genesis, peer: &files::Endpoint) -> Result<PeerConfig> {
    let index = peer.validator;
    let validator = genesis.validators.get(index.to_usize());
    let validator =
        validator.with_context(|| format!("the genesis file has no validator {index}"))?;
    Ok(PeerConfig { public_key: validator.public_key, address: peer.address.clone() })
}

/// Does not return if the validator runs another release, which then executes this command.
pub fn load_config_in_node_release(config_file: &Path) -> Result<NodeConfig> {
    NodeConfig::locate_releases(config_file)?.execute_node_release()?;
    Ok(NodeConfig::load(config_file)?)
}

fn diagnose_node(config_file: &Path, tls: Option<ClientTls>) -> Result<Report> {
    let config = load_config_in_node_release(config_file)?;
    let findings =
        crate::runtime::block_on(async { Ok(dalton_node::diagnose_node(&config, tls).await?) })?;
    Ok(report_findings(&findings))
}

fn wait_for_clock(timeout: Duration) -> Report {
    const POLL_INTERVAL: Duration = Duration::from_millis(100);
    let started_at = Instant::now();
    loop {
        let finding = dalton_node::check_clock_source();
        if finding.severity == Severity::Ok || started_at.elapsed() >= timeout {
            return report_findings(&[finding]);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

pub fn report_findings(findings: &[Finding]) -> Report {
    let format_finding = |Finding { check, severity, message }: &Finding| {
        format!("{:<8} {check:<22} {message}\n", format!("{severity:?}").to_lowercase())
    };
    let text: String = findings.iter().map(format_finding).collect();
    let has_error = findings.iter().any(|finding| finding.severity == Severity::Error);
    let status = if has_error { ExitStatus::Failure } else { ExitStatus::Success };
    Report { status, ..Report::new(text, json!({ "findings": findings })) }
}

/// Runs a node, or executes the binary in `releases` that must run it. It exits even if its last
/// output blocks.
pub fn run_daemon(
    output: Output,
    releases: &ReleaseStore,
    run_node: impl FnOnce() -> Result<(), NodeError>,
) -> Result<()> {
    const OUTPUT_TIMEOUT: Duration = Duration::from_secs(3);
    dalton_node_runtime::configure_daemon_signals()?;
    // It starts first, because the process may have reached its thread limit by the end.
    let (status_sender, status_receiver) = std::sync::mpsc::channel();
    let exit_after_timeout = move || {
        if let Ok(status) = status_receiver.recv() {
            std::thread::sleep(OUTPUT_TIMEOUT);
            std::process::exit(status)
        }
    };
    let builder = std::thread::Builder::new().name("exit".to_owned());
    builder.spawn(exit_after_timeout).context("cannot start a thread")?;
    let mut log = Some(prepare_daemon(output)?);
    let replace_process = |successor: Successor| {
        drop(log.take());
        Ok(successor.replace_process()?)
    };
    let result = releases.run_release(run_node).and_then(|it| it.map_or(Ok(()), replace_process));
    let status = if result.is_ok() { ExitStatus::Success } else { ExitStatus::Failure };
    status_sender.send(status as i32)?;
    Ok(result?)
}

/// Sets up the log and the limits of a long-running process. Dropping the result flushes the log.
fn prepare_daemon(output: Output) -> Result<WorkerGuard> {
    const MAX_QUEUED_LINE_COUNT: usize = 8192;
    dalton_testnet::exit_with_owner();
    dalton_testnet::raise_descriptor_limit();
    let filter =
        EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env()?;
    // A blocked write must not hold the lock of `Stderr`, which a panic needs.
    let stream = File::from(std::io::stderr().as_fd().try_clone_to_owned()?);
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINE_COUNT)
        .thread_name("log")
        .finish(stream);
    let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    if output.is_json {
        subscriber.json().init();
    } else {
        subscriber.with_ansi(false).init();
    }
    Ok(guard)
}

fn start_node(config_file: &Path, output: Output) -> Result<Report> {
    let releases = NodeConfig::locate_releases(config_file)?;
    run_daemon(output, &releases, || dalton_node::run_node(&NodeConfig::load(config_file)?))?;
    Ok(Report::new("The validator has stopped.", json!({ "status": "stopped" })))
}
