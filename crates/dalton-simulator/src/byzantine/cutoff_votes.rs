//! Attacks the round at each cutoff's close as a voter and reporter, whoever leads.
//!
//! It lists no honest batch, reports at once and falsely, calls every batch missing, serves no
//! vote, and discards bids. Its tactic determines the vote.

use std::collections::BTreeMap;

use dalton_consensus::Message;
use dalton_consensus::cutoff::{CutoffAnswer, CutoffMessage};
use dalton_types::{
    Application, Batch, BatchId, CUTOFF_GUARD_MS, Citations, Digest, MAX_FLUSH_LEAD_MS,
    MAX_LISTED_BATCHES_PER_OWNER, SignedBatchId, SlotKind, TimeReading, Timestamp, Transaction,
    ValidatorIndex,
};
use dalton_validator::{Action, Event, PeerMessage};
use rand::RngExt;
use serde::Deserialize;

use super::actions::get_message;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::scenario::{ScenarioError, check_range};

/// Batches are sent this long before the close, so that they arrive by it.
const BATCH_LEAD_MS: u64 = 300;
/// The bid slots of this period are as many as a reporter requests of one list.
const BATCH_PERIOD_MS: u64 = 160;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CutoffVotes {
    /// One per cutoff, in turn.
    tactics: Vec<Tactic>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Tactic {
    /// No vote and no abstention, and a report that cites the whole coalition's votes.
    Withhold,
    /// A vote for everyone but the leader, which must then fetch it.
    SkipLeader,
    /// Another vote for each recipient.
    Equivocate,
    /// The greatest number of invented batches of every owner.
    Maximal,
    /// One invented batch of every owner, whose id the reporters then request in vain.
    UnknownIds,
    /// Batches that one honest validator holds. With the coalition's votes they exceed `f` stake.
    HiddenBatches,
    /// Two batches for each slot, each for half of the honest validators.
    ConflictingBatches,
}

impl Default for CutoffVotes {
    fn default() -> Self {
        use Tactic::*;
        // The last is penalized.
        Self {
            tactics: vec![
                Withhold,
                SkipLeader,
                Equivocate,
                Maximal,
                UnknownIds,
                HiddenBatches,
                ConflictingBatches,
            ],
        }
    }
}

impl BehaviourConfig for CutoffVotes {
    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("the length of byzantine.tactics", self.tactics.len() as f64, 1.0, 100.0)
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(CutoffVoteInterceptor { config: self.clone(), ..Default::default() })
    }
}

#[derive(Default)]
struct CutoffVoteInterceptor {
    config: CutoffVotes,
    /// By uncommitted close.
    tactics: BTreeMap<Timestamp, Tactic>,
    cutoff_count: usize,
}

impl Interceptor for CutoffVoteInterceptor {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        match &event {
            Event::Timer => self.prepare_next_close(context),
            &Event::Message {
                sender,
                message: PeerMessage::Consensus(Message::Cutoff { close_ms, ref content }),
                ..
            } => {
                if let Some(answer) = self.answer_request(context, close_ms, content) {
                    context.send_cutoff_message(sender, close_ms, answer);
                }
            }
            _ => {}
        }
        context.deliver_event(event);
    }

    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Action::Commit(block) = &action {
            self.tactics.retain(|&close_ms, _| close_ms > block.record.header.time_ms);
        }
        let Some(Message::Cutoff { content, .. }) = get_message(&mut action) else {
            return context.emit_action(action);
        };
        match &**content {
            CutoffMessage::Vote(vote) => self.send_votes(context, vote.reading),
            // As leader, the validator needs the answers.
            CutoffMessage::IdRequest(_)
            | CutoffMessage::VoteRequest { .. }
            | CutoffMessage::MissingRequest { .. } => context.emit_action(action),
            _ => {}
        }
    }

    /// This also keeps the validator out of the bid slots.
    fn is_censored(&self, transaction: &Transaction) -> bool {
        transaction.get_body().operation.is_bid()
    }
}

impl CutoffVoteInterceptor {
    /// Chooses the tactic for a close that is near, and sends its batches.
    fn prepare_next_close(&mut self, context: &mut Context<'_>) {
        let now_ms = context.read_clock().to_timestamp();
        let cutoff_ms =
            context.validator.get_ledger().find_next_cutoff(now_ms.add_ms(CUTOFF_GUARD_MS));
        let Some(close_ms) = cutoff_ms.map(|cutoff_ms| cutoff_ms.subtract_ms(CUTOFF_GUARD_MS))
        else {
            return;
        };
        if close_ms > now_ms.add_ms(BATCH_LEAD_MS) || self.tactics.contains_key(&close_ms) {
            return;
        }
        let tactic = self.config.tactics[self.cutoff_count % self.config.tactics.len()];
        self.tactics.insert(close_ms, tactic);
        self.cutoff_count += 1;
        let (owner, leader) =
            (context.get_index(), context.validator.get_status(context.now).leader);
        let honest = context.coalition.plan.get_honest();
        let followers: Vec<_> =
            honest.iter_indexes().filter(|&index| Some(index) != leader).collect();
        for batch in iter_hidden_batches(owner, close_ms) {
            if tactic == Tactic::HiddenBatches && !followers.is_empty() {
                context.send_batch(followers[owner.to_usize() % followers.len()], batch);
                context.record_attack(Attack::SelectiveBatch);
            } else if tactic == Tactic::ConflictingBatches && leader != Some(owner) {
                // The penalty would end a leader's term.
                let rival =
                    Batch::new(owner, batch.id.flush_ms, &context.create_filler_transactions(1));
                for (recipient, batch) in honest.iter_indexes().zip([batch, rival].iter().cycle()) {
                    context.send_batch(recipient, batch.clone());
                }
                context.record_attack(Attack::ConflictingBatch);
            }
        }
    }

