//! Rules version 4: bounds the skew that a validator can sustain while a quorum attests accuracy.
//!
//! Byzantine validators can hide an honest validator's drift from it, so a proof of skew alone cannot
//! convict. The ledger therefore first records an *accusation*. An honest validator corrects its clock when
//! it commits one, and stops signing [`ACCUSATION_RESPONSE_MS`] after its last block without one, unless a
//! quorum tells it that they attest nothing. That quorum would share an honest validator with the attesters.

use dalton_types::{
    ACCUSATION_RESPONSE_MS, Accusation, MAX_SUSTAINED_SKEW_MS, MIN_ACCUSED_DRIFT_MS, Offence,
    SkewWitness, Timestamp, ValidatorIndex, ValidatorSet,
};

use super::reports::{Entry, MIN_STREAK};
use super::{BlockPosition, Penalties};

/// A proof outlasts the last signed timestamp by under 25 s: 7 s as a measurement, 5 s until its report
/// commits, and 10 s until that expires.
const CONVICTION_DELAY_MS: u64 = ACCUSATION_RESPONSE_MS + 25_000;

/// A clock that is behind stops signing that much later. A saturated proof does not bound the lag, and so
/// supports no accusation.
fn find_max_lag_ms(witnesses: &[SkewWitness]) -> u64 {
    witnesses
        .iter()
        .map(|witness| witness.proven_ms.min(0).unsigned_abs())
        .max()
        .unwrap_or(0)
        .into()
}

impl Penalties {
    /// Must be called before the block's reports, so that it sees every attestation that has lapsed.
    pub(super) fn update_accusations(
        &mut self,
        validators: &ValidatorSet,
        parent_time_ms: Timestamp,
        block: BlockPosition,
    ) {
        let previous = std::mem::take(&mut self.accusation_starts);
        let drift_duration_ms =
            self.drift_starts.map_or(0, |starts| block.time_ms.get_ms_since(starts.latest_ms));
        if drift_duration_ms < MIN_ACCUSED_DRIFT_MS
            || self.sum_attesting_stake(validators, block.time_ms) < validators.get_quorum_stake()
        {
            return;
        }
        for subject in validators.iter_indexes() {
            if self.find_witnesses(validators, subject, block.time_ms, 1).is_none() {
                continue;
            }
            let start_ms = previous.get(&subject).copied().unwrap_or(parent_time_ms);
            self.accusation_starts.insert(subject, start_ms);
            if let Some(witnesses) =
                self.find_witnesses(validators, subject, block.time_ms, MIN_STREAK)
                && block.time_ms
                    >= start_ms.add_ms(CONVICTION_DELAY_MS + find_max_lag_ms(&witnesses))
            {
                self.impose_penalty(subject, Offence::ClockSkew { witnesses }, block);
            }
        }
    }

    pub fn find_accusation(
        &self,
        validators: &ValidatorSet,
        subject: ValidatorIndex,
        time_ms: Timestamp,
    ) -> Option<Accusation> {
        let start_ms = *self.accusation_starts.get(&subject)?;
        let find_skew_ms = |sign: i16| {
            let proofs = self
                .iter_proofs(subject, time_ms)
                .filter(|&(reporter, _)| self.attests_accuracy(reporter, time_ms));
            let skews_ms = proofs.map(|(reporter, entry)| (reporter, sign * entry.skew.proven_ms));
            sign * validators
                .find_weighted_quantile(skews_ms, validators.get_witness_stake())
                .unwrap_or(0)
                .min(0)
        };
        let skews_ms = [-1, 1].map(find_skew_ms);
        Some(Accusation { start_ms, proven_ms: skews_ms[0] + skews_ms[1] })
    }

    /// Returns the witnesses if they are a majority, and include an honest one with an accurate clock.
    fn find_witnesses(
        &self,
        validators: &ValidatorSet,
        subject: ValidatorIndex,
        time_ms: Timestamp,
        min_streak: u8,
    ) -> Option<Vec<SkewWitness>> {
        let witnesses: Vec<_> = self
            .iter_proofs(subject, time_ms)
            .filter(|(_, entry)| entry.streak >= min_streak)
            .map(|(reporter, entry)| SkewWitness { reporter, proven_ms: entry.skew.proven_ms })
            .collect();
        let reporters = witnesses.iter().map(|witness| witness.reporter);
        let attesters =
            reporters.clone().filter(|&reporter| self.attests_accuracy(reporter, time_ms));
        (validators.sum_stake(reporters) >= validators.get_majority_stake()
            && validators.sum_stake(attesters) >= validators.get_witness_stake())
        .then_some(witnesses)
    }

    fn iter_proofs(
        &self,
        subject: ValidatorIndex,
        time_ms: Timestamp,
    ) -> impl Iterator<Item = (ValidatorIndex, &Entry)> {
        let is_proof = |proven_ms: i16| {
            proven_ms != i16::MIN && proven_ms.unsigned_abs() > MAX_SUSTAINED_SKEW_MS
        };
        self.iter_entries(subject, time_ms).filter(move |(_, entry)| is_proof(entry.skew.proven_ms))
    }
}
