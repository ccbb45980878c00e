//! The ledger has one currency, so a table that states two for its amounts is refused.

use anyhow::{Result, bail};

use super::amount::split_currency;
use super::scale::split_unit_words;
use super::table::{Row, Table, is_listed};

/// Each sign, with the signs and codes that it can stand for.
const SIGN_MEANINGS: [(&str, &str); 7] = [
    ("$", "US$ AUD BRL CAD HKD MXN NZD SGD USD"),
    ("US$", "USD"),
    ("€", "EUR"),
    ("£", "GBP"),
    ("¥", "CNY JPY"),
    ("₹", "INR"),
    ("₩", "KRW"),
];

/// Compares the currencies of the title, of the amount column at `index` with its heading, and of
/// the cells that hold only a currency.
pub fn check_currencies(table: &Table, index: usize) -> Result<()> {
    let mut stated: Vec<(&str, u64, &str)> = Vec::new();
    let mut add_currency = |currency: &'static str, row: &Row, subject: &'static str| {
        if let Some((other, other_line, other_subject)) =
            stated.iter().find(|(other, ..)| !can_be_equal(currency, other))
        {
            bail!(
                "line {}: the {subject} is in {currency}, but the {other_subject} on line \
                 {other_line} is in {other}; the ledger has one currency",
                row.line
            );
        }
        if stated.iter().all(|&(other, ..)| other != currency) {
            stated.push((currency, row.line, subject));
        }
        Ok(())
    };
    let titles = table.title_rows.iter().map(|row| (row, row.cells.join(" "), "title"));
    let heading = (&table.header, table.header.cells[index].clone(), "heading");
    for (row, text, subject) in titles.chain([heading]) {
        for currency in split_unit_words(&text).iter().filter_map(|word| parse_currency(word)) {
            add_currency(currency, row, subject)?;
        }
    }
    for row in &table.rows {
        for (column, cell) in row.cells.iter().enumerate() {
            if let (remainder, Some(currency)) = split_currency(cell)
                && (column == index || remainder.is_empty())
            {
                add_currency(currency, row, "amount")?;
            }
        }
    }
    Ok(())
}

fn parse_currency(word: &str) -> Option<&'static str> {
    let (remainder, currency) = split_currency(word);
    currency.filter(|_| remainder.is_empty())
}

fn can_be_equal(first: &str, second: &str) -> bool {
    let is_sign_of = |sign, other| {
        SIGN_MEANINGS.iter().any(|&(listed, meanings)| listed == sign && is_listed(other, meanings))
    };
    first == second || is_sign_of(first, second) || is_sign_of(second, first)
}
