//! What a peer may have missed while its link was down, and the check for a rolled-back disk.

use std::sync::Arc;

use dalton_replica::{Hello, Identity, Participation};
use dalton_types::{Application, Phase, Signable, Signature, ValidatorIndex, Vote};

use super::Replica;
use crate::Message;

impl<A: Application> Replica<A> {
    /// Resends everything current, because messages sent to `peer` before now may be lost.
    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        self.batches.handle_peer_connected(peer);
        self.env.peers.record_connection(peer, self.env.now.monotonic);
        self.processes.handle_peer_connected(&mut self.env, peer);
        self.next_leader.take_if(|leader| *leader == peer);
        self.env
            .outbox
            .send_message(peer, Message::Hello(Box::new(self.env.peers.create_hello(peer))));
        // The status can complete the peer's quorum, and it then reports the votes that it holds.
        self.call_certifier(|cutoffs, context| cutoffs.handle_peer_connected(context, peer));
        self.env.outbox.send_message(peer, Message::Status(self.get_status()));
        self.resend_current_messages(peer);
    }

    /// A peer also needs this on reaching the current epoch, whose messages it ignored until then.
    pub(super) fn resend_current_messages(&mut self, peer: ValidatorIndex) {
        self.skips.resend_own_list(&mut self.env, peer);
        let certificates = [
            &self.chain.last_commit_certificate,
            &self.chain.rules.get_state().highest_certificate,
        ];
        for certificate in certificates.into_iter().flatten() {
            self.env.outbox.send_message(peer, Message::Certificate(Arc::clone(certificate)));
        }
        self.resend_proposals(peer);
        for &vote in &self.sent_votes {
            self.env.outbox.send_message(peer, Message::Vote(vote));
        }
        self.batches.start_resend(&mut self.env, peer);

        if self.chain.leader == Some(peer) {
            self.views.send_new_view(&mut self.env, &self.chain);
            self.send_retained_time_votes();
        }
    }

    /// Sends `peer` the start and the uncommitted proposals of the view, if this validator leads it.
    pub(super) fn resend_proposals(&mut self, peer: ValidatorIndex) {
        let Some(start_view) = self.own_start_view.as_ref().filter(|_| self.proposer.is_leading())
        else {
            return;
        };
        self.env.outbox.send_message(peer, Message::StartView(Arc::clone(start_view)));
        let (epoch, view) = (self.env.identity.context.epoch, self.chain.rules.get_view());
        let ids = self.chain.view_proposals.values();
        for proposal in ids.filter_map(|id| self.chain.tree.get_proposal(id)).cloned() {
            self.env.outbox.send_message(peer, Message::Proposal { epoch, view, proposal });
        }
    }

    pub fn handle_peer_disconnected(&mut self, peer: ValidatorIndex) {
        self.env.peers.record_disconnection(peer);
        self.handle_peer_change();
    }

    pub(super) fn handle_hello(&mut self, sender: ValidatorIndex, hello: &Hello) {
        let mut votes = hello.latest_prepare.iter().chain(&hello.latest_commit);
        if !self.needs_new_epoch()
            && (votes.any(|vote| self.is_own_unlogged_vote(vote))
                || self.has_own_unlogged_new_view(hello))
        {
            tracing::error!(
                peer = %sender,
                "a peer holds a vote of this validator that its log does not: the data directory \
                 was rolled back, or another process uses this key. Voting resumes after a Rejoin"
            );
            self.require_rejoin();
        }
        self.env.peers.record_hello(sender);
        if !self.env.is_log_confirmed && self.env.peers.has_hello_quorum() {
            self.env.is_log_confirmed = true;
            self.resume_work();
        }
    }

    fn is_own_unlogged_vote(&self, vote: &Vote) -> bool {
        let state = self.get_logged_state();
        let bound = match (vote.phase, &self.env.participation) {
            (Phase::Prepare, _) => state.last_prepared,
            (Phase::Commit, Participation::Voting) => self.commit_vote_bound,
            (Phase::Commit, _) => state.highest_certificate.map(|certificate| certificate.target),
        };
        vote.target.epoch >= state.epoch
            && Some(vote.target) > bound
            && self.is_own_signature(&vote.get_content(), vote.signer.signature)
    }

    fn has_own_unlogged_new_view(&self, hello: &Hello) -> bool {
        hello.latest_new_view.is_some_and(|(content, signature)| {
            let state = self.get_logged_state();
            (content.epoch, content.view) > (state.epoch, state.view)
                && self.is_own_signature(&content, signature)
        })
    }

    /// Checks against this validator's key, which the set of a replayed epoch may not hold.
    fn is_own_signature<M: Signable>(&self, message: &M, signature: Signature) -> bool {
        let Identity { context, signer, .. } = &self.env.identity;
        context.scheme.verify_all(&[context.create_key_check(
            signer.get_public_key(),
            message,
            signature,
        )])
    }
}
