//! The owners' signatures of batch ids, and the detection of two in one slot.
//!
//! A validator lists only ids whose signature it can show. It excludes an owner as soon as it sees
//! a conflict, shows the pair to all peers, and submits it so that the ledger prolongs the exclusion.

use std::collections::BTreeMap;

use dalton_replica::{ChainView, log_invalid_message};
use dalton_types::{
    Application, BatchId, ChainContext, Evidence, MAX_VALIDATOR_COUNT, MonotonicTime, Parameters,
    SignedBatchId, Timestamp, ValidatorIndex,
};

use super::BatchExchange;
use crate::batch_pool::MAX_UNCOMMITTED_BATCH_COUNT;
use crate::timing::{EQUIVOCATOR_EXCLUSION, INVALID_SIGNATURE_BACKOFF, VOTE_WAIT_MS};
use crate::{Environment, Message};

/// The most ids in a signature request or its answer.
pub const MAX_REQUESTED_SIGNATURE_COUNT: usize = MAX_VALIDATOR_COUNT;
/// Nothing expires during a stall, so beyond this count an owner's oldest signature is dropped.
const MAX_SIGNATURES_PER_OWNER: usize = 2 * MAX_UNCOMMITTED_BATCH_COUNT;

/// How many signatures of unknown ids a leader requests per set of votes, besides those of conflicts.
const SAMPLED_SIGNATURE_COUNT: usize = 16;

/// The first verified id of each slot, until one lifetime after the committed time expires it.
#[derive(Debug, Default)]
pub struct SignatureRegistry {
    by_owner: BTreeMap<ValidatorIndex, BTreeMap<Timestamp, SignedBatchId>>,
    /// The same ids. A leader looks up every id of every vote, a million a second near a cutoff.
    by_slot: foldhash::HashMap<(ValidatorIndex, Timestamp), BatchId>,
    /// The owners with a recent conflict.
    excluded_until: BTreeMap<ValidatorIndex, MonotonicTime>,
    /// The senders of a recent invalid signature.
    ignored_until: BTreeMap<ValidatorIndex, MonotonicTime>,
}

impl SignatureRegistry {
    pub fn get_signed_id(&self, id: &BatchId) -> Option<SignedBatchId> {
        self.find_in_slot(id.owner, id.flush_ms).filter(|signed| signed.id == *id)
    }

    pub fn contains_id(&self, id: &BatchId) -> bool {
        self.find_id(id.owner, id.flush_ms) == Some(id)
    }

    pub fn find_id(&self, owner: ValidatorIndex, slot_ms: Timestamp) -> Option<&BatchId> {
        self.by_slot.get(&(owner, slot_ms))
    }

    pub fn find_in_slot(&self, owner: ValidatorIndex, slot_ms: Timestamp) -> Option<SignedBatchId> {
        self.by_owner.get(&owner)?.get(&slot_ms).copied()
    }

    /// Returns the first id of the slot, which is `signed` unless the slot was occupied.
    fn insert_signed_id(&mut self, signed: SignedBatchId) -> SignedBatchId {
        let owned = self.by_owner.entry(signed.id.owner).or_default();
        let first = *owned.entry(signed.id.flush_ms).or_insert(signed);
        self.by_slot.insert((first.id.owner, first.id.flush_ms), first.id);
        if owned.len() > MAX_SIGNATURES_PER_OWNER
            && let Some((slot_ms, _)) = owned.pop_first()
        {
            self.by_slot.remove(&(first.id.owner, slot_ms));
        }
        first
    }

    pub(super) fn remove_expired(&mut self, time_ms: Timestamp, parameters: &Parameters) {
        for owned in self.by_owner.values_mut() {
            while let Some(oldest) = owned.first_entry()
                && oldest.get().id.is_expired_at(time_ms, parameters)
            {
                let id = oldest.remove().id;
                self.by_slot.remove(&(id.owner, id.flush_ms));
            }
        }
    }

    /// Drops the signatures that no longer verify, because their owner's key changes.
    pub(super) fn change_context(&mut self, previous: &ChainContext, next: &ChainContext) {
        self.by_owner.retain(|&owner, _| {
            previous.validators.get_public_key(owner) == next.validators.get_public_key(owner)
        });
        self.by_slot.retain(|(owner, _), _| self.by_owner.contains_key(owner));
    }
}

impl BatchExchange {
    /// Returns whether this validator neither accepts nor lists the batches of `owner`.
    pub fn is_owner_excluded(
        &self,
        env: &Environment,
        chain: &impl ChainView,
        owner: ValidatorIndex,
    ) -> bool {
        self.signatures.excluded_until.get(&owner) > Some(&env.now.monotonic)
            || chain.get_application().is_batch_equivocator(owner)
    }

