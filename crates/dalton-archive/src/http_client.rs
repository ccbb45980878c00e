//! An HTTP client for S3 whose requests time out only while they make no progress.
//!
//! The library's read timeout runs from the start of a request until its response headers, so it
//! would limit the duration of an upload. Here the timer starts once the socket has taken the body.
//! Before that, reqwest's `TCP_USER_TIMEOUT` of 30 s ends a connection whose peer accepts no data.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions, PutPayload};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::redaction::RedactingService;

const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds an upload on a system without `TCP_USER_TIMEOUT`.
const MIN_BYTES_PER_SECOND: usize = 8 << 10;

#[derive(Debug)]
pub struct IdleTimeoutConnector;

impl HttpConnector for IdleTimeoutConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = options.clone().with_timeout_disabled();
        Ok(HttpClient::new(RedactingService(IdleTimeoutService {
            upload_client: create_client(options.clone().with_read_timeout_disabled())?,
            download_client: create_client(options.with_read_timeout(IDLE_TIMEOUT))?,
        })))
    }
}

/// The library refuses a host without certificate authorities, which plain HTTP does not need.
fn create_client(options: ClientOptions) -> object_store::Result<HttpClient> {
    let connector = ReqwestConnector::default();
    connector.connect(&options).or_else(|_| {
        let allows_http = options.get_config_value(&ClientConfigKey::AllowHttp);
        let client = connector.connect(&options.with_no_system_certificates(true))?;
        let cause = "this host has no certificate authorities for HTTPS; install ca-certificates";
        (allows_http.as_deref() == Some("true"))
            .then_some(client)
            .ok_or(object_store::Error::Generic { store: "S3", source: cause.into() })
    })
}

#[derive(Debug)]
struct IdleTimeoutService {
    upload_client: HttpClient,
    download_client: HttpClient,
}

#[async_trait::async_trait]
impl HttpService for IdleTimeoutService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.body().content_length() < MIN_BYTES_PER_SECOND {
            return self.download_client.execute(request).await;
        }
        let (head, body) = request.into_parts();
        let (bytes, (sender, body_sent)) = (body.collect().await?.to_bytes(), oneshot::channel());
        let max_send_duration = Duration::from_secs((bytes.len() / MIN_BYTES_PER_SECOND) as u64);
        // reqwest streams a `PutPayload`, but would keep plain `Bytes` for a redirect.
        let payload = PutPayload::from(Bytes::from_owner(UploadBody { bytes, _sender: sender }));
        let upload = async {
            let request = HttpRequest::from_parts(head, payload.into());
            let (head, body) = self.upload_client.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let wait_for_stall = async {
            let _ = timeout(max_send_duration, body_sent).await;
            sleep(IDLE_TIMEOUT).await;
            let message = format!("the upload had no response within {IDLE_TIMEOUT:?}");
            HttpError::new_boxed(HttpErrorKind::Timeout, message.into())
        };
        tokio::select! {
            result = upload => result,
            error = wait_for_stall => Err(error),
        }
    }
}

/// The library reports no progress, but drops the body once the socket has taken all of it.
struct UploadBody {
    bytes: Bytes,
    _sender: oneshot::Sender<()>,
}

impl AsRef<[u8]> for UploadBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
