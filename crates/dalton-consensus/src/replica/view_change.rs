//! Leaving a view, entering the next and starting it.
//!
//! A request for a later view binds nobody: the requester keeps voting. More than `f` stake of
//! requests is echoed, and a quorum moves a validator into the view. A request is never withdrawn.
//! So if one honest validator enters a view, more than `f` honest stake requested it, every honest
//! validator echoes and follows, and Byzantine validators cannot leave one alone in a view where it
//! cannot vote.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_types::{Application, Epoch, LogEntry, QuorumCertificate, ValidatorIndex, View};

use super::proposing::Leadership;
use super::{Replica, log_invalid_message};
use crate::message::can_start_view;
use crate::{Message, NewView, NewViewContent, NewViewSignature, StartView, Status, get_leader};

/// The `NewView` messages that this validator has received as a leader.
#[derive(Debug, Default)]
pub(super) struct NewViews {
    /// Each sender's latest.
    signatures: BTreeMap<ValidatorIndex, (View, NewViewSignature)>,
    certificates: BTreeMap<ValidatorIndex, Arc<QuorumCertificate>>,
}

impl<A: Application> Replica<A> {
    pub(super) fn handle_status(&mut self, sender: ValidatorIndex, status: Status) {
        let epoch = self.identity.context.epoch;
        if self.peers.get_status(sender).epoch < epoch
            && status.epoch == epoch
            && self.peers.is_reachable(sender)
            && self.peers.record_epoch_entry(sender, epoch)
        {
            self.resend_current_messages(sender);
        }
        if !self.peers.is_reachable(sender) {
            self.pacemaker.handle_peer_reachable(self.now.monotonic);
        }
        if self.peers.record_status(sender, status, self.now.monotonic) {
            self.handle_peer_change();
        }
    }

    /// Re-evaluates everything that depends on the peers' reachability and status.
    pub(super) fn handle_peer_change(&mut self) {
        let validators = &self.identity.context.validators;
        let round_trip =
            self.peers.find_round_trip(validators.iter_indexes(), validators.get_quorum_stake());
        let ready_voters = validators.iter_indexes().filter(|&index| {
            let status = self.get_known_status(index);
            status.is_voter && status.is_ready && status.epoch >= self.identity.context.epoch
        });
        let voter_round_trip =
            self.peers.find_round_trip(ready_voters, validators.get_quorum_stake());
        if let Some(round_trip) = voter_round_trip.or(round_trip) {
            self.pacemaker.set_quorum_round_trip(round_trip);
        }
        if voter_round_trip.is_none() {
            self.pacemaker.postpone_deadline(self.now.monotonic);
        }
        self.block_fetch.witnessed_height = self.peers.find_witnessed_height();
        if std::mem::replace(&mut self.is_quorum_reachable, round_trip.is_some())
            != round_trip.is_some()
        {
            if self.is_quorum_reachable {
                tracing::info!("a quorum is reachable");
                self.pacemaker.handle_quorum_reachable(self.now.monotonic);
                self.placement.handle_disruption(self.now.monotonic);
            } else {
                let reachable_stake = self.peers.get_reachable_stake();
                tracing::warn!(%reachable_stake, "no quorum is reachable, so nothing new can commit");
            }
            self.resume_work();
        }

        self.follow_requests();
        if self.is_quorum_reachable {
            if self.requested_view > self.rules.get_view() {
                self.raise_request(self.find_usable_view(self.requested_view));
            } else if let Some(reason) = self.find_reason_to_leave() {
                self.request_next_view(reason);
            }
            self.follow_requests();
        }
    }

    pub(super) fn request_next_view(&mut self, reason: &str) {
        let view = self.rules.get_view();
        if self.requested_view == view {
            self.raise_request(self.find_next_view());
            tracing::info!(%view, requested_view = %self.requested_view, reason, "requesting a view change");
        }
    }

    fn raise_request(&mut self, view: View) {
        if view > self.requested_view {
            self.requested_view = view;
            self.outbox.broadcast_message(Message::Status(self.get_status()));
        }
    }

    fn follow_requests(&mut self) {
        let validators = &self.identity.context.validators;
        let (witness_stake, quorum_stake) =
            (validators.get_witness_stake(), validators.get_quorum_stake());
        self.raise_request(self.peers.find_requested_view(self.requested_view, witness_stake));
        if self.requested_view > self.rules.get_view() {
            // Every honest validator leaves view 0 of a later epoch as soon as it commits the block
            // that starts it, so the quorum of requests for its first view or later need not be awaited.
            let is_implied =
                self.requested_view == self.first_view && self.identity.context.epoch > Epoch(0);
            let view = match is_implied {
                true => self.first_view,
                false => self.peers.find_requested_view(self.requested_view, quorum_stake),
            };
            if view > self.rules.get_view() {
                self.enter_view(view);
                self.send_new_view();
            }
        }
    }

    pub(super) fn enter_view(&mut self, view: View) {
        self.rules.enter_view(view);
        self.leader = get_leader(&self.identity.context, view);
        self.leadership = None;
        self.sent_votes.clear();
        self.release_view_blocks();
        self.pacemaker.handle_view_entered(self.now.monotonic);
        self.placement.handle_disruption(self.now.monotonic);
        tracing::info!(%view, leader = self.leader.map(|leader| leader.0), "entering a view");
        self.raise_request(view);
        self.send_retained_time_votes();
    }

