//! Pacing a broadcast of datagrams over all links together.
//!
//! Every link gets a batch of bids at the same moment. Their bursts together would overflow a short
//! queue of the interface, which would then idle until the next batch. So the links take turns, at the
//! rate that sends the backlog before the next batch. Chunks of transfers would overflow that queue too,
//! but they wait only after a loss, or on request.
//!
//! If that rate exceeds the interface's, the queue fills and drops the end of a round. So a link sends its
//! whole backlog before the next one starts, and the nearest are last: their repairs take the least time.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use dalton_types::{LINK_STATUS_INTERVAL, Priority, ValidatorIndex};

use crate::rate_limiter::RateLimiter;
use crate::sender::is_immediate;

/// The time in which a backlog is sent. It is just under the spacing of the bid slots.
const MAX_DELAY: Duration = Duration::from_millis(9);
/// A smaller frame is no full chunk. It waits only behind other frames for its peer.
const MIN_PACED_FRAME_BYTES: usize = 1000;
/// A turn ends with the frame that reaches this size. Packets that leave together cost less CPU time.
const TURN_BYTES: usize = 12 << 10;
/// A backlog of up to this size leaves at once, as often as [`MIN_BYTES_PER_S`] allows.
const MAX_BURST_BYTES: f64 = 20e3;
const MIN_BYTES_PER_S: f64 = 4e6;

type Frames = VecDeque<(Priority, Bytes)>;

pub(crate) struct InterfacePacer {
    /// No queue is empty.
    queues: BTreeMap<ValidatorIndex, Frames>,
    /// The rest of the current round: each peer with a positive number of frames from its queue.
    round: VecDeque<(ValidatorIndex, usize)>,
    queued_bytes: usize,
    /// It only rises until the last turn has ended.
    bytes_per_s: f64,
    next_turn_at: Instant,
    burst_limiter: RateLimiter,
    /// Whether most links lose packets. A loss on fewer is not that of their common interface.
    is_lossy: bool,
    next_review_at: Instant,
    /// Earlier frames are paced as after a loss.
    pub paced_until: Instant,
}

impl InterfacePacer {
    pub fn new(now: Instant) -> Self {
        Self {
            queues: BTreeMap::new(),
            round: VecDeque::new(),
            queued_bytes: 0,
            bytes_per_s: MIN_BYTES_PER_S,
            next_turn_at: now,
            burst_limiter: RateLimiter::new(now),
            is_lossy: false,
            next_review_at: now,
            paced_until: now,
        }
    }

    pub fn is_review_due(&self, now: Instant) -> bool {
        self.next_review_at <= now
    }

    /// `are_lossy` has one element per link.
    pub fn review_links(&mut self, now: Instant, are_lossy: impl Iterator<Item = bool>) {
        self.is_lossy = are_lossy.map(|is_lossy| if is_lossy { 1 } else { -1 }).sum::<i32>() > 0;
        self.next_review_at = now + LINK_STATUS_INTERVAL;
    }

    /// Returns whether a frame has to pass [`Self::queue_frame`]. A datagram that is not urgent
    /// does only after a loss on most links, on request, or behind another.
    pub fn is_paced(
        &self,
        now: Instant,
        peer: ValidatorIndex,
        priority: Priority,
        size_bytes: usize,
    ) -> bool {
        if priority.is_reliable() || is_immediate(priority, size_bytes) {
            return false;
        }
        self.queues.contains_key(&peer)
            || (size_bytes >= MIN_PACED_FRAME_BYTES
                && (priority == Priority::UrgentDatagram
                    || self.is_lossy
                    || now < self.paced_until))
    }

    pub fn queue_frame(
        &mut self,
        now: Instant,
        peer: ValidatorIndex,
        priority: Priority,
        payload: Bytes,
    ) {
        if self.queues.is_empty() && self.next_turn_at <= now {
            (self.bytes_per_s, self.next_turn_at) = (MIN_BYTES_PER_S, now);
        }
        self.queued_bytes += payload.len();
        self.bytes_per_s = self.bytes_per_s.max(self.queued_bytes as f64 / MAX_DELAY.as_secs_f64());
        self.queues.entry(peer).or_default().push_back((priority, payload));
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.queues.is_empty()).then_some(self.next_turn_at)
    }

    /// Returns the frames of the next turn, if it is due. Each round follows `order`, which has every peer.
    pub fn poll_turn(
        &mut self,
        now: Instant,
        order: &[ValidatorIndex],
    ) -> Option<(ValidatorIndex, Frames)> {
        self.get_deadline().filter(|&deadline| deadline <= now)?;
        if self.round.is_empty() {
            self.round
                .extend(order.iter().filter_map(|&it| Some((it, self.queues.get(&it)?.len()))));
        }
        let (peer, frame_count) = self.round.pop_front()?;
        let (mut rest, mut frames, mut size_bytes) = (self.queues.remove(&peer)?, Frames::new(), 0);
        while let Some(frame) =
            rest.pop_front_if(|_| size_bytes < TURN_BYTES && frames.len() < frame_count)
        {
            size_bytes += frame.1.len();
            frames.push_back(frame);
        }
        if frames.len() < frame_count {
            self.round.push_front((peer, frame_count - frames.len()));
        }
        if !rest.is_empty() {
            self.queues.insert(peer, rest);
        }
        if self.queued_bytes
            <= self.burst_limiter.refill_balance(now, MIN_BYTES_PER_S, MAX_BURST_BYTES)
        {
            self.burst_limiter.spend_tokens(size_bytes);
        } else {
            self.next_turn_at += Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_s);
        }
        self.queued_bytes -= size_bytes;
        Some((peer, frames))
    }

    /// Drops the frames for `peer`, whose session has changed.
    pub fn remove_peer(&mut self, peer: ValidatorIndex) {
        self.round.retain(|&(index, _)| index != peer);
        let frames = self.queues.remove(&peer).unwrap_or_default();
        self.queued_bytes -= frames.iter().map(|frame| frame.1.len()).sum::<usize>();
    }
}
