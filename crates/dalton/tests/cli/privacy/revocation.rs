use std::sync::Arc;

use dalton_client::protocol::{MAX_STATEMENT_ENTRIES_PER_PAGE, Query, QueryError, Reply, Request};
use dalton_client::{Client, ClientConfig, NodeConnection, Outcome, files};
use dalton_types::{
    AccountKey, AccountSigner, Height, MAX_MEMO_BYTES, Operation, Scopes, Signer, Timestamp,
};

use super::fixture::{
    describe_validator, open_http_response, send_http_request, start_archive, wait_for_archive,
};
use crate::support::{Workspace, get_text};

#[test]
fn a_removed_key_stops_reading_at_the_block_that_removes_it() {
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet_with(
        1,
        |spec| spec.parameters.operator_controls = Some(Default::default()),
        |config| config.read_access = None,
    );
    let nodes = [describe_validator(&testnet), start_archive(&workspace, &mut testnet)];
    let commit_operation = |operation| {
        let entry = workspace.execute_operation("alice.key", operation);
        assert!(entry.result.is_success(), "{entry:?}");
        let report =
            workspace.run_json(0, &format!("transaction get {} --key alice.key", entry.id));
        (entry.id, Height(report["height"].as_u64().unwrap()))
    };
    let public_key = workspace.generate_key("reader.key").parse().unwrap();
    let scopes = Some(Scopes { read: true, ..Scopes::default() });
    let (id, height) =
        commit_operation(Operation::AddKey { key: AccountKey { public_key, scopes } });
    wait_for_archive(&workspace, "stored_height", height);

    let tokens =
        ["--validator 0".to_owned(), format!("--archive-key {}", nodes[1].key)].map(|node| {
            let command = format!("token --key reader.key --account alice.key {node}");
            get_text(&workspace.run_json(0, &command)["token"])
        });
    let assert_answers = |expected| {
        for (node, token) in nodes.iter().zip(&tokens) {
            let path = format!("/v1/transactions/{id}");
            let (_, answer) = send_http_request(node.http_address, &path, Some(token));
            assert!(answer.contains(expected), "{}: {answer}", node.endpoint);
        }
    };
    assert_answers("committed");
    let owner = files::load_private_key(&workspace.get_path("alice.key")).unwrap();
    let path = format!("/v1/accounts/{}/stream?cursor=0", owner.get_public_key());
    let mut stream = open_http_response(nodes[0].http_address, &path, Some(&tokens[0]));
    assert!(stream.any(|line| line.contains(&id.to_string())));

    let (removal_id, removal_height) = commit_operation(Operation::RemoveKey { public_key });
    wait_for_archive(&workspace, "followed_height", removal_height);
    assert_answers("forbidden");
    let last_data = stream.filter(|line| {
        assert!(!line.contains(&removal_id.to_string()), "the stream has delivered the removal");
        line.starts_with("data:")
    });
    assert!(last_data.last().unwrap().contains("forbidden"));
}

#[test]
fn a_query_that_waits_for_its_client_is_denied_after_the_removal_of_its_key() {
    // The replies exceed the buffers of both sockets several times.
    const TRANSFER_COUNT: usize = 200;
    const QUERY_COUNT: u64 = 60;
    let workspace = Workspace::new();
    let mut testnet = workspace.start_testnet_with(
        1,
        |spec| spec.parameters.operator_controls = Some(Default::default()),
        |config| config.read_access = None,
    );
    let archive = start_archive(&workspace, &mut testnet);
    let (runtime, layout) = (tokio::runtime::Runtime::new().unwrap(), testnet.get_layout());
    let owner = files::load_private_key(&workspace.get_path("alice.key")).unwrap();
    let account = owner.get_public_key();
    let public_key = workspace.generate_key("reader.key").parse().unwrap();
    let commit_operations = |operation: Operation, count| {
        runtime.block_on(async {
            let config = ClientConfig::new(layout.get_endpoints());
            let client = Client::new(layout.get_context().clone(), config).unwrap();
            let commit_operation = async |_| {
                let transaction = client.create_transaction(&owner, operation.clone()).await;
                let outcome = client.submit(transaction.unwrap()).await;
                let Ok(Outcome::Committed(certificate)) = outcome else { panic!("{outcome:?}") };
                assert!(certificate.inclusion.entry.result.is_success(), "{certificate:?}");
                certificate.block.header.height
            };
            let heights = futures_util::future::join_all((0..count).map(commit_operation)).await;
            heights.into_iter().max().unwrap()
        })
    };
    let scopes = Some(Scopes { read: true, ..Scopes::default() });
    commit_operations(Operation::AddKey { key: AccountKey { public_key, scopes } }, 1);
    let memo = vec![0; MAX_MEMO_BYTES];
    let transfer = Operation::Transfer { recipient: account, amount_cents: 1, memo };
    wait_for_archive(&workspace, "stored_height", commit_operations(transfer, TRANSFER_COUNT));

    let key = files::load_private_key(&workspace.get_path("reader.key")).unwrap();
    let reader: Arc<dyn Signer> = Arc::new(AccountSigner { account, key: Arc::new(key) });
    let query = Query::AccountStatement {
        account,
        start: Timestamp(0).into(),
        end_ms: Timestamp(u64::MAX),
        max_entry_count: MAX_STATEMENT_ENTRIES_PER_PAGE,
    };
    let mut connection = runtime.block_on(async {
        let context = layout.get_context().clone();
        let connection = NodeConnection::open(context, &archive.endpoint, None, None, Some(reader));
        let mut connection = connection.await.unwrap();
        for request_id in 0..QUERY_COUNT {
            connection.send_request(&Request::Query { request_id, query }).await.unwrap();
        }
        let reply = connection.read_reply().await.unwrap();
        assert!(matches!(reply, Reply::AccountStatement(_)), "{reply:?}");
        connection
    });
    let removal_height = commit_operations(Operation::RemoveKey { public_key }, 1);
    wait_for_archive(&workspace, "followed_height", removal_height);
    let replies = (1..QUERY_COUNT).map(|_| runtime.block_on(connection.read_reply()).unwrap());
    let is_denied = |reply: Reply| matches!(reply, Reply::Failed(QueryError::Denied(_)));
    let denials: Vec<_> = replies.map(is_denied).collect();
    assert!(denials.is_sorted() && denials.contains(&true), "{denials:?}");
}
