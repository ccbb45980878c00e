//! Histories in which postponements and outages move cutoffs past maturities.

use super::*;
use crate::market::control::{create_cancellation, create_postponement};

/// No moved maturity is later.
const LAST_TICK: u64 = 5 * TICK_COUNT;

/// An even seed gives no transfers, whose effective times would depend on the schedule.
fn generate_history(seed: u64) -> History {
    let rate_ppm = if seed.is_multiple_of(3) { 2_000_000_000 } else { 0 };
    History { has_refinancing: seed % 5 < 3, ..History::generate(2 * seed, rate_ppm) }
}

impl History {
    /// Postpones most auctions by up to 5 ticks.
    fn start_postponed_run(&self, seed: u64, unrelated_count: usize) -> Run<'_> {
        let generator = &mut Generator::seed_from_u64(seed);
        let mut run = self.start_run(RulesVersion::CURRENT, unrelated_count);
        for (auction, &id) in self.auctions.iter().zip(&run.auction_ids) {
            let tick = auction.cutoff_tick + generator.random_range(0..TICK_COUNT);
            let cutoff_ms = run.scenario.maturity_ms.add_ms(tick * TICK_MS);
            run.scenario.harness.queue_operation(0, create_postponement(id, cutoff_ms));
        }
        run.scenario.commit_blocks(1);
        run
    }
}

impl Run<'_> {
    fn commit_tick(&mut self, tick: u64) {
        self.scenario.harness.commit_at(self.scenario.maturity_ms.add_ms(tick * TICK_MS));
    }

    /// Returns whether a loan was still active once everything at its maturity had finished.
    fn commit_timely_ticks(&mut self, first_tick: u64) -> bool {
        let mut has_grace = false;
        for tick in first_tick..=LAST_TICK {
            self.commit_tick(tick);
            self.commit_keys(6, 1.0, &mut Generator::seed_from_u64(0));
            let time_ms = self.scenario.harness.fixture.get_time_after(0);
            has_grace |= (self.scenario.iter_loans())
                .any(|loan| loan.status == LoanStatus::Active && loan.maturity_ms < time_ms);
        }
        has_grace
    }

    /// Checks that no auction or loan is left waiting.
    fn finish_run(&mut self, generator: &mut Generator) -> Outcome {
        self.commit_tick(LAST_TICK + 10);
        self.commit_keys(30, 1.0, generator);
        for &auction_id in &self.auction_ids {
            let harness = &self.scenario.harness;
            let mut loans = (0..).map_while(|index| harness.get_loan(LoanId { auction_id, index }));
            assert!(loans.all(|loan| loan.status != LoanStatus::Active), "{:?}", self.history);
        }
        self.read_outcome()
    }

    fn queue_random_control(&mut self, generator: &mut Generator) {
        let id = self.auction_ids[generator.random_range(0..self.history.auctions.len())];
        let (harness, member) = (&mut self.scenario.harness, MEMBERS[generator.random_range(0..5)]);
        let cutoff_ms = harness.get_auction(id).summary.cutoff_ms.add_ms(TICK_MS);
        match generator.random_range(0..4) {
            0 => harness.queue_operation(0, create_cancellation(id)),
            1 => harness.queue_operation(0, create_postponement(id, cutoff_ms)),
            2 => harness.queue_operation(member, create_withdrawal(id, 0, 1)),
            _ => harness.queue_bid(id, member, 1, generate_cents(generator), 0),
        }
    }

    /// Returns the settlements of each auction whose cutoff is at most `last_tick`.
    fn list_settlements(&self, last_tick: u64) -> Vec<Vec<BidderSettlement>> {
        let Scenario { harness, maturity_ms, .. } = &self.scenario;
        let last_ms = maturity_ms.add_ms(last_tick * TICK_MS);
        let ids = self.auction_ids.iter().copied();
        ids.filter(|&id| harness.get_auction(id).summary.cutoff_ms <= last_ms)
            .map(|id| harness.list_settlements(id))
            .collect()
    }
}

#[test]
fn block_times_and_late_keys_change_no_payment_default_or_award() {
    let mut grace_count = 0;
    for seed in 0..SEED_COUNT {
        let (history, generator) = (generate_history(seed), &mut Generator::seed_from_u64(!seed));
        let unrelated_count = if seed % 16 == 0 { 1000 } else { 0 };
        let [mut timely, mut late] =
            [(); 2].map(|()| history.start_postponed_run(seed, unrelated_count));
        grace_count += u64::from(timely.commit_timely_ticks(0));
        if seed % 50 == 1 {
            late.defer_books(seed);
        }
        for tick in 0..LAST_TICK {
            if generator.random() {
                late.commit_tick(tick);
                late.commit_keys(generator.random_range(0..3), 0.3, generator);
            }
        }
        late.finish_run(generator);
        late.check_outcome(&timely.finish_run(generator), seed, Schedule::Random);
        if seed % 8 == 0 {
            late.scenario.check_replay();
        }
    }
    assert!(grace_count > SEED_COUNT / 5, "grace_count={grace_count}");
}

#[test]
fn nothing_that_is_sent_after_a_cutoff_changes_its_awards() {
    let list_awards = |settlements: Vec<Vec<BidderSettlement>>| {
        let bids = settlements.into_iter().flatten().flat_map(|settlement| settlement.bids);
        Vec::from_iter(bids.map(|bid| bid.award))
    };
    for seed in 0..SEED_COUNT {
        let (history, generator) = (generate_history(seed), &mut Generator::seed_from_u64(!seed));
        let [mut quiet, mut busy] = [(); 2].map(|()| history.start_postponed_run(seed, 0));
        quiet.commit_timely_ticks(0);
        let first_tick = generator.random_range(2..TICK_COUNT + 2);
        for tick in first_tick..first_tick + 3 {
            busy.commit_tick(tick);
            for _ in 0..5 {
                busy.queue_random_control(generator);
                if seed % 2 == 0 {
                    busy.queue_random_transactions(generator);
                }
                busy.commit_keys(1, 0.15, generator);
            }
        }
        busy.finish_run(generator);
        let [actual, expected] =
            [busy, quiet].map(|run| list_awards(run.list_settlements(first_tick)));
        assert_eq!(actual, expected, "seed {seed}");
    }
}

/// Ids order the auctions of one cutoff, so these have different ones.
#[test]
fn auction_ids_change_no_outcome_of_an_outage_that_extends_every_cutoff() {
    for seed in 0..SEED_COUNT {
        let histories = [0, 1].map(|id_salt| {
            let mut history = generate_history(seed);
            history.auctions.sort_by_key(|auction| auction.cutoff_tick);
            history.auctions.dedup_by_key(|auction| auction.cutoff_tick);
            History { outage_rule: OutageRule::Extend { extension_ms: 2000 }, id_salt, ..history }
        });
        let [(run, _), (_, expected)] = histories.each_ref().map(|history| {
            let mut run = history.start_run(RulesVersion::CURRENT, 0);
            run.commit_tick(TICK_COUNT);
            for &id in &run.auction_ids[..history.auctions.len()] {
                run.scenario.harness.close_auction(id);
            }
            let outcome = run.finish_run(&mut Generator::seed_from_u64(seed));
            (run, outcome)
        });
        run.check_outcome(&expected, seed, Schedule::Outage);
    }
}
