//! The table of where the time goes. docs/reports.md defines its rows.

use std::fmt;
use std::ops::Range;

use dalton_types::ValidatorIndex;
use serde::Serialize;

use crate::history::ReferenceTime;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct TimeTable {
    pub title: &'static str,
    #[serde(skip)]
    pub periods: Vec<Range<ReferenceTime>>,
    pub block_count: usize,
    /// The leader of the most blocks, for which the limits are computed.
    pub leader: ValidatorIndex,
    /// The p50 and the p99 from a submission to its certificate.
    pub latency_ms: [Option<f64>; 2],
    pub latency_limit_ms: [Option<f64>; 2],
    pub phases: Vec<PhaseRow>,
    /// Only real processes have these rows.
    pub usage: Vec<UsageRow>,
    /// Those that most often committed a block last.
    pub last_validators: Vec<LastValidator>,
}

/// Times count from a block's time, until half of the validators, 90% and the last had passed the phase.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PhaseRow {
    pub name: &'static str,
    pub median_block_ms: [f64; 3],
    pub slowest_block_ms: [f64; 3],
    pub limit_ms: [f64; 3],
}

/// A rate per validator: cores, or MB/s if `name` says so.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct UsageRow {
    pub name: String,
    pub mean: f64,
    pub max: f64,
    /// In the order of [`TimeTable::last_validators`].
    pub last_validators: Vec<Option<f64>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LastValidator {
    pub validator: ValidatorIndex,
    pub block_count: usize,
}

/// Rows whose maximum is below this are only in the JSON report.
const MIN_PRINTED_USAGE: f64 = 0.02;

fn join_ms(values: impl IntoIterator<Item = impl Into<Option<f64>>>) -> String {
    let format_value = |value: Option<f64>| value.map_or("-".to_owned(), |it| format!("{it:.0}"));
    values.into_iter().map(|value| format_value(value.into())).collect::<Vec<_>>().join(" / ")
}

impl fmt::Display for TimeTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { title, block_count, leader, .. } = self;
        writeln!(formatter, "Where the time goes {title}: {block_count} blocks, leader {leader}")?;
        let [latency, limit] = [self.latency_ms, self.latency_limit_ms].map(join_ms);
        writeln!(formatter, "  p50 / p99 of requests, ms: {latency}; limit {limit}")?;
        let mut write_phase = |name: &str, [median, slowest, limit]: [String; 3]| {
            writeln!(formatter, "  {name:<26}{median:>20}{slowest:>20}{limit:>20}")
        };
        let headings = ["median block", "slowest block", "limit"].map(String::from);
        write_phase("half / 90% / last, ms", headings)?;
        for row in &self.phases {
            let columns = [row.median_block_ms, row.slowest_block_ms, row.limit_ms];
            write_phase(row.name, columns.map(join_ms))?;
        }
        let last = self.last_validators.iter().map(|it| (it.validator, it.block_count));
        let last: Vec<_> = last.map(|(index, count)| format!("{index} ({count})")).collect();
        writeln!(formatter, "  last to commit (blocks): {}", last.join(", "))?;
        if self.usage.is_empty() {
            return Ok(());
        }
        write!(formatter, "  {:<26}{:>10}{:>10}", "cores per validator", "mean", "max")?;
        for last in &self.last_validators {
            write!(formatter, "{:>10}", format!("no. {}", last.validator))?;
        }
        writeln!(formatter)?;
        for row in self.usage.iter().filter(|row| row.max >= MIN_PRINTED_USAGE) {
            write!(formatter, "  {:<26}{:>10.2}{:>10.2}", row.name, row.mean, row.max)?;
            for value in &row.last_validators {
                let text = value.map_or("-".to_owned(), |value| format!("{value:.2}"));
                write!(formatter, "{text:>10}")?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}
