//! The ledger and the status of a gateway, which its follower writes and its server threads read.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_client::Client;
use dalton_client_protocol::{QueryError, Reply};
use dalton_ledger::Ledger;
use dalton_storage::BlockReader;
use dalton_types::{
    Application, AuctionId, GatewayEntry, Height, ReplicationStatus, Stake, ValidatorStatus, View,
};
use parking_lot::RwLock;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::recent_blocks::RecentBlocks;

/// A gateway is stale once its last block is older than this plus one block interval.
const MAX_BLOCK_AGE_MS: u64 = 3000;
const CLOCK_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const CLOCK_STATUS_LIFETIME: Duration = Duration::from_secs(1);
const RELAY_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Replica {
    pub ledger: Ledger,
    /// When this process last committed a block.
    pub committed_at: Option<Instant>,
    /// The node that has supplied that block.
    pub source: Option<dalton_types::ValidatorIndex>,
    pub history_start: Height,
}

pub struct GatewayState {
    pub(super) entry: GatewayEntry,
    /// Its endpoints supply the blocks.
    pub(super) client: Client,
    /// A block is published under the write lock, so readers see both at one height.
    pub(super) replica: RwLock<Replica>,
    pub(super) recent_blocks: RecentBlocks,
    pub(super) reader: BlockReader,
    pub(super) clock_status: Mutex<Option<(Instant, Result<Reply, QueryError>)>>,
    /// By the first byte of an auction's id. Concurrent queries for one auction share a lookup.
    pub(super) auction_lookups: [Mutex<()>; 256],
}

impl GatewayState {
    pub fn inspect_ledger<T>(&self, inspect: impl FnOnce(&Ledger, ValidatorStatus) -> T) -> T {
        let (estimated_time_ms, replica) =
            (self.client.extrapolate_cluster_time(), self.replica.read());
        let Replica { ledger, committed_at, history_start, .. } = &*replica;
        let (context, committed_time_ms) = (ledger.get_context(), ledger.get_time_ms());
        let configurations = self.client.get_known_configurations();
        let max_age_ms = MAX_BLOCK_AGE_MS + context.parameters.block_interval_ms;
        let is_current = committed_at
            .is_some_and(|at| at.elapsed().as_millis() as u64 <= max_age_ms)
            && estimated_time_ms.is_some_and(|it| it.get_ms_since(committed_time_ms) <= max_age_ms)
            && configurations.get_latest().parameters.gateways.contains(&self.entry);
        let status = ValidatorStatus {
            validator: self.entry.index.to_node_index(),
            epoch: context.epoch,
            // The ledger's can be one for which the gateway has no proof yet.
            configuration_number: configurations.get_latest().configuration_number,
            is_voting: false,
            is_rejoining: false,
            view: View(0),
            leader: None,
            committed_height: ledger.get_height(),
            committed_time_ms,
            cluster_time_ms: estimated_time_ms.unwrap_or_default().max(committed_time_ms),
            connected_stake: Stake(0),
            is_available: is_current,
            is_current,
            history_start: *history_start,
        };
        inspect(ledger, status)
    }

    pub fn get_status(&self) -> ValidatorStatus {
        self.inspect_ledger(|_, status| status)
    }

    pub fn get_replication_status(&self) -> ReplicationStatus {
        let status = self.get_status();
        ReplicationStatus {
            status,
            is_unable_to_vote: false,
            lacks_shares: false,
            lacks_history: false,
            has_pending_reshare: false,
            history_gaps: self.reader.list_gaps(status.committed_height),
        }
    }

    /// Fails with a message for the operator.
    pub(super) fn check_registration(&self) -> Result<(), String> {
        let (GatewayEntry { index, public_key }, chain) =
            (self.entry, self.client.get_known_configurations());
        let (context, address) = (chain.get_latest(), public_key.to_address());
        context.parameters.gateways.contains(&self.entry).then_some(()).ok_or_else(|| {
            format!(
                "configuration {} does not register this key as gateway {index}; see `dalton \
                 validator propose --set-gateway {index} {address}`",
                context.configuration_number
            )
        })
    }

    /// The replies also bring configuration proofs, even while no block arrives.
    pub(super) async fn refresh_cluster_time(self: Arc<Self>) {
        loop {
            // After a failure, the previous sample stays in use.
            let _ = self.client.measure_cluster_time().await;
            sleep(CLOCK_REFRESH_INTERVAL).await;
        }
    }

    pub async fn fetch_witnessed_auction(&self, id: AuctionId) -> Result<Reply, QueryError> {
        let auction =
            self.inspect_ledger(|ledger, _| ledger.get_sealed_auction_at(&id, ledger.get_height()));
        auction.ok().flatten().ok_or(QueryError::NotRetained)?;
        let look_up = async {
            let _turn = self.auction_lookups[usize::from(id.0[0])].lock().await;
            self.client.get_witnessed_auction(id).await.ok()
        };
        let witnessed = timeout(RELAY_TIMEOUT, look_up).await.ok().flatten();
        witnessed.map(Reply::Witnessed).ok_or(QueryError::Unavailable)
    }

    /// A gateway measures no clocks, so it relays the measurements of the source of its blocks.
    pub async fn fetch_clock_status(&self) -> Result<Reply, QueryError> {
        let mut cached = self.clock_status.lock().await;
        if let Some((_, result)) =
            cached.as_ref().filter(|it| it.0.elapsed() < CLOCK_STATUS_LIFETIME)
        {
            return result.clone();
        }
        let source = self.replica.read().source.ok_or(QueryError::Unavailable)?;
        let result = match timeout(RELAY_TIMEOUT, self.client.get_clock_status(source)).await {
            Ok(Ok(status)) => Ok(Reply::ClockStatus(Box::new(status))),
            _ => Err(QueryError::Unavailable),
        };
        cached.insert((Instant::now(), result)).1.clone()
    }
}
