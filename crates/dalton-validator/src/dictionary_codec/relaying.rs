//! Sending proposals through relays, while the leader's links are slow.
//!
//! A proposal holds a quorum of signatures, so a copy for every peer costs the leader bandwidth that
//! grows with the square of the validator count. It then sends the proposal to one relay per group of
//! near validators, and only its digest to the others. That digest authenticates the relay's copy. A
//! validator that gets no copy in time asks the leader, which then stops using that relay.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{encode, get_encoded_size};

use super::*;

/// How long after its digest a copy is awaited. It covers a retransmission to the relay and one from it.
const COPY_WAIT: Duration = Duration::from_millis(600);
const RELAY_EXCLUSION: Duration = Duration::from_secs(10);
/// A larger proposal is sent directly.
const MAX_RELAYED_BYTES: usize = 64 << 10;
/// The copies per link that wait for their digests.
const MAX_EARLY_COPY_COUNT: usize = 4;
/// A relay forwards at most 2 MB/s, after a burst of one second.
const FORWARDING_TIME_PER_BYTE: Duration = Duration::from_nanos(500);
const FORWARDING_BURST: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum RelayMessage {
    /// From the leader. The recipient handles the proposal, and sends `targets` a [`Self::Copy`].
    Original {
        proposal: Arc<CompactMessage>,
        targets: ValidatorMask,
    },
    /// From the leader, to each target.
    Announcement(Digest),
    Copy(Arc<CompactMessage>),
    /// To the leader, for an announced proposal that has not arrived.
    Request(Digest),
}

/// A proposal that was announced on a link, until it is requested.
pub(super) struct AnnouncedProposal {
    digest: Digest,
    proposal: Arc<CompactMessage>,
    relay: ValidatorIndex,
}

struct AwaitedCopy {
    leader: ValidatorIndex,
    digest: Digest,
    /// `None` once the proposal has been requested.
    deadline: Option<MonotonicTime>,
}

#[derive(Default)]
pub(super) struct RelayState {
    /// Oldest first.
    awaited: VecDeque<AwaitedCopy>,
    excluded_until: BTreeMap<ValidatorIndex, MonotonicTime>,
    /// When the forwarded bytes are paid for.
    charged_until: MonotonicTime,
}

impl RelayState {
    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        self.awaited.iter().find_map(|it| it.deadline)
    }
}

fn hash_proposal(proposal: &CompactMessage) -> Digest {
    Digest::hash_bulk(&encode(proposal))
}

impl<M: StateMachine + ?Sized> DictionaryCodec<M> {
    /// Queues `message` for `recipients`, through relays if it is a proposal and the links are slow.
    pub(super) fn send_encoding(&mut self, message: PeerMessage, recipients: ValidatorMask) {
        let now = self.now;
        self.relays.excluded_until.retain(|_, until| now < *until);
        let excluded: ValidatorMask = self.relays.excluded_until.keys().copied().collect();
        let (validator, mut direct) = (self.inner.get_validator(), recipients);
        if let PeerMessage::Compact(proposal) = &message
            && message.is_proposal()
            && validator.has_slow_links()
            && get_encoded_size(proposal) <= MAX_RELAYED_BYTES
        {
            for (relay, targets) in validator.assign_relays(recipients, recipients - excluded) {
                direct = direct - targets - relay.into();
                self.send_through_relay(proposal, relay, targets);
            }
        }
        let create_action = |recipient| Action::Send { recipient, message: message.clone() };
        self.actions.extend(direct.iter_indexes().map(create_action));
    }

    fn send_through_relay(
        &mut self,
        proposal: &Arc<CompactMessage>,
        relay: ValidatorIndex,
        targets: ValidatorMask,
    ) {
        let digest = hash_proposal(proposal);
        let original = RelayMessage::Original { proposal: Arc::clone(proposal), targets };
        self.send_relay_message(relay.into(), original);
        self.send_relay_message(targets, RelayMessage::Announcement(digest));
        for (_, link) in self.links.iter_mut().filter(|(peer, _)| targets.contains(**peer)) {
            let proposal = Arc::clone(proposal);
            link.announced.push_front(AnnouncedProposal { digest, proposal, relay });
            link.announced.truncate(MAX_RETAINED_COUNT);
        }
    }

