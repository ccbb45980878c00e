//! A loan of rules version 1 follows the earlier events of its borrower.

use dalton_types::Direction::*;
use dalton_types::LoanStatus::*;

use super::*;

const DEALER: usize = MEMBERS[4];

/// Makes each borrower owe account 0 1,000 cents under rules version 1, at its delay after the
/// scenario's maturity. These loans follow `debts` in `loan_ids`.
fn create_scenario(
    version_1_debts: &[(usize, u64)],
    debts: &[Debt],
    dealer_cents: u64,
) -> Scenario {
    let mut harness = Harness::with_rules(RulesVersion::V1);
    for member in MEMBERS {
        harness.queue_operation(
            0,
            create_registration(member, Roles { auctioneer: true, operator: false }),
        );
    }
    harness.account_count = harness.account_count.max(MEMBERS[4] + 1);
    assert_eq!(harness.commit_after(1), [Applied; 5]);
    let maturity_ms = harness.create_lending_terms().maturity_ms;
    let mut loan_ids = Vec::new();
    for &(borrower, delay_ms) in version_1_debts {
        harness.set_credit_limit(borrower, 1000);
        let mut terms = harness.create_lending_terms();
        terms.maturity_ms = maturity_ms.add_ms(delay_ms);
        let auction_id = harness.create_auction(terms);
        harness.queue_bid(auction_id, borrower, 0, 1000, 0);
        harness.close_auction(auction_id);
        harness.settle_auction(auction_id);
        loan_ids.push(LoanId { auction_id, index: 0 });
    }
    harness.fixture.rules_version = RulesVersion::CURRENT;
    let mut scenario =
        Scenario::from_harness(harness, maturity_ms, debts, [0, 0, 0, 0, dealer_cents]);
    scenario.loan_ids.extend(loan_ids);
    scenario
}

fn finance_dealer(scenario: &mut Scenario, cents: u64, delay_ms: u64) -> AuctionId {
    scenario.create_financing(DEALER, cents, LowestRateFirst, scenario.maturity_ms.add_ms(delay_ms))
}

#[test]
fn version_1_loan_follows_a_postponed_maturity_and_precedes_a_later_one() {
    let debts = [(2500, 1000), (1000, 5000)]
        .map(|(cents, delay_ms)| Debt { delay_ms, ..create_debt(DEALER, MEMBERS[0], cents) });
    let mut scenario = create_scenario(&[(DEALER, 4000)], &debts, 1500);
    let ids = [0, 1500, 4500].map(|delay_ms| finance_dealer(&mut scenario, 1000, delay_ms));
    scenario.harness.commit_at(scenario.maturity_ms.add_ms(6000));
    for id in ids {
        scenario.harness.queue_opening_key(id);
        scenario.commit_blocks(5);
    }
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 3], 0));
    assert_eq!(scenario.harness.fixture.get_account(DEALER).unwrap().balance_cents, 0);
    scenario.check_replay();
}

/// The payment goes from account 3 through account 0 and a member to the dealer. Its retry is
/// scheduled after the dealer's loan, which depends on it.
#[test]
fn waiting_version_1_loan_does_not_block_the_retry_of_an_earlier_one() {
    let debts = [
        Debt { delay_ms: 100, ..create_debt(AUCTIONEER, MEMBERS[0], 1000) },
        Debt { delay_ms: 200, ..create_debt(DEALER, MEMBERS[0], 1000) },
    ];
    let mut scenario = create_scenario(&[(3, 0), (DEALER, 500)], &debts, 1000);
    let maturity_ms = scenario.maturity_ms;
    let cents = scenario.harness.fixture.get_account(AUCTIONEER).unwrap().balance_cents;
    scenario.harness.commit_operation(AUCTIONEER, create_transfer(TREASURY, cents));
    let [hold_id, financing_id] = [(MEMBERS[1], 0), (DEALER, 150)].map(|(account, delay_ms)| {
        let terms = scenario.create_terms(LowestRateFirst, maturity_ms.add_ms(delay_ms));
        scenario.create_auction(account, terms)
    });
    // An invalid bid has a hold and no award.
    scenario.harness.queue_bid(hold_id, 3, 0, 0, 0);
    scenario.harness.queue_bid(financing_id, MEMBERS[0], 0, 1000, 0);
    scenario.commit_blocks(1);
    scenario.harness.commit_at(maturity_ms.add_ms(4000));
    for id in [financing_id, hold_id] {
        scenario.harness.queue_opening_key(id);
        scenario.commit_blocks(20);
    }
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 4], 0));
    scenario.check_replay();
}

