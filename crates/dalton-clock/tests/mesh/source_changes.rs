//! Repairs and steps of sources in a set of four validators that attest accuracy.

use crate::machine::{Behavior, MILLISECOND, SECOND};
use crate::simulation::{Mesh, to_validator};

fn start_mesh(source_error_ns: i64, undisciplined_index: Option<usize>, seed: u64) -> Mesh {
    let mut mesh = Mesh::new(&[1; 4], seed).with_sources(1, 0);
    for (index, machine) in mesh.machines.iter_mut().enumerate() {
        let stated_error_ns = if undisciplined_index == Some(index) { SECOND } else { MILLISECOND };
        machine.step_source(source_error_ns, Some(stated_error_ns));
        machine.discipline_interval_ns = SECOND;
    }
    mesh.network.change_paths(|_, _, path| path.delay_ns = 20 * MILLISECOND);
    let mut mesh = mesh.start_all();
    mesh.run_for(80 * SECOND);
    mesh
}

/// Validator 0 is down, and the faulty validator 1 keeps its source error.
fn assert_clocks_follow_repair(source_error_ns: i64) {
    let mut mesh =
        start_mesh(source_error_ns, None, 1).with_byzantine_validators(1..2, Behavior::Shifted(0));
    mesh.machines[0].clock = None;
    mesh.run_for(3 * SECOND);
    mesh.machines[2..].iter_mut().for_each(|machine| machine.step_source(-source_error_ns, None));
    mesh.run_for(10 * SECOND);
    assert!(mesh.are_honest_synchronized());
    let error_ms = mesh.run_for(10 * SECOND).error_ms;
    let max_error_ms = (source_error_ns.abs() / MILLISECOND) as f64;
    assert!(error_ms <= max_error_ms, "error_ms={error_ms:.1} exceeds the source's old error");
    assert!(error_ms <= 50.0, "a clock with a repaired source is {error_ms:.1} ms off");
}

#[test]
fn clocks_follow_a_forward_repair_with_one_validator_down_and_one_faulty() {
    assert_clocks_follow_repair(-3 * SECOND);
}

/// The measurements equal those of a faulty step of half of the sources. A clock that ignored the
/// step would be off, although every honest source is accurate.
#[test]
fn clocks_follow_a_repair_that_is_smaller_or_larger_than_a_leap_second() {
    for error_ms in [100, 550, 920, 1080] {
        assert_clocks_follow_repair(-error_ms * MILLISECOND);
        assert_clocks_follow_repair(error_ms * MILLISECOND);
    }
}

/// The measurements equal those of a leap second on half of the sources.
#[test]
#[should_panic(expected = "a clock with a repaired source is")]
fn known_issue_forward_repair_by_a_leap_second_is_slewed_with_one_validator_down_and_one_faulty() {
    assert_clocks_follow_repair(-SECOND);
}

/// Validator 3 measures a backward repair in which validator 2 is faulty, which it must follow.
#[test]
#[should_panic(expected = "exceeds spread 50 ms or error 50 ms")]
fn known_issue_backward_step_that_a_byzantine_validator_confirms_moves_clocks_with_one_validator_down()
 {
    let mut mesh = start_mesh(0, None, 1).with_byzantine_validators(1..2, Behavior::Shifted(0));
    mesh.machines[0].clock = None;
    mesh.run_for(3 * SECOND);
    for index in [1, 3] {
        mesh.machines[index].step_source(-3 * SECOND, Some(MILLISECOND));
    }
    mesh.run_for(10 * SECOND).assert_within(50.0, 50.0);
}

#[test]
fn clocks_follow_a_backward_repair_with_one_validator_down_and_one_faulty() {
    assert_clocks_follow_repair(3 * SECOND);
}

fn assert_bare_quorum_follows_repair(error_ns: i64) {
    let mut mesh = start_mesh(error_ns, None, 1);
    mesh.machines[0].clock = None;
    mesh.run_for(3 * SECOND);
    mesh.machines[2..].iter_mut().for_each(|machine| machine.step_source(-error_ns, None));
    mesh.run_for(4 * SECOND);
    for restarted_index in [3, 1, 0] {
        assert!(mesh.are_honest_synchronized(), "error_ns={error_ns}");
        mesh.run_for(5 * SECOND).assert_within(50.0, 50.0);
        mesh.start_process(restarted_index);
        mesh.run_for(2 * SECOND);
    }
}

