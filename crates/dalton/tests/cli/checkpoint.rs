//! Checkpoints against a second chain, which real validators run with the retired keys.

use dalton_archive::{Archive, StoreLocation};
use dalton_client::protocol::{
    FrameReader, Hello, MAX_REQUEST_BYTES, ProtocolError, Query, Request, encode_frame,
};
use dalton_client::{Endpoint, files, probe_endpoint};
use dalton_node::{NodeConfig, ReadAccess};
use dalton_testnet::{Launcher, Layout, Lifetime, Testnet};
use dalton_types::{ChainId, ConfigurationProof, Height, ValidatorIndex};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;
use crate::validator::approve_proposal;

const STALE_VALIDATOR: ValidatorIndex = ValidatorIndex(3);

fn change_stake(workspace: &Workspace, name: &str, stake: u64) {
    let changes: String = (0..4).map(|index| format!(" --set-stake {index} {stake}")).collect();
    workspace.run_json(0, &format!("validator propose -o {name} {changes}"));
    let submit = format!("{} --key operator.key", approve_proposal(workspace, name));
    // It is refused while a busy host keeps the validators from being current.
    wait_until("the update commits", || {
        workspace.create_command(PROGRAM).args(submit.split(' ')).output().unwrap().status.success()
    });
}

/// Restarts the validators from genesis, with the keys of configuration 0.
fn start_fork(workspace: &Workspace, testnet: &mut Testnet) {
    testnet.stop_all().unwrap();
    for index in testnet.get_layout().iter_validators() {
        std::fs::remove_dir_all(testnet.get_layout().get_data_directory(index)).unwrap();
        let config_file = format!("testnet/validator-{index}/config.toml");
        workspace.run_json(0, &format!("node init --new-chain --config {config_file}"));
    }
    testnet.start_all(&Launcher::new(PROGRAM, ["node", "start", "--config"])).unwrap();
}

#[test]
fn a_checkpoint_rejects_a_chain_that_a_retired_configuration_signed() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    let transfer = |file| {
        format!("transfer --key alice.key --to operator.key --amount 1 --certificate {file}")
    };
    let clear_store = || std::fs::remove_dir_all(workspace.get_path("state")).unwrap();
    workspace.run_json(0, &transfer("before.json"));
    change_stake(&workspace, "update", 2);
    workspace.run_json(0, &transfer("after.json"));
    let exported = workspace.run_json(0, "chain checkpoint -o testnet/checkpoint.json");
    assert_eq!(exported["configuration_number"], 1);
    let checkpoint = "--genesis testnet/checkpoint.json";

    start_fork(&workspace, &mut testnet);
    // The commands above have stored the change.
    std::fs::rename(workspace.get_path("state"), workspace.get_path("kept")).unwrap();
    workspace.run_json(0, &transfer("extended.json"));
    workspace.run_json(0, "block get");
    workspace.run_text(1, &format!("block get --timeout 2s {checkpoint}"));
    clear_store();
    change_stake(&workspace, "forged-update", 3);
    workspace.run_json(0, &transfer("forked.json"));
    workspace.run_json(0, "chain checkpoint -o forged-checkpoint.json");
    workspace.assert_error(1, &format!("verify after.json {checkpoint}"), "delete this directory");
    clear_store();

    let assert_verdicts = |option: &str| {
        workspace.run_json(0, &format!("verify before.json {option}"));
        workspace.run_json(0, &format!("verify after.json {option}"));
        workspace.assert_error(6, &format!("verify extended.json {option}"), "outside the term");
        workspace.assert_error(6, &format!("verify forked.json {option}"), "not the trusted one");
        workspace.run_text(1, &format!("block get --timeout 2s {option}"));
        workspace.run_text(1, &format!("account get alice.key --timeout 2s {option}"));
    };
    workspace.run_json(0, "verify extended.json");
    workspace.run_json(0, "verify forked.json");
    assert_verdicts(checkpoint);
    clear_store();
    std::fs::rename(workspace.get_path("kept"), workspace.get_path("state")).unwrap();
    assert_verdicts("");

    let (mut damaged, _) =
        files::load_genesis(&workspace.get_path("testnet/checkpoint.json")).unwrap();
    damaged.checkpoint[0].configuration.validators.pop();
    files::save_checkpoint(&workspace.get_path("damaged.json"), &damaged).unwrap();
    workspace.assert_error(1, "verify after.json --genesis damaged.json", "invalid checkpoint");
}

