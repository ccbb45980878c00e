//! Asymmetric paths, pauses and source steps.

use crate::machine::{Behavior, HOUR, MILLISECOND, SECOND};
use crate::simulation::{BYZANTINE_VALIDATORS, Mesh, to_validator};

/// What a source states after a step: its true error, the 16 s of a Linux kernel without a time
/// daemon, and the false bound of a daemon that follows a wrong server.
const STATED_ERRORS_NS: [Option<i64>; 3] = [None, Some(16 * SECOND), FALSE_ERROR_NS];
const FALSE_ERROR_NS: Option<i64> = Some(MILLISECOND);

/// Delays every path from an even validator to an odd one.
pub fn add_one_way_delay(mesh: &mut Mesh, delay_ns: i64) {
    mesh.network.change_paths(|sender, recipient, path| {
        path.delay_ns += if sender % 2 == 0 && recipient % 2 == 1 { delay_ns } else { 0 };
    });
}

#[test]
fn one_way_delay_from_the_start_keeps_the_error_within_50_ms() {
    for (stakes, byzantine_validators, duration_s) in
        [(&[1; 7][..], 5..7, 600), (&[1; 64], BYZANTINE_VALIDATORS, 90)]
    {
        let mesh = Mesh::new(stakes, 1).with_sources(20, 0);
        let mut mesh = mesh.with_byzantine_validators(
            byzantine_validators,
            Behavior::ShiftedAndDrifting(2 * SECOND),
        );
        add_one_way_delay(&mut mesh, 200 * MILLISECOND);
        let mut mesh = mesh.start_all();
        mesh.run_for(duration_s * SECOND).assert_within(90.1, 45.1);
        assert_eq!(mesh.count_penalized_honest(), 0);
    }
}

#[test]
fn one_way_delay_that_is_added_and_removed_does_not_move_the_clocks() {
    for (stakes, byzantine_validators, ramp_steps) in
        [(&[1; 7][..], 5..7, 400), (&[1; 64], BYZANTINE_VALIDATORS, 1)]
    {
        let mesh = Mesh::new(stakes, 2).with_sources(5, 0);
        let mut mesh = mesh
            .with_byzantine_validators(
                byzantine_validators,
                Behavior::ShiftedAndDrifting(2 * SECOND),
            )
            .start_all();
        mesh.run_for(20 * SECOND);
        for _ in 0..ramp_steps {
            add_one_way_delay(&mut mesh, 200 * MILLISECOND / ramp_steps);
            mesh.run_for(SECOND).assert_within(10.0, 15.0);
        }
        mesh.run_for(40 * SECOND).assert_within(10.0, 15.0);
        add_one_way_delay(&mut mesh, -200 * MILLISECOND);
        mesh.run_for(20 * SECOND).assert_within(10.0, 15.0);
        assert!(!mesh.get_clock(0).is_cap_lifted());
        assert_eq!(mesh.count_penalized_honest(), 0);
    }
}

fn start_settled_mesh(seed: u64) -> Mesh {
    let mesh = Mesh::new(&[1; 7], seed).with_sources(1, 0);
    let mut mesh = mesh.with_byzantine_validators(5..7, Behavior::Equivocating).start_all();
    mesh.run_for(20 * SECOND);
    mesh
}

#[test]
fn paused_validator_signs_nothing_until_it_has_fresh_probes() {
    for (pause_ns, stops_monotonic) in
        [(30 * SECOND, false), (30 * SECOND, true), (120 * MILLISECOND, true), (SECOND, true)]
    {
        let mut mesh = start_settled_mesh(3);
        mesh.machines[0].is_paused = true;
        mesh.run_for(pause_ns);
        mesh.machines[0].is_paused = false;
        mesh.machines[0].monotonic_origin_ns -= if stops_monotonic { pause_ns } else { 0 };
        mesh.update_clock(0);
        assert!(!mesh.get_clock(0).is_synchronized());
        mesh.run_for(1500 * MILLISECOND).assert_within(5.0, 5.0);
        assert!(mesh.are_honest_synchronized());
        mesh.run_for(30 * SECOND).assert_within(5.0, 5.0);
        assert_eq!(mesh.count_penalized_honest(), 0);
    }
}

