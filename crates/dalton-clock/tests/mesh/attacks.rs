//! Byzantine validators, who also accuse every honest validator in their reports.

use dalton_types::StandingState;

use crate::machine::{Behavior, MILLISECOND, SECOND};
use crate::simulation::{BYZANTINE_VALIDATORS, Mesh};

#[test]
fn byzantine_validators_are_penalized_within_15_s_and_do_not_move_the_clocks() {
    for behavior in [
        Behavior::Shifted(2 * SECOND),
        Behavior::Shifted(-2 * SECOND),
        Behavior::ByzantineVotes(2 * SECOND),
        Behavior::Equivocating,
        Behavior::Extreme,
    ] {
        let mut mesh = Mesh::new(&[1; 64], 1).with_sources(20, 0).start_all();
        mesh.run_for(10 * SECOND);
        let mut mesh = mesh.with_byzantine_validators(BYZANTINE_VALIDATORS, behavior);
        mesh.run_for(15 * SECOND).assert_within(15.0, 25.0);
        assert_eq!(mesh.list_penalized(), Vec::from_iter(BYZANTINE_VALIDATORS), "{behavior:?}");
    }
}

#[test]
fn byzantine_validators_cannot_make_the_cluster_creep() {
    for behavior in [
        Behavior::Shifted(2 * SECOND),
        Behavior::ShiftedAndDrifting(-2 * SECOND),
        Behavior::Equivocating,
    ] {
        let mut mesh = Mesh::new(&[1; 7], 2)
            .with_sources(1, 0)
            .with_byzantine_validators(5..7, behavior)
            .start_all();
        mesh.run_for(900 * SECOND).assert_within(5.0, 5.0);
        assert!((0..5).all(|index| !mesh.get_clock(index).is_cap_lifted()));
        assert_eq!(mesh.count_penalized_honest(), 0);
    }
}

#[test]
fn skew_under_100_ms_is_suspected_but_not_penalized() {
    let mut mesh = Mesh::new(&[1; 7], 3)
        .with_byzantine_validators(6..7, Behavior::Shifted(60 * MILLISECOND))
        .start_all();
    mesh.run_for(60 * SECOND).assert_within(5.0, 5.0);
    let states: Vec<_> =
        mesh.ledger.list_standings().iter().map(|standing| standing.state).collect();
    assert_eq!(states[..6], [StandingState::Normal; 6]);
    assert_eq!(states[6], StandingState::Suspected);
}

#[test]
fn queueing_delay_of_tens_of_milliseconds_does_not_separate_the_clocks() {
    let mesh = Mesh::new(&[1; 64], 4).with_sources(20, 0);
    let mut mesh =
        mesh.with_byzantine_validators(BYZANTINE_VALIDATORS, Behavior::Shifted(2 * SECOND));
    mesh.network.mean_queueing_ns = 15 * MILLISECOND;
    let mut mesh = mesh.start_all();
    mesh.run_for(30 * SECOND);
    mesh.run_for(60 * SECOND).assert_within(10.0, 25.0);
    assert_eq!(mesh.list_penalized(), Vec::from_iter(BYZANTINE_VALIDATORS));
    assert!((0..BYZANTINE_VALIDATORS.start).all(|index| !mesh.get_clock(index).is_cap_lifted()));
}
