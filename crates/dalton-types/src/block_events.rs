//! How a header commits to the ledger events of its block, and the proof of one event.
//!
//! The `state_changes_hash` of a block with events is the hash of an [`EventCommitment`], with its
//! first bytes replaced by [`EVENTS_MARKER`]. The marker lets a node that does not execute the
//! block detect a record from which all events were removed.
//!
//! Amounts, rates and bidders are easy to guess, and a Merkle path shows the hashes of other events.
//! So from rules version 4 on each leaf has a salt, which is the first element of its own path.
//! A default adds an event, so from version 5 on a [`SparseTree`] hides the number of events too.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::{compute_root_from_leaf, hash_salted_leaf};
use crate::sparse_tree::SparseTree;
use crate::{
    BlockHeader, CERTIFICATE_VERSION, CertificateError, CertifiedHeader, ChainContext,
    ConfigurationProof, Digest, LedgerEvent, MerkleTree, compute_merkle_root,
};

const EVENTS_MARKER: [u8; 6] = *b"events";
/// Replaces the length of the list in the encoding of a selection.
const SELECTION_MARKER: u32 = u32::MAX;
/// Precedes the seed in the encoding of a salted list.
const SEED_MARKER: u32 = u32::MAX - 1;
/// Precedes the seed in the encoding of a list with a sparse tree.
const SPARSE_MARKER: u32 = u32::MAX - 2;

/// What hides a block's events from a reader that has the proofs of others. Each holds a secret seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventBlinding {
    Salts(Digest),
    SaltsAndGaps(Digest),
}

fn has_marker(hash: &Digest) -> bool {
    hash.0.starts_with(&EVENTS_MARKER)
}

impl BlockHeader {
    pub fn has_events(&self) -> bool {
        has_marker(&self.state_changes_hash)
    }
}

/// The preimage of the `state_changes_hash` of a block with events.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct EventCommitment {
    /// What `state_changes_hash` would be without events.
    pub changes_hash: Digest,
    /// The number of indexes in the tree. From rules version 5 on, most of them have no event.
    pub event_count: u32,
    /// The Merkle root of the list of [`LedgerEvent`].
    pub events_root: Digest,
}

impl EventCommitment {
    pub fn compute_state_changes_hash(&self) -> Digest {
        let mut hash = Digest::hash_value(self);
        hash.0[..EVENTS_MARKER.len()].copy_from_slice(&EVENTS_MARKER);
        hash
    }
}

/// The ledger events of one block in execution order, or a selection of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockEvents {
    commitment: EventCommitment,
    events: Vec<LedgerEvent>,
    paths: Paths,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Paths {
    Complete {
        tree: MerkleTree,
        salt_seed: Option<Digest>,
    },
    Sparse {
        tree: SparseTree,
        salt_seed: Digest,
    },
    /// The index and the Merkle path of each event.
    Selection(Vec<(u32, Vec<Digest>)>),
}

impl BlockEvents {
    /// Returns the `state_changes_hash` of a block, and the events for its record.
    pub fn commit_events(
        changes_hash: Digest,
        events: Vec<LedgerEvent>,
        blinding: Option<EventBlinding>,
    ) -> (Digest, Option<Arc<Self>>) {
        // A `changes_hash` that starts with the marker by chance commits to an empty list.
        if events.is_empty() && !has_marker(&changes_hash) {
            return (changes_hash, None);
        }
        let events = Self::new(changes_hash, events, blinding);
        (events.commitment.compute_state_changes_hash(), Some(Arc::new(events)))
    }

    /// Returns whether `events` are exactly those that `header` commits to.
    pub fn matches_header(events: Option<&Self>, header: &BlockHeader) -> bool {
        events.is_none_or(|events| !events.is_selection())
            && Self::belongs_to_header(events, header)
    }

    /// As [`Self::matches_header`], but it also accepts a selection.
    pub fn belongs_to_header(events: Option<&Self>, header: &BlockHeader) -> bool {
        match events {
            Some(events) => {
                events.commitment.compute_state_changes_hash() == header.state_changes_hash
            }
            None => !header.has_events(),
        }
    }

    pub fn get_events(&self) -> &[LedgerEvent] {
        &self.events
    }

    /// A selection from a sparse tree cannot show that it is complete.
    pub fn is_complete(&self) -> bool {
        !self.is_selection() || self.events.len() == self.commitment.event_count as usize
    }

    fn is_selection(&self) -> bool {
        matches!(self.paths, Paths::Selection(_))
    }

    /// Returns the events in order, each with the index that its proof states.
    pub fn iter_indexed_events(&self) -> impl Iterator<Item = (u32, &LedgerEvent)> {
        (0..).zip(&self.events).map(|(offset, event)| (self.get_index(offset), event))
    }

