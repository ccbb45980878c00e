//! Reading verified blocks from whichever validator or archive node has them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dalton_archive::BlockError;
use dalton_client::{DataStream, DataStreamError, Endpoint};
use dalton_client_protocol::{ARCHIVE_INDEX, DataSelection, QueryError};
use dalton_types::{
    BlockHeader, BlockRecord, CommittedBlock, ConfigurationChain, Digest, Height, HeightRange,
    Signer, Timestamp, ValidatorIndex,
};
use futures_util::future::{join_all, try_join};
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout, timeout_at};

use crate::Context;
use crate::confirmation::CONFIRMATION_LIFETIME;

/// After this time the next source takes over, which spreads the load, and limits the delay that
/// a slow or lying source can cause. It is also the timeout for one block.
const SOURCE_TERM: Duration = Duration::from_secs(30);
const REGISTRY_TIMEOUT: Duration = Duration::from_secs(2);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_DESCRIBED_FAILURES: usize = 4;
/// How long validators must deny holding a block before it counts as lost.
const LOSS_DELAY: Duration = Duration::from_secs(10);
/// How long an archive that does not answer can delay that. A wrong verdict endangers no block: no
/// confirmation's ranges include it, the node keeps asking for it, and `validator submit` does not
/// count a store that reports a loss.
pub const SILENT_ARCHIVE_DELAY: Duration = Duration::from_secs(120);

#[derive(Debug, thiserror::Error)]
#[error("no source has block {height} ({})", causes.join("; "))]
pub struct NoSource {
    pub height: Height,
    /// Whether validators with more than `f` stake deny holding the block.
    pub is_denied: bool,
    /// Whether an active archive has not denied it.
    may_be_archived: bool,
    causes: Vec<String>,
}

impl NoSource {
    /// `denied_since` is the time since which every attempt has had `is_denied`.
    pub fn is_lost(&self, denied_since: Instant) -> bool {
        denied_since.elapsed()
            >= if self.may_be_archived { SILENT_ARCHIVE_DELAY } else { LOSS_DELAY }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the node at {address} has not supplied its remaining blocks: {cause}")]
pub struct SourceFailure {
    address: String,
    cause: SourceError,
}

#[derive(Debug, thiserror::Error)]
enum SourceError {
    #[error(transparent)]
    Stream(#[from] DataStreamError),
    #[error(transparent)]
    InvalidBlock(#[from] BlockError),
    #[error(
        "the block has another height or time than requested, or content that does not match its header"
    )]
    Mismatch,
    #[error("the block took longer than {SOURCE_TERM:?}")]
    TimedOut,
}

struct OpenStream {
    stream: DataStream,
    endpoint: Endpoint,
    next_height: Height,
    opened_at: Instant,
}

pub struct BlockSource<'a> {
    context: &'a Context,
    open: Option<OpenStream>,
    /// Whether it fetches the validators' configuration proofs before it opens a stream.
    refreshes_proofs: bool,
}

impl<'a> BlockSource<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self { context, open: None, refreshes_proofs: false }
    }

    /// A validator that has missed a chain recovery serves discarded blocks, and they verify until
    /// the recovery's proof is known.
    pub fn for_new_blocks(context: &'a Context) -> Self {
        Self { refreshes_proofs: true, ..Self::new(context) }
    }

    pub async fn read_certified_block(
        &mut self,
        height: Height,
    ) -> Result<Arc<CommittedBlock>, NoSource> {
        self.read_block(height, verify_certificate).await
    }

    /// Tries each source once. `check_record` must authenticate the header.
    pub async fn read_block(
        &mut self,
        height: Height,
        check_record: impl Fn(&ConfigurationChain, &BlockRecord) -> Result<(), BlockError>,
    ) -> Result<Arc<CommittedBlock>, NoSource> {
        let mut open = self
            .open
            .take()
            .filter(|open| open.next_height == height && open.opened_at.elapsed() < SOURCE_TERM);
        let mut endpoints = self.context.client.list_validator_endpoints();
        endpoints.shuffle(&mut rand::rng());
        let mut endpoints: VecDeque<_> =
            open.iter().map(|open| open.endpoint.clone()).chain(endpoints).collect();
        let (mut causes, mut has_archives) = (Vec::new(), false);
        let (mut denying_validators, mut may_be_archived) = (BTreeSet::new(), false);
        let mut needs_refresh = self.refreshes_proofs;
        while let Some(endpoint) = endpoints.pop_front() {
            if open.is_none() && std::mem::take(&mut needs_refresh) {
                self.context.client.refresh_configurations().await;
            }
            let read = self.read_from(&endpoint, open.take(), height, &check_record);
            let error = match timeout(SOURCE_TERM, read).await.unwrap_or(Err(SourceError::TimedOut))
            {
                Ok(block) => return Ok(block),
                Err(error) => error,
            };
            tracing::debug!(%height, source = endpoint.redact_address(), %error, "cannot read a block");
            causes.push(format!("{}: {error}", endpoint.redact_address()));
            let is_denied = matches!(
                error,
                SourceError::Stream(DataStreamError::Refused(QueryError::NotRetained))
            );
            match endpoint.validator {
                ARCHIVE_INDEX => {
                    may_be_archived |= !is_denied && self.context.is_active_archive(&endpoint)
                }
                index if is_denied => drop(denying_validators.insert(index)),
                _ => {}
            }
            // What one validator has pruned, the others probably have too.
            let is_pruned = !denying_validators.is_empty();
            if !has_archives && (is_pruned || endpoints.is_empty()) {
                let archives = self.context.list_archives().await;
                has_archives = true;
                may_be_archived = archives.is_none();
                archives.into_iter().flatten().for_each(|next| endpoints.push_front(next));
            }
        }
        causes.truncate(MAX_DESCRIBED_FAILURES);
        let configurations = self.context.client.get_known_configurations();
        let validators = &configurations.get_latest().validators;
        let is_denied = validators.sum_stake(denying_validators) >= validators.get_witness_stake();
        Err(NoSource { height, is_denied, may_be_archived, causes })
    }

    async fn read_from(
        &mut self,
        endpoint: &Endpoint,
        open: Option<OpenStream>,
        height: Height,
        check_record: impl Fn(&ConfigurationChain, &BlockRecord) -> Result<(), BlockError>,
    ) -> Result<Arc<CommittedBlock>, SourceError> {
        let client = &self.context.client;
        let (mut stream, opened_at) = match open {
            Some(open) => (open.stream, open.opened_at),
            None => {
                let selection = DataSelection::Blocks { first_height: height };
                (client.open_data_stream(endpoint.clone(), selection).await?, Instant::now())
            }
        };
        let record = stream.read_record().await?;
        check_record(&client.get_known_configurations(), &record)?;
        let block = receive_batches(self.context, &mut stream, record).await?;
        if block.record.header.height != height {
            return Err(SourceError::Mismatch);
        }
        let (endpoint, next_height) = (endpoint.clone(), height.add_blocks(1));
        self.open = Some(OpenStream { stream, endpoint, next_height, opened_at });
        Ok(Arc::new(block))
    }
}

