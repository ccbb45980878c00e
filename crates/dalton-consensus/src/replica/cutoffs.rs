//! Connecting the cutoff certifier to the other components.

use std::collections::BTreeSet;

use dalton_availability::MAX_REQUESTED_BATCH_COUNT;
use dalton_bft::ChainState;
use dalton_closes::cutoff::{CutoffCertifier, CutoffContext, CutoffMessage, CutoffOutput};
use dalton_replica::{ChainView, Timer, log_invalid_message};
use dalton_types::{Application, BatchId, Timestamp, ValidatorIndex};

use super::Replica;

/// Every holder answers each repetition of a missing request, while the leader also fetches the
/// batches. Without this limit the copies would fill its links.
const MAX_PUSHED_BYTES: u64 = 256 << 10;

impl<A: Application> Replica<A> {
    pub(super) fn handle_cutoff_message(
        &mut self,
        sender: ValidatorIndex,
        close_ms: Timestamp,
        message: CutoffMessage,
    ) {
        let output = self.call_certifier(|cutoffs, context| {
            cutoffs.handle_message(context, sender, close_ms, message)
        });
        let Self { env, chain, batches, .. } = self;
        match output {
            Some(CutoffOutput::SignedIds(ids)) => {
                for signed in ids {
                    batches.record_signed_id(env, signed);
                }
            }
            Some(CutoffOutput::RequestedBatches(ids)) => {
                let height = chain.get_committed_height().add_blocks(1);
                let mut total_bytes = 0;
                let is_within_limit = |id: &BatchId| {
                    let earlier_bytes = total_bytes;
                    total_bytes += u64::from(id.size_bytes);
                    earlier_bytes < MAX_PUSHED_BYTES
                };
                let ids = ids.into_iter().take(MAX_REQUESTED_BATCH_COUNT);
                let ids: Vec<_> = ids.take_while(is_within_limit).collect();
                batches.handle_batch_request(env, chain, sender, height, &ids);
            }
            Some(CutoffOutput::InvalidMessage(cause)) => return log_invalid_message(sender, cause),
            None => {}
        }
        env.timers.schedule(Timer::Cutoff, env.now.monotonic);
    }

    pub(super) fn advance_cutoffs(&mut self) {
        self.call_certifier(CutoffCertifier::advance_closes);
        self.cutoffs.prefetch_batches(&mut self.env, &self.chain, &mut self.batches);
        if self.proposer.is_awaiting_certificates() {
            self.propose_block();
        }
    }

    /// Call this at each tick.
    pub(super) fn review_cutoffs(&mut self) {
        let handled_ms = self.time_voter.get_handled_close();
        self.cutoffs.review_closes(get_cutoff_lookup(
            &self.chain,
            &self.uncommitted_cutoffs,
            handled_ms,
        ));
        self.call_certifier(CutoffCertifier::advance_closes);
    }

    pub(super) fn call_certifier<T>(
        &mut self,
        call: impl FnOnce(&mut CutoffCertifier, &mut CutoffContext<'_>) -> T,
    ) -> T {
        let Self { env, chain, batches, cutoffs, time_voter, uncommitted_cutoffs, .. } = self;
        let committed = &chain.tree.committed_header;
        let find_next_cutoff =
            get_cutoff_lookup(chain, uncommitted_cutoffs, time_voter.get_handled_close());
        cutoffs.track_closes(committed.time_ms, env.now.to_timestamp(), find_next_cutoff);
        let mut context = CutoffContext {
            env,
            leader: chain.leader,
            handled_close_ms: time_voter.get_handled_close(),
            find_signed_id: &|owner, flush_ms| batches.signatures.find_in_slot(owner, flush_ms),
            is_batch_missing: &|id| batches.pool.is_missing(id),
        };
        call(cutoffs, &mut context)
    }
}

/// Returns the search for the cutoffs that need a certificate: the committed ones, and those of
/// uncommitted blocks at which this validator can no longer vote. A backlog can create such a cutoff,
/// and its next block should not wait for a commit and then for the reports. `final_cutoffs` are the
/// uncommitted ones at which it may still vote.
fn get_cutoff_lookup(
    chain: &ChainState<impl Application>,
    final_cutoffs: &BTreeSet<Timestamp>,
    handled_close_ms: Timestamp,
) -> impl Fn(Timestamp) -> Option<Timestamp> {
    let find_certified_block = || {
        let target = chain.rules.get_highest_target()?;
        chain.tree.find_header(target.height, target.header_hash)
    };
    let executed = chain.view_proposals.values().rev().find_map(|id| chain.tree.executed.get(id));
    let tip = (executed.map(|block| &block.header))
        .or_else(|| chain.find_leader_tip())
        .or_else(find_certified_block)
        .filter(|tip| tip.time_ms < handled_close_ms);
    move |after_ms| {
        let uncommitted =
            tip.and_then(|tip| chain.get_cutoff_lookup(tip)(tip.time_ms.max(after_ms)));
        let committed = chain.get_application().find_next_cutoff(after_ms);
        let passed = uncommitted.filter(|&cutoff_ms| cutoff_ms <= handled_close_ms);
        let final_ms = final_cutoffs.range(after_ms.add_ms(1)..).next().copied();
        committed.into_iter().chain(passed).chain(final_ms).min()
    }
}
