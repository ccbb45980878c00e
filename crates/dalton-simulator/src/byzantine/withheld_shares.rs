//! Takes no part in key generation, releases no partial signature and reports no bid key.

use dalton_validator::{Action, Task};
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WithheldShares {}

impl BehaviourConfig for WithheldShares {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for WithheldShares {
    fn handle_action(&mut self, context: &mut Context<'_>, action: Action) {
        match action {
            // A lane whose job never ends starts no other.
            Action::RunTask(Task::RunSealingJob(_)) => context.record_attack(Attack::Sealing),
            Action::RunTask(Task::RunOpeningJob(_)) => {}
            action => context.emit_action(action),
        }
    }
}
