use std::time::Duration;

use dalton_types::AuctionId;
use serde_json::{Value, json};

use crate::support::{Workspace, get_text, restart_with_clock_offset};

const TERMS: &str = "--key operator.key --offering 60.00 --lot 10.00 --maturity +30d";

fn list_values<'a>(list: &'a Value, key: &str) -> Vec<&'a Value> {
    list.as_array().unwrap().iter().map(|element| &element[key]).collect()
}

fn get_balance(workspace: &Workspace, key: &str) -> u64 {
    workspace.run_json(0, &format!("account get {key}"))["balance_cents"].as_u64().unwrap()
}

#[test]
fn sealed_auction_runs_from_creation_to_repayment_and_audit() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    workspace
        .run_json(0, "auction credit --key operator.key --bidder-list 3 --limit alice.key:90.00");
    workspace.write_file(
        "bids.csv",
        "\u{feff}Our bids\r\n\r\nAmount;Rate\r\n40,00;4,215%\r\n40;4,100%\r\n10;5%\r\n",
    );
    let create = format!(
        "auction create {TERMS} --cutoff +1h --direction lend --bidder-list 3 --no-reserve-rate \
         --outage-rule close"
    );
    let id = get_text(&workspace.run_json(0, &create)["auction_id"]);
    let bid = format!("auction bid --key alice.key --auction {id}");
    let sheet = workspace.run_json(0, &format!("{bid} --sheet bids.csv --certificate bid.json"));
    assert_eq!(list_values(&sheet["transactions"], "result"), ["bid_in_time"; 3]);
    let amendment = workspace
        .run_text(0, &format!("{bid} --bid-id 2 --bid-version 2 --amount 30 --rate 412.5bp"));
    assert!(
        amendment.contains("Safe until") && amendment.contains("30.00 at 4.125%"),
        "{amendment}"
    );
    workspace.run_json(0, &format!("auction withdraw --key alice.key --auction {id} --bid-id 3"));

    // Moving the clocks past the cutoff gives the commands above as much time as they need.
    restart_with_clock_offset(&mut testnet, Duration::from_secs(3601));
    let result =
        workspace.run_json(0, &format!("auction show {id} --wait --certificate result.json"));
    assert_eq!(result["auction"]["phase"]["result"]["stop_out_rate_ppm"], 41_250);
    assert_eq!(
        workspace.run_json(3, &format!("{bid} --amount 10 --rate 9%"))["result"],
        "bid_late"
    );
    let award = workspace
        .run_json(0, &format!("auction show {id} --bidder alice.key --certificate award.json"));
    let create_award = |amount_cents| json!({ "amount_cents": amount_cents, "rate_ppm": 41_250 });
    assert_eq!(
        list_values(&award["settlement"]["bids"], "award"),
        [&create_award(4000), &create_award(2000)]
    );
    workspace.assert_error(7, &format!("auction show {id} --bidder operator.key"), "no bid");
    assert_eq!(get_balance(&workspace, "alice.key"), 16_000);

    let loans = workspace.run_json(0, "loan show --account alice.key");
    assert_eq!(json!(list_values(&loans["loans"], "id")), award["loan_ids"]);
    let loan_id = get_text(&award["loan_ids"][0]);
    let repay = format!("loan repay {loan_id} --key alice.key");
    assert_eq!(
        workspace.run_json(3, &format!("{repay} --amount 40.01"))["result"],
        "invalid_repayment"
    );
    workspace.run_json(0, &format!("{repay} --amount 15"));
    assert_eq!(
        workspace.run_json(0, &format!("loan show {loan_id} --key alice.key"))["loan"]["principal_cents"],
        2500
    );
    let payment = &workspace.run_json(0, &format!("{repay} --all"))["payments"][0];
    assert_eq!(
        [&payment["paid_cents"], &payment["loan"]["status"]],
        [&json!(2500), &json!("repaid")]
    );
    assert_eq!(get_balance(&workspace, "operator.key"), 8000);
    workspace.assert_error(1, &format!("loan show {id}-2 --key alice.key"), "does not exist");
    let lookup = format!("loan show {id}-2 --key testnet/validator-0/key.json");
    workspace.assert_error(7, &lookup, "no loan");

    workspace.run_json(0, &format!("auction audit {id} --key operator.key --output audit.bin"));
    drop(testnet);
    let audit = workspace.run_json(0, "auction audit --verify audit.bin --csv book.csv");
    let expected_counts =
        json!({ "valid": 2, "superseded": 1, "withdrawn": 1, "withdrawal_applied": 1 });
    assert_eq!(audit["status_counts"], expected_counts);
    assert_eq!(audit["auction"]["summary"]["close_status"], "missed");
    assert!(workspace.run_text(0, "auction audit --verify audit.bin").contains("MISSED"));
    let book = workspace.read_file("book.csv");
    assert_eq!(book.lines().map(|line| line.split(',').count()).collect::<Vec<_>>(), [14; 6]);
    assert!(book.contains(",2,2,valid,3000,41250,2000,41250\n"), "{book}");
    let bytes = std::fs::read(workspace.get_path("audit.bin")).unwrap();
    workspace.write_file("short.bin", &bytes[..bytes.len() - 1]);
    workspace.assert_error(6, "auction audit --verify short.bin --csv none.csv", "short.bin");
    assert!(!workspace.get_path("none.csv").exists());

    assert_eq!(workspace.run_json(0, "verify bid.3.json")["result"], "bid_in_time");
    assert_eq!(workspace.run_json(0, "verify result.json")["auction"], result["auction"]);
    assert_eq!(workspace.run_json(0, "verify award.json")["settlement"], award["settlement"]);
    let inflated = workspace
        .read_file("award.json")
        .replace("\"amount_cents\": 2000", "\"amount_cents\": 3000");
    workspace.write_file("inflated.json", inflated);
    workspace.assert_error(6, "verify inflated.json", "does not place this event");
}

