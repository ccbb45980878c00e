//! Following changes of the validator set. A proof needs no trust in the validator that serves it,
//! but does not show whether a chain recovery has discarded it.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use dalton_types::{
    CertificateError, ChainContext, ConfigurationChain, ConfigurationProof, ValidatorIndex,
};
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::connection::{Connection, ConnectionError, Transport};
use crate::proof_comparison::Comparison;
use crate::protocol::{MAX_PROOFS_PER_REPLY, Query, Reply, Request, Response, encode_frame};
use crate::validators::Validators;
use crate::verifier::{VerifyError, require_condition};
use crate::{CheckpointStore, Endpoint};

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns an error message if `proofs` hold a valid chain recovery in place of a proof of `trusted`.
/// Retired keys can sign such a recovery, so only the user may replace the checkpoint.
pub fn describe_discarded_proof(
    trusted: &ConfigurationChain,
    proofs: &[ConfigurationProof],
    store: Option<&CheckpointStore>,
) -> Option<String> {
    let number = trusted.find_discarded_proof(proofs)?.configuration.number;
    let directory = store.map(|store| store.get_directory(trusted.get_latest().chain_id));
    let deletion = directory.map(|it| format!(", and delete {}", it.display())).unwrap_or_default();
    Some(format!(
        "a chain recovery has discarded configuration {number} of the checkpoint, unless retired \
         keys have signed that recovery. Get a current checkpoint from a source that you trust, \
         use it as the genesis file{deletion}"
    ))
}

/// A [`ConfigurationChain`] that only grows. Clones share it.
#[derive(Clone)]
pub struct SharedConfigurations {
    chain: watch::Sender<Arc<ConfigurationChain>>,
    store: Option<Arc<CheckpointStore>>,
    /// The first result of [`describe_discarded_proof`] for a node's proofs.
    conflict: Arc<OnceLock<String>>,
    /// The validators against which a client compares fetched proofs.
    witnesses: Arc<OnceLock<Weak<Validators>>>,
    /// How many proofs need no further comparison. It is locked during one.
    compared_count: Arc<Mutex<usize>>,
}

impl SharedConfigurations {
    /// Starts at the checkpoint of `genesis_context`.
    pub fn new(genesis_context: Arc<ChainContext>) -> Self {
        Self::with_store(genesis_context, None)
    }

    pub(crate) fn with_store(
        genesis_context: Arc<ChainContext>,
        store: Option<CheckpointStore>,
    ) -> Self {
        let chain = watch::Sender::new(Arc::new(ConfigurationChain::new(genesis_context.clone())));
        let configurations = Self {
            chain,
            store: store.map(Arc::new),
            conflict: Arc::default(),
            witnesses: Arc::default(),
            compared_count: Arc::new(Mutex::new(genesis_context.get_checkpoint_proofs().len())),
        };
        let result = configurations.append_proofs(genesis_context.get_checkpoint_proofs());
        result.expect("a checkpoint is consistent with itself");
        configurations
    }

    pub(crate) fn set_witnesses(&self, validators: &Arc<Validators>) {
        self.witnesses.get_or_init(|| Arc::downgrade(validators));
    }

    pub fn get_chain(&self) -> Arc<ConfigurationChain> {
        self.chain.borrow().clone()
    }

    pub fn get_latest(&self) -> Arc<ChainContext> {
        self.chain.borrow().get_latest().clone()
    }

    /// As [`ConfigurationChain::append_proofs`]. Readers do not wait for the verification.
    pub fn append_proofs(&self, proofs: &[ConfigurationProof]) -> Result<(), CertificateError> {
        let (extended, result) = self.extend_chain(proofs);
        if let Some(extended) = extended {
            self.save_chain(&extended);
            self.publish_chain(extended);
        }
        result
    }

    /// Returns a copy of the chain with the valid ones of `proofs`, if it lacks any of those.
    fn extend_chain(
        &self,
        proofs: &[ConfigurationProof],
    ) -> (Option<ConfigurationChain>, Result<(), CertificateError>) {
        let mut extended = ConfigurationChain::clone(&self.get_chain());
        let known_count = extended.get_proofs().len();
        let result = extended.append_proofs(proofs);
        ((extended.get_proofs().len() > known_count).then_some(extended), result)
    }

