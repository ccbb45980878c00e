//! Streaming batches in chunks of one packet, with repair from near peers and relays for owners
//! above an egress budget. See `docs/dissemination.md`.
//!
//! Nothing here affects safety: an assembled batch counts only if it matches an id that its owner
//! signed, and a block's batches that never assemble are fetched whole.

mod burst;
mod compression;
mod egress_limit;
mod expansion;
mod limits;
mod message;
mod rate;
mod receiver;
mod relay_selection;
mod repair;
mod repair_budget;
mod routing;
mod sender;
mod store;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use dalton_types::{
    LinkStatus, MAX_VALIDATOR_COUNT, MonotonicTime, SignedBatchId, Transaction, ValidatorIndex,
    ValidatorMask,
};
use serde::{Deserialize, Serialize};

use self::burst::BurstSize;
use self::egress_limit::EgressLimit;
use self::limits::PeerLimits;
pub use self::message::{BatchEnd, Chunk, ChunkId, StreamKind, StreamMessage};
use self::rate::RateEstimate;
use self::relay_selection::RelaySelection;
use self::sender::ChunkSender;
pub use self::sender::FlushedBatch;
use self::store::ChunkStore;
use crate::account_shares::Headroom;
use crate::allowance::Allowance;
use crate::batch_exchange::ReceivedBatch;
use crate::flow_control::{ArrivalMeter, ChunkOutput};
pub use crate::flow_control::{Receipt, ReceiptRequest};
use crate::timing::{BUSY_QUEUE_DELAY, RECENT_LOSS_PERIOD};
use crate::{Environment, Message};

/// How a validator sends and repairs batches. Validators with different settings interoperate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DisseminationConfig {
    /// If `false`, each own batch is sent whole on a reliable stream when it is flushed.
    pub stream_batches: bool,
    /// If `false`, a missing chunk is requested only from its owner.
    pub repair_from_peers: bool,
    /// Own chunks go through relays while sending them to every peer would exceed this rate.
    pub egress_budget_mbit_per_s: u32,
    /// An owner with far more load than the others refuses transfers beyond this rate of own chunks.
    /// 0 is unlimited.
    pub egress_limit_mbit_per_s: u32,
    /// Full chunks wait until there are up to this many or the batch ends. Packets that leave together cost
    /// less CPU time at both ends, but the last of them arrives later.
    pub burst_chunk_count: u16,
    /// The most batches per close. 0 counts as 1, and the slots allow at most four per 150 ms.
    pub batch_end_count: u8,
}

impl Default for DisseminationConfig {
    fn default() -> Self {
        Self {
            stream_batches: true,
            repair_from_peers: true,
            egress_budget_mbit_per_s: 128,
            egress_limit_mbit_per_s: 400,
            burst_chunk_count: 8,
            batch_end_count: 4,
        }
    }
}

impl DisseminationConfig {
    fn get_egress_budget_bytes_per_s(&self) -> u64 {
        u64::from(self.egress_budget_mbit_per_s) * 1_000_000 / 8
    }
}

#[derive(Debug)]
pub enum StreamEvent {
    /// The owner has ended a batch. The signature of the id is unverified.
    BatchEnded(SignedBatchId),
    /// The payload matches the id. The signature of the id is unverified.
    BatchAssembled(ReceivedBatch),
    /// The sender of the last message sent a chunk of its own in vain.
    ChunkDiscarded { size_bytes: usize },
}

pub struct Dissemination {
    config: DisseminationConfig,
    sender: ChunkSender,
    store: ChunkStore,
    relays: RelaySelection,
    /// By validator.
    limits: Vec<PeerLimits>,
    /// By owner, the end of the backoff after an invalid stream.
    rejected_until: Vec<MonotonicTime>,
    /// An element is obsolete unless its time is that of the chunk's next attempt.
    repair_queue: BinaryHeap<Reverse<(MonotonicTime, ChunkId)>>,
    distant_sources: ValidatorMask,
    /// By peer, [`LinkStatus::queue_delay`].
    queue_delays: BTreeMap<ValidatorIndex, Duration>,
    burst: BurstSize,
    /// Until flow control has found a bottleneck, chunks leave at least in pairs, which reveal one.
    pub has_bottleneck: bool,
    /// By owner.
    receive_rates: Vec<RateEstimate>,
    /// By owner, of the chunks that it sends directly.
    arrival_meters: Vec<ArrivalMeter>,
    last_repair_at: Option<MonotonicTime>,
    events: VecDeque<StreamEvent>,
}

