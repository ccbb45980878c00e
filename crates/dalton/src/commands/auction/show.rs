use std::path::PathBuf;

use anyhow::{Result, bail};
use dalton_client::{
    Client, LookupError, StateAtHeight, compute_ladder_version, files, open_stored_bids,
};
use dalton_types::{
    AccountSigner, AuctionId, AuctionSummary, EventCertificate, Height, SealedAuction, StoredBid,
};
use serde_json::{Value, json};

use super::convert_lookup_error;
use crate::connection::{ConnectionArguments, NamedAccount, ReaderArguments, parse_named_account};
use crate::format::{
    describe_event_certificate, format_amount, format_auction, format_bid_content,
    format_close_status, format_closing, format_deadline, format_path, format_phase,
    format_step_total, format_steps, format_time, format_version,
};
use crate::output::{ExitStatus, Report, format_field};

#[derive(clap::Args)]
pub struct Arguments {
    /// The id that `auction create` printed
    #[arg(value_name = "ID")]
    auction: AuctionId,
    /// Wait until the auction is settled or voided
    #[arg(long)]
    wait: bool,
    /// Show this bidder's bids in force, decrypted if the reader has sealed them, or its awards once there is a result: a public key or key file
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_named_account)]
    bidder: Option<NamedAccount>,
    /// Save the certificate of the result, or of the bidder's awards; the file must not exist
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    #[command(flatten)]
    reader: ReaderArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl Arguments {
    pub async fn run(self) -> Result<Report> {
        let (id, client) = (self.auction, self.connection.create_current_client().await?);
        let reader = self.reader.authenticate_client(&client, self.bidder.as_ref())?;
        let needs_result = self.wait || self.certificate.is_some();
        let (StateAtHeight { height, value }, bids) = match &self.bidder {
            Some(bidder) => client.get_auction_with_stored_bids(id, bidder.id).await?,
            None => (client.get_sealed_auction(id).await?, Vec::new()),
        };
        if let Some(auction) = value.filter(|auction| !auction.is_finished() && !needs_result) {
            let mut report = Report::new(format_auction(&auction), json!({ "auction": auction }));
            if auction.summary.closing.is_none() {
                if let Some(bidder) = self.bidder {
                    let own_key = reader.filter(|reader| reader.account == bidder.id);
                    add_bids(&mut report, &client, &auction, &bids, own_key)?;
                }
                add_deadline(&mut report, &client, &auction).await?;
            }
            report.add_field("As of block", height, "height", height);
            return Ok(report);
        }
        if value.is_none()
            && let StateAtHeight { height, value: Some(summary) } = client.get_auction(id).await?
        {
            if needs_result || self.bidder.is_some() {
                bail!("auction {id} is a bare cutoff, which has no result");
            }
            return Ok(describe_bare_cutoff(&summary, height));
        }
        let certificate = self.fetch_certificate(&client).await?;
        let mut report = describe_event_certificate(client.get_context(), &certificate);
        if let Some(path) = &self.certificate {
            files::save_event_certificate(path, &certificate)?;
            report.add_field("Certificate", path.display(), "certificate_file", format_path(path));
        }
        Ok(report)
    }

    async fn fetch_certificate(&self, client: &Client) -> Result<EventCertificate> {
        let id = self.auction;
        let result = match self.wait {
            true => client.wait_for_auction_result(id).await,
            false => client.get_auction_result(id).await,
        };
        let result = result.map_err(|error| match error {
            LookupError::UnknownAuction(_) => ExitStatus::NotFound
                .create_error(format!("the ledger and its archives hold no auction {id}")),
            LookupError::UnfinishedAuction(_) => anyhow::anyhow!("{error}; add --wait"),
            _ => error.into(),
        })?;
        let Some(NamedAccount { id: bidder, .. }) = self.bidder else { return Ok(result) };
        client.get_settlement(id, bidder).await.map_err(convert_lookup_error)?.ok_or_else(|| {
            let is_voided = result
                .get_event()
                .get_auction()
                .is_some_and(|auction| auction.get_result().is_none());
            ExitStatus::NotFound.create_error(match is_voided {
                true => format!("auction {id} was voided, and has no awards"),
                false => format!("account {bidder} had no bid in force at the cutoff"),
            })
        })
    }
}

