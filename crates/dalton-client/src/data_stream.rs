//! Whole blocks and snapshots, as an archive node reads them from a validator or another archive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dalton_types::{Batch, BatchId, BlockRecord, HeightRange, ValidatorIndex};

use tokio::time::timeout;

use crate::Endpoint;
use crate::connection::{Connection, ConnectionError};
use crate::protocol::{DataPart, DataSelection, QueryError, Reply, Request, Response};
use crate::validators::Validators;

const PART_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum DataStreamError {
    #[error("{0}")]
    Connection(String),
    #[error(transparent)]
    Refused(QueryError),
    #[error("the stream holds another part than the expected one")]
    UnexpectedPart,
}

impl From<ConnectionError> for DataStreamError {
    fn from(error: ConnectionError) -> Self {
        Self::Connection(error.to_string())
    }
}

/// The caller must verify records and chunks. After an error the stream is unusable.
pub struct DataStream {
    connection: Connection,
    endpoint: Endpoint,
    validators: Arc<Validators>,
}

impl DataStream {
    pub(crate) async fn open(
        validators: Arc<Validators>,
        endpoint: Endpoint,
        selection: DataSelection,
    ) -> Result<Self, DataStreamError> {
        let context = &validators.genesis_context;
        let request = Request::StreamData { request_id: 0, selection };
        let connection = Connection::open_with_request(
            context.chain_id,
            &endpoint,
            &validators.transport,
            &request,
        )
        .await?;
        Ok(Self { connection, endpoint, validators })
    }

    /// Adds the proof of the record's configuration to the client's, if the source has it.
    pub async fn read_record(&mut self) -> Result<BlockRecord, DataStreamError> {
        let DataPart::Record(record) = self.read_part().await? else {
            return Err(DataStreamError::UnexpectedPart);
        };
        let Validators { configurations, transport, .. } = &*self.validators;
        if configurations.get_chain().find_context(record.header.configuration_hash).is_err() {
            configurations.fetch_proofs(&self.endpoint, transport).await?;
        }
        Ok(*record)
    }

    /// Returns the next batch if it has `id` and the payload that `id` names.
    pub async fn read_batch(&mut self, id: BatchId) -> Result<Arc<Batch>, DataStreamError> {
        match self.read_part().await? {
            DataPart::Batch(batch) if batch.id == id && batch.matches_id() => Ok(batch),
            _ => Err(DataStreamError::UnexpectedPart),
        }
    }

    pub async fn read_chunk(&mut self) -> Result<Bytes, DataStreamError> {
        match self.read_part().await? {
            DataPart::Chunk(chunk) => Ok(chunk),
            _ => Err(DataStreamError::UnexpectedPart),
        }
    }

    pub async fn read_prunable_ranges(
        &mut self,
    ) -> Result<BTreeMap<ValidatorIndex, HeightRange>, DataStreamError> {
        match self.read_part().await? {
            DataPart::PrunableRanges(ranges) => Ok(ranges),
            _ => Err(DataStreamError::UnexpectedPart),
        }
    }

    async fn read_part(&mut self) -> Result<DataPart, DataStreamError> {
        let response = timeout(PART_TIMEOUT, self.connection.reader.read_frame()).await;
        let response = response.map_err(|_| ConnectionError::TimedOut(PART_TIMEOUT))?;
        match response? {
            Response::Reply { reply: Reply::Data(part), .. } => Ok(part),
            Response::Reply { reply: Reply::Failed(error), .. } => {
                Err(DataStreamError::Refused(error))
            }
            Response::Closing { reason } => Err(ConnectionError::from_closing(&reason).into()),
            _ => Err(DataStreamError::UnexpectedPart),
        }
    }
}
