//! The ledger holds no URLs, so only an address can say which archive's token a URL may get.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::mpsc;

use dalton_client::protocol::{
    MAX_TOKEN_LIFETIME_MS, NODE_KEY_HEADER, NODE_TIME_HEADER, Query, TOKEN_HEADER,
};
use dalton_client::{Client, ClientConfig, Endpoint, NodeConnection, read_system_time_ms};
use dalton_types::PublicKey;

use super::fixture::{Fixture, send_http_request};

/// Returns the URL of a server that claims `node_key` and a clock `lead_ms` ahead in every response, and
/// the tokens that it gets.
fn start_impersonator(node_key: PublicKey, lead_ms: u64) -> (String, mpsc::Receiver<String>) {
    let (listener, (sender, tokens)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let lines = BufReader::new(&socket).lines().map_while(Result::ok);
            for line in lines.take_while(|line| !line.is_empty()) {
                if let Some((TOKEN_HEADER, token)) = line.split_once(": ") {
                    let _ = sender.send(token.to_owned());
                }
            }
            let response = format!(
                "HTTP/1.0 401 Unauthorized\r\n{NODE_KEY_HEADER}: {node_key}\r\n\
                 {NODE_TIME_HEADER}: {}\r\n\r\n",
                read_system_time_ms().0 + lead_ms
            );
            let _ = socket.write_all(response.as_bytes());
        }
    });
    (url, tokens)
}

pub async fn check_impersonation(fixture: &Fixture) {
    let (archive, id) = (&fixture.nodes[1], fixture.transactions[0].get_id());
    let ((url, tokens), other_key) = (start_impersonator(archive.key, 0), PublicKey([1; 32]));
    let config = ClientConfig {
        archive_addresses: vec![format!("{url}#{other_key}"), url],
        reader: Some(fixture.load_reader("alice")),
        ..ClientConfig::new(Vec::new())
    };
    let client = Client::new(fixture.get_context(), config).unwrap();
    let lookup = tokio::spawn(async move { client.get_transaction(id).await });
    for _ in 0..3 {
        let token = tokens.recv_timeout(crate::support::TIMEOUT).unwrap();
        let path = format!("/v1/transactions/{id}");
        let (_, answer) = send_http_request(archive.http_address, &path, Some(&token));
        assert!(answer.contains("for another node"), "the captured token is accepted: {answer}");
    }
    lookup.abort();
    check_false_time(fixture).await;

    for (key, is_accepted) in [(archive.key, true), (other_key, false)] {
        let address = format!("{}#{key}", archive.endpoint.address);
        let endpoint = Endpoint::from_archive_address(address);
        match NodeConnection::open(fixture.get_context(), &endpoint, None, None, None).await {
            Ok(mut connection) => {
                assert!(is_accepted && connection.send_query(Query::Status).await.is_ok())
            }
            Err(error) => assert!(!is_accepted && error.to_string().contains("presents the key")),
        }
    }
}

async fn check_false_time(fixture: &Fixture) {
    let (key, id) = (fixture.nodes[1].key, fixture.transactions[0].get_id());
    let (url, tokens) = start_impersonator(key, 365 * MAX_TOKEN_LIFETIME_MS);
    let config = ClientConfig {
        archive_addresses: vec![format!("{url}#{key}")],
        reader: Some(fixture.load_reader("alice")),
        ..ClientConfig::new(Vec::new())
    };
    let client = Client::new(fixture.get_context(), config).unwrap();
    let lookup = tokio::spawn(async move { client.get_transaction(id).await });
    for _ in 0..3 {
        let token = tokens.recv_timeout(crate::support::TIMEOUT).unwrap();
        let path = format!("/v1/transactions/{id}");
        let (is_accepted, answer) =
            send_http_request(fixture.nodes[1].http_address, &path, Some(&token));
        assert!(is_accepted, "the token is not valid now: {answer}");
    }
    lookup.abort();
}

pub fn check_commands(fixture: &Fixture) {
    let (archive, id) = (&fixture.nodes[1], fixture.transactions[0].get_id());
    let command =
        format!("transaction get {id} --key alice.key --archive http://{}", archive.http_address);
    fixture.workspace.assert_error(1, &command, "#ARCHIVE_KEY");
    fixture.workspace.run_json(0, &format!("{command}#{}", archive.key));
}
