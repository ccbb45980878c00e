//! A quorum that attests accuracy, beside validators that do not.

use crate::machine::{Behavior, HOUR, MILLISECOND, SECOND};
use crate::simulation::Mesh;

/// Returns 7 validators, of which those in `undisciplined_indexes` never attest accuracy.
fn create_mesh(undisciplined_indexes: &[usize], drift_ppm: i64) -> Mesh {
    let mut mesh = Mesh::new(&[1; 7], 1).with_sources(5, 0);
    for (index, machine) in mesh.machines.iter_mut().enumerate() {
        match undisciplined_indexes.contains(&index) {
            true => machine.drift_ppm = drift_ppm,
            false => machine.discipline_interval_ns = 16 * SECOND,
        }
    }
    mesh
}

#[test]
fn byzantine_validators_that_never_attest_are_penalized_on_an_old_chain() {
    for behavior in [Behavior::Shifted(-2 * SECOND), Behavior::ByzantineVotes(2 * SECOND)] {
        let mut mesh = create_mesh(&[5, 6], 0).start_all();
        mesh.run_for(3 * HOUR);
        assert_eq!(mesh.ledger.get_skew_limit_ms(), 1200);
        let mut mesh = mesh.with_byzantine_validators(5..7, behavior);
        mesh.run_for(15 * SECOND);
        assert_eq!(mesh.list_penalized(), [5, 6], "{behavior:?}");
    }
}

/// Validator 0 reaches two honest validators and the Byzantine ones, which show it its own clocks.
#[test]
fn hidden_drift_ends_the_signing_before_it_reaches_the_bounded_skew_limit() {
    for drift_ppm in [-50, 50] {
        let mut mesh = create_mesh(&[0], drift_ppm)
            .with_byzantine_validators(5..7, Behavior::Mirroring { victim_count: 1 })
            .start_all();
        mesh.network.change_paths(|sender, recipient, path| {
            path.is_connected = sender.min(recipient) > 0 || sender.max(recipient) > 2;
        });
        mesh.run_for(9 * HOUR);
        assert_eq!(mesh.ledger.get_skew_limit_ms(), 1200);
        assert_eq!(mesh.count_penalized_honest(), 0, "drift_ppm={drift_ppm}");
        assert!(mesh.machines[0].read_error_ns(mesh.now_ns).abs() > 1400 * MILLISECOND);
        mesh.network.change_paths(|_, _, path| path.is_connected = true);
        mesh.run_for(SECOND);
        assert!(mesh.are_honest_synchronized());
        mesh.run_for(60 * SECOND).assert_within(150.0, 150.0);
        assert_eq!(mesh.count_penalized_honest(), 0);
    }
}

/// The two drifted validators and the Byzantine ones are a majority, so no median corrects them.
#[test]
fn drifted_validators_step_to_the_attested_sources_against_a_majority() {
    let mut mesh = create_mesh(&[0, 1], 0);
    (2..7).for_each(|index| mesh.start_process(index));
    mesh.run_for(200 * SECOND);
    let mut mesh = mesh.with_byzantine_validators(5..7, Behavior::Mirroring { victim_count: 2 });
    for index in 0..2 {
        mesh.machines[index].source_error_ns = 2 * SECOND;
        mesh.start_process(index);
    }
    assert!(mesh.run_for(2 * SECOND).error_ms <= 500.0);
    for _ in 0..60 {
        assert!(mesh.are_honest_synchronized());
        assert!(mesh.run_for(SECOND).error_ms <= 500.0);
    }
}

#[test]
fn leap_second_on_half_of_the_attested_sources_stops_and_steps_no_clock() {
    for step_ns in [-SECOND, SECOND] {
        for stopped_index in [None, Some(0), Some(3)] {
            let mut mesh = Mesh::new(&[1; 4], 2).with_sources(1, 0);
            mesh.machines.iter_mut().for_each(|it| it.discipline_interval_ns = 4 * SECOND);
            let mut mesh = mesh.start_all();
            mesh.run_for(200 * SECOND);
            assert_eq!(mesh.ledger.get_clock_state().attesters.get_count(), 4);
            for (index, machine) in mesh.machines.iter_mut().enumerate() {
                machine.step_count = 0;
                machine.step_source(if index < 2 { 0 } else { step_ns }, Some(MILLISECOND));
                machine.clock.take_if(|_| stopped_index == Some(index));
            }
            (0..100).for_each(|_| crate::faults::assert_no_step_for(&mut mesh, 2));
        }
    }
}
