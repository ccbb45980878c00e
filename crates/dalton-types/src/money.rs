//! The money supply, and the references of the payments that change it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Refusal;

pub const MAX_PAYMENT_REFERENCE_BYTES: usize = 128;

/// `total_cents` is `genesis_cents + issued_cents - redeemed_cents`, modulo 2^64.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct MoneySupply {
    /// All balances, bonds, forfeits and the funds that auctions hold.
    pub total_cents: u64,
    pub genesis_cents: u64,
    pub issued_cents: u64,
    pub redeemed_cents: u64,
}

/// Rules out references that differ invisibly.
pub fn check_payment_reference(reference: &str) -> Result<(), Refusal> {
    let is_valid = (1..=MAX_PAYMENT_REFERENCE_BYTES).contains(&reference.len())
        && reference
            .split(' ')
            .all(|word| !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_graphic()));
    is_valid.then_some(()).ok_or_else(|| Refusal::Malformed {
        detail: format!(
            "reference must be 1 to {MAX_PAYMENT_REFERENCE_BYTES} printable ASCII characters, \
             with no leading, trailing or repeated space"
        ),
    })
}

/// Returns the form in which references are compared: in upper case, and a number without the leading
/// zeros that a spreadsheet drops.
pub fn normalize_payment_reference(reference: &str) -> String {
    match reference.bytes().all(|byte| byte.is_ascii_digit()) {
        true => format!("{:0>1}", reference.trim_start_matches('0')),
        false => reference.to_ascii_uppercase(),
    }
}
