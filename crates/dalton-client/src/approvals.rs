//! The file in which an account's owners pass on a proposal and their approvals.

use std::path::Path;
use std::sync::Arc;

use dalton_sealing::{BidSealer, SealedBid, SealingError, derive_proposal_seed};
use dalton_types::{
    AuctionId, BidContent, BidSigner, CertificateError, ChainContext, ChainId, ConfigurationProof,
    Digest, Domain, Height, KeySignature, Ladder, MAX_VALIDATOR_COUNT, Operation,
    OperationProposal, PublicKey, Refusal, SealedAuction, SealingKey, Signature, SignatureCheck,
    Signer, ValidatorIndex, ValidatorMask,
};
use serde::{Deserialize, Serialize};

use crate::files::{FileError, PRIVATE_MODE, load_json, name_file, save_json};
use crate::protocol::{StateAnswer, StateQuery, Statement};
use crate::{LadderContent, SharedConfigurations};

pub const OPERATION_FILE_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperationFile {
    pub version: u8,
    pub proposal: OperationProposal,
    pub approvals: Vec<KeySignature>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bid_disclosure: Option<BidDisclosure>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub auction_proof: Option<AuctionProof>,
    /// One for each ladder that has steps.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ladder_disclosures: Vec<LadderDisclosure>,
}

/// For a ladder, what [`OperationFile::bid_disclosure`] and its proof are for a single bid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LadderDisclosure {
    pub bid_disclosure: BidDisclosure,
    pub auction_proof: AuctionProof,
}

/// The validators' answer to [`StateQuery::SealedAuction`]. An auction never changes its sealing key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuctionProof {
    pub auction: SealedAuction,
    pub height: Height,
    pub signatures: Vec<StatementSignature>,
    /// From genesis to the configuration of the signers.
    pub configurations: Arc<[ConfigurationProof]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatementSignature {
    pub validator: ValidatorIndex,
    pub signature: Signature,
}

impl AuctionProof {
    /// Counts stake in the latest configuration, as a lookup does, because retired keys may have leaked.
    pub fn verify(&self, trusted: &SharedConfigurations) -> Result<(), ApprovalError> {
        trusted.append_proofs(&self.configurations)?;
        let context = trusted.get_latest();
        let statement = Statement::State {
            query: StateQuery::SealedAuction(self.auction.summary.id),
            height: self.height,
            answer: StateAnswer::SealedAuctions(vec![self.auction]),
        };
        let signers: ValidatorMask = (self.signatures.iter().take(MAX_VALIDATOR_COUNT))
            .filter(|it| context.verify_message(it.validator, &statement, it.signature))
            .map(|it| it.validator)
            .collect();
        let set = &context.validators;
        let is_witnessed = set.sum_stake(signers.iter_indexes()) >= set.get_witness_stake();
        is_witnessed.then_some(()).ok_or(ApprovalError::UnprovenAuction)
    }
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
        "the file has no bid_disclosure that opens its sealed bid or ladder, so the amounts and \
         rates are unknown; propose it with `dalton auction bid --propose`, or with Python's \
         `propose_bid` or `propose_ladders`"
    )]
    UndisclosedBid,
    #[error(
        "the file has no auction_proof of the bid's auction that more than f stake of the current \
         validators has signed, so the sealing key is unknown; propose the bid again, or keep the \
         approvals and copy the auction_proof of a new proposal for this auction into the file"
    )]
    UnprovenAuction,
    #[error("the file's auction_proof is invalid: {0}")]
    InvalidConfiguration(#[from] CertificateError),
    #[error(
        "the bid is sealed to another key than the auction's, {0}, so it would open as malformed \
         and still replace its earlier version"
    )]
    WrongSealingKey(SealingKey),
    #[error("approving a sealed bid needs the chain's verifier, which checks its sealing key")]
    MissingVerifier,
}

