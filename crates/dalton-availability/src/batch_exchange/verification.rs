//! Deciding whether the client signatures of a batch are valid.
//!
//! Validity is a function of the batch's bytes, so any proof of it gives the same block. There are
//! three: local verification, attestations from more than `f` stake of the current epoch, which
//! include an honest validator's, and a certified header that lists the batch as valid.
//!
//! An owner names the verifiers of each batch, and they broadcast an attestation if it is valid.
//! Only local verification declares a batch invalid, and it is the fallback whenever a block waits.
//! Byzantine validators can therefore cost CPU time, up to that of verifying everything, but change
//! no result. See `journal/signature-verification.md`.

use std::sync::Arc;
use std::time::Duration;

use dalton_replica::{ChainView, PendingBlock, Timer, log_invalid_message};
use dalton_types::{
    BID_SLOT_WINDOW_MS, Batch, BatchId, BlockBatch, BlockRecord, CheckedBatch, Digest,
    MonotonicTime, RequestedCutoff, Stake, Timestamp, ValidatorIndex, ValidatorMask,
};

use super::BatchExchange;
use crate::attestations::MAX_ATTESTED_BATCH_COUNT;
use crate::batch_pool::{PooledBatch, SignatureState};
use crate::timing::{ATTESTATION_TIMEOUT, MAX_GROUP_DELAY, MIN_GROUP_DELAY, VERIFICATION_MARGIN};
use crate::{Action, Environment, Message};

/// About 2,000 transactions, beyond which the cost per signature hardly falls.
const GROUP_BYTES: u64 = 512 << 10;

/// An owner names this fraction of the total stake beyond `f + 1`, for verifiers that are late.
const SLACK_DIVISOR: u64 = 32;

/// The batches that wait to be verified together.
#[derive(Debug, Default)]
pub(super) struct VerificationGroup {
    ids: Vec<BatchId>,
    size_bytes: u64,
    created_at: MonotonicTime,
    /// [`VERIFICATION_MARGIN`] before the first result is needed.
    deadline: MonotonicTime,
}

impl BatchExchange {
    pub fn enable_full_verification(&mut self) {
        self.is_verifying_all = true;
    }

    pub fn record_proposal_lag(&mut self, env: &Environment, block_time_ms: Timestamp) {
        self.proposal_lag_ms = env.now.to_timestamp().get_ms_since(block_time_ms);
    }

    pub fn handle_checked_batches(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        batches: Vec<CheckedBatch>,
    ) {
        if let Some(pooled) = batches.first().and_then(|first| self.pool.get_batch(&first.id))
            && let SignatureState::Verifying { started_at } = pooled.state
        {
            let size_bytes = batches.iter().map(|batch| u64::from(batch.id.size_bytes)).sum();
            let duration = env.now.monotonic.get_duration_since(started_at);
            self.verification_speed.record_sample(size_bytes, duration);
        }
        let mut attested = Vec::new();
        for checked in batches {
            let Some(pooled) = self.pool.get_batch_mut(&checked.id) else { continue };
            if checked.transactions.is_some() && pooled.verifiers.contains(env.identity.index) {
                attested.push(checked.id);
            }
            pooled.set_checked(checked);
        }
        for ids in attested.chunks(MAX_ATTESTED_BATCH_COUNT) {
            env.outbox.broadcast_message(Message::Attestation(ids.to_vec()));
        }
        self.queue_deferred_verifications(env, chain);
        // The attestation leaves before this validator spends time on executing a block.
        env.timers.schedule(Timer::Execute, env.now.monotonic);
    }

    pub fn handle_attestation(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        ids: &[BatchId],
    ) {
        if ids.len() > MAX_ATTESTED_BATCH_COUNT {
            return log_invalid_message(sender, "an attestation of too many batches");
        }
        ids.iter().for_each(|id| self.pool.record_attestation(sender, id));
        if chain.iter_pending_blocks().any(|block| block.attestation_deadline.is_some()) {
            env.timers.schedule(Timer::Execute, env.now.monotonic);
        }
    }

    /// Returns the verifiers for an own batch, this validator among them. The last block's voters
    /// are near the leader, and the flush deadline already allows for the delay to them.
    pub(super) fn select_verifiers(&self, env: &Environment) -> ValidatorMask {
        if self.is_verifying_all {
            return env.identity.index.into();
        }
        let validators = &env.identity.context.validators;
        let slack = Stake(validators.get_total_stake().0 / SLACK_DIVISOR);
        env.peers.select_verifiers(
            validators.get_witness_stake() + slack,
            self.last_voters,
            env.now.monotonic,
        )
    }

