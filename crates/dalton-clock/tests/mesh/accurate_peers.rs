//! Undisciplined validators beside a quorum that attests accuracy, on a chain whose skew limit has grown.

use crate::machine::{Behavior, HOUR, MILLISECOND, SECOND};
use crate::simulation::Mesh;

/// Disciplines the sources from `first_disciplined_index` on.
fn create_mesh(validator_count: usize, first_disciplined_index: usize) -> Mesh {
    let mut mesh = Mesh::new(&vec![1; validator_count], 1).with_sources(1, 0);
    for machine in &mut mesh.machines[first_disciplined_index..] {
        machine.discipline_interval_ns = 16 * SECOND;
    }
    mesh
}

/// Returns 4 validators, of which validator 0 has been undisciplined for 5 hours.
fn start_old_mesh() -> Mesh {
    let mut mesh = create_mesh(4, 1).start_all();
    mesh.run_for(5 * HOUR);
    assert!(mesh.ledger.get_skew_limit_ms() > 3000);
    mesh
}

#[test]
fn liar_that_attests_nothing_is_penalized_within_a_minute() {
    for behavior in [
        Behavior::Shifted(2 * SECOND),
        Behavior::Shifted(-2 * SECOND),
        Behavior::ByzantineVotes(2 * SECOND),
    ] {
        let mut mesh = start_old_mesh().with_byzantine_validators(0..1, behavior);
        mesh.run_for(60 * SECOND).assert_within(5.0, 5.0);
        assert_eq!(mesh.list_penalized(), [0], "{behavior:?}");
    }
}

/// Validator 0 receives probes only from validator 2 and the Byzantine one, but all receive its votes.
#[test]
fn hidden_drift_ends_the_signing_before_it_is_punishable() {
    let mut mesh = create_mesh(4, 1);
    mesh.machines[0].drift_ppm = 50;
    let behavior = Behavior::Mirroring { victim_count: 1 };
    let mut mesh = mesh.with_byzantine_validators(3..4, behavior).start_all();
    mesh.run_for(60 * SECOND);
    mesh.network.paths[1][0].is_connected = false;
    mesh.run_for(12 * HOUR);
    assert_eq!(mesh.count_penalized_honest(), 0);
    assert!(!mesh.get_clock(0).is_synchronized());

    // The quorum may need validator 0, so a halt ends the pause.
    mesh.is_committing = false;
    mesh.run_for(6 * SECOND);
    assert!(mesh.are_honest_synchronized());
    mesh.is_committing = true;
    mesh.run_for(200 * SECOND);
    mesh.network.paths[1][0].is_connected = true;
    mesh.run_for(SECOND);
    assert!(mesh.are_honest_synchronized());
    mesh.run_for(HOUR);
    mesh.run_for(100 * SECOND).assert_within(50.0, 50.0);
    assert_eq!(mesh.count_penalized_honest(), 0);
}

#[track_caller]
fn assert_synchronized_for_30_s(mesh: &mut Mesh) {
    for elapsed_s in 0..30 {
        assert!(mesh.are_honest_synchronized(), "elapsed_s={elapsed_s}");
        mesh.run_for(SECOND);
    }
    assert_eq!(mesh.list_penalized(), [0; 0]);
}

#[test]
fn slow_link_in_a_bare_quorum_pauses_no_clock() {
    let mut mesh = start_old_mesh();
    mesh.network.paths[0].iter_mut().for_each(|path| path.delay_ns = 1400 * MILLISECOND);
    mesh.run_for(8 * SECOND);
    mesh.machines[1].clock = None;
    assert_synchronized_for_30_s(&mut mesh);
}

#[test]
fn sources_with_a_false_error_bound_neither_pause_nor_move_an_undisciplined_clock() {
    let mut mesh = start_old_mesh();
    for step_ms in [550, 1000, -1000, 3000, -3000, 20_000] {
        for (stepped_indexes, has_restarted) in [(3..4, false), (3..4, true), (2..4, true)] {
            println!("step_ms={step_ms} {stepped_indexes:?} has_restarted={has_restarted}");
            mesh.machines[1].is_paused = stepped_indexes.len() == 1;
            for index in stepped_indexes.clone() {
                mesh.machines[index].step_source(step_ms * MILLISECOND, Some(MILLISECOND));
                if has_restarted {
                    mesh.start_process(index);
                }
            }
            mesh.run_for(2 * SECOND);
            let error_ns = mesh.machines[0].read_error_ns(mesh.now_ns);
            assert!(error_ns.abs() <= 50 * MILLISECOND, "error_ns={error_ns}");
            for _ in 0..4 {
                assert!(mesh.are_honest_synchronized());
                mesh.run_for(SECOND);
            }
            mesh.machines[1].is_paused = false;
            for index in stepped_indexes {
                mesh.machines[index].step_source(-step_ms * MILLISECOND, None);
            }
            mesh.run_for(100 * SECOND);
        }
    }
}
