//! The anchor, suspicion, and penalties from clock reports.

use dalton_types::*;

use super::DEDUCTION_CENTS;
use crate::fixture::Fixture;

fn accuse_last(proven_ms: i16) -> impl Fn(usize, &mut ClockReport) + Copy {
    move |_, report| *report.skews.last_mut().unwrap() = Skew { estimate_ms: proven_ms, proven_ms }
}

#[test]
fn majority_of_stake_in_three_consecutive_reports_imposes_a_penalty() {
    for (stakes, majority_count) in [(&[1; 64][..], 33), (&[5, 1, 1, 1, 1, 1], 2)] {
        let mut fixture = Fixture::with_stakes(stakes);
        let last = stakes.len() - 1;
        (0..5).for_each(|_| fixture.commit_reports(0..majority_count - 1, accuse_last(i16::MAX)));
        (0..5).for_each(|_| fixture.commit_reports(0..last, accuse_last(100)));
        // A equivocating Byzantine validator is ahead for some reporters and behind for the others.
        let accuse =
            |reporter, report: &mut _| accuse_last([101, i16::MIN][reporter % 2])(reporter, report);
        (0..2).for_each(|_| fixture.commit_reports(0..majority_count, accuse));
        assert_eq!(fixture.list_penalized(), [0; 0]);
        fixture.commit_reports(0..majority_count, accuse);
        assert_eq!(fixture.list_penalized(), [last as u16]);
        assert_eq!(fixture.ledger.get_forfeited_cents(), DEDUCTION_CENTS);
        let Offence::ClockSkew { witnesses } = fixture.get_offence(last) else {
            panic!("wrong offence")
        };
        assert_eq!(witnesses.len(), majority_count);
    }
}

#[test]
fn streak_ends_with_a_clean_or_expired_report() {
    let mut fixture = Fixture::new();
    for _ in 0..2 {
        (0..2).for_each(|_| fixture.commit_reports(0..5, accuse_last(2000)));
        fixture.commit_reports(0..5, accuse_last(0));
        (0..2).for_each(|_| fixture.commit_reports(0..5, accuse_last(2000)));
        fixture.advance_time(10_000);
    }
    // The accusations of the first two reporters have expired when the next two complete theirs.
    (0..3).for_each(|_| fixture.commit_reports(0..2, accuse_last(2000)));
    (0..3).for_each(|round| {
        fixture.commit_validator_operations(if round == 0 { 1000 } else { 1 }, []);
        fixture.commit_reports(2..4, accuse_last(2000));
    });
    assert_eq!(fixture.list_penalized(), [0; 0]);
}

#[test]
fn malformed_and_frequent_reports_are_refused() {
    let mut fixture = Fixture::new();
    let operations = [5, 7, 6, 6].map(|skew_count| {
        let skews = vec![Skew::default(); skew_count];
        let report = ClockReport { source_offset_ns: 0, is_source_disputed: false, skews };
        (0, Operation::ReportClock { report })
    });
    use TransactionResult::*;
    let expected = [InvalidReport, InvalidReport, Applied, LimitExceeded].map(Some);
    assert_eq!(fixture.commit_validator_operations(1, operations), expected);
}

#[test]
fn suspicion_needs_a_majority_in_one_direction_and_has_no_effect() {
    let mut fixture = Fixture::new();
    for (estimates_ms, expected) in [
        ([26, 26, 26, 25, 25], StandingState::Normal),
        ([26, 26, 26, -26, -26], StandingState::Normal),
        ([26, 26, 26, 26, 0], StandingState::Suspected),
        ([-26, -26, -26, i16::MIN, 0], StandingState::Suspected),
        ([0; 5], StandingState::Normal),
    ] {
        fixture.commit_reports(0..5, |reporter, report| {
            report.skews[5].estimate_ms = estimates_ms[reporter]
        });
        assert_eq!(fixture.ledger.list_standings()[5].state, expected, "{estimates_ms:?}");
        assert_eq!(fixture.list_penalized(), [0; 0]);
    }
}

#[test]
fn commit_gap_suspends_penalties_for_a_tenth_of_its_length() {
    let mut fixture = Fixture::new();
    fixture.commit_validator_operations(1, []);
    fixture.commit_validator_operations(300_000, []);
    // The tenth report is the first after the 30 s, and starts a streak.
    (0..11).for_each(|_| fixture.commit_reports(0..5, accuse_last(2000)));
    assert_eq!(fixture.list_penalized(), [0; 0]);
    fixture.commit_reports(0..5, accuse_last(2000));
    assert_eq!(fixture.list_penalized(), [5]);
}

#[test]
fn late_start_after_the_genesis_time_suspends_nothing() {
    let mut fixture = Fixture::new();
    fixture.commit_validator_operations(86_400_000, []);
    (0..3).for_each(|_| fixture.commit_reports(0..5, accuse_last(2000)));
    assert_eq!(fixture.list_penalized(), [5]);
}

#[test]
fn anchor_needs_a_quorum_of_unexpired_reports_and_lies_between_honest_ones() {
    let mut fixture = Fixture::with_stakes(&[1; 7]);
    let offsets_ns = [i64::MAX, i64::MAX, 10, 20, 30, 40, 50];
    let set_offset =
        |reporter: usize, report: &mut ClockReport| report.source_offset_ns = offsets_ns[reporter];
    for (reporter_count, expected_ns) in [(4, None), (5, Some(30)), (7, Some(40))] {
        fixture.commit_reports(0..reporter_count, set_offset);
        assert_eq!(fixture.ledger.find_anchor().map(|anchor| anchor.offset_ns), expected_ns);
    }
    fixture.advance_time(10_000);
    assert_eq!(fixture.ledger.find_anchor(), None);
}

#[test]
fn anchor_stays_among_undisputed_sources_if_they_include_an_honest_one() {
    let mut fixture = Fixture::with_stakes(&[1; 7]);
    let offsets_ns = [-90, -80, -70, 70, 80, i64::MAX, i64::MAX];
    for (undisputed, expected_ns) in
        [(&[0, 1, 2][..], -70), (&[0, 1, 2, 5, 6], -70), (&[5, 6], 70), (&[], 70)]
    {
        fixture.commit_reports(0..7, |reporter, report| {
            report.source_offset_ns = offsets_ns[reporter];
            report.is_source_disputed = !undisputed.contains(&reporter);
        });
        assert_eq!(fixture.ledger.find_anchor().unwrap().offset_ns, expected_ns, "{undisputed:?}");
    }
}

#[test]
fn anchor_moves_up_to_20_ms_toward_the_center_of_the_undisputed_sources_under_rules_v2() {
    use dalton_types::RulesVersion::{V1, V2};
    for (rules_version, source_ms, expected_ms) in
        [(V1, 28, 28), (V2, 10, 10), (V2, 28, 15), (V2, -28, -15), (V2, 40, 20), (V2, 1000, 980)]
    {
        let mut fixture = Fixture::with_stakes(&[1; 7]);
        fixture.rules_version = rules_version;
        let offsets_ms = [0, 0, 0, source_ms, source_ms, 100 * source_ms, 100 * source_ms];
        fixture.commit_reports(0..7, |reporter, report| {
            report.source_offset_ns = offsets_ms[reporter] * 1_000_000;
        });
        assert_eq!(fixture.ledger.find_anchor().unwrap().offset_ns, expected_ms * 1_000_000);
    }
}
