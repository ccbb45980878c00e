//! When simulated validators release their opening shares.

use std::sync::Arc;

use dalton_simulator::history::Observation;
use dalton_simulator::plan::Plan;
use dalton_simulator::scenario::Scenario;
use dalton_simulator::simulator::simulate;
use dalton_types::{Timestamp, ValidatorIndex};

#[test]
fn a_restarted_validator_releases_its_shares_at_the_start_of_a_backlog() {
    let scenario = Scenario::parse(include_str!(
        "../../../scenarios/tests/small/sealed-backlog-after-restart.toml"
    ));
    let plan = Arc::new(Plan::new(scenario.unwrap()).unwrap());
    let (mut committed_ms, mut release_lags_ms) = (Timestamp(0), Vec::new());
    simulate(plan, &mut |at, validator, observation| match observation {
        _ if validator != ValidatorIndex(3) => {}
        Observation::Commit(commit) => committed_ms = commit.time_ms,
        Observation::ShareRelease(_) => {
            release_lags_ms.push(at.to_timestamp().get_ms_since(committed_ms))
        }
        _ => {}
    });
    assert!(release_lags_ms[0] > 60_000, "release_lags_ms={release_lags_ms:?}");
}
