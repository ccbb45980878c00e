//! The first frame in each direction.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{ChainId, ValidatorIndex};

pub const PROTOCOL_VERSION: u16 = 1;
const MAGIC: [u8; 8] = *b"daltoncl";

/// Has this layout in every version, so that either side can name a version mismatch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub magic: [u8; 8],
    pub version: u16,
    pub chain_id: ChainId,
    /// The validator's own index, or the one that the client expects at this address.
    pub validator: ValidatorIndex,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    #[error("the peer does not use the Dalton client protocol")]
    UnknownProtocol,
    #[error("the peer uses protocol version {0}, but this release uses {PROTOCOL_VERSION}")]
    UnsupportedVersion(u16),
    #[error("the peer's chain id is {found}, expected {expected}: the genesis files differ")]
    WrongChain { found: ChainId, expected: ChainId },
    #[error("the peer names {}, expected {expected}: check the endpoints file", describe_node(*.found))]
    WrongValidator { found: ValidatorIndex, expected: ValidatorIndex },
}

fn describe_node(index: ValidatorIndex) -> String {
    match index == crate::ARCHIVE_INDEX {
        true => "an archive node and no validator".to_owned(),
        false => format!("validator {index}"),
    }
}

impl Hello {
    pub fn new(chain_id: ChainId, validator: ValidatorIndex) -> Self {
        Self { magic: MAGIC, version: PROTOCOL_VERSION, chain_id, validator }
    }

    pub fn check_peer(&self, peer: &Self) -> Result<(), HandshakeError> {
        if peer.magic != self.magic {
            Err(HandshakeError::UnknownProtocol)
        } else if peer.version != self.version {
            Err(HandshakeError::UnsupportedVersion(peer.version))
        } else if peer.chain_id != self.chain_id {
            Err(HandshakeError::WrongChain { found: peer.chain_id, expected: self.chain_id })
        } else if peer.validator != self.validator {
            Err(HandshakeError::WrongValidator { found: peer.validator, expected: self.validator })
        } else {
            Ok(())
        }
    }
}