    fn save_chain(&self, chain: &ConfigurationChain) {
        let (chain_id, proofs) = (chain.get_latest().chain_id, chain.get_proofs());
        // A read-only home directory must not stop a bid.
        if let Some(Err(error)) = self.store.as_ref().map(|it| it.save_proofs(chain_id, proofs)) {
            tracing::warn!(%error, "cannot keep the newest checkpoint");
        }
    }

    fn publish_chain(&self, extended: ConfigurationChain) {
        self.chain.send_if_modified(|chain| {
            let is_longer = extended.get_proofs().len() > chain.get_proofs().len();
            is_longer.then(|| *chain = Arc::new(extended)).is_some()
        });
    }

    /// As [`Self::append_proofs`], for the `proofs` of one node. A client first compares them with
    /// those of the validators.
    async fn append_fetched_proofs(
        &self,
        proofs: &[ConfigurationProof],
    ) -> Result<(), ConnectionError> {
        let witnesses = self.witnesses.get().and_then(Weak::upgrade);
        let Some(witnesses) = witnesses.filter(|_| !proofs.is_empty()) else {
            return Ok(self.append_proofs(proofs).map_err(VerifyError::from)?);
        };
        let (configurations, proofs) = (self.clone(), proofs.to_vec());
        // A caller that is suspended or cancelled must neither hold the lock nor lose the result.
        let task = tokio::spawn(async move {
            let mut compared_count = configurations.compared_count.lock().await;
            let (extended, result) = configurations.extend_chain(&proofs);
            let Some(extended) = extended else { return result };
            match witnesses.compare_proofs(&extended, *compared_count).await {
                Comparison::Discarded(recovery) => return configurations.append_proofs(&recovery),
                Comparison::Unopposed => {
                    *compared_count = extended.get_proofs().len();
                    configurations.save_chain(&extended);
                }
                Comparison::Inconclusive => {}
            }
            configurations.publish_chain(extended);
            result
        });
        Ok(task.await.map_err(std::io::Error::other)?.map_err(VerifyError::from)?)
    }

    /// Asks all of `endpoints` at once for newer proofs, and returns a description of each failure.
    pub async fn fetch_from_endpoints(&self, endpoints: Vec<Endpoint>) -> Vec<String> {
        self.fetch_until(endpoints, |_| false).await
    }

    /// Acts as [`Self::fetch_from_endpoints`], but ends once `is_sufficient` accepts the validators
    /// that have supplied all their proofs.
    pub async fn fetch_until(
        &self,
        endpoints: Vec<Endpoint>,
        is_sufficient: impl Fn(&BTreeSet<ValidatorIndex>) -> bool,
    ) -> Vec<String> {
        let start_fetch = |endpoint: Endpoint| {
            let configurations = self.clone();
            async move {
                (configurations.fetch_proofs(&endpoint, &Transport::default()).await, endpoint)
            }
        };
        let mut fetches: JoinSet<_> = endpoints.into_iter().map(start_fetch).collect();
        let (mut answered, mut failures) = (BTreeSet::new(), Vec::new());
        while !is_sufficient(&answered)
            && let Some(fetch) = fetches.join_next().await
        {
            let (result, endpoint) = fetch.expect("a fetch does not panic");
            match result {
                Ok(()) => answered.extend([endpoint.validator]),
                Err(error) => failures.push(format!("{endpoint}: {error}")),
            }
        }
        failures
    }

    pub fn subscribe_to_changes(&self) -> watch::Receiver<Arc<ConfigurationChain>> {
        self.chain.subscribe()
    }

    /// Returns whether `response` depends on no configuration beyond the known ones.
    pub(crate) fn covers_response(&self, response: &Response) -> bool {
        let is_known_number = |number| number <= self.get_latest().configuration_number;
        let certified = match response {
            Response::Header(certified) => certified,
            Response::Reply { reply, .. } => match reply {
                Reply::Committed(committed) => &committed.certificate.block,
                Reply::Block(block) | Reply::BlockAt { block, .. } => &block.certified,
                // The first block is the highest.
                Reply::BlockContents(contents) if !contents.is_empty() => &contents[0].certified,
                Reply::AccountStatement(page) => match page.entries.last() {
                    Some(entry) => entry.get_block(),
                    None => return true,
                },
                Reply::Status(status) => return is_known_number(status.configuration_number),
                Reply::Signed(signed) => return is_known_number(signed.configuration_number),
                _ => return true,
            },
            _ => return true,
        };
        self.get_chain().find_context(certified.get_configuration_hash()).is_ok()
    }

