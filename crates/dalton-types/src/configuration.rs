//! The validator set and parameters, and their changes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::validator_set::is_valid_address;
use crate::{
    Capacity, ChainContext, Digest, Domain, MAX_TRANSACTION_BYTES, ParameterExtension, PublicKey,
    QuorumError, Release, Signable, Signature, Stake, ValidatorAddresses, ValidatorEntry,
    ValidatorIndex, ValidatorSet, ValidatorSetError,
};

pub const MAX_CHANGES_PER_UPDATE: usize = 16;
pub const MAX_RECOVERY_LEADER_COUNT: usize = 16;
/// Up to this block interval, the batch lifetime does not depend on it.
const MAX_CHANGEABLE_INTERVAL_MS: u64 = 500;
const MAX_BATCH_QUOTA_BYTES: u32 = 8 << 20;

/// The settings on which all validators of a chain must agree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// The distance between regular closes.
    pub block_interval_ms: u64,
    /// One owner's bytes per block interval under rules version 1. Later rules limit nothing by it,
    /// and change it by one at each chain recovery.
    pub batch_quota_bytes: u32,
    /// The distance between state snapshots.
    pub snapshot_interval_blocks: u64,
    /// `None` for the default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity: Option<Capacity>,
    /// The validators that lead first after an outage or a failed view, in order of preference. Only
    /// the recovery time depends on them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recovery_leaders: Vec<ValidatorIndex>,
    /// `None` on a chain of an earlier release, until its validators approve the controls.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operator_controls: Option<OperatorControls>,
    /// The oldest release that may follow the chain. `None` until the first scheduled upgrade.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<Release>,
    /// `None` in encoding version 1, which has the other fields.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub extension: Option<ParameterExtension>,
}

/// Its presence lets operators freeze accounts, change roles and halt the market.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct OperatorControls {
    /// The time from a request to recover an account to the replacement of its keys.
    pub recovery_delay_ms: u64,
}

impl Default for OperatorControls {
    fn default() -> Self {
        Self { recovery_delay_ms: 86_400_000 }
    }
}

impl Parameters {
    /// Returns the defaults for a set of `validator_count` validators.
    pub fn new(validator_count: usize) -> Self {
        let share_bytes = (16 << 20) / validator_count.max(1) as u32;
        Self {
            block_interval_ms: 150,
            batch_quota_bytes: share_bytes.clamp(256 << 10, 4 << 20),
            snapshot_interval_blocks: 1024,
            capacity: None,
            recovery_leaders: Vec::new(),
            operator_controls: None,
            release: None,
            extension: None,
        }
    }

    /// Makes the configuration after a chain recovery differ from that after a discarded update which
    /// changed only ledger state. With equal hashes, the discarded branch's certificates would verify
    /// on the recovered chain. A new field would make the proof unreadable for earlier clients.
    pub fn mark_recovery(&mut self) {
        self.batch_quota_bytes = match self.batch_quota_bytes {
            MAX_BATCH_QUOTA_BYTES => MAX_BATCH_QUOTA_BYTES - 1,
            quota_bytes => quota_bytes + 1,
        };
    }

    pub fn get_capacity(&self) -> Capacity {
        self.capacity.unwrap_or_default()
    }

    /// Returns how long after its flush time a batch can enter a block. It is constant for a chain.
    pub fn get_batch_lifetime_ms(&self) -> u64 {
        4 * self.block_interval_ms.max(MAX_CHANGEABLE_INTERVAL_MS)
    }

    /// Returns how far before the last block a block can hold a batch that is still unexpired.
    pub fn get_recent_window_ms(&self) -> u64 {
        self.get_batch_lifetime_ms() + crate::MAX_FLUSH_LEAD_MS
    }

