//! Maturities, cutoffs and receipts that one block reaches together, or in another order.

use dalton_ledger::LOANS_PER_BLOCK;
use dalton_types::Direction::*;
use dalton_types::LoanStatus::*;

use super::*;
use crate::market::funds::queue_excessive_bid;

impl Scenario {
    /// Creates an auction without bids, which returns `cents` of the member's balance at its end.
    pub(super) fn create_escrow(
        &mut self,
        member: usize,
        cents: u64,
        cutoff_ms: Timestamp,
    ) -> AuctionId {
        let limits = vec![CreditLimit { bidder: get_key(TREASURY), limit_cents: 1 }];
        self.harness.queue_operation(member, Operation::SetCreditLimits { bidder_list: 0, limits });
        let mut terms = self.create_terms(HighestRateFirst, cutoff_ms);
        terms.clearing.offering_cents = cents;
        self.create_auction(member, terms)
    }

    /// Creates an auction of account 0 in which `lender` bids `cents`.
    fn create_investment(&mut self, lender: usize, cents: u64, cutoff_ms: Timestamp) -> AuctionId {
        let id = self.create_auction(AUCTIONEER, self.create_terms(LowestRateFirst, cutoff_ms));
        self.harness.queue_bid(id, lender, 0, cents, 0);
        assert_eq!(self.harness.commit_after(1), [BidInTime]);
        id
    }

    fn create_repayment(&self, debt_index: usize, principal_cents: Option<u64>) -> Operation {
        Operation::RepayLoan { loan_id: self.loan_ids[debt_index], principal_cents }
    }
}

fn create_later_debt(borrower: usize, lender: usize, principal_cents: u64) -> Debt {
    Debt { delay_ms: 3000, ..create_debt(borrower, lender, principal_cents) }
}

#[test]
fn postponed_borrower_shares_a_later_receipt_between_both_maturities() {
    let [a, b, c, d, _] = MEMBERS;
    let debts = [
        create_debt(a, b, 1000),
        create_later_debt(a, c, 1000),
        create_later_debt(b, d, 400),
        create_later_debt(d, a, 1000),
    ];
    let mut scenario = Scenario::new(&debts, [0, 0, 0, 1000, 0]);
    let id =
        scenario.create_auction(a, scenario.create_terms(LowestRateFirst, scenario.maturity_ms));
    scenario.harness.commit_at(scenario.maturity_ms.add_ms(4000));
    assert_eq!(scenario.list_statuses(), [Active, Active, Active, Repaid]);
    scenario.harness.settle_auction(id);
    assert_eq!((scenario.list_owed_cents(), scenario.count_defaults()), (vec![500, 500, 0, 0], 2));
}

#[test]
fn receipt_before_the_cutoff_funds_a_bid_after_an_outage_and_is_held() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 1000)], [1000, 0, 0, 0, 0]);
    let id = scenario.create_investment(b, 1000, scenario.maturity_ms.add_ms(1));
    scenario.harness.queue_operation(b, create_transfer(TREASURY, 1));
    let entries = scenario.harness.commit_at(scenario.maturity_ms.add_ms(4000));
    assert_eq!(entries[0].result, InsufficientFunds);
    assert_eq!(scenario.harness.settle_auction(id).total_awarded_cents, 1000);
}

#[test]
fn default_before_the_cutoff_excludes_the_borrower_after_an_outage() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 1000)], [0; 5]);
    let cutoff_ms = scenario.maturity_ms.add_ms(1);
    let [own_id, other_id] = [LowestRateFirst, HighestRateFirst]
        .map(|direction| scenario.create_financing(a, 1000, direction, cutoff_ms));
    scenario.harness.commit_at(cutoff_ms);
    let phase = scenario.harness.get_auction(own_id).phase;
    assert!(matches!(phase, AuctionPhase::Voided { reason: VoidReason::AuctioneerInArrears, .. }));
    assert_eq!(scenario.harness.settle_auction(other_id).total_awarded_cents, 0);
}

