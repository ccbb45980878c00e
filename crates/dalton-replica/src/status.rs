//! What a validator tells its peers about itself.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    Domain, Epoch, Height, Signable, Signature, ValidatorMask, View, Vote, VoteTarget,
};

/// The first message on a link: the newest votes that the sender holds from the recipient, which
/// compares them with its log to detect a rolled-back disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub latest_prepare: Option<Vote>,
    pub latest_commit: Option<Vote>,
    pub latest_new_view: Option<(NewViewContent, Signature)>,
}

/// Why a validator would replace its leader if enough others agreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Suspicion {
    Silent,
    /// Its proposals are late, or its disk is slow.
    Slow,
    /// Another validator is nearer to a quorum.
    Misplaced,
}

/// Sent with every heartbeat, and at once when the epoch, `is_voter`, a view or `suspicion` changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub epoch: Epoch,
    /// Whether the sender may vote in `epoch`, and so can lead.
    pub is_voter: bool,
    /// Whether the sender hears a quorum and knows the time, without which it casts no time vote.
    pub is_ready: bool,
    /// Whether the sender is about to exit, and so should not lead. It still votes.
    pub is_stopping: bool,
    /// Whether the sender is so far behind that new batches would only slow its fetches.
    pub is_catching_up: bool,
    /// Whether work has lately been queueing at the sender.
    pub is_overloaded: bool,
    pub view: View,
    /// Above `view` if the sender asks for a view change. It keeps voting in `view` meanwhile.
    pub requested_view: View,
    /// Of the leader of `view`.
    pub suspicion: Option<Suspicion>,
    pub committed_height: Height,
    /// The sender does not claim to serve the blocks below this.
    pub history_start: Height,
    /// How long work waits in the sender's queues.
    pub queue_delay_ms: u16,
    /// How long the sender's votes wait for its log.
    pub sync_delay_ms: u16,
    /// The validators from which the sender receives nothing.
    pub silent_peers: ValidatorMask,
    /// The sender's claim of its round trip to a quorum.
    pub quorum_round_trip_ms: u16,
}

/// What the signature of a `NewView` covers: a promise never to vote before `view`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewViewContent {
    pub epoch: Epoch,
    pub view: View,
    pub highest_target: Option<VoteTarget>,
}

impl Signable for NewViewContent {
    const DOMAIN: Domain = Domain::NewView;
}
