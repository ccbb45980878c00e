//! From proposals to executed blocks, and from commit certificates to committed blocks.

use std::sync::Arc;
use std::time::Duration;

use dalton_bft::{
    ExecutedBlock, MAX_PROPOSAL_WINDOW_BYTES, ProposalId, ViewChangeReason, get_leader,
};
use dalton_closes::block_rule::can_follow_parent;
use dalton_replica::{
    ChainView, MAX_EXECUTION_DEPTH, MAX_PIPELINE_DEPTH, Timer, log_invalid_message,
};
use dalton_types::{
    Application, BlockRecord, CommitProof, CommittedBlock, Digest, Proposal, QuorumCertificate,
    RulesVersion, ValidatorIndex, View, get_encoded_size,
};

use super::Replica;
use super::execution_job::{ExecutionResult, RunningExecution};
use crate::Action;

impl<A: Application> Replica<A> {
    pub(super) fn handle_proposal(
        &mut self,
        sender: ValidatorIndex,
        view: View,
        proposal: Proposal,
    ) {
        if view < self.chain.rules.get_view() {
            return self.views.handle_outdated_proposal(sender);
        }
        // A validator that is far behind keeps the latest proposals, to vote once it has caught up.
        let is_window_full =
            self.chain.view_proposals.len() as u64 >= MAX_EXECUTION_DEPTH + MAX_PIPELINE_DEPTH;
        let lowest_height = self.chain.view_proposals.keys().next().filter(|_| is_window_full);
        if (view, Some(sender)) != (self.chain.rules.get_view(), self.chain.leader)
            || proposal.height <= self.chain.get_committed_height()
            || Some(&proposal.height) < lowest_height
            || self.chain.view_proposals.contains_key(&proposal.height)
        {
            return;
        }
        if self.chain.sum_proposal_bytes() + get_encoded_size(&proposal) > MAX_PROPOSAL_WINDOW_BYTES
        {
            return;
        }
        // Blocks under earlier rules come only from the log or with a certificate.
        if proposal.time_votes.rules_version != RulesVersion::CURRENT {
            return self.views.request_next_view(
                &mut self.env,
                &self.chain,
                ViewChangeReason::OutdatedRules,
            );
        }
        let (context, votes) = (&self.env.identity.context, &proposal.time_votes);
        if let Err(error) =
            votes.verify(context).and_then(|()| votes.quorum.check_slots(&context.parameters))
        {
            log_invalid_message(sender, error);
            return self.views.request_next_view(
                &mut self.env,
                &self.chain,
                ViewChangeReason::InvalidTimeVotes,
            );
        }
        if is_window_full && let Some((_, id)) = self.chain.view_proposals.pop_first() {
            self.chain.tree.discard_proposal(&id);
        }
        if let Some(certificate) = proposal.time_votes.cutoff_certificates.last() {
            self.views.record_cutoff_proposal(&self.env, certificate.close_ms);
        }
        let id = self.accept_proposal(proposal);
        self.judge_proposal_arrival(sender, &id);
        self.execute_next_block();
        if let Some(block) = self.chain.tree.pending.get(&id) {
            self.batches.handle_supported_batches(
                &self.env,
                &self.chain,
                &block.derivation.supported_batches,
            );
        }
        self.batches.request_batches(&mut self.env, &self.chain);
    }

    /// Adds a verified proposal of the current leader.
    fn accept_proposal(&mut self, proposal: Proposal) -> ProposalId {
        let id = ProposalId::new(&proposal);
        self.chain.view_proposals.insert(id.height, id);
        if let Some(time_ms) = proposal.time_votes.find_time_ms(&self.env.identity.context) {
            self.batches.record_proposal_lag(&self.env, time_ms);
        }
        match self.chain.tree.insert_proposal(&self.env.identity.context, id, proposal) {
            Some(block) => block.proposed_at = Some(self.env.now.monotonic),
            None => self.env.timers.schedule(Timer::Prepare, self.env.now.monotonic),
        }
        id
    }

    /// Bounds the executed blocks, of which each Byzantine leader could add a chain. It keeps those
    /// that the next leader probably needs: the last view's, and the chain of the highest
    /// certificate.
    pub(super) fn release_view_blocks(&mut self) {
        let ids = std::mem::take(&mut self.chain.view_proposals);
        ids.values().for_each(|id| self.chain.tree.discard_proposal(id));
        let executed =
            ids.values().filter_map(|id| Some((id.height, self.chain.tree.executed.get(id)?.hash)));
        let highest =
            self.chain.rules.get_highest_target().map(|target| (target.height, target.header_hash));
        let tips: Vec<_> = executed.chain(highest).collect();
        self.chain.tree.evict_blocks(tips.into_iter());
    }

