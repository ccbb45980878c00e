//! What execution reports besides the results of transactions.
//!
//! A variant's position is its encoding: add variants only at the end.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AuctionId, BidRevocation, BidderSettlement, Height, Loan, PublicKey, SealedAuction,
    ValidatorIndex,
};

/// An event with an `auction` or a `loan` holds its state just after the event.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum LedgerEvent {
    /// The block has a transaction or another event of a sealed auction that has no result yet.
    /// These link an auction's blocks, so that its history is found without reading any other.
    AuctionActivity {
        auction_id: AuctionId,
        /// The previous such block; `None` in the block that creates the auction.
        previous_height: Option<Height>,
        /// How many of the block's transactions joined the auction's event list. Those are all bids,
        /// withdrawals and applied ladders that name it, unless the block has its
        /// [`Self::AuctionFinished`].
        new_event_count: u32,
    },
    AuctionCreated {
        auction: Box<SealedAuction>,
    },
    /// The outage rule or a [`crate::Operation::PostponeAuction`] has moved the cutoff.
    AuctionExtended {
        auction: Box<SealedAuction>,
    },
    AuctionClosed {
        auction: Box<SealedAuction>,
    },
    /// A large auction settles its bidders over several blocks.
    BidderSettled {
        settlement: BidderSettlement,
    },
    /// The auction is settled or voided. This precedes the block's transactions, so the auction's
    /// event list holds none of them.
    AuctionFinished {
        auction: Box<SealedAuction>,
    },
    /// A partial or full repayment, or the collection at maturity.
    LoanPayment {
        loan: Box<Loan>,
        /// The part of the principal that this payment repays.
        principal_cents: u64,
        /// What moved from the borrower to the lender.
        paid_cents: u64,
    },
    LoanDefaulted {
        loan: Box<Loan>,
    },
    /// The state drops a loan that is still in default. This event is the record of the claim.
    LoanWrittenOff {
        loan: Box<Loan>,
    },
    /// An update has removed `validator`, and paid what was left of its bond. From rules version 3 on.
    BondRefunded {
        validator: ValidatorIndex,
        recipient: PublicKey,
        amount_cents: u64,
    },
    BidsRevoked {
        revocation: BidRevocation,
    },
    /// Only the bidder and auditors may read this, and no auctioneer.
    LaddersSkipped {
        skipped: crate::SkippedLadders,
    },
}

impl LedgerEvent {
    /// Returns the accounts in whose statements it is. Archive indexes depend on it, so it must not
    /// change.
    pub fn list_accounts(&self) -> [Option<PublicKey>; 2] {
        match self {
            Self::AuctionActivity { .. } => [None, None],
            Self::AuctionCreated { auction }
            | Self::AuctionExtended { auction }
            | Self::AuctionClosed { auction }
            | Self::AuctionFinished { auction } => [Some(auction.summary.auctioneer), None],
            Self::BidderSettled { settlement } => [Some(settlement.bidder), None],
            Self::LoanPayment { loan, .. }
            | Self::LoanDefaulted { loan }
            | Self::LoanWrittenOff { loan } => [Some(loan.lender), Some(loan.borrower)],
            Self::BidsRevoked { revocation } => [Some(revocation.bidder), None],
            Self::LaddersSkipped { skipped } => [Some(skipped.bidder), None],
            Self::BondRefunded { recipient, .. } => [Some(*recipient), None],
        }
    }

    /// Returns whether only its accounts, its auctioneer and auditors may read it.
    pub fn is_private(&self) -> bool {
        match self {
            Self::AuctionActivity { .. }
            | Self::AuctionCreated { .. }
            | Self::AuctionExtended { .. }
            | Self::AuctionClosed { .. }
            | Self::AuctionFinished { .. } => false,
            Self::BidderSettled { .. }
            | Self::LoanPayment { .. }
            | Self::LoanDefaulted { .. }
            | Self::LoanWrittenOff { .. }
            | Self::BidsRevoked { .. }
            | Self::LaddersSkipped { .. }
            | Self::BondRefunded { .. } => true,
        }
    }

    /// Returns the auction's state after an event that changes its phase or its times.
    pub fn get_auction(&self) -> Option<&SealedAuction> {
        match self {
            Self::AuctionCreated { auction }
            | Self::AuctionExtended { auction }
            | Self::AuctionClosed { auction }
            | Self::AuctionFinished { auction } => Some(auction),
            _ => None,
        }
    }

    pub fn is_result_of(&self, id: AuctionId) -> bool {
        matches!(self, Self::AuctionFinished { auction } if auction.summary.id == id)
    }

    pub fn is_settlement_of(&self, id: AuctionId) -> bool {
        self.get_settlement().is_some_and(|settlement| settlement.auction_id == id)
    }

    /// Returns whether it is the settlement of `bidder` in the auction, or the result for `None`.
    pub fn is_outcome_of(&self, id: AuctionId, bidder: Option<PublicKey>) -> bool {
        match self.get_settlement() {
            Some(settlement) => (settlement.auction_id, Some(settlement.bidder)) == (id, bidder),
            None => bidder.is_none() && self.is_result_of(id),
        }
    }

    pub fn get_settlement(&self) -> Option<&BidderSettlement> {
        match self {
            Self::BidderSettled { settlement } => Some(settlement),
            _ => None,
        }
    }

    pub fn get_revocation(&self) -> Option<&BidRevocation> {
        match self {
            Self::BidsRevoked { revocation } => Some(revocation),
            _ => None,
        }
    }

    /// Returns the auction that the event belongs to.
    pub fn get_auction_id(&self) -> Option<AuctionId> {
        Some(match self {
            Self::AuctionActivity { auction_id, .. } => *auction_id,
            Self::AuctionCreated { auction }
            | Self::AuctionExtended { auction }
            | Self::AuctionClosed { auction }
            | Self::AuctionFinished { auction } => auction.summary.id,
            Self::BidsRevoked { revocation } => revocation.auction_id,
            Self::BidderSettled { settlement } => settlement.auction_id,
            Self::LoanPayment { loan, .. }
            | Self::LoanDefaulted { loan }
            | Self::LoanWrittenOff { loan } => loan.id.auction_id,
            Self::BondRefunded { .. } | Self::LaddersSkipped { .. } => return None,
        })
    }
}
