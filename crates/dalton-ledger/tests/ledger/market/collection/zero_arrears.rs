//! Defaulted loans that a negative rate reduces to 0.

use dalton_ledger::MAX_SUMMED_DEBTS;
use dalton_types::Direction::*;
use dalton_types::LoanStatus::*;

use super::*;

const BORROWER: usize = MEMBERS[0];
/// Removes 1% of the principal per day.
const RATE_PPM: i32 = -3_600_000;
/// The time in which [`RATE_PPM`] reduces 1,000 cents to 0.5, which rounds to 0.
const ZERO_DELAY_MS: u64 = 100 * DAY_MS - DAY_MS / 20;

fn reduce_arrears_to_zero() -> Scenario {
    let debt = Debt { rate_ppm: -100_000, ..create_debt(BORROWER, MEMBERS[1], 500_000) };
    let mut funded = Scenario::new(&[debt], [500_000, 0, 0, 0, 0]);
    funded.commit_maturity();
    let mut scenario = Scenario::new(&[debt], [funded.list_balances()[1] - 1, 0, 0, 0, 0]);
    scenario.commit_maturity();
    assert_eq!(scenario.list_owed_cents(), [1]);
    scenario.harness.commit_after(10 * DAY_MS);
    assert_eq!(get_loan(&scenario).get_owed_cents(), 0);
    scenario
}

/// The borrower uses its whole credit limit of 1,000 cents, and pays nothing at the maturity.
/// Also returns the first time at which it owes 0.
fn default_on_credit_line(rules_version: RulesVersion) -> (Scenario, Timestamp) {
    let debts = [create_debt(MEMBERS[1], MEMBERS[2], 1)];
    let mut scenario = Scenario::with_rules(rules_version, &debts, [0, 1, 0, 0, 0]);
    scenario.harness.set_credit_limit(BORROWER, 1000);
    let terms = scenario.create_terms(HighestRateFirst, scenario.maturity_ms.add_ms(DAY_MS));
    let auction_id = scenario.create_auction(AUCTIONEER, terms);
    let harness = &mut scenario.harness;
    harness.queue_bid(auction_id, BORROWER, 0, 1000, RATE_PPM);
    harness.close_auction(auction_id);
    harness.settle_auction(auction_id);
    harness.commit_operation(BORROWER, create_transfer(TREASURY, 1000));
    harness.commit_at(terms.maturity_ms);
    scenario.loan_ids = vec![LoanId { auction_id, index: 0 }];
    assert_eq!(scenario.list_statuses(), [Defaulted]);
    let zero_ms = get_loan(&scenario).start_ms.add_ms(ZERO_DELAY_MS);
    scenario.harness.commit_at(zero_ms.subtract_ms(2 * DAY_MS));
    (scenario, zero_ms)
}

/// Returns the loan from the state, or from its last event once it has left the state.
fn get_loan(scenario: &Scenario) -> Loan {
    let id = scenario.loan_ids[0];
    let paid_loans = scenario.harness.iter_events().filter_map(|(_, event)| match event {
        LedgerEvent::LoanPayment { loan, .. } if loan.id == id => Some(**loan),
        _ => None,
    });
    scenario.harness.get_loan(id).or(paid_loans.last()).unwrap()
}

#[test]
fn a_loan_that_a_negative_rate_reduces_to_zero_is_repaid() {
    assert_eq!(get_loan(&reduce_arrears_to_zero()).status, Repaid);
}

#[test]
fn the_loan_ends_at_the_first_millisecond_at_which_it_owes_nothing() {
    for rules_version in [RulesVersion::V3, RulesVersion::V4] {
        for outage_ms in [0, 500 * DAY_MS] {
            let (mut scenario, zero_ms) = default_on_credit_line(rules_version);
            scenario.harness.commit_at(zero_ms.subtract_ms(1));
            assert_eq!(scenario.list_owed_cents(), [1]);
            scenario.harness.commit_at(zero_ms.add_ms(outage_ms));
            if rules_version == RulesVersion::V3 {
                assert_eq!(scenario.list_statuses(), [Defaulted]);
                scenario.harness.fixture.rules_version = RulesVersion::V4;
                scenario.commit_blocks(1);
            }
            let loan = get_loan(&scenario);
            assert_eq!(
                (loan.status, loan.interest_cents, loan.accrued_until_ms),
                (Repaid, -1000, zero_ms)
            );
            scenario.check_replay();
        }
    }
}

#[test]
fn the_end_frees_credit_only_for_later_cutoffs_also_in_an_outage() {
    for outage_ms in [0, 60_000] {
        for (cutoff_offset_ms, expected_cents) in [(0, 0), (1, 0), (2, 1000)] {
            let (mut scenario, zero_ms) = default_on_credit_line(RulesVersion::CURRENT);
            let cutoff_ms = zero_ms.subtract_ms(1).add_ms(cutoff_offset_ms);
            let id = scenario.create_financing(BORROWER, 1000, HighestRateFirst, cutoff_ms);
            scenario.harness.commit_at(cutoff_ms.add_ms(outage_ms));
            assert_eq!(scenario.harness.settle_auction(id).total_awarded_cents, expected_cents);
            assert_eq!(scenario.list_statuses(), [Repaid]);
            scenario.check_replay();
        }
    }
}

