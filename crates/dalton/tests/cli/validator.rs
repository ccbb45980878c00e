//! Changing the validator set with files that separate organizations exchange.

use dalton_testnet::{Launcher, Layout, Lifetime, Testnet, TestnetSpec, Topology};
use dalton_types::ValidatorIndex;

use crate::support::*;

/// Has validators 0 to 2 approve `proposal`, and returns the arguments that submit it.
pub fn approve_proposal(workspace: &Workspace, proposal: &str) -> String {
    let approve = |index| {
        let (key, approval) =
            (format!("testnet/validator-{index}/key.json"), format!("{proposal}.{index}"));
        workspace
            .run_json(0, &format!("validator approve {proposal} --key {key} --output {approval}"));
        approval
    };
    format!("validator submit {proposal} {}", [0, 1, 2].map(approve).join(" "))
}

#[test]
fn an_update_whose_quorum_needs_an_absent_validator_is_not_submitted() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    testnet.kill_validators(&[ValidatorIndex(3)]).unwrap();
    let prepare_update = |name, index| {
        workspace.run_json(0, &format!("validator propose -o {name} --set-stake {index} 0"));
        format!("{} --key operator.key", approve_proposal(&workspace, name))
    };
    workspace.assert_error(1, &prepare_update("unsafe", 2), "would need some of validators [3]");
    workspace.run_json(0, "validator propose -o removal --remove 2 alice.key");
    let removal = format!("{} --key operator.key --force", approve_proposal(&workspace, "removal"));
    workspace.assert_error(1, &removal, "would need some of validators [3]");
    workspace.run_json(0, &prepare_update("safe", 3));
}

#[test]
fn a_stake_change_without_a_reachable_quorum_needs_force() {
    let workspace = Workspace::new();
    let testnet = workspace.start_testnet(4);
    let endpoints = testnet.get_layout().get_endpoints();
    dalton_client::files::save_endpoints(&workspace.get_path("two.json"), &endpoints[..2]).unwrap();
    workspace.run_json(0, "validator propose -o change --set-stake 3 0");
    let submit = approve_proposal(&workspace, "change");
    let submit = format!("{submit} --key operator.key --endpoints two.json");
    workspace.assert_error(1, &submit, "add --force");
    assert_eq!(workspace.run_json(0, &format!("{submit} --force"))["result"], "applied");
}

#[test]
fn a_key_rotation_that_suspends_the_quorum_needs_force() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    testnet.kill_validators(&[ValidatorIndex(3)]).unwrap();
    let prepare_rotation = |index| {
        workspace.generate_key(&format!("{index}.key"));
        let name = format!("rotation-{index}");
        workspace
            .run_json(0, &format!("validator propose -o {name} --rotate-key {index} {index}.key"));
        format!("{} --key operator.key", approve_proposal(&workspace, &name))
    };
    workspace.assert_error(1, &prepare_rotation(0), "until validators [0] restart");
    assert_eq!(workspace.run_json(0, &prepare_rotation(3))["result"], "applied");
    let forced = format!("{} --force", prepare_rotation(1));
    assert_eq!(workspace.run_json(0, &forced)["result"], "applied");
}

#[test]
fn a_proposed_update_is_checked_when_it_is_submitted() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    for index in [2, 3] {
        let name = format!("demotion-{index}");
        workspace.run_json(0, &format!("validator propose -o {name} --set-stake {index} 0"));
        let (submit, key) = (approve_proposal(&workspace, &name), "--key operator.key");
        workspace.run_json(0, &format!("{submit} {key} --propose {name}.operation"));
        workspace
            .run_json(0, &format!("transaction approve {name}.operation {key} -o {name}.signed"));
    }
    testnet.kill_validators(&[ValidatorIndex(2)]).unwrap();
    let expected_cause = "would need some of validators [2]";
    workspace.assert_error(1, "transaction submit demotion-3.signed", expected_cause);
    assert_eq!(workspace.run_json(0, "transaction submit demotion-2.signed")["result"], "applied");
}

#[test]
fn a_testnet_resumes_after_a_removal() {
    let workspace = Workspace::new();
    workspace.run_json(0, "testnet start");
    workspace.run_json(0, "validator propose -o removal --remove 3 testnet/alice.key");
    let submit = format!("{} --key testnet/operator.key", approve_proposal(&workspace, "removal"));
    // It is refused while a busy host keeps the validators from being current.
    wait_until("the removal commits", || {
        workspace.create_command(PROGRAM).args(submit.split(' ')).output().unwrap().status.success()
    });
    workspace.run_json(0, "testnet stop");
    assert_eq!(workspace.run_json(0, "testnet start")["validators"][3]["state"], "stopped");
}

#[test]
fn organizations_that_come_before_the_first_block_start_with_new_chain() {
    let workspace = Workspace::new();
    let spec = TestnetSpec::new(4, Topology::create_local());
    let layout = Layout::create(&workspace.get_path("testnet"), &spec, |_, config| {
        config.limits.min_free_disk_mib = 0
    })
    .unwrap();
    let mut testnet = Testnet::new(layout, Lifetime::Attached).unwrap();
    let launcher = Launcher::new(PROGRAM, ["node", "start", "--config"]);
    for index in 0..4 {
        std::fs::remove_dir_all(testnet.get_layout().get_data_directory(ValidatorIndex(index)))
            .unwrap();
        let init = format!("node init --new-chain --config testnet/validator-{index}/config.toml");
        // It is refused while the previous validator listens and does not answer yet.
        wait_until(&init, || {
            workspace
                .create_command(PROGRAM)
                .args(init.split(' '))
                .output()
                .unwrap()
                .status
                .success()
        });
        // A third validator would complete the quorum, and commit before the last one is initialized.
        if index < 2 {
            testnet.start_validator(ValidatorIndex(index), &launcher).unwrap();
        }
    }
    for index in 2..4 {
        testnet.start_validator(ValidatorIndex(index), &launcher).unwrap();
    }
    wait_until("all vote", || {
        workspace.run_json(0, "validator list")["states"]
            .as_object()
            .unwrap()
            .values()
            .all(|state| state == "voting")
    });
}