#[test]
fn transactions_after_the_cutoff_do_not_fund_a_bid_through_a_postponed_loan() {
    let [a, b, c, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 1000)], [400, 0, 5, 0, 0]);
    let escrow_id = scenario.create_escrow(a, 400, scenario.maturity_ms);
    let cutoff_ms = scenario.maturity_ms.add_ms(100);
    let id = scenario.create_investment(b, 401, cutoff_ms);
    let unrelated_id = scenario.create_financing(c, 5, LowestRateFirst, cutoff_ms);
    scenario.harness.close_auction(id);
    scenario.harness.queue_operation(TREASURY, create_transfer(a, 1000));
    scenario.harness.queue_operation(TREASURY, create_transfer(b, 1000));
    scenario.harness.queue_operation(a, scenario.create_repayment(0, None));
    assert_eq!(scenario.harness.commit_after(1), [Applied, Applied, LoanInCollection]);
    scenario.harness.queue_opening_key(id);
    scenario.harness.settle_auction(unrelated_id);
    scenario.harness.settle_auction(escrow_id);
    assert_eq!(scenario.harness.settle_auction(id).total_awarded_cents, 0);
    assert_eq!(scenario.harness.list_settlements(id)[0].limits.funds_cents, Some(400));
    assert_eq!(scenario.list_balances(), [400, 2000, 10, 0, 0]);
}

#[test]
fn transfer_during_a_postponement_prevents_the_default() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 1000)], [400, 0, 0, 0, 0]);
    let id = scenario.create_escrow(a, 400, scenario.maturity_ms);
    scenario.harness.close_auction(id);
    scenario.harness.commit_operation(TREASURY, create_transfer(a, 600));
    scenario.harness.settle_auction(id);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid], 0));
}

#[test]
fn released_escrow_is_shared_pro_rata_between_arrears_and_a_loan_that_matures_at_the_cutoff() {
    let [a, b, c, ..] = MEMBERS;
    let debts = [create_debt(a, b, 1000), create_later_debt(a, c, 1000)];
    let mut scenario = Scenario::new(&debts, [1500, 0, 0, 0, 0]);
    let id = scenario.create_escrow(a, 1500, scenario.maturity_ms.add_ms(3000));
    scenario.harness.close_auction(id);
    scenario.harness.settle_auction(id);
    assert_eq!(scenario.list_balances(), [0, 750, 750, 0, 0]);
}

/// Rules version 2 leaves the arrears uncollected, so the upgrade must find them.
#[test]
fn arrears_are_collected_in_the_block_after_a_repayment_ends_the_reservation() {
    let [a, b, c, ..] = MEMBERS;
    for rules_version in [RulesVersion::CURRENT, RulesVersion::V2] {
        let debts =
            [create_debt(a, b, 100), create_later_debt(a, b, 1000), create_later_debt(c, a, 500)];
        let mut scenario = Scenario::with_rules(rules_version, &debts, [1, 0, 500, 0, 0]);
        let id = scenario.create_escrow(a, 1, scenario.maturity_ms.add_ms(3000));
        scenario.harness.queue_bid(id, TREASURY, 0, 1, 0);
        scenario.harness.close_auction(id);
        scenario.commit_blocks(2);
        scenario.harness.queue_operation(TREASURY, create_transfer(a, 1000));
        scenario.harness.queue_operation(a, scenario.create_repayment(1, None));
        assert_eq!(scenario.harness.commit_after(1), [Applied; 2]);
        scenario.harness.fixture.rules_version = RulesVersion::CURRENT;
        scenario.commit_blocks(1);
        assert!(rules_version == RulesVersion::V2 || scenario.list_statuses() == [Repaid; 3]);
        scenario.harness.settle_auction(id);
        assert_eq!(scenario.list_balances(), [400, 1100, 0, 0, 0]);
    }
}

#[test]
fn repayment_of_0_is_invalid_also_if_only_interest_is_owed() {
    let [a, b, ..] = MEMBERS;
    for (rules_version, expected) in [
        (RulesVersion::CURRENT, [InvalidRepayment, Applied, InvalidRepayment, Applied]),
        (RulesVersion::V2, [InsufficientFunds, Applied, Applied, LoanAlreadyRepaid]),
    ] {
        let debt = Debt { rate_ppm: 100_000, ..create_debt(a, b, 36_000) };
        let mut scenario = Scenario::with_rules(rules_version, &[debt], [36_000, 0, 0, 0, 0]);
        scenario.commit_maturity();
        scenario.harness.queue_operation(a, scenario.create_repayment(0, Some(0)));
        scenario.harness.queue_operation(TREASURY, create_transfer(a, 1000));
        scenario.harness.queue_operation(a, scenario.create_repayment(0, Some(0)));
        scenario.harness.queue_operation(a, scenario.create_repayment(0, None));
        assert_eq!(scenario.harness.commit_after(1), expected);
    }
}

