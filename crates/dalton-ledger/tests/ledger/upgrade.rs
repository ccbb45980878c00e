//! Staged releases, and the choice of the switch block.

use dalton_ledger::{Ledger, ROUND_RESTART_AGE_MS, SWITCH_CUTOFF_DISTANCE_MS, SWITCH_DELAY_MS};
use dalton_types::ConfigurationChange::{RotateKey, ScheduleRelease};
use dalton_types::TransactionResult::*;
use dalton_types::testing::derive_key;
use dalton_types::*;

use crate::fixture::Fixture;

const RELEASE: Release = Release([0, 6, 0]);
const SCHEDULE: &[ConfigurationChange] = &[ScheduleRelease { release: RELEASE }];
const ALL_STAGED: &[usize] = &[0, 1, 2, 3, 4, 5];

impl Fixture {
    /// Six of seven validators have staged [`RELEASE`]. Five are a quorum.
    fn with_staged_release() -> Self {
        let mut fixture = Self::with_snapshot_interval(&[1; 7], 1024);
        fixture.commit_staged_reports(ALL_STAGED, Some(RELEASE));
        fixture
    }

    /// The block is a second after the last.
    fn commit_staged_reports(&mut self, senders: &[usize], release: Option<Release>) {
        let report = |&sender| (sender, Operation::ReportStagedRelease { release });
        self.create_validator_block(1000, senders.iter().map(report)).commit_to(&mut self.ledger);
    }

    /// Returns the time until the switch, if it happens within 100 s in which `senders` report.
    fn measure_switch_delay_ms(&mut self, senders: &[usize]) -> Option<u64> {
        (1..=100).map(|second| second * 1000).find(|_| {
            self.commit_staged_reports(senders, Some(RELEASE));
            self.reload_from_snapshot();
            self.ledger.get_context().parameters.release == Some(RELEASE)
        })
    }
}

#[test]
fn a_schedule_needs_reports_of_its_release_from_a_quorum_and_a_margin() {
    let mut fixture = Fixture::with_staged_release();
    let report = Operation::ReportStagedRelease { release: Some(RELEASE) };
    assert_eq!(fixture.commit_operation(0, report).result, MissingRole);
    let public_key = derive_key("rotated", 0).get_public_key();
    let rotation = RotateKey { index: ValidatorIndex(0), public_key };
    assert_eq!(fixture.commit_update(&[rotation, SCHEDULE[0].clone()]), ReleaseNotStaged);
    fixture.commit_staged_reports(&[0, 6], Some(Release([0, 7, 0])));
    assert_eq!(fixture.commit_update(SCHEDULE), ReleaseNotStaged);
    fixture.commit_staged_reports(&[6], Some(RELEASE));
    assert_eq!(fixture.commit_update(SCHEDULE), Applied);
}

#[test]
fn the_switch_changes_only_the_release_and_cannot_be_repeated() {
    let mut fixture = Fixture::with_staged_release();
    assert_eq!(fixture.commit_update(SCHEDULE), Applied);
    let mut expected = fixture.ledger.get_context().get_configuration();
    (expected.number, expected.parameters.release) = (2, Some(RELEASE));
    assert_eq!(fixture.measure_switch_delay_ms(ALL_STAGED), Some(SWITCH_DELAY_MS));
    assert_eq!(fixture.ledger.get_context().get_configuration(), expected);
    assert_eq!(decode::<Configuration>(&encode(&expected)).unwrap(), expected);

    fixture.commit_staged_reports(ALL_STAGED, Some(RELEASE));
    assert_eq!(fixture.ledger.get_upgrade_state(), &UpgradeState::default());
    assert_eq!(fixture.commit_update(SCHEDULE), InvalidConfiguration);
}

#[test]
fn the_switch_waits_until_a_quorum_that_has_staged_is_running() {
    let mut fixture = Fixture::with_staged_release();
    assert_eq!(fixture.commit_update(SCHEDULE), Applied);
    assert_eq!(fixture.measure_switch_delay_ms(&ALL_STAGED[..4]), None);
    assert_eq!(fixture.measure_switch_delay_ms(&ALL_STAGED[..5]), Some(SWITCH_DELAY_MS));
}

