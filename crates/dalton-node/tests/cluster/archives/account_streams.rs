//! Account streams and balances across pruning, and from nodes that lie.

use dalton_client::protocol::{ARCHIVE_INDEX, Hello, Request};
use dalton_client::{AccountStream, NodeConnection};
use dalton_types::TransactionId;
use dalton_types::testing::INITIAL_BALANCE_CENTS;

use super::history::relay_replies;
use super::*;

async fn read_entries(stream: &mut AccountStream, min_count: usize) -> Vec<StatementEntry> {
    let mut entries = Vec::new();
    let read_pages = async {
        while entries.len() < min_count {
            entries.extend(stream.read_page().await.unwrap().entries);
        }
    };
    await_with_timeout(read_pages).await;
    entries
}

fn list_ids(entries: &[StatementEntry]) -> Vec<TransactionId> {
    let get_id = |entry: &StatementEntry| match entry {
        StatementEntry::Transaction(found) => found.transaction.get_id(),
        entry => panic!("found {entry:?}"),
    };
    entries.iter().map(get_id).collect()
}

impl Fixture {
    fn get_sender(&self) -> dalton_types::PublicKey {
        self.old_transfers[0].0.get_body().sender
    }

    /// Returns the ids of further transfers of the same sender, in block order.
    async fn commit_transfers(&self, count: usize, memo_bytes: usize) -> Vec<TransactionId> {
        let (chain, expiry_ms) = (&self.cluster.chain, get_unix_time_ms().add_ms(100_000));
        let recipient = chain.account_keys[0].get_public_key();
        let transfer =
            Operation::Transfer { recipient, amount_cents: 1, memo: vec![0; memo_bytes] };
        let sign_transfer = |_| chain.sign_operation(1, expiry_ms, transfer.clone());
        let commits = (0..count).map(sign_transfer).map(|it| commit_transaction(&self.client, it));
        let mut certificates = futures_util::future::join_all(commits).await;
        certificates.sort_by_key(|it| (it.block.header.height, it.inclusion.index));
        certificates.iter().map(|certificate| certificate.inclusion.entry.id).collect()
    }
}

#[tokio::test]
async fn a_stream_resumes_inside_a_pruned_block_and_reaches_new_ones() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, true).await;
    let (account, client) = (fixture.get_sender(), fixture.cluster.create_client());
    let first = read_entries(&mut client.stream_account(account, Timestamp(0).into()), 7).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    let mut expected = Vec::from_iter(fixture.old_transfers.iter().map(|(it, _)| it.get_id()));
    expected.extend(fixture.commit_transfers(3, 0).await);
    fixture.wait_for_pruning().await;

    expected.extend(fixture.commit_transfers(3, 0).await);
    let mut stream = client.stream_account(account, first[6].get_next_cursor());
    let mut entries = [&first[..7], &read_entries(&mut stream, expected.len() - 7).await].concat();
    expected.extend(fixture.commit_transfers(3, 0).await);
    entries.extend(read_entries(&mut stream, 3).await);
    assert_eq!(list_ids(&entries), expected);
    let Some(StatementEntry::Transaction(last)) = entries.last() else { unreachable!() };
    last.certificate.verify(&fixture.cluster.chain.context).unwrap();

    // A later balance starts from an archived snapshot.
    let find_snapshot = async || fixture.open_store(0).await.find_snapshot(Height(u64::MAX)).await;
    wait_until(async || find_snapshot().await.unwrap().is_some()).await;
    fixture.commit_transfers(1, 0).await;
    entries.extend(read_entries(&mut stream, 1).await);
    fixture.wait_for_copies(2).await;
    let header = &entries.last().unwrap().get_block().header;
    let paid_cents: i128 = entries.iter().map(|it| it.get_item().get_booked_cents(account)).sum();
    let balance_cents = client.get_balance_at(account, header.time_ms.add_ms(1)).await;
    assert_eq!(balance_cents, Ok(i128::from(INITIAL_BALANCE_CENTS) + paid_cents));
}

