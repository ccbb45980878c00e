//! Roll-overs by auctions that are postponed, extended or cancelled.

use dalton_ledger::MAX_ROLLOVER_WAIT_MS;
use dalton_types::Direction::*;
use dalton_types::LoanStatus::*;
use proptest::prelude::*;

use super::*;
use crate::market::control::{create_cancellation, create_postponement};

impl Scenario {
    fn postpone_past_maturity(&mut self, id: AuctionId, delay_ms: u64) {
        let operation = create_postponement(id, self.maturity_ms.add_ms(delay_ms));
        assert_eq!(self.harness.commit_operation(0, operation), Applied);
    }
}

#[test]
fn chain_of_loans_waits_for_a_postponed_cutoff() {
    let [a, b, c, ..] = MEMBERS;
    for direction in [LowestRateFirst, HighestRateFirst] {
        let debts = [create_debt(a, b, 500), Debt { delay_ms: 1000, ..create_debt(b, c, 400) }];
        let mut scenario = Scenario::new(&debts, [100, 0, 0, 0, 0]);
        let id = scenario.create_financing(a, 450, direction, scenario.maturity_ms);
        scenario.postpone_past_maturity(id, 10_000);
        scenario.postpone_past_maturity(id, MAX_ROLLOVER_WAIT_MS);
        scenario.commit_maturity();
        scenario.commit_blocks(20);
        let result = scenario.harness.commit_operation(a, create_transfer(TREASURY, 1));
        assert_eq!((result, scenario.list_statuses()), (InsufficientFunds, vec![Active; 2]));
        scenario.harness.close_auction(id);
        scenario.harness.settle_auction(id);
        assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 2], 0));
        assert_eq!(scenario.list_balances(), [50, 100, 400, 0, 0]);
        scenario.check_replay();
    }
}

#[test]
fn loan_waits_for_an_extended_cutoff_from_rules_version_4_on() {
    let [a, b, ..] = MEMBERS;
    for (rules_version, expected) in [(RulesVersion::V3, Defaulted), (RulesVersion::V4, Repaid)] {
        let mut scenario = Scenario::with_rules(rules_version, &[create_debt(a, b, 500)], [0; 5]);
        let mut terms = scenario.create_terms(LowestRateFirst, scenario.maturity_ms);
        terms.outage_rule = OutageRule::Extend { extension_ms: 5000 };
        let id = scenario.create_auction(a, terms);
        scenario.harness.queue_bid(id, TREASURY, 0, 500, 0);
        scenario.harness.commit_at(scenario.maturity_ms.add_ms(60_000));
        scenario.harness.close_auction(id);
        scenario.harness.queue_opening_key(id);
        scenario.commit_blocks(3);
        assert_eq!(scenario.list_statuses(), [expected]);
        assert_eq!(scenario.count_defaults(), usize::from(expected == Defaulted));
    }
}

#[test]
fn loan_does_not_wait_for_an_original_cutoff_after_its_maturity() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0; 5]);
    let id = scenario.create_financing(a, 500, LowestRateFirst, scenario.maturity_ms.add_ms(1));
    scenario.postpone_past_maturity(id, 10_000);
    scenario.commit_maturity();
    assert_eq!(scenario.list_statuses(), [Defaulted]);
}

#[test]
fn wait_ends_with_a_cancellation_or_a_postponement_beyond_the_limit() {
    let [a, b, ..] = MEMBERS;
    for is_cancelled in [true, false] {
        let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0; 5]);
        let id = scenario.create_financing(a, 500, LowestRateFirst, scenario.maturity_ms);
        scenario.postpone_past_maturity(id, 10_000);
        scenario.commit_maturity();
        match is_cancelled {
            true => {
                assert_eq!(scenario.harness.commit_operation(a, create_cancellation(id)), Applied)
            }
            false => scenario.postpone_past_maturity(id, MAX_ROLLOVER_WAIT_MS + 1),
        }
        assert_eq!(scenario.list_statuses(), [Active]);
        scenario.commit_blocks(1);
        assert_eq!(scenario.list_statuses(), [Defaulted]);
    }
}

