//! Frames the honest validators with a valid commit certificate whose median date is too early.
//!
//! Whenever an honest validator with a slow clock dates a commit vote before the block's own time,
//! this adds the accomplices' votes with the same date and the earliest of the other votes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use dalton_consensus::Message;
use dalton_types::{
    DEFAULT_EXPIRY_MS, Evidence, Height, Operation, Phase, QuorumCertificate, Timestamp, Vote,
    VoteTarget,
};
use dalton_validator::{Action, Event, PeerMessage};
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

/// How far below the committed height a block's votes are taken as complete.
const SETTLING_BLOCK_COUNT: usize = 4;
/// The skew that the ledger penalizes.
const MIN_SKEW_MS: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseEvidence {}

impl BehaviourConfig for FalseEvidence {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(EvidenceInterceptor::default())
    }
}

#[derive(Default)]
struct EvidenceInterceptor {
    honest_commit_votes: BTreeMap<VoteTarget, Vec<Vote>>,
    recent_blocks: VecDeque<(Height, Timestamp)>,
}

impl Interceptor for EvidenceInterceptor {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        if let Event::Message {
            sender, message: PeerMessage::Consensus(Message::Vote(vote)), ..
        } = &event
            && vote.phase == Phase::Commit
            && !context.is_accomplice(*sender)
        {
            self.honest_commit_votes.entry(vote.target).or_default().push(*vote);
        }
        context.deliver_event(event);
    }

    fn handle_action(&mut self, context: &mut Context<'_>, action: Action) {
        if let Action::Commit(block) = &action {
            self.recent_blocks.push_back((block.record.header.height, block.record.header.time_ms));
            if self.recent_blocks.len() > SETTLING_BLOCK_COUNT
                && let Some((height, time_ms)) = self.recent_blocks.pop_front()
            {
                for (_, votes) in self
                    .honest_commit_votes
                    .extract_if(.., |target, _| target.height <= height)
                    .filter(|(target, _)| target.height == height)
                {
                    if let Some(certificate) = assemble_certificate(context, time_ms, votes) {
                        submit_evidence(context, certificate);
                    }
                }
            }
        }
        context.emit_action(action);
    }
}

fn assemble_certificate(
    context: &Context<'_>,
    block_time_ms: Timestamp,
    mut honest_votes: Vec<Vote>,
) -> Option<QuorumCertificate> {
    honest_votes.sort_by_key(|vote| vote.signer.timestamp_ms);
    let earliest = honest_votes.first()?.get_content();

    if block_time_ms.get_ms_since(earliest.timestamp_ms) <= MIN_SKEW_MS {
        return None;
    }
    let plan = &context.coalition.plan;
    let forged =
        plan.byzantine.iter_indexes().map(|validator| context.sign_vote(validator, earliest));
    let mut signers = BTreeMap::new();
    for vote in forged.chain(honest_votes) {
        signers.insert(vote.signer.validator, vote.signer);
        if plan.is_quorum(signers.keys().copied().collect()) {
            let signers = signers.into_values().collect();
            return Some(QuorumCertificate {
                phase: Phase::Commit,
                target: earliest.target,
                signers,
            });
        }
    }
    None
}

fn submit_evidence(context: &mut Context<'_>, certificate: QuorumCertificate) {
    let operation =
        Operation::SubmitEvidence { evidence: Evidence::CommitVotes(Arc::new(certificate)) };
    let (key, now_ms) = (context.get_key(context.get_index()), context.read_clock().to_timestamp());
    let transaction = context.sign_transaction(key, now_ms.add_ms(DEFAULT_EXPIRY_MS), operation);
    context.record_attack(Attack::FalseEvidence(transaction.get_id().into()));
    context.publish_batch(now_ms, &[transaction]);
}
