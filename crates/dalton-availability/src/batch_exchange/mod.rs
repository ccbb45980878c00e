//! The exchange of batches: building and flushing own ones, and receiving, verifying, fetching and
//! serving those of others.

mod acceptance;
mod arrivals;
pub mod fetching;
mod flushing;
mod limits;
mod prediction;
mod receiving;
mod resending;
mod serving;
mod signatures;
mod slots;
mod source;
mod streaming;
#[cfg(test)]
mod tests;
mod verification;
mod verification_speed;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dalton_replica::ChainView;
use dalton_types::Derivation;
use dalton_types::{
    Application, Batch, BatchId, BlockHeader, BlockRecord, ChainContext, MonotonicTime,
    OwnerBudgets, SlotKind, Timestamp, ValidatorIndex, ValidatorMask,
};

use self::arrivals::ArrivalGroup;
pub use self::receiving::{BatchArrival, ReceivedBatch};
use self::signatures::SignatureRegistry;
use self::slots::SlotAllocator;
use self::verification::VerificationGroup;
use self::verification_speed::VerificationSpeed;
use crate::allowance::Allowance;
use crate::batch_builder::{BatchBuilder, NextCutoff};
use crate::batch_pool::{BatchPool, VoteKind};
use crate::batch_server::BatchServer;
use crate::discard_limit::DiscardLimit;
use crate::dissemination::Dissemination;
use crate::fetcher::Fetcher;
use crate::flow_control::FlowController;
use crate::send_queues::SendQueues;
use crate::timely_bids::TimelyBids;
use crate::timing::{FLUSH_MARGINS, MAX_OBSERVED_SLOT_LEAD_MS};
use crate::{Environment, Message};

pub struct BatchExchange {
    pub builder: BatchBuilder,
    /// How long before a close a batch must be flushed to enter that close's block, for each of
    /// [`FLUSH_MARGINS`]. The first is safe, and the second is the last moment.
    pub flush_leads: [Duration; FLUSH_MARGINS.len()],
    pub dissemination: Dissemination,
    pub pool: BatchPool,
    pub fetcher: Fetcher,
    fetches: fetching::BatchFetches,
    server: BatchServer,
    send_queues: SendQueues,
    /// By peer, the own batches that wait for space in its send queue.
    pending_resends: BTreeMap<ValidatorIndex, VecDeque<BatchId>>,
    flow: FlowController,
    /// If set, chunks stay small whatever the size of packets.
    has_slow_links: bool,
    /// Of the last submission, if that was refused.
    pub refusal_cause: crate::RefusalCause,
    pub timely_bids: TimelyBids,
    /// The last bid slot that an earlier process reserved.
    inherited_bid_slot_ms: Timestamp,
    pub signatures: SignatureRegistry,
    slots: SlotAllocator,
    /// The unverified batches that exceed their owner's budget for now.
    deferred_batches: Vec<BatchId>,
    is_verifying_all: bool,
    /// How long after its block time the latest proposal arrived.
    proposal_lag_ms: u64,
    /// Of the time votes in the last committed block.
    last_voters: ValidatorMask,
    arrivals: ArrivalGroup,
    verification_group: VerificationGroup,
    verification_speed: VerificationSpeed,
    discard_limits: BTreeMap<ValidatorIndex, DiscardLimit>,
}

impl BatchExchange {
    pub fn new(env: &Environment) -> Self {
        let mut exchange = Self {
            builder: BatchBuilder::new(env.identity.clone()),
            flush_leads: [Duration::ZERO; FLUSH_MARGINS.len()],
            dissemination: Dissemination::default(),
            pool: BatchPool::new(Arc::clone(&env.identity.context)),
            fetcher: Fetcher::default(),
            fetches: Default::default(),
            server: BatchServer::default(),
            send_queues: SendQueues::default(),
            pending_resends: BTreeMap::new(),
            flow: FlowController::default(),
            has_slow_links: false,
            refusal_cause: crate::RefusalCause::Other,
            timely_bids: TimelyBids::default(),
            inherited_bid_slot_ms: env.outbox.get_slot_reservation().get_durable_ms(SlotKind::Bid),
            signatures: SignatureRegistry::default(),
            slots: SlotAllocator::new(env),
            deferred_batches: Vec::new(),
            is_verifying_all: false,
            proposal_lag_ms: 0,
            last_voters: ValidatorMask::EMPTY,
            arrivals: ArrivalGroup::default(),
            verification_group: VerificationGroup::default(),
            verification_speed: VerificationSpeed::default(),
            discard_limits: BTreeMap::new(),
        };
        let allowances = Allowance::list_all(&env.identity.context, &OwnerBudgets::IDLE, 0);
        exchange.set_allowances(env, allowances, NextCutoff::default());
        exchange
    }

