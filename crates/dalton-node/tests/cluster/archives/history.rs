//! Pruned history, for clients and for new validators.

use dalton_client::protocol::{
    ARCHIVE_INDEX, FrameReader, Hello, MAX_RESPONSE_BYTES, Request, Response, StatementPage,
    encode_frame,
};
use tokio::io::AsyncWriteExt;

use super::*;

#[tokio::test]
async fn validators_prune_what_two_stores_hold_and_clients_find_it_there() {
    let mut fixture = Fixture::start(&["a", "a", "b"], 2000, true).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    let tip = fixture.get_tip().await;
    for index in 0..2 {
        fixture.wait_for_archive(index, |status| status.confirmed_height >= tip).await;
    }
    fixture.assert_nothing_is_pruned().await;
    fixture.start_archive(2);
    fixture.wait_for_pruning().await;

    let (client, (transfer, certificate)) = (&fixture.client, &fixture.old_transfers[0]);
    let mut connection = fixture.cluster.open_connection(0).await;
    let reply = connection.send_query(Query::Transaction(transfer.get_id())).await;
    assert_eq!(reply, Reply::Failed(QueryError::NotRetained));
    fixture.assert_found(&fixture.old_transfers[0]).await;
    assert_same_position(&commit_transaction(client, transfer.clone()).await, certificate);
    let unsent = fixture.cluster.chain.sign_transfer(1, transfer.get_id().get_expiry_ms());
    assert_eq!(client.get_transaction(unsent.get_id()).await, Ok(TransactionState::Expired));

    let header = &certificate.block.header;
    assert_eq!(
        &client.get_block(Some(header.height), true).await.unwrap().certified.header,
        header
    );
    assert_eq!(&client.get_block_at(header.time_ms).await.unwrap().certified.header, header);
    let child = client.get_block_at(header.time_ms.add_ms(1)).await.unwrap();
    assert_eq!(child.certified.header.parent_hash, header.get_hash());
    let mut blocks = client.stream_blocks(Height(1), true);
    for height in 1..=fixture.get_tip().await.0 {
        let block = await_with_timeout(blocks.read_block()).await.unwrap();
        assert_eq!(block.certified.header.height, Height(height));
    }

    fixture.assert_statement(client).await;
}

#[tokio::test]
async fn one_running_archive_proves_that_a_pruned_transaction_has_expired() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, true).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_pruning().await;
    fixture.archives.pop();

    let expiry_ms = fixture.old_transfers[0].0.get_id().get_expiry_ms();
    let unsent_id = fixture.cluster.chain.sign_transfer(1, expiry_ms).get_id();
    let state = fixture.create_client(Duration::from_secs(60)).get_transaction(unsent_id).await;
    assert_eq!(state, Ok(TransactionState::Expired));
    fixture.assert_found(&fixture.old_transfers[0]).await;
}

#[tokio::test]
async fn a_validator_without_a_disk_starts_from_peers_or_from_an_archived_snapshot() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, true).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_pruning().await;
    let context = fixture.cluster.chain.context.clone();
    let open_store =
        || fixture.archives[0].config.store.open_store(fixture.directory.path()).unwrap();
    wait_until(async || {
        let archive = dalton_archive::Archive::open(open_store(), context.clone()).await.unwrap();
        archive.find_snapshot(Height(u64::MAX)).await.unwrap().is_some()
    })
    .await;
    // With 3, as while an archive is down, a validator may prune nothing itself.
    for (index, store, required_archive_count) in
        [(3, Some(open_store()), 2), (2, None, 2), (1, None, 3)]
    {
        let cluster = &mut fixture.cluster;
        cluster.stop_node(index);
        fs::remove_dir_all(&cluster.configs[index].data_directory).unwrap();
        cluster.configs[index].pruning.required_archive_count = required_archive_count;
        let mut restored_height = Height(0);
        if let Some(store) = store {
            let range = restore_validator(&cluster.configs[index], store, false).await.unwrap();
            restored_height = range.last_height;
        }
        cluster.start_node(index, None);
        assert!(cluster.wait_for_status(index, |_| true).await.committed_height >= restored_height);
        let status = cluster.wait_for_status(index, |status| status.is_voting).await;
        assert!(status.history_start > Height(1));
        wait_until(async || {
            let result = fixture.client.get_replication_status(status.validator).await;
            result.is_ok_and(|replication| !replication.lacks_history)
        })
        .await;
    }
    fixture.cluster.stop_node(0);
    fixture.cluster.commit_transfers(1).await;

    // This process never hears from validator 0.
    fixture.cluster.stop_node(1);
    fixture.cluster.start_node(1, None);
    wait_until(async || {
        let result = fixture.client.get_replication_status(dalton_types::ValidatorIndex(1)).await;
        result.is_ok_and(|replication| !replication.lacks_history)
    })
    .await;
}