    pub fn check_recovery_leaders(
        &self,
        is_validator: impl Fn(ValidatorIndex) -> bool,
    ) -> Result<(), ConfigurationError> {
        let leaders = &self.recovery_leaders;
        let max_count = MAX_RECOVERY_LEADER_COUNT as u64;
        check_range("the number of recovery_leaders", leaders.len() as u64, 0, max_count)?;
        for (position, &index) in leaders.iter().enumerate() {
            if !is_validator(index) {
                return Err(ConfigurationError::UnknownRecoveryLeader(index));
            }
            if leaders[..position].contains(&index) {
                return Err(ConfigurationError::DuplicateRecoveryLeader(index));
            }
        }
        Ok(())
    }

    pub(crate) fn check_ranges(&self) -> Result<(), ConfigurationError> {
        let min_quota_bytes = 2 * MAX_TRANSACTION_BYTES as u64;
        check_range("block_interval_ms", self.block_interval_ms, 50, 2000)?;
        let quota_bytes = self.batch_quota_bytes.into();
        check_range(
            "batch_quota_bytes",
            quota_bytes,
            min_quota_bytes,
            MAX_BATCH_QUOTA_BYTES.into(),
        )?;
        let Capacity { sustained_bytes_per_s, burst_bytes_per_s } = self.get_capacity();
        check_range("burst_bytes_per_s", burst_bytes_per_s, 100_000, 500_000_000)?;
        check_range("sustained_bytes_per_s", sustained_bytes_per_s, 100_000, burst_bytes_per_s)?;
        let OperatorControls { recovery_delay_ms } = self.operator_controls.unwrap_or_default();
        check_range("recovery_delay_ms", recovery_delay_ms, 1000, 31 * 86_400_000)?;
        check_range("snapshot_interval_blocks", self.snapshot_interval_blocks, 8, 1 << 20)
    }
}

pub(crate) fn check_range(
    name: &'static str,
    value: u64,
    minimum: u64,
    maximum: u64,
) -> Result<(), ConfigurationError> {
    let is_in_range = (minimum..=maximum).contains(&value);
    is_in_range.then_some(()).ok_or(ConfigurationError::OutOfRange {
        name,
        value,
        minimum,
        maximum,
    })
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigurationError {
    #[error("{name} is {value}; it must be from {minimum} to {maximum}")]
    OutOfRange { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error(transparent)]
    InvalidValidators(#[from] ValidatorSetError),
    #[error("an added validator needs a peer address and a client address")]
    MissingAddresses,
    #[error("there is no validator with index {0}")]
    UnknownValidator(ValidatorIndex),
    #[error("recovery leader {0} is listed more than once")]
    DuplicateRecoveryLeader(ValidatorIndex),
    #[error("recovery leader {0} is not the index of a validator")]
    UnknownRecoveryLeader(ValidatorIndex),
    #[error("the update is for configuration {found}, but the current one is {current}")]
    StaleUpdate { found: Digest, current: Digest },
    #[error("block_interval_ms can change only from and to at most {MAX_CHANGEABLE_INTERVAL_MS}")]
    FixedBlockInterval,
    #[error(
        "the added validators hold stake {stake}, but at most {limit} may be down while they \
         start; add them with stake 0, and set their stake once they have caught up"
    )]
    ExcessiveAddedStake { stake: Stake, limit: Stake },
    #[error(
        "the removed validators hold stake {stake}, but at most {limit} may leave at once; set \
         their stake to 0 in an earlier update"
    )]
    ExcessiveRemovedStake { stake: Stake, limit: Stake },
    #[error("archive public key {0} has small order, so anyone could sign for it")]
    SmallOrderArchiveKey(PublicKey),
    #[error("release {found} is not later than the chain's release, {current}")]
    OutdatedRelease { found: Release, current: Release },
}

