//! The cutoff votes of one close, and the signed batch ids that resolve their lists.
//!
//! A list is resolved once its ids are known and hash to its digest. The store keeps one id per
//! slot, each signed by its owner, so all resolved lists together are small, and another validator
//! can resolve them too or else learns that the owner equivocated.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use dalton_types::{
    BatchId, ChainContext, Citations, CutoffCertificate, CutoffEquivocation, CutoffReport,
    ListDigest, SignedBatchId, TimeVote, TimeVoteSet, Timestamp, UncitedLists, ValidatorIndex,
    ValidatorMask, ValidatorSet,
};

use super::message::{CompactList, CompactVote, CutoffAnswer, Slot, find_slot};

/// Returns the verified id that this validator knows for an owner and a flush time.
pub type FindSignedId<'a> = &'a dyn Fn(ValidatorIndex, Timestamp) -> Option<SignedBatchId>;

/// An answer's ids are verified in groups of this size, so that an invalid one wastes little.
const VERIFIED_GROUP_SIZE: usize = 32;

/// A vote's slots are not signed, so the voter's own copy replaces a relayed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteOrigin {
    Voter,
    Relay,
}

#[derive(Debug)]
struct StoredVote {
    vote: CompactVote,
    unresolved_lists: Vec<UnresolvedList>,
}

#[derive(Debug)]
struct UnresolvedList {
    list_index: usize,
    /// Empty if the known ids do not give the digest: the voter or the owner is then Byzantine.
    unknown_slots: Vec<Slot>,
}

impl StoredVote {
    fn get_unresolved_owners(&self) -> ValidatorMask {
        let lists = self.unresolved_lists.iter().map(|list| &self.vote.lists[list.list_index]);
        lists.map(|list| list.digest.owner).collect()
    }
}

#[derive(Debug)]
pub struct VoteStore {
    close_ms: Timestamp,
    votes: BTreeMap<ValidatorIndex, StoredVote>,
    ids: BTreeMap<Slot, SignedBatchId>,
    resolved_lists: foldhash::HashMap<ListDigest, Vec<BatchId>>,
    equivocations: BTreeMap<ValidatorIndex, CutoffEquivocation>,
}

impl VoteStore {
    pub fn new(close_ms: Timestamp) -> Self {
        Self {
            close_ms,
            votes: BTreeMap::new(),
            ids: BTreeMap::new(),
            resolved_lists: foldhash::HashMap::default(),
            equivocations: BTreeMap::new(),
        }
    }

    fn get_voters(&self) -> ValidatorMask {
        self.votes.keys().copied().collect()
    }

    pub fn get_vote(&self, voter: ValidatorIndex) -> Option<&CompactVote> {
        self.votes.get(&voter).map(|stored| &stored.vote)
    }

    /// Returns `false` if the vote is invalid.
    pub fn insert_vote(
        &mut self,
        context: &ChainContext,
        vote: CompactVote,
        origin: VoteOrigin,
        find_id: FindSignedId<'_>,
    ) -> bool {
        if !vote.is_valid(context, self.close_ms) {
            return false;
        }
        // This also runs for a second copy, because the first may have named the wrong slots.
        let mut unresolved_lists = Vec::new();
        for (list_index, list) in vote.lists.iter().enumerate() {
            if !self.resolved_lists.contains_key(&list.digest) {
                let unknown_slots: Vec<_> =
                    list.iter_slots().filter(|&slot| !self.load_id(slot, find_id)).collect();
                if !unknown_slots.is_empty() || !self.resolve_list(list) {
                    unresolved_lists.push(UnresolvedList { list_index, unknown_slots });
                }
            }
        }
        let voter = vote.reading.validator;
        if let Some(stored) = self.get_vote(voter) {
            let pair = [stored, &vote].map(CompactVote::to_signed_vote);
            if pair[0].content != pair[1].content {
                self.equivocations.entry(voter).or_insert(CutoffEquivocation::Votes(pair));
            }
        }
        if origin == VoteOrigin::Voter || !self.votes.contains_key(&voter) {
            self.votes.insert(voter, StoredVote { vote, unresolved_lists });
        }
        true
    }

