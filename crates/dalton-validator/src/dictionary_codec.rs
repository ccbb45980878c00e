//! Sends the batch dictionary of a proposal or of time votes as a difference from the previous one
//! on the same link.
//!
//! Time votes list every uncommitted batch, so successive dictionaries overlap, and most in a
//! backlog, when the leader's link is the bottleneck. See `journal/proposal-size.md`.
//!
//! Within a session these messages arrive in order and without gaps. The first one that the sender
//! encodes after `PeerConnected` is complete. The recipient drops a difference that precedes it,
//! which the sender must regard as lost anyway.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_consensus::Message;
use dalton_types::{BatchId, TimeVoteSet, ValidatorIndex};

use crate::{Event, PeerMessage};

/// A longer dictionary is not kept, which bounds memory and what a small message can expand to.
const MAX_BASE_LENGTH: usize = 1 << 15;

type Base = Option<Arc<[BatchId]>>;

#[derive(Default)]
struct Link {
    sent: Base,
    received: Base,
}

#[derive(Default)]
pub struct DictionaryCodec {
    links: BTreeMap<ValidatorIndex, Link>,
}

impl DictionaryCodec {
    /// Returns the messages to send in place of `message` and the connected recipients of each, or
    /// `None` if it has no dictionary. A `recipient` of `None` is every peer.
    pub fn encode_message(
        &mut self,
        recipient: Option<ValidatorIndex>,
        message: &PeerMessage,
    ) -> Option<Vec<(PeerMessage, Vec<ValidatorIndex>)>> {
        let PeerMessage::Consensus(inner) = message else { return None };
        let next_base = create_base(get_time_votes(inner)?);
        let mut groups: Vec<(Base, Vec<ValidatorIndex>)> = Vec::new();
        let links = self.links.iter_mut();
        for (&peer, link) in links.filter(|(peer, _)| recipient.is_none_or(|only| only == **peer)) {
            let base = std::mem::replace(&mut link.sent, next_base.clone());
            let get_address = |base: &Base| base.as_ref().map(Arc::as_ptr);
            match groups.iter_mut().find(|(other, _)| get_address(other) == get_address(&base)) {
                Some((_, peers)) => peers.push(peer),
                None => groups.push((base, vec![peer])),
            }
        }
        let encode = |base: Base| match base {
            Some(base) if next_base.is_some() => subtract_base(inner.clone(), &base),
            _ => message.clone(),
        };
        Some(groups.into_iter().map(|(base, peers)| (encode(base), peers)).collect())
    }

    /// Restores the message of `event`. Every event must pass through here, in order.
    pub fn decode_event(&mut self, event: &mut Event) {
        match event {
            Event::PeerConnected(peer) => drop(self.links.insert(*peer, Link::default())),
            Event::PeerDisconnected(peer) => drop(self.links.remove(peer)),
            Event::Message { sender, message, .. } => {
                let Some(link) = self.links.get_mut(sender) else { return };
                if let PeerMessage::Difference { kept, message: inner } = message
                    && let Some(base) = &link.received
                {
                    *message = PeerMessage::Consensus(add_base(inner.clone(), base, kept));
                }
                if let PeerMessage::Consensus(inner) = message
                    && let Some(time_votes) = get_time_votes(inner)
                {
                    link.received = create_base(time_votes);
                }
            }
            _ => {}
        }
    }
}

fn create_base(TimeVoteSet { dictionary, .. }: &TimeVoteSet) -> Base {
    let is_usable =
        dictionary.len() <= MAX_BASE_LENGTH && dictionary.is_sorted_by(|left, right| left < right);
    is_usable.then(|| dictionary[..].into())
}

fn get_time_votes(message: &Message) -> Option<&TimeVoteSet> {
    match message {
        Message::TimeVotes(time_votes) => Some(time_votes),
        Message::Proposal { proposal, .. } => Some(&proposal.time_votes.quorum),
        _ => None,
    }
}

fn change_dictionary(mut message: Message, change: impl FnOnce(&mut Vec<BatchId>)) -> Message {
    match &mut message {
        Message::TimeVotes(time_votes) => change(&mut Arc::make_mut(time_votes).dictionary),
        Message::Proposal { proposal, .. } => {
            change(&mut Arc::make_mut(&mut proposal.time_votes).quorum.dictionary);
        }
        _ => {}
    }
    message
}

