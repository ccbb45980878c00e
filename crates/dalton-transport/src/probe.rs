//! A plaintext exchange of identities, which explains why two validators do not connect.
//!
//! A probe is not authenticated, so it only causes log messages and smaller dial packets. The
//! answer is as long as the request.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use bytes::Buf;
use dalton_types::{ChainId, PublicKey, ValidatorIndex};

/// A version covers this crate's wire format, the messages that the frames carry, and the rules of
/// execution. Two releases connect if their ranges overlap; `docs/network.md` says when they may.
const PROTOCOL_STAMP: &str = "dalton peer protocol stamp 7-7  ;";
/// It is read from the file's bytes, so that tests derive a second build by editing a copy.
static PROTOCOL_VERSIONS: LazyLock<RangeInclusive<u8>> = LazyLock::new(|| {
    let words = std::hint::black_box(PROTOCOL_STAMP).split([' ', '-', ';']);
    let versions: Vec<u8> = words.filter_map(|word| word.parse().ok()).collect();
    versions[0]..=versions[1]
});
const MAGIC: &[u8; 8] = b"DALTONPR";
pub const PROBE_BYTES: usize = 77;

/// Returns the ALPN protocol names, newest first, so that TLS selects the newest common version.
pub(crate) fn list_protocol_names(chain_id: ChainId) -> Vec<Vec<u8>> {
    PROTOCOL_VERSIONS
        .clone()
        .rev()
        .map(|version| [&MAGIC[..], &[version, 0], &chain_id.0].concat())
        .collect()
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdentityMismatch {
    #[error(
        "the remote end has protocol version {0}, and this release needs at least {oldest}; \
         upgrade the remote validator",
        oldest = PROTOCOL_VERSIONS.start()
    )]
    RemoteVersionTooOld(u8),
    #[error(
        "the remote end needs at least protocol version {0}, and this release has {newest}; \
         upgrade this validator",
        newest = PROTOCOL_VERSIONS.end()
    )]
    LocalVersionTooOld(u8),
    #[error("the remote end is on chain {found}, expected {expected}; compare the genesis files")]
    WrongChain { found: ChainId, expected: ChainId },
    #[error("the remote end claims to be validator {0}; check the peer addresses")]
    WrongIndex(ValidatorIndex),
    #[error("the remote end's key differs from the one in the validator set")]
    WrongKey,
}

/// What the sender claims about itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Probe {
    pub versions: RangeInclusive<u8>,
    pub chain_id: ChainId,
    pub index: ValidatorIndex,
    pub public_key: PublicKey,
    pub is_answer: bool,
}

impl Probe {
    pub fn create_request(chain_id: ChainId, index: ValidatorIndex, public_key: PublicKey) -> Self {
        Self { versions: PROTOCOL_VERSIONS.clone(), chain_id, index, public_key, is_answer: false }
    }

    pub fn encode(&self) -> Vec<u8> {
        let (oldest, newest) = self.versions.clone().into_inner();
        let (versions, index) = ([newest, newest - oldest], self.index.0.to_le_bytes());
        let kind = [u8::from(self.is_answer)];
        [&MAGIC[..], &versions, &self.chain_id.0, &index, &self.public_key.0, &kind].concat()
    }

    pub fn decode(packet: &[u8]) -> Option<Self> {
        let mut fields = packet.strip_prefix(MAGIC).filter(|_| packet.len() == PROBE_BYTES)?;
        let (newest, earlier_count) = (fields.get_u8(), fields.get_u8());
        Some(Self {
            versions: newest.saturating_sub(earlier_count)..=newest,
            chain_id: ChainId(fields.split_off(..32)?.try_into().ok()?),
            index: ValidatorIndex(fields.get_u16_le()),
            public_key: PublicKey(fields.split_off(..32)?.try_into().ok()?),
            is_answer: fields.get_u8() != 0,
        })
    }

    /// Checks that the sender is the given validator, and has a protocol version of this release.
    pub fn check_identity(
        &self,
        chain_id: ChainId,
        index: ValidatorIndex,
        public_key: PublicKey,
    ) -> Result<(), IdentityMismatch> {
        if self.versions.end() < PROTOCOL_VERSIONS.start() {
            Err(IdentityMismatch::RemoteVersionTooOld(*self.versions.end()))
        } else if self.versions.start() > PROTOCOL_VERSIONS.end() {
            Err(IdentityMismatch::LocalVersionTooOld(*self.versions.start()))
        } else if self.chain_id != chain_id {
            Err(IdentityMismatch::WrongChain { found: self.chain_id, expected: chain_id })
        } else if self.index != index {
            Err(IdentityMismatch::WrongIndex(self.index))
        } else if self.public_key != public_key {
            Err(IdentityMismatch::WrongKey)
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_mismatch_is_named() {
        use IdentityMismatch::*;
        let (chain_id, index, key) = (ChainId([7; 32]), ValidatorIndex(3), PublicKey([9; 32]));
        let check_changed = |change: fn(&mut Probe)| {
            let mut probe = Probe::create_request(chain_id, index, key);
            change(&mut probe);
            Probe::decode(&probe.encode()).unwrap().check_identity(chain_id, index, key).err()
        };
        assert_eq!(check_changed(|probe| probe.versions = 0..=200), None);
        assert_eq!(check_changed(|probe| probe.versions = 1..=2), Some(RemoteVersionTooOld(2)));
        assert_eq!(check_changed(|probe| probe.versions = 3..=3), Some(RemoteVersionTooOld(3)));
        assert_eq!(check_changed(|probe| probe.versions = 99..=100), Some(LocalVersionTooOld(99)));
        assert_eq!(check_changed(|probe| probe.index.0 = 4), Some(WrongIndex(ValidatorIndex(4))));
        assert_eq!(check_changed(|probe| probe.public_key.0[31] = 0), Some(WrongKey));
        assert!(matches!(check_changed(|probe| probe.chain_id.0[0] = 0), Some(WrongChain { .. })));
    }
}
