//! The title and the columns that are not read. They may describe a bid, but not change its meaning.

use anyhow::{Result, bail, ensure};

use crate::input::amount::split_currency;
use crate::input::table::{Table, normalize_name, split_words};

/// Properties that all bids of one sender in one auction share.
const SHARED_PROPERTIES: [&str; 14] = [
    "auction",
    "bidder",
    "ccy",
    "currency",
    "cusip",
    "direction",
    "instrument",
    "isin",
    "maturity",
    "security",
    "side",
    "tender",
    "tenor",
    "term",
];
/// The headings of columns that select which rows to send.
const ROW_SELECTORS: [&str; 7] =
    ["active", "enabled", "exclude", "include", "send", "submit", "valid"];
const CANCELLATIONS: [&str; 16] = [
    "cancel",
    "canceled",
    "cancelled",
    "cxl",
    "delete",
    "deleted",
    "donotsend",
    "ignore",
    "inactive",
    "remove",
    "removed",
    "skip",
    "void",
    "withdraw",
    "withdrawal",
    "withdrawn",
];
/// The headings of columns that multiply an amount or a rate.
const SCALES: [&str; 4] = ["multiplier", "scale", "unit", "units"];
const SCALE_WORDS: [&str; 10] =
    ["000", "billion", "bn", "k", "m", "million", "mio", "mn", "thousand", "tsd"];

/// Refuses a title such as "Amounts in EUR millions".
pub fn check_title(table: &Table) -> Result<()> {
    for row in &table.title_rows {
        let words = row.cells.iter().flat_map(|cell| split_words(cell));
        let words: Vec<_> = words.filter(|word| !split_currency(word).0.is_empty()).collect();
        let states_scale = |pair: &[String]| {
            pair[0] == "in" && SCALE_WORDS.contains(&pair[1].trim_end_matches('s'))
        };
        ensure!(
            !words.windows(2).any(states_scale),
            "line {}: the title states a scale, but no value is scaled; write amounts in full",
            row.line
        );
    }
    Ok(())
}

pub fn check_columns(table: &Table, unread_indexes: &[usize]) -> Result<()> {
    for &index in unread_indexes {
        let heading = &table.header.cells[index];
        let name = normalize_name(heading);
        let name = name.as_str();
        let is_shared =
            split_words(heading).next().is_some_and(|word| SHARED_PROPERTIES.contains(&&*word));
        let mut first_value = None;
        for row in table.rows.iter().filter(|row| !row.get_cell(index).is_empty()) {
            let (line, cell) = (row.line, row.get_cell(index));
            let value = normalize_name(cell);
            let (first_line, first) = first_value.get_or_insert_with(|| (line, value.clone()));
            let cause = if SCALES.contains(&name) {
                "no value is scaled; write amounts and rates in full, and remove the column".into()
            } else if ROW_SELECTORS.contains(&name) || CANCELLATIONS.contains(&name) {
                "every row is sent; remove the rows that are not bids, and the column".into()
            } else if CANCELLATIONS.contains(&value.as_str()) {
                "every row is sent; to cancel a bid, remove its row and run `dalton auction withdraw`"
                    .into()
            } else if is_shared && value != *first {
                format!("line {first_line} differs; a sheet holds one bidder's bids in one auction")
            } else {
                continue;
            };
            bail!("line {line}: column {heading:?} has {cell:?}, but {cause}");
        }
    }
    Ok(())
}
