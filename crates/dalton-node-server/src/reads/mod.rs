//! The one read service: every node answers queries and starts streams here.
//!
//! A node supplies its blocks as a [`History`], and its ledger, if it has one, as [`StateReads`].
//! Nothing here checks access. [`crate::Service`] does that before and after each read.

mod ledger_thread;
mod state;

use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;

use dalton_cache::Cache;
use dalton_client_protocol::{
    Block, BlockOutcomes, DataSelection, HISTORY_REPLY_BYTES, NO_TRANSACTION_INDEX, Query,
    QueryError, Reply, Request, Statement, StatementCursor, StatementPage, read_auction_history,
    read_auction_outcome, select_transaction_page,
};
use dalton_types::{
    AuctionId, BlockContent, BookedBalance, CommittedBlock, ConfigurationChain, Height, PublicKey,
    Timestamp, TransactionId, get_encoded_size,
};

pub use self::ledger_thread::{LedgerThread, NodeStatus};
use self::state::read_state;
pub use self::state::{StateReads, check_current, read_clearance};
use crate::{Connection, Service, StreamSender, list_configurations};

/// A decoded record has its events, and their Merkle tree.
pub const RECORD_SIZE_FACTOR: usize = 4;
const OUTCOME_CACHE_BYTES: usize = 64 << 20;

/// The indexes of the blocks in which clients have looked up results and settlements.
pub struct OutcomeCache(Cache<Height, Arc<BlockOutcomes>>);

impl Default for OutcomeCache {
    fn default() -> Self {
        Self(Cache::new(OUTCOME_CACHE_BYTES))
    }
}

/// A node's committed blocks. What it does not hold fails with [`QueryError::NotRetained`].
///
/// A method with a `connection` waits for its own turn. The caller of any other holds the result of
/// [`Self::acquire_read_turn`].
#[allow(async_fn_in_trait, reason = "a server runs on one thread")]
pub trait History {
    async fn acquire_read_turn(&self, connection: &Connection) -> Result<impl Sized, QueryError>;

    fn get_configurations(&self) -> Arc<ConfigurationChain>;

    /// Returns a height that can be loaded. `None` is the last one.
    async fn resolve_height(
        &self,
        connection: &Connection,
        height: Option<Height>,
    ) -> Result<Height, QueryError>;

    /// Returns the height at which the auction finished.
    async fn find_auction_end(
        &self,
        connection: &Connection,
        id: AuctionId,
    ) -> Result<Height, QueryError>;

    /// Returns the reply to [`Query::Transaction`].
    async fn find_transaction(
        &self,
        connection: &Connection,
        id: TransactionId,
    ) -> Result<Reply, QueryError>;

    async fn load_block(&self, height: Height) -> Result<Arc<CommittedBlock>, QueryError>;

    async fn load_block_reply(
        &self,
        height: Height,
        include_entries: bool,
    ) -> Result<Block, QueryError>;

    /// Returns the block's events, and no transaction.
    async fn load_events(&self, height: Height) -> Result<BlockContent, QueryError>;

    /// Returns the reply to [`Query::BlockAt`].
    async fn find_block_at(&self, time_ms: Timestamp) -> Result<Reply, QueryError>;

    /// The default is for a node without an index of accounts.
    async fn read_statement_page(
        &self,
        _connection: &Connection,
        _account: PublicKey,
        _start: StatementCursor,
        _end_ms: Timestamp,
        _max_entry_count: u32,
    ) -> Result<StatementPage, QueryError> {
        Err(QueryError::NotRetained)
    }

    /// The default is for a node without an index of accounts.
    async fn find_booked_balance(
        &self,
        _connection: &Connection,
        _account: PublicKey,
        _time_ms: Timestamp,
    ) -> Result<BookedBalance, QueryError> {
        Err(QueryError::NotRetained)
    }
}

/// A [`Service`] that reads through [`answer_query`] and [`start_read`].
#[allow(async_fn_in_trait, reason = "a server runs on one thread")]
pub trait ReadService: Service + History {
    /// Returns `None` for a node that holds no ledger.
    fn get_state(&self) -> Option<&StateReads>;

    fn get_outcome_cache(&self) -> &OutcomeCache;

    /// Returns the answer to a status query, if the node does not take it from [`Self::get_state`].
    fn find_own_status(&self, _query: Query) -> Option<Reply> {
        None
    }

    async fn stream_blocks(
        &self,
        sender: &StreamSender<'_, Self>,
        first_height: Height,
        include_entries: bool,
    ) -> Result<Infallible, QueryError>;

    async fn stream_data(
        &self,
        sender: &StreamSender<'_, Self>,
        selection: DataSelection,
    ) -> Result<Infallible, QueryError>;

    async fn stream_account(
        &self,
        sender: &StreamSender<'_, Self>,
        account: PublicKey,
        start: StatementCursor,
        end_ms: Option<Timestamp>,
    ) -> Result<Infallible, QueryError>;
}

/// Starts `request` if it is a query or a stream.
pub fn start_read(service: &Rc<impl ReadService>, connection: &Rc<Connection>, request: Request) {
    let requirement = request.get_requirement();
    match request {
        Request::Query { request_id, query } => service.start_query(connection, request_id, query),
        Request::StreamBlocks { request_id, first_height, include_entries } => service
            .start_stream(connection, request_id, requirement, async move |node, sender| {
                node.stream_blocks(sender, first_height, include_entries).await
            }),
        Request::StreamData { request_id, selection } => {
            service.start_stream(connection, request_id, requirement, async move |node, sender| {
                node.stream_data(sender, selection).await
            })
        }
        Request::StreamAccount { request_id, account, start, end_ms } => {
            service.start_stream(connection, request_id, requirement, async move |node, sender| {
                node.stream_account(sender, account, start, end_ms).await
            })
        }
        Request::Submit { .. } | Request::SubmitAcknowledged { .. } | Request::Authenticate(_) => {}
    }
}

