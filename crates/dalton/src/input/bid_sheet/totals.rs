//! Rows that summarize other rows. Sent as a bid, a total would double the sheet's amount.

use anyhow::Result;

use super::SheetBid;
use crate::input::records::ensure_no_errors;
use crate::input::table::{Row, split_words};

const SUMMARY_WORDS: [&str; 18] = [
    "average",
    "avg",
    "durchschnitt",
    "gesamt",
    "gesamtsumme",
    "insgesamt",
    "mean",
    "moyenne",
    "somme",
    "subtotal",
    "sum",
    "suma",
    "summe",
    "totaal",
    "total",
    "totale",
    "totals",
    "zwischensumme",
];
const QUALIFIER_WORDS: [&str; 7] = ["amount", "and", "bids", "grand", "rate", "sub", "weighted"];
/// A spreadsheet commonly shows an average rounded to 0.01%.
const ROUNDING_TOLERANCE_PPM: i128 = 50;

/// Refuses each row with a cell that is only a label such as "Grand total".
pub fn check_labels(rows: &[Row]) -> Result<()> {
    let is_label_word =
        |word: String| SUMMARY_WORDS.contains(&&*word) || QUALIFIER_WORDS.contains(&&*word);
    let is_label = |cell: &&String| has_summary_word(cell) && split_words(cell).all(is_label_word);
    ensure_no_errors(rows.iter().filter_map(|row| {
        let label = row.cells.iter().find(is_label)?;
        Some(format!(
            "line {}: {label:?} marks a total, which is not a bid; remove the row",
            row.line
        ))
    }))
}

/// Refuses each row whose amount is the sum of all rows above it or below it, if there is a second
/// indication of a total. The sum alone is none: 100, 100 and 200 at rising rates are common
/// bids. With `has_no_total`, only a word in the row is an indication.
pub fn check_sums(rows: &[Row], bids: &[SheetBid], has_no_total: bool) -> Result<()> {
    ensure_no_errors(rows.iter().zip(bids).enumerate().filter_map(|(index, (row, own))| {
        let is_sum = |others: &&[SheetBid]| sum_amounts(*others) == sum_amounts([own]);
        let others = [&bids[..index], &bids[index + 1..]].into_iter().find(is_sum)?;
        let (first_line, last_line) = (others.first()?.line, others.last()?.line);
        let is_contiguous = last_line - first_line + 1 == others.len() as u64;
        let is_separated = is_contiguous && !(first_line - 1..=last_line + 1).contains(&row.line);
        let remedy = if row.cells.iter().any(|cell| has_summary_word(cell)) {
            "reword its description"
        } else if !has_no_total
            && others.len() > 1
            && (is_separated || has_summary_rate(own, others))
        {
            "add --no-total-row"
        } else {
            return None;
        };
        Some(format!(
            "line {}: the row appears to be the total of lines {first_line} to {last_line}; remove \
             it, or if it is a bid, {remedy}",
            row.line
        ))
    }))
}

fn has_summary_word(cell: &str) -> bool {
    split_words(cell).any(|word| SUMMARY_WORDS.contains(&&*word))
}

fn sum_amounts<'a>(rows: impl IntoIterator<Item = &'a SheetBid>) -> i128 {
    rows.into_iter().map(|row| i128::from(row.bid.content.amount_cents)).sum()
}

/// Returns whether the rate of `own` is the sum of those of `others`, or within their range, which
/// holds every mean, median and extreme. A noncompetitive bid matches another one.
fn has_summary_rate(own: &SheetBid, others: &[SheetBid]) -> bool {
    let get_rate_ppm = |row: &SheetBid| row.bid.content.rate_ppm.map(i128::from);
    let Some(own_ppm) = get_rate_ppm(own) else {
        return others.iter().any(|row| get_rate_ppm(row).is_none());
    };
    let rates_ppm = others.iter().filter_map(get_rate_ppm);
    let (Some(min_ppm), Some(max_ppm)) = (rates_ppm.clone().min(), rates_ppm.clone().max()) else {
        return false;
    };
    [rates_ppm.sum(), own_ppm.clamp(min_ppm, max_ppm)]
        .iter()
        .any(|rate_ppm| (rate_ppm - own_ppm).abs() <= ROUNDING_TOLERANCE_PPM)
}
