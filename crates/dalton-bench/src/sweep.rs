//! `simulate --seeds`: one child process per seed, so that a panic fails only that seed.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use dalton_bench::report::Guarantee;
use rayon::prelude::*;
use serde_json::Value;

/// A long sweep prints its summary after every this many seeds.
const PROGRESS_SEED_COUNT: u64 = 1000;

#[derive(Default)]
struct Summary {
    seed_count: u64,
    failure_count: u64,
    /// The part of `failure_count` that has only recoveries with successive Byzantine leaders.
    successive_leader_count: u64,
    /// The `recovery_net_max_ms` of each seed that has one, with that seed.
    recoveries_ms: Vec<(u64, u64)>,
}

impl Summary {
    fn print_figures(&mut self) -> Result<()> {
        let mut output = std::io::stdout().lock();
        self.recoveries_ms.sort();
        if let Some((max, seed)) = self.recoveries_ms.last() {
            let count = self.recoveries_ms.len();
            let [p50, p90, p99, p999] =
                [500, 900, 990, 999].map(|permille| self.recoveries_ms[count * permille / 1000].0);
            writeln!(
                output,
                "recovery_net_max_ms of {count} seeds: p50 {p50}, p90 {p90}, p99 {p99}, \
                 p99.9 {p999}, max {max} (seed {seed})"
            )?;
        }
        let Self { failure_count, seed_count, successive_leader_count, .. } = *self;
        if successive_leader_count > 0 {
            writeln!(
                output,
                "{successive_leader_count} seeds failed only in recoveries with two or more \
                 Byzantine leaders in a row, and {} otherwise",
                failure_count - successive_leader_count
            )?;
        }
        Ok(writeln!(output, "{failure_count} of {seed_count} seeds failed")?)
    }
}

/// Parses `FIRST..END`, where `END` is excluded.
pub fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let (first, end) = text.split_once("..").context("expected a range such as 0..100")?;
    let seeds = first.parse()?..end.parse()?;
    ensure!(!seeds.is_empty(), "the range {seeds:?} is empty");
    Ok(seeds)
}

/// Prints each failing seed with one cause per guarantee, and the distribution of the recovery times.
/// Returns whether all seeds passed.
pub fn simulate_seeds(scenario: &Path, seeds: Range<u64>) -> Result<bool> {
    let (program, summary) = (std::env::current_exe()?, Mutex::<Summary>::default());
    let seed_count = seeds.end - seeds.start;
    seeds.par_bridge().try_for_each(|seed| -> Result<()> {
        let mut command = Command::new(&program);
        command.arg("simulate").arg(scenario).args(["--json", "--seed", &seed.to_string()]);
        let output = command.env("RAYON_NUM_THREADS", "1").output()?;
        let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let mut summary = summary.lock().expect("no holder of the lock panics");
        summary.seed_count += 1;
        if let Some(recovery_ms) = report["recovery_net_max_ms"].as_f64() {
            summary.recoveries_ms.push((recovery_ms.ceil() as u64, seed));
        }
        if !output.status.success() {
            summary.failure_count += 1;
            summary.successive_leader_count += u64::from(has_only_successive_leaders(&report));
            let errors = String::from_utf8_lossy(&output.stderr).trim().replace('\n', " ");
            let cause = find_cause(&report).unwrap_or(format!("{}: {errors}", output.status));
            writeln!(std::io::stdout(), "seed {seed}: {cause}")?;
        }
        if summary.seed_count % PROGRESS_SEED_COUNT == 0 || summary.seed_count == seed_count {
            summary.print_figures()?;
        }
        Ok(())
    })?;
    Ok(summary.into_inner().expect("no holder of the lock panics").failure_count == 0)
}

fn has_only_successive_leaders(report: &Value) -> bool {
    let violations = report["violations"].as_array().into_iter().flatten();
    let details = violations.filter_map(|violation| violation["detail"].as_str());
    let noted_count = details.filter(|it| it.ends_with(Guarantee::SUCCESSIVE_LEADERS_NOTE)).count();
    report["violation_count"] == noted_count && report["failures"][0].is_null()
}

fn find_cause(report: &Value) -> Option<String> {
    let mut causes = BTreeMap::new();
    for violation in report["violations"].as_array()? {
        let (guarantee, detail) = (violation["guarantee"].as_str()?, violation["detail"].as_str()?);
        causes.entry(guarantee).or_insert_with(|| format!("violation of {guarantee}: {detail}"));
    }
    let failure = report["failures"][0].as_str().map(|failure| format!("failure: {failure}"));
    causes.into_values().chain(failure).reduce(|all, cause| format!("{all}; {cause}"))
}
