//! When a validator held every chunk of a streamed batch. It may store the batch in a later event,
//! and the checker must not rely on the arrival time that the validator itself notes.

use std::time::Duration;

use dalton_consensus::dissemination::{Chunk, ChunkId};
use dalton_types::{BatchId, ClockReading, MonotonicTime};
use foldhash::HashMap;

const RETENTION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ChunkArrivals {
    /// Of the first copy of each chunk whose batch is not stored yet, with the size of its payload.
    arrivals: HashMap<ChunkId, (ClockReading, usize)>,
    /// Each batch's last chunk, and the count of its earlier ones.
    ends: HashMap<BatchId, (ChunkId, u32)>,
}

impl ChunkArrivals {
    pub fn record_chunk(&mut self, chunk: &Chunk, received_at: ClockReading) {
        self.arrivals.entry(chunk.id).or_insert((received_at, chunk.payload.len()));
        if let Some(end) = chunk.end {
            self.ends.entry(end.signed_id.id).or_insert((chunk.id, end.earlier_chunk_count));
        }
    }

    /// Returns `None` unless every chunk of the batch has arrived. A compressed one needs further chunks.
    pub fn take_arrival(&mut self, id: &BatchId) -> Option<ClockReading> {
        let (last_id, earlier_count) = self.ends.remove(id)?;
        let (mut latest, mut total_bytes) = self.arrivals.remove(&last_id)?;
        for sequence in last_id.sequence.checked_sub(earlier_count.into())?..last_id.sequence {
            let (arrival, size_bytes) = self.arrivals.remove(&ChunkId { sequence, ..last_id })?;
            latest = std::cmp::max_by_key(latest, arrival, |reading| reading.monotonic);
            total_bytes += size_bytes;
        }
        (total_bytes >= id.size_bytes as usize).then_some(latest)
    }

    pub fn remove_expired(&mut self, now: MonotonicTime) {
        self.arrivals.retain(|_, (arrival, _)| now < arrival.monotonic + RETENTION);
        self.ends.retain(|_, (last_id, _)| self.arrivals.contains_key(last_id));
    }
}
