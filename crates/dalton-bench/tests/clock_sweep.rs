//! `time_accuracy` on random clusters whose honest sources stay within 20 ms of the reference,
//! with drift, path asymmetry of up to 300 ms and Byzantine validators that steer the clocks.

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use dalton_bench::history::{Observation, ReferenceTime};
use dalton_bench::plan::Plan;
use dalton_bench::report::Guarantee;
use dalton_bench::scenario::Scenario;
use dalton_bench::simulator::simulate;
use dalton_types::ValidatorIndex;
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
const OUTAGE_VALIDATOR: ValidatorIndex = ValidatorIndex(0);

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
        writeln!(text, "\n[[faults]]\n{fault}\nvalidators = [{OUTAGE_VALIDATOR}]").unwrap();
    }
    text
}

/// Returns the largest error of a block's time or of an honest time vote, and the failure if any.
fn run_seed(seed: u64) -> (f64, Option<String>) {
    let text = generate_scenario(seed);
    let plan = Arc::new(Plan::new(Scenario::parse(&text).unwrap()).unwrap());
    let (mut vote_error_ms, mut outage_lateness_ms) = (0.0_f64, 0);
    let report = simulate(plan.clone(), &mut |_, validator, observation| {
        if let Observation::TimeVote { reading, read_at } = observation
            && !plan.byzantine.contains(validator)
        {
            let signed_at = ReferenceTime::from_timestamp(reading.timestamp_ms);
            vote_error_ms = vote_error_ms.max(signed_at.get_ms_since(*read_at).abs());
        }
        if let Observation::Commit(commit) = observation
            && plan.scenario.faults.len() > 1
            && !plan.byzantine.contains(OUTAGE_VALIDATOR)
        {
            for reading in commit.readings.iter().filter(|it| it.validator == OUTAGE_VALIDATOR) {
                let lateness_ms =
                    reading.timestamp_ms.min(commit.time_ms).get_ms_since(reading.close_ms);
                outage_lateness_ms = outage_lateness_ms.max(lateness_ms);
            }
        }
    });
    let block_error_ms = report.time_error_max_ms.expect("the run commits blocks");
    // After an outage a validator reads its clock late, and a block can take that correct reading.
    // `time_error_max_ms` counts the lateness as error; the `time_accuracy` check does not.
    let error_ms = vote_error_ms.max(block_error_ms - outage_lateness_ms as f64);
    let skipped_count = report.cases.get_count(Guarantee::TimeAccuracy).skipped;
    let has_violation = report.violations.iter().any(|violation| {
        matches!(violation.guarantee, Guarantee::TimeAccuracy | Guarantee::HonestTimeRange)
    });
    let has_failed = error_ms > MAX_TIME_ERROR_MS
        || has_violation
        || skipped_count > 0
        || report.penalized_honest_count > 0;
    (error_ms, has_failed.then(|| format!("error {error_ms:.1} ms\n{report}\n{text}")))
}

fn check_seeds(seeds: Range<u64>) {
    let results: Vec<_> = seeds.clone().into_par_iter().map(run_seed).collect();
    let max_error_ms = results.iter().map(|result| result.0).fold(0.0, f64::max);
    println!("seeds {seeds:?}: the largest error is {max_error_ms:.1} ms");
    let failures: Vec<_> = results.into_iter().filter_map(|result| result.1).collect();
    assert!(failures.is_empty(), "{} seeds fail; the first:\n{}", failures.len(), failures[0]);
}

#[test]
fn block_time_is_within_50_ms_on_the_first_seeds() {
    check_seeds(0..24);
}

#[test]
#[ignore = "takes about 15 CPU minutes in a release build"]
fn block_time_is_within_50_ms_on_1000_seeds() {
    check_seeds(2_000_000..2_001_000);
}