/// A validator set and parameters. Several epochs can share one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    /// The number of updates since genesis, so that no two configurations have one hash.
    pub number: u64,
    pub parameters: Parameters,
    /// By index. A validator keeps its index for life, and its removal leaves `None`.
    pub validators: Vec<Option<ValidatorEntry>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum ConfigurationChange {
    /// Takes the lowest index that was vacant before the update, or else a new one.
    AddValidator {
        validator: ValidatorEntry,
        /// Paid by the operator that submits the update.
        bond_cents: u64,
    },
    RemoveValidator {
        index: ValidatorIndex,
        /// The account that receives what is left of the bond.
        bond_recipient: PublicKey,
    },
    SetStake {
        index: ValidatorIndex,
        stake: Stake,
    },
    RotateKey {
        index: ValidatorIndex,
        public_key: PublicKey,
    },
    SetAddresses {
        index: ValidatorIndex,
        addresses: ValidatorAddresses,
    },
    SetBlockInterval {
        block_interval_ms: u64,
    },
    SetBatchQuota {
        batch_quota_bytes: u32,
    },
    /// Registers an archive, or changes its address. Archives are ledger state, so this and the
    /// next change leave the validators and the parameters as they are.
    SetArchive {
        public_key: PublicKey,
        /// The `HOST:PORT` at which it serves clients.
        address: String,
    },
    RemoveArchive {
        public_key: PublicKey,
    },
    SetCapacity {
        capacity: Capacity,
    },
    /// Replaces the whole list. The removal of a validator also removes it from the list.
    SetRecoveryLeaders {
        indexes: Vec<ValidatorIndex>,
    },
    /// Enables the controls, or changes their settings.
    SetOperatorControls {
        controls: OperatorControls,
    },
    /// Grants or revokes the role `recovery`, which is ledger state.
    SetRecoveryRole {
        account: PublicKey,
        is_granted: bool,
    },
    /// Schedules the switch to a staged release. A later block sets `parameters.release`.
    ScheduleRelease {
        release: Release,
    },
}

/// Changes that apply together. It is what a quorum of stake must sign to approve them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ConfigurationUpdate {
    /// The only configuration to which the update applies, so that approvals cannot be replayed.
    pub configuration_hash: Digest,
    pub changes: Vec<ConfigurationChange>,
}

impl ConfigurationUpdate {
    /// Returns the release that the update schedules.
    pub fn find_release(&self) -> Option<Release> {
        self.changes.iter().rev().find_map(|change| match *change {
            ConfigurationChange::ScheduleRelease { release } => Some(release),
            _ => None,
        })
    }
}

impl Signable for &ConfigurationUpdate {
    const DOMAIN: Domain = Domain::Approval;
}

/// A validator's signature of a [`ConfigurationUpdate`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub validator: ValidatorIndex,
    pub signature: Signature,
}

impl Configuration {
    pub fn get_hash(&self) -> Digest {
        Digest::hash_value(self)
    }

