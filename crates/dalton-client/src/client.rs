//! The public interface.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dalton_types::{
    Account, AuctionId, AuctionSummary, ChainContext, ClockStatus, ConfigurationChain,
    DEFAULT_EXPIRY_MS, Height, Operation, PublicKey, ReplicationStatus, RulesVersion, Signer,
    Timestamp, Transaction, TransactionId, ValidatorIndex, ValidatorStatus,
};
use tokio::sync::{Semaphore, broadcast, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::clock::{ClusterClock, MAX_COARSE_SAMPLE_AGE, MAX_SAMPLE_AGE};
use crate::dispatch::run_links;
use crate::lookup::Attempt;
use crate::outcome::create_result_filter;
use crate::protocol::{Block, Query, Reply, Statement, compute_possession_proof};
use crate::tracker::{Tracker, Waiter};
use crate::validators::{Validators, compute_backoff};
use crate::{
    BlockStream, ClientConfig, ConfigError, InFlightLimitReached, LookupError, StateAtHeight,
    SubmitOptions, SubmitResult, SubmitterStatistics, TransactionState, Undetermined,
    UndeterminedCause,
};

pub(crate) const MIN_LOOKUP_DELAY: Duration = Duration::from_millis(50);
const MAX_LOOKUP_DELAY: Duration = Duration::from_secs(1);

/// A connection to a cluster that verifies every answer and fails over by itself.
///
/// Clones share connections and submissions. Dropping the last clone closes the connections.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<ClientState>);

pub(crate) struct ClientState {
    pub validators: Arc<Validators>,
    tracker: Arc<Tracker>,
    in_flight_permits: Arc<Semaphore>,
    pub lookup_timeout: Duration,
    pub clock: Arc<ClusterClock>,
    /// Set once a verified block has rules version 6 or later.
    has_rules_version_6: AtomicBool,
    _tasks: JoinSet<()>,
}

impl Drop for ClientState {
    fn drop(&mut self) {
        self.tracker.abandon_submissions();
    }
}

/// Dropping it cancels a waiter.
struct Cancellation<'a> {
    tracker: &'a Tracker,
    id: TransactionId,
    key: u64,
}

impl Drop for Cancellation<'_> {
    fn drop(&mut self) {
        self.tracker.cancel_waiter(self.id, self.key);
    }
}

impl Client {
    /// `context` is that of the genesis file. Connects to no validator yet. Must be called inside
    /// a tokio runtime.
    pub fn new(context: Arc<ChainContext>, config: ClientConfig) -> Result<Self, ConfigError> {
        config.check(&context)?;
        let validators = Arc::new(Validators::new(context, &config));
        validators.configurations.set_witnesses(&validators);
        let tracker = Arc::new(Tracker::new(validators.clone()));
        let clock = Arc::new(ClusterClock::default());
        let mut tasks = JoinSet::new();
        tasks.spawn(tracker.clone().run_timers());
        tasks.spawn(clock.clone().refresh_samples(validators.clone()));
        tasks.spawn(run_links(tracker.clone()));
        Ok(Self(Arc::new(ClientState {
            validators,
            tracker,
            in_flight_permits: Arc::new(Semaphore::new(config.max_in_flight_count)),
            lookup_timeout: config.lookup_timeout,
            clock,
            has_rules_version_6: AtomicBool::new(false),
            _tasks: tasks,
        })))
    }

    /// Reads with `reader` from now on, unless the client has one already.
    pub fn set_default_reader(&self, reader: Arc<dyn Signer>) {
        self.0.validators.authenticator.reader.get_or_init(|| reader);
    }

    /// Returns the genesis context, against which certificates verify.
    pub fn get_context(&self) -> &Arc<ChainContext> {
        &self.0.validators.genesis_context
    }

    /// Returns the configurations that this client has verified so far.
    pub fn get_known_configurations(&self) -> Arc<ConfigurationChain> {
        self.0.validators.configurations.get_chain()
    }

    /// Reports each change of [`Self::get_known_configurations`].
    pub fn subscribe_to_configurations(
        &self,
    ) -> tokio::sync::watch::Receiver<Arc<ConfigurationChain>> {
        self.0.validators.configurations.subscribe_to_changes()
    }

    /// Returns the configurations up to that of an honest, available validator.
    pub async fn get_current_configurations(&self) -> Result<Arc<ConfigurationChain>, LookupError> {
        self.retry_lookup(|| async { self.0.validators.find_recent_heights().await.map(Ok) })
            .await?;
        Ok(self.get_known_configurations())
    }

