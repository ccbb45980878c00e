//! Roll-overs by auctions that are postponed, extended or cancelled.

use dalton_ledger::MAX_GRACE_MS;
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
fn postponement_past_the_maturity_defaults_neither_a_rollover_nor_its_lenders() {
    let [a, b, c, d, e] = MEMBERS;
    for direction in [LowestRateFirst, HighestRateFirst] {
        let later_debt = Debt { delay_ms: 1000, ..create_debt(a, d, 500) };
        let debts =
            [create_debt(c, b, 500), create_debt(b, a, 500), later_debt, create_debt(e, d, 7)];
        let mut scenario = Scenario::new(&debts, [0, 0, 100, 0, 0]);
        let id = scenario.create_financing(c, 400, direction, scenario.maturity_ms);
        scenario.postpone_past_maturity(id, 10_000);
        scenario.harness.commit_at(scenario.maturity_ms.add_ms(5000));
        assert_eq!(scenario.list_statuses(), [Active, Active, Active, Defaulted]);
        assert_eq!(scenario.list_balances(), [0, 0, 0, 100, 0]);
        scenario.harness.close_auction(id);
        scenario.harness.settle_auction(id);
        assert_eq!(scenario.list_statuses(), [Repaid, Repaid, Repaid, Defaulted]);
        assert_eq!((scenario.list_balances(), scenario.count_defaults()), ([0, 0, 0, 500, 0], 1));
        scenario.check_replay();
    }
}

#[test]
fn postponements_delay_a_default_by_at_most_an_hour() {
    let [a, b, ..] = MEMBERS;
    for (delay_ms, expected) in [(MAX_GRACE_MS, Repaid), (MAX_GRACE_MS + 1, Defaulted)] {
        let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0; 5]);
        let id = scenario.create_financing(a, 500, LowestRateFirst, scenario.maturity_ms);
        scenario.postpone_past_maturity(id, delay_ms);
        scenario.harness.close_auction(id);
        scenario.harness.queue_opening_key(id);
        scenario.commit_blocks(3);
        assert_eq!(scenario.list_statuses(), [expected]);
    }
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0; 5]);
    let id = scenario.create_financing(a, 500, LowestRateFirst, scenario.maturity_ms);
    for elapsed_ms in [0, 2_000_000, MAX_GRACE_MS - 2] {
        scenario.postpone_past_maturity(id, elapsed_ms + 2_100_000);
        scenario.harness.commit_at(scenario.maturity_ms.add_ms(elapsed_ms));
        assert_eq!(scenario.list_statuses(), [Active]);
    }
    scenario.harness.commit_after(2);
    assert_eq!(scenario.list_statuses(), [Defaulted]);
}

#[test]
fn outage_of_a_day_defaults_no_rollover() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0; 5]);
    scenario.harness.set_credit_limit(a, 500);
    let mut terms = scenario.create_terms(HighestRateFirst, scenario.maturity_ms);
    terms.outage_rule = OutageRule::Extend { extension_ms: 5000 };
    let id = scenario.create_auction(AUCTIONEER, terms);
    // The outage delays the bid too.
    scenario.harness.queue_bid(id, a, 0, 500, 0);
    scenario.harness.commit_at(scenario.maturity_ms.add_ms(DAY_MS));
    scenario.harness.close_auction(id);
    scenario.harness.settle_auction(id);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid], 0));
}

