//! A sealed auction as the ledger reports it, and what it awards each bidder.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AuctionId, AuctionSummary, AuctionTerms, Height, OpeningKey, Proration, PublicKey, SealingKey,
    Timestamp, encode,
};

/// An auction of rules version 2 adds a refused bid or withdrawal to its event list only while that
/// has fewer than this many events beyond one per bid.
pub const MAX_RECORDED_REFUSALS: u64 = 1 << 14;

/// An open auction whose cutoff a halt of the market moves, or moves if it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct CutoffHold {
    pub auction_id: AuctionId,
    /// Absent until the market resumes. The cutoff moves there when a block reaches the current one.
    pub final_cutoff_ms: Option<Timestamp>,
    /// Whether the cutoff moves even if the market resumes now. Otherwise that depends on the halt's end.
    pub is_held: bool,
}

/// The plaintext of a sealed bid.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BidContent {
    pub amount_cents: u64,
    /// `None` makes the bid noncompetitive.
    pub rate_ppm: Option<i32>,
}

impl BidContent {
    /// Returns the encoding, padded with zeros so that its length reveals nothing.
    pub fn to_plaintext(self) -> [u8; 32] {
        let (mut plaintext, encoding) = ([0; 32], encode(&self));
        plaintext[..encoding.len()].copy_from_slice(&encoding);
        plaintext
    }

    /// Returns `None` unless `plaintext` is the result of [`Self::to_plaintext`].
    pub fn from_plaintext(plaintext: &[u8; 32]) -> Option<Self> {
        let mut padding = &plaintext[..];
        let content = BorshDeserialize::deserialize(&mut padding).ok()?;
        padding.iter().all(|&byte| byte == 0).then_some(content)
    }
}

/// The latest version of a bid in an open auction. Its content is sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct OpenBid {
    pub bid_id: u32,
    pub version: u32,
    pub is_withdrawn: bool,
}

/// The latest version of a single bid or of the ladder in an open auction, with its sealed content.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct StoredBid {
    /// `None` for the ladder.
    pub bid_id: Option<u32>,
    pub version: u32,
    pub is_withdrawn: bool,
    /// Empty if it is withdrawn, or if a single bid's payload had the wrong length.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "schema", schemars(with = "crate::HexBytes"))]
    pub payload: Vec<u8>,
}

/// The removal of a key or a freeze has erased the latest versions of these bids, withdrawals
/// included. Their ids are unused again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BidRevocation {
    pub auction_id: AuctionId,
    pub bidder: PublicKey,
    /// The number of the auction's events that precede it.
    pub event_count: u64,
    pub bid_ids: Vec<u32>,
    /// Whether it has also erased the bidder's ladder.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_ladder: bool,
}

/// `has_ladder` is this bit of the encoded `event_count`.
const REVOKED_LADDER_BIT: u64 = 1 << 63;

impl BorshSerialize for BidRevocation {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let Self { auction_id, bidder, event_count, bid_ids, has_ladder } = self;
        if event_count & REVOKED_LADDER_BIT != 0 {
            // JSON can hold such a count, and it must not hash as the flag does.
            return BorshSerialize::serialize(&(auction_id, bidder, u64::MAX, bid_ids), writer);
        }
        let tagged_count = event_count | if *has_ladder { REVOKED_LADDER_BIT } else { 0 };
        BorshSerialize::serialize(&(auction_id, bidder, tagged_count, bid_ids), writer)
    }
}

impl BorshDeserialize for BidRevocation {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (auction_id, bidder, tagged_count, bid_ids): (_, _, u64, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (event_count, has_ladder) =
            (tagged_count & !REVOKED_LADDER_BIT, tagged_count & REVOKED_LADDER_BIT != 0);
        Ok(Self { auction_id, bidder, event_count, bid_ids, has_ladder })
    }
}

/// What came of one bid or withdrawal.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum EventStatus {
    Valid,
    Duplicate,
    BeforeOpen,
    Late,
    StaleVersion,
    WithdrawalApplied,
    Superseded,
    Withdrawn,
    MalformedPayload,
    InvalidAmount,
    InvalidRateTick,
    OutsideReserveRate,
    NoncompetitiveLimitExceeded,
    BidCountExceeded,
    /// With the bidder's earlier valid bids, the bid exceeds its funds at the cutoff.
    InsufficientFunds,
    /// With the bidder's earlier valid bids, the bid exceeds its unused credit at the cutoff.
    CreditLimitExceeded,
    /// The ledger did not record the event: the bidder was not eligible, or a limit was reached.
    Rejected,
    /// A [`BidRevocation`] has removed the bid.
    Revoked,
    /// The auction's term exceeds the limit of the key that signed the bid.
    KeyTermLimitExceeded,
    /// That key may not lend or borrow at the bid's rate, or may not bid without one.
    KeyRateLimitExceeded,
    /// With that key's earlier valid bids, the bid exceeds the key's total per auction.
    KeyTotalLimitExceeded,
    /// With the bidder's earlier valid bids, the bid exceeds its own limit for the auctioneer.
    ExposureLimitExceeded,
}

