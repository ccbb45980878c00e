//! Connection ids that carry a MAC, so that a forged handshake packet costs one hash.
//!
//! The MACs only protect resources. TLS authenticates the peer.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Buf;
use dalton_types::ValidatorIndex;
use quinn_proto::{ConnectionId, ConnectionIdGenerator};

/// The length of the ids that an endpoint issues for itself.
pub(crate) const ISSUED_ID_BYTES: usize = 8;
const DIAL_CONTENT_BYTES: usize = 10;
const DIAL_ID_BYTES: usize = DIAL_CONTENT_BYTES + 8;
const MAX_PROCESS_COUNT: usize = 64;

fn compute_mac(key: &[u8; 32], content: &[u8]) -> u64 {
    blake3::keyed_hash(key, content).as_bytes().as_slice().get_u64_le()
}

pub(crate) fn has_long_header(packet: &[u8]) -> bool {
    packet.first().is_some_and(|flags| flags & 0x80 != 0)
}

/// Reads the version-independent part of a QUIC header (RFC 8999).
pub(crate) fn get_destination_id(packet: &[u8]) -> Option<&[u8]> {
    match has_long_header(packet) {
        true => packet.get(6..6 + usize::from(*packet.get(5)?)),
        false => packet.get(1..1 + ISSUED_ID_BYTES),
    }
}

/// Issues ids that consist of a pseudorandom `u32` and its MAC.
#[derive(Clone, Copy)]
pub(crate) struct IdGenerator {
    key: [u8; 32],
    id_count: u64,
}

impl IdGenerator {
    pub fn new(key: [u8; 32]) -> Self {
        Self { key, id_count: 0 }
    }

    pub fn has_issued(&self, mut id: &[u8]) -> bool {
        id.len() == ISSUED_ID_BYTES && self.compute_tag(id.get_u32_le()) == id.get_u32_le()
    }

    fn compute_tag(&self, nonce: u32) -> u32 {
        compute_mac(&self.key, &nonce.to_le_bytes()) as u32
    }
}

impl ConnectionIdGenerator for IdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        self.id_count += 1;
        let nonce = compute_mac(&self.key, &self.id_count.to_le_bytes()) as u32;
        ConnectionId::new([nonce, self.compute_tag(nonce)].map(u32::to_le_bytes).as_flattened())
    }

    fn cid_len(&self) -> usize {
        ISSUED_ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

/// The destination id of a dialer's first packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DialId {
    pub dialer: ValidatorIndex,
    /// Random for each start of the dialer's process.
    pub process_id: u32,
    pub sequence: u32,
}

impl DialId {
    pub fn encode(self, dial_key: &[u8; 32]) -> ConnectionId {
        let mut id = self.dialer.0.to_le_bytes().to_vec();
        id.extend([self.process_id, self.sequence].map(u32::to_le_bytes).as_flattened());
        id.extend(compute_mac(dial_key, &id).to_le_bytes());
        ConnectionId::new(&id)
    }

    /// Returns `None` unless the MAC is valid under the dial key of the dialer that `id` names.
    pub fn decode<'a>(
        id: &[u8],
        get_dial_key: impl FnOnce(ValidatorIndex) -> Option<&'a [u8; 32]>,
    ) -> Option<Self> {
        let mut fields = (id.len() == DIAL_ID_BYTES).then_some(id)?;
        let dialer = ValidatorIndex(fields.get_u16_le());
        let (process_id, sequence) = (fields.get_u32_le(), fields.get_u32_le());
        let expected_mac = compute_mac(get_dial_key(dialer)?, &id[..DIAL_CONTENT_BYTES]);
        (fields.get_u64_le() == expected_mac).then_some(Self { dialer, process_id, sequence })
    }
}

/// The latest dial of each of one peer's recent processes.
#[derive(Default)]
pub(crate) struct ReplayFilter(VecDeque<DialId>);

impl ReplayFilter {
    /// Returns whether `id` is newer than every recorded id of its process.
    pub fn record_dial(&mut self, id: DialId) -> bool {
        if let Some(latest) = self.0.iter_mut().find(|latest| latest.process_id == id.process_id) {
            let is_newer = id.sequence.wrapping_sub(latest.sequence).cast_signed() > 0;
            *latest = if is_newer { id } else { *latest };
            return is_newer;
        }
        self.0.truncate(MAX_PROCESS_COUNT - 1);
        self.0.push_front(id);
        true
    }
}
