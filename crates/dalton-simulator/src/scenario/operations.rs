//! The `[operations]` table.

use serde::Deserialize;

use super::{FaultKind, Scenario, ScenarioError, check_range};

/// A simulated load of every operation, which is drawn from the committed state.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperationsConfig {
    pub tx_per_s: f64,
    /// The mean time between two configuration updates.
    pub update_interval_s: f64,
    /// Further machines, which start when an update adds them.
    #[serde(default)]
    pub spare_validator_count: u8,
    /// The share of the bids, amendments and withdrawals that are `replace_ladders` instead.
    #[serde(default)]
    pub ladder_percent: f64,
    /// The share of the operations that are `set_limits`.
    #[serde(default)]
    pub set_limits_percent: f64,
}

impl OperationsConfig {
    pub(super) fn validate(&self, scenario: &Scenario) -> Result<(), ScenarioError> {
        check_range("operations.tx_per_s", self.tx_per_s, 0.1, 10_000.0)?;
        check_range("operations.update_interval_s", self.update_interval_s, 0.1, 1e6)?;
        check_range("operations.ladder_percent", self.ladder_percent, 0.0, 100.0)?;
        check_range("operations.set_limits_percent", self.set_limits_percent, 0.0, 100.0)?;
        let vacant_count = dalton_types::MAX_VALIDATOR_COUNT - scenario.validators.count;
        let spare_count = self.spare_validator_count.into();
        check_range("operations.spare_validator_count", spare_count, 0.0, vacant_count as f64)?;
        let mut kinds = scenario.faults.iter().map(|fault| &fault.kind);
        if kinds.any(|kind| matches!(kind, FaultKind::Restake { .. })) {
            let message = "[operations] changes the stakes itself, and excludes a restake fault";
            return Err(ScenarioError::Invalid(message.to_owned()));
        }
        Ok(())
    }
}
