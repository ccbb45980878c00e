//! Which bids and controls may bypass the rate limit and use the reserved capacity. Any other is
//! admitted like a transfer.

use std::collections::BTreeMap;

use dalton_types::{PublicKey, Roles, Timestamp};

/// A bid that is refused earlier than this before its cutoff has time to be sent again.
const RESERVE_PERIOD_MS: u64 = 5000;
const ACCOUNTING_PERIOD_MS: u64 = 1000;
/// What one account may use per accounting period: about 500 small bids.
const MAX_BYTES_PER_ACCOUNT: usize = 128 << 10;
/// The same for controls, which take the transfers' part of the bucket: about 150.
const MAX_CONTROL_BYTES_PER_ACCOUNT: usize = 32 << 10;

#[derive(Debug, Default)]
pub struct BidReserve {
    period_index: u64,
    /// Bounded by the validator's budget, because only admitted transactions are recorded.
    used_bytes: BTreeMap<PublicKey, usize>,
}

impl BidReserve {
    pub fn is_eligible(&self, now_ms: Timestamp, cutoff_ms: Timestamp, bidder: &PublicKey) -> bool {
        (1..=RESERVE_PERIOD_MS).contains(&cutoff_ms.get_ms_since(now_ms))
            && self.get_used_bytes(now_ms, bidder) < MAX_BYTES_PER_ACCOUNT
    }

    pub fn is_control_eligible(&self, now_ms: Timestamp, sender: &PublicKey, roles: Roles) -> bool {
        (roles.operator || roles.auctioneer)
            && self.get_used_bytes(now_ms, sender) < MAX_CONTROL_BYTES_PER_ACCOUNT
    }

    fn get_used_bytes(&self, now_ms: Timestamp, sender: &PublicKey) -> usize {
        let is_current = self.period_index == now_ms.0 / ACCOUNTING_PERIOD_MS;
        self.used_bytes.get(sender).filter(|_| is_current).copied().unwrap_or(0)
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
    fn a_control_needs_a_role_and_has_a_smaller_share() {
        let (mut reserve, sender) = (BidReserve::default(), PublicKey::ZERO);
        let roles = Roles { auctioneer: true, ..Roles::NONE };
        assert!(reserve.is_control_eligible(CUTOFF_MS, &sender, roles));
        assert!(!reserve.is_control_eligible(CUTOFF_MS, &sender, Roles::NONE));
        reserve.record_admission(CUTOFF_MS, sender, MAX_CONTROL_BYTES_PER_ACCOUNT);
        assert!(!reserve.is_control_eligible(CUTOFF_MS, &sender, roles));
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
