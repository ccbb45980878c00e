//! Interest, repayment and maturity, and defaults under rules version 1.

use std::ops::Range;

use dalton_ledger::*;
use dalton_types::TransactionResult::*;
use dalton_types::*;

use super::harness::*;
use crate::fixture::*;

/// Lends account 1 360,000 cents. At 10% they earn 100 cents a day.
pub fn open_loan(harness: &mut Harness, rate_ppm: i32) -> Loan {
    harness.set_credit_limit(1, 360_000);
    let auction_id = harness.create_auction(harness.create_lending_terms());
    harness.queue_bid(auction_id, 1, 0, 360_000, rate_ppm);
    harness.close_auction(auction_id);
    harness.settle_auction(auction_id);
    harness.get_loan(LoanId { auction_id, index: 0 }).unwrap()
}

fn create_repayment(loan: &Loan, principal_cents: Option<u64>) -> Operation {
    Operation::RepayLoan { loan_id: loan.id, principal_cents }
}

fn get_status(harness: &Harness, loan: &Loan) -> Option<LoanStatus> {
    harness.get_loan(loan.id).map(|loan| loan.status)
}

#[test]
fn partial_repayments_reduce_the_principal_and_the_last_pays_all_interest() {
    let mut harness = Harness::new();
    let loan = open_loan(&mut harness, 100_000);
    assert_eq!((loan.lender, loan.borrower), (get_key(AUCTIONEER), get_key(1)));
    assert_eq!(loan.start_ms, harness.fixture.ledger.get_time_ms());
    let unknown = Loan { id: LoanId { index: 1, ..loan.id }, ..loan };
    harness.queue_operation(1, create_repayment(&unknown, None));
    harness.queue_operation(2, create_repayment(&loan, None));
    harness.queue_operation(AUCTIONEER, create_repayment(&loan, None));
    for cents in [0, 360_001, 180_000] {
        harness.queue_operation(1, create_repayment(&loan, Some(cents)));
    }
    // The two periods earn 200.25 and 50.25 cents, which only together round up.
    let results = harness.commit_after(2 * DAY_MS + 216_000);
    assert_eq!(
        results,
        [UnknownLoan, UnknownLoan, MissingRole, InvalidRepayment, InvalidRepayment, Applied]
    );
    assert_eq!(harness.get_loan(loan.id).unwrap().interest_cents, 200);
    harness.commit_after(DAY_MS + 432_000 - 1);
    assert_eq!(harness.get_loan(loan.id).unwrap().interest_cents, 250);

    assert_eq!(harness.commit_operation(1, create_repayment(&loan, None)), Applied);
    assert_eq!(harness.list_balances()[..2], [1_000_251, 999_749]);
    assert_eq!(harness.commit_operation(1, create_repayment(&loan, None)), LoanAlreadyRepaid);
}

#[test]
fn partial_repayment_cannot_pass_the_negative_interest() {
    let mut harness = Harness::new();
    let loan = open_loan(&mut harness, -100_000);
    harness.queue_operation(1, create_repayment(&loan, Some(359_901)));
    harness.queue_operation(1, create_repayment(&loan, Some(360_000)));
    assert_eq!(harness.commit_after(DAY_MS), [InvalidRepayment, Applied]);
    assert_eq!(harness.list_balances()[..2], [999_900, 1_000_100]);
}

#[test]
fn late_block_collects_the_interest_until_maturity_and_the_loan_is_dropped_later() {
    let mut harness = Harness::new();
    let loan = open_loan(&mut harness, 100_000);
    harness.commit_at(loan.maturity_ms.subtract_ms(1));
    assert_eq!(get_status(&harness, &loan), Some(LoanStatus::Active));
    harness.commit_after(REPAID_LOAN_RETENTION_MS);
    assert_eq!(get_status(&harness, &loan), Some(LoanStatus::Repaid));
    assert_eq!(harness.list_balances()[..2], [1_001_000, 999_000]);
    harness.commit_after(1);
    assert_eq!(get_status(&harness, &loan), None);
}

