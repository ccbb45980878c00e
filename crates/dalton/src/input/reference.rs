//! Payment references, which keep a repeated command from issuing money twice.

use anyhow::Result;
use dalton_types::check_payment_reference;

pub fn parse_reference(text: &str) -> Result<String> {
    let reference = Vec::from_iter(text.split_whitespace()).join(" ");
    check_payment_reference(&reference)?;
    Ok(reference)
}