/// At 360% a year, 240,000 cents accrue 100 an hour.
#[test]
fn cancelled_rollover_defaults_at_the_end_of_its_grace_period_with_interest_from_the_maturity() {
    let [a, b, ..] = MEMBERS;
    for (rate_ppm, expected_cents) in [(3_600_000, 100), (-3_600_000, 0)] {
        let mut scenario =
            Scenario::new(&[Debt { rate_ppm, ..create_debt(a, b, 240_000) }], [0; 5]);
        let id = scenario.create_financing(a, 500, LowestRateFirst, scenario.maturity_ms);
        scenario.postpone_past_maturity(id, MAX_GRACE_MS);
        scenario.commit_maturity();
        let owed_cents = scenario.list_owed_cents()[0];
        assert_eq!(scenario.harness.commit_operation(a, create_cancellation(id)), Applied);
        scenario.harness.commit_at(scenario.maturity_ms.add_ms(MAX_GRACE_MS - 1));
        assert_eq!(
            (scenario.list_statuses(), scenario.list_owed_cents()[0]),
            (vec![Active], owed_cents)
        );
        scenario.harness.commit_after(1);
        assert_eq!(scenario.list_statuses(), [Defaulted]);
        assert_eq!(scenario.list_owed_cents(), [owed_cents + expected_cents]);
    }
}

#[test]
fn loan_waits_for_a_cutoff_that_is_postponed_to_its_maturity() {
    let [a, b, ..] = MEMBERS;
    for direction in [LowestRateFirst, HighestRateFirst] {
        let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0; 5]);
        let cutoff_ms = scenario.maturity_ms.subtract_ms(10_000);
        let id = scenario.create_financing(a, 500, direction, cutoff_ms);
        scenario.postpone_past_maturity(id, 0);
        scenario.harness.close_auction(id);
        scenario.harness.settle_auction(id);
        assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid], 0));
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

/// A borrower's financing in `direction` is postponed past the maturity, and it has another auction
/// before the new cutoff. Once the bids of that one are public, `create_operation` gets the moved
/// auction. Returns whether the other auction, which is second in the queue, settles.
fn is_intermediate_auction_settled(
    direction: Direction,
    create_operation: impl FnOnce(AuctionSummary) -> Operation,
) -> bool {
    let [a, b, c, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0; 5]);
    let maturity_ms = scenario.maturity_ms;
    let moved_id = scenario.create_financing(a, 500, direction, maturity_ms);
    let [first_id, second_id] = [(c, 4000), (a, 5000)].map(|(borrower, delay_ms)| {
        scenario.create_financing(borrower, 300, LowestRateFirst, maturity_ms.add_ms(delay_ms))
    });
    scenario.postpone_past_maturity(moved_id, 60_000);
    scenario.harness.close_auction(first_id);
    scenario.harness.close_auction(second_id);
    scenario.harness.queue_opening_key(second_id);
    scenario.commit_blocks(1);
    let operation = create_operation(scenario.harness.get_auction(moved_id).summary);
    assert!(scenario.harness.commit_operation(a, operation).is_success());
    scenario.harness.settle_auction(first_id);
    scenario.commit_blocks(5);
    let auction = scenario.harness.get_auction(second_id);
    assert!(auction.is_finished());
    auction.get_result().is_some()
}

#[test]
fn operation_on_a_moved_auction_does_not_change_a_closed_one() {
    let outcomes = [
        is_intermediate_auction_settled(LowestRateFirst, |moved| {
            create_postponement(moved.id, moved.cutoff_ms.add_ms(1000))
        }),
        is_intermediate_auction_settled(LowestRateFirst, |moved| {
            create_postponement(moved.id, moved.cutoff_ms.add_ms(DAY_MS))
        }),
        is_intermediate_auction_settled(LowestRateFirst, |moved| create_cancellation(moved.id)),
        is_intermediate_auction_settled(HighestRateFirst, |moved| {
            create_withdrawal(moved.id, 0, 1)
        }),
    ];
    assert_eq!(outcomes, [outcomes[0]; 4]);
}

