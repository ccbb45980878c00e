//! Short payments, the collection of the rest, and the exclusion from borrowing.

use dalton_ledger::{DEFAULTED_LOAN_RETENTION_MS, MAX_SUMMED_DEBTS};
use dalton_types::Direction::*;
use dalton_types::LoanStatus::*;

use super::*;

const BORROWER: usize = MEMBERS[0];

/// The borrower owes two lenders 3,000 and 1,000 cents, and has 400.
fn create_short_borrower() -> Scenario {
    create_short_borrower_with_rules(RulesVersion::CURRENT)
}

fn create_short_borrower_with_rules(rules_version: RulesVersion) -> Scenario {
    let debts = [create_debt(BORROWER, MEMBERS[1], 3000), create_debt(BORROWER, MEMBERS[2], 1000)];
    Scenario::with_rules(rules_version, &debts, [400, 0, 0, 0, 0])
}

#[test]
fn short_borrower_pays_pro_rata_and_can_spend_only_what_exceeds_its_arrears() {
    let mut scenario = create_short_borrower();
    scenario.commit_maturity();
    assert_eq!(scenario.list_balances(), [0, 300, 100, 0, 0]);
    assert_eq!(scenario.list_statuses(), [Defaulted; 2]);

    let repayment = Operation::RepayLoan { loan_id: scenario.loan_ids[1], principal_cents: None };
    let mut terms = scenario.create_terms(HighestRateFirst, scenario.maturity_ms.add_ms(5000));
    terms.clearing.offering_cents = 1;
    let harness = &mut scenario.harness;
    let limits = vec![CreditLimit { bidder: get_key(TREASURY), limit_cents: 1 }];
    harness.commit_operation(BORROWER, Operation::SetCreditLimits { bidder_list: 0, limits });
    harness.queue_operation(TREASURY, create_transfer(BORROWER, 2000));
    harness.queue_operation(BORROWER, create_transfer(TREASURY, 1));
    harness.queue_operation(BORROWER, Operation::CreateAuction { terms: Box::new(terms) });
    harness.queue_operation(BORROWER, repayment.clone());
    assert_eq!(harness.commit_after(1)[1..], [InsufficientFunds; 3]);
    scenario.commit_blocks(1);
    assert_eq!(scenario.list_balances(), [0, 1800, 600, 0, 0]);

    let harness = &mut scenario.harness;
    harness.queue_operation(TREASURY, create_transfer(BORROWER, 1650));
    harness.queue_operation(BORROWER, create_transfer(TREASURY, 51));
    harness.queue_operation(BORROWER, create_transfer(TREASURY, 50));
    harness.queue_operation(BORROWER, repayment);
    assert_eq!(harness.commit_after(1), [Applied, InsufficientFunds, Applied, Applied]);
    scenario.commit_blocks(1);
    assert_eq!(scenario.list_balances(), [0, 3000, 1000, 0, 0]);
    assert_eq!(scenario.list_statuses(), [Repaid; 2]);
    scenario.check_replay();
}

#[test]
fn borrower_that_is_8_cents_short_owes_8_cents_also_without_a_credit_line() {
    let mut harness = Harness::new();
    let loan = crate::market::loans::open_loan(&mut harness, 100_000);
    harness.commit_operation(1, create_transfer(2, 999_008));
    harness.commit_at(loan.maturity_ms);
    assert_eq!(harness.list_balances()[..2], [1_000_992, 0]);
    harness.set_credit_limit(1, 0);
    harness.commit_after(2 * DEFAULTED_LOAN_RETENTION_MS);
    let get_state = |harness: &Harness| {
        harness
            .get_loan(loan.id)
            .map(|loan| (loan.status, loan.principal_cents, loan.interest_cents))
    };
    assert_eq!(get_state(&harness), Some((Defaulted, 0, 8)));

    harness.commit_operation(2, create_transfer(1, 10));
    harness.commit_after(1);
    assert_eq!(harness.list_balances()[..2], [1_001_000, 2]);
    harness.commit_after(DAY_MS - 2);
    assert_eq!(get_state(&harness), Some((Repaid, 0, 1000)));
    harness.commit_after(DAY_MS);
    assert_eq!(get_state(&harness), None);
}

#[test]
fn unpaid_principal_accrues_interest() {
    let debt = Debt { rate_ppm: 100_000, ..create_debt(BORROWER, MEMBERS[1], 360_000) };
    let mut scenario = Scenario::new(&[debt], [180_000, 0, 0, 0, 0]);
    scenario.commit_maturity();
    let owed_cents = scenario.list_owed_cents()[0];
    scenario.harness.queue_operation(TREASURY, create_transfer(BORROWER, owed_cents + 300));
    scenario.harness.commit_after(5 * DAY_MS);
    // An outage between the receipt and its collection costs no interest.
    scenario.harness.commit_after(DAY_MS / 2);
    assert_eq!(scenario.list_balances()[..2], [50, 180_000 + owed_cents + 250]);
}

