//! Ladders: all of a bidder's steps in one auction, sealed together.
//!
//! One transaction replaces the ladders of several auctions. An opening key becomes public, so an
//! auctioneer must not get the ciphertext of another auction. The id and the signatures therefore
//! cover only the root of a Merkle tree over the ladders, and an *excerpt* with some of its leaves
//! has the same id and valid signatures.
//!
//! The tree always has 16 leaves. Each is salted, an unused one is its salt, and they are sorted by
//! hash. So neither a path nor an index shows how many ladders the transaction has.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::{compute_root_from_leaf, hash_salted_leaf};
use crate::{
    AuctionId, BidContent, BlockEntry, Digest, MerkleTree, Operation, PublicKey, Refusal,
    Transaction, TransactionBody, TransactionId, TransactionResult, encode,
};

pub const MAX_LADDERS_PER_TRANSACTION: usize = 16;
/// The step counts to which a ladder is padded.
pub const LADDER_SIZES: [usize; 4] = [16, 32, 64, 100];
pub const MAX_LADDER_STEPS: usize = LADDER_SIZES[LADDER_SIZES.len() - 1];
/// What sealing adds to a plaintext: the timelocked key, the nonce and the tag.
pub const SEALING_OVERHEAD_BYTES: usize = 152;

/// The longest encoding of a [`BidContent`].
const STEP_BYTES: usize = 13;
const TREE_DEPTH: usize = MAX_LADDERS_PER_TRANSACTION.ilog2() as usize;
/// The tag of [`Operation::ReplaceLadders`].
const OPERATION_TAG: u8 = 34;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Ladder {
    pub auction_id: AuctionId,
    /// From the same counter as the versions of the bidder's single bids in the auction.
    pub version: u32,
    /// The sealed steps. An empty payload withdraws all bids.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "schema", schemars(with = "crate::HexBytes"))]
    pub payload: Vec<u8>,
}

/// A ladder with the proof that a transaction contains it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct LadderLeaf {
    pub ladder: Ladder,
    pub salt: Digest,
    pub index: u8,
    /// The siblings from the leaf to the root.
    pub path: [Digest; TREE_DEPTH],
}

/// The ladders that an applied transaction has skipped. They are not events of their auctions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct SkippedLadders {
    pub bidder: PublicKey,
    pub transaction_id: TransactionId,
    pub ladders: Vec<SkippedLadder>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct SkippedLadder {
    pub auction_id: AuctionId,
    /// The result of a transaction with only this ladder.
    pub cause: TransactionResult,
}

/// Returns the smallest of [`LADDER_SIZES`] that holds `step_count` steps.
pub fn find_padded_size(step_count: usize) -> Option<usize> {
    LADDER_SIZES.into_iter().find(|&size| size >= step_count)
}

/// Returns the length of the payload of a ladder that is padded to `size` steps.
pub const fn get_ladder_payload_bytes(size: usize) -> usize {
    SEALING_OVERHEAD_BYTES + size_of::<u32>() + size * STEP_BYTES
}

/// Returns the padded size of a ladder's payload, or `None` if it has another length or is empty.
pub fn find_ladder_size(payload: &[u8]) -> Option<usize> {
    LADDER_SIZES.into_iter().find(|&size| get_ladder_payload_bytes(size) == payload.len())
}

/// Returns the plaintext of a ladder, or `None` unless it has 1 to [`MAX_LADDER_STEPS`] steps.
pub fn encode_ladder_steps(steps: &[BidContent]) -> Option<Vec<u8>> {
    let size = find_padded_size(steps.len()).filter(|_| !steps.is_empty())?;
    let mut plaintext = encode(steps);
    plaintext.resize(get_ladder_payload_bytes(size) - SEALING_OVERHEAD_BYTES, 0);
    Some(plaintext)
}

