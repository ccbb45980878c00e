//! The auctioneer's own name for an auction, which makes its creation idempotent.

use std::str::FromStr;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub const MAX_AUCTION_REFERENCE_BYTES: usize = 64;

/// Encodes as a string. It is padded with zeros, so that terms need no allocation.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(with = "String"))]
#[serde(try_from = "String", into = "String")]
pub struct AuctionReference([u8; MAX_AUCTION_REFERENCE_BYTES]);

#[derive(Debug, thiserror::Error)]
#[error(
    "reference must be 1 to {MAX_AUCTION_REFERENCE_BYTES} printable ASCII characters, with no \
     leading, trailing or repeated space"
)]
pub struct InvalidAuctionReference;

impl AuctionReference {
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a reference is ASCII").trim_end_matches('\0')
    }
}

impl FromStr for AuctionReference {
    type Err = InvalidAuctionReference;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        crate::check_payment_reference(text).map_err(|_| InvalidAuctionReference)?;
        let mut bytes = [0; MAX_AUCTION_REFERENCE_BYTES];
        bytes
            .get_mut(..text.len())
            .ok_or(InvalidAuctionReference)?
            .copy_from_slice(text.as_bytes());
        Ok(Self(bytes))
    }
}

impl TryFrom<String> for AuctionReference {
    type Error = InvalidAuctionReference;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<AuctionReference> for String {
    fn from(reference: AuctionReference) -> Self {
        reference.as_str().to_owned()
    }
}

impl fmt::Debug for AuctionReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl BorshSerialize for AuctionReference {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(self.as_str(), writer)
    }
}

impl BorshDeserialize for AuctionReference {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        String::deserialize_reader(reader)?.parse().map_err(io::Error::other)
    }
}
