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
#[derive(Clone, Default)]
pub(crate) struct Resolver(Arc<Mutex<HashMap<String, watch::Sender<HostRecord>>>>);

impl Resolver {
    /// Makes `address` the first to try, so that a dead address of `host` costs only one delay.
    pub fn record_connection(&self, host: &str, address: IpAddr) {
        if let Some(record) = lock_mutex(&self.0).get(host) {
            record.send_modify(|record| record.last_connected = Some(address));
        }
    }

    /// Starts a lookup unless one is running, and waits for it only if no address is known. The
    /// lookup outlives a caller that times out.
    async fn resolve_host(self, host: String) -> io::Result<Addresses> {
        let record = lock_mutex(&self.0).entry(host.clone()).or_default().clone();
        if record.send_if_modified(|record| !std::mem::replace(&mut record.is_resolving, true)) {
            let (thread_record, host) = (record.clone(), host.clone());
            // The shutdown of a runtime would wait for a blocking task.
            let thread = std::thread::Builder::new()
                .name("resolver".to_owned())
                .spawn(move || finish_lookup(&thread_record, (host.as_str(), 0).to_socket_addrs()));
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