    /// Adds `answer` up to its first invalid part, and returns the ids that it has made known.
    pub fn insert_answer(
        &mut self,
        context: &ChainContext,
        answer: CutoffAnswer,
        find_id: FindSignedId<'_>,
    ) -> Vec<SignedBatchId> {
        let (CutoffAnswer { votes, ids, equivocations }, mut new_ids) = (answer, Vec::new());
        let is_valid =
            ids.chunks(VERIFIED_GROUP_SIZE).all(|group| {
                self.insert_ids(context, group.to_vec(), find_id)
                    .map(|ids| new_ids.extend(ids))
                    .is_some()
            }) && equivocations.into_iter().all(|proof| self.insert_equivocation(context, proof))
                && votes
                    .into_iter()
                    .all(|vote| self.insert_vote(context, vote, VoteOrigin::Relay, find_id));
        if !is_valid {
            tracing::debug!(close_ms = %self.close_ms, "ignoring the rest of an invalid answer");
        }
        self.resolve_lists(find_id);
        new_ids
    }

    /// Returns the new ones of `ids`, or `None` if a signature is invalid. A certificate needs no id
    /// of an equivocator, so each owner's valid signatures cost about one verification per slot.
    fn insert_ids(
        &mut self,
        context: &ChainContext,
        mut ids: Vec<SignedBatchId>,
        find_id: FindSignedId<'_>,
    ) -> Option<Vec<SignedBatchId>> {
        let close_ms = self.close_ms;
        ids.retain(|SignedBatchId { id, .. }| {
            id.fits_block_time(close_ms, &context.parameters)
                && id.has_valid_slot()
                && !self.equivocations.contains_key(&id.owner)
                && find_slot(id, close_ms)
                    .is_some_and(|slot| !self.load_id(slot, find_id) || self.ids[&slot].id != *id)
        });
        let checks: Vec<_> =
            ids.iter().map(|id| id.create_check(context)).collect::<Option<_>>()?;
        if !checks.is_empty() && !context.scheme.verify_all(&checks) {
            return None;
        }
        for &signed in &ids {
            let slot = find_slot(&signed.id, close_ms).expect("the retained ids have a slot");
            let stored = *self.ids.entry(slot).or_insert(signed);
            if stored.id != signed.id {
                let proof = CutoffEquivocation::Batches([stored, signed]);
                self.equivocations.entry(signed.id.owner).or_insert(proof);
            }
        }
        Some(ids)
    }

    /// Returns `false` if the proof is new and invalid.
    fn insert_equivocation(&mut self, context: &ChainContext, proof: CutoffEquivocation) -> bool {
        let Entry::Vacant(entry) = self.equivocations.entry(proof.get_signer()) else {
            return true;
        };
        proof.is_valid(context, self.close_ms).then(|| entry.insert(proof)).is_some()
    }

    /// Resolves the lists whose ids have become known.
    pub fn resolve_lists(&mut self, find_id: FindSignedId<'_>) {
        let mut votes = std::mem::take(&mut self.votes);
        for StoredVote { vote, unresolved_lists } in votes.values_mut() {
            unresolved_lists.retain_mut(|UnresolvedList { list_index, unknown_slots }| {
                let (list, was_waiting) = (&vote.lists[*list_index], !unknown_slots.is_empty());
                while unknown_slots.pop_if(|slot| self.load_id(*slot, find_id)).is_some() {}
                !(self.resolved_lists.contains_key(&list.digest)
                    || (was_waiting && unknown_slots.is_empty() && self.resolve_list(list)))
            });
        }
        self.votes = votes;
    }

    /// Returns the unknown slots of those of `voter`'s lists that lack at most `max_count` ids.
    pub fn list_unknown_slots(&self, voter: ValidatorIndex, max_count: usize) -> Vec<Slot> {
        let lists = self.votes.get(&voter).into_iter().flat_map(|stored| &stored.unresolved_lists);
        let slots = lists.map(|list| &list.unknown_slots).filter(|slots| slots.len() <= max_count);
        slots.flatten().copied().collect()
    }

