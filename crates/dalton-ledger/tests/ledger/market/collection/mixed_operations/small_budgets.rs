//! The same histories with chain recoveries, issuance, amounts up to the greatest supply, a switch from
//! rules version 4, and budgets so small that every kind of work spans blocks.
//!
//! `DALTON_LEDGER_SEEDS=FIRST..END` selects other seeds.

use std::panic::catch_unwind;

use dalton_ledger::WorkLimits;
use dalton_sealing::testing::TestSealingKey;
use rayon::prelude::*;

use super::*;

const DEFAULT_SEEDS: &str = "0..24";
/// No history has this many blocks of work left after its last transaction.
const MAX_DRAIN_BLOCKS: usize = 20_000;
const MAX_SCALE: u64 = 50_000_000_000_000;

impl Run {
    fn select_work_limits(&mut self) -> WorkLimits {
        let mut select_count = |counts: &[usize]| *counts.choose(&mut self.generator).unwrap();
        WorkLimits {
            closed_bidder_count: select_count(&[1, 2, 6, 1000]),
            opening_key_count: select_count(&[1, 64]),
            settled_bidder_count: select_count(&[1, 2, 1000]),
            collection_step_count: select_count(&[3, 7, 20, 60, 4096]),
            loan_count: select_count(&[1, 512]),
            always_takes_snapshot: false,
        }
    }

    /// The supply limits the amount.
    fn issue_money(&mut self, index: usize, cents: u64) {
        let (harness, recipient) = (&mut self.scenario.harness, get_key(MEMBERS[index]));
        let reference = harness.fixture.ledger.get_height().to_string();
        let operation = Operation::IssueMoney { recipient, amount_cents: cents.max(1), reference };
        if harness.commit_operation(0, operation) == Applied {
            self.transferred_cents[index] += i128::from(cents.max(1));
        }
    }

    /// Refinances the borrower's last auction at its maturity, and each lender bids its principal.
    fn create_roll_over(&mut self, borrower: usize) {
        let mut loans = self.list_loans(borrower);
        let (harness, generator) = (&mut self.scenario.harness, &mut self.generator);
        let min_cutoff_ms = harness.fixture.get_time_after(2100);
        loans.retain(|loan| loan.borrower == get_key(borrower) && loan.maturity_ms > min_cutoff_ms);
        let Some(&Loan { id: LoanId { auction_id, .. }, .. }) = loans.choose(generator) else {
            return;
        };
        loans.retain(|loan| loan.id.auction_id == auction_id);
        let mut terms = harness.get_auction(auction_id).terms;
        (terms.refinances, terms.outage_rule) =
            (Some(auction_id), OutageRule::from_extension(3000));
        terms.clearing.cutoff_ms = terms.maturity_ms;
        terms.maturity_ms = terms.maturity_ms.add_ms(1000 * generator.random_range(1..12));
        harness.queue_operation(borrower, Operation::CreateAuction { terms: Box::new(terms) });
        let entry = harness.commit_at(harness.fixture.get_time_after(1)).pop().unwrap();
        if entry.result != Applied {
            return;
        }
        self.auction_ids.push((entry.id.into(), borrower));
        for (loan, bid_id) in loans.iter().zip(0..) {
            let lender =
                MEMBERS.into_iter().find(|&member| get_key(member) == loan.lender).unwrap();
            let rate_ppm = *[0, 2_000_000_000, -2_000_000_000].choose(generator).unwrap();
            harness.queue_bid(entry.id.into(), lender, bid_id, loan.principal_cents, rate_ppm);
        }
    }

