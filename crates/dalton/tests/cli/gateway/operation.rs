use dalton_node::GatewayConfig;
use dalton_storage::{Storage, StorageConfig};
use dalton_testnet::{Launcher, Testnet};
use dalton_types::{GatewayIndex, Height, Signer, ValidatorIndex};
use tokio::runtime::Runtime;

use super::{add_gateway, create_auction, create_client, load_key, select_gateway, start_gateways};
use crate::privacy::fixture::send_http_request;
use crate::support::{PROGRAM, Workspace, restart_with_clock_offset, wait_until};
use crate::validator::approve_proposal;

const TRANSFER: &str = "transfer --key alice.key --to operator.key --amount 1";

fn commit_changes(workspace: &Workspace, name: &str, changes: &str) {
    workspace.run_json(0, &format!("validator propose -o {name} {changes}"));
    workspace.run_json(0, &format!("{} --key operator.key", approve_proposal(workspace, name)));
}

fn get_history_start(testnet: &Testnet, gateway: GatewayIndex) -> Height {
    Runtime::new()
        .unwrap()
        .block_on(testnet.get_layout().query_gateway_status(gateway))
        .unwrap()
        .history_start
}

#[test]
fn a_gateway_follows_another_from_its_registration_until_its_removal() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet_with(4, |_| {}, |config| config.read_access = None);
    let upstream = add_gateway(&workspace, &mut testnet, |config| config.read_access = None);
    let layout = testnet.get_layout();
    let gateway = layout.add_gateway(|_| {}).unwrap();
    let path = layout.get_gateway_directory(gateway).join("config.toml");
    let config = GatewayConfig::load(&path).unwrap();
    let (key_file, operator_address) =
        ("testnet/gateway-1/key.json", config.operator_listen_address.unwrap());
    std::fs::remove_file(&path).unwrap();
    let endpoints = [layout.get_gateway_endpoint(upstream)];
    dalton_client::files::save_endpoints(&workspace.get_path("upstream.json"), &endpoints).unwrap();
    workspace.run_json(
        0,
        &format!(
            "gateway init --config {path:?} --index 1 --key {key_file} --endpoints upstream.json \
         --client-listen {} --operator-listen {operator_address}",
            config.client_listen_address
        ),
    );
    let (option, upstream_option) =
        (select_gateway(layout, gateway), select_gateway(layout, upstream));
    testnet.start_gateways(&Launcher::new(PROGRAM, ["gateway", "start", "--config"])).unwrap();
    wait_until("the log names the missing registration", || {
        workspace.read_file("testnet/gateway-1/node.log").contains("--set-gateway 1")
    });
    let command = format!("account get alice.key {option} --timeout 3s");
    workspace.assert_error(1, &command, "not its key in the ledger");

    let address = load_key(&workspace, key_file).get_public_key().to_address();
    commit_changes(&workspace, "registration", &format!("--set-gateway 1 {address}"));
    start_gateways(&mut testnet);
    let id = create_auction(&workspace, &format!("--key operator.key {option}"));
    let bid = format!("auction bid --key alice.key --auction {id} --amount 10 --rate 4% {option}");
    workspace.run_json(0, &bid);
    commit_changes(&workspace, "stake", "--set-stake 3 0");
    workspace.run_json(0, &format!("{bid} --bid-id 2"));
    workspace.assert_error(
        1,
        &format!("account get operator.key --key alice.key {option}"),
        "access is denied",
    );

    commit_changes(&workspace, "removal", "--remove-gateway 1");
    wait_until("the gateway reports its removal", || {
        send_http_request(operator_address, "/ready", None).1.contains("does not register this key")
    });
    workspace.assert_error(1, &command, "gateway 1 at");
    workspace.run_json(0, &format!("{TRANSFER} {option} {upstream_option}"));
    assert_eq!(
        workspace.run_json(0, &format!("account get alice.key {option} {upstream_option}"))["gateway"],
        0
    );
}

#[test]
fn a_gateway_restarts_on_its_data_and_starts_from_a_snapshot_after_pruning() {
    let workspace = Workspace::new();
    let adjust_spec = |spec: &mut dalton_testnet::TestnetSpec| {
        (spec.parameters.block_interval_ms, spec.parameters.snapshot_interval_blocks) = (50, 32);
    };
    let mut testnet = workspace.start_testnet_with(1, adjust_spec, |_| {});
    let outdated = add_gateway(&workspace, &mut testnet, |_| {});
    let id = create_auction(&workspace, "--key operator.key");
    testnet.kill_gateway(outdated).unwrap();
    let pruned_height = Height(workspace.run_json(0, TRANSFER)["height"].as_u64().unwrap());
    Runtime::new().unwrap().block_on(async {
        let client = create_client(testnet.get_layout(), testnet.get_layout().get_endpoints());
        let mut blocks = client.stream_blocks(pruned_height, false);
        while blocks.read_block().await.unwrap().certified.header.snapshot.height
            < pruned_height.add_blocks(128)
        {}
    });
    testnet.stop_all().unwrap();
    let (layout, validator) = (testnet.get_layout(), ValidatorIndex(0));
    let config = StorageConfig::new(
        layout.get_data_directory(validator),
        layout.get_context().clone(),
        validator,
    );
    Storage::open(&config, drop).unwrap().0.create_pruner().prune_blocks(pruned_height).unwrap();
    restart_with_clock_offset(&mut testnet, Default::default());

    let empty = add_gateway(&workspace, &mut testnet, |_| {});
    for gateway in [outdated, empty] {
        testnet.kill_gateway(gateway).unwrap();
        start_gateways(&mut testnet);
        assert_eq!(get_history_start(&testnet, gateway), pruned_height.add_blocks(1));
        let option = select_gateway(testnet.get_layout(), gateway);
        assert_eq!(
            workspace.run_json(0, &format!("account get alice.key {option}"))["balance_cents"],
            9900
        );
        let bid = format!("--auction {id} --bid-id 1{gateway} --amount 10 --rate 4%");
        workspace.run_json(0, &format!("auction bid --key alice.key {bid} {option}"));
        let log = workspace.read_file(&format!("testnet/gateway-{gateway}/node.log"));
        assert_eq!(log.matches("downloading a snapshot").count(), 1, "{log}");
    }
}

#[test]
fn a_gateway_replaces_a_frozen_source_and_refuses_reads_without_any() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet(4);
    let gateway = add_gateway(&workspace, &mut testnet, |_| {});
    let (layout, runtime) = (testnet.get_layout(), Runtime::new().unwrap());
    let source = runtime.block_on(async {
        let client = create_client(layout, vec![layout.get_gateway_endpoint(gateway)]);
        client.get_clock_status(gateway.to_node_index()).await.unwrap().observer
    });
    testnet.pause_validator(source).unwrap();
    let option = select_gateway(layout, gateway);
    workspace.run_json(0, &format!("{TRANSFER} {option}"));

    layout.iter_validators().for_each(|validator| testnet.pause_validator(validator).unwrap());
    wait_until("the gateway is stale", || {
        runtime.block_on(layout.query_gateway_status(gateway)).is_some_and(|it| !it.is_current)
    });
    workspace.assert_error(
        1,
        &format!("account get alice.key {option} --timeout 3s"),
        "no recent commit",
    );
    layout.iter_validators().for_each(|validator| testnet.resume_validator(validator).unwrap());
    assert_eq!(
        workspace.run_json(0, &format!("account get alice.key {option}"))["balance_cents"],
        9900
    );
}
