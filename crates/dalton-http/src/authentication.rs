//! Verifies a request's read token. The host decides what its reader may see.

use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use dalton_admission::Penalty;
use dalton_client::read_system_time_ms;
use dalton_client_protocol::{NODE_KEY_HEADER, NODE_TIME_HEADER, ReadToken, TOKEN_HEADER};

use crate::Adapter;
use crate::error::ErrorCode;

pub(crate) async fn authenticate_request(
    Extension(adapter): Extension<Arc<Adapter>>,
    mut request: Request,
    next: Next,
) -> Response {
    let Some(value) = request.headers().get(TOKEN_HEADER) else { return next.run(request).await };
    let (config, now_ms) = (&adapter.config, read_system_time_ms());
    let (context, node) = (config.configurations.get_latest(), (config.validator, config.node_key));
    let token = value.to_str().unwrap_or_default().parse::<ReadToken>();
    match token.and_then(|token| token.verify_for_http(&context, node, now_ms)) {
        Ok(login) => {
            let adapter = Adapter { login: Some(login), ..Adapter::clone(&adapter) };
            request.extensions_mut().insert(Arc::new(adapter));
            next.run(request).await
        }
        Err(error) => {
            adapter.origin.add_penalty(Penalty::WastedVerification, Instant::now());
            let headers = [
                (NODE_KEY_HEADER, config.node_key.to_string()),
                (NODE_TIME_HEADER, now_ms.0.to_string()),
            ];
            (headers, ErrorCode::InvalidToken.with_message(error)).into_response()
        }
    }
}
