//! How archives and gateways read verified blocks, and snapshots, from one other node.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use dalton_archive::BlockError;
use dalton_client::{Client, DataStream, DataStreamError, Endpoint};
use dalton_client_protocol::{DataSelection, QueryError};
use dalton_types::{
    BlockHeader, BlockRecord, CertificateError, CommittedBlock, ConfigurationChain, Digest, Height,
    SNAPSHOT_CHUNK_BYTES, ValidatorIndex,
};
use futures_util::future::join_all;
use tokio::time::{Instant, timeout};

/// After this time the next source takes over, which spreads the load, and limits the delay that
/// a slow or lying source can cause. It is also the timeout for one block.
pub const SOURCE_TERM: Duration = Duration::from_secs(30);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// They bound what a lying source costs. A million accounts take 71 MB.
const MAX_SNAPSHOT_BYTES: usize = 2 << 30;
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, thiserror::Error)]
pub enum SourceError {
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

impl SourceError {
    pub fn is_not_retained(&self) -> bool {
        matches!(self, Self::Stream(DataStreamError::Refused(QueryError::NotRetained)))
    }
}

/// A source's stream of consecutive blocks.
pub struct OpenStream {
    stream: DataStream,
    pub endpoint: Endpoint,
    next_height: Height,
    opened_at: Instant,
}

impl OpenStream {
    pub fn can_supply_height(&self, height: Height) -> bool {
        self.next_height == height && self.opened_at.elapsed() < SOURCE_TERM
    }
}

/// Continues `open`, or else connects to `endpoint`. `check_record` must authenticate the header.
pub async fn download_block(
    client: &Client,
    endpoint: &Endpoint,
    open: Option<OpenStream>,
    height: Height,
    check_record: impl Fn(&ConfigurationChain, &BlockRecord) -> Result<(), BlockError>,
) -> Result<(Arc<CommittedBlock>, OpenStream), SourceError> {
    let download = async {
        let (mut stream, opened_at) = match open {
            Some(open) => (open.stream, open.opened_at),
            None => {
                let selection = DataSelection::Blocks { first_height: height };
                (client.open_data_stream(endpoint.clone(), selection).await?, Instant::now())
            }
        };
        let record = stream.read_record().await?;
        check_record(&client.get_known_configurations(), &record)?;
        let block = receive_batches(client, &mut stream, record).await?;
        if block.record.header.height != height {
            return Err(SourceError::Mismatch);
        }
        let (endpoint, next_height) = (endpoint.clone(), height.add_blocks(1));
        Ok((Arc::new(block), OpenStream { stream, endpoint, next_height, opened_at }))
    };
    timeout(SOURCE_TERM, download).await.unwrap_or(Err(SourceError::TimedOut))
}

/// Returns whether a chain recovery has discarded `header`, or retired keys have signed it.
pub fn is_outside_term(client: &Client, header: &BlockHeader) -> bool {
    let configurations = client.get_known_configurations();
    matches!(configurations.find_header_context(header), Err(CertificateError::OutsideTerm { .. }))
}

pub fn verify_certificate(
    configurations: &ConfigurationChain,
    record: &BlockRecord,
) -> Result<(), BlockError> {
    let chain = configurations.find_header_context(&record.header)?;
    Ok(record.proof.verify(chain, &record.header)?)
}

/// The header of `record` must be authenticated.
pub async fn receive_batches(
    client: &Client,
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

/// The caller must verify the bytes.
pub async fn download_snapshot(
    client: &Client,
    endpoint: Endpoint,
    height: Height,
) -> Result<Vec<u8>, Box<dyn Error>> {
    let download = async {
        let selection = DataSelection::Snapshot { height };
        let mut stream = client.open_data_stream(endpoint, selection).await?;
        let mut bytes = Vec::new();
        while bytes.len() < MAX_SNAPSHOT_BYTES {
            let chunk = stream.read_chunk().await?;
            bytes.extend(&chunk);
            if chunk.len() < SNAPSHOT_CHUNK_BYTES {
                return Ok::<_, Box<dyn Error>>(bytes);
            }
        }
        Err(format!("snapshot {height} has more than {MAX_SNAPSHOT_BYTES} bytes").into())
    };
    timeout(DOWNLOAD_TIMEOUT, download).await?
}

/// Asks all of the client's validators or gateways at once.
pub async fn query_sources<T>(
    client: &Client,
    selection: DataSelection,
    read_answer: impl AsyncFn(DataStream) -> Result<T, DataStreamError>,
) -> Vec<(ValidatorIndex, T)> {
    let query_validator = async |endpoint: Endpoint| {
        let index = endpoint.validator;
        let stream = client.open_data_stream(endpoint, selection).await;
        Some((index, read_answer(stream.ok()?).await.ok()?))
    };
    let endpoints = client.list_validator_endpoints().into_iter();
    let reads = endpoints.map(|endpoint| timeout(SURVEY_TIMEOUT, query_validator(endpoint)));
    join_all(reads).await.into_iter().flatten().flatten().collect()
}