    /// Starts the execution of the lowest executable block, unless one is running.
    pub(super) fn execute_next_block(&mut self) {
        if self.execution.is_some() {
            return;
        }
        let max_height = self.chain.get_committed_height().add_blocks(MAX_EXECUTION_DEPTH);
        let ids: Vec<_> = self
            .chain
            .tree
            .pending
            .keys()
            .take_while(|id| id.height <= max_height)
            .copied()
            .collect();
        if let Some(id) = ids.into_iter().find(|id| self.is_executable(id)) {
            self.start_execution(id);
        } else {
            self.backlog.execution_idle_at = self.env.now.monotonic;
            self.backlog.execution_delay = Duration::ZERO;
        }
    }

    /// Selects the block's batches once its parent is executed, and discards an invalid block.
    fn is_executable(&mut self, id: &ProposalId) -> bool {
        let Some(parent) =
            self.chain.tree.find_header(id.height.subtract_blocks(1), id.parent_hash)
        else {
            return false;
        };
        let Some(block) = self.chain.tree.pending.get(id) else { return false };
        if block.batch_ids.is_none() {
            if self.chain.ends_current_epoch(parent)
                || !can_follow_parent(
                    &self.env.identity.context,
                    &block.proposal.time_votes,
                    parent.time_ms,
                    self.chain.get_cutoff_lookup(parent),
                )
            {
                self.chain.tree.pending.remove(id);
                self.views.request_next_view(
                    &mut self.env,
                    &self.chain,
                    ViewChangeReason::InvalidBlock,
                );
                return false;
            }
            let batch_ids =
                self.batches.select_batches(&self.env, &self.chain, &block.derivation, parent);
            self.chain
                .tree
                .pending
                .entry(*id)
                .and_modify(|block| block.batch_ids = Some(batch_ids));
        }
        let mut batch_ids = self.chain.tree.pending[id].batch_ids.iter().flatten();
        if !batch_ids.all(|batch_id| self.batches.pool.get_batch(batch_id).is_some()) {
            return false;
        }
        let deadline = self.batches.resolve_signatures(
            &mut self.env,
            &self.chain,
            &self.chain.tree.pending[id],
        );
        if deadline.is_some() {
            self.chain
                .tree
                .pending
                .entry(*id)
                .and_modify(|block| block.attestation_deadline = deadline);
        }
        deadline.is_none()
    }

    fn start_execution(&mut self, id: ProposalId) {
        let (now, proposed_at) = (self.env.now.monotonic, self.chain.tree.pending[&id].proposed_at);
        let ready_at = proposed_at.unwrap_or(now).max(self.backlog.execution_idle_at);
        self.backlog.execution_delay = now.get_duration_since(ready_at);
        let (job, execution) = self.create_execution_job(id);
        self.execution = Some(execution);
        self.env.outbox.push_action(Action::Execute(job));
    }

    /// Handles the completion of the last [`Action::Execute`].
    pub fn handle_executed(&mut self) {
        let RunningExecution { id, result, is_obsolete } =
            self.execution.take().expect("an execution job was started");
        let result = result.try_recv().expect("the execution job has run");
        if !is_obsolete {
            self.insert_executed_block(id, result);
        }
        // A vote that follows a commit waits for the sync of that block too.
        if self.chain.commit_certificates.range(id.height..).next().is_none() {
            self.prepare_blocks();
        }
        self.commit_blocks();
        self.prepare_blocks();
        self.propose_block();
        if !self.chain.tree.pending.is_empty() {
            self.env.timers.schedule(Timer::Execute, self.env.now.monotonic);
        }
    }

    /// Drops `result` if a view change has meanwhile discarded the block or evicted its parent.
    fn insert_executed_block(&mut self, id: ProposalId, result: ExecutionResult<A::Overlay>) {
        if self.chain.tree.find_header(id.height.subtract_blocks(1), id.parent_hash).is_none() {
            return;
        }
        let Some(pending) = self.chain.tree.pending.remove(&id) else { return };
        let ExecutionResult { header, batches, body, output, overlay } = result;
        if pending.certified_hash.is_none() && self.chain.is_beyond_term(&header) {
            return;
        }
        if let Some(next_context) = &output.next_context
            && header.next_configuration_hash != header.configuration_hash
            && let Some(first_leader) = get_leader(next_context, View(1))
        {
            self.set_next_leader(first_leader);
        }
        let block = ExecutedBlock {
            proposal: pending.proposal,
            hash: header.get_hash(),
            header,
            batches,
            results: output.results,
            events: output.events,
            body,
            overlay,
            is_logged: pending.is_logged,
        };
        self.chain.tree.executed.insert(id, block);
        if let Some(certified_hash) = pending.certified_hash {
            self.check_execution(&id, certified_hash);
        }
    }