/// Two borrowers roll over 1 s apart. The first one's repayment funds the only bid of the second
/// one's auction. Returns the number of defaults after one outage across both cutoffs.
fn count_defaults_of_dependent_rollovers(outage_rules: [OutageRule; 2]) -> usize {
    let [a, b, c, d, _] = MEMBERS;
    let debts = [create_debt(a, b, 500), Debt { delay_ms: 1000, ..create_debt(c, d, 500) }];
    let mut scenario = Scenario::new(&debts, [0; 5]);
    let mut ids = [(0, TREASURY), (1, b)].map(|(index, bidder)| {
        let cutoff_ms = scenario.maturity_ms.add_ms(debts[index].delay_ms);
        let mut terms = scenario.create_terms(LowestRateFirst, cutoff_ms);
        terms.outage_rule = outage_rules[index];
        let id = scenario.create_auction(debts[index].borrower, terms);
        scenario.harness.queue_bid(id, bidder, 0, 500, 0);
        id
    });
    scenario.commit_blocks(1);
    scenario.harness.commit_at(scenario.maturity_ms.add_ms(60_000));
    ids.sort_by_key(|&id| scenario.harness.get_auction(id).summary.cutoff_ms);
    for id in ids {
        if scenario.harness.get_auction(id).phase == AuctionPhase::Open {
            scenario.harness.close_auction(id);
        }
        scenario.harness.queue_opening_key(id);
    }
    scenario.commit_blocks(10);
    assert!(!scenario.list_statuses().contains(&Active));
    scenario.count_defaults()
}

#[test]
fn outage_defaults_no_dependent_rollover_under_the_rule_close() {
    assert_eq!(count_defaults_of_dependent_rollovers([OutageRule::Close; 2]), 0);
}

/// `extension_ms` varies the ids of the auctions.
#[test]
fn extension_past_the_maturities_defaults_no_dependent_rollover() {
    let default_counts = Vec::from_iter((5000..5016).map(|extension_ms| {
        count_defaults_of_dependent_rollovers([OutageRule::Extend { extension_ms }; 2])
    }));
    assert!(default_counts == [0; 16], "default_counts={default_counts:?}");
}

/// The two histories of journal/reordered-cutoffs.md, which are equal until `fixed_id` has settled.
#[test]
fn repayment_from_a_moved_auction_is_undecided_at_a_cutoff_that_overtakes_it() {
    let [a, b, c, ..] = MEMBERS;
    for (is_withdrawn, expected_cents) in [(false, 500), (true, 0)] {
        let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0; 5]);
        let moved_id = scenario.create_financing(a, 500, LowestRateFirst, scenario.maturity_ms);
        let terms = scenario.create_terms(LowestRateFirst, scenario.maturity_ms.add_ms(1000));
        let fixed_id = scenario.create_auction(c, terms);
        scenario.harness.queue_bid(fixed_id, b, 0, 500, 0);
        scenario.postpone_past_maturity(moved_id, 30_000);
        scenario.harness.close_auction(fixed_id);
        assert_eq!(scenario.harness.settle_auction(fixed_id).total_awarded_cents, 0);
        if is_withdrawn {
            scenario.harness.queue_operation(TREASURY, create_withdrawal(moved_id, 0, 1));
        }
        scenario.harness.close_auction(moved_id);
        scenario.harness.settle_auction(moved_id);
        assert_eq!(scenario.list_balances(), [0, expected_cents, 0, 0, 0]);
    }
}

#[test]
fn staggered_long_extensions_delay_a_default_by_at_most_an_hour() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0; 5]);
    for hour_count in 1..5 {
        let mut terms = scenario.create_terms(LowestRateFirst, scenario.maturity_ms);
        terms.outage_rule = OutageRule::from_extension(hour_count * MAX_GRACE_MS);
        scenario.create_auction(a, terms);
    }
    scenario.commit_maturity();
    scenario.harness.commit_after(MAX_GRACE_MS - CUTOFF_GUARD_MS);
    assert_eq!(scenario.list_statuses(), [Active]);
    scenario.harness.commit_after(CUTOFF_GUARD_MS);
    let (id, _) = scenario.harness.fixture.ledger.list_auctions_awaiting_key()[0];
    scenario.harness.settle_auction(id);
    assert_eq!(scenario.list_statuses(), [Defaulted]);
}