/// Decrypts the bids that `own_key` has sealed.
fn add_bids(
    report: &mut Report,
    client: &Client,
    auction: &SealedAuction,
    bids: &[StoredBid],
    own_key: Option<AccountSigner>,
) -> Result<()> {
    let contents = match own_key.filter(|_| bids.iter().any(|bid| !bid.payload.is_empty())) {
        Some(key) => open_stored_bids(&key, client.get_context().chain_id, auction, bids)?,
        None => vec![None; bids.len()],
    };
    let (mut single_bids, mut count) = (Vec::new(), 0);
    report.json["ladder"] = Value::Null;
    for (&StoredBid { bid_id, version, is_withdrawn, .. }, steps) in bids.iter().zip(contents) {
        let state = match (steps.as_deref(), bid_id) {
            _ if is_withdrawn => "withdrawn".to_owned(),
            (Some(&[content]), Some(_)) => format_bid_content(content),
            (Some(steps), _) => format_step_total(steps),
            (None, _) => "sealed".to_owned(),
        };
        let label = bid_id.map_or("Ladder".to_owned(), |bid_id| format!("Bid {bid_id}"));
        report.text += &format_field(&label, format!("{}, {state}", format_version(version)));
        let mut json = json!({ "version": version, "is_withdrawn": is_withdrawn });
        if let Some(bid_id) = bid_id {
            (json["bid_id"], json["content"]) = (json!(bid_id), json!(steps.map(|steps| steps[0])));
            single_bids.push(json);
            count += usize::from(!is_withdrawn);
        } else {
            report.text += &format_steps(steps.as_deref().unwrap_or_default());
            json["steps"] = json!(steps);
            report.json["ladder"] = json;
        }
    }
    let has_ladder = bids.iter().any(|bid| bid.bid_id.is_none() && !bid.is_withdrawn);
    let suffix = if has_ladder { " beside the ladder" } else { "" };
    report.add_field("Bids in force", format!("{count}{suffix}"), "bids", single_bids);
    let next_version = compute_ladder_version(bids);
    report.add_field("Next version", next_version, "next_version", next_version);
    Ok(())
}

async fn add_deadline(report: &mut Report, client: &Client, auction: &SealedAuction) -> Result<()> {
    let holds = client.list_cutoff_holds().await?;
    if let Some(hold) = holds.iter().find(|hold| hold.auction_id == auction.summary.id) {
        let text = match hold.final_cutoff_ms {
            Some(final_ms) => {
                format!("a halt has ended, and it moves to {}", format_time(final_ms))
            }
            None if hold.is_held => "it moves until after the market resumes".into(),
            None => "the cutoff moves only if the halt lasts until about then".into(),
        };
        let label = if hold.is_held { "Cutoff held" } else { "Market halted" };
        report.add_field(label, text, "cutoff_hold", hold);
    }
    let (cutoff_ms, safe_lead) = (auction.summary.cutoff_ms, client.measure_safe_lead().await?);
    let now_ms = client.get_cluster_time().await?;
    report.text += &format_deadline(now_ms, cutoff_ms, safe_lead);
    report.json["cluster_time_ms"] = json!(now_ms);
    report.json["last_safe_ms"] = json!(cutoff_ms.subtract_ms(safe_lead.as_millis() as u64));
    Ok(())
}

fn describe_bare_cutoff(auction: &AuctionSummary, height: Height) -> Report {
    let text = [
        format_field("Auction", auction.id),
        format_field("Auctioneer", auction.auctioneer),
        format_field("Opens", format_time(auction.open_ms)),
        format_field("Cutoff", format_time(auction.cutoff_ms)),
        format_field("State", format_closing(auction).unwrap_or("not closed".to_owned())),
        format_close_status(auction),
        format_field("Bids in time", auction.bid_count),
    ];
    let mut report = Report::new(text.concat(), json!(auction));
    report.add_field("As of block", height, "height", height);
    report
}

pub async fn list_auctions(connection: &ConnectionArguments) -> Result<Report> {
    let client = connection.create_current_client().await?;
    let auctions = client.list_all_sealed_auctions().await?;
    let mut text = format!("{:<64}  {:<24}  {:>20}  State\n", "Auction", "Cutoff", "Offering");
    for auction in &auctions {
        text += &format!(
            "{}  {}  {:>20}  {}\n",
            auction.summary.id,
            format_time(auction.summary.cutoff_ms),
            format_amount(auction.terms.clearing.offering_cents),
            format_phase(auction.phase)
        );
    }
    Ok(Report::new(text, json!({ "auctions": auctions })))
}
