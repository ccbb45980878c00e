//! Queries of sealed auctions and loans, and the interface to the workers that open bids.

use std::ops::Bound;

use dalton_types::{
    AuctionId, CreditCursor, CreditUsage, CutoffHold, Height, Loan, LoanId, OpenBid, OpeningKey,
    PublicKey, SealedAuction, SealingKey, StoredBid,
};

use super::Ledger;
use crate::{HeightUnavailable, OpeningJob};

impl Ledger {
    pub fn get_sealed_auction_at(
        &self,
        id: &AuctionId,
        height: Height,
    ) -> Result<Option<SealedAuction>, HeightUnavailable> {
        Ok(self.get_head_at(height)?.market.get_auction(id).copied())
    }

    pub fn list_cutoff_holds_at(
        &self,
        height: Height,
    ) -> Result<Vec<CutoffHold>, HeightUnavailable> {
        Ok(self.get_head_at(height)?.market.list_cutoff_holds())
    }

    /// Returns the retained auctions in id order.
    pub fn iter_sealed_auctions_at(
        &self,
        height: Height,
    ) -> Result<impl Iterator<Item = &SealedAuction>, HeightUnavailable> {
        Ok(self.get_head_at(height)?.market.iter_auctions())
    }

    /// Returns the bidder's single bids in ledger order, or none if the auction is not open.
    pub fn list_open_bids_at(
        &self,
        id: AuctionId,
        bidder: &PublicKey,
        height: Height,
    ) -> Result<Vec<OpenBid>, HeightUnavailable> {
        let (market, index) =
            (&self.get_head_at(height)?.market, self.state.accounts.find_index(bidder));
        Ok(index.and_then(|index| market.list_open_bids(id, index)).unwrap_or_default())
    }

    /// As [`Self::list_open_bids_at`], with the ladder and the payloads.
    pub fn list_stored_bids_at(
        &self,
        id: AuctionId,
        bidder: &PublicKey,
        height: Height,
    ) -> Result<Vec<StoredBid>, HeightUnavailable> {
        let (market, index) =
            (&self.get_head_at(height)?.market, self.state.accounts.find_index(bidder));
        Ok(index.and_then(|index| market.list_stored_bids(id, index)).unwrap_or_default())
    }

    pub fn get_credit_usage_at(
        &self,
        auctioneer: &PublicKey,
        entry: CreditCursor,
        height: Height,
    ) -> Result<Option<CreditUsage>, HeightUnavailable> {
        let market = &self.get_head_at(height)?.market;
        let find_first = |index| market.iter_credit_usage(index, Bound::Included(entry)).next();
        let first = self.state.accounts.find_index(auctioneer).and_then(find_first);
        Ok(first.filter(|usage| CreditCursor::from(usage) == entry))
    }

    /// Returns the first `limit` entries after `after` in the auctioneer's bidder lists.
    pub fn list_credit_usage_at(
        &self,
        auctioneer: &PublicKey,
        after: Option<CreditCursor>,
        limit: usize,
        height: Height,
    ) -> Result<Vec<CreditUsage>, HeightUnavailable> {
        let market = &self.get_head_at(height)?.market;
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let indexes = self.state.accounts.find_index(auctioneer).into_iter();
        Ok(indexes.flat_map(|index| market.iter_credit_usage(index, start)).take(limit).collect())
    }

    /// Returns the loan with its interest as of the block at `height`.
    pub fn get_loan_at(
        &self,
        id: LoanId,
        height: Height,
    ) -> Result<Option<Loan>, HeightUnavailable> {
        let head = self.get_head_at(height)?;
        Ok(head.market.loans.get_loan(id, head.time_ms))
    }

    /// Returns the first `limit` loans after `after` in which `account` lends or borrows, in id order.
    pub fn list_loans_at(
        &self,
        account: &PublicKey,
        after: Option<LoanId>,
        limit: usize,
        height: Height,
    ) -> Result<Vec<Loan>, HeightUnavailable> {
        let head = self.get_head_at(height)?;
        let iter_loans = |index| head.market.loans.iter_account_loans(index, after, head.time_ms);
        let index = self.state.accounts.find_index(account);
        Ok(index.into_iter().flat_map(iter_loans).take(limit).collect())
    }

    /// Returns the money that is in no balance because auctions or a round of collection hold it.
    pub fn sum_auction_held_cents(&self) -> u128 {
        self.state.head.market.sum_held_cents()
    }

    /// Returns the auctions whose closing block has committed and that have no opening key. None of
    /// them can take another bid.
    pub fn list_auctions_awaiting_key(&self) -> Vec<(AuctionId, SealingKey)> {
        self.state.head.market.list_auctions_awaiting_key()
    }

    /// Lets workers start before the key commits, and spares execution its verification.
    /// `opening_key` must have passed [`dalton_sealing::verify_opening_key`].
    pub fn cache_opening_key(&self, id: AuctionId, opening_key: OpeningKey) {
        self.state.head.market.cache_opening_key(id, opening_key);
    }

    /// Returns the jobs of the auctions whose opening key is known, in the order of execution.
    pub fn list_opening_jobs(&self) -> Vec<OpeningJob> {
        self.state.head.market.list_opening_jobs(&self.state.context.validators)
    }
}