    fn get_index(&self, offset: u32) -> u32 {
        match &self.paths {
            Paths::Complete { .. } => offset,
            Paths::Sparse { tree, .. } => tree.get_index(offset),
            Paths::Selection(paths) => paths[offset as usize].0,
        }
    }

    /// Returns the proofs of the events that `is_selected` accepts, in order.
    pub fn prove_events(&self, is_selected: impl Fn(&LedgerEvent) -> bool) -> Vec<EventProof> {
        let selected = (0..).zip(&self.events).filter(|(_, event)| is_selected(event));
        selected.map(|(offset, _)| self.create_proof(offset)).collect()
    }

    /// Returns `None` if no event has `index`.
    pub fn prove_event(&self, index: u32) -> Option<EventProof> {
        let offset = match &self.paths {
            Paths::Complete { .. } => Some(index as usize).filter(|&it| it < self.events.len()),
            Paths::Sparse { tree, .. } => tree.find_offset(index),
            Paths::Selection(paths) => paths.binary_search_by_key(&index, |path| path.0).ok(),
        };
        offset.map(|offset| self.create_proof(offset as u32))
    }

    /// `offset` must be an index of [`Self::get_events`].
    fn create_proof(&self, offset: u32) -> EventProof {
        let index = self.get_index(offset);
        let (salt_seed, siblings) = match &self.paths {
            Paths::Complete { tree, salt_seed } => (*salt_seed, tree.get_path(index)),
            Paths::Sparse { tree, salt_seed } => (Some(*salt_seed), tree.get_path(index)),
            Paths::Selection(paths) => (None, paths[offset as usize].1.clone()),
        };
        let salt = salt_seed.map(|seed| derive_salt(seed, index));
        let path = salt.into_iter().chain(siblings).collect();
        let event = self.events[offset as usize].clone();
        EventProof { commitment: self.commitment, index, event, path }
    }

    pub fn select_events(&self, is_selected: impl Fn(&LedgerEvent) -> bool) -> Self {
        Self::from_proofs(self.commitment, self.prove_events(is_selected))
    }

    /// `indexes` must ascend. Its cost does not depend on the other events.
    pub fn select_indexes(&self, indexes: &[u32]) -> Self {
        let proofs = indexes.iter().filter_map(|&index| self.prove_event(index));
        Self::from_proofs(self.commitment, proofs.collect())
    }

    /// Returns the union of two selections of one block's events.
    pub fn merge_selections(&self, other: &Self) -> Self {
        let mut proofs = [self, other].map(|events| events.prove_events(|_| true)).concat();
        proofs.sort_by_key(|proof| proof.index);
        proofs.dedup_by_key(|proof| proof.index);
        Self::from_proofs(self.commitment, proofs)
    }

    /// `proofs` must be valid for `commitment`, and their indexes must ascend.
    fn from_proofs(commitment: EventCommitment, proofs: Vec<EventProof>) -> Self {
        let (events, paths): (Vec<_>, _) =
            proofs.into_iter().map(|proof| (proof.event, (proof.index, proof.path))).unzip();
        Self { commitment, events, paths: Paths::Selection(paths) }
    }

    fn new(
        changes_hash: Digest,
        events: Vec<LedgerEvent>,
        blinding: Option<EventBlinding>,
    ) -> Self {
        let salt_seed = match blinding {
            Some(EventBlinding::SaltsAndGaps(seed)) => {
                return Self::create_sparse(changes_hash, events, seed);
            }
            Some(EventBlinding::Salts(seed)) => Some(seed),
            None => None,
        };
        let tree = match salt_seed {
            None => MerkleTree::new(&events),
            Some(seed) => {
                let hash_event =
                    |(index, event)| hash_salted_leaf(event, &derive_salt(seed, index));
                MerkleTree::from_leaves((0..).zip(&events).map(hash_event).collect())
            }
        };
        let event_count = u32::try_from(events.len()).expect("a list has fewer than 2^32 elements");
        let commitment =
            EventCommitment { changes_hash, event_count, events_root: tree.get_root() };
        Self { commitment, events, paths: Paths::Complete { tree, salt_seed } }
    }

    /// A gap precedes each public event, and each run of one auction's private events. So the
    /// distance between two events that a reader sees does not count another auction's events.
    fn create_sparse(changes_hash: Digest, events: Vec<LedgerEvent>, salt_seed: Digest) -> Self {
        let get_group = |event: &LedgerEvent| event.get_auction_id().filter(|_| event.is_private());
        let mut previous_group = None;
        let group_starts = Vec::from_iter(events.iter().map(get_group).map(|group| {
            std::mem::replace(&mut previous_group, group) != group || group.is_none()
        }));
        let (event_count, indexes) = SparseTree::assign_indexes(salt_seed, &group_starts);
        let hash_event =
            |(index, event)| (index, hash_salted_leaf(event, &derive_salt(salt_seed, index)));
        let leaves = indexes.into_iter().zip(&events).map(hash_event).collect();
        let tree = SparseTree::new(salt_seed, event_count, leaves);
        let commitment =
            EventCommitment { changes_hash, event_count, events_root: tree.get_root() };
        Self { commitment, events, paths: Paths::Sparse { tree, salt_seed } }
    }
}

