//! Casting and counting prepare and commit votes, under the rules of [`crate::safety`].

use std::sync::Arc;

use dalton_bft::{ProposalId, TallyOutcome, ViewChangeReason};
use dalton_replica::{ChainView, Timer, log_invalid_message};
use dalton_types::{
    Application, Evidence, LogEntry, Phase, Proposal, QuorumCertificate, ValidatorIndex, Vote,
    VoteContent, VoteTarget,
};

use super::Replica;
use crate::Message;
use crate::missing_blocks::MAX_WINDOW_BLOCK_COUNT;
use crate::timing::FUTURE_BLOCK_TOLERANCE_MS;

/// A validator that is catching up keeps the lowest commit certificates and the newest.
const MAX_COMMIT_CERTIFICATE_COUNT: usize = MAX_WINDOW_BLOCK_COUNT as usize + 256;

impl<A: Application> Replica<A> {
    /// Prepares the view's start block and the leader's proposals, as far as the rules allow.
    pub(super) fn prepare_blocks(&mut self) {
        if !self.env.can_vote() {
            return;
        }
        let start_id = self
            .chain
            .rules
            .get_start_block()
            .and_then(|(height, hash)| self.chain.tree.find_executed_id(height, hash));
        let ids: Vec<_> =
            start_id.into_iter().chain(self.chain.view_proposals.values().copied()).collect();
        for id in ids {
            let Some(block) = self.chain.tree.executed.get(&id) else { continue };
            let target = VoteTarget {
                epoch: self.env.identity.context.epoch,
                view: self.chain.rules.get_view(),
                height: id.height,
                header_hash: block.hash,
            };
            let is_repetition = self.recovered_prepare_target == Some(target);
            if !is_repetition && !self.chain.rules.can_prepare(target, id.parent_hash) {
                continue;
            }
            let earliest_ms = block.header.time_ms.subtract_ms(FUTURE_BLOCK_TOLERANCE_MS);
            if earliest_ms > self.env.now.to_timestamp() {
                return self
                    .env
                    .timers
                    .schedule(Timer::Prepare, self.env.now.get_monotonic_time_at(earliest_ms));
            }
            if !is_repetition {
                self.chain.rules.record_prepare(target, id.parent_hash);
            }
            self.recovered_prepare_target = None;
            let ids = self.chain.tree.list_chain(id.height, target.header_hash);
            self.cast_vote(Phase::Prepare, target, &ids);
        }
    }

    fn take_unlogged_proposals(&mut self, chain: &[ProposalId]) -> Vec<Proposal> {
        let take_proposal = |id| {
            let block = self.chain.tree.executed.get_mut(id)?;
            (!std::mem::replace(&mut block.is_logged, true)).then(|| block.proposal.clone())
        };
        chain.iter().filter_map(take_proposal).collect()
    }

    /// Casts a commit vote if `target` has a prepare certificate from the current view.
    ///
    /// It must have just heard a quorum. Otherwise successive partitions could each deliver a part of the votes,
    /// and a block would commit although no quorum was connected since its close.
    pub(super) fn vote_to_commit(&mut self, target: VoteTarget) {
        if self.env.can_vote()
            && target.height > self.chain.get_committed_height()
            && self.chain.rules.can_commit(target)
        {
            let since = self.env.recovery.get_contact_limit(self.env.now.monotonic);
            if !self.env.is_quorum_reachable || !self.env.peers.has_heard_quorum(since) {
                self.is_commit_vote_deferred = true;
                return;
            }
            if !self.has_quorum_contact(target) {
                self.unconfirmed_commits.insert(target);
                return self.schedule_retry_round();
            }
            self.commit_vote_bound = self.commit_vote_bound.max(Some(target));
            self.cast_vote(Phase::Commit, target, &[]);
        }
    }

    /// A vote for the highest certificate also commits the blocks whose votes were deferred.
    pub(super) fn vote_to_commit_highest(&mut self) {
        self.is_commit_vote_deferred = false;
        if let Some(target) = self.chain.rules.get_highest_target() {
            self.vote_to_commit(target);
        }
    }