/// Reads the blocks that one source holds intact, for at most [`SOURCE_TERM`] in total.
pub struct IntactBlockReader<'a> {
    context: &'a Context,
    endpoint: Endpoint,
    deadline: Instant,
    unread_period: Range<Timestamp>,
    stream: Option<DataStream>,
}

impl<'a> IntactBlockReader<'a> {
    pub fn new(context: &'a Context, endpoint: Endpoint) -> Self {
        let (deadline, unread_period) = (Instant::now() + SOURCE_TERM, Timestamp(0)..Timestamp(0));
        Self { context, endpoint, deadline, unread_period, stream: None }
    }

    pub fn select_period(&mut self, period: Range<Timestamp>) {
        (self.unread_period, self.stream) = (period, None);
    }

    /// Returns the next certified block of the period, or `None` if the source holds no more.
    pub async fn read_block(&mut self) -> Result<Option<Arc<CommittedBlock>>, SourceFailure> {
        let context = self.context;
        let Some((record, mut stream)) = self.read_record().await? else { return Ok(None) };
        let result = timeout_at(self.deadline, receive_batches(context, &mut stream, record)).await;
        self.stream = Some(stream);
        let block = result.unwrap_or(Err(SourceError::TimedOut));
        block.map(|block| Some(block.into())).map_err(|cause| self.create_failure(cause))
    }

    /// Returns the header of the first certified block of `period` that the source holds.
    pub async fn find_first_header(
        mut self,
        period: Range<Timestamp>,
    ) -> Result<Option<BlockHeader>, SourceFailure> {
        self.select_period(period);
        Ok(self.read_record().await?.map(|(record, _)| record.header))
    }

    async fn read_record(&mut self) -> Result<Option<(BlockRecord, DataStream)>, SourceFailure> {
        if self.unread_period.is_empty() {
            return Ok(None);
        }
        let result = timeout_at(self.deadline, self.receive_record()).await;
        match result.unwrap_or(Err(SourceError::TimedOut)) {
            Err(SourceError::Stream(DataStreamError::Refused(QueryError::NotRetained))) => Ok(None),
            result => result.map(Some).map_err(|cause| self.create_failure(cause)),
        }
    }

    async fn receive_record(&mut self) -> Result<(BlockRecord, DataStream), SourceError> {
        let client = &self.context.client;
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => {
                let Range { start: start_ms, end: end_ms } = self.unread_period;
                let selection = DataSelection::IntactBlocks { start_ms, end_ms };
                client.open_data_stream(self.endpoint.clone(), selection).await?
            }
        };
        let record = stream.read_record().await?;
        verify_certificate(&client.get_known_configurations(), &record)?;
        if !self.unread_period.contains(&record.header.time_ms) {
            return Err(SourceError::Mismatch);
        }
        self.unread_period.start = record.header.time_ms.add_ms(1);
        Ok((record, stream))
    }

    fn create_failure(&self, cause: SourceError) -> SourceFailure {
        SourceFailure { address: self.endpoint.redact_address(), cause }
    }
}

