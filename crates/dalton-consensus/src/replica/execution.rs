//! From proposals to executed blocks, and from commit certificates to committed blocks.

use std::sync::Arc;
use std::time::Duration;

use dalton_types::{
    Application, BatchId, BlockBody, BlockHeader, BlockInput, BlockRecord, CommitProof,
    CommittedBlock, Digest, HEADER_VERSION, Proposal, QuorumCertificate, RulesVersion,
    ValidatorIndex, View, get_encoded_size,
};

use super::{MAX_EXECUTION_DEPTH, MAX_PROPOSAL_WINDOW_BYTES, Replica, log_invalid_message};
use crate::Action;
use crate::block_rule::{Derivation, are_all_eligible};
use crate::block_tree::{ExecutedBlock, ProposalId};
use crate::timer::Timer;

impl<A: Application> Replica<A> {
    pub(super) fn handle_proposal(
        &mut self,
        sender: ValidatorIndex,
        view: View,
        proposal: Proposal,
    ) {
        // A validator that is far behind keeps the latest proposals, to vote once it has caught up.
        let is_window_full = self.view_proposals.len() as u64 >= MAX_EXECUTION_DEPTH;
        let lowest_height = self.view_proposals.keys().next().filter(|_| is_window_full);
        if (view, Some(sender)) != (self.rules.get_view(), self.leader)
            || proposal.height <= self.get_committed_height()
            || Some(&proposal.height) < lowest_height
            || self.view_proposals.contains_key(&proposal.height)
        {
            return;
        }
        if self.sum_proposal_bytes() + get_encoded_size(&proposal) > MAX_PROPOSAL_WINDOW_BYTES {
            return;
        }
        // Blocks under earlier rules come only from the log or with a certificate.
        if proposal.time_votes.rules_version != RulesVersion::CURRENT {
            return self.request_next_view("the leader proposed a block under earlier rules");
        }
        if let Err(error) = proposal.time_votes.verify(&self.identity.context) {
            log_invalid_message(sender, error);
            return self.request_next_view("the leader proposed invalid time votes");
        }
        if is_window_full && let Some((_, id)) = self.view_proposals.pop_first() {
            self.tree.discard_proposal(&id);
        }
        if let Some(time_ms) = proposal.time_votes.find_time_ms(&self.identity.context) {
            self.record_proposal_arrival(sender, time_ms);
        }
        self.accept_proposal(proposal);
        self.execute_next_block();
        self.request_batches();
    }

    /// Returns the size of the current leader's uncommitted proposals.
    pub(super) fn sum_proposal_bytes(&self) -> usize {
        let proposals = self.view_proposals.values().filter_map(|id| self.tree.get_proposal(id));
        proposals.map(get_encoded_size).sum()
    }

    /// Adds a verified proposal of the current leader.
    pub(super) fn accept_proposal(&mut self, proposal: Proposal) {
        let id = ProposalId::new(&proposal);
        self.view_proposals.insert(id.height, id);
        if let Some(time_ms) = proposal.time_votes.find_time_ms(&self.identity.context) {
            self.proposal_lag_ms = self.now.to_timestamp().get_ms_since(time_ms);
        }
        match self.tree.insert_proposal(&self.identity.context, id, proposal) {
            Some(block) => block.proposed_at = Some(self.now.monotonic),
            None => self.timers.schedule(Timer::Prepare, self.now.monotonic),
        }
    }

    /// Bounds the executed blocks, of which each Byzantine leader could add a chain. It keeps those
    /// that the next leader probably needs: the last view's, and the chain of the highest
    /// certificate.
    pub(super) fn release_view_blocks(&mut self) {
        let ids = std::mem::take(&mut self.view_proposals);
        ids.values().for_each(|id| self.tree.discard_proposal(id));
        let executed =
            ids.values().filter_map(|id| Some((id.height, self.tree.executed.get(id)?.hash)));
        let highest =
            self.rules.get_highest_target().map(|target| (target.height, target.header_hash));
        let tips: Vec<_> = executed.chain(highest).collect();
        self.tree.evict_blocks(tips.into_iter());
    }

