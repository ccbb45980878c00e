//! The file of sealed bids or withdrawals that another process sends later.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::time::Duration;

use dalton_types::{
    ChainContext, Digest, Nonce, Operation, PublicKey, Refusal, Signer, Timestamp, Transaction,
    TransactionBody, ValidatorIndex,
};
use serde::{Deserialize, Serialize};

use crate::Client;
use crate::files::{FileError, PRIVATE_MODE, load_json, name_file, save_json};

pub const PREPARED_FILE_VERSION: u8 = 1;
pub const MAX_PREPARED_OPERATIONS: usize = 1024;
/// Starts a nonce that covers the whole file. Release 0.3.0 wrote random nonces.
const NONCE_TAG: &[u8; 8] = b"prepared";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PreparedFile {
    pub version: u8,
    pub cutoff_ms: Timestamp,
    /// The cluster's time less the local time, when the file was made.
    pub clock_offset_ms: i64,
    /// By validator index.
    pub round_trips_ms: BTreeMap<u16, u16>,
    /// With an expiry of 0, so that none can be committed. The sender cannot read a sealed bid, so
    /// only the signature shows that it is still the one that was prepared.
    pub transactions: Vec<Transaction>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PreparedFileError {
    #[error("it has {0} transactions, expected 1 to {MAX_PREPARED_OPERATIONS}")]
    InvalidCount(usize),
    #[error("it was prepared for another chain than that of the genesis file")]
    WrongChain,
    #[error("it was prepared by account {found}, but the key is that of {expected}")]
    WrongSender { found: PublicKey, expected: PublicKey },
    #[error("transactions[{0}] was prepared with another key")]
    WrongSigner(usize),
    #[error("transactions[{0}] is neither a bid nor a withdrawal nor ladders")]
    UnexpectedOperation(usize),
    #[error("transactions[{0}] has a nonzero expiry_ms, so it was not prepared")]
    UnexpectedExpiry(usize),
    #[error("transactions[{index}] was changed after it was prepared: {refusal}")]
    InvalidTransaction { index: usize, refusal: Refusal },
    #[error("its cutoff_ms or its list of transactions was changed after it was prepared")]
    ChangedList,
}

/// Makes each signature cover the cutoff and all operations.
fn derive_nonce(cutoff_ms: Timestamp, operations: &[Operation]) -> Nonce {
    let digest = Digest::hash_value(&(cutoff_ms, operations));
    Nonce([NONCE_TAG, &digest.0[..8]].concat().try_into().expect("a nonce has 16 bytes"))
}

impl PreparedFile {
    pub fn sign(
        client: &Client,
        sender: &dyn Signer,
        cutoff_ms: Timestamp,
        clock_offset_ms: i64,
        operations: Vec<Operation>,
    ) -> std::io::Result<Self> {
        let chain_id = client.get_context().chain_id;
        let nonce = derive_nonce(cutoff_ms, &operations);
        let sign_operation = |operation| {
            let body = TransactionBody::new(sender, chain_id, nonce, Timestamp(0), operation);
            Transaction::try_sign(sender, body)
        };
        let convert_round_trip = |(validator, round_trip): (ValidatorIndex, Duration)| {
            (validator.0, round_trip.as_millis().try_into().unwrap_or(u16::MAX))
        };
        Ok(Self {
            version: PREPARED_FILE_VERSION,
            cutoff_ms,
            clock_offset_ms,
            round_trips_ms: client.get_round_trips().into_iter().map(convert_round_trip).collect(),
            transactions: operations.into_iter().map(sign_operation).collect::<Result<_, _>>()?,
        })
    }

    /// Only the owner may read the file: the opening key also decrypts a bid that was never sent.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        name_file("prepared", path, || save_json(path, PRIVATE_MODE, self))
    }

    /// Parses the file, and verifies nothing in it.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        name_file("prepared", path, || load_json(path, PREPARED_FILE_VERSION))
    }

    /// Returns a value for [`crate::ClientConfig::round_trips`].
    pub fn get_round_trips(&self) -> HashMap<ValidatorIndex, Duration> {
        let entries = self.round_trips_ms.iter();
        entries
            .map(|(&index, &ms)| (ValidatorIndex(index), Duration::from_millis(ms.into())))
            .collect()
    }

    /// Returns the operations if all are bids or withdrawals that `sender` prepared for this chain.
    pub fn verify_operations(
        &self,
        context: &ChainContext,
        sender: &dyn Signer,
    ) -> Result<Vec<Operation>, PreparedFileError> {
        if !(1..=MAX_PREPARED_OPERATIONS).contains(&self.transactions.len()) {
            return Err(PreparedFileError::InvalidCount(self.transactions.len()));
        }
        let verify_operation = |(index, transaction): (usize, &Transaction)| {
            let (body, expected) = (transaction.get_body(), sender.get_account());
            if body.chain_id != context.chain_id {
                Err(PreparedFileError::WrongChain)
            } else if let Err(refusal) = transaction.verify(context) {
                Err(PreparedFileError::InvalidTransaction { index, refusal })
            } else if body.sender != expected {
                Err(PreparedFileError::WrongSender { found: body.sender, expected })
            } else if !transaction.iter_signers().eq([sender.get_public_key()]) {
                Err(PreparedFileError::WrongSigner(index))
            } else if !body.operation.is_bid() {
                Err(PreparedFileError::UnexpectedOperation(index))
            } else if body.expiry_ms != Timestamp(0) {
                Err(PreparedFileError::UnexpectedExpiry(index))
            } else {
                Ok(body.operation.clone())
            }
        };
        let operations: Vec<_> =
            self.transactions.iter().enumerate().map(verify_operation).collect::<Result<_, _>>()?;
        let expected = derive_nonce(self.cutoff_ms, &operations);
        let mut nonces = self.transactions.iter().map(|transaction| transaction.get_body().nonce);
        let is_changed = nonces.any(|nonce| nonce.0.starts_with(NONCE_TAG) && nonce != expected);
        if is_changed { Err(PreparedFileError::ChangedList) } else { Ok(operations) }
    }
}
