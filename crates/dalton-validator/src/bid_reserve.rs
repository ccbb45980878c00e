//! Which bids may bypass the rate limit and use the reserved capacity. Any other bid is admitted
//! like a transfer.

use std::collections::BTreeMap;

use dalton_types::{PublicKey, Timestamp};

/// A bid that is refused earlier than this before its cutoff has time to be sent again.
const RESERVE_PERIOD_MS: u64 = 5000;
const ACCOUNTING_PERIOD_MS: u64 = 1000;
/// What one account may use per accounting period: about 500 small bids.
const MAX_BYTES_PER_ACCOUNT: usize = 128 << 10;

#[derive(Debug, Default)]
pub struct BidReserve {
    period_index: u64,
    /// Bounded by the validator's budget, because only admitted bids are recorded.
    used_bytes: BTreeMap<PublicKey, usize>,
}

impl BidReserve {
    pub fn is_eligible(&self, now_ms: Timestamp, cutoff_ms: Timestamp, bidder: &PublicKey) -> bool {
        let is_current = self.period_index == now_ms.0 / ACCOUNTING_PERIOD_MS;
        let used_bytes = self.used_bytes.get(bidder).filter(|_| is_current);
        (1..=RESERVE_PERIOD_MS).contains(&cutoff_ms.get_ms_since(now_ms))
            && used_bytes.is_none_or(|&bytes| bytes < MAX_BYTES_PER_ACCOUNT)
    }

    pub fn record_admission(&mut self, now_ms: Timestamp, bidder: PublicKey, size_bytes: usize) {
        let period_index = now_ms.0 / ACCOUNTING_PERIOD_MS;
        if std::mem::replace(&mut self.period_index, period_index) != period_index {
            self.used_bytes.clear();
        }
        *self.used_bytes.entry(bidder).or_default() += size_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CUTOFF_MS: Timestamp = Timestamp(10_000);

    #[test]
    fn only_bids_shortly_before_the_cutoff_are_eligible() {
        let is_eligible = |now_ms| {
            BidReserve::default().is_eligible(Timestamp(now_ms), CUTOFF_MS, &PublicKey::ZERO)
        };
        assert_eq!([4999, 5000, 9999, 10_000].map(is_eligible), [false, true, true, false]);
    }

    #[test]
    fn an_account_exhausts_only_its_own_share_for_one_period() {
        let (mut reserve, [flooder, other]) =
            (BidReserve::default(), [[1; 32], [2; 32]].map(PublicKey));
        reserve.record_admission(Timestamp(8000), flooder, MAX_BYTES_PER_ACCOUNT);
        assert!(!reserve.is_eligible(Timestamp(8999), CUTOFF_MS, &flooder));
        assert!(reserve.is_eligible(Timestamp(8999), CUTOFF_MS, &other));
        assert!(reserve.is_eligible(Timestamp(9000), CUTOFF_MS, &flooder));
    }
}