    /// Signs `operation` with the default expiry, measured by [`Self::estimate_cluster_time`].
    pub async fn create_transaction(
        &self,
        signer: &dyn Signer,
        operation: Operation,
    ) -> Result<Transaction, LookupError> {
        let expiry_ms = self.estimate_cluster_time().await?.add_ms(DEFAULT_EXPIRY_MS);
        Transaction::try_create(signer, self.get_context().chain_id, expiry_ms, operation)
            .map_err(|error| LookupError::SigningFailed(error.to_string()))
    }

    /// Sends and resends `transaction` until it has an outcome, however long that takes.
    pub async fn submit(&self, transaction: Transaction) -> SubmitResult {
        self.submit_with_options(transaction, SubmitOptions::default()).await
    }

    /// Waits for capacity if `max_in_flight_count` is reached. Dropping the future does not
    /// withdraw a transaction that has been sent.
    pub async fn submit_with_options(
        &self,
        transaction: Transaction,
        options: SubmitOptions,
    ) -> SubmitResult {
        self.wait_for_outcome(transaction, options, None).await
    }

    /// As [`Self::submit_with_options`], but dropping the future also stops the resends.
    pub(crate) async fn submit_until_dropped(
        &self,
        transaction: Transaction,
        options: SubmitOptions,
    ) -> SubmitResult {
        let (tracker, id, key) = (&*self.0.tracker, transaction.get_id(), rand::random());
        let cancellation = Cancellation { tracker, id, key };
        let result = self.wait_for_outcome(transaction, options, Some(key)).await;
        std::mem::forget(cancellation);
        result
    }

    async fn wait_for_outcome(
        &self,
        transaction: Transaction,
        options: SubmitOptions,
        key: Option<u64>,
    ) -> SubmitResult {
        let id = transaction.get_id();
        let deadline = options.deadline.map(Instant::from_std);
        let acquire_permit = self.0.in_flight_permits.clone().acquire_owned();
        let permit = match deadline {
            None => acquire_permit.await,
            Some(deadline) => timeout_at(deadline, acquire_permit).await.map_err(|_| {
                let detail = InFlightLimitReached.to_string();
                Undetermined { id, cause: UndeterminedCause::DeadlineExceeded { detail } }
            })?,
        };
        let permit = permit.expect("the semaphore is never closed");
        let (sender, receiver) = oneshot::channel();
        let filter_result = create_result_filter(&transaction);
        let callback = Box::new(move |result| drop(sender.send(filter_result(result))));
        let waiter = Waiter { deadline, key, permit, callback };
        self.0.tracker.start_submission(transaction, options.fanout, waiter);
        receiver.await.unwrap_or(Err(Undetermined { id, cause: UndeterminedCause::ClientDropped }))
    }

    /// Starts a submission without a task or a future, from any thread.
    ///
    /// Unless this returns an error, `on_result` is called exactly once, possibly before this
    /// returns. It runs on a task of the client, so it must not block or panic.
    pub fn try_submit(
        &self,
        transaction: Transaction,
        options: SubmitOptions,
        on_result: impl FnOnce(SubmitResult) + Send + 'static,
    ) -> Result<(), InFlightLimitReached> {
        let permits = self.0.in_flight_permits.clone();
        let permit = permits.try_acquire_owned().map_err(|_| InFlightLimitReached)?;
        let deadline = options.deadline.map(Instant::from_std);
        let filter_result = create_result_filter(&transaction);
        let callback = Box::new(move |result| on_result(filter_result(result)));
        let waiter = Waiter { deadline, key: None, permit, callback };
        self.0.tracker.start_submission(transaction, options.fanout, waiter);
        Ok(())
    }

    /// Returns a time within 250 ms plus a one-way delay of an honest validator's clock, whatever
    /// the local clock shows. It asks the validators at most once a minute.
    pub async fn get_cluster_time(&self) -> Result<Timestamp, LookupError> {
        self.read_clock(MAX_SAMPLE_AGE, Duration::MAX).await
    }

    /// As [`Self::get_cluster_time`], but up to 2 s less accurate. It waits for a lookup only on
    /// first use, and within seconds of a step of the local clock or a suspension.
    pub async fn estimate_cluster_time(&self) -> Result<Timestamp, LookupError> {
        self.read_clock(MAX_COARSE_SAMPLE_AGE, Duration::MAX).await
    }

    /// Returns [`Self::estimate_cluster_time`] if that needs no lookup.
    pub fn extrapolate_cluster_time(&self) -> Option<Timestamp> {
        self.0.clock.extrapolate_time()
    }

