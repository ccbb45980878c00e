//! Sends every request as every reader. The routes come from the OpenAPI description and the binary
//! requests are checked against the decoders, so a new one is walked or fails the test.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_client::Endpoint;
use dalton_client::protocol::*;
use dalton_types::{Digest, Height, Timestamp, encode};
use serde_json::Value;

use super::fixture::{Fixture, send_http_request};

const OTHER_READERS: [Option<&str>; 4] = [None, Some("unregistered"), Some("bob"), Some("rival")];

pub fn walk_http_routes(fixture: &Fixture) {
    let (_, response) = send_http_request(fixture.nodes[0].http_address, "/v1/openapi.json", None);
    let description: Value =
        serde_json::from_str(&response[response.find('{').unwrap()..]).unwrap();
    let mut private_routes = BTreeSet::new();
    for (route, methods) in description["paths"].as_object().unwrap() {
        let Some(parameters) = methods["get"]["parameters"].as_array() else {
            assert!(
                ["/v1/transactions", "/v1/submissions"].contains(&&**route),
                "{route} is not walked"
            );
            continue;
        };
        let mut has_succeeded = false;
        for (path, node) in list_paths(fixture, route, parameters)
            .iter()
            .flat_map(|path| fixture.nodes.iter().map(move |node| (path, node)))
        {
            let send_as = |reader: Option<&str>| {
                let token = reader.map(|reader| fixture.sign_http_token(reader, node, None));
                send_http_request(node.http_address, path, token.as_deref())
            };
            for reader in OTHER_READERS {
                let (is_success, answer) = send_as(reader);
                // A balance or a statement's line does not name its account.
                let reads_account = is_success && route.starts_with("/v1/accounts/");
                assert!(
                    !reads_account && !fixture.has_secret(answer.as_bytes()),
                    "{reader:?} reads {path}: {answer}"
                );
            }
            let (is_success, answer) = send_as(Some("auditor"));
            has_succeeded |= is_success;
            private_routes.extend(fixture.has_secret(answer.as_bytes()).then_some(route));
        }
        assert!(has_succeeded, "no request for {route} succeeds, even for an auditor");
    }
    assert!(private_routes.len() >= 12, "the auditor finds the account only at {private_routes:?}");
}

/// Returns a path for each combination of the parameters' values.
pub fn list_paths(fixture: &Fixture, route: &str, parameters: &[Value]) -> Vec<String> {
    fn format_all(values: impl IntoIterator<Item: ToString>) -> Vec<String> {
        values.into_iter().map(|value| value.to_string()).collect()
    }
    parameters.iter().fold(vec![format!("{route}?")], |paths, parameter| {
        let (name, is_in_path) = (parameter["name"].as_str().unwrap(), parameter["in"] == "path");
        let values = match name {
            _ if parameter["schema"]["type"] == "boolean" => format_all([false, true]),
            "public_key" | "bidder" => format_all([fixture.get_account("alice")]),
            // The auctioneer of the second gets an empty list, which repeats the query.
            "auction_id" if route.contains("/bids/") => format_all([fixture.auction_ids[0]]),
            "auction_id" => format_all(fixture.auction_ids),
            "loan_id" => format_all([fixture.loan_id]),
            "id" => format_all(fixture.transactions.iter().map(|it| it.get_id())),
            "height" if !is_in_path => return paths,
            "opening_balance_cents" | "known_configuration" => return paths,
            "height" | "first_height" => format_all(&fixture.heights),
            "time_ms" | "cursor" | "start_ms" | "skipped_count" | "first_index" => format_all([0]),
            "bidder_list" => format_all([0]),
            "end_ms" => format_all([u64::MAX]),
            _ if name.starts_with("after") => return paths,
            _ => panic!("parameter {name} of {route} has no values in this test"),
        };
        let apply_value = |path: &String, value: &String| match is_in_path {
            true => path.replace(&format!("{{{name}}}"), value),
            false => format!("{path}&{name}={value}"),
        };
        paths.iter().flat_map(|path| values.iter().map(|value| apply_value(path, value))).collect()
    })
}

pub fn walk_operator_ports(fixture: &Fixture) {
    for node in &fixture.nodes {
        let (_, not_found) = send_http_request(node.operator_address, "/", None);
        let words = not_found.split_once("the paths are").unwrap().1.split([' ', ',']);
        for path in words.filter(|word| word.starts_with('/')) {
            let (is_success, answer) = send_http_request(node.operator_address, path, None);
            assert!(is_success || path != "/metrics", "{answer}");
            assert!(!fixture.has_secret(answer.as_bytes()), "{answer}");
            assert!(!answer.replace("bond_cents", "").contains("cents"), "{answer}");
        }
    }
}

pub async fn walk_binary_requests(fixture: &Fixture) {
    let mut private_count = 0;
    for node in &fixture.nodes {
        let mut url =
            Endpoint { address: format!("http://{}", node.http_address), ..node.endpoint };
        url.address.extend(url.is_archive().then(|| format!("#{}", node.key)));
        for endpoint in [&node.endpoint, &url] {
            for index in 0..list_requests(fixture, Height(0)).len() {
                let send_as = async |reader, request: &Request| {
                    let mut connection = fixture.open_connection(endpoint, reader).await;
                    connection.send_request(request).await.unwrap();
                    connection.read_reply().await.unwrap()
                };
                let status =
                    send_as(None, &Request::Query { request_id: 0, query: Query::Status }).await;
                let Reply::Status(status) = status else { panic!("{status:?}") };
                let request = list_requests(fixture, status.committed_height).swap_remove(index);
                // The replies to these do not name the account.
                let must_be_denied = matches!(
                    request,
                    Request::StreamData { .. }
                        | Request::Query {
                            query: Query::Clearance { .. } | Query::BookedBalance { .. },
                            ..
                        }
                );
                for reader in OTHER_READERS {
                    let reply = send_as(reader, &request).await;
                    let is_denied = matches!(reply, Reply::Failed(QueryError::Denied(_)));
                    assert!(
                        is_denied || !(must_be_denied || fixture.has_secret(&encode(&reply))),
                        "{reader:?} reads {request:?} at {endpoint}: {reply:?}"
                    );
                }
                let reply = send_as(Some("auditor"), &request).await;
                private_count += usize::from(fixture.has_secret(&encode(&reply)));
            }
        }
    }
    assert!(private_count >= 60, "the auditor finds the account in only {private_count} replies");
}

