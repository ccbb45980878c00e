//! The threads of the HTTP gateway. They are two of low priority, so that no HTTP load takes more
//! than two cores, or delays a vote.

use std::net::TcpListener;

use dalton_http::{GatewayConfig, GatewayRequests, GatewayServer};
use tokio::runtime::Builder;

use crate::error::describe_system_error;
use crate::node::bind_listener;

use crate::NodeError;
use crate::threads::{ThreadGroup, ThreadPriority};

/// Returns the requests that the client server must serve. There are none if HTTP is off.
pub fn start_gateway(
    threads: &mut ThreadGroup,
    listener: Option<TcpListener>,
    listen_address: Option<std::net::SocketAddr>,
    config: GatewayConfig,
) -> Result<GatewayRequests, NodeError> {
    let (gateway, requests) = GatewayServer::new(config);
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
                        result = gateway.serve_http(listener, worker.handle().clone()) => result,
                        () = stop_signal.wait_for_stop() => Ok(()),
                    }
                })
            };
            serve_until_stopped().map_err(describe_system_error("start the HTTP server"))
        })?;
    }
    Ok(requests)
}