#[test]
fn a_validator_joins_from_a_checkpoint_and_keeps_it() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    change_stake(&workspace, "update", 2);
    workspace.run_json(0, "chain checkpoint -o checkpoint.json");
    let (index, launcher) =
        (ValidatorIndex(3), Launcher::new(PROGRAM, ["node", "start", "--config"]));
    let config_file = testnet.get_layout().get_config_file(index);
    let data_directory = testnet.get_layout().get_data_directory(index);
    testnet.kill_validators(&[index]).unwrap();
    std::fs::remove_dir_all(&data_directory).unwrap();
    let genesis_file = workspace.get_path("checkpoint.json");
    let config = NodeConfig { genesis_file, ..NodeConfig::load(&config_file).unwrap() };
    std::fs::remove_file(&config_file).unwrap();
    config.save(&config_file).unwrap();
    testnet.start_validator(index, &launcher).unwrap();
    wait_until("it votes", || workspace.run_json(0, "validator list")["states"]["3"] == "voting");

    testnet.kill_validators(&[ValidatorIndex(0)]).unwrap();
    workspace.run_json(0, "transfer --key alice.key --to operator.key --amount 1");
    assert_eq!(std::fs::read_dir(data_directory.join("configurations")).unwrap().count(), 1);
}

#[test]
fn validator_approve_refuses_a_proposal_for_a_retired_or_forged_configuration() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    let propose = |name| format!("validator propose -o {name} --block-interval-ms 200");
    workspace.run_json(0, &propose("outdated"));
    change_stake(&workspace, "update", 2);
    workspace.run_json(0, "chain checkpoint -o checkpoint.json");
    std::fs::rename(workspace.get_path("state"), workspace.get_path("kept")).unwrap();
    start_fork(&workspace, &mut testnet);
    change_stake(&workspace, "forged-update", 3);
    workspace.run_json(0, "chain checkpoint -o forged-checkpoint.json");
    workspace.run_json(0, &propose("forged"));
    std::fs::remove_dir_all(workspace.get_path("state")).unwrap();

    let assert_refusals = |option: &str| {
        for (name, expected_cause) in [("forged", "not the trusted one"), ("outdated", "is void")] {
            workspace.assert_error(
                1,
                &format!("validator approve {name} {option}"),
                expected_cause,
            );
        }
    };
    assert_refusals("--genesis checkpoint.json");
    std::fs::rename(workspace.get_path("kept"), workspace.get_path("state")).unwrap();
    assert_refusals("");
}

#[test]
fn the_error_for_a_damaged_stored_checkpoint_names_the_remedy() {
    let workspace = Workspace::new();
    let testnet = workspace.start_testnet(1);
    let chain_id = testnet.get_layout().get_context().chain_id;
    let directory = workspace.get_path(&format!("state/dalton/checkpoints/{chain_id}"));
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(directory.join("1.json"), "").unwrap();
    for expected_cause in ["1.json", "delete this directory"] {
        workspace.assert_error(1, "block get", expected_cause);
    }
}

#[test]
fn a_checkpoint_with_changes_cannot_start_a_new_chain() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    change_stake(&workspace, "update", 2);
    workspace.run_json(0, "chain checkpoint -o checkpoint.json");
    testnet.stop_all().unwrap();
    std::fs::remove_dir_all(testnet.get_layout().get_data_directory(ValidatorIndex(0))).unwrap();
    workspace.write_file("testnet/genesis.json", workspace.read_file("checkpoint.json"));
    let init = "node init --new-chain --config testnet/validator-0/config.toml";
    workspace.assert_error(1, init, "the chain has started");
}

