//! Random interleavings of overlapping auctions, transfers and repayments.

use std::collections::{BTreeMap, BTreeSet};

use dalton_ledger::{MAX_SUMMED_DEBTS, MIN_OPENING_TIMEOUT_BLOCKS};
use dalton_types::testing::INITIAL_BALANCE_CENTS;
use dalton_types::*;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::control::{create_cancellation, create_postponement};
use super::harness::*;
use super::opening::check_replay;
use crate::fixture::*;

#[derive(Clone, Debug)]
enum Step {
    Create { lends: bool, has_list: bool, rounds_up: bool, outage_rule: OutageRule, term_ms: u64 },
    Bid { auction: Index, bidder: usize, key: (u32, u32), content: Option<BidContent> },
    SetLimit { bidder: usize, limit_cents: u64 },
    Transfer { sender: usize, recipient: usize, amount_cents: u64 },
    Repay { auction: Index, index: u32, sender: usize, principal_cents: Option<u64> },
    SubmitKey { auction: Index },
    Cancel { auction: Index },
    Postpone { auction: Index, delay_ms: u64 },
    CloseNext,
    Commit { duration_ms: u64 },
}

fn generate_step() -> impl Strategy<Value = Step> {
    let cents = || (0..700u64).prop_map(|lots| lots * 1000);
    let content = (cents(), select(&[-50_000, 0, 50, 2_000_000_000]))
        .prop_map(|(amount_cents, rate_ppm)| BidContent { amount_cents, rate_ppm: Some(rate_ppm) });
    let outage_rule =
        select(&[OutageRule::Close, OutageRule::Void, OutageRule::Extend { extension_ms: 2000 }]);
    prop_oneof![
        3 => (any::<[bool; 3]>(), outage_rule, select(&[1, 3000, DAY_MS])).prop_map(
            |([lends, has_list, rounds_up], outage_rule, term_ms)| {
                Step::Create { lends, has_list, rounds_up, outage_rule, term_ms }
            }
        ),
        16 => (any::<Index>(), 1..4usize, (0..3u32, 0..2u32), prop::option::weighted(0.9, content))
            .prop_map(|(auction, bidder, key, content)| Step::Bid { auction, bidder, key, content }),
        1 => (1..4usize, prop_oneof![Just(0), cents(), Just(u64::MAX)])
            .prop_map(|(bidder, limit_cents)| Step::SetLimit { bidder, limit_cents }),
        3 => (0..4usize, 0..4usize, cents()).prop_map(|(sender, recipient, amount_cents)| {
            Step::Transfer { sender, recipient, amount_cents }
        }),
        4 => (any::<Index>(), 0..2u32, 0..3usize, prop::option::of(0..99_000u64)).prop_map(
            |(auction, index, sender, principal_cents)| {
                Step::Repay { auction, index, sender, principal_cents }
            }
        ),
        3 => any::<Index>().prop_map(|auction| Step::SubmitKey { auction }),
        2 => Just(Step::CloseNext),
        3 => select(&[1, 150, 150, 1000]).prop_map(|duration_ms| Step::Commit { duration_ms }),
    ]
}

fn generate_step_with_controls() -> impl Strategy<Value = Step> {
    prop_oneof![
        35 => generate_step(),
        2 => Just(Step::CloseNext),
        1 => any::<Index>().prop_map(|auction| Step::Cancel { auction }),
        3 => (any::<Index>(), select(&[100, 3000, 20_000, 3_600_000]))
            .prop_map(|(auction, delay_ms)| Step::Postpone { auction, delay_ms }),
        1 => Just(Step::Commit { duration_ms: 6000 }),
    ]
}