/// Returns `None` unless `plaintext` is a list of steps and zeros, with at least one step and no
/// more than its size. A bidder may pad to a greater size than it needs.
pub fn decode_ladder_steps(plaintext: &[u8]) -> Option<Vec<BidContent>> {
    let size = plaintext.len().checked_sub(size_of::<u32>())? / STEP_BYTES;
    let mut padding = plaintext;
    let steps: Vec<BidContent> = BorshDeserialize::deserialize(&mut padding).ok()?;
    ((1..=size).contains(&steps.len()) && padding.iter().all(|&byte| byte == 0)).then_some(steps)
}

pub(crate) fn check_ladders(ladders: &[Ladder]) -> Result<(), Refusal> {
    let refuse = |detail| Err(Refusal::Malformed { detail });
    let count = ladders.len();
    if !(1..=MAX_LADDERS_PER_TRANSACTION).contains(&count) {
        return refuse(format!(
            "ladders has {count} entries, expected 1 to {MAX_LADDERS_PER_TRANSACTION}"
        ));
    }
    for (index, Ladder { auction_id, payload, .. }) in ladders.iter().enumerate() {
        if ladders[..index].iter().any(|earlier| earlier.auction_id == *auction_id) {
            return refuse(format!("auction {auction_id} has more than one ladder"));
        }
        if !payload.is_empty() && find_ladder_size(payload).is_none() {
            return refuse(format!(
                "the payload of ladder {index} has {} bytes, expected 0 or one of {:?}",
                payload.len(),
                LADDER_SIZES.map(get_ladder_payload_bytes),
            ));
        }
    }
    Ok(())
}

fn derive_salt(salt_seed: &Digest, index: usize) -> Digest {
    Digest::hash_value(&(salt_seed, index as u32))
}

/// Returns the sorted leaves. A malformed list gets further ones, so that the id covers all of it.
fn hash_leaves(salt_seed: &Digest, ladders: &[Ladder]) -> Vec<Digest> {
    let hash_leaf = |index| {
        let salt = derive_salt(salt_seed, index);
        ladders.get(index).map_or(salt, |ladder| hash_salted_leaf(ladder, &salt))
    };
    let leaf_count = ladders.len().max(MAX_LADDERS_PER_TRANSACTION);
    let mut leaves = Vec::from_iter((0..leaf_count).map(hash_leaf));
    leaves.sort_unstable();
    leaves
}

impl LadderLeaf {
    fn compute_root(&self) -> Option<Digest> {
        let leaf = hash_salted_leaf(&self.ladder, &self.salt);
        let leaf_count = MAX_LADDERS_PER_TRANSACTION as u32;
        compute_root_from_leaf(leaf, self.index.into(), leaf_count, &self.path)
    }
}

/// An operation as ids and signatures cover it.
pub(crate) struct SignedOperation<'a>(pub &'a Operation);

impl BorshSerialize for SignedOperation<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.0.compute_ladder_root() {
            Some(root) => BorshSerialize::serialize(&(OPERATION_TAG, root), writer),
            None => BorshSerialize::serialize(self.0, writer),
        }
    }
}

impl Operation {
    /// Returns a [`Self::ReplaceLadders`] with a random `salt_seed`.
    pub fn from_ladders(ladders: Vec<Ladder>) -> Self {
        Self::ReplaceLadders { salt_seed: Digest(rand::random()), ladders }
    }

    /// Returns whether it is a [`Self::ReplaceLadders`] or an excerpt of one.
    pub fn has_ladders(&self) -> bool {
        matches!(self, Self::ReplaceLadders { .. } | Self::LadderExcerpt { .. })
    }

    /// Yields the ladders of a [`Self::ReplaceLadders`], or those that an excerpt discloses.
    pub fn iter_ladders(&self) -> impl Iterator<Item = &Ladder> + Clone {
        let (ladders, leaves) = match self {
            Self::ReplaceLadders { ladders, .. } => (&ladders[..], &[][..]),
            Self::LadderExcerpt { leaves } => (&[][..], &leaves[..]),
            _ => Default::default(),
        };
        ladders.iter().chain(leaves.iter().map(|leaf| &leaf.ladder))
    }

