//! Applying the decisions of the view synchronizer to the other components.

use std::sync::Arc;

use dalton_bft::{NewView, ProposalId, StartView, get_leader};
use dalton_replica::{Status, Timer};
use dalton_types::{Application, ValidatorIndex, View};

use super::Replica;
use crate::Message;

impl<A: Application> Replica<A> {
    pub(super) fn handle_status(&mut self, sender: ValidatorIndex, status: Status) {
        let epoch = self.env.identity.context.epoch;
        if self.env.peers.get_status(sender).epoch < epoch
            && status.epoch == epoch
            && self.env.peers.is_reachable(sender)
            && self.env.peers.record_epoch_entry(sender, epoch)
        {
            self.resend_current_messages(sender);
        }
        let was_silent = self.env.peers.is_silent(sender, self.env.now.monotonic);
        if self.env.peers.record_status(sender, status, self.env.now.monotonic) {
            self.handle_peer_change();
        }
        // The peer refuses its clients while too many say that it is silent.
        if was_silent {
            self.env.outbox.send_message(sender, Message::Status(self.get_status()));
        }
    }

    /// Re-evaluates everything that depends on the peers' reachability and status.
    pub(super) fn handle_peer_change(&mut self) {
        self.chain.witnessed_height = self.find_witnessed_height();
        self.chain.update_catch_up();
        if self.views.update_reachability(&mut self.env, &self.chain) {
            self.resume_work();
        }
        self.follow_requests();
        self.views.update_suspicion(&mut self.env, &self.chain);
        if self.env.is_quorum_reachable {
            self.views.update_request(&mut self.env, &self.chain);
            self.follow_requests();
        }
        if let Some(leader) = self.views.find_requested_leader(&self.env, &self.chain) {
            self.set_next_leader(leader);
        }
    }

    pub(super) fn send_keepalive(&mut self) {
        if self.chain.leader == Some(self.env.identity.index) {
            self.env.outbox.broadcast_message(match self.env.is_quorum_reachable {
                true => Message::Keepalive,
                false => Message::IsolatedKeepalive,
            });
        }
    }

    /// Call this before the block is executed.
    pub(super) fn judge_proposal_arrival(&mut self, leader: ValidatorIndex, id: &ProposalId) {
        // Under a backlog every leader is late.
        if self.get_admission_allowance_bytes().is_some() || self.env.overload.is_overloaded() {
            return;
        }
        let Self { env, chain, batches, views, .. } = self;
        let Some(block) = chain.tree.pending.get(id) else { return };
        let supported = &block.derivation.supported_batches;
        let parent = chain.tree.find_header(id.height.subtract_blocks(1), id.parent_hash);
        let has_inputs = parent.is_some() && batches.pool.list_prefetchable(supported).is_empty();
        let arrivals =
            supported.iter().filter_map(|id| Some(batches.pool.get_batch(id)?.arrived_at));
        let inputs_ready_at = has_inputs.then(|| arrivals.max().unwrap_or_default());
        views.record_proposal_arrival(
            env,
            chain,
            leader,
            block.derivation.time_ms,
            inputs_ready_at,
        );
    }

    fn follow_requests(&mut self) {
        if let Some(view) = self.views.echo_requests(&mut self.env, &self.chain) {
            self.enter_view(view);
            self.views.send_new_view(&mut self.env, &self.chain);
        }
    }

    pub(super) fn enter_view(&mut self, view: View) {
        self.views.handle_view_left(&self.env, &self.chain);
        self.chain.rules.enter_view(view);
        self.chain.leader = get_leader(&self.env.identity.context, view);
        self.proposer.stop_leading();
        self.sent_votes.clear();
        self.release_view_blocks();
        self.views.handle_view_entered(&mut self.env, &self.chain);
        self.send_keepalive();
        if self.next_leader.take() != self.chain.leader {
            self.send_retained_time_votes();
        }
        self.env.timers.schedule(Timer::Cutoff, self.env.now.monotonic);
    }

    pub(super) fn handle_new_view(&mut self, sender: ValidatorIndex, new_view: NewView) {
        let is_leading = self.proposer.is_leading();
        if is_leading
            && sender != self.env.identity.index
            && self.views.begin_resend(sender, new_view.view)
        {
            self.resend_proposals(sender);
        }
        if let Some(start_view) =
            self.views.handle_new_view(&mut self.env, &self.chain, sender, new_view, is_leading)
        {
            self.views.broadcast_start_view(&mut self.env, &self.chain, &start_view);
            self.proposer.start_leading();
            self.own_start_view = Some(Arc::clone(&start_view));
            self.accept_start_view(&start_view);
            self.propose_block();
        }
    }

    pub(super) fn handle_start_view(&mut self, sender: ValidatorIndex, start_view: &StartView) {
        if self.views.can_accept_start_view(&self.env, &self.chain, sender, start_view) {
            if start_view.view > self.chain.rules.get_view() {
                self.enter_view(start_view.view);
            }
            self.accept_start_view(start_view);
        }
    }

    fn accept_start_view(&mut self, start_view: &StartView) {
        let target = start_view.certificate.as_ref().map(|certificate| certificate.target);
        let start_block = target.map_or(self.chain.get_epoch_start_block(), |target| {
            (target.height, target.header_hash)
        });
        self.chain.rules.set_start_block(start_block);
        start_view
            .certificate
            .as_ref()
            .inspect(|certificate| self.chain.rules.record_certificate(certificate));
        self.prepare_blocks();
        self.request_blocks();
    }
}
