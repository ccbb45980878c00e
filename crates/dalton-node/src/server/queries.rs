//! Block streams, and the reads that wait for a block.

use std::time::Duration;

use dalton_client_protocol::{Clearance, QueryError, Reader, Reply};
use dalton_node_server::{Connection, StreamSender, check_current, read_clearance};
use dalton_types::{Height, ValidatorStatus};
use tokio::time::timeout;

use super::Server;

/// The limit over all connections. Each stream costs an encoding of every block.
pub const MAX_BLOCK_STREAMS: usize = 256;
/// How often a stream that waits for a block checks that the validator is current.
const STREAM_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the wait for a block at the cluster time, which lasts if the validator's clock is ahead.
const NEW_BLOCK_TIMEOUT: Duration = Duration::from_secs(5);

impl Server {
    pub(super) async fn send_block_replies(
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
        let clearance = self
            .backend
            .state
            .read_ledger(connection, move |ledger, _| read_clearance(ledger, reader))
            .await?;
        connection.clearance.set(Some((height, clearance)));
        Ok(clearance)
    }

    /// Waits for a committed block whose time is at least the cluster time at the call.
    pub(super) async fn wait_for_cluster_time(
        &self,
        connection: &Connection,
        min_height: Height,
    ) -> Result<(), QueryError> {
        let mut status = self.backend.state.get_status(connection).await?;
        check_current(&status)?;
        let ValidatorStatus { committed_height, cluster_time_ms, .. } = status;
        if committed_height < min_height {
            return Err(QueryError::HeightNotReached { committed_height });
        }
        let wait_for_blocks = async {
            while status.committed_time_ms < cluster_time_ms {
                self.wait_for_block(connection, status.committed_height.add_blocks(1)).await?;
                status = self.backend.state.get_status(connection).await?;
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
            check_current(&self.backend.state.get_status(connection).await?)?;
        }
        Ok(())
    }
}
