//! Changes to a valid message that keep its layout, so that the result usually decodes.

use std::sync::Arc;

use arbitrary::Arbitrary;
use dalton_consensus::Message;
use dalton_types::{Digest, decode, encode};
use dalton_validator::PeerMessage;

/// The first kind of each enum in [`get_kind`], and the end of the last one. Each has spare kinds.
const FIRST_KINDS: [u8; 7] = [0, 28, 39, 50, 56, 61, 72];
pub const KIND_COUNT: u8 = FIRST_KINDS[6];

/// Returns a distinct number below [`KIND_COUNT`] for each variant of `message`.
pub fn get_kind(message: &PeerMessage) -> u8 {
    let (enum_index, encoding) = match message {
        PeerMessage::Consensus(Message::Cutoff { content, .. }) => (1, encode(content)),
        PeerMessage::Consensus(Message::Stream(message)) => (2, encode(message)),
        PeerMessage::Consensus(Message::Close(message)) => (3, encode(message)),
        PeerMessage::Consensus(Message::Process(message)) => (4, encode(message)),
        PeerMessage::Consensus(message) => (0, encode(message)),
        message => (5, encode(message)),
    };
    let kind = FIRST_KINDS[enum_index] + encoding[0];
    assert!(kind < FIRST_KINDS[enum_index + 1], "FIRST_KINDS has no kind for {message:?}");
    kind
}

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Edit {
    None,
    SetByte(u8),
    AddToInteger(i16),
    SetInteger(u64),
    SetZero,
    SetMaxUnsigned,
    SetMaxSigned,
    SetMinSigned,
}

/// Each edit applies to the 8 bytes at its offset, modulo the length of the encoding.
#[derive(Arbitrary, Clone, Debug)]
pub struct Mutation([(u16, Edit); 2]);

impl Mutation {
    pub fn apply_to_bytes(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        for (offset, edit) in self.0 {
            let start = usize::from(offset) % bytes.len();
            let mut field = [0; 8];
            field.iter_mut().zip(&bytes[start..]).for_each(|(new, old)| *new = *old);
            let value = u64::from_le_bytes(field);
            let value = match edit {
                Edit::None => value,
                Edit::SetByte(byte) => value & !0xff | u64::from(byte),
                Edit::AddToInteger(addend) => value.wrapping_add_signed(addend.into()),
                Edit::SetInteger(value) => value,
                Edit::SetZero => 0,
                Edit::SetMaxUnsigned => u64::MAX,
                Edit::SetMaxSigned => i64::MAX as u64,
                Edit::SetMinSigned => i64::MIN as u64,
            };
            bytes[start..].iter_mut().zip(value.to_le_bytes()).for_each(|(old, new)| *old = new);
        }
        bytes
    }

    /// Returns `None` if the result does not decode. A batch's id follows its payload.
    pub fn apply_to_message(&self, message: &PeerMessage) -> Option<PeerMessage> {
        let mut message = decode(&self.apply_to_bytes(encode(message))).ok()?;
        if let PeerMessage::Consensus(Message::Batch { batch, .. }) = &mut message {
            let batch = Arc::make_mut(batch);
            batch.id.digest = Digest::hash_bulk(&batch.payload);
        }
        Some(message)
    }
}