#[test]
fn pause_that_stops_both_clocks_is_corrected_by_peers() {
    for stated_error_ns in STATED_ERRORS_NS {
        let mut mesh = start_settled_mesh(4);
        mesh.machines[0].is_paused = true;
        mesh.run_for(30 * SECOND);
        mesh.machines[0].is_paused = false;
        mesh.machines[0].monotonic_origin_ns -= 30 * SECOND;
        mesh.machines[0].step_source(-30 * SECOND, stated_error_ns);
        mesh.run_for(3 * SECOND);
        mesh.run_for(30 * SECOND).assert_within(5.0, 5.0);
        assert_eq!(mesh.count_penalized_honest(), 0);
    }
}

#[test]
fn first_probes_after_a_pause_that_stops_both_clocks_end_the_signing() {
    for stated_error_ns in STATED_ERRORS_NS {
        for pause_ns in [400 * MILLISECOND, 2 * SECOND, 30 * SECOND] {
            for stakes in [&[1; 7][..], &[2, 1, 1, 1]] {
                let mut mesh = Mesh::new(stakes, 4).with_sources(1, 0).start_all();
                mesh.run_for(20 * SECOND);
                mesh.machines[0].is_paused = true;
                mesh.run_for(pause_ns);
                mesh.machines[0].is_paused = false;
                mesh.machines[0].monotonic_origin_ns -= pause_ns;
                mesh.machines[0].step_source(-pause_ns, stated_error_ns);
                // One heartbeat interval, and the next event.
                mesh.run_for(250 * MILLISECOND);
                mesh.run_for(5 * SECOND).assert_within(15.0, 15.0);
                assert!(mesh.are_honest_synchronized());
            }
        }
    }
}

/// No local clock shows the pause, so the validator counts as synchronized until probes arrive.
#[test]
#[should_panic(expected = "validator 0 may sign with a clock error")]
fn known_issue_pause_that_stops_both_clocks_allows_late_timestamps() {
    let mut mesh = start_settled_mesh(4);
    mesh.machines[0].is_paused = true;
    mesh.run_for(30 * SECOND);
    mesh.machines[0].is_paused = false;
    mesh.machines[0].monotonic_origin_ns -= 30 * SECOND;
    mesh.machines[0].step_source(-30 * SECOND, FALSE_ERROR_NS);
    mesh.update_clock(0);
    let error_ms = mesh.machines[0].get_error_ns(mesh.now_ns).unwrap_or(0) / MILLISECOND;
    assert!(error_ms.abs() <= 50, "validator 0 may sign with a clock error of {error_ms} ms");
}

#[test]
fn corrected_clock_does_not_follow_a_step_of_its_source() {
    for stated_error_ns in STATED_ERRORS_NS {
        for magnitude_ns in [MILLISECOND, 35 * MILLISECOND, SECOND, 24 * HOUR] {
            for step_ns in [magnitude_ns, -magnitude_ns] {
                let mut mesh = start_settled_mesh(5);
                mesh.machines[0].step_source(step_ns, stated_error_ns);
                // Under a false bound the cap of 25 ms applies, and sources start up to 2 ms apart.
                // So the clock must move by up to 12 ms, and 2 ms are left for the other clocks.
                let is_capped =
                    stated_error_ns == FALSE_ERROR_NS && magnitude_ns == 35 * MILLISECOND;
                mesh.run_for(30 * SECOND).assert_within(if is_capped { 14.0 } else { 10.0 }, 45.0);
                assert!(mesh.are_honest_synchronized());
                assert_eq!(mesh.count_penalized_honest(), 0);
            }
        }
    }
}

