//! Lookups of the history that validators have pruned.
//!
//! An archive is not trusted. Only its answers with a certificate count.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use dalton_types::{ArchiveEntry, BlockHeader, Height, Timestamp, ValidatorMask};
use rand::seq::SliceRandom;

use tokio::time::{Instant, timeout};

use crate::connection::{Connection, ConnectionError, Transport, read_until_silence};
use crate::gather::GapPolicy;
use crate::link::lock_mutex;
use crate::lookup::{Attempt, UNEXPECTED_REPLY};
use crate::protocol::{
    ArchiveStatus, Block, Clearance, DataSelection, Denial, Query, QueryError, Reader, Reply,
    Request, Response,
};
use crate::validators::Validators;
use crate::verifier::{VerifyError, require_condition};
use crate::{Client, ClientConfig, DataStream, DataStreamError, Endpoint, LookupError};

const REGISTRY_LIFETIME: Duration = Duration::from_secs(10);
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an archive is asked last after a failure.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Archives {
    /// [`crate::ClientConfig::archive_addresses`].
    configured_addresses: Vec<String>,
    /// The archives among the endpoints, if they replace those on the ledger.
    listed_addresses: Option<Vec<String>>,
    addresses: Mutex<Option<(Instant, Vec<String>)>>,
    pub last_failure: Mutex<Option<String>>,
    /// By address, the time of the last failed query.
    failure_times: Mutex<HashMap<String, Instant>>,
}

impl Archives {
    pub fn new(config: &ClientConfig) -> Self {
        let listed = config.endpoints.iter().filter(|endpoint| endpoint.is_archive());
        let listed: Vec<_> = listed.map(|endpoint| endpoint.address.clone()).collect();
        Self {
            configured_addresses: config.archive_addresses.clone(),
            listed_addresses: (config.has_url() || !listed.is_empty()).then_some(listed),
            ..Self::default()
        }
    }

    /// Returns whether lookups of history bypass the validators.
    pub fn are_sole_source(&self) -> bool {
        !self.configured_addresses.is_empty()
    }

    fn record_failure(&self, endpoint: &Endpoint, failure: &str) {
        *lock_mutex(&self.last_failure) = Some(format!("{endpoint}: {failure}"));
        lock_mutex(&self.failure_times).insert(endpoint.address.clone(), Instant::now());
    }

    /// Shuffles `addresses`, and moves those with a recent failure to the end, the latest last.
    fn order_addresses(&self, addresses: &mut [String], now: Instant) {
        let mut failure_times = lock_mutex(&self.failure_times);
        failure_times.retain(|_, failed_at| now < *failed_at + FAILURE_LIFETIME);
        addresses.shuffle(&mut rand::rng());
        addresses.sort_by_key(|address| failure_times.get(address).copied());
    }
}

/// What one archive made of a query.
pub(crate) enum ArchiveAnswer<T> {
    Verified(T),
    NotHeld,
    Denied(Denial),
    /// It may hold the data, but has failed.
    Unknown,
}

/// What the archives made of a query that none has decided.
#[derive(Default)]
pub(crate) struct ArchiveTally {
    /// One has sent a valid selection from the block.
    pub has_selection: bool,
    /// One lacks the transaction. That suffices, because [`Validators::scan_blocks`] checks the claim.
    lacks_transaction: bool,
    pub has_failure: bool,
    denial: Option<Denial>,
}

impl ArchiveTally {
    /// Returns whether the lookup can end without the archives that have not answered.
    pub fn is_sufficient(&self) -> bool {
        // That denial is due to the address, and another archive's may be complete.
        let is_denied = self.denial.is_some_and(|denial| denial != Denial::ArchiveKeyRequired);
        self.has_selection || self.lacks_transaction || is_denied
    }

    /// Returns `None` if an archive that may hold the data has failed.
    pub fn get_error(&self) -> Option<LookupError> {
        let denial = self.denial.filter(|_| !self.has_selection && !self.lacks_transaction);
        let error = denial.map_or(LookupError::NotRetained, LookupError::Denied);
        (self.is_sufficient() || !self.has_failure).then_some(error)
    }
}

