//! Validators and stake arithmetic.

use std::collections::HashSet;
use std::iter::Sum;
use std::ops::{Add, AddAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::macros::define_integer;
use crate::{Digest, PublicKey};

pub const MAX_VALIDATOR_COUNT: usize = 128;
/// Keeps every sum of stakes far from overflow, and exact in a JSON parser that uses doubles.
pub const MAX_VALIDATOR_STAKE: Stake = Stake(1 << 45);

/// Lets an update with the most changes and approvals fit in one transaction.
pub const MAX_ADDRESS_BYTES: usize = 128;

define_integer! {
    /// A validator's position in the validator set.
    ValidatorIndex(u16)
}

impl ValidatorIndex {
    pub const fn to_usize(self) -> usize {
        self.0 as usize
    }
}

define_integer! {
    /// Voting weight.
    Stake(u64)
}

impl Add for Stake {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl AddAssign for Stake {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Stake {
    fn sum<I: Iterator<Item = Self>>(stakes: I) -> Self {
        stakes.fold(Self(0), Add::add)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ValidatorEntry {
    pub public_key: PublicKey,
    /// Zero for a standby validator, which follows the chain without voting.
    pub stake: Stake,
    /// `None` for a genesis validator that has not moved: configuration files name its addresses.
    pub addresses: Option<ValidatorAddresses>,
}

/// Each address is `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ValidatorAddresses {
    pub peer: String,
    pub client: String,
}

impl ValidatorAddresses {
    pub fn find_invalid_address(&self) -> Option<&String> {
        [&self.peer, &self.client].into_iter().find(|address| !is_valid_address(address))
    }
}

/// Returns whether `address` is an IP address or a host name, and a port.
pub(crate) fn is_valid_address(address: &str) -> bool {
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    let is_name_and_port = address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && host.bytes().all(is_host_byte) && port.parse::<u16>().is_ok()
    });
    address.len() <= MAX_ADDRESS_BYTES
        && (is_name_and_port || address.parse::<std::net::SocketAddr>().is_ok())
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValidatorSetError {
    #[error("address {0:?} is not of the form HOST:PORT with at most {MAX_ADDRESS_BYTES} bytes")]
    InvalidAddress(String),
    #[error("a validator set needs 1 to {MAX_VALIDATOR_COUNT} validators, found {0}")]
    InvalidCount(usize),
    #[error("validator {0} has stake {1}; it must be at most {MAX_VALIDATOR_STAKE}")]
    InvalidStake(usize, Stake),
    #[error("the validators have no stake at all")]
    NoStake,
    #[error("public key {0} belongs to more than one validator")]
    DuplicateKey(PublicKey),
    #[error("validator public key {0} has small order, so anyone could sign for it")]
    SmallOrderKey(PublicKey),
}

/// The validators of one epoch. An index can be vacant, and then has no stake.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidatorSet {
    entries: Vec<Option<ValidatorEntry>>,
    total_stake: Stake,
    hash: Digest,
}

impl ValidatorSet {
    pub fn new(entries: Vec<Option<ValidatorEntry>>) -> Result<Self, ValidatorSetError> {
        if !(1..=MAX_VALIDATOR_COUNT).contains(&entries.len()) {
            return Err(ValidatorSetError::InvalidCount(entries.len()));
        }
        let mut keys = HashSet::new();
        for (index, entry) in entries.iter().enumerate() {
            let Some(entry) = entry else { continue };
            if entry.stake > MAX_VALIDATOR_STAKE {
                return Err(ValidatorSetError::InvalidStake(index, entry.stake));
            }
            if entry.public_key.has_small_order() {
                return Err(ValidatorSetError::SmallOrderKey(entry.public_key));
            }
            let addresses = entry.addresses.as_ref();
            if let Some(address) = addresses.and_then(ValidatorAddresses::find_invalid_address) {
                return Err(ValidatorSetError::InvalidAddress(address.clone()));
            }
            if !keys.insert(entry.public_key) {
                return Err(ValidatorSetError::DuplicateKey(entry.public_key));
            }
        }
        let total_stake = entries.iter().flatten().map(|entry| entry.stake).sum();
        if total_stake == Stake(0) {
            return Err(ValidatorSetError::NoStake);
        }
        Ok(Self { hash: Digest::hash_value(&entries), entries, total_stake })
    }

    /// Returns the number of indexes, vacant ones included. It never decreases.
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_hash(&self) -> Digest {
        self.hash
    }

    pub fn get_entries(&self) -> &[Option<ValidatorEntry>] {
        &self.entries
    }

    pub fn get_entry(&self, index: ValidatorIndex) -> Option<&ValidatorEntry> {
        self.entries.get(index.to_usize())?.as_ref()
    }

    pub fn get_public_key(&self, index: ValidatorIndex) -> Option<PublicKey> {
        self.get_entry(index).map(|entry| entry.public_key)
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.entries.len() as u16).map(ValidatorIndex)
    }

    /// Returns the validators, without the vacant indexes.
    pub fn iter_entries(&self) -> impl Iterator<Item = (ValidatorIndex, &ValidatorEntry)> {
        self.iter_indexes().filter_map(|index| Some((index, self.get_entry(index)?)))
    }

    /// Returns the indexes that are vacant in exactly one of the two sets.
    pub fn iter_changed_indexes(&self, next: &Self) -> impl Iterator<Item = ValidatorIndex> {
        next.iter_indexes()
            .filter(|&index| self.get_entry(index).is_some() != next.get_entry(index).is_some())
    }

    pub fn find_index(&self, public_key: &PublicKey) -> Option<ValidatorIndex> {
        self.iter_indexes().find(|&index| self.get_public_key(index) == Some(*public_key))
    }

    /// Returns zero for an index outside the set.
    pub fn get_stake(&self, index: ValidatorIndex) -> Stake {
        self.get_entry(index).map_or(Stake(0), |entry| entry.stake)
    }

    /// Sums the stakes of `indexes`, which must be distinct.
    pub fn sum_stake(&self, indexes: impl IntoIterator<Item = ValidatorIndex>) -> Stake {
        indexes.into_iter().map(|index| self.get_stake(index)).sum()
    }

    pub fn get_total_stake(&self) -> Stake {
        self.total_stake
    }

    /// Returns `f`, the most stake that may be Byzantine.
    pub fn get_max_faulty_stake(&self) -> Stake {
        Stake((self.total_stake.0 - 1) / 3)
    }

    /// Returns `f + 1`, the least stake that includes an honest validator.
    pub fn get_witness_stake(&self) -> Stake {
        self.get_max_faulty_stake() + Stake(1)
    }

    /// Returns the least stake that is more than two thirds of the total.
    pub fn get_quorum_stake(&self) -> Stake {
        Stake(self.total_stake.0 - self.get_max_faulty_stake().0)
    }

    /// Returns the least stake that is more than half of the total.
    pub fn get_majority_stake(&self) -> Stake {
        Stake(self.total_stake.0 / 2 + 1)
    }

    /// Returns the smallest value at or below which `values` hold at least `threshold` stake.
    ///
    /// The validators must be distinct. Wrap the values in `Reverse` to count from the top.
    pub fn find_weighted_quantile<T: Ord>(
        &self,
        values: impl IntoIterator<Item = (ValidatorIndex, T)>,
        threshold: Stake,
    ) -> Option<T> {
        let mut values: Vec<_> = values.into_iter().collect();
        values.sort_unstable_by(|left, right| left.1.cmp(&right.1));
        let mut cumulative_stake = Stake(0);
        values.into_iter().find_map(|(index, value)| {
            cumulative_stake += self.get_stake(index);
            (cumulative_stake >= threshold).then_some(value)
        })
    }

    /// Returns the first value at which cumulative stake is more than half of the stake in `values`.
    pub fn find_weighted_median<T: Ord>(
        &self,
        values: impl IntoIterator<Item = (ValidatorIndex, T)>,
    ) -> Option<T> {
        let values: Vec<_> = values.into_iter().collect();
        let stake = self.sum_stake(values.iter().map(|(index, _)| *index));
        self.find_weighted_quantile(values, Stake(stake.0 / 2 + 1))
    }
}
