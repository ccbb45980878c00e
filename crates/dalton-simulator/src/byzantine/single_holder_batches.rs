//! Fills every open slot with a batch that one honest validator receives, and lists the whole
//! coalition's in its cutoff votes. With that holder they exceed `f` stake, so every other validator
//! must fetch them for each cutoff's block. The coalition announces all, and serves none.
//!
//! With `to_leader` the leader is that holder, and the time votes list the batches for every block.

use std::sync::Arc;

use dalton_consensus::Message;
use dalton_consensus::cutoff::CutoffMessage;
use dalton_types::{
    Application, BID_SLOT_WINDOW_MS, Batch, BatchId, MAX_LISTED_BATCHES_PER_OWNER, Nonce,
    Operation, PublicKey, SlotKind, TRANSACTION_VERSION, TimeReading, TimeVoteSet, Timestamp,
    Transaction, TransactionBody,
};
use dalton_validator::{Action, Event, PeerMessage};
use serde::Deserialize;

use super::actions::get_message;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::scenario::{ScenarioError, check_range};

/// From a slot to the arrival of its batch.
const MAX_DELIVERY_MS: u64 = 250;

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SingleHolderBatches {
    /// Per batch. With 64 validators, 50 fill an owner's bucket and its bid overdraft.
    transaction_count: usize,
    to_leader: bool,
}

impl BehaviourConfig for SingleHolderBatches {
    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("byzantine.transaction_count", self.transaction_count as f64, 0.0, 10_000.0)
    }

    fn needs_whole_batches(&self) -> bool {
        true
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(SingleHolderInterceptor { config: *self, template: None, last_slot_ms: None })
    }
}

struct SingleHolderInterceptor {
    config: SingleHolderBatches,
    /// All batches have this one's payload, so that every accomplice can compute their ids.
    template: Option<Arc<Batch>>,
    last_slot_ms: Option<Timestamp>,
}

impl Interceptor for SingleHolderInterceptor {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        if matches!(event, Event::Timer) {
            self.send_batches(context);
        }
        if let Event::Message {
            sender,
            message: PeerMessage::Consensus(Message::BatchRequest { ids, .. }),
            ..
        } = &event
        {
            let slots = self
                .list_ids(context, context.read_clock().to_timestamp())
                .into_iter()
                .chain(ids.clone());
            context.send_message(
                *sender,
                Message::FetchedSlots(slots.map(|id| (id.owner, id.flush_ms)).collect()),
            );
        }
        context.deliver_event(event);
    }

    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        match get_message(&mut action) {
            // The validator's own batches would conflict with the hidden ones.
            Some(Message::Batch { .. } | Message::FetchedBatch(_)) => return,
            Some(Message::BatchSignatures(_)) => return,
            Some(Message::TimeVotes(set)) if self.config.to_leader => {
                let sign_vote = |reading: &TimeReading| {
                    context.sign_time_vote(*reading, self.list_ids(context, reading.close_ms))
                };
                let votes: Vec<_> = set.iter_readings().map(sign_vote).collect();
                *set = Arc::new(TimeVoteSet::pack(&votes));
            }
            Some(Message::Cutoff { content, close_ms }) => match &mut **content {
                CutoffMessage::Vote(vote) => {
                    *vote =
                        context.sign_cutoff_vote(vote.reading, &self.list_ids(context, *close_ms));
                }
                _ => return,
            },
            _ => {}
        }
        context.emit_action(action);
    }
}

impl SingleHolderInterceptor {
    fn get_template(&mut self, context: &Context<'_>) -> Arc<Batch> {
        let create_template = || {
            let signer = context.coalition.client_key.as_ref();
            let (recipient, memo) = (PublicKey::ZERO, Vec::new());
            let body = TransactionBody {
                version: TRANSACTION_VERSION,
                chain_id: context.get_chain().chain_id,
                sender: signer.get_public_key(),
                nonce: Nonce::ZERO,
                expiry_ms: Timestamp(0),
                operation: Operation::Transfer { recipient, amount_cents: 1, memo },
            };
            let transactions = vec![Transaction::sign(signer, body); self.config.transaction_count];
            Arc::new(Batch::new(context.get_index(), Timestamp(0), &transactions))
        };
        Arc::clone(self.template.get_or_insert_with(create_template))
    }

    fn send_batches(&mut self, context: &mut Context<'_>) {
        let (now_ms, template) = (context.read_clock().to_timestamp(), self.get_template(context));
        let after_ms = self.last_slot_ms.replace(now_ms).unwrap_or(now_ms);
        let leader = context.validator.get_status(context.now).leader;
        let honest = context.coalition.plan.get_honest().iter_indexes();
        let holders = honest.filter(|&index| (Some(index) == leader) == self.config.to_leader);
        let Some(holder) = holders.last() else { return };
        for flush_ms in self.list_open_slots(context, after_ms, now_ms) {
            let id = BatchId { flush_ms, ..template.id };
            context.send_batch(holder, Batch { id, payload: template.payload.clone() });
            context.record_attack(Attack::SelectiveBatch);
        }
    }

    fn list_ids(&mut self, context: &Context<'_>, close_ms: Timestamp) -> Vec<BatchId> {
        let lifetime_ms = context.get_chain().parameters.get_batch_lifetime_ms();
        // The leader passes over a vote that lists many unknown ids.
        let age_ms = if self.config.to_leader { MAX_DELIVERY_MS } else { 0 };
        let slots = self.list_open_slots(
            context,
            close_ms.subtract_ms(lifetime_ms),
            close_ms.subtract_ms(age_ms),
        );
        let id = self.get_template(context).id;
        let latest = &slots[slots.len().saturating_sub(MAX_LISTED_BATCHES_PER_OWNER)..];
        let list_owned =
            |owner| latest.iter().map(move |&flush_ms| BatchId { owner, flush_ms, ..id });
        context.coalition.plan.byzantine.iter_indexes().flat_map(list_owned).collect()
    }

    /// Returns the slots after `after_ms` and up to `last_ms` that an attacked block could hold.
    fn list_open_slots(
        &self,
        context: &Context<'_>,
        after_ms: Timestamp,
        last_ms: Timestamp,
    ) -> Vec<Timestamp> {
        let lifetime_ms = context.get_chain().parameters.get_batch_lifetime_ms();
        let is_open = |&slot_ms: &Timestamp| {
            SlotKind::from_slot(slot_ms).is_some_and(|kind| {
                let window_ms =
                    if kind == SlotKind::Bid { BID_SLOT_WINDOW_MS } else { lifetime_ms };
                let cutoff_ms = context.validator.get_ledger().find_next_cutoff(slot_ms);
                (self.config.to_leader && kind == SlotKind::Regular)
                    || cutoff_ms.is_some_and(|cutoff_ms| cutoff_ms <= slot_ms.add_ms(window_ms))
            })
        };
        (after_ms.0 + 1..=last_ms.0).map(Timestamp).filter(is_open).collect()
    }
}
