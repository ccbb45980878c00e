//! The compact form of a message with time votes.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_consensus::Message;
use dalton_consensus::cutoff::CutoffMessage;
use dalton_types::{
    BatchId, Digest, MAX_VALIDATOR_COUNT, PackedTimeVote, Signature, TimeReading, TimeVoteSet,
    Timestamp, ValidatorIndex, ValidatorMask, encode, get_encoded_size,
};

/// A message with more ids is sent in full, which bounds what a small message can expand to.
pub const MAX_ID_COUNT: usize = 1 << 15;
const MAX_LAYOUT_BYTES: usize = 512 << 10;
const COMPRESSION_LEVEL: u8 = 3;

pub type Slot = (ValidatorIndex, Timestamp);

/// Ascending slot times, each with its owners.
pub type SlotSet = Vec<(Timestamp, ValidatorMask)>;

pub fn create_slot_set(slots: impl IntoIterator<Item = Slot>) -> SlotSet {
    let mut owners = BTreeMap::<_, ValidatorMask>::new();
    for (owner, slot_ms) in slots {
        *owners.entry(slot_ms).or_default() |= owner.into();
    }
    owners.into_iter().collect()
}

pub fn get_slot(id: &BatchId) -> Slot {
    (id.owner, id.flush_ms)
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactMessage {
    /// With every [`TimeVoteSet`] empty.
    pub(crate) envelope: Message,
    /// See `hash_dictionaries`.
    pub(super) checksum: Digest,
    /// One element per set.
    sets: Vec<IncompressiblePart>,
    /// One encoded [`Layout`] per set, compressed with DEFLATE.
    layouts: Vec<u8>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct IncompressiblePart {
    full_ids: Vec<BatchId>,
    signatures: Vec<Signature>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct Layout {
    /// The ids that the recipient looks up.
    references: SlotSet,
    readings: Vec<TimeReading>,
    /// For each id of the dictionary, one bit per vote. Few of these columns are distinct.
    columns: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum ExpansionError {
    Malformed,
    UnknownSlots(Vec<Slot>),
    /// The sender has another id in some slot.
    ChecksumMismatch,
    /// The sender has caused too many lookups.
    LimitExceeded,
}

pub fn list_sets(message: &Message) -> Vec<&TimeVoteSet> {
    match message {
        Message::TimeVotes(set) => vec![set],
        Message::Proposal { proposal, .. } => {
            let certificates = proposal.time_votes.cutoff_certificates.iter();
            certificates.map(|it| &it.votes).chain([&proposal.time_votes.quorum]).collect()
        }
        Message::Cutoff { content, .. } => match &**content {
            CutoffMessage::Certificate(certificate) => vec![&certificate.votes],
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}

fn list_sets_mut(message: &mut Message) -> Vec<&mut TimeVoteSet> {
    match message {
        Message::TimeVotes(set) => vec![Arc::make_mut(set)],
        Message::Proposal { proposal, .. } => {
            let votes = Arc::make_mut(&mut proposal.time_votes);
            let certificates = votes.cutoff_certificates.iter_mut();
            certificates.map(|it| &mut it.votes).chain([&mut votes.quorum]).collect()
        }
        Message::Cutoff { content, .. } => match &mut **content {
            CutoffMessage::Certificate(certificate) => vec![&mut certificate.votes],
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}

/// It also covers the readings, so that it identifies the message.
pub fn hash_dictionaries(message: &Message) -> Digest {
    let sets = list_sets(message).into_iter();
    let parts: Vec<_> =
        sets.map(|set| (&set.dictionary, Vec::from_iter(set.iter_readings()))).collect();
    let mut bytes = Vec::with_capacity(get_encoded_size(&parts));
    borsh::to_writer(&mut bytes, &parts).expect("a Vec accepts all writes");
    Digest::hash_bulk(&bytes)
}

impl CompactMessage {
    /// The sets of `message` must have passed [`TimeVoteSet::check_structure`]. Returns `None` if the
    /// result would exceed the recipient's limit.
    pub fn new(message: &Message, is_referenced: impl Fn(&BatchId) -> bool) -> Option<Self> {
        let (mut envelope, mut sets, mut layouts) = (message.clone(), Vec::new(), Vec::new());
        for set in list_sets_mut(&mut envelope) {
            let TimeVoteSet { dictionary, votes } = std::mem::take(set);
            let (referenced, full_ids): (Vec<BatchId>, _) =
                dictionary.iter().partition(|id| is_referenced(id));
            let references = create_slot_set(referenced.iter().map(get_slot));
            let column_bytes = votes.len().div_ceil(8);
            let mut columns = vec![0; dictionary.len() * column_bytes];
            for (vote_index, vote) in votes.iter().enumerate() {
                for id_index in vote.iter_indexes() {
                    columns[id_index * column_bytes + vote_index / 8] |= 1 << (vote_index % 8);
                }
            }
            let (readings, signatures) = votes.iter().map(|it| (it.reading, it.signature)).unzip();
            layouts.push(Layout { references, readings, columns });
            sets.push(IncompressiblePart { full_ids, signatures });
        }
        let layouts = Some(encode(&layouts)).filter(|bytes| bytes.len() <= MAX_LAYOUT_BYTES)?;
        let layouts = miniz_oxide::deflate::compress_to_vec(&layouts, COMPRESSION_LEVEL);
        Some(Self { envelope, checksum: hash_dictionaries(message), sets, layouts })
    }

    /// Returns the work of an expansion that looked up `lookup_count` ids, in units of one lookup.
    pub(super) fn get_expansion_cost(&self, lookup_count: usize) -> usize {
        let vote_count = self.sets.iter().map(|set| set.signatures.len()).max().unwrap_or(0);
        lookup_count * (1 + vote_count / 32) + (4 * self.layouts.len()).min(MAX_LAYOUT_BYTES / 256)
    }

    pub(super) fn iter_full_ids(&self) -> impl Iterator<Item = &BatchId> {
        self.sets.iter().flat_map(|set| &set.full_ids)
    }

    /// Consensus checks the result like a message that arrived in full.
    pub fn expand_message(
        &self,
        find_id: impl Fn(Slot) -> Option<BatchId>,
    ) -> Result<Message, ExpansionError> {
        let layouts = self.decode_layouts().ok_or(ExpansionError::Malformed)?;
        let (mut message, mut unknown_slots) = (self.envelope.clone(), Vec::new());
        let parts = layouts.iter().zip(&self.sets);
        for (set, (layout, part)) in list_sets_mut(&mut message).into_iter().zip(parts) {
            set.dictionary = Vec::with_capacity(layout.count_references() + part.full_ids.len());
            set.dictionary.extend(&part.full_ids);
            let owners = layout.references.iter().fold(ValidatorMask::EMPTY, |all, it| all | it.1);
            for owner in owners.iter_indexes() {
                let owned = layout.references.iter().filter(|(_, owners)| owners.contains(owner));
                for slot in owned.map(|&(slot_ms, _)| (owner, slot_ms)) {
                    match find_id(slot) {
                        Some(id) => set.dictionary.push(id),
                        None => unknown_slots.push(slot),
                    }
                }
            }
            if unknown_slots.is_empty() {
                // The stable sort merges two sorted runs in linear time.
                set.dictionary.sort();
                set.votes = layout.expand_votes(&part.signatures, set.dictionary.len());
            }
        }
        if !unknown_slots.is_empty() {
            return Err(ExpansionError::UnknownSlots(unknown_slots));
        }
        if hash_dictionaries(&message) != self.checksum {
            return Err(ExpansionError::ChecksumMismatch);
        }
        Ok(message)
    }

    fn decode_layouts(&self) -> Option<Vec<Layout>> {
        let bytes =
            miniz_oxide::inflate::decompress_to_vec_with_limit(&self.layouts, MAX_LAYOUT_BYTES);
        let layouts: Vec<Layout> = borsh::from_slice(&bytes.ok()?).ok()?;
        let mut total_count = 0;
        let is_consistent = |(layout, part): (&Layout, &IncompressiblePart)| {
            let id_count = part.full_ids.len() + layout.count_references();
            let vote_count = part.signatures.len();
            total_count += id_count;
            total_count <= MAX_ID_COUNT
                && vote_count <= MAX_VALIDATOR_COUNT
                && layout.readings.len() == vote_count
                && layout.columns.len() == id_count * vote_count.div_ceil(8)
                && layout.references.is_sorted_by(|left, right| left.0 < right.0)
        };
        let has_all_sets = [self.sets.len(), list_sets(&self.envelope).len()] == [layouts.len(); 2];
        (has_all_sets && !layouts.is_empty() && layouts.iter().zip(&self.sets).all(is_consistent))
            .then_some(layouts)
    }
}

impl Layout {
    fn count_references(&self) -> usize {
        self.references.iter().map(|(_, owners)| owners.get_count()).sum()
    }

    fn expand_votes(&self, signatures: &[Signature], id_count: usize) -> Vec<PackedTimeVote> {
        let column_bytes = signatures.len().div_ceil(8);
        let expand_vote = |(vote_index, (&reading, &signature)): (usize, _)| {
            let mut bitmap = vec![0; id_count.div_ceil(8)];
            for (id_index, column) in self.columns.chunks(column_bytes).enumerate() {
                bitmap[id_index / 8] |=
                    (column[vote_index / 8] >> (vote_index % 8) & 1) << (id_index % 8);
            }
            PackedTimeVote { reading, bitmap, signature }
        };
        self.readings.iter().zip(signatures).enumerate().map(expand_vote).collect()
    }
}
