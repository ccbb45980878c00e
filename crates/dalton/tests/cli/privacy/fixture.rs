//! A chain on which `alice` has a balance, a transfer, a losing and a winning bid, and a loan.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use dalton_client::protocol::{Audience, ReadToken};
use dalton_client::{Client, ClientConfig, Endpoint, NodeConnection, files};
use dalton_node::NodeConfig;
use dalton_node_archive::ArchiveConfig;
use dalton_testnet::{Launcher, Testnet};
use dalton_types::{
    AuctionId, ChainContext, Height, LoanId, PublicKey, Signer, Timestamp, Transaction,
    ValidatorIndex,
};
use tokio::runtime::Runtime;

use crate::support::{
    PROGRAM, TIMEOUT, Workspace, get_text, restart_with_clock_offset, wait_until,
};

const LOSING_RATE_PPM: i32 = 87_650;

pub struct Fixture {
    pub testnet: Testnet,
    pub workspace: Workspace,
    pub runtime: Runtime,
    /// A validator and an archive.
    pub nodes: [Node; 2],
    /// That of `operator`, with bids of `alice` and `bob`, and that of `rival`, with one of `bob`.
    pub auction_ids: [AuctionId; 2],
    pub loan_id: LoanId,
    /// Those of `alice`, starting with a bid.
    pub transactions: Vec<Transaction>,
    /// The blocks with a transaction or an event of `alice`.
    pub heights: Vec<Height>,
}

pub struct Node {
    pub endpoint: Endpoint,
    pub key: PublicKey,
    pub http_address: SocketAddr,
    pub operator_address: SocketAddr,
}

impl Fixture {
    pub fn start() -> Self {
        let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
        let mut testnet = workspace.start_testnet_with(
            4,
            |spec| spec.parameters.operator_controls = Some(Default::default()),
            |config| config.read_access = None,
        );
        let run_command = |command: &str| workspace.run_json(0, command);
        workspace.generate_key("unregistered.key");
        for (name, roles) in [("bob", "none"), ("rival", "auctioneer"), ("auditor", "auditor")] {
            workspace.generate_key(&format!("{name}.key"));
            run_command(&format!("account register {name}.key --roles {roles} --key operator.key"));
        }
        run_command("transfer --key operator.key --to bob.key --amount 50");
        let auction_ids = ["operator", "rival"].map(|auctioneer| {
            let created = run_command(&format!(
                "auction create --key {auctioneer}.key --offering 30 --reserve-rate 9% --lot 10 \
                 --maturity +30d --cutoff +1h --direction borrow"
            ));
            let id: AuctionId = get_text(&created["auction_id"]).parse().unwrap();
            run_command(&format!("auction bid --key bob.key --auction {id} --amount 10 --rate 4%"));
            id
        });
        let (id, mut transactions, mut heights) = (auction_ids[0], Vec::new(), Vec::new());
        let mut submit_as_alice = |command: &str| {
            let report = run_command(&format!("{command} --key alice.key"));
            let file = files::load_certificate(
                &workspace.get_path(&get_text(&report["certificate_file"])),
            )
            .unwrap();
            transactions.extend(file.transaction);
            heights.push(file.certificate.block.header.height);
            report
        };
        submit_as_alice(&format!("auction bid --auction {id} --amount 20 --rate 3%"));
        submit_as_alice(&format!(
            "auction bid --auction {id} --bid-id 2 --amount 30 --rate 8.765%"
        ));
        submit_as_alice("transfer --to operator.key --amount 1");
        restart_with_clock_offset(&mut testnet, Duration::from_secs(3601));
        run_command(&format!("auction show {id} --wait"));
        let award = run_command(&format!("auction show {id} --bidder alice.key"));
        let loan_id = get_text(&award["loan_ids"][0]).parse().unwrap();
        let payment = run_command(&format!("loan repay {loan_id} --amount 5 --key operator.key"));
        assert_eq!(payment["payments"][0]["paid_cents"], 500);
        heights.extend([award, payment].map(|report| Height(report["height"].as_u64().unwrap())));

        let nodes = [describe_validator(&testnet), start_archive(&workspace, &mut testnet)];
        wait_for_archive(&workspace, "stored_height", heights[heights.len() - 1]);
        Self { testnet, workspace, runtime, nodes, auction_ids, loan_id, transactions, heights }
    }

