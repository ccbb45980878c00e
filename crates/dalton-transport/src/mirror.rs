//! Copies of the reliable streams in datagrams, so that one lost packet delays no frame by
//! a round trip. The receiver uses whichever copy of each byte arrives first.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use dalton_types::Priority;

use crate::congestion::{CopySchedule, MAX_COPY_COUNT};
use crate::rate_limiter::RateLimiter;
use crate::session::EndReason;
use crate::wire::{Datagram, HEADER_BYTES};

/// From this age on, a copy is sent with other data. It never shares a packet with its original.
const MIN_COPY_DELAY: Duration = Duration::from_millis(2);
/// At this age, a copy is sent even without other data.
pub(crate) const MAX_COPY_DELAY: Duration = Duration::from_millis(10);
const CONTROL_COPY_BYTES_PER_S: f64 = 256e3;
/// Covers the fetches of a light load, and adds little to a catch-up.
const BULK_COPY_BYTES_PER_S: f64 = 32e3;
/// Covers the longest outage that a session survives.
const HISTORY_DURATION: Duration = Duration::from_secs(2);
const MAX_HISTORY_BYTES: usize = 64 << 10;
const MAX_REASSEMBLY_BYTES: usize = 16 << 20;
const MAX_SEGMENT_COUNT: usize = 16 << 10;

/// The latest bytes of the outgoing stream.
pub(crate) struct MirrorSender {
    priority: Priority,
    history: VecDeque<u8>,
    end_offset: u64,
    /// The time and end offset of each write that overlaps `history`.
    writes: VecDeque<(Instant, u64)>,
    pub schedule: CopySchedule,
    /// For each copy, the offset from which the bytes still need it.
    copied_offsets: [u64; MAX_COPY_COUNT],
    limiter: RateLimiter,
}

impl MirrorSender {
    pub fn new(now: Instant, priority: Priority) -> Self {
        let (history, writes, schedule, copied_offsets) = Default::default();
        let limiter = RateLimiter::new(now);
        Self { priority, history, end_offset: 0, writes, schedule, copied_offsets, limiter }
    }

    pub fn record_write(&mut self, now: Instant, bytes: &[u8]) {
        if self.priority == Priority::Bulk && self.schedule.count == 0 {
            self.end_offset += bytes.len() as u64;
            (self.history, self.writes) = Default::default();
            self.copied_offsets.fill(self.end_offset);
            return;
        }
        let previous_end_offset = self.end_offset;
        self.history.extend(bytes);
        self.end_offset += bytes.len() as u64;
        self.writes.pop_back_if(|(written_at, _)| *written_at == now);
        self.writes.push_back((now, self.end_offset));
        let mut start_offset = self.end_offset - self.history.len().min(MAX_HISTORY_BYTES) as u64;
        while let Some((_, end_offset)) = self.writes.pop_front_if(|(written_at, end_offset)| {
            *end_offset <= start_offset || now - *written_at > HISTORY_DURATION
        }) {
            start_offset = start_offset.max(end_offset);
        }
        self.history.drain(..(start_offset - self.get_start_offset()) as usize);
        for (index, offset) in self.copied_offsets.iter_mut().enumerate() {
            let is_skipped = index >= self.schedule.count && *offset == previous_end_offset;
            *offset = if is_skipped { self.end_offset } else { start_offset.max(*offset) };
        }
    }

    /// Copies again what was written after `start`, which an outage has probably dropped.
    pub fn repeat_writes(&mut self, start: Instant) {
        self.copied_offsets[0] = self.copied_offsets[0].min(self.find_offset_at(start));
    }

    /// Returns whether bytes were written after `start`, up to `end`.
    pub fn has_write_between(&self, start: Instant, end: Instant) -> bool {
        self.find_offset_at(start) < self.find_offset_at(end)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let pending = (0..).zip(self.copied_offsets).filter(|copy| copy.1 < self.end_offset);
        let find_deadline = |(copy_index, offset)| {
            let index = self.writes.partition_point(|write| write.1 <= offset);
            Some(self.writes.get(index)?.0 + MAX_COPY_DELAY + self.schedule.interval * copy_index)
        };
        pending.filter_map(find_deadline).min()
    }

    /// Returns the next copy, of at most `max_content_bytes`. Copies that exceed the rate limit or
    /// `window_space_bytes` are skipped, because they would be late.
    pub fn poll_copy(
        &mut self,
        now: Instant,
        max_content_bytes: usize,
        window_space_bytes: usize,
    ) -> Option<Datagram> {
        for (index, offset) in self.copied_offsets.into_iter().enumerate() {
            if offset == self.end_offset {
                continue;
            }
            let written_by =
                now.checked_sub(MIN_COPY_DELAY + self.schedule.interval * index as u32)?;
            let due_offset = self.find_offset_at(written_by).max(offset);
            let byte_count = max_content_bytes.min((due_offset - offset) as usize);
            let bytes_per_s = match self.priority {
                Priority::Control => CONTROL_COPY_BYTES_PER_S,
                _ => BULK_COPY_BYTES_PER_S,
            };
            let balance = self.limiter.refill_balance(now, bytes_per_s, MAX_HISTORY_BYTES as f64);
            if byte_count == 0 || byte_count > balance.min(window_space_bytes) {
                self.copied_offsets[index] = due_offset;
                continue;
            }
            self.limiter.spend_tokens(byte_count);
            self.copied_offsets[index] += byte_count as u64;
            let start_index = (offset - self.get_start_offset()) as usize;
            let content =
                self.history.range(start_index..start_index + byte_count).copied().collect();
            return Some(Datagram::Mirror { priority: self.priority, offset, content });
        }
        None
    }

