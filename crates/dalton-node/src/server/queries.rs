//! Lookups and block streams.
//!
//! A certified or signed answer is a fact about the committed chain, so it is given in any state.
//! An answer that depends on the chain's tip is given only while the validator is current.

use std::time::Duration;

use dalton_client_protocol::{
    Clearance, Query, QueryError, Reader, Reply, SignedStatement, Statement,
};
use dalton_ledger::{HeightUnavailable, Ledger};
use dalton_node_server::{
    Connection, StreamSender, create_committed_transaction, list_configurations,
};
use dalton_types::{Application, Height, ReplicationStatus, TransactionId, ValidatorStatus};
use dalton_validator::Validator;
use tokio::time::timeout;

use super::Server;
use super::blocks::DiskLane;
use crate::health::get_replication_status;

/// The limit over all connections. Each stream costs an encoding of every block.
pub const MAX_BLOCK_STREAMS: usize = 256;
/// How often a stream that waits for a block checks that the validator is current.
const STREAM_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the wait for a block at the cluster time, which lasts if the validator's clock is ahead.
const NEW_BLOCK_TIMEOUT: Duration = Duration::from_secs(5);

impl Server {
    pub(super) async fn stream_blocks(
        &self,
        sender: &StreamSender<'_, Self>,
        mut height: Height,
        include_entries: bool,
    ) -> Result<std::convert::Infallible, QueryError> {
        let connection = sender.connection;
        let send_blocks = async {
            loop {
                self.wait_for_block(connection, height).await?;
                connection.wait_for_stream_space().await;
                let _turn = connection.acquire_load_turn().await;
                let block = self.blocks.load_block_reply(height, include_entries).await?;
                sender.send_reply(Reply::Block(block)).await?;
                height = height.add_blocks(1);
            }
        };
        connection.run_stream(&self.stream_slots, send_blocks).await
    }

    pub(super) async fn answer_validator_query(
        &self,
        connection: &Connection,
        query: Query,
    ) -> Result<Reply, QueryError> {
        match query {
            Query::Status => {
                Ok(Reply::Status(self.get_replication_status(connection).await?.status))
            }
            Query::ReplicationStatus => {
                Ok(Reply::ReplicationStatus(self.get_replication_status(connection).await?))
            }
            Query::ClockStatus => {
                let _turn = connection.acquire_load_turn().await;
                let status =
                    self.inspect_validator(connection, |validator, _| validator.get_clock_status());
                Ok(Reply::ClockStatus(Box::new(status.await?)))
            }
            Query::Configurations { after_number } => {
                let _turn = connection.acquire_load_turn().await;
                Ok(list_configurations(&self.backend.configurations.get_chain(), after_number))
            }
            Query::Archives => {
                let (archives, status) = self
                    .inspect_ledger(connection, |ledger, status| {
                        (ledger.list_archives().to_vec(), status)
                    })
                    .await?;
                // An empty list from a validator that is behind would end a client's lookup.
                if archives.is_empty() {
                    check_current(&status)?;
                }
                Ok(Reply::Archives(archives))
            }
            Query::BlockAt { time_ms } => {
                let _turn = connection.acquire_load_turn().await;
                let genesis_header = self.backend.identity.context.genesis_header.clone();
                self.blocks.find_block_at(time_ms, genesis_header).await
            }
            Query::ArchiveStatus | Query::AccountStatement { .. } | Query::BookedBalance { .. } => {
                Err(QueryError::NotRetained)
            }
            Query::Transaction(id) | Query::HeldTransaction { id, .. } => {
                self.find_transaction(connection, id).await
            }
            Query::Block { height, include_entries } => {
                let height = self.resolve_height(connection, height).await?;
                let _turn = connection.acquire_load_turn().await;
                Ok(Reply::Block(self.blocks.load_block_reply(height, include_entries).await?))
            }
            Query::State { query, height } => {
                self.answer_state_query(connection, query, height).await
            }
            Query::BlockContent { height, first_index } => {
                self.load_block_content(connection, height, first_index).await
            }
            Query::AuctionHistory { auction_id, last_height } => {
                self.load_auction_history(connection, auction_id, last_height).await
            }
            Query::AuctionOutcome { auction_id, final_height, bidder } => {
                self.load_auction_outcome(connection, auction_id, final_height, bidder).await
            }
            Query::Clearance { reader, min_height } => {
                self.inspect_ledger(connection, move |ledger, _| match ledger.get_height() {
                    committed_height if committed_height < min_height => {
                        Err(QueryError::HeightNotReached { committed_height })
                    }
                    _ => Ok(Reply::Clearance(read_clearance(ledger, reader))),
                })
                .await?
            }
            Query::Account { public_key, height } => {
                self.sign_ledger_statement(connection, move |ledger| {
                    let account = ledger.get_account_at(&public_key, height)?;
                    Ok(Statement::Account { public_key, height, account })
                })
                .await
            }
            Query::Auction { auction_id, height } => {
                self.sign_ledger_statement(connection, move |ledger| {
                    let auction = ledger.get_auction_at(&auction_id, height)?;
                    Ok(Statement::Auction { auction_id, height, auction })
                })
                .await
            }
        }
    }

