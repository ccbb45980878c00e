use crate::support::Workspace;

const ORGANIZATIONS: [&str; 3] = ["a", "b", "c"];
const ALL_FILES: &str = "a.json b.json c.json";

fn contribute(workspace: &Workspace, name: &str, port: usize, options: &str) {
    workspace.generate_key(&format!("{name}.key"));
    let account = workspace.generate_address(&format!("{name}-account.key"));
    let addresses = format!("--peer-address 127.0.0.1:{port} --client-address 127.0.0.1:1{port}");
    let options = format!("--account {account}:100 --output {name}.json {options}");
    workspace.run_json(0, &format!("genesis contribute --key {name}.key {addresses} {options}"));
}

fn create_contributions() -> Workspace {
    let workspace = Workspace::new();
    for (index, name) in ORGANIZATIONS.iter().enumerate() {
        contribute(&workspace, name, 7100 + index, &format!("--name {name} --stake 10"));
    }
    workspace
}

#[test]
fn each_organization_assembles_the_same_chain_and_gets_its_peers() {
    let workspace = create_contributions();
    std::fs::create_dir(workspace.get_path("other")).unwrap();
    let report = workspace.run_json(0, &format!("genesis assemble {ALL_FILES}"));
    assert_eq!((&report["total_stake"], &report["account_count"]), (&30.into(), &3.into()));
    assert!(report["warning"].as_str().unwrap().contains("no account has the role operator"));
    workspace.run_json(0, "genesis assemble c.json a.json b.json --genesis other/genesis.json");
    for name in ["genesis.json", "endpoints.json"] {
        assert_eq!(workspace.read_file(name), workspace.read_file(&format!("other/{name}")));
    }
    workspace.run_json(0, &format!("genesis verify {ALL_FILES}"));

    let init =
        "node init --join --config b.toml --genesis genesis.json --key b.key --contributions";
    workspace.assert_error(2, &format!("{init} {ALL_FILES}"), "--peer-listen");
    let init =
        init.replace("init", "init --peer-listen 127.0.0.1:7101 --client-listen 127.0.0.1:17101");
    workspace.assert_error(1, &format!("{init} a.json b.json"), "these 2 contributions give");
    workspace.run_json(0, &format!("{init} {ALL_FILES}"));
    let config = dalton_node::NodeConfig::load(&workspace.get_path("b.toml")).unwrap();
    assert_eq!(config.peers[2].address, "127.0.0.1:7102");
    assert_eq!(config.endpoints[2].address, "127.0.0.1:17102");
}

#[test]
fn changed_and_conflicting_files_are_refused_with_the_cause() {
    let workspace = create_contributions();
    contribute(&workspace, "namesake", 7103, "--name a");
    contribute(&workspace, "slow", 7104, "--name slow --block-interval-ms 500");
    workspace.assert_error(1, "genesis assemble a.json namesake.json", "has the name \"a\"");
    workspace.assert_error(1, "genesis assemble a.json slow.json", "differ in chain_name or");
    workspace.assert_error(1, "genesis assemble a.json slow.json", "against \"dalton\" and 500 ms");

    workspace.run_json(0, &format!("genesis assemble {ALL_FILES}"));
    for (name, original, replacement, expected_cause) in [
        ("genesis.json", "10000", "90000", "contributions give"),
        ("b.json", "\"stake\": 10", "\"stake\": 1", "\"b\" was changed after signing"),
        ("b.json", "127.0.0.1:7101", "127.0.0.1:9", "\"b\" was changed after signing"),
    ] {
        let content = workspace.read_file(name);
        workspace.write_file(name, content.replace(original, replacement));
        workspace.assert_error(1, &format!("genesis verify {ALL_FILES}"), expected_cause);
        workspace.write_file(name, content);
    }
}

#[test]
fn recovery_leaders_are_signed_names_on_which_all_contributions_agree() {
    let workspace = Workspace::new();
    for (port, name, leaders) in
        [(7100, "a", "c,a"), (7101, "b", "c,a"), (7102, "c", "c,a"), (7103, "d", "d")]
    {
        contribute(&workspace, name, port, &format!("--name {name} --recovery-leaders {leaders}"));
    }
    workspace.assert_error(1, "genesis assemble a.json d.json", "differ in recovery_leaders");
    workspace.assert_error(1, "genesis assemble a.json b.json", "recovery_leaders has \"c\"");
    let report = workspace.run_json(0, &format!("genesis assemble {ALL_FILES}"));
    assert_eq!(report["recovery_leaders"], serde_json::json!([2, 0]));

    workspace.write_file("b.json", workspace.read_file("b.json").replace("\"c\"", "\"b\""));
    workspace.assert_error(1, &format!("genesis verify {ALL_FILES}"), "changed after signing");
}
