//! Awards the offering to the valid bids.

use dalton_types::{
    AuctionResult, AuctionTerms, BidAward, BidderLimits, ClearingTerms, EventStatus, Pricing,
    Proration,
};

use crate::checks::{CheckOrder, FinalBid, check_bids, rank_rate};
use crate::proration::prorate_lots;

/// `statuses` and `awards` have one element per bid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clearing {
    pub statuses: Vec<EventStatus>,
    pub awards: Vec<Option<BidAward>>,
    pub result: AuctionResult,
}

/// Checks and clears `bids`, which are in ledger order. `terms` must be valid, and `limits` has
/// one element per bidder.
pub fn clear_bids(
    terms: &AuctionTerms,
    order: CheckOrder,
    bids: &[FinalBid],
    limits: &[BidderLimits],
) -> Clearing {
    let mut clearing_terms = terms.clearing;
    let statuses = check_bids(&clearing_terms, order, bids, limits);
    let mut allocation = allocate_offering(&clearing_terms, bids, &statuses, limits.len());
    if allocation.sum_awards() > terms.get_max_awarded_cents().into() {
        clearing_terms.proration = Proration::LargestRemainder;
        allocation = allocate_offering(&clearing_terms, bids, &statuses, limits.len());
    }
    let valid_bids =
        bids.iter().zip(&statuses).filter(|(_, status)| **status == EventStatus::Valid);
    let valid_amounts = valid_bids.filter_map(|(bid, _)| Some(bid.content?.amount_cents));
    let result = AuctionResult {
        stop_out_rate_ppm: allocation.stop_out_rate_ppm,
        total_awarded_cents: allocation.sum_awards() as u64,
        proration: clearing_terms.proration,
        award_count: allocation.awards.iter().flatten().count() as u32,
        bidder_count: limits.len() as u32,
        valid_bid_count: valid_amounts.clone().count() as u32,
        valid_bid_cents: valid_amounts.fold(0, u64::saturating_add),
    };
    Clearing { statuses, awards: allocation.awards, result }
}

pub(crate) struct Allocation {
    pub stop_out_rate_ppm: Option<i32>,
    /// One element per bid.
    pub awards: Vec<Option<BidAward>>,
}

impl Allocation {
    pub fn sum_awards(&self) -> u128 {
        self.awards.iter().flatten().map(|award| u128::from(award.amount_cents)).sum()
    }
}

#[derive(Clone, Copy)]
struct Demand {
    bid_index: usize,
    rate_ppm: Option<i32>,
    lots: u64,
}

pub(crate) fn allocate_offering(
    terms: &ClearingTerms,
    bids: &[FinalBid],
    statuses: &[EventStatus],
    bidder_count: usize,
) -> Allocation {
    let mut demands = rank_demands(terms, bids, statuses, bidder_count);
    if let Some(total_cents) = terms.noncompetitive_total_cents {
        // The other rules could exceed the total, and leave no supply to set a rate.
        let count = demands.partition_point(|demand| demand.rate_ppm.is_none());
        fill_level(
            Proration::LargestRemainder,
            total_cents / terms.lot_cents,
            &mut demands[..count],
        );
    }
    let mut supply_lots = terms.offering_cents / terms.lot_cents;
    let mut filled_count = 0;
    for level in demands.chunk_by_mut(|left, right| left.rate_ppm == right.rate_ppm) {
        if supply_lots == 0 {
            break;
        }
        filled_count += level.len();
        supply_lots = fill_level(terms.proration, supply_lots, level);
    }
    let filled = &demands[..filled_count];
    let stop_out_rate_ppm = filled.last().and_then(|demand| demand.rate_ppm);
    let mut awards = vec![None; bids.len()];
    for demand in filled.iter().filter(|demand| demand.lots > 0) {
        let own_rate_ppm = demand.rate_ppm.filter(|_| terms.pricing == Pricing::Multiple);
        // Without a stop-out rate, a noncompetitive bid has no price and so no award.
        awards[demand.bid_index] = own_rate_ppm
            .or(stop_out_rate_ppm)
            .map(|rate_ppm| BidAward { amount_cents: demand.lots * terms.lot_cents, rate_ppm });
    }
    Allocation { stop_out_rate_ppm, awards }
}

/// Prorates `level` if it exceeds `supply_lots`, and returns the supply that it leaves.
fn fill_level(proration: Proration, supply_lots: u64, level: &mut [Demand]) -> u64 {
    let total_lots: u128 = level.iter().map(|demand| u128::from(demand.lots)).sum();
    if total_lots <= supply_lots.into() {
        return supply_lots - total_lots as u64;
    }
    let demands_lots: Vec<u64> = level.iter().map(|demand| demand.lots).collect();
    let shares_lots = prorate_lots(proration, supply_lots, &demands_lots);
    level.iter_mut().zip(shares_lots).for_each(|(demand, lots)| demand.lots = lots);
    0
}

/// Returns the valid bids, noncompetitive ones first, then by rate and position, cut to the cap.
fn rank_demands(
    terms: &ClearingTerms,
    bids: &[FinalBid],
    statuses: &[EventStatus],
    bidder_count: usize,
) -> Vec<Demand> {
    let create_demand = |(bid_index, bid): (usize, &FinalBid)| {
        let content = bid.content.filter(|_| statuses[bid_index] == EventStatus::Valid)?;
        let lots = content.amount_cents / terms.lot_cents;
        Some(Demand { bid_index, rate_ppm: content.rate_ppm, lots })
    };
    let mut demands: Vec<Demand> = bids.iter().enumerate().filter_map(create_demand).collect();
    demands.sort_by_key(|demand| rank_rate(terms.direction, demand.rate_ppm));
    if let Some(cap_cents) = terms.award_cap_cents {
        let mut unused_lots = vec![cap_cents / terms.lot_cents; bidder_count];
        for demand in demands.iter_mut().filter(|demand| demand.rate_ppm.is_some()) {
            let unused_lots = &mut unused_lots[bids[demand.bid_index].bidder_index as usize];
            demand.lots = demand.lots.min(*unused_lots);
            *unused_lots -= demand.lots;
        }
        demands.retain(|demand| demand.lots > 0);
    }
    demands
}
