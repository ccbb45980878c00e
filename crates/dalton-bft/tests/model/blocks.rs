//! The block trees from which the leader proposes.

use dalton_types::{Digest, Epoch, Height, View, VoteTarget};

/// An index into a [`Tree`].
pub type BlockId = u8;
pub const GENESIS: BlockId = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Ordinary,
    EndsEpoch,
    /// Ends its epoch with the `Rejoin` of the process that started on the wiped disk.
    Rejoin,
}
use Kind::{EndsEpoch, Ordinary, Rejoin};

/// The parent and kind of each block after genesis, so element `i` is block `i + 1`.
#[derive(Clone, Copy, Debug)]
pub struct Tree(&'static [(BlockId, Kind)]);

/// Two children of genesis.
pub const SIBLINGS: Tree = Tree(&[(0, Ordinary), (0, Ordinary)]);
/// Two chains of two blocks.
pub const LONG_FORK: Tree = Tree(&[(0, Ordinary), (0, Ordinary), (1, Ordinary), (2, Ordinary)]);
/// Two chains of three blocks, and a fork at height 2.
pub const DEEP_FORK: Tree = Tree(&[
    (0, Ordinary),
    (0, Ordinary),
    (1, Ordinary),
    (2, Ordinary),
    (1, Ordinary),
    (3, Ordinary),
    (4, Ordinary),
]);
/// A block that ends the epoch, its sibling and its two children.
pub const EPOCH_FORK: Tree = Tree(&[(0, EndsEpoch), (0, Ordinary), (1, Ordinary), (1, Ordinary)]);
/// Two siblings that end the epoch, one with the `Rejoin`. Each has two children.
pub const REJOIN_FORK: Tree = Tree(&[
    (0, EndsEpoch),
    (0, Rejoin),
    (1, Ordinary),
    (1, Ordinary),
    (2, Ordinary),
    (2, Ordinary),
]);
/// The `Rejoin` ends the second epoch, and there is a fork in each of three epochs.
pub const LATE_REJOIN_FORK: Tree = Tree(&[
    (0, EndsEpoch),
    (0, Ordinary),
    (1, Rejoin),
    (1, Ordinary),
    (3, Ordinary),
    (3, Ordinary),
]);

impl Tree {
    pub fn iter_blocks(self) -> impl Iterator<Item = BlockId> {
        1..=self.0.len() as BlockId
    }

    pub fn get_parent(self, block: BlockId) -> BlockId {
        self.0[usize::from(block) - 1].0
    }

    pub fn get_kind(self, block: BlockId) -> Kind {
        self.0[usize::from(block) - 1].1
    }

    /// Returns `block` and its ancestors, without genesis.
    pub fn iter_chain(self, block: BlockId) -> impl Iterator<Item = BlockId> {
        let find_parent =
            move |&block: &BlockId| (block != GENESIS).then(|| self.get_parent(block));
        std::iter::successors(Some(block), find_parent).take_while(|&block| block != GENESIS)
    }

    pub fn get_child_epoch(self, parent: BlockId) -> Epoch {
        let epoch_ends = self.iter_chain(parent).filter(|&block| self.get_kind(block) != Ordinary);
        Epoch(epoch_ends.count() as u64)
    }

    pub fn get_epoch(self, block: BlockId) -> Epoch {
        self.get_child_epoch(self.get_parent(block))
    }

    pub fn has_rejoin(self) -> bool {
        self.0.iter().any(|&(_, kind)| kind == Rejoin)
    }

    pub fn are_in_conflict(self, left: BlockId, right: BlockId) -> bool {
        !self.iter_chain(left).any(|block| block == right)
            && !self.iter_chain(right).any(|block| block == left)
    }

    pub fn get_height_and_hash(self, block: BlockId) -> (Height, Digest) {
        (Height(self.iter_chain(block).count() as u64), Digest([block; 32]))
    }

    pub fn create_vote_target(self, Target { round, block }: Target) -> VoteTarget {
        let (height, header_hash) = self.get_height_and_hash(block);
        VoteTarget { epoch: round.get_epoch(), view: round.get_view(), height, header_hash }
    }
}

/// A view of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Round {
    pub epoch: u8,
    pub view: u8,
}

impl Round {
    pub fn get_epoch(self) -> Epoch {
        Epoch(self.epoch.into())
    }

    pub fn get_view(self) -> View {
        View(self.view.into())
    }
}

/// A [`VoteTarget`] in three bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Target {
    pub round: Round,
    pub block: BlockId,
}

impl From<VoteTarget> for Target {
    fn from(target: VoteTarget) -> Self {
        let round = Round { epoch: target.epoch.0 as u8, view: target.view.0 as u8 };
        Self { round, block: target.header_hash.0[0] }
    }
}
