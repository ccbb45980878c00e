//! Seeded histories of maturities, cutoffs and transfers, executed with different block times and
//! delays of the opening keys.

mod moved_cutoffs;

use std::collections::BTreeMap;

use rand::rngs::Xoshiro256PlusPlus as Generator;
use rand::{RngExt, SeedableRng};

use super::graphs::add_unrelated_loans;
use super::reference_model::{compute_expected_outcome, iter_outcomes_of_earlier_transfers};
use super::*;

/// Every cutoff and maturity is a multiple of this after [`Scenario::maturity_ms`].
pub const TICK_MS: u64 = 1000;
pub const TICK_COUNT: u64 = 6;
const SEED_COUNT: u64 = 150;
/// Each of the 5 members rounds by up to 2 cents.
const TOLERANCE_CENTS: u64 = 10;

/// Accounts are indexes of [`MEMBERS`]. The offering covers all bids.
#[derive(Debug)]
pub struct Auction {
    pub auctioneer: usize,
    pub is_lending: bool,
    pub cutoff_tick: u64,
    pub maturity_tick: u64,
    /// The bidders, in ascending order, and their amounts.
    pub bids: Vec<(usize, u64)>,
    offering_cents: u64,
    pub is_version_1: bool,
}

#[derive(Debug)]
pub struct History {
    pub debts: Vec<Debt>,
    /// After the escrows.
    pub balances_cents: [u64; 5],
    pub auctions: Vec<Auction>,
    /// By tick, the recipient and amount of a transfer from the treasury, half a tick later.
    pub transfers: BTreeMap<u64, (usize, u64)>,
    outage_rule: OutageRule,
    /// Changes the ids of the auctions, and nothing that they compute.
    id_salt: u64,
    /// Whether an auctioneer that borrows refinances its first debt.
    has_refinancing: bool,
}

/// The vectors have one element per debt, and then one per bid.
#[derive(Debug, Default)]
pub struct Outcome {
    pub balances_cents: [u64; 5],
    pub owed_cents: Vec<u64>,
    pub has_defaulted: Vec<bool>,
    pub awards_cents: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Schedule {
    /// Everything finishes before the next tick.
    Timely,
    /// There is no block at any tick.
    Outage,
    /// Some ticks have blocks, and the opening keys arrive late and in any order.
    Random,
}

impl Auction {
    pub fn get_escrow_cents(&self) -> u64 {
        if self.is_lending { self.offering_cents } else { 0 }
    }
}

/// Round amounts make members exactly solvent.
fn generate_cents(generator: &mut Generator) -> u64 {
    if generator.random() { 10_000 } else { generator.random_range(1000..30_000) }
}

fn generate_auction(generator: &mut Generator) -> Auction {
    let (auctioneer, cutoff_tick) =
        (generator.random_range(0..5), generator.random_range(0..TICK_COUNT));
    let mut bids = Vec::new();
    for bidder in 0..5 {
        if bidder != auctioneer && generator.random_bool(0.4) {
            bids.push((bidder, generate_cents(generator)));
        }
    }
    Auction {
        auctioneer,
        is_lending: generator.random(),
        cutoff_tick,
        maturity_tick: cutoff_tick + generator.random_range(1..TICK_COUNT),
        offering_cents: bids.iter().map(|bid| bid.1).sum::<u64>() + generate_cents(generator),
        bids,
        is_version_1: false,
    }
}

impl History {
    pub const CREDIT_LIMIT_CENTS: u64 = 28_000;

    fn generate(seed: u64, rate_ppm: i32) -> Self {
        let generator = &mut Generator::seed_from_u64(seed);
        let debts = Vec::from_iter((0..generator.random_range(1..10)).map(|_| {
            let borrower = generator.random_range(0..5);
            let lender = (borrower + generator.random_range(1..5)) % 5;
            let debt = create_debt(MEMBERS[borrower], MEMBERS[lender], generate_cents(generator));
            Debt { delay_ms: generator.random_range(0..TICK_COUNT) * TICK_MS, rate_ppm, ..debt }
        }));
        let balances_cents =
            [(); 5].map(|()| if generator.random() { generate_cents(generator) } else { 0 });
        let auctions =
            (0..generator.random_range(1..7)).map(|_| generate_auction(generator)).collect();
        let generate_transfer = |_| {
            let tick = generator.random_range(0..TICK_COUNT);
            (tick, (generator.random_range(0..5), generate_cents(generator)))
        };
        let transfers = (0..3 * (seed % 2)).map(generate_transfer).collect();
        Self {
            debts,
            balances_cents,
            auctions,
            transfers,
            outage_rule: OutageRule::Close,
            id_salt: 0,
            has_refinancing: false,
        }
    }