    /// As [`Self::get_cluster_time`], from a measurement that began at most 2 s ago.
    pub async fn measure_cluster_time(&self) -> Result<Timestamp, LookupError> {
        self.read_clock(Duration::from_secs(2), Duration::MAX).await
    }

    /// As [`Self::get_cluster_time`], but it reuses only a measurement that is younger than
    /// `max_age` and took at most `max_duration`.
    pub async fn read_clock(
        &self,
        max_age: Duration,
        max_duration: Duration,
    ) -> Result<Timestamp, LookupError> {
        let ClientState { clock, validators, .. } = &*self.0;
        self.retry_lookup(|| async {
            clock.read_time(validators, max_age, max_duration).await.map(Ok)
        })
        .await
    }

    /// Describes the last failure of every node that has one.
    pub fn describe_failures(&self) -> String {
        self.0.validators.describe_first_failures(usize::MAX)
    }

    /// Yields a description of each failure of a node. A slow reader loses the oldest.
    pub fn subscribe_to_failures(&self) -> broadcast::Receiver<String> {
        self.0.validators.failures.subscribe()
    }

    /// Returns how often this client has left its entry validator and has resent.
    pub fn get_statistics(&self) -> SubmitterStatistics {
        self.0.validators.lock_submitter().0.get_statistics()
    }

    /// Returns the known round trips, for [`ClientConfig::round_trips`] of a later client.
    pub fn get_round_trips(&self) -> HashMap<ValidatorIndex, Duration> {
        let selector = &self.0.validators.lock_submitter().0.selector;
        let find_round_trip = |&validator| Some((validator, selector.get_round_trip(validator)?));
        selector.get_ranking().iter().filter_map(find_round_trip).collect()
    }

    /// Returns what one validator claims about itself, unverified, in a single attempt.
    pub async fn get_status(
        &self,
        validator: ValidatorIndex,
    ) -> Result<ValidatorStatus, LookupError> {
        self.query_validator(validator, Query::Status, |reply| match reply {
            Reply::Status(status) => Some(status),
            _ => None,
        })
        .await
    }

    /// Returns what one validator claims to lack, unverified, in a single attempt.
    pub async fn get_replication_status(
        &self,
        validator: ValidatorIndex,
    ) -> Result<ReplicationStatus, LookupError> {
        self.query_validator(validator, Query::ReplicationStatus, |reply| match reply {
            Reply::ReplicationStatus(status) => Some(status),
            _ => None,
        })
        .await
    }

    /// Returns what one validator claims about all clocks and bonds, unverified, in a single attempt.
    pub async fn get_clock_status(
        &self,
        validator: ValidatorIndex,
    ) -> Result<ClockStatus, LookupError> {
        self.query_validator(validator, Query::ClockStatus, |reply| match reply {
            Reply::ClockStatus(status) => Some(*status),
            _ => None,
        })
        .await
    }

    async fn query_validator<T>(
        &self,
        validator: ValidatorIndex,
        query: Query,
        unwrap_reply: fn(Reply) -> Option<T>,
    ) -> Result<T, LookupError> {
        let link = self.0.validators.iter_links().find(|link| link.validator == validator);
        let link = link.ok_or(LookupError::NoEndpoint(validator))?;
        let endpoint = self.0.validators.find_endpoint(link);
        let address = endpoint.map_err(|_| LookupError::NoEndpoint(validator))?.redact_address();
        let send_query = async {
            loop {
                let move_count = link.get_move_count();
                let reply = link.send_query(query).await;
                if reply.is_some() || link.get_move_count() == move_count {
                    return reply;
                }
            }
        };
        let detail = match timeout(self.0.lookup_timeout, send_query).await {
            Ok(Some(Reply::Failed(error))) => error.to_string(),
            Ok(Some(reply)) => match unwrap_reply(reply) {
                Some(status) => return Ok(status),
                None => "the reply is not a status".to_owned(),
            },
            Ok(None) => link.get_last_failure().unwrap_or("the connection failed".to_owned()),
            Err(_) => format!("no reply within {:?}", self.0.lookup_timeout),
        };

        Err(LookupError::ValidatorFailed { validator, address, detail })
    }

    pub async fn get_transaction(
        &self,
        id: TransactionId,
    ) -> Result<TransactionState, LookupError> {
        self.retry_lookup(|| self.0.validators.look_up_transaction(id, None)).await
    }