    /// Records an id whose signature is verified. If its slot holds another id, that one is kept,
    /// the owner is excluded, and the result is the pair.
    pub fn record_signed_id(
        &mut self,
        env: &mut Environment,
        signed: SignedBatchId,
    ) -> Option<[SignedBatchId; 2]> {
        if signed.id.owner == env.identity.index {
            self.slots.skip_slot(signed.id.flush_ms);
        }
        let first = self.signatures.insert_signed_id(signed);
        if first.id == signed.id {
            return None;
        }
        let (pair, BatchId { owner, flush_ms, .. }) = ([first, signed], signed.id);
        let excluded_until = self.signatures.excluded_until.entry(owner).or_default();
        if *excluded_until <= env.now.monotonic {
            *excluded_until = env.now.monotonic + EQUIVOCATOR_EXCLUSION;
            tracing::warn!(%owner, %flush_ms, "conflicting batches");
            env.outbox.broadcast_message(Message::BatchSignatures(pair.to_vec()));
            env.outbox.push_evidence(Evidence::ConflictingBatches(Box::new(pair)));
        }
        Some(pair)
    }

    /// Verifies and records an id from `sender`, and returns whether it is the id of its slot.
    pub(super) fn accept_signed_id(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        signed: SignedBatchId,
    ) -> bool {
        self.accept_signed_id_if(env, chain, sender, signed, |context| signed.is_authentic(context))
    }

    /// Calls `is_authentic` only for a new id.
    pub(super) fn accept_signed_id_if(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        signed: SignedBatchId,
        is_authentic: impl FnOnce(&ChainContext) -> bool,
    ) -> bool {
        if self.is_owner_excluded(env, chain, signed.id.owner)
            || !chain.is_slot_open(signed.id.flush_ms)
        {
            return false;
        }
        if self.signatures.contains_id(&signed.id) {
            return true;
        }
        let ignored_until = self.signatures.ignored_until.entry(sender).or_default();
        if *ignored_until > env.now.monotonic {
            return false;
        }
        if !is_authentic(&env.identity.context) {
            *ignored_until = env.now.monotonic + INVALID_SIGNATURE_BACKOFF;
            log_invalid_message(sender, "a batch id with an invalid signature");
            return false;
        }
        self.record_signed_id(env, signed).is_none()
    }

    /// Returns whether this validator has proof that the owner created the batch.
    pub fn is_known_batch(&self, id: &BatchId) -> bool {
        self.signatures.contains_id(id)
            || self.pool.get_batch(id).is_some()
            || self.pool.get_committed_height(id).is_some()
    }

    /// Asks `voter` for the signatures of some unknown ids that it lists: one per owner whose slot
    /// holds another id, and a sample of the overdue ones. An owner that gives validators different
    /// batches is thus exposed, and one that hides batches uses little of a selection's budget.
    pub fn request_signatures(
        &self,
        env: &mut Environment,
        chain: &impl ChainView,
        voter: ValidatorIndex,
        unknown_ids: &[BatchId],
    ) {
        let unknown = unknown_ids.iter().filter(|id| !self.is_owner_excluded(env, chain, id.owner));
        let (mut ids, mut overdue): (Vec<BatchId>, Vec<_>) =
            unknown.partition(|id| self.signatures.find_in_slot(id.owner, id.flush_ms).is_some());
        ids.dedup_by_key(|id| id.owner);
        let now_ms = env.now.to_timestamp();
        overdue.retain(|id| id.flush_ms.add_ms(VOTE_WAIT_MS) <= now_ms);
        // Voters with equal lists get different samples.
        let step = overdue.len().div_ceil(SAMPLED_SIGNATURE_COUNT).max(1);
        let offset = (now_ms.0 as usize + voter.to_usize()) % step;
        ids.extend(overdue.iter().skip(offset).step_by(step));
        ids.truncate(MAX_REQUESTED_SIGNATURE_COUNT);
        if !ids.is_empty() {
            env.outbox.send_message(voter, Message::SignatureRequest(ids));
        }
    }

    pub fn handle_signature_request(
        &self,
        env: &mut Environment,
        sender: ValidatorIndex,
        ids: &[BatchId],
    ) {
        if ids.len() > MAX_REQUESTED_SIGNATURE_COUNT {
            return log_invalid_message(sender, "a request for too many batch signatures");
        }
        let signed_ids: Vec<_> =
            ids.iter().filter_map(|id| self.signatures.get_signed_id(id)).collect();
        if !signed_ids.is_empty() {
            env.outbox.send_message(sender, Message::BatchSignatures(signed_ids));
        }
    }

    pub fn handle_batch_signatures(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        signed_ids: &[SignedBatchId],
    ) {
        if signed_ids.len() > MAX_REQUESTED_SIGNATURE_COUNT {
            return log_invalid_message(sender, "too many batch signatures");
        }
        for &signed in signed_ids {
            if chain.is_slot_current(env.now.to_timestamp(), &signed.id) {
                self.accept_signed_id(env, chain, sender, signed);
            }
        }
    }
}