    fn send_rare_operation(&mut self) {
        let index = self.generator.random_range(0..5);
        let (member, scale) = (MEMBERS[index], self.scale);
        let (harness, generator) = (&mut self.scenario.harness, &mut self.generator);
        let (id, _) = *self.auction_ids[self.auction_ids.len() - 4..].choose(generator).unwrap();
        let (bid_id, version) = (generator.random_range(0..6), generator.random_range(0..4));
        match generator.random_range(0..60) {
            0 | 1 => {
                let delay_ms = *[1, 3000, 20_000].choose(generator).unwrap();
                let lost_key = generator.random_bool(0.3).then_some(harness.sealing_key.key);
                let time_ms = harness.fixture.get_time_after(delay_ms);
                harness.commit_recovery_at(time_ms, Vec::from_iter(lost_key));
                if generator.random_bool(0.1) {
                    // The auctions of the previous key then reach their opening timeout.
                    harness.sealing_key = TestSealingKey::new(time_ms.0);
                }
            }
            2 | 3 => {
                let cents = scale * generator.random_range(1..20_000);
                self.issue_money(index, cents);
            }
            4 => {
                let reference = format!("redemption-{}", harness.fixture.ledger.get_height());
                harness.queue_operation(0, Operation::RedeemMoney { amount_cents: 7, reference });
            }
            5..8 => harness.queue_operation(member, create_withdrawal(id, bid_id, version)),
            8..14 => {
                let amount_cents = *[0, 1, 5000 * scale, u64::MAX].choose(generator).unwrap();
                let rates_ppm = [None, Some(0), Some(2_147_483_600), Some(-2_147_483_600)];
                let content =
                    BidContent { amount_cents, rate_ppm: *rates_ppm.choose(generator).unwrap() };
                let operation = harness.seal_bid(id, member, (bid_id, version), content);
                harness.queue_operation(member, operation);
            }
            14 | 15 => {
                let limit_cents = *[0, 1, 10_000 * scale, u64::MAX].choose(generator).unwrap();
                let bidder = get_key(*MEMBERS.choose(generator).unwrap());
                let limits = vec![CreditLimit { bidder, limit_cents }];
                harness
                    .queue_operation(member, Operation::SetCreditLimits { bidder_list: 0, limits });
            }
            16 => {
                harness.queue_operation(0, freeze_account(member));
                (0..6).for_each(|_| self.commit_random_block());
                let (account, cancels_recovery) = (get_key(member), false);
                let operation = Operation::UnfreezeAccount { account, cancels_recovery };
                assert_eq!(self.scenario.harness.commit_operation(0, operation), Applied);
            }
            22 => harness.fixture.rules_version = RulesVersion::CURRENT,
            23 => harness.close_status = CloseStatus::Degraded,
            24..27 => harness.close_status = CloseStatus::Complete,
            17..22 => (0..6).for_each(|validator| harness.queue_key_reports(validator)),
            27 => harness.queue_operation(0, create_cancellation(id)),
            28..42 => self.create_roll_over(member),
            _ => {}
        }
    }

    /// Completes the key generation that a recovery has started, if there is one.
    fn confirm_sealing_key(&mut self) {
        let harness = &mut self.scenario.harness;
        let generation = harness.fixture.ledger.get_sealing_state().generation.as_ref();
        if let Some(round) = generation.map(|round| round.number) {
            let key = harness.sealing_key.key;
            for validator in 0..6 {
                let step = KeyGenerationStep::Confirmation { round, key, sharing: Vec::new() };
                harness.queue_from_validator(validator, Operation::GenerateKey { step });
            }
        }
    }

    fn has_unfinished_work(&self) -> bool {
        let harness = &self.scenario.harness;
        let is_collectable = |(member, balance_cents): (usize, u64)| {
            self.list_loans(member).iter().any(|loan| match loan.status {
                LoanStatus::Active => true,
                LoanStatus::Defaulted => loan.borrower == get_key(member) && balance_cents > 0,
                LoanStatus::Repaid => false,
            })
        };
        harness.fixture.ledger.sum_auction_held_cents() > 0
            || self.auction_ids.iter().any(|&(id, _)| !harness.get_auction(id).is_finished())
            || MEMBERS.into_iter().zip(self.scenario.list_balances()).any(is_collectable)
    }

