//! Ladders through the command line and the Rust client, with private reads and TLS.

use std::sync::Arc;

use dalton_client::{Client, ClientConfig, Outcome, files, open_stored_bids, seal_ladders};
use dalton_types::{AuctionId, BidContent, Signer, TransactionResult};
use serde_json::{Value, json};

use crate::support::*;

const STEP_COUNT: u64 = 15;

/// Returns the ids of auctions in which the operator borrows, and that close after `cutoff`.
pub fn create_auctions(workspace: &Workspace, count: usize, cutoff: &str) -> Vec<String> {
    let create = format!(
        "auction create --key operator.key --offering 1000 --direction borrow --reserve-rate 6% \
         --lot 0.01 --max-bids 100 --cutoff {cutoff} --maturity +30d"
    );
    Vec::from_iter((0..count).map(|_| get_text(&workspace.run_json(0, &create)["auction_id"])))
}

fn create_steps(first_cents: u64, count: u64) -> Vec<BidContent> {
    let create_step = |index| BidContent {
        amount_cents: first_cents + index,
        rate_ppm: Some(40_000 + 100 * index as i32),
    };
    (0..count).map(create_step).collect()
}

/// Writes `ladders.csv`, in which each auction has the same steps.
fn write_sheet(workspace: &Workspace, ids: &[String], steps: &[BidContent]) {
    let mut text = "Auction;Amount;Rate (bp)\n".to_owned();
    for id in ids {
        for BidContent { amount_cents: cents, rate_ppm } in steps {
            text +=
                &format!("{id};{},{:02};{}\n", cents / 100, cents % 100, rate_ppm.unwrap() / 100);
        }
    }
    workspace.write_file("ladders.csv", text);
}

fn show_bids(workspace: &Workspace, id: &str) -> Value {
    workspace.run_json(0, &format!("auction show {id} --bidder alice.key"))
}

const SEND: &str = "auction bid --ladder ladders.csv --key alice.key";

#[test]
fn a_bank_replaces_8_ladders_of_15_steps_with_one_certificate() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(4);
    let mut ids = create_auctions(&workspace, 7, "+1h");
    let single_bid =
        format!("auction bid --key alice.key --auction {} --amount 1 --rate 1%", ids[0]);
    workspace.run_json(0, &format!("{single_bid} --bid-version 6"));
    ids.extend(create_auctions(&workspace, 1, "+30s"));
    let steps = create_steps(200, STEP_COUNT);
    for (steps, name) in [(&create_steps(100, STEP_COUNT), "old.json"), (&steps, "new.json")] {
        write_sheet(&workspace, &ids, steps);
        let report = workspace.run_json(0, &format!("{SEND} --certificate {name}"));
        assert_eq!(
            (&report["result"], &report["skipped_ladders"]),
            (&json!("bid_in_time"), &json!([]))
        );
        workspace.run_json(0, &format!("verify {name}"));
    }
    let report = show_bids(&workspace, &ids[0]);
    assert_eq!(report["ladder"], json!({ "version": 8, "is_withdrawn": false, "steps": steps }));
    assert_eq!(report["bids"], json!([]));

    // A single bid takes the next version, and the auctioneer decrypts neither.
    assert!(workspace.run_text(0, &single_bid).contains("ladder stays in force"));
    workspace.run_json(3, &single_bid);
    let show = format!("auction show {} --bidder alice.key", ids[0]);
    let text = workspace.run_text(0, &show);
    assert!(
        text.contains("version 9, 1.00 at 1.000%") && text.contains("2.14 at 4.140%"),
        "{text}"
    );
    let report = workspace.run_json(0, &format!("{show} --key operator.key"));
    assert_eq!([&report["ladder"]["steps"], &report["bids"][0]["content"]], [&Value::Null; 2]);

    let report =
        workspace.run_json(0, &format!("auction show {} --wait --bidder alice.key", ids[7]));
    let bids = report["settlement"]["bids"].as_array().unwrap();
    assert_eq!(json!(Vec::from_iter(bids.iter().map(|bid| &bid["content"]))), json!(steps));
    assert_eq!(report["loan_ids"].as_array().unwrap().len() as u64, STEP_COUNT);
    workspace.run_json(0, &format!("auction audit {} --key operator.key --csv book.csv", ids[7]));
    let book = workspace.read_file("book.csv");
    assert_eq!([",ladder,", ",step,"].map(|kind| book.matches(kind).count()), [2, 15], "{book}");
    assert!(book.ends_with(",14,2,valid,214,41400,214,41400\n"), "{book}");

    // One late ladder fails all, and a late withdrawal only itself.
    write_sheet(&workspace, &ids, &create_steps(300, STEP_COUNT));
    let report = workspace.run_json(3, SEND);
    assert_eq!(
        (&report["result"], &report["failed_auctions"]),
        (&json!("bid_late"), &json!([ids[7]]))
    );
    assert_eq!(show_bids(&workspace, &ids[1])["ladder"]["steps"], json!(steps));
    let withdraw = "auction withdraw --all --key alice.key";
    let report =
        workspace.run_json(3, &format!("{withdraw} --auction {} --auction {}", ids[1], ids[7]));
    assert_eq!(report["skipped_ladders"], json!([{ "auction_id": ids[7], "cause": "bid_late" }]));
    assert_eq!(workspace.run_json(0, withdraw)["ladders"].as_array().unwrap().len(), 6);
    let report = show_bids(&workspace, &ids[0]);
    assert_eq!((&report["ladder"]["is_withdrawn"], &report["bids"]), (&json!(true), &json!([])));
    workspace.assert_error(7, withdraw, "no bid in an open auction");
}

