//! Statements from archives that lag, fail or answer slowly.

use dalton_client::protocol::{
    ARCHIVE_INDEX, FrameReader, Hello, MAX_RESPONSE_BYTES, Request, Response, StatementCursor,
    StatementPage, encode_frame,
};
use dalton_types::ValidatorIndex;
use tokio::io::AsyncWriteExt;

use super::*;

impl Fixture {
    /// Returns the statement of the old transfers' sender, and leaves no archive running.
    async fn fetch_entries(&mut self) -> Vec<StatementEntry> {
        let indexes = 0..self.archives.len();
        indexes.clone().for_each(|index| self.start_archive(index));
        self.wait_for_copies(indexes.len()).await;
        let entries = self.list_statement_entries(&self.client).await;
        indexes.for_each(|index| self.stop_archive(index));
        entries
    }

    /// Answers at the address of an archive. It closes the connection if there is no page.
    async fn serve_pages(
        &self,
        index: usize,
        mut create_page: impl AsyncFnMut(StatementCursor) -> Option<StatementPage>,
    ) {
        let listener = self.archives[index].listener.try_clone().unwrap();
        listener.set_nonblocking(true).unwrap();
        let listener = tokio::net::TcpListener::from_std(listener).unwrap();
        let hello = Hello::new(self.cluster.chain.context.chain_id, ARCHIVE_INDEX);
        loop {
            let (tls, socket) = (self.create_server_tls(index), listener.accept().await.unwrap().0);
            let Ok((stream, _)) = tls.accept_session(socket).await else { continue };
            let (reader, mut writer) = tokio::io::split(stream);
            let mut frames = FrameReader::new(reader, MAX_RESPONSE_BYTES);
            if writer.write_all(&encode_frame(&hello)).await.is_ok()
                && frames.read_hello(&hello).await.is_ok()
                && let Ok(Request::Authenticate(_)) = frames.read_frame().await
                && let Ok(Request::Query { request_id, query }) = frames.read_frame().await
                && let Query::AccountStatement { start, .. } = query
                && let Some(page) = create_page(start).await
            {
                let response = Response::Reply { request_id, reply: Reply::AccountStatement(page) };
                // The client closes the connection at a timeout.
                let _ = (writer.write_all(&encode_frame(&response)).await, writer.flush().await);
            }
        }
    }
}

fn get_time_ms(entry: &StatementEntry) -> Timestamp {
    entry.get_block().header.time_ms
}

fn select_page(all: &[StatementEntry], start: StatementCursor, max_count: usize) -> StatementPage {
    let first_index = all.partition_point(|entry| entry.get_position() < start);
    let end_index = all.len().min(first_index + max_count);
    let end = get_time_ms(all.last().unwrap()).add_ms(1).into();
    StatementPage {
        entries: all[first_index..end_index].to_vec(),
        next: all.get(end_index).map_or(end, StatementEntry::get_position),
        is_last: end_index == all.len(),
    }
}

#[tokio::test]
async fn a_lagging_archive_does_not_move_the_cursor_back_while_another_fails() {
    let mut fixture = Fixture::start(&["a", "b"], 500, false).await;
    let (entries, mut query_count) = (fixture.fetch_entries().await, 0);
    let fail_temporarily = async |start| {
        query_count += 1;
        (!(2..5).contains(&query_count)).then(|| select_page(&entries, start, 100))
    };
    let end_early = async |_| {
        Some(StatementPage { entries: Vec::new(), next: Timestamp(1).into(), is_last: true })
    };
    let check_statement = async {
        fixture.assert_statement(&fixture.client).await;
        let account = fixture.old_transfers[0].0.get_body().sender;
        let start = get_time_ms(entries.last().unwrap()).add_ms(1000).into();
        let page = fixture.client.get_statement_page(account, start, Timestamp(u64::MAX)).await;
        assert_eq!(page, Ok(StatementPage { entries: Vec::new(), next: start, is_last: true }));
    };
    tokio::select! {
        () = fixture.serve_pages(0, fail_temporarily) => unreachable!(),
        () = fixture.serve_pages(1, end_early) => unreachable!(),
        () = check_statement => {}
    }
}