fn apply_step(harness: &mut Harness, ids: &mut Vec<AuctionId>, step: Step) {
    let recent_ids = &ids[ids.len().saturating_sub(3)..];
    match step {
        Step::Create { lends, has_list, rounds_up, outage_rule, term_ms } => {
            let mut terms =
                if lends { harness.create_lending_terms() } else { harness.create_terms() };
            terms.bidder_list = (lends || has_list).then_some(0);
            terms.clearing.cutoff_ms.0 = terms.clearing.cutoff_ms.0.next_multiple_of(100);
            terms.clearing.offering_cents = if lends { 200_000 } else { 700_000 };
            (terms.outage_rule, terms.maturity_ms) =
                (outage_rule, terms.clearing.cutoff_ms.add_ms(term_ms));
            if rounds_up {
                (terms.clearing.proration, terms.overallotment_limit_cents) =
                    (Proration::RoundUp, 1000);
            }
            let entry = harness.submit_terms(terms);
            ids.extend(entry.result.is_success().then(|| AuctionId::from(entry.id)));
        }
        Step::Bid { auction, bidder, key, content } => {
            let auction_id = *auction.get(recent_ids);
            let operation = match content {
                Some(content) => harness.seal_bid(auction_id, bidder, key, content),
                None => Operation::WithdrawBid { auction_id, bid_id: key.0, version: key.1 },
            };
            harness.queue_operation(bidder, operation);
        }
        Step::SetLimit { bidder, limit_cents } => harness.set_credit_limit(bidder, limit_cents),
        Step::Transfer { sender, recipient, amount_cents } => {
            harness.queue_operation(sender, create_transfer(recipient, amount_cents));
        }
        Step::Repay { auction, index, sender, principal_cents } => {
            let loan_id = LoanId { auction_id: *auction.get(ids), index };
            harness.queue_operation(sender, Operation::RepayLoan { loan_id, principal_cents });
        }
        Step::SubmitKey { auction } => {
            let awaiting = harness.fixture.ledger.list_auctions_awaiting_key();
            if !awaiting.is_empty() {
                harness.queue_opening_key(auction.get(&awaiting).0);
            }
        }
        Step::Cancel { auction } => {
            harness.queue_operation(AUCTIONEER, create_cancellation(*auction.get(recent_ids)));
        }
        Step::Postpone { auction, delay_ms } => {
            let id = *auction.get(recent_ids);
            let cutoff_ms = harness.get_auction(id).summary.cutoff_ms.add_ms(delay_ms);
            harness.queue_operation(AUCTIONEER, create_postponement(id, cutoff_ms));
        }
        Step::CloseNext => {
            let after_ms = harness.fixture.get_time_after(CUTOFF_GUARD_MS);
            if let Some(cutoff_ms) = harness.fixture.ledger.find_next_cutoff(after_ms) {
                harness.commit_at(cutoff_ms.subtract_ms(CUTOFF_GUARD_MS));
                harness.commit_at(cutoff_ms);
            }
        }
        Step::Commit { duration_ms } => drop(harness.commit_after(duration_ms)),
    }
}

const INTEREST_UNITS_PER_CENT: i128 = 1_000_000 * 360 * DAY_MS as i128;

/// A bidder's unpaid loan.
#[derive(Clone, Copy)]
struct Debt {
    borrower: PublicKey,
    principal_cents: i128,
    rate_ppm: i128,
    interest_units: i128,
    accrued_until_ms: Timestamp,
    /// `None` after a default.
    maturity_ms: Option<Timestamp>,
}

impl Debt {
    fn accrue_interest(&mut self, time_ms: Timestamp) {
        let elapsed_ms = time_ms.get_ms_since(self.accrued_until_ms);
        self.interest_units += self.principal_cents * self.rate_ppm * i128::from(elapsed_ms);
        self.accrued_until_ms = self.accrued_until_ms.max(time_ms);
    }

    fn compute_owed_cents(mut self, time_ms: Timestamp) -> u64 {
        self.accrue_interest(self.maturity_ms.unwrap_or(time_ms));
        let half_cent_units = self.interest_units.signum() * INTEREST_UNITS_PER_CENT / 2;
        let interest_cents = (self.interest_units + half_cent_units) / INTEREST_UNITS_PER_CENT;
        (self.principal_cents + interest_cents).max(0) as u64
    }
}

fn sum_reserved_cents(
    debts: &BTreeMap<LoanId, Debt>,
    borrower: PublicKey,
    time_ms: Timestamp,
) -> u64 {
    let overdue = debts.values().filter(|debt| {
        debt.borrower == borrower && debt.maturity_ms.is_none_or(|due_ms| due_ms <= time_ms)
    });
    let maturities: BTreeSet<_> = overdue.clone().filter_map(|debt| debt.maturity_ms).collect();
    let default_count = overdue.clone().filter(|debt| debt.maturity_ms.is_none()).count();
    if maturities.len() + default_count > MAX_SUMMED_DEBTS {
        return u64::MAX;
    }
    overdue.map(|debt| debt.compute_owed_cents(time_ms)).sum()
}

