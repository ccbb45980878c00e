//! The limits of a scenario's values.

use dalton_emulation::MAX_LOSS_PERCENT;
use dalton_types::{
    MAX_BID_PAYLOAD_BYTES, MAX_EXPIRY_MS, MAX_MEMO_BYTES, MAX_VALIDATOR_COUNT, MAX_VALIDATOR_STAKE,
    MIN_CUTOFF_NOTICE_MS,
};

use super::{FaultKind, OperationKind, Scenario, ScenarioError, Spread};
use crate::byzantine::Behaviour;
use crate::report::Report;
use crate::workload::get_min_size_bytes;

const MAX_DURATION_S: f64 = 30.0 * 86_400.0;
pub(super) const MAX_DELAY_MS: f64 = 5000.0;
const MAX_CLOCK_ERROR_MS: f64 = 365.0 * 86_400_000.0;
const MAX_TX_PER_S: f64 = 1e7;
const MAX_OCCURRENCE_COUNT: usize = 100_000;

type Outcome = Result<(), ScenarioError>;

/// Also rejects NaN.
pub(crate) fn check_range(key: &'static str, value: f64, minimum: f64, maximum: f64) -> Outcome {
    let is_in_range = (minimum..=maximum).contains(&value);
    is_in_range.then_some(()).ok_or(ScenarioError::OutOfRange { key, value, minimum, maximum })
}

pub(super) fn check_bandwidth(key: &'static str, mbit_per_s: Option<f64>) -> Outcome {
    mbit_per_s.map_or(Ok(()), |value| check_range(key, value, 1.0, 1e6))
}

fn check_packet_rate(key: &'static str, packets_per_s: Option<u32>) -> Outcome {
    packets_per_s.map_or(Ok(()), |value| check_range(key, value.into(), 1.0, 1e8))
}

fn check_condition(condition: bool, message: &str) -> Outcome {
    condition.then_some(()).ok_or_else(|| ScenarioError::Invalid(message.to_owned()))
}

fn check_spread(key: &'static str, spread: Option<Spread>, limit: f64) -> Outcome {
    let mut ends = spread.into_iter().flat_map(|spread| [0, 1].map(|end| spread.get_value(end, 2)));
    ends.try_for_each(|value| check_range(key, value, -limit, limit))
}

impl Scenario {
    /// Checks everything that does not depend on the resolution of selectors.
    pub(crate) fn validate(&self) -> Outcome {
        check_range("warm_up_s", self.warm_up_s, 0.0, MAX_DURATION_S)?;
        check_range("duration_s", self.duration_s, 0.1, MAX_DURATION_S)?;
        check_range("block_interval_ms", self.block_interval_ms as f64, 50.0, 2000.0)?;
        self.validate_cluster()?;
        self.validate_load()?;
        self.validate_auctions()?;
        self.sealed_auctions.iter().try_for_each(|config| config.validate(self))?;
        self.operations.iter().try_for_each(|config| config.validate(self))?;
        self.validate_faults()?;
        self.validate_behaviours()?;
        Report::check_field_names(self.expect.keys()).map_err(ScenarioError::Invalid)
    }

    /// Returns the times of an event that first occurs at `first_s`.
    pub(crate) fn iter_occurrences(
        &self,
        first_s: f64,
        every_s: Option<f64>,
        count: Option<usize>,
    ) -> impl Iterator<Item = f64> {
        let count = every_s.map_or(1, |_| count.unwrap_or(MAX_OCCURRENCE_COUNT));
        let times = (0..count).map(move |index| first_s + index as f64 * every_s.unwrap_or(0.0));
        times.take_while(move |&time_s| time_s == first_s || time_s < self.duration_s)
    }

    pub(super) fn check_repetition(&self, every_s: Option<f64>, count: Option<usize>) -> Outcome {
        check_condition(every_s.is_some() || count.is_none(), "count requires every_s")?;
        check_range("count", count.unwrap_or(1) as f64, 1.0, MAX_OCCURRENCE_COUNT as f64)?;
        let min_interval_s = (self.warm_up_s + self.duration_s) / MAX_OCCURRENCE_COUNT as f64;
        let min_interval_s = if count.is_some() { 0.001 } else { min_interval_s };
        check_range("every_s", every_s.unwrap_or(MAX_DURATION_S), min_interval_s, MAX_DURATION_S)
    }

