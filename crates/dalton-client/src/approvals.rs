//! The file in which an account's owners pass on a proposal and their approvals.

use std::path::Path;

use dalton_sealing::{BidSealer, SEALED_BID_BYTES, SealedBid, SealingError, derive_proposal_seed};
use dalton_types::{
    AuctionId, BidContent, BidSigner, ChainContext, ChainId, Digest, Domain, KeySignature,
    Operation, OperationProposal, PublicKey, Refusal, SealingKey, SignatureCheck, Signer,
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bid_disclosure: Option<BidDisclosure>,
}

/// Opens the bids that one key proposes for one account in one auction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BidDisclosure {
    pub sealing_key: SealingKey,
    pub seed: Digest,
}

impl BidDisclosure {
    pub fn derive(
        bidder: &dyn BidSigner,
        chain_id: ChainId,
        auction_id: AuctionId,
        sealing_key: SealingKey,
    ) -> Result<Self, SealingError> {
        let seed = Digest(derive_proposal_seed(bidder, chain_id, auction_id, &sealing_key)?);
        Ok(Self { sealing_key, seed })
    }

    pub fn create_sealer(
        &self,
        account: PublicKey,
        chain_id: ChainId,
        auction_id: AuctionId,
    ) -> Result<BidSealer, SealingError> {
        BidSealer::from_seed(&self.seed.0, account, chain_id, auction_id, &self.sealing_key)
    }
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
    #[error(
        "the file has no bid_disclosure that opens its sealed bid, so the amount and rate are \
         unknown; propose it with `dalton auction bid --propose` or Python's `propose_bid`"
    )]
    UndisclosedBid,
}

impl OperationFile {
    pub fn new(proposal: OperationProposal) -> Self {
        Self {
            version: OPERATION_FILE_VERSION,
            proposal,
            approvals: Vec::new(),
            bid_disclosure: None,
        }
    }

    /// Only the owner may read the file, because it discloses a bid, and whoever has enough approvals
    /// can submit them.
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

    /// Returns the content of a sealed bid, or `None` for any other operation.
    pub fn open_bid(&self) -> Result<Option<BidContent>, ApprovalError> {
        let OperationProposal { chain_id, account, ref operation, .. } = self.proposal;
        let Operation::Bid { auction_id, bid_id, version, ref payload } = *operation else {
            return Ok(None);
        };
        let open_payload = |disclosure: BidDisclosure| {
            let sealer = disclosure.create_sealer(account, chain_id, auction_id).ok()?;
            BidContent::from_plaintext(&sealer.open_bid(SealedBid { bid_id, version, payload })?)
        };
        match self.bid_disclosure.and_then(open_payload) {
            None if payload.len() == SEALED_BID_BYTES => Err(ApprovalError::UndisclosedBid),
            content => Ok(content),
        }
    }

    /// Refuses a sealed bid that [`Self::open_bid`] cannot open.
    pub fn add_approval(&mut self, signer: &dyn Signer) -> std::io::Result<()> {
        self.open_bid().map_err(std::io::Error::other)?;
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
