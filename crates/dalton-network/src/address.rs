//! A peer's address, with name resolution off the I/O thread.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use dalton_transport::Route;
use rustix::net::sockopt::{ip_mtu, ipv6_mtu};

use crate::socket::{canonicalize_address, connect_socket};

const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
const ETHERNET_MTU_BYTES: u32 = 1500;

pub(crate) struct PeerAddress {
    text: String,
    needs_lookup: bool,
    resolved: Vec<SocketAddr>,
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
    next_lookup_at: Instant,
    has_lookup_failed: bool,
}

impl PeerAddress {
    /// Returns `None` unless `text` has the form `host:port`.
    pub fn parse_text(text: &str) -> Option<Self> {
        let (host, port) = text.rsplit_once(':')?;
        let literal = text.parse::<SocketAddr>().ok();
        let is_host_name = !host.is_empty() && !host.contains([':', '/', ' ']);
        (literal.is_some() || (is_host_name && port.parse::<u16>().is_ok())).then(|| Self {
            text: text.to_owned(),
            needs_lookup: literal.is_none(),
            resolved: literal.into_iter().collect(),
            lookup: None,
            next_lookup_at: Instant::now(),
            has_lookup_failed: false,
        })
    }

    pub fn get_text(&self) -> &str {
        &self.text
    }

    /// Collects a finished lookup or starts one that is due, and returns whether the result has
    /// changed. A failure keeps the last result, so that redialing never waits for a name server.
    pub fn refresh_resolution(&mut self) -> bool {
        self.poll_lookup().unwrap_or_else(|error| {
            if !std::mem::replace(&mut self.has_lookup_failed, true) {
                tracing::warn!(address = self.text, %error, "cannot resolve a peer's address");
            }
            false
        })
    }

    /// `has_ipv6` says whether the local socket can send to IPv6 addresses.
    pub fn list_routes(&self, has_ipv6: bool) -> Vec<Route> {
        let addresses = self.resolved.iter().copied().map(canonicalize_address);
        let routes: Vec<_> =
            addresses.filter(|address| has_ipv6 || address.is_ipv4()).map(find_route).collect();
        if routes.is_empty() && !self.resolved.is_empty() {
            tracing::warn!(
                address = self.text,
                "a peer has only IPv6 addresses; set the IP address of peer_listen_address to [::]"
            );
        }
        routes
    }

    fn poll_lookup(&mut self) -> io::Result<bool> {
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) {
            let resolved = lookup.join().expect("a lookup does not panic")?;
            self.has_lookup_failed = false;
            return Ok(std::mem::replace(&mut self.resolved, resolved) != self.resolved);
        }
        if self.needs_lookup && self.lookup.is_none() && Instant::now() >= self.next_lookup_at {
            self.next_lookup_at = Instant::now() + LOOKUP_INTERVAL;
            let name = self.text.clone();
            let resolve_name = move || Ok(name.to_socket_addrs()?.collect());
            let builder = std::thread::Builder::new().name("resolver".to_owned());
            self.lookup = Some(builder.spawn(resolve_name)?);
        }
        Ok(false)
    }
}

/// Reads the MTU from the kernel's routing table. No packet is sent.
fn find_route(address: SocketAddr) -> Route {
    let socket = connect_socket(address).ok();
    let (mtu_bytes, header_bytes) = match address {
        SocketAddr::V4(_) => (socket.and_then(|socket| ip_mtu(socket).ok()), 28),
        SocketAddr::V6(_) => (socket.and_then(|socket| ipv6_mtu(socket).ok()), 48),
    };
    let packet_bytes = mtu_bytes.unwrap_or(ETHERNET_MTU_BYTES).saturating_sub(header_bytes);
    Route { address, max_packet_bytes: packet_bytes.try_into().unwrap_or(u16::MAX) }
}
