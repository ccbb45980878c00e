//! The durable promises of a validator that takes part in a chain recovery.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{fs, path};

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_client::files::FileError;
use dalton_node_runtime::NodeError;
use dalton_node_setup::NodeConfig;
use dalton_storage::Storage;
use dalton_types::{BlockHeader, ChainId, Digest, Epoch, Height, Nonce, Signer, VotingState};
use dalton_validator::Identity;
use serde::{Deserialize, Serialize};

use crate::RecoveryError;

const RECORD_KIND: &str = "approval record";
/// A jump to the last round would leave none after a split.
pub const MAX_ROUND_STEP: u32 = 16;

/// In the data directory, from an export until the validator votes in a later epoch.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ExportRecord {
    pub nonce: Nonce,
    /// The validator votes in no epoch up to this one.
    pub epoch: Epoch,
    /// The log's state before the export. A validator that runs without voting overwrites it.
    pub voting_state: VotingState,
}

impl ExportRecord {
    /// Removes the record if `voting_state` shows that the validator has resumed voting.
    pub fn load(storage: &Storage, voting_state: &VotingState) -> Result<Option<Self>, NodeError> {
        let bytes = match storage.read_recovery_record() {
            // The log and the record beside the key hold the same promises.
            Err(error) if error.is_damage() => None,
            result => result?,
        };
        // Release 0.5.0 appended a copy of the approval record.
        let Some(record) = bytes.and_then(|bytes| Self::deserialize(&mut &bytes[..]).ok()) else {
            return Ok(None);
        };
        if !voting_state.requires_rejoin && voting_state.epoch > record.epoch {
            storage.remove_recovery_record()?;
            return Ok(None);
        }
        Ok(Some(record))
    }
}

/// What a key has signed for the chain's next recovery. A copy beside the key outlasts the data directory.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApprovalRecord {
    /// These three are of the only recovery block that the key may approve in `round`.
    epoch: Epoch,
    height: Height,
    hash: Digest,
    /// The last round in which the key has signed. Release 0.5.0 had no rounds: its approval was a
    /// commit vote, and so counts as a lock.
    round: Option<u32>,
    lock: Option<RecoveryLock>,
    /// The number of committed recoveries below that block. Release 0.5.0 did not record it.
    recovery_count: Option<usize>,
}

/// The latest round of which the validator has installed a quorum's approvals, and their block.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryLock {
    round: u32,
    pub hash: Digest,
}

impl ApprovalRecord {
    fn new(round: u32, header: &BlockHeader, lock: Option<RecoveryLock>) -> Self {
        let BlockHeader { epoch, height, .. } = *header;
        Self {
            epoch,
            height,
            hash: header.get_hash(),
            round: Some(round),
            lock,
            recovery_count: None,
        }
    }

    pub fn get_round(&self) -> u32 {
        self.round.unwrap_or(0)
    }

    pub fn get_lock(&self) -> Option<RecoveryLock> {
        self.round.map_or(Some(RecoveryLock { round: 0, hash: self.hash }), |_| self.lock)
    }

    pub fn add_approval(
        earlier: Option<Self>,
        round: u32,
        header: &BlockHeader,
    ) -> Result<Self, RecoveryError> {
        let (lock, last_round) =
            (earlier.and_then(|it| it.get_lock()), earlier.map_or(0, |it| it.get_round()));
        if let Some(RecoveryLock { round, hash }) = lock.filter(|it| it.hash != header.get_hash()) {
            return Err(RecoveryError::Locked { hash, round });
        }
        if let Some(Self { hash, height, .. }) = earlier
            && (round < last_round || (round == last_round && hash != header.get_hash()))
        {
            return Err(RecoveryError::AlreadyApproved { hash, height, round: last_round });
        }
        if round - last_round > MAX_ROUND_STEP {
            return Err(RecoveryError::DistantRound { round, last_round });
        }
        Ok(Self::new(round, header, lock))
    }

    /// A quorum must have approved `header` in `round`.
    pub fn add_lock(earlier: Option<Self>, round: u32, header: &BlockHeader) -> Self {
        let new_lock = RecoveryLock { round, hash: header.get_hash() };
        let lock =
            earlier.and_then(|it| it.get_lock()).filter(|it| it.round >= round).unwrap_or(new_lock);
        match earlier.filter(|it| it.get_round() >= round) {
            Some(earlier) => {
                // The key votes again after the epoch of the recovery that it commits to.
                let epoch = if (lock, earlier.get_round()) == (new_lock, round) {
                    header.epoch
                } else {
                    earlier.epoch.max(header.epoch)
                };
                Self { epoch, round: Some(earlier.get_round()), lock: Some(lock), ..earlier }
            }
            None => Self::new(round, header, Some(lock)),
        }
    }

