//! The part of a block's execution that runs outside of the replica: the application's work and
//! the Merkle tree.

use std::sync::{Arc, mpsc};

use dalton_bft::ProposalId;
use dalton_replica::ExecutionJob;
use dalton_types::{
    Application, Batch, BlockBody, BlockHeader, BlockInput, BlockOutput, iter_transactions,
    restrict_batches,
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
            let header = BlockHeader::from_execution(
                &context,
                (id.height, id.parent_hash),
                (time_ms, id.time_votes_hash),
                &body,
                &output,
            );
            // The receiver is gone only if the replica is.
            let _ = sender.send(ExecutionResult { header, batches, body, output, overlay });
        });
        (job, RunningExecution { id, result, is_obsolete: false })
    }
}
