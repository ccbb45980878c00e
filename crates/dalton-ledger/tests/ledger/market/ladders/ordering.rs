//! Seeded comparisons: between orders of arrival, and between ladders and single bids.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const BIDDERS: [usize; 3] = [1, 2, 3];

/// Together they can exceed a bidder's funds and its bid count, and some are invalid by themselves.
fn draw_steps(rng: &mut StdRng, step_count: usize) -> Vec<BidContent> {
    let mut draw_step = || BidContent {
        amount_cents: 1000 * rng.random_range(0..120),
        rate_ppm: Some(25 * rng.random_range(0..12)).filter(|_| rng.random_ratio(9, 10)),
    };
    (0..step_count).map(|_| draw_step()).collect()
}

/// Queues ladders, bids and withdrawals with few distinct versions, so that many are equal. No single
/// bid repeats its id and version, because the first of those wins.
fn queue_random_operations(harness: &mut Harness, ids: &[AuctionId], rng: &mut StdRng) {
    for bidder in BIDDERS {
        for _ in 0..rng.random_range(0..6) {
            let mut ladders = Vec::new();
            for &id in ids {
                let step_count = [0, 1, 15, 24][rng.random_range(0..4)];
                let steps = draw_steps(rng, step_count);
                if ladders.is_empty() || rng.random() {
                    ladders.push(harness.seal_ladder(id, bidder, rng.random_range(0..4), &steps));
                }
            }
            harness.queue_operation(bidder, create_replacement(ladders));
        }
        for (bid_id, version) in (0..3).flat_map(|id| (0..5).map(move |version| (id, version))) {
            let (id, content) = (ids[rng.random_range(0..ids.len())], draw_steps(rng, 1)[0]);
            let operation = match rng.random_range(0..4) {
                0 => create_withdrawal(id, bid_id, version),
                1 => continue,
                _ => harness.seal_bid(id, bidder, (bid_id, version), content),
            };
            harness.queue_operation(bidder, operation);
        }
    }
}

/// Returns the entries that the rules leave of the bidder's `transactions`, in ascending order of id.
fn compute_stored_bids(
    transactions: &[Transaction],
    id: AuctionId,
    bidder: usize,
) -> Vec<StoredBid> {
    let mut latest = BTreeMap::new();
    for transaction in transactions.iter().filter(|it| it.get_body().sender == get_key(bidder)) {
        let operation = &transaction.get_body().operation;
        let (bid_id, version, payload) = match operation {
            _ if operation.iter_bid_auctions().all(|other| other != id) => continue,
            Operation::Bid { bid_id, version, payload, .. } => {
                (Some(*bid_id), *version, &payload[..])
            }
            Operation::WithdrawBid { bid_id, version, .. } => (Some(*bid_id), *version, &[][..]),
            _ => operation.find_ladder(id).map(|it| (None, it.version, &it.payload[..])).unwrap(),
        };
        let candidate = (version, transaction.get_id(), payload);
        let best = latest.entry(bid_id).or_insert(candidate);
        *best = candidate.max(*best);
    }
    let ladder_version = latest.get(&None).map(|it| it.0);
    latest.retain(|bid_id, it| bid_id.is_none() || Some(it.0) > ladder_version);
    let create_bid = |(bid_id, (version, _, payload)): (_, (_, _, &[u8]))| StoredBid {
        bid_id,
        version,
        is_withdrawn: payload.is_empty(),
        payload: payload.to_vec(),
    };
    latest.into_iter().map(create_bid).collect()
}

#[test]
fn no_order_of_arrival_changes_the_bids_in_force_or_their_statuses() {
    let mut tie_count = 0;
    for seed in 0..12 {
        let mut outcomes = (0..4).map(|order_seed| {
            let mut harness = Harness::new();
            let terms = harness.create_ladder_terms();
            let ids = [(); 2].map(|()| harness.create_auction(terms));
            queue_random_operations(&mut harness, &ids, &mut StdRng::seed_from_u64(seed));
            harness.shuffle_queue(&mut StdRng::seed_from_u64(order_seed));
            harness.commit_after(1);
            let batches = &harness.blocks.last().unwrap().0.batches;
            let transactions = Vec::from_iter(iter_transactions(batches).cloned());
            for (id, bidder) in ids.iter().flat_map(|&id| BIDDERS.map(|bidder| (id, bidder))) {
                let mut stored = harness.list_stored_bids(id, bidder);
                stored.sort_by_key(|bid| bid.bid_id);
                assert_eq!(stored, compute_stored_bids(&transactions, id, bidder), "seed {seed}");
                let own = transactions.iter().filter(|it| it.get_body().sender == get_key(bidder));
                let ladders = own.filter_map(|it| it.get_body().operation.find_ladder(id));
                let is_final =
                    |it: &&Ladder| Some(it.version) == stored.first().map(|it| it.version);
                tie_count += usize::from(ladders.filter(is_final).count() > 1);
            }
            (0..SNAPSHOT_INTERVAL_BLOCKS).for_each(|_| drop(harness.commit_after(1)));
            harness.close_auction(ids[0]);
            ids.iter().for_each(|&id| harness.queue_opening_key(id));
            ids.iter().for_each(|&id| _ = harness.settle_auction(id));
            if order_seed == 0 {
                harness.check_snapshots();
            }
            // Positions break ties between awards, which the funds for the second auction depend on.
            let settlements = harness.list_settlements(ids[0].min(ids[1]));
            let bids = settlements.iter().flat_map(|it| it.bids.iter().map(|bid| (it.bidder, bid)));
            BTreeMap::from_iter(bids.map(|(bidder, bid)| {
                ((bidder, bid.bid_id, bid.version), (bid.content, bid.status))
            }))
        });
        let expected = outcomes.next().unwrap();
        outcomes.for_each(|outcome| assert_eq!(outcome, expected, "seed {seed}"));
    }
    assert!(tie_count > 0, "no final ladder had an equal version");
}

#[test]
fn ladder_gives_the_same_settlements_as_equal_single_bids() {
    for seed in 0..24 {
        let [single_outcome, ladder_outcome] = [false, true].map(|uses_ladders| {
            let (mut rng, mut harness) = (StdRng::seed_from_u64(seed), Harness::new());
            BIDDERS.iter().for_each(|&bidder| harness.set_credit_limit(bidder, 400_000));
            let mut terms =
                if rng.random() { harness.create_terms() } else { harness.create_lending_terms() };
            terms.clearing.max_bids_per_bidder = 17;
            terms.clearing.noncompetitive_limit_cents = Some(100_000);
            terms.clearing.pricing =
                if rng.random() { Pricing::Uniform } else { Pricing::Multiple };
            let id = harness.create_auction(terms);
            for bidder in BIDDERS {
                let step_count = rng.random_range(1..=32);
                let steps = draw_steps(&mut rng, step_count);
                let operations = match uses_ladders {
                    true => vec![create_replacement([harness.seal_ladder(id, bidder, 1, &steps)])],
                    false => (0..)
                        .zip(steps)
                        .map(|(bid_id, step)| harness.seal_bid(id, bidder, (bid_id, 1), step))
                        .collect(),
                };
                operations.into_iter().for_each(|it| harness.queue_operation(bidder, it));
            }
            harness.close_auction(id);
            (harness.settle_auction(id), harness.list_settlements(id), harness.list_balances())
        });
        assert!(ladder_outcome.0.award_count > 0, "seed {seed}");
        assert_eq!(ladder_outcome, single_outcome, "seed {seed}");
    }
}