fn derive_salt(seed: Digest, index: u32) -> Digest {
    Digest::hash_value(&(seed, index))
}

impl BorshSerialize for BlockEvents {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let EventCommitment { changes_hash, event_count, events_root } = self.commitment;
        let paths = match &self.paths {
            Paths::Selection(paths) => paths,
            Paths::Complete { salt_seed: None, .. } => {
                return BorshSerialize::serialize(&(changes_hash, &self.events), writer);
            }
            Paths::Complete { salt_seed: Some(seed), .. } => {
                let list = (changes_hash, SEED_MARKER, seed, &self.events);
                return BorshSerialize::serialize(&list, writer);
            }
            Paths::Sparse { salt_seed, .. } => {
                let list = (changes_hash, SPARSE_MARKER, salt_seed, &self.events);
                return BorshSerialize::serialize(&list, writer);
            }
        };
        let selected = Vec::from_iter(self.events.iter().zip(paths));
        let selection = (changes_hash, SELECTION_MARKER, event_count, events_root, selected);
        BorshSerialize::serialize(&selection, writer)
    }
}

impl BorshDeserialize for BlockEvents {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (changes_hash, length): (_, u32) = BorshDeserialize::deserialize_reader(reader)?;
        if length == SEED_MARKER {
            let (seed, events) = BorshDeserialize::deserialize_reader(reader)?;
            return Ok(Self::new(changes_hash, events, Some(EventBlinding::Salts(seed))));
        } else if length == SPARSE_MARKER {
            let (seed, events) = BorshDeserialize::deserialize_reader(reader)?;
            return Ok(Self::create_sparse(changes_hash, events, seed));
        } else if length != SELECTION_MARKER {
            let events = (0..length).map(|_| LedgerEvent::deserialize_reader(reader));
            return Ok(Self::new(changes_hash, events.collect::<Result<_, _>>()?, None));
        }
        let (event_count, events_root, selected): (_, _, Vec<_>) =
            BorshDeserialize::deserialize_reader(reader)?;
        let commitment = EventCommitment { changes_hash, event_count, events_root };
        let create_proof = |(event, index, path)| EventProof { commitment, index, event, path };
        let proofs = Vec::from_iter(selected.into_iter().map(create_proof));
        let is_valid = proofs.is_sorted_by(|left, right| left.index < right.index)
            && proofs.iter().all(EventProof::matches_root);
        is_valid.then(|| Self::from_proofs(commitment, proofs)).ok_or_else(|| {
            std::io::Error::other("a selection of events has an invalid count, order or path")
        })
    }
}

/// Proves one event of a block whose header is trusted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct EventProof {
    pub commitment: EventCommitment,
    pub index: u32,
    pub event: LedgerEvent,
    pub path: Vec<Digest>,
}

impl EventProof {
    pub fn verify(&self, header: &BlockHeader) -> Result<(), CertificateError> {
        let is_valid = self.matches_root()
            && self.commitment.compute_state_changes_hash() == header.state_changes_hash;
        is_valid.then_some(()).ok_or(CertificateError::InvalidEventProof(self.index))
    }

    fn matches_root(&self) -> bool {
        let Self { commitment, index, event, path } = self;
        // A path's length fits only one of the two forms.
        let compute_salted_root = || {
            let (salt, path) = path.split_first()?;
            compute_root_from_leaf(
                hash_salted_leaf(event, salt),
                *index,
                commitment.event_count,
                path,
            )
        };
        compute_merkle_root(event, *index, commitment.event_count, path)
            .or_else(compute_salted_root)
            == Some(commitment.events_root)
    }
}

/// Proves one ledger event and the time of its block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct EventCertificate {
    pub version: u8,
    /// Every change of configuration from genesis to the block, in order.
    pub configurations: Arc<[ConfigurationProof]>,
    pub block: Arc<CertifiedHeader>,
    pub event_proof: EventProof,
}

impl EventCertificate {
    pub fn new(
        configurations: Arc<[ConfigurationProof]>,
        block: Arc<CertifiedHeader>,
        event_proof: EventProof,
    ) -> Self {
        Self { version: CERTIFICATE_VERSION, configurations, block, event_proof }
    }

    pub fn get_event(&self) -> &LedgerEvent {
        &self.event_proof.event
    }

    pub fn verify(&self, genesis_context: &ChainContext) -> Result<(), CertificateError> {
        self.block.verify_from_genesis(self.version, genesis_context, &self.configurations)?;
        self.event_proof.verify(&self.block.header)
    }
}
