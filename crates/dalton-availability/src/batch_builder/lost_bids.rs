//! The auctions in which this validator cannot account for every bid that it accepted.
//!
//! Acceptance is not durable, so an earlier process may have lost a bid in any auction that was open
//! when this one started, unless the peers confirm its clean stop. This process loses a bid only if a
//! block drops it or it expires. Auctions are named by id, because an outage can move their cutoffs.

use std::collections::BTreeSet;

use dalton_replica::ChainView;
use dalton_types::{Application, AuctionId, Timestamp, Transaction};

#[derive(Debug, Default)]
pub struct LostBids {
    auction_ids: BTreeSet<AuctionId>,
    /// Those of earlier processes. `None` until a block from after the start has committed.
    inherited_ids: Option<Vec<AuctionId>>,
}

impl LostBids {
    pub fn record_loss(&mut self, transaction: &Transaction) {
        self.auction_ids.extend(transaction.get_body().operation.iter_bid_auctions());
    }

    /// `start_ms` is the start of the process, if the clock is synchronized.
    pub fn update_auctions(&mut self, chain: &impl ChainView, start_ms: Option<Timestamp>) {
        let (application, time_ms) =
            (chain.get_application(), chain.get_committed_header().time_ms);
        if self.inherited_ids.is_none() && start_ms.is_some_and(|start_ms| start_ms < time_ms) {
            self.inherited_ids = Some(application.list_open_auctions());
        }
        let is_open = |id: &AuctionId| application.find_auction_cutoff(id) > Some(time_ms);
        self.auction_ids.retain(is_open);
        self.inherited_ids.iter_mut().for_each(|ids| ids.retain(is_open));
    }

    /// Returns whether a block from after the start of the process has committed.
    pub fn has_inherited_auctions(&self) -> bool {
        self.inherited_ids.is_some()
    }

    /// States that earlier processes have lost no bid in any other auction.
    pub fn set_inherited_auctions(&mut self, ids: Vec<AuctionId>) {
        self.inherited_ids = Some(ids);
    }

    /// Yields the auctions in which a bid may have been lost, once [`Self::has_inherited_auctions`].
    pub fn iter_auctions(&self) -> impl Iterator<Item = AuctionId> {
        self.auction_ids.iter().chain(self.inherited_ids.iter().flatten()).copied()
    }

    /// Returns whether a bid may have been lost in an auction that `is_selected` accepts.
    pub fn may_affect_auction(&self, is_selected: impl Fn(AuctionId) -> bool) -> bool {
        !self.has_inherited_auctions() || self.iter_auctions().any(is_selected)
    }
}
