//! The `[network]` table.

use std::collections::BTreeMap;

use dalton_emulation::{MAX_LOSS_PERCENT, MTU_RANGE_BYTES, Topology};
use serde::{Deserialize, Deserializer, de};

use super::validation::{MAX_DELAY_MS, check_bandwidth};
use super::{ScenarioError, check_range};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    #[serde(deserialize_with = "deserialize_topology")]
    pub topology: Topology,
    /// Each packet is delayed by a further uniform amount of up to this.
    pub jitter_ms: f64,
    /// The limit of each directed link between two validators.
    pub bandwidth_mbit_per_s: Option<f64>,
    /// By region, the limit on all that its validators send to other regions.
    pub uplink_mbit_per_s: BTreeMap<String, f64>,
    /// This key and the next two apply between regions; see [`dalton_emulation::LinkConditions`].
    pub loss_percent: f64,
    pub loss_burst_ms: f64,
    pub reorder_percent: f64,
    /// `None` is 1,500 in a simulation, and the MTU of the loopback interface in a run.
    pub mtu_bytes: Option<u16>,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            topology: Topology::create_local(),
            jitter_ms: 0.0,
            bandwidth_mbit_per_s: None,
            uplink_mbit_per_s: BTreeMap::new(),
            loss_percent: 0.0,
            loss_burst_ms: 0.0,
            reorder_percent: 0.0,
            mtu_bytes: None,
        }
    }
}

impl NetworkConfig {
    pub(super) fn validate(&self) -> Result<(), ScenarioError> {
        check_range("network.jitter_ms", self.jitter_ms, 0.0, MAX_DELAY_MS)?;
        check_bandwidth("network.bandwidth_mbit_per_s", self.bandwidth_mbit_per_s)?;
        for &bandwidth in self.uplink_mbit_per_s.values() {
            check_bandwidth("network.uplink_mbit_per_s", Some(bandwidth))?;
        }
        check_range("network.loss_percent", self.loss_percent, 0.0, MAX_LOSS_PERCENT)?;
        check_range("network.loss_burst_ms", self.loss_burst_ms, 0.0, MAX_DELAY_MS)?;
        check_range("network.reorder_percent", self.reorder_percent, 0.0, MAX_LOSS_PERCENT)?;
        let (min_bytes, max_bytes) = MTU_RANGE_BYTES.into_inner();
        let mtu_bytes = self.mtu_bytes.unwrap_or(max_bytes);
        check_range("network.mtu_bytes", mtu_bytes.into(), min_bytes.into(), max_bytes.into())
    }
}

fn deserialize_topology<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Topology, D::Error> {
    let value = toml::Value::deserialize(deserializer)?;
    match value.as_str() {
        Some("local") => Ok(Topology::create_local()),
        Some("reference") => Ok(Topology::create_reference()),
        Some(name) => Err(de::Error::custom(format!(
            "topology is {name:?}; it must be \"local\", \"reference\" or a table of regions and \
             round_trip_ms"
        ))),
        None => value.try_into().map_err(de::Error::custom),
    }
}
