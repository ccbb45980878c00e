//! Resolves host names so that a slow or failed name server delays only the first connection.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;
use tokio::sync::watch;

use crate::link::lock_mutex;

type Addresses = std::vec::IntoIter<SocketAddr>;

#[derive(Default)]
struct HostRecord {
    /// Those of the last successful lookup.
    addresses: Vec<SocketAddr>,
    last_error: String,
    is_resolving: bool,
    last_connected: Option<IpAddr>,
}

/// Clones share their records.
#[derive(Clone)]
pub(crate) struct Resolver {
    records: Arc<Mutex<HashMap<String, watch::Sender<HostRecord>>>>,
    look_up_host: fn(&str) -> io::Result<Addresses>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self { records: Arc::default(), look_up_host: |host| (host, 0).to_socket_addrs() }
    }
}

impl Resolver {
    /// Makes `address` the first to try, so that a dead address of `host` costs only one delay.
    pub fn record_connection(&self, host: &str, address: IpAddr) {
        if let Some(record) = lock_mutex(&self.records).get(host) {
            record.send_modify(|record| record.last_connected = Some(address));
        }
    }

    /// Starts a lookup unless one is running, and waits for it only if no address is known. The
    /// lookup outlives a caller that times out.
    async fn resolve_host(self, host: String) -> io::Result<Addresses> {
        let record = lock_mutex(&self.records).entry(host.clone()).or_default().clone();
        if record.send_if_modified(|record| !std::mem::replace(&mut record.is_resolving, true)) {
            let (thread_record, host) = (record.clone(), host.clone());
            // The shutdown of a runtime would wait for a blocking task.
            let thread = std::thread::Builder::new()
                .name("resolver".to_owned())
                .spawn(move || finish_lookup(&thread_record, (self.look_up_host)(&host)));
            if let Err(error) = thread {
                finish_lookup(&record, Err(error));
            }
        }
        let mut changes = record.subscribe();
        let record =
            changes.wait_for(|record| !record.is_resolving || !record.addresses.is_empty());
        let record = record.await.expect("this function holds a sender");
        if record.addresses.is_empty() {
            return Err(io::Error::other(format!("cannot resolve {host}: {}", record.last_error)));
        }
        let mut addresses = record.addresses.clone();
        addresses.sort_by_key(|address| Some(address.ip()) != record.last_connected);
        Ok(addresses.into_iter())
    }
}

fn finish_lookup(record: &watch::Sender<HostRecord>, result: io::Result<Addresses>) {
    record.send_modify(|record| {
        record.is_resolving = false;
        match result {
            Ok(addresses) => record.addresses = addresses.collect(),
            Err(error) => record.last_error = error.to_string(),
        }
    });
}

impl reqwest::dns::Resolve for Resolver {
    fn resolve(&self, name: reqwest::dns::Name) -> reqwest::dns::Resolving {
        let addresses = self.clone().resolve_host(name.as_str().to_owned());
        Box::pin(async { Ok(Box::new(addresses.await?) as reqwest::dns::Addrs) })
    }
}

impl tower_service::Service<Name> for Resolver {
    type Response = Addresses;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Addresses>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        Box::pin(self.clone().resolve_host(name.as_str().to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::time::Duration;

    use super::*;
    use crate::Endpoint;
    use crate::connection::{Connection, HANDSHAKE_TIMEOUT, Transport};
    use crate::protocol::Hello;

    #[tokio::test]
    async fn connections_survive_a_slow_lookup_a_dead_address_and_then_failed_lookups() {
        static HAS_ANSWERED: AtomicBool = AtomicBool::new(false);
        let look_up_host = |_: &str| {
            if HAS_ANSWERED.swap(true, Ordering::Relaxed) {
                return Err(io::Error::other("the name server is down"));
            }
            std::thread::sleep(HANDSHAKE_TIMEOUT + Duration::from_millis(100));
            Ok(vec![([127, 0, 0, 2], 0).into(), ([127, 0, 0, 1], 0).into()].into_iter())
        };
        let resolver = Resolver { look_up_host, ..Resolver::default() };
        let transport = Transport { resolver, ..Transport::default() };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("node.test:{}", listener.local_addr().unwrap().port());
        let endpoint = Endpoint::from_archive_address(address);
        let hello = Hello::new(dalton_types::ChainId::ZERO, endpoint.validator);
        for _ in 0..10 {
            Connection::send_hello(&hello, &endpoint, &transport).await.unwrap();
        }
    }
}
