//! What validators sign about a cutoff's close: votes, reports and missing batches.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    BatchId, Digest, Domain, Signable, Signature, Stake, TimeReading, Timestamp, ValidatorIndex,
    ValidatorMask, ValidatorSet, encode,
};

/// Commits to the batches of one owner in a cutoff vote.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ListDigest {
    pub owner: ValidatorIndex,
    /// The BLAKE3 hash of the encoded list of batch ids.
    pub digest: Digest,
}

impl ListDigest {
    /// Splits ascending `batches` into one list per owner.
    pub fn iter_lists(batches: &[BatchId]) -> impl Iterator<Item = (Self, &[BatchId])> {
        batches.chunk_by(|left, right| left.owner == right.owner).map(|list| {
            (Self { owner: list[0].owner, digest: Digest::hash_bulk(&encode(list)) }, list)
        })
    }
}

/// What a cutoff vote says about the bids that its signer received by the safe lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BidStatement {
    /// Every such bid that it accepted has committed, or is in a batch that it lists in one of this
    /// cutoff's bid slots, up to this one. Zero if it needs no slot, and `None` if it cannot state that.
    pub last_slot_ms: Option<Timestamp>,
    /// Whether it refused such a bid for overload.
    pub is_overloaded: bool,
}

crate::implement_borsh! { BidStatement { last_slot_ms | is_overloaded } }

impl BidStatement {
    pub fn from_last_slot(last_slot_ms: Timestamp) -> Self {
        Self { last_slot_ms: Some(last_slot_ms), is_overloaded: false }
    }
}

/// What the signature of a cutoff vote covers. It has the reading of the validator's
/// time vote, but commits to each owner's list separately, so that a certificate can
/// leave out a list that no reporter could verify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct CutoffVoteContent {
    pub reading: TimeReading,
    /// The BLAKE3 hash of the encoded list of [`ListDigest`], in ascending order, followed by the
    /// vote's [`BidStatement`].
    pub lists_hash: Digest,
}

impl CutoffVoteContent {
    pub fn new(
        reading: TimeReading,
        lists: impl IntoIterator<Item = ListDigest>,
        bid_statement: BidStatement,
    ) -> Self {
        let mut lists: Vec<_> = lists.into_iter().collect();
        lists.sort_unstable();
        Self { reading, lists_hash: Digest::hash_bulk(&encode(&(lists, bid_statement))) }
    }
}

impl Signable for CutoffVoteContent {
    const DOMAIN: Domain = Domain::CutoffVote;
}

/// A cutoff vote without its lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct SignedCutoffVote {
    pub content: CutoffVoteContent,
    pub signature: Signature,
}

/// The owners whose lists in one vote a report does not cite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct UncitedLists {
    pub voter: ValidatorIndex,
    pub owners: ValidatorMask,
}

/// The cutoff votes that a validator holds, and serves to the leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Citations {
    pub voters: ValidatorMask,
    /// The lists for which it cannot show the owner's signature of every id, by ascending voter.
    pub uncited_lists: Vec<UncitedLists>,
}

impl Citations {
    /// Returns what a certificate without reports must cover: all that any report could add.
    pub fn cite_everyone(validators: &ValidatorSet) -> Self {
        let has_stake = |&index: &ValidatorIndex| validators.get_stake(index) > Stake(0);
        Self { voters: validators.iter_indexes().filter(has_stake).collect(), ..Self::default() }
    }

    pub fn is_well_formed(&self) -> bool {
        self.uncited_lists.is_sorted_by(|left, right| left.voter < right.voter)
            && self.uncited_lists.iter().all(|uncited| self.voters.contains(uncited.voter))
    }

    pub fn get_uncited_owners(&self, voter: ValidatorIndex) -> ValidatorMask {
        let index = self.uncited_lists.binary_search_by_key(&voter, |uncited| uncited.voter);
        index.map_or(ValidatorMask::EMPTY, |index| self.uncited_lists[index].owners)
    }

    /// Returns the cited voters whose vote is absent or omits a cited list. `find_omitted_owners`
    /// returns the owners whose lists a vote omits, or `None` if it is absent.
    pub fn find_uncovered_voters(
        &self,
        find_omitted_owners: impl Fn(ValidatorIndex) -> Option<ValidatorMask>,
    ) -> ValidatorMask {
        let is_uncovered = |&voter: &ValidatorIndex| {
            find_omitted_owners(voter)
                .is_none_or(|omitted| !(omitted - self.get_uncited_owners(voter)).is_empty())
        };
        self.voters.iter_indexes().filter(is_uncovered).collect()
    }
}

/// What the signature of a [`CutoffReport`] covers.
#[derive(BorshSerialize)]
pub struct CutoffReportContent<'a> {
    pub configuration_number: u64,
    pub close_ms: Timestamp,
    pub citations: &'a Citations,
}

impl Signable for CutoffReportContent<'_> {
    const DOMAIN: Domain = Domain::CutoffReport;
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct CutoffReport {
    pub validator: ValidatorIndex,
    pub citations: Citations,
    pub signature: Signature,
}

/// A validator's statement, made after the cutoff, that it does not hold these batches.
#[derive(BorshSerialize)]
pub struct MissingContent {
    pub close_ms: Timestamp,
    /// The BLAKE3 hash of the encoded list of batch ids.
    pub ids_hash: Digest,
}

impl MissingContent {
    /// The statement covers `ids` except those at `held_indexes`, which must be ascending.
    pub fn new(close_ms: Timestamp, ids: &[BatchId], held_indexes: &[u16]) -> Self {
        let indexed = ids.iter().zip(0..=u16::MAX);
        let missing = indexed.filter(|(_, index)| held_indexes.binary_search(index).is_err());
        let missing_ids: Vec<_> = missing.map(|(id, _)| id).collect();
        Self { close_ms, ids_hash: Digest::hash_bulk(&encode(&missing_ids)) }
    }
}

impl Signable for MissingContent {
    const DOMAIN: Domain = Domain::MissingBatches;
}

/// One validator's answer to the leader's list of batches that it could not fetch. Each signs its
/// own subset, so one round decides every batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct MissingStatement {
    pub validator: ValidatorIndex,
    /// The batches of the list that it holds, in ascending order.
    pub held_indexes: Vec<u16>,
    pub signature: Signature,
}

impl MissingStatement {
    pub fn is_well_formed(&self, id_count: usize) -> bool {
        self.held_indexes.is_sorted_by(|left, right| left < right)
            && self.held_indexes.last().is_none_or(|&index| usize::from(index) < id_count)
    }
}