    fn validate_cluster(&self) -> Outcome {
        let validators = &self.validators;
        check_range("validators.count", validators.count as f64, 1.0, MAX_VALIDATOR_COUNT as f64)?;
        check_condition(!validators.stakes.is_empty(), "validators.stakes must not be empty")?;
        for &stake in &validators.stakes {
            check_range("validators.stakes", stake as f64, 1.0, MAX_VALIDATOR_STAKE.0 as f64)?;
        }
        check_range("validators.fsync_latency_ms", validators.fsync_latency_ms, 0.0, MAX_DELAY_MS)?;
        check_range("validators.max_execution_ms", validators.max_execution_ms, 0.0, MAX_DELAY_MS)?;
        check_range("validators.cpu_slowdown", validators.cpu_slowdown, 0.0, 1000.0)?;
        let core_count = validators.cores_per_validator.into();
        check_range("validators.cores_per_validator", core_count, 1.0, 1024.0)?;
        check_condition(
            validators.cpu_slowdown == 0.0 || validators.max_execution_ms == 0.0,
            "validators.max_execution_ms must be 0 if validators.cpu_slowdown is not",
        )?;
        check_range("validators.cpu_count", validators.cpu_count.unwrap_or(1) as f64, 1.0, 1024.0)?;
        check_bandwidth("validators.bandwidth_mbit_per_s", validators.bandwidth_mbit_per_s)?;
        check_range("validators.egress_queue_ms", validators.egress_queue_ms, 1.0, MAX_DELAY_MS)?;
        check_packet_rate("validators.packets_per_s", validators.packets_per_s)?;
        self.network.validate()?;
        for clock in &self.clocks {
            check_spread("clocks.offset_ms", clock.offset_ms, MAX_CLOCK_ERROR_MS)?;
            check_spread("clocks.drift_ppm", clock.drift_ppm, 100_000.0)?;
            if let Some(interval_s) = clock.discipline_interval_s {
                check_range("clocks.discipline_interval_s", interval_s, 0.001, MAX_DURATION_S)?;
            }
        }
        Ok(())
    }

    fn validate_load(&self) -> Outcome {
        let load = &self.load;
        check_range("load.tx_per_s", load.tx_per_s, 0.0, MAX_TX_PER_S)?;
        let mut previous_s = -self.warm_up_s;
        for segment in &load.segments {
            check_range("load.segments.at_s", segment.at_s, previous_s, self.duration_s)?;
            check_range("load.segments.tx_per_s", segment.tx_per_s, 0.0, MAX_TX_PER_S)?;
            previous_s = segment.at_s;
        }
        check_range("load.connection_count", load.connection_count.unwrap_or(1) as f64, 1.0, 6e4)?;
        for &weight in &load.entry_weights {
            check_range("load.entry_weights", weight, 0.0, 1e9)?;
        }
        check_range("load.idle_connection_count", load.idle_connection_count as f64, 0.0, 6e4)?;
        check_range(
            "load.stalled_connection_count",
            load.stalled_connection_count as f64,
            0.0,
            6e4,
        )?;
        let overload_timeout_ms = load.overload_timeout_ms.unwrap_or(0) as f64;
        check_range("load.overload_timeout_ms", overload_timeout_ms, 0.0, MAX_EXPIRY_MS as f64)?;
        check_range("load.account_count", load.account_count as f64, 1.0, 1e8)?;
        check_range("load.zipf_skew", load.zipf_skew, 0.0, 10.0)?;
        check_range("load.expiry_ms", load.expiry_ms as f64, 100.0, MAX_EXPIRY_MS as f64)?;
        check_condition(!load.mix.is_empty(), "load.mix must not be empty")?;
        for entry in &load.mix {
            check_range("load.mix.weight", entry.weight, 1e-9, 1e9)?;
            let minimum = get_min_size_bytes(entry.kind);
            let maximum = match entry.kind {
                OperationKind::Transfer => minimum + MAX_MEMO_BYTES,
                OperationKind::Bid => minimum + MAX_BID_PAYLOAD_BYTES,
            };
            let size_bytes = entry.size_bytes as f64;
            check_range("load.mix.size_bytes", size_bytes, minimum as f64, maximum as f64)?;
            check_condition(
                entry.kind != OperationKind::Bid || !self.auctions.is_empty(),
                "a load.mix entry of kind \"bid\" requires an [[auctions]] table",
            )?;
        }
        Ok(())
    }