    /// Executes at most one block, so that a backlog does not hold up votes and timers.
    pub(super) fn execute_next_block(&mut self) {
        let max_height = self.get_committed_height().add_blocks(MAX_EXECUTION_DEPTH);
        let ids: Vec<_> =
            self.tree.pending.keys().take_while(|id| id.height <= max_height).copied().collect();
        if let Some(id) = ids.into_iter().find(|id| self.is_executable(id)) {
            self.execute_block(id);
            self.commit_blocks();
            self.prepare_blocks();
            self.propose_block();
            if !self.tree.pending.is_empty() {
                self.timers.schedule(Timer::Execute, self.now.monotonic);
            }
        } else {
            self.backlog.execution_idle_at = self.now.monotonic;
            self.backlog.execution_delay = Duration::ZERO;
        }
    }

    /// Returns the batches of the child of `parent`, which must be executed or the committed block.
    pub(super) fn select_batches(
        &self,
        derivation: &Derivation,
        parent: &BlockHeader,
    ) -> Vec<BatchId> {
        let ancestors = self.tree.list_chain(parent.height, parent.get_hash());
        let uncommitted: foldhash::HashSet<_> = ancestors
            .iter()
            .flat_map(|id| &self.tree.executed[id].body.batches)
            .map(|batch| &batch.id)
            .collect();
        let is_in_ancestor =
            |id: &BatchId| uncommitted.contains(id) || self.pool.get_committed_height(id).is_some();
        derivation.select_batches(
            &self.identity.context,
            parent.height.add_blocks(1),
            parent.time_ms,
            is_in_ancestor,
        )
    }

    /// Selects the block's batches once its parent is executed, and discards an invalid block.
    fn is_executable(&mut self, id: &ProposalId) -> bool {
        let Some(parent) = self.tree.find_header(id.height.subtract_blocks(1), id.parent_hash)
        else {
            return false;
        };
        let Some(block) = self.tree.pending.get(id) else { return false };
        if block.batch_ids.is_none() {
            if self.ends_current_epoch(parent)
                || !are_all_eligible(&block.proposal.time_votes.quorum, parent.time_ms)
            {
                self.tree.pending.remove(id);
                self.request_next_view("the leader proposed a block that its parent rules out");
                return false;
            }
            let batch_ids = self.select_batches(&block.derivation, parent);
            self.tree.pending.entry(*id).and_modify(|block| block.batch_ids = Some(batch_ids));
        }
        let mut batch_ids = self.tree.pending[id].batch_ids.iter().flatten();
        batch_ids.all(|batch_id| self.pool.get_batch(batch_id).is_some())
            && self.resolve_signatures(id)
    }