    /// A validator that is behind may accept a removed key, but holds no data from after the removal.
    pub(super) async fn find_login_clearance(
        &self,
        connection: &Connection,
        reader: Reader,
    ) -> Result<Clearance, QueryError> {
        let height = self.backend.recent_blocks.get_last_height();
        if let Some((_, clearance)) = connection.clearance.get().filter(|known| known.0 == height) {
            return Ok(clearance);
        }
        let inspect = move |ledger: &Ledger, _| read_clearance(ledger, reader);
        let clearance = self.inspect_ledger(connection, inspect).await?;
        connection.clearance.set(Some((height, clearance)));
        Ok(clearance)
    }

    /// Waits for a committed block whose time is at least the cluster time at the call.
    pub(super) async fn wait_for_cluster_time(
        &self,
        connection: &Connection,
        min_height: Height,
    ) -> Result<(), QueryError> {
        let mut status = self.get_status(connection).await?;
        check_current(&status)?;
        let ValidatorStatus { committed_height, cluster_time_ms, .. } = status;
        if committed_height < min_height {
            return Err(QueryError::HeightNotReached { committed_height });
        }
        let wait_for_blocks = async {
            while status.committed_time_ms < cluster_time_ms {
                self.wait_for_block(connection, status.committed_height.add_blocks(1)).await?;
                status = self.get_status(connection).await?;
            }
            connection.clearance.set(None);
            Ok(())
        };
        timeout(NEW_BLOCK_TIMEOUT, wait_for_blocks).await.unwrap_or(Err(QueryError::Unavailable))
    }

    pub(super) async fn wait_for_block(
        &self,
        connection: &Connection,
        height: Height,
    ) -> Result<(), QueryError> {
        let recent_blocks = &self.backend.recent_blocks;
        while timeout(STREAM_CHECK_INTERVAL, recent_blocks.wait_for_height(height)).await.is_err() {
            check_current(&self.get_status(connection).await?)?;
        }
        Ok(())
    }

    /// Returns a committed height. `None` is the last one.
    pub(super) async fn resolve_height(
        &self,
        connection: &Connection,
        height: Option<Height>,
    ) -> Result<Height, QueryError> {
        let last_height = self.backend.recent_blocks.get_last_height();
        if let Some(height) = height.filter(|&height| height <= last_height) {
            return Ok(height);
        }
        let status = self.get_status(connection).await?;
        check_current(&status)?;
        let committed_height = status.committed_height;
        let height = height.unwrap_or(committed_height.max(Height(1)));
        (height <= committed_height)
            .then_some(height)
            .ok_or(QueryError::HeightNotReached { committed_height })
    }