#[test]
fn auction_before_the_postponed_cutoff_settles_without_the_waiting_repayment() {
    let [a, b, c, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0, 700, 0, 0, 0]);
    let [id, other_id] = [(a, 0), (c, 5000)].map(|(auctioneer, delay_ms)| {
        let terms = scenario.create_terms(LowestRateFirst, scenario.maturity_ms.add_ms(delay_ms));
        scenario.create_auction(auctioneer, terms)
    });
    scenario.harness.queue_bid(id, b, 0, 500, 0);
    scenario.harness.queue_bid(other_id, b, 0, 200, 0);
    scenario.harness.queue_bid(other_id, b, 1, 501, 0);
    scenario.postpone_past_maturity(id, 60_000);
    scenario.harness.close_auction(other_id);
    assert_eq!(scenario.harness.settle_auction(other_id).total_awarded_cents, 200);
    scenario.harness.close_auction(id);
    scenario.harness.settle_auction(id);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid], 0));
    assert_eq!(scenario.list_balances(), [0, 500, 200, 0, 0]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// The harness checks the money supply after each block, and audits each auction.
    #[test]
    fn moved_cutoffs_leave_no_auction_or_loan_waiting(
        debts in prop::collection::vec((0..5_usize, 1..5_usize, 1..900_u64, 0..8_u64), 1..6),
        balances_cents in prop::array::uniform5(0..600_u64),
        auctions in prop::collection::vec(
            (0..5_usize, any::<bool>(), 0..6_u64, 0..9_u64, 1..6_u64, prop::array::uniform5(0..500_u64)),
            1..6,
        ),
        blocks in prop::collection::vec((1..2000_u64, 0..6_usize, 0..30_u8), 30),
    ) {
        let debts = Vec::from_iter(debts.into_iter().map(|(borrower, offset, cents, delay_s)| {
            let debt = create_debt(MEMBERS[borrower], MEMBERS[(borrower + offset) % 5], cents);
            Debt { delay_ms: 1000 * delay_s, ..debt }
        }));
        let (mut scenario, mut ids) = (Scenario::new(&debts, balances_cents), Vec::new());
        MEMBERS.iter().for_each(|&member| scenario.harness.set_credit_limit(member, 800));
        for (index, is_lending, cutoff_s, delay_s, term_s, bids_cents) in auctions {
            let (auctioneer, direction) = match is_lending {
                true => (AUCTIONEER, HighestRateFirst),
                false => (MEMBERS[index], LowestRateFirst),
            };
            let cutoff_ms = scenario.maturity_ms.add_ms(1000 * cutoff_s);
            let mut terms = scenario.create_terms(direction, cutoff_ms);
            terms.clearing.offering_cents = 1000;
            terms.maturity_ms = cutoff_ms.add_ms(1000 * term_s);
            terms.outage_rule = OutageRule::Close;
            let id = scenario.create_auction(auctioneer, terms);
            for (member, cents) in MEMBERS.into_iter().zip(bids_cents).filter(|bid| bid.1 > 150) {
                scenario.harness.queue_bid(id, member, 0, cents, 0);
            }
            let postponement = create_postponement(id, cutoff_ms.add_ms(1000 * delay_s));
            scenario.harness.commit_operation(auctioneer, postponement);
            ids.push(id);
        }
        scenario.commit_maturity();
        for (delay_ms, index, action) in blocks {
            let (harness, id) = (&mut scenario.harness, ids[index % ids.len()]);
            match action {
                0..3 => harness.queue_operation(0, create_cancellation(id)),
                3..7 => harness.queue_operation(TREASURY, create_transfer(MEMBERS[index % 5], 200)),
                7..11 => harness.queue_operation(MEMBERS[index % 5], create_transfer(TREASURY, 200)),
                _ => harness.queue_opening_key(id),
            }
            harness.commit_after(delay_ms);
        }
        scenario.harness.commit_after(60_000);
        ids.iter().for_each(|&id| scenario.harness.queue_opening_key(id));
        scenario.commit_blocks(20);
        let mut loan_ids = scenario.loan_ids.clone();
        for auction_id in ids {
            prop_assert!(scenario.harness.get_auction(auction_id).is_finished());
            loan_ids.extend((0..5).map(|index| LoanId { auction_id, index }));
        }
        let mut loans = loan_ids.into_iter().filter_map(|id| scenario.harness.get_loan(id));
        prop_assert!(loans.all(|loan| loan.status != Active));
        scenario.check_replay();
    }
}

#[test]
fn loan_does_not_wait_for_a_cancelled_auction() {
    let [a, b, ..] = MEMBERS;
    for direction in [LowestRateFirst, HighestRateFirst] {
        let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [100, 0, 0, 0, 0]);
        let id = scenario.create_financing(a, 450, direction, scenario.maturity_ms);
        assert_eq!(scenario.harness.commit_operation(0, create_cancellation(id)), Applied);
        scenario.commit_maturity();
        assert_eq!(scenario.list_statuses(), [Defaulted]);
        assert_eq!(scenario.list_balances(), [0, 100, 0, 0, 0]);
    }
}

#[test]
fn escrow_repays_a_loan_as_of_the_cancellation() {
    let [a, b, ..] = MEMBERS;
    for is_before_maturity in [true, false] {
        let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [600_000, 0, 0, 0, 0]);
        let limits = vec![CreditLimit { bidder: get_key(b), limit_cents: 1 }];
        scenario.harness.commit_operation(a, Operation::SetCreditLimits { bidder_list: 0, limits });
        let terms = scenario.create_terms(HighestRateFirst, scenario.maturity_ms.add_ms(DAY_MS));
        let id = scenario.create_auction(a, terms);
        scenario.harness.queue_operation(a, create_cancellation(id));
        let delay_ms = if is_before_maturity { 0 } else { 2 };
        scenario.harness.commit_at(scenario.maturity_ms.subtract_ms(1).add_ms(delay_ms));
        scenario.harness.commit_after(60_000);
        assert_eq!(scenario.list_statuses(), [Repaid]);
        assert_eq!(scenario.count_defaults(), usize::from(!is_before_maturity));
        assert_eq!(scenario.list_balances(), [599_500, 500, 0, 0, 0]);
        scenario.check_replay();
    }
}
