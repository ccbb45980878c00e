//! `time_accuracy` on random clusters whose honest sources stay within 20 ms of the reference,
//! with drift, path asymmetry of up to 300 ms and Byzantine validators that steer the clocks.

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use dalton_bench::plan::Plan;
use dalton_bench::scenario::Scenario;
use dalton_bench::simulator::simulate;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

const DURATION_S: f64 = 180.0;
/// Covers the start, the warm-up and the wait for the last certificates.
const OVERHEAD_S: f64 = 15.0;
const MAX_SOURCE_ERROR_MS: f64 = 20.0;
const MAX_ASYMMETRY_MS: f64 = 300.0;
/// Hard intervals assume oscillators within 200 ppm of each other.
const MAX_DRIFT_PPM: f64 = 100.0;
const MAX_TIME_ERROR_MS: f64 = 50.0;

/// Returns `max` in a third of the draws, because the worst cases combine extreme values.
fn draw_up_to(rng: &mut SmallRng, max: f64) -> f64 {
    max * rng.random_range(0.0..1.5_f64).min(1.0)
}

fn generate_scenario(seed: u64) -> String {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let validator_count = *[4, 7, 10, 16].choose(rng).unwrap();
    let byzantine_count = (validator_count - 1) / 3;
    let round_trip_ms = rng.random_range(1.0..150.0);
    let asymmetry_ms = draw_up_to(rng, MAX_ASYMMETRY_MS);
    let added_delay_ms = if rng.random_bool(0.2) { asymmetry_ms } else { 0.0 };
    let slow_round_trip_ms = round_trip_ms + 2.0 * (asymmetry_ms - added_delay_ms);
    let drift_ppm = draw_up_to(rng, MAX_DRIFT_PPM);
    let discipline_interval_s = *[8.0, 64.0, 1e6, 1e6, 1e6, 1e6_f64].choose(rng).unwrap();
    let drift_ms = drift_ppm * discipline_interval_s.min(DURATION_S + OVERHEAD_S) / 1e3;
    let offset_ms = draw_up_to(rng, MAX_SOURCE_ERROR_MS - drift_ms);
    let false_offset_ms = *[-2000, -90, 90, 2000].choose(rng).unwrap();
    let probe_behaviour =
        *["\"clock_offset\"\nhonest_votes = true", "\"clock_offset\"", "\"two_faced_probes\""]
            .choose(rng)
            .unwrap();
    let is_disputed: bool = rng.random();
    let [delay_at_s, fault_at_s] = [(); 2].map(|()| rng.random_range(0.0..DURATION_S - 30.0));
    let mut text = format!(
        r#"seed = {seed}
warm_up_s = 2
duration_s = {DURATION_S}
load.tx_per_s = 1
validators = {{ count = {validator_count}, regions = ["west", "east"] }}

[network]
jitter_ms = 1
topology.regions = ["west", "east"]
topology.round_trip_ms = [[1, {slow_round_trip_ms}], [{round_trip_ms}, 1]]

[[clocks]]
validators = "honest"
offset_ms = [-{offset_ms}, {offset_ms}]
drift_ppm = [-{drift_ppm}, {drift_ppm}]
discipline_interval_s = {discipline_interval_s}

[[byzantine]]
validators = {{ random = {byzantine_count} }}
behaviour = {probe_behaviour}
offset_ms = {false_offset_ms}

[[byzantine]]
validators = "byzantine"
behaviour = "false_reports"
source_offset_ms = {false_offset_ms}
disputed = {is_disputed}

[[faults]]
at_s = {delay_at_s}
kind = "delay"
from = {{ region = "west" }}
to = {{ region = "east" }}
delay_ms = {added_delay_ms}
"#
    );
    if let Some(kind) = [Some("kill"), Some("partition"), None, None].choose(rng).unwrap() {
        let duration_s = rng.random_range(1..20);
        let fault = format!("at_s = {fault_at_s}\nkind = \"{kind}\"\nduration_s = {duration_s}");
        writeln!(text, "\n[[faults]]\n{fault}\nvalidators = [0]").unwrap();
    }
    text
}

fn check_seeds(seeds: Range<u64>) {
    let run_seed = |seed| {
        let plan = Plan::new(Scenario::parse(&generate_scenario(seed)).unwrap()).unwrap();
        let report = simulate(Arc::new(plan), &mut |_, _, _| {});
        // A run without a block fails.
        (seed, report.time_error_max_ms.unwrap_or(f64::INFINITY), report.penalized_honest_count)
    };
    let mut results: Vec<_> = seeds.clone().into_par_iter().map(run_seed).collect();
    let max_error_ms = results.iter().map(|result| result.1).fold(0.0, f64::max);
    println!("seeds {seeds:?}: time_error_max_ms is {max_error_ms:.1}");
    results.retain(|&(_, error_ms, penalized)| error_ms > MAX_TIME_ERROR_MS || penalized > 0);
    if let Some(&(seed, ..)) = results.first() {
        panic!(
            "{} failures (seed, time_error_max_ms, penalized_honest_count): {results:.1?}\n\n{}",
            results.len(),
            generate_scenario(seed)
        );
    }
}

#[test]
fn block_time_is_within_50_ms_on_the_first_seeds() {
    check_seeds(0..24);
}

#[test]
#[ignore = "takes about a CPU hour"]
fn block_time_is_within_50_ms_on_1000_seeds() {
    check_seeds(1_000_000..1_001_000);
}
