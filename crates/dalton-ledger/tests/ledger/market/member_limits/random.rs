//! Seeded tests: neither the order of arrival nor the time of a settlement changes a bid's status.

use std::collections::{BTreeMap, HashSet};

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const BIDDERS: [usize; 3] = [1, 2, 3];

/// Returns the status of each bid, by bidder and `bid_id`.
fn run_shuffled_auction(seed: u64, order_seed: u64) -> BTreeMap<(PublicKey, u32), EventStatus> {
    let (mut harness, mut rng) = (Harness::new(), StdRng::seed_from_u64(seed));
    let mut terms =
        if rng.random() { harness.create_terms() } else { harness.create_lending_terms() };
    terms.bidder_list = Some(0);
    terms.clearing.max_bids_per_bidder = rng.random_range(2..10);
    terms.clearing.noncompetitive_limit_cents = Some(150_000);
    for bidder in BIDDERS {
        add_scoped_key(&mut harness, bidder, DESK);
        let limits = KeyLimits {
            max_total_cents: Some(rng.random_range(0..900_000)),
            min_lending_rate_ppm: 50,
            max_borrowing_rate_ppm: 150,
            accepts_any_rate: rng.random(),
            ..KeyLimits::default()
        };
        harness.commit_operation(bidder, create_key_change(DESK, Some(limits)));
        let exposure_cents = rng.random_range(0..2_000_000);
        harness.commit_operation(bidder, create_exposure_change(AUCTIONEER, Some(exposure_cents)));
        harness.set_credit_limit(bidder, rng.random_range(1000..2_000_000));
    }
    let (id, mut bids) = (harness.create_auction(terms), Vec::new());
    for bidder in BIDDERS {
        for key in (0..12).flat_map(|bid_id| [(bid_id, 0), (bid_id, 1)]) {
            let content = BidContent {
                amount_cents: 1000 * rng.random_range(1..250),
                rate_ppm: Some(50 * rng.random_range(0..5)).filter(|_| rng.random_ratio(5, 6)),
            };
            let signer = if rng.random() { DESK } else { bidder };
            bids.push((bidder, signer, harness.seal_bid(id, bidder, key, content)));
        }
    }
    bids.shuffle(&mut StdRng::seed_from_u64(order_seed));
    for (bidder, signer, bid) in bids {
        harness.queue_with_signers(bidder, &[signer], bid);
    }
    settle_and_list_statuses(&mut harness, id);
    let settlements = harness.list_settlements(id).into_iter();
    settlements
        .flat_map(|it| it.bids.into_iter().map(move |bid| ((it.bidder, bid.bid_id), bid.status)))
        .collect()
}

#[test]
fn no_order_of_arrival_changes_the_status_of_a_bid() {
    let mut found = HashSet::new();
    for seed in 0..24 {
        let expected = run_shuffled_auction(seed, 0);
        for order_seed in 1..4 {
            assert_eq!(run_shuffled_auction(seed, order_seed), expected, "seed={seed}");
        }
        found.extend(expected.into_values().map(|status| status as u8));
    }
    for status in [
        Valid,
        NoncompetitiveLimitExceeded,
        KeyRateLimitExceeded,
        KeyTotalLimitExceeded,
        BidCountExceeded,
        InsufficientFunds,
        CreditLimitExceeded,
        ExposureLimitExceeded,
    ] {
        assert!(found.contains(&(status as u8)), "no seed gives {status:?}");
    }
}

/// Each of these auctions has one bid of [`BANK`], which wins in full if it is valid.
struct PlannedAuction {
    id: AuctionId,
    terms: AuctionTerms,
    amount_cents: u64,
    /// The bank sets it after the previous cutoff.
    limit_cents: Option<u64>,
}

fn plan_auctions(harness: &mut Harness, rng: &mut StdRng) -> Vec<PlannedAuction> {
    harness.set_credit_limit(BANK, 1_000_000);
    let first_ms = harness.fixture.get_time_after(5000);
    let plan_auction = |index: u64| {
        let mut terms =
            if rng.random() { harness.create_terms() } else { harness.create_lending_terms() };
        (terms.clearing.cutoff_ms, terms.clearing.offering_cents) =
            (first_ms.add_ms(1000 * index), 10_000);
        // Some maturities equal a later cutoff, which precedes them.
        terms.maturity_ms = terms.clearing.cutoff_ms.add_ms(500 * rng.random_range(1..9));
        terms.opening_timeout_ms = MAX_OPENING_TIMEOUT_MS;
        let (id, amount_cents) = (harness.create_auction(terms), 1000 * rng.random_range(1..6));
        harness.queue_bid(id, BANK, 0, amount_cents, 0);
        let limit_cents = Some(1000 * rng.random_range(0..12)).filter(|_| rng.random_ratio(5, 6));
        PlannedAuction { id, terms, amount_cents, limit_cents }
    };
    (0..8).map(plan_auction).collect()
}

/// Returns the statuses if each auction settled at its cutoff, and each loan ended at its maturity.
fn compute_statuses(auctions: &[PlannedAuction]) -> Vec<EventStatus> {
    let mut loans = Vec::new();
    let compute_status = |auction: &PlannedAuction| {
        loans.retain(|&(maturity_ms, _)| maturity_ms >= auction.terms.clearing.cutoff_ms);
        let total_cents = auction.amount_cents + loans.iter().map(|loan| loan.1).sum::<u64>();
        if auction.limit_cents.is_some_and(|limit_cents| total_cents > limit_cents) {
            return ExposureLimitExceeded;
        }
        loans.push((auction.terms.maturity_ms, auction.amount_cents));
        Valid
    };
    auctions.iter().map(compute_status).collect()
}

#[test]
fn the_exposure_is_that_of_the_cutoff_whenever_the_auctions_open() {
    for seed in 0..48 {
        let (mut harness, mut rng) = (Harness::new(), StdRng::seed_from_u64(seed));
        let auctions = plan_auctions(&mut harness, &mut rng);
        let mut unopened_ids = Vec::new();
        for auction in &auctions {
            harness.queue_operation(BANK, create_exposure_change(AUCTIONEER, auction.limit_cents));
            for _ in 0..rng.random_range(0..6) {
                for id in Vec::from_iter(unopened_ids.extract_if(.., |_| rng.random_ratio(1, 4))) {
                    harness.queue_opening_key(id);
                }
                harness.commit_after(INTERVAL_MS);
            }
            harness.close_auction(auction.id);
            unopened_ids.push(auction.id);
        }
        harness.commit_after(rng.random_range(1..5000));
        let settle =
            |auction: &PlannedAuction| settle_and_list_statuses(&mut harness, auction.id)[0];
        let statuses = Vec::from_iter(auctions.iter().map(settle));
        assert_eq!(statuses, compute_statuses(&auctions), "seed={seed}");
        if seed % 8 == 0 {
            check_replay(&harness, 1, true, 0);
        }
    }
}
