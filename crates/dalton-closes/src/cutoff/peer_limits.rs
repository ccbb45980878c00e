//! What one peer may cost this validator for one close.

use std::collections::BTreeSet;
use std::mem::{Discriminant, discriminant};

use dalton_types::{MonotonicTime, Timestamp, ValidatorMask};

use super::message::{CutoffAnswer, CutoffMessage, Slot, find_slot};
use crate::timing::CUTOFF_MESSAGE_INTERVAL;

/// An honest peer sends at most this many messages of one kind per [`CUTOFF_MESSAGE_INTERVAL`].
/// If the network delivers more at once, they are of a kind that it repeats.
const MAX_MESSAGES_PER_INTERVAL: u32 = 2;
/// A peer asks when the own vote arrives. A leader asks again if the answer reveals a conflicting list.
const MAX_ID_REQUEST_COUNT: u32 = 2;

#[derive(Debug, Default)]
pub struct PeerLimits {
    /// By kind: the end of the current interval, and the messages in it.
    message_counts: foldhash::HashMap<Discriminant<CutoffMessage>, (MonotonicTime, u32)>,
    id_request_count: u32,
    /// Of the peer's last request, in ascending order.
    served_slots: Vec<Slot>,
    awaited_answer_count: u32,
    /// What this validator has asked the peer for.
    slots: BTreeSet<Slot>,
    voters: ValidatorMask,
    owners: ValidatorMask,
}

impl PeerLimits {
    pub fn record_request(&mut self, request: &CutoffMessage) {
        self.awaited_answer_count += 1;
        match *request {
            CutoffMessage::IdRequest(ref slots) => self.slots.extend(slots),
            CutoffMessage::VoteRequest { voters, owners } => {
                self.voters |= voters;
                self.owners |= owners;
            }
            _ => unreachable!("only id and vote requests are answered"),
        }
    }

    /// Returns whether this validator has asked the peer for the id of `slot`.
    pub fn is_requested(&self, slot: &Slot) -> bool {
        self.slots.contains(slot)
    }

    pub fn handle_reconnection(&mut self) {
        (self.id_request_count, self.served_slots) = (0, Vec::new());
    }

    /// Returns the part of `message` that is worth handling, which has no repeated element.
    pub fn admit_message(
        &mut self,
        now: MonotonicTime,
        close_ms: Timestamp,
        mut message: CutoffMessage,
    ) -> Option<CutoffMessage> {
        let is_admitted = match &mut message {
            CutoffMessage::Answer(answer) => {
                self.awaited_answer_count = self.awaited_answer_count.checked_sub(1)?;
                self.retain_requested(answer, close_ms);
                true
            }
            CutoffMessage::IdRequest(_) if self.id_request_count == MAX_ID_REQUEST_COUNT => false,
            CutoffMessage::IdRequest(slots) => {
                slots.sort_unstable();
                slots.dedup();
                slots.retain(|slot| self.served_slots.binary_search(slot).is_err());
                self.served_slots.clone_from(slots);
                self.id_request_count += 1;
                true
            }
            other => {
                let (end, count) = self.message_counts.entry(discriminant(other)).or_default();
                if *end <= now {
                    (*end, *count) = (now + CUTOFF_MESSAGE_INTERVAL, 0);
                }
                *count += 1;
                *count <= MAX_MESSAGES_PER_INTERVAL
            }
        };
        is_admitted.then_some(message)
    }

    fn retain_requested(&self, answer: &mut CutoffAnswer, close_ms: Timestamp) {
        answer.votes.retain(|vote| self.voters.contains(vote.reading.validator));
        answer.votes.sort_by_key(|vote| vote.reading.validator);
        answer.votes.dedup_by_key(|vote| vote.reading.validator);
        answer.ids.retain(|signed| {
            self.owners.contains(signed.id.owner)
                || find_slot(&signed.id, close_ms).is_some_and(|slot| self.slots.contains(&slot))
        });
        answer.ids.sort_by_key(|signed| signed.id);
        answer.ids.dedup_by_key(|signed| (signed.id.owner, signed.id.flush_ms));
    }
}
