//! Why a step of a chain recovery is refused.

use std::path::PathBuf;

use dalton_node_runtime::NodeError;
use dalton_types::{CertificateError, Digest, Epoch, Height, Stake, ValidatorIndex};

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(transparent)]
    Node(Box<NodeError>),
    #[error("{kind} file {}: {cause}", path.display())]
    File { kind: &'static str, path: PathBuf, cause: String },
    #[error("the report of validator {validator} {cause}; leave it out")]
    InvalidReport { validator: ValidatorIndex, cause: &'static str },
    #[error("validator {0} has two different reports; give only its last one")]
    DuplicateReport(ValidatorIndex),
    #[error(
        "the report of validator {validator} is from epoch {found}, but the chain is in epoch \
         {current}; start that validator until it has the others' height, stop it and export again"
    )]
    OutdatedReport { validator: ValidatorIndex, found: Epoch, current: Epoch },
    #[error(
        "the report of validator {validator} is part of the recovery at height {height}, which a \
         quorum has already approved; run `dalton chain recover install` if you have not. Only a \
         further recovery needs new reports"
    )]
    UsedReport { validator: ValidatorIndex, height: Height },
    #[error(
        "the reports are from stake {reported}, but a recovery needs {required}; validators that \
         lost their disks must export too"
    )]
    TooFewReports { reported: Stake, required: Stake },
    #[error("the reports hold {0} uncommitted blocks; the limit is {limit}", limit = super::execution::MAX_PROPOSAL_COUNT)]
    TooManyBlocks(usize),
    #[error("the certificate of block {height} is invalid: {cause}")]
    InvalidCertificate { height: Height, cause: CertificateError },
    #[error("a certificate shows another block at height {0} than this chain has")]
    ConflictingCertificate(Height),
    #[error(
        "block {height} is certified, but the available blocks do not lead to it from height \
         {stored}, and a recovery never discards a certified block. If this validator is behind, \
         start it until it has the others' height, or run `dalton archive restore`; otherwise add \
         the report or archive that holds the blocks. If only an archive's configuration proof remains \
         of that block, see `dalton archive restore --discard-unstored-updates`"
    )]
    MissingCertifiedBlock { height: Height, stored: Height },
    #[error(
        "the proposal's recovery block {proposed} differs from the recovery block {derived} that \
         follows from it together with this validator's data; make a new proposal that includes \
         this validator's report and certificates"
    )]
    DifferentRecovery { proposed: Height, derived: Height },
    #[error("the proposal's headers are not a chain that ends in its recovery block")]
    MalformedProposal,
    #[error(
        "this key has approved recovery {hash} at height {height} in round {round}, and each key \
         approves only one per round; if the approvals are split, agree on one proposal, and have all \
         approve it with a later --round"
    )]
    AlreadyApproved { hash: Digest, height: Height, round: u32 },
    #[error(
        "this key has installed recovery {hash} of round {round}, which may be committed. It approves \
         another only after `dalton chain recover install` with that one's approvals of a later round"
    )]
    Locked { hash: Digest, round: u32 },
    #[error(
        "the approvals are of round {round}, but this key has signed another vote in round {current}; \
         have all approve the last proposal that had a quorum with a later --round, and install that"
    )]
    OutdatedRound { round: u32, current: u32 },
    #[error(
        "this key has signed on a chain with {expected} committed recoveries, but this data directory \
         has {found}; start the validator until it has the others' height"
    )]
    MissingRecovery { expected: usize, found: usize },
    #[error("--round {round} is more than {step} after this key's last round, {last_round}", step = super::records::MAX_ROUND_STEP)]
    DistantRound { round: u32, last_round: u32 },
    #[error(
        "the approval of validator {0} is for another recovery, or another round than the first file"
    )]
    InvalidApproval(ValidatorIndex),
    #[error("the approvals do not certify block {height}: {cause}")]
    Unapproved { height: Height, cause: CertificateError },
    #[error(
        "block {height} of the proposal does not follow from this data directory, which is at \
         height {stored}; if it is behind, start the validator until it has the others' height"
    )]
    UnreachableBlock { height: Height, stored: Height },
    #[error(
        "this validator holds a certificate of block {0}, and the recovery discards it; tell the \
         others before they start. To accept the loss, keep the data directory as evidence, and \
         start on an empty one, without a checkpoint of that block"
    )]
    DiscardedBlock(Height),
}

impl<Cause: Into<NodeError>> From<Cause> for RecoveryError {
    fn from(cause: Cause) -> Self {
        Self::Node(Box::new(cause.into()))
    }
}
