use std::io::BufReader;

use dalton_types::ValidatorIndex;
use rustix::process::Signal;
use serde_json::Value;

use crate::privacy::fixture::{describe_validator, open_http_response};
use crate::support::{Process, Workspace, get_text, read_lines_until, restart_with_clock_offset};

/// Returns once the command has chosen its cursor.
fn start_watch(
    workspace: &Workspace,
    options: &str,
) -> (Process, impl Iterator<Item = Value> + use<>) {
    let mut process = workspace.spawn_command(&format!("account watch alice.key --json {options}"));
    read_lines_until(process.0.stderr.as_mut().unwrap(), "Watching");
    let stdout = BufReader::new(process.0.stdout.take().unwrap());
    (process, serde_json::Deserializer::from_reader(stdout).into_iter().map(Result::unwrap))
}

fn pay_alice(workspace: &Workspace) -> Value {
    workspace.run_json(0, "transfer --key operator.key --to alice.key --amount 1")["transaction_id"]
        .take()
}

#[test]
fn a_watch_continues_across_restarts_and_resumes_from_its_cursor() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet_with(4, |_| {}, |config| config.read_access = None);
    let (process, mut rows) = start_watch(&workspace, "");
    let (first_id, row) = (pay_alice(&workspace), rows.next().unwrap());
    assert_eq!(
        (&row["line"]["transaction_id"], &row["line"]["amount_cents"]),
        (&first_id, &100.into())
    );
    workspace.write_file("entry.json", row["entry"]["transaction"].to_string());
    assert_eq!(workspace.run_json(0, "verify entry.json")["is_valid"], true);

    restart_with_clock_offset(&mut testnet, Default::default());
    let second_id = pay_alice(&workspace);
    assert_eq!(rows.next().unwrap()["line"]["transaction_id"], second_id);
    process.send_signal(Signal::INT);
    let cursor = get_text(&rows.next().unwrap()["cursor"]);
    process.wait_for_exit(0);

    let later_ids = [pay_alice(&workspace), pay_alice(&workspace)];
    let (_process, rows) = start_watch(&workspace, &format!("--cursor {cursor} --count 2"));
    let ids = Vec::from_iter(rows.map(|mut row| row["line"]["transaction_id"].take()));
    assert_eq!(ids[..ids.len() - 1], later_ids);
    workspace.assert_error(2, "account watch alice.key --cursor x", "a cursor is");

    // Over HTTP, each validator continues from the cursor of another.
    let account = get_text(&workspace.run_json(0, "account get alice.key")["public_key"]);
    let mut cursor = get_text(&row["line"]["cursor"]);
    for (index, expected_id) in (0..).zip([&second_id, &later_ids[0], &later_ids[1]]) {
        let config_file = testnet.get_layout().get_config_file(ValidatorIndex(index));
        let address = dalton_node::NodeConfig::load(&config_file).unwrap().http_listen_address;
        let token = workspace.run_json(0, &format!("token --key alice.key --validator {index}"));
        let path = format!("/v1/accounts/{account}/stream?cursor={cursor}");
        let mut lines = open_http_response(address.unwrap(), &path, token["token"].as_str());
        assert!(lines.any(|line| line == "event: entry"));
        cursor = lines.next().unwrap().replace("id: ", "");
        assert!(lines.next().unwrap().contains(&get_text(expected_id)));
    }
}

#[test]
fn a_removed_key_receives_nothing_from_the_block_that_removes_it() {
    let workspace = Workspace::new();
    let testnet = workspace.start_testnet_with(1, |_| {}, |config| config.read_access = None);
    workspace.generate_key("reader.key");
    workspace.run_json(0, "account add-key reader.key --scope read --key alice.key");
    let account = get_text(&workspace.run_json(0, "account get alice.key")["public_key"]);
    let reader = "--key reader.key --account alice.key";
    let token = workspace.run_json(0, &format!("token {reader} --validator 0"));
    let (address, path) =
        (describe_validator(&testnet).http_address, format!("/v1/accounts/{account}/stream"));
    let mut events = open_http_response(address, &path, token["token"].as_str());
    assert!(events.any(|line| line == "event: cursor"));
    let (process, mut rows) = start_watch(&workspace, reader);

    assert_eq!(pay_alice(&workspace), rows.next().unwrap()["line"]["transaction_id"]);
    assert!(events.any(|line| line == "event: entry"));
    // An idle stream gets a heartbeat.
    assert!(events.any(|line| line == "event: cursor"));
    workspace.run_json(0, "account remove-key reader.key --key alice.key");
    assert!(get_text(&rows.next().unwrap()["error"]["message"]).contains("access is denied"));
    process.wait_for_exit(1);
    let next_event = events.find(|line| line == "event: entry" || line == "event: failure");
    assert_eq!(next_event.unwrap(), "event: failure");
    assert!(events.next().unwrap().contains("forbidden"));
}
