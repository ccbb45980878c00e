//! Bid sheets whose effect depends on the bids that the sender has already placed.

use crate::support::{Workspace, get_text};

#[test]
fn edited_sheets_double_no_bid() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(1);
    let create = "auction create --key operator.key --offering 1000 --direction borrow \
                  --reserve-rate 5% --cutoff +1h --maturity +30d";
    let id = get_text(&workspace.run_json(0, create)["auction_id"]);
    let prepare_command = |text: &str, version: u32| {
        workspace.write_file("bids.csv", text);
        format!(
            "auction bid --key alice.key --auction {id} --sheet bids.csv --bid-version {version}"
        )
    };
    workspace.run_json(0, &prepare_command("amount;rate\n900;4,1%\n500;4,2%\n300;4,25%\n", 1));
    for (rows, version, expected_cause) in [
        ("500;4,2%\n300;4,25%", 2, "line 2: without a bid_id column"),
        ("100;4%\n900;4,1%\n500;4,2%\n300;4,25%", 1, "line 2: bid 1 already has version 1"),
        ("500;4,2%\n500;4,3%\n1000;4,25%", 2, "line 4: the row appears to be the total"),
    ] {
        let command = prepare_command(&format!("amount;rate\n{rows}"), version);
        workspace.assert_error(1, &command, expected_cause);
    }
    workspace.assert_error(1, &prepare_command("PK\x03\x04\0", 2), ".xlsx");
    let command = prepare_command("amount,rate,note\n100,4%\n300,5%,she has changed her mind", 2);
    workspace.assert_error(1, &command, "line 3: column \"note\" has \"she has changed her mind\"");
    let show = format!("auction show {id} --bidder alice.key");
    assert_eq!(workspace.run_json(0, &show)["auction"]["summary"]["event_count"], 3);

    workspace.run_json(0, &prepare_command("amount;rate\n300;4,25%\n900;4,1%\n500;4,2%\n", 2));
    let sheet = "Bid ID;Desk;Amount;Rate (bp)\n2;A;1.000,00 €;421,5\n3;A;500 €;420\n";
    let text = workspace.run_text(0, &prepare_command(sheet, 3));
    for expected in [
        "1,000.00 at 4.215%",
        "2 rows with a total of 1,500.00, and ignoring the column \"Desk\" (\"A\")",
        "bids [1] are not in the sheet",
    ] {
        assert!(text.contains(expected), "{text}");
    }
    let command = prepare_command("bid_id,amount,rate\n1,100,4%\n2,100,5%\n3,200,5%\n", 4);
    workspace.assert_error(1, &command, "line 4: the row appears to be the total");
    let cause = "its total is 400.00, but --expect-total is 400,000.00";
    workspace.assert_error(1, &format!("{command} --no-total-row --expect-total 400000"), cause);
    workspace.run_json(0, &format!("{command} --no-total-row --expect-total 400"));
}
