//! The configuration file of a validator.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use dalton_client::Endpoint;
use dalton_emulation::SourceClockEmulation;
use dalton_node_runtime::{
    ConfigError, ReadAccess, ReleaseStore, TlsConfig, check_range, create_file, read_path_key,
    read_toml,
};
use dalton_types::{ConfigurationChain, PublicKey, ValidatorIndex};
use dalton_validator::DisseminationConfig;
use serde::{Deserialize, Serialize};

use crate::membership::find_last_index;

pub const DEFAULT_PEER_PORT: u16 = 7100;
pub const DEFAULT_CLIENT_PORT: u16 = 7200;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub genesis_file: PathBuf,
    /// Required if and only if the genesis file names an account table.
    pub account_table_file: Option<PathBuf>,
    pub key_file: PathBuf,
    pub data_directory: PathBuf,
    #[serde(default = "get_default_peer_address")]
    pub peer_listen_address: SocketAddr,
    #[serde(default = "get_default_client_address")]
    pub client_listen_address: SocketAddr,
    /// Where metrics, liveness and readiness are served. Without it they are off.
    pub operator_listen_address: Option<SocketAddr>,
    /// Where the HTTP API and the web page are served. Without it they are off.
    pub http_listen_address: Option<SocketAddr>,
    /// One entry, by its genesis key, for every other validator without addresses on the ledger.
    /// An entry for this validator is ignored, so that all validators can share one list. An
    /// entry for a validator with addresses on the ledger is dialled besides those.
    #[serde(default)]
    pub peers: Vec<PeerConfig>,
    /// Client addresses at which to learn of validator-set changes that this validator missed.
    #[serde(default)]
    pub endpoints: Vec<Endpoint>,
    /// `false` accepts a batch that more than `f` stake has verified, which saves a fifth of the
    /// CPU time at 40,000 tx/s. That is not the default because the attestations add 20 to 40 ms of
    /// latency, and more than `f` Byzantine stake could forge a transaction. Use it where
    /// validators share too few cores. See `journal/signature-verification.md`.
    #[serde(default = "get_default_verify_all_signatures")]
    pub verify_all_signatures: bool,
    /// The validator indexes of each region. They only label the HTTP API and the web page.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub regions: BTreeMap<String, Vec<ValidatorIndex>>,
    /// See [`ReadAccess::resolve_setting`].
    pub read_access: Option<ReadAccess>,
    /// Makes both client ports require TLS.
    pub tls: Option<TlsConfig>,
    /// Authenticates archives by certificates of the authorities in this PEM file, not by their keys.
    pub archive_tls_ca_file: Option<PathBuf>,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub pruning: PruningConfig,
    #[serde(default)]
    pub dissemination: DisseminationConfig,
    /// Only for test networks.
    pub emulation: Option<EmulationConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    pub public_key: PublicKey,
    /// `host:port` of the peer's `peer_listen_address`.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub max_client_connections: u32,
    pub max_http_connections: u32,
    /// The new transactions that this validator accepts from one account, over both client ports.
    pub max_account_transactions_per_second: u32,
    /// Submissions that await a certificate, over all connections. Bids may reach twice this.
    pub max_pending_submissions: u32,
    /// The threads that verify the transactions of peers' batches. The default is the number of
    /// cores, up to 4, or up to 12 on x86 without AVX-512 IFMA.
    pub verification_thread_count: Option<u32>,
    /// Submissions are refused while the data directory's file system has less free space.
    pub min_free_disk_mib: u32,
    /// Made resident at the start, beyond the ledger. Unless it is 0, freed memory stays resident.
    pub reserved_memory_mib: u32,
    /// With four cores or more, the network, protocol and storage threads preempt all others.
    pub real_time_threads: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PruningConfig {
    /// A block is pruned only after archives with this many distinct stores have confirmed it.
    pub required_archive_count: u32,
    /// Blocks of this age or less are kept. The minimum covers the longest expiry, so that the
    /// validator itself answers for every transaction that is or was just pending.
    pub retained_history_seconds: u32,
}

