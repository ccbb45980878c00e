//! As a leader, first starts its view below the highest certificate and proposes a rival of the
//! next block, to undo a commit that only some validators have seen.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_consensus::{Message, StartView};
use dalton_types::{Height, Proposal, QuorumCertificate};
use dalton_validator::{Action, PeerMessage};
use serde::Deserialize;

use super::equivocation::alter_proposal;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

const RETAINED_BLOCK_COUNT: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StaleViewStart {}

impl BehaviourConfig for StaleViewStart {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(StartInterceptor::default())
    }
}

#[derive(Default)]
struct StartInterceptor {
    certificates: BTreeMap<Height, Arc<QuorumCertificate>>,
    proposals: BTreeMap<Height, Proposal>,
}

impl StartInterceptor {
    fn create_messages(&self, context: &Context<'_>, start: &StartView) -> Option<[Message; 2]> {
        let committed_height = context.validator.get_ledger().get_height();
        let start_height = start.certificate.as_ref()?.target.height;
        let height = committed_height.min(start_height.subtract_blocks(1));
        let certificate = Some(Arc::clone(self.certificates.get(&height)?));
        let mut proposal = self.proposals.get(&height.add_blocks(1))?.clone();
        alter_proposal(context, &mut proposal);
        Some([
            Message::StartView(Arc::new(StartView { certificate, ..start.clone() })),
            Message::Proposal { epoch: context.get_chain().epoch, view: start.view, proposal },
        ])
    }
}

impl Interceptor for StartInterceptor {
    fn handle_action(&mut self, context: &mut Context<'_>, action: Action) {
        match &action {
            Action::Persist { entry, .. } => {
                for proposal in &entry.proposals {
                    self.proposals.insert(proposal.height, proposal.clone());
                }
                if let Some(certificate) = &entry.voting_state.highest_certificate {
                    let height = certificate.target.height;
                    self.certificates.insert(height, Arc::clone(certificate));
                    let lowest_height = height.subtract_blocks(RETAINED_BLOCK_COUNT);
                    self.certificates = self.certificates.split_off(&lowest_height);
                    self.proposals = self.proposals.split_off(&lowest_height);
                }
            }
            // The true start follows, so a validator that rejects the false one carries on.
            Action::Broadcast(PeerMessage::Consensus(Message::StartView(start))) => {
                if let Some(messages) = self.create_messages(context, start) {
                    context.record_attack(Attack::StaleViewStart);
                    for message in messages {
                        context.emit_action(Action::Broadcast(PeerMessage::Consensus(message)));
                    }
                }
            }
            _ => {}
        }
        context.emit_action(action);
    }
}
