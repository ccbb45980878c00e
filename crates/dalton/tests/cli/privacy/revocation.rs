use dalton_types::{AccountKey, Height, Operation, Scopes};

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
    let mut stream = open_http_response(
        nodes[0].http_address,
        "/v1/stream?include_entries=true",
        Some(&tokens[0]),
    );
    assert!(stream.any(|line| line == "event: block"));

    let (_, removal_height) = commit_operation(Operation::RemoveKey { public_key });
    wait_for_archive(&workspace, "followed_height", removal_height);
    assert_answers("forbidden");
    let last_data = stream.filter(|line| {
        let height = line.strip_prefix("id: ").map(|text| Height(text.parse().unwrap()));
        assert!(height < Some(removal_height), "the stream has delivered block {height:?}");
        line.starts_with("data:")
    });
    assert!(last_data.last().unwrap().contains("forbidden"));
}
