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

use dalton_admission::{Listener, Origins, Resource, Slots};
use dalton_archive::{Archive, ArchiveError, BlockStream, TransactionLookup};
use dalton_client::tls::TlsAcceptor;
use dalton_client_protocol::{
    ARCHIVE_INDEX, Block, Clearance, DataSelection, Hello, MAX_STATEMENT_ENTRIES_PER_PAGE,
    ProtocolError, Query, QueryError, Reader, Reply, Request, StatementCursor, StatementPage,
};
use dalton_http::AdapterConfig;
use dalton_node_runtime::{
    NodeError, ThreadGroup, ThreadPriority, build_runtime, describe_system_error,
};
use dalton_node_server::{
    AccessConfig, Connection, ConnectionLimits, Connections, DataSender, History, OutcomeCache,
    ReadService, Service, StateReads, StreamSender, answer_query, create_committed_transaction,
    start_adapter, start_read,
};
use dalton_types::{
    AuctionId, BlockContent, BookedBalance, CommittedBlock, ConfigurationChain, Genesis, Height,
    PublicKey, Refusal, Roles, SNAPSHOT_CHUNK_BYTES, Signer, Stake, Timestamp, TransactionId,
    ValidatorStatus, View,
};
use futures_util::{FutureExt, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::timeout;

use crate::Context;
use crate::clearances::{Clearances, query_validators, wait_for_new_block};
use crate::read_ahead::{ReadAhead, ReadAheadBudget, count_block_memory};
use crate::statements::Statements;

/// For each of the two ports.
const MAX_CONNECTIONS: usize = 2048;
/// Each reads whole blocks from the store.
const MAX_CONCURRENT_LOOKUPS: usize = 16;
const MAX_STREAMS: usize = 32;
const MAX_CACHED_AUCTIONEERS: usize = 4096;
/// A query that waits longer for its turn fails as overloaded.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);

struct ArchiveServer {
    context: Arc<Context>,
    /// That of `context`, with a cache that only clients fill.
    archive: Archive,
    outcome_cache: OutcomeCache,
    read_ahead: ReadAheadBudget,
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
    let archive = context.archive.clone().with_block_cache();
    let statements = Statements::new(archive.clone(), &genesis, genesis_context.clone());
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
            archive,
            outcome_cache: OutcomeCache::default(),
            read_ahead: ReadAheadBudget::default(),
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
        answer_query(self, connection, query).await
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
            match request? {
                Request::Submit { request_id, .. }
                | Request::SubmitAcknowledged { request_id, .. } => {
                    connection.send_refusal(request_id, Refusal::Unavailable);
                }
                request => start_read(self, connection, request),
            }
            Ok(request_count + 1)
        })
    }
}

impl History for ArchiveServer {
    async fn acquire_read_turn(&self, connection: &Connection) -> Result<impl Sized, QueryError> {
        let turn = connection.acquire_load_turn().await;
        Ok((turn, self.acquire_lookup_slot(connection).await?))
    }

    fn get_configurations(&self) -> Arc<ConfigurationChain> {
        self.archive.get_configurations()
    }

    async fn resolve_height(
        &self,
        _: &Connection,
        height: Option<Height>,
    ) -> Result<Height, QueryError> {
        Ok(height.unwrap_or(self.archive.get_end().last_height))
    }

    async fn find_auction_end(
        &self,
        connection: &Connection,
        id: AuctionId,
    ) -> Result<Height, QueryError> {
        let _turn = self.acquire_read_turn(connection).await?;
        self.map_error(self.archive.find_auction_end(id).await)
    }

    async fn find_transaction(
        &self,
        connection: &Connection,
        id: TransactionId,
    ) -> Result<Reply, QueryError> {
        let _turn = self.acquire_read_turn(connection).await?;
        match self.map_error(self.archive.find_transaction(id).await)? {
            TransactionLookup::Found { block, index } => {
                Ok(Reply::Committed(create_committed_transaction(&block, index)))
            }
            _ => Err(QueryError::NotRetained),
        }
    }

    async fn load_block(&self, height: Height) -> Result<Arc<CommittedBlock>, QueryError> {
        self.map_error(self.archive.read_block(height).await)
    }

    async fn load_block_reply(
        &self,
        height: Height,
        include_entries: bool,
    ) -> Result<Block, QueryError> {
        Ok(describe_block(&*self.load_block(height).await?, include_entries))
    }

    async fn load_events(&self, height: Height) -> Result<BlockContent, QueryError> {
        Ok(BlockContent::from_record(&self.load_block(height).await?.record))
    }

    async fn find_block_at(&self, time_ms: Timestamp) -> Result<Reply, QueryError> {
        let height = self.map_error(self.archive.find_height_at_time(time_ms).await)?;
        let block = self.load_block_reply(height, false).await?;
        let parent =
            self.map_error(self.archive.read_parent_header(&block.certified.header).await)?;
        Ok(Reply::BlockAt { parent: Box::new(parent), block })
    }

    async fn read_statement_page(
        &self,
        connection: &Connection,
        account: PublicKey,
        start: StatementCursor,
        end_ms: Timestamp,
        max_entry_count: u32,
    ) -> Result<StatementPage, QueryError> {
        let (_turn, mut memory) = self.acquire_statement_turn(connection).await?;
        let page = self.statements.read_page(&mut memory, account, start, end_ms, max_entry_count);
        self.map_error(page.await)
    }

