//! Conversions between the ledger's byte arrays and curve points, and the timelock identity.

use std::num::NonZeroU32;
use std::sync::Arc;

use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    DealerLog, DealerLogSummary, Output,
};
use commonware_cryptography::bls12381::primitives::group::Share;
use commonware_cryptography::bls12381::primitives::ops;
use commonware_cryptography::bls12381::primitives::sharing::{ModeVersion, Sharing};
use commonware_cryptography::bls12381::primitives::variant::MinPk;
use commonware_utils::Participant;
use dalton_types::{
    AuctionId, ChainId, MAX_SHARE_COUNT, OpeningKey, Round, SealingKey, SharedKey, ValidatorIndex,
    encode,
};

use crate::SecretBytes;
use crate::player::PlayerId;

pub(crate) const TIMELOCK_NAMESPACE: &[u8] = b"dalton/1/timelock";
pub(crate) const MAX_PARTICIPANTS: NonZeroU32 = NonZeroU32::new(MAX_SHARE_COUNT as u32).unwrap();

/// A key's current sharing, and one validator's shares of it.
#[derive(Debug)]
pub(crate) struct HeldKey {
    pub key: SealingKey,
    pub round: Arc<Round>,
    pub sharing: Sharing<MinPk>,
    /// The number of shares that recover an opening key.
    pub threshold: usize,
    pub shares: Vec<Share>,
}

impl HeldKey {
    pub fn new(shared: &SharedKey, holder: ValidatorIndex, shares: &[SecretBytes]) -> Option<Self> {
        let sharing = decode_output(&shared.sharing)?.public().clone();
        // Identifying a faulty sender needs these, at a moment when bidders wait.
        sharing.precompute_partial_publics();
        Some(Self {
            key: shared.key,
            round: Arc::clone(&shared.round),
            threshold: sharing.required() as usize,
            sharing,
            shares: Self::decode_shares(&shared.round, holder, shares)?,
        })
    }

    pub fn lacks_shares(&self, holder: ValidatorIndex) -> bool {
        self.shares.len() < iter_share_indexes(&self.round, holder).count()
    }

    pub fn decode_shares(
        round: &Round,
        holder: ValidatorIndex,
        shares: &[SecretBytes],
    ) -> Option<Vec<Share>> {
        let decode_share = |(index, bytes): (u8, &SecretBytes)| {
            Some(Share::new(Participant::new(index.into()), decode_value(&bytes.0)?))
        };
        iter_share_indexes(round, holder).zip(shares).map(decode_share).collect()
    }
}

pub(crate) fn iter_share_indexes(
    round: &Round,
    holder: ValidatorIndex,
) -> impl Iterator<Item = u8> {
    let players = (0..=u8::MAX).zip(&round.players);
    players.filter_map(move |(index, (validator, _))| (*validator == holder).then_some(index))
}

/// Returns, for each share of `shared`, whether the ledger reveals all dealings of which it consists.
/// Its holder can then compute it on an empty disk.
pub fn list_revealed_shares(shared: &SharedKey) -> Vec<bool> {
    let dealers = decode_output(&shared.sharing).map(|output| output.dealers().clone());
    let list_reveals = |dealer: &PlayerId| {
        let (_, bytes) =
            shared.round.logs.iter().find(|(index, _)| *index == dealer.get_index())?;
        let log = DealerLog::<MinPk, PlayerId>::decode_cfg(Copying(&bytes[..]), &MAX_PARTICIPANTS);
        match log.ok()?.summary() {
            DealerLogSummary::Ok { reveals, .. } => Some(reveals),
            DealerLogSummary::TooManyReveals => None,
        }
    };
    let reveals: Option<Vec<_>> = dealers.and_then(|it| it.iter().map(list_reveals).collect());
    let is_revealed = |index| {
        let player = PlayerId::from_index(index);
        reveals.as_ref().is_some_and(|sets| sets.iter().all(|set| set.position(&player).is_some()))
    };
    (0..=u8::MAX).take(shared.round.players.len()).map(is_revealed).collect()
}

pub(crate) fn decode_output(sharing: &[u8]) -> Option<Output<MinPk, PlayerId>> {
    Output::decode_cfg(Copying(sharing), &(MAX_PARTICIPANTS, ModeVersion::v0())).ok()
}

/// Returns the message whose signature opens the auction. It names no time, so the key of one
/// auction opens no other, and an extension changes nothing.
pub(crate) fn get_identity(chain_id: ChainId, auction_id: AuctionId) -> Vec<u8> {
    encode(&(chain_id, auction_id))
}

/// Decoding a point checks that it is in the prime-order subgroup and is not the identity.
pub(crate) fn decode_value<T: Decode<Cfg = ()>>(bytes: &[u8]) -> Option<T> {
    T::decode(Copying(bytes)).ok()
}

pub(crate) fn encode_array<const LENGTH: usize>(value: &impl Encode) -> [u8; LENGTH] {
    value.encode()[..].try_into().expect("the value's encoding has a fixed length")
}

/// Returns whether `opening_key` opens the auction. An auction has exactly one such key.
pub fn verify_opening_key(
    sealing_key: &SealingKey,
    chain_id: ChainId,
    auction_id: AuctionId,
    opening_key: &OpeningKey,
) -> bool {
    let identity = get_identity(chain_id, auction_id);
    decode_value(&sealing_key.0).zip(decode_value(&opening_key.0)).is_some_and(
        |(key, signature)| {
            ops::verify_message::<MinPk>(&key, TIMELOCK_NAMESPACE, &identity, &signature).is_ok()
        },
    )
}