    fn get_start_offset(&self) -> u64 {
        self.end_offset - self.history.len() as u64
    }

    /// Returns the stream's length at `time`, or the start of the history if that is later.
    fn find_offset_at(&self, time: Instant) -> u64 {
        let write_count = self.writes.partition_point(|write| write.0 <= time);
        write_count.checked_sub(1).map_or(self.get_start_offset(), |index| self.writes[index].1)
    }
}

/// Orders overlapping segments of a stream.
pub(crate) struct Reassembler {
    next_offset: u64,
    segments: BTreeMap<u64, Bytes>,
    segment_bytes: usize,
}

impl Default for Reassembler {
    /// Starts after the stream's header.
    fn default() -> Self {
        Self::new(HEADER_BYTES as u64)
    }
}

impl Reassembler {
    pub fn new(next_offset: u64) -> Self {
        Self { next_offset, segments: BTreeMap::new(), segment_bytes: 0 }
    }

    pub fn insert_segment(&mut self, offset: u64, content: &[u8]) -> Result<(), EndReason> {
        let held_bytes = self.segments.get(&offset).map_or(0, Bytes::len);
        let end_offset = offset.saturating_add(content.len() as u64);
        if end_offset > self.next_offset && content.len() > held_bytes {
            // The copy releases the packet, which can be much larger than the segment.
            self.segments.insert(offset, Bytes::copy_from_slice(content));
            self.segment_bytes += content.len() - held_bytes;
        }
        if self.segment_bytes > MAX_REASSEMBLY_BYTES || self.segments.len() > MAX_SEGMENT_COUNT {
            return Err(EndReason::ReassemblyOverflow);
        }
        Ok(())
    }

    /// Returns the part of `segment` that was not returned before. No gap may precede `offset`.
    pub fn take_new_bytes(&mut self, offset: u64, mut segment: Bytes) -> Bytes {
        segment.advance(segment.len().min((self.next_offset - offset) as usize));
        self.next_offset += segment.len() as u64;
        segment
    }

    /// Returns the bytes that directly follow those returned before.
    pub fn pop_bytes(&mut self) -> Option<Bytes> {
        loop {
            let entry = self.segments.first_entry()?;
            let offset = Some(*entry.key()).filter(|&offset| offset <= self.next_offset)?;
            let segment = entry.remove();
            self.segment_bytes -= segment.len();
            let bytes = self.take_new_bytes(offset, segment);
            if !bytes.is_empty() {
                return Some(bytes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_segments_in_any_order_give_the_stream_once() {
        let stream: Vec<u8> = (0..101).collect();
        for stride in 1..stream.len() {
            let (mut reassembler, mut output) = (Reassembler::new(0), Vec::new());
            for step in 1..=stream.len() {
                let start = step * stride % stream.len();
                let end = stream.len().min(start + 1 + step % 7);
                reassembler.insert_segment(start as u64, &stream[start..end]).unwrap();
                output.extend(std::iter::from_fn(|| reassembler.pop_bytes()).flatten());
            }
            assert_eq!((output, reassembler.segment_bytes), (stream.clone(), 0));
        }
    }

    #[test]
    fn segments_behind_a_gap_are_bounded() {
        for (content, expected_count) in [(vec![0], MAX_SEGMENT_COUNT), (vec![0; 1 << 20], 16)] {
            let mut reassembler = Reassembler::new(0);
            let is_accepted = |offset: &u64| reassembler.insert_segment(*offset, &content).is_ok();
            assert_eq!((1..1 << 20).take_while(is_accepted).count(), expected_count);
        }
    }

    #[test]
    fn copies_stay_within_their_rate() {
        let start = Instant::now();
        let (mut sender, mut copied_bytes) = (MirrorSender::new(start, Priority::Control), 0);
        sender.schedule = CopySchedule { count: MAX_COPY_COUNT, interval: MAX_COPY_DELAY };
        for now in (0..1000).map(|time_ms| start + Duration::from_millis(time_ms)) {
            sender.record_write(now, &[0; 5000]);
            while let Some(Datagram::Mirror { content, .. }) = sender.poll_copy(now, 1000, 1000) {
                copied_bytes += content.len();
            }
        }
        assert!((250_000..=256_000 + MAX_HISTORY_BYTES).contains(&copied_bytes), "{copied_bytes}");
    }
}
