//! Whether a validator may vote in an epoch, and from which state.
//!
//! A validator without a trustworthy log cannot know what it has signed, and peers cannot tell it:
//! its last votes may still be in flight. It therefore commits a `Rejoin` with a nonce drawn by this
//! process. An epoch that starts after that block began after the log was lost, so the validator
//! has signed nothing in it.

use dalton_types::{Epoch, LogEntry, Proposal, VotingState};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Participation {
    Voting,
    /// The log is not loaded yet, because it is of a later epoch than the last stored block.
    AwaitingEpoch(LogEntry),
    Rejoining {
        is_nonce_committed: bool,
    },
}

impl Participation {
    /// Follow this with [`Self::enter_epoch`].
    pub fn from_log(voting_state: VotingState, proposals: Vec<Proposal>) -> Self {
        if voting_state.requires_rejoin {
            Self::Rejoining { is_nonce_committed: false }
        } else {
            Self::AwaitingEpoch(LogEntry { voting_state, proposals })
        }
    }

    /// Returns the voting state that the log must hold.
    pub fn get_logged_state(&self, current: &VotingState) -> VotingState {
        match self {
            Self::Voting => current.clone(),
            Self::AwaitingEpoch(log) => log.voting_state.clone(),
            Self::Rejoining { .. } => VotingState::create_for_rejoin(),
        }
    }

    /// Returns what `epoch` starts from: the log if that is of `epoch`, and view 0 otherwise.
    pub fn enter_epoch(&mut self, epoch: Epoch) -> LogEntry {
        match std::mem::replace(self, Self::Voting) {
            Self::AwaitingEpoch(log) if log.voting_state.epoch == epoch => return log,
            Self::AwaitingEpoch(log) if log.voting_state.epoch < epoch => {}
            Self::Rejoining { is_nonce_committed: true } => {
                tracing::info!("the Rejoin has committed, so voting resumes")
            }
            unchanged => *self = unchanged,
        }
        let voting_state = VotingState { epoch, ..VotingState::default() };
        LogEntry { voting_state, proposals: Vec::new() }
    }
}
