//! The directory of a testnet.
//!
//! ```text
//! testnet.json  genesis.json  accounts.bin  endpoints.json  http-endpoints.json
//! validator-N/  config.toml  key.json  data/  node.log  node.pid
//! ```

use std::fs;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use dalton_client::files::{self, Endpoint};
use dalton_network::LinkConditions;
use dalton_node::{EmulationConfig, NodeConfig, PeerConfig};
use dalton_types::{ChainContext, Genesis, GenesisValidator, ValidatorIndex};
use serde::{Deserialize, Serialize};

use crate::error::describe_io;
use crate::ports::{PortBlock, PortLock};
use crate::process::{CONFIG_FILE, LOG_FILE, PID_FILE, read_detached_pid};
use crate::{TestnetError, TestnetSpec, ValidatorSpec};

const MANIFEST_VERSION: u8 = 1;
const MANIFEST_FILE: &str = "testnet.json";
pub(crate) const GENESIS_FILE: &str = "genesis.json";
const ACCOUNT_TABLE_FILE: &str = "accounts.bin";
pub(crate) const KEY_FILE: &str = "key.json";
const DATA_DIRECTORY: &str = "data";

/// Written after the validators' files, so that a directory with a manifest is complete.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    version: u8,
    port_block: PortBlock,
    /// The name of each validator's region.
    regions: Vec<String>,
}

#[derive(Debug)]
pub struct Layout {
    directory: PathBuf,
    manifest: Manifest,
    genesis: Genesis,
    context: Arc<ChainContext>,
    port_lock: Option<PortLock>,
}

