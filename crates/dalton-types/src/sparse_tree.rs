//! A Merkle tree whose proofs do not show how many leaves it has.
//!
//! The number of indexes is constant, and each group of leaves starts after a secret gap. A subtree
//! without a leaf has a secret hash, which a reader cannot tell from any other. The proofs are those
//! of a full [`crate::MerkleTree`].

use crate::Digest;
use crate::merkle::hash_node;

/// Only a tree with more than half as many leaves has more indexes.
const MIN_INDEX_COUNT: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SparseTree {
    seed: Digest,
    /// From the leaves to the root: the nodes above a leaf, by ascending index.
    levels: Vec<Vec<(u32, Digest)>>,
}

impl SparseTree {
    /// Returns the number of indexes, and the ascending index of each leaf. `group_starts` states for
    /// each leaf whether a gap precedes it.
    pub(crate) fn assign_indexes(seed: Digest, group_starts: &[bool]) -> (u32, Vec<u32>) {
        let index_count = (2 * group_starts.len()).next_power_of_two().max(MIN_INDEX_COUNT);
        let index_count = u32::try_from(index_count).expect("a list has at most 2^30 elements");
        // The gaps take under half of the indexes, and the leaves at most half.
        let group_count = group_starts.iter().filter(|&&is_start| is_start).count() as u32;
        let gap_limit = index_count / 2 / group_count.max(1);
        let mut gap_sum = 0;
        let indexes = (0_u32..).zip(group_starts).map(|(offset, &is_start)| {
            if is_start {
                let [a, b, c, d, ..] = Digest::hash_value(&("gap", seed, offset)).0;
                gap_sum += u32::from_le_bytes([a, b, c, d]) % gap_limit;
            }
            offset + gap_sum
        });
        (index_count, indexes.collect())
    }

    /// `index_count` and the indexes of `leaves` must be from [`Self::assign_indexes`].
    pub(crate) fn new(seed: Digest, index_count: u32, leaves: Vec<(u32, Digest)>) -> Self {
        let mut tree = Self { seed, levels: vec![leaves] };
        for depth in 0..index_count.ilog2() as usize {
            let siblings = tree.levels[depth].chunk_by(|left, right| left.0 / 2 == right.0 / 2);
            let parents = siblings.map(|nodes| {
                let index = nodes[0].0 / 2;
                let [left, right] =
                    [0, 1].map(|side| tree.get_node(depth, nodes, 2 * index + side));
                (index, hash_node(&left, &right))
            });
            let parents = parents.collect();
            tree.levels.push(parents);
        }
        tree
    }

    pub(crate) fn get_root(&self) -> Digest {
        let depth = self.levels.len() - 1;
        self.get_node(depth, &self.levels[depth], 0)
    }

    /// Returns the index of the leaf at `offset` in the list of leaves.
    pub(crate) fn get_index(&self, offset: u32) -> u32 {
        self.levels[0][offset as usize].0
    }

    pub(crate) fn find_offset(&self, index: u32) -> Option<usize> {
        self.levels[0].binary_search_by_key(&index, |leaf| leaf.0).ok()
    }

    /// Returns the siblings on the path from leaf `index` to the root.
    pub(crate) fn get_path(&self, index: u32) -> Vec<Digest> {
        let levels = self.levels[..self.levels.len() - 1].iter().enumerate();
        levels.map(|(depth, nodes)| self.get_node(depth, nodes, (index >> depth) ^ 1)).collect()
    }

    /// `nodes` must hold node `index` of the level at `depth`, if that is above a leaf.
    fn get_node(&self, depth: usize, nodes: &[(u32, Digest)], index: u32) -> Digest {
        match nodes.binary_search_by_key(&index, |node| node.0) {
            Ok(offset) => nodes[offset].1,
            Err(_) => Digest::hash_value(&("empty", self.seed, depth as u8, index)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::merkle::compute_root_from_leaf;

    #[test]
    fn every_leaf_has_a_path_and_indexes_ascend() {
        for (leaf_count, group_size) in [(0, 1), (1, 1), (7, 3), (3000, 1), (3000, 3000)] {
            let seed = Digest::hash_value(&(leaf_count, group_size));
            let group_starts = Vec::from_iter((0..leaf_count).map(|it| it % group_size == 0));
            let (index_count, indexes) = SparseTree::assign_indexes(seed, &group_starts);
            assert_eq!((index_count as usize, indexes.len()), (MIN_INDEX_COUNT, leaf_count));
            assert!(indexes.is_sorted_by(|left, right| left < right));
            let leaves = Vec::from_iter(indexes.iter().map(|&it| (it, Digest::hash_value(&it))));
            let tree = SparseTree::new(seed, index_count, leaves.clone());
            for (index, leaf) in leaves {
                let root = compute_root_from_leaf(leaf, index, index_count, &tree.get_path(index));
                assert_eq!(root, Some(tree.get_root()));
            }
        }
    }

    #[test]
    fn the_most_leaves_fit_the_indexes() {
        for leaf_count in [MIN_INDEX_COUNT / 2, MIN_INDEX_COUNT / 2 + 1] {
            let group_starts = Vec::from_iter((0..leaf_count).map(|offset| offset % 1000 == 0));
            let (index_count, indexes) = SparseTree::assign_indexes(Digest::ZERO, &group_starts);
            assert!(indexes[leaf_count - 1] < index_count);
        }
    }
}
