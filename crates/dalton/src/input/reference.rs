//! Payment references, which keep a repeated command from issuing money twice.

use anyhow::{Result, ensure};
use dalton_types::check_payment_reference;

pub fn parse_reference(text: &str) -> Result<String> {
    let reference = Vec::from_iter(text.split_whitespace()).join(" ");
    check_payment_reference(&reference)?;
    Ok(reference)
}

/// Refuses a cell in which a spreadsheet has destroyed the reference: a number with an exponent, or
/// an error value. The ledger could never match it with the settlement bank's record.
pub fn parse_table_reference(text: &str) -> Result<String> {
    let reference = parse_reference(text)?;
    let has_exponent = reference.contains('+')
        && reference.starts_with(|first: char| first.is_ascii_digit())
        && reference.replace(',', ".").parse::<f64>().is_ok();
    let is_error_value = reference.starts_with('#')
        && (reference.ends_with(['!', '?']) || !reference.contains(|it: char| it.is_ascii_digit()));
    ensure!(
        !has_exponent && !is_error_value,
        "reference {reference:?} is a spreadsheet's rounded number or error value; restore it from \
         the settlement bank's record into a column of text, or remove the row if it has been issued"
    );
    Ok(reference)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_refuses_only_destroyed_references() {
        for reference in ["4.81516E+13", "4,81516e+13", "1E+15", "#N/A", "#NV", "#DIV/0!", "###"] {
            assert!(parse_table_reference(reference).is_err(), "{reference}");
        }
        for reference in ["WIRE-10", "2027-0001", "12E3", "#123", "#A17", "+4711", "+++090/9337+++"]
        {
            assert_eq!(parse_table_reference(reference).unwrap(), reference);
        }
    }
}
