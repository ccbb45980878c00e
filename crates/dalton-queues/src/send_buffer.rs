//! The protocol thread's messages, until it passes them to the network thread.
//!
//! That thread starts to send as soon as it has one frame. Given a burst of chunks singly, it would
//! make a system call for each packet. See `journal/thread-handoffs.md`.

use bytes::Bytes;
use dalton_types::{Priority, ValidatorMask};
use dalton_validator::PeerMessage;

/// The recipients, the priority and the payload.
pub type OutboundFrame = (ValidatorMask, Priority, Bytes);

#[derive(Default)]
pub struct SendBuffer {
    frames: Vec<OutboundFrame>,
    /// The content of the last of `frames`.
    last_message: Option<PeerMessage>,
    has_control_frame: bool,
}

impl SendBuffer {
    /// Successive copies of a consensus message for distinct recipients share one encoding.
    pub fn add_message(&mut self, recipients: ValidatorMask, message: PeerMessage) {
        if let (Some(PeerMessage::Consensus(last)), PeerMessage::Consensus(next)) =
            (&self.last_message, &message)
            && let Some((last_recipients, ..)) = self.frames.last_mut()
            && (*last_recipients & recipients).is_empty()
            && last == next
        {
            *last_recipients |= recipients;
            return;
        }
        let priority = message.get_priority();
        self.has_control_frame |= priority == Priority::Control;
        self.frames.push((recipients, priority, dalton_types::encode(&message).into()));
        self.last_message = Some(message);
    }

    /// Votes and proposals must not wait for the end of a round.
    pub fn is_urgent(&self) -> bool {
        self.has_control_frame
    }

    pub fn drain_frames(&mut self) -> impl ExactSizeIterator<Item = OutboundFrame> {
        (self.has_control_frame, self.last_message) = (false, None);
        self.frames.drain(..)
    }
}

#[cfg(test)]
mod tests {
    use dalton_consensus::Message;
    use dalton_types::{ValidatorIndex, encode};

    use super::*;

    #[test]
    fn copies_share_a_frame_and_each_peer_gets_all_of_its_messages_in_order() {
        let create_probe = |round| {
            PeerMessage::from(Message::ContactEcho(dalton_consensus::ProbeId { round, nonce: 0 }))
        };
        let mut buffer = SendBuffer::default();
        for (peer, sequence) in [(1, 10), (2, 10), (2, 10), (3, 20), (3, 10)] {
            buffer.add_message(ValidatorIndex(peer).into(), create_probe(sequence));
        }
        let expected = [(&[1, 2][..], 10), (&[2], 10), (&[3], 20), (&[3], 10)];
        let expected = expected.map(|(peers, sequence)| {
            let peers = peers.iter().copied().map(ValidatorIndex).collect();
            (peers, Priority::UrgentDatagram, encode(&create_probe(sequence)).into())
        });
        assert_eq!(buffer.frames, expected);
    }
}