impl OperationFile {
    pub fn new(proposal: OperationProposal) -> Self {
        Self {
            version: OPERATION_FILE_VERSION,
            proposal,
            approvals: Vec::new(),
            bid_disclosure: None,
            auction_proof: None,
            ladder_disclosures: Vec::new(),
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

    /// Returns the content of a bid, or `None` for any other operation. Fails for every payload that
    /// `bid_disclosure` does not open, because an offline approver cannot tell the auction's kind.
    pub fn open_bid(&self) -> Result<Option<BidContent>, ApprovalError> {
        let OperationProposal { chain_id, account, ref operation, .. } = self.proposal;
        let Operation::Bid { auction_id, bid_id, version, ref payload } = *operation else {
            return Ok(None);
        };
        let open_payload = |disclosure: BidDisclosure| {
            let sealer = disclosure.create_sealer(account, chain_id, auction_id).ok()?;
            sealer.open_steps(SealedBid { bid_id: Some(bid_id), version, payload })?.pop()
        };
        self.bid_disclosure.and_then(open_payload).map(Some).ok_or(ApprovalError::UndisclosedBid)
    }

    /// Returns the content of each ladder, or none for any other operation.
    pub fn open_ladders(&self) -> Result<Vec<LadderContent>, ApprovalError> {
        let OperationProposal { chain_id, account, ref operation, .. } = self.proposal;
        let open_ladder = |ladder @ &Ladder { auction_id, version, ref payload }: &Ladder| {
            let steps = match payload.is_empty() {
                true => Vec::new(),
                false => (self.find_ladder_disclosure(auction_id)?.bid_disclosure)
                    .create_sealer(account, chain_id, auction_id)
                    .ok()?
                    .open_steps(ladder.into())?,
            };
            Some(LadderContent { auction_id, version, steps })
        };
        Option::from_iter(operation.iter_ladders().map(open_ladder))
            .ok_or(ApprovalError::UndisclosedBid)
    }

    fn find_ladder_disclosure(&self, auction_id: AuctionId) -> Option<&LadderDisclosure> {
        self.ladder_disclosures.iter().find(|it| it.auction_proof.auction.summary.id == auction_id)
    }

    /// Fails for a sealed bid or for ladders unless the ledger will open them to the results of
    /// [`Self::open_bid`] and [`Self::open_ladders`]. No other operation needs `trusted`.
    pub fn verify_bid(&self, trusted: Option<&SharedConfigurations>) -> Result<(), ApprovalError> {
        if let (Some(_), Some(disclosure), &Operation::Bid { auction_id, .. }) =
            (self.open_bid()?, self.bid_disclosure, &self.proposal.operation)
        {
            let proof =
                self.auction_proof.as_ref().filter(|it| it.auction.summary.id == auction_id);
            return self.verify_sealing_key(disclosure, proof, trusted);
        }
        for ladder in self.open_ladders()?.iter().filter(|ladder| !ladder.steps.is_empty()) {
            let LadderDisclosure { bid_disclosure, auction_proof } = self
                .find_ladder_disclosure(ladder.auction_id)
                .ok_or(ApprovalError::UndisclosedBid)?;
            self.verify_sealing_key(*bid_disclosure, Some(auction_proof), trusted)?;
        }
        Ok(())
    }

    fn verify_sealing_key(
        &self,
        disclosure: BidDisclosure,
        proof: Option<&AuctionProof>,
        trusted: Option<&SharedConfigurations>,
    ) -> Result<(), ApprovalError> {
        let trusted = trusted.ok_or(ApprovalError::MissingVerifier)?;
        if trusted.get_latest().chain_id != self.proposal.chain_id {
            return Err(ApprovalError::WrongChain);
        }
        let proof = proof.ok_or(ApprovalError::UnprovenAuction)?;
        proof.verify(trusted)?;
        let sealing_key = proof.auction.sealing_key;
        (disclosure.sealing_key == sealing_key)
            .then_some(())
            .ok_or(ApprovalError::WrongSealingKey(sealing_key))
    }

    /// Refuses a sealed bid that fails [`Self::verify_bid`].
    pub fn add_approval(
        &mut self,
        signer: &dyn Signer,
        trusted: Option<&SharedConfigurations>,
    ) -> std::io::Result<()> {
        self.verify_bid(trusted).map_err(std::io::Error::other)?;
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
