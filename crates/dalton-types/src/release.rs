//! Releases, and the ledger's record of a scheduled upgrade.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{PublicKey, Stake, Timestamp, ValidatorSet};

/// A version of the program. Its text is `MAJOR.MINOR.PATCH`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(try_from = "String", into = "String")]
pub struct Release(pub [u16; 3]);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid release {0:?}; expected MAJOR.MINOR.PATCH, each from 0 to 65535")]
pub struct ParseReleaseError(String);

impl FromStr for Release {
    type Err = ParseReleaseError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers: Option<Vec<u16>> = text.split('.').map(|part| part.parse().ok()).collect();
        let numbers = numbers.and_then(|numbers| numbers.try_into().ok());
        numbers.map(Self).ok_or_else(|| ParseReleaseError(text.to_owned()))
    }
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

impl TryFrom<String> for Release {
    type Error = ParseReleaseError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Release> for String {
    fn from(release: Release) -> Self {
        release.to_string()
    }
}

/// A validator's last report that it has staged a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct StagedRelease {
    pub public_key: PublicKey,
    pub release: Release,
    pub reported_ms: Timestamp,
}

/// An approved switch that has not happened yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ScheduledRelease {
    pub release: Release,
    /// A lower bound on the time of the switch block. It increases while a cutoff is near, a sealing
    /// key is being generated, or no quorum repeats its reports.
    pub earliest_ms: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct UpgradeState {
    /// At most one element per validator.
    pub staged: Vec<StagedRelease>,
    pub scheduled: Option<ScheduledRelease>,
}

impl UpgradeState {
    pub fn find_staged(&self, public_key: &PublicKey) -> Option<&StagedRelease> {
        self.staged.iter().find(|staged| staged.public_key == *public_key)
    }

    /// Returns the stake that has reported `release` at or after `since_ms`.
    pub fn sum_staged_stake(
        &self,
        validators: &ValidatorSet,
        release: Release,
        since_ms: Timestamp,
    ) -> Stake {
        let reports =
            self.staged.iter().filter(|it| it.release == release && it.reported_ms >= since_ms);
        validators.sum_stake(reports.filter_map(|it| validators.find_index(&it.public_key)))
    }
}

impl ValidatorSet {
    /// Returns the stake that must have staged a release: a quorum and half of the rest, rounded up.
    /// The margin covers validators whose new process fails to start.
    pub fn get_upgrade_stake(&self) -> Stake {
        Stake(self.get_quorum_stake().0 + self.get_max_faulty_stake().0.div_ceil(2))
    }
}
