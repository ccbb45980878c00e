use anyhow::Result;
use dalton_client::StatementRow;
use dalton_client::protocol::{StatementCursor, StatementEntry, StatementLine};
use dalton_types::Timestamp;
use serde_json::Value;

use super::statement::parse_instant;
use crate::connection::{ConnectionArguments, NamedAccount, ReaderArguments, parse_named_account};
use crate::format::{format_text_columns, format_text_row};
use crate::output::{Output, Report};
use crate::runtime::Interrupts;

#[derive(clap::Args)]
pub struct Arguments {
    /// The account's public key or key file
    #[arg(value_parser = parse_named_account)]
    account: NamedAccount,
    /// Resume just after the entry with this cursor
    #[arg(long, conflicts_with = "from")]
    cursor: Option<StatementCursor>,
    /// Start at this time, such as 2030-01-01T00:00Z [default: the next block]
    #[arg(long, value_name = "TIME", value_parser = parse_instant)]
    from: Option<Timestamp>,
    /// Exit after this many entries [default: run until interrupted]
    #[arg(long)]
    count: Option<usize>,
    #[command(flatten)]
    reader: ReaderArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl Arguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let (client, account) = (self.connection.create_client()?, self.account.id);
        self.reader.authenticate_client(&client, Some(&self.account))?;
        // It also reports a cluster that is unreachable, for which the stream would wait.
        let next_ms = client.get_block(None, false).await?.certified.header.time_ms.add_ms(1);
        let mut cursor = self.cursor.unwrap_or(self.from.unwrap_or(next_ms).into());
        let (mut stream, mut interrupts) =
            (client.stream_account(account, cursor), Interrupts::register()?);
        output.print_notice(&format!("Watching from cursor {cursor}."));
        output.print_text(&format_text_columns("Time", "Block", ["Amount", "Cursor"], "Entry"));
        let format_entry = |entry| {
            let row = StatementRow { line: StatementLine::new(account, &entry), entry };
            match output.is_json {
                true => serde_json::to_string(&row).map(|json| json + "\n"),
                false => Ok(format_text_row(account, &row)),
            }
        };
        let (mut remaining_count, timeout) =
            (self.count.unwrap_or(usize::MAX), self.connection.timeout);
        let timeout = timeout.max(2 * dalton_client::protocol::STREAM_HEARTBEAT_INTERVAL);
        while remaining_count > 0
            && let Some(result) =
                interrupts.run_until_signal(tokio::time::timeout(timeout, stream.read_page())).await
        {
            let Ok(result) = result else {
                let failures = client.describe_failures();
                output.print_notice(&format!(
                    "warning: no block for {timeout:?}; retrying ({failures})"
                ));
                continue;
            };
            let mut page =
                result.map_err(|error| anyhow::anyhow!("{error}; the cursor is {cursor}"))?;
            let next =
                page.entries.get(remaining_count).map_or(page.next, StatementEntry::get_position);
            page.entries.truncate(remaining_count);
            remaining_count -= page.entries.len();
            let text: String =
                page.entries.into_iter().map(format_entry).collect::<Result<_, _>>()?;
            if !output.print_rows(&text)? {
                break;
            }
            cursor = next;
        }
        let text = match output.is_json {
            true => format!(r#"{{"cursor":"{cursor}"}}"#),
            false => format!("To resume, pass --cursor {cursor}"),
        };
        Ok(Report::new(text, Value::Null))
    }
}
