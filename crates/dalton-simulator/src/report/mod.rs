//! The result of a run. docs/reports.md defines the fields.

mod guarantee;
mod time_table;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use dalton_consensus::RefusalCause;
use serde::{Serialize, Serializer};
use serde_json::{Map, Value};

pub use self::guarantee::{CaseCount, CaseCounts, Guarantee, Stall, Violation};
pub use self::time_table::{LastValidator, PhaseRow, TimeTable, UsageRow};
use crate::history::ReferenceTime;
use crate::scenario::Bounds;

/// A broken guarantee is listed in detail this many times, and counted after that.
const MAX_DETAILS_PER_GUARANTEE: usize = 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    pub seed: u64,
    pub validator_count: usize,
    pub offered_tx_per_s: f64,
    pub committed_tx_per_s: f64,
    pub certified_count: u64,
    pub uncertified_count: u64,
    pub refused_count: u64,
    pub expired_count: u64,
    pub failed_transfer_count: u64,
    /// The share of the measured period's transactions that the latency figures leave out.
    pub uncertified_percent: Option<f64>,
    pub latency_mean_ms: Option<f64>,
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
    pub latency_p999_ms: Option<f64>,
    pub latency_max_ms: Option<f64>,
    pub worst_second_latency_p99_ms: Option<f64>,
    pub bid_uncertified_percent: Option<f64>,
    pub bid_latency_p99_ms: Option<f64>,
    pub worst_client_bid_latency_p99_ms: Option<f64>,
    pub send_lateness_p99_ms: Option<f64>,
    pub peak_committed_tx_per_s: Option<f64>,
    pub peak_uncertified_percent: Option<f64>,
    pub peak_latency_p50_ms: Option<f64>,
    pub peak_latency_p99_ms: Option<f64>,
    pub final_latency_p99_ms: Option<f64>,
    pub final_uncertified_count: Option<u64>,
    pub block_count: u64,
    pub block_interval_mean_ms: Option<f64>,
    pub commit_lag_p50_ms: Option<f64>,
    pub max_commit_gap_ms: Option<f64>,
    pub commit_wait_max_ms: Option<f64>,
    pub backlog_drain_max_ms: Option<f64>,
    pub rejoin_max_ms: Option<f64>,
    pub restore_count: u64,
    pub missed_close_count: u64,
    pub view_change_count: u64,
    pub epoch_change_count: u64,
    pub conflicting_vote_count: u64,
    pub recovery_max_ms: Option<f64>,
    pub recovery_net_max_ms: Option<f64>,
    pub restart_max_ms: Option<f64>,
    pub time_error_max_ms: Option<f64>,
    pub leader_influence_p99_ms: Option<f64>,
    pub clock_spread_max_ms: Option<f64>,
    pub close_spread_p99_ms: Option<f64>,
    pub cutoff_time_error_max_ms: Option<f64>,
    pub cutoff_influence_max_ms: Option<f64>,
    pub cutoff_spread_max_ms: Option<f64>,
    pub injected_fault_count: u64,
    pub silent_validator_count: usize,
    pub untimely_block_count: u64,
    pub minority_block_count: u64,
    pub minority_time_error_max_ms: Option<f64>,
    pub stall_count: u64,
    pub stall_max_ms: Option<f64>,
    pub slow_sync_count: u64,
    pub slow_sync_max_ms: Option<f64>,
    pub auction_count: u64,
    pub untimely_auction_count: u64,
    pub missed_cutoff_close_count: u64,
    pub flagged_auction_count: u64,
    pub degraded_auction_count: u64,
    pub unconfirmed_honest_count: u64,
    pub missed_accepted_bid_count: u64,
    pub refused_timely_bid_count: u64,
    #[serde(flatten)]
    pub bid_refusals: RefusalCounts,
    pub safe_lead_ms: Option<f64>,
    pub missed_bid_count: Option<u64>,
    pub late_bids_counted: Option<u64>,
    pub penalized_liar_count: usize,
    pub penalized_honest_count: usize,
    pub all_liars_penalized_ms: Option<f64>,
    #[serde(flatten)]
    pub stages: StageFigures,
    #[serde(flatten)]
    pub sealing: SealingFigures,
    #[serde(flatten)]
    pub attacks: AttackFigures,
    #[serde(flatten)]
    pub resources: Resources,
    #[serde(flatten)]
    pub cases: CaseCounts,
    pub time_tables: Vec<TimeTable>,
    pub violation_count: u64,
    pub violations: Vec<Violation>,
    /// Missed `[expect]` bounds, and failures of the run such as a validator that exited.
    pub failures: Vec<String>,
    /// With `[operations]`: the kinds of operations and changes that have succeeded.
    #[serde(skip)]
    pub successful_kinds: BTreeSet<String>,
}