/// Two of the six reports can be false, and the other four validators are no quorum.
#[test]
#[should_panic(expected = "the quorum needs a validator that has not staged")]
fn known_issue_no_switch_depends_on_the_reports_of_faulty_validators() {
    let mut fixture = Fixture::with_staged_release();
    fixture.commit_update(SCHEDULE);
    let delay_ms = fixture.measure_switch_delay_ms(ALL_STAGED);
    assert_eq!(delay_ms, None, "the quorum needs a validator that has not staged");
}

#[test]
fn a_withdrawal_that_takes_the_margin_cancels_the_schedule() {
    let mut fixture = Fixture::with_staged_release();
    assert_eq!(fixture.commit_update(SCHEDULE), Applied);
    fixture.commit_staged_reports(&[0], None);
    assert_eq!(fixture.measure_switch_delay_ms(ALL_STAGED), None);
}

#[test]
fn the_switch_keeps_its_distance_from_a_cutoff() {
    let limit_ms = SWITCH_DELAY_MS + SWITCH_CUTOFF_DISTANCE_MS;
    for (notice_ms, expected_ms) in
        [(limit_ms, SWITCH_DELAY_MS), (limit_ms - 1, limit_ms + SWITCH_DELAY_MS)]
    {
        let mut fixture = Fixture::with_staged_release();
        let (open_ms, cutoff_ms) = (Timestamp(0), fixture.get_time_after(2 + notice_ms));
        let announcement = Operation::AnnounceAuction { open_ms, cutoff_ms };
        assert_eq!(fixture.commit_operation(0, announcement).result, Applied);
        assert_eq!(fixture.commit_update(SCHEDULE), Applied);
        assert_eq!(fixture.measure_switch_delay_ms(ALL_STAGED), Some(expected_ms));
    }
}

#[test]
fn a_cutoff_that_passes_in_an_outage_postpones_the_switch() {
    let mut fixture = Fixture::with_staged_release();
    let (open_ms, cutoff_ms) = (Timestamp(0), fixture.get_time_after(8000));
    let announcement = Operation::AnnounceAuction { open_ms, cutoff_ms };
    assert_eq!(fixture.commit_operation(0, announcement).result, Applied);
    assert_eq!(fixture.commit_update(SCHEDULE), Applied);
    let report = |&sender| (sender, Operation::ReportStagedRelease { release: Some(RELEASE) });
    let closing_block = fixture.create_validator_block(8000, ALL_STAGED.iter().map(report));
    assert!(closing_block.commit_to(&mut fixture.ledger).next_context.is_none());
    assert_eq!(fixture.measure_switch_delay_ms(ALL_STAGED), Some(SWITCH_DELAY_MS));
}

#[test]
fn a_key_generation_postpones_the_switch_for_a_limited_time() {
    let mut fixture = Fixture::with_staged_release();
    let start = Operation::GenerateKey { step: KeyGenerationStep::Start };
    fixture.create_validator_block(1, [(0, start)]).commit_to(&mut fixture.ledger);
    assert_eq!(fixture.commit_update(SCHEDULE), Applied);
    let expected_ms = ROUND_RESTART_AGE_MS - 1000 + SWITCH_DELAY_MS;
    assert_eq!(fixture.measure_switch_delay_ms(ALL_STAGED), Some(expected_ms));
}

#[test]
fn one_snapshot_precedes_the_switch_also_after_a_restart_from_it() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::with_staged_release();
        assert_eq!(fixture.commit_update(SCHEDULE), Applied);
        for expected in [false, true, false, false, false] {
            fixture.commit_staged_reports(ALL_STAGED, Some(RELEASE));
            let snapshot = fixture.ledger.take_pending_snapshot();
            assert_eq!(snapshot.is_some(), expected);
            if let Some(snapshot) = snapshot.filter(|_| is_restarted) {
                let mut bytes = Vec::new();
                snapshot.write_to(&mut bytes).unwrap();
                fixture.ledger =
                    Ledger::from_snapshot(fixture.chain.context.clone(), &bytes[..]).unwrap();
            }
        }
    }
}
