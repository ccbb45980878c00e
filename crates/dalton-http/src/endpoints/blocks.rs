//! Blocks, singly and as server-sent events.

use std::convert::Infallible;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderMap;
use bytes::Bytes;
use dalton_admission::Resource;
use dalton_client_protocol::{Block, Query, Reply, Request, encode_frame};
use dalton_types::{
    BlockContent, BlockEntry, BlockVotes, CertifiedHeader, EventProof, Height, ProvenTransaction,
};
use futures_util::{StreamExt, stream};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Adapter;
use crate::error::{ApiError, ErrorBody, ErrorCode};
use crate::json::append_json;
use crate::session::{Session, describe_unexpected_response};

/// A stream without a block for this long sends a comment, so that proxies keep it open.
pub(super) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, JsonSchema)]
pub struct BlockAnswer {
    /// The number of the configuration that certifies the block.
    configuration_number: u64,
    block: Arc<CertifiedHeader>,
    time_votes: Arc<BlockVotes>,
    /// Null unless `include_entries` is set.
    entries: Option<Vec<BlockEntry>>,
    /// All ledger events of the block. Null unless `include_events` is set.
    events: Option<Vec<EventProof>>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BlockParameters {
    height: NonZeroU64,
    #[serde(default)]
    include_entries: bool,
    #[serde(default)]
    include_events: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LatestBlockParameters {
    #[serde(default)]
    include_entries: bool,
    #[serde(default)]
    include_events: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StreamParameters {
    /// The default is the next block. A `Last-Event-ID` header takes precedence.
    first_height: Option<NonZeroU64>,
    #[serde(default)]
    include_entries: bool,
    #[serde(default)]
    include_events: bool,
}

impl Adapter {
    pub(super) async fn load_content(&self, query: Query) -> Result<BlockContent, ApiError> {
        match self.send_query(query).await? {
            Reply::BlockContents(contents) => contents.into_iter().next(),
            _ => None,
        }
        .ok_or_else(describe_unexpected_response)
    }

    pub(super) async fn load_events(&self, height: Height) -> Result<BlockContent, ApiError> {
        self.load_content(Query::BlockContent { height, first_index: None }).await
    }

    pub(super) async fn describe_block(
        &self,
        reply: Reply,
        include_events: bool,
    ) -> Result<BlockAnswer, ApiError> {
        let Reply::Block(Block { certified: block, time_votes, entries }) = reply else {
            return Err(describe_unexpected_response());
        };
        let configuration_number = self.find_proofs(&block)?.len() as u64;
        let mut events = include_events.then(Vec::new);
        if include_events && block.header.has_events() {
            let content = self.load_events(block.header.height).await?;
            events = content.events.map(|events| events.prove_events(|_| true));
        }
        Ok(BlockAnswer { configuration_number, block, time_votes, entries, events })
    }

    /// Returns the next event and the session.
    async fn read_block_event(
        self: &Arc<Self>,
        mut session: Session,
        include_events: bool,
    ) -> Result<(Bytes, Session), ApiError> {
        let adapter = self.clone();
        self.run_on_worker(async move {
            let Ok(reply) = timeout(KEEPALIVE_INTERVAL, session.reader.read_reply()).await else {
                return Ok((Bytes::from_static(b":\n\n"), session));
            };
            let answer = adapter.describe_block(reply?, include_events).await?;
            adapter.origin.yield_thread(Resource::HttpWorker).await;
            let fields = format!("event: block\nid: {}", answer.block.header.height);
            Ok((adapter.memory.count_bytes(encode_event(&fields, &answer))?, session))
        })
        .await
    }
}

pub async fn get_block(
    adapter: Arc<Adapter>,
    BlockParameters { height, include_entries, include_events }: BlockParameters,
) -> Result<BlockAnswer, ApiError> {
    let query = Query::Block { height: Some(Height(height.get())), include_entries };
    adapter.describe_block(adapter.send_query(query).await?, include_events).await
}

pub async fn get_latest_block(
    adapter: Arc<Adapter>,
    LatestBlockParameters { include_entries, include_events }: LatestBlockParameters,
) -> Result<BlockAnswer, ApiError> {
    let reply = adapter.send_query(Query::Block { height: None, include_entries }).await?;
    adapter.describe_block(reply, include_events).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TransactionsParameters {
    height: NonZeroU64,
    #[serde(default)]
    first_index: u32,
}

#[derive(Serialize, JsonSchema)]
pub struct TransactionsAnswer {
    configuration_number: u64,
    block: Arc<CertifiedHeader>,
    /// At most 1,024, in block order.
    transactions: Vec<ProvenTransaction>,
}

pub async fn list_transactions(
    adapter: Arc<Adapter>,
    TransactionsParameters { height, first_index }: TransactionsParameters,
) -> Result<TransactionsAnswer, ApiError> {
    let query =
        Query::BlockContent { height: Height(height.get()), first_index: Some(first_index) };
    let BlockContent { certified: block, transactions, .. } = adapter.load_content(query).await?;
    let configuration_number = adapter.find_proofs(&block)?.len() as u64;
    Ok(TransactionsAnswer { configuration_number, block, transactions })
}

pub async fn stream_blocks(
    adapter: Arc<Adapter>,
    StreamParameters { first_height, include_entries, include_events }: StreamParameters,
    headers: HeaderMap,
) -> Result<Body, ApiError> {
    let last_height = parse_last_event_id(&headers, "a block height")?.map(Height);
    let last_height = last_height.or(first_height.map(|height| Height(height.get() - 1)));
    let first_height = adapter.resolve_height(last_height).await?.add_blocks(1);
    let mut session = adapter.open_session().await?;
    let request = Request::StreamBlocks { request_id: 0, first_height, include_entries };
    session.writer.write_frames(&encode_frame(&request)).await?;
    create_event_body(session, move |session| {
        let adapter = adapter.clone();
        async move { adapter.read_block_event(session, include_events).await }
    })
    .await
}

/// Sends what `read_events` returns until it fails. A stream that cannot start fails with an HTTP status.
pub(super) async fn create_event_body<S: Send + 'static, F>(
    state: S,
    read_events: impl Fn(S) -> F + Send + 'static,
) -> Result<Body, ApiError>
where
    F: Future<Output = Result<(Bytes, S), ApiError>> + Send + 'static,
{
    let (first_events, state) = read_events(state).await?;
    let later_events = stream::unfold(Some(state), move |state| {
        let read = state.map(&read_events);
        async move {
            Some(match read?.await {
                Ok((events, state)) => (events, Some(state)),
                Err(error) => (encode_event("event: failure", &ErrorBody { error }).into(), None),
            })
        }
    });
    Ok(Body::from_stream(stream::iter([first_events]).chain(later_events).map(Ok::<_, Infallible>)))
}

pub(super) fn parse_last_event_id<T: std::str::FromStr>(
    headers: &HeaderMap,
    expected: &str,
) -> Result<Option<T>, ApiError> {
    let Some(value) = headers.get("last-event-id") else { return Ok(None) };
    value.to_str().ok().and_then(|text| text.parse().ok()).map(Some).ok_or_else(|| {
        let message = format!("header Last-Event-ID is {value:?}; it must be {expected}");
        ErrorCode::InvalidRequest.with_message(message)
    })
}

/// Compact JSON has no line break, so it is one `data` field.
pub(super) fn encode_event(fields: &str, data: &impl Serialize) -> Vec<u8> {
    let mut event = format!("{fields}\ndata: ").into_bytes();
    append_json(&mut event, data);
    event.extend(b"\n\n");
    event
}
