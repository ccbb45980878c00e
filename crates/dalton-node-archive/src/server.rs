//! The archive node's side of the client protocol.
//!
//! It answers with certificates, except for a past balance. Whatever else it cannot prove, such as
//! the absence of a transaction, fails with [`QueryError::NotRetained`].

use std::cell::RefCell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::net::TcpListener;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use dalton_admission::{Listener, MEMORY_BUDGET_BYTES, Origin, Origins, Resource, Slots};
use dalton_archive::{ArchiveError, BlockStream, TransactionLookup};
use dalton_client::tls::TlsAcceptor;
use dalton_client_protocol::{
    ARCHIVE_INDEX, Block, Clearance, DataSelection, Hello, MAX_STATEMENT_ENTRIES_PER_PAGE,
    NO_TRANSACTION_INDEX, ProtocolError, Query, QueryError, Reader, Reply, Request,
    StatementCursor, read_auction_history, read_auction_outcome, select_transaction_page,
};
use dalton_http::AdapterConfig;
use dalton_node_runtime::{
    NodeError, ThreadGroup, ThreadPriority, build_runtime, describe_system_error,
};
use dalton_node_server::{
    AccessConfig, Connection, ConnectionLimits, Connections, DataSender, Service, StreamSender,
    create_committed_transaction, list_configurations, start_adapter,
};
use dalton_types::{
    AuctionId, BlockContent, CommittedBlock, Genesis, Height, PublicKey, Refusal, Roles,
    SNAPSHOT_CHUNK_BYTES, Signer, Stake, Timestamp, ValidatorStatus, View, get_encoded_size,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::timeout;

use crate::Context;
use crate::clearances::{Clearances, query_validators, wait_for_new_block};
use crate::statements::Statements;

use futures_util::{FutureExt, StreamExt, TryStreamExt};

/// For each of the two ports.
const MAX_CONNECTIONS: usize = 2048;
/// Each reads whole blocks from the store.
const MAX_CONCURRENT_LOOKUPS: usize = 16;
const MAX_STREAMS: usize = 32;
const MAX_CACHED_AUCTIONEERS: usize = 4096;
/// A query that waits longer for its turn fails as overloaded.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// A stream holds the block that it sends, and those that it has read ahead.
const BLOCKS_PER_STREAM: usize = 5;
/// A block in memory has its batches, their decoded transactions and its Merkle tree.
const BLOCK_SIZE_FACTOR: usize = 3;

struct ArchiveServer {
    context: Arc<Context>,
    access: AccessConfig,
    clearances: Clearances,
    statements: Statements,
    auctioneers: RefCell<HashMap<AuctionId, PublicKey>>,
    connections: Connections,
    lookup_slots: Semaphore,
    stream_slots: Slots,
    /// A snapshot is held in memory while it is sent, so one is sent at a time.
    snapshot_slot: Semaphore,
}

pub fn start_server(
    threads: &mut ThreadGroup,
    context: Arc<Context>,
    genesis: Genesis,
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
) -> Result<(), NodeError> {
    let configurations = context.client.share_configurations();
    let (origins, has_http) = (Origins::default(), context.config.http_listen_address.is_some());
    let validator_count = configurations.get_latest().validators.get_count();
    let limits = ConnectionLimits::for_archive(MAX_CONNECTIONS, has_http, validator_count)
        .fit_to_process()?;
    let genesis_context = context.client.get_context().clone();
    let statements = Statements::new(context.archive.clone(), &genesis, genesis_context.clone());
    let adapter_config = AdapterConfig {
        genesis,
        configurations,
        validator: ARCHIVE_INDEX,
        node_key: context.key.get_public_key(),
        regions: Default::default(),
        tls: tls.clone(),
        max_connections: limits.http_count,
        origins: origins.clone(),
    };
    let adapter_requests =
        start_adapter(threads, None, context.config.http_listen_address, adapter_config)?;
    let access = AccessConfig::new(context.config.read_access, genesis_context, &context.key, tls)?;
    let stop_signal = threads.stop_signal.clone();
    threads.spawn_thread("clients", ThreadPriority::Normal, move || {
        let server = Rc::new(ArchiveServer {
            context,
            access,
            clearances: Clearances::default(),
            statements,
            auctioneers: RefCell::default(),
            connections: Connections::default(),
            lookup_slots: Semaphore::new(MAX_CONCURRENT_LOOKUPS),
            stream_slots: Slots::for_streams(MAX_STREAMS),
            snapshot_slot: Semaphore::new(1),
        });
        let serve_clients = async {
            let listener = Listener::new(listener, origins, limits.client_count)?;
            spawn_local(server.clone().accept_connections(listener, limits.client_count));
            spawn_local(server.clone().serve_adapter(adapter_requests));
            stop_signal.wait_for_stop().await;
            Ok(())
        };
        // Each blocking thread holds a block, and keeps freed memory in a heap of its own.
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = build_runtime(builder.max_blocking_threads(MAX_CONCURRENT_LOOKUPS));
        let result = runtime.and_then(|runtime| LocalSet::new().block_on(&runtime, serve_clients));
        result.map_err(describe_system_error("start the client server"))
    })
}

impl Service for ArchiveServer {
    async fn answer_query(
        &self,
        connection: &Connection,
        query: Query,
    ) -> Result<Reply, QueryError> {
        self.answer_archive_query(connection, query).await
    }

    fn get_connections(&self) -> &Connections {
        &self.connections
    }

    fn get_hello(&self) -> Hello {
        Hello::new(self.context.client.get_context().chain_id, ARCHIVE_INDEX)
    }

    fn get_access_config(&self) -> &AccessConfig {
        &self.access
    }

    async fn find_clearance(
        &self,
        connection: &Connection,
        reader: Reader,
    ) -> Result<Clearance, QueryError> {
        self.clearances.find_clearance(&self.context, &connection.origin, reader).await
    }

    async fn find_auctioneer(
        &self,
        connection: &Connection,
        auction_id: AuctionId,
    ) -> Result<PublicKey, QueryError> {
        if let Some(&auctioneer) = self.auctioneers.borrow().get(&auction_id) {
            return Ok(auctioneer);
        }
        let auctioneer = match self.find_stored_auctioneer(connection, auction_id).await {
            // The store indexes only the results of sealed auctions.
            Err(QueryError::NotRetained) => {
                let lookup = self.context.client.get_auction(auction_id);
                let auction = query_validators(&connection.origin, lookup).await?.value;
                auction.ok_or(QueryError::NotRetained)?.auctioneer
            }
            result => result?,
        };
        let mut auctioneers = self.auctioneers.borrow_mut();
        if auctioneers.len() == MAX_CACHED_AUCTIONEERS {
            auctioneers.clear();
        }
        auctioneers.insert(auction_id, auctioneer);
        Ok(auctioneer)
    }

    async fn find_roles(
        &self,
        connection: &Connection,
        account: PublicKey,
    ) -> Result<Roles, QueryError> {
        let lookup = self.context.client.get_account(account);
        let account = query_validators(&connection.origin, lookup).await?.value;
        Ok(account.map_or(Roles::NONE, |account| account.roles))
    }

    async fn wait_for_new_block(
        &self,
        connection: &Connection,
        _: Height,
    ) -> Result<(), QueryError> {
        wait_for_new_block(&self.context, &connection.origin).await
    }

    fn handle_requests(
        self: &Rc<Self>,
        connection: &Rc<Connection>,
        mut requests: impl Iterator<Item = Result<Request, ProtocolError>>,
    ) -> Result<usize, ProtocolError> {
        requests.try_fold(0, |request_count, request| {
            let request = request?;
            let requirement = request.get_requirement();
            match request {
                Request::Submit { request_id, .. }
                | Request::SubmitAcknowledged { request_id, .. } => {
                    connection.send_refusal(request_id, Refusal::Unavailable);
                }
                Request::Query { request_id, query } => {
                    self.start_query(connection, request_id, query);
                }
                Request::StreamBlocks { request_id, first_height, include_entries } => {
                    self.start_stream(
                        connection,
                        request_id,
                        requirement,
                        async move |server, sender| {
                            server.stream_headers(sender, first_height, include_entries).await
                        },
                    );
                }
                Request::StreamData { request_id, selection } => {
                    self.start_stream(
                        connection,
                        request_id,
                        requirement,
                        async move |server, sender| server.stream_data(sender, selection).await,
                    );
                }
                Request::StreamAccount { request_id, account, start, end_ms } => {
                    self.start_stream(
                        connection,
                        request_id,
                        requirement,
                        async move |server, sender| {
                            server.stream_account(sender, account, start, end_ms).await
                        },
                    );
                }
                Request::Authenticate(_) => {}
            }
            Ok(request_count + 1)
        })
    }
}

impl ArchiveServer {
    async fn answer_archive_query(
        &self,
        connection: &Connection,
        query: Query,
    ) -> Result<Reply, QueryError> {
        match query {
            Query::Status => return Ok(Reply::Status(self.get_status())),
            Query::ArchiveStatus => {
                return Ok(Reply::ArchiveStatus(self.context.get_status().into()));
            }
            _ => {}
        }
        let _turn = connection.acquire_load_turn().await;
        let _slot = self.acquire_lookup_slot(connection).await?;
        let archive = &self.context.archive;
        Ok(match query {
            Query::Configurations { after_number } => {
                list_configurations(&archive.get_configurations(), after_number)
            }
            Query::Transaction(id) | Query::HeldTransaction { id, .. } => {
                match self.map_error(archive.find_transaction(id).await)? {
                    TransactionLookup::Found { block, index } => {
                        Reply::Committed(create_committed_transaction(&block, index))
                    }
                    _ => Err(QueryError::NotRetained)?,
                }
            }
            Query::Block { height, include_entries } => {
                let block =
                    self.read_block(height.unwrap_or(archive.get_end().last_height)).await?;
                Reply::Block(describe_block(&block, include_entries))
            }
            Query::BlockAt { time_ms } => {
                let height = self.map_error(archive.find_height_at_time(time_ms).await)?;
                let block = describe_block(&*self.read_block(height).await?, false);
                let parent =
                    self.map_error(archive.read_parent_header(&block.certified.header).await)?;
                Reply::BlockAt { parent: Box::new(parent), block }
            }
            Query::BlockContent { height, first_index } => {
                let block = self.read_block(height).await?;
                Reply::BlockContents(vec![match first_index {
                    None | Some(NO_TRANSACTION_INDEX) => BlockContent::from_record(&block.record),
                    Some(first_index) => select_transaction_page(&block, first_index),
                }])
            }
            Query::AuctionHistory { auction_id, last_height } => {
                let last_height = self.resolve_last_height(auction_id, last_height).await?;
                let read_block = |height| self.read_block(height);
                Reply::BlockContents(
                    read_auction_history(auction_id, last_height, read_block).await?,
                )
            }
            Query::AuctionOutcome { auction_id, final_height, bidder } => {
                let height = self.resolve_last_height(auction_id, final_height).await?;
                let read_events = |height| self.read_events(height);
                Reply::BlockContents(
                    read_auction_outcome(auction_id, height, bidder, read_events).await?,
                )
            }
            Query::AccountStatement { account, start, end_ms, max_entry_count } => {
                let page = self.statements.read_page(account, start, end_ms, max_entry_count);
                Reply::AccountStatement(self.map_error(page.await)?)
            }
            Query::BookedBalance { account, time_ms } => {
                let balance =
                    self.map_error(self.statements.find_balance(account, time_ms).await)?;
                Reply::BookedBalance(balance.ok_or(QueryError::NotRetained)?)
            }
            _ => Err(QueryError::NotRetained)?,
        })
    }

    async fn acquire_lookup_slot(
        &self,
        connection: &Connection,
    ) -> Result<(OwnedSemaphorePermit, SemaphorePermit<'_>), QueryError> {
        let acquire_slot = async {
            let lookup = connection.origin.acquire_turn(Resource::ArchiveLookup).await;
            let _turn = connection.origin.acquire_turn(Resource::ArchiveStore).await;
            (lookup, self.lookup_slots.acquire().await.expect("the semaphore is never closed"))
        };
        timeout(QUEUE_TIMEOUT, acquire_slot).await.map_err(|_| QueryError::Overloaded)
    }

    async fn find_stored_auctioneer(
        &self,
        connection: &Connection,
        id: AuctionId,
    ) -> Result<PublicKey, QueryError> {
        let _slot = self.acquire_lookup_slot(connection).await?;
        let block = self.read_events(self.resolve_last_height(id, None).await?).await?;
        Ok(block.find_finished_auction(id).ok_or(QueryError::Unavailable)?.summary.auctioneer)
    }

    /// `None` is the height at which the auction finished.
    async fn resolve_last_height(
        &self,
        id: AuctionId,
        height: Option<Height>,
    ) -> Result<Height, QueryError> {
        match height {
            Some(height) => Ok(height),
            None => self.map_error(self.context.archive.find_auction_end(id).await),
        }
    }

    async fn read_events(&self, height: Height) -> Result<BlockContent, QueryError> {
        Ok(BlockContent::from_record(&self.read_block(height).await?.record))
    }

    /// For the HTTP adapter. An archive never answers about the chain's tip.
    fn get_status(&self) -> ValidatorStatus {
        let (archive, followed) = (&self.context.archive, self.context.get_status());
        let header = archive.get_last_header();
        ValidatorStatus {
            validator: ARCHIVE_INDEX,
            epoch: header.epoch,
            configuration_number: archive.get_configurations().get_latest().configuration_number,
            is_voting: false,
            is_rejoining: false,
            view: View(0),
            leader: None,
            committed_height: header.height,
            committed_time_ms: header.time_ms,
            cluster_time_ms: followed.followed_time_ms,
            connected_stake: Stake(0),
            is_available: true,
            is_current: false,
            history_start: Height(1),
        }
    }

    async fn read_block(&self, height: Height) -> Result<Arc<CommittedBlock>, QueryError> {
        self.map_error(self.context.archive.read_block(height).await)
    }

    /// Ends at the archive's last block.
    async fn stream_account(
        &self,
        stream: &StreamSender<'_, Self>,
        account: PublicKey,
        mut start: StatementCursor,
        end_ms: Option<Timestamp>,
    ) -> Result<Infallible, QueryError> {
        let (end_ms, mut is_last) = (end_ms.unwrap_or(Timestamp(u64::MAX)), false);
        let mut start_slot = Some(self.acquire_lookup_slot(stream.connection).await?);
        let send_pages = async {
            while !is_last {
                stream.connection.wait_for_output_space().await;
                let page = self.statements.read_page(
                    account,
                    start,
                    end_ms,
                    MAX_STATEMENT_ENTRIES_PER_PAGE,
                );
                let page = self.map_error(page.await)?;
                start_slot.take();
                (start, is_last) = (page.next, page.is_last);
                stream.send_reply(Reply::AccountStatement(page)).await?;
            }
            Err(QueryError::NotRetained)
        };
        stream.connection.run_stream(&self.stream_slots, send_pages).await
    }

    async fn stream_headers(
        &self,
        stream: &StreamSender<'_, Self>,
        first_height: Height,
        include_entries: bool,
    ) -> Result<Infallible, QueryError> {
        let send_block = async |block: &CommittedBlock| {
            stream.connection.wait_for_output_space().await;
            stream.send_reply(Reply::Block(describe_block(block, include_entries))).await
        };
        let open_stream = self.context.archive.stream_blocks(first_height);
        self.stream_blocks(stream.connection, open_stream, QueryError::Unavailable, send_block)
            .await
    }

    async fn stream_data(
        &self,
        stream: &StreamSender<'_, Self>,
        selection: DataSelection,
    ) -> Result<Infallible, QueryError> {
        let (mut sender, connection) = (DataSender::new(stream), stream.connection);
        let archive = &self.context.archive;
        let open_stream = match selection {
            DataSelection::Blocks { first_height } => {
                archive.stream_blocks(first_height).left_future()
            }
            DataSelection::IntactBlocks { start_ms, end_ms } => {
                std::future::ready(Ok(archive.stream_intact_blocks(start_ms..end_ms)))
                    .right_future()
            }
            DataSelection::Snapshot { height } => return self.send_snapshot(sender, height).await,
            DataSelection::FirstRecord | DataSelection::PrunableRanges => {
                return Err(QueryError::NotRetained);
            }
        };
        let send_block = async |block: &CommittedBlock| {
            sender.send_block(block.record.clone(), &block.batches).await
        };
        // Another archive must distinguish a block that this store lacks from an unreachable store.
        self.stream_blocks(connection, open_stream, QueryError::NotRetained, send_block).await
    }

    async fn send_snapshot(
        &self,
        mut sender: DataSender<'_, Self>,
        height: Height,
    ) -> Result<Infallible, QueryError> {
        let _slot = self.snapshot_slot.try_acquire().map_err(|_| QueryError::Overloaded)?;
        let mut bytes = self.map_error(self.context.archive.read_snapshot(height).await)?.bytes;
        let mut is_full = true;
        while is_full {
            let chunk = bytes.split_to(SNAPSHOT_CHUNK_BYTES.min(bytes.len()));
            is_full = sender.send_chunk(chunk).await?;
        }
        Err(QueryError::NotRetained)
    }

    /// Ends at the last block that was archived at its start.
    async fn stream_blocks(
        &self,
        connection: &Connection,
        open_stream: impl Future<Output = Result<BlockStream, ArchiveError>>,
        damage_error: QueryError,
        mut send_block: impl AsyncFnMut(&CommittedBlock) -> Result<(), QueryError>,
    ) -> Result<Infallible, QueryError> {
        let convert_error = |error: ArchiveError| {
            let query_error = self.handle_error(&error);
            if error.is_damage() { damage_error.clone() } else { query_error }
        };
        // The reads of a displaced stream continue, so streams must not start faster than they read.
        let mut start_slot = Some(self.acquire_lookup_slot(connection).await?);
        let send_blocks = async {
            let mut blocks = count_block_memory(open_stream.await.map_err(convert_error)?);
            while let Some(block) = blocks.next().await {
                start_slot.take();
                send_block(&*block.map_err(convert_error)?).await?;
            }
            Err(QueryError::NotRetained)
        };
        connection.run_stream(&self.stream_slots, send_blocks).await
    }

    fn map_error<T>(&self, result: Result<T, ArchiveError>) -> Result<T, QueryError> {
        result.map_err(|error| self.handle_error(&error))
    }

    /// Damage is never reported to a client as absence, and starts a repair.
    fn handle_error(&self, error: &ArchiveError) -> QueryError {
        match error {
            ArchiveError::NotArchived { .. } | ArchiveError::UnknownAuction(_) => {
                QueryError::NotRetained
            }
            error => {
                tracing::debug!(%error, "cannot read the store for a client");
                if let Some(number) = error.find_damaged_window() {
                    self.context.archive.report_suspect_window(number);
                }
                self.context.save_failed_reads();
                QueryError::Unavailable
            }
        }
    }
}

/// Counts the blocks that the stream can hold against the memory budget of the current client.
pub(super) fn count_block_memory(blocks: BlockStream) -> BlockStream {
    let Some(origin) = Origin::find_current() else { return blocks };
    let mut memory = origin.reserve_memory(0);
    let count_block = move |block: &Arc<CommittedBlock>| {
        let payload_bytes: usize = block.batches.iter().map(|batch| batch.payload.len()).sum();
        let block_bytes = BLOCK_SIZE_FACTOR * (payload_bytes + get_encoded_size(&block.record));
        // One stream of the largest blocks must fit the budget.
        memory.grow_to((BLOCKS_PER_STREAM * block_bytes).min(MEMORY_BUDGET_BYTES / 4));
    };
    blocks.inspect_ok(count_block).boxed()
}

fn describe_block(block: &CommittedBlock, include_entries: bool) -> Block {
    Block::from_record(&block.record, include_entries.then(|| block.body.entries.clone()))
}
