//! Binary and hexadecimal encoding.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::work::{Work, count_work};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(pub String);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{type_name} must be {digit_count} hexadecimal digits: {cause}")]
pub struct ParseHexError {
    type_name: &'static str,
    digit_count: usize,
    cause: String,
}

pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let bytes = borsh::to_vec(value).expect("collections hold fewer than 2^32 elements");
    count_work(Work::EncodedBytes, bytes.len());
    bytes
}

pub fn get_encoded_size<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    borsh::object_length(value).expect("collections hold fewer than 2^32 elements")
}

/// Decodes a value that must span all of `bytes`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    count_work(Work::DecodedBytes, bytes.len());
    borsh::from_slice(bytes).map_err(|error| DecodeError(error.to_string()))
}

pub(crate) fn parse_hex<const LENGTH: usize>(
    type_name: &'static str,
    text: &str,
) -> Result<[u8; LENGTH], ParseHexError> {
    let mut bytes = [0; LENGTH];
    hex::decode_to_slice(text.trim(), &mut bytes).map_err(|error| ParseHexError {
        type_name,
        digit_count: 2 * LENGTH,
        cause: error.to_string(),
    })?;
    Ok(bytes)
}

/// Bytes as hexadecimal text. It is the schema of every field with `#[serde(with = "hex")]`.
#[cfg(feature = "schema")]
#[derive(serde::Deserialize, schemars::JsonSchema)]
#[schemars(with = "String", extend("pattern" = "^([0-9a-fA-F]{2})*$"))]
pub struct HexBytes(#[serde(with = "const_hex")] pub Vec<u8>);
