//! The terms of a sealed auction, and their validation.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    DayCountBasis, MAX_CUTOFF_NOTICE_MS, MIN_CUTOFF_NOTICE_MS, PublicKey, RulesVersion, Timestamp,
    TransactionResult,
};

/// The greatest `max_bids_per_bidder` of an auction on the ledger.
pub const MAX_BIDS_PER_BIDDER_TERM: u32 = 100;
pub const MIN_OPENING_TIMEOUT_MS: u64 = 5000;
pub const DEFAULT_OPENING_TIMEOUT_MS: u64 = 60_000;
pub const MAX_OPENING_TIMEOUT_MS: u64 = 600_000;
/// The greatest distance from the cutoff to the maturity: 100 years.
pub const MAX_LOAN_TERM_MS: u64 = 36_525 * 86_400_000;
/// The number of credit limits that fit in one transaction.
pub const MAX_CREDIT_LIMITS_PER_TRANSACTION: usize = 400;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// The auctioneer borrows.
    LowestRateFirst,
    /// The auctioneer lends.
    HighestRateFirst,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Pricing {
    /// Every award is at the stop-out rate.
    Uniform,
    /// Each competitive award is at its own rate.
    Multiple,
}

/// How an oversubscribed rate level shares the remaining supply.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Proration {
    /// Each bid gets the floor of its share in lots, and the largest remainders the leftover lots.
    #[default]
    LargestRemainder,
    /// The percentage is rounded up to 0.01%, then each award up to a lot.
    RoundUp,
    /// Each share is rounded half up to a lot, and is at least one lot.
    NearestLot,
}

/// The terms that clearing depends on. Rates are parts per million a year.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ClearingTerms {
    pub offering_cents: u64,
    pub lot_cents: u64,
    pub rate_tick_ppm: u32,
    pub direction: Direction,
    pub pricing: Pricing,
    #[serde(default)]
    pub proration: Proration,
    /// The worst acceptable rate, inclusive.
    pub reserve_rate_ppm: Option<i32>,
    /// States that there is no reserve rate, so that one lot can set any rate for every award. A new
    /// auction needs either this or `reserve_rate_ppm`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accepts_any_rate: bool,
    /// The limit on one bidder's competitive total. It is rounded down to whole lots.
    pub award_cap_cents: Option<u64>,
    /// The limit on one bidder's total of bids with no rate. Without it, such bids are invalid.
    pub noncompetitive_limit_cents: Option<u64>,
    /// The limit on all awards to bids with no rate, below the offering. It is rounded down to
    /// whole lots, and the ledger defaults it to half of the offering. Auctions of rules version 1
    /// and offline files may lack it, and then `noncompetitive_limit_cents` limits each bid.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub noncompetitive_total_cents: Option<u64>,
    pub max_bids_per_bidder: u32,
    pub open_ms: Timestamp,
    pub cutoff_ms: Timestamp,
}

crate::implement_borsh! {
    ClearingTerms {
        offering_cents, lot_cents, rate_tick_ppm, direction, pricing, proration,
        reserve_rate_ppm | accepts_any_rate, award_cap_cents,
        noncompetitive_limit_cents | noncompetitive_total_cents,
        max_bids_per_bidder, open_ms, cutoff_ms,
    }
}

/// What happens at the cutoff if its close was missed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum OutageRule {
    /// The auction closes, and its result records the miss.
    Close,
    Void,
    /// The cutoff moves to `extension_ms` after the first block at or past it, and the maturity
    /// moves as far. After [`MAX_EXTENSION_COUNT`] extensions, another miss voids the auction.
    Extend {
        extension_ms: u64,
    },
    /// Like [`Self::Extend`], but after `max_extension_count` extensions the auction closes.
    ExtendThenClose {
        extension_ms: u64,
        max_extension_count: u32,
        /// Whether a degraded close extends too. Liars can cause one while an honest validator is down.
        extends_degraded_close: bool,
    },
}

pub const MAX_EXTENSION_COUNT: u32 = 64;
pub const DEFAULT_MAX_EXTENSION_COUNT: u32 = 2;
pub const DEFAULT_EXTENSION_MS: u64 = 30_000;

impl OutageRule {
    /// Returns how many missed closes extend an auction.
    pub fn get_max_extension_count(self) -> u32 {
        match self {
            Self::Close | Self::Void => 0,
            Self::Extend { .. } => MAX_EXTENSION_COUNT,
            Self::ExtendThenClose { max_extension_count, .. } => max_extension_count,
        }
    }

