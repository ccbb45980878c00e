use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{Workspace, convert_pid, get_text, is_running, wait_until};

const TRANSFER: &str = "transfer --key alice.key --to operator.key";

fn list_pids(status: &Value) -> Vec<Pid> {
    let validators = status["validators"].as_array().unwrap();
    validators.iter().filter_map(|validator| validator["pid"].as_u64()).map(convert_pid).collect()
}

fn get_position(report: &Value) -> [&Value; 5] {
    assert_eq!(report["status"], "committed");
    ["transaction_id", "height", "index", "block_time_ms", "result"].map(|key| &report[key])
}

#[test]
fn printed_next_commands_work() {
    let workspace = Workspace::new();
    let arguments = "--topology reference --clock-offset-ms -10,10 --clock-drift-ppm 50";
    let text = workspace.run_text(0, &format!("testnet start {arguments}"));
    let status = workspace.run_json(0, "testnet status");
    assert_eq!(status["validators"][3]["region"], "ap-northeast");
    let config = workspace.read_file("testnet/validator-2/config.toml");
    for expected in ["offset_ms = -10.0", "drift_ppm = 50.0", "delay_ms = 105.0"] {
        assert!(config.contains(expected), "{config}");
    }
    let script = text.split_once("Next:").unwrap().1;
    let mut shell = workspace.create_command("sh");
    let output = shell.env_remove("DALTON_GENESIS").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(String::from_utf8(output.stdout).unwrap().contains("25,000.00"));
    assert_eq!(list_pids(&status).into_iter().filter(|&pid| !is_running(pid)).count(), 4);
    assert_eq!(workspace.run_json(1, "testnet status")["validators"][0]["state"], "stopped");
    assert_eq!(workspace.run_json(0, "verify transfer.json")["is_valid"], true);
}

#[test]
fn certificate_position_survives_sigkill_of_every_validator() {
    let workspace = Workspace::new();
    let pids = list_pids(&workspace.run_json(0, "testnet start"));
    let transfer = workspace
        .run_json(0, "transfer --key testnet/alice.key --to testnet/bob.key --amount 25,000.07");
    pids.iter().for_each(|&pid| kill_process(pid, Signal::KILL).unwrap());
    wait_until("the validators exit", || {
        list_pids(&workspace.run_json(1, "testnet status")).is_empty()
    });

    workspace.assert_error(1, "testnet start --validators 7", "another size");
    assert_eq!(workspace.run_json(0, "testnet start")["is_resumed"], true);
    let id = get_text(&transfer["transaction_id"]);
    let found = workspace.run_json(
        0,
        &format!("transaction get {id} --key testnet/bob.key --certificate again.json"),
    );
    assert_eq!(get_position(&found), get_position(&transfer));
    assert_eq!(get_position(&workspace.run_json(0, "verify again.json")), get_position(&transfer));
    assert_eq!(workspace.run_json(0, "account get testnet/bob.key")["balance_cents"], 102_500_007);
    assert_eq!(workspace.run_json(0, "testnet stop")["stopped_count"], 4);
}

#[test]
fn transfers_report_each_outcome_with_its_exit_status() {
    let workspace = Workspace::new();
    let _testnet = workspace.start_testnet(4);
    let memo = "--memo 'rent\x1b[2J\nResult'";
    let text =
        workspace.run_text(0, &format!("{TRANSFER} --amount 12,50 {memo} --certificate paid.json"));
    assert!(text.contains(r#""rent\u{1b}[2J\nResult""#), "{text}");
    workspace.assert_error(1, &format!("{TRANSFER} --amount 1 --certificate paid.json"), "exists");
    workspace.assert_error(1, &format!("{TRANSFER} --amount 1 --certificate a/b.json"), "a/b.json");
    let failed = workspace.run_json(3, &format!("{TRANSFER} --amount 87.51"));
    assert_eq!(failed["result"], "insufficient_funds");
    for path in ["a".repeat(300), "absent/.".to_owned()] {
        workspace.assert_error(
            1,
            &format!("{TRANSFER} --amount 1 --certificate {path}"),
            "certificate file",
        );
    }
    let lookup = format!(
        "transaction get {} --key alice.key --certificate paid.json",
        get_text(&failed["transaction_id"])
    );
    assert!(workspace.run_json(0, &lookup)["certificate_error"].is_string());
    assert_eq!(workspace.run_json(0, "account get alice.key")["balance_cents"], 8750);

    let block = workspace
        .run_json(0, &format!("block get {} --transactions --key alice.key", failed["height"]));
    let index = failed["index"].as_u64().unwrap() as usize;
    assert_eq!(block["transactions"][index]["id"], failed["transaction_id"]);
    let votes = block["time_votes"].as_array().unwrap();
    assert_eq!(votes[votes.len() / 2]["timestamp_ms"], failed["block_time_ms"]);

    workspace.generate_key("carol.key");
    workspace.assert_error(1, "account get carol.key", "access is denied");
    let lookup = "account get carol.key --key testnet/validator-0/key.json";
    workspace.assert_error(7, lookup, "not registered");
    let refused = workspace.run_json(5, "transfer --key carol.key --to alice.key --amount 1");
    assert_eq!(refused["status"], "undetermined");
    assert_eq!(refused["refusal"]["reason"], "unknown_sender");
    let unauthorized = workspace.run_json(3, "account register carol.key --key alice.key");
    assert_eq!(unauthorized["result"], "missing_role");
    workspace.run_json(0, "account register carol.key --key operator.key --roles Auctioneer");
    let account = workspace.run_json(0, "account get carol.key");
    assert_eq!(account["roles"]["auctioneer"], true);

    let expiry_ms = failed["block_time_ms"].as_u64().unwrap();
    let create_id = |expiry_ms: u64| format!("{expiry_ms:016x}{}", "0".repeat(64));
    let expired = workspace.run_json(4, &format!("transaction get {}", create_id(expiry_ms)));
    assert_eq!(expired["status"], "expired");
    let pending =
        workspace.run_json(5, &format!("transaction get {}", create_id(expiry_ms + 3_600_000)));
    assert_eq!(pending["status"], "pending");
    for report in [expired, pending] {
        assert!(get_text(&report["warning"]).contains("mistyped id"));
    }
    let text = workspace.run_text(4, &format!("transaction get {}", create_id(expiry_ms)));
    assert!(text.starts_with("NOT FOUND"), "{text}");
}
