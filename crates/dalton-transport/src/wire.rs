//! What QUIC's streams and datagrams carry, and its limits. Integers are little-endian.
//!
//! A stream starts with a `u8` priority and a `u16` generation. Each frame on it is a `u32` length
//! and that many bytes. A datagram starts with a `u8` kind and a `u16` generation.

use bytes::{Buf, Bytes};
use dalton_types::Priority;

pub(crate) const HEADER_BYTES: usize = 3;
pub(crate) const MIRROR_HEADER_BYTES: usize = HEADER_BYTES + 8;
const LENGTH_BYTES: usize = 4;
const MIB: usize = 1 << 20;
/// Added to each frame's length in every queue limit, so that the limits also bound frame counts.
const FRAME_OVERHEAD_BYTES: usize = 256;

/// The limits of one priority on one link.
#[derive(Clone, Copy, Debug)]
pub struct FrameLimits {
    pub frame_bytes: usize,
    /// Exceeding it drops the oldest unreliable frames. For a reliable priority it ends the session.
    pub send_queue_bytes: usize,
    /// The size of the delivered but unprocessed frames at which a driver stops reading.
    pub inbound_window_bytes: usize,
}

impl FrameLimits {
    pub const fn from_priority(priority: Priority) -> Self {
        let (frame_bytes, send_queue_bytes, inbound_window_bytes) = match priority {
            Priority::Control => (8 * MIB, 16 * MIB, MIB),
            Priority::Bulk => (12 * MIB, 32 * MIB, 8 * MIB),
            Priority::Datagram => (MIB, 8 * MIB, 8 * MIB),
            Priority::UrgentDatagram => (MIB, 4 * MIB, 4 * MIB),
        };
        Self { frame_bytes, send_queue_bytes, inbound_window_bytes }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a {priority:?} frame has {length} bytes; the limit is {}",
    FrameLimits::from_priority(*priority).frame_bytes
)]
pub struct FrameTooLarge {
    pub priority: Priority,
    pub length: usize,
}

pub fn check_frame_length(priority: Priority, length: usize) -> Result<(), FrameTooLarge> {
    if length > FrameLimits::from_priority(priority).frame_bytes {
        return Err(FrameTooLarge { priority, length });
    }
    Ok(())
}

/// Returns what a frame counts against a send queue or an inbound window.
pub fn get_accounted_bytes(payload: &Bytes) -> usize {
    payload.len() + FRAME_OVERHEAD_BYTES
}

/// Numbers the sessions of one QUIC connection. It wraps around.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Generation(u16);

impl Generation {
    pub fn get_next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }

    pub fn is_after(self, other: Self) -> bool {
        self.0.wrapping_sub(other.0).cast_signed() > 0
    }
}

fn encode_header(code: u8, generation: Generation) -> [u8; HEADER_BYTES] {
    let [low, high] = generation.0.to_le_bytes();
    [code, low, high]
}

pub(crate) fn encode_stream_header(priority: Priority, generation: Generation) -> Bytes {
    Bytes::copy_from_slice(&encode_header(priority as u8, generation))
}

pub(crate) fn decode_stream_header(mut header: &[u8]) -> Option<(Priority, Generation)> {
    let priority = *Priority::ALL.get(usize::from(header.try_get_u8().ok()?))?;
    Some((priority, Generation(header.try_get_u16_le().ok()?)))
}

