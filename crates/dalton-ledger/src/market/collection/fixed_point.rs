//! Unsigned numbers with 192 fractional bits.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use num_bigint::BigUint;

pub(super) const FRACTION_BITS: usize = 192;
/// Amounts that differ by less than `2^TOLERANCE_BITS` units count as equal.
const TOLERANCE_BITS: usize = 128;

/// Encodes as its little-endian bytes.
#[derive(Clone, Default)]
pub(super) struct FixedPoint(pub BigUint);

pub(super) fn to_fixed_point(value: u128) -> BigUint {
    BigUint::from(value) << FRACTION_BITS
}

pub(super) fn get_tolerance() -> BigUint {
    BigUint::from(1u8) << TOLERANCE_BITS
}

impl BorshSerialize for FixedPoint {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.to_bytes_le().serialize(writer)
    }
}

impl BorshDeserialize for FixedPoint {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(BigUint::from_bytes_le(&Vec::deserialize_reader(reader)?)))
    }
}