    /// Adds an authentic batch. `verifiers` is empty unless it came from its owner.
    pub(super) fn insert_batch(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        batch: Arc<Batch>,
        verifiers: ValidatorMask,
        arrived_at: MonotonicTime,
    ) {
        let (id, is_fetched) = (batch.id, verifiers.is_empty() && !self.is_verifying_all);
        let is_verifier = verifiers.contains(env.identity.index)
            || !(is_fetched || self.has_witness_stake(env, verifiers));
        let pooled = self.pool.insert_batch(batch, verifiers, arrived_at);
        if is_verifier {
            self.queue_or_defer_verification(env, chain, id);
        } else if pooled.load_decoded(env.identity.context.chain_id).transactions.is_none() {
            pooled.state = SignatureState::Known;
        }
    }

    /// Returns `None` once the validity of each of the block's batches is known, and otherwise its
    /// [`PendingBlock::attestation_deadline`]. Starts local verification when that is due. The pool
    /// must hold all of the batches.
    pub fn resolve_signatures(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        block: &PendingBlock,
    ) -> Option<MonotonicTime> {
        let batches = block.batch_ids.iter().flatten().filter_map(|id| self.pool.get_batch(id));
        let unresolved: Vec<_> = batches
            .clone()
            .filter(|pooled| pooled.state != SignatureState::Known)
            .filter(|pooled| !self.has_witness_stake(env, pooled.attesters))
            .collect();
        let is_certified = block.certified_batches_hash.is_some_and(|certified_hash| {
            let chain_id = env.identity.context.chain_id;
            let listed = batches.map(|pooled| BlockBatch::from(pooled.load_decoded(chain_id)));
            !self.is_verifying_all && Digest::hash_value(&Vec::from_iter(listed)) == certified_hash
        });
        if unresolved.is_empty() || is_certified {
            return None;
        }
        let now = env.now.monotonic;
        let deadline = block.attestation_deadline.unwrap_or(now + ATTESTATION_TIMEOUT);
        let may_be_attested = |pooled: &PooledBatch| {
            let reachable =
                pooled.verifiers.iter_indexes().filter(|&index| env.peers.is_reachable(index));
            // Attestations are not resent, so each block of a backlog would wait for them in vain.
            // Batches are resent, so a late arrival does not show that a batch is new.
            let flushed_at = env.now.get_monotonic_time_at(pooled.batch.id.flush_ms);
            now < deadline
                && pooled.arrived_at.min(flushed_at) >= env.recovery.get_last_disruption()
                && self.has_witness_stake(env, pooled.attesters | reachable.collect())
        };
        let batches: Vec<_> =
            unresolved.iter().map(|pooled| (pooled.batch.id, may_be_attested(pooled))).collect();
        for &(id, may_be_attested) in &batches {
            if may_be_attested {
                env.timers.schedule(Timer::Execute, deadline);
            } else {
                self.queue_verification(env, chain, id);
            }
        }
        if batches.iter().any(|(id, _)| self.verification_group.ids.contains(id)) {
            self.start_verification(env);
        }
        Some(deadline)
    }

    /// Returns the earliest cutoff within [`BID_SLOT_WINDOW_MS`] that the pooled creations request, if it
    /// is final for all of them. Call this at each tick while commits pause.
    ///
    /// Only verified batches count. Liars can withhold attestations, so it verifies them one window earlier.
    pub fn find_pooled_cutoff(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
    ) -> Option<Timestamp> {
        let now_ms = env.now.to_timestamp();
        let first = RequestedCutoff { cutoff_ms: now_ms.add_ms(1), is_final: false };
        let find_cutoff = |pooled: &PooledBatch, span_ms| {
            let next =
                *pooled.load_requested_cutoffs(chain.get_application()).range(first..).next()?;
            (next.cutoff_ms <= now_ms.add_ms(span_ms)).then_some(next)
        };
        let (verified, unverified): (Vec<_>, Vec<_>) = (self.pool.iter_batches())
            .filter(|pooled| find_cutoff(pooled, 2 * BID_SLOT_WINDOW_MS).is_some())
            .partition(|pooled| pooled.state == SignatureState::Known);
        let next = verified.iter().filter_map(|it| find_cutoff(it, BID_SLOT_WINDOW_MS)).min();
        for id in Vec::from_iter(unverified.iter().map(|pooled| pooled.batch.id)) {
            self.queue_verification(env, chain, id);
        }
        next.filter(|next| next.is_final).map(|next| next.cutoff_ms)
    }

