//! Collections built for cold caches. Those of the committed state can be snapshotted in constant
//! time, and grow without a long pause.

mod cow_vec;
mod hash_index;
mod index_set;
mod interner;
mod persistent_map;
mod table;

pub(crate) use cow_vec::CowVec;
pub(crate) use index_set::IndexSet;
pub(crate) use interner::{InternedKey, Interner};
pub(crate) use persistent_map::PersistentMap;
pub(crate) use table::Table;

/// Loads `values` into the cache. No branch depends on a value, so the misses overlap.
pub(crate) fn prefetch_values(values: impl Iterator<Item = u64>) {
    std::hint::black_box(values.fold(0, |combined, value| combined ^ value));
}
