//! Copies the honest validators' transactions into batches that also hold a forged one.
//!
//! If a ledger dropped duplicates before invalid batches, the copy would delete the original.

use dalton_types::{Nonce, Transaction, TransactionBody};
use dalton_validator::Action;
use rand::RngExt;
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InvalidClientSignatures {}

impl BehaviourConfig for InvalidClientSignatures {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for InvalidClientSignatures {
    fn handle_action(&mut self, context: &mut Context<'_>, action: Action) {
        if let Action::StoreBatch(batch) = &action
            && !context.is_accomplice(batch.id.owner)
            && let Some(copies) = batch.decode_transactions(context.get_chain().chain_id)
            && let Some(first) = copies.first()
        {
            let nonce = Nonce(context.rng.random());
            let body = TransactionBody { nonce, ..first.get_body().clone() };
            let forged = Transaction::from_parts(
                body,
                first.iter_signatures().next().expect("a transaction has a signature").signature,
            );
            context.record_attack(Attack::ForgedTransaction(forged.get_id().into()));
            context.publish_batch(batch.id.flush_ms, &[&copies[..], &[forged]].concat());
        }
        context.emit_action(action);
    }
}