#[test]
fn short_stop_of_monotonic_clocks_does_not_lift_the_cap() {
    let mut mesh = Mesh::new(&[1; 7], 8).with_sources(1, 0).start_all();
    mesh.run_for(20 * SECOND);
    mesh.machines[..3].iter_mut().for_each(|machine| machine.is_paused = true);
    mesh.run_for(24 * MILLISECOND);
    for machine in &mut mesh.machines[..3] {
        machine.is_paused = false;
        machine.monotonic_origin_ns -= 24 * MILLISECOND;
    }
    for _ in 0..20 {
        mesh.run_for(SECOND / 4);
        assert!((0..7).all(|index| !mesh.get_clock(index).is_cap_lifted()));
    }
}

#[test]
fn source_that_was_wrong_at_the_start_does_not_lift_the_cap_once_corrected() {
    for stated_error_ns in STATED_ERRORS_NS {
        let mut mesh = Mesh::new(&[1; 7], 9).with_sources(1, 0);
        mesh.machines[0].step_source(35 * MILLISECOND, stated_error_ns);
        let mut mesh = mesh.start_all();
        mesh.run_for(5 * SECOND);
        mesh.machines[0].step_source(-35 * MILLISECOND, stated_error_ns);
        mesh.run_for(5 * SECOND);
        assert!(!mesh.get_clock(0).is_cap_lifted());
    }
}

#[test]
fn sources_that_step_back_and_forward_again_do_not_move_the_clocks() {
    for stated_error_ns in STATED_ERRORS_NS {
        let mut mesh = Mesh::new(&[1; 7], 10).with_sources(1, 0).start_all();
        mesh.run_for(20 * SECOND);
        for step_ns in [-170 * MILLISECOND, 170 * MILLISECOND] {
            mesh.machines[..4]
                .iter_mut()
                .for_each(|machine| machine.step_source(step_ns, stated_error_ns));
            mesh.run_for(3 * SECOND).assert_within(35.0, 35.0);
        }
    }
}

#[test]
fn isolated_validator_stops_signing_when_its_source_steps() {
    for stated_error_ns in STATED_ERRORS_NS {
        let mut mesh = start_settled_mesh(6);
        mesh.network
            .change_paths(|sender, recipient, path| path.is_connected = sender.min(recipient) > 0);
        mesh.run_for(5 * SECOND);
        assert!(mesh.get_clock(0).is_synchronized());
        mesh.machines[0].step_source(-HOUR, stated_error_ns);
        mesh.run_for(5 * SECOND).assert_within(5.0, 5.0);
        assert!(!mesh.get_clock(0).is_synchronized());
        mesh.network.change_paths(|_, _, path| path.is_connected = true);
        mesh.run_for(5 * SECOND).assert_within(5.0, 5.0);
        assert!(mesh.are_honest_synchronized());
    }
}

#[test]
fn leap_second_on_half_of_the_sources_steps_no_clock() {
    for stated_error_ns in STATED_ERRORS_NS {
        let mut mesh = Mesh::new(&[1; 64], 7).with_sources(1, 0).start_all();
        mesh.run_for(10 * SECOND);
        let count_steps =
            |mesh: &Mesh| mesh.machines.iter().map(|machine| machine.step_count).sum::<usize>();
        let step_count = count_steps(&mesh);
        mesh.machines[..32]
            .iter_mut()
            .for_each(|machine| machine.step_source(-SECOND, stated_error_ns));
        // At worst the anchor follows the stepped half, at 2 ms per second.
        mesh.run_for(30 * SECOND).assert_within(5.0, 62.0);
        assert_eq!(count_steps(&mesh), step_count);
        assert!((0..64).all(|index| mesh.get_clock(index).is_cap_lifted()));
        assert_eq!(mesh.list_penalized(), [0; 0]);
    }
}

