//! A session's send queues, and the order in which their frames enter QUIC.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use dalton_types::Priority::{self, Bulk, Control, UrgentDatagram};
use quinn_proto::{Connection, Dir, StreamId};

use crate::congestion::{CongestionController, CopySchedule, MIN_LOSS_BURST_DURATION};
use crate::link::ACK_SPACE_BYTES;
use crate::mirror::MirrorSender;
use crate::session::EndReason;
use crate::wire::{
    Datagram, FrameLimits, Generation, HEADER_BYTES, MIRROR_HEADER_BYTES, encode_frame_length,
    encode_stream_header, get_accounted_bytes,
};

/// The loss rate of a new session is unknown, and a recovery has no time for retransmissions.
const INITIAL_MIRROR_PERIOD: Duration = Duration::from_secs(2);
/// While a burst of loss outlasts a round trip, the unacknowledged writes are copied at this interval.
const REPETITION_INTERVAL: Duration = Duration::from_millis(50);
/// An unreliable frame that has waited this long is dropped.
const MAX_DATAGRAM_AGE: Duration = Duration::from_millis(500);
/// A frame that waits longer shows that the pacing rate is too low, not only a burst.
const MAX_BURST_DELAY: Duration = Duration::from_millis(20);
/// While it waits, `Bulk` may send one byte for this many bytes of the other priorities.
const LIVE_TO_BULK_RATIO: usize = 4;
const MAX_BULK_CREDIT_BYTES: usize = 32 << 10;
/// A packet holds this much less of a stream than of a datagram, if it also has an acknowledgement.
const STREAM_OVERHEAD_BYTES: usize = HEADER_BYTES + ACK_SPACE_BYTES;

/// An `UrgentDatagram` of up to this size costs about as much as an acknowledgement. Like one, it waits
/// for neither the window nor the pacer, so its arrival shows that the path worked when it was queued.
const MAX_IMMEDIATE_FRAME_BYTES: usize = 16;
/// Further ones are dropped until the link is polled, so that a peer cannot provoke a flood.
const MAX_IMMEDIATE_FRAME_COUNT: usize = 16;

pub(crate) fn is_immediate(priority: Priority, size_bytes: usize) -> bool {
    priority == UrgentDatagram && size_bytes <= MAX_IMMEDIATE_FRAME_BYTES
}

/// The frames of one priority.
#[derive(Default)]
struct SendQueue {
    frames: VecDeque<(Bytes, Instant)>,
    accounted_bytes: usize,
    stream: Option<StreamId>,
    /// The rest of the frame that is being written to `stream`.
    unwritten: VecDeque<Bytes>,
    /// When the latest frame that left `frames` was queued.
    popped_queued_at: Option<Instant>,
    /// Whether the peer's flow control refused the last write.
    is_blocked: bool,
}

impl SendQueue {
    fn pop_frame(&mut self) -> Option<Bytes> {
        let (payload, queued_at) = self.frames.pop_front()?;
        self.popped_queued_at = Some(queued_at);
        self.accounted_bytes -= get_accounted_bytes(&payload);
        Some(payload)
    }

    fn is_ready(&self) -> bool {
        !(self.is_blocked || (self.frames.is_empty() && self.unwritten.is_empty()))
    }

    fn get_delay(&self, now: Instant) -> Duration {
        let partly_written = self.popped_queued_at.filter(|_| !self.unwritten.is_empty());
        now - partly_written.or(self.frames.front().map(|frame| frame.1)).unwrap_or(now)
    }

    fn drop_stale_datagrams(&mut self, now: Instant, priority: Priority) {
        let max_bytes = FrameLimits::from_priority(priority).send_queue_bytes;
        while self.accounted_bytes > max_bytes
            || self.frames.front().is_some_and(|frame| now - frame.1 > MAX_DATAGRAM_AGE)
        {
            self.pop_frame();
        }
    }
}

