//! The HTTP API of running validators.

use std::net::{SocketAddr, TcpListener};

use dalton_client::protocol::Statement;
use dalton_client::tls::ClientTls;
use dalton_client::{Client, ClientConfig};
use dalton_node::{NodeConfig, TlsConfig};
use dalton_types::*;
use serde_json::{Value, json};

use crate::harness::{Cluster, commit_transaction, get_unix_time_ms, wait_until};
use crate::http_client::{HttpClient, encode_hex, load_certificate};
use crate::membership::create_restake;

const WAIT_MS: u32 = 50_000;
/// A double cannot hold it.
const LARGE_CENTS: u64 = (1 << 60) + 1;

impl Cluster {
    pub async fn start_with_http(
        validator_count: usize,
        change_config: impl Fn(&mut NodeConfig),
    ) -> Self {
        let mut cluster = Self::create(validator_count, |genesis| {
            genesis.accounts[1].balance_cents = LARGE_CENTS
        });
        for index in 0..validator_count {
            cluster.http_listeners.push(TcpListener::bind("127.0.0.1:0").unwrap());
            cluster.configs[index].http_listen_address = Some(cluster.get_http_address(index));
            change_config(&mut cluster.configs[index]);
            cluster.start_node(index, None);
        }
        cluster
    }

    pub fn get_http_address(&self, index: usize) -> SocketAddr {
        self.http_listeners[index].local_addr().unwrap()
    }

    /// Returns once the validator is healthy.
    pub async fn connect_http(&self, index: usize, tls: Option<&ClientTls>) -> HttpClient {
        let mut client = HttpClient::connect(self.get_http_address(index), tls).await.with_token(
            self,
            dalton_types::ValidatorIndex(index as u16),
            self.chain.genesis.validators[index].public_key,
        );
        wait_until(async || client.get_json("/v1/health").await.0 == 200).await;
        client
    }

    /// Repeats the creation until the cluster has a sealing key.
    async fn create_auction(&self, client: &Client, cutoff_ms: Timestamp) -> AuctionId {
        let mut auction_id = AuctionId::ZERO;
        wait_until(async || {
            let operation =
                Operation::CreateAuction { terms: testing::create_auction_terms(cutoff_ms).into() };
            let transaction = client.create_transaction(&self.chain.account_keys[0], operation);
            let entry =
                commit_transaction(client, transaction.await.unwrap()).await.inclusion.entry;
            auction_id = entry.id.into();
            entry.result.is_success()
        })
        .await;
        auction_id
    }

    #[track_caller]
    fn check_certificate(
        &self,
        answer: &Value,
        transaction: &Transaction,
    ) -> TransactionCertificate {
        let certificate = load_certificate(answer).certificate;
        certificate.verify(&self.chain.context).unwrap();
        assert_eq!(certificate.inclusion.entry.id, transaction.get_id());
        certificate
    }

    #[track_caller]
    fn check_statement(&self, answer: &Value, expected: &Statement) {
        let validator = ValidatorIndex(answer["validator"].as_u64().unwrap() as u16);
        let signature = answer["signature"].as_str().unwrap().parse().unwrap();
        assert!(self.chain.context.verify_message(validator, expected, signature), "{answer}");
    }
}

#[track_caller]
pub fn assert_error((status, answer): (u16, Value), expected: (u16, &str), expected_cause: &str) {
    assert_eq!((status, answer["error"]["code"].as_str().unwrap_or("none")), expected, "{answer}");
    assert!(answer["error"]["message"].as_str().unwrap().contains(expected_cause), "{answer}");
}

fn forge_signature(transaction: &Transaction) -> Transaction {
    Transaction::from_parts(transaction.get_body().clone(), Signature([1; 64]))
}

