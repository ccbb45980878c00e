//! How many chunks leave together.
//!
//! Large bursts save CPU time. On a nearly full link they form a queue that looks like an overload,
//! so they grow only while the links carry the load without one. See `journal/streaming-batches.md`.

/// The link statuses, 50 ms apart, after which a burst grows by one chunk.
const SAMPLES_PER_CHUNK: usize = 8;

#[derive(Debug, Default)]
pub struct BurstSize {
    idle_sample_count: usize,
    appended_bytes: usize,
}

impl BurstSize {
    pub fn get_chunk_count(&self) -> usize {
        1 + self.idle_sample_count / SAMPLES_PER_CHUNK
    }

    pub fn record_payload(&mut self, size_bytes: usize) {
        self.appended_bytes += size_bytes;
    }

    /// A sample without a packet's worth of load says nothing about the links.
    pub fn record_sample(&mut self, are_links_busy: bool, max_chunk_count: usize) {
        let has_load = std::mem::take(&mut self.appended_bytes)
            >= dalton_types::LinkStatus::MIN_DATAGRAM_BYTES;
        self.idle_sample_count = match are_links_busy {
            true => self.idle_sample_count * 3 / 4,
            false => (self.idle_sample_count + usize::from(has_load))
                .min(max_chunk_count.saturating_sub(1) * SAMPLES_PER_CHUNK),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_grow_only_under_load_and_shrink_on_busy_links() {
        let mut burst = BurstSize::default();
        for (sample_count, size_bytes, is_busy, expected_count) in
            [(100, 0, false, 1), (16, 8000, false, 3), (100, 8000, false, 8), (5, 8000, true, 2)]
        {
            for _ in 0..sample_count {
                burst.record_payload(size_bytes);
                burst.record_sample(is_busy, 8);
            }
            assert_eq!(burst.get_chunk_count(), expected_count);
        }
    }
}
