use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use dalton_testnet::Testnet;
use rustix::process::{Signal, kill_process};

use crate::support::{
    PROGRAM, Workspace, convert_pid, get_text, is_running, restart_with_clock_offset, wait_until,
};
use crate::validator::approve_proposal;

#[test]
fn a_killed_archive_resumes_and_serves_a_statement() {
    let workspace = Workspace::new();
    let status = workspace.run_json(0, "testnet start --archives 2");
    let pids = [0, 1].map(|index| convert_pid(status["archives"][index]["pid"].as_u64().unwrap()));
    let transfer = "transfer --key testnet/alice.key --to testnet/bob.key --amount 12.50";
    let committed = workspace.run_json(0, transfer);
    kill_process(pids[0], Signal::KILL).unwrap();
    wait_until("the archive has exited", || !is_running(pids[0]));
    assert_eq!(
        workspace.run_json(1, "archive status")["archives"][0]["status"],
        serde_json::Value::Null
    );

    workspace.run_json(0, "testnet start");
    wait_until("both archives have confirmed the transfer", || {
        let output =
            workspace.create_command(PROGRAM).args(["archive", "status", "--json"]).output();
        let status: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        status["archived_height"].as_u64() >= committed["height"].as_u64()
    });
    let command = "account statement testnet/bob.key --from 2000-01-01T00:00Z";
    let statement = workspace.run_json(0, command);
    assert_eq!(statement["entries"].as_array().unwrap().len(), 1);
    assert_eq!(statement["entries"][0]["transaction_id"], committed["transaction_id"]);
    assert_eq!(statement["omissions"][1], "bond_refunds");
    let text = workspace.run_text(0, command);
    assert!(text.contains("12.50 from") && text.contains("Closing balance"), "{text}");
    let text = workspace.run_text(0, &command.replace("bob", "alice"));
    assert!(
        text.lines().any(|line| line.contains(" -12.50 ") && line.contains(" 12.50 to")),
        "{text}"
    );
    let time = get_text(
        &workspace.run_json(0, &format!("block get {}", committed["height"]))["block_time"],
    );
    assert_eq!(
        workspace.run_json(0, &format!("block get --at {time}"))["height"],
        committed["height"]
    );

    let public_key = workspace.generate_key("third.key");
    let created = workspace.run_json(0, "archive init --config third/config.toml --key third.key");
    assert_eq!(created["public_key"], public_key);
    let propose = format!("validator propose --output proposal.json --set-archive {public_key}");
    workspace.assert_error(1, &format!("{propose} no-port"), "HOST:PORT");
    assert!(workspace.run_text(0, &format!("{propose} 127.0.0.1:1")).contains(&public_key));
    workspace.run_json(0, "testnet stop");
    assert!(!is_running(pids[1]));
}

