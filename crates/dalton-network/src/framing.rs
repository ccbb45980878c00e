//! The plaintext stream inside TLS.
//!
//! The dialer starts with a session header. After it, each direction is a sequence of frames: a
//! little-endian `u32` length and that many bytes. The length `u32::MAX` alone is a keepalive.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};

use crate::Priority;
use crate::RawInstant;
use crate::error::CloseReason;

const KEEPALIVE_LENGTH: u32 = u32::MAX;
const LENGTH_BYTES: usize = 4;
const SESSION_HEADER_BYTES: usize = 9;

/// Assigns a connection to a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SessionHeader {
    pub session_id: u64,
    pub priority: Priority,
}

#[derive(Default)]
pub(crate) struct FrameEncoder {
    /// Sent before anything else at the next frame boundary.
    pending_header: Option<SessionHeader>,
    is_keepalive_due: bool,
    /// The part of the current frame that has not been encoded.
    remainder: Bytes,
}

impl FrameEncoder {
    pub fn queue_session_header(&mut self, header: SessionHeader) {
        self.pending_header = Some(header);
    }

    pub fn queue_keepalive(&mut self) {
        self.is_keepalive_due = true;
    }

    /// Replaces the contents of `chunk` with the next bytes of the stream, at most `limit`.
    pub fn fill_chunk(
        &mut self,
        chunk: &mut Vec<u8>,
        limit: usize,
        mut pop_frame: impl FnMut() -> Option<Bytes>,
    ) {
        chunk.clear();
        if let Some(header) = self.pending_header.take() {
            chunk.extend(header.session_id.to_le_bytes());
            chunk.push(header.priority as u8);
        }
        while chunk.len() + LENGTH_BYTES <= limit {
            if self.remainder.is_empty() {
                let Some(payload) = pop_frame() else { break };
                chunk.extend((payload.len() as u32).to_le_bytes());
                self.remainder = payload;
            }
            let byte_count = self.remainder.len().min(limit - chunk.len());
            chunk.extend_from_slice(&self.remainder.split_to(byte_count));
        }
        if std::mem::take(&mut self.is_keepalive_due) && chunk.is_empty() {
            chunk.extend(KEEPALIVE_LENGTH.to_le_bytes());
        }
    }
}

/// The field that the decoder is reading.
#[derive(Clone, Copy)]
enum Field {
    SessionHeader,
    Length(Priority),
    Payload(Priority, usize),
}

pub(crate) struct FrameDecoder {
    /// `None` on a dialer's connection before it joins a session, when no data is legal.
    field: Option<Field>,
    buffer: Vec<u8>,
    pub session_header: Option<SessionHeader>,
    pub frames: VecDeque<(Bytes, RawInstant)>,
}

impl FrameDecoder {
    pub fn new(expects_session_header: bool) -> Self {
        let field = expects_session_header.then_some(Field::SessionHeader);
        Self { field, buffer: Vec::new(), session_header: None, frames: VecDeque::new() }
    }

    pub fn set_session_header(&mut self, header: SessionHeader) {
        self.session_header = Some(header);
        self.field = Some(Field::Length(header.priority));
    }

    pub fn decode_bytes(
        &mut self,
        mut input: &[u8],
        arrival: RawInstant,
    ) -> Result<(), CloseReason> {
        loop {
            let field = self.field.ok_or(CloseReason::EarlyFrame)?;
            let field_bytes = match field {
                Field::SessionHeader => SESSION_HEADER_BYTES,
                Field::Length(_) => LENGTH_BYTES,
                Field::Payload(_, length) => length,
            };
            let byte_count = input.len().min(field_bytes - self.buffer.len());
            self.buffer.extend_from_slice(&input[..byte_count]);
            input.advance(byte_count);
            if self.buffer.len() < field_bytes {
                return Ok(());
            }
            let buffer = std::mem::take(&mut self.buffer);
            self.finish_field(field, buffer, arrival)?;
        }
    }

    fn finish_field(
        &mut self,
        field: Field,
        buffer: Vec<u8>,
        arrival: RawInstant,
    ) -> Result<(), CloseReason> {
        let mut bytes = buffer.as_slice();
        match field {
            Field::SessionHeader => {
                let (session_id, code) = (bytes.get_u64_le(), bytes.get_u8());
                let priority = Priority::ALL.get(usize::from(code));
                let priority = *priority.ok_or(CloseReason::UnknownPriority(code))?;
                self.set_session_header(SessionHeader { session_id, priority });
            }
            Field::Length(priority) => {
                let length = bytes.get_u32_le();
                if length != KEEPALIVE_LENGTH {
                    priority.check_frame_length(length as usize)?;
                    self.buffer.reserve_exact(length as usize);
                    self.field = Some(Field::Payload(priority, length as usize));
                }
            }
            Field::Payload(priority, _) => {
                self.frames.push_back((buffer.into(), arrival));
                self.field = Some(Field::Length(priority));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FrameTooLarge;

    const HEADER: SessionHeader = SessionHeader { session_id: 7, priority: Priority::Bulk };

    #[test]
    fn frames_survive_any_chunk_size_and_keepalives() {
        let payloads: Vec<Bytes> = (0..40).map(|length| vec![0xff; length].into()).collect();
        for limit in SESSION_HEADER_BYTES..60 {
            let (mut encoder, mut decoder) = (FrameEncoder::default(), FrameDecoder::new(true));
            encoder.queue_session_header(HEADER);
            let (mut unsent, mut chunk) = (payloads.iter().cloned(), Vec::new());
            for call_index in 0..1000 {
                encoder.queue_keepalive();
                let pop_frame = || (call_index % 3 == 0).then(|| unsent.next()).flatten();
                encoder.fill_chunk(&mut chunk, limit, pop_frame);
                assert!(chunk.len() <= limit);
                for part in chunk.chunks(limit % 7 + 1) {
                    decoder.decode_bytes(part, RawInstant::now()).unwrap();
                }
            }
            assert_eq!(decoder.session_header, Some(HEADER));
            assert!(decoder.frames.iter().map(|(payload, _)| payload).eq(&payloads));
        }
    }

    #[test]
    fn oversized_frame_is_refused_at_its_length_field() {
        for priority in Priority::ALL {
            let mut decoder = FrameDecoder::new(false);
            decoder.set_session_header(SessionHeader { priority, ..HEADER });
            let length = priority.get_max_frame_bytes() + 1;
            let result = decoder.decode_bytes(&(length as u32).to_le_bytes(), RawInstant::now());
            let expected = FrameTooLarge { priority, length };
            assert!(matches!(result, Err(CloseReason::FrameTooLarge(error)) if error == expected));
            assert_eq!(decoder.buffer.capacity(), 0);
        }
    }

    #[test]
    fn invalid_start_of_stream_is_refused() {
        let result = FrameDecoder::new(true).decode_bytes(&[2; 9], RawInstant::now());
        assert!(matches!(result, Err(CloseReason::UnknownPriority(2))));
        let result = FrameDecoder::new(false).decode_bytes(&[0], RawInstant::now());
        assert!(matches!(result, Err(CloseReason::EarlyFrame)));
    }
}
