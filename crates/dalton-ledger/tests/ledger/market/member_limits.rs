//! The order in which bids use limits, and the limits that a member sets itself.

mod random;

use dalton_types::EventStatus::*;
use dalton_types::TransactionResult::{Applied, BidInTime, LimitExceeded, UnknownKey};
use dalton_types::*;

use super::harness::*;
use super::opening::check_replay;
use crate::authority::{add_key, remove_key};
use crate::fixture::*;

const BANK: usize = 1;
const DESK: usize = 10;
const OTHER_DESK: usize = 11;

fn add_scoped_key(harness: &mut Harness, account: usize, key: usize) {
    let scopes = Scopes { bid: true, auction: true, ..Scopes::default() };
    assert_eq!(harness.commit_operation(account, add_key(key, Some(scopes))), Applied);
}

fn create_key_change(key: usize, limits: Option<KeyLimits>) -> Operation {
    let keys = vec![KeyLimitsChange { public_key: get_key(key), limits }];
    Operation::SetLimits { keys, exposures: Vec::new() }
}

fn create_exposure_change(auctioneer: usize, limit_cents: Option<u64>) -> Operation {
    let exposures = vec![ExposureLimitChange { auctioneer: get_key(auctioneer), limit_cents }];
    Operation::SetLimits { keys: Vec::new(), exposures }
}

fn create_total_limit(cents: u64) -> Option<KeyLimits> {
    Some(KeyLimits { max_total_cents: Some(cents), ..KeyLimits::default() })
}

/// Queues bids of [`BANK`], each with its signers, amount and rate. Their ids count from 0.
fn queue_signed_bids(harness: &mut Harness, id: AuctionId, bids: &[(&[usize], u64, Option<i32>)]) {
    for (&(signers, amount_cents, rate_ppm), bid_id) in bids.iter().zip(0..) {
        let bid = harness.seal_bid(id, BANK, (bid_id, 0), BidContent { amount_cents, rate_ppm });
        harness.queue_with_signers(BANK, signers, bid);
    }
    assert!(harness.commit_after(1).iter().all(|&result| result == BidInTime));
}

fn settle_and_list_statuses(harness: &mut Harness, id: AuctionId) -> Vec<EventStatus> {
    if harness.get_auction(id).phase == AuctionPhase::Open {
        harness.close_auction(id);
    }
    harness.settle_auction(id);
    harness.list_outcomes(id).into_iter().map(|(status, _)| status).collect()
}

fn get_limits(harness: &Harness, account: usize) -> AccountLimits {
    let ledger = &harness.fixture.ledger;
    ledger.get_account_limits_at(&get_key(account), ledger.get_height()).unwrap().unwrap()
}

#[test]
fn equal_sheets_get_equal_awards_in_any_order_of_arrival() {
    for (creation_rules, expected_cents) in
        [(RulesVersion::V6, [50_000, 50_000, 50_000]), (RulesVersion::V5, [77_000, 27_000, 46_000])]
    {
        let mut harness = Harness::with_rules(creation_rules);
        (1..4).for_each(|bidder| harness.set_credit_limit(bidder, 100_000));
        let mut terms = harness.create_lending_terms();
        (terms.clearing.offering_cents, terms.clearing.max_bids_per_bidder) = (150_000, 15);
        let id = harness.create_auction(terms);
        harness.fixture.rules_version = RulesVersion::CURRENT;
        // Step 0 has the best rate. Bidder 2 sends its five best steps last, and bidder 3 three of them.
        for (bidder, first_step) in [(1, 0), (2, 5), (3, 3)] {
            for step in (0..15).map(|index| (first_step + index) % 15) {
                harness.queue_bid(id, bidder, step, 10_000, 42_900 - 100 * step as i32);
            }
        }
        settle_and_list_statuses(&mut harness, id);
        let balances = harness.list_balances();
        assert_eq!([1, 2, 3].map(|bidder| balances[bidder] - 1_000_000), expected_cents);
    }
}

#[test]
fn the_bid_count_goes_to_bids_without_a_rate_then_the_best_rates_then_the_lowest_ids() {
    let mut harness = Harness::new();
    let mut terms = harness.create_terms();
    (terms.clearing.max_bids_per_bidder, terms.clearing.noncompetitive_limit_cents) =
        (3, Some(1000));
    let id = harness.create_auction(terms);
    for (bid_id, rate_ppm) in
        [(0, Some(150)), (9, Some(100)), (8, Some(100)), (7, Some(50)), (6, None)]
    {
        let bid =
            harness.seal_bid(id, BANK, (bid_id, 0), BidContent { amount_cents: 1000, rate_ppm });
        harness.queue_operation(BANK, bid);
    }
    let expected = [BidCountExceeded, BidCountExceeded, Valid, Valid, Valid];
    assert_eq!(settle_and_list_statuses(&mut harness, id), expected);
}

