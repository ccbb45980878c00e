//! The title and the columns that are not read. They may describe a row, but not change its meaning.
//!
//! No word list is complete. So a table is refused for its structure, such as a column of flags or
//! of text that differs under an unknown heading, and for only a few unambiguous words. The user cannot
//! override that, unlike the check of other text in [`super::notes`].

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};

use super::amount::split_currency;
use super::scale::states_scale;
use super::table::{Row, Table, has_listed_word, is_listed, normalize_name, split_words};

pub const DESCRIPTIVE_HEADINGS: &str = "account* acct address* bank bemerkung* book* branch broker by \
    client* code comment* company contact counterparty country cpty customer* date datum deal \
    dealer* department desc description desk email entity fund id isin kommentar kunde label lei \
    memo name* no note* notiz* nr number order organi* owner portfolio* purpose ref reference region \
    remark* strategy tag* ticket time timestamp trader* tranche unit \
    business cent* cost created entered last legal rating updated";
/// One of these words makes any heading descriptive.
const COMMENT_HEADINGS: &str = "comment* note* remark*";
/// The headings of columns that select which rows to use.
const SELECTOR_HEADINGS: &str = "active enabled includ* send submit valid";
const STATUS_HEADINGS: &str = "stage status";
pub const LIVE_STATUSES: &str = "accepted active amend amended approved confirmed final firm live new ok \
    open ready updated valid";
const EXCLUSION_WORDS: &str = "annulé* anulad* cancel canceled cancelled cxl* delete deleted \
    disregard draft exclude excluded ignore obsolete storniert superseded void voided withdraw \
    withdrawn zurückgezogen";
const EXCLUSION_PHRASES: &str = "donotsend donotsubmit donotuse dontsend dontsubmit dontuse";
/// These exclude a row only as a whole cell, because ordinary comments contain them too.
const EXCLUSION_CELLS: &str = "hold onhold pending";
pub const TRUE_VALUES: &str = "1 -1 1.0 1.00 1,0 1,00 j ja oui true wahr x y yes ✓ ✔ ☑ ✅";
const FALSE_VALUES: &str = "0 0.0 0.00 0,0 0,00 falsch false faux n nein no non ✗ ✘ ☐ ❌";
/// The headings of columns that multiply an amount or a rate.
const SCALE_HEADINGS: &str = "amountunit* factor lotsize multiplier rateunit* scale unit units";
const MAX_QUOTED_ITEM_COUNT: usize = 50;
const MAX_QUOTED_CELL_COUNT: usize = 5;
const MAX_QUOTED_CHARACTER_COUNT: usize = 200;

/// Quotes each title row, and each column at `indexes` with its first distinct cells.
pub fn quote_descriptions(table: &Table, indexes: impl Iterator<Item = usize>) -> String {
    let quote_title = |row: &Row| format!("the title {}", quote_text(row.cells.join(" ").trim()));
    let quote_column = |index: usize| {
        let mut seen_cells = HashSet::from([""]);
        let cells = table.rows.iter().map(|row| row.get_cell(index));
        let cells = cells.filter(|&cell| seen_cells.insert(cell)).map(quote_text);
        match (table.header.get_cell(index), join_items(cells, MAX_QUOTED_CELL_COUNT).as_str()) {
            ("", "") => None,
            (heading, "") => Some(format!("the heading {}", quote_text(heading))),
            (heading, cells) => Some(format!("the column {} ({cells})", quote_text(heading))),
        }
    };
    let items = table.title_rows.iter().map(quote_title).chain(indexes.filter_map(quote_column));
    join_items(items, MAX_QUOTED_ITEM_COUNT)
}

pub fn quote_text(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTER_COUNT) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

fn join_items(mut items: impl Iterator<Item = String>, max_count: usize) -> String {
    let mut first_items: Vec<_> = items.by_ref().take(max_count).collect();
    first_items.extend(items.next().map(|_| "and more".to_owned()));
    first_items.join(", ")
}

fn states_exclusion(text: &str) -> bool {
    let joined_words = normalize_name(text);
    has_listed_word(text, EXCLUSION_WORDS)
        || EXCLUSION_PHRASES.split(' ').any(|phrase| joined_words.contains(phrase))
        || EXCLUSION_CELLS.split(' ').any(|cell| joined_words == cell)
}

/// The columns at `property_indexes` are not read either, but their cells may differ.
pub fn check_descriptions(
    table: &Table,
    unread_indexes: &[usize],
    property_indexes: &[usize],
) -> Result<()> {
    let remedy = "states a scale, but no value is scaled; write amounts in full";
    for row in &table.title_rows {
        let title = row.cells.join(" ");
        ensure!(!states_scale(&title), "line {}: the title {remedy}", row.line);
        ensure!(
            !states_exclusion(&title),
            "line {}: the title may exclude the table, but every row is used; remove that line if \
             they must be",
            row.line
        );
    }
    for heading in &table.header.cells {
        ensure!(
            !states_scale(heading),
            "line {}: the heading {heading:?} {remedy}",
            table.header.line
        );
    }
    check_equal_values(
        table,
        &table.rows,
        unread_indexes,
        "ccy currency devise währung",
        "the ledger has one currency",
    )?;
    unread_indexes.iter().try_for_each(|&index| check_column(table, index, false))?;
    property_indexes.iter().try_for_each(|&index| check_column(table, index, true))
}

