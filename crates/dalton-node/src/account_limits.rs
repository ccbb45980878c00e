//! The limit on the transactions that one account may add to this validator's batches.
//!
//! Only a transaction that is newly admitted is charged. It has a valid signature and no position
//! yet, so neither a forgery nor a replay by someone else uses up an account's limit.
//!
//! Whoever holds surplus signatures of a transaction can submit their subsets, and each is a new
//! copy at the account's expense. So the copies of one transaction have a limit too.

use dalton_types::{MonotonicTime, PublicKey, Refusal, TransactionId};
use foldhash::HashMap;

const PERIOD_NS: u64 = 1_000_000_000;
/// Per period. Several are useful, because one copy can lose its authority.
const MAX_COPY_COUNT: u8 = 4;

pub struct AccountLimits {
    per_second: u32,
    period_index: u64,
    /// Bounded by the validator's budget, because only admitted transactions are recorded.
    admitted_counts: HashMap<PublicKey, u32>,
    copy_counts: HashMap<TransactionId, u8>,
}

impl AccountLimits {
    pub fn new(per_second: u32) -> Self {
        Self {
            per_second,
            period_index: 0,
            admitted_counts: HashMap::default(),
            copy_counts: HashMap::default(),
        }
    }

    /// Calls `admit` if `sender` and `id` are within their limits, and charges them if that succeeds.
    pub fn admit_within_limit(
        &mut self,
        now: MonotonicTime,
        (sender, id): (PublicKey, TransactionId),
        admit: impl FnOnce() -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let period_index = now.0 / PERIOD_NS;
        if std::mem::replace(&mut self.period_index, period_index) != period_index {
            self.admitted_counts.clear();
            self.copy_counts.clear();
        }
        if self.admitted_counts.get(&sender).is_some_and(|&count| count >= self.per_second) {
            return Err(Refusal::RateLimited { per_second: self.per_second });
        }
        if self.copy_counts.get(&id).is_some_and(|&count| count >= MAX_COPY_COUNT) {
            return Err(Refusal::Overloaded);
        }
        admit()?;
        *self.admitted_counts.entry(sender).or_default() += 1;
        *self.copy_counts.entry(id).or_default() += 1;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_admissions_count_against_their_own_sender_for_one_second() {
        let mut limits = AccountLimits::new(2);
        let mut admit = |now_ns, key_byte, result| {
            limits.admit_within_limit(
                MonotonicTime(now_ns),
                (PublicKey([key_byte; 32]), TransactionId::ZERO),
                || result,
            )
        };
        assert_eq!(admit(0, 1, Ok(())), Ok(()));
        assert_eq!(admit(0, 1, Err(Refusal::Overloaded)), Err(Refusal::Overloaded));
        assert_eq!(admit(0, 1, Ok(())), Ok(()));
        assert_eq!(admit(PERIOD_NS - 1, 1, Ok(())), Err(Refusal::RateLimited { per_second: 2 }));
        assert_eq!(admit(PERIOD_NS - 1, 2, Ok(())), Ok(()));
        assert_eq!(admit(PERIOD_NS, 1, Ok(())), Ok(()));
    }
}