#[tokio::test]
async fn answers_verify_from_genesis_after_a_configuration_change() {
    let cluster = Cluster::start_with_http(4, |_| {}).await;
    let (mut entry, mut other) =
        (cluster.connect_http(0, None).await, cluster.connect_http(3, None).await);
    cluster.commit_update(&cluster.create_client(), vec![create_restake(1, 2)]).await;
    let recipient = cluster.chain.account_keys[2].get_public_key();
    // The memo's hexadecimal text looks like an integer.
    let operation =
        Operation::Transfer { recipient, amount_cents: LARGE_CENTS - 2, memo: b"12".into() };
    let transfer = cluster.chain.sign_operation(1, get_unix_time_ms().add_ms(90_000), operation);
    let (_, answer) = entry.submit_transaction(&transfer, WAIT_MS).await;
    let certificate = cluster.check_certificate(&answer, &transfer);
    assert_eq!(certificate.configurations.len(), 1);
    let height = certificate.block.header.height;
    cluster.wait_for_height(3, height).await;

    let found = other.get_answer(&format!("/v1/transactions/{}", transfer.get_id())).await;
    assert_eq!(cluster.check_certificate(&found, &transfer).inclusion, certificate.inclusion);
    assert_eq!(load_certificate(&found).transaction.as_ref(), Some(&transfer));
    assert_eq!(
        found["transaction"]["body"]["operation"]["amount_cents"],
        (LARGE_CENTS - 2).to_string()
    );
    let (_, repeated) = other.submit_transaction(&transfer, 0).await;
    assert_eq!(cluster.check_certificate(&repeated, &transfer).inclusion, certificate.inclusion);

    let (public_key, index) = (transfer.get_body().sender, certificate.inclusion.index as usize);
    let answer = other.get_answer(&format!("/v1/accounts/{public_key}?height={height}")).await;
    assert_eq!(answer["statement"]["account"]["account"]["balance_cents"], "2");
    let account = Some(Account { balance_cents: 2, roles: Roles::default() });
    cluster.check_statement(&answer, &Statement::Account { public_key, height, account });
    let block = other.get_answer(&format!("/v1/blocks/{height}?include_entries=true")).await;
    assert_eq!(block["configuration_number"], "1");
    assert_eq!(block["entries"][index], found["certificate"]["inclusion"]["entry"]);
    let page = other.get_answer(&format!("/v1/blocks/{height}/transactions")).await;
    assert_eq!(page["transactions"][index]["transaction"], found["transaction"]);
    assert_eq!(other.get_answer("/v1/archives").await, json!({ "archives": [] }));
    let path = format!("/v1/auctions/{}/bids/{public_key}", AuctionId::ZERO);
    let answer = other.get_answer(&path).await;
    assert_eq!(answer["statement"]["state"]["answer"], json!({ "open_bids": [] }));
    let proofs = other.get_answer("/v1/configurations").await;
    assert_eq!(proofs["configurations"], found["certificate"]["configurations"]);
    assert_eq!(other.get_answer("/v1/validators").await["validators"][1]["stake"], "2");
    assert_eq!(
        other.get_answer("/v1/status").await["chain_id"],
        json!(cluster.chain.context.chain_id)
    );
}

#[tokio::test]
async fn each_of_many_transactions_gets_its_own_outcome() {
    let cluster = Cluster::start_with_http(1, |_| {}).await;
    let mut client = cluster.connect_http(0, None).await;
    let valid: Vec<_> = (0..500).map(|_| cluster.sign_transfer(1)).collect();
    let expired = cluster.chain.sign_transfer(1, get_unix_time_ms().subtract_ms(1000));
    let others = [&valid[0], &forge_signature(&cluster.sign_transfer(1)), &expired];
    let transactions = valid.iter().chain(others).map(encode_hex).chain(["01".to_owned()]);
    let answer = client.submit_many(transactions.collect(), WAIT_MS).await;
    let outcomes = answer["outcomes"].as_array().unwrap();
    for (outcome, transaction) in outcomes.iter().zip(valid.iter().chain([&valid[0]])) {
        let block = &answer["blocks"][outcome["block_index"].as_u64().unwrap() as usize];
        let certificate = json!({
            "version": 1,
            "configurations": answer["configurations"],
            "block": block,
            "inclusion": outcome["inclusion"],
        });
        cluster.check_certificate(&json!({ "certificate": certificate }), transaction);
    }
    let codes: Vec<_> = outcomes[501..].iter().map(|outcome| &outcome["error"]["code"]).collect();
    assert_eq!(codes, ["invalid_signature", "expired", "malformed"]);
    let answer = client.get_answer(&format!("/v1/transactions/{}", expired.get_id())).await;
    assert_eq!(answer["status"], "expired");
    assert!(answer["message"].as_str().unwrap().contains("mistyped id"));
    cluster.check_statement(&answer, &Statement::Expired(expired.get_id()));
}

