//! The HTTP server for metrics, liveness and readiness. It has its own thread and connection limit,
//! so that it answers while clients overload the node.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use dalton_admission::{ClientSocket, Listener, Origins, Thread};
use dalton_storage::BlockReader;
use dalton_types::ValidatorStatus;
use dalton_validator::Validator;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::time::timeout;

use crate::error::describe_system_error;
use crate::health::{diagnose_stall, get_replication_status};
use crate::inbox::Inbox;
use crate::metrics::{CommitMetrics, create_registry, encode_metrics};
use crate::node::bind_listener;
use crate::threads::{ThreadGroup, ThreadPriority};
use crate::{NodeConfig, NodeError};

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

pub struct MonitoredValidator {
    pub inbox: Inbox,
    pub metrics: CommitMetrics,
    pub config: NodeConfig,
    pub reader: BlockReader,
    /// The blocks that are prunable and not pruned yet.
    pub prunable_block_count: Arc<AtomicU64>,
}

impl MonitoredNode for MonitoredValidator {
    async fn check_liveness(&self) -> Result<(), String> {
        self.inspect_validator(|_, _| ()).await
    }

    async fn check_readiness(&self) -> Result<(), String> {
        let reader = self.reader.clone();
        let result = self.inspect_validator(move |validator, status| {
            check_serving(validator, status)?;
            let replication = get_replication_status(validator, status, &reader);
            let state = replication.get_state();
            let describe_state = || format!("{}: {}", state.get_name(), state.get_description());
            replication.status.is_ready().then_some(()).ok_or_else(describe_state)
        });
        result.await.flatten()
    }

    async fn check_serving(&self) -> Result<(), String> {
        self.inspect_validator(check_serving).await.flatten()
    }

    async fn collect_metrics(&self) -> Result<String, String> {
        let archive_count = self.config.pruning.required_archive_count;
        let reader = self.reader.clone();
        let prunable_block_count = self.prunable_block_count.load(Ordering::Relaxed);
        let registry = self.inspect_validator(move |validator, status| {
            let replication = get_replication_status(validator, status, &reader);
            create_registry(validator, replication, archive_count, prunable_block_count)
        });
        Ok(encode_metrics(registry.await?, &self.metrics, &self.config))
    }
}

impl MonitoredValidator {
    async fn inspect_validator<T: Send + 'static>(
        &self,
        inspect: impl FnOnce(&Validator, ValidatorStatus) -> T + Send + 'static,
    ) -> Result<T, String> {
        let result = timeout(INSPECTION_TIMEOUT, self.inbox.inspect_validator(inspect)).await;
        let cause = || format!("the protocol thread did not answer within {INSPECTION_TIMEOUT:?}");
        result.ok().flatten().ok_or_else(cause)
    }
}

fn check_serving(validator: &Validator, status: ValidatorStatus) -> Result<(), String> {
    if status.is_serving() {
        Ok(())
    } else if validator.is_stopping() {
        Err("stopping: the validator is handing over".to_owned())
    } else if validator.is_log_stalled() {
        Err("disk_stalled: the write-ahead log does not sync, so no vote leaves".to_owned())
    } else if status.is_current {
        Err("disk_full: the free space is below limits.min_free_disk_mib".to_owned())
    } else {
        let diagnosis = diagnose_stall(validator, &status);
        Err(format!("{}: {}", diagnosis.code, diagnosis.message))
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