    pub fn handle_verification_timer(&mut self, env: &mut Environment) {
        let start_at = self.find_group_start(env);
        if start_at <= env.now.monotonic {
            self.start_verification(env);
        } else {
            env.timers.schedule(Timer::Verify, start_at);
        }
    }

    /// Notes the block's voters, and the verifiers of own batches that have not attested by the
    /// commit. Call this while the pool still holds the batches.
    pub(super) fn update_verifier_preference(
        &mut self,
        env: &mut Environment,
        record: &BlockRecord,
    ) {
        self.last_voters =
            record.time_votes.quorum.iter_readings().map(|reading| reading.validator).collect();
        for listed in record.batches.iter().filter(|listed| listed.id.owner == env.identity.index) {
            if let Some(pooled) = self.pool.get_batch(&listed.id) {
                env.peers.demote_verifiers(pooled.verifiers - pooled.attesters, env.now.monotonic);
            }
        }
    }

    fn has_witness_stake(&self, env: &Environment, attesters: ValidatorMask) -> bool {
        let validators = &env.identity.context.validators;
        !self.is_verifying_all
            && validators.sum_stake(attesters.iter_indexes()) >= validators.get_witness_stake()
    }

    /// An attestation that reaches the leader before it proposes reaches every validator before the
    /// proposal, by the triangle inequality. So it must leave one round trip to the leader before
    /// the proposal for the batch's close arrives here. Without an attestation to send, the result
    /// is needed only when that proposal arrives.
    pub(super) fn find_verification_deadline(
        &self,
        env: &Environment,
        chain: &impl ChainView,
        id: &BatchId,
    ) -> MonotonicTime {
        let (earliest, latest) =
            (env.now.monotonic + MIN_GROUP_DELAY, env.now.monotonic + MAX_GROUP_DELAY);
        let Some(leader) = chain.get_leader() else { return latest };
        // A slot can be later than the flush.
        let delay = env.peers.get_round_trip(id.owner) / 2;
        let sent_ms = env.now.to_timestamp().subtract_ms(delay.as_millis() as u64);
        let close_ms = chain.get_schedule().find_next_close(id.flush_ms.min(sent_ms));
        let is_verifier = self
            .pool
            .get_batch(id)
            .is_some_and(|pooled| pooled.verifiers.contains(env.identity.index));
        let round_trip =
            if is_verifier { env.peers.get_round_trip(leader) } else { Duration::ZERO };
        let lead = round_trip + VERIFICATION_MARGIN;
        let deadline_ms =
            close_ms.add_ms(self.proposal_lag_ms).subtract_ms(lead.as_millis() as u64);
        env.now.get_monotonic_time_at(deadline_ms).clamp(earliest, latest)
    }

    pub(super) fn queue_verification(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        id: BatchId,
    ) {
        let Some(pooled) = self.pool.get_batch_mut(&id) else { return };
        if pooled.state != SignatureState::Unverified {
            return;
        }
        pooled.state = SignatureState::Queued;
        let deadline = self.find_verification_deadline(env, chain, &id);
        let group = &mut self.verification_group;
        if group.ids.is_empty() {
            (group.created_at, group.deadline) = (env.now.monotonic, deadline);
        }
        group.deadline = group.deadline.min(deadline);
        group.ids.push(id);
        group.size_bytes += u64::from(id.size_bytes);
        if group.size_bytes >= GROUP_BYTES {
            self.start_verification(env);
        } else {
            env.timers.schedule(Timer::Verify, self.find_group_start(env));
        }
    }

    /// A group that takes longer than its deadline allows for starts earlier, unless there is a
    /// backlog, under which large groups are worth more.
    fn find_group_start(&self, env: &Environment) -> MonotonicTime {
        let group = &self.verification_group;
        if env.queue_delay >= MAX_GROUP_DELAY {
            return group.deadline;
        }
        let duration = self.verification_speed.estimate_duration(group.size_bytes);
        let excess = duration.saturating_sub(VERIFICATION_MARGIN * 2 / 3);
        let delay = group.deadline.get_duration_since(group.created_at).saturating_sub(excess);
        group.created_at + delay.max(MIN_GROUP_DELAY)
    }

    fn start_verification(&mut self, env: &mut Environment) {
        let ids = std::mem::take(&mut self.verification_group).ids;
        let take_batch = |id| {
            let pooled = self.pool.get_batch_mut(id)?;
            pooled.state = SignatureState::Verifying { started_at: env.now.monotonic };
            Some(Arc::clone(&pooled.batch))
        };
        let batches: Vec<_> = ids.iter().filter_map(take_batch).collect();
        if !batches.is_empty() {
            env.outbox.push_action(Action::CheckBatches(batches));
        }
    }
}