/// Derives each account's funds from events and transfers alone, with no notion of a hold. Checks
/// the funds that each settlement states, and returns the final ones.
fn replay_funds(harness: &Harness) -> Vec<u64> {
    let initial = (0..GENESIS_ACCOUNT_COUNT).map(|index| (get_key(index), INITIAL_BALANCE_CENTS));
    let mut funds: BTreeMap<PublicKey, u64> = initial.collect();
    let mut funds_at_cutoff = BTreeMap::<AuctionId, BTreeMap<PublicKey, u64>>::new();
    let has_timeline = harness.fixture.rules_version >= RulesVersion::V3;
    let (mut cutoffs, mut default_times) = (BTreeMap::new(), BTreeMap::new());
    // By auction and account, the payments and receipts that can be on either side of the cutoff.
    let mut ambiguous_cents = BTreeMap::<(AuctionId, PublicKey), (i128, i128)>::new();
    let (mut maturities, mut debts) = (BTreeMap::new(), BTreeMap::new());
    let move_funds = |funds: &mut BTreeMap<_, u64>, from: PublicKey, to: PublicKey, cents| {
        // Payments and transfers of one block are replayed out of order.
        funds.insert(from, funds[&from].wrapping_sub(cents));
        funds.insert(to, funds[&to].wrapping_add(cents));
    };
    for (block, output) in &harness.blocks {
        for event in output.events.iter().flat_map(|events| events.get_events()) {
            match event {
                LedgerEvent::AuctionClosed { auction } => {
                    let (mut usable_funds, time_ms) =
                        (funds.clone(), auction.summary.cutoff_ms.subtract_ms(1));
                    cutoffs.insert(auction.summary.id, auction.summary.cutoff_ms);
                    for (&account, cents) in usable_funds.iter_mut().filter(|_| !has_timeline) {
                        *cents = cents.saturating_sub(sum_reserved_cents(&debts, account, time_ms));
                    }
                    funds_at_cutoff.insert(auction.summary.id, usable_funds);
                    maturities.insert(auction.summary.id, auction.terms.maturity_ms);
                }
                LedgerEvent::BidderSettled { settlement } => {
                    let BidderSettlement { auction_id, bidder, limits, ref bids, .. } = *settlement;
                    let awards = bids.iter().filter_map(|bid| bid.award);
                    let cents = awards.clone().map(|award| award.amount_cents).sum();
                    if let Some(funds_cents) = limits.funds_cents {
                        let (paid_cents, received_cents) =
                            ambiguous_cents.remove(&(auction_id, bidder)).unwrap_or_default();
                        let known_cents = i128::from(funds_at_cutoff[&auction_id][&bidder] as i64);
                        let contents = bids.iter().filter_map(|bid| bid.content);
                        let bid_cents: i128 = contents.map(|it| i128::from(it.amount_cents)).sum();
                        let expected =
                            bid_cents.min(known_cents - paid_cents)..=known_cents + received_cents;
                        assert!(
                            expected.contains(&funds_cents.into()),
                            "funds_cents is {funds_cents}, expected {expected:?}"
                        );
                        for funds in funds_at_cutoff.values_mut() {
                            let cents =
                                if has_timeline { cents } else { funds[&bidder].min(cents) };
                            move_funds(funds, bidder, get_key(AUCTIONEER), cents);
                        }
                        move_funds(&mut funds, bidder, get_key(AUCTIONEER), cents);
                    } else {
                        move_funds(&mut funds, get_key(AUCTIONEER), bidder, cents);
                        for (id, funds) in funds_at_cutoff.iter_mut().filter(|_| has_timeline) {
                            if cutoffs[&auction_id] < cutoffs[id] {
                                move_funds(funds, get_key(AUCTIONEER), bidder, cents);
                            }
                        }
                        for (award, index) in awards.zip(settlement.first_loan_index..) {
                            let debt = Debt {
                                borrower: bidder,
                                principal_cents: award.amount_cents.into(),
                                rate_ppm: award.rate_ppm.into(),
                                interest_units: 0,
                                accrued_until_ms: block.time_ms,
                                maturity_ms: Some(maturities[&auction_id]),
                            };
                            debts.insert(LoanId { auction_id, index }, debt);
                        }
                    }
                }
                LedgerEvent::LoanPayment { loan, principal_cents, paid_cents } => {
                    move_funds(&mut funds, loan.borrower, loan.lender, *paid_cents);
                    let previous_ms = default_times.get(&loan.id).copied();
                    let time_ms = previous_ms.map_or(loan.maturity_ms, |_| loan.accrued_until_ms);
                    default_times.entry(loan.id).and_modify(|until_ms| *until_ms = time_ms);
                    for (&id, funds) in funds_at_cutoff.iter_mut().filter(|_| has_timeline) {
                        if time_ms < cutoffs[&id] {
                            move_funds(funds, loan.borrower, loan.lender, *paid_cents);
                        } else if previous_ms == Some(time_ms) && loan.maturity_ms < cutoffs[&id] {
                            // Arrears that opened after the cutoff do not show the round's time.
                            let cents = i128::from(*paid_cents);
                            ambiguous_cents.entry((id, loan.borrower)).or_default().0 += cents;
                            ambiguous_cents.entry((id, loan.lender)).or_default().1 += cents;
                        }
                    }
                    if loan.status == LoanStatus::Repaid {
                        debts.remove(&loan.id);
                    } else if let Some(debt) = debts.get_mut(&loan.id) {
                        debt.accrue_interest(loan.accrued_until_ms);
                        debt.principal_cents -= i128::from(*principal_cents);
                        debt.interest_units -=
                            i128::from(paid_cents - principal_cents) * INTEREST_UNITS_PER_CENT;
                    }
                }
                LedgerEvent::LoanDefaulted { loan } => {
                    default_times.insert(loan.id, loan.accrued_until_ms);
                    debts.entry(loan.id).and_modify(|debt| debt.maturity_ms = None);
                }
                _ => {}
            }
        }
        for (transaction, result) in iter_transactions(&block.batches).zip(&output.results) {
            let body = transaction.get_body();
            if let Operation::Transfer { recipient, amount_cents, .. } = body.operation
                && *result == Some(TransactionResult::Applied)
            {
                move_funds(&mut funds, body.sender, recipient, amount_cents);
            }
        }
    }
    (0..GENESIS_ACCOUNT_COUNT).map(|index| funds[&get_key(index)]).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn money_is_conserved_and_every_validator_agrees(
        steps in prop::collection::vec(generate_step(), 0..150),
        ancestor_count in 0..6usize,
        worker_steps in 0..3usize,
        rules_version in select(&[RulesVersion::V2, RulesVersion::V3]),
    ) {
        let mut harness = Harness::with_rules(rules_version);
        (1..4).for_each(|bidder| harness.set_credit_limit(bidder, 900_000));
        let mut ids = vec![harness.create_auction(harness.create_terms())];
        steps.into_iter().for_each(|step| apply_step(&mut harness, &mut ids, step));
        // Every auction finishes, by voiding if not otherwise, and every loan is dropped.
        harness.close_status = CloseStatus::Missed;
        (0..MIN_OPENING_TIMEOUT_BLOCKS + SNAPSHOT_DISTANCE_BLOCKS).for_each(|_| drop(harness.commit_after(DAY_MS)));

        prop_assert_eq!(harness.fixture.ledger.sum_auction_held_cents(), 0);
        prop_assert_eq!(replay_funds(&harness), harness.list_balances());
        check_replay(&harness, ancestor_count, true, worker_steps);
    }

    /// The harness checks the money supply after each block, and audits each auction.
    #[test]
    fn every_auction_finishes_despite_cancellations_postponements_and_outages(
        steps in prop::collection::vec(generate_step_with_controls(), 0..300),
        ancestor_count in 0..6usize,
    ) {
        let mut harness = Harness::new();
        (1..4).for_each(|bidder| harness.set_credit_limit(bidder, 900_000));
        let mut ids = vec![harness.create_auction(harness.create_terms())];
        steps.into_iter().for_each(|step| apply_step(&mut harness, &mut ids, step));
        // An auction can be extended once more, and each one in the queue can wait for the previous one.
        for _ in 0..=ids.len() {
            apply_step(&mut harness, &mut ids, Step::CloseNext);
            let awaiting = harness.fixture.ledger.list_auctions_awaiting_key();
            awaiting.into_iter().for_each(|(id, _)| harness.queue_opening_key(id));
            for block_count in 0.. {
                let mut auctions = ids.iter().map(|&id| harness.get_auction(id));
                if auctions.all(|it| it.is_finished() || it.phase == AuctionPhase::Open) {
                    break;
                }
                prop_assert!(block_count < 4 * ids.len(), "queued after {block_count} blocks");
                harness.commit_after(1);
            }
        }
        harness.commit_after(11 * DAY_MS);
        (0..SNAPSHOT_DISTANCE_BLOCKS).for_each(|_| drop(harness.commit_after(INTERVAL_MS)));

        for auction_id in ids {
            prop_assert!(harness.get_auction(auction_id).is_finished());
            let mut loans = (0..9).filter_map(|index| harness.get_loan(LoanId { auction_id, index }));
            prop_assert!(loans.all(|loan| loan.status != LoanStatus::Active));
        }
        prop_assert_eq!(harness.fixture.ledger.sum_auction_held_cents(), 0);
        check_replay(&harness, ancestor_count, true, 0);
    }
}
