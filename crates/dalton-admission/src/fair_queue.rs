//! A queue that serves addresses in turn, and the connections of each address in turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;

use crate::Origin;

pub trait QueueItem {
    fn get_origin(&self) -> &Origin;

    /// It must be positive and constant.
    fn get_size_bytes(&self) -> usize;
}

/// The items of one connection keep their order.
pub struct FairQueue<T> {
    addresses: RoundRobin<IpAddr, RoundRobin<u64, VecDeque<T>>>,
    size_bytes: usize,
    item_count: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { addresses: RoundRobin::default(), size_bytes: 0, item_count: 0 }
    }
}

impl<T: QueueItem> FairQueue<T> {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn get_item_count(&self) -> usize {
        self.item_count
    }

    pub fn push_item(&mut self, item: T) {
        let (origin, size_bytes) = (item.get_origin(), item.get_size_bytes());
        let connections = self.addresses.add_bytes(origin.get_address(), size_bytes);
        connections.add_bytes(origin.get_connection_id(), size_bytes).push_back(item);
        self.size_bytes += size_bytes;
        self.item_count += 1;
    }

    /// Moves the oldest items of the next connection to `output`, and returns their number.
    /// `get_max_count` gives the length of that connection's turn.
    pub fn take_turn(
        &mut self,
        output: &mut Vec<T>,
        get_max_count: impl FnOnce(&Origin) -> usize,
    ) -> usize {
        let Some((address, connections)) = self.addresses.rotate_members() else { return 0 };
        let (connection_id, items) = connections.rotate_members().expect("no member is empty");
        let item_count = get_max_count(items[0].get_origin()).min(items.len());
        let size_bytes = items.range(..item_count).map(T::get_size_bytes).sum();
        output.extend(items.drain(..item_count));
        self.record_removal(address, connection_id, item_count, size_bytes);
        item_count
    }

    /// Removes the newest item of the largest connection of the largest address.
    pub fn evict_item(&mut self) -> Option<T> {
        let (address, connections) = self.addresses.find_largest_member()?;
        let (connection_id, items) = connections.find_largest_member()?;
        let item = items.pop_back()?;
        self.record_removal(address, connection_id, 1, item.get_size_bytes());
        Some(item)
    }

    fn record_removal(
        &mut self,
        address: IpAddr,
        connection_id: u64,
        item_count: usize,
        size_bytes: usize,
    ) {
        self.addresses.get_member(address).content.remove_bytes(connection_id, size_bytes);
        self.addresses.remove_bytes(address, size_bytes);
        self.size_bytes -= size_bytes;
        self.item_count -= item_count;
    }
}

struct Member<V> {
    turn_number: u64,
    size_bytes: usize,
    content: V,
}

/// The members with a positive size, by turn and by size.
struct RoundRobin<K, V> {
    members: BTreeMap<K, Member<V>>,
    turns: BTreeMap<u64, K>,
    sizes: BTreeSet<(usize, K)>,
    last_turn_number: u64,
}

impl<K, V> Default for RoundRobin<K, V> {
    fn default() -> Self {
        Self {
            members: BTreeMap::new(),
            turns: BTreeMap::new(),
            sizes: BTreeSet::new(),
            last_turn_number: 0,
        }
    }
}

impl<K: Copy + Ord, V: Default> RoundRobin<K, V> {
    fn get_member(&mut self, key: K) -> &mut Member<V> {
        self.members.get_mut(&key).expect("the indexes list only members")
    }

    /// A new member gets the last turn.
    fn add_bytes(&mut self, key: K, size_bytes: usize) -> &mut V {
        let member = self.members.entry(key).or_insert_with(|| {
            self.last_turn_number += 1;
            self.turns.insert(self.last_turn_number, key);
            Member { turn_number: self.last_turn_number, size_bytes: 0, content: V::default() }
        });
        self.sizes.remove(&(member.size_bytes, key));
        member.size_bytes += size_bytes;
        self.sizes.insert((member.size_bytes, key));
        &mut member.content
    }

    fn remove_bytes(&mut self, key: K, removed_bytes: usize) {
        let member = self.get_member(key);
        member.size_bytes -= removed_bytes;
        let Member { size_bytes, turn_number, .. } = *member;
        self.sizes.remove(&(size_bytes + removed_bytes, key));
        if size_bytes > 0 {
            self.sizes.insert((size_bytes, key));
        } else {
            self.turns.remove(&turn_number);
            self.members.remove(&key);
        }
    }

    /// Returns the member with the first turn, and gives it the last.
    fn rotate_members(&mut self) -> Option<(K, &mut V)> {
        let ((_, key), turn_number) = (self.turns.pop_first()?, self.last_turn_number + 1);
        self.last_turn_number = turn_number;
        self.turns.insert(turn_number, key);
        let member = self.get_member(key);
        member.turn_number = turn_number;
        Some((key, &mut member.content))
    }

    fn find_largest_member(&mut self) -> Option<(K, &mut V)> {
        let &(_, key) = self.sizes.last()?;
        Some((key, &mut self.get_member(key).content))
    }
}
