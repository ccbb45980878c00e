//! The auctions in which this validator cannot account for every bid that it accepted.
//!
//! Acceptance is not durable, so an earlier process may have lost a bid in any auction that was open
//! when this one started, whatever the log holds. This process loses a bid only if a block drops it
//! or it expires. Auctions are named by id, because an outage can move their cutoffs.

use std::collections::BTreeSet;

use dalton_types::replica::ChainView;
use dalton_types::{Application, AuctionId, Timestamp, Transaction};

#[derive(Debug, Default)]
pub struct LostBids {
    auction_ids: BTreeSet<AuctionId>,
    /// Whether `auction_ids` includes the auctions that were open at the start of the process.
    has_inherited_auctions: bool,
}

impl LostBids {
    pub fn record_loss(&mut self, transaction: &Transaction) {
        self.auction_ids.extend(transaction.get_body().operation.get_bid_auction());
    }

    /// `start_ms` is the start of the process, if the clock is synchronized.
    pub fn update_auctions(&mut self, chain: &impl ChainView, start_ms: Option<Timestamp>) {
        let (application, time_ms) =
            (chain.get_application(), chain.get_committed_header().time_ms);
        if !self.has_inherited_auctions && start_ms.is_some_and(|start_ms| start_ms < time_ms) {
            self.has_inherited_auctions = true;
            self.auction_ids.extend(application.list_open_auctions());
        }
        self.auction_ids.retain(|id| application.find_auction_cutoff(id) > Some(time_ms));
    }

    /// Returns whether a bid may have been lost in an auction that `is_selected` accepts.
    pub fn may_affect_auction(&self, is_selected: impl Fn(AuctionId) -> bool) -> bool {
        !self.has_inherited_auctions || self.auction_ids.iter().copied().any(is_selected)
    }
}
