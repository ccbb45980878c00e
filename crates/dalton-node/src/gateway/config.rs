//! The configuration file of a gateway.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use dalton_client::{Endpoint, files};
use dalton_storage::{StorageConfig, read_configuration_proofs};
use dalton_types::{ChainContext, GatewayIndex, Genesis, MAX_GATEWAY_COUNT};
use serde::{Deserialize, Serialize};

use crate::config::{check_range, create_file, read_toml};
use crate::upgrade::find_required_release;
use crate::{ConfigError, NodeError, PruningConfig, ReadAccess, TlsConfig};

pub const DEFAULT_GATEWAY_PORT: u16 = 7600;
/// Each thread has limits of its own on memory.
const MAX_DEFAULT_THREAD_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    /// The index under which the key is registered.
    pub index: GatewayIndex,
    pub genesis_file: PathBuf,
    /// Required if and only if the genesis file names an account table.
    pub account_table_file: Option<PathBuf>,
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    pub client_listen_address: SocketAddr,
    pub http_listen_address: Option<SocketAddr>,
    /// Serves `/metrics`, `/live` and `/ready`.
    pub operator_listen_address: Option<SocketAddr>,
    /// See [`ReadAccess::resolve_setting`].
    pub read_access: Option<ReadAccess>,
    /// Authenticates other nodes by certificates of the authorities in this PEM file, not by their keys.
    pub tls_ca_file: Option<PathBuf>,
    /// The default is the number of cores, up to 8.
    pub server_thread_count: Option<u32>,
    pub max_client_connections: u32,
    pub max_http_connections: u32,
    /// Validators, gateways or both. Blocks come from the gateways, and submissions go to the
    /// validators, if there are any.
    pub endpoints: Vec<Endpoint>,
    pub tls: Option<TlsConfig>,
    pub pruning: PruningConfig,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            index: GatewayIndex(0),
            genesis_file: "genesis.json".into(),
            account_table_file: None,
            key_file: "key.json".into(),
            data_directory: "data".into(),
            client_listen_address: (Ipv4Addr::LOCALHOST, DEFAULT_GATEWAY_PORT).into(),
            http_listen_address: None,
            operator_listen_address: None,
            read_access: None,
            tls_ca_file: None,
            server_thread_count: None,
            max_client_connections: 65_536,
            max_http_connections: 16_384,
            endpoints: Vec::new(),
            tls: None,
            pruning: PruningConfig::default(),
        }
    }
}

impl GatewayConfig {
    /// Reads and validates the file at `path`, and resolves relative paths against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml(path)?;
        config.check_ranges()?;
        let required = [&mut config.genesis_file, &mut config.key_file, &mut config.data_directory];
        let optional = config.account_table_file.iter_mut().chain(&mut config.tls_ca_file);
        let tls_files = config
            .tls
            .iter_mut()
            .flat_map(|it| [&mut it.certificate_file, &mut it.private_key_file]);
        for relative_path in required.into_iter().chain(optional).chain(tls_files) {
            *relative_path = path.with_file_name(&*relative_path);
        }
        Ok(config)
    }

    /// Writes the configuration to `path`, which must not exist.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.check_ranges()?;
        create_file(path, &toml::to_string(self)?)
    }

    /// The context's checkpoint has the configuration proofs in the data directory.
    pub(crate) fn load_chain(&self) -> Result<(Genesis, Arc<ChainContext>), NodeError> {
        let (genesis, context) = files::load_genesis(&self.genesis_file)?;
        let extended =
            context.clone().extend_checkpoint(&read_configuration_proofs(&self.data_directory));
        let context = extended
            .inspect_err(|error| tracing::warn!(%error, "ignoring the stored configuration proofs"))
            .unwrap_or(context);
        match context.checkpoint.as_ref().and_then(|it| find_required_release(it.get_latest())) {
            Some(release) => Err(NodeError::ReleaseRequired { release, handover: None }),
            None => Ok((genesis, Arc::new(context))),
        }
    }

    pub(crate) fn create_storage_config(&self, context: Arc<ChainContext>) -> StorageConfig {
        // The data of all gateways is interchangeable.
        StorageConfig::new(&self.data_directory, context, GatewayIndex(0).to_node_index())
    }

    pub(super) fn get_server_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        self.server_thread_count.map_or(core_count.min(MAX_DEFAULT_THREAD_COUNT), |it| it as usize)
    }

    fn check_ranges(&self) -> Result<(), ConfigError> {
        check_range("index", self.index.0, 0.0, (MAX_GATEWAY_COUNT - 1).into())?;
        check_range("server_thread_count", self.server_thread_count.unwrap_or(1), 1.0, 64.0)?;
        check_range("max_client_connections", self.max_client_connections, 1.0, 1e6)?;
        check_range("max_http_connections", self.max_http_connections, 1.0, 1e6)?;
        self.pruning.check_ranges()
    }
}
