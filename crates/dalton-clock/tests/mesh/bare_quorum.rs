//! A quorum that needs an undisciplined validator, on a chain whose drift start is 5 hours old.

use crate::machine::{HOUR, MILLISECOND, SECOND};
use crate::simulation::Mesh;

#[test]
fn outbound_delay_of_1550_ms_halts_no_commit() {
    let mut mesh = Mesh::new(&[1; 4], 1).with_sources(1, 0);
    mesh.machines[..3].iter_mut().for_each(|machine| machine.discipline_interval_ns = 16 * SECOND);
    let mut mesh = mesh.start_all();
    mesh.run_for(5 * HOUR);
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