#[test]
fn a_scoped_key_from_before_the_switch_has_the_default_limits_in_new_auctions() {
    for creation_rules in [RulesVersion::V5, RulesVersion::V6] {
        let mut harness = Harness::with_rules(RulesVersion::V5);
        add_scoped_key(&mut harness, BANK, DESK);
        harness.set_credit_limit(BANK, 1_000_000);
        let get_status = |status| if creation_rules == RulesVersion::V6 { status } else { Valid };
        let [rate_status, term_status] =
            [KeyRateLimitExceeded, KeyTermLimitExceeded].map(get_status);
        for (is_lending, term_ms, rate_ppm, expected) in [
            (true, DAY_MS, Some(-421_500_000), rate_status),
            (true, DAY_MS, Some(-50_050), rate_status),
            (true, DAY_MS, Some(-50_000), Valid),
            (true, DAY_MS, Some(2_000_000), Valid),
            (true, DAY_MS, None, rate_status),
            (false, DAY_MS, Some(1_000_050), rate_status),
            (false, DAY_MS, Some(1_000_000), Valid),
            (false, DAY_MS, Some(-60_000), Valid),
            (true, 366 * DAY_MS, Some(0), Valid),
            (true, 366 * DAY_MS + 1, Some(0), term_status),
        ] {
            let mut terms =
                if is_lending { harness.create_terms() } else { harness.create_lending_terms() };
            terms.maturity_ms = terms.clearing.cutoff_ms.add_ms(term_ms);
            terms.clearing.noncompetitive_limit_cents = Some(2000);
            harness.fixture.rules_version = creation_rules;
            let id = harness.create_auction(terms);
            queue_signed_bids(
                &mut harness,
                id,
                &[(&[DESK], 1000, rate_ppm), (&[BANK], 1000, rate_ppm)],
            );
            let statuses = settle_and_list_statuses(&mut harness, id);
            assert_eq!(statuses, [expected, Valid], "rate_ppm={rate_ppm:?}, term_ms={term_ms}");
        }
    }
}

#[test]
fn a_keys_limits_bound_the_auctions_that_it_creates() {
    let mut harness = Harness::new();
    add_scoped_key(&mut harness, AUCTIONEER, DESK);
    add_scoped_key(&mut harness, AUCTIONEER, OTHER_DESK);
    let wide = KeyLimits {
        max_total_cents: Some(600_000),
        min_lending_rate_ppm: i32::MIN,
        max_borrowing_rate_ppm: i32::MAX,
        max_term_ms: u64::MAX,
        accepts_any_rate: true,
    };
    harness.commit_operation(AUCTIONEER, create_key_change(OTHER_DESK, Some(wide)));
    for (is_lending, reserve_rate_ppm, term_ms, offering_cents, permitted_keys) in [
        (true, Some(-50_000), 366 * DAY_MS, 600_000, &[DESK, OTHER_DESK][..]),
        (true, Some(-50_001), DAY_MS, 600_000, &[OTHER_DESK]),
        (false, Some(1_000_000), DAY_MS, 600_000, &[DESK, OTHER_DESK]),
        (false, Some(1_000_001), DAY_MS, 600_000, &[OTHER_DESK]),
        (false, None, DAY_MS, 600_000, &[OTHER_DESK]),
        (false, Some(0), 366 * DAY_MS + 1, 600_000, &[OTHER_DESK]),
        (false, Some(0), DAY_MS, 601_000, &[DESK]),
    ] {
        let mut terms =
            if is_lending { harness.create_lending_terms() } else { harness.create_terms() };
        let (cutoff_ms, accepts_any_rate) = (terms.clearing.cutoff_ms, reserve_rate_ppm.is_none());
        terms.maturity_ms = cutoff_ms.add_ms(term_ms);
        terms.clearing =
            ClearingTerms { reserve_rate_ppm, accepts_any_rate, offering_cents, ..terms.clearing };
        let (fixture, terms) = (&mut harness.fixture, Box::new(terms));
        let unsigned = fixture.create_transaction(
            get_key(AUCTIONEER),
            cutoff_ms,
            Operation::CreateAuction { terms },
        );
        for key in [AUCTIONEER, DESK, OTHER_DESK] {
            let transaction = name_signers(unsigned.get_body(), &[key]);
            let is_permitted = key == AUCTIONEER || permitted_keys.contains(&key);
            let refusal = Refusal::Unauthorized { cause: AuthorityError::KeyLimitExceeded };
            assert_eq!(
                fixture.ledger.check_sender(&transaction).err(),
                (!is_permitted).then_some(refusal)
            );
            let mut block = fixture.create_child(fixture.get_time_after(1), &[transaction]);
            assert_eq!(block.execute_on(&fixture.ledger, &[]).0.results[0].is_some(), is_permitted);
            block.rules_version = RulesVersion::V5;
            assert!(block.execute_on(&fixture.ledger, &[]).0.results[0].is_some());
        }
    }
}

