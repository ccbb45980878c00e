//! The genesis configuration, from which every certificate is verified.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::configuration::check_range;
use crate::{
    BlockHeader, CertificateError, ChainContext, ChainId, Configuration, ConfigurationError,
    ConfigurationProof, Digest, Epoch, HEADER_VERSION, Height, Parameters, PublicKey, Roles,
    SnapshotId, Stake, Timestamp, UnusableKey, ValidatorEntry,
};

pub const GENESIS_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub version: u8,
    pub chain_name: String,
    /// The time of block 0. The first block closes after it.
    pub time_ms: Timestamp,
    pub parameters: Parameters,
    pub validators: Vec<GenesisValidator>,
    pub accounts: Vec<GenesisAccount>,
    /// Further accounts, in a separate file that validators need and clients do not.
    pub account_table: Option<AccountTableId>,
    /// In a checkpoint, the trusted changes of configuration since block 0. The chain id omits them.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub checkpoint: Vec<ConfigurationProof>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisValidator {
    pub name: String,
    pub public_key: PublicKey,
    pub stake: Stake,
    /// The deposit from which penalties are deducted.
    pub bond_cents: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisAccount {
    pub public_key: PublicKey,
    pub balance_cents: u64,
    #[serde(default)]
    pub roles: Roles,
}

/// Identifies an account table: the encoding of a `Vec<GenesisAccount>`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountTableId {
    /// The BLAKE3 hash of the table.
    pub digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis version is {0}, but this release reads version {GENESIS_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the genesis parameters have encoding version {0}, but this release reads version 1")]
    UnsupportedParameters(u8),
    #[error(transparent)]
    InvalidConfiguration(#[from] ConfigurationError),
    #[error("account {0} is listed more than once")]
    DuplicateAccount(PublicKey),
    #[error("account public key {0} has small order, so anyone could sign for it")]
    SmallOrderAccount(PublicKey),
    #[error(transparent)]
    UnusableKey(#[from] UnusableKey),
    #[error("the balances and bonds add up to more than {} cents", u64::MAX)]
    SupplyOverflow,
    #[error("invalid checkpoint: {0}")]
    InvalidCheckpoint(CertificateError),
}

impl Genesis {
    /// Validates the configuration and returns the context of epoch 0.
    pub fn create_context(&self) -> Result<ChainContext, GenesisError> {
        const YEAR_2200_MS: u64 = 7_258_118_400_000;
        if self.version != GENESIS_VERSION {
            return Err(GenesisError::UnsupportedVersion(self.version));
        }
        if let Some(extension) = &self.parameters.extension {
            return Err(GenesisError::UnsupportedParameters(extension.version));
        }
        check_range("time_ms", self.time_ms.0, 0, YEAR_2200_MS)?;
        self.check_accounts()?;
        let validators = self.validators.iter().map(|validator| {
            Some(ValidatorEntry {
                public_key: validator.public_key,
                stake: validator.stake,
                addresses: None,
            })
        });
        let configuration = Configuration {
            number: 0,
            parameters: self.parameters.clone(),
            validators: validators.collect(),
        };
        let configuration_hash = configuration.get_hash();
        let chain_id = ChainId(Digest::hash_value(self).0);
        let genesis_header = BlockHeader {
            version: HEADER_VERSION,
            epoch: Epoch(0),
            height: Height(0),
            parent_hash: Digest(chain_id.0),
            time_ms: self.time_ms,
            time_votes_hash: Digest::ZERO,
            batches_hash: Digest::ZERO,
            transaction_count: 0,
            transactions_root: Digest::ZERO,
            state_changes_hash: Digest::ZERO,
            snapshot: SnapshotId::GENESIS,
            configuration_hash,
            next_configuration_hash: configuration_hash,
            ends_epoch: false,
        };
        let context = ChainContext::new(chain_id, genesis_header, Epoch(0), configuration)?;
        context.extend_checkpoint(&self.checkpoint).map_err(GenesisError::InvalidCheckpoint)
    }

    /// Checks the keys of a new chain. A chain of an earlier release may have unusable ones.
    pub fn check_keys(&self) -> Result<(), GenesisError> {
        self.validators.iter().try_for_each(|validator| validator.public_key.check_usable())?;
        Ok(self.accounts.iter().try_for_each(|account| account.public_key.check_usable())?)
    }

    fn check_accounts(&self) -> Result<(), GenesisError> {
        let mut keys = HashSet::new();
        for GenesisAccount { public_key, .. } in &self.accounts {
            if public_key.has_small_order() {
                return Err(GenesisError::SmallOrderAccount(*public_key));
            }
            if !keys.insert(public_key) {
                return Err(GenesisError::DuplicateAccount(*public_key));
            }
        }
        let balances = self.accounts.iter().map(|account| account.balance_cents);
        let bonds = self.validators.iter().map(|validator| validator.bond_cents);
        let supply_cents = balances.chain(bonds).try_fold(0, u64::checked_add);
        supply_cents.map(|_| ()).ok_or(GenesisError::SupplyOverflow)
    }
}
