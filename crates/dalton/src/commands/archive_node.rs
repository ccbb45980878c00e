use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result, bail};
use dalton_archive::StoreLocation;
use dalton_client::{Client, files};
use dalton_node::NodeError;
use dalton_node_archive::{ArchiveConfig, ArchiveNode};
use dalton_node_recovery::RestoredRange;
use dalton_node_runtime::Successor;
use dalton_types::{ArchiveConfirmation, Signer, find_archived_height};
use serde_json::json;

use super::node::{load_config_in_node_release, report_findings, run_daemon};
use super::stage::{StageArguments, report_data_check};
use crate::connection::{ConnectionArguments, TlsArguments};
use crate::format::{format_path, format_time, quote_path};
use crate::output::{ExitStatus, Output, Report, format_field};
use crate::runtime::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the config file of an archive node
    Init(Box<InitArguments>),
    /// Run an archive node until SIGINT or SIGTERM, with its log on standard error
    Start {
        /// The archive node's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Check an archive node's registration and TLS certificate; exit with 1 on an error
    Doctor {
        /// The archive node's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[command(flatten)]
        tls: TlsArguments,
    },
    /// Check the binary of the next release against an archive's store, and keep it for the switch
    ///
    /// Run it as the node's user. The node may be running.
    Stage(StageArguments),
    /// Check that this binary can take over an archive's store, without changing it
    CheckData {
        /// The archive node's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Show the registered archives and what each claims; the exit status is 1 if one has a failure
    Status(ConnectionArguments),
    /// Create a validator's data directory from the newest archived snapshot and the blocks after it
    Restore {
        /// The validator's config file; its data directory must be missing or empty
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// A directory, or s3://BUCKET/PREFIX?credentials=FILE&endpoint=URL&region=NAME
        #[arg(long, value_name = "LOCATION")]
        store: String,
        /// Accept the loss of the configuration updates whose blocks no store or disk holds
        #[arg(long)]
        discard_unstored_updates: bool,
    },
}

#[derive(clap::Args)]
pub struct InitArguments {
    /// The config file to create; it must not exist
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The chain's genesis file
    #[arg(long, value_name = "FILE", env = "DALTON_GENESIS")]
    genesis: PathBuf,
    /// The validators' client addresses [default: endpoints.json beside the genesis file]
    #[arg(long, value_name = "FILE", env = "DALTON_ENDPOINTS")]
    endpoints: Option<PathBuf>,
    /// The archive node's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A directory, or s3://BUCKET/PREFIX?credentials=FILE&endpoint=URL&region=NAME; relative paths
    /// start at the config file's directory
    #[arg(long, value_name = "LOCATION", default_value = "store")]
    store: String,
    /// The address for clients [default: 127.0.0.1:7500]
    #[arg(long, value_name = "IP:PORT")]
    client_listen: Option<SocketAddr>,
    /// The address for the HTTP API [default: none]
    #[arg(long, value_name = "IP:PORT")]
    http_listen: Option<SocketAddr>,
    /// The address for /metrics, /live and /ready [default: none]
    #[arg(long, value_name = "IP:PORT")]
    operator_listen: Option<SocketAddr>,
    /// `public` lets anyone read every balance, bid and loan, also without TLS
    #[arg(long, value_name = "private|public", env = "DALTON_READ_ACCESS")]
    #[arg(value_parser = crate::input::parse_variant::<dalton_node::ReadAccess>)]
    read_access: Option<dalton_node::ReadAccess>,
}

impl Command {
    pub fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::Init(arguments) => arguments.run(),
            Self::Start { config } => {
                run_daemon(output, &ArchiveConfig::locate_releases(&config)?, || {
                    ArchiveNode::start(&ArchiveConfig::load(&config)?, None)?.run_until_signal()
                })?;
                Ok(Report::new("The archive node has stopped.", json!({ "status": "stopped" })))
            }
            Self::Doctor { config, tls } => block_on(async {
                ArchiveConfig::locate_releases(&config)?.execute_node_release()?;
                let config = ArchiveConfig::load(&config)?;
                let findings =
                    dalton_node_archive::diagnose_archive(&config, tls.load_roots()?).await?;
                Ok(report_findings(&findings))
            }),
            Self::Stage(arguments) => arguments
                .stage_release("archive", &ArchiveConfig::locate_releases(&arguments.config)?),
            Self::CheckData { config } => block_on(async {
                let config = ArchiveConfig::load(&config)?;
                Ok(report_data_check(dalton_node_archive::check_archive_data(&config).await?))
            }),
            Self::Status(connection) => {
                block_on(async { describe_archives(&connection.create_client()?).await })
            }
            Self::Restore { config, store, discard_unstored_updates } => block_on(async {
                let node_config = load_config_in_node_release(&config)?;
                let store = StoreLocation::from(store).open_store(Path::new(""))?;
                match dalton_node_recovery::restore_validator(
                    &node_config,
                    store,
                    discard_unstored_updates,
                )
                .await
                {
                    // On a new disk, only the store's proofs show that the staged release is current.
                    Err(error @ NodeError::ReleaseRequired { .. }) => {
                        let releases = dalton_node::NodeConfig::locate_releases(&config)?;
                        let successor = releases.run_release(|| Err(error))?;
                        successor.map(Successor::replace_process).transpose()?;
                        bail!("a signal has interrupted the switch to the staged release")
                    }
                    range => Ok(describe_restored_range(&range?, &config)),
                }
            }),
        }
    }
}

