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

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{ChainContext, Height, Stake, Timestamp, ValidatorSet};

use super::{BlockPosition, MAX_SKEW_MS, Penalties};

/// 90 ms, plus the drift in the 15 s by which an attestation can precede the drift start.
const INITIAL_SKEW_MS: u64 = 92;
/// 208 ppm. The excess over 200 ppm covers the error of the clocks that measure `t`.
const SKEW_GROWTH_DIVISOR: u64 = 4800;
/// An unexpired attestation shows that its validator had committed every block that is this old.
const MIN_ADVANCE_INTERVAL_MS: u64 = 20_000;

/// The last two block times at which every validator attested that its clock is accurate.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct DriftStarts {
    /// Gives the limit, because every honest cap already uses it or a later one.
    previous_ms: Timestamp,
    /// Gives the caps.
    pub latest_ms: Timestamp,
}

impl Penalties {
    pub fn get_skew_limit_ms(&self, time_ms: Timestamp) -> u64 {
        let drift_duration_ms =
            self.drift_starts.map_or(0, |starts| time_ms.get_ms_since(starts.previous_ms));
        (INITIAL_SKEW_MS + drift_duration_ms / SKEW_GROWTH_DIVISOR).max(MAX_SKEW_MS.into())
    }

    pub(super) fn sum_attesting_stake(
        &self,
        validators: &ValidatorSet,
        time_ms: Timestamp,
    ) -> Stake {
        validators.sum_stake(
            validators.iter_indexes().filter(|&index| self.attests_accuracy(index, time_ms)),
        )
    }

    /// Must be called for each block of rules version 2. The clocks of an upgraded chain may have
    /// drifted since its genesis.
    pub(super) fn advance_drift_starts(&mut self, context: &ChainContext, block: BlockPosition) {
        let first_ms =
            if block.height == Height(1) { block.time_ms } else { context.genesis_header.time_ms };
        let mut starts =
            self.drift_starts.unwrap_or(DriftStarts { previous_ms: first_ms, latest_ms: first_ms });
        let validators = &context.validators;
        if block.time_ms >= starts.latest_ms.add_ms(MIN_ADVANCE_INTERVAL_MS)
            && self.sum_attesting_stake(validators, block.time_ms) == validators.get_total_stake()
        {
            starts = DriftStarts { previous_ms: starts.latest_ms, latest_ms: block.time_ms };
        }
        self.drift_starts = Some(starts);
    }
}
