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

/// Refuses each row whose amount is the sum of all rows above it or below it, whatever its rate.
/// With `has_no_total`, or for the sum of one row, the row must also have a word such as "total".
pub fn check_sums(rows: &[Row], bids: &[SheetBid], has_no_total: bool) -> Result<()> {
    ensure_no_errors(rows.iter().zip(bids).enumerate().filter_map(|(index, (row, own))| {
        let is_sum = |others: &&[SheetBid]| sum_amounts(*others) == sum_amounts([own]);
        let others = [&bids[..index], &bids[index + 1..]].into_iter().find(is_sum)?;
        let (first_line, last_line) = (others.first()?.line, others.last()?.line);
        let remedy = if row.cells.iter().any(|cell| has_summary_word(cell)) {
            "reword its description"
        } else if !has_no_total
            && others.len() > 1
        {
            "add --no-total-row"
        } else {
            return None;
        };
        Some(format!(
            "line {}: the row appears to be the total of lines {first_line} to {last_line}, because \
             its amount is their sum; remove it, or if it is a bid, {remedy}",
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
