//! The skew beyond which a clock is penalized.
//!
//! A validator whose quorum includes the Byzantine validators cannot know the cluster's time, and
//! must keep signing. So under rules version 2 the limit covers all that honest clocks can differ by,
//! whatever they have been told. Let `t` be the time since the *drift start*, at which every honest
//! source was within 20 ms of the reference.
//!
//! 1. At 50 ppm, two honest sources are at most 40 ms + 100 ppm of `t` apart.
//! 2. An honest clock stays within 25 ms + 50 ppm of `t` of their range. Its validator enforces
//!    that alone, through the cap in `dalton-clock`.
//! 3. So two honest clocks differ by at most 90 ms + 200 ppm of `t`.
//!
//! Both kinds of clock penalty prove a skew between the accused and an honest witness.
//!
//! Under rules version 3 the limit stops growing while a quorum attests accuracy. Every quorum then
//! includes an honest attester, and `dalton-clock` signs only within 500 ms of an attested source.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    CLOCK_REPORT_INTERVAL_MS, ChainContext, Height, Timestamp, ValidatorMask, ValidatorSet,
};

use super::{BlockPosition, MAX_SKEW_MS, Penalties};

/// 90 ms, plus the drift in the 15 s by which an attestation can precede the drift start.
const INITIAL_SKEW_MS: u64 = 92;
/// 208 ppm. The excess over 200 ppm covers the error of the clocks that measure `t`.
const SKEW_GROWTH_DIVISOR: u64 = 4800;
/// An unexpired attestation shows that its validator had committed every block that is this old.
const MIN_ADVANCE_INTERVAL_MS: u64 = 20_000;
/// Two honest clocks, each 500 ms from a source that is 25 ms off, and slewed by 75 ms since.
const ATTESTED_SKEW_LIMIT_MS: u64 = 1200;
/// An honest validator needs over 80 s for these reports. That covers its commit of the first, the
/// 18 s for which a peer can sign on older probes, and the 30 s for which a proof of skew counts.
const MIN_ATTESTATION_STREAK: u64 = 30;

/// The last two block times at which every validator attested that its clock is accurate.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct DriftStarts {
    /// Gives the limit, because every honest cap already uses it or a later one.
    previous_ms: Timestamp,
    /// Gives the caps.
    pub latest_ms: Timestamp,
}

impl Penalties {
    pub fn get_skew_limit_ms(&self, validators: &ValidatorSet, time_ms: Timestamp) -> u64 {
        let drift_duration_ms =
            self.drift_starts.map_or(0, |starts| time_ms.get_ms_since(starts.previous_ms));
        let limit_ms = INITIAL_SKEW_MS + drift_duration_ms / SKEW_GROWTH_DIVISOR;
        // A timestamp that a drifted clock signed before the streaks is in the future for `limit_ms`.
        let min_streak = MIN_ATTESTATION_STREAK + limit_ms / CLOCK_REPORT_INTERVAL_MS;
        let min_streak = u8::try_from(min_streak).unwrap_or(u8::MAX);
        let attesters = (validators.iter_indexes())
            .filter(|&index| self.find_attestation_streak(index, time_ms) >= Some(min_streak));
        match validators.sum_stake(attesters) >= validators.get_quorum_stake() {
            true => limit_ms.clamp(MAX_SKEW_MS.into(), ATTESTED_SKEW_LIMIT_MS),
            false => limit_ms.max(MAX_SKEW_MS.into()),
        }
    }

    /// Returns the validators that attest accuracy, or none of them unless they are a quorum.
    pub fn find_attesting_quorum(
        &self,
        validators: &ValidatorSet,
        time_ms: Timestamp,
    ) -> ValidatorMask {
        let attesters: ValidatorMask = validators
            .iter_indexes()
            .filter(|&index| self.attests_accuracy(index, time_ms))
            .collect();
        let stake = validators.sum_stake(attesters.iter_indexes());
        if stake >= validators.get_quorum_stake() { attesters } else { ValidatorMask::default() }
    }

    /// Must be called for each block of rules version 2. The clocks of an upgraded chain may have
    /// drifted since its genesis.
    pub(super) fn advance_drift_starts(&mut self, context: &ChainContext, block: BlockPosition) {
        let first_ms =
            if block.height == Height(1) { block.time_ms } else { context.genesis_header.time_ms };
        let mut starts =
            self.drift_starts.unwrap_or(DriftStarts { previous_ms: first_ms, latest_ms: first_ms });
        let validators = &context.validators;
        let attesters = self.find_attesting_quorum(validators, block.time_ms).iter_indexes();
        if block.time_ms >= starts.latest_ms.add_ms(MIN_ADVANCE_INTERVAL_MS)
            && validators.sum_stake(attesters) == validators.get_total_stake()
        {
            starts = DriftStarts { previous_ms: starts.latest_ms, latest_ms: block.time_ms };
        }
        self.drift_starts = Some(starts);
    }
}
