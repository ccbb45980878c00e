//! Adding the cutoff certificates that a selected quorum needs.

use dalton_types::{Application, BlockHeader, BlockVotes, TimeVoteSet};

use crate::batch_exchange::BatchExchange;
use crate::block_rule::{Derivation, find_required_close};
use crate::chain_state::ChainState;
use crate::cutoff::CutoffCertifier;
use crate::environment::Environment;

/// Returns the votes of the block that `quorum` leads to, once this validator holds
/// all of its batches.
pub(super) fn add_certificates(
    env: &mut Environment,
    chain: &ChainState<impl Application>,
    batches: &mut BatchExchange,
    cutoffs: &mut CutoffCertifier,
    parent: &BlockHeader,
    quorum: TimeVoteSet,
) -> Option<BlockVotes> {
    let context = &env.identity.context;
    let (mut votes, find_next_cutoff) = (BlockVotes::from(quorum), chain.get_cutoff_lookup(parent));
    while let Some(close_ms) = find_required_close(
        context,
        (&votes, votes.cutoff_certificates.len()),
        parent.time_ms,
        &find_next_cutoff,
    ) {
        votes.cutoff_certificates.push(cutoffs.get_certificate(close_ms)?.clone());
    }
    let Some(certificate) = votes.find_deciding_certificate(context) else {
        return Some(votes);
    };
    let derivation = Derivation::from_block_votes(context, &votes);
    let mut missing = batches.select_batches(env, chain, &derivation, parent);
    missing.retain(|id| batches.pool.is_missing(id));
    if missing.is_empty() {
        return Some(votes);
    }
    batches.fetch_batches(env, parent.height.add_blocks(1), &certificate.votes, missing.clone());
    if missing.iter().any(|id| batches.has_fetch_failed(id)) {
        // Leaving out one batch can make room for its owner's next, so the request covers all.
        let mut unfetched = derivation.supported_batches;
        unfetched.retain(|id| batches.pool.is_missing(id));
        cutoffs.request_missing(env, certificate.close_ms, unfetched);
    }
    None
}
