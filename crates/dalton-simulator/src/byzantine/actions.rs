//! Access to the messages inside actions.

use dalton_consensus::{Message, Status};
use dalton_sealing::Content;
use dalton_validator::{Action, PeerMessage};

/// Returns the consensus message that `action` sends.
pub(super) fn get_message(action: &mut Action) -> Option<&mut Message> {
    match action {
        Action::Send { message: PeerMessage::Consensus(message), .. }
        | Action::Broadcast(PeerMessage::Consensus(message)) => Some(message),
        _ => None,
    }
}

pub(super) fn get_sealing_content(action: &mut Action) -> Option<&mut Content> {
    match action {
        Action::Send { message: PeerMessage::Sealing(message), .. }
        | Action::Broadcast(PeerMessage::Sealing(message)) => Some(&mut message.content),
        _ => None,
    }
}

/// Returns the status that `action` sends, by itself or in a heartbeat.
pub(super) fn get_status(action: &mut Action) -> Option<&mut Status> {
    match action {
        Action::Send { message, .. } | Action::Broadcast(message) => match message {
            PeerMessage::Heartbeat { status, .. }
            | PeerMessage::Consensus(Message::Status(status)) => Some(status),
            _ => None,
        },
        _ => None,
    }
}

pub(super) fn hide_view_request(action: &mut Action) {
    if let Some(status) = get_status(action) {
        (status.requested_view, status.suspicion) = (status.view, None);
    }
}
