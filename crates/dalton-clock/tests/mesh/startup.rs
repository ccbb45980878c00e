//! Cold starts and restarts.

use crate::machine::{Behavior, HOUR, MILLISECOND, SECOND};
use crate::simulation::{BYZANTINE_VALIDATORS, Mesh, to_validator};

#[test]
fn validator_that_is_a_quorum_is_synchronized_at_once_and_follows_its_source() {
    for stakes in [&[1][..], &[10, 1, 1]] {
        let mut mesh = Mesh::new(stakes, 1);
        mesh.start_process(0);
        assert!(mesh.get_clock(0).is_synchronized());
        mesh.run_for(SECOND);
        mesh.machines[0].source_error_ns = HOUR;
        mesh.run_for(2 * SECOND);
        let error_ns = mesh.machines[0].get_error_ns(mesh.now_ns).unwrap();
        assert!((error_ns - HOUR).abs() <= 25 * MILLISECOND, "{error_ns}");
    }
}

#[test]
fn validator_is_unsynchronized_until_a_quorum_replies() {
    let mut mesh = Mesh::new(&[1; 4], 1);
    mesh.start_process(0);
    mesh.start_process(1);
    mesh.run_for(10 * SECOND);
    assert!(!mesh.get_clock(0).is_synchronized());
    assert_eq!(mesh.get_clock(0).get_round_trip(to_validator(1)).unwrap().as_millis(), 65);
    assert_eq!(mesh.get_clock(0).get_round_trip(to_validator(2)), None);
    mesh.start_process(2);
    // Three one-way delays of at most 64 ms, and the next event.
    mesh.run_for(400 * MILLISECOND);
    assert!(mesh.are_honest_synchronized());
}

#[test]
fn cold_start_converges_with_sources_20_and_300_ms_apart() {
    let uneven = [40, 25, 9, 9, 5, 5, 4, 2, 1];
    for (stakes, byzantine_validators) in
        [(&[1; 4][..], 3..4), (&[1; 7], 5..7), (&uneven, 3..9), (&[1; 64], BYZANTINE_VALIDATORS)]
    {
        for max_error_ms in [20, 300] {
            let mesh = Mesh::new(stakes, 2).with_sources(max_error_ms, 0);
            let mut mesh = mesh
                .with_byzantine_validators(
                    byzantine_validators.clone(),
                    Behavior::Shifted(2 * SECOND),
                )
                .start_all();
            mesh.run_for(2 * SECOND);
            assert!(mesh.are_honest_synchronized());
            mesh.run_for(30 * SECOND);
            mesh.run_for(10 * SECOND).assert_within(15.0, max_error_ms as f64 + 5.0);
            assert_eq!(mesh.list_penalized(), Vec::from_iter(byzantine_validators.clone()));
        }
    }
}

#[test]
fn restart_with_a_wrong_source_that_21_byzantine_validators_confirm_never_signs_wrong_time() {
    for error_ns in [HOUR, 2 * SECOND, 300 * MILLISECOND, -300 * MILLISECOND] {
        let mut mesh = Mesh::new(&[1; 64], 3)
            .with_byzantine_validators(BYZANTINE_VALIDATORS, Behavior::Shifted(error_ns));
        // The Byzantine validators answer first, so that they and validator 0 are a majority of its
        // first quorum.
        mesh.network.change_paths(|sender, recipient, path| {
            if sender.min(recipient) == 0 && BYZANTINE_VALIDATORS.contains(&sender.max(recipient)) {
                path.delay_ns = MILLISECOND;
            }
        });
        let mut mesh = mesh.start_all();
        mesh.run_for(12 * SECOND);
        mesh.machines[0].source_error_ns = error_ns;
        mesh.start_process(0);
        mesh.run_for(15 * SECOND).assert_within(5.0, 5.0);
        assert!(mesh.are_honest_synchronized() && mesh.get_clock(0).is_cap_lifted());
        assert_eq!(mesh.count_penalized_honest(), 0);
    }
}

#[test]
fn calibration_keeps_the_cap_lifted_across_a_restart() {
    let measure_restart = |keeps_calibration: bool| {
        let mut mesh = Mesh::new(&[1; 4], 4);
        mesh.machines[3].drift_ppm = 100;
        let mut mesh = mesh.start_all();
        // The source is then 60 ms off, which no hard interval to another region can prove.
        mesh.run_for(600 * SECOND);
        mesh.machines[3].calibration.take_if(|_| !keeps_calibration);
        mesh.start_process(3);
        mesh.run_for(10 * SECOND).spread_ms
    };
    assert!(measure_restart(true) < 5.0);
    assert!(measure_restart(false) > 30.0);
}

#[test]
fn outdated_calibrations_do_not_lift_the_cap_after_every_validator_restarts() {
    let mut mesh = Mesh::new(&[1; 4], 5).start_all();
    mesh.run_for(5 * SECOND);
    mesh.machines[..2].iter_mut().for_each(|machine| machine.source_error_ns -= SECOND);
    mesh.machines[2].source_error_ns -= 2 * SECOND;
    mesh.run_for(12 * SECOND);
    mesh.machines.iter_mut().for_each(|machine| machine.source_error_ns = 0);
    mesh.start_all().run_for(5 * SECOND).assert_within(50.0, 26.0);
}

