//! The rows of `account statement` and `account watch`, as text, CSV and JSON.

use std::fmt::Display;

use dalton_client::StatementRow;
use dalton_client::protocol::{BlockItem, StatementLine};
use dalton_types::{BookedBalance, LedgerEvent, Operation, PublicKey, TransactionBody};
use serde::Serialize;

use super::{format_amount, format_bytes, format_name, format_signed_amount, format_time};

pub const CSV_COLUMNS: [&str; 11] = [
    "time",
    "block",
    "kind",
    "result",
    "amount",
    "balance",
    "counterparty",
    "memo",
    "transaction_id",
    "auction_id",
    "loan_id",
];
const FORMULA_PREFIXES: [char; 4] = ['=', '+', '-', '@'];
/// A spreadsheet reads text that starts with one of these as a truth value or a date.
const VALUE_PREFIXES: [&str; 14] = [
    "true",
    "false",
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

pub fn format_text_columns(
    time: &str,
    height: impl Display,
    [amount, balance]: [&str; 2],
    description: &str,
) -> String {
    format!("{time:<24}  {height:>10}  {amount:>20}  {balance:>20}  {description}\n")
}

/// A row of a stream has its cursor instead of a balance.
pub fn format_text_row(
    account: PublicKey,
    row @ StatementRow { line, .. }: &StatementRow,
) -> String {
    let amount = (line.amount_cents != 0).then(|| format_signed_amount(line.amount_cents));
    let balance = line.balance_cents.map_or_else(|| line.cursor.to_string(), format_signed_amount);
    let columns = [amount.as_deref().unwrap_or_default(), &balance];
    format_text_columns(
        &format_time(line.time_ms),
        line.height,
        columns,
        &describe_row(account, row),
    )
}

fn describe_row(account: PublicKey, StatementRow { line, entry }: &StatementRow) -> String {
    let mut text = line.kind.clone();
    match (entry.get_item(), line.loan_id, line.auction_id, line.counterparty) {
        (BlockItem::Transaction(transaction, _), None, None, other) => {
            let (body, other) = (transaction.get_body(), other.map(|key| key.to_address()));
            if let Operation::Transfer { amount_cents, .. } = body.operation {
                text = format_amount(amount_cents);
            }
            let preposition = if body.sender == account { "to" } else { "from" };
            text.extend(other.map(|other| format!(" {preposition} {other}")));
        }
        (_, Some(id), ..) => text += &format!(", loan {id}"),
        (_, _, id, _) => text.extend(id.map(|id| format!(", auction {id}"))),
    }
    if !line.memo.is_empty() {
        let name = if line.kind == "transfer" { "memo" } else { "reference" };
        text += &format!(", {name} {}", format_bytes(&line.memo));
    }
    text + &match entry.get_item() {
        BlockItem::Transaction(found, result) => {
            format!(": {}, id {}", format_name(result), found.get_id())
        }
        BlockItem::Event(
            LedgerEvent::LoanPayment { loan, .. }
            | LedgerEvent::LoanDefaulted { loan }
            | LedgerEvent::LoanWrittenOff { loan },
        ) if loan.get_owed_cents() > 0 => {
            format!(", {} unpaid", format_amount(loan.get_owed_cents()))
        }
        BlockItem::Event(LedgerEvent::BondRefunded { validator, .. }) => {
            format!(", validator {validator}")
        }
        BlockItem::Event(_) => String::new(),
    }
}

/// Returns compact JSON, which has no line break.
pub fn format_json_row(StatementRow { line, entry }: &StatementRow) -> String {
    #[derive(Serialize)]
    struct JsonRow<'a> {
        #[serde(flatten)]
        line: &'a StatementLine,
        #[serde(flatten)]
        content: Content<'a>,
    }
    #[derive(Serialize)]
    #[serde(rename_all = "snake_case")]
    enum Content<'a> {
        Transaction(&'a TransactionBody),
        Event(&'a LedgerEvent),
    }
    let content = match entry.get_item() {
        BlockItem::Transaction(transaction, _) => Content::Transaction(transaction.get_body()),
        BlockItem::Event(event) => Content::Event(event),
    };
    serde_json::to_string(&JsonRow { line, content }).expect("no map has composite keys")
}

pub fn list_csv_fields(line: &StatementLine) -> [String; CSV_COLUMNS.len()] {
    [
        Some(format_time(line.time_ms)),
        Some(line.height.to_string()),
        Some(line.kind.clone()),
        line.result.map(format_name),
        Some(format_csv_amount(line.amount_cents)),
        line.balance_cents.map(format_csv_amount),
        line.counterparty.map(|key| key.to_address()),
        Some(format_csv_text(&line.memo)),
        line.transaction_id.map(|id| id.to_string()),
        line.auction_id.map(|id| id.to_string()),
        line.loan_id.map(|id| id.to_string()),
    ]
    .map(Option::unwrap_or_default)
}

pub fn list_csv_balance_fields(kind: &str, balance: BookedBalance) -> [String; CSV_COLUMNS.len()] {
    CSV_COLUMNS.map(|column| match column {
        "time" => format_time(balance.time_ms),
        "kind" => kind.to_owned(),
        "balance" => format_csv_amount(balance.balance_cents),
        _ => String::new(),
    })
}

pub fn format_csv_records(
    records: impl IntoIterator<Item = [String; CSV_COLUMNS.len()]>,
) -> String {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for record in records {
        writer.write_record(record).expect("a Vec accepts all writes");
    }
    String::from_utf8(writer.into_inner().expect("a Vec accepts all writes"))
        .expect("the fields are UTF-8")
}

fn format_csv_amount(amount_cents: i128) -> String {
    format_signed_amount(amount_cents).replace(',', "")
}

/// Returns a user's text on one line, in a form that a spreadsheet neither evaluates nor converts.
fn format_csv_text(bytes: &[u8]) -> String {
    let Ok(text) = str::from_utf8(bytes) else { return format!("'{}", format_bytes(bytes)) };
    let first_word =
        text.split(|it: char| !it.is_alphabetic()).next().unwrap_or_default().to_lowercase();
    let is_value = |prefix: &&str| first_word.len() >= 3 && prefix.starts_with(&first_word);
    let needs_apostrophe =
        !text.is_empty() && (first_word.is_empty() || VALUE_PREFIXES.iter().any(is_value));
    let mut field = String::from(if needs_apostrophe { "'" } else { "" });
    // Where the list separator is a semicolon, each one starts a cell.
    for (index, part) in text.replace('\n', "\\u000a").split_inclusive(';').enumerate() {
        if index > 0 && part.trim_start_matches([' ', '"']).starts_with(FORMULA_PREFIXES) {
            field.push('\'');
        }
        field += part;
    }
    field
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_that_a_spreadsheet_would_interpret_gets_an_apostrophe() {
        for text in [
            "=1+1", "+1", "-1", "@SUM(A1)", " =1", "\t=1", "007", "1/2", "'a", "TRUE", "Mar 3",
            "＝1",
        ] {
            assert_eq!(format_csv_text(text.as_bytes()), format!("'{text}"));
        }
        for text in ["", "invoice 17", "Zürich; rent", "margin call", "a=1"] {
            assert_eq!(format_csv_text(text.as_bytes()), text);
        }
        assert_eq!(format_csv_text(b"a;=1\n=2"), "a;'=1\\u000a=2");
        assert_eq!(format_csv_text(&[0xff]), "'0xff");
    }
}
