//! Adding the certificates that a selected quorum needs.

use dalton_replica::{BatchSource, ChainView, OwnedEnvironment};
use dalton_types::Derivation;
use dalton_types::{BlockHeader, BlockVotes};

use crate::Message;
use crate::block_rule::{cover_closes, find_required_close, find_required_skip_ms};
use crate::cutoff::CutoffCertifier;

/// Adds the cutoff certificates to `votes` and drops the skips that they do not need, once this
/// validator holds all of the block's batches.
pub(super) fn add_certificates<M: From<Message> + 'static>(
    env: &mut OwnedEnvironment<M>,
    chain: &impl ChainView,
    batches: &mut impl BatchSource<M>,
    cutoffs: &mut CutoffCertifier,
    parent: &BlockHeader,
    mut votes: BlockVotes,
) -> Option<BlockVotes> {
    let context = &env.identity.context;
    let find_next_cutoff = chain.get_cutoff_lookup(parent);
    let last_ms = find_required_skip_ms(
        context,
        (&votes.quorum, &votes.pins),
        parent.time_ms,
        &find_next_cutoff,
    )?;
    let skips = votes.skip_certificate.0.iter();
    let (certificate, open_close_ms) =
        cover_closes(context, skips, (parent.time_ms, last_ms), &find_next_cutoff);
    votes.skip_certificate = (open_close_ms > last_ms).then_some(certificate)?;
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
    missing.retain(|id| batches.is_batch_missing(id));
    if missing.is_empty() {
        return Some(votes);
    }
    batches.fetch_batches(env, parent.height.add_blocks(1), &certificate.votes, missing.clone());
    if missing.iter().any(|id| batches.has_fetch_failed(id)) {
        // Leaving out one batch can make room for its owner's next, so the request covers all.
        let mut unfetched = derivation.supported_batches;
        unfetched.retain(|id| batches.is_batch_missing(id));
        cutoffs.request_missing(env, certificate.close_ms, unfetched);
    }
    None
}
