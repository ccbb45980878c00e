//! Corrupts the signature of half of what it signs, and sends certificates for blocks that do not
//! exist, in which its own vote is repeated or relabelled as every other validator's.

use std::sync::Arc;

use dalton_consensus::Message;
use dalton_types::{Digest, QuorumCertificate, Signature, Vote, VoteSignature};
use dalton_validator::{Action, PeerMessage};
use rand::RngExt;
use serde::Deserialize;

use super::actions::get_message;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvalidValidatorSignatures {}

impl BehaviourConfig for InvalidValidatorSignatures {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for InvalidValidatorSignatures {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Some(message) = get_message(&mut action)
            && context.rng.random()
        {
            if let Message::Vote(vote) = message {
                let certificate = Message::Certificate(Arc::new(forge_certificate(context, vote)));
                context.emit_action(Action::Broadcast(PeerMessage::Consensus(certificate)));
            }
            if let Some(signature) = find_signature(message) {
                signature.0[1] ^= 1;
                context.record_attack(Attack::InvalidSignature);
            }
        }
        context.emit_action(action);
    }
}

fn find_signature(message: &mut Message) -> Option<&mut Signature> {
    match message {
        Message::Vote(vote) => Some(&mut vote.signer.signature),
        Message::TimeVotes(set) => Some(&mut Arc::make_mut(set).votes.first_mut()?.signature),
        Message::NewView(new_view) => Some(&mut new_view.signature),

        _ => None,
    }
}

fn forge_certificate(context: &mut Context<'_>, vote: &Vote) -> QuorumCertificate {
    let mut content = vote.get_content();
    content.target.height = content.target.height.add_blocks(1);
    content.target.header_hash = Digest(context.rng.random());
    let own = context.sign_vote(context.get_index(), content).signer;
    let is_relabelled: bool = context.rng.random();
    let signers = (context.get_chain().validators.iter_indexes())
        .map(|validator| if is_relabelled { VoteSignature { validator, ..own } } else { own });
    QuorumCertificate { phase: content.phase, target: content.target, signers: signers.collect() }
}
