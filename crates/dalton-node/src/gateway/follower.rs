//! Stores and executes each new block, and starts from a snapshot if the sources have pruned it.

use std::convert::Infallible;
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_archive::verify_block;
use dalton_client::DataStream;
use dalton_client_protocol::DataSelection;
use dalton_storage::Storage;
use dalton_types::{Application, BlockHeader, CommittedBlock, Height, SnapshotId};
use tokio::time::sleep;

use super::source::HedgedSource;
use super::state::{GatewayState, Replica};
use crate::NodeError;
use crate::block_download::{
    download_snapshot, is_outside_term, query_sources, verify_certificate,
};
use crate::health::get_history_start;
use crate::recovery::LedgerSource;
use crate::state_writer::StateWriter;
use crate::throttle::LogThrottle;
use crate::upgrade::find_required_release;

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A block is overdue this long after its close.
const COMMIT_ALLOWANCE_MS: u64 = 600;
const HISTORY_HEDGE_DELAY: Duration = Duration::from_secs(1);

pub struct Follower {
    pub state: Arc<GatewayState>,
    pub source: HedgedSource,
    pub ledger_source: LedgerSource,
    pub state_writer: StateWriter,
    pub storage: Storage,
    /// That of the ledger's last block.
    pub header: BlockHeader,
    pub stored_proof_count: usize,
}

/// Returns the state after the stored blocks, and the last one's header.
pub fn recover_replica(source: &LedgerSource) -> Result<(Replica, BlockHeader), NodeError> {
    let (ledger, mut records) = source.recover_ledger()?;
    let genesis_header = || source.genesis_context.genesis_header.clone();
    let header = records.pop().map_or_else(genesis_header, |record| record.header);
    let history_start = get_history_start(&source.reader.list_gaps(header.height));
    Ok((Replica { ledger, committed_at: None, source: None, history_start }, header))
}

impl Follower {
    pub async fn follow_chain(&mut self) -> Result<Infallible, NodeError> {
        let mut throttle = LogThrottle::default();
        loop {
            let (parent, hedge_delay) = (&self.header, self.compute_hedge_delay());
            let read = self.source.read_block(
                parent.height.add_blocks(1),
                hedge_delay,
                |chain, record| verify_block(chain, parent, record),
            );
            let result = read.await;
            self.apply_configurations()?;
            let cause = match result {
                Ok(block) => {
                    self.commit_block(block)?;
                    continue;
                }
                Err(missing) if missing.is_pruned => match self.download_state().await {
                    Ok(()) => {
                        self.restore_replica()?;
                        continue;
                    }
                    Err(error) => format!("{missing}; cannot start from a snapshot: {error}"),
                },
                Err(missing) => match self.state.check_registration() {
                    Ok(()) => missing.to_string(),
                    Err(cause) => format!("{cause}; {missing}"),
                },
            };
            if throttle.record_occurrence().is_some() {
                tracing::error!("cannot follow the chain: {cause}");
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// A source that is behind must supply blocks faster than the chain makes them.
    fn compute_hedge_delay(&self) -> Duration {
        self.state.inspect_ledger(|ledger, status| {
            let interval_ms = ledger.get_context().parameters.block_interval_ms;
            let age_ms = status.cluster_time_ms.get_ms_since(status.committed_time_ms);
            Duration::from_millis(interval_ms + COMMIT_ALLOWANCE_MS.saturating_sub(age_ms))
        })
    }

    /// Stores new proofs. Fails if the gateway cannot continue in the latest configuration.
    fn apply_configurations(&mut self) -> Result<(), NodeError> {
        let chain = self.state.client.get_known_configurations();
        for proof in &chain.get_proofs()[self.stored_proof_count..] {
            self.storage.store_configuration_proof(proof)?;
            self.stored_proof_count += 1;
        }
        if let Some(release) = find_required_release(chain.get_latest()) {
            return Err(NodeError::ReleaseRequired { release, handover: None });
        }
        match is_outside_term(&self.state.client, &self.header) {
            true => Err(NodeError::DiscardedGatewayBlock(self.header.height)),
            false => Ok(()),
        }
    }

    /// Readers wait for the commit, but not for the execution.
    fn commit_block(&mut self, block: Arc<CommittedBlock>) -> Result<(), NodeError> {
        let overlay = self.state.replica.read().ledger.execute_committed_block(&block)?;
        self.header = block.record.header.clone();
        self.storage.store_block(block.clone());
        let gaps = self.state.reader.list_gaps(self.header.height);
        let mut replica = self.state.replica.write();
        replica.ledger.commit_block(overlay);
        replica.committed_at = Some(Instant::now());
        replica.source = self.source.get_current_node();
        replica.history_start = get_history_start(&gaps);
        self.state.recent_blocks.publish_block(block);
        let snapshot = replica.ledger.take_pending_snapshot();
        drop(replica);
        snapshot.into_iter().for_each(|snapshot| self.state_writer.store_snapshot(snapshot));
        Ok(())
    }

    /// Stores the snapshot that a recent header certifies, and the blocks before it that the
    /// sources hold. So the gateway lacks only blocks that the archives have.
    async fn download_state(&mut self) -> Result<(), Box<dyn Error>> {
        let client = self.state.client.clone();
        let id = client.get_block(None, false).await?.certified.header.snapshot;
        if id.height <= self.header.height {
            return Err(format!("the newest certified one has height {}", id.height).into());
        }
        tracing::info!(height = %id.height, "downloading a snapshot");
        let bytes = self.fetch_snapshot(id).await?;
        let mut height = self.header.height.add_blocks(1);
        while height <= id.height {
            height =
                match self.source.read_block(height, HISTORY_HEDGE_DELAY, verify_certificate).await
                {
                    Ok(block) => {
                        self.storage.store_block(block);
                        height.add_blocks(1)
                    }
                    Err(missing) => self.find_retained_height(height).await.ok_or(missing)?,
                };
        }
        self.state.reader.read_recent_blocks(id.height)?.ok_or("its recent blocks are pruned")?;
        Ok(self
            .ledger_source
            .snapshots
            .write_snapshot(id.height, |writer| writer.write_all(&bytes))?)
    }

    async fn fetch_snapshot(&self, id: SnapshotId) -> Result<Vec<u8>, String> {
        let mut cause = "there is no source".to_owned();
        for endpoint in self.source.list_endpoints() {
            cause = match download_snapshot(&self.state.client, endpoint.clone(), id.height).await {
                Ok(bytes) if id.matches_bytes(&bytes) => return Ok(bytes),
                Ok(_) => format!("{endpoint}: the snapshot does not have the certified digest"),
                Err(error) => format!("{endpoint}: {error}"),
            };
        }
        Err(cause)
    }

    /// Returns the lowest height after `missing_height` at which a source's history starts.
    async fn find_retained_height(&self, missing_height: Height) -> Option<Height> {
        let read_height =
            async |mut stream: DataStream| Ok(stream.read_record().await?.header.height);
        let heights =
            query_sources(&self.state.client, DataSelection::FirstRecord, read_height).await;
        heights.into_iter().map(|(_, height)| height).filter(|&it| it > missing_height).min()
    }

    fn restore_replica(&mut self) -> Result<(), NodeError> {
        let (restored, header) = recover_replica(&self.ledger_source)?;
        let mut replica = self.state.replica.write();
        self.state.recent_blocks.skip_to_height(header.height);
        (*replica, self.header) = (restored, header);
        Ok(())
    }
}
