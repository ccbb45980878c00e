//! Queries and connections to the host's client server. Each lasts for one HTTP request, so dropping
//! a request cancels its work in the host.

use dalton_admission::{DECODED_SIZE_FACTOR, MemoryReservation};
use dalton_client_protocol::{
    ARCHIVE_INDEX, FrameReader, Hello, MAX_RESPONSE_BYTES, ProtocolError, Query, QueryError, Reply,
    Response, encode_frame,
};
use dalton_types::{Height, ValidatorIndex, ValidatorStatus, get_encoded_size};
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::oneshot;

use crate::error::{ApiError, ErrorCode};
use crate::{Adapter, AdapterRequest, Pipe};

const PIPE_BYTES: usize = 64 << 10;

pub struct Session {
    pub reader: SessionReader,
    pub writer: SessionWriter,
}

pub struct SessionReader {
    frames: FrameReader<ReadHalf<Pipe>>,
    buffer_memory: MemoryReservation,
    /// The caller may keep a reply until it reads the next.
    reply_memory: MemoryReservation,
    /// Read with the first response, which saves a round trip between threads.
    expected_hello: Option<Hello>,
    host: ValidatorIndex,
}

pub struct SessionWriter(WriteHalf<Pipe>);

impl Adapter {
    pub(crate) async fn open_session(&self) -> Result<Session, ApiError> {
        let (stream, host_stream) = Pipe::create_pair(&self.origin, PIPE_BYTES);
        let (reader, writer) = tokio::io::split(stream);
        let chain_id = self.config.configurations.get_latest().chain_id;
        let (hello, mut writer) =
            (Hello::new(chain_id, self.config.validator), SessionWriter(writer));
        writer.write_frames(&encode_frame(&hello)).await?;
        self.send_request(AdapterRequest::Connection { stream: host_stream, login: self.login })
            .await?;
        let reader = SessionReader {
            frames: FrameReader::new(reader, MAX_RESPONSE_BYTES),
            buffer_memory: self.origin.reserve_memory(0),
            reply_memory: self.origin.reserve_memory(0),
            expected_hello: Some(hello),
            host: self.config.validator,
        };
        Ok(Session { reader, writer })
    }

    pub(crate) async fn send_query(&self, query: Query) -> Result<Reply, ApiError> {
        if matches!(
            query,
            Query::Block { include_entries: true, .. }
                | Query::BlockContent { .. }
                | Query::AuctionHistory { .. }
                | Query::AccountStatement { .. }
        ) {
            self.memory.reserve_block().await?;
        }
        let (reply_sender, reply_receiver) = oneshot::channel();
        self.send_request(AdapterRequest::Query { query, login: self.login, reply_sender }).await?;
        let result = reply_receiver.await.map_err(|_| ProtocolError::Closed)?;
        let (reply, reservation) =
            result.map_err(|error| describe_query_error(self.config.validator, error))?;
        self.memory.keep_reply(reservation);
        Ok(reply)
    }

    pub(crate) async fn send_request(&self, request: AdapterRequest) -> Result<(), ProtocolError> {
        self.requests.send((request, self.origin.clone())).await.map_err(|_| ProtocolError::Closed)
    }

    pub(crate) async fn get_status(&self) -> Result<ValidatorStatus, ApiError> {
        match self.send_query(Query::Status).await? {
            Reply::Status(status) => Ok(status),
            _ => Err(describe_unexpected_response()),
        }
    }

    /// Fails unless the host is current, because its height and clock could be stale.
    pub(crate) async fn get_current_status(&self) -> Result<ValidatorStatus, ApiError> {
        let status = self.get_status().await?;
        if status.validator == ARCHIVE_INDEX {
            let message = "an archive node holds no current state or time; ask a validator";
            return Err(ErrorCode::NotRetained.with_message(message));
        }
        Ok(status.is_current.then_some(status).ok_or(QueryError::Unavailable)?)
    }

    /// `None` is the last committed height.
    pub(crate) async fn resolve_height(&self, height: Option<Height>) -> Result<Height, ApiError> {
        match height {
            Some(height) => Ok(height),
            None => Ok(self.get_current_status().await?.committed_height),
        }
    }
}

