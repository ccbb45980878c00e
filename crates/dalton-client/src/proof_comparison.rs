//! Comparing configuration proofs with those of the validators.
//!
//! The proof of an update that a chain recovery has discarded stays valid, and a validator that took
//! no part serves it. A quorum took part, so honest validators with more than `f` stake hold the
//! recovery instead. Retired keys can sign a recovery too, so one with less support does not count.

use std::collections::BTreeMap;

use dalton_types::{
    ConfigurationChain, ConfigurationProof, Digest, ValidatorIndex, ValidatorMask, ValidatorSet,
};
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout_at};

use crate::configurations::request_proofs;
use crate::connection::{Connection, HANDSHAKE_TIMEOUT, Transport};
use crate::protocol::MAX_PROOFS_PER_REPLY;
use crate::validators::Validators;
use crate::{Client, Endpoint, LookupError};

/// Yields each validator's proofs, or `None` if its request has failed.
type ProofRequests =
    FuturesUnordered<BoxFuture<'static, Option<(ValidatorIndex, Vec<ConfigurationProof>)>>>;

pub(crate) enum Comparison {
    /// More than `f` stake holds these proofs, of which the last is a recovery that discards one of
    /// the compared proofs.
    Discarded(Vec<ConfigurationProof>),
    Unopposed,
    /// Too few validators have answered. The proofs may be used, but not stored.
    Inconclusive,
}

fn has_witness_stake(set: &ValidatorSet, validators: ValidatorMask) -> bool {
    set.sum_stake(validators.iter_indexes()) >= set.get_witness_stake()
}

/// Waits only while the `asked` validators that have not agreed hold more than `f` stake. Once more
/// than `f` stake has agreed, the others get [`HANDSHAKE_TIMEOUT`], whatever their transport.
async fn compare_answers(
    chain: &ConfigurationChain,
    asked: ValidatorMask,
    mut requests: ProofRequests,
) -> Comparison {
    let set = &chain.get_latest().validators;
    let mut agreeing = ValidatorMask::EMPTY;
    let mut deadline = None;
    let mut recovery_holders = BTreeMap::<Digest, ValidatorMask>::new();
    while has_witness_stake(set, asked - agreeing) {
        let answer = if has_witness_stake(set, agreeing) {
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + HANDSHAKE_TIMEOUT);
            timeout_at(deadline, requests.next()).await.unwrap_or(None)
        } else {
            requests.next().await
        };
        let Some(answer) = answer else {
            return match recovery_holders.is_empty() && has_witness_stake(set, agreeing) {
                true => Comparison::Unopposed,
                false => Comparison::Inconclusive,
            };
        };
        let Some((index, proofs)) = answer else { continue };
        match chain.find_discarded_proof(&proofs).and(chain.find_conflict(&proofs)) {
            None => agreeing |= index.into(),
            Some((proof_index, recovery)) => {
                let hash = recovery.block.header.get_hash();
                let holders = recovery_holders.entry(hash).or_insert(ValidatorMask::EMPTY);
                *holders |= index.into();
                if has_witness_stake(set, *holders) {
                    let common_proofs = chain.get_proofs()[..proof_index].iter();
                    let proofs = common_proofs.chain([recovery]).cloned().collect();
                    return Comparison::Discarded(proofs);
                }
            }
        }
    }
    Comparison::Unopposed
}

impl Validators {
    /// Compares the proofs of `chain` after the first `compared_count`.
    pub(crate) async fn compare_proofs(
        &self,
        chain: &ConfigurationChain,
        compared_count: usize,
    ) -> Comparison {
        let set = &chain.get_latest().validators;
        let after_number =
            compared_count.max(chain.get_proofs().len().saturating_sub(MAX_PROOFS_PER_REPLY));
        // The check of a node's key can itself wait for this comparison.
        let mut sources = self.list_proof_sources(set);
        for (_, transport) in &mut sources {
            (transport.uses_node_key, transport.authenticator) = (false, None);
        }
        let asked: ValidatorMask = sources.iter().map(|source| source.0.validator).collect();
        compare_answers(chain, asked, self.start_proof_requests(sources, after_number as u64)).await
    }