impl Default for Dissemination {
    fn default() -> Self {
        let config = DisseminationConfig::default();
        Self {
            config,
            sender: ChunkSender::new(
                config.get_egress_budget_bytes_per_s(),
                EgressLimit::new(config.egress_limit_mbit_per_s),
            ),
            store: ChunkStore::default(),
            relays: RelaySelection::default(),
            limits: vec![PeerLimits::default(); MAX_VALIDATOR_COUNT],
            rejected_until: vec![MonotonicTime::default(); MAX_VALIDATOR_COUNT],
            repair_queue: BinaryHeap::new(),
            distant_sources: ValidatorMask::EMPTY,
            queue_delays: BTreeMap::new(),
            burst: BurstSize::default(),
            has_bottleneck: false,
            receive_rates: vec![RateEstimate::default(); MAX_VALIDATOR_COUNT],
            arrival_meters: vec![ArrivalMeter::default(); MAX_VALIDATOR_COUNT],
            last_repair_at: None,
            events: VecDeque::new(),
        }
    }
}

impl Dissemination {
    /// Call this before the first own transaction.
    pub fn set_config(&mut self, config: DisseminationConfig) {
        self.sender.egress_budget_bytes_per_s = config.get_egress_budget_bytes_per_s();
        self.sender.egress_limit = EgressLimit::new(config.egress_limit_mbit_per_s);
        self.config = config;
    }

    pub fn get_config(&self) -> DisseminationConfig {
        self.config
    }

    /// No chunk is accepted before the first call.
    pub fn set_allowances(&mut self, now: MonotonicTime, allowances: &[Allowance]) {
        for (limits, allowance) in self.limits.iter_mut().zip(allowances) {
            limits.set_owner_rate(now, &allowance.rate);
        }
    }

    pub fn handle_link_statuses(&mut self, env: &Environment, links: &[LinkStatus]) {
        self.sender.update_payload_size(links);
        self.queue_delays = links.iter().map(|link| (link.peer, link.queue_delay)).collect();
        let validators = &env.identity.context.validators;
        // The Byzantine peers alone cannot raise it.
        let delays = links.iter().map(|link| (link.peer, Reverse(link.queue_delay)));
        let delay = validators.find_weighted_quantile(delays, validators.get_witness_stake());
        self.sender.bid_index.record_queue_delay(env.now.monotonic, delay.unwrap_or_default().0);
        let busy = links.iter().filter(|link| link.queue_delay > BUSY_QUEUE_DELAY);
        let are_links_busy =
            validators.sum_stake(busy.map(|link| link.peer)) >= validators.get_majority_stake();
        self.burst.record_sample(are_links_busy, self.config.burst_chunk_count.into());
    }

    /// Returns how much longer than its round trip an exchange with `peer` currently takes.
    fn get_queue_delay(&self, peer: ValidatorIndex) -> Duration {
        self.queue_delays.get(&peer).copied().unwrap_or_default()
    }

    /// Adds `transactions` to the open batch of the regular stream, and sends a burst if it is full.
    pub fn append_transactions(&mut self, env: &mut Environment, transactions: &[Transaction]) {
        let mut bytes = Vec::new();
        for transaction in transactions {
            bytes.reserve(transaction.get_size_bytes());
            borsh::to_writer(&mut bytes, transaction).expect("a Vec accepts all writes");
        }
        self.sender.index_appended_bids(env, transactions);
        self.append_payload(env, &bytes);
    }

    fn append_payload(&mut self, env: &mut Environment, bytes: &[u8]) {
        self.burst.record_payload(bytes.len());
        let min_count = self.config.burst_chunk_count.min(if self.has_bottleneck { 1 } else { 2 });
        let chunk_count = self.burst.get_chunk_count().max(min_count.into());
        self.sender.append_payload(env, &mut self.store, bytes, chunk_count);
    }

    /// Sends the rest of a batch. In the regular stream, its payload and the appended bytes must be
    /// equal as far as both go.
    pub fn end_batch(&mut self, env: &mut Environment, flushed: FlushedBatch) {
        let is_loss_likely =
            self.last_repair_at.is_some_and(|at| env.now.monotonic < at + RECENT_LOSS_PERIOD);
        self.sender.end_batch(env, &mut self.store, flushed, is_loss_likely);
    }