/// Returns the whole answer, whoever asks.
pub async fn answer_query(
    node: &impl ReadService,
    connection: &Connection,
    query: Query,
) -> Result<Reply, QueryError> {
    if let Some(reply) = node.find_own_status(query) {
        return Ok(reply);
    }
    let state = node.get_state().ok_or(QueryError::NotRetained);
    match query {
        Query::Status => state?.get_status(connection).await.map(Reply::Status),
        Query::ReplicationStatus => {
            let status = state?.read_ledger(connection, |_, it| it.get_replication_status());
            status.await.map(Reply::ReplicationStatus)
        }
        Query::ClockStatus => {
            let _turn = connection.acquire_load_turn().await;
            let status = state?.read_ledger(connection, |_, it| it.get_clock_status().into());
            status.await.map(Reply::ClockStatus)
        }
        Query::ArchiveStatus => Err(QueryError::NotRetained),
        Query::Archives => state?.list_archives(connection).await,
        Query::Clearance { reader, min_height } => {
            state?.answer_clearance_query(connection, reader, min_height).await
        }
        Query::Account { public_key, height } => {
            let statement = state?.sign_ledger_statement(connection, move |ledger| {
                let account = ledger.get_account_at(&public_key, height)?;
                Ok(Statement::Account { public_key, height, account })
            });
            statement.await
        }
        Query::Auction { auction_id, height } => {
            let statement = state?.sign_ledger_statement(connection, move |ledger| {
                let auction = ledger.get_auction_at(&auction_id, height)?;
                Ok(Statement::Auction { auction_id, height, auction })
            });
            statement.await
        }
        Query::State { query, height } => {
            let statement = state?.sign_ledger_statement(connection, move |ledger| {
                Ok(Statement::State { query, height, answer: read_state(ledger, query, height)? })
            });
            statement.await
        }
        Query::Configurations { after_number } => {
            let _turn = node.acquire_read_turn(connection).await?;
            Ok(list_configurations(&node.get_configurations(), after_number))
        }
        Query::Transaction(id) | Query::HeldTransaction { id, .. } => {
            node.find_transaction(connection, id).await
        }
        Query::Block { height, include_entries } => {
            let height = node.resolve_height(connection, height).await?;
            let _turn = node.acquire_read_turn(connection).await?;
            node.load_block_reply(height, include_entries).await.map(Reply::Block)
        }
        Query::BlockAt { time_ms } => {
            let _turn = node.acquire_read_turn(connection).await?;
            node.find_block_at(time_ms).await
        }
        Query::BlockContent { height, first_index } => {
            let height = node.resolve_height(connection, Some(height)).await?;
            let _turn = node.acquire_read_turn(connection).await?;
            Ok(Reply::BlockContents(vec![match first_index {
                None | Some(NO_TRANSACTION_INDEX) => node.load_events(height).await?,
                Some(index) => select_transaction_page(&*node.load_block(height).await?, index),
            }]))
        }
        Query::AuctionHistory { auction_id, last_height } => {
            let height = resolve_auction_height(node, connection, auction_id, last_height).await?;
            let _turn = node.acquire_read_turn(connection).await?;
            let _memory = connection.origin.reserve_memory(HISTORY_REPLY_BYTES);
            let load_block = |height| node.load_block(height);
            read_auction_history(auction_id, height, load_block).await.map(Reply::BlockContents)
        }
        Query::AuctionOutcome { auction_id, final_height, bidder } => {
            let height = resolve_auction_height(node, connection, auction_id, final_height).await?;
            let _turn = node.acquire_read_turn(connection).await?;
            let load_outcomes = |height| load_outcomes(node, height);
            let outcome = read_auction_outcome(auction_id, height, bidder, load_outcomes);
            Ok(Reply::BlockContents(vec![outcome.await?]))
        }
        Query::AccountStatement { account, start, end_ms, max_entry_count } => {
            let page =
                node.read_statement_page(connection, account, start, end_ms, max_entry_count);
            page.await.map(Reply::AccountStatement)
        }
        Query::BookedBalance { account, time_ms } => {
            node.find_booked_balance(connection, account, time_ms).await.map(Reply::BookedBalance)
        }
    }
}

/// `None` is the height at which the auction finished.
async fn resolve_auction_height(
    history: &impl History,
    connection: &Connection,
    id: AuctionId,
    height: Option<Height>,
) -> Result<Height, QueryError> {
    let height = match height {
        Some(height) => height,
        None => history.find_auction_end(connection, id).await?,
    };
    history.resolve_height(connection, Some(height)).await
}

async fn load_outcomes(
    node: &impl ReadService,
    height: Height,
) -> Result<Arc<BlockOutcomes>, QueryError> {
    let OutcomeCache(cache) = node.get_outcome_cache();
    if let Some(outcomes) = cache.find_value(&height) {
        return Ok(outcomes);
    }
    let content = node.load_events(height).await?;
    // Another query may have indexed the block during the load.
    cache.find_or_load_value(height, || {
        let size_bytes = RECORD_SIZE_FACTOR * get_encoded_size(&content);
        Ok((Arc::new(BlockOutcomes::new(content)), size_bytes))
    })
}