fn subtract_base(message: Message, base: &[BatchId]) -> PeerMessage {
    let mut kept = vec![0; base.len().div_ceil(8)];
    let message = change_dictionary(message, |dictionary| {
        dictionary.retain(|id| {
            base.binary_search(id).inspect(|index| kept[index / 8] |= 1 << (index % 8)).is_err()
        });
    });
    PeerMessage::Difference { kept, message }
}

/// Any `kept` gives some dictionary, which consensus checks like one that arrived complete.
fn add_base(message: Message, base: &[BatchId], kept: &[u8]) -> Message {
    let bits = kept.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
    change_dictionary(message, |dictionary| {
        dictionary.extend(base.iter().zip(bits).filter_map(|(id, is_kept)| is_kept.then_some(id)));
        // The stable sort merges two sorted runs in linear time.
        dictionary.sort();
    })
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use dalton_types::{Batch, ClockReading, MonotonicTime, SourceTime, Timestamp, encode};

    use super::*;

    const PEER: ValidatorIndex = ValidatorIndex(1);

    fn create_message(flush_times_ms: Range<u64>) -> PeerMessage {
        let create_id = |flush_ms| Batch::new(PEER, Timestamp(flush_ms), &[]).id;
        let dictionary = flush_times_ms.map(create_id).collect();
        PeerMessage::Consensus(Message::TimeVotes(Arc::new(TimeVoteSet {
            dictionary,
            votes: Vec::new(),
        })))
    }

    fn create_codec() -> DictionaryCodec {
        let mut codec = DictionaryCodec::default();
        codec.decode_event(&mut Event::PeerConnected(PEER));
        codec
    }

    /// Returns the bytes on the wire, and whether `recipient` restored `message`.
    fn transfer_message(
        sender: &mut DictionaryCodec,
        recipient: &mut DictionaryCodec,
        message: &PeerMessage,
    ) -> (usize, bool) {
        let (sent, _) = sender.encode_message(Some(PEER), message).unwrap().remove(0);
        let size_bytes = encode(&sent).len();
        let received_at = ClockReading::without_error_bound(MonotonicTime(0), SourceTime(0));
        let mut event = Event::Message { sender: PEER, message: sent, received_at };
        recipient.decode_event(&mut event);
        let Event::Message { message: received, .. } = event else { unreachable!() };
        (size_bytes, encode(&received) == encode(message))
    }

    #[test]
    fn an_overlapping_dictionary_costs_only_its_new_ids() {
        let (mut sender, mut recipient) = (create_codec(), create_codec());
        let oversized = 0..MAX_BASE_LENGTH as u64 + 1;
        let sizes = [0..1000, 100..1100, 50..1100, oversized, 0..10, 0..0].map(|range| {
            let (size_bytes, is_restored) =
                transfer_message(&mut sender, &mut recipient, &create_message(range));
            assert!(is_restored);
            size_bytes / 1000
        });
        assert_eq!(sizes, [46, 4, 2, 1507, 0, 0]);
    }

    #[test]
    fn a_difference_from_an_earlier_session_is_not_restored() {
        let (mut sender, mut recipient) = (create_codec(), create_codec());
        let message = create_message(0..100);
        assert!(transfer_message(&mut sender, &mut recipient, &message).1);
        recipient.decode_event(&mut Event::PeerConnected(PEER));
        assert!(!transfer_message(&mut sender, &mut recipient, &message).1);
        sender.decode_event(&mut Event::PeerConnected(PEER));
        assert!(transfer_message(&mut sender, &mut recipient, &message).1);
    }

    #[test]
    fn a_broadcast_is_encoded_once_per_base() {
        let mut codec = create_codec();
        codec.decode_event(&mut Event::PeerConnected(ValidatorIndex(2)));
        codec.encode_message(None, &create_message(0..10));
        codec.decode_event(&mut Event::PeerConnected(ValidatorIndex(3)));
        let groups = codec.encode_message(None, &create_message(5..15)).unwrap();
        assert!(matches!(&groups[..], [
            (PeerMessage::Difference { .. }, earlier), (PeerMessage::Consensus(_), later)
        ] if earlier.len() == 2 && later == &[ValidatorIndex(3)]));
    }
}
