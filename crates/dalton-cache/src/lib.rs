//! The cache through which a node's readers share decoded blocks.
//!
//! Values take megabytes, so one that is evicted is freed at once. Each expires after
//! [`VALUE_LIFETIME`], however often it is read, so that its readers notice pruning and damage.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::Hash;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

pub const VALUE_LIFETIME: Duration = Duration::from_secs(5);

/// Evicts in order of insertion. It keeps the newest value even if that exceeds the capacity.
pub struct Cache<K, V> {
    capacity_bytes: usize,
    state: Mutex<State<K, V>>,
    load_finished: Condvar,
}

struct State<K, V> {
    values: HashMap<K, V>,
    /// The key, size and expiry of each value, oldest first.
    insertions: VecDeque<(K, usize, Instant)>,
    size_bytes: usize,
    loading_keys: HashSet<K>,
}

impl<K: Copy + Eq + Hash, V> State<K, V> {
    /// Returns the values, so that the caller can free them outside the lock.
    fn evict_values(&mut self, capacity_bytes: usize, now: Instant) -> Vec<V> {
        let mut evicted = Vec::new();
        while let Some(&(key, size_bytes, expires_at)) = self.insertions.front()
            && (now >= expires_at || self.size_bytes > capacity_bytes && self.insertions.len() > 1)
        {
            self.insertions.pop_front();
            self.size_bytes -= size_bytes;
            evicted.extend(self.values.remove(&key));
        }
        evicted
    }
}

/// Ends a load, also if it fails or panics.
struct LoadGuard<'a, K: Eq + Hash, V>(&'a Cache<K, V>, K);

impl<K: Eq + Hash, V> Drop for LoadGuard<'_, K, V> {
    fn drop(&mut self) {
        self.0.state.lock().loading_keys.remove(&self.1);
        self.0.load_finished.notify_all();
    }
}

impl<K: Copy + Eq + Hash, V: Clone> Cache<K, V> {
    pub fn new(capacity_bytes: usize) -> Self {
        let (values, insertions, size_bytes, loading_keys) = Default::default();
        let state = Mutex::new(State { values, insertions, size_bytes, loading_keys });
        Self { capacity_bytes, state, load_finished: Condvar::new() }
    }

    /// It does not wait for a load.
    pub fn find_value(&self, key: &K) -> Option<V> {
        let mut state = self.state.lock();
        let _evicted = state.evict_values(self.capacity_bytes, Instant::now());
        let value = state.values.get(key).cloned();
        drop(state);
        value
    }

    /// `load` returns the value and its size in bytes. This blocks while another thread loads `key`,
    /// and calls `load` only if that fails. No error is cached.
    pub fn find_or_load_value<E>(
        &self,
        key: K,
        load: impl FnOnce() -> Result<(V, usize), E>,
    ) -> Result<V, E> {
        let mut state = self.state.lock();
        self.load_finished.wait_while(&mut state, |state| state.loading_keys.contains(&key));
        let expired = state.evict_values(self.capacity_bytes, Instant::now());
        if let Some(value) = state.values.get(&key).cloned() {
            drop(state);
            return Ok(value);
        }
        state.loading_keys.insert(key);
        drop((state, expired));
        let _guard = LoadGuard(self, key);
        let (value, size_bytes) = load()?;
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.values.insert(key, value.clone());
        state.insertions.push_back((key, size_bytes, now + VALUE_LIFETIME));
        state.size_bytes += size_bytes;
        let _evicted = state.evict_values(self.capacity_bytes, now);
        drop(state);
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    fn insert_value(cache: &Cache<u32, u32>, key: u32, size_bytes: usize) {
        assert_eq!(cache.find_or_load_value(key, || Ok::<_, ()>((key, size_bytes))), Ok(key));
    }

    #[test]
    fn concurrent_readers_of_one_key_share_one_load() {
        let (cache, barrier, load_count) = (Cache::new(100), Barrier::new(8), AtomicUsize::new(0));
        let load = || {
            std::thread::sleep(Duration::from_millis(20));
            Ok::<_, ()>((load_count.fetch_add(1, Ordering::Relaxed), 1))
        };
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    barrier.wait();
                    assert_eq!(cache.find_or_load_value(0, load), Ok(0));
                });
            }
        });
    }

    #[test]
    fn a_failed_load_is_repeated() {
        let cache = Cache::new(100);
        assert_eq!(cache.find_or_load_value(1, || Err("damaged")), Err("damaged"));
        insert_value(&cache, 1, 1);
    }

    #[test]
    fn values_are_evicted_by_size_and_by_age() {
        let cache = Cache::new(100);
        let list_values = || Vec::from_iter((0..4).filter_map(|key| cache.find_value(&key)));
        (0..3).for_each(|key| insert_value(&cache, key, 50));
        assert_eq!(list_values(), [1, 2]);
        insert_value(&cache, 3, 1000);
        assert_eq!(list_values(), [3]);
        assert_eq!(cache.state.lock().evict_values(100, Instant::now() + VALUE_LIFETIME), [3]);
    }
}
