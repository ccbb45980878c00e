//! Verifies a request's read token. The host decides what its reader may see.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use axum::Extension;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use dalton_admission::Penalty;
use dalton_client::read_system_time_ms;
use dalton_client_protocol::{Login, NODE_KEY_HEADER, NODE_TIME_HEADER, ReadToken, TOKEN_HEADER};
use dalton_types::Digest;

use crate::Gateway;
use crate::error::ErrorCode;

/// The hash of a connection's last valid token. Verifying it again would cost more than most queries.
pub(crate) type VerifiedToken = Mutex<Option<(Digest, Login)>>;

pub(crate) async fn authenticate_request(
    Extension(gateway): Extension<Arc<Gateway>>,
    mut request: Request,
    next: Next,
) -> Response {
    let Some(value) = request.headers().get(TOKEN_HEADER) else { return next.run(request).await };
    let (config, now_ms) = (&gateway.config, read_system_time_ms());
    let (context, node) = (config.configurations.get_latest(), (config.validator, config.node_key));
    let token = value.to_str().unwrap_or_default().parse::<ReadToken>();
    let verify_token = |token: ReadToken| {
        // Readers can share the connection of a proxy, and the duration of a comparison must not reveal a token.
        let digest = Digest::hash_value(&token);
        let mut verified = gateway.verified_token.lock().unwrap_or_else(PoisonError::into_inner);
        match *verified {
            Some((known, login)) if known == digest && login.expiry_ms > Some(now_ms) => Ok(login),
            _ => Ok(verified.insert((digest, token.verify_for_http(&context, node, now_ms)?)).1),
        }
    };
    match token.and_then(verify_token) {
        Ok(login) => {
            let gateway = Gateway { login: Some(login), ..Gateway::clone(&gateway) };
            request.extensions_mut().insert(Arc::new(gateway));
            next.run(request).await
        }
        Err(error) => {
            gateway.origin.add_penalty(Penalty::WastedVerification, Instant::now());
            let headers = [
                (NODE_KEY_HEADER, config.node_key.to_string()),
                (NODE_TIME_HEADER, now_ms.0.to_string()),
            ];
            (headers, ErrorCode::InvalidToken.with_message(error)).into_response()
        }
    }
}
