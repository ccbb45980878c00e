//! A limit on long-lived holders, such as connections and streams, which a newcomer can displace.

use std::net::IpAddr;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Origin;

struct Holder {
    origin: Origin,
    /// Dropping it evicts the holder.
    _eviction: oneshot::Sender<()>,
}

#[derive(Default)]
struct State {
    holders: HashMap<IpAddr, HashMap<u64, Holder>>,
    holder_count: usize,
    next_id: u64,
}

#[derive(Clone)]
pub struct Slots {
    capacity: usize,
    /// Whether a newcomer may evict a holder of its own address that has a request in progress.
    is_preemptive: bool,
    state: Arc<Mutex<State>>,
}

/// Dropping it frees the slot.
pub struct Slot {
    slots: Slots,
    address: IpAddr,
    id: u64,
    eviction: oneshot::Receiver<()>,
}

impl Slots {
    pub fn for_connections(capacity: usize) -> Self {
        Self { capacity, is_preemptive: false, state: Arc::default() }
    }

    /// A stream never ends and can be resumed, so the streams of one address take turns.
    pub fn for_streams(capacity: usize) -> Self {
        Self { is_preemptive: true, ..Self::for_connections(capacity) }
    }

    /// Without a free slot, evicts the least recently active holder of the address with the most
    /// slots, or of the newcomer's own address if that would then have the most.
    pub fn acquire_slot(&self, origin: &Origin) -> Option<Slot> {
        let (mut state, address) = (self.state.lock(), origin.get_address());
        if state.holder_count >= self.capacity {
            let (&evicted_address, holders) =
                state.holders.iter().max_by_key(|(other, holders)| {
                    let is_own = **other == address;
                    (holders.len() + usize::from(is_own), is_own)
                })?;
            let (&id, holder) = holders.iter().min_by_key(|(_, Holder { origin, .. })| {
                (origin.has_request(), origin.get_last_activity())
            })?;
            let can_interrupt =
                if evicted_address == address { self.is_preemptive } else { holders.len() > 1 };
            if holder.origin.has_request() && !can_interrupt {
                return None;
            }
            state.remove_holder(evicted_address, id);
        }
        let ((sender, eviction), id) = (oneshot::channel(), state.next_id);
        state.next_id += 1;
        state.holder_count += 1;
        state
            .holders
            .entry(address)
            .or_default()
            .insert(id, Holder { origin: origin.clone(), _eviction: sender });
        origin.record_activity();
        Some(Slot { slots: self.clone(), address, id, eviction })
    }
}

impl State {
    fn remove_holder(&mut self, address: IpAddr, id: u64) {
        if let Some(holders) = self.holders.get_mut(&address) {
            self.holder_count -= usize::from(holders.remove(&id).is_some());
            if holders.is_empty() {
                self.holders.remove(&address);
            }
        }
    }
}

impl Slot {
    /// Returns `None` if the slot is evicted before `future` completes.
    pub async fn run_until_evicted<T>(mut self, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = &mut self.eviction => None,
            output = future => Some(output),
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.slots.state.lock().remove_holder(self.address, self.id);
    }
}
