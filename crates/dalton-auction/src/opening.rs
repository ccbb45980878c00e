//! Decrypts the single bids and ladders that are in force at the cutoff.
//!
//! A bid opens into *slots*, one per step of its padded size, so that their number is known before
//! the decryption. Padding, and all slots of a malformed or unopened bid, are `None`.

use dalton_sealing::{SealedBid, decrypt_bids, unlock_bid_keys};
use dalton_types::{AuctionId, BidContent, BidKey, ChainId, OpeningKey, PublicKey};

/// A single bid or a step of a ladder. A ladder that is malformed or unopened has one step.
#[derive(Clone, Copy, Debug)]
pub struct OpenedStep {
    pub slot: u32,
    /// For a step of a ladder, its index.
    pub bid_id: u32,
    pub version: u32,
    pub content: Option<BidContent>,
}

/// Returns the slots of the final bids of one bidder, which must be in ledger order.
pub fn open_contents(
    opening_key: &OpeningKey,
    chain_id: ChainId,
    auction_id: AuctionId,
    bidder: &PublicKey,
    bids: &[SealedBid<'_>],
) -> Vec<Option<BidContent>> {
    decrypt_contents(&unlock_bid_keys(opening_key, [bids]), chain_id, auction_id, bidder, bids)
}

/// Acts as [`open_contents`], given the bidder's unlocked keys.
pub fn decrypt_contents(
    bid_keys: &[Option<BidKey>],
    chain_id: ChainId,
    auction_id: AuctionId,
    bidder: &PublicKey,
    bids: &[SealedBid<'_>],
) -> Vec<Option<BidContent>> {
    let mut slots = Vec::with_capacity(bids.iter().map(SealedBid::get_size).sum());
    let plaintexts = decrypt_bids(bid_keys, chain_id, auction_id, bidder, bids);
    for (bid, plaintext) in bids.iter().zip(plaintexts) {
        let end_index = slots.len() + bid.get_size();
        let steps = plaintext.and_then(|plaintext| bid.decode_steps(&plaintext));
        slots.extend(steps.into_iter().flatten().map(Some));
        slots.resize(end_index, None);
    }
    slots
}

/// Yields the steps of `bids`, whose slots start at `first_slot`, each with the tag of its bid.
pub fn iter_opened_steps<'a, Tag: Copy>(
    bids: impl Iterator<Item = (Tag, SealedBid<'a>)>,
    mut first_slot: u32,
    get_content: impl Fn(u32) -> Option<BidContent> + Copy,
) -> impl Iterator<Item = (Tag, OpenedStep)> {
    bids.flat_map(move |(tag, bid)| {
        let slots = first_slot..first_slot + bid.get_size() as u32;
        first_slot = slots.end;
        slots.zip(0..).map_while(move |(slot, index)| {
            let (bid_id, content) = (bid.bid_id.unwrap_or(index), get_content(slot));
            let step = OpenedStep { slot, bid_id, version: bid.version, content };
            (index == 0 || content.is_some()).then_some((tag, step))
        })
    })
}
