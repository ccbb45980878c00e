//! Every honest clock stays within 45 ms of the reference while the honest sources are within 20 ms.

use crate::faults::add_one_way_delay;
use crate::machine::{Behavior, HOUR, MILLISECOND, SECOND};
use crate::simulation::Mesh;

/// The Byzantine validators claim every disagreement, so one honest witness would lift a cap.
fn create_mesh(max_error_ms: i64, max_drift_ppm: i64, seed: u64) -> Mesh {
    Mesh::new(&[1; 7], seed)
        .with_sources(max_error_ms, max_drift_ppm)
        .with_byzantine_validators(5..7, Behavior::ShiftedAndDrifting(2 * SECOND))
}

/// Delays the paths that [`add_one_way_delay`] leaves, from an odd validator to an even one.
fn add_reverse_delay(mesh: &mut Mesh, delay_ns: i64) {
    mesh.network.change_paths(|sender, recipient, path| {
        path.delay_ns += delay_ns * i64::from(sender % 2 > recipient % 2);
    });
}

#[track_caller]
fn assert_capped_for(mesh: &mut Mesh, duration_ns: i64) {
    mesh.run_for(duration_ns).assert_within(90.1, 45.1);
    assert!((0..5).all(|index| !mesh.get_clock(index).is_cap_lifted()));
}

#[test]
fn drift_within_20_ms_lifts_no_cap_under_asymmetry_with_or_without_error_bounds() {
    for (seed, delay_ms) in (0..).zip([70, 200, 300]) {
        for stated_error_ns in [None, Some(16 * SECOND)] {
            let mut mesh = create_mesh(2, 60, seed);
            mesh.machines.iter_mut().for_each(|machine| machine.stated_error_ns = stated_error_ns);
            add_one_way_delay(&mut mesh, delay_ms * MILLISECOND);
            assert_capped_for(&mut mesh.start_all(), 300 * SECOND);
        }
    }
}

#[test]
fn delay_that_changes_direction_abruptly_lifts_no_cap() {
    for overlap_ns in [0, 60 * SECOND] {
        let mut mesh = create_mesh(1, 0, 3);
        add_one_way_delay(&mut mesh, 200 * MILLISECOND);
        let mut mesh = mesh.start_all();
        mesh.run_for(60 * SECOND);
        add_reverse_delay(&mut mesh, 200 * MILLISECOND);
        mesh.run_for(overlap_ns);
        add_one_way_delay(&mut mesh, -200 * MILLISECOND);
        assert_capped_for(&mut mesh, 200 * SECOND);
    }
}

/// Moves 100 ms of delay to the other direction in 500 s. Returns the mesh and the largest error.
fn shift_delay_slowly(discipline_interval_ns: i64) -> (Mesh, f64) {
    let mut mesh = create_mesh(1, 0, 4);
    for machine in &mut mesh.machines {
        machine.discipline_interval_ns = discipline_interval_ns;
    }
    add_one_way_delay(&mut mesh, 100 * MILLISECOND);
    add_reverse_delay(&mut mesh, 100 * MILLISECOND);
    let mut mesh = mesh.start_all();
    let shift_delay = |_| {
        add_one_way_delay(&mut mesh, MILLISECOND / 5);
        add_reverse_delay(&mut mesh, -MILLISECOND / 5);
        mesh.run_for(SECOND).error_ms
    };
    let error_ms = (0..500).map(shift_delay).fold(0.0, f64::max);
    println!("discipline interval {discipline_interval_ns} ns: error {error_ms:.1} ms");
    (mesh, error_ms)
}

/// Without discipline, every measurement equals that of sources which drift apart by 200 ppm.
#[test]
fn delay_that_changes_direction_slowly_lifts_only_the_caps_of_undisciplined_sources() {
    for (discipline_interval_ns, is_capped) in [(16 * SECOND, true), (i64::MAX, false)] {
        let (mesh, error_ms) = shift_delay_slowly(discipline_interval_ns);
        assert_eq!(mesh.get_clock(0).is_cap_lifted(), !is_capped);
        // A lifted cap allows half of the 200 ms of asymmetry beyond a source error of 20 ms.
        assert!(error_ms <= if is_capped { 45.1 } else { 120.0 });
    }
}