fn run_script(workspace: &Workspace, script: &str) {
    let output = workspace.create_command("sh").args(["-c", script]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Runs a recovered chain in `testnet`. `other` holds the stopped chain with the update that the recovery
/// has discarded, and `kept` the state of a client that has stored that update.
fn discard_update() -> Workspace {
    discard_update_with_blocks(1)
}

/// As [`discard_update`]. In `other`, [`STALE_VALIDATOR`] holds `block_count` blocks after the update.
fn discard_update_with_blocks(block_count: u64) -> Workspace {
    let workspace = Workspace::new();
    workspace.run_json(0, "testnet start --archives 1");
    // On other ports, `testnet start` would commit one more update, with the archive's new address.
    let mut testnet = workspace.stop_testnet_and_keep_ports();
    run_script(&workspace, "cp -a testnet backup && cp -p testnet/operator.key .");
    testnet.start_all(&Launcher::new(PROGRAM, ["node", "start", "--config"])).unwrap();
    testnet.start_archives(&Launcher::new(PROGRAM, ["archive", "start", "--config"])).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(testnet.wait_until_committing(TIMEOUT)).unwrap();
    change_stake(&workspace, "update", 2);
    let exported = workspace.run_json(0, "chain checkpoint -o checkpoint.json");
    assert_eq!(exported["configuration_number"], 2);
    let last_height = read_update_height(&workspace) + block_count;
    let layout = testnet.get_layout();
    let endpoint = &layout.get_endpoints()[STALE_VALIDATOR.to_usize()];
    wait_until("the validator has committed the blocks", || {
        let status =
            runtime.block_on(probe_endpoint(layout.get_context().chain_id, endpoint, None));
        status.ok().flatten().is_some_and(|status| status.committed_height.0 >= last_height)
    });
    testnet.stop_all().unwrap();
    drop(testnet);
    run_script(&workspace, "mv testnet other && mv backup testnet && mv state kept");

    let run_recovery_step = |step: &str, index: usize| {
        let config = format!("--config testnet/validator-{index}/config.toml");
        workspace.run_json(0, &format!("chain recover {step} {config}"));
    };
    let list_files = |kind| [0, 1, 2, 3].map(|index| format!("{index}.{kind}")).join(" ");
    (0..4).for_each(|index| run_recovery_step(&format!("export --output {index}.report"), index));
    run_recovery_step(&format!("propose {} --output proposal", list_files("report")), 0);
    for index in 0..4 {
        run_recovery_step(&format!("approve proposal --output {index}.approval"), index);
    }
    for index in 0..4 {
        run_recovery_step(&format!("install proposal {}", list_files("approval")), index);
    }
    workspace.run_json(0, "testnet start");
    let proof_directory = workspace.get_path("testnet/archive-0/store/configurations");
    wait_until("the archive has stored the recovery's proof", || {
        let output = workspace.create_command("find").arg(&proof_directory).output().unwrap();
        String::from_utf8(output.stdout).unwrap().lines().any(|path| path.ends_with("0002"))
    });
    workspace
}

/// Returns the height of the block that has committed the update of [`discard_update`].
fn read_update_height(workspace: &Workspace) -> u64 {
    let (genesis, _) = files::load_genesis(&workspace.get_path("checkpoint.json")).unwrap();
    genesis.checkpoint[1].block.header.height.0
}

/// Returns the second configuration proof of the archive in `testnet`, if it has stored one.
fn read_stored_proof(workspace: &Workspace) -> Option<ConfigurationProof> {
    let (_, context) = files::load_genesis(&workspace.get_path("testnet/genesis.json")).unwrap();
    let location = StoreLocation::from("testnet/archive-0/store".to_owned());
    let archive = tokio::runtime::Runtime::new().unwrap().block_on(async {
        Archive::open(location.open_store(&workspace.get_path(""))?, context.into()).await
    });
    archive.ok()?.get_configurations().get_proofs().get(1).cloned()
}

fn edit_config(testnet: &Testnet, index: ValidatorIndex, edit: impl FnOnce(&mut NodeConfig)) {
    let config_file = testnet.get_layout().get_config_file(index);
    let mut config = NodeConfig::load(&config_file).unwrap();
    edit(&mut config);
    std::fs::remove_file(&config_file).unwrap();
    config.save(&config_file).unwrap();
}

/// Restarts [`STALE_VALIDATOR`] of `testnet` with its data directory from `other`, and without peers.
/// Stops the archive.
fn start_stale_validator(workspace: &Workspace) -> Testnet {
    let layout = Layout::open(&workspace.get_path("testnet")).unwrap();
    let mut testnet = Testnet::new(layout, Lifetime::Detached).unwrap();
    testnet.kill_archive(0).unwrap();
    testnet.stop_validators(&[STALE_VALIDATOR]).unwrap();
    let data = format!("validator-{STALE_VALIDATOR}/data");
    run_script(workspace, &format!("rm -r testnet/{data} && mv other/{data} testnet/{data}"));
    edit_config(&testnet, STALE_VALIDATOR, |config| {
        let unused_address = config.peer_listen_address.to_string();
        config.peers.iter_mut().for_each(|peer| peer.address = unused_address.clone());
        config.peer_listen_address.set_port(0);
        config.endpoints.clear();
    });
    let launcher = Launcher::new(PROGRAM, ["node", "start", "--config"]);
    testnet.start_validator(STALE_VALIDATOR, &launcher).unwrap();
    let layout = testnet.get_layout();
    let endpoint = &layout.get_endpoints()[STALE_VALIDATOR.to_usize()];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_until("the stale validator answers", || {
        runtime.block_on(probe_endpoint(layout.get_context().chain_id, endpoint, None)).is_ok()
    });
    testnet
}

/// Starts the archive on an empty store, and returns the second configuration proof that it stores.
fn follow_with_empty_store(workspace: &Workspace) -> ConfigurationProof {
    run_script(workspace, "cd testnet/archive-0 && rm -rf store progress.toml");
    let mut archive =
        workspace.spawn_command("archive start --config testnet/archive-0/config.toml");
    wait_until("the archive has stored the proof", || {
        read_stored_proof(workspace).is_some() || archive.0.try_wait().unwrap().is_some()
    });
    read_stored_proof(workspace).unwrap_or_else(|| panic!("{:?}", archive.wait_for_exit(1)))
}

/// Stops the chain in `testnet`, and exchanges its directory with `other`.
fn swap_chains(workspace: &Workspace) {
    workspace.run_json(0, "testnet stop");
    run_script(workspace, "mv testnet previous && mv other testnet && mv previous other");
}

#[test]
fn commands_name_a_checkpoint_that_a_recovery_has_discarded() {
    assert_commands_name_checkpoint(&discard_update());
}

#[test]
fn commands_name_a_discarded_checkpoint_after_a_later_update() {
    let workspace = discard_update();
    change_stake(&workspace, "later", 3);
    assert_commands_name_checkpoint(&workspace);
}

/// Commits a transfer, and waits until a finished window of the archive holds it.
fn archive_transfer(workspace: &Workspace) {
    let transfer =
        workspace.run_json(0, "transfer --key operator.key --to testnet/bob.key --amount 1");
    let height = transfer["height"].as_u64().unwrap();
    wait_until("the archive has stored the block", || {
        let output =
            workspace.create_command(PROGRAM).args(["archive", "status", "--json"]).output();
        let status: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        status["archives"][0]["status"]["stored_height"].as_u64() >= Some(height)
    });
}

/// Returns a stopped chain with the update, whose client has stored it. `other` holds the recovery's store.
fn contradict_stored_recovery() -> Workspace {
    let workspace = discard_update();
    archive_transfer(&workspace);
    swap_chains(&workspace);
    run_script(&workspace, "rm -rf state && mv kept state");
    workspace
}

#[test]
#[should_panic(expected = "keep the checkpoint unless")]
fn known_issue_a_stored_recovery_blames_the_checkpoint_while_no_validator_answers() {
    let workspace = contradict_stored_recovery();
    let _testnet = workspace.stop_testnet_and_keep_ports();
    workspace.run_text(6, "archive verify other/archive-0/store --timeout 1s");
}

#[test]
fn a_stored_recovery_that_the_running_chain_contradicts_is_damage() {
    let workspace = contradict_stored_recovery();
    workspace.run_json(0, "testnet start");
    let text = workspace.run_text(6, "archive verify other/archive-0/store --timeout 60s");
    assert!(!text.contains("has discarded"), "{text}");
}

#[test]
fn a_forged_recovery_proof_before_blocks_of_the_checkpoint_is_repaired_without_validators() {
    let workspace = contradict_stored_recovery();
    workspace.run_json(0, "testnet start");
    archive_transfer(&workspace);
    let _testnet = workspace.stop_testnet_and_keep_ports();
    let store = "testnet/archive-0/store";
    let forge_proof = format!("cp -a other/archive-0/store/configurations {store}");
    run_script(&workspace, &format!("cp -a {store} copy && {forge_proof}"));
    assert!(read_stored_proof(&workspace).unwrap().is_recovery());
    workspace.run_json(0, &format!("archive verify {store} --repair-from copy --timeout 1s"));
    assert!(!read_stored_proof(&workspace).unwrap().is_recovery());
}

/// Relays a plaintext connection to `upstream`, and turns each query for the newest block into one
/// for `height`. An honest validator refuses the former while it does not commit.
async fn relay_as_current(
    client: TcpStream,
    upstream: Endpoint,
    chain_id: ChainId,
    height: Height,
) -> Result<(), ProtocolError> {
    let (client_reader, mut client_writer) = client.into_split();
    let (mut reader, mut writer) = TcpStream::connect(&upstream.address).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut reader, &mut client_writer).await });
    let mut requests = FrameReader::new(client_reader, MAX_REQUEST_BYTES);
    let hello = Hello::new(chain_id, upstream.validator);
    requests.read_hello(&hello).await?;
    writer.write_all(&encode_frame(&hello)).await?;
    loop {
        let mut request = requests.read_frame().await?;
        if let Request::Query { query: Query::Block { height: requested, .. }, .. } = &mut request {
            requested.get_or_insert(height);
        }
        writer.write_all(&encode_frame(&request)).await?;
    }
}

