//! Scheduled upgrades between two builds whose peer protocols differ.

mod faults;
mod fixture;
mod load;

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};

use dalton_testnet::{Launcher, create_next_build};
use dalton_types::{AuctionId, Height, ValidatorIndex};

use self::fixture::{Fixture, NEXT_BUILD, create_stage_command};
use self::load::Load;
use crate::support::{PROGRAM, get_text, wait_until};

const TRANSFER: &str = "transfer --key alice.key --to operator.key --amount 1";

/// Returns the id and the cutoff of a sealed auction with one bid.
fn create_auction(fixture: &Fixture, notice_s: u64) -> (String, u64) {
    let terms = "--offering 20 --reserve-rate 9% --lot 10 --maturity +30d --direction borrow";
    let run_command = |command: String| fixture.workspace.run_json(0, &command);
    let create = format!("auction create --key operator.key {terms} --cutoff +{notice_s}s");
    let id = get_text(&run_command(create)["auction_id"]);
    run_command(format!("auction bid --key alice.key --auction {id} --amount 20 --rate 4%"));
    let auction = run_command(format!("auction show {id}"));
    (id, auction["auction"]["summary"]["cutoff_ms"].as_u64().unwrap())
}

#[test]
fn a_switch_under_load_loses_nothing_and_leaves_no_validator_unconfirmed() {
    let mut fixture = Fixture::start();
    let submit = fixture.prepare_switch([NEXT_BUILD; 4]);
    // On a slow host the first cutoff postpones the switch.
    let auctions = [25, 60, 150].map(|notice_s| create_auction(&fixture, notice_s));
    let load = Load::start(&fixture, auctions[0].0.parse().unwrap());
    fixture.workspace.run_json(0, &submit);
    let switch = fixture.wait_for_switch();
    fixture.wait_until_committing();
    assert!(load.wait_for_commits(&fixture) > 0);
    for log in [0, 1, 2, 3].map(|index| fixture.read_log(index)) {
        assert!(log.contains("adopting the handover"), "{log}");
    }

    let (id, _) = auctions.iter().find(|(_, cutoff_ms)| *cutoff_ms > switch.time_ms.0).unwrap();
    let auction = &fixture.workspace.run_json(0, &format!("auction show {id} --wait"))["auction"];
    assert_eq!(auction["phase"]["result"]["stop_out_rate_ppm"], 40_000);
    // A busy host can make a vote late, and so the close partial. It cannot change a vote's statement.
    let closing_height = auction["summary"]["closing"]["height"].as_u64().unwrap();
    let mut statements = Vec::new();
    for height in (switch.height.0..=closing_height).map(Height) {
        let block =
            fixture.runtime.block_on(fixture.client.get_block(Some(height), false)).unwrap();
        for certificate in block.time_votes.cutoff_certificates.iter() {
            statements.extend_from_slice(&certificate.bid_statements);
        }
    }
    assert!(!statements.is_empty());
    assert!(statements.iter().all(|it| it.last_slot_ms.is_some()), "{statements:?}");
}

#[test]
fn a_quorum_that_a_switch_has_split_reunites_and_a_broken_binary_is_replaced() {
    let mut fixture = Fixture::start();
    let next_build = fixture.workspace.get_path(NEXT_BUILD);
    let script = format!("#!/bin/sh\n[ \"$3\" = check-data ] && exec {next_build:?} \"$@\"\n");
    fixture.workspace.write_file("fails-to-start", script);
    let submit = fixture.prepare_switch([NEXT_BUILD, NEXT_BUILD, "fails-to-start", NEXT_BUILD]);
    fixture.kill_validator(3);
    fixture.workspace.run_json(0, &submit);
    assert!(fixture.wait_for_exit().contains("validator 2"));

    // Validators 0 and 1 run the next release, and validator 3 has not seen the switch.
    fixture.start_validator(3, PROGRAM);
    fixture.wait_until_committing();
    fixture.workspace.run_json(0, TRANSFER);

    fixture.stage_binary(2, NEXT_BUILD);
    fixture.start_validator(2, PROGRAM);
    fixture.kill_validator(0);
    fixture.wait_until_committing();
    let doctor = ["node", "doctor", "--config", "testnet/validator-2/config.toml"];
    let output = fixture.workspace.create_command(PROGRAM).args(doctor).output().unwrap();
    let findings = String::from_utf8(output.stdout).unwrap();
    assert!(findings.contains("peer 1") && !findings.contains("protocol version"), "{findings}");
}

/// Discards what the data log has written since its last sync.
fn discard_unsynced_data(fixture: &Fixture, validator: ValidatorIndex) {
    let directory = fixture.testnet.get_layout().get_data_directory(validator).join("data");
    let marker = fs::read(directory.join("synced")).unwrap();
    let (segment, offset): (u64, u64) = dalton_types::decode(&marker[..16]).unwrap();
    let file = fs::File::options().write(true).open(directory.join(format!("{segment:012}")));
    file.unwrap().set_len(offset).unwrap();
}

