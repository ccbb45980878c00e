//! A loan of rules version 1 follows the earlier events of its borrower.

use dalton_ledger::LOANS_PER_BLOCK;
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
            create_registration(member, Roles { auctioneer: true, ..Roles::NONE }),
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

#[test]
fn version_1_loan_waits_for_an_earlier_hold_after_a_long_outage() {
    for (award_cents, expected) in [(1, Repaid), (2, Defaulted)] {
        let debts = [Debt { delay_ms: DAY_MS, ..create_debt(MEMBERS[0], MEMBERS[1], 1) }];
        let mut scenario = create_scenario(&[(DEALER, 1000)], &debts, 1001);
        let terms = scenario.create_terms(LowestRateFirst, scenario.maturity_ms);
        let id = scenario.create_auction(MEMBERS[2], terms);
        scenario.harness.queue_bid(id, DEALER, 0, award_cents, 0);
        scenario.commit_blocks(1);
        scenario.harness.commit_at(scenario.maturity_ms.add_ms(2 * MAX_OPENING_TIMEOUT_MS));
        assert_eq!(scenario.list_statuses()[1], Active);
        scenario.harness.settle_auction(id);
        assert_eq!(scenario.list_statuses()[1], expected);
    }
}

/// More loans than one block attempts wait for an auction without a key, and precede the dealer's.
#[test]
fn waiting_version_1_loans_are_collected_within_two_passes() {
    let (blocked_count, dealer_count) = (LOANS_PER_BLOCK + 8, 40);
    let mut harness = Harness::with_rules(RulesVersion::V1);
    let maturity_ms = harness.fixture.get_time_after(10 * DAY_MS);
    let mut terms = AuctionTerms { maturity_ms, ..harness.create_terms() };
    terms.clearing.max_bids_per_bidder = 100;
    let ids = [(); 8].map(|()| harness.create_auction(terms));
    for index in 0..blocked_count {
        harness.queue_bid(ids[index % 8], TREASURY, (index / 8) as _, 1000, 0);
    }
    harness.close_auction(ids[0]);
    ids.into_iter().for_each(|id| harness.queue_opening_key(id));
    (0..5).for_each(|_| drop(harness.commit_after(1)));
    let cents = 1_000_000 + 1000 * blocked_count as u64;
    assert_eq!(harness.commit_operation(AUCTIONEER, create_transfer(TREASURY, cents)), Applied);

    let debt = Debt { is_version_1: true, ..create_debt(DEALER, MEMBERS[0], 1) };
    let debts = Vec::from_iter((1..=dealer_count).map(|delay_ms| Debt { delay_ms, ..debt }));
    let mut scenario =
        Scenario::from_harness(harness, maturity_ms, &debts, [0, dealer_count, 0, 0, 0]);
    scenario.harness.fixture.rules_version = RulesVersion::CURRENT;
    let terms = scenario.create_terms(LowestRateFirst, maturity_ms.subtract_ms(INTERVAL_MS));
    let [_, dealer_id] =
        [AUCTIONEER, DEALER].map(|account| scenario.create_auction(account, terms));
    scenario.harness.queue_bid(dealer_id, MEMBERS[1], 0, dealer_count, 0);
    scenario.commit_blocks(1);
    scenario.harness.commit_at(maturity_ms.add_ms(4000));
    scenario.commit_blocks(2 * SNAPSHOT_INTERVAL_BLOCKS);
    assert_eq!(scenario.list_statuses(), vec![Active; debts.len()]);
    scenario.harness.settle_auction(dealer_id);
    scenario.commit_blocks(3);
    assert_eq!(scenario.list_statuses(), vec![Repaid; debts.len()]);
    scenario.check_replay();
}