pub(crate) fn encode_frame_length(payload: &Bytes) -> Bytes {
    Bytes::copy_from_slice(&(payload.len() as u32).to_le_bytes())
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Datagram {
    /// Announces the generation, and elicits an acknowledgement.
    Ping { padding_bytes: usize },
    /// The priority is an unreliable one.
    Frame(Priority, Bytes),
    /// A copy of the reliable priority's stream from `offset` on.
    Mirror { priority: Priority, offset: u64, content: Bytes },
}

impl Datagram {
    pub fn encode(&self, generation: Generation) -> Bytes {
        let (code, offset, content): (_, &[u8], &[u8]) = match self {
            Self::Ping { padding_bytes } => (0, &[], &vec![0; *padding_bytes]),
            Self::Frame(priority, payload) => (*priority as u8, &[], payload),
            Self::Mirror { priority, offset, content } => {
                (if *priority == Priority::Control { 1 } else { 4 }, &offset.to_le_bytes(), content)
            }
        };
        [&encode_header(code, generation), offset, content].concat().into()
    }

    pub fn decode(mut bytes: Bytes) -> Option<(Self, Generation)> {
        let (code, generation) = (bytes.try_get_u8().ok()?, bytes.try_get_u16_le().ok()?);
        let datagram = match code {
            0 if bytes.iter().all(|&byte| byte == 0) => Self::Ping { padding_bytes: bytes.len() },
            1 | 4 => {
                let priority = if code == 1 { Priority::Control } else { Priority::Bulk };
                Self::Mirror { priority, offset: bytes.try_get_u64_le().ok()?, content: bytes }
            }
            2 => Self::Frame(Priority::Datagram, bytes),
            3 => Self::Frame(Priority::UrgentDatagram, bytes),
            _ => return None,
        };
        Some((datagram, Generation(generation)))
    }
}

/// Splits the bytes after a stream's header into frames.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    /// `None` while `buffer` holds part of a length field.
    payload_bytes: Option<usize>,
    buffer: Vec<u8>,
}

impl FrameDecoder {
    /// Consumes `input` up to the end of the next frame, or entirely.
    pub fn decode_frame(
        &mut self,
        priority: Priority,
        input: &mut Bytes,
    ) -> Result<Option<Bytes>, FrameTooLarge> {
        loop {
            let field_bytes = self.payload_bytes.unwrap_or(LENGTH_BYTES);
            let byte_count = input.len().min(field_bytes - self.buffer.len());
            self.buffer.extend_from_slice(&input[..byte_count]);
            input.advance(byte_count);
            if self.buffer.len() < field_bytes {
                return Ok(None);
            }
            if self.payload_bytes.take().is_some() {
                return Ok(Some(std::mem::take(&mut self.buffer).into()));
            }
            let length = self.buffer.as_slice().get_u32_le() as usize;
            check_frame_length(priority, length)?;
            (self.payload_bytes, self.buffer) = (Some(length), Vec::with_capacity(length));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_any_chunk_size() {
        let payloads: Vec<Bytes> = (0..40).map(|length| vec![0xff; length].into()).collect();
        let encode_frame = |payload: &Bytes| [encode_frame_length(payload), payload.clone()];
        let stream: Vec<u8> = payloads.iter().flat_map(encode_frame).flatten().collect();
        for chunk_bytes in 1..60 {
            let (mut decoder, mut decoded) = (FrameDecoder::default(), Vec::new());
            for mut chunk in stream.chunks(chunk_bytes).map(Bytes::copy_from_slice) {
                while let Some(frame) = decoder.decode_frame(Priority::Bulk, &mut chunk).unwrap() {
                    decoded.push(frame);
                }
            }
            assert_eq!(decoded, payloads);
        }
    }

    #[test]
    fn oversized_frame_is_refused_at_its_length_field() {
        for priority in Priority::ALL {
            let length = FrameLimits::from_priority(priority).frame_bytes + 1;
            let mut input = Bytes::copy_from_slice(&(length as u32).to_le_bytes());
            let result = FrameDecoder::default().decode_frame(priority, &mut input);
            assert_eq!(result, Err(FrameTooLarge { priority, length }));
        }
    }

    #[test]
    fn generations_stay_ordered_when_they_wrap() {
        let last = Generation(u16::MAX);
        assert!(last.get_next().is_after(last));
        assert!(!last.is_after(last.get_next()) && !last.is_after(last));
    }
}
