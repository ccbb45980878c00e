use std::path::{PathBuf, absolute};

use anyhow::Result;
use dalton_node::{GatewayConfig, GatewayNode, ReleaseStore, check_gateway_data};
use dalton_types::GatewayIndex;
use serde_json::json;

use super::follower_init::FollowerArguments;
use super::node::run_daemon;
use super::stage::{StageArguments, report_data_check};
use crate::connection::parse_gateway_index;
use crate::output::{Output, Report};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the config file of a gateway
    Init(Box<InitArguments>),
    /// Run a gateway until SIGINT or SIGTERM, with its log on standard error
    Start {
        /// The gateway's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Check the binary of the next release against a gateway's data, and keep it for the switch
    ///
    /// Run it as the node's user. The node may be running.
    Stage(StageArguments),
    /// Check that this binary can take over a gateway's data, without changing it
    CheckData {
        /// The gateway's config file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct InitArguments {
    #[command(flatten)]
    node: FollowerArguments,
    /// An index from 0 to 63 that no other gateway in `validator list` has
    #[arg(long, value_parser = parse_gateway_index)]
    index: GatewayIndex,
    /// The directory for blocks and snapshots [default: data beside the config file]
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    /// The account table that the genesis file names, if any
    #[arg(long, value_name = "FILE")]
    account_table: Option<PathBuf>,
}

impl Command {
    pub fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::Init(arguments) => arguments.run(),
            Self::Start { config } => {
                run_daemon(output, &ReleaseStore::for_gateway(&config)?, || {
                    GatewayNode::start(&GatewayConfig::load(&config)?)?.run_until_signal()
                })?;
                Ok(Report::new("The gateway has stopped.", json!({ "status": "stopped" })))
            }
            Self::Stage(arguments) => {
                arguments.stage_release("gateway", &ReleaseStore::for_gateway(&arguments.config)?)
            }
            Self::CheckData { config } => {
                Ok(report_data_check(check_gateway_data(&GatewayConfig::load(&config)?)?))
            }
        }
    }
}

impl InitArguments {
    fn run(self) -> Result<Report> {
        let (node, defaults) = (&self.node, GatewayConfig::default());
        let (public_key, endpoints) = node.load_files()?;
        let config = GatewayConfig {
            index: self.index,
            genesis_file: absolute(&node.genesis)?,
            account_table_file: self.account_table.map(absolute).transpose()?,
            key_file: absolute(&node.key)?,
            data_directory: self.data_directory.map_or(Ok(defaults.data_directory), absolute)?,
            endpoints,
            client_listen_address: node.client_listen.unwrap_or(defaults.client_listen_address),
            http_listen_address: node.http_listen,
            operator_listen_address: node.operator_listen,
            read_access: node.read_access,
            ..defaults
        };
        let registration = format!("--set-gateway {} {}", self.index, public_key.to_address());
        node.create_config_file(|path| config.save(path), public_key, "gateway", &registration)
    }
}