/// The loan is from before rules version 2, and matures after the upgrade.
fn default_on_version_1_loan() -> (Harness, Loan) {
    let mut harness = Harness::with_rules(RulesVersion::V1);
    let loan = open_loan(&mut harness, 100_000);
    harness.commit_operation(1, create_transfer(2, 1_000_000));
    assert_eq!(harness.commit_operation(1, create_repayment(&loan, None)), Applied);
    let loan = open_loan(&mut harness, 100_000);
    harness.fixture.rules_version = RulesVersion::V2;
    harness.commit_at(loan.maturity_ms);
    assert!(matches!(harness.iter_events().last(), Some((_, LedgerEvent::LoanDefaulted { .. }))));
    assert_eq!(harness.commit_operation(1, create_repayment(&loan, None)), InsufficientFunds);
    (harness, loan)
}

#[test]
fn version_1_loan_in_default_accrues_and_can_be_repaid() {
    let (mut harness, loan) = default_on_version_1_loan();
    harness.queue_operation(2, create_transfer(1, 1500));
    harness.queue_operation(1, create_repayment(&loan, None));
    assert_eq!(harness.commit_after(5 * DAY_MS), [Applied; 2]);
    assert_eq!(harness.list_balances()[..2], [1_001_500, 0]);
}

#[test]
fn version_1_write_off_records_the_claim_and_frees_no_credit() {
    let (mut harness, loan) = default_on_version_1_loan();
    harness.commit_after(DEFAULTED_LOAN_RETENTION_MS);
    let Some((_, LedgerEvent::LoanWrittenOff { loan: claim })) = harness.iter_events().last()
    else {
        panic!("the last event is not a write-off");
    };
    assert_eq!((claim.principal_cents, claim.interest_cents), (360_000, 10_000));
    assert_eq!(get_status(&harness, &loan), None);
    let id = harness.create_auction(harness.create_lending_terms());
    assert_eq!(harness.commit_operation(1, create_bid(id, 0, 0)), BidderNotEligible);
}

#[test]
fn hold_postpones_the_collection_instead_of_causing_a_default() {
    [RulesVersion::V1, RulesVersion::V2].into_iter().for_each(check_postponement_by_hold);
}

fn check_postponement_by_hold(rules_version: RulesVersion) {
    let mut harness = Harness::with_rules(rules_version);
    let loan = open_loan(&mut harness, 100_000);
    harness.commit_at(loan.maturity_ms.subtract_ms(5000));
    let mut terms = harness.create_terms();
    terms.clearing.offering_cents = 5_000_000;
    let id = harness.create_auction(terms);
    harness.queue_bid(id, 1, 0, 1000, 50);
    harness.close_auction(id);
    assert_eq!(harness.list_balances()[1], 0);
    assert_eq!(get_status(&harness, &loan), Some(LoanStatus::Active));
    harness.settle_auction(id);
    harness.commit_after(1000);
    assert_eq!(get_status(&harness, &loan), Some(LoanStatus::Repaid));
}

#[test]
fn many_loans_are_listed_in_pages_and_collected_over_several_blocks() {
    check_many_loans(RulesVersion::V1, LOANS_PER_BLOCK);
    // Loading takes one step per loan, and a payment eight.
    check_many_loans(RulesVersion::V2, (COLLECTION_STEPS_PER_BLOCK - 600) / 8);
}

