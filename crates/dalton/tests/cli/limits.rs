//! Members' limits and credit limits, with private reads and TLS.

use serde_json::json;

use crate::ladders::create_auctions;
use crate::support::*;

#[test]
fn limits_are_set_shown_and_checked_before_a_ladder_is_sent() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(1);
    let operator = get_text(&workspace.run_json(0, "key show operator.key")["public_key"]);
    let (desk, other) =
        (workspace.generate_key("desk.key"), workspace.generate_address("other.key"));
    workspace.run_json(0, "account add-key desk.key --scope bid --key alice.key");
    let set_limits = |options: &str| format!("account set-limits {options} --key alice.key");
    for options in ["", "desk.key", "--max-total 5", "desk.key --reset --max-term 1d"] {
        workspace.run_json(2, &set_limits(options));
    }
    workspace.assert_error(1, &set_limits(&format!("--exposure {operator}:1")), "may be mistyped");
    let credit =
        format!("--bidder-list 3 --limit alice.key:90 --limit {other}:5 --key operator.key");
    workspace.run_json(0, &format!("auction credit {credit}"));
    let unlisted_id = create_auctions(&workspace, 1, "+1h").remove(0);
    let id = create_auctions(&workspace, 1, "+40s --bidder-list 3").remove(0);

    let send =
        format!("auction bid --auction {id} --ladder a.csv --key desk.key --account alice.key");
    let assert_refusal = |first_row: &str, expected_cause: &str| {
        workspace.write_file("a.csv", format!("amount,rate\n{first_row}\n50,3%\n"));
        workspace.assert_error(1, &send, expected_cause);
    };
    assert_refusal(
        "1,-6%",
        "--force sends it: line 2 (1.00 at -6.000%) is invalid: its rate is beyond",
    );
    assert_refusal(
        "41,4%",
        "line 2 (41.00 at 4.000%) is invalid: with the bids that rank before it, it exceeds the unused credit of 90.00",
    );
    workspace.run_json(0, &set_limits(&format!("--exposure {operator}:80")));
    assert_refusal("31,4%", "the unused exposure limit of 80.00");
    workspace.run_json(0, &set_limits("desk.key --max-total 70 --max-term 1d"));
    assert_refusal("1,4%", "its term is beyond");
    workspace.run_json(0, &set_limits("desk.key --max-term 90d --min-lending-rate -0.5%"));
    assert_refusal("21,4%", "the key's total per auction of 70.00");
    assert!(workspace.run_text(0, &format!("{send} --force")).contains("warning: line 2"));
    let single_bid = format!("auction bid --auction {unlisted_id} --amount 1 --rate -1%");
    let text = workspace.run_text(0, &format!("{single_bid} --key desk.key --account alice.key"));
    assert!(text.contains("warning: with the present limits"), "{text}");

    let report = workspace.run_json(0, &format!("auction show {id} --wait --bidder alice.key"));
    let bids = &report["settlement"]["bids"];
    assert_eq!([&bids[0]["status"], &bids[1]["status"]], ["key_total_limit_exceeded", "valid"]);
    let limits = json!({
        "max_total_cents": 7000,
        "min_lending_rate_ppm": -5000,
        "max_borrowing_rate_ppm": 1_000_000,
        "max_term_ms": 90 * 86_400_000_u64,
        "accepts_any_rate": false,
    });
    let exposure = json!({ "auctioneer": operator, "limit_cents": 8000, "outstanding_cents": 5000, "unused_cents": 3000 });
    assert_eq!(
        workspace.run_json(0, "account get alice.key")["limits"],
        json!({ "keys": [{ "public_key": desk, "limits": limits, "is_default": false }], "exposures": [exposure] })
    );
    let list_unused = |options: &str| {
        let report = workspace.run_json(0, &format!("auction credit show {options}"));
        let lines = report["credit_lines"].as_array().unwrap().iter();
        std::collections::BTreeSet::from_iter(
            lines.map(|line| line["unused_cents"].as_u64().unwrap()),
        )
    };
    assert_eq!(list_unused("--key operator.key"), [500, 4000].into());
    assert_eq!(list_unused(&format!("--key operator.key --bidder {other}")), [500].into());
    assert_eq!(list_unused(&format!("--key alice.key --auction {id}")), [4000].into());
    let command = format!("auction credit show --key alice.key --auction {id} --bidder {other}");
    workspace.assert_error(1, &command, "denied");

    workspace.run_json(0, &set_limits(&format!("desk.key --reset --exposure {operator}:none")));
    let text = workspace.run_text(0, "account get alice.key");
    assert!(text.contains("lends from -5.000%") && !text.contains("Exposure"), "{text}");
}