/// Returns every request that reads. `height` is for the state.
pub fn list_requests(fixture: &Fixture, height: Height) -> Vec<Request> {
    let (alice, [auction_id, _]) = (fixture.get_account("alice"), fixture.auction_ids);
    let (start_ms, end_ms) = (Timestamp(0), Timestamp(u64::MAX));
    let state_queries = [
        StateQuery::SealedAuction(auction_id),
        StateQuery::SealedAuctions { after: None },
        StateQuery::Loan(fixture.loan_id),
        StateQuery::Loans { account: alice, after: None },
        StateQuery::OpenBids { auction_id, bidder: alice },
        StateQuery::AccountProfile(alice),
        StateQuery::MoneySupply,
        StateQuery::Upgrade,
        StateQuery::BookedBalance(alice),
        StateQuery::HeldCutoffs,
        StateQuery::StoredBids { auction_id, bidder: alice },
        StateQuery::AccountLimits(alice),
        StateQuery::CreditLines { auctioneer: alice, after: None },
        StateQuery::CreditLine { auctioneer: alice, bidder_list: 0, bidder: alice },
    ];
    let mut queries = vec![
        Query::Status,
        Query::ClockStatus,
        Query::ReplicationStatus,
        Query::Archives,
        Query::ArchiveStatus,
        Query::Configurations { after_number: 0 },
        Query::BlockAt { time_ms: start_ms },
        Query::Account { public_key: alice, height },
        Query::Auction { auction_id, height },
        Query::BookedBalance { account: alice, time_ms: start_ms },
        Query::Clearance { reader: Reader { account: alice, key: alice }, min_height: height },
    ];
    queries.extend(state_queries.map(|query| Query::State { query, height }));
    queries.extend(["alice", "bob", "rival"].map(|name| Query::AccountStatement {
        account: fixture.get_account(name),
        start: start_ms.into(),
        end_ms,
        max_entry_count: MAX_STATEMENT_ENTRIES_PER_PAGE,
    }));
    for auction_id in fixture.auction_ids {
        queries.push(Query::AuctionHistory { auction_id, last_height: None });
        queries.extend(
            fixture
                .heights
                .iter()
                .map(|&height| Query::AuctionHistory { auction_id, last_height: Some(height) }),
        );
        queries.extend(
            [None, Some(alice), Some(fixture.get_account("bob"))]
                .map(|bidder| Query::AuctionOutcome { auction_id, final_height: None, bidder }),
        );
    }
    for id in fixture.transactions.iter().map(|transaction| transaction.get_id()) {
        queries.push(Query::Transaction(id));
        queries.extend(
            [Digest::ZERO, id.get_body_hash()].map(|proof| Query::HeldTransaction { id, proof }),
        );
    }
    let mut selections = vec![
        DataSelection::Snapshot { height },
        DataSelection::FirstRecord,
        DataSelection::IntactBlocks { start_ms, end_ms },
        DataSelection::PrunableRanges,
    ];
    let mut requests = Vec::from(["alice", "bob", "rival"].map(|name| Request::StreamAccount {
        request_id: 0,
        account: fixture.get_account(name),
        start: start_ms.into(),
        end_ms: None,
    }));
    for &height in &fixture.heights {
        selections.push(DataSelection::Blocks { first_height: height });
        queries
            .extend([None, Some(0)].map(|first_index| Query::BlockContent { height, first_index }));
        for include_entries in [false, true] {
            queries.push(Query::Block { height: Some(height), include_entries });
            requests.push(Request::StreamBlocks {
                request_id: 0,
                first_height: height,
                include_entries,
            });
        }
    }
    requests.extend(queries.iter().map(|&query| Request::Query { request_id: 0, query }));
    requests.extend(
        selections.iter().map(|&selection| Request::StreamData { request_id: 0, selection }),
    );
    let missing_tags = [
        list_missing_tags(&queries),
        list_missing_tags(&state_queries),
        list_missing_tags(&selections),
    ];
    assert!(
        missing_tags.iter().all(Vec::is_empty),
        "these variants are not walked: {missing_tags:?}"
    );
    assert_eq!(
        list_missing_tags(&requests),
        [0, 3, 5],
        "only submissions and `Authenticate` read nothing"
    );
    requests
}

/// Returns the tags of the enumeration's variants that `samples` lacks.
fn list_missing_tags<T: BorshSerialize + BorshDeserialize>(samples: &[T]) -> Vec<u8> {
    let is_variant = |&tag: &u8| {
        !T::try_from_slice(&[tag]).is_err_and(|error| error.to_string().contains("variant tag"))
    };
    let sampled_tags = BTreeSet::from_iter(samples.iter().map(|sample| encode(sample)[0]));
    (0..=u8::MAX).filter(is_variant).filter(|tag| !sampled_tags.contains(tag)).collect()
}
