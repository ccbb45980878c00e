//! The messages about one cutoff close.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    BatchId, BidStatement, ChainContext, CutoffCertificate, CutoffEquivocation, CutoffReport,
    CutoffVoteContent, ListDigest, MAX_FLUSH_LEAD_MS, MAX_LISTED_BATCHES_PER_OWNER,
    MissingStatement, Signature, SignedBatchId, SignedCutoffVote, Signer, TimeReading, Timestamp,
    ValidatorIndex, ValidatorMask,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CutoffMessage {
    /// The sender's own, to everyone.
    Vote(CompactVote),
    /// To everyone: the sender has no vote, so none should be awaited.
    Abstention,
    /// The sender's own, to the leader.
    Report(CutoffReport),
    /// Asks a voter for the signed ids of slots that its vote lists.
    IdRequest(Vec<Slot>),
    /// From the leader to a reporter: asks for these votes, and all signed ids of these owners.
    VoteRequest {
        voters: ValidatorMask,
        owners: ValidatorMask,
    },
    Answer(CutoffAnswer),
    /// From the leader: asks for these batches, or the statement that they are missing. It has
    /// meanwhile received those at `held_indexes`, which are ascending.
    MissingRequest {
        ids: Vec<BatchId>,
        held_indexes: Vec<u16>,
    },
    Missing(MissingStatement),
    /// From a leader that lacks many of the supported bytes, so that everyone fetches them now.
    Certificate(CutoffCertificate),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutoffAnswer {
    pub votes: Vec<CompactVote>,
    pub ids: Vec<SignedBatchId>,
    pub equivocations: Vec<CutoffEquivocation>,
}

/// An owner, and a batch's `flush_ms` less the close.
pub type Slot = (ValidatorIndex, i16);

/// Returns `None` if the batch is too far from `close_ms` for any block of that close.
pub fn find_slot(id: &BatchId, close_ms: Timestamp) -> Option<Slot> {
    let offset_ms = id.flush_ms.0.checked_signed_diff(close_ms.0)?;
    Some((id.owner, offset_ms.try_into().ok()?))
}

/// A cutoff vote that names each batch by its slot, in 2 bytes instead of 46. The recipient looks
/// up the ids and compares their digest, so the slots need no signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactVote {
    pub reading: TimeReading,
    /// By ascending owner.
    pub lists: Vec<CompactList>,
    pub bid_statement: BidStatement,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactList {
    pub digest: ListDigest,
    /// In ascending order.
    pub slot_offsets_ms: Vec<i16>,
}

impl CompactList {
    pub fn new(digest: ListDigest, ids: &[BatchId], close_ms: Timestamp) -> Self {
        let slots = ids.iter().filter_map(|id| find_slot(id, close_ms));
        Self { digest, slot_offsets_ms: slots.map(|(_, offset_ms)| offset_ms).collect() }
    }

    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        self.slot_offsets_ms.iter().map(|&offset_ms| (self.digest.owner, offset_ms))
    }
}

impl CompactVote {
    /// `batches` must be in ascending order, with at most one per slot.
    pub fn sign(
        context: &ChainContext,
        signer: &dyn Signer,
        reading: TimeReading,
        batches: &[BatchId],
        bid_statement: BidStatement,
    ) -> Self {
        let lists: Vec<_> = ListDigest::iter_lists(batches)
            .map(|(digest, ids)| CompactList::new(digest, ids, reading.close_ms))
            .collect();
        let content =
            CutoffVoteContent::new(reading, lists.iter().map(|list| list.digest), bid_statement);
        Self { reading, lists, bid_statement, signature: context.sign_message(signer, &content) }
    }

    pub fn to_signed_vote(&self) -> SignedCutoffVote {
        let digests = self.lists.iter().map(|list| list.digest);
        let content = CutoffVoteContent::new(self.reading, digests, self.bid_statement);
        SignedCutoffVote { content, signature: self.signature }
    }

    pub fn is_valid(&self, context: &ChainContext, close_ms: Timestamp) -> bool {
        // Other ids are not passed on, so a report must not come to cite one.
        let lifetime_ms = context.parameters.get_batch_lifetime_ms() as i64;
        let offsets_ms = 1 - lifetime_ms..=MAX_FLUSH_LEAD_MS as i64;
        let is_list_well_formed = |list: &CompactList| {
            list.digest.owner.to_usize() < context.validators.get_count()
                && list.slot_offsets_ms.len() <= MAX_LISTED_BATCHES_PER_OWNER
                && list.slot_offsets_ms.is_sorted_by(|left, right| left < right)
                && list.slot_offsets_ms.iter().all(|&offset| offsets_ms.contains(&offset.into()))
        };
        let is_authentic = |SignedCutoffVote { content, signature }| {
            context.verify_message(self.reading.validator, &content, signature)
        };
        self.reading.is_cutoff_vote(close_ms)
            && self.lists.is_sorted_by(|left, right| left.digest.owner < right.digest.owner)
            && self.lists.iter().all(is_list_well_formed)
            && is_authentic(self.to_signed_vote())
    }
}