#[test]
fn bad_bids_are_named_and_a_partial_submission_is_reported() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(1);
    let create = format!("auction create {TERMS} --cutoff +1h --direction borrow");
    workspace.assert_error(2, "auction create --key operator.key --cutoff +1h", "--offering");
    workspace.assert_error(2, &create, "--reserve-rate <RATE>|--no-reserve-rate");
    let create = format!("{create} --reserve-rate 5%");
    workspace.assert_error(2, &format!("{create} --no-reserve-rate"), "cannot be used with");
    let credit = "auction credit --key operator.key --bidder-list 1 --limit";
    workspace.assert_error(2, &format!("{credit} {}:5", "02".repeat(32)), "curve point");
    let hexadecimal = workspace.generate_key("bidder.key");
    workspace.assert_error(2, &format!("{credit} {hexadecimal}:0"), "has no checksum");
    workspace.write_file("limits.csv", format!("public_key,limit\n{hexadecimal},0\n"));
    workspace.assert_error(1, &format!("{credit}s-file limits.csv"), "dalton1... address");
    let whole_offering = format!("{create} --noncompetitive-limit 10 --noncompetitive-total 60");
    workspace.assert_error(2, &whole_offering, "noncompetitive_total_cents is 6000");
    workspace.assert_error(2, &create.replace("60.00", "65.00"), "multiple of lot_cents");
    let id = get_text(&workspace.run_json(0, &create)["auction_id"]);
    let bid = format!("auction bid --key alice.key --auction {id}");
    workspace.write_file("bad.csv", "amount,rate\n10,4%\n15,4%\n10,5.001%\n10,4.0005%\n10,NC\n");
    for expected_cause in [
        "line 3 (15.00 at 4.000%) is invalid: the amount must be a positive multiple of 10.00",
        "line 4 (10.00 at 5.001%) is invalid: the reserve rate is 5.000%",
        "line 5 (10.00 at 4.0005%) is invalid: the rate must be a multiple of 0.001%",
        "line 6 (10.00, noncompetitive) is invalid",
    ] {
        workspace.assert_error(1, &format!("{bid} --sheet bad.csv"), expected_cause);
    }
    workspace.assert_error(2, &format!("{bid} --payload 4%"), "unexpected argument '--payload'");
    workspace.assert_error(2, &format!("{bid} --amount 10"), "--rate");
    workspace.assert_error(2, &format!("{bid} --amount 10 --rate 4.2"), "no unit");
    let unknown = bid.replace(&id, &"0".repeat(64));
    workspace.assert_error(7, &format!("{unknown} --amount 10 --rate 4%"), "no sealed auction");
    workspace.assert_error(1, &format!("auction audit {id}"), "neither settled nor voided");
    let shown = workspace.run_json(0, &format!("auction show {id}"));
    assert_eq!(shown["auction"]["summary"]["event_count"], 0);
    assert!(shown["last_safe_ms"].as_u64() < shown["auction"]["summary"]["cutoff_ms"].as_u64());
    assert_eq!(workspace.run_json(0, "auction list")["auctions"], json!([shown["auction"]]));

    let short_notice = workspace.run_json(3, &create.replace("+1h", "+1s"));
    assert_eq!(short_notice["result"], "invalid_auction_times");
    let single_bid = format!("{bid} --bid-id 2 --amount 10 --rate 4%");
    workspace.run_json(0, &format!("{single_bid} --broadcast"));
    assert_eq!(workspace.run_json(3, &single_bid)["result"], "stale_bid_version");
    let withdraw = format!("auction withdraw --key alice.key --auction {id} --bid-id");
    workspace.assert_error(7, &format!("{withdraw} 1"), "no bid 1 in force");
    workspace.write_file("bids.csv", "bid_id,amount,rate\n1,10,4%\n2,20,4%\n");
    let text = workspace.run_text(3, &format!("{bid} --sheet bids.csv"));
    assert!(text.contains("ONLY 1 of 2") && text.contains("stale_bid_version"), "{text}");
    workspace.run_json(0, &format!("{withdraw} 2"));
    let bids = &workspace.run_json(0, &format!("auction show {id} --bidder alice.key"))["bids"];
    assert_eq!(list_values(bids, "bid_id"), [1, 2]);
    assert_eq!(list_values(bids, "is_withdrawn"), [false, true]);
}

