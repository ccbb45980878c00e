//! The growth of the skew limit while a validator attests no accuracy.

use dalton_types::TransactionResult::{Applied, NoNewOffence};
use dalton_types::*;

use crate::epochs::create_restake;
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
fn validator_that_attests_nothing_is_penalized_for_2_s_of_skew() {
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

impl Fixture {
    /// Returns 4 validators with a skew limit of over 2 s.
    fn with_grown_skew_limit(rules_version: RulesVersion) -> Self {
        let mut fixture = commit_hour_of_reports(rules_version, 3);
        (0..2400).for_each(|_| fixture.commit_accusations(3, 0));
        fixture
    }

    /// Commits `report_count` reports from each validator, in which the others prove validator 3
    /// `proven_ms` off. Returns whether it is penalized.
    fn accuse_validator_3(
        &mut self,
        report_count: usize,
        attester_count: usize,
        proven_ms: i16,
    ) -> bool {
        for _ in 0..report_count {
            self.commit_reports(0..4, |reporter, report| {
                report.skews[3].proven_ms = proven_ms;
                if reporter >= attester_count {
                    report.skews[reporter] = Skew::default();
                }
            });
        }
        self.list_penalized().contains(&3)
    }
}

#[test]
fn sustained_skew_is_penalized_only_under_rules_version_3_while_a_quorum_attests() {
    use RulesVersion::{V2, V3};
    for (rules_version, attester_count, expected) in [(V2, 3, false), (V3, 2, false), (V3, 3, true)]
    {
        let mut fixture = Fixture::with_grown_skew_limit(rules_version);
        assert_eq!(fixture.accuse_validator_3(40, attester_count, -2000), expected);
    }
}

#[test]
fn sustained_skew_needs_14_consecutive_proofs_over_1700_ms_in_one_validator_set() {
    let mut fixture = Fixture::with_grown_skew_limit(RulesVersion::V3);
    assert!(!fixture.accuse_validator_3(40, 3, 1700));
    assert!(!fixture.accuse_validator_3(13, 3, 1701));
    let update = fixture.create_update(&[create_restake(0, 2)], &[0, 1, 2]);
    assert_eq!(fixture.commit_operation(0, update).result, Applied);
    assert!(!fixture.accuse_validator_3(13, 3, 1701));
    assert!(fixture.accuse_validator_3(1, 3, 1701));
}

#[test]
#[should_panic(expected = "2 s of proven skew are not penalized")]
fn known_issue_liar_escapes_the_skew_penalty_while_no_quorum_attests() {
    let mut fixture = Fixture::with_grown_skew_limit(RulesVersion::V3);
    assert!(fixture.accuse_validator_3(40, 2, 2000), "2 s of proven skew are not penalized");
}