#[test]
fn version_1_loan_waits_for_an_earlier_auction_only_if_the_borrower_is_short() {
    for (dealer_cents, expected) in
        [(1000, [Repaid; 2]), (500, [Active, Repaid]), (499, [Active, Defaulted])]
    {
        let debts = [Debt { delay_ms: DAY_MS, ..create_debt(MEMBERS[0], MEMBERS[1], 1) }];
        let mut scenario = create_scenario(&[(DEALER, 1000)], &debts, dealer_cents);
        let id = finance_dealer(&mut scenario, 500, 0);
        scenario.harness.commit_at(scenario.maturity_ms.add_ms(4000));
        let first_status = scenario.list_statuses()[1];
        scenario.harness.settle_auction(id);
        assert_eq!([first_status, scenario.list_statuses()[1]], expected);
    }
}

/// The later auction returns its escrow while the loan waits for the earlier one.
#[test]
fn version_1_loan_is_not_paid_from_a_later_receipt() {
    let debts = [Debt { delay_ms: DAY_MS, ..create_debt(MEMBERS[0], MEMBERS[1], 1) }];
    let mut scenario = create_scenario(&[(DEALER, 1000)], &debts, 1000);
    let earlier_id = finance_dealer(&mut scenario, 1, 0);
    let later_id = scenario.create_escrow(DEALER, 1000, scenario.maturity_ms.add_ms(2000));
    scenario.harness.commit_at(scenario.maturity_ms.add_ms(4000));
    for id in [later_id, earlier_id] {
        scenario.harness.queue_opening_key(id);
        scenario.commit_blocks(5);
    }
    let status = scenario.list_statuses()[1];
    assert_ne!(status, Active);
    assert_eq!(status, Defaulted, "a receipt after maturity_ms repaid the loan");
}

#[test]
fn waiting_version_1_loan_delays_no_loan_of_other_accounts() {
    let debts = [Debt { delay_ms: 2000, ..create_debt(MEMBERS[0], MEMBERS[1], 1) }];
    let mut scenario = create_scenario(&[(DEALER, 1000), (MEMBERS[2], 3000)], &debts, 0);
    scenario.set_balances([1, 0, 1000, 0, 500]);
    finance_dealer(&mut scenario, 500, 0);
    scenario.harness.commit_at(scenario.maturity_ms.add_ms(4000));
    assert_eq!(scenario.list_statuses(), [Repaid, Active, Repaid]);
}

#[test]
fn borrower_can_fund_a_waiting_version_1_loan_but_not_spend_what_it_needs() {
    let debts = [Debt { delay_ms: DAY_MS, ..create_debt(MEMBERS[0], MEMBERS[1], 1) }];
    let mut scenario = create_scenario(&[(DEALER, 1000)], &debts, 500);
    finance_dealer(&mut scenario, 500, 0);
    let harness = &mut scenario.harness;
    harness.commit_at(scenario.maturity_ms.add_ms(4000));
    assert_eq!(harness.commit_operation(DEALER, create_transfer(TREASURY, 1)), InsufficientFunds);
    assert_eq!(harness.commit_operation(TREASURY, create_transfer(DEALER, 500)), Applied);
    scenario.commit_blocks(1);
    assert_eq!(scenario.list_statuses()[1], Repaid);
}