#[test]
fn clearing_and_interest_are_recomputed_offline() {
    let workspace = Workspace::new();
    let create_bid = |bidder: &str, rate_ppm: i32, block_time_ms: u64| {
        json!({
            "transaction_id": bidder, "kind": "bid", "bidder": bidder, "bid_id": 1, "version": 1,
            "block_time_ms": block_time_ms, "amount_cents": 300, "rate_ppm": rate_ppm,
        })
    };
    let auction = json!({
        "terms": {
            "offering_cents": 400, "lot_cents": 100, "rate_tick_ppm": 50, "max_bids_per_bidder": 1,
            "direction": "lowest_rate_first", "pricing": "multiple", "open_ms": 0, "cutoff_ms": 9,
        },
        "events": [create_bid("A", 100, 1), create_bid("B", -50, 8), create_bid("C", -100, 9)],
    });
    workspace.write_file("auction.json", format!("\u{feff}{auction}"));
    let expected = json!({
        "stop_out_rate_ppm": 100,
        "total_awarded_cents": 400,
        "awards": [
            { "bidder": "A", "bid_id": 1, "amount_cents": 100, "rate_ppm": 100 },
            { "bidder": "B", "bid_id": 1, "amount_cents": 300, "rate_ppm": -50 },
        ],
        "event_statuses": ["valid", "valid", "late"],
    });
    assert_eq!(workspace.run_json(0, "auction clear auction.json"), expected);
    assert!(workspace.run_text(0, "auction clear auction.json").contains("3.00 at -0.005%"));
    workspace.assert_error(
        1,
        "loan interest auction.json",
        "loan file auction.json: unknown field",
    );

    let write_loan = |principal_cents: u64, rate_ppm: i32, day_count: u64| {
        let segment = json!({
            "principal_cents": principal_cents, "rate_ppm": rate_ppm,
            "start_ms": 0, "end_ms": day_count * 86_400_000,
        });
        workspace.write_file(
            "loan.json",
            json!({ "day_count_basis": 360, "segments": [segment] }).to_string(),
        );
    };
    write_loan(1_000_000, -36_000, 1);
    assert_eq!(workspace.run_json(0, "loan interest loan.json"), json!({ "interest_cents": -100 }));
    write_loan(u64::MAX, 1_000_000, 720);
    let text = workspace.run_text(0, "loan interest loan.json --json");
    assert!(text.contains("\"interest_cents\": 36893488147419103230"), "{text}");
}

