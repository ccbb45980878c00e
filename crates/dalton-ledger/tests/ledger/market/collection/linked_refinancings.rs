//! Linked refinancings whose cutoffs move past the maturity: `B` lends to `A` what it owes to `C`.

use std::collections::BTreeSet;

use dalton_types::Direction::*;
use dalton_types::LoanStatus::*;
use rand::rngs::Xoshiro256PlusPlus as Generator;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::market::control::create_postponement;

const A: usize = MEMBERS[0];
const B: usize = MEMBERS[1];
const C: usize = MEMBERS[2];
const D: usize = MEMBERS[3];
const E: usize = MEMBERS[4];
const PRINCIPAL_CENTS: u64 = 100_000;

#[derive(Clone, Copy, Debug)]
enum Delay {
    Outage,
    Postponement,
    Halt,
}

const DELAYS: [Delay; 3] = [Delay::Outage, Delay::Postponement, Delay::Halt];

fn create_linked_debts(rate_ppm: i32) -> [Debt; 2] {
    [(A, B), (B, C)].map(|(borrower, lender)| Debt {
        rate_ppm,
        ..create_debt(borrower, lender, PRINCIPAL_CENTS)
    })
}

impl Scenario {
    /// Refinances the debt `debt_index` at its maturity, under the default outage rule. Each of `bids`
    /// is a lender and its cents, and has a higher rate than the previous one.
    fn offer_refinancing(
        &mut self,
        debt_index: usize,
        offering_cents: u64,
        bids: &[(usize, u64)],
    ) -> AuctionId {
        let loan = self.iter_loans().nth(debt_index).unwrap();
        let borrower = MEMBERS.into_iter().find(|&member| get_key(member) == loan.borrower);
        let mut terms = self.create_terms(LowestRateFirst, self.maturity_ms);
        (terms.refinances, terms.outage_rule) = (Some(loan.id.auction_id), OutageRule::default());
        terms.clearing.offering_cents = offering_cents;
        let id = self.create_auction(borrower.unwrap(), terms);
        for (&(lender, cents), bid_id) in bids.iter().zip(0..) {
            self.harness.queue_bid(id, lender, bid_id, cents, 50 * bid_id as i32);
        }
        self.commit_blocks(1);
        id
    }

    /// Each lender of the linked debts bids the principal.
    fn offer_linked_refinancings(&mut self) -> [AuctionId; 2] {
        [(0, B), (1, C)].map(|(debt_index, lender)| {
            self.offer_refinancing(debt_index, PRINCIPAL_CENTS, &[(lender, PRINCIPAL_CENTS)])
        })
    }

    /// Moves the cutoffs past the maturity, and commits a block 1 s after it.
    fn delay_cutoffs(&mut self, ids: &[AuctionId], delay: Delay) {
        let operations = match delay {
            Delay::Outage => Vec::new(),
            Delay::Postponement => Vec::from_iter(
                ids.iter().map(|&id| create_postponement(id, self.maturity_ms.add_ms(5000))),
            ),
            Delay::Halt => vec![Operation::HaltMarket {}],
        };
        for operation in operations {
            assert_eq!(self.harness.commit_operation(0, operation), Applied);
        }
        self.harness.commit_at(self.maturity_ms.add_ms(1000));
        if matches!(delay, Delay::Halt) {
            assert_eq!(self.harness.commit_operation(0, Operation::ResumeMarket {}), Applied);
        }
    }

    /// Returns the awarded cents of each auction, once every grace period has ended. All have the same cutoff.
    fn settle_refinancings(&mut self, ids: &[AuctionId]) -> Vec<u64> {
        while self.harness.get_auction(ids[0]).phase == AuctionPhase::Open {
            self.harness.close_auction(ids[0]);
        }
        ids.iter().for_each(|&id| self.harness.queue_opening_key(id));
        self.commit_blocks(1);
        let settle_auction = |&id| self.harness.settle_auction(id).total_awarded_cents;
        let awards_cents = ids.iter().map(settle_auction).collect();
        self.harness.commit_after(900_000);
        awards_cents
    }