#[test]
#[should_panic(expected = "time_accuracy: a corrected clock is")]
fn known_issue_shifting_asymmetry_moves_undisciplined_clocks() {
    let (_, error_ms) = shift_delay_slowly(i64::MAX);
    assert!(error_ms <= 50.0, "time_accuracy: a corrected clock is {error_ms:.1} ms off");
}

/// Moves 98 ms of delay at 1,000 ppm, a rate that no permitted drift explains.
#[test]
#[should_panic(expected = "time_accuracy: a corrected clock is")]
fn known_issue_asymmetry_that_shifts_faster_than_drift_moves_an_undisciplined_clock() {
    let mut mesh = Mesh::new(&[1; 4], 1).with_sources(1, 0);
    mesh.machines.iter_mut().for_each(|machine| machine.stated_error_ns = Some(50 * MILLISECOND));
    mesh.network.change_paths(|_, _, path| path.delay_ns = 100 * MILLISECOND);
    let mut mesh = mesh.start_all();
    mesh.run_for(5 * SECOND);
    for _ in 0..98 {
        for peer in 0..3 {
            mesh.network.paths[3][peer].delay_ns += MILLISECOND;
            mesh.network.paths[peer][3].delay_ns -= MILLISECOND;
        }
        mesh.run_for(SECOND);
    }
    let error_ms = mesh.run_for(27 * SECOND).error_ms;
    assert!(error_ms <= 50.0, "time_accuracy: a corrected clock is {error_ms:.1} ms off");
}

/// The round trip between two regions stays at 320 ms, and the chain is a month old.
#[test]
fn asymmetry_that_shifts_during_a_restart_or_an_outage_lifts_no_cap() {
    for (restarted_indexes, has_rebooted) in
        [(0..7, false), (0..7, true), (0..3, true), (0..0, false)]
    {
        let set_delays = |mesh: &mut Mesh, shift_ms: i64| {
            mesh.network.change_paths(|sender, recipient, path| {
                let direction = i64::from(recipient < 3) - i64::from(sender < 3);
                path.delay_ns = (direction.abs() * 160 + direction * shift_ms) * MILLISECOND;
                path.is_connected = true;
            });
        };
        let mut mesh = Mesh::new(&[1; 7], 1).with_sources(1, 0);
        mesh.machines.iter_mut().for_each(|machine| machine.stated_error_ns = Some(16 * SECOND));
        set_delays(&mut mesh, 0);
        let mut mesh = mesh.start_all();
        mesh.run_for(5 * SECOND);
        mesh.now_ns += 720 * HOUR;
        mesh.run_for(600 * SECOND);
        mesh.network.change_paths(|_, _, path| path.is_connected = false);
        mesh.run_for(5 * SECOND);
        set_delays(&mut mesh, 158);
        for index in restarted_indexes {
            if has_rebooted {
                mesh.machines[index].reset_uptime(mesh.now_ns);
            }
            mesh.start_process(index);
        }
        assert_capped_for(&mut mesh, 120 * SECOND);
    }
}

/// Sets the one-way delays into and out of the region of validators 0 to 2.
fn set_region_delays(mesh: &mut Mesh, inbound_ms: i64, outbound_ms: i64) {
    mesh.network.change_paths(|sender, recipient, path| {
        let delay_ms = if recipient < 3 { inbound_ms } else { outbound_ms };
        path.delay_ns = delay_ms * MILLISECOND * i64::from((sender < 3) != (recipient < 3));
    });
}

fn create_undisciplined_mesh() -> Mesh {
    let mut mesh = Mesh::new(&[1; 7], 1).with_sources(1, 0);
    mesh.machines.iter_mut().for_each(|machine| machine.stated_error_ns = Some(16 * SECOND));
    mesh
}

/// Changes the delay of one direction at each of two restarts, which are `interval_ns` apart.
fn change_routes_at_two_restarts(interval_ns: i64) -> Mesh {
    let mut mesh = create_undisciplined_mesh();
    set_region_delays(&mut mesh, 160, 160);
    for (duration_ns, outbound_ms) in [(20 * SECOND, 160), (interval_ns, 2)] {
        mesh = mesh.start_all();
        mesh.run_for(duration_ns);
        mesh.machines.iter_mut().for_each(|machine| machine.clock = None);
        mesh.run_for(SECOND);
        set_region_delays(&mut mesh, 318, outbound_ms);
    }
    mesh.start_all()
}

