//! Exact interest.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::DayCountBasis;

const PPM_MS_PER_DAY: i128 = 1_000_000 * 86_400_000;

/// A sum of interest, exactly `whole_cents + remainder / (10^6 * basis * 86,400,000)`.
///
/// One period adds less than 2^105 cents, so the sum saturates only after 2^22 periods of the
/// greatest length. A loan's periods do not overlap, and together are no longer than one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Accrual {
    whole_cents: i128,
    remainder: u64,
}

impl Accrual {
    /// Every call on one value must pass the same `basis`.
    pub fn add_period(
        &mut self,
        basis: DayCountBasis,
        principal_cents: u64,
        rate_ppm: i32,
        elapsed_ms: u64,
    ) {
        // The whole product has up to 159 bits, so it is divided before the last factor.
        let (divisor, elapsed_ms) = (get_divisor(basis), i128::from(elapsed_ms));
        let per_ms = i128::from(principal_cents) * i128::from(rate_ppm);
        let fraction = per_ms.rem_euclid(divisor) * elapsed_ms + i128::from(self.remainder);
        let added_cents = per_ms.div_euclid(divisor) * elapsed_ms + fraction / divisor;
        self.whole_cents = self.whole_cents.saturating_add(added_cents);
        self.remainder = (fraction % divisor) as u64;
    }

    /// Negative `cents` record a payment of interest.
    pub fn add_cents(&mut self, cents: i128) {
        self.whole_cents = self.whole_cents.saturating_add(cents);
    }

    /// Returns the shortest further period after which the rounded interest cancels `principal_cents`.
    /// Returns `None` unless `rate_ppm` is negative and that period fits in 64 bits.
    pub fn find_zero_delay_ms(
        &self,
        basis: DayCountBasis,
        principal_cents: u64,
        rate_ppm: i32,
    ) -> Option<u64> {
        let (divisor, principal_cents) = (get_divisor(basis), i128::from(principal_cents));
        let decrease_per_ms =
            u128::try_from(principal_cents * -i128::from(rate_ppm)).ok().filter(|&it| it > 0)?;
        let owed_cents = self.whole_cents.saturating_add(principal_cents).max(-1);
        // Half a cent is the largest amount that rounds to 0.
        let excess = owed_cents
            .checked_mul(divisor)?
            .checked_add(i128::from(self.remainder) - divisor / 2)?;
        excess.max(0).cast_unsigned().div_ceil(decrease_per_ms).try_into().ok()
    }

    /// Rounds half away from zero.
    pub fn round_to_cents(&self, basis: DayCountBasis) -> i128 {
        let (doubled, divisor) = (2 * i128::from(self.remainder), get_divisor(basis));
        let rounds_up = doubled > divisor || (doubled == divisor && self.whole_cents >= 0);
        self.whole_cents.saturating_add(rounds_up.into())
    }
}

fn get_divisor(basis: DayCountBasis) -> i128 {
    PPM_MS_PER_DAY * i128::from(u32::from(basis))
}