/// The mean duration of each stage from a submission to its commit, in order, and then the p99s.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct StageFigures {
    pub stage_inclusion_ms: Option<f64>,
    pub stage_proposal_ms: Option<f64>,
    pub stage_execution_ms: Option<f64>,
    pub stage_prepare_sync_ms: Option<f64>,
    pub stage_prepare_ms: Option<f64>,
    pub stage_commit_sync_ms: Option<f64>,
    pub stage_commit_ms: Option<f64>,
    pub stage_proposal_p99_ms: Option<f64>,
    pub stage_execution_p99_ms: Option<f64>,
    pub stage_prepare_sync_p99_ms: Option<f64>,
    pub stage_prepare_p99_ms: Option<f64>,
    pub stage_commit_sync_p99_ms: Option<f64>,
    pub stage_commit_p99_ms: Option<f64>,
}

/// Honest validators' refusals of timely bids, indexed by [`RefusalCause`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RefusalCounts(pub [u64; RefusalCause::NAMES.len()]);

impl Serialize for RefusalCounts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let names = RefusalCause::NAMES.map(|cause| format!("refused_bid_{cause}_count"));
        serializer.collect_map(names.into_iter().zip(self.0))
    }
}

/// Sealing keys and sealed auctions, warm-up included.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct SealingFigures {
    pub key_generation_max_ms: Option<f64>,
    pub settled_auction_count: Option<u64>,
    pub extension_count: Option<u64>,
    pub valid_sealed_bid_count: Option<u64>,
    pub result_max_ms: Option<f64>,
}

/// What the Byzantine validators did, warm-up included. `None` if it never happened.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct AttackFigures {
    pub false_time_vote_count: Option<u64>,
    pub two_faced_split_count: Option<u64>,
    pub false_report_count: Option<u64>,
    pub false_evidence_count: Option<u64>,
    pub attacked_cutoff_count: Option<u64>,
    pub omitted_bid_count: Option<u64>,
    pub backdating_attempt_count: Option<u64>,
    pub withheld_cutoff_vote_count: Option<u64>,
    pub cutoff_equivocation_count: Option<u64>,
    pub false_cutoff_report_count: Option<u64>,
    pub false_missing_count: Option<u64>,
    pub conflicting_batch_count: Option<u64>,
    pub equivocation_count: Option<u64>,
    pub stale_view_start_count: Option<u64>,
    pub withheld_proposal_count: Option<u64>,
    pub withheld_vote_count: Option<u64>,
    pub delayed_proposal_count: Option<u64>,
    pub selective_batch_count: Option<u64>,
    pub flood_batch_count: Option<u64>,
    pub flood_chunk_count: Option<u64>,
    pub faulty_relay_count: Option<u64>,
    pub junk_vote_count: Option<u64>,
    pub invalid_signature_count: Option<u64>,
    pub false_height_count: Option<u64>,
    pub false_attestation_count: Option<u64>,
    pub corrupt_answer_count: Option<u64>,
    pub discarded_submission_count: Option<u64>,
    pub false_queue_delay_count: Option<u64>,
    pub replaced_vote_count: Option<u64>,
    pub rejoin_attempt_count: Option<u64>,
    pub future_vote_attempt_count: Option<u64>,
    pub future_vote_count: Option<u64>,
    pub sealing_attack_count: Option<u64>,
    pub forged_transaction_count: Option<u64>,
}

