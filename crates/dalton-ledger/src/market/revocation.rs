//! Erases the bids of a removed key or a frozen account from the open books.
//!
//! Withdrawals are erased too, and the ids become unused. So a thief who has used up an account's
//! ids, versions or amendments does not keep it out of the auction.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionId, BidRevocation, LedgerEvent, MIN_CUTOFF_NOTICE_MS, PublicKey, Timestamp, Transaction,
};

use super::book::{BidVersion, Bidder};
use super::{MarketExecution, Party};
use crate::collections::PersistentMap;

/// The signers of each single bid's latest version, by `bid_id`, unless the account's first key alone signed.
type SignersByBid = BTreeMap<u32, Arc<[PublicKey]>>;

/// By unfinished auction and account index.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BidSigners(PersistentMap<AuctionId, PersistentMap<u32, Arc<SignersByBid>>>);

impl BidSigners {
    pub(super) fn remove_auction(&mut self, id: AuctionId) {
        self.0.remove(&id);
    }

    /// Returns the keys that signed `version` of `account`, or `None` if its first key alone did.
    pub(super) fn find_signers<'a>(
        &'a self,
        id: AuctionId,
        account: u32,
        version: &'a BidVersion,
    ) -> Option<&'a [PublicKey]> {
        match &version.ladder {
            Some(origin) => origin.signers.as_deref(),
            None => Some(self.0.get(&id)?.get(&account)?.get(&version.bid_id)?),
        }
    }

    pub(super) fn remove_bids(&mut self, id: AuctionId, account: u32, versions: &[BidVersion]) {
        for bid_id in versions.iter().filter_map(BidVersion::get_bid_id) {
            if let Some(signers) = self.find_signers_mut(id, account) {
                signers.remove(&bid_id);
            }
        }
    }

    fn find_signers_mut(&mut self, id: AuctionId, account: u32) -> Option<&mut SignersByBid> {
        self.0.get(&id)?.get(&account)?;
        Some(Arc::make_mut(&mut self.0[&id][&account]))
    }
}

impl MarketExecution<'_> {
    /// Must be called for each accepted bid or withdrawal of an account that has changed its keys.
    pub fn record_bid_signers(&mut self, account: Party, transaction: &Transaction) {
        use dalton_types::Operation::{Bid, WithdrawBid};
        let (Bid { auction_id, bid_id, .. } | WithdrawBid { auction_id, bid_id, .. }) =
            transaction.get_body().operation
        else {
            return;
        };
        let all_signers = &mut self.market.bid_signers;
        if transaction.iter_signers().eq([account.key]) {
            if let Some(signers) = all_signers.find_signers_mut(auction_id, account.index) {
                signers.remove(&bid_id);
            }
        } else if self.market.auctions.contains_key(&auction_id) {
            let signers =
                all_signers.0.entry(auction_id).or_default().entry(account.index).or_default();
            Arc::make_mut(signers).insert(bid_id, transaction.iter_signers().collect());
        }
    }

    /// Like a withdrawal, this takes effect until the cutoff.
    pub fn revoke_key_bids(&mut self, account: Party, key: PublicKey) {
        self.revoke_bids(account, Timestamp(0), |signers| signers.contains(&key));
    }

    /// Spares near cutoffs that no halt moves, so that an operator cannot select the bidders at the last moment.
    pub fn revoke_frozen_bids(&mut self, account: Party) {
        self.revoke_bids(account, self.time_ms.add_ms(MIN_CUTOFF_NOTICE_MS), |_| true);
    }

    fn revoke_bids(
        &mut self,
        account: Party,
        first_cutoff_ms: Timestamp,
        is_revoked: impl Fn(&[PublicKey]) -> bool,
    ) {
        for id in Vec::from_iter(self.market.usage.iter_book_ids(account.index).copied()) {
            let market = &mut self.market;
            let Some(summary) = market.get_auction(&id).map(|auction| auction.summary) else {
                continue;
            };
            let book = market.open_books.get_mut(&(summary.cutoff_ms, id));
            let is_held = market.halt.moves_cutoff((summary.cutoff_ms, id));
            let Some(book) = book.filter(|_| is_held || summary.cutoff_ms >= first_cutoff_ms)
            else {
                continue;
            };
            let own = Arc::make_mut(&mut book.bidders[&account.index]);
            let versions = own.versions.extract_if(.., |version| {
                let signers = market.bid_signers.find_signers(id, account.index, version);
                is_revoked(signers.unwrap_or(&[account.key]))
            });
            let revoked = Bidder { key: account.key, versions: versions.collect() };
            if revoked.versions.is_empty() {
                continue;
            }
            let bid_ids = revoked.versions.iter().filter_map(BidVersion::get_bid_id).collect();
            let has_ladder = revoked.find_ladder_rank().is_some();
            market.bid_signers.remove_bids(id, account.index, &revoked.versions);
            let is_last = own.versions.is_empty();
            if is_last {
                book.bidders.remove(&account.index);
            }
            market.usage.release_versions(&market.auctions[&id], account.index, &revoked, is_last);
            market.bid_count -= revoked.count_bids();
            market.release_slots(summary.auctioneer, revoked.count_bids());
            let (bidder, event_count) = (account.key, summary.event_count);
            let revocation =
                BidRevocation { auction_id: id, bidder, event_count, bid_ids, has_ladder };
            let rules_version = self.rules_version;
            let summary = &mut self.edit_auction(id).summary;
            summary.bid_count -= revoked.count_bids();
            summary.record_revocation(rules_version);
            self.events.push(LedgerEvent::BidsRevoked { revocation });
        }
    }
}