impl Client {
    /// Returns the first verified block whose time is at least `time_ms`, and waits for it if that
    /// time is in the future.
    pub async fn get_block_at(&self, time_ms: Timestamp) -> Result<Block, LookupError> {
        self.retry_lookup(|| self.0.validators.look_up_block_at(time_ms)).await
    }

    /// Returns the verified header of the last block before `time_ms`, in a single attempt.
    pub async fn find_header_before(&self, time_ms: Timestamp) -> Option<BlockHeader> {
        Some(self.0.validators.look_up_block_and_parent_at(time_ms).await?.ok()?.1)
    }

    /// Returns the registered archives, on which validators with more than `f` stake agree. A
    /// confirmation can be lower than the ledger's, but not higher.
    pub async fn list_archives(&self) -> Result<Vec<ArchiveEntry>, LookupError> {
        self.retry_lookup(|| self.0.validators.look_up_archives()).await
    }

    /// Returns what the archive node at `address` claims about itself, unverified, in a single attempt.
    pub async fn get_archive_status(&self, address: &str) -> Result<ArchiveStatus, LookupError> {
        let endpoint = Endpoint::from_archive_address(address.to_owned());
        let (validators, query) = (&self.0.validators, Query::ArchiveStatus);
        let reply = validators.query_on_new_connection(&endpoint, &validators.transport, query);
        let detail = match reply.await {
            Ok(Reply::ArchiveStatus(status)) => return Ok(*status),
            Ok(_) => "the reply is not a status".to_owned(),
            Err(error) => error.to_string(),
        };
        Err(LookupError::ArchiveFailed { address: endpoint.redact_address(), detail })
    }

    /// Has the archive node at `address` read the blocks of `heights` from its store, in a single
    /// attempt, and calls `count_block` after each. It sends only their headers, so this finds
    /// damage, but proves nothing about a dishonest node.
    pub async fn read_back_blocks(
        &self,
        address: &str,
        heights: Range<Height>,
        mut count_block: impl FnMut(),
    ) -> Result<(), LookupError> {
        if heights.is_empty() {
            return Ok(());
        }
        let endpoint = Endpoint::from_archive_address(address.to_owned());
        let (validators, first_height) = (&self.0.validators, heights.start);
        let request = Request::StreamBlocks { request_id: 0, first_height, include_entries: false };
        let (chain_id, transport) = (validators.genesis_context.chain_id, &validators.transport);
        let read_blocks = async {
            let connection =
                Connection::open_with_request(chain_id, &endpoint, transport, &request);
            let mut connection = connection.await.map_err(|error| error.to_string())?;
            for height in (first_height.0..heights.end.0).map(Height) {
                let reply = validators.read_reply(&endpoint, transport, &mut connection).await;
                match reply.map_err(|error| error.to_string())? {
                    Reply::Block(block) if block.certified.header.height == height => count_block(),
                    Reply::Failed(error) => return Err(error.describe_for_archive()),
                    _ => return Err(UNEXPECTED_REPLY.to_string()),
                }
            }
            Ok(())
        };
        let address = endpoint.redact_address();
        read_blocks.await.map_err(|detail| LookupError::ArchiveFailed { address, detail })
    }

    /// Returns the clearance of `reader` at `min_height` or later, on which more than `f` stake
    /// agrees. It is for a node that holds no ledger, and needs that node's credential.
    pub async fn get_clearance(
        &self,
        reader: Reader,
        min_height: Height,
    ) -> Result<Clearance, LookupError> {
        let (validators, query) = (&self.0.validators, Query::Clearance { reader, min_height });
        self.retry_lookup(|| {
            let mut answers = Vec::new();
            validators.query_validators(query, GapPolicy::AskAll, move |index, reply| {
                let Reply::Clearance(clearance) = reply else { return Err(UNEXPECTED_REPLY) };
                answers.push((index, clearance));
                let senders = answers.iter().filter(|it| it.1 == clearance).map(|it| it.0);
                Ok(validators.has_witness_stake(senders.collect()).then_some(clearance))
            })
        })
        .await
    }

    /// Returns where an archive node can read new blocks: the validators' addresses.
    pub fn list_validator_endpoints(&self) -> Vec<Endpoint> {
        let validators = &self.0.validators;
        validators.iter_links().filter_map(|link| validators.find_endpoint(link).ok()).collect()
    }

