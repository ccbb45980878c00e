//! The decoders of a peer's stream, without a socket or TLS.

use bytes::Bytes;
use dalton_types::{ChainId, ValidatorIndex};

use crate::Priority;
use crate::RawInstant;
use crate::framing::{FrameDecoder, FrameEncoder, SessionHeader};
use crate::preamble::{decode_preamble, encode_preamble};

/// Returns the preamble and the plaintext with which a dialer sends `payloads`.
pub fn encode_stream(chain_id: ChainId, priority: Priority, payloads: Vec<Bytes>) -> Vec<u8> {
    let (mut encoder, mut plaintext) = (FrameEncoder::default(), Vec::new());
    encoder.queue_session_header(SessionHeader { session_id: 1, priority });
    let mut payloads = payloads.into_iter();
    encoder.fill_chunk(&mut plaintext, usize::MAX, || payloads.next());
    [encode_preamble(chain_id, ValidatorIndex(1)), plaintext].concat()
}

/// Returns the payloads before the first error, when `stream` arrives `read_bytes` at a time.
pub fn decode_stream(chain_id: ChainId, stream: &[u8], read_bytes: usize) -> Vec<Bytes> {
    let mut decoder = FrameDecoder::new(true);
    if let Some((preamble, plaintext)) = stream.split_first_chunk()
        && decode_preamble(preamble, chain_id).is_ok()
    {
        let arrival = RawInstant::now();
        let _ =
            plaintext.chunks(read_bytes).try_for_each(|part| decoder.decode_bytes(part, arrival));
    }
    decoder.frames.into_iter().map(|(payload, _)| payload).collect()
}