    pub fn permits_commit(&self, round: u32, header: &BlockHeader) -> bool {
        self.get_round() == round
            && self.lock == Some(RecoveryLock { round, hash: header.get_hash() })
    }

    pub fn get_key_path(chain_id: ChainId, key_file: &Path, signer: &dyn Signer) -> PathBuf {
        let owner = Digest::hash_value(&(chain_id, signer.get_public_key()));
        key_file.with_file_name(format!("approved-recovery-{}.toml", &owner.to_string()[..16]))
    }

    pub fn list_paths(config: &NodeConfig, identity: &Identity) -> [PathBuf; 2] {
        let key_path =
            Self::get_key_path(identity.context.chain_id, &config.key_file, &*identity.signer);
        [key_path, config.data_directory.join("approved-recovery.toml")]
    }

    pub fn set_recovery_count(&mut self, recovery_count: usize) {
        self.recovery_count = Some(recovery_count);
    }

    /// Returns the record that binds the key on a ledger in `epoch` with `recovery_count` recoveries.
    /// Only a committed recovery voids a record. The end of its epoch does not, because the recorded
    /// recovery may have committed elsewhere and discarded the block that ends the epoch.
    pub fn load_binding(
        paths: &[PathBuf],
        epoch: Epoch,
        recovery_count: usize,
    ) -> Result<Option<Self>, RecoveryError> {
        let record = Self::load_latest(paths, |record| {
            record.recovery_count.map_or(record.epoch >= epoch, |count| count >= recovery_count)
        })?;
        match record.and_then(|record| record.recovery_count) {
            Some(expected) if expected > recovery_count => {
                Err(RecoveryError::MissingRecovery { expected, found: recovery_count })
            }
            _ => Ok(record),
        }
    }

    /// Returns the newest of the copies that satisfy `predicate`. `paths` must start with
    /// [`Self::list_paths`].
    fn load_latest(
        paths: &[PathBuf],
        predicate: impl Fn(&Self) -> bool,
    ) -> Result<Option<Self>, FileError> {
        let mut records = Vec::from_iter(paths.iter().map(|path| Self::load(path)));
        // The copy beside the key is written first, so that in the data directory is never newer.
        if let [Ok(Some(_)), data_copy @ Err(_), ..] = &mut records[..]
            && let Err(error) = std::mem::replace(data_copy, Ok(None))
        {
            tracing::warn!(%error, "using the record's copy beside the key");
        }
        let records = records
            .into_iter()
            .collect::<Result<Vec<_>, _>>()?
            .into_iter()
            .flatten()
            .filter(predicate);
        Ok(records.max_by_key(|it| {
            (it.recovery_count, it.get_round(), it.get_lock().map(|lock| lock.round))
        }))
    }

    fn load(path: &Path) -> Result<Option<Self>, FileError> {
        let record = match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => text.and_then(|text| toml::from_str(&text).map(Some).map_err(io::Error::other)),
        };
        record.map_err(|cause| FileError {
            kind: RECORD_KIND,
            path: path.into(),
            cause: cause.into(),
        })
    }

    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        let text = toml::to_string(self).expect("every field has a TOML form");
        replace_file(RECORD_KIND, path, text.as_bytes())
    }
}

/// Only the file's owner can read it.
pub fn replace_file(kind: &'static str, path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    let write_file = || {
        let directory = path::absolute(path)?.with_file_name("");
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        fs::File::open(directory)?.sync_all()
    };
    write_file().map_err(|cause| FileError { kind, path: path.into(), cause: cause.into() })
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
    let approved =
        ApprovalRecord::load_latest(&ApprovalRecord::list_paths(config, identity), |record| {
            record.epoch >= voting_state.epoch
        })?;
    let left_epoch = exported.max(approved.map(|record| record.epoch));
    voting_state.requires_rejoin |= Some(voting_state.epoch) <= left_epoch;
    if let Some(epoch) = exported {
        tracing::warn!(%epoch, "this validator has left its epoch for a recovery that is not installed");
    }
    Ok(())
}