    /// Returns the slots of `voter`'s lists of `owners` whose known ids do not give their digests. If the
    /// voter is honest, its ids prove that the owner equivocated.
    pub fn list_conflicting_slots(
        &self,
        voter: ValidatorIndex,
        owners: ValidatorMask,
    ) -> Vec<Slot> {
        let Some(StoredVote { vote, unresolved_lists }) = self.votes.get(&voter) else {
            return Vec::new();
        };
        let conflicting = unresolved_lists.iter().filter(|list| list.unknown_slots.is_empty());
        (conflicting.map(|list| &vote.lists[list.list_index]))
            .filter(|list| owners.contains(list.digest.owner))
            .flat_map(CompactList::iter_slots)
            .collect()
    }

    /// Returns the owners whose unresolved lists would make a certificate of this store `degraded`.
    pub fn list_degrading_owners(&self, validators: &ValidatorSet) -> ValidatorMask {
        let citations = self.create_citations();
        let is_degrading = |&owner: &ValidatorIndex| {
            let voters = citations.voters.iter_indexes();
            let voters =
                voters.filter(|&voter| !citations.get_uncited_owners(voter).contains(owner));
            !self.equivocations.contains_key(&owner)
                && validators.sum_stake(voters).0 <= 2 * validators.get_max_faulty_stake().0
        };
        let owners =
            citations.uncited_lists.iter().fold(ValidatorMask::EMPTY, |all, it| all | it.owners);
        owners.iter_indexes().filter(is_degrading).collect()
    }

    /// Returns every vote with only those known ids that `is_selected` accepts, so no signature is valid.
    /// Unlike a certificate it includes unresolved lists, which a report may still cite.
    pub fn select_listings(&self, is_selected: impl Fn(&BatchId) -> bool) -> TimeVoteSet {
        let selected = self.ids.iter().filter(|(_, signed)| is_selected(&signed.id));
        let ids: foldhash::HashMap<_, _> =
            selected.map(|(&slot, signed)| (slot, signed.id)).collect();
        let owners: ValidatorMask = ids.keys().map(|&(owner, _)| owner).collect();
        let select_vote = |StoredVote { vote, .. }: &StoredVote| {
            let lists = vote.lists.iter().filter(|list| owners.contains(list.digest.owner));
            let slots = lists.flat_map(CompactList::iter_slots);
            let batches = slots.filter_map(|slot| ids.get(&slot).copied()).collect();
            TimeVote { reading: vote.reading, batches, signature: vote.signature }
        };
        TimeVoteSet::pack(&Vec::from_iter(self.votes.values().map(select_vote)))
    }

    pub fn create_citations(&self) -> Citations {
        let uncited = (self.votes.iter())
            .map(|(&voter, stored)| UncitedLists { voter, owners: stored.get_unresolved_owners() });
        let uncited_lists = uncited.filter(|uncited| !uncited.owners.is_empty()).collect();
        Citations { voters: self.get_voters(), uncited_lists }
    }

    /// Returns the voters whose cited votes or lists a certificate from this store would lack,
    /// and the owners of those lists. `held` must be [`Self::create_citations`].
    pub fn find_uncovered(
        &self,
        held: &Citations,
        citations: &Citations,
    ) -> (ValidatorMask, ValidatorMask) {
        let equivocators: ValidatorMask = self.equivocations.keys().copied().collect();
        let get_omitted = |voter| held.get_uncited_owners(voter) - equivocators;
        let find_omitted = |voter| held.voters.contains(voter).then(|| get_omitted(voter));
        let voters = citations.find_uncovered_voters(find_omitted) - equivocators;
        let mut owners = ValidatorMask::EMPTY;
        for voter in voters.iter_indexes() {
            owners |= get_omitted(voter) - citations.get_uncited_owners(voter);
        }
        (voters, owners)
    }

    pub fn answer_id_request(&self, slots: &[Slot]) -> CutoffAnswer {
        let ids = slots.iter().filter_map(|slot| self.ids.get(slot)).copied().collect();
        CutoffAnswer { ids, ..CutoffAnswer::default() }
    }

