//! Seeded histories that mix refinancing, halts, outages, moved cutoffs, freezes and key removals.
//! The harness checks the money supply after each block, and audits each auction.

mod small_budgets;

use std::collections::{BTreeMap, BTreeSet};

use dalton_types::Direction::*;
use rand::rngs::Xoshiro256PlusPlus as Generator;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::graphs::add_unrelated_loans;
use super::*;
use crate::authority::{add_key, freeze_account, remove_key};
use crate::market::control::{create_cancellation, create_postponement};

const SEED_COUNT: u64 = 16;
const CREDIT_LIMIT_CENTS: u64 = 60_000;
const HALT_GRACE_MS: u64 = 300_000;
/// Added to a member's index, this gives its second owner key.
const SECOND_KEY_OFFSET: usize = 100;

struct Run {
    scenario: Scenario,
    generator: Generator,
    /// Each with its auctioneer.
    auction_ids: Vec<(AuctionId, usize)>,
    /// The block times of each halt and of its resumption.
    halts_ms: Vec<(Timestamp, Option<Timestamp>)>,
    /// The initial balances plus the applied transfers.
    transferred_cents: [i128; 5],
    /// Multiplies every amount but those of the first loans.
    scale: u64,
    first_height: Height,
}

impl Run {
    fn new(seed: u64, mut harness: Harness, unrelated_loan_count: usize, scale: u64) -> Self {
        let mut generator = Generator::seed_from_u64(seed);
        let maturity_ms = harness.fixture.get_time_after(10 * DAY_MS);
        if unrelated_loan_count > 0 {
            add_unrelated_loans(&mut harness, unrelated_loan_count, maturity_ms);
        }
        let debts = [0, 1, 2, 3, 4].map(|index| {
            let lender = MEMBERS[(index + generator.random_range(1..5)) % 5];
            let delay_ms = 1000 * generator.random_range(0..6);
            Debt { delay_ms, ..create_debt(MEMBERS[index], lender, 20_000) }
        });
        let balances_cents = [(); 5].map(|()| 15_000 * generator.random_range(0..4));
        let mut scenario = Scenario::from_harness(harness, maturity_ms, &debts, balances_cents);
        let harness = &mut scenario.harness;
        for member in MEMBERS {
            let limit_cents = scale * CREDIT_LIMIT_CENTS;
            let limits = MEMBERS.map(|bidder| CreditLimit { bidder: get_key(bidder), limit_cents });
            let operation = Operation::SetCreditLimits { bidder_list: 0, limits: limits.into() };
            harness.queue_operation(member, operation);
            harness.queue_operation(member, add_key(member + SECOND_KEY_OFFSET, None));
        }
        harness.commit_at(maturity_ms.subtract_ms(15_000));
        Self {
            auction_ids: scenario.loan_ids.iter().map(|id| id.auction_id).zip(MEMBERS).collect(),
            first_height: scenario.harness.fixture.ledger.get_height(),
            transferred_cents: balances_cents.map(|cents| cents as i128),
            halts_ms: Vec::new(),
            scale,
            scenario,
            generator,
        }
    }

    fn create_auction(&mut self, auctioneer: usize, idle_bidders: &[PublicKey]) {
        let Self { scenario, generator, auction_ids, scale, .. } = self;
        let time_ms = scenario.harness.fixture.get_time_after(generator.random_range(2100..7000));
        let cutoff_ms = Timestamp(time_ms.0.next_multiple_of(1000) + scenario.maturity_ms.0 % 1000);
        let direction = if generator.random_bool(0.8) { LowestRateFirst } else { HighestRateFirst };
        let mut terms = scenario.create_terms(direction, cutoff_ms);
        terms.clearing.offering_cents = *scale * 10_000 * generator.random_range(1..4);
        terms.maturity_ms = cutoff_ms.add_ms(1000 * generator.random_range(1..12));
        terms.bidder_list = Some(0);
        let extension_ms = 1000 * generator.random_range(2..5);
        terms.outage_rule = match generator.random_range(0..5) {
            0 => OutageRule::Close,
            1 => OutageRule::Extend { extension_ms },
            _ => OutageRule::from_extension(extension_ms),
        };
        let mut own_ids = auction_ids.iter().rev().filter(|entry| entry.1 == auctioneer);
        if let Some(&(id, _)) = own_ids.nth(generator.random_range(0..3))
            && let earlier = scenario.harness.get_auction(id).terms
            && [direction, earlier.clearing.direction] == [LowestRateFirst; 2]
        {
            (terms.refinances, terms.bidder_list) = (Some(id), earlier.bidder_list);
        }
        let harness = &mut scenario.harness;
        harness.queue_operation(auctioneer, Operation::CreateAuction { terms: Box::new(terms) });
        let entry = harness.commit_at(harness.fixture.get_time_after(1)).pop().unwrap();
        if entry.result != Applied {
            return;
        }
        let id = entry.id.into();
        auction_ids.push((id, auctioneer));
        let rate_ppm = *[0, 2_000_000_000, -2_000_000_000].choose(generator).unwrap();
        for bid_id in 0..5 {
            let bidder = *MEMBERS.choose(generator).unwrap();
            let cents = *scale * 5000 * generator.random_range(1..5);
            harness.queue_bid(id, bidder, bid_id, cents, rate_ppm);
        }
        if !idle_bidders.is_empty() && generator.random_bool(0.3) {
            harness.enlarge_book(id, idle_bidders);
        }
    }

