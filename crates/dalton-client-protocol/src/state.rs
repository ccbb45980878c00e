//! Queries about the ledger state, which validators answer with a signed statement.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AccountLimits, AccountProfile, AuctionId, BookedBalance, CreditCursor, CreditUsage, CutoffHold,
    Loan, LoanId, MoneySupply, OpenBid, PublicKey, SealedAuction, StoredBid, Timestamp,
    UpgradeState,
};
use serde::Serialize;

/// The most auctions, loans or credit lines in one answer. A shorter list is the last page.
pub const PAGE_LENGTH: usize = 64;

/// A position in the list of auctions, which is in descending order of cutoff and then of id.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct AuctionCursor {
    pub cutoff_ms: Timestamp,
    pub auction_id: AuctionId,
}

impl From<&SealedAuction> for AuctionCursor {
    fn from(auction: &SealedAuction) -> Self {
        Self { cutoff_ms: auction.summary.cutoff_ms, auction_id: auction.summary.id }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum StateQuery {
    SealedAuction(AuctionId),
    /// The auctions that follow `after`, latest cutoff first.
    SealedAuctions {
        after: Option<AuctionCursor>,
    },
    Loan(LoanId),
    /// The loans of which `account` is the lender or the borrower, in ascending order of id.
    Loans {
        account: PublicKey,
        after: Option<LoanId>,
    },
    /// All of the bidder's single bids in ledger order, or none if the auction is not open.
    OpenBids {
        auction_id: AuctionId,
        bidder: PublicKey,
    },
    AccountProfile(PublicKey),
    MoneySupply,
    Upgrade,
    /// The answer is `None` for the few blocks of a settlement or a collection of the account.
    BookedBalance(PublicKey),
    /// All of them, without pages. Validators before release 0.6.0 cannot decode it.
    HeldCutoffs,
    /// As [`Self::OpenBids`], with the ladder and the sealed payloads. From release 0.7.0.
    StoredBids {
        auction_id: AuctionId,
        bidder: PublicKey,
    },
    /// From release 0.7.0, like the next two.
    AccountLimits(PublicKey),
    /// The entries of all of the auctioneer's bidder lists that follow `after`.
    CreditLines {
        auctioneer: PublicKey,
        after: Option<CreditCursor>,
    },
    /// One entry, which the bidder may read too.
    CreditLine {
        auctioneer: PublicKey,
        bidder_list: u32,
        bidder: PublicKey,
    },
}

/// A query for one id is answered by a list of at most one element.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum StateAnswer {
    SealedAuctions(Vec<SealedAuction>),
    Loans(Vec<Loan>),
    OpenBids(Vec<OpenBid>),
    AccountProfiles(Vec<AccountProfile>),
    MoneySupply(MoneySupply),
    Upgrade(UpgradeState),
    BookedBalance(Option<BookedBalance>),
    HeldCutoffs(Vec<CutoffHold>),
    StoredBids(Vec<StoredBid>),
    AccountLimits(Vec<AccountLimits>),
    CreditLines(Vec<CreditUsage>),
}