#[test]
fn a_lying_validator_cannot_make_a_repair_overwrite_a_recovery() {
    // The liar's block must be as high as the recovered chain to count as recent.
    const BLOCK_COUNT: u64 = 150;
    let workspace = discard_update_with_blocks(BLOCK_COUNT);
    archive_transfer(&workspace);
    let mut testnet = start_stale_validator(&workspace);
    testnet.stop_all().unwrap();
    run_script(&workspace, "rm -rf state && mv kept state");
    for index in testnet.get_layout().iter_validators() {
        edit_config(&testnet, index, |config| config.read_access = Some(ReadAccess::Public));
    }
    testnet.start_all(&Launcher::new(PROGRAM, ["node", "start", "--config"])).unwrap();

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let mut endpoints = testnet.get_layout().get_endpoints();
    let upstream = endpoints[STALE_VALIDATOR.to_usize()].clone();
    endpoints[STALE_VALIDATOR.to_usize()].address = listener.local_addr().unwrap().to_string();
    files::save_endpoints(&workspace.get_path("liar.json"), &endpoints).unwrap();
    let chain_id = testnet.get_layout().get_context().chain_id;
    let height = Height(read_update_height(&workspace) + BLOCK_COUNT);
    runtime.spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay_as_current(client, upstream.clone(), chain_id, height));
        }
    });

    let repair = "archive verify testnet/archive-0/store --repair-from other/archive-0/store \
                  --endpoints liar.json --plaintext --timeout 15s";
    let output = workspace.create_command(PROGRAM).args(repair.split(' ')).output().unwrap();
    assert!(read_stored_proof(&workspace).unwrap().is_recovery(), "overwritten: {output:?}");
    let text = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{text}");
    assert!(text.contains("has discarded configuration 2 of the checkpoint"), "{text}");
}