#[test]
fn cancelled_auction_stays_sealed_across_a_restart_while_its_cutoff_opens_another() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    let create = format!(
        "auction create {TERMS} --cutoff +1h --direction borrow --no-reserve-rate --outage-rule close"
    );
    let creation = workspace.run_json(0, &create);
    let id = get_text(&creation["auction_id"]);
    let operation = serde_json::from_value(creation["transaction"]["body"]["operation"].clone());
    let entry = workspace.execute_operation("operator.key", operation.unwrap());
    let other_id = AuctionId::from(entry.id).to_string();
    let create_bid =
        |id| format!("auction bid --key alice.key --auction {id} --amount 40 --rate 4%");
    workspace.run_json(0, &create_bid(&id));
    let waiter = workspace.spawn_command(&format!("auction show {id} --wait"));
    workspace.run_json(0, &create_bid(&other_id));

    let cancel_auction = |expected_code, id, key| {
        workspace.run_json(expected_code, &format!("auction cancel {id} --key {key}"))["result"]
            .take()
    };
    assert_eq!(cancel_auction(3, &id, "alice.key"), "missing_role");
    assert_eq!(cancel_auction(0, &id, "operator.key"), "applied");
    let (text, _) = waiter.wait_for_exit(0);
    assert!(text.contains("VOIDED") && text.contains("cancelled"), "{text}");

    restart_with_clock_offset(&mut testnet, Duration::from_secs(3601));
    let result = workspace.run_json(0, &format!("auction show {other_id} --wait"));
    assert_eq!(result["auction"]["phase"]["result"]["total_awarded_cents"], 4000);
    assert_eq!(cancel_auction(3, &other_id, "operator.key"), "cutoff_too_near");
    assert_eq!(cancel_auction(3, &id, "operator.key"), "auction_already_cancelled");
    for option in ["--prepare", "--propose"] {
        workspace.assert_error(1, &format!("{} {option} bid.json", create_bid(&id)), "VOIDED");
    }
    assert_eq!(get_balance(&workspace, "alice.key"), 6000);
    let result = workspace.run_json(0, &format!("auction show {id} --certificate result.json"));
    assert_eq!(result["auction"]["phase"]["reason"], "cancelled");
    assert_eq!(result["auction"].get("opening_key"), Some(&Value::Null));
    workspace.run_json(0, &format!("auction audit {id} --key operator.key --output audit.bin"));
    testnet.stop_all().unwrap();
    workspace.run_json(0, "verify result.json");
    let audit = workspace.run_text(0, "auction audit --verify audit.bin");
    assert!(audit.contains("cancelled") && audit.contains("no bid is opened"), "{audit}");
}