    fn validate_auctions(&self) -> Outcome {
        for auction in &self.auctions {
            let min_notice_s = MIN_CUTOFF_NOTICE_MS as f64 / 1e3 + 0.5;
            check_range("auctions.notice_s", auction.notice_s, min_notice_s, MAX_DURATION_S)?;
            let earliest_s = auction.notice_s - self.warm_up_s;
            check_range("auctions.cutoff_s", auction.cutoff_s, earliest_s, self.duration_s)?;
            for &lead_ms in &auction.leads_ms {
                check_range("auctions.leads_ms", lead_ms.into(), -1e4, auction.notice_s * 1e3)?;
            }
            self.check_repetition(auction.every_s, auction.count)?;
        }
        Ok(())
    }

    fn validate_behaviours(&self) -> Outcome {
        for config in &self.byzantine {
            config.behaviour.validate()?;
            let start_s = config.start_s.unwrap_or(-self.warm_up_s);
            check_range("byzantine.start_s", start_s, -self.warm_up_s, self.duration_s)?;
            check_range(
                "byzantine.end_s",
                config.end_s.unwrap_or(start_s),
                start_s,
                MAX_DURATION_S,
            )?;
            check_condition(
                !(config.has_period() && matches!(config.behaviour, Behaviour::Twins(_))),
                "the behaviour \"twins\" takes no start_s or end_s",
            )?;
        }
        Ok(())
    }

    fn validate_faults(&self) -> Outcome {
        for fault in &self.faults {
            check_range("faults.at_s", fault.at_s, -self.warm_up_s, self.duration_s)?;
            check_range("faults.duration_s", fault.duration_s.unwrap_or(0.0), 0.0, MAX_DURATION_S)?;
            self.check_repetition(fault.every_s, fault.count)?;
            match fault.kind {
                FaultKind::Pause { .. } | FaultKind::Suspend { .. } => {
                    check_condition(fault.duration_s.is_some(), "a pause requires duration_s")?;
                }
                FaultKind::RollingRestart {} => {
                    let message = "a rolling_restart requires duration_s";
                    check_condition(fault.duration_s.is_some(), message)?;
                }
                FaultKind::SlowDisk { latency_ms, .. } => {
                    check_range("faults.latency_ms", latency_ms, 0.0, MAX_DELAY_MS)?;
                }
                FaultKind::Restake { validator, .. } => {
                    let max_index = self.validators.count as f64 - 1.0;
                    check_range("faults.validator", validator.into(), 0.0, max_index)?;
                    check_condition(fault.duration_s.is_none(), "a restake takes no duration_s")?;
                }
                FaultKind::WipeDisk { .. }
                | FaultKind::BackUpDisk { .. }
                | FaultKind::RestoreDisk { .. } => {
                    let message = "a wipe, backup or restore takes no duration_s";
                    check_condition(fault.duration_s.is_none(), message)?;
                }
                FaultKind::Restart { .. } | FaultKind::Heal {} => {
                    let message = "a restart or heal takes no duration_s";
                    check_condition(fault.duration_s.is_none(), message)?;
                }
                FaultKind::Delay { delay_ms, .. } => {
                    check_range("faults.delay_ms", delay_ms, 0.0, MAX_DELAY_MS)?;
                }
                FaultKind::PacketLoss { loss_percent, .. } => {
                    check_range("faults.loss_percent", loss_percent, 0.0, MAX_LOSS_PERCENT)?;
                }
                FaultKind::BandwidthLimit { bandwidth_mbit_per_s, .. } => {
                    check_bandwidth("faults.bandwidth_mbit_per_s", Some(bandwidth_mbit_per_s))?;
                }
                FaultKind::PacketLimit { packets_per_s, .. } => {
                    check_packet_rate("faults.packets_per_s", Some(packets_per_s))?;
                }
                FaultKind::ClockStep { step_ms, .. } => {
                    let limit_ms = MAX_CLOCK_ERROR_MS;
                    check_range("faults.step_ms", step_ms, -limit_ms, limit_ms)?;
                }
                FaultKind::Kill { .. }
                | FaultKind::KillAfterVote { .. }
                | FaultKind::Partition { .. } => {}
            }
        }
        Ok(())
    }
}