#[test]
fn a_power_loss_at_the_switch_loses_no_block() {
    let mut fixture = Fixture::start();
    let submit = fixture.prepare_switch([NEXT_BUILD; 4]);
    fixture.workspace.run_json(0, &submit);
    fixture.workspace.run_json(0, TRANSFER);
    let validators = [0, 1, 2, 3].map(ValidatorIndex);
    let directories =
        validators.map(|index| fixture.testnet.get_layout().get_data_directory(index));
    let find_proof = || {
        let mut proofs =
            directories.iter().flat_map(|it| dalton_storage::read_configuration_proofs(it));
        proofs.find(|proof| proof.configuration.parameters.release.is_some())
    };
    wait_until("a validator has the proof of the switch", || find_proof().is_some());
    fixture.testnet.kill_validators(&validators).unwrap();
    let expected = find_proof().unwrap().block.header;
    for validator in validators {
        discard_unsynced_data(&fixture, validator);
        fixture.start_validator(validator.0, PROGRAM);
    }
    assert_eq!(fixture.wait_for_switch(), expected);
    fixture.wait_until_committing();
    assert_eq!(fixture.workspace.run_json(0, "account get alice.key")["balance_cents"], 9900);
}

#[test]
fn the_first_path_starts_the_release_of_each_switch_on_validators_and_archives() {
    let mut fixture = Fixture::start();
    let layout = fixture.testnet.get_layout();
    let operator =
        dalton_client::files::load_private_key(&fixture.workspace.get_path("operator.key"));
    layout.add_archive(|_, _| {}).unwrap();
    fixture
        .runtime
        .block_on(layout.register_archives(&fixture.client, &operator.unwrap()))
        .unwrap();
    let address = layout.read_archive_address(0).unwrap();
    let wait_for_archive = |fixture: &Fixture, height| {
        wait_until("the archive follows the chain", || {
            let status = fixture.runtime.block_on(fixture.client.get_archive_status(&address));
            status.is_ok_and(|status| status.followed_height > height)
        })
    };
    let archive_launcher = Launcher::new(PROGRAM, ["archive", "start", "--config"]);
    fixture.testnet.start_archives(&archive_launcher).unwrap();
    wait_for_archive(&fixture, Height(0));

    let next_build = fixture.workspace.get_path(NEXT_BUILD);
    for _ in 0..2 {
        let stage = format!("archive stage --config testnet/archive-0/config.toml {NEXT_BUILD}");
        fixture.workspace.run_json(0, &stage);
        fixture.workspace.run_json(0, &fixture.prepare_switch([NEXT_BUILD; 4]));
        let switch = fixture.wait_for_switch();
        let expected_line = format!("switching release release={}", fixture.release);
        wait_until("the archive switches", || {
            fixture.workspace.read_file("testnet/archive-0/node.log").contains(&expected_line)
        });
        wait_for_archive(&fixture, switch.height);

        fixture.testnet.stop_all().unwrap();
        (0..4).for_each(|index| fixture.start_validator(index, PROGRAM));
        fixture.testnet.start_archives(&archive_launcher).unwrap();
        fixture.wait_until_committing();
        wait_for_archive(&fixture, switch.height);
        fixture.release = create_next_build(&next_build, &next_build).unwrap();
    }
    let releases = fs::read_dir(fixture.workspace.get_path("testnet/validator-0/data/releases"));
    let binaries =
        releases.unwrap().filter(|it| it.as_ref().unwrap().path().join("dalton").exists());
    assert_eq!(binaries.count(), 2, "only `current` and its target remain");
}

#[test]
fn a_validator_without_the_release_loses_nothing_and_catches_up_once_it_is_staged() {
    let mut fixture = Fixture::start_with_stakes([3, 3, 3, 1]);
    (0..3).for_each(|index| drop(fixture.stage_binary(index, NEXT_BUILD)));
    fixture.wait_until_staged(&[0, 1, 2]);
    let load = Load::start(&fixture, AuctionId::ZERO);
    let submit = fixture.approve_switch();
    fixture.workspace.assert_error(1, &submit, "validators [3] have not staged");
    fixture.workspace.run_json(0, &format!("{submit} --force"));
    let log = fixture.wait_for_exit();
    assert!(load.wait_for_commits(&fixture) > 0);
    assert!(log.contains(&format!("stage release {}", fixture.release)), "{log}");
    fixture.workspace.assert_error(1, &create_stage_command(3, PROGRAM), "has switched to release");

    fs::remove_dir_all(fixture.workspace.get_path("testnet/validator-3/data")).unwrap();
    fixture.stage_binary(3, NEXT_BUILD);
    fixture.start_validator(3, PROGRAM);
    wait_until("it votes", || {
        fixture.workspace.run_json(0, "validator list")["states"]["3"] == "voting"
    });
}

