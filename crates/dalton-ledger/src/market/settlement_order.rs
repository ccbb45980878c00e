//! Chooses the auctions that a block settles.
//!
//! An award reduces its bidder's funds and credit in later auctions. So an auction waits for the
//! earlier ones of its auctioneer, whose bidder lists it may share, and for those that draw on the
//! funds of one of its bidders. It waits for no other, and no award depends on the schedule.

use std::collections::BTreeMap;

use dalton_types::{AuctionId, RulesVersion};
use foldhash::{HashMap, HashSet};

use super::closing::ClosedAuction;
use super::{Market, MarketExecution};
use crate::balances::Balances;
use crate::work_limits::WorkLimits;

/// A block's budget is this many bidders, or four times as many bids.
pub const SETTLED_BIDDERS_PER_BLOCK: usize = 2048;
const VERSION_1_BIDDERS_PER_BLOCK: usize = 1024;

pub(super) struct SettlementBudget {
    max_bidder_count: usize,
    bidder_count: usize,
    bid_count: usize,
}

impl SettlementBudget {
    fn new(max_bidder_count: usize) -> Self {
        Self { max_bidder_count, bidder_count: 0, bid_count: 0 }
    }

    pub fn is_spent(&self) -> bool {
        self.bidder_count >= self.max_bidder_count || self.bid_count >= 4 * self.max_bidder_count
    }

    /// Returns the most bidders of one book whose limits rules version 5 fixes with this budget.
    /// That costs less per bidder than closing does, so it is the same share of the closing budget.
    pub fn get_max_limit_count(&self, limits: WorkLimits) -> usize {
        (self.max_bidder_count * limits.closed_bidder_count).div_ceil(limits.settled_bidder_count)
    }

    pub fn spend_rest(&mut self) {
        self.bidder_count = self.bidder_count.max(self.max_bidder_count);
    }

    pub fn charge_corrections(&mut self, step_count: usize) {
        self.bidder_count += step_count;
    }

    pub fn charge_bidder(&mut self, bid_count: usize) {
        self.bidder_count += 1;
        self.bid_count += bid_count;
    }
}

impl Market {
    fn can_clear(&self, closed: &ClosedAuction) -> bool {
        let auction = &self.auctions[&closed.id];
        closed.is_opened()
            && !closed.is_voiding()
            && auction.opening_key.is_some()
            && !self.is_refinancing_blocked(closed)
            && !self.timeline.limits.is_waiting((auction.summary.cutoff_ms, closed.id))
    }

    /// Returns, for each auctioneer that has any, the auctions that can settle one after the other
    /// without waiting for another auctioneer.
    fn list_independent_auctions(&self) -> BTreeMap<u32, Vec<AuctionId>> {
        let last_index = self.queue.iter().rposition(|closed| self.can_clear(closed));
        let candidates = self.queue.range(..last_index.map_or(0, |index| index + 1));
        let has_several_auctioneers = candidates
            .clone()
            .any(|closed| closed.auctioneer.index != self.queue[0].auctioneer.index);
        // By account, the one auctioneer that draws on its funds so far, or `None` if several do.
        let mut claimants = HashMap::<u32, Option<u32>>::default();
        let mut waiting_auctioneers = HashSet::default();
        let mut independent_ids = BTreeMap::<_, Vec<_>>::new();
        for closed in candidates {
            let (auctioneer, mut must_wait) = (closed.auctioneer.index, !self.can_clear(closed));
            for participant in
                closed.book.participants.iter().take_while(|_| has_several_auctioneers)
            {
                if participant.funds.is_some() && !participant.is_unfunded {
                    let claimant =
                        claimants.entry(participant.account_index).or_insert(Some(auctioneer));
                    *claimant = claimant.filter(|&earlier| earlier == auctioneer);
                    must_wait |= claimant.is_none();
                }
            }
            if must_wait {
                waiting_auctioneers.insert(auctioneer);
            } else if !waiting_auctioneers.contains(&auctioneer) {
                independent_ids.entry(auctioneer).or_default().push(closed.id);
            }
        }
        independent_ids
    }
}

impl MarketExecution<'_> {
    pub(super) fn get_bidder_budget(&self) -> usize {
        match self.rules_version {
            RulesVersion::V1 => VERSION_1_BIDDERS_PER_BLOCK,
            _ => self.work_limits.settled_bidder_count,
        }
    }

    /// Each auctioneer that waits for no other gets an equal part of the budget, and the rest goes
    /// to the front of the queue. Under rules version 1 all of it does.
    pub(super) fn settle_queued_auctions(&mut self, balances: &mut Balances<'_>) {
        let mut budget = SettlementBudget::new(self.get_bidder_budget());
        if self.rules_version >= RulesVersion::V2 {
            let independent_ids = self.market.list_independent_auctions();
            for ids in independent_ids.values() {
                let mut part =
                    SettlementBudget::new(self.get_bidder_budget().div_ceil(independent_ids.len()));
                for id in ids {
                    if !part.is_spent()
                        && let Some(index) =
                            self.market.queue.iter().position(|closed| closed.id == *id)
                    {
                        self.settle_auction(index, &mut part, balances);
                    }
                }
                budget.bidder_count += part.bidder_count;
                budget.bid_count += part.bid_count;
            }
        }
        while !budget.is_spent()
            && self.market.queue.front().is_some_and(|closed| self.market.can_clear(closed))
        {
            self.settle_auction(0, &mut budget, balances);
        }
    }
}