pub(crate) struct Sender {
    generation: Generation,
    queues: [SendQueue; Priority::COUNT],
    immediate_frames: VecDeque<Bytes>,
    immediate_copy_count: usize,
    /// What `Bulk` may send ahead of `Datagram` frames.
    bulk_credit_bytes: usize,
    started_at: Instant,
    /// For `Control` and `Bulk`, by priority.
    mirrors: [MirrorSender; 2],
    /// When the unacknowledged writes may be copied again during a burst of loss.
    next_repetition_at: Instant,
}

impl Sender {
    pub fn new(now: Instant, generation: Generation) -> Self {
        Self {
            generation,
            queues: Default::default(),
            immediate_frames: VecDeque::new(),
            immediate_copy_count: 0,
            bulk_credit_bytes: 0,
            started_at: now,
            mirrors: [Control, Bulk].map(|priority| MirrorSender::new(now, priority)),
            next_repetition_at: now,
        }
    }

    pub fn queue_frame(
        &mut self,
        now: Instant,
        priority: Priority,
        payload: Bytes,
    ) -> Result<(), EndReason> {
        if is_immediate(priority, payload.len()) {
            let is_repeated = self.immediate_frames.back() == Some(&payload);
            let copy_count = if is_repeated { 0 } else { self.immediate_copy_count };
            self.immediate_frames.extend(std::iter::repeat_n(payload, 1 + copy_count));
            self.immediate_frames.truncate(MAX_IMMEDIATE_FRAME_COUNT);
            return Ok(());
        }
        let queue = &mut self.queues[priority as usize];
        queue.accounted_bytes += get_accounted_bytes(&payload);
        queue.frames.push_back((payload, now));
        if !priority.is_reliable() {
            queue.drop_stale_datagrams(now, priority);
        } else if queue.accounted_bytes > FrameLimits::from_priority(priority).send_queue_bytes {
            return Err(EndReason::SendQueueOverflow(priority));
        }
        Ok(())
    }

    pub fn get_queued_bytes(&self, priority: Priority) -> usize {
        let queue = &self.queues[priority as usize];
        queue.accounted_bytes + queue.unwritten.iter().map(Bytes::len).sum::<usize>()
    }

    pub fn get_queue_delay(&self, now: Instant, priority: Priority) -> Duration {
        self.queues[priority as usize].get_delay(now)
    }

    pub fn has_ready_queue(&self) -> bool {
        self.queues.iter().any(SendQueue::is_ready)
    }

    /// Returns the most urgent priority whose frames wait for nothing but pacing.
    pub fn find_sendable_priority(&self, controller: &CongestionController) -> Option<Priority> {
        [Control, UrgentDatagram, Priority::Datagram, Bulk].into_iter().find(|&priority| {
            self.queues[priority as usize].is_ready() && controller.get_window_space(priority) > 0
        })
    }

    pub fn unblock_streams(&mut self) {
        self.queues.iter_mut().for_each(|queue| queue.is_blocked = false);
    }

    /// Stops the retransmission of everything that this session has sent.
    pub fn reset_streams(self, connection: &mut Connection) {
        for stream in self.queues.iter().filter_map(|queue| queue.stream) {
            // An error means that the stream is closed already.
            let _ = connection.send_stream(stream).reset(0u32.into());
        }
    }

    /// Hands QUIC the immediate frames for one packet, and returns whether there were any. A copy of a
    /// frame is left for the next packet, because only there does it protect against loss.
    pub fn write_immediate_frames(&mut self, connection: &mut Connection) -> bool {
        let has_frames = !self.immediate_frames.is_empty();
        while let Some(payload) = self.immediate_frames.pop_front() {
            let has_copy = self.immediate_frames.front() == Some(&payload);
            send_datagram(connection, &Datagram::Frame(UrgentDatagram, payload), self.generation);
            if has_copy {
                break;
            }
        }
        has_frames
    }