impl EventStatus {
    /// Returns whether the limits of the bid's key caused it. Only the key's account can read those.
    pub fn is_key_limit(self) -> bool {
        matches!(
            self,
            Self::KeyTermLimitExceeded | Self::KeyRateLimitExceeded | Self::KeyTotalLimitExceeded
        )
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum VoidReason {
    /// The cutoff close was missed, and the outage rule is `void` or allows no more extensions.
    MissedCutoffClose,
    /// The opening key did not commit within `opening_timeout_ms`.
    OpeningTimeout,
    /// The auctioneer would borrow, and had a defaulted loan in the closing block.
    AuctioneerInArrears,
    /// The previous block has applied a [`crate::Operation::CancelAuction`].
    Cancelled,
    /// A [`crate::ChainRecovery`] found too few shares of the sealing key.
    SharesLost,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct AuctionResult {
    /// `None` if no competitive bid has an award.
    pub stop_out_rate_ppm: Option<i32>,
    pub total_awarded_cents: u64,
    /// The rule that was applied. It differs from the term if the overallotment limit was exceeded.
    pub proration: Proration,
    /// The number of awards, which is the number of loans.
    pub award_count: u32,
    /// The number of bidders with a bid in force at the cutoff. Each has a [`BidderSettlement`].
    pub bidder_count: u32,
    pub valid_bid_count: u32,
    /// The total of the valid bids, or `u64::MAX` if it is greater.
    pub valid_bid_cents: u64,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum AuctionPhase {
    /// The cutoff has not been reached.
    Open,
    /// Closed, and waiting for the opening key.
    Closed,
    /// The opening key is on the ledger. The bids are being opened, cleared or settled.
    Opening,
    Settled {
        height: Height,
        time_ms: Timestamp,
        result: AuctionResult,
    },
    Voided {
        height: Height,
        time_ms: Timestamp,
        reason: VoidReason,
    },
}

/// A sealed auction without its bids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct SealedAuction {
    /// Its event list holds bids and withdrawals, and ends when the auction is settled or voided.
    pub summary: AuctionSummary,
    /// The terms in force: an extension or a postponement moves the cutoff and the maturity.
    pub terms: AuctionTerms,
    pub sealing_key: SealingKey,
    pub opening_key: Option<OpeningKey>,
    /// Whether a block of rules version 2 created the auction. It keeps its rules for life.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_rules_version_2: bool,
    /// Likewise. If so, a bidder's best rates are checked first, and members' own limits apply.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_rules_version_6: bool,
    pub phase: AuctionPhase,
    pub extension_count: u32,
    /// The newest block with a [`crate::LedgerEvent::AuctionActivity`] for this auction.
    pub last_activity_height: Height,
}

crate::implement_borsh! {
    SealedAuction {
        summary, terms, sealing_key, opening_key | has_rules_version_2 | has_rules_version_6, phase,
        extension_count, last_activity_height,
    }
}

impl SealedAuction {
    /// Returns `None` unless the auction is settled.
    pub fn get_result(&self) -> Option<&AuctionResult> {
        match &self.phase {
            AuctionPhase::Settled { result, .. } => Some(result),
            _ => None,
        }
    }

    /// Returns whether a refused bid or withdrawal would join the event list. Once this is false, it
    /// stays so.
    pub fn records_refusals(&self) -> bool {
        let AuctionSummary { event_count, bid_count, .. } = self.summary;
        !self.has_rules_version_2 || event_count < u64::from(bid_count) + MAX_RECORDED_REFUSALS
    }

    /// Returns whether the auction is settled or voided, after which nothing changes it.
    pub fn is_finished(&self) -> bool {
        matches!(self.phase, AuctionPhase::Settled { .. } | AuctionPhase::Voided { .. })
    }
}

/// The most that one bidder's valid bids may total. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BidderLimits {
    /// The funds at the cutoff, less what auctions that settled since then took. Set if bidders lend.
    pub funds_cents: Option<u64>,
    /// The unused credit at the cutoff, less the awards since then. Set if there is a bidder list.
    pub credit_cents: Option<u64>,
    /// The same for the bidder's own limit for the auctioneer. A settlement states it only if the
    /// opened bids exceed it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exposure_cents: Option<u64>,
}

crate::implement_borsh! {
    BidderLimits { funds_cents, credit_cents | exposure_cents }
}

impl BidderLimits {
    /// Returns the status of a bid that was not opened, if a limit is below one lot.
    pub fn find_shortfall(&self, lot_cents: u64) -> Option<EventStatus> {
        let is_short = |limit: Option<u64>| limit.is_some_and(|cents| cents < lot_cents);
        (is_short(self.funds_cents).then_some(EventStatus::InsufficientFunds))
            .or(is_short(self.credit_cents).then_some(EventStatus::CreditLimitExceeded))
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BidAward {
    pub amount_cents: u64,
    pub rate_ppm: i32,
}

/// A bid that was in force at the cutoff, opened and cleared.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BidOutcome {
    /// For a step of a ladder, its index. A single bid with the same id has a greater `version`.
    pub bid_id: u32,
    pub version: u32,
    /// `None` if the payload did not decrypt, or was not opened for lack of funds or credit.
    pub content: Option<BidContent>,
    pub status: EventStatus,
    pub award: Option<BidAward>,
}

/// All that an auction decided about one bidder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BidderSettlement {
    pub auction_id: AuctionId,
    pub bidder: PublicKey,
    pub limits: BidderLimits,
    /// In ledger order.
    pub bids: Vec<BidOutcome>,
    /// The awards in `bids` became the auction's loans from this index on, in order. They accrue
    /// interest from the time of the block that holds this settlement.
    pub first_loan_index: u32,
}