/// Steps the sources of the last half of a settled mesh, whose sources stay disciplined.
fn start_mesh_with_leap_second(
    validator_count: usize,
    step_ns: i64,
    stated_error_ns: Option<i64>,
) -> Mesh {
    let mut mesh = Mesh::new(&vec![1; validator_count], 12).with_sources(1, 0);
    mesh.machines.iter_mut().for_each(|machine| machine.discipline_interval_ns = 4 * SECOND);
    let mut mesh = mesh.start_all();
    mesh.run_for(10 * SECOND);
    mesh.machines.iter_mut().for_each(|machine| machine.step_count = 0);
    for machine in &mut mesh.machines[validator_count / 2..] {
        machine.step_source(step_ns, stated_error_ns);
    }
    mesh
}

#[track_caller]
fn assert_no_step_for(mesh: &mut Mesh, duration_s: i64) {
    let spread_ms = mesh.run_for(duration_s * SECOND).spread_ms;
    let step_counts: Vec<_> = mesh.machines.iter().map(|machine| machine.step_count).collect();
    assert!(step_counts.iter().all(|&count| count == 0), "step_counts={step_counts:?}");
    assert!(spread_ms <= 10.0, "spread_ms={spread_ms}");
    assert!(mesh.are_honest_synchronized() && mesh.list_penalized().is_empty());
}

#[test]
fn forward_leap_second_on_half_of_the_sources_steps_no_clock() {
    for stated_error_ns in STATED_ERRORS_NS {
        for validator_count in [2, 4, 6, 10, 64] {
            let mut mesh = start_mesh_with_leap_second(validator_count, SECOND, stated_error_ns);
            assert_no_step_for(&mut mesh, 10);
        }
    }
}

#[test]
fn validator_that_stops_after_a_leap_second_causes_no_step() {
    for stated_error_ns in STATED_ERRORS_NS {
        for step_ns in [-SECOND, SECOND] {
            for (validator_count, stopped_indexes) in
                [(4, 0..1), (4, 3..4), (10, 0..3), (10, 7..10)]
            {
                let mut mesh =
                    start_mesh_with_leap_second(validator_count, step_ns, stated_error_ns);
                assert_no_step_for(&mut mesh, 60);
                mesh.machines[stopped_indexes].iter_mut().for_each(|machine| machine.clock = None);
                // The slew to the median source takes up to 500 s.
                assert_no_step_for(&mut mesh, 560);
            }
        }
    }
}

#[test]
fn restart_and_partition_after_a_leap_second_keep_the_time_while_a_validator_is_down() {
    for step_ns in [-SECOND, SECOND] {
        let mut mesh = start_mesh_with_leap_second(4, step_ns, FALSE_ERROR_NS);
        mesh.run_for(4 * SECOND);
        mesh.machines[0].clock = None;
        for is_connected in [true, false, true] {
            mesh.network.change_paths(|_, _, path| path.is_connected = is_connected);
            mesh.run_for(3 * SECOND).assert_within(10.0, 50.0);
        }
        mesh.start_process(2);
        mesh.run_for(5 * SECOND).assert_within(10.0, 50.0);
        assert!(mesh.are_honest_synchronized());
    }
}

/// At most `f` running stake has a source without the step.
fn assert_no_step_while_validators_are_down(step_ns: i64) {
    for stated_error_ns in STATED_ERRORS_NS {
        for (validator_count, stopped_count) in [(4, 1), (7, 2), (10, 3), (64, 21)] {
            let mut mesh = start_mesh_with_leap_second(validator_count, step_ns, stated_error_ns);
            mesh.machines[..stopped_count].iter_mut().for_each(|machine| machine.clock = None);
            assert_no_step_for(&mut mesh, 10);
        }
    }
}

#[test]
fn backward_leap_second_steps_no_clock_while_a_validator_is_down() {
    assert_no_step_while_validators_are_down(-SECOND);
}

#[test]
fn forward_leap_second_steps_no_clock_while_a_validator_is_down() {
    assert_no_step_while_validators_are_down(SECOND);
}

/// The measurements equal those of a repair of slow sources, which the clocks must follow.
#[test]
#[should_panic(expected = "step_counts=")]
fn known_issue_forward_step_of_550_ms_steps_clocks_while_a_validator_is_down() {
    assert_no_step_while_validators_are_down(550 * MILLISECOND);
}