    /// Any data about `alice` names the account, except for the demand curve.
    pub fn has_secret(&self, answer: &[u8]) -> bool {
        let (alice, rate) = (self.get_account("alice"), format!("\"rate_ppm\":{LOSING_RATE_PPM}"));
        [&alice.0, alice.to_string().as_bytes(), rate.as_bytes()]
            .iter()
            .any(|secret| answer.windows(secret.len()).any(|window| window == *secret))
    }

    pub fn get_context(&self) -> Arc<ChainContext> {
        self.testnet.get_layout().get_context().clone()
    }

    pub fn load_reader(&self, name: &str) -> Arc<dyn Signer> {
        let path = self.workspace.get_path(&format!("{name}.key"));
        Arc::new(files::load_private_key(&path).unwrap())
    }

    pub fn get_account(&self, name: &str) -> PublicKey {
        self.load_reader(name).get_account()
    }

    pub fn sign_http_token(
        &self,
        reader: &str,
        node: &Node,
        expiry_ms: Option<Timestamp>,
    ) -> String {
        let expiry_ms = expiry_ms.unwrap_or(dalton_client::read_system_time_ms().add_ms(3_600_000));
        let audience =
            Audience::HttpPort { index: node.endpoint.validator, node_key: node.key, expiry_ms };
        ReadToken::sign(&self.get_context(), &*self.load_reader(reader), audience).to_string()
    }

    pub async fn open_connection(
        &self,
        endpoint: &Endpoint,
        reader: Option<&str>,
    ) -> NodeConnection {
        let reader = reader.map(|name| self.load_reader(name));
        NodeConnection::open(self.get_context(), endpoint, None, None, reader).await.unwrap()
    }
}

pub fn describe_validator(testnet: &Testnet) -> Node {
    let layout = testnet.get_layout();
    let config = NodeConfig::load(&layout.get_config_file(ValidatorIndex(0))).unwrap();
    Node {
        endpoint: layout.get_endpoints().remove(0),
        key: layout.get_genesis().validators[0].public_key,
        http_address: config.http_listen_address.unwrap(),
        operator_address: config.operator_listen_address.unwrap(),
    }
}

pub fn wait_for_archive(workspace: &Workspace, field: &str, height: Height) {
    wait_until("the archive has the block", || {
        let output =
            workspace.create_command(PROGRAM).args(["archive", "status", "--json"]).output();
        let status: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        status["archives"][0]["status"][field].as_u64() >= Some(height.0)
    });
}

pub fn start_archive(workspace: &Workspace, testnet: &mut Testnet) -> Node {
    let adjust_config = |config: &mut ArchiveConfig, _: &mut String| {
        (config.read_access, config.window_ms) = (None, 2000);
    };
    testnet.get_layout().add_archive(adjust_config).unwrap();
    testnet.start_archives(&Launcher::new(PROGRAM, ["archive", "start", "--config"])).unwrap();
    Runtime::new().unwrap().block_on(async {
        let layout = testnet.get_layout();
        let client =
            Client::new(layout.get_context().clone(), ClientConfig::new(layout.get_endpoints()));
        let operator = files::load_private_key(&workspace.get_path("operator.key")).unwrap();
        layout.register_archives(&client.unwrap(), &operator).await.unwrap();
    });
    let directory = testnet.get_layout().get_archive_directory(0);
    let config = ArchiveConfig::load(&directory.join("config.toml")).unwrap();
    let key = files::load_private_key(&directory.join("key.json")).unwrap();
    Node {
        endpoint: Endpoint::from_archive_address(config.client_listen_address.to_string()),
        key: key.get_public_key(),
        http_address: config.http_listen_address.unwrap(),
        operator_address: config.operator_listen_address.unwrap(),
    }
}

pub fn open_http_response(
    address: SocketAddr,
    path: &str,
    token: Option<&str>,
) -> impl Iterator<Item = String> + use<> {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let header = token.map(|token| format!("Dalton-Token: {token}\r\n")).unwrap_or_default();
    socket.write_all(format!("GET {path} HTTP/1.0\r\n{header}\r\n").as_bytes()).unwrap();
    BufReader::new(socket).lines().map(Result::unwrap)
}

/// Returns whether the status is 200, and the response up to the first event of a stream.
pub fn send_http_request(address: SocketAddr, path: &str, token: Option<&str>) -> (bool, String) {
    let (mut lines, mut response) = (open_http_response(address, path, token), String::new());
    lines.any(|line| {
        response += &line;
        line.starts_with("data:")
    });
    (response.starts_with("HTTP/1.0 200"), response)
}
