//! Sends each of its empty batches to few honest validators, so that honest time votes list batches
//! that the leader lacks. The coalition's votes list none, and so appear the cheapest.
//!
//! With `replace_votes` it signs its uncommitted votes again in every round, each time with other
//! hidden batches, so that a leader that selects them never holds every batch that it needs. It
//! also votes ahead of each close, so that the first quorum holds the whole coalition.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use dalton_consensus::Message;
use dalton_types::{
    Batch, BatchId, Digest, SignedBatchId, SlotKind, TimeReading, TimeVoteSet, Timestamp,
    ValidatorIndex, encode,
};
use dalton_validator::{Action, Event};
use serde::Deserialize;

use super::actions::get_message;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::scenario::{ScenarioError, check_range};

const ROUND_MS: u64 = 50;
/// A vote lists the batches of this many rounds, so that the accomplices' lists overlap at the
/// leader although their delays to it differ.
const LISTED_ROUND_COUNT: u64 = 6;
/// The ages at which a hidden batch has arrived and has not expired.
const LISTED_AGES_MS: Range<u64> = 300..1800;
/// Only the oldest uncommitted votes can be in the next proposals.
const MAX_REPLACED_VOTE_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HiddenBatches {
    /// The slots to use per block interval, as far as there are so many.
    batch_count: u64,
    /// Signs a different batch in each slot for every honest validator, which is penalized.
    #[serde(default)]
    equivocate: bool,
    /// Otherwise, the honest recipients of each batch. The default is one.
    recipient_count: Option<u8>,
    #[serde(default)]
    replace_votes: bool,
    /// From the start of the process to the first hidden batch.
    #[serde(default)]
    start_after_s: u32,
}

impl BehaviourConfig for HiddenBatches {
    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("byzantine.batch_count", self.batch_count as f64, 1.0, 128.0)
    }

    fn needs_whole_batches(&self) -> bool {
        true
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(HiddenBatchInterceptor { config: *self, ..Default::default() })
    }
}

#[derive(Default)]
struct HiddenBatchInterceptor {
    config: HiddenBatches,
    start_ms: Option<Timestamp>,
    interval_index: u64,
    /// Zero until the attack starts.
    round: u64,
    /// The slots of the batches that the validator flushed itself.
    flushed_slots: BTreeSet<Timestamp>,
    /// By close.
    uncommitted_readings: BTreeMap<Timestamp, TimeReading>,
}

impl Interceptor for HiddenBatchInterceptor {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        context.deliver_event(event);
        let now_ms = context.read_clock().to_timestamp();
        let delay_ms = 1000 * u64::from(self.config.start_after_s);
        if now_ms < *self.start_ms.get_or_insert(now_ms.add_ms(delay_ms)) {
            return;
        }
        let interval_index = now_ms.0 / context.get_chain().parameters.block_interval_ms;
        if std::mem::replace(&mut self.interval_index, interval_index) != interval_index {
            self.send_batches(context);
        }
        let round = now_ms.0 / ROUND_MS;
        if std::mem::replace(&mut self.round, round) != round && self.config.replace_votes {
            self.replace_votes(context);
        }
    }

    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Some(Message::TimeVotes(set)) = get_message(&mut action)
            && self.round > 0
        {
            let readings = set.iter_readings().map(|reading| (reading.close_ms, *reading));
            self.uncommitted_readings.extend(readings);
            *set = self.sign_votes(context, set.iter_readings());
        }
        // The validator's own batches would conflict with the hidden ones, and it serves nothing.
        let is_withheld = matches!(
            get_message(&mut action),
            Some(Message::Batch { .. } | Message::FetchedBatch(_) | Message::BatchSignatures(_))
        );
        if let Some(Message::Batch { batch, .. }) = get_message(&mut action) {
            self.flushed_slots.insert(batch.id.flush_ms);
        }
        if is_withheld && self.round > 0 {
            return;
        }
        if let Action::Commit(block) = &action {
            self.uncommitted_readings.retain(|&close_ms, _| close_ms > block.record.header.time_ms);
        }
        context.emit_action(action);
    }
}

impl HiddenBatchInterceptor {
    /// Returns the hidden batches of a slot with their recipients. Every accomplice can compute them.
    fn create_batches(
        &self,
        context: &Context<'_>,
        owner: ValidatorIndex,
        slot_ms: Timestamp,
    ) -> Vec<(ValidatorIndex, Batch)> {
        let honest = context.coalition.plan.get_honest();
        if !self.config.equivocate {
            let mut recipients: Vec<_> = honest.iter_indexes().collect();
            recipients.rotate_left((slot_ms.0 as usize + owner.to_usize()) % honest.get_count());
            recipients.truncate(self.config.recipient_count.unwrap_or(1).into());
            let batch = Batch::new(owner, slot_ms, &[]);
            return recipients.into_iter().map(|recipient| (recipient, batch.clone())).collect();
        }
        // The payload is malformed, which costs an equivocator no further penalty.
        let create_batch = |recipient: ValidatorIndex| {
            let payload = encode(&recipient);
            let (size_bytes, digest) = (payload.len() as u32, Digest::hash_bulk(&payload));
            let id = BatchId { owner, flush_ms: slot_ms, size_bytes, digest };
            (recipient, Batch { id, payload: payload.into() })
        };
        honest.iter_indexes().map(create_batch).collect()
    }