    fn settle_third_party_auction(&mut self, id: AuctionId) -> u64 {
        self.harness.close_auction(id);
        self.harness.settle_auction(id).total_awarded_cents
    }

    /// `D` borrows from `lender` 1.5 s after the maturity.
    fn create_third_party_auction(&mut self, lender: usize, cents: u64) -> AuctionId {
        let terms = self.create_terms(LowestRateFirst, self.maturity_ms.add_ms(1500));
        let id = self.create_auction(D, terms);
        self.harness.queue_bid(id, lender, 0, cents, 0);
        self.commit_blocks(1);
        id
    }
}

/// Both borrowers keep 500 cents for the interest.
fn check_linked_roll_over(delay: Delay) {
    let mut scenario = Scenario::new(&create_linked_debts(36_000), [500, 500, 0, 0, 0]);
    let ids = scenario.offer_linked_refinancings();
    scenario.delay_cutoffs(&ids, delay);
    let awards_cents = scenario.settle_refinancings(&ids);
    assert_eq!(awards_cents, [PRINCIPAL_CENTS; 2], "a lender's bid is unfunded");
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 2], 0));
    scenario.check_replay();
}

#[test]
#[should_panic(expected = "a lender's bid is unfunded")]
fn known_issue_outage_unfunds_linked_refinancings() {
    check_linked_roll_over(Delay::Outage);
}

#[test]
#[should_panic(expected = "a lender's bid is unfunded")]
fn known_issue_postponement_unfunds_linked_refinancings() {
    check_linked_roll_over(Delay::Postponement);
}

#[test]
#[should_panic(expected = "a lender's bid is unfunded")]
fn known_issue_halt_unfunds_linked_refinancings() {
    check_linked_roll_over(Delay::Halt);
}

#[test]
fn lender_without_a_bid_is_repaid_at_the_maturity() {
    let debts = [create_debt(A, B, 500), Debt { delay_ms: 1500, ..create_debt(D, E, 500) }];
    let mut scenario = Scenario::new(&debts, [500, 0, 0, 0, 0]);
    let id = scenario.offer_refinancing(0, 500, &[(TREASURY, 500)]);
    let other_id = scenario.create_third_party_auction(B, 500);
    scenario.delay_cutoffs(&[id], Delay::Outage);
    assert_eq!(scenario.settle_third_party_auction(other_id), 500);
    assert_eq!(scenario.settle_refinancings(&[id]), [500]);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 2], 0));
}

/// A rule that withheld `A`'s cash from a lender with a bid would default `D`.
#[test]
fn cash_of_a_short_borrower_funds_a_third_party_before_the_new_cutoff() {
    let [first, second] = create_linked_debts(0);
    let debts = [first, second, Debt { delay_ms: 1500, ..create_debt(D, E, 99_000) }];
    let mut scenario = Scenario::new(&debts, [99_000, 0, 0, 0, 0]);
    let ids = [(0, B), (1, C)].map(|(debt_index, lender)| {
        scenario.offer_refinancing(debt_index, 1000, &[(lender, 1000)])
    });
    let other_id = scenario.create_third_party_auction(C, 99_000);
    scenario.delay_cutoffs(&ids, Delay::Outage);
    assert_eq!(scenario.settle_third_party_auction(other_id), 99_000);
    assert_eq!(scenario.settle_refinancings(&ids), [1000; 2]);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 3], 0));
}

