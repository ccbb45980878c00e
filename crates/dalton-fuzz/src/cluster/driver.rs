//! Four validators on links and disks without delay. The last one's messages can be changed.

use std::collections::VecDeque;
use std::sync::Arc;

use dalton_clock::Calibration;
use dalton_ledger::{Ledger, Snapshot};
use dalton_types::testing::GENESIS_TIME_MS;
use dalton_types::*;
use dalton_validator::{Action, Event, Identity, PeerMessage, StateMachine, Task, Validator};

use super::mutation::{Mutation, get_kind};
use crate::samples::{CHAIN, VALIDATOR_COUNT};
use crate::signatures::{CheapKey, ForgeableScheme};

pub const BYZANTINE: usize = VALIDATOR_COUNT - 1;
const TICK_MS: u64 = 10;
/// Far above what a tick causes, so that an endless exchange of messages is a finding.
const MAX_EVENTS_PER_TICK: usize = 100_000;
/// Each request gets a reply, so without link delay a Byzantine validator could fill a tick alone.
const MAX_TAMPERED_MESSAGES_PER_TICK: usize = 16;
const MAX_OBSERVED_MESSAGE_COUNT: usize = 4096;

struct Node {
    validator: Validator,
    blocks: Vec<Arc<CommittedBlock>>,
    is_connected: bool,
}

pub struct Cluster {
    nodes: Vec<Node>,
    elapsed_ms: u64,
    events: VecDeque<(usize, Event)>,
    /// The latest messages of all validators, which the Byzantine one may replay.
    pub(super) observed_messages: VecDeque<PeerMessage>,
    /// Applies to each message of this kind that the Byzantine validator sends.
    pub(super) tampering: Option<(u8, Mutation)>,
    tampered_count: usize,
    pub(super) cutoff_close_ms: Option<Timestamp>,
    pub(super) last_calibration: Option<Calibration>,
    /// Those of validator 0.
    pub(crate) snapshots: Vec<Snapshot>,
    /// Each version that validator 0 has stored.
    pub(crate) sealing_secrets: Vec<Vec<u8>>,
}

fn convert_index(index: usize) -> ValidatorIndex {
    ValidatorIndex(index as u16)
}

fn read_clocks(elapsed_ms: u64) -> ClockReading {
    let source = SourceTime(CorrectedTime::from_timestamp(GENESIS_TIME_MS.add_ms(elapsed_ms)).0);
    ClockReading::without_error_bound(MonotonicTime((elapsed_ms + 1) * 1_000_000), source)
}

impl Cluster {
    /// Returns a cluster that has committed a block.
    pub fn start() -> Self {
        Self::start_with_calibration(None)
    }

    /// `calibration` is that of the Byzantine validator.
    pub(super) fn start_with_calibration(mut calibration: Option<Calibration>) -> Self {
        let mut honest_keys: Vec<_> =
            CHAIN.genesis.validators.iter().map(|validator| validator.public_key).collect();
        honest_keys.remove(BYZANTINE);
        let scheme = Arc::new(ForgeableScheme { honest_keys });
        let context = Arc::new(ChainContext { scheme, ..(*CHAIN.context).clone() });
        let create_node = |index: usize| {
            let identity = Identity {
                context: context.clone(),
                index: convert_index(index),
                signer: Arc::new(CheapKey(CHAIN.genesis.validators[index].public_key)),
                incarnation: Nonce([index as u8; 16]),
            };
            let ledger = Ledger::from_genesis(context.clone(), &CHAIN.genesis, None).unwrap();
            let calibration = calibration.take_if(|_| index == BYZANTINE);
            let validator =
                Validator::new(identity, ledger, Default::default(), calibration, read_clocks(0));
            Node { validator, blocks: Vec::new(), is_connected: false }
        };
        let mut cluster = Self {
            nodes: (0..VALIDATOR_COUNT).map(create_node).collect(),
            elapsed_ms: 0,
            events: VecDeque::new(),
            observed_messages: VecDeque::new(),
            tampering: None,
            tampered_count: 0,
            cutoff_close_ms: None,
            last_calibration: None,
            snapshots: Vec::new(),
            sealing_secrets: Vec::new(),
        };
        (0..VALIDATOR_COUNT).for_each(|index| cluster.set_connected(index, true));
        cluster.run_until_honest_commit();
        cluster
    }

