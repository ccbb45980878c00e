//! The protocol thread's side of sealing: it queues input, schedules jobs and paces submissions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};

use dalton_types::{
    Digest, Height, MonotonicTime, Operation, SealingState, SharedKey, Timestamp, ValidatorIndex,
    get_encoded_size,
};

use crate::generator::Generator;
use crate::job::{Input, Worker};
use crate::keys::{HeldKey, iter_share_indexes};
use crate::recovery::Recovery;
use crate::{Job, Lane, LedgerView, Member, Outcome, SealingMessage, Secrets};

/// Per lane and sender. The excess is dropped, and an honest sender repeats it.
const MAX_QUEUED_BYTES: usize = 256 << 10;
/// An operation is submitted again once block time has passed its submission by this much.
const RESUBMISSION_DELAY_MS: u64 = 2000;

#[derive(Default)]
struct PeerQueue {
    messages: VecDeque<SealingMessage>,
    size_bytes: usize,
}

#[derive(Default)]
struct LaneState {
    /// Holds no empty queue.
    queues: BTreeMap<ValidatorIndex, PeerQueue>,
    reconnected_peers: BTreeSet<ValidatorIndex>,
    is_due: bool,
    is_running: bool,
    /// Whether the last outcome needed an operation on the ledger.
    has_operations: bool,
    /// When each operation that the lane still needs was submitted.
    submissions: BTreeMap<Digest, Timestamp>,
}

impl LaneState {
    fn has_message_up_to(&self, height: Height) -> bool {
        let mut fronts = self.queues.values().filter_map(|queue| queue.messages.front());
        fronts.any(|message| message.height <= height)
    }

    fn take_messages(&mut self, height: Height) -> Vec<(ValidatorIndex, SealingMessage)> {
        let mut messages = Vec::new();
        self.queues.retain(|&sender, queue| {
            while let Some(message) = queue.messages.pop_front_if(|next| next.height <= height) {
                queue.size_bytes -= get_encoded_size(&message);
                messages.push((sender, message));
            }
            !queue.messages.is_empty()
        });
        messages
    }
}

pub struct Coordinator {
    generator: Arc<Mutex<Generator>>,
    recovery: Arc<Mutex<Recovery>>,
    /// Indexed by [`Lane`].
    lanes: [LaneState; 2],
    view: LedgerView,
    held_keys: Vec<Arc<HeldKey>>,
    /// The state for which no further shares can be loaded.
    loaded_state: Arc<SealingState>,
    is_rolled_back: bool,
}

impl Coordinator {
    /// `seed` must be secret, and random for each start.
    pub fn new(member: Member, secrets: Secrets, seed: &[u8; 32]) -> Self {
        let derive_seed = |context| blake3::derive_key(context, seed);
        let generator = Generator::new(member.clone(), secrets, derive_seed("dalton/1/generator"));
        let recovery = Recovery::new(member, derive_seed("dalton/1/recovery"));
        Self {
            generator: Arc::new(Mutex::new(generator)),
            recovery: Arc::new(Mutex::new(recovery)),
            lanes: Default::default(),
            view: LedgerView::default(),
            held_keys: Vec::new(),
            loaded_state: Arc::default(),
            is_rolled_back: false,
        }
    }

    pub fn get_height(&self) -> Height {
        self.view.height
    }

    /// Returns how many of the ledger's keys have shares for `holder` that it does not hold.
    pub fn count_keys_without_shares(&self, holder: ValidatorIndex) -> usize {
        let is_missing = |shared: &&SharedKey| {
            let held = self.held_keys.iter().find(|held| held.round.number == shared.round.number);
            held.map_or(0, |held| held.shares.len())
                < iter_share_indexes(&shared.round, holder).count()
        };
        self.view.state.keys.iter().filter(is_missing).count()
    }

    pub fn set_view(&mut self, view: LedgerView) {
        let [generation, recovery] = &mut self.lanes;
        generation.is_due |= !Arc::ptr_eq(&view.state, &self.view.state);
        recovery.is_due |= view.closed_auctions != self.view.closed_auctions;
        for lane in &mut self.lanes {
            lane.is_due |= lane.has_message_up_to(view.height);
        }
        self.view = view;
    }

