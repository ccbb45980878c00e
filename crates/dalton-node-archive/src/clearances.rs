//! Who may read at an archive. It holds no ledger, so it asks validators with more than `f` stake.
//!
//! An answer is reused until the archive receives a block that could change it. While it receives no
//! current blocks, it asks again every second.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::{Duration, Instant};

use dalton_admission::{Origin, Resource};
use dalton_client::{LookupError, read_system_time_ms};
use dalton_client_protocol::{Clearance, QueryError, Reader};
use dalton_types::{CommittedBlock, Height, Operation, Timestamp};
use tokio::time::{sleep, timeout};

use crate::Context;

const LIFETIME_WHILE_CURRENT: Duration = Duration::from_secs(10);
const LIFETIME_WHILE_BEHIND: Duration = Duration::from_secs(1);
const MAX_CURRENT_BLOCK_AGE_MS: u64 = 1500;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the error of the client's cluster time.
const CLOCK_ERROR_MS: u64 = 250;
/// After this long, every current validator has the awaited block, and an entry has expired.
const NEW_BLOCK_TIMEOUT: Duration = Duration::from_secs(3);
const NEW_BLOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_ENTRY_COUNT: usize = 1 << 16;

/// The blocks that the follower has received.
#[derive(Clone, Copy, Default)]
pub struct ReceivedBlocks {
    last_height: Height,
    last_time_ms: Timestamp,
    /// The last block that may have removed a key or a role.
    last_change_height: Height,
}

impl ReceivedBlocks {
    pub fn record_block(&mut self, block: &CommittedBlock) {
        let header = &block.record.header;
        let is_routine = header.height == self.last_height.add_blocks(1)
            && block.record.get_events().iter().all(|event| event.get_auction_id().is_some())
            && block.iter_positioned_transactions().all(|transaction| {
                let operation = &transaction.get_body().operation;
                operation.is_bid()
                    || matches!(
                        operation,
                        Operation::Transfer { .. } | Operation::ConfirmArchiveIndexes { .. }
                    )
            });
        if header.height > self.last_height {
            let last_change_height =
                if is_routine { self.last_change_height } else { header.height };
            *self = Self {
                last_height: header.height,
                last_time_ms: header.time_ms,
                last_change_height,
            };
        }
    }
}

#[derive(Default)]
pub struct Clearances(RefCell<HashMap<Reader, Entry>>);

#[derive(Clone, Copy)]
struct Entry {
    clearance: Clearance,
    min_height: Height,
    fetched_at: Instant,
}

impl Clearances {
    pub async fn find_clearance(
        &self,
        context: &Context,
        origin: &Origin,
        reader: Reader,
    ) -> Result<Clearance, QueryError> {
        let blocks = context.state.lock().received_blocks;
        let block_age_ms = read_system_time_ms().0.abs_diff(blocks.last_time_ms.0);
        let is_current = block_age_ms <= MAX_CURRENT_BLOCK_AGE_MS;
        let lifetime = if is_current { LIFETIME_WHILE_CURRENT } else { LIFETIME_WHILE_BEHIND };
        if let Some(entry) = self.0.borrow().get(&reader)
            && entry.min_height >= blocks.last_change_height
            && entry.fetched_at.elapsed() < lifetime
        {
            return Ok(entry.clearance);
        }
        let min_height = blocks.last_height.max(context.archive.get_end().last_height);
        let lookup = Box::pin(context.client.get_clearance(reader, min_height));
        let clearance = query_validators(origin, lookup).await?;
        if clearance != Clearance::Anonymous {
            let mut entries = self.0.borrow_mut();
            if entries.len() == MAX_ENTRY_COUNT {
                entries.clear();
            }
            entries.insert(reader, Entry { clearance, min_height, fetched_at: Instant::now() });
        }
        Ok(clearance)
    }
}

/// Runs `lookup` for a client at `origin`.
pub async fn query_validators<T>(
    origin: &Origin,
    lookup: impl Future<Output = Result<T, LookupError>>,
) -> Result<T, QueryError> {
    let look_up = async {
        let _turn = origin.acquire_turn(Resource::StateRead).await;
        lookup.await.ok()
    };
    let result = timeout(LOOKUP_TIMEOUT, Box::pin(look_up)).await;
    result.ok().flatten().ok_or(QueryError::ClearanceUnavailable)
}

/// Waits until the follower has received a block that closed after the call, unless it is behind.
pub async fn wait_for_new_block(context: &Context, origin: &Origin) -> Result<(), QueryError> {
    let time_ms = query_validators(origin, context.client.get_cluster_time()).await?;
    let (time_ms, started_at) = (time_ms.add_ms(CLOCK_ERROR_MS), Instant::now());
    while context.state.lock().received_blocks.last_time_ms < time_ms
        && started_at.elapsed() < NEW_BLOCK_TIMEOUT
    {
        sleep(NEW_BLOCK_POLL_INTERVAL).await;
    }
    Ok(())
}