#[test]
fn outdated_calibration_of_a_large_stake_shifts_no_clock() {
    for stake in [2, 3, 4] {
        for error_ns in [-SECOND, SECOND] {
            // In 600 s the other clocks can follow the wrong source by its whole error.
            for durations_s in [[5, 0], [30, 12], [600, 12]] {
                for has_rebooted in [false, true] {
                    check_repair_during_downtime(stake, error_ns, durations_s, has_rebooted);
                }
            }
        }
    }
}

fn check_repair_during_downtime(
    stake: u64,
    error_ns: i64,
    [fault_s, downtime_s]: [i64; 2],
    has_rebooted: bool,
) {
    let mut mesh = Mesh::new(&[stake, 1, 1, 1], 5).start_all();
    mesh.run_for(5 * SECOND);
    mesh.machines[0].source_error_ns = error_ns;
    mesh.run_for(fault_s * SECOND);
    (mesh.machines[0].clock, mesh.machines[0].source_error_ns) = (None, 0);
    mesh.run_for(downtime_s * SECOND);
    if has_rebooted {
        mesh.machines[0].reset_uptime(mesh.now_ns);
    }
    mesh.start_process(0);
    let error_ms = mesh.run_for(5 * SECOND).error_ms;
    assert!(
        error_ms <= 50.0,
        "error_ms={error_ms} stake={stake} error_ns={error_ns} fault_s={fault_s} has_rebooted={has_rebooted}"
    );
    assert!(mesh.are_honest_synchronized());
}

#[test]
fn clock_is_ahead_of_the_quorum_only_while_no_quorum_has_its_time() {
    for (errors_ns, is_ahead) in [
        (&[HOUR, HOUR, 0][..], true),
        (&[HOUR, 0, 0, 0], false),
        (&[0, -HOUR, 0, 0], false),
        (&[300 * MILLISECOND, 0, 0], false),
    ] {
        let mut mesh = Mesh::new(&[1; 4], 6).start_all();
        mesh.run_for(5 * SECOND);
        mesh.machines[3].clock.take_if(|_| errors_ns.len() < 4);
        for (machine, &error_ns) in mesh.machines.iter_mut().zip(errors_ns) {
            machine.source_error_ns = error_ns;
        }
        // Validator 2 would otherwise align with the other two.
        mesh.machines[2].behavior = Behavior::Shifted(if is_ahead { -HOUR } else { 0 });
        (0..2).for_each(|index| mesh.start_process(index));
        for _ in 0..300 {
            mesh.run_for(10 * MILLISECOND);
            let clock = mesh.get_clock(0);
            let is_expected = clock.is_ahead_of_quorum() == is_ahead;
            assert!(!clock.is_synchronized() || is_expected, "errors_ns={errors_ns:?}");
        }
        assert!(mesh.get_clock(0).is_synchronized());
    }
}

/// The sources of validators 2 and 3 are 1 s behind, and disciplined against oscillators that drift.
#[test]
fn calibration_outlasts_a_downtime_in_which_the_oscillator_drifts() {
    for drift_ppm in [-50, 20, 50] {
        let mut mesh = restart_stepped_validators(drift_ppm, 1200 * SECOND, 0);
        mesh.run_for(5 * SECOND).assert_within(50.0, 50.0);
        assert!(mesh.are_honest_synchronized());
    }
}

#[test]
fn repair_that_a_long_downtime_of_drift_could_explain_discards_the_correction() {
    let mesh = restart_stepped_validators(0, 12_000 * SECOND, SECOND);
    assert!(mesh.machines[2].read_error_ns(mesh.now_ns).abs() <= 2 * MILLISECOND);
}

fn restart_stepped_validators(drift_ppm: i64, downtime_ns: i64, repair_ns: i64) -> Mesh {
    let mut mesh = Mesh::new(&[1; 4], 12).with_sources(1, 0);
    mesh.machines.iter_mut().for_each(|machine| machine.discipline_interval_ns = 4 * SECOND);
    mesh.machines[2..].iter_mut().for_each(|machine| machine.drift_ppm = drift_ppm);
    let mut mesh = mesh.start_all();
    mesh.run_for(10 * SECOND);
    mesh.machines[2..]
        .iter_mut()
        .for_each(|machine| machine.step_source(-SECOND, Some(MILLISECOND)));
    mesh.run_for(4 * SECOND);
    [0, 2, 3].into_iter().for_each(|index| mesh.machines[index].clock = None);
    mesh.is_committing = false;
    mesh.run_for(downtime_ns);
    mesh.is_committing = true;
    for index in 2..4 {
        mesh.machines[index].step_source(repair_ns, Some(MILLISECOND));
        mesh.start_process(index);
    }
    mesh
}