    fn execute_block(&mut self, id: ProposalId) {
        let pending = self.tree.pending.remove(&id).expect("an executable block is pending");
        let now = self.now.monotonic;
        let ready_at = pending.proposed_at.unwrap_or(now).max(self.backlog.execution_idle_at);
        self.backlog.execution_delay = now.get_duration_since(ready_at);
        let get_batch = |id| {
            let pooled = self.pool.get_batch(id)?;
            Some((Arc::clone(&pooled.batch), pooled.decoded.clone()))
        };
        let batches: Option<(Vec<_>, Vec<_>)> =
            pending.batch_ids.iter().flatten().map(get_batch).collect();
        let (batches, checked) = batches.expect("an executable block's batches are in the pool");

        let ancestors = self.tree.list_chain(id.height.subtract_blocks(1), id.parent_hash);
        let overlays: Vec<_> = ancestors.iter().map(|id| &self.tree.executed[id].overlay).collect();
        let time_ms = pending.derivation.time_ms;
        let time_votes = &pending.proposal.time_votes;
        let input = BlockInput::from_votes(
            &self.identity.context,
            id.height,
            time_ms,
            time_votes,
            &checked,
        );
        let (output, overlay) = self.application.execute_block(&overlays, &input);

        let body = BlockBody::new(checked, &output.results);
        let context = &self.identity.context;
        let header = BlockHeader {
            version: HEADER_VERSION,
            epoch: context.epoch,
            height: id.height,
            parent_hash: id.parent_hash,
            time_ms,
            time_votes_hash: id.time_votes_hash,
            batches_hash: Digest::hash_value(&body.list_batches()),
            transaction_count: u32::try_from(body.entries.len())
                .expect("quotas bound a block's size"),
            transactions_root: body.tree.get_root(),
            state_changes_hash: output.state_changes_hash,
            snapshot: output.snapshot,
            configuration_hash: context.configuration_hash,
            next_configuration_hash: output
                .next_context
                .as_ref()
                .unwrap_or(context)
                .configuration_hash,
            ends_epoch: output.next_context.is_some(),
        };
        if pending.certified_hash.is_none() && self.is_beyond_term(&header) {
            return;
        }
        if let Some(next_context) = &output.next_context {
            self.send_time_votes_to_next_epoch(next_context, &pending.proposal.time_votes.quorum);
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
        self.tree.executed.insert(id, block);
        if let Some(certified_hash) = pending.certified_hash {
            self.check_execution(&id, certified_hash);
        }
    }

    /// Halts if a quorum executed the same proposal to another header.
    pub(super) fn check_execution(&mut self, id: &ProposalId, certified_hash: Digest) {
        let hash = self.tree.executed[id].hash;
        if hash != certified_hash {
            self.halt(format!(
                "block {} executes to header {hash} here, but a quorum certified {certified_hash}: \
                 the local state is damaged or this release differs from the other validators'",
                id.height
            ));
        }
    }

    /// Commits every executed block that has a commit certificate, with its ancestors.
    pub(super) fn commit_blocks(&mut self) {
        let first_height = self.get_committed_height();
        while let Some((chain, votes)) = self.find_committable_chain() {
            let mut descendants: Vec<_> =
                chain.iter().map(|id| self.tree.executed[id].header.clone()).collect();
            self.last_commit_certificate = Some(Arc::clone(&votes));
            for id in chain {
                descendants.remove(0);
                self.commit_block(
                    &id,
                    CommitProof { descendants: descendants.clone(), votes: Arc::clone(&votes) },
                );
            }
        }
        if self.get_committed_height() > first_height {
            self.batch_fetcher.retain_requests(|id| self.pool.is_missing(id));
            self.update_close_deadline();
            self.schedule_flush();
            self.request_blocks();
            self.propose_block();
            if !self.tree.pending.is_empty() {
                self.timers.schedule(Timer::Execute, self.now.monotonic);
            }
        }
    }

    fn find_committable_chain(&self) -> Option<(Vec<ProposalId>, Arc<QuorumCertificate>)> {
        self.commit_certificates.values().find_map(|votes| {
            let chain = self.tree.list_chain(votes.target.height, votes.target.header_hash);
            (!chain.is_empty()).then(|| (chain, Arc::clone(votes)))
        })
    }

    fn commit_block(&mut self, id: &ProposalId, proof: CommitProof) {
        let parent_time_ms = self.tree.committed_header.time_ms;
        let ExecutedBlock { proposal, header, batches, results, events, body, overlay, .. } =
            self.tree.commit_block(id);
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

        self.application.commit_block(overlay);
        self.update_verifier_preference(&record);
        self.pool.handle_commit(&record);
        self.batch_builder.handle_commit(&record);
        self.time_voter.handle_commit(time_ms);
        self.collector.handle_commit(time_ms);
        self.tallies.handle_commit(height);
        self.commit_certificates.remove(&height);
        self.view_proposals.remove(&height);
        self.sent_votes.retain(|vote| vote.target.height > height);
        self.update_flush_lead(&record.time_votes.quorum);

        let interval_ms = self.identity.context.parameters.block_interval_ms;
        let covered = Duration::from_millis(time_ms.get_ms_since(parent_time_ms).min(interval_ms));
        self.pacemaker.handle_commit(
            self.now.monotonic,
            self.now.get_monotonic_time_at(time_ms),
            covered,
        );
        self.last_commit_at = self.now.monotonic;
        let block = Arc::new(CommittedBlock { record, batches, body });
        self.outbox.push_action(Action::Commit(Arc::clone(&block)));
        self.record_rejoins(&block);
        if block.record.header.ends_epoch {
            self.start_next_epoch(&block.record);
        }
    }
}
