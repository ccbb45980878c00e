use std::ops::RangeInclusive;

use dalton_client::BlockStream;
use dalton_types::{Configuration, Height, ValidatorAddresses};
use tokio::net::TcpListener;

use crate::lookups::{BLOCK_FORGERIES, forge_blocks};
use crate::mock::*;

async fn assert_blocks(cluster: &Cluster, stream: &mut BlockStream, heights: RangeInclusive<u64>) {
    for height in heights {
        let block = await_with_timeout(stream.read_block()).await;
        assert_eq!(block.ok(), cluster.ledger.get_block(Height(height), true));
    }
}

#[tokio::test]
async fn stream_resumes_at_another_validator_without_a_gap_or_repeat() {
    let faults = BLOCK_FORGERIES.map(forge_blocks);
    for fault in [Fault::Disconnect, Fault::Silence].into_iter().chain(faults) {
        let cluster = Cluster::start(&[1; 4]).await;
        cluster.ledger.commit_empty_blocks(4);
        let mut stream = cluster.create_client().stream_blocks(Height(2), true);
        assert_blocks(&cluster, &mut stream, 2..=4).await;
        cluster.mocks[0].set_fault(fault);
        (0..20).for_each(|_| cluster.ledger.commit_block(&[cluster.sign_transfer(9000)]));
        assert_blocks(&cluster, &mut stream, 5..=24).await;
        assert!(cluster.mocks[1].get_connection_count() > 0);
    }
}

#[tokio::test]
async fn stream_rejects_a_certified_block_that_does_not_extend_the_chain() {
    let cluster = Cluster::start_with_faulty_entry(forge_blocks(|mock, block| {
        let mut parent = mock.ledger.chain.context.genesis_header.clone();
        parent.time_ms = parent.time_ms.add_ms(1);
        let record = mock.ledger.chain.commit_block(&parent, Vec::new()).record;
        *block = dalton_client::protocol::Block::from_record(&record, Some(Vec::new()));
    }))
    .await;
    cluster.ledger.commit_empty_blocks(2);
    let mut stream = cluster.create_client().stream_blocks(Height(0), true);
    assert_blocks(&cluster, &mut stream, 1..=2).await;
}

/// The old address accepts connections and never answers.
#[tokio::test]
async fn a_query_follows_a_moved_validator_while_its_old_address_is_silent() {
    let mut cluster = Cluster::start(&[1; 4]).await;
    let old_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = &mut cluster.config.endpoints[3];
    let (validator, old_address) = (endpoint.validator, old_listener.local_addr().unwrap());
    let address = std::mem::replace(&mut endpoint.address, old_address.to_string());
    let mut configuration =
        Configuration { number: 1, ..cluster.ledger.chain.context.get_configuration() };
    configuration.validators[3].as_mut().unwrap().addresses =
        Some(ValidatorAddresses { peer: address.clone(), client: address });
    cluster.ledger.commit_empty_blocks(1);
    cluster.ledger.publish_configuration(configuration);
    // By default a client connects to every endpoint at its first lookup.
    cluster.config.round_trips.clear();
    let client = cluster.create_client();
    await_with_timeout(async { while client.get_current_configurations().await.is_err() {} }).await;
    client.get_status(validator).await.unwrap();
}

/// The endpoint has the validator's new address, and the ledger still has its old one.
#[tokio::test]
async fn a_stream_uses_the_endpoint_of_a_moved_validator() {
    const MAX_ATTEMPT_COUNT: usize = 5;
    let cluster = Cluster::start(&[1]).await;
    let old_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let old_address = old_listener.local_addr().unwrap().to_string();
    let mut configuration =
        Configuration { number: 1, ..cluster.ledger.chain.context.get_configuration() };
    configuration.validators[0].as_mut().unwrap().addresses =
        Some(ValidatorAddresses { peer: old_address.clone(), client: old_address });
    cluster.ledger.commit_empty_blocks(1);
    cluster.ledger.publish_configuration(configuration);
    let client = cluster.create_client();
    await_with_timeout(async { while client.get_current_configurations().await.is_err() {} }).await;

    let close_connections = async {
        for _ in 0..MAX_ATTEMPT_COUNT {
            old_listener.accept().await.unwrap();
        }
    };
    let mut stream = client.stream_blocks(Height(1), true);
    tokio::select! {
        () = assert_blocks(&cluster, &mut stream, 1..=1) => {}
        () = close_connections => panic!("the stream connects only to the address on the ledger"),
    }
}