#[tokio::test]
async fn a_validator_streams_whole_blocks_to_registered_archives_only() {
    let fixture = Fixture::start(&["a"], 2000, false).await;
    let read_record = async |key: &dalton_types::PrivateKey| {
        let reader = Some(std::sync::Arc::new(key.clone()) as _);
        let config = ClientConfig { reader, ..fixture.cluster.create_client_config() };
        let client = Client::new(fixture.cluster.chain.context.clone(), config).unwrap();
        let endpoint = fixture.cluster.list_running_endpoints().remove(0);
        let selection = DataSelection::Blocks { first_height: Height(1) };
        client.open_data_stream(endpoint, selection).await?.read_record().await
    };
    wait_until(async || read_record(&fixture.archives[0].key).await.is_ok()).await;
    let result = read_record(&fixture.cluster.chain.account_keys[0]).await;
    assert!(matches!(result, Err(DataStreamError::Refused(QueryError::Denied(_)))), "{result:?}");
}

/// Serves `listener` with the replies of the archive at `address`, as `rewrite_reply` changes them.
pub async fn relay_replies(
    port: (TcpListener, ServerTls),
    address: String,
    login: (crate::harness::Connector, Hello),
    rewrite_reply: fn(&mut Reply),
) {
    let handle_reply = move |reply: &mut Reply| {
        rewrite_reply(reply);
        None
    };
    relay_delayed_replies(port, address, login, handle_reply).await
}

/// Each connection has its own clone of `handle_reply`, which returns the reply's delay.
pub async fn relay_delayed_replies(
    (listener, tls): (TcpListener, ServerTls),
    address: String,
    (connector, hello): (crate::harness::Connector, Hello),
    handle_reply: impl FnMut(&mut Reply) -> Option<Duration> + Clone + Send + 'static,
) {
    listener.set_nonblocking(true).unwrap();
    let (listener, mut relays) =
        (tokio::net::TcpListener::from_std(listener).unwrap(), tokio::task::JoinSet::new());
    loop {
        let Ok((stream, _)) = tls.accept_session(listener.accept().await.unwrap().0).await else {
            continue;
        };
        let (requests, mut client) = tokio::io::split(stream);
        let socket = tokio::net::TcpStream::connect(&address).await.unwrap();
        let upstream = connector.log_in(socket, hello.validator).await;
        let (mut responses, mut archive) = (upstream.frames, upstream.writer);
        relays.spawn(async move {
            let mut frames = FrameReader::new(requests, MAX_RESPONSE_BYTES);
            let mut is_open = frames.read_hello(&hello).await.is_ok();
            while is_open && let Ok(request) = frames.read_frame().await {
                is_open = matches!(request, Request::Authenticate(_))
                    || archive.write_all(&encode_frame(&request)).await.is_ok()
                        && archive.flush().await.is_ok();
            }
            is_open
        });
        let mut handle_reply = handle_reply.clone();
        relays.spawn(async move {
            let mut is_open = client.write_all(&encode_frame(&hello)).await.is_ok();
            while is_open
                && let Ok(Response::Reply { request_id, mut reply }) = responses.read_frame().await
            {
                if let Some(delay) = handle_reply(&mut reply) {
                    tokio::time::sleep(delay).await;
                }
                is_open = client
                    .write_all(&encode_frame(&Response::Reply { request_id, reply }))
                    .await
                    .is_ok()
                    && client.flush().await.is_ok();
            }
            is_open
        });
    }
}

