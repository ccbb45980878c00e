//! The replica's output. A message that must follow a write stays here until the write is
//! durable, so no driver can send it early.

use std::collections::VecDeque;
use std::time::Duration;

use dalton_types::{BatchId, Evidence, LogEntry, MonotonicTime, ValidatorIndex};

use crate::timing::SYNC_DELAY_MEMORY;
use crate::{Action, SlotReservation};

/// The part of the [`Outbox`] that a component with the message type `M` may use.
pub trait Output<M> {
    fn push_action(&mut self, action: Action<M>);

    fn push_evidence(&mut self, evidence: Evidence);

    /// `batch_ids` is as in [`Action::Persist`].
    fn withhold_until_persisted(
        &mut self,
        now: MonotonicTime,
        entry: LogEntry,
        batch_ids: Option<Vec<BatchId>>,
        message: M,
    );

    fn get_slot_reservation(&self) -> &SlotReservation;

    fn send_message(&mut self, recipient: ValidatorIndex, message: M) {
        self.push_action(Action::Send { recipient, message });
    }

    fn broadcast_message(&mut self, message: M) {
        self.push_action(Action::Broadcast(message));
    }
}

impl<Inner, M: From<Inner>> Output<Inner> for Outbox<M> {
    fn push_action(&mut self, action: Action<Inner>) {
        self.push_action(action.convert_types());
    }

    fn push_evidence(&mut self, evidence: Evidence) {
        self.push_evidence(evidence);
    }

    fn withhold_until_persisted(
        &mut self,
        now: MonotonicTime,
        entry: LogEntry,
        batch_ids: Option<Vec<BatchId>>,
        message: Inner,
    ) {
        self.withhold_until_persisted(now, entry, batch_ids, message.into());
    }

    fn get_slot_reservation(&self) -> &SlotReservation {
        &self.slot_reservation
    }
}

#[derive(Debug)]
pub struct Outbox<M> {
    actions: VecDeque<Action<M>>,
    withheld: VecDeque<(u64, MonotonicTime, M)>,
    /// When the last message was released, and how long it had waited.
    last_release: (MonotonicTime, Duration),
    last_sequence: u64,
    evidence: VecDeque<Evidence>,
    pub slot_reservation: SlotReservation,
}

impl<M> Default for Outbox<M> {
    fn default() -> Self {
        Self {
            actions: VecDeque::new(),
            withheld: VecDeque::new(),
            last_release: Default::default(),
            last_sequence: 0,
            evidence: VecDeque::new(),
            slot_reservation: SlotReservation::default(),
        }
    }
}

impl<M> Outbox<M> {
    pub fn push_action(&mut self, action: Action<M>) {
        self.actions.push_back(action);
    }

    pub fn pop_action(&mut self) -> Option<Action<M>> {
        self.actions.pop_front()
    }

    pub fn push_evidence(&mut self, evidence: Evidence) {
        self.evidence.push_back(evidence);
    }

    pub fn pop_evidence(&mut self) -> Option<Evidence> {
        self.evidence.pop_front()
    }

    pub fn send_message(&mut self, recipient: ValidatorIndex, message: M) {
        self.push_action(Action::Send { recipient, message });
    }

    pub fn broadcast_message(&mut self, message: M) {
        self.push_action(Action::Broadcast(message));
    }

    /// Returns the sequence number that acknowledges the entry.
    pub fn persist_entry(&mut self, entry: LogEntry) -> u64 {
        self.persist_after_batches(entry, None)
    }

    fn persist_after_batches(
        &mut self,
        mut entry: LogEntry,
        batch_ids: Option<Vec<BatchId>>,
    ) -> u64 {
        self.last_sequence += 1;
        entry.voting_state.reserved_slot_ms =
            self.slot_reservation.record_entry(self.last_sequence);
        self.push_action(Action::Persist { sequence: self.last_sequence, entry, batch_ids });
        self.last_sequence
    }

    /// `batch_ids` is as in [`Action::Persist`].
    pub fn withhold_until_persisted(
        &mut self,
        now: MonotonicTime,
        entry: LogEntry,
        batch_ids: Option<Vec<BatchId>>,
        message: M,
    ) {
        let sequence = self.persist_after_batches(entry, batch_ids);
        self.withheld.push_back((sequence, now, message));
    }

    pub fn get_oldest_withheld_time(&self) -> Option<MonotonicTime> {
        self.withheld.front().map(|&(_, withheld_at, _)| withheld_at)
    }

    /// Returns the longer wait of the oldest withheld message and of a recently released one.
    pub fn get_sync_delay(&self, now: MonotonicTime) -> Duration {
        let (released_at, wait) = self.last_release;
        let age = now.get_duration_since(self.get_oldest_withheld_time().unwrap_or(now));
        if now <= released_at + SYNC_DELAY_MEMORY { age.max(wait) } else { age }
    }

    pub fn discard_withheld_messages(&mut self) {
        self.withheld.clear();
    }

    /// Returns the next message whose log entry is at or before `durable_sequence`.
    pub fn release_message(&mut self, now: MonotonicTime, durable_sequence: u64) -> Option<M> {
        let (_, withheld_at, message) =
            self.withheld.pop_front_if(|(sequence, ..)| *sequence <= durable_sequence)?;
        self.last_release = (now, now.get_duration_since(withheld_at));
        Some(message)
    }
}
