//! What this crate sends.

use dalton_types::{Epoch, Proposal, Timestamp, View};

use crate::clean_stop::ProcessMessage;
use crate::close_exchange::RetainedCloses;
use crate::cutoff::CutoffMessage;

/// `dalton_consensus::Message` has the encoding of each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    Proposal { epoch: Epoch, view: View, proposal: Proposal },
    Cutoff { close_ms: Timestamp, content: Box<CutoffMessage> },
    RetainedCloses(RetainedCloses),
    Process(Box<ProcessMessage>),
}
