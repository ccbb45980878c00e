//! The stream of one account's entries.
//!
//! One task reads each new block once, and queues a page for the accounts that it touches. A stream
//! that is behind, because it has resumed or its reader is slow, reads stored blocks instead.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::{Duration, Instant};

use dalton_admission::{DECODED_SIZE_FACTOR, Resource};
use dalton_client_protocol::{
    Clearance, MAX_STATEMENT_ENTRIES_PER_PAGE, PageBuilder, QueryError, Reply,
    STREAM_HEARTBEAT_INTERVAL, StatementCursor, StatementPage,
};
use dalton_node_server::{Connection, ConnectionId, StreamSender, read_clearance};
use dalton_types::{CommittedBlock, PublicKey, Timestamp};
use futures_util::FutureExt;
use tokio::sync::mpsc::Receiver;
use tokio::task::yield_now;
use tokio::time::timeout;

use super::Server;
use super::account_index::AccountIndex;
use super::blocks::DiskLane;
use super::subscriptions::Subscriptions;

/// A page of stored blocks ends with the block at which this time is up.
const PAGE_DURATION: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct AccountStreams {
    subscriptions: Subscriptions,
    index: RefCell<AccountIndex>,
    /// The pages of all blocks before this time are queued. `None` while the validator is not current.
    published_end_ms: Cell<Option<Timestamp>>,
}

impl Server {
    pub(super) async fn publish_account_entries(self: Rc<Self>) {
        let (recent_blocks, streams) = (&self.backend.recent_blocks, &self.account_streams);
        let mut height = recent_blocks.get_last_height();
        loop {
            height = height.add_blocks(1);
            recent_blocks.wait_for_height(height).await;
            // The block's certificates are written first.
            yield_now().await;
            let block = match streams.subscriptions.is_empty() {
                true => recent_blocks.find_block(height),
                false => self.blocks.load_block(DiskLane::Certificates, height).await.ok(),
            };
            match block {
                Some(block) => self.publish_block(&block).await,
                None => {
                    streams.subscriptions.close_queues();
                    height = recent_blocks.get_last_height();
                }
            }
        }
    }

    async fn publish_block(&self, block: &CommittedBlock) {
        let AccountStreams { subscriptions, index, published_end_ms } = &self.account_streams;
        if !subscriptions.is_empty() {
            let pages = subscriptions.create_pages(block);
            let connection_ids = subscriptions.list_connections(pages.iter().map(|page| page.0));
            let is_current = self.refresh_clearances(connection_ids).await;
            for (account, page) in pages {
                subscriptions.send_page(account, page);
            }
            let end_ms = block.record.header.time_ms.add_ms(1);
            published_end_ms.set((is_current != Some(false)).then_some(end_ms));
        }
        index.borrow_mut().add_block(block);
    }

    /// Reads the clearances that the streams are about to check in one request to the ledger's
    /// thread, instead of one each. Returns whether the validator is current, unless it is overloaded.
    async fn refresh_clearances(&self, connection_ids: Vec<ConnectionId>) -> Option<bool> {
        let find_reader = |id| {
            let connection = self.find_connection(id)?;
            Some((connection.login.get()?.reader, connection))
        };
        let (readers, connections): (Vec<_>, Vec<_>) =
            connection_ids.into_iter().filter_map(find_reader).unzip();
        let height = self.backend.recent_blocks.get_last_height();
        let read = self.backend.state.thread.read_ledger(move |ledger, status| {
            let read = |reader| read_clearance(ledger, reader);
            (
                Vec::from_iter(readers.into_iter().map(read)),
                status.get_validator_status().is_current,
            )
        });
        let (clearances, is_current) = read.await?;
        for (connection, clearance) in connections.iter().zip(clearances) {
            let is_known = clearance != Clearance::Anonymous;
            connection.clearance.set(is_known.then_some((height, clearance)));
        }
        Some(is_current)
    }