#[test]
fn bare_quorum_agrees_on_the_time_of_two_repaired_sources_also_after_a_restart() {
    for error_ns in [3 * SECOND, -900 * MILLISECOND, -7200 * SECOND] {
        assert_bare_quorum_follows_repair(error_ns);
    }
}

/// The measurements equal those of a leap second on half of the sources.
#[test]
#[should_panic(expected = "exceeds spread 50 ms or error 50 ms")]
fn known_issue_bare_quorum_slews_to_two_sources_that_are_repaired_by_a_leap_second() {
    assert_bare_quorum_follows_repair(-SECOND);
}

/// Stops validator 0, and steps the sources of validators 2 and 3 by `step_ns`.
fn step_sources_during_downtime(
    step_ns: i64,
    undisciplined_index: Option<usize>,
    seed: u64,
) -> Mesh {
    let mut mesh = start_mesh(0, undisciplined_index, seed);
    mesh.machines[0].clock = None;
    mesh.run_for(3 * SECOND);
    mesh.machines[2..]
        .iter_mut()
        .for_each(|machine| machine.step_source(step_ns, Some(MILLISECOND)));
    mesh
}

#[track_caller]
fn assert_clocks_recover_after_downtime(mut mesh: Mesh, downtime_ns: i64) {
    mesh.run_for(downtime_ns);
    mesh.start_process(0);
    let committed = mesh.ledger.get_clock_state(to_validator(0));
    mesh.machines[0].get_running_clock().unwrap().set_committed_state(committed);
    mesh.run_for(SECOND);
    mesh.run_for(5 * SECOND).assert_within(50.0, 50.0);
    assert!(mesh.are_honest_synchronized());
    assert!(mesh.ledger.get_time_ms() > committed.time_ms);
    mesh.run_for(15 * SECOND);
    assert_eq!(mesh.list_penalized(), [0; 0]);
}

#[test]
fn returning_validator_reverts_a_backward_step_of_two_sources_that_halts_commits() {
    for seed in 0..12 {
        let undisciplined_index = [None, Some(0), Some(1)][seed as usize % 3];
        for (step_s, downtime_s) in [(-3600, 6), (-3600, 60), (-20, 10)] {
            let mesh = step_sources_during_downtime(step_s * SECOND, undisciplined_index, seed);
            let downtime_ns = downtime_s * SECOND + seed as i64 * 83 * MILLISECOND;
            assert_clocks_recover_after_downtime(mesh, downtime_ns);
        }
    }
}

/// Commits have resumed at the stepped time, so the last block favors neither half of the sources.
#[test]
fn returning_validator_reverts_a_backward_step_of_two_sources_after_a_longer_downtime() {
    for seed in 0..12 {
        let undisciplined_index = [Some(1), None, Some(0)][seed as usize % 3];
        for (step_ms, downtime_s) in [(-3000, 60), (-300, 5), (-1500, 20), (-20_000, 7200)] {
            println!("seed={seed}, step_ms={step_ms}");
            let mesh =
                step_sources_during_downtime(step_ms * MILLISECOND, undisciplined_index, seed);
            assert_clocks_recover_after_downtime(mesh, downtime_s * SECOND);
        }
    }
}

#[test]
fn backward_step_is_reverted_after_a_restart_of_every_running_validator() {
    let mut mesh = step_sources_during_downtime(-3 * SECOND, None, 1);
    for index in 1..4 {
        mesh.run_for(10 * SECOND);
        mesh.start_process(index);
    }
    assert_clocks_recover_after_downtime(mesh, 10 * SECOND);
}

#[test]
fn backward_step_at_a_reboot_is_reverted_when_the_missing_validator_returns() {
    for seed in 0..12 {
        let mut mesh = step_sources_during_downtime(-3600 * SECOND, None, seed);
        for index in 2..4 {
            mesh.machines[index].reset_uptime(mesh.now_ns);
            mesh.start_process(index);
        }
        mesh.run_for(10 * SECOND + seed as i64 * 83 * MILLISECOND);
        mesh.start_process(0);
        let committed = mesh.ledger.get_clock_state(to_validator(0));
        mesh.machines[0].get_running_clock().unwrap().set_committed_state(committed);
        mesh.run_for(4 * SECOND);
        mesh.run_for(10 * SECOND).assert_within(50.0, 50.0);
    }
}