#[test]
fn route_changes_at_two_restarts_lift_no_cap() {
    for interval_s in [18, 90, 200, 900, 36_000] {
        assert_capped_for(&mut change_routes_at_two_restarts(interval_s * SECOND), 120 * SECOND);
    }
}

/// The initial error of validators 0 to 2 cancels the asymmetry, so the links seem symmetric.
fn repair_sources_on_asymmetric_path(error_ms: i64, duration_ms: i64) -> Mesh {
    let mut mesh = create_undisciplined_mesh();
    set_region_delays(&mut mesh, 160 + error_ms, 160 - error_ms);
    mesh.machines[..3].iter_mut().for_each(|it| it.source_error_ns -= error_ms * MILLISECOND);
    let mut mesh = mesh.start_all();
    mesh.run_for(10 * SECOND);
    for _ in 0..duration_ms {
        for machine in &mut mesh.machines[..3] {
            machine.source_error_ns += error_ms * MILLISECOND / duration_ms;
        }
        mesh.run_for(MILLISECOND);
    }
    mesh.run_for(10 * SECOND);
    mesh
}

#[test]
fn clocks_follow_a_repair_of_sources_behind_an_asymmetric_path() {
    for error_ms in [158_i64, 90, 70, -70, -158] {
        for duration_ms in
            [1, 2000, 15_000, error_ms.abs() * 2000, error_ms.abs() * 5000, error_ms.abs() * 8000]
        {
            println!("error_ms={error_ms}, duration_ms={duration_ms}");
            let mut mesh = repair_sources_on_asymmetric_path(error_ms, duration_ms);
            assert_capped_for(&mut mesh, 120 * SECOND);
        }
    }
}

/// A slew of 50 ppm equals drift in every measurement.
#[test]
#[should_panic(expected = "time_accuracy: a corrected clock is")]
fn known_issue_slow_repair_behind_an_asymmetric_path_leaves_clocks_off() {
    let error_ms = repair_sources_on_asymmetric_path(158, 3_160_000).run_for(10 * SECOND).error_ms;
    assert!(error_ms <= 50.0, "time_accuracy: a corrected clock is {error_ms:.1} ms off");
}

#[test]
fn unreachable_peer_does_not_keep_the_cap_of_a_repaired_source_lifted() {
    let mut mesh = create_mesh(1, 0, 5);
    mesh.machines[0].source_error_ns = SECOND;
    let mut mesh = mesh.start_all();
    mesh.run_for(60 * SECOND);
    mesh.machines[1].clock = None;
    mesh.run_for(5 * SECOND);
    assert!(mesh.get_clock(0).is_cap_lifted());
    mesh.machines[0].source_error_ns = 0;
    mesh.machines[0].discipline_interval_ns = 64 * SECOND;
    for _ in 0..20 {
        mesh.run_for(5 * SECOND);
        assert!(!mesh.get_clock(0).is_cap_lifted());
    }
}

#[test]
fn discipline_step_does_not_stop_a_validator_at_its_cap_from_signing() {
    let mut mesh = Mesh::new(&[1; 4], 6);
    for machine in &mut mesh.machines {
        (machine.drift_ppm, machine.discipline_interval_ns) = (-100, 64 * SECOND);
    }
    // Validator 0 sees the others 100 ms behind, and so stays 25 ms behind its source.
    mesh.network.change_paths(|_, recipient, path| {
        path.delay_ns += 200 * MILLISECOND * i64::from(recipient == 0);
    });
    let mut mesh = mesh.start_all();
    mesh.run_for(60 * SECOND);
    assert!(mesh.machines[0].read_error_ns(mesh.now_ns) < -30 * MILLISECOND);
    for _ in 0..200 {
        mesh.run_for(50 * MILLISECOND).assert_within(35.0, 35.0);
        assert!(mesh.are_honest_synchronized());
    }
}
