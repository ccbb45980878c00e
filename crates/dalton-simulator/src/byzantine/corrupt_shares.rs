//! Sends partial signatures that are valid curve points but sign another auction, and submits no
//! opening key. It reports the bid keys of its first segments as malformed, and omits the others.

use dalton_sealing::Content;
use dalton_sealing::testing::TestSealingKey;
use dalton_types::{AuctionId, DEFAULT_EXPIRY_MS, Operation};
use dalton_validator::{Action, Event, Task};
use rand::RngExt;
use serde::Deserialize;

use super::actions::get_sealing_content;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::scenario::{ScenarioError, check_range};

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CorruptShares {
    /// Per auction. Byzantine validators that fail one at a time cost the most verifications.
    probability: f64,
}

impl Default for CorruptShares {
    fn default() -> Self {
        Self { probability: 1.0 }
    }
}

impl BehaviourConfig for CorruptShares {
    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("byzantine.probability", self.probability, 0.0, 1.0)
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for CorruptShares {
    fn handle_event(&mut self, context: &mut Context<'_>, mut event: Event) {
        if let Event::SealingJobDone(outcome) = &mut event
            && outcome.lane == dalton_sealing::Lane::Recovery
        {
            outcome.operations.clear();
        }
        context.deliver_event(event);
    }

    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Action::RunTask(Task::RunOpeningJob(job)) = &action
            && job.reporters.is_some()
        {
            let (auction_id, segment_index) = (job.auction_id, job.segment_index);
            let report =
                Operation::ReportBidKeys { auction_id, segment_index, bid_keys: Vec::new() };
            let (key, now_ms) =
                (context.get_key(context.get_index()), context.read_clock().to_timestamp());
            let transaction =
                context.sign_transaction(key, now_ms.add_ms(DEFAULT_EXPIRY_MS), report);
            context.publish_batch(now_ms, &[transaction]);
            return context.record_attack(Attack::Sealing);
        }
        if let Some(Content::Partials(entries)) = get_sealing_content(&mut action) {
            let chain_id = context.get_chain().chain_id;
            let point = TestSealingKey::new(0).create_opening_key(chain_id, AuctionId::ZERO).0;
            for (_, partials) in entries {
                if context.rng.random_bool(self.probability) {
                    partials.fill(point);
                    context.record_attack(Attack::Sealing);
                }
            }
        }
        context.emit_action(action);
    }
}