/// Each loan accrues exactly 10.5 cents in its one day.
#[test]
fn interest_of_half_a_cent_is_rounded_once() {
    for cash_cents in [11, 12, 500] {
        let mut harness = Harness::new();
        harness.commit_after(1);
        let start_ms = Timestamp(harness.fixture.get_time_after(6000).0.next_multiple_of(DAY_MS));
        let maturity_ms = start_ms.add_ms(2 * INTERVAL_MS + DAY_MS);
        let debts = create_linked_debts(37_800);
        let balances_cents = [cash_cents, 0, 0, 0, 0];
        let mut scenario = Scenario::from_harness(harness, maturity_ms, &debts, balances_cents);
        let durations_ms =
            scenario.iter_loans().map(|loan| maturity_ms.get_ms_since(loan.start_ms));
        assert_eq!(Vec::from_iter(durations_ms), [DAY_MS; 2]);
        let ids = [(0, TREASURY), (1, C)].map(|(debt_index, lender)| {
            scenario.offer_refinancing(debt_index, PRINCIPAL_CENTS, &[(lender, PRINCIPAL_CENTS)])
        });
        scenario.delay_cutoffs(&ids, Delay::Outage);
        assert_eq!(scenario.settle_refinancings(&ids), [PRINCIPAL_CENTS; 2]);
        assert_eq!(Vec::from_iter(scenario.iter_loans().map(|loan| loan.interest_cents)), [11; 2]);
        assert_eq!(scenario.count_defaults(), 0);
    }
}

/// `B` has funds of 1,000 cents at the original cutoff, and then passes `D`'s 500 cents on to `C`.
#[test]
fn receipts_from_other_borrowers_do_not_fund_a_bid() {
    for (delay, cash_cents) in DELAYS.into_iter().flat_map(|delay| [(delay, 0), (delay, 400)]) {
        let debts = [create_debt(A, B, 1000), create_debt(D, B, 500), create_debt(B, C, 1500)];
        let mut scenario = Scenario::new(&debts, [cash_cents, 0, 0, 500, 0]);
        let id = scenario.offer_refinancing(0, 2000, &[(B, 1400), (TREASURY, 1000)]);
        scenario.delay_cutoffs(&[id], delay);
        assert_eq!(scenario.settle_refinancings(&[id]), [1000], "{delay:?}");
        assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 3], 0));
    }
}

/// `B` keeps the 400 cents that `A` has repaid, so they are already among its funds of 1,000 cents.
#[test]
fn repaid_principal_that_the_lender_still_has_counts_once() {
    let debts = [create_debt(A, B, 1000), create_debt(D, B, 500), create_debt(B, C, 500)];
    let mut scenario = Scenario::new(&debts, [400, 0, 0, 500, 0]);
    let id = scenario.offer_refinancing(0, 2000, &[(B, 1400), (TREASURY, 1000)]);
    scenario.delay_cutoffs(&[id], Delay::Outage);
    assert_eq!(scenario.settle_refinancings(&[id]), [1000]);
}

/// `A` needs cash for `D`. Funding `B`'s bid would displace the treasury's, and leave `A` 250 cents short.
#[test]
fn collected_cash_does_not_displace_a_bid_that_raises_more() {
    let [first, second] = create_linked_debts(0);
    let debts = [first, second, create_debt(A, D, PRINCIPAL_CENTS)];
    for offering_cents in [199_500, 199_501] {
        let mut scenario = Scenario::new(&debts, [500, 0, 0, 0, 0]);
        let ids = [
            scenario.offer_refinancing(0, offering_cents, &[(B, 100_000), (TREASURY, 199_500)]),
            scenario.offer_refinancing(1, PRINCIPAL_CENTS, &[(C, PRINCIPAL_CENTS)]),
        ];
        scenario.delay_cutoffs(&ids, Delay::Outage);
        assert_eq!(scenario.settle_refinancings(&ids), [199_500, PRINCIPAL_CENTS]);
        assert_eq!(scenario.count_defaults(), 0);
    }
}

#[test]
fn lender_that_was_overdue_at_the_original_cutoff_cannot_renew_its_loan() {
    let debts = [Debt { delay_ms: 1000, ..create_debt(A, B, 500) }, create_debt(B, C, 500)];
    let mut scenario = Scenario::new(&debts, [0; 5]);
    let maturity_ms = scenario.maturity_ms;
    let own_id = scenario.offer_refinancing(1, 500, &[]);
    scenario.maturity_ms = maturity_ms.add_ms(1000);
    let id = scenario.offer_refinancing(0, 500, &[(B, 500)]);
    scenario.harness.commit_operation(B, create_postponement(own_id, maturity_ms.add_ms(60_000)));
    scenario.delay_cutoffs(&[id], Delay::Postponement);
    assert_eq!(scenario.settle_refinancings(&[id]), [0]);
}

