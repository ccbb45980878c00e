//! Validators in regions that run only [`Dissemination`], on a network that a test can filter.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dalton_bft::testing::{get_time, read_clock};
use dalton_replica::{Identity, OwnedEnvironment, Participation, Status, Timer};
use dalton_types::testing::TestChain;
use dalton_types::*;

use crate::allowance::Allowance;
use crate::dissemination::*;
use crate::{Action, Message};

pub const OWNER: usize = 0;
pub const NEAR_DELAY_MS: u64 = 1;
pub const WIDE_AREA_DELAY_MS: u64 = 50;
pub const OWNER_BYTES_PER_S: u64 = 2_000_000;

pub struct Node {
    pub env: OwnedEnvironment<Message>,
    pub dissemination: Dissemination,
    /// With the time of their assembly.
    pub batches: Vec<(u64, Arc<Batch>)>,
}

#[derive(Clone, Debug)]
pub struct Packet {
    pub sender: usize,
    pub recipient: usize,
    pub message: StreamMessage,
    pub extra_delay_ms: u64,
}

impl Packet {
    pub fn get_chunk(&self) -> Option<&Arc<Chunk>> {
        match &self.message {
            StreamMessage::Chunk { chunk, .. } | StreamMessage::ForwardedChunk(chunk) => {
                Some(chunk)
            }
            _ => None,
        }
    }

    pub fn is_original(&self) -> bool {
        matches!(self.message, StreamMessage::Chunk { .. })
    }

    pub fn is_forwarded(&self) -> bool {
        matches!(self.message, StreamMessage::ForwardedChunk(_))
    }

    pub fn is_request(&self) -> bool {
        matches!(self.message, StreamMessage::RepairRequest(_))
    }
}

pub struct Cluster {
    pub keys: TestChain,
    pub nodes: Vec<Node>,
    pub now_ms: u64,
    /// Everything sent, as it was before the filter.
    pub packets: Vec<Packet>,
    region_size: usize,
    filter: Box<dyn FnMut(&mut Packet) -> bool>,
    in_flight: BTreeMap<u64, Vec<Packet>>,
}

pub fn to_index(index: usize) -> ValidatorIndex {
    ValidatorIndex(index as u16)
}

impl Cluster {
    /// Consecutive indexes share a region. The validators have exchanged their accepted relays.
    pub fn new(region_count: usize, region_size: usize, config: DisseminationConfig) -> Self {
        let count = region_count * region_size;
        let mut cluster = Self {
            keys: TestChain::new(&vec![1; count], 1),
            nodes: Vec::new(),
            now_ms: 0,
            packets: Vec::new(),
            region_size,
            filter: Box::new(|_| true),
            in_flight: BTreeMap::new(),
        };
        cluster.nodes = (0..count).map(|index| cluster.create_node(index, config)).collect();
        cluster.run_for(150);
        cluster.packets.clear();
        cluster
    }

    pub fn create_node(&self, index: usize, config: DisseminationConfig) -> Node {
        let identity = Identity {
            context: Arc::clone(&self.keys.context),
            index: to_index(index),
            signer: Arc::new(self.keys.validator_keys[index].clone()),
            incarnation: Nonce::ZERO,
        };
        let mut env =
            OwnedEnvironment::new(identity, Participation::Voting, read_clock(self.now_ms));
        let count = self.keys.validator_keys.len();
        for peer in (0..count).filter(|&peer| peer != index) {
            let round_trip = Duration::from_millis(2 * self.get_delay_ms(index, peer));
            env.peers.record_status(to_index(peer), Status::default(), env.now.monotonic);
            env.peers.set_round_trip(to_index(peer), Some(round_trip));
        }
        let rate = OwnerRate {
            bytes_per_s: OWNER_BYTES_PER_S,
            bucket_bytes: OWNER_BYTES_PER_S / 2,
            ..OwnerRate::default()
        };
        let mut dissemination = Dissemination::default();
        dissemination.set_config(config);
        let allowances = vec![Allowance { rate, ..Allowance::default() }; count];
        dissemination.set_allowances(env.now.monotonic, &allowances);
        Node { env, dissemination, batches: Vec::new() }
    }

    /// `filter` may change a packet, and returns whether to deliver it.
    pub fn set_filter(&mut self, filter: impl FnMut(&mut Packet) -> bool + 'static) {
        self.filter = Box::new(filter);
    }

    pub fn count_packets(&self, is_counted: impl Fn(&Packet) -> bool) -> usize {
        self.packets.iter().filter(|packet| is_counted(packet)).count()
    }