#[test]
fn an_unusable_or_withdrawn_binary_does_not_count_for_a_switch() {
    let fixture = Fixture::start();
    let workspace = &fixture.workspace;
    workspace.write_file("truncated", &fs::read(PROGRAM).unwrap()[..100_000]);
    workspace.write_file("hangs", "#!/bin/sh\nexec sleep 1000\n");
    for (binary, expected_cause) in [
        ("missing", "cannot copy missing"),
        ("truncated", "cannot stage truncated"),
        ("/bin/true", "printed no valid result"),
        ("hangs --timeout 1s", "exceeded --timeout"),
    ] {
        workspace.assert_error(1, &create_stage_command(0, binary), expected_cause);
    }
    workspace.assert_error(2, "validator propose -o switch --release 0.6", "MAJOR.MINOR.PATCH");

    let transfer_height = workspace.run_json(0, TRANSFER)["height"].as_u64();
    wait_until("the check replays the transfer's block", || {
        let check = fixture.stage_binary(0, NEXT_BUILD);
        check["height"].as_u64() >= transfer_height && check["replayed_block_count"] != 0
    });
    let submit = fixture.prepare_switch([NEXT_BUILD; 4]);
    let staged = workspace.get_path("testnet/validator-1/data/releases/staged/dalton");
    fs::File::options().write(true).open(staged).unwrap().write_all_at(b"damage", 4096).unwrap();
    fixture.wait_until_staged(&[0, 2, 3]);
    workspace.assert_error(1, &submit, "validators [1] have not staged");
    assert_eq!(workspace.run_json(3, &format!("{submit} --force"))["result"], "release_not_staged");
    fixture.stage_binary(2, "--remove");
    fixture.stage_binary(1, NEXT_BUILD);
    fixture.wait_until_staged(&[0, 1, 3]);
}

#[test]
fn an_early_installation_still_runs_the_previous_binary_after_another_release_is_staged() {
    let mut fixture = Fixture::start();
    fixture.stage_binary(0, NEXT_BUILD);
    fixture.wait_until_staged(&[0]);
    let [next_path, later_path] = [NEXT_BUILD, "later"].map(|it| fixture.workspace.get_path(it));
    fixture.release = dalton_testnet::create_next_build(&next_path, &later_path).unwrap();
    fixture.stage_binary(0, "later");
    fixture.wait_until_staged(&[0]);
    [0, 1].into_iter().for_each(|index| fixture.kill_validator(index));
    fixture.start_validator(0, NEXT_BUILD);
    fixture.wait_until_committing();
}

#[test]
fn a_staged_release_that_is_started_before_its_switch_runs_the_previous_one() {
    let mut fixture = Fixture::start();
    fixture.stage_binary(0, NEXT_BUILD);
    fixture.wait_until_staged(&[0]);
    [0, 1].into_iter().for_each(|index| fixture.kill_validator(index));
    fixture.start_validator(0, NEXT_BUILD);
    fixture.wait_until_committing();

    fixture.start_validator(1, NEXT_BUILD);
    wait_until("the two builds refuse each other", || {
        fixture.read_log(1).contains("upgrade the remote validator")
    });
}

#[test]
#[should_panic(expected = "the kept binary aborts")]
fn known_issue_a_staged_release_that_all_install_on_a_halted_chain_runs_itself() {
    let mut fixture = Fixture::start();
    fixture.prepare_switch([NEXT_BUILD; 4]);
    fixture.testnet.stop_all().unwrap();
    let script = "#!/bin/sh\necho the kept binary aborts >&2\nexit 134\n";
    let digest = dalton_types::Digest::hash_bulk(script.as_bytes());
    let name = format!("{}-{digest}", dalton_node_runtime::get_running_release());
    for index in 0..4 {
        let directory = format!("testnet/validator-{index}/data/releases");
        let directory = fixture.workspace.get_path(&directory);
        let (path, link) = (directory.join(&name).join("dalton"), directory.join("previous"));
        fs::create_dir(directory.join(&name)).unwrap();
        fs::write(&path, script).unwrap();
        fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap();
        fs::remove_file(&link).unwrap();
        std::os::unix::fs::symlink(&name, link).unwrap();
    }
    // A supervisor restarts them.
    let mut result = Ok(());
    for _ in 0..10 {
        (0..4).for_each(|index| fixture.start_validator(index, NEXT_BUILD));
        let timeout = crate::support::TIMEOUT;
        result = fixture.runtime.block_on(fixture.testnet.wait_until_committing(timeout));
        if result.is_ok() {
            break;
        }
        let _ = fixture.testnet.stop_all();
    }
    result.unwrap_or_else(|error| panic!("{error}"));
}
