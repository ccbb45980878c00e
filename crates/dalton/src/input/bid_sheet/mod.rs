//! A bidder's bids as a table.

mod ladders;
#[cfg(test)]
mod tests;
mod totals;

use anyhow::{Context, Result, bail, ensure};
use dalton_client::Bid;
use dalton_types::{AuctionId, BidContent, MAX_BIDS_PER_BIDDER_TERM};

pub use self::ladders::{SheetLadder, parse_ladder_sheet};
use super::amount::{parse_amount, parse_whole_number};
use super::columns::ColumnKind::{Amount, Identifier, Rate};
use super::columns::{Column, Substitutes};
use super::descriptions::check_equal_values;
use super::notes::NoteArguments;
use super::rate::parse_rate;
use super::records::{Records, ensure_no_errors};
use super::table::{Table, normalize_name, split_words};
use crate::format::format_amount;

const AMOUNT_COLUMN: Column = Column::new_required(&["amount", "bid_amount"], Amount);
const RATE_COLUMN: Column = Column::new_required(&["rate", "bid_rate"], Rate);
const ID_COLUMN: Column = Column::new_optional(
    &["bid_id"],
    Identifier,
    Substitutes::Similar(&["id", "bid", "bidno", "bidnr", "bidnumber", "bidref"]),
);
const VERSION_COLUMN: Column = Column::new_optional(
    &["version", "bid_version"],
    Identifier,
    Substitutes::Similar(&["v", "ver", "vers", "versionno", "rev", "revision"]),
);
const AUCTION_COLUMN: Column =
    Column::new_optional(&["auction", "auction_id"], Identifier, Substitutes::Similar(&[]));
const ACTION_COLUMN: Column =
    Column::new_optional(&["action"], Identifier, Substitutes::Similar(&[]));
const COLUMNS: [Column; 6] =
    [AMOUNT_COLUMN, RATE_COLUMN, ID_COLUMN, VERSION_COLUMN, AUCTION_COLUMN, ACTION_COLUMN];

/// Properties that all bids of one sender in one auction share.
const AUCTION_PROPERTIES: &str = "auction bidder cusip days direction end instrument isin maturity security side tender tenor term";

#[derive(Debug)]
pub struct BidSheet {
    pub rows: Vec<SheetBid>,
    /// Without a `bid_id` column the rows are numbered from 1, so an id depends on the rows above.
    pub has_bid_ids: bool,
    pub has_versions: bool,
    /// Quotes the title and the columns that are not read.
    pub warning: Option<String>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct SheetBid {
    pub line: u64,
    pub bid: Bid,
    pub action: Option<Action>,
}

/// What a row states about the ledger: that its id is unused, or that its bid is in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    New,
    Amend,
}

/// What the user states about a sheet.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct SheetOptions {
    /// State that a row whose amount is the sum of the other rows is a bid
    #[arg(long, conflicts_with = "amount")]
    pub no_total_row: bool,
    /// Send nothing unless the sheet's amounts add up to this; it implies --ignore-notes
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount, conflicts_with = "amount")]
    pub expect_total: Option<u64>,
    #[command(flatten)]
    pub notes: NoteArguments,
}

