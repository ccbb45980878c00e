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
/// indication of a total. The sum alone is none: 100, 100 and 200 are common bids.
pub fn check_sums(rows: &[Row], bids: &[SheetBid], has_bid_ids: bool) -> Result<()> {
    ensure_no_errors(rows.iter().zip(bids).enumerate().filter_map(|(index, (row, own))| {
        let is_sum = |others: &&[SheetBid]| sum_amounts(*others) == sum_amounts([own]);
        let others = [&bids[..index], &bids[index + 1..]].into_iter().find(is_sum)?;
        let (first_line, last_line) = (others.first()?.line, others.last()?.line);
        let is_contiguous = last_line - first_line + 1 == others.len() as u64;
        let is_separated = is_contiguous && !(first_line - 1..=last_line + 1).contains(&row.line);
        let remedy = if row.cells.iter().any(|cell| has_summary_word(cell)) {
            "reword its description"
        } else if !has_bid_ids
            && others.len() > 1
            && (is_separated || has_summary_rate(own, others))
        {
            "add a bid_id column"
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

/// Returns whether the rate of `own` is the sum, mean or weighted mean of those of `others`.
fn has_summary_rate(own: &SheetBid, others: &[SheetBid]) -> bool {
    let Some(own_rate_ppm) = own.bid.content.rate_ppm else { return false };
    let (mut rate_sum, mut rate_count, mut weighted_sum, mut weight) = (0, 0, 0, 0);
    for content in others.iter().map(|row| row.bid.content) {
        let Some(rate_ppm) = content.rate_ppm.map(i128::from) else { continue };
        rate_sum += rate_ppm;
        rate_count += 1;
        weighted_sum += rate_ppm * i128::from(content.amount_cents);
        weight += i128::from(content.amount_cents);
    }
    [(rate_sum, 1), (rate_sum, rate_count), (weighted_sum, weight)]
        .into_iter()
        .filter_map(|(sum, divisor): (i128, i128)| sum.checked_div(divisor))
        .any(|rate_ppm| (rate_ppm - i128::from(own_rate_ppm)).abs() <= ROUNDING_TOLERANCE_PPM)
}
