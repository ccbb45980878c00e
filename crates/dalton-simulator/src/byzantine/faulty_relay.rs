//! Drops, delays or corrupts the chunks of other owners that it relays or repairs.

use std::time::Duration;

use dalton_consensus::Message;
use dalton_consensus::dissemination::StreamMessage;
use dalton_types::ValidatorMask;
use dalton_validator::Action;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::Deserialize;

use super::actions::get_message;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::scenario::{ScenarioError, check_range};

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Tactic {
    Drop,
    Delay,
    Corrupt,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FaultyRelay {
    /// One is drawn for each affected chunk and recipient.
    tactics: Vec<Tactic>,
    /// The share of the chunks that is affected.
    probability: f64,
    delay_ms: u16,
    /// Also asks every owner for a direct copy of each chunk.
    refuse_relays: bool,
}

impl Default for FaultyRelay {
    fn default() -> Self {
        let tactics = vec![Tactic::Drop, Tactic::Delay, Tactic::Corrupt];
        Self { tactics, probability: 1.0, delay_ms: 200, refuse_relays: false }
    }
}

impl BehaviourConfig for FaultyRelay {
    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("the length of byzantine.tactics", self.tactics.len() as f64, 1.0, 3.0)?;
        check_range("byzantine.probability", self.probability, 0.0, 1.0)
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(self.clone())
    }
}

impl Interceptor for FaultyRelay {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        match get_message(&mut action) {
            Some(Message::Stream(StreamMessage::AcceptedRelays(relays))) if self.refuse_relays => {
                *relays = ValidatorMask::EMPTY;
            }
            Some(Message::Stream(StreamMessage::ForwardedChunk(chunk)))
                if chunk.id.owner != context.get_index()
                    && context.rng.random_bool(self.probability) =>
            {
                context.record_attack(Attack::FaultyRelay);
                match self.tactics.choose(context.rng) {
                    Some(Tactic::Drop) | None => return,
                    Some(Tactic::Delay) => {
                        let delay = Duration::from_millis(self.delay_ms.into());
                        return context.emit_action_after(delay, action);
                    }
                    Some(Tactic::Corrupt) => std::sync::Arc::make_mut(chunk).payload.fill(0),
                }
            }
            _ => {}
        }
        context.emit_action(action);
    }
}
