//! Registers each handler with the router and the OpenAPI description in one call, so that neither
//! can have an endpoint, a parameter or a field that the other lacks.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, RawQuery};
use axum::http::{HeaderMap, Method, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};
use bytes::Bytes;
use dalton_admission::{Penalty, Resource, Thread};
use futures_util::{StreamExt, stream};
use schemars::JsonSchema;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use crate::Adapter;
use crate::bid_detection::contains_bid;
use crate::error::{ApiError, ErrorCode};
use crate::json::encode_json;
use crate::memory::{BodyReservation, RequestScope};
use crate::openapi::{Description, Operation};

const MAX_BODY_BYTES: usize = 8 << 20;
/// A larger submission goes to the worker. 100 sealed bids take 75 KB.
const MAX_SMALL_BODY_BYTES: usize = 128 << 10;
/// A submission up to this size, such as one bid, never waits for the commit of another. The limit
/// on connections bounds their total.
const MAX_UNQUEUED_BODY_BYTES: usize = 2 << 10;
const SUBMISSION_QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);

type PathParameters = Result<Path<Vec<(String, String)>>, PathRejection>;

pub(crate) struct RequestBody {
    pub bytes: Vec<u8>,
    _reservation: BodyReservation,
    has_bid: bool,
}

#[derive(Default)]
pub struct Routes {
    pub router: Router,
    pub description: Description,
}

impl Routes {
    /// The fields of `Input` are the parameters of the path and the query.
    pub fn add_get<Input, Output, F>(
        mut self,
        operation: Operation,
        handle: fn(Arc<Adapter>, Input) -> F,
    ) -> Self
    where
        Input: DeserializeOwned + JsonSchema + Send + 'static,
        Output: Serialize + JsonSchema + Send,
        F: Future<Output = Result<Output, ApiError>> + Send + 'static,
    {
        self.description.add_get::<Input, Output>(operation, "application/json");
        let handler = move |Extension(adapter): Extension<Arc<Adapter>>, path, query| async move {
            let answer = handle(adapter.clone(), parse_parameters(path, query)?);
            timeout(QUERY_TIMEOUT, adapter.answer_on_worker(answer)).await.map_err(|_| {
                ErrorCode::Overloaded.with_message(format!("no answer within {QUERY_TIMEOUT:?}"))
            })?
        };
        self.router = self.router.route(operation.path, get(handler));
        self
    }

    /// `Input` is the JSON body.
    pub fn add_post<Input, Output, F>(
        mut self,
        operation: Operation,
        handle: fn(Arc<Adapter>, Input) -> F,
    ) -> Self
    where
        Input: DeserializeOwned + JsonSchema + Send + 'static,
        Output: Serialize + JsonSchema + Send,
        F: Future<Output = Result<Output, ApiError>> + Send + 'static,
    {
        self.description.add_post::<Input, Output>(operation);
        let handler = move |Extension(adapter): Extension<Arc<Adapter>>, RawQuery(query), body| async move {
            let RequestBody { bytes, _reservation, has_bid } =
                adapter.read_body(body, MAX_BODY_BYTES).await?;
            let _request = adapter.origin.start_request();
            if !has_bid {
                adapter.end_bid_wait();
            }
            if query.is_some() {
                let message = "a POST has no query parameters; its options are fields of the body";
                return Err(ErrorCode::InvalidRequest.with_message(message));
            }
            let admission = adapter.admit_submission(bytes.len(), has_bid).await;
            let _permit = adapter.report_refused_bid(admission, has_bid)?;
            if bytes.len() <= MAX_SMALL_BODY_BYTES {
                adapter.origin.yield_thread(Resource::SmallBodyParser).await;
                let output = handle(adapter.clone(), adapter.parse_or_penalize(bytes)?).await?;
                adapter.origin.yield_thread(Resource::SmallResponseEncoder).await;
                return adapter.encode_response(&output);
            }
            adapter
                .clone()
                .answer_on_worker(async move {
                    let turn = adapter.origin.acquire_turn(Resource::LargeBodyParser).await;
                    adapter.origin.wait_for_address_debt().await;
                    let input = adapter.parse_or_penalize(bytes)?;
                    drop(turn);
                    handle(adapter.clone(), input).await
                })
                .await
        };
        self.router = self.router.route(operation.path, post(handler));
        self
    }

    /// `handle` returns server-sent events whose data is an `Item`.
    pub fn add_stream<Input, Item, F>(
        mut self,
        operation: Operation,
        handle: fn(Arc<Adapter>, Input, HeaderMap) -> F,
    ) -> Self
    where
        Input: DeserializeOwned + JsonSchema + Send + 'static,
        Item: JsonSchema,
        F: Future<Output = Result<Body, ApiError>> + Send + 'static,
    {
        const MEDIA_TYPE: &str = "text/event-stream";
        self.description.add_get::<Input, Item>(operation, MEDIA_TYPE);
        let handler = move |Extension(adapter), path, query, headers| async move {
            let body = handle(adapter, parse_parameters(path, query)?, headers).await?;
            Ok::<_, ApiError>(create_stream_response(MEDIA_TYPE, body))
        };
        self.router = self.router.route(operation.path, get(handler));
        self
    }