    /// Returns a handle to the configurations that this client learns of.
    pub fn share_configurations(&self) -> crate::SharedConfigurations {
        self.0.validators.configurations.clone()
    }

    /// Requests stored data from one validator or archive node. A validator serves it only to a
    /// client with a node's credential.
    pub async fn open_data_stream(
        &self,
        endpoint: Endpoint,
        selection: DataSelection,
    ) -> Result<DataStream, DataStreamError> {
        DataStream::open(self.0.validators.clone(), endpoint, selection).await
    }
}

impl Validators {
    /// Returns the archives of a list that more than `f` stake agrees on, so that no Byzantine
    /// validator chooses where the client connects. The confirmations are the lowest that those
    /// validators report.
    pub async fn look_up_archives(self: &Arc<Self>) -> Attempt<Vec<ArchiveEntry>> {
        // A status brings the sender's configuration proofs. Without them, the client would accept
        // from an archive any fork that a retired validator set has signed.
        let mut senders = ValidatorMask::EMPTY;
        let count_status = |index, reply| {
            let Reply::Status(_) = reply else { return Err(UNEXPECTED_REPLY) };
            senders |= ValidatorMask::from(index);
            Ok(self.has_witness_stake(senders).then_some(()))
        };
        if let Err(error) =
            self.query_validators(Query::Status, GapPolicy::AskAll, count_status).await?
        {
            return Some(Err(error));
        }

        let mut lists: Vec<(Vec<ArchiveEntry>, ValidatorMask)> = Vec::new();
        let verify_reply = |index, reply| {
            let Reply::Archives(entries) = reply else { return Err(UNEXPECTED_REPLY) };
            let is_same_archive = |(left, right): (&ArchiveEntry, &ArchiveEntry)| {
                (left.public_key, &left.address) == (right.public_key, &right.address)
            };
            let position = lists.iter().position(|(known, _)| {
                known.len() == entries.len() && known.iter().zip(&entries).all(is_same_archive)
            });
            let position = position.unwrap_or_else(|| {
                lists.push((entries.clone(), ValidatorMask::EMPTY));
                lists.len() - 1
            });
            let (known, senders) = &mut lists[position];
            let get_height = |entry: &ArchiveEntry| entry.confirmation.map(|last| last.height);
            for (known, entry) in known.iter_mut().zip(entries) {
                if get_height(&entry) < get_height(known) {
                    *known = entry;
                }
            }
            *senders |= ValidatorMask::from(index);
            Ok(self.has_witness_stake(*senders).then(|| known.clone()))
        };
        let result =
            self.query_validators(Query::Archives, GapPolicy::AskAll, verify_reply).await?;
        Some(result.inspect(|entries| {
            let keys = entries.iter().map(|entry| (entry.address.clone(), entry.public_key));
            *lock_mutex(&self.authenticator.archive_keys) = keys.collect();
        }))
    }

    /// Returns the archives in random order, so that a slow one does not delay every lookup.
    /// Those that have just failed come last.
    pub async fn list_archive_endpoints(self: &Arc<Self>) -> Option<Vec<Endpoint>> {
        let cached = lock_mutex(&self.archives.addresses).clone();
        let mut addresses = match cached {
            Some((fetched_at, addresses)) if fetched_at.elapsed() < REGISTRY_LIFETIME => addresses,
            _ => {
                let addresses = self.discover_archives().await?;
                let cached = (!addresses.is_empty()).then(|| (Instant::now(), addresses.clone()));
                *lock_mutex(&self.archives.addresses) = cached;
                addresses
            }
        };
        self.archives.order_addresses(&mut addresses, Instant::now());
        Some(addresses.into_iter().map(Endpoint::from_archive_address).collect())
    }

    /// Returns the archives that have not stalled recently, and those that have.
    pub async fn partition_archives(self: &Arc<Self>) -> Option<(Vec<Endpoint>, Vec<Endpoint>)> {
        let endpoints = self.list_archive_endpoints().await?;
        Some(endpoints.into_iter().partition(|endpoint| !self.stalls.has_stalled(endpoint)))
    }