fn get_default_verify_all_signatures() -> bool {
    true
}

impl Default for PruningConfig {
    fn default() -> Self {
        Self { required_archive_count: 2, retained_history_seconds: 600 }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_client_connections: 16_384,
            max_http_connections: 4096,
            max_account_transactions_per_second: 50_000,
            max_pending_submissions: 500_000,
            verification_thread_count: None,
            min_free_disk_mib: 1024,
            reserved_memory_mib: 768,
            real_time_threads: true,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EmulationConfig {
    /// Added to the duration of every fsync of the logs.
    pub extra_fsync_latency_ms: f64,
    pub source_clock: SourceClockEmulation,
    /// The conditions of the links from peers.
    pub network: Option<dalton_network::EmulationConfig>,
}

fn get_default_peer_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, DEFAULT_PEER_PORT).into()
}

fn get_default_client_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, DEFAULT_CLIENT_PORT).into()
}

impl NodeConfig {
    /// Returns a configuration with no peers, and defaults for all optional keys.
    pub fn new(
        genesis_file: impl Into<PathBuf>,
        key_file: impl Into<PathBuf>,
        data_directory: impl Into<PathBuf>,
    ) -> Self {
        Self {
            genesis_file: genesis_file.into(),
            account_table_file: None,
            key_file: key_file.into(),
            data_directory: data_directory.into(),
            peer_listen_address: get_default_peer_address(),
            client_listen_address: get_default_client_address(),
            operator_listen_address: None,
            http_listen_address: None,
            regions: BTreeMap::new(),
            read_access: None,
            tls: None,
            archive_tls_ca_file: None,
            peers: Vec::new(),
            endpoints: Vec::new(),
            dissemination: DisseminationConfig::default(),
            verify_all_signatures: get_default_verify_all_signatures(),
            limits: Limits::default(),
            pruning: PruningConfig::default(),
            emulation: None,
        }
    }

