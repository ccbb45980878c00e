//! Commands that need no cluster.

use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};

use crate::support::Workspace;

#[test]
fn key_file_is_private_and_never_overwritten() {
    let workspace = Workspace::new();
    workspace.generate_key("a.key");
    let content = workspace.read_file("a.key");
    assert_eq!(workspace.get_path("a.key").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    workspace.assert_error(1, "key generate --output a.key", "already exists");
    assert_eq!(workspace.read_file("a.key"), content);
}

#[test]
fn genesis_is_created_from_spreadsheet_exports() {
    let workspace = Workspace::new();
    let key = workspace.generate_key("a.key");
    let address = key.parse::<dalton_types::PublicKey>().unwrap().to_address();
    workspace.write_file(
        "validators.csv",
        format!("\u{feff}Name;Public Key;Stake\r\nBank;{address};7\r\n"),
    );
    let accounts =
        format!("Accounts\n\npublic_key\tbalance\troles\n{address}\t1.234,56\tOperator\n");
    let utf16 =
        format!("\u{feff}{accounts}").encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
    workspace.write_file("accounts.txt", utf16);
    let create = "genesis create --validators-file validators.csv --accounts-file accounts.txt";
    workspace.run_json(0, create);
    let genesis: Value = serde_json::from_str(&workspace.read_file("genesis.json")).unwrap();
    let validator = json!({ "name": "Bank", "public_key": key, "stake": 7, "bond_cents": 0 });
    assert_eq!(genesis["validators"], json!([validator]));
    assert_eq!(genesis["accounts"][0]["balance_cents"], 123_456);
    assert_eq!(genesis["accounts"][0]["roles"], json!({ "operator": true, "auctioneer": false }));
    workspace.assert_error(1, create, "already exists");
}

#[test]
fn invalid_arguments_are_json_errors_that_name_the_cause() {
    let workspace = Workspace::new();
    let key = workspace.generate_key("a.key");
    for (arguments, expected_cause) in [
        ("transfer --key a.key --to a.key --amount 25,000", "ambiguous"),
        ("transfer --key a.key --to nobody --amount 1", "neither a key file nor a public key"),
        ("auction create --key a.key --cutoff '2030-01-31 11:30'", "no UTC offset"),
        ("testnet start --validators 129", "1..=128"),
        ("transaction get 12ab", "80 hexadecimal digits"),
        ("tranfser", "transfer"),
    ] {
        workspace.assert_error(2, arguments, expected_cause);
    }
    workspace.assert_error(1, "genesis create --validator a.key --validator a.key", &key);
}

#[test]
fn a_key_that_is_not_a_curve_point_gets_no_money_and_no_role() {
    let workspace = Workspace::new();
    workspace.generate_key("a.key");
    for arguments in [
        "transfer --key a.key --amount 1 --to KEY",
        "account register --key a.key KEY",
        "genesis create --validator KEY",
        "genesis create --validator a.key --account KEY:5",
    ] {
        let arguments = arguments.replace("KEY", &"02".repeat(32));
        workspace.assert_error(2, &arguments, "not an Ed25519 curve point");
    }
}

#[test]
fn testnet_start_leaves_foreign_and_failed_directories_unchanged() {
    let workspace = Workspace::new();
    workspace.write_file("notes.txt", "kept");
    workspace.assert_error(1, "testnet start --directory .", "not empty");
    workspace.assert_error(1, "testnet stop --directory .", "does not hold a testnet");
    assert_eq!(workspace.read_file("notes.txt"), "kept");
    workspace.assert_error(1, "testnet start --clock-drift-ppm 0,1e9", "drift_ppm");
    assert_eq!(std::fs::read_dir(workspace.get_path("testnet")).unwrap().count(), 0);
}

#[test]
fn a_new_chain_needs_stakes_whose_sealing_tolerates_f() {
    let workspace = Workspace::new();
    let keys =
        Vec::from_iter((0..10).map(|index| workspace.generate_address(&format!("{index}.key"))));
    let format_command = |stakes: &[u64]| {
        let options =
            keys.iter().zip(stakes).map(|(key, stake)| format!(" --validator {key}:{stake}"));
        format!("genesis create{}", String::from_iter(options))
    };
    let stakes = [693, 41, 241, 205, 643, 641, 721, 620, 747, 190];
    let error = workspace.run_json(1, &format_command(&stakes)).to_string();
    assert!(error.contains("faulty stake 1577") && !workspace.get_path("genesis.json").exists());
    let suggestion = &error[error.find('[').unwrap()..=error.find(']').unwrap()];
    workspace.run_json(0, &format_command(&serde_json::from_str::<Vec<u64>>(suggestion).unwrap()));

    let mut genesis: Value = serde_json::from_str(&workspace.read_file("genesis.json")).unwrap();
    (0..10).for_each(|index| genesis["validators"][index]["stake"] = stakes[index].into());
    workspace.write_file("genesis.json", genesis.to_string());
    let peers =
        String::from_iter((1..10).map(|index| format!(" --peer {index}=127.0.0.1:710{index}")));
    let init =
        format!("node init --new-chain --config a.toml --genesis genesis.json --key 0.key{peers}");
    workspace.assert_error(1, &init, suggestion);
}

#[test]
fn usage_errors_and_help_omit_the_pin_of_a_pkcs11_uri() {
    let (workspace, uri) = (Workspace::new(), "pkcs11:token=bank;object=bidder?pin-value=73'19");
    for arguments in [
        &["account", "get", uri][..],
        &["account", "get", uri, "--json"],
        &["transfer", "--amount", "1", "--to", uri],
        &["transfer", "--help"],
        &["key", "show", uri],
    ] {
        let mut command = workspace.create_command(crate::support::PROGRAM);
        let output = command.args(arguments).env("DALTON_KEY", uri).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!text.is_empty() && !text.contains("73'19"), "{text}");
    }
}
