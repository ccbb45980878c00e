//! Frames: the payload's length as 4 little-endian bytes, then one Borsh value.

use std::future::poll_fn;
use std::pin::pin;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::{HandshakeError, Hello, ProtocolError};

const LENGTH_BYTES: usize = 4;
const MIN_READ_BYTES: usize = 4 << 10;
const MAX_READ_BYTES: usize = 256 << 10;

/// Appends one frame to `buffer`, so that many frames can share one write.
pub fn append_frame(buffer: &mut Vec<u8>, message: &impl BorshSerialize) {
    let start = buffer.len();
    buffer.extend([0; LENGTH_BYTES]);
    message.serialize(buffer).expect("collections hold fewer than 2^32 elements");
    let size_bytes = u32::try_from(buffer.len() - start - LENGTH_BYTES).unwrap_or(u32::MAX);
    buffer[start..start + LENGTH_BYTES].copy_from_slice(&size_bytes.to_le_bytes());
}

pub fn encode_frame(message: &impl BorshSerialize) -> Vec<u8> {
    let mut buffer = Vec::new();
    append_frame(&mut buffer, message);
    buffer
}

/// Reads frames. Its memory grows with the bytes received, never with an announced length.
///
/// Every read is cancel safe. After an error the connection must be closed.
#[derive(Debug)]
pub struct FrameReader<R> {
    source: R,
    buffer: BytesMut,
    limit_bytes: usize,
    /// Follows the size of recent reads, so that an idle connection has a small buffer.
    read_bytes: usize,
    /// The greatest capacity of `buffer`, which includes the frames that it has returned.
    allocated_bytes: usize,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    /// `limit_bytes` is [`super::MAX_REQUEST_BYTES`] or [`super::MAX_RESPONSE_BYTES`].
    pub fn new(source: R, limit_bytes: usize) -> Self {
        Self {
            source,
            buffer: BytesMut::new(),
            limit_bytes,
            read_bytes: MIN_READ_BYTES,
            allocated_bytes: 0,
        }
    }

    /// Reads the peer's first frame and checks it against `own`.
    pub async fn read_hello(&mut self, own: &Hello) -> Result<(), ProtocolError> {
        match self.read_limited_frame(dalton_types::get_encoded_size(own)).await {
            Ok(peer) => Ok(own.check_peer(&peer)?),
            Err(ProtocolError::OversizedFrame { .. } | ProtocolError::MalformedFrame(_)) => {
                Err(HandshakeError::UnknownProtocol.into())
            }
            Err(error) => Err(error),
        }
    }

    /// Waits for the next frame. The end of the stream is [`ProtocolError::Closed`].
    pub async fn read_frame<T: BorshDeserialize>(&mut self) -> Result<T, ProtocolError> {
        self.read_limited_frame(self.limit_bytes).await
    }

    /// Like [`Self::read_frame`], but frees a mostly empty buffer before it waits and after a large
    /// frame. It passes each new size of the buffer to `count_buffer`.
    pub async fn read_counted_frame<T: BorshDeserialize>(
        &mut self,
        mut count_buffer: impl FnMut(usize),
    ) -> Result<T, ProtocolError> {
        poll_fn(|context| {
            let poll = pin!(self.read_frame()).poll(context);
            if (poll.is_pending() || self.allocated_bytes > MAX_READ_BYTES)
                && self.allocated_bytes > 4 * self.buffer.len()
            {
                self.buffer = self.buffer[..].into();
                self.allocated_bytes = self.buffer.capacity();
            }
            count_buffer(self.allocated_bytes);
            poll
        })
        .await
    }

    /// Returns the next frame if it has already been received, without I/O.
    pub fn take_buffered_frame<T: BorshDeserialize>(&mut self) -> Result<Option<T>, ProtocolError> {
        self.take_limited_frame(self.limit_bytes)
    }

    /// Returns the number of received bytes that no returned frame has used.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    async fn read_limited_frame<T: BorshDeserialize>(
        &mut self,
        limit_bytes: usize,
    ) -> Result<T, ProtocolError> {
        loop {
            if let Some(message) = self.take_limited_frame(limit_bytes)? {
                return Ok(message);
            }
            self.buffer.reserve(self.read_bytes.min(self.limit_bytes));
            self.allocated_bytes = self.allocated_bytes.max(self.buffer.capacity());
            match self.source.read_buf(&mut self.buffer).await? {
                0 => return Err(ProtocolError::Closed),
                count => self.read_bytes = (2 * count).clamp(MIN_READ_BYTES, MAX_READ_BYTES),
            }
        }
    }

    fn take_limited_frame<T: BorshDeserialize>(
        &mut self,
        limit_bytes: usize,
    ) -> Result<Option<T>, ProtocolError> {
        let Some((length, remainder)) = self.buffer.split_first_chunk() else { return Ok(None) };
        let size_bytes = u32::from_le_bytes(*length) as usize;
        if size_bytes > limit_bytes {
            return Err(ProtocolError::OversizedFrame { size_bytes, limit_bytes });
        }
        let Some(payload) = remainder.get(..size_bytes) else { return Ok(None) };
        let message = dalton_types::decode(payload)?;
        self.buffer.advance(LENGTH_BYTES + size_bytes);
        Ok(Some(message))
    }
}
