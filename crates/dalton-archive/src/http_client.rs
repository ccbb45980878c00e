//! An HTTP client for S3 whose requests time out only while they make no progress.
//!
//! The library's read timeout runs from the start of a request until its response headers, so it
//! would limit the duration of an upload.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientOptions, PutPayload};
use tokio::sync::Notify;
use tokio::time::timeout;

const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub struct IdleTimeoutConnector;

impl HttpConnector for IdleTimeoutConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (connector, options) =
            (ReqwestConnector::default(), options.clone().with_timeout_disabled());
        Ok(HttpClient::new(IdleTimeoutService {
            upload_client: connector.connect(&options.clone().with_read_timeout_disabled())?,
            download_client: connector.connect(&options.with_read_timeout(IDLE_TIMEOUT))?,
        }))
    }
}

#[derive(Debug)]
struct IdleTimeoutService {
    upload_client: HttpClient,
    download_client: HttpClient,
}

#[async_trait::async_trait]
impl HttpService for IdleTimeoutService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.body().content_length() <= CHUNK_BYTES {
            return self.download_client.execute(request).await;
        }
        let (head, body) = request.into_parts();
        let (bytes, progress) = (body.collect().await?.to_bytes(), Arc::new(Notify::new()));
        let create_chunk = |chunk| {
            Bytes::from_owner(UploadChunk {
                bytes: bytes.slice_ref(chunk),
                progress: progress.clone(),
            })
        };
        let payload: PutPayload = bytes.chunks(CHUNK_BYTES).map(create_chunk).collect();
        let upload = async {
            let request = HttpRequest::from_parts(head, payload.into());
            let (head, body) = self.upload_client.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let wait_for_stall = async {
            while timeout(IDLE_TIMEOUT, progress.notified()).await.is_ok() {}
            let message = format!("the upload made no progress for {IDLE_TIMEOUT:?}");
            HttpError::new_boxed(HttpErrorKind::Timeout, message.into())
        };
        tokio::select! {
            result = upload => result,
            error = wait_for_stall => Err(error),
        }
    }
}

/// The library accepts no streaming body, but drops each chunk once the socket has taken it.
struct UploadChunk {
    bytes: Bytes,
    progress: Arc<Notify>,
}

impl AsRef<[u8]> for UploadChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for UploadChunk {
    fn drop(&mut self) {
        self.progress.notify_one();
    }
}