    fn send_votes(&self, context: &mut Context<'_>, reading: TimeReading) {
        let (close_ms, plan) = (reading.close_ms, &context.coalition.plan);
        let tactic = self.tactics.get(&close_ms).copied().unwrap_or(Tactic::Withhold);
        let (batches, attack) = match tactic {
            Tactic::Withhold | Tactic::SkipLeader => (Vec::new(), Some(Attack::WithheldCutoffVote)),
            Tactic::Equivocate => (Vec::new(), Some(Attack::CutoffEquivocation)),
            Tactic::Maximal => (
                invent_ids(context, close_ms, MAX_LISTED_BATCHES_PER_OWNER),
                Some(Attack::UnknownBatchVote),
            ),
            Tactic::UnknownIds => {
                (invent_ids(context, close_ms, 1), Some(Attack::UnknownBatchVote))
            }
            Tactic::HiddenBatches | Tactic::ConflictingBatches => {
                (list_hidden_ids(context, close_ms), None)
            }
        };
        attack.inspect(|&attack| context.record_attack(attack));
        let leader = context.validator.get_status(context.now).leader;
        let mut vote = context.sign_cutoff_vote(reading, &batches);
        for recipient in plan.get_honest().iter_indexes().filter(|_| tactic != Tactic::Withhold) {
            if tactic == Tactic::Equivocate {
                let previous_close_ms = vote.reading.previous_close_ms.subtract_ms(1);
                vote = context.sign_cutoff_vote(TimeReading { previous_close_ms, ..reading }, &[]);
            }
            if tactic != Tactic::SkipLeader || Some(recipient) != leader {
                context.send_cutoff_message(recipient, close_ms, CutoffMessage::Vote(vote.clone()));
            }
        }
        if let Some(leader) = leader.filter(|&leader| !context.is_accomplice(leader)) {
            let voters =
                if tactic == Tactic::Withhold { plan.byzantine } else { Default::default() };
            let citations = Citations { voters, ..Citations::default() };
            let report = context.sign_cutoff_report(reading.validator, close_ms, citations);
            context.send_cutoff_message(leader, close_ms, CutoffMessage::Report(report));
            context.record_attack(Attack::FalseCutoffReport);
        }
    }

    fn answer_request(
        &self,
        context: &mut Context<'_>,
        close_ms: Timestamp,
        request: &CutoffMessage,
    ) -> Option<CutoffMessage> {
        match (request, self.tactics.get(&close_ms)) {
            (CutoffMessage::MissingRequest { ids, .. }, _) => {
                context.record_attack(Attack::FalseMissing);
                Some(CutoffMessage::Missing(context.sign_missing(
                    context.get_index(),
                    close_ms,
                    ids,
                )))
            }
            // With the ids every reporter cites the lists, so that the leader needs the batches.
            (
                CutoffMessage::IdRequest(_),
                Some(Tactic::HiddenBatches | Tactic::ConflictingBatches),
            ) => {
                let (owner, chain) = (context.get_index(), context.get_chain());
                let sign_id = |Batch { id, .. }| SignedBatchId {
                    id,
                    signature: chain.sign_message(context.get_key(owner), &id),
                };
                let ids = iter_hidden_batches(owner, close_ms).map(sign_id).collect();
                Some(CutoffMessage::Answer(CutoffAnswer { ids, ..CutoffAnswer::default() }))
            }
            _ => None,
        }
    }
}

/// They are empty, so that every accomplice can compute their ids.
fn iter_hidden_batches(owner: ValidatorIndex, close_ms: Timestamp) -> impl Iterator<Item = Batch> {
    let last_ms = close_ms.subtract_ms(BATCH_LEAD_MS);
    let slots = SlotKind::Bid.iter_slots(last_ms.subtract_ms(BATCH_PERIOD_MS), last_ms);
    slots.map(move |flush_ms| Batch::new(owner, flush_ms, &[]))
}

fn list_hidden_ids(context: &Context<'_>, close_ms: Timestamp) -> Vec<BatchId> {
    let owners = context.coalition.plan.byzantine.iter_indexes();
    owners.flat_map(|owner| iter_hidden_batches(owner, close_ms)).map(|batch| batch.id).collect()
}

/// Returns `count` ids of every owner, in the last bid slots that a vote may list.
fn invent_ids(context: &mut Context<'_>, close_ms: Timestamp, count: usize) -> Vec<BatchId> {
    let last_ms = close_ms.add_ms(MAX_FLUSH_LEAD_MS);
    let period_ms = count as u64 * SlotKind::Bid.get_spacing_ms();
    let slots = SlotKind::Bid.iter_slots(last_ms.subtract_ms(period_ms), last_ms);
    let digest = Digest(context.rng.random());
    let list_ids = |owner| {
        slots.clone().map(move |flush_ms| BatchId { owner, flush_ms, size_bytes: 1, digest })
    };
    context.coalition.plan.get_all().iter_indexes().flat_map(list_ids).collect()
}
