//! A switch that coincides with a cutoff, lost disks or another user's files.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use dalton_testnet::Launcher;
use dalton_types::Height;

use super::fixture::{Fixture, NEXT_BUILD, create_stage_command};
use super::load::Load;
use super::{TRANSFER, create_auction};
use crate::support::{PROGRAM, Workspace, get_text, wait_until};

fn delete_data_directory(fixture: &Fixture, index: u16) {
    let directory = fixture.workspace.get_path(&format!("testnet/validator-{index}/data"));
    fs::remove_dir_all(directory).unwrap();
}

#[test]
fn a_release_that_starts_only_after_a_cutoff_extends_the_auction_and_loses_nothing() {
    let mut fixture = Fixture::start();
    let [next_build, marker] = [NEXT_BUILD, "marker"].map(|name| fixture.workspace.get_path(name));
    let script = format!(
        "#!/bin/sh\nuntil [ \"$3\" = check-data -o -e {marker:?} ]; do sleep 0.1; done\n\
         exec {next_build:?} \"$@\"\n"
    );
    fixture.workspace.write_file("starts-late", script);
    let submit = fixture.prepare_switch(["starts-late"; 4]);
    // On a slow host the first cutoff postpones the switch.
    let auctions = [25, 60, 100].map(|notice_s| create_auction(&fixture, notice_s));
    let load = Load::start(&fixture, auctions[0].0.parse().unwrap());
    fixture.workspace.run_json(0, &submit);
    wait_until("a validator switches", || fixture.read_log(0).contains("switching release"));
    let is_ahead = |cutoff_ms: u64| cutoff_ms + 1000 > dalton_testnet::read_system_time_ms().0;
    let (id, cutoff_ms) = auctions.iter().find(|(_, cutoff_ms)| is_ahead(*cutoff_ms)).unwrap();
    wait_until("the cutoff passes", || !is_ahead(*cutoff_ms));
    fixture.workspace.write_file("marker", "");

    fixture.wait_until_committing();
    assert!(load.wait_for_commits(&fixture) > 0);
    let auction = &fixture.workspace.run_json(0, &format!("auction show {id} --wait"))["auction"];
    assert!(auction["summary"]["cutoff_ms"].as_u64() > Some(*cutoff_ms), "{auction}");
    assert_eq!(auction["phase"]["result"]["stop_out_rate_ppm"], 40_000);
}

#[test]
fn the_previous_binary_recovers_a_chain_that_has_switched() {
    let mut fixture = Fixture::start();
    fixture.workspace.run_json(0, &fixture.prepare_switch([NEXT_BUILD; 4]));
    fixture.wait_for_switch();
    fixture.workspace.run_json(0, TRANSFER);
    fixture.wait_until_committing();
    [2, 3].into_iter().for_each(|index| fixture.kill_validator(index));
    for index in [2, 3] {
        delete_data_directory(&fixture, index);
        fixture.stage_binary(index, NEXT_BUILD);
        fixture.start_validator(index, PROGRAM);
    }
    wait_until("the new disks have the others' height", || {
        let heights = [0, 1, 2, 3].map(|index| fixture.find_committed_height(index));
        heights[0].is_some() && heights == [heights[0]; 4]
    });
    fixture.testnet.stop_all().unwrap();

    let run_step = |index: u16, step: &str| {
        let config = format!("--config testnet/validator-{index}/config.toml");
        fixture.workspace.run_json(0, &format!("chain recover {step} {config}"));
    };
    (0..4).for_each(|index| run_step(index, &format!("export -o report-{index}")));
    run_step(0, "propose report-0 report-1 report-2 report-3 -o proposal");
    (0..3).for_each(|index| run_step(index, &format!("approve proposal -o signed-{index}")));
    (0..4).for_each(|index| run_step(index, "install proposal signed-0 signed-1 signed-2"));
    (0..4).for_each(|index| fixture.start_validator(index, PROGRAM));
    fixture.wait_until_committing();
    assert_eq!(fixture.workspace.run_json(0, "account get alice.key")["balance_cents"], 9900);
}

