//! The HTTP and JSON API and the web page, as `docs/http.md` describes them.
//!
//! The adapter holds no query logic. It passes each query to its host as a value. Submissions and
//! block streams use an in-memory connection, so that the limits of any client's connection apply.
//!
//! The listener's thread serves sockets and small submissions, such as bids. Queries, streams and
//! large bodies can take milliseconds of JSON work each, and go to a worker.

mod authentication;
mod bid_detection;
mod endpoints;
mod error;
mod frames;
mod json;
mod listener;
mod memory;
mod openapi;
mod page;
mod pipe;
mod routes;
mod session;

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_admission::{MemoryReservation, Origin, Origins};
use dalton_client::SharedConfigurations;
use dalton_client::tls::TlsAcceptor;
use dalton_client_protocol::{Login, Query, QueryError, Reply};
use dalton_types::{Genesis, PublicKey, ValidatorIndex};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::memory::MemoryBudget;
pub use crate::pipe::Pipe;

pub struct AdapterConfig {
    pub genesis: Genesis,
    /// The host must add a configuration's proof before it serves a block of that configuration.
    pub configurations: SharedConfigurations,
    /// The index in the host's handshake.
    pub validator: ValidatorIndex,
    /// The host's public key, which a read token must name.
    pub node_key: PublicKey,
    /// The validators of each region, as labels.
    pub regions: BTreeMap<String, Vec<ValidatorIndex>>,
    pub max_connections: usize,
    /// Shared with the host's other ports, so that a penalty applies on all of them.
    pub origins: Origins,
    pub tls: Option<TlsAcceptor>,
}

/// A reply that counts against the memory budget.
pub type CountedReply = (Reply, MemoryReservation);

pub enum AdapterRequest {
    /// The host must stop working on it when `reply_sender` is closed.
    Query {
        query: Query,
        login: Option<Login>,
        reply_sender: oneshot::Sender<Result<CountedReply, QueryError>>,
    },
    /// The host must serve the client protocol on it.
    Connection { stream: Pipe, login: Option<Login> },
}

pub type AdapterRequests = mpsc::Receiver<(AdapterRequest, Origin)>;

pub struct AdapterServer {
    config: Arc<AdapterConfig>,
    requests: mpsc::Sender<(AdapterRequest, Origin)>,
}

impl AdapterServer {
    pub fn new(config: AdapterConfig) -> (Self, AdapterRequests) {
        let (requests, receiver) = mpsc::channel(config.max_connections.max(1));
        (Self { config: Arc::new(config), requests }, receiver)
    }
}

/// The adapter as one HTTP connection uses it. A request with a token gets a copy with its `login`.
#[derive(Clone)]
struct Adapter {
    config: Arc<AdapterConfig>,
    requests: mpsc::Sender<(AdapterRequest, Origin)>,
    origin: Origin,
    login: Option<Login>,
    /// Set in the copy for a request whose body may have a bid.
    bid_wait: Option<Arc<dalton_admission::BidWait>>,
    memory: Arc<MemoryBudget>,
    worker: Handle,
}

/// Returns the OpenAPI description that `GET /v1/openapi.json` serves.
pub fn create_openapi_document() -> serde_json::Value {
    endpoints::create_routes().description.create_document()
}