    /// Hands QUIC as much as the windows allow, up to `budget_bytes` plus about one packet.
    /// Returns the number of bytes. If `is_retransmitting`, the `Bulk` window is left to QUIC.
    pub fn write_frames(
        &mut self,
        now: Instant,
        connection: &mut Connection,
        controller: &mut CongestionController,
        budget_bytes: usize,
        is_retransmitting: bool,
    ) -> usize {
        let is_copy_due = self.get_copy_deadline().is_some_and(|deadline| deadline <= now);
        if !is_copy_due && !self.has_ready_queue() {
            return 0;
        }
        let is_new = now < self.started_at + INITIAL_MIRROR_PERIOD;
        self.update_copies(now, controller, is_new);
        for priority in [UrgentDatagram, Priority::Datagram] {
            self.queues[priority as usize].drop_stale_datagrams(now, priority);
        }
        let packet_bytes = get_datagram_capacity(connection);
        let get_space = |priority, written_bytes| {
            controller.get_window_space(priority).min(budget_bytes).saturating_sub(written_bytes)
        };
        let mut written_bytes = self.write_queue(now, connection, Control, get_space(Control, 0));
        let space = get_space(UrgentDatagram, written_bytes);
        written_bytes += self.write_queue(now, connection, UrgentDatagram, space);
        let urgent_bytes = written_bytes;
        if self.bulk_credit_bytes >= packet_bytes {
            let space = get_space(Priority::Datagram, written_bytes).min(self.bulk_credit_bytes);
            let byte_count = self.write_queue(now, connection, Bulk, space);
            self.bulk_credit_bytes = self.bulk_credit_bytes.saturating_sub(byte_count);
            written_bytes += byte_count;
        }
        let space = get_space(Priority::Datagram, written_bytes);
        let datagram_bytes = self.write_queue(now, connection, Priority::Datagram, space);
        written_bytes += datagram_bytes;
        if !is_retransmitting {
            let space = match get_space(Bulk, written_bytes) {
                0 => 0,
                space => round_to_full_packets(written_bytes + space, packet_bytes)
                    .saturating_sub(written_bytes)
                    .max(1),
            };
            written_bytes += self.write_queue(now, connection, Bulk, space);
        }
        let live_bytes = urgent_bytes + datagram_bytes;
        self.bulk_credit_bytes = match self.queues[Bulk as usize].is_ready() {
            true => {
                MAX_BULK_CREDIT_BYTES.min(self.bulk_credit_bytes + live_bytes / LIVE_TO_BULK_RATIO)
            }
            false => 0,
        };
        for priority in Priority::ALL {
            let queue = &self.queues[priority as usize];
            let is_limited = controller.get_window_space(priority) <= written_bytes
                || queue.get_delay(now) > MAX_BURST_DELAY;
            if is_limited && queue.is_ready() {
                controller.record_backlog(now, priority);
            }
        }
        if written_bytes > 0 || is_copy_due {
            let content_bytes = packet_bytes.saturating_sub(MIRROR_HEADER_BYTES);
            let space = controller.get_copy_space();
            for mirror in &mut self.mirrors {
                while let Some(copy) =
                    mirror.poll_copy(now, content_bytes, space.saturating_sub(written_bytes))
                {
                    written_bytes += send_datagram(connection, &copy, self.generation);
                }
            }
        }
        written_bytes
    }

    pub fn get_copy_deadline(&self) -> Option<Instant> {
        self.mirrors.iter().filter_map(MirrorSender::get_deadline).min()
    }

    /// Copies again what was written after `start`, which an outage has probably dropped.
    pub fn repeat_writes(&mut self, start: Instant) {
        self.mirrors.iter_mut().for_each(|mirror| mirror.repeat_writes(start));
    }

    /// Returns whether `Control` bytes were written well within `period`, in which all packets were lost.
    pub fn has_lost_write(&self, period: Range<Instant>) -> bool {
        let end = period.end - MIN_LOSS_BURST_DURATION;
        self.mirrors[Control as usize].has_write_between(period.start, end)
    }

