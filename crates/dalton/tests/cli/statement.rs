use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use serde_json::Value;

use crate::privacy::fixture::{send_http_request, start_archive, wait_for_archive};
use crate::support::{Workspace, get_text, restart_with_clock_offset, wait_until};

const MEMO: &str = "=HYPERLINK(\"x\"), Zürich";
const FROM_GENESIS: &str = "--from 2000-01-01T00:00Z";

type Record = HashMap<String, String>;

fn parse_cents(amount: &str) -> i64 {
    amount.replace('.', "").parse().unwrap()
}

/// Returns the records of a CSV statement, after checking that each balance follows from the last.
fn read_statement(workspace: &Workspace, arguments: &str) -> Vec<Record> {
    let command = format!("account statement {arguments} --format csv");
    let (text, _) = workspace.spawn_command(&command).wait_for_exit(0);
    let records: Vec<Record> =
        csv::Reader::from_reader(text.as_bytes()).deserialize().map(Result::unwrap).collect();
    let kinds = [&records[0]["kind"], &records[records.len() - 1]["kind"]];
    assert_eq!(kinds, ["opening_balance", "closing_balance"]);
    for pair in records.windows(2) {
        let amount_cents =
            if pair[1]["amount"].is_empty() { 0 } else { parse_cents(&pair[1]["amount"]) };
        assert_eq!(
            parse_cents(&pair[0]["balance"]) + amount_cents,
            parse_cents(&pair[1]["balance"]),
            "{text}"
        );
    }
    records
}

fn list_payments(records: &[Record]) -> Vec<String> {
    let payments = records.iter().filter(|record| !["", "0.00"].contains(&&*record["amount"]));
    payments.map(|record| format!("{} {}", record["kind"], record["amount"])).collect()
}

