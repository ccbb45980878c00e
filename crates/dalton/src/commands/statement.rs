use std::fmt::Display;

use anyhow::{Result, ensure};
use dalton_client::protocol::{StatementCursor, StatementEntry};
use dalton_types::{
    ConfigurationChange, Direction, LedgerEvent, Loan, Operation, PublicKey, Timestamp,
    TransactionBody,
};
use serde_json::{Value, json};

use crate::connection::{HistoryArguments, NamedAccount, ReaderArguments, parse_named_account};
use crate::format::{format_amount, format_bytes, format_name, format_signed_amount, format_time};
use crate::input::time::{TimeArgument, parse_time};
use crate::output::Report;

/// Bounds the command's memory.
const MAX_ENTRY_COUNT: usize = 1_000_000;
/// What no statement lists, as JSON and the text name it. The ledger has no event for the first two.
const OMISSIONS: [(&str, &str); 3] = [
    ("holds", "money that is held for a bid or a collection and released"),
    ("bond_refunds", "refunds of bonds before release 0.4.0"),
    ("withheld_entries", "any entry that every answering archive lacks or withholds"),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The account's public key or key file
    #[arg(value_parser = parse_named_account)]
    account: NamedAccount,
    /// The start of the period, such as 2030-01-01T00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_instant)]
    from: Timestamp,
    /// The end of the period, which it excludes [default: the end of the archive]
    #[arg(long, value_name = "TIME", value_parser = parse_instant)]
    until: Option<Timestamp>,
    #[command(flatten)]
    reader: ReaderArguments,
    #[command(flatten)]
    sources: HistoryArguments,
}

pub fn parse_instant(text: &str) -> Result<Timestamp> {
    match parse_time(text)? {
        TimeArgument::Absolute(time_ms) => Ok(time_ms),
        TimeArgument::Relative { .. } => {
            anyhow::bail!("{text:?} is in the future; give a date and time")
        }
    }
}

impl Arguments {
    pub async fn run(self) -> Result<Report> {
        let Self { account, from, until, reader, sources } = self;
        let end_ms = until.unwrap_or(Timestamp(u64::MAX));
        ensure!(from < end_ms, "--from {} is not before --until", format_time(from));
        let (client, mut cursor) = (sources.create_client()?, StatementCursor::from(from));
        reader.authenticate_client(&client, Some(&account))?;
        let account = account.id;
        let (mut text, mut entries) = (format_row("Time", "Block", "Amount", "Entry"), Vec::new());
        loop {
            let page = client.get_statement_page(account, cursor, end_ms).await?;
            for entry in &page.entries {
                let (line, json) = describe_entry(account, entry);
                text += &line;
                entries.push(json);
            }
            cursor = page.next;
            if page.is_last || entries.len() >= MAX_ENTRY_COUNT && cursor.skipped_count == 0 {
                break;
            }
        }
        let covered_end_ms = cursor.time_ms.clamp(from, end_ms);
        let is_complete = covered_end_ms == end_ms;
        text += &format!(
            "\n{} verified entries from {} until {}.",
            entries.len(),
            format_time(from),
            format_time(covered_end_ms)
        );
        if !is_complete {
            text += " Later blocks are not included: repeat the command from that time.";
        }
        text +=
            &format!("\nNot listed: {}.", OMISSIONS.map(|(_, description)| description).join("; "));
        let json = json!({
            "account": account,
            "from_ms": from,
            "until_ms": covered_end_ms,
            "is_complete": is_complete,
            "omissions": OMISSIONS.map(|(name, _)| name),
            "entries": entries,
        });
        Ok(Report::new(text, json))
    }
}

fn format_row(time: &str, height: impl Display, amount: &str, description: &str) -> String {
    format!("{time:<24}  {height:>10}  {amount:>20}  {description}\n")
}

fn describe_entry(account: PublicKey, entry: &StatementEntry) -> (String, Value) {
    let header = &entry.get_block().header;
    let ((received_cents, description), mut json) = match entry {
        StatementEntry::Transaction(found) => {
            let (body, entry) = (found.transaction.get_body(), found.certificate.inclusion.entry);
            let json =
                json!({ "transaction_id": entry.id, "result": entry.result, "transaction": body });
            let (received_cents, action) = summarize_transaction(account, body);
            let description = format!("{action}: {}, id {}", format_name(entry.result), entry.id);
            ((if entry.result.is_success() { received_cents } else { 0 }, description), json)
        }
        StatementEntry::Event(certificate) => {
            let event = certificate.get_event();
            (summarize_event(account, event), json!({ "event": event }))
        }
    };
    (json["height"], json["time_ms"]) = (json!(header.height), json!(header.time_ms));
    let amount =
        if received_cents == 0 { String::new() } else { format_signed_amount(received_cents) };
    (format_row(&format_time(header.time_ms), header.height, &amount, &description), json)
}

