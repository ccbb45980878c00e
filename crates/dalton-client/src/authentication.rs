//! How a client checks a node's key, and proves its own.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::SystemTime;

use dalton_types::{PublicKey, Signer, Timestamp};
use futures_util::future::BoxFuture;
use tokio::time::Instant;

use crate::configurations::exchange_query;
use crate::connection::{Connection, ConnectionError, Transport};
use crate::link::lock_mutex;
use crate::protocol::{
    Audience, MAX_TOKEN_LIFETIME_MS, Query, ReadToken, Reply, Request, Requirement,
};
use crate::verifier::{Verifier, VerifyError};
use crate::{Endpoint, SharedConfigurations};

const TOKEN_LIFETIME_MS: u64 = 300_000;
const TOKEN_RENEWAL_MS: u64 = 60_000;
const MAX_CLOCK_LEAD_MS: u64 = MAX_TOKEN_LIFETIME_MS / 2;

pub fn read_system_time_ms() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

pub(crate) struct Authenticator {
    configurations: SharedConfigurations,
    pub reader: OnceLock<Arc<dyn Signer>>,
    /// The addresses and keys that the validators last listed.
    pub archive_keys: Mutex<Vec<(String, PublicKey)>>,
    /// By URL.
    http_ports: Mutex<HashMap<String, HttpPort>>,
    /// The time and the error of the last token that `reader` has failed to sign.
    signing_failure: Mutex<Option<(Instant, String)>>,
    /// When a node first required a key for a block's entries, as those of 0.5.0 do.
    entries_denied_at: OnceLock<Instant>,
}

#[derive(Default)]
struct HttpPort {
    /// From the time that the node stated when it last refused a token.
    clock_offset_ms: i64,
    /// The local time at which `token` was first needed.
    signed_ms: Timestamp,
    /// Concurrent requests share one signature.
    token: Arc<tokio::sync::OnceCell<Option<ReadToken>>>,
}

impl Authenticator {
    pub fn new(configurations: SharedConfigurations, reader: Option<Arc<dyn Signer>>) -> Self {
        let reader = reader.map_or_else(OnceLock::new, OnceLock::from);
        let (archive_keys, http_ports, signing_failure, entries_denied_at) = Default::default();
        Self {
            configurations,
            reader,
            archive_keys,
            http_ports,
            signing_failure,
            entries_denied_at,
        }
    }

