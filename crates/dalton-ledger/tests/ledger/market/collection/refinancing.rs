//! Auctions whose awards replace earlier loans without cash.

use dalton_types::Direction::*;
use dalton_types::LoanStatus::*;

use super::graphs::add_unrelated_loans;
use super::*;
use crate::market::control::create_postponement;

impl Scenario {
    /// Refinances the first debt, which member 0 owes to member 1, who bids `cents`.
    fn create_refinancing(&mut self, cutoff_ms: Timestamp, cents: u64) -> AuctionId {
        let refinances = Some(self.loan_ids[0].auction_id);
        let terms = AuctionTerms { refinances, ..self.create_terms(LowestRateFirst, cutoff_ms) };
        let id = self.create_auction(MEMBERS[0], terms);
        self.harness.queue_bid(id, MEMBERS[1], 0, cents, 0);
        self.commit_blocks(1);
        id
    }
}

#[test]
fn lender_rolls_over_with_only_the_cash_that_it_adds() {
    let [a, b, ..] = MEMBERS;
    for (bid_cents, expected_cents) in [(300, 300), (500, 500), (550, 550), (551, 0)] {
        for delay_ms in [0, 10_000] {
            let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [200, 50, 0, 0, 0]);
            let id = scenario.create_refinancing(scenario.maturity_ms, bid_cents);
            let harness = &mut scenario.harness;
            harness.commit_operation(
                a,
                create_postponement(id, scenario.maturity_ms.add_ms(delay_ms)),
            );
            harness.close_auction(id);
            assert_eq!(harness.settle_auction(id).total_awarded_cents, expected_cents);
            assert_eq!(
                harness.list_settlements(id)[0].limits.funds_cents,
                Some(bid_cents.min(550))
            );
            assert_eq!(scenario.count_defaults(), usize::from(expected_cents == 0));
            assert_eq!(scenario.list_balances()[0], expected_cents.saturating_sub(300));
            scenario.check_replay();
        }
    }
}

#[test]
fn interest_of_a_replaced_loan_is_collected_at_its_maturity() {
    let [a, b, ..] = MEMBERS;
    let debt = Debt { rate_ppm: 360_000, ..create_debt(a, b, 100_000) };
    let mut scenario = Scenario::new(&[debt], [5000, 0, 0, 0, 0]);
    let id = scenario.create_refinancing(scenario.maturity_ms.subtract_ms(DAY_MS), 100_000);
    scenario.harness.close_auction(id);
    let interest_cents = scenario.list_owed_cents()[0] - 100_000;
    scenario.harness.settle_auction(id);
    assert_eq!((scenario.list_statuses(), scenario.list_balances()[0]), (vec![Active], 5000));
    scenario.commit_maturity();
    assert_eq!(scenario.list_statuses(), [Repaid]);
    assert_eq!(scenario.list_balances()[..2], [5000 - interest_cents, interest_cents]);
}

#[test]
fn principal_is_locked_from_the_cutoff_and_funds_only_one_award() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [500, 0, 0, 0, 0]);
    let ids = [1000, 0]
        .map(|lead_ms| scenario.create_refinancing(scenario.maturity_ms.subtract_ms(lead_ms), 400));
    let repayment = Operation::RepayLoan { loan_id: scenario.loan_ids[0], principal_cents: None };
    scenario.harness.close_auction(ids[0]);
    assert_eq!(scenario.harness.commit_operation(a, repayment), LoanInCollection);
    scenario.harness.close_auction(ids[1]);
    assert_eq!(scenario.list_statuses(), [Active]);
    assert_eq!(ids.map(|id| scenario.harness.settle_auction(id).total_awarded_cents), [400, 0]);
    assert_eq!(scenario.list_balances()[..2], [400, 100]);
}

#[test]
fn replaced_principal_needs_no_credit_but_a_lower_limit_applies() {
    for (limit_cents, expected_cents) in [(5000, 5000), (4000, 0)] {
        let mut harness = Harness::new();
        let mut refinances = None;
        for (limit_cents, expected_cents) in
            [(5000, 5000), (5000, 5000), (limit_cents, expected_cents)]
        {
            harness.set_credit_limit(1, limit_cents);
            let id = harness.create_auction(AuctionTerms {
                refinances,
                bidder_list: Some(0),
                ..harness.create_terms()
            });
            harness.queue_bid(id, 1, 0, 5000, 0);
            harness.close_auction(id);
            assert_eq!(harness.settle_auction(id).total_awarded_cents, expected_cents);
            assert_eq!(harness.list_settlements(id)[0].limits.credit_cents, Some(limit_cents));
            refinances = Some(id);
        }
    }
}

