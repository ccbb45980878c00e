use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::support::{PROGRAM, Process, Workspace, get_text, read_lines_until};

const CREATE: &str = "auction create --key operator.key --offering 60.00 --lot 10.00 --maturity +30d \
                      --cutoff +1h --direction borrow --no-reserve-rate";

fn read_json(workspace: &Workspace, name: &str) -> Value {
    serde_json::from_str(&workspace.read_file(name)).unwrap()
}

fn assert_changed_files_are_refused(workspace: &Workspace) {
    workspace.run_json(
        0,
        "transfer --key alice.key --to operator.key --amount 1 --certificate paid.json",
    );
    let transfer = read_json(workspace, "paid.json")["transaction"].clone();
    for (pointer, value, expected_cause) in [
        ("/version", json!(2), "version is 2, but this release reads version 1"),
        ("/cutoff_ms", json!([]), "invalid JSON content"),
        ("/transactions", json!([]), "it has 0 transactions"),
        (
            "/transactions",
            json!([read_json(workspace, "bids.json")["transactions"][0]]),
            "list of transactions was changed",
        ),
        ("/cutoff_ms", json!(1), "list of transactions was changed"),
        ("/transactions/1", transfer, "transactions[1] is neither a bid nor a withdrawal"),
        ("/transactions/0/body/operation/bid_id", json!(9), "transactions[0] was changed"),
        ("/transactions/0/body/chain_id", json!("00".repeat(32)), "another chain"),
    ] {
        let mut file = read_json(workspace, "bids.json");
        *file.pointer_mut(pointer).unwrap() = value;
        workspace.write_file("changed.json", file.to_string());
        workspace.assert_error(1, "auction send changed.json --key alice.key", expected_cause);
    }
    workspace.assert_error(1, "auction send bids.json --key operator.key", "prepared by account");
    workspace.assert_error(2, "auction send bids.json --key alice.key --lead 0s", "at least 1ms");
    workspace.assert_error(
        2,
        "auction send bids.json --key alice.key --lead 800",
        "not a duration",
    );
    let send = "auction send bids.json --key alice.key --lead 1s --certificate missing/bid.json";
    workspace.assert_error(1, send, "certificate file");
}

/// Writes `frozen.json`, in which three validators have the address of the returned listener.
fn write_frozen_endpoints(workspace: &Workspace) -> std::net::TcpListener {
    let mut endpoints = read_json(workspace, "testnet/endpoints.json");
    let frozen = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for index in 0..3 {
        endpoints["endpoints"][index]["address"] = json!(frozen.local_addr().unwrap());
    }
    workspace.write_file("frozen.json", endpoints.to_string());
    frozen
}

/// The command gets SIGHUP while it waits.
fn send_under_nohup(workspace: &Workspace, lead_ms: u64) -> Value {
    let mut command = workspace.create_command("nohup");
    command.arg(PROGRAM).args(
        format!("--json auction send bids.json --key alice.key --lead {lead_ms}ms").split(' '),
    );
    let mut process =
        Process(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap());
    read_lines_until(process.0.stderr.as_mut().unwrap(), "Sending at");
    process.send_signal(rustix::process::Signal::HUP);
    serde_json::from_str(&process.wait_for_exit(0).0).unwrap()
}

#[test]
fn prepared_bids_and_withdrawal_are_checked_and_sent_at_a_lead_or_without_a_lookup() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(4);
    let id = get_text(&workspace.run_json(0, CREATE)["auction_id"]);
    workspace.write_file("bids.csv", "amount,rate\n40,4.215%\n10,5%\n");
    let bid = format!("auction bid --key alice.key --auction {id}");
    workspace.assert_error(
        1,
        &format!("{bid} --amount 15 --rate 4% --prepare bids.json"),
        "multiple",
    );
    workspace.assert_error(
        1,
        &format!("{bid} --amount 10 --rate 4% --bid-version {}", u32::MAX),
        "could not be withdrawn",
    );
    let prepared = workspace.run_json(0, &format!("{bid} --sheet bids.csv --prepare bids.json"));
    assert_eq!(prepared["status"], "prepared");
    let mode = workspace.get_path("bids.json").metadata().unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);
    assert_changed_files_are_refused(&workspace);
    let withdraw = format!(
        "auction withdraw --key alice.key --auction {id} --bid-id 2 --prepare withdrawal.json"
    );
    workspace.assert_error(7, &withdraw, "no bid 2 in force");
    workspace.assert_error(2, &format!("{withdraw} --propose proposal"), "cannot be used with");

    let send_at = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(2);
    let send_at_ms = send_at.as_millis() as u64;
    let lead_ms = prepared["cutoff_ms"].as_u64().unwrap() - send_at_ms;
    let sent = send_under_nohup(&workspace, lead_ms);
    assert_eq!(sent["success_count"], 2);
    assert!(
        sent["transactions"][0]["block_time_ms"].as_u64().unwrap() + 100 >= send_at_ms,
        "{sent}"
    );

    // The only reachable validator has too little stake for any lookup.
    workspace.run_json(0, &withdraw);
    let _frozen = write_frozen_endpoints(&workspace);
    let send = "auction send withdrawal.json --key alice.key --endpoints frozen.json";
    assert_eq!(workspace.run_json(0, send)["result"], "withdrawal_applied");
    assert_eq!(workspace.run_json(3, send)["result"], "stale_bid_version");
}

#[test]
fn a_lead_counts_from_the_cluster_time_despite_a_wrong_stored_clock_offset() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(4);
    // With these offsets, the time appears to be before and after the cutoff.
    for offset_ms in [600_000, 7_200_000] {
        let id = get_text(&workspace.run_json(0, CREATE)["auction_id"]);
        let name = format!("{offset_ms}.json");
        let bid = format!("auction bid --key alice.key --auction {id} --amount 10 --rate 4%");
        let prepared = workspace.run_json(0, &format!("{bid} --prepare {name}"));
        let mut file = read_json(&workspace, &name);
        file["clock_offset_ms"] = json!(offset_ms);
        workspace.write_file(&name, file.to_string());
        let send_at_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 1000;
        let lead_ms = prepared["cutoff_ms"].as_u64().unwrap() - send_at_ms;
        let send = format!("auction send {name} --key alice.key --lead {lead_ms}ms");
        assert_eq!(workspace.run_json(0, &send)["result"], "bid_in_time");
    }
}

#[test]
fn a_lead_does_not_wait_for_the_cluster_time_if_the_cutoff_appears_to_have_passed() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(4);
    // The first auction waits for the sealing key.
    workspace.run_json(0, CREATE);
    let id = get_text(&workspace.run_json(0, &CREATE.replace("+1h", "+29s"))["auction_id"]);
    let bid = format!("auction bid --key alice.key --auction {id} --amount 10 --rate 4%");
    workspace.run_json(0, &format!("{bid} --prepare bid.json"));
    let mut file = read_json(&workspace, "bid.json");
    file["clock_offset_ms"] = json!(40_000);
    workspace.write_file("bid.json", file.to_string());
    let _frozen = write_frozen_endpoints(&workspace);
    let send = "auction send bid.json --key alice.key --endpoints frozen.json --lead 800ms";
    assert_eq!(workspace.run_json(0, send)["result"], "bid_in_time");
}