/// Refuses a column with two values in `rows`, if its heading has one of `heading_words`.
pub fn check_equal_values(
    table: &Table,
    rows: &[Row],
    indexes: &[usize],
    heading_words: &str,
    reason: &str,
) -> Result<()> {
    for &index in indexes {
        let mut rows = rows.iter().filter(|row| !row.get_cell(index).is_empty());
        if has_listed_word(&table.header.cells[index], heading_words)
            && let Some(first) = rows.next()
            && let Some(row) = rows.find(|row| !have_equal_cells(first, row, index))
        {
            bail!(
                "{}, but line {} differs; {reason}",
                describe_cell(table, row, index),
                first.line
            );
        }
    }
    Ok(())
}

fn check_column(table: &Table, index: usize, may_differ: bool) -> Result<()> {
    let heading = &table.header.cells[index];
    let get_value = |row: &Row| row.get_cell(index).to_lowercase();
    let is_descriptive = has_listed_word(heading, COMMENT_HEADINGS)
        || (has_listed_word(heading, DESCRIPTIVE_HEADINGS)
            && split_words(heading).all(|word| is_listed(&word, DESCRIPTIVE_HEADINGS)));
    let is_number = |row: &Row| {
        let number = split_currency(row.get_cell(index)).0;
        number.is_empty()
            || (number.contains(char::is_numeric) && !number.contains(char::is_alphabetic))
    };
    let is_numeric = table.rows.iter().all(is_number);
    // Under any heading, different durations make the rows different instruments.
    let has_tenors = table.rows.iter().all(|row| is_empty_or_duration(row.get_cell(index)));
    let is_flag = |value: String| {
        value.is_empty() || is_listed(&value, TRUE_VALUES) || is_listed(&value, FALSE_VALUES)
    };
    let has_true_value = table.rows.iter().any(|row| is_listed(&get_value(row), TRUE_VALUES));
    // Row numbers can be 0 and 1 too.
    let is_numbering =
        is_numeric && split_words(heading).all(|word| is_listed(&word, "id no nr number row"));
    let has_flags = table.rows.iter().map(get_value).all(is_flag)
        && if has_true_value { !is_numbering } else { !is_numeric && !is_descriptive };
    let has_yes = table.rows.iter().any(|row| has_listed_word(&get_value(row), "true yes"));
    let is_scale = is_listed(&normalize_name(heading), SCALE_HEADINGS);
    let is_selector = (has_listed_word(heading, SELECTOR_HEADINGS)
        && !has_listed_word(heading, "until"))
        || states_exclusion(heading);
    let is_status = has_listed_word(heading, STATUS_HEADINGS);
    // An error is clearer about a cell with a value.
    let (empty_rows, filled_rows): (Vec<_>, Vec<_>) =
        table.rows.iter().partition(|row| row.get_cell(index).is_empty());
    for row in filled_rows.iter().copied().chain(empty_rows) {
        let value = get_value(row);
        let may_exclude = (has_flags && !is_selector && !is_listed(&value, TRUE_VALUES))
            || states_exclusion(&value)
            || (has_yes && is_listed(&value, FALSE_VALUES))
            || (is_selector && !value.is_empty())
            || (is_status && !is_listed(&value, LIVE_STATUSES));
        let cause = if (is_scale && !value.is_empty()) || states_scale(row.get_cell(index)) {
            "no value is scaled; write amounts and rates in full, and remove the column".to_owned()
        } else if may_exclude {
            "every row is used; remove the rows that must not be, and then the column".to_owned()
        } else if may_differ {
            continue;
        } else if has_tenors && !value.is_empty() && !have_equal_cells(filled_rows[0], row, index) {
            format!("line {} differs; all rows must have the same tenor", filled_rows[0].line)
        } else if !(is_descriptive
            || is_status
            || is_numeric
            || have_equal_cells(&table.rows[0], row, index))
        {
            format!(
                "line {} differs, and every row is used; if the column only describes the rows, \
                 add \"note\" to its heading",
                table.rows[0].line
            )
        } else {
            continue;
        };
        bail!("{}, but {cause}", describe_cell(table, row, index));
    }
    Ok(())
}

fn is_empty_or_duration(cell: &str) -> bool {
    cell.is_empty()
        || (cell.ends_with(char::is_alphabetic)
            && cell.to_lowercase().replace('-', " ").parse::<jiff::Span>().is_ok())
}

fn have_equal_cells(first: &Row, second: &Row, index: usize) -> bool {
    let [first, second] =
        [first, second].map(|row| row.get_cell(index).to_lowercase().replace([' ', '-'], ""));
    first == second
}

fn describe_cell(table: &Table, row: &Row, index: usize) -> String {
    format!(
        "line {}: column {:?} has {:?}",
        row.line,
        table.header.cells[index],
        row.get_cell(index)
    )
}