    pub fn handle_message(&mut self, sender: ValidatorIndex, message: SealingMessage) {
        let lane = &mut self.lanes[message.get_lane() as usize];
        let queued_bytes = lane.queues.get(&sender).map_or(0, |queue| queue.size_bytes);
        let size_bytes = queued_bytes + get_encoded_size(&message);
        if size_bytes <= MAX_QUEUED_BYTES {
            let queue = lane.queues.entry(sender).or_default();
            queue.size_bytes = size_bytes;
            queue.messages.push_back(message);
            lane.is_due |= queue.messages[0].height <= self.view.height;
        }
    }

    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        for lane in &mut self.lanes {
            lane.reconnected_peers.insert(peer);
        }
        self.handle_tick();
    }

    /// Call this a few times a second, for timeouts and resending.
    pub fn handle_tick(&mut self) {
        let ([generation, recovery], state) = (&mut self.lanes, &self.view.state);
        generation.is_due |= state.is_empty()
            || state.iter_pending_rounds().next().is_some()
            || generation.has_operations;
        recovery.is_due |= !self.view.closed_auctions.is_empty();
    }

    /// Reports that the secrets may be from an old copy of the disk. This validator then publishes
    /// no log of the polynomials in them, since it may have published another.
    pub fn handle_rollback(&mut self) {
        self.is_rolled_back = true;
    }

    pub fn is_job_due(&self, lane: Lane) -> bool {
        let state = &self.lanes[lane as usize];
        state.is_due && !state.is_running
    }

    /// A job in [`Lane::Generation`] erases every share that the view does not need, so take one
    /// only if the view is at least as new as any before a restart.
    pub fn take_job(&mut self, lane: Lane, now: MonotonicTime) -> Option<Job> {
        if !self.is_job_due(lane) {
            return None;
        }
        // The recovery lane gets the shares without waiting for the pending rounds.
        if lane == Lane::Generation
            && let Some(job) = self.take_loading_job(now)
        {
            return Some(job);
        }
        let state = &mut self.lanes[lane as usize];
        (state.is_due, state.is_running) = (false, true);
        let input = Input {
            now,
            view: self.view.clone(),
            messages: state.take_messages(self.view.height),
            reconnected_peers: std::mem::take(&mut state.reconnected_peers),
        };
        if lane == Lane::Generation {
            self.loaded_state = Arc::clone(&self.view.state);
        }
        let worker = match lane {
            Lane::Generation => Worker::Generator {
                generator: Arc::clone(&self.generator),
                is_rolled_back: std::mem::take(&mut self.is_rolled_back),
            },
            Lane::Recovery => Worker::Recovery {
                recovery: Arc::clone(&self.recovery),
                held_keys: self.held_keys.clone(),
            },
        };
        Some(Job { worker, input: Arc::new(input) })
    }

    pub fn has_closed_auctions(&self) -> bool {
        !self.view.closed_auctions.is_empty()
    }

    /// Returns a job in [`Lane::Generation`] that only loads shares. It erases and publishes
    /// nothing, so the view may have any age.
    pub fn take_loading_job(&mut self, now: MonotonicTime) -> Option<Job> {
        let state = &mut self.lanes[Lane::Generation as usize];
        let is_held = |shared: &SharedKey| {
            self.held_keys.iter().any(|held| held.round.number == shared.round.number)
        };
        if state.is_running
            || Arc::ptr_eq(&self.loaded_state, &self.view.state)
            || self.view.state.keys.iter().all(is_held)
        {
            return None;
        }
        (state.is_due, state.is_running) = (true, true);
        self.loaded_state = Arc::clone(&self.view.state);
        let input = Input {
            now,
            view: self.view.clone(),
            messages: Vec::new(),
            reconnected_peers: BTreeSet::new(),
        };
        let worker = Worker::ShareLoader { generator: Arc::clone(&self.generator) };
        Some(Job { worker, input: Arc::new(input) })
    }

    /// Calls `submit_operation`, which returns whether it was admitted, for each operation that is
    /// due. The caller then sends the messages of `outcome`.
    pub fn handle_outcome(
        &mut self,
        outcome: &Outcome,
        committed_ms: Timestamp,
        now_ms: Timestamp,
        mut submit_operation: impl FnMut(&Operation) -> bool,
    ) {
        if outcome.lane == Lane::Generation {
            let is_same = self.held_keys.iter().map(Arc::as_ptr);
            let is_same = is_same.eq(outcome.held_keys.iter().map(Arc::as_ptr));
            self.lanes[Lane::Recovery as usize].is_due |= !is_same;
            self.held_keys.clone_from(&outcome.held_keys);
        }
        let lane = &mut self.lanes[outcome.lane as usize];
        if outcome.is_loading {
            lane.is_running = false;
            if outcome.has_more_work {
                self.loaded_state = Arc::default();
            }
            return;
        }
        (lane.is_running, lane.has_operations) = (false, !outcome.operations.is_empty());
        lane.is_due |= outcome.has_more_work;
        // Block time stands still in a stall, so copies do not pile up.
        let is_outstanding = |submitted_ms: &Timestamp| {
            committed_ms < submitted_ms.add_ms(RESUBMISSION_DELAY_MS)
                && *submitted_ms <= now_ms.add_ms(RESUBMISSION_DELAY_MS)
        };
        let submissions = outcome.operations.iter().filter_map(|operation| {
            let hash = Digest::hash_value(operation);
            let earlier_ms = lane.submissions.get(&hash).copied().filter(is_outstanding);
            Some((hash, earlier_ms.or_else(|| submit_operation(operation).then_some(now_ms))?))
        });
        lane.submissions = submissions.collect();
    }
}
