//! The binding of `dalton-client`. Structures cross it as the JSON of Dalton Ledger's files.

mod account_stream;
mod bids;
mod client;
mod encoding;
mod errors;
mod files;
mod fork_guard;
mod keys;
mod ladders;
mod lookups;
mod runtime;
mod submissions;
mod verifier;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::account_stream::AccountStream;
    #[pymodule_export]
    use crate::bids::{BidSealer, list_bid_statuses, open_proposed_bid};
    #[pymodule_export]
    use crate::client::{Client, EventStream, redact_address};
    #[pymodule_export]
    use crate::encoding::{decode_value, encode_value};
    #[pymodule_export]
    use crate::files::{load_file, load_key, save_file, save_key};
    #[pymodule_export]
    use crate::keys::{
        SigningKey, create_approved_transaction, decode_transaction, format_address, parse_address,
    };
    #[pymodule_export]
    use crate::ladders::{
        check_ladder_auctions, list_step_statuses, open_proposed_ladders, seal_ladders,
    };
    #[pymodule_export]
    use crate::verifier::Verifier;
}
