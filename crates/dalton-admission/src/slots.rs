//! A limit on long-lived holders, such as connections and streams, which a newcomer can displace.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Origin, Usage};

/// Bounds the work for one newcomer. Successive newcomers examine successive holders.
const MAX_EXAMINED_COUNT: usize = 256;

struct Holder {
    origin: Origin,
    /// Dropping it evicts the holder.
    _eviction: oneshot::Sender<()>,
}

#[derive(Default)]
struct Holders {
    by_id: BTreeMap<u64, Holder>,
    next_examined_id: u64,
}

impl Holders {
    /// Returns the id of the least active of the examined holders, and whether it has a request.
    fn select_holder(&mut self) -> Option<(u64, bool)> {
        let start_id = self.next_examined_id;
        let holders = self.by_id.range(start_id..).chain(self.by_id.range(..start_id));
        let ranks = holders.take(MAX_EXAMINED_COUNT).map(|(&id, Holder { origin, .. })| {
            self.next_examined_id = id + 1;
            (origin.has_request(), origin.get_last_activity(), id)
        });
        ranks.min().map(|(has_request, _, id)| (id, has_request))
    }
}

#[derive(Default)]
struct State {
    holders: HashMap<IpAddr, Holders>,
    usage: Usage,
    next_id: u64,
}

#[derive(Clone)]
pub struct Slots {
    capacity: usize,
    /// Whether a newcomer may evict a holder of its own address that has a request in progress,
    /// unless that is an active stream.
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

    /// A stream never ends, so a newcomer of the same address displaces one that is idle or stalled.
    /// It displaces no active one, whose reader would reconnect and displace the next.
    pub fn for_streams(capacity: usize) -> Self {
        Self { is_preemptive: true, ..Self::for_connections(capacity) }
    }

    /// Without a free slot, evicts the least recently active holder of the address with the most
    /// slots, or of the newcomer's own address if that would then have the most.
    pub fn acquire_slot(&self, origin: &Origin) -> Option<Slot> {
        let (mut state, address) = (self.state.lock(), origin.get_address());
        if state.usage.get_total_amount() >= self.capacity {
            let largest_address = state.usage.find_largest_user()?;
            let largest_count = state.usage.get_amount(largest_address);
            let is_own = state.usage.get_amount(address) + 1 >= largest_count
                && state.holders.contains_key(&address);
            let evicted_address = if is_own { address } else { largest_address };
            let holders = state.holders.get_mut(&evicted_address)?;
            let (id, has_request) = holders.select_holder()?;
            let can_interrupt = match is_own {
                true => self.is_preemptive && !holders.by_id[&id].origin.is_stream_active(),
                false => largest_count > 1,
            };
            if has_request && !can_interrupt {
                return None;
            }
            state.remove_holder(evicted_address, id);
        }
        let ((sender, eviction), id) = (oneshot::channel(), state.next_id);
        state.next_id += 1;
        state.usage.replace_amount(address, 0, 1);
        state
            .holders
            .entry(address)
            .or_default()
            .by_id
            .insert(id, Holder { origin: origin.clone(), _eviction: sender });
        origin.record_activity();
        Some(Slot { slots: self.clone(), address, id, eviction })
    }
}

impl State {
    fn remove_holder(&mut self, address: IpAddr, id: u64) {
        if let Some(holders) = self.holders.get_mut(&address) {
            self.usage.replace_amount(address, usize::from(holders.by_id.remove(&id).is_some()), 0);
            if holders.by_id.is_empty() {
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
