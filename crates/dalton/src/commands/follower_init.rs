//! What `archive init` and `gateway init` have in common.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use dalton_client::{Endpoint, files};
use dalton_node::ConfigError;
use dalton_types::{PublicKey, Signer};
use serde_json::json;

use crate::format::{format_path, quote_path};
use crate::output::Report;

#[derive(clap::Args)]
pub struct FollowerArguments {
    /// The config file to create; it must not exist
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// The chain's genesis file
    #[arg(long, value_name = "FILE", env = "DALTON_GENESIS")]
    pub genesis: PathBuf,
    /// The client addresses of the nodes to follow [default: endpoints.json beside the genesis file]
    #[arg(long, value_name = "FILE", env = "DALTON_ENDPOINTS")]
    pub endpoints: Option<PathBuf>,
    /// The node's key file
    #[arg(long, value_name = "FILE")]
    pub key: PathBuf,
    /// The address for clients [default: 127.0.0.1:7500 for an archive, and port 7600 for a gateway]
    #[arg(long, value_name = "IP:PORT")]
    pub client_listen: Option<SocketAddr>,
    /// The address for the HTTP API [default: none]
    #[arg(long, value_name = "IP:PORT")]
    pub http_listen: Option<SocketAddr>,
    /// The address for /metrics, /live and /ready [default: none]
    #[arg(long, value_name = "IP:PORT")]
    pub operator_listen: Option<SocketAddr>,
    /// `public` lets anyone read every balance, bid and loan, also without TLS
    #[arg(long, value_name = "private|public", env = "DALTON_READ_ACCESS")]
    #[arg(value_parser = crate::input::parse_variant::<dalton_node::ReadAccess>)]
    pub read_access: Option<dalton_node::ReadAccess>,
}

impl FollowerArguments {
    /// Checks the genesis file, and returns the node's public key and the endpoints.
    pub fn load_files(&self) -> Result<(PublicKey, Vec<Endpoint>)> {
        files::load_genesis(&self.genesis)?;
        let public_key = files::load_private_key(&self.key)?.get_public_key();
        let default_file = self.genesis.with_file_name("endpoints.json");
        Ok((public_key, files::load_endpoints(self.endpoints.as_ref().unwrap_or(&default_file))?))
    }

    /// `command` starts the node, and `registration` is the option of `validator propose`.
    pub fn create_config_file(
        &self,
        save_config: impl FnOnce(&Path) -> Result<(), ConfigError>,
        public_key: PublicKey,
        command: &str,
        registration: &str,
    ) -> Result<Report> {
        let (path, directory) = (&self.config, self.config.with_file_name(""));
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create directory {}", directory.display()))?;
        save_config(path)?;
        let mut report = Report::new("", json!({}));
        report.add_field("Config file", path.display(), "config_file", format_path(path));
        report.add_field("Public key", public_key, "public_key", public_key);
        report.text += &format!(
            "\nNext: have it registered (dalton validator propose {registration}), and run\n  \
             dalton {command} start --config {}",
            quote_path(path)
        );
        Ok(report)
    }
}
