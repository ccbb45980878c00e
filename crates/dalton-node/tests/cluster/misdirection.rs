//! Clients whose only endpoint is not that of a voting validator.

use std::time::Duration;

use dalton_client::protocol::ARCHIVE_INDEX;
use dalton_client::{Client, ClientConfig, Endpoint, LookupError, UndeterminedCause};
use dalton_types::*;

use crate::harness::{Cluster, commit_transaction, get_unix_time_ms, wait_until};
use crate::membership::create_restake;

async fn assert_misdirected(cluster: &Cluster, client: &Client, expected_cause: &str) {
    let operation = Operation::WithdrawBid { auction_id: AuctionId::ZERO, bid_id: 1, version: 1 };
    let withdrawal = cluster.chain.sign_operation(1, get_unix_time_ms().add_ms(60_000), operation);
    let result = tokio::time::timeout(Duration::from_secs(50), client.submit(withdrawal)).await;
    let cause = result.expect("the submission ends without a deadline").unwrap_err().cause;
    assert!(matches!(cause, UndeterminedCause::Misdirected { .. }), "{cause}");
    assert!(cause.to_string().contains(expected_cause), "{cause}");
    let error = client.get_sealed_auction(AuctionId::ZERO).await.unwrap_err();
    assert!(matches!(error, LookupError::Misdirected { .. }), "{error}");
    assert!(error.to_string().contains(expected_cause), "{error}");
}

#[tokio::test]
async fn a_client_names_the_role_of_its_only_endpoint_and_stops_waiting() {
    let cluster = Cluster::start_with_http(4, |_| {}).await;
    let create_client = |validator| {
        let address = format!("http://{}", cluster.get_http_address(3));
        let config = ClientConfig::new(vec![Endpoint { validator, address }]);
        Client::new(cluster.chain.context.clone(), config).unwrap()
    };
    assert_misdirected(&cluster, &create_client(ARCHIVE_INDEX), "archive").await;

    let (operator, index) = (cluster.create_client(), ValidatorIndex(3));
    cluster.commit_update(&operator, vec![create_restake(3, 0)]).await;
    cluster.wait_for_status(3, |status| status.configuration_number == 1).await;
    let client = create_client(index);
    assert_misdirected(&cluster, &client, "standby").await;
    commit_transaction(&client, cluster.sign_transfer(1)).await;

    let bond_recipient = cluster.chain.account_keys[2].get_public_key();
    let removal = ConfigurationChange::RemoveValidator { index, bond_recipient };
    // A removed validator exits, so the client must be following it to learn of the removal.
    let mut stream = client.stream_blocks(Height(1), false);
    let follow_blocks = async { while stream.read_block().await.is_ok() {} };
    let remove_validator = async {
        cluster.commit_update(&operator, vec![removal]).await;
        wait_until(async || {
            client.get_known_configurations().get_latest().configuration_number == 2
        })
        .await;
    };
    tokio::select! { () = follow_blocks => {}, () = remove_validator => {} }
    assert_misdirected(&cluster, &client, "removed").await;
}