    fn is_halted(&self) -> bool {
        self.halts_ms.last().is_some_and(|(_, end_ms)| end_ms.is_none())
    }

    fn toggle_halt(&mut self) {
        let time_ms = self.scenario.harness.fixture.get_time_after(1);
        let operation = if self.is_halted() {
            self.halts_ms.last_mut().unwrap().1 = Some(time_ms);
            Operation::ResumeMarket {}
        } else {
            self.halts_ms.push((time_ms, None));
            Operation::HaltMarket {}
        };
        assert_eq!(self.scenario.harness.commit_operation(0, operation), Applied);
    }

    fn send_random_operation(&mut self, idle_bidders: &[PublicKey]) {
        let [index, other_index] = [(); 2].map(|()| self.generator.random_range(0..5));
        let (member, is_halted) = (MEMBERS[index], self.is_halted());
        let loans = self.list_loans(member);
        let (harness, generator) = (&mut self.scenario.harness, &mut self.generator);
        let (id, _) = *self.auction_ids[self.auction_ids.len() - 4..].choose(generator).unwrap();
        match generator.random_range(0..40) {
            0 => self.toggle_halt(),
            1..5 if is_halted => self.toggle_halt(),
            1..14 => self.create_auction(member, idle_bidders),
            14 => harness.queue_operation(0, create_cancellation(id)),
            15..22 => {
                let cutoff_ms = harness.get_auction(id).summary.cutoff_ms;
                let cutoff_ms = cutoff_ms.add_ms(1000 * generator.random_range(1..8));
                harness.queue_operation(0, create_postponement(id, cutoff_ms));
            }
            22 => {
                let (account, cancels_recovery) = (get_key(member), false);
                harness.queue_operation(0, freeze_account(member));
                harness
                    .queue_operation(0, Operation::UnfreezeAccount { account, cancels_recovery });
            }
            23 => {
                for operation in [remove_key(member), add_key(member, None)] {
                    harness.queue_with_signers(member, &[member + SECOND_KEY_OFFSET], operation);
                }
            }
            24..28 => {
                let cents = self.scale * generator.random_range(1..20_000);
                let transfer = create_transfer(MEMBERS[other_index], cents);
                if harness.commit_operation(member, transfer) == Applied {
                    self.transferred_cents[index] -= cents as i128;
                    self.transferred_cents[other_index] += cents as i128;
                }
            }
            28..32 => {
                if let Some(&Loan { id: loan_id, .. }) = loans.choose(generator) {
                    let principal_cents = generator.random_bool(0.5).then_some(self.scale * 3000);
                    harness
                        .queue_operation(member, Operation::RepayLoan { loan_id, principal_cents });
                }
            }
            _ => {}
        }
    }

    /// A block that skips a cutoff's close is an outage.
    fn commit_random_block(&mut self) {
        let (harness, generator) = (&mut self.scenario.harness, &mut self.generator);
        for (id, _) in harness.fixture.ledger.list_auctions_awaiting_key() {
            if generator.random_bool(0.3) {
                harness.queue_opening_key(id);
            }
        }
        let max_delay_ms = match generator.random_range(0..200) {
            0 => 2 * HALT_GRACE_MS,
            1..6 => 10_000,
            _ => 800,
        };
        let mut time_ms = harness.fixture.get_time_after(generator.random_range(1..max_delay_ms));
        let after_ms = harness.fixture.get_time_after(CUTOFF_GUARD_MS);
        if let Some(cutoff_ms) = harness.fixture.ledger.find_next_cutoff(after_ms)
            && generator.random_bool(0.7)
        {
            time_ms = time_ms.min(cutoff_ms.subtract_ms(CUTOFF_GUARD_MS));
        }
        harness.commit_at(time_ms);
    }

    /// Passes every cutoff, maturity and grace period.
    fn finish_auctions(&mut self) {
        if self.is_halted() {
            self.toggle_halt();
        }
        while self.scenario.harness.fixture.ledger.find_next_cutoff(Timestamp(0)).is_some()
            || !self.scenario.harness.fixture.ledger.list_auctions_awaiting_key().is_empty()
        {
            self.commit_random_block();
        }
        self.scenario.harness.commit_after(3 * HALT_GRACE_MS);
        self.scenario.commit_blocks(40);
    }

    fn list_loans(&self, member: usize) -> Vec<Loan> {
        let ledger = &self.scenario.harness.fixture.ledger;
        ledger.list_loans_at(&get_key(member), None, usize::MAX, ledger.get_height()).unwrap()
    }