#[test]
fn early_repayment_reduces_the_reserved_amount() {
    let mut scenario = create_short_borrower();
    let id = scenario.create_financing(BORROWER, 1, LowestRateFirst, scenario.maturity_ms);
    let (harness, loan_id) = (&mut scenario.harness, scenario.loan_ids[0]);
    harness
        .commit_operation(BORROWER, Operation::RepayLoan { loan_id, principal_cents: Some(400) });
    harness.close_auction(id);
    harness.queue_operation(TREASURY, create_transfer(BORROWER, 3601));
    (0..2).for_each(|_| harness.queue_operation(BORROWER, create_transfer(TREASURY, 1)));
    assert_eq!(harness.commit_after(1), [Applied, Applied, InsufficientFunds]);
}

#[test]
fn repayments_maturities_and_other_arrears_are_receipts() {
    let [a, b, c, d, e] = MEMBERS;
    let later = Debt { delay_ms: DAY_MS, ..create_debt(d, a, 700) };
    let debts = [create_debt(a, b, 1000), create_debt(b, c, 900), later, create_debt(e, a, 400)];
    let mut scenario = Scenario::new(&debts, [0, 0, 0, 700, 0]);
    scenario.commit_maturity();
    let loan_id = scenario.loan_ids[2];
    scenario
        .harness
        .commit_operation(d, Operation::RepayLoan { loan_id, principal_cents: Some(200) });
    scenario.commit_blocks(1);
    assert_eq!(scenario.list_balances(), [0, 0, 200, 500, 0]);
    scenario.harness.commit_after(DAY_MS);
    assert_eq!(scenario.list_balances(), [0, 0, 700, 0, 0]);
    scenario.harness.commit_operation(TREASURY, create_transfer(e, 401));
    scenario.commit_blocks(1);
    assert_eq!(
        (scenario.list_balances(), scenario.list_statuses()),
        ([100, 100, 900, 0, 1], vec![Repaid; 4])
    );
}

#[test]
fn arrears_are_set_off_against_a_loan_that_matures_later() {
    let [a, b, ..] = MEMBERS;
    let debts = [create_debt(a, b, 1000), Debt { delay_ms: DAY_MS, ..create_debt(b, a, 900) }];
    let mut scenario = Scenario::new(&debts, [0; 5]);
    scenario.commit_maturity();
    scenario.harness.commit_after(DAY_MS);
    assert_eq!((scenario.list_owed_cents(), scenario.count_defaults()), (vec![100, 0], 1));
}

#[test]
fn receipts_of_a_borrower_with_many_defaulted_loans_are_reserved_until_the_next_block() {
    let debts = [create_debt(BORROWER, MEMBERS[1], 10); MAX_SUMMED_DEBTS + 1];
    let mut scenario = Scenario::new(&debts, [0; 5]);
    scenario.commit_maturity();
    scenario.harness.queue_operation(TREASURY, create_transfer(BORROWER, 200));
    let results = [(); 2]
        .map(|()| scenario.harness.commit_operation(BORROWER, create_transfer(TREASURY, 30)));
    assert_eq!(
        (results, scenario.list_balances()),
        ([InsufficientFunds, Applied], [0, 170, 0, 0, 0])
    );
}

#[test]
fn arrears_in_the_closing_block_exclude_a_borrower() {
    for direction in [LowestRateFirst, HighestRateFirst] {
        for is_paid_before_closing in [false, true] {
            let mut scenario = create_short_borrower();
            scenario.commit_maturity();
            let id = scenario.create_financing(
                BORROWER,
                5000,
                direction,
                scenario.maturity_ms.add_ms(5000),
            );
            let harness = &mut scenario.harness;
            let cents = 3599 + u64::from(is_paid_before_closing);
            harness.commit_operation(TREASURY, create_transfer(BORROWER, cents));
            harness.close_auction(id);
            harness.commit_operation(TREASURY, create_transfer(BORROWER, 3600 - cents));
            harness.queue_opening_key(id);
            scenario.commit_blocks(2);
            assert_eq!(scenario.list_balances()[0], if is_paid_before_closing { 5000 } else { 0 });
            scenario.check_replay();
            match (direction, scenario.harness.get_auction(id).phase) {
                _ if is_paid_before_closing => {}
                (LowestRateFirst, AuctionPhase::Voided { reason, .. }) => {
                    assert_eq!(reason, VoidReason::AuctioneerInArrears);
                }
                _ => assert_eq!(
                    scenario.harness.list_outcomes(id),
                    [(EventStatus::CreditLimitExceeded, 0)]
                ),
            }
        }
    }
}

/// One block reaches both the maturity and the later cutoff. Rules version 2 closes the auction first.
#[test]
fn default_after_the_closing_cancels_no_bid_and_the_award_pays_the_arrears() {
    for direction in [LowestRateFirst, HighestRateFirst] {
        let mut scenario = create_short_borrower_with_rules(RulesVersion::V2);
        let id =
            scenario.create_financing(BORROWER, 5000, direction, scenario.maturity_ms.add_ms(1));
        scenario.harness.close_auction(id);
        assert_eq!(scenario.list_statuses(), [Defaulted; 2]);
        assert_eq!(scenario.harness.settle_auction(id).total_awarded_cents, 5000);
        assert_eq!(scenario.list_balances(), [1400, 3000, 1000, 0, 0]);
    }
}
