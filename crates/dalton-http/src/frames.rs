//! The binary client protocol in HTTP requests, for clients that reach only the HTTP port.
//!
//! Each request gets an in-memory connection to the host, whose output is relayed unchanged.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::RawQuery;
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Router};
use dalton_client_protocol::{
    AnswerCounter, FrameReader, HTTP_QUERY_PATH, HTTP_SUBMISSION_PATH, Hello, MAX_HTTP_BODY_BYTES,
    MAX_REQUEST_BYTES, ProtocolError, Request,
};
use dalton_types::HexBytes;
use futures_util::stream;
use serde::Deserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::error::{ApiError, ErrorCode};
use crate::routes::create_stream_response;
use crate::{Gateway, GatewayRequest};

/// A response ends after this long without output, as when a transaction has expired.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
const CHUNK_BYTES: usize = 16 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QueryParameters {
    requests: HexBytes,
}

pub fn create_frame_router() -> Router {
    let relay_queries = |Extension(gateway): Extension<Arc<Gateway>>, RawQuery(query)| async move {
        let QueryParameters { requests } = serde_urlencoded::from_str(&query.unwrap_or_default())
            .map_err(|error| {
            ErrorCode::InvalidRequest.with_message(format!("invalid parameter: {error}"))
        })?;
        gateway.relay_frames(&requests.0, false).await
    };
    let relay_submissions = |Extension(gateway): Extension<Arc<Gateway>>, body| async move {
        gateway.relay_frames(&gateway.read_body(body, MAX_HTTP_BODY_BYTES).await?.bytes, true).await
    };
    Router::new()
        .route(HTTP_QUERY_PATH, get(relay_queries))
        .route(HTTP_SUBMISSION_PATH, post(relay_submissions))
}

impl Gateway {
    async fn relay_frames(&self, frames: &[u8], is_submission: bool) -> Result<Response, ApiError> {
        let request_guard = self.origin.start_request();
        let expected_count = count_expected_answers(frames, is_submission).await;
        let expected_count = expected_count.inspect_err(|_| self.penalize_request(frames.len()))?;
        // The pipe holds all frames, so that the write never waits for the host.
        let (mut stream, host_stream) = tokio::io::duplex(frames.len().max(4 * CHUNK_BYTES));
        stream.write_all(frames).await.map_err(ProtocolError::from)?;
        let request = (
            GatewayRequest::Connection { stream: host_stream, login: self.login },
            self.origin.clone(),
        );
        self.requests.send(request).await.map_err(|_| ProtocolError::Closed)?;
        let state = Some((stream, AnswerCounter::default(), request_guard));
        let chunks = stream::unfold(state, move |state| async move {
            let (mut stream, mut counter, request_guard) = state?;
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            let read = timeout(SILENCE_TIMEOUT, stream.read_buf(&mut chunk)).await;
            read.ok()?.ok().filter(|&size_bytes| size_bytes > 0)?;
            let is_incomplete = counter.add_bytes(&chunk) < expected_count;
            let state = is_incomplete.then_some((stream, counter, request_guard));
            Some((Ok::<_, Infallible>(chunk), state))
        });
        Ok(create_stream_response("application/octet-stream", Body::from_stream(chunks)))
    }
}

/// Returns the value of the [`AnswerCounter`] at which the response is complete.
async fn count_expected_answers(frames: &[u8], is_submission: bool) -> Result<usize, ApiError> {
    let describe_error = |error| {
        ErrorCode::InvalidRequest.with_message(format!("invalid or missing frame: {error}"))
    };
    let (mut reader, mut answer_count) = (FrameReader::new(frames, MAX_REQUEST_BYTES), 1usize);
    reader.read_frame::<Hello>().await.map_err(describe_error)?;
    loop {
        let request: Request = match reader.read_frame().await {
            Err(ProtocolError::Closed) if reader.get_buffered_bytes() == 0 => {
                return Ok(answer_count);
            }
            request => request.map_err(describe_error)?,
        };
        if request.is_submission() != is_submission {
            return Err(ErrorCode::InvalidRequest.with_message(format!(
                "submissions go to {HTTP_SUBMISSION_PATH}, and other requests to {HTTP_QUERY_PATH}"
            )));
        }
        answer_count =
            if request.is_stream() { usize::MAX } else { answer_count.saturating_add(1) };
    }
}
