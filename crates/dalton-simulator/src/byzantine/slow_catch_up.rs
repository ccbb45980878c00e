//! Claims only one block more than it has served, and delays that block, so that each of its
//! answers is complete and on time while the requester falls behind.

use std::time::Duration;

use dalton_consensus::{Message, Status};
use dalton_types::Height;
use dalton_validator::Action;
use serde::Deserialize;

use super::actions::get_status;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlowCatchUp {
    delay_ms: u16,
}

impl BehaviourConfig for SlowCatchUp {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        let status = Status { committed_height: Height(1), ..Status::default() };
        Box::new(SlowSource { delay: Duration::from_millis(self.delay_ms.into()), status })
    }
}

struct SlowSource {
    delay: Duration,
    /// The last one sent.
    status: Status,
}

impl Interceptor for SlowSource {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Some(status) = get_status(&mut action) {
            status.committed_height = self.status.committed_height;
            self.status = *status;
            context.record_attack(Attack::FalseHeight);
        }
        let Action::ServeBlocks { recipient, first_height, .. } = action else {
            return context.emit_action(action);
        };
        self.status.committed_height = first_height.add_blocks(1);
        context.send_message(recipient, Message::Status(self.status));
        let action = Action::ServeBlocks { recipient, first_height, block_count: 1 };
        context.emit_action_after(self.delay, action);
    }
}
