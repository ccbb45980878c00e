//! The `NewView` messages of a view, and the `StartView` that its leader builds from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_replica::{NewViewContent, log_invalid_message};
use dalton_types::{Application, LogEntry, QuorumCertificate, ValidatorIndex, ValidatorMask, View};

use super::ViewSynchronizer;
use crate::chain_state::ChainState;
use crate::message::can_start_view;
use crate::{Environment, Message, NewView, NewViewSignature, StartView, get_leader};

/// The `NewView` messages that this validator has received as a leader.
#[derive(Debug, Default)]
pub(super) struct NewViews {
    /// Each sender's latest.
    signatures: BTreeMap<ValidatorIndex, (View, NewViewSignature)>,
    certificates: BTreeMap<ValidatorIndex, Arc<QuorumCertificate>>,
    /// The senders to which the start of a continued view has been repeated.
    answered: ValidatorMask,
}

impl ViewSynchronizer {
    /// Promises never to vote in an earlier view, if the current one has not visibly started.
    pub fn send_new_view(&mut self, env: &mut Environment, chain: &ChainState<impl Application>) {
        let view = chain.rules.get_view();
        let highest_target = chain.rules.get_highest_target();
        let has_started = chain.rules.get_start_block().is_some()
            || highest_target.is_some_and(|target| target.view >= view);
        let may_have_proposed =
            chain.leader == Some(env.identity.index) && view == self.recovered_view;
        if has_started || may_have_proposed || chain.leader.is_none() || !env.can_sign_new_view() {
            return;
        }
        let context = &env.identity.context;
        let content = NewViewContent { epoch: context.epoch, view, highest_target };
        let voting_state = chain.rules.get_state().clone();
        let new_view = NewView {
            view,
            highest_certificate: voting_state.highest_certificate.clone(),
            signature: context.sign_message(env.identity.signer.as_ref(), &content),
        };
        let entry = LogEntry { voting_state, proposals: Vec::new() };
        env.outbox.withhold_until_persisted(
            env.now.monotonic,
            entry,
            None,
            Message::NewView(Box::new(new_view)),
        );
    }

    /// Returns the start of the current view, if `new_view` completes it.
    pub fn handle_new_view(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
        sender: ValidatorIndex,
        new_view: NewView,
        is_leading: bool,
    ) -> Option<Arc<StartView>> {
        let NewView { view, highest_certificate, signature } = new_view;
        let context = &env.identity.context;
        let is_current =
            view > chain.rules.get_view() || (view == chain.rules.get_view() && !is_leading);
        if !is_current || get_leader(context, view) != Some(env.identity.index) {
            return None;
        }
        let highest_target = highest_certificate.as_ref().map(|certificate| certificate.target);
        let content = NewViewContent { epoch: context.epoch, view, highest_target };
        if !context.verify_message(sender, &content, signature) {
            log_invalid_message(sender, "a NewView with an invalid signature");
            return None;
        }
        env.peers.record_new_view(sender, content, signature);
        // Most senders hold a certificate for the same block, which is verified once.
        let mut certificates = self.new_views.certificates.values();
        let known = certificates
            .find(|known| Some(known.target) == highest_target && known.target.view < view);
        match (known.cloned(), highest_certificate) {
            (Some(certificate), _) => self.new_views.certificates.insert(sender, certificate),
            (None, Some(certificate)) if can_start_view(context, &certificate, view) => {
                self.new_views.certificates.insert(sender, certificate)
            }
            (None, Some(_)) => {
                log_invalid_message(sender, "a NewView with an invalid certificate");
                return None;
            }
            (None, None) => self.new_views.certificates.remove(&sender),
        };
        let signature = NewViewSignature { validator: sender, highest_target, signature };
        self.new_views.signatures.insert(sender, (view, signature));
        self.create_start_view(env, chain).filter(|_| !is_leading)
    }

    /// Returns whether the leader must repeat its messages to `sender`, which has entered `view`.
    /// The start of a continued view has no quorum, so a validator in an earlier view ignores it.
    pub fn begin_resend(&mut self, sender: ValidatorIndex, view: View) -> bool {
        let is_due = self.continued.is_some_and(|continued| continued.view == view)
            && !self.new_views.answered.contains(sender);
        if is_due {
            self.new_views.answered |= sender.into();
        }
        is_due
    }

    /// A view starts on a quorum of `NewView` messages. The leader's own must be among them,
    /// because that one proves that its log holds the view. It suffices for an epoch's first view.
    fn create_start_view(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> Option<Arc<StartView>> {
        let view = chain.rules.get_view();
        let signatures =
            self.new_views.signatures.values().filter(|(signed_view, _)| *signed_view == view);
        let new_views: Vec<_> = signatures.map(|(_, signature)| *signature).collect();
        let senders = new_views.iter().map(|new_view| new_view.validator);
        let validators = &env.identity.context.validators;
        let has_quorum = validators.sum_stake(senders.clone()) >= validators.get_quorum_stake();
        if !senders.clone().any(|sender| sender == env.identity.index) {
            return None;
        }
        let certificates = senders.filter_map(|sender| self.new_views.certificates.get(&sender));
        let certificate = certificates.max_by_key(|certificate| certificate.target).cloned();
        let start_view = Arc::new(StartView { view, new_views, certificate });
        (has_quorum || self.is_epoch_start(chain, &start_view)).then_some(start_view)
    }

    pub fn broadcast_start_view(
        &self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
        start_view: &Arc<StartView>,
    ) {
        if start_view.view == self.get_first_view()
            && let Some(votes) = &chain.last_commit_certificate
        {
            // A peer that has not committed the previous epoch's last block ignores what follows.
            env.outbox.broadcast_message(Message::Certificate(Arc::clone(votes)));
        }
        env.outbox.broadcast_message(Message::StartView(Arc::clone(start_view)));
    }

    /// Returns whether `start_view` is valid and starts a view that has not started here.
    pub fn can_accept_start_view(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        sender: ValidatorIndex,
        start_view: &StartView,
    ) -> bool {
        let view = chain.rules.get_view();
        if start_view.view < view
            || (start_view.view == view && chain.rules.get_start_block().is_some())
        {
            return false;
        }
        // Anyone can build a start without a quorum. A leader that accepted one for its own view
        // would take the view as started, and never propose.
        if get_leader(&env.identity.context, start_view.view) != Some(sender) {
            log_invalid_message(sender, "a StartView for another leader's view");
            return false;
        }
        // The leader may have continued a later view of the previous epoch than this validator did.
        let is_continued_start = self.continued.is_some()
            && start_view.view == view
            && start_view.certificate.is_none()
            && chain.rules.can_start_without_quorum();
        if !is_continued_start
            && !self.is_epoch_start(chain, start_view)
            && !start_view.is_justified(&env.identity.context)
        {
            log_invalid_message(sender, "an unjustified StartView");
            return false;
        }
        true
    }

    /// Returns whether `start_view` needs no quorum of `NewView` messages.
    fn is_epoch_start(&self, chain: &ChainState<impl Application>, start_view: &StartView) -> bool {
        (start_view.view == self.get_first_view() || start_view.view == View(1))
            && start_view.certificate.is_none()
            && chain.rules.can_start_without_quorum()
    }
}
