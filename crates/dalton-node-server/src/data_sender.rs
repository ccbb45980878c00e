//! The rate limit of a stream of whole blocks or of a snapshot.

use std::sync::Arc;
use std::time::Duration;

use dalton_client_protocol::{DataPart, QueryError, Reply};
use dalton_types::{Batch, BlockRecord, SNAPSHOT_CHUNK_BYTES};
use tokio::time::{Instant, sleep_until};

use crate::{Service, StreamSender};

/// The limit for one stream: 400,000 transactions of 250 bytes per second.
const BYTES_PER_SECOND: f64 = 100e6;
/// The unused allowance that a stream keeps.
const MAX_BURST: Duration = Duration::from_millis(50);

/// Sends the parts of one stream as fast as the reader and the rate limit allow.
pub struct DataSender<'a, S> {
    pub stream: &'a StreamSender<'a, S>,
    next_send_at: Instant,
}

impl<'a, S: Service> DataSender<'a, S> {
    pub fn new(stream: &'a StreamSender<'a, S>) -> Self {
        Self { stream, next_send_at: Instant::now() }
    }

    pub async fn send_block(
        &mut self,
        record: BlockRecord,
        batches: &[Arc<Batch>],
    ) -> Result<(), QueryError> {
        self.send_part(DataPart::Record(Box::new(record)), 0).await?;
        for batch in batches {
            self.send_part(DataPart::Batch(batch.clone()), batch.payload.len()).await?;
        }
        Ok(())
    }

    /// Returns whether `chunk` is full, so that another must follow.
    pub async fn send_chunk(&mut self, chunk: bytes::Bytes) -> Result<bool, QueryError> {
        let size_bytes = chunk.len();
        self.send_part(DataPart::Chunk(chunk), size_bytes).await?;
        Ok(size_bytes == SNAPSHOT_CHUNK_BYTES)
    }

    pub async fn send_part(
        &mut self,
        part: DataPart,
        payload_bytes: usize,
    ) -> Result<(), QueryError> {
        self.stream.connection.wait_for_output_space().await;
        let now = Instant::now();
        if self.next_send_at > now + MAX_BURST {
            sleep_until(self.next_send_at).await;
        }
        let duration = Duration::from_secs_f64(payload_bytes as f64 / BYTES_PER_SECOND);
        self.next_send_at = self.next_send_at.max(now) + duration;
        self.stream.send_reply(Reply::Data(part)).await
    }
}
