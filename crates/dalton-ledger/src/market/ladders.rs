//! Replaces all of a bidder's bids in several auctions, or in none.
//!
//! In each auction a bidder has at most one ladder, and the greatest pair of version and transaction
//! id wins. A ladder erases the single bids with no greater version and makes later ones stale, and
//! no single bid alters a ladder. Within the limits, the bids in force therefore do not depend on
//! the order in which the transactions arrive.

use std::sync::Arc;

use dalton_sealing::{SealedBid, exceeds_key_limit};
use dalton_types::{
    AuctionPhase, Citations, CloseStatus, Ladder, LedgerEvent, SealedAuction, SkippedLadder,
    SkippedLadders, Transaction, TransactionId, TransactionResult, ValidatorMask, find_ladder_size,
    find_padded_size,
};

use super::book::{BidHistory, BidVersion, Bidder, LadderOrigin};
use super::{MarketExecution, Party};

/// The sender of a transaction with ladders.
#[derive(Clone, Copy)]
struct Sender {
    bidder: Party,
    balance_cents: u64,
    transaction_id: TransactionId,
}

impl MarketExecution<'_> {
    pub fn replace_ladders(
        &mut self,
        transaction: &Transaction,
        bidder: Party,
        balance_cents: u64,
    ) -> TransactionResult {
        let result = self.store_all_ladders(transaction, bidder, balance_cents);
        if result == TransactionResult::BidLate {
            self.record_late_ladders(transaction);
        }
        result
    }

    /// A validator that is unconfirmed in a closed auction may have accepted `transaction` in time. The
    /// auctions that are still open lose their ladders with it, so it is unconfirmed in those too.
    fn record_late_ladders(&mut self, transaction: &Transaction) {
        let iter_ids = || transaction.get_body().operation.iter_bid_auctions();
        let mut validators = ValidatorMask::EMPTY;
        for SealedAuction { summary, .. } in
            iter_ids().filter_map(|id| self.market.get_auction(&id))
        {
            // No validator can have accepted it before the cutoff if it expires that late.
            if summary.closing.is_some()
                && !transaction.get_id().expires_too_far_after(summary.cutoff_ms)
            {
                validators |= match summary.close_status {
                    Some(CloseStatus::Missed) => {
                        Citations::cite_everyone(&self.context.validators).voters
                    }
                    _ => summary.unconfirmed_validators.unwrap_or_default(),
                };
            }
        }
        if !validators.is_empty() {
            iter_ids().for_each(|id| self.record_dropped_bids(id, validators));
        }
    }

    /// Checks every ladder of `transaction` before it stores any.
    fn store_all_ladders(
        &mut self,
        transaction: &Transaction,
        bidder: Party,
        balance_cents: u64,
    ) -> TransactionResult {
        let transaction_id = transaction.get_id();
        let sender = Sender { bidder, balance_cents, transaction_id };
        let (mut accepted, mut skipped, mut added_count) = (Vec::new(), Vec::new(), 0);
        let ladders = transaction.get_body().operation.iter_ladders();
        for ladder in ladders.clone() {
            match self.check_ladder(sender, ladder, added_count) {
                Ok(growth) => {
                    added_count += growth;
                    accepted.push(ladder);
                }
                Err(cause)
                    if ladder.payload.is_empty() || cause == TransactionResult::StaleBidVersion =>
                {
                    skipped.push(SkippedLadder { auction_id: ladder.auction_id, cause })
                }
                Err(cause) => return cause,
            }
        }
        if accepted.is_empty()
            && let Some(first) = skipped.first()
        {
            // Ladders with steps are skipped only if stale, and an empty one must not hide that.
            let has_steps = ladders.clone().any(|ladder| !ladder.payload.is_empty());
            return if has_steps { TransactionResult::StaleBidVersion } else { first.cause };
        }
        let is_first_key = transaction.iter_signers().eq([bidder.key]);
        let signers = (!is_first_key).then(|| transaction.iter_signers().collect());
        let origin = Arc::new(LadderOrigin { transaction_id, signers });
        // One result for every mix of ladders, because each of their auctioneers reads it.
        let result = TransactionResult::BidInTime;
        for ladder in accepted {
            self.store_ladder(bidder, ladder, &origin);
            let entry = transaction.create_event_entry(ladder.auction_id, result);
            self.record_bid_event(ladder.auction_id, entry);
        }
        if !skipped.is_empty() {
            let skipped = SkippedLadders { bidder: bidder.key, transaction_id, ladders: skipped };
            self.events.push(LedgerEvent::LaddersSkipped { skipped });
        }
        result
    }

    /// Returns how many bids `ladder` adds to the limits, after the `added_count` of the
    /// transaction's earlier ladders.
    fn check_ladder(
        &self,
        sender: Sender,
        ladder: &Ladder,
        added_count: u32,
    ) -> Result<u32, TransactionResult> {
        let auction = self.market.get_auction(&ladder.auction_id);
        let auction =
            auction.filter(|it| it.has_rules_version_2).ok_or(TransactionResult::UnknownAuction)?;
        if auction.phase != AuctionPhase::Open {
            return Err(TransactionResult::BidLate);
        } else if self.time_ms < auction.summary.open_ms {
            return Err(TransactionResult::BidBeforeOpen);
        }
        let book = &self.market.open_books[&(auction.summary.cutoff_ms, ladder.auction_id)];
        let own = book.bidders.get(&sender.bidder.index).map(Arc::as_ref);
        // A bidder that has lost its eligibility may still withdraw.
        if !self.market.is_eligible(book, &auction.terms, sender.bidder)
            && (!ladder.payload.is_empty() || own.is_none())
        {
            return Err(TransactionResult::BidderNotEligible);
        }
        let rank = (ladder.version, sender.transaction_id);
        if own.and_then(Bidder::find_ladder_rank).is_some_and(|latest| rank <= latest) {
            return Err(TransactionResult::StaleBidVersion);
        }
        let versions = own.map_or(&[][..], |own| &own.versions);
        self.check_ladder_limits(auction, sender, versions, ladder, added_count)
            .ok_or(TransactionResult::LimitExceeded)
    }

    /// As [`Self::check_ladder`]. `versions` are those of the sender in the auction.
    fn check_ladder_limits(
        &self,
        auction: &SealedAuction,
        Sender { bidder, balance_cents, .. }: Sender,
        versions: &[BidVersion],
        ladder: &Ladder,
        added_count: u32,
    ) -> Option<u32> {
        let (market, terms) = (&self.market, &auction.terms);
        let replaced = versions.iter().filter(|it| it.is_replaced_by(ladder));
        let is_backed = market.is_backed(terms, bidder.index, balance_cents);
        let has_event_room = self.has_room_for_event(auction, is_backed, versions);
        let Some(size) = find_ladder_size(&ladder.payload) else {
            // Bids in force can always be withdrawn.
            let is_permitted = replaced.clone().any(|it| it.payload.is_some())
                || (has_event_room
                    && (replaced.clone().next().is_some()
                        || market.usage.has_room_for_early_withdrawal(bidder.index, self.holders)));
            return is_permitted.then_some(0);
        };
        let growth = (size as u32).saturating_sub(replaced.map(BidVersion::count_bids).sum());
        let remaining = versions.iter().filter(|it| !it.is_replaced_by(ladder));
        let max_size = find_padded_size(terms.clearing.max_bids_per_bidder as usize);
        let has_room = has_event_room
            && max_size.is_none_or(|max_size| size <= max_size)
            && !exceeds_key_limit(
                SealedBid::from(ladder),
                remaining.filter_map(BidVersion::get_bid),
            )
            && (growth == 0
                || market.has_room_for_bids(
                    auction,
                    bidder.index,
                    added_count + growth,
                    is_backed,
                    self.holders,
                ));
        has_room.then_some(growth)
    }

    fn store_ladder(&mut self, bidder: Party, ladder: &Ladder, origin: &Arc<LadderOrigin>) {
        let id = ladder.auction_id;
        let replaced = self.market.replace_versions(
            id,
            bidder,
            |other| other.is_replaced_by(ladder),
            |replaced, position| {
                let histories = replaced.iter().filter_map(|version| version.history);
                let earlier_count: u32 = histories.map(|history| history.event_count).sum();
                let has_bid = !ladder.payload.is_empty();
                BidVersion {
                    bid_id: 0,
                    version: ladder.version,
                    position,
                    payload: has_bid.then(|| ladder.payload[..].into()),
                    history: Some(BidHistory { event_count: earlier_count + 1, has_bid }),
                    ladder: Some(Arc::clone(origin)),
                }
            },
        );
        self.market.bid_signers.remove_bids(id, bidder.index, &replaced);
    }
}

impl BidVersion {
    /// `ladder` must not be stale.
    fn is_replaced_by(&self, ladder: &Ladder) -> bool {
        self.version <= ladder.version
    }
}