#[test]
fn each_key_has_a_total_of_its_own_and_joint_signers_have_none() {
    let mut harness = Harness::new();
    [DESK, OTHER_DESK].into_iter().for_each(|key| add_scoped_key(&mut harness, BANK, key));
    harness.commit_operation(BANK, add_key(12, None));
    for (key, cents) in [(DESK, 3000), (OTHER_DESK, 2000), (BANK, 1000)] {
        harness.commit_operation(BANK, create_key_change(key, create_total_limit(cents)));
    }
    let mut terms = harness.create_terms();
    terms.clearing.max_bids_per_bidder = 10;
    let id = harness.create_auction(terms);
    let bids: [(&[usize], _, _); 6] = [
        (&[DESK], 2000, Some(100)),
        (&[DESK], 2000, Some(50)),
        (&[DESK], 1000, Some(150)),
        (&[OTHER_DESK], 2000, Some(200)),
        (&[BANK], 2000, Some(0)),
        (&[BANK, 12], 9000, Some(0)),
    ];
    queue_signed_bids(&mut harness, id, &bids);
    let expected = [KeyTotalLimitExceeded, Valid, Valid, Valid, KeyTotalLimitExceeded, Valid];
    assert_eq!(settle_and_list_statuses(&mut harness, id), expected);
}

#[test]
fn a_keys_limits_bind_each_step_of_its_ladder() {
    let mut harness = Harness::new();
    add_scoped_key(&mut harness, BANK, DESK);
    harness.commit_operation(BANK, create_key_change(DESK, create_total_limit(2000)));
    let id = harness.create_auction(harness.create_terms());
    let steps =
        [100, -50_050, 50, 0].map(|rate| BidContent { amount_cents: 1000, rate_ppm: Some(rate) });
    let ladder = harness.seal_ladder(id, BANK, 1, &steps);
    harness.queue_with_signers(BANK, &[DESK], Operation::from_ladders(vec![ladder]));
    let expected = [KeyTotalLimitExceeded, KeyRateLimitExceeded, Valid, Valid];
    assert_eq!(settle_and_list_statuses(&mut harness, id), expected);
}

#[test]
fn only_owners_change_limits_and_a_failed_change_has_no_effect() {
    let mut harness = Harness::new();
    assert_eq!(get_limits(&harness, BANK), AccountLimits::default());
    add_scoped_key(&mut harness, BANK, DESK);
    let list_keys = |harness: &Harness| {
        let keys = get_limits(harness, BANK).keys.into_iter();
        Vec::from_iter(keys.map(|key| (key.public_key, Some(key.limits), key.is_default)))
    };
    let default = Some(KeyLimits::default());
    assert_eq!(list_keys(&harness), [(get_key(DESK), default, true)]);

    let (change, expiry_ms) =
        (create_key_change(DESK, create_total_limit(7)), harness.fixture.get_time_after(1));
    let unsigned = harness.fixture.create_transaction(get_key(BANK), expiry_ms, change.clone());
    let refusal = harness.fixture.ledger.check_sender(&name_signers(unsigned.get_body(), &[DESK]));
    assert_eq!(refusal, Err(Refusal::Unauthorized { cause: AuthorityError::OutOfScope }));
    assert_eq!(harness.commit_operation(BANK, change), Applied);

    let create_change =
        |keys: &[usize], auctioneers: std::ops::Range<usize>| Operation::SetLimits {
            keys: keys
                .iter()
                .map(|&key| KeyLimitsChange { public_key: get_key(key), limits: None })
                .collect(),
            exposures: auctioneers
                .map(|index| ExposureLimitChange {
                    auctioneer: get_key(index),
                    limit_cents: Some(1),
                })
                .collect(),
        };
    let max_count = MAX_EXPOSURE_LIMITS_PER_ACCOUNT;
    assert_eq!(harness.commit_operation(BANK, create_change(&[], 0..max_count)), Applied);
    let expected = get_limits(&harness, BANK);
    assert_eq!(
        harness.commit_operation(BANK, create_change(&[DESK, OTHER_DESK], 0..0)),
        UnknownKey
    );
    let excess = create_change(&[DESK], max_count..max_count + 1);
    assert_eq!(harness.commit_operation(BANK, excess), LimitExceeded);
    assert_eq!(get_limits(&harness, BANK), expected);
    assert!(create_change(&[], 0..max_count + 1).check_format().is_err());

    let rotation = Operation::RotateKey { old_key: get_key(DESK), new_key: get_key(OTHER_DESK) };
    harness.commit_operation(BANK, rotation);
    assert_eq!(list_keys(&harness), [(get_key(OTHER_DESK), create_total_limit(7), false)]);
    harness.commit_operation(BANK, remove_key(OTHER_DESK));
    add_scoped_key(&mut harness, BANK, OTHER_DESK);
    assert_eq!(list_keys(&harness), [(get_key(OTHER_DESK), default, true)]);
    check_replay(&harness, 2, true, 0);
}