    /// Halts if a quorum executed the same proposal to another header.
    pub(super) fn check_execution(&mut self, id: &ProposalId, certified_hash: Digest) {
        let hash = self.chain.tree.executed[id].hash;
        if hash != certified_hash {
            self.halt(format!(
                "block {} executes to header {hash} here, but a quorum certified {certified_hash}: \
                 the local state is damaged or this release differs from the other validators'",
                id.height
            ));
        }
    }

    /// Commits every executed block that has a commit certificate, with its ancestors. A running
    /// execution defers that until its end.
    pub(super) fn commit_blocks(&mut self) {
        if self.execution.is_some() {
            return;
        }
        let first_height = self.chain.get_committed_height();
        while let Some((chain, votes)) = self.find_committable_chain() {
            let mut descendants: Vec<_> =
                chain.iter().map(|id| self.chain.tree.executed[id].header.clone()).collect();
            self.chain.last_commit_certificate = Some(Arc::clone(&votes));
            for id in chain {
                descendants.remove(0);
                self.commit_block(
                    &id,
                    CommitProof { descendants: descendants.clone(), votes: Arc::clone(&votes) },
                );
            }
        }
        if self.chain.get_committed_height() > first_height {
            self.verify_held_blocks();
            self.batches.cancel_obsolete_requests();
            self.batches.update_allowances(&mut self.env, &self.chain);
            self.update_close_deadline();
            self.batches.schedule_flush(&mut self.env, &self.chain);
            self.request_blocks();
            self.propose_block();
            if !self.chain.tree.pending.is_empty() {
                self.env.timers.schedule(Timer::Execute, self.env.now.monotonic);
            }
        }
    }

    fn find_committable_chain(&self) -> Option<(Vec<ProposalId>, Arc<QuorumCertificate>)> {
        self.chain.commit_certificates.values().find_map(|votes| {
            let chain = self.chain.tree.list_chain(votes.target.height, votes.target.header_hash);
            (!chain.is_empty()).then(|| (chain, Arc::clone(votes)))
        })
    }

    fn commit_block(&mut self, id: &ProposalId, proof: CommitProof) {
        let parent_time_ms = self.chain.tree.committed_header.time_ms;
        let ExecutedBlock { proposal, header, batches, results, events, body, overlay, .. } =
            self.chain.tree.commit_block(id);
        let (height, time_ms) = (header.height, header.time_ms);
        assert!(time_ms > parent_time_ms, "block {height} does not advance time");
        tracing::debug!(%height, %time_ms, "committing a block");
        let record = BlockRecord {
            header,
            time_votes: proposal.time_votes,
            batches: body.list_batches(),
            results,
            proof,
            events,
        };

        self.chain.application.commit_block(overlay);
        self.batches.handle_commit(&mut self.env, &record);
        self.time_voter.handle_commit(time_ms);
        self.proposer.handle_commit(time_ms);
        self.tallies.handle_commit(height);
        self.chain.commit_certificates.remove(&height);
        self.chain.view_proposals.remove(&height);
        self.sent_votes.retain(|vote| vote.target.height > height);
        self.views.handle_commit(&self.env, parent_time_ms, time_ms);
        self.env.recovery.handle_commit(self.env.now.monotonic);
        let block = Arc::new(CommittedBlock { record, batches, body });
        self.env.outbox.push_action(Action::Commit(Arc::clone(&block)));
        self.batches.builder.forget_committed_bids(&block);
        self.record_rejoins(&block);
        if block.record.header.ends_epoch {
            self.start_next_epoch(&block.record);
        } else {
            self.fetch_omitted_batches(&block.record.time_votes.quorum);
        }
    }

    pub(super) fn propose_block(&mut self) {
        self.prefetch_backlog_batches();
        if let Some(proposal) = self.proposer.propose_block(
            &mut self.env,
            &self.chain,
            &mut self.batches,
            &mut self.cutoffs,
            &self.skips,
        ) {
            let id = self.accept_proposal(proposal);
            self.push_hidden_batches(&id);
            self.env.timers.schedule(Timer::Execute, self.env.now.monotonic);
        }
    }
}
