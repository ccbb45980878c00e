//! The binary client protocol in HTTP requests, for clients that reach only the HTTP port.
//!
//! Each request gets an in-memory connection to the host, whose output is relayed unchanged.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::RawQuery;
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Router};
use dalton_client_protocol::{
    AnswerCounter, FrameReader, HTTP_QUERY_PATH, HTTP_SUBMISSION_PATH, Hello, MAX_HTTP_BODY_BYTES,
    MAX_REQUEST_BYTES, ProtocolError, Request, decode_submission,
};
use dalton_types::{HexBytes, is_encoded_transfer};
use futures_util::stream;
use serde::Deserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::error::{ApiError, ErrorCode};
use crate::routes::create_stream_response;
use crate::{Adapter, AdapterRequest, Pipe};

/// A response ends after this long without output, as when a transaction has expired.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
const CHUNK_BYTES: usize = 16 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QueryParameters {
    requests: HexBytes,
}

pub fn create_frame_router() -> Router {
    let relay_queries = |Extension(adapter): Extension<Arc<Adapter>>, RawQuery(query)| async move {
        let QueryParameters { requests } = serde_urlencoded::from_str(&query.unwrap_or_default())
            .map_err(|error| {
            ErrorCode::InvalidRequest.with_message(format!("invalid parameter: {error}"))
        })?;
        adapter.relay_frames(&requests.0, false).await
    };
    let relay_submissions = |Extension(adapter): Extension<Arc<Adapter>>, body| async move {
        adapter.relay_frames(&adapter.read_body(body, MAX_HTTP_BODY_BYTES).await?.bytes, true).await
    };
    Router::new()
        .route(HTTP_QUERY_PATH, get(relay_queries))
        .route(HTTP_SUBMISSION_PATH, post(relay_submissions))
}

impl Adapter {
    async fn relay_frames(&self, frames: &[u8], is_submission: bool) -> Result<Response, ApiError> {
        let request_guard = self.origin.start_request();
        let summary = summarize_requests(frames, is_submission).await;
        let (counter, expected_count, has_bid) =
            summary.inspect_err(|_| self.penalize_request(frames.len()))?;
        if !has_bid {
            self.end_bid_wait();
        }
        let admission =
            self.admit_submission(if is_submission { frames.len() } else { 0 }, has_bid).await;
        let guards = (request_guard, self.report_refused_bid(admission, has_bid)?);
        // The pipe holds all frames, so that the write never waits for the host.
        let (mut stream, mut host_stream) =
            Pipe::create_pair(&self.origin, frames.len().max(4 * CHUNK_BYTES));
        stream.write_all(frames).await.map_err(ProtocolError::from)?;
        let start_wait =
            || self.config.origins.bid_waits.start_wait(self.origin.get_arrival_time());
        host_stream.bid_wait = has_bid.then(start_wait);
        let request = (
            AdapterRequest::Connection { stream: host_stream, login: self.login },
            self.origin.clone(),
        );
        self.requests.send(request).await.map_err(|_| ProtocolError::Closed)?;
        let state = Some((stream, counter, self.memory.clone(), guards));
        let chunks = stream::unfold(state, move |state| async move {
            let (mut stream, mut counter, memory, guards) = state?;
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            let read = timeout(SILENCE_TIMEOUT, stream.read_buf(&mut chunk)).await;
            read.ok()?.ok().filter(|&size_bytes| size_bytes > 0)?;
            let is_incomplete = counter.add_bytes(&chunk) < expected_count;
            let chunk = memory.count_bytes(chunk).map_err(|error| io::Error::other(error.message));
            Some((chunk, is_incomplete.then_some((stream, counter, memory, guards))))
        });
        Ok(create_stream_response("application/octet-stream", Body::from_stream(chunks)))
    }
}

/// Returns a counter for the response, the value at which that is complete, and whether a request
/// submits a bid or withdrawal.
async fn summarize_requests(
    frames: &[u8],
    is_submission: bool,
) -> Result<(AnswerCounter, usize, bool), ApiError> {
    let describe_error = |error| {
        ErrorCode::InvalidRequest.with_message(format!("invalid or missing frame: {error}"))
    };
    let (mut reader, mut answer_count) = (FrameReader::new(frames, MAX_REQUEST_BYTES), 1usize);
    let (mut stream_ids, mut has_bid) = (Vec::new(), false);
    reader.read_frame::<Hello>().await.map_err(describe_error)?;
    loop {
        let request: Request = match reader.read_frame().await {
            Err(ProtocolError::Closed) if reader.get_buffered_bytes() == 0 => {
                return Ok((AnswerCounter::new(stream_ids), answer_count, has_bid));
            }
            request => request.map_err(describe_error)?,
        };
        if request.is_submission() != is_submission {
            return Err(ErrorCode::InvalidRequest.with_message(format!(
                "submissions go to {HTTP_SUBMISSION_PATH}, and other requests to {HTTP_QUERY_PATH}"
            )));
        }
        if let Request::Submit { transaction, .. } | Request::SubmitAcknowledged { transaction, .. } =
            &request
            && !has_bid
            && !is_encoded_transfer(transaction)
        {
            has_bid =
                decode_submission(transaction).is_ok_and(|it| it.get_body().operation.is_bid());
        }
        stream_ids.extend(request.get_stream_id());
        answer_count += 1;
    }
}