#[test]
fn an_archive_alone_serves_an_audit_a_statement_and_a_transaction() {
    let workspace = Workspace::new();
    // Without validators, an archive serves accounts' data only with public reads.
    let mut command = workspace.create_command(PROGRAM);
    command.env("DALTON_READ_ACCESS", "public").args([
        "testnet",
        "start",
        "--archives=1",
        "--json",
    ]);
    let status: serde_json::Value =
        serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
    let archive = &status["archives"][0];
    let terms =
        "--offering 60 --reserve-rate 9% --lot 10 --maturity +30d --cutoff +15s --direction borrow";
    let created =
        workspace.run_json(0, &format!("auction create --key testnet/operator.key {terms}"));
    let id = get_text(&created["auction_id"]);
    let bid = format!("auction bid --key testnet/alice.key --auction {id} --amount 20 --rate 4%");
    let bid_id = get_text(&workspace.run_json(0, &bid)["transaction_id"]);
    workspace.run_json(0, &format!("auction show {id} --wait"));
    let expected = workspace.run_json(0, &format!("auction audit {id} --output first.bin"));
    let height = workspace.run_json(0, "block get")["height"].as_u64();
    wait_until("the archive holds the result", || {
        let output =
            workspace.create_command(PROGRAM).args(["archive", "status", "--json"]).output();
        let status: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        status["archives"][0]["status"]["stored_height"].as_u64() >= height
    });

    let _testnet = workspace.stop_testnet_and_keep_ports();
    std::fs::remove_file(workspace.get_path("testnet/endpoints.json")).unwrap();
    let _node = workspace.spawn_command("archive start --config testnet/archive-0/config.toml");
    let option = format!("--archive {}", get_text(&archive["client_address"]));
    let audit = workspace.run_json(0, &format!("auction audit {id} {option}"));
    assert_eq!((&audit["auction"], &audit["event_count"]), (&expected["auction"], &1.into()));
    let endpoint = serde_json::json!({ "validator": null, "address": archive["client_address"] });
    workspace.write_file("archive.json", format!(r#"{{"version": 1, "endpoints": [{endpoint}]}}"#));
    workspace
        .run_json(0, &format!("auction audit {id} --endpoints archive.json --output third.bin"));
    let command = format!("account statement testnet/alice.key --from 2000-01-01T00:00Z {option}");
    let entries = workspace.run_json(0, &command)["entries"].take();
    assert_eq!(entries[0]["transaction_id"], bid_id);
    assert_eq!(entries[1]["event"]["kind"], "bidder_settled");
    workspace.run_json(0, &format!("transaction get {bid_id} {option}"));

    // Absence is an answer only where the client has read every block that could hold the id.
    let [past_id, future_id] = ["00", "7f"].map(|byte| byte.repeat(40));
    workspace.run_json(4, &format!("transaction get {past_id} {option}"));
    workspace.assert_error(
        1,
        &format!("transaction get {future_id} {option}"),
        "requested history",
    );
    let unknown = format!("auction audit {} {option}", "0".repeat(id.len()));
    workspace.assert_error(7, &unknown, "does not prove");
}

#[test]
fn the_status_names_archives_with_the_same_store_id() {
    let workspace = Workspace::new();
    workspace.run_json(0, "testnet start --archives 2");
    let stores = [0, 1].map(|index| workspace.get_path(&format!("testnet/archive-{index}/store")));
    wait_until("both stores have a window", || {
        stores.iter().all(|store| store.join("indexes").exists())
    });
    workspace.run_json(0, "testnet stop");
    std::fs::remove_dir_all(&stores[1]).unwrap();
    let output = workspace.create_command("cp").arg("-r").args(stores).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    workspace.run_json(0, "testnet start");
    wait_until("the status names the shared store id", || {
        let output = workspace.create_command(PROGRAM).args(["archive", "status"]).output();
        String::from_utf8(output.unwrap().stdout).unwrap().contains("have the same store id")
    });
}

fn prepare_update(workspace: &Workspace, name: &str, change: &str) -> String {
    workspace.run_json(0, &format!("validator propose -o {name} {change}"));
    format!("{} --key operator.key", approve_proposal(workspace, name))
}

/// Registers two archives, and starts none. One confirmation permits the pruning of the first blocks.
fn start_with_old_blocks(workspace: &Workspace) -> Testnet {
    let mut testnet = workspace.start_testnet_with(
        4,
        |spec| spec.parameters.snapshot_interval_blocks = 32,
        |config| {
            config.pruning.retained_history_seconds = 150;
            config.pruning.required_archive_count = 1;
        },
    );
    wait_until("block 5 is committed", || {
        workspace.run_json(0, "block get")["height"].as_u64() >= Some(5)
    });
    restart_with_clock_offset(&mut testnet, Duration::from_secs(160));
    for index in 0..2 {
        testnet.get_layout().add_archive(|config, _| config.window_ms = 5000).unwrap();
        let address = testnet.get_layout().read_archive_address(index).unwrap();
        let change = format!("--set-archive testnet/archive-{index}/key.json {address}");
        workspace.run_json(0, &prepare_update(workspace, &format!("addition-{index}"), &change));
    }
    testnet
}

fn wait_for_pruning(testnet: &Testnet) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_until("all validators have pruned block 1", || {
        let statuses = runtime.block_on(dalton_testnet::query_statuses(testnet.get_layout()));
        statuses.iter().all(|status| status.is_some_and(|status| status.history_start.0 > 1))
    });
}

#[test]
fn an_archive_is_removed_only_after_the_other_has_read_each_pruned_block() {
    let workspace = Workspace::new();
    let testnet = start_with_old_blocks(&workspace);
    let start_archive = |index| {
        workspace
            .spawn_command(&format!("archive start --config testnet/archive-{index}/config.toml"))
    };
    let [first_archive, _second_archive] = [0, 1].map(start_archive);
    wait_for_pruning(&testnet);
    let submit =
        prepare_update(&workspace, "removal", "--remove-archive testnet/archive-0/key.json");
    let height = workspace.run_json(0, "block get")["height"].as_u64();
    wait_until("both archives have confirmed the last block", || {
        let output =
            workspace.create_command(PROGRAM).args(["archive", "status", "--json"]).output();
        let status: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        (0..2).all(|index| {
            status["archives"][index]["entry"]["confirmation"]["height"].as_u64() >= height
        })
    });
    drop(first_archive);

    // The damage keeps the size and the time of the segment, so no periodic check reads it.
    let mut path = workspace.get_path("testnet/archive-1/store/segments");
    while let Ok(entries) = path.read_dir() {
        path = entries.map(|entry| entry.unwrap().path()).min().unwrap();
    }
    let (file, metadata) =
        (File::options().write(true).open(&path).unwrap(), path.metadata().unwrap());
    file.write_all_at(&vec![0; metadata.len() as usize], 0).unwrap();
    file.set_modified(metadata.modified().unwrap()).unwrap();
    workspace.assert_error(1, &submit, "may remove the last cop");

    let _first_archive = start_archive(0);
    wait_until("the segment is repaired, and the update is accepted", || {
        workspace.create_command(PROGRAM).args(submit.split(' ')).output().unwrap().status.success()
    });
}

#[test]
fn removing_a_dead_archive_needs_force_while_the_other_reports_lost_blocks() {
    let workspace = Workspace::new();
    let mut testnet = start_with_old_blocks(&workspace);
    let start_archive = |index| {
        workspace
            .spawn_command(&format!("archive start --config testnet/archive-{index}/config.toml"))
    };
    let first_archive = start_archive(0);
    wait_for_pruning(&testnet);
    drop(first_archive);
    // The offset ends the time for which the second archive waits for the first.
    restart_with_clock_offset(&mut testnet, Duration::from_secs(320));
    let _second_archive = start_archive(1);
    let height = workspace.run_json(0, "block get")["height"].as_u64();
    wait_until("the second archive has confirmed a height above the lost blocks", || {
        let output =
            workspace.create_command(PROGRAM).args(["archive", "status", "--json"]).output();
        let status: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        (0..2).any(|index| {
            status["archives"][index]["entry"]["confirmation"]["height"].as_u64() >= height
        })
    });

    let submit =
        prepare_update(&workspace, "removal", "--remove-archive testnet/archive-0/key.json");
    workspace.assert_error(1, &submit, "the last copies of blocks 1 to");
    assert_eq!(workspace.run_json(0, &format!("{submit} --force"))["result"], "applied");
}

#[test]
fn verification_detects_a_store_that_is_rolled_back() {
    let workspace = Workspace::new();
    workspace.run_json(0, "testnet start --archives 1");
    let wait_for_confirmation = || {
        let height = workspace.run_json(0, "block get")["height"].as_u64();
        wait_until("the archive has confirmed the last block", || {
            let output =
                workspace.create_command(PROGRAM).args(["archive", "status", "--json"]).output();
            let status: serde_json::Value =
                serde_json::from_slice(&output.unwrap().stdout).unwrap();
            status["archives"][0]["status"]["confirmed_height"].as_u64() > height
        });
    };
    wait_for_confirmation();
    let testnet = workspace.stop_testnet_and_keep_ports();
    let mut copy = workspace.create_command("cp");
    assert!(copy.args(["-r", "testnet/archive-0/store", "earlier"]).status().unwrap().success());
    let report = workspace.run_json(0, "archive verify earlier --timeout 100ms");
    assert_eq!(report["is_end_verified"], false);

    drop(testnet);
    workspace.run_json(0, "testnet start");
    // After the second confirmation, the validators that answer have executed the first.
    (0..2).for_each(|_| wait_for_confirmation());
    let text = workspace.run_text(6, "archive verify earlier --timeout 45s");
    assert!(text.contains("damaged: the store is truncated"), "{text}");
    let report = workspace.run_json(0, "archive verify testnet/archive-0/store --timeout 45s");
    assert_eq!(report["is_end_verified"], true);
    workspace.run_json(0, "testnet stop");
}

#[test]
fn an_invalid_config_file_reveals_no_credential_in_its_store_url() {
    let workspace = Workspace::new();
    std::fs::write(workspace.get_path("config.toml"), "\nstor = 's3://id:hidden@bucket'").unwrap();
    let text = workspace.run_text(1, "archive start --config config.toml");
    assert!(text.contains("unknown field `stor`") && !text.contains("hidden"), "{text}");
}
