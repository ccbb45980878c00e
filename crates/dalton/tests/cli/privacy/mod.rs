//! Private reads, on validator and archive processes with the default `read_access`.

mod archive_urls;
mod failing_signer;
pub mod fixture;
mod ladders;
mod revocation;
mod stalled_readers;
mod walk;

use dalton_client::protocol::{Audience, Query, ReadToken, Reply, Request};
use dalton_client::{Client, ClientConfig, Endpoint, NodeConnection, TransactionState};
use dalton_types::{PublicKey, Timestamp};

use self::fixture::{Fixture, send_http_request};
use crate::support::get_text;

#[test]
fn no_interface_shows_an_account_to_another_reader() {
    let fixture = Fixture::start();
    fixture.runtime.block_on(archive_urls::check_impersonation(&fixture));
    archive_urls::check_commands(&fixture);
    check_commands(&fixture);
    check_http_tokens(&fixture);
    walk::walk_http_routes(&fixture);
    walk::walk_operator_ports(&fixture);
    fixture.runtime.block_on(async {
        walk::walk_binary_requests(&fixture).await;
        check_connections(&fixture).await;
        check_held_transaction(&fixture).await;
    });
}

fn check_commands(fixture: &Fixture) {
    let Fixture { workspace, auction_ids: [id, other_id], .. } = fixture;
    let (alice, bid_id) = (fixture.get_account("alice"), fixture.transactions[0].get_id());
    let archive = format!("--archive {}", fixture.nodes[1].endpoint.address);
    for (command, readers) in [
        (format!("account get {alice}"), "alice auditor"),
        (format!("account statement {alice} --from 2000-01-01T00:00Z"), "alice auditor"),
        (format!("loan show --account {alice}"), "alice auditor"),
        (format!("loan show {}", fixture.loan_id), "alice operator auditor"),
        (format!("auction show {id} --bidder {alice}"), "alice operator auditor"),
        (format!("transaction get {bid_id}"), "alice operator auditor"),
        (format!("transaction get {bid_id} {archive}"), "alice operator auditor"),
        (format!("auction audit {id} --output READER.bin"), "operator auditor"),
        (format!("auction audit {other_id} --output other-READER.bin {archive}"), "rival auditor"),
    ] {
        workspace.assert_error(1, &command, "proves no key");
        for reader in ["alice", "bob", "operator", "rival", "auditor", "unregistered"] {
            let command = format!("{} --key {reader}.key", command.replace("READER", reader));
            match readers.contains(reader) {
                // The position and the result are public.
                is_reader if command.starts_with("transaction get") => {
                    let report = workspace.run_json(0, &command);
                    assert_eq!(report["transaction"].is_object(), is_reader, "{command}");
                    let has_secret = fixture.has_secret(report.to_string().as_bytes());
                    assert_eq!(has_secret, is_reader, "{command}");
                }
                true => drop(workspace.run_json(0, &command)),
                false => workspace.assert_error(1, &command, "access is denied"),
            }
        }
    }
    workspace.run_json(0, "account get alice.key");
    workspace.assert_error(7, &format!("auction show {other_id} --bidder alice.key"), "no bid");
    // Both auctions settle in one block.
    let has_secret = |name| fixture.has_secret(&std::fs::read(workspace.get_path(name)).unwrap());
    assert!(has_secret("auditor.bin"));
    assert!(!has_secret("other-auditor.bin") && !has_secret("other-rival.bin"));
}

fn check_http_tokens(fixture: &Fixture) {
    let path = format!("/v1/transactions/{}", fixture.transactions[0].get_id());
    let assert_answer = |node: usize, token: &str, expected| {
        let (_, body) = send_http_request(fixture.nodes[node].http_address, &path, Some(token));
        assert!(body.contains(expected), "{body}");
    };
    let options =
        ["--validator 0", &format!("--archive-key {}", fixture.nodes[1].key), "--validator 1"];
    for (audience, option) in options.into_iter().enumerate() {
        let report = fixture.workspace.run_json(0, &format!("token --key alice.key {option}"));
        for node in 0..2 {
            let expected = if node == audience { "committed" } else { "for another node" };
            assert_answer(node, &get_text(&report["token"]), expected);
        }
    }
    let sign_token =
        |reader, expiry_ms| fixture.sign_http_token(reader, &fixture.nodes[0], expiry_ms);
    assert_answer(0, &sign_token("alice", Some(Timestamp(1))), "has expired");
    assert_answer(0, &sign_token("alice", Some(Timestamp(u64::MAX))), "expires in more than");
    let [alice, bob] = ["alice", "bob"].map(|name| fixture.get_account(name).to_string());
    assert_answer(0, &sign_token("bob", None).replace(&bob, &alice), "signature is invalid");
    assert_answer(0, "no token", "malformed");
}

async fn check_connections(fixture: &Fixture) {
    let context = fixture.get_context();
    for node in &fixture.nodes {
        let token = ReadToken::sign(
            &context,
            &*fixture.load_reader("alice"),
            Audience::TlsSession([0; 32]),
        );
        let mut connection = fixture.open_connection(&node.endpoint, None).await;
        connection.send_request(&Request::Authenticate(token.into())).await.unwrap();
        let error = connection.read_reply().await.unwrap_err();
        assert!(error.to_string().contains("another node or connection"), "{error}");
    }
    let [validator, archive] = fixture.nodes.each_ref().map(|node| node.endpoint.clone());
    let command = format!("clock status --validator {} --plaintext", validator.validator);
    fixture.workspace.assert_error(1, &command, "requires TLS");
    let other_key = Some(PublicKey([1; 32]));
    let result = NodeConnection::open(context.clone(), &archive, other_key, None, None).await;
    assert!(result.is_err_and(|error| error.to_string().contains("not its key in the ledger")));
    let misplaced = Endpoint { validator: dalton_types::ValidatorIndex(1), ..validator };
    let result = NodeConnection::open(context, &misplaced, None, None, None).await;
    assert!(result.is_err_and(|error| error.to_string().contains("names validator 0")));
}

async fn check_held_transaction(fixture: &Fixture) {
    let endpoints = fixture.testnet.get_layout().get_endpoints();
    for archive_addresses in [Vec::new(), vec![fixture.nodes[1].endpoint.address.clone()]] {
        let config = ClientConfig { archive_addresses, ..ClientConfig::new(endpoints.clone()) };
        let client = Client::new(fixture.get_context(), config).unwrap();
        let state = client.get_held_transaction(&fixture.transactions[0]).await;
        assert!(matches!(state, Ok(TransactionState::Committed(_))), "{state:?}");
    }
    let mut connection = fixture.open_connection(&fixture.nodes[0].endpoint, None).await;
    let reply = connection.send_query(Query::Transaction(dalton_types::TransactionId::ZERO)).await;
    assert!(matches!(reply, Ok(Reply::Signed(_))), "an expiry needs no key: {reply:?}");
}
