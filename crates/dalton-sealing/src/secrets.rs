//! What a validator keeps on its disk about sealing keys.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{DecodeError, RoundNumber, SealingKey, decode, encode};
use zeroize::Zeroizing;

use crate::{Dealing, SecretBytes};

const SECRETS_VERSION: u8 = 1;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Secrets {
    pub(crate) pending: BTreeMap<RoundNumber, PendingRound>,
    pub(crate) finished: BTreeMap<RoundNumber, FinishedRound>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingRound {
    /// Repeats this validator's polynomials after a restart, since a player accepts one per dealer.
    pub dealer_seed: Option<SecretBytes>,
    /// Two logs of one polynomial could reveal twice as many dealings, so a log is final.
    pub own_logs: BTreeMap<u8, Vec<u8>>,
    /// The acknowledged dealing of each dealer.
    pub dealings: BTreeMap<u8, Dealing>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct FinishedRound {
    pub key: SealingKey,
    pub sharing: Vec<u8>,
    /// In order of share index. Empty if an acknowledged dealing was lost.
    pub shares: Vec<SecretBytes>,
}

impl Secrets {
    /// Reads what a [`crate::Job`] has stored.
    pub fn decode_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            Some((&SECRETS_VERSION, content)) => decode(content),
            _ => Err(DecodeError(format!("the sealing secrets are not version {SECRETS_VERSION}"))),
        }
    }

    /// Returns the rounds for which these secrets hold shares, or dealings that give them.
    pub fn list_held_rounds(&self) -> Vec<RoundNumber> {
        let finished = self.finished.iter().filter(|(_, round)| !round.shares.is_empty());
        let pending = self.pending.iter().filter(|(_, round)| !round.dealings.is_empty());
        finished.map(|(number, _)| *number).chain(pending.map(|(number, _)| *number)).collect()
    }

    pub(crate) fn find_last_round(&self) -> Option<RoundNumber> {
        self.pending.keys().chain(self.finished.keys()).copied().max()
    }

    pub(crate) fn encode_bytes(&self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(encode(&(SECRETS_VERSION, self)))
    }
}
