//! The bids of an open auction.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_sealing::SealedBid;
use dalton_types::{AuctionId, OpenBid, PublicKey, StoredBid, TransactionId, implement_borsh};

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
    /// The latest version of each single bid and of the ladder, in ledger order.
    pub versions: Vec<BidVersion>,
}

#[derive(Clone)]
pub(super) struct BidVersion {
    /// 0 for a ladder: compare [`Self::get_bid_id`].
    pub bid_id: u32,
    pub version: u32,
    /// The index in the auction's event list.
    pub position: u64,
    /// `None` for a withdrawal. A payload of the wrong length cannot open, and is stored as empty.
    pub payload: Option<Arc<[u8]>>,
    /// `None` in an auction of rules version 1, which counts every `bid_id` as a bid.
    pub history: Option<BidHistory>,
    /// Set if this is a ladder.
    pub ladder: Option<Arc<LadderOrigin>>,
}

implement_borsh! {
    BidVersion { bid_id, version, position, payload | history | ladder }
}

/// The transaction that has placed a ladder.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct LadderOrigin {
    pub transaction_id: TransactionId,
    /// `None` if the account's first key alone signed.
    pub signers: Option<Vec<PublicKey>>,
}

/// The accepted events of one `bid_id`, or of the ladder and all that it has replaced.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct BidHistory {
    pub event_count: u32,
    /// Whether one of them is a bid. For a ladder, whether it has steps.
    pub has_bid: bool,
}

impl BidVersion {
    pub fn is_early_withdrawal(&self) -> bool {
        self.history.is_some_and(|history| !history.has_bid)
    }

    /// Returns `None` for a ladder.
    pub fn get_bid_id(&self) -> Option<u32> {
        self.ladder.is_none().then_some(self.bid_id)
    }

    /// Returns `None` if it is withdrawn.
    pub fn get_bid(&self) -> Option<SealedBid<'_>> {
        let payload = self.payload.as_deref()?;
        Some(SealedBid { bid_id: self.get_bid_id(), version: self.version, payload })
    }

    /// Returns what it counts as in the limits. A withdrawn single bid counts, and an empty ladder
    /// is an early withdrawal.
    pub fn count_bids(&self) -> u32 {
        self.get_bid().map_or((!self.is_early_withdrawal()).into(), |bid| bid.get_size() as u32)
    }
}

impl Bidder {
    pub fn count_early_withdrawals(&self) -> u32 {
        self.versions.iter().filter(|version| version.is_early_withdrawal()).count() as u32
    }

    pub fn count_bids(&self) -> u32 {
        self.versions.iter().map(BidVersion::count_bids).sum()
    }

    /// Returns the version and the transaction id of the ladder.
    pub fn find_ladder_rank(&self) -> Option<(u32, TransactionId)> {
        self.versions.iter().find_map(|it| Some((it.version, it.ladder.as_ref()?.transaction_id)))
    }

    /// Returns the number of its elements in [`super::closing::ClosedAuction::contents`].
    pub fn count_slots(&self) -> usize {
        self.iter_bids().map(|(_, bid)| bid.get_size()).sum()
    }

    /// Returns the position and content of each single bid and ladder in force, in ledger order.
    pub fn iter_bids(&self) -> impl Iterator<Item = (u64, SealedBid<'_>)> {
        self.versions.iter().filter_map(|version| Some((version.position, version.get_bid()?)))
    }
}

impl Market {
    /// Returns the bids of the account with `bidder_index`, in ledger order, if the auction is open.
    fn get_open_versions(&self, id: AuctionId, bidder_index: u32) -> Option<&[BidVersion]> {
        let book = self.open_books.get(&(self.get_auction(&id)?.summary.cutoff_ms, id))?;
        Some(&book.bidders.get(&bidder_index)?.versions)
    }

    /// Returns the single bids of [`Self::list_stored_bids`].
    pub fn list_open_bids(&self, id: AuctionId, bidder_index: u32) -> Option<Vec<OpenBid>> {
        let create_bid = |it: &BidVersion| {
            let is_withdrawn = it.payload.is_none();
            Some(OpenBid { bid_id: it.get_bid_id()?, version: it.version, is_withdrawn })
        };
        Some(self.get_open_versions(id, bidder_index)?.iter().filter_map(create_bid).collect())
    }

    /// Returns `None` unless the auction is open and the account with `bidder_index` is in its book.
    pub fn list_stored_bids(&self, id: AuctionId, bidder_index: u32) -> Option<Vec<StoredBid>> {
        let create_bid = |it: &BidVersion| StoredBid {
            bid_id: it.get_bid_id(),
            version: it.version,
            is_withdrawn: it.payload.is_none(),
            payload: it.payload.as_deref().unwrap_or_default().to_vec(),
        };
        Some(self.get_open_versions(id, bidder_index)?.iter().map(create_bid).collect())
    }

    /// Removes the bidder's versions in an open auction that `is_replaced` accepts, and returns them.
    /// Appends the result of `create_version` for them and the next position, and updates the counts.
    pub(super) fn replace_versions(
        &mut self,
        id: AuctionId,
        bidder: Party,
        is_replaced: impl Fn(&BidVersion) -> bool,
        create_version: impl FnOnce(&[BidVersion], u64) -> BidVersion,
    ) -> Vec<BidVersion> {
        let auction = Arc::make_mut(&mut self.auctions[&id]);
        let book = &mut self.open_books[&(auction.summary.cutoff_ms, id)];
        let create_bidder = || Arc::new(Bidder { key: bidder.key, versions: Vec::new() });
        let own = Arc::make_mut(book.bidders.entry(bidder.index).or_insert_with(create_bidder));
        if own.versions.is_empty() {
            self.usage.add_bidder(id, bidder.index);
        }
        let versions = own.versions.extract_if(.., |other| is_replaced(other)).collect();
        let replaced = Bidder { key: bidder.key, versions };
        let version = create_version(&replaced.versions, auction.summary.event_count);
        let early_change = i64::from(version.is_early_withdrawal())
            - i64::from(replaced.count_early_withdrawals());
        let change = version.count_bids() as i32 - replaced.count_bids() as i32;
        own.versions.push(version);
        self.usage.add_early_withdrawals(bidder.index, early_change);
        self.usage.add_bids(auction, bidder.index, change.into());
        auction.summary.bid_count = auction.summary.bid_count.strict_add_signed(change);
        self.bid_count = self.bid_count.strict_add_signed(change);
        let auctioneer = auction.summary.auctioneer;
        match change {
            1.. => *self.slot_counts.entry(auctioneer).or_default() += change.unsigned_abs(),
            ..0 => self.release_slots(auctioneer, change.unsigned_abs()),
            0 => {}
        }
        replaced.versions
    }
}