    /// The upgrade from rules version 1 follows a random debt or, with `has_old_auctions`, auction.
    fn generate_upgraded(seed: u64, has_old_auctions: bool) -> Self {
        let (mut history, generator) =
            (Self::generate(seed, 0), &mut Generator::seed_from_u64(!seed));
        let old_count = match has_old_auctions {
            true => history.debts.len() + generator.random_range(1..=history.auctions.len()),
            false => generator.random_range(1..=history.debts.len()),
        };
        let debt_flags = history.debts.iter_mut().map(|debt| &mut debt.is_version_1);
        let auction_flags = history.auctions.iter_mut().map(|auction| &mut auction.is_version_1);
        debt_flags.chain(auction_flags).take(old_count).for_each(|flag| *flag = true);
        history
    }

    /// Opens the debts and the auctions. `unrelated_count` other loans mature at the first tick.
    fn start_run(&self, rules_version: RulesVersion, unrelated_count: usize) -> Run<'_> {
        let first_rules = if self.debts[0].is_version_1 { RulesVersion::V1 } else { rules_version };
        let mut harness = Harness::with_rules(first_rules);
        let start_ms = harness.fixture.get_time_after(10 * DAY_MS);
        if unrelated_count > 0 {
            add_unrelated_loans(&mut harness, unrelated_count, start_ms);
        }
        let mut scenario = Scenario::from_harness(harness, start_ms, &self.debts, [600_000; 5]);
        for member in MEMBERS {
            let limit_cents = Self::CREDIT_LIMIT_CENTS;
            let limits = MEMBERS.map(|bidder| CreditLimit { bidder: get_key(bidder), limit_cents });
            let operation = Operation::SetCreditLimits { bidder_list: 0, limits: limits.into() };
            scenario.harness.queue_operation(member, operation);
        }
        let mut auction_ids = Vec::from_iter(self.auctions.iter().map(|auction| {
            if !auction.is_version_1 {
                scenario.harness.fixture.rules_version = rules_version;
            }
            let direction = match auction.is_lending {
                true => Direction::HighestRateFirst,
                false => Direction::LowestRateFirst,
            };
            let mut terms =
                scenario.create_terms(direction, start_ms.add_ms(auction.cutoff_tick * TICK_MS));
            terms.maturity_ms = start_ms.add_ms(auction.maturity_tick * TICK_MS);
            (terms.bidder_list, terms.clearing.offering_cents) = (Some(0), auction.offering_cents);
            let mut debts = self.debts.iter();
            let debt_index = debts.position(|debt| debt.borrower == MEMBERS[auction.auctioneer]);
            if let Some(index) = debt_index.filter(|_| self.has_refinancing && !auction.is_lending)
            {
                (terms.refinances, terms.bidder_list) =
                    (Some(scenario.loan_ids[index].auction_id), None);
            }
            terms.outage_rule = self.outage_rule;
            terms.opening_timeout_ms += self.id_salt;
            let id = scenario.create_auction(MEMBERS[auction.auctioneer], terms);
            for &(bidder, cents) in &auction.bids {
                scenario.harness.queue_bid(id, MEMBERS[bidder], 0, cents, 0);
            }
            id
        }));
        scenario.harness.fixture.rules_version = rules_version;
        auction_ids.extend(scenario.loan_ids.iter().map(|id| id.auction_id));
        scenario.commit_blocks(1);
        scenario.set_balances(self.balances_cents);
        Run { history: self, scenario, auction_ids }
    }
}

struct Run<'a> {
    history: &'a History,
    scenario: Scenario,
    /// Of the auctions, and then of the debts.
    auction_ids: Vec<AuctionId>,
}

