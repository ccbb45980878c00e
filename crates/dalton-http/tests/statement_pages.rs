//! Statement pages of a chain with many configurations.

use std::net::TcpListener;
use std::sync::Arc;

use dalton_client::SharedConfigurations;
use dalton_client_protocol::{PageBuilder, Query, Reply};
use dalton_http::{AdapterConfig, AdapterRequest, AdapterServer};
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::{
    Batch, BlockHeader, CertifiedHeader, CommitProof, ConfigurationChange, ConfigurationProof,
    ConfigurationUpdate, Phase, PublicKey, Signer, ValidatorIndex, View,
};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;

const TRANSFER_COUNT: usize = 256;

/// Returns the proof of the next configuration, and a header from which its blocks can descend.
fn change_configuration(chain: &mut TestChain) -> (ConfigurationProof, BlockHeader) {
    let context = chain.context.clone();
    let block_interval_ms = context.parameters.block_interval_ms + 1;
    let changes = vec![ConfigurationChange::SetBlockInterval { block_interval_ms }];
    let update = ConfigurationUpdate { configuration_hash: context.configuration_hash, changes };
    let next = context.apply_update(&update).unwrap();
    let header = BlockHeader {
        epoch: context.epoch,
        configuration_hash: context.configuration_hash,
        next_configuration_hash: next.configuration_hash,
        ends_epoch: true,
        ..context.genesis_header.clone()
    };
    let votes =
        chain.sign_quorum(Phase::Commit, &header, View(1), context.validators.iter_indexes());
    let parent = BlockHeader {
        configuration_hash: next.configuration_hash,
        ends_epoch: false,
        ..header.clone()
    };
    let proof = CommitProof { descendants: Vec::new(), votes: votes.into() };
    let proof = ConfigurationProof {
        block: CertifiedHeader { header, proof },
        configuration: next.get_configuration(),
    };
    chain.context = proof.verify(&context).unwrap().into();
    (proof, parent)
}

#[tokio::test]
async fn a_statement_with_many_configuration_proofs_has_shorter_pages_and_every_entry() {
    let mut chain = TestChain::new(&[1; 64], 2);
    let configurations = SharedConfigurations::new(chain.context.clone());
    let (proofs, parents): (Vec<_>, Vec<_>) =
        (0..40).map(|_| change_configuration(&mut chain)).unzip();
    configurations.append_proofs(&proofs).unwrap();
    let transfers = Vec::from_iter(
        (0..TRANSFER_COUNT).map(|_| chain.sign_transfer(1, GENESIS_TIME_MS.add_ms(5000))),
    );
    let batch = Batch::new(ValidatorIndex(1), GENESIS_TIME_MS.add_ms(1), &transfers);
    let block = chain.commit_block(&parents[parents.len() - 1], vec![Arc::new(batch)]);
    let (adapter, mut requests) = AdapterServer::new(AdapterConfig {
        node_key: PublicKey::ZERO,
        genesis: chain.genesis.clone(),
        configurations,
        validator: ValidatorIndex(0),
        regions: Default::default(),
        max_connections: 16,
        origins: Default::default(),
        tls: None,
    });
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(adapter.serve_http(listener, Handle::current()));
    tokio::spawn(async move {
        while let Some((AdapterRequest::Query { query, reply_sender, .. }, origin)) =
            requests.recv().await
            && let Query::AccountStatement { account, start, end_ms, max_entry_count } = query
        {
            let mut page = PageBuilder::new(start, max_entry_count);
            page.add_block(&block, account);
            let reply = Reply::AccountStatement(page.finish_page(end_ms, true));
            assert!(reply_sender.send(Ok((reply, origin.reserve_memory(0)))).is_ok());
        }
    });

    let path = format!(
        "/v1/accounts/{}/statement?end_ms={}",
        chain.account_keys[1].get_public_key(),
        u64::MAX
    );
    let (mut cursor, mut indexes) = (Some("start_ms=0".to_owned()), Vec::new());
    while let Some(parameters) = cursor {
        let (mut socket, mut response) =
            (TcpStream::connect(address).await.unwrap(), String::new());
        socket
            .write_all(format!("GET {path}&{parameters} HTTP/1.0\r\n\r\n").as_bytes())
            .await
            .unwrap();
        socket.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.0 200"), "{response}");
        let page: Value = serde_json::from_str(&response[response.find('{').unwrap()..]).unwrap();
        let entries = page["entries"].as_array().unwrap().iter();
        indexes.extend(
            entries.map(|it| it["transaction"]["certificate"]["inclusion"]["index"].clone()),
        );
        let (start_ms, skipped_count) =
            (page["next_start_ms"].as_str().unwrap(), &page["next_skipped_count"]);
        cursor = (page["is_last"] == false)
            .then(|| format!("start_ms={start_ms}&skipped_count={skipped_count}"));
    }
    assert_eq!(indexes, Vec::from_iter(0..TRANSFER_COUNT));
}
