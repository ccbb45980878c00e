//! Sends proposals and time votes with each batch named by its owner and slot.
//!
//! The recipient looks the ids up among those that their owners have sent it, and those that came in
//! full on the same link. If one is still unknown after a short wait, it asks for the message again.
//! For a while the sender then sends each new id of that owner in full, so an owner that hides its
//! batches delays a link once. A validator that notices such an owner does the same on all its links.
//! See `journal/proposal-size.md`.

mod format;
#[cfg(test)]
mod tests;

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
use crate::{Action, Event, PeerMessage, StateMachine, Validator};

/// An honest owner's batch can arrive this much later than a vote that lists it, or be repaired.
const BATCH_ARRIVAL_WAIT: Duration = Duration::from_millis(25);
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
    /// By slot time and owner.
    received_ids: BTreeMap<(Timestamp, ValidatorIndex), BatchId>,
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
}

/// The outermost layer of a driver's state machine. `inner` sees only messages in full.
pub struct DictionaryCodec<M: ?Sized> {
    pub inner: Box<M>,
    links: BTreeMap<ValidatorIndex, Link>,
    pending: Vec<PendingMessage>,
    /// By owner, for those with an id that only a third validator has shown.
    hiding_until: BTreeMap<ValidatorIndex, MonotonicTime>,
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
            hiding_until: BTreeMap::new(),
            leader: None,
            recovering_until: MonotonicTime::default(),
            now: MonotonicTime::default(),
            actions: VecDeque::new(),
        }
    }

    /// Queues the compact forms of `message`. Returns `None` if it must be sent as it is. A
    /// `recipient` of `None` is every peer.
    fn encode_message(
        &mut self,
        recipient: Option<ValidatorIndex>,
        message: &Message,
    ) -> Option<()> {
        let (validator, sets, now) = (self.inner.get_validator(), list_sets(message), self.now);
        let context = &validator.get_identity().context;
        if sets.is_empty()
            || sets.iter().map(|set| set.dictionary.len()).sum::<usize>() > MAX_ID_COUNT
            || sets.iter().any(|set| set.check_structure(context).is_err())
        {
            return None;
        }
        let status = validator.get_status(validator.get_clock().get_last_reading());
        let lag_ms = status.cluster_time_ms.get_ms_since(status.committed_time_ms);
        if std::mem::replace(&mut self.leader, status.leader) != status.leader
            || lag_ms > MAX_COMMIT_LAG_MS + context.parameters.block_interval_ms
        {
            self.recovering_until = now + RECOVERY_PERIOD;
        }
        let all_owners = ValidatorMask::from_count(context.validators.get_count());
        let (ids, checksum) = (list_ids(message), hash_dictionaries(message));
        self.hiding_until.retain(|_, until| now < *until);
        let hiding: ValidatorMask = self.hiding_until.keys().copied().collect();
        // The ids that show it are unsigned, and at most `f` stake really hides batches.
        let is_plausible = context.validators.sum_stake(hiding.iter_indexes())
            < context.validators.get_witness_stake();
        let hiding = if is_plausible && ids.len() <= MAX_HIDING_ID_COUNT {
            hiding
        } else {
            ValidatorMask::EMPTY
        };

        // An encoding takes about a millisecond, so the links that need more ids share one.
        let common_owners = if now < self.recovering_until && ids.len() <= MAX_RECOVERY_ID_COUNT {
            all_owners
        } else {
            hiding
        };
        let is_recipient = |peer: &ValidatorIndex| recipient.is_none_or(|only| only == *peer);
        let all_needed_owners = (self.links.iter().filter(|(peer, _)| is_recipient(peer)))
            .fold(common_owners, |owners, (_, link)| owners | link.list_full_owners(now));
        let mut encodings: Vec<(Arc<[BatchId]>, ValidatorMask, PeerMessage)> = Vec::new();
        let links = self.links.iter_mut();
        for (&peer, link) in links.filter(|(peer, _)| is_recipient(peer)) {
            let needs_more = !(link.list_full_owners(now) - common_owners).is_empty();
            let owners = if needs_more { all_needed_owners } else { common_owners };
            let sent_ids = std::mem::replace(&mut link.sent_ids, Arc::clone(&ids));
            let index =
                encodings.iter().position(|it| Arc::ptr_eq(&it.0, &sent_ids) && it.1 == owners);
            let index = index.unwrap_or_else(|| {
                let encoded = create_compact(validator, message, &ids, &sent_ids, owners);
                encodings.push((sent_ids, owners, encoded));
                encodings.len() - 1
            });
            self.actions
                .push_back(Action::Send { recipient: peer, message: encodings[index].2.clone() });
            let (ids, message) = (Arc::clone(&ids), encodings[index].2.clone());
            link.sent_messages.push_front(SentMessage { checksum, ids, message, resend_count: 0 });
            link.sent_messages.truncate(MAX_RETAINED_COUNT);
        }
        Some(())
    }

    fn handle_request(&mut self, peer: ValidatorIndex, checksum: Digest, slots: &SlotSet) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        let is_requested = |sent: &&mut SentMessage| {
            sent.checksum == checksum && sent.resend_count < MAX_RESEND_COUNT
        };
        let Some(sent) = link.sent_messages.iter_mut().find(is_requested) else { return };
        sent.resend_count += 1;
        let all_owners = ValidatorMask::from_count(MAX_VALIDATOR_COUNT);
        let owners = slots
            .iter()
            .map(|&(_, owners)| owners)
            .reduce(std::ops::BitOr::bitor)
            .unwrap_or(all_owners);
        for owner in owners.iter_indexes() {
            let until = link.full_ids_until.entry(owner).or_insert(self.now + FIRST_FULL_ID_PERIOD);
            if *until <= self.now {
                let is_repeated = self.now < *until + FULL_ID_PERIOD;
                *until = self.now + if is_repeated { FULL_ID_PERIOD } else { FIRST_FULL_ID_PERIOD };
            }
        }
        let needs_all = sent.resend_count == MAX_RESEND_COUNT || slots.is_empty();
        let is_requested = |id: &BatchId| {
            let index = slots.binary_search_by_key(&id.flush_ms, |&(slot_ms, _)| slot_ms);
            needs_all || index.is_ok_and(|index| slots[index].1.contains(id.owner))
        };
        // Encoding it again for each follower would take the leader longer than a block interval.
        let ids = PeerMessage::FullIds(sent.ids.iter().copied().filter(is_requested).collect());
        let messages = [ids, sent.message.clone()];
        self.actions.extend(messages.map(|message| Action::Send { recipient: peer, message }));
    }

    /// Keeps those of `ids` that their owners have not sent to this validator.
    fn record_ids<'a>(
        &mut self,
        now: ClockReading,
        sender: ValidatorIndex,
        ids: impl Iterator<Item = &'a BatchId>,
    ) {
        let Some(Link { received_ids, .. }) = self.links.get_mut(&sender) else { return };
        let validator = self.inner.get_validator();
        let (time_ms, context) =
            (validator.get_ledger().get_time_ms(), &validator.get_identity().context);
        let last_due_ms =
            validator.get_clock().read(now).to_timestamp().subtract_ms(MAX_BATCH_DELAY_MS);
        for id in ids.take(MAX_ID_COUNT) {
            if validator.find_batch_id(id.owner, id.flush_ms) == Some(*id) {
                received_ids.remove(&(id.flush_ms, id.owner));
                continue;
            }
            if received_ids.len() == 2 * MAX_ID_COUNT {
                received_ids.clear();
            }
            received_ids.insert((id.flush_ms, id.owner), *id);
            if id.flush_ms < last_due_ms
                && !id.is_expired_at(time_ms, &context.parameters)
                && id.owner.to_usize() < context.validators.get_count()
            {
                self.hiding_until.insert(id.owner, self.now + FULL_ID_PERIOD);
            }
        }
    }

    fn handle_compact(
        &mut self,
        now: ClockReading,
        sender: ValidatorIndex,
        compact: Arc<CompactMessage>,
        received_at: ClockReading,
    ) {
        self.record_ids(now, sender, compact.iter_full_ids());
        self.pending.retain(|it| (it.sender, it.compact.checksum) != (sender, compact.checksum));
        let pending_count = self.pending.iter().filter(|it| it.sender == sender).count();
        let wait =
            if pending_count < MAX_PENDING_COUNT { BATCH_ARRIVAL_WAIT } else { Duration::ZERO };
        let (unknown_slots, deadline) = (Vec::new(), now.monotonic + wait);
        self.decode_message(
            now,
            PendingMessage {
                sender,
                compact,
                received_at,
                unknown_slots,
                deadline,
                is_requested: false,
            },
        );
        let validator = self.inner.get_validator();
        let lifetime_ms = validator.get_identity().context.parameters.get_batch_lifetime_ms();
        let first_ms = validator.get_ledger().get_time_ms().subtract_ms(2 * lifetime_ms);
        if let Some(Link { received_ids, .. }) = self.links.get_mut(&sender) {
            *received_ids = received_ids.split_off(&(first_ms, ValidatorIndex(0)));
        }
    }

    /// Delivers the message, keeps it until its deadline, or requests it again.
    fn decode_message(&mut self, now: ClockReading, mut pending: PendingMessage) {
        let (PendingMessage { sender, received_at, .. }, validator) =
            (&pending, self.inner.get_validator());
        let (sender, received_at) = (*sender, *received_at);
        let Some(link) = self.links.get(&sender) else { return };
        let (find_id, can_wait) =
            (|slot| link.find_id(validator, slot), self.now < pending.deadline);
        while pending.unknown_slots.pop_if(|slot| find_id(*slot).is_some()).is_some() {}
        if can_wait && !pending.unknown_slots.is_empty() {
            return self.pending.push(pending);
        }
        let slots = match pending.compact.expand_message(find_id) {
            Ok(message) => {
                let message = message.into();
                return self
                    .inner
                    .handle_event(now, Event::Message { sender, message, received_at });
            }
            Err(ExpansionError::Malformed) => {
                return tracing::debug!(%sender, "ignoring a malformed compact message");
            }
            Err(ExpansionError::UnknownSlots(unknown_slots)) if can_wait => {
                return self.pending.push(PendingMessage { unknown_slots, ..pending });
            }
            Err(_) if pending.is_requested => return,
            Err(ExpansionError::UnknownSlots(unknown_slots)) => {
                let slots = create_slot_set(unknown_slots.iter().copied());
                if self.pending.iter().filter(|it| it.sender == sender).count() < MAX_PENDING_COUNT
                {
                    let (compact, deadline) =
                        (Arc::clone(&pending.compact), self.now + ANSWER_WAIT);
                    self.pending.push(PendingMessage {
                        compact,
                        unknown_slots,
                        deadline,
                        is_requested: true,
                        ..pending
                    });
                }
                slots
            }
            Err(ExpansionError::ChecksumMismatch) => SlotSet::new(),
        };
        tracing::debug!(%sender, ?slots, "requesting batch ids in full");
        let message = PeerMessage::FullIdRequest { checksum: pending.compact.checksum, slots };
        self.actions.push_back(Action::Send { recipient: sender, message });
    }
}