    /// Returns the default rule with another `extension_ms`.
    pub fn from_extension(extension_ms: u64) -> Self {
        let max_extension_count = DEFAULT_MAX_EXTENSION_COUNT;
        Self::ExtendThenClose { extension_ms, max_extension_count, extends_degraded_close: false }
    }
}

impl Default for OutageRule {
    fn default() -> Self {
        Self::from_extension(DEFAULT_EXTENSION_MS)
    }
}

/// All terms of a sealed auction on the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct AuctionTerms {
    pub clearing: ClearingTerms,
    pub maturity_ms: Timestamp,
    pub day_count_basis: DayCountBasis,
    /// The number of the auctioneer's list of eligible bidders and their credit limits. `None`
    /// admits every account, and is allowed only if the auctioneer borrows.
    pub bidder_list: Option<u32>,
    #[serde(default)]
    pub outage_rule: OutageRule,
    /// The auction is voided if its opening key has not committed this long after its closing block.
    pub opening_timeout_ms: u64,
    /// How far `round_up` or `nearest_lot` may exceed the offering. Beyond it the auction clears
    /// by `largest_remainder`. It must be 0 for `largest_remainder`, and positive otherwise.
    pub overallotment_limit_cents: u64,
    /// An earlier auction in which the auctioneer also borrowed, with the same `bidder_list`. What it
    /// owes a bidder from there counts as the bidder's funds, and an award replaces that without cash.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refinances: Option<crate::AuctionId>,
    /// The auctioneer can create only one auction with this reference, in any letter case.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<crate::AuctionReference>,
}

crate::implement_borsh! {
    AuctionTerms {
        clearing, maturity_ms, day_count_basis, bidder_list | refinances | reference, outage_rule,
        opening_timeout_ms, overallotment_limit_cents,
    }
}