impl Layout {
    /// Lays out a testnet in `directory`, which must be absent or empty, and is left empty on an
    /// error. `adjust_config` can change each validator's configuration before it is saved.
    pub fn create(
        directory: &Path,
        spec: &TestnetSpec,
        adjust_config: impl FnMut(ValidatorIndex, &mut NodeConfig),
    ) -> Result<Self, TestnetError> {
        let genesis = spec.create_genesis();
        let context = Arc::new(genesis.create_context()?);
        let regions = list_region_names(spec)?;
        let (port_block, port_lock) = PortBlock::reserve_any()?;
        let manifest = Manifest { version: MANIFEST_VERSION, port_block, regions };

        fs::create_dir_all(directory).map_err(describe_io("create", directory))?;
        let directory = fs::canonicalize(directory).map_err(describe_io("open", directory))?;
        if fs::read_dir(&directory).map_err(describe_io("read", &directory))?.next().is_some() {
            return Err(TestnetError::DirectoryNotEmpty(directory));
        }
        let layout = Self { directory, manifest, genesis, context, port_lock: Some(port_lock) };
        // This fails for all but one of several concurrent callers, so the cleanup is exclusive.
        files::save_genesis(&layout.get_genesis_file(), &layout.genesis)?;
        layout.write_files(spec, adjust_config).inspect_err(|_| {
            for entry in fs::read_dir(&layout.directory).into_iter().flatten().flatten() {
                let _ = fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()));
            }
        })?;
        Ok(layout)
    }

    pub fn exists(directory: &Path) -> bool {
        directory.join(MANIFEST_FILE).exists()
    }

    pub fn open(directory: &Path) -> Result<Self, TestnetError> {
        if !Self::exists(directory) {
            return Err(TestnetError::NotTestnet(directory.to_owned()));
        }
        let directory = fs::canonicalize(directory).map_err(describe_io("open", directory))?;
        let (genesis, context) = files::load_genesis(&directory.join(GENESIS_FILE))?;
        let path = directory.join(MANIFEST_FILE);
        let manifest =
            read_manifest(&path, genesis.validators.len()).map_err(describe_io("read", &path))?;
        Ok(Self { directory, manifest, genesis, context: Arc::new(context), port_lock: None })
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn get_context(&self) -> &Arc<ChainContext> {
        &self.context
    }

    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        self.context.validators.iter_indexes()
    }

    pub fn get_region_name(&self, validator: ValidatorIndex) -> &str {
        &self.manifest.regions[validator.to_usize()]
    }

    /// Returns the client addresses, in validator order.
    pub fn get_endpoints(&self) -> Vec<Endpoint> {
        let create_endpoint = |validator| Endpoint {
            validator,
            address: self.manifest.port_block.get_client_address(validator).to_string(),
        };
        self.iter_validators().map(create_endpoint).collect()
    }

    /// Returns the address of the validator's HTTP API and web page, unless its configuration
    /// has none or cannot be read.
    pub fn find_http_url(&self, validator: ValidatorIndex) -> Option<String> {
        let config = NodeConfig::load(&self.get_config_file(validator)).ok()?;
        let scheme = if config.tls.is_some() { "https" } else { "http" };
        Some(format!("{scheme}://{}", config.http_listen_address?))
    }

    pub fn get_genesis_file(&self) -> PathBuf {
        self.directory.join(GENESIS_FILE)
    }

    pub fn get_endpoints_file(&self) -> PathBuf {
        self.directory.join("endpoints.json")
    }

    pub fn get_validator_directory(&self, validator: ValidatorIndex) -> PathBuf {
        self.directory.join(format!("validator-{validator}"))
    }

    pub fn get_config_file(&self, validator: ValidatorIndex) -> PathBuf {
        self.get_validator_directory(validator).join(CONFIG_FILE)
    }

    pub fn get_data_directory(&self, validator: ValidatorIndex) -> PathBuf {
        self.get_validator_directory(validator).join(DATA_DIRECTORY)
    }

    pub fn get_log_file(&self, validator: ValidatorIndex) -> PathBuf {
        self.get_validator_directory(validator).join(LOG_FILE)
    }

    pub(crate) fn get_pid_file(&self, validator: ValidatorIndex) -> PathBuf {
        self.get_validator_directory(validator).join(PID_FILE)
    }

    /// Returns the process id of a detached validator that is running.
    pub fn find_detached_pid(
        &self,
        validator: ValidatorIndex,
    ) -> Result<Option<u32>, TestnetError> {
        let path = self.get_pid_file(validator);
        read_detached_pid(&path).map_err(describe_io("read", &path))
    }

    pub(crate) fn get_port_block(&self) -> PortBlock {
        self.manifest.port_block
    }

    /// Returns the peer and client addresses that are reserved for `validator`, which need not be
    /// in the genesis.
    pub fn get_reserved_addresses(&self, validator: ValidatorIndex) -> (SocketAddr, SocketAddr) {
        let block = self.manifest.port_block;
        (block.get_peer_address(validator), block.get_client_address(validator))
    }

    fn has_detached_node(&self) -> Result<bool, TestnetError> {
        let validator_pids = self.iter_validators().map(|index| self.find_detached_pid(index));
        let archive_pids = (0..self.get_archive_count()).map(|index| self.find_archive_pid(index));
        Ok(validator_pids.chain(archive_pids).find_map(Result::transpose).transpose()?.is_some())
    }

    /// Reserves the ports until `self` is dropped, even if all nodes stop. If they were taken while
    /// the testnet was stopped, moves it to other ports.
    pub(crate) fn reserve_ports(&mut self) -> Result<(), TestnetError> {
        if self.port_lock.is_some() {
            return Ok(());
        }
        let recorded_block = self.manifest.port_block;
        if self.has_detached_node()? {
            self.port_lock = recorded_block.wait_for_lock();
            return Ok(());
        }
        let (block, lock) = match recorded_block.reserve() {
            Some(lock) => (recorded_block, lock),
            None => PortBlock::reserve_any()?,
        };
        (self.manifest.port_block, self.port_lock) = (block, Some(lock));
        // The endpoints file is absent during a move, so that an interrupted one is repeated.
        let endpoints_file = self.get_endpoints_file();
        if endpoints_file.exists() {
            if block == recorded_block {
                return Ok(());
            }
            fs::remove_file(&endpoints_file).map_err(describe_io("remove", &endpoints_file))?;
        }
        for validator in self.iter_validators() {
            let path = self.get_config_file(validator);
            self.update_addresses(validator, &path).map_err(describe_io("update", &path))?;
        }
        self.move_archives()?;
        self.write_port_files()
    }

    fn update_addresses(&self, validator: ValidatorIndex, path: &Path) -> io::Result<()> {
        let mut config: NodeConfig =
            toml::from_str(&fs::read_to_string(path)?).map_err(io::Error::other)?;
        self.assign_addresses(validator, &mut config);
        replace_file(path, toml::to_string(&config).map_err(io::Error::other)?.as_bytes())
    }

    fn assign_addresses(&self, validator: ValidatorIndex, config: &mut NodeConfig) {
        let block = self.manifest.port_block;
        config.peer_listen_address = block.get_peer_address(validator);
        config.client_listen_address = block.get_client_address(validator);
        config.http_listen_address = Some(block.get_http_address(validator));
        config.operator_listen_address = Some(block.get_operator_address(validator));
        let describe_peer = |(peer, entry): (_, &GenesisValidator)| PeerConfig {
            public_key: entry.public_key,
            address: block.get_peer_address(peer).to_string(),
        };
        config.endpoints = self.get_endpoints();
        config.peers =
            self.iter_validators().zip(&self.genesis.validators).map(describe_peer).collect();
    }

    fn write_files(
        &self,
        spec: &TestnetSpec,

        mut adjust_config: impl FnMut(ValidatorIndex, &mut NodeConfig),
    ) -> Result<(), TestnetError> {
        let account_table = spec.encode_account_table();
        if let Some(bytes) = &account_table {
            let path = self.directory.join(ACCOUNT_TABLE_FILE);
            replace_file(&path, bytes).map_err(describe_io("write", &path))?;
        }
        let parent = Path::new("..");
        for (validator, entry) in self.iter_validators().zip(&spec.validators) {
            let directory = self.get_validator_directory(validator);
            fs::create_dir(&directory).map_err(describe_io("create", &directory))?;
            files::save_private_key(&directory.join(KEY_FILE), &entry.private_key)?;
            let mut config = NodeConfig::new(parent.join(GENESIS_FILE), KEY_FILE, DATA_DIRECTORY);
            config.account_table_file =
                account_table.is_some().then(|| parent.join(ACCOUNT_TABLE_FILE));
            config.emulation = Some(create_emulation(spec, validator));
            for (index, name) in self.iter_validators().zip(&self.manifest.regions) {
                config.regions.entry(name.clone()).or_default().push(index);
            }
            // Up to 128 validators share one host.
            config.limits.reserved_memory_mib = 0;
            config.limits.real_time_threads = false;
            self.assign_addresses(validator, &mut config);
            adjust_config(validator, &mut config);
            let config_file = self.get_config_file(validator);
            config.save(&config_file)?;
            dalton_node::init_node(&NodeConfig::load(&config_file)?)?;
        }
        self.write_port_files()
    }

    fn write_port_files(&self) -> Result<(), TestnetError> {
        let path = self.directory.join(MANIFEST_FILE);
        let bytes = serde_json::to_vec(&self.manifest).map_err(describe_io("write", &path))?;
        replace_file(&path, &bytes).map_err(describe_io("write", &path))?;
        self.write_http_endpoints()?;
        Ok(files::save_endpoints(&self.get_endpoints_file(), &self.get_endpoints())?)
    }

    /// Writes the endpoints file of HTTP clients, whose addresses are URLs.
    pub(crate) fn write_http_endpoints(&self) -> Result<(), TestnetError> {
        let validators =
            self.iter_validators().map(|index| (Some(index), self.find_http_url(index)));
        let archives =
            (0..self.get_archive_count()).map(|index| (None, self.find_archive_http_url(index)));
        let create_endpoint = |(validator, address): (_, Option<String>)| {
            Some(serde_json::json!({ "validator": validator, "address": address? }))
        };
        let endpoints: Vec<_> = validators.chain(archives).filter_map(create_endpoint).collect();
        let text = format!("{:#}\n", serde_json::json!({ "version": 1, "endpoints": endpoints }));
        let path = self.directory.join("http-endpoints.json");
        replace_file(&path, text.as_bytes()).map_err(describe_io("write", &path))
    }
}