/// Returns the cents that `account` receives if the transaction succeeds, and a description.
fn summarize_transaction(account: PublicKey, body: &TransactionBody) -> (i128, String) {
    let Operation::Transfer { recipient, amount_cents, memo } = &body.operation else {
        return (-sum_bond_cents(&body.operation), format_kind(&body.operation));
    };
    let amount = format_amount(*amount_cents);
    let mut text = match body.sender == account {
        true => format!("{amount} to {recipient}"),
        false => format!("{amount} from {}", body.sender),
    };
    if !memo.is_empty() {
        text += &format!(", memo {}", format_bytes(memo));
    }
    let sign = i128::from(*recipient == account) - i128::from(body.sender == account);
    (sign * i128::from(*amount_cents), text)
}

/// Returns the bonds that the sender of `operation` pays.
fn sum_bond_cents(operation: &Operation) -> i128 {
    let Operation::UpdateConfiguration { update, .. } = operation else { return 0 };
    let get_bond_cents = |change: &ConfigurationChange| match change {
        ConfigurationChange::AddValidator { bond_cents, .. } => i128::from(*bond_cents),
        _ => 0,
    };
    update.changes.iter().map(get_bond_cents).sum()
}

/// Returns the cents that `account` receives, and a description.
fn summarize_event(account: PublicKey, event: &LedgerEvent) -> (i128, String) {
    let apply_sign = |is_paid: bool, cents: i128| if is_paid { -cents } else { cents };
    let kind = format_kind(event);
    let describe_loan = |loan: &Loan| match loan.get_owed_cents() {
        0 => format!("{kind}, loan {}", loan.id),
        cents => format!("{kind}, loan {}, {} unpaid", loan.id, format_amount(cents)),
    };
    match event {
        LedgerEvent::BidderSettled { settlement } => {
            let awards = settlement.bids.iter().filter_map(|bid| bid.award);
            let cents = awards.map(|award| i128::from(award.amount_cents)).sum();
            // Only a bidder that lends has its funds checked.
            let is_lender = settlement.limits.funds_cents.is_some();
            (apply_sign(is_lender, cents), format!("{kind}, auction {}", settlement.auction_id))
        }
        LedgerEvent::AuctionCreated { auction } => (
            -i128::from(auction.terms.get_escrow_cents()),
            format!("{kind}, auction {}", auction.summary.id),
        ),
        LedgerEvent::AuctionFinished { auction } => {
            let cents = auction.get_result().map_or(0, |result| result.total_awarded_cents);
            let is_lender = auction.terms.clearing.direction == Direction::HighestRateFirst;
            let cents =
                i128::from(auction.terms.get_escrow_cents()) + apply_sign(is_lender, cents.into());
            (cents, format!("{kind}, auction {}", auction.summary.id))
        }
        LedgerEvent::BondRefunded { validator, amount_cents, .. } => {
            ((*amount_cents).into(), format!("{kind}, validator {validator}"))
        }
        LedgerEvent::LoanPayment { loan, paid_cents, .. } => {
            let cents = apply_sign(loan.borrower == account, (*paid_cents).into());
            (cents, describe_loan(loan))
        }
        LedgerEvent::LoanDefaulted { loan } | LedgerEvent::LoanWrittenOff { loan } => {
            (0, describe_loan(loan))
        }
        _ => (0, event.get_auction_id().map_or(kind.clone(), |id| format!("{kind}, auction {id}"))),
    }
}

fn format_kind(variant: impl serde::Serialize) -> String {
    format_name(&json!(variant)["kind"])
}

#[cfg(test)]
mod tests {
    use dalton_types::EventCertificate;

    use super::*;

    #[test]
    fn the_payer_of_an_award_or_a_repayment_gets_the_negative_amount() {
        let vectors: Value =
            serde_json::from_str(include_str!("../../../dalton-audit/tests/vectors.json")).unwrap();
        let list_amounts = |vector: &Value| {
            let certificate: EventCertificate =
                serde_json::from_value(vector["json"].clone()).unwrap();
            let event = certificate.get_event();
            let accounts = event.list_accounts().into_iter().flatten();
            accounts.map(|account| summarize_event(account, event).0).collect::<Vec<_>>()
        };
        let amounts: Vec<_> =
            vectors["certificates"].as_array().unwrap().iter().flat_map(list_amounts).collect();
        // A bidder that lends, one without an award, the auctioneer, and a repayment's lender and borrower.
        assert_eq!(amounts, [-400, 0, 1000, 100, -100]);
    }

    #[test]
    fn an_escrow_is_paid_at_the_creation_and_its_rest_is_refunded_at_the_end() {
        let vectors: Value =
            serde_json::from_str(include_str!("../../../dalton-audit/tests/vectors.json")).unwrap();
        let certificate: EventCertificate =
            serde_json::from_value(vectors["certificates"][2]["json"].clone()).unwrap();
        let mut auction = Box::new(*certificate.get_event().get_auction().unwrap());
        auction.terms.clearing.direction = Direction::HighestRateFirst;
        auction.terms.clearing.offering_cents = 5000;
        let (account, escrow_cents) =
            (auction.summary.auctioneer, i128::from(auction.terms.get_max_awarded_cents()));
        let events = [
            LedgerEvent::AuctionCreated { auction: auction.clone() },
            LedgerEvent::AuctionFinished { auction },
        ];
        let amounts = events.map(|event| summarize_event(account, &event).0);
        assert_eq!(amounts, [-escrow_cents, escrow_cents - 1000]);
    }
}