#[test]
fn changes_from_the_cutoff_on_affect_neither_a_visited_nor_a_deferred_book() {
    for is_deferred in [false, true] {
        let mut harness = Harness::new();
        [DESK, OTHER_DESK].into_iter().for_each(|key| add_scoped_key(&mut harness, BANK, key));
        harness.commit_operation(BANK, create_key_change(DESK, create_total_limit(2000)));
        harness.commit_operation(BANK, create_exposure_change(AUCTIONEER, Some(5000)));
        let idle_bidders = is_deferred.then(|| harness.register_idle_bidders());
        let mut terms = harness.create_terms();
        terms.clearing.max_bids_per_bidder = 10;
        let mut ids = [(); 3].map(|()| harness.create_auction(terms));
        ids.sort();
        for (id, bidders) in ids.iter().zip(idle_bidders.iter().cycle()) {
            harness.enlarge_book(*id, bidders);
        }
        let bids: [(&[usize], _, _); 5] = [
            (&[OTHER_DESK], 1000, Some(-60_000)),
            (&[DESK], 2000, Some(0)),
            (&[DESK], 1000, Some(50)),
            (&[BANK], 3000, Some(-70_000)),
            (&[BANK], 1000, Some(100)),
        ];
        queue_signed_bids(&mut harness, ids[2], &bids);
        // The snapshot after the closing block has the replaced limits.
        while !(harness.fixture.ledger.get_height().0 + 1).is_multiple_of(SNAPSHOT_INTERVAL_BLOCKS)
        {
            harness.commit_after(1);
        }
        for operation in [
            create_exposure_change(AUCTIONEER, None),
            create_key_change(DESK, create_total_limit(0)),
            create_key_change(BANK, create_total_limit(0)),
            remove_key(OTHER_DESK),
            add_key(OTHER_DESK, None),
            create_transfer(2, 995_001),
            create_transfer(2, 995_000),
        ] {
            harness.queue_operation(BANK, operation);
        }
        let results =
            harness.commit_at(terms.clearing.cutoff_ms).into_iter().map(|entry| entry.result);
        let refused = TransactionResult::InsufficientFunds;
        assert_eq!(Vec::from_iter(results), [&[Applied; 5][..], &[refused, Applied]].concat());
        ids[..2].iter().for_each(|&id| _ = harness.settle_auction(id));
        let expected =
            [KeyRateLimitExceeded, Valid, KeyTotalLimitExceeded, Valid, ExposureLimitExceeded];
        assert_eq!(settle_and_list_statuses(&mut harness, ids[2]), expected);
        check_replay(&harness, 2, true, 0);
    }
}

#[test]
fn a_later_cutoff_that_finishes_first_does_not_change_the_limits_of_an_earlier_one() {
    let mut harness = Harness::new();
    harness.commit_operation(BANK, create_exposure_change(AUCTIONEER, Some(1000)));
    let (other, mut terms) = (harness.register_auctioneer(), harness.create_terms());
    let id = harness.create_auction(terms);
    terms.clearing.cutoff_ms.0 += 100;
    let later_id = harness.create_auction_as(other, terms);
    harness.queue_bid(id, BANK, 0, 2000, 0);
    [id, later_id].into_iter().for_each(|id| harness.close_auction(id));
    harness.commit_operation(BANK, create_exposure_change(AUCTIONEER, Some(2000)));
    harness.settle_auction(later_id);
    harness.commit_operation(BANK, create_exposure_change(AUCTIONEER, Some(3000)));
    assert_eq!(settle_and_list_statuses(&mut harness, id), [ExposureLimitExceeded]);
}