impl SessionWriter {
    pub async fn write_frames(&mut self, frames: &[u8]) -> Result<(), ApiError> {
        Ok(self.0.write_all(frames).await.map_err(ProtocolError::from)?)
    }
}

impl SessionReader {
    /// Cancel safe.
    pub async fn read_response(&mut self) -> Result<Response, ApiError> {
        if let Some(hello) = self.expected_hello {
            self.frames.read_hello(&hello).await?;
            self.expected_hello = None;
        }
        self.reply_memory.set_size(0);
        let response = self
            .frames
            .read_counted_frame(|size_bytes| self.buffer_memory.set_size(size_bytes))
            .await?;
        if let Response::Reply { reply, .. } = &response {
            self.reply_memory.set_size(DECODED_SIZE_FACTOR * get_encoded_size(reply));
        }
        match response {
            Response::Closing { reason } => Err(ErrorCode::Unavailable.with_message(reason)),
            response => Ok(response),
        }
    }

    pub async fn read_reply(&mut self) -> Result<Reply, ApiError> {
        match self.read_response().await? {
            Response::Reply { reply: Reply::Failed(error), .. } => {
                Err(describe_query_error(self.host, error))
            }
            Response::Reply { reply, .. } => Ok(reply),
            _ => Err(describe_unexpected_response()),
        }
    }
}

fn describe_query_error(host: ValidatorIndex, error: QueryError) -> ApiError {
    let archive_message = (host == ARCHIVE_INDEX).then(|| error.describe_for_archive());
    let error = ApiError::from(error);
    ApiError { message: archive_message.unwrap_or(error.message), code: error.code }
}

pub fn describe_unexpected_response() -> ApiError {
    ErrorCode::Unavailable.with_message("the node's client server sent an unexpected response")
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dalton_admission::{HTTP_BLOCKS_PER_ADDRESS, Origins};
    use dalton_client::SharedConfigurations;
    use dalton_types::testing::TestChain;
    use futures_util::FutureExt;
    use tokio::sync::{Semaphore, mpsc};

    use super::*;
    use crate::memory::{MAX_LOADED_BLOCK_COUNT, MemoryBudget};

    #[tokio::test]
    async fn a_burst_of_requests_loads_few_blocks_at_once() {
        for (address_count, expected) in
            [(1, HTTP_BLOCKS_PER_ADDRESS), (100, MAX_LOADED_BLOCK_COUNT)]
        {
            let (requests, host) = mpsc::channel(100);
            let (origins, slots) =
                (Origins::default(), Arc::new(Semaphore::new(MAX_LOADED_BLOCK_COUNT)));
            let TestChain { genesis, context, .. } = TestChain::new(&[1], 0);
            let config = Arc::new(crate::AdapterConfig {
                genesis,
                configurations: SharedConfigurations::new(context),
                validator: ValidatorIndex(0),
                node_key: dalton_types::PublicKey::ZERO,
                regions: Default::default(),
                max_connections: 100,
                origins: origins.clone(),
                tls: None,
            });
            let request_block = |index: u8| {
                let origin = origins.create_origin(
                    [127, 0, 0, index % address_count].into(),
                    std::time::Instant::now(),
                );
                let adapter = Adapter {
                    config: config.clone(),
                    requests: requests.clone(),
                    login: None,
                    bid_wait: None,
                    memory: MemoryBudget::new(slots.clone(), origin.clone()).into(),
                    origin,
                    worker: tokio::runtime::Handle::current(),
                };
                let query = Query::BlockContent { height: Height(1), first_index: Some(0) };
                assert!(
                    tokio::task::unconstrained(adapter.send_query(query)).now_or_never().is_none()
                );
                adapter
            };
            let adapters: Vec<_> = (0..100).map(request_block).collect();
            assert_eq!(host.len(), expected);
            let header =
                adapters[99].send_query(Query::Block { height: None, include_entries: false });
            assert!(tokio::task::unconstrained(header).now_or_never().is_none());
            assert_eq!(host.len(), expected + 1);
        }
    }
}
