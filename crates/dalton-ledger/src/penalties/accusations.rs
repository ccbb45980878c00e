//! Rules version 4: bounds the skew that a validator can sustain while a quorum attests accuracy.
//!
//! Byzantine validators can hide an honest validator's drift from it, so a proof of skew alone cannot
//! convict. The ledger therefore first records an *accusation*. An honest validator corrects its clock when
//! it commits one, and stops signing [`ACCUSATION_RESPONSE_MS`] after its last block without one, unless a
//! quorum tells it that they attest nothing. That quorum would share an honest validator with the attesters.
//!
//! A liar could end each accusation in time by hiding its skew for one report. So the accused time
//! accumulates, and what exceeds [`FREE_ACCUSED_MS`] moves the start of every accusation back. The validator
//! is given that start also between accusations, so the same rule stops its signing in time.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    ACCUSATION_RESPONSE_MS, Accusation, MAX_SUSTAINED_SKEW_MS, MIN_ACCUSED_DRIFT_MS, Offence,
    SkewWitness, Timestamp, ValidatorIndex, ValidatorSet,
};

use super::reports::{Entry, MIN_STREAK};
use super::{BlockPosition, Penalties};

/// A proof outlasts the last signed timestamp by under 25 s: 7 s as a measurement, 5 s until its report
/// commits, and 10 s until that expires.
const CONVICTION_DELAY_MS: u64 = ACCUSATION_RESPONSE_MS + 25_000;
/// Lets an honest validator correct its clock several times without a pause in its signing.
const FREE_ACCUSED_MS: u64 = 120_000;
/// This much time without an accusation cancels 1 ms of accused time.
const CLEARING_MS_PER_ACCUSED_MS: u64 = 100;
/// Covers any lag, because the witnesses of earlier accusations are not kept.
const MAX_CARRIED_MS: u64 = CONVICTION_DELAY_MS + i16::MAX as u64;

/// A validator's accusations since the quorum of attesters last lapsed.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct AccusationHistory {
    /// If the validator is accused, the time of the last block in which it was not.
    start_ms: Option<Timestamp>,
    /// The time without an accusation that cancels all accused time.
    clearing_ms: u64,
}

impl AccusationHistory {
    fn get_carried_ms(self) -> u64 {
        (self.clearing_ms / CLEARING_MS_PER_ACCUSED_MS).saturating_sub(FREE_ACCUSED_MS)
    }
}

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
        let previous = std::mem::take(&mut self.accusations);
        let drift_duration_ms =
            self.drift_starts.map_or(0, |starts| block.time_ms.get_ms_since(starts.latest_ms));
        if drift_duration_ms < MIN_ACCUSED_DRIFT_MS
            || self.sum_attesting_stake(validators, block.time_ms) < validators.get_quorum_stake()
        {
            return;
        }
        for subject in validators.iter_indexes() {
            let mut history = previous.get(&subject).copied().unwrap_or_default();
            let elapsed_ms = block.time_ms.get_ms_since(parent_time_ms);
            let Some(witnesses) = self.find_witnesses(validators, subject, block.time_ms, 1) else {
                if let clearing_ms @ 1.. = history.clearing_ms.saturating_sub(elapsed_ms) {
                    self.accusations
                        .insert(subject, AccusationHistory { start_ms: None, clearing_ms });
                }
                continue;
            };
            let start_ms = *history.start_ms.get_or_insert(parent_time_ms);
            // A validator whose penalty has ended starts without accused time.
            history.clearing_ms = match self.is_penalized(subject, block.time_ms) {
                true => 0,
                false => history.clearing_ms + elapsed_ms * CLEARING_MS_PER_ACCUSED_MS,
            };
            self.accusations.insert(subject, history);
            if history.get_carried_ms() >= MAX_CARRIED_MS {
                self.impose_penalty(subject, Offence::ClockSkew { witnesses }, block);
            } else if let Some(witnesses) =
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
        let history = self.accusations.get(&subject)?;
        let carried_start_ms = time_ms.subtract_ms(history.get_carried_ms());
        let Some(start_ms) = history.start_ms.map(|start_ms| start_ms.min(carried_start_ms)) else {
            let accusation = Accusation { start_ms: carried_start_ms, proven_ms: 0 };
            return (carried_start_ms < time_ms).then_some(accusation);
        };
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
