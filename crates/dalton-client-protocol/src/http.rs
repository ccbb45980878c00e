//! The protocol over HTTP. A request and its response each hold a [`super::Hello`] and then frames.

use super::Request;

/// Takes a `GET`, with the hexadecimal frames of queries or of a stream in the parameter `requests`.
pub const HTTP_QUERY_PATH: &str = "/v1/frames";
/// Takes a `POST`, with the frames of submissions as its body.
pub const HTTP_SUBMISSION_PATH: &str = "/v1/submissions/frames";
pub const MAX_HTTP_BODY_BYTES: usize = 128 << 10;

const HEADER_TAG: u8 = 0;
const ACCEPTED_TAG: u8 = 5;

impl Request {
    pub fn is_submission(&self) -> bool {
        matches!(self, Self::Submit { .. } | Self::SubmitAcknowledged { .. })
    }

    pub fn is_stream(&self) -> bool {
        matches!(
            self,
            Self::StreamBlocks { .. } | Self::StreamData { .. } | Self::StreamAccount { .. }
        )
    }
}

/// Counts the complete frames that answer a request, without buffering or decoding them.
#[derive(Debug, Default)]
pub struct AnswerCounter {
    /// The length and the tag of the current frame, as far as they have arrived.
    prefix: Vec<u8>,
    received_bytes: usize,
    answer_count: usize,
}

impl AnswerCounter {
    /// Returns the number of frames so far, with the `Hello`, other than headers and acceptances.
    pub fn add_bytes(&mut self, mut bytes: &[u8]) -> usize {
        loop {
            let prefix_bytes = (5 - self.prefix.len()).min(bytes.len());
            self.prefix.extend(bytes.split_off(..prefix_bytes).unwrap_or_default());
            let Some((&length, &[tag])) = self.prefix.split_first_chunk() else { break };
            let content_bytes = (u32::from_le_bytes(length) as usize).saturating_sub(1);
            if bytes.split_off(..content_bytes - self.received_bytes).is_none() {
                self.received_bytes += bytes.len();
                break;
            }
            self.answer_count += usize::from(!matches!(tag, HEADER_TAG | ACCEPTED_TAG));
            self.prefix.clear();
            self.received_bytes = 0;
        }
        self.answer_count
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
}