/// Validators 5 and 6 of seven are down while the sources of 0 to 2 step back by 3 s. The processes
/// of `restarted` are stopped across that step. Each missing validator returns after its delay.
fn assert_step_during_restart_is_reverted(
    restarted: std::ops::Range<usize>,
    has_rebooted: bool,
    return_delays_ns: [i64; 2],
    seed: u64,
) {
    let start_process = |mesh: &mut Mesh, index: usize| {
        mesh.start_process(index);
        let committed = mesh.ledger.get_clock_state(to_validator(index));
        mesh.machines[index].get_running_clock().unwrap().set_committed_state(committed);
    };
    let mut mesh = Mesh::new(&[1; 7], seed).with_sources(1, 0);
    mesh.machines.iter_mut().for_each(|machine| machine.step_source(0, Some(MILLISECOND)));
    let mut mesh = mesh.start_all();
    mesh.run_for(80 * SECOND);
    mesh.machines[5..].iter_mut().for_each(|machine| machine.clock = None);
    mesh.run_for(3 * SECOND + seed as i64 * 83 * MILLISECOND);
    mesh.machines[restarted.clone()].iter_mut().for_each(|machine| machine.clock = None);
    mesh.machines[..3].iter_mut().for_each(|machine| machine.step_source(-3 * SECOND, None));
    mesh.run_for(400 * MILLISECOND);
    for index in restarted {
        if has_rebooted {
            mesh.machines[index].reset_uptime(mesh.now_ns);
        }
        start_process(&mut mesh, index);
    }
    for (index, delay_ns) in (5..7).zip(return_delays_ns) {
        mesh.run_for(delay_ns);
        start_process(&mut mesh, index);
    }
    mesh.run_for(5 * SECOND);
    mesh.run_for(20 * SECOND).assert_within(50.0, 50.0);
    assert_eq!(mesh.list_penalized(), [0; 0]);
}

#[test]
fn backward_step_during_a_restart_is_reverted_when_the_missing_validators_return() {
    for seed in 0..12 {
        for restart_count in 1..=5 {
            println!("seed={seed}, restart_count={restart_count}");
            assert_step_during_restart_is_reverted(0..restart_count, false, [10 * SECOND; 2], seed);
        }
    }
}

/// No clock of a rebooted machine has kept the previous time.
#[test]
fn backward_step_at_a_reboot_is_reverted_when_a_majority_of_accurate_sources_runs() {
    for seed in 0..12 {
        for (restart_count, delay_ns) in [(3, 10 * SECOND), (3, 0), (5, 10 * SECOND), (5, 0)] {
            println!("seed={seed}, restart_count={restart_count}, delay_ns={delay_ns}");
            let delays_ns = [10 * SECOND, delay_ns];
            assert_step_during_restart_is_reverted(0..restart_count, true, delays_ns, seed);
        }
    }
}

/// A validator whose own source has not stepped keeps no previous time across its restart.
#[test]
fn backward_step_during_a_restart_of_the_accurate_validators_is_reverted() {
    for seed in 0..12 {
        for restarted in [0..5, 3..5] {
            println!("seed={seed}, restarted={restarted:?}");
            let delays_ns = [10 * SECOND, 100 * MILLISECOND];
            assert_step_during_restart_is_reverted(restarted, false, delays_ns, seed);
        }
    }
}

/// The restarted validators need their stored measurements of the stopped one.
#[test]
fn leap_second_during_a_restart_steps_no_clock_while_a_validator_is_down() {
    for seed in 0..12 {
        for (step_ns, restarted) in
            [(SECOND, 2..3), (-SECOND, 2..3), (SECOND, 2..4), (-SECOND, 1..4)]
        {
            println!("seed={seed}, step_ns={step_ns}, restarted={restarted:?}");
            let mut mesh = step_sources_during_downtime(step_ns, None, seed);
            mesh.machines[restarted.clone()].iter_mut().for_each(|machine| machine.clock = None);
            mesh.run_for(400 * MILLISECOND);
            restarted.for_each(|index| mesh.start_process(index));
            mesh.run_for(10 * SECOND).assert_within(50.0, 50.0);
            assert!(mesh.are_honest_synchronized());
        }
    }
}

/// A reboot ends the uptime, against which a process recognizes the leap second.
#[test]
#[should_panic(expected = "exceeds spread 50 ms or error 50 ms")]
fn known_issue_leap_second_during_a_reboot_steps_clocks_while_a_validator_is_down() {
    let mut mesh = step_sources_during_downtime(SECOND, None, 1);
    mesh.machines[2].clock = None;
    mesh.run_for(400 * MILLISECOND);
    mesh.machines[2].reset_uptime(mesh.now_ns);
    mesh.start_process(2);
    mesh.run_for(5 * SECOND);
    mesh.run_for(5 * SECOND).assert_within(50.0, 50.0);
}