    /// Returns the ledger's and the configured address of each member of `set`.
    fn list_proof_sources(&self, set: &ValidatorSet) -> Vec<(Endpoint, Transport)> {
        let mut sources = Vec::new();
        for link in self.iter_links().filter(|_| !self.archives.are_sole_source()) {
            let Some(endpoint) = link.find_endpoint(set) else { continue };
            let configured = link.get_configured_endpoint().filter(|other| *other != endpoint);
            let endpoints = [endpoint].into_iter().chain(configured);
            sources.extend(endpoints.map(|endpoint| (endpoint, link.transport.clone())));
        }
        sources
    }

    fn start_proof_requests(
        &self,
        sources: Vec<(Endpoint, Transport)>,
        after_number: u64,
    ) -> ProofRequests {
        let chain_id = self.genesis_context.chain_id;
        let start_request = |(endpoint, transport): (Endpoint, Transport)| {
            let request = async move {
                let mut connection =
                    Connection::open(chain_id, &endpoint, &transport).await.ok()?;
                let proofs = request_proofs(&mut connection, after_number).await.ok()?;
                Some((endpoint.validator, proofs))
            };
            request.boxed()
        };
        sources.into_iter().map(start_request).collect()
    }
}

impl Client {
    /// Fetches newer proofs, until the validators that have not supplied theirs hold at most `f`
    /// stake or have failed. The client then rejects the blocks above a recovery's that it has discarded.
    pub async fn refresh_configurations(&self) {
        let validators = self.get_validators();
        let sources = validators.list_proof_sources(&validators.get_context().validators);
        let mut pending: ValidatorMask = sources.iter().map(|source| source.0.validator).collect();
        let mut fetches = FuturesUnordered::new();
        for (endpoint, transport) in sources {
            fetches.push(async move {
                let result = validators.configurations.fetch_proofs(&endpoint, &transport).await;
                result.ok().map(|()| endpoint.validator)
            });
        }
        while validators.has_witness_stake(pending)
            && let Some(answer) = fetches.next().await
        {
            pending = pending - answer.into_iter().collect();
        }
        validators.update_members();
    }

    /// Succeeds once a quorum holds the newest known proof, which no recovery has then discarded.
    /// The validators need not be committing.
    pub async fn confirm_configurations(&self) -> Result<(), LookupError> {
        let validators = self.get_validators();
        let attempt_confirmation = || async {
            self.refresh_configurations().await;
            let chain = self.get_known_configurations();
            let Some(newest) = chain.get_proofs().last() else { return Some(Ok(())) };
            let set = &chain.get_latest().validators;
            let sources = validators.list_proof_sources(set);
            let mut requests =
                validators.start_proof_requests(sources, newest.configuration.number - 1);
            let mut holders = ValidatorMask::EMPTY;
            while set.sum_stake(holders.iter_indexes()) < set.get_quorum_stake() {
                if let Some((index, proofs)) = requests.next().await?
                    && proofs.first().is_some_and(|it| it.block.header == newest.block.header)
                {
                    holders |= index.into();
                }
            }
            Some(Ok(()))
        };
        self.retry_lookup(attempt_confirmation).await
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use dalton_types::testing::TestChain;

    use super::*;

    #[tokio::test]
    async fn requests_that_never_end_do_not_block_a_comparison_that_witnesses_agree_with() {
        let chain = ConfigurationChain::new(TestChain::new(&[1; 4], 0).context);
        let indexes = [0, 1, 2, 3].map(ValidatorIndex);
        let requests = indexes.map(|index| match index.0 {
            0 | 1 => ready(Some((index, Vec::new()))).boxed(),
            _ => pending().boxed(),
        });
        let comparison =
            compare_answers(&chain, indexes.into_iter().collect(), requests.into_iter().collect());
        let result = tokio::time::timeout(40 * HANDSHAKE_TIMEOUT, comparison).await;
        assert!(matches!(result, Ok(Comparison::Unopposed)));
    }
}
