//! The threads of the HTTP adapter. They are two of low priority, so that no HTTP load takes more
//! than two cores, or delays a vote.

use std::net::TcpListener;

use dalton_http::{AdapterConfig, AdapterRequests, AdapterServer};
use dalton_node_runtime::{NodeError, ThreadGroup, ThreadPriority, describe_system_error};
use tokio::runtime::Builder;

use crate::bind_listener;

/// Returns the requests that the client server must serve. There are none if HTTP is off.
pub fn start_adapter(
    threads: &mut ThreadGroup,
    listener: Option<TcpListener>,
    listen_address: Option<std::net::SocketAddr>,
    config: AdapterConfig,
) -> Result<AdapterRequests, NodeError> {
    let (adapter, requests) = AdapterServer::new(config);
    if let Some(address) = listen_address {
        let listener = bind_listener(listener, "http_listen_address", address)?;
        let stop_signal = threads.stop_signal.clone();
        threads.spawn_thread("http", ThreadPriority::Low, move || {
            let serve_until_stopped = || {
                let worker = Builder::new_multi_thread()
                    .worker_threads(1)
                    .thread_name("http-worker")
                    .enable_time()
                    .build()?;
                Builder::new_current_thread().enable_all().build()?.block_on(async {
                    tokio::select! {
                        result = adapter.serve_http(listener, worker.handle().clone()) => result,
                        () = stop_signal.wait_for_stop() => Ok(()),
                    }
                })
            };
            serve_until_stopped().map_err(describe_system_error("start the HTTP server"))
        })?;
    }
    Ok(requests)
}
