//! How long a validator without a quorum signs timestamps.

use crate::machine::{Behavior, HOUR, MILLISECOND, SECOND};
use crate::simulation::Mesh;

#[test]
fn only_a_disciplined_source_signs_after_10_s_without_a_quorum() {
    let mut mesh = Mesh::new(&[1; 4], 1).with_sources(1, 50);
    mesh.machines[0].discipline_interval_ns = 16 * SECOND;
    let mut mesh = mesh.start_all();
    mesh.run_for(60 * SECOND);
    mesh.network.change_paths(|_, _, path| path.is_connected = false);
    mesh.run_for(9 * SECOND);
    assert!(mesh.are_honest_synchronized());
    mesh.run_for(3 * SECOND);
    assert!((1..4).all(|index| !mesh.get_clock(index).is_synchronized()));
    assert!(mesh.run_for(1800 * SECOND).error_ms <= 30.0);
    assert!(mesh.get_clock(0).is_synchronized());
}

/// The two honest validators that still measure validator 0 are a majority with the Byzantine ones.
#[test]
fn steering_the_cluster_away_from_a_validator_without_a_quorum_does_not_convict_it() {
    let mut mesh = Mesh::new(&[1; 7], 2);
    for (machine, error_ms) in mesh.machines.iter_mut().zip([0, -400, -200, 200, 400]) {
        machine.source_error_ns = error_ms * MILLISECOND;
    }
    let mut mesh = mesh.with_byzantine_validators(5..7, Behavior::Shifted(5 * SECOND)).start_all();
    mesh.run_for(60 * SECOND);
    mesh.network.change_paths(|sender, recipient, path| {
        path.is_connected = sender.min(recipient) > 0 || sender.max(recipient) <= 2;
    });
    let mut mesh = mesh.with_byzantine_validators(5..7, Behavior::Shifted(-5 * SECOND));
    mesh.run_for(300 * SECOND);
    let [own_ns, peer_ns] = [0, 1].map(|index| mesh.machines[index].read_error_ns(mesh.now_ns));
    assert!(own_ns - peer_ns > 300 * MILLISECOND);
    assert_eq!(mesh.count_penalized_honest(), 0);
}

/// Validator 0 measures at most `f` stake, so it cannot prove that the other sources have drifted.
#[test]
fn drift_of_the_cluster_does_not_convict_a_disciplined_validator_without_a_quorum() {
    for (reachable_count, drift_ppm) in [(0, -50), (0, 50), (2, -50), (2, 50)] {
        let mut mesh = Mesh::new(&[1; 7], 3);
        mesh.machines[0].discipline_interval_ns = 16 * SECOND;
        mesh.machines[1..].iter_mut().for_each(|machine| machine.drift_ppm = drift_ppm);
        let mut mesh = mesh.with_byzantine_validators(5..7, Behavior::Equivocating).start_all();
        mesh.run_for(60 * SECOND);
        mesh.network.change_paths(|sender, recipient, path| {
            path.is_connected =
                sender.min(recipient) > 0 || sender.max(recipient) <= reachable_count;
        });
        mesh.run_for(2 * HOUR);
        assert!(mesh.machines[1].read_error_ns(mesh.now_ns).abs() > 300 * MILLISECOND);
        mesh.network.change_paths(|_, _, path| path.is_connected = true);
        mesh.run_for(30 * SECOND);
        assert!(mesh.are_honest_synchronized());
        assert_eq!(mesh.count_penalized_honest(), 0, "{reachable_count} peers, {drift_ppm} ppm");
    }
}

/// A local backlog makes every link stale, and the first samples after it are delayed one way.
#[test]
fn delayed_probes_after_a_holdover_do_not_step_a_disciplined_clock() {
    let mut mesh = Mesh::new(&[1; 4], 1);
    mesh.machines.iter_mut().for_each(|machine| machine.discipline_interval_ns = 16 * SECOND);
    let mut mesh = mesh.start_all();
    mesh.run_for(60 * SECOND);
    let step_count = mesh.machines[0].step_count;
    mesh.network.change_paths(|_, recipient, path| path.is_connected = recipient != 0);
    mesh.run_for(3 * SECOND);
    mesh.network.change_paths(|_, recipient, path| {
        path.is_connected = true;
        path.delay_ns += if recipient == 0 { 200 * MILLISECOND } else { 0 };
    });
    assert!(mesh.run_for(3 * SECOND).error_ms <= 10.0);
    assert_eq!(mesh.machines[0].step_count, step_count);
}