#[test]
fn a_validator_is_proposed_approved_added_and_staked() {
    let workspace = Workspace::new();
    let testnet = workspace.start_testnet(4);
    let public_key = workspace.generate_key("new.key");
    assert_eq!(workspace.run_json(0, "key show new.key")["public_key"], public_key);
    assert!(workspace.run_text(0, "archive status").contains("No archive is registered"));
    let (peer, client) = testnet.get_layout().get_reserved_addresses(ValidatorIndex(4));
    workspace.assert_error(
        1,
        "validator propose -o bad --set-stake 9 1",
        "no validator with index 9",
    );
    workspace
        .run_json(0, &format!("validator propose -o add --add {public_key} {peer} {client} 25.00"));
    let text = workspace.run_text(0, "validator approve add");
    for expected in
        [&format!("add a validator with key {public_key}"), "bond of 25.00", "Nothing is signed"]
    {
        assert!(text.contains(expected), "{text}");
    }
    workspace.assert_error(
        1,
        "validator approve add --key alice.key -o x",
        "not the key of a validator",
    );
    let submit = approve_proposal(&workspace, "add");
    workspace.assert_error(
        1,
        "validator submit add add.0 add.1 add.1 --key operator.key",
        "a quorum needs 3",
    );
    assert_eq!(workspace.run_json(0, &format!("{submit} --key operator.key"))["result"], "applied");

    let config =
        dalton_node::NodeConfig::load(&workspace.get_path("testnet/validator-0/config.toml"))
            .unwrap();
    let mut init = format!(
        "node init --config new/config.toml --genesis testnet/genesis.json --peer-listen {peer} --client-listen {client}"
    );
    for (index, (peer, endpoint)) in config.peers.iter().zip(&config.endpoints).enumerate() {
        init +=
            &format!(" --peer {index}={} --endpoint {index}={}", peer.address, endpoint.address);
    }
    workspace.assert_error(
        1,
        &format!("{init} --new-chain --key testnet/validator-0/key.json"),
        "the chain has started",
    );
    workspace.run_json(0, &format!("{init} --join --key new.key"));
    let content = workspace
        .read_file("new/config.toml")
        .replace("min_free_disk_mib = 1024", "min_free_disk_mib = 0");
    workspace.write_file("new/config.toml", content);
    let _node = workspace.spawn_command("node start --config new/config.toml");
    let wait_for_state = |state: &str| {
        wait_until(state, || workspace.run_json(0, "validator list")["states"]["4"] == state)
    };
    wait_for_state("standby");

    let stakes: String = (0..5).map(|index| format!(" --set-stake {index} 2")).collect();
    let addresses = format!("0 {} {}", config.peers[0].address, config.endpoints[0].address);
    workspace
        .run_json(0, &format!("validator propose -o stake {stakes} --set-addresses {addresses} --capacity 1000000 2000000 --recovery-leaders 4,1"));
    workspace.assert_error(
        1,
        "validator submit stake add.0 --key operator.key",
        "approval add.0 is not",
    );
    workspace.run_json(0, &format!("{} --key operator.key", approve_proposal(&workspace, "stake")));
    wait_for_state("voting");
    let listed = workspace.run_json(0, "validator list").to_string();
    assert!(listed.contains(r#""burst_bytes_per_s":2000000"#), "{listed}");
    assert!(listed.contains(r#""recovery_leaders":[4,1]"#), "{listed}");
    workspace.run_json(
        0,
        "transfer --key alice.key --to operator.key --amount 1 --certificate paid.json",
    );
    let height = &workspace.run_json(0, "verify paid.json")["height"];
    assert_eq!(workspace.run_json(0, &format!("block get {height}"))["time_votes"][0]["stake"], 2);
    // Validator 0 now has an address both in the config file and on the ledger.
    wait_until("the doctor has compared the clocks", || {
        let arguments = ["node", "doctor", "--config", "new/config.toml"];
        let output = workspace.create_command(PROGRAM).args(arguments).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("from the median of")
    });
    drop(testnet);
    assert_eq!(workspace.run_json(0, "verify paid.json")["is_valid"], true);
}

#[test]
fn the_list_shows_the_rejoining_validators_of_a_halted_chain_without_waiting_for_the_timeout() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    let indexes = [2, 3].map(ValidatorIndex);
    testnet.kill_validators(&indexes).unwrap();
    for index in indexes {
        std::fs::remove_dir_all(testnet.get_layout().get_data_directory(index)).unwrap();
    }
    testnet.start_all(&Launcher::new(PROGRAM, ["node", "start", "--config"])).unwrap();
    // The others count as current for a few seconds after their last commit.
    wait_until("the list reports the halt", || {
        let mut process = workspace.spawn_command("validator list --timeout 10m");
        wait_until("the command exits", || process.0.try_wait().unwrap().is_some());
        !process.0.wait().unwrap().success()
    });
    let report = workspace.run_json(1, "validator list --timeout 10m");
    assert_eq!([&report["states"]["2"], &report["states"]["3"]], ["rejoining"; 2]);
    assert_eq!(report["is_ready"], false);
}
