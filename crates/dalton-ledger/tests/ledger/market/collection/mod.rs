//! Collection of the loans of rules version 2 and later.

mod arrears;
mod graphs;
mod halts;
mod histories;
mod linked_refinancings;
mod mixed_operations;
mod moved_cutoffs;
mod ordering;
mod postponement;
mod privacy;
mod reference_model;
mod refinancing;
mod version_1_order;
mod zero_arrears;

use dalton_types::TransactionResult::*;
use dalton_types::*;

use super::harness::*;
use super::opening::check_replay;
use crate::fixture::*;

/// The members of a [`Scenario`]. Each is an auctioneer.
const MEMBERS: [usize; 5] = [4, 5, 6, 7, 8];
/// The account with all the money that no member has.
const TREASURY: usize = 1;

#[derive(Clone, Copy, Debug)]
struct Debt {
    borrower: usize,
    lender: usize,
    principal_cents: u64,
    rate_ppm: i32,
    /// From [`Scenario::maturity_ms`] to the loan's maturity.
    delay_ms: u64,
    /// Such debts come first, and need a harness with rules version 1. The next debt upgrades it.
    is_version_1: bool,
}

fn create_debt(borrower: usize, lender: usize, principal_cents: u64) -> Debt {
    Debt { borrower, lender, principal_cents, rate_ppm: 0, delay_ms: 0, is_version_1: false }
}

struct Scenario {
    harness: Harness,
    maturity_ms: Timestamp,
    /// One per debt.
    loan_ids: Vec<LoanId>,
}

impl Scenario {
    fn new(debts: &[Debt], balances_cents: [u64; 5]) -> Self {
        Self::with_rules(RulesVersion::CURRENT, debts, balances_cents)
    }

    fn with_rules(rules_version: RulesVersion, debts: &[Debt], balances_cents: [u64; 5]) -> Self {
        let harness = Harness::with_rules(rules_version);
        let maturity_ms = harness.fixture.get_time_after(10 * DAY_MS);
        Self::from_harness(harness, maturity_ms, debts, balances_cents)
    }

    /// Opens each of `debts` by an auction of its own, and then sets the members' balances.
    fn from_harness(
        mut harness: Harness,
        maturity_ms: Timestamp,
        debts: &[Debt],
        balances_cents: [u64; 5],
    ) -> Self {
        for member in MEMBERS {
            let roles = Roles { auctioneer: true, ..Roles::NONE };
            harness.queue_operation(0, create_registration(member, roles));
        }
        (2..4).for_each(|sender| {
            harness.queue_operation(sender, create_transfer(TREASURY, 1_000_000))
        });
        harness.account_count = harness.account_count.max(MEMBERS[4] + 1);
        harness.commit_after(1);
        let cutoff_ms = Timestamp(harness.fixture.get_time_after(5000).0.next_multiple_of(DAY_MS));
        let mut scenario = Self { harness, maturity_ms, loan_ids: Vec::new() };
        scenario.set_balances([600_000; 5]);
        for debt in debts {
            if debts[0].is_version_1 && !debt.is_version_1 {
                scenario.harness.fixture.rules_version = RulesVersion::CURRENT;
            }
            let mut terms = scenario.create_terms(Direction::LowestRateFirst, cutoff_ms);
            terms.maturity_ms = maturity_ms.add_ms(debt.delay_ms);
            let auction_id = scenario.create_auction(debt.borrower, terms);
            scenario.harness.queue_bid(
                auction_id,
                debt.lender,
                0,
                debt.principal_cents,
                debt.rate_ppm,
            );
            scenario.loan_ids.push(LoanId { auction_id, index: 0 });
        }
        let Self { harness, loan_ids, .. } = &mut scenario;
        harness.close_auction(loan_ids[0].auction_id);
        loan_ids.iter().for_each(|id| harness.queue_opening_key(id.auction_id));
        scenario.commit_blocks(2);
        scenario.set_balances(balances_cents);
        scenario
    }

    fn set_balances(&mut self, balances_cents: [u64; 5]) {
        for (member, cents) in MEMBERS.into_iter().zip(self.list_balances()) {
            self.harness.queue_operation(member, create_transfer(TREASURY, cents));
        }
        for (member, cents) in MEMBERS.into_iter().zip(balances_cents) {
            self.harness.queue_operation(TREASURY, create_transfer(member, cents));
        }
        assert_eq!(self.harness.commit_after(1), [Applied; 10]);
    }

    /// The offering is 600,000 cents in lots of 1. An auctioneer that lends uses its list 0.
    fn create_terms(&self, direction: Direction, cutoff_ms: Timestamp) -> AuctionTerms {
        let terms = self.harness.create_terms();
        AuctionTerms {
            clearing: ClearingTerms { direction, cutoff_ms, lot_cents: 1, ..terms.clearing },
            maturity_ms: cutoff_ms.add_ms(28 * DAY_MS),
            bidder_list: (direction == Direction::HighestRateFirst).then_some(0),
            ..terms
        }
    }

    fn create_auction(&mut self, auctioneer: usize, terms: AuctionTerms) -> AuctionId {
        self.harness
            .queue_operation(auctioneer, Operation::CreateAuction { terms: Box::new(terms) });
        let entry = self.harness.commit_at(self.harness.fixture.get_time_after(1)).pop().unwrap();
        assert_eq!(entry.result, Applied);
        entry.id.into()
    }

    /// Creates an auction that will pay `cents` to `borrower`: its own, in which the treasury bids,
    /// or one in which account 0 lends.
    fn create_financing(
        &mut self,
        borrower: usize,
        cents: u64,
        direction: Direction,
        cutoff_ms: Timestamp,
    ) -> AuctionId {
        self.harness.set_credit_limit(borrower, cents);
        let (auctioneer, bidder) = match direction {
            Direction::LowestRateFirst => (borrower, TREASURY),
            Direction::HighestRateFirst => (AUCTIONEER, borrower),
        };
        let id = self.create_auction(auctioneer, self.create_terms(direction, cutoff_ms));
        self.harness.queue_bid(id, bidder, 0, cents, 0);
        assert_eq!(self.harness.commit_after(1), [BidInTime]);
        id
    }

    fn commit_maturity(&mut self) {
        self.harness.commit_at(self.maturity_ms);
    }

    fn commit_blocks(&mut self, block_count: u64) {
        (0..block_count).for_each(|_| drop(self.harness.commit_after(INTERVAL_MS)));
    }

    fn list_balances(&self) -> [u64; 5] {
        MEMBERS.map(|member| self.harness.fixture.get_account(member).unwrap().balance_cents)
    }

    fn iter_loans(&self) -> impl Iterator<Item = Loan> {
        self.loan_ids.iter().map(|&id| self.harness.get_loan(id).unwrap())
    }

    fn list_statuses(&self) -> Vec<LoanStatus> {
        self.iter_loans().map(|loan| loan.status).collect()
    }

    fn list_owed_cents(&self) -> Vec<u64> {
        self.iter_loans().map(|loan| loan.get_owed_cents()).collect()
    }

    fn count_defaults(&self) -> usize {
        let events = self.harness.iter_events();
        events.filter(|(_, event)| matches!(event, LedgerEvent::LoanDefaulted { .. })).count()
    }

    /// Checks that speculation and restarts give the same outputs and snapshot digests.
    fn check_replay(&mut self) {
        self.commit_blocks(SNAPSHOT_DISTANCE_BLOCKS + SNAPSHOT_INTERVAL_BLOCKS);
        check_replay(&self.harness, 3, true, 0);
    }
}