/// The chain must wait for 3 s, because its last block is ahead of the repaired sources.
#[test]
fn repaired_majority_does_not_step_to_a_minority_that_is_after_the_last_block() {
    let mut mesh = Mesh::new(&[1; 7], 1).with_sources(1, 0);
    mesh.machines.iter_mut().for_each(|machine| machine.step_source(3 * SECOND, Some(MILLISECOND)));
    let mut mesh = mesh.start_all();
    mesh.run_for(8 * SECOND);
    mesh.machines[..3].iter_mut().for_each(|machine| machine.source_error_ns += 3600 * SECOND);
    mesh.run_for(4 * SECOND);
    for index in 3..7 {
        mesh.machines[index].step_source(-3 * SECOND, None);
        mesh.start_process(index);
        let committed = mesh.ledger.get_clock_state(to_validator(index));
        mesh.machines[index].get_running_clock().unwrap().set_committed_state(committed);
    }
    mesh.run_for(10 * SECOND).assert_within(3050.0, 3050.0);
}

/// Validator 1 is Byzantine, and keeps the old time. Validator 0 returns with a repaired source.
#[test]
fn backward_repair_that_the_returning_validator_confirms_is_not_reverted_later() {
    let mut mesh =
        start_mesh(3 * SECOND, None, 1).with_byzantine_validators(1..2, Behavior::Shifted(0));
    mesh.machines[0].clock = None;
    mesh.run_for(3 * SECOND);
    [0, 2, 3].into_iter().for_each(|index| mesh.machines[index].step_source(-3 * SECOND, None));
    mesh.run_for(10 * SECOND);
    mesh.start_process(0);
    mesh.run_for(10 * SECOND).assert_within(50.0, 50.0);
    mesh.machines[0].step_source(3 * SECOND, None);
    mesh.run_for(10 * SECOND).assert_within(50.0, 50.0);
}

/// The measurements equal those of a backward repair that validator 1 misses.
#[test]
#[should_panic(expected = "exceeds spread 50 ms or error 50 ms")]
fn known_issue_backward_step_of_two_sources_moves_clocks_while_a_validator_is_down() {
    let mut mesh = step_sources_during_downtime(-3 * SECOND, None, 1);
    mesh.run_for(60 * SECOND).assert_within(50.0, 50.0);
}

#[test]
fn constant_source_errors_pause_no_clock_while_one_validator_is_down() {
    for errors_s in [[-6, -2, 2, 6], [0, 0, 3, 7], [0, 0, 3, 3]] {
        for down_index in 0..4 {
            let mut mesh = Mesh::new(&[1; 4], 1).with_sources(1, 0);
            for (machine, error_s) in mesh.machines.iter_mut().zip(errors_s) {
                machine.step_source(error_s * SECOND, Some(16 * SECOND));
            }
            let mut mesh = mesh.start_all();
            mesh.run_for(30 * SECOND);
            mesh.machines[down_index].clock = None;
            mesh.run_for(10 * SECOND);
            let case = format!("errors_s={errors_s:?}, down_index={down_index}");
            assert!(mesh.are_honest_synchronized(), "{case}");
            for index in (0..4).filter(|&index| index != down_index) {
                mesh.start_process(index);
                mesh.run_for(10 * SECOND);
                assert!(mesh.are_honest_synchronized(), "{case}, after the restart of {index}");
            }
        }
    }
}

/// The measurements equal those of a leap second on half of the sources.
#[test]
#[should_panic(expected = "a clock with a repaired source is")]
fn known_issue_backward_repair_by_a_leap_second_is_slewed_with_one_validator_down_and_one_faulty() {
    assert_clocks_follow_repair(SECOND);
}

/// The measurements equal those of two wrong sources and a crash, which must stop no commits.
#[test]
#[should_panic(expected = "a clock with a repaired source is")]
fn known_issue_byzantine_validator_and_the_last_measurement_of_a_stopped_one_keep_the_old_time() {
    let mut mesh =
        start_mesh(3 * SECOND, None, 1).with_byzantine_validators(1..2, Behavior::Shifted(0));
    mesh.machines[2..].iter_mut().for_each(|machine| machine.step_source(-3 * SECOND, None));
    mesh.run_for(3 * SECOND);
    mesh.machines[0].clock = None;
    mesh.machines[0].step_source(-3 * SECOND, None);
    mesh.run_for(10 * SECOND);
    let error_ms = mesh.run_for(10 * SECOND).error_ms;
    assert!(error_ms <= 50.0, "a clock with a repaired source is {error_ms:.1} ms off");
}

