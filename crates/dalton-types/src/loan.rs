//! Loans as the ledger reports them.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AuctionId, PublicKey, Timestamp};

/// The number of days in a year. In JSON it is 360 or 365.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(try_from = "u32", into = "u32")]
pub enum DayCountBasis {
    Days360,
    Days365,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("day_count_basis is {0}; it must be 360 or 365")]
pub struct DayCountBasisError(u32);

impl TryFrom<u32> for DayCountBasis {
    type Error = DayCountBasisError;

    fn try_from(day_count: u32) -> Result<Self, Self::Error> {
        match day_count {
            360 => Ok(Self::Days360),
            365 => Ok(Self::Days365),
            _ => Err(DayCountBasisError(day_count)),
        }
    }
}

impl From<DayCountBasis> for u32 {
    fn from(basis: DayCountBasis) -> Self {
        match basis {
            DayCountBasis::Days360 => 360,
            DayCountBasis::Days365 => 365,
        }
    }
}

/// An auction and the index of one of its loans. In text and JSON it is `AUCTION_ID-INDEX`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[cfg_attr(feature = "schema", schemars(extend("pattern" = "^[0-9a-fA-F]{64}-[0-9]{1,9}$")))]
#[serde(try_from = "String", into = "String")]
pub struct LoanId {
    pub auction_id: AuctionId,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a loan id is an auction id of 64 hexadecimal digits, a hyphen and an index, not {0:?}")]
pub struct ParseLoanIdError(String);

impl fmt::Display for LoanId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.auction_id, self.index)
    }
}

impl FromStr for LoanId {
    type Err = ParseLoanIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_parts = |(auction_id, index): (&str, &str)| {
            Some(Self { auction_id: auction_id.parse().ok()?, index: index.parse().ok()? })
        };
        let id = text.trim().split_once('-').and_then(parse_parts);
        id.ok_or_else(|| ParseLoanIdError(text.to_owned()))
    }
}

impl TryFrom<String> for LoanId {
    type Error = ParseLoanIdError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<LoanId> for String {
    fn from(id: LoanId) -> Self {
        id.to_string()
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum LoanStatus {
    Active,
    Repaid,
    /// The borrower could not pay in full at maturity. The outstanding principal still accrues
    /// interest. Under rules version 2, the ledger collects the rest from the borrower's receipts.
    Defaulted,
}

/// A loan as of one block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Loan {
    pub id: LoanId,
    pub lender: PublicKey,
    pub borrower: PublicKey,
    pub status: LoanStatus,
    pub rate_ppm: i32,
    pub day_count_basis: DayCountBasis,
    pub start_ms: Timestamp,
    pub maturity_ms: Timestamp,
    pub original_principal_cents: u64,
    /// The outstanding principal.
    pub principal_cents: u64,
    /// All interest from `start_ms` to `accrued_until_ms`, rounded once and saturated to 64 bits.
    /// It is paid after the principal. While the loan is in default, any paid part is subtracted.
    pub interest_cents: i64,
    pub accrued_until_ms: Timestamp,
}

impl Loan {
    /// Returns what repays the loan at `accrued_until_ms`.
    pub fn get_owed_cents(&self) -> u64 {
        match self.status {
            LoanStatus::Repaid => 0,
            _ => self.principal_cents.saturating_add_signed(self.interest_cents),
        }
    }
}
