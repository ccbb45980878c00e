//! A bidder's ladders in one or several auctions as a table.

use anyhow::{Context, Result, bail, ensure};
use dalton_types::{AuctionId, MAX_LADDER_STEPS, MAX_LADDERS_PER_TRANSACTION};

use super::{
    ACTION_COLUMN, AMOUNT_COLUMN, AUCTION_COLUMN, AUCTION_PROPERTIES, RATE_COLUMN, SheetBid,
    SheetOptions, VERSION_COLUMN, check_title_auctions, confirm_text, parse_content, parse_number,
    totals,
};
use crate::input::columns::Column;
use crate::input::descriptions::check_equal_values;
use crate::input::records::Records;
use crate::input::table::{Row, has_listed_word};

/// A step has no id, so a column `bid_id` only describes the rows.
const COLUMNS: [Column; 5] =
    [AMOUNT_COLUMN, RATE_COLUMN, VERSION_COLUMN, AUCTION_COLUMN, ACTION_COLUMN];
const MAX_ROW_COUNT: usize = MAX_LADDERS_PER_TRANSACTION * MAX_LADDER_STEPS;

#[derive(Debug)]
pub struct LadderSheet {
    /// In the order of their first rows.
    pub ladders: Vec<SheetLadder>,
    /// Quotes the title and the columns that are not read.
    pub warning: Option<String>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct SheetLadder {
    pub auction_id: AuctionId,
    pub version: Option<u32>,
    /// The `bid_id` of each is its index. A ladder without steps withdraws all bids.
    pub steps: Vec<SheetBid>,
}

/// `auction_id` is that of `--auction`, which a sheet without the column `auction` needs.
pub fn parse_ladder_sheet(
    text: &str,
    auction_id: Option<AuctionId>,
    options: SheetOptions,
) -> Result<LadderSheet> {
    let mut records = Records::read(text, COLUMNS)?;
    let row_count = records.table.rows.len();
    ensure!(
        row_count > 0,
        "it has no rows; to withdraw all bids, run `dalton auction withdraw --all`"
    );
    ensure!(row_count <= MAX_ROW_COUNT, "it has {row_count} rows; the limit is {MAX_ROW_COUNT}");
    totals::check_labels(&records.table.rows, options.no_total_row)?;
    let reason = "a sheet holds the bids of one bidder";
    check_equal_values(
        &records.table,
        &records.table.rows,
        &records.unread_indexes,
        "bidder",
        reason,
    )?;
    // These can differ between auctions, so they are compared per auction below.
    let is_property = |index: &mut usize| {
        has_listed_word(&records.table.header.cells[*index], AUCTION_PROPERTIES)
    };
    let property_indexes = Vec::from_iter(records.unread_indexes.extract_if(.., is_property));
    records.property_indexes = property_indexes.clone();

    let [_, _, has_versions, has_auctions, _] = records.list_present_columns();
    ensure!(
        has_auctions || auction_id.is_some(),
        "it has no column auction; add one, or name the auction with --auction"
    );
    let values = records.parse_rows(|[amount, rate, version, auction, action]| {
        let row_id = match auction_id.filter(|_| !has_auctions) {
            Some(id) => id,
            None => auction.parse().ok().with_context(|| {
                format!(
                    "auction {auction:?} is not an id of 64 hexadecimal digits; every row needs one"
                )
            })?,
        };
        ensure!(
            auction_id.is_none_or(|id| id == row_id),
            "auction {row_id} is not the id in --auction"
        );
        let version = has_versions.then(|| parse_number(version).context("version")).transpose()?;
        let content = match action.to_lowercase().as_str() {
            "" | "bid" | "replace" => Some(parse_content(amount, rate)?),
            "withdraw" if amount.is_empty() && rate.is_empty() => None,
            "withdraw" => bail!(
                "action {action:?} withdraws all bids in the auction, so its row has no amount or \
                 rate; to withdraw one step, remove its row"
            ),
            _ => bail!(
                "action {action:?} is neither bid nor withdraw; a ladder replaces all of the \
                 sender's bids in its auction, so the sheet must list every bid that stays"
            ),
        };
        Ok((row_id, version, content))
    })?;

    let mut groups = Vec::<(SheetLadder, Vec<Row>)>::new();
    for (row, (auction_id, version, content)) in records.table.rows.iter().zip(values) {
        let index = groups.iter().position(|(ladder, _)| ladder.auction_id == auction_id);
        let index = index.unwrap_or_else(|| {
            groups.push((SheetLadder { auction_id, version, steps: Vec::new() }, Vec::new()));
            groups.len() - 1
        });
        let ((ladder, rows), line) = (&mut groups[index], row.line);
        if let Some(Row { line: first_line, .. }) = rows.first() {
            ensure!(
                content.is_some() && !ladder.steps.is_empty(),
                "line {line}: a withdrawal must be the only row of its auction, but line {first_line} is another"
            );
            ensure!(
                version == ladder.version,
                "line {line}: the version differs from that of line {first_line}; a ladder has one version"
            );
        }
        ensure!(
            rows.len() < MAX_LADDER_STEPS,
            "line {line}: auction {auction_id} has more than {MAX_LADDER_STEPS} steps"
        );
        let (bid_id, version) = (rows.len() as u32, version.unwrap_or_default());
        let bid = content.map(|content| dalton_client::Bid { bid_id, version, content });
        ladder.steps.extend(bid.map(|bid| SheetBid { line, bid, action: None }));
        rows.push(row.clone());
    }
    let auction_ids = Vec::from_iter(groups.iter().map(|(ladder, _)| ladder.auction_id));
    dalton_client::check_ladder_auctions(&auction_ids)?;
    check_title_auctions(&records.table, &auction_ids)?;
    for (ladder, rows) in &groups {
        let reason = "the rows of one auction must agree";
        check_equal_values(&records.table, rows, &property_indexes, AUCTION_PROPERTIES, reason)?;
        totals::check_sums(rows, &ladder.steps, options.no_total_row)?;
    }
    let ladders = Vec::from_iter(groups.into_iter().map(|(ladder, _)| ladder));
    confirm_text(&records, ladders.iter().flat_map(|ladder| &ladder.steps), options)?;
    Ok(LadderSheet { ladders, warning: records.format_warning() })
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDS: [AuctionId; 2] = [AuctionId([0xaa; 32]), AuctionId([0xbb; 32])];

    /// `AA` and `BB` in `text` stand for the ids.
    fn parse_sheet(text: &str, auction_id: Option<AuctionId>) -> Result<Vec<SheetLadder>> {
        let text = text.replace("AA", &IDS[0].to_string()).replace("BB", &IDS[1].to_string());
        Ok(parse_ladder_sheet(&text, auction_id, SheetOptions::default())?.ladders)
    }

    fn list_amounts(ladders: &[SheetLadder]) -> Vec<(AuctionId, Vec<u64>)> {
        let list_cents = |ladder: &SheetLadder| {
            (ladder.auction_id, ladder.steps.iter().map(|it| it.bid.content.amount_cents).collect())
        };
        ladders.iter().map(list_cents).collect()
    }

    #[test]
    fn spreadsheet_spellings_give_the_same_ladders() {
        for text in [
            "auction,amount,rate\nAA,1,4%\nAA,3,5%\nBB,2,NC\n",
            "Bids for 8 Jan\r\n;;\r\nRate (%);Amount;Auction ID\r\n4;1,00;AA\r\nNC;2;BB\r\n;;\r\n5;3;AA",
            "auction,bid_id,amount,rate\nAA,1,1,4%\nAA,2,3,5%\nBB,1,2,NC\n",
            "auction,Tenor,Side,amount,rate\nAA,1W,lend,1,4%\nAA,1W,lend,3,5%\nBB,3M,borrow,2,NC\n",
        ] {
            let ladders = parse_sheet(text, None).expect(text);
            assert_eq!(list_amounts(&ladders), [(IDS[0], vec![100, 300]), (IDS[1], vec![200])]);
        }
        let ladders = parse_sheet("amount,rate\n1,4%\n", Some(IDS[1])).unwrap();
        assert_eq!(list_amounts(&ladders), [(IDS[1], vec![100])]);
    }

    #[test]
    fn a_row_can_withdraw_an_auction_and_state_a_version() {
        let text = "auction,amount,rate,action,version\nAA,,,Withdraw,7\nBB,2,4%,,3\n";
        let ladders = parse_sheet(text, None).unwrap();
        assert_eq!(list_amounts(&ladders), [(IDS[0], vec![]), (IDS[1], vec![200])]);
        assert_eq!([ladders[0].version, ladders[1].version], [Some(7), Some(3)]);
    }

    #[test]
    fn a_sheet_with_a_second_reading_is_refused() {
        let many_auctions =
            String::from_iter((0..17).map(|it| format!("{},1,4%\n", AuctionId([it; 32]))));
        for (last_heading, rows, expected_start) in [
            ("", "", "it has no rows"),
            ("", "AA,1,4%\n,2,5%", "line 3: auction \"\" is not an id"),
            ("", "AA,,", "line 2: "),
            ("", "AA,1,4%\nAA,3,5%\nBB,9,4%\nAA,4,4.5%", "line 5: the row appears to be the total"),
            ("", &"AA,1,4%\n".repeat(101), "line 102: auction"),
            ("", &many_auctions, "there are 17 ladders"),
            ("action", "AA,1,4%,new", "line 2: action \"new\" is neither"),
            ("action", "AA,1,4%,withdraw", "line 2: action \"withdraw\" withdraws all"),
            ("action", "AA,1,4%\nAA,,,withdraw", "line 3: a withdrawal must be the only"),
            ("action", "AA,,,withdraw\nAA,1,4%", "line 3: a withdrawal must be the only"),
            ("version", "AA,1,4%,1\nAA,2,5%,2", "line 3: the version differs"),
            ("Tenor", "AA,1,4%,1W\nBB,1,4%,1M\nAA,2,5%,3M", "line 4: column \"Tenor\""),
            ("Tenor", "AA,1,4%,1W\nBB,1,4%,cancelled", "line 3: column \"Tenor\""),
            ("Bidder", "AA,1,4%,Acme\nBB,1,4%,Beta", "line 3: column \"Bidder\""),
            ("Go", "AA,1,4%,1\nBB,1,4%,0", "line 3: column \"Go\""),
            ("Note", "AA,1,4%\nBB,1,4%,she changed her mind", "line 3: column \"Note\""),
        ] {
            let text = format!("auction,amount,rate,{last_heading}\n{rows}");
            let message = format!("{:#}", parse_sheet(&text, None).expect_err(&text));
            assert!(message.starts_with(expected_start), "{message}");
        }
        let get_message = |text, auction_id| parse_sheet(text, auction_id).unwrap_err().to_string();
        assert!(get_message("amount,rate\n1,4%", None).contains("--auction"));
        assert!(get_message("auction,amount,rate\nAA,1,4%", Some(IDS[1])).contains("--auction"));
        assert!(
            get_message("Auction BB\nauction,amount,rate\nAA,1,4%", None).contains("the title")
        );
    }
}
