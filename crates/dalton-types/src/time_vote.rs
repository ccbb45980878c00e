//! Time votes: a validator's clock reading at a close, and the batches that it held.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BatchId, ChainContext, Digest, Domain, ListDigest, MAX_SKIPS_PER_CERTIFICATE, QuorumError,
    Signable, Signature, Signer, Timestamp, ValidatorIndex, encode,
};

/// The most batches of one owner that a time vote may list.
pub const MAX_LISTED_BATCHES_PER_OWNER: usize = 128;
/// The size of the encoding of a [`BatchId`].
pub const BATCH_ID_BYTES: usize = 46;

/// The times in a time vote.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct TimeReading {
    pub validator: ValidatorIndex,
    /// The vote's window starts after this time, and ends at `timestamp_ms`. Up to rules version 3 it
    /// is the close of the validator's previous vote.
    pub previous_close_ms: Timestamp,
    pub close_ms: Timestamp,
    /// The actual clock reading, never the scheduled value.
    pub timestamp_ms: Timestamp,
}

impl TimeReading {
    /// Returns whether the vote can be used for a child of a block with time `parent_time_ms`.
    pub fn is_after_block(&self, parent_time_ms: Timestamp) -> bool {
        parent_time_ms < self.close_ms && self.close_ms <= self.timestamp_ms
    }

    /// Returns the time up to which a block with this vote must have skipped every close.
    pub fn get_required_skip_ms(&self) -> Timestamp {
        self.previous_close_ms.min(self.close_ms.subtract_ms(1))
    }
}

/// What the signature of a time vote covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeVoteContent {
    pub reading: TimeReading,
    /// The BLAKE3 hash of the concatenated encodings of the listed batch ids.
    pub batches_hash: Digest,
}

impl Signable for TimeVoteContent {
    const DOMAIN: Domain = Domain::TimeVote;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimeVote {
    pub reading: TimeReading,
    /// In ascending order, without repeats.
    pub batches: Vec<BatchId>,
    pub signature: Signature,
}

impl TimeVote {
    /// Signs a vote. `batches` must be in ascending order, without repeats.
    pub fn sign(
        context: &ChainContext,
        signer: &dyn Signer,
        reading: TimeReading,
        batches: Vec<BatchId>,
    ) -> Self {
        let signature = context.sign_message(signer, &create_content(reading, &batches));
        Self { reading, batches, signature }
    }
}

fn create_content(reading: TimeReading, batches: &[BatchId]) -> TimeVoteContent {
    TimeVoteContent { reading, batches_hash: Digest::hash_bulk(&encode_batch_ids(batches)) }
}

fn encode_batch_ids(batches: &[BatchId]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(batches.len() * BATCH_ID_BYTES);
    for id in batches {
        borsh::to_writer(&mut bytes, id).expect("a Vec accepts all writes");
    }
    bytes
}

/// A time vote inside a [`TimeVoteSet`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct PackedTimeVote {
    pub reading: TimeReading,
    /// Bit `i % 8` of byte `i / 8` is set if the vote lists entry `i` of the dictionary.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "schema", schemars(with = "crate::HexBytes"))]
    pub bitmap: Vec<u8>,
    pub signature: Signature,
}

