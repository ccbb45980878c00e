//! Computes what a scenario's Byzantine leader could do under the classic rule of BFT time, in
//! which validators read their clocks when the proposal arrives.
//!
//!     cargo run --release -p dalton-bench --example classic_time_rule -- SCENARIO
//!
//! The simulation supplies the leader's timing, each proposal's arrivals and the clocks. The
//! Byzantine validators sign any value, so the leader can put the median on any honest stamp that
//! leaves them a majority.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use dalton_bench::runner::ScenarioSource;
use dalton_simulator::history::{Observation, ReferenceTime};
use dalton_simulator::plan::Plan;
use dalton_simulator::simulator::{ORIGIN, simulate};
use dalton_types::{Height, ValidatorIndex};

/// All times are in milliseconds from the start of the measured period.
#[derive(Default)]
struct Block {
    /// Under Dalton's rule.
    time_ms: Option<f64>,
    /// Per honest validator: the reference time, and its source and corrected clocks.
    arrivals: BTreeMap<ValidatorIndex, (f64, [f64; 2])>,
}

/// Returns the earliest and the latest median that the leader can choose.
fn find_median_range(plan: &Plan, block: &Block, clock: usize) -> Option<(f64, f64)> {
    let quorum_stake = 2 * plan.sum_stake(plan.get_all()).0 / 3 + 1;
    let find_median = |stamps: &[(ValidatorIndex, f64)]| {
        let mut voters = plan.byzantine;
        stamps.iter().find_map(|&(validator, stamp_ms)| {
            voters |= validator.into();
            (2 * plan.sum_stake(voters).0 > quorum_stake).then_some(stamp_ms)
        })
    };
    let arrivals = block.arrivals.iter();
    let mut stamps: Vec<_> = arrivals.map(|(&index, (_, clocks))| (index, clocks[clock])).collect();
    stamps.sort_by_key(|&(_, stamp_ms)| Reverse((stamp_ms * 1e3) as i64));
    let latest_ms = find_median(&stamps)?;
    stamps.reverse();
    Some((find_median(&stamps)?, latest_ms))
}

fn print_quantiles(name: &str, values: impl Iterator<Item = f64>) {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    let quantiles = [0.5, 0.99, 1.0].map(|fraction| {
        let index = (values.len() as f64 * fraction).ceil() as usize;
        values.get(index.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    });
    println!("  {name}: p50, p99 and maximum {quantiles:.1?} ms");
}

fn print_classic_figures(plan: &Plan, blocks: &BTreeMap<Height, Block>, clock: usize) {
    let describe_block = |block: &Block| {
        let time_ms = block.time_ms.filter(|&time_ms| time_ms >= 0.0)?;
        let sent_ms = block.arrivals.values().map(|arrival| arrival.0).reduce(f64::min)?;
        Some((time_ms, sent_ms, find_median_range(plan, block, clock)?))
    };
    let rows: Vec<_> = blocks.values().filter_map(describe_block).collect();
    let ranges = rows.iter().map(|(_, _, (earliest_ms, latest_ms))| latest_ms - earliest_ms);
    print_quantiles("range of the choice of votes", ranges);
    let delays = rows.iter().map(|(time_ms, _, (_, latest_ms))| latest_ms - time_ms);
    print_quantiles("latest time after the close", delays);
    let windows = rows.iter().map(|(_, sent_ms, (earliest_ms, _))| sent_ms - earliest_ms);
    print_quantiles("earliest time before the proposal is sent", windows);
    let leads = plan.auctions.iter().filter_map(|auction| {
        let cutoff_ms = auction.cutoff_s * 1e3;
        let (time_ms, ..) = rows.iter().rfind(|(_, _, (_, latest_ms))| *latest_ms < cutoff_ms)?;
        Some(cutoff_ms - time_ms)
    });
    print_quantiles("lead of the last close that cannot be pushed past its cutoff", leads);
}

fn main() -> Result<()> {
    let path =
        PathBuf::from(std::env::args_os().nth(1).context("usage: classic_time_rule SCENARIO")?);
    let plan = ScenarioSource::read(&path, None)?.create_plan()?;
    let mut blocks = BTreeMap::<Height, Block>::new();
    let mut source_errors_ms = vec![0.0; plan.validators.len()];
    let convert_to_ms = |timestamp| ReferenceTime::from_timestamp(timestamp).get_ms_since(ORIGIN);
    let report = simulate(plan.clone(), &mut |at, validator, observation| match *observation {
        _ if plan.byzantine.contains(validator) => {}
        Observation::ClockSample { read_at, source, .. } => {
            source_errors_ms[validator.to_usize()] = ReferenceTime(source.0).get_ms_since(read_at);
        }
        Observation::ProposalArrival { height, clock_ms } => {
            let at_ms = at.get_ms_since(ORIGIN);
            let clocks = [at_ms + source_errors_ms[validator.to_usize()], convert_to_ms(clock_ms)];
            blocks.entry(height).or_default().arrivals.entry(validator).or_insert((at_ms, clocks));
        }
        Observation::Commit(ref commit) => {
            blocks.entry(commit.height).or_default().time_ms = Some(convert_to_ms(commit.time_ms));
        }
        _ => {}
    });
    println!("Dalton's rule:\n{report}");
    for (clock, name) in ["source", "corrected"].into_iter().enumerate() {
        println!("The classic rule on {name} clocks:");
        print_classic_figures(&plan, &blocks, clock);
    }
    Ok(())
}
