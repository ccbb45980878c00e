//! End-to-end tests of the `dalton` binary.

mod accounts;
mod archive_node;
mod archive_s3;
mod archive_verify;
mod auction;
mod bare_cutoff;
mod bid_sheet;
mod ceremony;
mod chain_recover;
mod checkpoint;
mod demo;
mod descriptors;
mod files;
mod node;
mod prepared;
mod privacy;
mod restricted_host;
mod signer_copies;
mod statement;
mod store_proxy;
mod support;
mod testnet;
mod undetermined;
mod validator;
mod verify;
mod watch;
