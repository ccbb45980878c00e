//! One limit on the large request and response bodies of all connections.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dalton_admission::{Origin, Reservation, Resource, SharedBudget};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ErrorCode};

pub const BUDGET_BYTES: usize = 256 << 20;
/// A body up to this size is not counted, so that large bodies cannot crowd out small ones. The
/// limit on connections bounds their total.
const UNCOUNTED_BYTES: usize = 64 << 10;

/// The requests of all connections that may hold a block whose encoding is not counted yet.
pub const MAX_LOADED_BLOCK_COUNT: usize = 32;
const BLOCK_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// One connection's access to the budget.
pub struct MemoryBudget {
    shared: SharedBudget,
    block_slots: Arc<Semaphore>,
    origin: Origin,
    /// Those of the request in progress: one of its address's, and one of `block_slots`.
    block_permits: Mutex<Option<[OwnedSemaphorePermit; 2]>>,
}

/// Dropping it ends the reservation of [`MemoryBudget::reserve_block`].
pub struct RequestScope<'a>(pub &'a MemoryBudget);

impl Drop for RequestScope<'_> {
    fn drop(&mut self) {
        self.0.block_permits.lock().take();
    }
}

struct CountedBytes {
    bytes: Vec<u8>,
    _permit: Option<Reservation>,
}

impl AsRef<[u8]> for CountedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl MemoryBudget {
    pub fn new(shared: SharedBudget, block_slots: Arc<Semaphore>, origin: Origin) -> Self {
        Self { shared, block_slots, origin, block_permits: Mutex::default() }
    }

    /// Waits until the request in progress may load blocks, whose size is not known beforehand.
    pub async fn reserve_block(&self) -> Result<(), ApiError> {
        if self.block_permits.lock().is_some() {
            return Ok(());
        }
        let acquire_permits = async {
            let turn = self.origin.acquire_turn(Resource::HttpBlock).await;
            [turn, self.block_slots.clone().acquire_owned().await.expect("it is never closed")]
        };
        let permits = tokio::time::timeout(BLOCK_QUEUE_TIMEOUT, acquire_permits).await;
        *self.block_permits.lock() = Some(permits.map_err(|_| {
            ErrorCode::Overloaded.with_message(format!(
                "the request waited {BLOCK_QUEUE_TIMEOUT:?} for other requests for blocks"
            ))
        })?);
        Ok(())
    }

    pub fn reserve_bytes(&self, size_bytes: usize) -> Result<Option<Reservation>, ApiError> {
        if size_bytes <= UNCOUNTED_BYTES {
            return Ok(None);
        }
        self.shared.reserve_amount(&self.origin, size_bytes).map(Some).ok_or_else(|| {
            ErrorCode::Overloaded.with_message(format!(
                "a body of {size_bytes} bytes exceeds this address's part of the {BUDGET_BYTES} \
                 bytes that all connections share"
            ))
        })
    }

    /// Counts `bytes` until the connection has written or dropped them.
    pub fn count_bytes(&self, bytes: Vec<u8>) -> Result<Bytes, ApiError> {
        let permit = self.reserve_bytes(bytes.len())?;
        Ok(Bytes::from_owner(CountedBytes { bytes, _permit: permit }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_budget_refuses_only_large_bodies_until_bytes_are_dropped() {
        let origins = dalton_admission::Origins::default();
        let origin = origins.create_origin([127, 0, 0, 1].into(), std::time::Instant::now());
        let budget = MemoryBudget::new(
            SharedBudget::new(4 * UNCOUNTED_BYTES),
            Semaphore::new(0).into(),
            origin,
        );
        let response = budget.count_bytes(vec![0; 2 * UNCOUNTED_BYTES]).unwrap();
        let error = budget.reserve_bytes(UNCOUNTED_BYTES + 1).err().unwrap();
        assert_eq!(error.code, ErrorCode::Overloaded);
        assert!(budget.reserve_bytes(UNCOUNTED_BYTES).is_ok());
        drop(response);
        assert!(budget.reserve_bytes(2 * UNCOUNTED_BYTES).is_ok());
    }
}
