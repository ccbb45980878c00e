//! The keys that seal bids, and the ledger's record of their generation.
//!
//! Dealer logs and sharings are opaque here: `dalton-sealing` verifies them off the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::macros::{define_byte_array, define_integer};
use crate::{ChainContext, Digest, Epoch, MAX_SHARE_COUNT, PublicKey, Timestamp, ValidatorIndex};

/// A bidder's bids under any further timelocked key are malformed.
pub const MAX_TIMELOCKED_KEYS_PER_BIDDER: usize = 4;
/// A report of bid keys covers this many consecutive bidders of a closed book.
pub const BIDDERS_PER_SEGMENT: usize = 64;
pub const MAX_BID_KEYS_PER_REPORT: usize = BIDDERS_PER_SEGMENT * MAX_TIMELOCKED_KEYS_PER_BIDDER;

/// Fits the log of one dealer to [`MAX_SHARE_COUNT`] players.
pub const MAX_DEALER_LOG_BYTES: usize = 13 << 10;
/// Fits the public polynomial of [`MAX_SHARE_COUNT`] shares.
pub const MAX_SHARING_BYTES: usize = 5 << 10;

// A polynomial has a 48-byte point per share of the threshold, and a player takes 66 bytes of a
// log and 3 of a sharing. 64 bytes cover the lengths and the hash.
const MAX_POLYNOMIAL_BYTES: usize = 48 * (2 * MAX_SHARE_COUNT / 3 + 1) + 64;
const _: () = assert!(MAX_POLYNOMIAL_BYTES + 66 * MAX_SHARE_COUNT <= MAX_DEALER_LOG_BYTES);
const _: () = assert!(MAX_POLYNOMIAL_BYTES + 3 * MAX_SHARE_COUNT <= MAX_SHARING_BYTES);

define_byte_array! {
    /// The BLS12-381 public key to which bids are timelocked.
    SealingKey(48)
}

define_byte_array! {
    /// The threshold signature of a sealing key on one auction, which opens its bids.
    OpeningKey(96)
}

define_byte_array! {
    /// The symmetric key of one bidder's bids in one auction.
    BidKey(32)
}

define_integer! {
    /// Counts the key generations and reshares that a chain has started.
    RoundNumber(u64)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum KeyGenerationStep {
    /// Starts the chain's first round. The ledger starts later rounds by itself.
    Start,
    /// Publishes a dealer's commitment, and each player's acknowledgement or revealed dealing.
    DealerLog {
        round: RoundNumber,
        /// An index into [`Round::dealers`].
        dealer: u8,
        #[serde(with = "hex")]
        #[cfg_attr(feature = "schema", schemars(with = "crate::HexBytes"))]
        log: Vec<u8>,
    },
    /// States the outcome that the sender has computed from the round's logs.
    Confirmation {
        round: RoundNumber,
        key: SealingKey,
        #[serde(with = "hex")]
        #[cfg_attr(feature = "schema", schemars(with = "crate::HexBytes"))]
        sharing: Vec<u8>,
    },
}

/// One key generation or reshare.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Round {
    pub number: RoundNumber,
    pub epoch: Epoch,
    pub configuration_number: u64,
    pub start_ms: Timestamp,
    /// The validator that receives each share.
    pub players: Vec<(ValidatorIndex, PublicKey)>,
    /// The holder of each share of `previous`, or of each player's share for a new key.
    pub dealers: Vec<ValidatorIndex>,
    /// For a reshare, the round that dealt the old shares, and its sharing.
    pub previous: Option<(RoundNumber, Arc<[u8]>)>,
    /// Unverified, in ledger order, at most one per dealer.
    pub logs: Vec<(u8, Arc<[u8]>)>,
    /// The hash of the outcome that each validator has confirmed.
    pub confirmations: BTreeMap<ValidatorIndex, Digest>,
}

impl Round {
    pub fn has_log(&self, dealer: u8) -> bool {
        self.logs.iter().any(|(logged_dealer, _)| *logged_dealer == dealer)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SharedKey {
    pub key: SealingKey,
    /// The completed round that dealt the current shares. A validator that was down during it
    /// computes its shares from the logs.
    pub round: Arc<Round>,
    /// The public outcome of `round`.
    pub sharing: Arc<[u8]>,
    pub reshare: Option<Arc<Round>>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SealingState {
    pub next_round: RoundNumber,
    /// From oldest to newest: the keys that auctions need, and the newest in any case.
    pub keys: Vec<SharedKey>,
    /// The round that generates the next key.
    pub generation: Option<Arc<Round>>,
}

impl SealingState {
    /// Returns whether the chain has never started a round.
    pub fn is_empty(&self) -> bool {
        self.next_round == RoundNumber(0)
    }

    /// Returns the key for a new auction, if the validators of `context` share one.
    pub fn get_current_key(&self, context: &ChainContext) -> Option<SealingKey> {
        let newest = self.keys.last()?;
        (newest.round.configuration_number == context.configuration_number).then_some(newest.key)
    }

    pub fn find_key(&self, key: &SealingKey) -> Option<&SharedKey> {
        self.keys.iter().find(|shared| shared.key == *key)
    }

    pub fn iter_pending_rounds(&self) -> impl Iterator<Item = &Arc<Round>> {
        self.keys.iter().filter_map(|shared| shared.reshare.as_ref()).chain(&self.generation)
    }

    pub fn find_pending_round(&self, number: RoundNumber) -> Option<&Arc<Round>> {
        self.iter_pending_rounds().find(|round| round.number == number)
    }
}