    /// Omits the archives that have stalled recently, unless no other node can be asked. A lookup that
    /// asks every archive several times then waits for a frozen one only once.
    pub async fn list_responsive_archives(self: &Arc<Self>) -> Option<Vec<Endpoint>> {
        let (responsive, stalled) = self.partition_archives().await?;
        Some(if responsive.is_empty() && self.archives.are_sole_source() {
            stalled
        } else {
            responsive
        })
    }

    /// Returns the archives' addresses, after learning the newest configuration that is on offer.
    async fn discover_archives(self: &Arc<Self>) -> Option<Vec<String>> {
        if !self.archives.are_sole_source() {
            let entries = self.look_up_archives().await?.unwrap_or_default();
            let registered = entries.into_iter().map(|entry| entry.address).collect();
            return Some(self.archives.listed_addresses.clone().unwrap_or(registered));
        }
        for address in &self.archives.configured_addresses {
            let endpoint = Endpoint::from_archive_address(address.clone());
            // The query that follows reports an archive that fails.
            let _ = self.configurations.fetch_proofs(&endpoint, &self.transport).await;
        }
        Some(self.archives.configured_addresses.clone())
    }

    /// Asks one of `endpoints` after another, until `verify_reply` returns the answer.
    pub async fn query_archives<T>(
        &self,
        endpoints: &[Endpoint],
        query: Query,
        tally: &mut ArchiveTally,
        mut verify_reply: impl FnMut(Reply) -> Result<Option<T>, VerifyError>,
    ) -> Option<T> {
        let is_transaction = matches!(query, Query::Transaction(_) | Query::HeldTransaction { .. });
        for endpoint in endpoints {
            let record_selection =
                |reply| verify_reply(reply).inspect(|_| tally.has_selection |= is_selection(query));
            match self.ask_archive(endpoint, query, record_selection).await {
                ArchiveAnswer::Verified(answer) => return Some(answer),
                ArchiveAnswer::NotHeld => tally.lacks_transaction |= is_transaction,
                ArchiveAnswer::Denied(denial) => tally.denial = Some(denial),
                ArchiveAnswer::Unknown => tally.has_failure = true,
            }
        }
        None
    }

    /// Passes to `verify_reply` only a reply that does not rest on its sender's stake.
    pub async fn ask_archive<T>(
        &self,
        endpoint: &Endpoint,
        query: Query,
        verify_reply: impl FnOnce(Reply) -> Result<Option<T>, VerifyError>,
    ) -> ArchiveAnswer<T> {
        let started_at = Instant::now();
        let failure = match self.query_archive(endpoint, query).await {
            Ok(Reply::Failed(QueryError::NotRetained)) => return ArchiveAnswer::NotHeld,
            Ok(Reply::Failed(QueryError::Denied(Denial::KeyRequired)))
                if matches!(query, Query::Block { .. })
                    && self.authenticator.handle_entries_denial(started_at) =>
            {
                return ArchiveAnswer::Unknown;
            }
            Ok(Reply::Failed(QueryError::Denied(Denial::KeyRequired)))
                if self.authenticator.reader.get().is_some() && endpoint.is_url() =>
            {
                return ArchiveAnswer::Denied(Denial::ArchiveKeyRequired);
            }
            // The next attempt has a new token.
            Ok(Reply::Failed(QueryError::Denied(denial))) if denial != Denial::TokenExpired => {
                return ArchiveAnswer::Denied(denial);
            }
            Ok(Reply::Failed(error)) => error.describe_for_archive(),
            Ok(Reply::Pending | Reply::Signed(_) | Reply::Status(_)) => {
                UNEXPECTED_REPLY.to_string()
            }
            Ok(reply) => match verify_reply(reply) {
                Ok(Some(value)) => return ArchiveAnswer::Verified(value),
                Ok(None) if is_selection(query) => return ArchiveAnswer::NotHeld,
                Ok(None) => UNEXPECTED_REPLY.to_string(),
                Err(error) => error.to_string(),
            },
            Err(error) => error.to_string(),
        };
        self.record_archive_failure(endpoint, &failure);
        self.stalls.record_failure(endpoint, started_at);
        ArchiveAnswer::Unknown
    }