    pub fn create_router(self) -> Router {
        let document = Bytes::from(self.description.create_document().to_string());
        let refuse_path = |uri: Uri| async move {
            let message = format!("no endpoint has the path {}; see /v1/openapi.json", uri.path());
            ErrorCode::NotFound.with_message(message)
        };
        let refuse_method = |method: Method, uri: Uri| async move {
            ErrorCode::MethodNotAllowed
                .with_message(format!("{} does not allow {method}", uri.path()))
        };
        self.router
            .route("/v1/openapi.json", get(|| async { create_json_response(document) }))
            .merge(crate::frames::create_frame_router())
            .merge(crate::page::create_page_router())
            .fallback(refuse_path)
            .method_not_allowed_fallback(refuse_method)
    }
}

impl Adapter {
    /// Dropping the result cancels `work`.
    pub(crate) async fn run_on_worker<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (mut tasks, _request) = (JoinSet::new(), self.origin.start_request());
        let _scope = RequestScope(&self.memory);
        tasks.spawn_on(self.origin.run_task(Thread::HttpWorker, work), &self.worker);
        let result = tasks.join_next().await.expect("the set has one task");
        let output = result.map_err(|error| ErrorCode::Unavailable.with_message(error))?;
        output.ok_or_else(|| ErrorCode::Overloaded.with_message("the memory budget is exceeded"))?
    }

    async fn answer_on_worker<Output: Serialize + Send>(
        self: Arc<Self>,
        answer: impl Future<Output = Result<Output, ApiError>> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let adapter = self.clone();
        self.run_on_worker(async move {
            let output = answer.await?;
            adapter.origin.yield_thread(Resource::HttpWorker).await;
            adapter.encode_response(&output)
        })
        .await
    }

    /// Bounds the bodies, decoded transactions and proofs of one address, and so also the work
    /// that one commit can release on its behalf. A bid never waits. A full queue refuses
    /// a body, because leaving the next ones unread would also delay the bids among them.
    pub(crate) async fn admit_submission(
        &self,
        body_bytes: usize,
        has_bid: bool,
    ) -> Result<Option<OwnedSemaphorePermit>, ApiError> {
        if body_bytes <= MAX_UNQUEUED_BODY_BYTES {
            return Ok(None);
        }
        let queue =
            if has_bid { Resource::BidSubmissionBytes } else { Resource::QueuedSubmissionBytes };
        let queue_permit =
            self.origin.try_acquire_turns(queue, body_bytes as u32).ok_or_else(|| {
                ErrorCode::Overloaded.with_message(format!(
                    "a body of {body_bytes} bytes exceeds this address's queue of submissions"
                ))
            })?;
        let resource = match body_bytes {
            _ if has_bid => return Ok(Some(queue_permit)),
            ..=MAX_SMALL_BODY_BYTES => Resource::SmallSubmissionBytes,
            _ => Resource::LargeSubmissionBytes,
        };
        self.admit_body(resource, body_bytes).await
    }

    /// Returns a copy for one request, which counts as a waiting bid until it is known to have none, or
    /// until the host has answered all.
    pub(crate) fn start_bid_wait(&self) -> Arc<Self> {
        let wait = self.config.origins.bid_waits.start_wait(self.origin.get_arrival_time());
        Arc::new(Self { bid_wait: Some(Arc::new(wait)), ..self.clone() })
    }

    pub(crate) fn end_bid_wait(&self) {
        self.bid_wait.iter().for_each(|wait| wait.end_wait());
    }

    /// Returns `admission`, after telling the host if it refuses a bid.
    pub(crate) fn report_refused_bid<T>(
        &self,
        admission: Result<T, ApiError>,
        has_bid: bool,
    ) -> Result<T, ApiError> {
        if has_bid && admission.is_err() {
            self.config.origins.bid_waits.record_refusal();
        }
        admission
    }

    async fn admit_body(
        &self,
        resource: Resource,
        body_bytes: usize,
    ) -> Result<Option<OwnedSemaphorePermit>, ApiError> {
        if body_bytes <= MAX_UNQUEUED_BODY_BYTES {
            return Ok(None);
        }
        let permit = self.origin.acquire_turns(resource, body_bytes as u32);
        timeout(SUBMISSION_QUEUE_TIMEOUT, permit).await.map(Some).map_err(|_| {
            ErrorCode::Overloaded.with_message(format!(
                "the request waited {SUBMISSION_QUEUE_TIMEOUT:?} for other submissions from its \
                 address"
            ))
        })
    }

    fn parse_or_penalize<Input: DeserializeOwned>(&self, body: Vec<u8>) -> Result<Input, ApiError> {
        parse_body(&body).inspect_err(|_| self.penalize_request(body.len()))
    }

    pub(crate) fn penalize_request(&self, size_bytes: usize) {
        self.origin
            .add_penalty(Penalty::MalformedRequest { size_bytes }, Instant::now().into_std());
    }

    fn encode_response(&self, output: &impl Serialize) -> Result<Response, ApiError> {
        self.memory.count_bytes(encode_json(output)).map(create_json_response)
    }

    /// Counts the bytes as they arrive, so that an announced length reserves nothing that other
    /// addresses share.
    pub(crate) async fn read_body(
        &self,
        body: Body,
        max_bytes: usize,
    ) -> Result<RequestBody, ApiError> {
        let check_size = |size_bytes: usize| {
            (size_bytes <= max_bytes).then_some(()).ok_or_else(|| {
                self.penalize_request(max_bytes);
                ErrorCode::BodyTooLarge.with_message(format!(
                    "the body has at least {size_bytes} bytes; the limit is {max_bytes}"
                ))
            })
        };
        let announced_bytes = body.size_hint().lower();
        // Capped, so that a few slow uploads cannot block the others of their address.
        let admitted_bytes =
            body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_SMALL_BODY_BYTES as u64);
        let mut data = body.into_data_stream();
        // The wait for the rest of the body is the client's, and not a delay.
        let data = stream::poll_fn(|context| {
            let poll = data.poll_next_unpin(context);
            match &self.bid_wait {
                Some(wait) if poll.is_ready() => wait.resume_wait(self.origin.get_arrival_time()),
                _ => self.end_bid_wait(),
            }
            poll
        });
        let mut chunks = pin!(data.enumerate().then(|(index, chunk)| async move {
            if index > 0 {
                self.origin.yield_thread(Resource::HttpThread).await;
            }
            chunk
        }));
        let read_chunks = async {
            check_size(announced_bytes as usize)?;
            // The unread part of a refused body may have a bid.
            let admission = self.admit_body(Resource::AnnouncedBodyBytes, admitted_bytes as usize);
            let _read_permit = self.report_refused_bid(admission.await, true)?;
            let mut bytes = Vec::new();
            let mut permit = self.memory.reserve_bytes(&bytes)?;
            let mut has_bid = false;
            while let Some(chunk) = chunks.next().await {
                let chunk = chunk.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
                check_size(bytes.len() + chunk.len())?;
                drop(permit);
                bytes.extend_from_slice(&chunk);
                has_bid = has_bid || contains_bid(&bytes, bytes.len() - chunk.len());
                permit = self.report_refused_bid(self.memory.reserve_bytes(&bytes), true)?;
            }
            Ok(RequestBody { bytes, _reservation: permit, has_bid })
        };
        let deadline = Instant::now() + BODY_TIMEOUT;
        let result = timeout_at(deadline, read_chunks).await.map_err(|_| {
            let message = format!("the body did not arrive within {BODY_TIMEOUT:?}");
            ErrorCode::RequestTimeout.with_message(message)
        })?;
        if result.is_err() {
            // Closing with unread input resets the connection, which would discard the error.
            let _ = timeout_at(deadline, async { while let Some(Ok(_)) = chunks.next().await {} })
                .await;
        }
        result
    }
}

