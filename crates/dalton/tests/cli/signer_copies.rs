//! Copies of one transaction that different keys of its account have signed.

use dalton_client::protocol::Request;
use dalton_client::{Client, ClientConfig, NodeConnection, Outcome, TransactionState, files};
use dalton_types::{AccountKey, Authorization, Operation, PrivateKey, Signer, Transaction, encode};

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

#[test]
fn subsets_of_surplus_signatures_do_not_use_up_the_limits_of_their_account() {
    let (workspace, runtime) = (Workspace::new(), tokio::runtime::Runtime::new().unwrap());
    let testnet = workspace.start_testnet_with(
        1,
        |spec| spec.parameters.block_interval_ms = 1000,
        |config| config.limits.max_account_transactions_per_second = 100,
    );
    let (context, endpoints) =
        (testnet.get_layout().get_context(), testnet.get_layout().get_endpoints());
    let owner = files::load_private_key(&workspace.get_path("alice.key")).unwrap();
    let keys = [(); 8].map(|()| PrivateKey::generate());
    for public_key in keys.iter().map(Signer::get_public_key) {
        let key = AccountKey { public_key, scopes: None };
        workspace.execute_operation("alice.key", Operation::AddKey { key });
    }
    runtime.block_on(async {
        let client = Client::new(context.clone(), ClientConfig::new(endpoints.clone())).unwrap();
        let (expiry_ms, operation) = (
            client.get_cluster_time().await.unwrap().add_ms(30_000),
            Operation::SetThreshold { threshold: 1 },
        );
        let [template, next] = [(); 2]
            .map(|()| Transaction::create(&owner, context.chain_id, expiry_ms, operation.clone()));
        let signed = Transaction::sign_jointly(
            &keys.each_ref().map(|key| key as &dyn Signer),
            template.get_body().clone(),
        );
        let select_subset = |mask: u8| {
            let signatures =
                signed.iter_signatures().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
            Transaction::new(
                signed.get_body().clone(),
                Authorization::Keys(signatures.map(|it| it.1).collect()),
            )
        };
        let transactions: Vec<_> = (1..=u8::MAX).map(select_subset).chain([next]).collect();
        let mut connection =
            NodeConnection::open(context.clone(), &endpoints[0], None, None, None).await.unwrap();
        for (transaction, request_id) in transactions.iter().zip(1..) {
            let request = Request::Submit { request_id, transaction: encode(transaction).into() };
            connection.send_request(&request).await.unwrap();
        }
        let state = loop {
            match client.get_held_transaction(&transactions[255]).await.unwrap() {
                TransactionState::Pending => {
                    tokio::time::sleep(std::time::Duration::from_millis(100)).await
                }
                state => break state,
            }
        };
        assert!(matches!(state, TransactionState::Committed(_)), "the next transaction is refused");
    });
}
