//! Chooses the node that supplies a gateway's next block. Clients wait for that block, so an
//! overdue source competes with another instead of running into a timeout.

use std::sync::Arc;
use std::time::Duration;

use dalton_archive::BlockError;
use dalton_client::{Client, Endpoint};
use dalton_types::{BlockRecord, CommittedBlock, ConfigurationChain, Height, ValidatorIndex};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::time::timeout;

use crate::block_download::{OpenStream, download_block};

/// Sources whose round trips are equal in this unit share the gateways' load.
const ROUND_TRIP_UNIT_MS: u128 = 20;
const MAX_DESCRIBED_FAILURES: usize = 4;

#[derive(Debug, thiserror::Error)]
#[error("no source has supplied block {height} ({})", causes.join("; "))]
pub struct MissingBlock {
    height: Height,
    /// Whether a source has answered that it no longer holds the block.
    pub is_pruned: bool,
    causes: Vec<String>,
}

pub struct HedgedSource {
    client: Client,
    open: Option<OpenStream>,
}

impl HedgedSource {
    pub fn new(client: Client) -> Self {
        Self { client, open: None }
    }

    pub fn get_current_node(&self) -> Option<ValidatorIndex> {
        Some(self.open.as_ref()?.endpoint.validator)
    }

    /// Returns the nearest first.
    pub fn list_endpoints(&self) -> Vec<Endpoint> {
        let (mut endpoints, round_trips) =
            (self.client.list_validator_endpoints(), self.client.get_round_trips());
        endpoints.shuffle(&mut rand::rng());
        endpoints.sort_by_key(|endpoint| {
            round_trips.get(&endpoint.validator).unwrap_or(&Duration::MAX).as_millis()
                / ROUND_TRIP_UNIT_MS
        });
        endpoints
    }

    /// Tries each source once. The next one starts after a failure, or after `hedge_delay`, which
    /// then doubles. `check_record` must authenticate the header.
    pub async fn read_block(
        &mut self,
        height: Height,
        mut hedge_delay: Duration,
        check_record: impl Fn(&ConfigurationChain, &BlockRecord) -> Result<(), BlockError>,
    ) -> Result<Arc<CommittedBlock>, MissingBlock> {
        let mut open = self.open.take().filter(|open| open.can_supply_height(height));
        let current = open.as_ref().map(|open| open.endpoint.clone());
        let mut others = self.list_endpoints();
        others.retain(|endpoint| Some(endpoint) != current.as_ref());
        let (mut endpoints, client) = (current.into_iter().chain(others), &self.client);
        let read_from = async |endpoint, open| {
            (download_block(client, &endpoint, open, height, &check_record).await, endpoint)
        };
        let (mut reads, mut causes, mut is_pruned) = (FuturesUnordered::new(), Vec::new(), false);
        loop {
            reads.extend(endpoints.next().map(|endpoint| read_from(endpoint, open.take())));
            match timeout(hedge_delay, reads.next()).await {
                Ok(Some((Ok((block, open)), _))) => {
                    self.open = Some(open);
                    return Ok(block);
                }
                Ok(Some((Err(error), endpoint))) => {
                    is_pruned |= error.is_not_retained();
                    causes.push(format!("{endpoint}: {error}"));
                    causes.truncate(MAX_DESCRIBED_FAILURES);
                }
                Ok(None) => return Err(MissingBlock { height, is_pruned, causes }),
                Err(_) => hedge_delay *= 2,
            }
        }
    }
}