    /// As [`Self::get_transaction`], but it needs no credential.
    pub async fn get_held_transaction(
        &self,
        transaction: &Transaction,
    ) -> Result<TransactionState, LookupError> {
        let (id, proof) = (transaction.get_id(), compute_possession_proof(transaction));
        self.retry_lookup(|| self.0.validators.look_up_transaction(id, Some(proof))).await
    }

    /// Returns the verified block at `height`, or a recent one for `None`.
    pub async fn get_block(
        &self,
        height: Option<Height>,
        include_entries: bool,
    ) -> Result<Block, LookupError> {
        if height == Some(Height(0)) {
            return Err(LookupError::GenesisHeight);
        }
        self.retry_lookup(|| self.0.validators.look_up_block(height, include_entries)).await
    }

    /// The height is recent, and not below that of any certificate that this client returned.
    pub async fn get_account(
        &self,
        public_key: PublicKey,
    ) -> Result<StateAtHeight<Account>, LookupError> {
        let create_query = |height| Query::Account { public_key, height };
        match self.retry_state_lookup(|| self.0.validators.look_up_state(create_query)).await? {
            Statement::Account { height, account: value, .. } => {
                Ok(StateAtHeight { height, value })
            }
            _ => unreachable!("the tally accepts only a statement that answers the query"),
        }
    }

    /// The height is chosen as in [`Self::get_account`].
    pub async fn get_auction(
        &self,
        auction_id: AuctionId,
    ) -> Result<StateAtHeight<AuctionSummary>, LookupError> {
        let create_query = |height| Query::Auction { auction_id, height };
        match self.retry_state_lookup(|| self.0.validators.look_up_state(create_query)).await? {
            Statement::Auction { height, auction: value, .. } => {
                Ok(StateAtHeight { height, value })
            }
            _ => unreachable!("the tally accepts only a statement that answers the query"),
        }
    }

    /// Streams verified blocks from `first_height`, or from height 1 if that is 0. Must be called
    /// inside a tokio runtime.
    pub fn stream_blocks(&self, first_height: Height, include_entries: bool) -> BlockStream {
        BlockStream::start(self.0.validators.clone(), first_height, include_entries)
    }

    /// Waits for a block that closes after this call, so that later lookups reflect what another
    /// client has just got certified.
    pub async fn wait_for_current_block(&self) -> Result<(), LookupError> {
        self.record_rules_version(&self.get_block_at(self.get_cluster_time().await?).await?);
        Ok(())
    }

    fn record_rules_version(&self, block: &Block) {
        let is_reached = block.time_votes.rules_version >= RulesVersion::V6;
        self.0.has_rules_version_6.fetch_or(is_reached, Ordering::Relaxed);
    }

    /// Before rules version 6, a validator may run a release that cannot decode the newer queries.
    pub(crate) async fn require_rules_version_6(
        &self,
        feature: &'static str,
    ) -> Result<(), LookupError> {
        let is_reached = || self.0.has_rules_version_6.load(Ordering::Relaxed);
        if !is_reached() {
            self.record_rules_version(&self.get_block(None, false).await?);
        }
        is_reached().then_some(()).ok_or(LookupError::RulesVersionTooLow(feature))
    }

    pub(crate) fn get_validators(&self) -> &Arc<Validators> {
        &self.0.validators
    }

    pub(crate) async fn retry_lookup<T, F: Future<Output = Attempt<T>>>(
        &self,
        attempt_lookup: impl Fn() -> F,
    ) -> Result<T, LookupError> {
        let get_configuration_number = || self.0.validators.get_context().configuration_number;
        let attempts = async {
            let mut attempt_count = 0;
            loop {
                let known_number = get_configuration_number();
                if let Some(result) = attempt_lookup().await {
                    return result;
                }
                // Learning a configuration ends an attempt, and is no failure. A new client does
                // so first on any chain that has had an update.
                if get_configuration_number() != known_number {
                    continue;
                }
                if let Some(error) = self.0.validators.find_permanent_failure() {
                    return Err(error);
                }
                sleep(compute_backoff(MIN_LOOKUP_DELAY, attempt_count, MAX_LOOKUP_DELAY)).await;
                attempt_count += 1;
            }
        };
        let result = timeout(self.0.lookup_timeout, attempts).await;
        result.unwrap_or_else(|_| Err(self.create_timeout_error()))
    }

    pub(crate) fn create_timeout_error(&self) -> LookupError {
        let detail = self.0.validators.describe_failures();
        LookupError::TimedOut { timeout: self.0.lookup_timeout, detail }
    }
}
