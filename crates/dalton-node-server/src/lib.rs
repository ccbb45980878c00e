//! The client, HTTP and operator ports of validators and archive nodes.

mod access;
mod connection;
mod data_sender;
mod descriptors;
mod http;
mod listener;
mod operator_port;
mod reads;
mod replies;

pub use access::{AccessConfig, StreamSender};
pub use connection::{
    Connection, ConnectionId, Connections, ExpiredSubmission, ProofSource, certify_header,
};
pub use data_sender::DataSender;
pub use descriptors::ConnectionLimits;
pub use http::start_adapter;
pub use listener::{Service, bind_listener};
pub use operator_port::{INSPECTION_TIMEOUT, MonitoredNode, encode_registry, start_operator_port};
pub use reads::{
    History, LedgerThread, NodeStatus, OutcomeCache, RECORD_SIZE_FACTOR, ReadService, StateReads,
    answer_query, check_current, read_clearance, start_read,
};
pub use replies::{create_committed_transaction, list_configurations};