    pub(crate) fn enable_sealing(&mut self) {
        for (index, node) in (0..).zip(&mut self.nodes) {
            node.validator.enable_sealing(Default::default(), &[index; 32]);
        }
    }

    pub(super) fn get_time_ms(&self) -> Timestamp {
        GENESIS_TIME_MS.add_ms(self.elapsed_ms)
    }

    pub fn get_validator(&self, index: usize) -> &Validator {
        &self.nodes[index].validator
    }

    pub fn get_status(&self, index: usize) -> ValidatorStatus {
        self.get_validator(index).get_status(read_clocks(self.elapsed_ms))
    }

    /// Returns the latest messages of all validators, oldest first.
    pub fn iter_observed_messages(&self) -> impl Iterator<Item = &PeerMessage> {
        self.observed_messages.iter()
    }

    /// Returns the longest committed chain.
    pub fn get_chain(&self) -> &[Arc<CommittedBlock>] {
        let chains = self.nodes[..BYZANTINE].iter().map(|node| &node.blocks[..]);
        chains.max_by_key(|chain| chain.len()).unwrap()
    }

    pub fn set_connected(&mut self, index: usize, is_connected: bool) {
        if std::mem::replace(&mut self.nodes[index].is_connected, is_connected) == is_connected {
            return;
        }
        let create_event =
            if is_connected { Event::PeerConnected } else { Event::PeerDisconnected };
        for peer in (0..VALIDATOR_COUNT).filter(|&peer| peer != index) {
            if self.nodes[peer].is_connected {
                self.events.push_back((index, create_event(convert_index(peer))));
                self.events.push_back((peer, create_event(convert_index(index))));
            }
        }
    }

    pub fn submit_transaction(&mut self, index: usize, transaction: Transaction) {
        let now = read_clocks(self.elapsed_ms);
        let _ = self.nodes[index].validator.submit_transaction(now, transaction);
        self.perform_actions(index);
    }

    /// Delivers `message` from the Byzantine validator, even to a validator that is cut off.
    pub fn inject_message(&mut self, recipient: usize, message: PeerMessage) {
        self.queue_message(BYZANTINE, recipient, message);
        self.deliver_events();
    }