#[test]
fn a_new_client_does_not_store_the_discarded_update_of_one_validator() {
    let workspace = discard_update();
    swap_chains(&workspace);
    run_script(&workspace, "rm -rf state");
    {
        let _testnet = workspace.stop_testnet_and_keep_ports();
        let _node = workspace.spawn_command("node start --config testnet/validator-3/config.toml");
        workspace.run_json(0, &format!("block get {}", read_update_height(&workspace) + 1));
    }
    swap_chains(&workspace);
    workspace.run_json(0, "testnet start");
    workspace.run_text(0, "validator list --timeout 30s");
}

#[test]
fn a_new_archive_does_not_store_the_discarded_update_of_one_validator() {
    let workspace = discard_update();
    let _testnet = start_stale_validator(&workspace);
    // It commits only if all other validators have the recovery.
    workspace.run_json(0, "transfer --key operator.key --to testnet/bob.key --amount 1");
    // The archive draws its first source at random.
    for _ in 0..12 {
        assert!(follow_with_empty_store(&workspace).is_recovery());
    }
}

#[test]
#[should_panic(expected = "the archive has stored the discarded update")]
fn known_issue_an_archive_that_reaches_only_a_stale_validator_stores_its_update() {
    let workspace = discard_update();
    let mut testnet = start_stale_validator(&workspace);
    testnet.stop_validators(&[0, 1, 2].map(ValidatorIndex)).unwrap();
    let proof = follow_with_empty_store(&workspace);
    assert!(proof.is_recovery(), "the archive has stored the discarded update");
}

