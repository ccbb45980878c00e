//! The file in which an account's owners pass on a proposal and their approvals.

use std::path::Path;

use dalton_types::{
    ChainContext, Domain, KeySignature, OperationProposal, PublicKey, Refusal, SignatureCheck,
    Signer,
};
use serde::{Deserialize, Serialize};

use crate::files::{FileError, PRIVATE_MODE, load_json, name_file, save_json};

pub const OPERATION_FILE_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperationFile {
    pub version: u8,
    pub proposal: OperationProposal,
    pub approvals: Vec<KeySignature>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ApprovalError {
    #[error("the proposal is for another chain than that of the genesis file")]
    WrongChain,
    #[error(transparent)]
    InvalidOperation(#[from] Refusal),
    #[error("the approval of key {} is not its signature of this proposal", .0.to_address())]
    InvalidApproval(PublicKey),
    #[error("the files hold different proposals")]
    DifferentProposals,
}

impl OperationFile {
    pub fn new(proposal: OperationProposal) -> Self {
        Self { version: OPERATION_FILE_VERSION, proposal, approvals: Vec::new() }
    }

    /// Only the owner may read the file, because whoever has enough approvals can submit them.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        name_file("proposal", path, || save_json(path, PRIVATE_MODE, self))
    }

    /// Parses the file, and verifies nothing in it.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        name_file("proposal", path, || load_json(path, OPERATION_FILE_VERSION))
    }

    /// Only the ledger can tell whether the approvers are the account's owners.
    pub fn verify(&self, context: &ChainContext) -> Result<(), ApprovalError> {
        if self.proposal.chain_id != context.chain_id {
            return Err(ApprovalError::WrongChain);
        }
        self.proposal.operation.check_format()?;
        let (domain, digest) = (Domain::Proposal, self.proposal.compute_digest());
        self.approvals.iter().try_for_each(|&KeySignature { public_key, signature }| {
            let is_valid = context.scheme.verify_all(&[SignatureCheck {
                domain,
                digest,
                public_key,
                signature,
            }]);
            is_valid.then_some(()).ok_or(ApprovalError::InvalidApproval(public_key))
        })
    }

    pub fn add_approval(&mut self, signer: &dyn Signer) -> std::io::Result<()> {
        let digest = self.proposal.compute_digest();
        self.insert_approval(KeySignature::try_sign(signer, Domain::Proposal, &digest)?);
        Ok(())
    }

    pub fn merge_approvals(&mut self, other: Self) -> Result<(), ApprovalError> {
        if other.proposal != self.proposal {
            return Err(ApprovalError::DifferentProposals);
        }
        other.approvals.into_iter().for_each(|approval| self.insert_approval(approval));
        Ok(())
    }

    fn insert_approval(&mut self, approval: KeySignature) {
        self.approvals.retain(|other| other.public_key != approval.public_key);
        self.approvals.push(approval);
    }
}