/// A validator that signs the true time and then steps back is convicted of a future time vote.
#[test]
fn no_clock_returns_to_the_wrong_time_after_a_repair_of_three_sources() {
    for seed in 0..60 {
        let mut mesh = start_mesh(-3 * SECOND, None, seed);
        mesh.run_for(seed as i64 * 17 * MILLISECOND);
        let mut was_accurate = [false; 4];
        for index in [0, 2, 3] {
            mesh.machines[index].step_source(3 * SECOND, None);
        }
        for _ in 0..500 {
            mesh.run_for(10 * MILLISECOND);
            for (index, machine) in mesh.machines.iter().enumerate() {
                let Some(error_ns) = machine.get_error_ns(mesh.now_ns) else { continue };
                let is_accurate = error_ns.abs() <= 50 * MILLISECOND;
                assert!(is_accurate || !was_accurate[index], "seed={seed}: {index} stepped back");
                was_accurate[index] = is_accurate;
            }
        }
        assert_eq!(was_accurate, [true; 4], "seed={seed}");
    }
}

#[test]
fn one_wrong_source_in_a_bare_quorum_pauses_no_clock() {
    for (step_ns, has_restarted) in [(SECOND, true), (550 * MILLISECOND, false)] {
        let mut mesh = start_mesh(0, Some(0), 1);
        mesh.machines[1].clock = None;
        mesh.machines[3].step_source(step_ns, Some(MILLISECOND));
        if has_restarted {
            mesh.start_process(3);
        }
        mesh.run_for(5 * SECOND);
        assert!(mesh.are_honest_synchronized(), "step_ns={step_ns}");
    }
}

#[test]
fn restart_of_half_of_the_validators_across_a_step_moves_no_other_clock() {
    for step_ns in [-SECOND, SECOND, 20 * SECOND] {
        let mut mesh = start_mesh(0, Some(0), 1);
        for index in 2..4 {
            mesh.machines[index].step_source(step_ns, Some(MILLISECOND));
            mesh.start_process(index);
            let clock = mesh.machines[index].get_running_clock().unwrap();
            clock.set_committed_state(mesh.ledger.get_clock_state(to_validator(index)));
        }
        mesh.run_for(5 * SECOND);
        let error_ns = mesh.machines[0].read_error_ns(mesh.now_ns);
        assert!(error_ns.abs() <= 50 * MILLISECOND, "step_ns={step_ns}, error_ns={error_ns}");
    }
}

#[test]
fn undisciplined_validator_signs_with_520_ms_of_outbound_delay() {
    let mut mesh = start_mesh(0, Some(3), 1);
    mesh.network.paths[3].iter_mut().for_each(|path| path.delay_ns = 520 * MILLISECOND);
    mesh.run_for(8 * SECOND);
    mesh.machines[0].clock = None;
    for elapsed_s in 1..=30 {
        mesh.run_for(SECOND);
        assert!(mesh.are_honest_synchronized(), "elapsed_s={elapsed_s}");
    }
}

#[test]
fn restart_of_peers_with_wrong_sources_leaves_a_clock_in_the_range_of_the_sources() {
    const STEP_NS: i64 = 86_400 * SECOND;
    let mut mesh = start_mesh(0, None, 1);
    mesh.machines[0].clock = None;
    mesh.run_for(SECOND);
    mesh.machines[2..].iter_mut().for_each(|machine| machine.clock = None);
    mesh.run_for(4 * SECOND);
    for index in 2..4 {
        let machine = &mut mesh.machines[index];
        machine.step_source(STEP_NS, Some(MILLISECOND));
        // The monotonic clock of a process excludes the uptime of its predecessor.
        machine.monotonic_origin_ns -= 85 * SECOND;
        machine.origin_uptime_ns += 85 * SECOND;
        mesh.start_process(index);
    }
    for _ in 0..100 {
        mesh.run_for(50 * MILLISECOND);
        let error_ns = mesh.machines[1].read_error_ns(mesh.now_ns);
        let excess_ns = error_ns - error_ns.clamp(0, STEP_NS);
        assert!(excess_ns.abs() <= 50 * MILLISECOND, "error_ns={error_ns}");
    }
}