    /// Reads and validates the file at `path`, and resolves relative paths against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml(path)?;
        config.check_ranges()?;
        let directory = path.parent().unwrap_or(Path::new(""));
        let required = [&mut config.genesis_file, &mut config.key_file, &mut config.data_directory];
        let tls_files = config
            .tls
            .iter_mut()
            .flat_map(|tls| [&mut tls.certificate_file, &mut tls.private_key_file]);
        for relative_path in required
            .into_iter()
            .chain(&mut config.account_table_file)
            .chain(&mut config.archive_tls_ca_file)
            .chain(tls_files)
        {
            *relative_path = directory.join(&*relative_path);
        }
        Ok(config)
    }

    /// Ignores the other keys of the file, which may be those of a later release.
    pub fn locate_releases(config_file: &Path) -> Result<ReleaseStore, ConfigError> {
        Ok(ReleaseStore::in_data_directory(&match read_path_key(config_file, "data_directory")? {
            Some(data_directory) => data_directory,
            None => Self::load(config_file)?.data_directory,
        }))
    }

    /// Writes the configuration, with a comment on each key, to `path`, which must not exist.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.check_ranges()?;
        let text = crate::config_template::render_config(toml::Table::try_from(self)?);
        create_file(path, &text)
    }

    /// Fails if no configuration of `chain` has a key of `peers`, which may be mistyped.
    pub fn check_peer_keys(&self, chain: &ConfigurationChain) -> Result<(), ConfigError> {
        match self.peers.iter().find(|peer| find_last_index(chain, &peer.public_key).is_none()) {
            Some(peer) => Err(ConfigError::UnknownPeer(peer.public_key)),
            None => Ok(()),
        }
    }

    /// Returns one address per index of the latest configuration.
    pub fn list_peer_addresses(
        &self,
        chain: &ConfigurationChain,
        own_index: ValidatorIndex,
    ) -> Result<Vec<String>, ConfigError> {
        let (genesis, validators) =
            (&chain.get_contexts()[0].validators, &chain.get_latest().validators);
        let mut addresses = vec![Vec::new(); validators.get_count()];
        for (position, PeerConfig { public_key, address }) in self.peers.iter().enumerate() {
            if self.peers[..position].iter().any(|peer| peer.public_key == *public_key) {
                return Err(ConfigError::DuplicatePeer(*public_key));
            }
            if let Some(index) = find_last_index(chain, public_key) {
                addresses[index.to_usize()].push(address.clone());
            }
        }
        addresses[own_index.to_usize()] = vec![self.peer_listen_address.to_string()];
        let require_address = |(index, mut addresses): (ValidatorIndex, Vec<String>)| {
            let Some(entry) = validators.get_entry(index) else { return Ok(String::new()) };
            // Either can be outdated: without a quorum, nobody can correct the ledger's address.
            addresses.extend(entry.addresses.as_ref().map(|addresses| addresses.peer.clone()));
            addresses.dedup();
            addresses.reverse();
            let public_key = genesis.get_entry(index).unwrap_or(entry).public_key;
            let error = ConfigError::MissingPeer { index, public_key };
            (!addresses.is_empty()).then(|| addresses.join(" ")).ok_or(error)
        };
        validators.iter_indexes().zip(addresses).map(require_address).collect()
    }

    pub fn check_ranges(&self) -> Result<(), ConfigError> {
        let limits = &self.limits;
        check_range("max_client_connections", limits.max_client_connections, 1.0, 1e6)?;
        check_range("max_http_connections", limits.max_http_connections, 1.0, 1e6)?;
        let account_rate = limits.max_account_transactions_per_second;
        check_range("max_account_transactions_per_second", account_rate, 1.0, 1e8)?;
        check_range("max_pending_submissions", limits.max_pending_submissions, 1.0, 1e8)?;
        if let Some(thread_count) = limits.verification_thread_count {
            check_range("verification_thread_count", thread_count, 1.0, 256.0)?;
        }
        check_range(
            "required_archive_count",
            self.pruning.required_archive_count,
            1.0,
            dalton_types::MAX_ARCHIVE_COUNT as f64,
        )?;
        check_range(
            "retained_history_seconds",
            self.pruning.retained_history_seconds,
            150.0,
            u32::MAX.into(),
        )?;
        let Some(emulation) = &self.emulation else { return Ok(()) };
        check_range("extra_fsync_latency_ms", emulation.extra_fsync_latency_ms, 0.0, 60_000.0)?;
        check_source_clock(&emulation.source_clock)
    }
}

fn check_source_clock(clock: &SourceClockEmulation) -> Result<(), ConfigError> {
    /// About ten years.
    const MAX_OFFSET_MS: f64 = 3e11;
    const MAX_DRIFT_PPM: f64 = 100_000.0;
    check_range("offset_ms", clock.offset_ms, -MAX_OFFSET_MS, MAX_OFFSET_MS)?;
    check_range("drift_ppm", clock.drift_ppm, -MAX_DRIFT_PPM, MAX_DRIFT_PPM)?;
    if clock.drift_ppm != 0.0 || !clock.steps.is_empty() {
        // The default origin, 1970, would turn a small drift into an offset of hours.
        check_range("origin_unix_ms", clock.origin_unix_ms as f64, 1e12, 7e12)?;
    }
    if let Some(interval_ms) = clock.discipline_interval_ms {
        check_range("discipline_interval_ms", interval_ms as f64, 1.0, MAX_OFFSET_MS)?;
    }
    clock.steps.iter().try_for_each(|step| {
        check_range("steps.offset_ms", step.offset_ms, -MAX_OFFSET_MS, MAX_OFFSET_MS)
    })
}