    pub fn record_archive_failure(&self, endpoint: &Endpoint, failure: &str) {
        self.archives.record_failure(endpoint, failure);
        // Sending fails without a subscriber.
        let _ = self.failures.send(format!("{endpoint}: {failure}"));
    }

    async fn query_archive(
        &self,
        endpoint: &Endpoint,
        query: Query,
    ) -> Result<Reply, ConnectionError> {
        let request = Request::Query { request_id: 0, query };
        let mut connection = self.open_unless_stalled(endpoint, &self.transport, &request).await?;
        self.read_reply(endpoint, &self.transport, &mut connection).await
    }

    /// Unlike on a link, dropping the future ends the transfer.
    pub async fn query_on_new_connection(
        &self,
        endpoint: &Endpoint,
        transport: &Transport,
        query: Query,
    ) -> Result<Reply, ConnectionError> {
        let (chain_id, request) =
            (self.genesis_context.chain_id, Request::Query { request_id: 0, query });
        let mut connection =
            Connection::open_with_request(chain_id, endpoint, transport, &request).await?;
        self.read_reply(endpoint, transport, &mut connection).await
    }

    async fn read_reply(
        &self,
        endpoint: &Endpoint,
        transport: &Transport,
        connection: &mut Connection,
    ) -> Result<Reply, ConnectionError> {
        let total_timeout = self.transfer_timeout.max(REPLY_TIMEOUT);
        let response = read_until_silence(&mut connection.reader, REPLY_TIMEOUT, || ());
        let response = timeout(total_timeout, response).await;
        let response = response.map_err(|_| ConnectionError::TimedOut(total_timeout))??;
        let response = response.ok_or(ConnectionError::TimedOut(REPLY_TIMEOUT))?;
        self.configurations.follow_response(endpoint, transport, &response).await?;
        match response {
            Response::Reply { reply, .. } => Ok(reply),
            Response::Closing { reason } => Err(ConnectionError::from_closing(&reason)),
            _ => Err(UNEXPECTED_REPLY.into()),
        }
    }

    /// Returns the first block whose time is at least `time_ms`.
    pub async fn look_up_block_at(self: &Arc<Self>, time_ms: Timestamp) -> Attempt<Block> {
        Some(self.look_up_block_and_parent_at(time_ms).await?.map(|(block, _)| block))
    }

    async fn look_up_block_and_parent_at(
        self: &Arc<Self>,
        time_ms: Timestamp,
    ) -> Attempt<(Block, BlockHeader)> {
        let verify_reply = |_, reply| {
            let Reply::BlockAt { parent, block } = reply else { return Err(UNEXPECTED_REPLY) };
            let block = self.verifier.verify_block(block, false)?;
            let is_first = is_first_block_at(&parent, &block.certified.header, time_ms);
            require_condition(is_first, "the block is not the first at the requested time")?;
            Ok(Some((block, *parent)))
        };
        self.gather_replies(Query::BlockAt { time_ms }, verify_reply).await
    }
}

/// Returns whether a valid reply to `query` can omit events or transactions.
fn is_selection(query: Query) -> bool {
    matches!(query, Query::BlockContent { .. } | Query::AuctionOutcome { .. })
}

/// `header` must be verified. Height 1 is the first block at any time before its own.
fn is_first_block_at(parent: &BlockHeader, header: &BlockHeader, time_ms: Timestamp) -> bool {
    header.parent_hash == parent.get_hash()
        && header.time_ms >= time_ms
        && (parent.time_ms < time_ms || parent.height.0 == 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_is_asked_last_until_its_failure_expires() {
        let (archives, started_at) = (Archives::default(), Instant::now());
        archives.record_failure(&Endpoint::from_archive_address("frozen".to_owned()), "timeout");
        let is_asked_last = |now| {
            let mut addresses = ["frozen", "running"].map(str::to_owned);
            archives.order_addresses(&mut addresses, now);
            addresses[1] == "frozen"
        };
        assert!((0..100).all(|_| is_asked_last(started_at)));
        assert!(!(0..100).all(|_| is_asked_last(Instant::now() + FAILURE_LIFETIME)));
    }
}
