//! Accepting HTTP connections, with their limits and timeouts.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::extract::Request;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use axum::{Extension, Router};
use dalton_admission::{ClientSocket, Listener, Resource, Thread, UnparsedInput};
use http_body_util::BodyExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;

use crate::authentication::authenticate_request;
use crate::error::ErrorCode;
use crate::memory::{MAX_LOADED_BLOCK_COUNT, MemoryBudget};
use crate::{Adapter, AdapterServer, endpoints};

const TLS_TIMEOUT: Duration = Duration::from_secs(10);
/// For the request line and headers, from the end of the previous response. So it also ends an
/// idle connection. A request fails if its sender reuses a connection just as this end closes it, so
/// this exceeds the idle timeouts of common proxies (60 s) and client libraries (90 s).
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// A connection closes when it accepts no byte for this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the request line and headers, and a connection's read buffer.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// Hyper doubles its read buffer whenever a read fills it, and a connection whose body waits holds
/// three such buffers. This keeps them at 16 KiB.
const MAX_READ_BYTES: u64 = (16 << 10) - 1;
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

impl AdapterServer {
    /// Serves `listener` on the current runtime, and expensive requests on `worker`. It returns only
    /// if the listener is unusable.
    pub async fn serve_http(
        self,
        listener: std::net::TcpListener,
        worker: Handle,
    ) -> io::Result<()> {
        let max_connections = self.config.max_connections;
        let mut listener = Listener::new(listener, self.config.origins.clone(), max_connections)?;
        let router = endpoints::create_routes().create_router();
        let router = router.layer(from_fn(authenticate_request)).layer(from_fn(serve_request));
        // This builds each route once, instead of for every request.
        let router = router.with_state(());
        let refusing_router = Router::new().fallback(move || async move {
            let message = format!("the limit of {max_connections} HTTP connections is reached");
            ([(header::CONNECTION, "close")], ErrorCode::Overloaded.with_message(message))
        });
        let block_slots = Arc::new(tokio::sync::Semaphore::new(MAX_LOADED_BLOCK_COUNT));
        loop {
            let (stream, permit) = listener.accept_connection().await;
            let adapter = Arc::new(Adapter {
                config: self.config.clone(),
                requests: self.requests.clone(),
                origin: permit.origin.clone(),
                login: None,
                bid_wait: None,
                memory: Arc::new(MemoryBudget::new(block_slots.clone(), permit.origin.clone())),
                worker: worker.clone(),
            });
            let router = if permit.is_refused { &refusing_router } else { &router }.clone();
            tokio::spawn(permit.run_connection(Thread::Http, async move {
                if let Err(error) = adapter.serve_connection(stream, router).await {
                    tracing::debug!(%error, "an HTTP connection failed");
                }
            }));
        }
    }
}

impl Adapter {
    async fn serve_connection(
        self: Arc<Self>,
        stream: ClientSocket,
        router: Router,
    ) -> io::Result<()> {
        let input = stream.get_unparsed_input();
        let mut stream = TimeoutWriter::new(stream);
        stream.set_timeout(Some(WRITE_TIMEOUT));
        let stream = Box::pin(stream);
        match &self.config.tls {
            Some(tls) => {
                serve_requests(
                    timeout(TLS_TIMEOUT, tls.accept(stream)).await??,
                    input,
                    router,
                    self.clone(),
                )
                .await
            }
            None => serve_requests(stream, input, router, self).await,
        }
    }
}

/// Returns at most [`MAX_READ_BYTES`] per read.
struct LimitedReader<R>(R);

impl<R: AsyncRead + Unpin> AsyncRead for LimitedReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        pin!((&mut self.0).take(MAX_READ_BYTES)).poll_read(context, buffer)
    }
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    input: UnparsedInput,
    router: Router,
    adapter: Arc<Adapter>,
) -> io::Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: hyper::Request<hyper::body::Incoming>| {
        let is_post = request.method() == Method::POST;
        let adapter = if is_post { adapter.start_bid_wait() } else { adapter.clone() };
        request.extensions_mut().insert(adapter);
        input.reset_count();
        let input = input.clone();
        router.call(request.map(|body| {
            body.map_frame(move |frame| {
                input.reset_count();
                frame
            })
        }))
    });
    let (reader, writer) = tokio::io::split(stream);
    let stream = tokio::io::join(LimitedReader(reader), writer);
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        // Queues a body instead of copying it, so that it stays in the memory budget.
        .writev(true)
        .serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(io::Error::other)
}

async fn serve_request(
    Extension(adapter): Extension<Arc<Adapter>>,
    request: Request,
    next: Next,
) -> Response {
    let origin = &adapter.origin;
    origin.record_activity();
    origin.yield_thread(Resource::HttpThread).await;
    let mut response = next.run(request).await;
    adapter.end_bid_wait();
    if response.status() == StatusCode::BAD_REQUEST {
        adapter.penalize_request(0);
    }
    // The connection's next request is not read before this response.
    origin.wait_until_resumed().await;
    let headers = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response
        .headers_mut()
        .extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
