//! Encoding and decoding of peer messages.

use std::time::Duration;

use dalton_client::SharedConfigurations;
use dalton_network::NetworkEvent;
use dalton_node_runtime::LogThrottle;
use dalton_types::MAX_VALIDATOR_COUNT;
use dalton_validator::{Event, PeerMessage};

use crate::NodeClock;
use crate::inbox::Inbox;
use crate::pruning::PrunableRanges;
use crate::sync::SyncInbox;

/// The pause after a malformed frame, per byte. It holds such frames to 100 KB/s.
const MALFORMED_BYTE_PAUSE: Duration = Duration::from_micros(10);

/// Returns the handler that decodes frames on the network thread.
pub fn create_event_handler(
    clock: NodeClock,
    inbox: Inbox,
    sync_inbox: SyncInbox,
    prunable_ranges: PrunableRanges,
    configurations: SharedConfigurations,
) -> impl FnMut(NetworkEvent) + Send + use<> {
    let mut throttles = vec![LogThrottle::default(); MAX_VALIDATOR_COUNT];
    move |event| match event {
        NetworkEvent::Connected(peer) => inbox.push_event(Event::PeerConnected(peer), None),
        NetworkEvent::Disconnected(peer) => inbox.push_event(Event::PeerDisconnected(peer), None),
        NetworkEvent::LinkStatuses(statuses) => inbox.push_link_statuses(statuses),
        NetworkEvent::ConfigurationProof(proof) => {
            if let Err(error) = configurations.append_proofs(&[*proof]) {
                tracing::debug!(%error, "ignoring a relayed configuration proof");
            }
        }
        NetworkEvent::Frame(frame) => match dalton_types::decode(&frame.payload) {
            Ok(PeerMessage::Sync(message)) => {
                sync_inbox.push_message(frame.sender, message, frame.permit)
            }
            Ok(PeerMessage::PrunableRange(range)) => prunable_ranges.set_range(frame.sender, range),
            Ok(message) => {
                let received_at = clock.get_reading_at(frame.received_at);
                let event = Event::Message { sender: frame.sender, message, received_at };
                inbox.push_event(event, Some(frame.permit));
            }
            Err(error) => {
                frame.permit.pause_reads(MALFORMED_BYTE_PAUSE * frame.payload.len() as u32);
                if let Some(frame_count) = throttles[frame.sender.to_usize()].record_occurrence() {
                    let peer = frame.sender;
                    tracing::warn!(%peer, frame_count, %error, "dropped malformed peer frames");
                }
            }
        },
    }
}
