//! Claims a committed height and a view that it does not have, so that it is asked for blocks that
//! it cannot serve.

use dalton_types::View;
use dalton_validator::Action;
use serde::Deserialize;

use super::actions::get_status;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseHeights {
    /// Added to the height and the requested view. Every value is valid, `inf` too: both saturate.
    excess: f64,
}

impl BehaviourConfig for FalseHeights {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for FalseHeights {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Some(status) = get_status(&mut action) {
            let excess = self.excess as u64;
            status.committed_height = status.committed_height.add_blocks(excess);
            status.requested_view = View(status.requested_view.0.saturating_add(excess));
        }
        match action {
            Action::ServeBlocks { .. } => context.record_attack(Attack::FalseHeight),
            action => context.emit_action(action),
        }
    }
}