    pub fn find_ladder(&self, auction_id: AuctionId) -> Option<&Ladder> {
        self.iter_ladders().find(|ladder| ladder.auction_id == auction_id)
    }

    /// Returns `None` for any other operation, and for an excerpt whose leaves do not give one root.
    /// Such an excerpt is hashed whole, so it has the id of no positioned transaction.
    pub fn compute_ladder_root(&self) -> Option<Digest> {
        match self {
            Self::ReplaceLadders { salt_seed, ladders } => {
                Some(MerkleTree::from_leaves(hash_leaves(salt_seed, ladders)).get_root())
            }
            Self::LadderExcerpt { leaves } => {
                let (first, others) = leaves.split_first()?;
                let root = first.compute_root()?;
                others.iter().all(|leaf| leaf.compute_root() == Some(root)).then_some(root)
            }
            _ => None,
        }
    }

    /// Returns the leaves of the auctions that `is_selected` accepts.
    fn select_leaves(&self, is_selected: impl Fn(AuctionId) -> bool) -> Vec<LadderLeaf> {
        match self {
            Self::ReplaceLadders { salt_seed, ladders } => {
                let hashes = hash_leaves(salt_seed, ladders);
                let tree = MerkleTree::from_leaves(hashes.clone());
                let create_leaf = |(ladder_index, ladder): (usize, &Ladder)| {
                    let salt = derive_salt(salt_seed, ladder_index);
                    let index = hashes.binary_search(&hash_salted_leaf(ladder, &salt)).ok()?;
                    let path = tree.get_path(index as u32).try_into().ok()?;
                    Some(LadderLeaf { ladder: ladder.clone(), salt, index: index as u8, path })
                };
                let selected =
                    ladders.iter().enumerate().filter(|(_, it)| is_selected(it.auction_id));
                selected.filter_map(create_leaf).collect()
            }
            Self::LadderExcerpt { leaves } => {
                leaves.iter().filter(|leaf| is_selected(leaf.ladder.auction_id)).cloned().collect()
            }
            _ => Vec::new(),
        }
    }

    fn find_salt(&self, auction_id: AuctionId) -> Option<Digest> {
        let index = self.iter_ladders().position(|ladder| ladder.auction_id == auction_id)?;
        match self {
            Self::ReplaceLadders { salt_seed, .. } => Some(derive_salt(salt_seed, index)),
            Self::LadderExcerpt { leaves } => Some(leaves[index].salt),
            _ => None,
        }
    }
}

impl Transaction {
    /// Returns the excerpt with the ladders of the auctions that `is_selected` accepts, or `None` if
    /// there is no such ladder.
    pub fn extract_ladders(&self, is_selected: impl Fn(AuctionId) -> bool) -> Option<Self> {
        let TransactionBody { version, chain_id, sender, nonce, expiry_ms, ref operation } =
            *self.get_body();
        let leaves = Some(operation.select_leaves(is_selected)).filter(|it| !it.is_empty())?;
        let operation = Operation::LadderExcerpt { leaves };
        let body = TransactionBody { version, chain_id, sender, nonce, expiry_ms, operation };
        Some(Self::new(body, self.get_authorization().clone()))
    }

    /// Returns what [`crate::AuctionSummary::record_event`] takes for this transaction.
    ///
    /// Ids and `events_hash` are public, so a ladder's id is salted. An auctioneer could otherwise
    /// test which other auctions have recorded a transaction whose sender it knows.
    pub fn create_event_entry(
        &self,
        auction_id: AuctionId,
        result: TransactionResult,
    ) -> BlockEntry {
        let id = self.get_id();
        let add_salt =
            |salt| TransactionId::new(id.get_expiry_ms(), Digest::hash_value(&(id, salt)));
        BlockEntry {
            id: self.get_body().operation.find_salt(auction_id).map_or(id, add_salt),
            result,
        }
    }
}
