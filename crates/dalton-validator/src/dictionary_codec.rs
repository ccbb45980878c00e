//! Sends proposals and time votes with each batch named by its owner and slot.
//!
//! The recipient looks the ids up among those that their owners have sent it, and those that came in
//! full on the same link. If one is still unknown after a short wait, it asks for the message again.
//! For a while the sender then sends each new id of that owner in full, so an owner that hides its
//! batches delays a link once. Once more than `f` stake has shown it such an owner, a validator does the
//! same on all its links. See `journal/proposal-size.md`.

mod format;
mod hiding;
mod receiving;
mod relaying;
mod sending;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dalton_consensus::Message;
use dalton_types::{
    BatchId, ClockReading, Digest, MAX_VALIDATOR_COUNT, MonotonicTime, Refusal, Timestamp,
    Transaction, ValidatorIndex, ValidatorMask,
};

pub use self::format::CompactMessage;
use self::format::{
    ExpansionError, MAX_ID_COUNT, Slot, SlotSet, create_slot_set, get_slot, hash_dictionaries,
    list_sets,
};
use self::hiding::HidingDetector;
pub use self::relaying::RelayMessage;
use self::relaying::{AnnouncedProposal, RelayState};
use crate::{Action, Event, PeerMessage, StateMachine, Validator};

/// An honest owner's batch can arrive this much later than a vote that lists it, or be repaired.
const BATCH_ARRIVAL_WAIT: Duration = Duration::from_millis(25);
/// On slow links only one voter in this many is asked after that wait. Its answer usually serves for
/// the others, which are asked after [`ANSWER_WAIT`].
const FIRST_ASKED_DIVISOR: u16 = 8;
/// A long round trip.
const ANSWER_WAIT: Duration = Duration::from_millis(350);
/// For this long after a request, the new ids of its owners are sent in full. One request usually
/// follows a short stall. The longer period is for a further one, and for a hiding owner.
const FIRST_FULL_ID_PERIOD: Duration = Duration::from_secs(1);
const FULL_ID_PERIOD: Duration = Duration::from_secs(60);
/// All new ids are sent in full for this long after a link or the leader changes, or commits
/// resume. Validators may have missed the batches of one lifetime, and a request would cost most.
const RECOVERY_PERIOD: Duration = Duration::from_millis(2500);
/// A message with more ids is exempt from that. In a backlog at full load, all validators' retained
/// votes would otherwise bring each new leader 100 MB.
const MAX_RECOVERY_ID_COUNT: usize = 512;
/// The same for hiding owners. It has room for all of their regular slots.
const MAX_HIDING_ID_COUNT: usize = 4096;
/// Commits have paused if the last block is older than this, beyond one block interval.
const MAX_COMMIT_LAG_MS: u64 = 850;
/// An id that is unknown this long after its slot was not sent to this validator.
const MAX_BATCH_DELAY_MS: u64 = 400;
/// The messages per link that can be requested again.
const MAX_RETAINED_COUNT: usize = 48;
/// The last resend has every id in full.
const MAX_RESEND_COUNT: u8 = 2;
/// The messages per link that wait for batches.
const MAX_PENDING_COUNT: usize = 4;

/// If more messages than that wait in total, they are retried at this interval, not at each event.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// A small message can expand to much work. A peer other than the leader may cause one lookup per
/// interval, with a burst of several backlogs of votes. Beyond that it must send the ids in full.
const LOOKUP_INTERVAL: Duration = Duration::from_micros(10);
const LOOKUP_BURST: Duration = Duration::from_secs(4);
const LOOKUPS_PER_FULL_ID: u32 = 6;

struct SentMessage {
    checksum: Digest,
    ids: Arc<[BatchId]>,
    message: PeerMessage,
    resend_count: u8,
}

#[derive(Default)]
struct Link {
    /// The ascending ids of the last message sent, which the recipient can look up.
    sent_ids: Arc<[BatchId]>,
    sent_messages: VecDeque<SentMessage>,
    /// By owner.
    full_ids_until: BTreeMap<ValidatorIndex, MonotonicTime>,
    /// The owners from which the peer says that it receives nothing.
    silent_owners: ValidatorMask,
    /// When the lookups so far are paid for.
    charged_until: MonotonicTime,
    /// By slot time and owner.
    received_ids: BTreeMap<(Timestamp, ValidatorIndex), BatchId>,
    /// Newest first.
    announced: VecDeque<AnnouncedProposal>,
    /// The proposals that the peer has relayed ahead of their digests, newest first.
    early_copies: VecDeque<(Digest, Arc<CompactMessage>)>,
}

impl Link {
    fn list_full_owners(&self, now: MonotonicTime) -> ValidatorMask {
        let requested = self.full_ids_until.iter().filter(|(_, until)| now < **until);
        self.silent_owners | requested.map(|(&owner, _)| owner).collect()
    }

    fn find_id(&self, validator: &Validator, slot: Slot) -> Option<BatchId> {
        self.received_ids
            .get(&(slot.1, slot.0))
            .copied()
            .or_else(|| validator.find_batch_id(slot.0, slot.1))
    }
}