    pub(super) async fn send_account_pages(
        &self,
        sender: &StreamSender<'_, Self>,
        account: PublicKey,
        mut cursor: StatementCursor,
        end_ms: Option<Timestamp>,
    ) -> Result<Infallible, QueryError> {
        let connection = sender.connection;
        let subscription = self.account_streams.subscriptions.add_stream(account, connection.id);
        let send_pages = async {
            while end_ms.is_none_or(|end_ms| cursor.time_ms < end_ms) {
                connection.wait_for_stream_space().await;
                let next_height = self.backend.recent_blocks.get_last_height().add_blocks(1);
                // Opened first, so that it has every block after those of the page.
                let queue = end_ms.is_none().then(|| subscription.open_queue());
                // Boxed, so that a stream that waits for its queue is small.
                let page = Box::pin(self.read_stored_page(connection, account, cursor)).await?;
                let has_caught_up = page.is_last;
                cursor = page.next;
                sender.send_reply(Reply::AccountStatement(page)).await?;
                match queue {
                    _ if !has_caught_up => {}
                    Some(queue) => cursor = self.send_queued_pages(sender, queue, cursor).await?,
                    None => self.wait_for_block(connection, next_height).await?,
                }
            }
            Err(QueryError::NotRetained)
        };
        connection.run_stream(&subscription.slots, send_pages).await
    }

    /// Returns the stream's cursor once it must read stored blocks again.
    async fn send_queued_pages(
        &self,
        sender: &StreamSender<'_, Self>,
        mut queue: Receiver<Rc<StatementPage>>,
        mut cursor: StatementCursor,
    ) -> Result<StatementCursor, QueryError> {
        let (connection, published_end_ms) =
            (sender.connection, &self.account_streams.published_end_ms);
        loop {
            let previous_end_ms = published_end_ms.get();
            let page = match timeout(STREAM_HEARTBEAT_INTERVAL, queue.recv()).await {
                Ok(Some(page)) => page,
                Err(_) if queue.is_empty() && !queue.is_closed() => {
                    let end_ms = published_end_ms.get().filter(|&ms| Some(ms) > previous_end_ms);
                    let next = end_ms.ok_or(QueryError::Unavailable)?.into();
                    Rc::new(StatementPage { entries: Vec::new(), next, is_last: true })
                }
                _ => break,
            };
            // A stalled reader loses its queue, so that it holds no pages in memory.
            if connection.wait_for_output_space().now_or_never().is_none() {
                break;
            }
            let mut page = Rc::unwrap_or_clone(page);
            page.entries.retain(|entry| entry.get_position() >= cursor);
            cursor = cursor.max(page.next);
            let is_whole_block = page.is_last;
            sender
                .send_reply(Reply::AccountStatement(StatementPage { next: cursor, ..page }))
                .await?;
            if !is_whole_block {
                break;
            }
        }
        Ok(cursor)
    }

    /// The page is the last if it reaches the block that was the newest at the call.
    async fn read_stored_page(
        &self,
        connection: &Connection,
        account: PublicKey,
        start: StatementCursor,
    ) -> Result<StatementPage, QueryError> {
        let last_height = self.backend.recent_blocks.get_last_height();
        let (index, mut end_ms) = (&self.account_streams.index, start.time_ms);
        let mut page = PageBuilder::new(start, MAX_STATEMENT_ENTRIES_PER_PAGE);
        connection.origin.yield_thread(Resource::BlockLoad).await;
        let genesis_header = self.backend.identity.context.genesis_header.clone();
        let mut height = match self.blocks.find_block_at(start.time_ms, genesis_header).await {
            Ok(Reply::BlockAt { block, .. }) => block.certified.header.height,
            // Just after state sync, the store can lack the newest blocks.
            Err(QueryError::HeightNotReached { committed_height }) => {
                committed_height.add_blocks(1)
            }
            result => return Err(result.err().unwrap_or(QueryError::Unavailable)),
        };
        let (started_at, mut page_memory) = (Instant::now(), connection.origin.reserve_memory(0));
        while height <= last_height
            && !page.has_overflowed()
            && started_at.elapsed() < PAGE_DURATION
        {
            let unrelated_ms = index.borrow().find_unrelated_block(height, account);
            let time_ms = match unrelated_ms {
                Some(time_ms) => {
                    tokio::task::consume_budget().await;
                    time_ms
                }
                None => {
                    let _turn = connection.acquire_load_turn().await;
                    let block = self.blocks.load_block(DiskLane::Accounts, height).await?;
                    index.borrow_mut().add_block(&block);
                    page.add_block(&block, account);
                    page_memory.set_size(DECODED_SIZE_FACTOR * page.get_size_bytes());
                    block.record.header.time_ms
                }
            };
            (height, end_ms) = (height.add_blocks(1), time_ms.add_ms(1));
        }
        Ok(page.finish_page(end_ms, height > last_height))
    }
}
