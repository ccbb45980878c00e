//! The ladders of `sealed_auctions.ladder_percent`.
//!
//! One transaction has the same steps for each auction of a *group*: those of one table and cutoff.

use std::ops::Range;

use dalton_types::{BidContent, ChainId, Digest, Ladder, Operation};
use rand::RngExt;

use super::Request;
use super::sealed_auctions::{SealedAuctionFactory, draw_content};
use crate::history::Purpose;
use crate::plan::{Plan, SeededRng};

/// Less the lead, this is a probe's version, so that a later probe amends an earlier one.
const PROBE_VERSION: u32 = 1 << 31;

/// Yields the group of each sealed auction, as a range of their indexes.
pub(super) fn iter_groups(plan: &Plan) -> impl Iterator<Item = Range<u32>> {
    let mut group = 0..0;
    (0..).zip(plan.scenario.iter_sealed_auctions()).map(move |(index, (config, _))| {
        if index == group.end {
            group = index..index + config.auction_count;
        }
        group.clone()
    })
}

/// Returns the auction that names the ladders of a group's bidder in the history. The bidders are
/// spread over the group, because a runner has a sealing thread per auction.
pub(super) fn select_auction(group: &Range<u32>, bidder_index: u32) -> u32 {
    group.start + bidder_index % (group.end - group.start)
}

/// A probe also has an empty ladder for the auctions before and after its group. Their cutoffs are
/// past, later or still unknown, and must not change when the probe is sent or repeated.
pub(super) fn create_ladders(
    auctions: &[SealedAuctionFactory],
    plan: &Plan,
    chain_id: ChainId,
    request: &Request,
    rng: &mut SeededRng,
) -> Operation {
    let (auction, version, has_neighbours) = match request.purpose {
        Purpose::SealedBid { auction, version, .. } => (auction, version.into(), false),
        Purpose::SealedProbeBid { auction, lead_ms } => {
            (auction, PROBE_VERSION.wrapping_add_signed(-lead_ms), true)
        }
        other => unreachable!("{other:?} has no ladders"),
    };
    let SealedAuctionFactory { config, group, .. } = &auctions[auction as usize];
    let steps: Vec<BidContent> = (0..config.bids_per_bidder).map(|_| draw_content(rng)).collect();
    let neighbours = [group.start.checked_sub(1), Some(group.end)].into_iter().flatten();
    let neighbours = neighbours.filter_map(|index| auctions.get(index as usize));
    let mut ladders: Vec<_> = (neighbours.filter(|_| has_neighbours))
        .map(|it| Ladder { auction_id: it.id, version: 0, payload: Vec::new() })
        .collect();
    for auction in group.clone().map(|index| &auctions[index as usize]) {
        ladders.push(auction.create_ladder(plan, chain_id, request.sender, version, &steps, rng));
    }
    Operation::ReplaceLadders { salt_seed: Digest(rng.random()), ladders }
}
