//! Why the network does not start.

use std::io;

use dalton_types::{PublicKey, ValidatorIndex};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("public key {0} is not in the validator set")]
    UnknownKey(PublicKey),
    #[error("{address_count} peer addresses are configured for {validator_count} validators")]
    AddressCount { address_count: usize, validator_count: usize },
    #[error("address {1:?} of validator {0} is not of the form host:port")]
    InvalidAddress(ValidatorIndex, String),
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot start the network thread: {0}")]
    Io(#[from] io::Error),
}
