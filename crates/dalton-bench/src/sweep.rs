//! `simulate --seeds`: one child process per seed, so that a panic fails only that seed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use dalton_simulator::report::Guarantee;
use rayon::prelude::*;
use serde_json::Value;

/// A long sweep prints its summary after every this many seeds.
const PROGRESS_SEED_COUNT: u64 = 1000;

#[derive(Default)]
struct Summary {
    seed_count: u64,
    failure_count: u64,
    /// How many seeds fail each combination of checks.
    counts_by_class: BTreeMap<String, u64>,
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
        for (class, count) in &self.counts_by_class {
            writeln!(output, "{count:>6} {class}")?;
        }
        let Self { failure_count, seed_count, .. } = *self;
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
            *summary.counts_by_class.entry(classify_failure(&report)).or_default() += 1;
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

/// Names every check that a report fails. A process that panics has no report.
fn classify_failure(report: &Value) -> String {
    let violations = report["violations"].as_array().into_iter().flatten();
    let get_name = |violation: &Value| {
        let has_successive_liars =
            violation["detail"].as_str()?.ends_with(Guarantee::SUCCESSIVE_LEADERS_NOTE);
        let note = if has_successive_liars { Guarantee::SUCCESSIVE_LEADERS_NOTE } else { "" };
        Some(format!("{}{note}", violation["guarantee"].as_str()?))
    };
    let mut names = Vec::from_iter(BTreeSet::from_iter(violations.filter_map(get_name)));
    if names.is_empty() || !report["failures"][0].is_null() {
        names.push("a missed expectation or a panic".to_owned());
    }
    names.join(" + ")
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_class_names_every_failed_check() {
        let detail = format!("too slow{}", Guarantee::SUCCESSIVE_LEADERS_NOTE);
        let noted = json!({ "guarantee": "recovery", "detail": detail });
        let other = json!({ "guarantee": "recovery", "detail": "too slow" });
        for (report, expected) in [
            (
                json!({ "violations": [noted, noted] }),
                "recovery, with successive Byzantine leaders",
            ),
            (
                json!({ "violations": [noted, other] }),
                "recovery + recovery, with successive Byzantine leaders",
            ),
            (
                json!({ "violations": [other], "failures": ["lag"] }),
                "recovery + a missed expectation or a panic",
            ),
            (Value::Null, "a missed expectation or a panic"),
        ] {
            assert_eq!(classify_failure(&report), expected);
        }
    }
}