struct PendingMessage {
    sender: ValidatorIndex,
    compact: Arc<CompactMessage>,
    received_at: ClockReading,
    unknown_slots: Vec<Slot>,
    deadline: MonotonicTime,
    /// A late batch can still arrive before the answer.
    is_requested: bool,
    /// Whether the ids from other links may stand in for unknown ones. The checksum verifies them.
    uses_shared_ids: bool,
}

/// The outermost layer of a driver's state machine. `inner` sees only messages in full.
pub struct DictionaryCodec<M: ?Sized> {
    pub inner: Box<M>,
    links: BTreeMap<ValidatorIndex, Link>,
    pending: Vec<PendingMessage>,
    /// Set if an event has not been followed by a retry of `pending`.
    retry_at: Option<MonotonicTime>,
    /// On slow links, the ids that came in full on any link, by slot time and owner.
    shared_ids: BTreeMap<(Timestamp, ValidatorIndex), BatchId>,
    hiding: HidingDetector,
    relays: RelayState,
    leader: Option<ValidatorIndex>,
    recovering_until: MonotonicTime,
    now: MonotonicTime,
    actions: VecDeque<Action>,
}

impl<M: StateMachine + ?Sized> DictionaryCodec<M> {
    pub fn new(inner: Box<M>) -> Self {
        Self {
            inner,
            links: BTreeMap::new(),
            pending: Vec::new(),
            retry_at: None,
            shared_ids: BTreeMap::new(),
            hiding: HidingDetector::default(),
            relays: RelayState::default(),
            leader: None,
            recovering_until: MonotonicTime::default(),
            now: MonotonicTime::default(),
            actions: VecDeque::new(),
        }
    }
}

impl<M: StateMachine + ?Sized> StateMachine for DictionaryCodec<M> {
    fn handle_event(&mut self, now: ClockReading, event: Event) {
        self.now = now.monotonic;
        match &event {
            Event::PeerConnected(peer) => {
                self.recovering_until = self.now + RECOVERY_PERIOD;
                self.links.insert(*peer, Link::default());
            }
            Event::PeerDisconnected(peer) => {
                self.recovering_until = self.now + RECOVERY_PERIOD;
                self.links.remove(peer);
            }
            Event::Message { sender, message: PeerMessage::Heartbeat { status, .. }, .. } => {
                self.links
                    .entry(*sender)
                    .and_modify(|link| link.silent_owners = status.silent_peers);
            }
            _ => {}
        }
        match event {
            Event::Message { sender, message: PeerMessage::Compact(compact), received_at } => {
                return self.handle_compact(now, sender, compact, received_at);
            }
            Event::Message {
                sender,
                message: PeerMessage::FullIdRequest { checksum, slots },
                ..
            } => {
                return self.handle_request(sender, checksum, &slots);
            }
            Event::Message { sender, message: PeerMessage::FullIds(ids), .. } => {
                if let Some(Link { charged_until, .. }) = self.links.get_mut(&sender) {
                    let credit =
                        LOOKUP_INTERVAL * LOOKUPS_PER_FULL_ID * ids.len().min(MAX_ID_COUNT) as u32;
                    charged_until.0 = charged_until.0.saturating_sub(credit.as_nanos() as u64);
                }
                return self.record_ids(now, sender, ids.iter());
            }
            Event::Message { sender, message: PeerMessage::Relay(message), received_at } => {
                return self.handle_relay_message(now, sender, message, received_at);
            }
            event => self.inner.handle_event(now, event),
        }
        self.request_overdue_copies();
        if self.pending.len() > MAX_PENDING_COUNT
            && self.now < *self.retry_at.get_or_insert(self.now + RETRY_INTERVAL)
        {
            return;
        }
        self.retry_at = None;
        for pending in std::mem::take(&mut self.pending) {
            self.decode_message(now, pending);
        }
    }

    fn submit_transaction(
        &mut self,
        now: ClockReading,
        transaction: Transaction,
    ) -> Result<(), Refusal> {
        self.inner.submit_transaction(now, transaction)
    }

    fn poll_action(&mut self) -> Option<Action> {
        while self.actions.is_empty() {
            let action = self.inner.poll_action()?;
            let (recipient, message) = match &action {
                Action::Send { recipient, message: PeerMessage::Consensus(message) } => {
                    (Some(*recipient), message)
                }
                Action::Broadcast(PeerMessage::Consensus(message)) => (None, message),
                Action::Commit(block) => {
                    self.hiding.handle_commit(self.now, &block.record.time_votes.quorum);
                    return Some(action);
                }
                _ => return Some(action),
            };
            if self.encode_message(recipient, message).is_none() {
                return Some(action);
            }
        }
        self.actions.pop_front()
    }

    fn get_timer_deadline(&self) -> MonotonicTime {
        let deadline = self.retry_at.or_else(|| self.pending.iter().map(|it| it.deadline).min());
        deadline
            .into_iter()
            .chain(self.relays.get_deadline())
            .fold(self.inner.get_timer_deadline(), Ord::min)
    }

    fn get_close_deadline(&self) -> Option<MonotonicTime> {
        self.inner.get_close_deadline()
    }

    fn get_validator(&self) -> &Validator {
        self.inner.get_validator()
    }
}
