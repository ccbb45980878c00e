//! Delay that moves between the directions of paths, while accurate sources are undisciplined.

use crate::cap::{add_reverse_delay, create_mesh};
use crate::faults::add_one_way_delay;
use crate::machine::{HOUR, MILLISECOND, SECOND};
use crate::simulation::Mesh;

const SHIFT_NS: i64 = 100 * MILLISECOND;

/// Returns a mesh whose calibrations are so old that drift could explain an offset of [`SHIFT_NS`].
fn start_mesh(max_error_ms: i64, seed: u64) -> Mesh {
    let mut mesh = create_mesh(max_error_ms, 0, seed);
    add_one_way_delay(&mut mesh, SHIFT_NS);
    add_reverse_delay(&mut mesh, SHIFT_NS);
    let mut mesh = mesh.start_all();
    mesh.run_for(HOUR / 3);
    mesh
}

fn shift_delay(mesh: &mut Mesh, shift_ns: i64) {
    add_one_way_delay(mesh, shift_ns);
    add_reverse_delay(mesh, -shift_ns);
}

#[track_caller]
fn assert_accurate_for(mesh: &mut Mesh, duration_s: i64) {
    let error_ms = mesh.run_for(duration_s * SECOND).error_ms;
    assert!(error_ms <= 50.0, "time_accuracy: a corrected clock is {error_ms:.1} ms off");
    assert!(mesh.are_honest_synchronized());
}

fn assert_accurate_during_shift(mut mesh: Mesh, rate_ppm: i64) {
    println!("rate_ppm={rate_ppm}");
    for _ in 0..SHIFT_NS / (1000 * rate_ppm.abs()) {
        shift_delay(&mut mesh, 1000 * rate_ppm);
        assert_accurate_for(&mut mesh, 1);
    }
    assert_accurate_for(&mut mesh, 100);
}

#[test]
fn shift_at_any_rate_above_drift_keeps_the_clocks_accurate() {
    for (seed, rate_ppm) in (0..).zip([150, -200, 500, -1900, 20_000]) {
        assert_accurate_during_shift(start_mesh(20, seed), rate_ppm);
    }
}

#[test]
fn queueing_delay_does_not_hide_a_shift() {
    let mut mesh = start_mesh(1, 1);
    mesh.network.mean_queueing_ns = 15 * MILLISECOND;
    assert_accurate_during_shift(mesh, 200);
}

#[test]
fn gradual_decrease_long_after_an_increase_in_the_other_direction_keeps_the_clocks_accurate() {
    let mut mesh = start_mesh(1, 2);
    add_one_way_delay(&mut mesh, SHIFT_NS);
    assert_accurate_for(&mut mesh, 1200);
    for _ in 0..SHIFT_NS / MILLISECOND {
        add_reverse_delay(&mut mesh, -MILLISECOND);
        assert_accurate_for(&mut mesh, 1);
    }
    assert_accurate_for(&mut mesh, 100);
}

#[test]
fn shift_during_a_partition_keeps_the_clocks_accurate() {
    let mut mesh = start_mesh(1, 3);
    mesh.network.change_paths(|_, _, path| path.is_connected = false);
    mesh.run_for(60 * SECOND);
    shift_delay(&mut mesh, SHIFT_NS);
    mesh.network.change_paths(|_, _, path| path.is_connected = true);
    assert_accurate_for(&mut mesh, 100);
}

#[test]
fn shift_while_all_validators_are_down_keeps_the_clocks_accurate() {
    for has_rebooted in [false, true] {
        let mut mesh = start_mesh(1, 4);
        mesh.machines.iter_mut().for_each(|machine| machine.clock = None);
        mesh.run_for(60 * SECOND);
        shift_delay(&mut mesh, SHIFT_NS);
        if has_rebooted {
            mesh.machines.iter_mut().for_each(|machine| machine.reset_uptime(mesh.now_ns));
        }
        assert_accurate_for(&mut mesh.start_all(), 100);
    }
}

/// Every measurement equals that of sources which drift by 50 ppm in opposite directions.
#[test]
#[should_panic(expected = "time_accuracy: a corrected clock is")]
fn known_issue_asymmetry_that_shifts_at_the_rate_of_drift_moves_undisciplined_clocks() {
    assert_accurate_during_shift(start_mesh(1, 5), 100);
}