    pub fn create_batch(&self, size_bytes: usize) -> Arc<Batch> {
        let payload: Vec<_> =
            (0..size_bytes as u64).map(|offset| ((offset + self.now_ms) % 251) as u8).collect();
        let id = BatchId {
            owner: to_index(OWNER),
            flush_ms: get_time(self.now_ms),
            size_bytes: size_bytes as u32,
            digest: Digest::hash_bulk(&payload),
        };
        Arc::new(Batch { id, payload: payload.into() })
    }

    /// Makes the owner append 1,000 bytes of `payload` per millisecond.
    pub fn append_payload(&mut self, payload: &[u8]) {
        for bytes in payload.chunks(1000) {
            let Node { env, dissemination, .. } = &mut self.nodes[OWNER];
            dissemination.append_payload(env, bytes);
            self.run_for(1);
        }
    }

    pub fn end_batch(&mut self, batch: &Arc<Batch>, kind: StreamKind) {
        self.end_batch_of(batch, &[], kind);
    }

    pub fn end_batch_of(
        &mut self,
        batch: &Arc<Batch>,
        transactions: &[Transaction],
        kind: StreamKind,
    ) {
        let (signature, verifiers) =
            (self.keys.sign_batch_id(batch.id).signature, ValidatorMask::EMPTY);
        let has_due_bids = kind == StreamKind::Bids;
        let Node { env, dissemination, .. } = &mut self.nodes[OWNER];
        dissemination.end_batch(
            env,
            FlushedBatch {
                batch,
                transactions,
                signature,
                verifiers,
                kind,
                has_due_bids,
                can_use_references: has_due_bids,
            },
        );
    }

    pub fn stream_batch(&mut self, size_bytes: usize) -> Arc<Batch> {
        let batch = self.create_batch(size_bytes);
        self.append_payload(&batch.payload);
        self.end_batch(&batch, StreamKind::Regular);
        batch
    }

    /// Returns the milliseconds until every peer of the owner has assembled `batch` exactly once.
    pub fn wait_for_batch(&mut self, batch: &Arc<Batch>) -> u64 {
        let start_ms = self.now_ms;
        let has_batch =
            |node: &Node| node.batches.iter().filter(|(_, it)| it == batch).count() == 1;
        while !self.nodes[OWNER + 1..].iter().all(has_batch) {
            assert!(self.now_ms < start_ms + 2000, "{:?} was not assembled in 2 s", batch.id);
            self.run_for(1);
        }
        self.now_ms - start_ms
    }

    /// Streams a batch, and returns the milliseconds from its end until every peer has it.
    pub fn measure_delivery_ms(&mut self, size_bytes: usize) -> u64 {
        let batch = self.stream_batch(size_bytes);
        self.wait_for_batch(&batch)
    }

    pub fn deliver_message(&mut self, sender: usize, recipient: usize, message: StreamMessage) {
        let Node { env, dissemination, batches } = &mut self.nodes[recipient];
        let now = env.now.monotonic;
        dissemination.handle_message(env, to_index(sender), message, now);
        while let Some(event) = dissemination.poll_event() {
            if let StreamEvent::BatchAssembled(received) = event {
                batches.push((received.received_at.0 / 1_000_000, received.batch));
            }
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            (0..self.nodes.len()).for_each(|index| self.send_packets(index));
            self.now_ms += 1;
            self.nodes.iter_mut().for_each(|node| node.env.now = read_clock(self.now_ms));
            for packet in self.in_flight.remove(&self.now_ms).unwrap_or_default() {
                self.deliver_message(packet.sender, packet.recipient, packet.message);
            }
            for Node { env, dissemination, .. } in &mut self.nodes {
                if self.now_ms.is_multiple_of(50) {
                    dissemination.handle_tick(env);
                }
                if env.timers.take_if_due(Timer::Stream, env.now.monotonic) {
                    dissemination.handle_timer(env);
                }
            }
        }
    }

    fn send_packets(&mut self, sender: usize) {
        while let Some(action) = self.nodes[sender].env.outbox.pop_action() {
            let Action::Send { recipient, message: Message::Stream(message) } = action else {
                panic!("unexpected action {action:?}");
            };
            let recipient = recipient.to_usize();
            let mut packet = Packet { sender, recipient, message, extra_delay_ms: 0 };
            self.packets.push(packet.clone());
            if (self.filter)(&mut packet) {
                let delay_ms = self.get_delay_ms(sender, recipient) + packet.extra_delay_ms;
                self.in_flight.entry(self.now_ms + delay_ms).or_default().push(packet);
            }
        }
    }

    fn get_delay_ms(&self, sender: usize, recipient: usize) -> u64 {
        let is_near = sender / self.region_size == recipient / self.region_size;
        if is_near { NEAR_DELAY_MS } else { WIDE_AREA_DELAY_MS }
    }
}