/// `B` postpones an auction without bids, misses its payment to `C`, and only then bids in `A`'s refinancing.
#[test]
fn lender_that_is_overdue_since_the_original_cutoff_cannot_renew_its_loan() {
    let debts = [Debt { delay_ms: 12_000, ..create_debt(A, B, 500) }, create_debt(B, C, 500)];
    let mut scenario = Scenario::new(&debts, [500, 0, 0, 0, 0]);
    let own_id = scenario.offer_refinancing(1, 500, &[]);
    let id = scenario.offer_refinancing(0, 500, &[]);
    let postponement = create_postponement(own_id, scenario.maturity_ms.add_ms(60_000));
    assert_eq!(scenario.harness.commit_operation(B, postponement), Applied);
    scenario.delay_cutoffs(&[id], Delay::Postponement);
    scenario.harness.queue_bid(id, B, 0, 500, 0);
    scenario.commit_blocks(1);
    assert_eq!(scenario.settle_refinancings(&[id]), [0]);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 2], 0));
}

/// Refinances most debts of a random network, and returns the accounts that default.
fn list_defaulters(
    seed: u64,
    rules_version: RulesVersion,
    delay: Option<Delay>,
) -> BTreeSet<PublicKey> {
    let mut generator = Generator::seed_from_u64(seed);
    let debts = Vec::from_iter((0..generator.random_range(2..6)).map(|index| {
        let borrower = if index < 2 { index } else { generator.random_range(0..5) };
        let lender = (borrower + if index < 2 { 1 } else { generator.random_range(1..5) }) % 5;
        Debt {
            rate_ppm: 36_000 * generator.random_range(0..2),
            ..create_debt(MEMBERS[borrower], MEMBERS[lender], 10_000 * generator.random_range(1..5))
        }
    }));
    let balances_cents =
        [(); 5].map(|()| *[0, 200, 500, 10_200, 30_000].choose(&mut generator).unwrap());
    let mut scenario = Scenario::with_rules(rules_version, &debts, balances_cents);
    let mut ids = Vec::new();
    for (index, &Debt { lender, principal_cents: cents, .. }) in debts.iter().enumerate() {
        if index < 2 || generator.random_bool(0.7) {
            let bids_cents = [cents, cents, cents, cents, cents / 2, cents + 200];
            let mut bids = vec![(lender, *bids_cents.choose(&mut generator).unwrap())];
            if generator.random_bool(0.3) {
                bids.push((TREASURY, cents / generator.random_range(1..4)));
            }
            let offering_cents =
                [cents, cents, cents + 200, 2 * cents][generator.random_range(0..4)];
            ids.push(scenario.offer_refinancing(index, offering_cents, &bids));
        }
    }
    if let Some(delay) = delay {
        scenario.delay_cutoffs(&ids, delay);
    }
    scenario.settle_refinancings(&ids);
    let defaulters = scenario.harness.iter_events().filter_map(|(_, event)| match event {
        LedgerEvent::LoanDefaulted { loan } => Some(loan.borrower),
        _ => None,
    });
    defaulters.collect()
}

#[test]
fn account_defaults_only_if_it_does_without_the_delay_or_under_rules_version_4() {
    // The listed seeds fail under a rule that funds only the bids for at most the principal.
    for seed in (0..30).chain([65, 344, 659, 692, 1095]) {
        let delay = Some(DELAYS[seed as usize % 3]);
        let defaulters = list_defaulters(seed, RulesVersion::V5, delay);
        let earlier = list_defaulters(seed, RulesVersion::V4, delay);
        let timely = list_defaulters(seed, RulesVersion::V5, None);
        assert!(defaulters.is_subset(&(&earlier | &timely)), "seed {seed}");
    }
}
