//! Checks a bid sheet against the ids and versions of the sender's bids on the ledger.
//!
//! The contents of those bids are sealed, so a row cannot be matched to a bid by its values.

use anyhow::{Result, ensure};
use dalton_types::OpenBid;

use crate::input::bid_sheet::{Action, BidSheet, SheetBid};
use crate::input::records::ensure_no_errors;

/// Returns whether [`check_amendments`] can refuse `sheet`.
pub fn depends_on_placed_bids(sheet: &BidSheet) -> bool {
    !sheet.has_bid_ids || sheet.rows.iter().any(|row| row.action.is_some())
}

/// A row that is inserted or deleted renumbers a sheet without ids. Such a sheet must therefore
/// replace either every bid of an earlier one or none, or some bid would be in force twice.
pub fn check_amendments(sheet: &BidSheet, placed_bids: &[OpenBid]) -> Result<()> {
    let find_placed =
        |row: &SheetBid| placed_bids.iter().find(|placed| placed.bid_id == row.bid.bid_id);
    ensure_no_errors(sheet.rows.iter().filter_map(|row| {
        let cause = match (row.action, find_placed(row)) {
            (Some(Action::New), Some(_)) => "is marked as new, but its id is in use".to_owned(),
            (Some(Action::Amend), None | Some(OpenBid { is_withdrawn: true, .. })) => {
                "is marked as an amendment, but is not in force".to_owned()
            }
            (_, Some(placed)) if !sheet.has_bid_ids && placed.version >= row.bid.version => {
                match placed.version {
                    u32::MAX => "cannot be used again; add a bid_id column".to_owned(),
                    version => format!(
                        "already has version {version}; raise --bid-version to replace the \
                         earlier sheet, or add a bid_id column with new ids to add to it"
                    ),
                }
            }
            _ => return None,
        };
        Some(format!("line {}: bid {} {cause}", row.line, row.bid.bid_id))
    }))?;
    if !sheet.has_bid_ids
        && let Some(row) = sheet.rows.iter().find(|row| find_placed(row).is_some())
    {
        // Rows count from 1, so bid 0 is not from such a sheet.
        let mut remaining_ids = list_remaining_ids(sheet, placed_bids);
        remaining_ids.retain(|&bid_id| bid_id != 0);
        ensure!(
            remaining_ids.is_empty(),
            "line {}: without a bid_id column the row would replace bid {} by its position, while \
             the bids {remaining_ids:?} stay in force, so that a deleted row doubles another bid; \
             add a bid_id column, and cancel bids with `dalton auction withdraw`",
            row.line,
            row.bid.bid_id
        );
    }
    Ok(())
}

/// Returns the ids of the bids in force that no row of `sheet` has.
pub fn list_remaining_ids(sheet: &BidSheet, placed_bids: &[OpenBid]) -> Vec<u32> {
    let ids = placed_bids.iter().filter(|bid| !bid.is_withdrawn).map(|bid| bid.bid_id);
    ids.filter(|&bid_id| sheet.rows.iter().all(|row| row.bid.bid_id != bid_id)).collect()
}

#[cfg(test)]
mod tests {
    use dalton_types::AuctionId;

    use super::*;
    use crate::input::bid_sheet::parse_bid_sheet;

    const WITHOUT_IDS: &str = "amount,rate\n50,4.2%\n30,4.3%\n";
    const WITH_ACTIONS: &str = "bid_id,amount,rate,action\n1,50,4.2%,amend\n2,30,4.3%,new\n";

    /// Checks the sheet at version 2 against pairs of an id and a version.
    fn check_sheet(text: &str, placed: &[(u32, u32)]) -> Result<()> {
        let create_bid =
            |&(bid_id, version)| OpenBid { bid_id, version, is_withdrawn: version == u32::MAX };
        let sheet = parse_bid_sheet(text, AuctionId([0; 32]), 2, <_>::default()).unwrap();
        assert!(depends_on_placed_bids(&sheet));
        check_amendments(&sheet, &placed.iter().map(create_bid).collect::<Vec<_>>())
    }

    #[test]
    fn sheet_without_ids_may_replace_every_earlier_row_or_none() {
        for placed in [&[][..], &[(7, 1)], &[(0, 1), (1, 1)], &[(1, 1), (2, 1), (3, u32::MAX)]] {
            check_sheet(WITHOUT_IDS, placed).unwrap();
        }
        check_sheet(WITH_ACTIONS, &[(1, 1), (3, 1)]).unwrap();
    }

    #[test]
    fn sheet_that_could_double_or_overwrite_a_bid_is_refused() {
        for (text, placed, expected_cause) in [
            (WITHOUT_IDS, &[(1, 1), (2, 1), (3, 1)][..], "the bids [3] stay in force"),
            (WITHOUT_IDS, &[(1, 2)], "line 2: bid 1 already has version 2"),
            (WITHOUT_IDS, &[(1, u32::MAX), (2, 1)], "line 2: bid 1 cannot be used again"),
            (WITH_ACTIONS, &[(3, 1)], "line 2: bid 1 is marked as an amendment"),
            (WITH_ACTIONS, &[(1, 1), (2, 1)], "line 3: bid 2 is marked as new"),
        ] {
            let message = check_sheet(text, placed).unwrap_err().to_string();
            assert!(message.contains(expected_cause), "{message}");
        }
    }
}
