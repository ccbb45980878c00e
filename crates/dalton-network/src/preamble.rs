//! The plaintext that each end sends before TLS.
//!
//! It lets both ends log the cause of a mismatch, and tells the acceptor which key to expect. It
//! is not trusted: the TLS handshake binds the version and chain id, and proves the key.

use std::ops::RangeInclusive;

use dalton_types::{ChainId, ValidatorIndex};

use crate::error::CloseReason;

/// A version covers this crate's wire format, the messages that the frames carry, and the rules of
/// execution. Two releases connect if their ranges overlap; `docs/network.md` says when they may.
pub(crate) const PROTOCOL_VERSIONS: RangeInclusive<u8> = 3..=3;
pub(crate) const PREAMBLE_BYTES: usize = 44;
const MAGIC: &[u8; 8] = b"DALTONPR";

/// Returns the ALPN protocol names, newest first, so that TLS selects the newest common version.
pub(crate) fn list_protocol_names(chain_id: ChainId) -> Vec<Vec<u8>> {
    PROTOCOL_VERSIONS
        .rev()
        .map(|version| [&MAGIC[..], &[version, 0], &chain_id.0].concat())
        .collect()
}

pub(crate) fn encode_preamble(chain_id: ChainId, index: ValidatorIndex) -> Vec<u8> {
    let (oldest, newest) = PROTOCOL_VERSIONS.into_inner();
    [&MAGIC[..], &[newest, newest - oldest], &chain_id.0, &index.0.to_le_bytes()].concat()
}

/// Returns the validator index that the remote end claims.
pub(crate) fn decode_preamble(
    preamble: &[u8; PREAMBLE_BYTES],
    expected: ChainId,
) -> Result<ValidatorIndex, CloseReason> {
    let (newest, earlier_count) = (preamble[8], preamble[9]);
    let oldest = newest.saturating_sub(earlier_count);
    let found = ChainId(preamble[10..42].try_into().expect("the range has 32 bytes"));
    if !preamble.starts_with(MAGIC) {
        Err(CloseReason::WrongProtocol)
    } else if newest < *PROTOCOL_VERSIONS.start() {
        Err(CloseReason::RemoteVersionTooOld(newest))
    } else if oldest > *PROTOCOL_VERSIONS.end() {
        Err(CloseReason::LocalVersionTooOld(oldest))
    } else if found != expected {
        Err(CloseReason::WrongChain { found, expected })
    } else {
        Ok(ValidatorIndex(u16::from_le_bytes([preamble[42], preamble[43]])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_release_is_accepted_while_it_speaks_this_version() {
        let (chain_id, index) = (ChainId([7; 32]), ValidatorIndex(3));
        let decode_later_release = |later_count: u8, earlier_count: u8| {
            let mut preamble: [_; _] = encode_preamble(chain_id, index).try_into().unwrap();
            (preamble[8], preamble[9]) = (PROTOCOL_VERSIONS.end() + later_count, earlier_count);
            decode_preamble(&preamble, chain_id).ok()
        };
        assert_eq!(decode_later_release(1, 1), Some(index));
        assert_eq!(decode_later_release(2, u8::MAX), Some(index));
        assert_eq!(decode_later_release(2, 1), None);
    }
}
