//! Exact amounts, with either a decimal point or a decimal comma.

use anyhow::{Context, Result, bail, ensure};

const DECIMAL_SEPARATORS: [char; 2] = ['.', ','];
const GROUP_SEPARATORS: [char; 8] = ['.', ',', '\'', '’', '_', ' ', '\u{a0}', '\u{202f}'];
/// An explicit list, because other letters beside a number can be a scale, such as MIO or TSD.
const CURRENCIES: [&str; 28] = [
    "US$", "$", "€", "£", "¥", "₹", "₩", "AUD", "BRL", "CAD", "CHF", "CNY", "CZK", "DKK", "EUR",
    "GBP", "HKD", "INR", "JPY", "KRW", "MXN", "NOK", "NZD", "PLN", "SEK", "SGD", "USD", "ZAR",
];

/// Returns cents. Never rounds, and refuses a form whose value depends on the locale.
pub fn parse_amount(text: &str) -> Result<u64> {
    let (whole, fraction) = split_fraction(split_currency(text).0);
    let digits = join_groups(whole).filter(|digits| {
        let is_decimal = digits.chars().chain(fraction.chars()).all(|digit| digit.is_ascii_digit());
        is_decimal && digits.len() + fraction.len() > 0
    });
    let Some(digits) = digits else {
        ensure!(
            !text.contains("E+"),
            "{text:?} has an exponent, so the spreadsheet may have rounded it; format it as a number"
        );
        bail!("{text:?} is not an amount; write it like 25000, 25000.50 or 25,000.50");
    };
    if fraction.len() == 3 && (1..=3).contains(&whole.len()) && !whole.starts_with('0') {
        bail!(
            "{text:?} is ambiguous, because its separator can mark thousands or decimals; \
             write {whole}{fraction} for the thousands, or use at most two decimals"
        );
    }
    ensure!(fraction.len() <= 2, "{text:?} has more than two decimals");
    format!("{digits}{fraction:0<2}").parse().ok().with_context(|| format!("{text:?} is too large"))
}

/// Accepts the forms of [`parse_amount`] for a whole number.
pub fn parse_whole_number(text: &str) -> Result<u64> {
    let hundredths = parse_amount(text)?;
    ensure!(hundredths % 100 == 0, "{text:?} is not a whole number");
    Ok(hundredths / 100)
}

/// Returns `text` without its leading or trailing currency sign or code, and that currency.
pub fn split_currency(text: &str) -> (&str, Option<&'static str>) {
    let text = text.trim();
    let remove_currency = |currency: &'static str| {
        let prefix = text.split_at_checked(currency.len());
        let suffix = text.split_at_checked(text.len().checked_sub(currency.len())?);
        let mut splits = prefix.into_iter().chain(suffix.map(|(number, affix)| (affix, number)));
        let (_, number) = splits.find(|(affix, _)| affix.eq_ignore_ascii_case(currency))?;
        Some((number.trim(), Some(currency)))
    };
    CURRENCIES.into_iter().find_map(remove_currency).unwrap_or((text, None))
}

/// Returns which of point and comma marks thousands, if `text` is an amount that shows it.
pub fn find_group_separator(text: &str) -> Option<char> {
    parse_amount(text).ok()?;
    let last = text.chars().rfind(|character| DECIMAL_SEPARATORS.contains(character))?;
    let is_repeated = text.matches(last).count() > 1;
    DECIMAL_SEPARATORS.into_iter().find(|&separator| (separator == last) == is_repeated)
}

/// Resolves a form such as 25,000, given that `separator` marks thousands. Other text is unchanged.
pub fn remove_group_separator(text: &str, separator: char) -> String {
    let number = Some(split_currency(text).0).filter(|number| number.contains(separator));
    let digits = number.and_then(join_groups);
    let is_whole = |digits: &String| digits.bytes().all(|digit| digit.is_ascii_digit());
    digits.filter(is_whole).unwrap_or_else(|| text.to_owned())
}

/// The last point or comma is the decimal separator, unless it occurs more than once.
fn split_fraction(number: &str) -> (&str, &str) {
    match number.rfind(DECIMAL_SEPARATORS) {
        Some(index) if !number[..index].contains(&number[index..=index]) => {
            (&number[..index], &number[index + 1..])
        }
        _ => (number, ""),
    }
}

/// Removes one kind of thousands separator. Returns `None` if the groups are irregular.
fn join_groups(whole: &str) -> Option<String> {
    let Some(separator) = whole.chars().find(|character| GROUP_SEPARATORS.contains(character))
    else {
        return Some(whole.to_owned());
    };
    let groups: Vec<_> = whole.split(separator).collect();
    let is_regular = (1..=3).contains(&groups[0].len())
        && !groups[0].starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3);
    is_regular.then(|| groups.concat())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::format_amount;

    #[test]
    fn unambiguous_forms_are_exact() {
        for (text, expected_cents) in [
            ("25000", 2_500_000),
            ("25,000.00", 2_500_000),
            ("25.000,00", 2_500_000),
            ("25 000,5", 2_500_050),
            ("25'000", 2_500_000),
            (" $1,000,000 ", 100_000_000),
            ("1.000.000", 100_000_000),
            ("12,50", 1250),
            ("150.000,00 €", 15_000_000),
            ("£5", 500),
            ("usd 5", 500),
            (".07", 7),
            ("0", 0),
            ("184467440737095516.15", u64::MAX),
        ] {
            assert_eq!(parse_amount(text).unwrap(), expected_cents, "{text}");
        }
    }

    #[test]
    fn other_forms_are_refused_with_the_cause() {
        for (text, expected_cause) in [
            ("1,234", "ambiguous"),
            ("1.234", "ambiguous"),
            ("0.125", "more than two decimals"),
            ("1,234.567", "more than two decimals"),
            ("184467440737095516.16", "too large"),
            ("1,23,4.00", "not an amount"),
            ("1.000,000.00", "not an amount"),
            ("-5", "not an amount"),
            ("+5", "not an amount"),
            ("5 MIO", "not an amount"),
            ("5 k€", "not an amount"),
            ("$5 €", "not an amount"),
            ("1.23E+11", "has an exponent"),
            ("1e3", "not an amount"),
            (".", "not an amount"),
            ("", "not an amount"),
        ] {
            let message = parse_amount(text).unwrap_err().to_string();
            assert!(message.contains(expected_cause), "{text}: {message}");
        }
    }

    proptest::proptest! {
        #[test]
        fn printed_amounts_parse_back(value: u64, shift in 0..64) {
            let amount_cents = value >> shift;
            assert_eq!(parse_amount(&format_amount(amount_cents)).unwrap(), amount_cents);
        }
    }
}