/// The older loan is paid after the block's collection step, because an earlier round precedes it.
#[test]
fn version_1_receipt_pays_arrears_and_funds_a_bid_after_an_outage() {
    let mut harness = Harness::with_rules(RulesVersion::V1);
    harness.set_credit_limit(TREASURY, 1000);
    let terms = harness.create_lending_terms();
    let auction_id = harness.create_auction(terms);
    harness.queue_bid(auction_id, TREASURY, 0, 1000, 0);
    harness.close_auction(auction_id);
    harness.settle_auction(auction_id);
    harness.fixture.rules_version = RulesVersion::CURRENT;

    let (debts, earlier_ms) =
        ([create_debt(AUCTIONEER, MEMBERS[0], 300)], terms.maturity_ms.subtract_ms(1));
    let mut scenario = Scenario::from_harness(harness, earlier_ms, &debts, [0; 5]);
    let terms = scenario.create_terms(LowestRateFirst, terms.maturity_ms.add_ms(1));
    let id = scenario.create_auction(MEMBERS[1], terms);
    scenario.harness.queue_bid(id, AUCTIONEER, 0, 700, 0);
    queue_excessive_bid(&mut scenario.harness, id, AUCTIONEER);
    scenario.harness.commit_operation(AUCTIONEER, create_transfer(TREASURY, 999_300));
    scenario.harness.commit_at(terms.clearing.cutoff_ms);
    scenario.commit_blocks(2);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid], 1));
    scenario.harness.settle_auction(id);
    assert_eq!(scenario.harness.list_settlements(id)[0].limits.funds_cents, Some(700));
}

/// Makes account 0 borrow 1 cent in each of `LOANS_PER_BLOCK` auctions.
fn add_loan_backlog(harness: &mut Harness, maturity_ms: Timestamp) {
    for _ in 0..4 {
        let mut terms = AuctionTerms { maturity_ms, ..harness.create_terms() };
        terms.clearing.lot_cents = 1;
        let mut ids = [terms; LOANS_PER_BLOCK / 4].map(|terms| harness.create_auction(terms));
        ids.sort();
        ids.iter().for_each(|&id| harness.queue_bid(id, TREASURY, 0, 1, 0));
        let [earlier_ids @ .., last_id] = ids;
        harness.close_auction(last_id);
        earlier_ids.into_iter().for_each(|id| harness.queue_opening_key(id));
        harness.settle_auction(last_id);
    }
}

/// Account 2 owes the older loan and bids at a later cutoff. The dealer shares no account with it.
#[test]
fn version_1_loan_precedes_later_holds_and_changes_no_unrelated_auction() {
    let [creditor, auctioneer, dealer, bank, _] = MEMBERS;
    for (has_earlier_hold, has_backlog) in [(false, false), (true, false), (false, true)] {
        let mut harness = Harness::with_rules(RulesVersion::V1);
        harness.set_credit_limit(2, 1000);
        let terms @ AuctionTerms { maturity_ms, .. } = harness.create_lending_terms();
        let auction_id = harness.create_auction(terms);
        harness.queue_bid(auction_id, 2, 0, 1000, 0);
        harness.close_auction(auction_id);
        harness.settle_auction(auction_id);
        let backlog_cents = if has_backlog { LOANS_PER_BLOCK as u64 } else { 0 };
        if has_backlog {
            add_loan_backlog(&mut harness, maturity_ms.subtract_ms(1));
            harness.commit_operation(AUCTIONEER, create_transfer(TREASURY, backlog_cents));
        }
        harness.fixture.rules_version = RulesVersion::CURRENT;
        let debts = [
            Debt { delay_ms: 100, ..create_debt(AUCTIONEER, creditor, 1000) },
            Debt { delay_ms: 1000, ..create_debt(dealer, bank, 120) },
            Debt { delay_ms: 1500, ..create_debt(dealer, bank, 30) },
        ];
        let mut scenario = Scenario::from_harness(harness, maturity_ms, &debts, [0, 0, 100, 0, 0]);
        scenario.loan_ids.push(LoanId { auction_id, index: 0 });
        scenario
            .harness
            .commit_operation(AUCTIONEER, create_transfer(TREASURY, 1_000_000 - backlog_cents));
        scenario.harness.commit_operation(TREASURY, create_transfer(2, 7));
        let financing_id =
            scenario.create_financing(dealer, 50, LowestRateFirst, maturity_ms.add_ms(500));
        let [earlier_id, later_id, unrelated_id] =
            [(auctioneer, 0), (auctioneer, 2000), (bank, 2000)].map(|(account, delay_ms)| {
                let terms = scenario.create_terms(LowestRateFirst, maturity_ms.add_ms(delay_ms));
                scenario.create_auction(account, terms)
            });
        if has_earlier_hold {
            // An invalid bid has a hold and no award.
            scenario.harness.queue_bid(earlier_id, 2, 0, 0, 0);
        }
        scenario.harness.queue_bid(later_id, 2, 0, 1000, 0);
        scenario.harness.queue_bid(later_id, creditor, 0, 1000, 0);
        queue_excessive_bid(&mut scenario.harness, later_id, creditor);
        scenario.harness.queue_bid(unrelated_id, dealer, 0, 30, 0);
        scenario.commit_blocks(1);
        if has_earlier_hold {
            scenario.commit_maturity();
        }
        scenario.harness.commit_at(maturity_ms.add_ms(4000));
        for id in [financing_id, unrelated_id, earlier_id, later_id] {
            scenario.harness.settle_auction(id);
        }
        scenario.commit_blocks(10);
        assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 4], 0));
        let settlements = [unrelated_id, later_id].map(|id| scenario.harness.list_settlements(id));
        let funds_cents = settlements.iter().flatten().map(|own| own.limits.funds_cents);
        assert_eq!(Vec::from_iter(funds_cents), [0, 7, 1000].map(Some));
        scenario.check_replay();
    }
}