pub fn verify_certificate(
    configurations: &ConfigurationChain,
    record: &BlockRecord,
) -> Result<(), BlockError> {
    let chain = configurations.find_header_context(&record.header)?;
    Ok(record.proof.verify(chain, &record.header)?)
}

/// The header of `record` must be authenticated.
async fn receive_batches(
    Context { client, .. }: &Context,
    stream: &mut DataStream,
    record: BlockRecord,
) -> Result<CommittedBlock, SourceError> {
    // The certified batch list bounds what is buffered.
    if Digest::hash_value(&record.batches) != record.header.batches_hash {
        return Err(SourceError::Mismatch);
    }
    let mut batches = Vec::with_capacity(record.batches.len());
    for batch in &record.batches {
        batches.push(stream.read_batch(batch.id).await?);
    }
    let chain_id = client.get_context().chain_id;
    let assemble = move || CommittedBlock::assemble(chain_id, record, batches);
    let block = tokio::task::spawn_blocking(assemble).await.ok().flatten();
    block.ok_or(SourceError::Mismatch)
}

impl Context {
    /// Returns the other registered archives, or `None` if the validators have never listed them.
    pub(super) async fn list_archives(&self) -> Option<Vec<Endpoint>> {
        let read_registry =
            try_join(self.client.list_archives(), self.client.estimate_cluster_time());
        if let Ok(Ok((mut entries, now_ms))) = timeout(REGISTRY_TIMEOUT, read_registry).await {
            entries.retain(|entry| entry.public_key != self.key.get_public_key());
            let min_expiry_ms = now_ms
                .subtract_ms((SILENT_ARCHIVE_DELAY - CONFIRMATION_LIFETIME).as_millis() as u64);
            let archives = entries.into_iter().map(|entry| {
                (
                    entry.address,
                    entry.confirmation.is_some_and(|last| last.expiry_ms >= min_expiry_ms),
                )
            });
            self.state.lock().other_archives = Some(archives.collect());
        }
        let mut archives = self.state.lock().other_archives.clone()?;
        archives.shuffle(&mut rand::rng());
        Some(
            archives
                .into_iter()
                .map(|(address, _)| Endpoint::from_archive_address(address))
                .collect(),
        )
    }

    /// Returns whether `endpoint` is an archive that has confirmed within [`SILENT_ARCHIVE_DELAY`].
    /// One that has stopped thus causes that delay once, and not once per loss.
    pub(super) fn is_active_archive(&self, endpoint: &Endpoint) -> bool {
        (self.state.lock().other_archives.iter().flatten())
            .any(|(address, is_active)| *address == endpoint.address && *is_active)
    }

    /// Returns the time of the oldest block that each validator claims to store.
    pub(super) async fn list_first_times(&self) -> BTreeMap<ValidatorIndex, Timestamp> {
        let read_time =
            async |mut stream: DataStream| Ok(stream.read_record().await?.header.time_ms);
        self.query_validators(DataSelection::FirstRecord, read_time).await.into_iter().collect()
    }

    /// Returns the unverified prunable range of each validator. That of one which does not answer
    /// comes from a random peer, so a faulty peer can only delay its pruning.
    pub(super) async fn list_prunable_ranges(&self) -> BTreeMap<ValidatorIndex, HeightRange> {
        let read_ranges = async |mut stream: DataStream| stream.read_prunable_ranges().await;
        let mut answers = self.query_validators(DataSelection::PrunableRanges, read_ranges).await;
        answers.shuffle(&mut rand::rng());
        let find_range = |index| {
            let own_answer = answers.iter().find(|(sender, _)| *sender == index);
            let range =
                own_answer.into_iter().chain(&answers).find_map(|(_, ranges)| ranges.get(&index));
            Some((index, *range?))
        };
        let configurations = self.client.get_known_configurations();
        let index_count = configurations.get_latest().validators.get_count() as u16;
        (0..index_count).map(ValidatorIndex).filter_map(find_range).collect()
    }

    /// Asks all validators at once.
    async fn query_validators<T>(
        &self,
        selection: DataSelection,
        read_answer: impl AsyncFn(DataStream) -> Result<T, DataStreamError>,
    ) -> Vec<(ValidatorIndex, T)> {
        let query_validator = async |endpoint: Endpoint| {
            let index = endpoint.validator;
            let stream = self.client.open_data_stream(endpoint, selection).await;
            Some((index, read_answer(stream.ok()?).await.ok()?))
        };
        let endpoints = self.client.list_validator_endpoints().into_iter();
        let reads = endpoints.map(|endpoint| timeout(SURVEY_TIMEOUT, query_validator(endpoint)));
        join_all(reads).await.into_iter().flatten().flatten().collect()
    }
}