    pub fn answer_vote_request(
        &self,
        voters: ValidatorMask,
        owners: ValidatorMask,
    ) -> CutoffAnswer {
        let rebuild_list = |list: &CompactList| {
            let ids = self.resolved_lists.get(&list.digest).map_or(&[][..], Vec::as_slice);
            CompactList::new(list.digest, ids, self.close_ms)
        };
        let votes = (voters.iter_indexes().filter_map(|voter| self.get_vote(voter))).map(|vote| {
            CompactVote { lists: vote.lists.iter().map(rebuild_list).collect(), ..*vote }
        });
        let ids = self.ids.values().filter(|signed| owners.contains(signed.id.owner));
        CutoffAnswer {
            votes: votes.collect(),
            ids: ids.copied().collect(),
            equivocations: self.equivocations.values().copied().collect(),
        }
    }

    /// Returns a certificate with every vote, and every resolved list of an owner that is not
    /// known to have equivocated. A missed close needs no votes, so it gets none.
    pub fn create_certificate(
        &self,
        context: &ChainContext,
        reports: Vec<CutoffReport>,
    ) -> CutoffCertificate {
        let validators = &context.validators;
        let stake = validators.sum_stake(self.votes.keys().copied());
        let min_stake = CutoffCertificate::get_min_vote_stake(context);
        let (mut votes, mut omitted_lists, mut bid_statements) =
            (Vec::new(), Vec::new(), Vec::new());
        for stored in self.votes.values().filter(|_| stake >= min_stake) {
            let CompactVote { reading, ref lists, bid_statement, signature } = stored.vote;
            let (mut batches, mut omitted) = (Vec::new(), Vec::new());
            for CompactList { digest, .. } in lists {
                match self.resolved_lists.get(digest) {
                    Some(ids) if !self.equivocations.contains_key(&digest.owner) => {
                        batches.extend(ids);
                    }
                    _ => omitted.push(*digest),
                }
            }
            votes.push(TimeVote { reading, batches, signature });
            omitted_lists.push(omitted);
            bid_statements.push(bid_statement);
        }
        CutoffCertificate {
            close_ms: self.close_ms,
            reports,
            votes: TimeVoteSet::pack(&votes),
            omitted_lists,
            bid_statements,
            equivocations: self.equivocations.values().copied().collect(),
            ..CutoffCertificate::default()
        }
    }

    /// Forgets all that `signers` have signed, because `context` no longer has their keys.
    pub fn remove_signers(&mut self, context: &ChainContext, signers: ValidatorMask) {
        let voters = self.get_voters() - signers;
        let votes = self.answer_vote_request(voters, ValidatorMask::EMPTY).votes;
        self.votes.clear();
        self.ids.retain(|&(owner, _), _| !signers.contains(owner));
        self.resolved_lists.retain(|digest, _| !signers.contains(digest.owner));
        self.equivocations.retain(|&signer, _| !signers.contains(signer));
        for vote in votes {
            self.insert_vote(context, vote, VoteOrigin::Relay, &|_, _| None);
        }
    }

    /// Returns whether the slot's id is known. It keeps a copy, to serve it as long as the vote.
    fn load_id(&mut self, slot @ (owner, offset_ms): Slot, find_id: FindSignedId<'_>) -> bool {
        let flush_ms = Timestamp(self.close_ms.0.saturating_add_signed(offset_ms.into()));
        self.ids.contains_key(&slot)
            || find_id(owner, flush_ms).map(|signed| self.ids.insert(slot, signed)).is_some()
    }

    /// All slots of `list` must be known. A certificate cannot show an empty list.
    fn resolve_list(&mut self, list: &CompactList) -> bool {
        let ids: Vec<_> = list.iter_slots().map(|slot| self.ids[&slot].id).collect();
        let is_resolved = ListDigest::iter_lists(&ids).any(|(digest, _)| digest == list.digest);
        if is_resolved {
            self.resolved_lists.insert(list.digest, ids);
        }
        is_resolved
    }
}