    /// Loads what the store held at the start of the process.
    pub fn restore_batches(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        recent_blocks: &[BlockRecord],
        stored_batches: Vec<Arc<Batch>>,
    ) {
        recent_blocks.iter().for_each(|record| self.pool.handle_commit(record));
        for batch in stored_batches {
            if self.pool.is_missing(&batch.id) {
                let now = env.now.monotonic;
                self.insert_batch(env, chain, batch, ValidatorMask::EMPTY, now);
            }
        }
    }

    /// Call this before `env` changes to `context`.
    pub fn set_context(&mut self, env: &Environment, context: Arc<ChainContext>) {
        self.signatures.change_context(&env.identity.context, &context);
        self.pool.set_context(Arc::clone(&context));
        self.builder.set_context(context);
    }

    pub fn handle_commit(&mut self, env: &mut Environment, record: &BlockRecord) {
        self.update_verifier_preference(env, record);
        self.pool.handle_commit(record);
        self.builder.handle_commit(record);
        for listed in record.batches.iter().filter(|listed| listed.id.owner == env.identity.index) {
            self.flow.processing.record_commit(listed.id.size_bytes.into());
        }
        // The votes of a validator that is a few blocks behind name expired slots.
        let parameters = &env.identity.context.parameters;
        let retained_ms = record.header.time_ms.subtract_ms(parameters.get_batch_lifetime_ms());
        self.signatures.remove_expired(retained_ms, parameters);
        self.update_flush_lead(env, &record.time_votes.quorum);
    }

    /// Continues after `recent_blocks`, which were committed outside of consensus.
    pub fn skip_blocks(&mut self, context: Arc<ChainContext>, recent_blocks: &[BlockRecord]) {
        self.pool.set_context(context);
        for record in recent_blocks {
            self.pool.handle_commit(record);
            self.builder.handle_commit(record);
        }
        self.cancel_obsolete_requests();
    }

    /// Returns what a vote for `close_ms`, the instant `closed_at`, lists.
    pub fn list_batches(
        &self,
        env: &Environment,
        chain: &impl ChainView,
        kind: VoteKind,
        close_ms: Timestamp,
        closed_at: MonotonicTime,
    ) -> Vec<BatchId> {
        let last_slot_ms = close_ms.add_ms(MAX_OBSERVED_SLOT_LEAD_MS);
        self.pool.list_batches(kind, close_ms, closed_at, |id| {
            id.flush_ms <= last_slot_ms
                && self.signatures.contains_id(id)
                && !self.is_owner_excluded(env, chain, id.owner)
        })
    }

    /// Discards what was known about the previous session with `peer`.
    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        self.dissemination.handle_peer_connected(peer);
        self.flow.handle_peer_connected(peer);
        self.fetcher.handle_peer_connected(peer);
        self.send_queues.handle_peer_connected(peer);
    }

    /// Returns `None` if the batch has committed or expired, or an earlier process signed it.
    fn create_batch_message(&self, id: &BatchId) -> Option<Message> {
        let pooled = self.pool.get_batch(id)?;
        Some(Message::Batch {
            batch: Arc::clone(&pooled.batch),
            signature: self.signatures.get_signed_id(id)?.signature,
            verifiers: pooled.verifiers,
        })
    }

    /// Returns the batches of the child of `parent`, which must be executed or the committed block.
    pub fn select_batches(
        &self,
        env: &Environment,
        chain: &impl ChainView,
        derivation: &Derivation,
        parent: &BlockHeader,
    ) -> Vec<BatchId> {
        let uncommitted: foldhash::HashSet<_> = chain.iter_uncommitted_batches(parent).collect();
        let is_in_ancestor =
            |id: &BatchId| uncommitted.contains(id) || self.pool.get_committed_height(id).is_some();
        derivation.select_batches(
            &env.identity.context,
            parent.height.add_blocks(1),
            parent.time_ms,
            chain.get_application().get_owner_budgets(chain.find_overlay(parent)),
            is_in_ancestor,
        )
    }
}
