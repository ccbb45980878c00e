//! The replica's output. A message that must follow a write stays here until the write is
//! durable, so no driver can send it early.

use std::collections::VecDeque;
use std::sync::Arc;

use dalton_types::{
    Batch, BatchId, CheckedBatch, CommittedBlock, Evidence, Height, LogEntry, MonotonicTime,
    ValidatorIndex,
};

use crate::Message;

#[derive(Clone, Debug)]
pub enum Action {
    Send {
        recipient: ValidatorIndex,
        message: Message,
    },
    /// Send to every other validator.
    Broadcast(Message),
    /// Run [`dalton_types::check_batches`], then call `handle_checked_batches`.
    CheckBatches(Vec<CheckedBatch>),
    /// Append to storage; no sync is needed yet.
    StoreBatch(Arc<Batch>),
    /// Sync to the log, then call `handle_persisted`.
    Persist {
        sequence: u64,
        entry: LogEntry,
    },
    /// In height order. Each of the block's batches was stored earlier.
    Commit(Arc<CommittedBlock>),
    /// Send each of these stored blocks as a [`Message::Block`].
    ServeBlocks {
        recipient: ValidatorIndex,
        first_height: Height,
        block_count: u32,
    },
    /// Send each of `ids` that the stored block at `height` lists as a [`Message::FetchedBatch`].
    ServeBatches {
        recipient: ValidatorIndex,
        height: Height,
        ids: Vec<BatchId>,
    },
    /// Continuing would be unsafe.
    Halt {
        reason: String,
    },
}

#[derive(Debug, Default)]
pub struct Outbox {
    actions: VecDeque<Action>,
    withheld: VecDeque<(u64, MonotonicTime, Message)>,
    last_sequence: u64,
    evidence: VecDeque<Evidence>,
}

impl Outbox {
    pub fn push_action(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn pop_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn push_evidence(&mut self, evidence: Evidence) {
        self.evidence.push_back(evidence);
    }

    pub fn pop_evidence(&mut self) -> Option<Evidence> {
        self.evidence.pop_front()
    }

    pub fn send_message(&mut self, recipient: ValidatorIndex, message: Message) {
        self.push_action(Action::Send { recipient, message });
    }

    pub fn broadcast_message(&mut self, message: Message) {
        self.push_action(Action::Broadcast(message));
    }

    /// Returns the sequence number that acknowledges the entry.
    pub fn persist_entry(&mut self, entry: LogEntry) -> u64 {
        self.last_sequence += 1;
        self.push_action(Action::Persist { sequence: self.last_sequence, entry });
        self.last_sequence
    }

    pub fn withhold_until_persisted(
        &mut self,
        now: MonotonicTime,
        entry: LogEntry,
        message: Message,
    ) {
        let sequence = self.persist_entry(entry);
        self.withheld.push_back((sequence, now, message));
    }

    pub fn get_oldest_withheld_time(&self) -> Option<MonotonicTime> {
        self.withheld.front().map(|&(_, withheld_at, _)| withheld_at)
    }

    pub fn discard_withheld_messages(&mut self) {
        self.withheld.clear();
    }

    /// Returns the next message whose log entry is at or before `durable_sequence`.
    pub fn release_message(&mut self, durable_sequence: u64) -> Option<Message> {
        let released = self.withheld.pop_front_if(|(sequence, ..)| *sequence <= durable_sequence);
        released.map(|(.., message)| message)
    }
}
