//! The TOML scenario format, which docs/scenarios.md describes.
//!
//! Times ending in `_s` are relative to the start of the measured period, so the warm-up has
//! negative times.

mod chaos;
pub(crate) mod defaults;
mod fault;
mod load;
mod network;
mod operations;
mod resizing;
mod sealed_auctions;
mod selector;
mod validation;

use std::collections::{BTreeMap, BTreeSet};

pub use chaos::ChaosConfig;
pub use fault::{Direction, FaultConfig, FaultKind};
pub use load::{AuctionConfig, LoadConfig, MixEntry, OperationKind, RateSegment};
pub use network::NetworkConfig;
pub use operations::OperationsConfig;
pub use sealed_auctions::SealedAuctionConfig;
pub use selector::Selector;
use serde::Deserialize;
use toml::{Table, Value};
pub(crate) use validation::check_range;

use crate::byzantine::Behaviour;

const SHORT_BLOCK_INTERVAL_MS: u64 = 50;

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error(transparent)]
    Parse(#[from] Box<toml::de::Error>),
    #[error("{key} is {value}; it must be from {minimum} to {maximum}")]
    OutOfRange { key: &'static str, value: f64, minimum: f64, maximum: f64 },
    #[error("{0}")]
    Invalid(String),
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub seed: u64,
    /// The load runs during the warm-up and the checks apply, but the figures exclude it.
    pub warm_up_s: f64,
    pub duration_s: f64,
    pub block_interval_ms: u64,
    pub snapshot_interval_blocks: Option<u64>,
    pub batch_quota_bytes: Option<u32>,
    pub capacity: Option<dalton_types::Capacity>,
    pub validators: ValidatorsConfig,
    /// The node configuration section of that name.
    pub dissemination: dalton_validator::DisseminationConfig,
    pub archives: ArchivesConfig,
    /// When a real run submits the update that schedules the next release.
    pub upgrade_s: Option<u32>,
    pub network: NetworkConfig,
    pub clocks: Vec<ClockConfig>,
    pub load: LoadConfig,
    pub auctions: Vec<AuctionConfig>,
    /// Simulated validators generate sealing keys only if there is one.
    pub sealed_auctions: Vec<SealedAuctionConfig>,
    /// Only the simulator has this load.
    pub operations: Option<OperationsConfig>,
    pub faults: Vec<FaultConfig>,
    pub byzantine: Vec<ByzantineConfig>,
    pub chaos: Option<ChaosConfig>,
    /// Bounds on report fields, by field name.
    pub expect: BTreeMap<String, Bounds>,
    /// The guarantees and `expect` fields that a known issue breaks. Only the tests read this.
    pub expected_failures: BTreeSet<String>,
    /// Those that it breaks only in some seeds. They may pass.
    pub intermittent_failures: BTreeSet<String>,
    /// The bounds that hold despite those failures, so that the issue cannot grow unnoticed.
    pub failure_bounds: BTreeMap<String, Bounds>,
    /// The keys that [`Self::parse_resized`] replaces.
    pub resized: Table,
    /// The keys that [`Self::parse_with_short_blocks`] replaces.
    pub short_blocks: Table,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            warm_up_s: 2.0,
            duration_s: 10.0,
            block_interval_ms: 150,
            snapshot_interval_blocks: None,
            batch_quota_bytes: None,
            capacity: None,
            validators: ValidatorsConfig::default(),
            dissemination: Default::default(),
            archives: ArchivesConfig::default(),
            upgrade_s: None,
            network: NetworkConfig::default(),
            clocks: Vec::new(),
            load: LoadConfig::default(),
            auctions: Vec::new(),
            sealed_auctions: Vec::new(),
            operations: None,
            faults: Vec::new(),
            byzantine: Vec::new(),
            chaos: None,
            expect: BTreeMap::new(),
            expected_failures: BTreeSet::new(),
            intermittent_failures: BTreeSet::new(),
            failure_bounds: BTreeMap::new(),
            resized: Table::new(),
            short_blocks: Table::new(),
        }
    }
}

impl Scenario {
    /// Parses the syntax only. [`crate::plan::Plan::new`] validates the values.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        Ok(toml::from_str(text).map_err(Box::new)?)
    }

    /// Parses `text` with blocks of 50 ms and the keys of its `[short_blocks]` table.
    pub fn parse_with_short_blocks(text: &str) -> Result<Self, ScenarioError> {
        let mut scenario = Self::parse_with_overrides(text, Self::parse(text)?.short_blocks)?;
        let factor = SHORT_BLOCK_INTERVAL_MS as f64 / scenario.block_interval_ms as f64;
        if let Some(Bounds { min, max }) = scenario.expect.get_mut("block_interval_mean_ms") {
            min.iter_mut().chain(max).for_each(|bound| *bound *= factor);
        }
        Ok(Self { block_interval_ms: SHORT_BLOCK_INTERVAL_MS, ..scenario })
    }

    fn parse_with_overrides(text: &str, overrides: Table) -> Result<Self, ScenarioError> {
        let mut table: Table = toml::from_str(text).map_err(Box::new)?;
        merge_tables(&mut table, overrides);
        Ok(table.try_into().map_err(Box::new)?)
    }
}

