//! Attests the accomplices' batches unchecked, a batch that does not exist, and no honest batch.
//!
//! With `invalid_client_signatures`, exactly `f` stake vouches for each forged transaction. The
//! accomplices' batches name the coalition and one honest validator, so most others skip them.

use dalton_consensus::Message;
use dalton_types::{BatchId, Digest, ValidatorMask};
use dalton_validator::{Action, PeerMessage};
use rand::RngExt;
use rand::seq::IteratorRandom;
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseAttestations {}

impl BehaviourConfig for FalseAttestations {
    fn needs_whole_batches(&self) -> bool {
        true
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for FalseAttestations {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        match &mut action {
            Action::Broadcast(PeerMessage::Consensus(Message::Attestation(_))) => return,
            Action::Broadcast(PeerMessage::Consensus(Message::Batch { verifiers, .. })) => {
                let plan = &context.coalition.plan;
                let honest = plan.get_honest().iter_indexes().choose(context.rng);
                *verifiers = plan.byzantine | ValidatorMask::from_iter(honest);
            }
            Action::StoreBatch(batch) if context.is_accomplice(batch.id.owner) => {
                context.record_attack(Attack::FalseAttestation);
                let unknown_id = BatchId { digest: Digest(context.rng.random()), ..batch.id };
                let message = Message::Attestation(vec![batch.id, unknown_id]);
                context.emit_action(Action::Broadcast(PeerMessage::Consensus(message)));
            }
            _ => {}
        }
        context.emit_action(action);
    }
}
