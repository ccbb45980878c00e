use anyhow::{Context, Result};
use dalton_client::LookupError;
use dalton_client::protocol::Block;
use dalton_types::{ChainContext, Height, Stake, TimeVoteSet, Timestamp};
use serde_json::json;

use crate::connection::{ConnectionArguments, ReaderArguments};
use crate::format::{format_result, format_time};
use crate::output::{ExitStatus, Report, format_field};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a verified block with its signed timestamps, and recompute its time from them
    Get {
        /// The block's height, from 1 [default: the latest]
        height: Option<u64>,
        /// Show the first block at or after this time, such as 2030-01-31T11:30:00-05:00
        #[arg(long, value_name = "TIME", conflicts_with = "height", value_parser = super::statement::parse_instant)]
        at: Option<dalton_types::Timestamp>,
        /// Also list the block's transactions and their results
        #[arg(long)]
        transactions: bool,
        #[command(flatten)]
        reader: ReaderArguments,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

impl Command {
    pub async fn run(self) -> Result<Report> {
        let Self::Get { mut height, at, transactions, reader, connection } = self;
        let client = connection.create_client()?;
        reader.authenticate_client(&client, None)?;
        if let Some(time_ms) = at {
            height = Some(client.get_block_at(time_ms).await?.certified.header.height.0);
        }
        match client.get_block(height.map(Height), transactions).await {
            Err(error @ (LookupError::HeightNotReached(_) | LookupError::GenesisHeight)) => {
                Err(ExitStatus::NotFound.create_error(error))
            }
            block => {
                let (block, configurations) = (block?, client.get_known_configurations());
                describe_block(configurations.find_header_context(&block.certified.header)?, &block)
            }
        }
    }
}

/// Appends a table of `votes` to `text`, and returns its rows. `marker` follows the row in which the
/// cumulative stake exceeds `marked_stake`.
fn describe_votes(
    context: &ChainContext,
    votes: &TimeVoteSet,
    time_ms: Timestamp,
    (marked_stake, marker): (Stake, &str),
    text: &mut String,
) -> Vec<serde_json::Value> {
    let mut readings: Vec<_> = votes.iter_readings().collect();
    readings.sort_by_key(|reading| reading.timestamp_ms);
    *text += "\nValidator  Signed timestamp          Offset ms     Stake  Cumulative\n";
    let mut rows = Vec::new();
    let mut cumulative_stake = Stake(0);
    for reading in readings {
        let (validator, timestamp_ms) = (reading.validator, reading.timestamp_ms);
        let stake = context.validators.get_stake(validator);
        let is_marked = (cumulative_stake..cumulative_stake + stake).contains(&marked_stake);
        cumulative_stake += stake;
        let offset_ms = i128::from(timestamp_ms.0) - i128::from(time_ms.0);
        *text += &format!(
            "{validator:<9}  {:<24}  {offset_ms:>+9}  {stake:>8}  {cumulative_stake:>10}{}\n",
            format_time(timestamp_ms),
            if is_marked { marker } else { "" }
        );
        let mut row = json!(reading);
        row["stake"] = json!(stake);
        rows.push(row);
    }
    rows
}

/// `block` must be verified.
fn describe_block(context: &ChainContext, block: &Block) -> Result<Report> {
    let (header, quorum) = (&block.certified.header, &block.time_votes.quorum);
    let time_ms = header.time_ms;
    let vote_stake =
        context.validators.sum_stake(quorum.iter_readings().map(|vote| vote.validator));

    let mut text = [
        format_field("Block", header.height),
        format_field("Hash", header.get_hash()),
        format_field("Parent", header.parent_hash),
        format_field("Block time", format_time(time_ms)),
        format_field("Transactions", header.transaction_count),
        format_field("Rules version", u8::from(block.time_votes.rules_version)),
    ]
    .concat();
    let mut json = json!({
        "height": header.height,
        "hash": header.get_hash(),
        "block_time_ms": time_ms,
        "block_time": format_time(time_ms),
        "rules_version": block.time_votes.rules_version,
        "header": header,
        "transactions": block.entries,
    });
    if let Some(recovery) = &block.time_votes.recovery {
        let mut report = Report::new(text, json);
        let approver_count = block.certified.proof.votes.signers.len();
        report.add_field(
            "Recovery",
            format!("approved by {approver_count} validators"),
            "recovery",
            recovery,
        );
        super::chain_recover::add_recovery_fields(&mut report, context, recovery);
        return Ok(report);
    }
    let median_ms = quorum.find_median_ms(context).context("the block has no votes")?;
    let marker = (Stake(vote_stake.0 / 2), "  <- median");
    let time_votes = describe_votes(context, quorum, time_ms, marker, &mut text);
    text += &format!(
        "\nThe signatures are valid. Their stake-weighted median, {}, {} the block time.\n",
        format_time(median_ms),
        if median_ms == time_ms { "equals" } else { "is after the cutoff votes, which give" }
    );
    let mut cutoff_closes = Vec::new();
    for certificate in &block.time_votes.cutoff_certificates {
        let status = certificate.get_status(context, block.time_votes.rules_version);
        let (close_ms, status) = (certificate.close_ms, json!(status));
        text += &format!("\nThe cutoff close at {} is {status}.\n", format_time(close_ms));
        let marker = (context.validators.get_max_faulty_stake(), "  <- a third of the stake");
        let votes = certificate
            .has_block(context, block.time_votes.rules_version)
            .then(|| describe_votes(context, &certificate.votes, time_ms, marker, &mut text));
        cutoff_closes.push(json!({ "close_ms": close_ms, "status": status, "votes": votes }));
    }
    for (index, entry) in block.entries.iter().flatten().enumerate() {
        text += &format!("\n{index:>5}  {}  {}", entry.id, format_result(entry.result));
    }
    json["median_ms"] = json!(median_ms);
    json["time_votes"] = json!(time_votes);
    json["cutoff_closes"] = json!(cutoff_closes);
    Ok(Report::new(text, json))
}
