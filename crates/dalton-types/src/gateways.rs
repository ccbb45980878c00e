//! The gateways of a configuration. Configuration proofs authenticate their keys to any client.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::configuration::check_range;
use crate::macros::define_integer;
use crate::{ChainContext, ConfigurationError, PublicKey, ValidatorIndex};

pub const MAX_GATEWAY_COUNT: u16 = 64;
const FIRST_GATEWAY_NODE_INDEX: u16 = 1 << 15;

define_integer! {
    /// A gateway's number in the configuration, below [`MAX_GATEWAY_COUNT`].
    GatewayIndex(u16)
}

impl GatewayIndex {
    /// Returns what a handshake, a status and a read token have instead of a validator's index.
    pub const fn to_node_index(self) -> ValidatorIndex {
        ValidatorIndex(FIRST_GATEWAY_NODE_INDEX | self.0)
    }

    pub fn from_node_index(index: ValidatorIndex) -> Option<Self> {
        index.0.checked_sub(FIRST_GATEWAY_NODE_INDEX).filter(|&it| it < MAX_GATEWAY_COUNT).map(Self)
    }

    pub fn check_range(self) -> Result<(), ConfigurationError> {
        check_range("the gateway index", self.0.into(), 0, u64::from(MAX_GATEWAY_COUNT) - 1)
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct GatewayEntry {
    pub index: GatewayIndex,
    pub public_key: PublicKey,
}

pub(crate) fn check_gateways(gateways: &[GatewayEntry]) -> Result<(), ConfigurationError> {
    for (position, &GatewayEntry { index, public_key }) in gateways.iter().enumerate() {
        index.check_range()?;
        if public_key.has_small_order() {
            return Err(ConfigurationError::SmallOrderGatewayKey(public_key));
        }
        if gateways[..position].iter().any(|it| it.index == index || it.public_key == public_key) {
            return Err(ConfigurationError::DuplicateGateway(index));
        }
    }
    Ok(())
}

impl ChainContext {
    /// Returns the key of a validator, or of a gateway by its [`GatewayIndex::to_node_index`].
    pub fn find_node_key(&self, index: ValidatorIndex) -> Option<PublicKey> {
        self.validators.get_public_key(index).or_else(|| {
            let mut gateways = self.parameters.gateways.iter();
            Some(gateways.find(|gateway| gateway.index.to_node_index() == index)?.public_key)
        })
    }
}
