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

use crate::configurations::request_proofs;
use crate::connection::{Connection, Transport};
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

impl Validators {
    /// Compares the proofs of `chain` after the first `compared_count`. It waits for the timeout of
    /// a request only while the validators that have not agreed hold more than `f` stake.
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
        let mut requests = self.start_proof_requests(sources, after_number as u64);
        let mut agreeing = ValidatorMask::EMPTY;
        let mut recovery_holders = BTreeMap::<Digest, ValidatorMask>::new();
        while has_witness_stake(set, asked - agreeing) {
            let Some(answer) = requests.next().await else {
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
