//! Commits of simulated validators during and after an overload of their links.

use std::sync::Arc;

use dalton_bench::plan::Plan;
use dalton_bench::scenario::Scenario;
use dalton_bench::simulator::simulate;

/// The six links of each validator share 1 Mbit/s. The load is `burst_tx_per_s` for 1.5 s.
fn measure_max_commit_gap_ms(burst_tx_per_s: u32) -> f64 {
    let text = format!(
        "warm_up_s = 3
         duration_s = 8
         validators = {{ count = 7, bandwidth_mbit_per_s = 1 }}
         network.topology = 'reference'

         [load]
         tx_per_s = 20
         account_count = 20_000
         zipf_skew = 0
         overload_timeout_ms = 0
         segments = [{{ at_s = 1, tx_per_s = {burst_tx_per_s} }}, {{ at_s = 2.5, tx_per_s = 20 }}]"
    );
    let plan = Plan::new(Scenario::parse(&text).unwrap()).unwrap();
    simulate(Arc::new(plan), &mut |_, _, _| {}).max_commit_gap_ms.unwrap()
}

#[test]
#[should_panic(expected = "commits paused")]
fn known_issue_a_burst_on_very_slow_links_pauses_commits() {
    assert!(measure_max_commit_gap_ms(20) <= 2000.0);
    let gap_ms = measure_max_commit_gap_ms(7000);
    assert!(gap_ms <= 2000.0, "commits paused for {gap_ms} ms");
}