    fn send_relay_message(&mut self, recipients: ValidatorMask, message: RelayMessage) {
        let message = PeerMessage::Relay(message);
        let create_action = |recipient| Action::Send { recipient, message: message.clone() };
        self.actions.extend(recipients.iter_indexes().map(create_action));
    }

    pub(super) fn handle_relay_message(
        &mut self,
        now: ClockReading,
        sender: ValidatorIndex,
        message: RelayMessage,
        received_at: ClockReading,
    ) {
        let is_leader = || self.inner.get_validator().get_status(now).leader == Some(sender);
        match message {
            RelayMessage::Original { proposal, targets } => {
                if is_leader() {
                    self.forward_proposal(&proposal, targets - sender.into());
                }
                self.handle_compact(now, sender, proposal, received_at);
            }
            RelayMessage::Announcement(digest) if is_leader() => {
                let mut copies = self.links.values().flat_map(|link| &link.early_copies);
                if let Some((_, proposal)) = copies.find(|copy| copy.0 == digest) {
                    return self.handle_compact(now, sender, Arc::clone(proposal), received_at);
                }
                let (awaited, deadline) = (&mut self.relays.awaited, Some(self.now + COPY_WAIT));
                awaited.drain(..awaited.len().saturating_sub(MAX_RETAINED_COUNT - 1));
                awaited.push_back(AwaitedCopy { leader: sender, digest, deadline });
            }
            RelayMessage::Copy(proposal) if get_encoded_size(&proposal) <= MAX_RELAYED_BYTES => {
                let (digest, awaited) = (hash_proposal(&proposal), &mut self.relays.awaited);
                let index = awaited.iter().position(|it| it.digest == digest);
                if let Some(AwaitedCopy { leader, .. }) = index.and_then(|it| awaited.remove(it)) {
                    self.handle_compact(now, leader, proposal, received_at);
                } else if let Some(link) = self.links.get_mut(&sender) {
                    link.early_copies.push_front((digest, proposal));
                    link.early_copies.truncate(MAX_EARLY_COPY_COUNT);
                }
            }
            RelayMessage::Request(digest) => {
                self.answer_request(sender, digest);
            }
            RelayMessage::Announcement(_) | RelayMessage::Copy(_) => {}
        }
    }

    fn forward_proposal(&mut self, proposal: &Arc<CompactMessage>, targets: ValidatorMask) {
        let targets = targets & self.links.keys().copied().collect();
        let size_bytes = get_encoded_size(proposal);
        if size_bytes <= MAX_RELAYED_BYTES
            && self.relays.charged_until <= self.now + FORWARDING_BURST
        {
            let cost = FORWARDING_TIME_PER_BYTE * (size_bytes * targets.get_count()) as u32;
            self.relays.charged_until = self.relays.charged_until.max(self.now) + cost;
            self.send_relay_message(targets, RelayMessage::Copy(Arc::clone(proposal)));
        }
    }

    /// Sends each proposal at most once, so a request costs no more than sending without relays.
    fn answer_request(&mut self, peer: ValidatorIndex, digest: Digest) -> Option<()> {
        let announced = &mut self.links.get_mut(&peer)?.announced;
        let index = announced.iter().position(|it| it.digest == digest)?;
        let AnnouncedProposal { proposal, relay, .. } = announced.remove(index)?;
        tracing::debug!(%peer, %relay, "a relay has not delivered a proposal in time");
        self.relays.excluded_until.insert(relay, self.now + RELAY_EXCLUSION);
        self.send_relay_message(peer.into(), RelayMessage::Copy(proposal));
        Some(())
    }

    pub(super) fn request_overdue_copies(&mut self) {
        for AwaitedCopy { leader, digest, deadline } in &mut self.relays.awaited {
            if deadline.take_if(|deadline| *deadline <= self.now).is_some() {
                let message = PeerMessage::Relay(RelayMessage::Request(*digest));
                self.actions.push_back(Action::Send { recipient: *leader, message });
            }
        }
    }
}
