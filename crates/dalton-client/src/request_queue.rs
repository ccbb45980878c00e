//! The unsent requests of one link, in which bids and controls overtake all others.

use std::collections::VecDeque;

use crate::protocol::{Request, append_frame};

/// A bid waits for one write of about this size, and for as much again in the socket.
pub(crate) const SEGMENT_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct RequestQueue {
    priority_frames: Vec<u8>,
    /// The other requests. Each segment holds whole frames.
    segments: VecDeque<Vec<u8>>,
    size_bytes: usize,
}

impl RequestQueue {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn push_request(&mut self, request: &Request, has_priority: bool) {
        let frames = match self.segments.back_mut() {
            _ if has_priority => &mut self.priority_frames,
            Some(segment) if segment.len() < SEGMENT_BYTES => segment,
            _ => self.segments.push_back_mut(Vec::new()),
        };
        let old_length = frames.len();
        append_frame(frames, request);
        self.size_bytes += frames.len() - old_length;
    }

    /// Removes all frames with priority, and then the oldest segments up to `max_segment_count`.
    pub fn take_frames(&mut self, max_segment_count: usize) -> Vec<u8> {
        let mut frames = std::mem::take(&mut self.priority_frames);
        for segment in self.segments.drain(..max_segment_count.min(self.segments.len())) {
            frames.extend_from_slice(&segment);
        }
        self.size_bytes -= frames.len();
        frames
    }
}
