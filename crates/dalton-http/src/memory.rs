//! Counts bodies and replies against the node's memory budget, and limits one address's large bodies.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dalton_admission::{LARGE_BODY_BYTES_PER_ADDRESS, MemoryReservation, Origin, Resource};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ErrorCode};

/// A body up to this size is never refused, so that large bodies cannot crowd out small ones.
const MAX_EXEMPT_BYTES: usize = 64 << 10;

/// The requests of all connections that may hold a block whose encoding is not counted yet.
pub const MAX_LOADED_BLOCK_COUNT: usize = 32;
const BLOCK_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// One connection's access to the budget.
pub struct MemoryBudget {
    block_slots: Arc<Semaphore>,
    origin: Origin,
    /// Those of the request in progress: one of its address's, and one of `block_slots`.
    block_permits: Mutex<Option<[OwnedSemaphorePermit; 2]>>,
    /// The largest reply of the host to the request in progress.
    reply: Mutex<MemoryReservation>,
}

/// Dropping it ends the reservations of [`MemoryBudget::reserve_block`] and [`MemoryBudget::keep_reply`].
pub struct RequestScope<'a>(pub &'a MemoryBudget);

impl Drop for RequestScope<'_> {
    fn drop(&mut self) {
        self.0.block_permits.lock().take();
        self.0.reply.lock().set_size(0);
    }
}

pub struct BodyReservation {
    _memory: MemoryReservation,
    _permit: Option<OwnedSemaphorePermit>,
}

struct CountedBytes {
    bytes: Vec<u8>,
    _reservation: BodyReservation,
}

impl AsRef<[u8]> for CountedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl MemoryBudget {
    pub fn new(block_slots: Arc<Semaphore>, origin: Origin) -> Self {
        let reply = origin.reserve_memory(0).into();
        Self { block_slots, origin, block_permits: Mutex::default(), reply }
    }

    /// Counts a reply until the response is encoded.
    pub fn keep_reply(&self, reservation: MemoryReservation) {
        let mut largest = self.reply.lock();
        if reservation.get_size_bytes() > largest.get_size_bytes() {
            *largest = reservation;
        }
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

    pub fn reserve_bytes(&self, body: &Vec<u8>) -> Result<BodyReservation, ApiError> {
        let size_bytes = body.len();
        let acquire_permit = || {
            let turn_count = u32::try_from(size_bytes).unwrap_or(u32::MAX);
            self.origin.try_acquire_turns(Resource::LargeBodyBytes, turn_count).ok_or_else(|| {
                ErrorCode::Overloaded.with_message(format!(
                    "a body of {size_bytes} bytes exceeds this address's part of the memory, \
                     which is {LARGE_BODY_BYTES_PER_ADDRESS} bytes for all its large bodies"
                ))
            })
        };
        let _permit = (size_bytes > MAX_EXEMPT_BYTES).then(acquire_permit).transpose()?;
        Ok(BodyReservation { _memory: self.origin.reserve_memory(body.capacity()), _permit })
    }

    /// Counts `bytes` until the connection has written or dropped them.
    pub fn count_bytes(&self, bytes: Vec<u8>) -> Result<Bytes, ApiError> {
        let _reservation = self.reserve_bytes(&bytes)?;
        Ok(Bytes::from_owner(CountedBytes { bytes, _reservation }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_budget_refuses_only_large_bodies_until_bytes_are_dropped() {
        let origins = dalton_admission::Origins::default();
        let origin = origins.create_origin([127, 0, 0, 1].into(), std::time::Instant::now());
        let budget = MemoryBudget::new(Semaphore::new(0).into(), origin);
        let response = budget.count_bytes(vec![0; LARGE_BODY_BYTES_PER_ADDRESS]).unwrap();
        let error = budget.count_bytes(vec![0; MAX_EXEMPT_BYTES + 1]).unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded);
        assert!(budget.count_bytes(vec![0; MAX_EXEMPT_BYTES]).is_ok());
        drop(response);
        assert!(budget.count_bytes(vec![0; LARGE_BODY_BYTES_PER_ADDRESS]).is_ok());
    }
}
