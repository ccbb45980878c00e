use std::time::Duration;

use anyhow::{Result, bail, ensure};
use dalton_client::{AccountStatement, LookupError, StatementRow};
use dalton_types::{BookedBalance, PublicKey, Timestamp};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use serde_json::Value;
use tokio::task::spawn_blocking;

use crate::connection::{HistoryArguments, NamedAccount, ReaderArguments, parse_named_account};
use crate::format::{
    CSV_COLUMNS, format_csv_records, format_json_row, format_signed_amount, format_text_columns,
    format_text_row, format_time, list_csv_balance_fields, list_csv_fields,
};
use crate::input::time::{TimeArgument, parse_time};
use crate::output::{ExitStatus, Output, Report};

const ROWS_PER_TASK: usize = 1024;
const PROGRESS_TEMPLATE: &str = "{wide_bar} {percent}% of the period, {msg} entries, {elapsed}";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Text,
    Csv,
    Json,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The account's public key or key file
    #[arg(value_parser = parse_named_account)]
    account: NamedAccount,
    /// The start of the period, such as 2030-01-01T00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_instant)]
    from: Timestamp,
    /// The end of the period, which it excludes [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_instant)]
    until: Option<Timestamp>,
    /// The format of the standard output [default: text]
    #[arg(long, ignore_case = true)]
    format: Option<Format>,
    #[command(flatten)]
    reader: ReaderArguments,
    #[command(flatten)]
    sources: HistoryArguments,
}

pub fn parse_instant(text: &str) -> Result<Timestamp> {
    match parse_time(text)? {
        TimeArgument::Absolute(time_ms) => Ok(time_ms),
        TimeArgument::Relative { .. } => bail!("{text:?} is in the future; give a date and time"),
    }
}

pub fn describe_history_error(error: LookupError) -> anyhow::Error {
    match error {
        LookupError::TimeNotReached(time_ms) => {
            anyhow::anyhow!("{} is after the cluster time", format_time(time_ms))
        }
        LookupError::UnknownAccount { .. } => ExitStatus::NotFound.create_error(error),
        error => error.into(),
    }
}

/// Succeeds if archives have given an empty history that no quorum of validators can comment on.
pub fn handle_history_error(output: Output, error: LookupError) -> Result<()> {
    let LookupError::UnconfirmedAccount { .. } = error else {
        return Err(describe_history_error(error));
    };
    output.print_notice(&format!("note: {error}"));
    Ok(())
}

impl Arguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let Self { account, from, until, format, reader, sources } = self;
        ensure!(
            until.is_none_or(|until| from < until),
            "--from {} is not before --until",
            format_time(from)
        );
        let format = format.unwrap_or(if output.is_json { Format::Json } else { Format::Text });
        ensure!(format == Format::Json || !output.is_json, "--json conflicts with --format");
        let client = sources.create_client()?;
        reader.authenticate_client(&client, Some(&account))?;

        // It is drawn only if standard error is a terminal.
        let bar = ProgressBar::new(1)
            .with_style(ProgressStyle::with_template(PROGRESS_TEMPLATE)?)
            .with_message("0");
        bar.enable_steady_tick(Duration::from_millis(200));
        let statement = client.open_statement(account.id, from, until).await;
        let mut statement = statement.map_err(describe_history_error)?;
        // Nothing is printed for an account that may be reported as unknown at the end.
        let mut may_be_mistyped = statement.running.balance_cents == 0;
        let first_ms = from.max(client.get_context().genesis_header.time_ms);
        bar.set_length(statement.until_ms.get_ms_since(first_ms));
        let (mut text, mut entry_count) = (format.format_start(account.id, &statement), 0);
        let end_rows = |error| handle_history_error(output, error).map(|()| None);
        while let Some(rows) = statement.read_rows().await.or_else(end_rows)? {
            let (mut rows, mut tasks) = (rows.into_iter(), Vec::new());
            while rows.len() > 0 {
                let (chunk, is_first) =
                    (Vec::from_iter(rows.by_ref().take(ROWS_PER_TASK)), entry_count == 0);
                entry_count += chunk.len() as u64;
                tasks
                    .push(spawn_blocking(move || format.format_rows(account.id, &chunk, is_first)));
            }
            // The next rows are fetched meanwhile.
            for task in tasks {
                text += &task.await?;
            }
            may_be_mistyped &= entry_count == 0;
            // JSON is printed whole, so that an error is the only object.
            if format != Format::Json
                && !may_be_mistyped
                && !bar.suspend(|| output.print_rows(&std::mem::take(&mut text)))?
            {
                break;
            }
            bar.set_position(statement.running.time_ms.get_ms_since(first_ms));
            bar.set_message(HumanCount(entry_count).to_string());
        }
        bar.finish_and_clear();
        if until > Some(statement.until_ms) {
            let end = format_time(statement.until_ms);
            output.print_notice(&format!("note: the history ends at {end}, before --until"));
        }
        text += &format.format_end(&statement, entry_count, until == Some(statement.until_ms));
        // Unlike a report, rows that cannot be written fail the command.
        output.print_rows(&text)?;
        Ok(Report::new("", Value::Null))
    }
}

impl Format {
    fn format_start(self, account: PublicKey, statement: &AccountStatement) -> String {
        let opening @ BookedBalance { time_ms, balance_cents } = statement.opening;
        match self {
            Self::Text => {
                format_text_columns("Time", "Block", ["Amount", "Balance"], "Entry")
                    + &format_text_balance("Opening balance", opening)
            }
            Self::Csv => format_csv_records([
                CSV_COLUMNS.map(str::to_owned),
                list_csv_balance_fields("opening_balance", opening),
            ]),
            Self::Json => format!(
                r#"{{"account":"{account}","from_ms":{time_ms},"opening_balance_cents":{balance_cents},"entries":["#
            ),
        }
    }

    fn format_rows(self, account: PublicKey, rows: &[StatementRow], is_first: bool) -> String {
        match self {
            Self::Text => rows.iter().map(|row| format_text_row(account, row)).collect(),
            Self::Csv => format_csv_records(rows.iter().map(|row| list_csv_fields(&row.line))),
            Self::Json => rows.iter().fold(String::new(), |text, row| {
                let separator = if is_first && text.is_empty() { "\n" } else { ",\n" };
                text + separator + &format_json_row(row)
            }),
        }
    }

    fn format_end(
        self,
        statement: &AccountStatement,
        entry_count: u64,
        is_complete: bool,
    ) -> String {
        let closing @ BookedBalance { time_ms, balance_cents } = statement.running;
        match self {
            Self::Text => format!(
                "{}\n{entry_count} verified entries. Balances include funds that are held for a bid or a collection.",
                format_text_balance("Closing balance", closing)
            ),
            Self::Csv => format_csv_records([list_csv_balance_fields("closing_balance", closing)]),
            Self::Json => format!(
                r#"],"until_ms":{time_ms},"closing_balance_cents":{balance_cents},"is_complete":{is_complete},"omissions":["holds","bond_refunds","withheld_entries"]}}"#
            ),
        }
    }
}

fn format_text_balance(label: &str, balance: BookedBalance) -> String {
    let columns = ["", &format_signed_amount(balance.balance_cents)];
    format_text_columns(&format_time(balance.time_ms), "", columns, label)
}