#[tokio::test]
async fn a_stream_passes_the_last_block_of_archives_that_lag_beyond_the_retention() {
    let mut fixture = Fixture::create(&["a", "b"], 500, true).await;
    // The archives end at a window boundary between the old blocks and the new ones.
    let time_ms = get_unix_time_ms().subtract_ms(10_000).0;
    let window_ms = (500_000..600_000).find(|window_ms| time_ms % window_ms < 10_000).unwrap();
    fixture.archives.iter_mut().for_each(|archive| archive.config.window_ms = window_ms);
    fixture.register_archives().await;
    (0..2).for_each(|index| fixture.start_archive(index));
    let mut expected = Vec::from_iter(fixture.old_transfers.iter().map(|(it, _)| it.get_id()));
    expected.extend(fixture.commit_transfers(1, 0).await);
    fixture.wait_for_pruning().await;

    (0..2).for_each(|index| fixture.stop_archive(index));
    let cluster = &mut fixture.cluster;
    (0..VALIDATOR_COUNT).for_each(|index| cluster.stop_node(index));
    for config in &mut cluster.configs {
        let offset_ms = 1000 * (RETAINED_HISTORY_SECONDS + 10);
        config.emulation.get_or_insert_default().source_clock.offset_ms = offset_ms.into();
    }
    cluster.start_nodes(0..VALIDATOR_COUNT).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    let block_count = FIRST_PRUNING_HEIGHT.0 + 3 * PRUNING_INTERVAL_BLOCKS;
    fixture.cluster.wait_for_height(0, fixture.get_tip().await.add_blocks(block_count)).await;
    let mut stream = fixture.client.stream_account(fixture.get_sender(), Timestamp(0).into());
    assert_eq!(list_ids(&read_entries(&mut stream, expected.len()).await), expected);
}

#[tokio::test]
async fn a_reader_that_pauses_during_large_blocks_gets_each_entry_once() {
    let fixture = Fixture::create(&[], 500, false).await;
    let mut stream = fixture.client.stream_account(fixture.get_sender(), Timestamp(0).into());
    read_entries(&mut stream, OLD_TRANSFER_COUNT).await;
    let mut expected = Vec::new();
    // The first blocks fill the client's queues, and the others the sockets' buffers.
    for count in [1, 1, 1, 1, 1, 1500, 1500, 1, 1, 1, 1, 1] {
        expected.extend(fixture.commit_transfers(count, 4096).await);
    }
    assert_eq!(list_ids(&read_entries(&mut stream, expected.len()).await), expected);
}

#[tokio::test]
async fn a_bounded_stream_of_an_idle_account_ends_without_a_heartbeat() {
    let fixture = Fixture::create(&[], 500, false).await;
    let (context, endpoints) =
        (fixture.cluster.chain.context.clone(), fixture.cluster.list_running_endpoints());
    let mut connection = NodeConnection::open(
        context,
        &endpoints[0],
        None,
        None,
        Some(fixture.cluster.load_reader()),
    )
    .await
    .unwrap();
    let (account, start_ms) = (fixture.get_sender(), get_unix_time_ms().add_ms(200));
    let (start, end_ms) = (start_ms.into(), Some(start_ms.add_ms(200)));
    connection
        .send_request(&Request::StreamAccount { request_id: 0, account, start, end_ms })
        .await
        .unwrap();
    let mut next_times_ms = Vec::new();
    while let Reply::AccountStatement(page) = connection.read_reply().await.unwrap() {
        assert!(next_times_ms.last().copied() < end_ms);
        next_times_ms.push(page.next.time_ms);
    }
    assert!(next_times_ms.last().copied() >= end_ms, "{next_times_ms:?}");
}