#[test]
fn balances_add_up_from_validators_from_an_archive_and_over_http() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet_with(
        4,
        |spec| {
            spec.parameters.operator_controls = Some(Default::default());
            spec.parameters.snapshot_interval_blocks = 64;
        },
        |config| config.read_access = None,
    );
    let run_as_operator =
        |command: &str| workspace.run_json(0, &format!("{command} --key operator.key"));
    let create_auction = |terms: &str, bid_amount: u32| {
        let command = format!("auction create --no-reserve-rate --lot 10 --cutoff +1h {terms}");
        let id = get_text(&run_as_operator(&command)["auction_id"]);
        workspace.run_json(
            0,
            &format!("auction bid --key alice.key --auction {id} --amount {bid_amount} --rate 5%"),
        );
        id
    };
    run_as_operator("account set-roles operator.key --roles operator,auctioneer,issuer");
    run_as_operator("money issue --to alice.key --amount 1000000 --reference +wire-1");
    run_as_operator("money redeem --amount 7.01 --reference wire-2");
    let transfer = format!("transfer --key alice.key --to operator.key --memo '{MEMO}' --amount");
    workspace.run_json(0, &format!("{transfer} 5000"));
    workspace.run_json(3, &format!("{transfer} 9000000"));
    run_as_operator("auction credit --bidder-list 1 --limit alice.key:1000");
    let outage_rule = "--outage-rule close";
    let lending =
        format!("--direction lend --bidder-list 1 --maturity +90min {outage_rule} --offering");
    let cancelled_id = create_auction(&format!("{lending} 70"), 70);
    run_as_operator(&format!("auction cancel {cancelled_id}"));
    let lending_id = create_auction(&format!("{lending} 50"), 20);
    let borrowing = format!("--direction borrow --offering 900000 --maturity +30d {outage_rule}");
    let first_id = create_auction(&borrowing, 600_000);

    restart_with_clock_offset(&mut testnet, Duration::from_secs(3601));
    for id in [&lending_id, &first_id] {
        workspace.run_json(0, &format!("auction show {id} --wait"));
    }
    run_as_operator(&format!("loan repay {first_id}-0 --amount 100000"));
    let second_id = create_auction(&format!("{borrowing} --refinances {first_id}"), 700_000);
    restart_with_clock_offset(&mut testnet, Duration::from_secs(7202));
    workspace.run_json(0, &format!("auction show {second_id} --wait"));
    let interest = run_as_operator(&format!("loan repay {first_id}-0 --all"));
    let interest_cents = interest["payments"][0]["paid_cents"].as_u64().unwrap();
    let interest = format!("{}.{:02}", interest_cents / 100, interest_cents % 100);
    wait_until("the lending auction's loan is collected", || {
        workspace
            .run_text(0, &format!("loan show {lending_id}-0 --key alice.key --json"))
            .contains("repaid")
    });

    let [alice, operator] = ["alice", "operator"].map(|name| {
        let records = read_statement(&workspace, &format!("{name}.key {FROM_GENESIS}"));
        let account = workspace.run_json(0, &format!("account get {name}.key"));
        assert_eq!(records[0]["balance"], "100.00");
        assert_eq!(account["balance_cents"], parse_cents(&records.last().unwrap()["balance"]));
        records
    });
    assert_eq!(
        list_payments(&alice).join(", "),
        format!(
            "issue_money 1000000.00, transfer -5000.00, bidder_settled 20.00, bidder_settled -600000.00, \
             loan_payment 100000.00, loan_payment -20.00, loan_payment 500000.00, \
             bidder_settled -700000.00, loan_payment {interest}"
        )
    );
    assert_eq!(
        list_payments(&operator)[..7].join(", "),
        "redeem_money -7.01, transfer 5000.00, auction_created -70.00, auction_finished 70.00, \
         auction_created -50.00, auction_finished 30.00, auction_finished 600000.00"
    );
    assert_eq!([&alice[1]["memo"], &alice[2]["memo"]], ["'+wire-1", &format!("'{MEMO}")]);
    assert_eq!(alice[3]["result"], "insufficient_funds");

    let archive = start_archive(&workspace, &mut testnet);
    let height = workspace.run_json(0, "block get")["height"].as_u64().unwrap();
    wait_for_archive(&workspace, "stored_height", dalton_types::Height(height));
    let archive_option = format!("--archive {}", archive.endpoint.address);
    let entries = &alice[1..alice.len() - 1];
    for source in ["", &archive_option] {
        let records = read_statement(&workspace, &format!("alice.key {FROM_GENESIS} {source}"));
        assert_eq!(records[..records.len() - 1], alice[..alice.len() - 1]);
        let [from, until] = [2, 4].map(|index| &alice[index]["time"]);
        let part = read_statement(
            &workspace,
            &format!("alice.key --from {from} --until {until} {source}"),
        );
        assert_eq!(part[1..part.len() - 1], alice[2..4]);
    }
    for time in BTreeSet::from_iter(entries.iter().map(|record| &record["time"])) {
        let expected = &alice.iter().rfind(|record| record["time"] < *time).unwrap()["balance"];
        let report = workspace.run_json(0, &format!("account get alice.key --at {time}"));
        assert_eq!(report["balance_cents"], parse_cents(expected));
    }
    workspace.assert_error(
        1,
        "account get alice.key --at 2100-01-01T00:00Z",
        "after the cluster time",
    );

    let token =
        workspace.run_json(0, &format!("token --key alice.key --archive-key {}", archive.key));
    let statement = workspace.run_json(0, &format!("account statement alice.key {FROM_GENESIS}"));
    let get_answer = |route: &str| {
        let path = format!("/v1/accounts/{}/{route}", get_text(&statement["account"]));
        let (_, response) = send_http_request(archive.http_address, &path, token["token"].as_str());
        serde_json::from_str::<Value>(&response[response.find('{').unwrap()..]).unwrap()
    };
    let (mut parameters, mut lines) = ("cursor=0".to_owned(), Vec::new());
    loop {
        let page = get_answer(&format!("statement/lines?{parameters}"));
        lines.extend(page["lines"].as_array().unwrap().clone());
        let [cursor, cents] =
            ["next_cursor", "closing_balance_cents"].map(|key| get_text(&page[key]));
        parameters = format!("cursor={cursor}&opening_balance_cents={cents}");
        if page["is_last"] == true {
            assert_eq!(cents, statement["closing_balance_cents"].to_string());
            break;
        }
    }
    assert_eq!(lines.len(), entries.len());
    for (index, record) in entries.iter().enumerate() {
        let cents = parse_cents(&record["balance"]);
        assert_eq!(lines[index]["balance_cents"], cents.to_string());
        assert_eq!(statement["entries"][index]["balance_cents"], cents);
    }
    let past = get_answer(&format!("balance?time_ms={}", get_text(&lines[1]["time_ms"])));
    assert_eq!(past["balance_cents"], lines[0]["balance_cents"]);
    assert_eq!(get_answer("statement/lines?cursor=1-1")["error"]["code"], "invalid_request");
}

#[test]
fn repeated_creation_and_unregistered_account_have_their_documented_statuses() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet_with(
        4,
        |spec| spec.parameters.operator_controls = Some(Default::default()),
        |_| {},
    );
    let create = "auction create --key operator.key --offering 100.00 --direction borrow \
                  --no-reserve-rate --maturity +2h --reference ON-1 --cutoff";
    let first = workspace.run_json(0, &format!("{create} +1h"));
    let repetition = workspace.run_json(3, &format!("{create} 2020-01-01T00:00Z"));
    assert_eq!(repetition["result"], "auction_already_created");
    assert_eq!(repetition["auction_id"], first["auction_id"]);

    workspace.run_json(0, "account set-roles --roles auditor alice.key --key operator.key");
    let account = workspace.generate_key("unregistered");
    for command in ["account statement --from 2020-01-01T00:00Z", "loan show --account"] {
        workspace.assert_error(
            7,
            &format!("{command} {account} --key alice.key"),
            "not registered",
        );
    }
}
