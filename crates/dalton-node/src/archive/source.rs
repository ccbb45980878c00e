//! Reading verified blocks from whichever validator or archive node has them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dalton_archive::BlockError;
use dalton_client::{DataStream, DataStreamError, Endpoint};
use dalton_client_protocol::{ARCHIVE_INDEX, DataSelection, QueryError};
use dalton_types::{
    BlockRecord, CommittedBlock, ConfigurationChain, Digest, Height, Signer, Timestamp,
    ValidatorIndex,
};
use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout, timeout_at};

use super::Context;

/// After this time the next source takes over, which spreads the load, and limits the delay that
/// a slow or lying source can cause. It is also the timeout for one block.
const SOURCE_TERM: Duration = Duration::from_secs(30);
const REGISTRY_TIMEOUT: Duration = Duration::from_secs(2);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_DESCRIBED_FAILURES: usize = 4;
/// A block counts as lost once [`NoSource::is_lost`] has held for this long.
pub const LOSS_DELAY: Duration = Duration::from_secs(10);

/// The oldest block that a validator claims to store.
#[derive(Clone, Copy)]
pub struct FirstBlock {
    pub height: Height,
    pub time_ms: Timestamp,
}

#[derive(Debug, thiserror::Error)]
#[error("no source has block {height} ({})", causes.join("; "))]
pub struct NoSource {
    pub height: Height,
    /// Whether every other archive, and validators with more than `f` stake, deny holding the block.
    pub is_lost: bool,
    causes: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("the archive at {address} has not supplied its remaining blocks: {cause}")]
pub struct ArchiveFailure {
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
}

impl<'a> BlockSource<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self { context, open: None }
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
        while let Some(endpoint) = endpoints.pop_front() {
            let read = self.read_from(&endpoint, open.take(), height, &check_record);
            let error = match timeout(SOURCE_TERM, read).await.unwrap_or(Err(SourceError::TimedOut))
            {
                Ok(block) => return Ok(block),
                Err(error) => error,
            };
            tracing::debug!(%height, source = endpoint.address, %error, "cannot read a block");
            causes.push(format!("{}: {error}", endpoint.address));
            let is_denied = matches!(
                error,
                SourceError::Stream(DataStreamError::Refused(QueryError::NotRetained))
            );
            match endpoint.validator {
                ARCHIVE_INDEX => may_be_archived |= !is_denied,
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
        let is_pruned = validators.sum_stake(denying_validators) >= validators.get_witness_stake();
        Err(NoSource { height, is_lost: is_pruned && !may_be_archived, causes })
    }

    async fn read_from(
        &mut self,
        endpoint: &Endpoint,
        open: Option<OpenStream>,
        height: Height,
        check_record: impl Fn(&ConfigurationChain, &BlockRecord) -> Result<(), BlockError>,
    ) -> Result<Arc<CommittedBlock>, SourceError> {
        let Context { client, key, .. } = self.context;
        let (mut stream, opened_at) = match open {
            Some(open) => (open.stream, open.opened_at),
            None => {
                let selection = DataSelection::Blocks { first_height: height };
                (client.open_data_stream(endpoint.clone(), key, selection).await?, Instant::now())
            }
        };
        let block = receive_block(self.context, &mut stream, check_record).await?;
        if block.record.header.height != height {
            return Err(SourceError::Mismatch);
        }
        let (endpoint, next_height) = (endpoint.clone(), height.add_blocks(1));
        self.open = Some(OpenStream { stream, endpoint, next_height, opened_at });
        Ok(Arc::new(block))
    }
}

/// Reads the blocks that one other archive holds intact, for at most [`SOURCE_TERM`] in total.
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

    /// Returns the next certified block of the period, or `None` if the archive holds no more.
    pub async fn read_block(&mut self) -> Result<Option<Arc<CommittedBlock>>, ArchiveFailure> {
        if self.unread_period.is_empty() {
            return Ok(None);
        }
        let result = timeout_at(self.deadline, self.receive_next_block()).await;
        match result.unwrap_or(Err(SourceError::TimedOut)) {
            Ok(block) => Ok(Some(block.into())),
            Err(SourceError::Stream(DataStreamError::Refused(QueryError::NotRetained))) => Ok(None),
            Err(cause) => Err(ArchiveFailure { address: self.endpoint.address.clone(), cause }),
        }
    }

    async fn receive_next_block(&mut self) -> Result<CommittedBlock, SourceError> {
        let Context { client, key, .. } = self.context;
        let mut stream = match self.stream.take() {
            Some(stream) => stream,
            None => {
                let Range { start: start_ms, end: end_ms } = self.unread_period;
                let selection = DataSelection::IntactBlocks { start_ms, end_ms };
                client.open_data_stream(self.endpoint.clone(), key, selection).await?
            }
        };
        let block = receive_block(self.context, &mut stream, verify_certificate).await?;
        let time_ms = block.record.header.time_ms;
        if !self.unread_period.contains(&time_ms) {
            return Err(SourceError::Mismatch);
        }
        (self.unread_period.start, self.stream) = (time_ms.add_ms(1), Some(stream));
        Ok(block)
    }
}

fn verify_certificate(
    configurations: &ConfigurationChain,
    record: &BlockRecord,
) -> Result<(), BlockError> {
    let chain = configurations.find_header_context(&record.header)?;
    Ok(record.proof.verify(chain, &record.header)?)
}

/// `check_record` must authenticate the header.
async fn receive_block(
    Context { client, .. }: &Context,
    stream: &mut DataStream,
    check_record: impl Fn(&ConfigurationChain, &BlockRecord) -> Result<(), BlockError>,
) -> Result<CommittedBlock, SourceError> {
    let record = stream.read_record().await?;
    check_record(&client.get_known_configurations(), &record)?;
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
        if let Ok(Ok(mut entries)) = timeout(REGISTRY_TIMEOUT, self.client.list_archives()).await {
            entries.retain(|entry| entry.public_key != self.key.get_public_key());
            let addresses = entries.into_iter().map(|entry| entry.address).collect();
            self.state.lock().archive_addresses = Some(addresses);
        }
        let mut addresses = self.state.lock().archive_addresses.clone()?;
        addresses.shuffle(&mut rand::rng());
        Some(addresses.into_iter().map(Endpoint::from_archive_address).collect())
    }

    /// Asks all validators at once. The answers are not verified.
    pub(super) async fn list_first_blocks(&self) -> BTreeMap<ValidatorIndex, FirstBlock> {
        let read_first_block = async |endpoint: Endpoint| {
            let index = endpoint.validator;
            let stream =
                self.client.open_data_stream(endpoint, &self.key, DataSelection::FirstRecord);
            let header = stream.await.ok()?.read_record().await.ok()?.header;
            Some((index, FirstBlock { height: header.height, time_ms: header.time_ms }))
        };
        let endpoints = self.client.list_validator_endpoints().into_iter();
        let reads = endpoints.map(|endpoint| timeout(SURVEY_TIMEOUT, read_first_block(endpoint)));
        join_all(reads).await.into_iter().flatten().flatten().collect()
    }
}
