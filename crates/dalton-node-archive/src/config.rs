//! The configuration file of an archive node.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use dalton_archive::{DEFAULT_WINDOW_MS, StoreLocation};
use dalton_client::tls::{ClientTls, TlsError};
use dalton_client::{ClientConfig, Endpoint};
use dalton_node_runtime::{
    ConfigError, ReadAccess, ReleaseStore, TlsConfig, check_range, create_file, read_path_key,
    read_toml,
};
use serde::{Deserialize, Serialize};

pub const DEFAULT_ARCHIVE_PORT: u16 = 7500;

/// Relative paths start at the file's directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    pub genesis_file: PathBuf,
    pub key_file: PathBuf,
    /// What has been read back, and where the scrub is. Without it, everything is read back again.
    pub progress_file: PathBuf,
    pub store: StoreLocation,
    pub client_listen_address: SocketAddr,
    pub http_listen_address: Option<SocketAddr>,
    /// Serves `/metrics`, `/live` and `/ready`.
    pub operator_listen_address: Option<SocketAddr>,
    /// See [`ReadAccess::resolve_setting`].
    pub read_access: Option<ReadAccess>,
    /// Authenticates other nodes by certificates of the authorities in this PEM file, not by their keys.
    pub tls_ca_file: Option<PathBuf>,
    /// The block time that one index covers. It applies only when the store is created.
    pub window_ms: u64,
    /// The first snapshot at or after each multiple of this height is archived.
    pub snapshot_interval_blocks: u32,
    /// The time in which the scrub reads the whole store once.
    pub scrub_period_seconds: u32,
    /// The validators' client addresses.
    pub endpoints: Vec<Endpoint>,
    pub tls: Option<TlsConfig>,
    #[serde(skip)]
    pub directory: PathBuf,
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            genesis_file: "genesis.json".into(),
            key_file: "key.json".into(),
            progress_file: "progress.toml".into(),
            store: "store".to_owned().into(),
            client_listen_address: (Ipv4Addr::LOCALHOST, DEFAULT_ARCHIVE_PORT).into(),
            http_listen_address: None,
            operator_listen_address: None,
            read_access: None,
            tls_ca_file: None,
            window_ms: DEFAULT_WINDOW_MS,
            snapshot_interval_blocks: 24_000,
            scrub_period_seconds: 30 * 86_400,
            endpoints: Vec::new(),
            tls: None,
            directory: PathBuf::new(),
        }
    }
}

impl ArchiveConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut result = read_toml(path);
        // The parser quotes the invalid line, which can hold a misplaced credential.
        if let Err(ConfigError::Parse { cause, .. }) = &mut result
            && (cause.to_string().contains(":/") || cause.message().starts_with("unknown field"))
        {
            cause.set_input(None);
        }
        let config = Self { directory: path.with_file_name(""), ..result? };
        config.check_ranges()?;
        Ok(config)
    }

    /// Returns the store beside `progress_file`. It ignores the other keys of the file, which may be
    /// those of a later release.
    pub fn locate_releases(config_file: &Path) -> Result<ReleaseStore, ConfigError> {
        let progress_file = read_path_key(config_file, "progress_file")?
            .unwrap_or_else(|| config_file.with_file_name(Self::default().progress_file));
        Ok(ReleaseStore::in_data_directory(&progress_file.with_file_name("")))
    }

    /// Writes the configuration to `path`, which must not exist.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.check_ranges()?;
        create_file(path, &toml::to_string(self)?)
    }

    pub fn resolve_path(&self, path: &Path) -> PathBuf {
        self.directory.join(path)
    }

    pub(crate) fn resolve_tls_files(&self) -> Option<TlsConfig> {
        self.tls.as_ref().map(|files| TlsConfig {
            certificate_file: self.resolve_path(&files.certificate_file),
            private_key_file: self.resolve_path(&files.private_key_file),
        })
    }

    pub(crate) fn load_client_config(&self) -> Result<ClientConfig, TlsError> {
        let load_roots = |path: &_| ClientTls::load_roots(&self.resolve_path(path));
        let tls = self.tls_ca_file.as_deref().map(load_roots).transpose()?;
        Ok(ClientConfig { tls, ..ClientConfig::new(self.endpoints.clone()) })
    }

    fn check_ranges(&self) -> Result<(), ConfigError> {
        let maximum = u32::MAX.into();
        check_range("snapshot_interval_blocks", self.snapshot_interval_blocks, 1.0, maximum)?;
        check_range("scrub_period_seconds", self.scrub_period_seconds, 1.0, maximum)
    }
}
