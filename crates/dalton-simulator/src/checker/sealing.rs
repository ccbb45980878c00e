//! Checks that no share of an auction's key leaves an honest validator before the auction has
//! closed, and that every closed auction is opened.

use std::collections::BTreeMap;

use dalton_types::{AuctionId, AuctionPhase, OutageRule, SealedAuction, VoidReason};

use super::Context;
use crate::history::ReferenceTime;
use crate::report::{Guarantee, update_maximum};

/// An auction that closed this long before the end of the run must have its result.
const OPENING_TIMEOUT_MS: f64 = 5000.0;

#[derive(Default)]
pub(super) struct SealingChecker {
    /// The newest committed state of each auction, and when an honest validator first committed it.
    auctions: BTreeMap<AuctionId, (SealedAuction, ReferenceTime)>,
}

impl SealingChecker {
    pub(super) fn add_auction(&mut self, at: ReferenceTime, auction: &SealedAuction) {
        let known = self.auctions.entry(auction.summary.id).or_insert((*auction, at));
        if auction.last_activity_height > known.0.last_activity_height {
            *known = (*auction, at);
        }
    }

    pub(super) fn add_release(&self, context: &mut Context, id: AuctionId) {
        context.report.cases.add_judged(Guarantee::BidSecrecy);
        let phase = self.auctions.get(&id).map(|(auction, _)| auction.phase);
        if phase.is_none_or(|phase| phase == AuctionPhase::Open) {
            let detail = format_args!("a share of auction {id} was released before it closed");
            context.report.add_violation(Guarantee::BidSecrecy, detail);
        }
    }

    /// If every bidder sends the same ladder to all auctions of a table and cutoff, a transaction that
    /// applies in only some of them makes their results differ.
    fn check_atomicity(&self, context: &mut Context) {
        let scenario = &context.plan.scenario;
        let [config] = &scenario.sealed_auctions[..] else { return };
        if config.ladder_percent < 100.0 || scenario.operations.is_some() {
            return;
        }
        let mut first_results = BTreeMap::new();
        for (id, (auction, _)) in &self.auctions {
            let Some(result) = auction.get_result() else { continue };
            let key = (auction.summary.open_ms, auction.summary.cutoff_ms);
            let &mut (first_id, first_result) = first_results.entry(key).or_insert((id, result));
            if result != first_result {
                context.report.failures.push(format!(
                    "auctions {first_id} and {id} got the same ladders, but have the results \
                     {first_result:?} and {result:?}"
                ));
            }
        }
    }

    pub(super) fn finish(&self, context: &mut Context, end: ReferenceTime) {
        self.check_atomicity(context);
        let has_operations = context.plan.scenario.operations.is_some();
        let has_void_rule = has_operations
            || context.plan.scenario.sealed_auctions.iter().any(|config| config.voids_on_outage);
        let (figures, failures) = (&mut context.report.sealing, &mut context.report.failures);
        for (id, (auction, at)) in &self.auctions {
            *figures.extension_count.get_or_insert(0) += u64::from(auction.extension_count);
            match auction.phase {
                AuctionPhase::Settled { result, .. } => {
                    *figures.settled_auction_count.get_or_insert(0) += 1;
                    *figures.valid_sealed_bid_count.get_or_insert(0) +=
                        u64::from(result.valid_bid_count);
                    let cutoff = ReferenceTime::from_timestamp(auction.terms.clearing.cutoff_ms);
                    update_maximum(&mut figures.result_max_ms, at.get_ms_since(cutoff));
                }
                AuctionPhase::Open => {}
                // Only the load of `[operations]` has these causes.
                AuctionPhase::Voided {
                    reason: VoidReason::Cancelled | VoidReason::AuctioneerInArrears,
                    ..
                } if has_operations => {}
                AuctionPhase::Voided { reason: VoidReason::MissedCutoffClose, .. }
                    if has_void_rule && auction.terms.outage_rule == OutageRule::Void => {}
                AuctionPhase::Closed | AuctionPhase::Opening
                    if end.get_ms_since(*at) < OPENING_TIMEOUT_MS => {}
                phase => failures.push(format!("sealed auction {id} has no result: {phase:?}")),
            }
        }
    }
}