    /// Checks that the events add up to the balances, as a statement requires, and that no account
    /// begins to default during a halt or soon after it.
    fn check_events(&self) {
        let harness = &self.scenario.harness;
        let keys = MEMBERS.map(get_key);
        let mut balances_cents = BTreeMap::from_iter(keys.into_iter().zip(self.transferred_cents));
        let mut add_payment = |payer, recipient, cents: u64| {
            *balances_cents.entry(payer).or_default() -= cents as i128;
            *balances_cents.entry(recipient).or_default() += cents as i128;
        };
        let mut defaulters = BTreeSet::new();
        for (_, event) in harness.iter_events().filter(|entry| entry.0 > self.first_height) {
            match event {
                LedgerEvent::LoanPayment { loan, paid_cents, .. } => {
                    add_payment(loan.borrower, loan.lender, *paid_cents)
                }
                LedgerEvent::BidderSettled { settlement } => {
                    let auction = harness.get_auction(settlement.auction_id);
                    let awards = settlement.bids.iter().filter_map(|bid| bid.award);
                    let cents = awards.map(|award| award.amount_cents).sum();
                    let (auctioneer, bidder) = (auction.summary.auctioneer, settlement.bidder);
                    match auction.terms.clearing.direction {
                        LowestRateFirst => add_payment(bidder, auctioneer, cents),
                        HighestRateFirst => add_payment(auctioneer, bidder, cents),
                    }
                }
                LedgerEvent::LoanDefaulted { loan } if defaulters.insert(loan.borrower) => {
                    // After a grace period, only a negative rate accrues until the default's time.
                    let time_ms = loan.accrued_until_ms;
                    let is_in_halt = |&(start_ms, end_ms): &(_, Option<Timestamp>)| {
                        start_ms < time_ms && time_ms <= end_ms.unwrap().add_ms(HALT_GRACE_MS)
                    };
                    let has_time = loan.rate_ppm < 0 && loan.start_ms < time_ms;
                    assert!(!has_time || !self.halts_ms.iter().any(is_in_halt), "{loan:?}");
                }
                _ => {}
            }
        }
        assert_eq!(keys.map(|key| balances_cents[&key] as u64), self.scenario.list_balances());
    }

    fn check_loans_are_decided(&self) {
        assert_eq!(self.scenario.harness.fixture.ledger.sum_auction_held_cents(), 0);
        for (member, balance_cents) in MEMBERS.into_iter().zip(self.scenario.list_balances()) {
            for loan in self.list_loans(member) {
                let is_unfunded = loan.borrower != get_key(member) || balance_cents == 0;
                let is_decided = loan.status == LoanStatus::Repaid
                    || (loan.status == LoanStatus::Defaulted && is_unfunded);
                assert!(is_decided, "balance_cents={balance_cents}, {loan:?}");
            }
        }
    }

    /// Checks that each bidder's unused credit is its limit less its outstanding principal.
    fn check_credit(&mut self) {
        for member in MEMBERS {
            self.scenario.harness.queue_operation(TREASURY, create_transfer(member, 500_000));
        }
        self.scenario.commit_blocks(3);
        self.check_unused_credit();
    }

    fn check_unused_credit(&mut self) {
        for auctioneer in MEMBERS {
            assert!(self.list_loans(auctioneer).iter().all(|loan| loan.principal_cents == 0));
            let harness = &mut self.scenario.harness;
            let terms = AuctionTerms { bidder_list: Some(0), ..harness.create_terms() };
            let id = harness.create_auction_as(auctioneer, terms);
            MEMBERS.iter().for_each(|&bidder| harness.queue_bid(id, bidder, 0, 0, 0));
            harness.close_auction(id);
            harness.settle_auction(id);
            let settlements = harness.list_settlements(id);
            let credits_cents = Vec::from_iter(settlements.iter().map(|it| it.limits.credit_cents));
            assert_eq!(credits_cents, [Some(self.scale * CREDIT_LIMIT_CENTS); 4]);
        }
    }
}

fn check_seed(seed: u64) {
    println!("seed={seed}");
    let unrelated_loan_count = if seed % 8 == 1 { 2000 + seed as usize % 500 } else { 0 };
    let mut run = Run::new(seed, Harness::with_controls(), unrelated_loan_count, 1);
    let idle_bidders = match seed % 60 {
        2 => run.scenario.harness.register_idle_bidders(),
        _ => Vec::new(),
    };
    for _ in 0..90 {
        run.send_random_operation(&idle_bidders);
        run.commit_random_block();
    }
    run.finish_auctions();
    run.check_events();
    run.check_loans_are_decided();
    run.check_credit();
    run.scenario.check_replay();
}

#[test]
fn mixed_operations_keep_balances_credit_and_snapshots_consistent() {
    (0..SEED_COUNT).for_each(check_seed);
}
