//! The body and the HTTP status of every failure.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use dalton_client_protocol::{Denial, ProtocolError, QueryError};
use dalton_types::Refusal;
use schemars::JsonSchema;
use serde::Serialize;

use crate::json::encode_json;
use crate::routes::create_json_response;

/// A message can quote the request.
const MAX_MESSAGE_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    KeyRequired,
    InvalidToken,
    Forbidden,
    NotFound,
    HeightNotReached,
    MethodNotAllowed,
    RequestTimeout,
    AuctionNotFinished,
    NotRetained,
    BodyTooLarge,
    Misdirected,
    Malformed,
    Oversized,
    UnsupportedVersion,
    WrongChain,
    InvalidSignature,
    UnknownSender,
    Unauthorized,
    Expired,
    ExpiryTooFar,
    RateLimited,
    Overloaded,
    Unavailable,
}

#[derive(Clone, Debug, Serialize, JsonSchema)]
pub struct ApiError {
    pub code: ErrorCode,
    /// For people. Its wording can change.
    pub message: String,
}

#[derive(Serialize, JsonSchema)]
pub struct ErrorBody {
    pub error: ApiError,
}

impl ErrorCode {
    pub fn with_message(self, message: impl ToString) -> ApiError {
        let message = message.to_string();
        ApiError {
            code: self,
            message: message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)].into(),
        }
    }

    fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidRequest => StatusCode::BAD_REQUEST,
            Self::KeyRequired | Self::InvalidToken => StatusCode::UNAUTHORIZED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotFound | Self::HeightNotReached => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::AuctionNotFinished => StatusCode::CONFLICT,
            Self::NotRetained => StatusCode::GONE,
            Self::BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Misdirected => StatusCode::MISDIRECTED_REQUEST,
            Self::Malformed
            | Self::Oversized
            | Self::UnsupportedVersion
            | Self::WrongChain
            | Self::InvalidSignature
            | Self::UnknownSender
            | Self::Unauthorized
            | Self::Expired
            | Self::ExpiryTooFar => StatusCode::UNPROCESSABLE_ENTITY,
            Self::RateLimited => StatusCode::TOO_MANY_REQUESTS,
            Self::Overloaded | Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::Malformed { .. } => ErrorCode::Malformed,
            Refusal::Oversized { .. } => ErrorCode::Oversized,
            Refusal::UnsupportedVersion { .. } => ErrorCode::UnsupportedVersion,
            Refusal::WrongChain { .. } => ErrorCode::WrongChain,
            Refusal::InvalidSignature => ErrorCode::InvalidSignature,
            Refusal::UnknownSender => ErrorCode::UnknownSender,
            Refusal::Unauthorized { .. } => ErrorCode::Unauthorized,
            Refusal::Expired { .. } => ErrorCode::Expired,
            Refusal::ExpiryTooFar { .. } => ErrorCode::ExpiryTooFar,
            Refusal::Overloaded => ErrorCode::Overloaded,
            Refusal::Unavailable => ErrorCode::Unavailable,
            Refusal::RateLimited { .. } => ErrorCode::RateLimited,
        };
        code.with_message(refusal)
    }
}

impl From<QueryError> for ApiError {
    fn from(error: QueryError) -> Self {
        let code = match error {
            QueryError::HeightNotReached { .. } => ErrorCode::HeightNotReached,
            QueryError::NotRetained => {
                let message = format!("{error}; an archive may: see /v1/archives");
                return ErrorCode::NotRetained.with_message(message);
            }
            QueryError::Overloaded => ErrorCode::Overloaded,
            QueryError::Unavailable | QueryError::ClearanceUnavailable => ErrorCode::Unavailable,
            QueryError::Denied(Denial::KeyRequired | Denial::ArchiveKeyRequired) => {
                let message =
                    format!("{error}; put the output of `dalton token` in the header Dalton-Token");
                return ErrorCode::KeyRequired.with_message(message);
            }
            QueryError::Denied(Denial::TokenExpired) => ErrorCode::InvalidToken,
            QueryError::Denied(Denial::UnknownKey | Denial::Forbidden) => ErrorCode::Forbidden,
        };
        code.with_message(error)
    }
}

impl From<ProtocolError> for ApiError {
    fn from(error: ProtocolError) -> Self {
        ErrorCode::Unavailable.with_message(format!("the node's client server failed: {error}"))
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = self.code.get_status();
        let mut response = create_json_response(encode_json(&ErrorBody { error: self }).into());
        *response.status_mut() = status;
        if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        } else if status == StatusCode::UNAUTHORIZED {
            let challenge = HeaderValue::from_static("Dalton-Token");
            response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
        }
        response
    }
}
