//! Undisciplined sources that drift by up to 50 ppm during network faults and outages.

use std::f64::consts::TAU;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::machine::{HOUR, MILLISECOND, SECOND};
use crate::simulation::Mesh;

/// One block interval.
const MAX_SPREAD_MS: f64 = 150.0;
/// Slewing at 2 ms per second removes the drift of the longest outage within this time.
const CONVERGENCE_NS: i64 = 120 * SECOND;

fn start_drifting_mesh() -> Mesh {
    let mut mesh = Mesh::new(&[1; 4], 1).with_sources(1, 0);
    mesh.machines[0].drift_ppm = -50;
    mesh.machines[3].drift_ppm = 50;
    mesh.network.change_paths(|_, _, path| path.delay_ns = 120 * MILLISECOND);
    let mut mesh = mesh.start_all();
    mesh.run_for(10 * SECOND);
    mesh
}

fn add_delay(mesh: &mut Mesh, delay_ns: i64) {
    mesh.network.change_paths(|_, _, path| path.delay_ns += delay_ns);
}

/// Disconnects all validators for `duration_ns`. Probes then queue for `queueing_ns` during 5 s.
fn run_outage(mesh: &mut Mesh, duration_ns: i64, queueing_ns: i64, has_reboot: bool) {
    mesh.is_committing = false;
    mesh.network.change_paths(|_, _, path| path.is_connected = false);
    if has_reboot {
        mesh.machines.iter_mut().for_each(|machine| machine.clock = None);
    }
    mesh.run_for(duration_ns);
    mesh.is_committing = true;
    mesh.network.change_paths(|_, _, path| path.is_connected = true);
    add_delay(mesh, queueing_ns);
    if has_reboot {
        (0..mesh.machines.len()).for_each(|index| reboot_machine(mesh, index));
    }
    mesh.run_for(5 * SECOND);
    add_delay(mesh, -queueing_ns);
    mesh.run_for(CONVERGENCE_NS);
}

fn reboot_machine(mesh: &mut Mesh, index: usize) {
    mesh.machines[index].reset_uptime(mesh.now_ns);
    mesh.start_process(index);
}

/// Oscillates each one-way delay for 7 periods of 50 s at a constant round trip. Returns the largest spread.
fn run_oscillation(mesh: &mut Mesh, amplitude_ns: i64) -> f64 {
    run_waveform(mesh, amplitude_ns, 50, 350, WAVEFORMS[0])
}

/// A sine, a square wave and two sawtooth waves. Each maps a phase from 0 to 1 to a shift that starts at 0.
const WAVEFORMS: [fn(f64) -> f64; 4] = [
    |phase| (phase * TAU).sin(),
    |phase| if phase == 0.0 { 0.0 } else { (0.5 - phase).signum() },
    |phase| 2.0 * (phase + 0.5).fract() - 1.0,
    |phase| 1.0 - 2.0 * (phase + 0.5).fract(),
];

fn run_waveform(
    mesh: &mut Mesh,
    amplitude_ns: i64,
    period_s: i32,
    duration_s: i32,
    waveform: fn(f64) -> f64,
) -> f64 {
    let get_shift_ns = |time_s: i32| {
        (amplitude_ns as f64 * waveform(f64::from(time_s % period_s) / f64::from(period_s))) as i64
    };
    let run_second = |time_s| {
        let change_ns = get_shift_ns(time_s + 1) - get_shift_ns(time_s);
        mesh.network.change_paths(|sender, recipient, path| {
            path.delay_ns += if sender < recipient { change_ns } else { -change_ns };
        });
        mesh.run_for(SECOND).spread_ms
    };
    (0..duration_s).map(run_second).fold(0.0, f64::max)
}

#[test]
fn clocks_converge_after_an_outage_that_ends_with_queueing() {
    for has_reboot in [false, true] {
        let mut mesh = start_drifting_mesh();
        run_outage(&mut mesh, 2400 * SECOND, 120 * MILLISECOND, has_reboot);
        mesh.run_for(60 * SECOND).assert_within(50.0, 131.0);
    }
}

#[test]
fn oscillating_delay_preserves_the_drift_correction() {
    let mut mesh = start_drifting_mesh();
    mesh.run_for(2400 * SECOND);
    let spread_ms = run_oscillation(&mut mesh, 10 * MILLISECOND);
    assert!(spread_ms <= 50.0, "spread_ms={spread_ms}");
    mesh.run_for(60 * SECOND).assert_within(50.0, 142.0);
}

#[test]
fn delay_that_oscillates_by_40_ms_preserves_the_drift_correction() {
    let mut mesh = start_drifting_mesh();
    mesh.run_for(2400 * SECOND);
    let spread_ms = run_oscillation(&mut mesh, 40 * MILLISECOND);
    assert!(spread_ms <= 50.0, "spread_ms={spread_ms}");
}

#[test]
fn drift_is_corrected_while_the_delay_oscillates() {
    let mut mesh = start_drifting_mesh();
    let spread_ms =
        (0..10).map(|_| run_oscillation(&mut mesh, 10 * MILLISECOND)).fold(0.0, f64::max);
    assert!(spread_ms <= 50.0, "spread_ms={spread_ms}");
}

