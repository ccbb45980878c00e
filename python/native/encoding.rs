//! Converts between JSON and the binary encoding.

use dalton_types::{decode, encode};
use pyo3::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::errors::to_format_error;

pub fn parse_json<T: DeserializeOwned>(json: &str) -> PyResult<T> {
    serde_json::from_str(json).map_err(to_format_error)
}

pub fn format_json(value: impl Serialize) -> String {
    serde_json::to_string(&value).expect("no value has a map with composite keys")
}

macro_rules! define_conversions {
    ($($name:ident)*) => {
        #[pyfunction]
        pub fn encode_value(type_name: &str, json: &str) -> PyResult<Vec<u8>> {
            match type_name {
                $(stringify!($name) => Ok(encode(&parse_json::<dalton_types::$name>(json)?)),)*
                _ => Err(to_format_error(format!("{type_name} has no encoding of its own"))),
            }
        }

        #[pyfunction]
        pub fn decode_value(type_name: &str, data: &[u8]) -> PyResult<String> {
            match type_name {
                $(stringify!($name) => {
                    decode::<dalton_types::$name>(data).map(format_json).map_err(to_format_error)
                })*
                _ => Err(to_format_error(format!("{type_name} has no encoding of its own"))),
            }
        }
    };
}

define_conversions! {
    BidContent BlockEntry BlockHeader Configuration EventCertificate Genesis LedgerEvent Parameters
    TransactionBody TransactionCertificate VoteTarget
}