#[tokio::test]
async fn a_lying_archive_delays_an_answer_but_cannot_change_it() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, true).await;
    let hidden = TcpListener::bind("127.0.0.1:0").unwrap();
    let registered = std::mem::replace(&mut fixture.archives[0].listener, hidden);
    (0..2).for_each(|index| fixture.start_archive(index));
    // The archive is honest until the validators have read their samples.
    let hello = Hello::new(fixture.cluster.chain.context.chain_id, ARCHIVE_INDEX);
    let port = (registered.try_clone().unwrap(), fixture.create_server_tls(0));
    tokio::select! {
        () = relay_replies(port, fixture.get_address(0), (fixture.cluster.create_connector(), hello), |_| {}) => {}
        () = fixture.wait_for_pruning() => {}
    }
    fixture.stop_archive(1);
    let deny_transactions = |reply: &mut Reply| match reply {
        Reply::Committed(_) => *reply = Reply::Failed(QueryError::NotRetained),
        Reply::BlockAt { parent, .. } if parent.height > Height(0) => parent.time_ms = Timestamp(0),
        Reply::AccountStatement(page) => page.entries.reverse(),
        _ => {}
    };
    let relay = tokio::spawn(relay_replies(
        (registered, fixture.create_server_tls(0)),
        fixture.get_address(0),
        (fixture.cluster.create_connector(), hello),
        deny_transactions,
    ));
    // The only other archive denies everything at once.
    let denying = fixture.archives[1].listener.try_clone().unwrap();
    let deny_all = |reply: &mut Reply| *reply = Reply::Failed(QueryError::NotRetained);
    let other_relay = tokio::spawn(relay_replies(
        (denying, fixture.create_server_tls(1)),
        fixture.get_address(0),
        (fixture.cluster.create_connector(), hello),
        deny_all,
    ));

    let (transfer, certificate) = fixture.old_transfers.last().unwrap();
    let (time_ms, client) =
        (certificate.block.header.time_ms, fixture.create_client(Duration::from_secs(3)));
    let results = tokio::join!(
        client.get_block_at(time_ms.add_ms(1)),
        client.get_statement_page(
            transfer.get_body().sender,
            time_ms.subtract_ms(60_000).into(),
            time_ms.add_ms(1)
        ),
    );
    for error in [results.0.unwrap_err(), results.1.unwrap_err()] {
        assert!(matches!(error, LookupError::TimedOut { .. }), "{error}");
    }
    // The scan of the blocks, which the relay passes on, is what exposes the denial.
    fixture.assert_found(fixture.old_transfers.last().unwrap()).await;
    let unsent = fixture.cluster.chain.sign_transfer(1, transfer.get_id().get_expiry_ms());
    assert_eq!(
        fixture.client.get_transaction(unsent.get_id()).await,
        Ok(TransactionState::Expired)
    );
    [relay, other_relay].iter().for_each(|relay| relay.abort());
}

#[tokio::test]
async fn a_validator_cannot_answer_with_an_empty_statement() {
    let mut fixture = Fixture::start(&["a"], 500, false).await;
    fixture.start_archive(0);
    fixture.wait_for_copies(1).await;
    let (listener, mut endpoints) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), fixture.cluster.list_running_endpoints());
    let address =
        std::mem::replace(&mut endpoints[0].address, listener.local_addr().unwrap().to_string());
    let invent_statement = |reply: &mut Reply| {
        if *reply == Reply::Failed(QueryError::NotRetained) {
            let next = Timestamp(u64::MAX).into();
            *reply =
                Reply::AccountStatement(StatementPage { entries: Vec::new(), next, is_last: true });
        }
    };
    let context = fixture.cluster.chain.context.clone();
    let hello = Hello::new(context.chain_id, endpoints[0].validator);
    let tls = ServerTls::new(&fixture.cluster.chain.validator_keys[0], context.chain_id, None);
    let relay = tokio::spawn(relay_replies(
        (listener, tls),
        address,
        (fixture.cluster.create_connector(), hello),
        invent_statement,
    ));
    let config = ClientConfig { endpoints, ..fixture.cluster.create_client_config() };
    fixture.assert_statement(&Client::new(context, config).unwrap()).await;
    relay.abort();
}

#[tokio::test]
async fn one_honest_archive_makes_a_statement_complete() {
    let mut fixture = Fixture::start(&["a", "b", "c"], 500, false).await;
    fixture.start_archive(0);
    fixture.wait_for_copies(1).await;
    let omit_entries: fn(&mut Reply) = |reply| {
        if let Reply::AccountStatement(page) = reply {
            page.entries.drain(..page.entries.len() / 2);
        }
    };
    let end_early: fn(&mut Reply) = |reply| {
        if let Reply::AccountStatement(page) = reply {
            *page = StatementPage { entries: Vec::new(), next: Timestamp(0).into(), is_last: true };
        }
    };
    let hello = Hello::new(fixture.cluster.chain.context.chain_id, ARCHIVE_INDEX);
    let relays = [(1, omit_entries), (2, end_early)].map(|(index, rewrite_reply)| {
        let listener = fixture.archives[index].listener.try_clone().unwrap();
        tokio::spawn(relay_replies(
            (listener, fixture.create_server_tls(index)),
            fixture.get_address(0),
            (fixture.cluster.create_connector(), hello),
            rewrite_reply,
        ))
    });
    // The client asks archives in random order.
    for _ in 0..4 {
        fixture.assert_statement(&fixture.client).await;
    }
    relays.iter().for_each(|relay| relay.abort());
}

#[tokio::test]
async fn a_new_client_learns_that_a_validator_set_is_retired_before_it_asks_an_archive() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, true).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_pruning().await;
    let client = fixture.cluster.create_client();
    client.get_block(Some(Height(1)), false).await.unwrap();
    // Without the proof, the keys of the genesis set could certify a fork of any length.
    assert_eq!(client.get_known_configurations().get_proofs().len(), 1);
}
