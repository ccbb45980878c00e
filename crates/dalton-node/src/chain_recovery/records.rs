//! The durable promises of a validator that takes part in a chain recovery.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{fs, path};

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_client::files::FileError;
use dalton_storage::Storage;
use dalton_types::{ChainId, Digest, Epoch, Height, Nonce, Signer, VotingState, decode};
use dalton_validator::Identity;
use serde::{Deserialize, Serialize};

use crate::{NodeConfig, NodeError};

/// In the data directory, from an export until the validator votes in a later epoch.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ExportRecord {
    pub nonce: Nonce,
    /// The validator votes in no epoch up to this one.
    pub epoch: Epoch,
    /// The log's state before the export. A validator that runs without voting overwrites it.
    pub voting_state: VotingState,
    pub approval: Option<ApprovalRecord>,
}

impl ExportRecord {
    /// Removes the record if `voting_state` shows that the validator has resumed voting.
    pub fn load(storage: &Storage, voting_state: &VotingState) -> Result<Option<Self>, NodeError> {
        let bytes = match storage.read_recovery_record() {
            // The log and the record beside the key hold the same promises.
            Err(error) if error.is_damage() => None,
            result => result?,
        };
        let Some(record) = bytes.and_then(|bytes| decode::<Self>(&bytes).ok()) else {
            return Ok(None);
        };
        if !voting_state.requires_rejoin && voting_state.epoch > record.epoch {
            storage.remove_recovery_record()?;
            return Ok(None);
        }
        Ok(Some(record))
    }
}

/// The last recovery block that a key has approved. A copy beside the key outlasts the data directory.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApprovalRecord {
    pub epoch: Epoch,
    pub height: Height,
    pub hash: Digest,
}

impl ApprovalRecord {
    pub fn get_path(chain_id: ChainId, key_file: &Path, signer: &dyn Signer) -> PathBuf {
        let owner = Digest::hash_value(&(chain_id, signer.get_public_key()));
        key_file.with_file_name(format!("approved-recovery-{}.toml", &owner.to_string()[..16]))
    }

    pub fn load(path: &Path) -> Result<Option<Self>, FileError> {
        let record = match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => text.and_then(|text| toml::from_str(&text).map(Some).map_err(io::Error::other)),
        };
        record.map_err(|cause| describe_error(path, cause))
    }

    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let replace_file = || {
            let directory = path::absolute(path)?.with_file_name("");
            let mut file = tempfile::NamedTempFile::new_in(&directory)?;
            file.write_all(toml::to_string(self).map_err(io::Error::other)?.as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            fs::File::open(directory)?.sync_all()
        };
        replace_file().map_err(|cause| describe_error(path, cause))
    }
}

fn describe_error(path: &Path, cause: io::Error) -> FileError {
    FileError { kind: "approval record", path: path.into(), cause: cause.into() }
}

/// Keeps a validator from voting in an epoch that it has left for a recovery, even if its log or its
/// whole data directory is an older copy.
pub fn restrict_voting(
    config: &NodeConfig,
    identity: &Identity,
    storage: &Storage,
    voting_state: &mut VotingState,
) -> Result<(), NodeError> {
    let exported = ExportRecord::load(storage, voting_state)?.map(|record| record.epoch);
    let path =
        ApprovalRecord::get_path(identity.context.chain_id, &config.key_file, &*identity.signer);
    let approved = ApprovalRecord::load(&path)?;
    let left_epoch = exported.max(approved.map(|record| record.epoch));
    voting_state.requires_rejoin |= Some(voting_state.epoch) <= left_epoch;
    if let Some(epoch) = exported {
        tracing::warn!(%epoch, "this validator has left its epoch for a recovery that is not installed");
    }
    Ok(())
}
