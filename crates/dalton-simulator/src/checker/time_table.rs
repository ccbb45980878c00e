//! Builds the tables of where the time goes from the honest validators' phases.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use dalton_types::{ValidatorIndex, ValidatorMask};

use super::Context;
use super::propagation_limit::compute_propagation_limit;
use super::stages::{BlockPhases, PHASE_COUNT, StageTimer};
use super::transactions::{Latencies, TransactionChecker};
use crate::history::ReferenceTime;
use crate::report::{LastValidator, PhaseRow, Samples, TimeTable};

const PHASE_NAMES: [&str; PHASE_COUNT] =
    ["proposal", "executed", "prepare_sent", "prepare_quorum", "commit_sent", "committed"];
const VALIDATOR_FRACTIONS: [f64; 3] = [0.5, 0.9, 1.0];
const REQUEST_FRACTIONS: [f64; 2] = [0.5, 0.99];
const LAST_VALIDATOR_COUNT: usize = 3;

pub(super) fn add_time_tables(
    context: &mut Context,
    stages: &mut StageTimer,
    transactions: &TransactionChecker,
) {
    let cutoffs = context.cutoffs.range(context.measured.clone());
    let peaks = cutoffs.map(|cutoff| cutoff.add_seconds(-1.0)..cutoff.add_seconds(1.0)).collect();
    let whole = vec![context.measured.clone()];
    for (title, periods) in [("in the measured period", whole), ("within 1 s of a cutoff", peaks)] {
        let table = build_table(context, stages, transactions, title, periods);
        context.report.time_tables.extend(table);
    }
}

/// Returns `None` if no quorum has committed a block of `periods`.
fn build_table(
    context: &Context,
    stages: &mut StageTimer,
    transactions: &TransactionChecker,
    title: &'static str,
    periods: Vec<Range<ReferenceTime>>,
) -> Option<TimeTable> {
    let is_in_periods = |time| periods.iter().any(|period| period.contains(&time));
    let mut blocks: Vec<_> = stages.iter_blocks().filter(|it| is_in_periods(it.time)).collect();
    let &(leader, _) = rank_by_count(blocks.iter().map(|block| block.leader)).first()?;
    let committers = blocks.iter().fold(ValidatorMask::EMPTY, |all, block| all | block.committers);
    let running = committers | context.plan.byzantine;
    let mut limit = compute_propagation_limit(&context.plan, running, leader)?;
    let phases = (limit.phases_ms.iter_mut().enumerate())
        .filter_map(|(phase, limit_ms)| summarize_phase(&mut blocks, phase, limit_ms))
        .collect();
    let mut latencies = Latencies::default();
    (transactions.get_records().iter())
        .filter(|record| is_in_periods(record.scheduled_at))
        .for_each(|record| latencies.add_record(record));
    let last_validators = rank_by_count(blocks.iter().map(|block| block.last_committer));
    Some(TimeTable {
        title,
        block_count: blocks.len(),
        leader,
        latency_ms: REQUEST_FRACTIONS.map(|it| latencies.certified_ms.find_quantile(it)),
        latency_limit_ms: REQUEST_FRACTIONS.map(|it| limit.latencies_ms.find_quantile(it)),
        phases,
        usage: Vec::new(),
        last_validators: (last_validators.into_iter().take(LAST_VALIDATOR_COUNT))
            .map(|(validator, block_count)| LastValidator { validator, block_count })
            .collect(),
        periods,
    })
}

/// Returns each distinct validator with its number of occurrences, the most frequent first.
fn rank_by_count(validators: impl Iterator<Item = ValidatorIndex>) -> Vec<(ValidatorIndex, usize)> {
    let mut counts = BTreeMap::new();
    validators.for_each(|validator| *counts.entry(validator).or_default() += 1);
    let mut ranking: Vec<_> = counts.into_iter().collect();
    ranking.sort_by_key(|&(_, count)| Reverse(count));
    ranking
}

fn find_validator_quantiles(samples: &mut Samples) -> Option<[f64; 3]> {
    let [half, most, last] = VALIDATOR_FRACTIONS.map(|fraction| samples.find_quantile(fraction));
    Some([half?, most?, last?])
}

fn summarize_phase(
    blocks: &mut [&mut BlockPhases],
    phase: usize,
    limit_ms: &mut Samples,
) -> Option<PhaseRow> {
    let rows: Vec<_> = (blocks.iter_mut())
        .filter_map(|block| find_validator_quantiles(&mut block.ends_ms[phase]))
        .collect();
    let slowest_block_ms = *rows.iter().max_by(|left, right| left[0].total_cmp(&right[0]))?;
    let [half, most, last] = std::array::from_fn(|column| {
        let mut samples = Samples::default();
        rows.iter().for_each(|row| samples.add_value(row[column]));
        samples.find_quantile(0.5)
    });
    Some(PhaseRow {
        name: PHASE_NAMES[phase],
        median_block_ms: [half?, most?, last?],
        slowest_block_ms,
        limit_ms: find_validator_quantiles(limit_ms)?,
    })
}
