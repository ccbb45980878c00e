use dalton_types::{GenesisAccount, OperatorControls, PrivateKey, Roles, Signer};
use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

fn generate_address() -> String {
    PrivateKey::generate().get_public_key().to_address()
}

fn start_exchange(workspace: &Workspace) -> dalton_testnet::Testnet {
    let public_key = workspace.generate_key("exchange.key").parse().unwrap();
    let roles = Roles { operator: true, issuer: true, ..Roles::NONE };
    let adjust_spec = |spec: &mut dalton_testnet::TestnetSpec| {
        spec.parameters.operator_controls = Some(OperatorControls::default());
        spec.accounts.push(GenesisAccount { public_key, balance_cents: 0, roles });
    };
    workspace.start_testnet_with(1, adjust_spec, |_| {})
}

fn get_counts(report: &Value) -> [u64; 4] {
    ["registered_count", "existing_count", "issued_cents", "used_reference_count"]
        .map(|key| report[key].as_u64().unwrap())
}

#[test]
fn a_killed_onboarding_is_completed_by_repeating_it() {
    const ROW_COUNT: u64 = 2000;
    let workspace = Workspace::new();
    let _testnet = start_exchange(&workspace);
    let rows = (0..ROW_COUNT).map(|index| format!("{},0.01,R{index}\n", generate_address()));
    workspace
        .write_file("a.csv", format!("public_key,amount,reference\n{}", String::from_iter(rows)));
    let command = "account onboard a.csv --key exchange.key";
    let get_issued_cents =
        || workspace.run_json(0, "money supply --key exchange.key")["issued_cents"].clone();
    let process = workspace.spawn_command(command);
    wait_until("the first rows are issued", || get_issued_cents() != 0);
    process.send_signal(Signal::KILL);
    let [_, existing_count, issued_cents, used_count] = get_counts(&workspace.run_json(0, command));
    assert_eq!((existing_count, issued_cents + used_count), (ROW_COUNT, ROW_COUNT));
    assert_eq!(get_counts(&workspace.run_json(0, command)), [0, ROW_COUNT, 0, ROW_COUNT]);
    assert_eq!(get_issued_cents(), ROW_COUNT);

    // References that are in use stop no later row.
    let table = workspace.read_file("a.csv").replace(",0.01,", ",0.02,");
    workspace.write_file("b.csv", format!("{table}{},0.05,new\n", generate_address()));
    let report = workspace.run_json(3, "account onboard b.csv --key exchange.key");
    assert_eq!((&report["failure_count"], &report["issued_cents"]), (&ROW_COUNT.into(), &5.into()));

    let report = workspace.run_json(3, "account onboard a.csv --key alice.key");
    assert_eq!(report["failures"][0]["message"], "missing_role");
    assert_eq!(report["stop_cause"], "64 consecutive transactions failed");
}

#[test]
fn two_owners_onboard_a_spreadsheet_and_learn_of_a_reused_reference() {
    let workspace = Workspace::new();
    let _testnet = start_exchange(&workspace);
    workspace.generate_key("second.key");
    for command in ["add-key second.key", "set-threshold 2"] {
        workspace.run_json(0, &format!("account {command} --key exchange.key"));
    }
    let first = workspace.generate_address("first.key");
    let [second, third] = [(); 2].map(|()| generate_address());
    workspace.write_file(
        "a.csv",
        format!(
            "\u{feff}New members;;;;\r\n;;;;\r\nName;Public Key;Amount (EUR);Reference;Roles\r\n\
             \"Müller; Söhne\";{first};1.250,50;FW 1;Auctioneer\r\n;{};;;\r\n;;;;\r\n",
            second.to_uppercase()
        ),
    );
    workspace.run_json(5, "account onboard a.csv --key exchange.key");
    let command = "account onboard a.csv --key exchange.key --key second.key";
    assert_eq!(get_counts(&workspace.run_json(0, command)), [2, 0, 125_050, 0]);
    let account = workspace.run_json(0, "account get first.key");
    assert_eq!(account["name"], "Müller; Söhne");
    assert_eq!(account["roles"]["auctioneer"], true);
    assert_eq!(account["balance_cents"], 125_050);

    workspace.write_file("a.csv", format!("account,amount,reference\n{third},7.00,fw 1\n"));
    let assert_reference_in_use = || {
        let failure = &workspace.run_json(3, command)["failures"][0];
        assert_eq!(
            (&failure["line"], &failure["message"]),
            (&2.into(), &"reference_in_use".into())
        );
    };
    assert_reference_in_use();
    // The account exists now, and is still unpaid.
    assert_reference_in_use();
    workspace.write_file("a.csv", format!("account,amount,reference\n{first},1250.51,FW 1\n"));
    assert_reference_in_use();

    for (reference, expected_counts) in [("0042", [0, 1, 700, 0]), ("42", [0, 1, 0, 1])] {
        workspace
            .write_file("a.csv", format!("account,amount,reference\n{third},7.00,{reference}\n"));
        assert_eq!(get_counts(&workspace.run_json(0, command)), expected_counts);
    }
}

