//! A validator's blocks, as the read service uses them.

use std::sync::Arc;

use dalton_client_protocol::{Block, QueryError, Reply, Statement};
use dalton_node_server::{Connection, History, check_current, create_committed_transaction};
use dalton_types::{
    AuctionId, BlockContent, CommittedBlock, ConfigurationChain, Height, SealedAuction, Timestamp,
    TransactionId,
};

use super::Server;
use super::blocks::DiskLane;

impl History for Server {
    async fn acquire_read_turn(&self, connection: &Connection) -> Result<impl Sized, QueryError> {
        Ok(connection.acquire_load_turn().await)
    }

    fn get_configurations(&self) -> Arc<ConfigurationChain> {
        self.backend.configurations.get_chain()
    }

    async fn resolve_height(
        &self,
        connection: &Connection,
        height: Option<Height>,
    ) -> Result<Height, QueryError> {
        let last_height = self.backend.recent_blocks.get_last_height();
        if let Some(height) = height.filter(|&height| height <= last_height) {
            return Ok(height);
        }
        let status = self.backend.state.get_status(connection).await?;
        check_current(&status)?;
        let committed_height = status.committed_height;
        let height = height.unwrap_or(committed_height.max(Height(1)));
        (height <= committed_height)
            .then_some(height)
            .ok_or(QueryError::HeightNotReached { committed_height })
    }

    async fn find_auction_end(
        &self,
        connection: &Connection,
        id: AuctionId,
    ) -> Result<Height, QueryError> {
        let auction = self.backend.state.read_ledger(connection, move |ledger, _| {
            ledger.get_sealed_auction_at(&id, ledger.get_height()).ok().flatten()
        });
        let auction = auction.await?.filter(SealedAuction::is_finished);
        Ok(auction.ok_or(QueryError::NotRetained)?.last_activity_height)
    }

    async fn find_transaction(
        &self,
        connection: &Connection,
        id: TransactionId,
    ) -> Result<Reply, QueryError> {
        let (position, ledger_time_ms, status) = self
            .backend
            .state
            .read_ledger(connection, move |ledger, status| {
                (ledger.find_position(&id), ledger.get_time_ms(), status.get_validator_status())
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
            None => self.backend.state.sign_statement(Statement::Expired(id)),
        })
    }

    async fn load_block(&self, height: Height) -> Result<Arc<CommittedBlock>, QueryError> {
        self.blocks.load_block(DiskLane::Queries, height).await
    }

    async fn load_block_reply(
        &self,
        height: Height,
        include_entries: bool,
    ) -> Result<Block, QueryError> {
        self.blocks.load_block_reply(height, include_entries).await
    }

    async fn load_events(&self, height: Height) -> Result<BlockContent, QueryError> {
        self.blocks.load_events(height).await
    }

    async fn find_block_at(&self, time_ms: Timestamp) -> Result<Reply, QueryError> {
        let genesis_header = self.backend.identity.context.genesis_header.clone();
        self.blocks.find_block_at(time_ms, genesis_header).await
    }
}
