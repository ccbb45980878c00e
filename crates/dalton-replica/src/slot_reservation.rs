//! The latest batch slot that this validator's log allows it to sign.
//!
//! Two batches in one slot are penalized, and a batch is not synced before it is sent. So every log
//! entry reserves the slots of the next second, an owner signs only slots whose reservation is
//! durable, and its next process skips all of those, whatever its clock reads.

use std::collections::VecDeque;

use dalton_types::{CorrectedReading, SlotKind, Timestamp};

use crate::timing::{BID_SLOT_RESERVATION_MS, RESERVATION_RENEWAL_MS, SLOT_RESERVATION_MS};

/// A stalled disk gets no further entries for the reservation alone.
const MAX_PENDING_RENEWAL_COUNT: usize = 16;
/// A reservation cannot be undone, so it follows a larger forward step only once a block has.
const MAX_UNCONFIRMED_STEP_MS: u64 = 5000;

#[derive(Debug)]
struct PendingEntry {
    sequence: u64,
    reserved_ms: Timestamp,
}

#[derive(Debug, Default)]
pub struct SlotReservation {
    /// What the next log entry reserves. It never decreases.
    target_ms: Timestamp,
    pending: VecDeque<PendingEntry>,
    durable_ms: Timestamp,
    /// The time at the monotonic clock's origin, by the first reading that a quorum had reached.
    aligned_origin_ms: Option<Timestamp>,
    /// A lower bound on that time, by the committed blocks.
    committed_origin_ms: Timestamp,
    pub is_clock_ahead_of_quorum: bool,
}

impl SlotReservation {
    pub fn new(logged_ms: Timestamp) -> Self {
        Self { target_ms: logged_ms, durable_ms: logged_ms, ..Self::default() }
    }

    /// Returns the last slot of `kind` that the log allows.
    pub fn get_durable_ms(&self, kind: SlotKind) -> Timestamp {
        match kind {
            SlotKind::Regular => self.durable_ms,
            SlotKind::Bid => self.durable_ms.add_ms(BID_SLOT_RESERVATION_MS),
        }
    }

    /// Returns the time from which to reserve, or `None` until a quorum or a block has confirmed the
    /// clock. `committed_ms` is the time of the last committed block.
    pub fn limit_clock_step(
        &mut self,
        now: CorrectedReading,
        committed_ms: Timestamp,
    ) -> Option<Timestamp> {
        let (now_ms, monotonic_ms) = (now.to_timestamp(), now.monotonic.0 / 1_000_000);
        if !self.is_clock_ahead_of_quorum {
            self.aligned_origin_ms.get_or_insert(now_ms.subtract_ms(monotonic_ms));
        }
        self.committed_origin_ms =
            self.committed_origin_ms.max(committed_ms.subtract_ms(monotonic_ms));
        let origin_ms = self.committed_origin_ms.max(self.aligned_origin_ms.unwrap_or_default());
        let limit_ms = origin_ms.add_ms(monotonic_ms + MAX_UNCONFIRMED_STEP_MS);
        (self.aligned_origin_ms.is_some() || now_ms <= limit_ms).then(|| now_ms.min(limit_ms))
    }

    /// Advances the reservation of later entries, and returns whether one must be written now.
    pub fn update_target(&mut self, now_ms: Timestamp) -> bool {
        self.target_ms = self.target_ms.max(now_ms.add_ms(SLOT_RESERVATION_MS));
        self.target_ms >= self.get_written_ms().add_ms(RESERVATION_RENEWAL_MS)
            && self.pending.len() < MAX_PENDING_RENEWAL_COUNT
    }

    /// Returns what the log entry with `sequence` must reserve.
    pub fn record_entry(&mut self, sequence: u64) -> Timestamp {
        if self.target_ms > self.get_written_ms() {
            self.pending.push_back(PendingEntry { sequence, reserved_ms: self.target_ms });
        }
        self.target_ms
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        while let Some(entry) = self.pending.pop_front_if(|entry| entry.sequence <= sequence) {
            self.durable_ms = entry.reserved_ms;
        }
    }

    fn get_written_ms(&self) -> Timestamp {
        self.pending.back().map_or(self.durable_ms, |entry| entry.reserved_ms)
    }
}
