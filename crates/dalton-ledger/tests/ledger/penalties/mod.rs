//! Bonds and penalties.

mod evidence;
mod reports;
mod skew_limit;

use std::ops::Range;

use dalton_ledger::{Ledger, PENALTY_DURATION_MS};
use dalton_types::testing::INITIAL_BALANCE_CENTS;
use dalton_types::*;

use crate::fixture::{Fixture, SNAPSHOT_INTERVAL_BLOCKS, TestBlock, create_transfer};

const DEDUCTION_CENTS: u64 = INITIAL_BALANCE_CENTS / 10;

impl Fixture {
    /// Returns a child, without invalid batches, in which each validator sends its operation.
    pub fn create_validator_block(
        &mut self,
        elapsed_ms: u64,
        operations: impl IntoIterator<Item = (usize, Operation)>,
    ) -> TestBlock {
        let time_ms = self.get_time_after(elapsed_ms);
        let create = |(validator, operation): (usize, Operation)| {
            let sender = self.chain.validator_keys[validator].get_public_key();
            self.create_transaction(sender, time_ms.add_ms(1000), operation)
        };
        let transactions: Vec<_> = operations.into_iter().map(create).collect();
        let mut block = self.create_child(time_ms, &transactions);
        block.batches.retain(|batch| batch.transactions.is_some());
        block
    }

    fn commit_validator_operations(
        &mut self,
        elapsed_ms: u64,
        operations: impl IntoIterator<Item = (usize, Operation)>,
    ) -> Vec<Option<TransactionResult>> {
        self.create_validator_block(elapsed_ms, operations).commit_to(&mut self.ledger).results
    }

    /// Commits empty blocks that are too close together to be a commit gap.
    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms.div_ceil(5000) {
            self.commit_validator_operations(5000, []);
        }
    }

    /// Commits a report from each of `reporters`, 3 s after the last block.
    pub fn commit_reports(
        &mut self,
        reporters: Range<usize>,
        change_report: impl Fn(usize, &mut ClockReport),
    ) {
        let skews = vec![Skew::default(); self.chain.validator_keys.len()];
        let operations = reporters.map(|reporter| {
            let mut report = ClockReport {
                source_offset_ns: 0,
                is_source_disputed: false,
                skews: skews.clone(),
            };
            report.skews[reporter] = Skew::ACCURACY_ATTESTATION;
            change_report(reporter, &mut report);
            (reporter, Operation::ReportClock { report })
        });
        let results = self.commit_validator_operations(3000, operations);
        assert!(results.iter().all(|&result| result == Some(TransactionResult::Applied)));
    }

    /// Also checks that bonds and forfeits still add up to the genesis bonds.
    fn list_penalized(&self) -> Vec<u16> {
        let standings = self.ledger.list_standings();
        let bonds_cents: u64 = standings.iter().map(|standing| standing.bond_cents).sum();
        let genesis_cents = INITIAL_BALANCE_CENTS * standings.len() as u64;
        assert_eq!(bonds_cents + self.ledger.get_forfeited_cents(), genesis_cents);
        let indexes = 0..standings.len() as u16;
        indexes.filter(|&index| self.ledger.is_penalized(ValidatorIndex(index))).collect()
    }

    fn get_offence(&self, validator: usize) -> Offence {
        self.ledger.list_standings()[validator].last_penalty.as_ref().unwrap().offence.clone()
    }

    /// Commits a block with an invalid batch of validator 0.
    pub fn commit_invalid_batch(&mut self) {
        self.commit_transactions(self.get_time_after(1), &[]);
    }
}

#[test]
fn invalid_batch_costs_one_deduction_per_period_until_the_bond_is_empty() {
    let mut fixture = Fixture::new();
    for penalty_count in 1..=11 {
        fixture.commit_invalid_batch();
        fixture.commit_invalid_batch();
        let standing = &fixture.ledger.list_standings()[0];
        let bond_cents = INITIAL_BALANCE_CENTS.saturating_sub(penalty_count * DEDUCTION_CENTS);
        assert_eq!((standing.bond_cents, standing.penalty_count), (bond_cents, penalty_count));
        assert_eq!(standing.state, StandingState::Penalized);
        fixture.commit_validator_operations(PENALTY_DURATION_MS - 2, []);
        assert_eq!(fixture.list_penalized(), [0]);
        fixture.commit_validator_operations(1, []);
        assert_eq!(fixture.list_penalized(), [0; 0]);
        assert!(matches!(fixture.get_offence(0), Offence::InvalidBatch { .. }));
    }
}

#[test]
fn uncommitted_penalty_has_no_effect_and_changes_the_state_hash() {
    let mut fixture = Fixture::new();
    let innocent = fixture.create_validator_block(1, []);
    let guilty = fixture.create_child(innocent.time_ms, &[]);
    let [first, second] = [innocent, guilty].map(|block| block.execute_on(&fixture.ledger, &[]).0);
    assert_ne!(first.state_changes_hash, second.state_changes_hash);
    assert_eq!(fixture.list_penalized(), [0; 0]);
}

#[test]
fn only_validators_send_reports_and_they_need_no_account() {
    let mut fixture = Fixture::new();
    let skews = vec![Skew::default(); 6];
    let report = Operation::ReportClock {
        report: ClockReport { source_offset_ns: 0, is_source_disputed: false, skews },
    };
    assert_eq!(fixture.commit_operation(0, report.clone()).result, TransactionResult::MissingRole);

    let (sender, expiry_ms) =
        (fixture.chain.validator_keys[1].get_public_key(), fixture.get_time_after(9000));
    let [report, transfer] = [report, create_transfer(0, 1)]
        .map(|operation| fixture.create_transaction(sender, expiry_ms, operation));
    assert_eq!(fixture.ledger.check_sender(&report), Ok(()));
    assert_eq!(fixture.ledger.check_sender(&transfer), Err(Refusal::UnknownSender));
    let results =
        fixture.commit_transactions(fixture.get_time_after(1), &[report.clone(), transfer]);
    assert_eq!(results, [Some(TransactionResult::Applied), None]);
    assert_eq!(fixture.commit_transactions(fixture.get_time_after(3000), &[report]), [None]);
}

#[test]
fn snapshot_keeps_penalties_reports_and_streaks() {
    let mut fixture = Fixture::new();
    let accuse = |_, report: &mut ClockReport| report.skews[5].proven_ms = 2000;
    (2..SNAPSHOT_INTERVAL_BLOCKS).for_each(|_| fixture.commit_invalid_batch());
    (0..2).for_each(|_| fixture.commit_reports(0..5, accuse));
    let mut bytes = Vec::new();
    fixture.ledger.take_pending_snapshot().unwrap().write_to(&mut bytes).unwrap();
    let restored = Ledger::from_snapshot(fixture.chain.context.clone(), &bytes[..]).unwrap();
    assert_eq!(restored.list_standings(), fixture.ledger.list_standings());
    assert!(restored.find_anchor().is_some());
    assert_eq!(
        restored.get_clock_state(ValidatorIndex(5)),
        fixture.ledger.get_clock_state(ValidatorIndex(5))
    );

    fixture.ledger = restored;
    assert_eq!(fixture.list_penalized(), [0]);
    fixture.commit_reports(0..5, accuse);
    assert_eq!(fixture.list_penalized(), [0, 5]);
}
