//! The answer to a probe of a retired key, which gets no session. It is as long as the probe.

use std::collections::BTreeMap;

use bytes::Buf;
use dalton_types::{PublicKey, Signature, ValidatorIndex};

use crate::PROBE_BYTES;

const MAGIC: &[u8; 7] = b"DALTONR";

/// By the index and the key that the recipient's probes name.
pub type RetirementNotices = BTreeMap<(ValidatorIndex, PublicKey), RetirementNotice>;

/// The signer's claim that it has committed a block of a configuration in which the recipient's key
/// does not hold the recipient's index. This crate does not verify the signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetirementNotice {
    pub signer: ValidatorIndex,
    pub configuration_number: u32,
    pub signature: Signature,
}

impl RetirementNotice {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let (signer, number) =
            (self.signer.0.to_le_bytes(), self.configuration_number.to_le_bytes());
        [&MAGIC[..], &signer, &number, &self.signature.0].concat()
    }

    pub(crate) fn decode(packet: &[u8]) -> Option<Self> {
        let mut fields = packet.strip_prefix(MAGIC).filter(|_| packet.len() == PROBE_BYTES)?;
        Some(Self {
            signer: ValidatorIndex(fields.get_u16_le()),
            configuration_number: fields.get_u32_le(),
            signature: Signature(fields.try_into().ok()?),
        })
    }
}