    /// Returns the slots that the attack uses in the block interval with `interval_index`.
    fn list_slots(&self, context: &Context<'_>, interval_index: u64) -> Vec<Timestamp> {
        let interval_ms = context.get_chain().parameters.block_interval_ms;
        let start_ms = Timestamp(interval_index * interval_ms);
        let slots = SlotKind::Regular.iter_slots(start_ms, start_ms.add_ms(interval_ms));
        slots.take(self.config.batch_count as usize).collect()
    }

    /// The first call also fills all earlier slots that are unexpired and unused.
    fn send_batches(&self, context: &mut Context<'_>) {
        let parameters = &context.get_chain().parameters;
        let past_count = if self.round == 0 {
            parameters.get_batch_lifetime_ms() / parameters.block_interval_ms
        } else {
            0
        };
        for interval_index in self.interval_index - past_count..=self.interval_index {
            for slot_ms in self.list_slots(context, interval_index) {
                if self.flushed_slots.contains(&slot_ms) {
                    continue;
                }
                let owner = context.get_index();
                let batches = self.create_batches(context, owner, slot_ms);
                // The validator then skips the slot, so that its cutoff vote shows no conflict.
                if let Some(id) = batches.first().map(|(_, batch)| batch.id) {
                    let signature = context.get_chain().sign_message(context.get_key(owner), &id);
                    let signed_ids = vec![SignedBatchId { id, signature }];
                    context.deliver_message(owner, Message::BatchSignatures(signed_ids));
                }
                for (recipient, batch) in batches {
                    context.send_batch(recipient, batch);
                }
            }
        }
        context.record_attack(Attack::SelectiveBatch);
    }

    fn replace_votes(&self, context: &mut Context<'_>) {
        if let Some(leader) = context.validator.get_status(context.now).leader
            && !context.is_accomplice(leader)
            && let Some(latest) = self.uncommitted_readings.values().next_back()
        {
            let interval_ms = context.get_chain().parameters.block_interval_ms;
            let future_readings = [1, 2].map(|close_count| {
                let close_ms = latest.close_ms.add_ms(close_count * interval_ms);
                TimeReading {
                    previous_close_ms: close_ms.subtract_ms(interval_ms),
                    close_ms,
                    timestamp_ms: close_ms,
                    ..*latest
                }
            });
            let readings = self
                .uncommitted_readings
                .values()
                .chain(&future_readings)
                .take(MAX_REPLACED_VOTE_COUNT);
            context.send_message(leader, Message::TimeVotes(self.sign_votes(context, readings)));
            context.record_attack(Attack::ReplacedVote);
        }
    }

    fn sign_votes<'a>(
        &self,
        context: &Context<'_>,
        readings: impl Iterator<Item = &'a TimeReading>,
    ) -> Arc<TimeVoteSet> {
        let sign_vote = |reading: &TimeReading| {
            context.sign_time_vote(*reading, self.list_batch_ids(context, reading.close_ms))
        };
        Arc::new(TimeVoteSet::pack(&readings.map(sign_vote).collect::<Vec<_>>()))
    }

    /// Each round selects another slot of every owner.
    fn list_batch_ids(&self, context: &Context<'_>, close_ms: Timestamp) -> Vec<BatchId> {
        if !self.config.replace_votes {
            return Vec::new();
        }
        let owners = context.coalition.plan.byzantine;
        let interval_ms = context.get_chain().parameters.block_interval_ms;
        let [first_index, last_index] = [LISTED_AGES_MS.end, LISTED_AGES_MS.start]
            .map(|age_ms| close_ms.subtract_ms(age_ms).0 / interval_ms);
        let slots: Vec<_> =
            (first_index..=last_index).flat_map(|index| self.list_slots(context, index)).collect();
        let select_id = |(round, owner): (u64, ValidatorIndex)| {
            let round = round as usize;
            let slot_ms = slots[round % slots.len()];
            let batches = self.create_batches(context, owner, slot_ms);
            batches.get(round % batches.len().max(1)).map(|(_, batch)| batch.id)
        };
        let rounds = self.round..self.round + LISTED_ROUND_COUNT;
        let pairs = rounds.flat_map(|round| owners.iter_indexes().map(move |owner| (round, owner)));
        let mut ids: Vec<_> = pairs.filter_map(select_id).collect();
        ids.sort_unstable();
        ids.dedup_by_key(|id| (id.owner, id.flush_ms));
        ids
    }
}