    /// Returns the updated configuration, not yet validated.
    fn apply_update(&self, update: &ConfigurationUpdate) -> Result<Self, ConfigurationError> {
        let (found, current) = (update.configuration_hash, self.get_hash());
        if found != current {
            return Err(ConfigurationError::StaleUpdate { found, current });
        }
        check_range(
            "the number of changes",
            update.changes.len() as u64,
            1,
            MAX_CHANGES_PER_UPDATE as u64,
        )?;
        let mut next = Self { number: self.number + 1, ..self.clone() };
        let mut vacant_indexes =
            (0..self.validators.len()).filter(|&index| self.validators[index].is_none());
        for change in update.changes.iter().cloned() {
            match change {
                ConfigurationChange::AddValidator { validator, .. }
                    if validator.addresses.is_none() =>
                {
                    return Err(ConfigurationError::MissingAddresses);
                }
                ConfigurationChange::AddValidator { validator, .. } => {
                    match vacant_indexes.next() {
                        Some(index) => next.validators[index] = Some(validator),
                        None => next.validators.push(Some(validator)),
                    }
                }
                ConfigurationChange::RemoveValidator { index, .. } => {
                    // One that this update adds has paid no bond yet.
                    if !matches!(self.validators.get(index.to_usize()), Some(Some(_))) {
                        return Err(ConfigurationError::UnknownValidator(index));
                    }
                    next.get_entry_mut(index)?;
                    next.validators[index.to_usize()] = None;
                    next.parameters.recovery_leaders.retain(|&leader| leader != index);
                }
                ConfigurationChange::SetStake { index, stake } => {
                    next.get_entry_mut(index)?.stake = stake
                }
                ConfigurationChange::RotateKey { index, public_key } => {
                    next.get_entry_mut(index)?.public_key = public_key
                }
                ConfigurationChange::SetAddresses { index, addresses } => {
                    next.get_entry_mut(index)?.addresses = Some(addresses)
                }
                ConfigurationChange::SetBlockInterval { block_interval_ms } => {
                    if block_interval_ms.max(self.parameters.block_interval_ms)
                        > MAX_CHANGEABLE_INTERVAL_MS
                    {
                        return Err(ConfigurationError::FixedBlockInterval);
                    }
                    next.parameters.block_interval_ms = block_interval_ms;
                }
                ConfigurationChange::SetBatchQuota { batch_quota_bytes } => {
                    next.parameters.batch_quota_bytes = batch_quota_bytes
                }
                ConfigurationChange::SetCapacity { capacity } => {
                    next.parameters.capacity = Some(capacity)
                }
                ConfigurationChange::SetRecoveryLeaders { indexes } => {
                    next.parameters.recovery_leaders = indexes
                }
                ConfigurationChange::SetOperatorControls { controls } => {
                    next.parameters.operator_controls = Some(controls)
                }
                ConfigurationChange::ScheduleRelease { release: found } => {
                    if let Some(current) = self.parameters.release.filter(|&it| it >= found) {
                        return Err(ConfigurationError::OutdatedRelease { found, current });
                    }
                }
                ConfigurationChange::SetArchive { address, .. } if !is_valid_address(&address) => {
                    Err(ValidatorSetError::InvalidAddress(address))?
                }
                ConfigurationChange::SetArchive { public_key, .. }
                    if public_key.has_small_order() =>
                {
                    return Err(ConfigurationError::SmallOrderArchiveKey(public_key));
                }
                ConfigurationChange::SetArchive { .. }
                | ConfigurationChange::RemoveArchive { .. }
                | ConfigurationChange::SetRecoveryRole { .. } => {}
            }
        }
        Ok(next)
    }

    fn get_entry_mut(
        &mut self,
        index: ValidatorIndex,
    ) -> Result<&mut ValidatorEntry, ConfigurationError> {
        let entry = self.validators.get_mut(index.to_usize()).and_then(Option::as_mut);
        entry.ok_or(ConfigurationError::UnknownValidator(index))
    }
}

impl ChainContext {
    /// Returns the context of the next epoch after `update`, whose approvals are not checked.
    ///
    /// An added validator cannot vote before its `Rejoin` commits, and a removed one stops serving
    /// the epoch's last block. So a quorum of either set must be among those that stay.
    pub fn apply_update(&self, update: &ConfigurationUpdate) -> Result<Self, ConfigurationError> {
        let configuration = self.get_configuration().apply_update(update)?;
        let next = self.create_successor(self.epoch.get_next(), configuration)?;
        let find_excess = |set: &ValidatorSet, other: &ValidatorSet| {
            let absent = set.iter_indexes().filter(|&index| other.get_entry(index).is_none());
            let (stake, limit) = (set.sum_stake(absent), set.get_max_faulty_stake());
            (stake > limit).then_some((stake, limit))
        };
        if let Some((stake, limit)) = find_excess(&next.validators, &self.validators) {
            return Err(ConfigurationError::ExcessiveAddedStake { stake, limit });
        }
        if let Some((stake, limit)) = find_excess(&self.validators, &next.validators) {
            return Err(ConfigurationError::ExcessiveRemovedStake { stake, limit });
        }
        Ok(next)
    }

    /// Verifies that a quorum of this configuration's stake signed `update`.
    pub fn verify_approvals(
        &self,
        update: &ConfigurationUpdate,
        approvals: &[Approval],
    ) -> Result<(), QuorumError> {
        self.verify_quorum(
            approvals.iter().map(|approval| (approval.validator, update, approval.signature)),
        )
    }
}