    /// The vote leaves once the executed blocks `block_ids` are durable.
    fn cast_vote(&mut self, phase: Phase, target: VoteTarget, block_ids: &[ProposalId]) {
        let proposals = self.take_unlogged_proposals(block_ids);
        let batches = block_ids.iter().flat_map(|id| &self.chain.tree.executed[id].batches);
        let batch_ids = batches.map(|batch| batch.id).collect();
        let content = VoteContent { phase, target, timestamp_ms: self.env.now.to_timestamp() };
        tracing::debug!(?phase, view = %target.view, height = %target.height, "voting");
        let identity = &self.env.identity;
        let vote = Vote::sign(&identity.context, identity.signer.as_ref(), identity.index, content);
        let entry = LogEntry { voting_state: self.chain.rules.get_state().clone(), proposals };
        self.env.outbox.withhold_until_persisted(
            self.env.now.monotonic,
            entry,
            Some(batch_ids),
            Message::Vote(vote),
        );
    }

    /// Sends and counts an own vote that is now durable.
    pub(super) fn publish_vote(&mut self, vote: Vote) {
        if vote.target.view == self.chain.rules.get_view()
            && vote.target.height > self.chain.get_committed_height()
        {
            self.sent_votes.push(vote);
        }
        self.env.outbox.broadcast_message(Message::Vote(vote));
        self.handle_vote(self.env.identity.index, vote);
    }

    pub(super) fn handle_vote(&mut self, sender: ValidatorIndex, vote: Vote) {
        if vote.signer.validator != sender {
            return log_invalid_message(sender, "a vote of another validator");
        }
        self.env.peers.record_vote(&vote);
        if vote.target.epoch != self.env.identity.context.epoch
            || vote.target.height <= self.chain.get_committed_height()
        {
            return;
        }
        let outcome = self.tallies.add_vote(vote);
        let is_leader_conflict =
            matches!(outcome, Some(TallyOutcome::Conflict(_))) && self.chain.leader == Some(sender);
        if vote.target.view == self.chain.rules.get_view()
            && (is_leader_conflict
                || self.tallies.has_conflicting_prepare(vote.target, self.env.identity.index))
        {
            let reason = ViewChangeReason::LeaderEquivocated;
            self.views.request_next_view(&mut self.env, &self.chain, reason);
        }
        match outcome {
            Some(TallyOutcome::Certified(certificate)) => {
                self.accept_certificate(Arc::new(certificate))
            }
            Some(TallyOutcome::Conflict(votes)) => {
                self.env.outbox.push_evidence(Evidence::ConflictingVotes(votes))
            }
            None => {}
        }
    }

    pub(super) fn handle_certificate(
        &mut self,
        sender: ValidatorIndex,
        certificate: Arc<QuorumCertificate>,
    ) {
        let target = certificate.target;
        let is_new = match certificate.phase {
            Phase::Prepare => Some(target) > self.chain.rules.get_highest_target(),
            Phase::Commit => {
                target.height > self.chain.get_committed_height()
                    && !self.chain.commit_certificates.contains_key(&target.height)
            }
        };
        if !is_new || target.epoch != self.env.identity.context.epoch {
            return;
        }
        match certificate.verify(&self.env.identity.context) {
            Ok(()) => {
                self.accept_certificate(certificate);
                self.request_blocks();
            }
            Err(error) => log_invalid_message(sender, error),
        }
    }

    /// Acts on a verified certificate.
    pub(super) fn accept_certificate(&mut self, certificate: Arc<QuorumCertificate>) {
        let target = certificate.target;
        if target.view > self.chain.rules.get_view() && !target.view.is_recovery() {
            self.enter_view(target.view);
        }
        self.chain.rules.record_certificate(&certificate);
        match certificate.phase {
            Phase::Prepare => self.vote_to_commit(target),
            Phase::Commit if target.height > self.chain.get_committed_height() => {
                if self.chain.commit_certificates.len() >= MAX_COMMIT_CERTIFICATE_COUNT {
                    self.chain.commit_certificates.pop_last();
                }
                self.chain.commit_certificates.insert(target.height, certificate);
                self.commit_blocks();
            }
            Phase::Commit => {}
        }
        self.prepare_blocks();
    }
}
