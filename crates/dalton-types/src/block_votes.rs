//! The signed statements from which a block is derived, and the rules under which it is.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    ChainContext, ChainRecovery, CutoffCertificate, CutoffClose, Digest, SkipCertificate,
    TimeReading, TimeVoteError, TimeVoteSet, Timestamp, VotePin, encode,
};

/// A block that passes more cutoff closes than this misses the later ones without a certificate.
pub const MAX_CUTOFF_CERTIFICATES_PER_BLOCK: usize = 32;

/// The rules of block derivation and execution.
///
/// This release proposes only blocks of [`Self::CURRENT`]. So on an upgraded chain, all new rules
/// take effect at the first block that it proposes, and earlier blocks replay under their own.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
#[borsh(use_discriminant = true)]
#[serde(into = "u8")]
#[repr(u8)]
pub enum RulesVersion {
    /// Releases 0.1.0 and 0.2.0.
    V1 = 1,
    /// Release 0.3.0.
    V2 = 2,
    /// Release 0.4.0.
    V3 = 3,
    /// Release 0.5.0.
    V4 = 4,
    /// Release 0.6.0.
    V5 = 5,
    V6 = 6,
}

impl RulesVersion {
    pub const CURRENT: Self = Self::V6;
}

impl Default for RulesVersion {
    fn default() -> Self {
        Self::CURRENT
    }
}

impl From<RulesVersion> for u8 {
    fn from(version: RulesVersion) -> Self {
        version as u8
    }
}

/// What a header's `time_votes_hash` commits to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct BlockVotes {
    #[cfg_attr(feature = "schema", schemars(with = "u8"))]
    pub rules_version: RulesVersion,
    #[serde(flatten)]
    pub quorum: TimeVoteSet,
    /// In ascending order of close. Every close but the last is missed. Version 1 has none.
    pub cutoff_certificates: Vec<CutoffCertificate>,
    /// For the closes between the parent and the quorum's windows. Empty before version 4.
    pub skip_certificate: SkipCertificate,
    /// For a quorum whose windows share no instant. Empty before version 4.
    pub pins: Vec<VotePin>,
    /// Set in a recovery block, which has no votes and no certificates.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recovery: Option<Box<ChainRecovery>>,
}

/// Precedes the rules version. Version 1 is encoded as its quorum alone, which starts with the
/// length of its dictionary.
const VERSION_TAG: u32 = u32::MAX;
/// Precedes the rules version and the content of a recovery block.
const RECOVERY_TAG: u32 = u32::MAX - 1;

impl BlockVotes {
    pub fn get_hash(&self) -> Digest {
        Digest::hash_bulk(&encode(self))
    }

    /// Acts as [`Self::verify`] for a block with a verified commit proof, which is all that
    /// authorizes a recovery.
    pub fn verify_committed(&self, context: &ChainContext) -> Result<(), TimeVoteError> {
        if self.recovery.is_some() { Ok(()) } else { self.verify(context) }
    }

    /// Verifies all that does not depend on the parent block. A recovery has no quorum and fails,
    /// so no leader can propose one.
    pub fn verify(&self, context: &ChainContext) -> Result<(), TimeVoteError> {
        self.quorum.verify_quorum(context)?;
        self.skip_certificate.verify(context)?;
        VotePin::verify_all(context, &self.pins)?;
        let certificates = &self.cutoff_certificates;
        let is_ordered = certificates.is_sorted_by(|earlier, later| {
            earlier.close_ms < later.close_ms && !earlier.has_block(context, self.rules_version)
        });
        if certificates.len() > MAX_CUTOFF_CERTIFICATES_PER_BLOCK
            || !is_ordered
            || certificates.last().map(|last| last.close_ms) > self.quorum.find_median_ms(context)
        {
            return Err(TimeVoteError::MisplacedCutoffCertificate);
        }
        certificates.iter().try_for_each(|certificate| certificate.verify(context))
    }

    /// Returns the certificate that gives the block's batches instead of the quorum, if any.
    pub fn find_deciding_certificate(&self, context: &ChainContext) -> Option<&CutoffCertificate> {
        self.cutoff_certificates.last().filter(|last| last.has_block(context, self.rules_version))
    }