/// Without a `version` column, each bid has `default_version`.
pub fn parse_bid_sheet(
    text: &str,
    auction_id: AuctionId,
    default_version: u32,
    options: SheetOptions,
) -> Result<BidSheet> {
    let has_no_total = options.no_total_row;
    let records = Records::read(text, COLUMNS)?;
    let (table, unread_indexes) = (&records.table, &records.unread_indexes);
    let (row_count, limit) = (table.rows.len(), MAX_BIDS_PER_BIDDER_TERM as usize);
    ensure!((1..=limit).contains(&row_count), "it has {row_count} bids; it must have 1 to {limit}");
    totals::check_labels(&table.rows, has_no_total)?;
    let reason = "a sheet holds one bidder's bids in one auction";
    check_equal_values(table, &table.rows, unread_indexes, AUCTION_PROPERTIES, reason)?;
    check_title_auctions(table, &[auction_id])?;

    let [_, _, has_bid_ids, has_versions, has_auctions, _] = records.list_present_columns();
    let values = records.parse_rows(|[amount, rate, bid_id, version, auction, action]| {
        let action = parse_action(action)?;
        ensure!(
            !has_auctions || auction.parse().ok() == Some(auction_id),
            "auction {auction:?} is not the id in --auction; a sheet holds the bids of one \
             auction, so use --ladder, or remove the other rows, and write the id or remove the column"
        );
        let content = parse_content(amount, rate)?;
        let bid_id = has_bid_ids.then(|| parse_number(bid_id).context("bid_id")).transpose()?;
        let version = has_versions.then(|| parse_number(version).context("version")).transpose()?;
        Ok((content, bid_id, version, action))
    })?;
    let mut rows = Vec::new();
    for (row, (content, bid_id, version, action)) in table.rows.iter().zip(values) {
        let bid_id = bid_id.unwrap_or(rows.len() as u32 + 1);
        let bid = Bid { bid_id, version: version.unwrap_or(default_version), content };
        rows.push(SheetBid { line: row.line, bid, action });
    }
    check_distinct_ids(&rows)?;
    totals::check_sums(&table.rows, &rows, has_no_total)?;
    confirm_text(&records, &rows, options)?;
    Ok(BidSheet { rows, has_bid_ids, has_versions, warning: records.format_warning() })
}

fn check_title_auctions(table: &Table, auction_ids: &[AuctionId]) -> Result<()> {
    for row in &table.title_rows {
        let title = row.cells.join(" ");
        let words = Vec::from_iter(split_words(&title).filter(|word| word != "id"));
        let is_other_auction = |[label, id]: &[String; 2]| {
            label == "auction" && id.parse().is_ok_and(|id| !auction_ids.contains(&id))
        };
        ensure!(
            !words.array_windows().any(is_other_auction),
            "line {}: the title names another auction than that of the bids",
            row.line
        );
    }
    Ok(())
}

/// A total that matches shows that no text excludes a row or states a scale.
fn confirm_text<'a, const COUNT: usize>(
    records: &Records<COUNT>,
    rows: impl IntoIterator<Item = &'a SheetBid>,
    options: SheetOptions,
) -> Result<()> {
    let Some(expected_cents) = options.expect_total else {
        return records.check_notes(options.notes);
    };
    let total_cents = totals::sum_amounts(rows).unsigned_abs();
    ensure!(
        total_cents == u128::from(expected_cents),
        "its total is {}, but --expect-total is {}",
        format_amount(total_cents),
        format_amount(expected_cents)
    );
    Ok(())
}

fn check_distinct_ids(rows: &[SheetBid]) -> Result<()> {
    ensure_no_errors(rows.iter().enumerate().filter_map(|(index, SheetBid { line, bid, .. })| {
        let earlier = rows[..index].iter().find(|earlier| earlier.bid.bid_id == bid.bid_id)?;
        Some(format!("line {line}: bid id {} is also on line {}", bid.bid_id, earlier.line))
    }))
}

fn parse_number(cell: &str) -> Result<u32> {
    u32::try_from(parse_whole_number(cell)?).with_context(|| format!("{cell:?} is too large"))
}

fn parse_action(cell: &str) -> Result<Option<Action>> {
    Ok(match cell.to_lowercase().as_str() {
        "" | "bid" => None,
        "new" | "add" => Some(Action::New),
        "amend" | "change" | "modify" | "replace" | "update" => Some(Action::Amend),
        _ => bail!(
            "action {cell:?} is neither new nor amend; to cancel a bid, remove its row and run \
             `dalton auction withdraw`"
        ),
    })
}

fn parse_content(amount: &str, rate: &str) -> Result<BidContent> {
    Ok(BidContent { amount_cents: parse_amount(amount)?, rate_ppm: parse_rate_cell(rate)? })
}

/// An empty cell is an error, so that a forgotten rate does not become a bid at any rate.
fn parse_rate_cell(cell: &str) -> Result<Option<i32>> {
    ensure!(!cell.is_empty(), "the rate is empty; write a rate or \"noncompetitive\"");
    if ["noncompetitive", "nc"].contains(&normalize_name(cell).as_str()) {
        return Ok(None);
    }
    parse_rate(cell).map(Some)
}