#[tokio::test]
async fn a_validator_cannot_hide_delay_or_forge_an_entry() {
    let fixture = Fixture::create(&[], 500, false).await;
    let (context, mut expected) = (&fixture.cluster.chain.context, Vec::new());
    let start = fixture.old_transfers.last().unwrap().1.block.header.time_ms.add_ms(1).into();
    let rewrites: [fn(&mut Reply); 3] = [
        |reply| {
            if let Reply::AccountStatement(page) = reply {
                (page.entries, page.next) = (Vec::new(), page.next.time_ms.add_ms(60_000).into());
            }
        },
        |reply| {
            if let Reply::AccountStatement(page) = reply {
                (page.entries, page.next) = (Vec::new(), Timestamp(0).into());
            }
        },
        |reply| {
            if let Reply::AccountStatement(page) = reply
                && let Some(StatementEntry::Transaction(found)) = page.entries.first_mut()
            {
                found.certificate.inclusion.entry.result = dalton_types::TransactionResult::BidLate;
            }
        },
    ];
    for rewrite_reply in rewrites {
        let (listener, mut endpoints) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), fixture.cluster.list_running_endpoints());
        let address = std::mem::replace(
            &mut endpoints[0].address,
            listener.local_addr().unwrap().to_string(),
        );
        let tls = ServerTls::new(&fixture.cluster.chain.validator_keys[0], context.chain_id, None);
        let hello = Hello::new(context.chain_id, endpoints[0].validator);
        let relay = tokio::spawn(relay_replies(
            (listener, tls),
            address,
            (fixture.cluster.create_connector(), hello),
            rewrite_reply,
        ));
        // The liar is the nearest validator.
        let get_round_trip = |index: dalton_types::ValidatorIndex| {
            (index, Duration::from_millis(1 + 50 * u64::from(index.0)))
        };
        let round_trips = endpoints.iter().map(|it| get_round_trip(it.validator)).collect();
        let config =
            ClientConfig { round_trips, endpoints, ..fixture.cluster.create_client_config() };
        let client = Client::new(context.clone(), config).unwrap();
        let mut stream = client.stream_account(fixture.get_sender(), start);
        expected.extend(fixture.commit_transfers(2, 0).await);
        let entries = read_entries(&mut stream, expected.len()).await;
        assert_eq!(list_ids(&entries), expected);
        assert!(
            entries.iter().all(|it| it.get_item().get_booked_cents(fixture.get_sender()) == -1)
        );
        relay.abort();
    }
}

#[tokio::test]
async fn an_archive_cannot_change_a_balance_or_omit_a_payment_unnoticed() {
    let mut fixture = Fixture::start(&["a", "b"], 500, false).await;
    let hidden = TcpListener::bind("127.0.0.1:0").unwrap();
    let registered = std::mem::replace(&mut fixture.archives[0].listener, hidden);
    fixture.start_archive(0);
    fixture.wait_for_copies(1).await;
    let hello = Hello::new(fixture.cluster.chain.context.chain_id, ARCHIVE_INDEX);
    let start_relay = |index, listener: &TcpListener, rewrite_reply: fn(&mut Reply)| {
        let port = (listener.try_clone().unwrap(), fixture.create_server_tls(index));
        tokio::spawn(relay_replies(
            port,
            fixture.get_address(0),
            (fixture.cluster.create_connector(), hello),
            rewrite_reply,
        ))
    };
    start_relay(0, &registered, |reply| {
        if let Reply::AccountStatement(page) = reply {
            page.entries.pop();
        }
    });
    start_relay(1, &fixture.archives[1].listener, |reply| match reply {
        Reply::BookedBalance(balance) if balance.time_ms > Timestamp(0) => {
            balance.balance_cents += 1
        }
        Reply::AccountStatement(page) => page.entries.clear(),
        _ => {}
    });
    let (account, client) = (fixture.get_sender(), &fixture.client);
    let ledger_cents =
        client.get_account(account).await.unwrap().value.unwrap().balance_cents.into();
    let time_ms = fixture.old_transfers.last().unwrap().1.block.header.time_ms.add_ms(1);
    assert_eq!(client.get_balance_at(account, time_ms).await, Ok(ledger_cents));
    let mut statement = client.open_statement(account, Timestamp(0), None).await.unwrap();
    let error = loop {
        match statement.read_rows().await {
            Ok(rows) => assert!(rows.is_some(), "the statement has ended without an error"),
            Err(error) => break error,
        }
    };
    assert_eq!(
        error,
        LookupError::UnbalancedStatement { summed_cents: ledger_cents + 1, ledger_cents }
    );
}