/// The figures that a runner measures itself, over the measured period.
#[derive(
    Clone, Debug, Default, PartialEq, Serialize, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct Resources {
    pub validator_cpu_cores: Option<f64>,
    pub stolen_cpu_cores: Option<f64>,
    /// `thread_NAME_cpu_percent` and `thread_NAME_wait_percent`.
    #[serde(flatten)]
    pub thread_figures: BTreeMap<String, f64>,
    /// The busiest 100 ms of any honest validator's protocol thread, in the CPU model.
    pub protocol_busy_max_percent: Option<f64>,
    pub validator_rss_max_mb: Option<f64>,
    pub validator_rss_growth_mb: Option<f64>,
    pub validator_sent_mb_per_s: Option<f64>,
    pub wide_area_sent_mb_per_s: Option<f64>,
    pub validator_sent_max_mb_per_s: Option<f64>,
    /// Only a simulation has this figure and the next.
    pub validator_sent_packets_per_s: Option<f64>,
    pub dropped_packet_percent: Option<f64>,
    pub validator_written_mb_per_s: Option<f64>,
    pub validator_disk_max_mb: Option<f64>,
    pub validator_disk_growth_mb_per_s: Option<f64>,
    pub archive_lag_max_ms: Option<f64>,
    pub archive_unconfirmed_max_blocks: Option<f64>,
    pub archive_catch_up_tx_per_s: Option<f64>,
    pub archive_cpu_cores: Option<f64>,
    pub generator_cpu_cores: Option<f64>,
    pub host_cpu_cores: Option<f64>,
    /// The signatures in peers' batches that an honest validator verified, in a simulation.
    pub verified_mean_per_s: Option<f64>,
    pub verified_max_per_s: Option<f64>,
    /// See [`dalton_client_protocol::submitter::SubmitterStatistics`]. These include the warm-up.
    pub client_resend_count: Option<u64>,
    pub client_diverted_count: Option<u64>,
    pub refusal_delay_max_ms: Option<f64>,
}

impl Resources {
    pub fn set_client_statistics(
        &mut self,
        statistics: dalton_client_protocol::submitter::SubmitterStatistics,
    ) {
        self.client_resend_count = Some(statistics.resend_count);
        self.client_diverted_count = Some(statistics.diverted_count);
        self.refusal_delay_max_ms =
            statistics.max_refusal_delay.map(|delay| delay.as_secs_f64() * 1e3);
    }
}

impl Report {
    pub fn is_success(&self) -> bool {
        self.violations.is_empty() && self.failures.is_empty()
    }

    pub(crate) fn add_violation(&mut self, guarantee: Guarantee, detail: fmt::Arguments<'_>) {
        self.insert_violation(guarantee, None, detail);
    }

    /// The report lists the stalls of `period` beside the violation.
    pub(crate) fn add_timing_violation(
        &mut self,
        guarantee: Guarantee,
        period: Range<ReferenceTime>,
        detail: fmt::Arguments<'_>,
    ) {
        self.insert_violation(guarantee, Some(period), detail);
    }

    fn insert_violation(
        &mut self,
        guarantee: Guarantee,
        period: Option<Range<ReferenceTime>>,
        detail: fmt::Arguments<'_>,
    ) {
        self.violation_count += 1;
        let listed = self.violations.iter().filter(|violation| violation.guarantee == guarantee);
        if listed.count() < MAX_DETAILS_PER_GUARANTEE {
            let detail = detail.to_string();
            self.violations.push(Violation { guarantee, detail, stalls: Vec::new(), period });
        }
    }

