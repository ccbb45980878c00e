//! A bidder's single bids and ladder in an open auction, and the counter of their versions.

use dalton_sealing::{BidSealer, SealedBid, SealingError};
use dalton_types::{
    AuctionId, BidContent, BidSigner, ChainId, OpenBid, PublicKey, SealedAuction, StoredBid,
};

use crate::approvals::BidDisclosure;
use crate::protocol::{StateAnswer, StateQuery};
use crate::{Client, LookupError, StateAtHeight};

/// Returns the lowest version with which a ladder replaces all of `bids`.
pub fn compute_ladder_version(bids: &[StoredBid]) -> u32 {
    // A withdrawal of all versions only retires its `bid_id`.
    let is_retired =
        |bid: &StoredBid| bid.is_withdrawn && bid.bid_id.is_some() && bid.version == u32::MAX;
    let versions = bids.iter().filter(|bid| !is_retired(bid)).map(|bid| bid.version);
    versions.max().unwrap_or(0).saturating_add(1)
}

/// Returns the version of a new single bid: 1, or the first that the ladder does not supersede.
pub fn compute_first_bid_version(bids: &[StoredBid]) -> u32 {
    bids.iter()
        .find(|bid| bid.bid_id.is_none())
        .map_or(1, |ladder| ladder.version.saturating_add(1))
}

/// Decrypts the bids that `bidder` has sealed or proposed, before the cutoff and without a lookup.
/// An element is `None` if its bid is withdrawn or malformed, or if another key has sealed it.
pub fn open_stored_bids(
    bidder: &dyn BidSigner,
    chain_id: ChainId,
    auction: &SealedAuction,
    bids: &[StoredBid],
) -> Result<Vec<Option<Vec<BidContent>>>, SealingError> {
    let (auction_id, sealing_key) = (auction.summary.id, auction.sealing_key);
    let disclosure = BidDisclosure::derive(bidder, chain_id, auction_id, sealing_key)?;
    let sealers = [
        BidSealer::new(bidder, chain_id, auction_id, &sealing_key)?,
        disclosure.create_sealer(bidder.get_account(), chain_id, auction_id)?,
    ];
    let open_bid = |bid| sealers.iter().find_map(|sealer| sealer.open_steps(SealedBid::from(bid)));
    Ok(bids.iter().map(open_bid).collect())
}

impl Client {
    /// Returns an auction, and at the same height the bidder's bids in it, or none unless it is open.
    /// Before rules version 6, their payloads are empty.
    pub async fn get_auction_with_stored_bids(
        &self,
        auction_id: AuctionId,
        bidder: PublicKey,
    ) -> Result<(StateAtHeight<SealedAuction>, Vec<StoredBid>), LookupError> {
        let result = self.require_rules_version_6("ladders").await;
        if let Err(LookupError::RulesVersionTooLow(_)) = result {
            let (auction, bids) = self.get_auction_with_bids(auction_id, bidder).await?;
            let convert_bid = |OpenBid { bid_id, version, is_withdrawn }| StoredBid {
                bid_id: Some(bid_id),
                version,
                is_withdrawn,
                payload: Vec::new(),
            };
            return Ok((auction, bids.into_iter().map(convert_bid).collect()));
        }
        result?;
        let queries =
            [StateQuery::SealedAuction(auction_id), StateQuery::StoredBids { auction_id, bidder }];
        let (height, answers) = self.query_states(&queries).await?;
        let [StateAnswer::SealedAuctions(auctions), StateAnswer::StoredBids(bids)] = &answers[..]
        else {
            unreachable!("an honest validator has signed each answer");
        };
        Ok((StateAtHeight { height, value: auctions.first().copied() }, bids.clone()))
    }

    /// Returns the open auctions in which `bidder` has a bid in force after a block later than this call.
    pub async fn list_auctions_with_bids(
        &self,
        bidder: PublicKey,
    ) -> Result<Vec<AuctionId>, LookupError> {
        self.wait_for_current_block().await?;
        self.require_rules_version_6("ladders").await?;
        let auctions = self.list_all_sealed_auctions().await?;
        let summaries = auctions.iter().map(|auction| &auction.summary);
        let mut ids = Vec::from_iter(
            summaries.filter(|it| it.closing.is_none() && it.bid_count > 0).map(|it| it.id),
        );
        let queries = ids.iter().map(|&auction_id| StateQuery::StoredBids { auction_id, bidder });
        let mut answers = self.query_states(&Vec::from_iter(queries)).await?.1.into_iter();
        ids.retain(|_| {
            matches!(answers.next(), Some(StateAnswer::StoredBids(bids)) if bids.iter().any(|bid| !bid.is_withdrawn))
        });
        Ok(ids)
    }
}