fn merge_tables(table: &mut Table, overrides: Table) {
    for (key, value) in overrides {
        match (table.get_mut(&key), value) {
            (Some(Value::Table(inner)), Value::Table(value)) => merge_tables(inner, value),
            (_, value) => drop(table.insert(key, value)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ValidatorsConfig {
    pub count: usize,
    /// Repeated until every validator has a stake.
    pub stakes: Vec<u64>,
    /// Repeated until every validator has a region. Empty selects all regions, in their order.
    pub regions: Vec<String>,
    /// Added to each fsync of the write-ahead log.
    pub fsync_latency_ms: f64,
    /// In the simulator, executing a block takes a uniformly distributed time of up to this.
    pub max_execution_ms: f64,
    /// In the simulator, the factor on the cost of each thread's work. 0 disables the CPU model.
    pub cpu_slowdown: f64,
    /// The cores that one validator's threads share in that model.
    pub cores_per_validator: u32,
    /// The limit of each direction, which all of a validator's peer links share.
    pub bandwidth_mbit_per_s: Option<f64>,
    /// In the simulator, a sent packet that would wait longer for `bandwidth_mbit_per_s` is dropped.
    pub egress_queue_ms: f64,
    /// In the simulator, a policer drops the packets that a validator sends beyond this rate.
    pub packets_per_s: Option<u32>,
    /// Confines the validators of a machine to this many of its CPUs, which they share.
    pub cpu_count: Option<usize>,
    /// This many views from the first have a Byzantine leader.
    pub byzantine_leader_count: u8,
    /// One of these leads the first view after those of `byzantine_leader_count`.
    pub first_leader: Selector,
    /// The chain parameter of that name.
    pub recovery_leaders: Vec<dalton_types::ValidatorIndex>,
    /// The node configuration key of that name.
    pub verify_all_signatures: bool,
    /// The node configuration key of that name, for `run`.
    pub reserved_memory_mib: u32,
    /// By validator of a resized scenario, the one of the file that it copies. Otherwise empty.
    #[serde(skip)]
    pub groups: Vec<dalton_types::ValidatorIndex>,
}

impl Default for ValidatorsConfig {
    fn default() -> Self {
        Self {
            count: 4,
            stakes: vec![1],
            regions: Vec::new(),
            fsync_latency_ms: 0.0,
            max_execution_ms: 0.0,
            cpu_slowdown: 0.0,
            cores_per_validator: 8,
            bandwidth_mbit_per_s: None,
            egress_queue_ms: defaults::EGRESS_QUEUE_MS,
            packets_per_s: None,
            cpu_count: None,
            byzantine_leader_count: 0,
            first_leader: Selector::All,
            verify_all_signatures: true,
            reserved_memory_mib: 0,
            groups: Vec::new(),
            recovery_leaders: Vec::new(),
        }
    }
}

/// Only real runs have archives. Each has a store of its own.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchivesConfig {
    pub count: u8,
    /// When `run` starts them. `None` is before the warm-up.
    pub start_s: Option<u32>,
    /// The configuration keys of these names. `None` selects their defaults.
    pub window_ms: Option<u64>,
    pub retained_history_seconds: Option<u32>,
}

/// The source clocks of some validators. A later table overrides the keys that it sets.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClockConfig {
    pub validators: Selector,
    pub offset_ms: Option<Spread>,
    pub drift_ppm: Option<Spread>,
    pub discipline_interval_s: Option<f64>,
}

/// One value for all selected validators, or a range over which they are evenly spaced.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(untagged, expecting = "expected a number or a range such as [-20, 20]")]
pub enum Spread {
    Constant(f64),
    Range([f64; 2]),
}

impl Spread {
    /// Returns value number `index` of `count`. The first and last are the ends of the range.
    pub fn get_value(self, index: usize, count: usize) -> f64 {
        match self {
            Self::Constant(value) => value,
            Self::Range([low, high]) => {
                low + (high - low) * index as f64 / count.saturating_sub(1).max(1) as f64
            }
        }
    }
}

/// [`Behaviour`] rejects the unknown keys.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct ByzantineConfig {
    pub validators: Selector,
    /// Outside this period the behaviour is off, but the validators still count as Byzantine.
    pub start_s: Option<f64>,
    pub end_s: Option<f64>,
    #[serde(flatten)]
    pub behaviour: Behaviour,
}

impl ByzantineConfig {
    pub fn has_period(&self) -> bool {
        self.start_s.is_some() || self.end_s.is_some()
    }

    /// `time_s` is `None` until the runner has scheduled the measured period.
    pub fn is_active_at(&self, time_s: Option<f64>) -> bool {
        time_s >= self.start_s && self.end_s.is_none_or(|end_s| time_s < Some(end_s))
    }
}

/// Inclusive bounds.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    pub min: Option<f64>,
    pub max: Option<f64>,
}