#[test]
fn only_a_receipt_before_the_end_pays_the_lender() {
    for (lead_ms, expected_cents) in [(DAY_MS, 89), (0, 100)] {
        let (mut scenario, zero_ms) = default_on_credit_line(RulesVersion::CURRENT);
        scenario.harness.queue_operation(TREASURY, create_transfer(BORROWER, 100));
        scenario.harness.commit_at(zero_ms.subtract_ms(lead_ms + lead_ms / 20));
        scenario.harness.commit_at(zero_ms.add_ms(DAY_MS));
        assert_eq!(scenario.list_balances()[0], expected_cents);
        assert_eq!(get_loan(&scenario).status, Repaid);
    }
}

#[test]
fn many_loans_that_end_in_an_outage_exclude_no_later_auction() {
    let debt = Debt { rate_ppm: RATE_PPM, ..create_debt(BORROWER, MEMBERS[1], 1000) };
    let mut scenario = Scenario::new(&[debt; MAX_SUMMED_DEBTS + 1], [0; 5]);
    let cutoff_ms = scenario.maturity_ms.add_ms(95 * DAY_MS);
    scenario.harness.commit_at(cutoff_ms.subtract_ms(20 * DAY_MS));
    let id = scenario.create_financing(BORROWER, 1000, LowestRateFirst, cutoff_ms);
    scenario.harness.commit_at(cutoff_ms);
    assert_eq!(scenario.harness.get_auction(id).phase, AuctionPhase::Closed);
    assert_eq!(scenario.harness.settle_auction(id).total_awarded_cents, 1000);
    scenario.check_replay();
}

#[test]
fn a_loan_whose_end_waits_for_an_earlier_auction_accrues_nothing_and_takes_no_receipt() {
    let (mut scenario, zero_ms) = default_on_credit_line(RulesVersion::CURRENT);
    let id = scenario.create_financing(MEMBERS[3], 5, LowestRateFirst, zero_ms.subtract_ms(1));
    scenario.harness.close_auction(id);
    scenario.harness.commit_at(zero_ms.add_ms(1000));
    scenario.harness.commit_operation(TREASURY, create_transfer(BORROWER, 100));
    let repayment = Operation::RepayLoan { loan_id: scenario.loan_ids[0], principal_cents: None };
    assert_eq!(scenario.harness.commit_operation(BORROWER, repayment), LoanInCollection);
    for expected_status in [Defaulted, Repaid] {
        scenario.commit_blocks(3);
        let loan = get_loan(&scenario);
        assert_eq!((loan.status, loan.accrued_until_ms), (expected_status, zero_ms));
        assert_eq!(scenario.list_balances()[0], 100);
        scenario.harness.queue_opening_key(id);
    }
    scenario.check_replay();
}

#[test]
fn arrears_that_a_negative_rate_reduces_to_zero_do_not_exclude_the_borrower() {
    for direction in [LowestRateFirst, HighestRateFirst] {
        let mut scenario = reduce_arrears_to_zero();
        let cutoff_ms = scenario.maturity_ms.add_ms(11 * DAY_MS);
        let id = scenario.create_financing(BORROWER, 1000, direction, cutoff_ms);
        scenario.harness.close_auction(id);
        assert_eq!(scenario.harness.get_auction(id).phase, AuctionPhase::Closed);
        assert_eq!(scenario.harness.settle_auction(id).total_awarded_cents, 1000);
        scenario.commit_blocks(1);
        assert_eq!((get_loan(&scenario).status, scenario.list_balances()[0]), (Repaid, 1000));
    }
}

/// At the cutoff only 3 cents are owed, so the hold leaves no more for the round of the earlier receipt.
#[test]
fn hold_of_a_later_cutoff_does_not_slow_the_collection_of_arrears() {
    let [a, b, c, ..] = MEMBERS;
    let debts =
        [Debt { rate_ppm: -20_000_000, ..create_debt(a, b, 500_000) }, create_debt(a, c, 3)];
    for (rules_version, is_settled) in [(RulesVersion::V4, false), (RulesVersion::V5, true)] {
        let mut scenario = Scenario::with_rules(RulesVersion::V4, &debts, [0; 5]);
        let cutoff_ms = scenario.maturity_ms.add_ms(20 * DAY_MS);
        let terms = scenario.create_terms(Direction::LowestRateFirst, cutoff_ms);
        let id = scenario.create_auction(AUCTIONEER, terms);
        scenario.harness.queue_bid(id, a, 0, 1000, 0);
        scenario.commit_blocks(1);
        scenario.commit_maturity();
        let owed_cents: u64 = scenario.list_owed_cents().iter().sum();
        scenario.harness.commit_operation(TREASURY, create_transfer(a, 400_000));
        scenario.harness.commit_at(cutoff_ms);
        scenario.harness.queue_opening_key(id);
        scenario.commit_blocks(10);
        scenario.harness.fixture.rules_version = rules_version;
        scenario.commit_blocks(5);
        assert_eq!(scenario.harness.get_auction(id).is_finished(), is_settled);
        if is_settled {
            assert_eq!(scenario.list_balances()[..3], [399_000 - owed_cents, owed_cents - 3, 3]);
        }
    }
}
