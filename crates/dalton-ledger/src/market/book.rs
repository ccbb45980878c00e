//! The bids of an open auction.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_sealing::SealedBid;
use dalton_types::{AuctionId, OpenBid, PublicKey, implement_borsh};

use super::{Market, Party};
use crate::collections::PersistentMap;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct OpenBook {
    pub auctioneer: Party,
    /// The most that the auction can award, if the auctioneer lends.
    pub escrow_cents: u64,
    /// By account index.
    pub bidders: PersistentMap<u32, Arc<Bidder>>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Bidder {
    pub key: PublicKey,
    /// The latest version of each bid, in ledger order.
    pub versions: Vec<BidVersion>,
}

#[derive(Clone)]
pub(super) struct BidVersion {
    pub bid_id: u32,
    pub version: u32,
    /// The index in the auction's event list.
    pub position: u64,
    /// `None` for a withdrawal. A payload of the wrong length cannot open, and is stored as empty.
    pub payload: Option<Arc<[u8]>>,
    /// `None` in an auction of rules version 1, which counts every `bid_id` as a bid.
    pub history: Option<BidHistory>,
}

implement_borsh! {
    BidVersion { bid_id, version, position, payload | history }
}

/// The accepted events of one `bid_id`.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct BidHistory {
    pub event_count: u32,
    /// Whether one of them is a bid.
    pub has_bid: bool,
}

impl BidVersion {
    pub fn is_early_withdrawal(&self) -> bool {
        self.history.is_some_and(|history| !history.has_bid)
    }
}

impl Bidder {
    pub fn count_early_withdrawals(&self) -> u32 {
        self.versions.iter().filter(|version| version.is_early_withdrawal()).count() as u32
    }

    /// Withdrawn bids count too.
    pub fn count_bids(&self) -> u32 {
        self.versions.len() as u32 - self.count_early_withdrawals()
    }

    /// Returns the position and content of each bid in force, in ledger order.
    pub fn iter_bids(&self) -> impl Iterator<Item = (u64, SealedBid<'_>)> {
        self.versions.iter().filter_map(
            |&BidVersion { bid_id, version, position, ref payload, .. }| {
                Some((position, SealedBid { bid_id, version, payload: payload.as_deref()? }))
            },
        )
    }
}

impl Market {
    /// Returns the bids of the account with `bidder_index`, in ledger order, if the auction is open.
    pub fn list_open_bids(&self, id: AuctionId, bidder_index: u32) -> Option<Vec<OpenBid>> {
        let book = self.open_books.get(&(self.get_auction(&id)?.summary.cutoff_ms, id))?;
        let create_bid = |&BidVersion { bid_id, version, ref payload, .. }: &BidVersion| OpenBid {
            bid_id,
            version,
            is_withdrawn: payload.is_none(),
        };
        Some(book.bidders.get(&bidder_index)?.versions.iter().map(create_bid).collect())
    }
}