fn check_many_loans(rules_version: RulesVersion, first_block_count: usize) {
    let mut harness = Harness::with_rules(rules_version);
    let mut terms = harness.create_terms();
    terms.clearing.max_bids_per_bidder = 100;
    for id in [(); 2].map(|()| harness.create_auction(terms)) {
        for (bidder, bid_id) in (1..4).flat_map(|bidder| (0..100).map(move |id| (bidder, id))) {
            harness.queue_bid(id, bidder, bid_id, 1000, 0);
        }
    }
    let ids: Vec<_> = {
        harness.commit_after(1);
        harness.recorded_events.keys().copied().collect()
    };
    harness.close_auction(ids[0]);
    ids.iter().for_each(|&id| assert_eq!(harness.settle_auction(id).award_count, 300));
    let list_loans = |harness: &Harness, account| {
        let (ledger, mut loans) = (&harness.fixture.ledger, Vec::<Loan>::new());
        loop {
            let after = loans.last().map(|loan| loan.id);
            match ledger.list_loans_at(&get_key(account), after, 25, ledger.get_height()).unwrap() {
                page if page.is_empty() => return loans,
                page => loans.extend(page),
            }
        }
    };
    let own_loans = list_loans(&harness, 2);
    assert!(own_loans.iter().all(|loan| loan.lender == get_key(2)));
    assert!(own_loans.is_sorted_by(|left, right| left.id < right.id));
    assert_eq!((own_loans.len(), list_loans(&harness, AUCTIONEER).len()), (200, 600));

    harness.commit_at(terms.maturity_ms);
    let loans = list_loans(&harness, AUCTIONEER);
    let repaid_count = loans.iter().filter(|loan| loan.status == LoanStatus::Repaid).count();
    assert!((first_block_count - 1..=first_block_count).contains(&repaid_count));
    harness.commit_after(1);
    assert_eq!(harness.list_balances(), [1_000_000; 4]);
    (0..2).for_each(|_| drop(harness.commit_after(DAY_MS)));
    assert_eq!((list_loans(&harness, 2), list_loans(&harness, AUCTIONEER)), (vec![], vec![]));
}

#[test]
fn one_auctioneers_loans_and_bids_leave_room_for_the_others() {
    let mut harness = Harness::with_snapshot_interval(1024);
    harness.fixture.rules_version = RulesVersion::V1;
    let id = harness.create_auction(harness.create_terms());
    (0..3).for_each(|bid_id| harness.queue_bid(id, 1, bid_id, 1000, 50));
    harness.close_auction(id);
    assert_eq!(harness.settle_auction(id).award_count, 3);

    let mut terms = harness.create_terms();
    terms.clearing.max_bids_per_bidder = MAX_BIDS_PER_BIDDER_TERM;
    terms.clearing.cutoff_ms = harness.fixture.get_time_after(30 * DAY_MS);
    terms.maturity_ms = terms.clearing.cutoff_ms.add_ms(1);
    let bidders = GENESIS_ACCOUNT_COUNT..GENESIS_ACCOUNT_COUNT + 21;
    for account in bidders.clone() {
        let roles = Roles { auctioneer: true, ..Roles::default() };
        harness.queue_operation(0, create_registration(account, roles));
    }
    let ids: Vec<_> = (0..250).map(|_| harness.create_auction(terms)).collect();
    // A withdrawal takes a `bid_id` like a bid, and needs no sealing.
    let count_applied = |harness: &mut Harness, auction_id, bidders: Range<usize>, bid_count| {
        let fixture = &mut harness.fixture;
        let commit_withdrawals = |bidder| {
            let withdraw_bid = |bid_id| Operation::WithdrawBid { auction_id, bid_id, version: 0 };
            fixture.commit_operations(
                fixture.get_time_after(1),
                bidder,
                (0..bid_count).map(withdraw_bid),
            )
        };
        bidders
            .flat_map(commit_withdrawals)
            .filter(|entry| entry.result == WithdrawalApplied)
            .count()
    };
    let applied_count: usize =
        ids.iter().map(|&id| count_applied(&mut harness, id, bidders.clone(), 100)).sum();
    assert_eq!(applied_count, MAX_LOANS_PER_AUCTIONEER as usize - 3);

    let creation = Operation::CreateAuction { terms: Box::new(terms) };
    let other_id = harness.fixture.commit_operation(bidders.start, creation).id.into();
    assert_eq!(count_applied(&mut harness, other_id, 1..2, 5), 5);
    harness.commit_after(20 * DAY_MS);
    assert_eq!(count_applied(&mut harness, ids[0], 1..2, 5), 3);
}
