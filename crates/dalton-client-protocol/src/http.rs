//! The protocol over HTTP. A request and its response each hold a [`super::Hello`] and then frames.

use super::{Request, RequestId};

/// Takes a `GET`, with the hexadecimal frames of queries or of a stream in the parameter `requests`.
pub const HTTP_QUERY_PATH: &str = "/v1/frames";
/// Takes a `POST`, with the frames of submissions as its body.
pub const HTTP_SUBMISSION_PATH: &str = "/v1/submissions/frames";
pub const MAX_HTTP_BODY_BYTES: usize = 128 << 10;

const HEADER_TAG: u8 = 0;
const REPLY_TAG: u8 = 3;
const ACCEPTED_TAG: u8 = 5;
const FAILED_REPLY_TAG: u8 = 5;
const LENGTH_BYTES: usize = 4;
/// A frame's length, and a reply's tag, request id and kind.
const PREFIX_BYTES: usize = LENGTH_BYTES + 10;

impl Request {
    pub fn is_submission(&self) -> bool {
        matches!(self, Self::Submit { .. } | Self::SubmitAcknowledged { .. })
    }

    pub fn is_stream(&self) -> bool {
        self.get_stream_id().is_some()
    }

    pub fn get_stream_id(&self) -> Option<RequestId> {
        match *self {
            Self::StreamBlocks { request_id, .. }
            | Self::StreamData { request_id, .. }
            | Self::StreamAccount { request_id, .. } => Some(request_id),
            _ => None,
        }
    }
}

/// Counts the complete frames that answer a request, without buffering or decoding them.
#[derive(Debug, Default)]
pub struct AnswerCounter {
    stream_ids: Vec<RequestId>,
    /// The first [`PREFIX_BYTES`] of the current frame, as far as they have arrived.
    prefix: Vec<u8>,
    received_bytes: usize,
    answer_count: usize,
}

impl AnswerCounter {
    /// Of the replies with one of `stream_ids`, only the failure that ends the stream counts.
    pub fn new(stream_ids: Vec<RequestId>) -> Self {
        Self { stream_ids, ..Self::default() }
    }

    /// Returns the number of frames so far, with the `Hello`, other than headers and acceptances.
    pub fn add_bytes(&mut self, mut bytes: &[u8]) -> usize {
        while !bytes.is_empty() {
            let missing_bytes = self.get_frame_bytes() - self.received_bytes;
            let (part, remainder) = bytes.split_at(missing_bytes.min(bytes.len()));
            self.prefix.extend(part.iter().take(PREFIX_BYTES - self.prefix.len()));
            self.received_bytes += part.len();
            if self.received_bytes == self.get_frame_bytes() {
                self.answer_count += usize::from(self.is_answer());
                self.prefix.clear();
                self.received_bytes = 0;
            }
            bytes = remainder;
        }
        self.answer_count
    }

    /// Returns [`LENGTH_BYTES`] until the length has arrived.
    fn get_frame_bytes(&self) -> usize {
        let length = self.prefix.first_chunk().map_or(0, |&length| u32::from_le_bytes(length));
        LENGTH_BYTES + length as usize
    }

    fn is_answer(&self) -> bool {
        match &self.prefix[LENGTH_BYTES..] {
            [HEADER_TAG | ACCEPTED_TAG, ..] => false,
            [REPLY_TAG, request_id @ .., kind] if *kind != FAILED_REPLY_TAG => {
                self.stream_ids.iter().all(|id| id.to_le_bytes() != request_id)
            }
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::{ChainId, ValidatorIndex};

    use super::*;
    use crate::{Hello, Reply, Response, append_frame, encode_frame};

    #[test]
    fn an_answer_counts_with_its_last_byte_for_any_chunk_size() {
        let mut frames = encode_frame(&Hello::new(ChainId::ZERO, ValidatorIndex(0)));
        append_frame(&mut frames, &Response::Accepted { request_id: 1 });
        append_frame(&mut frames, &Response::Reply { request_id: 2, reply: Reply::Pending });
        let (last_byte, other_bytes) = frames.split_last().unwrap();
        for chunk_bytes in 1..frames.len() {
            let mut counter = AnswerCounter::default();
            let counts = other_bytes.chunks(chunk_bytes).map(|chunk| counter.add_bytes(chunk));
            assert_eq!(counts.max(), Some(1));
            assert_eq!(counter.add_bytes(&[*last_byte]), 2);
        }
    }

    #[test]
    fn only_the_final_failure_answers_a_stream() {
        let failure = Reply::Failed(crate::QueryError::NotRetained);
        let mut counter = AnswerCounter::new(vec![1]);
        let counts =
            [(1, Reply::Pending), (2, Reply::Pending), (1, failure)].map(|(request_id, reply)| {
                counter.add_bytes(&encode_frame(&Response::Reply { request_id, reply }))
            });
        assert_eq!(counts, [0, 1, 2]);
    }
}