/// Links without delay are not emulated, and use the production path.
fn create_emulation(spec: &TestnetSpec, validator: ValidatorIndex) -> EmulationConfig {
    let own = &spec.validators[validator.to_usize()];
    let describe_link = |(index, peer): (u16, &ValidatorSpec)| LinkConditions {
        peer: ValidatorIndex(index),
        delay_ms: spec.topology.get_one_way_delay_ms(peer.region, own.region),
        ..Default::default()
    };
    let links = (0..).zip(&spec.validators).map(describe_link);
    let links: Vec<_> = links.filter(|link| link.peer != validator).collect();
    let has_delay = links.iter().any(|link| link.delay_ms > 0.0);
    EmulationConfig {
        source_clock: own.source_clock.clone(),
        network: has_delay.then_some(dalton_network::EmulationConfig { links }),
        ..Default::default()
    }
}

fn list_region_names(spec: &TestnetSpec) -> Result<Vec<String>, TestnetError> {
    let names = spec.topology.get_regions();
    let find_name = |&ValidatorSpec { region, .. }: &ValidatorSpec| {
        let error = TestnetError::UnknownRegion { region, region_count: names.len() };
        names.get(region).cloned().ok_or(error)
    };
    spec.validators.iter().map(find_name).collect()
}

fn read_manifest(path: &Path, validator_count: usize) -> io::Result<Manifest> {
    let manifest: Manifest = serde_json::from_slice(&fs::read(path)?)?;
    if (manifest.version, manifest.regions.len()) != (MANIFEST_VERSION, validator_count) {
        let message = format!("expected version {MANIFEST_VERSION} and {validator_count} regions");
        return Err(io::Error::other(message));
    }
    Ok(manifest)
}

pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.with_file_name(""))?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}