#[test]
fn a_bad_or_oversized_sheet_sends_nothing() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(1);
    let ids = create_auctions(&workspace, 17, "+1h");
    write_sheet(&workspace, &ids[..11], &create_steps(100, 100));
    for option in ["", "--prepare out.json", "--propose out.json"] {
        workspace.assert_error(1, &format!("{SEND} {option}"), "one transaction has room for");
    }
    write_sheet(&workspace, &ids, &create_steps(100, 1));
    workspace.assert_error(1, SEND, "there are 17 ladders");
    write_sheet(&workspace, &[ids[0].clone(), "ab".repeat(32)], &create_steps(100, 1));
    workspace.assert_error(7, SEND, "no sealed auction abab");
    workspace.write_file(
        "ladders.csv",
        format!("auction,amount,rate\n{},1,4%\n{},1,7%", ids[0], ids[1]),
    );
    workspace.assert_error(
        1,
        SEND,
        "line 3 (1.00 at 7.000%) is invalid: the reserve rate is 6.000%",
    );
    assert_eq!(show_bids(&workspace, &ids[0])["auction"]["summary"]["event_count"], 0);

    write_sheet(&workspace, &ids[..10], &create_steps(100, 100));
    workspace.run_json(0, SEND);
    workspace.assert_error(1, &format!("{SEND} --bid-version 1"), "use 2 or more");
    write_sheet(&workspace, &ids[10..], &create_steps(100, 1));
    workspace.run_json(0, SEND);
    workspace.assert_error(1, "auction withdraw --all --key alice.key", "bids in 17 auctions");
}

#[test]
fn ladders_can_be_prepared_proposed_and_sealed_by_a_hardware_key() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(1);
    let mut ids = create_auctions(&workspace, 1, "+2h");
    ids.extend(create_auctions(&workspace, 1, "+1h"));
    let get_steps = |id: &str| show_bids(&workspace, id)["ladder"]["steps"].clone();
    let [prepared, newer, proposed] = [100, 200, 300].map(|cents| create_steps(cents, STEP_COUNT));
    write_sheet(&workspace, &ids, &prepared);
    let report = workspace.run_json(0, &format!("{SEND} --prepare prepared.json"));
    assert_eq!(
        report["cutoff_ms"],
        show_bids(&workspace, &ids[1])["auction"]["summary"]["cutoff_ms"]
    );
    write_sheet(&workspace, &ids[..1], &newer);
    workspace.run_json(0, &format!("{SEND} --bid-version 5"));
    let text = workspace.run_text(3, "auction send prepared.json --key alice.key");
    assert!(
        text.contains(&format!("the ladder of auction {}: stale_bid_version", ids[0])),
        "{text}"
    );
    assert_eq!([get_steps(&ids[0]), get_steps(&ids[1])], [json!(newer), json!(prepared)]);
    workspace.assert_error(1, "auction send prepared.json --key alice.key", "have been applied");

    crate::accounts::create_token(&workspace);
    let hardware_key = format!("'{}'", crate::accounts::HSM_KEY);
    workspace.run_json(0, &format!("key generate --output {hardware_key}"));
    workspace.run_json(0, &format!("account add-key {hardware_key} --key alice.key"));
    let signer = format!("--key {hardware_key} --account alice.key");
    workspace.run_json(0, &format!("auction bid --ladder ladders.csv {signer}"));
    let report =
        workspace.run_json(0, &format!("auction show {} --bidder alice.key {signer}", ids[0]));
    assert_eq!((&report["ladder"]["steps"], get_steps(&ids[0])), (&json!(newer), Value::Null));

    workspace.run_json(0, "account set-threshold 2 --key alice.key");
    write_sheet(&workspace, &ids, &proposed);
    workspace.run_json(0, &format!("{SEND} --propose proposal.json"));
    let report =
        workspace.run_json(0, "transaction approve proposal.json --key alice.key -o first.json");
    assert_eq!(
        report["ladders"][1],
        json!({ "auction_id": ids[1], "version": 2, "steps": proposed })
    );
    workspace
        .run_json(0, &format!("transaction approve first.json --key {hardware_key} -o both.json"));
    let report = workspace.run_json(0, "transaction submit both.json --key alice.key");
    assert_eq!((&report["skipped_ladders"], get_steps(&ids[0])), (&json!([]), json!(proposed)));
}