#[test]
fn only_an_own_borrowing_auction_with_the_same_list_is_refinanced() {
    let mut harness = Harness::new();
    let other_auctioneer = harness.register_auctioneer();
    harness.set_credit_limit(1, 5000);
    let (terms, lending_terms) = (harness.create_terms(), harness.create_lending_terms());
    let listed_terms = AuctionTerms { bidder_list: Some(0), ..terms };
    for (id, terms, expected) in [
        (AuctionId::ZERO, terms, UnknownAuction),
        (harness.create_auction_as(other_auctioneer, terms), terms, InvalidRefinancing),
        (harness.create_auction(lending_terms), listed_terms, InvalidRefinancing),
        (harness.create_auction(listed_terms), lending_terms, InvalidRefinancing),
        (harness.create_auction(terms), listed_terms, InvalidRefinancing),
    ] {
        assert_eq!(
            harness.submit_terms(AuctionTerms { refinances: Some(id), ..terms }).result,
            expected
        );
    }
}

#[test]
fn replacement_under_a_negative_rate_leaves_no_credit_in_use() {
    let (mut harness, mut refinances) = (Harness::new(), None);
    harness.set_credit_limit(1, 500_000);
    for (rate_ppm, delay_ms, expected_cents) in
        [(-360_000, DAY_MS, 500_000), (0, 10 * DAY_MS, 499_900), (0, 1, 500_000)]
    {
        let terms = AuctionTerms { refinances, bidder_list: Some(0), ..harness.create_terms() };
        let id = harness.create_auction(terms);
        harness.queue_bid(id, 1, 0, 100_000, rate_ppm);
        harness.close_auction(id);
        assert_eq!(harness.settle_auction(id).total_awarded_cents, 100_000);
        assert_eq!(harness.list_settlements(id)[0].limits.credit_cents, Some(expected_cents));
        harness.commit_after(delay_ms);
        refinances = Some(id);
    }
}

/// Member `b` is overdue to `c`, and postpones an auction without bids to get a grace period.
#[test]
fn lender_that_postpones_its_default_cannot_renew_the_loan_that_pays_its_debt() {
    let [a, b, c, ..] = MEMBERS;
    for has_block_at_maturity in [true, false] {
        let debts = [Debt { delay_ms: 1000, ..create_debt(a, b, 500) }, create_debt(b, c, 500)];
        let mut scenario = Scenario::new(&debts, [500, 0, 0, 0, 0]);
        let maturity_ms = scenario.maturity_ms;
        let id = scenario.create_refinancing(maturity_ms.add_ms(1000), 500);
        let own_id =
            scenario.create_auction(b, scenario.create_terms(LowestRateFirst, maturity_ms));
        scenario
            .harness
            .commit_operation(b, create_postponement(own_id, maturity_ms.add_ms(60_000)));
        if has_block_at_maturity {
            scenario.commit_maturity();
        }
        scenario.harness.commit_at(maturity_ms.add_ms(1000));
        assert_eq!(scenario.harness.settle_auction(id).total_awarded_cents, 0);
        assert_eq!(scenario.list_balances(), [0, 0, 500, 0, 0]);
    }
}

/// The round of the maturity and the settlement each take several blocks, and overlap.
#[test]
fn thousands_of_loans_roll_over_without_cash() {
    for delay_ms in [0, 500] {
        let mut harness = Harness::new();
        let maturity_ms = harness.fixture.get_time_after(DAY_MS);
        add_unrelated_loans(&mut harness, 9000, maturity_ms);
        harness.commit_operation(0, create_transfer(1, harness.list_balances()[0]));
        let list_loans = |harness: &Harness| {
            let ledger = &harness.fixture.ledger;
            ledger.list_loans_at(&get_key(0), None, usize::MAX, ledger.get_height()).unwrap()
        };
        let earlier_id = list_loans(&harness)[0].id.auction_id;
        let mut terms = harness.get_auction(earlier_id).terms;
        (terms.clearing.cutoff_ms, terms.maturity_ms) = (maturity_ms, maturity_ms.add_ms(DAY_MS));
        let id = harness.create_auction(AuctionTerms { refinances: Some(earlier_id), ..terms });
        (MEMBERS[4] + 1..harness.account_count)
            .for_each(|lender| harness.queue_bid(id, lender, 0, 100, 0));
        harness.commit_operation(0, create_postponement(id, maturity_ms.add_ms(delay_ms)));
        harness.close_auction(id);
        assert_eq!(harness.settle_auction(id).total_awarded_cents, 9000);
        (0..30).for_each(|_| drop(harness.commit_after(INTERVAL_MS)));
        for loan in list_loans(&harness) {
            assert_eq!(loan.status, if loan.id.auction_id == id { Active } else { Repaid });
        }
        check_replay(&harness, 3, true, 0);
    }
}