#[test]
fn the_exposure_counts_earlier_loans_in_both_directions_and_with_one_auctioneer() {
    let mut harness = Harness::with_rules(RulesVersion::V5);
    harness.set_credit_limit(BANK, 100_000);
    let run_auction = |harness: &mut Harness, auctioneer, terms, cents| {
        let id = harness.create_auction_as(auctioneer, terms);
        harness.queue_bid(id, BANK, 0, cents, 0);
        let status = settle_and_list_statuses(harness, id)[0];
        (status, harness.list_settlements(id)[0].limits.exposure_cents)
    };
    let terms = harness.create_lending_terms();
    run_auction(&mut harness, AUCTIONEER, terms, 3000);
    harness.fixture.rules_version = RulesVersion::CURRENT;
    harness.commit_operation(BANK, create_exposure_change(AUCTIONEER, Some(10_000)));
    let other = harness.register_auctioneer();
    for (auctioneer, cents, expected) in [
        (other, 20_000, (Valid, None)),
        (AUCTIONEER, 8000, (ExposureLimitExceeded, Some(7000))),
        // The auctioneer does not learn of a limit that the bids stay within.
        (AUCTIONEER, 7000, (Valid, None)),
        (AUCTIONEER, 1000, (ExposureLimitExceeded, Some(0))),
    ] {
        let terms = harness.create_terms();
        assert_eq!(run_auction(&mut harness, auctioneer, terms, cents), expected);
    }
    let auctioneer = get_key(AUCTIONEER);
    let expected = Exposure { auctioneer, limit_cents: 10_000, outstanding_cents: 10_000 };
    assert_eq!(get_limits(&harness, BANK).exposures, [expected]);
}

#[test]
fn a_refinancing_reuses_the_exposure_that_it_replaces() {
    let mut harness = Harness::new();
    harness.commit_operation(BANK, create_exposure_change(AUCTIONEER, Some(10_000)));
    let first_id = harness.create_auction(harness.create_terms());
    harness.queue_bid(first_id, BANK, 0, 8000, 0);
    assert_eq!(settle_and_list_statuses(&mut harness, first_id), [Valid]);
    let terms = AuctionTerms { refinances: Some(first_id), ..harness.create_terms() };
    let mut ids = [(); 2].map(|()| harness.create_auction(terms));
    ids.sort();
    for (id, cents) in ids.into_iter().zip([6000, 4000]) {
        harness.queue_bid(id, BANK, 0, cents, 0);
        harness.queue_bid(id, BANK, 1, 5000, 50);
    }
    for id in ids {
        assert_eq!(settle_and_list_statuses(&mut harness, id), [Valid, ExposureLimitExceeded]);
    }
    assert_eq!(get_limits(&harness, BANK).exposures[0].outstanding_cents, 10_000);
    check_replay(&harness, 0, true, 0);
}

#[test]
fn credit_lines_are_listed_in_pages_with_their_use() {
    let mut harness = Harness::new();
    let other = harness.register_auctioneer();
    let mut bidders = [1, 2].map(get_key);
    bidders.sort();
    let limits = Vec::from(bidders.map(|bidder| CreditLimit { bidder, limit_cents: 5000 }));
    for (auctioneer, bidder_list) in [(AUCTIONEER, 0), (AUCTIONEER, 7), (other, 0)] {
        harness.commit_operation(
            auctioneer,
            Operation::SetCreditLimits { bidder_list, limits: limits.clone() },
        );
    }
    let id = harness.create_auction(harness.create_lending_terms());
    [1, 2].into_iter().for_each(|bidder| harness.queue_bid(id, bidder, 0, 2000, 0));
    settle_and_list_statuses(&mut harness, id);
    let expected = [(0, 0, 2000), (0, 1, 2000), (7, 0, 0), (7, 1, 0)].map(
        |(bidder_list, index, outstanding_cents)| CreditUsage {
            bidder_list,
            bidder: bidders[index],
            limit_cents: 5000,
            outstanding_cents,
        },
    );
    let (ledger, auctioneer) = (&harness.fixture.ledger, get_key(AUCTIONEER));
    let list_page =
        |after| ledger.list_credit_usage_at(&auctioneer, after, 3, ledger.get_height()).unwrap();
    assert_eq!(list_page(None), expected[..3]);
    assert_eq!(list_page(Some((&expected[2]).into())), expected[3..]);
    for (bidder_list, expected) in [(7, Some(expected[2])), (3, None)] {
        let entry = CreditCursor { bidder_list, bidder: bidders[0] };
        assert_eq!(
            ledger.get_credit_usage_at(&auctioneer, entry, ledger.get_height()).unwrap(),
            expected
        );
    }
}
