//! The part of a block's execution that runs outside of the replica: the application's work and
//! the Merkle tree.

use std::sync::{Arc, mpsc};

use dalton_bft::ProposalId;
use dalton_types::replica::ExecutionJob;
use dalton_types::{
    Application, Batch, BlockBody, BlockHeader, BlockInput, BlockOutput, Digest, HEADER_VERSION,
    iter_transactions, restrict_batches,
};

use super::Replica;

pub(super) struct ExecutionResult<Overlay> {
    pub header: BlockHeader,
    pub batches: Vec<Arc<Batch>>,
    pub body: BlockBody,
    pub output: BlockOutput,
    pub overlay: Overlay,
}

/// Its block stays pending. Nothing commits meanwhile, because the job reads the committed state.
pub(super) struct RunningExecution<Overlay> {
    pub id: ProposalId,
    pub result: mpsc::Receiver<ExecutionResult<Overlay>>,
    /// Whether the application has been replaced since the job started.
    pub is_obsolete: bool,
}

impl<A: Application> Replica<A> {
    /// `id` must be pending and executable.
    pub(super) fn create_execution_job(
        &self,
        id: ProposalId,
    ) -> (ExecutionJob, RunningExecution<A::Overlay>) {
        let (tree, context) = (&self.chain.tree, Arc::clone(&self.env.identity.context));
        let pending = &tree.pending[&id];
        let get_batch = |id| {
            let pooled = self.batches.pool.get_batch(id)?;
            Some((Arc::clone(&pooled.batch), pooled.load_decoded(context.chain_id).clone()))
        };
        let batches: Option<(Vec<_>, Vec<_>)> =
            pending.batch_ids.iter().flatten().map(get_batch).collect();
        let (batches, checked) = batches.expect("an executable block's batches are in the pool");
        let checked = restrict_batches(
            checked,
            pending.derivation.rules_version,
            pending.certified_batches_hash,
        );
        let ancestor_ids = tree.list_chain(id.height.subtract_blocks(1), id.parent_hash);
        let ancestors: Vec<_> =
            ancestor_ids.iter().map(|id| tree.executed[id].overlay.clone()).collect();
        let execute_block = self.chain.application.create_executor(id.height);
        let (time_ms, time_votes) =
            (pending.derivation.time_ms, Arc::clone(&pending.proposal.time_votes));

        let (sender, result) = mpsc::sync_channel(1);
        let job = ExecutionJob::new(iter_transactions(&checked).count(), move || {
            let input = BlockInput::from_votes(&context, id.height, time_ms, &time_votes, &checked);
            let (output, overlay) = execute_block(&Vec::from_iter(&ancestors), &input);
            let body = BlockBody::new(checked, &output.results);
            let next_context = output.next_context.as_ref().unwrap_or(&context);
            let header = BlockHeader {
                version: HEADER_VERSION,
                epoch: context.epoch,
                height: id.height,
                parent_hash: id.parent_hash,
                time_ms,
                time_votes_hash: id.time_votes_hash,
                batches_hash: Digest::hash_value(&body.list_batches()),
                transaction_count: u32::try_from(body.entries.len())
                    .expect("the capacity bounds a block's size"),
                transactions_root: body.tree.get_root(),
                state_changes_hash: output.state_changes_hash,
                snapshot: output.snapshot,
                configuration_hash: context.configuration_hash,
                next_configuration_hash: next_context.configuration_hash,
                ends_epoch: output.next_context.is_some(),
            };
            // The receiver is gone only if the replica is.
            let _ = sender.send(ExecutionResult { header, batches, body, output, overlay });
        });
        (job, RunningExecution { id, result, is_obsolete: false })
    }
}