    async fn find_booked_balance(
        &self,
        connection: &Connection,
        account: PublicKey,
        time_ms: Timestamp,
    ) -> Result<BookedBalance, QueryError> {
        let turn = self.acquire_read_turn(connection).await?;
        let stored = self.map_error(self.statements.find_start_balance(account, time_ms).await)?;
        let stored = stored.ok_or(QueryError::NotRetained)?;
        if stored.time_ms >= time_ms {
            return Ok(stored);
        }
        // A snapshot can take long to load, so the memory for blocks is not held during that.
        drop(turn);
        let (_turn, mut memory) = self.acquire_statement_turn(connection).await?;
        let period = stored.time_ms..time_ms;
        let balance =
            self.statements.add_entries(&mut memory, account, stored.balance_cents, period);
        self.map_error(balance.await)
    }
}

impl ReadService for ArchiveServer {
    fn get_state(&self) -> Option<&StateReads> {
        None
    }

    fn get_outcome_cache(&self) -> &OutcomeCache {
        &self.outcome_cache
    }

    fn find_own_status(&self, query: Query) -> Option<Reply> {
        match query {
            Query::Status => Some(Reply::Status(self.get_status())),
            Query::ArchiveStatus => Some(Reply::ArchiveStatus(self.context.get_status().into())),
            _ => None,
        }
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
        let mut first_turn = Some(self.acquire_statement_turn(stream.connection).await?);
        let send_pages = async {
            while !is_last {
                // A stream that has started waits for memory without a timeout.
                let (turn, mut memory) = match first_turn.take() {
                    Some((turn, memory)) => (Some(turn), memory),
                    None => {
                        stream.connection.wait_for_output_space().await;
                        (None, self.read_ahead.acquire_memory(&stream.connection.origin).await)
                    }
                };
                let page = self.statements.read_page(
                    &mut memory,
                    account,
                    start,
                    end_ms,
                    MAX_STATEMENT_ENTRIES_PER_PAGE,
                );
                let page = self.map_error(page.await)?;
                drop((turn, memory));
                (start, is_last) = (page.next, page.is_last);
                stream.send_reply(Reply::AccountStatement(page)).await?;
            }
            Err(QueryError::NotRetained)
        };
        stream.connection.run_stream(&self.stream_slots, send_pages).await
    }

    async fn stream_blocks(
        &self,
        stream: &StreamSender<'_, Self>,
        first_height: Height,
        include_entries: bool,
    ) -> Result<Infallible, QueryError> {
        let send_block = async |block: &CommittedBlock| {
            stream.connection.wait_for_output_space().await;
            stream.send_reply(Reply::Block(describe_block(block, include_entries))).await
        };
        let open_stream = self.archive.stream_blocks(first_height);
        self.send_blocks(stream.connection, open_stream, QueryError::Unavailable, send_block).await
    }

    async fn stream_data(
        &self,
        stream: &StreamSender<'_, Self>,
        selection: DataSelection,
    ) -> Result<Infallible, QueryError> {
        let (mut sender, connection) = (DataSender::new(stream), stream.connection);
        let archive = &self.archive;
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
        self.send_blocks(connection, open_stream, QueryError::NotRetained, send_block).await
    }
}

impl ArchiveServer {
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

    /// The memory comes before the slot, so that waiting statements keep no other lookup out.
    async fn acquire_statement_turn(
        &self,
        connection: &Connection,
    ) -> Result<(impl Sized, ReadAhead<'_>), QueryError> {
        let turn = connection.acquire_load_turn().await;
        let memory = timeout(QUEUE_TIMEOUT, self.read_ahead.acquire_memory(&connection.origin));
        let memory = memory.await.map_err(|_| QueryError::Overloaded)?;
        Ok(((turn, self.acquire_lookup_slot(connection).await?), memory))
    }

    async fn find_stored_auctioneer(
        &self,
        connection: &Connection,
        id: AuctionId,
    ) -> Result<PublicKey, QueryError> {
        let _slot = self.acquire_lookup_slot(connection).await?;
        let height = self.map_error(self.archive.find_auction_end(id).await)?;
        let block = self.load_events(height).await?;
        Ok(block.find_finished_auction(id).ok_or(QueryError::Unavailable)?.summary.auctioneer)
    }

    /// For the HTTP adapter. An archive never answers about the chain's tip.
    fn get_status(&self) -> ValidatorStatus {
        let (archive, followed) = (&self.archive, self.context.get_status());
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

    async fn send_snapshot(
        &self,
        mut sender: DataSender<'_, Self>,
        height: Height,
    ) -> Result<Infallible, QueryError> {
        let _slot = self.snapshot_slot.try_acquire().map_err(|_| QueryError::Overloaded)?;
        let mut bytes = self.map_error(self.archive.read_snapshot(height).await)?.bytes;
        let mut is_full = true;
        while is_full {
            let chunk = bytes.split_to(SNAPSHOT_CHUNK_BYTES.min(bytes.len()));
            is_full = sender.send_chunk(chunk).await?;
        }
        Err(QueryError::NotRetained)
    }

    /// Ends at the last block that was archived at its start.
    async fn send_blocks(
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
                    self.archive.report_suspect_window(number);
                }
                self.context.save_failed_reads();
                QueryError::Unavailable
            }
        }
    }
}

fn describe_block(block: &CommittedBlock, include_entries: bool) -> Block {
    Block::from_record(&block.record, include_entries.then(|| block.body.entries.clone()))
}
