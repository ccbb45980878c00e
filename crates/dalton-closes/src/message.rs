//! What this crate sends.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{Epoch, Proposal, TimeVoteSet, Timestamp, ValidatorMask, View};

use crate::clean_stop::ProcessMessage;
use crate::cutoff::CutoffMessage;
use crate::skips::SkipList;

/// `dalton_consensus::Message` has the encoding of each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    Proposal { epoch: Epoch, view: View, proposal: Proposal },
    Cutoff { close_ms: Timestamp, content: Box<CutoffMessage> },
    Close(CloseMessage),
    Process(Box<ProcessMessage>),
}

/// About closes that may lack a quorum of time votes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CloseMessage {
    /// To everyone, when the sender skips a further close.
    Skips(SkipList),
    /// From the leader, to everyone, while the next close has neither a quorum nor a certificate.
    MissingVotes { close_ms: Timestamp, voters: ValidatorMask },
    /// Asks one of those voters for its time vote at this close.
    VoteRequest(Timestamp),
    /// Such a vote, to the leader.
    RelayedVote(Arc<TimeVoteSet>),
}