#[test]
fn delay_that_oscillates_by_80_ms_preserves_the_drift_correction() {
    let mut mesh = start_drifting_mesh();
    mesh.run_for(2400 * SECOND);
    run_oscillation(&mut mesh, 80 * MILLISECOND);
    mesh.run_for(200 * SECOND);
    let spread_ms = mesh.run_for(60 * SECOND).spread_ms;
    assert!(spread_ms <= MAX_SPREAD_MS, "the oscillation has left the clocks {spread_ms} ms apart");
}

#[test]
fn no_waveform_of_the_delay_ends_the_drift_correction() {
    let mut max_spread_ms = 0.0_f64;
    for drift_duration_s in [0, 600, 1200, 2400] {
        for (amplitude_ms, period_s) in [(60, 50), (80, 10), (80, 50), (110, 50), (80, 350)] {
            let spreads_ms = WAVEFORMS.map(|waveform| {
                let mut mesh = start_drifting_mesh();
                mesh.run_for(drift_duration_s * SECOND);
                let spread_ms =
                    run_waveform(&mut mesh, amplitude_ms * MILLISECOND, period_s, 700, waveform);
                [spread_ms, mesh.run_for(HOUR - mesh.now_ns).spread_ms]
            });
            println!(
                "after {drift_duration_s} s, ±{amplitude_ms} ms, period {period_s} s: {spreads_ms:.0?}"
            );
            max_spread_ms = spreads_ms.into_iter().flatten().fold(max_spread_ms, f64::max);
        }
    }
    assert!(max_spread_ms <= MAX_SPREAD_MS, "max_spread_ms={max_spread_ms}");
}

/// Returns the largest spread in an hour of random faults, except during [`run_outage`].
fn run_random_faults(seed: u64) -> f64 {
    let mut rng = SmallRng::seed_from_u64(seed);
    let validator_count = [4, 7][seed as usize % 2];
    let mut mesh = Mesh::new(&vec![1; validator_count], seed).with_sources(1, 50);
    // Keeps each delay positive under the largest route change and oscillation.
    add_delay(&mut mesh, 30 * MILLISECOND);
    let initial_paths = mesh.network.paths.clone();
    let mut mesh = mesh.start_all();
    let mut max_spread_ms = mesh.run_for(10 * SECOND).spread_ms;
    while mesh.now_ns < HOUR {
        let mut congestion_ns = 0;
        match rng.random_range(0..6) {
            0 => {
                let duration_ns = (rng.random_range(10..2400) * SECOND).min(HOUR - mesh.now_ns);
                let queueing_ns = rng.random_range(0..150 * MILLISECOND);
                run_outage(&mut mesh, duration_ns, queueing_ns, rng.random());
            }
            1 => {
                let index = rng.random_range(0..validator_count);
                reboot_machine(&mut mesh, index);
            }
            2 => mesh.network.mean_queueing_ns = rng.random_range(0..15 * MILLISECOND),
            3 => congestion_ns = rng.random_range(0..50 * MILLISECOND),
            4 => {
                let sender = rng.random_range(0..validator_count);
                for (path, initial) in
                    mesh.network.paths[sender].iter_mut().zip(&initial_paths[sender])
                {
                    path.delay_ns = initial.delay_ns + rng.random_range(-15..=15) * MILLISECOND;
                }
            }
            _ => {
                let amplitude_ns = rng.random_range(0..12 * MILLISECOND);
                max_spread_ms = max_spread_ms.max(run_oscillation(&mut mesh, amplitude_ns));
            }
        }
        add_delay(&mut mesh, congestion_ns);
        let extremes = mesh.run_for(rng.random_range(30..180) * SECOND);
        max_spread_ms = max_spread_ms.max(extremes.spread_ms);
        add_delay(&mut mesh, -congestion_ns);
        assert!(mesh.are_honest_synchronized(), "seed={seed}");
    }
    assert_eq!(mesh.count_penalized_honest(), 0, "seed={seed}");
    max_spread_ms
}

#[test]
fn spread_stays_within_a_block_interval_under_random_faults() {
    let spreads_ms: Vec<f64> = (0..40).map(run_random_faults).collect();
    println!("spreads_ms={spreads_ms:.0?}");
    assert!(spreads_ms.iter().all(|&spread_ms| spread_ms <= MAX_SPREAD_MS));
}

#[test]
fn clocks_with_accurate_undisciplined_sources_are_accurate_after_any_waveform() {
    for (amplitude_ms, period_s) in [(60, 50), (80, 10), (80, 50), (110, 50), (80, 350)] {
        let results_ms = WAVEFORMS.map(|waveform| {
            let mut mesh = Mesh::new(&[1; 4], 1).with_sources(1, 0);
            mesh.network.change_paths(|_, _, path| path.delay_ns = 120 * MILLISECOND);
            let mut mesh = mesh.start_all();
            mesh.run_for(2400 * SECOND);
            let spread_ms =
                run_waveform(&mut mesh, amplitude_ms * MILLISECOND, period_s, 700, waveform);
            [spread_ms, mesh.run_for(600 * SECOND).error_ms]
        });
        println!(
            "±{amplitude_ms} ms, period {period_s} s: spread and later error {results_ms:.0?}"
        );
        assert!(results_ms.iter().all(|&[_, error_ms]| error_ms <= 50.0));
    }
}