impl Run<'_> {
    /// Each block has each missing opening key with `key_probability`.
    fn commit_keys(&mut self, block_count: usize, key_probability: f64, generator: &mut Generator) {
        let harness = &mut self.scenario.harness;
        for _ in 0..block_count {
            for (id, _) in harness.fixture.ledger.list_auctions_awaiting_key() {
                if generator.random_bool(key_probability) {
                    harness.queue_opening_key(id);
                }
            }
            harness.commit_after(1);
        }
    }

    /// The rules become the current ones at `upgrade_tick`.
    fn commit_ticks(&mut self, schedule: Schedule, seed: u64, upgrade_tick: Option<u64>) {
        let generator = &mut Generator::seed_from_u64(!seed);
        for tick in 0..TICK_COUNT {
            let time_ms = self.scenario.maturity_ms.add_ms(tick * TICK_MS);
            if schedule == Schedule::Timely || (schedule == Schedule::Random && generator.random())
            {
                self.scenario.harness.commit_at(time_ms);
                match schedule {
                    Schedule::Timely => self.commit_keys(6, 1.0, generator),
                    _ => self.commit_keys(generator.random_range(0..3), 0.3, generator),
                }
            }
            let harness = &mut self.scenario.harness;
            if let Some(&(member, cents)) = self.history.transfers.get(&tick) {
                harness.queue_operation(TREASURY, create_transfer(MEMBERS[member], cents));
                assert_eq!(harness.commit_at(time_ms.add_ms(TICK_MS / 2))[0].result, Applied);
            }
            if upgrade_tick == Some(tick) {
                harness.fixture.rules_version = RulesVersion::CURRENT;
            }
        }
        self.scenario
            .harness
            .commit_at(self.scenario.maturity_ms.add_ms(TICK_COUNT * TICK_MS - 400));
        self.commit_keys(10, 0.2, generator);
        self.commit_keys(30, 1.0, generator);
    }

    /// Enlarges most books, and adds as many large ones with an earlier cutoff.
    fn defer_books(&mut self, seed: u64) {
        let bidders = self.scenario.harness.register_idle_bidders();
        let auctions = self.auction_ids.iter().zip(&self.history.auctions);
        for ((&id, _), _) in auctions
            .filter(|(_, auction)| !auction.is_version_1)
            .zip(seed..)
            .filter(|(_, index)| index % 4 > 0)
        {
            self.scenario.harness.enlarge_book(id, &bidders);
        }
        let terms = self
            .scenario
            .create_terms(Direction::LowestRateFirst, self.scenario.maturity_ms.subtract_ms(50));
        for auction in &self.history.auctions {
            let id = self.scenario.create_auction(MEMBERS[auction.auctioneer], terms);
            self.scenario.harness.enlarge_book(id, &bidders);
        }
    }

    fn queue_random_transactions(&mut self, generator: &mut Generator) {
        let Scenario { harness, loan_ids, .. } = &mut self.scenario;
        for sender in MEMBERS.into_iter().chain(MEMBERS).chain([TREASURY]) {
            let recipient = MEMBERS[generator.random_range(0..5)];
            harness.queue_operation(sender, create_transfer(recipient, generate_cents(generator)));
        }
        for (debt, &loan_id) in self.history.debts.iter().zip(&*loan_ids) {
            let principal_cents = generator.random_bool(0.7).then_some(500);
            harness
                .queue_operation(debt.borrower, Operation::RepayLoan { loan_id, principal_cents });
        }
    }

    fn read_outcome(&self) -> Outcome {
        let harness = &self.scenario.harness;
        assert_eq!(harness.fixture.ledger.sum_auction_held_cents(), 0);
        let mut loans = Vec::from_iter(self.scenario.iter_loans().map(Some));
        for (auction, &auction_id) in self.history.auctions.iter().zip(&self.auction_ids) {
            assert!(harness.get_auction(auction_id).is_finished());
            loans.extend(auction.bids.iter().map(|&(bidder, _)| {
                let mut awarded =
                    (0..).map_while(|index| harness.get_loan(LoanId { auction_id, index }));
                awarded
                    .find(|loan| [loan.borrower, loan.lender].contains(&get_key(MEMBERS[bidder])))
            }));
        }
        let mut outcome =
            Outcome { balances_cents: self.scenario.list_balances(), ..Outcome::default() };
        for loan in loans {
            let id = loan.map(|loan| loan.id);
            outcome.owed_cents.push(loan.map_or(0, |loan| loan.get_owed_cents()));
            let award = loan.filter(|loan| !self.scenario.loan_ids.contains(&loan.id));
            outcome.awards_cents.push(award.map_or(0, |loan| loan.original_principal_cents));
            outcome.has_defaulted.push(harness.iter_events().any(
                |(_, event)| matches!(event, LedgerEvent::LoanDefaulted { loan } if Some(loan.id) == id),
            ));
        }
        outcome
    }

    fn check_outcome(&self, expected: &Outcome, seed: u64, schedule: Schedule) {
        let (actual, history) = (self.read_outcome(), self.history);
        let context =
            format!("seed {seed}, {schedule:?}: {actual:?}, expected {expected:?}, {history:?}");
        assert_eq!(actual.awards_cents, expected.awards_cents, "{context}");
        let list_amounts =
            |outcome: &Outcome| [&outcome.balances_cents[..], &outcome.owed_cents].concat();
        for (cents, expected_cents) in list_amounts(&actual).into_iter().zip(list_amounts(expected))
        {
            assert!(cents.abs_diff(expected_cents) <= TOLERANCE_CENTS, "{context}");
        }
        for (&has_defaulted, &is_expected) in
            actual.has_defaulted.iter().zip(&expected.has_defaulted)
        {
            // A transfer during a postponement can prevent a default.
            let is_prevented =
                is_expected && schedule != Schedule::Timely && !history.transfers.is_empty();
            assert!(has_defaulted == is_expected || is_prevented, "{context}");
        }
    }
}