    /// Fetches from the sender of `response` the proofs that it depends on, if any is missing.
    pub(crate) async fn follow_response(
        &self,
        sender: &Endpoint,
        transport: &Transport,
        response: &Response,
    ) -> Result<(), ConnectionError> {
        if !self.covers_response(response) {
            let fetch_result = Box::pin(self.fetch_proofs(sender, transport)).await;
            let is_covered = self.covers_response(response);
            // The successors of a recovery are invalid after a proof that it has discarded.
            if !is_covered && !matches!(fetch_result, Err(ConnectionError::TimedOut(_))) {
                Box::pin(self.detect_conflict(sender, transport)).await?;
            }
            fetch_result?;
            require_condition(is_covered, "it names a configuration that it does not prove")?;
        }
        Ok(())
    }

    pub(crate) fn get_conflict(&self) -> Option<String> {
        self.conflict.get().cloned()
    }

    /// Compares the last known proofs with those of `endpoint`.
    async fn detect_conflict(
        &self,
        endpoint: &Endpoint,
        transport: &Transport,
    ) -> Result<(), ConnectionError> {
        let chain = self.get_chain();
        if chain.get_proofs().is_empty() || self.conflict.get().is_some() {
            return Ok(());
        }
        let after_number = chain.get_proofs().len().saturating_sub(MAX_PROOFS_PER_REPLY) as u64;
        let mut connection =
            Connection::open(chain.get_latest().chain_id, endpoint, transport).await?;
        let proofs = request_proofs(&mut connection, after_number).await?;
        if let Some(message) = describe_discarded_proof(&chain, &proofs, self.store.as_deref()) {
            self.conflict.get_or_init(|| message);
        }
        Ok(())
    }

    /// Uses a connection of its own, so that the caller can hold back the responses on another.
    pub(crate) async fn fetch_proofs(
        &self,
        endpoint: &Endpoint,
        transport: &Transport,
    ) -> Result<(), ConnectionError> {
        let chain_id = self.get_latest().chain_id;
        let mut connection = Connection::open(chain_id, endpoint, transport).await?;
        loop {
            let after_number = self.get_latest().configuration_number;
            let proofs = request_proofs(&mut connection, after_number).await?;
            self.append_fetched_proofs(&proofs).await?;
            if proofs.len() < MAX_PROOFS_PER_REPLY {
                return Ok(());
            }
            let has_advanced = self.get_latest().configuration_number > after_number;
            require_condition(has_advanced, "the configuration proofs are not the requested ones")?;
        }
    }
}

/// Returns the node's first proofs after configuration `after_number`, unverified.
pub(crate) async fn request_proofs(
    connection: &mut Connection,
    after_number: u64,
) -> Result<Vec<ConfigurationProof>, ConnectionError> {
    let reply = exchange_query(connection, Query::Configurations { after_number }).await?;
    let Some(Reply::Configurations(mut proofs)) = reply else {
        return Err(VerifyError::Response("the reply holds no configuration proofs").into());
    };
    proofs.truncate(MAX_PROOFS_PER_REPLY);
    Ok(proofs)
}

/// Returns `None` if the response is no reply. `connection` must have no other request.
pub(crate) async fn exchange_query(
    connection: &mut Connection,
    query: Query,
) -> Result<Option<Reply>, ConnectionError> {
    connection.writer.write_frames(&encode_frame(&Request::Query { request_id: 0, query })).await?;
    let response = timeout(REPLY_TIMEOUT, connection.reader.read_frame()).await;
    match response.map_err(|_| ConnectionError::TimedOut(REPLY_TIMEOUT))?? {
        Response::Reply { reply, .. } => Ok(Some(reply)),
        _ => Ok(None),
    }
}
