//! Repairs of sources that were all wrong, while the validators run or wait for a quorum.

use crate::machine::{HOUR, MILLISECOND, SECOND};
use crate::simulation::Mesh;

const UNDISCIPLINED_BOUND_NS: Option<i64> = Some(16 * SECOND);

/// The sources state no useful error bound, and each one-way delay is `delay_ms`.
fn create_mesh(errors_ns: [i64; 4], delay_ms: i64) -> Mesh {
    let mut mesh = Mesh::new(&[1; 4], 1);
    mesh.network.change_paths(|_, _, path| path.delay_ns = delay_ms * MILLISECOND);
    for (machine, error_ns) in mesh.machines.iter_mut().zip(errors_ns) {
        machine.step_source(error_ns, UNDISCIPLINED_BOUND_NS);
        machine.discipline_interval_ns = SECOND;
    }
    mesh
}

#[test]
fn clocks_follow_repaired_sources_that_stay_50_ms_apart() {
    for error_ns in [-15 * SECOND, HOUR] {
        let mut mesh = create_mesh([error_ns; 4], 1).start_all();
        for (index, residual_ms) in [25, 25, -25, -25].into_iter().enumerate() {
            mesh.run_for(3 * SECOND);
            mesh.machines[index].source_error_ns = residual_ms * MILLISECOND;
        }
        mesh.run_for(3 * SECOND);
        mesh.run_for(10 * SECOND).assert_within(10.0, 52.0);
    }
}

#[test]
fn one_unrepaired_source_holds_no_clock_further_than_a_leap_second() {
    let mut mesh = create_mesh([-HOUR; 4], 1).start_all();
    for (index, residual_ms) in [50, 0, -50].into_iter().enumerate() {
        mesh.run_for(3 * SECOND);
        mesh.machines[index].source_error_ns = residual_ms * MILLISECOND;
    }
    mesh.run_for(4 * SECOND);
    mesh.run_for(10 * SECOND).assert_within(50.0, 1200.0);
}

/// The source of validator 0 is disciplined, and accurate throughout.
#[test]
fn slewed_repair_restores_the_caps_and_convicts_nobody() {
    let slow_ns = -600 * MILLISECOND;
    let mut mesh = create_mesh([15 * MILLISECOND, slow_ns, slow_ns, slow_ns], 1);
    mesh.machines[0].stated_error_ns = None;
    let mut mesh = mesh.start_all();
    mesh.run_for(4 * SECOND);
    mesh.machines[1].source_error_ns = 15 * MILLISECOND;
    for _ in 0..39_000 {
        mesh.machines[2..].iter_mut().for_each(|machine| machine.source_error_ns += 15_000);
        mesh.run_for(MILLISECOND);
    }
    mesh.run_for(3 * SECOND);
    assert!((0..4).all(|index| !mesh.get_clock(index).is_cap_lifted()));
    mesh.run_for(30 * SECOND).assert_within(50.0, 45.0);
    assert_eq!(mesh.list_penalized(), [0; 0]);
}

/// No hard interval refutes the false bounds, so the calibration takes the error for asymmetry.
#[test]
fn calibration_under_a_false_error_bound_lifts_no_cap_after_the_repair() {
    let mut mesh = create_mesh([0, 0, 90 * MILLISECOND, 90 * MILLISECOND], 120);
    mesh.machines.iter_mut().for_each(|machine| machine.stated_error_ns = Some(MILLISECOND));
    let mut mesh = mesh.start_all();
    mesh.run_for(10 * SECOND);
    for machine in &mut mesh.machines {
        machine.step_source(-machine.source_error_ns, UNDISCIPLINED_BOUND_NS);
    }
    mesh.run_for(5 * SECOND);
    assert!((0..4).all(|index| !mesh.get_clock(index).is_cap_lifted()));
}

#[test]
fn provisional_clock_follows_steps_and_slews_of_its_source_in_both_directions() {
    for (change_ns, step_count) in [(HOUR, 1), (-HOUR, 1), (SECOND, 1000), (-SECOND, 1000)] {
        let mut mesh = create_mesh([-change_ns, 0, 0, 0], 1);
        mesh.start_process(0);
        for _ in 0..step_count {
            mesh.run_for(20 * MILLISECOND);
            mesh.machines[0].source_error_ns += change_ns / step_count;
        }
        mesh.run_for(SECOND);
        let error_ns = mesh.machines[0].read_error_ns(mesh.now_ns);
        assert!(error_ns.abs() <= 5 * MILLISECOND, "change_ns={change_ns}, error_ns={error_ns}");
    }
}

#[test]
fn step_before_the_first_quorum_leaves_no_clock_an_hour_ahead() {
    for third_error_ns in [-50 * MILLISECOND, HOUR] {
        let mut mesh = create_mesh([HOUR, HOUR, third_error_ns, 0], 10);
        (0..2).for_each(|index| mesh.start_process(index));
        mesh.run_for(2 * SECOND);
        (mesh.machines[0].source_error_ns, mesh.machines[1].source_error_ns) =
            (50 * MILLISECOND, 0);
        mesh.run_for(2 * SECOND);
        mesh.start_process(2);
        mesh.run_for(5 * SECOND).assert_within(50.0, 75.0);
    }
}

/// Neither side of the split has a majority of the stake.
#[test]
fn halves_that_aligned_to_different_times_agree_again() {
    let mut mesh = create_mesh([0, 0, -HOUR, -HOUR], 10);
    mesh.network.change_paths(|sender, recipient, path| {
        path.is_connected =
            ![(0, 2), (1, 3)].contains(&(sender.min(recipient), sender.max(recipient)));
    });
    let mut mesh = mesh.start_all();
    assert!(mesh.run_for(3 * SECOND).spread_ms > 3e6);
    mesh.network.change_paths(|_, _, path| path.is_connected = true);
    mesh.run_for(4 * SECOND);
    mesh.run_for(5 * SECOND).assert_within(50.0, 3.7e6);
}
