//! Disturbs key generation: it sends invalid dealings and acknowledgements, publishes another
//! dealer's log as its own, and confirms a key whose secret the Byzantine validators know.

use std::collections::BTreeSet;

use dalton_sealing::Content;
use dalton_sealing::testing::TestSealingKey;
use dalton_types::{DEFAULT_EXPIRY_MS, KeyGenerationStep, Operation, RoundNumber};
use dalton_validator::Action;
use serde::Deserialize;

use super::actions::get_sealing_content;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BadDealer {}

impl BehaviourConfig for BadDealer {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::<FalseSteps>::default()
    }
}

#[derive(Default)]
struct FalseSteps {
    confirmed_rounds: BTreeSet<RoundNumber>,
    logged_rounds: BTreeSet<RoundNumber>,
}

impl FalseSteps {
    fn publish_steps(&mut self, context: &mut Context<'_>) {
        let (own_index, mut steps) = (context.get_index(), Vec::new());
        for pending in context.validator.get_ledger().get_sealing_state().iter_pending_rounds() {
            let round = pending.number;
            if self.confirmed_rounds.insert(round) {
                let key = TestSealingKey::new(0).key;
                steps.push(KeyGenerationStep::Confirmation { round, key, sharing: Vec::new() });
            }
            if let Some((_, log)) = pending.logs.first()
                && self.logged_rounds.insert(round)
            {
                let own_dealers =
                    (0..).zip(&pending.dealers).filter(|(_, holder)| **holder == own_index);
                steps.extend(own_dealers.map(|(dealer, _)| KeyGenerationStep::DealerLog {
                    round,
                    dealer,
                    log: log.to_vec(),
                }));
            }
        }
        let now_ms = context.read_clock().to_timestamp();
        for step in steps {
            let (key, expiry_ms) = (context.get_key(own_index), now_ms.add_ms(DEFAULT_EXPIRY_MS));
            let transaction =
                context.sign_transaction(key, expiry_ms, Operation::GenerateKey { step });
            context.publish_batch(now_ms, &[transaction]);
            context.record_attack(Attack::Sealing);
        }
    }
}

impl Interceptor for FalseSteps {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        match get_sealing_content(&mut action) {
            Some(Content::Dealing { dealing, .. }) => {
                dealing.evaluations.iter_mut().for_each(|evaluation| evaluation.0[16] ^= 1);
            }
            Some(Content::Acknowledgement { signatures, .. }) => {
                signatures.iter_mut().for_each(|signature| signature[0] ^= 1);
            }
            _ => {}
        }
        if matches!(action, Action::Commit(_)) {
            self.publish_steps(context);
        }
        context.emit_action(action);
    }
}