#[test]
fn a_restore_writes_the_ancestry_of_a_recovery() {
    let workspace = discard_update();
    archive_transfer(&workspace);
    let testnet = workspace.stop_testnet_and_keep_ports();
    let data_directory = testnet.get_layout().get_data_directory(ValidatorIndex(0));
    std::fs::remove_dir_all(&data_directory).unwrap();
    let config = "--config testnet/validator-0/config.toml";
    workspace.run_json(0, &format!("archive restore {config} --store testnet/archive-0/store"));
    let ancestry = dalton_storage::read_ancestry(&data_directory, 1).expect("it has no ancestry");
    let mut child = read_stored_proof(&workspace).unwrap().block;
    for parent in ancestry {
        assert_eq!(child.header.parent_hash, parent.header.get_hash());
        child = parent;
    }
    let (_, context) = files::load_genesis(&workspace.get_path("checkpoint.json")).unwrap();
    let first_height = context.get_checkpoint_proofs()[0].block.header.height.add_blocks(1);
    assert!(!child.proof.votes.target.view.is_recovery() || child.header.height == first_height);
}

fn assert_commands_name_checkpoint(workspace: &Workspace) {
    run_script(workspace, "rm -rf state && mv kept state");
    let transfer = "transfer --key operator.key --to testnet/bob.key --amount 1";
    let check_command = |command: &str| {
        let mut process = workspace.create_command(PROGRAM);
        let output = process.args(command.split(' ')).args(["--timeout", "30s"]).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        // The transfer is sent only if statuses arrive before the blocks that end the connections.
        let is_sent = command == transfer && !text.contains("nothing was submitted");
        assert_eq!(output.status.code(), Some(if is_sent { 5 } else { 1 }), "{text}");
        assert!(text.contains("has discarded configuration 2 of the checkpoint"), "{text}");
        assert!(text.contains("state/dalton/checkpoints") && !text.contains("damaged"), "{text}");
    };
    std::thread::scope(|scope| {
        for command in ["archive verify testnet/archive-0/store", "validator list", transfer] {
            scope.spawn(move || check_command(command));
        }
    });
    run_script(workspace, "rm -r state");
    workspace.run_json(0, transfer);
}