    /// Adds a failure for each field that is null or outside its bounds.
    pub(crate) fn check_expectations(&mut self, expectations: &BTreeMap<String, Bounds>) {
        let figures = self.list_figures();
        for (name, bounds) in expectations {
            let (min, max) = (bounds.min.unwrap_or(f64::MIN), bounds.max.unwrap_or(f64::MAX));
            let value = &figures[name];
            if !value.as_f64().is_some_and(|value| (min..=max).contains(&value)) {
                let limits = [("at least", bounds.min), ("at most", bounds.max)]
                    .into_iter()
                    .filter_map(|(label, limit)| Some(format!("{label} {}", limit?)));
                let limits = limits.collect::<Vec<_>>().join(" and ");
                self.failures
                    .push(format!("{name} is {}; expected {limits}", format_figure(value)));
            }
        }
        // Refusing the slowest transactions would otherwise meet any bound on latency.
        let has_maximum = |prefix| {
            expectations
                .iter()
                .any(|(name, bounds)| name.starts_with(prefix) && bounds.max.is_some())
        };
        for (latency_prefix, share_prefix, percent) in [
            ("latency_", "uncertified_", self.uncertified_percent),
            ("worst_second_latency_", "uncertified_", self.uncertified_percent),
            ("bid_latency_", "bid_uncertified_", self.bid_uncertified_percent),
            ("worst_client_bid_latency_", "bid_uncertified_", self.bid_uncertified_percent),
            ("peak_latency_", "peak_uncertified_", self.peak_uncertified_percent),
        ] {
            if let Some(percent) = percent.filter(|&percent| percent > 0.0)
                && has_maximum(latency_prefix)
                && !has_maximum(share_prefix)
            {
                self.failures.push(format!(
                    "{share_prefix}percent is {percent:.4}, so a maximum on {latency_prefix}* \
                     requires one on that share too"
                ));
            }
        }
    }

    /// Checks that each of `names` is a numeric field.
    pub(crate) fn check_field_names<'a>(
        mut names: impl Iterator<Item = &'a String>,
    ) -> Result<(), String> {
        let figures = Self::default().list_figures();
        names.find(|name| !figures.contains_key(*name)).map_or(Ok(()), |name| {
            let known: Vec<_> = figures.keys().map(String::as_str).collect();
            Err(format!("expect.{name} is not a report field; use one of {}", known.join(", ")))
        })
    }

    fn list_figures(&self) -> Map<String, Value> {
        let Ok(Value::Object(mut fields)) = serde_json::to_value(self) else {
            unreachable!("a report serializes to an object");
        };
        fields.retain(|_, value| !value.is_array());
        fields
    }
}

fn format_figure(value: &Value) -> String {
    match value.as_f64() {
        // A small share must not print as zero.
        Some(number) if number > 0.0 && number < 0.005 => format!("{number:.1e}"),
        Some(number) if value.is_f64() => format!("{number:.2}"),
        _ => value.to_string(),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, value) in self.list_figures().iter().filter(|(_, value)| !value.is_null()) {
            writeln!(formatter, "{name:<32}{:>12}", format_figure(value))?;
        }
        self.time_tables.iter().try_for_each(|table| write!(formatter, "{table}"))?;
        for Violation { guarantee, detail, stalls, .. } in &self.violations {
            writeln!(formatter, "violation of {:?}: {detail}", guarantee.get_name())?;
            for Stall { validator, is_slow_sync, start_s, duration_ms } in stalls {
                let kind = if *is_slow_sync { "slow sync" } else { "stall" };
                writeln!(
                    formatter,
                    "    {kind} of {duration_ms:.0} ms at {start_s:.3} s on validator {validator}"
                )?;
            }
        }
        for failure in &self.failures {
            writeln!(formatter, "failure: {failure}")?;
        }
        write!(formatter, "{}", if self.is_success() { "PASSED" } else { "FAILED" })
    }
}

/// Samples from which to take quantiles, at 4 bytes each.
#[derive(Clone, Debug, Default)]
pub(crate) struct Samples(Vec<f32>);

impl Samples {
    pub(crate) fn add_value(&mut self, value: f64) {
        self.0.push(value as f32);
    }

    pub(crate) fn find_mean(&self) -> Option<f64> {
        find_mean(self.0.iter().copied().map(f64::from).sum(), self.0.len() as u64)
    }

    /// Returns the nearest-rank quantile, rounded to three decimals.
    pub(crate) fn find_quantile(&mut self, fraction: f64) -> Option<f64> {
        let index = ((self.0.len() as f64 * fraction).ceil() as usize).checked_sub(1)?;
        let (_, value, _) = self.0.select_nth_unstable_by(index, f32::total_cmp);
        Some((f64::from(*value) * 1e3).round() / 1e3)
    }
}

pub fn update_maximum(maximum: &mut Option<f64>, value: f64) {
    *maximum = Some(maximum.map_or(value, |previous| previous.max(value)));
}

pub(crate) fn find_mean(total: f64, count: u64) -> Option<f64> {
    (count > 0).then(|| total / count as f64)
}
