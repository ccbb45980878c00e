//! The directory of a run: a testnet's layout, plus the scenario and the records.
//!
//! ```text
//! run.json  faults.bin  uplinks.bin  REGION.load
//! validator-N/  START.observations  START.usage  applied-fault-count
//! ```

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use dalton_client::{ClientConfig, Endpoint, files};
use dalton_node::{NodeConfig, ReadAccess, SourceClockEmulation};
use dalton_node_archive::ArchiveConfig;
use dalton_simulator::byzantine::find_chain_name;
use dalton_simulator::plan::Plan;
use dalton_simulator::scenario::{FaultKind, Scenario, ScenarioError};
use dalton_testnet::{Layout, TestnetSpec};
use dalton_types::{GenesisAccount, ValidatorIndex};
use serde::{Deserialize, Serialize};

const RUN_FILE: &str = "run.json";
/// Covers every file that this crate adds to the layout.
const DIRECTORY_VERSION: u8 = 3;

/// A scenario's text and its seed, from which every process of a run derives the same plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScenarioSource {
    path: PathBuf,
    text: String,
    seed: Option<u64>,
}

impl ScenarioSource {
    /// `seed` replaces the seed in the file.
    pub fn read(path: &Path, seed: Option<u64>) -> Result<Self> {
        let text = fs::read_to_string(path)
            .with_context(|| format!("cannot read scenario {}", path.display()))?;
        Ok(Self { path: path.to_owned(), text, seed })
    }

    pub fn parse_scenario(&self) -> Result<Scenario> {
        let scenario = Scenario::parse(&self.text).with_context(|| self.describe_failure())?;
        Ok(Scenario { seed: self.seed.unwrap_or(scenario.seed), ..scenario })
    }

    pub fn create_plan(&self) -> Result<Arc<Plan>> {
        Ok(Arc::new(Plan::new(self.parse_scenario()?).with_context(|| self.describe_failure())?))
    }

    /// `parse_text` selects a variant of the scenario, as [`Scenario::parse_resized`] does.
    pub fn create_variant_plan(
        &self,
        parse_text: impl FnOnce(&str) -> Result<Scenario, ScenarioError>,
    ) -> Result<Arc<Plan>> {
        let plan = parse_text(&self.text).and_then(|scenario| {
            Plan::new(Scenario { seed: self.seed.unwrap_or(scenario.seed), ..scenario })
        });
        Ok(Arc::new(plan.with_context(|| self.describe_failure())?))
    }

    fn describe_failure(&self) -> String {
        format!("scenario {} is invalid", self.path.display())
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RunFile {
    version: u8,
    pub(super) source: ScenarioSource,
}

impl RunFile {
    pub(super) fn new(source: &ScenarioSource) -> Self {
        Self { version: DIRECTORY_VERSION, source: source.clone() }
    }

    pub(super) fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(RUN_FILE);
        let describe = || format!("cannot read {}, which `prepare` writes", path.display());
        let bytes = fs::read(&path).with_context(describe)?;
        let file: Self = serde_json::from_slice(&bytes).with_context(describe)?;
        let version = file.version;
        ensure!(version == DIRECTORY_VERSION, "{} has unknown version {version}", path.display());
        Ok(file)
    }

    /// Lays out the validators of `plan` in `directory`, and saves this file there.
    pub(super) fn create_layout(
        &self,
        directory: &Path,
        plan: &Plan,
        accounts: Vec<GenesisAccount>,
        mut adjust_config: impl FnMut(ValidatorIndex, &mut NodeConfig),
        mut adjust_archive: impl FnMut(usize, &mut ArchiveConfig, &mut String),
    ) -> Result<Layout> {
        let scenario = &plan.scenario;
        let mut spec = TestnetSpec::new(plan.validators.len(), scenario.network.topology.clone());
        (spec.parameters, spec.table_accounts) = (plan.get_parameters(), accounts);
        for (entry, validator) in spec.validators.iter_mut().zip(&plan.validators) {
            (entry.stake, entry.region) = (validator.stake, validator.region);
            let clock = validator.clock;
            entry.source_clock = SourceClockEmulation {
                origin_unix_ms: spec.genesis_time_ms.0,
                offset_ms: clock.offset_ms,
                drift_ppm: clock.drift_ppm,
                discipline_interval_ms: clock.discipline_interval_s.map(|s| (s * 1e3) as u64),
                steps: Vec::new(),
            };
        }
        ensure!(!plan.has_liars_by_leader_order(), "only `simulate` has first_leaders");
        ensure!(scenario.operations.is_none(), "only `simulate` has [operations]");
        let has_packet_limit = scenario.validators.packets_per_s.is_some()
            || scenario.faults.iter().any(|it| matches!(it.kind, FaultKind::PacketLimit { .. }));
        ensure!(!has_packet_limit, "only `simulate` has packets_per_s");
        spec.chain_name = find_chain_name(plan, spec.create_genesis());
        let load = &scenario.load;
        ensure!(
            !load.private_reads || load.idle_connection_count + load.stalled_connection_count == 0,
            "idle and stalled connections use no TLS, so they require load.private_reads = false"
        );
        let read_access =
            Some(if load.private_reads { ReadAccess::Private } else { ReadAccess::Public });
        let layout = Layout::create(directory, &spec, |index, config| {
            config.read_access = read_access;
            config.dissemination = scenario.dissemination;
            config.verify_all_signatures = scenario.validators.verify_all_signatures;
            config.limits.reserved_memory_mib = scenario.validators.reserved_memory_mib;
            config.pruning.retained_history_seconds = scenario
                .archives
                .retained_history_seconds
                .unwrap_or(config.pruning.retained_history_seconds);
            let emulation = config.emulation.get_or_insert_default();
            emulation.extra_fsync_latency_ms = scenario.validators.fsync_latency_ms;
            // `dalton-bench node` sets the conditions of every link that is emulated.
            emulation.network = Some(Default::default());
            adjust_config(index, config);
        })?;
        for archive in 0..scenario.archives.count.into() {
            layout.add_archive(|config, address| {
                config.window_ms = scenario.archives.window_ms.unwrap_or(config.window_ms);
                adjust_archive(archive, config, address);
            })?;
        }
        fs::write(directory.join(RUN_FILE), serde_json::to_vec(self)?)?;
        Ok(layout)
    }
}

/// Returns the configuration of a client that reads everything, with the first validator's key.
pub(super) fn create_reader_config(
    layout: &Layout,
    endpoints: &[Endpoint],
) -> Result<ClientConfig> {
    let key_file = NodeConfig::load(&layout.get_config_file(ValidatorIndex(0)))?.key_file;
    let key = Arc::new(files::load_private_key(&key_file)?);
    Ok(ClientConfig { reader: Some(key), ..ClientConfig::new(endpoints.to_vec()) })
}

/// Returns the files in `directory` whose names end in `.extension`.
pub(super) fn list_files(directory: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    let entries =
        fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|found| found == extension));
    paths.sort();
    Ok(paths)
}