#[test]
fn a_restore_on_a_new_disk_executes_the_staged_release_after_its_switch() {
    let mut fixture = Fixture::start();
    let (layout, operator_path) =
        (fixture.testnet.get_layout(), fixture.workspace.get_path("operator.key"));
    let operator = dalton_client::files::load_private_key(&operator_path).unwrap();
    layout.add_archive(|config, _| config.window_ms = 500).unwrap();
    fixture.runtime.block_on(layout.register_archives(&fixture.client, &operator)).unwrap();
    let address = layout.read_archive_address(0).unwrap();
    let launcher = Launcher::new(PROGRAM, ["archive", "start", "--config"]);
    fixture.testnet.start_archives(&launcher).unwrap();
    let wait_for_archive = |fixture: &Fixture, height| {
        wait_until("the archive stores the block", || {
            let status = fixture.runtime.block_on(fixture.client.get_archive_status(&address));
            status.is_ok_and(|status| status.stored_height > height)
        })
    };
    wait_for_archive(&fixture, Height(0));
    let stage = format!("archive stage --config testnet/archive-0/config.toml {NEXT_BUILD}");
    fixture.workspace.run_json(0, &stage);
    fixture.workspace.run_json(0, &fixture.prepare_switch([NEXT_BUILD; 4]));
    let height = fixture.wait_for_switch().height;
    wait_for_archive(&fixture, height);
    fixture.testnet.stop_all().unwrap();

    delete_data_directory(&fixture, 3);
    fixture.stage_binary(3, NEXT_BUILD);
    let restore =
        "archive restore --config testnet/validator-3/config.toml --store testnet/archive-0/store";
    assert!(fixture.workspace.run_json(0, restore)["last_height"].as_u64() > Some(height.0));

    // Without this link, the earlier binary needs to read the directory or to reach a peer.
    delete_data_directory(&fixture, 3);
    fixture.stage_binary(3, NEXT_BUILD);
    let next_build = fixture.workspace.get_path(NEXT_BUILD);
    let mut command = fixture.workspace.create_command(next_build.to_str().unwrap());
    assert!(command.args(restore.split(' ')).output().unwrap().status.success());
    assert!(fixture.workspace.get_path("testnet/validator-3/data/releases/current").exists());
}

/// Any other user may stage there, so each user checks its own half.
#[test]
fn root_uses_no_store_that_another_user_can_change() {
    let workspace = Workspace::new();
    let data_directory = workspace.get_path("testnet/validator-0/data");
    fs::create_dir_all(&data_directory).unwrap();
    workspace.write_file("testnet/validator-0/config.toml", "data_directory = \"data\"");
    let answer = r#"{"release": "9.9.9", "height": 0, "replayed_block_count": 0}"#;
    workspace.write_file("program", format!("#!/bin/sh\necho '{answer}'\n"));
    let stage = create_stage_command(0, "program");
    let digest = get_text(&workspace.run_json(0, &stage)["digest"]);
    symlink(format!("9.9.9-{digest}"), data_directory.join("releases/current")).unwrap();

    let doctor = "node doctor --config testnet/validator-0/config.toml";
    let commands = [doctor, &stage, &create_stage_command(0, "--remove")];
    let set_mode = |mode| fs::set_permissions(&data_directory, fs::Permissions::from_mode(mode));
    set_mode(0o775).unwrap();
    if !rustix::process::geteuid().is_root() {
        return commands.into_iter().for_each(|command| drop(workspace.run_json(0, command)));
    }
    let assert_refusals =
        || commands.into_iter().for_each(|command| workspace.assert_error(1, command, "as root"));
    assert_refusals();
    set_mode(0o755).unwrap();
    // The directory's own path then has only root's components.
    fs::create_dir(workspace.get_path("disk")).unwrap();
    fs::rename(&data_directory, workspace.get_path("disk/data")).unwrap();
    symlink("../../disk/data", &data_directory).unwrap();
    assert_eq!(workspace.run_json(0, doctor)["release"], "9.9.9");
    std::os::unix::fs::chown(workspace.get_path("disk"), Some(65_534), None).unwrap();
    assert_refusals();
}
