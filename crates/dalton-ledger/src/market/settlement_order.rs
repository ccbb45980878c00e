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

pub const SETTLED_BIDDERS_PER_BLOCK: usize = 8192;
pub const SETTLED_BIDS_PER_BLOCK: usize = 65_536;

pub(super) struct SettlementBudget {
    max_bidder_count: usize,
    max_bid_count: usize,
    /// A replaced loan counts as this many bids, and a correction step as this many bidders.
    step_weight: usize,
    bidder_count: usize,
    bid_count: usize,
}

impl SettlementBudget {
    /// Returns one of `part_count` equal parts of a block's budget.
    fn new(rules_version: RulesVersion, part_count: usize) -> Self {
        let (bidder_count, bid_count, step_weight) = match rules_version {
            RulesVersion::V1 => (1024, 4096, 1),
            RulesVersion::V2 | RulesVersion::V3 => (2048, 8192, 1),
            RulesVersion::V4 => (SETTLED_BIDDERS_PER_BLOCK, SETTLED_BIDS_PER_BLOCK, 4),
        };
        let max_bidder_count = bidder_count.div_ceil(part_count);
        let max_bid_count = max_bidder_count * (bid_count / bidder_count);
        Self { max_bidder_count, max_bid_count, step_weight, bidder_count: 0, bid_count: 0 }
    }

    pub fn is_spent(&self) -> bool {
        self.bidder_count >= self.max_bidder_count || self.bid_count >= self.max_bid_count
    }

    /// Returns for how many of `bidder_count` bidders the block reads the limits, at the cost of a
    /// bid each.
    pub fn charge_limits(&mut self, bidder_count: usize) -> usize {
        let read_count = bidder_count.min(self.max_bid_count.saturating_sub(self.bid_count));
        self.bid_count += read_count;
        read_count
    }

    pub fn charge_corrections(&mut self, step_count: usize) {
        self.bidder_count += self.step_weight * step_count;
    }

    pub fn charge_bidder(&mut self, bid_count: usize, payment_count: usize) {
        self.bidder_count += 1;
        self.bid_count += bid_count + self.step_weight * payment_count;
    }
}

impl Market {
    fn can_clear(&self, closed: &ClosedAuction) -> bool {
        let auction = &self.auctions[&closed.id];
        closed.is_opened()
            && auction.opening_key.is_some()
            && !self.void_reasons.contains_key(&closed.id)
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
        SettlementBudget::new(self.rules_version, 1).max_bidder_count
    }

    /// Each auctioneer that waits for no other gets an equal part of the budget, and the rest goes
    /// to the front of the queue. Under rules version 1 all of it does.
    pub(super) fn settle_queued_auctions(&mut self, balances: &mut Balances<'_>) {
        let mut budget = SettlementBudget::new(self.rules_version, 1);
        if self.rules_version >= RulesVersion::V2 {
            let independent_ids = self.market.list_independent_auctions();
            for ids in independent_ids.values() {
                let mut part = SettlementBudget::new(self.rules_version, independent_ids.len());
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