    pub fn take_output(&mut self) -> ChunkOutput {
        std::mem::take(&mut self.sender.output)
    }

    /// Returns the limit on admitting transfers, if the egress limit is near.
    pub fn get_egress_headroom(&mut self, now: MonotonicTime) -> Option<Headroom> {
        self.sender.egress_limit.get_headroom(now)
    }

    pub fn is_open_batch_relayed(&self) -> bool {
        self.sender.is_open_batch_relayed()
    }

    /// Drain [`Self::poll_event`] after each call.
    pub fn handle_message(
        &mut self,
        env: &mut Environment,
        sender: ValidatorIndex,
        message: StreamMessage,
        received_at: MonotonicTime,
    ) {
        let is_own = |id: ChunkId| id.owner == sender && self.is_owner_accepted(env, sender);
        match message {
            StreamMessage::Chunk { chunk, relay_targets } => {
                let mut is_stored = false;
                if is_own(chunk.id) {
                    self.arrival_meters[sender.to_usize()]
                        .record_chunk(received_at, chunk.payload.len());
                    self.start_stream(env.now.monotonic, chunk.id);
                    is_stored = self.accept_chunk(env, sender, &chunk, received_at, false);
                    self.relay_chunk(env, chunk.id, relay_targets);
                }
                if !is_stored {
                    let size_bytes = chunk.payload.len();
                    self.events.push_back(StreamEvent::ChunkDiscarded { size_bytes });
                }
            }
            StreamMessage::ForwardedChunk(chunk) | StreamMessage::SourceChunk(chunk) => {
                self.accept_chunk(env, sender, &chunk, received_at, sender == chunk.id.owner);
            }
            StreamMessage::RepairRequest(ids) => self.handle_repair_request(env, sender, &ids),
            StreamMessage::LastChunk { id, .. } if is_own(id) => {
                self.start_stream(env.now.monotonic, id);
                self.handle_last_chunk(env, id);
            }
            StreamMessage::ReceiptRequest(request) => {
                let receipt = Receipt {
                    request,
                    received_at,
                    missing_bytes: self.store.estimate_missing_bytes(sender),
                    peak_bytes_per_s: self.arrival_meters[sender.to_usize()].take_peak_rate(),
                };
                send_message(env, sender, StreamMessage::Receipt(receipt));
            }
            StreamMessage::LastChunk { .. } | StreamMessage::Receipt(_) => {}
            StreamMessage::AcceptedRelays(relays) => {
                self.sender.routing.set_accepted_relays(sender, relays)
            }
        }
    }

    pub fn poll_event(&mut self) -> Option<StreamEvent> {
        self.events.pop_front()
    }

    /// The peer may have restarted, and it resends its uncommitted batches whole.
    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        self.store.remove_owner(peer);
        self.relays.handle_peer_connected(peer);
        self.sender.routing.set_accepted_relays(peer, ValidatorMask::EMPTY);
    }

    pub fn handle_timer(&mut self, env: &mut Environment) {
        self.sender.announce_last_chunks(env);
        self.request_repairs(env);
    }

    pub fn handle_tick(&mut self, env: &mut Environment) {
        let is_lagging = |&peer: &_| env.peers.get_status(peer).is_catching_up;
        self.sender.lagging_peers = env.peers.iter_reachable().filter(is_lagging).collect();
        self.store.handle_tick(env.now.monotonic, get_chunk_lifetime(env));
        // The peers keep a chunk for twice as long.
        self.sender.bid_index.remove_expired(env.now.monotonic, get_chunk_lifetime(env) / 2);
        let validators = &env.identity.context.validators;
        let rates = self.receive_rates.iter_mut().map(|it| it.get_bytes_per_s(env.now.monotonic));
        let median = validators.find_weighted_quantile(
            validators.iter_indexes().zip(rates),
            validators.get_majority_stake(),
        );
        self.sender.median_bytes_per_s = median.unwrap_or(0);
        self.relays.update_relays(env);
        self.update_distant_sources(env);
    }
}

/// Returns how long a chunk is kept, and a missing one requested.
fn get_chunk_lifetime(env: &Environment) -> Duration {
    Duration::from_millis(env.identity.context.parameters.get_batch_lifetime_ms())
}

fn send_message(env: &mut Environment, recipient: ValidatorIndex, message: StreamMessage) {
    env.outbox.send_message(recipient, Message::Stream(message));
}
