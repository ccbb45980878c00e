//! Tries to make honest validators enter the next view at different times, and so to end that view too.
//!
//! As the leader it sends only its first proposal, to only some honest validators, and then requests the
//! next view. Under an honest leader it always requests the next view, so one honest timeout is echoed.

use std::time::Duration;

use dalton_consensus::{Message, get_leader};
use dalton_types::{MonotonicTime, View};
use dalton_validator::{Action, PeerMessage};
use serde::Deserialize;

use super::actions::{get_message, get_status};
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LateProposal {
    delay_ms: u16,
    recipient_count: usize,
}

impl BehaviourConfig for LateProposal {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(ProposalInterceptor { config: *self, sent_proposal: None })
    }
}

struct ProposalInterceptor {
    config: LateProposal,
    /// The view and the send time of the latest proposal.
    sent_proposal: Option<(View, MonotonicTime)>,
}

impl Interceptor for ProposalInterceptor {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        let now = context.now.monotonic;
        if let Some(status) = get_status(&mut action) {
            let has_proposed = self
                .sent_proposal
                .is_some_and(|(view, sent_at)| view == status.view && sent_at <= now);
            let leader = get_leader(context.get_chain(), status.view);
            if has_proposed || leader.is_some_and(|leader| !context.is_accomplice(leader)) {
                status.requested_view = status.requested_view.max(View(status.view.0 + 1));
            }
        }
        let Some(message @ &mut Message::Proposal { view, .. }) = get_message(&mut action) else {
            return context.emit_action(action);
        };
        if self.sent_proposal.is_some_and(|(sent_view, _)| sent_view == view) {
            return;
        }
        let delay = Duration::from_millis(self.config.delay_ms.into());
        self.sent_proposal = Some((view, now + delay));
        let honest = context.coalition.plan.get_honest().iter_indexes();
        for recipient in honest.take(self.config.recipient_count) {
            let message = PeerMessage::Consensus(message.clone());
            context.emit_action_after(delay, Action::Send { recipient, message });
        }
        context.record_attack(Attack::DelayedProposal);
    }
}