#[tokio::test]
async fn submission_without_waiting_is_checked_and_commits_after_the_client_leaves() {
    let cluster = Cluster::start_with_http(1, |_| {}).await;
    let (mut client, transfer) = (cluster.connect_http(0, None).await, cluster.sign_transfer(1));
    let path = format!("/v1/transactions/{}", transfer.get_id());
    assert_eq!(client.get_answer(&path).await, json!({ "status": "pending" }));
    let unregistered_transfer = Transaction::create(
        &PrivateKey::generate(),
        cluster.chain.context.chain_id,
        transfer.get_body().expiry_ms,
        transfer.get_body().operation.clone(),
    );
    assert_error(
        client.submit_transaction(&unregistered_transfer, 0).await,
        (422, "unknown_sender"),
        "registered",
    );
    let answer = cluster.connect_http(0, None).await.submit_transaction(&transfer, 0).await;
    assert_eq!(answer, (200, json!({ "status": "pending", "id": transfer.get_id() })));
    wait_until(async || client.get_answer(&path).await["status"] == "committed").await;
}

#[tokio::test]
async fn stream_resumes_at_another_validator_and_health_follows_the_quorum() {
    let mut cluster = Cluster::start_with_http(2, |_| {}).await;
    let path = "/v1/stream?first_height=2&include_events=true";
    let mut events = cluster.connect_http(0, None).await.read_events(path, None, 3).await;
    let last_id = events[2].0.clone();
    events.extend(cluster.connect_http(1, None).await.read_events(path, Some(&last_id), 2).await);
    for ((id, data), height) in events.iter().zip(2..) {
        assert_eq!(json!([id, data["block"]["header"]["height"]]), json!([height.to_string(), id]));
    }
    assert_eq!(events.len(), 5);

    let mut client = cluster.connect_http(0, None).await;
    cluster.stop_node(1);
    wait_until(async || client.get_json("/v1/time").await.0 == 503).await;
    for path in ["/v1/health", "/v1/stream", "/v1/blocks/latest"] {
        assert_error(client.get_json(path).await, (503, "unavailable"), "no recent commit");
    }
    assert_eq!(client.get_answer("/v1/status").await["is_current"], false);
    assert_eq!(
        client.get_answer("/v1/blocks/2").await["block"]["header"],
        events[0].1["block"]["header"]
    );
}