pub fn create_json_response(body: Bytes) -> Response {
    ([(header::CONTENT_TYPE, "application/json")], body).into_response()
}

/// nginx buffers a response unless a header tells it not to.
pub fn create_stream_response(media_type: &'static str, body: Body) -> Response {
    ([("content-type", media_type), ("x-accel-buffering", "no")], body).into_response()
}

fn parse_parameters<Input: DeserializeOwned>(
    path: PathParameters,
    RawQuery(query): RawQuery,
) -> Result<Input, ApiError> {
    let Path(path) = path.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
    let path = serde_urlencoded::to_string(path).expect("pairs of strings have an encoding");
    let text = format!("{path}&{}", query.unwrap_or_default());
    let pairs = serde_urlencoded::Deserializer::new(form_urlencoded::parse(text.as_bytes()));
    serde_path_to_error::deserialize(pairs).map_err(|error| {
        ErrorCode::InvalidRequest.with_message(format!("invalid parameter: {error}"))
    })
}

fn parse_body<Input: DeserializeOwned>(bytes: &[u8]) -> Result<Input, ApiError> {
    let describe_error = |error: &dyn std::fmt::Display| {
        ErrorCode::InvalidRequest.with_message(format!("invalid JSON body: {error}"))
    };
    // Serde would also read a structure from an array.
    if bytes.trim_ascii_start().first() != Some(&b'{') {
        return Err(describe_error(&"it must be an object"));
    }
    let mut deserializer = serde_json::Deserializer::from_slice(bytes);
    let input = serde_path_to_error::deserialize(&mut deserializer);
    let input = input.map_err(|error| describe_error(&error))?;
    deserializer.end().map(|()| input).map_err(|error| describe_error(&error))
}
