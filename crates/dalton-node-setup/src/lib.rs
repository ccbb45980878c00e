//! A validator's config file, keys, membership and stored ledger.

mod config;
mod config_template;
mod credentials;
mod data_check;
mod early_start;
mod ledger_source;
mod membership;
mod proof_exchange;
mod retirement;

pub use config::{
    DEFAULT_CLIENT_PORT, DEFAULT_PEER_PORT, EmulationConfig, Limits, NodeConfig, PeerConfig,
    PruningConfig,
};
pub use credentials::{Credentials, init_node, load_secrets, load_tls, open_storage};
pub use data_check::check_validator_data;
pub use early_start::{check_chain_rules, check_early_start};
pub use ledger_source::{LedgerSource, load_calibration, load_genesis_ledger};
pub use membership::{KEY_SWITCH_INTERVAL, Membership, list_endpoints, replace_keys};
pub use proof_exchange::{ProofExchange, send_message};