#[tokio::test]
async fn bad_requests_get_errors_that_name_the_cause() {
    let cluster =
        Cluster::start_with_http(1, |config| config.limits.max_http_connections = 1).await;
    let mut client = cluster.connect_http(0, None).await;
    let invalid = (400, "invalid_request");
    for (path, expected, cause) in [
        ("/v1/blocks/0", invalid, "height"),
        ("/v1/blocks/1?height=2", invalid, "duplicate field `height`"),
        ("/v1/blocks/latest?include_entry=true", invalid, "unknown field `include_entry`"),
        ("/v1/accounts/abc", invalid, "public_key"),
        ("/v1/accounts/%ff", invalid, "UTF-8"),
        ("/v1/auctions?after_cutoff_ms=1", invalid, "together"),
        ("/v1/blocks/18446744073709551615", (404, "height_not_reached"), "committed height"),
        ("/v2/status", (404, "not_found"), "/v2/status"),
        ("/v1/transactions", (405, "method_not_allowed"), "GET"),
    ] {
        assert_error(client.get_json(path).await, expected, cause);
    }
    let too_many = json!({ "transactions": vec![""; 10_001] }).to_string();
    for (path, body, cause) in [
        ("/v1/transactions", r#"{"transaction": "0g"}"#, "transaction"),
        ("/v1/transactions", r#"{"transaction": "", "wait_ms": 60001}"#, "wait_ms is 60001"),
        ("/v1/transactions", r#"{"transaction": ""} {}"#, "trailing"),
        ("/v1/transactions?wait_ms=0", r#"{"transaction": ""}"#, "fields of the body"),
        ("/v1/submissions", "[[]]", "must be an object"),
        ("/v1/submissions", &too_many, "the limit is 10000"),
    ] {
        assert_error(client.exchange_json("POST", path, body.to_owned()).await, invalid, cause);
    }
    let answer = client.exchange_json("POST", "/v1/submissions", " ".repeat((8 << 20) + 1)).await;
    assert_error(answer, (413, "body_too_large"), "the limit is 8388608");

    // A connection with a request in progress keeps its slot.
    let request = hyper::Request::get("/v1/stream").body(Default::default()).unwrap();
    let _stream = client.send_request(request).await;
    let mut excess = HttpClient::connect(cluster.get_http_address(0), None).await;
    assert_error(excess.get_json("/v1/status").await, (503, "overloaded"), "limit of 1 HTTP");
}

#[tokio::test]
async fn forgeries_and_replays_do_not_use_up_an_accounts_rate_limit() {
    let cluster =
        Cluster::start_with_http(1, |config| config.limits.max_account_transactions_per_second = 2)
            .await;
    let mut client = cluster.connect_http(0, None).await;
    let [first, second] = [(); 2].map(|()| cluster.sign_transfer(1));
    let forgeries = (0..50).map(|_| forge_signature(&cluster.sign_transfer(1)));
    let transactions = forgeries.chain(vec![first; 50]).chain([second]);
    let answer =
        client.submit_many(transactions.map(|item| encode_hex(&item)).collect(), WAIT_MS).await;
    assert_eq!(answer["outcomes"][100]["status"], "committed");

    let senders = std::iter::repeat_n(2, 200).chain([3]);
    let answer = client
        .submit_many(senders.map(|sender| encode_hex(&cluster.sign_transfer(sender))).collect(), 0)
        .await;
    let outcomes = answer["outcomes"].as_array().unwrap();
    let is_limited = |outcome: &&Value| outcome["error"]["code"] == "rate_limited";
    assert!(outcomes.iter().filter(is_limited).count() > 100);
    assert_eq!([&outcomes[0]["error"], &outcomes[200]["error"]], [&Value::Null; 2]);
    // The Rust client resends what the limit refuses.
    assert_eq!(cluster.commit_transfers(5).await.len(), 5);
}

#[tokio::test]
async fn both_ports_serve_tls_and_refuse_plaintext() {
    let directory = tempfile::tempdir().unwrap();
    let set_mode = |path: &std::path::Path, mode| {
        std::fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(mode)).unwrap()
    };
    let [trusted, untrusted] = ["trusted", "untrusted"].map(|name| {
        let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let [certificate_file, private_key_file] =
            ["pem", "key"].map(|extension| directory.path().join(name).with_extension(extension));
        std::fs::write(&certificate_file, certified.cert.pem()).unwrap();
        std::fs::write(&private_key_file, certified.signing_key.serialize_pem()).unwrap();
        set_mode(&private_key_file, 0o640);
        let error = dalton_client::tls::load_acceptor(&certificate_file, &private_key_file).err();
        assert!(error.is_some_and(|error| error.to_string().contains("chmod 600")));
        set_mode(&private_key_file, 0o600);
        TlsConfig { certificate_file, private_key_file }
    });
    let cluster = Cluster::start_with_http(1, |config| config.tls = Some(trusted.clone())).await;
    let tls = ClientTls::load_roots(&trusted.certificate_file).unwrap();
    let (mut https, transfer) =
        (cluster.connect_http(0, Some(&tls)).await, cluster.sign_transfer(1));
    cluster.check_certificate(&https.submit_transaction(&transfer, WAIT_MS).await.1, &transfer);

    let create_client = |tls| {
        let config = ClientConfig {
            tls,
            is_plaintext: true,
            ..ClientConfig::new(cluster.list_running_endpoints())
        };
        Client::new(cluster.chain.context.clone(), config).unwrap()
    };
    commit_transaction(&create_client(Some(tls)), cluster.sign_transfer(1)).await;
    commit_transaction(&cluster.create_client(), cluster.sign_transfer(1)).await;
    let wrong_roots = ClientTls::load_roots(&untrusted.certificate_file).unwrap();
    for (tls, cause) in [(None, "requires TLS"), (Some(wrong_roots), "invalid peer certificate")] {
        let error = create_client(tls).get_status(ValidatorIndex(0)).await.unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
    let failures = cluster.configurations.fetch_from_endpoints(cluster.list_running_endpoints());
    assert_eq!(failures.await, [""; 0]);

    let mut config = cluster.configs[0].clone();
    config.tls = Some(TlsConfig { private_key_file: untrusted.private_key_file, ..trusted });
    let error = dalton_node::init_node(&config).unwrap_err().to_string();
    assert!(error.contains("untrusted.key"), "{error}");
}

#[tokio::test]
async fn an_open_auction_is_unavailable_at_a_validator_that_is_not_current() {
    let mut cluster = Cluster::start_with_http(4, |_| {}).await;
    let cutoff_ms = get_unix_time_ms().add_ms(3_600_000);
    let auction_id = cluster.create_auction(&cluster.create_client(), cutoff_ms).await;
    let (mut client, path) =
        (cluster.connect_http(0, None).await, format!("/v1/auctions/{auction_id}"));
    wait_until(async || client.get_json(&format!("{path}/result")).await.0 == 409).await;
    (1..4).for_each(|index| cluster.stop_node(index));
    wait_until(async || client.get_json("/v1/health").await.0 == 503).await;
    for suffix in ["result", "demand", &format!("settlements/{}", "00".repeat(32))] {
        let (status, answer) = client.get_json(&format!("{path}/{suffix}")).await;
        assert!(matches!(status, 409 | 503), "{answer}");
    }
}

#[tokio::test]
async fn a_page_of_auctions_has_the_latest_cutoffs_in_descending_order() {
    let cluster = Cluster::start_with_http(4, |_| {}).await;
    let (client, now_ms) = (cluster.create_client(), get_unix_time_ms());
    let create_auction =
        |index: u64| cluster.create_auction(&client, now_ms.add_ms(3_600_000 - 1000 * index));
    let ids = futures_util::future::join_all((0..100).map(create_auction)).await;
    let block = client.get_block(None, false).await.unwrap();
    cluster.wait_for_height(0, block.certified.header.height).await;
    let (mut client, mut answer) = (cluster.connect_http(0, None).await, String::new());
    wait_until(async || {
        let (status, body) = client.get_json("/v1/auctions").await;
        answer = body.to_string();
        status == 200
    })
    .await;
    let offsets: Vec<_> = ids.iter().map(|id| answer.find(&id.to_string())).collect();
    let (listed, omitted) = offsets.split_at(dalton_client::protocol::PAGE_LENGTH);
    assert!(listed[0].is_some() && listed.is_sorted(), "{listed:?}");
    assert!(omitted.iter().all(Option::is_none), "{omitted:?}");
}

#[tokio::test]
async fn a_standby_refuses_a_bid_as_misdirected_and_accepts_a_transfer() {
    let cluster = Cluster::start_with_http(4, |_| {}).await;
    cluster.commit_update(&cluster.create_client(), vec![create_restake(3, 0)]).await;
    cluster.wait_for_status(3, |status| status.configuration_number == 1).await;
    let mut client = cluster.connect_http(3, None).await;
    let operation = Operation::WithdrawBid { auction_id: AuctionId::ZERO, bid_id: 1, version: 1 };
    let withdrawal = cluster.chain.sign_operation(1, get_unix_time_ms().add_ms(60_000), operation);
    let answer = client.submit_transaction(&withdrawal, WAIT_MS).await;
    assert_error(answer, (421, "misdirected"), "standby");
    assert_eq!(client.submit_transaction(&cluster.sign_transfer(1), WAIT_MS).await.0, 200);
}

#[tokio::test]
async fn certificates_omit_the_proofs_that_the_client_holds() {
    let cluster = Cluster::start_with_http(1, |_| {}).await;
    for port in [1, 2] {
        let (public_key, address) =
            (cluster.chain.account_keys[2].get_public_key(), format!("127.0.0.1:{port}"));
        let change = dalton_types::ConfigurationChange::SetArchive { public_key, address };
        cluster.commit_update(&cluster.create_client(), vec![change]).await;
    }
    let (mut client, transfer) = (cluster.connect_http(0, None).await, cluster.sign_transfer(1));
    let certificate =
        crate::harness::commit_transaction(&cluster.create_client(), transfer.clone()).await;
    let (id, sender) = (transfer.get_id(), transfer.get_body().sender);
    let complete = client.get_answer(&format!("/v1/transactions/{id}")).await;
    let all_proofs = complete["certificate"]["configurations"].as_array().unwrap();
    assert_eq!(all_proofs.len(), 2);
    for number in 0..4 {
        let expected = json!(all_proofs.get(number..).unwrap_or_default());
        let found =
            client.get_answer(&format!("/v1/transactions/{id}?known_configuration={number}")).await;
        assert_eq!(found["certificate"]["configurations"], expected);
        let body = json!({ "transaction": encode_hex(&transfer), "known_configuration": number });
        let (_, submitted) =
            client.exchange_json("POST", "/v1/transactions", body.to_string()).await;
        assert_eq!(submitted["certificate"], found["certificate"]);

        let cursor = certificate.block.header.time_ms.0;
        let path =
            format!("/v1/accounts/{sender}/stream?cursor={cursor}&known_configuration={number}");
        let request = hyper::Request::get(path).body(Default::default()).unwrap();
        let mut stream_client = cluster.connect_http(0, None).await;
        let mut body = stream_client.send_request(request).await.into_body();
        let mut text = String::new();
        while !text.contains("}\n\n") {
            let frame =
                crate::harness::await_with_timeout(http_body_util::BodyExt::frame(&mut body));
            text += str::from_utf8(frame.await.unwrap().unwrap().data_ref().unwrap()).unwrap();
        }
        let data = text.lines().find_map(|line| line.strip_prefix("data: ")).unwrap();
        let event: serde_json::Value = serde_json::from_str(data).unwrap();
        assert_eq!(event["entry"]["transaction"]["certificate"]["configurations"], expected);
    }
}