impl PackedTimeVote {
    pub fn lists_index(&self, index: usize) -> bool {
        self.bitmap.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    pub fn count_listings(&self) -> usize {
        self.bitmap.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Returns the dictionary indexes that the vote lists, in ascending order.
    pub fn iter_indexes(&self) -> impl Iterator<Item = usize> {
        self.bitmap.chunks(8).enumerate().flat_map(|(word_index, bytes)| {
            let mut word =
                bytes.iter().rev().fold(0_u64, |word, &byte| word << 8 | u64::from(byte));
            std::iter::from_fn(move || {
                let bit = (word != 0).then(|| word.trailing_zeros())?;
                word &= word - 1;
                Some(word_index * 64 + bit as usize)
            })
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimeVoteError {
    #[error("the batch dictionary is unsorted or does not match the bitmaps")]
    MalformedDictionary,
    #[error("a time vote of validator {0} lists too many batches or one of an unknown owner")]
    InvalidBatchList(ValidatorIndex),
    #[error("a time vote of validator {0} lists an invalid, expired or repeated batch slot")]
    InvalidSlot(ValidatorIndex),
    #[error(transparent)]
    InvalidQuorum(#[from] QuorumError),
    #[error("a skip certificate has {0} skips; the limit is {MAX_SKIPS_PER_CERTIFICATE}")]
    TooManySkips(usize),
    #[error("the pins are not in strictly ascending order of validator")]
    UnorderedPins,
    #[error("a cutoff certificate is out of order, after the median or beyond the limit")]
    MisplacedCutoffCertificate,
    #[error("the cutoff certificate for close {0} is malformed")]
    MalformedCutoffCertificate(Timestamp),
    #[error("the cutoff certificate for close {close_ms} omits the vote of validator {voter}")]
    IncompleteCutoffCertificate { close_ms: Timestamp, voter: ValidatorIndex },
}

/// Time votes that share one dictionary of batch ids, because their lists mostly overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct TimeVoteSet {
    /// Every listed batch, in ascending order.
    pub dictionary: Vec<BatchId>,
    pub votes: Vec<PackedTimeVote>,
}

impl TimeVoteSet {
    pub fn pack<'a>(votes: impl IntoIterator<Item = &'a TimeVote> + Clone) -> Self {
        let mut dictionary: Vec<BatchId> = Vec::new();
        for vote in votes.clone() {
            let mut known = dictionary.iter().peekable();
            let is_new = |id: &&BatchId| {
                while known.next_if(|other| other != id && other < id).is_some() {}
                known.next_if_eq(id).is_none()
            };
            let new_ids: Vec<BatchId> = vote.batches.iter().filter(is_new).copied().collect();
            if !new_ids.is_empty() {
                dictionary.extend(new_ids);
                // The stable sort merges two sorted runs in linear time.
                dictionary.sort();
                dictionary.dedup();
            }
        }
        let pack_vote = |vote: &TimeVote| {
            let mut bitmap = vec![0; dictionary.len().div_ceil(8)];
            let mut listed = vote.batches.iter().peekable();
            for (index, id) in dictionary.iter().enumerate() {
                bitmap[index / 8] |= u8::from(listed.next_if_eq(&id).is_some()) << (index % 8);
            }
            PackedTimeVote { reading: vote.reading, bitmap, signature: vote.signature }
        };
        let votes = votes.into_iter().map(pack_vote).collect();
        Self { dictionary, votes }
    }

    /// Expands one of `self.votes`. The set must have passed [`Self::check_structure`].
    pub fn unpack_vote(&self, vote: &PackedTimeVote) -> TimeVote {
        let mut batches = Vec::with_capacity(vote.count_listings());
        batches.extend(vote.iter_indexes().map(|index| self.dictionary[index]));
        TimeVote { reading: vote.reading, batches, signature: vote.signature }
    }

    pub fn get_hash(&self) -> Digest {
        Digest::hash_bulk(&encode(self))
    }

    /// Returns whether the vote of `validator` lists `id`. The set must hold one vote per validator.
    pub fn has_listing(&self, validator: ValidatorIndex, id: &BatchId) -> bool {
        let vote_index = self.votes.binary_search_by_key(&validator, |vote| vote.reading.validator);
        let indexes = vote_index.ok().zip(self.dictionary.binary_search(id).ok());
        indexes.is_some_and(|(vote_index, index)| self.votes[vote_index].lists_index(index))
    }

    pub fn iter_readings(&self) -> impl Iterator<Item = &TimeReading> + Clone {
        self.votes.iter().map(|vote| &vote.reading)
    }

    /// Returns the stake-weighted median of the timestamps: the time of a block with these votes.
    pub fn find_median_ms(&self, context: &ChainContext) -> Option<Timestamp> {
        let timestamps = self.iter_readings().map(|vote| (vote.validator, vote.timestamp_ms));
        context.validators.find_weighted_median(timestamps)
    }

    /// Checks that this is the one packing of its votes, and that their lists are within limits.
    pub fn check_structure(&self, context: &ChainContext) -> Result<(), TimeVoteError> {
        let bitmap_length = self.dictionary.len().div_ceil(8);
        let mut union = vec![0_u8; bitmap_length];
        for vote in &self.votes {
            if vote.bitmap.len() != bitmap_length {
                return Err(TimeVoteError::MalformedDictionary);
            }
            union.iter_mut().zip(&vote.bitmap).for_each(|(byte, listed)| *byte |= listed);
        }
        let is_union_exact = (0..bitmap_length * 8).all(|index| {
            (union[index / 8] >> (index % 8) & 1 == 1) == (index < self.dictionary.len())
        });
        if !is_union_exact || !self.dictionary.is_sorted_by(|left, right| left < right) {
            return Err(TimeVoteError::MalformedDictionary);
        }
        let mut start = 0;
        for owned in self.dictionary.chunk_by(|left, right| left.owner == right.owner) {
            let indexes = start..start + owned.len();
            start = indexes.end;
            let is_known = owned[0].owner.to_usize() < context.validators.get_count();
            let limit = if is_known { MAX_LISTED_BATCHES_PER_OWNER } else { 0 };
            let exceeds_limit = |vote: &&PackedTimeVote| {
                indexes.clone().filter(|&index| vote.lists_index(index)).count() > limit
            };
            if owned.len() > limit
                && let Some(vote) = self.votes.iter().find(exceeds_limit)
            {
                return Err(TimeVoteError::InvalidBatchList(vote.reading.validator));
            }
        }
        Ok(())
    }

    /// Returns what `vote` signed. The set must have passed [`Self::check_structure`].
    pub fn get_content(&self, vote: &PackedTimeVote) -> TimeVoteContent {
        create_content(vote.reading, &self.unpack_vote(vote).batches)
    }

    /// Yields, for each vote, the digests of its owners' lists. Votes mostly agree, so each distinct
    /// list is hashed once. The set must have passed [`Self::check_structure`].
    pub(crate) fn iter_list_digests(&self) -> impl Iterator<Item = Vec<ListDigest>> {
        let mut digests = BTreeMap::<Vec<usize>, ListDigest>::new();
        self.votes.iter().map(move |vote| {
            let load_digest = |indexes: &[usize]| {
                digests.get(indexes).copied().or_else(|| {
                    let ids = Vec::from_iter(indexes.iter().map(|&index| self.dictionary[index]));
                    let (digest, _) = ListDigest::iter_lists(&ids).next()?;
                    Some(*digests.entry(indexes.to_vec()).or_insert(digest))
                })
            };
            Vec::from_iter(vote.iter_indexes())
                .chunk_by(|&left, &right| {
                    self.dictionary[left].owner == self.dictionary[right].owner
                })
                .filter_map(load_digest)
                .collect()
        })
    }

    /// Verifies that this is a well-formed quorum of signed votes from distinct validators.
    pub fn verify_quorum(&self, context: &ChainContext) -> Result<(), TimeVoteError> {
        self.check_structure(context)?;
        // Validators that held the same batches share one list hash.
        let mut hashes: Vec<(&[u8], Digest)> = Vec::new();
        let (encoded_ids, mut listed_bytes) =
            (encode_batch_ids(&self.dictionary), Vec::with_capacity(self.dictionary.len()));
        let (encoded_ids, _) = encoded_ids.as_chunks::<BATCH_ID_BYTES>();
        let signed_messages = self.votes.iter().map(|vote| {
            let known =
                hashes.iter().find(|(bitmap, _)| *bitmap == vote.bitmap).map(|entry| entry.1);
            let batches_hash = known.unwrap_or_else(|| {
                listed_bytes.clear();
                listed_bytes.extend(vote.iter_indexes().map(|index| encoded_ids[index]));
                let hash = Digest::hash_bulk(listed_bytes.as_flattened());
                hashes.push((&vote.bitmap, hash));
                hash
            });
            let content = TimeVoteContent { reading: vote.reading, batches_hash };
            (vote.reading.validator, content, vote.signature)
        });
        Ok(context.verify_quorum(signed_messages)?)
    }
}
