//! Prints the figures in `docs/time.md`.

use std::time::Instant;

use crate::faults::add_one_way_delay;
use crate::machine::{Behavior, HOUR, MILLISECOND, SECOND};
use crate::simulation::{BYZANTINE_VALIDATORS, Extremes, Mesh};

const SEED_COUNT: u64 = 3;

#[test]
#[ignore = "takes minutes; run with --release -- --ignored --nocapture"]
fn measure_an_hour_of_64_validators() {
    let ahead = Behavior::Shifted(2 * SECOND);
    let cases = [
        (1, 0, ahead, 0),
        (20, 0, ahead, 0),
        (20, 0, Behavior::Equivocating, 0),
        (1, 50, ahead, 0),
        (1, 50, Behavior::Equivocating, 0),
        (20, 50, Behavior::Equivocating, 0),
        (20, 0, ahead, 200),
        (1, 5, ahead, 50),
        (1, 5, ahead, 200),
    ];
    println!(
        "error_ms drift_ppm delay_ms spread_ms max_error_ms penalized_honest run_s byzantine_validators"
    );
    for (error_ms, drift_ppm, behavior, delay_ms) in cases {
        let start = Instant::now();
        let run_seed = move |seed| {
            let mesh = Mesh::new(&[1; 64], seed).with_sources(error_ms, drift_ppm);
            let mut mesh = mesh.with_byzantine_validators(BYZANTINE_VALIDATORS, behavior);
            add_one_way_delay(&mut mesh, delay_ms * MILLISECOND);
            let mut mesh = mesh.start_all();
            mesh.run_for(60 * SECOND);
            (mesh.run_for(HOUR - 60 * SECOND), mesh.count_penalized_honest())
        };
        let threads: Vec<_> =
            (0..SEED_COUNT).map(|seed| std::thread::spawn(move || run_seed(seed))).collect();
        let runs: Vec<(Extremes, usize)> =
            threads.into_iter().map(|thread| thread.join().unwrap()).collect();
        let spread_ms = runs.iter().map(|run| run.0.spread_ms).fold(0.0, f64::max);
        let max_error_ms = runs.iter().map(|run| run.0.error_ms).fold(0.0, f64::max);
        let penalized_count: usize = runs.iter().map(|run| run.1).sum();
        let run_s = start.elapsed().as_secs();
        println!(
            "{error_ms:8} {drift_ppm:9} {delay_ms:8} {spread_ms:9.1} {max_error_ms:12.1} {penalized_count:16} {run_s:5} {behavior:?}"
        );
        assert_eq!(penalized_count, 0);
    }
}
