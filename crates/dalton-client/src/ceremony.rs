//! The genesis ceremony. Each organization publishes a signed contribution, and the genesis file is
//! a function of the set of contributions, so each can build it and nobody has to be trusted to.

use std::io::{self, Write};
use std::path::Path;

use borsh::BorshSerialize;
use dalton_types::{
    Digest, Domain, Ed25519, GENESIS_VERSION, Genesis, GenesisAccount, GenesisError,
    GenesisValidator, OperatorControls, Parameters, Signature, SignatureCheck, SignatureScheme,
    Signer, Timestamp, ValidatorAddresses, ValidatorIndex,
};
use serde::{Deserialize, Serialize};

use crate::files::{FileError, PUBLIC_MODE, load_json, name_file, save_json};

pub const CONTRIBUTION_FILE_VERSION: u8 = 1;

/// One organization's part of a new chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contribution {
    pub chain_name: String,
    pub block_interval_ms: u64,
    /// The latest of these becomes the time of block 0.
    pub created_ms: Timestamp,
    pub validator: GenesisValidator,
    pub addresses: ValidatorAddresses,
    pub accounts: Vec<GenesisAccount>,
    /// Validator names, because no index is known before all contributions are.
    #[borsh(serialize_with = "serialize_unless_empty")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recovery_leaders: Vec<String>,
    /// `None` in a contribution of a release before 0.5.0, whose encoding lacks the field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "serialize_if_present")]
    pub operator_controls: Option<OperatorControls>,
}

fn serialize_if_present(
    value: &Option<OperatorControls>,
    writer: &mut impl std::io::Write,
) -> std::io::Result<()> {
    value.iter().try_for_each(|value| BorshSerialize::serialize(value, writer))
}

/// Keeps the signatures of files without the field valid.
fn serialize_unless_empty(names: &[String], writer: &mut impl Write) -> io::Result<()> {
    if names.is_empty() { Ok(()) } else { BorshSerialize::serialize(names, writer) }
}

/// The signature proves possession of the validator key, and binds the rest to that key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ContributionFile {
    pub version: u8,
    pub contribution: Contribution,
    pub signature: Signature,
}

#[derive(Debug, thiserror::Error)]
pub enum CeremonyError {
    #[error("there is no contribution")]
    Empty,
    #[error("the contribution of {0:?} was changed after signing, or signed with another key")]
    InvalidSignature(String),
    #[error("the contribution of {0:?} has address {1:?}, which is not of the form HOST:PORT")]
    InvalidAddress(String, String),
    #[error("more than one contribution has the name {0:?}")]
    DuplicateName(String),
    #[error("the contributions of {0:?} and {1:?} differ in chain_name or block_interval_ms: {2}")]
    Disagreement(String, String, String),
    #[error(
        "the contributions of {0:?} and {1:?} differ in recovery_leaders: {2:?}, against {3:?}"
    )]
    RecoveryLeaderDisagreement(String, String, Vec<String>, Vec<String>),
    #[error("recovery_leaders has {0:?}, which is not the name of a contribution")]
    UnknownRecoveryLeader(String),
    #[error("the contributions of {0:?} and {1:?} differ in operator_controls")]
    DifferentControls(String, String),
    #[error(transparent)]
    InvalidGenesis(#[from] GenesisError),
}

impl ContributionFile {
    pub fn sign(signer: &dyn Signer, contribution: Contribution) -> Self {
        let signature =
            signer.sign_digest(Domain::Contribution, &Digest::hash_value(&contribution));
        Self { version: CONTRIBUTION_FILE_VERSION, contribution, signature }
    }

    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        name_file("contribution", path, || save_json(path, PUBLIC_MODE, self))
    }

    /// Parses the file. [`assemble_genesis`] verifies it.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        name_file("contribution", path, || load_json(path, CONTRIBUTION_FILE_VERSION))
    }

    fn verify(self) -> Result<Contribution, CeremonyError> {
        let Contribution { validator, addresses, .. } = &self.contribution;
        let check = SignatureCheck {
            domain: Domain::Contribution,
            digest: Digest::hash_value(&self.contribution),
            public_key: validator.public_key,
            signature: self.signature,
        };
        if !Ed25519.verify_all(&[check]) {
            return Err(CeremonyError::InvalidSignature(validator.name.clone()));
        }
        match addresses.find_invalid_address() {
            Some(address) => {
                Err(CeremonyError::InvalidAddress(validator.name.clone(), address.clone()))
            }
            None => Ok(self.contribution),
        }
    }
}

/// Returns the genesis configuration, and the contributions by validator index, which follows their
/// names. The order of `files` does not matter.
pub fn assemble_genesis(
    files: Vec<ContributionFile>,
) -> Result<(Genesis, Vec<Contribution>), CeremonyError> {
    let mut contributions: Vec<_> =
        files.into_iter().map(ContributionFile::verify).collect::<Result<_, _>>()?;
    contributions.sort_by(|left, right| left.validator.name.cmp(&right.validator.name));
    for [left, right] in contributions.array_windows() {
        let names = (left.validator.name.clone(), right.validator.name.clone());
        if names.0 == names.1 {
            return Err(CeremonyError::DuplicateName(names.0));
        }
        if left.operator_controls != right.operator_controls {
            return Err(CeremonyError::DifferentControls(names.0, names.1));
        }
        if (&left.chain_name, left.block_interval_ms)
            != (&right.chain_name, right.block_interval_ms)
        {
            let values = [left, right]
                .map(|entry| format!("{:?} and {} ms", entry.chain_name, entry.block_interval_ms));
            return Err(CeremonyError::Disagreement(names.0, names.1, values.join(", against ")));
        }
        if left.recovery_leaders != right.recovery_leaders {
            let [left, right] = [left, right].map(|entry| entry.recovery_leaders.clone());
            return Err(CeremonyError::RecoveryLeaderDisagreement(names.0, names.1, left, right));
        }
    }
    let latest =
        contributions.iter().max_by_key(|entry| entry.created_ms).ok_or(CeremonyError::Empty)?;
    let mut genesis = Genesis {
        checkpoint: Vec::new(),
        version: GENESIS_VERSION,
        chain_name: latest.chain_name.clone(),
        time_ms: latest.created_ms,
        parameters: Parameters {
            block_interval_ms: latest.block_interval_ms,
            operator_controls: latest.operator_controls,
            ..Parameters::new(contributions.len())
        },
        validators: contributions.iter().map(|entry| entry.validator.clone()).collect(),
        accounts: contributions.iter().flat_map(|entry| entry.accounts.clone()).collect(),
        account_table: None,
    };
    genesis.create_context()?;
    // This is the last check, because a subset of valid contributions can fail it.
    for name in &latest.recovery_leaders {
        let mut indexed = (0..).map(ValidatorIndex).zip(&genesis.validators);
        let (index, _) = (indexed.find(|(_, validator)| validator.name == *name))
            .ok_or_else(|| CeremonyError::UnknownRecoveryLeader(name.clone()))?;
        genesis.parameters.recovery_leaders.push(index);
    }
    genesis.parameters.check_recovery_leaders(|_| true).map_err(GenesisError::from)?;
    Ok((genesis, contributions))
}
