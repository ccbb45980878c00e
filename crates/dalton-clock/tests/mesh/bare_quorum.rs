//! A quorum that needs an undisciplined validator, on a chain whose drift start is 5 hours old.

use crate::machine::{HOUR, MILLISECOND, SECOND};
use crate::simulation::{Mesh, to_validator};

fn start_old_mesh() -> Mesh {
    let mut mesh = Mesh::new(&[1; 4], 1).with_sources(1, 0);
    mesh.machines[..3].iter_mut().for_each(|machine| machine.discipline_interval_ns = 16 * SECOND);
    let mut mesh = mesh.start_all();
    mesh.run_for(5 * HOUR);
    mesh
}

#[test]
fn stall_of_any_length_stops_no_signing() {
    let mut mesh = start_old_mesh();
    (mesh.machines[0].clock, mesh.is_committing) = (None, false);
    for _ in 0..9000 {
        mesh.run_for(10 * MILLISECOND);
        assert!(mesh.are_honest_synchronized());
    }
    for index in 1..4 {
        mesh.start_process(index);
        let committed = mesh.ledger.get_clock_state(to_validator(index));
        mesh.machines[index].get_running_clock().unwrap().set_committed_state(committed);
    }
    mesh.run_for(1500 * MILLISECOND);
    assert!(mesh.are_honest_synchronized());
}

#[test]
fn outbound_delay_of_1550_ms_halts_no_commit() {
    let mut mesh = start_old_mesh();
    mesh.network.paths[3].iter_mut().for_each(|path| path.delay_ns = 1550 * MILLISECOND);
    mesh.run_for(10 * SECOND);
    mesh.machines[0].clock = None;
    let mut halted_ms = 0;
    for _ in 0..1200 {
        mesh.is_committing = mesh.are_honest_synchronized();
        halted_ms += if mesh.is_committing { 0 } else { 100 };
        mesh.run_for(100 * MILLISECOND);
    }
    assert_eq!(halted_ms, 0);
    assert_eq!(mesh.count_penalized_honest(), 0);
}
