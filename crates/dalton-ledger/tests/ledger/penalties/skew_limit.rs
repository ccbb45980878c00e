//! The growth of the skew limit while a validator attests no accuracy.

use dalton_types::TransactionResult::{Applied, NoNewOffence};
use dalton_types::*;

use crate::fixture::Fixture;

/// Commits an hour of reports from all 4 validators, in which those below `attester_count` attest.
fn commit_hour_of_reports(rules_version: RulesVersion, attester_count: usize) -> Fixture {
    let mut fixture = Fixture::with_stakes(&[1; 4]);
    fixture.rules_version = rules_version;
    (0..1200).for_each(|_| fixture.commit_accusations(attester_count, 0));
    fixture
}

impl Fixture {
    /// Commits a report from each validator. All but validator 0 prove it `proven_ms` off.
    fn commit_accusations(&mut self, attester_count: usize, proven_ms: i16) {
        self.commit_reports(0..4, |reporter, report| {
            report.skews[0].proven_ms = proven_ms;
            report.skews[reporter] = if reporter < attester_count {
                Skew::ACCURACY_ATTESTATION
            } else {
                Skew::default()
            };
        });
    }
}

#[test]
fn skew_limit_grows_unless_every_validator_attests_accuracy() {
    use RulesVersion::{V1, V2};
    for (rules_version, attester_count, expected_ms) in [(V1, 0, 100), (V2, 3, 841), (V2, 4, 100)] {
        let mut fixture = commit_hour_of_reports(rules_version, attester_count);
        assert_eq!(fixture.ledger.get_skew_limit_ms(), expected_ms);
        (0..10).for_each(|_| fixture.commit_accusations(4, 0));
        assert_eq!(fixture.ledger.get_skew_limit_ms(), 100);
    }
}

#[test]
fn skew_limit_of_an_upgraded_chain_covers_the_drift_since_its_genesis() {
    let mut fixture = commit_hour_of_reports(RulesVersion::V1, 0);
    fixture.rules_version = RulesVersion::V2;
    fixture.commit_accusations(0, 0);
    assert_eq!(fixture.ledger.get_skew_limit_ms(), 842);
}

#[test]
fn time_vote_of_a_reporting_validator_is_penalized_only_beyond_the_skew_limit() {
    let mut fixture = commit_hour_of_reports(RulesVersion::V2, 3);
    for (lead_ms, expected) in [(360, NoNewOffence), (841, NoNewOffence), (842, Applied)] {
        fixture.commit_time_votes(&[0, 0, lead_ms]);
        assert_eq!(fixture.submit_commit_votes(&[0; 3]), expected, "{lead_ms} ms");
    }
}

#[test]
fn skew_within_the_limit_is_penalized_only_between_clocks_that_attest_accuracy() {
    for (attester_count, proven_ms, expected_count) in
        [(0, 840, None), (3, 840, None), (4, 100, None), (4, 101, Some(9)), (0, 850, Some(3))]
    {
        let mut fixture = commit_hour_of_reports(RulesVersion::V2, 0);
        let report_count = (1..=20).find(|&round| {
            // Attesting from the first round on would lower the limit.
            fixture.commit_accusations(if round < 5 { 0 } else { attester_count }, proven_ms);
            fixture.list_penalized() == [0]
        });
        assert_eq!(report_count, expected_count, "{attester_count} attesters, {proven_ms} ms");
    }
}

#[test]
fn accurate_witnesses_do_not_convict_a_drifted_validator() {
    let mut fixture = commit_hour_of_reports(RulesVersion::V2, 3);
    for _ in 0..20 {
        fixture.commit_reports(0..4, |reporter, report| {
            report.skews[3].proven_ms = if reporter < 3 { 360 } else { 0 };
        });
    }
    assert_eq!(fixture.list_penalized(), [0; 0]);
}

#[test]
fn validator_that_attests_nothing_is_penalized_for_a_sustained_skew() {
    let is_penalized_after = |hour_count: u32| {
        let mut fixture = Fixture::with_stakes(&[1; 4]);
        // Only validator 3 attests no accuracy.
        (0..1200 * hour_count).for_each(|_| fixture.commit_accusations(3, 0));
        for _ in 0..20 {
            fixture.commit_reports(0..4, |reporter, report| {
                let proven_ms = if reporter < 3 { 2000 } else { 0 };
                report.skews[3] = Skew { proven_ms, ..Skew::default() };
            });
        }
        fixture.list_penalized() == [3]
    };
    assert!(is_penalized_after(1));
    assert!(is_penalized_after(3), "2 s of proven skew are not penalized");
}