#[test]
fn postponed_auction_keeps_its_bid_sealed_across_restarts_until_the_new_cutoff() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    let create = format!(
        "auction create {TERMS} --cutoff +1h --direction borrow --no-reserve-rate --outage-rule close"
    );
    let id = get_text(&workspace.run_json(0, &create)["auction_id"]);
    let bid = format!("auction bid --key alice.key --auction {id} --rate 4%");
    workspace.run_json(0, &format!("{bid} --amount 40"));
    let postpone_auction = |expected_code, key, cutoff| {
        let command = format!("auction postpone {id} --key {key} --cutoff {cutoff}");
        workspace.run_json(expected_code, &command)["result"].take()
    };
    assert_eq!(postpone_auction(3, "alice.key", "+2h"), "missing_role");
    assert_eq!(postpone_auction(3, "operator.key", "+10m"), "invalid_auction_times");
    assert_eq!(postpone_auction(0, "operator.key", "+2h"), "applied");

    restart_with_clock_offset(&mut testnet, Duration::from_secs(3601));
    workspace.run_json(0, &format!("{bid} --amount 10 --bid-id 7"));
    let state = workspace.run_json(0, &format!("auction show {id}"));
    assert_eq!(state["auction"]["phase"]["kind"], "open");

    restart_with_clock_offset(&mut testnet, Duration::from_secs(7201));
    let result = workspace.run_json(0, &format!("auction show {id} --wait"));
    assert_eq!(result["auction"]["phase"]["result"]["total_awarded_cents"], 5000);
    assert_eq!(postpone_auction(3, "operator.key", "+2h"), "cutoff_too_near");
    workspace.run_json(0, &format!("auction audit {id} --key operator.key --output audit.bin"));
    workspace.run_json(0, "auction audit --verify audit.bin");
}

#[test]
fn lender_without_funds_rolls_over_after_a_halt_across_the_cutoff_and_a_restart() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet_with(
        4,
        |spec| spec.parameters.operator_controls = Some(Default::default()),
        |_| {},
    );
    let create =
        "auction create --key operator.key --offering 100.00 --direction borrow --no-reserve-rate";
    let create_with_bid = |options: &str| {
        let id = get_text(&workspace.run_json(0, &format!("{create} {options}"))["auction_id"]);
        let bid = format!("auction bid --key alice.key --auction {id} --amount 100 --rate 0%");
        workspace.run_json(0, &bid);
        id
    };
    let get_awarded_cents = |id| {
        let mut result = workspace.run_json(0, &format!("auction show {id} --wait"));
        result["auction"]["phase"]["result"]["total_awarded_cents"].take()
    };
    let options = "--cutoff +1h --maturity +2h --outage-rule extend=2s --reference ON-1";
    let first_id = create_with_bid(options);
    let repetition = workspace.run_json(3, &format!("{create} {options}"));
    assert_eq!(repetition["result"], "auction_already_created");
    assert_eq!(repetition["auction_id"], first_id);
    restart_with_clock_offset(&mut testnet, Duration::from_secs(3601));
    assert_eq!(get_awarded_cents(&first_id), 10_000);

    let id = create_with_bid(&format!("--cutoff +30m --maturity +1d --refinances {first_id}"));
    let get_hold = || workspace.run_json(0, &format!("auction show {id}"))["cutoff_hold"].take();
    assert!(get_hold().is_null());
    workspace.run_json(0, "market halt --key operator.key");
    let assert_hold = |is_held: bool, label: &str| {
        let expected =
            serde_json::json!({ "auction_id": id, "final_cutoff_ms": null, "is_held": is_held });
        assert_eq!(get_hold(), expected);
        let text = workspace.run_text(0, &format!("auction show {id}"));
        assert!(text.contains(label) && text.contains("only if") != is_held, "{text}");
    };
    assert_hold(false, "Market halted");
    restart_with_clock_offset(&mut testnet, Duration::from_secs(3 * 3600));
    let creation = workspace.run_json(3, &format!("{create} --cutoff +1h --maturity +2h"));
    assert_eq!(creation["result"], "market_halted");
    assert_hold(true, "Cutoff held");
    workspace.run_json(0, "market resume --key operator.key");
    // This skips the wait for the final cutoff.
    restart_with_clock_offset(&mut testnet, Duration::from_secs(3 * 3600 + 60));
    assert_eq!(get_awarded_cents(&id), 10_000);
    assert_eq!(get_balance(&workspace, "alice.key"), 0);
    workspace.run_json(0, &format!("auction audit {id} --key operator.key --output audit.bin"));
    testnet.stop_all().unwrap();
    let audit = workspace.run_text(0, "auction audit --verify audit.bin");
    assert!(audit.contains(&first_id) && audit.contains("close after extension 2"), "{audit}");
}
