//! The HTTP server for metrics, liveness and readiness. It has its own thread and connection limit,
//! so that it answers while clients overload the node.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use dalton_admission::{ClientSocket, Listener, Origins, Thread};
use dalton_node_runtime::{NodeError, ThreadGroup, ThreadPriority, describe_system_error};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus_client::registry::Registry;
use tokio::time::timeout;

use crate::bind_listener;

pub const MAX_CONNECTION_COUNT: usize = 32;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// A protocol thread that does not answer in this time is not live.
pub const INSPECTION_TIMEOUT: Duration = Duration::from_secs(5);
const PLAIN_TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A validator or an archive node. Each error is the cause, for the body of a 503 response.
pub trait MonitoredNode: Send + Sync + 'static {
    fn check_liveness(&self) -> impl Future<Output = Result<(), String>> + Send;
    fn check_readiness(&self) -> impl Future<Output = Result<(), String>> + Send;
    /// Whether a load balancer should send clients to the node.
    fn check_serving(&self) -> impl Future<Output = Result<(), String>> + Send {
        self.check_readiness()
    }
    /// Returns OpenMetrics text.
    fn collect_metrics(&self) -> impl Future<Output = Result<String, String>> + Send;
}

/// Returns the address that it listens on.
pub fn start_operator_port(
    threads: &mut ThreadGroup,
    address: SocketAddr,
    node: Arc<impl MonitoredNode>,
) -> Result<SocketAddr, NodeError> {
    let listener = bind_listener(None, "operator_listen_address", address)?;
    let describe_error = || describe_system_error("serve operator_listen_address");
    let address = listener.local_addr().map_err(describe_error())?;
    let stop_signal = threads.stop_signal.clone();
    let serve_port = async move {
        let listener = Listener::new(listener, Origins::default(), MAX_CONNECTION_COUNT)?;
        tokio::select! {
            () = accept_connections(node, listener) => {}
            () = stop_signal.wait_for_stop() => {}
        }
        Ok(())
    };
    threads.spawn_thread("operator", ThreadPriority::Normal, move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.and_then(|runtime| runtime.block_on(serve_port)).map_err(describe_error())
    })?;
    Ok(address)
}

/// No connection is marked as having a request, so a new one always displaces an old one.
async fn accept_connections(node: Arc<impl MonitoredNode>, mut listener: Listener) {
    loop {
        let (stream, permit) = listener.accept_connection().await;
        tokio::spawn(permit.run_connection(Thread::Http, serve_connection(node.clone(), stream)));
    }
}

async fn serve_connection(node: Arc<impl MonitoredNode>, stream: ClientSocket) {
    let service = service_fn(|request: hyper::Request<_>| {
        let node = node.clone();
        async move { Ok::<_, Infallible>(answer_request(&*node, request.uri().path()).await) }
    });
    let mut builder = http1::Builder::new();
    builder.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
    let connection = builder.serve_connection(TokioIo::new(stream), service);
    // A failed connection concerns only its client.
    let _ = timeout(CONNECTION_TIMEOUT, connection).await;
}

async fn answer_request(node: &impl MonitoredNode, path: &str) -> Response<String> {
    let result = match path {
        "/live" => node.check_liveness().await.map(|()| (PLAIN_TEXT, "live\n".to_owned())),
        "/ready" => node.check_readiness().await.map(|()| (PLAIN_TEXT, "ready\n".to_owned())),
        "/serving" => node.check_serving().await.map(|()| (PLAIN_TEXT, "serving\n".to_owned())),
        "/metrics" => node.collect_metrics().await.map(|text| (OPEN_METRICS, text)),
        _ => {
            let body = "the paths are /metrics, /live, /serving and /ready\n".to_owned();
            return create_response(StatusCode::NOT_FOUND, PLAIN_TEXT, body);
        }
    };
    match result {
        Ok((content_type, body)) => create_response(StatusCode::OK, content_type, body),
        Err(cause) => create_response(StatusCode::SERVICE_UNAVAILABLE, PLAIN_TEXT, cause + "\n"),
    }
}

fn create_response(
    status: StatusCode,
    content_type: &'static str,
    body: String,
) -> Response<String> {
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub fn encode_registry(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry)
        .expect("a String accepts all text");
    text
}
