//! Every guarantee on random clusters whose honest sources stay within 20 ms of the reference,
//! with drift, path asymmetry of up to 300 ms and Byzantine validators that steer the clocks.

mod common;

use std::fmt::Write;
use std::sync::Arc;

use dalton_simulator::history::{Observation, ReferenceTime};
use dalton_simulator::plan::Plan;
use dalton_simulator::report::Report;
use dalton_simulator::scenario::Scenario;
use dalton_simulator::simulator::simulate;
use dalton_types::ValidatorIndex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use self::common::{check_failures, list_failed_checks};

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

[expect]
time_error_max_ms = {{ max = {MAX_TIME_ERROR_MS} }}
time_accuracy_skipped_count = {{ max = 0 }}
penalized_honest_count = {{ max = 0 }}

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

fn run_seed(seed: u64) -> Report {
    let text = generate_scenario(seed);
    let plan = Arc::new(Plan::new(Scenario::parse(&text).unwrap()).unwrap());
    let mut vote_error_ms = 0.0_f64;
    let report = simulate(plan.clone(), &mut |_, validator, observation| {
        if let Observation::TimeVote { reading, read_at } = observation
            && !plan.byzantine.contains(validator)
        {
            let signed_at = ReferenceTime::from_timestamp(reading.timestamp_ms);
            vote_error_ms = vote_error_ms.max(signed_at.get_ms_since(*read_at).abs());
        }
    });
    assert!(vote_error_ms <= MAX_TIME_ERROR_MS, "a time vote is {vote_error_ms:.1} ms off\n{text}");
    if !report.is_success() {
        println!("seed {seed}: {:?} {:?}\n{text}", report.failures, report.violations.first());
    }
    report
}

fn check_seeds(seeds: impl Iterator<Item = u64> + Send, expected_failures: &[&str]) {
    let reports: Vec<_> = seeds.par_bridge().map(run_seed).collect();
    let expected = expected_failures.iter().map(|&name| name.to_owned()).collect();
    check_failures(&reports, &expected).unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn block_time_is_within_50_ms_on_the_first_seeds() {
    check_seeds(0..24, &[]);
}

#[test]
#[ignore = "takes several CPU hours"]
fn block_time_is_within_50_ms_on_2000_seeds() {
    check_seeds((1_000_000..1_001_000).chain(2_000_000..2_001_000), &[]);
}

/// The sources are 15 s fast when two validators crash, so the others vote at the cutoff's close. The
/// sources are then repaired, and a quorum returns before the true cutoff.
const PREMATURE_CUTOFF_VOTES: &str = r#"
duration_s = 28

[validators]
count = 4

[network]
topology = { regions = ["a", "b", "c", "d"], round_trip_ms = [[1, 300, 300, 300], [300, 1, 300, 300], [300, 300, 1, 300], [300, 300, 300, 1]] }

[load]
tx_per_s = 1

[[auctions]]
cutoff_s = 25
notice_s = 23
leads_ms = [260, 280, 300, 350, 400]

[[faults]]
at_s = 5
kind = "clock_step"
validators = [0, 1, 2, 3]
step_ms = 15000
duration_s = 5.5

[[faults]]
at_s = 9.85
kind = "kill"
validators = [2, 3]

[[faults]]
at_s = 11
kind = "restart"
validators = [2]
"#;

#[test]
fn cutoff_vote_from_before_a_backward_step_confirms_no_later_bid() {
    let plan = Plan::new(Scenario::parse(PREMATURE_CUTOFF_VOTES).unwrap()).unwrap();
    let report = simulate(Arc::new(plan), &mut |_, _, _| {});
    assert!(!list_failed_checks(&report).contains("confirmed_inclusion"), "{report}");
    assert!(report.refused_timely_bid_count >= 12, "{report}");
}

/// The logs of validators 2 and 3 reserve every slot up to the cutoff, so no validator can accept a bid.
#[test]
fn close_is_missed_if_a_backward_step_leaves_no_validator_that_accepts_bids() {
    let text = PREMATURE_CUTOFF_VOTES.replace("validators = [2]", "validators = [2, 3]");
    let plan = Plan::new(Scenario::parse(&text).unwrap()).unwrap();
    let report = simulate(Arc::new(plan), &mut |_, _, _| {});
    assert!(report.refused_timely_bid_count >= 12, "{report}");
    assert_eq!((report.flagged_auction_count, report.degraded_auction_count), (1, 0), "{report}");
}