    /// Commits blocks without members' transactions until every auction and loan is decided.
    fn drain_work(&mut self) {
        for _ in 0..MAX_DRAIN_BLOCKS {
            (0..6).for_each(|validator| self.scenario.harness.queue_key_reports(validator));
            self.commit_random_block();
            if !self.has_unfinished_work() {
                return;
            }
        }
        panic!("work is unfinished after {MAX_DRAIN_BLOCKS} blocks");
    }

    /// Issues enough money to repay every loan, and restores the credit limits.
    fn repay_all_loans(&mut self) {
        for (index, member) in MEMBERS.into_iter().enumerate() {
            self.issue_money(index, self.scale * 5_000_000);
            let limit_cents = self.scale * CREDIT_LIMIT_CENTS;
            let limits = MEMBERS.map(|bidder| CreditLimit { bidder: get_key(bidder), limit_cents });
            let operation = Operation::SetCreditLimits { bidder_list: 0, limits: limits.into() };
            self.scenario.harness.queue_operation(member, operation);
        }
        self.drain_work();
        while MEMBERS.iter().flat_map(|&it| self.list_loans(it)).any(|it| it.principal_cents > 0) {
            self.commit_random_block();
            assert!(self.scenario.harness.blocks.len() < 3 * MAX_DRAIN_BLOCKS, "a loan is unpaid");
        }
    }
}

fn check_seed(seed: u64) {
    WorkLimits::DEFAULT.apply_from(Height(0));
    let rules_version = if seed % 4 == 3 { RulesVersion::V4 } else { RulesVersion::CURRENT };
    let scale = [1, 1, 1_000_000_007, 1, MAX_SCALE][seed as usize % 5];
    let mut run = Run::new(seed, Harness::with_rules(rules_version), 0, scale);
    for index in (0..5).filter(|_| scale > 1) {
        let cents = scale * 15_000 * run.generator.random_range(0..4);
        run.issue_money(index, cents);
    }
    let (limits, height) = (run.select_work_limits(), run.scenario.harness.blocks.len() as u64);
    limits.apply_from(Height(height + 1));
    if seed % 3 == 2 {
        // An outage then moves linked refinancings past their maturities.
        MEMBERS.into_iter().for_each(|member| run.create_roll_over(member));
        run.scenario.commit_blocks(1);
        let delay_ms = run.generator.random_range(0..8000);
        run.scenario.harness.commit_at(run.scenario.maturity_ms.add_ms(delay_ms));
    }
    for _ in 0..120 {
        run.send_random_operation(&[]);
        run.send_rare_operation();
        run.confirm_sealing_key();
        run.commit_random_block();
    }
    run.scenario.harness.fixture.rules_version = RulesVersion::CURRENT;
    run.scenario.harness.close_status = CloseStatus::Complete;
    run.finish_auctions();
    run.drain_work();
    run.check_events();
    if scale < MAX_SCALE {
        run.confirm_sealing_key();
        run.repay_all_loans();
        run.check_unused_credit();
    }
    WorkLimits { always_takes_snapshot: true, ..limits }.apply_from(Height(height + 1));
    check_replay(&run.scenario.harness, 0, true, 0);
}

#[test]
fn mixed_operations_finish_under_small_budgets_and_replay_from_every_height() {
    let seeds = std::env::var("DALTON_LEDGER_SEEDS").unwrap_or_else(|_| DEFAULT_SEEDS.into());
    let (first, end) = seeds.split_once("..").expect("DALTON_LEDGER_SEEDS is FIRST..END");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    // The limits are per thread, so no other test may use these threads.
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let is_failing = |&seed: &u64| catch_unwind(|| check_seed(seed)).is_err();
    let failed_seeds: Vec<_> = pool.install(|| seeds.into_par_iter().filter(is_failing).collect());
    assert_eq!(failed_seeds, [0; 0]);
}