fn check_against_model(seed: u64, schedule: Schedule, unrelated_count: usize) {
    let history = History::generate(seed, 0);
    let mut run = history.start_run(RulesVersion::CURRENT, unrelated_count);
    run.commit_ticks(schedule, seed, None);
    run.check_outcome(&compute_expected_outcome(&history, &run.auction_ids), seed, schedule);
    if seed % 10 < 2 {
        run.scenario.check_replay();
    }
}

/// A transfer during a postponement counts earlier, so the outcome must be that of some such times.
fn check_upgraded_history(seed: u64, has_old_auctions: bool) {
    let history = History::generate_upgraded(seed, has_old_auctions);
    for schedule in [Schedule::Timely, Schedule::Outage, Schedule::Random] {
        let mut run =
            history.start_run(RulesVersion::CURRENT, if seed % 32 == 2 { 1000 } else { 0 });
        if seed % 64 == 4 && schedule == Schedule::Random {
            run.defer_books(seed);
        }
        run.commit_ticks(schedule, seed, None);
        let actual = run.read_outcome();
        let is_close = |actual: &[u64], expected: &[u64]| {
            actual.iter().zip(expected).all(|(a, b)| a.abs_diff(*b) <= TOLERANCE_CENTS)
        };
        let expected = iter_outcomes_of_earlier_transfers(&history, &run.auction_ids)
            .take_while(|_| schedule != Schedule::Timely)
            .find(|expected| {
                actual.awards_cents == expected.awards_cents
                    && is_close(&actual.balances_cents, &expected.balances_cents)
                    && is_close(&actual.owed_cents, &expected.owed_cents)
            })
            .unwrap_or_else(|| compute_expected_outcome(&history, &run.auction_ids));
        run.check_outcome(&expected, seed, schedule);
        if seed % 10 < 2 {
            run.scenario.check_replay();
        }
    }
}

#[test]
fn version_1_loans_match_the_reference_model() {
    (0..SEED_COUNT).for_each(|seed| check_upgraded_history(seed, false));
}

#[test]
fn version_1_auctions_match_the_reference_model() {
    (0..SEED_COUNT).for_each(|seed| check_upgraded_history(seed, true));
}

#[test]
fn timely_blocks_match_the_reference_model() {
    (0..SEED_COUNT).for_each(|seed| check_against_model(seed, Schedule::Timely, 0));
}

#[test]
fn outage_matches_the_reference_model() {
    (0..SEED_COUNT).for_each(|seed| check_against_model(seed, Schedule::Outage, 0));
}

/// In this history a loan that a bidder has made frees the credit with which it borrows.
#[test]
fn credit_that_both_directions_share_matches_the_reference_model() {
    check_against_model(1287, Schedule::Outage, 0);
}

#[test]
fn late_opening_keys_match_the_reference_model() {
    (0..SEED_COUNT).for_each(|seed| check_against_model(seed, Schedule::Random, 0));
}

#[test]
fn round_that_spans_later_cutoffs_matches_the_reference_model() {
    for seed in 0..SEED_COUNT / 5 {
        check_against_model(
            seed,
            Schedule::Random,
            430 + seed as usize % 30 + 512 * (seed as usize % 4),
        );
    }
}