    /// Fails if the address or the ledger has another key than `key` for `endpoint`. The ledger has
    /// none for an archive's address that only the user has given.
    pub fn check_node_key<'a>(
        &'a self,
        endpoint: &'a Endpoint,
        transport: &'a Transport,
        key: PublicKey,
    ) -> BoxFuture<'a, Result<(), ConnectionError>> {
        Box::pin(async move {
            if !endpoint.is_archive() && !self.accepts_key(endpoint, key) {
                // The key may be new. Proofs verify themselves, and every port serves them.
                let plain = Transport { uses_node_key: false, ..transport.clone() };
                self.configurations.fetch_proofs(endpoint, &plain).await?;
            }
            self.accepts_key(endpoint, key).then_some(()).ok_or(ConnectionError::WrongKey(key))
        })
    }

    fn accepts_key(&self, endpoint: &Endpoint, key: PublicKey) -> bool {
        if !endpoint.is_archive() {
            let context = self.configurations.get_latest();
            return context.validators.get_public_key(endpoint.validator) == Some(key);
        }
        if let (_, Some(expected_key)) = endpoint.split_node_key() {
            return key == expected_key;
        }
        let archives = lock_mutex(&self.archive_keys);
        let mut listed = archives.iter().filter(|entry| entry.0 == endpoint.address).peekable();
        listed.peek().is_none() || listed.any(|entry| entry.1 == key)
    }

    /// Returns whether tokens should be signed only for requests that need one.
    pub fn is_reader_blocking(&self) -> bool {
        self.reader.get().is_some_and(|reader| reader.is_blocking())
    }

    pub fn needs_token(&self, request: &Request) -> bool {
        match request {
            Request::Query { query: Query::Block { include_entries: true, .. }, .. }
            | Request::StreamBlocks { include_entries: true, .. } => {
                self.entries_denied_at.get().is_some()
            }
            _ => request.get_requirement() != Requirement::Public,
        }
    }

    /// Records that a node requires a key for a block's entries. Returns whether a request that
    /// started at `started_at` lacked a token that its repetition will have.
    pub fn handle_entries_denial(&self, started_at: Instant) -> bool {
        self.reader.get().is_some()
            && *self.entries_denied_at.get_or_init(Instant::now) >= started_at
    }

    /// A link sends its queries without a token if signing fails, so that its submissions continue.
    /// This explains a denial of a query that started at `started_at`.
    pub fn find_signing_failure(&self, started_at: Instant) -> Option<String> {
        let (failed_at, error) = lock_mutex(&self.signing_failure).clone()?;
        (failed_at >= started_at).then_some(error)
    }

    /// Returns `None` without a reader.
    pub async fn sign_token(&self, audience: Audience) -> io::Result<Option<ReadToken>> {
        self.run_signer(audience).await.inspect_err(|error| {
            *lock_mutex(&self.signing_failure) = Some((Instant::now(), error.to_string()))
        })
    }

    async fn run_signer(&self, audience: Audience) -> io::Result<Option<ReadToken>> {
        let Some(reader) = self.reader.get().cloned() else { return Ok(None) };
        let context = self.configurations.get_latest();
        let sign_token = move || ReadToken::try_sign(&context, &*reader, audience).map(Some);
        if self.is_reader_blocking() {
            // The shutdown of a runtime would wait for a blocking task.
            let (sender, receiver) = tokio::sync::oneshot::channel();
            let sign_token = sign_token.clone();
            let thread = std::thread::Builder::new().name("signer".to_owned());
            if thread.spawn(move || sender.send(sign_token()).is_ok()).is_ok() {
                return receiver.await.map_err(io::Error::other)?;
            }
        }
        sign_token()
    }

    /// The node's key never comes from a response, or any server could get a token for another node.
    pub async fn get_http_token(&self, endpoint: &Endpoint) -> io::Result<Option<ReadToken>> {
        let (context, index) = (self.configurations.get_latest(), endpoint.validator);
        let node_key = context.validators.get_public_key(index).or(endpoint.split_node_key().1);
        // A validator that is not known yet refuses the token, and the client then fetches proofs.
        let node_key = node_key.or((!endpoint.is_archive()).then_some(PublicKey::ZERO));
        let (Some(node_key), Some(_)) = (node_key, self.reader.get()) else { return Ok(None) };
        let now_ms = read_system_time_ms();
        let (token, clock_offset_ms) = {
            let mut ports = lock_mutex(&self.http_ports);
            let port = ports.entry(endpoint.address.clone()).or_default();
            if port.signed_ms.0.abs_diff(now_ms.0) > TOKEN_RENEWAL_MS {
                (port.signed_ms, port.token) = (now_ms, Arc::default());
            }
            (Arc::clone(&port.token), port.clock_offset_ms)
        };
        let node_time_ms = Timestamp(now_ms.0.wrapping_add_signed(clock_offset_ms));
        let expiry_ms = node_time_ms.add_ms(TOKEN_LIFETIME_MS);
        let audience = Audience::HttpPort { index, node_key, expiry_ms };
        token.get_or_try_init(|| self.sign_token(audience)).await.copied()
    }

    /// Discards the token that the node has refused at its time `time_ms`.
    ///
    /// That time is unsigned, so it counts only up to [`MAX_CLOCK_LEAD_MS`] after the local clock or
    /// a certified block. Otherwise a proxy could collect tokens for any future day.
    pub fn correct_http_port<'a>(
        &'a self,
        endpoint: &'a Endpoint,
        transport: &'a Transport,
        time_ms: u64,
    ) -> BoxFuture<'a, Result<(), ConnectionError>> {
        Box::pin(async move {
            let now_ms = read_system_time_ms();
            let mut known_ms = now_ms;
            if time_ms > now_ms.add_ms(MAX_CLOCK_LEAD_MS).0 {
                known_ms = now_ms.max(self.fetch_block_time(endpoint, transport).await?);
            }
            let time_ms = time_ms.min(known_ms.add_ms(MAX_CLOCK_LEAD_MS).0);
            let port = HttpPort {
                clock_offset_ms: time_ms.wrapping_sub(now_ms.0) as i64,
                ..HttpPort::default()
            };
            lock_mutex(&self.http_ports).insert(endpoint.address.clone(), port);
            Ok(())
        })
    }

    /// Returns the verified time of the node's latest block. It sends no token.
    async fn fetch_block_time(
        &self,
        endpoint: &Endpoint,
        transport: &Transport,
    ) -> Result<Timestamp, ConnectionError> {
        let plain = Transport { uses_node_key: false, authenticator: None, ..transport.clone() };
        self.configurations.fetch_proofs(endpoint, &plain).await?;
        let chain_id = self.configurations.get_latest().chain_id;
        let mut connection = Connection::open(chain_id, endpoint, &plain).await?;
        let query = Query::Block { height: None, include_entries: false };
        let Some(Reply::Block(block)) = exchange_query(&mut connection, query).await? else {
            return Err(VerifyError::Response("the reply holds no block").into());
        };
        let certified =
            Verifier::new(self.configurations.clone()).verify_header(block.certified)?;
        Ok(certified.header.time_ms)
    }
}