#[test]
fn the_rust_client_amends_8_ladders_without_a_lookup() {
    let workspace = Workspace::new();
    let testnet = workspace.start_testnet(4);
    let ids = create_auctions(&workspace, 8, "+1h");
    let ids = Vec::from_iter(ids.iter().map(|id| id.parse::<AuctionId>().unwrap()));
    let key = files::load_private_key(&workspace.get_path("alice.key")).unwrap();
    let (_, context) = files::load_genesis(&workspace.get_path("testnet/genesis.json")).unwrap();
    let (chain_id, bidder) = (context.chain_id, key.get_account());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            Client::new(context.into(), ClientConfig::new(testnet.get_layout().get_endpoints()))
                .unwrap();
        client.set_default_reader(Arc::new(key.clone()));
        let ladders = ids.iter().map(|&id| (id, create_steps(100, STEP_COUNT))).collect();
        let mut drafts = client.prepare_ladders(bidder, Some(bidder), ladders).await.unwrap();
        let old_operation = seal_ladders(&key, chain_id, &mut drafts).unwrap();
        drafts.iter_mut().for_each(|draft| draft.steps = create_steps(200, STEP_COUNT));
        let new_operation = seal_ladders(&key, chain_id, &mut drafts).unwrap();
        for (operation, expected) in [
            (new_operation, TransactionResult::BidInTime),
            (old_operation, TransactionResult::StaleBidVersion),
        ] {
            let transaction = client.create_transaction(&key, operation).await.unwrap();
            let outcome = client.submit(transaction.clone()).await.unwrap();
            let Outcome::Committed(certificate) = outcome else { panic!("{outcome:?}") };
            assert_eq!(certificate.inclusion.entry.result, expected);
            assert_eq!(
                client.list_skipped_ladders(&transaction, &certificate).await,
                Ok(Vec::new())
            );
        }
        for &id in &ids {
            let (auction, bids) = client.get_auction_with_stored_bids(id, bidder).await.unwrap();
            let contents = open_stored_bids(&key, chain_id, &auction.value.unwrap(), &bids);
            assert_eq!(contents.unwrap(), [Some(create_steps(200, STEP_COUNT))]);
        }
    });
}

#[test]
fn an_auctioneer_verifies_its_excerpt_and_a_failure_names_its_auction() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(1);
    let mut ids = create_auctions(&workspace, 2, "+1h");
    write_sheet(&workspace, &ids, &create_steps(100, STEP_COUNT));
    let id = get_text(&workspace.run_json(0, SEND)["transaction_id"]);
    let report = workspace
        .run_json(0, &format!("transaction get {id} --key operator.key --certificate a.json"));
    assert_eq!(report["transaction"]["body"]["operation"]["kind"], "ladder_excerpt");
    workspace.run_json(0, "verify a.json");
    workspace
        .write_file("b.json", workspace.read_file("a.json").replace(&ids[0], &"ab".repeat(32)));
    workspace.run_json(6, "verify b.json");

    workspace
        .run_json(0, "auction credit --bidder-list 1 --limit operator.key:1 --key operator.key");
    ids.extend(create_auctions(&workspace, 1, "+1h --bidder-list 1"));
    write_sheet(&workspace, &ids, &create_steps(200, STEP_COUNT));
    assert_eq!(workspace.run_json(3, SEND)["failed_auctions"], json!([ids[2]]));
    workspace.run_json(0, &format!("auction cancel {} --key operator.key", ids[1]));
    write_sheet(&workspace, &ids[..2], &create_steps(200, STEP_COUNT));
    let text = workspace.run_text(3, SEND);
    assert!(
        text.contains(&format!("auction {} is VOIDED", ids[1])) && !text.contains("Safe until"),
        "{text}"
    );
    assert!(text.contains("Caused by") && text.contains("all earlier bids stay"), "{text}");
}