/// A round of the defaulter takes three blocks, so one is always in progress.
#[test]
fn arrears_accrue_while_the_defaulter_receives_a_transfer_in_every_block() {
    let mut harness = Harness::with_snapshot_interval(1024);
    let (maturity_ms, loan_count) = (harness.fixture.get_time_after(DAY_MS), 4500);
    super::graphs::add_unrelated_loans(&mut harness, loan_count, maturity_ms);
    assert_eq!(harness.commit_operation(AUCTIONEER, create_transfer(TREASURY, 1_000_000)), Applied);
    harness.commit_at(maturity_ms);
    for cents in [1; 60].into_iter().chain([10_000]) {
        harness.queue_operation(TREASURY, create_transfer(AUCTIONEER, cents));
        harness.commit_after(INTERVAL_MS);
    }
    let funded_ms = harness.fixture.get_time_after(0);
    (0..30).for_each(|_| drop(harness.commit_after(INTERVAL_MS)));
    let payments = harness.iter_events().filter_map(|(_, event)| match event {
        LedgerEvent::LoanPayment { loan, .. } => Some(loan.accrued_until_ms),
        _ => None,
    });
    let times_ms = Vec::from_iter(payments);
    assert_eq!(times_ms.len(), loan_count);
    let unaccrued_ms = funded_ms.get_ms_since(times_ms[loan_count - 1]);
    assert!(unaccrued_ms <= 3 * INTERVAL_MS, "interest ends {unaccrued_ms} ms before funded_ms");
}

/// Each amount gives other auction ids, and so another order of the two auctions.
#[test]
fn escrow_of_a_voided_auction_funds_only_bids_with_a_later_cutoff() {
    let dealer = MEMBERS[0];
    let mut id_orders = std::collections::BTreeSet::new();
    for (cents, delay_ms) in (1000..1008).flat_map(|cents| [(cents, 0), (cents, 50)]) {
        let debts = [create_debt(MEMBERS[1], MEMBERS[2], 1)];
        let mut scenario = Scenario::new(&debts, [cents, 0, 0, 0, 0]);
        let cutoff_ms = scenario.harness.fixture.get_time_after(4000 + cents);
        let limits = vec![CreditLimit { bidder: get_key(TREASURY), limit_cents: 1 }];
        let operation = Operation::SetCreditLimits { bidder_list: 0, limits };
        scenario.harness.queue_operation(dealer, operation);
        let mut terms = scenario.create_terms(HighestRateFirst, cutoff_ms);
        (terms.clearing.offering_cents, terms.outage_rule) = (cents, OutageRule::Void);
        let escrow_id = scenario.create_auction(dealer, terms);
        let id = scenario.create_investment(dealer, cents, cutoff_ms.add_ms(delay_ms));
        id_orders.insert((delay_ms, escrow_id < id));
        scenario.harness.commit_at(cutoff_ms.add_ms(4000));
        let expected_cents = if delay_ms == 0 { 0 } else { cents };
        assert_eq!(scenario.harness.settle_auction(id).total_awarded_cents, expected_cents);
    }
    assert_eq!(id_orders.len(), 4);
}
