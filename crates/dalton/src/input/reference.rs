//! Payment references, which alone keep a repeated command from issuing money twice.

use anyhow::{Result, ensure};
use dalton_types::check_payment_reference;

/// A spreadsheet saves a number of this many digits with an exponent.
const MIN_EXPONENT_DIGIT_COUNT: usize = 12;
/// The significant digits that it keeps with an exponent, and in any format.
const KEPT_DIGIT_COUNTS: [usize; 2] = [6, 15];
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

pub fn parse_reference(text: &str) -> Result<String> {
    let reference = Vec::from_iter(text.split_whitespace()).join(" ");
    check_payment_reference(&reference)?;
    Ok(reference)
}

/// Earlier releases accepted these references, and a corrected one would count as a new payment.
const REMOVAL_ADVICE: &str = "If the issuer's statement shows that an earlier run has issued \
                              this row, remove the row. Otherwise";

/// Refuses every form in which a spreadsheet saves a number or a date, except plain digits. So a
/// reference that it has rewritten is refused, or equals the original but for leading zeros.
/// It also refuses a cell that a spreadsheet evaluates, and the error value that can result.
pub fn parse_table_reference(text: &str) -> Result<String> {
    let reference = parse_reference(text)?;
    let lower_case = reference.to_ascii_lowercase();
    ensure!(
        !is_formatted_number(&lower_case) && !is_date_or_time(&lower_case),
        "reference {reference:?} looks like a rounded or formatted number or a date, so a \
         spreadsheet may have rewritten it and the amount could be issued twice. {REMOVAL_ADVICE} \
         restore it from the settlement bank's record into a column of text. If that record has \
         this very text, issue the row with `dalton money issue`"
    );
    ensure!(
        !is_formula_or_error(&lower_case),
        "reference {reference:?} looks like a spreadsheet's formula, text marker or error value, so \
         saving the table can change it and the amount could be issued twice. {REMOVAL_ADVICE} \
         write the plain reference from the settlement bank's record. If that record has this very \
         text, issue the row with `dalton money issue`"
    );
    Ok(reference)
}

/// Error values differ by language, as in `#N/A` and `#NV`, but none has a digit after the `#`.
fn is_formula_or_error(text: &str) -> bool {
    let is_error_name = |name: &str| !name.starts_with(|first: char| first.is_ascii_digit());
    text.starts_with(['=', '+', '-', '@', '\''])
        || text.strip_prefix('#').is_some_and(is_error_name)
        || text.strip_prefix("err:").is_some_and(is_digits)
}

pub fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_formatted_number(text: &str) -> bool {
    if is_digits(text) {
        let digits = text.trim_start_matches('0');
        let significant_count = digits.trim_end_matches('0').len();
        let is_rounded = |&count: &usize| significant_count <= count && count < digits.len();
        return digits.len() >= MIN_EXPONENT_DIGIT_COUNT
            && KEPT_DIGIT_COUNTS.iter().any(is_rounded);
    }
    let unsigned = text.trim_matches(['+', '-', '(', ')', '$', '%', ' ']);
    let mantissa = match unsigned.split_once('e') {
        Some((mantissa, exponent)) => {
            let exponent = exponent.trim_start_matches(['+', '-']);
            if !is_digits(exponent) || exponent.len() > 3 {
                return false;
            }
            mantissa
        }
        None => unsigned,
    };
    is_digits(&mantissa.replace([' ', ',', '.', '\''], ""))
}

/// Recognizes several parts that are each a short number or a word of a date, one of them a month or a day.
fn is_date_or_time(text: &str) -> bool {
    let parts =
        Vec::from_iter(text.split([' ', '-', '/', '.', ',', ':']).filter(|it| !it.is_empty()));
    let is_month =
        |part: &str| part.len() >= 3 && MONTHS.iter().any(|month| month.starts_with(part));
    let is_date_part = |part: &&str| {
        is_digits(part) && part.len() <= 4 || is_month(part) || ["am", "pm"].contains(part)
    };
    let is_month_or_day =
        |part: &&str| is_month(part) || part.parse().is_ok_and(|day: u8| day <= 31);
    parts.len() >= 2 && parts.iter().all(is_date_part) && parts.iter().any(is_month_or_day)
        || has_short_date_shape(&parts)
}

/// Recognizes a spreadsheet's default formats with an abbreviated month in any language, such as
/// `Mai 27`, `1-mag` and `01. Okt 27`.
fn has_short_date_shape(parts: &[&str]) -> bool {
    let is_word = |part: &str| {
        (3..=6).contains(&part.len()) && part.bytes().all(|byte| byte.is_ascii_alphabetic())
    };
    let is_day = |part: &str| part.len() <= 2 && is_digits(part);
    let is_year = |part: &str| part.len() == 2 && is_digits(part);
    match *parts {
        [first, last] => is_word(first) && is_year(last) || is_day(first) && is_word(last),
        [day, month, year] => is_day(day) && is_word(month) && is_year(year),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_refuses_what_a_spreadsheet_makes_of_a_number_or_a_date() {
        let references = "4.81516E+13|4,81516e13|12E3|48151600000000|1234567890123450|20 270 109 001|\
                          20,270,109,001|20'270'109|20270109001.00|$20,270.00|-123|(123)|17%|\
                          2027-01-09|1/9/2027|09.01.2027|17-Jan|Sept 17|1-17|10:30:00 AM|\
                          Mai 27|janv.-27|1-mag|01. Okt 27";
        for reference in references.split('|') {
            assert!(parse_reference(reference).is_ok(), "{reference}");
            assert!(parse_table_reference(reference).is_err(), "{reference}");
        }
    }

    #[test]
    fn a_table_refuses_formulas_and_their_error_values() {
        let references = "=\"20270109001\"|=\"FW-17\"|=A1|+FW1|-FW1|@FW1|'FW-1|\
                          #N/A|#NV|#REF!|#NAME?|#DIV/0!|###|Err:502";
        for reference in references.split('|') {
            assert!(parse_reference(reference).is_ok(), "{reference}");
            assert!(parse_table_reference(reference).is_err(), "{reference}");
        }
    }

    #[test]
    #[should_panic(expected = "both forms are accepted")]
    fn known_issue_a_table_accepts_a_date_without_separator_and_its_serial_number() {
        let is_refused = ["MARCH1", "46447"].iter().any(|it| parse_table_reference(it).is_err());
        assert!(is_refused, "both forms are accepted");
    }

    #[test]
    fn a_table_accepts_what_a_spreadsheet_keeps() {
        let references = "FW 20270109-17|20270109-17|48151623420017|1234567890123456|00123|100000|0|\
                          R1|FW-1|1234-5678|20270109B1QGC01C000017|12e34567|MAY|#123|2027/01/09/A|\
                          FW-17|INV-0017";
        for reference in references.split('|') {
            assert_eq!(parse_table_reference(reference).unwrap(), reference);
        }
    }
}
