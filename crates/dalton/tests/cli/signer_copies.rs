//! Copies of one transaction that different keys of its account have signed.

use dalton_client::protocol::Request;
use dalton_client::{Client, ClientConfig, NodeConnection, Outcome, TransactionState, files};
use dalton_types::{AccountKey, Operation, PrivateKey, Signer, Transaction, encode};

use crate::support::{Workspace, wait_until};

#[test]
fn a_held_copy_that_loses_its_authority_displaces_no_authorized_one() {
    let (workspace, runtime) = (Workspace::new(), tokio::runtime::Runtime::new().unwrap());
    // No block commits between the three submissions.
    let testnet =
        workspace.start_testnet_with(1, |spec| spec.parameters.block_interval_ms = 2000, |_| {});
    let (context, endpoints) =
        (testnet.get_layout().get_context(), testnet.get_layout().get_endpoints());
    let client = runtime.block_on(async {
        Client::new(context.clone(), ClientConfig::new(endpoints.clone())).unwrap()
    });
    let owner = files::load_private_key(&workspace.get_path("alice.key")).unwrap();
    let removed_key = PrivateKey::generate();
    let public_key = removed_key.get_public_key();
    let key = AccountKey { public_key, scopes: None };
    workspace.execute_operation("alice.key", Operation::AddKey { key });

    let expiry_ms = runtime.block_on(client.get_cluster_time()).unwrap().add_ms(7000);
    let [removal, template] =
        [Operation::RemoveKey { public_key }, Operation::SetThreshold { threshold: 1 }]
            .map(|operation| Transaction::create(&owner, context.chain_id, expiry_ms, operation));
    let copies = [&removed_key, &owner]
        .map(|key| Transaction::sign_jointly(&[key], template.get_body().clone()));
    let connection = NodeConnection::open(context.clone(), &endpoints[0], None, None, None);
    let mut connection = runtime.block_on(connection).unwrap();
    for (transaction, request_id) in [&removal, &copies[0], &copies[1]].into_iter().zip(0..) {
        let request = Request::Submit { request_id, transaction: encode(transaction).into() };
        runtime.block_on(connection.send_request(&request)).unwrap();
    }
    let is_committed = |transaction: &Transaction| {
        let get_state = || runtime.block_on(client.get_held_transaction(transaction)).unwrap();
        wait_until("it commits or expires", || !matches!(get_state(), TransactionState::Pending));
        matches!(get_state(), TransactionState::Committed(_))
    };
    assert!(is_committed(&removal));
    assert!(is_committed(&copies[1]), "the authorized copy is not committed");
}

#[test]
fn a_client_reports_no_refusal_of_an_unauthorized_copy_for_the_authorized_one() {
    let workspace = Workspace::new();
    let testnet = workspace.start_testnet(1);
    let (context, endpoints) =
        (testnet.get_layout().get_context(), testnet.get_layout().get_endpoints());
    let owner = files::load_private_key(&workspace.get_path("alice.key")).unwrap();
    let outcome = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(context.clone(), ClientConfig::new(endpoints)).unwrap();
        let template = client.create_transaction(&owner, Operation::SetThreshold { threshold: 1 });
        let body = template.await.unwrap().get_body().clone();
        let [unauthorized, authorized] = [&PrivateKey::generate(), &owner]
            .map(|key| client.submit(Transaction::sign_jointly(&[key], body.clone())));
        tokio::join!(biased; unauthorized, authorized).1
    });
    assert!(matches!(outcome, Ok(Outcome::Committed(_))), "{outcome:?}");
}
