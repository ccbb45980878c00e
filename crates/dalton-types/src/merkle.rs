//! The Merkle tree over a block's transactions and results, with the shape of RFC 6962.
//!
//! A leaf is `SHA-256(0x00, entry)` and a node `SHA-256(0x01, left, right)`. The last node of a
//! level with an odd length moves up unchanged. The root of no leaves is 32 zero bytes.

use borsh::BorshSerialize;

use crate::Digest;

const LEAF_PREFIX: u8 = 0;
const NODE_PREFIX: u8 = 1;
/// A multiple of the SIMD lanes, and small enough to stay in the L1 cache.
const HASH_GROUP_SIZE: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MerkleTree {
    /// From the leaves to the root.
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    pub fn new<T: BorshSerialize>(entries: &[T]) -> Self {
        Self::from_leaves(hash_encodings(entries.iter().map(|entry| (LEAF_PREFIX, entry))))
    }

    pub(crate) fn from_leaves(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, unpaired) = level.as_chunks::<2>();
            let mut parents =
                hash_encodings(pairs.iter().map(|[left, right]| (NODE_PREFIX, left, right)));
            parents.extend(unpaired);
            levels.push(parents);
        }
        Self { levels }
    }

    pub fn get_root(&self) -> Digest {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or(Digest::ZERO)
    }

    /// Returns the siblings on the path from leaf `index` to the root.
    pub fn get_path(&self, index: u32) -> Vec<Digest> {
        let levels = self.levels.iter().enumerate();
        levels
            .filter_map(|(depth, level)| level.get((index as usize >> depth) ^ 1))
            .copied()
            .collect()
    }
}

/// Returns the root that `path` gives for `entry` at `index`, or `None` if the index or the
/// path's length does not fit a tree of `leaf_count` leaves.
pub fn compute_merkle_root<T: BorshSerialize>(
    entry: &T,
    index: u32,
    leaf_count: u32,
    path: &[Digest],
) -> Option<Digest> {
    compute_root_from_leaf(hash_leaf(entry), index, leaf_count, path)
}

pub(crate) fn compute_root_from_leaf(
    mut hash: Digest,
    mut index: u32,
    mut leaf_count: u32,
    path: &[Digest],
) -> Option<Digest> {
    if index >= leaf_count {
        return None;
    }
    let mut siblings = path.iter();
    while leaf_count > 1 {
        if index % 2 == 1 {
            hash = hash_node(siblings.next()?, &hash);
        } else if index + 1 < leaf_count {
            hash = hash_node(&hash, siblings.next()?);
        }
        index /= 2;
        leaf_count = leaf_count.div_ceil(2);
    }
    siblings.next().is_none().then_some(hash)
}

/// Equals [`Digest::hash_value`] of each value, and is faster.
fn hash_encodings(mut values: impl ExactSizeIterator<Item: BorshSerialize>) -> Vec<Digest> {
    let mut digests = Vec::with_capacity(values.len() + 1);
    let mut buffers = vec![Vec::new(); values.len().min(HASH_GROUP_SIZE)];
    while values.len() > 0 {
        let count = values.len().min(HASH_GROUP_SIZE);
        for (buffer, value) in buffers[..count].iter_mut().zip(&mut values) {
            buffer.clear();
            value.serialize(buffer).expect("a Vec accepts all writes");
        }
        digests.extend(Digest::hash_each(&buffers[..count]));
    }
    digests
}

/// Without `salt`, nobody can test a guess of `entry` against the result.
pub(crate) fn hash_salted_leaf<T: BorshSerialize>(entry: &T, salt: &Digest) -> Digest {
    hash_node(&hash_leaf(entry), salt)
}

fn hash_leaf<T: BorshSerialize>(entry: &T) -> Digest {
    Digest::hash_value(&(LEAF_PREFIX, entry))
}

pub(crate) fn hash_node(left: &Digest, right: &Digest) -> Digest {
    Digest::hash_value(&(NODE_PREFIX, left, right))
}