/// Each block visits one of the large books, so they are deferred past later ticks and small books.
#[test]
fn deferred_books_match_the_reference_model() {
    for seed in 0..SEED_COUNT / 10 {
        let history = History::generate(seed, 0);
        let mut run = history.start_run(RulesVersion::CURRENT, 0);
        run.defer_books(seed);
        run.commit_ticks(Schedule::Random, seed, None);
        run.check_outcome(
            &compute_expected_outcome(&history, &run.auction_ids),
            seed,
            Schedule::Random,
        );
    }
}

#[test]
fn transactions_after_the_cutoffs_change_no_award() {
    check_awards_with_later_transactions(|seed| History::generate(seed, 0));
}

#[test]
fn transactions_after_version_1_maturities_change_no_award() {
    check_awards_with_later_transactions(|seed| History::generate_upgraded(seed, seed % 3 == 0));
}

fn check_awards_with_later_transactions(generate_history: fn(u64) -> History) {
    for seed in (0..SEED_COUNT).map(|index| 2 * index) {
        let (history, generator) = (generate_history(seed), &mut Generator::seed_from_u64(!seed));
        let mut run =
            history.start_run(RulesVersion::CURRENT, if seed % 7 == 0 { 1000 } else { 0 });
        if seed % 17 == 0 {
            run.defer_books(seed);
        }
        run.queue_random_transactions(generator);
        run.scenario.harness.commit_at(run.scenario.maturity_ms.add_ms(TICK_COUNT * TICK_MS - 400));
        for _ in 0..20 {
            run.queue_random_transactions(generator);
            run.commit_keys(1, 0.2, generator);
        }
        run.commit_keys(30, 1.0, generator);
        let expected = compute_expected_outcome(&history, &run.auction_ids);
        assert_eq!(run.read_outcome().awards_cents, expected.awards_cents, "seed {seed}");
    }
}

/// The rate is 200,000% a year, so a second of interest on arrears changes the amounts.
#[test]
fn outage_changes_no_payment_default_or_award_of_loans_with_interest() {
    for seed in 0..SEED_COUNT {
        let history = History::generate(seed, 2_000_000_000);
        let [timely, late] = [Schedule::Timely, Schedule::Outage].map(|schedule| {
            let mut run = history.start_run(RulesVersion::CURRENT, 0);
            run.commit_ticks(schedule, seed, None);
            run
        });
        late.check_outcome(&timely.read_outcome(), seed, Schedule::Outage);
    }
}

#[test]
fn upgrade_at_any_time_finishes_every_auction_and_leaves_no_defaulter_with_funds() {
    for seed in 0..SEED_COUNT {
        let history = History::generate(seed, 0);
        let mut run = history.start_run(RulesVersion::V2, if seed % 7 == 0 { 1000 } else { 0 });
        run.commit_ticks(Schedule::Random, seed, Some(seed / 2 % TICK_COUNT));
        let balances_cents = run.read_outcome().balances_cents;
        for (debt, loan) in history.debts.iter().zip(run.scenario.iter_loans()) {
            let is_unfunded = balances_cents[debt.borrower - MEMBERS[0]] == 0;
            let is_final = loan.status == LoanStatus::Repaid
                || (loan.status == LoanStatus::Defaulted && is_unfunded);
            assert!(is_final, "seed {seed}: {loan:?}");
        }
        if seed % 5 == 0 {
            run.scenario.check_replay();
        }
    }
}

/// The expected digest is that of release 0.3.0. The outputs include events and snapshot digests.
#[test]
fn blocks_of_rules_version_2_keep_their_outputs() {
    let mut bytes = Vec::new();
    for seed in 0..60 {
        let history = History::generate(seed, 42_500);
        let mut run = history.start_run(RulesVersion::V2, if seed % 7 == 0 { 1000 } else { 0 });
        run.commit_ticks(Schedule::Random, seed, None);
        run.scenario.commit_blocks(SNAPSHOT_DISTANCE_BLOCKS + SNAPSHOT_INTERVAL_BLOCKS);
        for (_, output) in &run.scenario.harness.blocks {
            bytes.extend(encode(&(&output.results, output.state_changes_hash, output.snapshot)));
        }
    }
    assert_eq!(
        Digest::hash_bulk(&bytes).to_string(),
        "c07cc566920abc5d0eda3e47bd35db0be135ca13efd35cdad5f43f4c36d8ddea"
    );
}