#[tokio::test]
async fn a_block_whose_entries_take_longer_than_the_timeouts_is_listed() {
    let mut fixture = Fixture::start(&["a"], 500, false).await;
    let entries = fixture.fetch_entries().await;
    let blocks = entries.chunk_by(|left, right| get_time_ms(left) == get_time_ms(right));
    let largest_block = blocks.max_by_key(|block| block.len()).unwrap();
    let create_slow_page = async |start: StatementCursor| {
        if start.time_ms == get_time_ms(&largest_block[0]) {
            tokio::time::sleep(Duration::from_secs(17) / largest_block.len() as u32).await;
        }
        Some(select_page(&entries, start, 1))
    };
    let client = fixture.create_client(Duration::from_secs(16));
    tokio::select! {
        () = fixture.serve_pages(0, create_slow_page) => unreachable!(),
        () = fixture.assert_statement(&client) => {}
    }
}

#[tokio::test]
async fn a_statement_lists_the_refund_of_a_bond() {
    let mut fixture = Fixture::create(&["a"], 500, false).await;
    let bond_recipient = fixture.old_transfers[0].0.get_body().sender;
    let get_balance = async || {
        fixture.client.get_account(bond_recipient).await.unwrap().value.unwrap().balance_cents
    };
    let previous_cents = get_balance().await;
    let public_key = fixture.archives[0].key.get_public_key();
    let changes = vec![
        ConfigurationChange::SetArchive { public_key, address: fixture.get_address(0) },
        ConfigurationChange::RemoveValidator { index: ValidatorIndex(3), bond_recipient },
    ];
    fixture.cluster.stop_node(3);
    fixture.cluster.commit_update(&fixture.client, changes).await;
    wait_until(async || get_balance().await > previous_cents).await;
    assert_eq!(
        fixture.fetch_entries().await[OLD_TRANSFER_COUNT..].len(),
        1,
        "the statement has no entry for the refunded bond"
    );
}

#[tokio::test]
async fn concurrent_statements_of_large_blocks_lose_no_connection() {
    const LARGE_BLOCK_TRANSFER_COUNT: usize = 500;
    let mut fixture = Fixture::start(&["a"], 500, false).await;
    let chain = &fixture.cluster.chain;
    let (account, recipient) =
        (chain.account_keys[2].get_public_key(), chain.account_keys[0].get_public_key());
    let (mut large_block_count, mut last_height) = (0, Height(0));
    while large_block_count < 3 {
        let commit_transfer = |index: usize| {
            let memo = vec![0; dalton_types::MAX_MEMO_BYTES];
            let operation = Operation::Transfer { recipient, amount_cents: 1, memo };
            let sender = if index.is_multiple_of(100) { 2 } else { 3 };
            let expiry_ms = get_unix_time_ms().add_ms(60_000);
            commit_transaction(&fixture.client, chain.sign_operation(sender, expiry_ms, operation))
        };
        let certificates = futures_util::future::join_all((0..2000).map(commit_transfer)).await;
        let mut heights = Vec::from_iter(certificates.iter().map(|it| it.block.header.height));
        heights.sort();
        let blocks = heights.chunk_by(|left, right| left == right);
        large_block_count += blocks.filter(|it| it.len() >= LARGE_BLOCK_TRANSFER_COUNT).count();
        last_height = heights[heights.len() - 1];
    }
    fixture.start_archive(0);
    fixture.wait_for_archive(0, |status| status.confirmed_height >= last_height).await;

    let (start, end_ms) = (Timestamp(0).into(), Timestamp(u64::MAX));
    let query = Query::AccountStatement { account, start, end_ms, max_entry_count: 256 };
    let address = fixture.archives[0].listener.local_addr().unwrap();
    // A closed connection fails `send_query`.
    let count_entries = async || {
        let mut connection = fixture.cluster.connect_to(address, ARCHIVE_INDEX).await;
        loop {
            match connection.send_query(query).await {
                Reply::AccountStatement(page) => return page.entries.len(),
                Reply::Failed(QueryError::Overloaded | QueryError::ClearanceUnavailable) => {}
                reply => panic!("found {reply:?}"),
            }
        }
    };
    let counts =
        await_with_timeout(futures_util::future::join_all((0..32).map(|_| count_entries()))).await;
    assert!(counts.iter().all(|&count| count > 0), "{counts:?}");
}