#[test]
fn a_rewritten_reference_issues_nothing_without_the_option() {
    // Each reference, and the form in which a spreadsheet saves it.
    const REFERENCES: [[&str; 2]; 6] = [
        ["MARCH1", "46447"],
        ["48151623420017", "48151600000000"],
        ["2027-0001", "Jan-27"],
        ["+++090/9337/55493+++", "1.7369E-07"],
        ["WIRE-10", "WIRE-10"],
        ["00123", "123"],
    ];
    let workspace = Workspace::new();
    let _testnet = start_exchange(&workspace);
    let addresses = REFERENCES.map(|_| generate_address());
    let write_table = |form_index: usize, last_row: &str| {
        let format_row =
            |(address, forms): (_, [&str; 2])| format!("{address},1.00,{}\n", forms[form_index]);
        let rows = String::from_iter(addresses.iter().zip(REFERENCES).map(format_row));
        workspace.write_file("a.csv", format!("public_key,amount,reference\n{rows}{last_row}"));
    };
    let command = "account onboard a.csv --key exchange.key";
    write_table(0, "");
    assert_eq!(get_counts(&workspace.run_json(0, command)), [6, 0, 600, 0]);
    write_table(1, &format!("{},1.00,WIRE-11", generate_address()));
    let report = workspace.run_json(4, command);
    assert_eq!((get_counts(&report), &report["failure_count"]), ([1, 6, 100, 2], &4.into()));
    assert!(get_text(&report["failures"][0]["message"]).contains("1.00 with reference \"MARCH1\""));
    let report = workspace.run_json(0, &format!("{command} --allow-repeated-amounts"));
    assert_eq!(get_counts(&report), [0, 7, 400, 3]);

    // This issuer cannot read the statement of the first.
    workspace
        .run_json(0, "account set-roles operator.key --roles operator,issuer --key exchange.key");
    workspace.write_file("a.csv", format!("account,amount,reference\n{},1.00,1-Mar", addresses[0]));
    let report = workspace.run_json(4, "account onboard a.csv --key operator.key");
    assert!(get_text(&report["failures"][0]["message"]).contains("another issuer may have"));
}

#[test]
fn a_bad_row_is_named_before_anything_is_sent() {
    let workspace = Workspace::new();
    let (first, second, hexadecimal) =
        (generate_address(), generate_address(), workspace.generate_key("a.key"));
    for (row, expected_cause) in [
        (format!("{first},,,"), "line 3 repeats the public_key of line 2"),
        (format!("{second},1.00,r1,"), "line 3 repeats the reference of line 2"),
        (format!("{second},1.00,4.81516E+13,"), "line 3: reference \"4.81516E+13\" is a"),
        (format!("{second},1.00,#NAME?,"), "rounded number or error value"),
        (format!("{second},1.00,,"), "line 3: an amount needs a reference"),
        (format!("{second},,R2,"), "line 3: reference \"R2\" has no amount"),
        (format!("{second},,,recovery"), "line 3: only the validators grant"),
        (format!("{},,,", &second[..second.len() - 1]), "may be mistyped"),
        (format!("{hexadecimal},,,"), "not a valid dalton1... address"),
        ("a.key,,,".to_owned(), "not a valid dalton1... address"),
    ] {
        let table = format!("public_key,amount,reference,roles\n{first},1.00,R1,\n{row}\n");
        workspace.write_file("a.csv", table);
        workspace.assert_error(1, "account onboard a.csv --key a.key", expected_cause);
    }
    workspace.write_file("a.csv", format!("Acme,{first}q\nname,public_key\nBank,{second}\n"));
    workspace.assert_error(1, "account onboard a.csv --key a.key", "above the header");
    workspace.write_file("a.csv", format!("Importi in migliaia\npublic_key\n{first}\n"));
    workspace.assert_error(1, "account onboard a.csv --key a.key", "line 1: the title has");
    workspace.write_file("a.csv", format!("public_key,balance\n{first},1.00\n"));
    workspace.assert_error(1, "account onboard a.csv --key a.key", "\"balance\" is unknown");
}
