//! One budget for the buffers of all clients, on all ports of a node.
//!
//! A reservation never fails or waits, so no caller can omit the handling of a full budget, and no
//! stalled reader can delay another client. The budget evicts connections of the address that holds
//! the most instead. That ends their tasks, which own the buffers.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tokio_util::sync::CancellationToken;

use crate::{Origin, Usage};

/// With the allocator's fragmentation and the connections' fixed size, resident memory grows by up to
/// about twice this, and must stay within the documented 768 MiB.
pub const MEMORY_BUDGET_BYTES: usize = 320 << 20;
/// An eviction frees more than the excess, so that its sort is rare.
const EVICTION_TARGET_BYTES: usize = MEMORY_BUDGET_BYTES / 8 * 7;
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// A decoded value takes up to about this multiple of its encoding.
pub const DECODED_SIZE_FACTOR: usize = 2;

struct Holder {
    size_bytes: usize,
    /// The budget's `update_count` when the connection last freed memory, or began to hold some.
    progress_number: u64,
    eviction: CancellationToken,
}

#[derive(Default)]
pub(crate) struct MemoryBudget {
    usage: Usage,
    /// By address and connection id. An evicted connection has none.
    holders: HashMap<IpAddr, HashMap<u64, Holder>>,
    update_count: u64,
    logged_at: Option<Instant>,
}

impl MemoryBudget {
    fn replace_bytes(&mut self, origin: &Origin, old_bytes: usize, new_bytes: usize) {
        if origin.is_evicted() {
            return;
        }
        self.update_count += 1;
        let (address, id) = (origin.get_address(), origin.get_connection_id());
        let holder = self.holders.entry(address).or_default().entry(id).or_insert_with(|| Holder {
            size_bytes: 0,
            progress_number: self.update_count,
            eviction: origin.get_eviction_token().clone(),
        });
        holder.size_bytes = holder.size_bytes + new_bytes - old_bytes;
        if new_bytes < old_bytes {
            holder.progress_number = self.update_count;
        }
        if holder.size_bytes == 0 {
            self.remove_holder(address, id);
        }
        self.usage.replace_amount(address, old_bytes, new_bytes);
        if self.usage.get_total_amount() > MEMORY_BUDGET_BYTES {
            self.evict_connections();
        }
    }

    fn remove_holder(&mut self, address: IpAddr, id: u64) -> Holder {
        let holders = self.holders.get_mut(&address).expect("the address has this holder");
        let holder = holders.remove(&id).expect("the address has this holder");
        if holders.is_empty() {
            self.holders.remove(&address);
        }
        holder
    }

    fn evict_connections(&mut self) {
        let mut ranked_ids = HashMap::default();
        while self.usage.get_total_amount() > EVICTION_TARGET_BYTES
            && let Some(address) = self.usage.find_largest_user()
        {
            let ids = ranked_ids.entry(address).or_insert_with(|| self.rank_connections(address));
            let holder = self.remove_holder(address, ids.pop().expect("a user has a holder"));
            self.usage.replace_amount(address, holder.size_bytes, 0);
            holder.eviction.cancel();
        }
        if self.logged_at.is_none_or(|logged_at| logged_at.elapsed() > LOG_INTERVAL) {
            self.logged_at = Some(Instant::now());
            tracing::warn!(addresses = ?ranked_ids.keys(), "closed client connections: their buffers exceed the budget of {MEMORY_BUDGET_BYTES} bytes");
        }
    }

    /// The last has the greatest product of size and time without progress. So a stalled reader is
    /// evicted before an idle connection, and before one that reads a large reply.
    fn rank_connections(&self, address: IpAddr) -> Vec<u64> {
        let holders = &self.holders[&address];
        let mut ids: Vec<_> = holders.keys().copied().collect();
        ids.sort_by_cached_key(|id| {
            let Holder { size_bytes, progress_number, .. } = holders[id];
            size_bytes as u128 * u128::from(self.update_count - progress_number + 1)
        });
        ids
    }
}

/// Counts a buffer against the budget until it is dropped.
pub struct MemoryReservation {
    origin: Origin,
    size_bytes: usize,
}

impl Origin {
    pub fn reserve_memory(&self, size_bytes: usize) -> MemoryReservation {
        let mut reservation = MemoryReservation { origin: self.clone(), size_bytes: 0 };
        reservation.set_size(size_bytes);
        reservation
    }
}

impl MemoryReservation {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Keeps a larger size.
    pub fn grow_to(&mut self, size_bytes: usize) {
        self.set_size(size_bytes.max(self.size_bytes));
    }

    pub fn set_size(&mut self, size_bytes: usize) {
        let old_bytes = std::mem::replace(&mut self.size_bytes, size_bytes);
        if old_bytes != size_bytes {
            self.origin.lock_memory_budget().replace_bytes(&self.origin, old_bytes, size_bytes);
        }
    }
}

impl Drop for MemoryReservation {
    fn drop(&mut self) {
        self.set_size(0);
    }
}
