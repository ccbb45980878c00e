//! The limits that an account's owners set on its keys and on its principal with each auctioneer,
//! and the use of an auctioneer's credit limits.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AuctionTerms, Direction, PublicKey};

/// The most auctioneers for which one account has an exposure limit.
pub const MAX_EXPOSURE_LIMITS_PER_ACCOUNT: usize = 256;

/// Bounds the bids and the auctions that one key signs alone. The default is that of a scoped key.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(default, deny_unknown_fields)]
pub struct KeyLimits {
    /// The most that the key's valid bids in one auction may total, or that its auction may award.
    pub max_total_cents: Option<u64>,
    pub min_lending_rate_ppm: i32,
    pub max_borrowing_rate_ppm: i32,
    /// From the cutoff to the maturity.
    pub max_term_ms: u64,
    /// Permits bids without a rate and auctions without a reserve rate, which neither rate bounds.
    pub accepts_any_rate: bool,
}

impl Default for KeyLimits {
    fn default() -> Self {
        Self {
            max_total_cents: None,
            min_lending_rate_ppm: -50_000,
            max_borrowing_rate_ppm: 1_000_000,
            max_term_ms: 366 * 86_400_000,
            accepts_any_rate: false,
        }
    }
}

impl KeyLimits {
    pub fn permits_rate(&self, rate_ppm: Option<i32>, is_lending: bool) -> bool {
        match rate_ppm {
            None => self.accepts_any_rate,
            Some(rate_ppm) if is_lending => rate_ppm >= self.min_lending_rate_ppm,
            Some(rate_ppm) => rate_ppm <= self.max_borrowing_rate_ppm,
        }
    }

    pub fn permits_total(&self, total_cents: u128) -> bool {
        self.max_total_cents.is_none_or(|max_cents| total_cents <= max_cents.into())
    }

    pub fn permits_term(&self, terms: &AuctionTerms) -> bool {
        terms.maturity_ms.get_ms_since(terms.clearing.cutoff_ms) <= self.max_term_ms
    }

    /// Returns whether the key may create an auction with `terms`, which need not be valid.
    pub fn permits_auction(&self, terms: &AuctionTerms) -> bool {
        let clearing = &terms.clearing;
        let is_lending = clearing.direction == Direction::HighestRateFirst;
        let max_awarded_cents =
            u128::from(clearing.offering_cents) + u128::from(terms.overallotment_limit_cents);
        self.permits_rate(clearing.reserve_rate_ppm, is_lending)
            && self.permits_term(terms)
            && self.permits_total(max_awarded_cents)
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct KeyLimitsChange {
    pub public_key: PublicKey,
    /// `None` gives a scoped key the default limits, and an owner key none.
    pub limits: Option<KeyLimits>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ExposureLimitChange {
    pub auctioneer: PublicKey,
    /// The limit on the account's outstanding principal from the auctioneer's auctions, lent and
    /// borrowed together. `None` removes the limit.
    pub limit_cents: Option<u64>,
}

/// An account's own limits, and their use.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct AccountLimits {
    /// Every scoped key, and the owner keys that have limits, in the order of the profile.
    pub keys: Vec<LimitedKey>,
    /// In order of the auctioneer's key.
    pub exposures: Vec<Exposure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct LimitedKey {
    pub public_key: PublicKey,
    pub limits: KeyLimits,
    /// Whether the owners have set none.
    pub is_default: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Exposure {
    pub auctioneer: PublicKey,
    pub limit_cents: u64,
    /// At most `u64::MAX`. It includes the loans from before the limit, and so can exceed it.
    pub outstanding_cents: u64,
}

impl Exposure {
    pub fn get_unused_cents(&self) -> u64 {
        self.limit_cents.saturating_sub(self.outstanding_cents)
    }
}

impl AccountLimits {
    pub fn find_key_limits(&self, public_key: &PublicKey) -> Option<KeyLimits> {
        self.keys.iter().find(|key| key.public_key == *public_key).map(|key| key.limits)
    }

    pub fn find_unused_exposure_cents(&self, auctioneer: &PublicKey) -> Option<u64> {
        let exposure = self.exposures.iter().find(|it| it.auctioneer == *auctioneer);
        exposure.map(Exposure::get_unused_cents)
    }
}

/// A position in an auctioneer's bidder lists, which are in order of number and then of bidder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct CreditCursor {
    pub bidder_list: u32,
    pub bidder: PublicKey,
}

/// One entry of a bidder list, and its use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct CreditUsage {
    pub bidder_list: u32,
    pub bidder: PublicKey,
    pub limit_cents: u64,
    pub outstanding_cents: u64,
}

impl CreditUsage {
    pub fn get_unused_cents(&self) -> u64 {
        self.limit_cents.saturating_sub(self.outstanding_cents)
    }
}

impl From<&CreditUsage> for CreditCursor {
    fn from(&CreditUsage { bidder_list, bidder, .. }: &CreditUsage) -> Self {
        Self { bidder_list, bidder }
    }
}
