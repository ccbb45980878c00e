//! Sets of validators.

use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{MAX_VALIDATOR_COUNT, ValidatorIndex};

const _: () = assert!(MAX_VALIDATOR_COUNT <= u128::BITS as usize);

#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(with = "Vec<u16>"))]
pub struct ValidatorMask(u128);

impl ValidatorMask {
    pub const EMPTY: Self = Self(0);

    /// Returns the set of the indexes below `validator_count`.
    pub fn from_count(validator_count: usize) -> Self {
        Self(!u128::MAX.unbounded_shl(validator_count as u32))
    }

    pub fn contains(self, index: ValidatorIndex) -> bool {
        self & index.into() != Self::EMPTY
    }

    pub fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    pub fn get_count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter_indexes(self) -> impl Iterator<Item = ValidatorIndex> + Clone {
        let clear_lowest_bit = |bits: &u128| Some(bits & bits.wrapping_sub(1));
        std::iter::successors(Some(self.0), clear_lowest_bit)
            .take_while(|&bits| bits != 0)
            .map(|bits| ValidatorIndex(bits.trailing_zeros() as u16))
    }
}

/// An index of 128 or more gives the empty set.
impl From<ValidatorIndex> for ValidatorMask {
    fn from(index: ValidatorIndex) -> Self {
        Self(1_u128.checked_shl(index.0.into()).unwrap_or(0))
    }
}

impl FromIterator<ValidatorIndex> for ValidatorMask {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(indexes: I) -> Self {
        indexes.into_iter().map(Self::from).fold(Self::EMPTY, BitOr::bitor)
    }
}

impl BitOr for ValidatorMask {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for ValidatorMask {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for ValidatorMask {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for ValidatorMask {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl serde::Serialize for ValidatorMask {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter_indexes())
    }
}

impl<'de> serde::Deserialize<'de> for ValidatorMask {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let indexes: Vec<ValidatorIndex> = serde::Deserialize::deserialize(deserializer)?;
        let mask: Self = indexes.iter().copied().collect();
        if mask.iter_indexes().ne(indexes) {
            return Err(serde::de::Error::custom(format_args!(
                "validator indexes must be ascending and below {MAX_VALIDATOR_COUNT}"
            )));
        }
        Ok(mask)
    }
}

impl std::fmt::Debug for ValidatorMask {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter_indexes().map(|index| index.0)).finish()
    }
}
