//! Gateway processes, and clients that know no validator.

mod forgery;
mod forwarding;
mod operation;

use std::io::BufReader;

use dalton_client::{Client, ClientConfig, Endpoint, files};
use dalton_node::GatewayConfig;
use dalton_testnet::{Launcher, Layout, Testnet};
use dalton_types::{AuctionId, GatewayIndex, Operation, PrivateKey, Signer, Transaction};
use rustix::process::{Signal, kill_process};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::privacy::fixture::send_http_request;
use crate::support::{PROGRAM, TIMEOUT, Workspace, convert_pid, get_text, read_lines_until};

/// Registers and starts a further gateway.
pub fn add_gateway(
    workspace: &Workspace,
    testnet: &mut Testnet,
    adjust_config: impl FnOnce(&mut GatewayConfig),
) -> GatewayIndex {
    let layout = testnet.get_layout();
    let index = layout.add_gateway(adjust_config).unwrap();
    Runtime::new().unwrap().block_on(async {
        let client = create_client(layout, layout.get_endpoints());
        layout.register_gateways(&client, &load_key(workspace, "operator.key")).await.unwrap();
    });
    start_gateways(testnet);
    index
}

pub fn start_gateways(testnet: &mut Testnet) {
    testnet.start_gateways(&Launcher::new(PROGRAM, ["gateway", "start", "--config"])).unwrap();
    let result = Runtime::new().unwrap().block_on(testnet.wait_for_gateways(TIMEOUT));
    result.unwrap_or_else(|error| panic!("{error}"));
}

/// Returns the option with which a command uses `gateway`.
pub fn select_gateway(layout: &Layout, gateway: GatewayIndex) -> String {
    format!("--endpoint gateway-{gateway}={}", layout.get_gateway_endpoint(gateway).address)
}

fn create_client(layout: &Layout, endpoints: Vec<Endpoint>) -> Client {
    Client::new(layout.get_context().clone(), ClientConfig::new(endpoints)).unwrap()
}

fn load_key(workspace: &Workspace, name: &str) -> PrivateKey {
    files::load_private_key(&workspace.get_path(name)).unwrap()
}

fn create_auction(workspace: &Workspace, options: &str) -> AuctionId {
    let terms = "--offering 20 --reserve-rate 9% --lot 10 --maturity +30d --direction borrow";
    let report = workspace.run_json(0, &format!("auction create {terms} --cutoff +1h {options}"));
    get_text(&report["auction_id"]).parse().unwrap()
}

async fn create_transfer(client: &Client, key: &PrivateKey) -> Transaction {
    let operation =
        Operation::Transfer { recipient: key.get_public_key(), amount_cents: 1, memo: Vec::new() };
    client.create_transaction(key, operation).await.unwrap()
}

#[test]
fn a_client_of_one_gateway_bids_reads_and_follows_its_account() {
    let workspace = Workspace::new();
    let gateways = &workspace.run_json(0, "testnet start --gateways 2")["gateways"];
    for (index, field) in [(0, "client_address"), (1, "http_url")] {
        let option = format!("--endpoint gateway-{index}={}", get_text(&gateways[index][field]));
        let run_as_alice = |command: &str| {
            workspace.run_json(0, &format!("{command} --key testnet/alice.key {option}"))
        };
        let id = create_auction(&workspace, &format!("--key testnet/operator.key {option}"));
        let mut watch =
            workspace.spawn_command(&format!("account watch testnet/alice.key --json {option}"));
        read_lines_until(watch.0.stderr.as_mut().unwrap(), "Watching");
        let bid = run_as_alice(&format!("auction bid --auction {id} --amount 20 --rate 4%"));
        workspace.run_json(0, &format!("verify {}", get_text(&bid["certificate_file"])));
        let transfer = run_as_alice("transfer --to testnet/bob.key --amount 1");
        let rows =
            serde_json::Deserializer::from_reader(BufReader::new(watch.0.stdout.take().unwrap()));
        let ids =
            rows.into_iter::<Value>().map(|row| row.unwrap()["line"]["transaction_id"].take());
        assert_eq!(
            Vec::from_iter(ids.take(2)),
            [bid, transfer].map(|mut it| it["transaction_id"].take())
        );

        let claim = run_as_alice("account get testnet/alice.key");
        assert_eq!(
            (&claim["gateway"], &claim["balance_cents"]),
            (&index.into(), &(99_999_900 - 100 * index).into())
        );
        let proven = workspace.run_json(0, "account get testnet/alice.key");
        assert_eq!(
            (&proven["gateway"], &proven["balance_cents"]),
            (&Value::Null, &claim["balance_cents"])
        );
        let address =
            get_text(&gateways[index]["http_url"]).replace("http://", "").parse().unwrap();
        let path = format!("/v1/accounts/{}", get_text(&claim["public_key"]));
        let (_, answer) = send_http_request(address, &path, None);
        assert!(answer.contains(&format!("\"gateway\":{index}")), "{answer}");
    }

    kill_process(convert_pid(gateways[0]["pid"].as_u64().unwrap()), Signal::STOP).unwrap();
    let options = "--key testnet/alice.key --endpoints testnet/gateway-endpoints.json";
    workspace.run_json(0, &format!("transfer --to testnet/bob.key --amount 1 {options}"));
    assert_eq!(
        workspace.run_json(0, &format!("account get testnet/alice.key {options}"))["gateway"],
        1
    );
    workspace.run_json(0, "testnet stop");
    assert_eq!(workspace.run_json(1, "testnet status")["gateways"][0]["state"], "stopped");
    assert_eq!(workspace.run_json(0, "testnet start")["gateways"][0]["state"], "available");
}
