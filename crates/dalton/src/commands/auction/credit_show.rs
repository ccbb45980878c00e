//! `auction credit show`.

use anyhow::{Context, Result};
use dalton_client::LookupError;
use dalton_types::{AuctionId, CreditUsage, PublicKey};
use serde_json::json;

use crate::connection::{ConnectionArguments, ReaderArguments};
use crate::format::format_amount;
use crate::input::parse_public_key;
use crate::output::{ExitStatus, Report};

#[derive(clap::Args)]
pub struct Arguments {
    /// Show the bidder list of this auction
    #[arg(long, value_name = "ID", conflicts_with_all = ["auctioneer", "bidder_list"])]
    auction: Option<AuctionId>,
    /// The account that has set the limits [default: the reader's]
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_public_key)]
    auctioneer: Option<PublicKey>,
    /// Show only this list
    #[arg(long, value_name = "NUMBER")]
    bidder_list: Option<u32>,
    /// Show only this bidder [default: all that the reader may see]
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_public_key)]
    bidder: Option<PublicKey>,
    #[command(flatten)]
    reader: ReaderArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl Arguments {
    pub async fn run(self) -> Result<Report> {
        let client = self.connection.create_current_client().await?;
        let reader = self.reader.authenticate_client(&client, None)?.map(|reader| reader.account);
        let (auctioneer, bidder_list) = match self.auction {
            Some(id) => {
                let create_error = |message| ExitStatus::NotFound.create_error(message);
                let auction = client.get_sealed_auction(id).await?.value;
                let auction = auction.ok_or_else(|| {
                    create_error(format!("the ledger holds no sealed auction {id}"))
                })?;
                let number = auction.terms.bidder_list;
                let number = number
                    .ok_or_else(|| create_error(format!("auction {id} has no bidder list")))?;
                (auction.summary.auctioneer, Some(number))
            }
            None => {
                let auctioneer = self.auctioneer.or(reader);
                (auctioneer.context("give --key, --auctioneer or --auction")?, self.bidder_list)
            }
        };
        let list_one_line = async |number, bidder| {
            client.get_credit_line(auctioneer, number, bidder).await.map(Vec::from_iter)
        };
        let result = match bidder_list.zip(self.bidder) {
            Some((number, bidder)) => list_one_line(number, bidder).await,
            None => client.list_credit_lines(auctioneer, bidder_list).await,
        };
        let mut lines = match (result, reader.filter(|&reader| reader != auctioneer)) {
            // A bidder may read only its own entry.
            (Err(error @ LookupError::Denied(_)), Some(reader))
                if self.bidder.is_none_or(|it| it == reader) =>
            {
                let number = bidder_list
                    .ok_or(error)
                    .context("a bidder must give --auction or --bidder-list")?;
                list_one_line(number, reader).await?
            }
            (result, _) => result?,
        };
        lines.retain(|line| self.bidder.is_none_or(|bidder| line.bidder == bidder));
        Ok(describe_lines(auctioneer, &lines))
    }
}

fn describe_lines(auctioneer: PublicKey, lines: &[CreditUsage]) -> Report {
    let format_row = |[list, bidder, limit, outstanding, unused]: [String; 5]| {
        format!("{list:>6}  {bidder:<65}  {limit:>20}  {outstanding:>20}  {unused:>20}\n")
    };
    let mut text =
        format_row(["List", "Bidder", "Limit", "Outstanding", "Unused"].map(str::to_owned));
    let mut elements = Vec::new();
    for line in lines {
        let [limit, outstanding, unused] =
            [line.limit_cents, line.outstanding_cents, line.get_unused_cents()].map(format_amount);
        text += &format_row([
            line.bidder_list.to_string(),
            line.bidder.to_address(),
            limit,
            outstanding,
            unused,
        ]);
        let mut element = json!(line);
        element["unused_cents"] = line.get_unused_cents().into();
        elements.push(element);
    }
    Report::new(text, json!({ "auctioneer": auctioneer, "credit_lines": elements }))
}