/// One entry of a bidder list.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct CreditLimit {
    pub bidder: PublicKey,
    /// The limit on the bidder's outstanding principal from all auctions that use the list. 0 makes
    /// the bidder ineligible.
    pub limit_cents: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TermsError {
    #[error("{0} must be positive")]
    Zero(&'static str),
    #[error("offering_cents {offering_cents} is not a positive multiple of lot_cents {lot_cents}")]
    NotWholeLots { offering_cents: u64, lot_cents: u64 },
    #[error("open_ms {open_ms} must be before cutoff_ms {cutoff_ms}")]
    OpenNotBeforeCutoff { open_ms: Timestamp, cutoff_ms: Timestamp },
    #[error("{name} is {value}; it must be from {minimum} to {maximum}")]
    OutOfRange { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error("an auction in which the auctioneer lends needs a bidder_list")]
    MissingBidderList,
    #[error("an auction needs reserve_rate_ppm, or accepts_any_rate to state that it has none")]
    MissingReserveRate,
    #[error("accepts_any_rate contradicts reserve_rate_ppm {0}")]
    ContradictoryReserveRate(i32),
    #[error("noncompetitive_total_cents needs noncompetitive_limit_cents")]
    MissingNoncompetitiveLimit,
}

impl TermsError {
    /// Returns the result of a transaction that creates an auction with this error.
    pub fn to_result(self) -> TransactionResult {
        match self {
            Self::OpenNotBeforeCutoff { .. } => TransactionResult::InvalidAuctionTimes,
            Self::MissingBidderList => TransactionResult::UnknownBidderList,
            Self::NotWholeLots { .. } => TransactionResult::InvalidAuctionAmounts,
            Self::MissingReserveRate => TransactionResult::MissingReserveRate,
            Self::Zero(_)
            | Self::OutOfRange { .. }
            | Self::ContradictoryReserveRate(_)
            | Self::MissingNoncompetitiveLimit => TransactionResult::AuctionTermOutOfRange,
        }
    }
}

impl ClearingTerms {
    pub fn validate(&self) -> Result<(), TermsError> {
        let Self { offering_cents, lot_cents, open_ms, cutoff_ms, .. } = *self;
        for (name, value) in [
            ("lot_cents", lot_cents),
            ("rate_tick_ppm", self.rate_tick_ppm.into()),
            ("max_bids_per_bidder", self.max_bids_per_bidder.into()),
        ] {
            if value == 0 {
                return Err(TermsError::Zero(name));
            }
        }
        if offering_cents == 0 || offering_cents % lot_cents != 0 {
            return Err(TermsError::NotWholeLots { offering_cents, lot_cents });
        }
        if let Some(value) = self.award_cap_cents.filter(|&cents| cents < lot_cents) {
            let (name, minimum, maximum) = ("award_cap_cents", lot_cents, u64::MAX);
            return Err(TermsError::OutOfRange { name, value, minimum, maximum });
        }
        if let Some(rate_ppm) = self.reserve_rate_ppm.filter(|_| self.accepts_any_rate) {
            return Err(TermsError::ContradictoryReserveRate(rate_ppm));
        }
        if let Some(value) = self.noncompetitive_total_cents {
            self.noncompetitive_limit_cents.ok_or(TermsError::MissingNoncompetitiveLimit)?;
            if value >= offering_cents {
                let (name, maximum) = ("noncompetitive_total_cents", offering_cents - 1);
                return Err(TermsError::OutOfRange { name, value, minimum: 0, maximum });
            }
        }
        if open_ms >= cutoff_ms {
            return Err(TermsError::OpenNotBeforeCutoff { open_ms, cutoff_ms });
        }
        Ok(())
    }
}

impl AuctionTerms {
    /// Checks everything that depends on neither the ledger state nor the time.
    pub fn validate(&self) -> Result<(), TermsError> {
        let clearing = &self.clearing;
        clearing.validate()?;
        let check_range = |name, value, minimum, maximum| {
            let error = TermsError::OutOfRange { name, value, minimum, maximum };
            (minimum..=maximum).contains(&value).then_some(()).ok_or(error)
        };
        let max_bids = clearing.max_bids_per_bidder.into();
        check_range("max_bids_per_bidder", max_bids, 1, MAX_BIDS_PER_BIDDER_TERM.into())?;
        let term_ms = self.maturity_ms.get_ms_since(clearing.cutoff_ms);
        check_range("maturity_ms minus cutoff_ms", term_ms, 1, MAX_LOAN_TERM_MS)?;
        check_range(
            "opening_timeout_ms",
            self.opening_timeout_ms,
            MIN_OPENING_TIMEOUT_MS,
            MAX_OPENING_TIMEOUT_MS,
        )?;
        if let OutageRule::ExtendThenClose { max_extension_count: count, .. } = self.outage_rule {
            check_range("max_extension_count", count.into(), 1, MAX_EXTENSION_COUNT.into())?;
        }
        if let OutageRule::Extend { extension_ms }
        | OutageRule::ExtendThenClose { extension_ms, .. } = self.outage_rule
        {
            check_range("extension_ms", extension_ms, MIN_CUTOFF_NOTICE_MS, MAX_CUTOFF_NOTICE_MS)?;
        }
        let (minimum, maximum) = match clearing.proration {
            Proration::LargestRemainder => (0, 0),
            Proration::RoundUp | Proration::NearestLot => (1, u64::MAX - clearing.offering_cents),
        };
        check_range("overallotment_limit_cents", self.overallotment_limit_cents, minimum, maximum)?;
        if clearing.direction == Direction::HighestRateFirst && self.bidder_list.is_none() {
            return Err(TermsError::MissingBidderList);
        }
        Ok(())
    }

    /// Validates the terms of an auction that is created under `rules_version`, and returns them
    /// with the defaults applied.
    pub fn resolve_defaults(mut self, rules_version: RulesVersion) -> Result<Self, TermsError> {
        self.validate()?;
        let clearing = &mut self.clearing;
        if rules_version >= RulesVersion::V2 {
            if clearing.reserve_rate_ppm.is_none() && !clearing.accepts_any_rate {
                return Err(TermsError::MissingReserveRate);
            }
            if clearing.noncompetitive_limit_cents.is_some() {
                clearing.noncompetitive_total_cents.get_or_insert(clearing.offering_cents / 2);
            }
        }
        Ok(self)
    }

    pub(crate) fn needs_rules_version_4(&self) -> bool {
        matches!(self.outage_rule, OutageRule::ExtendThenClose { .. })
            || self.refinances.is_some()
            || self.reference.is_some()
    }

    /// Returns the most that the awards can total.
    pub fn get_max_awarded_cents(&self) -> u64 {
        self.clearing.offering_cents.saturating_add(self.overallotment_limit_cents)
    }

    /// Returns what the auctioneer pays at the creation. It gets back the part that is not awarded.
    pub fn get_escrow_cents(&self) -> u64 {
        match self.clearing.direction {
            Direction::LowestRateFirst => 0,
            Direction::HighestRateFirst => self.get_max_awarded_cents(),
        }
    }
}