impl InitArguments {
    fn run(self) -> Result<Report> {
        files::load_genesis(&self.genesis)?;
        let public_key = files::load_private_key(&self.key)?.get_public_key();
        let key_address = public_key.to_address();
        let endpoints_file =
            self.endpoints.unwrap_or(self.genesis.with_file_name("endpoints.json"));
        let defaults = ArchiveConfig::default();
        let config = ArchiveConfig {
            genesis_file: absolute(self.genesis)?,
            key_file: absolute(self.key)?,
            store: self.store.into(),
            endpoints: files::load_endpoints(&endpoints_file)?,
            client_listen_address: self.client_listen.unwrap_or(defaults.client_listen_address),
            http_listen_address: self.http_listen,
            operator_listen_address: self.operator_listen,
            read_access: self.read_access,
            ..defaults
        };
        config.store.check_syntax()?;
        let (path, directory) = (&self.config, self.config.with_file_name(""));
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create directory {}", directory.display()))?;
        config.save(path)?;
        let mut report = Report::new("", json!({}));
        report.add_field("Config file", path.display(), "config_file", format_path(path));
        report.add_field("Public key", public_key, "public_key", public_key);
        report.text += &format!(
            "\nNext: have it registered (dalton validator propose --set-archive {key_address} \
             HOST:PORT), and run\n  dalton archive start --config {}",
            quote_path(path)
        );
        Ok(report)
    }
}

fn describe_restored_range(range: &RestoredRange, config: &Path) -> Report {
    let RestoredRange { snapshot_height, last_height, unstored_update_heights, errors } = range;
    let mut text = match snapshot_height.0 {
        0 => format!(
            "Restored the blocks through {last_height}; the store has no intact snapshot.\n"
        ),
        _ => format!(
            "Restored the snapshot at height {snapshot_height} and the blocks through {last_height}.\n"
        ),
    };
    for height in unstored_update_heights {
        let message = format!("certified block {height}, which changes the configuration");
        text += &format_field("Lacks", &message);
    }
    let errors: Vec<_> = errors.iter().map(ToString::to_string).collect();
    text.extend(errors.iter().map(|error| format_field("Damage", error)));
    let status = if errors.is_empty() {
        text += &format!("Next: dalton node start --config {}", quote_path(config));
        ExitStatus::Success
    } else {
        text += "Later certified blocks may be missing. Before a chain recovery, restore from another \
                 store, or repair this one with `dalton archive verify --repair-from`.";
        ExitStatus::InvalidCertificate
    };
    let json = json!({ "snapshot_height": snapshot_height, "last_height": last_height, "unstored_update_heights": unstored_update_heights, "damage": errors });
    Report { text, json, status }
}

async fn describe_archives(client: &Client) -> Result<Report> {
    let (entries, now_ms) = (client.list_archives().await?, client.get_cluster_time().await?);
    let (mut text, mut archives, mut has_failure) = (String::new(), Vec::new(), false);
    for entry in &entries {
        text += &format_field("Archive", format!("{} at {}", entry.public_key, entry.address));
        let confirmed = entry.confirmation.map_or("nothing".to_owned(), |confirmation| {
            let ArchiveConfirmation { store_id, height, expiry_ms } = confirmation;
            let validity = if now_ms < expiry_ms { "valid until" } else { "expired at" };
            format!(
                "through height {height} in store {store_id}, {validity} {}",
                format_time(expiry_ms)
            )
        });
        text += &format_field("Confirmed", confirmed);
        let (status, failures) = match client.get_archive_status(&entry.address).await {
            Ok(status) => (Some(status.clone()), status.failures),
            Err(error) => (None, vec![error.to_string()]),
        };
        if let Some(status) = &status {
            let time = format_time(status.followed_time_ms);
            text += &format_field("Followed", format!("height {}, {time}", status.followed_height));
            text += &format_field("Repaired", format!("{} windows", status.repaired_window_count));
        }
        text.extend(failures.iter().map(|failure| format_field("Failure", failure)));
        text += "\n";
        has_failure |= !failures.is_empty();
        archives.push(json!({ "entry": entry, "status": status, "failures": failures }));
    }
    let mut archive_counts = BTreeMap::<_, usize>::new();
    for confirmation in entries.iter().filter_map(|entry| entry.confirmation) {
        *archive_counts.entry(confirmation.store_id).or_default() += 1;
    }
    archive_counts.retain(|_, archive_count| *archive_count > 1);
    for (store_id, archive_count) in &archive_counts {
        text += &format!(
            "{archive_count} archives have the same store id {store_id}, and count as one store. \
             A copy of a store keeps its id: start that archive with an empty store instead.\n"
        );
    }
    let copy_count = dalton_node::PruningConfig::default().required_archive_count;
    let height = find_archived_height(&entries, copy_count as usize, now_ms);
    text += &match (entries.len(), height.0) {
        (0, _) => "No archive is registered; see `dalton validator propose --set-archive`.".into(),
        (_, 0) => format!("No block is confirmed in {copy_count} distinct stores now."),
        _ => format!("{copy_count} distinct stores are confirmed through height {height}."),
    };
    let status = if has_failure { ExitStatus::Failure } else { ExitStatus::Success };
    let json = json!({
        "archives": archives,
        "archived_height": height,
        "shared_store_ids": Vec::from_iter(archive_counts.into_keys()),
    });
    Ok(Report { text, json, status })
}