/// Validators 2 and 3 have the same measurements as in a forward step of their sources. Validator 1
/// acts as a Byzantine one that pretends to have stopped too.
fn assert_clocks_recover_from_suspension_of_quorum(pause_ns: i64) {
    let mut mesh = start_mesh_with_leap_second(4, 0, FALSE_ERROR_NS)
        .with_byzantine_validators(1..2, Behavior::Shifted(0));
    mesh.machines[0].clock = None;
    mesh.machines.iter_mut().for_each(|machine| machine.is_paused = true);
    mesh.run_for(pause_ns);
    for machine in &mut mesh.machines {
        machine.is_paused = false;
        machine.monotonic_origin_ns -= pause_ns;
    }
    mesh.machines[1].behavior = Behavior::Shifted(-pause_ns);
    (1..4).for_each(|index| _ = mesh.update_clock(index));
    let statistics = mesh.run_for(10 * SECOND);
    statistics.assert_within(50.0, (pause_ns / MILLISECOND) as f64 + 10.0);
    statistics.assert_within(10.0, 10.0);
    assert!(mesh.are_honest_synchronized());
}

#[test]
fn suspension_of_a_quorum_is_not_taken_for_a_leap_second() {
    for pause_ms in [550, 950, 1050, 30_000] {
        assert_clocks_recover_from_suspension_of_quorum(pause_ms * MILLISECOND);
    }
}

/// The measurements equal those of a leap second on half of the sources.
#[test]
#[should_panic(expected = "exceeds spread 10 ms or error 10 ms")]
fn known_issue_suspension_of_a_quorum_for_1_s_is_taken_for_a_leap_second() {
    assert_clocks_recover_from_suspension_of_quorum(SECOND);
}

#[test]
fn restart_of_all_stepped_validators_after_a_leap_second_moves_no_clock() {
    for stated_error_ns in STATED_ERRORS_NS {
        for step_ns in [-SECOND, SECOND] {
            let mut mesh = start_mesh_with_leap_second(4, step_ns, stated_error_ns);
            assert_no_step_for(&mut mesh, 4);
            mesh.machines[0].clock = None;
            assert_no_step_for(&mut mesh, 3);
            for _ in 0..2 {
                (2..4).for_each(|index| mesh.start_process(index));
                let error_ms = mesh.run_for(6 * SECOND).error_ms;
                assert!(error_ms <= 50.0, "a corrected clock is {error_ms:.1} ms off");
                assert!(mesh.are_honest_synchronized());
            }
        }
    }
}

/// Validator 1 is Byzantine, and pretends that the other two sources are still 1 s behind its own.
#[test]
fn stored_measurements_do_not_outlast_a_repair_of_the_source() {
    for has_rebooted in [false, true] {
        let mut mesh = start_mesh_with_leap_second(4, -SECOND, FALSE_ERROR_NS);
        mesh.run_for(4 * SECOND);
        mesh.machines[0].clock = None;
        mesh.run_for(3 * SECOND);
        mesh.machines[1].behavior = Behavior::Shifted(SECOND);
        for index in 2..4 {
            let machine = &mut mesh.machines[index];
            machine.step_source(SECOND, None);
            if has_rebooted {
                machine.reset_uptime(mesh.now_ns);
            }
            mesh.start_process(index);
        }
        mesh.run_for(5 * SECOND).assert_within(50.0, 26.0);
    }
}

#[test]
fn clocks_follow_a_repair_of_all_sources_while_a_validator_is_down() {
    for error_ns in [-SECOND, SECOND] {
        let mut mesh = Mesh::new(&[1; 4], 13).with_sources(1, 0);
        mesh.machines.iter_mut().for_each(|machine| machine.step_source(error_ns, FALSE_ERROR_NS));
        let mut mesh = mesh.start_all();
        mesh.run_for(10 * SECOND);
        mesh.machines[0].clock = None;
        mesh.machines.iter_mut().for_each(|machine| machine.step_source(-error_ns, None));
        mesh.run_for(5 * SECOND);
        mesh.run_for(5 * SECOND).assert_within(45.0, 45.0);
    }
}