    /// Returns the votes whose lists give the block's batches.
    pub fn get_listing_votes(&self, context: &ChainContext) -> &TimeVoteSet {
        self.find_deciding_certificate(context)
            .map_or(&self.quorum, |certificate| &certificate.votes)
    }

    /// Yields the quorum's readings, and then those of the cutoff votes.
    pub fn iter_all_readings(&self) -> impl Iterator<Item = &TimeReading> {
        let cutoff_votes = self.cutoff_certificates.iter().map(|certificate| &certificate.votes);
        std::iter::once(&self.quorum).chain(cutoff_votes).flat_map(TimeVoteSet::iter_readings)
    }

    /// Returns the time of a block with these votes, or `None` if there is no vote.
    pub fn find_time_ms(&self, context: &ChainContext) -> Option<Timestamp> {
        if let Some(recovery) = &self.recovery {
            return Some(recovery.time_ms);
        }
        let median_ms = self.quorum.find_median_ms(context)?;
        let certificate = self.find_deciding_certificate(context);
        let cutoff_time_ms = certificate.and_then(|certificate| certificate.find_time_ms(context));
        Some(cutoff_time_ms.map_or(median_ms, |time_ms| time_ms.min(median_ms)))
    }

    pub fn find_cutoff_close(&self, context: &ChainContext) -> Option<CutoffClose> {
        let certificate = self.find_deciding_certificate(context)?;
        Some(CutoffClose {
            close_ms: certificate.close_ms,
            status: certificate.get_status(context, self.rules_version),
            unconfirmed_validators: certificate.list_unconfirmed_validators(context),
            overloaded_validators: certificate.list_overloaded_validators(),
        })
    }
}

/// The votes of a block under the current rules that passes no cutoff close.
impl From<TimeVoteSet> for BlockVotes {
    fn from(quorum: TimeVoteSet) -> Self {
        Self { quorum, ..Self::default() }
    }
}

impl From<ChainRecovery> for BlockVotes {
    fn from(recovery: ChainRecovery) -> Self {
        Self { recovery: Some(Box::new(recovery)), ..Self::default() }
    }
}

impl BorshSerialize for BlockVotes {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { rules_version, quorum, cutoff_certificates, skip_certificate, pins, recovery } =
            self;
        if let Some(recovery) = recovery {
            return BorshSerialize::serialize(&(RECOVERY_TAG, rules_version, recovery), writer);
        }
        let tagged = (VERSION_TAG, rules_version, quorum, cutoff_certificates);
        match rules_version {
            RulesVersion::V1 => BorshSerialize::serialize(quorum, writer),
            RulesVersion::V2 | RulesVersion::V3 => BorshSerialize::serialize(&tagged, writer),
            _ => BorshSerialize::serialize(&(tagged, skip_certificate, pins), writer),
        }
    }
}

impl BorshDeserialize for BlockVotes {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let prefix = u32::deserialize_reader(reader)?;
        if prefix == RECOVERY_TAG {
            let (rules_version, recovery) = <(_, ChainRecovery)>::deserialize_reader(reader)?;
            if rules_version < RulesVersion::V4 {
                let message = "a recovery block needs rules version 4";
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            return Ok(Self { rules_version, ..recovery.into() });
        }
        if prefix != VERSION_TAG {
            let quorum = TimeVoteSet::deserialize_reader(&mut prefix.to_le_bytes().chain(reader))?;
            return Ok(Self { rules_version: RulesVersion::V1, ..quorum.into() });
        }
        let (rules_version, quorum, cutoff_certificates) =
            BorshDeserialize::deserialize_reader(reader)?;
        if rules_version == RulesVersion::V1 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "rules version 1 has no tag"));
        }
        let (skip_certificate, pins) = match rules_version >= RulesVersion::V4 {
            true => BorshDeserialize::deserialize_reader(reader)?,
            false => Default::default(),
        };
        Ok(Self {
            rules_version,
            quorum,
            cutoff_certificates,
            skip_certificate,
            pins,
            recovery: None,
        })
    }
}
