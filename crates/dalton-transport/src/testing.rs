//! The decoders of what a peer sends inside QUIC, without a connection.

use bytes::Bytes;
use dalton_types::Priority;

use crate::mirror::Reassembler;
use crate::wire::{
    Datagram, FrameDecoder, Generation, HEADER_BYTES, decode_stream_header, encode_frame_length,
    encode_stream_header,
};

/// Returns the stream that carries `payloads`.
pub fn encode_stream(priority: Priority, payloads: Vec<Bytes>) -> Vec<u8> {
    let frames = payloads.into_iter().flat_map(|payload| [encode_frame_length(&payload), payload]);
    let header = encode_stream_header(priority, Generation::default());
    [header].into_iter().chain(frames).flatten().collect()
}

/// Returns the payloads before the first error, when `stream` arrives `read_bytes` at a time.
pub fn decode_stream(stream: &[u8], read_bytes: usize) -> Vec<Bytes> {
    let (mut decoder, mut payloads) = (FrameDecoder::default(), Vec::new());
    let Some((priority, _)) = decode_stream_header(stream) else { return payloads };
    for mut chunk in stream[HEADER_BYTES..].chunks(read_bytes).map(Bytes::copy_from_slice) {
        while let Some(result) = decoder.decode_frame(priority, &mut chunk).transpose() {
            let Ok(payload) = result else { return payloads };
            payloads.push(payload);
        }
    }
    payloads
}

/// Returns one datagram of each kind.
pub fn list_sample_datagrams() -> Vec<Vec<u8>> {
    let content = Bytes::from_static(b"content");
    let copies = [5, 0, 9].map(|offset| Datagram::Mirror {
        priority: Priority::Control,
        offset,
        content: content.clone(),
    });
    let datagrams =
        [Datagram::Ping { padding_bytes: 0 }, Datagram::Frame(Priority::Datagram, content)];
    let encode_datagram = |datagram: Datagram| datagram.encode(Generation::default()).into();
    datagrams.into_iter().chain(copies).map(encode_datagram).collect()
}

/// Panics if a datagram has two encodings, or reassembly returns more bytes than it was given.
pub fn check_datagrams(datagrams: Vec<Vec<u8>>) {
    let (mut reassembler, mut unread_bytes) = (Reassembler::new(0), 0);
    for encoded in datagrams.into_iter().map(Bytes::from) {
        let Some((datagram, generation)) = Datagram::decode(encoded.clone()) else { continue };
        assert_eq!(datagram.encode(generation), encoded);
        if let Datagram::Mirror { offset, content, .. } = datagram {
            if reassembler.insert_segment(offset, &content).is_err() {
                return;
            }
            unread_bytes += content.len();
            while let Some(bytes) = reassembler.pop_bytes() {
                assert!((1..=unread_bytes).contains(&bytes.len()));
                unread_bytes -= bytes.len();
            }
        }
    }
}