    async fn find_transaction(
        &self,
        connection: &Connection,
        id: TransactionId,
    ) -> Result<Reply, QueryError> {
        let (position, ledger_time_ms, status) = self
            .inspect_ledger(connection, move |ledger, status| {
                (ledger.find_position(&id), ledger.get_time_ms(), status)
            })
            .await?;
        if let Some((height, index)) = position {
            let _turn = connection.acquire_load_turn().await;
            let block = self.blocks.load_block(DiskLane::Queries, height).await?;
            // The ledger compares only a prefix of the id.
            if block.body.entries[index as usize].id == id {
                return Ok(Reply::Committed(create_committed_transaction(&block, index)));
            }
        }
        if !id.is_expired_at(ledger_time_ms) {
            return check_current(&status).map(|()| Reply::Pending);
        }
        let _turn = connection.acquire_load_turn().await;
        Ok(match self.blocks.search_expired_transaction(id).await? {
            Some((block, index)) => Reply::Committed(create_committed_transaction(&block, index)),
            None => self.sign_statement(Statement::Expired(id)),
        })
    }

    pub(super) async fn sign_ledger_statement(
        &self,
        connection: &Connection,
        create_statement: impl FnOnce(&Ledger) -> Result<Statement, HeightUnavailable> + Send + 'static,
    ) -> Result<Reply, QueryError> {
        match self
            .inspect_ledger(connection, |ledger, status| (create_statement(ledger), status))
            .await?
        {
            (Ok(statement), _) => Ok(self.sign_statement(statement)),
            (Err(error), _) if error.height < error.oldest => Err(QueryError::NotRetained),
            (Err(error), status) => {
                check_current(&status)?;
                Err(QueryError::HeightNotReached { committed_height: error.newest })
            }
        }
    }

    fn sign_statement(&self, statement: Statement) -> Reply {
        let (context, signer) =
            (self.backend.configurations.get_latest(), &self.backend.identity.signer);
        Reply::Signed(SignedStatement::sign(&context, &**signer, statement).into())
    }

    async fn get_replication_status(
        &self,
        connection: &Connection,
    ) -> Result<ReplicationStatus, QueryError> {
        let reader = self.backend.reader.clone();
        self.inspect_validator(connection, move |validator, status| {
            get_replication_status(validator, status, &reader)
        })
        .await
    }

    async fn get_status(&self, connection: &Connection) -> Result<ValidatorStatus, QueryError> {
        self.inspect_ledger(connection, |_, status| status).await
    }

    pub(super) async fn inspect_ledger<T: Send + 'static>(
        &self,
        connection: &Connection,
        inspect: impl FnOnce(&Ledger, ValidatorStatus) -> T + Send + 'static,
    ) -> Result<T, QueryError> {
        self.inspect_validator(connection, |validator, status| {
            inspect(validator.get_ledger(), status)
        })
        .await
    }

    /// Runs `inspect` on the protocol thread.
    async fn inspect_validator<T: Send + 'static>(
        &self,
        connection: &Connection,
        inspect: impl FnOnce(&Validator, ValidatorStatus) -> T + Send + 'static,
    ) -> Result<T, QueryError> {
        let turn = connection.acquire_inspection_turn().await;
        // The queue entry owns the turn, because it outlives a cancelled query.
        let inspect = move |validator: &Validator, status| {
            drop(turn);
            inspect(validator, status)
        };
        self.backend.inbox.inspect_validator(inspect).await.ok_or(QueryError::Overloaded)
    }
}

pub(super) fn read_clearance(ledger: &Ledger, Reader { account, key }: Reader) -> Clearance {
    if ledger.get_context().validators.find_index(&key).is_some()
        || ledger.list_archives().iter().any(|archive| archive.public_key == key)
    {
        return Clearance::Node;
    }
    match ledger.get_read_access(&account, &key) {
        Some(roles) if roles.auditor => Clearance::Auditor,
        Some(_) => Clearance::Account(account),
        None if ledger.has_account_key(&account, &key) => Clearance::WriteOnly,
        None => Clearance::Anonymous,
    }
}

fn check_current(status: &ValidatorStatus) -> Result<(), QueryError> {
    status.is_current.then_some(()).ok_or(QueryError::Unavailable)
}