    fn update_copies(&mut self, now: Instant, controller: &mut CongestionController, is_new: bool) {
        let count = controller.get_copy_count(now, is_new);
        let schedule = controller.get_copy_schedule(now, count);
        self.immediate_copy_count = count / 2;
        controller.has_several_copies = schedule.count > 1;
        self.mirrors[Control as usize].schedule = schedule;
        // Light, independent loss rarely hits the few packets of a fetch.
        self.mirrors[Bulk as usize].schedule =
            if schedule.count > 1 { schedule } else { CopySchedule::default() };
        if now >= self.next_repetition_at
            && let Some(start) = controller.find_loss_burst_start(now)
        {
            self.next_repetition_at = now + REPETITION_INTERVAL;
            self.repeat_writes(start);
        }
    }

    fn write_queue(
        &mut self,
        now: Instant,
        connection: &mut Connection,
        priority: Priority,
        space_bytes: usize,
    ) -> usize {
        let queue = &mut self.queues[priority as usize];
        let mut written_bytes = 0;
        while written_bytes < space_bytes && queue.is_ready() {
            let packet_bytes = get_datagram_capacity(connection);
            if let Some(part) = queue.unwritten.front_mut() {
                let Some(stream) = queue.stream else {
                    queue.stream = open_stream(connection, priority);
                    queue.is_blocked = queue.stream.is_none();
                    if !queue.is_blocked {
                        queue.unwritten.push_front(encode_stream_header(priority, self.generation));
                    }
                    continue;
                };
                // Little space is rounded up, so that packets are full.
                let min_bytes = if priority == Bulk {
                    round_to_full_packets(packet_bytes, packet_bytes)
                } else {
                    packet_bytes
                };
                let max_bytes = part.len().min(space_bytes.max(min_bytes) - written_bytes);
                let chunks = &mut [part.slice(..max_bytes)];
                let Ok(written) = connection.send_stream(stream).write_chunks(chunks) else {
                    queue.is_blocked = true;
                    break;
                };
                if let Some(mirror) = self.mirrors.get_mut(priority as usize) {
                    mirror.record_write(now, &part[..written.bytes]);
                }
                part.advance(written.bytes);
                queue.unwritten.pop_front_if(|part| part.is_empty());
                written_bytes += written.bytes;
            } else if let Some(payload) = queue.pop_frame() {
                if !priority.is_reliable() && HEADER_BYTES + payload.len() <= packet_bytes {
                    let datagram = Datagram::Frame(priority, payload);
                    written_bytes += send_datagram(connection, &datagram, self.generation);
                } else {
                    queue.unwritten.extend([encode_frame_length(&payload), payload]);
                }
            }
        }
        written_bytes
    }
}

/// Rounds down, because the remainder would take a packet of its own.
fn round_to_full_packets(size_bytes: usize, datagram_capacity: usize) -> usize {
    size_bytes - size_bytes % datagram_capacity.saturating_sub(STREAM_OVERHEAD_BYTES).max(1)
}

fn open_stream(connection: &mut Connection, priority: Priority) -> Option<StreamId> {
    let stream = connection.streams().open(Dir::Uni)?;
    // QUIC's own priorities order the retransmissions.
    let rank = i32::from(priority == Control) - i32::from(priority == Bulk);
    connection.send_stream(stream).set_priority(rank).ok()?;
    Some(stream)
}

/// Returns the size of the largest QUIC datagram that the path carries now.
pub(crate) fn get_datagram_capacity(connection: &mut Connection) -> usize {
    connection.datagrams().max_size().unwrap_or(0)
}

/// Returns the encoded size of `datagram`, which must not exceed [`get_datagram_capacity`].
pub(crate) fn send_datagram(
    connection: &mut Connection,
    datagram: &Datagram,
    generation: Generation,
) -> usize {
    let encoded = datagram.encode(generation);
    let byte_count = encoded.len();
    if let Err(error) = connection.datagrams().send(encoded, true) {
        tracing::debug!(%error, "the peer accepts no datagram of {byte_count} bytes");
    }
    byte_count
}
