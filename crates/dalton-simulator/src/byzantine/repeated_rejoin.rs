//! Tries to end every honest leader's term with a `Rejoin`, which ends the epoch.

use dalton_types::{Epoch, Nonce, Operation, Timestamp};
use dalton_validator::Action;
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

/// The accomplices take turns of this much block time.
const TURN_MS: u64 = 2000;
const EXPIRY_MS: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RepeatedRejoin {}

impl BehaviourConfig for RepeatedRejoin {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(RejoinInterceptor::default())
    }
}

#[derive(Default)]
struct RejoinInterceptor {
    /// The epoch and the turn of the last `Rejoin`.
    last_attempt: Option<(Epoch, u64)>,
}

impl RejoinInterceptor {
    fn handle_commit(&mut self, context: &mut Context<'_>, time_ms: Timestamp) {
        let status = context.validator.get_status(context.now);
        let (byzantine, turn) = (context.coalition.plan.byzantine, time_ms.0 / TURN_MS);
        let submitter = byzantine.iter_indexes().nth(turn as usize % byzantine.get_count());
        if submitter == Some(context.get_index())
            && status.leader.is_some_and(|leader| !context.is_accomplice(leader))
            && self.last_attempt.replace((status.epoch, turn)) != Some((status.epoch, turn))
        {
            let (key, now_ms) = (context.get_key(context.get_index()), status.cluster_time_ms);
            let operation = Operation::Rejoin { incarnation: Nonce::ZERO };
            let rejoin = context.sign_transaction(key, now_ms.add_ms(EXPIRY_MS), operation);
            context.publish_batch(now_ms, &[rejoin]);
            context.record_attack(Attack::Rejoin);
        }
    }
}

impl Interceptor for RejoinInterceptor {
    fn handle_action(&mut self, context: &mut Context<'_>, action: Action) {
        if let Action::Commit(block) = &action {
            self.handle_commit(context, block.record.header.time_ms);
        }
        context.emit_action(action);
    }
}
