//! A client for Dalton Ledger that trusts no single validator, its wire protocol and its files.
//!
//! Start with [`Client`]. [`Outcome`] states what each result of a submission proves.

mod account_statement;
mod account_stream;
mod accounts;
pub mod approvals;
mod archived_entries;
mod archives;
mod auctions;
mod authentication;
mod bulk;
pub mod ceremony;
mod checkpoint_store;
mod client;
mod clock;
mod config;
mod configurations;
mod connection;
mod data_stream;
mod dispatch;
mod endpoint;
mod entry_merger;
mod event_stream;
pub mod files;
mod gather;
mod hedge_limiter;
mod history;
mod http;
mod http_answer;
mod keys;
mod ladders;
mod limits;
mod link;
mod lookup;
mod misdirection;
mod node_connection;
mod outcome;
pub mod pkcs11;
pub mod prepared;
mod probe;
mod proof_comparison;
mod resolver;
mod scan;
mod stale_connection;
mod stalls;
mod stored_bids;
mod stream;
pub mod tls;
mod tls_verifier;
mod tracker;
mod upgrade;
mod validators;
mod verifier;

pub use account_statement::{AccountHistory, AccountStatement, StatementRow};
pub use account_stream::AccountStream;
pub use auctions::{Bid, Page, SAFE_LEAD, seal_bids, seal_proposed_bids};
pub use authentication::read_system_time_ms;
pub use checkpoint_store::CheckpointStore;
pub use client::Client;
pub use config::{ClientConfig, ConfigError, SubmitOptions};
pub use configurations::{SharedConfigurations, describe_discarded_proof};
pub use dalton_client_protocol as protocol;
pub use data_stream::{DataStream, DataStreamError};
pub use endpoint::{Endpoint, InvalidAddress};
pub use event_stream::{EventBlock, EventStream};
pub use keys::{KeyError, find_pkcs11_uri, load_signer};
pub use ladders::{
    LadderContent, LadderDraft, LadderError, check_ladder_auctions, seal_ladders,
    seal_proposed_ladders,
};
pub use limits::BidLimits;
pub use node_connection::NodeConnection;
pub use outcome::*;
pub use probe::{probe_endpoint, probe_rules_version};
pub use protocol::submitter::{Fanout, SubmitterStatistics};
pub use stored_bids::{compute_first_bid_version, compute_ladder_version, open_stored_bids};
pub use stream::BlockStream;
pub use verifier::verify_certified_transaction;

/// Compiles the example in the manual.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/client.md")]
struct Manual;
