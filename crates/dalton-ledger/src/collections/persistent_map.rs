//! An ordered map whose clones share every node that neither has written since.

use std::io;
use std::ops::{Deref, DerefMut, RangeBounds};

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;

/// Encodes like a `BTreeMap<K, V>`.
#[derive(Clone)]
pub(crate) struct PersistentMap<K, V>(OrdMap<K, V>);

impl<K, V> Default for PersistentMap<K, V> {
    fn default() -> Self {
        Self(OrdMap::new())
    }
}

impl<K: Ord + Copy, V: Clone> PersistentMap<K, V> {
    pub fn find_first_key(&self, keys: impl RangeBounds<K>) -> Option<K> {
        self.range(keys).next().map(|(key, _)| *key)
    }

    pub fn pop_first(&mut self) -> Option<(K, V)> {
        let key = self.get_min()?.0;
        self.remove_with_key(&key)
    }
}

impl<K, V> Deref for PersistentMap<K, V> {
    type Target = OrdMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<K, V> DerefMut for PersistentMap<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<K: Ord + BorshSerialize, V: BorshSerialize> BorshSerialize for PersistentMap<K, V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        u32::try_from(self.len()).map_err(io::Error::other)?.serialize(writer)?;
        self.iter().try_for_each(|entry| entry.serialize(writer))
    }
}

impl<K, V> BorshDeserialize for PersistentMap<K, V>
where
    K: Ord + Clone + BorshDeserialize,
    V: Clone + BorshDeserialize,
{
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut map = OrdMap::new();
        for _ in 0..u32::deserialize_reader(reader)? {
            let (key, value) = <(K, V)>::deserialize_reader(reader)?;
            if map.get_max().is_some_and(|(previous, _)| *previous >= key) {
                return Err(io::Error::other("the keys of a map are not in ascending order"));
            }
            map.insert(key, value);
        }
        Ok(Self(map))
    }
}
