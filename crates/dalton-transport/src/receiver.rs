//! A session's incoming streams.

use bytes::Bytes;
use dalton_types::Priority;
use quinn_proto::{Chunk, Connection, ReadError, StreamId};

use crate::mirror::Reassembler;
use crate::session::EndReason;
use crate::wire::FrameDecoder;

/// How far copies may run ahead of the stream. It bounds the gaps that QUIC has to track.
const MAX_MIRROR_LEAD_BYTES: u64 = 256 << 10;

#[derive(Default)]
struct IncomingStream {
    id: Option<StreamId>,
    /// Read from QUIC, and not yet decoded.
    unread: Bytes,
    decoder: FrameDecoder,
    may_have_frame: bool,
    segments: Reassembler,
    /// The bytes after the header that have arrived on the stream itself.
    stream_bytes: u64,
}

pub(crate) struct Receiver {
    streams: [IncomingStream; Priority::COUNT],
}

impl Receiver {
    pub fn new() -> Self {
        Self { streams: Default::default() }
    }

    /// Returns `false` if the session has a stream of this priority already.
    pub fn add_stream(&mut self, priority: Priority, id: StreamId) -> bool {
        let stream = &mut self.streams[priority as usize];
        stream.may_have_frame = true;
        *stream.id.get_or_insert(id) == id
    }

    pub fn mark_readable(&mut self, id: StreamId) {
        self.streams.iter_mut().for_each(|stream| stream.may_have_frame |= stream.id == Some(id));
    }

    pub fn insert_copy(
        &mut self,
        priority: Priority,
        offset: u64,
        content: &[u8],
    ) -> Result<(), EndReason> {
        let stream = &mut self.streams[priority as usize];
        if offset > stream.stream_bytes + MAX_MIRROR_LEAD_BYTES {
            return Ok(());
        }
        stream.may_have_frame = true;
        stream.segments.insert_segment(offset, content)
    }

    pub fn stop_streams(self, connection: &mut Connection) {
        for id in self.streams.iter().filter_map(|stream| stream.id) {
            stop_stream(connection, id);
        }
    }

    /// Reads no further than the packet that ends the next frame, so that QUIC's flow control
    /// stops the sender when the caller stops reading.
    pub fn read_frame(
        &mut self,
        connection: &mut Connection,
        priority: Priority,
    ) -> Result<Option<Bytes>, EndReason> {
        let stream = &mut self.streams[priority as usize];
        // The `Control` stream is read past its gaps, so that one copy releases all that follows it.
        let is_ordered = priority != Priority::Control;
        while stream.may_have_frame {
            if let Some(frame) = stream.decoder.decode_frame(priority, &mut stream.unread)? {
                return Ok(Some(frame));
            }
            if let Some(bytes) = stream.segments.pop_bytes() {
                stream.unread = bytes;
                continue;
            }
            match stream.id.map(|id| read_chunk(connection, id, is_ordered, usize::MAX)) {
                Some(ReadResult::Chunk(Chunk { offset, bytes })) => {
                    stream.stream_bytes += bytes.len() as u64;
                    match is_ordered {
                        true => stream.unread = stream.segments.take_new_bytes(offset, bytes),
                        false => stream.segments.insert_segment(offset, &bytes)?,
                    }
                }
                // A peer that closes a stream also announces a new generation.
                _ => stream.may_have_frame = false,
            }
        }
        Ok(None)
    }
}

pub(crate) enum ReadResult {
    Chunk(Chunk),
    Blocked,
    Closed,
}

pub(crate) fn read_chunk(
    connection: &mut Connection,
    id: StreamId,
    is_ordered: bool,
    max_bytes: usize,
) -> ReadResult {
    match connection.recv_stream(id).read(is_ordered).map(|mut chunks| chunks.next(max_bytes)) {
        Ok(Ok(Some(chunk))) => ReadResult::Chunk(chunk),
        Ok(Err(ReadError::Blocked)) => ReadResult::Blocked,
        _ => ReadResult::Closed,
    }
}

pub(crate) fn stop_stream(connection: &mut Connection, id: StreamId) {
    // An error means that the stream is closed already.
    let _ = connection.recv_stream(id).stop(0u32.into());
}