/// Returns the distinct ids of all sets of `message`, in ascending order.
fn list_ids(message: &Message) -> Arc<[BatchId]> {
    let mut ids: Vec<_> =
        list_sets(message).iter().flat_map(|set| &set.dictionary).copied().collect();
    // The stable sort merges sorted runs in linear time.
    ids.sort();
    ids.dedup();
    ids.into()
}

/// An id is named by its slot if it is the only one there, and if either it is among `sent_ids`, or its
/// owner has sent it to this validator and is not one of `full_owners`.
fn create_compact(
    validator: &Validator,
    message: &Message,
    ids: &[BatchId],
    sent_ids: &[BatchId],
    full_owners: ValidatorMask,
) -> PeerMessage {
    let is_referenced = |id: &BatchId| match (list_in_slot(ids, id), list_in_slot(sent_ids, id)) {
        ([_], [sent]) => sent == id,
        ([_], []) => {
            !full_owners.contains(id.owner)
                && validator.find_batch_id(id.owner, id.flush_ms) == Some(*id)
        }
        _ => false,
    };
    match CompactMessage::new(message, is_referenced) {
        Some(compact) => PeerMessage::Compact(Arc::new(compact)),
        None => message.clone().into(),
    }
}

fn list_in_slot<'a>(ascending_ids: &'a [BatchId], id: &BatchId) -> &'a [BatchId] {
    let rest = &ascending_ids[ascending_ids.partition_point(|it| get_slot(it) < get_slot(id))..];
    &rest[..rest.iter().take_while(|it| get_slot(it) == get_slot(id)).count()]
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
                return self.record_ids(now, sender, ids.iter());
            }
            event => self.inner.handle_event(now, event),
        }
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
                _ => return Some(action),
            };
            if self.encode_message(recipient, message).is_none() {
                return Some(action);
            }
        }
        self.actions.pop_front()
    }

    fn get_timer_deadline(&self) -> MonotonicTime {
        self.pending.iter().map(|it| it.deadline).fold(self.inner.get_timer_deadline(), Ord::min)
    }

    fn get_close_deadline(&self) -> Option<MonotonicTime> {
        self.inner.get_close_deadline()
    }

    fn get_validator(&self) -> &Validator {
        self.inner.get_validator()
    }
}
