//! Sources that drift, with and without commits.

use crate::machine::{Behavior, HOUR, MILLISECOND, SECOND};
use crate::simulation::{BYZANTINE_VALIDATORS, Mesh, to_validator};

#[test]
fn clocks_stay_within_10_ms_for_an_hour_of_50_ppm() {
    for (stakes, byzantine_validators) in
        [(&[1; 4][..], 3..4), (&[1; 7], 5..7), (&[40, 25, 9, 9, 8, 5, 4], 3..7)]
    {
        let mesh = Mesh::new(stakes, 1).with_sources(1, 50);
        let mut mesh = mesh
            .with_byzantine_validators(byzantine_validators, Behavior::Equivocating)
            .start_all();
        mesh.run_for(HOUR).assert_within(10.0, 181.0);
        assert_eq!(mesh.count_penalized_honest(), 0);
    }
}

#[test]
fn clocks_of_64_validators_stay_within_10_ms_under_accelerated_drift() {
    let mesh = Mesh::new(&[1; 64], 2).with_sources(1, 250);
    let mut mesh =
        mesh.with_byzantine_validators(BYZANTINE_VALIDATORS, Behavior::Equivocating).start_all();
    mesh.run_for(240 * SECOND).assert_within(10.0, 61.0);
    assert_eq!(mesh.count_penalized_honest(), 0);
    let drift_ppb = mesh.get_clock(0).get_peer_clock(to_validator(1)).unwrap().drift_ppb.unwrap();
    let expected_ppb = 1000 * (mesh.machines[1].drift_ppm - mesh.machines[0].drift_ppm);
    assert!((drift_ppb - expected_ppb).abs() < 20_000, "{drift_ppb} against {expected_ppb}");
}

#[test]
fn clocks_converge_without_a_false_penalty_after_a_commit_gap() {
    for gap_ns in [120 * SECOND, HOUR] {
        for is_partitioned in [false, true] {
            let mesh = Mesh::new(&[1; 7], 3).with_sources(1, 50);
            let mut mesh = mesh.with_byzantine_validators(5..7, Behavior::Equivocating).start_all();
            mesh.run_for(20 * SECOND);
            mesh.is_committing = false;
            mesh.network.change_paths(|_, _, path| path.is_connected = !is_partitioned);
            // Without an anchor the Byzantine validators gain nothing: the error is the drift
            // alone.
            let drift_ms = 2.0 + 50e-12 * (mesh.now_ns + gap_ns) as f64;
            mesh.run_for(gap_ns).assert_within(2.0 * drift_ms, drift_ms + 2.0);
            for machine in &mesh.machines[..5] {
                assert!(machine.read_error_ns(mesh.now_ns).abs() as f64 <= (drift_ms + 2.0) * 1e6);
                assert_eq!(machine.get_error_ns(mesh.now_ns).is_none(), is_partitioned);
            }
            mesh.is_committing = true;
            mesh.network.change_paths(|_, _, path| path.is_connected = true);
            mesh.run_for(SECOND);
            assert!(mesh.are_honest_synchronized());
            mesh.run_for(29 * SECOND + gap_ns / 10);
            mesh.run_for(30 * SECOND).assert_within(10.0, drift_ms + 30.0);
            assert_eq!(mesh.count_penalized_honest(), 0);
        }
    }
}

#[test]
fn validator_that_drifted_in_isolation_steps_back_and_is_not_penalized() {
    let mut mesh = Mesh::new(&[1; 4], 4);
    mesh.machines[0].drift_ppm = 50;
    let mut mesh = mesh.start_all();
    mesh.run_for(10 * SECOND);
    mesh.network
        .change_paths(|sender, recipient, path| path.is_connected = sender.min(recipient) > 0);
    mesh.run_for(2 * HOUR).assert_within(5.0, 5.0);
    assert!(mesh.machines[0].read_error_ns(mesh.now_ns) > 350 * MILLISECOND);
    mesh.network.change_paths(|_, _, path| path.is_connected = true);
    mesh.run_for(SECOND);
    mesh.run_for(30 * SECOND).assert_within(5.0, 5.0);
    assert_eq!(mesh.list_penalized(), [0; 0]);
}

/// Only 21 honest sources disagree with each of the 22 slow ones, which Byzantine validators alone
/// could claim.
#[test]
fn clocks_stay_together_when_the_honest_sources_drift_in_two_groups() {
    for behavior in [Behavior::Equivocating, Behavior::SelectivelyEquivocating(5)] {
        let mut mesh =
            Mesh::new(&[1; 64], 5).with_byzantine_validators(BYZANTINE_VALIDATORS, behavior);
        for (index, machine) in mesh.machines.iter_mut().enumerate() {
            machine.drift_ppm = if index < 22 { -200 } else { 200 };
        }
        let mut mesh = mesh.start_all();
        // The two groups of sources end 72 ms apart.
        mesh.run_for(180 * SECOND).assert_within(15.0, 40.0);
        assert_eq!(mesh.count_penalized_honest(), 0);
    }
}

/// Calibrated intervals are then up to 84 ms wide, so the caps hold the clocks apart for longer.
/// These seeds have the largest spreads of the first 40.
#[test]
fn drift_convicts_nobody_when_the_sources_are_known_only_to_20_ms() {
    for seed in [22, 24, 32] {
        for stated_error_ns in [None, Some(16 * SECOND)] {
            let mut mesh = Mesh::new(&[1; 7], seed).with_sources(20, 50);
            mesh.machines.iter_mut().for_each(|machine| machine.stated_error_ns = stated_error_ns);
            let mut mesh = mesh.with_byzantine_validators(5..7, Behavior::Equivocating).start_all();
            mesh.run_for(HOUR).assert_within(130.0, 200.0);
            assert_eq!(mesh.count_penalized_honest(), 0);
        }
    }
}
