//! The versioned encoding of [`Parameters`].
//!
//! Version 1 is frozen, because chain ids and configuration hashes cover it. A new parameter gets the
//! next version and appends its encoding to [`ParameterExtension::fields`], so it needs no tag. A chain
//! keeps the lowest version that holds its values, and so each value has one encoding.
//!
//! A client retains the fields that it does not know, and can still verify the configuration's hash.
//! A validator gets parameters only from the genesis, which is checked, and from changes that it decodes.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Capacity, OperatorControls, Parameters, Release};

/// Precedes a capacity. Parameters without one start with `block_interval_ms`, as released.
const CAPACITY_TAG: u64 = u64::MAX;
/// Precedes a nonempty list of recovery leaders, which precedes the capacity.
const RECOVERY_LEADERS_TAG: u64 = u64::MAX - 1;
/// Precedes the operator controls, which precede the recovery leaders.
const OPERATOR_CONTROLS_TAG: u64 = u64::MAX - 2;
/// Precedes the release, which precedes the operator controls.
const RELEASE_TAG: u64 = u64::MAX - 3;
/// Precedes the extension, which precedes all of version 1.
const EXTENSION_TAG: u64 = u64::MAX - 4;

const FIRST_EXTENSION_VERSION: u8 = 2;
pub const MAX_PARAMETER_EXTENSION_BYTES: usize = 4096;

/// The parameters that encoding versions 2 and later add.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ParameterExtension {
    pub version: u8,
    /// The encoding of the fields of versions 2 to `version`, in that order.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "schema", schemars(with = "crate::HexBytes"))]
    pub fields: Vec<u8>,
}

impl BorshDeserialize for ParameterExtension {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (version, fields): (u8, Vec<u8>) = BorshDeserialize::deserialize_reader(reader)?;
        if version < FIRST_EXTENSION_VERSION || fields.len() > MAX_PARAMETER_EXTENSION_BYTES {
            let message = format!(
                "the parameters' extension has version {version} and {} bytes; it needs a version \
                 from {FIRST_EXTENSION_VERSION}, and at most {MAX_PARAMETER_EXTENSION_BYTES} bytes",
                fields.len()
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self { version, fields })
    }
}

impl BorshSerialize for Parameters {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            block_interval_ms,
            batch_quota_bytes,
            snapshot_interval_blocks,
            capacity,
            recovery_leaders,
            operator_controls,
            release,
            extension,
        } = self;
        if let Some(extension) = extension {
            BorshSerialize::serialize(&(EXTENSION_TAG, extension), writer)?;
        }
        if let Some(release) = release {
            BorshSerialize::serialize(&(RELEASE_TAG, release), writer)?;
        }
        if let Some(controls) = operator_controls {
            BorshSerialize::serialize(&(OPERATOR_CONTROLS_TAG, controls), writer)?;
        }
        if !recovery_leaders.is_empty() {
            BorshSerialize::serialize(&(RECOVERY_LEADERS_TAG, recovery_leaders), writer)?;
        }
        if let Some(capacity) = capacity {
            BorshSerialize::serialize(&(CAPACITY_TAG, capacity), writer)?;
        }
        let released_fields = (block_interval_ms, batch_quota_bytes, snapshot_interval_blocks);
        BorshSerialize::serialize(&released_fields, writer)
    }
}

impl BorshDeserialize for Parameters {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (mut recovery_leaders, mut tag) = (Vec::new(), u64::deserialize_reader(reader)?);
        let (mut release, mut operator_controls, mut extension) = (None, None, None);
        if tag == EXTENSION_TAG {
            extension = Some(ParameterExtension::deserialize_reader(reader)?);
            tag = u64::deserialize_reader(reader)?;
        }
        if tag == RELEASE_TAG {
            release = Some(Release::deserialize_reader(reader)?);
            tag = u64::deserialize_reader(reader)?;
        }
        if tag == OPERATOR_CONTROLS_TAG {
            operator_controls = Some(OperatorControls::deserialize_reader(reader)?);
            tag = u64::deserialize_reader(reader)?;
        }
        if tag == RECOVERY_LEADERS_TAG {
            (recovery_leaders, tag) = BorshDeserialize::deserialize_reader(reader)?;
            if recovery_leaders.is_empty() {
                let message = "an empty list of recovery_leaders must be omitted";
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        let (capacity, block_interval_ms) = match tag {
            CAPACITY_TAG => {
                (Some(Capacity::deserialize_reader(reader)?), u64::deserialize_reader(reader)?)
            }
            block_interval_ms => (None, block_interval_ms),
        };
        let (batch_quota_bytes, snapshot_interval_blocks) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            block_interval_ms,
            batch_quota_bytes,
            snapshot_interval_blocks,
            capacity,
            recovery_leaders,
            operator_controls,
            release,
            extension,
        })
    }
}