    /// Promises never to vote in an earlier view, if the current one has not visibly started.
    pub(super) fn send_new_view(&mut self) {
        let view = self.rules.get_view();
        let highest_target = self.rules.get_highest_target();
        let has_started = self.rules.get_start_block().is_some()
            || highest_target.is_some_and(|target| target.view >= view);
        let may_have_proposed =
            self.leader == Some(self.identity.index) && view == self.recovered_view;
        if has_started || may_have_proposed || self.leader.is_none() || !self.can_sign_new_view() {
            return;
        }
        let context = &self.identity.context;
        let content = NewViewContent { epoch: context.epoch, view, highest_target };
        let voting_state = self.rules.get_state().clone();
        let new_view = NewView {
            view,
            highest_certificate: voting_state.highest_certificate.clone(),
            signature: context.sign_message(self.identity.signer.as_ref(), &content),
        };
        let entry = LogEntry { voting_state, proposals: Vec::new() };
        self.outbox.withhold_until_persisted(
            self.now.monotonic,
            entry,
            Message::NewView(Box::new(new_view)),
        );
    }

    pub(super) fn handle_new_view(&mut self, sender: ValidatorIndex, new_view: NewView) {
        let NewView { view, highest_certificate, signature } = new_view;
        let context = &self.identity.context;
        let is_current = view > self.rules.get_view()
            || (view == self.rules.get_view() && self.leadership.is_none());
        if !is_current || get_leader(context, view) != Some(self.identity.index) {
            return;
        }
        let highest_target = highest_certificate.as_ref().map(|certificate| certificate.target);
        let content = NewViewContent { epoch: context.epoch, view, highest_target };
        if !context.verify_message(sender, &content, signature) {
            return log_invalid_message(sender, "a NewView with an invalid signature");
        }
        self.peers.record_new_view(sender, content, signature);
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
                return log_invalid_message(sender, "a NewView with an invalid certificate");
            }
            (None, None) => self.new_views.certificates.remove(&sender),
        };
        let signature = NewViewSignature { validator: sender, highest_target, signature };
        self.new_views.signatures.insert(sender, (view, signature));
        self.start_view();
    }

    /// Starts the view on a quorum of `NewView` messages. The leader's own must be among them,
    /// because that one proves that its log holds the view. It suffices for an epoch's first view.
    fn start_view(&mut self) {
        let view = self.rules.get_view();
        let signatures =
            self.new_views.signatures.values().filter(|(signed_view, _)| *signed_view == view);
        let new_views: Vec<_> = signatures.map(|(_, signature)| *signature).collect();
        let senders = new_views.iter().map(|new_view| new_view.validator);
        let validators = &self.identity.context.validators;
        let has_quorum = validators.sum_stake(senders.clone()) >= validators.get_quorum_stake();
        if self.leadership.is_some() || !senders.clone().any(|sender| sender == self.identity.index)
        {
            return;
        }
        let certificates = senders.filter_map(|sender| self.new_views.certificates.get(&sender));
        let certificate = certificates.max_by_key(|certificate| certificate.target).cloned();
        let start_view = Arc::new(StartView { view, new_views, certificate });
        if !has_quorum && !self.is_epoch_start(&start_view) {
            return;
        }
        if view == self.first_view
            && let Some(votes) = &self.last_commit_certificate
        {
            // A peer that has not committed the previous epoch's last block ignores what follows.
            self.outbox.broadcast_message(Message::Certificate(Arc::clone(votes)));
        }
        self.outbox.broadcast_message(Message::StartView(Arc::clone(&start_view)));
        self.leadership = Some(Leadership::new(Arc::clone(&start_view)));
        self.accept_start_view(&start_view);
        self.propose_block();
    }

    pub(super) fn handle_start_view(&mut self, sender: ValidatorIndex, start_view: &StartView) {
        let view = self.rules.get_view();
        if start_view.view < view
            || (start_view.view == view && self.rules.get_start_block().is_some())
        {
            return;
        }
        // Anyone can build a start without a quorum. A leader that accepted one for its own view
        // would take the view as started, and never propose.
        if get_leader(&self.identity.context, start_view.view) != Some(sender) {
            return log_invalid_message(sender, "a StartView for another leader's view");
        }
        if !self.is_epoch_start(start_view) && !start_view.is_justified(&self.identity.context) {
            return log_invalid_message(sender, "an unjustified StartView");
        }
        if start_view.view > view {
            self.enter_view(start_view.view);
        }
        self.accept_start_view(start_view);
    }

    /// Returns whether `start_view` needs no quorum of `NewView` messages.
    fn is_epoch_start(&self, start_view: &StartView) -> bool {
        (start_view.view == self.first_view || start_view.view == View(1))
            && start_view.certificate.is_none()
            && self.rules.can_start_without_quorum()
    }

    fn accept_start_view(&mut self, start_view: &StartView) {
        let target = start_view.certificate.as_ref().map(|certificate| certificate.target);
        let start_block = target
            .map_or(self.get_epoch_start_block(), |target| (target.height, target.header_hash));
        self.rules.set_start_block(start_block);
        start_view
            .certificate
            .as_ref()
            .inspect(|certificate| self.rules.record_certificate(certificate));
        self.prepare_blocks();
        self.request_blocks();
    }
}
