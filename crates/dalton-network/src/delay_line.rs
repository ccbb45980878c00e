//! Holds one connection's inbound ciphertext until its emulated arrival.
//!
//! It sits below TLS at the receiver, so handshakes, data and the end of the stream all take the
//! delay, and data from a killed process still arrives.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use dalton_types::ValidatorIndex;
use rand::RngExt;

use crate::LinkEmulator;

/// Acts as the TCP receive window; Linux grows that to 6 MiB by default.
const CAPACITY_BYTES: usize = 6 << 20;
const MAX_CHUNK_COUNT: usize = 16_384;
/// Linux's bounds on the retransmission timeout. The lower one is added to the round trip.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);
/// The TCP payload of a packet of 1,500 bytes.
const SEGMENT_BYTES: usize = 1448;

/// Returns the delay that packet loss adds to `size_bytes` of a stream, until its last packet has
/// arrived. Every loss costs a retransmission timeout, as on a TCP stream that is too thin for a
/// fast retransmit. The congestion window is not modelled. `loss_percent` must be below 100.
pub fn draw_retransmission_delay(
    size_bytes: usize,
    loss_percent: f64,
    one_way_delay: Duration,
    rng: &mut impl RngExt,
) -> Duration {
    let draw_packet_delay = |_| {
        let (mut delay, mut timeout) =
            (Duration::ZERO, MIN_RETRANSMISSION_TIMEOUT + 2 * one_way_delay);
        while rng.random_bool(loss_percent / 100.0) {
            delay += timeout;
            timeout = (2 * timeout).min(MAX_RETRANSMISSION_TIMEOUT);
        }
        delay
    };
    (0..size_bytes.div_ceil(SEGMENT_BYTES)).map(draw_packet_delay).max().unwrap_or_default()
}

struct Chunk {
    /// Empty for the end of the stream.
    bytes: Vec<u8>,
    sent_at: Instant,
    delay: Duration,
}

pub(crate) struct DelayLine {
    emulator: LinkEmulator,
    peer: ValidatorIndex,
    chunks: VecDeque<Chunk>,
    byte_count: usize,
    has_received: bool,
    /// When the emulated sender finishes transmitting the last chunk.
    busy_until: Instant,
    /// The latest retransmission. Nothing behind a lost chunk is sent before it.
    retransmitted_at: Instant,
    retransmission_timeout: Option<Duration>,
    last_arrival: Instant,
}

impl DelayLine {
    pub fn new(emulator: LinkEmulator, peer: ValidatorIndex, now: Instant) -> Self {
        Self {
            emulator,
            peer,
            chunks: VecDeque::new(),
            byte_count: 0,
            has_received: false,
            busy_until: now,
            retransmitted_at: now,
            retransmission_timeout: None,
            last_arrival: now,
        }
    }

    pub fn has_space(&self) -> bool {
        self.byte_count < CAPACITY_BYTES && self.chunks.len() < MAX_CHUNK_COUNT
    }

    pub fn push_chunk(&mut self, bytes: &[u8], sent_at: Instant) {
        let conditions = self.emulator.get_link_state(self.peer).conditions;
        // The first chunk also pays for this direction of the TCP handshake. A stream that ends
        // with no data stands for a lost SYN, which must not hold back the next attempt.
        let traversal_count = match (self.has_received, bytes.is_empty()) {
            (true, _) => 1.0,
            (false, false) => 2.0,
            (false, true) => 0.0,
        };
        self.has_received = true;
        let delay_ms = conditions.delay_ms + conditions.jitter_ms * rand::random::<f64>();
        let transmission_s =
            conditions.bandwidth_mbit_per_s.map_or(0.0, |rate| bytes.len() as f64 * 8e-6 / rate);
        self.busy_until = self.busy_until.max(sent_at) + Duration::from_secs_f64(transmission_s);
        self.byte_count += bytes.len();
        let mut delay = Duration::from_secs_f64(traversal_count * delay_ms / 1e3);
        if conditions.loss_percent > 0.0 {
            delay += draw_retransmission_delay(
                bytes.len(),
                conditions.loss_percent,
                delay,
                &mut rand::rng(),
            );
        }
        self.chunks.push_back(Chunk { bytes: bytes.to_vec(), sent_at: self.busy_until, delay });
    }

    pub fn get_next_arrival(&self) -> Option<Instant> {
        let chunk = self.chunks.front()?;
        Some((chunk.sent_at.max(self.retransmitted_at) + chunk.delay).max(self.last_arrival))
    }

    /// Returns the next chunk and its arrival, if that is not after `now`. A chunk that met a cut
    /// is retransmitted with exponential backoff, as TCP would do.
    pub fn pop_chunk(&mut self, now: Instant) -> Option<(Vec<u8>, Instant)> {
        let arrival = self.get_next_arrival().filter(|arrival| *arrival <= now)?;
        let chunk = self.chunks.front()?;
        let sent_at = chunk.sent_at.max(self.retransmitted_at);
        if self.emulator.get_link_state(self.peer).was_cut_between(sent_at, arrival) {
            let timeout = match self.retransmission_timeout {
                None => MIN_RETRANSMISSION_TIMEOUT + 2 * chunk.delay,
                Some(timeout) => (2 * timeout).min(MAX_RETRANSMISSION_TIMEOUT),
            };
            self.retransmission_timeout = Some(timeout);
            self.retransmitted_at = sent_at + timeout;
            return None;
        }
        let bytes = self.chunks.pop_front()?.bytes;
        self.byte_count -= bytes.len();
        self.retransmission_timeout = None;
        self.last_arrival = arrival;
        Some((bytes, arrival))
    }
}
