//! Validators whose quorum depends on Byzantine validators, which hide the cluster's time from them.

use crate::machine::{Behavior, HOUR, MILLISECOND, SECOND};
use crate::simulation::{Mesh, to_validator};

/// Returns 7 validators, of which those below `victim_count` reach only the honest validators 2
/// and 3 and the Byzantine ones. `drifts_ppm` is for validator 0, validator 1 and the others.
fn start_partitioned_mesh(victim_count: usize, drifts_ppm: [i64; 3], is_disciplined: bool) -> Mesh {
    let mut mesh = Mesh::new(&[1; 7], 1);
    for (index, machine) in mesh.machines.iter_mut().enumerate() {
        machine.drift_ppm = drifts_ppm[index.min(2)];
    }
    if is_disciplined {
        mesh.machines[0].discipline_interval_ns = 16 * SECOND;
    }
    let behavior = Behavior::Mirroring { victim_count };
    let mut mesh = mesh.with_byzantine_validators(5..7, behavior).start_all();
    mesh.run_for(60 * SECOND);
    mesh.network.change_paths(|sender, recipient, path| {
        path.is_connected =
            sender.min(recipient) >= victim_count || [2, 3, 5, 6].contains(&sender.max(recipient));
    });
    mesh
}

#[test]
fn drift_that_byzantine_validators_hide_convicts_nobody() {
    for (drifts_ppm, is_disciplined) in
        [([50, -50, -50], false), ([-50, 50, 50], false), ([50, -50, -50], true)]
    {
        let mut mesh = start_partitioned_mesh(1, drifts_ppm, is_disciplined);
        assert!(mesh.run_for(2 * HOUR).spread_ms > 250.0);
        mesh.network.change_paths(|_, _, path| path.is_connected = true);
        mesh.run_for(60 * SECOND);
        assert!(mesh.are_honest_synchronized());
        assert_eq!(
            mesh.list_penalized(),
            [5, 6],
            "{drifts_ppm:?} ppm, disciplined: {is_disciplined}"
        );
    }
}

/// Validator 0 and the Byzantine ones pull the cluster back by 1 ms per second, so the anchor
/// stays positive. Validator 1 has a lifted cap, applies that anchor, and is pulled by nobody.
#[test]
fn anchor_does_not_move_a_clock_with_a_lifted_cap_beyond_the_source_range() {
    let mut mesh = start_partitioned_mesh(2, [-50, 50, 0], false);
    mesh.run_for(2 * HOUR);
    assert!(mesh.get_clock(1).is_cap_lifted());
    // Its source is 363 ms ahead, and no source is further ahead.
    let error_ms = mesh.machines[1].read_error_ns(mesh.now_ns) / MILLISECOND;
    assert!((380..=389).contains(&error_ms), "{error_ms} ms");
    assert_eq!(mesh.count_penalized_honest(), 0);
}

/// While validator 4 is down, the skew limit grows to 2 s, which is more than the witnesses can prove.
#[test]
fn validator_that_is_2_s_ahead_is_penalized_on_an_old_chain() {
    for (is_validator_down, timeout_s) in [(false, 15), (true, 35)] {
        let mut mesh = Mesh::new(&[1; 7], 2).with_sources(5, 50);
        mesh.machines.iter_mut().for_each(|machine| machine.discipline_interval_ns = 16 * SECOND);
        let mut mesh = mesh.start_all();
        mesh.machines[4].is_paused = is_validator_down;
        mesh.run_for(5 * HOUR / 2);
        assert_eq!(mesh.ledger.get_skew_limit_ms() > 1900, is_validator_down);
        let mut mesh = mesh.with_byzantine_validators(5..7, Behavior::Shifted(2 * SECOND));
        mesh.run_for(timeout_s * SECOND);
        assert_eq!(mesh.list_penalized(), [5, 6], "is_validator_down: {is_validator_down}");
    }
}

/// All but validator 0 attest accuracy.
fn start_mesh_with_attesters(drift_ppm: i64) -> Mesh {
    let mut mesh = start_partitioned_mesh(1, [drift_ppm, 0, 0], false);
    mesh.machines[1..].iter_mut().for_each(|machine| machine.discipline_interval_ns = 16 * SECOND);
    mesh
}

#[test]
fn accused_validator_corrects_its_hidden_drift_and_keeps_signing() {
    let mut mesh = start_mesh_with_attesters(50);
    for _ in 0..13 * 3600 {
        assert!(mesh.run_for(SECOND).error_ms < 1200.0);
        assert!(mesh.are_honest_synchronized());
    }
    assert_eq!(mesh.list_penalized(), [5, 6]);
}

/// With a negative drift, the Byzantine validators accuse in the other direction, so no skew is proven.
#[test]
fn accusation_that_a_validator_cannot_see_or_correct_convicts_nobody() {
    for (drift_ppm, receives_blocks) in [(50, false), (-50, false), (-50, true)] {
        let mut mesh = start_mesh_with_attesters(drift_ppm);
        mesh.run_for(5 * HOUR);
        mesh.machines[0].receives_blocks = receives_blocks;
        mesh.run_for(4 * HOUR);
        assert_eq!(mesh.list_penalized(), [5, 6], "{drift_ppm} ppm, {receives_blocks}");
    }
}

#[test]
fn liar_that_attests_nothing_is_penalized_after_5_hours() {
    for shift_ns in [-2 * SECOND, 2 * SECOND] {
        let mut mesh = Mesh::new(&[1; 7], 2).with_sources(5, 50);
        mesh.machines[..5]
            .iter_mut()
            .for_each(|machine| machine.discipline_interval_ns = 16 * SECOND);
        let mut mesh = mesh.start_all();
        mesh.run_for(5 * HOUR);
        let mut mesh = mesh.with_byzantine_validators(5..7, Behavior::Shifted(shift_ns));
        mesh.run_for(65 * SECOND);
        assert_eq!(mesh.list_penalized(), [5, 6], "shift_ns={shift_ns}");
    }
}

/// Validator 0 has been accused for over 150 s in total. The others may be attesting until 27 s after
/// the last block, and a timestamp could then convict it.
#[test]
#[should_panic(expected = "recovery: no quorum signs for")]
fn known_issue_accumulated_accusations_delay_a_quorum_that_needs_the_accused() {
    let mut mesh = start_mesh_with_attesters(-50);
    mesh.run_for(5 * HOUR);
    let is_carried_limit_reached = |mesh: &Mesh| {
        let committed = mesh.ledger.get_clock_state(to_validator(0));
        committed.accusation.is_some_and(|it| committed.time_ms.get_ms_since(it.start_ms) > 30_000)
            && committed.accusation.is_some_and(|it| it.proven_ms == 0)
    };
    while !is_carried_limit_reached(&mesh) && mesh.now_ns < 10 * HOUR {
        mesh.run_for(SECOND);
    }
    mesh.network.change_paths(|_, _, path| path.is_connected = true);
    mesh.machines[5..].iter_mut().for_each(|machine| machine.clock = None);
    let mut halted_ms = 0;
    for _ in 0..600 {
        mesh.is_committing = mesh.are_honest_synchronized();
        halted_ms += if mesh.is_committing { 0 } else { 100 };
        mesh.run_for(100 * MILLISECOND);
    }
    assert!(halted_ms <= 30_000, "the halt of {halted_ms} ms outlasts the attestations");
    assert!(halted_ms <= 2000, "recovery: no quorum signs for {halted_ms} ms");
}