    pub fn inject_event(&mut self, recipient: usize, event: Event) {
        self.events.push_back((recipient, event));
        self.deliver_events();
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / TICK_MS).for_each(|_| self.run_tick());
    }

    /// Panics unless every honest validator commits a new block within 60 simulated seconds.
    pub fn run_until_honest_commit(&mut self) {
        let (chain_length, deadline_ms) = (self.get_chain().len(), self.elapsed_ms + 60_000);
        while self.nodes[..BYZANTINE].iter().any(|node| node.blocks.len() <= chain_length) {
            let list_statuses = || (0..BYZANTINE).map(|index| self.get_status(index));
            assert!(
                self.elapsed_ms < deadline_ms,
                "a validator does not pass height {chain_length}: {:?}",
                list_statuses().collect::<Vec<_>>()
            );
            self.run_tick();
        }
    }

    fn run_tick(&mut self) {
        self.elapsed_ms += TICK_MS;
        self.tampered_count = 0;
        let now = read_clocks(self.elapsed_ms);
        for (index, Node { validator, .. }) in self.nodes.iter().enumerate() {
            if validator.get_close_deadline().is_some_and(|deadline| deadline <= now.monotonic) {
                self.events.push_back((index, Event::Close(now)));
            }
            if validator.get_timer_deadline() <= now.monotonic {
                self.events.push_back((index, Event::Timer));
            }
        }
        self.deliver_events();
    }

    fn deliver_events(&mut self) {
        for _ in 0..MAX_EVENTS_PER_TICK {
            let Some((index, event)) = self.events.pop_front() else { return };
            self.nodes[index].validator.handle_event(read_clocks(self.elapsed_ms), event);
            self.perform_actions(index);
        }
        panic!("a tick caused {MAX_EVENTS_PER_TICK} events, then {:?}", self.events.front());
    }

    fn perform_actions(&mut self, index: usize) {
        while let Some(action) = self.nodes[index].validator.poll_action() {
            match action {
                Action::Send { recipient, message } => {
                    self.send_message(index, recipient.to_usize(), message)
                }
                Action::Broadcast(message) => {
                    let peers = (0..VALIDATOR_COUNT).filter(|&peer| peer != index);
                    peers.for_each(|peer| self.send_message(index, peer, message.clone()));
                }
                Action::CheckBatches(group) => {
                    let context = &self.nodes[index].validator.get_identity().context;
                    let event = Event::BatchesChecked(decode_and_check_batches(context, &group));
                    self.events.push_back((index, event));
                }
                Action::Execute(job) => {
                    job.run_job();
                    self.events.push_back((index, Event::Executed));
                }
                Action::Persist { sequence, .. } => {
                    self.events.push_back((index, Event::Persisted { sequence }))
                }
                Action::Commit(block) => self.store_block(index, block),
                Action::ServeBlocks { recipient, first_height, block_count } => {
                    let blocks = &self.nodes[index].blocks[first_height.0 as usize - 1..];
                    for block in Vec::from(&blocks[..block_count as usize]) {
                        let message = PeerMessage::from_block_record(&block.record);
                        self.send_message(index, recipient.to_usize(), message);
                    }
                }
                Action::ServeBatches { recipient, height, ids } => {
                    let blocks = self.nodes[index].blocks.iter();
                    let block = blocks.filter(|block| block.record.header.height == height);
                    let batches: Vec<_> = block.flat_map(|block| block.batches.clone()).collect();
                    for batch in batches.into_iter().filter(|batch| ids.contains(&batch.id)) {
                        let message = PeerMessage::from_fetched_batch(batch);
                        self.send_message(index, recipient.to_usize(), message);
                    }
                }
                Action::RunTask(Task::StoreCalibration(calibration)) => {
                    self.last_calibration = Some(calibration)
                }
                Action::RunTask(Task::StoreSnapshot(snapshot)) if index == 0 => {
                    self.snapshots.push(snapshot)
                }
                Action::RunTask(Task::RunSealingJob(job)) => {
                    let Ok(outcome) = job.run_job::<std::convert::Infallible>(|secrets| {
                        self.sealing_secrets.extend((index == 0).then(|| secrets.to_vec()));
                        Ok(())
                    });
                    self.events.push_back((index, Event::SealingJobDone(Box::new(outcome))));
                }
                Action::RunTask(Task::RunOpeningJob(job)) => {
                    self.events.push_back((index, Event::OpeningJobDone(job)))
                }
                Action::PauseReads(_) => {}
                Action::Halt { reason } => assert_eq!(index, BYZANTINE, "halted: {reason}"),
                _ => {}
            }
        }
    }

    fn store_block(&mut self, index: usize, block: Arc<CommittedBlock>) {
        if let Some(committed) = self.get_chain().get(self.nodes[index].blocks.len()) {
            assert_eq!(block.record.header, committed.record.header, "validators disagree");
        }
        self.nodes[index].blocks.push(block);
    }

    fn send_message(&mut self, sender: usize, recipient: usize, mut message: PeerMessage) {
        if self.observed_messages.len() == MAX_OBSERVED_MESSAGE_COUNT {
            self.observed_messages.pop_front();
        }
        self.observed_messages.push_back(message.clone());
        if let Some((kind, mutation)) = &self.tampering
            && (sender, *kind) == (BYZANTINE, get_kind(&message))
        {
            self.tampered_count += 1;
            if self.tampered_count > MAX_TAMPERED_MESSAGES_PER_TICK {
                return;
            }
            let Some(mutated) = mutation.apply_to_message(&message) else { return };
            message = mutated;
        }
        if self.nodes[sender].is_connected && self.nodes[recipient].is_connected {
            self.queue_message(sender, recipient, message);
        }
    }

    fn queue_message(&mut self, sender: usize, recipient: usize, message: PeerMessage) {
        let (sender, received_at) = (convert_index(sender), read_clocks(self.elapsed_ms));
        self.events.push_back((recipient, Event::Message { sender, message, received_at }));
    }
}