#[test]
fn an_accusation_needs_an_attesting_quorum_and_1_s_of_skew_and_survives_a_restart() {
    use RulesVersion::{V3, V4};
    for (rules_version, attester_count, proven_ms, expected_count) in [
        (V4, 3, 1001, Some(20)),
        (V4, 3, -9000, Some(23)),
        (V4, 3, 1000, None),
        (V4, 2, 9000, None),
        (V3, 3, 9000, None),
    ] {
        let mut fixture = Fixture::with_snapshot_interval(&[1; 4], 100);
        fixture.rules_version = rules_version;
        // Over 12 hours, which end 10 blocks before a snapshot.
        (0..14_990).for_each(|_| fixture.commit_accusations(attester_count, 0));
        let report_count = (1..=40).find(|_| {
            fixture.commit_reports(0..3, |reporter, report| {
                report.skews[3].proven_ms = proven_ms;
                report.skews[reporter].proven_ms = (reporter < attester_count).into();
            });
            let height = fixture.ledger.get_height();
            if let Some(snapshot) =
                fixture.ledger.take_pending_snapshot().filter(|it| it.get_height() == height)
            {
                let mut bytes = Vec::new();
                snapshot.write_to(&mut bytes).unwrap();
                fixture.ledger =
                    dalton_ledger::Ledger::from_snapshot(fixture.chain.context.clone(), &bytes[..])
                        .unwrap();
            }
            fixture.list_penalized() == [3]
        });
        assert_eq!(report_count, expected_count, "{attester_count} attesters, {proven_ms} ms");
    }
}

/// Commits a round of reports, in which 3 attesters prove validator 3 `proven_ms` off.
fn commit_proofs(fixture: &mut Fixture, proven_ms: i16) {
    fixture.commit_reports(0..3, |reporter, report| {
        report.skews[3].proven_ms = proven_ms;
        report.skews[reporter] = Skew::ACCURACY_ATTESTATION;
    });
}

/// After 3 hours without its attestation, validator 3 is 2 s off in `skewed_count` of every `period` reports.
fn is_intermittent_skew_penalized(period: u32, skewed_count: u32) -> bool {
    let mut fixture = Fixture::with_stakes(&[1; 4]);
    (0..3600).for_each(|_| fixture.commit_accusations(3, 0));
    (0..10_000).any(|round| {
        commit_proofs(&mut fixture, if round % period < skewed_count { 2000 } else { 0 });
        fixture.list_penalized() == [3]
    })
}

#[test]
fn intermittent_skew_is_penalized_despite_a_grown_skew_limit() {
    for (period, skewed_count) in [(15, 14), (3, 2), (10, 1)] {
        let is_penalized = is_intermittent_skew_penalized(period, skewed_count);
        assert!(is_penalized, "{skewed_count} of {period} reports");
    }
}

#[test]
#[should_panic(expected = "is not penalized")]
fn known_issue_skew_in_under_1_percent_of_the_reports_is_not_penalized() {
    assert!(is_intermittent_skew_penalized(1000, 9), "skew in 9 of 1000 reports is not penalized");
}

#[test]
#[should_panic(expected = "is not penalized")]
fn known_issue_skew_is_not_penalized_without_a_quorum_of_attesters() {
    let mut fixture = Fixture::with_stakes(&[1; 4]);
    (0..3600).for_each(|_| fixture.commit_accusations(2, 0));
    for _ in 0..200 {
        fixture.commit_reports(0..3, |reporter, report| {
            report.skews[3].proven_ms = 2000;
            report.skews[reporter].proven_ms = (reporter < 2).into();
        });
    }
    assert!(fixture.list_penalized() == [3], "a skew of 2 s for 10 minutes is not penalized");
}

/// The validator loses each correction, as in a restart loop. Proofs outlast its signing by 21 s.
#[test]
fn validator_that_stops_signing_in_time_survives_repeated_accusations() {
    let mut fixture = Fixture::with_stakes(&[1; 4]);
    (0..3600).for_each(|_| fixture.commit_accusations(3, 0));
    let (mut proof_count, mut pause_count) = (0_u32, 0);
    for round in 0..3000 {
        let state = fixture.ledger.get_clock_state(ValidatorIndex(3));
        let start_ms = state.accusation.map_or(state.time_ms, |accusation| accusation.start_ms);
        let is_signing = state.time_ms < start_ms.add_ms(ACCUSATION_RESPONSE_MS);
        pause_count += u32::from(!is_signing);
        proof_count = if is_signing && round % 10 == 0 { 7 } else { proof_count.saturating_sub(1) };
        commit_proofs(&mut fixture, if proof_count > 0 { 2000 } else { 0 });
        assert_eq!(fixture.list_penalized(), [0; 0]);
    }
    assert!(pause_count > 0);
}