#[test]
fn validator_keeps_signing_accurate_time_while_a_time_daemon_slews_its_source() {
    // 83,333 ppm, the default limit of chrony.
    const SLEW_PER_MS: i64 = MILLISECOND / 12;
    for sign in [-1, 1] {
        let mut mesh = Mesh::new(&[1; 4], 11).start_all();
        mesh.run_for(5 * SECOND);
        mesh.machines[0].source_error_ns = -sign * SECOND;
        mesh.run_for(10 * SECOND);
        for elapsed_ms in 0..15_000 {
            let is_slewing = elapsed_ms < 12_000;
            mesh.machines[0].source_error_ns += sign * SLEW_PER_MS * i64::from(is_slewing);
            assert!(mesh.run_for(MILLISECOND).error_ms <= 5.0, "after {elapsed_ms} ms");
            assert!(elapsed_ms < 1000 || mesh.are_honest_synchronized(), "after {elapsed_ms} ms");
            let has_samples = mesh.get_clock(0).get_peer_clock(to_validator(3)).is_some();
            assert!(elapsed_ms < 1000 || has_samples, "after {elapsed_ms} ms");
        }
    }
}

#[test]
fn reboot_of_one_stepped_validator_keeps_the_time_while_a_validator_is_down() {
    for stated_error_ns in STATED_ERRORS_NS {
        for step_ns in [-SECOND, SECOND] {
            for is_down_together in [false, true] {
                let mut mesh = start_mesh_with_leap_second(4, step_ns, stated_error_ns);
                mesh.run_for(4 * SECOND);
                mesh.machines[0].clock = None;
                mesh.machines[2].clock.take_if(|_| is_down_together);
                mesh.run_for(3 * SECOND);
                mesh.machines[2].reset_uptime(mesh.now_ns);
                mesh.start_process(2);
                let error_ms = mesh.run_for(5 * SECOND).error_ms;
                assert!(error_ms <= 50.0, "error_ms={error_ms} step_ns={step_ns}");
                assert!(mesh.are_honest_synchronized());
            }
        }
    }
}

/// The two executions of the proof in journal/bug-suspended-machine-signs-late-time.md.
#[test]
fn no_probe_shows_a_stop_of_both_clocks_that_a_shift_of_delay_matches() {
    let [running, stopped] = [0, 120 * MILLISECOND].map(|stop_ns| {
        let mut mesh = Mesh::new(&[1; 4], 1);
        mesh.network.mean_queueing_ns = 0;
        mesh.network.change_paths(|_, _, path| path.delay_ns = 150 * MILLISECOND);
        let mut mesh = mesh.start_all();
        mesh.run_for(20 * SECOND + 20 * MILLISECOND);
        mesh.machines[0].is_paused = true;
        mesh.run_for(stop_ns);
        mesh.machines[0].is_paused = false;
        mesh.machines[0].monotonic_origin_ns -= stop_ns;
        mesh.machines[0].step_source(-stop_ns, FALSE_ERROR_NS);
        // The probes in flight are lost in both executions.
        (1..200).for_each(|delay_ms| {
            _ = mesh.network.take_deliveries(mesh.now_ns + delay_ms * MILLISECOND)
        });
        mesh.network.change_paths(|sender, recipient, path| {
            path.delay_ns += stop_ns * (i64::from(recipient == 0) - i64::from(sender == 0));
        });
        let error_ms = mesh.run_for(10 * SECOND).error_ms;
        assert!(mesh.are_honest_synchronized());
        let measurements = [(0, 1), (1, 0)].map(|(observer, peer)| {
            mesh.get_clock(observer).get_peer_clock(to_validator(peer)).unwrap()
        });
        (error_ms, measurements)
    });
    assert_eq!((running.0, stopped.0), (0.0, 120.0));
    assert_eq!(running.1, stopped.1);
}
