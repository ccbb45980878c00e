//! Rows that summarize other rows. Sent as a bid, a total would double the sheet's amount.

use std::collections::BTreeMap;

use anyhow::Result;

use super::SheetBid;
use crate::input::records::ensure_no_errors;
use crate::input::table::{Row, has_listed_word, is_listed, split_words};

const SUMMARY_WORDS: &str = "aggregate average avg durchschnitt* gesamt* insgesamt mean moyenne overall \
    somme subtotal* sum suma summary summe tot totaal total totale totales totals totaux ttl wavg zwischensumme σ";
const QUALIFIER_WORDS: &str = "amount and bids grand rate sub weighted";
/// A spreadsheet saves a sum as it shows it, which can be a percentage with one decimal.
const MAX_RATE_ROUNDING_PPM: u64 = 500;

/// Refuses each row with a word such as "total". With `has_no_total`, a cell must consist of such words.
pub fn check_labels(rows: &[Row], has_no_total: bool) -> Result<()> {
    let is_label_word =
        |word: String| is_listed(&word, SUMMARY_WORDS) || is_listed(&word, QUALIFIER_WORDS);
    let describe_label = |cell: &String| {
        if !has_summary_word(cell) {
            None
        } else if split_words(cell).all(is_label_word) {
            Some(format!("{cell:?} marks a total, which is not a bid; remove the row"))
        } else {
            (!has_no_total).then(|| format!("{cell:?} may mark a total; remove the row, or if it is a bid, add --no-total-row"))
        }
    };
    ensure_no_errors(rows.iter().filter_map(|row| {
        Some(format!("line {}: {}", row.line, row.cells.iter().find_map(describe_label)?))
    }))
}

/// Refuses each row whose amount is the sum of all rows above it or below it, unless its rate
/// continues a ladder, or of a group of rows whose average rate it may have. With `has_no_total`,
/// or for the sum of one row, the row must also have a word such as "total".
pub fn check_sums(rows: &[Row], bids: &[SheetBid], has_no_total: bool) -> Result<()> {
    ensure_no_errors(rows.iter().zip(bids).enumerate().filter_map(|(index, (row, own))| {
        let is_sum = |others: &Vec<&SheetBid>| sum_amounts(others.iter().copied()) == sum_amounts([own]);
        let has_average_rate = |others: &Vec<&SheetBid>| {
            let rates = || others.iter().filter_map(|other| other.bid.content.rate_ppm);
            let rate_ppm = own.bid.content.rate_ppm;
            others.len() > 1 && rates().min().cmp(&rate_ppm) == rate_ppm.cmp(&rates().max())
        };
        let sides = [0..index, index + 1..bids.len()];
        let groups = sides.iter().flat_map(|side| list_groups(&rows[side.clone()], &bids[side.clone()], own));
        let whole_sides = sides.iter().map(|side| bids[side.clone()].iter().collect::<Vec<_>>());
        let whole_sides = whole_sides.filter(|others| !continues_ladder(own, others));
        let others = whole_sides.chain(groups.filter(has_average_rate)).find(is_sum)?;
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

/// Returns whether the rate of `bid` is no average, minimum, maximum or sum of the rates of
/// `others`, and is not the 0 that a formula gives for an empty cell.
fn continues_ladder(bid: &SheetBid, others: &[&SheetBid]) -> bool {
    let get_rate_ppm = |row: &SheetBid| row.bid.content.rate_ppm.map(i64::from);
    // A noncompetitive bid counts as 0 in a weighted average.
    let rates_ppm = || others.iter().map(|other| get_rate_ppm(other).unwrap_or(0));
    get_rate_ppm(bid).is_some_and(|rate_ppm| {
        (rates_ppm().all(|other| other < rate_ppm) || rates_ppm().all(|other| other > rate_ppm))
            && rate_ppm != 0
            && rate_ppm.abs_diff(rates_ppm().sum()) > MAX_RATE_ROUNDING_PPM
    })
}

/// Returns the groups that `total` may sum: consecutive bids, consecutive competitive ones, and
/// those with the same cell in a column.
fn list_groups<'a>(rows: &[Row], bids: &'a [SheetBid], total: &SheetBid) -> Vec<Vec<&'a SheetBid>> {
    let mut by_cell = BTreeMap::<_, Vec<_>>::new();
    for (row, bid) in rows.iter().zip(bids) {
        row.cells.iter().enumerate().for_each(|cell| by_cell.entry(cell).or_default().push(bid));
    }
    let collect_run = |start: usize, includes_noncompetitive: bool| {
        let mut remaining_cents = sum_amounts([total]);
        let run = bids[start..]
            .iter()
            .filter(|row| includes_noncompetitive || row.bid.content.rate_ppm.is_some());
        run.take_while(|row| {
            remaining_cents -= sum_amounts([*row]);
            remaining_cents >= 0
        })
        .collect()
    };
    let runs =
        (0..bids.len()).flat_map(|start| [collect_run(start, true), collect_run(start, false)]);
    runs.chain(by_cell.into_values()).collect()
}

fn has_summary_word(cell: &str) -> bool {
    // A common name of funds.
    has_listed_word(&cell.to_lowercase().replace("total return", ""), SUMMARY_WORDS)
}

pub fn sum_amounts<'a>(rows: impl IntoIterator<Item = &'a SheetBid>) -> i128 {
    rows.into_iter().map(|row| i128::from(row.bid.content.amount_cents)).sum()
}
