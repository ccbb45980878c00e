//! How an honest validator avoids the ledger's penalty for a sustained skew.

use std::time::Duration;

use dalton_types::{
    ACCUSATION_RESPONSE_MS, ClockReading, MAX_SUSTAINED_SKEW_MS, MIN_ACCUSED_DRIFT_MS,
};

use super::Clock;
use crate::cap::{BASE_CAP, MAX_SOURCE_ERROR, is_disciplined};
use crate::interval::{Interval, MILLISECOND, Nanoseconds};

/// An attestation commits within 5 s and expires 10 s later, and a probe counts for up to 7 s.
const ATTESTATION_LIFETIME: Duration = Duration::from_secs(22);
/// That lifetime, after the last block's age has ended the attestations. It is below
/// [`ACCUSATION_RESPONSE_MS`], so that a stall of the whole cluster stops no signing.
const MAX_ATTESTING_BLOCK_AGE_MS: u64 = 27_000;
/// The oldest measurement that a block's accusation can rest on.
const MAX_PROOF_AGE_MS: u64 = 25_000;
/// Covers the lag of this validator's clock.
const DRIFT_DURATION_MARGIN_MS: u64 = 120_000;
const MAX_ATTESTED_ERROR: Nanoseconds = MAX_SOURCE_ERROR + BASE_CAP;

impl Clock {
    /// `false` proves that no ledger counts an attestation of this validator.
    pub(super) fn may_be_attesting(&self, now: ClockReading) -> bool {
        now.monotonic < self.attested_at + ATTESTATION_LIFETIME
            && self.read(now).to_timestamp().get_ms_since(self.committed.time_ms)
                < MAX_ATTESTING_BLOCK_AGE_MS
    }

    /// Returns whether a timestamp could prolong an accusation, known or not, until it convicts.
    pub(super) fn risks_conviction(&self, now: ClockReading) -> bool {
        let (committed, now_ms) = (self.committed, self.read(now).to_timestamp());
        let cleared_ms = committed.accusation.map_or(committed.time_ms, |it| it.start_ms);
        if now_ms < cleared_ms.add_ms(ACCUSATION_RESPONSE_MS)
            || now_ms.get_ms_since(committed.drift_start_ms)
                < MIN_ACCUSED_DRIFT_MS - DRIFT_DURATION_MARGIN_MS
        {
            return false;
        }
        let (validators, own) = (&self.context.validators, self.get_own_offsets(now));
        let max_skew =
            own.source_error_bound + (own.corrected - own.source).abs() + MAX_ATTESTED_ERROR;
        let non_attesters = validators.iter_indexes().filter(|&index| {
            index == self.index || self.links[index.to_usize()].is_peer_not_attesting(now.monotonic)
        });
        max_skew > Nanoseconds::from(MAX_SUSTAINED_SKEW_MS) * MILLISECOND
            && validators.sum_stake(non_attesters) < validators.get_quorum_stake()
    }

    /// Steps by the error that an accusation proves, unless the proof may predate the last step. An accurate
    /// honest clock is at least that far away, so an undisciplined source's cap does not apply. Returns whether it stepped.
    pub(super) fn correct_proven_skew(
        &mut self,
        allowed_moves: Interval,
        now: ClockReading,
    ) -> bool {
        let Some(accusation) = self.committed.accusation else { return false };
        let block_age_ms = self.read(now).to_timestamp().get_ms_since(self.committed.time_ms);
        let skew = Interval::from_point(Nanoseconds::from(accusation.proven_ms) * MILLISECOND);
        let step = -skew.widen_by(MAX_ATTESTED_ERROR).get_proven_offset();
        let step = if is_disciplined(now) { allowed_moves.clamp_value(step) } else { step };
        let needs_step = step != 0
            && block_age_ms < ACCUSATION_RESPONSE_MS
            && now.monotonic
                >= self.stepped_at + Duration::from_millis(block_age_ms + MAX_PROOF_AGE_MS);
        if needs_step {
            self.step_clock(step, now);
            self.has_left_cap = true;
        }
        needs_step
    }

    /// Lets a clock that such a step has moved out of its cap stay there, or approach its source.
    pub(super) fn keep_proven_correction(
        &mut self,
        allowed_moves: Interval,
        now: ClockReading,
    ) -> Interval {
        self.has_left_cap &= !is_disciplined(now) && allowed_moves.clamp_value(0) != 0;
        if self.has_left_cap { allowed_moves.extend_to_zero() } else { allowed_moves }
    }
}
